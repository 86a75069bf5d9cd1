//! A schedule of maintenance on its way into the log.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::base::Write;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Period, TrackerNews};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_record::{Absences, Rescheduling, Schedule};

use super::Node;

/// What a judge says for this long after a change of the schedule may be from before it.
const JUDGES_LAG: Duration = Duration::from_millis(250);

impl Node {
    /// The one in force.
    pub fn maintenance(&self) -> &Schedule {
        self.state.maintenance()
    }

    /// Each vantage that is out at the date `now`, and from when until when, by the clock of the judges' trackers.
    pub fn out_of_service(&self, mono: Mono, now: UnixMs) -> BTreeMap<VantageId, Period> {
        let age = |vantage| now.since(self.absences().since(vantage).unwrap_or_default());
        let date = TrackerNews::clock().date(mono);
        let windows = self.maintenance().open(now).flat_map(|window| {
            let until = UnixMs(date.0.saturating_add(window.until.0 - now.0));
            window.vantages.iter().map(move |&it| (it, Period { from: date - age(it), until }))
        });
        windows.collect()
    }

    pub fn absences(&self) -> &Absences {
        self.state.absences()
    }

    pub fn maintenance_write(&self, vantage: VantageId) -> Option<Write> {
        self.state.maintenance_write(vantage)
    }

    /// Has the members propose it, until the log holds a schedule with its number.
    pub fn propose_maintenance(&mut self, now: Now, change: impl Into<Rescheduling>) {
        self.want_maintenance(change.into());
        self.proposal_due = Some(now.mono);
    }

    pub(super) fn want_maintenance(&mut self, change: Rescheduling) {
        if self.wanted_maintenance.schedule.number < change.schedule.number {
            self.wanted_maintenance = change;
        }
    }

    pub(super) fn on_rescheduled(&mut self, now: Mono, before: u64) {
        let (earlier, changed) = self.last_schedule;
        self.last_schedule = (if now.since(changed) < JUDGES_LAG { earlier } else { before }, now);
        // They would go out under the new number.
        self.outbox.forget_floods();
    }

    /// The number of the newest schedule that this server's judges must have known for what they say now.
    pub(super) fn judges_schedule(&self, now: Mono) -> u64 {
        let (before, changed) = self.last_schedule;
        if now.since(changed) < JUDGES_LAG { before } else { self.maintenance().number }
    }

    pub(super) fn owed_maintenance(&self) -> Option<Rescheduling> {
        (self.wanted_maintenance.schedule.number > self.maintenance().number)
            .then(|| self.wanted_maintenance.clone())
    }
}
