//! Works with a scenario's routers without a cluster.

mod dump;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Parser;
use floodwatch_routers::Script;
use floodwatch_synth::Scenario;
use toml::Table;

#[derive(Parser)]
enum Command {
    /// Write a scenario's datagrams, roster, prefix list and truth to a folder
    Dump {
        file: PathBuf,
        /// DIR/sflow may be a named pipe. It is written last
        dir: PathBuf,
        /// Leave out DIR/sflow
        #[arg(long)]
        no_datagrams: bool,
        #[command(flatten)]
        changes: Changes,
    },
}

#[derive(clap::Args)]
struct Changes {
    /// In place of the scenario's seed
    #[arg(long)]
    seed: Option<u64>,
    /// In place of another of its keys, as in --set routers.guards=2
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Table>,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Dump { file, dir, no_datagrams, changes } => {
            let scenario = changes.load(&file)?;
            let script =
                Script::new(&scenario).with_context(|| format!("{} has no [routers]", file.display()))?;
            dump::write(&scenario, script.into(), &dir, !no_datagrams)
        }
    }
}

impl Changes {
    fn load(&self, file: &Path) -> Result<Scenario> {
        let scenario = Scenario::load_with(file, &self.set)?;
        Ok(Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario })
    }
}
