//! Asks the processor for memory ahead of its use, so that cache misses overlap.

use branches::prefetch_read_data;

const LINE_BYTES: usize = 64;
/// The processor follows a longer list by itself.
const MOST_BYTES: usize = 4096;

/// The addresses of cache lines that will soon be needed.
///
/// A prefetch whose page is not in the TLB holds up the instructions behind it. Misses then overlap only if their
/// prefetches follow each other closely, so they are gathered first.
#[derive(Default)]
pub struct Wanted(Vec<usize>);

impl Wanted {
    /// The line in which the value begins.
    #[inline(always)]
    pub fn line<T>(&mut self, value: *const T) {
        self.0.push(value.addr());
    }

    /// The lines of a list that will be read from its start.
    #[inline]
    pub fn list<T>(&mut self, items: &[T]) {
        let lines = size_of_val(items).min(MOST_BYTES).div_ceil(LINE_BYTES);
        self.0.extend((0..lines).map(|line| items.as_ptr().addr() + line * LINE_BYTES));
    }

    pub fn fetch(&mut self) {
        self.0.drain(..).for_each(|it| prefetch_read_data::<u8, 0>(std::ptr::without_provenance(it)));
    }
}

/// Asks for all lines of each list at once. It is for callers that cannot change a [`Wanted`].
#[inline]
pub fn fetch_each<'a, T: 'a>(lists: impl Iterator<Item = &'a [T]>) {
    for list in lists {
        let lines = (0..size_of_val(list)).step_by(LINE_BYTES);
        lines.for_each(|offset| prefetch_read_data::<T, 0>(list.as_ptr().wrapping_byte_add(offset)));
    }
}
