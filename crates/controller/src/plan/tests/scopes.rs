//! A release or a dismissal takes the routes of the attacks that its giver saw, and of no other.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::attack::{Attack, AttackId, Unconfirmed, Vector};
use floodwatch_model::mitigation::Action;
use floodwatch_model::mitigation::OrderKind::{Confirm, Dismiss, Divert, Release};
use floodwatch_model::names::RegionName;
use floodwatch_model::remarks::Seen;
use floodwatch_model::verdict::Changed;
use ipnet::IpNet;
use rand::prelude::*;

use super::A;
use super::rig::{Rig, net};

const HOST: &str = "10.0.1.7";

impl Rig {
    /// The attack may have ended.
    fn dismiss(&mut self, attack: &Attack) {
        self.give(Dismiss, &attack.victim.unwrap().to_string(), None);
        for order in [self.orders.last_mut().unwrap(), self.past_orders.last_mut().unwrap()] {
            (order.attack, order.seen) = (Some(attack.id.clone()), Some(Seen::of(attack).into()));
        }
        self.wait_ms(100);
    }

    fn flood(&mut self, region: &str, victim: &str, vector: Vector) -> Attack {
        let id = self.begin_with(region, victim, |began| began.vectors = vec![vector]);
        self.open[&id].clone()
    }

    fn grow(&mut self, id: &AttackId, joining: Option<Vector>, percent: u64) {
        let attack = self.open.get_mut(id).unwrap();
        attack.vectors.extend(joining.filter(|vector| !attack.vectors.contains(vector)));
        (attack.peak_pps, attack.peak_bps) =
            (attack.peak_pps * percent / 100, attack.peak_bps * percent / 100);
        let changed: Changed = serde_json::from_value(serde_json::json!(attack)).unwrap();
        self.record(id.region.clone(), |verdict| verdict.changed.push(changed));
    }

    fn routes(&self) -> BTreeSet<IpNet> {
        self.in_force.keys().map(|target| target.prefix).collect()
    }
}

#[test]
fn a_dismissal_lapses_at_another_vector_or_above_three_times_the_peak() {
    for (joining, percent, routes) in
        [(None, 300, &[][..]), (None, 301, &[A]), (Some(Vector::Ntp), 100, &[A])]
    {
        let mut rig = Rig::new("");
        let attack = rig.flood("r0", HOST, Vector::Udp);
        rig.dismiss(&attack);
        rig.has(&[]);
        rig.grow(&attack.id, joining, percent);
        for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
            step(&mut rig);
            rig.has(routes);
        }
    }
}

#[test]
fn a_dismissal_leaves_manual_orders_and_is_taken_back_by_a_confirmation() {
    let mut rig = Rig::new("");
    rig.order(Divert, HOST);
    let attack = rig.flood("r0", HOST, Vector::Udp);
    rig.dismiss(&attack);
    rig.has(&["10.0.1.7/32"]);
    rig.order(Confirm, "r0-1-1");
    rig.has(&[A, "10.0.1.7/32"]);
    rig.dismiss(&attack);
    rig.has(&["10.0.1.7/32"]);
}

#[test]
fn no_route_returns_if_the_dismissal_leaves_the_list_before_the_end_is_read_or_while_the_controller_is_away()
{
    for is_away in [false, true] {
        let mut rig = Rig::new("");
        let attack = rig.flood("r0", HOST, Vector::Udp);
        rig.is_up = !is_away;
        rig.dismiss(&attack);
        rig.orders.clear();
        rig.wait(1);
        rig.end(&attack.id);
        rig.restart();
        rig.has(&[]);
        assert_eq!(rig.count("divert"), 1);
    }
}

#[test]
fn a_dismissed_attack_keeps_no_route_of_its_earlier_pulses_and_that_of_another_flood_only_for_the_longest_hold()
 {
    for (earlier, held) in [(Vector::Udp, &[][..]), (Vector::Ntp, &[A])] {
        let mut rig = Rig::new("hold_s = 10\nmax_hold_s = 20");
        let first = rig.flood("r0", HOST, earlier);
        rig.end(&first.id);
        let second = rig.flood("r0", HOST, Vector::Udp);
        rig.dismiss(&second);
        rig.wait(15);
        rig.has(held);
        rig.wait(6);
        rig.has(&[]);
    }
}

#[test]
fn a_dismissed_block_keeps_no_route_of_its_first_host_unless_that_is_another_flood_or_still_open() {
    for (vector, has_ended, routes) in
        [(Vector::Udp, true, &[][..]), (Vector::Ntp, true, &[A]), (Vector::Udp, false, &[A])]
    {
        let mut rig = Rig::new("hold_s = 600");
        let host = rig.flood("r0", HOST, vector);
        let block = rig.flood("r0", A, Vector::Udp);
        if has_ended {
            rig.end(&host.id);
        }
        rig.wait(1);
        rig.dismiss(&block);
        if !has_ended {
            rig.wait(1);
            rig.end(&host.id);
        }
        rig.has(routes);
    }
}

#[test]
fn a_dismissal_takes_the_route_of_its_unconfirmed_stage_and_of_no_other_unconfirmed_flood() {
    let scenes =
        [("r0", 1, false, &[][..]), ("r0", 4, false, &[A]), ("r0", 1, true, &[A]), ("r1", 1, false, &[A])];
    for (region, times, runs_on, routes) in scenes {
        let mut rig = Rig::new("hold_s = 600\n[[policy]]\nunconfirmed = true");
        let attack = rig.flood(region, HOST, Vector::Udp);
        rig.unconfirmed = vec![Unconfirmed { victim: net(HOST), vantages: 1, bps: times * attack.peak_bps }];
        rig.wait(1);
        rig.unconfirmed.retain(|_| runs_on);
        rig.wait(5);
        rig.dismiss(&attack);
        rig.has(routes);
    }
}

#[test]
fn a_release_of_0_8_0_still_takes_a_held_route_in_a_region_that_it_does_not_list() {
    let mut rig = Rig::new("");
    let id = rig.begin(HOST);
    rig.end(&id);
    rig.wait(1);
    rig.give_edited(Release, HOST, |order| order.up_to.clear());
    rig.has(&[]);
}

#[test]
fn a_released_unconfirmed_flood_is_a_new_one_only_after_an_absence_that_no_restart_explains() {
    for (absent_ms, routes) in [(1_500, &[][..]), (3_000, &[A])] {
        let mut rig = Rig::new("[[policy]]\nunconfirmed = true");
        let flood = Unconfirmed { victim: net(HOST), vantages: 1, bps: 1_000_000_000 };
        rig.unconfirmed = vec![flood.clone()];
        rig.wait(1);
        rig.order(Release, HOST);
        rig.unconfirmed.clear();
        rig.wait_ms(absent_ms);
        rig.unconfirmed = vec![flood];
        rig.wait(1);
        rig.has(routes);
    }
}

/// The ledger takes a vector back that turns out to be a nested attack's.
#[test]
fn a_dismissal_is_not_outgrown_by_a_vector_that_the_ledger_has_taken_back_until_that_returns() {
    let mut rig = Rig::new("");
    let attack = rig.flood("r0", HOST, Vector::Udp);
    rig.grow(&attack.id, Some(Vector::Ntp), 100);
    rig.open.insert(attack.id.clone(), attack.clone());
    rig.grow(&attack.id, None, 100);
    rig.restart();
    rig.dismiss(&attack);
    rig.has(&[]);
    rig.grow(&attack.id, Some(Vector::Ntp), 100);
    rig.has(&[A]);
}

#[test]
fn a_report_names_just_the_route_that_the_next_order_takes() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut rig = Rig::new("hold_s = 600\nmax_routes = 3");
        for block in 0..random.random_range(0..6) {
            let bps = 1 << random.random_range(20..40);
            let id = rig.begin_with("r0", &format!("10.0.{block}.7"), |began| began.bps = bps);
            if random.random_bool(0.3) {
                rig.end(&id);
            }
        }
        for block in 10..15 {
            let named = rig.report.1.next_displaced.iter().filter(|own| own.by == Action::Divert);
            let (named, before) = (BTreeSet::from_iter(named.map(|own| own.route.prefix)), rig.routes());
            rig.order(Divert, &format!("10.0.{block}.0/24"));
            assert_eq!(&before - &rig.routes(), named, "seed {seed}");
        }
    }
}

/// Two controllers see the same floods, and only one of them gets the orders. An order is drawn from what stood some steps
/// before, as one is that waits for a person or for a zone. Every hold outlasts the run.
#[test]
fn attacks_outside_an_orders_scope_have_the_routes_of_a_run_without_it() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut rigs = [(); 2].map(|()| Rig::new("hold_s = 600"));
        // Each attack as it last was, and the same with the newest verdicts after each step.
        let mut attacks = BTreeMap::<AttackId, Attack>::new();
        let mut views = Vec::<(Vec<Attack>, BTreeMap<RegionName, u64>)>::new();
        // The attacks that an order has ever covered, and what covers each open one now.
        let (mut touched, mut released, mut dismissed) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        for step in 0..40 {
            let region = *["r0", "r1"].choose(&mut random).unwrap();
            let victim = *[HOST, "10.0.1.8", "10.0.2.7", "10.0.3.7"].choose(&mut random).unwrap();
            let vector = *[Vector::Udp, Vector::Ntp, Vector::Syn].choose(&mut random).unwrap();
            let is_there = |it: &&Attack| it.region.as_str() == region && it.victim == Some(net(victim));
            let open = rigs[0].open.values().find(is_there).map(|attack| attack.id.clone());
            match (random.random_range(0..12), open, views.iter().rev().take(8).choose(&mut random)) {
                (0..5, None, _) => rigs.iter_mut().for_each(|rig| _ = rig.flood(region, victim, vector)),
                (0..3, Some(id), _) => rigs.iter_mut().for_each(|rig| rig.end(&id)),
                (3..7, Some(id), _) => {
                    let (joining, percent) =
                        (random.random_bool(0.3).then_some(vector), random.random_range(100..400));
                    rigs.iter_mut().for_each(|rig| rig.grow(&id, joining, percent));
                }
                (7, _, Some((seen, up_to))) => {
                    rigs[1].give_edited(Release, victim, |order| order.up_to = up_to.clone());
                    // A ledger lets no release end one that is about later attacks.
                    rigs[1].past_orders.iter_mut().for_each(|order| order.ended_by = None);
                    rigs[1].orders = rigs[1].past_orders.clone();
                    released.extend(
                        seen.iter().filter(|it| it.victim == Some(net(victim))).map(|it| it.id.clone()),
                    );
                }
                (8..10, _, Some((seen, _))) if !seen.is_empty() => {
                    let attack = seen.choose(&mut random).unwrap();
                    rigs[1].dismiss(attack);
                    dismissed.insert(attack.id.clone(), attack.clone());
                }
                (10, ..) => rigs.iter_mut().for_each(Rig::restart),
                _ => {}
            }
            rigs.iter_mut().for_each(|rig| rig.wait_ms(200));
            attacks.extend(rigs[0].open.clone());
            let heads = rigs[0].statuses().into_iter().map(|it| (it.region, it.seq.unwrap_or(0)));
            views.push((attacks.values().cloned().collect(), heads.collect()));

            let is_within = |attack: &Attack, seen: &Attack| {
                attack.vectors.iter().all(|it| seen.vectors.contains(it))
                    && attack.peak_bps <= 3 * seen.peak_bps
            };
            let is_covered = |attack: &Attack| {
                let is_pulse = |seen: &&Attack| {
                    (&seen.region, seen.victim) == (&attack.region, attack.victim)
                        && attack.id <= seen.id
                        && is_within(&attacks[&seen.id], seen)
                };
                released.contains(&attack.id)
                    || dismissed.values().filter(is_pulse).any(|it| is_within(attack, it))
            };
            touched.extend(attacks.values().filter(|it| is_covered(it)).map(|it| it.id.clone()));
            let route = |it: &Attack| IpNet::new(it.victim.unwrap().addr(), 24).unwrap().trunc();
            let is_owed = |it: &&Attack| match rigs[0].open.contains_key(&it.id) {
                true => !is_covered(it),
                false => !touched.contains(&it.id),
            };
            let owed = BTreeSet::from_iter(attacks.values().filter(is_owed).map(route));
            let allowed = BTreeSet::from_iter(attacks.values().filter(|it| !is_covered(it)).map(route));
            let [without, with] = rigs.each_ref().map(Rig::routes);
            assert!(owed.is_subset(&without) && with.is_subset(&without), "seed {seed}, step {step}");
            assert!(owed.is_subset(&with), "seed {seed}, step {step}: {owed:?} are owed, and {with:?} stand");
            assert!(with.is_subset(&allowed), "seed {seed}, step {step}: {with:?} stand, of {allowed:?}");
        }
    }
}
