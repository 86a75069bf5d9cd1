//! Whether a rise of the usual mix on a few links is traffic that other links have lost.
//!
//! A fall explains a rise only as far as their sizes match, and only if it came with that rise. Traffic that left the
//! cell an hour ago explains nothing, and a failover that is going on does not explain the links that rise later.

use std::cmp::Reverse;
use std::time::Duration;

use floodwatch_model::link::{Abstention, Axis, Level, Rise};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_rule::trim::{honest_most, trimmed};

use super::Judge;
use super::rises::Showing;
use super::seat::{Seat, Word};

/// The falls must come to this part of the rises. Reports round both, to steps of 19%.
const EXPLAINED: f32 = 0.8;
/// A fall and a rise that happen together can be heard this far apart: a lease to confirm the later, and one to report it.
const TOGETHER: Duration = LEASE.saturating_mul(2);

/// A link that is back to its usual load for less time than this has only wavered, and its fall or rise keeps its date.
const SETTLED: Duration = Duration::from_secs(10);

/// A link's packets against its normal, when it last said. Silence changes nothing.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    change: Change,
    /// Since when it has been usual again.
    usual_since: Option<UnixMs>,
}

#[derive(Clone, Copy, Debug, Default)]
enum Change {
    #[default]
    Unheard,
    None,
    /// None if this judge did not see it happen.
    Fallen(Option<UnixMs>),
    Risen(UnixMs),
}

impl Load {
    pub fn follow(&mut self, now: UnixMs, seat: &Seat, word: Option<&Word>) {
        let has_fallen = word.map_or_else(|| has_vanished(now, seat), |word| fall_in(word).is_some());
        let has_risen = word.is_some_and(|word| word.anomalous & Axis::Packets.bit() != 0);
        if word.is_none() && !has_fallen {
            return;
        }
        self.usual_since = (!has_fallen && !has_risen).then(|| self.usual_since.unwrap_or(now));
        self.change = match self.change {
            Change::Unheard if has_fallen => Change::Fallen(None),
            Change::None | Change::Risen(_) if has_fallen => Change::Fallen(Some(now)),
            Change::Unheard | Change::None | Change::Fallen(_) if has_risen => Change::Risen(now),
            Change::Unheard => Change::None,
            _ if self.usual_since.is_some_and(|since| now.since(since) >= SETTLED) => Change::None,
            change => change,
        };
    }
}

fn fall_in(word: &Word) -> Option<f32> {
    (word.anomalous == 0 && word.rises[0] != Rise::NONE).then(|| word.rises[0].pps())
}

fn has_vanished(now: UnixMs, seat: &Seat) -> bool {
    seat.abstention(now) == Some(Abstention::Vanished)
}

impl Judge {
    /// Whether the falls explain the witnesses of all packets. No sum or time has its f largest parts, so liars cannot
    /// claim more than honest links have lost, nor that they lost it later.
    pub(super) fn has_failed_over(&self, now: UnixMs) -> bool {
        let liars = self.bounds.liars;
        let falls = Vec::from_iter((0..self.seats.len()).filter_map(|place| self.fall_at(now, place)));
        let Some(fell_at) = honest_most(falls.iter().map(|&(at, _)| at), liars) else { return false };
        let rose_at = |place: usize| if let Change::Risen(at) = self.loads[place].change { at } else { now };
        let rises = Vec::from_iter(self.rises_on(now, Axis::Packets).map(|(place, it)| (rose_at(place), it)));

        let later = rises.iter().filter(|&&(at, _)| at > fell_at + TOGETHER).map(|&(_, rise)| rise);
        let is_later_a_doubt =
            self.showing(Axis::Packets, later.clone().count(), later, 1.0) != Showing::Nothing;
        let first_rise = honest_most(rises.iter().map(|&(at, _)| Reverse(at)), liars).map_or(now, |it| it.0);
        let lost = falls.iter().filter(|&&(at, _)| at + TOGETHER >= first_rise).map(|&(_, pps)| pps);
        !is_later_a_doubt
            && trimmed(lost, liars) > EXPLAINED * trimmed(rises.iter().map(|(_, rise)| rise.pps()), liars)
    }

    /// How many links are in maintenance, if the traffic that they usually carry could explain the `rises` of all packets on
    /// the others. Their own reports count for nothing. A normal that is not known could be any.
    pub(super) fn drained_links(&self, rises: impl Iterator<Item = Rise>) -> usize {
        let out = (0..self.seats.len()).filter(|&place| !self.is_serving[place]);
        let normals =
            Vec::from_iter(out.map(|place| self.normals.levels[place].map_or(f32::INFINITY, Level::pps)));
        let could_explain =
            || normals.iter().sum::<f32>() > EXPLAINED * trimmed(rises.map(Rise::pps), self.bounds.liars);
        if !normals.is_empty() && could_explain() { normals.len() } else { 0 }
    }

    /// When the link was seen to fall, and the packets a second that it still lacks.
    fn fall_at(&self, now: UnixMs, place: usize) -> Option<(UnixMs, f32)> {
        let (seat, Change::Fallen(Some(at))) = (&self.seats[place], self.loads[place].change) else {
            return None;
        };
        let pps = match seat.word(now) {
            Some(word) => fall_in(&word)?,
            None => self.normals.levels[place].filter(|_| has_vanished(now, seat))?.pps(),
        };
        Some((at, pps))
    }
}
