//! A collector's reporter and a server's judges, joined in memory, in virtual time.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_collector::{Arrival, Reporter, Setup};
use floodwatch_flow::TunnelEnds;
use floodwatch_judge::{Judges, Output};
use floodwatch_model::attack::{Flood, Recorded};
use floodwatch_model::claim::Page;
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::keys::{CollectorId, FleetSecret, SenderKey};
use floodwatch_model::link::{Abstention, Alarm, LinkReport};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::topology::{Cell, Collector, Parts, Seat, Server, Topology};
use floodwatch_model::verdict::Ruling;
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::note::{Note, Relearn};
use floodwatch_model::wire::{CellTag, DropReason, Envelope, Kind, links};
use floodwatch_victims::Prefixes;
use rand::prelude::*;

const SECRET: FleetSecret = FleetSecret([9; 32]);
const TOLERANCE: Tolerance = Tolerance { share: 0.25, most: None };
const STEP: Duration = Duration::from_millis(10);

/// One cell behind one collector.
struct Rig {
    reporter: Reporter,
    judges: Judges,
    /// Another server's, whose notes come last.
    last_judges: Option<Judges>,
    now: Now,
    rng: SmallRng,
    /// The share of datagrams that is lost, each way.
    loss: f64,
    /// Whether every page of claims is lost too.
    loses_claims: bool,
    /// How many routers a flood comes through, and its TCP flags.
    entrances: usize,
    flags: u8,
    /// Its protocol, and the packets that each of its samples stands for.
    protocol: u8,
    flood_weight: u32,
    /// How far apart its victims' addresses are.
    apart: u32,
    sent: Vec<Vec<u8>>,
    last_note: Vec<u8>,
    outputs: Vec<Output>,
}

fn topology(routers: u32, tolerance: Tolerance) -> Topology {
    parts(routers, tolerance).try_into().unwrap()
}

fn parts(routers: u32, tolerance: Tolerance) -> Parts {
    let seat =
        |n| Seat { exporter: Some([10, 0, (n >> 8) as u8, n as u8].into()), ..Seat::new(VantageId(n)) };
    let cell = Cell {
        name: "edge".parse().unwrap(),
        region: "r0".parse().unwrap(),
        roster: (0..routers).map(seat).collect(),
        judges: Vec::new(),
    };
    let collector = Collector {
        id: CollectorId(1),
        keys: vec![0],
        address: "127.0.0.1:6343".parse().unwrap(),
        vantages: (0..routers).map(VantageId).collect(),
    };
    Parts {
        cluster: "test".parse().unwrap(),
        revision: 1,
        tolerance,
        servers: vec![Server { name: "s0".parse().unwrap(), domain: "d".into(), member: true }],
        cells: vec![cell],
        collectors: vec![collector],
        prefixes: Arc::default(),
    }
}

fn reporter(
    key: SenderKey,
    cell: CellTag,
    routers: impl Iterator<Item = u32>,
    budget: Budget,
    tolerance: Tolerance,
) -> Reporter {
    let routers: Vec<_> = routers.map(VantageId).collect();
    let prefixes = Arc::new(Prefixes::new(&PrefixList::default()));
    Reporter::new(Setup { key, cell, roster: routers.len(), routers, tolerance, prefixes, budget, seed: 1 })
}

impl Rig {
    /// The collector's file lists `at_collector` routers, and the server's `at_server`.
    fn new(at_collector: u32, at_server: u32, budget: Budget) -> Self {
        Self::tolerating(TOLERANCE, at_collector, at_server, budget)
    }

    fn tolerating(tolerance: Tolerance, at_collector: u32, at_server: u32, budget: Budget) -> Self {
        let (key, tag) = (SECRET.collector_key(CollectorId(1), 0), CellTag::of(&"edge".parse().unwrap()));
        let mut judges = Judges::new(&topology(at_server, tolerance), &"s0".parse().unwrap(), &SECRET);
        judges.regions()[0].set_alarm(Alarm::Closed);
        Self {
            reporter: reporter(key.into(), tag, 0..at_collector, budget, tolerance),
            judges,
            last_judges: None,
            now: Now { wall: UnixMs(1_800_000_000_000), mono: Mono(Duration::from_secs(1000)) },
            rng: SmallRng::seed_from_u64(1),
            loss: 0.0,
            loses_claims: false,
            entrances: usize::MAX,
            flags: Sample::SYN,
            protocol: Sample::TCP,
            flood_weight: 1000,
            apart: 1 << 12,
            sent: Vec::new(),
            last_note: Vec::new(),
            outputs: Vec::new(),
        }
    }

    /// Each router takes 200 samples a second of calm traffic, and each entrance 400 of a flood on `victims` addresses, if any.
    fn play(&mut self, seconds: u32, victims: u32) {
        self.step(100 * seconds, victims);
    }

    fn step(&mut self, steps: u32, victims: u32) {
        (self.sent, self.outputs) = (Vec::new(), Vec::new());
        for _ in 0..steps {
            let Self {
                reporter, judges, now, rng, loss, loses_claims, entrances, flags, sent, outputs, ..
            } = self;
            let (from, now) = (now.mono, *now + STEP);
            for router in 0..reporter.routers().len() {
                let sample = |index| {
                    let (host, flags, length) = match index {
                        ..2 => (
                            0xc612_0000 + rng.random_range(0..1 << 17),
                            Sample::ACK,
                            rng.random_range(64..1500),
                        ),
                        _ => (0x0a00_0001 + rng.random_range(0..victims) * self.apart, *flags, 64),
                    };
                    let destination = Sample::destination_of(std::net::Ipv4Addr::from_bits(host).into());
                    let (source, source_port) = rng.random();
                    let (protocol, weight) =
                        if index < 2 { (Sample::TCP, 1000) } else { (self.protocol, self.flood_weight) };
                    Sample {
                        destination,
                        source: Sample::ipv4(source),
                        weight,
                        length,
                        source_port,
                        destination_port: 443,
                        protocol,
                        flags,
                        ..Sample::default()
                    }
                };
                let samples: Vec<_> =
                    (0..if victims == 0 || router >= *entrances { 2 } else { 6 }).map(sample).collect();
                reporter
                    .on_delivery(router, &Delivery { from, to: now.mono, samples: &samples, is_slow: false });
            }
            let first = sent.len();
            reporter.poll(now, |_| Ok(now.mono), |datagram| sent.push(datagram.to_vec()));
            for datagram in &sent[first..] {
                let [arrives, returns] = [(); 2].map(|()| !rng.random_bool(*loss));
                let is_claim = Envelope::parse(datagram).unwrap().header.kind == Kind::Claims;
                let arrives = arrives && !(is_claim && *loses_claims);
                let answer = |note: &[u8]| {
                    self.last_note = note.to_vec();
                    assert!(!returns || reporter.on_note(now, note).is_ok());
                };
                assert!(!arrives || judges.on_datagram(now, datagram, answer).is_ok());
                if let Some(judges) = &mut self.last_judges {
                    judges.on_datagram(now, datagram, |note| reporter.on_note(now, note).unwrap()).unwrap();
                }
            }
            judges.poll(now, |output| outputs.push(output));
            self.now = now;
        }
    }

    /// How far the findings of the last play would let a clear stand.
    fn clear_until(&self) -> Option<UnixMs> {
        let until = |output: &Output| match output {
            Output::Finding(finding) if finding.ruling == Ruling::Clear => Some(finding.valid_until),
            _ => None,
        };
        self.outputs.iter().filter_map(until).max()
    }

    fn flood(&self) -> Option<Flood> {
        let flood = |output: &Output| {
            if let Output::Victims(news) = output { news.floods.first().cloned() } else { None }
        };
        self.outputs.iter().find_map(flood)
    }

    fn restart_judge(&mut self) {
        let routers = self.reporter.routers().len() as u32;
        self.judges = Judges::new(&topology(routers, TOLERANCE), &"s0".parse().unwrap(), &SECRET);
        self.judges.regions()[0].set_alarm(Alarm::Closed);
    }

    fn restart_collector(&mut self, has_state: bool) {
        let (saved, routers) = (self.reporter.save(), self.reporter.routers().len() as u32);
        self.reporter = Self::new(routers, routers, Budget::MOST).reporter;
        self.now = self.now + 2 * LEASE;
        if has_state {
            self.reporter.restore(self.now.mono, &saved).unwrap();
        }
    }

    fn rulings(&self) -> Vec<Ruling> {
        let ruling =
            |output: &Output| if let Output::Finding(finding) = output { Some(finding.ruling) } else { None };
        self.outputs.iter().filter_map(ruling).collect()
    }
}

#[test]
fn calm_routers_make_a_clear_cell_and_a_flood_is_named() {
    let mut rig = Rig::new(40, 40, Budget::MOST);
    rig.play(20, 0);
    assert_eq!(rig.rulings().last(), Some(&Ruling::Clear));
    assert!(!rig.rulings().contains(&Ruling::Attack));
    rig.play(1, 1);
    assert_eq!(rig.flood().unwrap().victim, "10.0.0.1/32".parse().ok());
}

/// A flood through 12 of 40 routers, which is too few for the test of whole links.
fn narrow_flood() -> Rig {
    Rig { entrances: 12, ..Rig::new(40, 40, Budget::MOST) }
}

#[test]
fn the_entrances_of_a_flood_are_suspects_only_if_too_few_to_confirm_it() {
    for (entrances, routers, suspects) in [(1, 50, 1), (3, 50, 0), (35, 350, 0)] {
        let one_liar = Tolerance { most: Some(1), ..TOLERANCE };
        let mut rig = Rig { entrances, ..Rig::tolerating(one_liar, routers, routers, Budget::MOST) };
        rig.play(8, 0);
        rig.play(1, 1);
        if let Some(flood) = rig.flood() {
            rig.judges.regions()[0].on_recorded(&Recorded::Open(flood));
        }
        rig.play(7, 1);
        let view = rig.judges.regions()[0].views(rig.now).next().unwrap();
        assert_eq!((view.anomalous as usize, view.suspect_count), (entrances, suspects));
    }
}

/// Until its sender has confirmed a flood, a lease is renewed.
const FINDING: Duration = Duration::from_millis(150);

#[test]
fn a_judge_that_misses_the_claims_finds_no_clear_in_their_flood() {
    let mut rig = Rig { loses_claims: true, ..narrow_flood() };
    rig.play(20, 0);
    let onset = rig.now.wall;
    rig.play(3, 1);
    assert!(rig.flood().is_none() && !rig.rulings().contains(&Ruling::Attack));
    assert!(rig.clear_until().unwrap() <= onset + LEASE + FINDING);
    rig.play(4, 0);
    assert!(rig.clear_until() > Some(rig.now.wall));
}

#[test]
fn a_judge_that_misses_the_claims_of_a_split_cell_finds_no_clear_either() {
    for loses_claims in [false, true] {
        // The four routers of another collector could make it a flood.
        let mut rig = Rig { loses_claims, entrances: 10, ..Rig::new(36, 40, Budget::MOST) };
        let (key, cell) =
            (SECRET.collector_key(CollectorId(1), 0).into(), CellTag::of(&"edge".parse().unwrap()));
        let (routers, prefixes) =
            (rig.reporter.routers().to_vec(), Arc::new(Prefixes::new(&PrefixList::default())));
        let (tolerance, budget) = (TOLERANCE, Budget::MOST);
        rig.reporter =
            Reporter::new(Setup { key, cell, routers, roster: 40, tolerance, prefixes, budget, seed: 1 });
        rig.flood_weight = 200;
        rig.play(20, 0);
        let onset = rig.now.wall;
        rig.play(4, 1);
        assert_eq!(rig.clear_until().unwrap() <= onset + 2 * LEASE, loses_claims);
        rig.play(15, 0);
        assert!(rig.clear_until() > Some(rig.now.wall));
    }
}

#[test]
fn maintenance_lets_a_flood_read_clear_only_if_judges_would_not_confirm_it() {
    // A quarter of 160 may lie, and more are out than one note lists.
    for (out, is_clear) in [(159..160, false), (43..90, false), (5..45, true)] {
        let mut rig = Rig { entrances: 46, ..Rig::new(160, 160, Budget::MOST) };
        rig.judges.regions()[0].set_maintenance(&Arc::new(out.map(VantageId).collect()));
        rig.play(5, 0);
        let onset = rig.now.wall;
        rig.loses_claims = !is_clear;
        rig.play(3, 1);
        assert!(rig.flood().is_none());
        assert_eq!(rig.clear_until().unwrap() > onset + LEASE + FINDING, is_clear);
    }
}

#[test]
fn a_judge_that_starts_in_a_flood_finds_no_clear_until_the_ledger_holds_it() {
    let mut rig = narrow_flood();
    rig.play(20, 0);
    rig.play(2, 1);
    rig.restart_judge();
    rig.play(1, 1);
    assert_eq!(rig.clear_until(), None);
    let recorded = Recorded::Open(rig.flood().unwrap());
    rig.judges.regions()[0].on_recorded(&recorded);
    rig.play(1, 1);
    assert!(rig.clear_until() > Some(rig.now.wall), "calm links must be able to end their own attack");
}

#[test]
fn a_collector_that_returns_in_a_flood_is_not_calm_before_it_has_looked() {
    for is_restarted in [true, false] {
        let mut rig = narrow_flood();
        rig.play(20, 0);
        for victims in [0, 1] {
            match is_restarted {
                true => rig.restart_collector(true),
                false => rig.now = rig.now + 2 * LEASE,
            }
            rig.play(1, victims);
            assert_eq!((rig.clear_until().is_some(), rig.flood().is_some()), (victims == 0, victims == 1));
        }
    }
}

#[test]
fn a_flood_that_a_cold_collector_cannot_name_is_not_clear() {
    let mut rig = Rig { flags: Sample::ACK, ..narrow_flood() };
    rig.play(20, 0);
    let onset = rig.now.wall;
    rig.play(2, 1);
    let when_warm = rig.clear_until().unwrap().since(onset);
    rig.restart_collector(false);
    rig.play(10, 0);
    assert!(
        rig.clear_until() > Some(rig.now.wall),
        "calm traffic is clear as soon as the links have learned"
    );
    let onset = rig.now.wall;
    rig.play(5, 1);
    assert!(rig.flood().is_none() && !rig.rulings().contains(&Ruling::Attack));
    let lasted = rig.clear_until().unwrap().since(onset);
    assert!(lasted <= when_warm + FINDING, "{lasted:?}, and {when_warm:?} when warm");
    rig.play(4, 1);
    assert!(rig.flood().is_some());
    assert_eq!(rig.clear_until(), None);
}

#[test]
fn a_flood_just_above_the_floor_is_not_clear_at_a_cold_collector() {
    // On a host, and on all of a /24, whose floor is twice as high.
    for (seconds_calm, victims, flood_weight) in [(20, 1, 16), (5, 1, 16), (20, 250, 24), (5, 250, 24)] {
        let mut rig = Rig { protocol: Sample::ICMP, flood_weight, entrances: 18, apart: 1, ..narrow_flood() };
        rig.play(seconds_calm, 0);
        let onset = rig.now.wall;
        rig.play(4, victims);
        assert_eq!(rig.flood().is_some(), seconds_calm == 20);
        assert!(rig.clear_until().unwrap() <= onset + 2 * LEASE, "{victims} hosts, after {seconds_calm} s");
    }
}

#[test]
fn neither_floods_nor_loss_raise_a_sender_past_its_budget() {
    const PAGES: u32 = 2;
    const BURST: u32 = 64;
    for per_second in [8, 20, 128] {
        let mut rig = Rig::new(300, 300, Budget::from(per_second));
        rig.play(20, 0);
        for loss in [0.0, 0.95, 1.0] {
            rig.loss = loss;
            rig.play(4, 300);
            let (sent, allowed) = (rig.sent.len() as u32, 4 * PAGES * per_second);
            assert!((allowed / 4..=allowed + BURST).contains(&sent), "{sent} of {allowed}, with {loss} lost");
        }
    }
}

/// Every link has had nine times its packets for 2 s, to no victim.
fn flooded_links() -> Rig {
    let mut rig = Rig { flags: Sample::ACK, flood_weight: 4000, apart: 211, ..Rig::new(8, 8, Budget::MOST) };
    rig.play(10, 0);
    rig.play(2, SCATTERED);
    assert_eq!(rig.rulings().last(), Some(&Ruling::Attack));
    rig
}

#[test]
fn a_witness_whose_samples_are_held_up_does_not_leave_the_quorum() {
    let mut rig = flooded_links();
    let says = |rig: &Rig| rig.reporter.report(0, rig.now.mono + 3 * LEASE, Err(Abstention::Sparse)).1;
    assert_eq!(says(&rig), LinkReport::Abstaining(Abstention::NoSamples));
    rig.play(2, 0);
    assert_eq!(says(&rig), LinkReport::Abstaining(Abstention::Sparse));
}

#[test]
fn a_witness_that_turns_out_to_have_a_cache_leaves_it() {
    let mut rig = flooded_links();
    let now = rig.now.mono;
    rig.reporter.on_delivery(0, &Delivery { from: now, to: now, samples: &[], is_slow: true });
    let (_, says) = rig.reporter.report(0, now + 3 * LEASE, Err(Abstention::Slow));
    assert_eq!(says, LinkReport::Abstaining(Abstention::Slow));
}

#[test]
fn a_new_judge_hears_a_floods_victim_before_it_tells_of_the_links() {
    let mut rig = Rig::new(8, 8, Budget::MOST);
    rig.play(20, 0);
    rig.play(1, 1);
    let flood = rig.flood().unwrap();
    rig.judges.regions()[0].on_recorded(&Recorded::Open(flood));
    for _ in 0..5 {
        rig.play(2, 1);
        rig.restart_judge();
        rig.play(1, 1);
        let is_of_links = |it: &Output| matches!(it, Output::Finding(it) if it.ruling == Ruling::Attack);
        let is_named = |it: &Output| matches!(it, Output::Victims(it) if !it.floods.is_empty());
        let first = |is: fn(&Output) -> bool| rig.outputs.iter().position(is).unwrap();
        assert!(first(is_named) < first(is_of_links));
        let flood = rig.flood().unwrap();
        rig.judges.regions()[0].on_recorded(&Recorded::Open(flood));
    }
}

#[test]
#[should_panic(expected = "it is late")]
fn known_bug_a_new_judge_tells_of_the_links_only_after_450_ms() {
    let mut rig = Rig::new(8, 8, Budget::MOST);
    rig.play(20, 0);
    rig.play(1, 1);
    rig.restart_judge();
    rig.step(25, 1);
    let is_of_links = |it: &Output| matches!(it, Output::Finding(it) if it.ruling == Ruling::Attack);
    assert!(rig.outputs.iter().any(is_of_links), "it is late");
}

#[test]
fn a_judge_without_a_quorum_is_believed_only_while_no_other_answers() {
    for (has_others, is_named) in [(true, true), (false, false)] {
        let mut rig = narrow_flood();
        let mut stale = Rig::new(40, 40, Budget::MOST).judges;
        stale.regions()[0].set_maintenance(&Arc::new((0..12).map(VantageId).collect()));
        stale.regions()[0].set_cut_off(true);
        rig.judges.regions()[0].set_cut_off(!has_others);
        rig.last_judges = Some(stale);
        rig.play(20, 0);
        rig.play(1, 1);
        assert_eq!(rig.flood().is_some(), is_named);
    }
}

const SCATTERED: u32 = 1 << 23;

#[test]
fn links_that_lose_their_baselines_in_a_flood_that_the_ledger_lacks_do_not_learn_it() {
    for is_revised in [false, true] {
        let mut rig = flooded_links();
        rig.restart_collector(false);
        if is_revised {
            let mut old = std::mem::replace(&mut rig.judges, Rig::new(8, 8, Budget::MOST).judges);
            rig.judges.regions()[0].succeed(&mut old.regions()[0]);
        }
        rig.play(20, SCATTERED);
        assert!(!rig.rulings().contains(&Ruling::Clear), "revised: {is_revised}");
        rig.play(8, 0);
        assert_eq!(rig.rulings().last(), Some(&Ruling::Clear));
    }
}

#[test]
fn links_that_lose_their_baselines_and_miss_a_floods_end_read_clear_again() {
    let mut rig = flooded_links();
    rig.judges.regions()[0].set_alarm(Alarm::Volume);
    rig.restart_collector(false);
    rig.play(6, 0);
    assert_eq!(rig.rulings().last(), Some(&Ruling::Clear));
}

#[test]
fn after_an_outage_of_hours_old_baselines_show_whether_a_flood_has_ended() {
    for (flood, is_recalled, ruling) in
        [(0, true, Some(&Ruling::Clear)), (SCATTERED, true, None), (0, false, None)]
    {
        let mut rig = flooded_links();
        let saved = rig.reporter.save();
        rig.restart_judge();
        rig.judges.regions()[0].set_alarm(Alarm::Volume);
        rig.restart_collector(false);
        if is_recalled {
            rig.reporter.recall(&saved);
        }
        rig.play(10, flood);
        assert_eq!(rig.rulings().last(), ruling);
    }
}

#[test]
fn a_stall_is_not_made_up_for() {
    let mut rig = Rig::new(300, 300, Budget::MOST);
    rig.play(1, 0);
    let (now, mut sent) = (rig.now + Duration::from_secs(10), 0);
    rig.reporter.poll(now, |_| Ok(rig.now.mono), |_| sent += 1);
    assert!((1..=3).contains(&sent), "{sent}");
}

#[test]
fn a_roster_that_is_a_revision_apart_still_counts() {
    for at_collector in [38, 42] {
        let mut rig = Rig::new(at_collector, 40, Budget::MOST);
        rig.play(20, 0);
        let view = rig.judges.regions()[0].views(rig.now).next().unwrap();
        assert_eq!((view.calm, view.roster), (at_collector.min(40), 40));
    }
}

#[test]
fn a_page_counts_only_once_in_time_and_from_its_own_sender() {
    let mut rig = Rig::new(4, 4, Budget::MOST);
    rig.play(2, 0);
    let mut offer =
        |now, datagram: &[u8]| rig.judges.on_datagram(now, datagram, |_| panic!("it was answered"));
    assert_eq!(offer(rig.now, rig.sent.last().unwrap()), Err(DropReason::Duplicate));
    assert_eq!(offer(rig.now, &rig.sent[0]), Err(DropReason::Late));

    let mut pages_of = |mut reporter: Reporter, now: Now| {
        let mut outcomes = Vec::new();
        for step in 0..5 {
            reporter.poll(now + STEP * step, |_| Ok(now.mono), |page| outcomes.push(offer(rig.now, page)));
        }
        outcomes[0]
    };
    // A router behind a collector has a key too, which must not give it a second word.
    let lone =
        reporter(SECRET.key(VantageId(1), 0).into(), CellTag::default(), 1..2, Budget::MOST, TOLERANCE);
    assert_eq!(pages_of(lone, rig.now), Err(DropReason::UnknownKey));
    let (key, tag) = (SECRET.collector_key(CollectorId(1), 0), CellTag::of(&"edge".parse().unwrap()));
    let ahead = reporter(key.into(), tag, 0..4, Budget::MOST, TOLERANCE);
    assert_eq!(pages_of(ahead, rig.now + Duration::from_secs(1)), Err(DropReason::Future));
}

#[test]
fn link_news_is_repeated_only_until_the_alarm_is_open() {
    let news_with = |loss| {
        let mut rig = Rig::new(40, 40, Budget::MOST);
        rig.play(20, 0);
        rig.loss = loss;
        rig.play(1, 1);
        let headers = rig.sent.iter().map(|page| Envelope::parse(page).unwrap().header);
        headers.filter(|header| header.kind == Kind::Links && header.is_urgent).count()
    };
    let [heard, unheard] = [0.0, 1.0].map(news_with);
    assert!((1..=10).contains(&heard) && unheard >= 19, "{heard}, {unheard}");
}

#[test]
fn links_with_no_baseline_do_not_learn_a_named_victims_flood() {
    let mut rig = Rig::new(8, 8, Budget::MOST);
    rig.flood_weight = 4000;
    rig.play(20, 0);
    rig.play(1, 1);
    let recorded = Recorded::Open(rig.flood().unwrap());
    rig.restart_judge();
    rig.judges.regions()[0].on_recorded(&recorded);
    rig.restart_collector(false);
    rig.play(20, 1);
    rig.play(10, 0);
    assert_eq!(rig.rulings().last(), Some(&Ruling::Clear));
    rig.play(1, 1);
    assert_eq!(rig.rulings().last(), Some(&Ruling::Attack));
}

#[test]
fn an_order_to_relearn_that_comes_late_is_passed_on_under_its_own_date_or_not_at_all() {
    for (age_s, is_passed_on) in [(7, true), (10, false)] {
        let mut rig = Rig::new(4, 4, Budget::MOST);
        let order = Relearn { at: rig.now.wall - Duration::from_secs(age_s), is_forced: true };
        rig.judges.regions()[0].relearn(rig.now.mono, &"edge".parse().unwrap(), order);
        rig.play(2, 0);
        let (envelope, key) = (Envelope::parse(&rig.last_note), SECRET.collector_key(CollectorId(1), 0));
        let note = Note::read(envelope.unwrap().open(&key.into()).unwrap()).unwrap();
        assert_eq!(note.relearn, is_passed_on.then_some(order));
    }
}

/// A template, and so many cached flows of 16 sampled packets.
fn ipfix(sequence: u32, flows: u16) -> Vec<u8> {
    let template = words(&[2, 28, 256, 5, 12, 4, 4, 2, 2, 4, 1, 4, 34, 4]);
    let flow = |host| words(&[0x0a00, host, 17, 0, 16, 0, 16 * 468, 0, 4096]);
    let data = [words(&[256, 4 + 18 * flows]), (0..flows).flat_map(flow).collect()].concat();
    message(sequence, template, data)
}

/// Thirty reflectors' flows to 10.9.9.9.
fn ntp_flood(sequence: u32) -> Vec<u8> {
    let template = words(&[2, 36, 257, 7, 12, 4, 8, 4, 4, 2, 7, 2, 2, 4, 1, 4, 34, 4]);
    let flow =
        |host| words(&[0x0a09, 0x0909, 0xc612, sequence as u16 ^ host, 17, 123, 0, 16, 0, 16 * 468, 0, 4096]);
    message(sequence, template, [words(&[257, 4 + 24 * 30]), (0..30).flat_map(flow).collect()].concat())
}

fn words(words: &[u16]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

fn message(sequence: u32, template: Vec<u8>, data: Vec<u8>) -> Vec<u8> {
    let start = words(&[10, (16 + template.len() + data.len()) as u16, 0, 0]);
    [start, sequence.to_be_bytes().into(), vec![0; 4], template, data].concat()
}

fn two_routers(share: u32) -> floodwatch_collector::Cell {
    let (key, cell) = (SECRET.collector_key(CollectorId(1), 0).into(), CellTag::of(&"edge".parse().unwrap()));
    let (routers, prefixes) =
        (vec![VantageId(0), VantageId(1)], Prefixes::new(&PrefixList::default()).into());
    let setup = Setup {
        key,
        cell,
        roster: 2,
        routers,
        tolerance: TOLERANCE,
        prefixes,
        budget: Budget::MOST,
        seed: 1,
    };
    floodwatch_collector::Cell::new(setup, &Arc::default(), share)
}

/// So many packets' first bytes, which come from no cache.
fn sections(sequence: u32, packets: u16) -> Vec<u8> {
    let template = words(&[2, 16, 258, 2, 313, 20, 34, 2]);
    let packet = |host| words(&[0x4500, 468, 0, 0, 0x4011, 0, 0xc612, 1, 0x0a00, host, 4096]);
    message(
        sequence,
        template,
        [words(&[258, 4 + 22 * packets]), (0..packets).flat_map(packet).collect()].concat(),
    )
}

#[test]
fn a_routers_share_is_counted_in_samples() {
    // For a second, in which the collector is behind, each sends 100 datagrams.
    let taken = |share, export: fn(u32, u16) -> Vec<u8>| {
        let (mut cell, mut taken, mut scratch) = (two_routers(share), [0; 2], Default::default());
        for turn in 0..100 {
            let at = Mono(Duration::from_secs(1000) + STEP * turn);
            for (router, records) in [(0, 2000), (1, 20)] {
                let bytes = &export(turn * u32::from(records), records);
                let arrival = Arrival { router, at, port: 1, bytes };
                taken[router] += usize::from(cell.on_datagram(at + 3 * STEP, arrival, &mut scratch));
            }
        }
        (taken, cell.deferred())
    };
    // A burst of 48,000 samples, and a second's share. The three datagrams of its first 25 ms give none.
    assert_eq!(taken(7000, sections), ([28 + 3, 100], 0));
    // Each flow counts as 16 samples. Five datagrams are played, and 66 fill the router's room to wait.
    assert_eq!(taken(100_000, ipfix), ([5 + 66, 100], 66 * 2000));
}

/// What the first router's vantage last says in that time. `answer` is given each datagram, and gives a note.
fn says_after(
    time: Duration,
    cell: &mut floodwatch_collector::Cell,
    now: &mut Now,
    mut answer: impl FnMut(Now, &[u8], &mut Vec<Vec<u8>>),
) -> Option<LinkReport> {
    let (mut latest, mut notes) = (None, Vec::new());
    for _ in 0..time.as_millis() {
        *now = *now + STEP / 10;
        cell.poll(*now, |datagram| {
            answer(*now, datagram, &mut notes);
            let (envelope, key) =
                (Envelope::parse(datagram).unwrap(), SECRET.collector_key(CollectorId(1), 0));
            if envelope.header.kind == Kind::Links {
                let page = envelope.open(&key.into()).unwrap();
                let each = |vantage, _, it| latest = latest.filter(|_| vantage != VantageId(0)).or(Some(it));
                links::read(page, each).unwrap();
            }
        });
        notes.drain(..).for_each(|note| cell.reporter.on_note(*now, &note).unwrap());
    }
    latest
}

#[test]
#[should_panic(expected = "20 tenths")]
fn known_bug_a_lumpy_router_is_back_in_the_quorum_for_a_flood_but_not_for_a_crowd() {
    for lump_ms in [1000, 2000, 2800] {
        let (mut cell, Rig { mut judges, mut now, .. }) =
            (two_routers(1_000_000), Rig::new(2, 2, Budget::MOST));
        let (mut sequence, mut scratch) = (0, Default::default());
        let mut lump = |tenths: u64| {
            for _ in 0..tenths * lump_ms / 200 {
                let arrival = Arrival { router: 0, at: now.mono, port: 1, bytes: &sections(sequence, 4) };
                cell.on_datagram(now.mono, arrival, &mut scratch);
                sequence += 4;
            }
            says_after(Duration::from_millis(lump_ms), &mut cell, &mut now, |now, page, notes| {
                _ = judges.on_datagram(now, page, |note| notes.push(note.to_vec()));
            })
        };
        (0..20).for_each(|_| _ = lump(10));
        for tenths in [20, 20, 10, 10, 26, 26, 26, 10, 10, 40, 10, 10, 100, 10] {
            let why = if tenths < 30 { Abstention::Slow } else { Abstention::NoSamples };
            assert_eq!(
                lump(tenths),
                Some(LinkReport::Abstaining(why)),
                "{tenths} tenths, every {lump_ms} ms"
            );
        }
    }
}

#[test]
fn a_cache_whose_flows_are_dropped_stays_in_the_quorum_for_clear() {
    // The sweep is too long to wait, or the collector stays behind.
    for (datagrams, stall_s, why) in
        [(100, 0, Abstention::NoSamples), (20, 11, Abstention::NoSamples), (20, 0, Abstention::Slow)]
    {
        let (mut cell, mut scratch) = (two_routers(7000), Default::default());
        let mut now = Now { wall: UnixMs(1_800_000_000_000), mono: Mono(Duration::from_secs(1000)) };
        let (mut sequence, mut said) = (0, Vec::new());
        for second in 0..70 {
            for flows in if second == 0 { vec![2000; datagrams] } else { vec![1; 2] } {
                let bytes = &ipfix(sequence, flows);
                let arrival = Arrival { router: 0, at: now.mono, port: 1, bytes };
                cell.on_datagram(now.mono + STEP * if second == 0 { 3 } else { 0 }, arrival, &mut scratch);
                sequence += u32::from(flows);
            }
            now = now + Duration::from_secs(if second == 0 { stall_s } else { 0 });
            said.extend(says_after(Duration::from_secs(1), &mut cell, &mut now, |_, _, _| ()));
        }
        assert_eq!(said[5..60], [LinkReport::Abstaining(why); 55], "{datagrams} datagrams, {stall_s} s");
        assert_eq!(said[69], LinkReport::Abstaining(Abstention::Slow));
    }
}

#[test]
fn a_caches_sweep_is_taken_whole_by_a_collector_that_is_behind() {
    let (mut cell, mut scratch) = (two_routers(7000), Default::default());
    let at = Mono(Duration::from_secs(1000));
    for turn in 0..3000 {
        let arrival = Arrival { router: 0, at, port: 1, bytes: &ipfix(turn * 30, 30) };
        assert!(cell.on_datagram(at + 3 * STEP, arrival, &mut scratch), "datagram {turn}");
    }
    assert!(cell.deferred() > 80_000);
}

#[test]
#[should_panic(expected = "was dropped")]
fn known_bug_a_sweep_of_200_000_flows_is_taken_whole_by_a_collector_that_is_behind() {
    let (mut cell, mut scratch) = (two_routers(7000), Default::default());
    let at = Mono(Duration::from_secs(1000));
    for turn in 0..100 {
        let arrival = Arrival { router: 0, at, port: 1, bytes: &ipfix(turn * 2000, 2000) };
        assert!(cell.on_datagram(at + 3 * STEP, arrival, &mut scratch), "datagram {turn} was dropped");
    }
}

#[test]
fn a_flood_at_the_end_of_a_long_sweep_is_claimed_by_a_collector_that_is_behind() {
    let (mut cell, mut scratch) = (two_routers(7000), Default::default());
    let (mut now, mut claimed) =
        (Now { wall: UnixMs(1_800_000_000_000), mono: Mono(Duration::from_secs(1000)) }, false);
    let victim = "10.9.9.9/32".parse().unwrap();
    for step in 0..800 {
        for (router, turn) in
            (0..2).flat_map(|router| (0..600).map(move |turn| (router, turn))).filter(|_| step % 200 == 0)
        {
            let sequence = (step * 3 + turn) * 30;
            let bytes = if turn < 590 { ipfix(sequence, 30) } else { ntp_flood(sequence) };
            let arrival = Arrival { router, at: now.mono, port: 1, bytes: &bytes };
            cell.on_datagram(now.mono + 3 * STEP, arrival, &mut scratch);
        }
        for _ in 0..5 {
            now = now + STEP / 5;
            cell.poll(now, |datagram| {
                let (envelope, key) =
                    (Envelope::parse(datagram).unwrap(), SECRET.collector_key(CollectorId(1), 0));
                if envelope.header.kind == Kind::Claims {
                    let page = Page::decode(envelope.open(&key.into()).unwrap()).unwrap();
                    let mut findings = page.claims.iter().flat_map(|it| &it.parts).flat_map(|it| &it.finding);
                    claimed |= findings.any(|it| it.victim == victim);
                }
            });
        }
    }
    assert!(claimed);
}

/// So many reflectors' flows to 10.9.9.`host` that have just ended, sampled 1 in 1,000.
fn timed(sequence: u32, host: u16, flows: u16, packets: u16, lasted_ms: u16) -> Vec<u8> {
    let template = words(&[2, 44, 259, 9, 12, 4, 8, 4, 4, 2, 7, 2, 2, 2, 1, 2, 34, 2, 158, 4, 159, 2]);
    let micros = 1000 * u32::from(lasted_ms);
    let flow = |source| {
        let counts = [packets, packets * 468, 1000, (micros >> 16) as u16, micros as u16, 0];
        words(
            &[&[0x0a09, 0x0900 + host, 0xc612, source, 17, if host == 9 { 123 } else { 443 }], &counts[..]]
                .concat(),
        )
    };
    message(sequence, template, [words(&[259, 4 + 24 * flows]), (0..flows).flat_map(flow).collect()].concat())
}

#[test]
fn a_cache_that_first_shows_itself_in_a_flood_gives_that_its_size_at_once() {
    let (mut cell, mut scratch) = (two_routers(7000), Default::default());
    let mut now = Now { wall: UnixMs(1_800_000_000_000), mono: Mono(Duration::from_secs(1000)) };
    let (mut sequence, mut sizes) = (0, Vec::new());
    for ms in (0..60_000).step_by(10) {
        now = now + STEP;
        // Until the flood, each flow is one packet.
        let is_flooded = ms >= 40_000 && ms % 2000 == 0;
        let (host, packets, lasted_ms) = if is_flooded { (9, 10, 2000) } else { (1, 1, 0) };
        if ms % 250 == 0 {
            let bytes = &timed(sequence, host, 40, packets, lasted_ms);
            for router in 0..2 {
                let arrival = Arrival { router, at: now.mono, port: 1, bytes };
                cell.on_datagram(now.mono, arrival, &mut scratch);
            }
            sequence += 40;
        }
        cell.poll(now, |datagram| {
            let (envelope, key) =
                (Envelope::parse(datagram).unwrap(), SECRET.collector_key(CollectorId(1), 0));
            if envelope.header.kind == Kind::Claims && ms >= 43_000 {
                let page = Page::decode(envelope.open(&key.into()).unwrap()).unwrap();
                let own = page.claims.iter().filter(|it| it.key == "10.9.9.9/32".parse().unwrap());
                sizes.extend(own.flat_map(|it| &it.parts).map(|it| it.size.pps / 4e5));
            }
        });
    }
    let peak = |sizes: &[f32]| sizes.iter().copied().fold(0.0, f32::max);
    assert!(peak(&sizes[..sizes.len() / 8]) > 0.9 && peak(&sizes) < 1.1, "{sizes:.2?}");
}

/// Plays a quarter of a second to a judge whose ledger records at once. Gives how many floods it told of, and how many ends.
fn judged(cell: &mut floodwatch_collector::Cell, judges: &mut Judges, now: &mut Now) -> (usize, usize) {
    let (mut floods, mut ends) = (Vec::new(), 0);
    says_after(25 * STEP, cell, now, |now, page, notes| {
        _ = judges.on_datagram(now, page, |note| notes.push(note.to_vec()));
        judges.poll(now, |output| {
            if let Output::Victims(news) = output {
                floods.extend(news.floods);
                ends += news.calms.len();
            }
        });
    });
    floods.iter().for_each(|flood| judges.regions()[0].on_recorded(&Recorded::Open(flood.clone())));
    (floods.len(), ends)
}

/// When a judge first finds calm. The flood's flows are exported every 10 s, from 80 s to 150 s.
fn end_of_long_flows_ms(is_lost: fn(u32) -> bool) -> Option<u32> {
    let (mut cell, Rig { mut judges, mut now, .. }) = (two_routers(7000), Rig::new(2, 2, Budget::MOST));
    let (mut sequence, mut scratch) = (0, Default::default());
    (0..200_000).step_by(250).find(|&ms| {
        let is_flooded = (80_000..=150_000).contains(&ms) && ms % 10_000 == 0;
        let (host, packets, lasted_ms) = if is_flooded { (9, 50, 10_000) } else { (1, 2, 100) };
        let bytes = &timed(sequence, host, 40, packets, lasted_ms);
        sequence += 40;
        for router in (0..2).filter(|_| !is_lost(ms)) {
            cell.on_datagram(now.mono, Arrival { router, at: now.mono, port: 1, bytes }, &mut scratch);
        }
        judged(&mut cell, &mut judges, &mut now).1 > 0
    })
}

#[test]
fn one_lost_datagram_of_long_flows_ends_no_attack_and_losses_do_not_keep_it_open() {
    for ended_ms in [end_of_long_flows_ms(|ms| ms == 120_000), end_of_long_flows_ms(|ms| ms % 7000 == 250)] {
        assert!(ended_ms.is_some_and(|ms| (150_000..175_000).contains(&ms)), "{ended_ms:?}");
    }
}

#[test]
fn nor_does_a_longer_gap_on_a_path_that_always_loses_some() {
    let ended_ms = end_of_long_flows_ms(|ms| ms % 7000 == 250 || (119_500..121_000).contains(&ms));
    assert!(ended_ms.is_none_or(|ms| ms >= 150_000), "{ended_ms:?}");
}

#[test]
#[should_panic(expected = "in mid-flood")]
fn known_bug_nor_does_one_more_lost_datagram_on_such_a_path() {
    let ended_ms = end_of_long_flows_ms(|ms| ms % 7000 == 250 || ms == 120_000);
    assert!(ended_ms.is_none_or(|ms| ms >= 150_000), "it ended in mid-flood, at {ended_ms:?}");
}

#[test]
fn new_tunnel_ends_make_no_flood_of_what_the_tunnels_always_held() {
    // UDP of one length to 10.1.4.9, inside IP to 192.0.2.2.
    let tunnelled = |sequence: u32| {
        let outer = [0x4500, 1420, 0, 0, 0x4004, 0, 0xc000, 0x0201, 0xc000, 0x0202];
        let packet = |port: u16| {
            let inner = [0x4500, 1400, 0, 0, 0x4011, 0, 0xc612, port, 0x0a01, 0x0409, port, 4500, 1380, 0];
            words(&[&outer[..], &inner, &[1000]].concat())
        };
        let packets = (0..4).flat_map(|it| packet(40_000 + (sequence as u16 + it) % 9973));
        let data = [words(&[258, 4 + 50 * 4]), packets.collect()].concat();
        message(sequence, words(&[2, 16, 258, 2, 313, 48, 34, 2]), data)
    };
    let (mut cell, Rig { mut judges, mut now, .. }) = (two_routers(7000), Rig::new(2, 2, Budget::MOST));
    let ends = Arc::new(TunnelEnds::new(["192.0.2.0/24".parse().unwrap()]));
    for turn in 0..400 {
        if turn == 200 {
            let mut old = std::mem::replace(&mut cell, two_routers(7000));
            cell.reporter.succeed(&mut old.reporter);
            (0..2).for_each(|place| cell.take_router(place, &mut old, place, &ends));
        }
        for router in 0..2 {
            let arrival = Arrival { router, at: now.mono, port: 1, bytes: &tunnelled(4 * turn) };
            cell.on_datagram(now.mono, arrival, &mut Default::default());
        }
        let (floods, _) = judged(&mut cell, &mut judges, &mut now);
        assert!(floods == 0 || turn >= 200, "a flood before the revision");
        assert_eq!(floods, 0, "the tunnel's traffic was named");
    }
}

#[test]
fn stray_packets_on_a_dead_mirror_vouch_for_nothing() {
    // The packets of each two seconds, and where they go.
    for (packets, to, is_calm) in
        [(1, "10.0.0.1", false), (50, "224.0.0.251", false), (50, "fe80::1", false), (9, "10.0.0.1", true)]
    {
        let mut rig = Rig::new(1, 1, Budget::MOST);
        let sample = Sample {
            destination: Sample::destination_of(to.parse().unwrap()),
            weight: 1,
            ..Sample::default()
        };
        for step in 0..6000 {
            let (from, samples) = (rig.now.mono, vec![sample; if step % 200 == 0 { packets } else { 0 }]);
            rig.now = rig.now + STEP;
            rig.reporter
                .on_delivery(0, &Delivery { from, to: rig.now.mono, samples: &samples, is_slow: false });
        }
        let (_, report) = rig.reporter.report(0, rig.now.mono, Ok(rig.now.mono));
        assert_eq!(report != LinkReport::Abstaining(Abstention::NoSamples), is_calm, "{packets} to {to}");
    }
}

#[test]
fn a_note_tells_of_a_twin_only_while_that_has_long_heard_the_routers() {
    let mut parts = parts(8, TOLERANCE);
    let address = "127.0.0.1:6344".parse().unwrap();
    parts.collectors.push(Collector { id: CollectorId(2), address, ..parts.collectors[0].clone() });
    let mut rig = Rig::new(8, 8, Budget::MOST);
    rig.judges = Judges::new(&parts.try_into().unwrap(), &"s0".parse().unwrap(), &SECRET);
    let (key, tag) = (SECRET.collector_key(CollectorId(2), 0), CellTag::of(&"edge".parse().unwrap()));
    let mut twin = reporter(key.into(), tag, 0..8, Budget::MOST, TOLERANCE);
    // For so many seconds it hears so many routers, or is dead.
    let mut has_twin = |seconds, heard: Option<usize>| {
        for _ in 0..10 * seconds {
            rig.step(10, 0);
            let now = rig.now;
            let known = |router| {
                Err(if Some(router) < heard {
                    Abstention::Slow
                } else {
                    [Abstention::NoSamples, Abstention::Unreadable][router % 2]
                })
            };
            twin.poll(now, known, |page| {
                assert!(heard.is_none() || rig.judges.on_datagram(now, page, |_| {}).is_ok())
            });
        }
        let key = SECRET.collector_key(CollectorId(1), 0).into();
        Note::read(Envelope::parse(&rig.last_note).unwrap().open(&key).unwrap()).unwrap().has_twin
    };
    let said = [(20, Some(8)), (10, Some(8)), (2, None), (20, Some(8)), (10, Some(7)), (30, Some(2))];
    assert_eq!(
        said.map(|(seconds, heard)| has_twin(seconds, heard)),
        [false, true, false, false, true, false]
    );
}
