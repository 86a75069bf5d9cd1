//! A server judges only by the revision that the log names. Without that, it answers for the regions that are untouched.

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_record::{ConfigVersion, Revised, Revision};

use super::Node;
use super::recording::Need;
use crate::action::Action;
use crate::recorder::Input;

/// Servers have this long from a revision's date to take it, so that a routine change costs no readiness.
pub const REVISION_GRACE: Duration = Duration::from_secs(2);

impl Node {
    /// Has the members propose it, until the log holds a version with that number.
    pub fn propose_version(&mut self, version: ConfigVersion) {
        if self.wanted_version.as_ref().is_none_or(|wanted| wanted.number <= version.number) {
            (self.wanted_version, self.proposal_due) = (Some(version), Some(Mono::default()));
        }
    }

    /// The number of the configuration's version that the log has in force.
    pub fn version(&self) -> Option<u64> {
        self.state.version()
    }

    /// The configuration that the log has in force.
    pub fn revision(&self) -> Option<&Revision> {
        self.state.revision()
    }

    pub fn is_revision_recovered(&self) -> bool {
        self.state.is_revision_recovered()
    }

    /// The one in force, if a release up to 0.4.0 recorded it. Proposing it again gives it a date.
    pub fn undated_revision(&self) -> Option<&Revision> {
        self.revision().filter(|_| self.state.revised().is_none())
    }

    /// Whether the log should take it. A change follows only the version from which it was made, so that it undoes no
    /// other. A whole file, which was made from none, follows any lower number.
    pub(super) fn is_owed(&self, wanted: &ConfigVersion) -> bool {
        let follows = |last| wanted.number == last + 1 || wanted.number > last && wanted.changes.is_empty();
        self.version().is_none_or(follows) || self.undated_revision() == Some(&wanted.revision)
    }

    /// Call it at the start, with the earlier versions, oldest first, and when each was replaced.
    pub fn remember(&mut self, former: Vec<(Arc<Topology>, UnixMs)>) {
        self.recording.add(Input::Remembered(former), Need::Vital);
    }

    /// Until the next topology. The servers of an old disk's revision may all be gone.
    pub fn learn_also_from(&mut self, others: impl Iterator<Item = ServerName>) {
        let listed = self.topology.servers().iter().map(|server| server.name.clone());
        self.log.set_servers(listed.chain(others));
    }

    /// How long ago the log replaced the version that this server runs, unless the grace for that is over.
    pub fn revised_ago(&mut self, now: Now) -> Option<Duration> {
        let is_own = |&&(last, until): &&(_, Mono)| last == Some(self.topology.version()) && now.mono < until;
        self.grace.iter().find(is_own).map(|&(_, until)| REVISION_GRACE.saturating_sub(until.since(now.mono)))
    }

    /// The revision that the log names, if this server should be running it and is not.
    pub fn lacked_revision(&self, now: Mono) -> Option<u64> {
        let is_current = self.is_current(now, self.topology.version(), false);
        self.version().filter(|_| !is_current)
    }

    /// The same, unless it can do without: it has the tokens and that region's cells, and its peers' judges find the calm.
    pub(super) fn needed_revision(&self, now: Mono, region: Option<&RegionName>) -> Option<u64> {
        self.lacked_revision(now).filter(|_| !self.state.is_untouched_since(self.topology.version(), region))
    }

    /// Whether a server that runs this revision knows every router that it should hear, and every token.
    pub(super) fn is_current(&self, now: Mono, running: u64, may_be_ahead: bool) -> bool {
        match self.version().map_or(Ordering::Equal, |logged| running.cmp(&logged)) {
            Ordering::Less => {
                self.grace.iter().any(|&(last, until)| last.is_none_or(|last| running == last) && now < until)
            }
            Ordering::Equal => true,
            Ordering::Greater => may_be_ahead,
        }
    }

    /// Whether `next` replaces a version that was not in force: one that this server ran for too long, or a file that
    /// was never applied.
    pub(super) fn replaces_a_stale_version(&self, now: Mono, next: &Topology) -> bool {
        next.version() != self.topology.version() && self.lacked_revision(now).is_some()
    }

    /// The revision that directly followed the version that this server runs, if this server has seen it.
    pub(super) fn replacement(&self) -> Option<Revised> {
        let mut seen = self.state.revised().into_iter().chain(self.replacement);
        seen.find(|it| it.from == Some(self.topology.version()))
    }

    pub(super) fn on_revised(&mut self, now: Now) {
        self.replacement = self.replacement();
        let (Some(revision), revised) = (self.revision().cloned(), self.state.revised()) else { return };
        let time = self.time(now).best;
        let left = |at| REVISION_GRACE.saturating_sub(time.since(at));
        self.grace.retain(|&(_, until)| now.mono < until);
        self.grace.extend(revised.map(|revised| (revised.from, now.mono + left(revised.at))));
        if self.lacked_revision(now.mono).is_some() {
            self.grounds.values_mut().for_each(|grounds| grounds.links.forget_calm());
            self.recording.add(Input::CalmIsVoid, Need::Vital);
        }
        self.log.set_members(revision.members.iter().cloned());
        self.actions.push_back(Action::Revision(revision));
    }
}
