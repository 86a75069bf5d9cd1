//! The attacks that are one flood, for the orders that are about all of it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::attack::Attack;
use crate::time::UnixMs;

/// The answer to `GET /v1/attacks/ID/flood`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Flood {
    /// The attack that was asked about comes first.
    pub attacks: Vec<Attack>,
}

impl Flood {
    pub fn of(attack: Attack) -> Self {
        Self { attacks: vec![attack] }
    }

    /// From its first begin to its last end, which is None while any attack is open.
    pub fn span(&self) -> (UnixMs, Option<UnixMs>) {
        let began = self.attacks.iter().map(|attack| attack.began_ms).min().unwrap_or_default();
        (began, self.attacks.iter().try_fold(began, |last, attack| Some(last.max(attack.ended_ms?))))
    }

    /// Adds those that have its victim, overlap it in time, and have no vector that the first attack lacks. That may
    /// widen its span, so that others overlap it next.
    pub fn take_in(&mut self, candidates: impl IntoIterator<Item = Attack>) {
        let (began, ended) = self.span();
        for other in candidates {
            let first = &self.attacks[0];
            if first.victim.is_some()
                && other.victim == first.victim
                && other.vectors.iter().all(|vector| first.vectors.contains(vector))
                && ended.is_none_or(|ended| other.began_ms <= ended)
                && other.ended_ms.is_none_or(|ended| began <= ended)
                && self.attacks.iter().all(|own| own.id != other.id)
            {
                self.attacks.push(other);
            }
        }
    }
}
