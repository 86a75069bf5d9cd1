//! Works with a scenario's routers without a cluster.

mod dump;
mod evaluate;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Parser;
use floodwatch_routers::Script;
use floodwatch_synth::Scenario;

#[derive(Parser)]
enum Command {
    /// Write a scenario's datagrams, roster, prefix list and truth to a folder
    Dump {
        file: PathBuf,
        /// DIR/sflow may be a named pipe. It is written last
        dir: PathBuf,
        /// In place of the scenario's
        #[arg(long)]
        seed: Option<u64>,
    },
    /// Play scenarios at the shipping collector and judges in virtual time, and say what they made of them
    Evaluate(evaluate::Options),
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Dump { file, dir, seed } => {
            let (scenario, script) = load(&file, seed)?;
            dump::write(&scenario, script, &dir)
        }
        Command::Evaluate(options) => evaluate::run(&options),
    }
}

fn load(file: &Path, seed: Option<u64>) -> Result<(Scenario, Arc<Script>)> {
    let scenario = Scenario::load(file)?;
    let scenario = Scenario { seed: seed.unwrap_or(scenario.seed), ..scenario };
    let script = Script::new(&scenario).with_context(|| format!("{} has no [routers]", file.display()))?;
    Ok((scenario, script.into()))
}
