//! Which customer had an address at an earlier time, as far as the saved versions of the configuration tell.
//!
//! A server keeps few versions, so the ledger's withdrawn routes carry their own answer: see [`PrefixHistory::stamp`].

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwatch_config::Configuration;
use floodwatch_model::attack::Attack;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::mitigation::Diversion;
use floodwatch_model::sight::Sight;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use smol_str::SmolStr;

/// Of the listed prefixes inside one route, so many are named: all that a /24 can hold.
const MOST_TOUCHED: usize = 512;
const NEVER: UnixMs = UnixMs(u64::MAX);

#[derive(Clone)]
pub(super) struct Version {
    number: u64,
    list: Arc<PrefixList>,
    replaced: UnixMs,
}

impl Version {
    pub(super) fn of(configuration: &Configuration, replaced: Option<UnixMs>) -> Self {
        let list = configuration.in_force().prefixes.clone();
        Self { number: configuration.version(), list, replaced: replaced.unwrap_or(NEVER) }
    }
}

/// The oldest version first, and the present one last. Some may be missing in between.
pub struct PrefixHistory(Vec<Version>);

impl PrefixHistory {
    /// The last of the `saved` versions may have been replaced only `now`.
    pub(super) fn new(mut saved: Vec<Version>, (number, list): (u64, Arc<PrefixList>), now: UnixMs) -> Self {
        saved.retain(|version| version.number < number);
        saved.iter_mut().for_each(|version| version.replaced = version.replaced.min(now));
        saved.push(Version { number, list, replaced: NEVER });
        Self(saved)
    }

    pub fn present(&self) -> &PrefixList {
        self.at(None)
    }

    /// Whether the whole victim is known to have been the attack's customer's for as long as the attack lasted.
    pub fn had_whole_victim(&self, attack: &Attack) -> bool {
        let (Some(victim), Some(all)) = (attack.victim, self.during(attack.began_ms, attack.ended_ms)) else {
            return false;
        };
        all.iter().all(|version| Sight::of_attack(&version.list, attack).has_all_of(victim))
    }

    /// Puts into `other_customers` all who had an address under the route when it was sent or withdrawn, its own
    /// `customer` too. The ledger keeps that form. Controllers and earlier releases leave the field empty.
    pub fn stamp(&self, route: &mut Arc<Diversion>) {
        if route.other_customers.is_empty() {
            let lists = [route.since_ms, route.withdrawn_ms].map(|time| self.at(time));
            let owners = lists.into_iter().flat_map(|list| owners(list, route.prefix));
            let mut seen = BTreeSet::new();
            Arc::make_mut(route).other_customers =
                owners.filter(|&name| seen.insert(name)).cloned().collect();
        }
    }

    /// For a route from the ledger. One that an earlier release recorded may be of any age, so its owners are not guessed.
    pub fn stamp_if_known(&self, route: &mut Arc<Diversion>) {
        if route.since_ms.is_some_and(|since| self.during(since, route.withdrawn_ms).is_some()) {
            self.stamp(route);
        }
    }

    /// None stands for the present.
    fn place(&self, time: Option<UnixMs>) -> usize {
        let place = self.0.iter().position(|version| time.is_some_and(|time| time < version.replaced));
        place.unwrap_or(self.0.len() - 1)
    }

    fn at(&self, time: Option<UnixMs>) -> &PrefixList {
        &self.0[self.place(time)].list
    }

    /// None if a version of that period may be missing. Only its neighbours date a version's beginning and end.
    fn during(&self, from: UnixMs, until: Option<UnixMs>) -> Option<&[Version]> {
        let first = self.place(Some(from));
        let last = self.place(until).max(first);
        let around = &self.0[first.saturating_sub(1)..self.0.len().min(last + 2)];
        let is_whole = around.windows(2).all(|pair| pair[0].number + 1 == pair[1].number);
        (is_whole && (first > 0 || self.0[0].number == 1)).then(|| &self.0[first..=last])
    }
}

/// The customers that have an address in `net`, the one around it first. Some come twice.
pub fn owners(list: &PrefixList, net: IpNet) -> impl Iterator<Item = &SmolStr> {
    list.longest(net).into_iter().chain(list.within(net).take(MOST_TOUCHED)).filter_map(move |row| {
        let (name, part) = (row.customer.as_ref()?, if net.contains(&row.net) { row.net } else { net });
        Sight::new(list, Some(name)).has_any_of(part).then_some(name)
    })
}

/// Whether a stamped route that overlaps the victim bore on the attack's customer. One inside a carpet may cover only others.
pub fn concerns(route: &Diversion, attack: &Attack) -> bool {
    attack.victim.is_some_and(|victim| route.prefix.contains(&victim))
        || attack.customer.as_ref().is_some_and(|name| route.other_customers.contains(name))
}

#[cfg(test)]
mod tests {
    use floodwatch_model::groups::Listing;
    use serde_json::{from_value, json};

    use super::*;

    const CARPET: &str = "10.1.0.0/22";
    const SHARED: &[(&str, &str)] = &[(CARPET, "acme"), ("10.1.1.0/24", "bank")];
    const ALONE: &[(&str, &str)] = &[(CARPET, "acme")];
    const HANDED_OVER: &[(&str, &str)] = &[(CARPET, "beta")];
    const INSIDE: [&str; 3] = ["10.1.0.0/23", "10.1.1.0/24", "10.1.2.0/24"];

    /// Version N is in force from 100 N on.
    fn history(versions: &[(u64, &[(&str, &str)])]) -> PrefixHistory {
        let listing = |&(net, name): &(&str, &str)| Listing {
            net: net.parse().unwrap(),
            customer: Some(name.into()),
            ..Listing::default()
        };
        let version = |&(number, rows): &(u64, &[(&str, &str)])| {
            let list = PrefixList::new(rows.iter().map(listing).collect()).unwrap().into();
            Version { number, list, replaced: UnixMs(100 * (number + 1)) }
        };
        let mut saved = Vec::from_iter(versions.iter().map(version));
        let present = saved.pop().unwrap();
        PrefixHistory::new(saved, (present.number, present.list), UnixMs(10_000))
    }

    /// On acme, while version 2 is in force.
    fn carpet() -> Attack {
        from_value(json!({"id": "r0-1-1", "region": "r0", "victim": CARPET, "customer": "acme", "vectors": [],
            "source_ports": [], "basis": "cell", "slow": false, "began_ms": 210, "ended_ms": 250, "pps": 0, "bps": 0,
            "peak_pps": 1, "peak_bps": 1, "routers": 2, "entrances": [], "entrance_rates": []})).unwrap()
    }

    fn route(prefix: &str) -> Arc<Diversion> {
        from_value(json!({"prefix": prefix, "action": "divert", "state": "withdrawn", "controller": "one",
            "attacks": ["r0-1-1"], "customer": "acme", "since_ms": 211, "withdrawn_ms": 260}))
        .unwrap()
    }

    fn shown(history: &PrefixHistory, mut route: Arc<Diversion>) -> bool {
        history.stamp_if_known(&mut route);
        concerns(&route, &carpet())
    }

    #[test]
    fn no_later_prefix_list_changes_whose_a_recorded_route_was() {
        for later in [SHARED, ALONE, HANDED_OVER] {
            // The list may change before the route is recorded, and every version of its time may be dropped afterwards.
            let recorded = INSIDE.map(route).map(|mut route| {
                history(&[(2, SHARED), (3, later)]).stamp(&mut route);
                route
            });
            assert_eq!(recorded.map(|route| shown(&history(&[(9, later)]), route)), [true, false, true]);
        }
    }

    #[test]
    fn an_earlier_releases_carpet_goes_by_the_list_of_its_time_or_shows_nothing() {
        for (versions, routes, steps) in [
            (&[(1, ALONE), (2, SHARED), (3, ALONE)][..], [true, false, true], false),
            (&[(1, SHARED), (2, ALONE), (3, HANDED_OVER), (9, SHARED)], [true; 3], true),
            (&[(1, ALONE)], [true; 3], true),
            (&[(1, ALONE), (3, ALONE)], [false; 3], false),
            (&[(3, ALONE)], [false; 3], false),
        ] {
            let history = history(versions);
            assert_eq!(INSIDE.map(|prefix| shown(&history, route(prefix))), routes, "{versions:?}");
            assert_eq!(history.had_whole_victim(&carpet()), steps, "{versions:?}");
            assert!(shown(&history, route(CARPET)), "{versions:?}");
        }
    }
}
