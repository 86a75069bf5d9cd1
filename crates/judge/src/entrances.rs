//! The routers that carry a region's open attacks. Collectors find most floods, so a judge learns this from the ledger.

use floodwatch_model::attack::Attack;
use floodwatch_model::names::VantageId;
use rustc_hash::FxHashMap;

#[derive(Clone, Debug, Default)]
pub struct Entrances {
    /// With the number of attacks that list each.
    listed: FxHashMap<VantageId, u32>,
    /// How many attacks have more entrances than they list.
    with_unlisted: u32,
}

/// Those of one attack, while its size is known.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct AttackEntrances {
    listed: Box<[VantageId]>,
    has_unlisted: bool,
}

impl AttackEntrances {
    pub fn of(attack: &Attack) -> Self {
        let now = &attack.entrance_rates;
        Self {
            listed: now.iter().map(|entrance| entrance.vantage).collect(),
            has_unlisted: !now.is_empty() && attack.routers as usize > attack.entrances.len(),
        }
    }
}

impl Entrances {
    pub fn add(&mut self, attack: &AttackEntrances) {
        attack.listed.iter().for_each(|&router| *self.listed.entry(router).or_default() += 1);
        self.with_unlisted += u32::from(attack.has_unlisted);
    }

    /// They must have been added.
    pub fn remove(&mut self, attack: &AttackEntrances) {
        attack.listed.iter().for_each(|&router| *self.listed.entry(router).or_default() -= 1);
        self.with_unlisted -= u32::from(attack.has_unlisted);
    }

    pub(crate) fn contains(&self, router: VantageId) -> bool {
        self.listed.get(&router).is_some_and(|&attacks| attacks > 0)
    }

    pub(crate) fn may_contain(&self, router: VantageId) -> bool {
        self.with_unlisted > 0 || self.contains(router)
    }
}
