//! Finds the keys that a judge must weigh, and copies their samples out for the [forwarder](crate::forward).

use floodwatch_model::claim::{Class, Shape};
use floodwatch_rule::poisson::{Count, difference_nats, rise_nats};
use floodwatch_rule::tiers::Demand;
use floodwatch_rule::trim::trimmed;

use super::table::KeyId;
use super::{Context, Shard};
use crate::chance::Digest;
use crate::classes::ClassSet;
use crate::flood::selector::Selector;
use crate::intake::Entry;
use crate::key::{Claim, Holder};
use crate::listings::Terms;
use crate::onset::Weighing;
use crate::onset::finding::Role;
use crate::onset::window::{RouterSamples, Window};
use crate::routers::MEMORY_MS;
use crate::sampling::floor_seconds;
use crate::time::{Ms, WINDOWS_MS, seconds};

/// A rise is forwarded if calm traffic gives it once in e^PROMISING_NATS windows at most: 400. Two samples of a rare
/// class are enough for that.
const PROMISING_NATS: f32 = 6.0;
/// How often a key that is forwarded is tested again.
pub const RETEST_MS: Ms = 1000;

pub enum Tapped {
    Risen {
        key: Digest,
        classes: ClassSet,
    },
    /// `flood` is zero for the floods of narrower keys, and counts the claims of its own.
    Sample {
        key: Digest,
        entry: Entry,
        is_late: bool,
        flood: Option<u8>,
    },
}

impl Shard {
    /// Forwards the key if its rise could be this sender's part of a flood. Returns how many samples it looked at.
    ///
    /// The test ignores what other traffic explains. If only those senders spoke whose samples happen to look hostile,
    /// their sum would look hostile too.
    pub(super) fn tap_if_risen(
        &mut self,
        context: Context,
        id: KeyId,
        terms: &Terms,
        windows: usize,
    ) -> usize {
        let (Context { now, routers, .. }, key) = (context, &self.keys[id]);
        let (passed_at, passed) = key.rise.forwarded;
        let passed = if now < passed_at + RETEST_MS { passed } else { ClassSet::default() };
        let untested: ClassSet = key.rise.classes.iter().filter(|&class| !passed.has(class)).collect();
        let weighing = Weighing { now, routers, key, terms, attacks: &[], seeks_unconfirmed: false };
        let (classes, work) = promising_classes(&weighing, untested, windows);
        if classes.is_empty() {
            return work;
        }
        let (digest, key) = (self.keys.digester.of(key.prefix), &mut self.keys[id]);
        key.rise.forwarded = (now, passed | classes);
        self.tapped.push(Tapped::Risen { key: digest, classes });
        if !std::mem::replace(&mut key.is_forwarded, true) {
            let prompt = key.log.len() - key.log.late().len();
            let log = key.log.iter().enumerate().filter(|(_, it)| it.at > routers[it.router].learnable_until);
            let sample = |(place, &entry)| Tapped::Sample {
                key: digest,
                entry,
                is_late: place >= prompt,
                flood: None,
            };
            self.tapped.extend(log.map(sample));
        }
        work
    }

    pub fn stop_tapping(&mut self, key: Digest) {
        if let Some(id) = self.keys.find_digest(key) {
            self.keys[id].is_forwarded = false;
        }
    }

    /// A judge has given some of the samples so far to a flood.
    pub fn keep_from_learning(&mut self, context: Context, selector: Selector) {
        let Some(listed) = context.listings.listed(selector.victim) else { return };
        let Some(prefix) = selector.victim.narrowest_key(listed.length) else { return };
        let id = self.keys.find(prefix).unwrap_or_else(|| self.follow(context, prefix, listed));
        let key = &mut self.keys[id];
        let holder = Holder::Ended { until: context.now };
        match key.claims.iter_mut().find(|claim| claim.selector == selector && claim.flood().is_none()) {
            Some(claim) => claim.holder = holder,
            None => key.add_claim(Claim { selector, role: Role::Shaped, holder }),
        }
        for prefix in [prefix].into_iter().chain(prefix.blocks(listed.length)) {
            if let Some(id) = self.keys.find(prefix) {
                self.keys[id].stale_classes |= selector.classes;
            }
        }
    }
}

fn promising_classes(weighing: &Weighing, untested: ClassSet, windows: usize) -> (ClassSet, usize) {
    let (mut found, mut work) = (ClassSet::default(), 1);
    for anchor in weighing.anchors() {
        for &length_ms in &WINDOWS_MS[..windows] {
            if found == untested {
                return (found, work);
            }
            let gathered = weighing.gather(&anchor, length_ms);
            for group in &weighing.terms.groups {
                let window = weighing.window(group, &gathered, length_ms);
                let is_near_ceiling = is_near_ceiling(&window);
                found |=
                    untested.iter().filter(|&class| is_near_ceiling || has_risen(&window, class)).collect();
                work += gathered.len();
            }
        }
    }
    (found, work)
}

fn has_risen(window: &Window, class: Class) -> bool {
    let (key, policy) = (window.of.key, window.of.key.policy());
    // An amplifier's answers and their later fragments are one shape.
    let is_fragment = |class| matches!(class, Class::Amplified | Class::Head | Class::Tail);
    let counts = |other: Class| other == class || is_fragment(other) && is_fragment(class);
    let entries = window.routers.iter().flat_map(|own| own.entries).filter(|entry| counts(entry.class));
    let floor_s: f32 = entries.map(|entry| floor_seconds(entry.weight, entry.length)).sum();
    let count = |own: &RouterSamples| {
        let weights = own.entries.iter().filter(|entry| counts(entry.class)).map(|entry| entry.weight);
        let samples = weights.clone().count() as f32;
        let weight = (weights.sum::<f32>() / samples).max(policy.thinned(class, own.router.weight));
        let pps: f32 = own.rows.iter().filter(|row| counts(row.class)).map(|row| row.baseline_pps).sum();
        Count { samples, expected: pps * window.seconds() / weight }
    };
    let shared = key.baselines.shared[class as usize];
    let pooled_per_s = if window.group.is_guard() { 0.0 } else { shared.pool_baseline };
    let doubt_per_s = window.of.routers.doubt_per_s() * policy.share;
    let expected = window.expected(shared.prior + pooled_per_s + doubt_per_s);
    let counts = window.routers.iter().map(count);
    has_risen_in_quiet_areas(window, class)
        || policy.can_flood(class)
            && floor_s >= policy.least_floor_s(class) * window.seconds()
            && rise_nats(counts.clone(), expected, 0, window.liars) >= PROMISING_NATS
            && outweighs_a_lull(window, class, counts, expected)
}

/// Hundreds of blocks have standing traffic of the classes that services send, and a young baseline may be a lull in any
/// of them. The liars' baselines do not count here, since those could only withhold a rise.
fn outweighs_a_lull(
    window: &Window,
    class: Class,
    counts: impl Iterator<Item = Count> + Clone,
    shared: f32,
) -> bool {
    let key = window.of.key;
    if key.prefix.is_host() || !window.of.is_warm() || Demand::of(Shape::Only(class)).is_certain {
        return true;
    }
    let samples = counts.clone().map(|count| count.samples).sum();
    let expected = trimmed(counts.map(|count| count.expected), window.liars) + shared;
    difference_nats(samples, expected, learned_s(window) / window.seconds()) >= PROMISING_NATS
}

/// While a baseline is made of few samples, many areas are quiet by chance. So each may have had two more.
fn has_risen_in_quiet_areas(window: &Window, class: Class) -> bool {
    let Weighing { key, now, routers, .. } = *window.of;
    let Some(areas) = key.gauges.risen_areas(now, class) else { return false };
    let entries = window.routers.iter().flat_map(|own| own.entries);
    let samples =
        entries.filter(|it| it.class == class && areas.has(key.prefix, it.destination)).count() as f32;
    let pps = key.baselines.areas.quiet(class).map_or(0.0, |(_, pps)| pps);
    let per_s = pps / key.policy().thinned(class, routers.typical_weight)
        + 2.0 * areas.count() as f32 / learned_s(window);
    rise_nats([Count { samples, expected: window.expected(per_s) }].into_iter(), 0.0, 0, 0) >= PROMISING_NATS
}

fn learned_s(window: &Window) -> f32 {
    seconds(window.of.key.baselines.exposure_ms.clamp(1, MEMORY_MS))
}

/// An operator's ceiling is on all of a host's traffic, which need not have risen.
fn is_near_ceiling(window: &Window) -> bool {
    let ceiling = window.of.terms.listed.volume_ceiling;
    let entries = window.routers.iter().flat_map(|own| own.entries);
    let seconds: f32 = entries.map(|it| f32::max(it.weight / ceiling.pps, it.bits() / ceiling.bps)).sum();
    window.of.key.prefix.is_host() && seconds >= window.seconds() / 2.0
}
