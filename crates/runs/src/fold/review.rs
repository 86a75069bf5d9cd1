//! Decides what to record for one victim, from the [layout](super::layout) of its runs.
//!
//! A flood that goes on is recorded at once. An end waits for evidence that is on its way, because it is final: it gives
//! the attack's dates and sizes as all its runs have them.

use std::time::Duration;

use floodwatch_model::attack::SILENCE_HOLDS;
use floodwatch_model::run::{Period, RunState};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, REVISION_TAKES, TICK, UnixMs};
use floodwatch_record::folded::{HeldRun, Progress};
use floodwatch_record::{Begin, Profile};

use super::debts::Unsettled;
use super::description::Ending;
use super::layout::{Case, Layout, Prospect};
use super::leg::{Extent, JOIN_WITHIN, LONGEST_CALM, Standing, needs_handover};
use super::profile::former_release;
use super::stale::is_in_doubt;
use super::timeline::Stretch;
use crate::outbox::REPEAT_AFTER;
use crate::{HEARTBEAT, LIVE_FOR};

/// Word that is older than this comes from an outage or a backlog. If it is younger, no owner can have heard an end since.
const FRESH_FOR: Duration = CALM_BEFORE_CLEAR;
/// How long late word of an end waits for that of the other owners, who come back at about the same time. Each
/// has then repeated all of its batches twice.
const GATHER_FOR: Duration = REPEAT_AFTER.saturating_mul(2);
/// How long a flood on whole links waits for a victim that may explain it.
const EXPLAINED_WITHIN: Duration = Duration::from_secs(1);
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

pub(super) struct Outcome {
    pub events: Vec<Event>,
    /// For each run, whether it is still needed.
    pub keeps: Vec<bool>,
    pub progress: Progress,
}

pub(super) struct Review<'a> {
    case: Case<'a>,
    layout: &'a Layout<'a>,
    /// For how long something has waited to be recorded.
    waited: Duration,
    awaits_evidence: bool,
    awaits_debt: bool,
    review_after: Option<Duration>,
    outcome: Outcome,
}

impl Review<'_> {
    pub(super) fn decide(case: Case, before: &Progress) -> Outcome {
        let Case { recorded, senders, now, victim, runs } = case;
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
        let waited = now.uptime.since(waiting_since);
        let mut review = Review {
            case,
            layout: &Layout::of(case, attack, waited),
            waited,
            awaits_evidence: false,
            awaits_debt: false,
            review_after: None,
            outcome: Outcome {
                events: Vec::new(),
                keeps: runs.iter().map(|held| senders.follows(held)).collect(),
                progress: Progress { attack, ..Progress::default() },
            },
        };
        review.keep_prospects();
        review.record();
        review.keep_answers();
        review.keep_corroboration();
        // The victims of a replay are recorded once it is over, so only then do whole links begin to wait for them.
        let debt_since =
            review.awaits_debt.then_some(if victim.is_some() { waiting_since } else { now.uptime });
        review.outcome.progress.waiting_since =
            review.awaits_evidence.then_some(waiting_since).or(debt_since);
        review.outcome.progress.review_at = review.review_after.map(|wait| now.uptime + wait);
        review.outcome
    }

    fn review_in(&mut self, wait: Duration) {
        self.review_after = Some(self.review_after.map_or(wait, |other| other.min(wait)));
    }

    /// What is awaited mostly comes within a tick or two, so the reviews begin close together.
    fn await_evidence(&mut self) {
        self.awaits_evidence = true;
        self.review_in(self.waited.clamp(TICK, REVIEW_EVERY));
    }

    /// Says whether it has waited that long.
    fn wait_for(&mut self, wait: Duration) -> bool {
        if self.waited < wait {
            self.awaits_evidence = true;
            self.review_in(wait - self.waited);
        }
        self.waited >= wait
    }

    /// Says whether nothing is owed. The ledger calls for a review when a debt changes, so these are only for a debtor's
    /// death and for the other owners' watches.
    fn wait_while(&mut self, is_owed: bool) -> bool {
        if is_owed {
            self.awaits_debt = true;
            self.review_in(match self.case.victim {
                Some(_) => self.waited.clamp(TICK, UNOWNED_REVIEW_EVERY),
                None => EXPLAINED_WITHIN / 2,
            });
        }
        !is_owed
    }

    fn is_settled(&mut self, stretch: &Stretch) -> bool {
        self.wait_while(Unsettled::of(self.case, stretch).is_owed())
    }

    /// As with an open attack, the victim's next flood ends the wait for senders that are away.
    fn is_past_settled(&mut self, stretch: &Stretch, has_successor: bool) -> bool {
        match has_successor {
            true => self.wait_while(Unsettled::of(self.case, stretch).is_being_replayed()),
            false => self.is_settled(stretch),
        }
    }

    fn keep_prospects(&mut self) {
        for &(place, prospect) in &self.layout.prospects {
            self.outcome.keeps[place] = true;
            match prospect {
                Prospect::Undecided => self.await_evidence(),
                Prospect::Continued => self.hold_run(place),
                Prospect::UnderOpenAttack if self.case.victim.is_some() => {
                    self.review_in(UNOWNED_REVIEW_EVERY)
                }
                Prospect::UnderOpenAttack | Prospect::Followed => self.review_in(REVIEW_EVERY),
            }
        }
    }

    fn record(&mut self) {
        let stretches = &self.layout.stretches;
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
                match self.handed_over_at(stretch) {
                    Some(at) => self.hand_over(stretch, at),
                    None if ends => match next.filter(|&next| self.may_be_one(stretch, &stretches[next])) {
                        Some(next) => self.go_on(&stretch.with(&stretches[next])),
                        None => self.end(stretch),
                    },
                    None => self.go_on(stretch),
                }
            } else if place >= unfinished || self.outcome.events.len() >= MAX_PAST_ATTACKS {
                unrecorded.push(place);
            } else if self.is_time_known()
                && self.is_past_settled(stretch, place + 1 < stretches.len())
                && self.wait_for(GATHER_FOR)
                && self.may_begin(stretch)
            {
                self.record_past(stretch);
            } else {
                self.hold(stretch);
            }
        }
        for place in unrecorded {
            let stretch = &stretches[place];
            self.hold(stretch);
            if Some(place) != next || self.outcome.progress.attack.is_some() {
                self.await_evidence();
            } else if was_open || self.case.recorded.draft.closes_the_alarm() || self.may_begin(stretch) {
                self.open(stretch);
            }
        }
    }

    /// Whether a replay has yet to show if the flood paused before the next. The open attack takes that in meanwhile, as it
    /// does across a silence, so no rule waits, and orders about the attack go on counting.
    fn may_be_one(&mut self, open: &Stretch, next: &Stretch) -> bool {
        let case = self.case;
        let is_replayed = |stretch| Unsettled::of(case, stretch).is_being_replayed();
        case.victim.is_some() && !self.wait_while(is_replayed(open) && is_replayed(next))
    }

    fn is_fresh(&self, stretch: &Stretch) -> bool {
        // While the members' clocks disagree, an owner may go by an earlier time than the last fold's.
        let now = self.case.now.at.min(self.case.recorded.context.time.best);
        stretch.extent.standing >= Standing::Followed { active_at: now - FRESH_FOR }
    }

    /// A flood that nobody is known to follow may be over, and should then never be open. But silence is no end, so it
    /// is opened if nobody listens, or once a tracker has had the time to adopt it and hear calm. A replay will tell too.
    fn is_overdue(&self, stretch: &Stretch) -> bool {
        let end_delay = self.layout.runs_of(stretch).map(|run| run.end_delay()).max();
        let adoption = LIVE_FOR + end_delay.unwrap_or_default().min(LONGEST_CALM);
        let mut unfinished =
            stretch.runs.iter().filter(|&&place| self.layout.extent(place).standing != Standing::Over);
        let may_hear_calm = unfinished.all(|&place| self.has_listener(&self.case.runs[place]));
        !stretch.is_over()
            && self.waited >= if may_hear_calm { adoption } else { SILENT_AFTER }
            && (stretch.extent.standing != Standing::Unowned
                || !Unsettled::of(self.case, stretch).is_being_replayed())
    }

    /// Whether its owner is still speaking of it, or any owner is known to hear its cell.
    fn has_listener(&self, held: &HeldRun) -> bool {
        let Case { recorded, senders, now, .. } = self.case;
        let (context, sender) = (recorded.context, senders.get(held.run.id.by));
        let is_speaking = sender.is_some_and(|sender| now.uptime < sender.heard_at + SILENT_AFTER);
        let heard_at = context.roster.cell_of(&held.run).and_then(|cell| context.folds().last_heard_at(cell));
        (senders.follows(held) && is_speaking) || heard_at.is_some_and(|at| now.at <= at + HEARTBEAT + LEASE)
    }

    /// Beside victims' floods, one on whole links waits for the victim that may explain it. So does late word of it,
    /// briefly: after an outage the victim's is as late, and may come second.
    fn may_begin(&mut self, stretch: &Stretch) -> bool {
        let Case { recorded, senders, now, victim, runs } = self.case;
        let is_late = !runs.iter().any(|held| senders.follows(held));
        if victim.is_some() {
            true
        } else if recorded.has_victims() {
            // The region's alarm is raised already, and a replay may show that its attacks began with this flood.
            let is_onset_owed = recorded.draft.open_count() > 0
                && Unsettled::of(self.case, stretch).at_onset().is_being_replayed();
            self.wait_while(is_onset_owed) && self.wait_for(EXPLAINED_WITHIN * if is_late { 2 } else { 1 })
        } else {
            runs.iter().any(|held| now.at <= held.run.confirmed_at + FRESH_FOR)
                || recorded.context.time.latest.is_none()
                || self.wait_for(SILENT_AFTER)
        }
    }

    fn is_time_known(&mut self) -> bool {
        let is_known = self.case.recorded.context.time.latest.is_some();
        if !is_known {
            self.await_evidence();
        }
        is_known
    }

    /// A flood on whole links ends by its senders' own calm, which no replay of samples adds to.
    fn has_heard_all(&mut self, ended: &Stretch) -> bool {
        let ends = self.layout.runs_of(ended).map(|run| run.last_seen_at + run.end_delay());
        let due_at = ends.fold(ended.extent.joins_until, UnixMs::max);
        (self.case.victim.is_none() || self.is_settled(ended))
            && (due_at + LEASE >= self.case.now.at || self.wait_for(GATHER_FOR))
    }

    fn open(&mut self, stretch: &Stretch) {
        let begin = self.layout.begin_of(stretch);
        if self.layout.parts(stretch).may_outgrow(&begin.profile) {
            self.review_in(REVIEW_EVERY);
        }
        self.outcome.progress.attack = Some(Period { from: begin.began, until: begin.began });
        self.outcome.events.push(Event::Opens(begin));
    }

    fn end(&mut self, stretch: &Stretch) {
        let (begin, known) = (self.case.open_attack(), self.outcome.progress.attack.take());
        let has_all_runs = !stretch.runs.is_empty() && known.is_some_and(|it| it.until <= begin.began);
        let profile = match has_all_runs {
            true => self.layout.restated(stretch, &begin.profile),
            false => self.layout.parts(stretch).profile(&begin.profile),
        };
        self.outcome.events.push(Event::Ends(self.ending_of(stretch), profile));
    }

    /// A flood that was over before it could be recorded is two attacks if it went on into another customer's time.
    fn record_past(&mut self, stretch: &Stretch) {
        let (context, begin) = (self.case.recorded.context, self.layout.begin_of(stretch));
        let Period { from, until } = stretch.extent.flooded;
        let cut = context.has_changed_hands(&begin).then(|| self.next_customer_from()).flatten();
        let Some(at) = cut.filter(|&at| from < at && at < until) else {
            return self.outcome.events.push(Event::Passed(begin, self.ending_of(stretch)));
        };
        let customers = [begin.customer, context.roster.customer(self.case.victim)];
        for (part, customer) in self.parted(stretch, at).iter().zip(customers) {
            let begin = Begin { customer, ..self.layout.begin_of(part) };
            self.outcome.events.push(Event::Passed(begin, self.ending_of(part)));
        }
    }

    /// An attack's profile has packets from until its verdict. Every server hides those only if the attack spans the change.
    fn next_customer_from(&self) -> Option<UnixMs> {
        let context = self.case.recorded.context;
        let changed_at = context.roster.handed_over_at(self.case.victim);
        Some(changed_at.or(context.ledger.revised().map(|it| it.at))? + REVISION_TAKES)
    }

    /// When the open attack's victim went to another customer, once its flood is sure to have gone on beyond that.
    fn handed_over_at(&mut self, stretch: &Stretch) -> Option<UnixMs> {
        let context = self.case.recorded.context;
        if !context.is_to_hand_over(context.state.key_of(self.case.victim)?)
            || !matches!(stretch.extent.standing, Standing::Followed { .. })
        {
            return None;
        }
        self.review_in(REVIEW_EVERY);
        let at = self.next_customer_from()?.max(self.case.open_attack().began);
        (at < stretch.extent.flooded.until && context.time.latest.is_some()).then_some(at)
    }

    /// The stretch before that time, and after it.
    fn parted(&self, stretch: &Stretch, at: UnixMs) -> [Stretch; 2] {
        let Extent { flooded: Period { from, until }, calm_until, .. } = stretch.extent;
        [(Period { from, until: at }, UnixMs(0)), (Period { from: at, until }, calm_until)].map(
            |(period, calm_until)| {
                let mut part = stretch.clone();
                part.runs.retain(|&place| self.layout.extent(place).flooded.overlaps(period));
                (part.extent.flooded, part.extent.calm_until) = (period, calm_until);
                part
            },
        )
    }

    /// A customer may read all of its attacks, so none goes on into the next customer's time.
    fn hand_over(&mut self, stretch: &Stretch, at: UnixMs) {
        let [before, mut after] = self.parted(stretch, at);
        // Only a run that began clearly later may be known to have flooded so far. The end corrects that date if need be.
        let onsets = after.runs.iter().map(|&place| self.layout.extent(place).flooded.from);
        let at = onsets.min().filter(|&from| at + JOIN_WITHIN < from).unwrap_or(at);
        after.extent.flooded.from = at;
        // A flow cache may have yet to tell that a followed run has outlasted the change.
        after.runs.clone_from(&stretch.runs);
        after.runs.retain(|&place| {
            let Extent { flooded, standing, .. } = self.layout.extent(place);
            flooded.overlaps(after.extent.flooded) || matches!(standing, Standing::Followed { .. })
        });
        self.end(&before);
        self.hold(stretch);
        let customer = self.case.recorded.context.roster.customer(self.case.victim);
        self.outcome.progress.attack = Some(Period { from: at, until: at });
        self.outcome.events.push(Event::Opens(Begin { customer, ..self.layout.begin_of(&after) }));
    }

    /// Brings the open attack up to date.
    fn go_on(&mut self, stretch: &Stretch) {
        let (parts, recorded) = (self.layout.parts(stretch), &self.case.open_attack().profile);
        let profile = parts.profile(recorded);
        self.outcome.progress.attack.iter_mut().for_each(|it| it.from = stretch.extent.flooded.from);
        self.hold(stretch);
        self.let_go_of_old_runs(stretch);
        if parts.may_outgrow(&profile) {
            self.review_in(REVIEW_EVERY);
        }
        if parts.outgrows(&profile, recorded) {
            self.outcome.events.push(Event::Changes(profile));
        }
    }

    fn ending_of(&self, stretch: &Stretch) -> Ending {
        let has_ended = |event: &Event| matches!(event, Event::Ends(..) | Event::Passed(..));
        self.layout.ending_of(stretch, self.outcome.events.iter().any(has_ended))
    }

    /// Keeps the runs of a stretch that has not been recorded to its end.
    fn hold(&mut self, stretch: &Stretch) {
        stretch.runs.iter().for_each(|&place| self.hold_run(place));
    }

    fn hold_run(&mut self, place: usize) {
        self.outcome.keeps[place] = true;
        let Case { senders, now, runs, .. } = self.case;
        let (held, Extent { standing, flooded, .. }) = (&runs[place], self.layout.extent(place));
        if standing != Standing::Over
            && needs_handover(&self.case.in_present_cell(held), runs, senders)
            && !self.outcome.progress.handovers.contains(&held.run.id)
        {
            self.outcome.progress.handovers.push(held.run.id);
        }
        if standing == Standing::Unowned {
            let given_up_in = (flooded.until + SILENCE_HOLDS).since(now.at);
            let given_up_in = senders.may_yet_object_for(held).unwrap_or(given_up_in);
            self.review_in(given_up_in.clamp(TICK, UNOWNED_REVIEW_EVERY));
        }
    }

    /// An attack of days may have any number of runs. While one has no owner, what it joins is not certain yet.
    fn let_go_of_old_runs(&mut self, stretch: &Stretch) {
        let layout = self.layout;
        let is_unowned = |&place: &usize| layout.extent(place).standing == Standing::Unowned;
        if stretch.runs.len() <= MAX_RUNS || stretch.runs.iter().any(is_unowned) {
            return;
        }
        let kept_from = layout.extent(stretch.runs[stretch.runs.len() - MAX_RUNS / 2]).flooded.from;
        for &place in &stretch.runs {
            let extent = layout.extent(place);
            if extent.standing == Standing::Over && extent.joins_until < kept_from {
                self.outcome.keeps[place] = self.case.senders.follows(&self.case.runs[place]);
            }
        }
        // It then reaches past the attack's first date, which tells its end that some runs are gone.
        let kept_from = kept_from.max(self.case.open_attack().began + TICK);
        if let Some(attack) = &mut self.outcome.progress.attack {
            attack.until = attack.until.max(kept_from);
        }
    }

    /// The answer to a handover is needed for as long as a run that it has ended.
    fn keep_answers(&mut self) {
        let Case { senders, runs, .. } = self.case;
        let mut kept = runs.iter().zip(&self.outcome.keeps).filter(|(_, is_kept)| **is_kept);
        let is_needed = kept.any(|(held, _)| held.run.calm().is_none() && !senders.follows(held));
        for (held, is_kept) in runs.iter().zip(&mut self.outcome.keeps) {
            *is_kept |= is_needed && matches!(held.run.state, RunState::Absent { .. });
        }
    }

    /// A run that a better informed one stands in for still shows that its owner saw the flood. Without it, that owner's watch
    /// would count against a run in doubt that has yet to be recorded.
    fn keep_corroboration(&mut self) {
        let (Case { recorded, runs, .. }, Layout { extents, overruled, .. }) = (self.case, self.layout);
        let is_unrecorded = self.outcome.progress.attack.is_none() && !overruled.is_empty();
        let needs_it = |place: usize| {
            let extent = extents[place].filter(|_| self.outcome.keeps[place]);
            extent.is_some_and(|it| is_in_doubt(recorded, &runs[place].run, it.flooded))
        };
        if is_unrecorded && (0..runs.len()).any(needs_it) {
            for (held, is_kept) in runs.iter().zip(&mut self.outcome.keeps) {
                *is_kept |= overruled.iter().any(|&(id, _)| id == held.run.id);
            }
        }
    }
}
