//! The two best structures for finding victims, on the same samples with the same thinning and the same count.
//!
//! Each must say when a key passes the count, and then hold its samples of the last 10 s for the test.

mod exact;
mod shared;

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use floodwatch_model::claim::Class;
use floodwatch_replay::tape;

use crate::classes::{Care, Dice};
use crate::counters::LEAST_SHARE;
use crate::key::Key;

const KEPT_MS: u32 = 10_000;
/// As in the tracker.
const BATCH: usize = 256;

#[derive(clap::Args)]
pub struct Options {
    dir: PathBuf,
    /// Adds a liar's SYNs, so many a second, each to a new address
    #[arg(long, default_value_t = 0)]
    spray: u64,
}

/// One sample on its way to one key.
#[derive(Clone, Copy)]
struct Step {
    digest: u64,
    class: Class,
    share: f32,
    entry: Entry,
}

/// As large as the tracker's.
#[derive(Clone, Copy, Default)]
struct Entry {
    at: u32,
    _rest: [u32; 5],
}

trait Structure: Default {
    fn add(&mut self, steps: &[Step]);
    fn on_second(&mut self, now: u32);
    /// Reads the recent samples of every picked key, as a test would. Gives the keys, and their samples.
    fn read_picked(&self, now: u32) -> (usize, usize);
    fn bytes(&self) -> usize;
}

pub fn run(Options { dir, spray }: Options) -> Result<()> {
    let (cares, mut dice) = (Class::ALL.map(|class| Care::of(class, 1.0)), Dice::new(1));
    let (mut steps, mut samples, mut sprayed) = (Vec::new(), 0, 0);
    tape::read_dump(BufReader::new(File::open(dir.join("sflow"))?), |now, _, delivery| {
        let at = now.0.as_millis() as u32;
        let honest = delivery.samples.iter().map(|it| (it.destination, Class::of(it), it.weight, it.length));
        let due = sprayed..spray * u64::from(at) / 1000;
        (samples, sprayed) = (samples + delivery.samples.len(), due.end);
        let forged = due.map(|number| (0x2001_0db8 << 96 | u128::from(number), Class::Syn, 1024, 64));
        for (destination, class, weight, length) in honest.chain(forged) {
            let (host, care, roll) = (Key::host(destination), &cares[class as usize], dice.roll());
            for key in [host].into_iter().chain(host.blocks(0)) {
                let thinned = care.thinned(weight as f32, key.is_host());
                let share = care.share(thinned, length, key.is_host());
                let share = if dice.roll() * LEAST_SHARE < share { share.max(LEAST_SHARE) } else { 0.0 };
                let step =
                    Step { digest: key.digest(1), class, share, entry: Entry { at, ..Entry::default() } };
                steps.extend((roll * thinned < weight as f32).then_some(step));
            }
        }
    })?;
    println!("{:.2} keys for each sample", steps.len() as f64 / samples as f64);
    time::<shared::Shared>("shared counters, a log for each picked key", &steps, samples);
    time::<exact::Exact>("an exact table, and one chained log", &steps, samples);
    Ok(())
}

fn time<S: Structure>(name: &str, steps: &[Step], samples: usize) {
    let (mut structure, mut now, began) = (S::default(), 0, Instant::now());
    for batch in steps.chunks(BATCH) {
        if batch[0].entry.at >= now + 1000 {
            now += 1000;
            structure.on_second(now);
        }
        structure.add(batch);
    }
    let (each, began) = (began.elapsed().as_nanos() as usize / samples, Instant::now());
    let (keys, held) = structure.read_picked(now);
    let (read, mb) = (began.elapsed().as_nanos() as f64 / held as f64, structure.bytes() / 1_000_000);
    println!(
        "{name}: {each} ns a sample, {mb} MB, {keys} keys picked with {held} samples, {read:.1} ns to read one"
    );
}
