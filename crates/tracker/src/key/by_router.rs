//! Puts the samples of one round of learning in the order of their routers, without a sort.

use floodwatch_model::shape::Class;

use crate::baseline::areas::Position;
use crate::bits::ones;
use crate::routers::RouterIndex;

/// What learning needs of a sample.
#[derive(Clone, Copy)]
pub struct Learnable {
    pub weight: f32,
    pub class: Class,
    pub length: u16,
    pub position: Position,
}

/// It is empty between two rounds, and is kept for its memory.
#[derive(Default)]
pub struct ByRouter {
    /// Each with the number of its router's sample before it. They count from one.
    samples: Vec<(Learnable, u32)>,
    /// The number of each router's latest sample, or zero.
    latest: Vec<u32>,
    /// A bit for each router that is to be visited.
    routers: Vec<u64>,
}

impl ByRouter {
    pub fn set_routers(&mut self, count: usize) {
        self.latest.resize(count, 0);
        self.routers.resize(count.div_ceil(64), 0);
    }

    /// The router is visited even if it has no samples.
    #[inline]
    pub fn include(&mut self, router: RouterIndex) {
        self.routers[usize::from(router / 64)] |= 1 << (router % 64);
    }

    #[inline(always)]
    pub fn add(&mut self, router: RouterIndex, sample: Learnable) {
        self.include(router);
        let latest = &mut self.latest[usize::from(router)];
        self.samples.push((sample, *latest));
        *latest = self.samples.len() as u32;
    }

    /// Visits the routers in their order, and leaves it empty.
    #[inline(always)]
    pub fn drain(&mut self, mut visit: impl FnMut(RouterIndex, Chain)) {
        for (word, bits) in self.routers.iter_mut().enumerate() {
            for router in ones(std::mem::take(bits)).map(|bit| 64 * word + bit) {
                let next = std::mem::take(&mut self.latest[router]);
                visit(router as RouterIndex, Chain { samples: &self.samples, next });
            }
        }
        self.samples.clear();
    }
}

/// One router's samples, the latest first.
pub struct Chain<'a> {
    samples: &'a [(Learnable, u32)],
    next: u32,
}

impl Iterator for Chain<'_> {
    type Item = Learnable;

    #[inline]
    fn next(&mut self) -> Option<Learnable> {
        let sample;
        (sample, self.next) = *self.samples.get((self.next as usize).wrapping_sub(1))?;
        Some(sample)
    }
}
