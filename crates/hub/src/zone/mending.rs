//! Fetches again the slots that the hub's own disk has damaged, and gets past those that the zone has lost.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_client::{Client, RawEvent};
use floodwatch_ledger::{Gap, Slot};
use floodwatch_node::Shipment;
use floodwatch_server::shared::{Skip, replica};
use floodwatch_tables::Blob;
use reqwest::Method;

use super::Zone;

/// For a checkpoint of many megabytes on a long link.
const SKIP_WITHIN: Duration = Duration::from_secs(120);

pub async fn skip(zone: &Zone) -> Option<Skip> {
    let reply =
        zone.ask_any(&zone.own_request(Method::GET, replica::SKIP, Default::default()), SKIP_WITHIN).await?;
    reply.status.is_success().then(|| Blob::from(reply.body).decode().ok())?
}

/// None if no server has them just now. The store reports the gap again.
pub async fn fetch(zone: Arc<Zone>, client: Client, gap: Gap) -> Option<Vec<Slot>> {
    for server in 0..client.servers().len() {
        if let Ok(slots) = fetch_from(&zone, &client, server, gap).await {
            return Some(slots);
        }
    }
    None
}

/// The hash of the gap's last slot vouches for all of them.
async fn fetch_from(zone: &Zone, client: &Client, server: usize, gap: Gap) -> Result<Vec<Slot>> {
    let (mut follower, mut slots) = (zone.follower(client, server, gap.first - 1), Vec::<Slot>::new());
    while slots.last().is_none_or(|last| last.number() < gap.last.number) {
        if let (_, RawEvent::Update(json)) = follower.next().await? {
            let shipment: Shipment = serde_json::from_str(&json)?;
            ensure!(!shipment.slots.is_empty(), "the server is behind");
            slots.extend(shipment.slots.into_iter().filter(|slot| slot.number() <= gap.last.number));
        }
    }
    let is_chained = slots.array_windows().all(|[slot, next]| next.prev() == slot.link());
    ensure!(is_chained && slots.last().map(Slot::link) == Some(gap.last), "the server has another history");
    Ok(slots)
}
