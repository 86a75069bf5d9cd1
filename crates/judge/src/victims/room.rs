//! A judge's room for words. Each is charged to the least burdened of the routers that
//! show it, so liars can fill only their own share, and cannot bury a victim by joining it.

use std::sync::Arc;

use floodwatch_model::claim::{Claim, RosterTag};
use floodwatch_model::names::VantageId;
use rustc_hash::FxHashMap;

use super::groups::holds;

/// The keys on which any of one sender's routers may have a word held. They share as many again evenly.
const WORDS: usize = 16_384;

pub struct Sender {
    /// Sorted.
    pub routers: Arc<[VantageId]>,
    pub roster: RosterTag,
    charged: FxHashMap<VantageId, usize>,
    words: usize,
}

pub struct NoRoom;

impl Sender {
    pub fn new(routers: &[VantageId]) -> Self {
        let roster = RosterTag::of(routers.iter().copied());
        Self { routers: routers.into(), roster, charged: FxHashMap::default(), words: 0 }
    }

    /// Returns who pays for a word on a key with no open attack. Nobody does for a flood that a collector has
    /// confirmed: liars cannot cause one, and the budget of pages bounds them.
    pub fn charge(&mut self, claim: &Claim) -> Result<Option<VantageId>, NoRoom> {
        let mut findings = claim.parts.iter().filter_map(|part| part.finding.as_ref());
        if self.routers.len() > 1 && findings.any(|finding| finding.is_confirmed) {
            return Ok(None);
        }
        let entrances = claim.parts.iter().flat_map(|part| &part.entrances).filter(|it| it.1.pps > 0.0);
        let own = entrances.map(|entrance| entrance.0).filter(|&vantage| holds(&self.routers, vantage));
        let payer = own.min_by_key(|vantage| self.charged.get(vantage));
        let payer = payer.or(self.routers.first().copied()).ok_or(NoRoom)?;
        let count = self.charged.entry(payer).or_default();
        if self.words >= WORDS && *count >= WORDS.div_ceil(self.routers.len()) {
            return Err(NoRoom);
        }
        (*count, self.words) = (*count + 1, self.words + 1);
        Ok(Some(payer))
    }

    pub fn refund(&mut self, payer: Option<VantageId>) {
        if let Some(count) = payer.and_then(|payer| self.charged.get_mut(&payer)) {
            (*count, self.words) = (*count - 1, self.words - 1);
        }
    }
}
