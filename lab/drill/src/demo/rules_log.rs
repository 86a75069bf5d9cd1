//! How the demo's routers get their rules: the controller's output appends each event to a file, which they follow.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwatch_model::flowspec::Match;
use floodwatch_routers::{Carrier, Filters};
use ipnet::IpNet;
use serde::Deserialize;

/// As `rules.toml` names it.
const FILE: &str = "rules.jsonl";
/// The scenario floods this region through all of its routers.
const LEAKING_REGION: usize = 3;

/// The place of the router that ignores all rules: the best sampled honest one of its region.
pub fn leaking_router(carrier: &Carrier) -> Option<usize> {
    let samples =
        |&place: &usize| (carrier.routers[place].pps / f64::from(carrier.routers[place].sampling)) as u64;
    let region = (LEAKING_REGION < carrier.cells.len()).then(|| carrier.entrances(LEAKING_REGION))?;
    region.filter(|&place| !carrier.routers[place].lies).max_by_key(samples)
}

#[derive(Deserialize)]
struct Event {
    event: String,
    prefix: IpNet,
    #[serde(rename = "match")]
    filter: Option<Match>,
}

pub struct RulesLog {
    path: PathBuf,
    /// A drill has no controller, and so no file.
    file: Option<BufReader<File>>,
    /// What has been written of the next line.
    line: String,
}

impl RulesLog {
    pub fn in_folder(dir: &Path) -> Self {
        Self { path: dir.join(FILE), file: None, line: String::new() }
    }

    pub fn follow(&mut self, filters: &mut Filters) -> Result<()> {
        if self.file.is_none() {
            self.file = File::open(&self.path).ok().map(BufReader::new);
        }
        let Some(file) = &mut self.file else { return Ok(()) };
        while file.read_line(&mut self.line)? > 0 && self.line.ends_with('\n') {
            let Event { event, prefix, filter } = serde_json::from_str(&std::mem::take(&mut self.line))
                .with_context(|| format!("{} has a line that is no event", self.path.display()))?;
            match event.as_str() {
                "filter" | "blackhole" => filters.discards.insert((prefix, filter)),
                _ => filters.discards.remove(&(prefix, filter)),
            };
        }
        Ok(())
    }
}
