//! A shard that is behind tests each plainly unbroken stretch of a flood in one step.
//!
//! A step costs about the same for one second of a thin flood as for ten. With a step for each second, a shard that has
//! more floods than time would fall further behind for as long as they last, and end them that much later.

use std::ops::Range;

use super::Scope;
use super::ending::LEAST_CALM_MS;
use super::sizes::GOOD_SAMPLES;
use super::stretch::Stretch;
use super::tallies::Tallies;
use crate::time::{Ms, seconds};

/// Any pause that could end a flood holds a whole slot.
const SLOT_MS: Ms = LEAST_CALM_MS / 2;
/// A flood is plain in a slot if it has this many times the rate that begins it.
const PLAIN_FACTOR: f32 = 2.0;

/// For how much of the span the flood is plain in every slot, without the loudest routers. It stops at as many samples
/// as make one size, so that no peak is averaged away.
pub fn unbroken_ms(scope: &Scope, tallies: &Tallies, span: Range<Ms>) -> Ms {
    let plain_pps = PLAIN_FACTOR * scope.facts.thresholds().begins_pps;
    let (mut until, mut samples) = (span.start, 0.0);
    while until + SLOT_MS <= span.end && samples < GOOD_SAMPLES {
        let slot = Stretch::timed(scope, tallies.within(until..until + SLOT_MS), |_| SLOT_MS);
        let slot = slot.trimmed(scope.liars, seconds(SLOT_MS));
        if slot.excess_pps < plain_pps {
            break;
        }
        (until, samples) = (until + SLOT_MS, samples + slot.excess_samples);
    }
    until - span.start
}
