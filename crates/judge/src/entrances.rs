//! The routers that carry a region's open attacks. Collectors find most floods, so a judge learns this from the ledger.

use floodwatch_model::attack::Attack;
use floodwatch_model::names::VantageId;
use rustc_hash::FxHashSet;

#[derive(Clone, Debug, Default)]
pub struct Entrances {
    listed: FxHashSet<VantageId>,
    /// Whether an attack has more entrances than it lists.
    has_unlisted: bool,
}

impl Entrances {
    pub fn add(&mut self, attack: &Attack) {
        let now = &attack.entrance_rates;
        self.listed.extend(now.iter().map(|entrance| entrance.vantage));
        self.has_unlisted |= !now.is_empty() && attack.routers as usize > attack.entrances.len();
    }

    pub(crate) fn contains(&self, router: VantageId) -> bool {
        self.listed.contains(&router)
    }

    pub(crate) fn may_contain(&self, router: VantageId) -> bool {
        self.has_unlisted || self.contains(router)
    }
}
