//! The unconfirmed floods of the last 30 days, in a bounded room.
//!
//! Each flood takes a place in the share of every router that shows it. When the room is full, the router with the most
//! places gives up its oldest, and a flood goes with its last place. So a liar pushes out only its own floods, and not
//! even one that it has joined.
//!
//! Adding a flood twice, or two floods in either order, gives the same rows. So servers can copy from each other freely.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use floodwatch_model::attack::{Entrance, MAX_ENTRANCES, Rate};
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::VectorSet;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// Sightings that lie closer are one flood: the 2 s that make one attack, and the second between two sightings.
pub const GAP: Duration = Duration::from_secs(3);

/// A flood as it is stored, and as servers send it to each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub region: RegionName,
    pub victim: IpNet,
    pub customer: Option<SmolStr>,
    pub first_seen_at: UnixMs,
    pub last_seen_at: UnixMs,
    pub entrances: Vec<VantageId>,
    /// With each one's peak, by their numbers.
    #[serde(default)]
    pub main_entrances: Vec<Entrance>,
    #[serde(default)]
    pub vectors: VectorSet,
    pub peak: Rate,
    /// Up to this sight it was the beginning of an attack. The row stays, or a copy would bring it back.
    #[serde(default)]
    pub confirmed_until: Option<UnixMs>,
    /// A judge still waited for its next sight at this time, as it does behind a flow cache.
    #[serde(default)]
    pub awaited_at: Option<UnixMs>,
}

impl Row {
    pub fn is_confirmed(&self) -> bool {
        self.confirmed_until >= Some(self.last_seen_at)
    }

    /// When it was last seen, or last taken to go on.
    pub fn current_at(&self) -> UnixMs {
        self.last_seen_at.max(self.awaited_at.unwrap_or_default())
    }

    /// For two rows on one victim.
    pub fn touches(&self, other: &Self) -> bool {
        self.first_seen_at <= other.last_seen_at + GAP && other.first_seen_at <= self.last_seen_at + GAP
    }

    pub fn merge(&mut self, other: &Self) {
        self.first_seen_at = self.first_seen_at.min(other.first_seen_at);
        self.last_seen_at = self.last_seen_at.max(other.last_seen_at);
        self.confirmed_until = self.confirmed_until.max(other.confirmed_until);
        self.awaited_at = self.awaited_at.max(other.awaited_at);
        self.peak = self.peak.at_least(other.peak);
        self.customer = self.customer.take().max(other.customer.clone());
        let entrances: BTreeSet<_> = self.entrances.iter().chain(&other.entrances).copied().collect();
        self.entrances = entrances.into_iter().take(MAX_ENTRANCES).collect();
        self.vectors |= other.vectors;
        let mut peaks = BTreeMap::<VantageId, Rate>::new();
        for entrance in self.main_entrances.iter().chain(&other.main_entrances) {
            let peak = peaks.entry(entrance.vantage).or_default();
            *peak = peak.at_least(entrance.rate());
        }
        let peaks = peaks.into_iter().map(|(vantage, Rate { pps, bps })| Entrance { vantage, pps, bps });
        self.main_entrances = peaks.take(MAX_ENTRANCES).collect();
    }
}

/// A row gets a new number whenever it changes.
pub type Number = u64;

pub struct Rows {
    rows: BTreeMap<Number, Row>,
    last_number: Number,
    /// By victim and last sight. Two rows of one victim and region never touch.
    by_victim: BTreeMap<(RegionName, IpNet, UnixMs), Number>,
    shares: Shares,
    most_places: usize,
}

impl Rows {
    pub fn with_room(most_places: usize) -> Self {
        Self {
            rows: BTreeMap::new(),
            last_number: 0,
            by_victim: BTreeMap::new(),
            shares: Shares::default(),
            most_places,
        }
    }

    pub fn add(&mut self, row: &Row) {
        let touching: Vec<_> = self.touching(row).collect();
        let mut merged = row.clone();
        // Merging with itself puts its entrances in order.
        merged.merge(row);
        touching.iter().for_each(|number| merged.merge(&self.rows[number]));
        if merged.entrances.is_empty() || touching.iter().any(|number| self.rows[number] == merged) {
            return;
        }
        touching.into_iter().for_each(|number| self.remove(number));
        self.last_number += 1;
        self.by_victim.insert((merged.region.clone(), merged.victim, merged.last_seen_at), self.last_number);
        for &router in &merged.entrances {
            self.shares.edit(router, |places| places.insert((merged.last_seen_at, self.last_number)));
        }
        self.rows.insert(self.last_number, merged);
        self.make_room();
    }

    pub fn has_one_touching(&self, row: &Row) -> bool {
        self.touching(row).next().is_some()
    }

    /// Those on this victim, inside it or around it.
    pub fn overlapping(&self, region: &RegionName, victim: IpNet) -> impl Iterator<Item = &Row> {
        let from = |net| {
            self.by_victim
                .range((region.clone(), net, UnixMs(0))..)
                .take_while(|((own, ..), _)| *own == *region)
        };
        let around = std::iter::successors(victim.supernet(), IpNet::supernet)
            .flat_map(move |net| from(net).take_while(move |((_, own, _), _)| *own == net));
        let inside = from(victim).take_while(move |((_, own, _), _)| victim.contains(own));
        around.chain(inside).map(|(_, number)| &self.rows[number])
    }

    /// The rows that have changed since the one with that number did, in the order of their changes.
    pub fn after(&self, number: Number) -> impl Iterator<Item = (Number, &Row)> {
        self.rows.range(number.saturating_add(1)..).map(|(&number, row)| (number, row))
    }

    /// How many of the floods that were seen since then each router has shown.
    pub fn counts_since(&self, since: UnixMs) -> HashMap<VantageId, u32> {
        let counts = self.shares.places.iter().map(|(&router, places)| {
            (
                router,
                places.range((since, 0)..).filter(|(_, number)| !self.rows[number].is_confirmed()).count()
                    as u32,
            )
        });
        counts.collect()
    }

    pub fn forget_before(&mut self, oldest: UnixMs) {
        let old = self.shares.places.values().flat_map(|places| places.range(..(oldest, 0)));
        let old: BTreeSet<_> = old.map(|&(_, number)| number).collect();
        old.into_iter().for_each(|number| self.remove(number));
    }

    fn touching(&self, row: &Row) -> impl Iterator<Item = Number> {
        let key = |last_seen_at| (row.region.clone(), row.victim, last_seen_at);
        let later = self.by_victim.range(key(row.first_seen_at - GAP)..=key(UnixMs(u64::MAX)));
        later.map(|(_, &number)| number).take_while(|number| self.rows[number].touches(row))
    }

    fn remove(&mut self, number: Number) {
        let Some(Row { region, victim, last_seen_at, entrances, .. }) = self.rows.remove(&number) else {
            return;
        };
        self.by_victim.remove(&(region, victim, last_seen_at));
        for router in entrances {
            self.shares.edit(router, |places| places.remove(&(last_seen_at, number)));
        }
    }

    fn make_room(&mut self) {
        while self.shares.total > self.most_places
            && let Some(&(_, router)) = self.shares.by_size.last()
            && let Some(place @ (_, number)) = self.shares.edit(router, BTreeSet::pop_first)
        {
            let holds_it =
                |router| self.shares.places.get(router).is_some_and(|places| places.contains(&place));
            if !self.rows[&number].entrances.iter().any(holds_it) {
                self.remove(number);
            }
        }
    }
}

/// One router's rows, by their last sights.
type Places = BTreeSet<(UnixMs, Number)>;

#[derive(Default)]
struct Shares {
    places: HashMap<VantageId, Places>,
    by_size: BTreeSet<(usize, VantageId)>,
    total: usize,
}

impl Shares {
    fn edit<T>(&mut self, router: VantageId, edit: impl FnOnce(&mut Places) -> T) -> T {
        let places = self.places.entry(router).or_default();
        self.by_size.remove(&(places.len(), router));
        self.total -= places.len();
        let result = edit(places);
        self.by_size.insert((places.len(), router));
        self.total += places.len();
        result
    }
}
