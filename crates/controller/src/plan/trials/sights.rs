//! What a trial's answer shows of each host's calm traffic.

use std::collections::BTreeMap;

use floodwatch_mining::InDoubt;
use floodwatch_model::header::AttackHeaders;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;

#[derive(Default)]
pub struct Sight<'a> {
    /// More than f routers of some group have had it since then. If none, those that show it may all be lying.
    pub sure_since: Option<UnixMs>,
    /// Some router has had it since then.
    pub since: UnixMs,
    pub samples: Samples<'a>,
}

/// For each group that shows some: its f, and how many each router has.
#[derive(Default)]
pub struct Samples<'a>(BTreeMap<&'a String, (usize, BTreeMap<VantageId, usize>)>);

impl<'a> Samples<'a> {
    pub fn add(&mut self, other: &Self) {
        for (&group, (liars, routers)) in &other.0 {
            let (_, sums) = self.0.entry(group).or_insert((*liars, BTreeMap::new()));
            routers.iter().for_each(|(&router, count)| *sums.entry(router).or_default() += count);
        }
    }

    pub fn groups(&self) -> impl Iterator<Item = &'a String> {
        self.0.keys().copied()
    }

    /// Those that count against a rule. Unless doubt diverts, the f routers of each group that have most are left out.
    pub fn objections(&self, in_doubt: InDoubt) -> usize {
        let in_group = |(liars, routers): &(usize, BTreeMap<_, usize>)| {
            let mut counts = Vec::from_iter(routers.values().copied());
            counts.sort_unstable();
            counts.iter().rev().skip(if in_doubt == InDoubt::Divert { 0 } else { *liars }).sum::<usize>()
        };
        self.0.values().map(in_group).sum()
    }
}

pub fn sights(answer: &AttackHeaders) -> BTreeMap<IpNet, Sight<'_>> {
    let mut sights = BTreeMap::new();
    for (name, group) in &answer.groups {
        let mut hosts = BTreeMap::<IpNet, BTreeMap<_, _>>::new();
        for header in &group.calm {
            let at_router = (header.at_ms, usize::from(header.samples));
            hosts.entry(header.destination.into()).or_default().insert(header.vantage, at_router);
        }
        for (host, routers) in hosts {
            let mut dates = Vec::from_iter(routers.values().map(|&(at, _)| at));
            dates.sort_unstable();
            let sight = sights.entry(host).or_insert(Sight { since: dates[0], ..Sight::default() });
            sight.sure_since = sight.sure_since.into_iter().chain(dates.get(group.liars).copied()).min();
            sight.since = sight.since.min(dates[0]);
            let counts = routers.into_iter().map(|(router, (_, count))| (router, count));
            sight.samples.0.insert(name, (group.liars, counts.collect()));
        }
    }
    sights
}
