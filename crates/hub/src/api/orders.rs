//! Operators' orders. A hub stores none: a blackhole that waited for a zone could arrive after its release.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_client::clock;
use floodwatch_config::HubFile;
use floodwatch_model::mitigation::{NewOrder, Order, OrderPage};
use floodwatch_server::shared::{Answer, ORDER_EXPIRES, ORDER_STAMP, order_nonce, read_order};
use parking_lot::Mutex;
use serde::Deserialize;

use super::changes::Outcomes;
use super::{Hub, listed};
use crate::merge::Reading;
use crate::zone::Request;

/// An order waits longer for a slow zone than a list does.
const FRESH_WITHIN: Duration = Duration::from_millis(1500);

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
    let mut order: NewOrder = read_order(&body)?;
    let key = order.key.get_or_insert_with(|| hex::encode(rand::random::<[u8; 8]>())).clone();
    let zones = hub.zones_of(order.attack.as_ref().map(|attack| &attack.region))?;
    let request = Request::of_caller(&parts, serde_json::json!(order).to_string().into());
    let outcomes = match order.attack {
        Some(_) => hub.change(&parts, zones.iter().map(|&zone| (zone, request.clone())).collect()).await?,
        None => hub.give_stamped(&parts, &order, &request).await?,
    };
    let given = match Outcomes::all_done::<Order>(outcomes, Some(&key)) {
        Ok(given) => given,
        Err(refusal) => return Ok(refusal),
    };
    let view = hub.read(&zones).await.view;
    // A hub that is still copying a long history can only give a zone's own id.
    let order = given.iter().find_map(|(zone, own)| view.orders.find(*zone, own.id)).unwrap_or(&given[0].1);
    Ok(Json(Order { missed: Vec::new(), ..order.clone() }).into_response())
}

impl Hub {
    /// A zone whose copy is not fresh gets a new order with no stamp, which might rank below one that it is meant to end.
    async fn give_stamped(&self, parts: &Parts, order: &NewOrder, request: &Request) -> Answer<Outcomes> {
        let Reading { view, is_fresh, .. } = self.read_within(&self.all_zones(), FRESH_WITHIN).await;
        let now = clock::now();
        let first_try = view.first_try(order_nonce(order), view.time(now));
        let (stamp, expires) =
            first_try.unwrap_or_else(|| (self.stamps.next(view.least_stamp(view.time(now))), None));
        let stamped = |zone: usize| {
            let in_zone =
                expires.map(|end| (end.0 + view.zones[zone].time(now).0).saturating_sub(view.time(now).0));
            let mut request = request.clone();
            if is_fresh[zone] || first_try.is_some() {
                request.headers.insert(ORDER_STAMP, stamp.into());
            }
            in_zone.into_iter().for_each(|end| _ = request.headers.insert(ORDER_EXPIRES, end.into()));
            (zone, request)
        };
        self.change(parts, self.all_zones().into_iter().map(stamped).collect()).await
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
