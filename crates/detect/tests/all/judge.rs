use std::ops::Range;
use std::time::Duration;

use floodwatch_detect::{Bounds, geometric_median, length};
use floodwatch_model::names::VantageId;
use floodwatch_model::note::Relearn;
use floodwatch_model::report::{AXES, Axes, Axis, DropReason, Report, Score, Stance};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, TICK, UnixMs};
use floodwatch_model::verdict::{FloodKind, Ruling};
use proptest::prelude::*;

use crate::support::{Court, calm, target, witness};

const VICTIM: &str = "203.0.113.0/24";
const INNOCENT: &str = "192.0.2.0/24";
const MS: Duration = Duration::from_millis(1);

fn loudest_lie() -> Report {
    Report {
        anomalous: Axes::ALL,
        kind: Some(FloodKind::Amplification),
        scores: [Score::MAX; AXES],
        excess_pps: u32::MAX,
        excess_kbps: u32::MAX,
        targets: [Some(target(INNOCENT)); 6],
        ..calm()
    }
}

#[test]
fn every_roster_has_sound_bounds() {
    for roster in 1..3000 {
        for share in [0.0, 0.1, 0.25, 1.0 / 3.0, 0.4] {
            let Bounds { liars, witnesses_needed, clear_quorum, .. } = Bounds::new(roster, share);
            for needed in [witnesses_needed, clear_quorum] {
                assert!(liars < needed && needed <= roster - liars, "{roster} at {share}");
            }
        }
    }
    let needed = [12, 100, 1250].map(|roster| Bounds::new(roster, 0.25).witnesses_needed);
    assert_eq!(needed, [5, 33, 373]);
}

#[test]
fn the_witness_test_has_the_stated_edge() {
    let with = |honest: u32| {
        [(0..25, loudest_lie()), (25..25 + honest, witness(VICTIM)), (25 + honest..100, calm())]
    };
    assert_eq!(Court::new().ruling(3, &with(7)), Some(Ruling::Clear));
    assert_eq!(Court::new().ruling(3, &with(8)), Some(Ruling::Attack));
    let silenced = |honest: u32| [(0..25, calm()), (25..25 + honest, witness(VICTIM))];
    assert_eq!(Court::new().ruling(3, &silenced(32)), None);
    assert_eq!(Court::new().ruling(1, &silenced(33)), Some(Ruling::Attack));
}

#[test]
fn witnesses_on_different_axes_do_not_add_up() {
    let udp = Report { anomalous: Axes::NONE.with(Axis::Udp), ..witness(VICTIM) };
    assert_eq!(Court::new().ruling(3, &[(0..20, udp), (20..40, witness(VICTIM)), (40..100, calm())]), None);
}

#[test]
fn an_alarm_does_not_wait_for_the_tick() {
    let mut court = Court::new();
    court.ruling(2, &[(0..100, calm())]);
    assert_eq!(court.after(MS, &[(0..32, witness(VICTIM))]), None);
    assert_eq!(court.after(MS, &[(32..33, witness(VICTIM))]).unwrap().ruling, Ruling::Attack);
}

#[test]
fn liars_steer_no_evidence_even_when_they_bring_the_alarm_forward() {
    let mut court = Court::new();
    court.ruling(2, &[(0..25, loudest_lie()), (25..100, calm())]);
    assert_eq!(court.after(MS, &[(25..33, witness(VICTIM))]), None);
    let evidence = court.after(MS, &[(33..58, witness(VICTIM))]).unwrap().evidence;
    assert_eq!((evidence.kind, evidence.targets), (Some(FloodKind::Syn), vec![VICTIM.parse().unwrap()]));
    assert_eq!((evidence.pps, evidence.bps), (33 * 1000, 33 * 500_000));
}

#[test]
fn an_alarm_with_no_agreed_evidence_is_late_by_one_tick_at_most() {
    let mut court = Court::new();
    court.ruling(2, &[(0..100, calm())]);
    assert_eq!(court.after(MS, &[(0..40, Report { anomalous: Axes::VOLUME, ..calm() })]), None);
    let evidence = court.after(TICK, &[]).unwrap().evidence;
    assert_eq!((evidence.kind, evidence.targets), (None, vec![]));
}

#[test]
fn volume_needs_as_many_votes_as_any_kind() {
    let voter = Report { anomalous: Axes::VOLUME, kind: Some(FloodKind::Volume), ..calm() };
    for (voters, kind) in [(32, None), (33, Some(FloodKind::Volume))] {
        let words = [(0..voters, voter), (voters..60, Report { kind: None, ..voter })];
        assert_eq!(Court::new().after(TICK, &words).unwrap().evidence.kind, kind);
    }
}

/// A score on the SYN axis alone, with no witness's vote.
fn raised(deviations: f32) -> Report {
    let mut report = calm();
    report.scores[Axis::Syn as usize] = Score::new(deviations);
    report
}

/// The ticks until a server would close the alarm, if that is within 200 s.
fn ticks_to_close(court: &mut Court, words: &[(Range<u32>, Report)]) -> Option<usize> {
    let mut calm_ticks = 0;
    (1..4000).find(|_| {
        calm_ticks = if court.ruling(1, words) == Some(Ruling::Attack) { 0 } else { calm_ticks + 1 };
        calm_ticks == 40
    })
}

#[test]
fn a_remnant_of_a_faint_flood_keeps_its_alarm_open_for_two_minutes_at_most() {
    let remnant = [(0..33, raised(1.0)), (33..100, calm())];
    let after_faint_flood = |ticks, words: &[_]| {
        let mut court = Court::new();
        assert_eq!(court.ruling(ticks, &remnant), Some(Ruling::Clear));
        assert_eq!(court.ruling(3, &[(0..33, witness(VICTIM)), (33..100, calm())]), Some(Ruling::Attack));
        ticks_to_close(&mut court, words).unwrap()
    };
    assert!((2400..2450).contains(&after_faint_flood(300, &remnant)));
    assert_eq!(after_faint_flood(100, &remnant), 40);
    // Liars and the margin are no remnant.
    assert_eq!(
        after_faint_flood(300, &[(0..25, loudest_lie()), (25..32, raised(4.0)), (32..100, calm())]),
        40
    );
}

#[test]
fn no_remnant_reopens_an_alarm_that_liars_let_close_with_old_stamps() {
    for age_ms in (0..950).step_by(50) {
        let mut court = Court::new();
        court.ruling(300, &[(0..33, raised(1.0)), (33..100, calm())]);
        court.ruling(3, &[(0..33, witness(VICTIM)), (33..100, calm())]);
        // A server counts the calm from the findings' `seen`.
        let mut closes = court.now.wall + CALM_BEFORE_CLEAR;
        for _ in 0..200 {
            let is_open = court.now.wall + TICK < closes;
            let end = if is_open { court.now.wall - MS * age_ms } else { court.now.wall };
            (0..25).for_each(|seat| _ = court.deliver(seat, Report { end, ..raised(1.0) }));
            let finding = court.after(TICK, &[(25..33, raised(1.0)), (33..100, calm())]).unwrap();
            if finding.ruling == Ruling::Attack {
                assert!(is_open, "stamps {age_ms} ms old: {finding:?}");
                closes = closes.max(finding.seen + CALM_BEFORE_CLEAR);
            }
        }
    }
}

#[test]
fn noise_that_outlasts_a_plain_flood_does_not_hold_its_alarm() {
    let mut court = Court::new();
    assert_eq!(court.ruling(300, &[(0..100, raised(15.0))]), Some(Ruling::Attack));
    assert_eq!(ticks_to_close(&mut court, &[(0..100, raised(1.5))]), Some(40));
}

#[test]
fn a_wide_udp_target_is_a_carpet_and_covers_its_parts() {
    let mut report = Report { kind: Some(FloodKind::Udp), ..witness("198.18.16.0/20") };
    report.targets[1] = Some(target("198.18.17.0/24"));
    let evidence = Court::new().after(TICK, &[(0..60, report)]).unwrap().evidence;
    assert_eq!(evidence.kind, Some(FloodKind::Carpet));
    assert_eq!(evidence.targets, ["198.18.16.0/20".parse().unwrap()]);
}

#[test]
fn the_distance_test_finds_what_no_vantage_can_see() {
    let thin = |deviations| Report { scores: [Score::new(deviations); AXES], ..calm() };
    let mut court = Court::new();
    assert_eq!(court.ruling(3, &[(0..25, loudest_lie()), (25..100, thin(0.7))]), Some(Ruling::Clear));
    assert_eq!(court.ruling(3, &[(0..25, calm()), (25..100, thin(1.1))]), Some(Ruling::Attack));
    assert_eq!(court.ruling(60, &[(0..25, calm()), (25..100, thin(0.7))]), Some(Ruling::Attack));
    assert_eq!(court.ruling(1, &[(0..25, loudest_lie()), (25..100, calm())]), Some(Ruling::Clear));
}

#[test]
fn a_lease_ends_a_second_after_the_oldest_report_that_the_quorum_needs() {
    let mut court = Court::new();
    court.after(TICK, &[(0..100, calm())]);
    let oldest = court.now.wall;
    let finding = court.after(TICK * 10, &[(0..64, calm())]).unwrap();
    assert_eq!((finding.since, finding.seen, finding.valid_until), (oldest, court.now.wall, oldest + LEASE));
    assert_eq!(court.after(TICK * 10, &[(0..64, calm())]), None);
    assert_eq!(court.after(TICK, &[(0..65, calm())]).unwrap().since, court.now.wall);
}

#[test]
fn a_pause_of_the_judge_breaks_its_run() {
    let mut court = Court::new();
    court.after(TICK, &[(0..100, calm())]);
    assert_eq!(court.after(LEASE * 3, &[(0..100, calm())]).unwrap().since, court.now.wall);
}

#[test]
fn replays_and_wrong_stamps_count_for_nothing() {
    let mut court = Court::new();
    let now = court.now.wall;
    for (end, outcome) in [
        (now - LEASE, Err(DropReason::Late)),
        (now - TICK, Ok(())),
        (now - TICK, Err(DropReason::Duplicate)),
        (now - TICK * 2, Err(DropReason::Replayed)),
        (now + TICK * 3, Err(DropReason::Future)),
        (UnixMs(u64::MAX), Err(DropReason::Future)),
        (now, Ok(())),
    ] {
        assert_eq!(court.deliver(0, Report { end, ..calm() }), outcome);
    }
    (0..100).for_each(|seat| court.deliver(seat, Report { end: now + TICK * 2, ..calm() }).unwrap());
    assert_eq!(court.after(MS, &[]).unwrap().valid_until, now + LEASE);
}

#[test]
fn a_judge_whose_clock_steps_back_recovers_at_once() {
    let mut court = Court::new();
    court.after(TICK, &[(0..100, witness(VICTIM))]);
    court.now.wall = court.now.wall - LEASE * 5;
    assert_eq!(court.ruling(1, &[]), None);
    assert_eq!(court.ruling(1, &[(0..100, calm())]), Some(Ruling::Clear));
}

#[test]
fn settled_vantages_are_excused_up_to_the_budget() {
    let settled = Report { stance: Stance::Settled, anomalous: Axes::VOLUME, ..calm() };
    let relearned = Report { stance: Stance::Relearned, ..calm() };
    assert_eq!(Court::new().ruling(3, &[(0..10, settled), (10..65, calm())]), Some(Ruling::Clear));
    assert_eq!(Court::new().ruling(3, &[(0..11, settled), (11..65, calm())]), None);
    assert_eq!(Court::new().ruling(3, &[(0..43, settled), (43..100, calm())]), Some(Ruling::Attack));
    assert_eq!(Court::new().ruling(3, &[(0..33, settled), (33..100, relearned)]), Some(Ruling::Attack));
}

#[test]
fn leave_to_relearn_needs_a_quiet_cell_within_its_budget() {
    let relearned = Report { stance: Stance::Relearned, ..calm() };
    for (earlier, by_operator, expected) in
        [(5, false, Relearn::IfLasting), (6, false, Relearn::No), (6, true, Relearn::Now)]
    {
        let mut court = Court::new();
        let mut told = Vec::new();
        court.ruling(310, &[(0..100, calm())]);
        if by_operator {
            court.judge.relearn(court.now);
        }
        while told.len() < 50 {
            court.after(TICK, &[(0..5, witness(VICTIM)), (5..5 + earlier, relearned), (20..100, calm())]);
            court.judge.notes(court.now, false, |_, note| told.push(note.relearn));
        }
        told.dedup();
        assert_eq!(told, [expected]);
    }
}

#[test]
fn the_view_tells_suspects_from_the_late_and_the_silent() {
    let mut court = Court::new();
    for _ in 0..110 {
        court.after(TICK, &[(0..12, witness(INNOCENT)), (20..100, calm())]);
        for seat in 12..15 {
            let late = Report { end: court.now.wall - LEASE * 2, ..witness(VICTIM) };
            assert_eq!(court.deliver(seat, late), Err(DropReason::Late));
        }
    }
    let view = court.judge.view(court.now);
    assert_eq!((view.calm, view.anomalous, view.late, view.silent), (80, 12, 3, 5));
    assert_eq!(view.suspects, (0..12).map(VantageId).collect::<Vec<_>>());
    assert_eq!(view.unconfirmed.unwrap().targets, [INNOCENT.parse().unwrap()]);
}

#[test]
fn the_geometric_median_of_a_triangle_is_its_fermat_point() {
    let point = |x, y| [x, y, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0];
    let [x, y, ..] = geometric_median(&mut [point(-3.0, 0.0), point(3.0, 0.0), point(0.0, 12.0)]);
    assert!(x.abs() < 0.05 && (y - 3f32.sqrt()).abs() < 0.05, "{x} {y}");
}

fn any_lie() -> impl Strategy<Value = Report> {
    let stances = [Stance::Voting, Stance::Abstaining, Stance::Settled, Stance::Relearned];
    (prop::sample::select(stances.to_vec()), any::<u8>(), any::<[u8; AXES]>()).prop_map(
        |(stance, axes, scores)| Report {
            stance,
            anomalous: Axes(axes),
            scores: scores.map(Score),
            ..loudest_lie()
        },
    )
}

proptest! {
    #[test]
    fn no_lies_make_a_wrong_ruling(lies in prop::collection::vec(any_lie(), 1..4), heard in 0..=75u32) {
        let liars = (0..25).zip(lies.iter().cycle()).map(|(seat, &lie)| (seat..seat + 1, lie));
        let with = |honest| liars.clone().chain([(25..25 + heard, honest)]).collect::<Vec<_>>();
        let in_calm = Court::new().ruling(3, &with(calm()));
        prop_assert!(in_calm != Some(Ruling::Attack) && (heard < 65 || in_calm.is_some()));
        let in_flood = Court::new().ruling(3, &with(witness(VICTIM)));
        prop_assert!(in_flood != Some(Ruling::Clear) && (heard < 33 || in_flood.is_some()));
    }

    #[test]
    fn the_median_stays_within_the_proven_bound(
        honest in prop::collection::vec(prop::array::uniform8(0f32..2.0), 56..100),
        lie in prop::array::uniform8(0f32..16.0),
    ) {
        let (bounds, heard) = (Bounds::new(100, 0.25), honest.len() + 32);
        let inside = |point: [f32; AXES]| point.map(|x| x * (bounds.honest_radius() / length(point)).min(1.0));
        let mut points: Vec<_> = honest.into_iter().map(inside).chain([lie; 32]).collect();
        prop_assert!(length(geometric_median(&mut points)) <= bounds.distance_threshold(heard).unwrap());
    }
}
