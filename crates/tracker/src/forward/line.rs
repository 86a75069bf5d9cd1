//! The order in which one router's excerpts are sent.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::chance::Digest;
use crate::time::Ms;

/// Excerpts are taken by turns from two lanes: the largest news, so that no campaign delays a large new flood, and
/// the longest overdue, so that none is starved.
#[derive(Default)]
pub struct Line {
    places: FxHashMap<Digest, Place>,
    by_due_time: BTreeSet<(Ms, Digest)>,
    by_news: BTreeSet<(u32, Digest)>,
    is_turn_of_news: bool,
}

#[derive(Clone, Copy)]
struct Place {
    due: Ms,
    /// The logarithm of its new packets, if those are news.
    news: Option<u32>,
}

impl Line {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// It changes nothing for an excerpt that is in the line.
    pub fn join(&mut self, key: Digest, due: Ms) {
        self.places.entry(key).or_insert_with(|| {
            self.by_due_time.insert((due, key));
            Place { due, news: None }
        });
    }

    pub fn hasten(&mut self, key: Digest, packets: f32) {
        let rank = (packets as u64).max(1).ilog2();
        let Some(place) = self.places.get_mut(&key).filter(|place| place.news != Some(rank)) else { return };
        if let Some(before) = place.news.replace(rank) {
            self.by_news.remove(&(before, key));
        }
        self.by_news.insert((rank, key));
    }

    /// How many are ready to be sent, counting no further than `most` in each lane.
    pub fn ready(&self, now: Ms, most: usize) -> usize {
        let due = self.by_due_time.iter().take(most).take_while(|(due, _)| *due <= now);
        due.count().max(self.by_news.len().min(most))
    }

    /// Takes the next excerpt out of the line, and says whether it has news.
    pub fn take(&mut self, now: Ms) -> Option<(Digest, bool)> {
        let news = self.by_news.last().map(|&(_, key)| key);
        let due = self.by_due_time.first().filter(|(due, _)| *due <= now).map(|&(_, key)| key);
        let key = if self.is_turn_of_news { news.or(due) } else { due.or(news) }?;
        self.is_turn_of_news = news != Some(key);
        Some((key, self.leave(key)))
    }

    /// Says whether it had news.
    pub fn leave(&mut self, key: Digest) -> bool {
        let Some(place) = self.places.remove(&key) else { return false };
        self.by_due_time.remove(&(place.due, key));
        place.news.is_some_and(|rank| self.by_news.remove(&(rank, key)))
    }
}
