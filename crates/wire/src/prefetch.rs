//! Asking for memory before it is needed.
//!
//! A peer sleeps between packets, and a simulated one takes turns with thousands, so each wakes to a cold cache. Most of
//! its time then goes in waiting for one line of memory after another. Asked for together, they take about as long as
//! one does.

const LINE: usize = 64;

/// Starts to bring all of `value`, but nothing that it points to, into the cache. It has no other effect.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let first = std::ptr::from_ref(value).cast::<u8>();
    let last = size_of_val(value).saturating_sub(1);
    for offset in (0..last).step_by(LINE).chain([last]) {
        branches::prefetch_read_data::<u8, 0>(first.wrapping_add(offset));
    }
}

/// The same for where the next item of `list` will go.
#[inline]
#[expect(clippy::ptr_arg, reason = "a slice has no next item")]
pub fn prefetch_spare<T>(list: &Vec<T>) {
    let first = list.as_ptr().wrapping_add(list.len()).cast::<u8>();
    for offset in (0..size_of::<T>() + LINE).step_by(LINE) {
        branches::prefetch_write_data::<u8, 0>(first.wrapping_add(offset));
    }
}
