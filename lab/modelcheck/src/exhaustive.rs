//! Every interleaving of a small cluster within [`Bounds`], by stateright.
//!
//! Each distinct (server, input) pair is put through the real ledger once, and its result remembered.
//! Besides the bounds, two things keep the states few. Heartbeats are always lost, so a wiped disk keeps the
//! founding slot, which heartbeats would bring it. And a message that would change nothing is dropped, unless
//! its receiver may yet restart.

use std::mem;
use std::time::Duration;

use dashmap::DashMap;
use floodwatch_ledger::{Bug, MemoryStore};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::bounds::{Bounds, Event};
use crate::cluster::{Cluster, Pace};
use crate::intern::{Id, Interner};
use crate::promises::{Breach, Promises};
use crate::server::{Effects, Input, Server, Shape, TOKEN};

const SAFE: &str = "the promises hold";
const COMMITS: &str = "after every event, all servers are ready and hold a new slot";

pub struct Outcome {
    pub states: usize,
    /// With the steps that lead to it.
    pub breach: Option<(Breach, Vec<String>)>,
    /// Whether some path uses every event, and ends with all servers ready and holding a new slot. If none
    /// does, the bounds are too tight to prove much.
    pub commits: bool,
}

pub fn check(bounds: &Bounds, bug: Option<Bug>, threads: usize) -> Outcome {
    let checker = Space::new(*bounds, bug).checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let breach = checker.discovery(SAFE).and_then(|path| {
        let breach = path.last_state().promises.breach?;
        Some((breach, path.into_actions().iter().map(|step| format!("{step:?}")).collect()))
    });
    Outcome { states: checker.unique_state_count(), breach, commits: checker.discovery(COMMITS).is_some() }
}

/// An input, and the server that it is for.
type Letter = Id<(usize, Input)>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    servers: Vec<Id<Server>>,
    /// Messages on their way, by link and then by age.
    pending: Vec<Letter>,
    events_left: Vec<Event>,
    promises: Id<Promises>,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Deliver(Letter),
    Repeat(Letter),
    Happen(Event),
}

struct Transition {
    server: Id<Server>,
    sent: Vec<Letter>,
    effects: Vec<Effects>,
}

struct Space {
    bounds: Bounds,
    shape: Shape,
    first: Vec<Server>,
    first_promises: Promises,
    old_disks: Vec<MemoryStore>,
    servers: Interner<Server>,
    letters: Interner<(usize, Input)>,
    promises: Interner<Promises>,
    transitions: DashMap<(Id<Server>, Letter), &'static Transition>,
}

impl Space {
    fn new(bounds: Bounds, bug: Option<Bug>) -> Self {
        let shape = Shape { bug, is_timeless: true, ..Shape::new(bounds.members, bounds.learners) };
        let mut cluster = Cluster::new(shape, Pace::default(), Pace::default(), 0);
        for k in 0..shape.servers() {
            cluster.servers[k].disk = shape.founded_disk(TOKEN);
            if !bounds.first_boot {
                cluster.apply(k, Input::Restart { disk: None, nonce: 0 });
            }
        }
        cluster.run_for(Duration::from_secs(1));
        // No timer fires here, and a learner's first read came before any member could answer it.
        (bounds.members..shape.servers()).for_each(|learner| cluster.apply(learner, Input::Read));
        cluster.run_for(Duration::from_secs(1));
        assert!(bounds.first_boot || bug.is_some() || cluster.servers.iter().all(Server::is_ready));
        let old_disks = cluster.servers.iter().map(|server| server.disk.clone()).collect();
        if let Some(change) = bounds.after {
            cluster.apply(0, Input::Force(change));
            cluster.run_for(Duration::from_secs(1));
            assert!(
                cluster.promises.seq() == 1 || bug.is_some(),
                "the change is chosen, and nothing after it"
            );
        }
        Self {
            bounds,
            shape,
            first: cluster.servers,
            old_disks,
            first_promises: cluster.promises,
            servers: Interner::new(),
            letters: Interner::new(),
            promises: Interner::new(),
            transitions: DashMap::new(),
        }
    }

    fn transition(&self, server: Id<Server>, letter: Letter) -> &'static Transition {
        if let Some(known) = self.transitions.get(&(server, letter)) {
            return *known;
        }
        let (index, input) = &*letter;
        let mut next = Server::clone(&server);
        let mut effects = vec![next.step(Duration::ZERO, input.clone())];
        while !next.writing.is_empty() && !self.bounds.slow_disks.contains(index) {
            effects.push(next.step(Duration::ZERO, Input::Sync));
        }
        let messages = effects.iter_mut().flat_map(|effects| effects.sent.drain(..));
        let messages = messages
            .filter(|(_, message)| !message.is_heartbeat() && message.round() <= Some(self.bounds.rounds));
        let sent = messages
            .map(|(to, message)| self.letters.intern((to, Input::Message { from: *index, message })))
            .collect();
        effects.retain(Effects::concerns_callers);
        let transition = Box::leak(Box::new(Transition { server: self.servers.intern(next), sent, effects }));
        self.transitions.insert((server, letter), transition);
        transition
    }

    fn apply(&self, state: &mut State, letter: Letter) {
        let index = letter.0;
        let transition = self.transition(state.servers[index], letter);
        state.servers[index] = transition.server;
        state.pending.extend(&transition.sent);
        if !transition.effects.is_empty() {
            let mut promises = Promises::clone(&state.promises);
            transition.effects.iter().for_each(|effects| promises.observe(index, effects));
            state.promises = self.promises.intern(promises);
        }
    }

    /// Nothing, if the event would harm a majority or open a slot too many.
    fn inputs(&self, state: &State, event: Event) -> Option<Vec<(usize, Input)>> {
        let nonce = 1 + self.bounds.events.iter().position(|other| *other == event)? as u64;
        let harm = |k, disk| {
            let servers: Vec<&Server> = state.servers.iter().map(|server| &**server).collect();
            state
                .promises
                .may_harm(k, &servers)
                .then(|| vec![(k, Input::Restart { disk: Some(disk), nonce })])
        };
        let last_slot = self.first_promises.seq() + self.bounds.slots;
        let propose = |k: usize, input| (state.servers[k].seq() < last_slot).then(|| vec![(k, input)]);
        match event {
            Event::Propose(k) => propose(k, Input::Propose(k as u32)),
            Event::Force(k, change) => propose(k, Input::Force(change)),
            Event::Read(k) => Some(vec![(k, Input::Read)]),
            Event::Tick(k) => Some(vec![(k, Input::Tick)]),
            Event::Crash(k) => Some(vec![(k, Input::Restart { disk: None, nonce })]),
            Event::Wipe(k) => harm(k, self.shape.founded_disk(TOKEN)),
            Event::Rollback(k) => harm(k, self.old_disks[k].clone()),
            Event::CrashAll => {
                Some((0..self.bounds.members).map(|k| (k, Input::Restart { disk: None, nonce })).collect())
            }
            Event::Repeat => None,
        }
    }

    fn is_idle(&self, state: &State, letter: Letter) -> bool {
        let next = self.transition(state.servers[letter.0], letter);
        next.server == state.servers[letter.0] && next.sent.is_empty()
    }

    fn tidy(&self, state: &mut State) {
        while let Some(at) = state.pending.iter().position(|letter| self.bounds.prompt.contains(&letter.0)) {
            let letter = state.pending.remove(at);
            self.apply(state, letter);
        }
        let mut pending = mem::take(&mut state.pending);
        let may_restart = |server| state.events_left.iter().any(|event| event.restarts(server));
        pending.retain(|letter| may_restart(letter.0) || !self.is_idle(state, *letter));
        pending.sort_by_key(link);
        pending.dedup();
        let newest = |letters: &[Letter]| letters.len().saturating_sub(self.bounds.link_capacity);
        let links = pending.chunk_by(|a, b| link(a) == link(b));
        state.pending = links.flat_map(|letters| &letters[newest(letters)..]).copied().collect();
    }
}

fn link(letter: &Letter) -> (usize, usize) {
    match **letter {
        (to, Input::Message { from, .. }) => (from, to),
        (to, _) => (to, to),
    }
}

impl Model for Space {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            servers: self.first.iter().map(|server| self.servers.intern(server.clone())).collect(),
            pending: Vec::new(),
            events_left: self.bounds.events.to_vec(),
            promises: self.promises.intern(self.first_promises.clone()),
        };
        if self.bounds.first_boot {
            let start = |k| self.letters.intern((k, Input::Restart { disk: None, nonce: 0 }));
            (0..self.first.len()).for_each(|k| self.apply(&mut state, start(k)));
        }
        self.tidy(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let letters = state.pending.iter().copied().filter(|letter| !self.is_idle(state, *letter));
        steps.extend(letters.clone().map(Step::Deliver));
        if state.events_left.contains(&Event::Repeat) {
            steps.extend(letters.map(Step::Repeat));
        }
        let writers = self.bounds.slow_disks.iter().filter(|&&k| !state.servers[k].writing.is_empty());
        steps.extend(writers.map(|&k| Step::Deliver(self.letters.intern((k, Input::Sync)))));
        steps.extend(state.events_left.iter().copied().map(Step::Happen));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        match step {
            Step::Deliver(letter) => {
                self.apply(&mut state, letter);
                // One that can do no more stays, to arrive again after a restart.
                if !self.is_idle(&state, letter) {
                    state.pending.retain(|other| *other != letter);
                }
            }
            Step::Repeat(letter) => {
                state.events_left.retain(|event| *event != Event::Repeat);
                self.apply(&mut state, letter);
            }
            Step::Happen(event) => {
                state.events_left.retain(|other| *other != event);
                self.inputs(last, event)?
                    .into_iter()
                    .for_each(|input| self.apply(&mut state, self.letters.intern(input)));
            }
        }
        self.tidy(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| state.promises.breach.is_none()),
            Property::sometimes(COMMITS, |space: &Self, state: &State| {
                state.events_left.is_empty()
                    && state
                        .servers
                        .iter()
                        .all(|server| server.seq() > space.first_promises.seq() && server.is_ready())
            }),
        ]
    }
}
