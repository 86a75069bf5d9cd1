//! Operators' orders. A hub stamps each, and sends it once. A zone that misses it gets it forwarded from another.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::Method;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_client::clock;
use floodwatch_config::HubFile;
use floodwatch_model::mitigation::{NewOrder, Order, OrderKey, OrderPage, is_hubs_id};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_server::shared::{
    Answer, FirstTry, ORDER_EXPIRES, ORDER_STAMP, Refusal, order_nonce, read_order, replica,
};
use futures_util::future::join_all;
use hex::FromHex;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::changes::Outcomes;
use super::{Hub, LIST_WITHIN, listed};
use crate::merge::{Dates, Reading, View};
use crate::zone::Request;

/// An order waits longer for a slow zone than a list does.
const FRESH_WITHIN: Duration = Duration::from_millis(1500);
/// The hub that issued a key may have gone by other zones' clocks.
const KEY_MAY_LEAD_MS: u64 = 60_000;
pub const RANKING: &str = "/v1/hub/ranking/";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    #[serde(default)]
    all: bool,
}

pub async fn list(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Response> {
    let Query(Selection { all }) = query?;
    let reading = hub.read(&hub.all_zones()).await;
    let (book, now) = (&reading.view.orders, reading.view.time(clock::now()));
    let page = match all {
        true => OrderPage { orders: book.all(), replaced: Vec::new(), now_ms: Some(now) },
        false => OrderPage::of_standing(book.standing_at(now), now),
    };
    Ok(listed(page, &reading.missed(hub.all_zones())))
}

/// An order about an attack goes to its zone, and any other to every zone, under one key. It succeeds only if all have it.
pub async fn give(State(hub): State<Arc<Hub>>, parts: Parts, body: Bytes) -> Answer<Response> {
    let order = with_key(read_order(&body)?);
    let key = order.key.clone().expect("it has been given one");
    let zones = hub.zones_of(order.attack.as_ref().map(|attack| &attack.region)).await?;
    let (outcomes, resend_key) = match order.attack {
        Some(_) => (hub.change(&parts, vec![(zones[0], request_for(&parts, &order))]).await?, key.clone()),
        None => hub.give_stamped(&parts, &order, &zones).await?,
    };
    let given = match Outcomes::all_done::<Order>(outcomes, Some((&key, &resend_key))) {
        Ok(given) => given,
        Err(refusal) => return Ok(refusal),
    };
    let view = hub.read(&zones).await.view;
    // A hub that is still copying a long history can only give a zone's own id.
    let order =
        given.iter().map(|(zone, own)| view.orders.as_listed(*zone, own)).find(|it| is_hubs_id(it.id));
    let order = order.as_ref().unwrap_or(&given[0].1);
    Ok(Json(Order { missed: Vec::new(), ..order.clone() }).into_response())
}

/// The key holds the order's rank. So no try is stamped anew, though its hub knows nothing of the tries before it.
pub async fn issue_key(State(hub): State<Arc<Hub>>, parts: Parts, body: Bytes) -> Answer<Json<OrderKey>> {
    let order = with_key(read_order(&body)?);
    let key = match order.attack {
        Some(_) => order.key.expect("it has been given one"),
        None => hub.rank(&parts, &order).await?.first_try.key_for(&order),
    };
    Ok(Json(OrderKey { key }))
}

fn with_key(order: NewOrder) -> NewOrder {
    NewOrder { key: order.key.or_else(|| Some(hex::encode(rand::random::<[u8; 8]>()))), ..order }
}

/// What a hub tells another, which lacks a fresh copy, so that it can rank an order.
#[derive(Serialize, Deserialize)]
pub struct Ranking {
    time: Option<UnixMs>,
    least_stamp: u64,
    first_try: Option<Dates>,
}

pub async fn ranking(State(hub): State<Arc<Hub>>, Path(nonce): Path<String>) -> Answer<Json<Ranking>> {
    let nonce = <[u8; 16]>::from_hex(nonce).map_err(Refusal::bad_parameter)?;
    let view = hub.read(&hub.all_zones()).await.view;
    Ok(Json(Ranking {
        time: view.known_time(clock::now()),
        least_stamp: view.least_stamp(UnixMs(*hub.stamps.last.lock() + 1)),
        first_try: view.copied_try(nonce, view.time(clock::now())),
    }))
}

fn request_for(parts: &Parts, order: &NewOrder) -> Request {
    let mut request = Request::of_caller(parts, serde_json::json!(order).to_string().into());
    request.path = "/v1/admin/orders".into();
    request
}

/// An order's place among the others.
struct Ranked {
    first_try: FirstTry,
    /// None for a new order, which each zone dates by itself.
    expires: Option<UnixMs>,
    /// The zones' time at `now`, by this view.
    time: UnixMs,
    now: Now,
    view: Arc<View>,
}

impl Hub {
    async fn rank(&self, parts: &Parts, order: &NewOrder) -> Answer<Ranked> {
        let Reading { view, is_fresh, .. } = self.read_within(&self.all_zones(), FRESH_WITHIN).await;
        let path = format!("{RANKING}{}", hex::encode(order_nonce(order)));
        let of_hubs = async {
            if is_fresh.contains(&false) {
                self.ask_other_hubs::<Ranking>(parts, &path).await
            } else {
                Vec::new()
            }
        };
        let mut uncopied = self.zones.clone();
        uncopied.retain(|zone| !is_fresh[zone.index] && zone.has_quorum());
        let of_zones = uncopied.into_iter().map(async |zone| {
            let request = zone.own_request(Method::GET, replica::LEAST_STAMP, Bytes::new());
            zone.ask_any(&request, LIST_WITHIN).await?.json::<u64>()
        });
        let (told, of_zones) = tokio::join!(of_hubs, join_all(of_zones));
        let (now, told) = (clock::now(), Vec::from_iter(told.into_iter().flatten()));
        // No stamp rests on this machine's clock alone.
        let time = view.known_time(now).or(told.iter().find_map(|it| it.time));
        let time = time.ok_or_else(|| self.out_of_reach(0))?;
        let first_try = view.first_try(order, time, told.iter().filter_map(|it| it.first_try));
        let least = told
            .iter()
            .map(|it| it.least_stamp)
            .chain(of_zones.into_iter().flatten())
            .fold(view.least_stamp(time), u64::max);
        let stamp = first_try.map_or_else(|| self.stamps.next(least), |it| it.stamp);
        // A caller can write any stamp into a key.
        if stamp > least.max(*self.stamps.last.lock()) + KEY_MAY_LEAD_MS {
            return Err(Refusal::bad_parameter(
                "that key is dated ahead of every zone that this hub reaches",
            ));
        }
        let expires = first_try.and_then(|it| it.expires);
        // A zone dates the first try by its end and its length, whatever length this try states.
        let for_s = first_try.map_or(order.for_s, |first| {
            Some(first.expires?.since(first.given).as_secs().clamp(1, u32::MAX.into()) as u32)
        });
        Ok(Ranked {
            first_try: FirstTry { nonce: order_nonce(order), stamp, for_s },
            expires,
            time,
            now,
            view,
        })
    }

    /// It also gives the key for another try.
    async fn give_stamped(
        &self,
        parts: &Parts,
        order: &NewOrder,
        zones: &[usize],
    ) -> Answer<(Outcomes, String)> {
        let Ranked { first_try, expires, time, now, view } = self.rank(parts, order).await?;
        let order = &NewOrder { for_s: first_try.for_s, ..order.clone() };
        let stamped = |zone: usize| {
            let in_zone = expires.map(|end| (end.0 + view.zones[zone].time(now).0).saturating_sub(time.0));
            let mut request = request_for(parts, order);
            self.zones[zone].stamp(&mut request, ORDER_STAMP, first_try.stamp);
            in_zone.into_iter().for_each(|end| _ = request.headers.insert(ORDER_EXPIRES, end.into()));
            (zone, request)
        };
        let outcomes = self.change(parts, zones.iter().copied().map(stamped).collect()).await?;
        Ok((outcomes, first_try.key_for(order)))
    }
}

/// Gives no two orders one stamp, since their ids would then depend on each other. Each hub has its own share.
pub struct Stamps {
    last: Mutex<u64>,
    place: u64,
    hubs: u64,
}

impl Stamps {
    pub fn of(file: &HubFile) -> Self {
        let place = file.hubs.iter().position(|hub| hub.name == file.name).unwrap_or(0);
        Self { last: Mutex::default(), place: place as u64, hubs: file.hubs.len().max(1) as u64 }
    }

    fn next(&self, least: u64) -> u64 {
        let mut last = self.last.lock();
        *last = (least.max(*last + 1) + self.place).next_multiple_of(self.hubs) - self.place;
        *last
    }
}

#[test]
fn orders_that_are_given_at_once_get_different_stamps() {
    let hubs = [0, 1].map(|place| Stamps { last: Mutex::default(), place, hubs: 2 });
    assert_eq!([0, 1, 0, 1].map(|hub| hubs[hub].next(100)), [100, 101, 102, 103]);
}
