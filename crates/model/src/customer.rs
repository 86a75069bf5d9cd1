//! An attack, as its customer may see it.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::attack::Attack;
use crate::mitigation::Action;
use crate::time::UnixMs;

/// The answer to `GET /v1/attacks/ID` for a customer.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct CustomerAttack {
    #[serde(flatten)]
    pub attack: Attack,
    pub mitigation: Vec<Mitigation>,
    /// These two are as in its profile.
    pub matched_share: Option<f64>,
    pub discarded_share: Option<f64>,
}

/// A route or a Flowspec rule, without who sent it to which routers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mitigation {
    pub action: Action,
    pub prefix: IpNet,
    pub rule: Option<String>,
    pub since_ms: Option<UnixMs>,
    pub withdrawn_ms: Option<UnixMs>,
    pub in_force: bool,
}

impl Mitigation {
    /// Twin controllers and several outputs send the same route, so those that overlap in time are one. The oldest is first.
    pub fn merged(all: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut all = Vec::from_iter(all);
        all.sort_unstable();
        all.dedup_by(|next, kept| {
            let is_same = (kept.action, kept.prefix, &kept.rule) == (next.action, next.prefix, &next.rule)
                && (kept.in_force || next.since_ms <= kept.withdrawn_ms.or(kept.since_ms));
            if is_same {
                kept.in_force |= next.in_force;
                kept.withdrawn_ms = kept.withdrawn_ms.max(next.withdrawn_ms).filter(|_| !kept.in_force);
            }
            is_same
        });
        all.sort_by_key(|own| own.since_ms);
        all
    }
}
