//! What a sender remembers of all its traffic: a sample of eleven minutes, which thins with age.
//!
//! Nobody knows beforehand who will be a victim, and a table by destination would cost each sample a cache miss. So the
//! sample is blind to destinations, and is searched when a watch begins.

use std::collections::VecDeque;
use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::{Mono, Now, UnixMs};
use rand::Rng;
use rand::rngs::SmallRng;

use super::recorder::Copied;
use crate::header::Header;
use crate::wire::REACH;

/// From each of these ages in seconds, a second keeps so many picks for each cell.
const AGEING: [(u64, usize); 4] = [(8, 1024), (32, 256), (128, 64), (REACH.as_secs(), 0)];

#[derive(Clone, Copy)]
pub(super) struct Pick {
    pub sample: Sample,
    pub vantage: VantageId,
    pub at_ms: UnixMs,
    /// How many samples it stands for.
    pub factor: f32,
    /// How far a cached flow reaches before and after `at_ms`.
    span_ms: [u32; 2],
}

impl Pick {
    /// A cached flow is dated anywhere in its span. None for a frame that is not IP.
    pub fn of(now: Now, copied: &Copied, rng: &mut SmallRng) -> Option<Self> {
        let &Copied { sample, vantage, chance, at, cached_for } = copied;
        let span_ms = cached_for.map_or([0; 2], |span| {
            let span_ms = span.min(REACH).as_millis() as u32;
            let before = rng.random_range(0..=span_ms);
            [before, span_ms - before]
        });
        let age = now.mono.since(at) + Duration::from_millis(span_ms[1].into());
        let pick = Self { sample, vantage, at_ms: now.wall - age, factor: chance.recip(), span_ms };
        (sample.destination != 0 && sample.weight > 0).then_some(pick)
    }

    pub fn packets(&self) -> f32 {
        self.sample.weight as f32 * self.factor
    }

    pub fn span(&self) -> Period {
        let [before, after] = self.span_ms.map(|ms| Duration::from_millis(ms.into()));
        Period { from: self.at_ms - before, until: self.at_ms + after }
    }

    pub fn is_discarded(&self) -> bool {
        self.sample.flags & Sample::DISCARDED != 0
    }

    pub fn header(&self) -> Header {
        Header { weight: self.packets(), ..Header::of(&self.sample, self.vantage, self.at_ms) }
    }
}

#[derive(Default)]
pub(super) struct Past {
    /// By the monotonic second in which they arrived, the oldest first.
    seconds: VecDeque<(u64, Vec<Pick>)>,
}

impl Past {
    /// Where the picks go that arrive now.
    pub fn present(&mut self, now: Mono, cells: usize, rng: &mut SmallRng) -> &mut Vec<Pick> {
        let second = now.0.as_secs();
        if self.seconds.back().is_none_or(|(last, _)| *last != second) {
            let last_count = self.seconds.back().map_or(0, |(_, picks)| picks.len());
            self.age(second, cells, rng);
            self.seconds.push_back((second, Vec::with_capacity(last_count * 9 / 8)));
        }
        &mut self.seconds.back_mut().expect("it has a second by now").1
    }

    fn age(&mut self, now_s: u64, cells: usize, rng: &mut SmallRng) {
        self.seconds.retain_mut(|(second, picks)| {
            let rule = AGEING.iter().rfind(|(from_s, _)| now_s.saturating_sub(*second) >= *from_s);
            let keep = rule.map_or(usize::MAX, |(_, each)| each * cells);
            if picks.len() > keep {
                let factor = picks.len() as f32 / keep as f32;
                *picks =
                    rand::seq::index::sample(rng, picks.len(), keep).iter().map(|it| picks[it]).collect();
                picks.iter_mut().for_each(|pick| pick.factor *= factor);
            }
            !picks.is_empty()
        });
    }

    /// How far back it remembers.
    pub fn reach(&self, now: Mono) -> Duration {
        self.seconds
            .front()
            .map_or(Duration::ZERO, |&(second, _)| now.since(Mono(Duration::from_secs(second))))
    }

    /// When each second that has picks began, the oldest first, and roughly what share of its samples those are.
    pub fn kept_shares(&self, now: Now) -> impl Iterator<Item = (UnixMs, f32)> {
        self.seconds.iter().filter_map(move |(second, picks)| {
            let age = now.mono.since(Mono(Duration::from_secs(*second)));
            Some((now.wall - age, picks.first()?.factor.recip()))
        })
    }

    /// The picks that have arrived within that long, or up to a second more.
    pub fn picks_within(&self, now: Mono, age: Duration) -> impl Iterator<Item = &Pick> {
        let first = now.0.saturating_sub(age).as_secs();
        self.seconds.iter().filter(move |(second, _)| *second >= first).flat_map(|(_, picks)| picks)
    }
}
