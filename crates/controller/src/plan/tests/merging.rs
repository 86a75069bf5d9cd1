//! A campaign's Flowspec rules are merged by their match, to fit the budget.

use floodwatch_model::attack::AttackId;
use floodwatch_model::attack::Vector::{self, Cldap, Memcached, Ntp, Ssdp, Syn};
use floodwatch_model::header::{AttackHeaders, GroupHeaders, Header};
use floodwatch_model::mitigation::DiversionState::Queued;
use floodwatch_model::mitigation::OrderKind::{Confirm, Release};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_routes::Change;

use super::rig::{Rig, net};
use super::speakers::{SPEAKER, speaker};

pub const NTP: &str = "discard udp from port 123 over 300 bytes";
const FRAGMENTS: &str = "discard udp fragments over 900 bytes";

/// `top` has more keys of the file, and `policy` more of its policy.
pub fn with_budget(rules: usize, top: &str, policy: &str) -> Rig {
    let mut rig = Rig::new(&format!(
        "max_rules = {rules}\n{top}\n[[policy]]\naction = 'flowspec'\n{policy}\n{SPEAKER}"
    ));
    rig.list(&[("10.0.0.0/16", "cable"), ("10.1.0.0/16", "hosting")]);
    rig
}

pub fn flood(rig: &mut Rig, vector: Vector, hosts: &[&str]) -> Vec<AttackId> {
    hosts.iter().map(|host| rig.begin_with("r0", host, |began| began.vectors = vec![vector])).collect()
}

/// Of the rules for a reflector's port.
pub fn prefixes(rig: &Rig) -> Vec<String> {
    let rules = rig.in_force.keys().filter(|own| own.filter.is_some_and(|filter| !filter.fragment));
    rules.map(|own| own.prefix.to_string()).collect()
}

#[test]
fn rules_that_would_pass_the_budget_become_one_on_the_narrowest_prefix_through_their_hold() {
    let mut rig = with_budget(3, "", "otherwise = 'divert'");
    flood(&mut rig, Ntp, &["10.0.4.1", "10.0.5.1", "10.0.6.1"]);
    assert_eq!(prefixes(&rig), ["10.0.4.1/32", "10.0.5.1/32", "10.0.6.1/32"]);
    flood(&mut rig, Ntp, &["10.0.7.1"]);
    let merged = format!("10.0.4.0/22 {NTP}");
    rig.has(&[&merged]);

    assert!(rig.plan.diversions().iter().any(|row| row.merged_for == [Ntp]));

    let told = rig.told.len();
    flood(&mut rig, Ntp, &["10.0.4.2", "10.0.7.9"]);
    for step in [Rig::restart, Rig::restart_empty] {
        step(&mut rig);
        rig.has(&[&merged]);
    }
    rig.open.clone().keys().for_each(|id| rig.end(id));
    rig.restart();
    rig.wait(9);
    rig.has(&[&merged]);
    assert!(rig.told[told..].iter().all(|line| line == "filter 10.0.4.0/22"), "{:?}", rig.told);
    rig.wait(2);
    rig.has(&[]);
    assert_eq!((rig.count("divert"), speaker(&mut rig).most_routes), (0, 3));
}

#[test]
fn a_merged_rule_outlasts_the_loss_of_the_state_folder_until_its_hold_is_over() {
    let mut rig = with_budget(2, "", "");
    flood(&mut rig, Ntp, &["10.0.4.1", "10.0.4.2", "10.0.4.3"]).iter().for_each(|id| rig.end(id));
    rig.restart_empty();
    rig.wait(9);
    assert_eq!(prefixes(&rig), ["10.0.4.0/30"]);
    rig.wait(2);
    rig.has(&[]);
}

#[test]
fn a_broad_policy_spends_no_place_on_fragments_that_a_campaign_lacks() {
    let mut rig = with_budget(2, "", "broad = true\notherwise = 'divert'");
    flood(&mut rig, Ntp, &["10.0.4.1", "10.0.4.2", "10.0.4.3"]);
    rig.has(&[&format!("10.0.4.0/30 {NTP}")]);
}

#[test]
fn a_merged_rule_widens_only_when_the_budget_is_full_again() {
    let mut rig = with_budget(2, "", "");
    flood(&mut rig, Ntp, &["10.0.4.1", "10.0.4.2", "10.0.4.3", "10.0.9.1"]);
    assert_eq!(prefixes(&rig), ["10.0.4.0/30", "10.0.9.1/32"]);
    flood(&mut rig, Ntp, &["10.0.10.1"]);
    assert_eq!(prefixes(&rig), ["10.0.0.0/20"]);
}

#[test]
fn only_one_rule_goes_before_the_merged_one_comes_and_in_the_same_update() {
    let mut rig = with_budget(3, "", "");
    flood(&mut rig, Ntp, &["10.0.4.1", "10.0.5.1", "10.0.6.1"]);
    speaker(&mut rig).differences.clear();
    flood(&mut rig, Ntp, &["10.0.7.1"]);
    let announces = |changes: &Vec<Change>| {
        Vec::from_iter(changes.iter().map(|change| matches!(change, Change::Announce { .. })))
    };
    assert!(speaker(&mut rig).differences.iter().map(announces).eq([[false, true], [false, false]]));
}

#[test]
fn a_merged_rule_stays_in_one_row_and_obeys_the_lists_and_each_addresss_policy() {
    let hosts = ["10.0.1.1", "10.0.1.100", "10.0.1.130", "10.0.1.250"];
    let apart = ["10.0.1.0/25", "10.0.1.130/32", "10.0.1.250/32"];
    for (top, policy, row) in [
        ("never = ['10.0.1.200/32']", "", None),
        ("", "[[policy]]\nprefixes = ['10.0.1.200/32']\naction = 'none'", None),
        ("", "", Some("10.0.1.200/32")),
    ] {
        let mut rig = with_budget(3, top, policy);
        rig.list(&Vec::from_iter(row.into_iter().chain(["10.0.0.0/16"]).map(|row| (row, "cable"))));
        flood(&mut rig, Ntp, &hosts);
        assert_eq!(prefixes(&rig), apart);
    }

    let mut rig = with_budget(3, "", "");
    flood(&mut rig, Ntp, &hosts);
    assert_eq!(prefixes(&rig), ["10.0.1.0/24"]);
    rig.list(&[("10.0.0.0/16", "cable"), ("10.0.1.200/32", "shop")]);
    assert_eq!(prefixes(&rig), apart);

    let mut rig = with_budget(1, "", "");
    flood(&mut rig, Ntp, &["10.0.255.255", "10.1.0.0", "10.2.0.1", "10.2.0.2"]);
    assert_eq!(prefixes(&rig), ["10.0.255.255/32"]);
}

#[test]
fn rules_that_are_broad_limit_a_rate_or_were_confirmed_are_not_merged() {
    for (policy, vector) in [("broad = true", Syn), ("rate_bps = 1e6", Ntp), ("confirm = true", Ntp)] {
        let mut rig = with_budget(2, "", policy);
        for attack in flood(&mut rig, vector, &["10.0.1.1", "10.0.1.2", "10.0.1.3"]) {
            rig.order(Confirm, &attack.to_string());
        }
        assert_eq!(prefixes(&rig), ["10.0.1.1/32", "10.0.1.2/32"], "{policy}");
    }
}

#[test]
fn only_a_flood_of_long_answers_needs_a_place_for_its_fragments() {
    let mut rig = with_budget(4, "", "otherwise = 'divert'");
    flood(&mut rig, Ssdp, &["10.1.0.1"]);
    rig.has(&["10.1.0.1/32 discard udp from port 1900", &format!("10.1.0.1/32 {FRAGMENTS}")]);
    flood(&mut rig, Cldap, &["10.0.1.1", "10.0.1.2", "10.0.1.3"]);
    flood(&mut rig, Memcached, &["10.1.0.2"]);
    rig.has(&[
        "10.0.1.0/30 discard udp from port 389",
        &format!("10.0.1.0/30 {FRAGMENTS}"),
        "10.1.0.1/32 discard udp from port 1900",
        "10.1.0.2/32 discard udp from port 11211",
    ]);
    assert!(rig.reasons(Queued).is_empty());
}

#[test]
fn what_does_not_fit_after_merging_gets_the_policys_otherwise_and_displaces_no_campaign() {
    let mut rig = with_budget(1, "", "otherwise = 'divert'");
    flood(&mut rig, Ntp, &["10.0.1.1", "10.0.1.2", "10.0.1.3"]);
    rig.begin_with("r0", "10.1.0.1", |began| (began.vectors, began.bps) = (vec![Ssdp], 3 * began.bps));
    rig.has(&[&format!("10.0.1.0/30 {NTP}"), "10.1.0.0/24"]);
    rig.begin_with("r0", "10.1.1.1", |began| (began.vectors, began.bps) = (vec![Memcached], 7 * began.bps));
    rig.has(&["10.0.1.0/24", "10.1.0.0/24", "10.1.1.1/32 discard udp from port 11211"]);
}

#[test]
fn a_held_rule_is_merged_rather_than_displaced_but_holds_alone_merge_nothing() {
    for (next, expected) in
        [("10.0.1.3", &["10.0.1.0/30"][..]), ("10.1.0.1", &["10.0.1.2/32", "10.1.0.1/32"])]
    {
        let mut rig = with_budget(2, "", "");
        flood(&mut rig, Ntp, &["10.0.1.1", "10.0.1.2"]).iter().for_each(|id| rig.end(id));
        flood(&mut rig, Ntp, &[next]);
        assert_eq!(prefixes(&rig), expected);
    }
}

#[test]
fn the_last_victim_of_a_campaign_gets_its_own_rule_back() {
    let mut rig = with_budget(4, "", "");
    let attacks = flood(&mut rig, Ntp, &["10.0.1.1", "10.0.1.2", "10.0.1.3", "10.0.1.4", "10.0.1.5"]);
    attacks[3..].iter().for_each(|id| rig.end(id));
    rig.wait(11);
    assert_eq!(prefixes(&rig), ["10.0.1.0/29"]);
    attacks[1..3].iter().for_each(|id| rig.end(id));
    rig.wait(11);
    assert_eq!(prefixes(&rig), ["10.0.1.1/32"]);
}

#[test]
fn the_plain_release_of_a_wide_rule_takes_no_victims_own() {
    let mut rig = with_budget(2, "", "");
    flood(&mut rig, Ntp, &["10.0.1.1", "10.0.1.2"]);
    rig.release_only("10.0.0.0/20", NTP);
    assert_eq!(prefixes(&rig), ["10.0.1.1/32", "10.0.1.2/32"]);
}

#[test]
fn a_released_merged_rule_returns_for_its_attacks_neither_merged_nor_as_their_own() {
    let mut rig = with_budget(2, "", "");
    flood(&mut rig, Ntp, &["10.0.1.1", "10.0.1.2", "10.0.1.3", "10.0.1.4"]);
    flood(&mut rig, Ntp, &["10.0.1.5"]);
    rig.order(Release, "10.0.1.1");
    assert_eq!(prefixes(&rig), ["10.0.1.0/29"]);
    rig.give_edited(Release, "10.0.1.0/29", |order| {
        (order.only, order.takes_inside) = (NTP.parse().ok(), true);
    });
    for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
        step(&mut rig);
        assert_eq!(prefixes(&rig), [""; 0]);
    }
    flood(&mut rig, Ntp, &["10.0.1.6"]);
    assert_eq!(prefixes(&rig), ["10.0.1.6/32"]);
}

#[test]
fn a_campaign_of_thousands_costs_a_few_changes_for_each_place_and_then_none() {
    let mut rig = with_budget(50, "", "otherwise = 'divert'");
    rig.checks_invariants = false;
    for number in 0..2_000_u32 {
        let [.., high, low] = number.wrapping_mul(40_503).to_be_bytes();
        rig.begin_with("r0", &format!("10.{}.{high}.{low}", number % 2), |began| {
            (began.vectors, began.bps) = (vec![[Ntp, Ssdp][number as usize % 2]], 1 << (20 + number % 12));
        });
        // The rig dates each verdict one tick after the last.
        rig.now.wall.0 += 50;
    }
    let tables = &speaker(&mut rig).tables;
    let prefixes = tables.values().flat_map(|table| table.targets()).map(|target| target.prefix);
    assert!(prefixes.eq(["10.0.0.0/16", "10.1.0.0/16"].map(net)));
    assert!(rig.told.len() < 5 * 50 && rig.reasons(Queued).is_empty(), "{}", rig.told.len());
}

#[test]
fn a_merged_rule_leaves_out_an_address_whose_calm_traffic_over_f_routers_show_it_to_match() {
    let whole = &["10.0.1.0/24"][..];
    for (address, routers, expected) in [
        ("10.0.1.200", 2, &["10.0.1.0/25", "10.0.1.130/32", "10.0.1.250/32"][..]),
        ("10.0.1.200", 1, whole),
        ("10.0.1.100", 2, whole),
    ] {
        let mut rig = with_budget(3, "", "");
        flood(&mut rig, Ssdp, &["10.0.1.1", "10.0.1.100", "10.0.1.130", "10.0.1.250"]);
        let sample =
            Sample { destination: Sample::destination_of(address.parse().unwrap()), ..Sample::default() };
        let calm =
            (0..4).map(|number| Header::of(&sample, VantageId(number % routers), rig.now.wall)).collect();
        let groups = [("c0".into(), GroupHeaders { liars: 1, calm, ..Default::default() })].into();

        let unanswered = rig.plan.start_trial().unwrap();
        rig.wait(2);
        // The victims' own rule for fragments is on trial too.
        let fragments = rig.plan.start_trial().filter(|own| own.filter.fragment).unwrap();
        rig.plan.on_trial(&fragments, &AttackHeaders { unheard: Some([].into()), ..Default::default() });
        rig.wait(1);
        let trial = rig.plan.start_trial().unwrap();
        assert_eq!((trial.filter, trial.prefix), (unanswered.filter, net("10.0.1.0/24")));
        rig.plan.on_trial(&trial, &AttackHeaders { groups, unheard: Some([].into()), ..Default::default() });
        rig.wait(2);
        assert_eq!(prefixes(&rig), expected);
        assert!(rig.plan.start_trial().is_none());
    }
}

#[test]
fn an_address_that_one_router_speaks_for_is_left_out_until_victims_need_the_places() {
    let mut rig = with_budget(12, "", "otherwise = 'divert'");
    let hosts = Vec::from_iter((0..14).map(|place| format!("10.0.1.{}", 1 + 18 * place)));
    flood(&mut rig, Ssdp, &Vec::from_iter(hosts.iter().map(String::as_str)));
    let bystanders = ["10.0.1.100", "10.0.1.120", "10.0.1.200"];
    let sight = |address: &str| {
        let destination = Sample::destination_of(address.parse().unwrap());
        Header::of(&Sample { destination, ..Sample::default() }, VantageId(1), Default::default())
    };
    let calm = bystanders.map(sight).into();
    let answer = AttackHeaders {
        groups: [("c0".into(), GroupHeaders { liars: 1, calm, ..Default::default() })].into(),
        unheard: Some([].into()),
        ..Default::default()
    };
    let try_all = |rig: &mut Rig| {
        for _ in 0..10 {
            rig.plan.start_trial().into_iter().for_each(|trial| rig.plan.on_trial(&trial, &answer));
            rig.wait(1);
        }
    };
    let is_covered = |rig: &Rig, host: &str| {
        prefixes(rig).iter().any(|own| net(own).contains(&net(&format!("{host}/32"))))
    };
    try_all(&mut rig);
    assert!(!is_covered(&rig, bystanders[0]) && hosts.iter().all(|host| is_covered(&rig, host)));

    // Nothing can be merged with these, and one rule for the first campaign is all that fits beside them.
    let others = Vec::from_iter((0..11).map(|place| format!("10.2.{place}.1")));
    flood(&mut rig, Ssdp, &Vec::from_iter(others.iter().map(String::as_str)));
    try_all(&mut rig);
    assert_eq!(rig.count("divert"), 0);
    assert!(hosts.iter().chain(&others).all(|host| is_covered(&rig, host)), "{:?}", prefixes(&rig));
}
