//! Samples that only the liars take. They know the traffic, and act together.

use floodwatch_synth::Spell;
use floodwatch_synth::scenario::{Forgery, ForgeryKind, Lie, Role};
use ipnet::IpNet;
use rand::{Rng, RngCore};

use super::writer::Writer;
use crate::draw::Draw;
use crate::roles;
use crate::shape::{Blend, Target};
use crate::stream::{Effect, Routes, Stream, Trouble, routes};
use crate::truth::{Event, EventKind};
use crate::vectors::{COMMON, flood};

const INFLATION: u32 = 1000;
/// How long they work on a normal before a flood, and keep a flood up after it.
const PATIENCE_S: f64 = 40.0;
const DECOYS: u32 = 300;

impl Writer<'_> {
    /// The liars of a region's entrances share a forged stream, and so do those of the victim's guard.
    fn liars(&self, region: usize, victim: IpNet) -> Routes {
        let lies = |k: &usize| self.carrier.routers[*k].lies;
        let entrances: Vec<_> = self.carrier.entrances(region).filter(lies).collect();
        let guard: Vec<_> = self.carrier.owner(victim).guard.iter().map(|it| it.0).filter(lies).collect();
        routes(
            [entrances, guard].iter().flat_map(|group| group.iter().map(|&k| (k, 1.0 / group.len() as f64))),
        )
    }

    fn inflate(&mut self, liars: &Routes, spell: Spell) {
        let routers = liars.iter().map(|&(k, _)| k).collect();
        self.troubles.push(Trouble { spell, routers, effect: Effect::Inflating(INFLATION) });
    }

    pub fn lie_about(&mut self, lie: Lie, region: usize, victim: IpNet, streams: &[Stream], spell: Spell) {
        let liars = self.liars(region, victim);
        let around = self.carrier.owner(victim).prefixes[usize::from(victim.addr().is_ipv6())];
        for stream in streams.iter().cloned() {
            let pps = stream.pps * 10.0;
            let (forged, spell) = match lie {
                Lie::Hide => return,
                Lie::Inflate => return self.inflate(&liars, spell),
                Lie::Dilute => (Stream { blend: roles::backbone(), pps, ..stream }, spell),
                Lie::Widen => (Stream { target: Target::Prefix(around), pps, ..stream }, spell),
                Lie::Decoy => {
                    (Stream { target: Target::Hosts(around, DECOYS), pps: pps * 3.0, ..stream }, spell)
                }
                Lie::Hold => (stream, Spell { start_s: spell.end_s - 1.0, end_s: spell.end_s + PATIENCE_S }),
                Lie::Poison => {
                    let before = Spell { start_s: spell.start_s - PATIENCE_S, end_s: spell.start_s };
                    (Stream { pps, ..stream }.rising(before.start_s, PATIENCE_S * 0.75), before)
                }
            };
            self.play(forged, spell, liars.clone());
        }
    }

    /// Makes a service look like a flood: its commonest packet at one size, from ever new sources.
    pub fn frame(&mut self, region: usize, net: IpNet, service: &Stream, spell: Spell) {
        let mut shape = service.blend.shapes[0].1;
        shape.bytes[0] = shape.bytes[1];
        let forged =
            Stream { blend: Blend::new(1e9, vec![(1.0, shape)]), pps: service.pps * 20.0, ..service.clone() };
        self.play(forged, spell, self.liars(region, net));
    }

    pub fn forgery(&mut self, table: &Forgery, region: usize, spell: Spell) {
        let (victim, stream, label) = if table.kind == ForgeryKind::Echo {
            let found = self.find_busy_host(region, |host| host.entrances == 1);
            let (place, host) = found.unwrap_or_else(|| self.busy_host(region, Role::Iperf));
            let real = Stream::clone(&self.standing[place].stream);
            let pps = real.pps * self.rng.random_range(1.0..10.0);
            (host.net, Stream { pps, ..real }, format!("liars echo a {:?}", host.role))
        } else {
            let victim = table.victim.unwrap_or_else(|| self.address(region, 32));
            let vector = table.vector.unwrap_or_else(|| self.rng.weighted(&COMMON));
            let blend = flood(vector, &mut self.rng);
            let stream = Stream::of_gbps(self.rng.next_u64(), blend, Target::Prefix(victim), table.gbps);
            (victim, stream, format!("liars forge {vector:?} ({:?})", table.kind))
        };
        let liars = self.liars(region, victim);
        if table.kind == ForgeryKind::Inflate {
            self.inflate(&liars, spell);
        }
        let (kind, target, pps, bps) = (EventKind::Forgery, Some(victim), stream.pps, stream.bps());
        self.events.push(Event { kind, label, region, spell, ramp_s: 0.0, target, pps, bps });
        self.play(stream, spell, liars);
    }
}
