//! What a sender remembers of all its traffic: a sample of eleven minutes, which thins with age.
//!
//! Nobody knows beforehand who will be a victim, and a table by destination would cost each sample a cache miss. So the
//! sample is blind to destinations, and is searched when a server asks.

use std::collections::VecDeque;
use std::time::Duration;

use floodwatch_model::headers::Header;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::{Mono, Now};
use rand::Rng;
use rand::rngs::SmallRng;

use super::Setup;
use super::recorder::Taped;
use super::victims::Victims;
use crate::wire::{REACH, Sighting};

/// From each of these ages in seconds, a second keeps so many picks for each cell.
const AGEING: [(u64, usize); 4] = [(8, 1024), (32, 256), (128, 64), (REACH.as_secs(), 0)];

#[derive(Clone, Copy)]
pub(super) struct Pick {
    pub sighting: Sighting,
    /// Whether it comes from a flow cache.
    pub is_slow: bool,
}

impl Pick {
    /// A cached flow is dated anywhere in its span. None for a frame that is not IP, and for a router that has left.
    pub fn of(now: Now, setup: &Setup, taped: &Taped, rng: &mut SmallRng) -> Option<Self> {
        let &Taped { sample, vantage, chance, at, cached_for } = taped;
        let set = *setup.sets.get(&vantage).filter(|_| sample.destination != 0 && sample.weight > 0)?;
        let age = now.mono.since(at) + cached_for.map_or(Duration::ZERO, |span| span.mul_f32(rng.random()));
        let mut header = Header::of(&sample, now.wall - age);
        header.weight /= chance;
        Some(Self { sighting: Sighting { set, vantage, header }, is_slow: cached_for.is_some() })
    }
}

#[derive(Default)]
pub(super) struct Past {
    /// By the monotonic second in which they arrived, the oldest first.
    seconds: VecDeque<(u64, Vec<Pick>)>,
    /// When the first router was heard.
    pub heard_since: Option<Mono>,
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
            let keep = AGEING
                .iter()
                .rfind(|(from_s, _)| now_s - *second >= *from_s)
                .map_or(usize::MAX, |it| it.1 * cells);
            if picks.len() > keep {
                let factor = picks.len() as f32 / keep as f32;
                *picks =
                    rand::seq::index::sample(rng, picks.len(), keep).iter().map(|it| picks[it]).collect();
                picks.iter_mut().for_each(|pick| pick.sighting.header.weight *= factor);
            }
            !picks.is_empty()
        });
    }

    /// The picks that have arrived since then, or up to a second earlier.
    pub fn picks_since(&self, since: Mono) -> impl Iterator<Item = &Pick> {
        self.seconds
            .iter()
            .filter(move |(second, _)| *second >= since.0.as_secs())
            .flat_map(|(_, picks)| picks)
    }

    /// All that is left of the victims' traffic.
    pub fn search<T>(&self, victims: &Victims<T>, mut found: impl FnMut(&T, Sighting)) {
        for Pick { sighting, .. } in self.picks_since(Mono::default()) {
            victims
                .around(Sample::destination_of(sighting.header.destination))
                .for_each(|it| found(it, *sighting));
        }
    }
}
