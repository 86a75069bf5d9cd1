//! Which shapes a window's risen classes could have.

use floodwatch_model::shape::Class::{self, *};
use floodwatch_model::shape::Shape;
use floodwatch_rule::sieve::{Sieve, may_be_of_one_size};
use floodwatch_rule::survey::Survey;
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::trimmed;

use super::window::{RouterSamples, Window};
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::routers::faded;
use crate::thresholds::{FILLS_LINK_SHARE, MOST_GROWTH_FACTOR, NEW_RESOLVER_SHARE, SURE_DEVIATIONS};

/// So many of a router's latest samples tell which length or port has risen most.
const LATEST_SAMPLES: usize = 32;
/// So many source ports are tried at once. When one has begun a track, the next moves up.
const SHARED_PORTS: usize = 2;

/// A value that most of one router's samples of a class have.
struct Majority {
    value: u16,
    excess_packets: f32,
}

impl Window<'_> {
    /// The narrowest shapes come first, since the first that passes takes the samples.
    pub fn shapes(&self, risen: ClassSet) -> Vec<Shape> {
        let mut shapes = Vec::new();
        for class in risen.iter().filter(|&class| self.of.key.policy().can_flood(class)) {
            match class {
                Syn | SynAck | Rst | OddFlags | Icmp | Gre | Bulk | Quic | Download => {
                    shapes.push(Shape::Only(class))
                }
                Ack | Request | Other => {
                    shapes.push(Shape::Only(class));
                    shapes.extend(self.lengths(class).map(|length| Shape::OneSize(class, length)));
                }
                Amplified | Tail | Head => {
                    shapes.extend([Shape::Amplified, Shape::Fragments]);
                    // Where other fragments come too, the answers stand out better without theirs.
                    let has_tails =
                        self.expected(self.of.key.gauges.baseline_per_s(Tail)) >= 0.5 || risen.has(Head);
                    shapes.extend((class == Amplified && has_tails).then_some(Shape::Only(Amplified)));
                }
                Service | Udp => {
                    for length in self.lengths(class) {
                        shapes.push(Shape::OneSize(class, length));
                        shapes.extend((class == Udp).then_some(Shape::Spray(length)));
                    }
                    if class == Udp {
                        shapes.extend(self.source_ports().map(Shape::OnePort).chain([Shape::Scatter]));
                    }
                    shapes.push(Shape::Surge);
                }
            }
        }
        shapes.sort_unstable_by_key(|&shape| (shape == Shape::Surge, shape));
        shapes.dedup();
        if self.of.seeks_volume() {
            shapes.extend(self.fills_links().then_some(Shape::Only(Download)));
            shapes.extend(self.of.terms.listed.has_ceiling().then_some(Shape::Volume));
        }
        shapes
    }

    pub fn sieve(&self, shape: Shape) -> Sieve {
        let mut sieve = Sieve::new(shape, self);
        if shape.is_amplified() && !self.may_have_had(Service) && self.outgrows_a_new_resolver(&sieve) {
            sieve.take_no_excuse_from(Service);
        }
        sieve
    }

    /// Whether the class can be that of a service which the key had before.
    fn may_have_had(&self, class: Class) -> bool {
        let usual = self.expected(self.of.key.gauges.baseline_per_s(class));
        !self.of.is_warm() || MOST_GROWTH_FACTOR * usual >= self.count(|header| header.class == class)
    }

    fn outgrows_a_new_resolver(&self, sieve: &Sieve) -> bool {
        let sum = |figure: fn(&Entry) -> f32| {
            let own = |own: &RouterSamples| {
                own.entries.iter().filter(|it| sieve.draws_on(it.class)).map(figure).sum()
            };
            trimmed(self.routers.iter().map(own), self.liars)
        };
        let sure_bps =
            sum(Entry::bits) / self.seconds() * (1.0 - SURE_DEVIATIONS / sum(|_| 1.0).max(1.0).sqrt());
        sure_bps > NEW_RESOLVER_SHARE * tiers::ceiling(self.of.key.prefix.into(), &self.of.terms.limits).bps
    }

    /// Usual traffic through many routers outvotes a flood through a few, so the greatest rise is tried too.
    fn lengths(&self, class: Class) -> impl Iterator<Item = u16> {
        let is_sought = move |length: &u16| may_be_of_one_size(class, *length);
        let commonest = self.commonest(class, |header| header.length).filter(is_sought);
        let length = |entry: &Entry| Some(entry.length).filter(is_sought);
        commonest
            .into_iter()
            .chain(self.most_risen(class, length, |length| self.share_of_length(class, length)))
    }

    fn source_ports(&self) -> impl Iterator<Item = u16> {
        let shared = self.shared_source_ports().into_iter().take(SHARED_PORTS);
        let most_risen = self.most_risen(Udp, |entry| Some(entry.source_port), |_| 1.0);
        // In calm, the commonest port is one that two samples share by chance, and its sieve is costly.
        let has_enough = |&port: &u16| {
            let entries = self.routers.iter().flat_map(|own| own.entries);
            let samples = entries.filter(|it| it.class == Udp && it.source_port == port).count();
            samples as f32 >= Demand::of(Shape::OnePort(port)).samples
        };
        shared.chain(self.commonest(Udp, |header| header.source_port)).chain(most_risen).filter(has_enough)
    }

    /// The value with the most packets above the routers' baselines, of which `usual_share` is the most that it can
    /// be. None unless it has most of some router's samples, as a flood of one size or port does.
    fn most_risen(
        &self,
        class: Class,
        value_of: impl Fn(&Entry) -> Option<u16>,
        usual_share: impl Fn(u16) -> f32,
    ) -> Option<u16> {
        let mut values = Vec::new();
        let majority = |own: &RouterSamples| {
            let entries = || own.entries.iter().filter(|entry| entry.class == class);
            values.clear();
            values.extend(entries().take(LATEST_SAMPLES).map(&value_of));
            values.sort_unstable();
            let value = (*values.get(values.len() / 2)?)?;
            let count = values.iter().filter(|&&other| other == Some(value)).count();
            (2 * count > values.len().max(2)).then(|| {
                let packets =
                    entries().map(|entry| entry.weight).sum::<f32>() * count as f32 / values.len() as f32;
                let baseline_pps =
                    own.rows.iter().find(|row| row.class == class).map_or(0.0, |row| row.baseline_pps);
                let doubled = 2.0 * baseline_pps * self.seconds() * usual_share(value);
                Majority { value, excess_packets: (packets - doubled).max(0.0) }
            })
        };
        let mut majorities: Vec<_> =
            self.routers.iter().filter(|own| own.entries.len() > 1).filter_map(majority).collect();
        majorities.sort_unstable_by_key(|majority| majority.value);

        let pool_per_s = if self.group.is_guard() {
            0.0
        } else {
            self.of.key.baselines.shared[class as usize].pool_baseline
        };
        let pooled =
            self.expected(pool_per_s) * self.of.key.policy().thinned(class, self.of.routers.typical_weight);
        let tally = |same: &[Majority]| {
            let (each, value) = (|| same.iter().map(|majority| majority.excess_packets), same[0].value);
            let sure = trimmed(each(), self.liars) - pooled * usual_share(value);
            (sure as u64, each().sum::<f32>() as u64, value)
        };
        let (_, plain, value) = majorities.chunk_by(|one, next| one.value == next.value).map(tally).max()?;
        (plain > 0).then_some(value)
    }

    /// Whether the host has most of the packets on most of the cell's links. Traffic of the usual mix is then a
    /// flood on it, as it is on those links. A cache or a NAT pool fills only a few.
    fn fills_links(&self) -> bool {
        let is_filled = |own: &&RouterSamples| {
            let packets = own.entries.iter().map(|entry| faded(entry.weight, self.of.now - entry.at));
            let packets = packets.sum::<f32>();
            // The load reaches further back than a short window, so the host counts as if it had always had its rate.
            let steady = packets / (1.0 - faded(1.0, self.length_ms));
            // The load is that of now, so the samples of a window that ended earlier have faded further in it.
            let others = own.router.load(self.of.now) - faded(packets, self.of.now - self.ends_at);
            !own.router.is_slow && steady > FILLS_LINK_SHARE * (steady + others)
        };
        let most = (self.of.routers.roster / 2).max(self.liars);
        !self.group.is_guard()
            && self.routers.len() > most
            && self.routers.iter().filter(is_filled).count() > most
    }
}
