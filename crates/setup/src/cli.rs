//! The subcommands that work on a deployment's folder.

use std::process::ExitCode;

use crate::{check, guards, init, rotate, tokens};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a deployment's configuration and secrets
    Init(init::Args),
    /// Validate a configuration, and print what each cell tolerates
    Check(check::Args),
    /// Propose a prefix list from a BGP table, or show how a list has drifted from it
    Guards(guards::Args),
    /// Issue and revoke named tokens for the API
    #[command(subcommand)]
    Token(tokens::Command),
    /// Replace the fleet secret and the cluster's own authority, with an overlap
    #[command(subcommand)]
    Rotate(rotate::Command),
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Init(args) => init::run(&args)?,
        Command::Check(args) => check::run(&args)?,
        Command::Rotate(command) => rotate::run(command)?,
        Command::Guards(args) => return guards::run(&args),
        Command::Token(command) => tokens::run(command)?,
    }
    Ok(ExitCode::SUCCESS)
}
