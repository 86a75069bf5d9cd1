//! What a hub could learn of the cluster. Looking changes nothing, so a seed plays as it does unobserved.

use std::sync::Arc;

use floodwatch_ledger::Slot;
use floodwatch_model::time::UnixMs;
use floodwatch_node::Feed;

use super::Cluster;
use crate::fault::Harm;
use crate::time::unix_ms;

pub struct Sight<'a>(pub(super) &'a Cluster);

impl Sight<'_> {
    /// The true time.
    pub fn now(&self) -> UnixMs {
        unix_ms(self.0.now)
    }

    /// Each server's last, unless it is down or out of reach.
    pub fn feeds(&self) -> impl Iterator<Item = Option<Arc<Feed>>> {
        let machines = self.0.machines.iter();
        machines
            .map(|machine| machine.process.as_ref().filter(|_| !machine.suffers(Harm::Isolate))?.feed.clone())
    }

    /// Oldest first.
    pub fn chosen(&self) -> impl Iterator<Item = &Slot> {
        self.0.insider.chosen()
    }
}
