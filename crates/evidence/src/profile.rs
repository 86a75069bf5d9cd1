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
use ipnet::IpNet;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::header::{Header, packets};
use crate::series::Series;
use crate::thinning::thin;
use crate::wire::PROFILE_HEADERS;

/// A part's rank rises by one when its worth does by 1.6%.
const RANKS_PER_E: f64 = 64.0;
/// The entrances show where a flood comes in, so they stand unless the guard has seen this many times as much.
const GUARD_LEAD: f64 = 1.5;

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
    victim_length: u8,
    parts: BTreeMap<RouterSet, Part>,
    /// By router and ifIndex, where the router exports them.
    pub interface_names: BTreeMap<(VantageId, u32), String>,
    pub series: BTreeMap<(RouterSet, Side), Series>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Part {
    /// It never falls, although the headers are thinned.
    rank: u16,
    period: Period,
    headers: Vec<Header>,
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
    /// One sender's answer.
    pub fn new(
        victim: IpNet,
        period: Period,
        headers: impl IntoIterator<Item = (RouterSet, Header)>,
    ) -> Self {
        let mut by_set = BTreeMap::<_, Vec<_>>::new();
        headers.into_iter().for_each(|(set, header)| by_set.entry(set).or_default().push(header));
        let part = |(set, headers): (_, Vec<_>)| (set, Part { rank: rank_of(&headers), period, headers });
        let parts = by_set.into_iter().map(part).collect();
        Self { victim_length: victim.prefix_len(), parts, ..Self::default() }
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

    pub fn retain(&mut self, is_kept: impl Fn(&Header) -> bool) {
        self.parts.values_mut().for_each(|part| part.headers.retain(&is_kept));
    }

    /// A merge has at least the ranks of both its profiles.
    pub fn rank(&self) -> u64 {
        self.parts
            .values()
            .map(|part| u64::from(part.rank))
            .chain(self.series.values().map(Series::known_s))
            .sum()
    }

    /// Merging the same profile again adds nothing.
    pub fn merge(&mut self, other: Self) {
        self.victim_length = self.victim_length.max(other.victim_length);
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
