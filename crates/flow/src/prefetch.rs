//! Among thousands of routers, one's state is not in the cache when its datagram comes.

use std::ops::Range;

const LINE_BYTES: usize = 64;

/// Asks for all of its cache lines at once, where they would otherwise miss one after another.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    Extent::of(value).prefetch(0, 1);
}

/// Where a value lies in memory. Nothing reads through it, so it may outlast the value's lock.
#[derive(Clone, Copy, Default)]
pub struct Extent {
    start: *const u8,
    bytes: usize,
}

impl Extent {
    #[inline(always)]
    pub fn of<T: ?Sized>(value: &T) -> Self {
        let bytes = size_of_val(value) + LINE_BYTES - align_of_val(value).min(LINE_BYTES);
        Self { start: std::ptr::from_ref(value).cast(), bytes }
    }

    /// Asks for one of so many `parts`. A processor ignores the requests that find its queue full, so a large value is
    /// asked for with other work between its parts.
    #[inline(always)]
    pub fn prefetch(self, part: usize, parts: usize) {
        let bytes = self.bytes.div_ceil(parts).next_multiple_of(LINE_BYTES);
        prefetch_range(self.start.wrapping_add(part * bytes), 0..bytes);
    }
}

/// Asks for these bytes of a value that begins a line. It reads nothing, so any address will do.
#[inline(always)]
pub fn prefetch_range<T>(value: *const T, bytes: Range<usize>) {
    for line in bytes.start / LINE_BYTES..bytes.end.div_ceil(LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(value.cast::<u8>().wrapping_add(line * LINE_BYTES));
    }
}
