//! Replays a folder of `roster.csv`, `prefixes.csv`, and either a dump called `sflow` or a `tape`.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, Parser};
use floodwatch_model::groups::Tolerance;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::Mono;
use floodwatch_model::topology::DEFAULT_TOLERATED_LIARS;
use floodwatch_replay::{Region, fleet, tape};
use floodwatch_victims::Prefixes;
use ipnet::IpNet;
use serde_json::json;

const STEP: Duration = Duration::from_millis(1);

#[derive(Parser)]
enum Command {
    /// Decode DIR/sflow, which may be a named pipe, into DIR/tape
    Record { dir: PathBuf },
    /// Print each begin and end as a line of JSON, and then the costs. It reads DIR/tape if there is one
    Play(Play),
}

#[derive(Args)]
struct Play {
    dir: PathBuf,
    #[arg(long, default_value_t = DEFAULT_TOLERATED_LIARS)]
    tolerated_liars: f64,
    #[arg(long)]
    max_liars: Option<u32>,
    /// Give each router a vantage of its own
    #[arg(long)]
    lone: bool,
    /// Print the claims on these addresses, to standard error
    #[arg(long, value_name = "PREFIX")]
    explain: Option<IpNet>,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Record { dir } => record(&dir),
        Command::Play(options) => play(&options),
    }
}

fn open(file: &Path) -> Result<BufReader<File>> {
    let file = File::open(file).with_context(|| format!("cannot open {}", file.display()))?;
    Ok(BufReader::with_capacity(1 << 18, file))
}

fn record(dir: &Path) -> Result<()> {
    let dump = open(&dir.join("sflow"))?;
    let (mut out, mut written) = (BufWriter::with_capacity(1 << 20, File::create(dir.join("tape"))?), Ok(()));
    tape::read_dump(dump, |now, vantage, delivery| {
        if written.is_ok() {
            written = tape::write(&mut out, now, vantage, delivery);
        }
    })?;
    Ok(written.and_then(|()| out.flush())?)
}

fn play(options: &Play) -> Result<()> {
    // A generator writes the roster before it opens its end of a pipe.
    let is_taped = options.dir.join("tape").exists();
    let recording = open(&options.dir.join(if is_taped { "tape" } else { "sflow" }))?;
    let tolerance = Tolerance { share: options.tolerated_liars, most: options.max_liars };
    let list = Arc::new(fleet::prefixes(&options.dir.join("prefixes.csv"))?);
    let prefixes = Arc::new(Prefixes::new(&list));
    let (mut regions, mut places) = (Vec::new(), HashMap::new());
    for (name, cells) in fleet::roster(&options.dir.join("roster.csv"), options.lone)? {
        let mut region = Region::new(&cells, tolerance, &list, &prefixes);
        region.explained = options.explain;
        for (tracker, (routers, _)) in region.trackers.iter().enumerate() {
            places.extend(
                routers.iter().enumerate().map(|(router, &id)| (id, (regions.len(), tracker, router))),
            );
        }
        regions.push((name, region));
    }

    let (mut polled, mut samples, mut polling, began) = (Mono::default(), 0, Duration::ZERO, Instant::now());
    let each = |now: Mono, vantage: VantageId, delivery: &Delivery| {
        while polled + STEP <= now {
            let (at, began) = (polled.0.as_secs_f64(), Instant::now());
            for (name, region) in &mut regions {
                region
                    .poll(polled, |event| println!("{}", json!({"at": at, "region": name, "event": event})));
            }
            (polled, polling) = (polled + STEP, polling + began.elapsed());
        }
        if let Some(&(region, tracker, router)) = places.get(&vantage) {
            samples += delivery.samples.len();
            regions[region].1.on_delivery(tracker, router, delivery);
        }
    };
    if is_taped { tape::read(recording, each) } else { tape::read_dump(recording, each) }?;

    let each = |time: Duration| time.as_nanos() as usize / samples.max(1);
    let traffic: Vec<_> = regions.iter().map(|(_, region)| region.traffic).collect();
    let saved: usize = regions.iter().flat_map(|(_, it)| &it.trackers).map(|(_, it)| it.save().len()).sum();
    let (all, polling) = (each(began.elapsed()), each(polling));
    println!(
        "{}",
        json!({"samples": samples, "ns": all, "polling_ns": polling, "sent": traffic, "saved_bytes": saved})
    );
    Ok(())
}
