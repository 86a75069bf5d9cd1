//! Asks the other servers in turn, for whatever is kept beside the ledger and copied at leisure.

use std::time::Duration;

use floodwatch_config::Address;
use floodwatch_model::names::ServerName;
use tokio::time::{sleep, timeout};

use crate::driver::NodeHandle;
use crate::peers::{Errand, Outcome, Peers};

/// Each errand costs both servers a TLS handshake.
const ASK_EVERY: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(20);

pub struct Rota {
    node: NodeHandle,
    peers: Peers,
    turn: usize,
}

impl Rota {
    pub fn new(node: NodeHandle, peers: Peers) -> Self {
        Self { node, peers, turn: 0 }
    }

    /// Waits for the next turn, and asks one server that is in reach. A failure is not logged, since the links tell of it.
    pub async fn ask_next(
        &mut self,
        errand: impl FnOnce(&ServerName) -> Errand,
    ) -> Option<(ServerName, Outcome)> {
        sleep(ASK_EVERY).await;
        let mut reachable = self.reachable().await?;
        self.turn += 1;
        let peer = reachable.swap_remove(self.turn.checked_rem(reachable.len())?);
        let outcome = self.ask(&peer, &errand(&peer.0)).await?;
        Some((peer.0, outcome))
    }

    pub async fn reachable(&self) -> Option<Vec<(ServerName, Address)>> {
        let view = self.node.call(|node, now| node.cluster_view(now, |_| String::new())).await?;
        let mut reachable = self.peers.addresses();
        reachable
            .retain(|(name, _)| view.servers.iter().any(|server| server.name == *name && server.reachable));
        Some(reachable)
    }

    pub async fn ask(&self, (peer, address): &(ServerName, Address), errand: &Errand) -> Option<Outcome> {
        timeout(PATIENCE, self.peers.ask(peer, address, errand)).await.ok()?.ok()
    }
}
