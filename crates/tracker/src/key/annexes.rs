//! A block that gains addresses stays warm for those that it had.
//!
//! If the new ones had a key, their baselines are added to the block's. If not, they are an *annex*: each router's first
//! samples of them go straight into the baselines, unweighed, so that their standing traffic is no rise.

use floodwatch_model::shape::Class;

use super::Key;
use crate::baseline::areas::Grid;
use crate::baseline::level::Level;
use crate::baseline::surplus::Slot;
use crate::baseline::{Row, has_lengths};
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::routers::{MEMORY_MS, RouterIndex, Routers};
use crate::time::{LATEST_MS, LONGEST_WINDOW_MS, Ms, seconds};

/// So much of each router's time makes an annex's baseline.
const MEASURED_MS: Ms = LONGEST_WINDOW_MS;

/// A router that is silent may measure it for so long. No silence is remembered for longer.
pub const ANNEX_MS: Ms = 2 * LATEST_MS;

#[derive(Clone, Copy)]
pub struct Annex {
    prefix: Prefix,
    since: Ms,
}

impl Annex {
    fn is_measured(&self, until: Ms, router: RouterIndex, routers: &Routers) -> bool {
        let router = &routers[router];
        router.coverage.most_heard_ms(router.shows_from(self.since)..until) >= MEASURED_MS
    }
}

impl Key {
    pub fn annex(&mut self, now: Ms, prefixes: impl IntoIterator<Item = Prefix>) {
        self.annexes.extend(prefixes.into_iter().map(|prefix| Annex { prefix, since: now }));
        self.annexes.sort_by_key(|annex| (annex.prefix, -annex.since));
        self.annexes.dedup_by(|inner, outer| outer.prefix.contains(inner.prefix));
    }

    /// Whether more routers than may lie have yet to measure an annex.
    pub fn lacks_annexes(&self, routers: &Routers) -> bool {
        self.annexes.iter().max_by_key(|annex| annex.since).is_some_and(|annex| {
            let serving = routers.iter().filter(|(_, router)| router.is_in_service());
            let lacking = serving
                .filter(|&(index, it)| !annex.is_measured(it.coverage.complete_until(), index, routers));
            lacking.count() > routers.liars().min(routers.len() / 2)
        })
    }

    pub fn forget_old_annexes(&mut self, now: Ms) {
        self.annexes.retain(|annex| now < annex.since + ANNEX_MS);
    }

    /// Whether the sample is one that measures an annex.
    #[inline]
    pub fn is_of_an_annex(&self, entry: &Entry, routers: &Routers) -> bool {
        let after = self.annexes.partition_point(|annex| annex.prefix.first() <= entry.destination);
        let annex = self.annexes[..after].last().filter(|annex| annex.prefix.has(entry.destination));
        annex.is_some_and(|annex| !annex.is_measured(entry.at, entry.router, routers))
    }

    #[cold]
    pub fn measure_annex(
        &mut self,
        &Entry { router, class, weight, length, destination, .. }: &Entry,
        routers: &Routers,
    ) {
        let (policy, pps) = (self.policy(), weight / seconds(MEASURED_MS));
        self.add_to_row(router, class, Level::with(pps, 0.0, 0.0), 1.0);
        let surpluses = &mut self.baselines.surpluses;
        if policy.can_flood(class) {
            for grid in Grid::all(class, self.prefix) {
                surpluses.level(router, Slot::of_area(grid, self.prefix, destination)).recent += pps;
            }
        }
        if has_lengths(class) {
            surpluses.level(router, Slot::of_length(class, length)).recent +=
                pps / policy.thinned(class, routers[router].weight);
        }
    }

    fn add_to_row(&mut self, router: RouterIndex, class: Class, level: Level, share: f32) {
        let rows = &mut self.baselines.rows;
        let place = rows.binary_search_by_key(&(router, class), Row::order).unwrap_or_else(|place| {
            rows.insert(place, Row::new(router, class, Level::default()));
            place
        });
        let row = &mut rows[place];
        row.level.absorb(level, share);
        row.baseline_pps += share * level.recent;
        if !ClassSet::NEVER_LEARNED.has(class) {
            row.level.settle();
        }
    }

    /// Adds the baselines of a part that had its own row. If it got that only lately, the block still has most of them.
    pub fn absorb(&mut self, now: Ms, part: &Self, routers: &Routers) {
        let share = -((part.parted_at - now) as f32 / MEMORY_MS as f32).exp_m1();
        let policies = [part.policy(), self.policy()];
        let thinning = |class| {
            let [theirs, own] = policies.map(|policy| policy.thinned(class, routers.typical_weight));
            theirs / own
        };
        part.baselines.rows.iter().for_each(|row| self.add_to_row(row.router, row.class, row.level, share));
        let (block, baselines) = (self.prefix, &mut self.baselines);
        let areas_in = |grid: Grid| grid.areas_of(block, part.prefix).map(move |area| (grid, area));
        let areas = |class| Grid::all(class, block).flat_map(areas_in);
        for (class, theirs) in Class::ALL.into_iter().zip(&part.baselines.shared) {
            let own = &mut baselines.shared[class as usize];
            own.prior += share * theirs.prior * thinning(class);
            own.pool.absorb(theirs.pool.times(thinning(class)), share);
            let pooled = theirs.pool.times(policies[0].thinned(class, routers.typical_weight));
            for (grid, area) in areas(class).filter(|_| policies[1].can_flood(class) && pooled.usual() > 0.0)
            {
                baselines.absorb_shared(Some(grid), area, pooled, share);
            }
        }
        for row in part.baselines.rows.iter().filter(|row| policies[1].can_flood(row.class)) {
            for (grid, area) in areas(row.class) {
                baselines.surpluses.level(row.router, Slot::Area(grid, area)).absorb(row.level, share);
            }
        }
        for (place, level) in (0..).zip(part.baselines.lengths.iter().flat_map(|levels| levels.all())) {
            baselines.absorb_shared(None, place, level.times(thinning(Class::Udp)), share);
        }
        for (&(router, slot), level) in
            part.baselines.surpluses.0.iter().filter(|(it, _)| it.1.class().is_none())
        {
            baselines.surpluses.level(router, slot).absorb(level.times(thinning(Class::Udp)), share);
        }
    }
}
