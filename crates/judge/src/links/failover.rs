//! Whether a rise of the usual mix on a few links is traffic that other links have lost.
//!
//! A fall explains a rise only as far as their sizes match, and only if it came with that rise. Traffic that left the
//! cell an hour ago explains nothing, and a failover that is going on does not explain the links that rise later.

use std::cmp::Reverse;
use std::time::Duration;

use floodwatch_model::link::{Abstention, Axis, Rise};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_rule::trim::{honest_most, trimmed};

use super::Judge;
use super::rises::Showing;
use super::seat::{Seat, Word};

/// The falls must come to this part of the rises. Reports round both, to steps of 19%.
const EXPLAINED: f32 = 0.8;
/// A fall and a rise that happen together can be heard this far apart: a lease to confirm the later, and one to report it.
const TOGETHER: Duration = LEASE.saturating_mul(2);

/// A link's packets against its normal, when it last said. Silence changes nothing.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Load {
    #[default]
    Unheard,
    Usual,
    /// None if this judge did not see it happen.
    Fallen(Option<UnixMs>),
    Risen(UnixMs),
}

impl Load {
    pub fn follow(&mut self, now: UnixMs, seat: &Seat, word: Option<&Word>) {
        let has_fallen = word.map_or_else(|| has_vanished(now, seat), |word| fall_in(word).is_some());
        *self = match (*self, word) {
            (Self::Unheard, _) if has_fallen => Self::Fallen(None),
            (Self::Usual | Self::Risen(_), _) if has_fallen => Self::Fallen(Some(now)),
            (Self::Fallen(_), _) if has_fallen => return,
            (_, None) => return,
            (_, Some(word)) if word.anomalous & Axis::Packets.bit() == 0 => Self::Usual,
            (Self::Risen(_), _) => return,
            _ => Self::Risen(now),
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
        let rose_at = |place: usize| if let Load::Risen(at) = self.loads[place] { at } else { now };
        let rises = Vec::from_iter(self.rises_on(now, Axis::Packets).map(|(place, it)| (rose_at(place), it)));

        let later = rises.iter().filter(|&&(at, _)| at > fell_at + TOGETHER).map(|&(_, rise)| rise);
        let is_later_a_doubt =
            self.showing(Axis::Packets, later.clone().count(), later, 1.0) != Showing::Nothing;
        let first_rise = honest_most(rises.iter().map(|&(at, _)| Reverse(at)), liars).map_or(now, |it| it.0);
        let lost = falls.iter().filter(|&&(at, _)| at + TOGETHER >= first_rise).map(|&(_, pps)| pps);
        !is_later_a_doubt
            && trimmed(lost, liars) > EXPLAINED * trimmed(rises.iter().map(|(_, rise)| rise.pps()), liars)
    }

    /// When the link was seen to fall, and the packets a second that it still lacks.
    fn fall_at(&self, now: UnixMs, place: usize) -> Option<(UnixMs, f32)> {
        let (seat, Load::Fallen(Some(at))) = (&self.seats[place], self.loads[place]) else { return None };
        let pps = match seat.word(now) {
            Some(word) => fall_in(&word)?,
            None => self.normals.levels[place].filter(|_| has_vanished(now, seat))?.pps(),
        };
        Some((at, pps))
    }
}
