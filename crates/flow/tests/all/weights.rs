//! How many packets the samples stand for, whatever the router's habits.

use floodwatch_model::link::Abstention::{NoRate, Unreadable};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::agent::{Agent, CALM_PPS, Flush, Telling, renumbered};
use crate::build::{Head, datagram, ethernet, lag_sample, raw_header, two_way_sample};
use crate::restarts::restarted;
use crate::trace::{Arrival, Trace, play};

const FLOODED_PPS: f64 = 100.0 * CALM_PPS;

/// A hundredfold flood from 5 s to 12 s, on a router that sends at most 1,000 samples a second.
fn limited() -> Agent {
    Agent { flood: (5000..12_000, FLOODED_PPS - CALM_PPS), limit: 1000.0, ..Agent::default() }
}

#[track_caller]
fn assert_flood(trace: &Trace, seen_ms: u64, over_ms: u64) {
    trace.assert_steady(500..4900, CALM_PPS);
    trace.assert_steady(seen_ms..11_900, FLOODED_PPS);
    trace.assert_steady(over_ms..15_900, CALM_PPS);
}

#[test]
fn declared_drops_are_believed_at_once_whatever_the_pool_is() {
    for (has_false_pool, pool_ms) in [(true, None), (false, Some(1)), (false, Some(1000)), (false, None)] {
        let trace = play(Agent { has_false_pool, pool_ms, ..limited() }.run(0..16_000));
        assert_flood(&trace, 5030, 12_050);
        assert!(trace.router.counters().dropped > 250_000);
    }
}

#[test]
fn one_count_of_drops_that_all_ports_repeat_is_counted_once() {
    for shares_drops in [true, false] {
        let agent = Agent { shares_drops, has_false_pool: true, ports: 8, ..limited() };
        assert_flood(&play(agent.run(0..16_000)), 5030, 12_300);
        // Here the calm traffic alone is over the limit, evenly on all ports.
        play(Agent { calm_pps: 4e6, ..agent }.run(0..4000)).assert_steady(500..3900, 4e6);
    }
}

#[test]
fn drops_show_in_the_pool_or_a_slow_count_however_seldom_the_router_owns_up() {
    for (pool_ms, drops_ms, seen_ms, over_ms) in [
        (Some(1), None, 5030, 12_050),
        (Some(1), Some(1000), 5030, 12_050),
        (Some(1000), None, 8100, 12_300),
        (Some(1000), Some(1000), 8100, 12_300),
        (None, Some(1000), 8100, 12_300),
    ] {
        println!("{pool_ms:?} {drops_ms:?}");
        assert_flood(&play(Agent { pool_ms, drops_ms, ..limited() }.run(0..16_000)), seen_ms, over_ms);
    }
    let slow =
        Agent { rate: |_| 10_000, limit: 100.0, flood: (5000..9000, 9.6e6), drops_ms: None, ..limited() };
    play(slow.run(0..9000)).assert_steady(5200..8900, 10e6);
}

#[test]
fn a_burst_that_shows_only_in_the_pool_is_not_stretched() {
    for onset_ms in (3000..3100).step_by(10) {
        let trace =
            play(Agent { flood: (onset_ms..onset_ms + 50, 50e6), drops_ms: None, ..limited() }.run(0..6000));
        trace.assert_steady(3200..5900, CALM_PPS);
    }
}

#[test]
fn a_router_that_caps_its_samples_with_no_sign_abstains_while_a_flood_crowds_out_the_rest() {
    let broad = Agent { blocks: |_| 60, flood: (20_000..200_000, FLOODED_PPS / 4.0), ..Agent::default() };
    for limit in [500.0, 1000.0] {
        let trace =
            play(Agent { limit, drops_ms: None, has_false_pool: true, ..broad.clone() }.run(0..205_000));
        trace.assert_status(100..20_000, Ok(()));
        trace.assert_status(20_700..200_000, Err(NoRate));
        trace.assert_status(200_800..205_000, Ok(()));
    }
    // Neither a flood that is weighed right nor a link with few destinations is held against a router.
    for (limit, times) in [(1e9, 0.5), (1e9, 3.0), (1e9, 20.0), (500.0, 20.0)] {
        let flood = (20_000..30_000, times * CALM_PPS);
        play(Agent { limit, flood, ..broad.clone() }.run(0..40_000)).assert_status(100..40_000, Ok(()));
    }
    let narrow = Agent { blocks: |ms| 1 + ms as usize / 5000 % 4, ..Agent::default() };
    play(narrow.run(0..40_000)).assert_status(100..40_000, Ok(()));
}

#[test]
fn a_port_whose_counter_outruns_its_samples_abstains() {
    let agent = Agent { drops_ms: None, has_false_pool: true, poll_ms: Some(1000), ..limited() };
    let trace = play(agent.run(0..16_000));
    trace.assert_status(100..5000, Ok(()));
    trace.assert_status(6010..12_000, Err(NoRate));
    trace.assert_status(13_010..16_000, Ok(()));
    play(Agent { drops_ms: Some(1), ..agent }.run(0..16_000)).assert_status(100..16_000, Ok(()));
}

#[test]
fn lost_datagrams_are_made_up_for_and_copies_count_once() {
    for (loss, ports) in [(0.1, 1), (0.5, 1), (0.9, 1), (0.5, 24)] {
        let mut rng = SmallRng::seed_from_u64(7);
        let mut arrivals = Agent { ports, limit: 10_000.0, ..limited() }.run(0..16_000);
        arrivals.retain(|_| !rng.random_bool(loss));
        let copies = arrivals.len() as u64;
        let trace = play([arrivals.clone(), arrivals].concat());
        trace.assert_steady(5100..11_900, FLOODED_PPS);
        let calm = trace.pps(500..4500) / CALM_PPS;
        assert!((0.8..1.15).contains(&calm), "{loss} lost, {ports} ports: {calm}");
        assert!(trace.router.counters().refused().any(|it| it == ("duplicate", copies)));
    }
}

#[test]
fn an_outage_on_the_way_is_no_spike() {
    for (ports, outage_ms) in [(1, 500), (48, 500), (48, 1100), (1, 2500)] {
        let mut arrivals = Agent { ports, ..Agent::default() }.run(0..9000);
        arrivals.retain(|arrival| !(4000..4000 + outage_ms).contains(&(arrival.0 / 1000)));
        let highest = play(arrivals).windows(3000..8900, 100).fold(0.0, f64::max);
        assert!(highest < 1.7 * CALM_PPS, "{ports} ports, {outage_ms} ms: {highest}");
    }
}

#[test]
fn datagram_numbers_that_skip_or_jump_are_not_loss() {
    let numberings: [fn(u64, u32) -> u32; 5] = [
        |_, place| 3 * place,
        |ms, place| if ms < 3000 { place } else { 3 * place },
        |ms, place| if ms < 3000 { place } else { place + 5000 },
        |_, place| place.wrapping_sub(200),
        |_, _| 0,
    ];
    for (number, ports) in numberings.into_iter().flat_map(|number| [(number, 1), (number, 24)]) {
        let trace = play(renumbered(Agent { ports, ..Agent::default() }.run(0..8000), number));
        trace.assert_steady(500..7900, CALM_PPS);
        trace.assert_status(100..8000, Ok(()));
        assert_eq!(trace.router.counters().lost, 0);
    }
}

#[test]
fn sample_numbers_that_skip_are_not_loss_unless_datagrams_are_missing_too() {
    let tell = |_, head: Head| vec![Head { sequence: 3 * head.sequence, ..head }];
    let arrivals = Agent { tell, ..Agent::default() }.run(0..8000);
    play(arrivals.clone()).assert_steady(500..7900, CALM_PPS);
    // And not even then, if the pool says otherwise.
    play(renumbered(arrivals, |_, place| 3 * place)).assert_steady(500..7900, CALM_PPS);
}

#[test]
fn datagrams_out_of_order_count_once_and_read_steadily() {
    for group in [2, 3, 8] {
        let mut rng = SmallRng::seed_from_u64(7);
        let mut arrivals = Agent { flood: (10_000..12_000, 1.2e6), ..Agent::default() }.run(0..12_000);
        for group in arrivals.chunks_mut(group) {
            let last = group[group.len() - 1].0;
            group.shuffle(&mut rng);
            group.iter_mut().for_each(|arrival| arrival.0 = last);
        }
        let trace = play(arrivals);
        trace.assert_steady(1000..9700, CALM_PPS);
        trace.assert_steady(10_200..11_900, 1.6e6);
        trace.assert_status(500..12_000, Ok(()));
    }
}

#[test]
fn two_processes_under_one_agent_both_count() {
    for (from_ms, flood_port) in [(0, 7), (1000, 5), (4000, 7), (4000, 5)] {
        let second =
            Agent { seed: 2, calm_pps: 1e5, flood: (6000..9000, 1.2e6), flood_port, ..Agent::default() };
        let trace = play([Agent::default().run(0..9000), second.run(from_ms..9000)].concat());
        trace.assert_steady(4300..5900, 5e5);
        trace.assert_steady(6100..8900, 1.7e6);
    }
}

#[test]
fn a_rate_that_the_pool_refutes_gives_way_to_it() {
    let tellings: [Telling; 4] = [
        |_, head| vec![Head { rate: if head.sampler == 6 { 0 } else { head.rate }, ..head }],
        |_, head| vec![Head { rate: if head.sampler == 6 { 16_000_000 } else { head.rate }, ..head }],
        |ms, head| vec![Head { rate: if ms > 2000 { 4_000_000 } else { head.rate }, ..head }],
        |_, head| vec![Head { rate: if head.sequence % 500 == 0 { u32::MAX } else { head.rate }, ..head }],
    ];
    for (tell, pool_ms) in tellings.into_iter().flat_map(|tell| [(tell, 1), (tell, 200)]) {
        let agent = Agent {
            tell,
            pool_ms: Some(pool_ms),
            flood: (5000..9000, 1.2e6),
            flood_port: 6,
            ..Agent::default()
        };
        let trace = play(agent.run(0..9000));
        trace.assert_steady(500..4900, CALM_PPS);
        trace.assert_steady(5500..8900, 1.6e6);
    }
}

#[test]
fn a_rate_that_nothing_bears_out_abstains() {
    let tellings: [Telling; 2] = [
        |_, head| vec![Head { rate: if head.sampler == 6 { 0 } else { head.rate }, ..head }],
        |_, head| vec![Head { rate: if head.sampler == 6 { 16_000_000 } else { head.rate }, ..head }],
    ];
    for tell in tellings {
        let agent =
            Agent { tell, pool_ms: None, flood: (5000..7000, 1.2e6), flood_port: 6, ..Agent::default() };
        let trace = play(agent.run(0..10_000));
        trace.assert_steady(500..9900, CALM_PPS);
        trace.assert_status(5100..7000, Err(NoRate));
        trace.assert_status(8500..10_000, Ok(()));
    }
}

#[test]
fn a_sparse_rate_that_the_pool_bears_out_is_believed() {
    play(Agent { calm_pps: 4e8, rate: |_| 1_000_000, ..Agent::default() }.run(0..5000))
        .assert_steady(500..4900, 4e8);
}

#[test]
fn threads_that_share_a_pool_are_not_taken_to_drop() {
    // Each of the threads, on its own sub-agent, gives the pool of all of them.
    let tellings: [(u32, Telling); 2] = [
        (2, |ms, head| vec![Head { pool: ms as u32 * 800, ..head }]),
        (11, |ms, head| vec![Head { pool: ms as u32 * 4400, ..head }]),
    ];
    for (threads, tell) in tellings {
        let thread =
            |id: u32| Agent { seed: id.into(), sub_agent: id, tell, ..Agent::default() }.run(0..6000);
        play((0..threads).flat_map(thread).collect()).assert_steady(200..5900, f64::from(threads) * CALM_PPS);
    }
}

#[test]
fn a_packet_that_is_sampled_on_its_way_in_and_out_counts_once() {
    const LAG: u32 = 1_000_001;
    let tellings: [Telling; 4] = [
        |_, head| vec![head, Head { sampler: head.output, ..head }],
        |_, head| vec![Head { input: LAG, ..head }, Head { sampler: head.output, input: LAG, ..head }],
        // Members of a LAG take the samples on the way out too.
        |_, head| {
            let (input, output) = (LAG + head.sampler % 2, LAG + 10 + head.sequence % 3);
            vec![Head { input, output, ..head }, Head { sampler: 20 + output % 3, input, output, ..head }]
        },
        // The way in stops being sampled.
        |ms, head| [head, Head { sampler: head.output, ..head }][usize::from(ms > 1000)..].to_vec(),
    ];
    for tell in tellings {
        let trace = play(Agent { tell, ports: 4, pool_ms: None, ..Agent::default() }.run(0..6000));
        trace.assert_steady(2500..5900, CALM_PPS);
        assert!(trace.router.counters().seen_twice > 300);
    }
}

#[test]
fn samples_that_only_look_like_repeats_all_count() {
    let tellings: [Telling; 3] = [
        |_, head| vec![Head { sampler: head.output, ..head }],
        |_, head| vec![Head { sampler: 0, ..head }],
        |_, head| {
            vec![Head { sampler: 5 + head.sequence % 2, input: 5, output: 5 + head.sequence % 2, ..head }]
        },
    ];
    for tell in tellings {
        play(Agent { tell, ports: 4, pool_ms: None, ..Agent::default() }.run(0..6000))
            .assert_steady(200..5900, CALM_PPS);
    }
}

#[test]
fn a_router_whose_headers_are_mostly_unreadable_abstains_and_still_counts_them() {
    let router = |ether_type: [u8; 2]| {
        let sample = Head::PLAIN.sample(&[&raw_header(1, 200, &ethernet(&[&ether_type, &[0x77; 100]]))]);
        play(
            (0..3000)
                .map(|ms| (u64::from(ms) * 1000, datagram(0, ms, ms, std::slice::from_ref(&sample))))
                .collect(),
        )
    };
    let (macsec, arp) = (router([0x88, 0xe5]), router([0x08, 0x06]));
    macsec.assert_status(200..3000, Err(Unreadable));
    macsec.assert_steady(200..2900, 10_000.0);
    assert_eq!(macsec.router.counters().unreadable, 3000);
    arp.assert_status(200..3000, Ok(()));
}

#[test]
fn a_hidden_cap_shows_on_a_link_with_few_destinations() {
    let capped = Agent { limit: 500.0, drops_ms: None, has_false_pool: true, ..Agent::default() };
    for (seed, flush) in (1..).zip([Flush::WhenFull, Flush::EveryMs(10), Flush::EveryMs(20)]) {
        let flood = (20_000..100_000, 25.0 * CALM_PPS);
        let trace = play(Agent { seed, flush, flood: flood.clone(), ..capped.clone() }.run(0..105_000));
        trace.assert_status(1000..20_000, Ok(()));
        trace.assert_status(20_500..100_000, Err(NoRate));
        trace.assert_status(102_000..105_000, Ok(()));
        // A router that owns up to its drops knows its traffic.
        let honest = Agent { seed, flush, flood, drops_ms: Some(1), ..capped.clone() };
        play(honest.run(0..40_000)).assert_status(1000..40_000, Ok(()));
    }
}

#[test]
fn two_ports_whose_pools_run_level_do_not_hide_each_others_drops() {
    // Each port's traffic doubles, and its samples do not.
    let tell: Telling = |ms, head| vec![Head { pool: 400 * (ms + ms.saturating_sub(5000)) as u32, ..head }];
    let port = |id: u32| Agent { seed: id.into(), sub_agent: id, tell, ..Agent::default() }.run(0..9000);
    let trace = play((0..2).flat_map(port).collect());
    trace.assert_steady(200..4900, 2.0 * CALM_PPS);
    trace.assert_steady(5600..8900, 4.0 * CALM_PPS);
}

#[test]
fn a_packet_between_exactly_two_lags_counts_once_if_their_members_name_them() {
    let tell = |_, head: Head| {
        let head = Head { input: 1_000_001, output: 1_000_002, ..head };
        vec![head, Head { sampler: 20, ..head }]
    };
    // The second port samples on the way out, or is one more member on the way in.
    for (lag, pps) in [(1_000_002, CALM_PPS), (1_000_001, 2.0 * CALM_PPS)] {
        let mut arrivals = Agent { tell, pool_ms: None, ..Agent::default() }.run(0..6000);
        arrivals.push((0, datagram(1, 1, 0, &[lag_sample(5, 1_000_001), lag_sample(20, lag)])));
        play(arrivals).assert_steady(500..5900, pps);
    }
}

#[test]
fn a_packet_on_a_hairpin_counts_once_at_a_port_that_samples_both_ways() {
    // A tenth of the port's packets only come in, and a tenth only leave.
    let both: Telling = |_, head| match head.sequence % 10 {
        0 => vec![head],
        1 => vec![Head { input: 7, output: head.input, ..head }],
        _ => vec![Head { output: head.input, ..head }; 2],
    };
    let only_in: Telling =
        |_, head| vec![Head { output: if head.sequence % 10 == 0 { 7 } else { head.input }, ..head }];
    for tell in [both, only_in] {
        play(Agent { tell, pool_ms: None, ..Agent::default() }.run(0..6000))
            .assert_steady(500..5900, CALM_PPS);
    }
}

/// Each 20 s, these ports give their counters. They grow by so many packets a millisecond, in and out.
fn polled(tell: Telling, ports: &[(u32, [u32; 2])]) -> Vec<Arrival> {
    let counts =
        |ms| ports.iter().map(|&(port, each)| two_way_sample(port, each.map(|it| it * ms))).collect();
    with_polls(Agent { tell, pool_ms: None, ..Agent::default() }.run(0..70_000), counts)
}

pub fn with_polls(mut arrivals: Vec<Arrival>, counts: impl Fn(u32) -> Vec<Vec<u8>>) -> Vec<Arrival> {
    for ms in (1000..70_000).step_by(20_000) {
        arrivals.push((u64::from(ms) * 1000, datagram(0, 0, ms, &counts(ms))));
    }
    arrivals.sort_by_key(|arrival| arrival.0);
    renumbered(arrivals, |_, place| place)
}

#[test]
fn a_packet_between_exactly_two_lags_counts_once_by_their_members_counters() {
    let one_way: Telling = |_, head| {
        let head = Head { input: 1_000_001, output: 1_000_002, ..head };
        vec![head, Head { sampler: 20, ..head }]
    };
    // A third of the packets go back.
    let both_ways: Telling = |_, head| {
        let [input, output] =
            if head.sequence % 3 == 1 { [1_000_002, 1_000_001] } else { [1_000_001, 1_000_002] };
        vec![Head { input, output, ..head }, Head { sampler: 20, input, output, ..head }]
    };
    for (tell, first, second, times) in [
        (one_way, [400, 0], [0, 400], 1.0),
        (both_ways, [267, 133], [133, 267], 1.0),
        // Both are members of one LAG, and the counters of one may not tell on which way it samples.
        (one_way, [400, 0], [400, 0], 2.0),
        (one_way, [0, 400], [0, 400], 2.0),
        (one_way, [400, 400], [0, 400], 2.0),
        (both_ways, [267, 133], [267, 133], 2.0),
    ] {
        println!("{first:?} and {second:?}");
        let arrivals = polled(tell, &[(5, first), (20, second)]);
        play(arrivals.clone()).assert_steady(22_000..69_000, times * CALM_PPS);
        restarted(arrivals).assert_steady(40_200..69_000, times * CALM_PPS);
    }
}

#[test]
fn a_packet_counts_once_at_a_port_that_carries_only_a_hairpin_by_its_counters() {
    let twice: Telling = |_, head| vec![Head { output: head.input, ..head }; 2];
    play(polled(twice, &[(5, [400, 400])])).assert_steady(22_000..69_000, CALM_PPS);
    restarted(polled(twice, &[(5, [400, 400])])).assert_steady(40_200..69_000, CALM_PPS);
    // It samples only one way, its packets do not turn round, or its counters stand still.
    for counts in [[800, 800], [550, 250], [0, 0]] {
        play(polled(twice, &[(5, counts)])).assert_steady(22_000..69_000, 2.0 * CALM_PPS);
    }
}

#[test]
#[should_panic(expected = "times the truth")]
fn limit_a_packet_on_a_hairpin_counts_twice_until_a_new_routers_second_poll() {
    let twice: Telling = |_, head| vec![Head { output: head.input, ..head }; 2];
    play(polled(twice, &[(5, [400, 400])])).assert_steady(2000..20_000, CALM_PPS);
}

#[test]
fn a_flood_that_the_counters_have_yet_to_show_turns_no_port_round() {
    let tell: Telling = |_, head| vec![Head { input: 1_000_001, output: 1_000_002, ..head }];
    // Two members sample what comes in, and each sends twice that. Their counters are a second old.
    for poll_ms in [21_000, 41_000, 61_000] {
        let flood = (u64::from(poll_ms) - 1100..70_000, 10.0 * CALM_PPS);
        let agent = Agent { tell, pool_ms: None, ports: 2, flood, ..Agent::default() };
        let counts = |ms: u32| {
            let (calm, flood) = (200 * (ms - 1000), 4000 * (ms + 100).saturating_sub(poll_ms));
            vec![two_way_sample(5, [calm + flood, 2 * calm]), two_way_sample(6, [calm, 2 * calm])]
        };
        play(with_polls(agent.run(0..70_000), counts)).assert_steady(poll_ms.into()..69_000, 11.0 * CALM_PPS);
    }
}
