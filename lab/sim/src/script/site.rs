//! What all of a cell's senders say at one moment, as one datagram.

use std::time::Duration;

use floodwatch_audit::UnixUs;
use floodwatch_model::attack::Vector;
use floodwatch_model::link::Axis;
use floodwatch_model::names::CellName;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, UnixMs};
use ipnet::IpNet;

use crate::plan::{Blow, FIRST_PPS, Script};
use crate::time::{ms, wall};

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
    let claim = |blow: &Blow| {
        let (first, latest) = (at.since(blow.span.start), at.since(blow.span.end));
        let pps = if first < ms(1000) { FIRST_PPS } else { blow.pps };
        let is_known = latest < CALM_BEFORE_CLEAR || !script.forgets(blow.span.end, at);
        is_known.then_some(Claim { victim: blow.victim?, vector: blow.vector, pps, first, latest })
    };
    Report {
        cell: cell.clone(),
        stamp: wall(at, skew_ms + script.clock_error_ms(at)),
        axis: script.axis(place, at),
        claims: blows().filter_map(claim).collect(),
    }
}
