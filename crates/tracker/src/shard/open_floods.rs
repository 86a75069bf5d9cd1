//! A shard's open floods, and when each is next looked at.

use std::ops::{Index, IndexMut};

use floodwatch_model::run::SizeNow;
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;

use super::Context;
use super::agenda::Schedule;
use super::lengths::Lengths;
use crate::carpets::open::OpenCarpet;
use crate::claim::{Claim, FloodId};
use crate::flood::Flood;
use crate::intake::{Entry, Observation};
use crate::onset::by_products::can_stray;
use crate::prefix::Prefix;
use crate::thresholds::GOOD_SAMPLES;
use crate::time::{LATEST_MS, Ms};

/// Sizes renew the lease of an open alarm, and a steady flood is measured only once in a lease. So one size is repeated.
const REPEAT_SIZE_EVERY_MS: Ms = 250;

/// Open floods give way to those that wait for a name, for up to this long,
pub const GIVES_WAY_MS: Ms = 1000;
/// and thin ones for this long. Only those can be so many that they would take most of the time.
const THIN_GIVES_WAY_MS: Ms = 4000;
/// A thin flood has under this many samples a second, so its size takes as long as that anyway.
const THIN_PER_S: f32 = GOOD_SAMPLES * 1e3 / THIN_GIVES_WAY_MS as f32;

pub fn is_thin(flood: &Flood) -> bool {
    flood.samples_per_s() < THIN_PER_S
}

#[derive(Default)]
pub struct OpenFloods {
    floods: Slab<Flood>,
    /// By the floods' ids.
    lengths: Vec<Lengths>,
    /// The floods that are on more than a host. While there are none, most samples need not look at any block.
    carpets: FxHashMap<FloodId, OpenCarpet>,
    /// The carpets that are due for an early review.
    surging: Vec<FloodId>,
    /// The floods whose prefixes have changed since they were last advanced.
    relisted: FxHashSet<FloodId>,
    /// Each flood is in one of these once, but while it is being advanced.
    to_advance: Schedule<FloodId>,
    thin_to_advance: Schedule<FloodId>,
    repeat_size_at: Ms,
    /// For each /16 or IPv6 /32, how many floods are open in it, and when any that has ended was last seen.
    by_block: FxHashMap<Prefix, (usize, Ms)>,
}

impl OpenFloods {
    pub fn len(&self) -> usize {
        self.floods.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.floods.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Flood> {
        self.floods.iter().map(|(_, flood)| flood)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Flood> {
        self.floods.iter_mut().map(|(_, flood)| flood)
    }

    /// The `carpet` is dropped if the flood is on a host.
    pub fn insert(&mut self, now: Ms, flood: Flood, carpet: OpenCarpet, lengths: Lengths) -> FloodId {
        let (due, is_carpet) = (flood.first_due(now), !flood.victim().is_host());
        self.by_block.entry(flood.victim().widest_block()).or_default().0 += 1;
        let id = self.floods.insert(flood);
        self.lengths.resize_with(self.lengths.len().max(id + 1), Lengths::default);
        self.lengths[id] = lengths;
        self.carpets.extend(is_carpet.then_some((id, carpet)));
        self.advance_at(due, id);
        id
    }

    /// For a flood that has just been [taken](Self::take_due).
    pub fn remove(&mut self, id: FloodId) -> Flood {
        self.carpets.remove(&id);
        let flood = self.floods.remove(id);
        let (open, last_seen) = self.by_block.entry(flood.victim().widest_block()).or_default();
        (*open, *last_seen) = (*open - 1, flood.last_seen().max(*last_seen));
        if *open == 0 {
            self.by_block.retain(|_, &mut (open, at)| open > 0 || flood.last_seen() < at + LATEST_MS);
        }
        flood
    }

    /// False if no flood can have claimed any sample that the key still weighs.
    pub fn may_touch(&self, now: Ms, key: Prefix) -> bool {
        self.by_block.get(&key.widest_block()).is_some_and(|&(open, at)| open > 0 || now < at + LATEST_MS)
    }

    pub fn advance_at(&mut self, due: Ms, id: FloodId) {
        if is_thin(&self.floods[id]) { &mut self.thin_to_advance } else { &mut self.to_advance }.add(due, id);
    }

    pub fn first_due(&self) -> Option<Ms> {
        self.to_advance.first_due().into_iter().chain(self.thin_to_advance.first_due()).min()
    }

    pub fn has_due(&self, now: Ms) -> bool {
        self.to_advance.has_due(now) || self.thin_to_advance.has_due(now)
    }

    /// A flood that is due, and since when. It must be given a new time, or be removed. Thin ones go last, unless they
    /// have waited that much longer.
    pub fn take_due(&mut self, now: Ms, gives_way: bool) -> Option<(Ms, FloodId)> {
        let [wait_ms, thin_wait_ms] = if gives_way { [GIVES_WAY_MS, THIN_GIVES_WAY_MS] } else { [0, 0] };
        let first = self.to_advance.first_due().filter(|due| due + wait_ms <= now);
        let thin_until = first.map_or(now - thin_wait_ms, |due| due + GIVES_WAY_MS - THIN_GIVES_WAY_MS);
        self.thin_to_advance.take_due(thin_until).or_else(|| self.to_advance.take_due(now - wait_ms))
    }

    pub fn mark_relisted(&mut self, ids: impl Iterator<Item = FloodId>) {
        self.relisted.extend(ids);
    }

    pub fn take_relisted(&mut self, id: FloodId) -> bool {
        self.relisted.remove(&id)
    }

    pub fn size_to_repeat(&mut self, now: Ms) -> Option<SizeNow> {
        if now < self.repeat_size_at || self.is_empty() {
            return None;
        }
        self.repeat_size_at = now + REPEAT_SIZE_EVERY_MS;
        self.iter().find_map(Flood::last_size)
    }

    pub fn carpet_count(&self) -> usize {
        self.carpets.len()
    }

    #[inline]
    pub fn has_carpets(&self) -> bool {
        !self.carpets.is_empty()
    }

    /// None for a flood on a host.
    #[inline]
    pub fn carpet(&self, id: FloodId) -> Option<&OpenCarpet> {
        self.carpets.get(&id)
    }

    pub fn with_carpet(&mut self, id: FloodId) -> (&mut Flood, Option<&mut OpenCarpet>) {
        (&mut self.floods[id], self.carpets.get_mut(&id))
    }

    pub fn lengths(&self, id: FloodId) -> &Lengths {
        &self.lengths[id]
    }

    pub fn take_surging(&mut self) -> Option<FloodId> {
        self.surging.pop()
    }

    /// A carpet holds the sample for its next review.
    #[inline]
    pub fn give(&mut self, context: Context, id: FloodId, observation: &Observation) {
        if can_stray(observation.entry.class) {
            self.lengths[id].add(context.now, observation.entry.length);
        }
        match self.carpets.get_mut(&id) {
            Some(carpet) => self.surging.extend(carpet.hold(context.now, observation).then_some(id)),
            None => self.floods[id].count(&observation.entry, context.routers),
        }
    }

    /// The same for a new sample, which the carpet then notes as left over.
    #[inline]
    pub fn lets_pass(&mut self, now: Ms, claim: &Claim, entry: &Entry) -> bool {
        let carpet = claim.flood().and_then(|id| self.carpets.get_mut(&id));
        carpet.filter(|it| it.has_released(now, entry.destination)).map(|it| it.leftover.add(entry)).is_some()
    }

    pub fn check_invariants(&self) {
        assert_eq!(
            self.to_advance.len() + self.thin_to_advance.len(),
            self.floods.len(),
            "each flood is due to advance"
        );
        self.carpets.iter().for_each(|(&id, carpet)| carpet.check_invariants(self.floods[id].victim()));
        assert_eq!(self.carpets.len(), self.iter().filter(|flood| !flood.key.is_host()).count());
        self.iter().for_each(Flood::check_invariants);
    }
}

impl Index<FloodId> for OpenFloods {
    type Output = Flood;

    #[inline]
    fn index(&self, id: FloodId) -> &Flood {
        &self.floods[id]
    }
}

impl IndexMut<FloodId> for OpenFloods {
    #[inline]
    fn index_mut(&mut self, id: FloodId) -> &mut Flood {
        &mut self.floods[id]
    }
}
