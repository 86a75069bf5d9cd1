//! Who is sent what, and how notes change that.

use floodwatch_model::counters::SLOT;
use floodwatch_model::note::{Hearing, Relearn, is_in_pause};
use floodwatch_model::report::Report;
use floodwatch_model::time::{LEASE, TICK};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::{Court, Stream, Vantage, calm, normal, syn_flood};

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
fn calm_reports_go_in_turn_and_anomalous_ones_to_all() {
    let mut vantage = Vantage::warm(1, 0);
    assert_eq!(sent(&mut vantage, &normal(1.0)), [10; 3]);
    // One more calm tick, the news seven times, and the 28 ticks as a witness that it does not fall on.
    assert_eq!(sent(&mut vantage, &syn_flood(5.0)), [1 + 7 + 28, 7 + 28, 7 + 28]);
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
