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

/// What a server knows of a region beside the ledger.
pub(crate) struct Grounds<'a> {
    pub links: &'a Links,
    /// The end of the newest evidence of a flood on a victim.
    pub flooded_at: UnixMs,
    /// Since when a flood has been known that no verdict has.
    pub owed_since: Option<Mono>,
    /// Since when a majority of the members has answered.
    pub in_touch_since: Option<Mono>,
}

impl Grounds<'_> {
    /// The ledger's majority vouches for the head for `confirmed_for`. An open alarm stands on calm findings too, until
    /// its clear is recorded.
    pub(crate) fn lease(
        &self,
        state: &RegionState,
        time: Time,
        confirmed_for: Duration,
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
        } else if let Some(owed) = self.owed_since {
            // To a server that has just come back, the flood may be as old as its absence.
            let saw_onset = self.in_touch_since.is_some_and(|since| owed.since(since) >= LEASE);
            let grace = saw_onset.then(|| time.earliest + RECORDING_GRACE - time.mono.since(owed));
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
