//! Two controllers that send to one receiver, and do not know the same.

use std::time::Duration;

use floodwatch_model::mitigation::DiversionState::Withdrawing;
use floodwatch_model::mitigation::OrderKind::{Blackhole, Divert, Pause, Release};
use rand::prelude::*;

use super::rig::Rig;
use super::{A, B};
use crate::listing::Twin;

const HOST: &str = "10.0.1.7";

impl Rig {
    fn hear_of(&mut self, twin: &Self, is_up: bool, sees_more: bool) {
        let routes = Some(twin.reported_routes());
        self.plan.on_twins(&[Twin { name: "twin".into(), is_up, sees_more, routes, ..Twin::default() }]);
        self.settle();
    }
}

#[test]
fn a_controller_that_is_cut_off_repeats_its_diversions_but_no_blackhole_until_it_is_back() {
    for (kind, is_repeated) in [(Divert, true), (Blackhole, false)] {
        let mut rig = Rig::new("");
        rig.order(kind, HOST);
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
