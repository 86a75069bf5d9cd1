//! A track: one flood, as one group sees it.

use std::ops::Range;

use floodwatch_model::run::{Handover, SizeNow};
use floodwatch_model::shape::Size;
use floodwatch_rule::tiers::Demand;
use floodwatch_rule::trim::{honest_most, trimmed};

use super::account::Account;
use super::arrears::unbroken_ms;
use super::ending::{Decision, EndTest, Lull, Thresholds, sure_pps};
use super::excuse::RecentRate;
use super::latest_samples::Mix;
use super::sizes::{Measurement, size_of_entrances};
use super::stretch::{Edge, Stretch, find_edge};
use super::tallies::{Tallies, Tally, last_bin_end};
use super::witnesses::{Witness, Witnesses};
use super::{KEEN_MS, Onset, TrackScope};
use crate::names::open::stands_out;
use crate::report::{Report, Reporter};
use crate::thresholds::{
    BURST_MS, END_NATS, GRACE_MS, JOINT_END_MS, LASTING_SHARE_OF_FLOOR, LEAST_CALM_MS, LISTED_MS,
    SILENCE_HOLDS_MS,
};
use crate::time::{LATEST_MS, LONG_AGO, LONGEST_WINDOW_MS, Ms, seconds};

/// The test takes complete time in steps of at most this, so that it finds the gaps in a backlog too.
const STEP_MS: Ms = 1250;

enum State {
    /// The group has not confirmed the flood, or has heard it end.
    Quiet,
    /// It listens for a flood that another owner left.
    Adopted(Box<Handover>),
    Active(Account),
    /// Too many witnesses have been silent. `heard_from` is when the silence was over, as far as is known.
    Unheard {
        account: Account,
        heard_from: Ms,
    },
}

pub struct Track {
    state: State,
    pub tallies: Tallies,
    /// All tallies after this time are still there.
    kept_from: Ms,
    witnesses: Witnesses,
    test: EndTest,
    /// The highest rate that the flood has surely had, without the loudest routers.
    sure: Size,
    /// The mean length of its packets, if it has been seen since the flood last took this.
    pub seen_packet_bits: Option<f32>,
    pub last_seen: Ms,
    /// The test has looked at the time up to here. A quiet track can begin only after this.
    tested_until: Ms,
    /// Whether overload has left too few samples for a prompt end. A closer look would then only add to the overload.
    is_thinned_out: bool,
}

impl Track {
    pub fn quiet() -> Self {
        Self {
            state: State::Quiet,
            tallies: Tallies::default(),
            kept_from: LONG_AGO,
            witnesses: Witnesses::default(),
            test: EndTest::new(1.0, 1.0),
            sure: Size::default(),
            seen_packet_bits: None,
            last_seen: LONG_AGO,
            tested_until: LONG_AGO,
            is_thinned_out: false,
        }
    }

    pub fn is_quiet(&self) -> bool {
        matches!(self.state, State::Quiet)
    }

    pub fn samples_per_s(&self) -> f32 {
        self.test.samples_per_s()
    }

    /// For how long the tests have found no flood.
    pub fn lull_ms(&self) -> Ms {
        self.tested_until - self.last_seen
    }

    pub fn account(&self) -> Option<&Account> {
        match &self.state {
            State::Active(account) | State::Unheard { account, .. } => Some(account),
            State::Quiet | State::Adopted(_) => None,
        }
    }

    /// What another track needs to take it up.
    pub fn handover(&self) -> Option<Handover> {
        if let State::Adopted(handover) = &self.state {
            Some((**handover).clone())
        } else {
            self.account().map(Account::handover)
        }
    }

    pub fn is_newly_adopted(&self, now: Ms) -> bool {
        matches!(self.state, State::Adopted(_)) && now < self.last_seen + LEAST_CALM_MS
    }

    pub fn complete_until(&self, scope: &TrackScope) -> Ms {
        self.witnesses.complete_until(scope)
    }

    pub fn recent_rate(&self, scope: &TrackScope) -> RecentRate {
        let pps = trimmed(self.witnesses.rates().map(|(_, pps)| pps), scope.liars);
        let samples = pps * seconds(LISTED_MS) / self.witnesses.typical_weight(scope);
        RecentRate { pps, sure_pps: sure_pps(pps, samples) }
    }

    pub fn latest_mix(&self, scope: &TrackScope, length_ms: Ms) -> Mix {
        let rates =
            self.witnesses.rates().map(|(router, pps)| (router, pps + scope.facts.baseline.pps_of(router)));
        let excess_pps = self.recent_rate(scope).pps;
        scope.facts.latest_samples.at_rates(
            self.last_seen - length_ms..self.last_seen,
            rates.collect(),
            excess_pps,
            scope.liars,
        )
    }

    /// None unless its run is active.
    pub fn last_size(&self) -> Option<SizeNow> {
        if let State::Active(account) = &self.state { Some(account.last_size()) } else { None }
    }

    /// Whether the flood has lately been missing, so that the track may end at any time.
    pub fn is_fading(&self) -> bool {
        let missing_since = match self.state {
            State::Quiet => return false,
            State::Active(_) | State::Adopted(_) => self.last_seen,
            State::Unheard { heard_from, .. } => heard_from.max(self.last_seen),
        };
        self.tested_until - missing_since > LEAST_CALM_MS / 2 && !self.is_thinned_out
    }

    /// Whether the flood is missing from the last complete time, though that is so far behind that it should have ended
    /// by `time`. An owner that keeps up ends it within two keen turns of the calm that it needs.
    pub fn may_be_overdue_at(&self, time: Ms) -> bool {
        matches!(self.state, State::Active(_))
            && !self.is_thinned_out
            && self.tested_until - self.last_seen > 2 * KEEN_MS
            && time >= self.last_seen + LEAST_CALM_MS + 2 * KEEN_MS
    }

    pub fn adopt(&mut self, scope: &TrackScope, handover: &Handover, witnesses: Vec<Witness>) {
        self.test = EndTest::needing(handover.end_delay_ms.into(), scope.facts.baseline.shared_weight);
        self.sure = Size { pps: handover.peak.sure.pps as f32, bps: handover.peak.sure.bps as f32 };
        self.witnesses = Witnesses::handed_over(witnesses, handover.routers as usize, scope.liars);
        (self.last_seen, self.tested_until) = (scope.now, scope.now);
        self.state = State::Adopted(Box::new(handover.clone()));
    }

    /// The rule finds only one pulse of a backlog. If complete time holds an earlier one, the track starts with that.
    pub fn begin_in_backlog(&mut self, scope: &TrackScope, onset: Onset, reporter: &mut Reporter) {
        let marks =
            onset.entrances.iter().map(|&(router, _)| scope.routers[router].coverage.complete_until());
        let until = self.first_sight(scope, &onset).min(honest_most(marks, scope.liars).unwrap_or(LONG_AGO));
        if !self.try_to_begin(scope, until - LEAST_CALM_MS, reporter) {
            self.begin(scope, onset, reporter);
        }
        self.advance(scope, true, reporter);
    }

    /// It lies after all that the track has said before.
    fn first_sight(&self, scope: &TrackScope, onset: &Onset) -> Ms {
        let from = self.last_seen.max(self.kept_from).max(onset.seen_at - LATEST_MS);
        let before = self.heard_part(from.min(onset.seen_at)..onset.seen_at);
        // A lucky window must not make the rest of a thin flood pass for a trickle before it.
        let pps = sure_pps(onset.pps, onset.samples)
            .max(scope.facts.thresholds().begins_pps * LASTING_SHARE_OF_FLOOR);
        find_edge(Edge::First, scope, before.clone(), self.tallies.within(before), pps, scope.liars)
    }

    /// Begins a run.
    pub fn begin(&mut self, scope: &TrackScope, onset: Onset, reporter: &mut Reporter) {
        let pps = onset.pps;
        self.begin_at_rate(scope, onset, pps, reporter);
    }

    /// The test of its end goes by `pps`.
    fn begin_at_rate(&mut self, scope: &TrackScope, onset: Onset, pps: f32, reporter: &mut Reporter) {
        let first_seen = self.first_sight(scope, &onset);
        (self.last_seen, self.tested_until) = (onset.seen_at, onset.seen_at);
        self.forget_until(first_seen - 1);
        if self.is_quiet() {
            self.test = EndTest::new(onset.pps, onset.weight);
        }
        // A carpet is named by a block's thinned samples, and from then on it gets all.
        let samples = if scope.facts.kind.selector.victim.is_host() { onset.samples } else { 0.0 };
        self.test.on_begun(pps, onset.weight, samples);
        self.raise_sure(sure_pps(onset.pps, onset.samples), scope.facts.packet_bits);
        let witness = |&(router, size): &(_, Size)| Witness::new(router, size.pps, onset.seen_at);
        let lasted_s = seconds((onset.seen_at - first_seen).max(BURST_MS));
        let shown = onset
            .entrances
            .iter()
            .map(witness)
            .filter(|it| scope.is_beyond_chance(it.router, it.pps, lasted_s));
        self.witnesses.add(scope, shown.collect(), onset.seen_at);

        let (size, trimmed) =
            size_of_entrances(scope, onset.entrances, onset.seen_at - first_seen).unwrap_or_default();
        let first = Measurement {
            from: first_seen,
            until: onset.seen_at,
            size,
            trimmed,
            samples: onset.samples,
            is_closed: false,
            steady_share: onset.steady_share,
        };
        self.state = State::Active(Account::open(scope, first, &self.witnesses, reporter));
        self.report(scope, reporter);
    }

    /// Begins a run on a lull that has shown the flood from `from` on. The onset's rate is a mean over all of the lull,
    /// which may be mostly calm, and so thin a flood would take many seconds to end.
    fn resume(&mut self, scope: &TrackScope, onset: Onset, lull: Lull, from: Ms, reporter: &mut Reporter) {
        let seen_ms = (onset.seen_at - from).clamp(1, lull.heard_ms.max(1));
        // A few samples that lie close together show no more than the flood has had.
        let pps = (onset.pps * lull.heard_ms as f32 / seen_ms as f32).min(self.test.pps()).max(onset.pps);
        self.begin_at_rate(scope, onset, pps, reporter);
    }

    /// Takes in the time that has become complete. A quiet track can begin only if it `may_begin`.
    pub fn advance(&mut self, scope: &TrackScope, may_begin: bool, reporter: &mut Reporter) {
        if let (Some(earliest), State::Active(account)) = (self.tallies.settle(), &mut self.state) {
            account.on_samples_from(earliest);
        }
        // The fold adds a run to those of other cells only while all its witnesses are in its own.
        if matches!(self.state, State::Active(_)) && self.witnesses.has_any_departed(scope) {
            self.abandon(scope, reporter);
        }
        while !self.is_quiet() || may_begin && self.try_to_begin(scope, scope.now, reporter) {
            let complete_until = self.witnesses.complete_until(scope).min(scope.facts.followed_until);
            let mut step_ms = if self.is_fading() { KEEN_MS } else { STEP_MS };
            if scope.is_behind && matches!(self.state, State::Active(_)) {
                step_ms = step_ms.max(self.step_in_arrears_ms(scope, complete_until));
            }
            let until = last_bin_end(complete_until.min(self.tested_until + step_ms));
            if until <= self.tested_until {
                break;
            }
            self.tested_until = until;
            self.step(scope, reporter);
        }
        let needed_from = match &mut self.state {
            State::Active(account) => {
                if self.tested_until < account.first_seen + GRACE_MS {
                    account.measure_early(scope, &self.tallies);
                }
                account.measure_late_routers(scope, &self.tallies, self.last_seen)
            }
            State::Quiet if !may_begin => scope.now,
            State::Quiet => self.tested_until.max(scope.routers.all_complete_until - LONGEST_WINDOW_MS),
            State::Adopted(_) => LONG_AGO,
            State::Unheard { .. } => self.last_seen,
        };
        self.forget_until(
            needed_from.min(self.witnesses.needed_from(scope, self.last_seen)).max(scope.now - 2 * LATEST_MS),
        );
        self.report(scope, reporter);
    }

    /// It passes over an unbroken stretch of the flood, or else the part of a lull that is too short to end it.
    fn step_in_arrears_ms(&self, scope: &TrackScope, complete_until: Ms) -> Ms {
        let weight = self.witnesses.thinned_weight_since(scope, self.last_seen);
        let calm_ms = self.test.calm_needed_at_ms(weight, self.thresholds(scope));
        unbroken_ms(scope, &self.tallies, self.tested_until..complete_until, calm_ms)
            .max(self.last_seen + calm_ms - self.tested_until)
    }

    pub fn forget_until(&mut self, time: Ms) {
        self.kept_from = self.kept_from.max(time);
        self.tallies.forget_until(self.kept_from);
    }

    /// Runs the test on the time since the flood was last seen.
    fn step(&mut self, scope: &TrackScope, reporter: &mut Reporter) {
        let span = self.last_seen.max(self.tested_until - LATEST_MS)..self.tested_until;
        let hearing = self.witnesses.hearing(scope, span.clone());
        // A silent witness may carry the flood as before, so it takes a place among the loudest.
        let loudest = scope.liars - hearing.silent.len();
        let is_heard = |tally: &Tally| hearing.silent.binary_search(&tally.router).is_err();
        let tallies = || self.tallies.within(span.clone()).filter(|tally| is_heard(tally));
        let mut stretch = Stretch::new(scope, span.clone(), tallies());
        stretch.sums.retain(|sum| is_heard(&sum.tally));
        let trimmed = stretch.trimmed(loudest, seconds(hearing.heard_ms));
        let lull = Lull {
            samples: trimmed,
            length_ms: hearing.unbroken_ms,
            heard_ms: hearing.heard_ms,
            reach_ms: stretch.latest(loudest).map_or(0, |at| at - self.last_seen),
            back_off: self.witnesses.back_off(scope),
            thinned_weight: match span.start < scope.facts.gappy_until {
                true => f32::INFINITY,
                false => self.witnesses.thinned_weight_since(scope, span.start),
            },
        };
        self.is_thinned_out =
            self.test.calm_needed_at_ms(lull.thinned_weight, self.thresholds(scope)) > LEAST_CALM_MS;
        if lull.heard_ms >= LEAST_CALM_MS && self.has_lost_its_bulk(scope) {
            self.test.on_sibling_stopped(self.last_seen);
        }
        let lasts_pps = scope.facts.lasting_pps(self.sure, span.clone(), &stretch, trimmed);
        let thresholds = Thresholds { lasts_pps, ..self.thresholds(scope) };
        let is_calm_without = |loudest| {
            let samples = stretch.trimmed(loudest, seconds(hearing.heard_ms));
            self.test.decide(Lull { samples, ..lull }, thresholds) == Decision::Calm
        };
        let is_old = |heard_from| hearing.heard_ms == 0 || self.last_seen + lull.reach_ms <= heard_from;
        match self.test.decide(lull, thresholds) {
            // A few strays only delay the end of an active run, but a new run on them could be an attack of its own.
            Decision::Seen
                if matches!(self.state, State::Unheard { .. })
                    && trimmed.excess_samples < Demand::of(scope.facts.shape).samples => {}
            // So few may all be for one host, and have yet to stand apart from a carpet that is over.
            Decision::Seen
                if matches!(self.state, State::Adopted(_))
                    && !scope.facts.kind.selector.victim.is_host()
                    && !stands_out(trimmed.excess_samples / 2.0, 0.0) => {}
            // The samples are from the silence or before it. They lengthen no run across a gap, in which another owner
            // may have heard calm.
            Decision::Seen if matches!(self.state, State::Unheard { heard_from, .. } if is_old(heard_from)) =>
            {
                let seen_at =
                    find_edge(Edge::Last, scope, span.clone(), tallies(), trimmed.excess_pps, loudest);
                self.witnesses.renew(scope, &self.tallies, span.start, self.kept_from);
                if seen_at >= self.last_seen + LEAST_CALM_MS {
                    self.resume(scope, Onset::of(&stretch, trimmed, seen_at), lull, span.start, reporter);
                }
                (self.last_seen, self.tested_until) = (seen_at, span.end);
                self.abandon(scope, reporter);
            }
            Decision::Seen => {
                let heard = self.heard_part(span.clone());
                let seen_at = find_edge(
                    Edge::Last,
                    scope,
                    heard.clone(),
                    tallies().filter(|tally| tally.is_in(&heard)),
                    trimmed.excess_pps,
                    loudest,
                );
                self.witnesses.renew(scope, &self.tallies, span.start, self.kept_from);
                let pause = self.pause_in(scope, lull, span.start..seen_at, loudest);
                let State::Active(account) = &mut self.state else {
                    return self.resume(
                        scope,
                        Onset::of(&stretch, trimmed, seen_at),
                        lull,
                        span.start,
                        reporter,
                    );
                };
                pause.into_iter().for_each(|pause| account.leave_out(pause));
                self.test.on_seen(lull, span.start..seen_at, hearing.covered_ms);
                self.seen_packet_bits = Some(trimmed.packet_bits);
                account.drift.add(
                    &stretch,
                    trimmed,
                    seconds(hearing.heard_ms),
                    seconds(seen_at - span.start),
                );
                self.last_seen = seen_at;
                account.measure(scope, &self.tallies, seen_at);
                self.raise_sure(sure_pps(trimmed.excess_pps, trimmed.excess_samples), trimmed.packet_bits);
            }
            // A witness that is behind will tell whether the loudest routers lie, so it delays an end but dates none.
            Decision::Calm
                if hearing.behind > 0 && !is_calm_without(loudest.saturating_sub(hearing.behind)) => {}
            Decision::Calm if scope.now < self.earliest_end(scope) => {}
            // Exports that were queued or cached can show that it outlasted its former owner.
            Decision::Calm
                if matches!(self.state, State::Adopted(_)) && self.begin_before_adoption(scope, reporter) =>
            {
                self.abandon_until(span.start, scope, reporter);
                self.tested_until = span.end;
                self.close(scope, self.last_seen..span.end, reporter);
            }
            Decision::Calm => self.close(scope, self.last_seen..span.end, reporter),
            Decision::Undecided => self.notice_silence(scope, reporter),
        }
    }

    fn begin_before_adoption(&mut self, scope: &TrackScope, reporter: &mut Reporter) -> bool {
        let adopted_at = std::mem::replace(&mut self.last_seen, LONG_AGO);
        let before = self.kept_from.max(adopted_at - LATEST_MS)..adopted_at;
        let has_begun = self.try_to_begin_in(scope, before, reporter);
        if !has_begun {
            self.last_seen = adopted_at;
        }
        has_begun
    }

    fn has_lost_its_bulk(&self, scope: &TrackScope) -> bool {
        let lately = self.tested_until - LEAST_CALM_MS..self.tested_until;
        let all = Stretch::new(scope, lately.clone(), self.tallies.within(lately.clone()));
        let pps = all.excess_pps(0);
        self.test.has_lost_its_bulk(self.witnesses.total_pps(), pps)
            && self.witnesses.loudest_samples_per_s(scope) * seconds(LEAST_CALM_MS) >= END_NATS
            && !self.witnesses.are_silent(scope, lately)
    }

    /// The first part of `seen`, if the flood was gone in that and then came back in its old strength.
    fn pause_in(&self, scope: &TrackScope, lull: Lull, seen: Range<Ms>, loudest: usize) -> Option<Range<Ms>> {
        let (pps, mean_pps) = (
            self.test.pps(),
            lull.samples.excess_pps * lull.heard_ms as f32 / (seen.end - seen.start) as f32,
        );
        if mean_pps >= 0.75 * pps {
            return None;
        }
        let resumed_at =
            find_edge(Edge::First, scope, seen.clone(), self.tallies.within(seen.clone()), pps, loudest);
        let pps_in = |span: Range<Ms>| {
            Stretch::new(scope, span.clone(), self.tallies.within(span)).excess_pps(loudest)
        };
        let is_pause = self.test.would_show_in(resumed_at - seen.start)
            && pps_in(seen.start..resumed_at) < pps / 4.0
            && pps_in(resumed_at..seen.end) > pps / 2.0;
        is_pause.then_some(seen.start..resumed_at)
    }

    /// Caches that are no witnesses yet may hold most of a short flood. And the rule can take a longest window to name
    /// what the flood has turned into.
    fn earliest_end(&self, scope: &TrackScope) -> Ms {
        self.exported_at(scope).max(scope.facts.successor_named_by)
    }

    /// When all but f of the group's caches will have exported enough of the flood to size it.
    fn exported_at(&self, scope: &TrackScope) -> Ms {
        let caches = scope.group.caches(scope.routers);
        match self.account() {
            Some(account)
                if caches.complete_until < self.last_seen.min(account.first_seen + LONGEST_WINDOW_MS) =>
            {
                self.last_seen + caches.inactive_timeout_ms
            }
            _ => LONG_AGO,
        }
    }

    /// The part of a span that comes after any silence.
    fn heard_part(&self, span: Range<Ms>) -> Range<Ms> {
        match self.state {
            State::Unheard { heard_from, .. } => heard_from.clamp(span.start, span.end)..span.end,
            _ => span,
        }
    }

    /// A run covers only time that its owner heard. A flood that is there after a silence gets a new one.
    fn notice_silence(&mut self, scope: &TrackScope, reporter: &mut Reporter) {
        let until = self.tested_until;
        let lately = until - LEAST_CALM_MS..until;
        let is_silent = lately.start >= self.last_seen
            && (self.witnesses.are_silent(scope, lately.clone()) || self.hears_little(scope, lately));
        let is_given_up = until - self.last_seen >= SILENCE_HOLDS_MS;
        if !(is_silent || is_given_up) {
            return;
        }
        self.abandon(scope, reporter);
        if is_given_up {
            self.become_quiet();
        }
    }

    /// An owner that hears little would need a long calm for an end, and must not hold the flood against the others.
    fn hears_little(&self, scope: &TrackScope, span: Range<Ms>) -> bool {
        // Until then an ordinary end may be about to be decided.
        let is_overdue = span.start >= self.last_seen + LEAST_CALM_MS / 2;
        matches!(self.state, State::Active(_))
            && (is_overdue && !scope.has_heard_group(span.clone())
                || self.witnesses.are_partly_unheard(scope, span))
    }

    /// Says that the run is no longer heard.
    pub fn abandon(&mut self, scope: &TrackScope, reporter: &mut Reporter) {
        self.abandon_until(LONG_AGO, scope, reporter);
    }

    /// The samples up to that time are the run's own, even if they have yet to be tested.
    fn abandon_until(&mut self, until: Ms, scope: &TrackScope, reporter: &mut Reporter) {
        let (progress, until) = (self.progress(scope), until.max(self.tested_until));
        self.state = match std::mem::replace(&mut self.state, State::Quiet) {
            State::Active(mut account) => {
                account.report_unheard(progress, reporter);
                State::Unheard { account, heard_from: until }
            }
            State::Unheard { account, heard_from } => {
                State::Unheard { account, heard_from: heard_from.max(until) }
            }
            other => other,
        };
    }

    pub fn on_sibling_stopped(&mut self, at: Ms) {
        if self.last_seen <= at + JOINT_END_MS {
            self.test.on_sibling_stopped(at);
        }
    }

    /// Ends the track whatever it shows, with a last sight no later than `latest`.
    pub fn cut_short(&mut self, scope: &TrackScope, latest: Ms, reporter: &mut Reporter) {
        let first_seen = self.account().map_or(LONG_AGO, |account| account.first_seen);
        self.tested_until = scope.now;
        self.close(scope, self.last_seen.min(latest.max(first_seen))..scope.now, reporter);
    }

    /// Ends the track. The flood was last there at the start of `calm`.
    fn close(&mut self, scope: &TrackScope, calm: Range<Ms>, reporter: &mut Reporter) {
        self.last_seen = calm.start;
        if let State::Active(account) = &mut self.state {
            account.measure_rest(scope, &self.tallies, self.last_seen);
        }
        if let State::Active(account) | State::Unheard { account, .. } = &mut self.state {
            account.weigh_witnesses(scope, &self.witnesses, &account.weights());
        }
        let is_group_calm = scope.has_heard_group(self.heard_part(calm.clone()));
        let (progress, calm) = (self.progress(scope), reporter.period(self.heard_part(calm)));
        match self.become_quiet() {
            State::Active(account) | State::Unheard { account, .. } => {
                account.close(progress, calm, is_group_calm, reporter)
            }
            State::Adopted(handover) => {
                (reporter.emit)(Report::Run(handover.absent(reporter.ids.next_id(), calm)))
            }
            State::Quiet => {}
        }
    }

    fn become_quiet(&mut self) -> State {
        self.forget_until(self.tested_until);
        (self.witnesses, self.sure) = Default::default();
        std::mem::replace(&mut self.state, State::Quiet)
    }

    /// Begins the track if its tallies pass the rule's counts and limit. Their shape has passed already, in another
    /// group or before a pause.
    fn try_to_begin(&mut self, scope: &TrackScope, until: Ms, reporter: &mut Reporter) -> bool {
        let all = self.kept_from.max(scope.now - LATEST_MS)..until;
        if Stretch::new(scope, all.clone(), self.tallies.within(all.clone())).latest(scope.liars).is_none() {
            return false;
        }
        // A backlog may hold several pulses, so it is taken in the order of time.
        let earliest = self.tallies.within(all.clone()).map(|tally| tally.at).min().unwrap_or(all.end);
        let mut ends = (earliest..all.end).step_by(STEP_MS as usize).map(|from| all.end.min(from + STEP_MS));
        ends.any(|until| self.try_to_begin_in(scope, all.start..until, reporter))
    }

    fn try_to_begin_in(&mut self, scope: &TrackScope, all: Range<Ms>, reporter: &mut Reporter) -> bool {
        let begins_pps = scope.facts.thresholds().begins_pps;
        let Some(latest) =
            Stretch::new(scope, all.clone(), self.tallies.within(all.clone())).latest(scope.liars)
        else {
            return false;
        };
        let edge = |edge, span: Range<Ms>| {
            find_edge(edge, scope, span.clone(), self.tallies.within(span), begins_pps, scope.liars)
        };
        let from = edge(Edge::First, all.start..latest);
        let seen_at = edge(Edge::Last, from..latest);
        let span = from..seen_at;
        let (length_ms, length_s) = (span.end - span.start, seconds(span.end - span.start));
        let stretch = Stretch::timed(scope, self.tallies.within(span.clone()), |_| length_ms);
        let trimmed = stretch.trimmed(scope.liars, length_s);
        // In a backlog, some lucky stretch of a ramp would begin it before the rule could have.
        let is_old = from < scope.now - LONGEST_WINDOW_MS - STEP_MS;
        let pps =
            if is_old { sure_pps(trimmed.excess_pps, trimmed.excess_samples) } else { trimmed.excess_pps };
        let is_flood = length_ms > BURST_MS
            && pps * length_s.sqrt().min(1.0) >= begins_pps
            && trimmed.excess_samples >= Demand::of(scope.facts.shape).samples
            && stretch.rise_nats(length_s) >= Demand::of(scope.facts.shape).nats
            && pps >= scope.facts.lasting_pps(self.sure, span, &stretch, trimmed);
        if is_flood {
            self.begin(scope, Onset::of(&stretch, trimmed, seen_at), reporter);
        }
        is_flood
    }

    /// That rate was measured above another baseline.
    pub fn forget_sure_rate(&mut self) {
        self.sure = Size::default();
    }

    fn raise_sure(&mut self, pps: f32, packet_bits: f32) {
        self.sure = Size { pps: self.sure.pps.max(pps), bps: self.sure.bps.max(pps * packet_bits) };
    }

    fn thresholds(&self, scope: &TrackScope) -> Thresholds {
        scope.facts.thresholds_after(self.sure, scope.facts.limits.named, scope.facts.packet_bits)
    }

    fn progress(&self, scope: &TrackScope) -> Progress {
        let lag_ms = (scope.now - self.tested_until).clamp(0, 2 * LATEST_MS);
        let (calm_ms, lull_ms) =
            (self.test.calm_needed_ms(self.thresholds(scope)), self.tested_until - self.last_seen);
        // The fold takes a flood to have lasted until this delay ago. Thinning and loss keep a lull undecided for longer than
        // its calm should take, and no part of that lull is a sight.
        Progress {
            last_seen: self.last_seen,
            end_delay_ms: (calm_ms.max(lull_ms) + lag_ms).max(self.earliest_end(scope) - self.last_seen),
            is_end_overdue: self.may_be_overdue_at(scope.now - (calm_ms - LEAST_CALM_MS))
                && 2 * lull_ms > calm_ms
                && lag_ms > 2 * KEEN_MS
                && !self.witnesses.are_all_slow(scope),
        }
    }

    pub fn report(&mut self, scope: &TrackScope, reporter: &mut Reporter) {
        let progress = self.progress(scope);
        if let State::Active(account) = &mut self.state {
            account.report_changes(scope, progress, &self.witnesses, reporter);
        }
    }

    pub fn check_invariants(&self) {
        assert!(self.last_seen <= self.tested_until, "a flood is seen only in time that was tested");
        assert!(self.is_quiet() || self.kept_from <= self.tested_until, "the test has its samples");
    }
}

/// How far a track has got.
#[derive(Clone, Copy)]
pub struct Progress {
    pub last_seen: Ms,
    /// How long after its flood's last packet the track would end.
    pub end_delay_ms: Ms,
    /// It has heard half of the calm that it needs, and the rest is late. Behind flow caches it always is, for every owner.
    pub is_end_overdue: bool,
}
