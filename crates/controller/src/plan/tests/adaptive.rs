//! Policies that mine their rules. The miner's own tests have the floods' shapes and the liars.

use std::time::Duration;

use floodwatch_model::attack::{AttackId, Vector};
use floodwatch_model::header::{AttackHeaders, GroupHeaders, Header};
use floodwatch_model::mitigation::DiversionState::{Proposed, Queued, Refused};
use floodwatch_model::mitigation::OrderKind::Confirm;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;

use super::A;
use super::rig::{Rig, STEP};
use crate::mining::Outcome;

const HOST: &str = "10.0.1.7";
const POLICY: &str = "[[policy]]\naction = 'flowspec'\nadaptive = true\notherwise = 'divert'";
const NTP_RULE: &str = "10.0.1.7/32 discard udp from port 123 over 300 bytes";
const FRAGMENTS_RULE: &str = "10.0.1.7/32 discard udp fragments over 900 bytes";
const PINGS_RULE: &str = "10.0.1.7/32 discard icmp over 576 bytes";

/// A protocol, a source port, and the length of the frame.
type Packet = (u8, u16, u16);
const LONG_PING: Packet = (Sample::ICMP, 0, 1_046);
/// Nothing tells it from an ordinary one.
const PING: Packet = (Sample::ICMP, 0, 102);
const NTP: Packet = (Sample::UDP, 123, 486);

/// What four routers sample of a flood. They obey the rules in force, and mark what they drop.
fn samples(rig: &Rig, flood: &[Packet]) -> AttackHeaders {
    let header = |(number, &(protocol, source_port, length)): (u16, &Packet)| {
        let destination = Sample::destination_of(HOST.parse().unwrap());
        let plain = Sample { destination, destination_port: 443, weight: 1_000, ..Sample::default() };
        let sample = Sample { protocol, source_port, length, ..plain };
        let header = Header::of(&sample, VantageId(u32::from(number / 50)), rig.now.wall);
        let mut filters = rig.in_force.keys().filter_map(|target| target.filter);
        Header { is_discarded: Some(filters.any(|filter| header.passes(filter) == Some(true))), ..header }
    };
    let flood = (0..200).zip(flood.iter().cycle()).map(header).collect();
    let groups = [("c0".into(), GroupHeaders { liars: 1, flood, ..Default::default() })].into();
    AttackHeaders { groups, unheard: Some([].into()), ..Default::default() }
}

/// Answers each read at once, and has it take that much CPU time. Returns the attacks that were read.
fn play_at_cost(rig: &mut Rig, ms: u32, flood: &[Packet], cpu_time: Duration) -> Vec<AttackId> {
    let mut read = Vec::new();
    for _ in 0..ms / STEP.as_millis() as u32 {
        for job in rig.plan.start_mining() {
            read.push(job.attack.clone());
            rig.plan.on_mined(Outcome { cpu_time, ..job.finish(samples(rig, flood)) });
        }
        rig.leap(STEP);
    }
    read
}

fn play(rig: &mut Rig, ms: u32, flood: &[Packet]) {
    play_at_cost(rig, ms, flood, Duration::ZERO);
}

fn begin(rig: &mut Rig, victim: &str) -> AttackId {
    rig.begin_with("r0", victim, |began| began.vectors = vec![Vector::Icmp])
}

fn add_vector(rig: &mut Rig, id: &AttackId, vector: Vector) {
    rig.open.get_mut(id).unwrap().vectors.push(vector);
    rig.list_open_attacks();
    rig.settle();
}

#[test]
fn fixed_rules_come_at_once_and_rules_follow_each_vector_as_it_begins_stops_and_returns() {
    let mut rig = Rig::new(POLICY);
    let id = rig.begin_with("r0", HOST, |began| began.vectors = vec![Vector::Ntp]);
    rig.has(&[NTP_RULE, FRAGMENTS_RULE]);
    play(&mut rig, 2_000, &[NTP]);
    rig.has(&[NTP_RULE, FRAGMENTS_RULE]);
    add_vector(&mut rig, &id, Vector::Icmp);
    play(&mut rig, 100, &[LONG_PING]);
    rig.has(&[NTP_RULE, PINGS_RULE, FRAGMENTS_RULE]);
    // The flood has had no fragments for the hold of 10 s.
    play(&mut rig, 9_000, &[LONG_PING]);
    rig.has(&[NTP_RULE, PINGS_RULE]);
    play(&mut rig, 2_000, &[LONG_PING]);
    rig.has(&[PINGS_RULE]);
    play(&mut rig, 500, &[NTP]);
    rig.has(&[NTP_RULE, PINGS_RULE]);
    rig.end(&id);
    rig.wait(9);
    rig.has(&[NTP_RULE, PINGS_RULE]);
    rig.wait(2);
    rig.has(&[]);
    assert_eq!(rig.count("divert"), 0);
}

#[test]
fn a_shortfall_runs_on_in_a_flow_caches_silence_stands_still_in_a_pause_and_ends_once_the_rules_match() {
    for (is_slow, between, pulses, diversions) in [
        (true, &[][..], 3, 1),
        (false, &[], 2, 0),
        (false, &[], 4, 1),
        (true, &[LONG_PING], 6, 0),
        (false, &[LONG_PING], 6, 0),
    ] {
        let mut rig = Rig::new(POLICY);
        rig.begin_with("r0", HOST, |began| (began.vectors, began.slow) = (vec![Vector::Icmp], is_slow));
        for _ in 0..pulses {
            play(&mut rig, 1_000, &[PING]);
            play(&mut rig, 1_000, between);
        }
        assert_eq!(rig.count("divert"), diversions, "{is_slow}, {between:?}");
    }
}

#[test]
fn pulses_that_are_attacks_of_their_own_add_up_to_a_shortfall_within_their_hold() {
    for (pause_s, diversions) in [(2, 1), (11, 0)] {
        let mut rig = Rig::new(POLICY);
        for _ in 0..4 {
            let id = begin(&mut rig, HOST);
            play(&mut rig, 1_500, &[PING]);
            rig.end(&id);
            rig.wait(pause_s);
        }
        assert_eq!(rig.count("divert"), diversions);
    }
}

#[test]
fn the_rules_of_a_victims_ended_attacks_give_way_to_any_open_attacks() {
    let mut rig = Rig::new("max_rules = 3\n[[policy]]\naction = 'flowspec'\nadaptive = true");
    let pulse = |rig: &mut Rig, port| {
        let id = rig.begin_with("r0", HOST, |began| began.vectors = vec![Vector::Udp]);
        play(rig, 500, &[(Sample::UDP, port, 700)]);
        id
    };
    for port in 10..15 {
        let id = pulse(&mut rig, port);
        rig.end(&id);
    }
    pulse(&mut rig, 15);
    rig.begin_with("r0", "10.0.2.7", |began| began.vectors = vec![Vector::Ssdp]);
    let rules = Vec::from_iter(rig.in_force.values().filter_map(|(_, rule)| rule.as_deref()));
    assert!(
        rules.contains(&"discard udp from port 15") && rules.contains(&"discard udp from port 1900"),
        "{rules:?}"
    );
}

#[test]
fn a_vector_that_has_stopped_gives_its_place_to_the_next_but_not_in_a_pause_or_once_one_has_returned() {
    let mut rig = Rig::new("max_rules = 1\n[[policy]]\naction = 'flowspec'\nadaptive = true");
    let id = rig.begin_with("r0", HOST, |began| began.vectors = vec![Vector::Ntp]);
    play(&mut rig, 3_000, &[NTP]);
    add_vector(&mut rig, &id, Vector::Icmp);
    for (flood, queued) in [(&[LONG_PING][..], 0), (&[NTP], 1), (&[LONG_PING], 1), (&[NTP, LONG_PING], 1)] {
        for flood in [flood, &[]] {
            play(&mut rig, 1_000, flood);
            rig.has(&[PINGS_RULE]);
        }
        assert_eq!(rig.reasons(Queued).len(), queued);
    }
}

#[test]
fn expected_traffic_is_spared_at_the_cost_of_a_diversion_but_never_of_a_blackhole() {
    for (row, vector, packet, rules) in [
        ("udp from port 123 to port 443", Vector::Ntp, NTP, &[NTP_RULE, FRAGMENTS_RULE][..]),
        ("icmp", Vector::Icmp, LONG_PING, &[PINGS_RULE]),
    ] {
        for otherwise in ["divert", "blackhole"] {
            let mut rig = Rig::new(&POLICY.replace("divert", otherwise));
            rig.begin_with("r0", HOST, |began| began.vectors = vec![vector]);
            for _ in 0..8_000 / STEP.as_millis() {
                for job in rig.plan.start_mining() {
                    let expected = vec![row.parse().unwrap()];
                    let outcome = job.finish(AttackHeaders { expected, ..samples(&rig, &[packet]) });
                    rig.plan.on_mined(Outcome { cpu_time: Duration::ZERO, ..outcome });
                }
                rig.leap(STEP);
            }
            assert_eq!(rig.count(otherwise), usize::from(otherwise == "divert"), "{row}, {otherwise}");
            if otherwise == "blackhole" {
                rig.has(rules);
            }
        }
    }
}

#[test]
fn the_rule_for_bare_syns_needs_no_read_and_goes_if_the_victims_clients_send_such() {
    let mut rig = Rig::new(POLICY);
    rig.begin(HOST);
    for ms in [0, 1_000] {
        play(&mut rig, ms, &[PING]);
        rig.has(&["10.0.1.7/32 discard tcp syn under 47 bytes"]);
    }
    rig.leap(Duration::from_secs(1));
    let mut headers = samples(&rig, &[(Sample::TCP, 40_000, 64)]);
    let cell = headers.groups.get_mut("c0").unwrap();
    cell.flood.iter_mut().for_each(|header| header.tcp_flags = Some(Sample::SYN));
    cell.calm.clone_from(&cell.flood);
    let job = rig.plan.start_mining().remove(0);
    rig.plan.on_mined(job.finish(headers));
    rig.settle();
    rig.has(&[]);
}

/// Reads an NTP flood at the first `flooded` of four routers. The first `served` had such packets before its `growth`.
fn play_with_calm(rig: &mut Rig, ms: u32, flooded: u32, served: u32, growth: f32) {
    for _ in 0..ms / STEP.as_millis() as u32 {
        for job in rig.plan.start_mining() {
            let mut headers = samples(rig, &[NTP]);
            let cell = headers.groups.get_mut("c0").unwrap();
            let calm = cell.flood.iter().filter(|own| own.vantage.0 < served);
            cell.calm = calm.map(|&own| Header { weight: own.weight / growth, ..own }).collect();
            cell.flood.retain(|own| own.vantage.0 < flooded);
            cell.other = samples(rig, &[PING]).groups.remove("c0").unwrap().flood;
            cell.other.iter_mut().for_each(|own| own.weight = 1.0);
            cell.calm.extend(&cell.other);
            rig.plan.on_mined(job.finish(headers));
        }
        rig.leap(STEP);
    }
}

#[test]
fn a_fixed_rule_that_would_drop_a_service_is_withheld_and_the_other_action_follows() {
    let mut rig = Rig::new(POLICY);
    rig.begin_with("r0", HOST, |began| began.vectors = vec![Vector::Ntp]);
    play_with_calm(&mut rig, 200, 4, 4, 100.0);
    rig.has(&[FRAGMENTS_RULE]);
    play_with_calm(&mut rig, 4_000, 4, 4, 100.0);
    rig.has(&[A, FRAGMENTS_RULE]);
}

#[test]
fn a_liars_echo_of_one_routers_service_keeps_no_fixed_rule_and_its_calm_vetoes_none() {
    let mut rig = Rig::new("[[policy]]\naction = 'flowspec'\nadaptive = true");
    rig.begin_with("r0", HOST, |began| began.vectors = vec![Vector::Ntp]);
    play_with_calm(&mut rig, 1_000, 2, 1, 1.0);
    rig.has(&[FRAGMENTS_RULE]);
    // The flood is real now, and then hidden by its rule.
    for flooded in [4, 0] {
        play_with_calm(&mut rig, 1_000, flooded, 1, 1.0);
        rig.has(&[NTP_RULE, FRAGMENTS_RULE]);
    }
}

#[test]
fn a_mined_rule_outlasts_restarts_and_samples_that_stop_coming() {
    let mut rig = Rig::new(POLICY);
    begin(&mut rig, HOST);
    play(&mut rig, 2_000, &[LONG_PING]);
    for step in [Rig::settle, Rig::restart, Rig::restart_empty] {
        step(&mut rig);
        play(&mut rig, 30_000, &[]);
        rig.has(&[PINGS_RULE]);
    }
    assert_eq!(rig.count("unfilter"), 0);
}

#[test]
fn a_flood_that_no_rule_can_match_gets_the_other_action_after_three_seconds() {
    let mut rig = Rig::new(POLICY);
    begin(&mut rig, HOST);
    play(&mut rig, 2_900, &[LONG_PING, PING]);
    rig.has(&[PINGS_RULE]);
    play(&mut rig, 600, &[LONG_PING, PING]);
    rig.has(&[A, PINGS_RULE]);
}

#[test]
fn without_samples_it_does_what_a_fixed_policy_would_unless_the_region_is_unknown() {
    let mut rig = Rig::new(POLICY);
    rig.begin_with("r0", "10.0.2.7", |began| began.vectors = vec![Vector::Memcached]);
    let fixed = rig.in_force.len();
    begin(&mut rig, HOST);
    rig.unknown.insert("r0");
    play(&mut rig, 10_000, &[]);
    assert_eq!(rig.in_force.len(), fixed);
    rig.unknown.clear();
    play(&mut rig, 3_500, &[]);
    assert_eq!((rig.in_force.len(), rig.count("divert")), (fixed + 1, 1));
    rig.reload("[[policy]]\naction = 'flowspec'\nadaptive = true");
    assert_eq!(rig.reasons(Refused), ["no samples of icmp have been read, so no rule has been mined"]);
}

#[test]
fn a_person_confirms_all_of_an_attacks_rules_at_once_but_not_another_rate() {
    let policy = "[[policy]]\naction = 'flowspec'\nadaptive = true\nconfirm = true";
    let mut rig = Rig::new(policy);
    let id = rig.begin_with("r0", HOST, |began| began.vectors = vec![Vector::Ntp]);
    let proposals = |rig: &Rig| {
        let rows = rig.plan.diversions().into_iter().filter(|row| row.state == Proposed);
        Vec::from_iter(rows.filter_map(|row| row.rule.clone()))
    };
    rig.has(&[]);
    assert_eq!(proposals(&rig), ["discard adaptive"]);
    rig.order(Confirm, &id.to_string());
    play(&mut rig, 500, &[NTP, LONG_PING]);
    rig.has(&[NTP_RULE, PINGS_RULE, FRAGMENTS_RULE]);
    assert_eq!(proposals(&rig), [""; 0]);
    rig.reload(&format!("{policy}\nrate_bps = 1e6"));
    rig.has(&[NTP_RULE, PINGS_RULE, FRAGMENTS_RULE]);
    assert_eq!(proposals(&rig), ["limit adaptive to 1000000 bit/s"]);
}

/// 300 victims of one customer, and the rules that they have after 5 s of this flood.
fn campaign(flood: &[Packet]) -> Rig {
    let mut rig = Rig::new(&format!("max_rules = 1000\n{POLICY}"));
    rig.checks_invariants = false;
    (0..300).for_each(|host| _ = begin(&mut rig, &format!("10.1.{}.{}", host / 250, host % 250)));
    play(&mut rig, 5_000, flood);
    rig
}

#[test]
fn a_campaigns_victims_get_the_rule_of_those_that_were_read_and_a_new_one_needs_no_read() {
    let mut rig = campaign(&[LONG_PING]);
    assert_eq!((rig.count("filter"), rig.count("divert")), (300, 0));
    rig.begin_with("r0", HOST, |began| (began.bps, began.vectors) = (1, vec![Vector::Icmp]));
    rig.begin_with("r0", "10.0.2.7", |began| {
        (began.bps, began.vectors, began.customer) = (1, vec![Vector::Icmp], Some("other".into()))
    });
    play(&mut rig, 100, &[]);
    assert_eq!((rig.count("filter"), rig.count(&format!("filter {HOST}"))), (301, 1));
}

#[test]
fn once_a_flood_of_the_campaign_escapes_that_rule_those_that_are_not_read_get_the_other_action() {
    let mut rig = campaign(&[LONG_PING, PING]);
    let unread = rig.begin_with("r0", HOST, |began| (began.bps, began.vectors) = (1, vec![Vector::Icmp]));
    assert!(!play_at_cost(&mut rig, 3_500, &[LONG_PING], Duration::ZERO).contains(&unread));
    assert_eq!(rig.count(&format!("divert {A}")), 1);
}

#[test]
fn ten_thousand_attacks_take_a_quarter_of_a_core_and_a_large_new_one_is_read_at_once() {
    let mut rig = Rig::new("[[policy]]\naction = 'flowspec'\nadaptive = true");
    rig.checks_invariants = false;
    rig.is_up = false;
    for host in 0..10_000 {
        begin(&mut rig, &format!("10.1.{}.{}", host / 250, host % 250));
    }
    rig.restart();
    for ms in [1, 30] {
        let read = play_at_cost(&mut rig, 30_000, &[LONG_PING], Duration::from_millis(ms));
        assert!(read.len() as u64 * ms.max(8) <= 32_000 / 4, "{} reads of {ms} ms", read.len());
        let visited = std::collections::BTreeSet::from_iter(read).len();
        assert!(visited >= if ms == 1 { 60 } else { 8 }, "{visited}");
    }
    let large = rig.begin_with("r0", HOST, |began| began.bps *= 10);
    assert!(play_at_cost(&mut rig, 100, &[LONG_PING], Duration::ZERO).contains(&large));
}
