//! All of a host that speaks WebSockets: a peer's carrier, a [`door`], or a visitor's [`page`].

mod door;
mod page;

use std::net::SocketAddr;

use peer::DoorCall;
use stage::Endpoint;
use stage::tcp::{Event, Purpose, Socket, Tcp};
use wire::{Bytes, CARRIER, Time};

pub use self::door::Door;
pub use self::page::Page;
use super::{Context, Flight, Host};

/// Beyond all that a router gives out.
const TCP_PORT: u16 = Endpoint::PORTS;

#[derive(Default)]
pub struct Web {
    tcp: Tcp,
    /// This peer's own, to a door.
    carrier: Option<(DoorCall, Socket)>,
    pub door: Option<Door>,
    pub page: Option<Page>,
}

impl Web {
    pub fn next_wake(&self) -> Time {
        let door = self.door.as_ref().map_or(Time::NEVER, Door::next_wake);
        self.tcp.next_wake().min(door).min(self.page.as_ref().map_or(Time::NEVER, Page::next_wake))
    }

    /// Whether a packet to this port is for anything here. It then passes no router's filter.
    pub fn takes(&self, port: u16) -> bool {
        port == TCP_PORT || self.door.as_ref().is_some_and(|door| door.has_port(port))
    }

    /// Sends a datagram whose address stands for a WebSocket.
    pub fn carry(&mut self, now: Time, to: SocketAddr, datagram: Vec<u8>) {
        let own = self.carrier.map(|(_, socket)| socket).filter(|_| to == CARRIER);
        if let Some(socket) = own.or_else(|| self.door.as_ref()?.carried.get(&to).copied()) {
            self.tcp.send(now, socket, datagram.into());
        }
    }
}

fn json(message: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(message).expect("messages all serialise").into()
}

impl Host {
    pub(super) fn read_from_the_web(&mut self, context: &mut Context, flight: &Flight) {
        self.processor.charge_datagram(context.now);
        match &mut self.web {
            Some(web) if flight.to.port == TCP_PORT => web.tcp.receive(context.now, flight.from.peer, &flight.datagram),
            Some(_) => self.read_for_a_guest(context, flight),
            None => {}
        }
    }

    /// Returns whether the peer or the player has been given anything.
    pub(super) fn tend_web(&mut self, context: &mut Context) -> bool {
        let now = context.now;
        if !self.is_running() || !self.processor.may_run(now) {
            return false;
        }
        self.follow_door_call(context);
        let Some(web) = &mut self.web else { return false };
        web.tcp.tick(now);
        let has_news = !web.tcp.events.is_empty();
        while let Some(event) = self.web.as_mut().and_then(|web| web.tcp.events.pop_front()) {
            self.on_web_event(context, event);
        }
        self.tend_guests(context);
        self.tend_page(context);
        self.send_segments(context);
        self.processor.end_turn(now);
        has_news
    }

    fn send_segments(&mut self, context: &mut Context) {
        for (peer, packet) in self.web.iter_mut().flat_map(|web| web.tcp.packets.drain(..)) {
            self.processor.charge_datagram(context.now);
            let to = Endpoint { peer, port: TCP_PORT };
            self.line.transmit_from(context.now, TCP_PORT, to, packet, context.network, &mut context.scratch.sent);
        }
    }

    pub(super) fn follow_door_call(&mut self, context: &mut Context) {
        let wanted = self.process.as_ref().and_then(|process| process.peer.door_call()).map(|(call, _)| call);
        if wanted == self.web.as_ref().and_then(|web| web.carrier).map(|(call, _)| call) {
            return;
        }
        let web = self.web.get_or_insert_default();
        if let Some((_, socket)) = web.carrier.take() {
            web.tcp.close(socket);
        }
        if let Some(call) = wanted {
            let socket = (context.network.numbers[&call.door], self.rng.u32(..));
            web.carrier = Some((call, socket));
            web.tcp.call(context.now, socket, Purpose::Carry);
        }
    }

    fn on_web_event(&mut self, context: &mut Context, event: Event) {
        let Some(web) = &self.web else { return };
        match (web.carrier, event) {
            (Some((_, own)), Event::Message(socket, datagram)) if socket == own => {
                self.give(context.now, CARRIER, &datagram)
            }
            (Some((call, own)), Event::Closed(socket)) if socket == own => {
                if let Some(process) = &mut self.process {
                    process.peer.on_door_closed(process.clock.read(context.now), call);
                    process.wake = context.now;
                }
            }
            (_, event) if web.door.is_some() => self.on_doors_event(context, event),
            (_, event) => self.on_pages_event(context, event),
        }
    }

    /// A datagram that has come through a WebSocket.
    fn give(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        let Some(process) = &mut self.process else { return };
        let reading = process.clock.read(now);
        process.work(&mut self.processor, now, |peer| peer.receive(reading, from, datagram));
        process.wake = now;
    }
}
