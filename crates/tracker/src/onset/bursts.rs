//! A burst that is leaving a window.
//!
//! A trickle does not time a burst, since it is a tiny share of the samples. But for a moment, a window holds only the
//! burst's last few samples. Beside those, two stray ones would show that the traffic has lasted.

use floodwatch_rule::trim::trimmed;
use rustc_hash::FxHashMap;

use super::evidence::Evidence;
use super::timing::Timing;
use super::window::Window;
use crate::thresholds::BURST_MS;

impl Evidence<'_> {
    /// Whether one burst's time just before the window had more of the shape than the whole window has.
    pub fn is_tail_of_a_burst(&self, timing: Timing, loudest: usize) -> bool {
        let Window { of: weighing, group, ends_at, length_ms, .. } = *self.window;
        // One router is judged alone only once all have passed together, and each look costs a walk through the log.
        if timing.first_ms + BURST_MS < length_ms || self.routers.len() < self.window.routers.len() {
            return false;
        }
        let before = ends_at - length_ms - BURST_MS..ends_at - length_ms;
        let mut packets = FxHashMap::default();
        for entry in weighing.key.log.since(before.start) {
            if before.contains(&entry.at)
                && self.sieve.passes(&entry.header())
                && self.victim.has(entry.destination)
                && group.counts(&weighing.routers[entry.router])
            {
                *packets.entry(entry.router).or_insert(0.0) += entry.weight;
            }
        }
        trimmed(packets.into_values(), loudest) > self.sum(loudest, |router| router.packets)
    }
}
