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
    /// An attack covers it that may have ended since, for all that this server knows without a quorum.
    Doubtful,
    Covered,
}

impl Episode {
    pub(super) fn of(flood: &Flood, said: UnixMs) -> Self {
        // A server whose clock is slow may have passed it on.
        let said = said.max(flood.seen);
        Self { begin: Begin::of(flood), seen: flood.seen, said, is_unexplained: false }
    }

    /// `said` comes from a server's clock, which may have run ahead while it was alone. That is no reason to
    /// doubt the evidence, which the sites stamped. A small jump of theirs is merged with what came before, which
    /// must not be dropped for it.
    fn mend(&mut self, time: Time) {
        if time.is_future(self.seen) && !time.is_future(self.begin.began.max(self.seen - GAP)) {
            self.seen = time.best.max(self.begin.began);
        }
        if time.is_future(self.said) {
            self.said = self.seen;
        }
    }

    /// Whether it may still be going on. One that is not is recorded as begun and ended at once.
    pub(super) fn is_live(&self, time: Time) -> bool {
        self.said + GAP > time.best
    }

    /// Until when another judge's word can be of the same flood. Only cached flows lag behind it.
    pub(super) fn reach(&self) -> UnixMs {
        (if self.begin.is_slow { self.seen.max(self.said) } else { self.seen }) + GAP
    }

    /// Whether an attack that began then can be of this flood. A stamp that was ahead may have dated both.
    fn may_be_from(&self, began: UnixMs) -> bool {
        began <= self.seen.max(self.begin.began) + GAP
    }

    pub(super) fn touches(&self, other: &Self) -> bool {
        self.begin.began <= other.reach() && other.begin.began <= self.reach()
    }

    /// Evidence that leaps is held apart for as long as it may be from the future.
    fn joins(&self, other: &Self, time: Time) -> bool {
        let newest = self.seen.max(other.seen);
        let is_past = time.allows(newest) || newest <= time.earliest + LEASE;
        self.touches(other) && (is_past || self.seen <= other.reach() && other.seen <= self.reach())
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
        self.may_be_from(span.from) && self.seen <= span.to && !is_void
    }

    fn standing(&self, state: &RegionState, time: Time, is_in_touch: bool) -> Standing {
        let (victim, is_live) = (self.begin.victim, self.is_live(time));
        let is_forgotten = !is_live && self.seen <= state.horizon() && !time.is_future(state.horizon());
        let has_ended = match victim {
            Some(victim) => state.spans_at(victim).any(|span| self.is_within(span, time)),
            None => {
                let counts = |span: &Span| span.victim.is_none() || !self.is_unexplained;
                state.spans().take(RECENT_SPANS).filter(counts).any(|span| self.is_within(span, time))
            }
        };
        if is_forgotten || has_ended {
            return Standing::Covered;
        }
        let overlaps = |begin: &Begin| is_live || self.may_be_from(begin.began);
        let has = |key| overlaps(&state.open()[&key]);
        let is_open = state.key_of(victim).is_some_and(has)
            || match victim {
                // A judge that was cut off may have named the same flood more widely than the others did.
                Some(victim) => !is_live && state.covering(victim).chain(state.inside(victim)).any(has),
                None => !self.is_unexplained && state.open().values().any(|begin| overlaps(begin)),
            };
        let is_inside = is_live && victim.is_some_and(|victim| state.covering(victim).next().is_some());
        match (is_open, is_inside) {
            (false, false) => Standing::Owed,
            _ if !is_in_touch => Standing::Doubtful,
            (true, _) => Standing::Covered,
            (false, true) => Standing::Sheltered,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Pending {
    /// Each victim's, oldest first.
    floods: BTreeMap<Option<IpNet>, Vec<(Episode, Standing)>>,
    /// Whether a majority has just confirmed the state that they are held against.
    pub is_in_touch: bool,
}

impl Pending {
    /// Returns whether it is owed, and was not known.
    pub(super) fn add(&mut self, mut episode: Episode, state: &RegionState, time: Time) -> bool {
        episode.mend(time);
        let (victim, standing) = (episode.begin.victim, episode.standing(state, time, self.is_in_touch));
        let is_full = self.floods.len() >= MAX_VICTIMS && !self.floods.contains_key(&victim);
        if standing == Standing::Covered || is_full || time.is_future(episode.seen) {
            return false;
        }
        let floods = self.floods.entry(victim).or_default();
        let is_crowded = floods.len() >= MAX_PER_VICTIM;
        let same = floods.iter().position(|(own, _)| own.joins(&episode, time));
        if let Some(place) = same.or(is_crowded.then(|| floods.len() - 1)) {
            floods[place].0.merge(&episode);
            // It may have bridged the gap to the next.
            settle(floods, state, time, self.is_in_touch);
            return false;
        }
        let place = floods.partition_point(|(own, _)| own.seen < episode.seen);
        floods.insert(place, (episode, standing));
        standing == Standing::Owed
    }

    /// Hands over the floods that the ledger now covers.
    pub(super) fn review(&mut self, state: &RegionState, time: Time, mut covered: impl FnMut(Episode)) {
        self.floods.retain(|_, floods| {
            settle(floods, state, time, self.is_in_touch);
            floods
                .extract_if(.., |(_, standing)| *standing == Standing::Covered)
                .for_each(|(own, _)| covered(own));
            !floods.is_empty()
        });
    }

    pub(super) fn with(&self, wanted: Standing) -> impl Iterator<Item = &Episode> + Clone {
        self.floods.values().flatten().filter(move |(_, standing)| *standing == wanted).map(|(own, _)| own)
    }

    /// Whether a later flood on its victim waits too. It is then over, whatever the clocks say.
    pub(super) fn is_superseded(&self, episode: &Episode) -> bool {
        let floods = self.floods.get(&episode.begin.victim).into_iter().flatten();
        floods.into_iter().any(|(own, _)| own.seen > episode.seen)
    }
}

/// Brings one victim's floods up to date: each is believable, whole, and has its standing.
fn settle(floods: &mut Vec<(Episode, Standing)>, state: &RegionState, time: Time, is_in_touch: bool) {
    // Without a quorum the time may come from messages that waited out a pause of this machine.
    if is_in_touch {
        floods.iter_mut().for_each(|(own, _)| own.mend(time));
        floods.retain(|(own, _)| !time.is_future(own.seen));
    }
    floods.sort_by_key(|(own, _)| own.begin.began);
    floods.dedup_by(|(next, _), (own, _)| own.joins(next, time).then(|| own.merge(next)).is_some());
    floods.iter_mut().for_each(|(own, standing)| *standing = own.standing(state, time, is_in_touch));
}
