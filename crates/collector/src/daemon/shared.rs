//! What the daemon's threads share.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::SyncSender;

use parking_lot::{Mutex, RwLock};

use super::forward::Batch;
use super::revision::Revision;

const MOST_STRANGERS: usize = 256;

pub(super) struct Shared {
    /// Read once for each batch of datagrams, and written once for each revision.
    pub(super) revision: RwLock<Revision>,
    /// Datagrams from each of the first senders that no roster names, with its sFlow agent.
    pub(super) strangers: Mutex<BTreeMap<(IpAddr, Option<IpAddr>), u64>>,
    pub(super) strange_datagrams: AtomicU64,
    /// Datagrams, or captured packets, that found the socket full.
    pub(super) overflowed: AtomicU64,
    pub(super) forwarder: Option<SyncSender<Batch>>,
    /// Datagrams that found the forwarder behind.
    pub(super) unforwarded: AtomicU64,
}

impl Shared {
    pub(super) fn new(revision: Revision, forwarder: Option<SyncSender<Batch>>) -> Self {
        let (strangers, strange_datagrams, overflowed, unforwarded) = Default::default();
        Self { revision: revision.into(), strangers, strange_datagrams, overflowed, forwarder, unforwarded }
    }

    pub(super) fn count_stranger(&self, exporter: IpAddr, datagram: &[u8]) {
        self.strange_datagrams.fetch_add(1, Relaxed);
        let (mut strangers, sender) =
            (self.strangers.lock(), (exporter, floodwatch_flow::agent_of(datagram)));
        if strangers.len() < MOST_STRANGERS || strangers.contains_key(&sender) {
            *strangers.entry(sender).or_default() += 1;
        }
    }
}
