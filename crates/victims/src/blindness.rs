//! Whether a router that is heard could be missing the flood of an open attack. Its calm then ends none.
//!
//! Records that cannot be read, or datagrams that are mostly lost, hide nothing if the flood has been seen through
//! them. So only a fault that is newer than the last sight of some attack counts.

use floodwatch_model::claim::LONGEST_MS;

use crate::routers::Millis;

/// By then a flood that is still seen rests on nothing from before the fault.
const SETTLED_MS: u64 = LONGEST_MS as u64 + 2000;
/// Faults that are closer than this are one.
const SAME_MS: u64 = 5000;
/// The longest timeout of a cache that we support, and its sweep.
const TIMEOUT_MS: u64 = 62_000;
/// As long as silence holds an attack. The judges hear this router, so their own limit never runs out.
const LONGEST_HOLD_MS: u64 = 600_000;

/// What the open attacks ask of a router.
#[derive(Clone, Copy)]
pub struct Sought {
    /// When the one that was seen longest ago last was. Zero if it has not been since the tracker's start.
    pub seen: Millis,
    /// How long a flood can take to show.
    pub hold_ms: u64,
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

    pub fn may_miss(&self, now: Millis, is_slow: bool, Sought { seen, hold_ms }: Sought) -> bool {
        let flow_ms = if is_slow { self.flow_ms } else { 0 };
        let is_new = |(since, until): (Millis, Millis)| {
            seen < since + SETTLED_MS + flow_ms
                && now < (until + hold_ms + flow_ms).min(since + LONGEST_HOLD_MS)
        };
        // The long flows that were being played went with the last process, and their next records may be far off.
        let awaits_flows =
            is_slow && seen == 0 && self.first_flow.is_some_and(|first| now < first + TIMEOUT_MS);
        awaits_flows || self.fault.is_some_and(is_new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_that_stands_holds_no_attack_for_over_ten_minutes() {
        let mut blindness = Blindness::default();
        for at in (1000..700_000).step_by(1000) {
            blindness.on_fault(at);
            assert_eq!(blindness.may_miss(at, false, Sought { seen: 8000, hold_ms: 2000 }), at <= 600_000);
        }
    }
}
