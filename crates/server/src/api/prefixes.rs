//! The prefix list. A controller reads it to keep to the policies of every customer inside a route.

use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use floodwatch_model::groups::{Limits, Prefix, PrefixList};
use floodwatch_model::listed::{ListDigest, Listed};
use floodwatch_model::names::VantageId;
use ipnet::IpNet;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::error::{Answer, Refusal};
use crate::lists::Lists;

pub const PATH: &str = "/v1/prefixes";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// The `revision` of the list that the caller has.
    after: Option<u64>,
    /// The `digest` of the list that the caller has. If this server remembers that list, it gives only what differs.
    #[param(value_type = Option<String>)]
    since: Option<ListDigest>,
    /// The most rows to give. By default there is no limit.
    #[param(value_type = Option<u64>)]
    limit: Option<NonZeroUsize>,
    /// The `next` of the page before.
    #[param(value_type = Option<String>)]
    from: Option<IpNet>,
    /// Only this customer's rows: the whole name, in either case.
    customer: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = PrefixPage)]
pub struct Page {
    /// The version of the configuration that this page is of.
    revision: u64,
    /// Of the whole list in that version.
    #[schema(value_type = String)]
    digest: ListDigest,
    /// Sorted by address, and then by length. Null unless `revision` is later than `after`.
    prefixes: Option<Vec<Row>>,
    /// It is present if `prefixes` has only the rows that have been added or changed `since`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    removed: Option<Vec<IpNet>>,
    /// Where the next page begins. The last page has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    next: Option<IpNet>,
}

/// What has its default is left out.
#[derive(Serialize, ToSchema)]
#[schema(as = PrefixRow)]
struct Row {
    #[serde(flatten)]
    listed: Listed,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    guards: Vec<Vec<VantageId>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    floor_pps: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    floor_bps: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    ceiling_pps: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    ceiling_bps: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    exempt: Option<bool>,
}

/// The prefix list, with each prefix's customer
///
/// With a quorum, it has every change that any server had confirmed when the request began.
#[utoipa::path(get, path = "/v1/prefixes", operation_id = "prefixes", params(Selection), responses(
    (status = 200, description = "The list", body = Page),
    (status = 503, description = "This server has yet to fetch the configuration", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Response> {
    let Query(selection) = query?;
    selection.check()?;
    let config = api.config_from(api.read().await?.config_version().max(1)).await?;
    // A million rows take too long for the threads that serve the streams.
    let write = move || {
        Json(selection.page(config.topology.version(), config.topology.prefixes(), api.ingest.lists()))
            .into_response()
    };
    Ok(spawn_blocking(write).await.expect("a panic aborts"))
}

impl Selection {
    pub fn check(&self) -> Answer<()> {
        let is_partial = self.limit.is_some() || self.from.is_some() || self.customer.is_some();
        if self.since.is_some() && is_partial {
            return Err(Refusal::bad_parameter(
                "since is for a copy of the whole list: leave out limit, from and customer",
            ));
        }
        Ok(())
    }

    pub fn page(&self, version: u64, list: &PrefixList, lists: &Mutex<Lists>) -> Page {
        let digest = ListDigest(list.digest());
        let blank = Page { revision: version, digest, prefixes: None, removed: None, next: None };
        let patch = {
            let mut lists = lists.lock();
            lists.go_on_to(list);
            self.since.and_then(|held| lists.patch_from(held.0))
        };
        if self.after >= Some(version) {
            return blank;
        }
        if let Some(patch) = patch {
            let nets = patch.edits().iter().map(|&(net, _)| net);
            let rows = nets.clone().filter_map(|net| list.get(net)).map(Row::from).collect();
            let removed = nets.filter(|&net| list.get(net).is_none()).collect();
            return Page { prefixes: Some(rows), removed: Some(removed), ..blank };
        }
        let from = self.from.unwrap_or_default();
        let is_wanted = |row: &&Prefix| {
            let is_named = |name| row.customer.as_deref().is_some_and(|own| own.eq_ignore_ascii_case(name));
            self.customer.as_deref().is_none_or(is_named)
        };
        let mut rows = list.get(from).into_iter().chain(list.after(from)).filter(is_wanted);
        let page =
            rows.by_ref().take(self.limit.map_or(usize::MAX, NonZeroUsize::get)).map(Row::from).collect();
        Page { prefixes: Some(page), next: rows.next().map(|row| row.net), ..blank }
    }
}

impl From<&Prefix> for Row {
    fn from(row: &Prefix) -> Self {
        let Limits { floor_pps, floor_bps, ceiling_pps, ceiling_bps, is_exempt } = row.limits;
        let listed = Listed { prefix: row.net, customer: row.customer.clone() };
        let guards = row.guards.iter().map(|guard| guard.vantages.clone()).collect();
        Self {
            listed,
            guards,
            floor_pps,
            floor_bps,
            ceiling_pps,
            ceiling_bps,
            exempt: is_exempt.then_some(true),
        }
    }
}
