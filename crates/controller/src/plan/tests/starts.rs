//! Starts from a state folder that is old or empty.

use std::time::Duration;

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::mitigation::DiversionState;
use floodwatch_model::mitigation::OrderKind::{Blackhole, Divert, Release};

use super::rig::{COMMAND, Rig, net};
use super::speakers::{SPEAKER, speaker};
use super::{A, B, C};
use crate::state::State;

#[test]
fn an_old_folder_brings_back_no_route_that_was_withdrawn() {
    for output in [COMMAND, SPEAKER] {
        let mut rig = Rig::new(output);
        let [held, open] = ["10.0.1.7", "10.0.2.7"].map(|victim| rig.begin(victim));
        rig.end(&held);
        rig.order(Blackhole, C);
        let old = rig.saved.clone();
        rig.end(&open);
        rig.order(Release, C);
        rig.wait(11);
        rig.has(&[]);

        (rig.saved, rig.told) = (old, Vec::new());
        rig.restart();
        rig.wait(30);
        assert_eq!(rig.count("divert") + rig.count("blackhole"), 0, "{:?}", rig.told);
    }
}

#[test]
fn an_old_folder_brings_back_no_held_route_that_a_short_release_had_taken() {
    let mut rig = Rig::new("[[policy]]\naction = 'blackhole'");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    let old = rig.saved.clone();
    rig.wait(1);
    rig.give(Release, A, Some(Duration::from_secs(1)));
    rig.wait(2);
    rig.saved = old;
    rig.restart();
    rig.wait(2);
    assert_eq!(rig.count("blackhole"), 1);
}

#[test]
fn what_an_old_or_empty_folder_does_not_know_lasts_its_hold_and_no_longer() {
    for (output, is_empty) in [(COMMAND, true), (COMMAND, false), (SPEAKER, true), (SPEAKER, false)] {
        let mut rig = Rig::new(output);
        let old = rig.saved.clone();
        let [held, _] = ["10.0.1.7", "10.0.2.7"].map(|victim| rig.begin(victim));
        rig.end(&held);
        rig.order(Blackhole, C);
        rig.is_up = false;
        rig.order(Release, C);

        rig.saved = if is_empty { State::default() } else { old };
        is_empty.then(|| rig.saved.note_loss());
        rig.restart();
        for _ in 0..9 {
            rig.has(&[A, B]);
            rig.wait(1);
        }
        rig.wait(2);
        rig.has(&[B]);
    }
}

/// The controller and its speaker both start again with nothing.
fn lose_both_folders(rig: &mut Rig) {
    rig.saved = State::default();
    rig.saved.note_loss();
    rig.speakers.clear();
    rig.restart();
}

#[test]
fn a_held_route_outlasts_the_loss_of_both_folders_also_late_in_a_stretched_hold() {
    for (floods, held_s) in [(1, 5), (2, 30)] {
        let mut rig = Rig::new(SPEAKER);
        for flood in 1..=floods {
            let attack = rig.begin("10.0.1.7");
            rig.end(&attack);
            rig.wait(if flood < floods { 11 } else { held_s });
        }
        lose_both_folders(&mut rig);
        rig.wait(4);
        rig.has(&[A]);
        rig.wait(7);
        rig.has(&[]);
    }
}

#[test]
fn the_route_of_an_attack_that_no_judge_sees_outlasts_the_loss_of_both_folders() {
    let mut rig = Rig::new(SPEAKER);
    let attack = rig.begin("10.0.1.7");
    rig.wait(1);
    let unseen = rig.open.get_mut(&attack).unwrap();
    (unseen.pps, unseen.bps) = (0, 0);
    rig.unknown.insert("r0");
    lose_both_folders(&mut rig);
    for _ in 0..50 {
        // The routers keep their routes until the speaker has a table.
        if !speaker(&mut rig).tables.is_empty() {
            rig.has(&[A]);
        }
        rig.wait_ms(100);
    }
    rig.has(&[A]);
    rig.end(&attack);
    rig.unknown.clear();
    rig.wait(12);
    rig.has(&[]);
}

#[test]
fn an_outdated_report_brings_back_no_route_that_was_released_or_ran_out() {
    for is_released in [true, false] {
        let mut rig = Rig::new(&format!("[[policy]]\naction = 'blackhole'\n{SPEAKER}"));
        let attack = rig.begin("10.0.1.7");
        rig.end(&attack);
        rig.wait(1);
        let outdated = rig.report.clone();
        is_released.then(|| rig.give(Release, A, Some(Duration::from_secs(1))));
        rig.wait(if is_released { 2 } else { 11 });
        rig.report = outdated;
        lose_both_folders(&mut rig);
        rig.wait(4);
        assert_eq!(rig.count("blackhole"), 1);
    }
}

#[test]
fn with_no_cluster_saved_diversions_are_sent_after_a_while_and_blackholes_never() {
    for output in [COMMAND, SPEAKER] {
        let mut rig = Rig::new(output);
        rig.begin("10.0.1.7");
        rig.order(Blackhole, B);
        rig.in_force.clear();
        rig.speakers.clear();
        rig.restart_without_cluster();
        rig.is_up = false;
        for (seconds, expected) in [(59, &[][..]), (2, &[A]), (600, &[A])] {
            rig.wait(seconds);
            rig.flush();
            rig.has(expected);
        }
    }
}

#[test]
fn with_no_cluster_a_start_takes_nothing_from_a_receiver() {
    for (output, is_empty) in [(COMMAND, false), (SPEAKER, false), (SPEAKER, true)] {
        let mut rig = Rig::new(output);
        rig.begin("10.0.1.7");
        rig.order(Blackhole, B);
        is_empty.then(|| rig.saved = State::default());
        rig.restart_without_cluster();
        rig.is_up = false;
        for _ in 0..20 {
            rig.wait(5);
            rig.flush();
            rig.has(&[A, "10.0.2.0/24 blackhole"]);
        }
    }
}

#[test]
fn sync_tells_a_receiver_to_drop_even_what_no_record_is_left_of() {
    let mut rig = Rig::new(&format!("[[policy]]\nunconfirmed = true\n{COMMAND}sync = true"));
    rig.unconfirmed.push(Unconfirmed { victim: net("10.0.1.7"), vantages: 1, bps: 1 });
    let [_, held] = ["10.0.2.7", "10.0.3.7"].map(|victim| rig.begin(victim));
    rig.end(&held);
    rig.has(&[A, B, C]);
    (rig.saved, rig.unconfirmed, rig.syncs) = Default::default();
    rig.saved.note_loss();
    rig.restart();
    let prefixes = [&rig.syncs[0].routes, &rig.syncs[0].may_keep]
        .map(|routes| Vec::from_iter(routes.iter().map(|route| route.target.prefix)));
    assert_eq!(prefixes, [[net(B)], [net(C)]]);
    assert!(Rig::new("").syncs.is_empty());
}

#[test]
fn an_order_that_ran_out_in_an_outage_stays_over_though_the_ledger_still_lists_it() {
    let mut rig = Rig::new("");
    rig.give(Blackhole, "10.0.1.0/24", Some(Duration::from_secs(5)));
    rig.wait(1);
    rig.is_up = false;
    rig.wait(10);
    rig.plan.on_statuses(&[], false);
    rig.flush();
    rig.plan.on_orders(&rig.orders, rig.now.wall);
    rig.flush();
    assert_eq!(rig.told, ["blackhole 10.0.1.0/24", "unblackhole 10.0.1.0/24"]);
}

#[test]
fn the_routes_of_an_output_that_left_with_the_folder_are_listed_until_it_is_back_or_given_up() {
    let elsewhere = "[output.out]\nkind = 'command'\nprogram = 'y'\n";
    let put_back = format!("{elsewhere}[output.old]\nkind = 'command'\nprogram = 'x'\nactions = []");
    for (rules, releases) in [(put_back, 1), (format!("give_up = ['out']\n{elsewhere}"), 0)] {
        let mut rig = Rig::new("");
        rig.begin("10.0.1.7");
        rig.saved = Default::default();
        for _ in 0..2 {
            rig.restart_with(elsewhere);
            assert_eq!(rig.reasons(DiversionState::Withdrawing), ["the address of its receiver is lost"]);
            assert!(rig.plan.trouble().is_some());
        }
        rig.reload(&rules);
        assert_eq!((rig.count("release"), rig.plan.trouble()), (releases, None));
        assert!(rig.reasons(DiversionState::Withdrawing).is_empty());
    }
}

#[test]
#[should_panic(expected = "its route is withdrawn")]
fn known_bug_an_output_that_leaves_with_the_folder_keeps_its_routes() {
    let mut rig = Rig::new("");
    rig.begin("10.0.1.7");
    rig.saved = Default::default();
    rig.restart_with("[output.out]\nkind = 'command'\nprogram = 'y'\n");
    rig.wait(60);
    assert_eq!(rig.count("release"), 1, "its route is withdrawn");
}

#[test]
fn no_withdrawal_overtakes_a_sync() {
    let mut rig = Rig::new(&format!("{COMMAND}sync = true"));
    rig.order(Blackhole, A);
    rig.hangs.push("sync");
    rig.wait(2);
    rig.order(Divert, A);
    rig.wait(2);
    assert_eq!((rig.hung.len(), rig.count("unblackhole")), (1, 0));
    rig.plan.on_outcome(&rig.hung[0], Ok(()));
    rig.settle();
    rig.has(&[A]);
}

#[test]
fn an_empty_folder_costs_an_output_no_verdict() {
    let mut rig = Rig::new("");
    rig.begin("10.0.1.7");
    rig.wait(1);
    (rig.is_up, rig.saved) = (false, State::default());
    (2..=4).for_each(|k| _ = rig.begin(&format!("10.0.{k}.7")));
    rig.restart();
    rig.wait(5);
    rig.told.retain(|line| line.starts_with("verdict"));
    assert_eq!(rig.told, [1, 2, 3, 4].map(|seq| format!("verdict r0 {seq}")));
}

#[test]
fn a_start_with_an_empty_folder_on_a_full_disk_mitigates_and_leaves_nothing_behind() {
    let mut rig = Rig::new("");
    (rig.is_disk_full, rig.stays_full) = (true, true);
    rig.restart_empty();
    rig.begin("10.0.1.7");
    rig.has(&[A]);
    rig.restart_with("allow = ['10.9.0.0/16']");
    rig.has(&[]);
}

#[test]
fn messages_may_tell_of_routes_soon_after_a_start_though_some_history_cannot_be_read() {
    let mut rig = Rig::new("");
    rig.begin("10.0.1.7");
    rig.restart_without_cluster();
    rig.read_orders();
    rig.list_open_attacks();
    rig.is_up = false;
    assert!(!rig.plan.lists_open_attacks());
    rig.wait(3);
    assert!(rig.plan.lists_open_attacks() && !rig.plan.is_current());
}
