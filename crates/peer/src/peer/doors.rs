//! What a shell asks of its peer in order to be a door, or to go through one.

use std::time::Duration;

use link::DoorCall;
use protocol::Admission;
use wire::{Contact, Door, DoorUrl, Time};

use super::Peer;

/// A player who is not in play asks somebody more often than this, and a crossing is over sooner.
const CUT_OFF: Duration = Duration::from_secs(3);

impl Peer {
    /// Before the first input: this peer's shell takes WebSockets at this address.
    pub fn open_door(&mut self, url: DoorUrl) {
        self.doors.open(&mut self.env.net, url);
        let others = self.doors.all(&self.env.net).map(|door| door.peer.id).filter(|&id| id != self.env.net.me.id);
        self.host.expect_callers(others.collect());
    }

    /// Why this door must send its visitors elsewhere, if it must. The words are for them.
    pub fn why_closed_to_visitors(&self) -> Option<&'static str> {
        let ordered = self.env.net.orders.latest().map(|order| order.rules().version);
        if self.admission().is_turned_away() {
            Some("this door's owner is shut out of the world")
        } else if ordered > Some(self.env.game.id().version) {
            Some("this door's owner has yet to update it")
        } else {
            None
        }
    }

    /// Whether the player cannot play, and the door that it goes through seems to have lost the other peers.
    pub fn is_door_cut_off(&self) -> bool {
        let (net, admission) = (&self.env.net, self.admission());
        let waits_anyway = admission.is_queued() || admission == Admission::Unapproved;
        let is_stalled = self.player.stalled_for(net.now) >= CUT_OFF;
        let door = self.visitor.as_ref().map(|it| it.nearby).or(net.links.answering_door());
        let Some(door) = door.filter(|_| is_stalled && !waits_anyway) else { return false };
        net.now - net.links.last_heard_beyond(door.id).unwrap_or(net.booted) >= CUT_OFF
    }

    /// The best first.
    pub fn doors(&self) -> Vec<Door> {
        self.doors.all(&self.env.net).collect()
    }

    pub fn expelled_doors(&self) -> Vec<DoorUrl> {
        self.doors.expelled(&self.env.net)
    }

    pub fn contact(&self) -> Contact {
        self.env.net.me
    }

    /// The WebSocket that the shell is to have open, for the datagrams to and from [`wire::CARRIER`]. It may change in any turn.
    pub fn door_call(&self) -> Option<(DoorCall, &DoorUrl)> {
        let call = self.env.net.links.door_call()?;
        Some((call, self.doors.url_of(call.door)?))
    }

    /// That WebSocket could not be opened, or has closed.
    pub fn on_door_closed(&mut self, now: Time, call: DoorCall) {
        self.env.net.links.on_door_closed(now, call);
    }
}
