//! A stretch of flooding, as a verdict would have it. The same runs give the same, whatever their order of arrival.

use std::cmp::Reverse;

use floodwatch_model::attack::Basis;
use floodwatch_model::ids::GroupId;
use floodwatch_model::run::{Period, Run, RunId};
use floodwatch_record::folded::Listener;
use floodwatch_record::{Begin, Profile};
use serde::Serialize;
use smol_str::SmolStr;

use super::layout::{Case, Layout};
use super::leg::{Extent, LONGEST_CALM};
use super::lulls::{LONGEST_LULL, listener};
use super::profile::Parts;
use super::timeline::{FOR_EVER, Stretch};
use crate::DATING_ERROR;

#[derive(Debug, Serialize)]
pub(super) struct Ending {
    pub flooded: Period,
    pub calm_ms: u32,
    pub overruled: Vec<RunId>,
    pub listeners: Vec<Listener>,
}

impl<'a> Layout<'a> {
    pub(super) fn runs_of(&self, stretch: &Stretch) -> impl Iterator<Item = &'a Run> + Clone {
        let runs = self.case.runs;
        stretch.runs.iter().map(move |&place| &runs[place].run)
    }

    pub(super) fn parts(&self, stretch: &Stretch) -> Parts<'a> {
        let extents = stretch.runs.iter().map(|&place| self.extent(place));
        Parts::new(self.runs_of(stretch).zip(extents).collect(), stretch.extent.flooded)
    }

    pub(super) fn customer_of(&self, stretch: &Stretch) -> Option<SmolStr> {
        let context = self.case.recorded.context;
        let first = self.runs_of(stretch).min_by_key(|run| (run.confirmed_at, run.group, run.id));
        let from = stretch.extent.flooded.from;
        first.map_or(context.roster, |run| context.roster_from(run, from)).customer(self.case.victim)
    }

    pub(super) fn begin_of(&self, stretch: &Stretch) -> Begin {
        let (Case { recorded, victim, .. }, flooded) = (self.case, stretch.extent.flooded);
        let basis = match victim {
            None => Basis::Links,
            Some(_) if self.runs_of(stretch).any(|run| matches!(run.group, GroupId::Guard(_))) => {
                Basis::Guard
            }
            Some(_) => Basis::Cell,
        };
        // A flood that goes on is inside a wider attack only if that one does too.
        let during = if stretch.is_over() { flooded } else { Period { from: FOR_EVER, until: FOR_EVER } };
        Begin {
            victim,
            customer: self.customer_of(stretch),
            basis,
            is_slow: self.runs_of(stretch).all(|run| run.is_slow),
            began: flooded.from,
            profile: self.parts(stretch).profile(&Profile::default()),
            within: recorded.within(victim, during),
        }
    }

    /// The final figures of an attack that has all its runs still. What it took in while silence joined it to another
    /// flood is left out.
    pub(super) fn restated(&self, stretch: &Stretch, recorded: &Profile) -> Profile {
        let others = self.stretches.iter().filter(|other| !other.is_open);
        self.parts(stretch).restate(recorded, others.flat_map(|other| self.runs_of(other)))
    }

    /// `follows_an_end` says whether the same verdict ends an earlier attack on the victim.
    pub(super) fn ending_of(&self, stretch: &Stretch, follows_an_end: bool) -> Ending {
        let Extent { flooded, calm_until, .. } = stretch.extent;
        let overruled = stretch.runs.iter().filter(|&&place| self.extent(place).is_overruled);
        // A run that counts from before this attack may yet show that the flood began earlier.
        let outinformed = self.overruled.iter().filter(|&&(_, from)| flooded.from <= from + DATING_ERROR);
        Ending {
            flooded,
            calm_ms: calm_until.since(flooded.until).as_millis().try_into().unwrap_or(u32::MAX),
            overruled: overruled
                .map(|&place| self.case.runs[place].run.id)
                .chain(outinformed.map(|&(id, _)| id))
                .collect(),
            listeners: self.listeners_before(stretch, follows_an_end),
        }
    }

    fn listeners_before(&self, stretch: &Stretch, follows_an_end: bool) -> Vec<Listener> {
        let (Case { recorded, victim, .. }, began) = (self.case, stretch.extent.flooded.from);
        let since = began - LONGEST_CALM - LONGEST_LULL;
        let may_follow_lull =
            follows_an_end || recorded.context.folds().ended().on(victim, since).next().is_some();
        let runs = self.runs_of(stretch).filter(|_| may_follow_lull);
        let mut listeners = Vec::from_iter(runs.filter_map(|run| listener(run, began)));
        listeners.sort_by_key(|it| (it.group, it.owner, Reverse(it.listened_ms)));
        listeners.dedup_by_key(|it| (it.group, it.owner));
        listeners
    }
}
