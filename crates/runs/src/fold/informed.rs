//! Rule 6: an owner is judged by what it heard. One that gets few of a flood's samples needs a long calm, so it runs
//! pulses together, and it scales its sizes up by a share that it has had to estimate.
//!
//! Another owner of the group speaks for it if that one has its vectors, had a baseline when it saw the same onset, hears
//! all of its entrances, and is far better informed at more than f of them, and at all but f. Liars can feed two owners
//! differently, but so they cannot make that true. They can prevent it, and both owners must then agree. So must owners
//! that heard about as much, since either may have the wrong baseline.
//!
//! Nothing is lost by it: the poorer run counts again as soon as it is sure to have outlasted the other's calm.

use std::time::Duration;

use floodwatch_model::run::{Hearing, Period, Run, Weights};
use floodwatch_model::time::UnixMs;
use floodwatch_record::folded::{Admission, HeldRun};

use super::context::Context;
use super::leg::{JOIN_WITHIN, LONGEST_CALM, sure_last_sight};
use super::senders::Senders;
use crate::DATING_ERROR;

/// A flood on the victim, as a better informed owner or a verdict has it.
#[derive(Clone, Copy)]
pub(super) struct Pulse {
    pub from: UnixMs,
    /// The calm after it, if that overrules the poorer run.
    pub calm: Option<Period>,
}

/// The runs of the owners that are far better informed by that weight.
fn better_runs<'a>(
    context: &Context,
    run: &Run,
    all: &'a [HeldRun],
    weight: fn(Weights) -> u64,
) -> impl Iterator<Item = &'a HeldRun> {
    all.iter().filter(move |held| {
        let other = &held.run;
        let is_comparable = held.admission != Admission::Refused
            && other.group == run.group
            && other.id.series() != run.id.series()
            && !other.is_cold()
            && (run.vectors - other.vectors).is_empty();
        is_comparable && is_far_better(context, other, run, weight)
    })
}

fn is_far_better(context: &Context, one: &Run, poorer: &Run, weight: fn(Weights) -> u64) -> bool {
    // A flood may go on through a router that the owner does not hear. Of a long list, only the count shows that.
    let may_be_unlisted = one.routers as usize > one.witnesses.len();
    let (mut better, mut others) = (0, 0);
    for (vantage, theirs) in poorer.weights() {
        match one.weights().find(|&(own, _)| own == vantage) {
            Some((_, own)) if weight(own) <= weight(theirs) / Hearing::FAR_BETTER => better += 1,
            Some(_) => others += 1,
            None if may_be_unlisted => {}
            None => return false,
        }
    }
    one.routers >= poorer.routers && (others..better).contains(&context.roster_of(poorer).liars(poorer))
}

/// A calm that follows a silence does not say when the flood ended.
fn calm_at_its_end(run: &Run) -> Option<Period> {
    run.calm().filter(|calm| calm.from <= run.last_seen_at && calm.from < calm.until)
}

/// A run spans the lulls that are too short for its owner to tell, so it is no evidence against one.
pub(super) fn longest_lull(run: &Run) -> Duration {
    run.end_delay().min(LONGEST_CALM) + JOIN_WITHIN
}

/// From when the run counts again, if a far better informed owner has heard calm in it. `recorded` are the victim's attacks.
pub(super) fn overruled_until(
    context: &Context,
    run: &Run,
    all: &[HeldRun],
    recorded: impl Iterator<Item = Pulse>,
) -> Option<UnixMs> {
    let pulse = |held: &HeldRun| Pulse { from: held.run.first_seen_at, calm: calm_at_its_end(&held.run) };
    let mut pulses =
        Vec::from_iter(better_runs(context, run, all, |it| it.lately).map(pulse).chain(recorded));
    pulses.sort_by_key(|pulse| pulse.from);
    let (mut counts_from, mut is_back) = (None::<UnixMs>, true);
    let mut onset_by = run.first_seen_at + DATING_ERROR;
    for Pulse { from, calm } in pulses {
        let onset = counts_from.unwrap_or(run.first_seen_at);
        match calm {
            _ if onset_by < from => break,
            Some(calm) if onset < calm.until => {
                (counts_from, is_back, onset_by) = (Some(calm.until), false, calm.until + longest_lull(run))
            }
            // The run has opened that attack itself, so an owner that comes to it later has missed its onset.
            None if !is_back && onset == from => (is_back, onset_by) = (true, from + DATING_ERROR),
            None if !is_back && onset < from => (counts_from, is_back) = (Some(from), true),
            _ => {}
        }
    }
    counts_from
}

/// Until when the sizes of a far better informed owner stand in place of the run's.
pub(super) fn outweighed_until(
    context: &Context,
    run: &Run,
    all: &[HeldRun],
    senders: &Senders,
) -> Option<UnixMs> {
    let better = better_runs(context, run, all, |it| it.at_peak);
    let heard_until = |held: &HeldRun| match calm_at_its_end(&held.run) {
        Some(calm) => calm.until,
        None if senders.follows(held) => UnixMs(u64::MAX),
        None => sure_last_sight(held, senders),
    };
    let saw_the_onset = better.filter(|held| held.run.first_seen_at <= run.first_seen_at + DATING_ERROR);
    saw_the_onset.map(heard_until).max().filter(|&until| run.first_seen_at < until)
}
