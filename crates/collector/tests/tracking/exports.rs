//! Real exports, at a collector that is behind or is revised.

use std::sync::Arc;

use floodwatch_collector::tracking::Arrival;
use floodwatch_flow::TunnelEnds;
use floodwatch_model::link::{Abstention, LinkReport};
use floodwatch_model::run::Period;
use floodwatch_model::time::Mono;
use floodwatch_model::wire::budget::Budget;

use crate::bench::{Bench, STEP};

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

fn words(words: &[u16]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

fn message(sequence: u32, template: Vec<u8>, data: Vec<u8>) -> Vec<u8> {
    let start = words(&[10, (16 + template.len() + data.len()) as u16, 0, 0]);
    [start, sequence.to_be_bytes().into(), vec![0; 4], template, data].concat()
}

/// So many routers that each has the least share: 7,000 samples a second.
fn crowded() -> Bench {
    let mut bench = Bench::new(150, 150, Budget::MOST);
    bench.plan.tolerance.most = Some(0);
    bench.restart_collector(false);
    bench
}

/// Says whether a datagram that has waited for 30 ms was decoded.
fn read_late(bench: &Bench, router: usize, bytes: &[u8]) -> bool {
    read(bench, Arrival { router, at: Mono(bench.now.mono.0 - 3 * STEP), port: 1, bytes, is_crowded: false })
}

fn read(bench: &Bench, arrival: Arrival) -> bool {
    let mut is_taken = false;
    bench.collector.on_datagrams(bench.now, 0, &[arrival], &mut Default::default(), |_| is_taken = true);
    is_taken
}

#[test]
fn a_crowded_socket_thins_only_busy_routers_and_their_weights_make_up_for_it() {
    let (mut bench, mut sent, mut taken) = (crowded(), [0; 3], [0; 3]);
    for turn in 0..1000 {
        // A busy router sends each 2 ms, a quiet one each 20, and a cache each 2.
        for (router, ms) in
            (0..5).flat_map(|it| [(0, 2 * it), (2, 2 * it)]).chain((turn % 2 == 0).then_some((1, 0)))
        {
            let bytes = if router == 2 { ipfix } else { sections }(10 * sent[router], 10);
            let at = Mono(bench.now.mono.0 - 3 * STEP + STEP * ms / 10);
            sent[router] += 1;
            taken[router] += u32::from(read(
                &bench,
                Arrival { router, at, port: 1, bytes: &bytes, is_crowded: turn >= 100 },
            ));
        }
        bench.step();
    }
    assert!((2000..2500).contains(&taken[0]) && taken[1..] == sent[1..], "{taken:?} of {sent:?}");
    let mut counted = Vec::new();
    bench.collector.survey(bench.now.mono, 0, |_, it| counted.push(it.decoder.counters().clone()));
    // Those after the last that was decoded have not been missed yet.
    assert!((49_950..=50_000).contains(&(counted[0].samples + counted[0].lost)), "{:?}", counted[0]);
}

#[test]
fn a_routers_share_is_counted_in_samples() {
    let (mut bench, mut taken) = (crowded(), [0; 2]);
    for turn in 0..100 {
        for (router, records) in [(0, 2000), (1, 20)] {
            taken[router] +=
                u32::from(read_late(&bench, router, &sections(turn * u32::from(records), records)));
        }
        bench.step();
    }
    // A burst of 96,000 samples, and a second's share.
    assert_eq!(taken, [103_000_u32.div_ceil(2000), 100]);
}

#[test]
fn a_collector_that_rests_between_sweeps_holds_no_router_to_its_share() {
    let (mut bench, mut sequence) = (crowded(), 0);
    bench.play(20, 0);
    for _ in 0..100 {
        let at = Mono(bench.now.mono.0 - bench.collector.patience(bench.now.mono, 0));
        for _ in 0..5 {
            let bytes = &ipfix(sequence, 2000);
            assert!(read(&bench, Arrival { router: 0, at, port: 1, bytes, is_crowded: false }), "{sequence}");
            sequence += 2000;
        }
        bench.step();
    }
}

#[test]
fn a_sweep_of_200_000_flows_is_taken_whole_by_a_collector_that_is_behind() {
    for flows in [30, 2000] {
        let bench = crowded();
        for sequence in (0..200_000).step_by(flows.into()) {
            assert!(read_late(&bench, 0, &ipfix(sequence, flows)), "flow {sequence} was dropped");
        }
    }
}

#[test]
fn a_cache_whose_flows_are_dropped_stays_in_the_quorum_for_clear() {
    for (datagrams, why) in [(250, Abstention::NoSamples), (20, Abstention::Slow)] {
        let (mut bench, mut sequence, mut said) = (crowded(), 0, Vec::new());
        for second in 0..70 {
            for flows in if second == 0 { vec![2000; datagrams] } else { vec![1; 2] } {
                read_late(&bench, 0, &ipfix(sequence, flows));
                sequence += u32::from(flows);
            }
            (0..100).for_each(|_| bench.step());
            said.push(bench.collector.link_report(bench.now.mono, 0, 0));
        }
        assert_eq!(said[5..60], [LinkReport::Abstaining(why); 55], "{datagrams} datagrams");
        assert_eq!(said[69], LinkReport::Abstaining(Abstention::Slow));
    }
}

#[test]
fn a_flood_at_the_end_of_a_long_sweep_is_named_although_it_is_thinned() {
    let mut bench = crowded();
    for sweep in 0..4 {
        for (router, turn) in (0..2).flat_map(|router| (0..600).map(move |turn| (router, turn))) {
            let sequence = (sweep * 600 + turn) * 30;
            read_late(&bench, router, &if turn < 590 { ipfix(sequence, 30) } else { ntp_flood(sequence) });
        }
        (0..200).for_each(|_| bench.step());
    }
    assert!(bench.collector.survey(bench.now.mono, 0, |_, _| {}) > 0, "nothing was thinned");
    assert!(bench.ledger.runs.iter().any(|run| run.victim == "10.9.9.9/32".parse().ok()));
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
    let mut bench = Bench::new(2, 2, Budget::MOST);
    for turn in 0..400 {
        if turn == 200 {
            bench.plan.tunnel_ends = Arc::new(TunnelEnds::new(["192.0.2.0/24".parse().unwrap()]));
            bench.collector.revise(bench.now.mono, &bench.plan);
        }
        (0..2).for_each(|router| assert!(read_late(&bench, router, &tunnelled(4 * turn))));
        (0..25).for_each(|_| bench.step());
        assert_eq!(bench.flood(), None, "in turn {turn}");
    }
}

/// Each router that joins the roster adds its address to the tunnel ends.
#[test]
fn new_ends_of_tunnels_that_a_router_does_not_carry_cost_it_no_baseline() {
    // UDP of one length, to scattered hosts or all to 10.1.4.9.
    let udp = |sequence: u32, is_flooded: bool| {
        let packet = |k: u16| {
            let (port, host) = (
                40_000 + (sequence as u16 + k) % 9973,
                if is_flooded { 0x0409 } else { (sequence as u16).wrapping_mul(977) ^ k },
            );
            words(&[0x4500, 1400, 0, 0, 0x4011, 0, 0xc612, port, 0x0a01, host, port, 4500, 1380, 0, 1000])
        };
        let data = [words(&[258, 4 + 30 * 4]), (0..4).flat_map(packet).collect()].concat();
        message(sequence, words(&[2, 16, 258, 2, 313, 28, 34, 2]), data)
    };
    let mut bench = Bench::new(2, 2, Budget::MOST);
    for turn in 0..240 {
        if turn == 200 {
            bench.plan.tunnel_ends = Arc::new(TunnelEnds::new(["192.0.2.7/32".parse().unwrap()]));
            bench.collector.revise(bench.now.mono, &bench.plan);
        }
        (0..2).for_each(|router| assert!(read_late(&bench, router, &udp(4 * turn, turn > 200))));
        (0..25).for_each(|_| bench.step());
    }
    assert!(bench.flood().is_some());
}

#[test]
fn no_part_of_a_silence_counts_as_watched() {
    let (mut bench, mut sequence) = (Bench::new(1, 1, Budget::MOST), 0);
    let start = bench.now.wall;
    for step in 0..2000 {
        if !(500..1700).contains(&step) {
            read_late(&bench, 0, &sections(sequence, 5));
        }
        sequence += 5;
        bench.step();
    }
    let at_ms = |period: &Period| [period.from, period.until].map(|date| date.since(start).as_millis());
    let watched = Vec::from_iter(bench.ledger.watched.iter().map(at_ms));
    assert!(matches!(watched[..], [.., [_, 4900..5100], [17_000..17_200, _]]), "{watched:?}");
}
