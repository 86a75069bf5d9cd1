//! Keeps a flood out of the baselines if it got no name only because samples were missing.
//!
//! A sample is learned when the rule has had its chance to name a flood by it. After loss or thinning that chance may have
//! been none, and the few samples that are left stand for all of the flood. So a class that could be one is not learned then.

use floodwatch_model::groups::Limits;
use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::trimmed;

use super::Key;
use crate::baseline::{Shared, doubt_per_s};
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::onset::gate::shapes_of;
use crate::routers::Routers;
use crate::thresholds::RISE;
use crate::time::{LONGEST_WINDOW_MS, seconds};

/// Chance and the rule's margins take less than this factor from a flood's samples or rate.
const PLENTY: f32 = 2.0;

impl Key {
    /// The classes that must stand still in its next round. Only honest routers' lack of samples can cause any.
    pub fn untested_classes(&self, routers: &Routers, limits: &Limits) -> ClassSet {
        let since = self.baselines.learned_second;
        if routers.lacked_samples_second <= Some(since) || !self.is_warm(routers) {
            return ClassSet::default();
        }
        // A router with no baseline has no rise, and must learn what it has.
        let is_learnable = |entry: &Entry| {
            entry.at <= routers[entry.router].learnable_until
                && self.policy().can_flood(entry.class)
                && self.baselines.has_learned(entry.router, routers)
        };
        let mut entries = Vec::from_iter(self.log.iter().filter(is_learnable));
        entries.sort_unstable_by_key(|entry| (entry.class, entry.router));
        // The rule has tested all routers' samples together, so those that lacked none count too.
        let has_lacked =
            |own: &&[Entry]| own.iter().any(|entry| entry.at <= routers[entry.router].lacked_samples_at);
        let by_class = entries.chunk_by(|one, next| one.class == next.class).filter(has_lacked);
        by_class.filter(|own| self.may_hide_a_flood(own, routers, limits)).map(|own| own[0].class).collect()
    }

    /// Whether the samples of one class have tripled and pass the floor, while the rule cannot be relied on to have seen that.
    fn may_hide_a_flood(&self, entries: &[Entry], routers: &Routers, limits: &Limits) -> bool {
        let (class, since) = (entries[0].class, self.baselines.learned_second);
        let floor = tiers::floor(self.prefix.into(), limits);
        let rate = |seconds_of: &dyn Fn(&Entry) -> f32| {
            let pps: f32 = entries.iter().map(|it| it.weight / seconds_of(it)).sum();
            let bps: f32 = entries.iter().map(|it| it.bits() / seconds_of(it)).sum();
            (pps, f32::max(pps / floor.pps, bps / floor.bps))
        };
        let (pps, floors) = rate(&|it| seconds(routers.learnable_since(since, Some(it.router)).max(1)));
        let samples = entries.len() as f32;
        if floors < 1.0 || samples <= by_chance(RISE * samples * self.most_usual_pps(entries, routers) / pps)
        {
            return false;
        }
        // The rule makes up for no loss. What it has seen with plenty to spare, and has not named, is a service.
        let round_s = (routers.second - since) as f32;
        let (seen_pps, seen_floors) = rate(&|_| round_s);
        let ceiling = tiers::ceiling(self.prefix.into(), limits);
        let packet_bits =
            entries.iter().map(Entry::bits).sum::<f32>() / entries.iter().map(|it| it.weight).sum::<f32>();
        let may_pass_the_ceiling = pps >= ceiling.pps.min(ceiling.bps / packet_bits);
        let by_router = entries.chunk_by(|one, next| one.router == next.router);
        let in_one_window = trimmed(by_router.map(|own| own.len() as f32), routers.liars())
            * (seconds(LONGEST_WINDOW_MS) / round_s).min(1.0);
        let needed = shapes_of(class).map(|shape| Demand::of(shape).samples).fold(0.0, f32::max);
        in_one_window < by_chance(needed)
            || seen_floors < PLENTY
            || PLENTY * seen_pps < pps && may_pass_the_ceiling
    }

    /// The baseline of the samples' class, without the loudest routers. If little of their routers' time has been learned,
    /// it may be too low, and must not keep the class from ever being learned.
    fn most_usual_pps(&self, entries: &[Entry], routers: &Routers) -> f32 {
        let class = entries[0].class;
        let doubts = entries.iter().map(|it| doubt_per_s(self.baselines.learned_ms(it.router, routers)));
        let Shared { prior, pool, .. } = self.baselines.shared[class as usize];
        let shared_per_s = prior + pool.usual() + doubts.sum::<f32>() / entries.len() as f32;
        let weight =
            routers.typical_learned_weight * routers.learned_finer_since(self.baselines.learned_second);
        let rows = self.baselines.rows.iter().filter(|row| row.class == class);
        trimmed(rows.map(|row| row.level.usual()), routers.liars())
            + shared_per_s * self.policy().thinned(class, weight)
    }
}
