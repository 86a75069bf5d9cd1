//! Loss and thinning may delay a name. They never add one, widen one or make a flood normal.
//!
//! Each seed draws a scene and a fault. `SEEDS=100..900` plays other seeds.

use std::net::Ipv4Addr;
use std::ops::Range;

use floodwatch_model::sample::Sample;
use floodwatch_model::time::Mono;
use floodwatch_tracker::{Prefix, Thinning};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cell::{ALWAYS, Cell, Loss, Overload, Stream, gre, host};

const MEMORY_BYTES: usize = 256 << 20;

#[derive(Clone, Debug)]
struct Fault {
    loss: Option<Loss>,
    overload: Option<Overload>,
}

impl Fault {
    const NONE: Self = Self { loss: None, overload: None };

    /// Loss, thinning or both.
    fn draw(rng: &mut SmallRng, routers: usize, seconds: Range<f64>) -> Self {
        let kind = rng.random_range(0..3);
        let loss = Loss {
            seconds: seconds.clone(),
            routers: 0..if rng.random_bool(0.7) { routers } else { routers * 7 / 8 },
            period_s: between(rng, 0.4, 4.0),
            heard_share: between(rng, 0.02, 0.7),
            is_staggered: rng.random(),
        };
        let overload = Overload { seconds, steps_per_poll: 1, thinning: between(rng, 2.0, 100.0) as f32 };
        Self { loss: (kind != 0).then_some(loss), overload: (kind != 1).then_some(overload) }
    }

    fn cell(&self, seed: u64, routers: usize, streams: &[Stream]) -> Cell {
        let mut cell = Cell::of(routers, MEMORY_BYTES, streams.iter().cloned());
        cell.tracker.set_spread(None);
        (cell.loss, cell.overload) = (self.loss.clone(), self.overload.clone());
        cell.rng = SmallRng::seed_from_u64(seed);
        cell
    }
}

/// Each factor of two is as likely.
fn between(rng: &mut SmallRng, least: f64, most: f64) -> f64 {
    rng.random_range(least.ln()..most.ln()).exp()
}

/// `play` says what is wrong.
fn for_each_seed(usual: Range<u64>, play: impl Fn(u64, &mut SmallRng) -> Option<String>) {
    let asked = std::env::var("SEEDS").ok().map(|seeds| {
        let (first, end) = seeds.split_once("..").expect("a range of seeds");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let wrong = Vec::from_iter(asked.unwrap_or(usual).filter_map(|seed| {
        play(seed, &mut SmallRng::seed_from_u64(seed)).map(|wrong| format!("seed {seed}: {wrong}"))
    }));
    assert!(wrong.is_empty(), "{} seeds fail:\n{}", wrong.len(), wrong.join("\n"));
}

/// Keeps every router's samples coming, in a /16 of its own.
fn background(routers: usize) -> Stream {
    Stream { routers: 0..routers, ..gre(Ipv4Addr::new(10, 200, 0, 1), routers as f64 * 4e4, ALWAYS) }
}

/// Floods on scattered hosts, on a few /24s or on one wide carpet, through all routers or through a quarter of them.
fn floods(rng: &mut SmallRng, routers: usize, seconds: Range<f64>) -> Vec<Stream> {
    let flood = Stream {
        protocol: [Sample::GRE, Sample::ICMP][rng.random_range(0..2)],
        length: 100,
        weight: 2048,
        routers: 0..if rng.random_bool(0.7) { routers } else { routers / 4 },
        ..gre(Ipv4Addr::new(10, 1, 0, 5), between(rng, 5e4, 1.5e5), seconds)
    };
    let carpet = |third: u8, hosts: u32| Stream {
        first: Ipv4Addr::new(10, 1, third, 0),
        hosts,
        spacing: 1,
        pps: 4.0 * flood.pps / f64::from(hosts),
        ..flood.clone()
    };
    match rng.random_range(0..5) {
        0 => vec![Stream { hosts: 256, ..flood }],
        1 => vec![Stream { hosts: 64, ..flood }],
        2 => vec![Stream { hosts: 24, spacing: 10, ..flood }],
        3 => Vec::from_iter((0..16).map(|place| carpet(16 * place, 256))),
        _ => vec![carpet(0, 4096)],
    }
}

/// The victims of the runs that were active in those seconds.
fn victims(cell: &Cell, seconds: Range<f64>) -> Vec<Prefix> {
    let runs = cell.runs().into_iter();
    Vec::from_iter(runs.filter(|(_, it)| it.start < seconds.end && seconds.start < it.end).map(|it| it.0))
}

/// The same floods come in the fault, and again after it.
#[test]
fn floods_get_no_wider_name_in_a_fault_and_are_all_named_after_it() {
    for_each_seed(0..20, |seed, rng| {
        let routers = [24, 100][rng.random_range(0..2)];
        let first = floods(rng, routers, 25.0..45.0);
        let again = first.iter().map(|it| Stream { seconds: 70.0..76.0, ..it.clone() });
        let streams = Vec::from_iter(again.chain(first.iter().cloned()).chain([background(routers)]));
        let seconds = rng.random_range(21.0..25.0)..rng.random_range(40.0..50.0);
        let fault = Fault::draw(rng, routers, seconds);

        let whole = victims(Fault::NONE.cell(seed, routers, &streams).run(31.0), ALWAYS);
        let mut cell = fault.cell(seed, routers, &streams);
        let is_wider = |name: &Prefix| !whole.iter().any(|it| it.contains(*name));
        let wider = Vec::from_iter(victims(cell.run(76.0), ALWAYS).into_iter().filter(is_wider));
        let later = victims(&cell, 75.0..76.0);
        let missed = whole.iter().filter(|&&victim| !later.iter().any(|it| it.contains(victim))).count();
        (whole.is_empty() || !wider.is_empty() || missed > 0).then(|| {
            format!("{wider:?} are too wide and {missed} of {} missed: {:?} {fault:?}", whole.len(), first[0])
        })
    });
}

#[test]
fn steady_traffic_gets_no_name_in_a_fault_or_after_it() {
    assert_steady_traffic_gets_no_name(0..15);
}

/// A cell of 400 routers is thinned to 1 in 66 for its first 24 s.
#[test]
#[should_panic = "runs, such as"]
fn known_bug_steady_hosts_can_be_named_when_the_thinning_of_a_first_start_ends() {
    assert_steady_traffic_gets_no_name(1002..1003);
}

/// GRE is a flood as soon as its baseline is too low. One host is flooded at the end.
fn assert_steady_traffic_gets_no_name(seeds: Range<u64>) {
    for_each_seed(seeds, |seed, rng| {
        let routers = [24, 400][rng.random_range(0..2)];
        let steady = Stream {
            hosts: 100,
            routers: 0..routers,
            ..gre(Ipv4Addr::new(10, 1, 0, 1), between(rng, 3e4, 3e5), ALWAYS)
        };
        let from_s = if rng.random_bool(0.3) { 0.0 } else { rng.random_range(0.0..30.0) };
        let until_s = from_s + rng.random_range(2.0..45.0);
        let flood_s = f64::max(until_s + 20.0, 40.0);
        let flood = Stream { hosts: 1, pps: 20.0 * steady.pps, seconds: flood_s..f64::MAX, ..steady.clone() };
        let fault = Fault::draw(rng, routers, from_s..until_s);

        let runs = fault.cell(seed, routers, &[steady.clone(), flood]).run(flood_s + 3.0).runs();
        let is_right = matches!(&runs[..], [(victim, active)]
            if *victim == host(steady.first) && active.start >= flood_s);
        (!is_right).then(|| format!("{} runs, such as {:?}: {steady:?} {fault:?}", runs.len(), runs.first()))
    });
}

/// UDP of varied sizes is a flood only above the ceiling, and then only at three times its baseline.
#[test]
fn a_service_that_begins_while_two_routers_lose_exports_is_learned_and_may_grow() {
    let service = |pps: f64, seconds: Range<f64>| {
        (0..16).map(move |size| Stream {
            protocol: Sample::UDP,
            length: 100 + 50 * size,
            weight: 8192,
            routers: 0..5,
            ..gre(Ipv4Addr::new(10, 1, 0, 5), pps / 16.0, seconds.clone())
        })
    };
    let streams =
        Vec::from_iter(service(2.6e5, 30.0..200.0).chain(service(4.2e5, 99.0..200.0)).chain([background(5)]));
    let loss =
        Loss { seconds: 27.0..98.0, routers: 0..2, period_s: 2.0, heard_share: 0.3, is_staggered: false };
    for seed in 0..4 {
        Fault { loss: Some(loss.clone()), ..Fault::NONE }.cell(seed, 5, &streams).run(125.0).assert_calm();
    }
}

/// Short floods on up to a thousand hosts, while the tracker has a part of the time that it wants. Lost exports are left
/// out, since a router that is not heard denies the clear by itself.
#[test]
fn a_starved_tracker_names_no_other_host_and_misses_one_only_where_it_vouches_for_no_calm() {
    for_each_seed(0..12, |seed, rng| {
        let (hosts, spacing) = (between(rng, 10.0, 1000.0) as u32, [10, 60, 256][rng.random_range(0..3)]);
        let flood = Stream {
            hosts,
            spacing,
            weight: 1024,
            routers: 0..8,
            ..gre(Ipv4Addr::new(10, 1, 0, 5), between(rng, 6e4, 2e5), 25.0..rng.random_range(29.0..35.0))
        };
        let overload = Overload {
            seconds: rng.random_range(21.0..25.0)..rng.random_range(35.0..60.0),
            steps_per_poll: between(rng, 1.0, 300.0) as u128,
            thinning: if rng.random() { 1.0 } else { between(rng, 1.5, 100.0) as f32 },
        };
        let fault = Fault { overload: Some(overload), loss: None };
        let mut cell = fault.cell(seed, 8, &[flood.clone(), background(8)]);
        let names = victims(cell.run(65.0), ALWAYS);
        let flooded =
            Vec::from_iter((0..hosts).map(|it| host((flood.first.to_bits() + it * spacing).into())));
        let others = Vec::from_iter(names.iter().filter(|it| !flooded.contains(it)));
        let missed = flooded.iter().filter(|it| !names.contains(it)).count();
        let is_vouched_for = cell.vouched.iter().any(|it| (27.0..flood.seconds.end).contains(it));
        let is_blinded = cell.tracker.coverage(Mono::default()).all(|(.., it)| it == Thinning::Blinding);
        let times = cell.most_pps as f64 / flood.pps;
        (!others.is_empty() || times > 2.5 || missed > 0 && (is_vouched_for || !is_blinded))
            .then(|| format!("{:?} are named, {missed} missed, and a peak is {times:.1} times the truth: {flood:?} {fault:?}", &others[..others.len().min(4)]))
    });
}
