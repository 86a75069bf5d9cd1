//! Mined rules, and operators' own.

use std::time::Duration;

use floodwatch_model::attack::{AttackId, Vector};
use floodwatch_model::headers::{AttackHeaders, Header, RouterHeaders};
use floodwatch_model::mitigation::DiversionState::{Held, Proposed, Refused};
use floodwatch_model::mitigation::OrderKind::{Divert, Filter, Release};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use serde_json::{Value, from_value, json};

use super::A;
use super::rig::{COMMAND, Rig};
use super::speakers::SPEAKER;

const ADAPTIVE: &str = "[[policy]]\naction = 'flowspec'\nadaptive = true\n";
const DIVERTS: &str = "[[policy]]\naction = 'flowspec'\nadaptive = true\notherwise = 'divert'\n";
const SNMP_RULE: &str = "10.0.1.7/32 discard udp from port 161";
const SSDP_RULE: &str = "10.0.1.7/32 discard udp from port 1900";

/// A flood's protocol and source port. No rule can tell the ACKs from a download.
type Flood = (u8, u16);
const SNMP: Flood = (Sample::UDP, 161);
const SSDP: Flood = (Sample::UDP, 1_900);
const ACKS: Flood = (Sample::TCP, 443);

fn begin(rig: &mut Rig, victim: &str) -> AttackId {
    rig.begin_with("r0", victim, |began| began.vectors = vec![Vector::Snmp, Vector::Ssdp, Vector::Ack])
}

/// Each of some routers shows its flood. One of them may lie.
fn headers_of(floods: &[Flood]) -> AttackHeaders {
    let router = |(&(protocol, source_port), vantage)| {
        let like = Sample {
            destination: Sample::ipv4(0x0a00_0107),
            weight: 1,
            length: 100,
            flags: Sample::ACK,
            ..Sample::default()
        };
        let sample = Sample { protocol, source_port, destination_port: 40_000, ..like };
        let recent = vec![Header::of(&sample, Default::default()); 100];
        RouterHeaders { vantage: VantageId(vantage), recent, recent_pps: 1e6, ..RouterHeaders::default() }
    };
    AttackHeaders { liars: 1, routers: floods.iter().zip(1..).map(router).collect() }
}

fn show(rig: &mut Rig, floods: &[Flood], ms: u32) {
    let headers = headers_of(floods);
    for _ in 0..ms / 100 {
        for job in rig.plan.start_mining() {
            rig.plan.on_mined(&job, job.find(vec![headers.clone()]));
        }
        rig.settle();
        rig.wait_ms(100);
    }
}

#[test]
fn rules_follow_the_flood_and_stay_through_its_hold_and_the_next_attack() {
    let mut rig = Rig::new(DIVERTS);
    let first = begin(&mut rig, "10.0.1.7");
    show(&mut rig, &[SNMP; 3], 100);
    rig.has(&[SNMP_RULE]);
    show(&mut rig, &[SNMP; 3], 10_000);
    show(&mut rig, &[SSDP; 3], 600);
    rig.has(&[SNMP_RULE, SSDP_RULE]);
    rig.end(&first);
    rig.wait(9);
    let next = begin(&mut rig, "10.0.1.7");
    show(&mut rig, &[SSDP; 3], 5_000);
    rig.end(&next);
    assert_eq!((rig.count("filter"), rig.count("unfilter"), rig.count("divert")), (2, 0, 0));
    rig.wait(11);
    rig.has(&[]);
}

#[test]
fn pulses_of_ever_new_vectors_never_leave_over_eight_rules() {
    let mut rig = Rig::new(ADAPTIVE);
    for port in 1..20 {
        let attack = begin(&mut rig, "10.0.1.7");
        show(&mut rig, &[(Sample::UDP, port); 3], 600);
        rig.end(&attack);
        assert_eq!(rig.in_force.len(), usize::from(port).min(8));
    }
}

#[test]
fn otherwise_acts_once_too_little_has_been_matched_for_three_seconds_on_end() {
    let mut rig = Rig::new(DIVERTS);
    begin(&mut rig, "10.0.1.7");
    for flood in [ACKS, SNMP, ACKS] {
        show(&mut rig, &[flood; 3], 2_500);
    }
    rig.has(&[SNMP_RULE]);
    show(&mut rig, &[ACKS; 3], 1_100);
    rig.has(&[A, SNMP_RULE]);
    show(&mut rig, &[SNMP; 3], 5_000);
    rig.has(&[A, SNMP_RULE]);
}

#[test]
fn a_leak_that_one_router_shows_only_proposes_a_blackhole() {
    let mut rig = Rig::new(&format!("{ADAPTIVE}otherwise = 'blackhole'"));
    begin(&mut rig, "10.0.1.7");
    show(&mut rig, &[SNMP, SNMP, ACKS], 5_000);
    rig.has(&[SNMP_RULE]);
    assert_eq!(rig.reasons(Proposed), ["too few routers show that the flood passes its rules"]);
    show(&mut rig, &[SNMP, ACKS, ACKS], 4_000);
    rig.has(&["10.0.1.7/32 blackhole", SNMP_RULE]);
}

#[test]
fn a_rule_that_no_router_has_matches_nothing() {
    for (budget, fails) in [(1, "nothing"), (9, "filter")] {
        let mut rig = Rig::new(&format!("max_rules = {budget}\n{DIVERTS}"));
        order(&mut rig, "10.0.9.9", json!({"match": {}}));
        rig.fails = vec![fails];
        begin(&mut rig, "10.0.1.7");
        show(&mut rig, &[SNMP; 3], 4_000);
        assert_eq!(rig.count("divert"), 1);
    }
}

#[test]
fn an_operators_rule_counts_as_matched() {
    let mut rig = Rig::new(DIVERTS);
    order(&mut rig, A, json!({"match": {"protocol": "tcp", "source_port": 443}}));
    begin(&mut rig, "10.0.1.7");
    show(&mut rig, &[ACKS; 3], 5_000);
    rig.has(&["10.0.1.0/24 discard tcp from port 443"]);
}

#[test]
fn an_attack_whose_samples_do_not_come_gets_the_rules_for_its_vectors_and_otherwise() {
    let mut rig = Rig::new(DIVERTS);
    begin(&mut rig, "10.0.1.7");
    show(&mut rig, &[SNMP], 2_900);
    rig.has(&[]);
    rig.wait_ms(200);
    rig.has(&[A, SNMP_RULE, SSDP_RULE, "10.0.1.7/32 discard udp fragments over 900 bytes"]);
}

#[test]
fn a_mined_rule_is_not_widened_and_keeps_out_of_never() {
    let mut rig =
        Rig::new(&format!("never = ['10.0.2.0/25']\n{ADAPTIVE}mark = 8\n{COMMAND}flowspec.length_v4 = 24"));
    for victim in ["10.0.1.7", "10.0.2.0/24", "192.0.2.1"] {
        begin(&mut rig, victim);
    }
    show(&mut rig, &[SNMP; 3], 100);
    rig.has(&[
        "10.0.1.7/32 mark udp from port 161 with DSCP 8",
        "10.0.2.128/25 mark udp from port 161 with DSCP 8",
    ]);
}

#[test]
fn a_mined_rule_outlasts_a_restart_even_if_the_folder_is_lost_and_the_flood_hidden() {
    for (output, is_lost) in [COMMAND, SPEAKER].into_iter().flat_map(|own| [(own, false), (own, true)]) {
        let mut rig = Rig::new(&format!("{ADAPTIVE}{output}"));
        let attack = begin(&mut rig, "10.0.1.7");
        show(&mut rig, &[SNMP; 3], 100);
        is_lost.then(|| std::mem::take(&mut rig.saved));
        rig.restart();
        rig.wait(1);
        assert!(rig.in_force.len() == 1 && rig.count("unfilter") == 0, "{output} {is_lost}: {:?}", rig.told);
        rig.end(&attack);
        rig.wait(11);
        rig.has(&[]);
    }
}

#[test]
fn a_job_from_before_the_last_report_was_read_undoes_none_of_its_rules() {
    let mut rig = Rig::new(ADAPTIVE);
    begin(&mut rig, "10.0.1.7");
    show(&mut rig, &[SNMP; 3], 100);
    rig.saved = Default::default();
    rig.restart_without_cluster();
    rig.list_open_attacks();
    rig.flush();
    let job = rig.plan.start_mining().remove(0);
    rig.settle();
    rig.plan.on_mined(&job, job.find(vec![headers_of(&[SSDP; 3])]));
    show(&mut rig, &[SSDP; 3], 1_000);
    rig.has(&[SNMP_RULE, SSDP_RULE]);
}

#[test]
fn a_command_gets_no_mined_rule_that_a_crash_would_forget() {
    let mut rig = Rig::new(ADAPTIVE);
    rig.is_disk_full = true;
    begin(&mut rig, "10.0.1.7");
    show(&mut rig, &[SNMP; 3], 1_000);
    rig.has(&[]);
    rig.is_disk_full = false;
    rig.wait_ms(200);
    rig.has(&[SNMP_RULE]);
}

fn order(rig: &mut Rig, prefix: &str, rule: Value) {
    rig.give(Filter, prefix, Some(Duration::from_secs(60)));
    rig.orders.last_mut().unwrap().rule = from_value(rule).unwrap();
    rig.settle();
}

#[test]
fn operators_rules_stand_side_by_side_within_the_bounds_until_they_end() {
    let mut rig = Rig::new("never = ['10.0.1.0/25']");
    order(&mut rig, A, json!({"match": {"protocol": "udp", "destination_port": 80}}));
    order(&mut rig, A, json!({"match": {"protocol": 50}, "then": {"redirect": "64500:1"}}));
    order(&mut rig, "10.0.2.7", json!({"match": {}}));
    order(&mut rig, "192.0.2.1", json!({"match": {}}));
    rig.restart();
    let other = "10.0.2.7/32 discard all";
    rig.has(&["10.0.1.128/25 discard udp to port 80", "10.0.1.128/25 redirect 50 to 64500:1", other]);
    assert_eq!(rig.reasons(Refused).len(), 1);
    rig.order(Release, A);
    rig.has(&[other]);
    rig.wait(60);
    rig.has(&[]);
}

#[test]
fn a_held_route_is_listed_with_the_end_of_its_hold() {
    let mut rig = Rig::new("");
    let attack = rig.begin("10.0.1.7");
    rig.wait(5);
    assert_eq!(rig.plan.diversions()[0].held_until_ms, None);
    rig.end(&attack);
    let row = &rig.plan.diversions()[0];
    assert_eq!((row.state, row.held_until_ms), (Held, Some(rig.now.wall + Duration::from_secs(10))));
}

#[test]
fn a_rule_that_waits_for_the_disk_is_not_kept_waiting_by_a_backlog_of_routes() {
    let mut rig = Rig::new(&format!("[[policy]]\naction = 'divert'\n{ADAPTIVE}{COMMAND}\npace = 1"));
    begin(&mut rig, "10.0.1.7");
    (2..90).for_each(|block| rig.give(Divert, &format!("10.0.{block}.0/24"), None));
    rig.settle();
    assert!(rig.plan.has_backlog());
    rig.is_disk_full = true;
    show(&mut rig, &[SNMP; 3], 100);
    assert!(!rig.plan.has_backlog());
}
