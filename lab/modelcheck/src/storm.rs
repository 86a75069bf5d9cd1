//! Random moves: links that open for a moment, stall, lose and repeat; slow disks; crashes; and old
//! or empty disks.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use floodwatch_ledger::{MemoryStore, Standing};
use floodwatch_model::verdict::Ruling;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, Pace};
use crate::promises::Breach;
use crate::server::{Input, Shape};

const HEALING: Duration = Duration::from_secs(10);
const MS: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
enum Move {
    Propose,
    Withdraw,
    Read,
    Crash,
    CrashAll,
    Harm,
    Snapshot,
    /// One server hears a few others, who hear nothing.
    Listen,
    /// One server talks with a few others, who do not hear each other.
    Star,
    /// A few servers all hear each other.
    Clique,
    /// All servers catch up, so that they meet in one slot again.
    Gather,
}

/// With the greatest weight that each may get.
const MOVES: [(Move, f64); 11] = [
    (Move::Propose, 20.0),
    (Move::Withdraw, 1.0),
    (Move::Read, 10.0),
    (Move::Crash, 2.0),
    (Move::CrashAll, 0.1),
    (Move::Harm, 8.0),
    (Move::Snapshot, 2.0),
    (Move::Listen, 20.0),
    (Move::Star, 20.0),
    (Move::Clique, 5.0),
    (Move::Gather, 2.0),
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Proposals {
    Any,
    /// Only two attacks, for the first slot.
    TwoRivals,
}

#[derive(Clone)]
pub struct Storm {
    shape: Shape,
    proposals: Proposals,
    cluster: Cluster,
    /// Each run has a mix of its own, since no single mix finds every bug.
    weights: [(Move, f64); MOVES.len()],
    /// The chance that a link is bad, rather than sound or cut.
    leaks: f64,
    snapshots: Vec<Vec<MemoryStore>>,
}

fn calm() -> Pace {
    Pace::new(MS / 10, MS)
}

/// Late enough for its sender to have crashed and recovered in between.
fn bad() -> Pace {
    Pace { loss: 0.3, repeat: 0.3, ..Pace::new(MS, MS * 100) }
}

impl Storm {
    pub fn new(shape: Shape, proposals: Proposals, seed: u64) -> Self {
        let cluster = Cluster::new(shape, calm(), calm(), seed);
        let snapshots = vec![vec![MemoryStore::default()]; shape.servers()];
        Self { shape, proposals, cluster, weights: MOVES, leaks: 0.0, snapshots }.fork(seed)
    }

    /// A copy that goes its own way.
    pub fn fork(&self, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let weights = MOVES.map(|(step, most)| (step, most * rng.random::<f64>()));
        let leaks = [0.0, 0.0, 0.03, 0.3][rng.random_range(0..4)];
        let mut fork = Self { weights, leaks, ..self.clone() };
        fork.cluster.rng = rng;
        fork
    }

    /// What each member holds and whether it is ready, whichever is which; and how much was shown.
    pub fn situation(&self) -> (Vec<u64>, usize) {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let members = self.cluster.servers[..self.shape.members].iter();
        let mut disks: Vec<_> = members
            .map(|member| {
                hasher.hash_one((member.disk.tips(), member.seq(), member.standing() == Standing::Ready))
            })
            .collect();
        disks.sort_unstable();
        (disks, self.cluster.promises.shown.len())
    }

    pub fn step(&mut self) -> Result<(), Breach> {
        let Cluster { rng, servers, .. } = &mut self.cluster;
        let server = rng.random_range(0..servers.len());
        let share = rng.random_range(0.15..0.7);
        let few: Vec<_> = (0..servers.len()).map(|_| rng.random_bool(share)).collect();
        match self.weights.choose_weighted(rng, |(_, weight)| *weight).expect("some weight is positive").0 {
            Move::Propose => self.propose(server),
            Move::Withdraw => self.cluster.apply(server, Input::Withdraw),
            Move::Read => self.cluster.apply(server, Input::Read),
            Move::Crash => self.restart(server, None),
            Move::CrashAll => (0..servers.len()).for_each(|server| self.restart(server, None)),
            Move::Harm if self.shape.may_harm(server, |k| servers[k].harmed) => {
                let disk = self.snapshots[server].choose(rng).cloned();
                self.restart(server, disk);
            }
            Move::Harm => {}
            Move::Snapshot => self.snapshots[server].push(servers[server].disk.clone()),
            Move::Listen => self.talk(|from, to| few[from] && to == server),
            Move::Star => self.talk(|from, to| (few[from] && to == server) || (few[to] && from == server)),
            Move::Clique => self.talk(|from, to| few[from] && few[to]),
            Move::Gather => self.talk(|_, _| true),
        }
        self.tempt_laggards();
        self.cluster.promises.breach.map_or(Ok(()), Err)
    }

    fn propose(&mut self, server: usize) {
        let Cluster { rng, servers, .. } = &mut self.cluster;
        let (status, mark) = match self.proposals {
            Proposals::Any => {
                (if rng.random_bool(0.7) { Ruling::Attack } else { Ruling::Clear }, rng.random())
            }
            Proposals::TwoRivals if servers[server].seq() == 0 => (Ruling::Attack, rng.random_range(0..2)),
            Proposals::TwoRivals => return,
        };
        self.cluster.apply(server, Input::Propose { status, mark });
    }

    /// If a majority has not learned the latest verdict, they try to read past it and to replace it.
    fn tempt_laggards(&mut self) {
        let Cluster { rng, servers, promises, .. } = &mut self.cluster;
        let behind = (0..self.shape.members).filter(|&k| servers[k].seq() < promises.shown.len() as u64);
        let majority = self.shape.members / 2 + 1;
        let size = rng.random_range(majority..=majority + 1);
        let few = behind.choose_multiple(rng, size);
        if few.len() >= majority && rng.random_bool(0.5) {
            self.cluster.apply(few[0], Input::Read);
            self.propose(few[0]);
            self.talk(|from, to| few.contains(&from) && few.contains(&to));
        }
    }

    /// The write in flight may or may not have reached the disk. Half of the time the server then gets
    /// a chance to recover from a bare majority, while everything else stands still.
    fn restart(&mut self, server: usize, disk: Option<MemoryStore>) {
        let Cluster { rng, servers, .. } = &mut self.cluster;
        if let Some(batch) = servers[server].writing.pop_front().filter(|_| rng.random()) {
            servers[server].disk.write(&batch);
        }
        let others = (0..self.shape.members).filter(|member| *member != server);
        let (nonce, prompt) = (rng.random(), rng.random());
        let few = others.choose_multiple(rng, self.shape.members / 2 + 1);
        self.cluster.apply(server, Input::Restart { disk, nonce });
        if prompt {
            self.talk(|from, to| {
                (few.contains(&from) && to == server) || (few.contains(&to) && from == server)
            });
        }
    }

    /// Opens some links for a moment. Letting news spread only a little keeps slots half decided for long,
    /// and that is where the bugs are.
    fn talk(&mut self, is_open: impl Fn(usize, usize) -> bool) {
        self.cluster.open_only(calm(), is_open);
        let Cluster { rng, links, disks, .. } = &mut self.cluster;
        links.iter_mut().flatten().filter(|_| rng.random_bool(self.leaks)).for_each(|link| *link = bad());
        disks.fill_with(|| if rng.random_bool(0.1) { bad() } else { calm() });
        let moment = MS.mul_f64(rng.random_range(0.0..15.0));
        (0..self.shape.servers()).for_each(|server| self.cluster.apply(server, Input::Tick));
        self.cluster.run_for(moment);
        self.cluster.open_only(calm(), |_, _| false);
    }

    /// Joins a bare majority of the running members, if there is one. They must commit one member's attack
    /// and finish its read, whatever state the others have left them in.
    pub fn go_on_with_a_majority(&mut self) -> Result<(), Breach> {
        let (cluster, majority) = (&mut self.cluster, self.shape.members / 2 + 1);
        cluster.disks.fill(calm());
        // What is still on its way may send a member back into recovery.
        cluster.run_for(bad().jitter * 3);
        let running = (0..self.shape.members).filter(|&k| cluster.servers[k].standing() == Standing::Ready);
        let few = running.choose_multiple(&mut cluster.rng, majority);
        let Some(&proposer) = few.choose(&mut cluster.rng).filter(|_| few.len() == majority) else {
            return Ok(());
        };
        few.iter().for_each(|&member| cluster.apply(member, Input::Withdraw));
        cluster.open_only(calm(), |from, to| few.contains(&from) && few.contains(&to));
        let target = few.iter().map(|&k| cluster.servers[k].seq()).max().unwrap_or(0) + 1;
        let mut went_on = cluster.run_until(HEALING, |c| c.servers[proposer].seq() + 1 >= target);
        cluster.apply(proposer, Input::Propose { status: Ruling::Attack, mark: 0 });
        went_on &= cluster.run_until(HEALING, |c| few.iter().all(|&k| c.servers[k].seq() >= target));
        cluster.apply(proposer, Input::Read);
        went_on &= cluster.run_until(HEALING, |c| !c.promises.is_reading(proposer));
        let is_running = |&k: &usize| cluster.servers[k].standing() == Standing::Ready;
        let is_stuck = !went_on && few.iter().all(is_running);
        cluster.promises.breach.or(is_stuck.then_some(Breach::Stuck)).map_or(Ok(()), Err)
    }

    /// Returns how many verdicts were shown.
    pub fn heal(&mut self) -> Result<usize, Breach> {
        let cluster = &mut self.cluster;
        cluster.links.iter_mut().flatten().chain(&mut cluster.disks).for_each(|pace| *pace = calm());
        let caught_up = |c: &Cluster| {
            let shown = c.promises.shown.len() as u64;
            let whole = c
                .servers
                .iter()
                .all(|s| s.seq() >= shown && s.writing.is_empty() && s.standing() == Standing::Ready);
            whole && !c.promises.reads_open()
        };
        let mut healed = cluster.run_until(HEALING, caught_up);
        let before = cluster.promises.shown.len();
        // One member's attack must be enough, and so must a majority's clears, whatever their epochs.
        let (status, proposers) = if cluster.rng.random() {
            (Ruling::Attack, 1)
        } else {
            (Ruling::Clear, self.shape.members / 2 + 1)
        };
        for member in 0..proposers {
            let mark = cluster.rng.random();
            cluster.apply(member, Input::Propose { status, mark });
        }
        (0..cluster.servers.len()).for_each(|server| cluster.apply(server, Input::Read));
        healed &= cluster.run_until(HEALING, |c| c.promises.shown.len() > before && caught_up(c));
        match cluster.promises.breach {
            Some(breach) => Err(breach),
            None if !healed => Err(Breach::Stuck),
            None if cluster.servers.iter().any(|s| s.history() != cluster.promises.shown) => {
                Err(Breach::Lost)
            }
            None => Ok(cluster.promises.shown.len()),
        }
    }
}
