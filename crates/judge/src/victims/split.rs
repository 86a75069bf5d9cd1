//! Confirms a flood in a cell that is split between collectors, and has too many liars for tables of its routers.
//!
//! Each collector says without how many of its own loudest routers the flood stands. To fool one takes a liar
//! more than that. If those numbers add up to over f, the liars are too few to have fooled them all.

use std::cmp::Reverse;

use floodwatch_model::claim::{Finding, Part, Size};
use floodwatch_model::names::VantageId;

use super::rule::ROWS;

/// One collector's finding, with its ages as of now.
pub(super) struct Share<'a> {
    /// All that it speaks for, sorted.
    pub routers: &'a [VantageId],
    pub part: &'a Part,
    pub finding: Finding,
}

/// Whether so many liars leave too few of a sender's rows.
pub(super) fn is_needed(liars: usize) -> bool {
    2 * liars >= ROWS
}

/// How many of its own loudest routers a collector with `here` of a roster tries to do without, the fewest first.
/// They are what it takes if all the collectors see the flood, two thirds of them, or a third.
pub fn depths(here: usize, roster: usize, liars: usize) -> Vec<usize> {
    let senders = roster.div_ceil(here);
    let enough = [senders, (2 * senders).div_ceil(3), senders.div_ceil(3)];
    let is_useful = |depth: &usize| is_needed(liars) && (1..liars.min(here)).contains(depth);
    let mut depths: Vec<_> = enough.into_iter().map(|senders| liars / senders).filter(is_useful).collect();
    depths.dedup();
    depths
}

/// The flood, its size, and how many routers see it. It says only what all of those that it rests on say.
pub(super) fn confirm(mut shares: Vec<Share>, liars: usize) -> Option<(Finding, Size, u32)> {
    shares.sort_by_key(|share| {
        (share.finding.victim, Reverse(share.finding.left_out), share.finding.latest_ms)
    });
    shares.chunk_by(|a, b| a.finding.victim == b.finding.victim).find_map(|shares| {
        // A liar whose samples go to two of them would count twice.
        let mut apart: Vec<&Share> = Vec::new();
        for share in shares {
            let overlaps =
                |other: &&Share| share.routers.iter().any(|it| other.routers.binary_search(it).is_ok());
            if !apart.iter().any(overlaps) {
                apart.push(share);
            }
        }
        let (mut found, mut fooling) = (shares[0].finding.clone(), 0);
        let _enough = apart.iter().find(|Share { finding, .. }| {
            found.vectors.retain(|vector| finding.vectors.contains(vector));
            found.source_ports.retain(|port| finding.source_ports.contains(port));
            found.first_ms = found.first_ms.min(finding.first_ms);
            found.latest_ms = found.latest_ms.max(finding.latest_ms);
            found.hold_ms = found.hold_ms.max(finding.hold_ms);
            fooling += finding.left_out as usize + 1;
            fooling > liars
        })?;
        let sum = |figure: fn(Size) -> f32| apart.iter().map(|share| figure(share.part.size)).sum();
        let size = Size { pps: sum(|size| size.pps), bps: sum(|size| size.bps) };
        let routers = apart.iter().map(|share| share.part.routers.min(share.routers.len() as u32)).sum();
        (!found.vectors.is_empty()).then_some((Finding { is_confirmed: true, ..found }, size, routers))
    })
}
