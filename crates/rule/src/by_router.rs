//! Adds samples up by router, with no hashing and no sorting.
//!
//! The rule and the open floods do that dozens of times for each victim and second, mostly for a few samples of a cell's
//! thousand routers. So the index by router is used again, and only one bit for each router has to be cleared.

use std::cell::RefCell;

const WORD: usize = u64::BITS as usize;

/// One value for each router that has been [entered](Self::entry).
pub struct ByRouter<T> {
    index: Index,
    values: Vec<T>,
}

struct Index {
    /// Which routers have a value.
    bits: Vec<u64>,
    /// Where that value is. The others' places are left over from earlier tables.
    places: Vec<u32>,
}

thread_local! {
    static SPARE: RefCell<Vec<(Vec<u64>, Vec<u32>)>> = const { RefCell::new(Vec::new()) };
}

impl Drop for Index {
    fn drop(&mut self) {
        self.bits.fill(0);
        let lists = (std::mem::take(&mut self.bits), std::mem::take(&mut self.places));
        SPARE.with_borrow_mut(|spare| spare.push(lists));
    }
}

impl Index {
    #[cold]
    fn grow_to(&mut self, router: usize) {
        self.bits.resize(router / WORD + 1, 0);
        self.places.resize(self.bits.len() * WORD, 0);
    }
}

impl<T> ByRouter<T> {
    /// It has room for so many `routers` at first.
    #[inline]
    pub fn with_capacity(routers: usize) -> Self {
        let (bits, places) = SPARE.with_borrow_mut(Vec::pop).unwrap_or_default();
        let values = Vec::with_capacity(routers.min(places.len()));
        Self { index: Index { bits, places }, values }
    }

    /// `router` is its place in the cell.
    #[inline]
    pub fn entry(&mut self, router: usize, first: impl FnOnce() -> T) -> &mut T {
        let Self { index, values } = self;
        if router >= index.places.len() {
            index.grow_to(router);
        }
        let (word, bit) = (&mut index.bits[router / WORD], 1 << (router % WORD));
        if *word & bit == 0 {
            *word |= bit;
            index.places[router] = values.len() as u32;
            values.push(first());
        }
        &mut values[index.places[router] as usize]
    }

    /// The router must have been entered.
    #[inline]
    pub fn get(&self, router: usize) -> &T {
        &self.values[self.index.places[router] as usize]
    }

    /// In the order in which the routers were first entered.
    #[inline]
    pub fn values(&self) -> &[T] {
        &self.values
    }

    /// In the order of the routers, so that no sum depends on the order in which their samples arrived.
    #[inline]
    pub fn visit(&mut self, mut visit: impl FnMut(usize, &mut T)) {
        for (place, mut word) in self.index.bits.iter().copied().enumerate() {
            while word != 0 {
                let router = place * WORD + word.trailing_zeros() as usize;
                visit(router, &mut self.values[self.index.places[router] as usize]);
                word &= word - 1;
            }
        }
    }
}

#[test]
fn tables_share_nothing_whether_they_are_used_together_or_in_turn() {
    let count = |routers: &[usize]| {
        let mut table = ByRouter::with_capacity(0);
        routers.iter().for_each(|&router| *table.entry(router, || 0) += 1);
        table
    };
    let listed = |mut table: ByRouter<u32>| {
        let mut list = Vec::new();
        table.visit(|router, &mut count| list.push((router, count)));
        list
    };
    let (one, other) = (count(&[700, 3, 64, 3]), count(&[3, 63]));
    assert_eq!((listed(one), listed(other)), (vec![(3, 2), (64, 1), (700, 1)], vec![(3, 1), (63, 1)]));
    assert_eq!(listed(count(&[64, 9000])), [(64, 1), (9000, 1)]);
}
