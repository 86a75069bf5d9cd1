//! No rule in the whole table drops a service, in random scenes of regions, nested customers, campaigns, old attacks, lost
//! answers and liars. `SEEDS=1000..2000` plays others.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::time::Duration;

use floodwatch_mining::spares_ordinary;
use floodwatch_model::attack::{AttackId, Vector};
use floodwatch_model::expected::Signature;
use floodwatch_model::header::{AttackHeaders, GroupHeaders, Header};
use floodwatch_model::mitigation::DiversionState::{Proposed, Refused};
use floodwatch_model::mitigation::{Action, OrderKind};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::rig::{Rig, STEP, net};
use crate::event::Target;
use crate::mining::{Outcome, Reach};

/// Each region has one cell of four routers, of which one may lie.
const REGIONS: [&str; 3] = ["r0", "r1", "r2"];
const ADAPTIVE: &str = "adaptive = true";
const DIVERT: &str = "otherwise = 'divert'";
const CARPET: &str = "10.0.200.0/24";
/// Another customer's, inside that.
const INNER: &str = "10.0.200.64/28";
/// So many addresses and routers fit a trial's answer.
const ROOM: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Web,
    Game,
    Polls,
    /// Too few packets like those to be a service.
    Strays,
    /// So many like those that they must be weighed against the victim's other traffic.
    ManyStrays,
    /// So much that even those are under 1% of it.
    BusyWeb,
    /// The short second fragments of its packets.
    Tunnel,
    LongPings,
    /// No rule for it spares ordinary traffic.
    Junk,
    /// Its fixed rule matches the polls.
    Reflection,
    /// Its mined rule is lent, and matches the long pings.
    PingFlood,
    /// It gets no rule.
    Gre,
}

#[derive(Clone, Debug)]
struct Stream {
    kind: Kind,
    to: IpNet,
    routers: Vec<u32>,
    /// Of each sample.
    weight: u32,
}

impl Stream {
    fn sample(&self, router: u32, at: UnixMs, rng: &mut SmallRng) -> Header {
        const CLIENTS: RangeInclusive<u16> = 1_024..=u16::MAX;
        let (protocol, from, to, lengths) = match self.kind {
            Kind::Tunnel => (Sample::UDP, 0..=0, 0..=0, 80..=80),
            Kind::Web | Kind::BusyWeb => (Sample::TCP, CLIENTS, 443..=443, 70..=1_500),
            Kind::Game => (Sample::UDP, CLIENTS, 27_015..=27_015, 80..=400),
            Kind::Polls | Kind::Strays | Kind::ManyStrays => {
                (Sample::UDP, 161..=161, 40_161..=40_161, 110..=400)
            }
            Kind::LongPings => (Sample::ICMP, 0..=0, 0..=0, 700..=760),
            Kind::Junk => (Sample::UDP, CLIENTS, CLIENTS, 80..=1_400),
            Kind::Reflection => (Sample::UDP, 161..=161, CLIENTS, 1_400..=1_400),
            Kind::PingFlood => (Sample::ICMP, 0..=0, 0..=0, 1_046..=1_046),
            Kind::Gre => (47, 0..=0, 0..=0, 500..=500),
        };
        let IpNet::V4(net) = self.to else { unreachable!() };
        let sample = Sample {
            source: Sample::ipv4(rng.random()),
            destination: Sample::ipv4(rng.random_range(net.network().to_bits()..=net.broadcast().to_bits())),
            protocol,
            source_port: rng.random_range(from),
            destination_port: rng.random_range(to),
            length: rng.random_range(lengths),
            flags: match self.kind {
                Kind::Tunnel => Sample::FRAGMENT,
                _ if protocol == Sample::TCP => Sample::ACK,
                _ => 0,
            },
            weight: self.weight,
            ..Sample::default()
        };
        Header::of(&sample, VantageId(router), at)
    }

    /// At each of its routers.
    fn samples(&self) -> usize {
        match self.kind {
            Kind::Web => 90,
            Kind::BusyWeb => 1_500,
            Kind::Strays => 2,
            Kind::ManyStrays => 10,
            _ => 40,
        }
    }
}

fn routers_of(region: usize) -> Vec<u32> {
    Vec::from_iter(4 * region as u32..4 * region as u32 + 4)
}

fn group(answer: &mut AttackHeaders, router: u32) -> &mut GroupHeaders {
    let new = || GroupHeaders { liars: 1, ..GroupHeaders::default() };
    answer.groups.entry(format!("c{}", router / 4)).or_insert_with(new)
}

struct Scene {
    rig: Rig,
    rng: SmallRng,
    regions: usize,
    /// More than f routers of one cell show each, unless the policy may divert.
    services: Vec<Stream>,
    /// Calm traffic that one router makes up.
    lies: Vec<Stream>,
    floods: BTreeMap<AttackId, Stream>,
    expected: Vec<(IpNet, Signature)>,
    /// The chance that a region's collector gives no answer, and one that never does.
    loss: f64,
    dead: Option<usize>,
    hides_drops: bool,
    fewest_routers: usize,
    /// The victims for which one answer has had every region's calm.
    heard: BTreeSet<IpNet>,
}

impl Scene {
    fn new(seed: u64, policy: &str, budget: usize, regions: usize) -> Self {
        let mut rig = Rig::new(&format!("max_rules = {budget}\n[[policy]]\naction = 'flowspec'\n{policy}"));
        rig.checks_invariants = false;
        rig.list(&[("10.0.0.0/16", "cable"), (INNER, "shop"), ("10.1.0.0/16", "hosting")]);
        let (services, lies, floods, heard) = Default::default();
        let rng = SmallRng::seed_from_u64(seed);
        Self {
            rig,
            rng,
            regions,
            services,
            lies,
            floods,
            expected: Vec::new(),
            loss: 0.0,
            dead: None,
            hides_drops: false,
            fewest_routers: 2,
            heard,
        }
    }

    fn serve(&mut self, kind: Kind, to: IpNet, region: usize) {
        let (count, weight) =
            (self.rng.random_range(self.fewest_routers..=4), *[1, 30, 100].choose(&mut self.rng).unwrap());
        let routers = routers_of(region).into_iter().choose_multiple(&mut self.rng, count);
        self.services.push(Stream { kind, to, routers, weight });
    }

    fn flood(&mut self, kind: Kind, to: IpNet, region: usize) -> AttackId {
        let (vector, bps) = match kind {
            Kind::Junk => (Vector::Udp, 1 << 40),
            Kind::Reflection => (Vector::Snmp, self.rng.random_range(1 << 29..1 << 30)),
            Kind::PingFlood => (Vector::Icmp, self.rng.random_range(1 << 29..1 << 30)),
            _ => (Vector::Gre, 1 << 20),
        };
        let id = self.rig.begin_with(REGIONS[region], &to.to_string(), |began| {
            (began.vectors, began.bps) = (vec![vector], bps)
        });
        self.floods.insert(id.clone(), Stream { kind, to, routers: routers_of(region), weight: 100_000 });
        self.rig.now.wall.0 += 50;
        id
    }

    fn is_dropped(&self, header: &Header) -> bool {
        let matches =
            |rule: &Target| rule.filter.is_some_and(|it| header.is_matched_by(rule.prefix, it) == Some(true));
        self.rig.in_force.keys().any(matches)
    }

    fn is_diverted(&self, victim: IpNet) -> bool {
        self.rig
            .in_force
            .iter()
            .any(|(route, (action, _))| *action == Action::Divert && route.prefix.contains(&victim))
    }

    fn dropped_share(&mut self, stream: &Stream) -> f64 {
        let headers = Vec::from_iter((0..1_000).map(|_| stream.sample(0, UnixMs(0), &mut self.rng)));
        headers.iter().filter(|header| self.is_dropped(header)).count() as f64 / 1_000.0
    }

    /// The calm to a prefix, from those of the regions that are asked and answer. Its samples never change.
    fn calm(&mut self, prefix: IpNet, is_asked: impl Fn(usize) -> bool) -> AttackHeaders {
        let mut is_lost = |region| self.dead == Some(region) || self.rng.random_bool(self.loss);
        let unheard =
            Vec::from_iter((0..self.regions).filter(|&region| !is_asked(region) || is_lost(region)));
        let names = unheard.iter().map(|region| format!("c{region}")).collect();
        let mut answer = AttackHeaders { unheard: Some(names), ..AttackHeaders::default() };
        for (stream, seed) in
            self.services.iter().chain(&self.lies).zip(0..).filter(|(it, _)| prefix.contains(&it.to))
        {
            let rng = &mut SmallRng::seed_from_u64(seed);
            for &router in stream.routers.iter().filter(|&&router| !unheard.contains(&(router as usize / 4)))
            {
                let at = |place: usize| {
                    UnixMs(1_800_000_500_000 + 400_000 * place as u64 / stream.samples() as u64)
                };
                let headers = (0..stream.samples()).map(|place| stream.sample(router, at(place), rng));
                group(&mut answer, router).calm.extend(headers);
            }
        }
        answer
    }

    fn read(&mut self, attack: &AttackId, reach: Reach) -> AttackHeaders {
        let flood = self.floods[attack].clone();
        let region = flood.routers[0] as usize / 4;
        let mut answer = match reach {
            Reach::None => AttackHeaders::default(),
            Reach::Nearby => self.calm(flood.to, |own| own == region),
            Reach::Everywhere => self.calm(flood.to, |_| true),
        };
        answer.expected.extend(self.expected.iter().filter(|row| row.0 == flood.to).map(|row| row.1));
        self.heard.extend(answer.is_calm_heard().then_some(flood.to));
        let others = Vec::from_iter(self.services.iter().filter(|it| flood.to.contains(&it.to)).cloned());
        for stream in others.iter().chain([&flood]) {
            for &router in stream.routers.iter().filter(|router| flood.routers.contains(router)) {
                for _ in 0..stream.samples() {
                    let header = stream.sample(router, self.rig.now.wall, &mut self.rng);
                    if !(self.hides_drops && self.is_dropped(&header)) {
                        let own = group(&mut answer, router);
                        if stream.kind == flood.kind { &mut own.flood } else { &mut own.other }.push(header);
                    }
                }
            }
        }
        answer
    }

    fn play(&mut self, seconds: u32) {
        for _ in 0..seconds * 1_000 / STEP.as_millis() as u32 {
            for job in self.rig.plan.start_mining() {
                let answer = self.read(&job.attack, job.calm_wanted());
                self.rig.plan.on_mined(Outcome { cpu_time: Duration::ZERO, ..job.finish(answer) });
            }
            if let Some(trial) = self.rig.plan.start_trial() {
                let mut answer = self.calm(trial.prefix, |_| true);
                for own in answer.groups.values_mut() {
                    let mut found = BTreeMap::<_, Header>::new();
                    for &header in own.calm.iter().filter(|it| it.passes(trial.filter) != Some(false)) {
                        found
                            .entry((header.vantage, header.destination))
                            .and_modify(|it| it.samples += 1)
                            .or_insert(header);
                    }
                    answer.crowded |= found.len() >= ROOM;
                    own.calm = found.into_values().take(ROOM).collect();
                }
                self.rig.plan.on_trial(&trial, &answer);
            }
            self.rig.leap(STEP);
            for &Target { prefix, filter } in self.rig.in_force.keys() {
                let is_bold = filter.is_some_and(|filter| !spares_ordinary(filter, false));
                assert!(!is_bold || self.heard.contains(&prefix), "{filter:?} on {prefix} did not wait");
            }
        }
    }
}

fn play_random(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (is_adaptive, regions) = (rng.random_bool(0.7), rng.random_range(1..=3));
    let budget = *[70, 1_000].choose(rng).unwrap();
    let may_divert = rng.random_bool(0.4);
    let policy = format!("adaptive = {is_adaptive}\n{}", if may_divert { DIVERT } else { "" });
    let mut scene = Scene::new(seed, &policy, budget, regions);
    scene.fewest_routers = if may_divert { 1 } else { 2 };
    (scene.loss, scene.hides_drops) = (*[0.0, 0.3, 0.9].choose(rng).unwrap(), rng.random_bool(0.3));
    let (campaign, alike) = match is_adaptive && rng.random() {
        true => (Kind::PingFlood, Kind::LongPings),
        false => (Kind::Reflection, Kind::Polls),
    };
    let host = |place: u32| {
        IpNet::from(std::net::IpAddr::from(Ipv4Addr::from_bits((10 << 24) + ((place % 2) << 16) + place)))
    };
    let hosts = (0..128).map(host).choose_multiple(rng, 84);
    let (victims, bystanders) = hosts.split_at(80);

    // A bystander has no attack, one that lasts, or one that has just ended.
    for &host in bystanders[..3].iter().chain(&victims[..3]) {
        scene.serve(alike, host, rng.random_range(0..regions));
    }
    let large = [net("10.1.200.9"), net(CARPET)];
    for (web, game) in [(large[0], large[0]), (net("10.0.200.9"), net("10.0.200.70"))] {
        (0..regions).for_each(|region| scene.serve(Kind::Web, web, region));
        scene.serve(Kind::Game, game, rng.random_range(0..regions));
    }
    if rng.random() {
        scene.serve(Kind::Tunnel, hosts[rng.random_range(0..84)], rng.random_range(0..regions));
    }
    let liar = vec![rng.random_range(0..4 * regions as u32)];
    for to in (0..128).map(host).choose_multiple(rng, 10) {
        scene.lies.push(Stream { kind: alike, to, routers: liar.clone(), weight: 1_000_000 });
    }
    scene.flood(Kind::Gre, bystanders[0], 0);
    let former = scene.flood(Kind::Gre, bystanders[1], 0);
    scene.play(1);
    scene.rig.end(&former);

    for to in large {
        scene.flood(Kind::Junk, to, rng.random_range(0..regions));
    }
    let attacks =
        Vec::from_iter(victims.iter().map(|&to| scene.flood(campaign, to, rng.random_range(0..regions))));
    scene.play(4);
    if rng.random() {
        scene.rig.restart();
    }
    scene.loss = 0.0;
    // This victim's flood ends, and its service is left under its neighbours' rule.
    scene.rig.end(&attacks[0]);
    scene.play(4);
    // This one's service begins once the rules have passed their trials.
    scene.serve(alike, bystanders[3], rng.random_range(0..regions));
    scene.play(16);

    for service in scene.services.clone() {
        let lost = scene.dropped_share(&service);
        assert!(lost <= 0.01, "{lost} of {service:?} is dropped by {:?}", scene.rig.in_force.values());
    }
    for flood in Vec::from_iter(attacks[3..].iter().map(|id| scene.floods[id].clone())) {
        let is_stopped = scene.dropped_share(&flood) > 0.9 || scene.is_diverted(flood.to);
        let victims = scene.rig.plan.planner.victims();
        let known = victims.overlapping(flood.to).filter_map(|victim| victims.get(victim));
        assert!(is_stopped, "{flood:?} passes: {:?}", Vec::from_iter(known.map(|own| &own.latest.mining)));
    }
}

#[test]
fn no_bold_rule_goes_out_unheard_and_no_rule_drops_a_service_once_all_have_answered() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..16".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let fails = |&seed: &u64| std::panic::catch_unwind(|| play_random(seed)).is_err();
    assert_eq!(Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails)), [0; 0]);
}

#[test]
fn a_bold_rule_waits_for_a_silent_region_and_says_so_and_silence_never_withdraws_it() {
    let (mut scene, victim) = (Scene::new(1, ADAPTIVE, 100, 2), net("10.1.200.9"));
    scene.services.push(Stream { kind: Kind::Web, to: victim, routers: routers_of(0), weight: 100 });
    scene.serve(Kind::Game, victim, 1);
    scene.dead = Some(1);
    let id = scene.flood(Kind::Junk, victim, 0);
    let (flood, game) = (scene.floods[&id].clone(), scene.services[1].clone());
    scene.play(5);
    assert!(scene.dropped_share(&flood) < 0.5);
    let why = "a rule for all of udp may drop a service, since no calm traffic is known from c1";
    assert_eq!(scene.rig.reasons(Proposed), [why]);
    for dead in [None, Some(1)] {
        scene.dead = dead;
        scene.rig.restart();
        scene.play(5);
        assert!(scene.dropped_share(&flood) > 0.9 && scene.dropped_share(&game) == 0.0);
    }
}

#[test]
fn a_person_can_have_bold_rules_mined_while_a_region_stays_silent_and_they_yield_to_its_service_later() {
    let (mut scene, victim) = (Scene::new(1, ADAPTIVE, 100, 2), net("10.1.200.9"));
    scene.services.push(Stream { kind: Kind::Web, to: victim, routers: routers_of(0), weight: 100 });
    scene.serve(Kind::Game, victim, 1);
    scene.dead = Some(1);
    let id = scene.flood(Kind::Junk, victim, 0);
    let (flood, game) = (scene.floods[&id].clone(), scene.services[1].clone());
    scene.play(5);
    scene.rig.order(OrderKind::Confirm, &id.to_string());
    scene.heard.insert(victim);
    scene.play(2);
    assert!(scene.dropped_share(&flood) > 0.9);
    assert_eq!([Proposed, Refused].map(|state| scene.rig.reasons(state).len()), [0, 0]);
    scene.dead = None;
    scene.play(11);
    assert!(scene.dropped_share(&flood) > 0.9 && scene.dropped_share(&game) == 0.0);
}

#[test]
fn a_tunnel_that_begins_during_a_flood_of_long_answers_keeps_its_short_fragments() {
    let (mut scene, victim) = (Scene::new(1, ADAPTIVE, 100, 1), net("10.1.200.9"));
    let stream = |kind| Stream { kind, to: victim, routers: routers_of(0), weight: 1 };
    scene.services.push(stream(Kind::Web));
    scene.flood(Kind::Reflection, victim, 0);
    scene.play(2);
    assert_eq!((scene.dropped_share(&stream(Kind::Tunnel)), scene.rig.in_force.len()), (0.0, 2));
}

#[test]
fn a_service_that_a_carpets_hosts_share_is_spared_although_each_has_few_samples_of_it() {
    // Many hosts crowd a trial's answer, so that the carpet is tried in parts.
    for (hosts, routers) in [(2, 4), (20, 4), (12, 2)] {
        let mut scene = Scene::new(1, "", 100, 1);
        let polls = |host| Stream {
            kind: Kind::Strays,
            to: net(&format!("10.1.200.{}", 12 * host)),
            routers: Vec::from_iter(0..routers),
            weight: 1,
        };
        scene.services.extend((0..hosts).map(polls));
        scene.flood(Kind::Reflection, net("10.1.200.0/24"), 0);
        scene.play(3);
        assert_eq!(scene.dropped_share(&polls(0)), 0.0, "{hosts} hosts");
    }
}

#[test]
fn a_liars_veto_is_overruled_for_good_only_where_the_diversion_finds_no_place() {
    for policy in ["", ADAPTIVE] {
        let mut scene = Scene::new(1, DIVERT, 100, 1);
        scene.rig.reload(&format!("max_routes = 2\n[[policy]]\naction = 'flowspec'\n{DIVERT}\n{policy}"));
        let mut floods = Vec::new();
        for to in (0..6).map(|block| net(&format!("10.1.{}.9", 16 * block))) {
            scene.lies.push(Stream { kind: Kind::Polls, to, routers: vec![0], weight: 1 });
            let id = scene.flood(Kind::Reflection, to, 0);
            floods.push(scene.floods[&id].clone());
        }
        scene.play(8);
        let withdrawals = scene.rig.count("unfilter");
        for step in [Rig::settle, Rig::restart] {
            step(&mut scene.rig);
            scene.play(8);
            for flood in &floods {
                assert_ne!(scene.dropped_share(flood) == 1.0, scene.is_diverted(flood.to), "{policy}");
            }
        }
        assert_eq!(scene.rig.count("unfilter"), withdrawals, "{policy}");
    }
}

#[test]
fn a_merged_rule_leaves_out_a_victim_whose_expected_traffic_it_matches() {
    let mut scene = Scene::new(1, ADAPTIVE, 12, 1);
    let host = |place| net(&format!("10.1.200.{place}"));
    scene.expected.push((host(1), "udp from port 161 to port 40161".parse().unwrap()));
    let attacks = Vec::from_iter((0..16).map(|place| scene.flood(Kind::Reflection, host(place), 0)));
    let polls = Stream { kind: Kind::Polls, to: host(1), routers: vec![], weight: 1 };
    let flood = scene.floods[&attacks[15]].clone();
    for step in [Rig::settle, Rig::restart] {
        step(&mut scene.rig);
        scene.play(4);
        assert_eq!([&polls, &flood].map(|stream| scene.dropped_share(stream)), [0.0, 1.0]);
    }
}

#[test]
fn a_liars_services_under_a_merged_rule_cause_diversions_but_leave_no_victim_with_nothing() {
    for (max_routes, is_spared) in [(1_000, true), (2, false)] {
        let mut scene = Scene::new(1, DIVERT, 4, 1);
        scene.rig.reload(&format!(
            "max_rules = 4\nmax_routes = {max_routes}\n[[policy]]\naction = 'flowspec'\n{DIVERT}"
        ));
        let host = |block: u32| net(&format!("10.1.{block}.9"));
        let lie =
            |block: u32| Stream { kind: Kind::Polls, to: host(2 * block + 1), routers: vec![0], weight: 1 };
        scene.lies.extend((0..9).map(lie));
        let attacks = Vec::from_iter((0..10).map(|block| scene.flood(Kind::Reflection, host(2 * block), 0)));
        scene.play(3);
        assert_eq!(scene.dropped_share(&lie(4)) == 0.0, is_spared);
        for flood in attacks.iter().map(|id| scene.floods[id].clone()).collect::<Vec<_>>() {
            assert!(scene.dropped_share(&flood) == 1.0 || scene.is_diverted(flood.to));
        }
    }
}

/// A poller of SNMP in the second region, and a reflection on it in the first.
fn poller_under_reflection(policy: &str, dead: Option<usize>) -> (Scene, AttackId, Stream) {
    let (mut scene, victim) = (Scene::new(1, &format!("hold_s = 60\n{policy}"), 100, 2), net("10.1.200.9"));
    scene.serve(Kind::Polls, victim, 1);
    scene.dead = dead;
    let (id, polls) = (scene.flood(Kind::Reflection, victim, 0), scene.services[0].clone());
    assert_eq!(scene.dropped_share(&polls), 1.0);
    (scene, id, polls)
}

#[test]
fn a_fixed_policy_withholds_the_rule_that_drops_a_service_and_then_takes_its_other_action_or_says_why_not() {
    let why = "a rule for all of snmp would drop ordinary traffic too";
    for (policy, lost, diversions, refusals) in [
        ("otherwise = 'divert'", 0.0, 1, &[][..]),
        ("", 0.0, 0, &[why]),
        ("otherwise = 'divert'\nbroad = true", 1.0, 0, &[]),
    ] {
        let (mut scene, _, polls) = poller_under_reflection(policy, None);
        // A broad rule waits for no calm.
        scene.heard.extend(policy.contains("broad").then_some(polls.to));
        scene.play(1);
        assert_eq!(scene.dropped_share(&polls), lost, "{policy}");
        scene.play(20);
        assert_eq!((scene.dropped_share(&polls), scene.rig.count("divert")), (lost, diversions), "{policy}");
        assert_eq!(scene.rig.reasons(Refused), refusals);
    }
}

#[test]
fn a_fixed_policy_reads_no_victim_whose_rules_pass_their_trial_or_are_opposed_by_one_router() {
    let (mut scene, victim) = (Scene::new(1, "", 100, 2), net("10.1.200.9"));
    scene.lies.push(Stream { kind: Kind::Polls, to: victim, routers: vec![5], weight: 1_000_000 });
    scene.flood(Kind::Reflection, victim, 0);
    scene.play(5);
    assert_eq!((scene.heard.len(), scene.rig.in_force.len(), scene.rig.count("unfilter")), (0, 2, 0));
}

#[test]
fn a_rule_stays_on_trial_through_its_hold_and_no_earlier_pulse_keeps_one_that_is_withheld() {
    for (policy, returns) in [("", false), ("", true), (ADAPTIVE, false), (ADAPTIVE, true)] {
        let (mut scene, id, polls) = poller_under_reflection(policy, Some(1));
        scene.play(2);
        scene.rig.end(&id);
        scene.play(2);
        assert_eq!(scene.dropped_share(&polls), 1.0);
        if returns {
            scene.flood(Kind::Reflection, polls.to, 0);
        }
        scene.dead = None;
        scene.play(4);
        assert_eq!(scene.dropped_share(&polls), 0.0, "{policy}, {returns}");
    }
}

#[test]
fn a_rule_that_a_read_has_cleared_is_held_while_a_cell_is_down_and_goes_if_that_cell_then_shows_a_service() {
    for (policy, has_poller) in [("", false), ("", true), (ADAPTIVE, false), (ADAPTIVE, true)] {
        let (mut scene, victim) =
            (Scene::new(1, &format!("hold_s = 60\n{policy}"), 100, 2), net("10.1.200.9"));
        let stream = |kind| Stream { kind, to: victim, routers: routers_of(0), weight: 1 };
        scene.services.extend([Kind::BusyWeb, Kind::ManyStrays].map(stream));
        if has_poller {
            scene.serve(Kind::Polls, victim, 1);
        }
        (scene.dead, scene.hides_drops) = (Some(1), true);
        let id = scene.flood(Kind::Reflection, victim, 0);
        let flood = scene.floods[&id].clone();
        scene.play(3);
        scene.rig.end(&id);
        scene.play(5);
        assert_eq!((scene.dropped_share(&flood), scene.rig.count("unfilter")), (1.0, 0), "{policy}");
        scene.dead = None;
        scene.play(4);
        assert_eq!(scene.dropped_share(&flood), f64::from(!has_poller), "{policy}");
    }
}

#[test]
fn stray_packets_cost_no_rule_its_hold_if_its_attack_ends_unread() {
    let (mut scene, victim) = (Scene::new(1, "hold_s = 60", 100, 1), net("10.1.200.9"));
    scene.serve(Kind::Strays, victim, 0);
    let id = scene.flood(Kind::Reflection, victim, 0);
    let flood = scene.floods[&id].clone();
    scene.rig.end(&id);
    scene.play(2);
    assert!(scene.dropped_share(&flood) == 1.0, "the rule has lost its hold");
}
