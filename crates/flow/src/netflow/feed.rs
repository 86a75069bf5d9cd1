//! Follows one router's NetFlow or IPFIX.
//!
//! Packet sections, and records from a router with no cache, are samples like sFlow's. A cached flow is
//! spread over its own start and end, so that a long one exported in a lump is no spike.

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::sample::Sample;
use smallvec::SmallVec;

use super::decoder::{Decoder, MAX_DOMAINS};
use super::flow::Flow;
use super::message::{Domain, Message};
use super::stream::Stream;
use crate::batch::Batch;
use crate::entrances::Entrances;
use crate::headers::TunnelEnds;
use crate::health::{Counters, Description, Format, Refused};

use crate::scratch::Scratch;
use crate::timing::{MAX_GAP, MILLISECOND, Micros, Pace, SECOND, seconds};

/// The longest timeout that we support, and so the span of a flow that gives no times.
const MAX_TIMEOUT: Micros = 60 * SECOND;
/// A flow of many sampled packets is given as up to this many samples, since their number is evidence.
const MAX_COPIES: u64 = 16;
/// Flows share a delivery if their times differ by less than this, or than a sixteenth of their length.
const SAME_TIME: Micros = 20 * MILLISECOND;

#[derive(Default)]
pub struct Feed {
    pub decoder: Decoder,
    streams: SmallVec<[Stream; 1]>,
    entrances: Entrances,
    cache: Option<Cache>,
}

/// What the cached records of the present window of `MAX_TIMEOUT`, and of the one before, came to.
struct Cache {
    format: Format,
    heard: Micros,
    windows: [Window; 2],
}

#[derive(Clone, Copy, Default)]
struct Window {
    from: Micros,
    sampled: f32,
    packets: f32,
    oldest_ms: u32,
}

impl Feed {
    pub fn paces(&self) -> impl Iterator<Item = (Format, &Pace)> + Clone {
        self.streams.iter().map(|stream| (stream.domain.format, &stream.pace))
    }

    /// An error may come with the good records of the same datagram.
    pub fn on_datagram(
        &mut self,
        now: Micros,
        bytes: &[u8],
        tunnels: &TunnelEnds,
        scratch: &mut Scratch,
        counters: &mut Counters,
        batch: &mut Batch,
    ) -> Result<(), Refused> {
        let message = Message::open(bytes)?;
        let stream = stream_of(&mut self.streams, now, message.domain)?;
        if stream.is_copy(&message) {
            return Err(Refused::Duplicate);
        }
        let (mut cached, mut at_once, mut rate) = (Window::default(), 0, 0);
        let timeout_ms = self.decoder.active_timeout_s.map(|timeout| 1000 * u32::from(timeout));
        let records = self.decoder.decode(
            now,
            &message,
            tunnels,
            #[inline(always)]
            |flow| {
                batch.read += 1;
                batch.unreadable += u32::from(!flow.is_readable);
                let is_cached = stream.is_cached(now, &flow);
                at_once += usize::from(!is_cached);
                // Caches often count every packet. Whatever supports clear needs its rate said.
                let Some(weight) = flow.rate.or((is_cached && flow.seems_unsampled).then_some(1)) else {
                    return batch.unrated += 1;
                };
                let memory = if is_cached { 2 * MAX_TIMEOUT } else { MAX_GAP };
                if !self.entrances.counts(now, flow.is_egress.into(), flow.input, flow.is_egress, memory) {
                    counters.seen_twice += 1;
                } else if is_cached {
                    let flow = since_record_before(flow, timeout_ms);
                    cached.add(&flow, weight);
                    spread(now, &flow, weight, scratch);
                } else {
                    rate = weight;
                    scratch.samples.push(Sample { weight, ..flow.sample });
                }
            },
        );
        let has_skipped = stream.has_skipped(&message);
        let lost = stream.lost_before(now, &message, records.ok());
        stream.heard = now;
        if at_once > 0 {
            let samples = at_once as f32 + lost as f32;
            if lost > 0 {
                counters.lost += u64::from(lost);
                let factor = samples / at_once as f32;
                scratch
                    .samples
                    .iter_mut()
                    .for_each(|it| it.weight = (it.weight as f32 * factor + 0.5) as u32);
            }
            batch.span = stream.pace.place(now, now, at_once, samples, rate as f32, has_skipped && lost == 0);
        }
        if at_once < batch.read as usize {
            self.note_cached(now, message.domain.format, cached);
        }
        records.map(drop)
    }

    fn note_cached(&mut self, now: Micros, format: Format, more: Window) {
        let empty = Window { from: now, ..Window::default() };
        self.cache.take_if(|cache| now > cache.heard + 2 * MAX_TIMEOUT);
        let cache = self.cache.get_or_insert(Cache { format, heard: now, windows: [empty; 2] });
        if now > cache.windows[0].from + MAX_TIMEOUT {
            cache.windows = [empty, cache.windows[0]];
        }
        (cache.format, cache.heard, cache.windows[0]) = (format, now, cache.windows[0].and(more));
    }

    /// What its cache shows, if it has one that is still exporting.
    pub fn describe_cache(&self, now: Micros) -> Option<Description> {
        let has_cache = self.streams.iter().any(|stream| stream.has_cache(now));
        let cache = self.cache.as_ref().filter(|cache| has_cache && now <= cache.heard + cache.patience())?;
        let all = cache.windows[1].and(cache.windows[0]);
        Some(Description {
            format: cache.format,
            is_cached: true,
            sampling_rate: (all.packets / all.sampled).round() as u32,
            samples_per_second: (all.sampled / seconds(now - all.from).max(1.0)).into(),
            delay: Duration::from_millis(all.oldest_ms.into()),
        })
    }
}

impl Cache {
    /// A cache that holds any traffic exports within its timeouts.
    fn patience(&self) -> Micros {
        let oldest = self.windows[0].oldest_ms.max(self.windows[1].oldest_ms);
        (Micros::from(oldest) * MILLISECOND).min(MAX_TIMEOUT) + 5 * SECOND
    }
}

impl Window {
    #[inline(always)]
    fn add(&mut self, flow: &Flow, rate: u32) {
        let sampled = flow.packets.min(u32::MAX.into()) as u32 as f32;
        let oldest_ms = flow.ages_ms.map_or((MAX_TIMEOUT / MILLISECOND) as u32, |[start, _]| start);
        *self = self.and(Self { from: 0, sampled, packets: sampled * rate as f32, oldest_ms });
    }

    #[inline(always)]
    fn and(self, later: Self) -> Self {
        let oldest_ms = self.oldest_ms.max(later.oldest_ms);
        Self {
            from: self.from,
            sampled: self.sampled + later.sampled,
            packets: self.packets + later.packets,
            oldest_ms,
        }
    }
}

#[inline]
fn stream_of(
    streams: &mut SmallVec<[Stream; 1]>,
    now: Micros,
    domain: Domain,
) -> Result<&mut Stream, Refused> {
    if let Some(index) = streams.iter().position(|stream| stream.domain == domain) {
        return Ok(&mut streams[index]);
    }
    if streams.len() == MAX_DOMAINS {
        streams.retain(|stream| now <= stream.heard + MAX_TIMEOUT);
    }
    if streams.len() == MAX_DOMAINS {
        return Err(Refused::TooManyStreams);
    }
    let index = streams.len();
    streams.push(Stream::new(now, domain));
    Ok(&mut streams[index])
}

/// Some routers repeat a long flow's first start in each of its records, and some its running totals too.
#[inline(always)]
fn since_record_before(mut flow: Flow, timeout_ms: Option<u32>) -> Flow {
    let longest =
        timeout_ms.unwrap_or(if flow.is_total { (MAX_TIMEOUT / MILLISECOND) as u32 } else { u32::MAX });
    if let Some([start, end]) = flow.ages_ms.filter(|[start, end]| start - end > longest) {
        flow.ages_ms = Some([end + longest, end]);
        if flow.is_total {
            flow.packets = flow.packets.saturating_mul(longest.into()) / u64::from(start - end);
        }
    }
    flow
}

/// Adds a cached flow to the slow deliveries.
#[inline(always)]
fn spread(now: Micros, flow: &Flow, rate: u32, scratch: &mut Scratch) {
    let untimed = [if flow.packets > 1 { MAX_TIMEOUT } else { SECOND }, 0];
    let [start, end] = flow.ages_ms.map_or(untimed, |ages| ages.map(|age| Micros::from(age) * MILLISECOND));
    let mut packets = flow.packets.saturating_mul(rate.into());
    // Our clock cannot say what came before its own start, so that part of the flow is left out.
    if start > now {
        packets = (packets as f64 * now.saturating_sub(end) as f64 / (start - end).max(1) as f64) as u64;
    }
    let copies = flow.packets.min(packets).min(MAX_COPIES);
    if copies == 0 {
        return;
    }
    let weight = if copies == flow.packets && start <= now {
        rate.into()
    } else {
        packets.saturating_add(copies / 2) / copies
    };
    let sample = Sample { weight: weight.min(u32::MAX.into()) as u32, ..flow.sample };
    scratch.flows.extend(std::iter::repeat_n(sample, copies as usize));
    let span = now.saturating_sub(start)..now - end;
    let is_like = |other: &Range<Micros>| {
        other.start.abs_diff(span.start).max(other.end.abs_diff(span.end)) < SAME_TIME.max((start - end) / 16)
    };
    match scratch.flow_spans.last_mut() {
        Some((last, until)) if is_like(last) => *until = scratch.flows.len(),
        _ => scratch.flow_spans.push((span, scratch.flows.len())),
    }
}
