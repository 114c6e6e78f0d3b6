//! One home: the shell around one peer, with its player, disk and line. It outlasts the peer's processes.

mod ahead;
mod backing_up;
mod costs;
mod life;
mod line;
mod processor;
mod web;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub use ahead::{Turn, anticipate};
use api::{Reply, Request};
use backing_up::{BACKUP_CLIENT, BackingUp};
use judge::Recorder;
pub use line::{Arrival, Flight, Intercept, Network, Verdict};
use line::{Leg, Line, Meter};
use peer::{ClientId, Effect, Input, Note, Peer};
use processor::Processor;
use stage::scenario::DiskFate;
use stage::{Endpoint, HomeLink, Move, PeerNo, Player, Population, Router, UDP_OVERHEAD};
use wire::{Contact, Invite, Packet, PeerId, Rng, Time};

use crate::breakdown::Diary;
use crate::clock::Clock;
use crate::disk::{ChunkJob, Disk, Shelves};
use crate::{address, trace};

/// The player's connection, the only one that a simulated peer has.
const CLIENT: ClientId = ClientId(1);
/// Datagrams that the kernel keeps for a frozen process.
const SOCKET_BUFFER: usize = 256;

/// All that one peer has told its client and its shell. It is kept only for scripts.
#[derive(Debug, Default)]
pub struct Transcript {
    pub replies: Vec<(Time, Reply)>,
    pub notes: Vec<(Time, Note)>,
}

/// Another game than Driftmoor. The lab's player and judge cannot read it, so a script is the client.
pub struct Guest {
    pub game: &'static dyn game::Game,
    pub replies: Vec<protocol::Reply>,
}

/// What a host is lent while it runs.
pub struct Context<'a> {
    pub now: Time,
    pub network: &'a Network,
    pub scratch: &'a mut Scratch,
}

/// Shared by many hosts, so that it stays in the cache.
#[derive(Default)]
pub struct Scratch {
    /// What has been sent, and not posted yet.
    pub sent: Vec<Flight>,
    /// Those of the host that is running.
    pub arrivals: BinaryHeap<Reverse<Arrival>>,
    effects: Vec<Effect>,
}

struct Process {
    peer: Peer,
    clock: Clock,
    /// When the peer wants its next flush, on the lab's clock.
    wake: Time,
    /// What the lab's clock reads, for a test's intercept.
    lab_time: Option<Arc<AtomicU64>>,
    /// While its `cores` are limited.
    account: Option<costs::Account>,
}

impl Process {
    /// Has the peer do something, and charges its processor for that.
    fn work(&mut self, processor: &mut Processor, now: Time, work: impl FnOnce(&mut Peer)) {
        if processor.cores.is_none() {
            self.account = None;
            return work(&mut self.peer);
        }
        let account = self.account.get_or_insert_with(|| costs::Account::open(&self.peer));
        processor.charge(now, account.run(&mut self.peer, work));
    }

    fn tell_time(&self, now: Time) {
        self.lab_time.iter().for_each(|time| time.store(now.0, Ordering::Relaxed));
    }
}

pub struct Host {
    process: Option<Box<Process>>,
    /// While the process is frozen: what has come for it.
    socket: Option<Vec<Flight>>,
    /// What the peer has yet to be given.
    inputs: Vec<Input>,
    moves: Vec<Move>,
    line: Line,
    web: Option<Box<web::Web>>,
    pub processor: Processor,
    pub disk: Disk,
    shelves: Shelves,
    pub player: Player,
    pub recorder: Recorder,
    pub transcript: Option<Box<Transcript>>,
    pub diary: Option<Box<Diary>>,
    /// The release that its next start runs.
    pub game: &'static dyn game::Game,
    pub guest: Option<Box<Guest>>,
    pub backing_up: Option<Box<BackingUp>>,
    /// The one that it joined with, which is kept beside its key.
    pub invite: Option<Invite>,
    /// The latest that it made.
    made_invite: Option<String>,
    /// From this action on, its player speaks by the next release's new action.
    shouts_from: Option<wire::ActionId>,
    rng: Rng,
}

impl Host {
    pub fn new(population: &Population, no: PeerNo, id: PeerId) -> Self {
        let (link, router) = (HomeLink::new(population, no), Router::new(population.traits(no).nat));
        Self {
            process: None,
            socket: None,
            inputs: Vec::new(),
            moves: Vec::new(),
            line: Line { me: no, link, router, meter: Meter::default(), serial: 0, paths: Default::default() },
            web: None,
            processor: Processor::default(),
            disk: Disk::default(),
            shelves: Shelves::default(),
            player: Player::new(population, no, id),
            recorder: stage::judging::recorder(population, no, id),
            transcript: None,
            diary: None,
            game: &rules::Driftmoor,
            guest: None,
            backing_up: None,
            invite: None,
            made_invite: None,
            shouts_from: None,
            rng: population.rng("host", no),
        }
    }

    pub fn no(&self) -> PeerNo {
        self.line.me
    }

    /// A visitor's is its browser.
    pub fn has_process(&self) -> bool {
        self.process.is_some() || self.open_page_of_a_visitor().is_some()
    }

    fn open_page_of_a_visitor(&self) -> Option<&web::Page> {
        self.web.as_ref()?.page.as_ref().filter(|page| page.is_open())
    }

    /// The door that a visitor plays through.
    pub fn visits(&self) -> Option<PeerNo> {
        self.open_page_of_a_visitor()?.door()
    }

    pub fn is_running(&self) -> bool {
        self.has_process() && self.socket.is_none()
    }

    pub fn next_timer(&self) -> Time {
        let process = self.process.as_ref().filter(|_| self.socket.is_none());
        let timers = |process: &Process| self.processor.next_turn(process.wake.min(self.disk.next_wake()));
        let web = self.web.as_ref().filter(|_| self.socket.is_none());
        let web = web.map_or(Time::NEVER, |web| self.processor.next_turn(web.next_wake()));
        process.map_or(Time::NEVER, |process| timers(process)).min(self.player.next_wake()).min(web)
    }

    /// Does all that falls between `context.now` and `end`. Says how many things that was, and when its next timer is.
    pub fn run(&mut self, context: &mut Context, flights: &[Flight], end: Time) -> (usize, Time) {
        let mut steps = 0;
        loop {
            let arrivals = &mut context.scratch.arrivals;
            let (timer, arrives) = (self.next_timer(), arrivals.peek().map_or(Time::NEVER, |first| first.0.at));
            if timer.min(arrives) >= end {
                return (steps, timer);
            }
            steps += 1;
            context.now = context.now.max(timer.min(arrives));
            trace::enter(context.now, self.no());
            let arrival = (arrives <= timer).then(|| arrivals.pop()).flatten();
            match arrival.map(|Reverse(arrival)| (arrival, &flights[arrival.flight as usize])) {
                Some((arrival, flight)) if arrival.leg == Leg::ToHome => self.let_in(arrival, flight, arrivals),
                Some((_, flight)) => self.deliver(context, flight),
                None => self.wake(context),
            }
        }
    }

    /// Lets a player of a script's, or of the director's, make moves.
    pub fn play<T>(&mut self, context: &mut Context, play: impl FnOnce(&mut Player, &mut Vec<Move>) -> T) -> T {
        let result = play(&mut self.player, &mut self.moves);
        self.react(context);
        result
    }

    /// Sends a request on the client's connection, if there is one, unknown to the player and the judge.
    pub fn tell(&mut self, context: &mut Context, request: protocol::Request) {
        self.inputs.extend(self.process.is_some().then_some(Input::Request(CLIENT, request)));
        self.react(context);
    }

    pub fn outlook(&self) -> Option<peer::Outlook> {
        self.process.as_ref().filter(|_| self.is_running()).map(|process| process.peer.outlook())
    }

    pub fn discover(&mut self, context: &mut Context, contacts: Vec<Contact>) {
        self.inputs.push(Input::Discovered(contacts));
        self.react(context);
    }

    /// Gives the peer a packet that no session carried.
    pub fn inject(&mut self, context: &mut Context, from: Contact, packet: Packet) {
        self.inputs.push(Input::Packet { from, packet });
        self.react(context);
    }

    /// The same for several, and in the same turn tells it to leave.
    pub fn terminate_after(&mut self, context: &mut Context, packets: Vec<(Contact, Packet)>) {
        self.inputs.extend(packets.into_iter().map(|(from, packet)| Input::Packet { from, packet }));
        self.terminate(context);
    }

    /// Shows the network's intercept, if it has one, every packet that this peer sends from now on.
    pub fn install_intercept(&mut self, network: &Network) {
        let Some((process, see)) = self.process.as_mut().zip(network.intercept.clone()) else { return };
        let (me, time) = (self.line.me, process.lab_time.get_or_insert_default().clone());
        let addresses = network.addresses.clone();
        process.peer.set_filter(Some(Box::new(move |to, packet| {
            let now = Time(time.load(Ordering::Relaxed));
            address::endpoint(&addresses, to.addr).is_none_or(|to| see(now, me, to.peer, packet) == Verdict::Pass)
        })));
    }

    /// Has the peer do what its own code never would.
    pub fn tamper(&mut self, context: &mut Context, tamper: impl FnOnce(&mut Peer)) {
        if let Some(process) = &mut self.process {
            tamper(&mut process.peer);
            process.wake = context.now;
        }
        self.react(context);
    }

    pub fn peer(&self) -> Option<&Peer> {
        self.process.as_ref().map(|process| &process.peer)
    }

    /// Asks the peer for an invite, as its player would. It is a long one, since a schedule cannot wait.
    pub fn make_invite(&mut self, context: &mut Context) -> Option<Invite> {
        self.made_invite = None;
        if self.is_running() && self.peer().is_some_and(|peer| peer.admission() == protocol::Admission::Admitted) {
            let options = protocol::InviteOptions { long: Some(true), ..Default::default() };
            self.inputs.push(Input::Request(CLIENT, Request::Invite { tag: 0, options }.encode()));
            self.react(context);
        }
        self.made_invite.take()?.parse().ok()
    }

    fn let_in(&mut self, arrival: Arrival, flight: &Flight, arrivals: &mut BinaryHeap<Reverse<Arrival>>) {
        if self.has_process()
            && (self.is_for_the_web(flight) || self.line.router.inbound(flight.at, flight.from, flight.to.port))
        {
            let copies = self.line.link.receive(flight.at, flight.datagram.len() + UDP_OVERHEAD);
            copies.into_iter().for_each(|at| arrivals.push(Reverse(arrival.let_in(at))));
        }
    }

    fn deliver(&mut self, context: &mut Context, flight: &Flight) {
        if let Some(socket) = &mut self.socket {
            socket.extend((socket.len() < SOCKET_BUFFER).then(|| flight.clone()));
        } else if self.has_process() && !self.processor.keeps(context.now, flight) {
            self.read(context, flight);
            self.react(context);
        }
    }

    fn is_for_the_web(&self, flight: &Flight) -> bool {
        self.web.as_ref().is_some_and(|web| web.takes(flight.to.port))
    }

    fn read(&mut self, context: &mut Context, flight: &Flight) {
        if self.is_for_the_web(flight) {
            return self.read_from_the_web(context, flight);
        } else if self.web.as_ref().is_some_and(|web| web.door.is_some()) && flight.to.port != self.line.router.port() {
            // Its visitor has left meanwhile.
            return;
        }
        let Some(process) = &mut self.process else { return };
        self.processor.charge_datagram(context.now);
        process.tell_time(context.now);
        let (reading, from) = (process.clock.read(context.now), address::of(&context.network.addresses, flight.from));
        process.work(&mut self.processor, context.now, |peer| peer.receive(reading, from, &flight.datagram));
        if let Some(diary) = &mut self.diary {
            diary.note(context.now, process.peer.take_trace(), Some(flight.passage()), &context.network.numbers);
        }
        process.wake = context.now;
    }

    fn wake(&mut self, context: &mut Context) {
        if self.player.next_wake() <= context.now {
            self.player.wake(context.now, &mut self.moves);
        }
        if self.is_running() {
            for flight in self.processor.read(context.now) {
                self.read(context, &flight);
            }
            let Self { disk, shelves, recorder, inputs, diary, .. } = self;
            if let Some((diary, began)) = diary.as_mut().zip(disk.sync_due(context.now)) {
                diary.note_sync(began, context.now);
            }
            disk.finish(
                context.now,
                self.line.link.conditions(),
                &mut |change, contents| shelves.note(context.now, change, contents, recorder),
                inputs,
            );
        }
        self.react(context);
    }

    /// Lets the peer and its player answer each other until neither has more to say, and then sends what came of it.
    fn react(&mut self, context: &mut Context) {
        self.run_peer(context);
        while context.network.has_doors && self.tend_web(context) {
            self.run_peer(context);
        }
    }

    fn run_peer(&mut self, context: &mut Context) {
        let now = context.now;
        loop {
            self.make_moves(now);
            self.drive_backup(now);
            let Some(process) = self.process.as_mut().filter(|_| self.socket.is_none()) else { return };
            if !self.processor.may_run(now) {
                if !self.inputs.is_empty() {
                    process.wake = process.wake.min(now);
                }
                return;
            }
            if self.inputs.is_empty() && process.wake > now {
                return self.processor.end_turn(now);
            }
            trace::enter(now, self.line.me);
            process.tell_time(now);
            let reading = process.clock.read(now);
            let mut effects = std::mem::take(&mut context.scratch.effects);
            process.work(&mut self.processor, now, |peer| {
                self.inputs.drain(..).for_each(|input| peer.handle(reading, input));
                peer.flush(reading, &mut effects);
            });
            if let Some(diary) = &mut self.diary {
                diary.note(now, process.peer.take_trace(), None, &context.network.numbers);
            }
            process.wake = process.clock.alarm(now, process.peer.next_wake());
            effects.drain(..).for_each(|effect| self.carry_out(context, effect));
            context.scratch.effects = effects;
            self.disk.start(now, self.line.link.conditions());
        }
    }

    fn make_moves(&mut self, now: Time) {
        for request in self.moves.drain(..).filter_map(|play| play.record(now, &mut self.recorder)) {
            trace::request(&request, self.player.sight().map(|sight| sight.position.cell));
            let mut request = request.encode();
            if let protocol::Request::Act { id, action, retry, .. } = &mut request {
                // A retry must have the bytes of its first try.
                if !*retry && self.player.sight().is_some_and(|sight| sight.view.rules == next::RULES.version) {
                    self.shouts_from.get_or_insert(*id);
                }
                if self.shouts_from.is_some_and(|first| *id >= first) {
                    *action = next::shout_for(std::mem::take(action));
                }
            }
            match &mut self.web {
                Some(web) if web.page.is_some() => web.request(now, &request),
                _ => self.inputs.extend(self.process.is_some().then_some(Input::Request(CLIENT, request))),
            }
        }
    }

    fn carry_out(&mut self, context: &mut Context, effect: Effect) {
        let (now, network) = (context.now, context.network);
        if self.processor.cores.is_some() {
            self.processor.charge(now, costs::of_writing(&effect));
        }
        match effect {
            _ if self.process.is_none() => {}
            Effect::Transmit { to, datagram } if wire::is_carried(to) => {
                self.follow_door_call(context);
                if let Some(web) = &mut self.web {
                    web.carry(now, to, datagram);
                }
            }
            Effect::Transmit { to, datagram } => {
                self.processor.charge_datagram(now);
                let is_other = |to: &Endpoint| {
                    (to.peer != self.line.me || self.web.as_ref().is_some_and(|web| web.takes(to.port)))
                        && to.peer.index() < network.ids.len()
                };
                if let Some(to) = address::endpoint(&network.addresses, to).filter(is_other) {
                    self.line.transmit(now, to, datagram, network, &mut context.scratch.sent);
                }
            }
            Effect::Exercise { datagrams } => self.processor.charge_exercise(now, datagrams),
            Effect::Diverted { .. } => {}
            Effect::Write(batch) => self.disk.write(batch),
            Effect::StoreChunk(chunk, blob) => self.disk.submit(now, ChunkJob::Store(chunk, blob)),
            Effect::ReadChunk(hash) => self.disk.submit(now, ChunkJob::Read(hash)),
            Effect::ReadPart(_) | Effect::Restore(_) => {}
            Effect::EraseChunk(hash) => self.disk.submit(now, ChunkJob::Erase(hash)),
            Effect::Reply(BACKUP_CLIENT, reply) => {
                if let Some(job) = &mut self.backing_up {
                    job.hear(now, reply, &mut self.inputs);
                }
            }
            Effect::Reply(_, reply) => self.reply(now, reply),
            Effect::Note(note) => {
                trace::note(&note);
                let is_meant =
                    matches!(note, peer::Note::Alarm { trouble: api::Trouble::HaltedByBug | api::Trouble::Bug, .. })
                        && self.peer().is_some_and(|it| it.planted().has(wire::Bug::PanicInRules));
                if !is_meant {
                    self.recorder.note(now, note);
                }
                self.transcript.iter_mut().for_each(|transcript| transcript.notes.push((now, note)));
            }
            Effect::Exit => self.kill(now, DiskFate::Kept),
        }
    }

    fn reply(&mut self, now: Time, reply: protocol::Reply) {
        if let protocol::Reply::Invite { invite, .. } = &reply {
            self.made_invite = Some(invite.clone());
        }
        if let Some(guest) = &mut self.guest {
            return guest.replies.push(reply);
        }
        self.hear(now, reply.decode::<next::Next>());
    }

    fn hear(&mut self, now: Time, reply: Reply) {
        self.recorder.got(now, &reply);
        self.player.hear(now, &reply, &mut self.moves);
        trace::reply(&reply, self.player.sight().map(|sight| sight.position.cell));
        if let Some(transcript) = &mut self.transcript {
            transcript.replies.push((now, reply));
        }
    }
}
