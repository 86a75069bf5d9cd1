//! The order in which one router's excerpts are sent.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::chance::Digest;
use crate::time::{LONG_AGO, Ms};

#[derive(Clone, Copy)]
enum Lane {
    /// The largest first, so that no campaign delays a large new flood.
    News,
    /// The oldest first. They hold the router's watermark back, so they must not wait behind repeats.
    Unsent,
    Repeats,
}

/// The lanes take turns, so none is starved.
const TURNS: [Lane; 4] = [Lane::News, Lane::Unsent, Lane::News, Lane::Repeats];

#[derive(Default)]
pub struct Line {
    places: FxHashMap<Digest, Place>,
    lanes: [BTreeSet<(Ms, Digest)>; 3],
    turn: usize,
    announced: usize,
    lacked_at: Option<Ms>,
    /// How many excerpts it has sent. It wraps.
    pub serial: u16,
}

#[derive(Clone, Copy, Default)]
struct Place {
    /// Its rank in each lane that it is in. The lowest goes first.
    ranks: [Option<Ms>; 3],
    /// Whether a judge that has lost nothing counts it among the router's excerpts.
    is_announced: bool,
}

impl Line {
    pub fn announced(&self) -> usize {
        self.announced
    }

    /// Everything that came before this time has been sent.
    pub fn unsent_since(&self) -> Option<Ms> {
        self.lanes[Lane::Unsent as usize].first().map(|&(since, _)| since)
    }

    /// The excerpt has something that has never been sent.
    pub fn add_unsent(&mut self, key: Digest, now: Ms) {
        self.rank(key, Lane::Unsent, |since| since.or(Some(now)));
    }

    pub fn hasten(&mut self, key: Digest, packets: f32) {
        self.rank(key, Lane::News, |_| Some(-Ms::from((packets as u64).max(1).ilog2())));
    }

    pub fn repeat_at(&mut self, key: Digest, due: Ms) {
        self.rank(key, Lane::Repeats, |_| Some(due));
    }

    /// A judge has lost some of its excerpts. All are repeated whole, by the time that is `due`.
    pub fn on_lacked(&mut self, now: Ms, due: Ms) {
        self.lacked_at = Some(now);
        while let Some(&(_, key)) = self.lanes[Lane::Repeats as usize].last().filter(|(at, _)| *at > due) {
            self.repeat_at(key, due);
        }
    }

    pub fn is_lacked(&self, sent_whole_at: Ms) -> bool {
        self.lacked_at.unwrap_or(LONG_AGO) >= sent_whole_at
    }

    /// How many are ready to be sent, counting no further than `most` in each lane.
    pub fn ready(&self, now: Ms, gathered_until: Ms, most: usize) -> usize {
        let count = |lane| self.ready_in(lane, now, gathered_until).take(most).count();
        count(Lane::News).max(count(Lane::Unsent)).max(count(Lane::Repeats))
    }

    /// Takes the next excerpt out of the line, and says whether it has news. Unsent samples that are no news go once
    /// they came before `gathered_until`.
    pub fn take(&mut self, now: Ms, gathered_until: Ms) -> Option<(Digest, bool)> {
        let mut turns = (1..=TURNS.len()).map(|step| (self.turn + step) % TURNS.len());
        let (turn, key) =
            turns.find_map(|turn| Some((turn, self.ready_in(TURNS[turn], now, gathered_until).next()?)))?;
        self.turn = turn;
        Some((key, self.leave(key)))
    }

    /// Puts back one that was taken, and gives its serial number.
    pub fn on_sent(&mut self, key: Digest, repeat_at: Ms) -> u16 {
        self.places.insert(key, Place { is_announced: true, ..Place::default() });
        self.announced += 1;
        self.repeat_at(key, repeat_at);
        self.serial = self.serial.wrapping_add(1);
        self.serial
    }

    /// Says whether it had news.
    pub fn leave(&mut self, key: Digest) -> bool {
        let place = self.places.remove(&key).unwrap_or_default();
        self.announced -= usize::from(place.is_announced);
        for (lane, rank) in self.lanes.iter_mut().zip(place.ranks) {
            rank.into_iter().for_each(|rank| _ = lane.remove(&(rank, key)));
        }
        place.ranks[Lane::News as usize].is_some()
    }

    fn ready_in(&self, lane: Lane, now: Ms, gathered_until: Ms) -> impl Iterator<Item = Digest> {
        let latest = if matches!(lane, Lane::Unsent) { gathered_until } else { now };
        self.lanes[lane as usize].iter().take_while(move |(rank, _)| *rank <= latest).map(|&(_, key)| key)
    }

    fn rank(&mut self, key: Digest, lane: Lane, change: impl FnOnce(Option<Ms>) -> Option<Ms>) {
        let rank = &mut self.places.entry(key).or_default().ranks[lane as usize];
        let before = std::mem::replace(rank, change(*rank));
        if before != *rank {
            before.into_iter().for_each(|before| _ = self.lanes[lane as usize].remove(&(before, key)));
            self.lanes[lane as usize].extend(rank.map(|rank| (rank, key)));
        }
    }
}
