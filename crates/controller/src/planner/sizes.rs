//! A victim's reported size: the plain sum of what its entrances report, over all regions.

use floodwatch_model::attack::{Basis, Rate};
use ipnet::IpNet;

use super::Planner;
use crate::state::{Victim, larger};

/// What one region reports of an open attack now.
#[derive(Clone, Copy, Debug)]
pub struct Reported {
    pub rate: Rate,
    pub basis: Basis,
}

impl Planner {
    pub fn on_reported(&mut self, victim: &Victim, reported: Reported) {
        self.reported.insert(victim.clone(), reported);
        if self.victims.at(victim.net).nth(1).is_some() {
            self.unsummed.insert(victim.net);
        }
    }

    /// Raises the peak of the victim's open attack in each region to their sum. Only sizes of one moment are added, so
    /// a flood that moves from one region to another does not count twice.
    pub(super) fn sum_regions(&mut self, net: IpNet) {
        let open =
            Vec::from_iter(self.victims.at(net).filter(|own| self.reported.contains_key(own)).cloned());
        // Entrances share no packet. A guard sees again what has come in through them, so it is never added.
        let (mut entrances, mut guard) = (Rate::default(), Rate::default());
        for Reported { rate, basis } in open.iter().map(|victim| self.reported[victim]) {
            if basis == Basis::Guard {
                guard = larger(guard, rate);
            } else {
                entrances.pps = entrances.pps.saturating_add(rate.pps);
                entrances.bps = entrances.bps.saturating_add(rate.bps);
            }
        }
        let total = larger(entrances, guard);
        for victim in open {
            let peak = self.victims.get(&victim).map(|state| state.latest.reported_peak).unwrap_or_default();
            if larger(peak, total) != peak {
                self.edit(&victim, |state| state.latest.reported_peak = larger(peak, total));
            }
        }
    }
}
