//! Among thousands of routers, one's state is not in the cache when its datagram comes.

const LINE_BYTES: usize = 64;

/// Asks for all of its cache lines at once, where they would otherwise miss one after another.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    prefetch_start(value, size_of::<T>());
}

/// The same for so many of its first bytes.
#[inline(always)]
pub fn prefetch_start<T>(value: &T, bytes: usize) {
    for offset in (0..bytes + LINE_BYTES - align_of::<T>().min(LINE_BYTES)).step_by(LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(std::ptr::from_ref(value).cast::<u8>().wrapping_add(offset));
    }
}
