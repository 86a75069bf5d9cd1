//! The records that a stream is written as.
//!
//! Each stands by itself, so that any run of them makes a page. It begins with its length, a byte with its kind and
//! flags, and the low 16 bits of its time. All other times in it are ages behind that one. Numbers of no fixed width are
//! postcard's.
//!
//! | kind | after those four bytes |
//! |---|---|
//! | delivery | Its router, age, sampling weight, packets and span, and then its samples |
//! | mark | Its sender's [`ListStamp`], a [`Stretch`], and then each run of router numbers that has it |
//! | grown | Its router |
//! | unweighed | The age of the first page in the ring, if no owner has weighed that |
//!
//! A sample has a byte with its class and flags, its lead, its length, source digest and ports, and its destination. That
//! is 14 bytes in IPv4. Weights and limits follow only where they are not the usual ones.

use std::ops::{Range, RangeInclusive};

use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::shape::Class;
use floodwatch_model::widenings::ListStamp;
use floodwatch_model::wire::DropReason::{self, Malformed};
use floodwatch_stream::intake::{Entry, Portable};
use floodwatch_stream::time::Ms;
use floodwatch_stream::{Summary, Survivor};
use serde::{Deserialize, Serialize};

pub const MAX_LEN: usize = u8::MAX as usize;
const HEAD_LEN: usize = 4;
const MAX_SAMPLE_LEN: usize = 46;
const MAX_RUN_LEN: usize = 10;

const KIND: u8 = 3;
const DELIVERY: u8 = 0;
const MARK: u8 = 1;
const GROWN: u8 = 2;
const UNWEIGHED: u8 = 3;
const SLOW: u8 = 4;
const THINNED: u8 = 8;
const HAS_TCP: u8 = 16;
const LACKS_FLAGS: u8 = 32;
const LINK_COLD: u8 = 64;
/// Only the marks in rings of format 1 lack it.
const HAS_LIST: u8 = 4;
const FETCHES_LIST: u8 = 8;

/// A sample's first byte has its class here, and its second, if it is unusual, how often its weight was doubled.
const NUMBER: u8 = 31;
const IPV6: u8 = 32;
const IN_BLOCK: u8 = 64;
const UNUSUAL: u8 = 128;
const OWN_WEIGHT: u8 = 32;
const OWN_LIMITS: u8 = 64;

/// No router's sample has a larger weight.
const MOST_WEIGHT: f32 = u32::MAX as f32;
/// Nor does a datagram hold more samples, or a longer span that is not spread.
const MOST_DELIVERED: f32 = 65_536.0;
const LONGEST_SPAN_MS: u16 = 2000;

/// Some time for which no more samples are expected. Routers with equal stretches share a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub span: Range<Ms>,
    pub quality: Quality,
}

/// As in a `Coverage`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quality {
    /// Out of 255.
    pub share: u8,
    pub longest_hole_ms: u32,
    pub inactive_timeout_ms: u32,
    pub has_unread: bool,
}

struct Writer {
    bytes: [u8; MAX_LEN],
    len: usize,
}

impl Writer {
    #[inline]
    fn new(flags: u8, at: Ms) -> Self {
        let mut writer = Self { bytes: [0; MAX_LEN], len: 1 };
        let [low, high] = (at as u16).to_le_bytes();
        writer.put([flags, low, high]);
        writer
    }

    #[inline]
    fn put<const N: usize>(&mut self, bytes: [u8; N]) {
        self.bytes[self.len..][..N].copy_from_slice(&bytes);
        self.len += N;
    }

    #[inline]
    fn number(&mut self, value: impl Serialize) {
        self.len += postcard::to_slice(&value, &mut self.bytes[self.len..]).expect("room was left").len();
    }

    #[inline]
    fn finish(&mut self) -> &[u8] {
        self.bytes[0] = self.len as u8;
        &self.bytes[..self.len]
    }
}

#[derive(Clone, Copy, Debug)]
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*bytes)
    }

    #[inline]
    fn number<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.0).ok()?;
        self.0 = rest;
        Some(value)
    }
}

fn flag(is_set: bool, bit: u8) -> u8 {
    u8::from(is_set) * bit
}

/// It takes several records if it has many samples. Only the first counts its packets.
#[inline]
pub fn write_delivery(
    at: Ms,
    router: VantageId,
    mut summary: Summary,
    is_link_cold: bool,
    mut samples: &[Survivor],
    mut emit: impl FnMut(&[u8]),
) {
    let flags = flag(summary.is_slow, SLOW)
        | flag(is_link_cold, LINK_COLD)
        | flag(summary.is_thinned, THINNED)
        | flag(summary.lacks_flags.is_some(), HAS_TCP)
        | flag(summary.lacks_flags == Some(true), LACKS_FLAGS);
    let span_ms = samples.first().map_or(0, |it| it.entry.span_ms);
    let weight = samples.first().map_or(summary.weight, |it| it.entry.weight) as u32;
    loop {
        let mut writer = Writer::new(DELIVERY | flags, at);
        writer.number((router.0, (at - summary.at) as i32, weight, summary.packets as u64, span_ms));
        // As a rule the router's weight is that of its first sample.
        writer.number(summary.weight as i64 - i64::from(weight));
        while writer.len + MAX_SAMPLE_LEN <= MAX_LEN
            && let Some(sample) = samples.split_off_first()
        {
            write_sample(&mut writer, sample.portable(), summary.at, weight);
        }
        emit(writer.finish());
        if samples.is_empty() {
            return;
        }
        summary.packets = 0.0;
    }
}

#[inline]
fn write_sample(writer: &mut Writer, sample: Portable, until: Ms, usual_weight: u32) {
    let Portable { entry, limits, is_in_block, doublings } = sample;
    let (is_v6, weight) = (entry.destination >> 32 != 0xffff, entry.weight as u32);
    let unusual =
        doublings.min(NUMBER) | flag(weight != usual_weight, OWN_WEIGHT) | flag(limits.is_some(), OWN_LIMITS);
    writer.put([entry.class as u8
        | flag(is_v6, IPV6)
        | flag(is_in_block, IN_BLOCK)
        | flag(unusual != 0, UNUSUAL)]);
    writer.number((until - entry.passed_at()) as u32);
    for field in [entry.length, entry.source, entry.source_port, entry.destination_port] {
        writer.put(field.to_le_bytes());
    }
    match is_v6 {
        true => writer.put(entry.destination.to_be_bytes()),
        false => writer.put((entry.destination as u32).to_be_bytes()),
    }
    if unusual != 0 {
        writer.put([unusual]);
        (weight != usual_weight).then(|| writer.number(weight));
        limits.into_iter().for_each(|limits| writer.number(limits));
    }
}

/// `routers` must be sorted. It takes several records if their numbers are scattered, and one if there are none.
pub fn write_mark(
    at: Ms,
    list: ListStamp,
    stretch: &Stretch,
    routers: impl Iterator<Item = VantageId>,
    mut emit: impl FnMut(&[u8]),
) {
    let mut routers = routers.map(|it| it.0).peekable();
    let flags = HAS_LIST | if list.is_fetching_next { FETCHES_LIST } else { 0 };
    loop {
        let (mut writer, mut last) = (Writer::new(MARK | flags, at), 0);
        let length_ms = (stretch.span.end - stretch.span.start).min(u32::MAX.into()) as u32;
        writer.number((
            (list.version, list.digest),
            (at - stretch.span.end) as i32,
            length_ms,
            stretch.quality,
        ));
        while writer.len + MAX_RUN_LEN <= MAX_LEN
            && let Some(first) = routers.next()
        {
            let gap = first - std::mem::replace(&mut last, first);
            while let Some(next) = routers.next_if(|&next| next - 1 == last) {
                last = next;
            }
            writer.number((gap, last - first));
        }
        emit(writer.finish());
        if routers.peek().is_none() {
            return;
        }
    }
}

pub fn write_grown(at: Ms, router: VantageId, emit: impl FnOnce(&[u8])) {
    let mut writer = Writer::new(GROWN, at);
    writer.number(router.0);
    emit(writer.finish());
}

pub fn write_unweighed(at: Ms, age_ms: u32, emit: impl FnOnce(&[u8])) {
    let mut writer = Writer::new(UNWEIGHED, at);
    writer.number(age_ms);
    emit(writer.finish());
}

/// Cuts the next record off a page.
#[inline]
pub fn split_off<'a>(records: &mut &'a [u8]) -> Option<&'a [u8]> {
    records.split_off(..usize::from(*records.first()?).max(HEAD_LEN))
}

/// How long before `sent_at` the record was written. Both are by the sender's clock.
#[inline]
pub fn age_ms(record: &[u8], sent_at: Ms) -> Ms {
    (sent_at as u16).wrapping_sub(u16::from_le_bytes([record[2], record[3]])).into()
}

/// The router of a delivery. None for any other record.
#[inline]
pub fn deliverer(record: &[u8]) -> Option<VantageId> {
    (record[1] & KIND == DELIVERY).then(|| Reader(&record[HEAD_LEN..]).number().map(VantageId))?
}

/// Whether it is a delivery of a router whose link has no normal yet.
#[inline]
pub fn is_link_cold(record: &[u8]) -> bool {
    record[1] & LINK_COLD != 0
}

/// All its times are by the clock that it was read with.
#[derive(Debug)]
pub enum Record<'a> {
    Delivery { router: VantageId, summary: Summary, samples: Samples<'a> },
    Mark { list: Option<ListStamp>, stretch: Stretch, routers: Runs<'a> },
    Grown(VantageId),
    Unweighed { since: Ms },
}

impl<'a> Record<'a> {
    /// For what [`split_off`] has given, and was written `at` that time. Nothing in it is dated later.
    #[inline]
    pub fn read(record: &'a [u8], at: Ms) -> Result<Self, DropReason> {
        Self::read_body(record[1], Reader(&record[HEAD_LEN..]), at).ok_or(Malformed)
    }

    #[inline]
    fn read_body(flags: u8, mut body: Reader<'a>, at: Ms) -> Option<Self> {
        match flags & KIND {
            DELIVERY => {
                let (router, age_ms, weight, packets, span_ms): (u32, i32, u32, u64, u16) = body.number()?;
                let router_weight =
                    body.number::<i64>()?.saturating_add(weight.into()).clamp(1, u32::MAX.into());
                let summary = Summary {
                    at: at - Ms::from(age_ms.max(0)),
                    weight: router_weight as f32,
                    packets: (packets as f32).min(router_weight as f32 * MOST_DELIVERED),
                    is_slow: flags & SLOW != 0,
                    lacks_flags: (flags & HAS_TCP != 0).then_some(flags & LACKS_FLAGS != 0),
                    is_thinned: flags & THINNED != 0,
                };
                let samples = Samples { body, until: summary.at, span_ms, weight };
                (span_ms <= LONGEST_SPAN_MS).then_some(Self::Delivery {
                    router: VantageId(router),
                    summary,
                    samples,
                })
            }
            MARK => {
                let list = if flags & HAS_LIST != 0 { Some(body.number()?) } else { None };
                let is_fetching_next = flags & FETCHES_LIST != 0;
                let list = list.map(|(version, digest)| ListStamp { version, digest, is_fetching_next });
                let (age_ms, length_ms, quality): (i32, u32, _) = body.number()?;
                let until = at - Ms::from(age_ms.max(0));
                let stretch = Stretch { span: until - Ms::from(length_ms)..until, quality };
                Some(Self::Mark { list, stretch, routers: Runs { body, last: 0 } })
            }
            GROWN => Some(Self::Grown(VantageId(body.number()?))),
            _ => Some(Self::Unweighed { since: at - Ms::from(body.number::<u32>()?) }),
        }
    }
}

/// A delivery's samples. They end at the first that is malformed.
#[derive(Debug)]
pub struct Samples<'a> {
    body: Reader<'a>,
    until: Ms,
    pub span_ms: u16,
    weight: u32,
}

impl Iterator for Samples<'_> {
    type Item = Portable;

    #[inline]
    fn next(&mut self) -> Option<Portable> {
        let Self { body, until, span_ms, weight } = self;
        let ([flags], lead_ms) = (body.take()?, body.number::<u32>()?);
        let fields = body.take::<8>()?;
        let [length, source, source_port, destination_port] =
            [0, 2, 4, 6].map(|at| u16::from_le_bytes([fields[at], fields[at + 1]]));
        let destination = match flags & IPV6 {
            0 => Sample::ipv4(u32::from_be_bytes(body.take()?)),
            _ => Some(Sample::ipv6_destination(u128::from_be_bytes(body.take()?))).filter(|&it| it != 0)?,
        };
        let [unusual] = if flags & UNUSUAL != 0 { body.take()? } else { [0] };
        let weight = if unusual & OWN_WEIGHT != 0 { body.number()? } else { *weight }.max(1) as f32;
        let limits = if unusual & OWN_LIMITS != 0 { Some(body.number()?) } else { None };
        let (at, lead_ms) = if *span_ms == 0 {
            (*until - Ms::from(lead_ms), 0)
        } else {
            (*until, lead_ms.min((*span_ms).into()) as u16)
        };
        let entry = Entry {
            destination,
            at,
            span_ms: *span_ms,
            lead_ms,
            router: 0,
            weight,
            class: *Class::ALL.get(usize::from(flags & NUMBER))?,
            length,
            source,
            source_port,
            destination_port,
        };
        let doublings = (unusual & NUMBER).min(((MOST_WEIGHT / weight) as u32).ilog2() as u8);
        Some(Portable { entry, limits, is_in_block: flags & IN_BLOCK != 0, doublings })
    }
}

/// The routers of a mark, as rising runs of their numbers.
#[derive(Debug)]
pub struct Runs<'a> {
    body: Reader<'a>,
    last: u32,
}

impl Iterator for Runs<'_> {
    type Item = RangeInclusive<VantageId>;

    fn next(&mut self) -> Option<Self::Item> {
        let (gap, more): (u32, u32) = self.body.number()?;
        let first = self.last.checked_add(gap)?;
        self.last = first.checked_add(more)?;
        Some(VantageId(first)..=VantageId(self.last))
    }
}
