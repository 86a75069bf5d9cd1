//! Plays the servers again by themselves, on the datagrams that their senders sent them.
//!
//! In a whole cluster they share a thread with the generator and the collectors, whose samples push them out of the
//! processor's caches. The same instructions then take up to three times as long, which says nothing of the servers.

use std::rc::Rc;
use std::time::Duration;

use super::{Cluster, Work};
use crate::Machines::Collectors;
use crate::program::{Machine, Message};
use crate::{Deployment, Fault, Plot};

pub(crate) struct Tape {
    deployment: Deployment,
    seed: u64,
    /// Each with when it left, its sender and its server.
    datagrams: Vec<(Duration, Machine, Machine, Rc<[u8]>)>,
}

impl Tape {
    /// For a cluster with no plot.
    pub fn new(deployment: Deployment, seed: u64) -> Self {
        Self { deployment, seed, datagrams: Vec::new() }
    }

    pub(super) fn record(&mut self, at: Duration, to: Machine, message: &Message) {
        if let Message::Datagram { from: from @ Machine::Sender(_), bytes } = message {
            self.datagrams.push((at, *from, to, bytes.clone()));
        }
    }

    /// How many verdicts the servers gave, and the work of each tick.
    pub fn play(&self) -> (usize, Vec<Work>) {
        let no_senders = (0.0..f64::INFINITY, Fault::Kill(Collectors(0..usize::MAX)));
        let plot = Plot { faults: vec![no_senders], ..Plot::default() };
        let mut cluster = Cluster::new(self.deployment.clone(), plot, 0.0, self.seed).checked_every(u32::MAX);
        for (at, from, to, bytes) in self.datagrams.iter().cloned() {
            cluster.advance((at - super::STEP / 2).as_secs_f64());
            cluster.network.send(at, Some(from), to, Message::Datagram { from, bytes });
        }
        (cluster.reader.history.verdicts.len(), cluster.work)
    }
}
