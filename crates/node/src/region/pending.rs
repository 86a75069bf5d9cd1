//! The floods that judges have confirmed and the ledger does not hold yet.
//!
//! Whether one is owed a verdict is a function of it and the ledger's state, and is worked out again
//! whenever either changes. So a server that was cut off begins nothing twice, and loses nothing that only
//! it saw.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::Flood;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, UnixMs};
use floodwatch_record::{Begin, RegionState, Span};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::clock::Time;

/// Floods on one victim that are closer than this are one attack, as they would be if it were open.
const GAP: Duration = CALM_BEFORE_CLEAR;
/// The most victims that wait in one region. Judges repeat those that are turned away.
const MAX_VICTIMS: usize = 16_384;
/// The most floods that wait for one victim. Further ones lengthen the last.
const MAX_PER_VICTIM: usize = 16;
/// How many of the last ends are searched for one that explains the links' flood.
const RECENT_SPANS: usize = 256;

/// One flood on one victim, merged over judges and ticks. Servers keep these on disk, in postcard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Episode {
    pub begin: Begin,
    /// The end of its newest evidence.
    pub seen: UnixMs,
    /// When a judge last told of it. For cached flows that is well after `seen`.
    pub said: UnixMs,
    /// Of a flood with no victim: it is far larger than the victims' attacks beside it.
    pub is_unexplained: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Owed,
    /// It is going on inside an open attack on a wider prefix, and begins if that ends.
    Sheltered,
    Covered,
}

impl Episode {
    pub(super) fn of(flood: &Flood, said: UnixMs) -> Self {
        Self { begin: Begin::of(flood), seen: flood.seen, said, is_unexplained: false }
    }

    /// Whether it may still be going on. One that is not is recorded as begun and ended at once.
    pub(super) fn is_live(&self, time: Time) -> bool {
        self.said + GAP > time.best
    }

    /// Until when another judge's word can be of the same flood.
    pub(super) fn reach(&self) -> UnixMs {
        self.seen.max(self.said) + GAP
    }

    pub(super) fn touches(&self, other: &Self) -> bool {
        self.begin.began <= other.reach() && other.begin.began <= self.reach()
    }

    fn merge(&mut self, other: &Self) {
        self.begin.began = self.begin.began.min(other.begin.began);
        self.begin.basis = self.begin.basis.min(other.begin.basis);
        self.begin.is_slow &= other.begin.is_slow;
        self.begin.profile.merge(&other.begin.profile);
        (self.seen, self.said) = (self.seen.max(other.seen), self.said.max(other.said));
        self.is_unexplained |= other.is_unexplained;
    }

    /// An end that lies in the future was dated by clocks that have since been put right. It speaks for
    /// the floods of that time, but not for one that is seen now.
    fn is_within(&self, span: Span, time: Time) -> bool {
        let is_void = time.is_future(span.to) && self.said + LEASE > time.best;
        span.from <= self.seen + GAP && self.seen <= span.to && !is_void
    }

    pub(super) fn standing(&self, state: &RegionState, time: Time) -> Standing {
        let is_live = self.is_live(time);
        let overlaps = |begin: &Begin| is_live || begin.began <= self.seen + GAP;
        let is_open = |key| overlaps(&state.open()[&key]);
        let is_forgotten = !is_live && self.seen <= state.horizon() && !time.is_future(state.horizon());
        let is_covered = is_forgotten
            || time.is_future(self.seen.max(self.said))
            || state.key_of(self.begin.victim).is_some_and(is_open)
            || match self.begin.victim {
                // A judge that was cut off may have named the same flood more widely than the others did.
                Some(victim) => {
                    state.spans_at(victim).any(|span| self.is_within(span, time))
                        || (!is_live && state.covering(victim).chain(state.inside(victim)).any(is_open))
                }
                None => {
                    let counts = |span: &Span| span.victim.is_none() || !self.is_unexplained;
                    state.spans().take(RECENT_SPANS).filter(counts).any(|span| self.is_within(span, time))
                        || (!self.is_unexplained && state.open().values().any(|begin| overlaps(begin)))
                }
            };
        match self.begin.victim {
            _ if is_covered => Standing::Covered,
            Some(victim) if is_live && state.covering(victim).next().is_some() => Standing::Sheltered,
            _ => Standing::Owed,
        }
    }
}

/// Each victim's floods, oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Pending(BTreeMap<Option<IpNet>, Vec<(Episode, Standing)>>);

impl Pending {
    /// Returns whether it is owed, and was not known.
    pub(super) fn add(&mut self, episode: Episode, state: &RegionState, time: Time) -> bool {
        let (victim, standing) = (episode.begin.victim, episode.standing(state, time));
        let is_full = self.0.len() >= MAX_VICTIMS && !self.0.contains_key(&victim);
        if standing == Standing::Covered || is_full {
            return false;
        }
        let floods = self.0.entry(victim).or_default();
        let is_crowded = floods.len() >= MAX_PER_VICTIM;
        let same = floods.iter().position(|(own, _)| own.touches(&episode));
        if let Some(place) = same.or(is_crowded.then(|| floods.len() - 1)) {
            let (own, own_standing) = &mut floods[place];
            own.merge(&episode);
            *own_standing = own.standing(state, time);
            return false;
        }
        let place = floods.partition_point(|(own, _)| own.seen < episode.seen);
        floods.insert(place, (episode, standing));
        standing == Standing::Owed
    }

    /// Hands over the floods that the ledger now covers.
    pub(super) fn review(&mut self, state: &RegionState, time: Time, mut covered: impl FnMut(Episode)) {
        self.0.retain(|_, floods| {
            floods.iter_mut().for_each(|(own, standing)| *standing = own.standing(state, time));
            floods
                .extract_if(.., |(_, standing)| *standing == Standing::Covered)
                .for_each(|(own, _)| covered(own));
            !floods.is_empty()
        });
    }

    pub(super) fn with(&self, wanted: Standing) -> impl Iterator<Item = &Episode> + Clone {
        self.0.values().flatten().filter(move |(_, standing)| *standing == wanted).map(|(own, _)| own)
    }
}
