//! Tries each merged rule on the calm traffic of all that it covers, and takes it off the addresses that it would harm.
//!
//! A merged rule spares ordinary traffic of any kind, so it goes out untried. But an address may have a service of its
//! own that looks like the flood, as a poller of SNMP has. If no more than f routers show that service, they may be lying
//! to use up the budget. Such an address is spared only while every victim still gets its rules.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_client::Client;
use floodwatch_model::attack::AttackId;
use floodwatch_model::flowspec::Rule;
use floodwatch_model::header::AttackHeaders;
use floodwatch_model::time::Mono;
use futures_util::future::try_join_all;
use ipnet::IpNet;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::Plan;
use crate::event::Target;
use crate::state::Phase;

/// Each trial has collectors search all the samples that they keep.
const TRY_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Trials {
    /// Of the merged rules that have been tried: when to try again, or None once the cluster has answered.
    tried: BTreeMap<Target, Option<Mono>>,
    next_at: Mono,
}

pub struct Trial {
    pub rule: Target,
    /// Each region's oldest open attack under the rule. The traffic from before it counts as calm.
    pub attacks: Vec<AttackId>,
}

impl Trial {
    /// For each region, a header from each router for each address whose calm traffic the rule matches.
    pub async fn run(&self, client: &Client) -> Option<Vec<AttackHeaders>> {
        let words = Rule { filter: self.rule.filter?, rate_bps: None }.to_string();
        let query =
            format!("prefix={}&rule={}", self.rule.prefix, utf8_percent_encode(&words, NON_ALPHANUMERIC));
        let read = async |attack| client.fetch(&format!("/v1/attacks/{attack}/headers?{query}")).await;
        try_join_all(self.attacks.iter().map(read)).await.ok()
    }
}

impl Plan {
    /// The answers go to [`Self::on_trial`].
    pub fn start_trial(&mut self) -> Option<Trial> {
        let (now, Trials { tried, next_at }) = (self.effects.now.mono, &mut self.trials);
        if now < *next_at {
            return None;
        }
        *next_at = now + TRY_EVERY;
        let merged = BTreeSet::from_iter(self.planner.merged_rules());
        if merged.is_empty() {
            self.planner.forget_doubtful();
        }
        tried.retain(|rule, _| merged.contains(rule));
        let due = |rule| Some((tried.get(&rule).copied().unwrap_or(Some(Mono::default()))?, rule));
        let (_, rule) = merged.into_iter().filter_map(due).min().filter(|&(at, _)| at <= now)?;
        tried.insert(rule, Some(now + RETRY_AFTER));

        let (victims, mut oldest) = (self.planner.victims(), BTreeMap::new());
        for victim in victims.overlapping(rule.prefix).filter(|own| rule.prefix.contains(&own.net)) {
            let open = victims.get(victim).filter(|state| state.phase == Phase::Open);
            if let Some(own) = open.and_then(|state| Some((state.latest.began_ms, state.latest.id.as_ref()?)))
            {
                oldest
                    .entry(&victim.region)
                    .and_modify(|known: &mut _| *known = own.min(*known))
                    .or_insert(own);
            }
        }
        let attacks = Vec::from_iter(oldest.into_values().map(|(_, id)| id.clone()));
        (!attacks.is_empty()).then_some(Trial { rule, attacks })
    }

    /// A victim's own such traffic may be the start of its flood, and does not count.
    pub fn on_trial(&mut self, Trial { rule, .. }: &Trial, answers: &[AttackHeaders]) {
        self.trials.tried.insert(*rule, None);
        let (mut harmed, mut doubtful) = (BTreeSet::new(), BTreeSet::new());
        for group in answers.iter().flat_map(|answer| answer.groups.values()) {
            let sights = BTreeSet::from_iter(group.calm.iter().map(|own| (own.destination, own.vantage)));
            let sights = Vec::from_iter(sights);
            for routers in sights.chunk_by(|a, b| a.0 == b.0) {
                let hosts = if routers.len() > group.liars { &mut harmed } else { &mut doubtful };
                hosts.insert(IpNet::from(routers[0].0));
            }
        }
        let is_victim = |host| self.planner.victims().overlapping(host).any(|victim| victim.is_confirmed);
        let is_bystander = |host: &IpNet| rule.prefix.contains(host) && !is_victim(*host);
        harmed.retain(is_bystander);
        doubtful.retain(|host| is_bystander(host) && !harmed.contains(host));
        harmed.extend(self.planner.admit_doubtful(*rule, doubtful, harmed.len()));
        if !harmed.is_empty() {
            tracing::info!(
                "a merged rule on {} leaves out {} of its addresses, whose own traffic it matches",
                rule.prefix,
                harmed.len()
            );
            self.planner.spare(*rule, harmed);
        }
    }
}
