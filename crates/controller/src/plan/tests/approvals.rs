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
fn taking_back_a_release_approves_nothing_new() {
    for rules in [LADDER, &LADDER.replace("confirm = true\n", "min_routers = 3\n")] {
        let mut rig = confirmed_under(rules, "10.0.1.7");
        rig.order(Release, A);
        grow(&mut rig, &"r0-1-1".parse().unwrap());
        assert!(rig.in_force.is_empty() && rig.reasons(Proposed).is_empty());
        rig.order(Confirm, "r0-1-1");
        rig.has(&[A]);
        assert_eq!(rig.reasons(Proposed).len(), 1);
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

fn confirmed_under(rules: &str, victim: &str) -> Rig {
    let mut rig = Rig::new(rules);
    let attack = rig.begin_with("r0", victim, |began| began.vectors = vec![Vector::Ntp]);
    rig.order(Confirm, &attack.to_string());
    rig
}

/// What both rules against NTP let through, and how many routes are proposed.
#[track_caller]
fn has_limit(rig: &mut Rig, rate_bps: u64, proposed: usize) {
    for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
        step(rig);
        let rules = ["udp from port 123 over 300 bytes", "udp fragments over 900 bytes"];
        let rules = rules.map(|rule| format!("10.0.1.7/32 limit {rule} to {rate_bps} bit/s"));
        rig.has(&[&rules[0], &rules[1]]);
        assert_eq!(rig.reasons(Proposed).len(), proposed);
    }
}

#[test]
fn an_edited_limit_is_proposed_while_the_last_one_that_was_approved_stays() {
    let mut rig = confirmed_under(&limit(9.0, 2e6), "10.0.1.7");
    for (approved, edited) in [(2_000_000, 1e6), (1_000_000, 4e6), (4_000_000, 3e6)] {
        let told = rig.count("unfilter");
        rig.reload(&limit(9.0, edited));
        has_limit(&mut rig, approved, 2);
        assert_eq!(rig.count("unfilter"), told);
        rig.order(Confirm, "r0-1-1");
    }
    has_limit(&mut rig, 3_000_000, 0);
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
fn a_confirmation_before_any_proposal_approves_nothing() {
    let mut rig = Rig::new("[[policy]]\nconfirm = true");
    rig.is_up = false;
    let attack = rig.begin("10.0.1.7");
    rig.order(Confirm, &attack.to_string());
    rig.restart();
    assert_eq!((rig.in_force.len(), rig.reasons(Proposed).len()), (0, 1));
}

#[test]
fn an_approved_route_goes_once_the_rules_forbid_any_of_it() {
    let policy = "[[policy]]\naction = 'blackhole'\nconfirm = true";
    let spared = "[[policy]]\nprefixes = ['10.0.1.0/25']\naction = 'none'";
    for (rules, proposed) in [
        (format!("never = ['10.0.1.0/25']\n{policy}"), 1),
        (format!("{policy}\n{spared}"), 1),
        ("[[policy]]\nconfirm = true".into(), 1),
        ("[[policy]]\naction = 'none'".into(), 0),
    ] {
        let mut rig = confirmed_under(policy, A);
        rig.has(&["10.0.1.0/24 blackhole"]);
        rig.reload(&rules);
        assert_eq!((rig.in_force.len(), rig.reasons(Proposed).len()), (0, proposed), "{rules}");
    }
}

#[test]
fn a_wider_approved_blackhole_stays_only_at_the_output_that_had_it() {
    let policy = "[[policy]]\naction = 'blackhole'\nconfirm = true";
    let mut rig = confirmed_under(&format!("{policy}\n{COMMAND}blackhole.length_v4 = 24"), "10.0.1.7");
    rig.reload(policy);
    rig.has(&["10.0.1.0/24 blackhole"]);
    rig.order(Confirm, "r0-1-1");
    rig.has(&[BLACKHOLE]);

    let wide = "[output.wide]\nkind = 'command'\nprogram = 'y'\nblackhole.length_v4 = 24";
    let mut rig = Rig::new(&format!("{policy}\n{wide}"));
    rig.begin("10.0.1.7");
    rig.give(Confirm, "r0-1-1", None);
    rig.orders[0].approves.as_mut().unwrap().proposals.pop_last();
    rig.wait(1);
    assert_eq!((rig.count("blackhole 10.0.1.0/24"), rig.count("blackhole")), (1, 1));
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
    for (first, second, proposed) in
        [(limit(9.0, 2e7), 1e5, 4), (limit(9.0, 2e7), 2e5, 4), (String::new(), 1e5, 2)]
    {
        for is_folder_lost in [false, true] {
            let mut rig = confirmed_under(&(limit(9.0, 1e7) + &limit(4e9, 1e5)), "10.0.1.7");
            grow(&mut rig, &"r0-1-1".parse().unwrap());
            let edited = first.clone() + &limit(4e9, second);
            if is_folder_lost {
                rig.next_rules = Some(super::rig::rules(&edited));
                rig.restart_empty();
            } else {
                rig.reload(&edited);
            }
            has_limit(&mut rig, 10_000_000, proposed);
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
            rig.begin("10.0.1.7");
            rig.is_up = is_up;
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
fn new_rules_widen_no_confirmed_flowspec_rule() {
    let policy = "[[policy]]\naction = 'flowspec'\nconfirm = true";
    let mut rig = confirmed_under(&format!("never = ['10.0.1.128/25']\n{policy}"), "10.0.1.0/24");
    let approved = rig.in_force.clone();
    rig.reload(policy);
    assert!(rig.in_force == approved, "widened unasked");
}
