//! Rule 6: an owner is judged by what it heard. One that gets few of a flood's samples needs a long calm, so it runs
//! pulses together, and it scales its sizes up by a share that it has had to estimate.
//!
//! Another owner of the group speaks for it if that one has its vectors, had a baseline when it saw the same onset, hears
//! all of its entrances, and is far better informed at more than f of them, and at all but f. Liars can feed two owners
//! differently, but so they cannot make that true. They can prevent it, and both owners must then agree. So must owners
//! that heard about as much, since either may have the wrong baseline.
//!
//! An owner whose samples come late need not finish its test to agree. Once it says that the flood has stopped as far as it
//! has heard, another's calm of the whole group speaks for it from that stop.
//!
//! Nothing is lost by it: the poorer run counts again as soon as it is sure to have outlasted the other's calm, and
//! from the end of that calm, unless the other [listened on](super::lulls) until the flood came back.

use std::sync::Arc;

use floodwatch_model::run::{Hearing, Period, Run, Weights};
use floodwatch_model::time::UnixMs;
use floodwatch_record::folded::{Admission, HeldRun};

use super::context::Context;
use super::leg::{CALM_MARGIN, sure_last_sight};
use super::lulls::Lulls;
use super::senders::Senders;
use crate::DATING_ERROR;

/// The runs of the other warm owners of the group that have all of the run's vectors.
fn comparable_runs<'a>(run: &Run, all: &'a [Arc<HeldRun>]) -> impl Iterator<Item = &'a HeldRun> {
    all.iter().map(Arc::as_ref).filter(move |held| {
        let other = &held.run;
        held.admission != Admission::Refused
            && other.group == run.group
            && other.id.series() != run.id.series()
            && !other.is_cold()
            && (run.vectors - other.vectors).is_empty()
    })
}

/// Whether the one has heard all of a calm, of which the other has heard the first part and awaits the rest.
fn is_further_on(one: &Run, behind: &Run) -> bool {
    behind.hearing.is_end_overdue
        && one.is_group_calm
        && one.routers >= behind.routers
        && behind.last_seen_at <= one.last_seen_at + CALM_MARGIN
        && one.last_seen_at <= behind.last_seen_at + CALM_MARGIN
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

/// The last calm that a far better informed owner has heard in the run. `recorded` is the last that a verdict has.
pub(super) fn better_calm(
    context: &Context,
    run: &Run,
    all: &[Arc<HeldRun>],
    lulls: &Lulls,
    recorded: Option<Period>,
) -> Option<Period> {
    let is_better =
        |other: &&Run| is_further_on(other, run) || is_far_better(context, other, run, |it| it.lately);
    let better = Vec::from_iter(comparable_runs(run, all).map(|held| &held.run).filter(is_better));
    let calm_after = |onset: UnixMs| {
        let saw_it = better.iter().filter(|other| other.first_seen_at <= onset + DATING_ERROR);
        let calms = saw_it.filter_map(|other| calm_at_its_end(other));
        calms.filter(|calm| onset < calm.until).min_by_key(|calm| calm.until)
    };
    let first = recorded.or_else(|| calm_after(run.first_seen_at));
    let next = |&calm: &Period| {
        calm_after(lulls.back_after(calm).unwrap_or(calm.until)).filter(|next| calm.until < next.until)
    };
    std::iter::successors(first, next).last()
}

/// Until when the sizes of a far better informed owner stand in place of the run's.
pub(super) fn outweighed_until(
    context: &Context,
    run: &Run,
    all: &[Arc<HeldRun>],
    senders: &Senders,
) -> Option<UnixMs> {
    let better =
        comparable_runs(run, all).filter(|held| is_far_better(context, &held.run, run, |it| it.at_peak));
    let heard_until = |held: &HeldRun| match calm_at_its_end(&held.run) {
        Some(calm) => calm.until,
        None if senders.follows(held) => UnixMs(u64::MAX),
        None => sure_last_sight(held, senders),
    };
    let saw_the_onset = better.filter(|held| held.run.first_seen_at <= run.first_seen_at + DATING_ERROR);
    saw_the_onset.map(heard_until).max().filter(|&until| run.first_seen_at < until)
}
