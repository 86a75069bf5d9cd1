//! Writes and checks a deployment.

mod authority;
mod check;
pub mod cli;
mod deployment;
mod init;
mod roster;

pub use deployment::Deployment;
