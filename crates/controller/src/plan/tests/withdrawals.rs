//! No route is left behind, and none goes before its time.

use std::time::Duration;

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::mitigation::Action;
use floodwatch_model::mitigation::DiversionState::Sending;
use floodwatch_model::mitigation::OrderKind::{Blackhole, Confirm, Divert, Pause, Release};
use floodwatch_model::time::UnixMs;

use super::rig::{COMMAND, Rig, net, rules};
use super::{A, B};
use crate::plan::Plan;
use crate::state::MOST_PAST;

const SECONDS_5: Option<Duration> = Some(Duration::from_secs(5));
const ELSEWHERE: &str = "[output.out]\nkind = 'command'\nprogram = 'y'";

#[test]
fn a_hold_runs_where_cached_flows_are_the_only_reason_for_unknown() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.unknown.insert("r0");
    rig.wait(20);
    rig.has(&[A]);
    rig.is_cached = true;
    rig.wait(11);
    rig.has(&[]);
}

#[test]
fn an_attack_has_one_key_whenever_the_controller_started() {
    let keys = [true, false].map(|is_up| {
        let mut rig = Rig::new("");
        rig.is_up = is_up;
        rig.begin_with("r0", "10.0.1.7", |began| began.began_ms.0 -= 400);
        rig.wait(1);
        rig.begin("10.0.2.7");
        rig.restart();
        rig.keys
    });
    assert_eq!(keys[0], keys[1]);
}

#[test]
fn each_withdrawal_of_one_attacks_route_has_its_own_key() {
    let mut rig = Rig::new("max_routes = 1");
    let attack = rig.begin("10.0.1.7");
    for (kind, about) in [(Pause, ""), (Divert, B), (Pause, ""), (Divert, B)] {
        rig.give(kind, about, SECONDS_5);
        rig.wait(1);
        assert!(rig.in_force_by_key.iter().all(|own| own.prefix != net(A)));
        rig.wait(5);
        rig.has(&[A]);
    }
    rig.end(&attack);
    rig.wait(11);
    assert!(rig.in_force_by_key.is_empty());
}

#[test]
fn a_timed_order_ends_with_no_cluster_whatever_this_machines_clock_says() {
    for is_restarted in [false, true] {
        let mut rig = Rig::new("");
        rig.begin("10.0.2.7");
        rig.give(Blackhole, "10.0.1.7", SECONDS_5);
        rig.give(Divert, B, SECONDS_5);
        let mut now = rig.now;
        now.wall.0 += 3_600_000;
        rig.plan.set_time(now);
        rig.plan.on_orders(&rig.orders, rig.now.wall);
        rig.flush();
        if is_restarted {
            rig.plan = Plan::new(now, "test".into(), rules(""), rig.saved.clone());
        }
        for (second, expected) in [(4, &["10.0.1.7/32 blackhole", B][..]), (7, &[B])] {
            rig.plan.set_time(now + Duration::from_secs(second));
            rig.plan.on_statuses(&[], false);
            rig.flush();
            rig.has(expected);
        }
    }
}

#[test]
fn an_order_that_has_run_out_does_not_return_with_an_old_list_or_a_later_expiry() {
    for (lateness, extension) in [(3, 0), (0, 3)] {
        let mut rig = Rig::new("");
        rig.give(Blackhole, "10.0.1.7", SECONDS_5);
        let mut list = rig.orders.clone();
        list[0].expires_ms = list[0].expires_ms.map(|time| time + Duration::from_secs(extension));
        rig.wait(7);
        for _ in 0..2 {
            rig.plan.on_orders(&list, rig.now.wall - Duration::from_secs(lateness));
            rig.flush();
        }
        assert_eq!(rig.told, ["blackhole 10.0.1.7/32", "unblackhole 10.0.1.7/32"]);
    }
}

#[test]
fn an_order_returns_that_only_this_machines_wrong_clock_had_ended() {
    let mut rig = Rig::new("");
    rig.give(Blackhole, "10.0.1.7", SECONDS_5);
    rig.settle();
    let mut now = rig.now;
    now.wall.0 += 60_000;
    rig.plan = Plan::new(now, "test".into(), rules(""), rig.saved.clone());
    rig.list_open_attacks();
    rig.settle();
    rig.has(&["10.0.1.7/32 blackhole"]);
}

#[test]
fn an_order_that_only_a_removed_zone_had_ended_stays_over_though_the_folder_is_lost() {
    let mut rig = Rig::new("");
    rig.give(Blackhole, "10.0.1.7", None);
    rig.give(Divert, B, None);
    for order in &mut rig.orders {
        order.zones.insert("eu".parse().unwrap(), order.id);
    }
    rig.orders[0].ended_by = Some(3);
    rig.settle();
    rig.orders[0].ended_by = None;
    for _ in 0..2 {
        rig.restart_empty();
        rig.has(&[B]);
    }
    assert_eq!(rig.count("blackhole"), 0);
}

#[test]
fn a_refused_order_ends_nothing_and_only_a_diversion_resumes() {
    let mut rig = Rig::new(&format!("{COMMAND}actions = ['divert']"));
    rig.order(Divert, A);
    rig.order(Blackhole, A);
    assert_eq!((rig.count("divert"), rig.count("release")), (1, 0));
    for (first, then, expected) in [(Divert, Blackhole, &[A][..]), (Blackhole, Divert, &[])] {
        let mut rig = Rig::new("");
        rig.order(first, A);
        rig.give(then, A, SECONDS_5);
        rig.wait(6);
        rig.has(expected);
    }
}

#[test]
fn a_piece_of_an_order_is_released_for_good() {
    let mut rig = Rig::new("never = ['10.0.1.0/26']");
    rig.order(Divert, A);
    rig.give(Release, "10.0.1.128/25", SECONDS_5);
    rig.wait(6);
    rig.has(&["10.0.1.64/26"]);
}

#[test]
fn a_release_covers_an_unconfirmed_flood_that_may_be_older() {
    let mut rig = Rig::new("[[policy]]\nunconfirmed = true");
    let flood = |victim| Unconfirmed { victim: net(victim), vantages: 1, bps: 1 };
    (rig.is_up, rig.unconfirmed) = (false, vec![flood("10.0.1.7")]);
    rig.order(Release, "10.0.0.0/16");
    rig.restart();
    rig.wait(1);
    rig.unconfirmed.push(flood("10.0.2.7"));
    rig.wait(1);
    rig.has(&[B]);
}

#[test]
fn what_was_announced_on_a_full_disk_and_released_meanwhile_goes_at_the_next_start() {
    let mut rig = Rig::new("");
    rig.is_disk_full = true;
    rig.begin("10.0.1.7");
    rig.is_up = false;
    rig.order(Release, "10.0.1.7");
    rig.restart();
    rig.has(&[]);
}

#[test]
fn an_unconfirmed_flood_is_diverted_only_once_that_is_saved() {
    let mut rig = Rig::new("[[policy]]\nunconfirmed = true");
    rig.is_disk_full = true;
    rig.unconfirmed = vec![Unconfirmed { victim: net("10.0.1.7"), vantages: 1, bps: 1 }];
    rig.wait(1);
    rig.begin("10.0.2.7");
    rig.has(&[B]);
    assert_eq!(rig.reasons(Sending), ["it is not saved yet"]);
    rig.restart();
    rig.has(&[A, B]);
}

#[test]
fn rules_that_are_not_saved_put_nothing_in_force() {
    let mut rig = Rig::new("");
    rig.is_disk_full = true;
    rig.reload("[[policy]]\naction = 'blackhole'");
    rig.begin("10.0.1.7");
    rig.order(Divert, B);
    rig.has(&[]);
    rig.is_disk_full = false;
    rig.wait(1);
    rig.has(&["10.0.1.7/32 blackhole", B]);
}

#[test]
fn what_a_full_disk_lost_is_withdrawn_though_the_rules_have_changed_since() {
    for (has_ended, is_reloaded) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new("[[policy]]\naction = 'blackhole'");
        rig.is_disk_full = true;
        let attack = rig.begin("10.0.1.7");
        rig.order(Divert, B);
        rig.has(&["10.0.1.7/32 blackhole", B]);
        rig.is_up = false;
        has_ended.then(|| rig.end(&attack));
        is_reloaded.then(|| rig.restart());
        let new = "allow = ['10.0.1.0/24']";
        if is_reloaded {
            rig.reload(new)
        } else {
            rig.restart_with(new)
        }
        rig.wait(1);
        rig.has(if has_ended { &[] } else { &[A] });
    }
}

#[test]
fn a_saved_order_that_got_its_place_on_a_full_disk_is_withdrawn_after_a_crash() {
    let mut rig = Rig::new("max_routes = 1");
    rig.give(Divert, A, SECONDS_5);
    rig.wait(1);
    rig.give(Divert, B, SECONDS_5);
    rig.wait(1);
    rig.is_disk_full = true;
    rig.wait_ms(3_500);
    rig.has(&[B]);
    rig.is_up = false;
    rig.wait(5);
    rig.restart();
    rig.wait(1);
    rig.has(&[]);
}

#[test]
fn a_blackhole_that_replaced_a_diversion_on_a_full_disk_is_withdrawn_in_its_own_words() {
    let mut rig = Rig::new("[[policy]]\n[[policy]]\naction = 'blackhole'\nconfirm = true");
    let attack = rig.begin(A);
    rig.is_disk_full = true;
    rig.order(Confirm, &attack.to_string());
    rig.is_up = false;
    rig.end(&attack);
    rig.restart();
    rig.wait(12);
    assert_eq!((rig.count("blackhole"), rig.count("unblackhole")), (1, 1));
}

#[test]
fn an_output_that_leads_elsewhere_is_drained_at_its_former_receiver_unless_that_is_given_up() {
    for (is_restarted, is_given_up) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut rig = Rig::new("");
        rig.begin("10.0.1.7");
        rig.hangs = vec![A];
        let new = format!("give_up = {:?}\n{ELSEWHERE}", Vec::from_iter(is_given_up.then_some("out")));
        if is_restarted {
            rig.restart_with(&new)
        } else {
            rig.reload(&new)
        }
        rig.hung.sort_by_key(|delivery| delivery.output.clone());
        let sent = Vec::from_iter(rig.hung.iter().map(|own| (own.output == "out", own.event.news.name())));
        assert_eq!(sent, [(true, "divert"), (false, "release")][..if is_given_up { 1 } else { 2 }]);

        // Both may be names of one receiver.
        rig.hangs.clear();
        for delivery in std::mem::take(&mut rig.hung) {
            rig.obey(&delivery);
            rig.plan.on_outcome(&delivery, Ok(()));
        }
        rig.settle();
        rig.has(&[A]);
        assert_eq!((rig.plan.outputs().len(), rig.saved.routes.len()), (1, 1));
    }
}

#[test]
fn an_output_that_is_renamed_keeps_its_held_routes_and_its_place_in_the_history() {
    for is_restarted in [false, true] {
        let mut rig = Rig::new("");
        let attack = rig.begin("10.0.1.7");
        rig.fails = vec!["verdict"];
        rig.end(&attack);
        rig.record(attack.region, |_| {});
        rig.fails.clear();
        let new = format!("# Once [output.out]\n{}", COMMAND.replace(".out", ".new"));
        if is_restarted {
            rig.restart_with(&new)
        } else {
            rig.reload(&new)
        }
        rig.wait(9);
        assert_eq!((rig.count("release"), rig.count("verdict")), (0, 3));
        rig.wait(2);
        rig.has(&[]);
    }
}

#[test]
fn only_a_route_that_was_refused_every_time_needs_no_withdrawal() {
    for was_ever_in_doubt in [false, true] {
        let mut rig = Rig::new("");
        (rig.fails, rig.refuses) = (vec![A], !was_ever_in_doubt);
        let attack = rig.begin("10.0.1.7");
        rig.refuses = true;
        rig.wait(5);
        rig.end(&attack);
        rig.wait(11);
        assert_eq!(rig.saved.routes.is_empty(), !was_ever_in_doubt);
    }
}

#[test]
fn an_output_is_drained_though_a_policy_needs_it() {
    let bgp = "[output.out]\nkind = 'exabgp'\nsocket = 's'\nnext_hop_v4 = '192.0.2.66'\n";
    for output in [COMMAND, bgp] {
        let mut rig = Rig::new(&format!("[[policy]]\n{output}"));
        rig.begin("10.0.1.7");
        rig.reload(&format!("[[policy]]\n{output}actions = []"));
        rig.has(&[]);
    }
}

#[test]
fn a_release_of_one_host_leaves_a_carpets_route_to_its_next_attack() {
    let mut rig = Rig::new("[[policy]]\nconfirm = true");
    let first = rig.begin(A);
    rig.order(Confirm, &first.to_string());
    rig.order(Release, "10.0.1.7");
    rig.end(&first);
    rig.begin(A);
    rig.has(&[A]);
}

#[test]
fn an_attack_that_is_recorded_after_a_release_gets_its_hold() {
    let mut rig = Rig::new("");
    rig.order(Release, A);
    let attack = rig.begin_with("r0", "10.0.1.7", |began| began.began_ms.0 -= 5_000);
    rig.end(&attack);
    rig.wait(9);
    rig.has(&[A]);
}

#[test]
fn a_flood_that_fell_in_an_outage_starts_the_hold_again() {
    for victim in ["10.0.1.7", "10.0.1.8"] {
        let mut rig = Rig::new("");
        let first = rig.begin("10.0.1.7");
        rig.end(&first);
        rig.wait(8);
        rig.come_and_go(victim);
        rig.come_and_go("10.0.2.7");
        rig.wait(9);
        rig.has(&[A]);
        rig.wait(2);
        rig.has(&[]);
    }
}

#[test]
fn a_withdrawal_from_before_a_crash_waits_out_the_hold_of_a_flood_that_was_missed() {
    let mut rig = Rig::new("");
    let first = rig.begin("10.0.1.7");
    rig.fails = vec!["release"];
    rig.end(&first);
    rig.wait(12);
    rig.is_up = false;
    let missed = rig.begin("10.0.1.7");
    rig.end(&missed);
    rig.fails.clear();
    rig.restart_without_cluster();
    rig.plan.set_time(rig.now + Duration::from_secs(30));
    rig.flush();
    rig.restart();
    rig.wait(9);
    assert_eq!(rig.count("release"), 0);
    rig.wait(2);
    rig.has(&[]);
}

#[test]
fn a_confirmation_from_before_a_restore_takes_back_no_later_release() {
    let mut rig = Rig::new("[[policy]]\nconfirm = true");
    let attack = rig.begin("10.0.1.7");
    rig.given = 50;
    rig.order(Confirm, &attack.to_string());
    (rig.given, rig.orders) = (0, Vec::new());
    rig.plan.on_rewound(&attack.region, rig.now.wall.epoch());
    rig.order(Release, A);
    rig.has(&[]);
}

#[test]
fn a_confirmation_that_came_through_a_hub_takes_back_no_later_release_in_the_zone() {
    for restarts in [false, true] {
        let mut rig = Rig::new("[[policy]]\nconfirm = true");
        let attack = rig.begin("10.0.1.7");
        rig.given = 1 << 45;
        rig.order(Confirm, &attack.to_string());
        rig.end(&attack);
        (rig.given, rig.orders, rig.past_orders) = (1, Vec::new(), Vec::new());
        if restarts {
            rig.restart();
        }
        rig.has(&[A]);
        rig.order(Release, A);
        rig.has(&[]);
    }
}

#[test]
fn a_held_diversion_is_back_when_an_ordered_blackhole_ends() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.give(Blackhole, A, SECONDS_5);
    rig.wait(1);
    rig.restart();
    rig.wait(5);
    rig.has(&[A]);
    rig.wait(5);
    rig.has(&[]);
}

#[test]
fn an_attack_that_a_backup_has_as_open_is_given_time_to_end() {
    let mut rig = Rig::new("");
    rig.is_up = false;
    let [old, _] = ["10.0.1.7", "10.0.2.7"].map(|victim| rig.begin(victim));
    rig.open.values_mut().for_each(|attack| (attack.pps, attack.bps) = (0, 0));
    rig.is_up = true;
    rig.restore(2);
    rig.wait(2);
    rig.end(&old);
    rig.wait(2);
    rig.has(&[B]);
}

#[test]
fn a_route_lists_its_open_attacks_and_none_of_a_ledger_that_is_gone() {
    let mut rig = Rig::new("");
    let long = rig.begin("10.0.1.7");
    for _ in 0..40 {
        let short = rig.begin("10.0.1.8");
        rig.end(&short);
    }
    assert!(rig.plan.diversions()[0].attacks.contains(&long));
    rig.end(&long);
    rig.restore(0);
    rig.restart();
    assert_eq!(rig.plan.diversions()[0].attacks, []);
}

#[test]
fn new_rules_narrow_a_held_diversion_and_put_nothing_else_in_force() {
    for is_restarted in [false, true] {
        let mut rig = Rig::new("allow = ['10.0.1.0/24']");
        for victim in ["10.0.1.7", "10.0.2.7"] {
            let attack = rig.begin(victim);
            rig.end(&attack);
        }
        let narrower = "never = ['10.0.1.200/32']";
        if is_restarted {
            rig.restart_with(narrower)
        } else {
            rig.reload(narrower)
        }
        rig.wait(9);
        rig.has(&["10.0.1.0/25"]);
        rig.wait(2);
        rig.has(&[]);
    }
}

#[test]
fn after_a_restore_the_orders_are_counted_afresh() {
    let mut rig = Rig::new("");
    rig.given = 50;
    rig.order(Divert, A);
    rig.orders.clear();
    rig.restore(0);
    assert_eq!(rig.saved.last_order, Some(0));
}

#[test]
fn the_end_of_an_order_does_not_use_up_the_key_of_a_released_attack() {
    let mut rig = Rig::new("");
    rig.give(Divert, A, SECONDS_5);
    rig.wait(1);
    let attack = rig.begin("10.0.1.7");
    rig.give(Release, "10.0.1.7", SECONDS_5);
    rig.wait(6);
    rig.end(&attack);
    rig.wait(11);
    assert_eq!((rig.count("release"), rig.in_force_by_key.len()), (2, 0));
}

#[test]
fn whatever_damage_takes_from_the_state_a_route_lasts_its_hold_and_no_longer() {
    for lost in 1..8 {
        let mut rig = Rig::new("");
        let attack = rig.begin("10.0.1.7");
        rig.end(&attack);
        rig.order(Divert, B);
        rig.is_up = false;
        (lost & 1 > 0).then(|| rig.saved.routes.clear());
        (lost & 2 > 0).then(|| rig.saved.victims.clear());
        (lost & 4 > 0).then(|| rig.saved.marks.clear());
        rig.saved.note_loss();
        rig.restart();
        rig.wait(8);
        rig.has(&[A, B]);
        rig.wait(4);
        rig.has(&[B]);
    }
}

#[test]
fn after_a_restore_no_withdrawn_route_names_an_id_that_may_be_used_again() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.wait(30);
    rig.restore(0);
    for _ in 0..2 {
        assert!(rig.plan.diversions().iter().map(|own| own.attacks.len()).eq([0]));
        rig.restart();
    }
}

const BGP: &str = "[output.out]\nkind = 'exabgp'\nsocket = 's'\nnext_hop_v4 = '192.0.2.1'\nblackhole.next_hop_v4 = '192.0.2.2'";

#[test]
fn an_action_that_bgp_replaces_is_listed_as_withdrawn_with_its_own_times() {
    let mut rig = Rig::new(BGP);
    let start = rig.now.wall;
    rig.begin("10.0.1.7");
    rig.wait(1);
    rig.give(Blackhole, A, SECONDS_5);
    rig.settle();
    rig.wait(6);
    let second = |time: Option<UnixMs>| time.map(|time| time.since(start).as_secs());
    let rows = rig
        .plan
        .diversions()
        .into_iter()
        .map(|own| (own.action, second(own.since_ms), second(own.withdrawn_ms)));
    let expected = [
        (Action::Divert, Some(6), None),
        (Action::Divert, Some(0), Some(1)),
        (Action::Blackhole, Some(1), Some(6)),
    ];
    assert_eq!(Vec::from_iter(rows), expected);
}

#[test]
fn an_ordered_blackhole_also_takes_the_diversions_inside_it_until_it_ends() {
    for (output, has_ended) in [(BGP, false), (BGP, true), (COMMAND, false), (COMMAND, true)] {
        let mut rig = Rig::new(output);
        let attack = rig.begin("10.0.1.7");
        has_ended.then(|| rig.end(&attack));
        rig.give(Blackhole, "10.0.0.0/23", SECONDS_5);
        rig.wait(1);
        rig.restart();
        rig.has(&["10.0.0.0/23 blackhole", "10.0.1.0/24 blackhole"]);
        rig.wait(5);
        rig.has(&[A]);
    }
}

#[test]
fn an_attack_that_comes_and_goes_beneath_an_ordered_blackhole_has_its_hold() {
    let mut rig = Rig::new("");
    rig.give(Blackhole, "10.0.0.0/23", SECONDS_5);
    rig.wait(1);
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.wait(5);
    rig.has(&[A]);
    rig.wait(6);
    rig.has(&[]);
}

#[test]
fn a_route_whose_claim_was_lost_to_damage_stays_while_the_cluster_is_out_of_reach() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.saved.victims.clear();
    rig.saved.note_loss();
    rig.restart_without_cluster();
    rig.is_up = false;
    rig.wait(60);
    rig.plan.on_statuses(&[], false);
    rig.flush();
    rig.has(&[A]);
    rig.end(&attack);
    rig.list_open_attacks();
    rig.is_up = true;
    rig.wait(9);
    rig.has(&[A]);
    rig.wait(3);
    rig.has(&[]);
}

#[test]
fn a_diversion_that_was_refused_and_has_run_out_ends_no_blackhole_under_later_rules() {
    let mut rig = Rig::new(&format!("{COMMAND}actions = ['blackhole']"));
    rig.order(Blackhole, A);
    rig.give(Divert, A, SECONDS_5);
    rig.wait(7);
    rig.reload("");
    rig.restart();
    rig.has(&["10.0.1.0/24 blackhole"]);
}

#[test]
fn a_wide_blackhole_takes_no_more_places_at_another_peer_and_none_from_an_attack() {
    for (neighbor, expected) in [("192.0.2.30", 2), ("192.0.2.20", 3)] {
        let mut rig = Rig::new(&format!(
            "[[policy]]\n[[policy]]\nprefixes = ['10.9.0.0/16']\naction = 'blackhole'
            [output.core]\nkind = 'exabgp'\nsocket = 's'\nneighbor = '192.0.2.20'\nnext_hop_v4 = '192.0.2.1'
            [output.out]\nkind = 'exabgp'\nsocket = 's'\nneighbor = '{neighbor}'\nmax_routes = 3
            blackhole.next_hop_v4 = '192.0.2.2'"
        ));
        ["10.9.0.7", "10.0.1.7", "10.0.2.7", "10.0.3.7"].into_iter().for_each(|victim| _ = rig.begin(victim));
        rig.order(Blackhole, "10.0.0.0/22");
        let placed = Vec::from_iter(rig.saved.routes.keys().filter(|(output, _)| output == "out"));
        assert_eq!(placed.len(), expected);
        assert!(placed.iter().any(|(_, target)| target.prefix == net("10.9.0.7")));
    }
}

#[test]
fn no_start_after_damage_changes_a_route_until_the_ledger_has_been_read() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.order(Blackhole, B);
    (rig.saved.victims, rig.saved.orders, rig.saved.marks) = Default::default();
    rig.saved.note_loss();
    for _ in 0..3 {
        let facts = std::mem::take(&mut rig.saved).into_facts();
        facts.into_iter().for_each(|fact| rig.saved.apply(fact));
        rig.restart_without_cluster();
        rig.is_up = false;
        rig.wait(5);
        rig.flush();
        rig.has(&[A, "10.0.2.0/24 blackhole"]);
    }
    rig.end(&attack);
    rig.orders.clear();
    rig.restart();
    rig.wait(9);
    rig.has(&[A]);
    rig.wait(3);
    rig.has(&[]);
    assert!(!rig.saved.is_incomplete);
}

#[test]
fn after_damage_a_route_that_the_rules_forbid_goes_without_the_cluster() {
    for forbidding in ["allow = []", "never = ['10.0.1.1/32']", &format!("{COMMAND}actions = []")] {
        let mut rig = Rig::new("");
        rig.begin("10.0.1.7");
        rig.saved.victims.clear();
        rig.saved.note_loss();
        rig.next_rules = Some(rules(forbidding));
        rig.restart_without_cluster();
        rig.is_up = false;
        rig.wait(5);
        rig.flush();
        rig.has(&[]);
    }
}

#[test]
fn after_damage_a_route_that_was_being_withdrawn_is_not_sent_again() {
    let mut rig = Rig::new("");
    rig.order(Blackhole, A);
    rig.hangs = vec!["unblackhole"];
    rig.order(Release, A);
    rig.saved.note_loss();
    rig.restart_without_cluster();
    rig.is_up = false;
    rig.wait(5);
    rig.flush();
    assert_eq!(rig.count("blackhole"), 1);
}

#[test]
fn a_diversion_that_was_missed_ends_a_blackhole_that_a_refused_one_had_left() {
    let mut rig = Rig::new(&format!("{COMMAND}actions = ['blackhole']"));
    rig.order(Blackhole, A);
    rig.give(Divert, A, SECONDS_5);
    rig.wait(7);
    rig.reload("");
    rig.is_up = false;
    rig.give(Divert, A, SECONDS_5);
    rig.wait(7);
    rig.restart();
    rig.has(&[]);
}

#[test]
fn an_unsaved_route_is_withdrawn_though_its_output_is_replaced_after_a_crash() {
    let mut rig = Rig::new("");
    rig.is_disk_full = true;
    rig.begin("10.0.1.7");
    rig.has(&[A]);
    rig.restart_with(&format!("{ELSEWHERE}\nactions = []"));
    rig.has(&[]);
}

#[test]
fn a_wide_blackhole_is_repeated_on_a_diversion_that_another_command_has_inside_it() {
    let other = "[output.other]\nkind = 'command'\nprogram = 'y'\nactions = ['divert']";
    let mut rig = Rig::new(&format!("{COMMAND}actions = ['blackhole']\n{other}"));
    rig.begin("10.0.1.7");
    rig.order(Blackhole, "10.0.0.0/23");
    rig.has(&["10.0.0.0/23 blackhole", "10.0.1.0/24 blackhole"]);
}

#[test]
fn a_restart_withdraws_no_diversion_that_lies_beneath_a_blackhole_at_the_same_peer() {
    let mut rig = Rig::new(
        "[output.core]\nkind = 'exabgp'\nsocket = 's'\nneighbor = '192.0.2.20'\nnext_hop_v4 = '192.0.2.1'
        [output.out]\nkind = 'exabgp'\nsocket = 's'\nneighbor = '192.0.2.20'\nblackhole.next_hop_v4 = '192.0.2.2'",
    );
    rig.order(Divert, A);
    rig.order(Blackhole, A);
    rig.wait(1);
    rig.told.clear();
    rig.restart();
    rig.wait(5);
    assert!(rig.told.iter().all(|line| line.starts_with("blackhole")), "{:?}", rig.told);
}

#[test]
fn an_unconfirmed_flood_ends_with_its_region() {
    let mut rig = Rig::new("[[policy]]\nunconfirmed = true");
    rig.unconfirmed.push(Unconfirmed { victim: net("10.0.1.7"), vantages: 1, bps: 1 });
    rig.wait(1);
    rig.unlisted.insert("r0");
    rig.wait(20);
    rig.has(&[A]);
    (0..3_600).for_each(|_| rig.leap(Duration::from_secs(1)));
    rig.has(&[]);
}

#[test]
fn damage_to_both_state_files_strands_no_route_of_an_unconfirmed_flood() {
    let mut rig = Rig::new("[[policy]]\nunconfirmed = true");
    rig.unconfirmed.push(Unconfirmed { victim: net("10.0.1.7"), vantages: 1, bps: 1 });
    let flood = serde_json::json!([{"victim": "10.0.1.7/32", "region": "r0", "began_ms": rig.now.wall,
        "entrances": [1], "peak_reported_pps": 1, "peak_reported_bps": 1}]);
    rig.past_unconfirmed = serde_json::from_value(flood).unwrap();
    rig.wait(1);
    (rig.saved, rig.unconfirmed) = Default::default();
    rig.saved.note_loss();
    rig.restart();
    rig.wait(9);
    rig.has(&[A]);
    rig.wait(2);
    rig.has(&[]);
}

#[test]
fn losing_both_the_state_and_the_rules_strands_nothing_at_a_command() {
    let mut rig = Rig::new("[[policy]]\n[[policy]]\naction = 'flowspec'\nbroad = true\nrate_bps = 1e6");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    assert_eq!(rig.in_force.len(), 2);
    rig.saved = Default::default();
    rig.saved.note_loss();
    rig.restart_with("allow = ['10.1.0.0/16']");
    rig.has(&[]);
}

#[test]
fn an_order_that_reaches_its_zone_late_undoes_no_later_one() {
    for late in [Release, Divert] {
        let mut rig = Rig::new("");
        rig.order(Blackhole, A);
        rig.give(late, A, None);
        rig.orders = rig.past_orders.clone();
        (rig.orders[0].ended_by, rig.orders[1].arrived_after) = (None, vec![1]);
        rig.wait(1);
        assert_eq!(["blackhole", "unblackhole", "divert"].map(|event| rig.count(event)), [1, 0, 0]);
    }
}

#[test]
fn a_confirmation_at_the_hubs_outlasts_the_removal_of_another_zone() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.order(Release, A);
    rig.orders[0].zones.insert("us".parse().unwrap(), 1);
    rig.order(Confirm, &attack.to_string());
    rig.plan.on_rewound(&"elsewhere".parse().unwrap(), rig.now.wall.epoch());
    rig.wait(2);
    assert_eq!([rig.count("divert"), rig.count("release")], [2, 1]);
}

#[test]
fn a_pause_that_any_zone_has_ended_holds_nothing_back() {
    let mut rig = Rig::new("");
    rig.order(Pause, "");
    rig.orders[0].ended_by = Some(2);
    rig.wait(1);
    rig.begin("10.0.1.7");
    rig.wait(1);
    rig.has(&[A]);
}

#[test]
fn withdrawals_that_no_server_has_heard_outlast_a_restart_however_many_follow() {
    let (mut rig, count) = (Rig::new(&format!("{COMMAND}\nmax_routes = 5000")), MOST_PAST + 100);
    (rig.checks_invariants, rig.is_unheard) = (false, true);
    (0..count).for_each(|k| _ = rig.begin(&format!("10.{}.{}.7", k / 250, k % 250)));
    rig.order(Pause, "");
    rig.restart();
    let remembered = |rig: &Rig| (rig.plan.effects.listing.past().count(), rig.saved.past.len());
    assert_eq!(remembered(&rig), (count, count));
    rig.is_unheard = false;
    rig.wait(1);
    assert_eq!(remembered(&rig), (MOST_PAST, MOST_PAST));
}
