//! The judge of whole links, told reports by hand.

use std::ops::Range;
use std::time::Duration;

use floodwatch_judge::links::{Bounds, Judge, geometric_median, length};
use floodwatch_model::finding::Finding;
use floodwatch_model::groups::Tolerance;
use floodwatch_model::link::{
    AXES, Abstention, Alarm, Axis, FULL_SCORE, Level, LinkReport, Rise, pack_scores,
};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Seat};
use floodwatch_model::verdict::{FloodKind, Ruling};
use floodwatch_model::view::{Doubt, VantageState};
use proptest::prelude::*;

const QUARTER: Tolerance = Tolerance { share: 0.25, most: None };
const START: Now = Now { wall: UnixMs(1_000_000), mono: Mono(Duration::ZERO) };
const VICTIM_WAIT: Duration = Duration::from_millis(40);
const CALM: LinkReport = LinkReport::Voting { anomalous: 0, scores: 0, rises: [Rise::NONE; 2] };
const COLD: LinkReport = LinkReport::Abstaining(Abstention::Learning);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn witness(axis: Axis) -> LinkReport {
    risen(axis, Rise::NONE)
}

fn risen(axis: Axis, rise: Rise) -> LinkReport {
    LinkReport::Voting {
        anomalous: axis.bit(),
        scores: u32::from(FULL_SCORE) << (4 * axis as u32),
        rises: [rise; 2],
    }
}

fn fallen(pps: f32) -> LinkReport {
    LinkReport::Voting { anomalous: 0, scores: 0, rises: [Rise::new(pps, false), Rise::NONE] }
}

struct Court {
    judge: Judge,
    now: Now,
}

impl Court {
    fn of(roster: u32, tolerance: Tolerance) -> Self {
        let roster = (0..roster).map(|number| Seat::new(VantageId(number))).collect();
        let cell = Cell { name: "c".parse().unwrap(), region: "r".parse().unwrap(), roster, judges: vec![] };
        Self { judge: Judge::new(&cell, tolerance), now: START }
    }

    /// With f = 25, it needs 33 witnesses, or 65 calm.
    fn of_100() -> Self {
        Self::of(100, QUARTER)
    }

    fn hear(&mut self, seats: Range<usize>, report: LinkReport) -> &mut Self {
        self.hear_copy(0, seats, self.now.wall, report)
    }

    fn hear_copy(&mut self, copy: usize, seats: Range<usize>, end: UnixMs, report: LinkReport) -> &mut Self {
        seats.for_each(|seat| self.judge.on_report(self.now, copy, seat, end, report));
        self
    }

    fn after(&mut self, span: Duration) -> Option<Finding> {
        self.now = self.now + span;
        let was_closed = self.judge.alarm(self.now) == Alarm::Closed;
        // A new flood's finding is held back.
        self.judge.poll(self.now).or_else(|| {
            let is_held = was_closed && self.judge.alarm(self.now) != Alarm::Closed;
            is_held.then(|| self.after(self.judge.next_poll().since(self.now.mono)))?
        })
    }

    fn ruling(&mut self) -> Option<Ruling> {
        self.after(TICK).map(|finding| finding.ruling)
    }
}

#[test]
fn a_clear_needs_its_quorum_and_lapses_with_the_oldest_report_in_it() {
    let mut court = Court::of_100();
    assert_eq!(court.hear(0..64, CALM).hear(64..100, COLD).ruling(), None);
    let finding = court.hear(64..65, CALM).after(TICK).unwrap();
    assert_eq!((finding.ruling, finding.valid_until), (Ruling::Clear, START.wall + LEASE));
    assert_eq!(court.after(LEASE - 2 * TICK), None);
}

#[test]
fn the_last_witness_raises_the_alarm_after_the_wait_for_a_victim() {
    let mut court = Court::of(100, Tolerance { most: Some(1), ..QUARTER });
    court.hear(0..100, CALM).ruling();
    assert_eq!(
        court.hear(0..32, witness(Axis::SmallUdp)).hear(32..40, witness(Axis::Rst)).after(ms(1)),
        None
    );
    let finding = court.hear(40..41, witness(Axis::SmallUdp)).after(ms(1)).unwrap();
    assert_eq!((finding.ruling, finding.evidence.kind), (Ruling::Attack, Some(FloodKind::Udp)));
    assert_eq!(
        (court.judge.alarm(court.now), court.now),
        (Alarm::SmallUdp, START + TICK + ms(2) + VICTIM_WAIT)
    );
    assert_eq!((finding.since, court.ruling()), (START.wall + TICK + ms(1), Some(Ruling::Attack)));
}

#[test]
fn no_alarm_waits_for_a_victim_that_must_outnumber_many_liars() {
    for (most, wait) in [(1, VICTIM_WAIT), (24, VICTIM_WAIT), (25, ms(0)), (250, ms(0))] {
        let mut court = Court::of(1000, Tolerance { most: Some(most), ..QUARTER });
        let finding = court.hear(0..1000, witness(Axis::Syn)).after(ms(0)).unwrap();
        assert_eq!((finding.ruling, court.now), (Ruling::Attack, START + wait), "{most}");
    }
}

#[test]
fn the_normal_mix_must_move_most_of_the_cell() {
    let mut court = Court::of_100();
    assert_eq!(court.hear(0..100, CALM).hear(0..49, witness(Axis::Packets)).ruling(), None);
    let finding = court.hear(49..51, witness(Axis::Packets)).after(ms(1)).unwrap();
    assert_eq!((finding.ruling, finding.evidence.kind), (Ruling::Attack, Some(FloodKind::Volume)));
    assert_eq!(court.judge.alarm(court.now), Alarm::Volume);
}

#[test]
fn traffic_that_moves_to_half_of_the_links_is_no_flood() {
    let mut court = Court::of_100();
    assert_eq!(court.hear(0..45, witness(Axis::Packets)).hear(45..55, CALM).ruling(), None);
}

#[test]
fn links_that_have_handed_their_traffic_over_stay_part_of_the_cell() {
    for why in [Abstention::Sparse, Abstention::Vanished, Abstention::NoSamples] {
        for (axis, takers) in [(Axis::Packets, 45), (Axis::SmallUdp, 30)] {
            let mut court = Court::of_100();
            court.hear(0..100, CALM).hear(0..takers, witness(axis));
            let ruling = court.hear(takers..2 * takers, LinkReport::Abstaining(why)).ruling();
            assert_eq!(ruling, None, "{why:?} on {axis:?}");
        }
    }
}

#[test]
fn classes_that_are_each_under_their_limit_add_up() {
    let mixed = LinkReport::Voting {
        anomalous: 0,
        scores: pack_scores([5, 6, 0, 0, 6, 0, 0, 0]),
        rises: [Rise::NONE; 2],
    };
    let finding = Court::of_100().hear(0..25, CALM).hear(25..100, mixed).after(TICK).unwrap();
    assert_eq!((finding.ruling, finding.evidence.kind), (Ruling::Attack, None));
}

#[test]
fn tolerating_one_liar_does_not_make_a_few_links_the_cell() {
    let mut court = Court::of(100, Tolerance { most: Some(1), ..QUARTER });
    assert_eq!(court.hear(0..32, witness(Axis::SmallUdp)).hear(32..97, CALM).ruling(), Some(Ruling::Clear));
}

#[test]
fn the_louder_fresh_copy_counts_once() {
    let mut court = Court::of_100();
    court.hear_copy(1, 0..33, START.wall, witness(Axis::Syn));
    for _ in 0..19 {
        assert_eq!(court.hear(0..100, CALM).ruling(), Some(Ruling::Attack));
    }
    assert_eq!(court.ruling(), Some(Ruling::Clear));
    let now = court.now.wall;
    assert_eq!(court.hear_copy(1, 0..100, now, COLD).ruling(), Some(Ruling::Clear));
    let syn = witness(Axis::Syn);
    assert_eq!(Court::of_100().hear(0..32, syn).hear_copy(1, 0..32, START.wall, syn).ruling(), None);
}

#[test]
fn old_late_and_early_reports_change_nothing() {
    let mut court = Court::of_100();
    court.hear(0..100, witness(Axis::Syn));
    for end in [START.wall - ms(1), START.wall + ms(101), UnixMs(u64::MAX), UnixMs(0)] {
        assert_eq!(court.clone_hearing(end).ruling(), Some(Ruling::Attack));
    }
    let mut court = Court::of_100();
    assert_eq!(court.hear_copy(0, 0..100, START.wall - LEASE, CALM).ruling(), None);
    assert!(court.judge.states(court.now).all(|state| state == VantageState::Late));
    assert!(matches!(court.judge.view(court.now).doubt, Some(Doubt::Late { .. })));
}

impl Court {
    fn clone_hearing(&self, end: UnixMs) -> Self {
        let mut other = Self { judge: self.judge.clone(), now: self.now };
        other.hear_copy(0, 0..100, end, CALM);
        other
    }
}

#[test]
fn old_lies_do_not_date_an_attack_before_its_flood() {
    let mut court = Court::of_100();
    court.hear_copy(0, 0..25, START.wall - ms(900), witness(Axis::Syn)).hear(25..33, witness(Axis::Syn));
    assert_eq!(court.after(TICK).unwrap().since, START.wall);
}

#[test]
fn a_fast_clock_earns_no_longer_lease() {
    let finding = Court::of_100().hear_copy(0, 0..100, START.wall + ms(100), CALM).after(TICK).unwrap();
    assert_eq!(finding.valid_until, START.wall + LEASE);
}

#[test]
fn a_judge_recovers_when_its_clock_steps_back() {
    let mut court = Court::of_100();
    court.now.wall = START.wall + ms(5000);
    court.hear(0..100, CALM).now = START;
    assert_eq!(court.ruling(), None);
    assert_eq!(court.hear(0..100, CALM).ruling(), Some(Ruling::Clear));
}

#[test]
fn maintenance_lowers_the_quorum_and_silences_its_vantages() {
    let mut court = Court::of_100();
    court.hear(0..40, witness(Axis::Syn)).hear(40..80, CALM).hear(80..81, COLD);
    court.judge.set_maintenance(|vantage| vantage.0 < 40);
    assert_eq!(court.ruling(), Some(Ruling::Clear));
    let states: Vec<_> = court.judge.states(court.now).collect();
    use VantageState::*;
    assert_eq!([0, 40, 80, 81].map(|seat| states[seat]), [Maintenance, Calm, Abstaining, Silent]);
}

#[test]
fn routers_that_can_never_vote_do_not_deny_the_quorum() {
    for slow in [Abstention::Slow, Abstention::Sparse].map(LinkReport::Abstaining) {
        assert_eq!(Court::of_100().hear(0..40, slow).hear(40..100, CALM).ruling(), Some(Ruling::Clear));
        assert_eq!(Court::of_100().hear(0..100, slow).ruling(), None);
        assert_eq!(Court::of_100().hear(0..75, slow).hear(75..100, CALM).ruling(), None);
        // However liars split between the two claims, a clear takes 40 honest vantages.
        for calm in 0..=25 {
            assert_eq!(Court::of_100().hear(0..25, slow).hear(25 - calm..25 + 39, CALM).ruling(), None);
        }
    }
}

#[test]
fn cached_routers_show_calm_only_as_a_quorum_and_once_the_tracker_has_looked_at_their_records() {
    let mut court = Court::of_100();
    court.hear(0..100, LinkReport::Abstaining(Abstention::Slow)).ruling();
    let (now, [looked, stamp]) = (court.now, [900, 400].map(|ms| court.now.wall - Duration::from_millis(ms)));
    let mut page = |seats: std::ops::Range<usize>, lag_s: u64, looked_until| {
        let exported_until = stamp - Duration::from_secs(lag_s);
        seats.for_each(|seat| court.judge.on_cache((0, seat), stamp, exported_until, looked_until));
        court.judge.view(now).calm_as_of_ms.map(|as_of| stamp.since(as_of).as_secs())
    };
    assert_eq!([page(0..100, 60, looked), page(0..100, 30, looked)], [None, None]);
    assert_eq!(page(0..100, 30, stamp), Some(60));
    assert_eq!(page(0..25, 30, stamp), Some(60), "those may all lie");
    assert_eq!(page(25..90, 30, stamp), Some(30));
}

#[test]
fn the_view_says_whether_calm_and_cached_routers_make_a_quorum_together() {
    for (slow, calm, expected) in [(100, 0, true), (50, 20, true), (50, 5, false), (25, 0, false)] {
        let mut court = Court::of_100();
        court.hear(0..slow, LinkReport::Abstaining(Abstention::Slow)).hear(slow..slow + calm, CALM).ruling();
        assert_eq!(court.judge.view(court.now).calm_or_cached, expected, "{slow} and {calm}");
    }
}

#[test]
fn the_view_says_why_most_abstain() {
    let mut court = Court::of_100();
    court.hear(0..10, COLD).hear(10..40, LinkReport::Abstaining(Abstention::Slow));
    court.hear_copy(1, 10..15, START.wall, CALM).ruling();
    let abstaining = court.judge.view(court.now).abstaining.unwrap();
    assert_eq!((abstaining.why, abstaining.count, abstaining.vantage), (Abstention::Slow, 25, VantageId(15)));
}

#[test]
fn those_who_keep_contradicting_their_cell_are_suspects() {
    let mut court = Court::of_100();
    for _ in 0..120 {
        court.hear(0..10, witness(Axis::Syn)).hear(10..90, CALM).ruling();
    }
    let view = court.judge.view(court.now);
    assert_eq!(view.suspects, (0..10).map(VantageId).collect::<Vec<_>>());
    assert_eq!((view.calm, view.anomalous, view.silent, view.unconfirmed.is_some()), (80, 10, 10, true));
}

#[test]
fn those_that_a_flood_passes_by_are_no_suspects() {
    let mut court = Court::of_100();
    for _ in 0..120 {
        court.hear(0..80, witness(Axis::Syn)).hear(80..100, CALM).ruling();
    }
    let view = court.judge.view(court.now);
    assert_eq!((view.calm, view.anomalous, view.suspects), (20, 80, vec![]));
}

fn any_lie() -> impl Strategy<Value = Option<(LinkReport, i64)>> {
    let report = any::<(u8, u32, u8)>().prop_map(|(anomalous, scores, rise)| LinkReport::Voting {
        anomalous,
        scores,
        rises: [Rise(rise); 2],
    });
    let loudest = LinkReport::Voting { anomalous: u8::MAX, scores: u32::MAX, rises: [Rise::GREATEST; 2] };
    prop::option::of((prop_oneof![report, Just(loudest), Just(CALM), Just(COLD)], -1200..200i64))
}

/// The first f seats tell `lies` in turn.
fn with_liars(roster: usize, lies: &[Option<(LinkReport, i64)>]) -> (Court, Bounds) {
    let (mut court, bounds) = (Court::of(roster as u32, QUARTER), Bounds::new(roster, QUARTER));
    for (seat, lie) in (0..bounds.liars).zip(lies.iter().cycle()) {
        if let Some((report, lead_ms)) = *lie {
            court.hear_copy(0, seat..seat + 1, UnixMs(START.wall.0.saturating_add_signed(lead_ms)), report);
        }
    }
    (court, bounds)
}

proptest! {
    #[test]
    fn liars_raise_no_alarm_however_many_honest_are_silent(
        roster in 1..300usize, lies in prop::collection::vec(any_lie(), 1..4), heard in 0.0..=1.0f64,
    ) {
        let (mut court, Bounds { liars, margin, .. }) = with_liars(roster, &lies);
        let heard = liars + ((roster - liars) as f64 * heard) as usize;
        let doubled = LinkReport::Voting { anomalous: 0, scores: pack_scores([6, 2, 2, 0, 2, 0, 0, 3]), rises: [Rise::NONE; 2] };
        court.hear(liars..heard, doubled).hear(liars..heard.min(liars + margin), witness(Axis::Syn));
        prop_assert_ne!(court.ruling(), Some(Ruling::Attack));
    }

    #[test]
    fn liars_neither_hide_a_flood_nor_deny_a_clear(roster in 1..300usize, lies in prop::collection::vec(any_lie(), 1..4)) {
        let (mut court, Bounds { liars, witnesses_needed, .. }) = with_liars(roster, &lies);
        let clear = court.hear(liars..roster, CALM).after(TICK).unwrap();
        prop_assert_eq!((clear.ruling, clear.seen, clear.valid_until), (Ruling::Clear, START.wall, START.wall + LEASE));
        prop_assert_eq!(court.hear(liars..liars + witnesses_needed, witness(Axis::Syn)).ruling(), Some(Ruling::Attack));
        prop_assert_eq!(court.hear(liars..roster, witness(Axis::Packets)).ruling(), Some(Ruling::Attack));
    }

    #[test]
    fn no_point_is_nearer_to_all_than_the_median(mut scores in prop::collection::vec(any::<u32>(), 1..40), other: u32) {
        let point = |packed| floodwatch_model::link::unpack_scores(packed).map(f32::from);
        let median = geometric_median(&mut scores);
        let cost = |from: [f32; AXES]| -> f32 {
            scores.iter().map(|&to| length(std::array::from_fn(|axis| from[axis] - point(to)[axis]))).sum()
        };
        for rival in scores.iter().chain([&other]) {
            prop_assert!(cost(median) <= cost(point(*rival)) * 1.01 + 0.1);
        }
    }
}

#[test]
fn a_flood_of_one_class_is_never_called_volume() {
    let scores = |class: u8| pack_scores([FULL_SCORE, 0, 0, 0, class, 0, 0, 0]);
    let voting = |anomalous: u8, class: u8| LinkReport::Voting {
        anomalous,
        scores: scores(class),
        rises: [Rise::NONE; 2],
    };
    let (all, reflected) = (Axis::Packets.bit(), Axis::Reflected.bit());
    // The liars second one axis alone. The flood is leaving the honest links, or is just under its class's limit.
    for (honest, kind) in [
        (voting(all | reflected, 15), None),
        (voting(all, 10), None),
        (voting(all, 1), Some(FloodKind::Volume)),
    ] {
        let LinkReport::Voting { scores, .. } = honest else { unreachable!() };
        let mut court = Court::of_100();
        court.hear(0..25, witness(Axis::Packets)).hear(25..35, honest);
        let finding = court
            .hear(35..100, LinkReport::Voting { anomalous: 0, scores, rises: [Rise::NONE; 2] })
            .after(TICK)
            .unwrap();
        assert_eq!((finding.ruling, finding.evidence.kind), (Ruling::Attack, kind));
    }
}

#[test]
fn in_a_small_cell_a_service_on_two_links_and_a_liar_raise_no_alarm() {
    for (links, pps, is_aimed, is_flood) in
        [(2, 1e5, true, false), (2, 1e7, true, false), (2, 1e5, false, true), (3, 6e4, true, true)]
    {
        let mut court = Court::of(7, QUARTER);
        court.hear(0..7, CALM).hear(0..1, risen(Axis::SmallUdp, Rise::GREATEST));
        let ruling = court.hear(1..1 + links, risen(Axis::SmallUdp, Rise::new(pps, is_aimed))).ruling();
        assert_eq!(ruling, is_flood.then_some(Ruling::Attack), "{links} links of {pps}");
    }
}

#[test]
fn a_ramp_that_wavers_keeps_its_alarm_and_a_flood_that_ends_in_a_crowd_does_not() {
    let level = |score: u32| LinkReport::Voting { anomalous: 0, scores: score, rises: [Rise::NONE; 2] };
    for (peak, later, ruling) in
        [(10, 8, Ruling::Attack), (10, 7, Ruling::Attack), (10, 6, Ruling::Clear), (12, 8, Ruling::Clear)]
    {
        let mut court = Court::of_100();
        assert_eq!(court.hear(0..100, level(peak)).ruling(), Some(Ruling::Attack));
        for _ in 0..100 {
            court.hear(0..25, witness(Axis::Packets)).hear(25..100, level(later));
            assert_eq!(court.ruling(), Some(ruling), "from {peak} to {later}");
        }
    }
}

impl Court {
    /// One liar is tolerated, and the margin is seven. Each link has 65,536 packets a second.
    fn with_one_liar() -> Self {
        let mut court = Self::of(100, Tolerance { most: Some(1), ..QUARTER });
        (0..100).for_each(|it| court.judge.on_level(VantageId(it), Level(64)));
        court
    }

    /// The first ruling, and its tick. The number of witnesses may change after two ticks.
    fn first(&mut self, witnesses: [usize; 2], report: LinkReport) -> Option<(usize, Ruling)> {
        (0..20).find_map(|tick| {
            let witnesses = witnesses[usize::from(tick >= 2)];
            self.now = self.now + TICK;
            self.hear(0..witnesses, report).hear(witnesses..100, CALM);
            Some((tick, self.judge.poll(self.now)?.ruling))
        })
    }
}

#[test]
fn a_rise_on_few_links_is_an_attack_in_time_if_it_is_hostile_and_otherwise_never_clear() {
    for axis in Axis::ALL {
        let alarm = axis.is_hostile().then_some((1, Ruling::Attack));
        for (witnesses, pps, first) in [
            ([9, 9], 5e4, alarm),
            ([32, 32], 1e9, alarm),
            ([9, 0], 5e4, alarm.or(Some((2, Ruling::Clear)))),
            ([9, 9], 4e4, Some((0, Ruling::Clear))),
            ([8, 8], 1e9, Some((0, Ruling::Clear))),
        ] {
            let found = Court::with_one_liar().first(witnesses, risen(axis, Rise::new(pps, false)));
            assert_eq!(found, first, "{witnesses:?} of {axis:?} at {pps}");
        }
    }
}

#[test]
fn on_few_links_an_aimed_flood_waits_for_its_name_and_what_may_be_a_service_is_in_doubt() {
    for (axis, witnesses, first) in [
        (Axis::Syn, [9, 9], Some((10, Ruling::Attack))),
        (Axis::Syn, [9, 0], Some((10, Ruling::Attack))),
        (Axis::Syn, [9, 33], Some((3, Ruling::Attack))),
        (Axis::SmallUdp, [32, 32], None),
        (Axis::SmallUdp, [32, 33], Some((3, Ruling::Attack))),
        (Axis::Packets, [32, 32], None),
    ] {
        assert_eq!(Court::with_one_liar().first(witnesses, risen(axis, Rise::new(1e7, true))), first);
    }
}

#[test]
fn a_doubt_names_its_links_and_holds_while_its_rise_wavers() {
    let mut court = Court::with_one_liar();
    let rise = |pps| risen(Axis::SmallUdp, Rise::new(pps, false));
    for pps in [5e4, 4e4].repeat(60) {
        court.hear(0..100, CALM).hear(20..29, rise(pps)).hear(25..26, rise(1e6));
        assert_eq!(court.ruling(), None);
    }
    let view = court.judge.view(court.now);
    let Some(Doubt::Links(links)) = view.doubt else { panic!("{view:?}") };
    assert_eq!((links.kind, links.count, links.vantages[0]), (FloodKind::Udp, 9, VantageId(25)));
    assert_eq!((view.unconfirmed.unwrap().kind, view.suspect_count), (Some(FloodKind::Udp), 0));
    assert_eq!(court.hear(20..29, rise(2e4)).ruling(), Some(Ruling::Clear));
    assert_eq!(court.judge.view(court.now).doubt, None);
}

#[test]
fn the_view_names_a_late_router_only_if_the_late_ones_deny_the_quorum() {
    for (calm, late, doubt) in [(50, 50, true), (70, 30, false), (10, 5, false)] {
        let mut court = Court::of_100();
        court.hear(0..calm, CALM).hear_copy(0, calm..calm + late, START.wall - LEASE, CALM).ruling();
        let expected = doubt.then_some(Doubt::Late { vantage: VantageId(calm as u32) });
        assert_eq!(court.judge.view(court.now).doubt, expected, "{calm} and {late}");
    }
}

#[test]
fn no_claim_of_a_normal_makes_a_flood_or_a_calm_of_the_usual_mix_on_few_links() {
    for (level, heard) in [(Level(64), 100), (Level::of(4e7), 100), (Level(u8::MAX), 99)] {
        let mut court = Court::with_one_liar();
        court.judge.on_level(VantageId(99), level);
        court.hear(0..9, risen(Axis::Packets, Rise::new(2e6, false))).hear(9..heard, CALM);
        assert_eq!(court.ruling(), None, "{level:?}");
    }
}

#[test]
fn a_failover_is_clear_if_more_links_than_may_lie_have_lost_its_traffic() {
    let vanished = LinkReport::Abstaining(Abstention::Vanished);
    for (axis, losers, report, is_clear) in [
        (Axis::Packets, 9, fallen(2e5), true),
        (Axis::Packets, 9, vanished, true),
        (Axis::Packets, 9, LinkReport::Abstaining(Abstention::NoSamples), false),
        (Axis::Packets, 9, fallen(5e4), false),
        (Axis::Packets, 1, fallen(1e9), false),
        (Axis::SmallUdp, 9, fallen(2e5), false),
    ] {
        let mut court = Court::with_one_liar();
        (9..18).for_each(|it| court.judge.on_level(VantageId(it), Level::of(2e5)));
        court.hear(0..100, CALM).ruling();
        court.hear(0..9, risen(axis, Rise::new(2e5, false))).hear(9..9 + losers, report);
        assert_eq!(court.ruling(), is_clear.then_some(Ruling::Clear), "{axis:?} {losers} {report:?}");
    }
}

#[test]
fn a_liars_fall_does_not_let_that_of_one_large_link_hide_a_flood() {
    let mut court = Court::with_one_liar();
    court.hear(0..100, CALM).ruling();
    court.hear(0..9, risen(Axis::Packets, Rise::new(2e5, false))).hear(9..10, fallen(1e6));
    assert_eq!(court.ruling(), None);
    assert_eq!(court.hear(99..100, fallen(1e6)).ruling(), None, "the liar has forced a clear");
}

impl Court {
    /// The ruling after so many ticks of these reports, with all other links calm.
    fn stand(&mut self, ticks: usize, reports: &[(Range<usize>, LinkReport)]) -> Option<Ruling> {
        (0..ticks).fold(None, |_, _| {
            self.hear(0..100, CALM);
            reports.iter().for_each(|(seats, report)| _ = self.hear(seats.clone(), *report));
            self.ruling()
        })
    }
}

proptest! {
    /// Ten links have lost their traffic, and part of it has come to ten others. The flood is twice the cell's floor.
    #[test]
    fn no_earlier_fall_or_failover_hides_a_flood_whatever_a_liar_says(
        lost_pps in 1e4..1e8_f32,
        moved in prop::option::of(0.1..1.0_f32),
        links in 9..20_usize,
        lie in prop::sample::select(vec![CALM, fallen(1e9), risen(Axis::Packets, Rise::GREATEST)]),
    ) {
        let rise = |pps| risen(Axis::Packets, Rise::new(pps, false));
        let mut scene = vec![(80..90, fallen(lost_pps)), (70..80, moved.map_or(CALM, |it| rise(it * lost_pps)))];
        let mut court = Court::with_one_liar();
        court.stand(1, &[]);
        prop_assert_eq!(court.stand(50, &scene), Some(Ruling::Clear));
        scene.extend([(0..links, rise(8e5 / links as f32)), (99..100, lie)]);
        prop_assert_eq!(court.stand(1, &scene), None);
        prop_assert_eq!(court.stand(50, &scene), None);
        prop_assert_eq!(court.stand(1, &scene[..2]), Some(Ruling::Clear));
    }
}

fn failover() -> [(Range<usize>, LinkReport); 2] {
    [(0..9, risen(Axis::Packets, Rise::new(2e5, false))), (9..18, fallen(2e5))]
}

#[test]
fn a_failover_stays_clear_through_a_silence_or_a_revision_but_not_for_a_judge_that_missed_its_start() {
    let mut court = Court::with_one_liar();
    court.stand(1, &[]);
    assert_eq!(court.stand(100, &failover()), Some(Ruling::Clear));
    assert_eq!(court.after(10 * LEASE), None);
    assert_eq!(court.stand(1, &failover()), Some(Ruling::Clear));
    let [mut revised, mut new] = [(); 2].map(|()| Court { now: court.now, ..Court::with_one_liar() });
    revised.judge.succeed(&court.judge);
    assert_eq!([revised.stand(1, &failover()), new.stand(1, &failover())], [Some(Ruling::Clear), None]);
}

#[test]
#[should_panic(expected = "it reads clear")]
fn known_bug_a_small_flood_on_the_links_that_took_a_failover_reads_clear() {
    let mut court = Court::with_one_liar();
    let scene = |pps| [(0..9, risen(Axis::Packets, Rise::new(pps, false))), (9..18, fallen(2e6))];
    court.stand(1, &[]);
    court.stand(50, &scene(2e6));
    assert!(court.stand(50, &scene(2.4e6)).is_none(), "it reads clear");
}

#[test]
fn links_that_hover_at_half_of_their_normal_renew_no_old_fall() {
    let (mut court, [flood, fall]) = (Court::with_one_liar(), failover());
    court.stand(1, &[]);
    court.stand(100, std::slice::from_ref(&fall));
    court.stand(1, &[]);
    assert!(court.stand(50, &[flood, fall]).is_none(), "it reads clear");
}

#[test]
fn a_failover_whose_links_dip_under_their_limit_together_stays_clear() {
    let mut court = Court::with_one_liar();
    court.stand(1, &[]);
    court.stand(100, &failover());
    court.stand(1, &failover()[1..]);
    assert!(court.stand(50, &failover()).is_some(), "it reads unknown");
}

#[test]
fn a_rise_through_a_cells_largest_links_is_never_clear_even_before_their_normals_are_known() {
    for pps in [1e6, 5e6] {
        let mut court = Court::of(12, Tolerance { most: Some(1), ..QUARTER });
        court.hear(0..3, risen(Axis::Packets, Rise::new(pps, false))).hear(3..12, CALM);
        assert_eq!(court.ruling(), None, "{pps}");
    }
}

#[test]
fn liars_make_no_flood_of_a_crowd_on_a_few_links() {
    let mut court = Court::of_100();
    (0..100).for_each(|it| court.judge.on_level(VantageId(it), Level(64)));
    court.hear(0..25, risen(Axis::Packets, Rise::GREATEST));
    assert_eq!(
        court.hear(25..33, risen(Axis::Packets, Rise::new(135.0 * 65_536.0 / 8.0, false))).ruling(),
        None
    );
}

#[test]
#[should_panic(expected = "flagged late")]
fn known_bug_an_aimed_flood_on_few_links_that_gets_no_name_misses_the_deadline() {
    let found = Court::with_one_liar().first([9, 9], risen(Axis::Fragment, Rise::new(1e6, true)));
    assert!(matches!(found, Some((..=2, Ruling::Attack))), "it is flagged late");
}

#[test]
fn a_second_failover_between_the_same_links_or_others_is_clear_too() {
    for takers in [0..9, 20..29] {
        let (mut court, [(_, rise), fall]) = (Court::with_one_liar(), failover());
        court.stand(1, &[]);
        court.stand(100, &failover());
        court.stand(250, &[]);
        assert_eq!(court.stand(50, &[(takers, rise), fall]), Some(Ruling::Clear));
    }
}

proptest! {
    /// The routers in maintenance carried so many times the traffic of the others, which now have `times` their own.
    #[test]
    fn a_rise_beside_routers_in_maintenance_is_a_flood_only_if_it_is_more_than_they_carried(
        (roster, out) in (9..60_u32).prop_flat_map(|roster| (Just(roster), roster / 2 + 1..=roster * 3 / 5 + 1)),
        times in 3.5..20.0_f32,
        handed_on in prop_oneof![0.05..0.4_f32, 1.0..3.0_f32],
    ) {
        let mut court = Court::of(roster, Tolerance { most: Some(1), ..QUARTER });
        let rise_pps = (times - 1.0) * 1e5;
        let each_pps = handed_on * rise_pps * (roster - out) as f32 / out as f32;
        (0..roster).for_each(|it| court.judge.on_level(VantageId(it), Level::of(if it < out { each_pps } else { 1e5 })));
        court.judge.set_maintenance(|vantage| vantage.0 < out);
        court.hear(out as usize..roster as usize, risen(Axis::Packets, Rise::new(rise_pps, false)));
        prop_assert_eq!(court.ruling(), (handed_on < 1.0).then_some(Ruling::Attack));
    }
}
