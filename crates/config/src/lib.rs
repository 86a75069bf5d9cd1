//! Configuration files and their validation.
//!
//! A `...File` is a file's contents as written. A `...Config` is what a program runs with: checked,
//! with its defaults filled in and the files that it names read.

mod address;
mod client;
mod cluster;
mod durable;
mod files;
mod ids;
mod secret;
mod server;
mod vantage;

pub use address::Address;
pub use client::ClientFile;
pub use cluster::{CellEntry, ClusterFile, KeyEntry, ServerEntry};
pub use durable::{Draft, make_private_folder, replace, replace_durably};
pub use files::{Version, folder_of, parse_toml, read_text, read_toml, write_toml};
pub use ids::VantageIds;
pub use secret::Secret;
pub use server::{ApiCertificate, Identity, Listen, PeerTls, ServerConfig, ServerFile, peer_tls_name};
pub use url::Url;
pub use vantage::VantageFile;
