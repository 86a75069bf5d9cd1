//! Messages on their way, which faults lose or delay.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fault::Damage;
use crate::program::{Machine, Message};
use crate::{Deployment, Fault};

pub(super) struct Letter {
    /// From the start of the warm-up.
    pub due: Duration,
    pub to: Machine,
    pub message: Message,
}

pub(super) struct Network {
    /// Those that are in force.
    pub faults: Vec<Fault>,
    one_way: Duration,
    /// By when each is due, and then in the order of their sending.
    travelling: BTreeMap<(Duration, u64), Letter>,
    sent: u64,
    rng: SmallRng,
}

impl Network {
    pub fn new(rtt_ms: f64, seed: u64) -> Self {
        let (one_way, rng) = (Duration::from_secs_f64(rtt_ms / 2e3), SmallRng::seed_from_u64(seed));
        Self { faults: Vec::new(), one_way, travelling: BTreeMap::new(), sent: 0, rng }
    }

    pub fn export(&mut self, at: Duration, deployment: &Deployment, router: usize, bytes: &[u8]) {
        let luck = SmallRng::seed_from_u64(self.sent).random();
        let Some(delay) = self.fate(|fault| fault.on_export(router, at.as_secs_f64(), luck)) else { return };
        let (vantage, bytes) = (deployment.routers[router].vantage, Rc::<[u8]>::from(bytes));
        for sender in deployment.senders_of(router) {
            self.send(
                at + delay,
                None,
                Machine::Sender(sender),
                Message::Export { vantage, bytes: bytes.clone() },
            );
        }
    }

    pub fn send(&mut self, at: Duration, from: Option<Machine>, to: Machine, message: Message) {
        let Some(delay) = self.fate(|fault| fault.on_message(from, to, &message)) else { return };
        let due = at + delay + from.map_or(Duration::ZERO, |_| self.one_way);
        self.sent += 1;
        self.travelling.insert((due, self.sent), Letter { due, to, message });
    }

    pub fn next_due(&mut self, now: Duration) -> Option<Letter> {
        Some(self.travelling.first_entry().filter(|first| first.get().due <= now)?.remove())
    }

    /// How late the faults make a message. None if they lose it.
    fn fate(&mut self, damage: impl Fn(&Fault) -> Damage) -> Option<Duration> {
        self.faults.iter().map(damage).try_fold(Duration::ZERO, |delay, Damage { loss, delay_s }| {
            (loss == 0.0 || !self.rng.random_bool(loss)).then(|| delay + Duration::from_secs_f64(delay_s))
        })
    }
}
