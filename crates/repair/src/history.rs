//! Commands that read or add verdicts. None of them can lose one.

use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{Draft, ServerConfig};
use floodwatch_ledger::{Backup, Offline};
use floodwatch_model::names::{RegionName, list};
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::{Deviations, FloodKind, Ruling, Verdict};
use serde::Serialize;

pub fn show(config: &ServerConfig) -> Result<()> {
    let ledger = Offline::open(&config.data_dir, &config.topology)?;
    println!("members: {}", list(ledger.members()));
    println!("this disk has {} as a member", if ledger.joined() { "served" } else { "never served" });
    print_heads(&ledger);
    Ok(())
}

pub fn print_heads(ledger: &Offline) {
    println!("verdicts on this disk: {}", ledger.heads().map(|head| head.seq).sum::<u64>());
    for Verdict { region, seq, epoch, status, .. } in ledger.heads() {
        let status = if *status == Ruling::Attack { "attack" } else { "clear" };
        println!("  {region:<12} seq {seq:<10} epoch {:<12} {status}", epoch.0);
    }
}

pub fn backup(config: &ServerConfig, path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{} exists already: choose another name", path.display());
    let ledger = Offline::open(&config.data_dir, &config.topology)?;
    let write = || -> Result<u64> {
        let draft = Draft::new(path)?;
        let count = ledger.backup(draft.file())?;
        draft.create()?;
        Ok(count)
    };
    let count = write().with_context(|| format!("writing {}", path.display()))?;
    println!("wrote {count} verdicts to {}", path.display());
    Ok(())
}

fn open_backup(path: &Path) -> Result<Backup> {
    Backup::open(path).with_context(|| format!("reading {}", path.display()))
}

pub fn restore(config: &ServerConfig, path: &Path) -> Result<()> {
    let mut backup = open_backup(path)?;
    let mut ledger = Offline::open_or_create(&config.data_dir, &config.topology)?;
    println!(
        "added {} verdicts to the ledger in {}",
        ledger.restore(&mut backup)?,
        config.data_dir.display()
    );
    print_heads(&ledger);
    Ok(())
}

#[derive(Serialize)]
struct Row {
    region: RegionName,
    seq: u64,
    epoch: Epoch,
    unix_ms: u64,
    status: Ruling,
    kind: Option<FloodKind>,
    /// Separated by spaces.
    targets: String,
    pps: u64,
    bps: u64,
    witnesses: u32,
    heard: u32,
    roster: u32,
    distance: Deviations,
}

impl From<Verdict> for Row {
    fn from(Verdict { region, seq, epoch, status, evidence, .. }: Verdict) -> Self {
        Self {
            region,
            seq,
            epoch,
            unix_ms: epoch.start().0,
            status,
            kind: evidence.kind,
            targets: evidence.targets.iter().map(ToString::to_string).collect::<Vec<_>>().join(" "),
            pps: evidence.pps,
            bps: evidence.bps,
            witnesses: evidence.witnesses,
            heard: evidence.heard,
            roster: evidence.roster,
            distance: evidence.distance,
        }
    }
}

pub fn export(path: &Path, region: Option<&RegionName>, csv: bool) -> Result<()> {
    let mut backup = open_backup(path)?;
    let is_other = |verdict: &Verdict| region.is_some_and(|region| *region != verdict.region);
    let mut verdicts = backup.verdicts()?.filter(|verdict| !verdict.as_ref().is_ok_and(is_other)).peekable();
    if let Some(region) = region {
        ensure!(verdicts.peek().is_some(), "{} has no verdict for region {region}", path.display());
    }
    let mut out = BufWriter::new(io::stdout().lock());
    if csv {
        let mut out = csv::Writer::from_writer(out);
        for verdict in verdicts {
            out.serialize(Row::from(verdict?))?;
        }
        return Ok(out.flush()?);
    }
    for verdict in verdicts {
        serde_json::to_writer(&mut out, &verdict?)?;
        writeln!(out)?;
    }
    Ok(out.flush()?)
}
