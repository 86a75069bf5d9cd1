//! What the times of a carpet's samples add to their addresses.
//!
//! In one second, a carpet that walks through its addresses looks like a narrower one. In ten, a few short carpets
//! look like one that is thin and wide.

use floodwatch_rule::trim::{excess, honest_most, trimmed};
use rustc_hash::FxHashMap;

use super::{Hit, part_length};
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::thresholds::{BRIEF_NATS, FEW_IN_TURN, FEWEST_MOTION_VOTES};
use crate::time::Ms;

/// A prime, so that its multiples shuffle any number of samples.
const SHUFFLE: usize = 1_000_003;

/// Hits, each with its time.
#[derive(Default)]
pub struct TimedHits(pub Vec<(Ms, Hit)>);

impl FromIterator<Entry> for TimedHits {
    fn from_iter<T: IntoIterator<Item = Entry>>(entries: T) -> Self {
        Self(entries.into_iter().map(|it| (it.at, hit(&it))).collect())
    }
}

impl TimedHits {
    /// Whether three samples in four lie closer to the next in time than to any one other. In a flood that stays in
    /// place, half do. The `loud` hosts are sorted, and are left out.
    pub fn moves(&mut self, loud: &[Prefix], liars: usize) -> bool {
        self.0.sort_by_key(|&(at, _)| at);
        let hits = self.0.iter().map(|&(_, hit)| hit);
        let mut hits =
            Vec::from_iter(hits.filter(|it| loud.binary_search(&Prefix::host(it.address)).is_err()));
        hits.dedup_by_key(|hit| hit.address);
        let mut votes = FxHashMap::<u32, f32>::default();
        for (place, pair) in hits.windows(2).enumerate() {
            let other = (place + 2 + place * SHUFFLE % (hits.len() - 2).max(1)) % hits.len();
            let [to_next, to_other] = [pair[1], hits[other]].map(|it| it.address.abs_diff(pair[0].address));
            *votes.entry(pair[0].router).or_default() += if to_next < to_other { 0.5 } else { -1.5 };
        }
        excess(votes.into_values(), liars, 0, 0.0) >= FEWEST_MOTION_VOTES
    }

    /// Those of the sorted `hosts` that were surely hit for over half of the time. A walk hits each only in passing.
    pub fn lasting(&self, mut hosts: Vec<Prefix>, liars: usize) -> Vec<Prefix> {
        if hosts.is_empty() {
            return hosts;
        }
        let length_ms = |hits: &[(Ms, Hit)]| sure_span(hits, liars).map_or(0, |(first, last)| last - first);
        let mut hits = self.0.clone();
        hits.sort_unstable_by_key(|&(at, hit)| (hit.router, at));
        let all_ms = length_ms(&hits);
        hits.sort_by_key(|(_, hit)| hit.address);
        hosts.retain(|host| {
            let own = &hits[hits.partition_point(|it| it.1.address < host.first())..];
            2 * length_ms(&own[..own.partition_point(|it| host.has(it.1.address))]) > all_ms
        });
        hosts
    }

    /// How many parts of the block were surely flooded for only some of the `lasted_ms`, and may be floods of their own.
    /// A long succession of such parts is one carpet that hops, so only a few count beyond those that came together.
    pub fn brief_parts(mut self, block: Prefix, lasted_ms: Ms, liars: usize) -> usize {
        let part_of = |(_, hit): &(Ms, Hit)| Prefix::new(hit.address, part_length(block));
        self.0.sort_unstable_by_key(|it| (part_of(it), it.1.router, it.0));
        let brief_span = |part: &[(Ms, Hit)]| {
            let routers = part.chunk_by(|one, next| one.1.router == next.1.router);
            let (first, last) = sure_span(part, liars)?;
            let between =
                routers.map(|own| own.iter().filter(|it| first < it.0 && it.0 < last).count() as f32);
            let rarity = (lasted_ms as f32 / (last - first).max(1) as f32).ln();
            let is_brief = 2 * (last - first) < lasted_ms && trimmed(between, liars) * rarity >= BRIEF_NATS;
            is_brief.then_some(first..=last)
        };
        let parts = self.0.chunk_by(|one, next| part_of(one) == part_of(next));
        let spans = Vec::from_iter(parts.filter_map(brief_span));
        let mut edges = Vec::from_iter(spans.iter().flat_map(|it| [(*it.start(), 1), (*it.end(), -1)]));
        edges.sort_unstable();
        let at_once = edges.iter().scan(0, |open, &(_, step)| {
            *open += step;
            Some(*open)
        });
        spans.len().min(at_once.fold(0, i32::max) as usize + FEW_IN_TURN)
    }
}

pub fn hit(entry: &Entry) -> Hit {
    Hit { address: entry.destination, router: entry.router.into() }
}

/// The first and the last time that more than the liars bear out. The hits are sorted by router, and then by time.
fn sure_span(hits: &[(Ms, Hit)], liars: usize) -> Option<(Ms, Ms)> {
    let routers = hits.chunk_by(|one, next| one.1.router == next.1.router);
    let first = -honest_most(routers.clone().map(|own| -own[0].0), liars)?;
    Some((first, honest_most(routers.map(|own| own[own.len() - 1].0), liars)?))
}
