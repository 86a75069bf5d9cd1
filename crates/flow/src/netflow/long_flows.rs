//! Makes each record of a long flow count only what has passed since its record before.
//!
//! Some exporters repeat a flow's first start in every record, some its running totals, and some give no start.
//! A firewall's teardown sums up the flow's updates. So the largest flows are remembered. The others are cut to
//! the active timeout.

use std::hash::BuildHasher;

use foldhash::HashMap;

use super::fields::{Field, Values};
use super::flow::{Counting, Flow};
use crate::timing::{MILLISECOND, Micros};

/// The longest timeout that we support, and so the span of a flow where nothing tells it.
pub const MAX_TIMEOUT_MS: u32 = 60_000;
/// A flow with no record for this long is over.
const MEMORY_MS: i64 = 3 * MAX_TIMEOUT_MS as i64;
/// No cache exports one flow more often.
const LEAST_TIMEOUT_MS: u32 = 500;
/// Most exporters need no memory, and the few flows that are kept for them only serve to find that out.
const FEW_FLOWS: usize = 64;
const MOST_FLOWS: usize = 4096;

#[derive(Default)]
pub struct LongFlows {
    flows: HashMap<u64, (Counted, Sweep)>,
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

/// The records with one key that left a cache together. They are of flows that differ in a vendor's own field, or
/// in one that is not exported, so none of them goes on from another.
#[derive(Clone, Copy)]
struct Sweep {
    came_ms: i64,
    /// Where the span of the first of them begins.
    from_ms: i64,
}

impl LongFlows {
    /// `start` is the flow's start as it was written. `timeout_ms` is the active timeout that was announced for it.
    #[inline(never)]
    pub fn since_record_before(
        &mut self,
        now: Micros,
        flow: &mut Flow,
        values: &Values,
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
        // A firewall's flow is its connection, and each of its events may have other fields.
        let class = (values[Field::FirewallEvent] == 0).then(|| {
            (values.keys, [Field::Output, Field::Sampler, Field::DestinationPort].map(|it| values[it]))
        });
        let key = self.flows.hasher().hash_one((ends, flow.input, flow.is_egress, start, class));
        let before = self.flows.get(&key).copied().filter(|(it, _)| ended_ms < it.ended_ms + MEMORY_MS);
        // Records with no start may be one flow's, however often they come.
        let sweep_ms = if start.is_some() { LEAST_TIMEOUT_MS } else { 1 };
        let sweep = before.map(|(_, it)| it).filter(|it| now_ms < it.came_ms + i64::from(sweep_ms));
        let mut counted = Counted { ended_ms, packets: flow.packets, bytes: flow.bytes };
        let span_ms = match before {
            Some((before, _)) => {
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
            None => self.cut(flow, life_ms, timeout_ms),
        };
        flow.ages_ms = Some([end_ms.saturating_add(span_ms), end_ms]);
        let is_needed = self.interval_ms.is_some() || flow.counting != Counting::Delta;
        if self.flows.len() >= if is_needed { MOST_FLOWS } else { FEW_FLOWS } {
            self.make_room(ended_ms);
        }
        let sweep = sweep.unwrap_or(Sweep { came_ms: now_ms, from_ms: ended_ms - i64::from(span_ms) });
        self.flows.insert(key, (counted, sweep));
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
        let mut flows: Vec<_> =
            self.flows.drain().filter(|(_, (it, _))| now_ms < it.ended_ms + MEMORY_MS).collect();
        flows.sort_unstable_by_key(|(_, (it, _))| std::cmp::Reverse(it.packets));
        self.flows.extend(flows.iter().take(flows.len() / 2).copied());
    }
}
