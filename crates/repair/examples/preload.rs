//! Gives a stopped server a long, made-up history, for timing restarts and catching up. Each slot holds one
//! verdict, which is the most slots that a history can have.
//!
//! `cargo run --release -p floodwatch-repair --example preload -- server-s0.toml 10000000`

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use floodwatch_config::ServerConfig;
use floodwatch_log::LedgerId;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling, Verdict};
use floodwatch_record::{Entry, Record};
use floodwatch_store::{Folder, Founding, Store, Upkeep};

#[derive(Parser)]
struct Args {
    config: PathBuf,
    /// Split evenly over the regions
    verdicts: u64,
}

/// Alarms and clears in turn, with evidence as large as a real one's.
fn verdict(region: &RegionName, seq: u64) -> Verdict {
    let calm = Evidence { heard: 1214, roster: 1250, distance: 0.2.into(), ..Evidence::default() };
    let (status, evidence) = if seq.is_multiple_of(2) {
        (Ruling::Clear, calm)
    } else {
        let targets = vec![format!("203.0.{}.0/24", seq % 256).parse().expect("it is a prefix")];
        let (pps, bps) = (1_200_000_000 + seq, 610_000_000_000 + seq);
        (Ruling::Attack, Evidence { kind: Some(FloodKind::Syn), targets, pps, bps, witnesses: 902, ..calm })
    };
    Verdict::plain(region.clone(), seq, Epoch(30_000_000_000 + seq), status, evidence)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let config = ServerConfig::load(&args.config)?;
    let regions = config.topology.regions();
    let seqs = 1..=args.verdicts / regions.len() as u64;
    let (store, _) = Store::open(Folder::writable(&config.data_dir)?, config.topology.cluster())?;
    let mut founding = Founding::anew(&store)?;
    for verdict in seqs.flat_map(|seq| regions.iter().map(move |region| verdict(region, seq))) {
        founding.push(&Entry::Verdict(Record::migrated(&verdict)))?;
        founding.end_slot()?;
    }
    founding.finish_as(LedgerId([1; 16]), config.topology.members().cloned())?;
    Ok(Upkeep::finish(&store)?)
}
