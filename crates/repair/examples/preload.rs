//! Gives a stopped server a long, made-up history, for timing restarts, catching up and searches. Each slot holds one
//! verdict, which is the most slots that a history can have.
//!
//! `cargo run --release -p floodwatch-repair --example preload -- server-s0.toml 10000000`

use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use floodwatch_config::ServerConfig;
use floodwatch_ledger::LedgerId;
use floodwatch_model::attack::{Basis, Rate, Vector};
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling, Verdict};
use floodwatch_record::{Begin, Change, End, Entry, Key, PastAction, PastActions, Profile, Record};
use floodwatch_store::{Folder, Founding, Store, Upkeep};

#[derive(Parser)]
struct Args {
    config: PathBuf,
    /// Split evenly over the regions
    verdicts: u64,
    /// Each two verdicts begin and end an attack, and the regions share each slot
    #[arg(long)]
    attacks: bool,
    /// Each attack is diverted, and one in 50 is on the customer `busiest`
    #[arg(long, requires = "attacks")]
    routes: bool,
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

/// A verdict a minute, on hosts in 10.0.0.0/8. Each /20 is a customer, and so is 10.0.0.0/24.
fn with_attack(mut record: Record, region: usize, has_busiest: bool) -> Record {
    let seq = record.seq - u64::from(record.seq.is_multiple_of(2));
    let host = ((seq << 8 | region as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as u32;
    let host = if has_busiest && host.is_multiple_of(50) { host >> 16 } else { host };
    let victim = Some(IpAddr::from(Ipv4Addr::from(10 << 24 | host)).into());
    let (vectors, entrances) = (vec![Vector::Ntp], vec![VantageId(1), VantageId(2)]);
    let peak = Rate { pps: 2_000_000, bps: 8_000_000_000 };
    let profile =
        Profile { vectors, source_ports: vec![123], routers: 2, entrances, peak, reported_peak: None };
    record.epoch = Epoch(34_000_000_000 + 1200 * record.seq);
    let at = record.epoch.start();
    if seq == record.seq {
        let customer =
            Some(if host < 256 { "busiest".into() } else { format!("customer-{}", host >> 12).into() });
        record.began.push(Begin {
            victim,
            customer,
            basis: Basis::Guard,
            is_slow: false,
            began: at,
            profile,
            within: None,
        });
    } else {
        let last = Change { key: Key { seq, place: 1 }, victim, profile };
        record.ended.push(End { last, began: None, ended: at, calm_until: at });
    }
    record
}

/// The diversions of the attacks that this verdict ends.
fn routes(record: &Record) -> Result<Option<Entry>> {
    let mut actions = PastActions::default();
    for End { last, ended, .. } in &record.ended {
        let route = serde_json::json!({"prefix": last.victim, "action": "divert", "state": "withdrawn", "controller": "one",
            "output": "edge", "attacks": [last.key.id(&record.region)], "since_ms": ended.0 - 59_800, "withdrawn_ms": ended});
        actions.push(&PastAction::Route(serde_json::from_value(route)?));
    }
    Ok((actions.count() > 0).then_some(Entry::Past(actions)))
}

fn main() -> Result<()> {
    let args = Args::parse();
    let config = ServerConfig::load(&args.config)?;
    let regions = config.topology.regions();
    let seqs = 1..=args.verdicts / regions.len() as u64;
    let (store, _) = Store::open(Folder::writable(&config.data_dir)?, config.topology.cluster())?;
    let mut founding = Founding::anew(&store)?;
    for (seq, place) in seqs.flat_map(|seq| (0..regions.len()).map(move |place| (seq, place))) {
        let record = Record::migrated(&verdict(&regions[place], seq));
        let record = if args.attacks { with_attack(record, place, args.routes) } else { record };
        let routes = if args.routes { routes(&record)? } else { None };
        [Entry::Verdict(record)].into_iter().chain(routes).try_for_each(|entry| founding.push(&entry))?;
        if !args.attacks || place + 1 == regions.len() {
            founding.end_slot()?;
        }
    }
    founding.finish_as(LedgerId([1; 16]), config.topology.members().cloned())?;
    Ok(Upkeep::finish(&store)?)
}
