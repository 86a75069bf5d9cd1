//! What the witnesses of one axis show, where their number alone does not say.
//!
//! - One tunnel or scanner can make witnesses of a few quiet links. So those must pass the cell's floor together.
//! - A game is short UDP, and a crowd has the usual mix. On a few links they give the same reports as a flood, so
//!   such a rise is neither an attack nor calm.
//! - So does a failover, unless the links that have lost the traffic say so.

use std::cmp::Reverse;

use floodwatch_model::attack::{MAX_ENTRANCES, Rate};
use floodwatch_model::link::{Axis, CELL_FLOOR_PPS, Level, Rise};
use floodwatch_model::time::UnixMs;
use floodwatch_model::unconfirmed::{NO_VICTIM, UnconfirmedSighting};
use floodwatch_model::view::LinkRise;

use super::Judge;

/// A service often has two links, so it takes one more to be a flood beside the liars. Only a small cell has less margin.
const BEYOND_A_SERVICE: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Showing {
    Nothing,
    Doubt,
    Flood,
}

impl Judge {
    /// Each with its seat.
    pub(super) fn rises_on(&self, now: UnixMs, axis: Axis) -> impl Iterator<Item = (usize, Rise)> + Clone {
        let serving = (0..self.seats.len()).filter(|&seat| self.is_serving[seat]);
        let words = serving.filter_map(move |seat| Some((seat, self.seats[seat].word(now)?)));
        words
            .filter(move |(_, word)| word.anomalous & axis.bit() != 0)
            .map(move |(seat, word)| (seat, axis.rise_in(word.rises)))
    }

    /// There are so many `witnesses`, with these `rises`. They need only this `part` of the floor.
    pub(super) fn showing(
        &self,
        axis: Axis,
        witnesses: usize,
        rises: impl Iterator<Item = Rise> + Clone,
        part: f32,
    ) -> Showing {
        let (liars, needed) = (self.bounds.liars, self.bounds.witnesses_needed);
        if witnesses < self.bounds.fewest_witnesses() {
            return Showing::Nothing;
        }
        let scattered = || rises.clone().filter(|rise| *rise != Rise::NONE && !rise.is_aimed()).count();
        let is_broad = match axis {
            // A failover can triple nearly half of the links, so only the median makes a flood of the usual mix.
            Axis::Packets => false,
            Axis::SmallUdp => witnesses >= needed.max(liars + BEYOND_A_SERVICE) || scattered() >= needed,
            _ => witnesses >= needed,
        };
        if is_broad {
            Showing::Flood
        } else if levelled(rises.map(Rise::pps).collect(), liars) < part * CELL_FLOOR_PPS {
            Showing::Nothing
        } else if axis.is_hostile() {
            Showing::Flood
        } else {
            Showing::Doubt
        }
    }

    /// The rise that denied the cell its calm at the last count, if one did.
    pub fn doubted_rise(&self, now: UnixMs) -> Option<LinkRise> {
        let (axis, since_ms) = self.doubted?;
        let mut links = Vec::from_iter(self.rises_on(now, axis));
        links.sort_by_key(|(_, rise)| Reverse(Level::of(rise.pps())));
        Some(LinkRise {
            kind: axis.kind(),
            since_ms,
            count: links.len() as u32,
            vantages: links.iter().take(MAX_ENTRANCES).map(|&(seat, _)| self.vantages[seat]).collect(),
            reported_pps: links.iter().map(|(_, rise)| rise.pps() as u64).sum(),
        })
        .filter(|rise| rise.count > 0)
    }

    /// That rise, for the history of unconfirmed floods.
    pub fn sighting(&self, now: UnixMs) -> Option<UnconfirmedSighting> {
        self.doubted_rise(now).map(|rise| UnconfirmedSighting {
            victim: NO_VICTIM,
            entrances: rise.vantages,
            main_entrances: Vec::new(),
            vectors: Default::default(),
            reported: Rate { pps: rise.reported_pps, bps: 0 },
            first_seen_at: rise.since_ms,
            last_seen_at: now,
        })
    }
}

/// The sum, in which the `liars` largest count only as much as the next.
fn levelled(mut figures: Vec<f32>, liars: usize) -> f32 {
    let most = *figures.select_nth_unstable_by(liars, |one, other| other.total_cmp(one)).1;
    figures.iter().map(|figure| figure.min(most)).sum()
}
