//! A profile is a weighted sample of a flood's headers. Every share, and the pcap, is worked out from that when asked for.
//!
//! It has a part for each set of routers that share their senders. Twins, later answers and other servers' copies are
//! all versions of such a part, and one rule merges them. So no packet counts twice, and a sender that lies can change
//! only its own part.

use std::borrow::{Borrow, BorrowMut};
use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::groups::{PrefixList, Terms};
use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::sight::Sight;
use ipnet::IpNet;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::header::{Header, network_of, packets};
use crate::series::FloodSeries;
use crate::thinning::thin;
use crate::wire::PROFILE_HEADERS;

/// A part's rank rises by one when its worth does by 1.6%.
const RANKS_PER_E: f64 = 64.0;
/// The entrances show where a flood comes in, so they stand unless the guard has seen this many times as much.
const GUARD_LEAD: f64 = 1.5;
/// If the prefix list cuts a victim into more parts, its headers count as being to any of its addresses.
const MOST_VICTIM_PARTS: usize = 512;

/// A victim's guard sees again what has come in through the other routers, so only one of the two sides is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Side {
    Entering,
    Guard,
}

impl Side {
    /// `terms` are the victim's.
    pub fn of(vantage: VantageId, terms: Option<&Terms>) -> Self {
        if terms.is_some_and(|terms| terms.is_guard(vantage)) { Self::Guard } else { Self::Entering }
    }

    pub fn of_routers(victim: Option<IpNet>, prefixes: &PrefixList) -> impl Fn(VantageId) -> Self {
        let row = victim.and_then(|victim| prefixes.longest(victim));
        move |vantage| Self::of(vantage, row.map(|row| &*row.value))
    }

    /// From the sizes of all the flood's parts.
    pub fn counted(sizes: impl Iterator<Item = (Self, f64)>) -> Self {
        let lead = sizes.map(|(side, size)| if side == Self::Guard { size } else { -GUARD_LEAD * size });
        if lead.sum::<f64>() > 0.0 { Self::Guard } else { Self::Entering }
    }
}

/// The routers that send to the same collectors, named by the lowest of them. A lone vantage is a set by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RouterSet(pub VantageId);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// The length of the victim's prefix.
    pub(crate) victim_length: u8,
    /// Every header was to one of these prefixes. So a masked header cannot stand for an address that was then another
    /// customer's.
    pub(crate) destinations: Vec<IpNet>,
    pub(crate) parts: BTreeMap<RouterSet, Part>,
    /// By router and ifIndex, where the router exports them.
    pub interface_names: BTreeMap<(VantageId, u32), String>,
    pub series: BTreeMap<(RouterSet, Side), FloodSeries>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    /// It never falls, although the headers are thinned.
    pub rank: u16,
    pub period: Period,
    pub headers: Vec<Header>,
}

/// Says which of two samplings of one flood is the better. Their packets are only an estimate, which a few headers often
/// put higher than many do, so they are divided by its error.
fn rank_of(headers: &[Header]) -> u16 {
    let worth = packets(headers) * (headers.len().min(PROFILE_HEADERS) as f64).sqrt();
    1 + (RANKS_PER_E * worth.ln_1p()) as u16
}

impl Part {
    /// For the time that both cover, the better sampling stands.
    fn merge(&mut self, mut other: Self) {
        if other.rank > self.rank {
            std::mem::swap(self, &mut other);
        }
        let covered = self.period.from..=self.period.until;
        self.headers.extend(other.headers.into_iter().filter(|header| !covered.contains(&header.at_ms)));
        (self.period, self.rank) = (self.period.hull(other.period), self.rank.max(rank_of(&self.headers)));
    }
}

impl Profile {
    /// One sender's answer, without the headers to other customers' prefixes inside the victim.
    pub fn new(
        victim: IpNet,
        list: &PrefixList,
        period: Period,
        headers: impl IntoIterator<Item = (RouterSet, Header)>,
    ) -> Self {
        let (sight, mut by_set) = (Sight::of_victim(list, victim), BTreeMap::<_, Vec<_>>::new());
        for (set, header) in headers.into_iter().filter(|(_, header)| sight.has(header.destination)) {
            by_set.entry(set).or_default().push(header);
        }
        let mut cut = sight.parts(victim);
        let own = cut.by_ref().take(MOST_VICTIM_PARTS).filter_map(|(net, is_own)| is_own.then_some(net));
        let own = IpNet::aggregate(&own.collect());
        let destinations = if cut.next().is_none() { own } else { vec![victim] };
        let part = |(set, headers): (_, Vec<_>)| (set, Part { rank: rank_of(&headers), period, headers });
        let parts = by_set.into_iter().map(part).collect();
        Self { victim_length: victim.prefix_len(), destinations, parts, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty() && self.series.is_empty()
    }

    pub fn headers(&self) -> impl Iterator<Item = &Header> {
        self.parts.values().flat_map(|part| &part.headers)
    }

    pub fn headers_mut(&mut self) -> impl Iterator<Item = &mut Header> {
        self.parts.values_mut().flat_map(|part| &mut part.headers)
    }

    /// Leaves what the attack's customer may see: its own steps, and each header if every address that it may stand for is
    /// that customer's now. `had_whole_victim` says that no other customer had any of it while the attack lasted.
    pub fn narrow(&mut self, sight: Sight, victim: IpNet, had_whole_victim: bool) {
        let Self { victim_length, destinations, parts, series, .. } = self;
        let mut blocks = BTreeMap::new();
        let mut is_own = |header: &Header| {
            let mut masked = *header;
            masked.mask(*victim_length);
            if masked != *header {
                return sight.has(header.destination);
            }
            let block = network_of(header.destination);
            *blocks.entry(block).or_insert_with(|| {
                let mut meant = destinations.iter().filter_map(|&net| overlap(overlap(net, victim)?, block));
                meant.all(|net| sight.has_all_of(net))
            })
        };
        parts.values_mut().for_each(|part| part.headers.retain(&mut is_own));
        let is_host = victim.prefix_len() == victim.max_prefix_len();
        series.values_mut().for_each(|series| series.narrow(is_host || had_whole_victim));
    }

    /// A merge has at least the ranks of both its profiles.
    pub fn rank(&self) -> u64 {
        self.parts
            .values()
            .map(|part| u64::from(part.rank))
            .chain(self.series.values().map(|series| series.all.known_s()))
            .sum()
    }

    /// Merging the same profile again adds nothing.
    pub fn merge(&mut self, other: Self) {
        self.victim_length = self.victim_length.max(other.victim_length);
        self.destinations = IpNet::aggregate(&[&self.destinations[..], &other.destinations].concat());
        self.interface_names.extend(other.interface_names);
        for (key, series) in other.series {
            match self.series.get_mut(&key) {
                Some(own) => own.merge(series),
                None => _ = self.series.insert(key, series),
            }
        }
        for (set, part) in other.parts {
            match self.parts.get_mut(&set) {
                Some(own) => own.merge(part),
                None => _ = self.parts.insert(set, part),
            }
        }
    }

    /// Leaves [`PROFILE_HEADERS`] at most. The same profile always leaves the same ones.
    pub fn thin(&mut self) {
        let parts = self.parts.iter_mut();
        let mut all = Vec::from_iter(
            parts.flat_map(|(&set, part)| part.headers.drain(..).map(move |it| InSet(set, it))),
        );
        thin(&mut all, PROFILE_HEADERS, &mut SmallRng::seed_from_u64(self.rank()));
        let interfaces = BTreeSet::from_iter(all.iter().map(|InSet(_, it)| (it.vantage, it.ifindex)));
        self.interface_names.retain(|interface, _| interfaces.contains(interface));
        for InSet(set, header) in all {
            self.parts.get_mut(&set).expect("the header came from there").headers.push(header);
        }
    }

    /// Cuts each source down to its /24 or /48, and likewise the hosts of a carpet.
    pub fn mask(&mut self) {
        let victim_length = self.victim_length;
        self.headers_mut().for_each(|header| header.mask(victim_length));
    }
}

/// Two prefixes are either nested or apart.
fn overlap(one: IpNet, other: IpNet) -> Option<IpNet> {
    if one.contains(&other) { Some(other) } else { other.contains(&one).then_some(one) }
}

#[derive(Clone, Copy)]
struct InSet(RouterSet, Header);

impl Borrow<Header> for InSet {
    fn borrow(&self) -> &Header {
        &self.1
    }
}

impl BorrowMut<Header> for InSet {
    fn borrow_mut(&mut self) -> &mut Header {
        &mut self.1
    }
}
