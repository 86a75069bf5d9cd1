//! Operators' own Flowspec rules.

use std::time::Duration;

use floodwatch_model::attack::Vector;
use floodwatch_model::mitigation::DiversionState::Refused;
use floodwatch_model::mitigation::OrderKind::{Blackhole, Divert, Filter, Pause, Release};

use super::A;
use super::rig::Rig;

const HOST: &str = "10.0.1.7";
const PINGS: &str = "10.0.1.7/32 discard icmp";
const GAME: &str = "10.0.1.7/32 limit udp to port 27015 to 1000000 bit/s";

fn with_two_filters() -> Rig {
    let mut rig = Rig::new("");
    rig.order(Divert, HOST);
    rig.filter(HOST, "discard icmp");
    rig.filter(HOST, "discard udp to port 27015");
    rig.filter(HOST, "limit udp to port 27015 to 1000000 bit/s");
    rig
}

#[test]
fn a_prefix_has_a_filter_for_each_match_beside_its_route_and_they_outlast_restarts() {
    let mut rig = with_two_filters();
    for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
        step(&mut rig);
        rig.has(&["10.0.1.7/32", GAME, PINGS]);
    }
    rig.release_only(HOST, "discard udp to port 27015");
    rig.has(&["10.0.1.7/32", PINGS]);
}

#[test]
fn a_wider_release_or_a_pause_ends_them_also_while_the_controller_is_down_and_loses_its_folder() {
    for (kind, prefix) in [(Release, A), (Pause, "")] {
        let mut rig = with_two_filters();
        rig.is_up = false;
        rig.give_edited(kind, prefix, |_| {});
        rig.restart_empty();
        rig.has(&[]);
    }
}

#[test]
fn a_filter_expires_and_leaves_a_policys_rule_with_the_same_match() {
    let mut rig = Rig::new("[[policy]]\naction = 'flowspec'");
    rig.begin_with("r0", HOST, |began| began.vectors = vec![Vector::Memcached]);
    let by_policy = rig.in_force.clone();
    let (rule, until) = ("limit udp from port 11211 to 1000000 bit/s", rig.now.wall + Duration::from_secs(5));
    rig.give_edited(Filter, HOST, |order| (order.rule, order.expires_ms) = (rule.parse().ok(), Some(until)));
    assert!(rig.in_force.values().any(|(_, words)| words.as_deref() == Some(rule)));
    rig.wait(6);
    assert_eq!(rig.in_force, by_policy);
}

#[test]
fn a_filter_obeys_the_never_list_and_each_refusal_is_listed() {
    let mut rig = Rig::new("never = ['10.0.1.128/25']");
    rig.filter(A, "discard gre");
    rig.filter("192.0.2.1", "discard gre");
    rig.filter("192.0.2.1", "discard icmp");
    rig.has(&["10.0.1.0/25 discard gre"]);
    assert_eq!(rig.reasons(Refused).len(), 3);
}

#[test]
fn a_filter_does_not_keep_an_ordered_blackhole_from_a_diversion_inside_it() {
    let mut rig = Rig::new("");
    rig.begin(HOST);
    rig.filter("10.0.0.0/23", "discard gre");
    rig.order(Blackhole, "10.0.0.0/22");
    rig.has(&["10.0.0.0/22 blackhole", "10.0.0.0/23 discard gre", "10.0.1.0/24 blackhole"]);
}

#[test]
fn a_policys_rate_limit_discards_for_as_long_as_an_order_around_it_does() {
    let limits = |rig: &Rig| {
        let rules = rig.in_force.values().filter_map(|(_, words)| words.clone());
        Vec::from_iter(rules.filter(|words| words.starts_with("limit")))
    };
    for (prefix, rule, left) in
        [(HOST, "discard udp", 0), (A, "discard udp from port 123", 1), (A, "discard tcp", 2)]
    {
        let mut rig = Rig::new("[[policy]]\naction = 'flowspec'\nrate_bps = 1e6");
        rig.begin_with("r0", HOST, |began| began.vectors = vec![Vector::Ntp]);
        let by_policy = rig.in_force.clone();
        let until = rig.now.wall + Duration::from_secs(30);
        rig.give_edited(Filter, prefix, |order| {
            (order.rule, order.expires_ms) = (rule.parse().ok(), Some(until))
        });
        for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
            step(&mut rig);
            assert_eq!((rig.in_force.len(), limits(&rig).len()), (3, left), "{rule}");
        }
        rig.wait(32);
        assert_eq!(rig.in_force, by_policy);
    }
}

#[test]
fn an_order_to_discard_says_so_for_as_long_as_a_limit_that_may_sort_first_overlaps_it() {
    for (prefix, rule, is_shadowed) in [
        (A, "discard udp to port 80", true),
        (HOST, "discard udp of 400-500 bytes", true),
        // The test of the destination port sorts it ahead of the limit.
        (HOST, "discard udp to port 80", false),
        (A, "discard udp under 200 bytes", false),
        (A, "discard udp", false),
        (A, "discard tcp", false),
    ] {
        let mut rig = Rig::new("[[policy]]\naction = 'flowspec'\nrate_bps = 1e6");
        let is_told = |rig: &Rig| {
            rig.plan
                .diversions()
                .iter()
                .any(|row| row.reason.as_ref().is_some_and(|it| it.contains("rate limit")))
        };
        rig.filter(prefix, rule);
        let attack = rig.begin_with("r0", HOST, |began| began.vectors = vec![Vector::Ntp]);
        assert_eq!(is_told(&rig), is_shadowed, "{rule} on {prefix}");
        rig.end(&attack);
        rig.wait(11);
        assert!(!is_told(&rig));
    }
}
