//! A collector's work without its sockets, in virtual time.

use std::hash::Hasher;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use floodwatch_collector::{Arrival, Cell, Setup};
use floodwatch_flow::Scratch;
use floodwatch_model::groups::Tolerance;
use floodwatch_model::keys::{CollectorId, FleetSecret, SenderKey};
use floodwatch_model::link::Alarm;
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::note::Note;
use floodwatch_model::wire::{self, CellTag, Envelope, Header, Kind};
use floodwatch_replay::fleet;
use floodwatch_victims::Prefixes;
use rustc_hash::{FxHashMap, FxHasher};

use crate::dump::{self, Dump};

#[derive(clap::Args)]
pub struct Options {
    dir: PathBuf,
    /// How many regions like it the collector has
    #[arg(long, default_value_t = 2)]
    copies: usize,
    #[arg(long, default_value_t = 1)]
    gather_ms: u64,
    /// In place of DIR/prefixes.csv
    #[arg(long)]
    prefixes: Option<PathBuf>,
}

const LINE_EVERY: Duration = Duration::from_secs(5);

pub fn run(Options { dir, copies, gather_ms, prefixes }: Options) -> Result<()> {
    let list = fleet::prefixes(&prefixes.unwrap_or(dir.join("prefixes.csv")))?;
    let (prefixes, key) =
        (Prefixes::new(&list).into(), FleetSecret([0; 32]).collector_key(CollectorId(1), 0));
    let (key, roster) = (SenderKey::from(key), fleet::roster(&dir.join("roster.csv"), false)?);
    let (mut cells, mut places) = (Vec::new(), FxHashMap::default());
    for (place, layout) in roster.values().flatten().enumerate() {
        let routers = &layout.trackers[0];
        places.extend(routers.iter().enumerate().map(|(router, id)| (id.0, (place, router))));
        let setup = |seed| Setup {
            key: key.clone(),
            cell: CellTag::of(&layout.cell.name),
            routers: routers.clone(),
            roster: routers.len(),
            tolerance: Tolerance { share: 0.25, most: None },
            prefixes: Arc::clone(&prefixes),
            budget: Budget::MOST,
            seed,
        };
        let copy = |copy| Cell::new(setup(copy as u64 + 1), &Arc::default(), 7000);
        cells.push((0..copies).map(copy).collect::<Vec<_>>());
    }

    let (dump, mut scratch, mut digest) = (Dump::read(&dir)?, Scratch::default(), FxHasher::default());
    let (mut records, mut now) = (dump.records().peekable(), Now::default());
    let (mut samples, mut taking, mut polling, mut longest) =
        (0, Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let mut doubted = 0;
    while records.peek().is_some() {
        now = Now { wall: UnixMs(now.wall.0 + gather_ms), mono: now.mono + Duration::from_millis(gather_ms) };
        let batch: Vec<_> = std::iter::from_fn(|| records.next_if(|it| it.at <= now.mono.0)).collect();
        for (place, copies) in cells.iter_mut().enumerate() {
            for cell in copies {
                // As after a system call, the bytes are in the cache.
                let own = batch.iter().filter(|it| places[&it.vantage].0 == place);
                let own: Vec<_> = own.map(|it| (it, it.bytes.to_vec())).collect();
                let arrivals = own.iter().map(|(it, bytes)| Arrival {
                    router: places[&it.vantage].1,
                    at: Mono(it.at),
                    port: 0,
                    bytes,
                });
                let (arrivals, mut asked): (Vec<_>, _) = (arrivals.collect(), None);
                samples += own.iter().map(|it| dump::samples(&it.1)).sum::<u64>();
                let began = Instant::now();
                cell.on_datagrams(now.mono, &arrivals, &mut scratch, |_| {});
                let taken = Instant::now();
                cell.poll(now, |page| {
                    digest.write(page);
                    asked = asked
                        .or(Envelope::parse(page).ok().map(|it| it.header).filter(|it| it.asks_for_note));
                });
                asked.into_iter().for_each(|header| answer(cell, &key, now, header));
                (taking, polling) = (taking + (taken - began), polling + taken.elapsed());
                longest = longest.max(began.elapsed());
                doubted += u64::from(cell.reporter.report(0, now.mono, Ok(now.mono)).0 >= LEASE) * gather_ms;
            }
        }
        if now.mono.0.as_millis() % LINE_EVERY.as_millis() < gather_ms.into() {
            let [taking, polling] =
                [&mut taking, &mut polling].map(|it| std::mem::take(it).as_nanos() as u64 / samples);
            let (at, all, longest) = (now.mono.0.as_secs(), taking + polling, std::mem::take(&mut longest));
            println!(
                "{at:3} s: {all:4} ns a sample, {polling:4} of them in polls; longest step {longest:.1?}"
            );
            samples = 0;
        }
    }
    println!("calm was withheld for {} ms, summed over {} cells", doubted, copies * cells.len());
    let normals = cells.iter().flatten().map(|cell| format!("{:?}", cell.reporter.save()));
    normals.for_each(|normals| digest.write(normals.as_bytes()));
    println!("digest of all pages and normals: {:016x}", digest.finish());
    Ok(())
}

/// Links learn only on a judge's word.
fn answer(cell: &mut Cell, key: &SenderKey, now: Now, header: Header) {
    let (note, mut buffer) = (Note { alarm: Some(Alarm::Closed), ..Note::default() }, [0; wire::MAX_LEN]);
    let note = Header { kind: Kind::Note, ..header }.seal(key, &mut buffer, |body| note.write(body));
    cell.reporter.on_note(now, note).expect("it has just been sealed");
}
