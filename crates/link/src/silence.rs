//! Telling a death from a line that has turned slow, well before the verdict.
//!
//! One peer cannot, but a peer's partners can. A queue takes time to build, so the first of them to miss an answer soon gets
//! it. That one takes its alarm back, and the others then know that the suspect is only late. A dead peer answers nobody.
//! `journal/failover.md` has the measurements.

use std::time::Duration;

use wire::{Lane, PeerId, Time};

use crate::frame::Frame;
use crate::link::Watch;
use crate::table::Slot;
use crate::transport::Echo;
use crate::{Class, Links};

/// A queue that has begun to build is full by then, and its owner's own word of it has come through.
const LATE_FOR: Duration = Duration::from_millis(2500);

impl Links {
    /// Since when a suspect has answered nobody that we know of. `None` if it may only be late, or the fault may be ours.
    pub fn silent_since(&self, now: Time, peer: PeerId) -> Option<Time> {
        let link = self.table.get(peer).filter(|link| now >= link.late_until)?;
        let Watch::Asking(inquiry) = &link.watch else { return None };
        (inquiry.is_telling() && !link.card?.vitals.is_strained()).then_some(inquiry.missed_at)
    }

    /// Somebody has waited in vain for `suspect` to do what we would have heard of. Probes it, and has `others` do so too.
    pub fn raise_alarm(&mut self, now: Time, suspect: PeerId, overdue: Duration, others: impl Iterator<Item = PeerId>) {
        let was_calm = self.table.get(suspect).is_some_and(|link| link.is_calm());
        self.take_alarm(now, suspect, overdue);
        others
            .filter(|&other| was_calm && other != suspect)
            .for_each(|other| self.send_alarm(now, other, suspect, now));
    }

    /// Must come before the packet with this echo ends an inquiry.
    pub(crate) fn notice_late_answer(&mut self, now: Time, slot: Slot, echo: Echo) {
        if !self.table[slot].is_doubted() {
            return;
        }
        let (queue, link) = (self.queue(now), &mut self.table[slot]);
        if !link.is_direct() || link.timing.patience().is_none_or(|patience| echo.round_trip <= patience + queue) {
            return;
        }
        let Watch::Asking(inquiry) = &link.watch else { return };
        let (retraction, alarmed) = (Frame::Late(link.id()).alone(Lane::Probe), inquiry.acquaintances().to_vec());
        link.late_until = now + LATE_FOR;
        for told in alarmed {
            if let Some(told) = self.table.find(told).filter(|&told| !self.table[told].is_cold(now))
                && self.liveness.may_alarm(now)
            {
                self.transmit(now, told, Class::Commit, retraction.clone());
            }
        }
    }

    pub(crate) fn take_retraction(&mut self, now: Time, suspect: PeerId) {
        self.table.find(suspect).inspect(|&slot| self.table[slot].late_until = now + LATE_FOR);
    }
}
