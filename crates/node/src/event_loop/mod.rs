//! The one thread that owns the peer.
//!
//! A turn takes in everything that is ready, flushes the peer once, and sends. It never waits in order to batch: when
//! the peer is idle a turn handles one input at once, and under load the batches grow by themselves.

#[cfg(test)]
mod tests;

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use os::{Stop, StopRequests};
use peer::{ClientId, Effect, Input, Peer};
use store::Disk;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep_until;
use wire::{Blob, Map};

use crate::clock::Clock;
use crate::logging::LogFormat;
use crate::mail::{MAX_TURN, Mail, Outbox};
use crate::new_invite::NewInvite;
use crate::udp::Udp;
use crate::waiting::Waiting;

/// The peer says goodbye sooner than this. Should it not, the process still ends within the twenty seconds that the longest may take.
const LEAVE_WITHIN: Duration = Duration::from_millis(19_500);
/// The longest sleep, where nothing has asked to be woken.
const NAP: Duration = Duration::from_secs(60);

pub struct EventLoop {
    pub peer: Peer,
    pub clock: Clock,
    pub udp: Udp,
    pub disk: Disk,
    pub clients: Map<ClientId, Outbox>,
    pub log: LogFormat,
    pub new_invite: Option<NewInvite>,
}

impl EventLoop {
    /// Runs on a thread of its own. The future ends when the peer has said goodbye, and fails if that thread does.
    pub fn start(mut self, mailbox: mpsc::Receiver<Mail>) -> Result<oneshot::Receiver<()>> {
        let (waiting, (end, ended)) = (Waiting::on(&mut self.udp, mailbox)?, oneshot::channel());
        std::thread::Builder::new().name("peer".into()).spawn(move || {
            self.run(waiting);
            let _ = end.send(());
        })?;
        Ok(ended)
    }

    fn run(mut self, mut waiting: Waiting) {
        let (mut effects, mut mail) = (Vec::new(), Vec::new());
        while let Some(span) = self.turn(&mut mail, &mut effects) {
            waiting.wait(span, &mut mail, MAX_TURN);
        }
    }

    /// Says how long the next turn can wait, unless this was the last. `effects` is scratch space.
    fn turn(&mut self, mail: &mut Vec<Mail>, effects: &mut Vec<Effect>) -> Option<Duration> {
        // Input comes before timers, or a peer that wakes from a pause would give up on those who have answered.
        let now = self.clock.now();
        self.peer.set_wall_clock(self.clock.at(now), UNIX_EPOCH.elapsed().unwrap_or_default());
        let take = |from, datagram: &[u8]| self.peer.receive(self.clock.at(now), from, datagram);
        let flooded = self.udp.receive(MAX_TURN, take) >= MAX_TURN;
        mail.drain(..).for_each(|mail| self.open(now, mail));
        self.peer.flush(self.clock.at(now), effects);
        let exit = effects.iter().any(|effect| matches!(effect, Effect::Exit));
        self.new_invite.take_if(|invite| invite.settle(&self.peer));
        self.carry_out(effects);
        let now = self.clock.now();
        (!exit).then(|| if flooded { Duration::ZERO } else { NAP.min(self.peer.next_wake() - self.clock.at(now)) })
    }

    fn open(&mut self, now: Instant, mail: Mail) {
        let input = match mail {
            Mail::Input(input) => input,
            Mail::ClientCame(client, outbox) => {
                self.clients.insert(client, outbox);
                Input::ClientCame(client)
            }
            Mail::Outlook(asker) => return asker.send(self.peer.outlook()).unwrap_or(()),
            Mail::Admission(asker) => return asker.send(self.peer.admission()).unwrap_or(()),
            Mail::Reach(asker) => return asker.send(self.peer.reach()).unwrap_or(()),
            Mail::Counters(asker) => return asker.send(self.peer.usage()).unwrap_or(()),
        };
        if let Input::ClientLeft(client) = input {
            self.clients.remove(&client);
        }
        self.peer.handle(self.clock.at(now), input);
    }

    fn carry_out(&mut self, effects: &mut Vec<Effect>) {
        let mut batches = Vec::new();
        for effect in effects.drain(..) {
            match effect {
                Effect::Transmit { to, datagram } => self.udp.send(to, &datagram),
                Effect::Write(batch) => batches.push(batch),
                Effect::StoreChunk(chunk, Blob::Bytes(bytes)) => self.disk.store_chunk(chunk.hash, bytes),
                Effect::StoreChunk(_, Blob::StandIn(_)) => unreachable!("only the simulator makes stand-ins"),
                Effect::ReadChunk(hash) => self.disk.read_chunk(hash),
                Effect::EraseChunk(hash) => self.disk.erase_chunk(hash),
                Effect::Reply(client, reply) => self.clients.get(&client).map_or((), |outbox| outbox.push(reply)),
                Effect::Note(note) => self.log.note(note),
                Effect::Diverted { .. } | Effect::Exit => {}
            }
        }
        if !batches.is_empty() {
            self.disk.write(batches);
        }
    }
}

/// Asks the peer to leave when the user or the system asks the process to stop, or `with_input` when standard input
/// ends. Ends when its time to do so is up, or at a second Ctrl-C.
pub fn leave_on_request(mail: mpsc::Sender<Mail>, with_input: bool) -> Result<impl Future<Output = ()>> {
    let (mut requests, (end, input_ended)) = (StopRequests::listen()?, oneshot::channel());
    if with_input {
        let drain = || std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        std::thread::Builder::new().name("input".into()).spawn(move || end.send(drain()))?;
    }
    Ok(async move {
        let mut interrupted =
            tokio::select! { stop = requests.next() => stop == Stop::Interrupt, Ok(_) = input_ended => false };
        let deadline = Instant::now() + LEAVE_WITHIN;
        tracing::info!("handing over to other peers, and leaving");
        let _ = mail.send(Mail::Input(Input::Leave)).await;
        let insisted =
            async { while requests.next().await != Stop::Interrupt || !std::mem::replace(&mut interrupted, true) {} };
        tokio::select! { () = sleep_until(deadline.into()) => {}, () = insisted => {} }
    })
}
