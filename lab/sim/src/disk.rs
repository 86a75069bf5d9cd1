//! A disk that remembers every state it has been in, so that it can return to any.

use std::collections::VecDeque;

use floodwatch_ledger::{Batch, MemoryStore};
use rand::Rng;

use crate::fault::Damage;

#[derive(Default)]
pub struct Disk {
    pub store: MemoryStore,
    /// What made `store`.
    written: Vec<Batch>,
    /// One at most, unless a planted bug does not wait for its syncs.
    in_flight: VecDeque<Batch>,
    /// It has lost something, and has not synced a recovery since. So has a disk that is brand new.
    pub harmed: bool,
}

impl Disk {
    pub fn begin_write(&mut self, batch: Batch) {
        self.in_flight.push_back(batch);
    }

    pub fn sync(&mut self) {
        if let Some(batch) = self.in_flight.pop_front() {
            self.store.write(&batch);
            self.written.push(batch);
        }
    }

    /// The write in flight may have reached the platter, though nobody was told.
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        if rng.random() {
            self.sync();
        }
        self.in_flight.clear();
    }

    pub fn damage(&mut self, damage: Damage, rng: &mut impl Rng) {
        let kept = match damage {
            Damage::None => return,
            Damage::Emptied => 0,
            // Mostly a few writes ago: such a disk looks the most like a current one.
            Damage::RolledBack => {
                self.written.len() - (self.written.len() as f64 * rng.random::<f64>().powi(2)).ceil() as usize
            }
        };
        self.written.truncate(kept);
        self.store = MemoryStore::default();
        self.written.iter().for_each(|batch| self.store.write(batch));
        self.harmed = true;
    }
}
