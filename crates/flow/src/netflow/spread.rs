//! Turns a cached flow back into samples, in the time in which it passed.

use std::ops::Range;

use floodwatch_model::sample::Sample;

use super::flow::Flow;
use crate::scratch::Scratch;
use crate::timing::{MILLISECOND, Micros, SECOND};

/// A flow of many sampled packets is given as this many samples, since their number is evidence.
const COPIES: u64 = 16;
/// A longer flow gets one for each second, up to this many, so that any window has some.
const MOST_COPIES: u64 = 64;
/// Flows share a delivery if their times differ by less than this.
const SAME_TIME: Micros = 20 * MILLISECOND;

/// Adds a flow that was exported at `sent` to the slow deliveries.
#[inline(always)]
pub fn spread(sent: Micros, flow: &Flow, rate: u32, scratch: &mut Scratch) {
    let [start, end] =
        flow.ages_ms.map_or([SECOND, 0], |ages| ages.map(|age| Micros::from(age) * MILLISECOND));
    let mut packets = flow.packets.saturating_mul(rate.into());
    if flow.recent < 1.0 {
        packets = (packets as f64 * f64::from(flow.recent)) as u64;
    }
    // Our clock cannot say what came before its own start, so that part of the flow is left out.
    if start > sent {
        packets = (packets as f64 * sent.saturating_sub(end) as f64 / (start - end).max(1) as f64) as u64;
    }
    let most_copies = ((start - end) / SECOND).clamp(COPIES, MOST_COPIES);
    let copies = flow.packets.min(packets).min(most_copies);
    if copies == 0 {
        return;
    }
    let is_one_each = copies == flow.packets && start <= sent && flow.recent == 1.0;
    let weight = if is_one_each { rate.into() } else { packets.saturating_add(copies / 2) / copies };
    let sample = Sample { weight: weight.min(u32::MAX.into()) as u32, ..flow.sample };
    let (from, until) = (sent.saturating_sub(start), sent - end);
    if is_one_each && copies > 1 && flow.has_packet_times {
        // Spread like the rest, the first and the last would make every flood bulge in its middle.
        add(scratch, sample, 1, from..from);
        add(scratch, sample, copies - 2, from..until);
        add(scratch, sample, 1, until..until);
    } else {
        add(scratch, sample, copies, from..until);
    }
}

#[inline(always)]
fn add(scratch: &mut Scratch, sample: Sample, copies: u64, span: Range<Micros>) {
    scratch.flows.extend(std::iter::repeat_n(sample, copies as usize));
    let is_like = |other: &Range<Micros>| {
        other.start.abs_diff(span.start).max(other.end.abs_diff(span.end)) < SAME_TIME
    };
    match scratch.flow_spans.last_mut() {
        _ if copies == 0 => {}
        Some((last, until)) if is_like(last) => *until = scratch.flows.len(),
        _ => scratch.flow_spans.push((span, scratch.flows.len())),
    }
}
