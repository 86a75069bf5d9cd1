//! Writes and checks a deployment.

mod authority;
pub mod cli;
mod deployment;

pub use deployment::Deployment;
