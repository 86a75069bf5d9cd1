//! What a model checker needs, to steer and bound its search.

use super::{Ledger, Phase};
use crate::members::Members;
use crate::planted::Bug;

impl Ledger {
    /// Call it before the first poll.
    pub fn plant(&mut self, bug: Bug) {
        self.planted.add(bug);
    }

    pub fn checkpoint_every(&mut self, slots: u64) {
        self.chain.slots_per_checkpoint = Some(slots);
    }

    /// Does what a tick and a resend would, with no time passing.
    pub fn force_timers(&mut self) {
        self.on_tick();
        self.resends = 0;
        self.resend();
        self.settled = false;
    }

    /// It changes whenever the server begins its recovery anew.
    pub fn nonce(&self) -> u64 {
        self.setup.nonce
    }

    /// It needs only its own disk to finish its recovery.
    pub fn has_merged(&self) -> bool {
        matches!(self.phase, Phase::Merged | Phase::Saving | Phase::Running)
    }

    pub fn has_recovered(&self) -> bool {
        self.phase == Phase::Running
    }

    /// Proposes these members for the open slot, however unwise that is.
    pub fn force_members(&mut self, members: Members) {
        self.open.forced = Some(members);
        self.settled = false;
    }
}
