//! What each router adds to the shared levels in one round of learning, and how much of that is its [surplus].
//!
//! [surplus]: super::surplus

use floodwatch_model::shape::CLASSES;
use floodwatch_rule::trim::honest_most;

use super::areas::{AREAS, Grid, MOST_GRIDS};
use super::surplus::Slot;
use super::{Baselines, LENGTH_LEVELS};
use crate::bits::ones;
use crate::routers::RouterIndex;
use crate::thresholds::NEGLIGIBLE_SURPLUS_PER_S;

/// The lengths, and then each grid.
const LISTS: usize = 1 + CLASSES * MOST_GRIDS;
const _: () = assert!(LISTS <= u64::BITS as usize && LENGTH_LEVELS == AREAS);

#[derive(Clone, Copy)]
struct Addition {
    figure: f32,
    router: RouterIndex,
    /// The number of the slot's addition before it. They count from one.
    previous: u32,
}

/// It is empty between two rounds, and is kept for its memory. Chains and bits stand in for a sort.
pub struct SharedAdditions {
    additions: Vec<Addition>,
    /// The number of each slot's latest addition, or zero.
    latest: Box<[[u32; AREAS]; LISTS]>,
    /// A bit for each list that has any, and for each such slot of each list.
    lists: u64,
    places: [u32; LISTS],
}

impl Default for SharedAdditions {
    fn default() -> Self {
        Self { additions: Vec::new(), latest: Box::new([[0; _]; _]), lists: 0, places: [0; _] }
    }
}

impl SharedAdditions {
    /// `grid` is none for a length. All of one router's figures must come together.
    #[inline(always)]
    pub fn add(&mut self, grid: Option<Grid>, place: u8, router: RouterIndex, figure: f32) {
        let (list, place) =
            (grid.map_or(0, |grid| 1 + usize::from(u8::from(grid))), usize::from(place) % AREAS);
        let latest = &mut self.latest[list][place];
        match self.additions.get_mut((*latest as usize).wrapping_sub(1)) {
            Some(own) if own.router == router => own.figure += figure,
            _ => {
                self.additions.push(Addition { figure, router, previous: *latest });
                *latest = self.additions.len() as u32;
                self.lists |= 1 << list;
                self.places[list] |= 1 << place;
            }
        }
    }

    /// Moves them into the recent means. `sample` is what a typical sample a second is in a slot's unit, and a router may add
    /// so many of those `by_chance` to a slot that no other has.
    pub fn share(
        &mut self,
        baselines: &mut Baselines,
        liars: usize,
        by_chance: f32,
        sample: impl Fn(Slot) -> f32,
    ) {
        let addition = |number: u32| self.additions.get((number as usize).wrapping_sub(1));
        for list in ones(std::mem::take(&mut self.lists)) {
            let grid = list.checked_sub(1).map(|number| Grid::from(number as u8));
            let slot =
                |place: usize| grid.map_or(Slot::Length(place as u8), |grid| Slot::Area(grid, place as u8));
            let [by_chance, negligible] =
                [by_chance, NEGLIGIBLE_SURPLUS_PER_S].map(|it| it * sample(slot(0)));
            let Baselines { areas, lengths, surpluses, .. } = &mut *baselines;
            let levels = match grid {
                Some(grid) => areas.of_mut(grid),
                None => &mut **lengths.get_or_insert_default(),
            };
            for place in ones(std::mem::take(&mut self.places[list]).into()) {
                let latest = addition(std::mem::take(&mut self.latest[list][place]));
                let each = || std::iter::successors(latest, |it| addition(it.previous));
                let (mut routers, mut sum, mut least, mut largest) = (0, 0.0, f32::MAX, 0.0);
                for &Addition { figure, .. } in each() {
                    (routers, sum) = (routers + 1, sum + figure);
                    least = if figure < least { figure } else { least };
                    largest = if figure > largest { figure } else { largest };
                }
                // The least figure is a bound on an honest one, and nearly always enough.
                let mut most = if routers > liars { 2.0 * least + by_chance } else { by_chance };
                if largest > most && routers > liars {
                    let honest = honest_most(each().map(|it| it.figure.to_bits()), liars);
                    most = 2.0 * honest.map_or(0.0, f32::from_bits) + by_chance;
                }
                if largest > most {
                    sum = each().map(|it| it.figure.min(most)).sum();
                    for it in each().filter(|it| it.figure > most) {
                        surpluses.add(it.router, slot(place), it.figure - most, negligible);
                    }
                }
                levels.recent_mut()[place] += sum;
            }
        }
        self.additions.clear();
    }
}

#[test]
fn a_router_shares_twice_an_honest_figure_and_keeps_the_rest() {
    let (mut additions, mut baselines) = (SharedAdditions::default(), Baselines::default());
    for round in [1.0, 2.0] {
        for (router, place, figure) in [(0, 3, 1.0), (1, 3, 4.0), (1, 4, 7.0), (2, 3, 50.0), (2, 3, 50.0)] {
            additions.add(None, place, router, figure);
        }
        additions.share(&mut baselines, 1, 2.0, |_| 1.0);
        let shared = baselines.lengths.as_ref().unwrap().all().map(|level| level.recent / round);
        assert_eq!(shared[2..6], [0.0, 15.0, 2.0, 0.0]);
        let surplus = |router, place| baselines.surpluses.of(router, Slot::Length(place)) / round;
        assert_eq!([surplus(1, 3), surplus(1, 4), surplus(2, 3)], [0.0, 5.0, 90.0]);
    }
}
