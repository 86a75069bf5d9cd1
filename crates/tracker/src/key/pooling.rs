//! Which rows a key keeps after a round of learning. The others go into the pool of their class.

use floodwatch_model::shape::{CLASSES, Class};

use crate::baseline::level::Level;
use crate::baseline::{Baselines, Row};
use crate::group::Group;
use crate::routers::{RouterIndex, Routers};
use crate::sampling::{larger, smaller};
use crate::thresholds::{NEGLIGIBLE_PER_S, SELDOM_PER_S, UNPOOLED_ROUTERS};

/// What holds for one round.
pub struct Terms<'a> {
    pub routers: &'a Routers,
    pub groups: &'a [Group],
    /// How many usual rounds it stands for.
    pub rounds: f32,
    /// A router refills the pool no faster than a few samples would, however heavy it says they are. In samples a second.
    pub most_pooled: f32,
}

/// A row, with the samples that it has just had.
struct Learned {
    row: Row,
    samples: u32,
    /// What one of those stands for, and how many it usually has in a second.
    weight: f32,
    rate: f32,
}

/// It is empty between two rounds, and is kept for its memory.
#[derive(Default)]
pub struct Pooling {
    learned: Vec<Learned>,
    /// Each class's highest rates so far, the highest first.
    largest: [[f32; UNPOOLED_ROUTERS]; CLASSES],
    /// What has gone into each class's pool.
    pooled: [f32; CLASSES],
}

impl Pooling {
    /// Pools the samples of a router that has no row of their class, if the rows so far show that it would keep none. In a
    /// large cell that is so for most samples.
    #[inline(always)]
    pub fn takes_new(
        &mut self,
        terms: &Terms,
        (router, class): (RouterIndex, Class),
        samples: u32,
        rate: f32,
    ) -> bool {
        let is_taken = rate < self.least_kept(class)
            && rate <= terms.most_pooled
            && self.is_spare(terms, (router, class), samples, rate);
        if is_taken {
            self.pooled[class as usize] += rate;
        }
        is_taken
    }

    /// Rows must come in their order. Each of the `samples` stands for `weight` packets.
    #[inline(always)]
    pub fn add(&mut self, row: Row, samples: u32, weight: f32) {
        let rate = row.level.usual() / weight;
        self.largest[row.class as usize].iter_mut().fold(rate, |rate, held| {
            let lower = smaller(*held, rate);
            *held = larger(*held, rate);
            lower
        });
        self.learned.push(Learned { row, samples, weight, rate });
    }

    #[inline(always)]
    fn least_kept(&self, class: Class) -> f32 {
        self.largest[class as usize][UNPOOLED_ROUTERS - 1]
    }

    #[inline(always)]
    fn is_spare(
        &self,
        terms: &Terms,
        (router, class): (RouterIndex, Class),
        samples: u32,
        rate: f32,
    ) -> bool {
        // A guard is weighed without the pool, so its routers keep their rows.
        let is_guard =
            || terms.groups.iter().any(|group| group.is_guard() && group.counts(&terms.routers[router]));
        let is_seldom = rate < SELDOM_PER_S && samples as f32 <= 2.0 * terms.rounds;
        is_seldom && (rate < NEGLIGIBLE_PER_S || rate < self.least_kept(class) && !is_guard())
    }

    /// Replaces the rows by those that matter, and adds the others to the pools.
    pub fn finish(&mut self, terms: &Terms, Baselines { rows, shared, .. }: &mut Baselines) {
        let mut kept = 0;
        for place in 0..self.learned.len() {
            let Learned { mut row, samples, weight, rate } = self.learned[place];
            if self.is_spare(terms, row.order(), samples, rate) {
                let recent = row.level.recent / weight;
                let pooled = smaller(recent, terms.most_pooled);
                self.pooled[row.class as usize] += pooled;
                if pooled == recent {
                    continue;
                }
                row.level = row.level.blend(1.0 - pooled / recent, Level::default(), 0.0);
            }
            self.learned[kept].row = row;
            kept += 1;
        }
        rows.clear();
        if !(kept..=kept * 5 / 4 + 4).contains(&rows.capacity()) {
            *rows = Vec::with_capacity(kept * 9 / 8);
        }
        rows.extend(self.learned[..kept].iter().map(|it| it.row));
        shared.iter_mut().zip(self.pooled).for_each(|(shared, pooled)| shared.pool.recent += pooled);
        self.learned.clear();
        (self.largest, self.pooled) = Default::default();
    }
}
