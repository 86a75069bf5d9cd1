//! The addresses whose past is not known.
//!
//! A key that is picked has usually been quiet for as long as the tracker has watched, or it would have been picked
//! before. That does not hold where samples were not counted: in a prefix that has just been listed, for example.
//! A key that is picked there soon afterwards is cold.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::prefix::Prefix;
use crate::routers::{MEMORY_MS, Routers};
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// Which keys of a prefix have missed samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Extent {
    OwnKey,
    AllWithin,
}

/// Times are by [`Routers::learned_ms`], which stands still while no router is heard.
#[derive(Default)]
pub struct Unwatched {
    until: FxHashMap<(Prefix, Extent), Ms>,
    /// The lengths of those prefixes, and perhaps some more.
    lengths: BTreeSet<u8>,
    oldest_first: VecDeque<((Prefix, Extent), Ms)>,
}

impl Unwatched {
    /// Its samples are counted from now on.
    pub fn add(&mut self, prefix: Prefix, extent: Extent, routers: &Routers) {
        let until = routers.learned_ms() + LONGEST_WINDOW_MS;
        self.until.insert((prefix, extent), until);
        self.lengths.insert(prefix.length());
        self.oldest_first.push_back(((prefix, extent), until));
    }

    /// For how long a key that is picked now is known to have been quiet.
    pub fn exposure_ms(&mut self, key: Prefix, routers: &Routers) -> Ms {
        self.forget_before(routers.learned_ms() - MEMORY_MS);
        let around = self
            .lengths
            .range(..=key.length())
            .map(|&length| (Prefix::new(key.first(), length), Extent::AllWithin));
        let marks = around.chain([(key, Extent::OwnKey)]).filter_map(|mark| self.until.get(&mark));
        marks.map(|until| (routers.learned_ms() - until).max(0)).fold(routers.exposure_ms(), Ms::min)
    }

    /// Those that are still cold.
    pub fn cold(&self, routers: &Routers) -> impl Iterator<Item = (Prefix, Extent)> {
        let newest_first = self.oldest_first.iter().rev();
        newest_first.take_while(|(_, until)| *until >= routers.learned_ms()).map(|&(mark, _)| mark)
    }

    fn forget_before(&mut self, time: Ms) {
        while let Some((mark, until)) = self.oldest_first.pop_front_if(|(_, until)| *until < time) {
            if self.until.get(&mark) == Some(&until) {
                self.until.remove(&mark);
            }
        }
        if self.until.is_empty() {
            self.lengths.clear();
        }
    }
}
