//! The scripted collectors, what each of them sees, and what befalls them.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use floodwatch_audit::{Span, UnixUs};
use floodwatch_model::attack::Vector;
use floodwatch_model::keys::CollectorId;
use floodwatch_model::link::Axis;
use floodwatch_model::topology::{Collector, Topology};
use rand::Rng;

use super::{Blow, Plan, Script, Weather, parts_of};
use crate::script::{Sight, Sights};
use crate::time::{draw_ms, ms, pick};

/// A flood of more than this starts at it, and reaches its size after a second.
pub const FIRST_PPS: u64 = 1000;

/// A collector's place: each cell has one, or twins.
#[derive(Clone, Copy, Debug)]
pub struct Seat {
    pub cell: usize,
    pub twin: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    Crash {
        keeps_disk: bool,
    },
    /// It and the servers do not reach each other.
    CutOff,
    /// It hears none of its routers.
    Deaf,
}

impl Seat {
    pub(super) fn draw_all(cells: usize, rng: &mut impl Rng) -> Vec<Self> {
        let twins = pick(rng, &[1, 2, 2]);
        (0..cells).flat_map(|cell| (0..twins).map(move |twin| Self { cell, twin })).collect()
    }

    pub fn id(self) -> CollectorId {
        CollectorId((2 * self.cell + self.twin) as u32)
    }
}

pub(super) fn with_collectors(topology: &Topology, seats: &[Seat]) -> Topology {
    let mut parts = parts_of(topology);
    for seat in parts.cells.iter_mut().flat_map(|cell| &mut cell.roster) {
        seat.exporter = Some(Ipv4Addr::from_bits(0x7f01_0000 + seat.vantage.0).into());
    }
    let collector = |seat: &Seat| Collector {
        id: seat.id(),
        keys: vec![0],
        address: (Ipv4Addr::LOCALHOST, 6343 + seat.id().0 as u16).into(),
        vantages: parts.cells[seat.cell].roster.iter().map(|seat| seat.vantage).collect(),
    };
    parts.collectors = seats.iter().map(collector).collect();
    parts.try_into().expect("a valid topology")
}

impl Plan {
    /// Only second twins suffer, so every flood is still owed its alarm.
    pub(super) fn add_mishaps(&mut self, rng: &mut impl Rng) {
        let Some(script) = self.script.as_mut().filter(|_| self.weather != Weather::Rebound) else { return };
        let window = self.run.length().min(ms(12_000));
        for (owner, _) in script.owners.iter().enumerate().filter(|(_, seat)| seat.twin == 1) {
            for _ in 0..pick(rng, &[0, 0, 0, 1, 2]) {
                let [kept, emptied] = [true, false].map(|keeps_disk| Mishap::Crash { keeps_disk });
                let start = self.run.end - window.mul_f64(rng.random());
                let span = Span::new(start, start + draw_ms(rng, 60..6000)).overlap(self.run);
                script.mishaps.push((owner, pick(rng, &[kept, emptied, Mishap::CutOff, Mishap::Deaf]), span));
            }
        }
    }
}

impl Script {
    pub fn mishap(&self, owner: usize, at: UnixUs) -> Option<Mishap> {
        if self.restarts.iter().any(|restart| restart.contains(at)) {
            return Some(Mishap::Crash { keeps_disk: true });
        }
        self.mishaps
            .iter()
            .find(|(of, _, span)| *of == owner && span.contains(at))
            .map(|&(_, mishap, _)| mishap)
    }

    /// Whether a collector began to hear its routers again at about that time.
    pub fn has_return_near(&self, at: UnixUs, slack: std::time::Duration) -> bool {
        let near = Span::new(at - slack, at + slack);
        self.mishaps.iter().any(|(_, mishap, span)| *mishap != Mishap::CutOff && near.contains(span.end))
    }

    pub fn clock_error_ms(&self, at: UnixUs) -> i64 {
        self.wrong_clock.filter(|(span, _)| span.contains(at)).map_or(0, |(_, ms)| ms)
    }

    /// When the cell's collectors can first tell of each flood.
    pub fn onsets(&self, cell: usize) -> BTreeSet<UnixUs> {
        self.blows.iter().filter(|blow| blow.cell == cell).map(|blow| blow.span.start + blow.lag).collect()
    }

    fn showing(&self, cell: usize, at: UnixUs) -> impl Iterator<Item = &Blow> {
        self.blows
            .iter()
            .filter(move |blow| blow.cell == cell && blow.span.without_first(blow.lag).contains(at))
    }

    /// On which the cell's links are flooded.
    pub fn axis(&self, cell: usize, at: UnixUs) -> Option<Axis> {
        self.showing(cell, at).find(|blow| blow.fills_links).map(|blow| match blow.vector {
            Vector::Syn => Axis::Syn,
            Vector::Udp => Axis::SmallUdp,
            _ => Axis::Reflected,
        })
    }

    /// Of a flood to which someone is blind, the second twin sees only the beginning.
    pub fn sights(&self, seat: Seat, at: UnixUs) -> Sights {
        let mut sights = Sights::new();
        for blow in self.showing(seat.cell, at) {
            let age = at.since(blow.span.start);
            let is_lost = seat.twin == 1 && blow.blind.is_some() && age > ms(300);
            if let Some(victim) = blow.victim.filter(|_| !is_lost) {
                let pps = if age < ms(1000) { FIRST_PPS } else { blow.pps };
                let sight = sights.entry((victim, blow.vector)).or_insert(Sight { pps, age });
                *sight = Sight { pps: sight.pps.max(pps), age: sight.age.max(age) };
            }
        }
        sights
    }
}
