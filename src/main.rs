//! The `floodwatch` binary: one subcommand for each role.

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use clap::{CommandFactory, Parser};

/// Tells network operators which regions are under flood attack.
#[derive(Parser)]
#[command(name = "floodwatch", version, after_help = "To see it work:\n  floodwatch demo")]
enum Command {
    #[command(flatten)]
    Drill(floodwatch_drill::cli::Command),
    #[command(flatten)]
    Setup(floodwatch_setup::cli::Command),
    #[command(flatten)]
    Server(floodwatch_server::cli::Command),
    #[command(flatten)]
    Vantage(floodwatch_vantage::cli::Command),
    #[command(flatten)]
    Client(floodwatch_client::cli::Command),
    #[command(flatten)]
    Controller(floodwatch_controller::cli::Command),
    #[command(flatten)]
    Repair(floodwatch_repair::cli::Command),
    #[command(flatten)]
    Evaluate(floodwatch_evaluate::cli::Command),
    /// Print a shell's completion script
    #[command(after_help = "Example:\n  floodwatch completions bash > /etc/bash_completion.d/floodwatch")]
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let command = Command::parse();
    tracing_subscriber::fmt().with_writer(io::stderr).with_ansi(io::stderr().is_terminal()).init();
    run(command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Drill(command) => floodwatch_drill::cli::run(command),
        Command::Setup(command) => floodwatch_setup::cli::run(command),
        Command::Server(command) => floodwatch_server::cli::run(command),
        Command::Vantage(command) => floodwatch_vantage::cli::run(command),
        Command::Client(command) => floodwatch_client::cli::run(command),
        Command::Controller(command) => floodwatch_controller::cli::run(command),
        Command::Repair(command) => floodwatch_repair::cli::run(command),
        Command::Evaluate(command) => floodwatch_evaluate::cli::run(command),
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Command::command(), "floodwatch", &mut io::stdout());
            Ok(ExitCode::SUCCESS)
        }
    }
}
