//! The prefix list. A controller reads it to keep to the policies of every customer inside a route.

use std::collections::HashSet;
use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use floodwatch_model::base::Base;
use floodwatch_model::groups::{Limits, Prefix, PrefixList};
use floodwatch_model::listed::{ListDigest, Listed};
use floodwatch_model::names::{VantageId, ZoneName};
use ipnet::IpNet;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::computing::Computing;
use super::error::{Answer, Refusal};
use crate::lists::Lists;

pub const PATH: &str = "/v1/prefixes";
/// A list can have 100 MB, so it is written in pieces of so many rows, and never held whole for a reader.
const PIECE_ROWS: usize = 1000;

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
    /// Only a page's first row of each customer whose name contains this text, in either case.
    name_part: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = PrefixPage)]
pub struct Page {
    /// The version of the configuration that this page is of.
    revision: u64,
    /// For a change. Of a list that was read in pages, use that of the first.
    base: Base,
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
    /// Present and true at a hub, if the list may be old for the `missed` zones.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    incomplete: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    missed: Vec<ZoneName>,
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
/// It has every change that any server had confirmed when the request began.
#[utoipa::path(get, path = "/v1/prefixes", operation_id = "prefixes", params(Selection), responses(
    (status = 200, description = "The list", body = Page),
    (status = 503, description = "This server has no quorum, or has yet to fetch the configuration", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Response> {
    let Query(selection) = query?;
    selection.check()?;
    let config = api.config_from(api.confirmed_read().await?.config_version().max(1)).await?;
    let (shared, present) = (api.clone(), api.present().await?);
    api.compute(move || {
        let (version, list) = (config.topology.version(), config.topology.prefixes());
        selection.answer(
            version,
            present.in_version(version).base(),
            list,
            shared.ingest.lists(),
            Vec::new(),
            &shared.computing,
        )
    })
    .await
}

impl Selection {
    /// For a `version` that is known to be the latest. A caller that names a higher one, or another digest, has another list.
    pub fn forget_unless_of(&mut self, version: u64, list: &PrefixList) {
        self.after
            .take_if(|after| *after > version || self.since.is_some_and(|held| held.0 != list.digest()));
    }

    pub fn check(&self) -> Answer<()> {
        let is_partial = self.limit.is_some()
            || self.from.is_some()
            || self.customer.is_some()
            || self.name_part.is_some();
        if self.since.is_some() && is_partial {
            return Err(Refusal::bad_parameter(
                "since is for a copy of the whole list: leave out limit, from, customer and name_part",
            ));
        }
        Ok(())
    }

    pub fn answer(
        self,
        version: u64,
        base: Base,
        list: &PrefixList,
        lists: &Mutex<Lists>,
        missed: Vec<ZoneName>,
        computing: &Computing,
    ) -> Response {
        let digest = ListDigest(list.digest());
        let blank = Page {
            revision: version,
            base,
            digest,
            prefixes: None,
            removed: None,
            next: None,
            incomplete: !missed.is_empty(),
            missed,
        };
        let patch = {
            let mut lists = lists.lock();
            lists.go_on_to(list);
            self.since.and_then(|held| lists.patch_from(held.0))
        };
        if self.after >= Some(version) {
            return Json(blank).into_response();
        }
        if let Some(patch) = patch {
            let nets = patch.edits().iter().map(|&(net, _)| net);
            let rows = nets.clone().filter_map(|net| list.get(net)).map(Row::from).collect();
            let removed = nets.filter(|&net| list.get(net).is_none()).collect();
            return Json(Page { prefixes: Some(rows), removed: Some(removed), ..blank }).into_response();
        }
        let names_with = |part: String| {
            let (names, part) =
                (list.values().filter_map(|terms| terms.customer.clone()), part.to_lowercase());
            names.filter(|name| name.to_lowercase().contains(&part)).collect()
        };
        let writer = Writer {
            names_left: self.name_part.map(names_with),
            list: list.clone(),
            customer: self.customer,
            rows_left: self.limit.map_or(usize::MAX, NonZeroUsize::get),
            rest: Some(Page { next: Some(self.from.unwrap_or_default()), ..blank }),
            opening: r#"{"prefixes":["#,
        };
        ([(header::CONTENT_TYPE, "application/json")], computing.body_of(writer)).into_response()
    }
}

/// Writes a [`Page`], piece by piece.
struct Writer {
    list: PrefixList,
    customer: Option<String>,
    /// For `name_part`: the customers that have yet to get their row.
    names_left: Option<HashSet<SmolStr>>,
    rows_left: usize,
    /// What follows the rows, until that is written. Its `next` is where the next piece begins.
    rest: Option<Page>,
    /// Of the next piece.
    opening: &'static str,
}

impl Iterator for Writer {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let mut rest = self.rest.take()?;
        let is_wanted =
            |row: &&Prefix| self.customer.as_deref().is_none_or(|name| row.customer.as_deref() == Some(name));
        let from = rest.next?;
        let (mut rows, most) = (Vec::new(), self.rows_left.min(PIECE_ROWS));
        rest.next = None;
        for row in self.list.get(from).into_iter().chain(self.list.after(from)).filter(is_wanted) {
            let name = row.customer.as_ref();
            if self.names_left.as_ref().is_some_and(|left| !name.is_some_and(|name| left.contains(name))) {
                continue;
            }
            if rows.len() == most {
                rest.next = Some(row.net);
                break;
            }
            if let Some((left, name)) = self.names_left.as_mut().zip(name) {
                left.remove(name);
            }
            rows.push(Row::from(row));
        }
        self.rows_left -= rows.len();
        let mut piece = std::mem::replace(&mut self.opening, ",").to_owned() + &without_brackets(&rows);
        if self.rows_left > 0 && rest.next.is_some() {
            self.rest = Some(rest);
        } else {
            let mut fields = serde_json::json!(rest);
            fields.as_object_mut()?.remove("prefixes");
            piece += &format!("],{}}}", without_brackets(&fields));
        }
        Some(piece.into())
    }
}

/// The JSON inside an array or an object.
fn without_brackets(value: &impl Serialize) -> String {
    let json = serde_json::to_string(value).expect("it is plain data");
    json[1..json.len() - 1].into()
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

#[cfg(test)]
#[tokio::test]
async fn a_long_list_comes_in_short_pieces_that_make_up_one_page() {
    use futures_util::TryStreamExt;
    use serde_json::{Value, json};

    let net = |k: usize| IpNet::new([10, (k >> 8) as u8, k as u8, 0].into(), 24).unwrap();
    let listing = |k| floodwatch_model::groups::Listing {
        net: net(k),
        customer: Some(["even", "odd"][k % 2].into()),
        guards: Vec::new(),
        limits: Limits::default(),
    };
    let list = PrefixList::new((0..5000).map(listing).collect()).unwrap();
    for (query, rows, next) in [
        (json!({}), (0..5000).step_by(1), None),
        (json!({"limit": 2000, "from": net(7)}), (7..2007).step_by(1), Some(2007)),
        (json!({"limit": 1001, "customer": "odd"}), (1..2003).step_by(2), Some(2003)),
        (json!({"customer": "ODD"}), (0..0).step_by(1), None),
        (json!({"name_part": "VE"}), (0..1).step_by(1), None),
        (json!({"name_part": "", "from": net(7)}), (7..9).step_by(1), None),
        (json!({"name_part": "", "limit": 1}), (0..1).step_by(1), Some(1)),
        (json!({"name_part": "d", "customer": "even"}), (0..0).step_by(1), None),
    ] {
        let (selection, lists) = (Selection::deserialize(query).unwrap(), Lists::new(list.clone()).into());
        let body =
            selection.answer(3, Base::default(), &list, &lists, Vec::new(), &Computing::new(1)).into_body();
        let pieces: Vec<_> = body.into_data_stream().try_collect().await.unwrap();
        assert!(pieces.iter().all(|piece| piece.len() < 64 << 10));
        let page: Value = serde_json::from_slice(&pieces.concat()).unwrap();
        let listed = page["prefixes"].as_array().unwrap().iter().map(|row| row["prefix"].clone());
        assert!(listed.eq(rows.map(|k| json!(net(k)))));
        assert_eq!([&page["revision"], &page["next"]], [&json!(3), &json!(next.map(net))]);
    }
}
