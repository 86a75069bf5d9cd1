//! No blackhole that nobody has allowed.

use floodwatch_model::attack::{AttackId, Vector};
use floodwatch_model::mitigation::DiversionState::{Proposed, Refused};
use floodwatch_model::mitigation::OrderKind::{Blackhole, Confirm, Release};

use super::A;
use super::rig::Rig;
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
