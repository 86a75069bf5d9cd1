//! A shard that is behind tests each plainly unbroken stretch of a flood in one step.
//!
//! A step costs about the same for one second of a thin flood as for ten. With a step for each second, a shard that has
//! more floods than time would fall further behind for as long as they last, and end them that much later.

use std::ops::Range;

use super::TrackScope;
use super::stretch::Stretch;
use super::tallies::Tallies;
use crate::thresholds::GOOD_SAMPLES;
use crate::time::{Ms, seconds};

/// For how much of the span every slot has the rate that begins the flood, without the loudest routers. A pause of
/// `calm_ms` would end it, and would hold a whole slot. It stops at as many samples as make one size, so that no peak is
/// averaged away.
pub fn unbroken_ms(scope: &TrackScope, tallies: &Tallies, span: Range<Ms>, calm_ms: Ms) -> Ms {
    let (slot_ms, begins_pps) = (calm_ms / 2, scope.facts.thresholds().begins_pps);
    let (mut until, mut samples) = (span.start, 0.0);
    while until + slot_ms <= span.end && samples < GOOD_SAMPLES {
        let slot = Stretch::timed(scope, tallies.within(until..until + slot_ms), |_| slot_ms);
        let slot = slot.trimmed(scope.liars, seconds(slot_ms));
        if slot.excess_pps < begins_pps {
            break;
        }
        (until, samples) = (until + slot_ms, samples + slot.excess_samples);
    }
    until - span.start
}
