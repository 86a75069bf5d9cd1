//! When samples passed, and what a silence means.

use std::ops::Range;

use floodwatch_model::link::Abstention::{NoSamples, Slow, Sparse};

use crate::agent::{Agent, CALM_PPS, Flush, renumbered};
use crate::build::{Head, counter_sample, datagram, tagged};
use crate::trace::{Arrival, play};

/// As pmacct does.
fn lumpy(flush: Flush) -> Agent {
    Agent { flush, uptime_grain_ms: 1000, ..Agent::default() }
}

#[test]
fn lumps_of_any_size_read_as_the_steady_traffic_that_they_hold() {
    for period_ms in [1, 5, 35, 300, 700, 1000, 2000] {
        let trace = play(lumpy(Flush::EveryMs(period_ms)).run(503..20_000));
        trace.assert_steady(2100..18_000, CALM_PPS);
        let highest = trace.windows(2100..18_000, 50).fold(0.0, f64::max);
        assert!(highest < 2.2 * CALM_PPS, "{period_ms} ms: {highest}");
    }
}

#[test]
fn every_datagram_is_delivered_as_it_arrives() {
    for flush in [Flush::WhenFull, Flush::EveryMs(300)] {
        let arrivals = lumpy(flush).run(0..5000);
        let later = arrivals.iter().filter(|arrival| arrival.0 >= 1_000_000).count();
        assert_eq!(play(arrivals).given.iter().filter(|given| given.arrived_ms > 999.99).count(), later);
    }
}

#[test]
fn an_abrupt_flood_is_smeared_back_by_a_datagram_or_two() {
    for (seed, calm_pps) in (0..20).zip([400_000.0, 40_000.0, 10_000.0, 3000.0].into_iter().cycle()) {
        let agent = Agent { seed, calm_pps, flood: (10_000..11_000, 10e6), ..Agent::default() };
        let trace = play(agent.run(0..11_000));
        let early_samples = trace.victim_pps(7000..9998) * 3.0 / 1000.0;
        assert!(early_samples <= 21.0, "seed {seed}: {early_samples}");
        assert!(trace.victim_pps(10_000..10_020) > 7e6, "seed {seed}");
    }
}

#[test]
fn a_burst_inside_long_lumps_is_not_stretched() {
    for (times, onset_ms) in
        [4.0, 10.0, 30.0].into_iter().flat_map(|it| (3000..3300).step_by(13).map(move |ms| (it, ms)))
    {
        let flood = (onset_ms..onset_ms + 50, times * 2e6);
        let trace = play(Agent { calm_pps: 2e6, flood, ..lumpy(Flush::EverySamples(600)) }.run(0..5000));
        let is_raised = |ms: &u64| trace.pps(*ms..ms + 20) > 4e6;
        let raised: Vec<_> = (2000..4500).step_by(20).filter(is_raised).collect();
        assert!(raised.iter().all(|ms| ms - raised[0] <= 60), "{times} times from {onset_ms}: {raised:?}");
    }
}

#[test]
fn a_flood_inside_long_lumps_shows_evenly_from_its_third_lump_and_ends_with_it() {
    for onset_ms in (3000..3300).step_by(13) {
        let flood = (onset_ms..6000, 6e6);
        let trace = play(Agent { calm_pps: 2e6, flood, ..lumpy(Flush::EverySamples(600)) }.run(0..9000));
        let fine: Vec<_> = trace.windows(onset_ms + 3 * 75..5800, 10).map(|it| (it / 8e4) as u32).collect();
        assert!(fine.iter().all(|percent| (50..160).contains(percent)), "{onset_ms}: {fine:?}");
        trace.assert_steady(6600..8600, 2e6);
    }
}

/// Nothing arrives from 5 s on for `stall_ms`, and then the backlog does, at `speed` times the usual.
fn stalled(mut arrivals: Vec<Arrival>, stall_ms: u64, speed: u64) -> Vec<Arrival> {
    for (micros, _) in arrivals.iter_mut().filter(|arrival| arrival.0 >= 5_000_000) {
        *micros = (*micros).max(5_000_000 + stall_ms * 1000 + (*micros - 5_000_000) / speed);
    }
    arrivals
}

#[test]
fn the_backlog_of_a_stall_is_no_flood() {
    for (uptime_grain_ms, speed) in [(1, 1000), (1, 5), (1000, 1000), (1000, 5)] {
        for (flush, stall_ms) in [(1, 400), (5, 1100), (30, 600), (120, 900), (30, 2000), (30, 2900)] {
            let agent = Agent { flush: Flush::EveryMs(flush), uptime_grain_ms, ..Agent::default() };
            let trace = play(stalled(agent.run(0..15_000), stall_ms, speed));
            let raised = trace.windows(1000..14_000, 50).filter(|&pps| pps > 2.2 * CALM_PPS).count();
            assert!(
                raised <= 1,
                "clock {uptime_grain_ms}, speed {speed}, every {flush}, stall {stall_ms}: {raised}"
            );
        }
    }
}

#[test]
fn a_good_clock_puts_a_backlog_where_it_belongs() {
    let agent = Agent { flood: (5600..7000, 4e6), ..Agent::default() };
    let trace = play(stalled(agent.run(0..9000), 2000, 1000));
    trace.assert_steady(4000..5500, CALM_PPS);
    trace.assert_steady(5700..6900, 4.4e6);
    trace.assert_steady(7100..8900, CALM_PPS);
}

#[test]
fn a_good_clock_is_believed_while_its_backlog_grows_or_stands() {
    // Half speed for 2 s, then level for 2 s, and then at three times the speed.
    let lateness = |micros: u64| (micros.saturating_sub(5_000_000)).min(1_000_000);
    let mut arrivals = Agent { calm_pps: 20e6, ..Agent::default() }.run(0..11_000);
    for (micros, _) in &mut arrivals {
        *micros += lateness(*micros).saturating_sub(micros.saturating_sub(8_000_000) * 2 / 3);
    }
    play(arrivals).assert_steady(4000..10_900, 20e6);
    // Many datagrams have each uptime, so this stall falls between two of them.
    let mut arrivals = Agent { calm_pps: 20e6, ..Agent::default() }.run(0..8000);
    arrivals.iter_mut().for_each(|arrival| arrival.0 -= 10 * u64::from(arrival.0 >= 10));
    play(stalled(arrivals, 900, 2)).assert_steady(4000..7900, 20e6);
}

#[test]
fn a_stall_hides_no_more_of_a_flood_than_its_backlog() {
    let agent = Agent { flood: (5400..9000, 1.2e6), uptime_grain_ms: 1000, ..Agent::default() };
    let mut arrivals = agent.run(0..9000);
    arrivals.retain(|arrival| !(5_000_000..5_400_000).contains(&arrival.0));
    play(arrivals).assert_steady(5650..8900, 1.6e6);
}

#[test]
fn a_clock_that_runs_at_the_wrong_speed_is_not_believed() {
    for (times, per) in [(1, 10), (1, 1000), (9, 10), (10, 1), (0, 1)] {
        let mut arrivals = Agent::default().run(0..10_000);
        for (micros, bytes) in &mut arrivals {
            bytes[20..24].copy_from_slice(&((*micros / 1000 * times / per) as u32).to_be_bytes());
        }
        let trace = play(arrivals);
        trace.assert_steady(500..9500, CALM_PPS);
        assert!(trace.given.iter().all(|given| given.arrived_ms - given.span_ms.end < 30.0));
    }
}

#[test]
fn a_dead_router_is_unknown_within_the_lease_and_its_return_is_no_flood() {
    for agent in [Agent::default(), lumpy(Flush::EveryMs(300))] {
        let trace = play([agent.run(0..3001), agent.run(8000..12_000)].concat());
        trace.assert_status(700..3000, Ok(()));
        trace.assert_status(4000..8000, Err(NoSamples));
        assert_eq!(trace.pps(3100..8000), 0.0);
        trace.assert_status(8500..12_000, Ok(()));
        trace.assert_steady(8200..11_500, CALM_PPS);
    }
}

#[test]
fn a_router_that_restarts_is_heard_again_at_once() {
    let trace = play([Agent::default().run(0..5000), Agent::default().run(5100..9000)].concat());
    trace.assert_status(100..9000, Ok(()));
    trace.assert_steady(5200..8900, CALM_PPS);
}

#[test]
fn a_quiet_router_reads_steadily() {
    for seed in 0..5 {
        let router = |calm_pps| play(Agent { seed, calm_pps, ..Agent::default() }.run(0..100_000));
        for calm_pps in [25_000.0, 40_000.0] {
            let trace = router(calm_pps);
            trace.assert_status(5000..99_000, Ok(()));
            trace.assert_status(101_000..103_500, Err(NoSamples));
        }
        // These cannot fill a datagram within a lease, and their silence is not calm.
        for calm_pps in [4000.0, 7000.0] {
            router(calm_pps).assert_status(10_000..99_000, Err(Slow));
        }
        for calm_pps in [10_000.0, 14_000.0, 17_000.0, 20_000.0] {
            let swaps = router(calm_pps).swaps(10_000..99_000);
            assert!(swaps <= 5, "seed {seed}, {calm_pps} packets a second: {swaps}");
        }
        router(300.0).assert_status(30_000..95_000, Err(Sparse));
        for calm_pps in [700.0, 1000.0, 2000.0] {
            let swaps = router(calm_pps).swaps(5000..99_000);
            assert!(swaps <= 5, "seed {seed}, {calm_pps} packets a second: {swaps}");
        }
    }
}

#[test]
fn one_lump_a_second_cannot_hold_a_lease_and_says_so_steadily() {
    play(lumpy(Flush::EveryMs(1000)).run(0..60_000)).assert_status(5100..59_000, Err(Slow));
    play(lumpy(Flush::EveryMs(700)).run(0..60_000)).assert_status(1500..59_000, Ok(()));
}

#[test]
fn lumps_that_form_behind_a_good_clock_are_placed_by_it_and_are_as_slow() {
    let mut arrivals = Agent { flood: (20_400..25_400, 1.2e6), ..Agent::default() }.run(0..40_000);
    arrivals.iter_mut().for_each(|arrival| {
        arrival.0 = (arrival.0 + 1).next_multiple_of(1_000_000) + arrival.0 % 1_000_000 / 50
    });
    let trace = play(arrivals);
    trace.assert_status(5100..39_000, Err(Slow));
    trace.assert_steady(6000..20_300, CALM_PPS);
    trace.assert_steady(20_500..25_300, 1.6e6);
}

#[test]
fn heavy_loss_or_a_stall_or_two_is_not_held_against_a_router() {
    let mut lossy = Agent::default().run(0..15_000);
    let mut place = 0;
    lossy.retain(|arrival| (place += 1, !(5_000_000..10_000_000).contains(&arrival.0) || place % 55 == 0).1);
    play(lossy).assert_status(10_100..15_000, Ok(()));
    let mut stalls = stalled(Agent::default().run(0..15_000), 1000, 1000);
    stalls
        .iter_mut()
        .filter(|arrival| arrival.0 > 6_100_000)
        .for_each(|arrival| arrival.0 = arrival.0.max(7_100_000));
    play(stalls).assert_status(7200..15_000, Ok(()));
}

#[test]
fn sampling_that_stays_sparse_after_a_flood_is_weighed_right_or_named() {
    let adaptive = |rate| play(Agent { flood: (5000..8000, 40e6), rate, ..Agent::default() }.run(0..60_000));
    let trace = adaptive(|ms| if ms < 6000 { 1000 } else { 32_000 });
    trace.assert_steady(6100..7900, 40.4e6);
    assert!((0.8..1.2).contains(&(trace.pps(9000..59_000) / CALM_PPS)));
    // Twelve samples a second cannot hold a lease.
    trace.assert_status(13_000..59_000, Err(Slow));
    adaptive(|ms| if ms < 6000 { 1000 } else { 16_000 }).assert_status(12_000..59_000, Ok(()));
    adaptive(|ms| if ms < 6000 { 1000 } else { 2_000_000 }).assert_status(30_000..55_000, Err(Sparse));
}

#[test]
fn a_flooded_line_card_does_not_wait_for_the_others() {
    let card = |card: u32| {
        let flood = if card == 3 { (5000..6000, 5e6) } else { (0..0, 0.0) };
        Agent { seed: card.into(), sub_agent: card, calm_pps: CALM_PPS / 8.0, flood, ..Agent::default() }
            .run(0..6000)
    };
    let mut trace = play((0..8).flat_map(card).collect());
    trace.assert_steady(1000..4700, CALM_PPS);
    trace.assert_status(1000..6000, Ok(()));
    trace.given.retain(|given| given.arrived_ms <= 5050.0);
    assert!(trace.victim_pps(5000..5050) > 4e6);
}

#[test]
fn a_lumpy_line_card_does_not_spike_beside_a_smooth_one() {
    let second = Agent { seed: 2, sub_agent: 1, ..lumpy(Flush::EveryMs(500)) };
    play([Agent::default().run(0..6000), second.run(0..6000)].concat())
        .assert_steady(1100..5000, 2.0 * CALM_PPS);
}

#[test]
fn a_dead_line_card_is_not_vouched_for_by_a_quiet_one() {
    let idle = Agent { sub_agent: 1, calm_pps: 0.0, poll_ms: Some(500), ..Agent::default() };
    let quiet = Agent { sub_agent: 1, calm_pps: 10_000.0, ..Agent::default() };
    for other in [idle, quiet] {
        let trace = play([Agent::default().run(0..3000), other.run(0..20_000)].concat());
        trace.assert_status(100..3000, Ok(()));
        trace.assert_status(4000..20_000, Err(NoSamples));
    }
}

/// The counters of an idle port and of one with this many packets a second, twice a second.
fn polls(pps: u32, from_ms: u32) -> Vec<Arrival> {
    let count = |ms: u32| (ms / 500 * pps / 2).wrapping_sub(1000);
    let poll =
        |ms| datagram(0, ms / 17, ms, &[counter_sample(false, 1, 0), counter_sample(true, 2, count(ms))]);
    (from_ms..9000).step_by(500).map(|ms| (u64::from(ms) * 1000, poll(ms))).collect()
}

#[test]
fn only_counters_that_stand_still_vouch_for_an_idle_link() {
    let trace = play(polls(4, 0));
    trace.assert_status(1100..9000, Ok(()));
    assert!(trace.given.len() > 10 && trace.pps(0..9000) == 0.0);
    play(polls(100_000, 0)).assert_status(0..9000, Err(NoSamples));
    let request = Head::PLAIN.sample(&[&tagged(2206, &[&[0; 64]])]);
    for samples in
        [vec![], vec![counter_sample(false, 1, u32::MAX)], vec![tagged(1, &[&[0; 8]])], vec![request]]
    {
        let arrivals = (0..60).map(|n| (u64::from(n) * 100_000, datagram(0, n, 100 * n, &samples)));
        play(arrivals.collect()).assert_status(0..6000, Err(NoSamples));
    }
}

#[test]
fn a_router_that_stops_sampling_is_unknown_unless_its_ports_are_too_quiet_to_give_samples() {
    let router = |pps| play([Agent::default().run(0..2001), polls(pps, 2010)].concat());
    router(400_000).assert_status(3000..9000, Err(NoSamples));
    router(2000).assert_status(100..9000, Ok(()));
}

#[test]
fn counters_between_two_lumps_do_not_squeeze_the_second() {
    play(Agent { poll_ms: Some(470), ..lumpy(Flush::EveryMs(300)) }.run(0..9000))
        .assert_steady(700..8000, CALM_PPS);
}

#[test]
fn a_flood_that_follows_a_cut_is_not_dated_back_into_it() {
    for (seed, cut_ms) in (0..24).zip([500, 1000, 1500, 2000, 2900, 4000].into_iter().cycle()) {
        let flush = if seed < 12 { Flush::WhenFull } else { Flush::EveryMs(35) };
        let mut arrivals = Agent { seed, flush, flood: (8060..9000, 2e6), ..Agent::default() }.run(0..9000);
        arrivals.retain(|arrival| !(8000 - cut_ms..8000).contains(&(arrival.0 / 1000)));
        let trace = play(arrivals);
        let first = trace.given.iter().find(|given| given.to_victim > 0.0).unwrap();
        assert!(first.span_ms.end > 7950.0, "seed {seed}, {cut_ms} ms: {:?}", first.span_ms);
    }
}

/// Of what is sent in `cut_ms`, only the first datagram after each of `through_ms` arrives.
pub fn drowned(mut arrivals: Vec<Arrival>, cut_ms: Range<u64>, through_ms: &[u64]) -> Vec<Arrival> {
    let mut through = through_ms.iter().peekable();
    arrivals.retain(|(micros, _)| {
        !cut_ms.contains(&(micros / 1000)) || through.next_if(|&ms| micros / 1000 >= *ms).is_some()
    });
    arrivals
}

#[test]
fn pauses_in_which_datagrams_were_lost_make_no_router_sparse_or_slow() {
    for every_ms in [900, 2000, 3500, 6000] {
        let through: Vec<_> = (1..5).map(|turn| 5000 + turn * every_ms).collect();
        let trace = play(drowned(Agent::default().run(0..50_000), 5000..49_000, &through));
        trace.assert_in_quorum(0..50_000);
        trace.assert_status(through[3] + 1300..49_000, Err(NoSamples));
        trace.assert_status(49_200..50_000, Ok(()));
    }
}

#[test]
fn a_sparse_or_slow_router_is_back_in_the_quorum_once_it_loses_datagrams() {
    for (calm_pps, why) in [(300.0, Sparse), (5000.0, Slow)] {
        let agent = Agent { calm_pps, flood: (40_000..50_000, 1e6), ..Agent::default() };
        let trace = play(drowned(agent.run(0..50_000), 40_000..50_000, &[42_000]));
        trace.assert_status(35_000..40_000, Err(why));
        trace.assert_in_quorum(42_100..47_000);
    }
}

#[test]
fn a_router_whose_numbers_always_skip_can_still_be_sparse() {
    let arrivals = Agent { calm_pps: 300.0, ..Agent::default() }.run(0..100_000);
    play(renumbered(arrivals, |_, place| 3 * place)).assert_status(30_000..95_000, Err(Sparse));
}

#[test]
fn a_router_that_is_prompt_again_has_shed_its_habit() {
    let agent = Agent { calm_pps: 300.0, flood: (40_000..45_000, CALM_PPS), ..Agent::default() };
    let trace = play(agent.run(0..45_000));
    trace.assert_status(43_500..45_000, Ok(()));
    trace.assert_status(46_300..49_000, Err(NoSamples));
}

/// Each datagram arrives later by what `delay_ms` gives for the time at which it was sent.
pub fn delayed(mut arrivals: Vec<Arrival>, delay_ms: impl Fn(u64) -> u64) -> Vec<Arrival> {
    arrivals.iter_mut().for_each(|(micros, _)| *micros += 1000 * delay_ms(*micros / 1000));
    arrivals
}

#[test]
fn delayed_samples_support_no_clear_for_as_long_as_the_delay_stands() {
    for (uptime_grain_ms, delay_ms) in [(1, 1100), (1, 2500), (1, 5000), (1, 40_000), (1000, 1500)] {
        // The queue builds up at once, or over ten times its length.
        for ramp in [0, 10] {
            println!("{uptime_grain_ms} {delay_ms} {ramp}");
            let full_ms = 60_000 + ramp * delay_ms;
            let agent = Agent { calm_pps: 100_000.0, uptime_grain_ms, ..Agent::default() };
            let delay =
                |ms: u64| (ms.saturating_sub(60_000) * delay_ms / (ramp * delay_ms).max(1)).min(delay_ms);
            let trace = play(delayed(agent.run(0..full_ms + 300_000), delay));
            trace.assert_status(1000..60_000, Ok(()));
            trace.assert_status(full_ms + delay_ms + 1100..full_ms + 300_000, Err(NoSamples));
            // Its floods still count.
            assert!(trace.pps(full_ms + 60_000..full_ms + 70_000) > 80_000.0);
        }
    }
}

#[test]
fn a_delay_that_is_over_or_a_reboot_behind_one_is_followed() {
    let delay =
        |ms: u64| if ms < 10_000 { 0 } else { 5000_u64.saturating_sub(ms.saturating_sub(30_000) / 2) };
    play(delayed(Agent::default().run(0..50_000), delay)).assert_status(40_100..50_000, Ok(()));
    let before = delayed(Agent::default().run(0..20_000), delay);
    play([before, Agent::default().run(26_000..30_000)].concat()).assert_status(26_200..30_000, Ok(()));
}

#[test]
fn a_clock_that_drifts_is_not_taken_for_a_queue() {
    for (uptime_grain_ms, calm_pps) in [(1, 100_000.0), (1000, 100_000.0), (1000, 30_000.0)] {
        for slow_ppm in [50, 2000, 6000, 9000, 15_000, 30_000, 100_000] {
            let arrivals = Agent { calm_pps, uptime_grain_ms, ..Agent::default() }.run(0..600_000);
            println!("{uptime_grain_ms} {calm_pps} {slow_ppm}");
            // A stall of 3 s comes in between.
            let delay = |ms: u64| {
                ms * slow_ppm / 1_000_000 + 303_000_u64.saturating_sub(ms) * u64::from(ms > 300_000)
            };
            let trace = play(delayed(arrivals, delay));
            trace.assert_status(5000..299_000, Ok(()));
            trace.assert_status(345_000..600_000, Ok(()));
        }
    }
}

#[test]
fn datagrams_that_are_overtaken_by_seconds_count_once() {
    for (calm_pps, delay_ms) in [(CALM_PPS, 700), (CALM_PPS, 2000), (CALM_PPS, 7000), (20e6, 2000)] {
        // A delay that is there from the first datagram on is not known until it ends.
        for (uptime_grain_ms, from_ms) in [(1, 5000), (1, 0), (1000, 5000), (1000, 0)] {
            println!("{calm_pps} packets a second, {delay_ms} ms from {from_ms} on, by {uptime_grain_ms} ms");
            let delay = |ms| if (from_ms..15_000).contains(&ms) { delay_ms } else { 0 };
            let trace =
                play(delayed(Agent { calm_pps, uptime_grain_ms, ..Agent::default() }.run(0..24_000), delay));
            trace.assert_steady(15_400..23_900, calm_pps);
            trace.assert_status(15_100..24_000, Ok(()));
            let highest = trace.windows(8000..23_000, 500).fold(0.0, f64::max);
            assert!(highest < 1.5 * calm_pps, "{highest}");
        }
    }
}

#[test]
fn a_flood_in_the_overtaken_datagrams_counts_in_its_own_time() {
    let agent = Agent { flood: (12_000..14_000, 4e6), ..Agent::default() };
    let trace = play(delayed(agent.run(0..20_000), |ms| if (5000..15_000).contains(&ms) { 4000 } else { 0 }));
    trace.assert_steady(12_100..13_900, 4.4e6);
    assert_eq!(trace.victim_pps(14_100..20_000), 0.0);
}

#[test]
fn only_a_silence_whose_datagrams_were_lost_rules_out_a_backlog() {
    let ends_with_no_backlog = |mut arrivals: Vec<Arrival>| {
        arrivals.truncate(arrivals.partition_point(|arrival| arrival.0 < 5_000_000) + 1);
        play(arrivals).router.has_no_backlog()
    };
    // Its uptime stands still, so it shows no stall.
    let sent = || Agent { uptime_grain_ms: 100_000, ..Agent::default() }.run(0..12_000);
    for silence_ms in [1500, 5000] {
        assert!(ends_with_no_backlog(drowned(sent(), 5000..5000 + silence_ms, &[])));
        assert!(!ends_with_no_backlog(stalled(sent(), silence_ms, 5)));
        assert!(!ends_with_no_backlog(stalled(drowned(sent(), 5000..5100, &[]), silence_ms, 5)));
    }
}
