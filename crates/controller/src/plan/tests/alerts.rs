//! The victims' alerts.

use std::collections::BTreeSet;
use std::time::Duration;

use super::rig::{Rig, net};
use crate::event::{Alert, AlertKey, AlertScope};

const PAGER: &str = "[output.out]\nkind = 'alertmanager'\nurl = 'http://localhost'\ncritical_bps = 100";

fn firing(rig: &Rig) -> Vec<(AlertScope, bool)> {
    let alerts = rig.alerts.last().unwrap().iter().filter(|alert| alert.attacks > 0);
    alerts.map(|alert| (alert.key.scope.clone(), alert.key.is_critical)).collect()
}

fn ever_fired(rig: &Rig) -> BTreeSet<AlertKey> {
    rig.alerts.iter().flatten().map(|alert| alert.key.clone()).collect()
}

fn of(victim: &str) -> AlertScope {
    AlertScope::Victim { victim: net(victim), customer: None }
}

#[test]
fn each_victim_has_an_alert_whose_severity_rises_with_its_size_and_which_ends_with_it() {
    let mut rig = Rig::new(PAGER);
    let small = rig.begin_with("r0", "10.0.1.7", |began| began.bps = 1);
    let large = rig.begin_with("r0", "10.0.2.7", |began| began.bps = 100);
    assert_eq!(firing(&rig), [(of("10.0.1.7"), false), (of("10.0.2.7"), true)]);
    rig.end(&large);
    assert!(
        rig.alerts
            .last()
            .unwrap()
            .iter()
            .any(|alert| alert.key.scope == of("10.0.2.7") && alert.attacks == 0)
    );
    rig.open.get_mut(&small).unwrap().reported_bps = 100;
    rig.read_growth();
    rig.wait(2);
    assert_eq!(firing(&rig), [(of("10.0.1.7"), false), (of("10.0.1.7"), true)]);
    let is_resolved = |alert: &&Alert| alert.key.scope == of("10.0.1.7") && alert.attacks == 0;
    assert_eq!(rig.alerts.iter().flatten().filter(is_resolved).count(), 0);
    rig.end(&small);
    assert_eq!(rig.alerts.last().unwrap().iter().filter(is_resolved).count(), 2);
}

#[test]
fn a_restart_renews_the_very_alerts_that_were_firing() {
    let mut rig = Rig::new(PAGER);
    let growing = rig.begin_with("r0", "10.9.1.7", |began| began.bps = 1);
    (0..25).rev().for_each(|k| _ = rig.begin_with("r0", &format!("10.1.0.{k}"), |began| began.bps = 1));
    rig.open.get_mut(&growing).unwrap().reported_bps = 100;
    rig.read_growth();
    rig.wait(2);
    let before = firing(&rig);
    assert!(before.contains(&(of("10.9.1.7"), false)) && before.contains(&(of("10.9.1.7"), true)));
    rig.alerts.clear();
    rig.restart();
    rig.wait(40);
    assert_eq!((firing(&rig), ever_fired(&rig).len()), (before.clone(), before.len()));
    rig.end(&growing);
    assert_eq!(rig.alerts.last().unwrap().iter().filter(|alert| alert.attacks == 0).count(), 2);
}

#[test]
fn a_group_is_not_resolved_when_its_only_attack_comes_to_stand_out() {
    let mut rig = Rig::new(PAGER);
    (0..20).for_each(|k| _ = rig.begin_with("r0", &format!("10.1.0.{k}"), |began| began.bps = 1));
    let growing = rig.begin_with("r0", "10.0.1.7", |began| began.bps = 1);
    rig.open.get_mut(&growing).unwrap().reported_bps = 300;
    rig.read_growth();
    rig.wait(2);
    assert!(firing(&rig).contains(&(of("10.0.1.7"), true)));
    assert!(rig.alerts.iter().flatten().all(|alert| alert.attacks > 0));
}

#[test]
fn an_alert_is_renewed_well_within_its_lifetime_whatever_repeat_s_says() {
    let mut rig = Rig::new(&format!("repeat_s = 3600\n{PAGER}"));
    rig.begin("10.0.1.7");
    rig.wait(300);
    let before = (rig.alerts.len(), rig.tries);
    rig.wait(120);
    assert_eq!((rig.alerts.len(), rig.tries), (before.0 + 4, before.1 + 4));
}

#[test]
fn an_attack_that_ended_while_the_controller_was_down_has_its_alert_ended() {
    let mut rig = Rig::new(PAGER);
    let attack = rig.begin("10.0.1.7");
    rig.is_up = false;
    rig.end(&attack);
    rig.alerts.clear();
    rig.restart();
    assert!(rig.alerts.iter().flatten().map(|alert| alert.attacks).eq([0]));
}

#[test]
fn a_campaign_that_keeps_moving_makes_few_alerts_and_a_large_flood_in_it_still_pages() {
    let mut rig = Rig::new(PAGER);
    rig.checks_invariants = false;
    let mut open = std::collections::VecDeque::new();
    for k in 0..1_000 {
        let (victim, customer) = (format!("10.1.{}.{}", k / 250, k % 250), format!("c{}", k / 3));
        open.push_back(
            rig.begin_with("r0", &victim, |began| (began.bps, began.customer) = (1, Some(customer.into()))),
        );
        if open.len() > 200 {
            rig.end(&open.pop_front().unwrap());
        }
    }
    rig.wait(1);
    assert_eq!(rig.alerts.last().unwrap().iter().map(|alert| alert.attacks).sum::<usize>(), 200);
    assert_eq!(ever_fired(&rig).len(), 20 + 20 + 1);
    rig.begin_with("r0", "10.0.1.7", |began| began.bps = 100);
    assert_eq!(ever_fired(&rig).len(), 20 + 20 + 2);
}

#[test]
fn a_flood_that_hops_from_host_to_host_for_an_hour_is_grouped_until_it_stops() {
    let mut rig = Rig::new(PAGER);
    rig.checks_invariants = false;
    for k in 0..240 {
        let attack = rig.begin_with("r0", &format!("10.1.0.{k}"), |began| began.bps = 1);
        rig.leap(Duration::from_secs(15));
        rig.end(&attack);
    }
    assert_eq!(ever_fired(&rig).len(), 20 + 1);
    rig.leap(Duration::from_secs(60));
    rig.begin_with("r0", "10.0.1.7", |began| began.bps = 1);
    assert_eq!(firing(&rig), [(of("10.0.1.7"), false)]);
}

#[test]
fn a_far_larger_flood_pages_though_its_group_is_critical_already() {
    let mut rig = Rig::new(PAGER);
    (0..30).for_each(|k| _ = rig.begin_with("r0", &format!("10.1.0.{k}"), |began| began.bps = 100 + k));
    let growing = rig.begin_with("r0", "10.0.1.7", |began| began.bps = 100);
    assert_eq!(ever_fired(&rig).len(), 20 + 1);
    for bps in [150, 200, 300] {
        rig.open.get_mut(&growing).unwrap().reported_bps = bps;
        rig.read_growth();
        rig.wait(1);
    }
    assert!(firing(&rig).contains(&(of("10.0.1.7"), true)));
}

#[test]
fn a_calm_region_keeps_no_group_alive_in_alertmanager() {
    let mut rig = Rig::new(PAGER);
    rig.record("r0".parse().unwrap(), |_| {});
    rig.wait(100);
    assert_eq!(rig.tries, 0);
    let attack = rig.begin("10.0.1.7");
    rig.end(&attack);
    rig.wait(20);
    let tries = rig.tries;
    rig.wait(200);
    rig.restart();
    rig.wait(100);
    assert_eq!((rig.tries, rig.count("verdict")), (tries, 2));
}
