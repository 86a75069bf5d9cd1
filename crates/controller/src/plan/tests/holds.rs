use std::time::Duration;

use floodwatch_model::mitigation::OrderKind;

use super::rig::Rig;
use super::speakers::{SPEAKER, speaker};
use super::{A, B, C};

#[test]
fn pulses_inside_the_hold_do_not_flap_the_route() {
    let mut rig = Rig::new("");
    for _ in 0..5 {
        let attack = rig.begin("10.0.1.7");
        rig.end(&attack);
        rig.wait(9);
    }
    assert_eq!((rig.count("divert"), rig.count("release")), (1, 0));
    rig.wait(1);
    rig.has(&[]);
}

#[test]
fn a_route_stays_while_any_victim_in_it_is_flooded_in_any_region() {
    let mut rig = Rig::new("");
    let attacks = [rig.begin("10.0.1.7"), rig.begin("10.0.1.8"), rig.begin_with("r1", "10.0.1.7", |_| {})];
    rig.begin("10.0.2.7");
    for attack in attacks {
        rig.has(&[A, B]);
        rig.end(&attack);
        rig.wait(11);
    }
    rig.has(&[B]);
}

#[test]
fn time_in_which_a_region_is_unknown_or_unlisted_does_not_count() {
    for is_listed in [true, false] {
        let mut rig = Rig::new("");
        let toggle = |rig: &mut Rig| {
            let set = if is_listed { &mut rig.unknown } else { &mut rig.unlisted };
            _ = set.remove("r0") || set.insert("r0");
        };
        toggle(&mut rig);
        let attack = rig.begin("10.0.1.7");
        rig.wait(60);
        rig.end(&attack);
        rig.wait(600);
        toggle(&mut rig);
        rig.wait(9);
        rig.has(&[A]);
        rig.wait(2);
        rig.has(&[]);
    }
}

#[test]
fn a_region_that_the_cluster_has_dropped_leaves_no_route() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.unlisted.insert("r0");
    rig.wait(3_611);
    rig.has(&[]);
}

#[test]
fn nothing_is_released_while_the_plan_is_behind() {
    let mut rig = Rig::new("hold_s = 0");
    let attack = rig.begin("10.0.1.7");
    rig.open.remove(&attack);
    rig.list_open_attacks();
    rig.plan.on_statuses(&rig.statuses(), false);
    assert_eq!(rig.plan.poll().deliveries, []);
    rig.settle();
    rig.has(&[]);
}

#[test]
fn restarts_neither_prevent_a_release_nor_hasten_it() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    for second in 1..=13 {
        rig.wait(1);
        rig.restart();
        assert!(second >= 10 || rig.count("release") == 0);
    }
    rig.has(&[]);
}

#[test]
fn a_flood_that_its_route_hides_is_let_through_ever_more_seldom() {
    let mut rig = Rig::new("hold_s = 3");
    let (start, mut releases) = (rig.now.mono, Vec::new());
    while releases.len() < 4 {
        let attack = rig.begin("10.0.1.7");
        rig.wait(2);
        rig.end(&attack);
        rig.restart();
        while !rig.in_force.is_empty() {
            rig.wait_ms(100);
        }
        releases.push(rig.now.mono.since(start).as_secs());
    }
    assert_eq!(releases, [5, 19, 69, 263]);
    rig.wait(11);
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.wait(4);
    rig.has(&[]);
}

#[test]
fn a_flood_that_came_and_went_is_reported_and_released_but_not_diverted() {
    let mut rig = Rig::new("");
    rig.is_up = false;
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.begin("10.0.2.7");
    rig.restart();
    rig.wait(11);
    let verdicts = (1..=3).map(|seq| format!("verdict r0 {seq}"));
    let expected: Vec<_> =
        [format!("divert {B}")].into_iter().chain(verdicts).chain([format!("release {A}")]).collect();
    assert_eq!(rig.told, expected);
}

#[test]
fn all_that_was_diverted_on_a_full_disk_is_released_after_a_crash() {
    let mut rig = Rig::new("[[policy]]\n[[policy]]\nprefixes = ['10.0.2.0/24']\nconfirm = true");
    let earlier = rig.begin("10.0.2.7");
    rig.is_disk_full = true;
    let later = rig.begin("10.0.1.7");
    rig.order(OrderKind::Confirm, &earlier.to_string());
    rig.order(OrderKind::Divert, C);
    rig.has(&[A, B, C]);
    rig.is_up = false;
    [earlier, later].iter().for_each(|attack| rig.end(attack));
    rig.orders.clear();
    rig.restart();
    rig.wait(9);
    rig.has(&[A, B]);
    rig.wait(2);
    rig.has(&[]);
    assert!(rig.saved.routes.is_empty());
}

#[test]
fn an_attack_that_was_recorded_late_is_diverted_only_if_it_goes_on() {
    let mut rig = Rig::new("");
    rig.lateness = Duration::from_secs(60);
    let over = rig.begin("10.0.1.7");
    rig.begin("10.0.2.7");
    rig.lateness = Duration::ZERO;
    rig.wait(2);
    rig.end(&over);
    rig.has(&[]);
    rig.wait(1);
    rig.has(&[B]);
    rig.wait(20);
    assert_eq!(rig.count("divert"), 1);
    rig.begin("10.0.1.7");
    rig.has(&[A, B]);
}

#[test]
fn an_attack_that_a_replay_brings_late_is_diverted_only_if_it_goes_on() {
    let mut rig = Rig::new("");
    rig.is_up = false;
    let over = rig.begin("10.0.1.7");
    rig.begin("10.0.2.7");
    rig.wait(8);
    rig.is_up = true;
    rig.plan.on_open_attacks(rig.open.values(), |_| Duration::from_secs(8), |_| false);
    rig.wait(2);
    rig.end(&over);
    rig.wait(1);
    assert_eq!(rig.told, [&format!("divert {B}"), "verdict r0 1", "verdict r0 2", "verdict r0 3"]);
}

#[test]
fn a_late_attack_within_a_hold_keeps_the_route() {
    let mut rig = Rig::new("");
    let first = rig.begin("10.0.1.7");
    rig.end(&first);
    rig.wait(9);
    rig.lateness = Duration::from_secs(5);
    rig.begin("10.0.1.7");
    rig.wait(5);
    rig.has(&[A]);
    assert_eq!(rig.count("release"), 0);
}

#[test]
fn a_withdrawal_from_before_a_crash_spares_a_victim_that_is_under_attack_again() {
    let mut rig = Rig::new("");
    let first = rig.begin("10.0.1.7");
    rig.fails = vec!["release"];
    rig.end(&first);
    rig.wait(12);
    rig.is_up = false;
    rig.begin("10.0.1.7");
    rig.fails.clear();
    rig.restart();
    rig.has(&[A]);
    assert_eq!(rig.count("release"), 0);
}

#[test]
fn rules_that_would_widen_a_held_route_leave_it_for_the_rest_of_its_hold() {
    for is_reloaded in [true, false] {
        let mut rig = Rig::new("never = ['10.0.1.0/28']");
        let attack = rig.begin("10.0.1.200");
        rig.end(&attack);
        rig.wait(5);
        rig.plan.set_rules(super::rig::rules(""));
        if is_reloaded {
            rig.settle();
        }
        rig.restart();
        rig.wait(3);
        rig.has(&["10.0.1.128/25"]);
        rig.wait(3);
        rig.has(&[]);
    }
}

#[test]
fn a_held_rule_takes_its_new_rate_for_the_rest_of_its_hold() {
    let bgp = "[output.out]\nkind = 'exabgp'\nsocket = 's'\nflowspec = {}";
    for output in ["", bgp] {
        let text = |bps| {
            let output = output.replace("flowspec", "actions = ['flowspec']\nflowspec");
            format!("[[policy]]\naction = 'flowspec'\nbroad = true\nrate_bps = {bps}\n{output}")
        };
        let [mut rig, expected] = ["1e6", "2e6"].map(|bps| {
            let mut rig = Rig::new(&text(bps));
            let attack = rig.begin("10.0.1.7");
            rig.end(&attack);
            rig
        });
        rig.wait(5);
        rig.reload(&text("2e6"));
        rig.wait(3);
        assert!(!rig.in_force.is_empty() && rig.in_force == expected.in_force, "{:?}", rig.in_force);
        rig.wait(3);
        rig.has(&[]);
    }
}

#[test]
fn a_hold_takes_over_no_timed_order_for_a_route_that_it_had_lost() {
    use OrderKind::{Divert, Pause, Release};
    let lost_before = [(Pause, "", 1), (Divert, A, 3)];
    let lost_beneath = [(Divert, A, 5), (Release, "10.0.1.7", 1)];
    for (orders, is_restarted) in
        [lost_before, lost_beneath].into_iter().flat_map(|own| [(own, false), (own, true)])
    {
        let mut rig = Rig::new("");
        let attack = rig.begin("10.0.1.7");
        rig.end(&attack);
        for (kind, about, seconds) in orders {
            rig.give(kind, about, Some(Duration::from_secs(seconds)));
            rig.wait(2);
        }
        is_restarted.then(|| rig.restart());
        rig.has(&[A]);
        rig.wait(2);
        rig.has(&[]);
    }
}

#[test]
fn new_rules_judge_a_larger_attack_that_smaller_ones_have_followed() {
    let mut rig = Rig::new("");
    for bps in [9, 1, 1] {
        let attack = rig.begin_with("r0", "10.0.1.7", |began| began.bps = bps);
        rig.end(&attack);
    }
    rig.reload("[[policy]]\nfrom_bps = 5");
    rig.has(&[A]);
}

#[test]
fn the_last_clear_of_a_server_that_is_cut_off_ends_no_hold() {
    let mut rig = Rig::new("");
    let first = rig.begin("10.0.1.7");
    rig.end(&first);
    rig.wait_ms(9_500);
    let stale = rig.statuses();
    rig.is_up = false;
    rig.begin("10.0.1.7");
    for _ in 0..9 {
        rig.wait_ms(100);
        rig.plan.on_statuses(&stale, true);
        rig.plan.on_proof(rig.plan.unproven(), &rig.statuses());
        rig.flush();
    }
    rig.is_up = true;
    rig.plan.on_verdict(rig.ledger.last().unwrap().clone(), Duration::from_millis(900));
    rig.wait(20);
    assert_eq!((rig.count("divert"), rig.count("release")), (1, 0));
}

#[test]
#[should_panic(expected = "the flood is let through")]
fn limit_a_flood_that_its_route_hides_is_let_through_when_its_hold_ends() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    // It goes on, but is no longer sampled.
    rig.end(&attack);
    rig.wait(11);
    assert!(!rig.in_force.is_empty(), "the flood is let through");
}

#[test]
#[should_panic(expected = "its route goes after the alarm")]
fn limit_a_release_crosses_an_alarm_that_begins_just_after_the_hold() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.hangs = vec!["release"];
    rig.wait_ms(10_100);
    rig.begin("10.0.1.7");
    std::mem::take(&mut rig.hung).iter().for_each(|release| rig.obey(release));
    assert!(!rig.in_force.is_empty(), "its route goes after the alarm");
}

#[test]
fn a_hold_stands_still_while_only_another_attack_makes_its_region_known() {
    let mut rig = Rig::new("");
    let attacks = [rig.begin("10.0.1.7"), rig.begin("10.0.2.7")];
    rig.end(&attacks[0]);
    rig.is_partly_watched = true;
    rig.wait(30);
    rig.has(&[A, B]);
    rig.is_partly_watched = false;
    rig.wait(11);
    rig.has(&[B]);
}

#[test]
fn a_hold_that_has_stood_still_outlasts_a_restart_with_the_speaker() {
    for is_outage_over in [false, true] {
        let mut rig = Rig::new(SPEAKER);
        let attack = rig.begin("10.0.1.7");
        rig.end(&attack);
        rig.unknown.insert("r0");
        rig.wait(30);
        rig.unknown.retain(|_| !is_outage_over);
        speaker(&mut rig).crash();
        if is_outage_over {
            rig.restart()
        } else {
            rig.restart_empty()
        }
        rig.wait(8);
        rig.has(&[A]);
    }
}

#[test]
fn a_new_output_gets_the_routes_that_are_held() {
    for change in [Rig::reload, Rig::restart_with] {
        let mut rig = Rig::new("");
        let attack = rig.begin("10.0.1.7");
        rig.end(&attack);
        change(&mut rig, &SPEAKER.replace(".out", ".new"));
        assert_eq!(speaker(&mut rig).most_routes, 1);
    }
}

#[test]
fn small_attacks_keep_a_blackhole_no_longer_than_the_longest_hold() {
    for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
        let mut rig = Rig::new("max_hold_s = 30\n[[policy]]\n[[policy]]\naction = 'blackhole'\nfrom_bps = 9");
        // Each round takes 8 s. The second large attack earns it anew, and the last look is 31 s after its end.
        for (bps, is_blackholed) in [(9, true), (1, true), (9, true), (1, true), (1, true), (1, false)] {
            let attack = rig.begin_with("r0", "10.0.1.7", |began| began.bps = bps);
            rig.wait(1);
            rig.end(&attack);
            step(&mut rig);
            rig.wait(7);
            rig.has(&[A, "10.0.1.7/32 blackhole"][..=is_blackholed.into()]);
        }
    }
}
