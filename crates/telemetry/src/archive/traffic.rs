//! The customers' graphs. A step's file has one entry for each customer that had traffic, sorted by account.
//!
//! So a step costs one write, however many customers there are, and a graph costs one binary search in each step.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::Result;
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;

use super::{Archive, Folder, HEAD_BYTES, Name};
use crate::load::{Account, Load, LoadSeries, STEP_MS};

/// Each length of step, and for how long it is kept. That is 3,576 files, of 320 KB each for 20,000 customers.
const TIERS: [(u64, Duration); 3] = [
    (STEP_MS, Duration::from_hours(2)),
    (300_000, Duration::from_hours(7 * 24)),
    (3_600_000, Duration::from_hours(35 * 24)),
];
/// A graph has the finest steps of which it needs no more than this.
const MOST_STEPS: u64 = 1000;
const ENTRY_BYTES: usize = 16;
/// The body begins with the milliseconds of the step in which routers were heard.
const FIRST_ENTRY_AT: u64 = HEAD_BYTES as u64 + 8;

/// Every customer's mean traffic in one step.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Row {
    heard_ms: u64,
    pub loads: BTreeMap<Account, Load>,
}

impl Row {
    /// One of the finest steps.
    pub fn of_step(loads: impl IntoIterator<Item = (Account, Load)>) -> Self {
        let (mut loads, mut all) = (BTreeMap::from_iter(loads), Load::default());
        loads.values().for_each(|load| all += load.settled());
        loads.insert(Account::ALL, all);
        Self { heard_ms: STEP_MS, loads }
    }

    /// A server that has missed less has more time, or more packets.
    fn rank(&self) -> u64 {
        let pps = self.loads.get(&Account::ALL).map_or(0, |all| all.rate().pps);
        pps.saturating_add(1).saturating_mul(self.heard_ms / 1000)
    }

    fn encode(&self) -> Vec<u8> {
        let entry = |(account, &load): (&Account, &Load)| {
            account.0.into_iter().chain(<[u16; 4]>::from(load).into_iter().flat_map(u16::to_le_bytes))
        };
        self.heard_ms.to_le_bytes().into_iter().chain(self.loads.iter().flat_map(entry)).collect()
    }
}

fn decode_entry(entry: &[u8; ENTRY_BYTES]) -> (Account, Load) {
    let figure = |place: usize| u16::from_le_bytes([entry[8 + 2 * place], entry[9 + 2 * place]]);
    (Account(std::array::from_fn(|place| entry[place])), Load::from(std::array::from_fn(figure)))
}

impl Archive {
    /// `number` is the step's start, in steps.
    pub fn save_step(&self, number: u64, row: &Row) -> Result<()> {
        self.write_if_higher(
            &Name::Step { step_ms: STEP_MS, from: UnixMs(number * STEP_MS) },
            row.rank(),
            &row.encode(),
        )
    }

    /// Works out the longer steps that overlap the period from the shorter ones.
    pub fn roll_up(&self, period: Period) -> Result<()> {
        for [(fine_ms, _), (step_ms, _)] in TIERS.array_windows().copied() {
            for from in steps(period, step_ms) {
                let (mut row, parts) = (Row::default(), Period { from, until: UnixMs(from.0 + step_ms - 1) });
                for body in
                    steps(parts, fine_ms).filter_map(|from| self.body(&Name::Step { step_ms: fine_ms, from }))
                {
                    let Some((&heard_ms, entries)) = body.split_first_chunk() else { continue };
                    let heard_ms = u64::from_le_bytes(heard_ms);
                    row.heard_ms += heard_ms;
                    for (account, load) in entries.as_chunks().0.iter().map(decode_entry) {
                        *row.loads.entry(account).or_default() += load * heard_ms as f32;
                    }
                }
                if row.heard_ms > 0 {
                    row.loads.values_mut().for_each(|load| *load = *load * (row.heard_ms as f32).recip());
                    self.write_if_higher(&Name::Step { step_ms, from }, row.rank(), &row.encode())?;
                }
            }
        }
        Ok(())
    }

    /// The start of the newest step that is here.
    pub fn last_step(&self) -> Option<UnixMs> {
        match self.names_in(Folder::Steps { step_ms: STEP_MS }).pop()? {
            Name::Step { from, .. } => Some(from),
            Name::Attack { .. } => None,
        }
    }

    pub fn prune_steps(&self, now: UnixMs) -> Result<()> {
        for (step_ms, kept) in TIERS {
            let first = Name::Step { step_ms, from: now - kept - Duration::from_millis(step_ms) };
            let old = self.names_in(Folder::Steps { step_ms }).into_iter().take_while(|name| *name < first);
            old.into_iter().try_for_each(|name| fs::remove_file(self.path(&name)))?;
        }
        Ok(())
    }

    pub fn series(&self, now: UnixMs, account: Account, period: Period) -> LoadSeries {
        let [.., (longest_ms, kept)] = TIERS;
        let period = Period { from: period.from.max(now - kept), until: period.until.min(now) };
        let fits = |&(step_ms, kept): &(u64, Duration)| {
            now.since(period.from) <= kept && period.length().as_millis() as u64 <= MOST_STEPS * step_ms
        };
        let step_ms = TIERS.into_iter().find(fits).map_or(longest_ms, |(step_ms, _)| step_ms);
        let loads =
            steps(period, step_ms).map(|from| self.load(&Name::Step { step_ms, from }, account)).collect();
        LoadSeries { from_ms: UnixMs(period.from.0 / step_ms * step_ms), step_ms, loads }
    }

    fn load(&self, name: &Name, account: Account) -> Option<Load> {
        let ((file, _), mut entry) = (self.open_file(name)?, [0; ENTRY_BYTES]);
        let mut places = 0..file.metadata().ok()?.len().checked_sub(FIRST_ENTRY_AT)? / ENTRY_BYTES as u64;
        while !places.is_empty() {
            let middle = places.start.midpoint(places.end);
            file.read_exact_at(&mut entry, FIRST_ENTRY_AT + middle * ENTRY_BYTES as u64).ok()?;
            match decode_entry(&entry) {
                (found, load) if found == account => return Some(load),
                (found, _) if found < account => places.start = middle + 1,
                _ => places.end = middle,
            }
        }
        Some(Load::default())
    }
}

/// The starts of the steps that overlap the period.
fn steps(period: Period, step_ms: u64) -> impl Iterator<Item = UnixMs> {
    (period.from.0 / step_ms..=period.until.0 / step_ms).map(move |number| UnixMs(number * step_ms))
}
