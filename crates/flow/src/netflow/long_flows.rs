//! Makes each record of a long flow count only what has passed since its record before.
//!
//! Some exporters repeat a flow's first start in every record, some its running totals, and some give no start.
//! A firewall's teardown sums up the flow's updates. So the largest flows are remembered. The others are cut to
//! the active timeout.
//!
//! No record says which of its fields are the cache's keys. Two that differ in a detail, such as the TTL, are of
//! two flows if they leave the cache together, and may be of one if they are a timeout apart.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::fields::{Field, Values};
use super::flow::{Counting, Flow};
use super::template::Digests;
use crate::timing::{MILLISECOND, Micros};

/// The longest timeout that we support, and so the span of a flow where nothing tells it.
pub const MAX_TIMEOUT_MS: u32 = 60_000;
/// A flow with no record for this long is over.
const MEMORY_MS: i64 = 3 * MAX_TIMEOUT_MS as i64;
/// No cache exports one flow more often.
pub const LEAST_TIMEOUT_MS: u32 = 500;
/// Most exporters need no memory, and the few flows that are kept for them only serve to find that out.
const FEW_FLOWS: usize = 64;
const MOST_FLOWS: usize = 4096;
/// Of flows that differ only in their details.
const MOST_ALIKE: usize = 8;
/// Flows that began together leave a cache within this time, since it is swept about once a second.
const SWEEP_MS: u32 = 1500;

#[derive(Default)]
pub struct LongFlows {
    flows: HashMap<u64, SmallVec<[Followed; 1]>>,
    /// The time between two records of one flow, if any flow has had two.
    interval_ms: Option<u32>,
    /// The recent share of totals that did not grow with their flow. Some exporters' begin again in each record.
    restarts: f32,
}

/// A flow, up to its latest record.
#[derive(Clone, Copy)]
struct Counted {
    ended_ms: i64,
    packets: u64,
    bytes: u64,
}

#[derive(Clone, Copy)]
struct Followed {
    counted: Counted,
    /// A digest of its latest record's.
    details: u64,
    sweep: Sweep,
    /// Whether a record beside one of its own has been taken for its last. If it goes on, that was another flow's.
    has_ended: bool,
}

/// The records with one key that left a cache together.
#[derive(Clone, Copy)]
struct Sweep {
    came_ms: i64,
    /// Where the span of the first of them begins, and its length.
    from_ms: i64,
    span_ms: u32,
    /// For so long, a record with other details is of another flow.
    lasts_ms: u32,
}

impl Followed {
    fn is_beside(&self, now_ms: i64, details: u64) -> bool {
        details != self.details && now_ms < self.sweep.came_ms + i64::from(self.sweep.lasts_ms)
    }
}

impl LongFlows {
    pub fn interval_ms(&self) -> Option<u32> {
        self.interval_ms
    }

    /// `start` is the flow's start as it was written. `timeout_ms` is the active timeout that was announced for it.
    #[inline(never)]
    pub fn since_record_before(
        &mut self,
        now: Micros,
        flow: &mut Flow,
        values: &Values,
        digests: impl Fn() -> Digests,
        start: Option<u64>,
        timeout_ms: Option<u32>,
    ) {
        let [start_ms, end_ms] = flow.ages_ms.unwrap_or_default();
        let life_ms = start.map(|_| start_ms - end_ms);
        if flow.counting == Counting::Delta && life_ms.is_some_and(|life| life < LEAST_TIMEOUT_MS) {
            return;
        }
        let now_ms = (now / MILLISECOND) as i64;
        let ended_ms = now_ms - i64::from(end_ms);
        let it = &flow.sample;
        let ends = (it.source, it.destination, it.source_port, it.destination_port, it.protocol);
        let digests = digests();
        let keys = digests.keys ^ values[Field::InputVrf] ^ values[Field::OutputVrf] << 32;
        // A firewall's flow is its connection, and each of its events may have other fields.
        let class = (values[Field::FirewallEvent] == 0).then(|| {
            let keys = if start.is_some() { 0 } else { keys };
            // Flows inside a stranger's tunnel have only its header as their sample.
            let inner = values[Field::Destination4]
                ^ values[Field::InnerDestination4] << 16
                ^ values[Field::InnerSourcePort] << 48
                ^ values.inner_ipv6[1] as u64;
            (keys, inner, values[Field::Sampler], values[Field::DestinationPort])
        });
        let hasher = self.flows.hasher();
        let key = hasher.hash_one((ends, it.input_interface, flow.is_egress, start, class));
        let details =
            class.map_or(0, |_| hasher.hash_one((keys, digests.details, it.output_interface, it.source_as)));
        let mut alike = self.flows.remove(&key).unwrap_or_default();
        alike.retain(|it| ended_ms < it.counted.ended_ms + MEMORY_MS);
        // Records with no start may be one flow's, however often they come.
        let sweep_ms = i64::from(if start.is_some() { LEAST_TIMEOUT_MS } else { 1 });
        let is_repeat = |it: &Followed| it.details == details && now_ms < it.sweep.came_ms + sweep_ms;
        // Only its span rests on the record before, and flows with no start leave at any time.
        let is_loose = start.is_none() && flow.counting == Counting::Delta;
        let mut counted = Counted { ended_ms, packets: flow.packets, bytes: flow.bytes };
        let beside = alike.iter().rfind(|it| it.is_beside(now_ms, details)).map(|it| it.sweep);
        let place = alike.iter().position(is_repeat).or_else(|| match flow.counting {
            Counting::Total => total_before(&alike, now_ms, details, counted, start.is_some()),
            _ => alike.iter().position(|it| it.details == details).or_else(|| {
                let is_free = |it: &Followed| !it.is_beside(now_ms, details);
                alike.iter().rposition(is_free).filter(|_| !is_loose || beside.is_none())
            }),
        });
        // A flow's last record can follow the one before at once.
        let is_last = place.is_none() && flow.counting == Counting::Total;
        let is_ending = |it: &Followed| !it.has_ended && closeness(it.counted, counted) >= Some(0.5);
        let place = place.or_else(|| {
            alike.iter().rposition(|it| is_last && it.is_beside(now_ms, details) && is_ending(it))
        });
        let before = place.map(|place| alike[place]);
        let is_soon = |it: &Followed| is_last && now_ms < it.sweep.came_ms + i64::from(LEAST_TIMEOUT_MS);
        let mut sweep = before.filter(|it| is_repeat(it) || is_soon(it)).map(|it| it.sweep);
        let span_ms = match (before, beside) {
            (Some(Followed { counted: before, .. }), _) => {
                let interval_ms = (ended_ms - sweep.map_or(before.ended_ms, |it| it.from_ms)).max(0) as u32;
                counted = self.subtract(flow, before, counted, start.is_some());
                if interval_ms >= LEAST_TIMEOUT_MS && sweep.is_none() {
                    // A flow's last record comes early.
                    let usual = self.interval_ms.map_or(0, |usual| usual - usual / 64);
                    self.interval_ms = Some(interval_ms.max(usual).min(MAX_TIMEOUT_MS));
                }
                match life_ms {
                    Some(life) => life.min(interval_ms),
                    None => interval_ms.min(timeout_ms.unwrap_or(MAX_TIMEOUT_MS)),
                }
            }
            (None, Some(beside)) if is_loose => sweep.insert(beside).span_ms,
            (None, _) => self.cut(flow, life_ms, timeout_ms),
        };
        flow.ages_ms = Some([end_ms.saturating_add(span_ms), end_ms]);
        let is_needed = self.interval_ms.is_some() || flow.counting != Counting::Delta;
        if self.flows.len() >= if is_needed { MOST_FLOWS } else { FEW_FLOWS } {
            self.make_room(ended_ms);
        }
        let is_measured = before.is_some() || timeout_ms.or(self.interval_ms).is_some();
        let lasts_ms = if is_loose && is_measured { span_ms / 2 } else { SWEEP_MS.min(span_ms / 2) };
        let sweep = sweep.unwrap_or(Sweep {
            came_ms: now_ms,
            from_ms: ended_ms - i64::from(span_ms),
            span_ms,
            lasts_ms,
        });
        // Details that come again then show which record was a loose flow's own.
        let spent = place.filter(|&place| !is_loose || alike[place].details == details);
        if let Some(spent) = spent.or((alike.len() == MOST_ALIKE).then_some(0)) {
            alike.remove(spent);
        }
        alike.push(Followed {
            counted,
            details,
            sweep,
            has_ended: before.is_some_and(|it| is_last || it.has_ended),
        });
        self.flows.insert(key, alike);
    }

    /// Takes out of the record what has been counted, and gives the flow's counts with it.
    fn subtract(&mut self, flow: &mut Flow, before: Counted, own: Counted, has_start: bool) -> Counted {
        let is_later = own.ended_ms >= before.ended_ms + i64::from(LEAST_TIMEOUT_MS);
        let has_grown = own.packets > before.packets;
        if flow.counting == Counting::Total && is_later && has_start {
            self.restarts += (f32::from(!has_grown) - self.restarts) / 16.0;
        }
        let is_running = match flow.counting {
            Counting::Delta | Counting::Update => false,
            Counting::Teardown => own.bytes >= before.bytes,
            // One that is no later has been repeated, or overtaken.
            Counting::Total => !is_later || (own.packets >= before.packets && self.has_running_totals()),
        };
        if is_running {
            flow.set_counts(
                own.packets.saturating_sub(before.packets),
                own.bytes.saturating_sub(before.bytes),
            );
        }
        let ended_ms = own.ended_ms.max(before.ended_ms);
        if flow.counting == Counting::Total && !is_running {
            return Counted { ended_ms, ..own };
        }
        let (packets, bytes) =
            (before.packets.saturating_add(flow.packets), before.bytes.saturating_add(flow.bytes));
        Counted { ended_ms, packets, bytes }
    }

    /// For a flow that is not remembered. Gives the record's span.
    fn cut(&self, flow: &mut Flow, life_ms: Option<u32>, timeout_ms: Option<u32>) -> u32 {
        let longest = timeout_ms.or(self.interval_ms).unwrap_or(MAX_TIMEOUT_MS);
        match (life_ms, flow.counting) {
            (None, _) => longest,
            (Some(life), Counting::Total) if life > longest && self.has_running_totals() => {
                flow.recent = longest as f32 / life as f32;
                longest
            }
            // Too short a span would make a spike, so it takes both the exporter's word and a flow that repeated its start.
            (Some(life), _) => {
                timeout_ms.filter(|_| self.interval_ms.is_some()).map_or(life, |it| life.min(it))
            }
        }
    }

    fn has_running_totals(&self) -> bool {
        self.restarts < 1.0 / 8.0
    }

    /// Keeps the larger half, at most.
    #[cold]
    fn make_room(&mut self, now_ms: i64) {
        let is_recent = |it: &Followed| now_ms < it.counted.ended_ms + MEMORY_MS;
        let mut flows: Vec<_> = self.flows.drain().filter(|(_, alike)| alike.iter().any(is_recent)).collect();
        flows.sort_unstable_by_key(|(_, alike)| Reverse(alike.iter().map(|it| it.counted.packets).max()));
        flows.truncate(flows.len() / 2);
        self.flows.extend(flows);
    }
}

/// The flow whose totals come closest to these from below. If two of a size are mixed up, their sum is still right.
/// Totals with a start may have begun again, and so may follow larger ones.
fn total_before(
    alike: &[Followed],
    now_ms: i64,
    details: u64,
    own: Counted,
    has_start: bool,
) -> Option<usize> {
    let fit = |(place, it): (usize, &Followed)| {
        let (closeness, is_same) = (closeness(it.counted, own).map(f64::to_bits), it.details == details);
        (!it.is_beside(now_ms, details) && (closeness.is_some() || is_same || has_start))
            .then_some((closeness, is_same, place))
    };
    alike.iter().enumerate().filter_map(fit).max().map(|(.., place)| place)
}

/// The part of `own` that is `before`, unless that is larger.
fn closeness(before: Counted, own: Counted) -> Option<f64> {
    let share = |part: u64, whole: u64| if part == whole { 1.0 } else { part as f64 / whole as f64 };
    let (packets, bytes) = (share(before.packets, own.packets), share(before.bytes, own.bytes));
    (packets.max(bytes) <= 1.0).then_some(packets.min(bytes))
}
