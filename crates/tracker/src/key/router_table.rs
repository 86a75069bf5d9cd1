//! A small table by router and class, whose entries can be fetched ahead.
//!
//! Each sample of a busy block searches one, and finds it out of the cache. A sorted list costs a miss for each step
//! of the search, and the standard tables do not tell where an entry lies. This one probes linearly.

use branches::prefetch_read_data;
use floodwatch_model::shape::Class;

use crate::routers::RouterIndex;

type Order = (RouterIndex, Class);

/// Under two thirds of its slots are taken, unless it has none.
pub struct RouterTable<T>(Box<[Option<(Order, T)>]>);

impl<T> Default for RouterTable<T> {
    fn default() -> Self {
        Self(Box::default())
    }
}

impl<T> RouterTable<T> {
    /// No router and class may come twice.
    pub fn new(entries: Vec<(Order, T)>) -> Self {
        let slots = if entries.is_empty() { 0 } else { entries.len() * 3 / 2 + 1 };
        let mut table = Self(std::iter::repeat_with(|| None).take(slots).collect());
        for entry in entries {
            let place = table.place(entry.0);
            table.0[place] = Some(entry);
        }
        table
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn prefetch(&self, order: Order) {
        prefetch_read_data::<_, 0>(self.0.as_ptr().wrapping_add(self.home(order)));
    }

    #[inline]
    pub fn get(&self, order: Order) -> Option<&T> {
        self.0.get(self.place(order))?.as_ref().map(|(_, value)| value)
    }

    #[inline]
    pub fn get_mut(&mut self, order: Order) -> Option<&mut T> {
        let place = self.place(order);
        self.0.get_mut(place)?.as_mut().map(|(_, value)| value)
    }

    /// Its slot, or the free one that it would take.
    #[inline]
    fn place(&self, order: Order) -> usize {
        let mut place = self.home(order);
        while matches!(self.0.get(place), Some(Some((other, _))) if *other != order) {
            place = if place + 1 == self.0.len() { 0 } else { place + 1 };
        }
        place
    }

    #[inline]
    fn home(&self, (router, class): Order) -> usize {
        let mixed = (u32::from(router) | (class as u32) << 16).wrapping_mul(0x9e37_79b1);
        ((u64::from(mixed) * self.0.len() as u64) >> 32) as usize
    }
}

#[test]
fn it_finds_just_what_it_was_given() {
    for routers in [0, 1, 2, 3, 300] {
        let own = |router| Class::ALL.into_iter().step_by(2).map(move |class| ((router, class), router));
        let mut table = RouterTable::new((0..routers).flat_map(own).collect());
        for (router, class) in (0..400).flat_map(|router| Class::ALL.map(|class| (router, class))) {
            let is_given = router < routers && (class as usize).is_multiple_of(2);
            assert_eq!(table.get_mut((router, class)).copied(), is_given.then_some(router));
        }
    }
}
