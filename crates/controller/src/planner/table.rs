//! One output's table: which request wins each target, and which targets fit the budgets.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::mitigation::Action;
use ipnet::IpNet;

use super::request::{Class, Desired, Ground, Rank, Reason, Request, Source, Standing, Wanted};
use crate::event::{MAX_ATTACKS_LISTED, Route, Target};
use crate::rules::{Budgets, Profile};
use crate::state::{Grant, Victim};

#[derive(Debug)]
pub struct Table {
    slots: BTreeMap<Target, Slot>,
    budgets: Budgets<Budget>,
    /// What a senior controller has at the same receiver. It only settles ties that the ranks leave open.
    senior: BTreeSet<Target>,
    /// The targets that may read differently now, each with the reason for any request that it lost.
    pub changed: BTreeMap<Target, Option<Reason>>,
}

#[derive(Debug, Default)]
struct Slot {
    requests: BTreeMap<Source, Vec<Request>>,
    /// As it is filed in the budget. None if the target is only tolerated.
    rank: Option<Rank>,
    is_placed: bool,
}

#[derive(Debug, Default)]
struct Budget {
    places: usize,
    placed: BTreeSet<Priority>,
    queued: BTreeSet<Priority>,
}

/// Of one victim's rules, the one that is sent first has the highest priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    rank: Rank,
    prefix: IpNet,
    target: Reverse<Target>,
}

impl Priority {
    fn new(rank: Rank, target: Target) -> Self {
        Self { rank, prefix: target.prefix, target: Reverse(target) }
    }

    fn displaces(self, placed: Self) -> bool {
        match self.rank.class {
            class if class != placed.rank.class => class > placed.rank.class,
            // A withdrawal lets a flood through, so an attack yields only to one of twice its size.
            Class::Open => self.rank.weight / 2 > placed.rank.weight,
            Class::Ordered | Class::Extension => self > placed,
            Class::Held | Class::Unconfirmed => false,
        }
    }
}

/// A grant to make or to take back.
pub struct Regrant {
    pub victim: Victim,
    pub grant: Grant,
    pub is_granted: bool,
}

impl Slot {
    fn counted(&self) -> impl Iterator<Item = &Request> {
        self.requests.values().flatten().filter(|request| request.counts())
    }

    /// A person's order goes before any policy, and then the sterner measure.
    fn winner(&self) -> Option<&Request> {
        self.counted().max_by_key(|request| {
            (request.is_ordered(), request.action(), Reverse(request.route.measure.rate_bps), request.rank)
        })
    }

    /// The newest of each action.
    fn suspected(&self, is_earned: bool) -> Vec<Route> {
        let mut newest = BTreeMap::<Action, &Route>::new();
        for request in
            self.requests.values().flatten().filter(|own| own.standing == Standing::Suspects { is_earned })
        {
            let known = newest.entry(request.action()).or_insert(&request.route);
            if request.route.cause > known.cause {
                *known = &request.route;
            }
        }
        newest.into_values().cloned().collect()
    }

    fn wanted(&self) -> Option<Wanted> {
        let winner = self.winner()?;
        let is_held = |request: &Request| request.standing == Standing::Keeps { is_held: true };
        let ground = |request: &Request| match (request.standing, request.rank.class) {
            (Standing::Asks { .. }, Class::Open | Class::Ordered) => Ground::Ledger,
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
            rank: self.rank?,
            ground: alike().map(ground).max()?,
            is_only_ordered: alike().all(Request::is_ordered),
            held_until: newest.held_until,
            is_held: self.counted().all(is_held),
            unmatched: self.counted().filter_map(|request| request.unmatched.clone()).collect(),
        })
    }
}

impl Table {
    pub fn new(profile: &Profile) -> Self {
        let budgets = profile.budgets().map(|places| Budget { places, ..Budget::default() });
        Self { slots: BTreeMap::new(), budgets, senior: BTreeSet::new(), changed: BTreeMap::new() }
    }

    /// Replaces what `source` asks for `target`. It takes effect in `admit`.
    pub fn set(&mut self, target: Target, source: &Source, requests: Vec<Request>, reason: Option<&Reason>) {
        let slot = self.slots.entry(target).or_default();
        if requests.is_empty() {
            slot.requests.remove(source);
        } else {
            slot.requests.insert(source.clone(), requests);
        }
        let known = self.changed.entry(target).or_default();
        *known = reason.cloned().or(known.take());
    }

    /// Gives the free places to the highest ranks, and takes a place from whatever is outranked.
    pub fn admit(&mut self) {
        for target in Vec::from_iter(self.changed.keys().copied()) {
            self.refile(target);
        }
        let mut moves = Vec::new();
        for budget in self.budgets.iter_mut() {
            moves.extend(std::iter::from_fn(|| budget.move_one()));
        }
        self.take_moves(moves);
        let moves = self.follow_senior();
        self.take_moves(moves);
    }

    fn take_moves(&mut self, moves: Vec<(Priority, bool)>) {
        for (Priority { target: Reverse(target), .. }, is_placed) in moves {
            self.slots.get_mut(&target).expect("each priority has a slot").is_placed = is_placed;
            let reason = self.changed.entry(target).or_default();
            if !is_placed {
                *reason = Some(Reason::own("its place in the budget was needed"));
            }
        }
    }

    /// It takes effect in `admit`.
    pub fn set_senior(&mut self, targets: BTreeSet<Target>) {
        for &target in
            targets.iter().filter(|target| self.slots.get(target).is_some_and(|slot| !slot.is_placed))
        {
            self.changed.entry(target).or_default();
        }
        self.senior = targets;
    }

    /// Between like attacks, a place goes to whichever came first, which two controllers may see differently. So the
    /// junior one exchanges its choice for the senior's, and together they stay within the receiver's budget.
    fn follow_senior(&mut self) -> Vec<(Priority, bool)> {
        let mut entering = Budgets::<Vec<Priority>>::default();
        for &target in self.changed.keys().filter(|target| self.senior.contains(target)) {
            let queued = self.slots.get(&target).filter(|slot| !slot.is_placed).and_then(|slot| slot.rank);
            entering.of_mut(target).extend(queued.map(|rank| Priority::new(rank, target)));
        }
        let mut moves = Vec::new();
        for (budget, entering) in self.budgets.iter_mut().zip(entering.iter()) {
            let own = budget.placed.iter().filter(|placed| !self.senior.contains(&placed.target.0));
            for (leaving, &entering) in
                Vec::from_iter(own.take(entering.len()).copied()).into_iter().zip(entering)
            {
                if budget.exchange(leaving, entering) {
                    moves.extend([(leaving, false), (entering, true)]);
                }
            }
        }
        moves
    }

    fn refile(&mut self, target: Target) {
        let Some(slot) = self.slots.get_mut(&target) else { return };
        let budget = self.budgets.of_mut(target);
        if let Some(rank) = slot.rank {
            budget.list(slot.is_placed).remove(&Priority::new(rank, target));
        }
        slot.rank = slot.counted().map(|request| request.rank).max();
        // Only a grant makes an incumbent, so that a table which is built afresh has the same ones.
        let is_incumbent = slot.counted().any(Request::is_granted);
        slot.is_placed = is_incumbent;
        if let Some(rank) = slot.rank {
            budget.list(slot.is_placed).insert(Priority::new(rank, target));
        }
        if slot.requests.is_empty() {
            self.slots.remove(&target);
        }
    }

    /// Where the grants of the changed targets differ from what the budgets admit.
    ///
    /// A diversion keeps its grant beneath a blackhole, which may hide its flood. A blackhole has a grant only while
    /// it wins, so that none comes back by itself after an operator has replaced it.
    pub fn regrants(&self) -> Vec<Regrant> {
        let mut regrants = Vec::new();
        for slot in self.changed.keys().filter_map(|target| self.slots.get(target)) {
            let is_blackholed = slot.winner().is_some_and(|winner| winner.action() == Action::Blackhole);
            for (source, requests) in &slot.requests {
                let Source::Victim(victim) = source else { continue };
                for request in requests.iter().filter(|request| request.counts()) {
                    let is_granted =
                        slot.is_placed && (is_blackholed || request.action() != Action::Blackhole);
                    if is_granted != request.is_granted() {
                        regrants.push(Regrant { victim: victim.clone(), grant: request.grant(), is_granted });
                    }
                }
            }
        }
        regrants
    }

    pub fn get(&self, target: Target) -> Desired {
        let Some(slot) = self.slots.get(&target) else { return Desired::default() };
        let mut wanted = slot.wanted();
        let queued = wanted.take_if(|_| !slot.is_placed);
        Desired {
            wanted,
            queued: queued.map(|queued| (queued.route, "the output's budget is full")),
            tolerated: slot.suspected(true),
            suspected: slot.suspected(false),
        }
    }

    pub fn requests(&self, target: Target) -> impl Iterator<Item = &Request> {
        self.slots.get(&target).into_iter().flat_map(|slot| slot.requests.values().flatten())
    }

    pub fn is_placed(&self, target: Target) -> bool {
        self.slots.get(&target).is_some_and(|slot| slot.is_placed)
    }

    pub fn targets(&self) -> impl Iterator<Item = Target> {
        self.slots.keys().copied()
    }

    /// The prefixes of the routes that are asked for inside `wide`, and its own.
    pub fn routes_inside(&self, wide: IpNet) -> impl Iterator<Item = IpNet> {
        let following = self.slots.range(Target::route(wide)..).map(|(target, _)| target);
        let inside = following.take_while(move |target| wide.contains(&target.prefix));
        inside.filter(|target| target.filter.is_none()).map(|target| target.prefix)
    }
}

impl Budget {
    fn list(&mut self, is_placed: bool) -> &mut BTreeSet<Priority> {
        if is_placed { &mut self.placed } else { &mut self.queued }
    }

    /// Refuses if anything that is queued would then displace something.
    fn exchange(&mut self, leaving: Priority, entering: Priority) -> bool {
        let highest =
            self.queued.iter().rfind(|&&own| own != entering).map_or(leaving, |&own| own.max(leaving));
        let lowest =
            self.placed.iter().find(|&&own| own != leaving).map_or(entering, |&own| own.min(entering));
        let is_stable = !highest.displaces(lowest);
        if is_stable {
            self.placed.remove(&leaving);
            self.queued.remove(&entering);
            self.placed.insert(entering);
            self.queued.insert(leaving);
        }
        is_stable
    }

    /// Returns what it has moved, and whether that has a place now.
    fn move_one(&mut self) -> Option<(Priority, bool)> {
        let contest = self.queued.last().zip(self.placed.first());
        let is_outranked = contest.is_some_and(|(queued, placed)| queued.displaces(*placed));
        let (moved, is_placed) = if self.placed.len() < self.places {
            (self.queued.pop_last()?, true)
        } else if self.placed.len() > self.places || is_outranked {
            (self.placed.pop_first()?, false)
        } else {
            return None;
        };
        self.list(is_placed).insert(moved);
        Some((moved, is_placed))
    }
}
