//! Brings each zone what others have and it lacks. A hub keeps no queue for that: it compares its copies.
//!
//! All hubs do it, and a zone ignores what it has already. A hub forwards only between zones of which it has just made
//! sure that its copies are fresh.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use axum::http::Method;
use floodwatch_server::shared::forwarding::{ENDORSE, FORWARD, Wanted};
use floodwatch_tables::Blob;
use tokio::time::sleep;
use tracing::{info, warn};

use super::Hub;
use crate::merge::{Reading, View, expected_owed, prefixes_owed, routers_owed};

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);
const ENDORSED_WITHIN: Duration = Duration::from_secs(10);
const ORDERS_AT_ONCE: usize = 128;
const PREFIXES_AT_ONCE: usize = 50_000;
const ROUTERS_AT_ONCE: usize = 1_000;

/// Each has a task of its own for each zone, so that no release waits for a long list of prefixes.
#[derive(Clone, Copy)]
pub enum Matter {
    Orders,
    Rows,
    Maintenance,
}

impl Matter {
    fn name(self) -> &'static str {
        match self {
            Self::Orders => "orders",
            Self::Rows => "rows",
            Self::Maintenance => "maintenance",
        }
    }

    /// A lack is first left for this long, so that a change which is still on its way to the zone is seldom sent twice.
    fn compared_every(self) -> Duration {
        Duration::from_millis(if let Self::Rows = self { 2_000 } else { 500 })
    }
}

/// Parts of what a zone lacks, in turn, each with the zone that has it.
type Owed = Vec<(usize, Wanted)>;

pub async fn keep_forwarding(hub: Arc<Hub>, to: usize, matter: Matter) {
    let (mut even_at, mut was_lacking, mut last_complaint) = (None, false, String::new());
    loop {
        sleep(matter.compared_every()).await;
        let view = hub.view();
        let progress =
            Some(Vec::from_iter(hub.all_zones().into_iter().map(|zone| hub.progress(&view, zone, matter))));
        if progress == even_at {
            continue;
        }
        let is_heard = view.zones.iter().map(|zone| zone.trouble.is_none()).collect();
        let lacks = !hub.owed(view, is_heard, to, matter).await.is_empty();
        even_at = progress.filter(|_| !lacks);
        if std::mem::replace(&mut was_lacking, lacks) && lacks {
            let Reading { view, is_fresh, .. } = match matter {
                Matter::Rows => hub.read_configurations().await,
                _ => hub.read(&hub.all_zones()).await,
            };
            let complaint = hub.forward_all(to, matter, hub.owed(view, is_fresh, to, matter).await).await;
            if !complaint.is_empty() {
                if complaint != last_complaint {
                    warn!("{complaint}");
                }
                sleep(PAUSE_AFTER_FAILURE).await;
            }
            last_complaint = complaint;
        }
    }
}

impl Hub {
    /// While it stays the same for every zone, no new lack can have arisen.
    fn progress(&self, view: &View, index: usize, matter: Matter) -> impl PartialEq + use<> {
        let zone = &view.zones[index];
        let (count, digest) = match matter {
            Matter::Orders => (zone.last_order(), None),
            Matter::Rows => (0, self.known(index).map(|known| known.configuration.digest())),
            Matter::Maintenance => (zone.maintenance.number, None),
        };
        (zone.trouble.is_none(), zone.feed.ledger(), count, digest)
    }

    /// It goes only by the copies that are `usable`.
    async fn owed(&self, view: Arc<View>, usable: Vec<bool>, to: usize, matter: Matter) -> Owed {
        let copies = Vec::from_iter(self.all_zones().into_iter().map(|zone| self.known(zone)));
        let owed = move || match (matter, &copies[to]) {
            _ if !usable[to] => Vec::new(),
            (Matter::Orders, _) => in_parts(view.orders_owed(to, &usable), ORDERS_AT_ONCE, Wanted::Orders),
            (Matter::Maintenance, _) => {
                in_parts(view.maintenance_owed(to, &usable), ROUTERS_AT_ONCE, Wanted::Maintenance)
            }
            (Matter::Rows, None) => Vec::new(),
            (Matter::Rows, Some(own)) => {
                let others = copies.iter().enumerate().filter(|&(zone, _)| zone != to && usable[zone]);
                let others =
                    Vec::from_iter(others.filter_map(|(zone, it)| Some((zone, &it.as_ref()?.configuration))));
                // A router can leave only once it guards nothing.
                let mut owed =
                    in_parts(prefixes_owed(&own.configuration, &others), PREFIXES_AT_ONCE, Wanted::Prefixes);
                owed.extend(in_parts(
                    routers_owed(&view.zones[to].name, &own.configuration, &others),
                    ROUTERS_AT_ONCE,
                    Wanted::Routers,
                ));
                owed.extend(in_parts(
                    expected_owed(&own.configuration, &others),
                    usize::MAX,
                    Wanted::Expected,
                ));
                owed
            }
        };
        self.compute(owed).await.unwrap_or_default()
    }

    /// It stops at a part that may not have arrived, but not at one that the zone refuses. It gives the last complaint.
    async fn forward_all(&self, to: usize, matter: Matter, mut owed: Owed) -> String {
        let (name, what, mut complaint) = (&self.zones[to].name, matter.name(), String::new());
        owed.reverse();
        while let Some((from, wanted)) = owed.pop() {
            let source = &self.zones[from].name;
            match (self.forward(from, to, &wanted).await, wanted) {
                (Ok(None), _) => info!("zone {name} has taken the {what} that it lacked from zone {source}"),
                (Ok(Some(why)), wanted) => match halves(&wanted) {
                    Some(halves) => owed.extend(halves.into_iter().rev().map(|half| (from, half))),
                    None => complaint = format!("zone {name} refuses {what} of zone {source}: {why}"),
                },
                (Err(why), _) => {
                    return format!("cannot bring zone {name} the {what} of zone {source}: {why:#}");
                }
            }
        }
        complaint
    }

    /// It gives the reason if the zone, which trusts the endorsement, cannot take what is in it.
    async fn forward(&self, from: usize, to: usize, wanted: &Wanted) -> Result<Option<String>> {
        let source = &self.zones[from];
        let request = source.own_request(Method::POST, ENDORSE, Blob::encode(wanted).bytes().clone());
        let endorsed = source.ask_any(&request, ENDORSED_WITHIN).await.context("no server endorses them")?;
        ensure!(endorsed.status.is_success(), "{}", endorsed.complaint());
        let request = self.zones[to].own_request(Method::POST, FORWARD, endorsed.body);
        let reply = self.send(to, request).await.map_err(|why| anyhow!(why))?;
        ensure!(matches!(reply.status.as_u16(), 200 | 400 | 409), "{}", reply.complaint());
        Ok(reply.status.is_client_error().then(|| reply.complaint()))
    }
}

/// A zone takes all rows of a part or none, and one that it refuses must not hold up the others.
fn halves(wanted: &Wanted) -> Option<[Wanted; 2]> {
    fn of<T: Clone>(rows: &[T], wanted: fn(Vec<T>) -> Wanted) -> Option<[Wanted; 2]> {
        let (first, second) = rows.split_at(rows.len() / 2);
        (!first.is_empty()).then(|| [first, second].map(|half| wanted(half.into())))
    }
    match wanted {
        Wanted::Prefixes(rows) => of(rows, Wanted::Prefixes),
        Wanted::Routers(rows) => of(rows, Wanted::Routers),
        Wanted::Expected(rows) => of(rows, Wanted::Expected),
        Wanted::Orders(_) | Wanted::Maintenance(_) => None,
    }
}

fn in_parts<T: Copy>(owed: Vec<(usize, T)>, most: usize, wanted: fn(Vec<T>) -> Wanted) -> Owed {
    let parts = owed.chunk_by(|a, b| a.0 == b.0).flat_map(|run| run.chunks(most));
    parts.map(|part| (part[0].0, wanted(part.iter().map(|&(_, it)| it).collect()))).collect()
}
