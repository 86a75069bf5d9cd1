//! There is one chain of slots, and each that was shown is on enough disks.

use floodwatch_audit::{Promise, UnixUs};
use floodwatch_ledger::{Members, Slot, Write};
use floodwatch_record::Entry;

use super::Insider;
use crate::machine::Machine;

impl Insider {
    pub fn on_write(&mut self, at: UnixUs, server: usize, write: &Write) {
        for slot in &write.slots {
            if self.chosen.entry(slot.number()).or_insert_with(|| slot.clone()) != slot {
                self.breach(
                    Promise::Durable,
                    at,
                    format_args!("server {server} chose another slot {}", slot.number()),
                );
            }
        }
        while let Some(slot) =
            self.chosen.get(&(self.applied.number + 1)).filter(|slot| slot.prev() == self.applied)
        {
            self.applied = slot.link();
            for bytes in slot.entries() {
                let entry = Entry::decode(bytes).expect("this release wrote it");
                self.state.apply(&entry);
                if let Entry::Folded(fold) = entry {
                    assert!(bytes.len() <= floodwatch_runs::VERDICT_BYTES);
                    self.state.region(&fold.region).check_invariants();
                }
            }
        }
    }

    /// In the order of the log.
    pub fn chosen(&self) -> impl DoubleEndedIterator<Item = &Slot> {
        self.chosen.values()
    }

    /// A slot on too few disks is lost only if just those are left out next, which a run seldom lives to see. So
    /// each must be on a majority of its voters' disks all the time, counting those that are still being made good.
    /// A voter that has since left may have been wiped for good, and counts too.
    pub fn on_disks(&mut self, at: UnixUs, machines: &[Machine]) {
        let mut voters: Option<&Members> = self.chosen.get(&1).and_then(Slot::members);
        let is_thin = |&number: &u64| {
            let Some(members) = voters else { return false };
            let is_safe = |slot: &&Slot| {
                let own = machines.iter().filter(|machine| members.voters.contains(&machine.name));
                own.filter(|it| it.disk.harmed || it.disk.vouches_for(slot.link())).count()
                    >= members.majority()
            };
            let slot = match self.chosen.get(&number) {
                Some(chosen) => Some(chosen).filter(is_safe),
                None => machines.iter().filter_map(|machine| machine.disk.slot(number)).find(is_safe),
            };
            voters = slot.and_then(Slot::members).or(voters);
            slot.is_none()
        };
        if let Some(number) = (2..=self.last_shown).find(is_thin) {
            self.breach(
                Promise::Durable,
                at,
                format_args!("slot {number} is not on a majority of the disks"),
            );
        }
    }
}
