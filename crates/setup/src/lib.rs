//! Writes and checks a deployment.

mod authority;
mod check;
pub mod cli;
mod deployment;
mod init;
pub mod layout;
mod roster;

pub use deployment::Deployment;
