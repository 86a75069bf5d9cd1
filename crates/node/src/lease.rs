//! For how long a region's latest verdict may stand as its status.

use std::time::Duration;

use floodwatch_model::names::CellName;
use floodwatch_model::time::{LEASE, Mono, UnixMs};
use floodwatch_record::RegionState;

use crate::clock::Time;
use crate::links::Links;
use crate::status::{Lease, Reason};

/// How long a region may still read clear after a flood was heard of. Without it every onset would blink unknown for the
/// length of a commit.
const RECORDING_GRACE: Duration = Duration::from_millis(500);

/// A flood or an end that no verdict has.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Owed {
    /// Since when one has been known.
    pub since: Mono,
    /// Whether all that waits is of open attacks, so that the verdict which ends the last of those settles it.
    pub is_only_ends: bool,
}

/// What the node knows of a region beside the ledger. Its size does not depend on the number of floods.
#[derive(Clone, Debug, Default)]
pub(crate) struct Grounds {
    pub links: Links,
    /// By the recorder's last outcome.
    owed: Option<Owed>,
    /// The newest evidence that the node itself has seen go by. An alarm's lease rests on it while the recorder is behind.
    flooded_at: UnixMs,
    /// When the first news came that may be of an unrecorded flood: of that which waits for the recorder's next round,
    /// and of that which is in its present one.
    waiting_since: Option<Mono>,
    in_round_since: Option<Mono>,
    /// Since when every cell has been calm.
    calm_since: Option<Mono>,
}

impl Grounds {
    /// The recorder has yet to say whether a flood is owed a verdict. Until it has, one is taken to be.
    pub(crate) fn on_doubt(&mut self, now: Mono) {
        self.waiting_since.get_or_insert(now);
    }

    pub(crate) fn on_round(&mut self) {
        self.in_round_since = self.waiting_since.take();
    }

    pub(crate) fn on_outcome(&mut self, state: &RegionState, owed: Option<Owed>) {
        (self.owed, self.in_round_since) = (owed, None);
        self.on_recorded(state);
    }

    pub(crate) fn on_recorded(&mut self, state: &RegionState) {
        self.owed.take_if(|owed| owed.is_only_ends && !state.is_alarm_open());
    }

    pub(crate) fn on_flooded(&mut self, at: UnixMs) {
        self.flooded_at = self.flooded_at.max(at);
    }

    pub(crate) fn tick(&mut self, state: &RegionState, time: Time) {
        self.links.expire(time);
        self.calm_since = self.links.calm_lease(time).ok().map(|_| self.calm_since.unwrap_or(time.mono));
        if state.key_of(None).is_none() {
            self.links.forget_hits();
        }
        if time.is_future(self.flooded_at) {
            self.flooded_at = UnixMs(0);
        }
    }

    pub(crate) fn owed_since(&self) -> Option<Mono> {
        [self.owed.map(|owed| owed.since), self.in_round_since, self.waiting_since]
            .into_iter()
            .flatten()
            .min()
    }

    /// Until when a flood that is owed to the ledger may pass unmentioned.
    fn recording_grace(&self, time: Time, in_touch_since: Option<Mono>) -> Option<UnixMs> {
        let owed = self.owed_since()?;
        // To a server that has just come back, the flood may be as old as its absence.
        let saw_onset = in_touch_since.is_some_and(|since| owed.since(since) >= LEASE);
        saw_onset.then(|| time.earliest + RECORDING_GRACE - time.mono.since(owed))
    }

    /// Whether an unrecorded flood would make the region unknown, if it had no other.
    pub(crate) fn is_overdue(&self, time: Time, in_touch_since: Option<Mono>) -> bool {
        self.owed_since().is_some() && self.recording_grace(time, in_touch_since) <= Some(time.latest)
    }

    /// The ledger's majority vouches for the head for `confirmed_for`. An open alarm stands on calm findings too, until
    /// its clear is recorded.
    pub(crate) fn lease(
        &self,
        state: &RegionState,
        time: Time,
        confirmed_for: Duration,
        in_touch_since: Option<Mono>,
        explain: impl Fn(&CellName) -> Reason,
    ) -> Lease {
        if !time.is_known() {
            return Err(Reason::ClocksDisagree);
        }
        let calm = self.links.calm_lease(time);
        let until = if state.is_alarm_open() {
            let seen = Some(self.flooded_at).filter(|&seen| !time.is_future(seen));
            let flooded = self.links.flood_lease(time).max(seen.map(|seen| seen + LEASE));
            match flooded.filter(|&until| until > time.latest) {
                Some(flooded) => flooded.max(calm.unwrap_or(flooded)),
                None => calm.map_err(explain)?,
            }
        } else if self.owed_since().is_some() {
            // The grace only carries a clear on. Calm that returns together with a flood must not bring one back.
            let was_calm = self.calm_since.is_some_and(|since| Some(since) < self.owed_since());
            let grace = self.recording_grace(time, in_touch_since).filter(|_| was_calm);
            calm.ok().min(grace).filter(|&until| until > time.latest).ok_or(Reason::AlarmPending)?
        } else {
            calm.map_err(explain)?
        };
        state.head().ok_or(Reason::NoVerdict)?;
        Some(until.min(time.earliest + confirmed_for))
            .filter(|&until| until > time.latest)
            .ok_or(Reason::NoQuorum)
    }
}
