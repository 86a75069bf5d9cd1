//! Operators' orders to the controllers.

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::{Extension, Json};
use floodwatch_model::mitigation::{
    Approval, MAX_NAME_CHARS, MAX_NOTE_CHARS, NewOrder, Order, OrderKey, OrderKind, OrderPage, is_one_line,
};
use floodwatch_model::names::{RegionName, ZoneName};
use floodwatch_model::remarks::MAX_TEXT_CHARS;
use floodwatch_model::route::Treatment;
use floodwatch_model::time::{TICK, UnixMs};
use floodwatch_node::OrderError;
use floodwatch_record::Given;
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

use super::Api;
use super::access::Permit;
use super::approval::proposals;
use super::callers::Caller;
use super::error::{Answer, Refusal};
use super::order_key::order_nonce;

/// A hub's stamp on an order, by which every zone ranks it alike.
pub const ORDER_STAMP: HeaderName = HeaderName::from_static("floodwatch-order-stamp");
/// When an order that is sent again ends, by this zone's time. It takes the place of `for_s`.
pub const ORDER_EXPIRES: HeaderName = HeaderName::from_static("floodwatch-order-expires");
/// Both are milliseconds. A hub's id of an order is 64 times its stamp, and must be exact as a JSON number.
const LATEST: UnixMs = UnixMs((1 << 46) - 1);
/// How long a release or a pause stands by default, so that a forgotten one leaves nobody unprotected. A dismissal
/// stands as long at least.
const RESPITE_S: u32 = 3_600;
const COMMIT_WAIT: Duration = Duration::from_secs(3);
const COMMIT_POLL: Duration = Duration::from_millis(5);
/// It leaves most of the room in a proposal to the orders that are given meanwhile.
const FORWARDED_IN_A_SLOT: usize = 16;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Also the last 4,000 that do not stand.
    #[serde(default)]
    all: bool,
}

/// The orders that stand, oldest first
#[utoipa::path(get, path = "/v1/orders", operation_id = "orders", params(Selection), responses(
    (status = 200, description = "The orders", body = OrderPage),
    (status = 503, description = "This server cannot vouch that the list is complete", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<OrderPage>> {
    let Query(Selection { all }) = query?;
    api.confirmed_read().await?;
    let page = api.call(move |node, now| match all {
        true => {
            let (orders, now_ms) = (node.orders().all().collect(), Some(node.time(now).best));
            OrderPage { orders, replaced: Vec::new(), now_ms }
        }
        false => node.order_page(now),
    });
    Ok(Json(page.await?))
}

/// Give an order to every controller
///
/// It answers once the order is durable. After a 503 it may have been given all the same, so send it again
/// with the same `key`.
#[utoipa::path(post, path = "/v1/admin/orders", security(("operator" = [])), request_body = NewOrder, responses(
    (status = 200, description = "The ledger holds it", body = Order),
    (status = 400, description = "It is not a valid order", body = Refusal),
    (status = 404, description = "There is no such attack, or this kind of order needs an open one", body = Refusal),
    (status = 409, description = "Too many orders stand, the attack has too many notes, or it has outgrown what was seen", body = Refusal),
    (status = 503, description = "This server has no quorum", body = Refusal),
))]
pub async fn give(
    State(api): State<Arc<Api>>,
    Extension(permit): Extension<Permit>,
    headers: HeaderMap,
    body: Bytes,
) -> Answer<Json<Order>> {
    let order = read_order(&body)?;
    let read = order.proposals.clone();
    let (mut given, lasts) = checked(giver(&permit.caller()?, order.by.as_ref()), order).map_err(invalid)?;
    let stamp = time_in(&headers, &ORDER_STAMP, api.latest_stamped_time(&headers).await?)?;
    given.expires = time_in(&headers, &ORDER_EXPIRES, LATEST)?.map(UnixMs);
    if let Some(attack) = given.attack.as_ref().filter(|_| given.kind == OrderKind::Confirm) {
        given.approves = Some(Approval::of(match read {
            Some(routes) => routes,
            None => proposals(&api, attack).await,
        }));
    }
    api.check_against_attack(&mut given).await?;
    let caller = permit.caller_in(&*api.confirmed_read().await?).await?;
    let first_try_at = given.expires.zip(lasts).map(|(end, lasts)| end - lasts);
    if let Some(at) = first_try_at {
        api.narrow_release(&mut given, at).await?;
    }
    let given = api.call(move |node, now| node.give(now, given, lasts, stamp)).await?.map_err(refusal)?;
    let order = api.until_logged(given).await?.map_err(refusal)?;
    let target = order.prefix.map(|prefix| format!(" {prefix}")).unwrap_or_default();
    tracing::info!(
        token = caller.name,
        "{} has given order {}: {:?}{target}",
        order.by,
        order.id,
        order.kind
    );
    Ok(Json(order))
}

/// The key for an order
///
/// Ask for it before the order's first try, and send it as `key` with every try. At a hub it holds the order's rank
/// and length, so each try counts as given now, whichever hub and zones it reaches. It changes nothing.
#[utoipa::path(post, path = "/v1/admin/orders/key", operation_id = "order_key", security(("operator" = [])),
    request_body = NewOrder, responses(
    (status = 200, description = "The key", body = OrderKey),
    (status = 400, description = "It is not a valid order", body = Refusal),
    (status = 503, description = "This hub has yet to hear the time of any zone", body = Refusal),
))]
pub async fn issue_key(body: Bytes) -> Answer<Json<OrderKey>> {
    let key = read_order(&body)?.key.unwrap_or_else(|| hex::encode(rand::random::<[u8; 16]>()));
    Ok(Json(OrderKey { key }))
}

/// Logs them in this order. One for which there is no room holds up no other.
pub(super) async fn take_forwarded(api: &Api, zone: &ZoneName, orders: Vec<(Given, u64)>) -> Answer<()> {
    let mut refused = None;
    for orders in orders.chunks(FORWARDED_IN_A_SLOT) {
        let mut orders = orders.to_vec();
        for (given, _) in &mut orders {
            api.narrow_release(given, given.at).await?;
        }
        let proposed = api.call(move |node, now| {
            Vec::from_iter(orders.into_iter().map(|(given, stamp)| node.give(now, given, None, Some(stamp))))
        });
        for given in proposed.await? {
            let outcome = match given {
                Ok(given) => api.until_logged(given).await?,
                Err(error) => Err(error),
            };
            match outcome {
                Ok(Order { id, kind, prefix, by, .. }) => {
                    let target = prefix.map(|prefix| format!(" {prefix}")).unwrap_or_default();
                    tracing::info!("{by} has given order {id}, which zone {zone} had: {kind:?}{target}");
                }
                Err(error) => refused = Some(refusal(error)),
            }
        }
    }
    refused.map_or(Ok(()), Err)
}

fn refusal(error: OrderError) -> Refusal {
    match error {
        OrderError::NotOpen(_) => Refusal::new(StatusCode::NOT_FOUND, error).with_code("no-attack"),
        OrderError::TooManyRoutes | OrderError::TooMany | OrderError::TooManyDismissed => {
            Refusal::new(StatusCode::CONFLICT, error)
        }
    }
}

impl Api {
    async fn until_logged(&self, given: Given) -> Answer<Result<Order, OrderError>> {
        let logged = timeout(COMMIT_WAIT, async {
            loop {
                let given = given.clone();
                match self.call(move |node, _| node.outcome(&given)).await? {
                    Some(outcome) => return Ok(outcome),
                    None => sleep(COMMIT_POLL).await,
                }
            }
        });
        logged.await.map_err(|_| Refusal::unavailable("the ledger has not taken it yet"))?
    }

    /// A release that arrives late is about no verdict after its first try, whether those attacks have ended or not.
    async fn narrow_release(&self, given: &mut Given, first_try_at: UnixMs) -> Answer<()> {
        if given.kind != OrderKind::Release {
            return Ok(());
        }
        let open = self.open_attacks(None).await?;
        let regions = self.revisions.config().topology.regions().to_vec();
        let in_view = self.stored(move |store| {
            let listed = LazyCell::new(|| open.newest(None, usize::MAX));
            let was_recorded =
                |region: &RegionName, seq: u64| match store.verdicts(region, seq - 1, 1).as_deref() {
                    // Its epoch may be a tick ahead.
                    Ok([verdict]) => verdict.epoch.start() - TICK <= first_try_at,
                    // No release waits for a disk.
                    _ => listed
                        .iter()
                        .any(|it| it.region == *region && it.id.seq >= seq && it.began_ms <= first_try_at),
                };
            let last = |(region, head)| {
                let seq = last_that(head, |seq| was_recorded(&region, seq));
                (region, seq)
            };
            Ok(regions
                .into_iter()
                .map(|region| (region, 0))
                .chain(open.heads().into_iter().map(last))
                .collect())
        });
        given.up_to = in_view.await?;
        Ok(())
    }
}

/// The highest number from 1 to `most` that passes a test which all lower ones pass too, or 0. It is usually `most`.
fn last_that(most: u64, passes: impl Fn(u64) -> bool) -> u64 {
    let (mut passed, mut failed, mut next) = (0, most + 1, most);
    while next > passed {
        *if passes(next) { &mut passed } else { &mut failed } = next;
        next = passed.midpoint(failed);
    }
    passed
}

pub fn read_order(body: &[u8]) -> Answer<NewOrder> {
    serde_json::from_slice(body).map_err(unreadable)
}

/// None if it stands until another ends it.
pub fn order_lasts(NewOrder { kind, for_s, .. }: &NewOrder) -> Option<Duration> {
    let seconds = for_s
        .or(matches!(kind, OrderKind::Release | OrderKind::Pause | OrderKind::Dismiss).then_some(RESPITE_S))?;
    Some(Duration::from_secs(seconds.into()))
}

fn time_in(headers: &HeaderMap, name: &HeaderName, latest: UnixMs) -> Answer<Option<u64>> {
    let time =
        headers.get(name).map(|it| it.to_str().ok()?.parse().ok().filter(|&ms| ms <= latest.0.min(LATEST.0)));
    time.map(|time| {
        time.ok_or_else(|| invalid(format!("the header {name} holds no time that this zone accepts")))
    })
    .transpose()
}

/// Only the holder of a shared token is taken at their word.
pub(super) fn giver(caller: &Caller, claimed: Option<&String>) -> String {
    let claimed = claimed.cloned().filter(|_| caller.is_shared);
    claimed.unwrap_or_else(|| caller.name.chars().take(MAX_NAME_CHARS).collect())
}

fn invalid(why: impl ToString) -> Refusal {
    Refusal::new(StatusCode::BAD_REQUEST, why).with_code("bad-order")
}

/// A person reads it, who has seen a form and no JSON. So only broken JSON is given a line and a column.
fn unreadable(error: serde_json::Error) -> Refusal {
    let (text, place) = (error.to_string(), format!(" at line {} column {}", error.line(), error.column()));
    invalid(text.strip_suffix(&place).filter(|_| error.is_data()).unwrap_or(&text))
}

/// With how long it stands.
fn checked(by: String, order: NewOrder) -> anyhow::Result<(Given, Option<Duration>)> {
    use OrderKind::{Acknowledge, Confirm, Dismiss, Filter, Note, Pause, Release};
    use anyhow::ensure;

    let (nonce, lasts, named_route) = (order_nonce(&order), order_lasts(&order), order.named_route());
    let NewOrder { kind, prefix, attack, for_s, note, up_to, only, rule, proposals, seen, .. } = order;
    let needs = |needed| if needed { "needs" } else { "takes no" };
    let (needs_prefix, needs_attack) =
        (kind.announces() || kind == Release, matches!(kind, Confirm | Acknowledge) || kind.is_remark());
    ensure!(prefix.is_some() == needs_prefix, "this kind of order {} prefix", needs(needs_prefix));
    ensure!(attack.is_some() == needs_attack, "this kind of order {} attack", needs(needs_attack));
    if let Some(prefix) = prefix {
        ensure!(prefix == prefix.trunc(), "{prefix} has host bits: did you mean {}?", prefix.trunc());
        ensure!(prefix.prefix_len() > 0 || kind == Release, "a default route cannot be ordered");
        rule.map_or(Ok(()), |rule| rule.check(prefix)).map_err(anyhow::Error::msg)?;
    }
    ensure!(for_s.is_none() || needs_prefix || kind == Pause, "this kind of order takes no for_s");
    ensure!(up_to.is_none() || kind == Release, "this kind of order takes no up_to");
    ensure!(only.is_none() || kind == Release, "only a release takes `only`");
    ensure!(
        !matches!(only, Some(Treatment::Adaptive { .. })),
        "`only` takes a route or rule, not a proposal"
    );
    ensure!(rule.is_some() == (kind == Filter), "this kind of order {} rule", needs(kind == Filter));
    ensure!(proposals.is_none() || kind == Confirm, "this kind of order takes no proposals");
    ensure!(seen.is_none() || kind == Dismiss, "only a dismissal takes `seen`");
    ensure!(for_s != Some(0), "for_s must be at least 1");
    ensure!(is_one_line(&by, MAX_NAME_CHARS), "by must be one line of 1 to {MAX_NAME_CHARS} characters");
    let note = note.filter(|note| !note.is_empty());
    let most = if kind == Note { MAX_TEXT_CHARS } else { MAX_NOTE_CHARS };
    let is_brief = note.as_ref().is_none_or(|note| is_one_line(note, most));
    ensure!(is_brief, "note must be one line of at most {most} characters");
    ensure!(
        kind != Note || note.as_ref().is_some_and(|note| !note.trim().is_empty()),
        "the note has no text"
    );

    let plain = Given::new(nonce, kind, by.into());
    Ok((Given { prefix, attack, note, shown: up_to, only: named_route, seen, ..plain }, lasts))
}
