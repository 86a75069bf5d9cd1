//! What a machine shows of itself when it wakes from a pause or a restore.
//!
//! In half of the seeds it shows what a hypervisor's does. In the others it shows nothing, except where no design
//! could do without: when a restored member and those that lost as much time are a majority, which the promises
//! count as restored together.

use std::time::Duration;

use floodwatch_audit::UnixUs;
use floodwatch_ledger::Slot;
use rand::Rng;
use tracing::debug;

use super::Cluster;
use crate::fault::{Fault, Harm};
use crate::time::ms;

/// What a hardware clock that counts seconds is sure to show at once.
const SHOWN_LOSS: Duration = ms(1300);
/// With a round trip, what a peer cannot tell from delay.
const HIDDEN_LOSS: Duration = ms(200);

impl Cluster {
    /// Call it before the machine's first input.
    pub(super) fn on_wake(&mut self, server: usize, lost: Duration) {
        self.machines[server].losses.push((self.now, lost));
        for other in 0..self.machines.len() {
            let is_shown = match self.plan.machines_show_wakes {
                true => other == server && (lost >= SHOWN_LOSS || self.machines[server].deluded.is_some()),
                false => self.has_a_blind_majority(other),
            };
            let (now, salt) = (self.machines[other].now(self.now), is_shown.then(|| self.rng.random()));
            if let Some(salt) = salt.filter(|_| !self.machines[other].is_frozen()) {
                debug!("{} finds that it stood still", self.stamp(other));
                self.node(other).into_iter().for_each(|node| node.on_woken(now, salt));
            }
        }
    }

    fn has_a_blind_majority(&self, restored: usize) -> bool {
        let Some((saved, _)) = self.machines[restored].deluded else { return false };
        let lost = |server: usize| -> Duration {
            self.machines[server].losses.iter().filter(|(woke, _)| *woke > saved).map(|(_, lost)| *lost).sum()
        };
        let is_blind = |server| {
            let round_trip = self.longest_delay(server, saved) + self.longest_delay(restored, saved);
            lost(server).abs_diff(lost(restored)) < HIDDEN_LOSS + round_trip
        };
        self.insider.chosen().filter_map(Slot::members).any(|members| {
            let voters = || members.voters.iter().map(|voter| self.number(voter));
            voters().any(|voter| voter == restored)
                && voters().filter(|&voter| is_blind(voter)).count() >= members.majority()
        })
    }

    /// Of what the server has sent lately.
    fn longest_delay(&self, server: usize, since: UnixUs) -> Duration {
        let extra = |fault: &Fault| match fault.harm {
            Harm::Rough { delay, .. } if fault.server == server && fault.span.end > since => delay,
            _ => Duration::ZERO,
        };
        self.plan.delay() + self.faults.iter().map(extra).max().unwrap_or_default()
    }
}
