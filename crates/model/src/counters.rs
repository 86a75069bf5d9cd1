//! What a traffic source hands to the scorer: the only thing that detection knows about traffic.

use std::time::Duration;

use crate::target::Target;

/// The span that one set of counters covers.
pub const SLOT: Duration = Duration::from_millis(10);
/// How many destination prefixes a slot names.
pub const TOP_TARGETS: usize = 4;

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
    /// For carpet floods: the two busiest prefixes one step wider (see [`Target::parent`]), then the two
    /// busiest of those two steps wider, with their packets.
    pub wide: [Option<(Target, u64)>; TOP_TARGETS],
}
