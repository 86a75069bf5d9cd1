//! Draws the floods, liars and drowning, as the text of a scenario file.

use std::ops::Range;
use std::time::Duration;

use floodwatch_audit::{Span, Truth, Victim};
use floodwatch_model::groups::Limits;
use floodwatch_model::time::TICK;
use floodwatch_rule::tiers;
use floodwatch_synth::scenario::{Kind, Scenario};
use floodwatch_synth::{TrueFlood, World};
use ipnet::IpNet;
use rand::Rng;

use super::change::{Change, STEP};
use super::{Shape, Weather};
use crate::time::{T0, ms, pick};

/// The tracker's window in which a flood above the ceiling is found.
const WINDOW_MS: u32 = 600;
const KINDS: &[&str] = &["udp", "syn", "amplification", "carpet"];
const STRATEGIES: &[&str] =
    &["raise", "suppress", "invert", "invert", "edge", "creep", "equivocate", "replay", "future", "silent"];
/// How long after their trouble vantages may still hold back an alarm.
const AFTERMATH_S: f64 = 2.0;

/// Also returns when no deadline can be asked of the vantages.
pub(super) fn draw(shape: Shape, weather: Weather, rng: &mut impl Rng) -> (String, Option<Range<f64>>) {
    let Shape { servers, regions, cells_per_region, roster, duration, .. } = shape;
    let (duration_s, vantages) = (duration.as_secs_f64(), regions * cells_per_region * roster);
    let (seed, skew_ms) = (rng.random::<u32>(), pick(rng, &[0, 2, 10]));
    // A rebound must land while a promise is on its way, which the longest trip makes likeliest.
    let rtt_ms = if weather == Weather::Rebound { 65.0 } else { pick(rng, &[0.2, 2.0, 20.0, 65.0]) };
    let mut text = format!(
        "seed = {seed}\nduration_s = {duration_s}\n\
         [fleet]\nservers = {servers}\nregions = {regions}\ncells_per_region = {cells_per_region}\n\
         vantages = {vantages}\n[traffic]\nclock_skew_ms = {skew_ms}\n[network]\nrtt_ms = {rtt_ms}\n"
    );
    if rng.random_ratio(3, 4) {
        let strategy = if rng.random_ratio(1, 100) { "spam" } else { pick(rng, STRATEGIES) };
        text += &format!("[[liars]]\nregions = 'all'\nfraction = 0.25\nstrategy = '{strategy}'\n");
    }
    if weather == Weather::Rebound {
        return (text + &rebound(rng), None);
    }
    let troubled = !matches!(weather, Weather::Change(_) | Weather::Bereaved) && rng.random_ratio(1, 4);
    let trouble = troubled.then(|| add_trouble(&mut text, duration_s, rng));
    for _ in 0..rng.random_range(1..=3) {
        add_flood(&mut text, shape, weather, trouble.clone(), rng);
    }
    (text, trouble)
}

/// No sender speaks for a router that has left the roster. So a flood that would be owed its name only with that router
/// is raised until it is without. The scenario's text keeps the intensity that was drawn.
pub(super) fn world(mut scenario: Scenario, weather: Weather) -> World {
    let drawn = World::new(&scenario);
    if weather != Weather::Change(Change::RemoveVantage) {
        return drawn;
    }
    for (flood, table) in drawn.floods().zip(&mut scenario.floods) {
        let [whole, left] = [false, true].map(|lacks_the_last| margin(&drawn, &flood, lacks_the_last));
        if let Some((whole, left)) = whole.zip(left).filter(|&(whole, left)| whole > 1.0 && left <= 1.0) {
            table.intensity *= whole.min(1.01) / left;
        }
    }
    World::new(&scenario)
}

/// Short UDP packets of one length could be voice, so the real detector names their victim only above its ceiling.
/// It tests that over a window, without the liars and the loudest. So few samples fall in one that chance can hide
/// 1.7 times the ceiling. Such a flood is owed its name if this is over 1.
fn margin(world: &World, flood: &TrueFlood, lacks_the_last: bool) -> Option<f64> {
    let victim = match flood.kind {
        Kind::Udp => IpNet::from(flood.targets[0].addr()),
        Kind::Carpet => flood.targets[0],
        _ => return None,
    };
    let cell =
        world.cells().iter().position(|cell| cell.name == flood.cells[0]).expect("a cell of this world");
    let mut rates: Vec<_> = world.normal_rates(cell).collect();
    rates.truncate(rates.len() - usize::from(lacks_the_last));
    rates.sort_by(f64::total_cmp);
    let quiet: f64 = rates[..rates.len() - 2 * (rates.len() / 4)].iter().sum();
    let ceiling = f64::from(tiers::ceiling(victim, &Limits::default()).pps);
    let filled = (Span::of(flood.spell, T0).length().as_secs_f64() * 1e3 / f64::from(WINDOW_MS)).min(1.0);
    Some(filled * quiet * flood.intensity / flood.targets.len() as f64 / (2.0 * ceiling))
}

pub(super) fn add_to_truth(world: &World, weather: Weather, longer_calm: Duration, truth: &mut Truth) {
    world.floods().zip(&mut truth.floods).for_each(|(flood, owed)| owed.targets = flood.victims);
    let lingering = |it: Victim| Victim { linger: it.linger + longer_calm, is_plain: false, ..it };
    truth.victims.extend(truth.all_victims().into_iter().map(lingering).filter(|_| !longer_calm.is_zero()));
    for (flood, owed) in world.floods().zip(&mut truth.floods) {
        let Some(margin) = margin(world, &flood, weather == Weather::Change(Change::RemoveVantage)) else {
            continue;
        };
        owed.aimed &= margin > 1.0;
        // The window may fill after the deadline, so an outage until the name is due excuses it.
        let named_within = ms(WINDOW_MS.into()) + 3 * TICK + truth.network_delay;
        let wait = owed.span.overlap(Span::new(owed.span.start, owed.span.start + named_within));
        owed.aimed &= !truth.outages.iter().any(|outage| outage.overlaps(wait));
    }
}

/// The second onset is spread over the times at which the first flood's clear may be proposed. The target
/// is the same, since a new one would bring an attack verdict, which outbids the clear.
fn rebound(rng: &mut impl Rng) -> String {
    let every_s = rng.random_range(2.4..2.65);
    format!(
        "[[flood]]\nregions = ['r0']\nat_s = 0\nfor_s = 0.5\nrepeat = 2\nevery_s = {every_s:.4}\n\
         kind = 'syn'\nintensity = 5\n"
    )
}

/// Drowns or restarts the honest vantages. Returns when no deadline can be asked of them.
fn add_trouble(text: &mut String, duration_s: f64, rng: &mut impl Rng) -> Range<f64> {
    let (at_s, for_s) = (rng.random_range(0.0..duration_s - 0.5), rng.random_range(0.3..2.5));
    let (from_ms, loss) = (rng.random_range(0..1000), rng.random_range(0.3..0.95));
    *text += &match rng.random_range(0..6) {
        0 | 1 => "[[drowning]]\nfraction = 1\nloss = 1\n".to_owned(),
        2 => "[[drowning]]\nfraction = 1\ndelay_ms = [1001, 1600]\n".to_owned(),
        3 => format!("[[drowning]]\nfraction = 1\ndelay_ms = [{from_ms}, {}]\n", from_ms + 300),
        4 => format!("[[drowning]]\nfraction = 1\nloss = {loss:.2}\n"),
        _ => "[[fault]]\naction = 'restart-vantages'\n".to_owned(),
    };
    *text += &format!("regions = 'all'\nat_s = {at_s:.4}\nfor_s = {for_s:.4}\n");
    at_s - 0.5..at_s + for_s + AFTERMATH_S
}

fn add_flood(
    text: &mut String,
    shape: Shape,
    weather: Weather,
    trouble: Option<Range<f64>>,
    rng: &mut impl Rng,
) {
    // A cell can be asked to see a flood only while one of its judges has it.
    let earliest_s = if weather == Weather::Change(Change::AddCell) { STEP.as_secs_f64() } else { 0.0 };
    let cells = if weather == Weather::Change(Change::RemoveCell) { 1 } else { shape.cells_per_region };
    let latest_s = shape.duration.as_secs_f64() - 0.3;
    // Early floods leave time for a clear, and for another alarm after it.
    let at_s = earliest_s + (latest_s - earliest_s) * rng.random::<f64>().powi(2);
    let for_s = if rng.random_ratio(1, 4) { rng.random_range(1.0..3.0) } else { rng.random_range(0.3..0.6) };
    let expect =
        if trouble.is_some_and(|trouble| trouble.contains(&at_s)) { "not-clear" } else { "deadline" };
    let (region, cell) = (rng.random_range(0..shape.regions), rng.random_range(0..cells));
    let (kind, intensity) = (pick(rng, KINDS), rng.random_range(4..20));
    *text += &format!(
        "[[flood]]\nregions = ['r{region}']\ncells = [{cell}]\nat_s = {at_s:.4}\nfor_s = {for_s:.4}\n\
         kind = '{kind}'\nintensity = {intensity}\nexpect = '{expect}'\n"
    );
}
