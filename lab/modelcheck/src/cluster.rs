//! Servers joined by links and disks of any speed, in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_ledger::Message;
use floodwatch_model::time::TICK;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::promises::Promises;
use crate::server::{Input, Server, Shape};

const DATAGRAM_BYTES: usize = 1203;

/// How long a message or a sync takes: `least`, plus up to `jitter`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    pub least: Duration,
    pub jitter: Duration,
    /// The chances that a message is lost, and that it is sent twice. Disks ignore them.
    pub loss: f64,
    pub repeat: f64,
    /// If it is set, messages queue behind each other.
    pub bytes_per_second: Option<f64>,
    /// Datagrams and the stream then have a queue each, as where a large message waits in its sender's socket.
    pub datagrams_overtake: bool,
}

impl Pace {
    pub const CUT: Self = Self {
        least: Duration::ZERO,
        jitter: Duration::ZERO,
        loss: 1.0,
        repeat: 0.0,
        bytes_per_second: None,
        datagrams_overtake: false,
    };

    pub fn new(least: Duration, jitter: Duration) -> Self {
        Self { least, jitter, ..Self::default() }
    }

    fn draw(self, rng: &mut SmallRng) -> Duration {
        self.least + self.jitter.mul_f64(rng.random())
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub messages: usize,
    pub bytes: usize,
    pub largest: usize,
}

/// A machine with its memory, its disk and the time.
#[derive(Clone)]
pub struct Snapshot(Server, Duration);

#[derive(Clone)]
pub struct Cluster {
    pub servers: Vec<Server>,
    /// By sender, then receiver.
    pub links: Vec<Vec<Pace>>,
    pub disks: Vec<Pace>,
    pub promises: Promises,
    /// It is counted only if this is set, since that takes encoding each message.
    pub traffic: Option<Traffic>,
    pub rng: SmallRng,
    pub now: Duration,
    /// By time, then by order of scheduling.
    events: BTreeMap<(Duration, u64), (usize, Input)>,
    scheduled: u64,
    /// When each limited link will have sent what it was given, and the same of its datagrams if they overtake.
    busy_until: BTreeMap<(usize, usize, bool), Duration>,
}

impl Cluster {
    /// A first boot, with every link and disk at the given pace.
    pub fn new(shape: Shape, link: Pace, disk: Pace, seed: u64) -> Self {
        let count = shape.servers();
        let mut cluster = Self {
            servers: (0..count).map(|k| Server::new(shape, k)).collect(),
            links: vec![vec![link; count]; count],
            disks: vec![disk; count],
            promises: Promises::new(shape),
            traffic: None,
            rng: SmallRng::seed_from_u64(seed),
            now: Duration::ZERO,
            events: BTreeMap::new(),
            scheduled: 0,
            busy_until: BTreeMap::new(),
        };
        for server in 0..count {
            // Each one's ticks fall at moments of its own.
            cluster.servers[server].lag = TICK.mul_f64(cluster.rng.random());
        }
        cluster.now = TICK;
        cluster
    }

    /// The same, run until every server is ready and holds the whole history.
    pub fn ready(shape: Shape, link: Pace, disk: Pace, seed: u64) -> Self {
        let mut cluster = Self::new(shape, link, disk, seed);
        assert!(
            cluster.run_until(Duration::from_secs(60), Self::is_at_rest),
            "no first boot with seed {seed}"
        );
        cluster
    }

    pub fn is_at_rest(&self) -> bool {
        self.servers.iter().all(|s| s.writing.is_empty() && s.ledger.missing().is_empty())
            && self.is_caught_up()
    }

    pub fn is_caught_up(&self) -> bool {
        self.servers.iter().all(|s| s.seq() >= self.promises.seq() && s.is_ready())
    }

    pub fn may_harm(&self, victim: usize) -> bool {
        self.promises.may_harm(victim, &self.servers.iter().collect::<Vec<_>>())
    }

    pub fn snapshot(&self, server: usize) -> Snapshot {
        Snapshot(self.servers[server].clone(), self.now)
    }

    pub fn restore(&mut self, server: usize, Snapshot(machine, taken): &Snapshot) {
        self.servers[server] = machine.restored(self.now - *taken);
        self.promises.drop_reads(server);
        if machine.is_traced() {
            println!("{:.4?} {}\n    after a restore from {taken:.4?}", self.now, machine.summary());
        }
        self.events.retain(|_, (owner, _)| *owner != server);
        for _ in 0..machine.writing.len() {
            self.schedule(Duration::ZERO, server, Input::Sync);
        }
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
            let timers = self.servers.iter().enumerate().map(|(k, server)| (server.next_timer(), k));
            let (timer, sleeper) = timers.min().expect("there is a server");
            if let Some(event) = self.events.first_entry().filter(|event| event.key().0 <= end.min(timer)) {
                let ((at, _), (server, input)) = event.remove_entry();
                self.now = at;
                self.apply(server, input);
            } else if timer <= end {
                self.now = self.now.max(timer);
                self.apply(sleeper, Input::Wake);
            } else {
                self.now = end;
                return false;
            }
        }
        true
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    pub fn apply(&mut self, server: usize, input: Input) {
        let before =
            self.servers[server].is_traced().then(|| (self.servers[server].summary(), format!("{input:?}")));
        let effects = self.servers[server].step(self.now, input);
        if let Some((_, input)) = before.filter(|(before, _)| *before != self.servers[server].summary()) {
            println!("{:.4?} {}\n    after {input:.900}", self.now, self.servers[server].summary());
        }
        self.promises.observe(server, &effects);
        if effects.restarted {
            self.events.retain(|_, (owner, input)| *owner != server || *input != Input::Sync);
        }
        for _ in 0..effects.writes {
            let delay = self.disks[server].draw(&mut self.rng);
            self.schedule(delay, server, Input::Sync);
        }
        for (to, message) in effects.sent {
            if let Some(traffic) = &mut self.traffic {
                let bytes = size(&message);
                *traffic = Traffic {
                    messages: traffic.messages + 1,
                    bytes: traffic.bytes + bytes,
                    largest: traffic.largest.max(bytes),
                };
            }
            let link = self.links[server][to];
            let copies = if self.rng.random_bool(link.loss) {
                0
            } else {
                1 + usize::from(self.rng.random_bool(link.repeat))
            };
            let queue = link.bytes_per_second.map_or(Duration::ZERO, |rate| {
                let overtakes = link.datagrams_overtake && size(&message) <= DATAGRAM_BYTES;
                let busy_until = self.busy_until.entry((server, to, overtakes)).or_default();
                *busy_until =
                    self.now.max(*busy_until) + Duration::from_secs_f64(size(&message) as f64 / rate);
                *busy_until - self.now
            });
            for message in std::iter::repeat_n(message, copies) {
                let delay = queue + link.draw(&mut self.rng);
                self.schedule(delay, to, Input::Message { from: server, message });
            }
        }
    }
}

fn size(message: &Message) -> usize {
    postcard::to_stdvec(message).expect("a vector has room").len()
}
