//! A release that names one route or rule takes no other.

use floodwatch_model::attack::Vector;
use floodwatch_model::mitigation::DiversionState::Refused;
use floodwatch_model::mitigation::OrderKind::{Blackhole, Confirm, Divert, Release};

use super::A;
use super::rig::Rig;

const HOST: &str = "10.0.1.7";
const NTP: &str = "10.0.1.7/32 discard udp from port 123 over 300 bytes";
const FRAGMENTS: &str = "10.0.1.7/32 discard udp fragments over 900 bytes";

fn filtered_and_diverted() -> Rig {
    let mut rig = Rig::new("[[policy]]\naction = 'flowspec'\notherwise = 'divert'");
    rig.begin_with("r0", HOST, |began| began.vectors.push(Vector::Ntp));
    rig.has(&[A, NTP, FRAGMENTS]);
    rig
}

#[test]
fn one_rule_goes_until_the_release_is_taken_back() {
    let mut rig = filtered_and_diverted();
    rig.release_only(HOST, "discard udp fragments over 900 bytes");
    for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
        step(&mut rig);
        rig.has(&[A, NTP]);
        assert_eq!(rig.reasons(Refused), ["released by noc (order 1)"]);
    }
    rig.order(Confirm, "r0-1-1");
    rig.has(&[A, NTP, FRAGMENTS]);
}

#[test]
fn the_rules_outlast_the_release_of_the_diversion_around_them() {
    let mut rig = filtered_and_diverted();
    rig.release_only(HOST, "divert");
    rig.has(&[A, NTP, FRAGMENTS]);
    rig.release_only(A, "divert");
    rig.has(&[NTP, FRAGMENTS]);
    rig.end(&"r0-1-1".parse().unwrap());
    rig.release_only(HOST, "limit udp from port 123 over 300 bytes to 100000 bit/s");
    rig.has(&[FRAGMENTS]);
}

#[test]
fn of_the_manual_routes_only_the_named_one_goes() {
    let mut rig = Rig::new("");
    rig.order(Divert, A);
    rig.order(Divert, HOST);
    rig.order(Blackhole, A);
    rig.release_only(A, "blackhole");
    rig.has(&[A, "10.0.1.7/32"]);
    rig.release_only(A, "divert");
    rig.has(&["10.0.1.7/32"]);
}

#[test]
fn the_release_of_a_persons_rule_that_is_about_no_attack_leaves_the_like_rules_of_policies_inside() {
    let (mut rig, rule) = (filtered_and_diverted(), "discard udp from port 123 over 300 bytes");
    rig.filter("10.0.0.0/16", rule);
    rig.give_edited(Release, "10.0.0.0/16", |order| {
        order.only = rule.parse().ok();
        order.up_to.values_mut().for_each(|seq| *seq = 0);
    });
    rig.has(&[A, NTP, FRAGMENTS]);
}
