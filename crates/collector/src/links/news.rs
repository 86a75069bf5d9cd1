//! What a decoder has to tell its router's link. It holds no sample, so it can be worked out under no shared lock.

use floodwatch_model::link::Axis;
use floodwatch_model::sample::{Delivery, Protection};
use floodwatch_model::shape::Class;
use floodwatch_model::time::Mono;
use floodwatch_score::Counts;

use crate::proof;

#[derive(Clone, Copy)]
pub(crate) enum LinkNews {
    /// `routed` is as [`proof::routed`].
    Traffic {
        from: Mono,
        to: Mono,
        counts: Counts,
        routed: f32,
    },
    /// Its newest traffic came from a flow cache.
    Cached,
    /// The router's deliveries show only a part of its link.
    Partial,
    NoBacklog,
}

impl LinkNews {
    /// `counts` are of all the packets in the delivery's time, if its samples describe only some.
    #[inline(always)]
    pub fn of(
        &Delivery { from, to, samples, is_slow }: &Delivery,
        counts: Option<&Counts>,
        kinds: &[(Class, Protection)],
    ) -> Self {
        match counts {
            _ if is_slow => Self::Cached,
            Some(&counts) => Self::Traffic { from, to, counts, routed: counts.on(Axis::Packets) },
            None => {
                let counts = Counts::of_listed(samples.iter().zip(kinds.iter().copied()));
                Self::Traffic { from, to, counts, routed: proof::routed(samples) }
            }
        }
    }
}
