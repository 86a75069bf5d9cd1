//! Whether the witnesses of one axis are a flood, where their number alone does not say.
//!
//! - One tunnel or scanner can make witnesses of a few quiet links. So those must pass the cell's floor together.
//! - A game or a time service is short UDP, but it is aimed. That is left to the test for victims.
//! - A failover has the usual mix, but it adds nothing to the cell's sum. So that sum must about triple, as must the average link.

use floodwatch_model::link::{Axis, CELL_FLOOR_PPS, Rise};
use floodwatch_model::time::UnixMs;
use floodwatch_rule::trim::trimmed;

use super::Judge;

/// What a flood of the usual mix adds to its cell, in normals. The distance test asks as much of most links.
const VOLUME_RISE: f32 = 1.7;
/// A service often has two links, so it takes one more to be a flood beside the liars. Only a small cell has less margin.
const BEYOND_A_SERVICE: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Showing {
    Nothing,
    /// It is a flood, unless it is a crowd on the largest links, or the traffic of up to f very large ones that have
    /// fallen silent.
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

    /// There are so many `witnesses`, with these `rises`. They need only this `part` of each threshold.
    pub(super) fn showing(
        &self,
        axis: Axis,
        witnesses: usize,
        rises: impl Iterator<Item = (usize, Rise)> + Clone,
        part: f32,
    ) -> Showing {
        let (liars, needed, fewest) =
            (self.bounds.liars, self.bounds.witnesses_needed, self.bounds.fewest_witnesses());
        if witnesses < fewest {
            return Showing::Nothing;
        }
        let pps = |(_, rise): (usize, Rise)| rise.pps() / part;
        let passes_floor = || levelled(rises.clone().map(pps).collect(), liars) >= CELL_FLOOR_PPS;
        let scattered = || rises.clone().filter(|(_, rise)| *rise != Rise::NONE && !rise.is_aimed());
        let is_scattered = || scattered().count() >= fewest;
        let is_flood = match axis {
            Axis::Packets => {
                let Some(normals) = self.normal_rates() else { return Showing::Nothing };
                // A crowd on a few links is harmless, also on the largest, and the liars must add nothing to it.
                let times = trimmed(
                    scattered().filter_map(|it| Some(pps(it) / self.normals.levels[it.0]?.pps())),
                    liars,
                );
                let may_be_crowd = times < VOLUME_RISE * normals.len() as f32;
                let honest = trimmed(scattered().map(pps), liars);
                let dwarfs =
                    |normal: f32| is_scattered() && honest >= CELL_FLOOR_PPS.max(VOLUME_RISE * normal);
                let lost = self.unheard.iter().map(|&seat| normals[seat]).sum();
                let is_flood = dwarfs(levelled(normals, liars));
                if is_flood && (may_be_crowd || !dwarfs(lost)) {
                    return Showing::Doubt;
                }
                is_flood
            }
            Axis::SmallUdp if witnesses < needed => {
                is_scattered() && levelled(scattered().map(pps).collect(), liars) >= CELL_FLOOR_PPS
            }
            Axis::SmallUdp => {
                witnesses >= liars + BEYOND_A_SERVICE || scattered().count() >= needed || passes_floor()
            }
            _ => witnesses >= needed || passes_floor(),
        };
        if is_flood { Showing::Flood } else { Showing::Nothing }
    }
}

/// The sum, in which the `liars` largest count only as much as the next.
fn levelled(mut figures: Vec<f32>, liars: usize) -> f32 {
    let most = *figures.select_nth_unstable_by(liars, |one, other| other.total_cmp(one)).1;
    figures.iter().map(|figure| figure.min(most)).sum()
}
