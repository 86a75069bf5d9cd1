//! What a confirmation approves if it names no routes. A controller may be cut off from this server alone, so the others are asked too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::route::ExactRoute;
use floodwatch_model::time::UnixMs;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::controllers::Heard;
use super::{Api, Controllers};
use crate::peers::{Errand, Outcome};

const WAIT_FOR_PEERS: Duration = Duration::from_secs(1);

/// What one controller's last report has for one attack.
#[derive(Serialize, Deserialize)]
pub struct Proposed {
    controller: String,
    heard_at: UnixMs,
    proposals: Vec<ExactRoute>,
}

impl Controllers {
    pub fn proposed_for(&self, attack: &AttackId) -> Vec<Proposed> {
        let reports = self.heard.lock().clone();
        let proposed = |(controller, heard): (String, Heard)| Proposed {
            controller,
            heard_at: heard.at_ms,
            proposals: heard.list.rows().filter_map(|row| row.diversion.proposal_for(attack)).collect(),
        };
        reports.into_iter().map(proposed).collect()
    }
}

/// What the controllers propose for the attack, by the newest report of each.
pub(super) async fn proposals(api: &Api, attack: &AttackId) -> BTreeSet<ExactRoute> {
    let errand = Errand::FetchProposals(attack.clone());
    let ask = async |(peer, address)| match timeout(WAIT_FOR_PEERS, api.peers.ask(&peer, &address, &errand))
        .await
    {
        Ok(Ok(Outcome::Proposals(theirs))) => theirs,
        _ => Vec::new(),
    };
    let mut all = api.controllers.proposed_for(attack);
    all.extend(join_all(api.peers.addresses().into_iter().map(ask)).await.into_iter().flatten());
    all.sort_by_key(|own| own.heard_at);
    let newest = BTreeMap::from_iter(all.iter().map(|own| (&own.controller, own)));
    newest.values().flat_map(|own| &own.proposals).copied().collect()
}
