//! What the runs on one victim say of its floods, beside what is recorded already. It decides nothing.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::SILENCE_HOLDS;
use floodwatch_model::run::{Period, RunId, RunState};
use floodwatch_model::time::{TICK, UnixMs};
use floodwatch_record::Begin;
use floodwatch_record::folded::{Admission, HeldRun, Position, Victim};

use super::continuation::began_with_open_campaign;
use super::informed::{better_calm, outweighed_until};
use super::leg::{CALM_MARGIN, Extent, LONGEST_CALM, Standing, sure_last_sight};
use super::lulls::{Lulls, longest_lull};
use super::nesting::Recorded;
use super::senders::Senders;
use super::stale::Objection;
use super::timeline::{Cover, FOR_EVER, Stretch, Timeline};
use crate::DATING_ERROR;

/// One victim's runs, and all that they are read against.
#[derive(Clone, Copy)]
pub(super) struct Case<'a> {
    pub recorded: Recorded<'a>,
    pub senders: &'a Senders<'a>,
    pub now: Position,
    pub victim: Victim,
    pub runs: &'a [Arc<HeldRun>],
}

impl<'a> Case<'a> {
    /// As the verdicts before this one have it.
    pub(super) fn open_attack(&self) -> &'a Begin {
        let state = self.recorded.context.state;
        &state.open()[&state.key_of(self.victim).expect("the victim has an open attack")]
    }

    /// If a run's witnesses have left its cell, no calm there speaks of its flood. It is then an unheard run of their new cell.
    pub(super) fn in_present_cell<'b>(&self, held: &'b HeldRun) -> Cow<'b, HeldRun> {
        let (context, run) = (self.recorded.context, &held.run);
        let ended_before = |calm: Period| {
            context.roster_at(run, calm.until + DATING_ERROR).after_move(context.region, run).is_none()
        };
        let is_left = !self.senders.follows(held) && !run.calm().is_some_and(ended_before)
            || context.roster.has_lost_its_guard(run);
        match is_left.then(|| context.roster.after_move(context.region, run)).flatten() {
            Some(mut run) => {
                run.last_seen_at = sure_last_sight(held, self.senders);
                Cow::Owned(HeldRun { run, ..held.clone() })
            }
            None => Cow::Borrowed(held),
        }
    }

    fn extent_of(&self, held: &HeldRun) -> Extent {
        let (context, placed) = (self.recorded.context, self.in_present_cell(held));
        let extent =
            Extent::of(&placed, self.runs, self.senders, self.now.at, context.may_be_listed(&placed.run));
        Extent {
            spans_cells: context.roster.spans_cells(&held.run, self.runs.iter().map(|other| &other.run)),
            outweighed_until: outweighed_until(context, &held.run, self.runs, self.senders),
            ..extent
        }
    }

    /// Whether it is a campaign's flood on whole links that has fallen silent, whose onset the cell's next run will need.
    /// It is let go before the silence ends the victims' attacks, which would then seem to have ended before it.
    fn may_be_continued(&self, held: &HeldRun, extent: Extent) -> bool {
        self.victim.is_none()
            && extent.standing == Standing::Unowned
            && self.now.at + 2 * LONGEST_CALM < extent.flooded.until + SILENCE_HOLDS
            && began_with_open_campaign(self.recorded.context, held)
    }
}

/// What may yet become of a run whose end is in no stretch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Prospect {
    /// Word that is on its way may show that it is a flood which the record lacks.
    Undecided,
    /// It does not count so far, and its owner follows it.
    Followed,
    /// Its cell's next run on whole links may need its onset.
    Continued,
    /// An open attack on another victim stands for it, and may turn out to have ended before it.
    UnderOpenAttack,
}

pub(super) struct Layout<'a> {
    pub case: Case<'a>,
    /// For each run. None if it says nothing of a flood.
    pub extents: Vec<Option<Extent>>,
    /// The runs in which a far better informed owner has heard calm, and from when each counts again.
    pub overruled: Vec<(RunId, UnixMs)>,
    /// Each with its run's place.
    pub prospects: Vec<(usize, Prospect)>,
    pub stretches: Vec<Stretch>,
    /// The time that the victim's open attack is known to have.
    attack: Option<Period>,
}

impl<'a> Layout<'a> {
    /// Something on this victim has `waited` so long to be recorded.
    pub(super) fn of(case: Case<'a>, attack: Option<Period>, waited: Duration) -> Self {
        let (extents, overruled, prospects, stretches) = Default::default();
        let mut layout = Self { case, extents, overruled, prospects, stretches, attack };
        layout.stretches = layout.lay_out(waited);
        layout
    }

    pub(super) fn extent(&self, place: usize) -> Extent {
        self.extents[place].expect("each run of a stretch has an extent")
    }

    fn lay_out(&mut self, waited: Duration) -> Vec<Stretch> {
        let case @ Case { recorded: Recorded { context, .. }, senders, now, victim, runs } = self.case;
        let first = runs.iter().map(|held| held.run.first_seen_at).min().unwrap_or(now.at);
        let ended = context.folds().ended().on(victim, first - DATING_ERROR);
        let (mut covers, mut overruled) = (Vec::new(), Vec::<RunId>::new());
        for attack in ended.clone() {
            covers.push(Cover::from(attack));
            overruled.extend(&attack.overruled);
        }
        covers.extend(context.state.spans_on(victim).map(Cover::from));
        let last_end = covers.iter().map(|cover| cover.period.until).max().filter(|_| self.attack.is_none());
        let mut timeline = Timeline::new(self.attack, covers);
        for (place, held) in runs.iter().enumerate() {
            let run = &held.run;
            let is_refused = held.admission == Admission::Refused;
            if is_refused && context.is_roster_behind() {
                self.prospects.push((place, Prospect::Undecided));
            } else if is_refused && senders.follows(held) {
                self.prospects.push((place, Prospect::Followed));
            }
            // The removal of a prefix or group ends its attack at once, but the owner follows the flood until it hears of that.
            let outlasts_removal = last_end.is_some_and(|end| run.first_seen_at <= end)
                && !context.may_be_listed(&case.in_present_cell(held).run)
                && context.other_region_of(run).is_none();
            let is_void = outlasts_removal
                || matches!(run.state, RunState::Absent { .. })
                || (run.is_cold() && overruled.contains(&run.id));
            let extent = (!is_refused && !is_void).then(|| case.extent_of(held));
            let extent = extent.and_then(|extent| self.beyond_current_watch(place, extent, waited));
            let lulls = Lulls::of(run, runs, ended.clone());
            let extent = extent.and_then(|extent| self.beyond_better_calm(place, extent, &lulls));
            self.extents.push(extent);
            if let Some(extent) = extent {
                self.lay_out_run(&mut timeline, place, extent, &lulls);
            }
        }
        // An attack has one customer, who may read all of it. So it never reaches back into another's time.
        let is_same_customers = |earlier: &Stretch| case.open_attack().customer == self.customer_of(earlier);
        let stretches = timeline.into_stretches(is_same_customers);
        stretches.into_iter().map(|it| it.dated_as_if_prompt(runs, self.attack)).collect()
    }

    /// What is left of a stale owner's run after the time in which a current owner saw no flood.
    fn beyond_current_watch(&mut self, place: usize, mut extent: Extent, waited: Duration) -> Option<Extent> {
        let Case { recorded, now, runs, .. } = self.case;
        let open_from = self.attack.map(|it| it.from);
        let Some(objection) = Objection::to(recorded, &runs[place].run, extent.flooded, runs, open_from)
        else {
            return Some(extent);
        };
        let is_followed = matches!(extent.standing, Standing::Followed { .. });
        let is_covered =
            objection.calm_until.is_some_and(|until| extent.flooded.until <= until + CALM_MARGIN);
        // No timer runs while the members' clocks disagree, so no alarm waits then.
        let is_awaited = recorded.context.time.latest.is_some() && objection.is_awaited(now.at, waited);
        if is_covered && !is_followed {
            return None;
        }
        if is_covered || is_awaited {
            self.prospects.push((place, Prospect::Undecided));
            return None;
        }
        extent.flooded.from = extent.flooded.from.max(objection.calm_until.unwrap_or_default());
        Some(extent)
    }

    /// What is left of a run after the calms that far better informed owners have heard in it. A cold run has its own rule.
    fn beyond_better_calm(&mut self, place: usize, mut extent: Extent, lulls: &Lulls) -> Option<Extent> {
        let Case { recorded: Recorded { context, .. }, senders, victim, runs, .. } = self.case;
        let run = &runs[place].run;
        let ended = context.folds().ended().on(victim, run.first_seen_at - DATING_ERROR);
        let recorded = ended.filter(|attack| attack.overruled.contains(&run.id)).last();
        let calm = better_calm(context, run, runs, lulls, recorded.map(|it| Cover::from(it).calm()));
        let Some(calm) = calm.filter(|_| !run.is_cold()) else { return Some(extent) };
        let from = lulls.back_after(calm).unwrap_or(calm.until);
        self.overruled.push((run.id, from));
        if extent.sure_until <= calm.until + CALM_MARGIN || extent.sure_until < from {
            self.prospects.extend(senders.follows(&runs[place]).then_some((place, Prospect::Followed)));
            return None;
        }
        extent.flooded.from = extent.flooded.from.max(from);
        // The flood may have come back only later, and the run's size until then is that of the earlier pulse.
        let back_by = extent.sure_until.min(from + longest_lull(run));
        extent.outweighed_until = extent.outweighed_until.max(Some(back_by - TICK));
        Some(extent)
    }

    fn lay_out_run(&mut self, timeline: &mut Timeline, place: usize, mut extent: Extent, lulls: &Lulls) {
        let Case { recorded, senders, now, victim, runs } = self.case;
        let held = &runs[place];
        let mut covers = match (victim, held.admission) {
            (None, _) => {
                // It need not wait for a heartbeat, so no clear comes between it and a victim's attack that it outlasts.
                let goes_on = recorded.context.are_links_flooded
                    && senders.follows(held)
                    && held.run.sizes.stopped_at().is_none()
                    && extent.joins_until + DATING_ERROR >= now.at;
                if goes_on {
                    (extent.sure_until, extent.flooded.until) = (now.at, now.at);
                }
                recorded.covers_of_links(held, runs, self.attack, (!goes_on).then_some(extent.sure_until))
            }
            (Some(alias), Admission::AliasOf(carpet)) => recorded.covers_of_carpet(carpet, alias),
            (Some(_), _) => Vec::new(),
        };
        let is_under_open_attack = covers.iter().any(|cover| cover.period.until == FOR_EVER);
        covers.extend(recorded.covers_in_other_region(&held.run));
        let is_followed = matches!(extent.standing, Standing::Followed { .. });
        if is_under_open_attack && is_followed {
            // It gives way at once, without waiting for a heartbeat to show that it lasted until that attack.
            extent.flooded.until = extent.joins_until.min(now.at).max(extent.flooded.until);
        }
        if timeline.add(place, &held.run, extent, covers, lulls) {
            return;
        }
        let may_be_continued = self.case.may_be_continued(held, extent);
        self.prospects.extend(may_be_continued.then_some((place, Prospect::Continued)));
        if is_under_open_attack {
            if extent.flooded.until + 2 * LONGEST_CALM > now.at || senders.follows(held) || may_be_continued {
                self.prospects.push((place, Prospect::UnderOpenAttack));
            }
        } else if is_followed {
            // Its owner will either close it, or show that the flood has outlasted the ended attack. A judge
            // that still sees a flood finds no calm, so nothing else need hold a clear back for it.
            self.prospects
                .push((place, if victim.is_some() { Prospect::Undecided } else { Prospect::Followed }));
        }
    }
}
