//! Whether a router that is heard could be missing the flood of an open attack. Its calm then ends none.
//!
//! Records that cannot be read, or datagrams that are mostly lost, hide nothing if the flood has been seen through
//! them. So only a fault that is newer than the samples which last showed it counts.

use crate::routers::Millis;

/// Faults that are closer than this are one.
const SAME_MS: u64 = 5000;
/// The longest timeout of a cache that we support, and its sweep.
const TIMEOUT_MS: u64 = 62_000;
/// By then the judges have added up a flood that has just shown again.
const ADDED_UP_MS: u64 = 1000;
/// As long as silence holds an attack. The judges hear this router, so their own limit never runs out.
const LONGEST_HOLD_MS: u64 = 600_000;

/// The window that last showed a flood. The default is for one that may be older than the tracker.
#[derive(Clone, Copy, Default)]
pub struct Sight {
    pub at: Millis,
    pub window_ms: u32,
}

impl Sight {
    /// It rests on no samples from before this.
    pub fn from(self) -> Millis {
        self.at.saturating_sub(self.window_ms.into())
    }
}

#[derive(Default)]
pub struct Blindness {
    /// The start and the end of its latest fault.
    fault: Option<(Millis, Millis)>,
    /// When its first cached flow came, and how long its flows have lasted at most.
    first_flow: Option<Millis>,
    flow_ms: u64,
}

impl Blindness {
    pub fn on_fault(&mut self, at: Millis) {
        let same = self.fault.filter(|&(_, until)| at <= until + SAME_MS + self.flow_ms);
        self.fault = Some((same.map_or(at, |(since, _)| since), at));
    }

    #[inline]
    pub fn on_flows(&mut self, at: Millis, span_ms: u64) {
        self.first_flow.get_or_insert(at);
        self.flow_ms = self.flow_ms.max(span_ms.min(TIMEOUT_MS));
    }

    /// `hold_ms` is how long a flood can take to show.
    pub fn may_miss(&self, now: Millis, is_slow: bool, sight: Sight, hold_ms: u64) -> bool {
        let flow_ms = if is_slow { self.flow_ms } else { 0 };
        let is_new = |(since, until): (Millis, Millis)| {
            let is_seen_through = sight.from() >= since + flow_ms && now >= sight.at + ADDED_UP_MS;
            !is_seen_through && now < (until + hold_ms + flow_ms).min(since + LONGEST_HOLD_MS)
        };
        // The long flows that were being played went with its last tracker, and their next records may be far off.
        let awaits_flows = |first: Millis| is_slow && sight.at <= first && now < first + TIMEOUT_MS;
        self.first_flow.is_some_and(awaits_flows) || self.fault.is_some_and(is_new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_that_stands_holds_no_attack_for_over_ten_minutes() {
        let (mut blindness, sight) = (Blindness::default(), Sight { at: 8000, window_ms: 9600 });
        for at in (1000..700_000).step_by(1000) {
            blindness.on_fault(at);
            assert_eq!(blindness.may_miss(at, false, sight, 2000), at <= 600_000);
        }
    }
}
