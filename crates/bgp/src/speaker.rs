//! All peers, and whose word their tables rest on.
//!
//! The saved tables may come from an old state folder, so a starting speaker sends nothing until the controller has
//! spoken. Meanwhile graceful restart keeps the routes in the peers. When half of that time has gone, an old diversion
//! is better than none, so the saved diversions and rules go out. A blackhole cuts its victim off, and never does.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::time::Mono;
use floodwatch_routes::{Change, PeerAddress, PeerSettings, Session, Table, Tables, Update};

use crate::peer::{Neighbors, Peer, neighbors};
use crate::wire::Closed;

pub struct Speaker {
    peers: BTreeMap<PeerAddress, Peer>,
    /// Peers that were removed while they had no session, each with the end of its graceful restart. Until then they
    /// keep our routes, so they are dialed and given an empty table.
    removed: Vec<(Peer, Mono)>,
    source: Source,
}

/// What a speaker keeps through a restart.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Saved {
    pub tables: Tables,
    /// All that may hold our routes.
    pub peers: Vec<PeerSettings>,
}

enum Source {
    /// A peer's table is taken out when it is sent.
    Saved {
        saved: Saved,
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
    pub fn new(now: Mono, peers: Vec<PeerSettings>, saved: Saved) -> Self {
        let peers = peers.into_iter().map(|settings| (settings.address, Peer::new(settings))).collect();
        Self { peers, removed: Vec::new(), source: Source::Saved { saved, started_at: now } }
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values()
    }

    /// With those that have been removed, and have yet to be told.
    pub fn peers_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.peers.values_mut().chain(self.removed.iter_mut().map(|(peer, _)| peer))
    }

    pub fn has_heard_controller(&self) -> bool {
        matches!(self.source, Source::Controller { .. })
    }

    /// The tables that it announces.
    pub fn tables(&self) -> Tables {
        self.peers.iter().filter_map(|(&address, peer)| Some((address, peer.table()?.clone()))).collect()
    }

    pub fn to_save(&self) -> Saved {
        let all = self.peers().chain(self.removed.iter().map(|(peer, _)| peer));
        Saved { tables: self.tables(), peers: all.map(|peer| peer.settings().clone()).collect() }
    }

    /// The connections that are to be closed, because their removed peers no longer have any of our routes.
    pub fn take_emptied(&mut self, now: Mono) -> BTreeMap<Neighbors, Closed> {
        let is_empty = |(peer, until): &mut (Peer, Mono)| {
            (peer.is_established() && peer.backlog() == 0) || now >= *until
        };
        let emptied = self.removed.extract_if(.., is_empty);
        emptied.map(|(mut peer, _)| (neighbors(peer.settings()), peer.cease("it was removed"))).collect()
    }

    pub fn sessions(&self) -> Vec<Session> {
        self.peers
            .iter()
            .map(|(&address, peer)| Session { peer: address, state: peer.session_state() })
            .collect()
    }

    pub fn on_time(&mut self, now: Mono) {
        let Source::Saved { saved: Saved { tables, .. }, started_at } = &mut self.source else { return };
        for (address, peer) in &mut self.peers {
            if now.since(*started_at) >= wait_for_controller(peer.settings())
                && let Some(saved) = tables.remove(address)
            {
                peer.set_table(saved.routes().filter(|route| !route.is_blackhole()).cloned().collect());
            }
        }
    }

    /// Returns the connections that are to be closed, because their peers were removed or have new settings.
    pub fn on_update(&mut self, now: Mono, update: Update) -> Result<BTreeMap<Neighbors, Closed>, Gap> {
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
                closed = self.set_peers(now, peers);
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

    fn set_peers(&mut self, now: Mono, all: Vec<PeerSettings>) -> BTreeMap<Neighbors, Closed> {
        let by_neighbors = |peer: Peer| (neighbors(peer.settings()), peer);
        let saved = match &mut self.source {
            Source::Saved { saved, .. } => std::mem::take(&mut saved.peers),
            Source::Controller { .. } => Vec::new(),
        };
        let mut dropped = BTreeMap::from_iter(saved.into_iter().map(Peer::new).map(by_neighbors));
        dropped.extend(std::mem::take(&mut self.peers).into_values().map(by_neighbors));
        let mut closed = BTreeMap::new();
        for settings in all {
            let key = neighbors(&settings);
            let returned = self.removed.extract_if(.., |(peer, _)| neighbors(peer.settings()) == key).next();
            let mut old = dropped.remove(&key).or(returned.map(|(peer, _)| peer));
            if old.take_if(|old| *old.settings() != settings).is_some() {
                closed.insert(key, Closed::silently("its settings have changed"));
            }
            self.peers.insert(settings.address, old.unwrap_or_else(|| Peer::new(settings)));
        }
        for (key, mut peer) in dropped {
            if peer.is_established() {
                closed.insert(key, peer.cease("it was removed"));
            } else {
                peer.set_table(Table::default());
                let until = now + Duration::from_secs(peer.settings().graceful_restart_s.into());
                self.removed.push((peer, until));
            }
        }
        closed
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
