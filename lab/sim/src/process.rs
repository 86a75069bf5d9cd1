//! One life of one server: its judges and its node, wired as the daemon wires them.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_detect::Judge;
use floodwatch_ledger::Stored;
use floodwatch_model::finding::Finding;
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::ServerName;
use floodwatch_model::report::Authenticator;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::Topology;
use floodwatch_node::{Feed, Node};

use crate::time::ms;

pub const SECRET: FleetSecret = FleetSecret([7; 32]);
const VIEW_INTERVAL: Duration = ms(400);

pub struct Process {
    pub topology: Arc<Topology>,
    pub node: Node,
    /// The last that the node published.
    pub feed: Option<Arc<Feed>>,
    authenticator: Authenticator,
    judges: Vec<Judge>,
    views_due: Mono,
}

impl Process {
    pub fn new(topology: Arc<Topology>, me: &ServerName, stored: Stored, nonce: u64) -> Self {
        let cells = || topology.cells_judged_by(me);
        let authenticator = Authenticator::new(cells(), &SECRET);
        let judges = cells().map(|cell| Judge::new(cell, topology.tolerated_liars())).collect();
        let node = Node::new(topology.clone(), me.clone(), stored, nonce);
        Self { topology, node, feed: None, authenticator, judges, views_due: Mono::default() }
    }

    /// Servers refuse links from those that their configuration lacks.
    pub fn knows(&self, server: &ServerName) -> bool {
        self.topology.servers().iter().any(|known| known.name == *server)
    }

    pub fn on_report(&mut self, now: Now, datagram: &[u8]) -> Option<Finding> {
        let verified = self.authenticator.open(datagram).ok()?;
        let judge = &mut self.judges[verified.cell()];
        judge.on_report(now, &verified).ok()?;
        judge.poll(now)
    }

    /// Runs the judges' timers.
    pub fn on_timer(&mut self, now: Now, mut send_note: impl FnMut(&[u8])) -> Vec<Finding> {
        if now.mono >= self.views_due {
            self.views_due = now.mono + VIEW_INTERVAL;
            self.judges.iter_mut().for_each(|judge| self.node.on_view(now, judge.view(now)));
        }
        for judge in &mut self.judges {
            judge.notes(now, false, |_, note| {
                self.authenticator.seal_note(&note).iter().for_each(|note| send_note(note))
            });
        }
        self.judges.iter_mut().filter_map(|judge| judge.poll(now)).collect()
    }

    pub fn next_timer(&self) -> Mono {
        self.judges.iter().map(Judge::next_poll).fold(self.node.next_timer(), Mono::min)
    }
}
