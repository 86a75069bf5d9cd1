//! The `floodwatch` binary: one subcommand for each role.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io;
use std::os::fd::AsFd;
use std::panic;
use std::process::{self, ExitCode};

use clap::{CommandFactory, Parser};
use floodwatch_daemon::{hops, log, systemd};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

/// In a storm, glibc's allocator took a quarter of a tracker's time: see `journal/no-shard-waits.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tells network operators which regions are under flood attack.
#[derive(Parser)]
#[command(
    name = "floodwatch",
    version,
    after_help = "To see it work:\n  floodwatch demo\n\nTo try it on your own routers:\n  floodwatch trial"
)]
enum Command {
    #[command(flatten)]
    Drill(floodwatch_drill::cli::Command),
    #[command(flatten)]
    Trial(floodwatch_trial::cli::Command),
    #[command(flatten)]
    Setup(floodwatch_setup::cli::Command),
    #[command(flatten)]
    Server(floodwatch_server::cli::Command),
    #[command(flatten)]
    Hub(floodwatch_hub::cli::Command),
    #[command(flatten)]
    Collector(floodwatch_collector::cli::Command),
    #[command(flatten)]
    Inspect(floodwatch_inspect::cli::Command),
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
    /// Write a manual page for each command into a folder
    #[command(hide = true)]
    Manual { dir: std::path::PathBuf },
}

fn main() -> ExitCode {
    let command = Command::parse();
    log::init();
    panic::set_hook(Box::new(|panic| {
        // `println!` reports a failed write by panicking.
        exit_if_pipe_closed(&panic.to_string());
        let backtrace =
            Some(Backtrace::capture()).filter(|trace| trace.status() == BacktraceStatus::Captured);
        log::finish(&format!("{panic}\n{}", backtrace.map(|trace| trace.to_string()).unwrap_or_default()));
        // In every build, so that no daemon lives on with a thread missing.
        process::abort();
    }));
    let (code, last_words) = match hops::init().and_then(|()| run(command)) {
        Ok(code) => (code, String::new()),
        Err(error) => (systemd::exit_code(&error), format!("error: {error:#}\n")),
    };
    exit_if_pipe_closed(&last_words);
    log::finish(&last_words);
    code
}

/// As in `floodwatch history | head`: ends quietly, with the code that SIGPIPE would give. That signal
/// stays ignored, since a peer that hangs up raises it too, and the same error from a socket must be told.
fn exit_if_pipe_closed(failure: &str) {
    let stdout = io::stdout();
    let mut polled = [PollFd::new(stdout.as_fd(), PollFlags::empty())];
    if failure.contains("Broken pipe") && poll(&mut polled, PollTimeout::ZERO) == Ok(1) {
        process::exit(141);
    }
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Drill(command) => floodwatch_drill::cli::run(command),
        Command::Trial(command) => floodwatch_trial::cli::run(command),
        Command::Setup(command) => floodwatch_setup::cli::run(command),
        Command::Server(command) => floodwatch_server::cli::run(command),
        Command::Hub(command) => floodwatch_hub::cli::run(command),
        Command::Collector(command) => floodwatch_collector::cli::run(command),
        Command::Inspect(command) => floodwatch_inspect::cli::run(command),
        Command::Client(command) => floodwatch_client::cli::run(command),
        Command::Controller(command) => floodwatch_controller::cli::run(command),
        Command::Repair(command) => floodwatch_repair::cli::run(command),
        Command::Evaluate(command) => floodwatch_evaluate::cli::run(command),
        Command::Manual { dir } => {
            clap_mangen::generate_to(Command::command(), dir)?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Command::command(), "floodwatch", &mut io::stdout());
            Ok(ExitCode::SUCCESS)
        }
    }
}
