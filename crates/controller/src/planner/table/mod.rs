//! One output's table: which request wins each target, and which targets fit the budgets.

mod merging;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use floodwatch_model::mitigation::Action;
use floodwatch_model::route::ExactRoute;
use foldhash::HashMap;
use ipnet::IpNet;

use self::merging::MergedRules;
use super::blocks::{Blocks, Membership};
use super::request::{Class, Desired, Rank, Reason, Request, Source, Wanted};
use super::slot::Slot;
use crate::event::{Target, exact};
use crate::rules::{Budgets, Profile};
use crate::state::{Grant, Victim};

#[derive(Debug)]
pub struct Table {
    /// Boxed, since no verdict is planned while the map grows.
    slots: HashMap<Target, Box<Slot>>,
    /// The prefixes of the slots that are for routes.
    routes: BTreeSet<IpNet>,
    budgets: Budgets<Budget>,
    merged: MergedRules,
    /// What a senior controller has at the same receiver. It only settles ties that the ranks leave open.
    senior: BTreeSet<Target>,
    /// The targets that may read differently now, each with the reason for any request that it lost.
    pub changed: BTreeMap<Target, Option<Reason>>,
}

#[derive(Debug, Default)]
struct Budget {
    places: usize,
    placed: BTreeSet<Priority>,
    queued: BTreeSet<Priority>,
    blocks: Blocks,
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
            Class::Open | Class::Spare => self.rank.weight / 2 > placed.rank.weight,
            Class::Ordered | Class::Extension => self > placed,
            Class::Held | Class::Unconfirmed => false,
        }
    }
}

/// What becomes of a victim's grant.
pub struct Regrant {
    pub victim: Victim,
    pub grant: Grant,
    pub fate: Fate,
}

#[derive(Clone, Copy)]
pub enum Fate {
    Made,
    Revoked,
    MergedInto(IpNet),
}

impl Regrant {
    /// None for an order, which needs no grant.
    fn of(source: &Source, request: &Request, fate: Fate) -> Option<Self> {
        let Source::Victim(victim) = source else { return None };
        Some(Self { victim: victim.clone(), grant: request.grant(), fate })
    }
}

impl Table {
    pub fn new(profile: &Profile) -> Self {
        let budgets = profile.budgets().map(|places| Budget { places, ..Budget::default() });
        Self {
            slots: HashMap::default(),
            routes: BTreeSet::new(),
            budgets,
            merged: MergedRules::default(),
            senior: BTreeSet::new(),
            changed: BTreeMap::new(),
        }
    }

    /// Replaces what `source` asks for `target`. It takes effect in `admit`.
    pub fn set(&mut self, target: Target, source: &Source, requests: Vec<Request>, reason: Option<&Reason>) {
        let slot = self.slots.entry(target).or_insert_with(|| {
            self.routes.extend(target.filter.is_none().then_some(target.prefix));
            Box::default()
        });
        self.merged.count_demand(slot.of(source), &requests);
        slot.set(source, requests);
        let known = self.changed.entry(target).or_default();
        *known = reason.cloned().or(known.take());
    }

    /// Gives the free places to the highest ranks, and takes a place from whatever is outranked.
    pub fn admit(&mut self) {
        for target in Vec::from_iter(self.changed.keys().copied()) {
            self.refile(target);
        }
        // In a campaign, a spare rule would only be displaced again.
        let least = if self.has_ample_room() { Class::Unconfirmed } else { Class::Held };
        let Budgets { routes, rules } = &mut self.budgets;
        // While merging can make room, no victim loses a rule.
        let can_merge = rules.blocks.best_first().next().is_some();
        let mut moves = Vec::from_iter(std::iter::from_fn(|| routes.move_one(Class::Unconfirmed, false)));
        moves.extend(std::iter::from_fn(|| rules.move_one(least, can_merge)));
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
        let leaders = slot.leaders();
        let block;
        (slot.rank, block) = (leaders.rank().map(|rank| slot.weighed(rank)), leaders.block());
        // Only a grant makes an incumbent, so that a table which is built afresh has the same ones.
        let is_incumbent = slot.select(Request::is_granted).next().is_some();
        slot.is_placed = is_incumbent;
        let membership = block.map(|prefix| Membership {
            block: Target { prefix, ..target },
            is_placed: is_incumbent,
            is_open: slot.rank.is_some_and(|rank| rank.class == Class::Open),
        });
        budget.blocks.refile(target.prefix, mem::replace(&mut slot.membership, membership), membership);
        self.merged.refile(target, slot);
        if let Some(rank) = slot.rank {
            budget.list(slot.is_placed).insert(Priority::new(rank, target));
        }
        if slot.is_empty() {
            self.slots.remove(&target);
            if target.filter.is_none() {
                self.routes.remove(&target.prefix);
            }
        }
    }

    /// Where the grants of the changed targets differ from what the budgets admit.
    ///
    /// A diversion keeps its grant beneath a blackhole, which may hide its flood. A blackhole has a grant only while
    /// it wins, so that none comes back by itself after an operator has replaced it.
    pub fn regrants(&self) -> Vec<Regrant> {
        let mut regrants = Vec::new();
        for slot in self.changed.keys().filter_map(|target| self.slots.get(target)) {
            let is_blackholed = slot.leaders().winner().is_some_and(|own| own.action() == Action::Blackhole);
            let is_admitted = |request: &Request| {
                slot.is_placed && (is_blackholed || request.action() != Action::Blackhole)
            };
            for (source, request) in slot.select(|own| own.counts() && is_admitted(own) != own.is_granted()) {
                let fate = if is_admitted(request) { Fate::Made } else { Fate::Revoked };
                regrants.extend(Regrant::of(source, request, fate));
            }
        }
        regrants
    }

    pub fn get(&self, target: Target) -> Desired {
        let Some(slot) = self.slots.get(&target) else { return Desired::default() };
        let leaders = slot.leaders();
        let mut wanted = leaders.wanted();
        // A victim that lacks only a spare or an idle rule has all that it needs.
        let is_spare_rule =
            |own: &Wanted| matches!(own.rank.class, Class::Spare | Class::Held) && target.filter.is_some();
        let queued = wanted.take_if(|_| !slot.is_placed).filter(|own| !is_spare_rule(own));
        Desired {
            wanted,
            queued: queued.map(|queued| (queued.route.into(), "the output's budget is full")),
            tolerated: leaders.suspected(true),
            suspected: leaders.suspected(false),
        }
    }

    /// `test` must not look at a request's weight or age.
    pub fn has_request(&self, target: Target, test: impl Fn(&Request) -> bool) -> bool {
        self.slots.get(&target).is_some_and(|slot| slot.select(&test).next().is_some())
    }

    /// The route or rule that one more order with this action would take from an attack.
    pub fn next_displaced(&self, action: Action) -> Option<ExactRoute> {
        let is_rule = action == Action::Flowspec;
        let budget = if is_rule { &self.budgets.rules } else { &self.budgets.routes };
        let Priority { rank, target, .. } =
            budget.placed.first().filter(|_| budget.placed.len() >= budget.places)?;
        let is_lost = match rank.class {
            Class::Ordered => false,
            Class::Spare => !is_rule,
            // Merging makes room again.
            Class::Open => budget.blocks.best_first().next().is_none(),
            Class::Unconfirmed | Class::Extension | Class::Held => true,
        };
        let wanted = self.slots[&target.0].leaders().wanted().filter(|_| is_lost)?;
        Some(exact(target.0, wanted.route.measure))
    }

    pub fn is_placed(&self, target: Target) -> bool {
        self.slots.get(&target).is_some_and(|slot| slot.is_placed)
    }

    pub fn placed_rules(&self) -> impl Iterator<Item = Target> {
        self.budgets.rules.placed.iter().map(|placed| placed.target.0)
    }

    pub fn targets(&self) -> impl Iterator<Item = Target> {
        self.slots.keys().copied()
    }

    /// The prefixes of the routes that are asked for inside `wide`, and its own.
    pub fn routes_inside(&self, wide: IpNet) -> impl Iterator<Item = IpNet> {
        self.routes.range(wide..).copied().take_while(move |prefix| wide.contains(prefix))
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

    /// Returns what it has moved, and whether that has a place now. No class below the `least` gets one. If it `can_merge`,
    /// only a spare place is taken away.
    fn move_one(&mut self, least: Class, can_merge: bool) -> Option<(Priority, bool)> {
        let next = self.queued.last().filter(|own| own.rank.class >= least);
        let contest = next.zip(self.placed.first());
        let is_outranked = contest.is_some_and(|(queued, placed)| {
            let awaits_merge = can_merge && queued.rank.class >= Class::Open;
            queued.displaces(*placed) && (!awaits_merge || placed.rank.class == Class::Spare)
        });
        let (moved, is_placed) = if self.placed.len() < self.places && next.is_some() {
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
