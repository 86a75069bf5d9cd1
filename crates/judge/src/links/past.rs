//! The same tests, for a time in which this judge heard nothing.
//!
//! A spell has no scores, so the distance test is taken in its plainest case: most links have about tripled.
//! Nor does it show how far its link rose, so every class needs its quarter of the links.

use floodwatch_model::link::{AXES, Axis};
use floodwatch_model::run::Period;
use floodwatch_model::time::CALM_BEFORE_CLEAR;
use floodwatch_model::wire::spells::Spell;

use super::Judge;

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
        for Spell { period, vantage, axis } in spells {
            if let Some(seat) = self.seat_of(vantage).filter(|&seat| self.is_serving[seat]) {
                edges.extend([(period.from, false, seat, axis), (period.until, true, seat, axis)]);
            }
        }
        edges.sort_unstable();
        let needed = |axis| match axis {
            Axis::Packets => self.bounds.witnesses_needed.max(self.count.serving / 2 + 1),
            _ => self.bounds.witnesses_needed,
        };
        let (mut depths, mut witnesses) = (vec![[0_u32; AXES]; self.seats.len()], [0; AXES]);
        let (mut floods, mut axes) = (Vec::<PastFlood>::new(), 0);
        for (at, is_end, seat, axis) in edges {
            let (depth, count) = (&mut depths[seat][usize::from(axis)], &mut witnesses[usize::from(axis)]);
            *count -= usize::from(*depth > 0);
            *depth = if is_end { *depth - 1 } else { *depth + 1 };
            *count += usize::from(*depth > 0);
            let enough = Axis::ALL.into_iter().filter(|&axis| witnesses[axis as usize] >= needed(axis));
            let was_flooded = std::mem::replace(&mut axes, enough.map(Axis::bit).sum()) != 0;
            let most = witnesses.into_iter().max().unwrap_or_default();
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
