//! The addresses whose past is not known.
//!
//! A key that is picked has usually been quiet for as long as the tracker has watched, or it would have been picked
//! before. That does not hold where samples were not counted: in a prefix that has just been listed, for example.
//! A key that is picked there soon afterwards is cold.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Context;
use crate::prefix::Prefix;
use crate::routers::{MEMORY_MS, Routers};
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// Which keys of a prefix have missed samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Extent {
    OwnKey,
    AllWithin,
}

/// When a prefix's samples began to be counted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Start {
    at: Ms,
    /// What [`Routers::learned_ms`] will be when they begin to be learned. That stands still while no router is heard.
    learned_ms: Ms,
}

impl Start {
    /// Whether every router has shown its samples for as long as a baseline remembers.
    fn is_old(&self, routers: &Routers) -> bool {
        routers.learned_ms() > self.learned_ms + MEMORY_MS && !routers.have_lately_lacked(self.at)
    }
}

#[derive(Default)]
pub struct Unwatched {
    starts: FxHashMap<(Prefix, Extent), Start>,
    /// The lengths of those prefixes, and perhaps some more.
    lengths: BTreeSet<u8>,
    oldest_first: VecDeque<((Prefix, Extent), Start)>,
}

impl Unwatched {
    /// Its samples are counted from now on.
    pub fn add(&mut self, prefix: Prefix, extent: Extent, Context { now, routers, .. }: Context) {
        self.forget_the_old(routers);
        let start = Start { at: now, learned_ms: routers.learned_ms() + LONGEST_WINDOW_MS };
        self.starts.insert((prefix, extent), start);
        self.lengths.insert(prefix.length());
        self.oldest_first.push_back(((prefix, extent), start));
    }

    /// For how long a key that is picked now is known to have been quiet.
    pub fn exposure_ms(&self, key: Prefix, routers: &Routers) -> Ms {
        let since_start =
            self.start(key, routers).map_or(Ms::MAX, |start| routers.learned_ms() - start.learned_ms);
        (since_start.min(routers.exposure_ms()) + routers.unlearned_quiet_ms()).max(0)
    }

    /// None if the key has been watched for as long as a baseline remembers.
    pub fn watched_from(&self, key: Prefix, routers: &Routers) -> Option<Ms> {
        self.start(key, routers).map(|start| start.at)
    }

    fn start(&self, key: Prefix, routers: &Routers) -> Option<Start> {
        let around = self
            .lengths
            .range(..=key.length())
            .map(|&length| (Prefix::new(key.first(), length), Extent::AllWithin));
        let starts = around.chain([(key, Extent::OwnKey)]).filter_map(|mark| self.starts.get(&mark));
        starts.copied().max().filter(|start| !start.is_old(routers))
    }

    /// Those whose busy keys may not all have been picked yet.
    pub fn cold(&self, routers: &Routers) -> impl Iterator<Item = (Prefix, Extent)> {
        let is_cold = |start: &Start| {
            routers.learned_ms() <= start.learned_ms
                || routers.all_complete_until <= start.at + LONGEST_WINDOW_MS
        };
        self.oldest_first.iter().rev().take_while(move |(_, start)| is_cold(start)).map(|&(mark, _)| mark)
    }

    fn forget_the_old(&mut self, routers: &Routers) {
        while let Some((mark, start)) = self.oldest_first.pop_front_if(|(_, start)| start.is_old(routers)) {
            if self.starts.get(&mark) == Some(&start) {
                self.starts.remove(&mark);
            }
        }
        if self.starts.is_empty() {
            self.lengths.clear();
        }
    }
}
