//! The tape of a sender of 0.7.0: the samples of the keys that rose while no judge answered.
//!
//! Its file is a magic number, and then one of the [frames] for each page. A *sweep* is the pages of one moment, about
//! twice a second. It has an excerpt for each key and router, and then each router's watermark.
//!
//! A packet was taped for its host and for each block around it, if those had risen, and each excerpt was thinned by
//! itself. So only the narrowest key's samples are given, or the packets would count several times.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Coverage;
use floodwatch_model::shape::Class;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_runs::{MachineBoot, frames};
use floodwatch_stream::intake::{Entry, Portable};
use floodwatch_stream::prefix::Prefix;
use floodwatch_stream::time::{Ms, mono};
use floodwatch_stream::{Event, Stream, Summary};

use self::layout::{Excerpt, Frame, Item, Progress};

mod layout;

const MAGIC: [u8; 4] = *b"FWF\x02";
/// Sweeps that are further apart have time between them that was not taped.
const LONGEST_PAUSE_MS: Ms = 2400;
/// A sample with a longer span is dated by its middle.
const LONGEST_SPAN_MS: u16 = 2000;
/// With these limits no class is thinned again, so a sample keeps the weight that the tape gives it.
const UNTHINNED: (f32, f32) = (f32::MIN_POSITIVE, 0.0);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a tape is not one of 0.7.0")]
pub struct BadTape;

/// All its times are dates, in milliseconds.
pub struct Tape {
    /// Each page's items in their encoding, with its time, in order.
    pages: Vec<(Ms, Vec<u8>)>,
    /// Sorted. Its streams name a router by its place in here.
    pub routers: Vec<VantageId>,
    /// The times for which each key has all of a router's samples of a class, in order.
    taped: BTreeMap<(VantageId, u8, Prefix), Vec<Range<Ms>>>,
    key_lengths: BTreeSet<u8>,
}

impl Tape {
    /// `now` is by the clocks of a process on the `machine`.
    pub fn read(file: &[u8], now: Now, machine: Option<MachineBoot>) -> Result<Self, BadTape> {
        let (pages, routers, taped, key_lengths) = Default::default();
        let mut tape = Self { pages, routers, taped, key_lengths };
        let frames = frames::read::<Frame>(file.strip_prefix(&MAGIC).ok_or(BadTape)?).map_err(|_| BadTape)?;
        // One origin serves all, so that the pages of a sweep stay together.
        let Some((last, _)) = frames.last() else { return Ok(tape) };
        let (saved_at, saved_ms) = (last.date(now, machine), last.mono.as_millis() as u32);
        let mut routers = BTreeSet::new();
        for (written_ms, items) in frames.iter().filter_map(|(frame, _)| frame.page()) {
            let at = saved_at.0 as Ms - Ms::from(saved_ms.wrapping_sub(written_ms));
            if tape.pages.last().is_some_and(|&(last, _)| at < last) {
                continue;
            }
            for item in layout::items(items) {
                match item {
                    Item::Excerpt(excerpt) => {
                        routers.insert(excerpt.vantage);
                        tape.note(at, &excerpt);
                    }
                    Item::Progress(progress) => _ = routers.insert(progress.vantage),
                }
            }
            tape.pages.push((at, items.to_vec()));
        }
        Ok(Self { routers: routers.into_iter().collect(), ..tape })
    }

    fn note(&mut self, at: Ms, excerpt: &Excerpt) {
        let key = Prefix::from(excerpt.key);
        self.key_lengths.insert(key.length());
        for sample in &excerpt.samples {
            let times = self.taped.entry((excerpt.vantage, sample.class as u8, key)).or_default();
            let passed_at = sample.passed_at(at);
            match times.last_mut() {
                Some(last) if passed_at <= last.end + LONGEST_PAUSE_MS => {
                    *last = last.start.min(passed_at)..at
                }
                _ => times.push(passed_at..at),
            }
        }
    }

    /// When its first sample or watermark arrived, at the earliest.
    pub fn starts_at(&self) -> Option<Mono> {
        let first_samples = self.taped.values().map(|times| times[0].start);
        first_samples.chain(self.pages.first().map(|&(at, _)| at)).min().map(mono)
    }

    /// Gives the events of each sweep, with its time. `take` must empty the stream.
    pub fn play(&self, mut take: impl FnMut(Mono, &mut Stream)) {
        let (mut stream, mut followed, mut clock) = (Stream::default(), BTreeMap::new(), 0);
        for sweep in self.pages.chunk_by(|one, next| one.0 == next.0) {
            let (at, mut samples, mut marks) = (sweep[0].0, Vec::new(), Vec::new());
            for item in sweep.iter().flat_map(|(_, items)| layout::items(items)) {
                match item {
                    Item::Excerpt(excerpt) => samples.extend(self.samples_of(at, &excerpt)),
                    Item::Progress(progress) => {
                        let last = followed.insert(progress.vantage, (at, progress));
                        marks.extend(last.and_then(|last| stretch(last, (at, progress))).zip(Some(progress)));
                    }
                }
            }
            samples.sort_by_key(|&(arrived, ..)| arrived);
            for (arrived, router, summary, sample) in samples {
                stream.push_thinned(router, mono(arrived.max(clock)), summary, sample.arrive(0.5).as_slice());
            }
            for (coverage, progress) in marks {
                stream.push(self.place_of(progress.vantage), mono(at), Event::Coverage(coverage));
            }
            take(mono(at), &mut stream);
            clock = at;
        }
    }

    /// Each with its arrival and its router's place.
    fn samples_of(&self, at: Ms, excerpt: &Excerpt) -> impl Iterator<Item = (Ms, usize, Summary, Portable)> {
        let (key, router) = (Prefix::from(excerpt.key), self.place_of(excerpt.vantage));
        excerpt.samples.iter().filter_map(move |sample| {
            let (destination, passed_at) = (key.first().checked_add(sample.offset)?, sample.passed_at(at));
            let mut narrower = self.key_lengths.iter().filter(|&&length| length > key.length());
            if narrower
                .any(|&it| self.has(excerpt.vantage, sample.class, Prefix::new(destination, it), passed_at))
            {
                return None;
            }
            let [source, source_port, destination_port] = sample.ends.map(u16::from_le_bytes);
            let (until, span_ms) = match sample.span_ms <= LONGEST_SPAN_MS {
                true => (passed_at, sample.span_ms),
                false => (passed_at - Ms::from(sample.span_ms / 2), 0),
            };
            let entry = Entry {
                destination,
                at: until,
                span_ms,
                lead_ms: span_ms / 2,
                router: 0,
                weight: sample.weight.value().round(),
                class: sample.class,
                length: sample.length,
                source,
                source_port,
                destination_port,
            };
            let summary = Summary {
                at: until,
                weight: excerpt.router_weight.value().round(),
                packets: entry.weight,
                is_slow: excerpt.is_slow,
                lacks_flags: Some(excerpt.lacks_flags),
                is_thinned: false,
            };
            let arrived =
                if excerpt.is_slow || sample.is_late { at - Ms::from(sample.sent_ms) } else { passed_at };
            let sample = Portable { entry, limits: Some(UNTHINNED), is_in_block: true, doublings: 0 };
            Some((arrived, router, summary, sample))
        })
    }

    fn has(&self, vantage: VantageId, class: Class, key: Prefix, at: Ms) -> bool {
        let times = self.taped.get(&(vantage, class as u8, key)).map_or(&[][..], |times| times);
        times.get(times.partition_point(|time| time.end < at)).is_some_and(|time| time.start <= at)
    }

    fn place_of(&self, vantage: VantageId) -> usize {
        self.routers.partition_point(|&it| it < vantage)
    }
}

/// The time between two of a router's watermarks. None if the tape has none of it.
fn stretch((last_at, last): (Ms, Progress), (at, next): (Ms, Progress)) -> Option<Coverage> {
    let (from, until) = (last_at - Ms::from(last.lag_ms), at - Ms::from(next.lag_ms));
    let missed_ms = Ms::from(next.missed_ms.wrapping_sub(last.missed_ms));
    (at <= last_at + LONGEST_PAUSE_MS && missed_ms < until - from).then(|| Coverage {
        from: mono(from),
        complete_until: mono(until),
        share: 1.0 - missed_ms as f32 / (until - from) as f32,
        longest_hole: Duration::from_millis(next.longest_hole_ms.into()),
        inactive_timeout: Duration::from_millis(next.inactive_timeout_ms.into()),
        has_unread: next.unread_age_ms.is_some_and(|age_ms| at - Ms::from(age_ms) > last_at),
    })
}

impl Frame {
    fn date(&self, now: Now, machine: Option<MachineBoot>) -> UnixMs {
        if machine.is_some() && machine == self.machine {
            return now.wall - now.mono.since(Mono(self.mono));
        }
        // A reboot may or may not have put a wrong clock right. The shorter time without power is the likelier.
        let dates = self.told.into_iter().chain([self.wall]).filter(|&date| date <= now.wall);
        dates.max().unwrap_or(now.wall)
    }
}
