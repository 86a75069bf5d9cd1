//! Real floods.

use std::ops::Range;
use std::sync::Arc;

use floodwatch_synth::scenario::{Attack, Lie};
use floodwatch_synth::{Schedule, Spell};
use ipnet::IpNet;
use rand::RngCore;

use super::writer::Writer;
use crate::shape::Target;
use crate::stream::{Effect, Leg, Routes, Stream, Trouble, routes};
use crate::truth::{Event, EventKind, TrueAttack};
use crate::vectors::flood_of;

/// Even a booter's rate is not quite even.
const SWING: f64 = 0.02;

/// `spell`, cut into pieces of `for_s` that start `every_s` apart.
fn pieces(spell: Spell, for_s: f64, every_s: f64) -> impl Iterator<Item = Spell> {
    Schedule { at_s: spell.start_s, for_s, repeat: u32::MAX, every_s, until_s: spell.end_s }.spells()
}

/// The times in `spell` for which traffic is on, if it is on and off for these times in turn.
pub(super) fn pulses(spell: Spell, pulse_s: Option<[f64; 2]>) -> Vec<Spell> {
    pulse_s.map_or(vec![spell], |[on_s, off_s]| pieces(spell, on_s, on_s + off_s).collect())
}

impl Writer<'_> {
    pub fn attack(&mut self, table: &Attack, region: usize, spell: Spell) {
        let hops: Vec<_> = table.hop_s.map_or(vec![spell], |hop_s| pieces(spell, hop_s, hop_s).collect());
        for _ in 0..table.victims {
            let entrances = self.entrances(region, table.entrances.unwrap_or(usize::MAX), table.skew);
            for &hop in &hops {
                let victim = match (table.victim, table.busy) {
                    (Some(victim), _) => victim,
                    (None, Some(role)) => self.busy_host(region, role).1.net,
                    (None, None) => self.address(region, table.prefix_len.unwrap_or(32)),
                };
                self.flood(table, region, victim, &entrances, hop);
            }
        }
    }

    fn flood(
        &mut self,
        table: &Attack,
        region: usize,
        victim: IpNet,
        entrances: &[(usize, f64)],
        spell: Spell,
    ) {
        let (carrier, gbps) = (self.carrier, table.gbps / table.vectors.len() as f64);
        let guard = &carrier.owner(victim).guard;
        let streams: Vec<_> = (table.vectors.iter())
            .map(|&vector| {
                let blend = flood_of(vector, table, &mut self.rng);
                let stream = Stream::of_gbps(self.rng.next_u64(), blend, Target::Prefix(victim), gbps);
                Stream { swing: SWING, ..stream }.rising(spell.start_s, table.ramp_s)
            })
            .collect();
        let pulses = pulses(spell, table.pulse_s);
        let spell = Spell { end_s: pulses.last().map_or(spell.end_s, |last| last.end_s), ..spell };
        self.route_flood(table, &streams, &pulses, entrances, guard);
        if let Some(lie) = table.lie {
            self.lie_about(lie, region, victim, &streams, spell);
        }

        let path = || entrances.iter().chain(guard).filter(|(_, part)| *part > 0.0).map(|&(k, _)| k);
        if table.loss > 0.0 || table.delay_ms[1] > 0.0 {
            let routers = path().filter(|&k| !carrier.routers[k].lies).collect();
            let effect = Effect::Drowning { loss: table.loss, delay_ms: table.delay_ms };
            self.troubles.push(Trouble { spell, routers, effect });
        }
        let pps = streams.iter().map(|stream| stream.pps).sum();
        let lying =
            |group: &mut dyn Iterator<Item = usize>| group.filter(|&k| carrier.routers[k].lies).count();
        let is_mitigated = table.scrubbed_after_s.or(table.discarded_after_s).is_some();
        let attack = TrueAttack {
            expect: table.expect,
            within_ms: table.within_ms,
            vectors: table.vectors.clone(),
            pulses,
            is_mitigated,
            liars: table.lie.map_or(0, |_| {
                lying(&mut carrier.entrances(region)).max(lying(&mut guard.iter().map(|it| it.0)))
            }),
            ..self.on_path(region, entrances, guard, pps, table.loss)
        };
        let (kind, label) = (EventKind::Attack(attack), label(table, &streams, entrances.len()));
        let (ramp_s, target, bps) = (table.ramp_s, Some(victim), table.gbps * 1e9);
        self.events.push(Event { kind, label, region, spell, ramp_s, target, pps, bps });
    }

    /// What follows from the path of a flood of `pps`, whose routers lose the share `loss` of their datagrams.
    pub fn on_path(
        &self,
        region: usize,
        entrances: &[(usize, f64)],
        guard: &[(usize, f64)],
        pps: f64,
        loss: f64,
    ) -> TrueAttack {
        let carrier = self.carrier;
        let samples = |parts: &[(usize, f64)], roster| self.trimmed(parts, roster, pps) * (1.0 - loss);
        let in_cell = |cell: &Range<usize>| {
            let parts: Vec<_> = entrances.iter().copied().filter(|(k, _)| cell.contains(k)).collect();
            samples(&parts, cell.len())
        };
        let path = entrances.iter().chain(guard).filter(|(_, part)| *part > 0.0);
        let mut regions: Vec<_> = path.map(|&(k, _)| carrier.routers[k].region).collect();
        regions.dedup();
        TrueAttack {
            regions,
            entrances: entrances.iter().map(|&(k, _)| k).collect(),
            cell_samples: carrier.cells[region].iter().map(in_cell).fold(0.0, f64::max),
            guard_samples: samples(guard, guard.len()),
            believed: [(entrances, carrier.entrances(region).len()), (guard, guard.len())]
                .into_iter()
                .filter(|(parts, _)| !parts.is_empty())
                .map(|(parts, roster)| self.without_loudest(parts.iter().map(|it| it.1), roster))
                .fold(1.0, f64::min),
            is_limited: entrances.iter().chain(guard).any(|&(k, part)| {
                let router = &carrier.routers[k];
                (pps * part + router.pps) / f64::from(router.sampling) > carrier.table.limit
            }),
            cache_s: carrier.cache_s(),
            ..TrueAttack::default()
        }
    }

    fn route_flood(
        &mut self,
        table: &Attack,
        streams: &[Stream],
        pulses: &[Spell],
        entrances: &[(usize, f64)],
        guard: &[(usize, f64)],
    ) {
        let is_hidden = matches!(table.lie, Some(Lie::Hide | Lie::Dilute | Lie::Poison | Lie::Decoy));
        let shown = |parts: &[(usize, f64)]| {
            routes(parts.iter().copied().filter(|&(k, _)| !(is_hidden && self.carrier.routers[k].lies)))
        };
        let (entrances, guard, onset_s) = (shown(entrances), shown(guard), streams[0].rise.start_s);
        let after = |after_s: Option<f64>| onset_s + after_s.unwrap_or(f64::INFINITY);
        let discarded_s = after(table.discarded_after_s);
        let scrubbed_s = after(table.scrubbed_after_s).min(discarded_s);
        for stream in streams {
            let (passed, dropped) =
                (Arc::new(stream.clone()), Stream { is_discarded: true, ..stream.clone() });
            let stages = [
                (&passed, &entrances, onset_s, discarded_s),
                (&Arc::new(dropped), &entrances, discarded_s, f64::INFINITY),
                (&passed, &guard, onset_s, scrubbed_s),
            ];
            for (stream, routes, from_s, until_s) in stages {
                self.play_pulses(stream, routes, pulses, from_s..until_s);
            }
        }
    }

    /// Plays as much of the pulses as lies `within` these seconds.
    pub fn play_pulses(
        &mut self,
        stream: &Arc<Stream>,
        routes: &Routes,
        pulses: &[Spell],
        within: Range<f64>,
    ) {
        let cut =
            |it: &Spell| Spell { start_s: it.start_s.max(within.start), end_s: it.end_s.min(within.end) };
        let spells = pulses.iter().map(cut).filter(|spell| spell.start_s < spell.end_s);
        self.legs.extend(spells.map(|spell| Leg { stream: stream.clone(), spell, routes: routes.clone() }));
    }

    /// The samples a second that a group's honest routers take of `pps`, without their own f loudest.
    fn trimmed(&self, parts: &[(usize, f64)], roster: usize, pps: f64) -> f64 {
        let honest = parts.iter().map(|&(k, part)| (&self.carrier.routers[k], part)).filter(|it| !it.0.lies);
        let samples = honest.map(|(router, part)| {
            let [flood, usual] = [pps * part, router.pps].map(|pps| pps / f64::from(router.sampling));
            flood * (self.carrier.table.limit / (flood + usual)).min(1.0)
        });
        self.without_loudest(samples, roster)
    }

    fn without_loudest(&self, figures: impl Iterator<Item = f64>, roster: usize) -> f64 {
        let mut figures: Vec<_> = figures.collect();
        figures.sort_by(|a, b| b.total_cmp(a));
        figures.iter().skip(self.carrier.tolerance.liars(roster)).fold(0.0, |sum, figure| sum + figure)
    }
}

fn label(table: &Attack, streams: &[Stream], entrances: usize) -> String {
    let part = |(vector, stream): (_, &Stream)| {
        let (shape, sources) = (stream.blend.shapes[0].1, stream.blend.sources);
        let ([least, most], port) = (shape.bytes, shape.destination_port);
        format!("{vector:?} ({least}-{most} bytes to port {port:?}, {sources} sources)")
    };
    let vectors: Vec<_> = table.vectors.iter().zip(streams).map(part).collect();
    let remarks = [
        table.busy.map(|role| format!(", on a busy {role:?}")),
        table.pulse_s.map(|[on_s, off_s]| format!(", {on_s:.1} s on and {off_s:.1} s off")),
        table.hop_s.map(|_| ", hopping".to_owned()),
        (table.loss > 0.0).then(|| format!(", {:.0}% lost", table.loss * 100.0)),
        table.scrubbed_after_s.map(|_| ", scrubbed".to_owned()),
        table.discarded_after_s.map(|_| ", discarded".to_owned()),
        table.lie.map(|lie| format!(", liars {lie:?}")),
    ];
    format!(
        "{} by {entrances} entrances{}",
        vectors.join(" + "),
        remarks.into_iter().flatten().collect::<String>()
    )
}
