//! The same tests, for a time in which this judge heard nothing.
//!
//! A spell has no scores, so the distance test is taken in its plainest case: most links have about tripled.

use std::collections::BTreeMap;

use floodwatch_model::link::{AXES, Axis, Rise};
use floodwatch_model::run::Period;
use floodwatch_model::time::CALM_BEFORE_CLEAR;
use floodwatch_model::wire::spells::Spell;

use super::Judge;
use super::rises::Showing;

#[derive(Clone, Copy, Debug)]
pub(crate) struct PastFlood {
    pub period: Period,
    /// A bit for each axis that had enough witnesses.
    pub axes: u8,
    pub witnesses: usize,
}

impl Judge {
    /// A link counts once, however many of its spells overlap.
    pub(crate) fn past_floods(&self, spells: impl Iterator<Item = Spell>) -> Vec<PastFlood> {
        let mut edges = Vec::new();
        for Spell { period, vantage, axis, rise } in spells {
            if let Some(seat) = self.seat_of(vantage).filter(|&seat| self.is_serving[seat]) {
                edges
                    .extend([(period.from, false, seat, axis, rise), (period.until, true, seat, axis, rise)]);
            }
        }
        edges.sort_unstable();
        let are_most = |seats: &BTreeMap<usize, (u32, Rise)>| {
            let half = |drained| (self.count.serving + drained) / 2;
            seats.len() >= self.bounds.witnesses_needed
                && seats.len() > half(0)
                && seats.len() > half(self.drained_links(seats.values().map(|it| it.1)))
        };
        // For each axis and seat, how many spells are going on, and the rise of the last to begin.
        let mut witnesses: [BTreeMap<usize, (u32, Rise)>; AXES] = Default::default();
        let (mut floods, mut axes) = (Vec::<PastFlood>::new(), 0);
        for (at, is_end, seat, axis, rise) in edges {
            let (seats, axis) = (&mut witnesses[usize::from(axis)], Axis::ALL[usize::from(axis)]);
            match (seats.remove(&seat).unwrap_or_default(), is_end) {
                ((depth, _), false) => _ = seats.insert(seat, (depth + 1, rise)),
                ((depth @ 2.., rise), true) => _ = seats.insert(seat, (depth - 1, rise)),
                _ => {}
            }
            let is_flooded = axis == Axis::Packets && are_most(seats)
                || self.showing(axis, seats.len(), seats.values().map(|it| it.1), 1.0) == Showing::Flood;
            let was_flooded = axes != 0;
            axes = axes & !axis.bit() | (axis.bit() * u8::from(is_flooded));
            let most = witnesses.iter().map(BTreeMap::len).max().unwrap_or_default();
            match floods.last_mut() {
                _ if axes == 0 && !was_flooded => {}
                Some(last) if was_flooded || at <= last.period.until + CALM_BEFORE_CLEAR => {
                    (last.period.until, last.axes, last.witnesses) =
                        (at, last.axes | axes, last.witnesses.max(most))
                }
                _ => floods.push(PastFlood { period: Period { from: at, until: at }, axes, witnesses: most }),
            }
        }
        floods
    }

    pub(crate) fn hears_too_few(&self) -> bool {
        self.count.heard() < self.bounds.clear_quorum
    }

    /// Whether a quorum of its links is calm, and the ledger holds the victims that their senders have found.
    pub(crate) fn is_clear(&self) -> bool {
        self.ruling() == Some(floodwatch_model::verdict::Ruling::Clear)
    }
}
