//! No blackhole that nobody has allowed.

use floodwatch_model::attack::{AttackId, Vector};
use floodwatch_model::mitigation::DiversionState::{Proposed, Refused};
use floodwatch_model::mitigation::OrderKind::{Blackhole, Confirm, Release};

use super::A;
use super::rig::{COMMAND, Rig};
use super::speakers::{SPEAKER, speaker};

const LADDER: &str =
    "[[policy]]\nconfirm = true\n[[policy]]\naction = 'blackhole'\nfrom_bps = 4e9\nconfirm = true\n";
const BLACKHOLE: &str = "10.0.1.7/32 blackhole";
const ACME: &str = "[[policy]]\ncustomers = ['acme']\naction = 'blackhole'\nfrom_bps = 4e9";

fn grow(rig: &mut Rig, attack: &AttackId) {
    rig.open.get_mut(attack).unwrap().bps = 11_000_000_000;
    if rig.is_up {
        rig.read_growth();
        rig.settle();
    }
}

#[test]
fn a_confirmation_approves_no_later_blackhole() {
    for is_up in [true, false] {
        let mut rig = Rig::new(&format!("{LADDER}{SPEAKER}"));
        let attack = rig.begin("10.0.1.7");
        rig.is_up = is_up;
        rig.order(Confirm, &attack.to_string());
        rig.wait(5);
        grow(&mut rig, &attack);
        for restart in [Rig::restart, Rig::restart_empty] {
            restart(&mut rig);
            rig.has(&[A]);
            assert_eq!((rig.count("blackhole"), rig.reasons(Proposed).len()), (0, 1));
        }
        rig.order(Confirm, &attack.to_string());
        rig.wait(5);
        for _ in 0..2 {
            rig.restart_empty();
            rig.has(&[A, BLACKHOLE]);
        }
        assert_eq!(rig.count("unblackhole"), 0);
    }
}

#[test]
fn a_former_customers_policy_does_not_blackhole_the_new_one() {
    let mut rig = Rig::new(ACME);
    rig.list(&[(A, "acme")]);
    let attack = rig.begin_with("r0", "10.0.1.7", |began| began.customer = Some("acme".into()));
    rig.list(&[(A, "globex")]);
    grow(&mut rig, &attack);
    rig.has(&[A]);
}

#[test]
fn an_attack_that_names_another_customer_waits_for_the_list() {
    let mut rig = Rig::new(ACME);
    rig.list(&[(A, "acme")]);
    rig.prefixes = None;
    rig.wait(1);
    rig.begin_with("r0", "10.0.1.7", |began| (began.customer, began.bps) = (Some("globex".into()), 1 << 33));
    rig.list(&[(A, "globex")]);
    rig.has(&[A]);
    assert_eq!(rig.count("blackhole"), 0);
}

fn with_a_refused_order() -> Rig {
    let mut rig = Rig::new("allow = ['10.9.0.0/16']");
    rig.order(Blackhole, "10.0.1.7");
    rig.reload("");
    rig
}

#[test]
fn an_order_that_was_refused_stays_refused_under_wider_rules() {
    let mut rig = with_a_refused_order();
    rig.restart();
    rig.has(&[]);
    assert_eq!(rig.reasons(Refused), ["the rules refused it when it was given"]);
    rig.order(Blackhole, "10.0.1.7");
    rig.has(&[BLACKHOLE]);
}

#[test]
fn a_refused_order_is_neither_carried_out_nor_withdrawn_after_a_start() {
    for restart in [Rig::restart, Rig::restart_empty] {
        let mut rig = with_a_refused_order();
        for _ in 0..2 {
            restart(&mut rig);
            rig.wait(2);
        }
        assert_eq!([rig.count("blackhole"), rig.count("unblackhole")], [0, 0]);
    }
}

#[test]
fn the_refused_part_of_an_order_stays_refused_under_wider_rules() {
    let mut rig = Rig::new("allow = ['10.0.1.0/24']");
    rig.order(Blackhole, "10.0.0.0/22");
    rig.reload("");
    rig.has(&["10.0.1.0/24 blackhole"]);
    rig.restart_empty();
    rig.has(&["10.0.1.0/24 blackhole"]);
    assert_eq!(rig.reasons(Refused), ["the rules refused it when it was given"]);
}

#[test]
fn a_confirmation_approves_no_blackhole_of_a_later_policy() {
    for (is_up, restart) in [(false, Rig::restart as fn(&mut Rig)), (true, Rig::restart_empty)] {
        let mut rig = Rig::new("[[policy]]\nconfirm = true");
        let attack = rig.begin("10.0.1.7");
        rig.is_up = is_up;
        rig.order(Confirm, &attack.to_string());
        rig.next_rules = Some(super::rig::rules(&LADDER.replace("from_bps = 4e9", "")));
        restart(&mut rig);
        rig.has(&[A]);
    }
}

#[test]
fn a_confirmation_approves_no_blackhole_of_a_later_customer() {
    let mut rig = Rig::new(&LADDER.replace("from_bps = 4e9", "customers = ['globex']"));
    rig.list(&[(A, "acme")]);
    let attack = rig.begin_with("r0", "10.0.1.7", |began| began.customer = Some("acme".into()));
    rig.give(Confirm, &attack.to_string(), None);
    let held_up = std::mem::take(&mut rig.orders);
    rig.list(&[(A, "globex")]);
    rig.orders = held_up;
    rig.wait(1);
    rig.has(&[]);
}

#[test]
fn taking_back_a_release_approves_only_a_blackhole_that_is_proposed() {
    for rules in [LADDER, &LADDER.replace("from_bps = 4e9", "")] {
        let mut rig = Rig::new(rules);
        let attack = rig.begin("10.0.1.7");
        rig.order(Release, A);
        grow(&mut rig, &attack);
        let proposed = rig.reasons(Proposed).len();
        rig.order(Confirm, &attack.to_string());
        assert_eq!([rig.count("divert"), rig.count("blackhole")], [1, proposed]);
    }
}

#[test]
fn a_late_confirmation_approves_all_that_was_proposed() {
    let mut rig =
        Rig::new("[[policy]]\naction = 'flowspec'\notherwise = 'divert'\nfrom_bps = 9\nconfirm = true");
    let attack = rig.begin_with("r0", "10.0.1.7", |began| began.vectors.push(Vector::Ntp));
    rig.is_up = false;
    rig.order(Confirm, &attack.to_string());
    rig.wait(5);
    rig.restart_empty();
    assert_eq!(rig.in_force.len(), 3);
}

#[test]
fn the_hold_of_an_attack_whose_release_was_taken_back_outlasts_the_folder() {
    for is_stale in [false, true] {
        let mut rig = Rig::new(SPEAKER);
        let attack = rig.begin("10.0.1.7");
        let copy = rig.saved.clone();
        rig.order(Release, A);
        rig.order(Confirm, &attack.to_string());
        rig.end(&attack);
        rig.orders.pop();
        rig.saved = copy;
        if is_stale {
            rig.restart()
        } else {
            rig.restart_empty()
        }
        rig.wait(5);
        rig.has(&[A]);
        assert_eq!(speaker(&mut rig).withdrawals, 1);
    }
}

#[test]
fn a_diversion_is_not_widened_over_a_general_policy_that_does_not_act() {
    for general in ["action = 'none'", "confirm = true"] {
        let mut rig = Rig::new(&format!("[[policy]]\n{general}\n[[policy]]\nprefixes = ['10.0.1.0/25']"));
        rig.begin("10.0.1.7");
        rig.has(&["10.0.1.0/25"]);
    }
}

/// With a threshold, a confirmation approves only what is listed.
fn confirmed_under(rules: &str, victim: &str) -> Rig {
    let mut rig = Rig::new(rules);
    let attack = rig.begin_with("r0", victim, |began| began.vectors = vec![Vector::Ntp]);
    rig.order(Confirm, &attack.to_string());
    rig
}

#[test]
fn a_confirmed_rule_takes_a_new_rate() {
    let rules =
        |rate| format!("[[policy]]\naction = 'flowspec'\nfrom_bps = 9\nconfirm = true\nrate_bps = {rate}");
    let mut rig = confirmed_under(&rules(2e6), "10.0.1.7");
    rig.reload(&rules(1e6));
    rig.restart_empty();
    let limits =
        rig.in_force.values().flat_map(|(_, rule)| rule).filter(|rule| rule.ends_with(" 1000000 bit/s"));
    assert_eq!((limits.count(), rig.reasons(Proposed).len()), (2, 0));
}

#[test]
fn a_confirmed_blackhole_stays_and_what_new_rules_add_to_it_is_proposed() {
    let policy = "[[policy]]\naction = 'blackhole'\nfrom_bps = 9\nconfirm = true";
    let mut rig = confirmed_under(&format!("never = ['10.0.1.0/26']\n{policy}"), A);
    rig.reload(policy);
    for _ in 0..2 {
        rig.has(&["10.0.1.64/26 blackhole", "10.0.1.128/25 blackhole"]);
        assert_eq!((rig.count("unblackhole 10.0.1.64"), rig.reasons(Proposed).len()), (0, 1));
        rig.restart_empty();
    }
    rig.order(Confirm, "r0-1-1");
    rig.has(&["10.0.1.0/24 blackhole"]);
}

#[test]
fn a_confirmation_of_some_pieces_leaves_only_the_others_proposed() {
    let mut rig = Rig::new("never = ['10.0.1.0/26']\n[[policy]]\nfrom_bps = 9\nconfirm = true");
    let attack = rig.begin(A);
    rig.give(Confirm, &attack.to_string(), None);
    rig.orders[0].approves.as_mut().unwrap().proposals.pop_last();
    rig.wait(1);
    rig.has(&["10.0.1.64/26"]);
    assert_eq!(rig.reasons(Proposed).len(), 1);
}

#[test]
fn a_route_that_0_6_0_confirmed_outlasts_the_folder_and_approves_no_more() {
    let mut rig = confirmed_under(&LADDER.replacen("confirm", "from_bps = 9\nconfirm", 1), "10.0.1.7");
    (rig.orders[0].approves, rig.past_orders[0].approves) = (None, None);
    grow(&mut rig, &"r0-1-1".parse().unwrap());
    for _ in 0..2 {
        rig.restart_empty();
        rig.has(&[A]);
    }
}

#[test]
fn a_confirmation_before_any_report_of_policies_counts_at_the_first_run_alone() {
    let mut rig = Rig::new("[[policy]]\nconfirm = true");
    (rig.is_up, rig.report.1.policies) = (false, None);
    let attack = rig.begin("10.0.1.7");
    rig.order(Confirm, &attack.to_string());
    rig.restart();
    rig.has(&[A]);
    rig.next_rules = Some(super::rig::rules(&LADDER.replace("from_bps = 4e9", "")));
    rig.restart_empty();
    rig.has(&[A]);
}

#[test]
fn a_proposal_of_0_6_0_names_no_rule_and_stands_for_each() {
    let mut rig = Rig::new("[[policy]]\naction = 'flowspec'\nfrom_bps = 9\nconfirm = true");
    let attack = rig.begin_with("r0", "10.0.1.7", |began| began.vectors = vec![Vector::Ntp]);
    rig.report.0.values_mut().for_each(|row| std::sync::Arc::make_mut(&mut row.diversion).rule = None);
    rig.order(Confirm, &attack.to_string());
    assert_eq!(rig.in_force.len(), 2);
}

#[test]
fn a_refused_order_waits_for_the_last_report_however_late_the_cluster_answers() {
    let mut rig = with_a_refused_order();
    rig.saved = Default::default();
    rig.restart_without_cluster();
    rig.is_up = false;
    rig.wait(20);
    rig.plan.on_orders(&rig.orders, rig.now.wall);
    rig.list_open_attacks();
    rig.flush();
    rig.settle();
    assert_eq!((rig.count("blackhole"), rig.reasons(Refused).len()), (0, 1));
}

#[test]
fn wider_bounds_add_nothing_to_a_blackhole_that_has_no_threshold() {
    let policy = "[[policy]]\naction = 'blackhole'\nconfirm = true";
    let mut rig = confirmed_under(&format!("allow = ['{A}']\n{policy}"), "10.0.0.0/22");
    rig.reload(policy);
    rig.has(&["10.0.1.0/24 blackhole"]);
    rig.restart_empty();
    rig.has(&["10.0.1.0/24 blackhole"]);
}

#[test]
fn a_confirmed_limit_approves_no_sterner_rule_of_a_later_size() {
    for sterner in ["", "rate_bps = 1e6"] {
        let policy = "[[policy]]\naction = 'flowspec'\nconfirm = true";
        let rules = format!("{policy}\nfrom_bps = 9\nrate_bps = 2e6\n{policy}\nfrom_bps = 4e9\n{sterner}");
        let mut rig = confirmed_under(&rules, "10.0.1.7");
        let limits = rig.in_force.clone();
        grow(&mut rig, &"r0-1-1".parse().unwrap());
        assert_eq!((&rig.in_force, rig.reasons(Proposed).len()), (&limits, 2));
    }
}

#[test]
fn a_confirmation_under_unknown_policies_approves_no_unlisted_blackhole() {
    let mut rig = Rig::new(&LADDER.replace("from_bps = 4e9", ""));
    (rig.is_up, rig.report.1.policies) = (false, None);
    let attack = rig.begin("10.0.1.7");
    rig.order(Confirm, &attack.to_string());
    rig.restart();
    rig.has(&[A]);
}

#[test]
fn a_confirmed_blackhole_that_a_new_attack_keeps_outlasts_the_folder() {
    let mut rig = confirmed_under("[[policy]]\naction = 'blackhole'\nconfirm = true", "10.0.1.7");
    rig.end(&"r0-1-1".parse().unwrap());
    rig.begin_with("r0", "10.0.1.7", |began| began.vectors = vec![Vector::Ntp]);
    rig.orders.clear();
    rig.restart_empty();
    rig.has(&[BLACKHOLE]);
}

#[test]
fn a_limit_with_no_threshold_or_from_the_last_report_approves_no_sterner_rule() {
    for (threshold, sterner) in [("", ""), ("", "rate_bps = 1e6"), ("from_bps = 9", "")] {
        let policy = "[[policy]]\naction = 'flowspec'\nconfirm = true";
        let rules = format!("{policy}\n{threshold}\nrate_bps = 2e6\n{policy}\nfrom_bps = 4e9\n{sterner}");
        let mut rig = confirmed_under(&rules, "10.0.1.7");
        let limits = rig.in_force.clone();
        grow(&mut rig, &"r0-1-1".parse().unwrap());
        for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
            step(&mut rig);
            assert_eq!((&rig.in_force, limits.len(), rig.reasons(Proposed).len()), (&limits, 2, 2));
        }
        rig.order(Confirm, "r0-1-1");
        assert!(rig.in_force != limits && rig.reasons(Proposed).is_empty());
    }
}

fn limit(from_bps: f64, rate_bps: f64) -> String {
    format!("[[policy]]\naction = 'flowspec'\nconfirm = true\nfrom_bps = {from_bps}\nrate_bps = {rate_bps}\n")
}

#[test]
fn a_limit_that_is_edited_or_removed_approves_no_other_policys() {
    for (first, second, expected) in
        [(limit(9.0, 2e7), 1e5, 2), (limit(9.0, 2e7), 2e5, 2), (String::new(), 1e5, 0)]
    {
        let mut rig = confirmed_under(&(limit(9.0, 1e7) + &limit(4e9, 1e5)), "10.0.1.7");
        grow(&mut rig, &"r0-1-1".parse().unwrap());
        rig.reload(&(first + &limit(4e9, second)));
        // The loss of the folder after a removal is a known bug.
        let last: fn(&mut Rig) = if expected > 0 { Rig::restart_empty } else { Rig::restart };
        for step in [Rig::settle, Rig::restart, last] {
            step(&mut rig);
            assert!(
                rig.in_force.values().all(|(_, rule)| rule.as_ref().unwrap().ends_with(" 20000000 bit/s"))
            );
            assert_eq!((rig.in_force.len(), rig.reasons(Proposed).len()), (expected, 2));
        }
    }
}

#[test]
fn new_rules_widen_no_confirmed_blackhole() {
    let rules = |never, length| {
        format!(
            "never = [{never}]\n[[policy]]\naction = 'blackhole'\nconfirm = true\n{COMMAND}blackhole = {{ length_v4 = {length} }}"
        )
    };
    for (before, approved) in
        [(rules("", 32), BLACKHOLE), (rules("'10.0.1.128/28'", 24), "10.0.1.0/25 blackhole")]
    {
        for is_up in [true, false] {
            let mut rig = Rig::new(&before);
            rig.is_up = is_up;
            rig.begin("10.0.1.7");
            rig.order(Confirm, "r0-1-1");
            rig.restart();
            rig.has(&[approved]);
            rig.reload(&rules("", 24));
            for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
                step(&mut rig);
                rig.has(&[approved]);
                assert_eq!(rig.reasons(Proposed).len(), 1);
            }
            rig.order(Confirm, "r0-1-1");
            rig.has(&["10.0.1.0/24 blackhole"]);
        }
    }
}

#[test]
#[should_panic = "widened unasked"]
fn known_bug_new_rules_widen_a_confirmed_flowspec_rule() {
    let policy = "[[policy]]\naction = 'flowspec'\nconfirm = true";
    let mut rig = confirmed_under(&format!("never = ['10.0.1.128/25']\n{policy}"), "10.0.1.0/24");
    let approved = rig.in_force.clone();
    rig.reload(policy);
    assert!(rig.in_force == approved, "widened unasked");
}

#[test]
fn an_edited_limit_stays_approved_at_a_controller_that_never_had_the_old_one() {
    let mut rig = confirmed_under(&(limit(9.0, 1e7) + &limit(4e9, 1e5)), "10.0.1.7");
    grow(&mut rig, &"r0-1-1".parse().unwrap());
    rig.next_rules = Some(super::rig::rules(&(limit(9.0, 2e7) + &limit(4e9, 1e5))));
    rig.restart_empty();
    assert!(rig.in_force.values().all(|(_, rule)| rule.as_ref().unwrap().ends_with(" 20000000 bit/s")));
    assert_eq!((rig.in_force.len(), rig.reasons(Proposed).len()), (2, 2));
}

#[test]
#[should_panic = "sent unasked"]
fn known_bug_a_removed_limit_approves_another_policys_once_the_folder_is_lost() {
    let mut rig = confirmed_under(&(limit(9.0, 1e7) + &limit(4e9, 1e5)), "10.0.1.7");
    grow(&mut rig, &"r0-1-1".parse().unwrap());
    rig.reload(&limit(4e9, 1e5));
    rig.restart_empty();
    assert!(rig.in_force.is_empty(), "sent unasked");
}
