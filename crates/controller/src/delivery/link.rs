//! The controller's side of the socket to one speaker: its own, or the adapter inside an ExaBGP.
//!
//! Each connection starts with a snapshot, so whatever the speaker had before is replaced, and nothing is left behind.
//! One batch is under way at a time, and what changes meanwhile is merged into the next.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use floodwatch_model::time::{Mono, Now};
use floodwatch_routes::{
    self as bgp, Change, Notice, PeerAddress, Session, SessionState, Table, Tables, Update,
};
use smol_str::SmolStr;

use super::{Failure, Outlet, Stage};
use crate::effects::Effects;
use crate::event::{Cause, Measure, News, Route, Target};
use crate::rules::{EVERY_NEIGHBOR, Peering};

#[derive(Debug)]
pub struct Link {
    connection: Connection,
    has_been_greeted: bool,
    /// What each output has put into the speaker's tables, by its name.
    announced: BTreeMap<SmolStr, Table>,
    /// The number of the last update.
    number: u64,
    sessions: BTreeMap<PeerAddress, SessionState>,
    /// By the output's name, the news of each update that has not reached the peer.
    undelivered: BTreeMap<SmolStr, BTreeMap<u64, Vec<News>>>,
}

#[derive(Debug, PartialEq, Eq)]
enum Connection {
    Down {
        why: String,
    },
    /// A speaker that `is_announcing` nothing sends its peers End-of-RIB after the snapshot.
    NeedsSnapshot {
        is_announcing: bool,
    },
    AwaitsAnswer {
        since: Mono,
    },
    Idle,
}

/// Every method takes the outlets of this link, and no others.
impl Link {
    pub fn new(now: Now) -> Self {
        Self {
            connection: Connection::Down { why: "it is connecting".into() },
            has_been_greeted: false,
            announced: BTreeMap::new(),
            number: now.wall.0 << 10,
            sessions: BTreeMap::new(),
            undelivered: BTreeMap::new(),
        }
    }

    pub fn on_down(&mut self, why: String, outlets: &mut [&mut Outlet], effects: &mut Effects) {
        self.connection = Connection::Down { why };
        self.sessions.clear();
        self.start_over(outlets, effects);
        self.follow_sessions(outlets, effects);
    }

    /// Call it before the outputs change. The speaker then gets a snapshot, with the new settings.
    pub fn start_over(&mut self, outlets: &mut [&mut Outlet], effects: &mut Effects) {
        if let Connection::AwaitsAnswer { .. } | Connection::Idle = self.connection {
            self.connection = Connection::NeedsSnapshot { is_announcing: true };
        }
        for outlet in outlets {
            for news in self.undelivered.remove(&outlet.name).unwrap_or_default().values().flatten() {
                outlet.register.on_outcome(news, Some(&Failure::default()), effects);
                outlet.register.repeat_now(news.route().map(|route| route.target), effects);
            }
        }
    }

    /// `names` gives the new name of each output that is left, by its old one.
    pub fn rename_outputs(&mut self, names: &BTreeMap<SmolStr, SmolStr>) {
        let rename = |(name, table)| Some((names.get(&name)?.clone(), table));
        self.announced = mem::take(&mut self.announced).into_iter().filter_map(rename).collect();
    }

    pub fn on_notice(&mut self, notice: Notice, outlets: &mut [&mut Outlet], effects: &mut Effects) {
        match notice {
            Notice::Hello { tables } => {
                self.connection =
                    Connection::NeedsSnapshot { is_announcing: !tables.values().all(Table::is_empty) };
                if !mem::replace(&mut self.has_been_greeted, true) {
                    self.adopt(&tables, outlets, effects);
                }
            }
            Notice::Acknowledged { number } => {
                if number == self.number && matches!(self.connection, Connection::AwaitsAnswer { .. }) {
                    self.connection = Connection::Idle;
                }
            }
            Notice::Sessions(sessions) => {
                for Session { peer, state } in &sessions {
                    if let SessionState::Down { reason } = state
                        && self.sessions.get(peer) != Some(state)
                    {
                        let its_outlets =
                            outlets.iter().filter(|outlet| peering(outlet).endpoint.peer == *peer);
                        its_outlets
                            .for_each(|outlet| tracing::warn!("output {} is down: {reason}", outlet.name));
                    }
                }
                self.sessions = sessions.into_iter().map(|session| (session.peer, session.state)).collect();
            }
        }
        self.follow_sessions(outlets, effects);
    }

    /// Gives each route that an earlier run has left to an output that could have sent it. The snapshot drops the rest.
    fn adopt(&mut self, tables: &Tables, outlets: &mut [&mut Outlet], effects: &mut Effects) {
        for (&peer, table) in tables {
            for found in table.routes() {
                let (target, measure) = (found.target(), Measure::of(found));
                // A new `neighbor` may name one of the routers that have it, or stand for all of them.
                let reached = outlets.iter().map(|outlet| peering(outlet).endpoint.peer);
                let reached = reached.filter(|&own| {
                    own == peer || [own, peer].contains(&EVERY_NEIGHBOR) && !tables.contains_key(&own)
                });
                for peer in BTreeSet::from_iter(reached) {
                    let could = |outlet: &&mut &mut Outlet| {
                        peering(outlet).endpoint.peer == peer
                            && outlet.profile.actions.contains_key(&measure.action)
                    };
                    let Some(outlet) = outlets
                        .iter_mut()
                        .filter(could)
                        .max_by_key(|own| own.register.sent(target).is_some())
                    else {
                        continue;
                    };
                    self.announced.entry(outlet.name.clone()).or_default().insert(found.clone());
                    let cause = Cause::of_order(0, Default::default());
                    let route =
                        Route { target, measure, cause, attacks: Vec::new(), customer: None, by: None };
                    outlet.register.adopt(route, effects);
                }
            }
        }
    }

    /// News is delivered once its peer has been sent it. With no session, it is once the speaker has it.
    fn follow_sessions(&mut self, outlets: &mut [&mut Outlet], effects: &mut Effects) {
        for outlet in outlets {
            let (carried, delivered) = match self.sessions.get(&peering(outlet).endpoint.peer) {
                Some(SessionState::Established { families, sent_number }) => {
                    (sent_number.map(|_| families.clone()).unwrap_or_default(), *sent_number)
                }
                _ => (BTreeSet::new(), (self.connection == Connection::Idle).then_some(self.number)),
            };
            outlet.register.set_carried(carried, effects);
            let undelivered = self.undelivered.entry(outlet.name.clone()).or_default();
            while let Some(batch) = undelivered.first_entry().filter(|batch| Some(*batch.key()) <= delivered)
            {
                for news in batch.remove() {
                    outlet.register.on_outcome(&news, None, effects);
                    effects.delivered.push((outlet.name.clone(), news));
                }
            }
        }
    }

    /// What to send now. A fresh speaker gets no table until that `is_whole`, since its peers drop whatever it lacks at
    /// End-of-RIB.
    pub fn updates(
        &mut self,
        stage: Stage,
        is_whole: bool,
        outlets: &mut [&mut Outlet],
        effects: &mut Effects,
    ) -> Vec<Update> {
        let (is_snapshot, is_paced) = match (&self.connection, stage) {
            (Connection::Idle, _) => (false, true),
            (_, Stage::Starting) => return Vec::new(),
            (Connection::NeedsSnapshot { is_announcing: true }, _) => (true, true),
            (Connection::NeedsSnapshot { .. }, _) if is_whole => (true, false),
            _ => return Vec::new(),
        };
        let mut batches = Vec::new();
        let mut touched = Vec::new();
        for outlet in outlets.iter_mut() {
            let batch = outlet.start_batch(is_snapshot, is_paced, effects);
            let (table, peering) = (self.announced.entry(outlet.name.clone()).or_default(), peering(outlet));
            for news in &batch {
                match news {
                    News::Announce(route) => table.insert(peering.route(route.target, route.measure)),
                    _ => news.route().and_then(|route| table.remove(&route.target)),
                };
                touched.extend(news.route().map(|route| (peering.endpoint.peer, route.target)));
            }
            batches.push((outlet.name.clone(), batch));
        }

        let mut changes = self.changes(touched, outlets);
        let mut updates = Vec::new();
        if is_snapshot {
            self.number += 1;
            updates.push(self.snapshot(outlets));
            // An adapter that has restarted does not know all that ExaBGP has, so withdrawals are named all the same.
            changes.retain(|change| matches!(change, Change::Withdraw { .. }));
        }
        if !changes.is_empty() {
            self.number += 1;
            updates.push(Update::Difference { number: self.number, changes });
        }
        if !updates.is_empty() {
            self.connection = Connection::AwaitsAnswer { since: effects.now.mono };
        }
        for (output, batch) in batches.into_iter().filter(|(_, batch)| !batch.is_empty()) {
            self.undelivered.entry(output).or_default().insert(self.number, batch);
        }
        updates
    }

    /// The withdrawals come first, so that no peer passes its prefix limit in between.
    fn changes(&self, touched: Vec<(PeerAddress, Target)>, outlets: &[&mut Outlet]) -> Vec<Change> {
        let peers = BTreeSet::from_iter(outlets.iter().map(|outlet| peering(outlet).endpoint.peer));
        let mut changes = Vec::new();
        for (touched_peer, target) in touched {
            for &peer in peers.iter().filter(|&&peer| touched_peer == peer || touched_peer == EVERY_NEIGHBOR)
            {
                match self.route(peer, target, outlets) {
                    Some(route) => changes.push(Change::Announce { peer, route: route.clone() }),
                    None if peer == touched_peer => changes.push(Change::Withdraw { peer, target }),
                    None => {}
                }
            }
        }
        changes.sort_by_key(|change| matches!(change, Change::Announce { .. }));
        changes
    }

    fn snapshot(&self, outlets: &[&mut Outlet]) -> Update {
        let (mut peers, mut tables) = (BTreeMap::new(), Tables::new());
        for outlet in outlets {
            let Peering { endpoint, settings, .. } = peering(outlet);
            peers.extend(settings.clone().map(|settings| (endpoint.peer, settings)));
            let table = tables.entry(endpoint.peer).or_default();
            for target in self.announced.get(&outlet.name).into_iter().flat_map(Table::targets) {
                table
                    .insert(self.route(endpoint.peer, target, outlets).expect("this output has one").clone());
            }
        }
        Update::Snapshot { number: self.number, peers: peers.into_values().collect(), tables }
    }

    /// A peer has one route for a target. Of its outputs' routes the blackhole goes first, and then that of the output
    /// which names the peer. A named peer's table has only the targets that its own outputs announce.
    fn route(&self, peer: PeerAddress, target: Target, outlets: &[&mut Outlet]) -> Option<&bgp::Route> {
        let routes_to = |peer: PeerAddress| {
            let outlets = outlets.iter().filter(move |outlet| peering(outlet).endpoint.peer == peer);
            outlets.filter_map(|outlet| self.announced.get(&outlet.name)?.get(&target))
        };
        routes_to(peer).next()?;
        routes_to(EVERY_NEIGHBOR).chain(routes_to(peer)).max_by_key(|route| route.is_blackhole())
    }

    pub fn is_connected(&self) -> bool {
        !matches!(self.connection, Connection::Down { .. })
    }

    /// Whether `updates` would take a job that is due.
    pub fn is_idle(&self) -> bool {
        self.connection == Connection::Idle
    }

    /// Ok if the session to `peer` is up, or else why it is not.
    pub fn session(&self, peer: PeerAddress, timeout: Duration, now: Mono) -> Result<(), String> {
        match (&self.connection, self.sessions.get(&peer)) {
            (Connection::Down { why }, _) => Err(why.clone()),
            (Connection::AwaitsAnswer { since }, _) if now.since(*since) > timeout => {
                Err(format!("no answer in {} s", timeout.as_secs_f64()))
            }
            (_, Some(SessionState::Established { .. })) => Ok(()),
            (_, Some(SessionState::Down { reason })) => Err(reason.clone()),
            (_, None) => Err("no BGP session is up yet".into()),
        }
    }
}

fn peering(outlet: &Outlet) -> &Peering {
    outlet.profile.peering.as_ref().expect("a link is given only its own outlets")
}
