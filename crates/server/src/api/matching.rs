//! How much traffic Flowspec rules match: those in force, or one that an operator has in mind.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_model::attack::Attack;
use floodwatch_model::flowspec::Match;
use floodwatch_model::headers::Header;
use floodwatch_model::mitigation::{Diversion, FilterPreview, MatchedTraffic};
use floodwatch_model::time::UnixMs;
use floodwatch_telemetry::wire::{self, ONSET_MARGIN, Sighting, Subject};
use futures_util::future::join_all;
use serde::Deserialize;
use utoipa::IntoParams;

use super::error::{Answer, Refusal};
use super::{Api, parameters};

const MOST_PREVIEWED_ATTACKS: usize = 8;

impl Api {
    /// How much of the `flood` the rules in force match. Once it has ended, each rule counts up to its withdrawal. None if
    /// no controller has reported.
    pub(super) fn matched_share(&self, attack: &Attack, flood: &[Sighting]) -> Option<f64> {
        let lists = Vec::from_iter(self.controllers.heard.lock().values().map(|heard| heard.list.clone()));
        let victim = attack.victim.filter(|_| !lists.is_empty())?;
        let counts_until = |rule: &Diversion| match attack.ended_ms {
            Some(ended) if rule.since_ms > Some(ended) => None,
            _ if rule.state.is_in_force() => Some(UnixMs(u64::MAX)),
            ended => ended.and(rule.withdrawn_ms),
        };
        let rules = lists.iter().flat_map(|list| list.rules_on(victim));
        let rules = BTreeSet::from_iter(
            rules.filter_map(|rule| Some((rule.prefix, rule.filter?, counts_until(rule)?))),
        );
        let is_matched = |own: &Header| {
            rules.iter().any(|(prefix, filter, until)| {
                own.at_ms <= *until && prefix.contains(&own.destination) && filter.matches(own)
            })
        };
        matched(flood, is_matched).share
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Draft {
    /// The rule's destination: a prefix or an address.
    prefix: String,
    /// Its `match`, as JSON. By default it matches everything.
    #[serde(rename = "match")]
    filter: Option<String>,
}

/// How much of a prefix's floods, and of its own traffic, a Flowspec rule would match
#[utoipa::path(get, path = "/v1/filter-preview", operation_id = "filter_preview", params(Draft), responses(
    (status = 200, description = "By recent samples", body = FilterPreview),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 503, description = "This server cannot vouch for the open attacks", body = Refusal),
))]
pub async fn preview(
    State(api): State<Arc<Api>>,
    query: Result<Query<Draft>, QueryRejection>,
) -> Answer<Json<FilterPreview>> {
    let Query(Draft { prefix, filter }) = query?;
    let prefix = parameters::prefix(&prefix)?.trunc();
    // An error from a value has no line and column, which would mean nothing to whoever filled in a form.
    let filter =
        serde_json::from_str(filter.as_deref().unwrap_or("{}")).and_then(serde_json::from_value::<Match>);
    let filter = filter.map_err(Refusal::bad_parameter)?;
    filter.check().map_err(Refusal::bad_parameter)?;
    let open = api.open_attacks(None).await?;
    let select = move || {
        let mut attacks = open.newest(None, usize::MAX);
        attacks.retain(|own| {
            own.victim.is_some_and(|victim| prefix.contains(&victim) || victim.contains(&prefix))
        });
        attacks.sort_by_key(|own| Reverse(own.pps));
        let first_began = attacks.iter().map(|own| own.began_ms).min();
        (Vec::from_iter(attacks.into_iter().take(MOST_PREVIEWED_ATTACKS).map(Arc::new)), first_began)
    };
    let (attacks, first_began) = api.compute(select).await?;
    let flood_of = async |attack| {
        api.telemetry.watch(attack).await;
        let mut flood = api.telemetry.gathered(attack).await.present;
        flood.retain(|own| prefix.contains(&own.header.destination));
        matched(&flood, |own| filter.matches(own))
    };
    let until = first_began.unwrap_or(api.telemetry.clock.now().wall) - ONSET_MARGIN;
    let (floods, calm) = tokio::join!(
        join_all(attacks.iter().map(flood_of)),
        api.survey(wire::Query::Calm { prefix, until, filter })
    );
    let rows = calm?.rows;
    let [pps, matched_pps, samples] =
        [Subject::Calm, Subject::MatchedCalm, Subject::CalmSamples].map(|subject| {
            rows.iter().find(|row| row.0 == subject).map_or(0.0, |(.., load)| f64::from(load.pps()))
        });
    Ok(Json(FilterPreview {
        attacks: attacks.iter().map(|own| own.id.clone()).collect(),
        flood: floods.into_iter().sum(),
        calm: MatchedTraffic {
            share: (pps > 0.0).then(|| matched_pps / pps),
            pps,
            samples: samples as usize,
        },
    }))
}

fn matched(traffic: &[Sighting], test: impl Fn(&Header) -> bool) -> MatchedTraffic {
    let one = |Sighting { header, .. }: &Sighting| MatchedTraffic {
        share: Some(test(header).into()),
        pps: header.weight.into(),
        samples: 1,
    };
    traffic.iter().map(one).sum()
}
