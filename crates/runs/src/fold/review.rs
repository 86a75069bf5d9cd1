//! Decides what to record for one victim, from the runs that are held for it.
//!
//! A flood that goes on is recorded at once. All else may wait a little for evidence that is on its way, because a
//! verdict cannot be taken back.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{Basis, SILENCE_HOLDS};
use floodwatch_model::ids::GroupId;
use floodwatch_model::run::{Owner, Period, Run, RunId, RunState};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, TICK, UnixMs};
use floodwatch_record::folded::{Admission, HeldRun, Listener, Position, Progress, Victim};
use floodwatch_record::{Begin, Profile};
use serde::Serialize;

use super::continuation::began_with_open_campaign;
use super::informed::{better_calm, outweighed_until};
use super::leg::{
    CALM_MARGIN, Extent, JOIN_WITHIN, LONGEST_CALM, Standing, is_replayed, needs_handover, sure_last_sight,
};
use super::lulls::{LONGEST_LULL, Lulls, has_missed_its_onset, listener, longest_lull};
use super::nesting::Recorded;
use super::profile::{Parts, former_release, with_vectors_of};
use super::senders::Senders;
use super::stale::{Objection, is_in_doubt};
use super::timeline::{Cover, FOR_EVER, Stretch, Timeline};
use crate::outbox::REPEAT_AFTER;
use crate::{DATING_ERROR, HEARTBEAT, LIVE_FOR};

/// Word that is older than this comes from an outage or a backlog. If it is younger, no owner can have heard an end since.
const FRESH_FOR: Duration = CALM_BEFORE_CLEAR;
/// How long late word of an end waits for that of the other owners, who come back at about the same time. Each
/// has then repeated all of its batches twice.
const GATHER_FOR: Duration = REPEAT_AFTER.saturating_mul(2);
/// The same for a replay, which begins only when a server has a quorum.
const GATHER_REPLAYS_FOR: Duration = Duration::from_secs(3);
/// A busy server replays an outage within this of the first flood that it finds afterwards.
const REPLAY_EXPECTED_WITHIN: Duration = Duration::from_secs(15);
/// How long a flood on whole links waits for a victim that may explain it.
const EXPLAINED_WITHIN: Duration = Duration::from_secs(1);
/// How long late word of a flood that goes on waits for theirs, which may show that it began earlier.
const GATHER_ONSETS_FOR: Duration = Duration::from_millis(200);
/// An owner that can be heard follows stale word with fresh word within this.
const SILENT_AFTER: Duration = Duration::from_millis(400);
/// A victim that waits for a heartbeat, or for another attack's end, is looked at this often.
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// One that waits for its ten minutes, or for the removal of its group or prefix, is looked at this often.
const UNOWNED_REVIEW_EVERY: Duration = Duration::from_secs(10);
/// How many past attacks on one victim a verdict takes.
const MAX_PAST_ATTACKS: usize = 32;
/// An open attack lets go of its oldest closed runs when it has more than this.
const MAX_RUNS: usize = 64;

/// What a verdict says of the victim.
#[derive(Debug)]
pub(super) enum Event {
    Opens(Begin),
    Changes(Profile),
    Ends(Ending, Profile),
    /// An attack was over before it could be recorded.
    Passed(Begin, Ending),
}

#[derive(Debug, Serialize)]
pub(super) struct Ending {
    pub flooded: Period,
    pub calm_ms: u32,
    pub overruled: Vec<RunId>,
    pub listeners: Vec<Listener>,
}

pub(super) struct Outcome {
    pub events: Vec<Event>,
    /// For each run, whether it is still needed.
    pub keeps: Vec<bool>,
    pub progress: Progress,
}

pub(super) struct Review<'a> {
    recorded: Recorded<'a>,
    senders: &'a Senders<'a>,
    now: Position,
    victim: Victim,
    runs: &'a [Arc<HeldRun>],
    /// For each run. None if it says nothing of a flood.
    extents: Vec<Option<Extent>>,
    /// The runs in which a far better informed owner has heard calm, and from when each counts again.
    overruled: Vec<(RunId, UnixMs)>,
    /// For how long something has waited to be recorded.
    waited: Duration,
    is_waiting: bool,
    review_after: Option<Duration>,
    outcome: Outcome,
}

impl<'a> Review<'a> {
    pub(super) fn decide(
        recorded: Recorded<'a>,
        senders: &'a Senders<'a>,
        now: Position,
        victim: Victim,
        runs: &'a [Arc<HeldRun>],
        before: &Progress,
    ) -> Outcome {
        let waiting_since = before.waiting_since.unwrap_or(now.uptime);
        let open = recorded.context.state.key_of(victim).map(|key| recorded.draft.attack(key).began);
        // The fold did not begin this attack, or a slot was lost. The servers then send runs that say how long it has lasted.
        if open.is_some()
            && before.attack.is_none()
            && runs.iter().all(|held| held.run.id.by.owner != former_release())
        {
            return Outcome {
                events: Vec::new(),
                keeps: vec![true; runs.len()],
                progress: Progress::default(),
            };
        }
        let attack = open.map(|began| before.attack.unwrap_or(Period { from: began, until: began }));
        let keeps = runs.iter().map(|held| senders.follows(held)).collect();
        let mut review = Self {
            recorded,
            senders,
            now,
            victim,
            runs,
            extents: Vec::with_capacity(runs.len()),
            overruled: Vec::new(),
            waited: now.uptime.since(waiting_since),
            is_waiting: false,
            review_after: None,
            outcome: Outcome {
                events: Vec::new(),
                keeps,
                progress: Progress { attack, ..Progress::default() },
            },
        };
        let stretches = review.lay_out();
        review.record(&stretches);
        review.keep_answers();
        review.keep_corroboration();
        review.outcome.progress.waiting_since = review.is_waiting.then_some(waiting_since);
        review.outcome.progress.review_at = review.review_after.map(|wait| now.uptime + wait);
        review.outcome
    }

    fn review_in(&mut self, wait: Duration) {
        self.review_after = Some(self.review_after.map_or(wait, |other| other.min(wait)));
    }

    /// What is awaited mostly comes within a tick or two, so the reviews begin close together.
    fn await_evidence(&mut self) {
        self.is_waiting = true;
        self.review_in(self.waited.clamp(TICK, REVIEW_EVERY));
    }

    /// Says whether it has waited that long.
    fn wait_for(&mut self, wait: Duration) -> bool {
        if self.waited < wait {
            self.is_waiting = true;
            self.review_in(wait - self.waited);
        }
        self.waited >= wait
    }

    fn lay_out(&mut self) -> Vec<Stretch> {
        let context = self.recorded.context;
        let first = self.runs.iter().map(|held| held.run.first_seen_at).min().unwrap_or(self.now.at);
        let ended = context.folds().ended().on(self.victim, first - DATING_ERROR);
        let (mut covers, mut overruled) = (Vec::new(), Vec::<RunId>::new());
        for attack in ended.clone() {
            covers.push(Cover::from(attack));
            overruled.extend(&attack.overruled);
        }
        covers.extend(context.state.spans_on(self.victim).map(Cover::from));
        let last_end = covers.iter().map(|cover| cover.period.until).max();
        let last_end = last_end.filter(|_| self.outcome.progress.attack.is_none());
        let mut timeline = Timeline::new(self.outcome.progress.attack, covers);
        for (place, held) in self.runs.iter().enumerate() {
            let run = &held.run;
            let is_refused = held.admission == Admission::Refused;
            if is_refused && context.is_roster_behind() {
                self.outcome.keeps[place] = true;
                self.await_evidence();
            } else if is_refused && self.senders.follows(held) {
                self.review_in(REVIEW_EVERY);
            }
            // The removal of a prefix or group ends its attack at once, but the owner follows the flood until it hears of that.
            let outlasts_removal = last_end.is_some_and(|end| run.first_seen_at <= end)
                && !context.may_be_listed(&self.in_present_cell(held).run);
            let is_void = outlasts_removal
                || matches!(run.state, RunState::Absent { .. })
                || (run.is_cold() && overruled.contains(&run.id));
            let extent = (!is_refused && !is_void).then(|| self.extent_of(held));
            let extent = extent.and_then(|extent| self.beyond_current_watch(place, extent));
            let lulls = Lulls::of(run, self.runs, ended.clone());
            let extent = extent.and_then(|extent| self.beyond_better_calm(held, extent, &lulls));
            self.extents.push(extent);
            if let Some(extent) = extent {
                self.lay_out_run(&mut timeline, place, extent, &lulls);
            }
        }
        timeline.into_stretches().into_iter().map(|it| it.dated_as_if_prompt(self.runs)).collect()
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

    /// What is left of a stale owner's run after the time in which a current owner saw no flood.
    fn beyond_current_watch(&mut self, place: usize, mut extent: Extent) -> Option<Extent> {
        let (held, open_from) = (&self.runs[place], self.outcome.progress.attack.map(|it| it.from));
        let Some(objection) = Objection::to(self.recorded, &held.run, extent.flooded, self.runs, open_from)
        else {
            return Some(extent);
        };
        let is_followed = matches!(extent.standing, Standing::Followed { .. });
        let is_covered =
            objection.calm_until.is_some_and(|until| extent.flooded.until <= until + CALM_MARGIN);
        // No timer runs while the members' clocks disagree, so no alarm waits then.
        let is_awaited =
            self.recorded.context.time.latest.is_some() && objection.is_awaited(self.now.at, self.waited);
        if is_covered && !is_followed {
            return None;
        }
        if is_covered || is_awaited {
            self.outcome.keeps[place] = true;
            self.await_evidence();
            return None;
        }
        extent.flooded.from = extent.flooded.from.max(objection.calm_until.unwrap_or_default());
        Some(extent)
    }

    /// What is left of a run after the calms that far better informed owners have heard in it. A cold run has its own rule.
    fn beyond_better_calm(&mut self, held: &HeldRun, mut extent: Extent, lulls: &Lulls) -> Option<Extent> {
        let (context, run) = (self.recorded.context, &held.run);
        let ended = context.folds().ended().on(self.victim, run.first_seen_at - DATING_ERROR);
        let recorded = ended.filter(|attack| attack.overruled.contains(&run.id)).last();
        let calm = better_calm(context, run, self.runs, lulls, recorded.map(|it| Cover::from(it).calm()));
        let Some(calm) = calm.filter(|_| !run.is_cold()) else { return Some(extent) };
        let from = lulls.back_after(calm).unwrap_or(calm.until);
        self.overruled.push((run.id, from));
        if extent.sure_until <= calm.until + CALM_MARGIN || extent.sure_until < from {
            if self.senders.follows(held) {
                self.review_in(REVIEW_EVERY);
            }
            return None;
        }
        extent.flooded.from = extent.flooded.from.max(from);
        // The flood may have come back only later, and the run's size until then is that of the earlier pulse.
        let back_by = extent.sure_until.min(from + longest_lull(run));
        extent.outweighed_until = extent.outweighed_until.max(Some(back_by - TICK));
        Some(extent)
    }

    /// If a run's witnesses have left its cell, no calm there speaks of its flood. It is then an unheard run of their new cell.
    fn in_present_cell<'b>(&self, held: &'b HeldRun) -> Cow<'b, HeldRun> {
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

    fn lay_out_run(&mut self, timeline: &mut Timeline, place: usize, mut extent: Extent, lulls: &Lulls) {
        let held = &self.runs[place];
        let covers = match (self.victim, held.admission) {
            (None, _) => {
                // It need not wait for a heartbeat, so no clear comes between it and a victim's attack that it outlasts.
                let goes_on = self.recorded.context.are_links_flooded
                    && self.senders.follows(held)
                    && held.run.sizes.stopped_at().is_none()
                    && extent.joins_until + DATING_ERROR >= self.now.at;
                if goes_on {
                    (extent.sure_until, extent.flooded.until) = (self.now.at, self.now.at);
                }
                self.recorded.covers_of_links(
                    held,
                    self.runs,
                    self.outcome.progress.attack,
                    (!goes_on).then_some(extent.sure_until),
                )
            }
            (Some(alias), Admission::AliasOf(carpet)) => self.recorded.covers_of_carpet(carpet, alias),
            (Some(_), _) => Vec::new(),
        };
        let is_under_open_attack = covers.iter().any(|cover| cover.period.until == FOR_EVER);
        if is_under_open_attack && matches!(extent.standing, Standing::Followed { .. }) {
            // It gives way at once, without waiting for a heartbeat to show that it lasted until that attack.
            extent.flooded.until = extent.joins_until.min(self.now.at).max(extent.flooded.until);
        }
        if timeline.add(place, &held.run, extent, covers, lulls) {
            return;
        }
        if self.may_be_continued(held, extent) {
            self.hold_run(place);
        }
        if is_under_open_attack {
            // That attack may yet turn out to have ended before this flood did.
            if extent.flooded.until + 2 * LONGEST_CALM > self.now.at || self.outcome.keeps[place] {
                self.outcome.keeps[place] = true;
                self.review_in(if self.victim.is_none() { REVIEW_EVERY } else { UNOWNED_REVIEW_EVERY });
            }
        } else if matches!(extent.standing, Standing::Followed { .. }) {
            // Its owner will either close it, or show that the flood has outlasted the ended attack. A judge
            // that still sees a flood finds no calm, so nothing else need hold a clear back for it.
            if self.victim.is_some() { self.await_evidence() } else { self.review_in(REVIEW_EVERY) }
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

    fn is_fresh(&self, stretch: &Stretch) -> bool {
        // While the members' clocks disagree, an owner may go by an earlier time than the last fold's.
        let now = self.now.at.min(self.recorded.context.time.best);
        stretch.extent.standing >= Standing::Followed { active_at: now - FRESH_FOR }
    }

    /// No timer runs while the members' clocks disagree, so no alarm waits then.
    fn has_heard_onsets(&mut self, stretch: &Stretch) -> bool {
        // A replay has waited for all senders already.
        let is_late = |run: &Run| run.confirmed_at + FRESH_FOR < self.now.at && !is_replayed(run);
        // An owner that has just woken or started dates a flood by that. Its twin may know better.
        let is_known = |run: &Run| !is_late(run) && !has_missed_its_onset(run);
        stretch.runs.iter().all(|&place| is_known(&self.runs[place].run))
            || self.recorded.context.time.latest.is_none()
            || self.senders.are_all_current_at(self.now.at - FRESH_FOR)
            || self.wait_for(GATHER_ONSETS_FOR)
    }

    fn record(&mut self, stretches: &[Stretch]) {
        let fresh = stretches.iter().rposition(|stretch| !stretch.is_open && self.is_fresh(stretch));
        let next = fresh
            .or_else(|| stretches.iter().position(|stretch| !stretch.is_open && self.is_overdue(stretch)));
        let has_successor = stretches.iter().any(|stretch| !stretch.is_open && !stretch.is_over());
        // An unfinished stretch may yet reach the later ones.
        let unfinished = stretches.iter().position(|stretch| !stretch.is_over()).unwrap_or(stretches.len());
        let was_open = self.outcome.progress.attack.is_some();
        let mut unrecorded = Vec::new();
        for (place, stretch) in stretches.iter().enumerate() {
            if stretch.is_open {
                // The verdict that ends it begins its successor, so that no mitigation has a gap.
                let ends = stretch.is_over()
                    && self.is_time_known()
                    && if has_successor { next.is_some() } else { self.has_heard_all(stretch) };
                self.go_on(stretch, ends);
            } else if place >= unfinished || self.outcome.events.len() >= MAX_PAST_ATTACKS {
                unrecorded.push(place);
            } else if self.is_time_known() && self.wait_for(self.gathering_for(stretch)) && self.may_begin() {
                self.outcome.events.push(Event::Passed(self.begin_of(stretch), self.ending_of(stretch)));
            } else {
                self.hold(stretch);
            }
        }
        for place in unrecorded {
            let stretch = &stretches[place];
            self.hold(stretch);
            if Some(place) != next || self.outcome.progress.attack.is_some() {
                self.await_evidence();
            } else if was_open
                || self.recorded.draft.closes_the_alarm()
                || (self.may_begin() && self.has_heard_onsets(stretch))
            {
                self.open(stretch);
            }
        }
    }

    /// A flood that nobody is known to follow may be over, and should then never be open. But silence is no end, so it
    /// is opened if nobody listens, or once a tracker has had the time to adopt it and hear calm.
    fn is_overdue(&self, stretch: &Stretch) -> bool {
        let end_delay = stretch.runs.iter().map(|&place| self.runs[place].run.end_delay()).max();
        let adoption = LIVE_FOR + end_delay.unwrap_or_default().min(LONGEST_CALM);
        let mut unfinished =
            stretch.runs.iter().filter(|&&place| self.extent(place).standing != Standing::Over);
        let may_hear_calm = unfinished.all(|&place| self.has_listener(&self.runs[place]));
        !stretch.is_over() && self.waited >= if may_hear_calm { adoption } else { SILENT_AFTER }
    }

    /// Whether its owner is still speaking of it, or any owner is known to hear its cell.
    fn has_listener(&self, held: &HeldRun) -> bool {
        let (context, sender) = (self.recorded.context, self.senders.get(held.run.id.by));
        let is_speaking = sender.is_some_and(|sender| self.now.uptime < sender.heard_at + SILENT_AFTER);
        let heard_at = context.roster.cell_of(&held.run).and_then(|cell| context.folds().last_heard_at(cell));
        (self.senders.follows(held) && is_speaking)
            || heard_at.is_some_and(|at| self.now.at <= at + HEARTBEAT + LEASE)
    }

    /// Beside victims' floods, one on whole links waits for the victim that may explain it. So does late word of it,
    /// briefly: after an outage the victim's is as late, and may come second.
    fn may_begin(&mut self) -> bool {
        let is_late = !self.runs.iter().any(|held| self.senders.follows(held));
        if self.victim.is_some() {
            true
        } else if self.recorded.has_victims() {
            self.wait_for(EXPLAINED_WITHIN * if is_late { 2 } else { 1 })
        } else {
            self.runs.iter().any(|held| self.now.at <= held.run.confirmed_at + FRESH_FOR)
                || self.recorded.context.time.latest.is_none()
                || self.wait_for(SILENT_AFTER)
        }
    }

    fn is_time_known(&mut self) -> bool {
        let is_known = self.recorded.context.time.latest.is_some();
        if !is_known {
            self.await_evidence();
        }
        is_known
    }

    fn has_heard_all(&mut self, ended: &Stretch) -> bool {
        let runs = ended.runs.iter().map(|&place| &self.runs[place].run);
        let due_at =
            runs.map(|run| run.last_seen_at + run.end_delay()).fold(ended.extent.joins_until, UnixMs::max);
        let wait = self.gathering_for(ended);
        let due_at = if wait > GATHER_FOR { ended.extent.joins_until } else { due_at };
        due_at + LEASE >= self.now.at || self.wait_for(wait)
    }

    /// A replay of the senders' rings may show calm in a silence that joins two of a judge's runs.
    fn gathering_for(&self, stretch: &Stretch) -> Duration {
        let mut until = stretch.extent.flooded.from;
        let has_silence = stretch.runs.iter().any(|&place| {
            let (flooded, before) = (self.extent(place).flooded, until);
            until = until.max(flooded.until);
            let run = &self.runs[place].run;
            matches!(run.id.by.owner, Owner::Judge(_))
                && run.victim.is_some()
                && before + JOIN_WITHIN < flooded.from
        });
        if has_silence { GATHER_REPLAYS_FOR } else { GATHER_FOR }
    }

    fn open(&mut self, stretch: &Stretch) {
        let begin = self.begin_of(stretch);
        if self.parts(stretch).may_outgrow(&begin.profile) {
            self.review_in(REVIEW_EVERY);
        }
        self.outcome.progress.attack = Some(Period { from: begin.began, until: begin.began });
        self.outcome.events.push(Event::Opens(begin));
    }

    /// Ends the open attack, or brings it up to date.
    fn go_on(&mut self, stretch: &Stretch, ends: bool) {
        let key = self.recorded.context.state.key_of(self.victim).expect("the stretch is of an open attack");
        let recorded = self.recorded.draft.profile(key);
        if ends {
            let parts = self.parts(stretch);
            // With many runs, a vector may be that of one which has been let go.
            let is_other = |place: &usize| stretch.runs.len() < MAX_RUNS / 2 && !stretch.runs.contains(place);
            let others = (0..self.runs.len()).filter(is_other).map(|place| &self.runs[place].run);
            let profile = parts.profile(&parts.disown(recorded, others));
            self.outcome.progress.attack = None;
            return self.outcome.events.push(Event::Ends(self.ending_of(stretch), profile));
        }
        let (sure, doubtful) = self.split_at_silence(stretch);
        let parts = self.parts_of(sure, stretch.extent.flooded);
        let profile = with_vectors_of(parts.profile(recorded), self.followed(doubtful));
        self.hold(stretch);
        self.let_go_of_old_runs(stretch);
        if parts.may_outgrow(&profile) {
            self.review_in(REVIEW_EVERY);
        }
        if parts.outgrows(&profile, recorded) && (!self.may_come_apart(stretch) || self.wait_for(GATHER_FOR))
        {
            self.outcome.events.push(Event::Changes(profile));
            self.keep_joined(stretch);
        }
    }

    /// Parts the open attack's runs at the first silence of which an owner may yet tell. Those after it may be the victim's
    /// next flood, and a recorded peak never falls. So they add no size or entrance until that word has come, or the
    /// attack ends. A flood that goes on waits only for a replay, and not for long, since policies go by its size.
    fn split_at_silence<'b>(&mut self, stretch: &'b Stretch) -> (&'b [usize], &'b [usize]) {
        let recorded_until = self.outcome.progress.attack.unwrap_or(stretch.extent.flooded).until;
        let (mut joins_until, mut may_speak, mut may_replay) = (recorded_until + JOIN_WITHIN, false, false);
        for (count, &place) in stretch.runs.iter().enumerate() {
            let (run, extent) = (&self.runs[place].run, self.extent(place));
            if joins_until < extent.flooded.from && (may_speak || may_replay) {
                let (before, after) = stretch.runs.split_at(count);
                let Some(found_at) = self.followed(after).map(|run| run.confirmed_at).min() else {
                    return (before, after);
                };
                if may_replay && self.now.at < found_at + REPLAY_EXPECTED_WITHIN {
                    self.review_in((found_at + REPLAY_EXPECTED_WITHIN).since(self.now.at));
                    return (before, after);
                }
            }
            let is_unowned = extent.standing == Standing::Unowned;
            may_speak |= is_unowned && run.is_active();
            may_replay |= is_unowned && matches!(run.id.by.owner, Owner::Judge(_)) && run.victim.is_some();
            joins_until = joins_until.max(if is_unowned {
                extent.flooded.until + JOIN_WITHIN
            } else {
                extent.joins_until
            });
        }
        (&stretch.runs, &[])
    }

    fn followed(&self, places: &[usize]) -> impl Iterator<Item = &'a Run> {
        let is_followed = |&&place: &&usize| matches!(self.extent(place).standing, Standing::Followed { .. });
        places.iter().filter(is_followed).map(|&place| &self.runs[place].run)
    }

    /// A verdict now says that these runs are one attack. One that began while another was still active stays a part of
    /// it, even if their floods turn out to lie just over 2 s apart.
    fn keep_joined(&mut self, stretch: &Stretch) {
        let Some(mut attack) = self.outcome.progress.attack else { return };
        let mut active_until = attack.until;
        for &place in &stretch.runs {
            let Extent { flooded, sure_until, joins_until, standing, .. } = self.extent(place);
            if flooded.from <= active_until {
                attack.until = attack.until.max(flooded.from);
                // The delay of a run that fell silent includes that silence, which is no sign of a flood.
                let run = &self.runs[place].run;
                let was_heard =
                    run.is_active() || run.calm().is_some_and(|calm| calm.from <= run.last_seen_at);
                let longest = if was_heard { Duration::MAX } else { JOIN_WITHIN + DATING_ERROR };
                active_until = active_until.max(sure_until + run.end_delay().min(longest));
                if matches!(standing, Standing::Followed { .. }) {
                    active_until = active_until.max(joins_until);
                }
            }
        }
        self.outcome.progress.attack = Some(attack);
    }

    /// Whether silence joins its runs, while an owner that may have heard calm between them has yet to speak.
    fn may_come_apart(&self, stretch: &Stretch) -> bool {
        let mut standings = stretch.runs.iter().map(|&place| self.extent(place).standing);
        standings.clone().any(|standing| standing == Standing::Unowned)
            && standings.any(|standing| standing.is_overdue(self.now.at))
    }

    /// Keeps the runs of a stretch that has not been recorded to its end.
    fn hold(&mut self, stretch: &Stretch) {
        stretch.runs.iter().for_each(|&place| self.hold_run(place));
    }

    fn hold_run(&mut self, place: usize) {
        self.outcome.keeps[place] = true;
        let (held, Extent { standing, flooded, .. }) = (&self.runs[place], self.extent(place));
        if standing != Standing::Over
            && needs_handover(&self.in_present_cell(held), self.runs, self.senders)
            && !self.outcome.progress.handovers.contains(&held.run.id)
        {
            self.outcome.progress.handovers.push(held.run.id);
        }
        if standing == Standing::Unowned {
            let given_up_in = (flooded.until + SILENCE_HOLDS).since(self.now.at);
            let given_up_in = self.senders.may_yet_object_for(held).unwrap_or(given_up_in);
            self.review_in(given_up_in.clamp(TICK, UNOWNED_REVIEW_EVERY));
        }
    }

    /// An attack of days may have any number of runs. While one has no owner, what it joins is not certain yet.
    fn let_go_of_old_runs(&mut self, stretch: &Stretch) {
        let is_unowned = |&place: &usize| self.extent(place).standing == Standing::Unowned;
        if stretch.runs.len() <= MAX_RUNS || stretch.runs.iter().any(is_unowned) {
            return;
        }
        let kept_from = self.extent(stretch.runs[stretch.runs.len() - MAX_RUNS / 2]).flooded.from;
        for &place in &stretch.runs {
            let extent = self.extent(place);
            if extent.standing == Standing::Over && extent.joins_until < kept_from {
                self.outcome.keeps[place] = self.senders.follows(&self.runs[place]);
            }
        }
        if let Some(attack) = &mut self.outcome.progress.attack {
            attack.until = attack.until.max(kept_from);
        }
    }

    /// The answer to a handover is needed for as long as a run that it has ended.
    fn keep_answers(&mut self) {
        let kept = self.runs.iter().zip(&self.outcome.keeps).filter(|(_, is_kept)| **is_kept);
        let is_needed =
            kept.into_iter().any(|(held, _)| held.run.calm().is_none() && !self.senders.follows(held));
        for (held, is_kept) in self.runs.iter().zip(&mut self.outcome.keeps) {
            *is_kept |= is_needed && matches!(held.run.state, RunState::Absent { .. });
        }
    }

    /// A run that a better informed one stands in for still shows that its owner saw the flood. Without it, that owner's watch
    /// would count against a run in doubt that has yet to be recorded.
    fn keep_corroboration(&mut self) {
        let is_unrecorded = self.outcome.progress.attack.is_none() && !self.overruled.is_empty();
        let needs_it = |place: usize| {
            let extent = self.extents[place].filter(|_| self.outcome.keeps[place]);
            extent.is_some_and(|it| is_in_doubt(self.recorded, &self.runs[place].run, it.flooded))
        };
        if is_unrecorded && (0..self.runs.len()).any(needs_it) {
            for (held, is_kept) in self.runs.iter().zip(&mut self.outcome.keeps) {
                *is_kept |= self.overruled.iter().any(|&(id, _)| id == held.run.id);
            }
        }
    }

    fn extent(&self, place: usize) -> Extent {
        self.extents[place].expect("each run of a stretch has an extent")
    }

    fn parts(&self, stretch: &Stretch) -> Parts<'a> {
        self.parts_of(&stretch.runs, stretch.extent.flooded)
    }

    fn parts_of(&self, places: &[usize], flooded: Period) -> Parts<'a> {
        Parts::new(places.iter().map(|&place| (&self.runs[place].run, self.extent(place))).collect(), flooded)
    }

    fn ending_of(&self, stretch: &Stretch) -> Ending {
        let Extent { flooded, calm_until, .. } = stretch.extent;
        let overruled = stretch.runs.iter().filter(|&&place| self.extent(place).is_overruled);
        // A run that counts from before this attack may yet show that the flood began earlier.
        let outinformed = self.overruled.iter().filter(|&&(_, from)| flooded.from <= from + DATING_ERROR);
        Ending {
            flooded,
            calm_ms: calm_until.since(flooded.until).as_millis().try_into().unwrap_or(u32::MAX),
            overruled: overruled
                .map(|&place| self.runs[place].run.id)
                .chain(outinformed.map(|&(id, _)| id))
                .collect(),
            listeners: self.listeners_before(stretch),
        }
    }

    fn listeners_before(&self, stretch: &Stretch) -> Vec<Listener> {
        let began = stretch.extent.flooded.from;
        let since = began - LONGEST_CALM - LONGEST_LULL;
        let has_ended = |event: &Event| matches!(event, Event::Ends(..) | Event::Passed(..));
        let may_follow_lull = self.outcome.events.iter().any(has_ended)
            || self.recorded.context.folds().ended().on(self.victim, since).next().is_some();
        let runs = stretch.runs.iter().filter(|_| may_follow_lull).map(|&place| &self.runs[place].run);
        let mut listeners = Vec::from_iter(runs.filter_map(|run| listener(run, began)));
        listeners.sort_by_key(|it| (it.group, it.owner, Reverse(it.listened_ms)));
        listeners.dedup_by_key(|it| (it.group, it.owner));
        listeners
    }

    fn begin_of(&self, stretch: &Stretch) -> Begin {
        let (parts, flooded) = (self.parts(stretch), stretch.extent.flooded);
        let basis = match self.victim {
            None => Basis::Links,
            Some(_) if parts.runs().any(|run| matches!(run.group, GroupId::Guard(_))) => Basis::Guard,
            Some(_) => Basis::Cell,
        };
        // A flood that goes on is inside a wider attack only if that one does too.
        let during = if stretch.is_over() { flooded } else { Period { from: FOR_EVER, until: FOR_EVER } };
        let (context, first) = (self.recorded.context, parts.runs().min_by_key(|run| run.confirmed_at));
        Begin {
            victim: self.victim,
            customer: first.map_or(context.roster, |run| context.roster_at_onset(run)).customer(self.victim),
            basis,
            is_slow: parts.runs().all(|run| run.is_slow),
            began: flooded.from,
            profile: parts.profile(&Profile::default()),
            within: self.recorded.within(self.victim, during),
        }
    }
}
