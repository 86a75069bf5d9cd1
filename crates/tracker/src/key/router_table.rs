//! A small table by router, whose entries can be fetched ahead.
//!
//! Each sample of a busy block searches one, and finds it out of the cache. A sorted list costs a miss for each step
//! of the search, and the standard tables do not tell where an entry lies. This one probes linearly.

use crate::prefetch::Wanted;
use crate::routers::RouterIndex;

/// Under two thirds of its slots are taken, unless it has none.
pub struct RouterTable<T>(Box<[Option<(RouterIndex, T)>]>);

impl<T> Default for RouterTable<T> {
    fn default() -> Self {
        Self(Box::default())
    }
}

impl<T> RouterTable<T> {
    /// No router may come twice.
    pub fn new(entries: impl ExactSizeIterator<Item = (RouterIndex, T)>) -> Self {
        let slots = if entries.len() == 0 { 0 } else { entries.len() * 3 / 2 + 1 };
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
    pub fn prefetch(&self, router: RouterIndex, wanted: &mut Wanted) {
        self.0.get(self.home(router)).into_iter().for_each(|it| wanted.line(it));
    }

    #[inline]
    pub fn get(&self, router: RouterIndex) -> Option<&T> {
        self.0.get(self.place(router))?.as_ref().map(|(_, value)| value)
    }

    #[inline]
    pub fn get_mut(&mut self, router: RouterIndex) -> Option<&mut T> {
        if self.0.is_empty() {
            return None;
        }
        let place = self.place(router);
        self.0.get_mut(place)?.as_mut().map(|(_, value)| value)
    }

    /// Its slot, or the free one that it would take.
    #[inline]
    fn place(&self, router: RouterIndex) -> usize {
        let mut place = self.home(router);
        while matches!(self.0.get(place), Some(Some((other, _))) if *other != router) {
            place = if place + 1 == self.0.len() { 0 } else { place + 1 };
        }
        place
    }

    #[inline]
    fn home(&self, router: RouterIndex) -> usize {
        let mixed = u32::from(router).wrapping_mul(0x9e37_79b1);
        ((u64::from(mixed) * self.0.len() as u64) >> 32) as usize
    }
}

#[test]
fn it_finds_just_what_it_was_given() {
    for routers in [0, 1, 2, 3, 300] {
        let mut table = RouterTable::new((0..routers).map(|place| (2 * place, place)));
        for router in 0..800 {
            let is_given = router < 2 * routers && router % 2 == 0;
            assert_eq!(table.get_mut(router).copied(), is_given.then_some(router / 2));
        }
    }
}
