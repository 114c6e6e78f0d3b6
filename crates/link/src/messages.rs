//! The way of a message out, and of a packet in.

use std::time::Duration;

use wire::{Blob, Bytes, Contact, Lane, Packet, Time};

use crate::detour::Route;
use crate::frame::{self, Frame, MAX_WRAPPING};
use crate::inquiry::Cause;
use crate::link::Watch;
use crate::table::Slot;
use crate::uplink::Cargo;
use crate::{Class, Links, MAX_CALLERS, MAX_MESSAGE, Output};

/// Somebody whom we keep sending to, and who never has cause to answer, is probed this often.
const MAX_MONOLOGUE: Duration = Duration::from_secs(10);

/// Long enough for an echo to get a datagram of its own.
const ECHO_DELAY: Duration = Duration::from_millis(3);
/// An uplink with this long a queue has no room for echoes, and may soon drop packets.
const CLEAR_QUEUE: Duration = Duration::from_millis(12);
const MAX_ECHOES: usize = 64;

impl Links {
    /// Sends a message of up to [`MAX_MESSAGE`] bytes to another peer.
    pub fn send(&mut self, now: Time, to: &Contact, class: Class, head: Bytes, body: Blob) {
        let len = head.len() + body.len();
        let Some(slot) = self.link_to(now, to).filter(|_| len <= MAX_MESSAGE) else {
            self.uplink.usage.dropped += 1;
            return;
        };
        self.note_hearsay(now, slot, to);
        let link = &mut self.table[slot];
        // A lookup asks many peers once each, some of them dead, and does not need any one of them.
        if class != Class::Lookup {
            link.used_at = now;
            if !link.is_calm() || link.boot.is_none() || link.is_silent_for(now, MAX_MONOLOGUE) {
                self.inquire(now, slot, Cause::Doubt);
            }
        } else if link.contact.via.is_some() && link.is_silent_for(now, MAX_MONOLOGUE) {
            self.inquire(now, slot, Cause::Lookup);
        } else {
            self.introduce(now, slot);
        }
        if class.is_paced() || len > Packet::MAX_LEN - MAX_WRAPPING {
            return self.send_paced(now, slot, class, head, body);
        }
        let packet = match &self.table[slot].watch {
            Watch::Asking(inquiry) if inquiry.would_keep(len) => {
                let packet = Frame::Numbered(self.next_serial()).carrying(Lane::Prompt, &head, body);
                if let Watch::Asking(inquiry) = &mut self.table[slot].watch {
                    inquiry.keep(class, packet.clone());
                }
                packet
            }
            _ => Frame::Message.carrying(Lane::Prompt, &head, body),
        };
        self.transmit(now, slot, Cargo::Prompt(class), packet);
    }

    /// Sends a short prompt message, and a moment later an echo of it that is never sent again. It arrives once.
    ///
    /// When the only packet on a connection is lost, nothing shows it until a timer fires, and the message takes three
    /// round trips longer. This is for messages that a player waits for and that nothing else would follow.
    pub fn send_twice(&mut self, now: Time, to: &Contact, class: Class, head: Bytes) {
        let slot = self.clear_way(now, to, head.len()).filter(|_| self.echoes.len() < MAX_ECHOES);
        let Some(slot) = slot else { return self.send(now, to, class, head, Blob::default()) };
        self.table[slot].used_at = now;
        let packet = Frame::Numbered(self.next_serial()).carrying(Lane::Prompt, &head, Blob::default());
        self.echoes.push_back((now + ECHO_DELAY, to.id, Packet { lane: Lane::Probe, ..packet.clone() }));
        self.transmit(now, slot, Cargo::Prompt(class), packet);
    }

    /// Sends a short prompt message that can be spared. Unless the way is lossy it is sent only once, which saves the
    /// packet that would acknowledge it. It keeps no order with other messages.
    pub fn send_once(&mut self, now: Time, to: &Contact, class: Class, head: Bytes) {
        let is_sound = |slot: &Slot| self.table[*slot].is_direct() && !self.is_lossy(now, *slot);
        let Some(slot) = self.clear_way(now, to, head.len()).filter(is_sound) else {
            return self.send(now, to, class, head, Blob::default());
        };
        self.table[slot].used_at = now;
        self.transmit(now, slot, Cargo::Prompt(class), Frame::Message.carrying(Lane::Probe, &head, Blob::default()));
    }

    /// The link to `to`, if a datagram with `len` bytes may be expected to get through.
    fn clear_way(&self, now: Time, to: &Contact, len: usize) -> Option<Slot> {
        let usual = |slot: &Slot| self.table[*slot].is_calm() && !self.table[*slot].is_silent_for(now, MAX_MONOLOGUE);
        let has_room = len + MAX_WRAPPING <= Packet::MAX_PROBE && self.uplink.wait(now) < CLEAR_QUEUE;
        self.table.find(to.id).filter(usual).filter(|_| has_room)
    }

    pub(crate) fn send_echoes(&mut self, now: Time) {
        while let Some((_, peer, packet)) = self.echoes.pop_front_if(|(due, ..)| *due <= now) {
            if let Some(slot) = self.table.find(peer) {
                self.transmit(now, slot, Cargo::Upkeep, packet);
            }
        }
    }

    /// Takes a packet from the transport, which vouches for `from`.
    pub fn receive(&mut self, now: Time, from: Contact, mut packet: Packet) {
        let Some(frame) = frame::take(&mut packet.head) else { return };
        let is_stranger = matches!(frame, Frame::Trial(_)) && self.table.find(from.id).is_none();
        let Some(slot) = self.link_within(MAX_CALLERS, now, &from) else { return };
        self.hear_directly(now, slot, from.addr);
        match frame {
            Frame::Forward { to, errand } => self.forward(now, slot, to, errand, packet),
            Frame::Forwarded { from: sender } => _ = self.unseal(now, from, sender, packet),
            Frame::Trial(trial) => self.take_trial(now, slot, is_stranger, trial),
            Frame::Train { stamp, left } => self.time_train(now, slot, stamp, left),
            Frame::Spread { stamp, packets, micros } => self.take_spread(now, slot, stamp, packets, micros),
            frame => self.dispatch(now, slot, Route::Direct, frame, packet),
        }
    }

    /// Handles the frames that may come by any route.
    pub(crate) fn dispatch(&mut self, now: Time, slot: Slot, came: Route, frame: Frame, carried: Packet) {
        match frame {
            Frame::Message => self.deliver(slot, carried.head, carried.body),
            Frame::Numbered(serial) => {
                self.note_boot(now, slot, serial.boot);
                if self.table[slot].seen.admit(serial.number) {
                    self.deliver(slot, carried.head, carried.body);
                }
            }
            Frame::Ping { card, stamp, quiet_ms } => {
                self.note_card(now, slot, card);
                self.take_turn(now, slot, quiet_ms);
                self.pong(now, slot, came, stamp);
            }
            Frame::Pong { card, stamp } => {
                self.note_card(now, slot, card);
                self.take_pong(now, slot, came, stamp);
            }
            Frame::Notice(card) => self.note_card(now, slot, card),
            Frame::Alarm(suspect) => self.take_alarm(now, suspect),
            Frame::Piece(piece) => self.take_piece(now, slot, piece, carried),
            Frame::Receipt { number, progress, stamp } => self.take_receipt(now, slot, number, progress, stamp),
            // To have been heard is all that it is for.
            Frame::Witness => {}
            // These mean nothing through a forwarder.
            Frame::Forward { .. }
            | Frame::Forwarded { .. }
            | Frame::Train { .. }
            | Frame::Spread { .. }
            | Frame::Trial(_) => {}
        }
    }

    pub(crate) fn deliver(&mut self, slot: Slot, head: Bytes, body: Blob) {
        self.uplink.outputs.push_back(Output::Message { from: self.table[slot].contact, head, body });
    }
}
