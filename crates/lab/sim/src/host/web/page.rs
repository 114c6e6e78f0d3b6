//! A visitor's page, after `web/src/visit/doors.ts`. It has found its nearest doors while its player typed a name.

use std::time::Duration;

use api::Reply;
use judge::Life;
use protocol::visit::{FromDoor, PageLogin, ToDoor};
use stage::tcp::{Event, Purpose, Socket, Tcp};
use stage::{PeerNo, Population};
use wire::{Data, Hash, Identity, Invite, Loan, PeerId, Time};

use super::{Web, json};
use crate::clock;
use crate::host::{Context, Host};

const SILENCE: Duration = Duration::from_millis(2050);
const HEAD_START: Duration = Duration::from_millis(500);
/// The client's, between connections.
const PAUSE: Duration = Duration::from_millis(250);
const PULSE: Duration = Duration::from_secs(5);
const RENEW: Duration = Duration::from_secs(60);
const LOAN: Duration = Duration::from_secs(600);
const SPREAD: usize = 3;

pub struct Page {
    key: Identity,
    world: Hash,
    name: String,
    /// In the order in which they are tried.
    doors: Vec<PeerNo>,
    last_login: u32,
    login: PageLogin,
    memory: Data,
    state: State,
}

enum State {
    Closed,
    /// With when the next door is called too.
    Calling {
        calls: Vec<Socket>,
        next: Time,
    },
    In {
        socket: Socket,
        lent_to: PeerId,
        heard: Time,
        pulsed: Time,
        lent: Time,
    },
}

impl Page {
    pub fn is_open(&self) -> bool {
        !matches!(self.state, State::Closed)
    }

    pub fn door(&self) -> Option<PeerNo> {
        if let State::In { socket, .. } = self.state { Some(socket.0) } else { None }
    }

    pub(super) fn next_wake(&self) -> Time {
        match self.state {
            State::Closed => Time::NEVER,
            State::Calling { next, .. } => next,
            State::In { heard, .. } => heard + SILENCE,
        }
    }

    fn hang_up(&mut self, tcp: &mut Tcp, next: State) {
        match std::mem::replace(&mut self.state, next) {
            State::Closed => {}
            State::Calling { calls, .. } => calls.into_iter().for_each(|socket| tcp.close(socket)),
            State::In { socket, .. } => tcp.close(socket),
        }
    }

    fn lend(&self, now: Time, to: PeerId) -> protocol::visit::SignedLoan {
        Loan::sign(&self.key, self.world, to, (clock::date(now, 0) + LOAN).as_secs() as u32).into()
    }
}

impl Web {
    /// Its machine has stopped without a word. A page keeps what the browser stores.
    pub fn lose_all(&mut self) {
        let page = self.page.take().map(|page| Page { state: State::Closed, login: PageLogin::default(), ..page });
        *self = Self { page, ..Self::default() };
    }

    pub fn request(&mut self, now: Time, request: &protocol::Request) {
        if let Some(Page { state: State::In { socket, .. }, login, .. }) = &mut self.page {
            if let protocol::Request::Act { id, .. } = request {
                login.note_action(*id);
            }
            self.tcp.send(now, *socket, json(request));
        }
    }
}

impl Host {
    fn page(&mut self) -> Option<(&mut Page, &mut Tcp)> {
        let web = self.web.as_deref_mut()?;
        Some((web.page.as_mut()?, &mut web.tcp))
    }

    /// `memory` counts only at the first visit.
    pub fn open_page(&mut self, context: &mut Context, population: &Population, invite: Option<Invite>, memory: Data) {
        let (now, no) = (context.now, self.no());
        let new = || Page {
            key: population.identity(no).simulated(context.network.shortcut()),
            world: population.world().id(),
            name: population.name(no),
            doors: population.doors_near(no),
            last_login: 0,
            login: PageLogin::default(),
            memory,
            state: State::Closed,
        };
        self.web.get_or_insert_default().page.get_or_insert_with(new).state =
            State::Calling { calls: Vec::new(), next: now };
        self.invite = invite.or(self.invite.take());
        self.recorder.life(now, Life::Started);
        self.player.start(now);
        self.react(context);
    }

    /// As a browser does when its tab is closed.
    pub(in crate::host) fn close_page(&mut self, context: &mut Context) {
        if let Some((page, tcp)) = self.page() {
            page.hang_up(tcp, State::Calling { calls: Vec::new(), next: Time::NEVER });
        }
        self.send_segments(context);
        self.kill(context.now, stage::scenario::DiskFate::Kept);
    }

    pub(super) fn tend_page(&mut self, context: &mut Context) {
        let (now, number) = (context.now, self.rng.u32(..));
        let Some((page, tcp)) = self.page().filter(|(page, _)| page.next_wake() <= now) else { return };
        let State::Calling { calls, next } = &mut page.state else { return self.give_up_door(now, PAUSE) };
        let socket = (page.doors[calls.len() % page.doors.len()], number);
        tcp.call(now, socket, Purpose::Visit);
        calls.push(socket);
        *next = now + HEAD_START;
    }

    fn give_up_door(&mut self, now: Time, pause: Duration) {
        let lot = self.rng.usize(..);
        let Some((page, tcp)) = self.page() else { return };
        page.hang_up(tcp, State::Calling { calls: Vec::new(), next: now + pause });
        page.doors.rotate_left(1);
        let next = lot % SPREAD.min(page.doors.len() - 1).max(1);
        page.doors[..=next].rotate_right(1);
        self.player.disconnected();
        self.recorder.got(now, &Reply::Waiting { why: api::Wait::Joining });
    }

    pub(super) fn on_pages_event(&mut self, context: &mut Context, event: Event) {
        let now = context.now;
        let Some((page, tcp)) = self.page() else { return };
        match (&mut page.state, event) {
            (State::Calling { calls, .. }, Event::Message(socket, welcome)) if calls.contains(&socket) => {
                calls.retain(|it| *it != socket);
                self.on_welcome(now, socket, serde_json::from_slice(&welcome).expect("a door begins with its welcome"));
            }
            (State::In { socket, .. }, Event::Closed(closed)) if *socket == closed => self.give_up_door(now, PAUSE),
            (State::In { socket, heard, pulsed, lent, lent_to }, Event::Message(from, message)) if *socket == from => {
                let (lent_to, renews, pulses) = (*lent_to, now - *lent >= RENEW, now - *pulsed >= PULSE);
                (*heard, *lent, *pulsed) = (now, if renews { now } else { *lent }, if pulses { now } else { *pulsed });
                if renews {
                    tcp.send(now, from, json(&ToDoor::DoorRenew { loan: page.lend(now, lent_to) }));
                } else if pulses {
                    tcp.send(now, from, json(&ToDoor::DoorPulse));
                }
                self.hear_door(now, from, &message);
            }
            _ => {}
        }
    }

    fn on_welcome(&mut self, now: Time, socket: Socket, welcome: FromDoor) {
        let invite = self.invite.as_ref().map(Invite::to_string).unwrap_or_default();
        let (FromDoor::DoorWelcome { key, .. }, Some((page, tcp))) = (welcome, self.page()) else { return };
        page.hang_up(tcp, State::In { socket, lent_to: key, heard: now, pulsed: now, lent: now });
        page.doors.sort_by_key(|door| *door != socket.0);
        let (name, last_login, memory) = (page.name.clone(), page.last_login, page.memory.clone());
        let (player, loan, resumes) = (page.key.id(), page.lend(now, key), page.login.resume());
        let visit = ToDoor::DoorVisit { player, loan, invite, name, last_login, memory, page: None, resumes };
        tcp.send(now, socket, json(&visit));
    }

    fn hear_door(&mut self, now: Time, socket: Socket, message: &[u8]) {
        if !message.starts_with(br#"{"type":"door_"#) {
            let (could_act, reply) = (self.player.can_act(), serde_json::from_slice(message).expect("it is a reply"));
            self.hear(now, reply);
            if self.player.can_act() && !could_act {
                self.recorder.has_a_door(now, true);
            }
            return;
        }
        let Some((page, tcp)) = self.page() else { return };
        match serde_json::from_slice(message).expect("it is a door's message") {
            FromDoor::DoorAsks { questions } => {
                page.last_login = questions.iter().filter_map(|(_, it)| it.login()).fold(page.last_login, u32::max);
                let answers = questions.iter().map(|(id, it)| (*id, it.answer(&page.key).map(|it| Data(it.into()))));
                tcp.send(now, socket, json(&ToDoor::DoorAnswers { answers: answers.collect() }));
            }
            FromDoor::DoorMemory(kept) => {
                page.login.note(&kept);
                page.memory = kept.memory;
            }
            FromDoor::DoorRefuses { .. } | FromDoor::DoorCutOff => self.give_up_door(now, Duration::ZERO),
            FromDoor::DoorWelcome { .. }
            | FromDoor::DoorOthers { .. }
            | FromDoor::DoorCount { .. }
            | FromDoor::DoorPulse => {}
        }
    }
}
