//! A schedule of maintenance on its way into the log.

use floodwatch_model::time::Now;
use floodwatch_record::Schedule;

use super::Node;

impl Node {
    /// The one in force.
    pub fn maintenance(&self) -> &Schedule {
        self.state.maintenance()
    }

    /// Has the members propose it, until the log holds one with its number.
    pub fn propose_maintenance(&mut self, now: Now, schedule: Schedule) {
        self.want_maintenance(schedule);
        self.proposal_due = Some(now.mono);
    }

    pub(super) fn want_maintenance(&mut self, schedule: Schedule) {
        if self.wanted_maintenance.number < schedule.number {
            self.wanted_maintenance = schedule;
        }
    }

    pub(super) fn owed_maintenance(&self) -> Option<Schedule> {
        (self.wanted_maintenance.number > self.maintenance().number).then(|| self.wanted_maintenance.clone())
    }
}
