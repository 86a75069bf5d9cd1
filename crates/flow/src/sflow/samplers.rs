//! All the ports that take samples in one router, and the weighing of one datagram's samples.

use foldhash::HashMap;
use smallvec::SmallVec;

use super::ports::Sampled;
use super::run::{Run, with_samples};
use super::sampler::{Context, Sampler, growth};
use super::sides::KnownSides;
use super::stream::Stream;
use super::ways::{Way, Ways};
use super::wire::{Origin, PortCount};
use crate::health::Counters;
use crate::prefetch::{Extent, prefetch};
use crate::scratch::Scratch;
use crate::timing::{MAX_GAP, Micros, SECOND};

/// Further ports count at their stated rate.
const MAX_SAMPLERS: usize = 2048;
/// When there is no room, a sampler that has been silent this long makes way.
const MEMORY: Micros = 10 * SECOND;
/// So many samplers are fetched from memory with their router, and found without the table of places.
const FEW: usize = 4;
/// Stands for a sampler that is not followed.
const UNFOLLOWED: u16 = u16::MAX;

#[derive(Default)]
pub struct Samplers {
    all: SmallVec<[Sampler; 1]>,
    /// The place of the one that was used last.
    recent: u16,
    places: HashMap<(u32, u32), u16>,
    swept: Micros,
    /// From before a restart, of the ports that have not been heard since.
    former_sides: Vec<KnownSides>,
}

/// How a stream's count of drops moved through one datagram.
pub struct DropTrail {
    pub latest: u32,
    /// A count that all ports repeat never steps back from one sample to the next.
    pub only_grew: bool,
    /// The datagrams that went missing just before it.
    pub lost: u32,
}

impl Samplers {
    /// None unless they are few, and lie outside their router's own memory.
    #[inline]
    pub fn extent(&self) -> Option<Extent> {
        (self.all.spilled() && self.all.len() <= FEW).then(|| Extent::of(&self.all[..]))
    }

    /// Among many, only the datagram says which are needed. Their cache misses then overlap.
    #[inline]
    pub fn prefetch_for(&self, stream: u32, runs: &[Run]) {
        if self.all.len() > FEW {
            let places = runs.iter().filter_map(|run| self.places.get(&(stream, run.origin.sampler)));
            places.for_each(|&place| prefetch(&self.all[usize::from(place)]));
        }
    }

    /// Notes a run of the present datagram, and gives its sampler's place.
    #[inline]
    pub fn note(&mut self, now: Micros, stream: u32, run: &Run, seen: &mut Vec<u16>) -> u16 {
        let (key, Origin { rate, input, output, .. }) = ((stream, run.origin.sampler), run.origin);
        if self.all.get(usize::from(self.recent)).is_none_or(|sampler| sampler.key != key) {
            self.recent = self.find(now, key, run);
        }
        if let Some(sampler) = self.all.get_mut(usize::from(self.recent)) {
            if sampler.count == 0 {
                seen.push(self.recent);
                sampler.stated = 0;
            }
            sampler.count += run.count;
            (sampler.stated, sampler.newest) = (sampler.stated.max(rate), run.last);
            sampler.homes = sampler.homes.map(|home| if home == input || home == output { home } else { 0 });
            sampler.ways.sides.on_samples(now, input == sampler.homes[0], run.count);
        }
        self.recent
    }

    fn find(&mut self, now: Micros, key: (u32, u32), run: &Run) -> u16 {
        let known = match self.all.len() {
            ..=FEW => self.all.iter().position(|it| it.key == key).map(|place| place as u16),
            _ => self.places.get(&key).copied(),
        };
        if let Some(place) = known {
            return place;
        }
        if self.all.len() == MAX_SAMPLERS {
            return UNFOLLOWED;
        }
        let place = self.all.len() as u16;
        let mut sampler = Sampler::new(now, key, run.origin, run.first);
        sampler.recall_sides(&mut self.former_sides);
        self.all.push(sampler);
        self.places.insert(key, place);
        place
    }

    pub fn recall_sides(&mut self, known: &[KnownSides]) {
        self.former_sides = known.to_vec();
        self.all.iter_mut().for_each(|sampler| sampler.recall_sides(&mut self.former_sides));
    }

    pub fn known_sides(&self) -> Vec<KnownSides> {
        let heard = self.all.iter().filter_map(|it| it.ways.sides.known(it.key.1, it.homes));
        heard.chain(self.former_sides.iter().copied()).take(MAX_SAMPLERS).collect()
    }

    /// On which way the run's packets were sampled. `lag` gives the one that its sampler says it is in.
    #[inline]
    pub fn way(
        &mut self,
        now: Micros,
        run: &Run,
        are_both_listed: bool,
        lag: impl FnOnce() -> Option<u32>,
    ) -> Way {
        let Origin { sampler, input, output, .. } = run.origin;
        let followed = self.all.get_mut(usize::from(run.place));
        let home = if sampler == input || sampler == output {
            Some(sampler)
        } else {
            lag().filter(|&lag| lag == input || lag == output).or(
                match followed.as_ref().map(|it| it.homes) {
                    Some([home, 0] | [0, home]) if input != output => Some(home),
                    _ => None,
                },
            )
        };
        let Some(followed) = followed else { return Ways::default().of(now, home, run, are_both_listed) };
        match (followed.ways.of(now, home, run, are_both_listed), followed.ways.sides.home) {
            (Way::Unknown, Some(side)) if !followed.homes.contains(&0) => {
                if followed.homes[side] == output {
                    Way::CountedOut
                } else {
                    Way::In
                }
            }
            (way, _) => way,
        }
    }

    /// Whether the samplers at these places show that no sample is missing before the present datagram.
    pub fn are_unbroken(&self, places: &[u16]) -> bool {
        !places.is_empty() && places.iter().all(|&place| self.all[usize::from(place)].is_unbroken())
    }

    /// Takes a port's counters, and gives what its samples have stood for, if it takes any.
    pub fn on_count(&mut self, now: Micros, stream: u32, count: PortCount) -> Option<Sampled> {
        let sampler = &mut self.all[usize::from(*self.places.get(&(stream, count.port))?)];
        if let Some((came, left)) = count.packets.zip(count.sent) {
            sampler.ways.sides.on_poll(now, [came, left, sampler.packets]);
        }
        Some(Sampled {
            packets: sampler.packets,
            is_incoming: sampler.ways.has_sampled_incoming(),
            is_borne_out: sampler.own_pool.bears_rate_out,
        })
    }

    /// Turns the stated rates of the datagram's samples into weights, of zero where there is no credible rate.
    /// Gives how many samples went missing with them, and whether every stated rate stands.
    /// `trail` is `None` for a datagram that was overtaken.
    #[inline]
    pub fn weigh(
        &mut self,
        now: Micros,
        stream: &mut Stream,
        trail: Option<DropTrail>,
        scratch: &mut Scratch,
        counters: &mut Counters,
    ) -> (f32, bool) {
        match trail {
            Some(trail) => self.settle(now, stream, trail, &scratch.samplers, counters),
            None => scratch.samplers.iter().for_each(|&place| self.all[usize::from(place)].settle_late()),
        }
        let (mut missed, mut is_plain) = (0.0, true);
        for &place in &scratch.samplers {
            let sampler = &mut self.all[usize::from(place)];
            let (count, weight) = (std::mem::take(&mut sampler.count) as f32, sampler.weight);
            let packets = count * weight.factor * weight.rate.unwrap_or(sampler.stated) as f32;
            sampler.packets = sampler.packets.wrapping_add(packets as u32);
            missed += count * (weight.factor - 1.0);
            is_plain &= weight.rate.is_none() && weight.factor == 1.0;
        }
        if !is_plain {
            for (run, samples) in with_samples(&scratch.runs, &mut scratch.samples) {
                let Some(Sampler { weight, .. }) = self.all.get(usize::from(run.place)) else { continue };
                let weight = (weight.rate.unwrap_or(run.origin.rate) as f32 * weight.factor + 0.5) as u32;
                samples.iter_mut().for_each(|sample| sample.weight = weight);
            }
        }
        if self.all.len() == MAX_SAMPLERS && now > self.swept + MEMORY {
            self.sweep(now);
        }
        (missed, is_plain)
    }

    #[inline]
    fn settle(
        &mut self,
        now: Micros,
        stream: &mut Stream,
        trail: DropTrail,
        seen: &[u16],
        counters: &mut Counters,
    ) {
        let (mut declared, mut count) = (0.0, 0.0);
        for sampler in seen.iter().map(|&place| &self.all[usize::from(place)]) {
            (declared, count) = (declared + sampler.declared() as f32, count + sampler.count as f32);
        }
        // Some agents repeat one count of drops on all their ports. It is then shared out once.
        let in_all = growth(trail.latest, std::mem::replace(&mut stream.drops, trail.latest)) as f32;
        let is_shared = trail.only_grew && in_all < declared;
        let gap = now - stream.heard;
        for &place in seen {
            let sampler = &mut self.all[usize::from(place)];
            let dropped =
                if is_shared { in_all * sampler.count as f32 / count } else { sampler.declared() as f32 };
            let lost = sampler.settle(Context {
                now,
                gap,
                cut_at: stream.cut_at,
                dropped,
                missing: &mut stream.missing,
                owed: &mut stream.owed,
            });
            if lost + dropped > 0.0 {
                counters.lost += lost as u64;
                counters.dropped += dropped as u64;
            }
            if sampler.is_window_over(now) {
                self.end_window(now, usize::from(place));
            }
        }
        // What is owed goes where datagrams are missing, as far as they are not made up for.
        if stream.owed > 0.0 && count > 0.0 {
            let samplers = seen.iter().map(|&place| &self.all[usize::from(place)]);
            let counted: f32 = samplers.map(|it| it.count as f32 * it.weight.factor).sum();
            let paid = ((1.0 + trail.lost as f32) * count - counted).clamp(0.0, stream.owed);
            seen.iter().for_each(|&place| self.all[usize::from(place)].weight.factor += paid / count);
            stream.owed = if gap > MAX_GAP { 0.0 } else { (0.875 * (stream.owed - paid)).floor() };
        }
    }

    #[inline(never)]
    fn end_window(&mut self, now: Micros, place: usize) {
        let own = &self.all[place];
        let others = own.shortfall.excess_due().map_or(0.0, |due| {
            let alive = self.all.iter().filter(|other| other.key != own.key && now <= other.heard + MAX_GAP);
            alive.filter(|other| own.may_share_pool(other, due)).map(|other| other.shortfall.per_second).sum()
        });
        self.all[place].shortfall.end_window(now, others);
    }

    #[cold]
    fn sweep(&mut self, now: Micros) {
        self.all.retain(|sampler| now <= sampler.heard + MEMORY);
        self.places = self.all.iter().zip(0..).map(|(sampler, place)| (sampler.key, place)).collect();
        self.swept = now;
    }
}
