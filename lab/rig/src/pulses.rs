//! Plays pulses through random faults that lose no export, and holds each against its record.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::prelude::*;

/// Each with its number of senders.
const LAYOUTS: [(Layout, usize); 6] = [
    (Layout::Twins, 2),
    (Layout::Split, 2),
    (Layout::Lone, 8),
    (Layout::Scattered, 8),
    (Layout::Split, 2),
    (Layout::Lone, 8),
];
pub const FLAWS: [&str; 8] =
    ["lost", "clear", "invented", "nameless", "joined", "parted", "misdated", "missized"];
const VICTIMS: usize = 8;
const DATE_ERROR_S: f64 = 1.0;
const SIZED_AFTER_S: f64 = 2.0;
const SIZE_FACTOR: f64 = 1.5;

struct Pulse {
    victim: String,
    span: Range<f64>,
    pps: f64,
}

/// Prints what is wrong. Gives the layout and the first fault in words, the number of pulses, and their flaws.
pub fn play(seed: u64, faults: u64) -> (String, usize, Vec<&'static str>) {
    play_on(seed, faults, |block| format!("10.{block}.1.9"), 1.0)
}

/// The same for carpets.
pub fn play_carpets(seed: u64, faults: u64) -> (String, usize, Vec<&'static str>) {
    play_on(seed, faults, |block| format!("10.{block}.4.0/{}", [24, 22, 26][block % 3]), 3.0)
}

fn play_on(
    seed: u64,
    faults: u64,
    victim_in: fn(usize) -> String,
    scale: f64,
) -> (String, usize, Vec<&'static str>) {
    let (rng, (layout, senders)) =
        (&mut SmallRng::seed_from_u64(seed), LAYOUTS[seed as usize % LAYOUTS.len()]);
    let (mut scene, mut pulses) =
        (Scene::new(115.0).seed(seed).layout(layout).checked_every(200), Vec::new());
    for victim in (1..=VICTIMS).map(victim_in) {
        let vector = *[Vector::Syn, Vector::Ntp, Vector::Icmp].choose(rng).expect("one");
        let count = rng.random_range(2..=4);
        let (routers, pps) =
            ((0..8).choose_multiple(rng, count), scale * count as f64 * rng.random_range(4e4..1.2e5));
        let mut at_s = WARM + rng.random_range(0.0..10.0);
        while at_s < 70.0 {
            let span = at_s..at_s + rng.random_range(0.0..4.5f64).exp2();
            at_s = span.end + rng.random_range(3.5..9.0);
            scene = scene.with(flood(vector, &victim, pps).through(routers.clone()).during(span.clone()));
            pulses.push(Pulse { victim: victim.clone(), span, pps });
        }
    }
    let mut titles = Vec::new();
    for _ in 0..faults {
        let (from_s, (title, fault)) = (rng.random_range(35.0..45.0), fault(senders, rng));
        scene = scene.fault(from_s..from_s + rng.random_range(1.0..25.0), fault);
        titles.push(title);
    }
    let outcome = scene.run();
    let flaws = flaws(&outcome, &pulses);
    for (flaw, what) in &flaws {
        println!("{seed} {layout:?} {:.1?} {flaw}: {what}", outcome.plot.faults);
    }
    let title = format!("{layout:?}, {}", titles.first().unwrap_or(&"no fault"));
    (title, pulses.len(), flaws.into_iter().map(|(flaw, _)| flaw).collect())
}

fn fault(senders: usize, rng: &mut SmallRng) -> (&'static str, Fault) {
    let (servers, senders) = (
        Servers(*[0, 0, 0, 1, 2].choose(rng).expect("one")..3),
        Collectors(0..rng.random_range(1..=senders)),
    );
    match rng.random_range(0..6) {
        0 => ("servers killed", Fault::Kill(servers)),
        1 => ("servers paused", Fault::Pause(servers)),
        2 => ("servers cut off", Fault::Isolate(servers)),
        3 => ("servers overloaded", Fault::Overloaded(servers, rng.random_range(0.0..100.0))),
        4 => ("senders paused", Fault::Pause(senders)),
        _ => ("senders cut off", Fault::Isolate(senders)),
    }
}

fn flaws(outcome: &Outcome, pulses: &[Pulse]) -> Vec<(&'static str, String)> {
    let meet = |attack: &Attack, pulse: &Pulse| {
        attack.victim.is_none_or(|it| it == net(&pulse.victim))
            && attack.dated.start <= pulse.span.end
            && pulse.span.start <= attack.dated.end
    };
    let are_senders_away = |at_s: f64| {
        let of_senders =
            |it: &Fault| matches!(it, Fault::Pause(Collectors(_)) | Fault::Isolate(Collectors(_)));
        outcome
            .plot
            .faults
            .iter()
            .any(|(span, it)| of_senders(it) && (span.start..span.end + 1.0).contains(&at_s))
    };
    let mut flaws = Vec::new();
    for attack in &outcome.history.attacks {
        if !pulses.iter().any(|pulse| meet(attack, pulse)) {
            flaws.push(("invented", attack.to_string()));
        } else if attack.victim.is_none() {
            flaws.push(("nameless", attack.to_string()));
        }
    }
    for pulse @ Pulse { victim, span, pps } in pulses {
        let own = Vec::from_iter(outcome.attacks().into_iter().filter(|it| meet(it, pulse)));
        let flaw = match own[..] {
            [] => "lost",
            _ if outcome.clear_s(span.start + 1.2..span.end) > 0.0 => "clear",
            _ if own.iter().any(|it| pulses.iter().filter(|pulse| meet(it, pulse)).count() > 1) => "joined",
            [_, _, ..] => "parted",
            [Attack { dated, .. }]
                if (dated.start - span.start).abs().max((dated.end - span.end).abs()) > DATE_ERROR_S =>
            {
                "misdated"
            }
            // A verdict is never changed, so it lacks the routers that were away.
            [Attack { shown, .. }] if are_senders_away(shown.end) => continue,
            [Attack { peak, .. }]
                if span.end > span.start + SIZED_AFTER_S
                    && (peak.pps as f64 / pps).ln().abs() > SIZE_FACTOR.ln() =>
            {
                "missized"
            }
            _ => continue,
        };
        let own = Vec::from_iter(own.iter().map(ToString::to_string)).join("; ");
        flaws.push((flaw, format!("{victim} {span:.1?} {pps:.0} pps | {own}")));
    }
    flaws
}
