//! What a trial's answer shows of each host's calm traffic.

use std::collections::BTreeMap;

use floodwatch_mining::InDoubt;
use floodwatch_model::header::AttackHeaders;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;

#[derive(Default)]
pub struct Sight<'a> {
    /// More than f routers of some group have had it since then. If none, those that show it may all be lying.
    pub sure_since: Option<UnixMs>,
    /// Some router has had it since then.
    pub since: UnixMs,
    /// Those that show it.
    pub groups: Vec<&'a String>,
    samples: usize,
    /// Without the f routers of each group that have most.
    sure_samples: usize,
}

impl Sight<'_> {
    /// The samples that count against a rule.
    pub fn objections(&self, in_doubt: InDoubt) -> usize {
        if in_doubt == InDoubt::Divert { self.samples } else { self.sure_samples }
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
            let (mut dates, mut counts): (Vec<_>, Vec<_>) = routers.into_values().unzip();
            dates.sort_unstable();
            counts.sort_unstable();
            let sight = sights.entry(host).or_insert(Sight { since: dates[0], ..Sight::default() });
            sight.sure_since = sight.sure_since.into_iter().chain(dates.get(group.liars).copied()).min();
            sight.since = sight.since.min(dates[0]);
            sight.groups.push(name);
            sight.samples += counts.iter().sum::<usize>();
            sight.sure_samples += counts.iter().rev().skip(group.liars).sum::<usize>();
        }
    }
    sights
}
