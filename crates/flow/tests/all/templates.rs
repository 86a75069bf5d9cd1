//! Reading records by their templates and rates.

use std::sync::Arc;

use floodwatch_flow::Format::{Ipfix, Netflow5, Netflow9};
use floodwatch_flow::netflow::{Decoder, Flow, Message, Part};
use floodwatch_flow::{Refused, Router, TunnelEnds};
use floodwatch_model::sample::Sample;
use netflow_parser::NetflowParser;
use proptest::prelude::*;

use crate::build::{VICTIM, address, damaged, ethernet, syn};
use crate::exporter::*;
use crate::trace::{play, play_on};

fn decode_at(decoder: &mut Decoder, second: u64, bytes: &[u8]) -> (Vec<Flow>, Result<u32, Refused>) {
    let (mut flows, tunnels) = (Vec::new(), TunnelEnds::new(["10.0.0.0/8".parse().unwrap()]));
    let each = |part| {
        if let Part::Flow(flow) = part {
            flows.push(flow);
        }
    };
    let now = second * 1_000_000;
    let decode = |message| {
        let admitted = decoder.admit(now, 1, &message)?;
        decoder.decode(now, admitted, &message, &tunnels, each).records
    };
    let result = Message::open(bytes).and_then(decode);
    (flows, result)
}

/// Of data records behind their template and these other sets.
fn decode(mut exporter: Exporter, others: &[u8], records: &[Vec<Element>]) -> Vec<Flow> {
    let bytes = exporter.message(0, 0, &[others, &exporter.template(300, &records[0]), &data(300, records)]);
    let (flows, result) = decode_at(&mut Decoder::default(), 0, &bytes);
    result.unwrap();
    flows
}

fn one(record: &[Element]) -> Flow {
    decode(Exporter::new(Ipfix), &[], &[record.to_vec()])[0]
}

#[test]
fn the_three_formats_read_alike() {
    let v5 = Exporter::new(Netflow5).message(0, 1, &[&v5_record(9, 3, [0, 0])]);
    let mut flows = decode_at(&mut Decoder::default(), 0, &v5).0;
    let more = [number(34, 2, 100), number(10, 4, 3), number(14, 2, 4), number(16, 4, 64_496)];
    flows.extend([Netflow9, Ipfix].map(|format| decode(Exporter::new(format), &[], &[flow(9, 3, &more)])[0]));
    let (destination, source) = (address(VICTIM), address("192.0.2.1"));
    let sample = Sample {
        destination,
        source,
        source_as: 64_496,
        input_interface: 3,
        output_interface: 4,
        length: 518,
        source_port: 53,
        destination_port: 40_000,
        protocol: 17,
        guesses: Sample::UNSURE_LENGTH,
        ..Sample::default()
    };
    let read: Vec<_> = flows.iter().map(|flow| (flow.sample, flow.packets, flow.bytes, flow.rate)).collect();
    assert_eq!(read, [(sample, 3, 1500, Some(100)); 3]);
}

#[test]
fn a_packet_section_is_read_as_a_sample_wherever_it_lies_and_however_long() {
    let ip = syn("192.0.2.1", VICTIM);
    let frame = ethernet(&[&[8, 0], &ip]);
    let (length, name) = (number(312, 2, 900), varying(0x8000 | 12, b"a vendor's own"));
    for record in [
        [length.clone(), name.clone(), varying(315, &frame)],
        [varying(315, &[&frame[..], &[0; 300]].concat()), name.clone(), length.clone()],
        [name.clone(), (104, 128, [&frame[..], &[0; 74]].concat()), length.clone()],
        [varying(313, &ip), length, name],
    ] {
        let flows = decode(Exporter::new(Ipfix), &[], &[record.to_vec(), record.to_vec()]);
        let read: Vec<_> = flows
            .iter()
            .map(|it| (it.sample.destination, it.sample.flags, it.bytes, it.is_section))
            .collect();
        assert_eq!(read, [(address(VICTIM), Sample::SYN, 900, true); 2]);
    }
}

#[test]
fn a_sections_padding_is_not_part_of_its_packet() {
    let frame = ethernet(&[&[8, 0], &syn("192.0.2.1", VICTIM)]);
    assert_eq!(one(&[number(410, 2, 54), (315, 1390, [&frame[..], &[0; 1336]].concat())]).bytes, 54);
}

#[test]
fn a_flow_shows_fragments_discards_ipv6_and_own_tunnels() {
    let flags = |first: &[Element]| one(&[first, &flow(9, 1, &[])].concat()).sample.flags;
    let mut records = vec![flow(9, 1, &[]); 20];
    records[19][3..5].clone_from_slice(&[number(7, 2, 0), number(11, 2, 0)]);
    assert_eq!(decode(Exporter::new(Ipfix), &[], &records)[19].sample.flags, Sample::FRAGMENT);
    assert_eq!(flags(&[number(88, 2, 185)]), Sample::FRAGMENT);
    assert_eq!(flags(&[number(89, 1, 0x81)]), Sample::DISCARDED);
    assert_eq!(flags(&[number(89, 1, 0x40), number(4, 1, 6), number(6, 2, 0xc2)]), Sample::SYN);
    assert_eq!(flags(&[number(4, 1, 1), number(7, 2, 0), number(11, 2, 0), number(6, 1, 0x10)]), 0);

    let destination = |first: &[Element]| one(&[first, &flow(9, 1, &[])[3..]].concat()).sample.destination;
    let v6 = address("2001:db8::9");
    assert_eq!(destination(&[number(12, 4, 0), (28, 16, v6.to_be_bytes().to_vec())]), v6);
    assert_eq!(destination(&[number(8, 4, 0x0a00_0001), number(12, 4, 0x0a00_0002), number(4, 1, 47)]), 0);
    assert_eq!(destination(&[number(12, 4, 0x0a00_0002), number(4, 1, 47)]), address("10.0.0.2"));
}

#[test]
fn events_that_count_no_traffic_are_not_flows() {
    assert!(decode(Exporter::new(Ipfix), &[], &[flow(9, 1, &[])[..5].to_vec()]).is_empty());
    assert!(decode(Exporter::new(Ipfix), &[], &[flow(9, 0, &[])]).is_empty());
}

#[test]
fn a_rate_is_read_however_it_is_put_in_options_or_in_data() {
    for format in [Netflow9, Ipfix] {
        for rate in [
            vec![number(34, 4, 250)],
            vec![number(50, 2, 250)],
            vec![number(305, 4, 1), number(306, 4, 249)],
            vec![number(305, 4, 2), number(306, 4, 498)],
            vec![number(305, 4, 250)],
            vec![number(309, 4, 4), number(310, 4, 1000)],
            // IOS XR repeats the population as the interval.
            vec![number(305, 4, 250), number(304, 2, 3), number(309, 4, 1), number(310, 4, 250)],
            vec![number(305, 4, 1), number(306, 4, 0), number(309, 4, 1), number(310, 4, 250)],
            vec![number(309, 4, 1), number(310, 4, 1), number(305, 4, 1), number(306, 4, 249)],
            vec![number(34, 4, 1), number(310, 4, 250)],
            vec![number(307, 4, 100), number(308, 4, 24_900)],
            vec![number(396, 8, 1), number(397, 8, 249)],
            vec![number(311, 8, 0.004_f64.to_bits())],
            vec![number(311, 4, 0.004_f32.to_bits().into())],
        ] {
            let exporter = Exporter::new(format);
            let options = exporter.options(400, &[[&[number(1, 4, 77)], &rate[..]].concat()]);
            assert_eq!(decode(exporter, &options, &[flow(9, 1, &[])])[0].rate, Some(250), "{rate:?}");
            assert_eq!(decode(exporter, &[], &[flow(9, 1, &rate)])[0].rate, Some(250), "{rate:?}");
        }
    }
}

#[test]
fn each_sampler_interface_or_template_has_its_own_rate() {
    let rates = |format, scope: fn(u64) -> Vec<Element>, element| {
        let exporter = Exporter::new(format);
        let options = exporter
            .options(400, &[1, 2, 300].map(|id| [scope(id), vec![number(34, 4, 1000 * id)]].concat()));
        let flows = decode(exporter, &options, &[2, 1, 3].map(|id| flow(9, 1, &[number(element, 2, id)])));
        flows.iter().map(|flow| flow.rate.unwrap_or(0)).collect::<Vec<_>>()
    };
    assert_eq!(rates(Netflow9, |id| vec![number(1, 4, 77), number(48, 2, id)], 48), [2000, 1000, 0]);
    assert_eq!(rates(Ipfix, |id| vec![number(302, 8, id)], 302), [2000, 1000, 0]);
    assert_eq!(rates(Netflow9, |id| vec![number(2, 4, id)], 10)[..2], [2000, 1000]);
    assert_eq!(rates(Ipfix, |id| vec![number(10, 4, id)], 10)[..2], [2000, 1000]);
    assert_eq!(rates(Ipfix, |id| vec![number(145, 2, 301 - id)], 10), [1000; 3]);
}

#[test]
fn line_cards_keep_their_templates_apart_and_may_share_a_rate() {
    let mut decoder = Decoder::default();
    let [mut first, mut second] = [1, 2].map(|domain| Exporter { domain, ..Exporter::new(Netflow9) });
    let (record, mut reversed) = (flow(9, 1, &[number(48, 1, 5)]), flow(9, 2, &[number(48, 1, 5)]));
    reversed.reverse();
    let options = first.options(400, &[vec![number(1, 4, 77), number(48, 1, 5), number(50, 4, 512)]]);
    decode_at(&mut decoder, 0, &first.message(0, 0, &[&options, &first.template(300, &record)])).1.unwrap();
    decode_at(&mut decoder, 0, &second.message(0, 0, &[&second.template(300, &reversed)])).1.unwrap();
    for (mut exporter, record, packets) in [(first, record, 1), (second, reversed, 2)] {
        let flows = decode_at(&mut decoder, 0, &exporter.message(0, 1, &[&data(300, &[record])])).0;
        assert_eq!((flows[0].packets, flows[0].rate), (packets, Some(512)));
    }
}

#[test]
fn a_cache_is_taken_not_to_sample_only_after_a_round_with_no_sign_of_it() {
    let promise = Exporter::new(Netflow9).options_template(400, &[number(1, 4, 77), number(34, 4, 0)]);
    let counts = |first: &[u8], record: Vec<Element>, ms: u64, is_repeated: bool| {
        let mut exporter = Exporter::new(Netflow9);
        let template = exporter.template(300, &record);
        let sets = [&template[..template.len() * usize::from(is_repeated)], &data(300, &[record])];
        let arrivals = vec![
            (0, exporter.message(0, 0, &[first, &template])),
            (ms * 1000, exporter.message(ms, 1, &sets)),
        ];
        play(arrivals).router.counters().unrated == 0
    };
    assert!(counts(&[], flow(9, 2, &[]), 5000, true));
    assert!(counts(&[], flow(9, 2, &[]), 20_000, false));
    assert!(!counts(&[], flow(9, 2, &[]), 0, true));
    assert!(!counts(&[], flow(9, 2, &[]), 5000, false));
    assert!(!counts(&promise, flow(9, 2, &[]), 60_000, true));
    assert!(!counts(&[], flow(9, 2, &[number(48, 1, 5)]), 60_000, true));
    assert!(!counts(&[], vec![varying(315, &[0; 60])], 60_000, true));
}

#[test]
fn a_hostile_template_is_refused_and_takes_the_old_one_with_it() {
    let many =
        |field: [u16; 2], count: u16| [shorts(&[300, count]), shorts(&field).repeat(count.into())].concat();
    for body in [
        many([2, 0], 10),
        many([2, 4], 16_000),
        many([2, 60_000], 2),
        many([315, VARIES], 200),
        shorts(&[300, u16::MAX, 2, 4]),
        shorts(&[300, 2, 2, 4, 0x8001, 4]),
    ] {
        let (mut decoder, mut exporter) = (Decoder::default(), Exporter::new(Ipfix));
        let good = exporter.template(300, &flow(9, 1, &[]));
        let bytes = exporter.message(0, 0, &[&good, &set(2, &body)]);
        assert_eq!(decode_at(&mut decoder, 0, &bytes).1, Err(Refused::BadTemplate));
        let bytes = exporter.message(0, 1, &[&data(300, &[flow(9, 1, &[])])]);
        assert_eq!(decode_at(&mut decoder, 0, &bytes).1, Err(Refused::NoTemplate));
    }
}

#[test]
fn tiny_records_and_records_of_another_template_are_refused() {
    let mut exporter = Exporter::new(Netflow9);
    let tiny =
        exporter.message(0, 0, &[&exporter.template(300, &[number(2, 1, 0)]), &set(300, &[1; 60_000])]);
    let (flows, result) = decode_at(&mut Decoder::default(), 0, &tiny);
    assert!(flows.len() <= 2048 && result == Err(Refused::Malformed));

    let longer = data(300, &vec![flow(9, 1, &[number(10, 4, 7)]); 3]);
    let (flows, result) = decode_at(
        &mut Decoder::default(),
        0,
        &exporter.message(0, 3, &[&exporter.template(300, &flow(9, 1, &[])), &longer]),
    );
    assert_eq!((flows.len(), result), (0, Err(Refused::Malformed)));
}

#[test]
fn endless_templates_and_rates_take_bounded_room_and_displace_no_template_in_use() {
    let (mut exporter, record) = (Exporter::new(Ipfix), flow(9, 2, &[number(34, 2, 10)]));
    let mut arrivals = vec![(0, exporter.message(0, 0, &[&exporter.template(256, &record)]))];
    for ms in (10..200_000).step_by(10) {
        let rate = exporter.options(257, &[vec![number(302, 8, ms), number(34, 4, 7)]]);
        let sets = [
            &data(256, std::slice::from_ref(&record))[..],
            &rate,
            &exporter.template(300 + (ms / 10) as u16, &record),
        ];
        arrivals.push((ms * 1000, exporter.message(ms, 2, &sets)));
    }
    let trace = play(arrivals);
    trace.assert_steady(1000..139_000, 2000.0);
    assert!(trace.router.save().unwrap().len() < 100_000);
}

/// One of each kind of set.
fn mixed(format: floodwatch_flow::Format, ms: u64) -> Vec<u8> {
    let mut exporter = Exporter { sequence: ms as u32, ..Exporter::new(format) };
    let timed =
        flow(9, 40, &[number(152, 8, UNIX_MS + ms - 9000), number(153, 8, UNIX_MS + ms), number(61, 1, 1)]);
    let section = vec![
        varying(315, &ethernet(&[&[8, 0], &syn("192.0.2.1", VICTIM)])),
        number(22, 4, ms),
        number(10, 4, 3),
    ];
    let rate = exporter
        .options(400, &[vec![number(1, 4, 77), number(305, 4, 1), number(306, 8, 99), number(36, 2, 5)]]);
    let templates = [exporter.template(300, &timed), exporter.template(301, &section)].concat();
    match format {
        Netflow5 => exporter.message(ms, 2, &[&v5_record(9, 40, [0, 9000]).repeat(2)]),
        _ => exporter.message(
            ms,
            4,
            &[&rate, &templates, &data(300, &[timed]), &data(301, &[section.clone(), section])],
        ),
    }
}

#[test]
fn templates_and_rates_are_kept_across_a_restart() {
    let mut exporter = Exporter::new(Ipfix);
    let saved = play(vec![(0, mixed(Ipfix, 0))]).router.save().unwrap();
    let record = vec![
        varying(315, &ethernet(&[&[8, 0], &syn("192.0.2.1", VICTIM)])),
        number(22, 4, 0),
        number(10, 4, 3),
    ];
    let arrivals: Vec<_> = (0..2000)
        .map(|ms| (ms * 1000, exporter.message(ms, 1, &[&data(301, std::slice::from_ref(&record))])))
        .collect();
    assert!(play(arrivals.clone()).given.is_empty());

    let mut router = Router::new(Arc::default());
    assert!((0..saved.len()).all(|cut| router.restore(&saved[..cut]).is_err()) && router.save().is_none());
    router.restore(&saved).unwrap();
    play_on(router, arrivals).assert_steady(100..1900, 100_000.0);
}

/// 0.4.0 and 0.5.0 saved them, after the first of `mixed`.
#[test]
fn templates_and_rates_of_every_released_layout_are_restored() {
    for saved in [&include_bytes!("../fixtures/templates-v1")[..], include_bytes!("../fixtures/templates-v2")]
    {
        let (mut exporter, mut router) = (Exporter::new(Ipfix), Router::new(Arc::default()));
        let frame = ethernet(&[&[8, 0], &syn("192.0.2.1", VICTIM)]);
        let set = data(301, &[vec![varying(315, &frame), number(22, 4, 0), number(10, 4, 3)]]);
        let arrivals = (0..2000).map(|ms| (ms * 1000, exporter.message(ms, 1, &[&set]))).collect();
        router.restore(saved).unwrap();
        play_on(router, arrivals).assert_steady(100..1900, 100_000.0);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn agrees_with_netflow_parser_on_any_layout(
        format in prop::sample::select(vec![Netflow9, Ipfix]),
        (host, protocol, port, next_hop) in (any::<u8>(), prop::sample::select(vec![6, 17]), any::<u16>(), any::<u32>()),
        order in Just((0..10).collect::<Vec<usize>>()).prop_shuffle(),
        count in 1..20_usize,
    ) {
        let mut record = flow(host, 5, &[number(15, 4, next_hop.into()), number(5, 1, 0), number(10, 4, 7)]);
        (record[2], record[3]) = (number(4, 1, protocol), number(7, 2, port.into()));
        let record: Vec<_> = order.into_iter().map(|place| record[place].clone()).collect();
        let mut exporter = Exporter::new(format);
        let bytes = exporter.message(0, count as u32, &[&exporter.template(300, &record), &data(300, &vec![record; count])]);

        let ours = decode_at(&mut Decoder::default(), 0, &bytes).0;
        let ours = ours.iter().map(|Flow { sample, .. }| (sample.address(), Some(sample.protocol), Some(sample.source_port)));
        let theirs = NetflowParser::default().parse_bytes_as_netflow_common_flowsets(&bytes);
        let theirs = theirs.0.iter().map(|flow| (flow.dst_addr, flow.protocol_number, flow.src_port));
        prop_assert_eq!(ours.len(), count);
        prop_assert_eq!(ours.collect::<Vec<_>>(), theirs.collect::<Vec<_>>());
    }

    /// `play` checks every delivery's span and weights.
    #[test]
    fn damaged_datagrams_at_any_times_leave_a_state_that_can_be_restored(
        arrivals in prop::collection::vec(
            (prop::sample::select(vec![Netflow5, Netflow9, Ipfix]), 0..8000_u64)
                .prop_flat_map(|(format, ms)| (Just(ms * 1000), damaged(mixed(format, ms)))),
            0..100,
        )
    ) {
        if let Some(saved) = play(arrivals).router.save() {
            prop_assert_eq!(Router::new(Arc::default()).restore(&saved), Ok(()));
        }
    }

    #[test]
    fn a_damaged_state_is_refused_or_usable(saved in damaged(play(vec![(0, mixed(Ipfix, 0))]).router.save().unwrap())) {
        let mut router = Router::new(Arc::default());
        _ = router.restore(&saved);
        prop_assert_eq!(play_on(router, vec![(0, mixed(Ipfix, 0))]).router.counters().samples, 3);
    }
}

#[test]
fn options_name_an_interface() {
    for (format, scope, name) in
        [(Ipfix, 10, varying(82, b"et-0/0/1")), (Netflow9, 2, (82, 12, b"et-0/0/1\0\0\0\0".into()))]
    {
        let (mut exporter, mut router) = (Exporter::new(format), Router::new(Arc::default()));
        let options = exporter.options(400, &[vec![number(scope, 4, 7), name]]);
        let message = exporter.message(0, 1, &[&options]);
        router.on_datagram(Default::default(), 1, &message, &mut Default::default(), |_| {}).unwrap();
        assert_eq!([7, 8].map(|ifindex| router.interface_name(ifindex)), [Some("et-0/0/1".into()), None]);
    }
}
