//! Tells a story twice, once with f routers lying about every flood, and blames them for what went wrong only then.

use floodwatch_routers::traffic::{Traffic, forgery, service};
use floodwatch_routers::{Draw, Event};
use floodwatch_synth::scenario::Role;
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::SmallRng;

use super::story::{VECTORS, prefix_in};
use super::{Check, Story, newly_wrong};
use crate::score::Flaw;

/// How long the liars work on a baseline before a flood, and keep the flood up after it.
const PATIENCE_S: f64 = 40.0;

pub(super) fn check(story: &Story) -> Vec<Check> {
    let (honest, mut rng) = (story.scene().run(), story.rng(1));
    let lies = honest
        .script
        .events
        .iter()
        .filter_map(|event| Some(lie_about(event, &mut rng)?.through(story.liars())));
    let (honest, lying) = (honest.score(), story.scene().hiding(story.liars()).with_all(lies).run().score());
    let check = |name, flaws: &[Flaw]| {
        Check::new(
            name,
            lying.floods.len(),
            newly_wrong(&honest, &lying).filter(|it| flaws.contains(&it.flaw)),
        )
    };
    let widened = honest
        .floods
        .iter()
        .zip(&lying.floods)
        .filter(|(before, after)| after.extra_bits > before.extra_bits);
    let mut wide = check("liars widen no name", &[Flaw::Wide]);
    wide.failures
        .extend(widened.map(|(_, flood)| format!("{} bits too wide | {}", flood.extra_bits, flood.what)));
    vec![
        check("liars begin no attack", &[Flaw::False, Flaw::Stale, Flaw::Twice, Flaw::Broken]),
        check("liars hide no flood", &[Flaw::Missed, Flaw::Partial, Flaw::EndedEarly, Flaw::Clear]),
        wide,
        check("liars hold nothing open", &[Flaw::LeftOpen]),
        check(
            "liars change no description",
            &[Flaw::Misdated, Flaw::Vector, Flaw::Oversized, Flaw::Undersized],
        ),
    ]
}

/// None unless the event is a flood. Liars claim large rates with few samples, which costs them nothing.
pub(super) fn lie_about(event: &Event, rng: &mut SmallRng) -> Option<Traffic> {
    let (vector, victim, pps) = (event.attack()?.vectors[0], event.target?, event.pps);
    let (start_s, end_s) = (event.spell.start_s, event.spell.end_s);
    let wider = |bits: u8| IpNet::new_assert(victim.addr(), victim.prefix_len() - bits).trunc().to_string();
    let forged =
        |vector, target: &str, times: u32| forgery(vector, target, pps * f64::from(times)).coarser(times);
    let lie = match rng.random_range(0..9) {
        0 => return Some(forged(vector, &wider(0), 1).during(end_s - 1.0..end_s + PATIENCE_S)),
        1 => {
            return Some(
                forged(vector, &wider(0), 10).ramp(0.75 * PATIENCE_S).during(start_s - PATIENCE_S..start_s),
            );
        }
        2 => forged(vector, &wider(1), 10),
        3 => forged(vector, &wider(rng.random_range(2..=12)), 10),
        4 => forged(vector, &wider(12), 30).scattered(30, victim.max_prefix_len()),
        5 => forged(vector, &wider(0), 1000),
        6 => forged(rng.one_of(&VECTORS), &wider(0), 3),
        7 => forged(vector, &prefix_in(0, rng.one_of(&[32, 24, 16]), rng).to_string(), 100),
        _ => service(Role::Web, &wider(0), 10.0 * pps).coarser(10),
    };
    Some(lie.during(start_s..end_s))
}
