//! What a confirmation approves. A controller may be cut off from this server alone, so the others are asked too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Approval, Proposal};
use floodwatch_model::time::UnixMs;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tokio::time::timeout;

use super::controllers::Heard;
use super::{Api, Controllers};
use crate::peers::{Errand, Outcome};

/// It bounds an order at some 200 kB. Any further proposal stays listed, for the next confirmation.
const MAX_PROPOSALS: usize = 2_000;
const WAIT_FOR_PEERS: Duration = Duration::from_secs(1);

/// What one controller's last report has for one attack.
#[derive(Serialize, Deserialize)]
pub struct Proposed {
    controller: String,
    heard_at: UnixMs,
    proposals: Vec<Proposal>,
    policies: Option<SmolStr>,
}

impl Controllers {
    pub fn proposed_for(&self, attack: &AttackId) -> Vec<Proposed> {
        let reports = self.heard.lock().clone();
        let proposed = |(controller, heard): (String, Heard)| Proposed {
            controller,
            heard_at: heard.at_ms,
            proposals: heard.list.rows().filter_map(|row| Proposal::of(&row.diversion, attack)).collect(),
            policies: heard.last_report().report.policies,
        };
        reports.into_iter().map(proposed).collect()
    }
}

/// What the controllers propose for the attack, as far as the giver has `read` it.
pub(super) async fn approval(api: &Api, attack: &AttackId, read: Option<&BTreeSet<Proposal>>) -> Approval {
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

    let mut listed = BTreeSet::from_iter(newest.values().flat_map(|own| &own.proposals));
    listed.retain(|proposal| read.is_none_or(|read| read.contains(proposal)));
    let proposals = listed.into_iter().take(MAX_PROPOSALS).cloned().collect();
    match read {
        Some(_) => Approval { proposals, policies: BTreeSet::new() },
        None => Approval::new(proposals, newest.values().filter_map(|own| own.policies.clone()).collect()),
    }
}
