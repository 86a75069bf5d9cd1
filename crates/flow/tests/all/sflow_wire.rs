use floodwatch_flow::headers::Reading;
use floodwatch_flow::sflow::{Datagram, FlowSample, Record};
use floodwatch_flow::{Refused, TunnelEnds, agent_of};
use floodwatch_model::sample::Sample;
use proptest::prelude::*;

use crate::build::*;
use crate::trace::play;

fn decode(bytes: &[u8]) -> (Vec<FlowSample>, Result<(), Refused>) {
    let mut flows = Vec::new();
    let keep = |record| flows.extend(if let Record::Flow(flow) = record { Some(flow) } else { None });
    let result = Datagram::open(bytes).and_then(|datagram| datagram.records(&TunnelEnds::default(), keep));
    (flows, result)
}

fn reading_of(records: &[&[u8]]) -> Reading {
    let (flows, result) = decode(&datagram(0, 1, 0, &[Head::PLAIN.sample(records)]));
    assert_eq!((flows.len(), result), (1, Ok(())));
    flows[0].reading
}

fn decoded_syn() -> Vec<u8> {
    tagged(3, &[&words(&[40, 6, 0xc000_0201, 0xcb00_7109, 40_000, 443, 0x02, 0])])
}

fn raw_syn(kept: usize) -> Vec<u8> {
    raw_header(1, 64, &ethernet(&[&[8, 0], &syn("192.0.2.1", VICTIM)])[..kept])
}

/// Every kind of sample: plain, counters, expanded, and a vendor's with the number of a plain one.
fn mixed(sub_agent: u32, sequence: u32) -> Vec<u8> {
    let plain =
        Head { sequence, pool: 50 * sequence, drops: sequence / 2, ..Head::PLAIN }.sample(&[&raw_syn(54)]);
    let records = [tagged(1001, &[&[0; 16]]), raw_syn(40), decoded_syn()].concat();
    let expanded = tagged(3, &[&words(&[1, 0, 7, 4096, 0, 0, 0, 7, 1, 258, 3]), &records]);
    let others =
        [counter_sample(sub_agent == 0, 7, 900 * sequence), expanded, tagged(4413 << 12 | 1, &[&[9; 40]])];
    datagram(sub_agent, sequence, 20 * sequence, &[&[plain], &others[..]].concat())
}

#[test]
fn each_sample_has_its_own_rate_and_fate() {
    let (flows, result) = decode(&mixed(0, 1));
    let read: Vec<_> =
        flows.iter().map(|flow| (flow.origin.rate, flow.reading.sample.flags, flow.origin.output)).collect();
    assert_eq!(
        (read, result),
        (vec![(10, Sample::SYN, 8), (4096, Sample::SYN | Sample::DISCARDED, 0)], Ok(()))
    );
    let discarded = Head { output: 1 << 30 | 258, ..Head::PLAIN }.sample(&[&raw_syn(54)]);
    assert_eq!(
        decode(&datagram(0, 1, 0, &[discarded])).0[0].reading.sample.flags,
        Sample::SYN | Sample::DISCARDED
    );
}

#[test]
fn a_decoded_record_fills_in_for_a_header_cut_anywhere() {
    let whole = reading_of(&[&raw_syn(54)]).sample;
    for kept in 0..=54 {
        assert_eq!(reading_of(&[&raw_syn(kept), &decoded_syn()]).sample, whole, "cut at {kept}");
        assert_eq!(reading_of(&[&decoded_syn(), &raw_syn(kept)]).sample, whole, "cut at {kept}");
    }
    assert_eq!(reading_of(&[&decoded_syn()]).sample, whole);

    let ip = udp("2001:db8::1", "2001:db8:7::9", [123, 6343], &[]);
    let decoded = tagged(4, &[&words(&[48, 17]), &ip[8..40], &words(&[123, 6343, 0, 0])]);
    assert_eq!(reading_of(&[&decoded]).sample, reading_of(&[&raw_header(12, 48, &ip)]).sample);
}

#[test]
fn the_agent_is_named_in_either_family() {
    assert_eq!(agent_of(&mixed(0, 1)), "192.0.2.1".parse().ok());
    let bytes =
        [words(&[5, 2, 0x2001_0db8, 0, 0, 4, 0, 1, 1000, 1]), Head::PLAIN.sample(&[&raw_syn(54)])].concat();
    assert_eq!((agent_of(&bytes), decode(&bytes).0.len()), ("2001:db8::4".parse().ok(), 1));
    assert_eq!(agent_of(&[0, 10, 0, 16, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0]), None);
}

#[test]
fn a_bad_sample_spoils_no_other() {
    let good = Head::PLAIN.sample(&[&raw_syn(54)]);
    let (flows, result) = decode(&datagram(0, 1, 0, &[good.clone(), tagged(1, &[&[0; 12]]), good]));
    assert_eq!((flows.len(), result), (2, Err(Refused::Malformed)));
}

#[test]
fn each_refusal_is_counted_by_its_reason() {
    let claims =
        [&[5, 1, 0, 0, 1, 0, u32::MAX][..], &[5, 1, 0, 0, 2, 0, 1, 1, u32::MAX], &[4, 1, 0], &[9, 1, 0], &[]];
    let agents = (0..65).map(|sub_agent| datagram(sub_agent, 1, 0, &[]));
    let trace = play(claims.into_iter().map(words).chain(agents).map(|bytes| (0, bytes)).collect());
    let refused: Vec<_> = trace.router.counters().refused().filter(|&(_, count)| count > 0).collect();
    assert_eq!(refused, [("unknown_format", 2), ("old_sflow", 1), ("malformed", 2), ("too_many_streams", 2)]);
}

#[test]
fn a_cut_datagram_is_an_error_and_keeps_its_whole_samples() {
    let readings = |flows: Vec<FlowSample>| flows.into_iter().map(|flow| flow.reading).collect::<Vec<_>>();
    let (bytes, whole) = (mixed(0, 1), readings(decode(&mixed(0, 1)).0));
    for len in 0..bytes.len() {
        let (flows, result) = decode(&bytes[..len]);
        assert!(result.is_err() && whole.starts_with(&readings(flows)), "cut at {len}");
    }
}

#[test]
fn more_ports_than_are_followed_still_count() {
    let sample = |sampler| Head { sampler, input: sampler, output: 0, ..Head::PLAIN }.sample(&[&raw_syn(54)]);
    let arrivals = (0..25_000).map(|ms| (u64::from(ms) * 1000, datagram(0, ms, ms, &[sample(ms)])));
    play(arrivals.collect()).assert_steady(100..24_900, 10_000.0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    /// `play` checks every delivery's span and weights.
    #[test]
    fn damaged_datagrams_at_any_times_give_no_more_samples_than_fit(
        arrivals in prop::collection::vec(
            (0..3_u32, 0..200_u32, 0..3_u64).prop_flat_map(|(sub_agent, sequence, lateness)| {
                let due = u64::from(sequence) * 20_000;
                (due..=due + lateness * 2_000_000, damaged(mixed(sub_agent, sequence)))
            }),
            0..100,
        )
    ) {
        let bytes: usize = arrivals.iter().map(|arrival| arrival.1.len()).sum();
        prop_assert!(play(arrivals).router.counters().samples <= bytes as u64 / 40);
    }
}

#[test]
fn a_sample_has_its_whole_source_both_interfaces_and_the_source_as() {
    let header = raw_header(12, 100, &syn("2001:db8:1:2:3:4:5:6", "2001:db8::9"));
    let gateway =
        |next_hop: &[u32]| tagged(1003, &[&words(next_hop), &words(&[64_500, 4_200_000_000, 64_501])]);
    let cut_short = tagged(1003, &[&words(&[2, 0])]);
    for (record, source_as) in
        [(gateway(&[1, 9]), 4_200_000_000), (gateway(&[2, 9, 9, 9, 9]), 4_200_000_000), (cut_short, 0)]
    {
        let sample = reading_of(&[&record, &header]).sample;
        assert_eq!(sample.source, address("2001:db8:1:2:3:4:5:6"));
        assert_eq!((sample.source_as, sample.input_interface, sample.output_interface), (source_as, 7, 8));
    }
}
