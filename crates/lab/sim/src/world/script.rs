//! Telling a story by hand, in virtual time. The judge still watches all of it.
//!
//! ```no_run
//! # use driftmoor_sim::Sim;
//! # use stage::{PeerNo, scenario::DiskFate};
//! let mut sim = Sim::story("peers.online = 14");
//! let player = PeerNo(0);
//! let coordinator = sim.coordinator(sim.cell_of(player).unwrap()).unwrap();
//! sim.crash(coordinator, DiskFate::UnsyncedLost);
//! sim.say(player, "still here");
//! sim.restart(coordinator);
//! sim.assert_promises_kept();
//! ```

use std::time::Duration;

use api::{Outcome, Reply, Request, Tag};
use peer::{Guard, Key, Note, stored};
use rules::Action;
use stage::scenario::{Direction, DiskFate, Session, Span};
use stage::{
    Arrival, Conditions, Cut, CutId, Move, Order, Overrides, PeerNo, Population, Scenario, Shape, Sight, judging,
};
use wire::{ActionId, Bytes, CellId, Contact, Hash, Invite, MemberId, Packet, PeerId, Planted, Time};

use super::{Options, Rendezvous, Sim};
use crate::{Folder, Loopback, Transcript, Verdict, address};

/// How often a condition is looked at.
const GLANCE: Duration = Duration::from_millis(5);
/// How long a script waits for what must come.
const PATIENCE: Duration = Duration::from_secs(30);

/// Beginning and ending.
impl Sim {
    /// A small world in which nothing happens by itself, and whose players are all in play. `keys` are a scenario's,
    /// such as `"peers.online = 14"` or `"world.start = 'founded'"`. They replace these: 12 peers, cells of 100 KB,
    /// no churn, no actions, and a quarter of an hour to tell the story in.
    pub fn story(keys: &str) -> Self {
        Self::story_with(keys, Planted::default())
    }

    pub fn story_with(keys: &str, planted: Planted) -> Self {
        let mut base = Scenario { warmup: Span::secs(20), duration: Span::secs(900), ..Scenario::default() };
        (base.peers.online, base.world.cell_kb) = (12, 100.0);
        (base.churn.median_session, base.players.actions_per_s) = (Session::Endless, 0.0);
        let scenario = base.with(keys, Overrides::default()).expect("a story's keys are a scenario's");
        let setup = judging::setup(&scenario, "story", judge::Mode::Sim, String::new());
        let options = Options { planted, scripted: true, ..Options::default() };
        let mut sim = Self::new(&scenario, setup, options).expect("nothing is recorded");
        let joined = sim.run_until(scenario.warmup.0 + PATIENCE, |sim| sim.players().all(|peer| sim.is_in_play(peer)));
        assert!(joined, "not every player came into play");
        sim
    }

    /// Lets the world come to rest, audits it, and judges the story.
    pub fn conclude(mut self) -> judge::Report {
        self.obey(Order::Settle);
        self.run_for(PATIENCE);
        self.finish().expect("nothing is recorded")
    }

    /// Concludes, and panics with the judge's proof if a promise was broken.
    pub fn assert_promises_kept(self) {
        let report = self.conclude();
        assert!(report.violations().is_empty(), "{}", report.summary());
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_to(self.now() + span);
    }

    /// Runs until `done`, for at most `limit`, and says whether it came to that.
    #[must_use]
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.now() + limit;
        while !done(self) {
            if self.now() >= end {
                return false;
            }
            self.run_for(GLANCE);
        }
        true
    }
}

/// Doing things to peers.
impl Sim {
    /// Starts a new peer with this one's invite.
    pub fn join(&mut self, inviter: PeerNo) -> PeerNo {
        let peer = self.director.enrol();
        self.obey(Order::Start { peer, arrival: Arrival::New, inviter });
        peer
    }

    pub fn invite(&mut self, inviter: PeerNo) -> Invite {
        self.invite_from(inviter)
    }

    /// Starts a new peer with an invite that was made earlier.
    pub fn join_with(&mut self, invite: Invite) -> PeerNo {
        let peer = self.director.enrol();
        self.make_homes(peer);
        self.engine.with(peer, |host, _| host.invite = Some(invite));
        self.obey(Order::Start { peer, arrival: Arrival::New, inviter: peer });
        peer
    }

    pub fn crash(&mut self, peer: PeerNo, disk: DiskFate) {
        self.obey(Order::Crash { peer, disk });
    }

    /// The same, and then chooses what the rollback guard finds, given what it held. A scenario's reboot leaves nothing
    /// outside the folder, but a real one leaves the counter, and the rollback of a whole disk looks like no copy.
    pub fn crash_leaving(&mut self, peer: PeerNo, disk: DiskFate, guard: impl FnOnce(Guard) -> Guard) {
        let guard = guard(self.engine.host(peer).disk.guard);
        self.crash(peer, disk);
        self.engine.with(peer, |host, _| host.disk.guard = guard);
    }

    pub fn restart(&mut self, peer: PeerNo) {
        let inviter = self.peers().find(|other| self.is_running(*other)).unwrap_or(peer);
        self.obey(Order::Start { peer, arrival: Arrival::Restarted, inviter });
    }

    /// Starts the peer again with a new invite, as its player is told to when nobody in the old one answers.
    pub fn rejoin(&mut self, peer: PeerNo, inviter: PeerNo) {
        let invite = self.invite_from(inviter);
        self.crash(peer, DiskFate::Kept);
        self.restart_with(peer, invite);
    }

    /// Starts a peer that has stopped, with this invite.
    pub fn restart_with(&mut self, peer: PeerNo, invite: Invite) {
        self.engine.with(peer, |host, _| host.invite = Some(invite));
        self.obey(Order::Start { peer, arrival: Arrival::Restarted, inviter: peer });
    }

    /// Lets the peer say goodbye, for as long as it may.
    pub fn leave(&mut self, peer: PeerNo) {
        self.obey(Order::Terminate(peer));
        self.run_for(stage::GRACE);
        self.obey(Order::Vanish(peer));
    }

    pub fn pause(&mut self, peer: PeerNo) {
        self.obey(Order::Pause(peer));
    }

    pub fn resume(&mut self, peer: PeerNo) {
        self.obey(Order::Resume(peer));
    }

    /// From now on, [`DiskFate::Old`] brings back this disk as it is now.
    pub fn back_up(&mut self, peer: PeerNo) {
        self.engine.with(peer, |host, _| host.disk.back_up());
    }

    /// Swaps a stopped peer's disk for its backup, on a machine with this guard. Returns the guard of the other machine.
    pub fn swap_disks(&mut self, peer: PeerNo, guard: Guard) -> Guard {
        let mut left_behind = guard;
        self.engine.with(peer, |host, context| left_behind = host.swap_disks(context.now, guard));
        left_behind
    }

    /// A stopped peer's log is damaged, and its chunks are not.
    pub fn lose_log(&mut self, peer: PeerNo) {
        self.engine.with(peer, |host, context| host.lose_log(context.now));
    }

    /// Flips a bit in one chunk, under a peer that may be running.
    pub fn damage(&mut self, peer: PeerNo, chunk: Hash) {
        self.engine.with(peer, |host, _| host.disk.contents.damage(chunk));
    }

    /// Puts a chunk on a peer's disk behind its back, as if it were among the copies of an earlier day.
    pub fn copy_chunk(&mut self, from: PeerNo, to: PeerNo, chunk: Hash) {
        let blob = self.engine.host(from).disk.contents.clone().read(chunk).expect("the chunk is whole there");
        self.engine.with(to, |host, _| host.disk.contents.store(blob.name(), blob));
    }

    /// Gives the peer its sound conditions, with these changes.
    pub fn condition(&mut self, peer: PeerNo, change: impl FnOnce(&mut Conditions)) {
        let mut conditions = Conditions::sound(&self.population.traits(peer));
        change(&mut conditions);
        self.obey(Order::Condition { peer, conditions });
    }

    /// From now on the peer tells just these lies. Its other conditions become sound.
    pub fn have_lie(&mut self, peer: PeerNo, lies: &[peer::Falsehood]) {
        self.condition(peer, |it| it.lies = peer::Falsehoods::of(lies));
    }

    /// Tells a running peer of its owner's limits. Nothing enforces them.
    pub fn limit(&mut self, peer: PeerNo, limits: peer::Limits) {
        self.engine.with(peer, |host, _| host.set_limits(limits));
    }

    /// From now on the peer has time for only so many datagrams a second, read and sent together.
    pub fn starve(&mut self, peer: PeerNo, datagrams_per_s: u32) {
        self.engine.with(peer, |host, _| host.processor.per_datagram = Duration::from_secs(1) / datagrams_per_s);
    }

    /// From now on the peer's router lets in any port of an address that it has sent to.
    pub fn filter_by_address(&mut self, peer: PeerNo) {
        self.engine.with(peer, |host, _| host.filter_by_address());
    }

    /// How many datagrams the peer has read and sent so far.
    pub fn datagrams(&mut self, peer: PeerNo) -> u64 {
        self.engine.with(peer, |host, _| host.processor.datagrams)
    }

    /// Cuts these peers off from all others.
    pub fn partition(&mut self, who: &[PeerNo], direction: Direction) -> CutId {
        self.cut(who, Shape::Partition(direction))
    }

    /// Cuts these peers off from each other.
    pub fn estrange(&mut self, who: &[PeerNo]) -> CutId {
        self.cut(who, Shape::Flaky)
    }

    fn cut(&mut self, who: &[PeerNo], shape: Shape) -> CutId {
        let id = CutId(self.now().0 << 16 | self.engine.network.cuts.iter().count() as u64);
        self.obey(Order::Cut(Cut::new(id, shape, 1.0, who)));
        id
    }

    pub fn mend(&mut self, cut: CutId) {
        self.obey(Order::Mend(cut));
    }

    /// Gives the world the model of the DHT from now on, if its scenario has none.
    pub fn open_rendezvous(&mut self) {
        if self.rendezvous.is_none() {
            let mut rendezvous = Rendezvous::empty(&self.population);
            self.peers().for_each(|peer| rendezvous.on_start(self.now(), peer));
            self.rendezvous = Some(rendezvous);
        }
    }

    /// The same, but only these peers find anybody by it.
    pub fn open_rendezvous_for(&mut self, peers: Vec<PeerNo>) {
        if self.rendezvous.is_none() {
            self.open_rendezvous();
            self.rendezvous.as_mut().expect("it has just been opened").only_for = Some(peers);
        }
    }

    /// Shows every packet to `see` from now on, in place of any earlier one.
    pub fn intercept(&mut self, see: impl Fn(Time, PeerNo, PeerNo, &Packet) -> Verdict + Send + Sync + 'static) {
        self.engine.network.intercept = Some(std::sync::Arc::new(see));
        self.engine.with_all(|host, context| {
            host.install_intercept(context.network);
            None::<()>
        });
    }

    /// Has a peer do what its own code never would: see [`peer::hostile`].
    pub fn tamper(&mut self, peer: PeerNo, tamper: impl FnOnce(&mut peer::Peer)) {
        self.engine.with(peer, |host, context| host.tamper(context, tamper));
    }

    /// Hands a peer a packet at once, such as an old one that was intercepted.
    pub fn inject(&mut self, from: PeerNo, to: PeerNo, packet: Packet) {
        let from = self.contact(from);
        self.engine.with(to, |host, context| host.inject(context, from, packet));
    }

    /// Hands a peer these packets and the signal to leave all in one turn, as when it has been held up.
    pub fn terminate_after(&mut self, peer: PeerNo, packets: Vec<(PeerNo, Packet)>) {
        let packets = packets.into_iter().map(|(from, packet)| (self.contact(from), packet)).collect();
        self.engine.with(peer, |host, context| host.terminate_after(context, packets));
    }
}

/// Playing.
impl Sim {
    /// Sends an action, which the player retries for as long as its outcome is unknown.
    pub fn send(&mut self, peer: PeerNo, action: Action) -> ActionId {
        let now = self.now();
        self.engine.with(peer, |host, context| host.play(context, |player, moves| player.act(now, action, moves)))
    }

    pub fn forget_what_was_seen(&mut self, peer: PeerNo) {
        self.engine.with(peer, |host, _| host.player.forget_what_was_seen());
    }

    /// Sends an action, and waits for its first outcome.
    pub fn act(&mut self, peer: PeerNo, action: Action) -> Outcome {
        let id = self.send(peer, action);
        assert!(self.run_until(PATIENCE, |sim| sim.outcome(peer, id).is_some()), "{peer} never answered action {id}");
        self.outcome(peer, id).expect("it has come")
    }

    pub fn say(&mut self, peer: PeerNo, text: &str) -> Outcome {
        self.act(peer, Action::Say { text: text.into() })
    }

    /// Sends any request on the player's connection.
    pub fn request(&mut self, peer: PeerNo, request: Request) {
        let due = self.now();
        self.engine.with(peer, |host, context| host.play(context, |_, moves| moves.push(Move::Send { due, request })));
    }

    /// Sends a request with a fresh tag, and waits for the reply to it.
    pub fn ask(&mut self, peer: PeerNo, request: impl FnOnce(Tag) -> Request) -> Reply {
        let from = self.transcript(peer).replies.len();
        // The player counts its own tags up from 1.
        let asked = Tag::MAX - from as Tag;
        self.request(peer, request(asked));
        let answer = |sim: &Self| {
            let mut replies = sim.transcript(peer).replies[from..].iter().map(|(_, reply)| reply);
            replies.find(|reply| tag_of(reply) == Some(asked)).cloned()
        };
        assert!(self.run_until(PATIENCE, |sim| answer(sim).is_some()), "{peer} never answered");
        answer(self).expect("it has come")
    }
}

/// Looking on.
impl Sim {
    pub fn population(&self) -> &Population {
        &self.population
    }

    pub fn cells_that_lack_an_open_peer(&self) -> Vec<CellId> {
        self.judge.cells_that_lack_an_open_peer()
    }

    /// All that there have been, running or not.
    pub fn peers(&self) -> impl Iterator<Item = PeerNo> + use<> {
        (0..self.engine.len() as u32).map(PeerNo)
    }

    /// The same, but for those that are always on or turned away.
    pub fn players(&self) -> impl Iterator<Item = PeerNo> + use<> {
        let population = self.population.clone();
        self.peers().filter(move |peer| !population.is_always_on(*peer) && !population.is_turned_away(*peer))
    }

    pub fn id(&self, peer: PeerNo) -> PeerId {
        self.engine.network.ids[peer.index()]
    }

    pub fn number(&self, id: PeerId) -> PeerNo {
        self.engine.network.numbers[&id]
    }

    /// `None` for a key that a liar has made up.
    pub fn owner_of(&self, id: PeerId) -> Option<PeerNo> {
        self.engine.network.numbers.get(&id).copied()
    }

    /// Among the cell's voters. [`voters`](Self::voters) leaves them out.
    pub fn made_up_voters(&self, cell: CellId) -> usize {
        self.judge.voters(cell).len() - self.voters(cell).len()
    }

    pub fn contact(&self, peer: PeerNo) -> Contact {
        Contact::new(self.id(peer), address::main(self.population.addresses(), peer))
    }

    /// Those named by the invite that this peer came with, and by one that it would give now.
    pub fn acquaintances(&mut self, peer: PeerNo) -> Vec<PeerNo> {
        let invites = self.engine.with(peer, |host, context| [host.invite.clone(), host.make_invite(context)]);
        invites.into_iter().flatten().flat_map(|invite| invite.contacts).filter_map(|it| self.owner_of(it.id)).collect()
    }

    /// The last that it was started with.
    pub fn invite_of(&self, peer: PeerNo) -> Option<&Invite> {
        self.engine.host(peer).invite.as_ref()
    }

    /// `None` unless it has a process.
    pub fn peer(&self, peer: PeerNo) -> Option<&peer::Peer> {
        self.engine.host(peer).peer()
    }

    pub fn admission(&self, peer: PeerNo) -> api::Admission {
        self.peer(peer).expect("it has a process").admission()
    }

    pub fn is_running(&self, peer: PeerNo) -> bool {
        self.engine.host(peer).is_running()
    }

    /// Whether the peer, since it last started, has shown its player a cell.
    pub fn is_in_play(&self, peer: PeerNo) -> bool {
        self.engine.host(peer).player.can_act()
    }

    /// The cell as this peer's player last saw it, with their satchel.
    pub fn sight(&self, peer: PeerNo) -> Option<&Sight> {
        self.engine.host(peer).player.sight()
    }

    pub fn cell_of(&self, peer: PeerNo) -> Option<CellId> {
        self.sight(peer).map(|sight| sight.position.cell)
    }

    /// From now on, keeps all that this peer says. A story does so for every peer.
    pub fn listen_to(&mut self, peer: PeerNo) {
        self.engine.with(peer, |host, _| _ = host.transcript.get_or_insert_default());
    }

    pub fn transcript(&self, peer: PeerNo) -> &Transcript {
        self.engine.host(peer).transcript.as_ref().expect("call `listen_to` first")
    }

    /// The latest answer to this action.
    pub fn outcome(&self, peer: PeerNo, action: ActionId) -> Option<Outcome> {
        self.transcript(peer).replies.iter().rev().find_map(|(_, reply)| match reply {
            Reply::Outcome { id, outcome } if *id == action => Some(*outcome),
            _ => None,
        })
    }

    /// Everybody's notes, in the order of their times.
    pub fn notes(&self) -> Vec<(Time, PeerNo, Note)> {
        let of = |peer| self.transcript(peer).notes.iter().map(move |(at, note)| (*at, peer, *note));
        let mut notes: Vec<_> = self.peers().flat_map(of).collect();
        notes.sort_by_key(|(at, ..)| *at);
        notes
    }

    /// The judge, brought up to now.
    pub fn judge(&mut self) -> &judge::Judge {
        self.feed();
        &self.judge
    }

    pub fn note_promised(&mut self, cell: CellId) {
        self.judge.note_promised(cell);
    }

    pub fn note_erasure(&mut self, cell: CellId, player: PeerId) {
        self.judge.note_erasure(cell, player);
    }

    pub fn coordinator(&mut self, cell: CellId) -> Option<PeerNo> {
        self.judge().coordinator(cell).map(|id| self.number(id))
    }

    /// As of a second ago at most; call [`judge`](Self::judge) first to have them as of now.
    pub fn voters(&self, cell: CellId) -> Vec<PeerNo> {
        self.judge.voters(cell).into_iter().filter_map(|id| self.owner_of(id)).collect()
    }

    pub fn seat(&self, cell: CellId, voter: PeerNo) -> Option<MemberId> {
        self.judge.seat(cell, self.id(voter))
    }

    /// The cell in which this peer's disk last saw its player, if it remembers any.
    pub fn last_played_in(&self, peer: PeerNo) -> Option<CellId> {
        let wanted = stored::whereabouts_key();
        let shelf = self.engine.host(peer).disk.contents.shelf(wanted.shelf);
        shelf.iter().find(|(key, _)| *key == wanted).and_then(|(_, value)| stored::whereabouts(value))
    }

    pub fn is_whole(&self, peer: PeerNo, chunk: Hash) -> bool {
        self.engine.host(peer).disk.contents.clone().read(chunk).is_some()
    }

    /// What is durable of this cell on this peer's disk, for [`peer::stored`] to read.
    pub fn shelf(&self, peer: PeerNo, cell: CellId) -> Vec<(Key, Bytes)> {
        self.engine.host(peer).disk.contents.shelf(stored::group_key(cell).shelf)
    }

    /// Copies of these peers' disks, on machines that have yet to start. The world itself goes on unchanged.
    pub fn copy_to_loopback(&self, peers: &[PeerNo]) -> Loopback {
        let folder = |&peer| {
            let host = self.engine.host(peer);
            let mut contents = host.disk.contents.clone();
            Folder {
                game: host.game,
                identity: self.population.identity(peer),
                world: *self.population.world(),
                addr: self.contact(peer).addr,
                invite: host.invite.clone(),
                records: contents.records.iter().collect(),
                chunks: contents.chunks().iter().filter_map(|it| Some((it.hash, contents.read(it.hash)?))).collect(),
                guard: host.disk.guard,
            }
        };
        Loopback::new(crate::clock::date(self.now(), 0), peers.iter().map(folder))
    }
}

fn tag_of(reply: &Reply) -> Option<Tag> {
    match reply {
        Reply::Look { tag, .. }
        | Reply::Audit { tag, .. }
        | Reply::Read { tag, .. }
        | Reply::Peek { tag, .. }
        | Reply::Posted { tag, .. }
        | Reply::Inbox { tag, .. }
        | Reply::Located { tag, .. }
        | Reply::Status { tag, .. }
        | Reply::Invitations { tag, .. }
        | Reply::Forecast { tag, .. }
        | Reply::Bans { tag, .. }
        | Reply::Ordered { tag, .. }
        | Reply::Overview { tag, .. }
        | Reply::Vouched { tag, .. }
        | Reply::Invite { tag, .. } => Some(*tag),
        Reply::Error { tag, .. } => *tag,
        _ => None,
    }
}
