use floodwatch_model::attack::Vector;
use floodwatch_model::mitigation::{DiversionState, OrderKind};

use super::rig::{COMMAND, Rig, net, rules};
use super::{A, B, C};

fn begin_at(rig: &mut Rig, victim: &str, gigabits: u64) {
    rig.begin_with("r0", victim, |began| began.bps = gigabits * 1_000_000_000);
}

#[test]
fn a_live_victim_takes_the_place_of_one_that_is_only_held() {
    let mut rig = Rig::new("max_routes = 2");
    for victim in ["10.0.1.7", "10.0.2.7"] {
        let attack = rig.begin(victim);
        rig.end(&attack);
    }
    begin_at(&mut rig, "10.0.3.7", 0);
    rig.has(&[B, C]);
    assert_eq!(rig.reasons(DiversionState::Withdrawn), ["its place in the budget was needed"]);
}

#[test]
fn the_largest_go_first_and_one_of_about_the_same_size_waits() {
    let mut rig = Rig::new("max_routes = 1");
    begin_at(&mut rig, "10.0.1.7", 10);
    begin_at(&mut rig, "10.0.2.7", 19);
    rig.has(&[A]);
    assert_eq!(rig.reasons(DiversionState::Queued), ["the output's budget is full"]);
    begin_at(&mut rig, "10.0.3.7", 30);
    rig.has(&[C]);
    rig.end(&"r0-3-1".parse().unwrap());
    rig.has(&[B]);
    rig.order(OrderKind::Divert, "10.0.9.0/24");
    rig.has(&["10.0.9.0/24"]);
}

#[test]
fn a_withdrawal_that_fails_keeps_its_place_and_another_makes_room() {
    let mut rig = Rig::new("max_routes = 2");
    for victim in ["10.0.1.7", "10.0.2.7"] {
        let attack = rig.begin(victim);
        rig.end(&attack);
    }
    rig.fails = vec!["release 10.0.1.0"];
    rig.begin("10.0.3.7");
    rig.wait_ms(200);
    rig.has(&[A, C]);
}

#[test]
fn new_rules_take_effect_at_once() {
    let mut rig = Rig::new("");
    (1..=3).for_each(|k| begin_at(&mut rig, &format!("10.0.{k}.7"), k));
    for (more, expected) in [
        ("max_routes = 2".into(), &[B, C][..]),
        ("never = ['10.0.3.0/24']".into(), &[A, B]),
        (format!("{COMMAND}actions = []"), &[]),
    ] {
        rig.plan.set_rules(rules(&more));
        rig.settle();
        rig.has(expected);
    }
}

#[test]
fn an_output_keeps_its_pace_and_reminders_leave_room_for_a_new_route() {
    let mut rig = Rig::new(&format!("max_routes = 1000\n{COMMAND}pace = 10"));
    (0..50).for_each(|k| begin_at(&mut rig, &format!("10.1.{k}.7"), k));
    assert_eq!(rig.count("divert"), 10);
    rig.wait(1);
    assert_eq!((rig.count("divert"), rig.count("divert 10.1.4")), (20, 11));
    rig.wait(6);
    rig.begin("10.0.1.7");
    assert_eq!(rig.count("divert"), 51);
}

#[test]
fn an_attack_is_displaced_by_its_size_now_and_not_by_that_in_its_verdict() {
    let mut rig = Rig::new("max_routes = 1");
    begin_at(&mut rig, "10.0.1.7", 100);
    assert!(rig.plan.needs_sizes());
    rig.open.values_mut().for_each(|attack| attack.bps = 110_000_000_000);
    rig.read_growth();
    begin_at(&mut rig, "10.0.2.7", 210);
    rig.has(&[A]);
}

#[test]
fn one_new_attack_costs_one_route_though_withdrawals_fail_for_a_while() {
    let mut rig = Rig::new("max_routes = 10");
    (0..10).for_each(|k| begin_at(&mut rig, &format!("10.1.{k}.7"), 1));
    rig.fails = vec!["release"];
    begin_at(&mut rig, "10.0.1.7", 10);
    rig.wait(2);
    rig.fails.clear();
    rig.wait(5);
    assert_eq!((rig.count("release"), rig.in_force.len()), (1, 10));
}

#[test]
fn a_victim_that_must_give_up_a_rule_keeps_the_one_for_its_port() {
    let mut rig = Rig::new("max_rules = 3\n[[policy]]\naction = 'flowspec'");
    for (victim, bps) in [("10.0.1.7", 1), ("10.0.2.7", 10)] {
        rig.begin_with("r0", victim, |began| (began.vectors, began.bps) = (vec![Vector::Ntp], bps));
    }
    assert!(rig.in_force.keys().any(|own| own.prefix == net("10.0.1.7") && !own.filter.unwrap().fragment));
}

#[test]
fn a_controller_that_starts_beside_another_takes_over_its_choice() {
    let [senior, mut junior] = [true, false].map(|is_up| {
        let mut rig = Rig::new("max_routes = 1");
        rig.is_up = is_up;
        begin_at(&mut rig, "10.0.1.7", 10);
        begin_at(&mut rig, "10.0.2.7", 15);
        rig
    });
    junior.restart_without_cluster();
    junior.plan.on_seniors(&senior.as_senior());
    junior.list_open_attacks();
    junior.wait(1);
    senior.has(&[A]);
    junior.has(&[A]);
    assert_eq!(junior.count("divert"), 1);
}

#[test]
fn a_junior_controller_exchanges_its_choice_for_the_seniors_unless_its_own_is_twice_as_large() {
    for (own_size, expected) in [(15, A), (21, B)] {
        let [mut senior, mut junior] = [(); 2].map(|()| Rig::new("max_routes = 1"));
        begin_at(&mut senior, "10.0.1.7", 10);
        begin_at(&mut junior, "10.0.2.7", own_size);
        begin_at(&mut junior, "10.0.1.7", 10);
        assert!(junior.plan.has_queue());
        junior.plan.on_seniors(&senior.as_senior());
        junior.wait(1);
        junior.has(&[expected]);
    }
}

#[test]
fn a_rule_that_is_only_held_yields_to_the_same_victims_next_flood() {
    let mut rig = Rig::new("max_rules = 2\n[[policy]]\naction = 'flowspec'");
    let cldap = rig.begin_with("r0", "10.0.1.7", |began| began.vectors = vec![Vector::Cldap]);
    rig.end(&cldap);
    rig.begin_with("r0", "10.0.1.7", |began| began.vectors = vec![Vector::Snmp]);
    let ports = rig.in_force.keys().filter_map(|own| own.filter.unwrap().source_port);
    assert_eq!(Vec::from_iter(ports), [161.into()]);
}

#[test]
fn a_kept_rule_that_matches_a_part_of_the_next_flood_has_its_rank() {
    let mut rig = Rig::new("max_rules = 2\n[[policy]]\naction = 'flowspec'\nfrom_pps = 5");
    let cldap = rig.begin_with("r0", "10.0.1.7", |began| began.vectors = vec![Vector::Cldap]);
    rig.end(&cldap);
    rig.begin_with("r0", "10.0.1.7", |began| {
        (began.vectors, began.pps) = (vec![Vector::Syn, Vector::Cldap], 1)
    });
    rig.begin_with("r0", "10.0.2.7", |began| (began.vectors, began.bps) = (vec![Vector::Cldap], 1));
    assert!(rig.in_force.keys().map(|own| own.prefix).eq([net("10.0.1.7"); 2]));
}

#[test]
fn with_a_full_budget_a_junior_announces_only_what_its_senior_has_or_has_left_room_for() {
    for (seniors_choice, is_working, expected) in
        [(Some("10.0.1.7"), true, A), (None, true, B), (Some("10.0.4.7"), false, B)]
    {
        let [mut senior, mut junior] = [(); 2].map(|()| Rig::new("max_routes = 1"));
        junior.plan.on_seniors(&senior.as_senior());
        let first = junior.begin("10.0.3.7");
        begin_at(&mut junior, "10.0.1.7", 1);
        begin_at(&mut junior, "10.0.2.7", 1);
        junior.end(&first);
        junior.wait(1);
        junior.has(&[]);

        seniors_choice.into_iter().for_each(|victim| begin_at(&mut senior, victim, 1));
        let mut seniors = senior.as_senior();
        seniors.values_mut().for_each(|own| own.is_working = is_working);
        junior.plan.on_seniors(&seniors);
        junior.wait(1);
        junior.has(&[expected]);
        assert_eq!(junior.count("divert"), 2);
    }
}

#[test]
#[should_panic(expected = "the receiver has more than its budget")]
fn known_bug_two_controllers_can_each_give_the_last_place_to_another_attack() {
    let [mut senior, mut junior] = [(); 2].map(|()| Rig::new("max_routes = 1"));
    junior.plan.on_seniors(&senior.as_senior());
    senior.begin("10.0.1.7");
    junior.begin("10.0.2.7");
    senior.in_force.append(&mut junior.in_force);
    assert!(senior.in_force.len() <= 1, "the receiver has more than its budget");
}

/// The budget has room for the two rules of the first victim alone.
fn with_two_reflections(otherwise: &str) -> Rig {
    let mut rig =
        Rig::new(&format!("max_rules = 2\n[[policy]]\naction = 'flowspec'\notherwise = '{otherwise}'"));
    for host in ["10.0.1.7", "10.0.2.7"] {
        rig.begin_with("r0", host, |began| began.vectors = vec![Vector::Cldap]);
    }
    rig
}

fn routes(rig: &Rig) -> Vec<String> {
    rig.in_force.keys().filter(|own| own.filter.is_none()).map(|own| own.prefix.to_string()).collect()
}

#[test]
fn a_victim_gets_its_policys_otherwise_while_its_rules_do_not_fit() {
    let mut rig = with_two_reflections("divert");
    for step in [Rig::settle, Rig::restart] {
        step(&mut rig);
        assert_eq!((routes(&rig), rig.count("divert 10.0.1.0")), (vec!["10.0.2.0/24".into()], 0));
    }
    rig.begin_with("r0", "10.0.3.7", |began| (began.vectors, began.bps) = (vec![Vector::Cldap], 1 << 40));
    assert_eq!(routes(&rig), ["10.0.1.0/24", "10.0.2.0/24"]);
    for attack in ["r0-2-1", "r0-3-1"] {
        rig.end(&attack.parse().unwrap());
    }
    assert_eq!(routes(&rig), ["10.0.2.0/24"]);
    rig.restart_empty();
    assert_eq!(routes(&rig), ["10.0.2.0/24"]);
    rig.wait(11);
    assert!(routes(&rig).is_empty());
}

#[test]
fn a_full_budget_only_proposes_a_blackhole() {
    let mut rig = with_two_reflections("blackhole");
    assert_eq!(rig.reasons(DiversionState::Proposed), ["its rules do not fit the budget"]);
    assert!(routes(&rig).is_empty());
    rig.order(OrderKind::Confirm, "r0-2-1");
    assert_eq!(routes(&rig), ["10.0.2.7/32"]);
}
