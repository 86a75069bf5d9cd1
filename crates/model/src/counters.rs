//! What a traffic source hands to the scorer: the only thing that detection knows about traffic.

use std::time::Duration;

use crate::target::Target;
use crate::verdict::FloodKind;

/// The span that one set of counters covers.
pub const SLOT: Duration = Duration::from_millis(SLOT_MS);
pub const SLOT_MS: u64 = 10;
/// How many destination prefixes a slot names.
pub const TOP_TARGETS: usize = 4;
/// How many of its packets a slot describes.
pub const PICKS: usize = 16;

/// One packet, picked at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pick {
    pub target: Target,
    /// The flood that it could be part of: `Syn`, `Amplification`, or `Udp` for other UDP.
    pub kind: Option<FloodKind>,
}

/// One slot of traffic. Counts are scaled up by the sampling rate, except `samples` and `sources`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counters {
    /// Packets actually looked at. It sets the sampling noise of every other count.
    pub samples: u64,
    pub packets: u64,
    pub bytes: u64,
    pub tcp: u64,
    pub udp: u64,
    pub icmp: u64,
    /// TCP with SYN set and ACK unset.
    pub syn: u64,
    /// UDP from a reflector's port, and fragments.
    pub reflected: u64,
    /// Estimate of the distinct source addresses among the samples.
    pub sources: u64,
    /// The busiest destination prefixes with their packets, busiest first.
    pub top: [Option<(Target, u64)>; TOP_TARGETS],
    /// For floods on too many prefixes for any to be among the busiest. No packet is picked twice.
    pub picks: [Option<Pick>; PICKS],
}

/// A slot's counters, from a source that may put off the details until they are read. Most slots'
/// never are.
pub trait Measured {
    /// `picks` may be missing, and so may all of `top` but a busiest prefix with several samples.
    fn counts(&self) -> &Counters;
    fn in_full(&mut self) -> &Counters;
}

impl Measured for &Counters {
    fn counts(&self) -> &Counters {
        self
    }

    fn in_full(&mut self) -> &Counters {
        self
    }
}
