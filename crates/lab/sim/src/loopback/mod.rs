//! Runs a few peers from any disks, in virtual time, on a perfect network.
//!
//! A [`Sim`](crate::Sim) draws its own keys and addresses, has one world, and its judge must see that from the beginning. This is
//! for what it cannot run: worlds that an earlier release stored, and successors.

mod doors;
mod succession;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use api::{Outcome, Reply, Request, Scene, Status};
use peer::{Boot, ClientId, Edit, Effect, Guard, Input, Key, Origin, Peer};
use rules::Action;
use wire::{ActionId, Blob, Bytes, Contact, Hash, Identity, Invite, Planted, PlayerId, Time, World};

pub use self::doors::Page;

const CLIENT: ClientId = ClientId(1);
/// Of a datagram, and of anything that a disk does.
const DELAY: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(90);
/// On a peer's own shelf.
const FIRST_SLOT_SINCE_SERIALS: u64 = 29;

pub struct Loopback {
    /// At the beginning.
    date: Duration,
    machines: Vec<Machine>,
    now: Time,
    under_way: VecDeque<(Time, usize, Delivery)>,
    tag: api::Tag,
}

enum Delivery {
    Datagram(SocketAddr, Vec<u8>),
    Input(Input),
}

/// All that one peer keeps.
#[derive(Clone)]
pub struct Folder {
    /// That of the program which is installed.
    pub game: &'static dyn game::Game,
    pub identity: Identity,
    pub world: World,
    pub addr: SocketAddr,
    pub invite: Option<Invite>,
    pub records: BTreeMap<Key, Bytes>,
    pub chunks: BTreeMap<Hash, Blob>,
    pub guard: Guard,
}

impl Folder {
    /// For [`peer::stored`] to read.
    pub fn shelf(&self, cell: wire::CellId) -> Vec<(Key, Bytes)> {
        let key = |slot| Key { slot, ..peer::stored::group_key(cell) };
        self.records.range(key(0)..=key(u64::MAX)).map(|(key, value)| (*key, value.clone())).collect()
    }

    fn contact(&self) -> Contact {
        Contact::new(self.identity.id(), self.addr)
    }
}

struct Machine {
    folder: Folder,
    process: Option<Peer>,
    is_always_on: bool,
    wake: Time,
    replies: Vec<Reply>,
    is_online: bool,
    deaf_to: Option<usize>,
    door: Option<wire::DoorUrl>,
    has_udp: bool,
    page: Option<Page>,
}

impl Machine {
    fn new(folder: Folder) -> Self {
        Self {
            folder,
            process: None,
            is_always_on: false,
            wake: Time::NEVER,
            replies: Vec::new(),
            is_online: true,
            deaf_to: None,
            door: None,
            has_udp: true,
            page: None,
        }
    }

    /// Gives what the disk answers.
    fn carry_out(&mut self, effect: Effect) -> Option<Input> {
        match effect {
            Effect::Write(batch) => {
                self.folder.guard.keep(&batch);
                for edit in batch.edits {
                    match edit {
                        Edit::Put(key, value) => _ = self.folder.records.insert(key, value),
                        Edit::Erase { shelf, slots } => {
                            self.folder.records.retain(|key, _| key.shelf != shelf || !slots.contains(&key.slot))
                        }
                    }
                }
                return Some(Input::Written { seq: batch.seq });
            }
            Effect::StoreChunk(name, blob) => {
                self.folder.chunks.insert(name.hash, blob);
                return Some(Input::ChunkStored(name.hash));
            }
            Effect::ReadChunk(hash) => return Some(Input::ChunkRead(hash, self.folder.chunks.get(&hash).cloned())),
            Effect::ReadPart(_) | Effect::Restore(_) => {}
            Effect::EraseChunk(hash) => _ = self.folder.chunks.remove(&hash),
            Effect::Reply(_, reply) => self.replies.push(reply.decode::<next::Next>()),
            Effect::Exit => (self.process, self.wake) = (None, Time::NEVER),
            _ => {}
        }
        None
    }
}

impl Loopback {
    /// Nobody runs yet.
    pub fn new(date: Duration, folders: impl IntoIterator<Item = Folder>) -> Self {
        let machines = folders.into_iter().map(Machine::new).collect();
        Self { date, machines, now: Time(0), under_way: VecDeque::new(), tag: 0 }
    }

    pub fn add(&mut self, folder: Folder) {
        self.machines.push(Machine::new(folder));
    }

    pub fn folder(&self, peer: usize) -> &Folder {
        &self.machines[peer].folder
    }

    pub fn date(&self) -> Duration {
        self.date + (self.now - Time(0))
    }

    pub fn everybody(&self) -> Vec<usize> {
        (0..self.machines.len()).collect()
    }

    pub fn id(&self, peer: usize) -> PlayerId {
        self.folder(peer).identity.id()
    }

    /// From its next start on.
    pub fn set_always_on(&mut self, peer: usize) {
        self.machines[peer].is_always_on = true;
    }

    /// Until it stops.
    pub fn limit(&mut self, peer: usize, limits: peer::Limits) {
        self.machines[peer].process.as_mut().expect("it runs").set_limits(limits);
    }

    /// Everybody has the next release from their next start on.
    pub fn update(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.folder.game = &next::Next);
    }

    pub fn found(&mut self, founder: usize) {
        self.boot(founder, Origin::Found);
    }

    pub fn start(&mut self, peers: &[usize]) {
        for &peer in peers {
            self.boot(peer, self.folder(peer).invite.clone().map_or(Origin::Return, Origin::Invited));
        }
    }

    fn boot(&mut self, peer: usize, origin: Origin) {
        let identity = self.key_to_run(peer);
        let Folder { game, world, addr, records, chunks, guard, .. } = self.folder(peer).clone();
        let boot = Boot {
            game,
            identity,
            world,
            addr,
            name: format!("p{peer}"),
            origin,
            date: self.date(),
            entropy: u128::from(self.now.0) << 64 | peer as u128,
            records: records.into_iter().collect(),
            chunks: chunks.values().map(Blob::name).collect(),
            guard,
            planted: Planted::default(),
        };
        let is_always_on = self.machines[peer].is_always_on;
        let process = self.machines[peer].process.insert(Peer::boot(self.now, boot).expect("the folder opens"));
        process.allow_stand_ins();
        is_always_on.then(|| process.set_always_on());
        self.set_up_doors(peer);
        self.connect(peer);
        self.request(peer, Request::Subscribe { resume: None, seen: Vec::new() });
    }

    /// Has these peers say goodbye at the same moment, and waits until they have gone.
    pub fn leave(&mut self, peers: &[usize]) {
        peers.iter().for_each(|&peer| self.step(peer, Some(Delivery::Input(Input::Leave))));
        while peers.iter().any(|&peer| self.machines[peer].process.is_some()) {
            self.run_for(DELAY);
        }
    }

    pub fn kill(&mut self, peers: &[usize]) {
        for &peer in peers {
            (self.machines[peer].process, self.machines[peer].wake) = (None, Time::NEVER);
        }
        self.under_way.retain(|(_, to, _)| !peers.contains(to));
    }

    /// The process stays, until it is killed.
    pub fn say_goodbye(&mut self, peer: usize) {
        self.step(peer, Some(Delivery::Input(Input::Leave)));
    }

    /// While a machine is offline, all datagrams to it and from it are lost.
    pub fn set_online(&mut self, peer: usize, is_online: bool) {
        self.machines[peer].is_online = is_online;
    }

    /// From now on, all datagrams from the one to the other are lost.
    pub fn block(&mut self, from: usize, to: usize) {
        self.machines[to].deaf_to = Some(from);
    }

    /// The datagrams that this peer has under way arrive only after `meanwhile`.
    pub fn delay_datagrams_of(&mut self, peer: usize, meanwhile: impl FnOnce(&mut Self)) {
        let addr = self.folder(peer).addr;
        let is_held = |(.., delivery): &(_, _, _)| matches!(delivery, Delivery::Datagram(from, _) if *from == addr);
        let held;
        (held, self.under_way) = std::mem::take(&mut self.under_way).into_iter().partition(is_held);
        meanwhile(self);
        self.under_way.extend(held.into_iter().map(|(_, to, datagram)| (self.now + DELAY, to, datagram)));
    }

    /// Gives a stopped peer an address that nobody knows.
    pub fn move_house(&mut self, peer: usize) {
        self.machines[peer].folder.addr.set_port(1);
    }

    /// Kills these peers, and starts each on another port.
    pub fn restart_elsewhere(&mut self, peers: &[usize]) {
        self.kill(peers);
        for &peer in peers {
            let addr = &mut self.machines[peer].folder.addr;
            addr.set_port(addr.port() + 1);
        }
        self.start(peers);
    }

    pub fn cut_the_power(&mut self, peers: &[usize]) {
        self.kill(peers);
        peers.iter().for_each(|&peer| self.machines[peer].folder.guard.mark = None);
    }

    /// Kills the peer, and puts its whole disk back. Nothing on its machine shows that.
    pub fn roll_back(&mut self, peer: usize, snapshot: Folder) {
        self.machines[peer].folder = snapshot;
        self.cut_the_power(&[peer]);
    }

    /// Kills these peers, and leaves them only the records that a release without serials wrote.
    pub fn predate_serials(&mut self, peers: &[usize]) {
        let own = |slot| Key { slot, ..peer::stored::friends_key() };
        let later = own(FIRST_SLOT_SINCE_SERIALS)..=own(u64::MAX);
        self.kill(peers);
        for &peer in peers {
            self.machines[peer].folder.records.retain(|key, _| !later.contains(key));
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            let (wake, sleeper) = self.machines.iter().map(|machine| machine.wake).zip(0..).min().unwrap();
            if let Some((at, peer, delivery)) = self.under_way.pop_front_if(|(at, ..)| *at <= wake.min(end)) {
                self.now = self.now.max(at);
                self.step(peer, Some(delivery));
            } else if wake <= end {
                self.now = self.now.max(wake);
                self.step(sleeper, None);
            } else {
                return self.now = end;
            }
        }
    }

    fn step(&mut self, peer: usize, delivery: Option<Delivery>) {
        let date = self.date().as_secs() as u32;
        let (machine, mut effects) = (&mut self.machines[peer], Vec::new());
        let Some(process) = &mut machine.process else { return };
        crate::trace::enter(self.now, stage::PeerNo(peer as u32));
        match delivery {
            Some(Delivery::Datagram(from, datagram)) => process.receive(self.now, from, &datagram),
            Some(Delivery::Input(input)) => process.handle(self.now, input),
            None => {}
        }
        process.flush(self.now, &mut effects);
        let (key, world) = (&machine.folder.identity, &machine.folder.world);
        while machine.page.as_mut().is_some_and(|page| page.attend(process, (self.now, date), key, world.id())) {
            process.flush(self.now, &mut effects);
        }
        machine.wake = process.next_wake().max(Time(self.now.0 + 1));
        for effect in effects {
            let delivery = match effect {
                Effect::Transmit { to, datagram } => self.route(peer, to, datagram),
                effect => self.machines[peer].carry_out(effect).map(|input| (peer, Delivery::Input(input))),
            };
            self.under_way.extend(delivery.map(|(to, delivery)| (self.now + DELAY, to, delivery)));
        }
    }
}

/// As a client.
impl Loopback {
    pub fn connect(&mut self, peer: usize) {
        self.step(peer, Some(Delivery::Input(Input::ClientCame(CLIENT))));
    }

    pub fn disconnect(&mut self, peer: usize) {
        self.step(peer, Some(Delivery::Input(Input::ClientLeft(CLIENT))));
    }

    pub fn usage(&self, peer: usize) -> link::Usage {
        self.machines[peer].process.as_ref().expect("it runs").usage()
    }

    /// All that it has been told.
    pub fn replies(&self, peer: usize) -> &[Reply] {
        &self.machines[peer].replies
    }

    pub fn request(&mut self, peer: usize, request: Request) {
        if let (Some(page), Request::Act { id, .. }) = (&mut self.machines[peer].page, &request) {
            page.login.note_action(*id);
        }
        self.step(peer, Some(Delivery::Input(Input::Request(CLIENT, request.encode()))));
    }

    /// Asks every few seconds, until a reply is `wanted`.
    pub fn ask<T>(
        &mut self,
        peer: usize,
        request: impl Fn(api::Tag) -> Request,
        wanted: impl Fn(Reply) -> Option<T>,
    ) -> Result<T, String> {
        let (from, end) = (self.replies(peer).len(), self.now + PATIENCE);
        while self.now < end {
            self.tag += 1;
            self.request(peer, request(self.tag));
            for _ in 0..500 {
                if let Some(answer) = self.replies(peer)[from..].iter().cloned().find_map(&wanted) {
                    return Ok(answer);
                }
                self.run_for(DELAY);
            }
        }
        Err(format!("p{peer} asked {:?}, and was last told {:?}", request(0), self.replies(peer).last()))
    }

    pub fn look(&mut self, peer: usize) -> Result<Scene, String> {
        let wanted = |reply| {
            if let Reply::Look { scene, .. } = reply { Some(*scene).filter(|it| it.stale.is_none()) } else { None }
        };
        self.ask(peer, |tag| Request::Look { tag }, wanted)
    }

    /// Starts the peer again with a new invite.
    pub fn rejoin(&mut self, peer: usize, inviter: usize) -> Result<(), String> {
        let wanted = |reply| if let Reply::Invite { invite, .. } = reply { invite.parse().ok() } else { None };
        let invite = self.ask(inviter, |tag| Request::Invite { tag, options: Default::default() }, wanted)?;
        self.machines[peer].folder.invite = Some(invite);
        self.kill(&[peer]);
        self.start(&[peer]);
        Ok(())
    }

    pub fn status(&self, peer: usize) -> Status {
        self.machines[peer].process.as_ref().expect("it runs").status()
    }

    /// The others that it has heard lately.
    pub fn heard_by(&self, peer: usize) -> Vec<PlayerId> {
        let process = self.machines[peer].process.as_ref().expect("it runs");
        (0..self.machines.len()).map(|other| self.id(other)).filter(|&other| process.hears(other)).collect()
    }

    pub fn save(&mut self, peer: usize, action: Action) -> Result<(), String> {
        let next = ActionId(self.look(peer)?.last_action.0 + 1);
        let is_saved = |reply| matches!(reply, Reply::Outcome { id, outcome: Outcome::Saved { .. } } if id == next);
        self.ask(peer, |_| Request::act(next, action.clone(), false), |reply| is_saved(reply).then_some(()))
    }
}
