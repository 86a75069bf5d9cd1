//! Attacks. The copies say which there are, so that a list matches its cursor. Only their sizes now come from the zones.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::Response;
use floodwatch_model::attack::{Attack, AttackId, AttackPage, Unwatched};
use floodwatch_server::shared::{
    Answer, AttackSelection, DatedAttack, Refusal, as_of, flood_of, newest_gaps, replica, search_open,
};
use floodwatch_store::Found;
use futures_util::future::join_all;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::{Hub, LIST_WITHIN, READ_WITHIN, listed, search};
use crate::merge::{Reading, View};
use crate::zone::{Reply, Request, Sizes};

pub async fn list(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<AttackSelection>, QueryRejection>,
) -> Answer<Response> {
    let Query(mut selection) = query?;
    selection.region = hub.searched_region(selection.region);
    let (search, limit) = (selection.search()?, selection.page_len());
    let zones = hub.zones_of(search.region.as_ref()).await?;
    let (reading, sizes) = hub.read_with_sizes(&zones).await;
    let before = match &selection.before {
        Some(id) => Some(hub.attack(&reading, id).await?),
        None => None,
    };
    let searched = zones.iter().filter(|_| !selection.open && before.is_none());
    let unwatched =
        newest_gaps(join_all(searched.map(|&zone| hub.unwatched(&reading, zone))).await.concat(), &search);
    let (view, missed) = (reading.view.clone(), reading.missed(zones.clone()));
    let stale = zones.iter().filter(|&&zone| !reading.is_fresh[zone]);
    let copied = stale.flat_map(|&zone| view.zones[zone].feed.heads().regions).collect();
    let write = move |Found { attacks, next, is_incomplete }| {
        let attacks =
            attacks.into_iter().map(|attack| DatedAttack::from(sized(attack, &view, &sizes))).collect();
        let cursor = view.cursors().to_string();
        listed(AttackPage { attacks, cursor, next, incomplete: is_incomplete, unwatched, copied }, &missed)
    };
    if selection.open {
        let open = Vec::from_iter(zones.iter().filter_map(|&zone| reading.view.zones[zone].open.clone()));
        // In one turn, so that no request holds a long list while it waits for another.
        let list = move || {
            write(search_open(
                open.iter().map(|own| &**own),
                (selection.sort, before.as_ref()),
                &search,
                limit,
            ))
        };
        return hub.compute(list).await;
    }
    let found = search::recorded(&hub, &reading.view, &zones, search, before.map(|it| it.id), limit).await?;
    hub.compute(move || write(found)).await
}

pub async fn one(State(hub): State<Arc<Hub>>, id: Result<Path<AttackId>, PathRejection>) -> Answer<Response> {
    let Path(id) = id?;
    let zone = hub.zone_of(&id.region).await?;
    let (reading, sizes) = hub.read_with_sizes(&[zone]).await;
    let attack = sized(hub.attack(&reading, &id).await?, &reading.view, &sizes);
    Ok(listed(DatedAttack::from(attack), &reading.missed([zone])))
}

/// A zone that it has missed is searched as it was last copied.
pub async fn flood(
    State(hub): State<Arc<Hub>>,
    id: Result<Path<AttackId>, PathRejection>,
) -> Answer<Response> {
    let (Path(id), zones) = (id?, hub.all_zones());
    let reading = hub.read(&zones).await;
    let search = |search, before, limit| search::recorded(&hub, &reading.view, &zones, search, before, limit);
    let flood = flood_of(hub.attack(&reading, &id).await?, search).await?;
    Ok(listed(flood, &reading.missed(zones)))
}

/// For what lies beside a zone's ledger, and so is in no hub's copy.
pub async fn from_its_zone(
    State(hub): State<Arc<Hub>>,
    path: Result<Path<AttackId>, PathRejection>,
    parts: Parts,
) -> Answer<Reply> {
    let zone = hub.zone_of(&path?.0.region).await?;
    hub.ask(zone, &Request::of_caller(&parts, Bytes::new())).await.ok_or_else(|| hub.out_of_reach(zone))
}

/// Each server keeps the sizes that it has seen itself, so the fullest chart counts.
pub async fn sizes(
    State(hub): State<Arc<Hub>>,
    path: Result<Path<AttackId>, PathRejection>,
    parts: Parts,
) -> Answer<Reply> {
    let zone = hub.zone_of(&path?.0.region).await?;
    #[derive(Deserialize)]
    struct Chart {
        step_ms: u64,
        pps: Vec<Option<IgnoredAny>>,
    }
    let known_ms = |Chart { step_ms, pps }| step_ms * pps.iter().flatten().count() as u64;
    let replies = hub.zones[zone].ask_each(&Request::of_caller(&parts, Bytes::new()), LIST_WITHIN).await;
    let answers = replies.into_iter().flatten().filter(|reply| !reply.status.is_server_error());
    answers.max_by_key(|reply| reply.json().map(known_ms)).ok_or_else(|| hub.out_of_reach(zone))
}

impl Hub {
    async fn unwatched(&self, reading: &Reading, zone: usize) -> Vec<Unwatched> {
        let request = self.zones[zone].own_request(Method::GET, replica::UNWATCHED, Bytes::new());
        let reply =
            if reading.is_fresh[zone] { self.zones[zone].ask_any(&request, READ_WITHIN).await } else { None };
        reply.and_then(|reply| reply.json()).unwrap_or_else(|| reading.view.zones[zone].unwatched.to_vec())
    }

    /// Only a fresh copy can say that there is no such attack.
    async fn attack(&self, reading: &Reading, id: &AttackId) -> Answer<Attack> {
        let zone = self.zone_of(&id.region).await?;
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

    /// As [`Self::read`], with the sizes of each zone that has open attacks. A size of zero means that a flood has stopped,
    /// so a zone that gives no sizes does not count as fresh.
    async fn read_with_sizes(&self, zones: &[usize]) -> (Reading, Vec<Option<Arc<Sizes>>>) {
        let has_open = |view: &View, zone: usize| {
            let mut statuses = view.zones[zone].feed.statuses().regions.iter();
            zones.contains(&zone)
                && view.zones[zone].trouble.is_none()
                && statuses.any(|it| it.alarm_open == Some(true))
        };
        let had_open = Vec::from_iter(self.all_zones().into_iter().map(|zone| has_open(&self.view(), zone)));
        let ask = async |zone: usize| if had_open[zone] { self.zones[zone].sizes().await } else { None };
        let (mut reading, mut sizes) =
            tokio::join!(self.read(zones), join_all(self.all_zones().into_iter().map(ask)));
        for zone in Vec::from_iter(self.all_zones().into_iter().filter(|&zone| has_open(&reading.view, zone)))
        {
            // An alarm that has opened during the read has only attacks that are new.
            sizes[zone] = sizes[zone].take().or((!had_open[zone]).then(Arc::default));
            reading.is_fresh[zone] &= sizes[zone].is_some();
        }
        (reading, sizes)
    }

    /// Those of all zones, with their sizes.
    pub(super) async fn open_attacks(&self) -> Answer<(Reading, Vec<Attack>)> {
        let (reading, sizes) = self.read_with_sizes(&self.all_zones()).await;
        self.compute(move || {
            let open = reading.view.zones.iter().filter_map(|zone| zone.open.as_ref());
            let open = open.flat_map(|open| open.newest(None, usize::MAX));
            let open = open.map(|attack| sized(attack, &reading.view, &sizes)).collect();
            (reading, open)
        })
        .await
    }
}

fn sized(mut attack: Attack, view: &View, sizes: &[Option<Arc<Sizes>>]) -> Attack {
    let zone = view.zone_of(&attack.region).filter(|_| attack.ended_ms.is_none());
    zone.and_then(|zone| sizes[zone].as_ref()).into_iter().for_each(|sizes| sizes.add_to(&mut attack));
    attack
}
