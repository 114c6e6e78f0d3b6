//! What a shell asks of its peer in order to be a door, or to go through one.

use link::DoorCall;
use wire::{Contact, Door, DoorUrl, Time};

use super::Peer;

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

    /// The best first.
    pub fn doors(&self) -> Vec<Door> {
        self.doors.all(&self.env.net).collect()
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
