//! Leaky buckets that say when a key's samples are worth weighing.

use branches::prefetch_read_data;
use floodwatch_model::claim::{CLASSES, Class, LONGEST_MS};

use crate::classes::{least, most};

/// A leaky bucket of samples. It drains at twice the normal, so it fills before any window shows three times that.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauge {
    level: f32,
    at: u32,
}

impl Gauge {
    /// Whether the rise is worth weighing. `normal` is in samples a second.
    #[inline]
    pub fn add_sample(&mut self, at: u32, normal: f32, least_rise: f32) -> bool {
        let mark = most(least(1.5 + normal * (LONGEST_MS as f32 / 1e3), 10.0), least_rise);
        self.add(at, 1.0, 2.0 * normal + least_rise / 32.0, mark)
    }

    /// Whether it is up to the mark. It drains by `drain` a second.
    #[inline]
    pub fn add(&mut self, at: u32, amount: f32, drain: f32, mark: f32) -> bool {
        let drained = at.wrapping_sub(self.at) as f32 * 1e-3 * drain;
        (self.level, self.at) = (least(most(self.level - drained, 0.0) + amount, 1.5 * mark + amount), at);
        self.level >= mark
    }
}

/// A gauge of one router and class, which only that router's normal drains.
#[derive(Clone, Copy, Default)]
pub struct OwnGauge {
    /// Zero in an empty slot.
    tag: u32,
    pub pps: f32,
    pub gauge: Gauge,
}

/// A hash table with linear probing, at most half full. A library's would not let a slot be fetched ahead.
#[derive(Default)]
pub struct OwnGauges(Box<[OwnGauge]>);

impl OwnGauges {
    /// A gauge for each of `normals`, at the level that it has here.
    pub fn succeed(&self, normals: &[(u32, Class, f32)]) -> Self {
        let slots = if normals.is_empty() { 0 } else { (2 * normals.len()).next_power_of_two() };
        let mut next = Self(vec![OwnGauge::default(); slots].into());
        for &(router, class, pps) in normals {
            let tag = tag(router, class);
            let gauge = if self.0.is_empty() { Gauge::default() } else { self.0[self.slot(tag)].gauge };
            next.0[next.slot(tag)] = OwnGauge { tag, pps, gauge };
        }
        next
    }

    /// There must be some gauge.
    #[inline]
    pub fn get_mut(&mut self, router: u32, class: Class) -> Option<&mut OwnGauge> {
        Some(&mut self.0[self.slot(tag(router, class))]).filter(|own| own.tag != 0)
    }

    #[inline]
    pub fn prefetch(&self, router: u32, class: Class) {
        prefetch_read_data::<_, 0>(self.0.as_ptr().wrapping_add(self.home(tag(router, class))));
    }

    /// The tag's own, or an empty one.
    #[inline]
    fn slot(&self, tag: u32) -> usize {
        let mut slot = self.home(tag);
        while self.0[slot].tag != tag && self.0[slot].tag != 0 {
            slot = (slot + 1) & (self.0.len() - 1);
        }
        slot
    }

    #[inline]
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag.wrapping_mul(0x9e37_79b1)) * self.0.len() as u64) >> 32) as usize
    }
}

/// A router and a class as one number, in their order, and never zero.
#[inline]
pub fn tag(router: u32, class: Class) -> u32 {
    router * CLASSES as u32 + class as u32 + 1
}

#[inline]
pub fn untag(tag: u32) -> (u32, Class) {
    ((tag - 1) / CLASSES as u32, Class::ALL[(tag - 1) as usize % CLASSES])
}

#[test]
fn a_gauge_keeps_its_level_while_its_router_keeps_a_normal() {
    let normals = |routers: std::ops::Range<u32>| routers.map(|it| (it, Class::Syn, 1.0)).collect::<Vec<_>>();
    let mut gauges = OwnGauges::default().succeed(&normals(0..64));
    for router in 0..64 {
        gauges.get_mut(router, Class::Syn).unwrap().gauge.add(0, router as f32, 0.0, 100.0);
    }
    let mut gauges = gauges.succeed(&normals(32..200));
    for router in 0..300 {
        let level = gauges.get_mut(router, Class::Syn).map(|own| own.gauge.level as u32);
        assert_eq!(level, (32..200).contains(&router).then_some(if router < 64 { router } else { 0 }));
        assert!(gauges.get_mut(router, Class::Ack).is_none());
    }
}
