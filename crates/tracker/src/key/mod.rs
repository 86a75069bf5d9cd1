//! A key: a host or a block that is busy enough to be followed.

mod absent;
pub mod annexes;
mod area_gauges;
mod bucket;
mod by_router;
pub mod claimed;
pub mod edges;
mod gains;
pub mod gauges;
pub mod learning;
pub mod log;
pub mod naming;
pub mod packed;
mod pooling;
pub mod ramps;
pub mod ring;
pub mod rise;
mod router_table;
mod untested;

use std::ops::Range;

use floodwatch_model::shape::Class;
use floodwatch_rule::sieve;

use self::annexes::Annex;
use self::claimed::FormerBaseline;
use self::gauges::Gauges;
use self::log::Log;
use self::rise::LazyRise;
use crate::baseline::areas::Grid;
use crate::baseline::level::Level;
use crate::baseline::surplus::Slot;
use crate::baseline::{Baselines, Row};
use crate::chance::Digest;
use crate::claim::{Claim, FloodId};
use crate::classes::ClassSet;
use crate::listings::{Listed, Terms};
use crate::prefetch::Wanted;
use crate::prefix::Prefix;
use crate::room::Payer;
use crate::routers::{RouterIndex, Routers};
use crate::sampling::SamplingPolicy;
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms, PROMPT_MS};

/// Each of a key's moments costs a pass over its log, so a busier host has none.
const MOST_SAMPLES_FOR_MOMENTS: usize = 2048;

/// A router that shows a flood all by itself does not learn it, so that it stays listed as unconfirmed while it
/// lasts. Only that router's samples can cause this, so no liar can stop another's learning.
#[derive(Clone, Copy, Debug)]
pub struct Distrust {
    pub router: RouterIndex,
    pub flooded_at: Ms,
}

// A calm sample touches one cache line, from the last fields of the gauges to the first of the log.
#[repr(C, align(64))]
pub struct Key {
    /// The narrowest victim first. Only [`Self::add_claim`] adds one.
    pub claims: Vec<Claim>,
    pub prefix: Prefix,
    /// When its log last had no room for a sample.
    pub thinned_at: Ms,
    pub gauges: Gauges,
    /// That of its prefix, which its table gives it.
    pub digest: Digest,
    /// If not, it has none.
    pub may_have_claims: bool,
    pub log: Log,
    pub listed: Listed,
    /// The classes of which a flood that began elsewhere may claim samples that are still in the log.
    pub stale_classes: ClassSet,
    /// A key with a flood in it is free.
    pub charged_to: Option<Payer>,
    pub rise: LazyRise,
    pub baselines: Baselines,
    pub former_baselines: Vec<FormerBaseline>,
    pub distrusted: Vec<Distrust>,
    /// Sorted.
    pub annexes: Vec<Annex>,
    /// When a new row took its addresses out of the blocks around it.
    pub parted_at: Ms,
    /// Since when it is known to lie outside the list.
    pub unlisted_at: Option<Ms>,
    /// When a block has logged its samples as finely as a host does.
    pub fine: Range<Ms>,
}

const _: () = assert!(std::mem::offset_of!(Key, digest) % 64 == 24);

impl Key {
    pub fn new(prefix: Prefix, listed: Listed, baselines: Baselines) -> Self {
        Self {
            log: Log::default(),
            digest: 0,
            claims: Vec::new(),
            may_have_claims: false,
            listed,
            prefix,
            stale_classes: ClassSet::default(),
            charged_to: None,
            gauges: Gauges::default(),
            rise: LazyRise::default(),
            baselines,
            former_baselines: Vec::new(),
            distrusted: Vec::new(),
            annexes: Vec::new(),
            parted_at: LONG_AGO,
            unlisted_at: None,
            thinned_at: LONG_AGO,
            fine: LONG_AGO..LONG_AGO,
        }
    }

    #[inline]
    pub fn policy(&self) -> SamplingPolicy {
        self.listed.policy(self.prefix)
    }

    /// Asks for the fields that a sample will need.
    #[inline]
    pub fn prefetch(&self, wanted: &mut Wanted) {
        wanted.line(&self.digest);
    }

    /// Asks for the lists that learning will go through.
    pub fn prefetch_baselines(&self, wanted: &mut Wanted) {
        self.log.prompt().prefetch_list(wanted);
        wanted.list(&self.baselines.rows);
        self.baselines.lengths.iter().for_each(|lengths| wanted.list(std::slice::from_ref(&**lengths)));
        self.baselines.areas.prefetch(wanted);
        self.gauges.prefetch_all(wanted);
    }

    #[inline]
    pub fn prefetch_claim(&self) {
        self.claims.first().into_iter().for_each(|claim| branches::prefetch_read_data::<_, 0>(claim));
    }

    /// Hundreds of liars can keep a rise up for good, and it is costly to weigh.
    pub fn has_stale_rise(&self, now: Ms, routers: &Routers) -> bool {
        self.rise.is_old(now) && routers.has_many_liars()
    }

    /// Whether its baselines say anything.
    pub fn is_warm(&self, routers: &Routers) -> bool {
        routers.is_warm() && self.baselines.is_warm()
    }

    pub fn has_baselines_of(&self, classes: ClassSet, routers: &Routers) -> bool {
        self.is_warm(routers)
            && self.baselines.cold_classes(routers).is_none_or(|it| (it.classes & classes).is_empty())
    }

    /// From when it is to be weighed as of each sample. None if its rise is not weighed in that way.
    pub fn moments_from(&self, routers: &Routers) -> Option<Ms> {
        let has_moments = self.prefix.is_host()
            && !(self.rise.classes & ClassSet::NEVER_LEARNED).is_empty()
            && self.log.prompt().len() <= MOST_SAMPLES_FOR_MOMENTS
            && (self.log.late().is_empty() || self.has_only_a_backlog(routers));
        has_moments.then(|| self.rise.unweighed_from())
    }

    /// Whether all routers were late together. Otherwise the samples of any one time have not all come yet.
    fn has_only_a_backlog(&self, routers: &Routers) -> bool {
        let times = || self.log.late().iter().map(|entry| entry.at);
        self.rise.is_honest(routers.liars())
            && self.log.late().iter().all(|entry| !routers[entry.router].is_slow)
            && {
                let span = times().min().unwrap_or(0)..times().max().unwrap_or(0) - PROMPT_MS;
                self.log.prompt().iter().all(|entry| !span.contains(&entry.at))
            }
    }

    /// With no baseline, every busy block has risen.
    pub fn is_cold_block(&self, routers: &Routers) -> bool {
        !self.prefix.is_host() && !self.is_warm(routers)
    }

    /// Its claims. A key that has none is spared their cache line.
    #[inline]
    pub fn standing_claims(&self) -> &[Claim] {
        if self.may_have_claims { &self.claims } else { &[] }
    }

    pub fn floods(&self) -> impl Iterator<Item = FloodId> {
        self.claims.iter().filter_map(Claim::flood)
    }

    pub fn add_claim(&mut self, claim: Claim) {
        // What passed for a tunnel's other sizes may have been this flood.
        self.rise.tunnel.take_if(|shape| claim.selector.classes.has(sieve::classes(*shape)[0]));
        self.may_have_claims = true;
        self.claims.reserve_exact(1);
        self.claims.push(claim);
        self.claims.sort_by_key(|claim| (!claim.selector.victim.length(), claim.role));
    }

    /// A pause that a window could span counts as fine too, which can only raise what is expected.
    pub fn log_finely(&mut self, span: Range<Ms>) {
        let from = if span.start < self.fine.end + LONGEST_WINDOW_MS { self.fine.start } else { span.start };
        self.fine = from..span.end;
    }

    pub fn distrust(&mut self, router: RouterIndex, flooded_at: Ms) {
        self.distrusted.retain(|distrust| distrust.router != router);
        self.distrusted.push(Distrust { router, flooded_at });
    }

    /// How many times more samples the same traffic gives now than when the key last learned.
    ///
    /// Its shared levels are in samples a second. After an overload the routers' learned weights can fall severalfold
    /// between two of its rounds, and its levels follow only in the next.
    pub fn refinement(&self, routers: &Routers) -> f32 {
        routers.refinement * routers.learned_finer_since(self.baselines.learned_second)
    }

    /// The most that one length can be of a class's baseline. Chance may have left `doubt_per_s` out of it.
    pub fn share_of_length(&self, class: Class, length: u16, doubt_per_s: f32, routers: &Routers) -> f32 {
        let of_class = self.gauges.baseline_per_s(class) - self.baselines.shared[class as usize].prior;
        ((self.baselines.of_length(class, length) + doubt_per_s) * self.refinement(routers)
            / of_class.max(0.0))
        .min(1.0)
    }

    /// The same for one row, if that is the `shared` figure.
    pub fn share_of_length_in(&self, row: &Row, length: u16, shared: f32, routers: &Routers) -> f32 {
        let per_s = self.baselines.surpluses.of(row.router, Slot::of_length(row.class, length));
        let pps = per_s * self.policy().thinned(row.class, routers[row.router].learned_weight());
        (shared + pps / row.level.usual().max(1.0)).min(1.0)
    }

    /// Gives what a router has of a class in a part of a block, beyond [`Self::most_pps_in`].
    pub fn surplus_pps_in(&self, part: Prefix, class: Class) -> impl Fn(RouterIndex) -> f32 {
        let (_, grid) = self.baselines.areas.most_pps(self.prefix, part, class);
        move |router| self.baselines.surpluses.pps_in(router, grid, self.prefix, part)
    }

    /// The most packets a second of a class that a part of a block usually has.
    pub fn most_pps_in(&self, part: Prefix, class: Class, routers: &Routers) -> f32 {
        self.prior_pps(class, routers) + self.baselines.areas.most_pps(self.prefix, part, class).0
    }

    fn prior_pps(&self, class: Class, routers: &Routers) -> f32 {
        self.baselines.shared[class as usize].prior * self.policy().thinned(class, routers.typical_weight)
    }

    /// The baselines for a part of a block that becomes a key of its own. They are upper bounds.
    pub fn baselines_in(&self, part: Prefix, routers: &Routers) -> Baselines {
        let Baselines { rows, mut shared, lengths, mut surpluses, exposure_ms, day, .. } =
            self.baselines.clone();
        surpluses.0.retain(|(_, slot), _| slot.class().is_none());
        let mut baselines = Baselines { rows, lengths, surpluses, exposure_ms, day, ..Baselines::default() };
        for class in Class::ALL {
            let most_pps = self.most_pps_in(part, class, routers);
            let sure_pps =
                self.gauges.baseline_per_s(class) * self.policy().thinned(class, routers.typical_weight);
            let share = if most_pps > 0.0 { (most_pps / sure_pps).min(1.0) } else { 0.0 };
            for Row { router, level, .. } in baselines.rows.iter_mut().filter(|row| row.class == class) {
                let surplus_pps = self.surplus_pps_in(part, class)(*router);
                *level = level.times((share + surplus_pps / level.usual().max(1.0)).min(1.0));
                for grid in Grid::all(class, part).filter(|_| surplus_pps > 0.0) {
                    *baselines.surpluses.level(*router, Slot::AnyArea(grid)) = Level::standing(surplus_pps);
                }
            }
            shared[class as usize].pool = shared[class as usize].pool.times(share);
            for grid in Grid::all(class, part).filter(|_| most_pps > 0.0) {
                *baselines.areas.of_mut(grid) = [Level::standing(most_pps); _].into();
            }
        }
        baselines.learn_only_the_future(routers);
        Baselines { shared, ..baselines }
    }

    /// Brings all that depends on the baselines up to date.
    pub fn settle(&mut self, routers: &Routers, terms: &Terms) {
        self.listed = terms.listed;
        self.cap_ramps(routers, &terms.limits);
        if self.is_warm(routers) {
            self.gauges.end_excuses();
        }
        self.gauges.set_drains(self.prefix, &self.baselines, routers, self.policy());
    }
}
