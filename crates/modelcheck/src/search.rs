//! Long random runs: links that stall, lose and repeat, slow disks, crashes, and old or empty disks.
//! Each run ends by healing everything, and then demands progress and a whole history.

use std::time::Duration;

use floodwatch_ledger::{MemoryStore, Standing};
use floodwatch_model::verdict::Ruling;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::cluster::{Cluster, Pace};
use crate::promises::Breach;
use crate::server::{Input, Shape};

const STEPS: usize = 600;
const HEALING: Duration = Duration::from_secs(10);
const MS: Duration = Duration::from_millis(1);

/// How many verdicts the run showed, or the first promise that it broke. A seed replays exactly.
pub fn run(shape: Shape, seed: u64) -> Result<usize, Breach> {
    let mut storm = Storm::new(shape, seed);
    for _ in 0..STEPS {
        storm.step();
        storm.cluster.promises.breach.map_or(Ok(()), Err)?;
    }
    storm.heal()?;
    Ok(storm.cluster.promises.shown.len())
}

#[derive(Clone, Copy)]
enum Move {
    Propose,
    Withdraw,
    Read,
    Rewire,
    Crash,
    CrashAll,
    Harm,
    Snapshot,
}

struct Storm {
    shape: Shape,
    cluster: Cluster,
    /// Each run has a mix of its own, since no single mix finds every bug.
    weights: [(Move, f64); 8],
    longest_pause: Duration,
    snapshots: Vec<Vec<MemoryStore>>,
}

fn calm() -> Pace {
    Pace::new(MS / 10, MS)
}

impl Storm {
    fn new(shape: Shape, seed: u64) -> Self {
        let mut cluster = Cluster::new(shape, calm(), calm(), seed);
        let weights = [
            (Move::Propose, 20.0),
            (Move::Withdraw, 1.0),
            (Move::Read, 20.0),
            (Move::Rewire, 10.0),
            (Move::Crash, 1.0),
            (Move::CrashAll, 0.1),
            (Move::Harm, 10.0),
            (Move::Snapshot, 2.0),
        ]
        .map(|(step, most)| (step, most * cluster.rng.random::<f64>()));
        let longest_pause = MS * (1 << cluster.rng.random_range(1..6));
        Self {
            shape,
            cluster,
            weights,
            longest_pause,
            snapshots: vec![vec![MemoryStore::default()]; shape.servers()],
        }
    }

    fn step(&mut self) {
        let Cluster { rng, servers, .. } = &mut self.cluster;
        let server = rng.random_range(0..servers.len());
        let pause = self.longest_pause.mul_f64(rng.random::<f64>().powi(2));
        match self.weights.choose_weighted(rng, |(_, weight)| *weight).expect("some weight is positive").0 {
            Move::Propose => {
                let status = if rng.random_bool(0.7) { Ruling::Attack } else { Ruling::Clear };
                let mark = rng.random();
                self.cluster.apply(server, Input::Propose { status, mark });
            }
            Move::Withdraw => self.cluster.apply(server, Input::Withdraw),
            Move::Read => self.cluster.apply(server, Input::Read),
            Move::Rewire => self.rewire(),
            Move::Crash => self.restart(server, None),
            Move::CrashAll => (0..servers.len()).for_each(|server| self.restart(server, None)),
            Move::Harm if self.shape.may_harm(server, |k| servers[k].harmed) => {
                let disk = self.snapshots[server].choose(rng).cloned();
                self.restart(server, disk);
            }
            Move::Harm => {}
            Move::Snapshot => self.snapshots[server].push(servers[server].disk.clone()),
        }
        self.cluster.run_for(pause);
    }

    /// The write in flight may or may not have reached the disk.
    fn restart(&mut self, server: usize, disk: Option<MemoryStore>) {
        let Cluster { rng, servers, .. } = &mut self.cluster;
        if let Some(batch) = servers[server].writing.take().filter(|_| rng.random()) {
            servers[server].disk.write(&batch);
        }
        let nonce = rng.random();
        self.cluster.apply(server, Input::Restart { disk, nonce });
    }

    /// Leaves a random group of servers well connected, and gives every other link a fault of its own.
    fn rewire(&mut self) {
        let Cluster { rng, links, disks, .. } = &mut self.cluster;
        let mut group: Vec<_> = (0..links.len()).collect();
        group.shuffle(rng);
        group.truncate(rng.random_range(0..=links.len()));
        let stalled = Pace::new(self.longest_pause, self.longest_pause * 8);
        let faults = [
            calm(),
            stalled,
            stalled,
            Pace::CUT,
            Pace::CUT,
            Pace { loss: 0.4, repeat: 0.4, ..Pace::new(MS, self.longest_pause) },
        ];
        for (from, links) in links.iter_mut().enumerate() {
            for (to, link) in links.iter_mut().enumerate() {
                let inside = group.contains(&from) && group.contains(&to);
                *link = if inside { calm() } else { faults[rng.random_range(0..faults.len())] };
            }
            disks[from] = if rng.random_bool(0.1) { stalled } else { calm() };
        }
    }

    fn heal(&mut self) -> Result<(), Breach> {
        let cluster = &mut self.cluster;
        cluster.links.iter_mut().flatten().chain(&mut cluster.disks).for_each(|pace| *pace = calm());
        let caught_up = |c: &Cluster| {
            let shown = c.promises.shown.len() as u64;
            let whole = c
                .servers
                .iter()
                .all(|s| s.seq() >= shown && s.writing.is_none() && s.standing() == Standing::Ready);
            whole && !c.promises.reads_open()
        };
        let mut healed = cluster.run_until(HEALING, caught_up);
        let before = cluster.promises.shown.len();
        cluster.apply(0, Input::Propose { status: Ruling::Attack, mark: 0 });
        (0..cluster.servers.len()).for_each(|server| cluster.apply(server, Input::Read));
        healed &= cluster.run_until(HEALING, |c| c.promises.shown.len() > before && caught_up(c));
        match cluster.promises.breach {
            Some(breach) => Err(breach),
            None if !healed => Err(Breach::Stuck),
            None if cluster.servers.iter().any(|s| s.history() != cluster.promises.shown) => {
                Err(Breach::Lost)
            }
            None => Ok(()),
        }
    }
}
