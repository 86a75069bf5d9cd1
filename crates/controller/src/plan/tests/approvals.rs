//! No blackhole that nobody has allowed.

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::DiversionState::{Proposed, Refused};
use floodwatch_model::mitigation::OrderKind::{Blackhole, Confirm};

use super::A;
use super::rig::Rig;
use super::speakers::SPEAKER;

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
#[should_panic(expected = "it is announced")]
fn known_bug_a_lost_folder_forgets_that_a_standing_order_was_refused() {
    let mut rig = with_a_refused_order();
    rig.restart_empty();
    assert!(rig.in_force.is_empty(), "it is announced");
}

#[test]
fn a_diversion_is_not_widened_over_a_general_policy_that_does_not_act() {
    for general in ["action = 'none'", "confirm = true"] {
        let mut rig = Rig::new(&format!("[[policy]]\n{general}\n[[policy]]\nprefixes = ['10.0.1.0/25']"));
        rig.begin("10.0.1.7");
        rig.has(&["10.0.1.0/25"]);
    }
}
