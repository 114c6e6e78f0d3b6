//! The shell around one visitor's peer: a task, a UDP port, and no disk.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use peer::{Boot, ClientId, Effect, Input, MAX_DATAGRAM, Origin, Peer, Visit};
use protocol::visit::{DoorRefusal, FromDoor, Resumption, ToDoor};
use protocol::{Admission, Reply, Request};
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};
use wire::{Bytes, Contact, Identity, Invite, PeerId, Time};

use super::Door;
use super::line::{Kind, Line};
use super::visit::{MAX_BACKLOG, Refusal, full, json};
use crate::clock::Clock;
use crate::mail::{Doorstep, Outbox};
use crate::sockets;

const PAGE: ClientId = ClientId(0);
/// The page hears something this often, and so can tell within two seconds that its door has gone.
const PULSE: Duration = Duration::from_millis(500);
/// After a pause this long the page has gone to another door, and this peer's packets would only mislead the cell.
const GIVEN_UP: Duration = Duration::from_secs(4);
/// Between warnings that this door is cut off. At each, the page calls the other doors.
const WARN_AGAIN: Duration = Duration::from_secs(3);
/// A page may know of a door that opened a moment ago. This one has met it by then, and can judge it.
const KNOWS_ALL_AFTER: Duration = Duration::from_secs(10);
/// Datagrams in one turn, so that a flood at one port holds up no other visitor.
const MAX_TURN: usize = 64;

pub struct Arrival {
    pub identity: Identity,
    pub invite: Invite,
    pub name: String,
    pub last_login: u32,
    pub memory: Bytes,
    pub page: Option<u64>,
    pub resumes: Option<Resumption>,
}

pub enum FromPage {
    Request(Request),
    Door(ToDoor),
}

pub struct Visitor {
    peer: Box<Peer>,
    lent_key: PeerId,
    clock: Clock,
    udp: UdpSocket,
    is_ipv6: bool,
    outbox: Outbox,
    line: Line,
    /// What the page was last told of the other doors.
    doors: Option<FromDoor>,
    step: watch::Receiver<Doorstep>,
    spoke_at: Time,
    warned_at: Time,
    effects: Vec<Effect>,
}

impl Visitor {
    pub fn start(door: &Door, arrival: Arrival, outbox: Outbox) -> Result<Self, Refusal> {
        let Arrival { identity, invite, name, last_login, memory, page, resumes } = arrival;
        let udp = sockets::bind_udp(SocketAddr::new(door.udp.ip(), 0)).map_err(|_| full())?;
        let udp = udp.set_nonblocking(true).and_then(|()| UdpSocket::from_std(udp)).map_err(|_| full())?;
        let (keeper, port) = (door.step.borrow().contact, udp.local_addr().map_err(|_| full())?.port());
        let own = sockets::reachable_at(door.udp, &[keeper.addr]).map_or(keeper.addr.ip(), |own| own.ip());
        // A router may not loop its own public address back.
        let nearby = match (own == keeper.addr.ip(), door.udp.ip()) {
            (false, ip) if ip.is_unspecified() => Ipv4Addr::LOCALHOST.into(),
            _ => own,
        };
        let lent_key = identity.lender().map_or(identity.id(), |lender| lender.loan().key);
        let boot = Boot {
            game: door.app.game,
            identity,
            world: door.world,
            addr: SocketAddr::new(own, port),
            name: name.clone(),
            origin: Origin::Invited(invite.clone()),
            date: UNIX_EPOCH.elapsed().unwrap_or_default(),
            entropy: u128::from_le_bytes(crate::random()),
            records: peer::visitors_records(&memory),
            chunks: Vec::new(),
            guard: Default::default(),
            planted: Default::default(),
        };
        let mut peer = Peer::boot(Time(0), boot).map_err(|error| Refusal(DoorRefusal::Unfit, error.to_string()))?;
        let visit = Visit { last_login, resumes, memory: &memory, invite: Some((&invite, &name)) };
        peer.enter_by(keeper, Contact::new(keeper.id, SocketAddr::new(nearby, door.udp.port())), visit);
        peer.handle(Time(0), Input::ClientCame(PAGE));
        let (peer, clock, is_ipv6) = (Box::new(peer), Clock::start(), door.udp.is_ipv6());
        Ok(Self {
            peer,
            lent_key,
            clock,
            udp,
            is_ipv6,
            outbox,
            line: Line::new(page.is_some(), door.app.json.write),
            doors: None,
            step: door.step.clone(),
            spoke_at: Time(0),
            warned_at: Time(0),
            effects: Vec::new(),
        })
    }

    /// Until the page has gone and the peer has said goodbye, or the world turns the player away.
    pub async fn run(&mut self, mut page: mpsc::Receiver<FromPage>) -> Result<(), Refusal> {
        let (mut timer, mut has_page) = (pin!(sleep(Duration::ZERO)), true);
        let mut due = Time(0);
        loop {
            let message = tokio::select! {
                message = page.recv(), if has_page => Some(message),
                _ = self.udp.readable() => None,
                () = &mut timer => None,
            };
            let now = self.now();
            if now - due > GIVEN_UP {
                return Ok(());
            }
            self.peer.set_wall_clock(now, UNIX_EPOCH.elapsed().unwrap_or_default());
            let now = self.receive(now);
            match message {
                Some(Some(message)) => self.obey(now, message),
                Some(None) => {
                    has_page = false;
                    self.peer.handle(now, Input::Leave);
                }
                None => {}
            }
            if !self.flush(now) || self.line.backlog() > MAX_BACKLOG {
                return Ok(());
            }
            // One who waits for approval stays, to be let in.
            let admission = self.peer.admission();
            if admission.is_turned_away() && admission != Admission::Unapproved {
                return Err(Refusal(DoorRefusal::Unfit, admission.to_string()));
            }
            let wake = self.peer.next_wake().min(self.spoke_at + PULSE).max(now);
            if std::mem::replace(&mut due, wake) != wake || timer.is_elapsed() {
                timer.as_mut().reset(Instant::now() + (wake - self.now()));
            }
            // `readable` does not give way by itself.
            tokio::task::coop::consume_budget().await;
        }
    }

    fn now(&mut self) -> Time {
        let now = self.clock.now();
        self.clock.at(now)
    }

    /// Returns the time of the last datagram.
    fn receive(&mut self, mut now: Time) -> Time {
        let mut buffer = [0; MAX_DATAGRAM + 1];
        for _ in 0..MAX_TURN {
            let Ok((len, from)) = self.udp.try_recv_from(&mut buffer) else { break };
            let from = SocketAddr::new(from.ip().to_canonical(), from.port());
            if !wire::is_carried(from) {
                now = self.now();
                self.peer.receive(now, from, &buffer[..len]);
            }
        }
        now
    }

    fn obey(&mut self, now: Time, message: FromPage) {
        match message {
            FromPage::Request(request) => self.peer.handle(now, Input::Request(PAGE, request)),
            FromPage::Door(ToDoor::DoorAnswers { answers }) => {
                self.peer.on_answers(now, answers.into_iter().map(|(id, answer)| (id, answer.map(|it| it.0.into()))))
            }
            FromPage::Door(ToDoor::DoorRenew { loan }) => {
                if let Some(loan) = loan.to(self.lent_key) {
                    self.peer.renew_loan(now, loan);
                }
            }
            FromPage::Door(ToDoor::DoorCount { bytes }) => self.line.confirm(now, bytes),
            FromPage::Door(ToDoor::DoorPulse | ToDoor::DoorVisit { .. }) => {}
        }
    }

    /// Returns whether the peer still runs.
    fn flush(&mut self, now: Time) -> bool {
        let (mut replies, mut runs) = (Vec::new(), true);
        loop {
            let mut inputs = Vec::new();
            self.peer.flush(now, &mut self.effects);
            for effect in self.effects.drain(..) {
                match effect {
                    Effect::Transmit { to, .. } if wire::is_carried(to) => {}
                    Effect::Transmit { mut to, datagram } => {
                        if let (true, IpAddr::V4(ip)) = (self.is_ipv6, to.ip()) {
                            to.set_ip(ip.to_ipv6_mapped().into());
                        }
                        // Tokio would not send before it has seen the socket writable.
                        let _ = socket2::SockRef::from(&self.udp).send_to(&datagram, &to.into());
                    }
                    Effect::Reply(_, reply) => replies.push(reply),
                    Effect::ReadChunk(hash) => inputs.push(Input::ChunkRead(hash, None)),
                    Effect::Exit => runs = false,
                    _ => {}
                }
            }
            if inputs.is_empty() {
                break;
            }
            for input in inputs {
                self.peer.handle(now, input);
            }
        }
        self.tell_the_page(now, replies);
        runs
    }

    fn tell_the_page(&mut self, now: Time, replies: Vec<Reply>) {
        let questions = Vec::from_iter(self.peer.take_questions().into_iter().map(|it| (it.id(), it)));
        let asks = (!questions.is_empty()).then_some(FromDoor::DoorAsks { questions });
        let memory = self.peer.take_memory().map(FromDoor::DoorMemory);
        for message in [memory, asks, self.news_of_doors(now), self.warning(now)].iter().flatten() {
            self.line.push(now, Kind::Other, json(message));
        }
        for reply in replies {
            self.line.push(now, Kind::of(&reply), self.outbox.text_of(reply));
        }
        let pulse = || (now - self.spoke_at >= PULSE).then(|| json(&FromDoor::DoorPulse));
        let Some(first) = self.line.pop(now).or_else(pulse) else { return };
        self.outbox.push_text(first);
        while let Some(next) = self.line.pop(now) {
            self.outbox.push_text(next);
        }
        self.spoke_at = now;
        self.outbox.send_now();
    }

    fn warning(&mut self, now: Time) -> Option<FromDoor> {
        if now - self.warned_at < WARN_AGAIN || !self.peer.is_door_cut_off() {
            return None;
        }
        self.warned_at = now;
        Some(FromDoor::DoorCutOff)
    }

    /// Whom the visitor can trust depends on its lineage, and on today's order.
    fn news_of_doors(&mut self, now: Time) -> Option<FromDoor> {
        let lineage = self.peer.lineage()?;
        let is_complete = now - Time(0) >= KNOWS_ALL_AFTER;
        let is_told = matches!(self.doors, Some(FromDoor::DoorOthers { is_complete: was, .. }) if was == is_complete);
        if is_told && !self.step.has_changed().unwrap_or(false) {
            return None;
        }
        let step = self.step.borrow_and_update();
        let doors = step.doors_for(Some(lineage));
        let expelled = step.expelled.iter().map(ToString::to_string).filter(|url| !doors.contains(url)).collect();
        let news = FromDoor::DoorOthers { doors, expelled, is_complete };
        (self.doors.replace(news.clone()).as_ref() != Some(&news)).then_some(news)
    }
}
