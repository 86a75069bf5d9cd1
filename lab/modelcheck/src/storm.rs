//! Random moves: links that open for a moment, stall, lose and repeat; slow disks; crashes; old, empty and
//! damaged disks; restored machines; and changes of members, wise or not.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::rc::Rc;
use std::time::Duration;

use floodwatch_ledger::{Gap, Link, MemoryStore, Meta, Slot, Standing};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, Pace, Snapshot};
use crate::promises::Breach;
use crate::server::{Change, Input, Server, Shape, index};

const HEALING: Duration = Duration::from_secs(10);
/// A machine takes at least this long to restore, which is what the log relies on.
const RESTORING: Duration = Duration::from_millis(450);
const MS: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
enum Move {
    Propose,
    Withdraw,
    Read,
    Crash,
    CrashAll,
    Harm,
    /// Of a disk, and of a whole machine.
    Snapshot,
    Restore,
    Damage,
    /// An operator asks for other members.
    Want,
    /// A voter proposes any change of one server.
    Force,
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
const MOVES: [(Move, f64); 15] = [
    (Move::Propose, 20.0),
    (Move::Withdraw, 1.0),
    (Move::Read, 10.0),
    (Move::Crash, 2.0),
    (Move::CrashAll, 0.1),
    (Move::Harm, 8.0),
    (Move::Snapshot, 2.0),
    (Move::Restore, 1.0),
    (Move::Damage, 1.0),
    (Move::Want, 0.5),
    (Move::Force, 6.0),
    (Move::Listen, 20.0),
    (Move::Star, 20.0),
    (Move::Clique, 5.0),
    (Move::Gather, 2.0),
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Proposals {
    Any,
    /// Only two, for the first slot.
    TwoRivals,
    /// The same, or a change of the last member or the first learner, for the first three slots.
    FewChanges,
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
    disks: Vec<Vec<MemoryStore>>,
    machines: Vec<Option<Rc<Snapshot>>>,
    damaged: Vec<(usize, Link)>,
    /// How many slots had been shown when each disk was last harmed.
    owed: Vec<u64>,
    /// A disk was harmed while others were still filling in their history, so an old slot may be gone.
    may_have_holes: bool,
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
        let shape = Shape { slots_per_checkpoint: Some(1 + seed % 7), ..shape };
        let cluster = Cluster::new(shape, calm(), calm(), seed);
        let (disks, machines) =
            (vec![vec![MemoryStore::default()]; shape.servers()], vec![None; shape.servers()]);
        Self {
            shape,
            proposals,
            cluster,
            weights: MOVES,
            leaks: 0.0,
            disks,
            machines,
            damaged: Vec::new(),
            owed: vec![1; shape.servers()],
            may_have_holes: false,
        }
        .fork(seed)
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

    /// What each server holds and whether it has recovered, whichever is which; and how much was shown.
    pub fn situation(&self) -> (Vec<u64>, usize) {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let count =
            if self.proposals == Proposals::TwoRivals { self.shape.members } else { self.shape.servers() };
        let mut disks: Vec<_> = self.cluster.servers[..count]
            .iter()
            .map(|s| {
                hasher.hash_one((
                    s.disk.meta.as_ref().map(Meta::tip),
                    s.seq(),
                    s.ledger.has_recovered(),
                    s.is_restored(),
                ))
            })
            .collect();
        disks.sort_unstable();
        (disks, self.cluster.promises.shown.len())
    }

    pub fn step(&mut self) -> Result<(), Breach> {
        let count = self.shape.servers();
        let rng = &mut self.cluster.rng;
        let server = rng.random_range(0..count);
        let share = rng.random_range(0.15..0.7);
        let few: Vec<_> = (0..count).map(|_| rng.random_bool(share)).collect();
        match self.weights.choose_weighted(rng, |(_, weight)| *weight).expect("some weight is positive").0 {
            Move::Propose => self.propose(server),
            Move::Withdraw => self.cluster.apply(server, Input::Withdraw),
            Move::Read => self.cluster.apply(server, Input::Read),
            Move::Crash => self.restart(server, None),
            Move::CrashAll => (0..count).for_each(|server| self.restart(server, None)),
            Move::Harm | Move::Restore if !self.cluster.may_harm(server) => {}
            Move::Harm => {
                self.note_harm(server);
                let disk = self.disks[server].choose(&mut self.cluster.rng).cloned();
                self.restart(server, disk);
            }
            Move::Snapshot => {
                self.disks[server].push(self.cluster.servers[server].disk.clone());
                self.machines[server] = Some(self.cluster.snapshot(server).into());
            }
            Move::Restore => self.restore(server),
            Move::Damage => self.damage(server),
            Move::Want => self.want(server, &few),
            Move::Force => self.force(server),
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
        let input = match (self.proposals, servers[server].seq()) {
            // Some bodies take several pieces.
            (Proposals::Any, _) if rng.random_bool(0.2) => Input::ProposeEntries(vec![
                vec![rng.random_range(2..=255); rng.random_range(600..3000)].into(),
            ]),
            (Proposals::Any, _) => Input::Propose(rng.random()),
            (Proposals::TwoRivals, 0) | (Proposals::FewChanges, 0..3) => {
                Input::Propose(rng.random_range(0..2))
            }
            _ => return,
        };
        self.cluster.apply(server, input);
    }

    fn want(&mut self, server: usize, unwanted: &[bool]) {
        let wanted = (0..unwanted.len()).filter(|k| !unwanted[*k]).fold(0u8, |bits, k| bits | 1 << k);
        if self.proposals == Proposals::Any && (2..=5).contains(&wanted.count_ones()) {
            self.cluster.apply(server, Input::Want(wanted));
        }
    }

    fn force(&mut self, server: usize) {
        let Cluster { rng, servers, .. } = &mut self.cluster;
        let subject = match (self.proposals, servers[server].seq()) {
            (Proposals::Any, _) => rng.random_range(0..servers.len()),
            (Proposals::FewChanges, 0..3) => rng.random_range(self.shape.members - 1..servers.len()),
            _ => return,
        };
        let voters = servers[server].voters();
        let change = match voters.contains(&subject) {
            false => Change::Add(subject),
            true if voters.len() <= 2 => return,
            true if self.proposals == Proposals::FewChanges || rng.random() => Change::Fence(subject),
            true => Change::Remove(subject),
        };
        self.cluster.apply(server, Input::Force(change));
    }

    fn keeps_every_slot(&self, victim: usize) -> bool {
        let servers: Vec<_> = self.cluster.servers.iter().collect();
        let is_short =
            |k: usize| servers[k].disk.slots.range(..=self.owed[k]).count() < self.owed[k] as usize;
        self.cluster.promises.may_join(victim, &servers, |k| servers[k].harmed || is_short(k))
    }

    fn note_harm(&mut self, server: usize) {
        self.may_have_holes |= !self.keeps_every_slot(server);
        self.owed[server] = self.cluster.promises.shown.len() as u64;
    }

    /// Only a slot that a checkpoint covers.
    fn damage(&mut self, server: usize) {
        let Cluster { rng, servers, .. } = &mut self.cluster;
        let disk = &servers[server].disk;
        let number =
            rng.random_range(0..=disk.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.link.number));
        if let Some(link) = disk.slots.get(&number).map(Slot::link).filter(|_| self.keeps_every_slot(server))
        {
            self.note_harm(server);
            self.damaged.push((server, link));
            self.cluster.apply(server, Input::Damage(number));
        }
    }

    fn restore(&mut self, server: usize) {
        let Some(machine) = self.machines[server].clone() else { return };
        self.cluster.run_for(RESTORING);
        if self.cluster.may_harm(server) {
            self.note_harm(server);
            self.cluster.restore(server, &machine);
        }
    }

    /// If some have not learned the latest slot, they try to read past it and to replace it.
    fn tempt_laggards(&mut self) {
        let Cluster { rng, servers, promises, .. } = &mut self.cluster;
        let behind = || (0..servers.len()).filter(|&k| servers[k].seq() < promises.seq());
        let Some(voters) = behind().choose(rng).map(|k| servers[k].voters()) else { return };
        let majority = voters.len() / 2 + 1;
        let size = rng.random_range(majority..=majority + 1);
        let few = behind().filter(|k| voters.contains(k)).choose_multiple(rng, size);
        if few.len() >= majority && rng.random_bool(0.5) {
            self.cluster.apply(few[0], Input::Read);
            self.propose(few[0]);
            self.talk(|from, to| few.contains(&from) && few.contains(&to));
        }
    }

    /// The write in flight may or may not have reached the disk. Half of the time the server then gets
    /// a chance to recover from a few others, while everything else stands still.
    fn restart(&mut self, server: usize, disk: Option<MemoryStore>) {
        let Cluster { rng, servers, promises, .. } = &mut self.cluster;
        if let Some(write) = servers[server].writing.pop_front().filter(|_| rng.random()) {
            servers[server].disk.write(&write);
        }
        let voters = &promises.members().voters;
        let (nonce, prompt) = (rng.random(), rng.random());
        let size = voters.len().div_ceil(2) + usize::from(rng.random_bool(0.2));
        let few = voters.iter().map(index).filter(|voter| *voter != server).choose_multiple(rng, size);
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

    /// Joins a bare majority of the latest voters, if so many have recovered. They must commit and finish a read,
    /// whatever state the others have left them in.
    pub fn go_on_with_a_majority(&mut self) -> Result<(), Breach> {
        let cluster = &mut self.cluster;
        if self.shape.is_traced {
            println!("{:.4?} a copy of the cluster tries a bare majority, until time goes back", cluster.now);
        }
        cluster.disks.fill(calm());
        // What is still on its way may send a member back into recovery.
        cluster.run_for(bad().jitter * 3);
        let (members, target) = (cluster.promises.members().clone(), cluster.promises.seq() + 1);
        let running = members.voters.iter().map(index).filter(|&k| cluster.servers[k].ledger.has_recovered());
        let few = running.choose_multiple(&mut cluster.rng, members.majority());
        let knows_them = |k: &usize| cluster.servers[*k].ledger.members() == Some(&members);
        let Some(proposer) = few.iter().copied().find(knows_them).filter(|_| few.len() == members.majority())
        else {
            return Ok(());
        };
        // Their knowing the same members does not show that no other change lies between.
        let has_changed_since = cluster.promises.shown[cluster.servers[proposer].seq() as usize + 1..]
            .iter()
            .any(|slot| slot.members().is_some());
        few.iter().for_each(|&member| cluster.apply(member, Input::Withdraw));
        cluster.open_only(calm(), |from, to| few.contains(&from) && few.contains(&to));
        // A restored proposer may yet have to recover, which withdraws its proposal.
        let is_set = |server: &Server| server.seq() + 1 >= target && server.ledger.has_recovered();
        let mut went_on = cluster.run_until(HEALING, |c| is_set(&c.servers[proposer]));
        cluster.apply(proposer, Input::Propose(0));
        went_on &= cluster.run_until(HEALING, |c| few.iter().all(|&k| c.servers[k].seq() >= target));
        cluster.apply(proposer, Input::Read);
        went_on &= cluster.run_until(HEALING, |c| !c.promises.is_reading(proposer));
        let are_same = !has_changed_since
            && cluster.promises.shown[target as usize..].iter().all(|slot| slot.members().is_none());
        let is_stuck = !went_on && are_same && few.iter().all(|&k| cluster.servers[k].ledger.has_recovered());
        cluster.promises.breach.or(is_stuck.then_some(Breach::Stuck)).map_or(Ok(()), Err)
    }

    /// Every member must be readmitted, the members must be those last asked for, and every server must hold
    /// the whole history. Returns how many slots were shown.
    pub fn heal(&mut self) -> Result<usize, Breach> {
        let cluster = &mut self.cluster;
        cluster.links.iter_mut().flatten().chain(&mut cluster.disks).for_each(|pace| *pace = calm());
        cluster.run_for(bad().jitter * 3);
        let caught_up = |c: &Cluster| {
            let (members, wanted) = (c.promises.members(), c.servers[0].wanted);
            let voters = members.voters.iter().fold(0, |bits, voter| bits | 1 << index(voter));
            (if self.may_have_holes { c.is_caught_up() } else { c.is_at_rest() })
                && !c.promises.reads_open()
                && members.fenced.is_empty()
                && ([0, voters].contains(&wanted) || self.may_have_holes)
        };
        let mut healed = cluster.run_until(HEALING, caught_up);
        // A restart forgets damage that was found but not yet written down, so the scrub goes round again.
        for &(server, last) in &self.damaged {
            cluster.servers[server].ledger.on_damaged(Gap { first: last.number, last });
        }
        let before = cluster.promises.seq();
        cluster.apply(cluster.promises.members().voters.first().map_or(0, index), Input::Propose(0));
        (0..cluster.servers.len()).for_each(|server| cluster.apply(server, Input::Read));
        healed &= cluster.run_until(HEALING, |c| c.promises.seq() > before && caught_up(c));
        let shown = &cluster.promises.shown;
        let is_whole = |s: &Server| {
            s.disk.slots.values().all(|slot| shown.get(slot.number() as usize - 1) == Some(slot))
                && (self.may_have_holes || s.disk.slots.len() == shown.len())
        };
        let is_refusing = cluster.servers.iter().any(|s| s.standing() == Standing::LostMajority)
            && cluster.promises.is_overwhelmed(&cluster.servers.iter().collect::<Vec<_>>());
        match cluster.promises.breach {
            Some(breach) => Err(breach),
            None if !healed && is_refusing => Ok(shown.len()),
            None if !healed => Err(Breach::Stuck),
            None if !cluster.servers.iter().all(is_whole) => Err(Breach::Lost),
            None => Ok(cluster.promises.shown.len()),
        }
    }
}
