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
    /// How many records [`Fault::Unreadable`] has added to each router's exports.
    added_records: BTreeMap<usize, u32>,
    rng: SmallRng,
}

impl Network {
    pub fn new(rtt_ms: f64, seed: u64) -> Self {
        let (one_way, rng) = (Duration::from_secs_f64(rtt_ms / 2e3), SmallRng::seed_from_u64(seed));
        Self {
            faults: Vec::new(),
            one_way,
            travelling: BTreeMap::new(),
            sent: 0,
            added_records: BTreeMap::new(),
            rng,
        }
    }

    pub fn export(&mut self, at: Duration, deployment: &Deployment, router: usize, bytes: &[u8]) {
        let luck = SmallRng::seed_from_u64(self.sent).random();
        let Some(delay) = self.fate(|fault| fault.on_export(router, at.as_secs_f64(), luck)) else { return };
        let (vantage, bytes) =
            (deployment.routers[router].vantage, self.with_unreadable_records(router, bytes));
        for sender in deployment.senders_of(router) {
            self.send(
                at + delay,
                None,
                Machine::Sender(sender),
                Message::Export { vantage, bytes: bytes.clone() },
            );
        }
    }

    /// The sequence numbers count the added records, as the router's own would.
    fn with_unreadable_records(&mut self, router: usize, ipfix: &[u8]) -> Rc<[u8]> {
        const SET: [u8; 16] = [0xff, 0, 0, 16, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3];
        let is_due = |fault: &Fault| matches!(fault, Fault::Unreadable(routers) if routers.contains(&router));
        let is_due = self.faults.iter().any(is_due);
        if !is_due && !self.added_records.contains_key(&router) {
            return ipfix.into();
        }
        let added = self.added_records.entry(router).or_default();
        let mut message = [ipfix, if is_due { &SET } else { &[] }].concat();
        let (length, sequence) = (message.len() as u16, message[8..12].try_into().expect("four bytes"));
        message[2..4].copy_from_slice(&length.to_be_bytes());
        message[8..12].copy_from_slice(&u32::from_be_bytes(sequence).wrapping_add(*added).to_be_bytes());
        *added += 3 * u32::from(is_due);
        message.into()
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
