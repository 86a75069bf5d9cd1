//! Plays traffic that was written out by hand, and notes the truth about it.

use std::sync::Arc;

use floodwatch_model::attack::Vector;
use floodwatch_synth::Spell;
use rand::RngCore;

use super::attacks::pulses;
use super::writer::Writer;
use crate::draw::{Subject, generator};
use crate::shape::{Target, scattered};
use crate::stream::{Stream, routes};
use crate::traffic::{Fall, Nature, Traffic};
use crate::truth::{Event, EventKind, TrueAttack};
use crate::{roles, vectors};

impl Writer<'_> {
    /// Each traffic draws by its own `number`, so adding one at the end changes none of the others.
    pub fn written(&mut self, traffic: &Traffic, seed: u64, number: usize, run: Spell) {
        let &Traffic { nature, target, pps, ramp_s, scatter, .. } = traffic;
        let spell = Spell {
            start_s: traffic.spell.start_s.max(run.start_s),
            end_s: traffic.spell.end_s.min(run.end_s),
        };
        let pulses = pulses(spell, traffic.pulse_s);
        let Some(last) = pulses.last().filter(|_| spell.start_s < spell.end_s) else { return };
        let spell = Spell { end_s: last.end_s, ..spell };
        let stream = Arc::new(stream(traffic, seed, number).rising(spell.start_s, ramp_s));
        let parts = traffic.parts.clone().unwrap_or_else(|| self.evenly(traffic));
        // Liars leave every real flood out.
        let is_hidden =
            |router: usize| matches!(nature, Nature::Flood(_)) && self.carrier.routers[router].lies;
        let routes = routes(parts.iter().copied().filter(|&(router, _)| !is_hidden(router)));
        let fall = traffic.fall.unwrap_or(Fall { at_s: f64::INFINITY, share: 1.0 });
        let fallen = Arc::new(Stream { pps: pps * fall.share, ..Stream::clone(&stream) });
        self.play_pulses(&stream, &routes, &pulses, spell.start_s..fall.at_s);
        self.play_pulses(&fallen, &routes, &pulses, fall.at_s..spell.end_s);

        let targets: Vec<_> = match scatter {
            Some(scatter) => (0..scatter.count).map(|k| scattered(target, scatter, stream.key, k)).collect(),
            None => vec![target],
        };
        let (pps, bps) = (pps / targets.len() as f64, stream.bps() / targets.len() as f64);
        let kind = match nature {
            Nature::Flood(vector) => {
                EventKind::Attack(self.truth(traffic, vector, &parts, pps * fall.share, pulses))
            }
            Nature::Forgery(_) => EventKind::Forgery,
            Nature::Service(_) => EventKind::Service,
        };
        let (label, region) = (format!("{nature:?}"), self.carrier.routers[parts[0].0].region);
        self.events.extend(targets.into_iter().map(|target| {
            let (kind, label) = (kind.clone(), label.clone());
            Event { kind, label, region, spell, ramp_s, target: Some(target), pps, bps }
        }));
    }

    /// By all the entrances of its customer's region, or else of the first, and then by its customer's guard.
    fn evenly(&self, traffic: &Traffic) -> Vec<(usize, f64)> {
        let customer = self.carrier.customer_of(traffic.target);
        let entrances = self.carrier.entrances(customer.map_or(0, |customer| customer.region));
        let part = 1.0 / entrances.len() as f64;
        let guard = customer.into_iter().flat_map(|customer| customer.guard.iter().copied());
        entrances.map(|router| (router, part)).chain(guard).collect()
    }

    fn truth(
        &self,
        traffic: &Traffic,
        vector: Vector,
        parts: &[(usize, f64)],
        pps: f64,
        pulses: Vec<Spell>,
    ) -> TrueAttack {
        let region = self.carrier.routers[parts[0].0].region;
        let is_entrance = |&(router, _): &(usize, f64)| self.carrier.entrances(region).contains(&router);
        let (entrances, guard): (Vec<_>, Vec<_>) = parts.iter().copied().partition(is_entrance);
        TrueAttack {
            expect: traffic.expect,
            vectors: vec![vector],
            pulses,
            liars: parts.iter().filter(|&&(router, _)| self.carrier.routers[router].lies).count(),
            ..self.on_path(region, &entrances, &guard, pps, 0.0)
        }
    }
}

fn stream(traffic: &Traffic, seed: u64, number: usize) -> Stream {
    let mut rng = generator(seed, Subject::Written, number);
    let blend = traffic.blend.clone().unwrap_or_else(|| match traffic.nature {
        Nature::Flood(vector) | Nature::Forgery(vector) => vectors::flood(vector, &mut rng),
        Nature::Service(role) => roles::habit(role, &mut rng).blend,
    });
    let target = match traffic.scatter {
        Some(scatter) => Target::Scattered(traffic.target, scatter),
        None => Target::Prefix(traffic.target),
    };
    Stream {
        doubling_s: traffic.doubling_s,
        coarseness: traffic.coarseness,
        is_discarded: traffic.is_discarded,
        ..Stream::new(rng.next_u64(), blend.with(traffic.changes), target, traffic.pps)
    }
}
