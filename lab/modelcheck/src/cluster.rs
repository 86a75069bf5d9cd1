//! Servers joined by links and disks of any speed, in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::time::TICK;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::promises::Promises;
use crate::server::{Input, Server, Shape};

/// How long a message or a sync takes: `least`, plus up to `jitter`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    pub least: Duration,
    pub jitter: Duration,
    /// The chances that a message is lost, and that it is sent twice. Disks ignore them.
    pub loss: f64,
    pub repeat: f64,
}

impl Pace {
    pub const CUT: Self = Self { least: Duration::ZERO, jitter: Duration::ZERO, loss: 1.0, repeat: 0.0 };

    pub fn new(least: Duration, jitter: Duration) -> Self {
        Self { least, jitter, ..Self::default() }
    }

    fn draw(self, rng: &mut SmallRng) -> Duration {
        self.least + self.jitter.mul_f64(rng.random())
    }
}

#[derive(Clone)]
pub struct Cluster {
    pub servers: Vec<Server>,
    /// By sender, then receiver.
    pub links: Vec<Vec<Pace>>,
    pub disks: Vec<Pace>,
    pub promises: Promises,
    pub rng: SmallRng,
    pub now: Duration,
    /// By time, then by order of scheduling.
    events: BTreeMap<(Duration, u64), (usize, Input)>,
    scheduled: u64,
}

impl Cluster {
    /// A first boot, with every link and disk at the given pace.
    pub fn new(shape: Shape, link: Pace, disk: Pace, seed: u64) -> Self {
        let count = shape.servers();
        let mut cluster = Self {
            servers: (0..count).map(|k| Server::new(shape, k)).collect(),
            links: vec![vec![link; count]; count],
            disks: vec![disk; count],
            promises: Promises::default(),
            rng: SmallRng::seed_from_u64(seed),
            now: Duration::ZERO,
            events: BTreeMap::new(),
            scheduled: 0,
        };
        for server in 0..count {
            let phase = TICK.mul_f64(cluster.rng.random());
            cluster.schedule(phase, server, Input::Tick);
        }
        cluster
    }

    pub fn schedule(&mut self, delay: Duration, server: usize, input: Input) {
        self.scheduled += 1;
        self.events.insert((self.now + delay, self.scheduled), (server, input));
    }

    /// Cuts each link to or from a server with this chance. What is already on its way still arrives.
    pub fn cut_links(&mut self, server: usize, chance: f64) {
        for (from, to) in (0..self.servers.len()).flat_map(|other| [(server, other), (other, server)]) {
            // A certain chance takes no draw.
            if self.rng.random_bool(chance) {
                self.links[from][to] = Pace::CUT;
            }
        }
    }

    /// Gives the open links this pace, and cuts the rest.
    pub fn open_only(&mut self, pace: Pace, is_open: impl Fn(usize, usize) -> bool) {
        for (from, links) in self.links.iter_mut().enumerate() {
            for (to, link) in links.iter_mut().enumerate() {
                *link = if is_open(from, to) { pace } else { Pace::CUT };
            }
        }
    }

    /// Stops as soon as `done` holds, and says whether it did.
    pub fn run_until(&mut self, span: Duration, done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + span;
        while !done(self) {
            let Some(event) = self.events.first_entry().filter(|event| event.key().0 <= end) else {
                self.now = end;
                return false;
            };
            let ((at, _), (server, input)) = event.remove_entry();
            self.now = at;
            if input == Input::Tick {
                self.schedule(TICK, server, Input::Tick);
            }
            self.apply(server, input);
        }
        true
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    pub fn apply(&mut self, server: usize, input: Input) {
        let effects = self.servers[server].step(input);
        self.promises.observe(server, &effects);
        if effects.restarted {
            self.events.retain(|_, (owner, input)| *owner != server || *input != Input::Sync);
        }
        for _ in 0..effects.writes {
            let delay = self.disks[server].draw(&mut self.rng);
            self.schedule(delay, server, Input::Sync);
        }
        for (to, message) in effects.sent {
            let link = self.links[server][to];
            let copies = if self.rng.random_bool(link.loss) {
                0
            } else {
                1 + usize::from(self.rng.random_bool(link.repeat))
            };
            for message in std::iter::repeat_n(message, copies) {
                let delay = link.draw(&mut self.rng);
                self.schedule(delay, to, Input::Message { from: server, message });
            }
        }
    }
}
