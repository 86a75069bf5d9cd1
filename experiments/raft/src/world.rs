//! The links, disks and faults that both contenders run on, in Tokio's virtual time.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp1};
use tokio::time::{Instant, sleep, sleep_until};

pub const MEMBERS: [usize; 3] = [0, 1, 2];
/// Tokio's timers and openraft's settings count whole milliseconds, so all times are stretched by this.
const STRETCH: f64 = 100.0;

/// A span of simulated milliseconds.
pub fn ms(ms: f64) -> Duration {
    Duration::from_millis((ms * STRETCH).round() as u64)
}

pub fn in_ms(span: Duration) -> f64 {
    span.as_secs_f64() * 1_000.0 / STRETCH
}

/// A verdict, cut down to its number and a mark that tells one proposal from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    pub seq: u64,
    pub mark: u64,
}

pub struct World {
    pub rtt_ms: f64,
    state: Mutex<State>,
}

struct State {
    rng: SmallRng,
    cut_off: [bool; 3],
    paused_until: [Instant; 3],
    last_arrival: [[Instant; 3]; 3],
    learned: Vec<(usize, Record, Instant)>,
}

impl World {
    pub fn run<T>(rtt_ms: f64, seed: u64, trial: impl AsyncFnOnce(Arc<Self>) -> T) -> T {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.expect("a runtime with no I/O starts").block_on(async {
            let state = State {
                rng: SmallRng::seed_from_u64(seed),
                cut_off: [false; 3],
                paused_until: [Instant::now(); 3],
                last_arrival: [[Instant::now(); 3]; 3],
                learned: Vec::new(),
            };
            trial(Arc::new(Self { rtt_ms, state: Mutex::new(state) })).await
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    /// From 0 to 1.
    pub fn random(&self) -> f64 {
        self.state().rng.random()
    }

    pub fn exponential(&self, mean: f64) -> f64 {
        mean * Distribution::<f64>::sample(&Exp1, &mut self.state().rng)
    }

    pub fn cut_off(&self, member: usize, cut_off: bool) {
        self.state().cut_off[member] = cut_off;
    }

    /// It neither sends nor hears meanwhile, and loses nothing. Its timers still run.
    pub fn pause(&self, member: usize, span: Duration) {
        self.state().paused_until[member] = Instant::now() + span;
    }

    pub async fn awake(&self, member: usize) {
        let until = self.state().paused_until[member];
        if until > Instant::now() {
            sleep_until(until).await;
        }
    }

    /// Takes one message over a link that keeps order, as TCP does. Says whether it arrived.
    pub fn carry(self: &Arc<Self>, from: usize, to: usize) -> impl Future<Output = bool> + use<> {
        let delay = ms(self.rtt_ms / 2.0 + 0.05 + self.exponential(0.2 + self.rtt_ms / 100.0));
        let mut state = self.state();
        let due = (Instant::now().max(state.paused_until[from]) + delay).max(state.paused_until[to]);
        let arrival = due.max(state.last_arrival[from][to] + ms(0.01));
        state.last_arrival[from][to] = arrival;
        let (sent, world) = (!state.cut_off[from], self.clone());
        async move {
            sleep_until(arrival).await;
            world.awake(to).await;
            sent && !world.state().cut_off[to]
        }
    }

    pub async fn sync(&self, member: usize) {
        sleep(ms(1.0 + self.exponential(1.0))).await;
        self.awake(member).await;
    }

    pub fn learn(&self, member: usize, record: Record) {
        self.state().learned.push((member, record, Instant::now()));
    }

    pub fn learned_at(&self, member: usize, seq: u64) -> Option<Instant> {
        let state = self.state();
        state.learned.iter().find(|(by, record, _)| (*by, record.seq) == (member, seq)).map(|&(.., at)| at)
    }

    /// Whether two different records were ever learned under one number.
    pub fn forked(&self, seq: u64) -> bool {
        let state = self.state();
        let mut records = state.learned.iter().map(|&(_, record, _)| record).filter(|r| r.seq == seq);
        records.next().is_some_and(|first| records.any(|record| record != first))
    }
}

/// One way to run a member. It reports what it learns to [`World::learn`].
pub trait Contender {
    type Disk: Clone + Default;

    /// Starts this member on `disk`. `first_boot` says that the cluster is new.
    async fn start(&mut self, member: usize, disk: Self::Disk, first_boot: bool);
    /// Ends the process at once.
    async fn kill(&mut self, member: usize);
    fn disk(&self, member: usize) -> Self::Disk;
    /// The member keeps trying until the record's number is taken.
    fn propose(&self, member: usize, record: Record);
    /// The member whose loss costs most.
    fn leader(&self) -> usize;
    /// How many times any member has stood for election.
    fn elections(&self) -> u64;
}
