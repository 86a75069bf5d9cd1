//! Copies between members' stores. One says all that it holds, and the other sends the files that would add to that.
//! A backup takes all files, by their names.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};

use super::{Name, Store, TIERS, file};

/// One answer holds about this much, so that it takes little of a link that votes need too.
const BYTES_PER_ANSWER: usize = 4 << 20;
/// The asker is about to work out a step that ended so lately.
pub const FRESH: Duration = Duration::from_secs(15);

/// For each tier, the runs of steps that have the same rank, in order. That is a few bytes while nothing fails.
#[derive(Serialize, Deserialize)]
pub struct Holdings([Vec<(Range<u64>, u64)>; TIERS.len()]);

#[derive(Serialize, Deserialize)]
pub struct Copies {
    files: Vec<(Name, Vec<u8>)>,
    /// Whether the peer has no more to add.
    pub is_all: bool,
}

impl Copies {
    pub fn bytes(&self) -> usize {
        self.files.iter().map(|(_, file)| file.len()).sum()
    }
}

impl Name {
    fn parse(text: &str) -> Option<Self> {
        let (seconds, number) = text.split_once("s/")?;
        let tier = TIERS.iter().position(|tier| seconds.parse() == Ok(tier.0 / 1000))?;
        Some(Self(tier, number.parse().ok()?))
    }
}

impl Store {
    pub fn holdings(&self) -> Holdings {
        Holdings(self.index().lock().0.each_ref().map(|heads| {
            let mut runs = Vec::<(Range<u64>, u64)>::new();
            for (&number, head) in heads {
                match runs.last_mut() {
                    Some((run, rank)) if (run.end, *rank) == (number, head.rank) => run.end += 1,
                    _ => runs.push((number..number + 1, head.rank)),
                }
            }
            runs
        }))
    }

    /// The longest steps come first, since they hold the most history.
    pub fn copies_for(&self, now: UnixMs, Holdings(theirs): &Holdings) -> Copies {
        let index = self.index().lock().clone();
        let mut lacking = (0..TIERS.len()).rev().flat_map(|tier| {
            let (runs, (step_ms, kept)) = (&theirs[tier], TIERS[tier]);
            let first_kept = runs.iter().rev().flat_map(|(run, _)| run.clone().rev()).nth(kept as usize - 1);
            let rank_of = |number: u64| {
                let (run, rank) = runs.get(runs.partition_point(|(run, _)| run.end <= number))?;
                run.contains(&number).then_some(*rank)
            };
            let newest = index.0[tier].iter().rev().take(kept as usize);
            let settled = newest.filter(move |(number, _)| **number < (now - FRESH).0 / step_ms);
            let wanted = settled.filter(move |&(&number, head)| {
                first_kept <= Some(number) && rank_of(number) < Some(head.rank)
            });
            wanted.map(move |(&number, _)| Name(tier, number))
        });
        let (mut files, mut bytes) = (Vec::new(), 0);
        while bytes < BYTES_PER_ANSWER {
            let Some(name) = lacking.next() else { return Copies { files, is_all: true } };
            let Some((_, file)) = self.read(name) else { continue };
            bytes += file.len().max(4096);
            files.push((name, file));
        }
        Copies { files, is_all: false }
    }

    /// Such as `10s/179960000`. The files that were lost to damage come first.
    pub fn file_names(&self) -> Vec<String> {
        let (index, lost) = (self.index().lock().clone(), self.lost.lock().clone());
        let tiers = index.0.iter().enumerate();
        let held = tiers.flat_map(|(tier, heads)| heads.keys().map(move |&number| Name(tier, number)));
        let names = lost.into_iter().chain(held);
        names.map(|Name(tier, number)| format!("{}s/{number}", TIERS[tier].0 / 1000)).collect()
    }

    /// None if it has been pruned.
    pub fn file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let name = Name::parse(name).context("it is no step of traffic")?;
        if let Some((_, bytes)) = self.read(name) {
            return Ok(Some(bytes));
        }
        let index = self.index().lock();
        ensure!(!index.0[name.0].contains_key(&name.1), "it cannot be read");
        ensure!(!self.lost.lock().contains(&name), "it is damaged");
        Ok(None)
    }

    /// Once an operator has been told of a damaged file, it counts as never written.
    pub fn forget_loss(&self, name: &str) {
        Name::parse(name).map(|name| self.lost.lock().remove(&name));
    }

    /// It keeps its own file if that is whole and has missed no more, and syncs nothing.
    pub fn take_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let checked = Name::parse(name).zip(file::checked(bytes));
        let (name, (head, bytes)) = checked.context("it is no step of traffic")?;
        // The index has only the head of its own file, whose body may be damaged.
        self.read(name);
        self.put(name, head, &bytes)
    }

    /// It syncs nothing, and adds the files' paths to `written`.
    pub fn take_copies(&self, copies: &Copies, written: &mut Vec<PathBuf>) -> Result<()> {
        let known = copies.files.iter().filter(|(name, _)| name.0 < TIERS.len());
        let mut checked = known.filter_map(|(name, bytes)| Some((*name, file::checked(bytes)?)));
        checked.try_for_each(|(name, (head, bytes))| {
            self.put(name, head, &bytes).map(|()| written.push(self.path(name)))
        })
    }
}
