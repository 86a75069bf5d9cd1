//! Who is sent what, and how notes change that.

use std::time::Duration;

use floodwatch_model::counters::SLOT;
use floodwatch_model::note::{Hearing, Note, Relearn, is_in_pause};
use floodwatch_model::report::{Axes, Axis, Report};
use floodwatch_model::time::{LEASE, TICK};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::{Court, Packet, Stream, Vantage, calm, flood, normal, syn_flood, target, witness};

/// Plays on until the next 30 ticks hold no pause.
fn pass_the_pause(vantage: &mut Vantage) {
    while (1..=150).any(|slots| is_in_pause(vantage.now + SLOT * slots)) {
        vantage.slot(Some(&normal(1.0)));
    }
}

/// The datagrams for each judge in 30 ticks.
fn sent(vantage: &mut Vantage, streams: &[Stream]) -> [u32; 3] {
    let sent = (0..150).filter_map(|_| vantage.slot(Some(streams)));
    sent.fold([0; 3], |sum, outgoing| {
        std::array::from_fn(|judge| sum[judge] + u32::from(outgoing.copies[judge]))
    })
}

#[test]
fn changes_go_to_all_judges_and_renewals_in_turn() {
    let mut vantage = Vantage::warm(1, 0);
    assert_eq!(sent(&mut vantage, &normal(1.0)), [10; 3]);
    let mut first_half_second = [0; 3];
    for outgoing in (0..56).filter_map(|_| vantage.slot(Some(&syn_flood(5.0)))) {
        let is_witness = u8::from(!outgoing.report.anomalous.is_empty());
        (0..3).for_each(|judge| first_half_second[judge] += is_witness * outgoing.copies[judge]);
    }
    // The news seven times, and the nine ticks that it does not fall on.
    assert_eq!(first_half_second, [7 + 9; 3]);
    vantage.play(2.0, &syn_flood(5.0));
    assert_eq!(sent(&mut vantage, &syn_flood(5.0)), [10; 3]);

    let mut first = |streams: &[Stream], is_it: fn(Axes) -> bool| {
        let mut sent = (0..300).filter_map(|_| vantage.slot(Some(streams)));
        sent.find(|outgoing| is_it(outgoing.report.anomalous)).map(|outgoing| outgoing.copies)
    };
    let reflected = flood(Packet::Reflected, [target("203.0.113.0/24")], 5.0);
    assert_eq!(first(&reflected, |axes| axes.has(Axis::Reflected as usize)), Some([1; 3]));
    assert_eq!(first(&normal(1.0), Axes::is_empty), Some([1; 3]));
}

#[test]
fn repetition_is_bounded_and_stops_for_an_overloaded_judge() {
    let mut vantage = Vantage::warm(1, 0);
    for _ in 0..20 {
        vantage.reporter.on_note(1, &vantage.note(Hearing::Nothing, Relearn::No));
    }
    pass_the_pause(&mut vantage);
    assert_eq!(sent(&mut vantage, &normal(1.0)), [300; 3]);
    vantage.reporter.on_note(0, &vantage.note(Hearing::Overloaded, Relearn::No));
    vantage.reporter.on_note(1, &vantage.note(Hearing::Nothing, Relearn::No));
    pass_the_pause(&mut vantage);
    assert_eq!(sent(&mut vantage, &normal(1.0)), [10, 300, 300]);
}

#[test]
fn a_vantage_that_no_judge_answers_sends_to_all() {
    let mut vantage = Vantage::warm(1, 0);
    vantage.play(17.0, &normal(1.0));
    pass_the_pause(&mut vantage);
    assert_eq!(sent(&mut vantage, &normal(1.0)), [30; 3]);
}

#[test]
fn notes_carry_a_quorum_through_heavy_loss_and_then_end_the_repeats() {
    let (mut court, mut rng) = (Court::new(), SmallRng::seed_from_u64(1));
    let mut vantages: Vec<_> = (0..75).map(|seed| Vantage::warm(1000, seed)).collect();
    court.now.wall = vantages[0].now;
    let (streams, mut valid_until) = (normal(1.0), court.now.wall + LEASE);
    let (mut unknown_slots, mut last_second) = (0, 0);
    for slot in 0..2000 {
        let loss = if (100..1300).contains(&slot) { 0.95 } else { 0.0 };
        court.now = court.now + SLOT;
        for (seat, vantage) in (0..).zip(&mut vantages) {
            let Some(outgoing) = vantage.slot(Some(&streams)) else { continue };
            last_second += if slot >= 1900 { u32::from(outgoing.copies[0]) } else { 0 };
            if (0..outgoing.copies[0]).any(|_| !rng.random_bool(loss)) {
                court.deliver(seat, outgoing.report).unwrap();
            }
        }
        valid_until = court.judge.poll(court.now).map_or(valid_until, |finding| finding.valid_until);
        court.judge.notes(court.now, false, |seat, note| vantages[seat].reporter.on_note(0, &note));
        unknown_slots += u32::from(valid_until <= court.now.wall);
    }
    assert_eq!((unknown_slots, last_second), (0, 75 * 20 / 3));
}

/// For how many slots after its alarm no judge vouches for a flood, if 95% of the reports and of the
/// notes are lost from `lossy_from` slots after its onset.
fn slots_unknown_in_a_flood(lossy_from: u32, seed: u64) -> u32 {
    let (mut courts, mut rng) = ([(); 3].map(|()| Court::new()), SmallRng::seed_from_u64(seed));
    let mut vantages: Vec<_> = (0..75).map(|seed| Vantage::warm(100, seed)).collect();
    let (streams, mut valid_until, mut unknown_slots) = (syn_flood(5.0), None, 0);
    courts.iter_mut().for_each(|court| court.now.wall = vantages[0].now);
    for slot in 0..lossy_from + 300 {
        let mut arrives = || slot < lossy_from || rng.random_bool(0.05);
        let sent: Vec<_> = vantages.iter_mut().map(|vantage| vantage.slot(Some(&streams))).collect();
        for (judge, court) in courts.iter_mut().enumerate() {
            court.now = court.now + SLOT;
            for (seat, outgoing) in (0..).zip(&sent).filter_map(|(seat, sent)| Some((seat, (*sent)?))) {
                if (0..outgoing.copies[judge]).any(|_| arrives()) {
                    court.deliver(seat, outgoing.report).unwrap();
                }
            }
            valid_until = valid_until.max(court.judge.poll(court.now).map(|finding| finding.valid_until));
            court.judge.notes(court.now, false, |seat, note| {
                if arrives() {
                    vantages[seat].reporter.on_note(judge, &note);
                }
            });
        }
        unknown_slots += u32::from(valid_until.is_some_and(|until| until <= courts[0].now.wall));
    }
    assert!(valid_until.is_some());
    unknown_slots
}

#[test]
fn an_alarm_stays_up_when_the_flood_fills_the_link_both_ways() {
    for (lossy_from, seed) in [7, 30, 100, 150, 200, 250].into_iter().zip(0..) {
        assert_eq!(slots_unknown_in_a_flood(lossy_from, seed), 0, "from slot {lossy_from}");
    }
}

#[test]
fn a_judge_that_was_paused_deaf_or_overloaded_asks_for_no_repeats() {
    let mut court = Court::new();
    let mut tick = |span, seats, overloaded| {
        court.after(span, &[(seats, calm())]);
        court.judge.notes(court.now, overloaded, |_, note| assert_eq!(note.hearing, Hearing::Enough));
    };
    tick(TICK, 0..100, false);
    tick(LEASE * 3, 0..1, false);
    (0..60).for_each(|_| tick(TICK, 0..0, false));
    (0..60).for_each(|_| tick(TICK, 0..5, true));
    tick(TICK, 0..100, false);
}

/// What a judge says over 15 ticks, in which the first `talking` seats claim to repeat, in a pause.
fn hearings_after_a_pause(talking: u32) -> Vec<Hearing> {
    let (mut court, mut told) = (Court::new(), Vec::new());
    court.now = court.now + TICK * 36;
    court.after(TICK, &[(0..100, calm())]);
    for _ in 0..15 {
        court.after(TICK, &[(0..talking, Report { repeating: true, ..calm() })]);
        court.judge.notes(court.now, false, |seat, note| told.extend((seat == 99).then_some(note.hearing)));
    }
    told
}

#[test]
fn liars_alone_cannot_hush_a_cell() {
    assert_eq!(hearings_after_a_pause(25)[..2], [Hearing::Gaps, Hearing::Nothing]);
    assert_eq!(hearings_after_a_pause(26)[0], Hearing::Overloaded);
}

/// What seat 0, whose ticks end with the judge's, is told in the second after these reports. Each comes
/// with its age, a tick after the last.
fn hearings_after(reports: &[(Duration, Report)]) -> Vec<Hearing> {
    let (mut court, mut told) = (Court::new(), Vec::new());
    court.after(TICK * 4, &[(0..100, calm())]);
    court.now = court.now + LEASE * 2;
    for tick in 0..reports.len() + 20 {
        court.after(TICK, &[(1..100, calm())]);
        if let Some(&(age, report)) = reports.get(tick) {
            let _late = court.deliver(0, Report { end: court.now.wall - age, ..report });
        }
        court.judge.notes(court.now, false, |seat, note| told.extend((seat == 0).then_some(note.hearing)));
    }
    told.dedup();
    told
}

#[test]
fn a_vantage_is_asked_for_more_only_if_it_has_more_to_give() {
    let (repeat, asked) = (Report { repeating: true, ..calm() }, [Hearing::Gaps, Hearing::Nothing]);
    // Only the top level sends in a tick's fourth slot, and a new witness at any level.
    assert_eq!(hearings_after(&[(SLOT * 2, repeat)]), []);
    assert_eq!(hearings_after(&[(SLOT, repeat)]), asked);
    assert_eq!(hearings_after(&[(SLOT * 2, calm())]), asked);
    assert_eq!(hearings_after(&[(SLOT * 2, Report { repeating: true, ..witness("203.0.113.0/24") })]), asked);
}

#[test]
fn a_vantage_that_was_told_to_stop_is_asked_again_when_it_goes_missing() {
    let (mut court, mut told) = (Court::new(), Vec::new());
    for tick in 0..20 {
        court.after(TICK, &[(1..100, calm())]);
        let is_dropping = tick < 4;
        if is_dropping {
            court.deliver(0, Report { end: court.now.wall - SLOT * 2, repeating: true, ..calm() }).unwrap();
        }
        let tell = |seat, note: Note| told.extend((seat == 0).then_some(note.hearing));
        court.judge.notes(court.now, is_dropping, tell);
    }
    told.dedup();
    assert_eq!(told, [Hearing::Overloaded, Hearing::Gaps, Hearing::Nothing]);
}

#[test]
fn a_vantage_whose_reports_keep_coming_late_is_told_to_send_less() {
    assert_eq!(hearings_after(&[(LEASE, calm()); 4]), [Hearing::Overloaded]);
    assert_eq!(hearings_after(&[(LEASE, calm()); 2]), [Hearing::Gaps, Hearing::Nothing]);
}

#[test]
fn a_judge_that_is_behind_is_spared_for_a_while_but_gets_the_news() {
    let mut vantage = Vantage::warm(1, 0);
    let behind = |vantage: &Vantage| Note {
        newest: vantage.now - LEASE * 6,
        ..vantage.note(Hearing::Overloaded, Relearn::No)
    };
    vantage.reporter.on_note(0, &behind(&vantage));
    assert_eq!(sent(&mut vantage, &normal(1.0)), [6, 10, 10]);
    vantage.play(1.5, &normal(1.0));
    assert_eq!(sent(&mut vantage, &normal(1.0)), [10; 3]);
    vantage.reporter.on_note(0, &behind(&vantage));
    let mut reports = (0..30).filter_map(|_| vantage.slot(Some(&syn_flood(5.0))));
    assert_eq!(reports.find(|outgoing| !outgoing.report.anomalous.is_empty()).unwrap().copies, [1; 3]);
}

#[test]
fn a_judge_that_keeps_asking_brings_no_more_repeats_on_the_others() {
    let mut vantage = Vantage::warm(1, 0);
    for (judge, hearing) in [(0, Hearing::Nothing), (1, Hearing::Overloaded), (2, Hearing::Overloaded)] {
        vantage.reporter.on_note(judge, &vantage.note(hearing, Relearn::No));
    }
    vantage.play(2.0, &normal(1.0));
    vantage.reporter.on_note(0, &vantage.note(Hearing::Nothing, Relearn::No));
    pass_the_pause(&mut vantage);
    assert_eq!(sent(&mut vantage, &normal(1.0)), [300, 10, 10]);
}

#[test]
fn a_vantage_that_was_silent_because_it_stalled_does_not_repeat() {
    let mut vantage = Vantage::warm(1, 0);
    for hearing in [Hearing::Gaps, Hearing::Nothing] {
        let note = Note { newest: vantage.now - TICK * 3, ..vantage.note(hearing, Relearn::No) };
        vantage.reporter.on_note(0, &note);
    }
    assert_eq!(sent(&mut vantage, &normal(1.0)), [10; 3]);
}
