//! The `init` and `check` subcommands.

use std::process::ExitCode;

use crate::{check, init};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a deployment's configuration and secrets
    Init(init::Args),
    /// Validate a configuration, and print what each cell tolerates
    Check(check::Args),
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Init(args) => init::run(&args)?,
        Command::Check(args) => check::run(&args)?,
    }
    Ok(ExitCode::SUCCESS)
}
