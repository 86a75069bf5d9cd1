//! What the controller's rows say of a flood's protection, beside what a router with its routes does to the packets.

use floodwatch_model::attack::Attack;
use floodwatch_model::attack::Vector::{self, Cldap, Dns, Memcached, Ntp, Syn, Udp};
use floodwatch_model::customer::Mitigation;
use floodwatch_model::flowspec::{Match, Ports, Protocol};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::mitigation::{Diversion, OrderKind};
use floodwatch_model::protection::{Protection, RouteIndex};
use floodwatch_model::sample::Sample;
use floodwatch_routes::Family;
use ipnet::IpNet;
use proptest::prelude::*;
use proptest::sample::{select, subsequence};

use super::merging::{flood, with_budget};
use super::rig::{Rig, net};
use super::speakers::{SPEAKER, speaker};
use crate::delivery::Failure;

const HOST: &str = "10.0.1.7";
const PREFIXES: [&str; 6] = ["10.0.0.1", "10.0.0.2", "10.0.1.1", "10.0.2.1", "10.0.1.0/24", "10.0.0.0/23"];
const FILTERS: [&str; 6] = [
    "discard udp from port 11211",
    "discard udp from port 389",
    "limit udp to 1000000 bit/s",
    "discard tcp syn",
    "discard udp to port 27015",
    "discard gre",
];

/// A later fragment has no ports.
#[derive(Clone, Copy, Debug)]
struct Packet {
    protocol: Protocol,
    ports: Option<(u16, u16)>,
    length: u16,
}

/// Every TCP packet here is a SYN.
fn packets(vector: Vector) -> Vec<Packet> {
    let (protocol, source_port, lengths): (_, _, &[u16]) = match vector {
        Syn => (Protocol::Tcp, 40_000, &[40, 60]),
        Ntp => (Protocol::Udp, 123, &[468]),
        Dns => (Protocol::Udp, 53, &[600, 1_500]),
        Cldap => (Protocol::Udp, 389, &[1_500]),
        Memcached => (Protocol::Udp, 11_211, &[1_400]),
        _ => (Protocol::Udp, 40_000, &[100]),
    };
    let to = |length| [80, 27_015].map(|port| Packet { protocol, ports: Some((source_port, port)), length });
    let tail = matches!(vector, Dns | Cldap).then_some(Packet { protocol, ports: None, length: 1_200 });
    lengths.iter().copied().flat_map(to).chain(tail).collect()
}

fn matches(rule: Match, Packet { protocol, ports, length }: Packet) -> bool {
    let has = |wanted: Option<Ports>, port: Option<u16>| {
        wanted.is_none_or(|wanted| port.is_some_and(|port| wanted.range().contains(&port)))
    };
    rule.protocol.is_none_or(|own| own == protocol)
        && has(rule.source_port, ports.map(|it| it.0))
        && has(rule.destination_port, ports.map(|it| it.1))
        && (!rule.fragment || ports.is_none())
        && !rule.first_fragment
        && rule.lengths().is_none_or(|lengths| lengths.contains(&length))
        && rule.tcp_flags.is_none_or(|flags| flags.matches(Sample::SYN))
}

/// Whether the router drops, limits or diverts each kind of packet, for some addresses in each part of the victim.
fn stopped(rig: &Rig, attack: &Attack) -> Vec<bool> {
    let has_session = rig.speakers.values().all(|own| own.lacks.is_empty());
    let victim = attack.victim.unwrap();
    let hosts = ["10.0.0.1", "10.0.0.2", "10.0.0.200", "10.0.1.1", "10.0.1.200", "10.0.2.1"].map(net);
    let is_stopped = |host: IpNet, packet| {
        let mut routes = rig.in_force.keys().filter(|own| has_session && own.prefix.contains(&host));
        routes.any(|own| own.filter.is_none_or(|rule| matches(rule, packet)))
    };
    let all = Vec::from_iter(attack.vectors.iter().copied().flat_map(packets));
    let hosts = hosts.into_iter().filter(|host| victim.contains(host));
    hosts.flat_map(|host| all.iter().map(move |&packet| is_stopped(host, packet))).collect()
}

fn protection(rig: &Rig, attack: &Attack) -> Protection {
    let (rows, list) = (rig.plan.diversions(), PrefixList::default());
    RouteIndex::new(rows.iter().map(|row| &**row), &list).reported_protection(attack, &[])
}

/// As a customer's report has it.
fn on_record(rig: &Rig, attack: &Attack) -> Protection {
    Mitigation::protection(attack, rig.plan.diversions().iter().map(|row| -> &Diversion { row }))
}

/// Ends the attack, and returns it as the ledger has it.
fn end(rig: &mut Rig, attack: Attack) -> Attack {
    rig.end(&attack.id);
    Attack { ended_ms: Some(rig.now.wall), ..attack }
}

fn set_session(rig: &mut Rig, is_up: bool) {
    speaker(rig).lacks = if is_up { Vec::new() } else { Family::ALL.into() };
    speaker(rig).hang_up();
    rig.settle();
}

#[derive(Clone, Debug)]
enum Step {
    /// Begins that victim's attack, or ends it.
    Toggle(&'static str, Vec<Vector>),
    Order(OrderKind, &'static str),
    Filter(&'static str, &'static str),
    Wait(u32),
    /// The output fails each event that says this, or else never answers it. A speaker loses its session.
    Break(&'static str, bool),
    /// The oldest delivery that hangs: whether it took effect, and whether it says so.
    Answer(bool, bool),
    Mend,
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let (prefix, vectors) =
        (|| select(&PREFIXES[..]), subsequence(vec![Syn, Udp, Dns, Ntp, Cldap, Memcached], 1..=2));
    let kind = select(vec![OrderKind::Divert, OrderKind::Release]);
    prop_oneof![
        6 => (prefix(), vectors).prop_map(|(victim, vectors)| Step::Toggle(victim, vectors)),
        1 => (kind, prefix()).prop_map(|(kind, prefix)| Step::Order(kind, prefix)),
        2 => (prefix(), select(&FILTERS[..])).prop_map(|(prefix, rule)| Step::Filter(prefix, rule)),
        3 => (1..30_u32).prop_map(Step::Wait),
        2 => (select(vec!["divert", "filter", "release", " 10.0."]), any::<bool>()).prop_map(|(w, f)| Step::Break(w, f)),
        2 => any::<(bool, bool)>().prop_map(|(acts, says)| Step::Answer(acts, acts && says)),
        1 => Just(Step::Mend),
        1 => Just(Step::Restart),
    ]
}

fn play(rig: &mut Rig, step: Step) {
    let is_bgp = !rig.speakers.is_empty();
    match step {
        Step::Toggle(victim, vectors) => {
            match rig.open.values().find(|own| own.victim == Some(net(victim))).map(|own| own.id.clone()) {
                Some(id) => rig.end(&id),
                None => _ = rig.begin_with("r0", victim, |began| began.vectors = vectors),
            }
        }
        Step::Order(kind, prefix) => rig.give_edited(kind, prefix, |_| {}),
        Step::Filter(prefix, rule) => rig.filter(prefix, rule),
        Step::Wait(tenths) => rig.wait_ms(100 * tenths),
        Step::Break(..) if is_bgp => set_session(rig, false),
        Step::Break(words, true) => rig.fails = vec![words],
        Step::Break(words, false) => rig.hangs = vec![words],
        Step::Answer(acts, says) if !rig.hung.is_empty() => {
            let delivery = rig.hung.remove(0);
            acts.then(|| rig.obey(&delivery));
            rig.plan.on_outcome(&delivery, says.then_some(()).ok_or(Failure::default()));
        }
        Step::Answer(..) => {}
        Step::Mend if is_bgp => set_session(rig, true),
        Step::Mend => (rig.fails, rig.hangs) = Default::default(),
        Step::Restart => {
            rig.hung.clone().iter().step_by(2).for_each(|delivery| rig.obey(delivery));
            rig.restart();
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_000))]

    #[test]
    fn whatever_reads_as_protected_is_dropped_limited_or_diverted(
        steps in prop::collection::vec(step(), 0..40),
        budget in 1..8_usize,
        policy in select(vec!["'divert'", "'flowspec'", "'flowspec'\notherwise = 'divert'"]),
        is_bgp: bool,
    ) {
        let output = if is_bgp { SPEAKER } else { "" };
        let mut rig = Rig::new(&format!(
            "hold_s = 2\nmax_hold_s = 4\nmax_routes = 2\nmax_rules = {budget}\n[[policy]]\naction = {policy}\n{output}"
        ));
        rig.list(&[("10.0.0.0/16", "acme")]);
        for step in steps {
            play(&mut rig, step);
            for attack in rig.open.values() {
                let (claim, stopped) = (protection(&rig, attack), stopped(&rig, attack));
                let holds = match claim {
                    Protection::Whole => !stopped.contains(&false),
                    Protection::Part => stopped.contains(&true),
                    Protection::Unknown | Protection::None => true,
                };
                prop_assert!(holds, "{claim:?} for {attack:?} by {:#?} at {:?}", rig.plan.diversions(), rig.in_force);
            }
        }
        play(&mut rig, Step::Mend);
        while !rig.hung.is_empty() {
            play(&mut rig, Step::Answer(true, false));
        }
        rig.wait(20);
        for attack in rig.open.values().filter(|attack| !stopped(&rig, attack).contains(&false)) {
            prop_assert!(protection(&rig, attack).is_some(), "{attack:?} by {:#?}", rig.plan.diversions());
        }
    }
}

#[test]
fn a_route_is_on_record_as_mitigation_only_if_its_output_took_it_during_the_attack() {
    for (output, works) in ["", SPEAKER].into_iter().flat_map(|output| [(output, false), (output, true)]) {
        let mut rig = Rig::new(output);
        if !works {
            play(&mut rig, Step::Break("divert", true));
        }
        let id = rig.begin(HOST);
        rig.restart();
        rig.wait(3);
        let attack = rig.open[&id].clone();
        let attack = end(&mut rig, attack);
        rig.wait(5);
        play(&mut rig, Step::Mend);
        rig.wait(20);
        rig.has(&[]);
        assert_eq!(on_record(&rig, &attack), if works { Protection::Whole } else { Protection::None });
    }
}

#[test]
fn an_attack_that_finds_its_route_half_withdrawn_is_not_known_to_be_protected() {
    for is_carried_out in [false, true] {
        let mut rig = Rig::new("hold_s = 2\nmax_hold_s = 2");
        let mut attacks = Vec::new();
        for breaks in [true, false] {
            let id = rig.begin(HOST);
            rig.wait(2);
            if breaks {
                (rig.hangs, rig.fails) = (vec!["release"], vec!["divert"]);
            }
            let attack = rig.open[&id].clone();
            attacks.push(end(&mut rig, attack));
            rig.wait(4);
            play(&mut rig, Step::Answer(is_carried_out, false));
            (rig.hangs, rig.fails) = (Vec::new(), vec!["release", "divert"]);
        }
        play(&mut rig, Step::Mend);
        rig.wait(60);
        rig.has(&[]);
        // A server gives each attack only the routes of its time.
        let rows = rig.plan.diversions();
        let protection = |attack: &Attack| {
            let met = rows.iter().filter(|row| row.withdrawn_ms >= Some(attack.began_ms));
            Mitigation::protection(attack, met.map(|row| -> &Diversion { row }))
        };
        assert_eq!(
            Vec::from_iter(attacks.iter().map(protection)),
            [Protection::Whole, Protection::Unknown],
            "{rows:#?}"
        );
    }
}

#[test]
fn a_merged_rule_is_on_record_for_every_attack_under_it_after_its_hold_and_a_restart() {
    for vector in [Ntp, Dns] {
        let mut rig = with_budget(3, "", "");
        let hosts = Vec::from_iter((1..=50).map(|host| format!("10.0.1.{host}")));
        flood(&mut rig, vector, &Vec::from_iter(hosts.iter().map(String::as_str)));
        rig.restart();
        let attacks = Vec::from_iter(rig.open.clone().into_values().map(|attack| end(&mut rig, attack)));
        rig.wait(11);
        rig.has(&[]);
        assert!(attacks.iter().all(|attack| on_record(&rig, attack).is_some()), "{vector:?}");
    }
}

#[test]
#[should_panic(expected = "no session carried its route")]
fn known_bug_an_attack_under_an_older_route_is_on_record_as_mitigated_though_the_session_was_down() {
    let mut rig = Rig::new(SPEAKER);
    play(&mut rig, Step::Order(OrderKind::Divert, "10.0.1.0/24"));
    rig.wait(1);
    set_session(&mut rig, false);
    let id = rig.begin(HOST);
    rig.wait(3);
    let attack = rig.open[&id].clone();
    let attack = end(&mut rig, attack);
    rig.wait(3);
    set_session(&mut rig, true);
    assert!(!on_record(&rig, &attack).is_some(), "no session carried its route");
}

#[test]
#[should_panic(expected = "the output still has its route")]
fn known_bug_an_open_attack_reads_unprotected_under_a_route_whose_withdrawal_was_refused() {
    let mut rig = Rig::new("hold_s = 2\nmax_hold_s = 2");
    let id = rig.begin(HOST);
    rig.wait(2);
    rig.fails = vec!["release", "divert"];
    rig.end(&id);
    rig.wait(4);
    let id = rig.begin(HOST);
    rig.wait(2);
    assert!(!rig.in_force.is_empty());
    assert_ne!(protection(&rig, &rig.open[&id]), Protection::None, "the output still has its route");
}

#[test]
fn what_a_silent_speaker_had_sent_is_not_known_until_it_is_back() {
    let mut rig = Rig::new(SPEAKER);
    let id = rig.begin(HOST);
    for (is_stopped, expected) in [(true, Protection::Unknown), (false, Protection::Whole)] {
        speaker(&mut rig).is_stopped = is_stopped;
        speaker(&mut rig).hang_up();
        rig.wait(1);
        assert_eq!(protection(&rig, &rig.open[&id]), expected);
    }
}
