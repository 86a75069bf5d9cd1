//! Names a carpet that walks through its addresses by all that it has passed.
//!
//! Each stretch of such a carpet passes the rule by itself, takes its samples away, and ends before the carpet returns.
//! So no block would ever see the whole.

use std::cmp::Ordering;

use super::table::KeyId;
use super::{Context, Shard};
use crate::claim::{Claim, Holder, Role, Selector};
use crate::names::motion::TimedHits;
use crate::onset::finding::Finding;
use crate::prefix::{Prefix, outermost};
use crate::thresholds::{ORDERED_ENDS, RECENT_MS};
use crate::time::{LONGEST_WINDOW_MS, Ms};

impl Shard {
    /// If the finding is the latest stretch of such a carpet, the widest prefix of which that has lately filled over
    /// half, and its key. Some earlier stretches must have ended, and some not yet. Its own last round counts as one.
    pub(super) fn swept_prefix(
        &self,
        Context { now, routers, .. }: Context,
        id: KeyId,
        finding: &Finding,
    ) -> Option<(KeyId, Prefix)> {
        let (key, own @ Selector { victim, .. }) = (&self.keys[id], finding.kind.selector);
        let may_sweep = !victim.is_host() && finding.kind.role == Role::Shaped;
        let block = victim.blocks(key.listed.length).last().filter(|_| may_sweep)?;
        let is_alike =
            |it: &&Claim| Selector { victim, ..it.selector } == own && it.reaches(now - LONGEST_WINDOW_MS);
        let claims = self.keys.blocks_within(block).flat_map(|it| &self.keys[it].claims).filter(is_alike);
        let (around, others): (Vec<&Claim>, Vec<_>) =
            claims.partition(|it| it.selector.victim.contains(victim));
        let is_young = |id| {
            self.floods.carpet(id).is_some_and(|it| now < it.opened_at.max(it.moved_at) + LONGEST_WINDOW_MS)
        };
        let stretches = Vec::from_iter(others.into_iter().filter(|it| it.flood().is_none_or(is_young)));
        let inside = |wider: Prefix| stretches.iter().filter(move |it| wider.contains(it.selector.victim));
        let is_filled = |&wider: &Prefix| {
            let passed = outermost(inside(wider).map(|it| it.selector.victim).chain([victim]));
            2.0 * passed.iter().map(|it| it.addresses()).sum::<f64>() > wider.addresses()
        };
        let open = around.iter().filter(|it| it.flood().is_some());
        let shortest = open.map(|it| it.selector.victim.length() + 1).fold(block.length(), u8::max);
        let swept = (shortest..victim.length()).map(|it| Prefix::new(victim.first(), it)).find(is_filled)?;

        let end_of = |it: &&Claim| match it.holder {
            Holder::Ended { until } => Some(until),
            Holder::Flood(_) => None,
        };
        let mut ends = Vec::from_iter(inside(swept).filter_map(end_of));
        ends.sort_unstable();
        let is_in_order = |ends: &[Ms; ORDERED_ENDS]| ends.is_sorted_by(|one, next| one < next);
        let recent = key.log.since(now - finding.age_ms - RECENT_MS);
        let samples = recent.filter(|it| own.selects(it) && finding.group.counts(&routers[it.router]));
        let opened = |it: &&Claim| Some((self.floods.carpet(it.flood()?)?.opened_at, it.selector.victim));
        let mut steps = Vec::from_iter(inside(swept).filter_map(opened));
        steps.sort_unstable();
        steps.push((now, victim));
        let go_one_way = |steps: &[(Ms, Prefix); ORDERED_ENDS]| {
            let go = |way| {
                steps.is_sorted_by(|one, next| one.0 < next.0 && one.1.first().cmp(&next.1.first()) == way)
            };
            go(Ordering::Less) || go(Ordering::Greater)
        };
        // A narrow stretch has too few addresses to show its motion, but then there are many stretches.
        let returns = around.iter().any(|it| it.selector.victim == victim && it.flood().is_none());
        let is_sweep = (usize::from(!returns)..inside(swept).count()).contains(&ends.len())
            && (ends.last_chunk().is_some_and(is_in_order)
                || steps.last_chunk().is_some_and(go_one_way)
                || TimedHits::from_iter(samples).moves(&[], finding.group.liars(routers)));
        Some((self.keys.find(swept.narrowest_key(key.listed.length)?)?, swept)).filter(|_| is_sweep)
    }
}
