//! Copies between archives. A peer lists all of its files once, the newest first, and from then on those that change.

use std::collections::VecDeque;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{Archive, day_of, file};
use crate::wire::AttackKey;

const NAMES_PER_PAGE: usize = 1024;
/// One answer holds about this much, so that it takes little of a link that votes need too.
const BYTES_PER_ANSWER: usize = 1 << 20;
/// A peer that is further behind is told of all files again.
const MOST_CHANGES: usize = 1 << 16;

/// What one server asks of another's archive.
#[derive(Serialize, Deserialize)]
pub enum Lookup {
    Listing(Mark),
    Files(Vec<AttackKey>),
}

#[derive(Serialize, Deserialize)]
pub enum Found {
    Listing(Listing),
    Files(Vec<Vec<u8>>),
}

impl Found {
    /// Those of the files.
    pub fn bytes(&self) -> usize {
        if let Self::Files(files) = self { files.iter().map(Vec::len).sum() } else { 0 }
    }
}

/// How far one peer's files have been copied.
#[derive(Default)]
pub struct Progress {
    mark: Mark,
    lacking: VecDeque<(AttackKey, u64)>,
    /// How many changes the peer had made when it first listed files in this pass. In a campaign they never end.
    pass_ends_at: Option<u64>,
    /// How many damaged files had been removed here when the peer began to list all of its own.
    damaged: u64,
}

impl Progress {
    pub fn begin_pass(&mut self) {
        self.pass_ends_at = None;
    }

    pub fn next_lookup(&self) -> Lookup {
        match self.lacking.is_empty() {
            true => Lookup::Listing(self.mark.clone()),
            false => Lookup::Files(self.lacking.iter().map(|(name, _)| name.clone()).collect()),
        }
    }

    /// It syncs nothing, and adds the files' paths to `written`. A file that cannot be written is asked for again.
    pub fn advance(&mut self, archive: &Archive, found: Found, written: &mut Vec<PathBuf>) -> Result<()> {
        match found {
            Found::Listing(Listing { files, next, changes }) => {
                let same_pass = self.pass_ends_at.filter(|_| self.mark.boot == next.boot);
                (self.pass_ends_at, self.lacking, self.mark) =
                    (same_pass.or(Some(changes)), files.into(), next);
            }
            Found::Files(files) => {
                for bytes in &files {
                    let Some((name, _)) = self.lacking.front() else { break };
                    archive.add(name, file::decode(bytes).unwrap_or_default())?;
                    written.push(archive.path(name));
                    self.lacking.pop_front();
                }
            }
        }
        self.lacking.retain(|(name, rank)| archive.lacks(name, *rank));
        let damaged = archive.damaged.load(Relaxed);
        if self.mark.walk.is_none() && std::mem::replace(&mut self.damaged, damaged) != damaged {
            (self.mark, self.pass_ends_at) = Default::default();
        }
        Ok(())
    }

    /// Whether all the files that the peer had when the pass began are here.
    pub fn is_complete(&self) -> bool {
        self.lacking.is_empty()
            && self.mark.walk.is_none()
            && self.pass_ends_at.is_some_and(|end| self.mark.changes >= end)
    }
}

/// How far a peer has been told. The default is nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    boot: Option<u64>,
    changes: u64,
    /// It has still to be told of the files that sort before this.
    walk: Option<AttackKey>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Each with its rank.
    pub files: Vec<(AttackKey, u64)>,
    pub next: Mark,
    /// How many changes the archive has had in this run.
    changes: u64,
}

pub(super) struct ChangeLog {
    boot: u64,
    count: u64,
    newest: VecDeque<(AttackKey, u64)>,
}

impl ChangeLog {
    pub fn new(boot: u64) -> Self {
        Self { boot, count: 0, newest: VecDeque::new() }
    }

    pub fn push(&mut self, name: AttackKey, rank: u64) {
        self.newest.drain(..self.newest.len().saturating_sub(MOST_CHANGES - 1));
        self.newest.push_back((name, rank));
        self.count += 1;
    }
}

impl Archive {
    /// Whether a file of that name and rank would add to what is here.
    fn lacks(&self, name: &AttackKey, rank: u64) -> bool {
        name.began >= self.limits().since && self.rank_of(name).is_none_or(|own| own < rank)
    }

    fn rank_of(&self, name: &AttackKey) -> Option<u64> {
        let _no_write = self.used.lock();
        file::read_head(&self.path(name)).map(|head| head.rank)
    }

    pub fn look_up(&self, lookup: Lookup) -> Found {
        match lookup {
            Lookup::Listing(mark) => Found::Listing(self.list(&mark)),
            Lookup::Files(names) => Found::Files(self.read_for_peer(&names)),
        }
    }

    fn list(&self, mark: &Mark) -> Listing {
        let log = self.changes.lock();
        let behind = log.count.checked_sub(mark.changes).filter(|_| mark.boot == Some(log.boot));
        let first = behind.and_then(|behind| log.newest.len().checked_sub(behind as usize));
        let changed = first.into_iter().flat_map(|first| log.newest.range(first..).take(NAMES_PER_PAGE));
        let mut files = Vec::from_iter(changed.cloned());
        let changes = if first.is_some() { mark.changes + files.len() as u64 } else { log.count };
        let mut next = Mark { boot: Some(log.boot), changes, walk: None };
        let changes = log.count;
        drop(log);
        if first.is_none() || mark.walk.is_some() {
            let names = self.names_before(first.and(mark.walk.as_ref()));
            next.walk = names.get(NAMES_PER_PAGE - 1).cloned();
            files.extend(names.into_iter().filter_map(|name| self.rank_of(&name).map(|rank| (name, rank))));
        }
        Listing { files, next, changes }
    }

    fn names_before(&self, end: Option<&AttackKey>) -> Vec<AttackKey> {
        let days =
            self.days().into_iter().rev().filter(|&day| end.is_none_or(|end| day <= day_of(end.began)));
        let names = days.flat_map(|day| self.attacks_of(day).into_iter().rev());
        names.filter(|name| end.is_none_or(|end| name < end)).take(NAMES_PER_PAGE).collect()
    }

    /// The first few of these files, for a peer to merge. One that has gone is empty.
    fn read_for_peer(&self, names: &[AttackKey]) -> Vec<Vec<u8>> {
        let mut bytes = 0;
        let read = |name| {
            let _no_write = self.used.lock();
            let file = (bytes < BYTES_PER_ANSWER).then(|| fs::read(self.path(name)).unwrap_or_default())?;
            bytes += file.len();
            Some(file)
        };
        names.iter().map_while(read).collect()
    }
}
