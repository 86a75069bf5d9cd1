//! All that is asked for one target of one output, and which request wins.
//!
//! Any number of victims may share a route, as the hosts of a /48 do. What comes of their requests depends only on a
//! bounded number of [`Leaders`], so one more victim costs the same among 100,000 as among 100.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::BitAnd;

use floodwatch_model::mitigation::Action;
use foldhash::HashMap;
use ipnet::IpNet;

use super::blocks::Membership;
use super::request::{Class, Ground, Rank, Request, Source, Standing, Wanted};
use crate::event::{Cause, MAX_ATTACKS_LISTED, Measure, Route};

#[derive(Debug, Default)]
pub struct Slot {
    requests: HashMap<Source, Vec<Request>>,
    /// Empty while the sources are so few that all of them lead.
    groups: BTreeMap<Kind, Group>,
    /// As it is filed in the budget. None if the target is only tolerated.
    pub rank: Option<Rank>,
    pub is_placed: bool,
    pub membership: Option<Membership>,
    /// The sum of the open attacks that it serves as a merged rule.
    merged_weight: u128,
}

/// All that decides about a request, but for its weight and its age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    measure: Measure,
    standing: Standing,
    class: Class,
    has_customer: bool,
    is_unmatched: bool,
    is_partial: bool,
    block: Option<IpNet>,
    is_merged: bool,
}

/// The sources that have a request of one kind.
#[derive(Debug, Default)]
struct Group {
    by_weight: BTreeSet<(u64, Source)>,
    by_cause: BTreeSet<(Cause, Source)>,
}

/// The heaviest request of each kind and its newest ones, in the order of their sources.
pub struct Leaders<'a>(Vec<&'a Request>);

impl Kind {
    fn of(request: &Request) -> Self {
        Self {
            measure: request.route.measure,
            standing: request.standing,
            class: request.rank.class,
            has_customer: request.route.customer.is_some(),
            is_unmatched: request.unmatched.is_some(),
            is_partial: request.is_partial,
            block: request.block,
            is_merged: request.is_merged(),
        }
    }
}

impl Slot {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn of(&self, source: &Source) -> &[Request] {
        self.requests.get(source).map_or(&[], Vec::as_slice)
    }

    /// In a budget, a merged rule weighs as much as all its floods together.
    pub fn weighed(&self, rank: Rank) -> Rank {
        let sum = u64::try_from(self.merged_weight).unwrap_or(u64::MAX);
        Rank { weight: if rank.class == Class::Open { rank.weight.max(sum) } else { rank.weight }, ..rank }
    }

    /// A source has at most one request of each kind.
    pub fn set(&mut self, source: &Source, requests: Vec<Request>) {
        let merged_weight = |requests: &[Request]| -> u128 {
            let merged = requests
                .iter()
                .filter(|own| own.is_merged() && own.counts() && own.rank.class == Class::Open);
            merged.map(|own| u128::from(own.rank.weight)).sum()
        };
        self.merged_weight = self.merged_weight + merged_weight(&requests) - merged_weight(self.of(source));
        for old in self.requests.remove(source).unwrap_or_default() {
            if let Some(group) = self.groups.get_mut(&Kind::of(&old)) {
                group.by_weight.remove(&(old.rank.weight, source.clone()));
                group.by_cause.remove(&(old.route.cause, source.clone()));
            }
        }
        if !requests.is_empty() {
            self.requests.insert(source.clone(), requests);
        }
        if self.requests.len() <= MAX_ATTACKS_LISTED {
            // A walk takes as long as the table is large.
            self.requests.shrink_to(2 * MAX_ATTACKS_LISTED);
            return self.groups.clear();
        }
        let ungrouped = match self.groups.is_empty() {
            true => Vec::from_iter(&self.requests),
            false => Vec::from_iter(self.requests.get_key_value(source)),
        };
        for (source, requests) in ungrouped {
            for request in requests {
                let group = self.groups.entry(Kind::of(request)).or_default();
                group.by_weight.insert((request.rank.weight, source.clone()));
                group.by_cause.insert((request.route.cause.clone(), source.clone()));
            }
        }
        self.groups.retain(|_, group| !group.by_cause.is_empty());
    }

    pub fn leaders(&self) -> Leaders<'_> {
        if self.requests.len() == 1 {
            return Leaders(self.requests.values().flatten().collect());
        }
        let mut sources = Vec::from_iter(self.requests.keys().take_while(|_| self.groups.is_empty()));
        for Group { by_weight, by_cause } in self.groups.values() {
            sources.extend(by_weight.last().map(|(_, source)| source));
            sources.extend(by_cause.iter().rev().take(MAX_ATTACKS_LISTED).map(|(_, source)| source));
        }
        sources.sort_unstable();
        sources.dedup();
        Leaders(sources.into_iter().flat_map(|source| &self.requests[source]).collect())
    }

    /// The requests that pass `test`, in no order. It must say the same of all requests of one kind.
    pub fn select(
        &self,
        test: impl Fn(&Request) -> bool + Copy,
    ) -> impl Iterator<Item = (&Source, &Request)> {
        let few = self.requests.iter().take_while(|_| self.groups.is_empty());
        let few = few.flat_map(|(source, requests)| requests.iter().map(move |request| (source, request)));
        let grouped = self.groups.iter().flat_map(move |(&kind, group)| {
            let members = group.by_weight.iter().filter_map(move |(_, source)| {
                Some((source, self.requests[source].iter().find(|own| Kind::of(own) == kind)?))
            });
            members.take_while(move |(_, request)| test(request))
        });
        few.filter(move |(_, request)| test(request)).chain(grouped)
    }
}

impl<'a> Leaders<'a> {
    fn iter(&self) -> impl Iterator<Item = &'a Request> {
        self.0.iter().copied()
    }

    pub fn rank(&self) -> Option<Rank> {
        self.counted().map(|request| request.rank).max()
    }

    fn counted(&self) -> impl Iterator<Item = &'a Request> {
        self.iter().filter(|request| request.counts())
    }

    /// A person's order goes before any policy, and then the sterner measure.
    pub fn winner(&self) -> Option<&Request> {
        self.counted().max_by_key(|request| {
            (request.is_ordered(), request.action(), Reverse(request.route.measure.rate_bps), request.rank)
        })
    }

    /// The block into which every request lets the route be merged, or the route's own prefix if it is a block.
    pub fn block(&self) -> Option<IpNet> {
        let own = self.counted().find(|request| request.block == Some(request.route.target.prefix));
        own.or_else(|| self.counted().min_by_key(|request| request.block))?.block
    }

    /// The newest of each action.
    pub fn suspected(&self, is_earned: bool) -> Vec<Route> {
        let mut newest = BTreeMap::<Action, &Route>::new();
        for request in self.iter().filter(|own| own.standing == Standing::Suspects { is_earned }) {
            let known = newest.entry(request.action()).or_insert(&request.route);
            if request.route.cause > known.cause {
                *known = &request.route;
            }
        }
        newest.into_values().cloned().collect()
    }

    pub fn wanted(&self) -> Option<Wanted> {
        let winner = self.winner()?;
        let is_held = |request: &Request| request.standing == Standing::Keeps { is_held: true };
        let ground = |request: &Request| match (request.standing, request.rank.class) {
            // Which rules were merged depends on the order of events, which the ledger does not give back.
            (Standing::Asks { .. }, Class::Open | Class::Ordered | Class::Spare) if !request.is_merged() => {
                Ground::Ledger
            }
            (Standing::Asks { .. }, _) => Ground::Present,
            _ => Ground::Grant,
        };
        let alike = || self.counted().filter(|request| request.route.measure == winner.route.measure);

        // If there are too many attacks to list, the open ones stay, and then the newest.
        let mut listed = BTreeSet::new();
        for request in self.counted() {
            listed.extend(request.route.attacks.iter().map(|id| (!is_held(request), id.seq, id)));
            if listed.len() > MAX_ATTACKS_LISTED {
                listed.pop_first();
            }
        }
        let mut customers = [winner].into_iter().chain(self.counted());
        let newest = self.counted().max_by_key(|request| &request.route.cause)?;
        let mut route = Route {
            cause: newest.route.cause.clone(),
            attacks: listed.into_iter().map(|(_, _, id)| id.clone()).collect(),
            customer: customers.find_map(|request| request.route.customer.clone()),
            ..winner.route.clone()
        };
        route.sort_attacks();
        Some(Wanted {
            route,
            rank: self.rank()?,
            ground: alike().map(ground).max()?,
            is_only_ordered: alike().all(Request::is_ordered),
            is_partial: alike().any(|request| request.is_partial),
            held_until: newest.held_until,
            is_held: self.counted().all(is_held),
            merged_for: self
                .counted()
                .filter_map(|own| own.merged_for)
                .reduce(BitAnd::bitand)
                .unwrap_or_default(),
            unmatched: self.counted().filter_map(|request| request.unmatched.clone()).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::attack::AttackId;
    use floodwatch_model::time::UnixMs;
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::event::Target;

    /// Most are of one kind, so that it has more requests than leaders.
    fn request(seq: u64, random: &mut SmallRng) -> Request {
        let standings = [
            Standing::Asks { is_granted: true },
            Standing::Asks { is_granted: false },
            Standing::Keeps { is_held: true },
            Standing::Suspects { is_earned: true },
        ];
        let choices = if random.random_bool(0.1) { standings.len() } else { 1 };
        let cause = Cause::of_order(seq, UnixMs(0));
        let route = Route {
            target: Target::route(Default::default()),
            measure: Measure::plain(if random.random_bool(0.01) {
                Action::Blackhole
            } else {
                Action::Divert
            }),
            attacks: vec![AttackId { region: cause.region.clone(), seq, place: 1 }],
            cause,
            customer: random.random_bool(0.02).then(|| "acme".into()),
            by: Some(seq.to_string().into()),
        };
        let rank = Rank { class: Class::Open, weight: random.random_range(0..100) };
        let request = Request::new("out".into(), route, rank, *standings[..choices].choose(random).unwrap());
        Request { held_until: Some(UnixMs(seq)), ..request }
    }

    #[test]
    fn the_leaders_decide_as_all_requests_would() {
        let (mut slot, random) = (Slot::default(), &mut SmallRng::seed_from_u64(1));
        for seq in 0..3_000 {
            let source =
                Source::Order(std::net::IpAddr::from([10, 0, 0, random.random_range(0..100)]).into());
            let asks = random.random_bool(if seq / 500 % 2 == 0 { 0.9 } else { 0.1 });
            slot.set(&source, Vec::from_iter(asks.then(|| request(seq, random))));
            let all = Leaders(BTreeMap::from_iter(&slot.requests).into_values().flatten().collect());
            let outcome = |own: &Leaders| (own.wanted(), own.suspected(true));
            assert_eq!(outcome(&slot.leaders()), outcome(&all));
            let granted = all.iter().filter(|own| own.is_granted());
            assert_eq!(slot.select(Request::is_granted).count(), granted.count());
        }
    }
}
