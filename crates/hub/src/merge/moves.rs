//! The regions that change their zone: whose copy speaks for each, and what its new zone needs next.
//!
//! A hub carries a history only from its own copy, which is synced. So the seal outlives the old zone, and a zone that is
//! rebuilt from the longest copy cannot take up a region that has left it.

use std::sync::Arc;

use floodwatch_model::names::{ClusterName, RegionName};
use floodwatch_model::topology::Move;
use floodwatch_node::OpenAttacks;
use floodwatch_record::{Arrival, Delivery};

use super::view::{View, ZoneView};

/// Of the zones that know a region, the one with the highest has its latest verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Title {
    arrived_by: u32,
    seq: u64,
    is_unsealed: bool,
}

/// A region that its new zone is waiting for.
#[derive(Clone, Debug)]
pub struct Pending {
    pub to: usize,
    /// The copy with the longest history.
    pub from: usize,
    /// The last `seq` in the new zone, and in that copy.
    pub copied: u64,
    pub seq: u64,
    /// It has yet to be given the verdicts.
    pub delivery: Delivery,
}

impl Title {
    /// Whether these are two regions that only share their name.
    pub(super) fn clashes_with(self, other: Self) -> bool {
        self.arrived_by == other.arrived_by
            && [self, other].iter().all(|title| title.is_unsealed && title.seq > 0)
    }
}

impl ZoneView {
    pub(super) fn title(&self, region: &RegionName) -> Title {
        let arrived_by = self.feed.tenures().get(region).map_or(0, |tenure| tenure.arrived_by());
        Title { arrived_by, seq: self.feed.head(region), is_unsealed: !self.feed.is_sealed(region) }
    }

    pub(super) fn arrivals(&self) -> impl Iterator<Item = (&RegionName, &Arrival)> {
        let tenures = self.feed.tenures().iter();
        tenures.flat_map(|(region, tenure)| tenure.arrivals.iter().map(move |arrival| (region, arrival)))
    }
}

impl View {
    pub fn zone_of(&self, region: &RegionName) -> Option<usize> {
        let having = (0..self.zones.len()).rev().filter(|&zone| self.zones[zone].has_region(region));
        having.max_by_key(|&zone| self.zones[zone].title(region))
    }

    /// Whether the region has gone on in another zone, or has yet to come from one.
    pub fn is_elsewhere(&self, zone: usize, region: &RegionName) -> bool {
        self.zones.iter().any(|any| any.feed.tenures().contains_key(region))
            && self.zone_of(region) != Some(zone)
    }

    /// None until the hub has copied a slot of that zone.
    pub fn open_attacks(&self, zone: usize) -> Option<Arc<OpenAttacks>> {
        let (all, own) = (self.zones[zone].open.clone()?, &self.zones[zone].feed);
        let mut moved = self.zones.iter().flat_map(|any| any.feed.tenures().keys());
        Some(match moved.any(|region| own.head(region) > 0 && self.is_elsewhere(zone, region)) {
            true => all.only(|region| !self.is_elsewhere(zone, region)).into(),
            false => all,
        })
    }

    pub fn pending_moves(&self) -> Vec<Pending> {
        let mut pending = Vec::new();
        for (to, zone) in self.zones.iter().enumerate() {
            for (region, tenure) in zone.feed.tenures() {
                let awaited = tenure.sealed_for.iter().filter(|of| of.to == zone.cluster);
                pending.extend(awaited.map(|of| self.pending(to, region, of)));
            }
        }
        pending
    }

    fn pending(&self, to: usize, region: &RegionName, of: &Move) -> Pending {
        let named = of.from.iter().filter_map(|cluster| self.zone_with(cluster)).chain([to]);
        let from = named.clone().max_by_key(|&zone| self.zones[zone].feed.head(region)).unwrap_or(to);
        let tenure = |zone: usize| self.zones[zone].feed.tenures().get(region);
        let seal = |cluster: &ClusterName| {
            let zone = self.zone_with(cluster)?;
            (tenure(zone)?.sealed_for.as_ref() == Some(of))
                .then(|| (cluster.clone(), self.zones[zone].feed.last_slot()))
        };
        let partings = named.filter_map(|zone| Some(&tenure(zone)?.parting));
        let last = partings
            .max_by_key(|own| (own.watched.first().map(|watched| watched.period.until), own.followed_until));
        let [copied, seq] = [to, from].map(|zone| self.zones[zone].feed.head(region));
        let after: Option<Vec<_>> = of.from.iter().map(seal).collect();
        let end = after.map(|after| Arrival { number: of.number, seq, slot: 0, after }).zip(last.cloned());
        Pending {
            to,
            from,
            copied,
            seq,
            delivery: Delivery { region: region.clone(), of: of.clone(), verdicts: Vec::new(), end },
        }
    }

    pub(super) fn zone_with(&self, cluster: &ClusterName) -> Option<usize> {
        self.zones.iter().position(|zone| zone.cluster == *cluster)
    }
}
