//! What an attack is made of.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::headers::AttackHeaders;
use floodwatch_model::profile::AttackProfile;
use floodwatch_telemetry::archive::{AttackFile, Part};
use floodwatch_telemetry::pcap;
use floodwatch_telemetry::profile::Profile;
use floodwatch_telemetry::subscriber::Gathered;
use floodwatch_telemetry::wire::{REACH, Sighting};

use super::Api;
use super::error::{Answer, Refusal};

type Id = Result<Path<AttackId>, PathRejection>;

impl Api {
    pub(super) async fn attack_by_id(&self, id: &AttackId) -> Answer<Arc<Attack>> {
        Ok(self.attack(&*self.open_attacks(Some(id.region.clone())).await?, id).await?.into())
    }

    /// What is on file and what has been gathered since, and the flood's recent headers if it is open.
    pub(super) async fn telemetry_of(&self, attack: &Arc<Attack>) -> Answer<(AttackFile, Vec<Sighting>)> {
        let mut file = self.telemetry.attack_file(&self.peers, attack).await;
        let is_remembered = |ended| self.telemetry.clock.now().wall.since(ended) < REACH;
        if attack.ended_ms.is_none_or(|ended| is_remembered(ended) && !file.has(Part::Profile)) {
            self.telemetry.watch(attack).await;
        }
        let Gathered { profile, present, prelude } = self.telemetry.gathered(attack).await;
        self.compute(move || {
            file.extend(profile, &prelude);
            (file, present)
        })
        .await
    }

    pub(super) async fn headers(&self, attack: Arc<Attack>) -> AttackHeaders {
        if attack.ended_ms.is_some() {
            return AttackHeaders::default();
        }
        self.telemetry.watch(&attack).await;
        self.telemetry.with_subscriber(move |it, now| it.headers(now, &attack)).await.unwrap_or_default()
    }

    /// How much of these headers' packets the attack's Flowspec rules match. Controllers report their rules only in words,
    /// so that is not known.
    pub(super) fn matched_share(&self, _attack: &Attack, _flood: &[Sighting]) -> Option<f64> {
        None
    }
}

/// What an attack's flood is made of
#[utoipa::path(get, path = "/v1/attacks/{id}/profile", params(("id" = String, Path)), responses(
    (status = 200, description = "The profile, which has no samples if none was gathered or it has expired", body = AttackProfile),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attack", body = Refusal),
))]
pub async fn profile(State(api): State<Arc<Api>>, id: Id) -> Answer<Json<AttackProfile>> {
    let attack = api.attack_by_id(&id?.0).await?;
    let ((file, present), shared) = (api.telemetry_of(&attack).await?, api.clone());
    api.compute(move || {
        let matched_share = match attack.ended_ms {
            None => shared.matched_share(&attack, &present),
            Some(_) => file.get(Part::MatchedShare),
        };
        Json(AttackProfile {
            matched_share,
            ..file.get::<Profile>(Part::Profile).unwrap_or_default().summary(&present)
        })
    })
    .await
}

/// The sampled headers behind an attack's profile
#[utoipa::path(get, path = "/v1/attacks/{id}/samples.pcap", params(("id" = String, Path)), responses(
    (status = 200, description = "A classic Ethernet pcap, with no payloads", content_type = "application/vnd.tcpdump.pcap"),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attack", body = Refusal),
))]
pub async fn samples(State(api): State<Arc<Api>>, id: Id) -> Answer<Response> {
    let attack = api.attack_by_id(&id?.0).await?;
    let (file, _) = api.telemetry_of(&attack).await?;
    let write = move || {
        pcap::write(
            file.get::<Profile>(Part::Profile).unwrap_or_default().sightings.iter().map(|it| &it.header),
        )
    };
    let headers = [
        (header::CONTENT_TYPE, "application/vnd.tcpdump.pcap".to_owned()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename=\"{}.pcap\"", attack.id)),
    ];
    Ok((headers, api.compute(write).await?.map_err(Refusal::unavailable)?).into_response())
}

/// An open attack's recent headers, and its victim's from before it, by router
///
/// Controllers mine Flowspec rules from these. For 5 s after a request, the collectors report on the attack ten times a second.
#[utoipa::path(get, path = "/v1/attacks/{id}/headers", params(("id" = String, Path)), responses(
    (status = 200, description = "The headers", body = AttackHeaders),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attack", body = Refusal),
))]
pub async fn headers(State(api): State<Arc<Api>>, id: Id) -> Answer<Json<AttackHeaders>> {
    let Path(id) = id?;
    // Controllers ask several times a second, and a list of a campaign's attacks is dear.
    let own = id.clone();
    let attack = match api.telemetry.with_subscriber(move |it, now| it.lately_open(now.mono, &own)).await {
        Some(attack) => attack.into(),
        None => api.attack_by_id(&id).await?,
    };
    Ok(Json(api.headers(attack).await))
}
