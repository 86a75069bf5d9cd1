//! Attacks. The copies say which there are, so that a list matches its cursor. Only their sizes now come from the zones.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::Response;
use floodwatch_model::attack::{Attack, AttackId, AttackPage};
use floodwatch_model::run::Size;
use floodwatch_node::OpenAttacks;
use floodwatch_server::shared::{
    Answer, AttackSelection, DatedAttack, Refusal, as_of, newest_gaps, replica, search_open,
};
use floodwatch_store::Found;
use futures_util::future::join_all;

use super::{Hub, listed, search};
use crate::merge::Reading;
use crate::zone::{Reply, Request};

/// With the read before it, that leaves time to send the answer within the page's 1.5 s.
const SIZES_WITHIN: Duration = Duration::from_millis(800);

pub async fn list(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<AttackSelection>, QueryRejection>,
) -> Answer<Response> {
    let Query(selection) = query?;
    let (search, limit) = (selection.search()?, selection.page_len());
    let zones = hub.zones_of(search.region.as_ref())?;
    let mut reading = hub.read(&zones).await;
    let before = match &selection.before {
        Some(id) => Some(hub.attack(&reading, id).await?),
        None => None,
    };
    let gaps = zones.iter().flat_map(|&zone| reading.view.zones[zone].unwatched.iter().cloned());
    let unwatched =
        if selection.open || before.is_some() { Vec::new() } else { newest_gaps(gaps.collect(), &search) };
    let Found { mut attacks, next, is_incomplete } = match selection.open {
        true => {
            let open: Vec<_> =
                zones.iter().filter_map(|&zone| reading.view.zones[zone].open.clone()).collect();
            let sort = selection.sort;
            let page = move || {
                search_open(
                    OpenAttacks::sorted_among(open.iter().map(|own| &**own), sort, before.as_ref()),
                    &search,
                    limit,
                )
            };
            hub.compute(page).await?
        }
        false => search::recorded(&hub, &reading.view, &zones, search, before.map(|it| it.id), limit).await?,
    };
    hub.add_sizes(&mut reading, &mut attacks).await;
    let (cursor, missed) = (reading.view.cursors().to_string(), reading.missed(zones));
    hub.compute(move || {
        let attacks = attacks.into_iter().map(DatedAttack::from).collect();
        listed(AttackPage { attacks, cursor, next, incomplete: is_incomplete, unwatched }, &missed)
    })
    .await
}

pub async fn one(State(hub): State<Arc<Hub>>, id: Result<Path<AttackId>, PathRejection>) -> Answer<Response> {
    let Path(id) = id?;
    let zone = hub.zone_of(&id.region)?;
    let mut reading = hub.read(&[zone]).await;
    let mut attack = [hub.attack(&reading, &id).await?];
    hub.add_sizes(&mut reading, &mut attack).await;
    let [attack] = attack;
    Ok(listed(DatedAttack::from(attack), &reading.missed([zone])))
}

/// What lies beside the ledger, such as an attack's sizes over time.
pub async fn part(
    State(hub): State<Arc<Hub>>,
    path: Result<Path<(AttackId, String)>, PathRejection>,
    parts: Parts,
) -> Answer<Reply> {
    let zone = hub.zone_of(&path?.0.0.region)?;
    hub.ask(zone, &Request::of_caller(&parts, Bytes::new())).await.ok_or_else(|| hub.out_of_reach(zone))
}

impl Hub {
    /// Only a fresh copy can say that there is no such attack.
    async fn attack(&self, reading: &Reading, id: &AttackId) -> Answer<Attack> {
        let zone = self.zone_of(&id.region)?;
        let missing = || match reading.is_fresh[zone] {
            true => {
                Refusal::new(StatusCode::NOT_FOUND, format!("there is no attack {id}")).with_code("no-attack")
            }
            false => self.out_of_reach(zone),
        };
        let open =
            reading.view.zones[zone].open.as_ref().filter(|open| open.knows(id)).ok_or_else(missing)?;
        if let Some(attack) = open.get(id) {
            return Ok(attack);
        }
        let own = id.clone();
        let stored = self.zones[zone].archive.read(move |store| store.attack(&own)).await;
        as_of(open, stored.map_err(Refusal::unavailable)?.ok_or_else(missing)?)
    }

    /// A size of zero means that a flood has stopped. So a zone that gives no sizes no longer counts as fresh.
    pub(super) async fn add_sizes(&self, reading: &mut Reading, attacks: &mut [Attack]) {
        let ask = async |zone: usize| {
            let is_asked =
                |it: &&Attack| it.ended_ms.is_none() && reading.view.zones[zone].feed.head(&it.region) > 0;
            let ids: Vec<_> = attacks.iter().filter(is_asked).map(|attack| &attack.id).collect();
            if ids.is_empty() || !reading.is_fresh[zone] {
                return Some(Vec::new());
            }
            let body = serde_json::to_vec(&ids).expect("ids are text");
            let request = self.zones[zone].own_request(Method::POST, replica::SIZES, body.into());
            let reply = self.zones[zone].ask_any(&request, SIZES_WITHIN).await?;
            self.compute(move || reply.json::<Vec<Attack>>()).await.ok()?
        };
        let answers = join_all(self.all_zones().into_iter().map(ask)).await;
        reading.is_fresh.iter_mut().zip(&answers).for_each(|(fresh, answer)| *fresh &= answer.is_some());
        let mut sized: HashMap<_, _> =
            answers.into_iter().flatten().flatten().map(|it| (it.id.clone(), it)).collect();
        for attack in attacks.iter_mut().filter(|attack| attack.ended_ms.is_none()) {
            let Some(live) = sized.remove(&attack.id) else { continue };
            // No size above the recorded peak is shown, and the copy may be a moment behind.
            let Size { sure, reported } = live.size().zip(attack.peak(), u64::min);
            (attack.pps, attack.bps, attack.entrance_rates) = (sure.pps, sure.bps, live.entrance_rates);
            (attack.reported_pps, attack.reported_bps) = (reported.pps, reported.bps);
        }
    }
}
