//! Mines the rules of adaptive policies. The plan starts a [`Job`] by its `schedule`, and takes what that has found.

mod schedule;

use floodwatch_client::Client;
use floodwatch_mining::{Evidence, Maturity, Shortfall, mine};
use floodwatch_model::attack::{AttackId, Vector};
use floodwatch_model::flowspec::Match;
use floodwatch_model::headers::AttackHeaders;
use floodwatch_tracker::flood_test;
use futures_util::future::try_join_all;
use ipnet::IpNet;
use tokio::task::spawn_blocking;

pub use self::schedule::Schedule;

/// For one victim, with its open attacks in all regions.
#[derive(Clone, Debug)]
pub struct Job {
    pub victim: IpNet,
    pub attacks: Vec<AttackId>,
    pub vectors: Vec<Vector>,
    pub source_ports: Vec<u16>,
    /// What has been mined so far.
    pub rules: Vec<Match>,
    pub maturity: Maturity,
    /// Those of them that routers have, and the operators' own.
    pub in_force: Vec<Match>,
}

pub struct Finding {
    pub rules: Vec<Match>,
    /// That of the rules that were in force.
    pub shortfall: Shortfall,
}

impl Job {
    /// It finds nothing while there are no samples.
    pub async fn run(self, client: Client) -> (Self, Option<Finding>) {
        let paths = Vec::from_iter(self.attacks.iter().map(|id| format!("/v1/attacks/{id}/headers")));
        let answers = try_join_all(paths.iter().map(|path| client.fetch(path))).await.unwrap_or_default();
        let work = move || {
            let finding = self.find(answers);
            (self, finding)
        };
        spawn_blocking(work).await.expect("a panic aborts")
    }

    pub fn find(&self, answers: Vec<AttackHeaders>) -> Option<Finding> {
        let mut headers = AttackHeaders::default();
        for AttackHeaders { liars, routers } in answers.into_iter().filter(|own| !own.routers.is_empty()) {
            // Each region may have liars of its own.
            headers.liars += liars;
            headers.routers.extend(routers);
        }
        headers.routers.sort_by_key(|own| own.vantage);
        headers.routers.dedup_by_key(|own| own.vantage);
        headers.routers.iter().filter(|own| !own.recent.is_empty()).nth(headers.liars)?;
        let is_named = flood_test(self.victim, self.vectors.iter().copied().collect(), &self.source_ports);
        let evidence = Evidence::new(&headers, |header| is_named(&header.to_sample()));
        Some(Finding {
            rules: mine(&evidence, &self.rules, self.maturity),
            shortfall: evidence.shortfall(&self.in_force),
        })
    }
}
