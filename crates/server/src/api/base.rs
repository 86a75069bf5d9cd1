//! Gives out the present base, and holds a request's base against the ledger.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use floodwatch_ledger::LedgerId;
use floodwatch_model::base::{Base, BasePage, Position};
use floodwatch_node::Node;

use super::Api;
use super::error::{Answer, Refusal};

/// Where this server stands in its ledger.
#[derive(Clone, Copy)]
pub struct Present {
    pub ledger: LedgerId,
    pub position: Position,
}

impl Present {
    pub fn of(node: &Node) -> Answer<Self> {
        let ledger = node.members().ok_or_else(Refusal::no_quorum)?.ledger;
        let position = Position { version: node.version().unwrap_or(0), schedule: node.maintenance().number };
        Ok(Self { ledger, position })
    }

    /// For an answer that is made from this version of the configuration.
    pub fn in_version(self, version: u64) -> Self {
        Self { position: Position { version, ..self.position }, ..self }
    }

    pub fn base(self) -> Base {
        Base::new(self.ledger.0, self.position)
    }

    /// What a request's client knew of this ledger. The caller must have every change that was confirmed before it came.
    pub fn known_by(self, base: Option<&Base>) -> Answer<Position> {
        let Position { version, schedule } = self.position;
        let known = base.ok_or_else(|| Refusal::no_base(self.base()))?.in_ledger(self.ledger.0);
        known.filter(|known| known.version <= version && known.schedule <= schedule).ok_or_else(|| {
            Refusal::stale_base("the base is of another ledger, or from before a recovery", self.base())
        })
    }
}

/// The base for a change
///
/// It has every change that any server had confirmed when the request began. Any token may ask for it.
#[utoipa::path(get, path = "/v1/base", operation_id = "base", responses(
    (status = 200, description = "The present base", body = BasePage),
    (status = 503, description = "This server has no quorum", body = Refusal),
))]
pub async fn present(State(api): State<Arc<Api>>) -> Answer<Json<BasePage>> {
    api.confirmed_read().await?;
    Ok(Json(BasePage { base: api.present().await?.base() }))
}

impl Api {
    pub(super) async fn present(&self) -> Answer<Present> {
        self.call(|node, _| Present::of(node)).await?
    }
}
