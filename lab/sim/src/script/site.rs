//! What all of a cell's senders say at one moment, as one datagram.

use std::time::Duration;

use floodwatch_audit::UnixUs;
use floodwatch_model::attack::Vector;
use floodwatch_model::link::Axis;
use floodwatch_model::names::CellName;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, UnixMs};
use ipnet::IpNet;

use crate::plan::{Blow, Script};
use crate::time::{ms, wall};

/// A flood of more than this starts at it, and reaches its size after a second.
const FIRST_PPS: u64 = 1000;

#[derive(Debug)]
pub struct Report {
    pub cell: CellName,
    pub stamp: UnixMs,
    /// On which its links are flooded.
    pub axis: Option<Axis>,
    /// Every victim that has had a flood since the site started, or within the calm that an end needs.
    pub claims: Vec<Claim>,
}

#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub victim: IpNet,
    pub vector: Vector,
    pub pps: u64,
    /// How long ago the flood began, and was last there.
    pub first: Duration,
    pub latest: Duration,
}

pub fn report(
    script: &Script,
    (place, cell): (usize, &CellName),
    judge: usize,
    at: UnixUs,
    skew_ms: i64,
) -> Report {
    let blows = || {
        script.blows.iter().filter(|blow| {
            blow.cell == place && blow.blind != Some(judge) && at >= blow.span.start + blow.lag
        })
    };
    let axis = |blow: &Blow| match blow.vector {
        Vector::Syn => Axis::Syn,
        Vector::Udp => Axis::SmallUdp,
        _ => Axis::Reflected,
    };
    let claim = |blow: &Blow| {
        let (first, latest) = (at.since(blow.span.start), at.since(blow.span.end));
        let pps = if first < ms(1000) { FIRST_PPS } else { blow.pps };
        let is_known = latest < CALM_BEFORE_CLEAR || !script.forgets(blow.span.end, at);
        is_known.then_some(Claim { victim: blow.victim?, vector: blow.vector, pps, first, latest })
    };
    let wrong_ms = script.wrong_clock.filter(|(span, _)| span.contains(at)).map_or(0, |(_, ms)| ms);
    Report {
        cell: cell.clone(),
        stamp: wall(at, skew_ms + wrong_ms),
        axis: blows().find(|blow| blow.fills_links && at < blow.span.end).map(axis),
        claims: blows().filter_map(claim).collect(),
    }
}
