//! One link, played in virtual time.

use std::time::Duration;

use floodwatch_model::link::{
    Abstention, Alarm, Axis, FULL_SCORE, LinkReport, Rise, SCORE_AT_LIMIT, unpack_scores,
};
use floodwatch_model::sample::Sample;
use floodwatch_model::time::Mono;
use floodwatch_score::{Baseline, Counts, Link};
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Poisson;

const PPS: f64 = 200_000.0;
const SYN_SHARE: f64 = 0.03;
const ROSTER: usize = 100;
const LEARNING: LinkReport = LinkReport::Abstaining(Abstention::Learning);

/// Packets of the normal mix and SYNs on top, as multiples of normal.
type Load = (f64, f64);
const CALM: Load = (1.0, 0.0);
const SYN_FLOOD: Load = (1.0, 4.0);
const MIMIC: Load = (5.0, 0.0);

fn at(ms: u64) -> Mono {
    Mono(Duration::from_millis(ms))
}

struct Player {
    link: Link,
    ms: u64,
    sampling: f64,
    span_ms: u64,
    /// What the judges say after each span.
    word: Option<Alarm>,
    /// Short UDP on top of any load, as a multiple of normal.
    small_udp: f64,
    rng: SmallRng,
}

impl Player {
    fn cold(sampling: f64, span_ms: u64) -> Self {
        let (link, rng) = (Link::new(None, ROSTER), SmallRng::seed_from_u64(1));
        Self { link, ms: 10_000, sampling, span_ms, word: Some(Alarm::Closed), small_udp: 0.0, rng }
    }

    fn warm(sampling: f64, span_ms: u64) -> Self {
        let mut player = Self::cold(sampling, span_ms);
        player.play(8000, CALM);
        assert!(player.is_calm());
        player
    }

    fn counts(&mut self, ms: f64, (normal, syn): Load) -> Counts {
        let mut draw = |share: f64| match PPS * share * ms / 1000.0 / self.sampling {
            0.0 => 0.0,
            mean => self.rng.sample(Poisson::new(mean).unwrap()) as f32,
        };
        let (syn, others) = (draw(normal * SYN_SHARE + syn), draw(normal * (1.0 - SYN_SHARE)));
        let small_udp = draw(self.small_udp);
        let others = others + small_udp;
        let mut counts = Counts { samples: syn + others, ..Counts::default() };
        counts.packets[Axis::Packets as usize] = (syn + others) * self.sampling as f32;
        counts.packets[Axis::Syn as usize] = syn * self.sampling as f32;
        counts.packets[Axis::SmallUdp as usize] = small_udp * self.sampling as f32;
        counts
    }

    /// For each span, whether the link was then a witness.
    fn play(&mut self, ms: u64, load: Load) -> Vec<bool> {
        let spans = ms / self.span_ms;
        let span = |_| {
            let counts = self.counts(self.span_ms as f64, load);
            self.link.on_counts(at(self.ms), at(self.ms + self.span_ms), &counts);
            self.ms += self.span_ms;
            self.word.into_iter().for_each(|alarm| self.link.set_alarm(at(self.ms), alarm));
            self.is_witness()
        };
        (0..spans).map(span).collect()
    }

    fn report(&self) -> LinkReport {
        self.link.report(at(self.ms))
    }

    fn is_witness(&self) -> bool {
        matches!(self.report(), LinkReport::Voting { anomalous: 1.., .. })
    }

    fn is_calm(&self) -> bool {
        matches!(self.report(), LinkReport::Voting { anomalous: 0, .. })
    }

    fn restart(&mut self, saved: Option<Baseline>) {
        self.link = Link::new(saved, ROSTER);
    }

    fn normal_pps(&self) -> f64 {
        self.link.baseline().unwrap().pps(Axis::Packets).into()
    }
}

#[test]
fn a_flood_is_confirmed_one_span_after_a_burst_would_have_ended() {
    for (span_ms, expected_ms) in [(1, 52), (10, 70), (25, 100), (1000, 3000)] {
        for flood in [SYN_FLOOD, MIMIC] {
            let mut player = Player::warm(1.0, span_ms);
            let spans = player.play(4000, flood).iter().position(|&is_witness| is_witness).unwrap();
            assert_eq!((spans as u64 + 1) * span_ms, expected_ms);
            assert!(!player.play(span_ms, CALM)[0]);
        }
    }
}

#[test]
fn no_burst_makes_a_witness_whatever_its_size_and_phase() {
    for span_ms in [1, 7, 10, 30, 200] {
        let mut player = Player::warm(1.0, span_ms);
        for (phase, burst) in (0..span_ms).flat_map(|ms| [(100.0, 0.0), (1.0, 100.0)].map(|it| (ms, it))) {
            let (start, end) = (player.ms + phase, player.ms + phase + 50);
            while player.ms < end + 600 {
                let inside = (player.ms + span_ms).min(end).saturating_sub(player.ms.max(start));
                let part = inside as f64 / span_ms as f64;
                assert!(!player.play(span_ms, (1.0 + part * burst.0, part * burst.1))[0]);
                let LinkReport::Voting { scores, .. } = player.report() else { panic!("it abstains") };
                assert!(unpack_scores(scores).iter().all(|&score| score < SCORE_AT_LIMIT / 2));
            }
        }
    }
}

#[test]
fn a_doubled_link_is_calm_at_any_sampling_rate() {
    for sampling in [1.0, 100.0, 1000.0, 30_000.0] {
        let witnessed = Player::warm(sampling, 10).play(600_000, (2.0, 0.0));
        let share = witnessed.iter().filter(|&&it| it).count() as f64 / witnessed.len() as f64;
        assert!(share < 0.01, "{share} at 1 in {sampling}");
    }
}

#[test]
fn a_backlog_never_scores_as_a_flood_and_a_flood_after_a_stall_soon_does() {
    let score = |player: &Player| match player.report() {
        LinkReport::Voting { scores, .. } => unpack_scores(scores)[Axis::Packets as usize],
        LinkReport::Abstaining(_) => 0,
    };
    for (stall_ms, speed) in [50, 200, 2000].into_iter().flat_map(|ms| [(ms, 1.5), (ms, 3.0), (ms, 6.0)]) {
        let mut player = Player::warm(1.0, 10);
        player.play(stall_ms, (0.0, 0.0));
        for _ in 0..(stall_ms as f64 / (speed - 1.0) / 10.0) as usize {
            player.play(10, (2.5 * speed, 0.0));
            assert!(score(&player) < SCORE_AT_LIMIT, "{stall_ms} ms, and then {speed} times as fast");
        }
        // Until it can tell, it does not vouch for calm either.
        assert!(player.play(100 + 3 * stall_ms, MIMIC)[7..].iter().all(|&it| it));
        assert_eq!(score(&player), FULL_SCORE);
    }
}

#[test]
fn a_flood_that_comes_in_one_lump_is_suspected_until_calm_samples_follow() {
    let mut player = Player::warm(2048.0, 10);
    assert!(!player.link.may_be_flooded());
    let counts = player.counts(5000.0, MIMIC);
    player.ms += 5000;
    player.link.on_counts(at(player.ms - 1), at(player.ms), &counts);
    assert!(player.link.may_be_flooded());
    player.play(500, CALM);
    assert!(!player.link.may_be_flooded());
}

/// Whether a flood of 2 s scores in full, if it comes so long after a silence.
fn is_flagged_after(sampling: f64, silence_ms: u64, was_lost: bool, calm_ms: u64) -> bool {
    let mut player = Player::warm(sampling, 10);
    player.ms += silence_ms;
    if was_lost {
        player.link.forget_backlog();
    }
    player.play(calm_ms, CALM);
    player.play(2000, (6.0, 0.0));
    matches!(player.report(), LinkReport::Voting { scores, .. } if unpack_scores(scores)[Axis::Packets as usize] == FULL_SCORE)
}

#[test]
fn a_silence_excuses_no_flood_once_the_link_has_only_kept_up_for_a_while() {
    for (sampling, silence_ms) in [1.0, 2048.0].into_iter().flat_map(|it| [(it, 3000), (it, 60_000)]) {
        assert!(is_flagged_after(sampling, silence_ms, false, 3000), "1 in {sampling}, {silence_ms} ms");
    }
}

#[test]
fn a_silence_in_which_the_exports_were_lost_excuses_no_flood() {
    for (sampling, calm_ms) in [(1.0, 0), (1.0, 1000), (2048.0, 0), (2048.0, 1000)] {
        assert!(is_flagged_after(sampling, 3000, true, calm_ms), "1 in {sampling}, {calm_ms} ms later");
    }
}

#[test]
fn a_link_that_has_shown_no_crowd_after_a_silence_is_owed_only_its_usual_packets() {
    for sampling in [1.0, 2048.0] {
        assert!(
            is_flagged_after(sampling, 3000, false, 1000),
            "it is taken for a backlog at 1 in {sampling}"
        );
    }
}

#[test]
#[should_panic(expected = "taken for a backlog")]
fn limit_a_short_flood_of_the_usual_mix_that_ends_a_silence_passes_for_a_crowds_backlog() {
    assert!(is_flagged_after(1.0, 3000, false, 0), "it is taken for a backlog");
}

#[test]
fn a_quiet_router_and_one_lump_a_second_are_steady() {
    for (sampling, span_ms) in [(40_000.0, 10), (40_000.0, 1000), (1000.0, 1000)] {
        let mut player = Player::warm(sampling, span_ms);
        for _ in 0..600_000 / span_ms {
            player.play(span_ms, CALM);
            assert!(player.is_calm());
        }
        assert!(player.play(60_000, SYN_FLOOD)[(4000 / span_ms) as usize..].iter().all(|&it| it));
        player.play(2000, CALM);
        assert!(player.is_calm());
    }
}

#[test]
fn line_cards_that_deliver_apart_add_up() {
    let mut player = Player::cold(100.0, 0);
    let mut play = |load: Load| {
        for _ in 0..20 {
            for (offset_ms, share) in [(1000, 0.1), (1010, 0.7), (1400, 0.2)] {
                let (counts, to) = (player.counts(1000.0 * share, load), player.ms + offset_ms);
                player.link.on_counts(at(to - 1000), at(to), &counts);
                player.link.set_alarm(at(to), Alarm::Closed);
                assert!(load != CALM || !player.is_witness());
            }
            player.ms += 1000;
        }
        (player.is_witness(), (player.normal_pps() / PPS - 1.0).abs() < 0.3)
    };
    assert_eq!([play(CALM), play(SYN_FLOOD)], [(false, true), (true, true)]);
}

#[test]
fn spans_out_of_order_make_no_witness() {
    let mut player = Player::warm(1.0, 10);
    for span in (0..2000).map(|k| k / 100 * 100 + (k + 99) % 100) {
        let (counts, from) = (player.counts(10.0, CALM), player.ms + 10 * span);
        assert!(!player.link.on_counts(at(from), at(from + 10), &counts));
    }
}

#[test]
fn a_rise_too_small_for_its_cell_is_left_to_the_test_for_victims() {
    let saved = Player::warm(1.0, 10).link.baseline();
    let witnesses = [1, 2].map(|roster| {
        let mut player = Player { link: Link::new(saved, roster), ..Player::cold(1.0, 10) };
        player.play(1000, (1.0, 1.5)).contains(&true)
    });
    assert_eq!(witnesses, [false, true]);
}

#[test]
fn the_daily_curve_is_followed_and_a_ramp_is_not() {
    let mut player = Player::warm(100.0, 100);
    for minute in 0..6 * 60 {
        assert!(!player.play(60_000, (1.0 + f64::from(minute) / 90.0, 0.0)).contains(&true));
    }
    assert!((player.normal_pps() / PPS - 5.0).abs() < 0.2);
    (0..600).for_each(|second| _ = player.play(1000, (5.0 + f64::from(second) / 30.0, 0.0)));
    assert!(player.is_witness());
}

#[test]
fn a_flood_that_raises_no_alarm_takes_hours_to_learn() {
    let mut player = Player::warm(100.0, 100);
    assert!(player.play(3 * 3_600_000, MIMIC)[10..].iter().all(|&it| it));
    player.play(3 * 3_600_000, MIMIC);
    assert!(player.is_calm());
}

#[test]
fn a_link_that_returns_from_an_outage_is_calm() {
    let mut player = Player::warm(100.0, 100);
    player.play(2 * 3_600_000, (0.05, 0.0));
    assert!(!player.play(5000, CALM).contains(&true));
}

#[test]
fn a_busy_link_that_has_vanished_abstains() {
    let mut player = Player::warm(1.0, 10);
    player.play(2000, (0.001, 0.0));
    assert_eq!(player.report(), LinkReport::Abstaining(Abstention::Vanished));
    player.play(200, CALM);
    assert!(player.is_calm());
}

#[test]
fn nothing_is_learned_while_an_alarm_is_open_even_on_an_order() {
    for (flood, alarm) in [(SYN_FLOOD, Alarm::Class), (MIMIC, Alarm::Volume)] {
        let mut player = Player::warm(100.0, 100);
        // One order comes just before the judges know, and one after.
        player.link.relearn();
        player.play(900, flood);
        player.word = Some(alarm);
        player.play(1000, flood);
        player.link.relearn();
        player.word = None;
        assert!(player.play(6 * 3_600_000, flood).iter().all(|&it| it));
    }
}

#[test]
fn an_order_to_relearn_works_in_calm_and_by_force() {
    let mut player = Player::warm(100.0, 100);
    assert!(player.play(10_000, MIMIC).contains(&true));
    player.link.relearn();
    player.play(4000, MIMIC);
    assert!(player.is_calm());

    player.word = Some(Alarm::Volume);
    assert!(player.play(10_000, (25.0, 0.0)).contains(&true));
    player.link.force_relearn();
    player.play(300, (25.0, 0.0));
    assert!(player.is_calm());
}

#[test]
fn a_link_that_is_drained_in_maintenance_keeps_its_normal_however_long_and_whatever_is_ordered() {
    const DRAINED: Load = (0.2, 0.0);
    for (order, ms) in
        [(Link::relearn as fn(&mut Link), 10_000), (Link::force_relearn, 0), (|_| {}, 12 * 3_600_000)]
    {
        let mut player = Player::warm(100.0, 100);
        player.link.set_maintenance(at(player.ms + 10_000 + ms));
        player.play(10_000 - 100, DRAINED);
        order(&mut player.link);
        player.play(ms, DRAINED);
        assert!(!player.play(20_000, CALM).contains(&true), "after {ms} ms");
        player.play(10_000, MIMIC);
        player.link.relearn();
        player.play(4000, MIMIC);
        assert!(player.is_calm(), "it no longer learns");
    }
}

#[test]
fn a_restart_in_mid_flood_never_votes_calm() {
    let cases = [(SYN_FLOOD, Alarm::Class), (MIMIC, Alarm::Volume)];
    for ((flood, alarm), has_baseline) in cases.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut player = Player::warm(1000.0, 10);
        player.restart(player.link.baseline().filter(|_| has_baseline));
        // At first no judge is heard.
        for word in [None, Some(alarm)] {
            player.word = word;
            for _ in 0..2000 {
                player.play(10, flood);
                assert!(!player.is_calm());
            }
        }
        assert_eq!(player.is_witness(), has_baseline || alarm == Alarm::Class);
        player.play(8000, CALM);
        assert!(player.is_calm(), "{alarm:?}");
    }
}

#[test]
fn a_cold_start_in_a_flood_does_not_take_the_usual_short_udp_for_one() {
    for (flood, small_udp, alarm) in [(SYN_FLOOD, 0.6, Alarm::Class), (CALM, 3.0, Alarm::SmallUdp)] {
        let mut player = Player { word: Some(alarm), small_udp, ..Player::cold(1000.0, 10) };
        player.play(5000, flood);
        assert!(player.play(20_000, flood).iter().all(|&it| it));
        player.small_udp = 0.6;
        player.play(8000, CALM);
        assert!(player.is_calm(), "{alarm:?}");
    }
}

#[test]
fn a_gap_in_mid_flood_erases_nothing() {
    for gap_ms in [10, 1000, 60_000] {
        let mut player = Player::warm(1.0, 10);
        player.word = Some(Alarm::Volume);
        player.play(1000, MIMIC);
        player.ms += gap_ms;
        for _ in 0..1000 {
            player.play(10, MIMIC);
            assert!(!player.is_calm());
        }
        assert!(player.is_witness());
    }
}

#[test]
fn a_link_with_no_baseline_waits_for_a_judges_word() {
    let mut player = Player { word: None, ..Player::cold(1.0, 10) };
    player.play(10_000, CALM);
    assert_eq!((player.report(), player.link.baseline()), (LEARNING, None));
    player.word = Some(Alarm::Closed);
    player.play(400, CALM);
    assert!(player.is_calm());
}

#[test]
fn a_baseline_of_format_1_opens_and_sees_a_flood() {
    // The magic, the version and a hash come first.
    let body = &include_bytes!("../../collector/tests/fixtures/v1.baseline")[36..];
    let baseline = Baseline::from(floodwatch_migrate::baselines::read(1, body).unwrap().cells[0].links[0].1);
    assert_eq!([Axis::Packets, Axis::Syn].map(|axis| baseline.pps(axis).round()), [200_000.0, 4000.0]);
    let mut player = Player::cold(1.0, 10);
    player.restart(Some(baseline));
    assert!(!player.play(1000, CALM).contains(&true) && player.is_calm());
    assert!(player.play(100, SYN_FLOOD).contains(&true));
}

#[test]
fn services_are_in_no_hostile_class() {
    let class = |protocol, flags, source_port, destination_port, length| {
        let packet = Sample { protocol, flags, source_port, destination_port, length, ..Sample::default() };
        let counts = Counts::of(&[Sample { weight: 7, ..packet }]);
        assert_eq!(counts.on(Axis::Packets), 7.0);
        Axis::ALL.into_iter().rfind(|&axis| counts.on(axis) > 0.0).unwrap()
    };
    let udp = |from, to, length| class(Sample::UDP, 0, from, to, length);
    assert_eq!([udp(443, 50_000, 1292), udp(50_000, 443, 80), udp(53, 50_000, 500)], [Axis::Packets; 3]);
    assert_eq!([udp(53, 50_000, 1400), udp(123, 50_000, 482)], [Axis::Reflected; 2]);
    let tcp = |flags| class(Sample::TCP, flags, 50_000, 443, 60);
    let flags = [Sample::SYN, Sample::SYN | Sample::ACK, Sample::RST | Sample::ACK, Sample::ACK];
    assert_eq!(flags.map(tcp), [Axis::Syn, Axis::SynAck, Axis::Rst, Axis::Packets]);
}

proptest! {
    /// A router may say anything, but must not leave its vantage with a baseline that cannot be loaded.
    #[test]
    fn any_deliveries_leave_a_sound_baseline(
        spans in prop::collection::vec((0..4000u64, 0..3000u64, any::<u32>(), any::<u8>(), 0..40usize), 0..200),
    ) {
        let (mut link, mut ms) = (Link::new(None, ROSTER), 10_000);
        for (step_ms, span_ms, weight, flags, count) in spans {
            ms = ms + step_ms - 20;
            let samples = vec![Sample { weight, flags, protocol: Sample::TCP, ..Sample::default() }; count];
            link.on_counts(at(ms - span_ms), at(ms), &Counts::of(&samples));
            link.set_alarm(at(ms), Alarm::Closed);
            link.report(at(ms));
        }
        prop_assert_eq!(Link::new(link.baseline(), ROSTER).baseline(), link.baseline());
    }
}

#[test]
fn no_ramp_of_a_hostile_class_is_slow_enough_to_be_learned() {
    for minutes in [300, 3000] {
        let mut player = Player::warm(1000.0, 1000);
        (0..minutes)
            .for_each(|minute| _ = player.play(60_000, (1.0, 1.3 * f64::from(minute) / f64::from(minutes))));
        assert!(player.is_witness(), "it was learned in {minutes} minutes");
    }
}

#[test]
fn a_link_that_has_always_been_mostly_of_one_class_follows_its_day() {
    let mut player = Player::cold(1000.0, 1000);
    // It is first a witness for two lessons, in case its whole cell is flooded.
    let witnessed = player.play(9000, (1.0, 2.0));
    assert_eq!(witnessed, [false, false, false, false, false, true, true, true, true]);
    player.restart(player.link.baseline());
    for times in (0..6 * 60).map(|minute| 1.0 + f64::from(minute) / 90.0) {
        assert!(!player.play(60_000, (times, 2.0 * times)).contains(&true));
    }
    assert!(f64::from(player.link.baseline().unwrap().pps(Axis::Syn)) > 9.0 * PPS);
}

/// A week begins with two quiet days. On the others, noon has four times the packets of the night.
fn after_days(days: u32, growth: f64) -> Player {
    let mut player = Player::warm(1000.0, 1000);
    for minute in 0..days * 1440 {
        let day = f64::from(minute) / 1440.0;
        let swing = if day % 7.0 < 2.0 { 0.3 } else { 3.0 };
        let times = (1.0 + swing * (day * std::f64::consts::PI).sin().powi(2)) * growth.powf(day);
        assert!(!player.play(60_000, (times, 0.0)).contains(&true), "on day {day}");
    }
    player
}

fn is_ramp_seen(mut player: Player) -> bool {
    player.restart(player.link.baseline());
    (0..560).for_each(|minute| _ = player.play(60_000, (1.005f64.powi(minute), 0.0)));
    player.is_witness()
}

#[test]
fn no_ramp_of_hours_is_learned_beyond_the_weeks_peak_and_a_link_may_grow_by_a_fifth_a_day() {
    assert!([4, 5, 9].into_iter().all(|days| is_ramp_seen(after_days(days, 1.0))));
    after_days(16, 1.2);
}

#[test]
#[should_panic(expected = "was learned")]
fn limit_a_slow_ramp_of_the_usual_mix_is_learned_in_a_links_first_four_days() {
    assert!(is_ramp_seen(after_days(2, 1.0)), "it was learned");
}

#[test]
fn a_link_that_loses_its_baseline_and_misses_the_floods_end_learns_by_its_former_level() {
    let level = Player::warm(1000.0, 100).link.level().unwrap();
    for (load, is_over) in [(CALM, true), ((1.5, 0.0), true), ((3.0, 0.0), false)] {
        let mut player = Player { word: Some(Alarm::Volume), ..Player::cold(1000.0, 100) };
        player.link.recall(level);
        player.play(600_000, load);
        assert_eq!((player.is_calm(), player.report() == LEARNING), (is_over, !is_over), "{load:?}");
    }
}

#[test]
fn a_flood_that_is_most_of_a_cold_links_packets_is_shown_to_the_judges() {
    for load in [SYN_FLOOD, (1.0, 1.2)] {
        let mut player = Player::cold(1000.0, 10);
        player.play(4000, load);
        assert!(player.play(2000, load).iter().all(|&it| it), "{load:?} was learned");
        player.word = Some(Alarm::Class);
        assert!(player.play(20_000, load).iter().all(|&it| it), "{load:?} was learned");
        player.play(2000, CALM);
        assert!(player.is_calm());
    }
}

#[test]
#[should_panic(expected = "was learned")]
fn limit_a_flood_of_the_usual_mix_at_a_cold_start_is_learned() {
    let mut player = Player::cold(1000.0, 100);
    player.play(10_000, MIMIC);
    assert!(!player.is_calm(), "the flood was learned");
}

#[test]
#[should_panic(expected = "no witness")]
fn known_bug_a_quiet_link_of_a_small_cell_needs_the_floor_of_a_host() {
    let mut player = Player::cold(1.0, 10);
    player.play(8000, (0.01, 0.0));
    player.link.share_floor(7, floodwatch_model::link::Level::of(PPS as f32));
    assert!(player.play(2000, (0.01, 0.05)).contains(&true), "it is no witness");
}

#[test]
fn a_witness_of_the_usual_mix_that_no_alarm_follows_learns_its_traffic() {
    for (times, hours) in [(4.0, 3), (10.0, 10)] {
        let mut player = Player::warm(1000.0, 1000);
        let minutes = (0..60 * hours).find(|_| !player.play(60_000, (times, 0.0)).contains(&true));
        assert!(minutes > Some(60), "{times} times: {minutes:?}");
    }
}

#[test]
fn so_does_a_witness_of_short_udp() {
    for (small_udp, hours) in [(3.0, 12), (10.0, 19)] {
        let mut player = Player { small_udp, ..Player::warm(1000.0, 1000) };
        let minutes = (0..60 * hours).find(|_| !player.play(60_000, CALM).contains(&true));
        assert!(minutes > Some(60), "{small_udp} times: {minutes:?}");
    }
}

#[test]
fn a_link_reports_a_fall_only_when_it_has_lost_most_of_its_traffic() {
    let fall = |player: &Player| match player.report() {
        LinkReport::Voting { anomalous: 0, rises, .. } => (rises[0] != Rise::NONE).then(|| rises[0].pps()),
        other => panic!("{other:?}"),
    };
    for sampling in [100.0, 2000.0] {
        let mut player = Player::warm(sampling, 25);
        for _ in 0..600 {
            player.play(100, (0.9, 0.0));
            assert_eq!(fall(&player), None, "1 in {sampling}");
        }
        player.play(1000, (0.1, 0.0));
        assert!((0.6..1.1).contains(&(fall(&player).unwrap() / PPS as f32)), "1 in {sampling}");
        player.play(700, CALM);
        assert_eq!(fall(&player), None);
    }
}
