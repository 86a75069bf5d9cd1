//! Nothing is done that nobody allowed.

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::mitigation::DiversionState::{Proposed, Refused};
use floodwatch_model::mitigation::OrderKind::{Blackhole, Confirm, Divert};

use super::A;
use super::rig::{Rig, net};

const BLACKHOLE: &str = "[[policy]]\naction = 'blackhole'\n";
const BANK: &str = "[[policy]]\ncustomers = ['bank']\n";
const HOST: &str = "10.0.1.7/32 blackhole";

#[test]
fn a_confirmation_is_not_passed_to_the_next_attack() {
    let mut rig = Rig::new(&format!("[[policy]]\nconfirm = true\n{BLACKHOLE}from_bps = 6e9\nconfirm = true"));
    let first = rig.begin("10.0.1.7");
    rig.order(Confirm, &first.to_string());
    rig.end(&first);
    rig.begin_with("r0", "10.0.1.7", |began| began.bps *= 10);
    rig.restart();
    rig.has(&[A]);
}

#[test]
fn one_attacks_size_and_anothers_routers_make_no_blackhole() {
    let mut rig = Rig::new(&format!("{BLACKHOLE}from_bps = 5e9\nmin_routers = 5"));
    let large = rig.begin_with("r0", "10.0.1.7", |began| began.bps *= 10);
    rig.end(&large);
    rig.begin_with("r0", "10.0.1.7", |began| began.routers = 6);
    rig.has(&[]);
}

#[test]
fn an_order_to_divert_never_discards() {
    let mut rig =
        Rig::new("[output.out]\nkind = 'exabgp'\nsocket = 's'\nnext_hop_v4 = '192.0.2.66'\nblackhole = true");
    rig.order(Divert, A);
    rig.order(Blackhole, "10.0.1.7");
    rig.has(&[HOST]);
    assert_eq!(rig.reasons(Refused), ["no output can divert"]);
}

#[test]
fn a_host_that_is_widened_beyond_a_24_waits_for_a_person() {
    let mut rig = Rig::new(&format!(
        "{BLACKHOLE}[output.out]\nkind = 'command'\nprogram = 'x'\nblackhole.length_v4 = 22"
    ));
    let attack = rig.begin("10.0.1.7");
    rig.has(&[]);
    rig.order(Confirm, &attack.to_string());
    rig.has(&["10.0.0.0/22 blackhole"]);
}

#[test]
fn each_part_of_a_carpet_gets_its_own_policies() {
    let others = ["10.0.1.64/26 blackhole", "10.0.1.128/25 blackhole"];
    for whose in [BANK, "[[policy]]\nprefixes = ['10.0.1.0/26']\n"] {
        for (own, first) in
            [("action = 'none'", None), ("action = 'blackhole'\nconfirm = true", None), ("", Some(A))]
        {
            let mut rig = Rig::new(&format!("{BLACKHOLE}{whose}{own}"));
            rig.list(&[(A, "hosting"), ("10.0.1.0/26", "bank")]);
            rig.begin_with("r0", A, |began| began.customer = Some("hosting".into()));
            rig.restart();
            rig.has(&Vec::from_iter(first.into_iter().chain(others)));
        }
    }
}

#[test]
fn a_carpets_size_does_not_blackhole_a_part_of_it_unasked() {
    let mut rig = Rig::new(&format!("{BLACKHOLE}prefixes = ['10.0.1.7/32']\nfrom_bps = 1e9"));
    rig.begin(A);
    rig.has(&[A]);
    assert_eq!(rig.reasons(Proposed).len(), 1);
}

#[test]
fn a_route_is_not_widened_over_a_customer_who_wants_none_but_an_order_is_obeyed() {
    let mut rig = Rig::new(&format!("[[policy]]\nunconfirmed = true\n{BANK}action = 'none'"));
    let flood = |victim| Unconfirmed { victim: net(victim), vantages: 1, bps: 1 };
    rig.unconfirmed = vec![flood("10.0.1.7"), flood("10.0.1.200")];
    rig.wait(1);
    rig.has(&[]);
    rig.list(&[("10.0.1.0/26", "bank")]);
    rig.has(&["10.0.1.128/25"]);
    rig.order(Divert, A);
    rig.has(&[A, "10.0.1.128/25"]);
}

#[test]
fn a_misspelt_customer_keeps_its_policy_but_for_drops_and_a_stranger_is_reported() {
    for (action, routes, proposals) in [("none", &[][..], 0), ("divert", &[A], 0), ("blackhole", &[], 1)] {
        let mut rig =
            Rig::new(&format!("{BLACKHOLE}{BANK}action = '{action}'\n[[policy]]\ncustomers = ['acne']"));
        rig.begin_with("r0", "10.0.1.7", |began| began.customer = Some("bANK".into()));
        rig.list(&[(A, "bANK")]);
        rig.has(routes);
        assert_eq!(rig.reasons(Proposed).len(), proposals);
        assert_eq!(
            rig.plan.misnamed().unwrap(),
            "a policy is for \"acne\", \"bank\" (for \"bANK\" it drops nothing unconfirmed, until you write that), \
             but the prefix list has no such customer"
        );
    }
}

#[test]
fn a_customers_routes_do_not_depend_on_how_like_anothers_its_name_is() {
    for action in ["none", "divert", "blackhole"] {
        for general in ["none", "divert", "blackhole"] {
            let rules = format!("[[policy]]\naction = '{general}'\n{BANK}action = '{action}'");
            for other in ["BANK", "globex"] {
                let mut rig = Rig::new(&rules);
                rig.list(&[(A, "bank"), ("10.0.2.0/24", other)]);
                rig.begin_with("r0", "10.0.1.7", |began| began.customer = Some("bank".into()));
                rig.begin_with("r0", "10.0.2.7", |began| began.customer = Some(other.into()));
                rig.restart();
                let route = |action, [diverted, blackholed]: [&'static str; 2]| match action {
                    "divert" => Some(diverted),
                    "blackhole" => Some(blackholed),
                    _ => None,
                };
                let routes =
                    [route(action, [A, HOST]), route(general, ["10.0.2.0/24", "10.0.2.7/32 blackhole"])];
                rig.has(&Vec::from_iter(routes.into_iter().flatten()));
                assert_eq!(rig.plan.misnamed(), None);
            }
        }
    }
}

#[test]
fn an_attack_that_spreads_to_enough_routers_is_acted_on() {
    let mut rig = Rig::new(&format!("{BLACKHOLE}min_routers = 5"));
    let attack = rig.begin("10.0.1.7");
    assert!(rig.plan.needs_sizes());
    rig.open.get_mut(&attack).unwrap().routers = 5;
    rig.read_growth();
    rig.settle();
    rig.has(&[HOST]);
}

#[test]
fn a_carpet_that_is_widened_over_other_customers_takes_one_route() {
    let mut rig = Rig::new("[[policy]]\ncustomers = ['acme']\n[[policy]]\naction = 'flowspec'");
    rig.list(&[("10.1.0.0/16", "acme"), ("10.1.1.16/28", "small"), ("10.1.77.16/28", "tiny")]);
    rig.begin_with("r0", "10.1.0.0/16", |began| began.customer = Some("acme".into()));
    rig.has(&["10.1.0.0/16"]);
}

#[test]
fn a_replaced_blackhole_does_not_return_when_nothing_can_divert() {
    for is_restarted in [false, true] {
        let mut rig = Rig::new("");
        rig.order(Blackhole, A);
        rig.give(Divert, A, Some(std::time::Duration::from_secs(3)));
        rig.wait(5);
        let drained = "[output.out]\nkind = 'command'\nprogram = 'x'\nactions = ['blackhole']";
        if is_restarted {
            rig.restart_with(drained)
        } else {
            rig.reload(drained)
        }
        rig.wait(1);
        rig.has(&[]);
    }
}
