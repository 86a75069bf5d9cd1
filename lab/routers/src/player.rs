//! Samples a script's traffic at a range of routers, a frame of time after another.

use std::ops::Range;
use std::sync::Arc;

use floodwatch_synth::Spell;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore};
use rand_distr::Exp1;

use crate::draw::{Subject, generator, hash, wander};
use crate::elephants::Elephants;
use crate::export::Exporter;
use crate::filters::Filters;
use crate::script::Script;
use crate::stream::{Effect, Leg};

/// Rates are constant for this long. Onsets and ends are exact all the same.
pub const FRAME_S: f64 = 0.05;
/// A router at its limit lets this much of a second's samples through in one burst.
const BURST_S: f64 = 0.1;
/// Far enough ahead that only what is always there has begun.
const NO_T0_S: f64 = 1e9;

#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    /// When it arrives, in seconds from the player's start.
    pub at_s: f64,
    /// A place in the carrier's routers.
    pub router: usize,
    pub bytes: &'a [u8],
}

/// What a router sends follows from the seed and t0, however the routers are split among players.
pub struct Player {
    /// Routers mark the samples that these drop. A guard sees such packets all the same.
    pub filters: Filters,
    script: Arc<Script>,
    range: Range<usize>,
    samplers: Vec<Sampler>,
    frames: u64,
    t0_s: f64,
    next_leg: usize,
    legs: Vec<Leg>,
    next_trouble: usize,
    elephants: Elephants,
    /// The datagrams that have yet to arrive: time, router, and place in `bytes`.
    travelling: Vec<(f64, usize, Range<usize>)>,
    bytes: Vec<u8>,
    spare: Vec<u8>,
}

struct Sampler {
    rng: SmallRng,
    exporter: Exporter,
    /// Samples for each packet of a stream, in this frame.
    chance: f64,
    /// How many times fewer those are than usual.
    backed_off: u32,
    /// The expected samples that must pass before the next is taken, which makes a Poisson process.
    wait: f64,
    /// This frame's samples: time, and place in the legs.
    picked: Vec<(f64, usize)>,
    /// A token bucket, as the time at which it is full again.
    full_s: f64,
    troubles: Vec<(Spell, Effect)>,
}

impl Player {
    pub fn new(script: Arc<Script>, range: Range<usize>) -> Self {
        let sampler = |k: usize| {
            let (router, mut rng) = (&script.carrier.routers[k], generator(script.seed, Subject::Router, k));
            let exporter = Exporter::new(router, &script.carrier.table, &mut rng);
            let (wait, picked, troubles) = (rng.sample(Exp1), Vec::new(), Vec::new());
            Sampler { rng, exporter, chance: 0.0, backed_off: 1, wait, picked, full_s: 0.0, troubles }
        };
        Self {
            samplers: range.clone().map(sampler).collect(),
            elephants: Elephants::new(script.seed),
            filters: Filters::default(),
            script,
            range,
            frames: 0,
            t0_s: NO_T0_S,
            next_leg: 0,
            legs: Vec::new(),
            next_trouble: 0,
            travelling: Vec::new(),
            bytes: Vec::new(),
            spare: Vec::new(),
        }
    }

    /// Plays every router, with t0 at the end of the scenario's warm-up.
    pub fn whole(script: Arc<Script>) -> Self {
        let mut player = Self::new(script.clone(), 0..script.carrier.routers.len());
        player.set_t0(script.carrier.table.warm_up_s);
        player
    }

    /// Fixes t0, in seconds from the player's start. Until then all is calm. Call it once.
    pub fn set_t0(&mut self, t0_s: f64) {
        self.t0_s = t0_s;
    }

    /// How far it has played.
    pub fn clock_s(&self) -> f64 {
        self.frames as f64 * FRAME_S
    }

    /// Plays one frame, and hands out the datagrams that arrive in it, in order.
    pub fn step(&mut self, mut deliver: impl FnMut(Datagram<'_>)) {
        let start_s = self.clock_s();
        self.frames += 1;
        let frame = Spell { start_s, end_s: self.clock_s() };
        self.cue(frame);
        self.pick(frame);
        self.export(frame);

        self.travelling.sort_by(|a, b| a.0.total_cmp(&b.0));
        let arrived = self.travelling.partition_point(|&(at_s, ..)| at_s < frame.end_s);
        for (at_s, router, place) in self.travelling.drain(..arrived) {
            deliver(Datagram { at_s, router, bytes: &self.bytes[place] });
        }
        self.spare.clear();
        for (_, _, place) in &mut self.travelling {
            let start = self.spare.len();
            self.spare.extend_from_slice(&self.bytes[place.clone()]);
            *place = start..self.spare.len();
        }
        std::mem::swap(&mut self.bytes, &mut self.spare);
    }

    /// Brings the legs and the troubles up to date.
    fn cue(&mut self, frame: Spell) {
        let (script, start_s, end_s) = (&self.script, frame.start_s - self.t0_s, frame.end_s - self.t0_s);
        let begun = script.legs[self.next_leg..].partition_point(|leg| leg.spell.start_s < end_s);
        self.legs.extend_from_slice(&script.legs[self.next_leg..][..begun]);
        self.next_leg += begun;
        self.legs.retain(|leg| leg.spell.end_s > start_s);

        let begun = script.troubles[self.next_trouble..].partition_point(|it| it.spell.start_s < end_s);
        for trouble in &script.troubles[self.next_trouble..][..begun] {
            let spell =
                Spell { start_s: trouble.spell.start_s + self.t0_s, end_s: trouble.spell.end_s + self.t0_s };
            for router in trouble.routers.iter().filter(|router| self.range.contains(router)) {
                self.samplers[router - self.range.start].troubles.push((spell, trouble.effect));
            }
        }
        self.next_trouble += begun;

        self.elephants.cue(&script.carrier, frame);
        for (k, sampler) in self.range.clone().zip(&mut self.samplers) {
            let swing = wander(hash(script.seed, k as u64), frame.start_s, script.carrier.table.roughness);
            let router = &script.carrier.routers[k];
            sampler.backed_off = router.back_off.filter(|it| it.from_s <= start_s).map_or(1, |it| it.times);
            sampler.chance = swing / f64::from(router.sampling) / f64::from(sampler.backed_off);
            sampler.troubles.retain(|(spell, _)| spell.end_s > frame.start_s);
        }
    }

    fn pick(&mut self, frame: Spell) {
        let scripted = self.legs.iter().map(|leg| (leg, self.t0_s));
        for (place, (leg, zero_s)) in
            scripted.chain(self.elephants.legs.iter().map(|leg| (leg, 0.0))).enumerate()
        {
            let start_s = frame.start_s.max(leg.spell.start_s + zero_s);
            let length_s = frame.end_s.min(leg.spell.end_s + zero_s) - start_s;
            let middle_s = start_s + length_s / 2.0;
            let packets = leg.stream.pps_at(middle_s - zero_s, middle_s) * length_s.max(0.0)
                / f64::from(leg.stream.coarseness);
            let first = leg.routes.partition_point(|&(router, _)| router < self.range.start);
            for &(router, part) in leg.routes[first..].iter().take_while(|it| it.0 < self.range.end) {
                let sampler = &mut self.samplers[router - self.range.start];
                sampler.wait -= packets * part * sampler.chance;
                while sampler.wait < 0.0 {
                    sampler.wait += sampler.rng.sample::<f64, _>(Exp1);
                    sampler.picked.push((start_s + length_s * sampler.rng.random::<f64>(), place));
                }
            }
        }
    }

    fn export(&mut self, frame: Spell) {
        let cost_s = 1.0 / self.script.carrier.table.limit;
        for (router, sampler) in self.range.clone().zip(&mut self.samplers) {
            let Sampler { rng, exporter, picked, full_s, troubles, backed_off, .. } = sampler;
            let in_force = |at_s: f64| {
                troubles.iter().filter(move |(it, _)| (it.start_s..it.end_s).contains(&at_s)).map(|it| it.1)
            };
            let mut luck = rng.next_u64();
            let mut unit = || {
                luck = hash(luck, 0);
                luck as f64 / u64::MAX as f64
            };
            let mut send = |mut at_s: f64, bytes: &[u8]| {
                for effect in in_force(at_s) {
                    if let Effect::Drowning { loss, delay_ms: [least, most] } = effect {
                        if unit() < loss {
                            return;
                        }
                        at_s += (least + (most - least) * unit()) / 1e3;
                    }
                }
                self.travelling.push((at_s, router, self.bytes.len()..self.bytes.len() + bytes.len()));
                self.bytes.extend_from_slice(bytes);
            };
            picked.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
            let has_limit = !self.script.carrier.routers[router].lies;
            for (at_s, place) in picked.drain(..) {
                if has_limit && *full_s > at_s + BURST_S {
                    exporter.on_drop(rng);
                    continue;
                }
                *full_s = full_s.max(at_s) + cost_s;
                let leg =
                    self.legs.get(place).unwrap_or_else(|| &self.elephants.legs[place - self.legs.len()]);
                let inflation = in_force(at_s).fold(leg.stream.coarseness, |most, effect| match effect {
                    Effect::Inflating(times) => times.max(most),
                    Effect::Drowning { .. } => most,
                });
                let mut packet = leg.stream.draw(rng);
                packet.is_discarded |= self.filters.drop_at(router, &packet);
                if self.script.carrier.routers[router].lacks_flags {
                    packet.tcp_flags = 0;
                }
                exporter.on_sample(at_s, &packet, inflation * *backed_off, rng, &mut send);
            }
            exporter.poll(frame.end_s, &mut send);
        }
    }
}
