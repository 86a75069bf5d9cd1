//! Single exports of flow caches.

use std::net::Ipv4Addr;

use floodwatch_model::sample::Sample;

use crate::cell::Cell;

const HOST: Ipv4Addr = Ipv4Addr::new(10, 1, 2, 3);

/// Sixteen samples of each reflector.
fn ntp(reflectors: u32, weight: u32) -> Vec<Sample> {
    let sample = |place| Sample {
        destination: Sample::ipv4(HOST.to_bits()),
        source: Sample::ipv4(place / 16),
        source_port: 123,
        destination_port: 80,
        weight,
        length: 486,
        protocol: Sample::UDP,
        ..Sample::default()
    };
    (0..16 * reflectors).map(sample).collect()
}

#[test]
fn a_flow_that_floods_again_or_harder_is_named_as_its_record_arrives() {
    // The first records are of 30 s, and of a flood or a trickle. The second are of 3 s.
    for (first_weight, again_s) in [(12_000, 135.0), (12_000, 150.0), (10, 104.0), (10, 135.0)] {
        let mut cell = Cell::new([]);
        cell.is_stalled = |_, at_s| (70.0..100.0).contains(&at_s);
        cell.run(100.0).export(0..8, 30.0, &ntp(60, first_weight)).run(again_s - 3.0).is_stalled =
            |_, _| true;
        cell.run(again_s).export(0..8, 3.0, &ntp(60, 1200)).is_stalled = |_, _| false;
        let runs = cell.run(again_s + 0.5).runs();
        assert!(runs.last().is_some_and(|(_, active)| active.start >= again_s), "{again_s} s: {runs:?}");
    }
}

#[test]
fn the_first_records_of_a_router_that_turns_out_to_have_no_cache_are_not_played_for_a_minute() {
    let mut cell = Cell::new([crate::cell::gre(HOST, 4e6, 40.0..43.0)]);
    let samples = Vec::from_iter(ntp(4, 16_000).into_iter().map(|it| Sample { protocol: Sample::GRE, ..it }));
    let runs = cell.run(42.0).restart().export(0..8, 0.0, &samples).run(120.0).runs();
    assert!(matches!(&runs[..], [_, (_, active)] if (43.0..50.0).contains(&active.end)), "{runs:?}");
}
