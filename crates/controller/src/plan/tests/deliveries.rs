use std::time::Duration;

use floodwatch_model::verdict::Ruling;

use super::rig::{COMMAND, Rig};
use super::{A, B};
use crate::delivery::Failure;
use crate::event::News;

#[test]
fn a_failed_release_is_dropped_when_the_flood_returns() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.fails = vec!["release"];
    rig.wait(15);
    rig.begin("10.0.1.7");
    rig.fails.clear();
    rig.wait(15);
    assert_eq!((rig.count("divert"), rig.count("release")), (2, 0));
}

#[test]
fn a_flood_that_returns_while_its_release_is_on_the_way_is_diverted_again() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.hangs = vec!["release"];
    rig.wait(11);
    rig.begin("10.0.1.7");
    let release = rig.hung.remove(0);
    rig.obey(&release);
    rig.plan.on_outcome(&release, Ok(()));
    rig.settle();
    rig.has(&[A]);
}

#[test]
fn prefixes_that_fail_or_hang_starve_no_other() {
    let mut rig = Rig::new("");
    (rig.fails, rig.hangs) = (vec![" 10.8."], vec![" 10.9."]);
    for k in 0..10 {
        rig.begin(&format!("10.8.{k}.7"));
        rig.begin(&format!("10.9.{k}.7"));
    }
    rig.wait(10);
    for hung in std::mem::take(&mut rig.hung) {
        rig.plan.on_outcome(&hung, Err(Failure::default()));
    }
    rig.wait(10);
    let attack = rig.begin("10.0.1.7");
    rig.has(&[A]);
    rig.end(&attack);
    rig.wait(11);
    rig.has(&[]);
    assert_eq!(rig.count("verdict"), 22);
}

#[test]
fn a_verdict_that_the_output_rejects_holds_up_only_its_regions_later_reports() {
    let mut rig = Rig::new("");
    rig.fails = vec!["verdict r0 1"];
    rig.begin("10.0.1.7");
    rig.begin("10.0.2.7");
    rig.begin_with("r1", "10.0.2.7", |_| {});
    rig.wait(1);
    assert_eq!(rig.told, [&format!("divert {A}"), &format!("divert {B}"), "verdict r1 1"]);
    rig.fails.clear();
    rig.restart();
    assert_eq!(rig.told[5..], ["verdict r0 1", "verdict r0 2"]);
}

#[test]
fn an_output_that_is_down_is_tried_ten_times_a_second_and_one_that_asks_is_left_alone() {
    let mut rig = Rig::new("");
    rig.fails = vec![""];
    (0..50).for_each(|k| _ = rig.begin(&format!("10.1.{k}.7")));
    rig.wait(10);
    assert!(rig.tries <= 101, "{}", rig.tries);
    rig.hangs = vec![""];
    rig.wait_ms(100);
    let busy = Failure { retry_after: Some(Duration::from_secs(30)), ..Failure::default() };
    rig.plan.on_outcome(&rig.hung.remove(0), Err(busy));
    (rig.fails, rig.hangs) = Default::default();
    rig.begin("10.0.1.7");
    rig.wait(29);
    rig.has(&[]);
    rig.wait(1);
    assert_eq!(rig.in_force.len(), 51);
}

#[test]
fn a_slower_controllers_release_is_undone_within_as_long_as_it_was_late() {
    for late in [0, 3, 20, 500] {
        let mut rig = Rig::new("");
        rig.begin("10.0.1.7");
        rig.wait(late);
        rig.in_force.clear();
        rig.wait(late.clamp(1, 60));
        rig.has(&[A]);
    }
}

#[test]
fn alertmanager_gets_only_how_things_stand_and_a_clear_again_only_while_it_is_known() {
    let mut rig = Rig::new("[output.out]\nkind = 'alertmanager'\nurl = 'http://localhost'");
    rig.is_up = false;
    for _ in 0..100 {
        let attack = rig.begin("10.0.1.7");
        rig.end(&attack);
    }
    rig.restart();
    rig.wait(5);
    assert_eq!((&rig.told[..], rig.tries), (&["verdict r0 200".to_owned()][..], 4));
    rig.unknown.insert("r0");
    rig.wait(100);
    assert_eq!(rig.tries, 4);
    rig.begin("10.0.1.7");
    rig.wait(5);
    assert_eq!(rig.tries, 8);
}

#[test]
fn routes_that_a_crash_left_unsaved_are_withdrawn_although_a_reminder_is_always_due() {
    let mut rig = Rig::new("repeat_s = 10");
    (0..80).for_each(|k| _ = rig.begin(&format!("10.8.{k}.7")));
    rig.wait(1);
    rig.is_disk_full = true;
    let last_report = rig.report.clone();
    let unsaved = Vec::from_iter((0..10).map(|k| rig.begin(&format!("10.9.{k}.7"))));
    assert_eq!(rig.in_force.len(), 90);
    (rig.is_up, rig.report) = (false, last_report);
    unsaved.iter().for_each(|attack| rig.end(attack));
    // Each event takes 0.2 s, so a round of reminders takes longer than `repeat_s`.
    rig.hangs = vec![""];
    rig.restart();
    let mut reminders = 0;
    for _ in 0..300 {
        rig.wait_ms(200);
        for delivery in std::mem::take(&mut rig.hung) {
            reminders += usize::from(delivery.event.repeat);
            rig.obey(&delivery);
            rig.plan.on_outcome(&delivery, Ok(()));
        }
    }
    assert_eq!(rig.in_force.len(), 80);
    assert!(reminders > 80, "{reminders}");
}

#[test]
fn any_number_of_failing_routes_starve_no_verdict_and_no_reminder() {
    let mut rig = Rig::new("");
    rig.fails = vec![" 10.8."];
    (0..60).for_each(|k| _ = rig.begin(&format!("10.8.{k}.7")));
    rig.wait(30);
    rig.begin("10.0.1.7");
    rig.wait_ms(200);
    assert_eq!(rig.count("verdict"), 61);
    rig.in_force.clear();
    rig.wait(2);
    rig.has(&[A]);
}

#[test]
fn a_region_that_is_added_after_the_first_start_is_reported_whole() {
    let mut rig = Rig::new("");
    rig.is_up = false;
    let attack = rig.begin_with("r2", "10.0.1.7", |_| {});
    rig.end(&attack);
    rig.restart();
    assert_eq!(rig.told, ["verdict r2 1", "verdict r2 2"]);
}

#[test]
fn the_last_verdict_of_a_removed_region_is_reported() {
    for output in ["", "[output.out]\nkind = 'alertmanager'\nurl = 'http://localhost'"] {
        let mut rig = Rig::new(output);
        let attack = rig.begin("10.0.1.7");
        rig.unlisted.insert("r0");
        rig.wait(2);
        rig.is_up = false;
        rig.end(&attack);
        rig.is_up = true;
        rig.wait(3);
        assert_eq!(rig.told.last().unwrap(), "verdict r0 2");
    }
}

#[test]
fn after_an_outage_a_route_still_comes_before_its_verdict() {
    let mut rig = Rig::new("");
    rig.is_up = false;
    rig.begin("10.0.1.7");
    rig.plan.on_statuses(&rig.statuses(), false);
    rig.read_history();
    rig.flush();
    rig.list_open_attacks();
    rig.settle();
    assert_eq!(rig.told, [&format!("divert {A}"), "verdict r0 1"]);
}

#[test]
fn alertmanager_is_told_the_victims_of_the_regions_open_attacks() {
    let mut rig = Rig::new("[output.out]\nkind = 'alertmanager'\nurl = 'http://localhost'");
    rig.begin_with("r1", "10.0.3.7", |_| {});
    let attacks = ["10.0.1.7", "10.0.1.8", "10.0.2.7"].map(|victim| rig.begin(victim));
    rig.end(&attacks[1]);
    assert_eq!(rig.victims, ["10.0.1.7", "10.0.2.7"].map(super::rig::net));
}

#[test]
fn verdicts_that_were_owed_before_a_recovery_are_still_delivered() {
    let mut rig = Rig::new("");
    rig.fails = vec!["verdict"];
    (1..=4).for_each(|k| _ = rig.begin(&format!("10.0.{k}.7")));
    rig.restore(4);
    rig.fails.clear();
    rig.wait(3);
    assert_eq!(rig.count("verdict"), 4);
}

#[test]
fn a_restored_ledgers_verdicts_from_before_the_controller_met_it_are_delivered() {
    let mut rig = Rig::new("");
    (1..=3).for_each(|k| _ = rig.begin(&format!("10.0.{k}.7")));
    rig.wait(1);
    rig.is_up = false;
    let last = rig.ledger[2].clone();
    rig.ledger.truncate(1);
    (4..=7).for_each(|k| _ = rig.begin(&format!("10.0.{k}.7")));
    rig.is_up = true;
    rig.told.clear();
    rig.plan.on_statuses(&rig.statuses(), false);
    rig.plan.on_rewound(&last.region, last.epoch);
    rig.list_open_attacks();
    rig.wait(5);
    rig.told.retain(|line| line.starts_with("verdict"));
    assert_eq!(rig.told, [2, 3, 4, 5].map(|seq| format!("verdict r0 {seq}")));
}

#[test]
fn an_alert_ends_though_the_restored_ledger_has_no_verdict_of_its_region() {
    let mut rig = Rig::new("[output.out]\nkind = 'alertmanager'\nurl = 'http://localhost'");
    rig.begin("10.0.1.7");
    rig.open.clear();
    rig.restore(0);
    rig.hangs = vec!["verdict"];
    rig.wait(2);
    assert!(matches!(&rig.hung[0].event.news, News::Verdict(verdict) if verdict.status == Ruling::Clear));
}

#[test]
fn a_pause_that_one_receiver_asked_for_does_not_hold_up_the_next() {
    let mut rig = Rig::new("");
    rig.hangs = vec!["divert"];
    rig.begin("10.0.1.7");
    rig.hangs.clear();
    let busy = Failure { retry_after: Some(Duration::from_secs(300)), ..Failure::default() };
    rig.plan.on_outcome(&rig.hung.remove(0), Err(busy));
    rig.reload("give_up = ['out']\n[output.out]\nkind = 'command'\nprogram = 'y'");
    rig.wait(1);
    rig.has(&[A]);
}

#[test]
fn verdicts_that_every_server_has_lost_hold_up_no_later_one_and_no_hold() {
    for lost in [vec![2], vec![2, 3], vec![4], vec![2, 4]] {
        let mut rig = Rig::new("");
        let first = rig.begin("10.0.1.7");
        rig.is_up = false;
        rig.begin("10.0.2.7");
        rig.end(&first);
        rig.record(first.region.clone(), |_| {});
        rig.lost.clone_from(&lost);
        rig.restart();
        rig.wait(12);
        rig.has(&[B]);
        rig.record(first.region, |_| {});
        let expected = (1..=5).filter(|seq| !lost.contains(seq)).map(|seq| format!("verdict r0 {seq}"));
        assert!(rig.told.iter().filter(|line| line.starts_with("verdict")).cloned().eq(expected));
        assert!(rig.plan.missing().is_empty());
    }
}

#[test]
fn a_route_is_tried_again_while_verdicts_come_faster_than_the_output_takes_them() {
    let mut rig = Rig::new("");
    (rig.fails, rig.hangs) = (vec!["divert"], vec!["verdict"]);
    let region = rig.begin("10.0.1.7").region;
    rig.fails.clear();
    (0..20).for_each(|_| rig.record(region.clone(), |_| {}));
    for _ in 0..5 {
        rig.wait_ms(100);
        for verdict in std::mem::take(&mut rig.hung) {
            rig.plan.on_outcome(&verdict, Ok(()));
        }
        rig.settle();
    }
    rig.has(&[A]);
}

#[test]
fn a_clear_is_repeated_where_cached_flows_are_the_only_reason_for_unknown() {
    let mut rig = Rig::new("[output.out]\nkind = 'alertmanager'\nurl = 'http://localhost'");
    rig.unknown.insert("r0");
    rig.is_cached = true;
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.wait(5);
    assert_eq!((rig.count("verdict"), rig.tries), (2, 5));
}

#[test]
fn a_new_output_gets_nothing_of_a_region_that_was_removed_before() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.unlisted.insert("r0");
    rig.wait(20);
    rig.told.clear();
    rig.reload(&format!("{COMMAND}[output.new]\nkind = 'command'\nprogram = 'y'\nactions = []"));
    rig.wait(60);
    assert_eq!(rig.count("verdict"), 0);
}

#[test]
fn an_alertmanager_at_a_new_address_hears_of_an_open_alarm_within_a_second() {
    let mut rig = Rig::new("[output.out]\nkind = 'alertmanager'\nurl = 'http://localhost'");
    rig.begin("10.0.1.7");
    rig.wait(20);
    let tries = rig.tries;
    rig.reload("[output.out]\nkind = 'alertmanager'\nurl = 'http://elsewhere'");
    rig.wait(1);
    assert_eq!(rig.tries, tries + 1);
}

#[test]
fn routes_that_time_out_at_an_output_with_no_company_leave_verdicts_as_much_time() {
    let mut rig = Rig::new(&format!("{COMMAND}max_parallel = 1"));
    rig.hangs = vec!["divert"];
    let [first, _] = ["10.0.1.7", "10.0.2.7"].map(|victim| rig.begin(victim));
    (0..58).for_each(|_| rig.record(first.region.clone(), |_| {}));
    for _ in 0..3 {
        rig.wait(10);
        rig.plan.on_outcome(&rig.hung.remove(0), Err(Failure::default()));
        rig.settle();
    }
    assert_eq!(rig.count("verdict"), 60);
}
