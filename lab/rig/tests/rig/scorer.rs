//! The scorer finds each flaw that is planted in a right history.

use floodwatch_rig::History;
use floodwatch_rig::prelude::*;
use floodwatch_rig::score::Flaw;

/// Cuts the first attack in two, at these times.
fn split(history: &mut History, end_s: f64, begin_s: f64) {
    let mut second = history.attacks[0].clone();
    (history.attacks[0].shown.end, history.attacks[0].dated.end) = (end_s, end_s);
    (second.shown.start, second.dated.start) = (begin_s, begin_s);
    history.attacks.push(second);
}

#[test]
fn each_planted_flaw_is_found_and_no_other() {
    let mut outcome = Scene::new(60.0)
        .with(flood(Vector::Syn, "10.1.2.3", 2e5).during(WARM..40.0))
        .with(flood(Vector::Ntp, "10.2.0.0/23", 4e5).during(45.0..50.0))
        .run();
    outcome.history.attacks.retain(|attack| attack.victim.is_some());
    let right = outcome.assert_right().assert_victims(["10.1.2.3", "10.2.0.0/23"]).history.clone();
    let mut check = |expected: &[Flaw], plant: fn(&mut History)| {
        outcome.history = right.clone();
        plant(&mut outcome.history);
        assert_eq!(
            Vec::from_iter(outcome.score().wrong.iter().map(|wrong| wrong.flaw)),
            expected,
            "{outcome}"
        );
    };
    check(&[Flaw::False, Flaw::Missed], |it| it.attacks[0].victim = Some(net("10.1.2.4")));
    check(&[Flaw::False, Flaw::Missed], |it| it.attacks[0].shown.start = 29.9);
    check(&[Flaw::False, Flaw::Missed], |it| it.attacks[0].id.region = "r1".parse().unwrap());
    check(&[Flaw::False], |it| {
        it.attacks.push(Attack { victim: None, shown: 9.0..12.0, dated: 9.0..10.0, ..it.attacks[0].clone() })
    });
    check(&[Flaw::Wide, Flaw::Missed], |it| it.attacks[0].victim = Some(net("10.1.2.0/23")));
    check(&[], |it| it.attacks[0].victim = Some(net("10.1.2.0/24")));
    check(&[Flaw::Stale, Flaw::Missed], |it| it.attacks[0].shown = 43.1..44.0);
    check(&[Flaw::LeftOpen], |it| it.attacks[0].shown.end = 50.1);
    check(&[Flaw::Misdated], |it| it.attacks[0].dated.start = 28.9);
    check(&[Flaw::Misdated], |it| it.attacks[0].dated.end = 41.1);
    check(&[Flaw::Vector], |it| it.attacks[0].vectors.push(Vector::Ntp));
    check(&[Flaw::Oversized], |it| it.attacks[0].peak.pps = 410_000);
    check(&[Flaw::Undersized], |it| it.attacks[0].peak.pps = 80_000);
    check(&[Flaw::Missed], |it| _ = it.attacks.remove(0));
    check(&[Flaw::Partial], |it| it.attacks[1].victim = Some(net("10.2.0.0/24")));
    check(&[Flaw::EndedEarly], |it| it.attacks[0].dated.end = 38.5);
    check(&[Flaw::EndedEarly, Flaw::Twice], |it| split(it, 34.0, 34.1));
    check(&[Flaw::Twice], |it| split(it, 34.0, 34.0));
    check(&[Flaw::Clear], |it| it.clear.values_mut().for_each(|spans| spans.push(31.2..31.3)));
    check(&[Flaw::Broken], |it| _ = it.broken.insert("a promise", String::new()));
}
