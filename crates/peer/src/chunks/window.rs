//! How much may be asked for at once.
//!
//! Each holder paces only its own uplink, so eight together can put half a second into a thin downlink's queue. Every
//! event for this peer's player would wait there, and every action for the cells that it coordinates.

use std::time::Duration;

use wire::Time;

/// One chunk is asked for whatever its length.
const BYTES: std::ops::RangeInclusive<u32> = 32 << 10..=512 << 10;
/// Three pages. It grows by a quarter in each round until it meets a queue.
const FIRST: u32 = 192 << 10;
/// After that it grows by one part in so many of what arrives.
const GROWTH: u32 = 48;
/// What was asked for before a cut is still on its way for about this long.
pub(super) const ON_ITS_WAY: Duration = Duration::from_millis(500);

pub(super) struct Window {
    pub bytes: u32,
    cut_at: Option<Time>,
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: FIRST, cut_at: None }
    }
}

impl Window {
    /// A chunk of `len` has arrived, and the downlink last had a queue at `queued_at`.
    pub fn take(&mut self, now: Time, len: u32, queued_at: Option<Time>) {
        let queued_at = queued_at.filter(|&at| now - at < ON_ITS_WAY);
        let bytes = match (queued_at, self.cut_at) {
            (Some(queued), Some(cut)) if queued - cut < ON_ITS_WAY => self.bytes,
            (Some(_), _) => {
                self.cut_at = Some(now);
                self.bytes / 2
            }
            (None, None) => self.bytes + len / 4,
            (None, Some(_)) => self.bytes + len / GROWTH,
        };
        self.bytes = bytes.clamp(*BYTES.start(), *BYTES.end());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_queue_halves_the_window_once_and_it_then_grows_slowly() {
        const PAGE: u32 = 64 << 10;
        let (mut window, queued) = (Window::default(), Time(1_000_000));
        (0..32).for_each(|_| window.take(Time(0), PAGE, None));
        assert_eq!(window.bytes, 8 * PAGE);
        (0..8).for_each(|_| window.take(queued, PAGE, Some(queued)));
        assert_eq!(window.bytes, 4 * PAGE);
        (0..32).for_each(|_| window.take(queued + ON_ITS_WAY, PAGE, Some(queued)));
        assert!((4 * PAGE + 1..5 * PAGE).contains(&window.bytes));
    }
}
