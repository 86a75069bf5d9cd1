//! Orders about a whole flood, which is one attack in each region that it enters by.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Error, Result};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::flood::Flood;
use floodwatch_model::mitigation::{NewOrder, Order};
use floodwatch_model::names::ZoneName;
use serde::Deserialize;

use super::orders::give;
use super::outcome;
use crate::Client;

/// The attack itself comes first.
pub(super) async fn attacks(client: &Client, id: &AttackId) -> Result<Vec<Attack>> {
    #[derive(Deserialize)]
    struct Answer {
        #[serde(flatten)]
        flood: Flood,
        #[serde(default)]
        missed: Vec<ZoneName>,
    }
    let Answer { flood, missed } = client.fetch(&format!("/v1/attacks/{id}/flood")).await?;
    for zone in missed {
        eprintln!("warning: zone {zone} is out of reach, and may have further attacks of this flood");
    }
    Ok(flood.attacks)
}

/// What has come of one order for each attack.
#[derive(Default)]
pub(super) struct Given {
    pub orders: Vec<Order>,
    pub failures: Vec<Error>,
}

impl Given {
    /// Zones have separate ledgers, so an order that fails holds up no other. It fails only if a server refuses the first.
    pub async fn each(client: &Client, orders: impl IntoIterator<Item = NewOrder>) -> Result<Self> {
        let mut given = Self::default();
        for (place, order) in orders.into_iter().enumerate() {
            let what = order.attack.as_ref().map(ToString::to_string).unwrap_or_default();
            let outcome = give(client, order).await;
            let refusal = outcome.as_ref().err().and_then(Error::downcast_ref::<crate::Error>);
            match (refusal.filter(|it| !it.is_transient()).map(|it| it.is_refused_with(&[404])), outcome) {
                (_, Ok(order)) => given.orders.push(order),
                (Some(_), Err(why)) if place == 0 => return Err(why),
                // That attack has just ended.
                (Some(true), Err(_)) => {}
                (_, Err(why)) => given.failures.push(why.context(format!("the order for {what} has failed"))),
            }
        }
        Ok(given)
    }

    /// If it `waits`, it prints what the controllers have done. It fails if any step has.
    pub async fn finish(mut self, client: &Client, waits: bool) -> Result<ExitCode> {
        // A controller that has a ledger's last order has those before it.
        let last =
            BTreeMap::from_iter(self.orders.iter().map(|order| (Vec::from_iter(order.zones.keys()), order)));
        let mut code = ExitCode::SUCCESS;
        for order in last.into_values().filter(|_| waits) {
            let own = outcome::report(client, order).await?;
            code = if own == ExitCode::SUCCESS { code } else { own };
        }
        let Some(why) = self.failures.pop() else { return Ok(code) };
        self.failures.iter().for_each(|why| eprintln!("error: {why:#}"));
        Err(why.context("not all is done, so run this again"))
    }
}
