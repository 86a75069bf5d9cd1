//! A hub's base has a position in each zone. The caller's goes to the zones as it is, and each checks its own part.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use floodwatch_model::base::{Base, BasePage, Position};
use serde_json::{Value, json};

use super::Hub;
use super::changes::Outcomes;
use crate::merge::View;
use crate::zone::Reply;

pub async fn present(State(hub): State<Arc<Hub>>) -> Json<BasePage> {
    Json(BasePage { base: hub.base(&hub.read_configurations().await.view) })
}

impl Hub {
    /// It is no later than the view, or than the copies of the configurations that are read after the call.
    pub(super) fn base(&self, view: &View) -> Base {
        let of_zone = |zone: usize| {
            let own = &view.zones[zone];
            let version = self.known(zone)?.configuration.version().min(self.zones[zone].newest_version(own));
            Some(Base::new(own.feed.ledger()?.0, Position { version, schedule: own.maintenance.number }))
        };
        self.all_zones().into_iter().filter_map(of_zone).collect()
    }

    /// The base after these answers. It is also put into each refusal that has only its own zone's.
    pub(super) fn join_bases(&self, Outcomes(outcomes): &mut Outcomes) -> Base {
        let answered = outcomes.iter().filter_map(|(.., outcome)| outcome.as_ref().ok()?.base());
        let base: Base = answered.chain([self.base(&self.view())]).collect();
        for reply in outcomes.iter_mut().filter_map(|(.., outcome)| outcome.as_mut().ok()) {
            if reply.is_for_its_base()
                && let Ok(mut refusal) = serde_json::from_slice::<Value>(&reply.body)
            {
                refusal["base"] = json!(base);
                reply.body = refusal.to_string().into();
            }
        }
        base
    }
}

impl Reply {
    pub(super) fn base(&self) -> Option<Base> {
        serde_json::from_slice(&self.body).ok().map(|BasePage { base }| base)
    }

    /// Whether it is a refusal that a later base would cure.
    pub(super) fn is_for_its_base(&self) -> bool {
        self.status.is_client_error() && self.base().is_some()
    }
}
