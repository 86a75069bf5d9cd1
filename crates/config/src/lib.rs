//! Configuration files and their validation.
//!
//! A `...File` is a file's contents as written. A `...Config` is what a program runs with: checked,
//! with its defaults filled in and the files that it names read.

mod address;
mod certificates;
mod client;
mod cluster;
mod collector;
mod configuration;
mod credentials;
mod dscp;
mod durable;
mod files;
mod hub;
mod ids;
mod in_force;
mod outline;
mod prefixes;
mod profiles;
mod revoked;
mod rows;
mod secret;
mod seeds;
mod server;
mod stamps;
mod tokens;
mod vantage;
mod voucher;
mod zone_key;

pub use address::Address;
pub use certificates::{CertificateFiles, Identity, NextSecrets, PeerTls, peer_tls_name};
pub use client::ClientFile;
pub use cluster::{CellEntry, CellIdEntry, ClusterFile, CollectorEntry, KeyEntry, RouterEntry, ServerEntry};
pub use collector::{CollectorCell, CollectorFile};
pub use configuration::{
    Configuration, ExpectedEntry, ExpectedRows, HubRow, Inventory, Parcel, TableDigests, Tables, TakenBack,
    Writes,
};
pub use credentials::SecretMark;
pub use dscp::Dscp;
pub use durable::{Draft, folder_of, make_private_folder, replace, replace_durably, replace_with_reserve};
pub use files::{ClusterVersion, MAX_FILE_MIB, Version, parse_toml, read_text, read_toml, write_toml};
pub use hub::{HubEntry, HubFile, MAX_ZONES, MISSED_HEADER, OWED_TOKENS_PATH, OwedTokens, ZoneEntry};
pub use ids::VantageIds;
pub use in_force::{BASE_HEADER, Base, LEDGER_HEADER, Lineage, Submission, Undoes};
pub use outline::Outline;
pub use profiles::ProfileSettings;
pub use revoked::Revoked;
pub use rows::Rows;
pub use secret::Secret;
pub use server::{FoundingToken, Listen, ServerConfig, ServerFile};
pub use stamps::Stamps;
pub use tokens::{
    Expiry, INITIAL_ADMIN, INITIAL_READER, InitialTokens, Role, TokenDigest, TokenEntry, TokenName,
    with_initial,
};
pub use url::Url;
pub use vantage::VantageFile;
pub use voucher::Voucher;
pub use zone_key::ZoneKey;
