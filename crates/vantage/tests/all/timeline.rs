//! Exporters that batch, lose, repeat and stop, in virtual time.

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::time::Mono;
use floodwatch_vantage::source::Exporter;
use floodwatch_vantage::timeline::Timeline;
use proptest::prelude::*;

use crate::build::{counter_sample, damaged, datagram, flow_sample, plain_sample, tagged, words};

/// When it arrives, in milliseconds, and the datagram.
type Arrival = (u64, Vec<u8>);

#[derive(Debug)]
struct Given {
    end_ms: u64,
    at_ms: u64,
    packets: Option<u64>,
}

fn at(ms: u64) -> Mono {
    Mono(Duration::from_millis(ms))
}

/// An agent that takes one sample each millisecond, and sends what it has every `period_ms`.
fn agent(sub_agent: u32, rate: u32, period_ms: usize, span_ms: Range<u64>) -> Vec<Arrival> {
    let times = span_ms.step_by(period_ms).flat_map(|ms| vec![ms; period_ms.div_ceil(5)]);
    let samples = vec![plain_sample(rate); period_ms.min(5)];
    times.zip(1..).map(|(ms, sequence)| (ms, datagram(sub_agent, sequence, &samples))).collect()
}

fn play(mut arrivals: Vec<Arrival>, until_ms: u64) -> Vec<Given> {
    arrivals.sort_by_key(|(ms, _)| *ms);
    let mut arrivals = arrivals.into_iter().peekable();
    let (mut timeline, mut exporter, mut given) = (Timeline::new(at(0)), Exporter::default(), Vec::new());
    for at_ms in 0..until_ms {
        while let Some((_, bytes)) = arrivals.next_if(|(ms, _)| *ms == at_ms) {
            exporter.on_datagram(at(at_ms), &bytes, &mut timeline);
        }
        while let Some(slot) = timeline.next_slot(at(at_ms)) {
            let packets = slot.counters.map(|counters| counters.packets);
            given.push(Given { end_ms: slot.end.0.as_millis() as u64, at_ms, packets });
        }
    }
    assert!(given.iter().zip(1..).all(|(slot, n)| slot.end_ms == 10 * n && slot.end_ms <= slot.at_ms));
    given
}

#[track_caller]
fn within(given: &[Given], span_ms: Range<u64>) -> &[Given] {
    &given[span_ms.start as usize / 10..span_ms.end as usize / 10]
}

/// Allows for one sample more or less.
#[track_caller]
fn assert_steady(slots: &[Given], packets: u64) {
    for slot in slots {
        assert!(slot.packets.is_some_and(|counted| counted.abs_diff(packets) <= packets / 10), "{slot:?}");
    }
}

#[track_caller]
fn assert_unknown(slots: &[Given]) {
    assert!(slots.iter().all(|slot| slot.packets.is_none()), "{slots:?}");
}

#[test]
fn lumps_of_any_size_read_as_the_steady_traffic_that_they_hold() {
    for period_ms in [1, 5, 35, 300, 1000] {
        let given = play(agent(0, 100, period_ms, 503..8000), 8000);
        assert_unknown(within(&given, 0..500));
        assert_steady(within(&given, 600..6000), 1000);
        assert!(given.iter().all(|slot| slot.at_ms - slot.end_ms <= period_ms as u64 + 25));
    }
}

/// Like libpcap under pmacct: a lump for every 600 packets, however long they take. The link carries
/// 2 packets a millisecond, and `extra` more during `raised_ms`.
fn blocks(extra: u64, raised_ms: Range<u64>) -> Vec<Arrival> {
    let packets =
        (0..6000).flat_map(|ms| vec![ms; 2 + if raised_ms.contains(&ms) { extra as usize } else { 0 }]);
    let times = packets.skip(599).step_by(600).flat_map(|ms| [ms; 100]);
    times.zip(1..).map(|(ms, sequence)| (ms, datagram(0, sequence, &vec![plain_sample(1); 6]))).collect()
}

#[test]
fn a_burst_inside_long_lumps_is_not_stretched() {
    for (extra, onset_ms) in
        [8, 20, 60].into_iter().flat_map(|extra| (3000..3300).step_by(13).map(move |ms| (extra, ms)))
    {
        let given = play(blocks(extra, onset_ms..onset_ms + 50), 6000);
        let raised: Vec<_> = given.iter().filter(|slot| slot.packets > Some(30)).collect();
        assert!(
            raised.last().unwrap().end_ms - raised[0].end_ms <= 50,
            "{extra} from {onset_ms}: {raised:?}"
        );
    }
}

#[test]
fn a_flood_inside_long_lumps_shows_in_every_slot_from_its_third_lump() {
    for onset_ms in (3000..3300).step_by(13) {
        let given = play(blocks(6, onset_ms..6000), 6000);
        assert_steady(within(&given, onset_ms + 3 * 75..5800), 80);
    }
}

/// Sends nothing from 3 s on for `stall_ms`, and then works off its backlog at five times the usual speed.
fn stalled(mut arrivals: Vec<Arrival>, stall_ms: u64) -> Vec<Arrival> {
    for (ms, _) in arrivals.iter_mut().filter(|(ms, _)| *ms >= 3000) {
        *ms = (*ms).max(3000 + stall_ms + (*ms - 3000) / 5);
    }
    arrivals
}

#[test]
fn the_backlog_of_a_stalled_exporter_is_no_flood() {
    for (period_ms, stall_ms) in [(1, 400), (5, 1100), (30, 600), (120, 900), (30, 2000)] {
        let given = play(stalled(agent(0, 100, period_ms, 0..8000), stall_ms), 8000);
        let raised = given.iter().filter(|slot| slot.packets > Some(1500)).count();
        assert!(raised <= 5, "{period_ms} ms apart, stalled for {stall_ms} ms: {raised} slots");
    }
}

#[test]
fn a_stall_hides_no_more_of_a_flood_than_its_backlog() {
    let flood = (0..4).flat_map(|_| agent(0, 100, 5, 3400..6000));
    let given = play(in_sequence(agent(0, 100, 5, 0..3000).into_iter().chain(flood).collect()), 6000);
    assert_steady(within(&given, 3650..5900), 4000);
}

#[test]
fn a_flood_shows_soon_after_a_dead_exporter_returns() {
    let flood = (0..4).flat_map(|_| agent(0, 100, 5, 60_000..63_000));
    let given = play(in_sequence(agent(0, 100, 5, 0..3000).into_iter().chain(flood).collect()), 63_000);
    assert_steady(within(&given, 61_350..62_900), 4000);
}

#[test]
fn a_dense_stream_is_not_delayed() {
    let given = play(agent(0, 100, 1, 0..1000), 1000);
    assert!(within(&given, 100..900).iter().all(|slot| slot.at_ms - slot.end_ms <= 1));
}

#[test]
fn the_silence_of_a_dead_exporter_is_unknown_and_its_return_is_no_flood() {
    let given = play([agent(0, 100, 300, 0..1801), agent(0, 100, 300, 5000..8000)].concat(), 8000);
    assert_steady(within(&given, 100..1800), 1000);
    assert_unknown(within(&given, 1800..5000));
    assert_steady(within(&given, 5000..7000), 1000);
}

#[test]
fn an_exporter_that_restarts_its_numbering_is_unknown_for_a_while() {
    let given = play([agent(0, 100, 5, 0..3001), agent(0, 100, 5, 3100..6000)].concat(), 6000);
    assert_unknown(within(&given, 3000..4200));
    assert_steady(within(&given, 4300..5900), 1000);
}

/// The counters of an idle port and of one with this many packets a second, twice a second.
fn polls(sub_agent: u32, pps: u32, span_ms: Range<u64>) -> Vec<Arrival> {
    let count = |n: u32| (n * pps / 2).wrapping_sub(1000);
    let poll = |n| datagram(sub_agent, n, &[counter_sample(false, 1, 0), counter_sample(true, 2, count(n))]);
    span_ms.step_by(500).zip(1..).map(|(ms, n)| (ms, poll(n))).collect()
}

/// As one agent would number them.
fn in_sequence(mut arrivals: Vec<Arrival>) -> Vec<Arrival> {
    arrivals.sort_by_key(|(ms, _)| *ms);
    arrivals.iter_mut().zip(1..).for_each(|((_, bytes), n)| bytes[16..20].copy_from_slice(&words(&[n])));
    arrivals
}

#[test]
fn only_counters_that_stand_still_vouch_for_an_idle_link() {
    assert_steady(within(&play(polls(0, 4, 0..3000), 3000), 600..2500), 0);
    assert_unknown(&play(polls(0, 100_000, 0..3000), 3000));
    for samples in [vec![], vec![counter_sample(false, 1, u32::MAX)]] {
        assert_unknown(&play((0..6).map(|n| (500 * n, datagram(0, n as u32, &samples))).collect(), 3000));
    }
}

#[test]
fn a_router_that_stops_sampling_is_unknown_unless_its_ports_are_too_quiet_to_give_samples() {
    let router = |pps| play(in_sequence([agent(0, 100, 5, 0..2001), polls(0, pps, 0..6000)].concat()), 6000);
    assert_unknown(&router(100_000)[200..]);
    assert_steady(within(&router(200), 2100..5000), 0);
}

#[test]
fn counters_between_two_lumps_do_not_squeeze_the_second() {
    let given = play(in_sequence([agent(0, 100, 300, 0..6000), polls(0, 100_000, 70..6000)].concat()), 6000);
    assert_steady(within(&given, 100..5000), 1000);
}

#[test]
fn malformed_datagrams_vouch_for_nothing() {
    let given = play((0..300).map(|n| (10 * n, datagram(0, n as u32, &[plain_sample(0)]))).collect(), 3000);
    assert_unknown(&given);
}

#[test]
fn lost_datagrams_are_made_up_for_and_repeats_count_once() {
    let survivors: Vec<_> = agent(0, 100, 1, 0..2000).into_iter().step_by(2).collect();
    let given = play([survivors.clone(), survivors].concat(), 2000);
    assert_steady(within(&given, 100..1900), 1000);
}

#[test]
fn samples_that_the_router_dropped_count_as_far_as_the_pool_agrees() {
    for (pool_step, packets) in [(1000, 10_000), (100, 1000)] {
        let arrival = |n: u32| {
            let mut sample = plain_sample(100);
            sample[20..28].copy_from_slice(&words(&[(n * pool_step).wrapping_sub(50_000), 9 * n]));
            (n.into(), datagram(0, n, &[sample]))
        };
        assert_steady(within(&play((0..1000).map(arrival).collect(), 1000), 100..900), packets);
    }
}

/// One sample each millisecond at 1 in 100, from a port with `pps(ms)`. Its pool is read every `pool_ms`, and
/// its drops every `drops_ms`, if ever.
fn capped(pool_ms: u32, drops_ms: Option<u32>, pps: impl Fn(u32) -> u32) -> Vec<Arrival> {
    let (mut packets, mut pool, mut dropped, mut drops) = (u32::MAX - 50_000, 0, 0, 0);
    let arrival = |ms: u32| {
        packets = packets.wrapping_add(pps(ms) / 1000);
        dropped += pps(ms) / 100_000 - 1;
        pool = if ms.is_multiple_of(pool_ms) { packets } else { pool };
        drops = if drops_ms.is_some_and(|every| ms.is_multiple_of(every)) { dropped } else { drops };
        let mut sample = plain_sample(100);
        sample[8..28].copy_from_slice(&words(&[ms, 7, 100, pool, drops]));
        (ms.into(), datagram(0, ms, &[sample]))
    };
    (0..9000).map(arrival).collect()
}

fn tenfold_flood(ms: u32) -> u32 {
    if (2001..6000).contains(&ms) { 1_000_000 } else { 100_000 }
}

#[test]
fn samples_that_the_router_drops_show_in_the_pool_however_seldom_it_owns_up() {
    for (pool_ms, drops_ms, seen_ms) in [
        (1, None, 3600),
        (1000, None, 5100),
        (1000, Some(1), 5100),
        (1000, Some(1000), 5100),
        (1, Some(1000), 3600),
    ] {
        let given = play(capped(pool_ms, drops_ms, tenfold_flood), 9000);
        assert_steady(within(&given, 100..2000), 1000);
        assert_steady(within(&given, seen_ms..6000), 9000);
        assert_steady(within(&given, 7100..8900), 1000);
    }
}

#[test]
fn drops_that_are_declared_within_a_tick_count_at_once() {
    let given = play(capped(10, Some(10), tenfold_flood), 9000);
    assert_steady(within(&given, 2100..5900), 10_000);
}

#[test]
fn drops_that_a_lost_datagram_would_have_declared_count_once() {
    let given = play(capped(1, Some(1), tenfold_flood).into_iter().step_by(2).collect(), 9000);
    assert_steady(within(&given, 2100..5900), 10_000);
}

/// A line card with one port, which samples each millisecond a packet that passed these two ports.
fn port(port: u32, way: [u32; 2], span_ms: Range<u64>) -> Vec<Arrival> {
    let mut sample = plain_sample(100);
    sample[12..16].copy_from_slice(&words(&[port]));
    sample[28..36].copy_from_slice(&words(&way));
    span_ms.map(|ms| (ms, datagram(port, ms as u32, std::slice::from_ref(&sample)))).collect()
}

#[test]
fn a_packet_that_is_sampled_on_its_way_in_and_out_counts_once() {
    let given = play([port(7, [7, 8], 0..3000), port(8, [7, 8], 0..8000)].concat(), 8000);
    assert_steady(within(&given, 100..2900), 1000);
    assert_steady(within(&given, 6000..7900), 1000);

    let given = play([port(7, [7, 8], 0..3000), port(8, [9, 8], 0..3000)].concat(), 3000);
    assert_steady(within(&given, 100..2900), 2000);
}

#[test]
fn a_packet_that_leaves_by_the_port_that_it_came_in_by_hides_no_others() {
    let given = play([port(7, [7, 7], 0..3000), port(8, [7, 8], 0..3000)].concat(), 3000);
    assert_steady(within(&given, 100..2900), 2000);
}

#[test]
fn samples_of_an_applications_requests_are_not_packets() {
    let request = [flow_sample(100, &[tagged(2206, &[&[0; 64]])])];
    let requests = (0..3000).map(|ms| (ms, datagram(1, ms as u32, &request))).collect::<Vec<_>>();
    let given = play([agent(0, 100, 1, 0..1000), requests].concat(), 3000);
    assert_steady(within(&given, 100..900), 1000);
    assert_unknown(within(&given, 1100..2900));
}

#[test]
fn a_burst_that_shows_only_in_the_pool_is_not_stretched() {
    let given =
        play(capped(1, None, |ms| if (1980..2030).contains(&ms) { 50_000_000 } else { 100_000 }), 9000);
    assert_steady(within(&given, 100..8900), 1000);
}

#[test]
fn an_outage_on_the_way_is_unknown() {
    let mut arrivals = agent(0, 100, 5, 0..3000);
    arrivals.retain(|(ms, _)| !(1001..1500).contains(ms) && !(1501..1530).contains(ms));
    let given = play(arrivals, 3000);
    assert_unknown(within(&given, 1000..1500));
    assert_steady(within(&given, 1600..2900), 1000);
}

#[test]
fn a_lumpy_line_card_does_not_spike_beside_a_smooth_one() {
    let given = play([agent(0, 100, 1, 0..6000), agent(1, 100, 500, 0..6000)].concat(), 6000);
    assert_steady(within(&given, 1100..5000), 2000);
}

#[test]
fn a_quiet_line_card_does_not_delay_a_busy_one() {
    let given = play([agent(0, 1000, 1, 0..6000), agent(1, 10, 1000, 0..6000)].concat(), 6000);
    assert_steady(within(&given, 1100..5000), 10_100);
    assert!(within(&given, 100..5000).iter().all(|slot| slot.at_ms - slot.end_ms <= 1));
}

#[test]
fn a_dead_line_card_is_not_vouched_for_by_one_that_sends_no_samples() {
    let counters_only = polls(1, 0, 0..8000);
    let given = play([agent(0, 100, 5, 0..2001), counters_only, agent(0, 100, 5, 6000..8000)].concat(), 8000);
    assert_steady(within(&given, 100..2000), 1000);
    assert_unknown(within(&given, 2000..6000));
    assert_steady(within(&given, 6200..7900), 1000);
}

#[test]
fn a_long_pause_is_skipped() {
    let mut timeline = Timeline::new(at(0));
    timeline.deliver(at(0), 0, &[], 0);
    assert_eq!(timeline.next_slot(at(3_600_000)), None);
    let slot = timeline.next_slot(at(3_600_010)).unwrap();
    assert_eq!((slot.end, slot.counters), (at(3_600_010), None));
}

proptest! {
    /// `play` checks that every slot is given out once, in order, and not before its end.
    #[test]
    fn any_arrivals_keep_the_slots_coming(
        arrivals in prop::collection::vec(
            (0..4000u64, (0..3u32, 0..200u32).prop_flat_map(|(agent, sequence)| {
                let valid = datagram(agent, sequence, &[plain_sample(u32::MAX), counter_sample(agent == 0, 1, sequence), plain_sample(1)]);
                prop_oneof![Just(valid.clone()), damaged(valid)]
            })),
            0..60,
        )
    ) {
        let given = play(arrivals, 6000);
        prop_assert!(given.len() == 599 && given.iter().all(|slot| slot.at_ms - slot.end_ms <= 1300));
    }
}
