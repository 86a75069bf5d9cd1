//! Rules 3 and 5: lays one victim's runs out in time, takes away what is recorded already, and joins the rest.
//!
//! It is worked out anew from the held runs whenever one of them changes. So the order in which runs arrive decides
//! nothing until a verdict is written.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::run::{Period, Run, RunState};
use floodwatch_model::time::{TICK, UnixMs};
use floodwatch_record::Span;
use floodwatch_record::folded::{EndedAttack, HeldRun};

use super::leg::{Extent, JOIN_WITHIN, Standing, end_error, is_replayed};
use super::lulls::Lulls;
use crate::DATING_ERROR;

/// The longest window in which a tracker counts samples, and so the furthest that it dates a flood back.
const LONGEST_WINDOW: Duration = Duration::from_secs(10);
pub(super) const FOR_EVER: UnixMs = UnixMs(u64::MAX);

/// Time for which a recorded attack already speaks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cover {
    /// It lasts [`FOR_EVER`] while that attack is open.
    pub period: Period,
    pub calm: Duration,
}

impl Cover {
    pub(super) fn calm(self) -> Period {
        Period { from: self.period.until, until: self.period.until + self.calm }
    }
}

impl From<&EndedAttack> for Cover {
    fn from(attack: &EndedAttack) -> Self {
        Self { period: attack.flooded, calm: Duration::from_millis(attack.calm_ms.into()) }
    }
}

impl From<Span> for Cover {
    fn from(Span { from, to, calm, .. }: Span) -> Self {
        Self { period: Period { from, until: to - calm }, calm }
    }
}

/// A stretch of flooding that is one attack, or will be.
#[derive(Clone, Debug)]
pub(super) struct Stretch {
    pub extent: Extent,
    /// Places among the victim's runs.
    pub runs: Vec<usize>,
    /// Whether it is the victim's open attack.
    pub is_open: bool,
    /// As [`Extent::joins_until`], but for the silence after a flood whose end nobody heard.
    reaches_until: UnixMs,
}

pub(super) struct Timeline {
    /// When the open attack is known to have begun.
    open_from: Option<UnixMs>,
    /// The victim's own ended attacks.
    ended: Vec<Cover>,
    parts: Vec<Stretch>,
}

impl Timeline {
    pub(super) fn new(open: Option<Period>, ended: Vec<Cover>) -> Self {
        let part = |open: Period| Stretch {
            extent: Extent::over(open, open.until, UnixMs(0)),
            runs: Vec::new(),
            is_open: true,
            reaches_until: open.until,
        };
        Self { open_from: open.map(|open| open.from), ended, parts: open.map(part).into_iter().collect() }
    }

    /// Adds what is left of a run beside the victim's ended attacks and `covers`. Says whether its end is left.
    pub(super) fn add(
        &mut self,
        place: usize,
        run: &Run,
        extent: Extent,
        mut covers: Vec<Cover>,
        lulls: &Lulls,
    ) -> bool {
        covers.extend(&self.ended);
        covers.sort_by_key(|cover| cover.period.from);
        let Some(open_from) = self.open_from else {
            return self.add_uncovered(place, run, extent, &covers, lulls);
        };
        // What lies before the open attack is laid out apart, since a scrap there must not move its start.
        let reaches_open = extent.flooded.until >= open_from
            || extent.flooded.from + DATING_ERROR >= open_from
            || self.was_handed_over(extent, open_from);
        let (earlier, later) =
            covers.into_iter().partition::<Vec<_>, _>(|cover| cover.period.until <= open_from);
        let mut is_end_left = false;
        if extent.flooded.from < open_from {
            let rest = Cover { period: Period { from: open_from, until: FOR_EVER }, calm: Duration::ZERO };
            let mut covers = [&earlier[..], &later, &[rest]].concat();
            covers.sort_by_key(|cover| cover.period.from);
            is_end_left = self.add_uncovered(place, run, extent, &covers, lulls);
        }
        if reaches_open {
            let flooded = extent.flooded.map(|date| date.max(open_from));
            is_end_left = self.add_uncovered(place, run, Extent { flooded, ..extent }, &later, lulls);
        }
        is_end_left
    }

    /// Whether a followed run's attack was ended with no calm, and the run is presumed to go on into the open one.
    fn was_handed_over(&self, extent: Extent, open_from: UnixMs) -> bool {
        let last = self.ended.iter().max_by_key(|cover| cover.period.until);
        matches!(extent.standing, Standing::Followed { .. })
            && open_from <= extent.joins_until
            && last.is_some_and(|cover| cover.calm.is_zero() && extent.flooded.from < cover.period.until)
    }

    /// `covers` are in the order of their beginnings. A scrap that is only an error of dating is left out.
    fn add_uncovered(
        &mut self,
        place: usize,
        run: &Run,
        mut extent: Extent,
        covers: &[Cover],
        lulls: &Lulls,
    ) -> bool {
        let error_at = |from| onset_error(run, from);
        let mut start_error = error_at(extent.flooded.from);
        // A flood whose end nobody heard has run into an attack that follows so closely.
        let reach = if run.state == RunState::Unheard { JOIN_WITHIN } else { Duration::ZERO };
        for &cover @ Cover { period, calm } in covers {
            let Period { from, until } = extent.flooded;
            if period.until < from {
                if extent.sure_until <= period.until + calm.min(DATING_ERROR) {
                    return false;
                }
            } else if until + reach < period.from && from + DATING_ERROR < period.from {
                break;
            } else {
                // It would have begun the open attack if it had come in time, so its date is no error.
                let was_first = Some(period.from) == self.open_from
                    && from == run.first_seen_at
                    && (run.confirmed_at + TICK < period.from || has_earlier_samples(run, period.from));
                let is_pause = !was_first && run.sizes.has_pause_at(from + period.from.since(from) / 2);
                let before = Period { from, until: period.from };
                let before = if is_pause { pulses_in(run, before) } else { Some(before) };
                if let Some(before) = before.filter(|_| was_first || from + start_error < period.from) {
                    self.push(place, run, Extent::over(before, before.until, UnixMs(0)));
                }
                if extent.sure_until <= period.until + end_error(run) {
                    return false;
                }
                extent.flooded.from = period.until;
                start_error = error_at(period.until).max(JOIN_WITHIN);
                // The calm after an attack may have followed a silence. No run spans so long a lull, and a replay is the
                // very word of that silence.
                let may_span_it =
                    !calm.is_zero() && calm <= run.end_delay() + DATING_ERROR && !is_replayed(run);
                if let Some(back_at) = lulls.back_after(cover.calm()).filter(|_| may_span_it) {
                    if extent.sure_until < back_at {
                        return false;
                    }
                    extent.flooded.from = extent.flooded.from.max(back_at);
                }
            }
        }
        self.push(place, run, extent);
        true
    }

    fn push(&mut self, place: usize, run: &Run, extent: Extent) {
        let reaches_until = extent.joins_until.min(extent.flooded.until + run.end_delay().max(JOIN_WITHIN));
        self.parts.push(Stretch { extent, runs: vec![place], is_open: false, reaches_until });
    }

    /// In order. No stretch reaches across the beginning of an ended attack. One that lasts until the open attack is part
    /// of that, if it `may_extend` it. Silence is not enough: no tracker was asked to listen for calm there.
    pub(super) fn into_stretches(mut self, may_extend: impl Fn(&Stretch) -> bool) -> Vec<Stretch> {
        self.parts.sort_by_key(|part| part.extent.flooded.from);
        let beginnings = self.ended.iter().map(|cover| cover.period.from);
        let mut stretches: Vec<Stretch> = Vec::new();
        for part in self.parts {
            let from = part.extent.flooded.from;
            let joins = |last: &&mut Stretch| {
                let is_near = match part.is_open {
                    true => from <= last.reaches_until && may_extend(last),
                    false => from <= last.extent.joins_until,
                };
                is_near && !beginnings.clone().any(|began| last.extent.flooded.from < began && began <= from)
            };
            match stretches.last_mut().filter(joins) {
                Some(last) => last.join(part),
                None => stretches.push(part),
            }
        }
        stretches
    }
}

/// From the first to the last pulse that the run's own onset or pauses set apart from whatever lies outside the period,
/// or to either edge of it that the flood clearly reaches.
fn pulses_in(run: &Run, period: Period) -> Option<Period> {
    let edges = || run.sizes.changes().filter(|at| (period.from..period.until).contains(at));
    let is_stop = |&at: &UnixMs| run.sizes.has_pause_at(at);
    let returns = || edges().filter(|at| !is_stop(at) && is_stop(&(*at - Duration::from_millis(1))));
    let (last_return, last_stop) = (returns().next_back(), edges().rfind(is_stop));
    let goes_on = !is_stop(&period.from) && edges().find(is_stop) > Some(period.from + end_error(run));
    let from = if goes_on || run.first_seen_at == period.from { period.from } else { returns().next()? };
    let lasts = last_return > last_stop && last_return.is_some_and(|at| at + DATING_ERROR < period.until);
    let until = if lasts { period.until } else { last_stop? };
    (from < until).then_some(Period { from, until })
}

/// An owner that was only slow to confirm a flood dates it earlier than the one that began the attack. A replay is
/// no such owner: it had the samples that the live one lacked.
fn onset_error(run: &Run, from: UnixMs) -> Duration {
    let slowness = if is_replayed(run) { Duration::ZERO } else { run.confirmed_at.since(from) };
    DATING_ERROR + slowness.min(LONGEST_WINDOW)
}

/// Whether a replay dates the flood clearly before that time. However late it confirmed the flood, it had the samples that
/// the live owner lacked.
fn has_earlier_samples(run: &Run, than: UnixMs) -> bool {
    is_replayed(run) && run.first_seen_at + DATING_ERROR < than
}

impl Stretch {
    /// After an outage all runs come at once. It gets the date that it would have had from the first to be confirmed.
    pub(super) fn dated_as_if_prompt(mut self, all: &[Arc<HeldRun>], open: Option<Period>) -> Self {
        let runs = self.runs.iter().map(|&place| &all[place].run);
        let Some(first) = runs.clone().min_by_key(|run| (run.confirmed_at, run.first_seen_at)) else {
            return self;
        };
        let is_only_slow = |run: &Run| {
            !run.is_slow
                && !has_earlier_samples(run, first.first_seen_at)
                && first.confirmed_at + TICK < run.confirmed_at
                && first.first_seen_at
                    <= run.last_seen_at.min(run.first_seen_at + onset_error(run, run.first_seen_at))
        };
        if runs.filter(|run| run.first_seen_at < first.first_seen_at).all(is_only_slow) {
            let flooded = &mut self.extent.flooded;
            let latest = open.filter(|_| self.is_open).map_or(flooded.until, |open| open.from);
            flooded.from = first.first_seen_at.clamp(flooded.from, latest);
        }
        self
    }

    pub(super) fn with(&self, other: &Self) -> Self {
        let mut both = self.clone();
        both.join(other.clone());
        both
    }

    fn join(&mut self, other: Self) {
        let extent = &mut self.extent;
        extent.flooded = extent.flooded.hull(other.extent.flooded);
        extent.joins_until = extent.joins_until.max(other.extent.joins_until);
        extent.calm_until = extent.calm_until.max(other.extent.calm_until);
        extent.standing = extent.standing.max(other.extent.standing);
        self.reaches_until = self.reaches_until.max(other.reaches_until);
        self.runs.extend(other.runs);
        self.is_open |= other.is_open;
    }

    pub(super) fn is_over(&self) -> bool {
        self.extent.standing == Standing::Over
    }
}
