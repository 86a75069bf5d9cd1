//! Nanoseconds a record for each format, through whole routers: `cargo run --release --example speed [ROUTERS [KIND]]`.
//!
//! Datagrams are in the processor's cache, as they are after a receive. Routers take turns in a random order,
//! so with many their state is not. The last column is netflow_parser, on one router, for parsing alone.

#[allow(dead_code)]
#[path = "../tests/all/build.rs"]
mod build;
#[allow(dead_code)]
#[path = "../tests/all/exporter.rs"]
mod exporter;

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_flow::{Format, Router, Scratch, TunnelEnds};
use floodwatch_model::time::Mono;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use self::build::{Head, datagram, ethernet, raw_header, syn, tagged, udp};
use self::exporter::{Element, Exporter, UNIX_MS, UPTIME_MS, data, flow, number, v5_record, varying};

const ROUND_MS: u64 = 15;
const ROUNDS: u64 = 300;
/// Different datagrams in each round, so that the branch predictor cannot learn them.
const VARIANTS: usize = 128;
const DATAGRAMS_A_ROUND: usize = 10_000;

#[derive(Clone, Copy, Debug)]
enum Kind {
    Sflow,
    IpfixSections,
    IpfixNoCache,
    IpfixCached,
    Netflow9Cached,
    Netflow5,
}

/// 128 bytes of a packet: mostly TCP, and a fifth IPv6.
fn frame(rng: &mut SmallRng) -> Vec<u8> {
    let (kind, from, to) = if rng.random_bool(0.2) {
        ([0x86, 0xdd], "2001:db8::1", "2001:db8::2")
    } else {
        ([8, 0], "192.0.2.1", "192.0.2.2")
    };
    let mut frame =
        ethernet(&[&kind, &if rng.random_bool(0.7) { syn(from, to) } else { udp(from, to, [443, 9], &[]) }]);
    frame.resize(128, 0);
    frame
}

/// With as many unused fields as routers send.
fn flow_record(rng: &mut SmallRng, packets: u64, span: [u64; 2]) -> Vec<Element> {
    let unused = [(15, 4), (14, 4), (16, 4), (17, 4), (5, 1), (9, 1), (13, 1), (58, 2)]
        .map(|(id, length)| number(id, length, 1));
    let used = [
        number(10, 4, 3),
        number(6, 1, 16),
        number(61, 1, 0),
        number(152, 8, span[0]),
        number(153, 8, span[1]),
    ];
    flow(rng.random(), packets, &[&unused[..], &used].concat())
}

/// A round's datagram, and its number of records.
fn make(kind: Kind, round: u64, rng: &mut SmallRng) -> (Vec<u8>, u32) {
    let ms = round * ROUND_MS;
    let (format, count) = match kind {
        Kind::Sflow => (Format::Sflow, 7),
        Kind::IpfixSections => (Format::Ipfix, 10),
        Kind::IpfixNoCache | Kind::IpfixCached => (Format::Ipfix, 20),
        Kind::Netflow9Cached => (Format::Netflow9, 20),
        Kind::Netflow5 => (Format::Netflow5, 30),
    };
    let mut exporter =
        Exporter { sequence: round as u32 * count + u32::from(round > 0), ..Exporter::new(format) };
    // Four in five cached flows are one sampled packet.
    let cached = |rng: &mut SmallRng| {
        if rng.random_bool(0.8) { (1, 0) } else { (rng.random_range(2..30), rng.random_range(1..9000)) }
    };
    let mut record = |place: u32| match (kind, cached(rng)) {
        (Kind::Sflow, _) => {
            let sequence = round as u32 * count + place;
            let head = Head { sequence, rate: 1000, pool: 1000 * sequence, ..Head::PLAIN };
            vec![(0, 0, head.sample(&[&tagged(1001, &[&[0; 16]]), &raw_header(1, 900, &frame(rng))]))]
        }
        (Kind::Netflow5, (packets, length)) => {
            let uptimes = [3000 + length, 3000].map(|age| UPTIME_MS + ms as u32 - age as u32);
            vec![(0, 0, v5_record(rng.random(), packets as u32, uptimes))]
        }
        (Kind::IpfixSections, _) => vec![
            number(10, 4, 3),
            number(14, 4, 4),
            number(61, 1, 0),
            number(312, 2, 900),
            varying(315, &frame(rng)),
        ],
        (Kind::IpfixNoCache, _) => flow_record(rng, 1, [UNIX_MS + ms; 2]),
        (_, (packets, length)) => {
            flow_record(rng, packets, [3000 + length, 3000].map(|age| UNIX_MS + ms - age))
        }
    };
    let records: Vec<_> = (0..count).map(&mut record).collect();
    let plain: Vec<_> = records.iter().map(|record| record[0].2.clone()).collect();
    let bytes = match format {
        Format::Sflow => datagram(0, round as u32, ms as u32, &plain),
        Format::Netflow5 => exporter.message(ms, count, &[&plain.concat()]),
        _ if round > 0 => exporter.message(ms, count, &[&data(300, &records)]),
        _ => {
            let rate = exporter.options(400, &[vec![number(1, 4, 7), number(34, 4, 1000)]]);
            exporter.message(ms, count, &[&rate, &exporter.template(300, &records[0]), &data(300, &records)])
        }
    };
    (bytes, count)
}

fn main() {
    let count: usize = std::env::args()
        .nth(1)
        .map_or(DATAGRAMS_A_ROUND, |count| count.parse().expect("a number of routers"));
    let tunnels = Arc::new(TunnelEnds::new(["10.0.0.0/8".parse().expect("a prefix")]));
    println!("{count} routers of {} bytes; the first decile of rounds", size_of::<Router>());
    for kind in [
        Kind::Sflow,
        Kind::IpfixSections,
        Kind::IpfixNoCache,
        Kind::IpfixCached,
        Kind::Netflow9Cached,
        Kind::Netflow5,
    ] {
        if std::env::args().nth(2).is_some_and(|only| only != format!("{kind:?}")) {
            continue;
        }
        let (mut rng, mut scratch) = (SmallRng::seed_from_u64(1), Scratch::default());
        let mut routers: Vec<_> = (0..count).map(|_| Router::new(tunnels.clone())).collect();
        let (mut order, mut library): (Vec<_>, _) =
            ((0..count).collect(), netflow_parser::NetflowParser::default());
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        for round in 0..ROUNDS {
            let variants: Vec<_> = (0..VARIANTS).map(|_| make(kind, round, &mut rng)).collect();
            let (now, records) =
                (Mono(Duration::from_millis(100_000 + round * ROUND_MS)), f64::from(variants[0].1));
            order.shuffle(&mut rng);
            let start = Instant::now();
            for (&router, (bytes, _)) in order.iter().zip(variants.iter().cycle()) {
                floodwatch_flow::prefetch(&routers[router]);
                routers[router].annex().into_iter().for_each(|it| it.prefetch(0, 1));
                routers[router]
                    .on_datagram(now, 0, bytes, &mut scratch, |delivery| _ = black_box(delivery))
                    .expect("a valid datagram");
            }
            ours.push(start.elapsed().as_nanos() as f64 / count as f64 / records);
            let start = Instant::now();
            variants.iter().for_each(|(bytes, _)| _ = black_box(library.parse_bytes(bytes)));
            theirs.push(start.elapsed().as_nanos() as f64 / VARIANTS as f64 / records);
        }
        let [ours, theirs] = [ours, theirs]
            .map(|mut times| *times.select_nth_unstable_by(ROUNDS as usize / 10, f64::total_cmp).1);
        let theirs = if matches!(kind, Kind::Sflow) { String::new() } else { format!("{theirs:8.0}") };
        println!("{:16}{ours:6.1}{theirs}", format!("{kind:?}"));
    }
}
