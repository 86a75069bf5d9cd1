//! What a model checker needs, to steer and bound its search.

use super::Ledger;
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

    /// Proposes these members for the open slot, however unwise that is.
    pub fn force_members(&mut self, members: Members) {
        self.open.forced = Some(members);
        self.settled = false;
    }
}
