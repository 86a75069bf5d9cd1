//! Rules 1 and 2: how long each run's flood lasted, and whether it is over, given the other runs of its leg.
//!
//! A run is over when its owner has closed it. One that nobody follows any more is over when any owner of its group has
//! heard calm after it, for each of its vectors, or after ten minutes. A leg has finished when all its runs are over.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::SILENCE_HOLDS;
use floodwatch_model::run::{Owner, Period, Run, RunState, VectorSet};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, UnixMs};
use floodwatch_record::folded::{Admission, HeldRun};

use super::senders::Senders;
use crate::{DATING_ERROR, HEARTBEAT};

/// Floods on one victim that lie this close are one attack.
pub(super) const JOIN_WITHIN: Duration = CALM_BEFORE_CLEAR;
/// The longest calm that an end needs, and so the longest gap between a flood's samples.
pub(super) const LONGEST_CALM: Duration = Duration::from_secs(15);
/// Another run's calm counts only if it reaches this far past a flood, so that an error of dating is no end.
pub(super) const CALM_MARGIN: Duration = Duration::from_millis(DATING_ERROR.as_millis() as u64 / 2);

/// In the order in which one holds an attack open against another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Over,
    /// Nobody follows the flood, and nobody has heard calm after it.
    Unowned,
    /// A live owner follows it.
    Followed {
        active_at: UnixMs,
    },
}

impl Standing {
    /// Whether its owner is live, but has missed a heartbeat.
    pub(super) fn is_overdue(self, now: UnixMs) -> bool {
        matches!(self, Self::Followed { active_at } if active_at + HEARTBEAT + LEASE < now)
    }
}

/// What a run says of the time that its victim was flooded.
#[derive(Clone, Copy, Debug)]
pub(super) struct Extent {
    /// The best estimate.
    pub flooded: Period,
    /// The flood lasted at least until this.
    pub sure_until: UnixMs,
    /// A flood that begins by this is part of the same attack.
    pub joins_until: UnixMs,
    /// Zero if no calm was heard.
    pub calm_until: UnixMs,
    pub standing: Standing,
    /// Its owner is cold, and a warm one has heard calm.
    pub is_overruled: bool,
    /// Some of its witnesses have since moved to another cell.
    pub spans_cells: bool,
    /// Until then a far better informed owner's sizes stand in place of its own.
    pub outweighed_until: Option<UnixMs>,
}

/// When a run that was still active at `active_at` was last flooded, to within [`DATING_ERROR`] if it ended then.
pub(crate) fn likely_last_sight(run: &Run, active_at: UnixMs) -> UnixMs {
    let (sure, likely) =
        (active_at - run.end_delay(), active_at - run.end_delay().saturating_sub(DATING_ERROR));
    run.last_seen_at.max(stop_since(run, sure).unwrap_or(likely).min(active_at))
}

/// When the run's size fell to nothing. After a stop before `sure`, the flood must have come back.
fn stop_since(run: &Run, sure: UnixMs) -> Option<UnixMs> {
    run.sizes.stopped_at().filter(|&at| at >= sure)
}

/// The time until which the run's flood is known to have lasted.
pub(super) fn sure_last_sight(held: &HeldRun, senders: &Senders) -> UnixMs {
    let run = &held.run;
    if run.is_active() {
        run.last_seen_at.max(senders.active_at(held) - run.end_delay())
    } else {
        run.last_seen_at
    }
}

/// Whether its owner found it in the samples that senders had kept for a gap. Each such replay is a series of its own.
pub(super) fn is_replayed(run: &Run) -> bool {
    matches!(run.id.by.owner, Owner::Judge(_)) && run.id.series().1 > 0
}

impl Extent {
    /// `all` are the runs on the same victim. A run whose group or prefix has been removed is over at once.
    pub(super) fn of(
        held: &HeldRun,
        all: &[Arc<HeldRun>],
        senders: &Senders,
        now: UnixMs,
        is_listed: bool,
    ) -> Self {
        let run = &held.run;
        let (active_at, sure_until) = (senders.active_at(held), sure_last_sight(held, senders));
        let likely_until = if run.is_active() { likely_last_sight(run, active_at) } else { run.last_seen_at };
        let over = |until: UnixMs, calm_until: UnixMs| {
            Self::over(Period { from: run.first_seen_at, until }, sure_until, calm_until)
        };
        let unfinished =
            |until, joins_until, standing| Self { joins_until, standing, ..over(until, UnixMs(0)) };

        if let Some(calm) = overruling_calm(run, all) {
            return Self { is_overruled: true, ..over(likely_until.min(calm.from), calm.until) };
        }
        // A tracker that answers a handover was given the baseline, so it is as warm as the run.
        let may_end =
            |other: &Run| run.is_cold() || !other.is_cold() || matches!(other.state, RunState::Absent { .. });
        let speaks_for_it = |other: &Run| other.is_group_calm || senders.may_yet_object_for(held).is_none();
        let calm = first_calm(run, all, likely_until + CALM_MARGIN, |it| may_end(it) && speaks_for_it(it));
        // An owner that heard calm after it, for whichever vector, was listening. So no silence joins it to later floods.
        let heard = calms(run, all, likely_until + CALM_MARGIN, may_end).map(|(calm, _)| calm.until).min();
        let silence_until = heard.unwrap_or(likely_until + SILENCE_HOLDS).max(likely_until + JOIN_WITHIN);
        match (run.calm(), calm) {
            (Some(own), _) => {
                let others = calm
                    .map(|calm| calm.until)
                    .into_iter()
                    .chain(heard.filter(|_| run.last_seen_at < own.from));
                over(likely_until, others.fold(own.until, UnixMs::min))
            }
            _ if !is_listed => over(likely_until, UnixMs(0)),
            _ if senders.follows(held) => {
                let standing = Standing::Followed { active_at };
                // Between two heartbeats it is presumed to go on, unless another owner has heard calm.
                // An end that is held up may be this run's, unless that has only just been sent.
                let is_behind = held.told_at + LEASE < now
                    && senders.get(run.id.by).is_some_and(|sender| sender.is_behind);
                let presumed =
                    if is_behind || standing.is_overdue(now) { sure_until } else { active_at + JOIN_WITHIN };
                // One that has stopped is presumed to be closed in time.
                let closes_at =
                    stop_since(run, active_at - run.end_delay()).map(|_| sure_until + run.end_delay());
                let presumed =
                    calm.map(|calm| calm.until).into_iter().chain(closes_at).fold(presumed, UnixMs::min);
                unfinished(sure_until, presumed.max(sure_until + JOIN_WITHIN), standing)
            }
            (None, Some(calm)) => over(
                calm.from.clamp(likely_until - DATING_ERROR, likely_until),
                calm.until.min(silence_until),
            ),
            (None, None) if likely_until + SILENCE_HOLDS <= now => {
                Self { joins_until: silence_until, ..over(likely_until, UnixMs(0)) }
            }
            (None, None) => unfinished(likely_until, silence_until, Standing::Unowned),
        }
    }

    pub(super) fn over(flooded: Period, sure_until: UnixMs, calm_until: UnixMs) -> Self {
        let until = flooded.until.max(flooded.from);
        Self {
            flooded: Period { until, ..flooded },
            sure_until: sure_until.min(until),
            joins_until: calm_until.max(until + JOIN_WITHIN),
            calm_until,
            standing: Standing::Over,
            is_overruled: false,
            spans_cells: false,
            outweighed_until: None,
        }
    }
}

/// The calm that a warm owner heard while this cold one saw a flood.
fn overruling_calm(run: &Run, all: &[Arc<HeldRun>]) -> Option<Period> {
    let is_warm_twin = |other: &Run| run.is_cold() && !other.is_cold() && other.id.by != run.id.by;
    let calm = first_calm(run, all, run.first_seen_at + CALM_MARGIN, is_warm_twin)?;
    (run.calm().is_none() || calm.from < run.last_seen_at).then_some(calm)
}

/// The calms in the run's group that last until `until`, each with its vectors.
fn calms(
    run: &Run,
    all: &[Arc<HeldRun>],
    until: UnixMs,
    counts: impl Fn(&Run) -> bool,
) -> impl Iterator<Item = (Period, VectorSet)> {
    let leg = all.iter().map(|held| &held.run).filter(move |other| other.group == run.group && counts(other));
    let calms = leg.filter_map(|other| Some((other.calm()?, other.vectors)));
    calms.filter(move |(calm, _)| calm.from < calm.until && until <= calm.until)
}

/// The first calm in the run's group that lasts until `until`, and by which each of its vectors was heard calm.
fn first_calm(
    run: &Run,
    all: &[Arc<HeldRun>],
    until: UnixMs,
    counts: impl Fn(&Run) -> bool,
) -> Option<Period> {
    let mut calms = Vec::from_iter(calms(run, all, until, counts));
    calms.sort_by_key(|(calm, _)| calm.until);
    // Whole links are calm only if they are so in every respect.
    let mut unheard = if run.victim.is_some() { run.vectors } else { VectorSet::default() };
    calms.into_iter().find_map(|(calm, vectors)| {
        unheard = unheard - vectors;
        unheard.is_empty().then_some(calm)
    })
}

/// The ends of a thin flood are as uncertain as its samples are far apart.
pub(super) fn end_error(run: &Run) -> Duration {
    (run.end_delay().min(LONGEST_CALM) / 2).max(DATING_ERROR)
}

/// Whether the group's trackers must be told of this unfinished run: because nobody as warm follows its flood, or
/// because a cold owner does, who needs its baseline.
pub(super) fn needs_handover(held: &HeldRun, all: &[Arc<HeldRun>], senders: &Senders) -> bool {
    let run = &held.run;
    let followers =
        all.iter().filter(|other| other.admission != Admission::Refused && senders.follows(other));
    let followers = followers.map(|other| &other.run).filter(|other| other.group == run.group);
    let as_warm = followers.clone().filter(|other| run.is_cold() || !other.is_cold());
    let followed: Option<VectorSet> = as_warm.map(|other| other.vectors).reduce(|all, vectors| all | vectors);
    let lacks_baseline =
        |other: &Run| other.is_cold() && !run.is_cold() && !(other.vectors & run.vectors).is_empty();
    followed.is_none_or(|vectors| !(run.vectors - vectors).is_empty())
        || followers.clone().any(lacks_baseline)
}

/// The later of two versions of a run, with whatever only the earlier knows.
pub(super) fn merge(held: &HeldRun, new: HeldRun, senders: &Senders) -> HeldRun {
    let progress = |held: &HeldRun| match held.run.state {
        RunState::Active => (0, held.round, held.told_at),
        RunState::Unheard => (1, 0, held.run.last_seen_at),
        RunState::Closed { .. } | RunState::Absent { .. } => (2, 0, UnixMs(0)),
    };
    // A machine that was restored from a snapshot gives out its ids again.
    if held.run.calm().is_some_and(|calm| calm.from < new.run.first_seen_at)
        && new.run.is_active()
        && new.round > held.round
    {
        return new;
    }
    if progress(&new) < progress(held) {
        return held.clone();
    }
    let mut merged = HeldRun { admission: held.admission, ..new };
    if merged.run.state == RunState::Unheard && !senders.follows(held) {
        // It may come from an old disk.
        if merged.run.last_seen_at < held.run.last_seen_at {
            merged.run = Run { state: RunState::Unheard, ..held.run.clone() };
        }
        merged.run.last_seen_at = merged.run.last_seen_at.max(sure_last_sight(held, senders));
    }
    merged.run.first_seen_at = merged.run.first_seen_at.min(held.run.first_seen_at);
    merged
}
