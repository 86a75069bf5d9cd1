//! Traffic to exempt addresses.
//!
//! It is a part of the link's normal, so that no edit of the prefix list can look like a rise. But it is never an attack,
//! so it scores only up to its usual rate.

use floodwatch_model::link::Axis;
use wide::f32x8;

use crate::baseline::unclassed;
use crate::learn::{Sum, WARM_UP};

/// Samples come unevenly, so the allowance of this long can be saved up, and that of a few samples.
const SAVED_S: f32 = 0.05;
const SAVED_SAMPLES: f32 = 3.0;

/// Its own figures are [`apart`].
#[derive(Clone, Debug, Default)]
pub(crate) struct Exempt {
    /// Until it is known, all of the link's normal may be exempt.
    usual_pps: Option<f32x8>,
    allowance: f32x8,
    /// Since `usual_pps` was last revised: the exempt packets, and all traffic.
    seen: f32x8,
    link: Sum,
}

impl Exempt {
    /// Takes the exempt `packets` of a span, in samples of `weight`. Gives those that must not score.
    #[inline]
    pub fn excess(&mut self, seconds: f32, packets: f32x8, weight: f32, normal_pps: f32x8) -> f32x8 {
        let (packets, usual_pps) = (apart(packets), self.usual_pps.unwrap_or_else(|| apart(normal_pps)));
        let allowance =
            self.allowance.fast_min(usual_pps * SAVED_S + SAVED_SAMPLES * weight) + usual_pps * seconds;
        let scored = packets.fast_min(allowance);
        (self.allowance, self.seen) = (allowance - scored, self.seen + packets);
        with_first(packets - scored, (packets - scored).reduce_add())
    }

    /// What is seen tells the usual rate unless the exempt traffic has changed. What the rest leaves of the normal
    /// does unless the rest has. So the rate moves only as far as both agree.
    pub fn end_block(&mut self, block: &Sum, normal_pps: f32x8) {
        self.link.add(block);
        if self.link.seconds >= WARM_UP.as_secs_f32() {
            let (seen, link) = (std::mem::take(&mut self.seen), std::mem::take(&mut self.link));
            let left = (apart(normal_pps) - (apart(link.packets) - seen) / link.seconds).max(f32x8::ZERO);
            let (seen, usual) = (seen / link.seconds, self.usual_pps.unwrap_or(apart(normal_pps)));
            self.usual_pps = Some(usual.max(seen.min(left)).min(seen.max(left)));
        }
    }
}

/// With the packets of no class in place of all packets.
#[inline]
pub(crate) fn apart(packets: f32x8) -> f32x8 {
    with_first(packets, unclassed(packets))
}

#[inline]
fn with_first(packets: f32x8, first: f32) -> f32x8 {
    let mut packets = packets.to_array();
    packets[Axis::Packets as usize] = first;
    packets.into()
}
