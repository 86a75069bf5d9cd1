//! How much of each class a cold key's other traffic explains.
//!
//! With no baseline, all of a busy key's classes have risen, and it would be weighed ten times a second only to find that
//! they explain each other. But a flood must first outgrow what is explained. So the class's gauge may drain at a rate
//! which is still explained, until it is measured again.
//!
//! That rate is at most four times the class's own without the loudest routers. No liar can raise it further, and the
//! class's own samples explain as much of any length or port that has yet to come.

use std::cell::LazyCell;

use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::sieve;
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::trimmed;

use super::Weighing;
use super::anchor::Anchor;
use super::evidence::{Evidence, Trust};
use super::gate::narrowest_victim;
use super::window::Window;
use crate::classes::ClassSet;
use crate::group::Group;
use crate::intake::Entry;
use crate::key::gauges::Excuse;
use crate::thresholds::{DRAIN_BASELINES, FEWEST_EXCUSED_SAMPLES, LEAST_SPARE_SHARE, RISE};
use crate::time::{LONGEST_WINDOW_MS, Ms, seconds};

/// Only so many of the latest samples are looked at, and so many more for each router that is left out.
const MOST_SAMPLES: usize = 2048;
const SAMPLES_PER_LIAR: usize = 32;
/// An excuse may rest on one lucky sample, so it holds for only so many times as long as it took to measure.
const HOLDS_FOR_LENGTHS: Ms = 4;
const FULL_FRAME_BITS: f32 = 8.0 * 1518.0;

pub struct Excuses {
    pub each: Vec<(Class, Excuse)>,
    /// How much time they were measured over.
    pub length_ms: Ms,
    /// How many samples were looked at.
    pub work: usize,
}

impl Weighing<'_> {
    /// None unless it is cold, and some risen class could have an excuse and lacks one.
    pub fn excuses(&self) -> Option<Excuses> {
        let (&Self { now, key, routers, terms, .. }, log) = (self, self.key.log.prompt());
        // A thin rise on a host is weighed as of each of its samples.
        let sought =
            if key.prefix.is_host() { ClassSet::ALL - ClassSet::NEVER_LEARNED } else { ClassSet::ALL };
        let lacks_one =
            |&class: &Class| key.policy().can_flood(class) && key.gauges.excused_per_s(now, class) == 0.0;
        let lacking = (key.rise.classes & sought).iter().filter(lacks_one);
        let is_due = !self.is_warm()
            && now >= key.rise.next_excuse_at
            && self.attacks.is_empty()
            && key.log.late().is_empty()
            && log.len() as f32 >= FEWEST_EXCUSED_SAMPLES + routers.liars() as f32
            && lacking.clone().next().is_some();
        let first =
            is_due.then(|| log.len().saturating_sub(MOST_SAMPLES + SAMPLES_PER_LIAR * routers.liars()))?;
        let length_ms = (now - log.get(first).at).clamp(1, LONGEST_WINDOW_MS);
        let gathered = self.gather(&Anchor::at(now), length_ms);
        let is_here = |group: &&Group| group.is_in_cell(routers);
        let windows = LazyCell::new(|| {
            Vec::from_iter(
                terms.groups.iter().filter(is_here).map(|it| self.window(it, &gathered, length_ms)),
            )
        });
        let mut excuses = Excuses { length_ms, work: gathered.len(), each: Vec::new() };
        for class in lacking {
            let by_router = gathered.chunk_by(|one, next| one.router == next.router);
            let count = |own: &[Entry]| own.iter().filter(|it| it.class == class).count() as f32;
            let all = count(&gathered);
            // A key's guard may be all that sees it, and have fewer routers than can lie in the whole cell.
            let honest_in = |group: &Group| {
                let own = by_router
                    .clone()
                    .filter(|own| !group.is_guard() || group.counts(&routers[own[0].router]));
                trimmed(own.map(count), group.liars(routers))
            };
            let honest = || terms.groups.iter().filter(is_here).map(honest_in).fold(0.0, f32::max);
            let Some(honest) =
                (all >= FEWEST_EXCUSED_SAMPLES).then(honest).filter(|&it| it >= FEWEST_EXCUSED_SAMPLES)
            else {
                continue;
            };
            let spare = windows.iter().map(|window| window.spare_samples(class, &mut excuses.work));
            let spare = spare.reduce(f32::min).unwrap_or(0.0);
            if spare >= LEAST_SPARE_SHARE * honest {
                let samples = (honest + spare.min(RISE * honest)).min(DRAIN_BASELINES * all);
                let per_s = samples / seconds(length_ms);
                excuses.each.push((class, Excuse::new(per_s, now + HOLDS_FOR_LENGTHS * length_ms)));
            }
        }
        Some(excuses)
    }
}

impl Window<'_> {
    /// How many more samples of the class would still be no flood, in whichever shape has the fewest to spare.
    fn spare_samples(&self, class: Class, work: &mut usize) -> f32 {
        let spare = |shape: Shape| {
            *work += self.routers.iter().map(|own| own.entries.len()).sum::<usize>();
            let (sieve, demand) = (self.sieve(shape), Demand::of(shape));
            let evidence = Evidence::new(self, &sieve, self.of.key.prefix);
            let trusts = [Trust { loudest: self.liars, liars: self.liars }, evidence.full_trust()];
            let [sure, unconfirmed] = trusts.map(|trust| evidence.unexplained(trust, &demand));
            let needs_the_ceiling = tiers::is_service(shape) && self.of.key.rise.naming.fringes.is_empty();
            let under_the_ceiling = if needs_the_ceiling { evidence.short_of_the_ceiling() } else { 0.0 };
            under_the_ceiling.max(-sure.max(unconfirmed)) / sieve::classes(shape).len() as f32
        };
        let shapes = self.shapes(class.into()).into_iter().filter(|&shape| shape != Shape::Volume);
        shapes.map(spare).reduce(f32::min).unwrap_or(0.0)
    }
}

impl Evidence<'_> {
    /// How many more samples of full frames would give it the lowest ceiling that its key names.
    fn short_of_the_ceiling(&self) -> f32 {
        let Weighing { key, terms, .. } = self.window.of;
        let narrowest = narrowest_victim(key.prefix);
        let most = tiers::times(tiers::ceiling(narrowest.into(), &terms.limits), self.window.seconds());
        let packets = f32::min(
            most.pps - self.sum(0, |it| it.packets),
            (most.bps - self.sum(0, |it| it.bits)) / FULL_FRAME_BITS,
        );
        packets * self.sum(0, |it| it.samples) / self.sum(0, |it| it.packets).max(1.0)
    }
}
