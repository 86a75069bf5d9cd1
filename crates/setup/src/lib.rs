//! Writes and checks a deployment.
//!
//! To write one from code: `ClusterFile::new` with `layout::entries`, then `set_roster`, then
//! `Deployment::create` and `Deployment::write_all`.

mod authority;
mod bounds;
mod cell_ids;
mod changes;
mod check;
pub mod cli;
mod comments;
mod deployment;
mod edits;
pub mod expected;
mod export;
mod guards;
mod init;
mod issuer;
mod judges;
pub mod layout;
mod merge;
mod prefixes;
mod provisioned;
mod relayed;
mod roster;
mod rotate;
mod secrets;
mod senders;
mod table;
mod token_import;
mod tokens;
pub mod tried;
mod turn;
mod zones;

pub use changes::{changes, changes_of_credentials};
pub use deployment::{Deployment, Revised, Scope};
pub use edits::{Edit, EditRequest};
pub use export::{Exported, export};
pub use guards::mrt::read_origins;
pub use init::{import, import_prefixes};
pub use issuer::Issuer;
pub use merge::{Sides, differing, differing_among, name_all, name_some};
pub use provisioned::Provisioned;
pub use roster::{Router, set_roster};
pub use senders::Issued;
pub use turn::take_turn;
pub use zones::{Home, Homes, Shares, ZonedFolder, check_apart, names_in};
