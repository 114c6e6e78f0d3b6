//! Requests that a member holds for the next coordinator.
//!
//! The standby holds the copies of late actions, and proposes them as soon as it is elected. A coordinator that has handed over
//! holds what still comes to it. Once it knows its successor it tells the senders, who would otherwise wait for their timers.

use std::time::Duration;

use group::Group;
use wire::{CellId, Contact, Epoch, Time};

use crate::message::{CellRequest, Message};
use crate::net::{Net, Signal};
use crate::sizes::CROWD;

/// By then its sender has repeated it.
const HELD_FOR: Duration = Duration::from_millis(1500);
/// A few for each player of a cell that has no crowd. A crowd waits to be called.
const MAX_HELD: usize = 4 * CROWD;
const MAX_BYTES_EACH: usize = 4 << 10;

#[derive(Default)]
pub(in crate::host) struct HeldRequests(Vec<Held>);

struct Held {
    from: Contact,
    request: CellRequest,
    /// The coordinator that it is not for.
    past: Option<Epoch>,
    until: Time,
}

impl HeldRequests {
    /// Gives the request back if it is not one to hold.
    pub fn hold(&mut self, net: &mut Net, group: &Group, from: Contact, request: CellRequest) -> Option<CellRequest> {
        let is_for_the_next = match request {
            CellRequest::Act { .. } => group.is_standby() || group.is_changing_hands(),
            CellRequest::Enter(_) | CellRequest::FromCell { .. } | CellRequest::CreateChild(..) => {
                group.is_changing_hands()
            }
            _ => false,
        };
        if !is_for_the_next || self.0.len() >= MAX_HELD || wire::encoded_len(&request) > MAX_BYTES_EACH {
            return Some(request);
        }
        // The standby gets every entry at once, so it would have heard from a coordinator that had proposed the action.
        if let (CellRequest::Act { waited_ms, .. }, Some(late)) = (&request, group.coordinator())
            && !group.is_changing_hands()
            && let waited = Duration::from_millis((*waited_ms).into())
            && net.links.heard_at(late.id).is_some_and(|at| net.now - at > waited)
        {
            net.links.raise_alarm(net.now, late.id, waited / 2, group.config().voters().map(|voter| voter.contact.id));
        }
        self.0.push(Held { from, request, past: led_in(group), until: net.now + HELD_FOR + 3 * net.slowness() });
        None
    }

    pub fn release(&mut self, net: &mut Net, cell: CellId, group: &Group) {
        if self.0.is_empty() {
            return;
        }
        self.0.retain(|held| net.now < held.until);
        let epoch = led_in(group);
        for Held { from, request, .. } in self.0.extract_if(.., |held| epoch > held.past) {
            net.signals.push_back(Signal::Proven(from, Box::new(Message::Request(cell, request))));
        }
        self.0.shrink_to(2 * self.0.len());
    }
}

fn led_in(group: &Group) -> Option<Epoch> {
    group.coordinator().map(|_| group.epoch())
}
