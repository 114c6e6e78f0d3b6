//! Refusing what a cell without a crowd cannot carry.
//!
//! Actions that queue for a second are sent again, their players call the coordinator in doubt, and all that lengthens the
//! queue. So once a queue has stood, the cell takes only what leaves its uplink room to spare, for as long as it is offered more.
//! A crowd is told a rate instead: see [`capacity`](super::capacity).

use std::time::Duration;

use wire::Time;

use crate::net::Net;

/// Well under the second after which a player repeats an action.
const LONGEST_QUEUE: Duration = Duration::from_millis(250);
/// What piles up in a failover has gone sooner.
pub(super) const STANDING: Duration = Duration::from_secs(1);
/// The rationing ends once all has fitted for this long.
const RELIEVED: Duration = Duration::from_secs(3);
/// The log's share of the uplink meanwhile, in percent. Headers, events and checkpoints take much of the rest.
const SHARE: u64 = 50;
/// A command's signature, token and key.
const WRAPPING: usize = 90;
/// Each player may have one such action waiting in any case, so that others' long writings leave room for walking and talking.
const SHORT: usize = 128;

#[derive(Default)]
pub(super) struct Rationing {
    /// When an action first did not fit, and until when none will, with no long break in between.
    excess: Option<(Time, Time)>,
    /// When the share will have carried all that was taken.
    carried_by: Time,
}

impl Rationing {
    pub fn is_on(&self, now: Time) -> bool {
        self.excess.is_some_and(|(first, last)| last - first >= STANDING && now - last < RELIEVED)
    }

    /// Whether to take an action of `bytes`, which would wait for `delay`, from a player who has so many `waiting`.
    pub fn admits(&mut self, now: Time, bytes: usize, delay: Duration, waiting: usize) -> bool {
        let fits = delay.max(self.carried_by - now) <= LONGEST_QUEUE;
        if !fits {
            let first = self.excess.filter(|&(_, last)| now - last < RELIEVED).map_or(now, |(first, _)| first);
            let until = self.excess.map_or(now, |(_, last)| last).max(now + delay.saturating_sub(LONGEST_QUEUE));
            self.excess = Some((first, until));
        }
        fits || !self.is_on(now) || bytes <= SHORT && waiting == 0
    }

    pub fn charge(&mut self, net: &Net, bytes: usize, copies: usize) {
        if self.is_on(net.now) {
            // Those that are taken in any case must not run up a debt without end.
            let from = self.carried_by.clamp(net.now, net.now + RELIEVED);
            self.carried_by = from + net.time_to_send((bytes + WRAPPING) * copies, SHARE);
        }
    }
}
