//! Keeps the samples that an operator expects away from detection, so that they neither are a flood nor hide one.

use std::ops::RangeInclusive;

use floodwatch_model::headers::Header;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::UnixMs;
use floodwatch_model::wire::expected::Expected;

#[derive(Clone, Default)]
pub(super) struct Expectations {
    all: Vec<Expected>,
    /// Their destinations, in order and apart.
    addresses: Vec<RangeInclusive<u128>>,
    unexpected: Vec<Sample>,
}

impl Expectations {
    pub fn all(&self) -> &[Expected] {
        &self.all
    }

    pub fn edit(&mut self, change: impl FnOnce(&mut Vec<Expected>)) {
        change(&mut self.all);
        let range = |own: &Expected| {
            Sample::destination_of(own.prefix.network())..=Sample::destination_of(own.prefix.broadcast())
        };
        self.addresses = self.all.iter().map(range).collect();
        self.addresses.sort_by_key(|own| (*own.start(), std::cmp::Reverse(*own.end())));
        self.addresses.dedup_by(|inner, outer| outer.contains(inner.start()));
    }

    /// No judge need be in reach for that.
    pub fn expire(&mut self, now: UnixMs) {
        if self.all.iter().any(|own| own.until <= now) {
            self.edit(|all| all.retain(|own| now < own.until));
        }
    }

    #[inline]
    pub fn sift<'a>(&'a mut self, delivery: Delivery<'a>) -> Delivery<'a> {
        if self.all.is_empty() {
            return delivery;
        }
        let is_expected = |sample: &Sample| {
            let place = self.addresses.partition_point(|own| *own.end() < sample.destination);
            self.addresses.get(place).is_some_and(|own| own.contains(&sample.destination)) && {
                let header = Header::of(sample, UnixMs::default());
                self.all.iter().any(|own| own.matches(&header))
            }
        };
        if !delivery.samples.iter().any(is_expected) {
            return delivery;
        }
        self.unexpected.clear();
        self.unexpected.extend(delivery.samples.iter().filter(|sample| !is_expected(sample)));
        Delivery { samples: &self.unexpected, ..delivery }
    }
}
