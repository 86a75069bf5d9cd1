//! Two controllers that send to one receiver, and do not know the same.

use std::time::Duration;

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::mitigation::DiversionState::Withdrawing;
use floodwatch_model::mitigation::OrderKind::{Blackhole, Divert, Filter, Pause, Release};
use rand::prelude::*;

use super::rig::{Rig, net};
use super::{A, B, C};
use crate::listing::Twin;

const HOST: &str = "10.0.1.7";

impl Rig {
    fn hear_of(&mut self, twin: &Self, is_up: bool, sees_more: bool) {
        let routes = Some(twin.reported_routes());
        let receivers = twin.plan.receivers().into_values().collect();
        let twin = Twin { name: "twin".into(), is_up, sees_more, receivers, routes, ..Twin::default() };
        self.plan.on_twins(Some(&[twin]));
        self.settle();
    }
}

#[test]
fn a_controller_that_is_cut_off_repeats_no_blackhole_and_beside_a_twin_no_rule_until_it_is_back() {
    for (kind, has_twin, is_repeated) in
        [(Divert, true, true), (Blackhole, false, false), (Filter, true, false), (Filter, false, true)]
    {
        let [mut rig, twin] = [(); 2].map(|()| Rig::new(""));
        rig.give_edited(kind, HOST, |order| {
            order.rule = "discard gre".parse().ok().filter(|_| kind == Filter)
        });
        rig.hear_of(&twin, has_twin, false);
        rig.plan.on_twins(None);
        rig.wait(100);
        rig.is_up = false;
        rig.in_force.clear();
        for _ in 0..20 {
            rig.leap(Duration::from_secs(10));
            rig.flush();
        }
        assert_eq!(!rig.in_force.is_empty(), is_repeated);
        rig.is_up = true;
        rig.wait(61);
        assert_eq!(rig.in_force.len(), 1);
    }
}

/// Each hears of the other once a second, so both holds may end between two reads.
#[test]
fn two_zones_controllers_withdraw_a_route_only_once_neither_needs_it() {
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut rigs = [(); 2].map(|()| Rig::new("hold_s = 2"));
        let attacks = rigs.each_mut().map(|rig| rig.begin(HOST));
        let ends = [(); 2].map(|()| random.random_range(1..60));
        for step in 0..120 {
            for own in 0..2 {
                if step == ends[own] {
                    rigs[own].end(&attacks[own]);
                }
                let [rig, twin] = rigs.get_disjoint_mut([own, 1 - own]).unwrap();
                if step % 10 == 5 * own {
                    rig.hear_of(twin, true, true);
                }
                rig.wait_ms(100);
            }
            if step < ends[0].max(ends[1]) {
                rigs.iter().for_each(|rig| assert_eq!(rig.count("release"), 0, "seed {seed}, step {step}"));
            }
        }
        rigs.iter().for_each(|rig| rig.has(&[]));
    }
}

#[test]
fn no_withdrawal_waits_for_a_twin_that_is_down_or_sees_the_same_or_while_a_flood_needs_the_place() {
    for (is_up, sees_more, next, expected) in [
        (true, true, None, &[A][..]),
        (false, true, None, &[]),
        (true, false, None, &[]),
        (true, true, Some("10.0.2.7"), &[B]),
    ] {
        let [mut rig, mut twin] = [(); 2].map(|()| Rig::new("max_routes = 1"));
        let [id, _] = [&mut rig, &mut twin].map(|rig| rig.begin(HOST));
        rig.hear_of(&twin, is_up, sees_more);
        rig.end(&id);
        rig.wait(11);
        next.into_iter().for_each(|victim| _ = rig.begin(victim));
        rig.has(expected);
        let waits = rig.reasons(Withdrawing) == ["another controller still needs it at this receiver"];
        assert_eq!(waits, expected == [A]);
    }
}

#[test]
fn a_twin_that_stands_still_keeps_no_blackhole_past_its_hold_or_a_release() {
    for (is_held, is_released, stays) in [(false, false, true), (true, false, false), (false, true, false)] {
        let [mut rig, mut twin] = [(); 2].map(|()| Rig::new("[[policy]]\naction = 'blackhole'"));
        let [id, twins_id] = [&mut rig, &mut twin].map(|rig| rig.begin(HOST));
        assert_eq!(rig.in_force.len(), 1);
        if is_held {
            twin.end(&twins_id);
            twin.wait(1);
        }
        rig.hear_of(&twin, true, true);
        rig.end(&id);
        if is_released {
            rig.order(Release, HOST);
        }
        rig.wait(15);
        rig.hear_of(&twin, true, true);
        assert_eq!(rig.in_force.len(), usize::from(stays), "{is_held} {is_released}");
    }
}

#[test]
fn a_new_flood_takes_the_place_of_just_one_route_that_a_twin_needs() {
    let [mut rig, mut twin] = [(); 2].map(|()| Rig::new("max_routes = 2"));
    let attacks = [HOST, "10.0.2.7"].map(|victim| (rig.begin(victim), twin.begin(victim)).0);
    rig.hear_of(&twin, true, true);
    attacks.iter().for_each(|id| rig.end(id));
    rig.wait(11);
    rig.begin("10.0.3.7");
    rig.hear_of(&twin, true, true);
    rig.has(&[B, C]);
}

#[test]
fn each_release_withdraws_what_a_twin_that_is_down_has_left_inside_its_prefix() {
    let [mut rig, mut twin] = [(); 2].map(|()| Rig::new(""));
    _ = [HOST, "10.0.2.7"].map(|victim| twin.begin(victim));
    for (order, withdrawn) in [
        (None, [0, 0]),
        (Some((Release, A)), [1, 0]),
        (Some((Release, A)), [2, 0]),
        (Some((Pause, "")), [3, 1]),
    ] {
        let keys = rig.keys.len();
        order.into_iter().for_each(|(kind, about)| rig.order(kind, about));
        (0..3).for_each(|_| rig.hear_of(&twin, false, false));
        assert_eq!([A, B].map(|route| rig.count(&format!("release {route}"))), withdrawn);
        assert_eq!(rig.keys.len() > keys, order.is_some(), "a receiver may skip a key that it knows");
    }
}

#[test]
#[should_panic = "two keys"]
fn known_bug_a_twin_that_starts_during_an_unconfirmed_flood_gives_its_diversion_another_key() {
    let [first, second] = [0, 5].map(|starts_after_s| {
        let mut rig = Rig::new("[[policy]]\nunconfirmed = true");
        rig.wait(starts_after_s);
        rig.unconfirmed = vec![Unconfirmed { victim: net(HOST), vantages: 1, bps: 1_000_000_000 }];
        rig.wait(1);
        rig.has(&[A]);
        rig.keys
    });
    assert!(first == second, "two keys");
}

#[test]
#[should_panic = "it is back"]
fn known_bug_a_twin_that_is_cut_off_brings_a_released_diversion_back() {
    let [mut cut_off, mut other] = [(); 2].map(|()| Rig::new(""));
    _ = [&mut cut_off, &mut other].map(|rig| rig.begin(HOST));
    cut_off.hear_of(&other, true, false);
    cut_off.is_up = false;
    other.order(Release, A);
    cut_off.in_force.clone_from(&other.in_force);
    cut_off.leap(Duration::from_secs(60));
    cut_off.flush();
    assert!(cut_off.in_force.is_empty(), "it is back");
}
