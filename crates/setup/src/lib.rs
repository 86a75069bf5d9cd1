//! Writes and checks a deployment.
//!
//! To write one from code: `ClusterFile::new` with `layout::entries`, then `set_roster`, then
//! `Deployment::create` and `Deployment::write_all`.

mod authority;
mod bounds;
mod changes;
mod check;
pub mod cli;
mod comments;
mod deployment;
mod guards;
mod init;
mod issuer;
mod judges;
pub mod layout;
mod prefixes;
mod roster;
mod rotate;
mod secrets;
mod senders;
mod table;
mod tokens;
mod turn;

pub use changes::{changes, changes_of_credentials};
pub use deployment::{Deployment, Revised};
pub use issuer::Issuer;
pub use roster::{Router, set_roster};
pub use senders::Issued;
