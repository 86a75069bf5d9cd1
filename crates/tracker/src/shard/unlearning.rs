//! A tracker that starts cold in a modest flood takes it for a service, and learns it.
//!
//! Held against that baseline the flood would pass for calm, and so would the victim's next one. So when it is handed
//! the flood, it forgets what it has learned of that traffic, and goes by the former owner's baseline.

use floodwatch_model::run::Handover;

use super::{Context, Shard};
use crate::baseline::Relearning;
use crate::flood::Flood;
use crate::prefix::Prefix;
use crate::routers::WARM_MS;
use crate::thresholds::RISE;
use crate::time::{LONGEST_WINDOW_MS, Ms};

impl Shard {
    /// `began` is when the former owner first saw the flood. Returns whether the victim is followed with no baseline from
    /// before the flood, so that the tracker could not have named it.
    pub fn unlearn(&mut self, context: Context, victim: Prefix, handover: &Handover, began: Ms) -> bool {
        let Context { now, routers, listings, .. } = context;
        let (Some(terms), Some(former)) = (listings.terms(victim), handover.baseline) else { return false };
        let Some(id) = victim.narrowest_key(terms.listed.length).and_then(|it| self.keys.find(it)) else {
            return false;
        };
        let key = &self.keys[id];
        let knows_the_past = now - LONGEST_WINDOW_MS - key.baselines.exposure_ms + WARM_MS <= began;
        if knows_the_past || !key.is_warm(routers) {
            return !key.is_warm(routers);
        }
        let facts = Flood::like(handover, victim, key, &terms, routers).facts;
        let own_pps = facts.baseline.sure_pps(routers.liars());
        // Only a baseline that the flood does not triple can hide it.
        if own_pps <= RISE * former.pps as f32 || RISE * own_pps <= handover.peak.sure.pps as f32 {
            return false;
        }
        let (classes, around) =
            (facts.kind.selector.classes, self.keys.around(key.prefix, terms.listed.length));
        for id in Vec::from_iter(self.keys.within(victim).chain([id]).chain(around)) {
            let key = &mut self.keys[id];
            let earlier = key.baselines.cold_classes(routers).map(|it| it.classes).unwrap_or_default();
            key.baselines.forget(classes);
            key.baselines.relearning = Some(Relearning::new(now, victim, classes | earlier, routers));
            listings.terms(key.prefix).into_iter().for_each(|terms| key.settle(routers, &terms));
        }
        true
    }
}
