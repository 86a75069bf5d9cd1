//! A member's record of traffic, beside the ledger: a folder for each length of step, and a file for each step.
//!
//! So a step costs one write, however many customers there are, and a graph costs one read for each of its steps. No file
//! is synced, since the ledger shares the disk. One that a power loss has damaged counts as missing, and is fetched again
//! from the senders, worked out again from shorter steps, or copied from a peer.
//!
//! Each folder keeps its newest files by their count, so the bound holds, and nothing is lost, whatever the clock says.

mod copying;
mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub use self::copying::{Copies, FRESH, Holdings};
use self::file::Head;
use super::series::LoadSeries;
use super::{Account, Load, Row, STEP_MS};
use crate::archive::listed;

/// Each length of step, and how many are kept: 3 hours, 8 days, 70 days and 400 days.
pub const TIERS: [(u64, u64); 4] = [(STEP_MS, 1080), (300_000, 2304), (3_600_000, 1680), (86_400_000, 400)];
/// A graph has the shortest steps of which it needs no more than this.
const MOST_STEPS: u64 = 1000;
/// A longer step is written once it has been over for this long. Nearly all of its parts have come by then.
const SETTLED_AFTER: Duration = Duration::from_mins(4);

/// With one call a minute, a full store is read in under two hours.
const SCRUBBED_AT_ONCE: usize = 48;

/// What a reader asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Selection {
    pub account: Account,
    pub period: Period,
    pub least_step_ms: u64,
}

/// A place in [`TIERS`], and a step's number among those of that length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Name(usize, u64);

/// The heads of all files.
#[derive(Clone, Default)]
struct Index([BTreeMap<u64, Head>; TIERS.len()]);

pub struct Store {
    root: PathBuf,
    /// It is held while a file is put in place or removed, and never while one is written.
    index: OnceLock<Mutex<Index>>,
    /// The files that were removed as damaged, and have not been replaced. Nothing is locked while this is held.
    lost: Mutex<BTreeSet<Name>>,
    draft: Mutex<PathBuf>,
    /// How many files have been scrubbed. It starts anywhere, or frequent restarts would leave the last ones out.
    scrubbed: AtomicUsize,
}

impl Store {
    /// The disk is first read when it is needed.
    pub fn open(data_dir: &Path) -> Self {
        let root = data_dir.join("traffic");
        let scrubbed = (RandomState::new().hash_one(()) as u32 as usize).into();
        Self {
            draft: root.join("draft").into(),
            root,
            index: OnceLock::new(),
            lost: Mutex::default(),
            scrubbed,
        }
    }

    fn index(&self) -> &Mutex<Index> {
        let heads = |tier| {
            let numbers = listed(&self.folder(tier), |name| name.parse().ok());
            let head = |number| {
                let path = self.path(Name(tier, number));
                let head = Head::read(&path);
                if head.is_none() {
                    self.lost.lock().insert(Name(tier, number));
                    _ = fs::remove_file(path);
                }
                Some((number, head?))
            };
            numbers.into_iter().filter_map(head).collect()
        };
        self.index.get_or_init(|| Index(std::array::from_fn(heads)).into())
    }

    /// `number` is that of a step of that length. A row that has missed no less than the one on file is dropped.
    pub fn save(&self, step_ms: u64, number: u64, row: &Row) -> Result<()> {
        let tier = TIERS.iter().position(|tier| tier.0 == step_ms).expect("it is the length of a tier");
        self.put(Name(tier, number), Head::of(row), &file::encode(row))
    }

    fn put(&self, name @ Name(tier, number): Name, head: Head, bytes: &[u8]) -> Result<()> {
        let draft = self.draft.lock();
        if self.index().lock().0[tier]
            .get(&number)
            .is_some_and(|own| own.rank > head.rank || own.rank == head.rank && !own.is_version_1)
        {
            return Ok(());
        }
        fs::DirBuilder::new().recursive(true).mode(0o700).create(self.folder(tier))?;
        fs::write(&*draft, bytes)?;
        if self.index().lock().0[tier].get(&number).is_some_and(|own| own.is_version_1) {
            // Every member converts its files, so a power loss must not find this one empty.
            fs::File::open(&*draft)?.sync_data()?;
        }
        let index = &mut *self.index().lock();
        // A rename over a file makes ext4 write the new one out at once, ahead of the ledger's next sync.
        self.remove(name, index);
        fs::rename(&*draft, self.path(name))?;
        index.0[tier].insert(number, head);
        self.lost.lock().remove(&name);
        Ok(())
    }

    fn remove(&self, name: Name, index: &mut Index) {
        index.0[name.0].remove(&name.1);
        _ = fs::remove_file(self.path(name));
    }

    /// It gives the present version. A damaged file is removed, so that it can be made or copied again.
    fn read(&self, name: Name) -> Option<(Head, Vec<u8>)> {
        let _no_write = self.draft.lock();
        let bytes = fs::read(self.path(name));
        let is_lost = bytes.as_ref().err().is_none_or(|error| error.kind() == std::io::ErrorKind::NotFound);
        let checked =
            bytes.ok().and_then(|bytes| file::checked(&bytes).map(|(head, it)| (head, it.into_owned())));
        if checked.is_none() && is_lost {
            let index = &mut *self.index().lock();
            if index.0[name.0].contains_key(&name.1) {
                self.lost.lock().insert(name);
            }
            self.remove(name, index);
        }
        checked
    }

    /// Works out the longer steps that have ended or changed, and then removes the oldest files.
    pub fn tidy(&self, now: UnixMs) -> Result<()> {
        let rolled = (1..TIERS.len()).try_for_each(|tier| {
            let (index, step_ms) = (self.index().lock().clone(), TIERS[tier].0);
            let mut numbers = Vec::from_iter(index.0[tier - 1].keys().map(|it| it / parts_of(tier)));
            numbers.dedup();
            let ended = numbers.into_iter().filter(|&number| number < (now - SETTLED_AFTER).0 / step_ms);
            ended.map(|number| (Name(tier, number), index.sources(Name(tier, number)))).try_for_each(
                |(name, sources)| match sources.first() {
                    Some((own, _)) if *own == name => Ok(()),
                    _ => self.save(step_ms, name.1, &self.mean_of(&sources)),
                },
            )
        });
        for (tier, (_, kept)) in TIERS.into_iter().enumerate() {
            let old = Vec::from_iter(self.index().lock().0[tier].keys().rev().skip(kept as usize).copied());
            self.lost.lock().retain(|it| it.0 != tier || Some(&it.1) > old.first());
            old.into_iter().for_each(|number| self.remove(Name(tier, number), &mut self.index().lock()));
        }
        rolled
    }

    /// Checks the next few files, so that damage is found while a peer has a good copy. Those of version 1 are converted.
    pub fn scrub(&self) -> Result<()> {
        let index = self.index().lock().clone();
        let tiers = index.0.iter().enumerate();
        let all = Vec::from_iter(
            tiers.flat_map(|(tier, heads)| heads.iter().map(move |(&it, head)| (Name(tier, it), *head))),
        );
        let first = self.scrubbed.fetch_add(SCRUBBED_AT_ONCE, Relaxed);
        for place in (first..).take(SCRUBBED_AT_ONCE.min(all.len())) {
            let (name, stored) = all[place % all.len()];
            if let Some((head, bytes)) = self.read(name).filter(|_| stored.is_version_1) {
                self.put(name, head, &bytes)?;
            }
        }
        Ok(())
    }

    fn mean_of(&self, sources: &[(Name, Head)]) -> Row {
        let (mut row, mut sums) = (Row::default(), FxHashMap::<Account, Load>::default());
        for (head, bytes) in sources.iter().filter_map(|&(name, _)| self.read(name)) {
            (row.steps, row.rank) = (row.steps + head.steps, row.rank + head.rank);
            file::loads(&bytes)
                .for_each(|(it, load)| *sums.entry(it).or_default() += load * head.steps as f32);
        }
        row.loads =
            sums.into_iter().map(|(account, sum)| (account, sum * (row.steps as f32).recip())).collect();
        row.loads.sort_unstable_by_key(|&(account, _)| account);
        row
    }

    pub fn series(&self, now: UnixMs, Selection { account, period, least_step_ms }: Selection) -> LoadSeries {
        let index = self.index().lock().clone();
        let recorded_from = index.recorded_from();
        let (from, until) = (period.from.max(recorded_from.unwrap_or(now)).0, period.until.min(now).0);
        let fits = |&(step_ms, kept): &(u64, u64)| {
            step_ms >= least_step_ms
                && now.0.saturating_sub(from) / step_ms < kept
                && until.saturating_sub(from) <= MOST_STEPS * step_ms
        };
        let tier = TIERS.iter().position(fits).unwrap_or(TIERS.len() - 1);
        let step_ms = TIERS[tier].0;
        // A period that ends where a step begins does not reach into that step.
        let end = until.div_ceil(step_ms).max(if from <= until { from / step_ms + 1 } else { 0 });
        let first = (from / step_ms).max(end.saturating_sub(MOST_STEPS + 1));
        let steps = (first..end).map(|number| self.load(&index.sources(Name(tier, number)), account));
        LoadSeries { step_ms, first, steps: steps.collect(), recorded_from, ..LoadSeries::default() }
    }

    fn load(&self, sources: &[(Name, Head)], account: Account) -> Option<(Load, u64)> {
        let (mut sum, mut steps, mut rank) = (Load::default(), 0, 0);
        for &(name, head) in sources {
            let find = || file::find(&self.path(name), account);
            // It is being replaced, or else it is damaged and goes.
            let Some(load) = find().or_else(|| self.read(name).and_then(|_| find())) else { continue };
            sum += load * head.steps as f32;
            (steps, rank) = (steps + head.steps, rank + head.rank);
        }
        (steps > 0).then(|| (sum * (steps as f32).recip(), rank))
    }

    fn folder(&self, tier: usize) -> PathBuf {
        self.root.join(format!("{}s", TIERS[tier].0 / 1000))
    }

    fn path(&self, Name(tier, number): Name) -> PathBuf {
        self.folder(tier).join(number.to_string())
    }
}

/// How many steps of the tier before make one of this tier.
fn parts_of(tier: usize) -> u64 {
    TIERS[tier].0 / TIERS[tier - 1].0
}

impl Index {
    /// The files that know most of a step: its own, or those of its parts.
    fn sources(&self, name @ Name(tier, number): Name) -> Vec<(Name, Head)> {
        let own = self.0[tier].get(&number).map(|&head| (name, head));
        let has_parts = (0..tier).any(|finer| {
            let parts = TIERS[tier].0 / TIERS[finer].0;
            self.0[finer].range(number * parts..(number + 1) * parts).next().is_some()
        });
        let numbers = if has_parts { number * parts_of(tier)..(number + 1) * parts_of(tier) } else { 0..0 };
        let parts = Vec::from_iter(numbers.flat_map(|part| self.sources(Name(tier - 1, part))));
        let rank: u64 = parts.iter().map(|(_, head)| head.rank).sum();
        own.filter(|(_, head)| head.rank >= rank).map_or(parts, |own| vec![own])
    }

    /// A long step begins before the record does, so the shortest steps that hold all of the first one tell it.
    fn recorded_from(&self) -> Option<UnixMs> {
        let firsts = (0..TIERS.len()).rev().filter_map(|tier| Some((tier, self.0[tier].first_key_value()?)));
        let (tier, (number, _)) = firsts.reduce(|(long, (number, head)), finer @ (tier, (first, _))| {
            let parts = TIERS[long].0 / TIERS[tier].0;
            let held: u32 = self.0[tier].range(..(number + 1) * parts).map(|(_, it)| it.steps).sum();
            if *first < number * parts || held >= head.steps { finer } else { (long, (number, head)) }
        })?;
        Some(UnixMs(number * TIERS[tier].0))
    }
}
