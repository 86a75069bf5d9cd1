//! Brings each zone what others have and it lacks. A hub keeps no queue for that: it compares its copies.
//!
//! All hubs do it, and a zone ignores what it has already. A hub forwards only between zones of which it has just made
//! sure that its copies are fresh.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use axum::http::Method;
use floodwatch_record::OrderPick;
use floodwatch_server::shared::forwarding::{ENDORSE, FORWARD, Wanted};
use floodwatch_tables::Blob;
use tokio::time::sleep;
use tracing::{info, warn};

use super::Hub;
use crate::merge::View;

/// A lack must last this long, so that a change which is still on its way to the zone is not sent twice.
const COMPARE_EVERY: Duration = Duration::from_millis(500);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);
const ENDORSED_WITHIN: Duration = Duration::from_secs(10);
const ORDERS_AT_ONCE: usize = 128;

pub async fn keep_forwarding_orders(hub: Arc<Hub>, to: usize) {
    let (mut compared, mut lacked, mut last_complaint) = (None, Vec::new(), String::new());
    loop {
        sleep(COMPARE_EVERY).await;
        let book = hub.view().orders.clone();
        if lacked.is_empty() && compared.as_ref().is_some_and(|last| Arc::ptr_eq(last, &book)) {
            continue;
        }
        let (view, is_heard) = (hub.view(), hub.heard_zones());
        compared = Some(view.orders.clone());
        let before = std::mem::replace(&mut lacked, hub.orders_owed(view, to, is_heard).await);
        if !lacked.iter().any(|it| before.contains(it)) {
            continue;
        }
        let reading = hub.read(&hub.all_zones()).await;
        let owed = hub.orders_owed(reading.view, to, reading.is_fresh).await;
        let batches = owed.chunk_by(|a, b| a.0 == b.0).flat_map(|run| run.chunks(ORDERS_AT_ONCE));
        let wanted = batches.map(|it| (it[0].0, Wanted::Orders(it.iter().map(|(_, pick)| *pick).collect())));
        hub.forward_all(to, "orders", wanted.collect(), &mut last_complaint).await;
    }
}

impl Hub {
    fn heard_zones(&self) -> Vec<bool> {
        self.view().zones.iter().map(|zone| zone.trouble.is_none()).collect()
    }

    async fn orders_owed(&self, view: Arc<View>, to: usize, usable: Vec<bool>) -> Vec<(usize, OrderPick)> {
        let owed = move || if usable[to] { view.orders_owed(to, &usable) } else { Vec::new() };
        self.compute(owed).await.unwrap_or_default()
    }

    /// In turn. It stops at a part that may not have arrived, but not at one that the zone has no room for.
    async fn forward_all(&self, to: usize, what: &str, parts: Vec<(usize, Wanted)>, last: &mut String) {
        let (name, mut complaint) = (&self.zones[to].name, String::new());
        for (from, wanted) in parts {
            let source = &self.zones[from].name;
            let outcome = self.forward(from, to, &wanted).await;
            match &outcome {
                Ok(None) => info!("zone {name} has taken the {what} that it lacked from zone {source}"),
                Ok(Some(refusal)) => {
                    complaint = format!("zone {name} refuses {what} of zone {source}: {refusal}")
                }
                Err(why) => {
                    complaint = format!("cannot bring zone {name} the {what} of zone {source}: {why:#}")
                }
            }
            if outcome.is_err() {
                break;
            }
        }
        if !complaint.is_empty() {
            if complaint != *last {
                warn!("{complaint}");
            }
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        *last = complaint;
    }

    /// It gives the reason if the zone has refused it.
    async fn forward(&self, from: usize, to: usize, wanted: &Wanted) -> Result<Option<String>> {
        let source = &self.zones[from];
        let request = source.own_request(Method::POST, ENDORSE, Blob::encode(wanted).bytes().clone());
        let endorsed = source.ask_any(&request, ENDORSED_WITHIN).await.context("no server endorses them")?;
        ensure!(endorsed.status.is_success(), "{}", endorsed.complaint());
        let request = self.zones[to].own_request(Method::POST, FORWARD, endorsed.body);
        let reply = self.send(to, request).await.map_err(|why| anyhow!(why))?;
        ensure!(!reply.status.is_server_error(), "{}", reply.complaint());
        Ok(reply.status.is_client_error().then(|| reply.complaint()))
    }
}
