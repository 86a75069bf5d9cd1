//! The order in which one router's excerpts are sent.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::rise::REPEAT_MS;
use crate::chance::Digest;
use crate::time::Ms;

#[derive(Clone, Copy)]
enum Lane {
    /// The largest first, so that no campaign delays a large new flood.
    News,
    /// The oldest first. They hold the router's watermark back, so they must not wait behind repeats.
    Unsent,
    Repeats,
    /// Samples that only say that a flood goes on. They wait for the router's next turn, but hold its watermark back too.
    Steady,
}

/// The lanes take turns, so none is starved. A repeat is several times as long as the others.
const TURNS: [Lane; 10] = {
    use Lane::*;
    [News, Unsent, News, Unsent, News, Unsent, News, Unsent, Repeats, Steady]
};

/// An excerpt whose turn it is.
pub struct Turn {
    pub key: Digest,
    pub is_news: bool,
    pub is_repeat: bool,
    /// Whether a judge waits for the whole of it.
    pub is_lacked: bool,
}

#[derive(Default)]
pub struct Line {
    places: FxHashMap<Digest, Place>,
    lanes: [BTreeSet<(Ms, Digest)>; 4],
    /// Each round asks every line for these, and most lines have nothing ready.
    first_ranks: [Option<Ms>; 4],
    /// When those of the last lane are sent.
    steady_due: Ms,
    turn: usize,
    announced: usize,
    /// How many excerpts a judge waits for, and when one of those was last sent.
    lacked: usize,
    repaired_at: Option<Ms>,
    /// How many excerpts it has sent, and written onto tapes. They wrap.
    pub serial: u16,
    pub taped_serial: u16,
}

#[derive(Clone, Copy, Default)]
struct Place {
    /// Its rank in each lane that it is in. The lowest goes first.
    ranks: [Option<Ms>; 4],
    /// Whether a judge that has lost nothing counts it among the router's excerpts.
    is_announced: bool,
    is_lacked: bool,
}

impl Line {
    pub fn announced(&self) -> usize {
        self.announced
    }

    /// Everything that came before this time has been sent.
    pub fn unsent_since(&self) -> Option<Ms> {
        [Lane::Unsent, Lane::Steady].into_iter().filter_map(|lane| self.first_rank(lane)).min()
    }

    /// Since when samples have waited for the budget, if that is longer than they gather.
    pub fn behind_since(&self, now: Ms) -> Option<Ms> {
        self.first_rank(Lane::Unsent).filter(|&since| now > since + REPEAT_MS)
    }

    /// The excerpt has something that has never been sent.
    pub fn add_unsent(&mut self, key: Digest, now: Ms) {
        self.rank(key, Lane::Unsent, |since| since.or(Some(now)));
    }

    /// The same, if it can wait until `due`.
    pub fn add_steady(&mut self, key: Digest, now: Ms, due: Ms) {
        if self.first_rank(Lane::Steady).is_none() {
            self.steady_due = due;
        }
        self.rank(key, Lane::Steady, |since| since.or(Some(now)));
    }

    pub fn hasten(&mut self, key: Digest, packets: f32) {
        self.rank(key, Lane::News, |_| Some(-Ms::from((packets as u64).max(1).ilog2())));
    }

    /// It never puts off one that a judge waits for.
    pub fn repeat_at(&mut self, key: Digest, due: Ms) {
        let is_lacked = self.places.get(&key).is_some_and(|place| place.is_lacked);
        self.rank(key, Lane::Repeats, |before| before.filter(|&it| is_lacked && it < due).or(Some(due)));
    }

    /// A judge lacked some excerpts as of the page that was `written_at` that time. All are repeated, unless that was done
    /// later or is still going on.
    pub fn on_lacked(&mut self, written_at: Ms, due: Ms) {
        if self.lacked > 0 || Some(written_at) < self.repaired_at {
            return;
        }
        self.lacked = self.places.len();
        self.places.values_mut().for_each(|place| place.is_lacked = true);
        Vec::from_iter(self.places.keys().copied()).into_iter().for_each(|key| self.repeat_at(key, due));
    }

    /// How many are ready to be sent, counting no further than `most` in each lane.
    pub fn ready(&self, now: Ms, gathered_until: Ms, most: usize) -> usize {
        let count = |lane| self.ready_in(lane, now, gathered_until).map_or(0, |keys| keys.take(most).count());
        count(Lane::News).max(count(Lane::Unsent)).max(count(Lane::Repeats)).max(count(Lane::Steady))
    }

    /// The excerpt must then be sent, or leave. Unsent samples that are no news go once they came before `gathered_until`.
    pub fn next_turn(&mut self, now: Ms, gathered_until: Ms) -> Option<Turn> {
        let mut turns = (1..=TURNS.len()).map(|step| (self.turn + step) % TURNS.len());
        let (turn, key) =
            turns.find_map(|turn| Some((turn, self.ready_in(TURNS[turn], now, gathered_until)?.next()?)))?;
        self.turn = turn;
        Some(self.turn_of(key, TURNS[turn]))
    }

    /// A turn out of order, for what has waited longest.
    pub fn oldest_turn(&self) -> Option<Turn> {
        self.lanes[Lane::Unsent as usize].first().map(|&(_, key)| self.turn_of(key, Lane::Unsent))
    }

    fn turn_of(&self, key: Digest, lane: Lane) -> Turn {
        let Place { ranks, is_lacked, .. } = self.places[&key];
        Turn {
            key,
            is_news: ranks[Lane::News as usize].is_some(),
            is_repeat: matches!(lane, Lane::Repeats),
            is_lacked,
        }
    }

    /// Gives its serial number.
    pub fn on_sent(&mut self, now: Ms, key: Digest, is_whole: bool, repeat_at: Ms) -> u16 {
        let place = self.places.entry(key).or_default();
        self.announced += usize::from(!std::mem::replace(&mut place.is_announced, true));
        if is_whole && std::mem::take(&mut place.is_lacked) {
            (self.lacked, self.repaired_at) = (self.lacked - 1, Some(now));
        }
        [Lane::News, Lane::Unsent, Lane::Steady].into_iter().for_each(|lane| self.rank(key, lane, |_| None));
        self.repeat_at(key, repeat_at);
        self.serial = self.serial.wrapping_add(1);
        self.serial
    }

    pub fn leave(&mut self, key: Digest) {
        let place = self.places.remove(&key).unwrap_or_default();
        self.announced -= usize::from(place.is_announced);
        self.lacked -= usize::from(place.is_lacked);
        for (lane, rank) in place.ranks.into_iter().enumerate() {
            self.move_in(lane, key, rank, None);
        }
    }

    fn first_rank(&self, lane: Lane) -> Option<Ms> {
        self.first_ranks[lane as usize]
    }

    fn ready_in(&self, lane: Lane, now: Ms, gathered_until: Ms) -> Option<impl Iterator<Item = Digest>> {
        let latest = match lane {
            Lane::Unsent => gathered_until,
            Lane::Steady if now < self.steady_due => Ms::MIN,
            _ => now,
        };
        self.first_rank(lane).filter(|&rank| rank <= latest)?;
        Some(self.lanes[lane as usize].iter().take_while(move |(rank, _)| *rank <= latest).map(|it| it.1))
    }

    fn rank(&mut self, key: Digest, lane: Lane, change: impl FnOnce(Option<Ms>) -> Option<Ms>) {
        let rank = &mut self.places.entry(key).or_default().ranks[lane as usize];
        let after = change(*rank);
        let before = std::mem::replace(rank, after);
        self.move_in(lane as usize, key, before, after);
    }

    fn move_in(&mut self, lane: usize, key: Digest, before: Option<Ms>, after: Option<Ms>) {
        if before != after {
            before.into_iter().for_each(|rank| _ = self.lanes[lane].remove(&(rank, key)));
            self.lanes[lane].extend(after.map(|rank| (rank, key)));
            self.first_ranks[lane] = self.lanes[lane].first().map(|&(rank, _)| rank);
        }
    }
}
