//! Whether a router that is heard could be missing the flood of an open attack. Its calm then ends none.
//!
//! Records that cannot be read, or datagrams that are late or mostly lost, hide nothing if the flood has been seen through
//! them. So only a fault that is newer than the samples which last showed it counts. Nor does a loss that leaves
//! enough samples of a flood as heavy as that was.

use std::collections::BTreeMap;

use floodwatch_model::claim::LONGEST_MS;
use floodwatch_model::names::VantageId;

use crate::routers::Millis;

/// Faults that are closer than this are one.
const SAME_MS: u64 = 5000;
/// The longest timeout of a cache that we support, and its sweep.
const TIMEOUT_MS: u64 = 62_000;
/// Well under the age up to which a flood is recent.
const TIMELY_MS: u64 = 1500;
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

/// When a flood was last seen, as that bears on each router.
#[derive(Clone, Default)]
pub struct Sights {
    pub latest: Sight,
    /// The routers that have lately shown it, or may be missing it since they did. What the others show says nothing
    /// of their faults.
    pub own: BTreeMap<VantageId, Sight>,
}

impl Sights {
    pub fn of(&self, vantage: VantageId) -> Sight {
        self.own.get(&vantage).copied().unwrap_or(self.latest)
    }

    pub fn add(&mut self, vantage: VantageId, sight: Sight) {
        for held in [&mut self.latest, self.own.entry(vantage).or_insert(sight)] {
            *held = std::cmp::max_by_key(*held, sight, |it| it.from());
        }
    }

    pub fn oldest(&self) -> Millis {
        self.own.values().map(|sight| sight.from()).fold(self.latest.from(), u64::min)
    }
}

#[derive(Clone, Copy)]
pub enum Cause {
    Unread,
    Loss,
    Lateness,
}

/// A new decoder places late samples anew.
const SAVED: [Cause; 2] = [Cause::Unread, Cause::Loss];

#[derive(Clone, Copy)]
struct Fault {
    since: Millis,
    until: Millis,
    /// The share of a flood's samples that came through it at first. Once that has halved, it is a new fault.
    kept: f32,
    /// Of lateness, where its first samples began. None is lost, so a flood needs only as long to show as it took.
    late_from: Option<Millis>,
}

#[derive(Default)]
pub struct Blindness {
    /// The latest of each cause.
    faults: [Option<Fault>; 3],
    /// Where the span of its latest blurred samples began.
    blurred_from: Option<Millis>,
    /// When its first cached flow came, and how long its flows have lasted at most.
    first_flow: Option<Millis>,
    flow_ms: u64,
}

impl Blindness {
    pub fn on_fault(&mut self, at: Millis, cause: Cause, kept: f32) {
        let fault = &mut self.faults[cause as usize];
        let same = fault.filter(|it| at <= it.until + SAME_MS + self.flow_ms && kept >= it.kept / 2.0);
        let new = Fault { since: at, until: at, kept, late_from: None };
        *fault = Some(Fault { until: at, ..same.unwrap_or(new) });
    }

    /// Samples that come late show no flood that is recent. Nor can a lump that is blurred over seconds be told from
    /// one burst. A single datagram that took so long to fill only shows a quiet link.
    #[inline]
    pub fn on_samples(&mut self, now: Millis, from: Millis, to: Millis) {
        if now > to + TIMELY_MS || to > from + TIMELY_MS && self.blurred_from.replace(from) == Some(from) {
            self.on_fault(now, Cause::Lateness, 0.0);
            if let Some(Fault { late_from, .. }) = &mut self.faults[Cause::Lateness as usize] {
                *late_from = Some(late_from.unwrap_or(from).min(from));
            }
        }
    }

    #[inline]
    pub fn on_flows(&mut self, at: Millis, span_ms: u64) {
        self.first_flow.get_or_insert(at);
        self.flow_ms = self.flow_ms.max(span_ms.min(TIMEOUT_MS));
    }

    /// `hold_ms` is how long a flood can take to show.
    pub fn may_miss(&self, now: Millis, is_slow: bool, sight: Sight, hold_ms: u64) -> bool {
        let flow_ms = if is_slow { self.flow_ms } else { 0 };
        let hides = |&Fault { since, until, kept, late_from }: &Fault| {
            let took_ms = late_from.map(|from| until.saturating_sub(from) + ADDED_UP_MS);
            let hold_ms = hold_ms.min(took_ms.unwrap_or(hold_ms));
            let is_seen_through =
                (since == 0 || sight.from() >= since + flow_ms) && now >= sight.at + ADDED_UP_MS;
            // Its window may have been a lucky one, and twice as much may be lost by now.
            let thinned_ms = 4.0 * sight.window_ms as f32 / kept;
            let would_show = !is_slow
                && (1.0..=LONGEST_MS as f32).contains(&thinned_ms)
                && now >= since.max(sight.at) + ADDED_UP_MS + thinned_ms as u64;
            !is_seen_through && !would_show && now < (until + hold_ms + flow_ms).min(since + LONGEST_HOLD_MS)
        };
        // The long flows that were being played went with its last tracker, and their next records may be far off.
        let awaits_flows = |first: Millis| is_slow && sight.at <= first && now < first + TIMEOUT_MS;
        self.first_flow.is_some_and(awaits_flows) || self.faults.iter().flatten().any(hides)
    }

    /// What comes through each fault that still stands, if every open attack has been seen through it `from` then on.
    pub fn harmless(&self, now: Millis, from: Millis) -> [Option<f32>; 2] {
        let is_harmless = |it: &Fault| {
            now <= it.until + SAME_MS + self.flow_ms && (it.since == 0 || from >= it.since + self.flow_ms)
        };
        SAVED.map(|cause| Some(self.faults[cause as usize].filter(is_harmless)?.kept))
    }

    /// Those faults are older than any sight.
    pub fn inherit(&mut self, now: Millis, harmless: [Option<f32>; 2]) {
        for (cause, kept) in SAVED.into_iter().zip(harmless) {
            self.faults[cause as usize] =
                kept.map(|kept| Fault { since: 0, until: now, kept, late_from: None });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_that_stands_holds_no_attack_for_over_ten_minutes() {
        let (mut blindness, sight) = (Blindness::default(), Sight { at: 8000, window_ms: 9600 });
        for at in (1000..700_000).step_by(1000) {
            blindness.on_fault(at, Cause::Unread, 0.0);
            assert_eq!(blindness.may_miss(at, false, sight, 2000), at <= 600_000);
        }
    }

    /// With no state file, nothing tells that the flood was seen through that fault before the restart.
    #[test]
    #[should_panic(expected = "still held")]
    fn known_bug_a_template_that_never_comes_holds_an_attack_that_is_older_than_the_tracker() {
        let mut blindness = Blindness::default();
        (1000..=60_000).step_by(1000).for_each(|at| blindness.on_fault(at, Cause::Unread, 0.0));
        assert!(!blindness.may_miss(60_000, false, Sight::default(), 2000), "still held");
    }

    #[test]
    fn lateness_hides_a_thin_flood_afterwards_for_as_long_as_it_took() {
        let sight = Sight { at: 48_000, window_ms: 9600 };
        let hidden_for = |deliveries: &[(Millis, Millis)]| {
            let mut blindness = Blindness::default();
            deliveries.iter().for_each(|&(now, late)| blindness.on_samples(now, now - late, now - late));
            (100_000..).take_while(|&now| blindness.may_miss(now, false, sight, 15_000)).count()
        };
        let stalls: Vec<_> = (1..=10).map(|stall| (10_000 * stall, 2000)).collect();
        let delay: Vec<_> = (52..=100).map(|second| (1000 * second, 2000)).collect();
        assert_eq!(hidden_for(&stalls), 3000);
        assert_eq!(hidden_for(&[(100_000, 9000)]), 10_000);
        assert_eq!(hidden_for(&[&stalls[..4], &delay].concat()), 15_000);
    }
}
