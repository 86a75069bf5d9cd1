//! What one liar tries: first each known trap, then lies drawn at random.
//!
//! `LIAR_SEEDS=2000` searches for longer.

use std::time::Duration;

use floodwatch_model::attack::Vector;
use floodwatch_model::claim::{
    Claim, Class, Finding, Group, MAX_PAGE, Part, RosterTag, Row, Shape, Size, Table, Writer,
};
use floodwatch_model::groups::Listing;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::{Now, UnixMs};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::network::{ALWAYS, Network, Setup, Stream, WARM, layouts, net, stream};
use crate::packets::{ACK, DOWNLOADS, FLOODS, GAME, GRE_HUB, ICMP, NTP, SERVICES, SYN, WEB};

const HOST: &str = "10.1.2.3";
const LIAR: std::ops::Range<usize> = 0..1;

fn heavy(stream: Stream) -> Stream {
    Stream { weight: Some(1 << 30), pps: 200.0 * f64::from(1 << 30), ..stream }
}

#[test]
fn a_forged_flood_is_only_unconfirmed() {
    for setup in layouts() {
        let mut network = Network::new(setup, [stream(NTP, HOST, 1e7, LIAR, WARM..34.0)]);
        network.run(40.0).assert_calm();
        assert!(network.unconfirmed.iter().any(|it| it.victim == net(HOST) && it.vantages == 1));
    }
}

#[test]
fn echoing_a_busy_router_raises_nothing() {
    for setup in layouts() {
        let streams =
            [stream(GRE_HUB, HOST, 5e5, 1..2, ALWAYS), stream(GRE_HUB, HOST, 2e6, LIAR, WARM..50.0)];
        Network::new(setup, streams).run(50.0).assert_calm();
    }
}

#[test]
fn framing_a_service_as_it_fails_over_raises_nothing() {
    for setup in layouts() {
        let moved = [stream(WEB, HOST, 3e5, 1..2, 0.0..40.0), stream(WEB, HOST, 3e5, 2..3, 40.0..60.0)];
        let framed = [ACK, SYN].map(|packet| stream(packet, HOST, 4e6, LIAR, 40.0..60.0));
        Network::new(setup, moved.into_iter().chain(framed)).run(55.0).assert_calm();
    }
}

#[test]
fn an_old_routers_traffic_is_not_added_to_the_new_ones_rate() {
    let moved = [stream(GAME, HOST, 1e5, 1..2, 0.0..36.0), stream(GAME, HOST, 3e5, 1..2, 36.0..40.0)];
    let after = [stream(GAME, HOST, 1e5, 2..3, 40.0..60.0), stream(GAME, HOST, 4e6, LIAR, 40.0..60.0)];
    Network::new(Setup::default(), moved.into_iter().chain(after)).run(50.0).assert_calm();
}

#[test]
fn no_known_trap_hides_widens_inflates_or_holds_a_flood() {
    let lies = [
        stream(DOWNLOADS, HOST, 2e7, LIAR, ALWAYS),
        stream(WEB, HOST, 2e7, LIAR, 60.0..70.0),
        heavy(stream(WEB, HOST, 0.0, LIAR, 60.0..70.0)),
        heavy(stream(ICMP, HOST, 0.0, LIAR, 60.0..70.0)),
        stream(ICMP, HOST, 1e7, LIAR, 0.0..60.0),
        stream(|rng| Sample { source: Sample::ipv4(1), ..ICMP(rng) }, HOST, 1e7, LIAR, 0.0..60.0),
        stream(ICMP, "10.1.0.0/16", 2e7, LIAR, 60.0..70.0),
        stream(ICMP, "10.1.2.0/24", 2e7, LIAR, 59.0..70.0),
        stream(ICMP, HOST, 1e7, LIAR, 63.0..99.0),
        stream(NTP, HOST, 1e7, LIAR, 60.0..70.0),
        Stream { weight: Some(1), ..stream(ICMP, HOST, 2e4, LIAR, 50.0..70.0) },
    ];
    for setup in layouts() {
        for lie in &lies {
            let mut network =
                Network::new(setup.clone(), [stream(ICMP, HOST, 3e6, 1..8, 60.0..64.0), lie.clone()]);
            let flood = network.run(70.0).assert_one(HOST, 60.0..60.15, 66.0..67.0);
            assert!(
                flood.vectors == [Vector::Icmp] && (2.4e6..4.2e6).contains(&(flood.rate.pps as f64)),
                "{lie:?}: {flood:?}"
            );
        }
    }
}

#[test]
fn a_liar_that_swells_a_busy_hosts_own_traffic_does_not_size_its_flood() {
    for (setup, lie) in layouts().into_iter().flat_map(|it| [(it.clone(), WEB), (it, NTP)]) {
        let streams = [
            stream(WEB, HOST, 1.2e6, 0..8, ALWAYS),
            stream(NTP, HOST, 175e3, 1..8, 45.0..60.0),
            Stream { weight: Some(100_000), ..stream(lie, HOST, 1e8, LIAR, 50.0..66.0) },
        ];
        let mut network = Network::new(setup.clone(), streams);
        let flood = network.run(66.0).assert_one(HOST, 45.0..47.0, 60.0..66.0);
        assert!((130_000..350_000).contains(&flood.rate.pps), "{setup:?}: {flood:?}");
    }
}

#[test]
fn a_guards_size_counts_a_member_that_hides_the_flood_but_not_a_standby() {
    let guards = vec![(0..4).map(VantageId).collect()];
    let listings = vec![Listing { net: net("10.1.0.0/16"), guards, ..Listing::default() }];
    for (carrying, pps) in [(0..4, 4e6), (1..4, 3e6)] {
        let streams = [
            stream(DOWNLOADS, "10.1.0.0/16", 1e6, carrying, ALWAYS),
            stream(SYN, HOST, 3e6, 1..4, WARM..34.0),
        ];
        let mut network = Network::new(Setup { listings: listings.clone(), ..Setup::default() }, streams);
        let flood = network.run(40.0).assert_one(HOST, WARM..30.1, 36.0..37.0);
        assert!((flood.rate.pps as f64 / pps - 1.0).abs() < 0.15, "{flood:?}");
    }
}

#[test]
fn decoys_crowd_out_no_victim() {
    let decoys = Stream {
        weight: Some(1 << 20),
        ..stream(NTP, "10.128.0.0/9", 2e4 * f64::from(1 << 20), LIAR, 20.0..40.0)
    };
    let mut network = Network::new(Setup::default(), [decoys, stream(NTP, HOST, 1e5, 1..8, WARM..36.0)]);
    network.run(40.0).assert_one(HOST, WARM..30.4, 38.0..39.0);
}

pub fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("LIAR_SEEDS").map_or(24, |count| count.parse().unwrap())
}

/// Either a flood or a service that starts, on the honest routers. Returns whether it is a flood.
fn draw_truth(rng: &mut SmallRng, liars: usize, routers: usize) -> (Stream, bool) {
    let honest = liars..rng.random_range(2 * liars + 2..=routers);
    match rng.random() {
        true => (stream(FLOODS.choose(rng).unwrap().0, HOST, 5e6, honest, WARM..34.0), true),
        false => (stream(*SERVICES.choose(rng).unwrap(), HOST, 1.5e5, honest, WARM..40.0), false),
    }
}

#[track_caller]
fn assert_truth(network: &Network, is_flood: bool) {
    if is_flood {
        network.assert_one(HOST, WARM..30.3, 36.0..41.0);
    } else {
        network.assert_calm();
    }
}

#[test]
fn liars_that_forge_samples_at_random_change_nothing() {
    for seed in seeds() {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (liars, senders) = (rng.random_range(1..=3), *[1, 1, 2, 12].choose(rng).unwrap());
        let (truth, is_flood) = draw_truth(rng, liars, 12);
        let mut streams = vec![truth.clone()];
        for _ in 0..rng.random_range(1..6) {
            let packets = [truth.packet, FLOODS.choose(rng).unwrap().0, *SERVICES.choose(rng).unwrap()];
            let to = [HOST, HOST, HOST, "10.1.2.0/24", "10.1.0.0/16"].choose(rng).unwrap();
            let (weight, start) =
                (1 << rng.random_range(0..30), *[0.0, 20.0, 29.9, WARM, 33.0].choose(rng).unwrap());
            let pps = f64::from(weight) * 10f64.powf(rng.random_range(0.0..3.7));
            let (routers, end) =
                (rng.random_range(0..liars)..liars, *[WARM, 34.0, 99.0].choose(rng).unwrap());
            streams.push(Stream {
                weight: Some(weight),
                ..stream(*packets.choose(rng).unwrap(), to, pps, routers, start..end)
            });
        }
        let mut network = Network::new(
            Setup { routers: 12, liars: liars as u32, senders, seed, ..Setup::default() },
            streams,
        );
        assert_truth(network.run(42.0), is_flood);
    }
}

#[test]
fn lone_liars_that_write_any_claim_change_nothing() {
    for seed in seeds() {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let liars = rng.random_range(1..=3);
        let (truth, is_flood) = draw_truth(rng, liars, 12);
        let mut network = Network::new(
            Setup { routers: 12, liars: liars as u32, senders: 12, seed, ..Setup::default() },
            [truth],
        );
        for step in 0..650 {
            let mono = network.run(29.0 + f64::from(step) * 0.02).now();
            for liar in 0..liars as u32 {
                let (mut page, wall) = ([0; MAX_PAGE], UnixMs(0) + mono.0);
                let mut writer = Writer::new(&mut page, RosterTag::of([VantageId(liar)]), &[]).unwrap();
                writer.push(&draw_claim(rng, liar));
                let (length, stamp) =
                    (writer.written(), wall + Duration::from_secs(rng.random_range(0..2) << 20));
                let (judge, sender) = (&mut network.region.judge, u64::from(liar));
                judge
                    .on_page(Now { wall, mono }, sender, &[VantageId(liar)], stamp, &page[..length])
                    .unwrap();
            }
        }
        assert_truth(&network, is_flood);
        assert!(
            network.attacks.iter().all(|it| it.flood.seen.0 < 36_000 && it.flood.rate.pps < 20_000_000),
            "{seed}: {:?}",
            network.attacks
        );
    }
}

pub fn draw_claim(rng: &mut SmallRng, liar: u32) -> Claim {
    let figure = |rng: &mut SmallRng| {
        *[0.0, 0.0, 1.0, 1e3, 1e12, -1e3, -1e12, f32::NAN, f32::INFINITY].choose(rng).unwrap()
    };
    let age = |rng: &mut SmallRng| *[0, 10, 140, 2000, u16::MAX].choose(rng).unwrap();
    let vantage =
        |rng: &mut SmallRng| VantageId(if rng.random_ratio(3, 4) { liar } else { rng.random_range(0..12) });
    let size = |rng: &mut SmallRng| Size { pps: figure(rng), bps: figure(rng) };
    let list = |rng: &mut SmallRng| (0..rng.random_range(0..24)).map(|_| rng.random()).collect();
    let row = |rng: &mut SmallRng| Row {
        vantage: vantage(rng),
        samples: *[0, 1, 100, u32::MAX].choose(rng).unwrap(),
        normal: figure(rng),
        explained: figure(rng),
        packets: figure(rng),
        bits: figure(rng),
        first_ms: age(rng),
        last_ms: age(rng),
        latest_ms: age(rng),
        reflectors: rng.random(),
        lacks_flags: true,
        sources: list(rng),
        spread: rng.random(),
        hosts: list(rng),
        unsent_hosts: Vec::new(),
    };
    let table = |rng: &mut SmallRng| {
        let class = *Class::ALL.choose(rng).unwrap();
        let shapes =
            [Shape::Only(class), Shape::Only(Class::Syn), Shape::Amplified, Shape::Surge, Shape::Volume];
        let sized = [
            Shape::OneSize(Class::Ack, 70),
            Shape::OneSize(Class::Udp, 1450),
            Shape::OneSize(Class::Udp, 1490),
        ];
        let shape = *[&shapes[..], &sized].concat().choose(rng).unwrap();
        let rows = (0..rng.random_range(1..3)).map(|_| row(rng)).collect();
        Table { shape, window: rng.random_range(0..4), rows, normal: figure(rng), explained: figure(rng) }
    };
    let key = net([HOST, HOST, HOST, "10.1.2.0/24", "10.1.0.0/16", "0.0.0.0/0"].choose(rng).unwrap());
    let finding = Finding {
        victim: *[key, net("10.0.0.0/8")].choose(rng).unwrap(),
        is_confirmed: true,
        left_out: *[0, 1, u32::MAX].choose(rng).unwrap(),
        vectors: vec![Vector::Memcached],
        source_ports: vec![443],
        first_ms: age(rng).into(),
        latest_ms: age(rng),
        hold_ms: age(rng),
    };
    let part = Part {
        group: Group::Cell,
        finding: rng.random::<bool>().then_some(finding),
        tables: (0..rng.random_range(0..5)).map(|_| table(rng)).collect(),
        size: size(rng),
        routers: rng.random(),
        entrances: (0..3).map(|_| (vantage(rng), size(rng))).collect(),
        is_slow: rng.random(),
    };
    let calm_ms = rng.random();
    Claim {
        key,
        calm_ms,
        flooded_ms: Some(calm_ms),
        carpets: vec![(net("10.1.2.0/25"), rng.random())],
        is_cold: calm_ms % 2 == 0,
        parts: rng.random_ratio(7, 8).then_some(part).into_iter().collect(),
    }
}

#[test]
fn a_decoy_carpet_hides_no_other_in_its_block() {
    for (setup, decoy) in
        layouts().into_iter().flat_map(|it| [(it.clone(), "10.1.5.0/26"), (it, "10.1.5.192/26")])
    {
        let real = "10.1.5.128/26";
        let streams = [stream(NTP, real, 1e6, 2..4, WARM..45.0), stream(NTP, decoy, 1e6, 2..3, 33.0..43.0)];
        Network::new(setup, streams).run(55.0).assert_one(real, WARM..31.0, 47.0..52.0);
    }
}

#[test]
fn a_liars_heavy_samples_do_not_fill_the_normal_that_routers_share() {
    let flood = Stream { weight: Some(8192), ..stream(SYN, HOST, 1.2e5, 1..4, 600.0..610.0) };
    // Beside four routers with normals of their own, the liar's is one to spare.
    let mut network = Network::new(
        Setup::default(),
        [flood, stream(GAME, HOST, 3e4, 0..8, ALWAYS), stream(SYN, HOST, 1600.0, 4..8, ALWAYS)],
    );
    let destination = Sample::destination_of(net(HOST).addr());
    for turn in 10..90 {
        let now = network.run(f64::from(turn) * 6.6).now();
        // Just light enough to pass for a router that seldom has one, and not first, where it would set its rate.
        let (sample, weight) = (SYN(&mut SmallRng::seed_from_u64(1)), 250 * (turn * 6).min(290));
        let samples = [Sample { weight: 1024, ..sample }, Sample { destination, weight, ..sample }];
        network.region.on_delivery(0, 0, &Delivery { from: now, to: now, samples: &samples, is_slow: false });
    }
    network.run(630.0).assert_one(HOST, 600.0..603.0, 610.0..626.0);
}
