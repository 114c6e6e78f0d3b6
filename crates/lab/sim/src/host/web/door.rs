//! A door's shell, after `node/src/door`. Its visitors' peers share its line and its processor, and each has a port.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use peer::{Boot, Effect, Input, Origin, Peer};
use protocol::visit::{DoorRefusal, FromDoor, ToDoor};
use stage::tcp::{Event, Purpose, Socket, Tcp};
use stage::{Endpoint, VISITORS_A_DOOR};
use wire::{Identity, Map, PeerId, Time, World};

use super::json;
use crate::clock::{self, Clock};
use crate::host::{CLIENT, Context, Flight, Host, Process};
use crate::{address, quic, trace};

const PULSE: Duration = Duration::from_millis(500);
const PAGE_SILENCE: Duration = Duration::from_secs(30);
/// After a pause this long, the page has gone to another door.
const GIVEN_UP: Duration = Duration::from_secs(4);

pub struct Door {
    world: World,
    pub(super) carried: Map<SocketAddr, Socket>,
    callers: Map<Socket, Caller>,
    guests: BTreeMap<u16, Guest>,
    /// Each guest's next turn.
    due: BTreeSet<(Time, u16)>,
    last_port: u16,
}

enum Caller {
    Carried(SocketAddr),
    Welcomed(Box<Identity>),
    Guest(u16),
}

struct Guest {
    process: Process,
    socket: Socket,
    lent_key: PeerId,
    spoke_at: Time,
    heard_at: Time,
}

impl Door {
    pub fn new(world: World) -> Self {
        let (carried, callers, guests, due) = Default::default();
        Self { world, carried, callers, guests, due, last_port: 0 }
    }

    pub(super) fn has_port(&self, port: u16) -> bool {
        self.guests.contains_key(&port)
    }

    pub(super) fn next_wake(&self) -> Time {
        self.due.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    fn draw_port(&mut self) -> u16 {
        self.last_port = self.last_port % (Endpoint::PORTS - 1) + 1;
        self.last_port
    }

    fn set_wake(&mut self, port: u16, wake: Time) {
        if let Some(guest) = self.guests.get_mut(&port) {
            self.due.remove(&(std::mem::replace(&mut guest.process.wake, wake), port));
            self.due.insert((wake, port));
        }
    }

    fn dismiss(&mut self, port: u16, tcp: &mut Tcp) {
        if let Some(guest) = self.guests.remove(&port) {
            self.due.remove(&(guest.process.wake, port));
            self.callers.remove(&guest.socket);
            tcp.close(guest.socket);
        }
    }
}

impl Host {
    fn door(&mut self) -> Option<(&mut Door, &mut Tcp)> {
        let web = self.web.as_deref_mut()?;
        Some((web.door.as_mut()?, &mut web.tcp))
    }

    /// Has a guest's peer do something, and gives it a turn.
    fn with_guest(&mut self, now: Time, port: u16, work: impl FnOnce(&mut Peer, Time)) {
        let Some(door) = self.web.as_mut().and_then(|web| web.door.as_mut()) else { return };
        let Some(Guest { process, socket, .. }) =
            door.guests.get_mut(&port).filter(|it| now - it.process.wake <= GIVEN_UP)
        else {
            return;
        };
        let reading = process.clock.read(now);
        trace::enter(now, socket.0);
        process.work(&mut self.processor, now, |peer| work(peer, reading));
        trace::enter(now, self.line.me);
        door.set_wake(port, now);
    }

    pub(super) fn read_for_a_guest(&mut self, context: &mut Context, flight: &Flight) {
        let from = address::of(&context.network.addresses, flight.from);
        self.with_guest(context.now, flight.to.port, |peer, now| peer.receive(now, from, &flight.datagram));
    }

    pub(super) fn on_doors_event(&mut self, context: &mut Context, event: Event) {
        let (now, secret, own) =
            (context.now, std::array::from_fn(|_| self.rng.u8(..)), context.network.ids[self.no().index()]);
        let Some((door, tcp)) = self.door() else { return };
        match event {
            Event::Called(socket, Purpose::Carry) => {
                let addr = wire::carried_addr(&wire::encode(&socket.0), door.draw_port());
                door.carried.insert(addr, socket);
                door.callers.insert(socket, Caller::Carried(addr));
            }
            Event::Called(socket, Purpose::Visit | Purpose::Stream) => {
                let key = Identity::from_secret(secret).simulated(context.network.shortcut());
                let (world, name, doors) = (door.world.id(), String::new(), Vec::new());
                tcp.send(
                    now,
                    socket,
                    json(&FromDoor::DoorWelcome { world, is_guarded: false, door: own, name, key: key.id(), doors }),
                );
                door.callers.insert(socket, Caller::Welcomed(Box::new(key)));
            }
            Event::Closed(socket) => match door.callers.remove(&socket) {
                Some(Caller::Carried(addr)) => _ = door.carried.remove(&addr),
                Some(Caller::Guest(port)) => self.with_guest(now, port, |peer, now| peer.handle(now, Input::Leave)),
                Some(Caller::Welcomed(_)) | None => {}
            },
            Event::Message(socket, message) => match door.callers.get(&socket) {
                Some(&Caller::Carried(addr)) => self.give(now, addr, &message),
                Some(Caller::Welcomed(_)) if door.guests.len() >= VISITORS_A_DOOR => tcp.send(
                    now,
                    socket,
                    json(&FromDoor::DoorRefuses { why: DoorRefusal::Full, message: String::new() }),
                ),
                Some(Caller::Welcomed(key)) => {
                    let key = Identity::clone(key);
                    self.admit(
                        context,
                        socket,
                        key,
                        serde_json::from_slice(&message).expect("a page begins with its visit"),
                    );
                }
                Some(&Caller::Guest(port)) => self.obey_page(now, port, &message),
                None => {}
            },
        }
    }

    fn admit(&mut self, context: &mut Context, socket: Socket, key: Identity, visit: ToDoor) -> Option<()> {
        let ToDoor::DoorVisit { player, loan, invite, name, last_login, memory, resumes, .. } = visit else {
            return None;
        };
        let (now, me, entropy, game) = (context.now, self.no(), self.rng.u64(..).into(), self.game);
        let (keeper, conditions) = (self.peer()?.contact(), *self.line.link.conditions());
        let (door, tcp) = self.door()?;
        let earlier = door.guests.iter().find(|(_, it)| it.socket.0 == socket.0).map(|(&port, _)| port);
        if let Some(earlier) = earlier {
            door.dismiss(earlier, tcp);
        }
        let (port, lent_key) = (door.draw_port(), key.id());
        let identity = key.borrowing(player, door.world.id(), loan.to(lent_key)?)?;
        let model = context.network.models_quic.then(|| Box::new(quic::Model(identity.clone())) as _);
        let boot = Boot {
            game: game::guard::guarded(game),
            identity,
            world: door.world,
            addr: address::of(&context.network.addresses, Endpoint { peer: me, port }),
            name,
            origin: invite.parse().map_or(Origin::Return, Origin::Invited),
            date: clock::date(now, conditions.clock_offset.micros),
            entropy,
            records: peer::visitors_records(&memory.0),
            chunks: Vec::new(),
            guard: Default::default(),
            planted: Default::default(),
        };
        let mut peer = Peer::boot_on(model, Time(0), boot).ok()?;
        peer.allow_stand_ins();
        peer.enter_by(keeper, keeper, peer::Visit { last_login, resumes, memory: &memory.0, invite: None });
        peer.handle(Time(0), Input::ClientCame(CLIENT));
        let process =
            Process { peer, clock: Clock::new(now, conditions.clock_rate), wake: now, lab_time: None, account: None };
        door.guests.insert(port, Guest { process, socket, lent_key, spoke_at: now, heard_at: now });
        door.callers.insert(socket, Caller::Guest(port));
        door.due.insert((now, port));
        Some(())
    }

    fn obey_page(&mut self, now: Time, port: u16, message: &[u8]) {
        let Some(guest) = self.door().and_then(|(door, _)| door.guests.get_mut(&port)) else { return };
        guest.heard_at = now;
        let lent_key = guest.lent_key;
        self.with_guest(now, port, |peer, now| match serde_json::from_slice(message) {
            Ok(ToDoor::DoorAnswers { answers }) => {
                peer.on_answers(now, answers.into_iter().map(|(id, answer)| (id, answer.map(|it| it.0.into()))))
            }
            Ok(ToDoor::DoorRenew { loan }) => _ = loan.to(lent_key).map(|loan| peer.renew_loan(now, loan)),
            Ok(ToDoor::DoorPulse | ToDoor::DoorCount { .. } | ToDoor::DoorVisit { .. }) => {}
            Err(_) => {
                peer.handle(now, Input::Request(CLIENT, serde_json::from_slice(message).expect("it is a request")))
            }
        });
    }

    pub(super) fn tend_guests(&mut self, context: &mut Context) {
        let now = context.now;
        while let Some((due, port)) =
            self.door().and_then(|(door, _)| door.due.first().copied()).filter(|(due, _)| *due <= now)
        {
            if now - due > GIVEN_UP || self.flush_guest(context, port).is_none() {
                self.door().into_iter().for_each(|(door, tcp)| door.dismiss(port, tcp));
            }
        }
    }

    /// `None` once the guest has left.
    fn flush_guest(&mut self, context: &mut Context, port: u16) -> Option<()> {
        let (now, network, web) = (context.now, context.network, self.web.as_deref_mut()?);
        let door = web.door.as_mut()?;
        let Guest { process, socket, spoke_at, heard_at, .. } = door.guests.get_mut(&port)?;
        let (reading, mut effects, mut said, mut has_left) = (process.clock.read(now), Vec::new(), Vec::new(), false);
        let mut inputs = Vec::from_iter((now - *heard_at > PAGE_SILENCE).then_some(Input::Leave));
        trace::enter(now, socket.0);
        loop {
            process.work(&mut self.processor, now, |peer| {
                inputs.drain(..).for_each(|input| peer.handle(reading, input));
                peer.flush(reading, &mut effects);
            });
            for effect in effects.drain(..) {
                match effect {
                    Effect::Transmit { to, datagram } if let Some(to) = address::endpoint(&network.addresses, to) => {
                        self.processor.charge_datagram(now);
                        self.line.transmit_from(now, port, to, datagram, network, &mut context.scratch.sent);
                    }
                    Effect::Reply(_, reply) => said.push(json(&reply.decode::<next::Next>())),
                    Effect::ReadChunk(hash) => inputs.push(Input::ChunkRead(hash, None)),
                    Effect::Exit => has_left = true,
                    _ => {}
                }
            }
            if inputs.is_empty() {
                break;
            }
        }
        trace::enter(now, self.line.me);
        let questions = Vec::from_iter(process.peer.take_questions().into_iter().map(|it| (it.id(), it)));
        said.extend((!questions.is_empty()).then(|| json(&FromDoor::DoorAsks { questions })));
        said.splice(..0, process.peer.take_memory().map(|kept| json(&FromDoor::DoorMemory(kept))));
        said.extend((said.is_empty() && now - *spoke_at >= PULSE).then(|| json(&FromDoor::DoorPulse)));
        for message in said {
            *spoke_at = now;
            web.tcp.send(now, *socket, message);
        }
        let wake = process.clock.alarm(now, process.peer.next_wake()).min(*spoke_at + PULSE);
        door.set_wake(port, wake);
        (!has_left).then_some(())
    }
}
