//! Finds a flood's attacks in all regions. Servers and hubs share the search, so the commands and the page agree.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::flood::Flood;
use floodwatch_store::{Found, Search};

use super::Api;
use super::attacks::MAX_PAGE;
use super::error::{Answer, Refusal};

/// An attack, and the others of its flood
///
/// They have its victim, overlap it or each other in time, and have no vector that it lacks. They may have ended.
#[utoipa::path(get, path = "/v1/attacks/{id}/flood", params(("id" = String, Path)), responses(
    (status = 200, description = "The attacks", body = Flood),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch that the list is complete", body = Refusal),
))]
pub async fn flood(
    State(api): State<Arc<Api>>,
    id: Result<Path<AttackId>, PathRejection>,
) -> Answer<Json<Flood>> {
    let Path(id) = id?;
    let open = api.open_attacks(Some(id.region.clone())).await?;
    let search = |search, before, limit| api.search_recorded(&open, search, before, limit);
    Ok(Json(flood_of(api.attack(&open, &id).await?, search).await?))
}

/// `page` gives so many of a search's attacks, after the one with that id.
pub async fn flood_of<F: Future<Output = Answer<Found>>>(
    attack: Attack,
    page: impl Fn(Search, Option<AttackId>, usize) -> F,
) -> Answer<Flood> {
    let (prefix, mut flood, mut searched) = (attack.victim, Flood::of(attack), None);
    while prefix.is_some() && searched != Some(flood.span()) {
        let (since, until) = *searched.insert(flood.span());
        let (search, mut before) = (Search { prefix, since: Some(since), until, ..Search::default() }, None);
        loop {
            let Found { attacks, next, .. } = page(search.clone(), before, MAX_PAGE).await?;
            flood.take_in(attacks);
            before = next;
            if before.is_none() {
                break;
            }
        }
    }
    Ok(flood)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn it_follows_overlaps_through_all_regions_and_leaves_out_other_victims_vectors_and_times() {
        let all = [
            ("ams-1-1", "192.0.2.1/32", &["udp", "ntp"][..], 100, Some(200)),
            ("fra-1-1", "192.0.2.1/32", &["udp"], 150, Some(300)),
            ("ams-2-1", "192.0.2.1/32", &["ntp"], 290, None),
            ("nyc-1-1", "192.0.2.1/32", &["udp", "syn"], 50, Some(150)),
            ("sin-1-1", "192.0.2.1/32", &["udp"], 10, Some(60)),
            ("sin-2-1", "192.0.2.0/24", &["udp"], 100, Some(200)),
        ];
        let all: [Attack; 6] = all.map(|(id, victim, vectors, began, ended)| {
            let attack = json!({"id": id, "region": id[..3], "victim": victim, "vectors": vectors, "source_ports": [],
                "basis": "cell", "slow": false, "began_ms": began, "ended_ms": ended, "pps": 1, "bps": 1, "peak_pps": 1,
                "peak_bps": 1, "routers": 2, "entrances": [], "entrance_rates": []});
            from_value(attack).unwrap()
        });
        // One attack a page.
        let page = async |search: Search, before: Option<AttackId>| {
            let mut rest = all.iter().rev().skip_while(|it| before.as_ref().is_some_and(|id| *id != it.id));
            before.iter().for_each(|_| _ = rest.next());
            let found = rest.find(|attack| search.matches(attack)).cloned();
            let next = found.as_ref().map(|attack| attack.id.clone());
            Ok(Found { attacks: Vec::from_iter(found), next, is_incomplete: false })
        };
        let ids = |first: usize| {
            let flood = flood_of(all[first].clone(), |search, before, _| page(search, before));
            Vec::from_iter(
                flood.now_or_never().unwrap().ok().unwrap().attacks.iter().map(|it| it.id.to_string()),
            )
        };
        assert_eq!(ids(0), ["ams-1-1", "fra-1-1", "ams-2-1"]);
        assert_eq!(ids(1), ["fra-1-1"]);
    }
}
