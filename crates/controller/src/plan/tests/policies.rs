use floodwatch_model::attack::{Unconfirmed, Vector};
use floodwatch_model::mitigation::DiversionState::{Announced, Held, Proposed, Refused, Withdrawn};
use floodwatch_model::mitigation::OrderKind::{Blackhole, Confirm, Divert, Pause, Release};
use floodwatch_model::verdict::Changed;

use super::rig::{Rig, net};
use super::{A, B};

const BLACKHOLE: &str = "[[policy]]\naction = 'blackhole'\n";
const FRAGMENTS: &str = "10.0.1.7/32 discard udp fragments over 900 bytes";
const NTP: &str = "10.0.1.7/32 discard udp from port 123 over 300 bytes";

#[test]
fn touches_no_bystander_and_no_infrastructure_and_diverts_a_wide_victim_whole() {
    let allow = "allow = ['10.0.1.6/32', '10.0.1.7/32', '10.0.1.9/32', '10.0.2.0/24', '10.1.0.0/16']";
    let mut rig = Rig::new(&format!("{allow}\nnever = ['10.0.2.1/32']"));
    for victim in ["10.0.1.7", "10.0.2.1", "10.0.2.200", "10.1.0.0/16", "10.2.0.7", "0.0.0.0/0"] {
        rig.begin(victim);
    }
    rig.has(&["10.0.1.7/32", "10.0.2.128/25", "10.1.0.0/16"]);
    let reasons =
        ["it is shorter than the rules permit", "it is on the never list", "it is outside the allow list"];
    assert_eq!(rig.reasons(Refused), reasons);
}

#[test]
fn a_prefixs_policy_goes_before_its_customers_and_that_before_everybodys() {
    let mut rig = Rig::new(&format!(
        "[[policy]]\naction = 'none'\n{BLACKHOLE}customers = ['acme']\n[[policy]]\nprefixes = ['10.0.0.0/22']
        [[policy]]\nprefixes = ['10.0.2.0/24']\naction = 'none'"
    ));
    rig.list(&[("10.0.0.0/22", "acme"), ("10.5.0.0/24", "acme")]);
    for victim in ["10.0.1.7", "10.0.2.7", "10.5.0.7"] {
        rig.begin_with("r0", victim, |began| began.customer = Some("acme".into()));
    }
    rig.begin("10.6.0.7");
    rig.has(&[A, "10.5.0.7/32 blackhole"]);
}

#[test]
fn an_attack_climbs_its_policies_as_it_grows_and_loses_no_rule_when_its_vectors_move() {
    let mut rig = Rig::new(&format!(
        "[[policy]]\naction = 'flowspec'\n[[policy]]\nfrom_bps = 10e9\n{BLACKHOLE}from_bps = 100e9\nconfirm = true"
    ));
    let attack = rig.begin_with("r0", "10.0.1.7", |began| began.vectors = vec![Vector::Ntp]);
    rig.has(&[NTP, FRAGMENTS]);
    assert!(rig.plan.needs_sizes());
    rig.open.get_mut(&attack).unwrap().bps = 10_000_000_000;
    rig.read_growth();
    rig.settle();
    rig.has(&[A, NTP, FRAGMENTS]);
    let (source_ports, entrances, victim) = (Vec::new(), Vec::new(), Some(net("10.0.1.7")));
    let (id, vectors, peak_bps) = (attack.clone(), vec![Vector::Ntp], 200_000_000_000);
    let changed = Changed {
        id,
        victim,
        vectors,
        source_ports,
        routers: 2,
        entrances,
        peak_pps: 0,
        peak_bps,
        peak_reported_pps: None,
        peak_reported_bps: None,
    };
    rig.record(attack.region.clone(), |verdict| verdict.changed.push(changed));
    assert_eq!(rig.reasons(Proposed), ["its policy asks for a person"]);
    rig.order(Confirm, &attack.to_string());
    rig.orders.clear();
    rig.end(&attack);
    rig.begin_with("r0", "10.0.1.7", |began| began.vectors = vec![Vector::Ssdp]);
    rig.restart();
    rig.has(&[A, "10.0.1.7/32 blackhole", NTP, "10.0.1.7/32 discard udp from port 1900", FRAGMENTS]);
    assert_eq!(rig.count("un") + rig.count("release"), 0);
}

#[test]
fn flowspec_spares_ordinary_traffic_unless_it_is_told_otherwise() {
    for (keys, expected) in [
        ("", &[][..]),
        ("otherwise = 'divert'", &[A]),
        ("broad = true\nrate_bps = 1e6", &["10.0.1.7/32 limit tcp syn to 1000000 bit/s"]),
    ] {
        let mut rig = Rig::new(&format!("[[policy]]\naction = 'flowspec'\n{keys}"));
        rig.begin("10.0.1.7");
        rig.has(expected);
        assert_eq!(rig.reasons(Refused).len(), usize::from(expected.is_empty()));
    }
}

#[test]
fn an_ssdp_flood_that_comes_mostly_from_other_ports_than_1900_is_also_diverted() {
    const SSDP: &str = "10.0.1.7/32 discard udp from port 1900";
    // Detection counts the answers from other ports as plain UDP.
    for (vectors, expected) in [
        (vec![Vector::Ssdp], &[SSDP, FRAGMENTS][..]),
        (vec![Vector::Udp, Vector::Ssdp], &[A, SSDP, FRAGMENTS]),
    ] {
        let mut rig = Rig::new("[[policy]]\naction = 'flowspec'\notherwise = 'divert'");
        rig.begin_with("r0", "10.0.1.7", |began| began.vectors.clone_from(&vectors));
        rig.has(expected);
    }
}

#[test]
fn a_held_rule_is_not_listed_for_a_flood_that_it_does_not_match() {
    for (vector, is_for_it) in [(Vector::Syn, false), (Vector::Ssdp, false), (Vector::Ntp, true)] {
        let mut rig = Rig::new("[[policy]]\naction = 'flowspec'\nfrom_bps = 10e9");
        let first = rig.begin_with("r0", "10.0.1.7", |began| {
            (began.vectors, began.bps) = (vec![Vector::Ntp], 20_000_000_000)
        });
        rig.end(&first);
        let next = rig.begin_with("r0", "10.0.1.7", |began| (began.vectors, began.bps) = (vec![vector], 1));
        rig.has(&[NTP, FRAGMENTS]);
        for rule in rig.plan.diversions() {
            let state = if is_for_it { Announced } else { Held };
            assert_eq!((rule.attacks.contains(&next), rule.state), (is_for_it, state), "{vector:?}");
        }
    }
}

#[test]
fn a_route_stays_under_the_name_of_who_had_it_sent() {
    let mut rig = Rig::new("");
    rig.begin("10.0.1.7");
    rig.order(Divert, A);
    rig.order(Divert, B);
    rig.begin("10.0.2.7");
    rig.order(Divert, "10.0.3.0/24");
    rig.restart();
    let names = Vec::from_iter(rig.plan.diversions().iter().map(|route| route.by.clone()));
    assert_eq!(names, [None, Some("noc".into()), Some("noc".into())]);
}

#[test]
fn a_blackhole_waits_for_a_person_if_one_router_asks_or_the_victim_is_wide() {
    let old_style =
        "[output.out]\nkind = 'exabgp'\nsocket = 's'\nnext_hop_v4 = '192.0.2.66'\nblackhole = true";
    for rules in [BLACKHOLE, old_style] {
        let mut rig = Rig::new(rules);
        rig.begin("10.0.1.7");
        let alone = rig.begin_with("r0", "10.0.2.7", |began| began.routers = 1);
        rig.begin("10.4.0.0/22");
        rig.has(&["10.0.1.7/32 blackhole"]);
        assert_eq!(rig.reasons(Proposed), ["fewer than 2 routers see it", "it is wider than a /24"]);
        rig.order(Confirm, &alone.to_string());
        rig.has(&["10.0.1.7/32 blackhole", "10.0.2.7/32 blackhole"]);
        assert_eq!(rig.plan.diversions()[1].by.as_deref(), Some("noc"));
    }
}

#[test]
fn an_unconfirmed_flood_is_diverted_only_on_request_and_never_blackholed() {
    let policy = "[[policy]]\nunconfirmed = true\n";
    let old_style =
        "[output.out]\nkind = 'exabgp'\nsocket = 's'\nnext_hop_v4 = '192.0.2.66'\nblackhole = true";
    for (rules, expected) in
        [("".into(), &[][..]), (policy.into(), &[A]), (format!("{policy}{old_style}"), &[])]
    {
        let mut rig = Rig::new(&rules);
        rig.unconfirmed = vec![Unconfirmed { victim: net("10.0.1.7"), vantages: 9, bps: 1 << 40 }];
        rig.wait(20);
        rig.has(expected);
        rig.unconfirmed.clear();
        rig.wait(11);
        rig.has(&[]);
    }
    assert!(crate::rules::Rules::parse(&format!("{BLACKHOLE}unconfirmed = true")).is_err());
}

#[test]
fn a_release_covers_the_attacks_so_far_and_no_later_one() {
    let mut rig = Rig::new("");
    let (open, held) = (rig.begin("10.0.1.7"), rig.begin("10.0.1.8"));
    rig.end(&held);
    rig.begin("10.0.2.7");
    rig.order(Release, A);
    rig.restart();
    rig.has(&[B]);
    assert_eq!(rig.reasons(Withdrawn), ["released by noc (order 1)"]);
    // This one began before the order, but was recorded after it.
    let late = rig.begin_with("r0", "10.0.1.9", |began| began.began_ms.0 -= 60_000);
    rig.has(&[A, B]);
    rig.end(&late);
    rig.wait(11);
    rig.has(&[B]);
    rig.orders.clear();
    rig.settle();
    rig.has(&[A, B]);
    rig.order(Release, "10.0.1.7");
    rig.has(&[B]);
    rig.end(&open);
    rig.begin("10.0.1.7");
    rig.has(&[A, B]);
}

#[test]
fn an_order_needs_no_attack_but_stays_within_the_rules() {
    let mut rig = Rig::new("never = ['10.0.2.0/24']");
    for (kind, prefix) in [(Divert, A), (Blackhole, "10.0.5.5"), (Divert, B), (Divert, "192.0.2.0/24")] {
        rig.order(kind, prefix);
    }
    rig.restart();
    rig.has(&[A, "10.0.5.5/32 blackhole"]);
    assert_eq!(rig.reasons(Refused), ["it is on the never list", "it is outside the allow list"]);
    rig.orders.clear();
    rig.order(Blackhole, A);
    assert_eq!(rig.told[rig.told.len() - 3..][..2], [format!("release {A}"), format!("blackhole {A}")]);
    rig.has(&["10.0.1.0/24 blackhole"]);
}

#[test]
fn a_pause_withdraws_everything_until_it_ends() {
    let mut rig = Rig::new("");
    rig.begin("10.0.1.7");
    rig.order(Pause, "");
    rig.begin("10.0.2.7");
    rig.restart();
    rig.has(&[]);
    rig.orders.clear();
    rig.settle();
    rig.has(&[A, B]);
}

#[test]
fn a_proposal_names_the_route_that_confirming_it_sends() {
    let wide = format!("{BLACKHOLE}[output.out]\nkind = 'command'\nprogram = 'x'\nblackhole.length_v4 = 22");
    let neighbor =
        format!("[[policy]]\nprefixes = ['10.0.2.0/23']\naction = 'blackhole'\nconfirm = true\n{wide}");
    let asking = "[[policy]]\nconfirm = true\n";
    let beside = format!("{asking}[[policy]]\nprefixes = ['10.0.1.128/25']\nconfirm = true");
    for (rules, prefix) in [
        (wide.as_str(), "10.0.0.0/22"),
        (&neighbor, "10.0.0.0/22"),
        (asking, "10.0.1.0/24"),
        (&beside, "10.0.1.0/24"),
    ] {
        let mut rig = Rig::new(rules);
        let attack = rig.begin("10.0.1.7");
        let listed =
            |rig: &Rig| Vec::from_iter(rig.plan.diversions().iter().map(|own| (own.prefix, own.state)));
        assert_eq!(listed(&rig), [(net(prefix), Proposed)]);
        rig.order(Confirm, &attack.to_string());
        assert_eq!(listed(&rig), [(net(prefix), Announced)]);
    }
}

#[test]
fn an_open_attack_gets_the_policies_of_the_customer_that_the_list_names_now() {
    let policies = |names| format!("[[policy]]\naction = 'blackhole'\n[[policy]]\ncustomers = {names}");
    for before in ["acme", "retail"] {
        let mut rig = Rig::new(&policies("['acme', 'corp']"));
        rig.list(&[(A, before)]);
        rig.begin_with("r0", "10.0.1.7", |began| began.customer = Some(before.into()));
        rig.list(&[(A, "corp")]);
        rig.has(&[A]);
        rig.reload(&policies("['corp']"));
        rig.restart();
        rig.has(&[A]);
    }
}

#[test]
fn a_confirmation_widens_no_route_that_was_not_proposed() {
    let mut rig = Rig::new(
        "[[policy]]\n[[policy]]\naction = 'blackhole'\nconfirm = true
        [[policy]]\nprefixes = ['10.0.1.128/25']\nconfirm = true",
    );
    let attack = rig.begin("10.0.1.7");
    rig.order(Confirm, &attack.to_string());
    rig.has(&["10.0.1.0/25", "10.0.1.7/32 blackhole"]);
}

#[test]
fn a_held_rule_is_no_longer_listed_for_a_flood_that_has_outgrown_it() {
    let mut rig = Rig::new("[[policy]]\naction = 'flowspec'\nfrom_bps = 5");
    let [_, small] = [9, 1].map(|bps| {
        rig.open.clone().keys().for_each(|id| rig.end(id));
        rig.begin_with("r0", "10.0.1.7", |began| (began.vectors, began.bps) = (vec![Vector::Ntp], bps))
    });
    let is_listed = |rig: &Rig| rig.plan.diversions().iter().any(|own| own.attacks.contains(&small));
    assert!(is_listed(&rig));
    let changed = serde_json::json!({"id": small, "victim": "10.0.1.7/32", "vectors": ["ntp", "syn"], "source_ports": [],
        "routers": 2, "entrances": [], "peak_pps": 1, "peak_bps": 1});
    rig.record(small.region.clone(), |verdict| {
        verdict.changed.push(serde_json::from_value(changed).unwrap())
    });
    assert!(!is_listed(&rig) && rig.in_force.len() == 2);
}

#[test]
fn an_open_attack_gets_the_general_policies_if_its_prefix_passes_to_a_customer_with_none() {
    let mut rig = Rig::new("[[policy]]\naction = 'blackhole'\n[[policy]]\ncustomers = ['acme']");
    rig.list(&[("10.0.0.0/23", "acme")]);
    rig.begin_with("r0", "10.0.1.7", |began| began.customer = Some("acme".into()));
    rig.list(&[("10.0.0.0/23", "acme"), (A, "shop")]);
    rig.has(&["10.0.1.7/32 blackhole"]);
}

const BESIDE_ONE_TO_CONFIRM: &str =
    "[[policy]]\nmin_routers = 5\n[[policy]]\nprefixes = ['10.0.1.128/25']\nconfirm = true";

#[test]
fn a_confirmed_route_stays_whole_when_enough_routers_see_its_flood() {
    let mut rig = Rig::new(BESIDE_ONE_TO_CONFIRM);
    let attack = rig.begin("10.0.1.7");
    rig.order(Confirm, &attack.to_string());
    rig.open.get_mut(&attack).unwrap().routers = 8;
    rig.read_growth();
    rig.wait(1);
    rig.has(&[A]);
}

#[test]
fn a_confirmation_widens_no_route_that_enough_routers_had_seen() {
    let mut rig = Rig::new(BESIDE_ONE_TO_CONFIRM);
    let attack = rig.begin_with("r0", "10.0.1.7", |began| began.routers = 8);
    rig.order(Confirm, &attack.to_string());
    assert!(rig.in_force.keys().all(|own| own.prefix != net(A)), "nobody proposed its neighbour");
}
