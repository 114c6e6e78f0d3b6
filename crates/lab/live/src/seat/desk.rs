//! A player, their connection to their own peer, and the record of all that passes over it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use api::{Reply, Request};
use client::{Address, Visit};
use judge::{Life, Recorder, Tape, Transcript};
use parking_lot::Mutex;
use stage::{Move, PeerNo, Player};
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout_at};
use wire::{CellId, PeerId, Time};

use super::Venue;
use super::hearsay::Hearsay;
use crate::Clock;
use crate::Connection;

/// How often a client knocks at a peer that does not answer yet. It is the error in `join_ms`.
const KNOCK_EVERY: Duration = Duration::from_millis(20);
/// A page's, between two connections.
const PAUSE: Duration = Duration::from_millis(100);
/// Requests that may wait for a peer that has stopped reading. Any more go unanswered.
const BACKLOG: usize = 4096;

/// Several threads use a desk. Each fact is stamped under its lock, so the record is in the order of its times.
pub struct Desk {
    clock: Clock,
    state: Mutex<State>,
    /// Rung when the player wants waking earlier than they last said.
    bell: Notify,
}

struct State {
    id: PeerId,
    is_visitor: bool,
    player: Player,
    recorder: Recorder,
    transcript: Option<Transcript>,
    /// What the transcript has, and the judge has yet to get.
    transcribed: Vec<Tape>,
    /// Kept only if the run has other machines.
    hearsay: Option<Hearsay>,
    /// Changes when the process ends, so that nothing more is heard from it.
    run: Run,
    line: Option<mpsc::Sender<Request>>,
    alarm: Time,
}

/// One life of a peer's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run(u64);

impl Desk {
    pub fn new(venue: &Venue, peer: PeerNo) -> Self {
        let (population, clock) = (&venue.population, venue.clock);
        let id = population.identity(peer).id();
        let hearsay = (venue.network.plan().machines() > 1).then(Hearsay::default);
        let (player, recorder) = (Player::new(population, peer, id), stage::judging::recorder(population, peer, id));
        let (transcript, transcribed) = (venue.transcript.clone(), Vec::new());
        let state = State {
            id,
            is_visitor: population.is_visitor(peer),
            player,
            recorder,
            transcript,
            transcribed,
            hearsay,
            run: Run(0),
            line: None,
            alarm: Time::NEVER,
        };
        Self { clock, state: Mutex::new(state), bell: Notify::new() }
    }

    pub fn record(&self, write: impl FnOnce(&mut Recorder, Time)) {
        let mut state = self.state.lock();
        write(&mut state.recorder, self.clock.now());
        state.transcribe();
    }

    /// The facts since the last call.
    pub fn take_tapes(&self) -> Vec<Tape> {
        let State { recorder, transcribed, .. } = &mut *self.state.lock();
        transcribed.drain(..).chain(recorder.take()).collect()
    }

    /// Lets the player do something, and carries out their moves.
    pub fn play(&self, act: impl FnOnce(&mut Player, Time, &mut Vec<Move>)) {
        self.turn(&mut self.state.lock(), |state, now, moves| act(&mut state.player, now, moves));
    }

    /// Where the player is, if they can act.
    pub fn cell(&self) -> Option<CellId> {
        let player = &self.state.lock().player;
        player.sight().filter(|_| player.can_act()).map(|sight| sight.position.cell)
    }

    /// A peer has fallen silent, perhaps on another machine. Probes if it is said to coordinate this player's cell.
    pub fn suspect(&self, silent: PeerId) {
        self.turn(&mut self.state.lock(), |State { id, player, hearsay, .. }, now, _| {
            if hearsay.as_ref().zip(player.sight()).is_some_and(|(said, sight)| said.should_probe(*id, sight, silent)) {
                player.probe(now);
            }
        });
    }

    pub fn process_started(&self) -> Run {
        let mut state = self.state.lock();
        state.recorder.life(self.clock.now(), Life::Started);
        state.transcribe();
        state.run
    }

    pub fn process_stopped(&self) {
        let mut state = self.state.lock();
        state.recorder.life(self.clock.now(), Life::Stopped);
        state.transcribe();
        state.run.0 += 1;
        state.hang_up();
    }

    /// Wakes the player whenever something falls due, for ever.
    pub async fn keep_time(self: Arc<Self>) {
        loop {
            let alarm = {
                let mut state = self.state.lock();
                self.turn(&mut state, |state, now, moves| state.player.wake(now, moves));
                state.alarm = state.player.next_wake();
                state.alarm
            };
            if alarm == Time::NEVER {
                self.bell.notified().await;
            } else {
                let _ = timeout_at(self.clock.instant(alarm).into(), self.bell.notified()).await;
            }
        }
    }

    /// Keeps a connection to the peer of `folder` for as long as this run of it lasts.
    pub async fn attend(self: Arc<Self>, run: Run, folder: PathBuf) {
        while self.state.lock().run == run {
            if let Ok(address) = Address::in_folder(&folder)
                && let Ok(connection) = Connection::open(&address).await
            {
                self.converse(run, connection).await;
            }
            sleep(KNOCK_EVERY).await;
        }
    }

    /// The same for a visitor, with whichever door takes it.
    pub async fn visit(self: Arc<Self>, run: Run, visit: Visit) {
        loop {
            if let Ok(connection) = visit.connect().await {
                self.converse(run, connection).await;
                let joining = Reply::Waiting { why: api::Wait::Joining };
                self.turn_during(run, |state, now, _| state.recorder.got(now, &joining));
            }
            sleep(PAUSE).await;
        }
    }

    pub fn is_connected(&self) -> bool {
        self.state.lock().line.is_some()
    }

    async fn converse(&self, run: Run, Connection { mut requests, mut replies, .. }: Connection) {
        let (line, mut waiting) = mpsc::channel(BACKLOG);
        self.turn_during(run, |state, now, moves| {
            state.line = Some(line);
            state.player.connected(now, moves);
        });
        let speak = async {
            while let Some(request) = waiting.recv().await
                && requests.send(&request).await.is_ok()
            {}
        };
        let listen = async {
            while let Ok(reply) = replies.recv().await {
                self.turn_during(run, |state, now, moves| state.hear(now, &reply, moves));
            }
        };
        tokio::select! { () = speak => {}, () = listen => {} }
        self.turn_during(run, |state, _, _| state.hang_up());
    }

    fn turn_during(&self, run: Run, act: impl FnOnce(&mut State, Time, &mut Vec<Move>)) {
        let mut state = self.state.lock();
        if state.run == run {
            self.turn(&mut state, act);
        }
    }

    fn turn(&self, state: &mut State, act: impl FnOnce(&mut State, Time, &mut Vec<Move>)) {
        let (now, mut moves) = (self.clock.now(), Vec::new());
        act(state, now, &mut moves);
        let requests: Vec<_> = moves.into_iter().filter_map(|next| next.record(now, &mut state.recorder)).collect();
        // First, or a power cut could leave an event whose action was never sent.
        state.transcribe();
        requests.into_iter().for_each(|request| state.send(request));
        if state.player.next_wake() < state.alarm {
            self.bell.notify_one();
        }
    }
}

impl State {
    fn hear(&mut self, now: Time, reply: &Reply, moves: &mut Vec<Move>) {
        if !Hearsay::asked_for(reply) {
            let could_act = self.player.can_act();
            self.recorder.got(now, reply);
            self.player.hear(now, reply, moves);
            if self.is_visitor && self.player.can_act() && !could_act {
                self.recorder.has_a_door(now, true);
            }
        }
        if let Some(request) = self.hearsay.as_mut().and_then(|said| said.hear(self.id, self.player.sight(), reply)) {
            self.send(request);
        }
    }

    fn transcribe(&mut self) {
        if let Some(transcript) = &self.transcript {
            self.transcribed.extend(self.recorder.take().inspect(|tape| transcript.note(tape)));
        }
    }

    fn send(&self, request: Request) {
        if let Some(line) = &self.line {
            let _ = line.try_send(request);
        }
    }

    fn hang_up(&mut self) {
        self.line = None;
        self.player.disconnected();
    }
}
