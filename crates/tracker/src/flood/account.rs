//! A track's account of its flood: the run, and what has been reported of it. Only changes are reported.

use std::ops::Range;

use floodwatch_model::attack::Rate;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{
    Handover, Hearing, MAX_WITNESSES, Period, Run, RunState, Signature, Size, SizeNow, TrimmedShare, Weights,
};
use floodwatch_model::time::UnixMs;

use super::TrackScope;
use super::drift::Drift;
use super::sizes::{Measurement, Sizer, share_of};
use super::tallies::{BIN_MS, Tallies};
use super::track::Progress;
use super::witnesses::{Witnesses, most_unreported};
use crate::report::{Report, Reporter};
use crate::thresholds::{
    CLOSED_DEVIATIONS, GRACE_MS, LONGEST_SIZED_MS, LUCKY_WINDOW_DEVIATIONS, OPEN_DEVIATIONS,
    REPORTED_GROWTH_PERCENT, SHOWN_SAMPLES,
};
use crate::time::{LONG_AGO, Ms};

pub struct Account {
    run: Run,
    pub first_seen: Ms,
    pub measured_until: Ms,
    /// The earliest sample that came after its time had been measured.
    amended_at: Ms,
    /// As the rule saw it, which may be too brief for a peak.
    first_size: Size,
    size_now: Size,
    /// A lower bound. It is zero until the flood has been measured.
    trimmed_now: Rate,
    /// Until when the flood had been measured when its peak last rose.
    peaked_at: Ms,
    /// The same, when the run's weights were last worked out.
    weighed_peak_at: Option<Ms>,
    /// It keeps up with the group's watermark.
    sizer: Sizer,
    pub drift: Drift,
    /// It waits for the slowest router too, and can only raise the peak.
    late_sizer: Sizer,
    /// The whole flood so far, until a first stretch has been closed.
    unclosed: Option<Measurement>,
    /// The peak and the last change of size that were last reported. None before the first report.
    reported: Option<(Size, Option<UnixMs>)>,
}

impl Account {
    pub fn open(
        scope: &TrackScope,
        first: Measurement,
        witnesses: &Witnesses,
        reporter: &mut Reporter,
    ) -> Self {
        let kind = &scope.facts.kind;
        let (id, group) = (reporter.ids.next_id(), scope.group.id(reporter.cell));
        let mut run = Run::new(id, group, Some(kind.selector.victim.into()), reporter.date(first.from));
        run.confirmed_at = reporter.date(scope.now);
        run.hearing.listened_ms = witnesses.listened_ms(scope, first.from).try_into().unwrap_or(u16::MAX);
        run.hearing.had_old_baselines = scope.facts.had_old_baselines;
        let uneven = Measurement { steady_share: 1.0, ..first };
        let size_now = share_of(uneven.lower_bound(LUCKY_WINDOW_DEVIATIONS), first.steady_share);
        run.sizes.record(run.first_seen_at, size_now.zip(first.lasting_size(first.from), u64::min));
        let (sizer, unclosed) =
            (Sizer::starting_at(first.from), Some(Measurement { size: size_now, ..uneven }));
        Self {
            run,
            first_seen: first.from,
            measured_until: first.from,
            amended_at: Ms::MAX,
            first_size: size_now,
            size_now,
            trimmed_now: Rate::default(),
            peaked_at: first.until,
            weighed_peak_at: None,
            sizer,
            drift: Drift::default(),
            late_sizer: sizer,
            unclosed,
            reported: None,
        }
    }

    /// The flood has been seen up to `until`, which the group's watermark has passed.
    pub fn measure(&mut self, scope: &TrackScope, tallies: &Tallies, until: Ms) {
        // A stretch that was too young to show that its samples came evenly counted only in part.
        let was_whole = self.unclosed.is_none_or(|it| it.steady_share >= 1.0);
        match was_whole && self.drift.is_slight() && until < self.sizer.from + LONGEST_SIZED_MS {
            true => self.measured_until = until,
            false => self.measure_anew(scope, tallies, until),
        }
    }

    fn measure_anew(&mut self, scope: &TrackScope, tallies: &Tallies, until: Ms) {
        let (from, measured) = (self.sizer.from, self.sizer.measure(scope, tallies, until));
        if self.sizer.from > from {
            self.drift = Drift::default();
        }
        let Some(measured) = measured else { return };
        self.measured_until = until;
        if measured.is_closed || measured.samples >= SHOWN_SAMPLES || self.unclosed.is_some() {
            (self.size_now, self.trimmed_now) = (measured.size, measured.least_trimmed());
        }
        if measured.is_closed {
            self.record(measured.from, measured.lower_bound(CLOSED_DEVIATIONS));
            (self.unclosed, self.amended_at) = (None, Ms::MAX);
        } else {
            self.drift.on_measured(tallies.within(from..until).map(|it| it.samples).sum());
            self.raise_peak_so_far(measured);
            // What is left of a flood that has fallen may take 20 s to close a stretch. The fold would add its old size to others'.
            if self.run.sizes.latest().sure.pps > 2 * measured.upper_bound().sure.pps {
                self.record(measured.from, measured.size);
            }
            self.unclosed = self.unclosed.and(Some(measured));
        }
    }

    /// The earliest of the samples that have just come.
    pub fn on_samples_from(&mut self, earliest: Ms) {
        if earliest <= self.measured_until {
            self.amended_at = self.amended_at.min(earliest);
            self.drift.on_late_samples();
        }
    }

    /// A pause is no part of any size. The flood may have been in another cell then, and must not count in both.
    pub fn leave_out(&mut self, pause: Range<Ms>) {
        let before = self.run.sizes.latest();
        self.run.sizes.record(self.date(pause.start), Size::default());
        self.run.sizes.record(self.date(pause.end), before);
        (self.sizer, self.drift) = (Sizer::starting_at(pause.end), Drift::default());
    }

    /// Caches take a timeout to complete a flood's first second. What they have exported of it so far is a lower bound.
    pub fn measure_early(&mut self, scope: &TrackScope, tallies: &Tallies) {
        let (mut sizer, until) = (self.sizer, self.sizer.from + GRACE_MS);
        if self.unclosed.is_some()
            && until + GRACE_MS <= scope.now
            && let Some(measured) = sizer.measure(scope, tallies, until)
        {
            let size = measured.lower_bound(OPEN_DEVIATIONS);
            self.size_now = self.size_now.max(size);
            self.trimmed_now = self.trimmed_now.at_least(measured.least_trimmed());
            self.raise_peak(measured.from, size);
        }
    }

    /// Adds what the routers that the watermark leaves out have shown. Returns from when it still needs the tallies.
    pub fn measure_late_routers(&mut self, scope: &TrackScope, tallies: &Tallies, last_seen: Ms) -> Ms {
        let complete_until = scope.routers.all_complete_until;
        if complete_until + 2 * GRACE_MS >= scope.now {
            self.late_sizer = self.sizer;
        } else if let Some(measured) = self.late_sizer.measure(scope, tallies, last_seen.min(complete_until))
        {
            self.raise_peak_so_far(measured);
        }
        self.sizer.from.min(self.late_sizer.from).min(last_seen)
    }

    /// The flood is over, so what has come of its last stretches must do.
    pub fn measure_rest(&mut self, scope: &TrackScope, tallies: &Tallies, last_seen: Ms) {
        if self.unclosed.is_some() && self.drift.is_slight() {
            self.measure_anew(scope, tallies, self.measured_until);
        }
        // An open stretch was followed each second as it grew. Only samples that came later can change that.
        let known_until = match self.late_sizer.from == self.sizer.from {
            true => self.amended_at.min(self.measured_until),
            false => LONG_AGO,
        };
        let ends = (self.late_sizer.from..last_seen)
            .step_by(GRACE_MS as usize)
            .map(|from| last_seen.min(from + GRACE_MS));
        for until in ends.filter(|&until| until >= known_until.min(last_seen)) {
            if let Some(measured) = self.late_sizer.measure(scope, tallies, until) {
                self.raise_peak(measured.from, measured.lower_bound(OPEN_DEVIATIONS));
            }
        }
    }

    pub fn handover(&self) -> Handover {
        self.run.to_handover()
    }

    pub fn peak(&self) -> Size {
        self.run.sizes.peak().max(self.first_size)
    }

    /// The onset's batch can fill the first stretch while that is young. A later stretch may be all there is of a short pulse.
    fn raise_peak_so_far(&mut self, open: Measurement) {
        let size = match open.from == Sizer::starting_at(self.first_seen).from {
            false => open.lower_bound(OPEN_DEVIATIONS),
            // A single bin cannot show whether it is a batch, but the time before it can.
            true if open.until - open.from == BIN_MS => {
                open.lasting_size(self.first_seen).zip(self.first_size, u64::min)
            }
            true => open.lasting_size(self.first_seen).zip(open.lower_bound(OPEN_DEVIATIONS), u64::min),
        };
        self.raise_peak(open.from, size);
    }

    fn raise_peak(&mut self, from: Ms, size: Size) {
        if size.exceeds(self.run.sizes.peak(), 0) {
            self.record(from, size);
        }
    }

    fn record(&mut self, from: Ms, size: Size) {
        if size.sure.pps > self.peak().sure.pps {
            self.peaked_at = self.peaked_at.max(self.measured_until);
        }
        self.run.sizes.record(self.date(from), size);
    }

    /// Puts in the run how well its witnesses are heard. Coverage is remembered only for minutes, so the weights of an
    /// older peak stay as they are.
    pub fn weigh_witnesses(
        &mut self,
        scope: &TrackScope,
        witnesses: &Witnesses,
        former: &[(VantageId, Weights)],
    ) {
        let is_peak_new = self.weighed_peak_at.replace(self.peaked_at) != Some(self.peaked_at);
        let weigh = |vantage| {
            let former = former.iter().find(|(it, _)| *it == vantage && !is_peak_new);
            let weight = |until| witnesses.heard_weight(scope, vantage, until);
            let at_peak = former.map_or_else(|| weight(self.peaked_at), |(_, weights)| weights.at_peak);
            Weights { lately: weight(scope.now), at_peak }
        };
        self.run.hearing.weights = self.run.witnesses.iter().map(|it| weigh(it.vantage)).collect();
    }

    pub fn weights(&self) -> Vec<(VantageId, Weights)> {
        self.run.weights().collect()
    }

    /// Whether the median witness is heard far better or worse than was reported.
    fn is_heard_otherwise(&self, scope: &TrackScope, witnesses: &Witnesses) -> bool {
        let has_changed = |&(vantage, then): &(_, Weights)| {
            let now = witnesses.heard_weight(scope, vantage, scope.now);
            now.min(then.lately) < now.max(then.lately) / Hearing::FAR_BETTER
        };
        let half = self.run.witnesses.len() / 2;
        let spare = self.run.weights().count().saturating_sub(half);
        spare > 0 && self.run.weights().filter(|it| !has_changed(it)).nth(spare - 1).is_none()
    }

    fn date(&self, time: Ms) -> UnixMs {
        UnixMs(self.run.first_seen_at.0.saturating_add_signed(time - self.first_seen))
    }

    pub fn report_changes(
        &mut self,
        scope: &TrackScope,
        progress: Progress,
        witnesses: &Witnesses,
        reporter: &mut Reporter,
    ) {
        let (peak, last_change) = (self.run.sizes.peak(), self.run.sizes.changes().next_back());
        let is_sized_alike = self.reported.is_some_and(|before| {
            !peak.exceeds(before.0, REPORTED_GROWTH_PERCENT) && before.1 == last_change
        });
        let baseline =
            scope.facts.baseline.for_run.filter(|_| progress.last_seen >= scope.facts.baseline.holds_from);
        let outlasts_faults = witnesses.outlast_faults(scope);
        let kind = &scope.facts.kind;
        let has_changed = !is_sized_alike
            || self.run.source_ports != kind.source_ports
            || self.run.baseline != baseline
            || self.run.judged_under != reporter.versions
            || progress.end_delay_ms > self.run.end_delay_ms.into()
            || self.run.hearing.outlasts_faults != outlasts_faults
            || self.run.hearing.is_end_overdue != progress.is_end_overdue
            || self.has_other_witnesses(scope, witnesses)
            || self.is_heard_otherwise(scope, witnesses);
        if has_changed {
            if self.reported.is_some() && self.run.judged_under.config != reporter.versions.config {
                self.run.hearing.first_config.get_or_insert(self.run.judged_under.config);
            }
            self.reported = Some((peak, last_change));
            self.run.baseline = baseline;
            self.run.vectors = kind.vectors;
            self.run.source_ports.clone_from(&kind.source_ports);
            let (shape, baseline_pps) =
                (scope.facts.shape, scope.facts.baseline.sure_pps(scope.routers.liars()) as u64);
            self.run.signature =
                Some(Signature { shape, mark: kind.selector.mark, role: kind.role, baseline_pps });
            self.run.judged_under = reporter.versions;
            let former = self.weights();
            self.run.witnesses = witnesses.for_run(scope);
            self.weigh_witnesses(scope, witnesses, &former);
            self.run.routers = witnesses.count as u32;
            self.run.is_slow = witnesses.are_all_slow(scope);
            self.run.hearing.outlasts_faults = outlasts_faults;
            self.report(progress, reporter);
        }
        let lasted_ms = Some((progress.last_seen - self.first_seen).max(0) as u64);
        (reporter.emit)(Report::Size(SizeNow { lasted_ms, ..self.last_size() }));
    }

    pub fn last_size(&self) -> SizeNow {
        let trimmed = TrimmedShare::between(self.trimmed_now, self.size_now.sure);
        SizeNow { trimmed, ..SizeNow::new(self.run.id.number, self.size_now) }
    }

    /// A flood through more routers than a run lists shows other ones every second, and any of them would do.
    fn has_other_witnesses(&self, scope: &TrackScope, witnesses: &Witnesses) -> bool {
        let is_listed = |vantage| self.run.witnesses.iter().any(|listed| listed.vantage == vantage);
        let reported = self.run.routers as usize;
        match witnesses.count {
            // The next owner must know that there are more than it is told of, and of any that liars could outnumber.
            count
                if count > reported
                    && (reported <= 2 * scope.liars || (reported..count).contains(&MAX_WITNESSES)) =>
            {
                true
            }
            count @ ..=MAX_WITNESSES => {
                4 * witnesses.vantages(scope).filter(|&it| !is_listed(it)).count() >= count.max(1)
            }
            count => count > most_unreported(reported),
        }
    }

    pub fn report_unheard(&mut self, progress: Progress, reporter: &mut Reporter) {
        self.run.state = RunState::Unheard;
        self.report(progress, reporter);
    }

    pub fn close(mut self, progress: Progress, calm: Period, is_group_calm: bool, reporter: &mut Reporter) {
        // A short flood has only this one figure, so nothing has been picked for its luck.
        if let Some(whole) = self.unclosed {
            self.raise_peak(whole.from, whole.size);
        }
        (self.run.state, self.run.is_group_calm) = (RunState::Closed { calm }, is_group_calm);
        self.report(progress, reporter);
    }

    fn report(&mut self, progress: Progress, reporter: &mut Reporter) {
        self.run.last_seen_at = self.date(progress.last_seen);
        self.run.hearing.is_end_overdue = progress.is_end_overdue && self.run.is_active();
        // With some room, so that each wobble of the watermark is not a change.
        if progress.end_delay_ms > self.run.end_delay_ms.into() {
            self.run.end_delay_ms = (progress.end_delay_ms + progress.end_delay_ms / 4) as u32;
        }
        (reporter.emit)(Report::Run(self.run.clone()));
    }
}
