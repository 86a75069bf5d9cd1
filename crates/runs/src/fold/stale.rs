//! Rule 7: a stale owner yields to a current one.
//!
//! A run is in doubt if its owner named it against old baselines, or by other terms than those in force at its time, or
//! if it lies inside a wider attack and its owner missed the onset. It does not count in time that a current owner has
//! watched with no run on that victim. Everywhere else it stands, so a lone survivor still names floods.
//!
//! Why that hides no flood: the current owner must have watched without a break from the run's onset until after it was
//! confirmed, and have heard every router well. A flood there would be that owner's run too, unless it
//! needs liars as witnesses, and those can hide such a flood from every owner anyway.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::run::{JudgeId, Owner, Period, Run, RunState, Watch, Watches};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_record::folded::{Admission, HeldRun};

use super::leg::{CALM_MARGIN, JOIN_WITHIN, is_replayed};
use super::nesting::Recorded;
use super::timeline::FOR_EVER;
use crate::{DATING_ERROR, HEARTBEAT, IDLE_HEARTBEAT, LIVE_FOR};

/// An owner hears within a lease that its heartbeats are wanted, and then sends them.
const ANSWERS_WITHIN: Duration = HEARTBEAT.saturating_add(LEASE);

/// What the current owners say of a run that is in doubt.
#[derive(Default)]
pub(super) struct Objection {
    /// From the run's onset until then, one has watched and seen no flood.
    pub calm_until: Option<UnixMs>,
    /// The same, for one that may be live and has more to tell: when it last weighed anything.
    awaited: Option<UnixMs>,
}

impl Objection {
    /// None unless the run is in doubt. `all` are the runs on its victim, whose attack may be open since `open_from`.
    pub(super) fn to(
        recorded: Recorded,
        run: &Run,
        flooded: Period,
        all: &[Arc<HeldRun>],
        open_from: Option<UnixMs>,
    ) -> Option<Self> {
        let (onset, named_by) = (run.first_seen_at, run.confirmed_at + DATING_ERROR);
        if open_from.is_some_and(|from| from <= onset + DATING_ERROR) || !is_in_doubt(recorded, run, flooded)
        {
            return None;
        }
        let others = all.iter().filter(|held| {
            let other = &held.run;
            let is_earlier = other.calm().is_some() && other.last_seen_at + JOIN_WITHIN < onset;
            !is_earlier && !matches!(other.state, RunState::Absent { .. })
        });
        let bears_it_out = |held: &Arc<HeldRun>| {
            let Run { first_seen_at: from, last_seen_at: until, .. } = held.run;
            held.admission != Admission::Refused
                && held.run.id != run.id
                && from <= named_by
                && !is_in_doubt(recorded, &held.run, Period { from, until })
        };
        if others.clone().any(bears_it_out) {
            return None;
        }
        let (context, mut objection) = (recorded.context, Self::default());
        let roster = context.roster_of(run);
        let (cell, judged) = roster.watched_as(run)?;
        let owns_it =
            |owner| judged.is_none_or(|it| it.judges.iter().any(|it| owner == Owner::Judge(JudgeId::of(it))));
        for (owner, watches) in context.folds().owners().of(cell).filter(|&(owner, _)| owns_it(owner)) {
            let own = others.clone().filter(|held| held.run.id.by.owner == owner && !is_replayed(&held.run));
            let sees_it_from = own.map(|held| held.run.first_seen_at).min().unwrap_or(FOR_EVER);
            if sees_it_from <= named_by {
                continue;
            }
            let (until, at_most) =
                (current_until(watches, onset), sees_it_from.min(open_from.unwrap_or(FOR_EVER)));
            objection.calm_until =
                objection.calm_until.max((until >= named_by).then_some(until.min(at_most)));
            let goes_on = |last: Watch| is_whole(&last) && last.period.until <= until + Watch::GRAIN;
            if let Some(last) = watches.latest().filter(|&last| at_most == FOR_EVER && goes_on(last)) {
                objection.awaited = objection.awaited.max(Some(last.weighed_at));
            }
        }
        Some(objection)
    }

    /// Whether to wait for a current owner's next heartbeat. An idle one speaks once a minute until it is asked.
    pub(super) fn is_awaited(&self, now: UnixMs, waited: Duration) -> bool {
        let patience = if waited < ANSWERS_WITHIN { IDLE_HEARTBEAT + LIVE_FOR } else { ANSWERS_WITHIN };
        self.awaited.is_some_and(|weighed_at| now <= weighed_at + patience)
    }
}

/// A flood on whole links is judged by the senders' own normals.
pub(super) fn is_in_doubt(recorded: Recorded, run: &Run, flooded: Period) -> bool {
    let Some(victim) = run.victim else { return false };
    // The last moments of a carpet have too few samples to show how wide it is.
    let has_missed_onset = !run.hearing.weights.is_empty()
        && Duration::from_millis(run.hearing.listened_ms.into()) < CALM_MARGIN;
    run.hearing.had_old_baselines
        || recorded.context.may_have_other_terms(run, victim, flooded)
        || has_missed_onset && recorded.within(run.victim, flooded).is_some()
}

/// How far the watch goes on from `onset`, while it is whole.
fn current_until(watches: &Watches, onset: UnixMs) -> UnixMs {
    let counted = watches.iter().filter(is_whole);
    counted.fold(onset, |until, it| {
        if it.period.from <= until + Watch::GRAIN { until.max(it.period.until) } else { until }
    })
}

/// One missed router is too many. It may be a flood's loud entrance, without which the rest are under the limit.
fn is_whole(watch: &Watch) -> bool {
    watch.is_current && watch.missed_routers == 0
}
