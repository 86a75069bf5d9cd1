//! A reference model of what must be in force, and the plan held against it on seeded histories of attacks,
//! orders, reloads, crashes and outages. It shares no code with the plan.
//!
//! - An open attack gets what it has earned by its size, routers and confirmation. The sum of two regions only
//!   proposes a blackhole. A confirmation approves just the routes that were proposed at its time, and not released.
//!   An approved route stays while other policies propose a wider one in its place.
//! - An ended attack keeps what it had, as far as it still earns that, until its victim's hold is over. An attack that
//!   the controller missed shares in what others have.
//! - Later attacks keep its blackhole no longer than the longest hold, while its region is known.
//! - A start announces no held route again that a later run could have withdrawn, but leaves it where it is.
//! - A release takes away what the attacks before it had earned inside it, even if the controller missed it.
//! - Of a prefix's orders the newest that the rules accept, and accepted on its arrival, counts, and goes before any policy. An ordered
//!   blackhole also takes the place of the policies' diversions inside it.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::Action::{self, Blackhole, Divert};
use floodwatch_model::mitigation::{Order, OrderKind};
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::rig::{Rig, net, rules};
use crate::listing::ReportedRoute;

const HOLD_S: u32 = 3;
const BANK: &str = "10.0.1.0/25";
const VICTIMS: [&str; 4] = ["10.0.1.7/32", "10.0.1.200/32", "10.0.1.0/24", "10.0.2.7/32"];
const ORDERED: [&str; 4] = ["10.0.1.0/24", "10.0.1.7/32", "10.0.2.0/24", "10.0.0.0/16"];

type Route = (IpNet, Action);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Policies {
    Divert,
    /// A diversion if a person agrees, and a blackhole for a large attack through three routers.
    Ladder,
    /// A blackhole, if a person agrees to that of a small one, but nothing for the bank.
    SpareTheBank,
    /// The output cannot blackhole, and the bank is not diverted.
    NoBlackholes,
}

impl Policies {
    const ALL: [Self; 4] = [Self::Divert, Self::Ladder, Self::SpareTheBank, Self::NoBlackholes];

    fn text(self, is_bgp: bool) -> String {
        let spared = "[[policy]]\ncustomers = ['Bank']\naction = 'none'";
        let policies = match self {
            Self::Divert => String::new(),
            Self::Ladder => {
                "[[policy]]\nconfirm = true\n[[policy]]\naction = 'blackhole'\nfrom_bps = 5\nmin_routers = 3"
                    .into()
            }
            Self::SpareTheBank => format!(
                "{spared}\n[[policy]]\naction = 'blackhole'\nfrom_bps = 5\n[[policy]]\naction = 'blackhole'\nconfirm = true"
            ),
            Self::NoBlackholes => spared.into(),
        };
        let bgp =
            "kind = 'exabgp'\nsocket = 's'\nnext_hop_v4 = '192.0.2.1'\nblackhole.next_hop_v4 = '192.0.2.2'";
        let output = if is_bgp { bgp } else { "kind = 'command'\nprogram = 'x'" };
        let actions = if self == Self::NoBlackholes { "actions = ['divert']" } else { "" };
        format!("hold_s = {HOLD_S}\nmax_hold_s = {HOLD_S}\n{policies}\n[output.out]\n{output}\n{actions}")
    }

    fn earned(self, attack: &Attack) -> Vec<Route> {
        let (mut earned, proposed) = self.asked(attack);
        for (prefix, action) in proposed {
            let inside = attack.approved.iter().filter(|own| own.1 == action && prefix.contains(&own.0));
            let exact = inside.clone().find(|own| own.0 == prefix);
            earned.extend(exact.or(inside.clone().next_back()));
        }
        earned.dedup();
        earned
    }

    /// What needs no person, and what does.
    fn asked(self, attack: &Attack) -> (Vec<Route>, Vec<Route>) {
        let victim = attack.victim;
        let wide = IpNet::new_assert(victim.addr(), 24).trunc();
        let but_the_bank = |prefix: IpNet| match prefix.contains(&net(BANK)) {
            _ if net(BANK).contains(&victim) => None,
            true => Some(net("10.0.1.128/25")),
            false => Some(prefix),
        };
        let routes = |prefix: Option<IpNet>, action| Vec::from_iter(prefix.map(|prefix| (prefix, action)));
        match self {
            Self::Divert => (vec![(wide, Divert)], vec![]),
            Self::Ladder if attack.bps >= 5 && attack.routers >= 3 => {
                (vec![(victim, Blackhole)], vec![(wide, Divert)])
            }
            Self::Ladder if attack.summed_bps >= 5 => (vec![], vec![(wide, Divert), (victim, Blackhole)]),
            Self::Ladder => (vec![], vec![(wide, Divert)]),
            Self::SpareTheBank => {
                let blackhole = routes(but_the_bank(victim), Blackhole);
                (if attack.bps >= 5 { blackhole.clone() } else { vec![] }, blackhole)
            }
            Self::NoBlackholes => (routes(but_the_bank(wide), Divert), vec![]),
        }
    }
}

#[derive(Debug)]
struct Attack {
    id: AttackId,
    victim: IpNet,
    bps: u64,
    routers: u32,
    /// The number of the last order before it.
    after_order: u64,
    confirmed: Option<u64>,
    approved: Vec<Route>,
    /// What is left of its victim's hold. None while it is open.
    hold_s: Option<u32>,
    ended_at: Option<UnixMs>,
    /// The peak of its sum with the victim's attack in the other region.
    summed_bps: u64,
    keeps: Vec<Route>,
    /// What it kept until a start, and what has been in force ever since.
    leaves: Vec<Route>,
    /// Whether the controller cannot be sure what was done for it.
    is_doubtful: bool,
    /// Whether the controller has been up since it began.
    is_known: bool,
}

struct Model {
    rig: Rig,
    policies: Policies,
    is_bgp: bool,
    attacks: Vec<Attack>,
    orders: u64,
    in_force: BTreeMap<IpNet, Action>,
    /// Those of them that no attack has ever kept.
    only_ordered: Vec<Route>,
    /// The orders that were given since the controller was last up.
    missed: Vec<Order>,
    /// By its number, the policies under which each order arrived.
    arrivals: BTreeMap<u64, Policies>,
    /// What the controller last reported, and when.
    report: (Vec<ReportedRoute>, UnixMs),
}

fn unreleased(mut earned: Vec<Route>, attack: &Attack, orders: &[Order]) -> Vec<Route> {
    for order in orders {
        let is_about_it = order.id > attack.after_order && Some(order.id) > attack.confirmed;
        earned.retain(|(prefix, _)| match (order.kind, order.prefix) {
            (OrderKind::Release, Some(released)) if is_about_it => {
                let touches = released.contains(&attack.victim) || attack.victim.contains(&released);
                !(touches && (released.contains(&attack.victim) || released.contains(prefix)))
            }
            (kind, _) => kind != OrderKind::Pause,
        });
    }
    earned
}

impl Model {
    fn play(&mut self, random: &mut StdRng) -> String {
        let (rig, region) = (&mut self.rig, *["r0", "r1"].choose(random).unwrap());
        let open = Vec::from_iter(self.attacks.iter_mut().filter(|own| own.hold_s.is_none()));
        let some = random.random_range(0..open.len().max(1));
        match (random.random_range(0..20), open.into_iter().nth(some)) {
            (0..5, _) => return self.begin_or_end(region, VICTIMS.choose(random).unwrap(), random),
            (5..7, Some(attack)) => {
                let (region, victim) = (attack.id.region.to_string(), attack.victim.to_string());
                return self.begin_or_end(&region, &victim, random);
            }
            (7, Some(attack)) if rig.is_up => {
                (attack.bps, attack.routers) = (attack.bps + 3, attack.routers + 1);
                let grown = rig.open.get_mut(&attack.id).unwrap();
                (grown.bps, grown.routers) = (attack.bps, attack.routers);
                if rig.plan.needs_sizes() {
                    rig.read_growth();
                }
                return format!("{} grows", attack.id);
            }
            (8..10, Some(attack)) if rig.is_up => {
                self.orders += 1;
                let proposed = self.policies.asked(attack).1;
                attack.approved.extend(unreleased(proposed, attack, &rig.orders));
                attack.confirmed = Some(self.orders);
                rig.give(OrderKind::Confirm, &attack.id.to_string(), None);
            }
            (10..13, _) => {
                use OrderKind::{Blackhole, Divert, Pause, Release};
                let kind = *[Divert, Divert, Blackhole, Blackhole, Release, Release, Release, Pause]
                    .choose(random)
                    .unwrap();
                let prefix = if kind == Pause { "" } else { ORDERED.choose(random).unwrap() };
                self.orders += 1;
                rig.give(kind, prefix, Some(Duration::from_secs(random.random_range(1..12))));
                self.missed.extend(rig.orders.last().cloned());
            }
            (13, _) => {
                _ = rig.unknown.remove(region) || rig.unknown.insert(region);
                return format!("unknown: {:?}", rig.unknown);
            }
            (14, _) => {
                rig.is_up = false;
                return "stop".into();
            }
            (15, _) if rig.is_up => {
                self.policies = *Policies::ALL.choose(random).unwrap();
                rig.reload(&self.policies.text(self.is_bgp));
                return format!("{:?}", self.policies);
            }
            (15 | 16, _) => {
                rig.restart();
                return "restart".into();
            }
            _ => {
                self.wait_a_second();
                return "wait".into();
            }
        }
        format!("{:?}", rig.orders.last().map(|own| (own.id, own.kind, own.prefix, own.expires_ms)))
    }

    fn begin_or_end(&mut self, region: &str, victim: &str, random: &mut StdRng) -> String {
        let is_its = |own: &Attack| own.id.region.as_str() == region && own.victim == net(victim);
        match self.attacks.iter().find(|own| is_its(own) && own.hold_s.is_none()) {
            Some(Attack { id, .. }) => {
                let words = format!("{id} ends");
                self.rig.end(id);
                for attack in self.attacks.iter_mut().filter(|own| is_its(own)) {
                    attack.hold_s = Some(HOLD_S);
                    attack.ended_at.get_or_insert(self.rig.now.wall);
                }
                words
            }
            None => {
                let (bps, routers) = (random.random_range(1..9), random.random_range(2..4));
                let id =
                    self.rig.begin_with(region, victim, |began| (began.bps, began.routers) = (bps, routers));
                let (victim, after_order) = (net(victim), self.orders);
                self.attacks.push(Attack {
                    id,
                    victim,
                    bps,
                    routers,
                    after_order,
                    confirmed: None,
                    approved: Vec::new(),
                    hold_s: None,
                    ended_at: None,
                    summed_bps: bps,
                    keeps: Vec::new(),
                    leaves: Vec::new(),
                    is_doubtful: false,
                    is_known: false,
                });
                format!("{} on {victim}: {bps} bit/s, {routers} routers", self.attacks.last().unwrap().id)
            }
        }
    }

    fn wait_a_second(&mut self) {
        self.rig.leap(Duration::from_secs(1));
        let open = self.attacks.iter().filter(|own| own.hold_s.is_none());
        let open = Vec::from_iter(open.map(|own| (own.id.region.clone(), own.victim)));
        for attack in &mut self.attacks {
            let stands_still = !self.rig.is_up
                || self.rig.unknown.contains(attack.id.region.as_str())
                || open.contains(&(attack.id.region.clone(), attack.victim));
            attack.hold_s = attack.hold_s.map(|left| left - u32::from(!stands_still));
        }
        self.attacks.retain(|own| own.hold_s != Some(0));
    }

    fn unreleased(&self, attack: &Attack) -> Vec<Route> {
        unreleased(self.policies.earned(attack), attack, &self.rig.orders)
    }

    fn ordered(&self, prefix: IpNet) -> Option<Action> {
        self.rig.orders.iter().rev().filter(|own| own.prefix == Some(prefix)).find_map(|order| {
            match order.kind {
                OrderKind::Divert => Some(Divert),
                OrderKind::Blackhole
                    if order.replaced_by.is_none()
                        && ![self.policies, self.arrivals[&order.id]].contains(&Policies::NoBlackholes) =>
                {
                    Some(Blackhole)
                }
                _ => None,
            }
        })
    }

    fn narrowest_order(&self, prefix: IpNet) -> Option<Action> {
        std::iter::successors(Some(prefix), IpNet::supernet).find_map(|own| self.ordered(own))
    }

    /// What a start makes of the attacks, before anything else is decided.
    fn start(&mut self) {
        let were_known = Vec::from_iter(self.attacks.iter().map(|attack| attack.is_known));
        self.decide();
        self.missed.retain(|missed| self.rig.orders.iter().all(|order| order.id != missed.id));
        self.take_missed_releases();
        let had = Vec::from_iter(self.attacks.iter().flat_map(|attack| attack.keeps.clone()));
        let victims = BTreeMap::from_iter(self.attacks.iter().map(|own| (own.id.clone(), own.victim)));
        let open = self.attacks.iter().filter(|own| own.hold_s.is_none());
        let open = Vec::from_iter(open.map(|own| (own.id.region.clone(), own.victim)));
        for (attack, was_known) in self.attacks.iter_mut().zip(were_known) {
            if !was_known {
                attack.keeps =
                    self.policies.earned(attack).into_iter().filter(|own| had.contains(own)).collect();
            }
        }
        self.take_missed_releases();
        let now = self.rig.now.wall;
        for attack in &mut self.attacks {
            if attack.ended_at.is_some_and(|end| now.since(end).as_secs() >= HOLD_S.into()) {
                let left_s =
                    attack.hold_s.filter(|_| !open.contains(&(attack.id.region.clone(), attack.victim)));
                let has_time = now < self.report.1 + Duration::from_secs(left_s.unwrap_or(0).into());
                let is_unknown = self.rig.unknown.contains(attack.id.region.as_str());
                let kept = std::mem::take(&mut attack.keeps);
                for route in [std::mem::take(&mut attack.leaves), kept.clone()].concat() {
                    let mut reported = self.report.0.iter().map(|last| &last.route);
                    let last = reported.find(|last| (last.target.prefix, last.measure.action) == route);
                    let is_listed = last.is_some_and(|last| last.attacks.contains(&attack.id));
                    let is_cause = last.is_some_and(|last| {
                        (&last.cause.region, last.cause.seq) == (&attack.id.region, attack.id.seq)
                    });
                    let was_kept = kept.contains(&route);
                    if self.is_bgp
                        && is_listed
                        && ((was_kept && has_time)
                            || ((was_kept || is_cause) && is_unknown && route.1 == Divert))
                    {
                        attack.keeps.push(route);
                    } else if last.is_none_or(|last| {
                        last.attacks.iter().any(|id| {
                            id.region == attack.id.region && victims.get(id) == Some(&attack.victim)
                        })
                    }) {
                        attack.leaves.push(route);
                    }
                }
            }
            attack.is_doubtful = true;
        }
    }

    /// An attack that was over before a release was never asks again for what that took.
    fn take_missed_releases(&mut self) {
        let past = &self.rig.past_orders;
        for attack in &mut self.attacks {
            for order in self.missed.iter().map(|missed| &past[missed.id as usize - 1]) {
                let end = order
                    .ended_by
                    .map(|id| past[id as usize - 1].given_ms)
                    .into_iter()
                    .chain(order.expires_ms)
                    .min();
                let takes = |&(prefix, _): &Route| match (order.kind, order.prefix) {
                    (OrderKind::Release, Some(net)) => {
                        order.id > attack.after_order
                            && (net.contains(&attack.victim) || net.contains(&prefix))
                    }
                    (kind, _) => kind == OrderKind::Pause,
                };
                if attack.ended_at.is_some() && attack.ended_at <= end {
                    attack.keeps.retain(|route| !takes(route));
                    attack.leaves.retain(|route| !takes(route));
                }
            }
        }
    }

    /// Brings what each attack keeps up to date.
    fn decide(&mut self) {
        for order in &self.rig.orders {
            self.arrivals.entry(order.id).or_insert(self.policies);
        }
        for place in 0..self.attacks.len() {
            let Attack { victim, hold_s, .. } = self.attacks[place];
            let beside =
                self.attacks.iter().filter(|own| own.victim == victim && own.hold_s.or(hold_s).is_none());
            let sum = beside.map(|own| own.bps).sum::<u64>();
            self.attacks[place].summed_bps = sum.max(self.attacks[place].summed_bps);

            let mut earned = self.unreleased(&self.attacks[place]);
            let Attack { id, ended_at, .. } = &self.attacks[place];
            let is_outlived = self.attacks[place + 1..]
                .iter()
                .any(|own| (&own.id.region, own.victim) == (&id.region, victim));
            let is_old = ended_at.is_some_and(|end| self.rig.now.wall.since(end).as_secs() >= HOLD_S.into());
            if is_outlived && is_old && !self.rig.unknown.contains(id.region.as_str()) {
                earned.retain(|own| own.1 != Blackhole);
            }
            let Attack { keeps, leaves, .. } = &self.attacks[place];
            let common = |&(earned, action): &Route| {
                let alike = keeps.iter().filter(move |kept| kept.1 == action);
                alike.filter_map(move |&(kept, _)| match earned.contains(&kept) {
                    true => Some((kept, action)),
                    false => (kept.contains(&earned) && action == Divert).then_some((earned, action)),
                })
            };
            let mut keeps: Vec<Route> =
                if hold_s.is_some() { earned.iter().flat_map(common).collect() } else { earned.clone() };
            keeps.retain(|&(prefix, action)| action == Divert || self.ordered(prefix) != Some(Divert));
            let leaves = leaves.iter().copied().filter(|&route| self.may_stay(route, &earned)).collect();
            let attack = &mut self.attacks[place];
            (attack.keeps, attack.leaves, attack.is_known) = (keeps, leaves, true);
        }
    }

    /// Whether the route is in force and `earned`, and undercuts no ordered blackhole.
    fn may_stay(&self, (prefix, action): Route, earned: &[Route]) -> bool {
        self.in_force.get(&prefix) == Some(&action)
            && earned.iter().any(|own| own.1 == action && own.0.contains(&prefix))
            && (action == Blackhole || self.narrowest_order(prefix) != Some(Blackhole))
    }

    fn check(&mut self) -> Result<(), String> {
        self.missed.clear();
        self.report = (self.rig.reported_routes(), self.rig.now.wall);
        self.decide();
        if !self.is_bgp && !self.rig.in_force_by_key.iter().eq(self.rig.in_force.keys()) {
            return Err(format!("a key was used twice: {:?}", self.rig.keys));
        }
        let got: BTreeMap<_, _> =
            self.rig.in_force.iter().map(|(target, (action, _))| (target.prefix, *action)).collect();
        let kept = Vec::from_iter(self.attacks.iter().flat_map(|attack| attack.keeps.clone()));
        let prefixes =
            kept.iter().map(|&(prefix, _)| prefix).chain(got.keys().chain(self.in_force.keys()).copied());
        for prefix in prefixes.chain(ORDERED.map(net)) {
            let is_covered = self.narrowest_order(prefix) == Some(Blackhole);
            let actions = kept
                .iter()
                .filter(|own| own.0 == prefix)
                .map(|own| if is_covered { Blackhole } else { own.1 });
            let left = self.attacks.iter().flat_map(|attack| &attack.leaves).find(|own| own.0 == prefix);
            let right = self.ordered(prefix).or(actions.max()).or(left.map(|own| own.1));
            let got = got.get(&prefix).copied();
            let is_excused = |action| {
                let mut doubtful = self.attacks.iter().filter(|attack| attack.is_doubtful);
                !self.only_ordered.contains(&(prefix, action))
                    && doubtful.any(|attack| self.may_stay((prefix, action), &self.unreleased(attack)))
            };
            if got != right && !(right.is_none() && got.is_some_and(is_excused)) {
                return Err(format!("{prefix} has {got:?}, and should have {right:?}"));
            }
        }
        let routes =
            got.iter().map(|(&prefix, &action)| (prefix, action)).filter(|route| !kept.contains(route));
        let is_so = |route: &Route| {
            self.in_force.get(&route.0) != Some(&route.1) || self.only_ordered.contains(route)
        };
        self.only_ordered = routes.filter(is_so).collect();
        self.in_force = got;
        Ok(())
    }
}

#[test]
fn the_plan_has_in_force_what_the_model_says() {
    sweep(2_000, play_seed);
}

pub fn sweep(usual_seeds: u64, play: fn(u64)) {
    let setting = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    let seeds = (setting("FIRST_SEED", 0)..).take(setting("SEEDS", usual_seeds) as usize);
    let failed = Vec::from_iter(seeds.filter(|&seed| std::panic::catch_unwind(|| play(seed)).is_err()));
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

#[test]
fn it_does_at_the_rare_seeds_that_have_found_faults() {
    [8_028, 12_411, 14_551, 21_190, 31_328, 102_412, 163_957, 239_830].into_iter().for_each(play_seed);
}

#[test]
fn a_start_holds_no_diversion_for_an_attack_that_a_pause_had_released() {
    play_seed(3_294);
}

fn start(seed: u64) -> (Model, StdRng) {
    let mut random = StdRng::seed_from_u64(seed);
    let (policies, is_bgp) = (*Policies::ALL.choose(&mut random).unwrap(), random.random());
    let mut rig = Rig::with(rules(&policies.text(is_bgp)));
    rig.list(&[(BANK, "bank"), ("10.0.0.0/16", "others")]);
    let model = Model {
        rig,
        policies,
        is_bgp,
        attacks: Vec::new(),
        orders: 0,
        in_force: BTreeMap::new(),
        only_ordered: Vec::new(),
        missed: Vec::new(),
        arrivals: BTreeMap::new(),
        report: Default::default(),
    };
    (model, random)
}

fn play_seed(seed: u64) {
    let (mut model, mut random) = start(seed);
    let Model { policies, is_bgp, .. } = model;
    let mut history = vec![format!("{policies:?}, BGP {is_bgp}")];
    for _ in 0..80 {
        // No two things happen in one tick, so their order is plain from their dates.
        model.rig.now.wall.0 += 100;
        model.rig.plan.set_time(model.rig.now);
        history.push(model.play(&mut random));
        if history.last().is_some_and(|step| step == "restart") {
            model.start();
        }
        if model.rig.is_up {
            model.rig.settle();
            model.check().unwrap_or_else(|why| panic!("seed {seed}: {why}, after\n{}", history.join("\n")));
        }
    }
    let Model { mut rig, .. } = model;
    rig.unknown.clear();
    rig.restart();
    rig.open.clone().keys().for_each(|id| rig.end(id));
    (0..30).for_each(|_| rig.leap(Duration::from_secs(1)));
    assert!(rig.in_force.is_empty() && rig.saved.routes.is_empty(), "seed {seed}");
    assert!(
        is_bgp || rig.in_force_by_key.is_empty(),
        "seed {seed}: {:?} is left, after\n{}",
        rig.in_force_by_key,
        history.join("\n")
    );
}

#[test]
fn no_crash_on_a_full_disk_leaves_a_route_behind() {
    [8_383, 21_972, 47_414, 85_668].into_iter().for_each(play_with_full_disks);
    sweep(2_000, play_with_full_disks);
}

/// The same histories, with a disk that fills, and with other rules at a start. Only their end is judged.
fn play_with_full_disks(seed: u64) {
    let (mut model, mut random) = start(seed);
    let mut history = vec![format!("{:?}, BGP {}", model.policies, model.is_bgp)];
    model.rig.stays_full = true;
    for step in 0..=80 {
        model.rig.now.wall.0 += 100;
        model.rig.plan.set_time(model.rig.now);
        let words = match if step < 80 { random.random_range(0..12) } else { 1 } {
            0 => {
                model.rig.is_disk_full ^= model.rig.is_up;
                format!("full: {}", model.rig.is_disk_full)
            }
            1 => {
                model.policies = *Policies::ALL.choose(&mut random).unwrap();
                model.rig.stays_full = step < 80;
                model.rig.restart_with(&model.policies.text(model.is_bgp));
                format!("restart with {:?}", model.policies)
            }
            _ => model.play(&mut random),
        };
        let rig = &mut model.rig;
        rig.is_up.then(|| rig.settle());
        history.push(words);
    }
    let Model { mut rig, is_bgp, .. } = model;
    rig.unknown.clear();
    rig.open.clone().keys().for_each(|id| rig.end(id));
    (0..30).for_each(|_| rig.leap(Duration::from_secs(1)));
    let left = rig.in_force_by_word.iter().filter(|(target, _)| !is_bgp || rig.in_force.contains_key(target));
    let left = Vec::from_iter(left.map(|(target, action)| (target.prefix, action)));
    assert!(left.is_empty(), "seed {seed}: {left:?} is left, after\n{}", history.join("\n"));
}
