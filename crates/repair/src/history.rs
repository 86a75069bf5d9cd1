//! Commands that only read. They open no file of the ledger for writing.

use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{Draft, ServerConfig};
use floodwatch_ledger::{Gap, Meta, Slot, Stored};
use floodwatch_migrate::ledger::OldLedger;
use floodwatch_model::names::{RegionName, list};
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::{Deviations, FloodKind, Ruling, Verdict};
use floodwatch_record::Revision;
use floodwatch_server::backup::files_in;
use floodwatch_store::{Backup, Founding, SavedVersions, Store};
use serde::Serialize;

use crate::disk::{Disk, Holds};

const MEND: &str = "Before a recovery, restore a backup here, such as one of another server's disk";

pub fn show(config: &ServerConfig) -> Result<ExitCode> {
    let disk = Disk::read(config)?;
    let (store, stored) = match &disk.holds {
        Holds::Nothing => return Err(disk.missing()),
        Holds::New(stored) => (&disk.store, stored),
        Holds::Old(old) => {
            println!("ledger: of an earlier release, not yet upgraded");
            println!("members: {}", list(&old.summary().owner.members));
            print_old_heads(old);
            return Ok(ExitCode::SUCCESS);
        }
    };
    println!("ledger: {}", list(store.ledger()));
    if let Some(members) = stored.meta.as_ref().and_then(|meta| meta.members()) {
        println!("members: {}", list(members.all()));
        members.fenced.iter().for_each(|fenced| println!("the others go on without {fenced}"));
    }
    print_what_is_left(store, stored)?;
    println!("slots still to come from peers: {}", store.missing());
    println!("damaged pieces: {}", store.damage().found());
    Ok(if store.damage().found() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// What a recovery on this disk would keep, and what it would not. It checks all of the disk.
pub fn print_what_is_left(store: &Store, stored: &Stored) -> Result<()> {
    store.check_contents()?;
    let left = Founding::on_what_is_left(store, stored)?;
    // Operators choose a disk by this, and another's backup can mend what hides its later slots.
    let voted = stored.meta.as_ref().and_then(Meta::voted).map_or(0, Slot::number);
    let (readable, last) = (left.base().number, store.head().number.max(voted));
    print_heads(&left, readable.max(last));
    let mut holes = store.holes()?;
    holes.extend(left.missing().iter().filter(|hole| hole.last.number > store.head().number));
    for Gap { first, last } in holes.iter().filter(|hole| hole.first <= readable) {
        println!("HOLE: slots {first} to {} are not on this disk. {MEND}", last.number);
    }
    print_skipped(&left);
    let is_saved = |named: &Revision| SavedVersions::open(store).all().any(|it| it.digest() == named.digest);
    if !left.state().revision().is_none_or(is_saved) {
        println!("HOLE: the last version of the configuration is not on this disk. {MEND}");
    }
    if readable < last {
        println!("DAMAGE hides every slot after {readable}, up to {last}. {MEND}");
    }
    Ok(())
}

pub fn print_skipped(history: &Founding) {
    for Gap { first, last } in history.skipped() {
        println!(
            "No checkpoint covers slots {first} to {}. A recovery keeps the later slots, and loses any order or \
             maintenance in those: check `floodwatch diversions` and `floodwatch maintenance` afterwards",
            last.number
        );
    }
}

pub fn print_heads(history: &Founding, last_slot: u64) {
    println!("last slot: {last_slot}");
    let heads = history.state().regions().filter_map(|(name, region)| Some((name.clone(), region.head()?)));
    print_table(heads.map(|(name, head)| (name, head.seq, head.epoch, head.status)).collect());
}

pub fn print_old_heads(old: &OldLedger) {
    let heads = old.summary().heads().cloned().map(Verdict::from);
    print_table(heads.map(|head| (head.region, head.seq, head.epoch, head.status)).collect());
}

fn print_table(heads: Vec<(RegionName, u64, Epoch, Ruling)>) {
    println!("verdicts on this disk: {}", heads.iter().map(|(_, seq, ..)| seq).sum::<u64>());
    for (region, seq, epoch, status) in heads {
        let status = if status == Ruling::Attack { "attack" } else { "clear" };
        println!("  {region:<12} seq {seq:<10} epoch {:<12} {status}", epoch.0);
    }
}

/// Of a backup.
pub fn print_holes(holes: &[Gap]) {
    for Gap { first, last } in holes {
        eprintln!("HOLE: slots {first} to {} are not in this backup", last.number);
    }
}

/// It gives whether the backup lacks any traffic.
pub fn print_lacks(backup: &mut Backup) -> Result<bool> {
    let lacks = backup.lacks()?;
    lacks.iter().for_each(|why| eprintln!("This backup lacks some traffic: {why}"));
    Ok(!lacks.is_empty())
}

/// It fails if the file has holes or lacks traffic, which another server may have.
pub fn backup(config: &ServerConfig, path: &Path) -> Result<ExitCode> {
    ensure!(!path.exists(), "{} exists already: choose another name", path.display());
    let disk = Disk::read(config)?;
    let write = || -> Result<u64> {
        let draft = Draft::new(path)?;
        let count = match &disk.holds {
            Holds::Old(old) => floodwatch_store::back_up_old_ledger(old, draft.file())?,
            Holds::New(stored) => {
                disk.store.backup_for_recovery(stored, files_in(&config.data_dir), draft.file())?
            }
            Holds::Nothing => return Err(disk.missing()),
        };
        draft.create()?;
        Ok(count)
    };
    let count = write().with_context(|| format!("writing {}", path.display()))?;
    println!("wrote {count} verdicts to {}", path.display());
    let mut backup = open_backup(path)?;
    print_holes(&backup.holes);
    Ok(if print_lacks(&mut backup)? || !backup.holes.is_empty() {
        ExitCode::FAILURE
    } else {
        ExitCode::SUCCESS
    })
}

pub fn open_backup(path: &Path) -> Result<Backup> {
    Backup::open(path).with_context(|| format!("reading {}", path.display()))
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
    /// Each attack as its id, `=` and its victim.
    began: String,
    ended: String,
}

impl From<Verdict> for Row {
    fn from(Verdict { region, seq, epoch, status, evidence, began, ended, .. }: Verdict) -> Self {
        let spaced = |words: Vec<String>| words.join(" ");
        Self {
            region,
            seq,
            epoch,
            unix_ms: epoch.start().0,
            status,
            kind: evidence.kind,
            targets: spaced(evidence.targets.iter().map(ToString::to_string).collect()),
            pps: evidence.pps,
            bps: evidence.bps,
            witnesses: evidence.witnesses,
            heard: evidence.heard,
            roster: evidence.roster,
            distance: evidence.distance,
            began: spaced(
                began.iter().map(|attack| format!("{}={}", attack.id, list(attack.victim))).collect(),
            ),
            ended: spaced(
                ended.iter().map(|attack| format!("{}={}", attack.id, list(attack.victim))).collect(),
            ),
        }
    }
}

pub fn export(path: &Path, region: Option<&RegionName>, csv: bool) -> Result<()> {
    let mut backup = open_backup(path)?;
    print_holes(&backup.holes);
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
