//! All peers, and whose word their tables rest on.
//!
//! The saved tables may come from an old state folder, so a starting speaker sends nothing until the controller has
//! spoken. Meanwhile graceful restart keeps the routes in the peers. When half of that time has gone, an old diversion
//! is better than none, so the saved diversions and rules go out. A blackhole cuts its victim off, and never does.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::time::Mono;
use floodwatch_routes::{Change, PeerAddress, PeerSettings, Session, Tables, Update};

use crate::peer::Peer;
use crate::wire::Closed;

pub struct Speaker {
    peers: BTreeMap<PeerAddress, Peer>,
    source: Source,
}

enum Source {
    /// A peer's table is taken out when it is sent.
    Saved {
        tables: Tables,
        started_at: Mono,
    },
    Controller {
        number: u64,
    },
}

/// A difference that does not follow the latest update. Nothing has changed.
#[derive(Debug)]
pub struct Gap;

impl Speaker {
    pub fn new(now: Mono, peers: Vec<PeerSettings>, saved: Tables) -> Self {
        let peers = peers.into_iter().map(|settings| (settings.address, Peer::new(settings))).collect();
        Self { peers, source: Source::Saved { tables: saved, started_at: now } }
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values()
    }

    pub fn peers_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.peers.values_mut()
    }

    pub fn has_heard_controller(&self) -> bool {
        matches!(self.source, Source::Controller { .. })
    }

    /// The tables that it announces.
    pub fn tables(&self) -> Tables {
        self.peers.iter().filter_map(|(&address, peer)| Some((address, peer.table()?.clone()))).collect()
    }

    pub fn sessions(&self) -> Vec<Session> {
        self.peers
            .iter()
            .map(|(&address, peer)| Session { peer: address, state: peer.session_state() })
            .collect()
    }

    pub fn on_time(&mut self, now: Mono) {
        let Source::Saved { tables, started_at } = &mut self.source else { return };
        for (address, peer) in &mut self.peers {
            if now.since(*started_at) >= wait_for_controller(peer.settings())
                && let Some(saved) = tables.remove(address)
            {
                peer.set_table(saved.routes().filter(|route| !route.is_blackhole()).cloned().collect());
            }
        }
    }

    /// Returns the connections that are to be closed, because their peers were removed or have new settings.
    pub fn on_update(&mut self, update: Update) -> Result<BTreeMap<PeerAddress, Closed>, Gap> {
        let last = match self.source {
            Source::Saved { .. } => None,
            Source::Controller { number } => Some(number),
        };
        if !update.follows(last) {
            return Err(Gap);
        }
        let (number, mut closed) = (update.number(), BTreeMap::new());
        match update {
            Update::Snapshot { peers, mut tables, .. } => {
                closed = self.set_peers(peers);
                for (address, peer) in &mut self.peers {
                    peer.set_table(tables.remove(address).unwrap_or_default());
                }
            }
            Update::Difference { changes, .. } => changes.into_iter().for_each(|change| self.apply(change)),
        }
        self.source = Source::Controller { number };
        self.peers_mut().for_each(|peer| peer.end_update(number));
        Ok(closed)
    }

    fn apply(&mut self, change: Change) {
        let (Change::Announce { peer, .. } | Change::Withdraw { peer, .. }) = &change;
        match (self.peers.get_mut(peer), change) {
            (Some(peer), Change::Announce { route, .. }) => peer.announce(route),
            (Some(peer), Change::Withdraw { target, .. }) => peer.withdraw(target),
            (None, _) => {}
        }
    }

    fn set_peers(&mut self, all: Vec<PeerSettings>) -> BTreeMap<PeerAddress, Closed> {
        let mut dropped = std::mem::take(&mut self.peers);
        for settings in all {
            let address = settings.address;
            let is_same = dropped.get(&address).is_some_and(|peer| *peer.settings() == settings);
            let kept = if is_same { dropped.remove(&address) } else { None };
            self.peers.insert(address, kept.unwrap_or_else(|| Peer::new(settings)));
        }
        let close = |(address, mut old): (PeerAddress, Peer)| {
            // From another local address we are another neighbor, whose End-of-RIB would not replace these routes.
            let returns = self
                .peers
                .get(&address)
                .is_some_and(|new| new.settings().local_address == old.settings().local_address);
            (
                address,
                if returns {
                    Closed::silently("its settings have changed")
                } else {
                    old.cease("it was removed")
                },
            )
        };
        dropped.into_iter().map(close).collect()
    }
}

/// Without graceful restart the saved table is no more trustworthy, so it waits as long as by default.
fn wait_for_controller(settings: &PeerSettings) -> Duration {
    let restart_s = match settings.graceful_restart_s {
        0 => PeerSettings::GRACEFUL_RESTART_S,
        seconds => seconds,
    };
    Duration::from_secs(restart_s.into()) / 2
}
