//! An iBGP peer gets each victim's own prefix, and as many routes for it as its budget allows.

use floodwatch_model::mitigation::DiversionState::{Announced, Held, Proposed, Queued};
use floodwatch_model::mitigation::OrderKind::{Confirm, Release};
use floodwatch_routes::{NO_EXPORT, Route};

use super::rig::Rig;
use super::speakers::{SPEAKER, speaker};

const WIDE: &str = "10.0.4.0/23";
const PARTLY: &str = "partly diverted: some of its /24s are not announced";

pub fn ibgp(rules: &str) -> String {
    format!("{rules}\n{}", SPEAKER.replace("divert.length_v4 = 24", ""))
}

fn hosts(rig: &mut Rig, hosts: &[&str]) {
    hosts.iter().for_each(|host| _ = rig.begin(host));
}

#[test]
fn only_an_ibgp_peer_gets_a_host_route_that_beats_customers_and_is_not_exported() {
    for (rules, prefix, is_ibgp) in [
        (ibgp(""), "10.0.1.7/32", true),
        (SPEAKER.into(), "10.0.1.0/24", true),
        (ibgp("").replace("peer_as = 1", "peer_as = 2"), "10.0.1.0/24", false),
    ] {
        let mut rig = Rig::new(&rules);
        rig.begin("10.0.1.7");
        rig.has(&[prefix]);
        let table = speaker(&mut rig).tables.values().next().unwrap();
        let Some(Route::Unicast(route)) = table.routes().next() else { panic!("{table:?}") };
        assert_eq!(
            (route.local_preference > Some(500), route.communities.contains(&NO_EXPORT)),
            (is_ibgp, is_ibgp)
        );
    }
}

#[test]
fn a_wide_victim_gets_its_blocks_from_spare_budget_and_is_partly_diverted_without() {
    let mut rig = Rig::new(&ibgp("max_routes = 3"));
    let wide = rig.begin(WIDE);
    rig.has(&[WIDE, "10.0.4.0/24", "10.0.5.0/24"]);
    assert_eq!(rig.reasons(Announced), ["", "", ""]);

    let small = rig.begin_with("r0", "10.0.1.7", |began| began.bps = 1);
    rig.has(&["10.0.1.7/32", WIDE, "10.0.5.0/24"]);
    assert_eq!(rig.reasons(Announced), ["", PARTLY, ""]);
    rig.end(&small);
    rig.wait(11);
    assert_eq!(rig.reasons(Announced), ["", "", ""]);

    rig.end(&wide);
    for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
        step(&mut rig);
        assert_eq!(rig.reasons(Held), ["", "", ""]);
    }
    rig.wait(11);
    rig.has(&[]);
}

#[test]
fn a_victim_with_more_blocks_than_the_budget_has_places_asks_for_no_more() {
    let mut rig = Rig::new(&ibgp("max_routes = 5"));
    rig.begin("10.0.0.0/8");
    assert_eq!((rig.in_force.len(), rig.reasons(Queued).len()), (5, 1));
    assert_eq!(rig.reasons(Announced)[0], PARTLY);
}

#[test]
fn a_hold_announces_no_block_that_the_attack_lacked() {
    let mut rig = Rig::new(&ibgp("max_routes = 1"));
    let wide = rig.begin(WIDE);
    rig.end(&wide);
    rig.reload(&ibgp(""));
    rig.has(&[WIDE]);
}

#[test]
fn no_diversion_undercuts_its_victims_blackhole() {
    let ladder = "[[policy]]\n[[policy]]\naction = 'blackhole'\nfrom_bps = 9";
    let mut rig = Rig::new(&ibgp(ladder));
    let wide = rig.begin(WIDE);
    rig.order(Confirm, &wide.to_string());
    rig.has(&["10.0.4.0/23 blackhole"]);
    rig.end(&wide);
    rig.begin_with("r0", WIDE, |began| began.bps = 1);
    rig.has(&["10.0.4.0/23 blackhole"]);

    let mut rig = Rig::new(&(ibgp(ladder) + "blackhole.length_v4 = 24"));
    rig.begin("10.0.1.7");
    rig.has(&["10.0.1.0/24 blackhole"]);
}

#[test]
fn each_block_of_a_proposed_diversion_is_proposed() {
    let mut rig = Rig::new(&ibgp("[[policy]]\nconfirm = true"));
    let wide = rig.begin(WIDE);
    assert_eq!((rig.in_force.len(), rig.reasons(Proposed).len()), (0, 3));
    rig.order(Confirm, &wide.to_string());
    rig.has(&[WIDE, "10.0.4.0/24", "10.0.5.0/24"]);
}

#[test]
fn hosts_that_do_not_fit_are_merged_into_their_block_through_their_hold() {
    let mut rig = Rig::new(&ibgp("max_routes = 3"));
    hosts(&mut rig, &["10.0.1.1", "10.0.1.2", "10.0.2.1"]);
    rig.has(&["10.0.1.1/32", "10.0.1.2/32", "10.0.2.1/32"]);
    rig.begin("10.0.2.2");
    let merged = ["10.0.1.1/32", "10.0.1.2/32", "10.0.2.0/24"];
    rig.has(&merged);
    rig.begin("10.0.2.3");
    rig.has(&merged);
    rig.open.clone().keys().for_each(|id| rig.end(id));
    for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
        step(&mut rig);
        rig.has(&merged);
    }
    rig.wait(11);
    rig.has(&[]);
}

#[test]
fn the_hosts_of_one_block_make_room_for_a_victim_in_another() {
    let mut rig = Rig::new(&ibgp("max_routes = 3"));
    hosts(&mut rig, &["10.0.1.1", "10.0.1.2", "10.0.1.3", "10.0.2.1"]);
    rig.has(&["10.0.1.0/24", "10.0.2.1/32"]);
    rig.order(Release, "10.0.1.1");
    rig.has(&["10.0.1.0/24", "10.0.2.1/32"]);
}

#[test]
fn a_merged_route_spares_what_the_rules_spare_and_no_lone_or_confirmed_host_is_widened() {
    let spared = "[[policy]]\nprefixes = ['10.0.1.128/25']\naction = 'none'";
    let mut rig = Rig::new(&ibgp(&format!("max_routes = 2\nnever = ['10.0.1.64/26']\n{spared}")));
    hosts(&mut rig, &["10.0.1.1", "10.0.2.1", "10.0.1.2", "10.0.3.1"]);
    rig.has(&["10.0.1.0/26", "10.0.2.1/32"]);

    let mut rig = Rig::new(&ibgp("max_routes = 1\n[[policy]]\nconfirm = true"));
    for host in ["10.0.1.1", "10.0.1.2"] {
        let attack = rig.begin(host);
        rig.order(Confirm, &attack.to_string());
    }
    rig.has(&["10.0.1.1/32"]);
}

#[test]
fn a_route_that_was_widened_before_the_default_changed_stays_for_its_attack() {
    for policy in ["", "[[policy]]\nconfirm = true"] {
        let mut rig = Rig::new(&format!("{policy}\n{SPEAKER}"));
        let attack = rig.begin("10.0.1.7");
        rig.order(Confirm, &attack.to_string());
        rig.restart_with(&ibgp(policy));
        rig.has(&["10.0.1.0/24"]);
        assert_eq!(speaker(&mut rig).withdrawals, 0);
    }
}
