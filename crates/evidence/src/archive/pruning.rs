//! Keeps the archive within its limits.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use super::{Archive, DRAFT, Limits, file};

/// Each tidying checks one file in so many, so that damage is found while a peer has a good copy.
const SCRUB_TURNS: u64 = 48;

impl Archive {
    /// Whether [`Self::tidy`] is needed to make room.
    pub fn is_nearly_full(&self) -> bool {
        *self.used.lock() > self.limits().bytes / 16 * 15
    }

    /// Removes the files that have expired, masks those from before masking was turned on, and makes room. It looks at
    /// every file. A file that is added meanwhile may be left out of the count until the next call.
    pub fn tidy(&self) {
        let (Limits { since, masks, bytes, .. }, mut days) = (self.limits(), Vec::new());
        let turn = self.scrub_turn.fetch_add(1, Relaxed) % SCRUB_TURNS;
        for day in self.days() {
            let mut sizes = Vec::new();
            for attack in self.attacks_of(day) {
                let used = &mut *self.used.lock();
                match file::read_head(&self.path(&attack)).filter(|_| attack.began >= since) {
                    None => {
                        self.damaged.fetch_add((attack.began >= since).into(), Relaxed);
                        self.remove(&attack, used);
                    }
                    Some(head) if masks && !head.is_masked => {
                        if self.write(&attack, self.read(&attack, used), used).is_err() {
                            self.remove(&attack, used);
                        }
                    }
                    Some(_) if attack.began.0.wrapping_add(attack.id.seq) % SCRUB_TURNS == turn => {
                        _ = self.read(&attack, used)
                    }
                    Some(_) => {}
                }
                sizes.extend(Some(self.size_of(&attack)).filter(|&size| size > 0).map(|size| (size, attack)));
            }
            days.push((sizes.iter().map(|(size, _)| size).sum::<u64>(), day, sizes));
        }
        // The fullest days lose their smallest files. So a campaign pushes out its own least victims, and not the year.
        days.sort_unstable();
        let target = bytes / 8 * 7;
        let mut room = target;
        for (left, (mut taken, day, mut sizes)) in (1..=days.len() as u64).rev().zip(days) {
            sizes.sort_unstable();
            for (size, attack) in sizes {
                if taken > room / left {
                    self.remove(&attack, &mut self.used.lock());
                    taken -= size;
                }
            }
            room -= taken;
            if taken == 0 {
                let _no_write = self.used.lock();
                _ = fs::remove_dir(self.folder(day));
            }
        }
        let mut used = self.used.lock();
        *used = target - room;
        _ = fs::remove_file(self.root.join(DRAFT));
    }
}
