//! Making room in the table of routes.
//!
//! A route also remembers what has been done about it: that its coordinator is no news, and that its signers have just
//! been sought. The cells of one peer answer each other within an instant. If their routes kept evicting each other, they
//! would begin those exchanges again for ever. So the table then outgrows its limit, until the instant has passed.

use std::collections::BTreeMap;

use wire::{CellId, Time};

use super::Routes;

/// A route that has been evicted so often in one instant is part of a loop.
const MOST_IN_AN_INSTANT: u8 = 32;

#[derive(Default)]
pub(super) struct Evictions {
    instant: Time,
    /// How often each route has been evicted in it.
    times: BTreeMap<CellId, u8>,
    /// How many evictions wait for a later one.
    put_off: usize,
}

impl Routes {
    /// For one more route.
    pub(super) fn make_room(&mut self, now: Time) {
        if self.evictions.instant != now {
            let earlier = std::mem::replace(&mut self.evictions, Evictions { instant: now, ..Evictions::default() });
            (0..earlier.put_off).for_each(|_| self.evict(now));
        }
        self.evict(now);
    }

    /// Hearsay goes first, and of that what has been unused for longest.
    fn evict(&mut self, now: Time) {
        let idle = self.routes.iter().filter(|(_, route)| route.search.is_none());
        let Some((&oldest, _)) = idle.min_by_key(|(_, route)| (now < route.vouched_until, route.used)) else { return };
        let times = self.evictions.times.entry(oldest).or_default();
        if *times < MOST_IN_AN_INSTANT {
            *times += 1;
            self.routes.remove(&oldest);
        } else {
            self.evictions.put_off += 1;
        }
    }
}
