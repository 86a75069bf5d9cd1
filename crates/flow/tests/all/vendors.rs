//! What real routers write where the standards leave room, and what the roster can put right.

use std::num::NonZero;
use std::sync::Arc;

use floodwatch_flow::Format::{Ipfix, Netflow5};
use floodwatch_flow::{Router, TunnelEnds};
use floodwatch_model::export::{Direction, ExportSettings};
use floodwatch_model::link::Abstention::{NoRate, NoSamples};
use floodwatch_model::sample::Sample;

use crate::agent::{Agent, CALM_PPS, Telling};
use crate::build::{Head, address, two_way_sample};
use crate::exporter::*;
use crate::missing::each_10_ms;
use crate::roster::{direction, listed, rate};
use crate::trace::{Arrival, at, play, play_on};
use crate::weights::with_polls;

fn overruling(settings: ExportSettings) -> Router {
    listed(ExportSettings { overrule: true, ..settings })
}

fn in_vrfs(vrfs: &[u32]) -> ExportSettings {
    ExportSettings { vrfs: vrfs.to_vec().try_into().unwrap(), ..rate(100) }
}

/// After how many of the datagrams the router is to be learned anew.
fn growths(router: &mut Router, arrivals: &[Arrival]) -> usize {
    let has_grown = |(micros, bytes): &&Arrival| {
        _ = router.on_datagram(at(micros / 1000), 1, bytes, &mut Default::default(), |_| ());
        router.has_grown()
    };
    arrivals.iter().filter(has_grown).count()
}

fn addresses(source: &str, destination: &str) -> Vec<Element> {
    let element = |[v4, v6]: [u16; 2], text: &str| match text.contains(':') {
        true => (v6, 16, text.parse::<std::net::Ipv6Addr>().unwrap().octets().into()),
        false => (v4, 4, text.parse::<std::net::Ipv4Addr>().unwrap().octets().into()),
    };
    vec![element([8, 27], source), element([12, 28], destination)]
}

fn transport(protocol: u64, ports: [u64; 2], flags: u64) -> Vec<Element> {
    vec![number(7, 2, ports[0]), number(11, 2, ports[1]), number(4, 1, protocol), number(6, 1, flags)]
}

/// The destination, protocol, source port, flags and length of a record of one packet of 540 bytes.
fn read_beside_own_tunnels(parts: &[&[Element]]) -> (u128, u8, u16, u8, u16) {
    let ends = TunnelEnds::new(["2001:db8:f::/48", "192.0.2.0/24"].map(|net| net.parse().unwrap()));
    let record = [&[number(2, 4, 1), number(1, 4, 540), number(34, 4, 1)][..], &parts.concat()].concat();
    let trace = play_on(Router::new(ends.into()), each_10_ms(&[], 10, |_| record.clone()));
    let Sample { destination, protocol, source_port, flags, length, .. } = trace.given[0].samples[0];
    (destination, protocol, source_port, flags, length)
}

#[test]
fn a_record_of_an_own_tunnel_is_read_by_its_inner_header_however_the_template_lays_that_out() {
    let (srv6, ipv4_ends) =
        (addresses("2001:db8:f::1", "2001:db8:f:9::"), addresses("192.0.2.1", "192.0.2.2"));
    let (inner4, inner6) =
        (addresses("198.51.100.1", "10.7.1.9"), addresses("2001:db8:a::1", "2001:db8:7::9"));
    let (no4, no6) = (addresses("0.0.0.0", "0.0.0.0"), addresses("::", "::"));
    let (ntp, syn) = (transport(17, [123, 80], 0), transport(6, [999, 80], 2));
    let [of_ipv4, of_ipv6, gre] = [4, 41, 47].map(|protocol| transport(protocol, [0, 0], 0));
    let (vxlan, protocol_alone) = (transport(17, [50_000, 4789], 0), [number(4, 1, 4)]);
    let (host4, host6) = (address("10.7.1.9"), address("2001:db8:7::9"));
    let read = read_beside_own_tunnels;
    assert_eq!(read(&[&srv6, &of_ipv4, &inner4, &ntp]), (host4, 17, 123, 0, 518));
    assert_eq!(read(&[&srv6, &of_ipv6, &inner6, &syn]), (host6, 6, 999, Sample::SYN, 518));
    // With room for both families inside.
    assert_eq!(read(&[&srv6, &of_ipv4, &no6, &inner4, &ntp]), (host4, 17, 123, 0, 518));
    assert_eq!(read(&[&srv6, &of_ipv6, &inner6, &no4, &ntp]), (host6, 17, 123, 0, 518));
    // With ports, or the protocol too, only for the inner header.
    assert_eq!(read(&[&srv6, &protocol_alone, &inner4, &syn]), (host4, 6, 999, Sample::SYN, 518));
    assert_eq!(read(&[&srv6, &inner4, &ntp]), (host4, 17, 123, 0, 518));
    assert_eq!(read(&[&ipv4_ends, &of_ipv6, &inner6, &ntp]), (host6, 17, 123, 0, 538));
    assert_eq!(read(&[&ipv4_ends, &gre, &inner4, &ntp]), (host4, 17, 123, 0, 534));
    assert_eq!(read(&[&ipv4_ends, &vxlan, &inner4, &ntp]), (host4, 17, 123, 0, 508));
    // The same template for a packet in no tunnel, and for one whose inside is no IP.
    assert_eq!(read(&[&inner6, &ntp, &no6, &no4, &transport(0, [0, 0], 0)]), (host6, 17, 123, 0, 558));
    assert_eq!(read(&[&srv6, &transport(143, [0, 0], 0), &no6, &no4, &ntp]).0, 0);
}

#[test]
fn a_strangers_tunnel_names_no_victim_inside_it() {
    let (outer, inner) =
        (addresses("2001:db8:bad::1", "2001:db8:f:9::"), addresses("198.51.100.1", "10.7.1.9"));
    let (ntp, expected) = (transport(17, [123, 80], 0), (address("2001:db8:f:9::"), 4, 0, 0, 558));
    assert_eq!(read_beside_own_tunnels(&[&outer, &transport(4, [0, 0], 0), &inner, &ntp]), expected);
    assert_eq!(read_beside_own_tunnels(&[&outer, &inner, &ntp]), expected);
}

#[test]
fn a_record_that_gives_its_addresses_twice_is_of_no_tunnel() {
    let (plain, ntp) = (addresses("198.51.100.1", "10.7.1.9"), transport(17, [123, 80], 0));
    let mapped = addresses("::ffff:198.51.100.1", "::ffff:10.7.1.9");
    for [first, second] in [[&plain, &plain], [&plain, &mapped], [&mapped, &plain]] {
        assert_eq!(read_beside_own_tunnels(&[first, &ntp, second]), (address("10.7.1.9"), 17, 123, 0, 558));
    }
}

#[test]
fn a_rate_of_netflow_5_keeps_the_bits_that_ran_over_into_its_mode() {
    for (field, listed_rate, one_in) in [
        (0x4000 | 1000, 0, 1000),
        (0x8000 | 1000, 50_000, 1000),
        (50_000, 0, 50_000),
        (20_000, 20_000, 20_000),
        (32_768, 32_768, 32_768),
        (100_000_u32 as u16, 100_000, 100_000),
    ] {
        let mut bytes = Exporter::new(Netflow5).message(0, 1, &[&v5_record(9, 1, [UPTIME_MS; 2])]);
        bytes[22..24].copy_from_slice(&field.to_be_bytes());
        let trace = play_on(listed(rate(listed_rate)), vec![(0, bytes)]);
        assert_eq!(trace.given[0].samples[0].weight, one_in, "{field:#x}");
    }
}

#[test]
fn packets_of_both_directions_count_once_if_the_way_or_the_input_is_unknown() {
    let ways: [fn(u64) -> [u64; 2]; 2] = [|_| [3, 255], |turn| [[3, 0], [0, 1]][turn as usize % 2]];
    for way in ways {
        let record = |ms| {
            let [input, way] = way(ms / 10);
            flow(9, 1, &[number(34, 4, 100), number(10, 4, input), number(61, 1, way)])
        };
        play_on(listed(direction(Direction::Both)), each_10_ms(&[], 9000, record))
            .assert_steady(2000..8000, 5e3);
    }
    let tell: Telling =
        |_, head| vec![Head { output: 0, ..head }, Head { sampler: head.output, input: 0, ..head }];
    let arrivals = Agent { tell, pool_ms: None, ..Agent::default() }.run(0..6000);
    play_on(listed(direction(Direction::Both)), arrivals).assert_steady(500..5900, CALM_PPS);
}

#[test]
fn the_roster_can_overrule_a_rate_a_direction_and_a_timeout() {
    let in_record =
        each_10_ms(&[], 9000, |_| flow(9, 1, &[number(34, 4, 50), number(10, 4, 3), number(61, 1, 0)]));
    let options = Exporter::new(floodwatch_flow::Format::Netflow9)
        .options(400, &[vec![number(1, 4, 7), number(34, 4, 50), number(36, 2, 60)]]);
    let in_options = each_10_ms(&options, 9000, |_| flow(9, 1, &[]));
    for arrivals in [&in_record, &in_options] {
        play_on(overruling(rate(200)), arrivals.clone()).assert_steady(2000..8000, 2e4);
    }
    play_on(overruling(direction(Direction::Both)), in_record).assert_steady(2000..8000, 2500.0);
    let timeout = ExportSettings { active_timeout_s: NonZero::new(15), ..ExportSettings::default() };
    let trace = play_on(overruling(timeout), each_10_ms(&options, 10, |_| flow(9, 3000, &[])));
    assert_eq!(trace.given[0].span_ms, -15_000.0..0.0);
    // The agent reckons its pool by the wrong rate too.
    let tell: Telling = |_, head| vec![Head { rate: 10, pool: 10 * head.sequence, ..head }];
    play_on(overruling(rate(1000)), Agent { tell, ..Agent::default() }.run(0..6000))
        .assert_steady(500..5900, CALM_PPS);
}

#[test]
fn a_router_is_learned_anew_when_it_is_counted_in_another_way() {
    let arrivals = each_10_ms(&[], 4000, |_| flow(9, 1, &[number(34, 4, 50)]));
    let mut router = listed(rate(100));
    assert_eq!(growths(&mut router, &arrivals[..100]), 0);
    let changes = [ExportSettings { overrule: true, ..rate(100) }, rate(100), in_vrfs(&[7])];
    for (settings, arrivals) in changes.into_iter().zip(arrivals[100..].chunks(100)) {
        router.set_export(settings);
        assert_eq!(growths(&mut router, arrivals), 1, "{settings:?}");
    }
    // As when an earlier release has misread a rate, and saved it.
    let announcing = |one_in| {
        let options = Exporter::new(floodwatch_flow::Format::Netflow9)
            .options(400, &[vec![number(1, 4, 7), number(34, 4, one_in)]]);
        each_10_ms(&options, 2000, |_| flow(9, 1, &[]))
    };
    let (mut old, mut new) = (Router::new(Arc::default()), Router::new(Arc::default()));
    growths(&mut old, &announcing(1)[..100]);
    new.restore(&old.save().unwrap()).unwrap();
    assert_eq!(growths(&mut new, &announcing(1000)[100..]), 1);
    // A router that backs off from taking every packet may be in a flood, which must not be learned.
    assert_eq!(growths(&mut old, &announcing(1000)[100..]), 0);
}

#[test]
fn a_rate_that_a_ports_counters_have_always_contradicted_supports_no_clear() {
    let incoming: Telling = |_, head| vec![Head { rate: 10, pool: 0, ..head }];
    let outgoing: Telling =
        |_, head| vec![Head { rate: 10, pool: 0, input: 900, output: head.input, ..head }];
    // The samples stand for 4 packets a millisecond.
    for (tell, per_ms, status) in [
        (incoming, [400, 0], Err(NoRate)),
        (incoming, [4, 400], Ok(())),
        (outgoing, [400, 400], Err(NoRate)),
        (outgoing, [400, 4], Ok(())),
    ] {
        let counts = |ms| vec![two_way_sample(5, per_ms.map(|count| count * ms))];
        let arrivals = with_polls(Agent { tell, ..Agent::default() }.run(0..70_000), counts);
        play(arrivals.clone()).assert_status(21_100..69_000, status);
        if status.is_err() {
            play_on(overruling(rate(1000)), arrivals).assert_status(21_100..69_000, Ok(()));
        }
    }
}

#[test]
fn nor_does_one_that_a_samplers_own_counts_contradict() {
    for (stated, status) in [(1, Err(NoRate)), (1000, Ok(()))] {
        let mut exporter = Exporter::new(Ipfix);
        let export = |ms: u64| {
            let counts = [number(318, 8, 100 * ms), number(319, 8, 9_000_000 + ms / 10)];
            let sampler = [&[number(302, 4, 1), number(34, 4, stated)][..], &counts].concat();
            let (options, record) = (exporter.options(400, &[sampler]), flow(9, 1, &[]));
            let sets = [options, exporter.template(300, &record), data(300, &[record])];
            (ms * 1000, exporter.message(ms, 2, &[&sets.concat()]))
        };
        play((0..9000).step_by(10).map(export).collect()).assert_status(2000..8000, status);
    }
}

/// Its records go to another collector.
#[test]
fn the_counts_of_a_second_and_coarser_sampler_do_not_contradict_the_first() {
    let mut exporter = Exporter::new(Ipfix);
    let export = |ms: u64| {
        let sampler = |(id, one_in)| {
            vec![
                number(302, 4, id),
                number(34, 4, one_in),
                number(318, 8, 1000 * ms),
                number(319, 8, 1000 * ms / one_in),
            ]
        };
        let options = exporter.options(400, &[(1, 1000), (2, 10_000)].map(sampler));
        let record = flow(9, 1, &[number(302, 4, 1)]);
        let sets = [options, exporter.template(300, &record), data(300, &[record])];
        (ms * 1000, exporter.message(ms, 3, &[&sets.concat()]))
    };
    play((0..9000).step_by(10).map(export).collect()).assert_status(2000..8000, Ok(()));
}

/// A tenth of its packets are in the VLAN that is sampled.
#[test]
fn a_port_that_is_sampled_in_part_supports_clear_if_a_true_pool_bears_its_rate_out() {
    let counts = |ms| vec![two_way_sample(5, [4000 * ms, 4000 * ms])];
    let counting: Telling = |_, head| vec![Head { pool: head.pool + head.sequence * 7919 % 997, ..head }];
    let reckoning: Telling = |_, head| vec![head];
    for (tell, status) in [(counting, Ok(())), (reckoning, Err(NoRate))] {
        let agent = Agent { tell, ..Agent::default() };
        play(with_polls(agent.run(0..70_000), counts)).assert_status(21_100..69_000, status);
    }
}

#[test]
fn only_flows_of_the_listed_vrfs_count() {
    // The Internet is VRF 5. Its dropped packets leave by none. A VPN in VRF 9 has the same addresses.
    let ways = [[5, 5], [5, 0], [9, 0], [0, 9], [9, 9]];
    let record = |ms: u64| {
        let [input, output] = ways[ms as usize / 10 % ways.len()];
        flow(9, 1, &[number(234, 4, input), number(235, 4, output)])
    };
    let arrivals = each_10_ms(&[], 9000, record);
    for (vrfs, pps) in [(&[][..], 1e4), (&[5], 4e3), (&[5, 9], 1e4)] {
        let trace = play_on(listed(in_vrfs(vrfs)), arrivals.clone());
        trace.assert_steady(2000..8000, pps);
        trace.assert_status(2000..8000, Ok(()));
    }
    play_on(listed(in_vrfs(&[6])), arrivals).assert_status(2000..8000, Err(NoSamples));
    let trace = play_on(listed(in_vrfs(&[6])), each_10_ms(&[], 9000, |_| flow(9, 1, &[])));
    trace.assert_steady(2000..8000, 1e4);
    trace.assert_status(2000..8000, Ok(()));
}

#[test]
fn both_halves_of_a_bidirectional_record_count() {
    let reverse = [number(0x8002, 4, 7), number(0x8001, 8, 7 * 1400), number(34, 4, 1)];
    for (enterprise, expected) in [
        (29_305, vec![(0xc000_0201, 53, 1418, 7.0), (0xcb00_7109, 40_000, 518, 2.0)]),
        (9, vec![(0xcb00_7109, 40_000, 518, 2.0)]),
    ] {
        let (mut exporter, record) =
            (Exporter { enterprise, ..Exporter::new(floodwatch_flow::Format::Ipfix) }, flow(9, 2, &reverse));
        let message = exporter.message(0, 1, &[&exporter.template(300, &record), &data(300, &[record])]);
        let mut totals = std::collections::BTreeMap::<_, f64>::new();
        for sample in crate::trace::play(vec![(0, message)]).given.iter().flat_map(|given| &given.samples) {
            *totals
                .entry((sample.destination as u32, sample.destination_port, sample.length))
                .or_default() += f64::from(sample.weight);
        }
        assert_eq!(
            Vec::from_iter(
                totals.into_iter().map(|((to, port, length), packets)| (to, port, length, packets))
            ),
            expected
        );
    }
}

#[test]
fn a_reverse_half_passes_its_records_port_the_other_way() {
    // The customer's port 5 is metered. The first record's forward half leaves by the uplink 1, and the second's comes by it.
    let record = |host, [input, output, direction]: [u64; 3]| {
        let ways = [number(10, 4, input), number(14, 4, output), number(61, 1, direction), number(34, 4, 1)];
        flow(host, 1, &[&ways[..], &[number(0x8002, 4, 1), number(0x8001, 8, 100)]].concat())
    };
    let (mut exporter, records) = (
        Exporter { enterprise: 29_305, ..Exporter::new(Ipfix) },
        [record(8, [5, 1, 0]), record(9, [1, 5, 1])],
    );
    let export = |ms| {
        (1000 * ms, exporter.message(ms, 2, &[&exporter.template(300, &records[0]), &data(300, &records)]))
    };
    let trace = crate::trace::play((0..1000).step_by(10).map(export).collect::<Vec<_>>());
    let samples = trace.given.iter().flat_map(|given| &given.samples);
    assert!(
        (90..=100).contains(
            &samples.filter(|sample| sample.destination as u8 == 9).map(|it| it.weight).sum::<u32>()
        )
    );
}
