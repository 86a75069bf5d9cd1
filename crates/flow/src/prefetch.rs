//! Among thousands of routers, one's state is not in the cache when its datagram comes.

const LINE_BYTES: usize = 64;

/// Asks for all of its cache lines at once, where they would otherwise miss one after another.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    for offset in (0..size_of::<T>() + LINE_BYTES - align_of::<T>().min(LINE_BYTES)).step_by(LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(std::ptr::from_ref(value).cast::<u8>().wrapping_add(offset));
    }
}
