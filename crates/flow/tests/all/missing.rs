//! What a flow record leaves out, or states beyond belief.

use std::sync::Arc;

use floodwatch_flow::Format::{Ipfix, Netflow5, Netflow9};
use floodwatch_flow::Router;
use floodwatch_model::link::Abstention::{NoRate, NoSamples, Slow};
use floodwatch_model::sample::Sample;
use floodwatch_model::shape::Class;

use crate::agent::Agent;
use crate::exporter::*;
use crate::flows::{at_once, single};
use crate::timing::{delayed, drowned};
use crate::trace::{Arrival, Trace, at, from_port, play, play_by_clock};

/// A datagram each 10 ms, with the one record that `record` gives for that time.
pub fn each_10_ms(options: &[u8], until_ms: u64, record: impl Fn(u64) -> Vec<Element>) -> Vec<Arrival> {
    let mut exporter = Exporter::new(Netflow9);
    let export = |ms| {
        let record = record(ms);
        (
            ms * 1000,
            exporter.message(ms, 1, &[options, &exporter.template(300, &record), &data(300, &[record])]),
        )
    };
    (0..until_ms).step_by(10).map(export).collect()
}

/// Of 100 records in a row, each of two packets of 500 bytes.
fn classes(protocol: u64, more: impl Fn(u64) -> Vec<Element>) -> Vec<Class> {
    let usual = flow(9, 2, &[number(34, 2, 1)]);
    let record = |ms| [&usual[..2], &[number(4, 1, protocol)], &usual[5..], &more(ms / 10)].concat();
    play(each_10_ms(&[], 1000, record)).given.iter().map(|given| Class::of(&given.samples[0])).collect()
}

fn ports(source: u64, destination: u64) -> Vec<Element> {
    vec![number(7, 2, source), number(11, 2, destination)]
}

#[test]
fn tcp_flags_that_are_absent_or_left_zero_are_no_null_flood() {
    let flagged = |flags| [ports(40_000, 443), vec![number(6, 1, flags)]].concat();
    assert_eq!(classes(6, |_| ports(40_000, 443)), [Class::Request; 100]);
    assert_eq!(classes(6, |_| flagged(0)), [Class::Request; 100]);
    assert_eq!(classes(6, |place| flagged(if place % 5 == 0 { 0x18 } else { 0 })), [Class::Request; 100]);
    assert_eq!(classes(6, |place| flagged(if place < 30 { 0x18 } else { 0 }))[30..], [Class::OddFlags; 70]);
}

#[test]
fn a_whole_connection_may_have_flags_that_no_single_packet_has() {
    for (packets, class) in [(2, Class::Request), (1, Class::OddFlags)] {
        let usual = flow(9, packets, &[number(34, 2, 1), number(6, 1, 0x1b)]);
        let record = |_| [&usual[..2], &[number(4, 1, 6)], &usual[5..], &ports(40_000, 443)].concat();
        assert_eq!(Class::of(&play(each_10_ms(&[], 10, record)).given[0].samples[0]), class);
    }
}

#[test]
fn ports_that_are_left_zero_or_given_by_protocol_are_no_fragments() {
    let both = |udp: u64, tcp: u64| {
        vec![number(180, 2, udp), number(181, 2, udp / 2), number(182, 2, tcp), number(183, 2, tcp / 2)]
    };
    assert_eq!(classes(6, |_| both(0, 40_000)), [Class::Request; 100]);
    assert_eq!(classes(17, |_| both(443, 0)), [Class::Quic; 100]);
    assert!(!classes(17, |_| ports(0, 0)).contains(&Class::Tail));
    assert!(!classes(6, |_| both(40_000, 0)[..2].to_vec()).contains(&Class::Tail));
    assert_eq!(classes(6, |place| both(0, if place < 30 { 40_000 } else { 0 }))[30..], [Class::Tail; 70]);
}

#[test]
fn netflow_5_with_no_rate_supports_no_clear_and_counts_its_own_packets() {
    let mut exporter = Exporter::new(Netflow5);
    let export = |ms: u64| {
        let mut bytes = exporter.message(ms, 1, &[&v5_record(9, 1, [UPTIME_MS.wrapping_add(ms as u32); 2])]);
        bytes[22..24].fill(0);
        (ms * 1000, bytes)
    };
    let trace = play((0..9000).map(export).collect());
    trace.assert_status(200..9000, Err(NoRate));
    trace.assert_steady(1000..8000, 1000.0);
}

#[test]
fn a_rate_beyond_belief_is_no_rate() {
    let swapped = u64::from(100_u32.swap_bytes());
    let options = Exporter::new(Netflow9).options(400, &[vec![number(1, 4, 77), number(34, 4, swapped)]]);
    for (options, own) in [(&[][..], vec![number(34, 4, swapped)]), (&options, vec![])] {
        let trace = play(each_10_ms(options, 40_000, |_| flow(9, 2, &own)));
        trace.assert_status(1000..40_000, Err(NoRate));
        assert_eq!(trace.given.iter().map(|given| given.packets).sum::<f64>(), 8000.0);
    }
}

/// What ten packets count for.
fn counted(options: &[Vec<Element>], more: &[Element]) -> f64 {
    let options = Exporter::new(Netflow9).options(400, options);
    play(each_10_ms(&options, 10, |_| flow(9, 10, more))).given.iter().map(|given| given.packets).sum()
}

#[test]
fn a_rate_holds_only_for_the_sampler_or_interface_that_it_was_given_for() {
    let sampler = |id, rate| vec![number(1, 4, 77), number(48, 1, id), number(34, 4, rate)];
    assert_eq!(counted(&[sampler(1, 1000)], &[number(48, 1, 0)]), 10.0);
    // A record that cannot name its sampler has the rate that they all have.
    assert_eq!(counted(&[sampler(1, 1000), sampler(2, 1000)], &[]), 10_000.0);
    assert_eq!(counted(&[sampler(1, 10), sampler(2, 1000)], &[]), 10.0);

    let interfaces = [(7, 100), (5, 5000)].map(|(id, rate)| vec![number(2, 4, id), number(34, 4, rate)]);
    let way =
        |input, output, direction| [number(10, 4, input), number(14, 4, output), number(61, 1, direction)];
    assert_eq!(counted(&interfaces, &way(5, 7, 1)), 1000.0);
    assert_eq!(counted(&interfaces, &way(7, 5, 0)), 1000.0);
    assert_eq!(counted(&interfaces[..1], &way(6, 7, 0)), 10.0);
}

#[test]
fn one_packet_whose_start_and_end_differ_is_no_sign_of_a_cache() {
    for length_ms in [1, 1000] {
        let odd = flow(9, 1, &[number(152, 8, UNIX_MS + 3000 - length_ms), number(153, 8, UNIX_MS + 3000)]);
        let mut arrivals = at_once(Netflow9, single, 0, &Agent::default());
        let place = arrivals.partition_point(|arrival| arrival.0 < 3_000_000);
        let (bytes, record) = (&mut arrivals[place].1, &data(300, &[odd])[4..]);
        let at = bytes.len() - record.len();
        bytes[at..].copy_from_slice(record);
        play(arrivals).assert_status(500..9000, Ok(()));
    }
}

#[test]
fn a_few_trailing_bytes_cost_a_set_none_of_its_records() {
    for trailing in 1..8 {
        let (mut exporter, record) = (Exporter::new(Netflow9), flow(9, 10, &[number(34, 2, 1)]));
        let template = exporter.template(300, &record);
        let set = data(300, &[record, vec![(0, 0, vec![0xaa; trailing])]]);
        assert_eq!(play(vec![(0, exporter.message(0, 1, &[&template, &set]))]).router.counters().samples, 1);
    }
}

#[test]
fn netflow_that_is_delayed_or_lost_supports_no_clear_and_stays_in_the_quorum() {
    let steady = || at_once(Netflow9, single, 0, &Agent::default());
    let trace = play(delayed(steady(), |ms| if ms < 4000 { 0 } else { 1500 }));
    trace.assert_status(5000..10_500, Err(NoSamples));
    play(drowned(steady(), 2000..9000, &[3000, 4000, 5000, 6000])).assert_in_quorum(1000..9000);

    let cache = each_10_ms(&[], 20_000, |_| flow(9, 2, &[number(34, 2, 1)]));
    let trace = play(drowned(cache, 5000..15_000, &[6000, 9000, 12_000]));
    trace.assert_status(100..5000, Err(Slow));
    trace.assert_in_quorum(6010..15_000);
    trace.assert_status(15_100..20_000, Err(Slow));
}

#[test]
fn a_router_whose_records_are_partly_unread_supports_no_clear_and_teaches_no_normal() {
    let mut exporter = Exporter::new(Netflow9);
    let options = exporter.options(400, &[vec![number(1, 4, 77), number(34, 4, 1000)]]);
    // The second template, which has most of the records, first comes after 5 s.
    let export = |ms: u64| {
        let templates = [300, 301].map(|id| exporter.template(id, &single(ms)));
        let records = [data(300, &[single(ms)]), data(301, &vec![single(ms); 4])].concat();
        let known = templates[..1 + usize::from(ms >= 5000)].concat();
        (ms * 1000, exporter.message(ms, 6, &[&options, &known, &records]))
    };
    let arrivals: Vec<_> = (0..9000).step_by(10).map(export).collect();
    assert!(play(arrivals[..499].to_vec()).router.is_partial());
    let has_grown = [499, 501].map(|count| play(arrivals[..count].to_vec()).router.has_grown());
    assert_eq!(has_grown, [false, true], "its victims' normals hold while the same part is missing");
    let trace = play(arrivals);
    trace.assert_status(1000..5000, Err(NoRate));
    trace.assert_status(6500..9000, Ok(()));
    assert!(!trace.router.is_partial());
}

#[test]
fn a_cache_that_seemed_unsampled_teaches_anew_from_its_first_rate() {
    let arrivals =
        each_10_ms(&[], 60_000, |ms| flow(9, 2, &[number(34, 4, if ms < 40_000 { 0 } else { 1000 })]));
    let is_partial = |until_ms: usize| play(arrivals[..until_ms / 10].to_vec()).router.is_partial();
    assert_eq!([39_000, 40_010, 45_000].map(is_partial), [false, true, false]);
}

/// As softflowd's do.
#[test]
fn numbers_that_count_up_to_a_datagrams_end_and_leave_options_out_show_no_loss() {
    let (mut exporter, record) = (Exporter::new(Ipfix), flow(9, 2, &[]));
    let options = exporter.options(400, &[vec![number(1, 4, 77), number(34, 4, 10)]]);
    let heading = [exporter.template(300, &record), options].concat();
    let export = |turn: u64| {
        let (count, heading) =
            (2 + turn as usize * 5 % 7, if turn.is_multiple_of(16) { &heading[..] } else { &[] });
        exporter.sequence += count as u32;
        (
            turn * 100_000,
            exporter.message(turn * 100, 0, &[heading, &data(300, &vec![record.clone(); count])]),
        )
    };
    play((0..100).map(export).collect()).assert_status(100..9900, Err(Slow));
}

#[test]
fn a_flood_that_dilutes_the_unread_records_leaves_the_normals() {
    let mut exporter = Exporter::new(Netflow9);
    let options = exporter.options(400, &[vec![number(1, 4, 77), number(34, 4, 1000)]]);
    let export = |ms: u64| {
        let template = exporter.template(300, &single(ms));
        let read = vec![single(ms); if ms < 5000 { 1 } else { 25 }];
        let records = [data(300, &read), data(301, &[single(ms)])].concat();
        (ms * 1000, exporter.message(ms, read.len() as u32 + 1, &[&options, &template, &records]))
    };
    let arrivals: Vec<_> = (0..9000).step_by(50).map(export).collect();
    let after = |count: usize| play(arrivals[..count].to_vec()).router;
    assert!(after(99).is_partial() && !after(180).is_partial());
    assert!((99..=180).all(|count| !after(count).has_grown()));
}

/// IPFIX with no cache for 40 s, whose clock is `behind_ms` at each time.
fn ipfix_at_once(behind_ms: impl Fn(u64) -> u64) -> Vec<Arrival> {
    ipfix_until(40_000, behind_ms)
}

fn ipfix_until(end_ms: u64, behind_ms: impl Fn(u64) -> u64) -> Vec<Arrival> {
    let mut exporter = Exporter::new(Ipfix);
    let export = |ms: u64| {
        let record = flow(9, 1, &[number(34, 4, 1000)]);
        let sets = [exporter.template(300, &record), data(300, &vec![record; 4])].concat();
        (ms * 1000, exporter.message(ms - behind_ms(ms), 4, &[&sets]))
    };
    (0..end_ms).step_by(10).map(export).collect()
}

#[test]
fn delayed_ipfix_supports_no_clear() {
    let arrivals = at_once(Ipfix, single, 0, &Agent::default());
    play(delayed(arrivals, |ms| if ms < 4000 { 0 } else { 2500 }))
        .assert_status(7000..11_000, Err(NoSamples));

    // A queue that fills by degrees, stands and drains.
    let queue = |ms: u64| (ms.saturating_sub(6000) / 2).min(1500).min(30_000_u64.saturating_sub(ms) / 2);
    let trace = play(delayed(ipfix_at_once(|_| 0), queue));
    trace.assert_status(1000..7000, Ok(()));
    trace.assert_status(10_000..28_000, Err(NoSamples));
    trace.assert_status(31_500..40_000, Ok(()));
}

#[test]
fn ipfix_that_stays_a_second_late_supports_no_clear() {
    for ahead_ms in [0, 5000, -5000] {
        let arrivals = delayed(ipfix_at_once(|_| 0), |ms| if ms < 6000 { 0 } else { 1050 });
        play_ahead(arrivals, |_| ahead_ms).assert_status(8000..40_000, Err(NoSamples));
        // The queue fills within one of the exporter's seconds, as a flood makes four times the datagrams.
        let mut arrivals = ipfix_at_once(|_| 0);
        let mut place = 0;
        arrivals.retain(|it| (place += 1, it.0 >= 5_630_000 || place % 4 == 0).1);
        let arrivals = delayed(arrivals, |ms| (2 * ms.saturating_sub(5700)).min(1050));
        let trace = play_ahead(arrivals, |_| ahead_ms);
        trace.assert_status(8000..9000, Err(NoSamples));
        assert_eq!(trace.swaps(8000..40_000), 0);
    }
}

/// A clock that `ipfix_at_once` leaves alone is so far ahead of the collector's.
fn play_ahead(arrivals: Vec<Arrival>, ahead_ms: impl Fn(u64) -> i64) -> Trace {
    let wall_ms = |ms: u64| (UNIX_MS + ms).wrapping_sub_signed(ahead_ms(ms));
    play_by_clock(Router::new(Arc::default()), from_port(1, arrivals), wall_ms)
}

#[test]
fn an_ipfix_clock_that_is_set_back_is_no_queue() {
    // The second is a leap second, which repeats its time.
    for (at_ms, by_ms, known_ms) in
        [(10_000, 5000, 1000), (10_630, 1000, 14_000), (10_300, 500, 1000), (10_600, 950, 14_000)]
    {
        for ahead_ms in [0, 500, 3000, -3000] {
            let arrivals = ipfix_at_once(|ms| if ms < at_ms { 0 } else { by_ms });
            play_ahead(arrivals, |_| ahead_ms).assert_status(known_ms..40_000, Ok(()));
        }
    }
    // The collector's own clock may leap with it.
    let leap = |ms| if ms < 10_630 { 0 } else { 1000 };
    play_ahead(ipfix_at_once(leap), |ms| leap(ms) as i64).assert_status(12_000..40_000, Ok(()));
}

#[test]
fn an_ipfix_clock_that_is_slewed_back_is_no_queue() {
    for (ahead_ms, one_in) in [(2500, 12), (2500, 10), (900, 12), (1200, 25)] {
        let slewed = || ipfix_at_once(|ms| (ms.saturating_sub(4000) / one_in).min(ahead_ms));
        // The network may stall meanwhile.
        let stalled = delayed(slewed(), |ms| if ms < 8000 { 0 } else { 11_000_u64.saturating_sub(ms) });
        for arrivals in [slewed(), stalled] {
            play_ahead(arrivals, |_| ahead_ms as i64).assert_status(35_000..40_000, Ok(()));
        }
    }
}

#[test]
fn an_ipfix_queue_that_has_stood_level_for_a_quarter_of_an_hour_supports_no_clear() {
    let lost = |ms: u64| (ms.saturating_sub(10_000) / 12).min(2500);
    play_ahead(ipfix_until(990_000, lost), |_| 60_000).assert_status(970_000..990_000, Err(NoSamples));
}

#[test]
#[should_panic(expected = "at 56000 ms")]
fn limit_an_ipfix_clock_that_is_slewed_to_a_wrong_time_is_taken_for_a_queue() {
    for ahead_ms in [0, 1000, 60_000, -5000] {
        let lost = |ms: u64| (ms.saturating_sub(10_000) / 12).min(2500);
        play_ahead(ipfix_until(90_000, lost), |_| ahead_ms).assert_status(56_000..90_000, Ok(()));
        play_ahead(delayed(ipfix_until(90_000, |_| 0), lost), |_| ahead_ms)
            .assert_status(43_000..90_000, Err(NoSamples));
    }
}

#[test]
#[should_panic(expected = "at 37000 ms")]
fn limit_a_queue_that_slowly_fills_to_just_what_the_clock_is_ahead_is_not_seen() {
    let queue = |ms: u64| (ms.saturating_sub(4000) / 12).min(2500);
    play_ahead(delayed(ipfix_at_once(|_| 0), queue), |_| 2500).assert_status(37_000..42_000, Err(NoSamples));
}

#[test]
fn a_queue_is_not_hidden_by_a_clock_that_is_ahead() {
    // It fills as slowly as a slew, or is as long as the clock is ahead.
    for (ahead_ms, one_in) in [(0, 12), (1000, 12), (60_000, 12), (2500, 0), (2500, 2)] {
        let queue = |ms: u64| (ms.saturating_sub(4000) * 1000 / (1000 * one_in).max(1)).min(2500);
        play_ahead(delayed(ipfix_at_once(|_| 0), queue), |_| ahead_ms)
            .assert_status(37_000..42_000, Err(NoSamples));
    }
}

/// The times at which more of the router's traffic began to count. `sets` gives each datagram's.
fn growths(until_ms: u64, sets: impl Fn(&Exporter, u64) -> Vec<u8>) -> Vec<u64> {
    let (mut exporter, mut router) = (Exporter::new(Netflow9), Router::new(Arc::default()));
    let has_grown = |&ms: &u64| {
        let sets = sets(&exporter, ms);
        let bytes = exporter.message(ms, 1, &[&sets]);
        _ = router.on_datagram(at(ms), 1, &bytes, &mut Default::default(), |_| ());
        router.has_grown() && ms > 1000
    };
    (0..until_ms).step_by(50).filter(has_grown).collect()
}

#[test]
fn a_rate_of_zero_that_is_corrected_makes_the_router_learn_anew() {
    // A short lack hardly moves what was learned.
    for (zero_ms, expected) in
        [(0..60_000, vec![60_000]), (40_000..80_000, vec![80_000]), (40_000..45_000, vec![])]
    {
        let sets = |exporter: &Exporter, ms| {
            let rates = [(1, 1000), (2, if zero_ms.contains(&ms) { 0 } else { 1000 })];
            let options =
                rates.map(|(id, rate)| vec![number(1, 4, 77), number(48, 1, id), number(34, 4, rate)]);
            let records = [1, 2].map(|id| flow(9, 1, &[number(48, 1, id)]));
            [exporter.options(400, &options), exporter.template(300, &records[0]), data(300, &records)]
                .concat()
        };
        assert_eq!(growths(100_000, sets), expected);
    }
}

#[test]
fn a_template_that_comes_soon_costs_nothing_however_late_its_next_record() {
    let sets = |exporter: &Exporter, ms| {
        let record = flow(9, 1, &[number(34, 4, 1000)]);
        let known = [(300, 0), (301, 42_000)].into_iter().filter(|&(_, from)| ms >= from);
        let sent = [300].into_iter().chain([40_000, 75_000].contains(&ms).then_some(301));
        let templates = known.flat_map(|(id, _)| exporter.template(id, &record));
        templates.chain(sent.flat_map(|id| data(id, std::slice::from_ref(&record)))).collect()
    };
    assert_eq!(growths(80_000, sets), [0; 0]);
}

#[test]
fn a_missing_template_that_comes_makes_the_router_learn_anew_however_small_its_share() {
    let sets = |exporter: &Exporter, ms| {
        let record = flow(9, 1, &[number(34, 4, 1000)]);
        // The third is new, and none of its records went unread.
        let known = [(300, 0), (301, 60_000), (302, 70_000)].into_iter().filter(|&(_, from)| ms >= from);
        let templates: Vec<_> = known.flat_map(|(id, _)| exporter.template(id, &record)).collect();
        let read = vec![record.clone(); if ms < 5000 { 1 } else { 25 }];
        [templates, data(300, &read), data(301, &[record])].concat()
    };
    assert_eq!(growths(80_000, sets), [60_000]);
}

#[test]
fn tcp_with_unknown_flags_is_marked_as_a_guess() {
    let usual = flow(9, 2, &[number(34, 2, 1)]);
    for (flags, expected) in [(vec![], Sample::GUESSED), (vec![number(6, 1, 0x10)], 0)] {
        let record = [&usual[..2], &[number(4, 1, 6)], &usual[3..], &flags].concat();
        let trace = play(each_10_ms(&[], 10, |_| record.clone()));
        assert_eq!(trace.given[0].samples[0].flags, Sample::ACK | expected);
    }
}
