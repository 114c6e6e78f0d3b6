//! Whether the clock that a feed's ticks come from may gain on ours.
//!
//! Only a link can compare two clocks, and a watcher behind a relay has no answers from its coordinator. So each peer compares
//! its clock with its parent's, and a relay warns its children of what it has seen or been warned of. With sound clocks that costs nothing.

use std::time::Duration;

use wire::Time;

use super::cell_feed::Feed;
use crate::message::{FeedTalk, Message};
use crate::net::Net;

const WARN_EVERY: Duration = Duration::from_secs(2);
/// Warnings are held up as the ticks are, and the two clocks differ.
const WARNING_LASTS: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Warnings {
    heeded_until: Time,
    next_at: Time,
}

impl Feed {
    pub fn clock_gains(&self, net: &Net) -> bool {
        self.parent.is_some_and(|it| net.now < self.warnings.heeded_until || net.links.clock_gains(net.now, it.id))
    }

    pub fn on_warning(&mut self, now: Time) {
        self.warnings.heeded_until = now + WARNING_LASTS;
    }

    pub fn warn_children(&mut self, net: &mut Net) {
        if !self.children.is_empty() && net.now >= self.warnings.next_at && self.clock_gains(net) {
            self.warnings.next_at = net.now + WARN_EVERY;
            for child in &self.children {
                net.send(&child.contact, Message::Feed(self.cell, FeedTalk::ClockGains));
            }
        }
    }
}
