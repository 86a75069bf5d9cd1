//! An owner that is new, or was away, takes the baselines that another owner has learned meanwhile. Its own would be
//! missing, or would take for a flood what has become normal since.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_daemon::shelf::Heading;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_owner::{Baselines, Saved};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Ingest;
use crate::peers::{Errand, Outcome};
use crate::rota::Rota;

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub async fn keep_borrowing(ingest: Arc<Ingest>, rota: Rota) {
    loop {
        sleep(LOOK_EVERY).await;
        let own = ingest.clone();
        let Ok(lacking) = spawn_blocking(move || own.lacking_baselines()).await else { return };
        if !lacking.is_empty() {
            let (own, asked) = (ingest.clone(), Vec::from_iter(lacking.iter().map(|&(vantage, _)| vantage)));
            // A router may have moved here from another of this server's regions.
            let mut held = ingest.0.baselines.newer_than(&lacking);
            // Or a collector may have heard its whole cell until now.
            let deposits = ingest.0.parts.shelf.lock().newer_than(&lacking);
            if let Some(borrowed) = borrow(&rota, lacking).await {
                held.extend(borrowed);
                let left = deposits
                    .into_iter()
                    .filter_map(|it| it.decode::<(Heading, Baselines)>().ok()?.1.for_owner());
                _ = spawn_blocking(move || {
                    own.on_baselines(&asked, &Vec::from_iter(held.into_iter().chain(left)))
                })
                .await;
            }
        }
    }
}

/// Asks the servers in reach, until each router has baselines. None if no server has answered.
async fn borrow(rota: &Rota, mut lacking: Vec<(VantageId, UnixMs)>) -> Option<Vec<Saved>> {
    let mut held = None;
    for peer in rota.reachable().await? {
        let errand = Errand::FetchBaselines(lacking.clone());
        let Some(Outcome::Baselines(all)) = rota.ask(&peer, &errand).await else { continue };
        let read = move || Vec::from_iter(all.iter().filter_map(|bytes| Saved::from_bytes(bytes)));
        let all = spawn_blocking(read).await.ok()?;
        let given = HashSet::<_>::from_iter(all.iter().flat_map(|it| &it.dates).map(|&(vantage, _)| vantage));
        lacking.retain(|(vantage, _)| !given.contains(vantage));
        held.get_or_insert_with(Vec::new).extend(all);
        if lacking.is_empty() {
            break;
        }
    }
    held
}

impl Ingest {
    /// It waits for the owners' turns, as the next does.
    fn lacking_baselines(&self) -> Vec<(VantageId, UnixMs)> {
        self.0
            .weighers
            .owners()
            .iter()
            .flat_map(|owners| owners.lacking_baselines(self.0.clock.now()))
            .collect()
    }

    fn on_baselines(&self, asked: &[VantageId], held: &[Saved]) {
        self.0
            .weighers
            .owners()
            .iter()
            .for_each(|owners| owners.on_baselines(self.0.clock.now(), asked, held));
    }
}
