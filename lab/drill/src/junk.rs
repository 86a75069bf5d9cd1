//! Datagrams with no valid key, sent only to the report port of one of the stage's own servers.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use floodwatch_audit::{Span, UnixUs};
use floodwatch_model::keys::{CollectorKey, SenderKey};
use floodwatch_model::names::ServerName;
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::{self, CellTag, Header, Kind};
use floodwatch_synth::Scenario;
use floodwatch_synth::scenario::{Junk, JunkKind, Servers};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::clock;
use crate::options::Shared;
use crate::plan::{DEAFENS, Plan};
use crate::records::{Junked, Part, RecordFile};
use crate::stage::Stage;
use crate::wire::{BATCH, LEN, Wire, report_addresses};

/// On loopback the sender pays for the kernel's receive path too, at about a microsecond a datagram.
const PPS_A_THREAD: f64 = 400_000.0;
const MOST_THREADS: usize = 16;
const PORTS_A_THREAD: usize = 16;
/// A sender that falls further behind gives those datagrams up, and does not send them in a burst.
const MOST_BEHIND: Duration = Duration::from_millis(20);

/// The tables that aim at `server`.
pub fn tables(scenario: &Scenario, server: usize) -> impl Iterator<Item = &Junk> {
    scenario.junk.iter().filter(move |junk| match &junk.servers {
        Servers::Listed(servers) => servers.contains(&server),
        _ => true,
    })
}

/// Plays all of the scenario's junk for `server`, and writes a record.
pub fn run(shared: &Shared, stage: &Stage, server: usize, t0: UnixUs) -> Result<()> {
    let senders = senders_to(stage.topology(), &stage.topology().servers()[server].name);
    let plan = Plan::new(&stage.world, stage.topology(), t0).only(DEAFENS);
    let aim = Aim { server, address: report_addresses(stage)?[server], senders, plan };
    let mut shares = Vec::new();
    for junk in tables(stage.scenario(), server) {
        let threads = ((junk.pps / PPS_A_THREAD).ceil() as usize).clamp(1, MOST_THREADS);
        for spell in junk.schedule(stage.scenario().duration_s).spells() {
            shares.extend(vec![(junk.kind, Span::of(spell, t0), junk.pps / threads as f64); threads]);
        }
    }
    let mut total = Junked::default();
    thread::scope(|scope| {
        let aim = &aim;
        let senders: Vec<_> = (shares.iter().zip(stage.scenario().seed..))
            .map(|(&(kind, span, pps), seed)| scope.spawn(move || aim.send(kind, span, pps, seed)))
            .collect();
        senders
            .into_iter()
            .try_for_each(|sender| sender.join().expect("it does not panic").map(|sent| total.add(sent)))
    })?;
    RecordFile { t0, part: Part::Junk(total) }.write(&shared.records(), &format!("junk-{server}"))
}

/// The collectors that report to a server, with guessed keys and their cells. A made-up one if there are none.
fn senders_to(topology: &Topology, server: &ServerName) -> Vec<(SenderKey, CellTag)> {
    let cells =
        topology.collectors().iter().filter_map(|it| Some((it.id, topology.seat(*it.vantages.first()?)?.0)));
    let judged = cells.filter(|(_, cell)| cell.judges.contains(server));
    let senders: Vec<_> = judged.map(|(id, cell)| (id, CellTag::of(&cell.name))).collect();
    let senders = if senders.is_empty() { vec![Default::default()] } else { senders };
    let guess = |collector| CollectorKey { collector, generation: 0, secret: [0; 16] }.into();
    senders.into_iter().map(|(id, cell)| (guess(id), cell)).collect()
}

struct Aim {
    server: usize,
    address: SocketAddr,
    senders: Vec<(SenderKey, CellTag)>,
    plan: Plan,
}

impl Aim {
    fn send(&self, kind: JunkKind, span: Span, pps: f64, seed: u64) -> Result<Junked> {
        let mut wires = (0..PORTS_A_THREAD)
            .map(|_| Wire::towards(&[self.address]).map(Wire::for_runs))
            .collect::<Result<Vec<_>>>()?;
        let mut rng = SmallRng::seed_from_u64(seed);
        let planned = (span.length().as_secs_f64() * pps) as u64;
        let size = ((pps / 1e3) as usize).clamp(1, BATCH);
        let (mut batch, mut sent) = (vec![[0; LEN]; size], 0);
        for before in (0..planned).step_by(size) {
            let due = span.start + Duration::from_secs_f64(before as f64 / pps);
            clock::block_until(due);
            let now = clock::now();
            if now.since(due) < MOST_BEHIND && self.plan.until(self.server, DEAFENS, now).is_none() {
                let batch = &mut batch[..size.min((planned - before) as usize)];
                batch.fill_with(|| self.forge(kind, now, &mut rng));
                wires.rotate_left(1);
                sent += wires[0].send_run(batch.as_flattened(), self.address) as u64;
            }
        }
        Ok(Junked { planned, sent })
    }

    /// A lookalike is urgent news from one of this server's collectors, under a guessed key.
    fn forge(&self, kind: JunkKind, now: UnixUs, rng: &mut SmallRng) -> [u8; LEN] {
        let mut bytes = [0; LEN];
        rng.fill(&mut bytes[..]);
        if kind == JunkKind::Lookalike {
            let (ref key, cell) = self.senders[rng.random_range(0..self.senders.len())];
            let (stamp, sequence) = (now.into(), rng.random());
            let header =
                Header { kind: Kind::Links, cell, stamp, sequence, is_urgent: true, asks_for_note: true };
            bytes.copy_from_slice(header.seal_in_place(key, &mut [0; wire::MAX_LEN], LEN - wire::MIN_LEN));
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_judge::{Assignment, Authenticator};
    use floodwatch_model::keys::FleetSecret;
    use floodwatch_model::wire::DropReason;
    use floodwatch_synth::World;

    use super::*;

    #[test]
    fn a_lookalike_fails_only_at_the_authenticator() {
        let topology = World::new(&Scenario::parse("duration_s = 1").unwrap()).topology(3).unwrap();
        let server = &topology.servers()[0].name;
        let authenticator = Authenticator::new(&Assignment::all(&topology, server), &FleetSecret([7; 32]));
        let senders = senders_to(&topology, server);
        let aim = Aim { server: 0, address: "127.0.0.1:0".parse().unwrap(), senders, plan: Plan::default() };
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..1000 {
            let lookalike = aim.forge(JunkKind::Lookalike, clock::now(), &mut rng);
            assert_eq!(authenticator.open(&lookalike, &mut [0; _]).err(), Some(DropReason::Forged));
        }
    }
}
