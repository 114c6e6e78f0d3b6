//! What owns the peer, and gives it one turn at a time.
//!
//! A turn takes in everything that is ready, flushes the peer once, and sends. It never waits in order to batch: when
//! the peer is idle a turn handles one input at once, and under load the batches grow by themselves.

#[cfg(test)]
mod tests;
mod threads;

use std::sync::mpsc::SyncSender;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use os::{Stop, StopRequests};
use peer::succession::Collector;
use peer::{Batch, ClientId, Effect, Input, Peer};
use store::Disk;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use wire::{Blob, Map, Time};

use crate::carrier::Carriers;
use crate::clock::Clock;
use crate::logging::LogFormat;
use crate::mail::{self, Carried, Condition, Doorstep, MAX_TURN, Mail, Outbox};
use crate::new_invite::NewInvite;
use crate::udp::Udp;

/// The peer says goodbye sooner than this, unless it is still handing on votes. Should it not, the process ends all the same.
const LEAVE_WITHIN: Duration = Duration::from_millis(19_500);
/// A peer that runs says within this long that it needs more time.
const PLEAD_WITHIN: Duration = Duration::from_secs(3);
/// The longest sleep, where nothing has asked to be woken.
const NAP: Duration = Duration::from_secs(60);
/// A turn that comes later than this after its deadline may follow a pause.
const PUNCTUAL: Duration = Duration::from_millis(3);
/// Between looks at the conditions that tasks wait for. They wake nobody, since the peer's chores bring a turn every second.
const GLANCE: Duration = Duration::from_millis(900);
/// The event loop writes to so many clients itself. More are worth waking their runtime for.
const FEW_CLIENTS: usize = 4;

pub struct EventLoop {
    peer: Peer,
    clock: Clock,
    udp: Udp,
    disk: Disk,
    log: LogFormat,
    new_invite: Option<NewInvite>,
    /// Takes friends' questions about the folder.
    offer: Option<SyncSender<Collector>>,
    /// Takes the cells that are to be made from a backup.
    restoring: Option<SyncSender<wire::CellId>>,
    carriers: Option<Carriers>,
    clients: Map<ClientId, Outbox>,
    awaited: Vec<(Condition, oneshot::Sender<()>)>,
    glance_at: Time,
    turned_at: Time,
    /// When the next turn is due. `None` after the last.
    wake: Option<Time>,
    /// The last turn left datagrams in the socket.
    is_flooded: bool,
    /// Scratch space.
    effects: Vec<Effect>,
    /// For whoever took the turn, to take to the disk.
    batches: Vec<Batch>,
    has_written: bool,
}

impl EventLoop {
    pub fn new(peer: Peer, clock: Clock, udp: Udp, disk: Disk, log: LogFormat, new_invite: Option<NewInvite>) -> Self {
        Self {
            peer,
            clock,
            udp,
            disk,
            log,
            new_invite,
            offer: None,
            restoring: None,
            carriers: None,
            clients: Map::default(),
            awaited: Vec::new(),
            glance_at: Time(0),
            turned_at: Time(0),
            wake: Some(Time(0)),
            is_flooded: false,
            effects: Vec::new(),
            batches: Vec::new(),
            has_written: false,
        }
    }

    pub fn offering(self, offer: SyncSender<Collector>, restoring: SyncSender<wire::CellId>) -> Self {
        Self { offer: Some(offer), restoring: Some(restoring), ..self }
    }

    pub fn with_carriers(self, carriers: Carriers) -> Self {
        Self { carriers: Some(carriers), ..self }
    }

    /// Says when the next turn is due, unless the peer has left.
    fn turn(&mut self, has_datagrams: bool, mail: &mut Vec<Mail>) -> Option<Time> {
        let (due, mut now) = (self.wake?, self.now());
        self.peer.set_wall_clock(now, UNIX_EPOCH.elapsed().unwrap_or_default());
        // Input comes before timers, or a peer that wakes from a pause would give up on those who have answered.
        if has_datagrams || self.is_flooded || now - due > PUNCTUAL {
            // One that is dated before it came would shorten a round trip, and the least of those is kept for minutes.
            let take = |from, datagram: &[u8]| {
                let read_at = self.clock.now();
                now = self.clock.at(read_at);
                if !wire::is_carried(from) {
                    self.peer.receive(now, from, datagram)
                }
            };
            self.is_flooded = self.udp.receive(MAX_TURN, take) >= MAX_TURN;
        }
        mail.drain(..).for_each(|mail| self.open(now, mail));
        self.peer.flush(now, &mut self.effects);
        self.new_invite.take_if(|invite| invite.settle(&self.peer));
        self.turned_at = now;
        self.wake = Some(if self.is_flooded { now } else { self.peer.next_wake().min(now + NAP) });
        if let Some(carriers) = &mut self.carriers {
            carriers.follow(self.peer.door_call());
        }
        self.carry_out();
        if now >= self.glance_at {
            self.glance_at = now + GLANCE;
            let over = self.awaited.extract_if(.., |(holds, waiter)| waiter.is_closed() || holds(&self.peer));
            over.for_each(|(_, waiter)| _ = waiter.send(()));
        }
        self.wake
    }

    fn now(&mut self) -> Time {
        let now = self.clock.now();
        self.clock.at(now)
    }

    fn time_until(&mut self, wake: Time) -> Duration {
        wake - self.now()
    }

    fn open(&mut self, now: Time, mail: Mail) {
        let input = match mail {
            Mail::Input(input) => input,
            Mail::ClientCame(client, outbox) => {
                self.clients.insert(client, outbox);
                Input::ClientCame(client)
            }
            Mail::Until(condition, waiter) => return self.awaited.push((condition, waiter)),
            Mail::Carried(Carried::Datagram(from, datagram)) => return self.peer.receive(now, from, &datagram),
            Mail::Carried(Carried::Opened(addr, queue)) => {
                return self.carriers.as_mut().map_or((), |it| it.open(addr, queue));
            }
            Mail::Carried(Carried::Closed(call)) => return self.peer.on_door_closed(now, call),
            Mail::Transmit(to, datagram) => return self.udp.send(to, &datagram),
            Mail::Doorstep(asker) => {
                let (contact, doors, closed) =
                    (self.peer.contact(), self.peer.doors(), self.peer.why_closed_to_visitors());
                let expelled = self.peer.expelled_doors();
                return asker.send(Doorstep { contact, doors, expelled, closed }).unwrap_or(());
            }
            Mail::Outlook(asker) => return asker.send(self.peer.outlook()).unwrap_or(()),
            Mail::Admission(asker) => return asker.send(self.peer.admission()).unwrap_or(()),
            Mail::Reach(asker) => return asker.send(self.peer.reach()).unwrap_or(()),
            Mail::Counters(asker) => return asker.send(self.peer.usage()).unwrap_or(()),
        };
        if let Input::ClientLeft(client) = input {
            self.clients.remove(&client);
        }
        self.has_written |= matches!(input, Input::Written { .. });
        self.peer.handle(now, input);
    }

    fn carry_out(&mut self) {
        let mut has_replies = false;
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Transmit { to, datagram }
                    if let Some(it) = self.carriers.as_ref().filter(|it| it.carries(to)) =>
                {
                    it.send(to, datagram)
                }
                Effect::Transmit { to, .. } if wire::is_carried(to) => {}
                Effect::Transmit { to, datagram } => self.udp.send(to, &datagram),
                Effect::Write(batch) => self.batches.push(batch),
                Effect::StoreChunk(chunk, Blob::Bytes(bytes)) => self.disk.store_chunk(chunk.hash, bytes),
                Effect::StoreChunk(_, Blob::StandIn(_)) => unreachable!("only the simulator makes stand-ins"),
                Effect::ReadChunk(hash) => self.disk.read_chunk(hash),
                Effect::EraseChunk(hash) => self.disk.erase_chunk(hash),
                Effect::ReadPart(question) => _ = self.offer.as_ref().map(|offer| offer.try_send(*question).is_ok()),
                Effect::Restore(cell) => _ = self.restoring.as_ref().map(|it| it.try_send(cell).is_ok()),
                Effect::Reply(client, reply) => {
                    self.clients.get(&client).inspect(|outbox| outbox.push(reply));
                    has_replies = true;
                }
                Effect::Note(note) => self.log.note(note),
                Effect::Exercise { datagrams } => exercise(datagrams),
                Effect::Exit => self.wake = None,
                Effect::Diverted { .. } => {}
            }
        }
        if has_replies {
            let send = if self.clients.len() <= FEW_CLIENTS { Outbox::send_now } else { Outbox::send_soon };
            self.clients.values().for_each(send);
        }
    }
}

/// Asks the peer to leave when the user or the system asks the process to stop, or `with_input` when standard input
/// ends. Ends at a second Ctrl-C.
pub fn leave_on_request(mail: mpsc::Sender<Mail>, with_input: bool) -> Result<impl Future<Output = ()>> {
    let (mut requests, (end, input_ended)) = (StopRequests::listen()?, oneshot::channel());
    if with_input {
        let drain = || std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        std::thread::Builder::new().name("input".into()).spawn(move || end.send(drain()))?;
    }
    Ok(async move {
        let mut interrupted =
            tokio::select! { stop = requests.next() => stop == Stop::Interrupt, Ok(_) = input_ended => false };
        tracing::info!("handing over to other peers, and leaving");
        let _ = mail.send(Mail::Input(Input::Leave)).await;
        while requests.next().await != Stop::Interrupt || !std::mem::replace(&mut interrupted, true) {}
    })
}

/// For a peer that has just been asked to leave. Ends when its time is up, and it is no longer handing on votes.
pub async fn overstays(mail: &mpsc::Sender<Mail>) {
    sleep(LEAVE_WITHIN - PLEAD_WITHIN).await;
    while timeout(PLEAD_WITHIN, mail::until(mail, Peer::is_handing_on_votes)).await.is_ok() {
        sleep(PLEAD_WITHIN).await;
        if mail.is_closed() {
            break;
        }
    }
}

/// Three signatures take about as long as two datagrams, with all that those bring.
fn exercise(datagrams: u32) {
    let nobody = wire::Identity::from_secret([0; 32]);
    for n in 0..datagrams * 3 / 2 {
        std::hint::black_box(nobody.sign("driftmoor exercise", &n.to_le_bytes()));
    }
}
