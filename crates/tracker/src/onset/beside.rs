//! What the rule makes of a victim's other traffic, while one of its floods is open.

use floodwatch_model::shape::{Class, FULL_SEGMENT, Shape};
use floodwatch_rule::sieve::{DNS, LARGE_FOR_EACH_PLAIN, PLAIN_DNS};
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::trimmed;

use super::Weighing;
use super::anchor::Anchor;
use super::evidence::{Evidence, Trust};
use super::window::{RouterSamples, Window};
use crate::group::Group;
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::thresholds::{LASTING_SHARE, MOST_GROWTH_FACTOR, NEW_RESOLVER_SHARE};
use crate::time::{Ms, WINDOWS_MS};

pub struct OtherTraffic<'a> {
    pub weighing: Weighing<'a>,
    pub victim: Prefix,
    /// Whether the victim's carpet has left an address to the keys. Such an address is not the victim's.
    pub is_released: &'a dyn Fn(u128) -> bool,
}

impl OtherTraffic<'_> {
    fn gather(&self, until: Ms, length_ms: Ms) -> Vec<Entry> {
        let key = self.weighing.key;
        let mut gathered = self.weighing.gather(&Anchor::at(until), length_ms);
        gathered.retain(|entry| {
            self.victim.has(entry.destination)
                && !(self.is_released)(entry.destination)
                && !key.claims.iter().any(|claim| claim.takes(entry))
        });
        gathered
    }

    /// How many packets a second of a shape its rise up to then would bring, if it were a service.
    pub fn explained_pps(&self, shape: Shape, until: Ms) -> f32 {
        let gathered = self.gather(until, WINDOWS_MS[1]);
        let window = self.weighing.window(&Group::Cell, &gathered, WINDOWS_MS[1]);
        match shape.is_amplified() {
            true => self.large_answers_pps(&window),
            false => Evidence::new(&window, &window.sieve(shape), self.victim).explained_pps(),
        }
    }

    /// As many as come with a resolver's plain answers. Those are no excuse beyond what a resolver can have grown to.
    fn large_answers_pps(&self, window: &Window) -> f32 {
        let Weighing { key, routers, terms, .. } = self.weighing;
        let is_plain = |it: &&Entry| {
            it.class == Class::Service && it.source_port == DNS && PLAIN_DNS.contains(&it.length)
        };
        let plain = |own: &RouterSamples| own.entries.iter().filter(is_plain).map(|it| it.weight).sum();
        let plain_pps = trimmed(window.routers.iter().map(plain), window.liars) / window.seconds();
        let usual_pps = key.gauges.baseline_per_s(Class::Service)
            * key.policy().thinned(Class::Service, routers.typical_weight);
        let if_new_bps = NEW_RESOLVER_SHARE * tiers::ceiling(self.victim.into(), &terms.limits).bps;
        let if_new_pps = if_new_bps / 8.0 / f32::from(FULL_SEGMENT);
        (LARGE_FOR_EACH_PLAIN * plain_pps)
            .min(if_new_pps.max(LARGE_FOR_EACH_PLAIN * MOST_GROWTH_FACTOR * usual_pps))
    }

    /// Whether it has a rise up to then that the rule is likely to name once it has a longest window of it.
    pub fn may_become_a_flood(&self, until: Ms) -> bool {
        let gathered = self.gather(until, WINDOWS_MS[2]);
        self.weighing.terms.groups.iter().any(|group| {
            let window = self.weighing.window(group, &gathered, WINDOWS_MS[2]);
            window
                .shapes(self.weighing.key.rise.classes)
                .into_iter()
                .any(|shape| self.is_promising(&window, shape))
        })
    }

    fn is_promising(&self, window: &Window, shape: Shape) -> bool {
        let (sieve, demand, liars) = (window.sieve(shape), Demand::of(shape), window.liars);
        let evidence = Evidence::new(window, &sieve, self.victim);
        let evidence = if self.victim == self.weighing.key.prefix { evidence } else { evidence.localized() };
        let (trust, share) = (Trust { loudest: liars, liars }, LASTING_SHARE * window.share_of_longest());
        let limit = tiers::limit(shape, self.victim.into(), &self.weighing.terms.limits);
        let limit_s = evidence.sum(liars, |it| f32::max(it.packets / limit.pps, it.bits / limit.bps));
        let unexplained = evidence.unexplained(trust, &demand);
        limit_s >= LASTING_SHARE * window.seconds()
            && unexplained >= share * demand.samples
            && evidence.rise_nats(trust) >= demand.nats / 2.0
            && evidence.sources(liars, unexplained) >= demand.sources / 2.0
            && !evidence.is_of_one_host_in_a_block()
    }
}
