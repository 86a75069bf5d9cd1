//! Whether all that the record says of an attack is true.

use floodwatch_audit::may_be_called;
use floodwatch_model::attack::Vector;
use floodwatch_routers::{Event, Script};
use floodwatch_synth::{World, fits};
use ipnet::IpNet;

use super::Flaw;
use super::truth::{Flood, GRACE_S, Truth, meet};
use crate::Attack;

/// By how much a plain flood's dates may be off.
const DATE_ERROR_S: f64 = 1.0;
/// By how much clocks may be ahead, which dates an attack after its own verdict.
const CLOCK_ERROR_S: f64 = 0.1;
const SIZE_FACTOR: f64 = 2.0;
/// A flood must have kept its full size for this long before its peak is held to it.
pub(super) const SIZED_AFTER_S: f64 = 3.0;

pub(super) struct Review {
    /// The floods that the attack stands for, as places in the truth.
    pub fitting: Vec<usize>,
    /// Of their targets, the nearest to its name.
    nearest: Option<IpNet>,
    pub flaws: Vec<Flaw>,
}

impl Review {
    /// Whether no other flood explains the name better, as a host's own does inside a carpet.
    pub fn is_for(&self, flood: usize, truth: &Truth) -> bool {
        self.nearest.is_some_and(|nearest| nearest.prefix_len() == truth.floods[flood].target.prefix_len())
    }
}

pub(super) fn review(attack: &Attack, truth: &Truth) -> Review {
    let near = truth.near(&attack.id.region, attack.victim);
    let fit = |&place: &usize| attack.victim.is_none_or(|name| fits(&name, &truth.floods[place].target));
    let is_cause = |&place: &usize| could_begin(&truth.floods[place], attack, truth);
    let causes: Vec<_> =
        near.iter().copied().filter(fit).filter(is_cause).map(|it| &truth.floods[it]).collect();
    if causes.is_empty() {
        let flaw = if near.iter().any(is_cause) { Flaw::Wide } else { Flaw::False };
        return Review { fitting: Vec::new(), nearest: None, flaws: vec![flaw] };
    }
    // One flood may run into the next, and then one attack stands for both.
    let end_due = |flood: &Flood| truth.deadline_s(flood.span.end, flood.linger_s());
    let mut due_s = causes.iter().map(|flood| end_due(flood)).fold(f64::MIN, f64::max);
    let mut fitting = Vec::new();
    for place in near.into_iter().filter(fit) {
        let flood = &truth.floods[place];
        if is_cause(&place) || (attack.dated.start..due_s.min(attack.dated.end)).contains(&flood.span.start) {
            due_s = due_s.max(end_due(flood));
            fitting.push(place);
        }
    }
    let is_over = |flood: &&Flood| {
        flood.is_plain()
            && attack.shown.start > truth.deadline_s(flood.span.end, GRACE_S + 1.0 + flood.facts.cache_s)
    };
    let mut flaws = Vec::from_iter(causes.iter().all(is_over).then_some(Flaw::Stale));
    flaws.extend((attack.shown.end.min(truth.until_s) > due_s).then_some(Flaw::LeftOpen));
    let Some(name) = attack.victim else { return Review { fitting: Vec::new(), nearest: None, flaws } };
    // A flood that has just ended could have begun it, but not if another was on at its dates.
    let is_on = |&place: &usize| meet(&truth.floods[place].span, &attack.dated);
    if fitting.iter().any(is_on) {
        fitting.retain(is_on);
    }
    let floods: Vec<_> = fitting.iter().map(|&place| &truth.floods[place]).collect();
    flaws.extend(misdescribed(attack, &floods, truth));
    let nearest =
        floods.iter().map(|it| it.target).min_by_key(|it| it.prefix_len().abs_diff(name.prefix_len()));
    Review { fitting, nearest, flaws }
}

/// A fault may hold an attack back, but then it must be dated to the flood.
fn could_begin(flood: &Flood, attack: &Attack, truth: &Truth) -> bool {
    let (lasting, shown_s) = (flood.lasting(), attack.shown.start);
    let is_dated = (lasting.start - DATE_ERROR_S..lasting.end).contains(&attack.dated.start);
    let due_s = if is_dated { truth.deadline_s(flood.span.end, flood.linger_s()) } else { lasting.end };
    (lasting.start..=due_s).contains(&shown_s)
}

fn misdescribed(attack: &Attack, floods: &[&Flood], truth: &Truth) -> impl Iterator<Item = Flaw> + use<> {
    let Attack { shown, dated, vectors, peak, .. } = attack;
    let are_plain = floods.iter().all(|flood| flood.is_plain());
    let is_early = floods.iter().all(|flood| dated.start < flood.span.start - DATE_ERROR_S);
    let is_late =
        dated.end.is_finite() && floods.iter().all(|flood| dated.end > flood.span.end + DATE_ERROR_S);
    let is_ahead = dated.start > shown.start + CLOCK_ERROR_S || dated.end > shown.end + CLOCK_ERROR_S;
    let is_foreign = |&name: &Vector| !floods.iter().any(|flood| may_be_called(&flood.facts.vectors, name));
    // A liar can count for as much as the loudest honest router.
    let most_pps: f64 =
        floods.iter().map(|it| it.event.pps * SIZE_FACTOR * (1 + it.facts.liars) as f64).sum();
    let whole = floods.iter().filter(|flood| dated.end.is_finite() && attack.victim == Some(flood.target));
    let least_pps = whole.map(|flood| least_pps(flood, attack, truth)).fold(0.0, f64::max);
    let flaws = [
        (Flaw::Misdated, is_ahead || dated.end < dated.start || are_plain && (is_early || is_late)),
        (Flaw::Vector, are_plain && vectors.iter().any(is_foreign)),
        (Flaw::Oversized, are_plain && peak.pps as f64 > most_pps),
        (Flaw::Undersized, are_plain && (peak.pps as f64) < least_pps),
    ];
    flaws.into_iter().filter_map(|(flaw, is_so)| is_so.then_some(flaw))
}

fn least_pps(flood: &Flood, attack: &Attack, truth: &Truth) -> f64 {
    let has_peaked = flood
        .in_full()
        .any(|span| span.end.min(attack.dated.end) - span.start.max(attack.dated.start) >= SIZED_AFTER_S);
    match has_peaked && flood.facts.liars == 0 && (truth.are_drops_told || !flood.facts.is_limited) {
        true => flood.event.pps * flood.facts.believed / SIZE_FACTOR,
        false => 0.0,
    }
}

/// The event that most likely led to an attack: the latest on its very victim, or else near it.
pub(super) fn cause<'a>(attack: &Attack, script: &'a Script) -> Option<&'a Event> {
    let is_near = |event: &&Event| match (attack.victim, event.target) {
        (Some(victim), Some(target)) => victim.contains(&target) || target.contains(&victim),
        (Some(_), None) => false,
        (None, _) => World::region_name(event.region) == attack.id.region,
    };
    let begun =
        script.events.partition_point(|it| it.spell.start_s <= attack.shown.start.min(attack.dated.end));
    let near = || script.events[..begun].iter().filter(is_near);
    near().rfind(|event| event.target == attack.victim).or_else(|| near().next_back())
}
