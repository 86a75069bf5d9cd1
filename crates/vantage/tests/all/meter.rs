use std::net::Ipv4Addr;

use floodwatch_model::counters::Counters;
use floodwatch_model::target::Target;
use floodwatch_vantage::meter::Meter;
use floodwatch_vantage::packet::{Headers, Packet};

fn target(prefix: u32) -> Target {
    Target::of(Ipv4Addr::from_bits(prefix << 8).into())
}

fn count(packets: impl Iterator<Item = (u32, u32)>) -> Counters {
    let mut meter = Meter::default();
    for (source, prefix) in packets {
        let headers = Headers { addresses: Some((source.into(), target(prefix))), ..Headers::default() };
        meter.add(&Packet { weight: 10, length: 100, headers });
    }
    meter.counters()
}

#[test]
fn estimates_sources_from_one_to_a_million() {
    for distinct in [1, 30, 1000, 3000, 50_000, 1_000_000] {
        let estimate = count((0..2 * distinct).map(|n| (n % distinct, 1))).sources as f64;
        // Six standard errors, since the hash's seed differs on each run.
        assert!((estimate / f64::from(distinct) - 1.0).abs() <= 0.2, "{estimate} for {distinct}");
    }
}

#[test]
fn names_the_busiest_prefixes_among_a_million_others() {
    let prefix = |n| match n % 20 {
        0..2 => 1,
        2 => 2,
        _ => 100 + n,
    };
    let [first, second, third, _] = count((0..1_000_000).map(|n| (n, prefix(n)))).top;
    assert_eq!([first, second].map(|top| top.unwrap().0), [target(1), target(2)]);
    assert!((990_000..=1_000_000).contains(&first.unwrap().1));
    assert!(third.is_none_or(|(_, packets)| packets <= 10), "a count is never too high");
}

#[test]
fn picks_packets_evenly_from_the_whole_slot() {
    let picked = |packets: u32| count((0..packets).map(|n| (n, n))).picks.into_iter().flatten();
    assert!(picked(5).map(|pick| pick.target).eq((0..5).map(target)));
    let mut quarters = [0; 4];
    for pick in (0..250).flat_map(|_| picked(400)) {
        quarters[(pick.target.to_bits() >> 40) as usize / 100] += 1;
    }
    // Seven standard errors.
    assert!(quarters.iter().all(|count| (800..1200).contains(count)), "{quarters:?}");
}

#[test]
fn absurd_rates_saturate() {
    let mut meter = Meter::default();
    (0..3)
        .for_each(|_| meter.add(&Packet { weight: u32::MAX, length: u32::MAX, headers: Headers::default() }));
    assert_eq!(meter.counters().bytes, u64::MAX);
}
