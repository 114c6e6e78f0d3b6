//! Tapes for a whole running peer, and records for one to start from.
//!
//! The seeds come from a few scenes in the life of a small world. Everybody starts afresh from their disk for each
//! scene, so a tape names its scene and need not repeat those before it.

use std::sync::LazyLock;
use std::time::Duration;

use api::Request;
use peer::{Boot, ClientId, Effect, Guard, Input, Key, Origin, Peer, stored};
use rules::{Action, Direction, Letter};
use store::Records;
use wire::{ActionId, Blob, Bytes, CellId, Contact, Data, Hash, Invite, Map, Packet, Planted, Time, World};

use crate::kinds;
use crate::tape::{self, CAST, Company, Core, IDENTITIES, NEXT, contact};

/// The coordinator's of a whole thaw.
pub const MAX_TAPE: usize = 64 << 10;
const CLIENT: ClientId = ClientId(0);
/// Long enough that a message can find a write under way.
const DISK_TIME: Duration = Duration::from_millis(2);
/// The orders to say goodbye, and to have [`WARD`] thawed. Every other order is a request in JSON.
const LEAVE: &[u8] = b"leave";
const GIVE_UP: &[u8] = b"give up";
/// It is born in the course of the story.
const WARD: CellId = CellId(2);

pub fn world() -> World {
    World { admission: wire::Admission::Relaxed, sandbox: true, thaws: true, ..World::new([1; 32], 2, 3) }
        .founded_by(contact(0).id)
}

pub fn invite() -> Invite {
    let founder = wire::Lineage::of_founder(&world(), contact(0).id).expect("the first peer is the founder");
    let (code, permit) =
        wire::Permit::issue(&IDENTITIES[0], &founder, Default::default(), &mut wire::Secrets::from_seed(&[]));
    Invite {
        world: world(),
        rules: rules::id(),
        code,
        permit: Some(Box::new(permit)),
        cell: CellId(0),
        contacts: vec![contact(0)],
        names: Vec::new(),
        expelled: 0,
        doors: Vec::new(),
    }
}

/// All whom [`invite`] admits.
fn branch() -> wire::Branch {
    let founder = wire::Lineage::of_founder(&world(), contact(0).id).expect("the first peer is the founder");
    founder.branch_of(invite().permit.expect("it is a long invite").stub.grant.key)
}

#[derive(Clone, Default)]
struct Disk {
    records: Records,
    chunks: Map<Hash, Blob>,
    guard: Guard,
}

/// The least shell round a peer.
struct Home {
    peer: Peer,
    now: Time,
    disk: Disk,
    completions: Vec<Input>,
    completed_at: Time,
    sent: Vec<(Contact, Packet)>,
    requests: Vec<Request>,
}

impl Home {
    /// `entropy` must be the same whenever a tape is played.
    fn boot(me: usize, entropy: usize, disk: Disk) -> Option<Self> {
        let boot = Boot {
            game: &rules::Driftmoor,
            date: Default::default(),
            identity: IDENTITIES[me].clone(),
            world: world(),
            addr: contact(me).addr,
            name: "Ada".into(),
            origin: if me == 0 { Origin::Found } else { Origin::Invited(invite()) },
            entropy: entropy as u128,
            records: Vec::from_iter(disk.records.0.clone()),
            chunks: disk.chunks.values().map(Blob::name).collect(),
            guard: disk.guard,
            planted: Planted::default(),
        };
        let (now, completions, sent, requests) = Default::default();
        let mut peer = Peer::boot(now, boot).ok()?;
        peer.set_filter(Some(Box::new(|_, _| false)));
        let mut home = Self { peer, now, disk, completions, completed_at: Time::NEVER, sent, requests };
        home.give(Input::ClientCame(CLIENT));
        Some(home)
    }

    fn give(&mut self, input: Input) {
        self.peer.handle(self.now, input);
        self.flush();
    }

    fn flush(&mut self) {
        let mut effects = Vec::new();
        self.peer.flush(self.now, &mut effects);
        let Disk { records, chunks, guard } = &mut self.disk;
        for effect in effects {
            match effect {
                Effect::Diverted { to, packet } => self.sent.push((to, packet)),
                Effect::Write(batch) => {
                    guard.keep(&batch);
                    records.extend(batch.edits);
                    self.completions.push(Input::Written { seq: batch.seq });
                }
                Effect::StoreChunk(chunk, contents) => {
                    chunks.insert(chunk.hash, contents);
                    self.completions.push(Input::ChunkStored(chunk.hash));
                }
                Effect::ReadChunk(hash) => self.completions.push(Input::ChunkRead(hash, chunks.get(&hash).cloned())),
                Effect::ReadPart(_) | Effect::Restore(_) => {}
                Effect::EraseChunk(hash) => _ = chunks.remove(&hash),
                _ => {}
            }
        }
        if !self.completions.is_empty() {
            self.completed_at = self.completed_at.min(self.now + DISK_TIME);
        }
    }
}

impl Core for Home {
    fn run_until(&mut self, time: Time) {
        // As in a real shell, time passes even if the peer asks to be woken at once.
        while let wake = self.peer.next_wake().min(self.completed_at).max(self.now + Duration::from_millis(1))
            && wake <= time
        {
            self.now = wake;
            if wake >= self.completed_at {
                self.completed_at = Time::NEVER;
                self.completions.drain(..).for_each(|completion| self.peer.handle(wake, completion));
            }
            self.flush();
        }
    }

    fn receive(&mut self, from: Contact, packet: Packet) {
        self.give(Input::Packet { from, packet });
    }

    fn obey(&mut self, order: &[u8]) {
        match serde_json::from_slice::<Request>(order) {
            Ok(request) => {
                self.give(Input::Request(CLIENT, request.clone().encode()));
                self.requests.push(request);
            }
            Err(_) if order == GIVE_UP => {
                self.peer.give_up_on(WARD);
                self.flush();
            }
            Err(_) if order == LEAVE => self.give(Input::Leave),
            Err(_) => {}
        }
    }

    fn take_sent(&mut self) -> Vec<(Contact, Packet)> {
        std::mem::take(&mut self.sent)
    }
}

/// The scenes so far. A scene has `CAST` places in `starts` and in `tapes`.
#[derive(Default)]
struct Story {
    disks: [Disk; CAST],
    starts: Vec<Disk>,
    tapes: Vec<Vec<Vec<u8>>>,
    packets: Vec<Packet>,
}

impl Story {
    fn scene(&mut self, running: &[usize], plot: impl FnOnce(&mut Company<Home>)) {
        let first = self.starts.len();
        self.starts.extend(self.disks.clone());
        let boot = |me| running.contains(&me).then(|| Home::boot(me, first + me, self.disks[me].clone()))?;
        let mut company = Company::new(std::array::from_fn(boot));
        plot(&mut company);
        for (disk, home) in self.disks.iter_mut().zip(company.cores) {
            home.into_iter().for_each(|home| *disk = home.disk);
        }
        self.tapes.extend(company.tapes);
        self.packets.extend(company.packets);
    }
}

fn ask(company: &mut Company<Home>, peer: usize, request: &Request) {
    company.order(peer, &serde_json::to_vec(request).expect("a request is JSON"));
    company.run_for(200);
}

static STORY: LazyLock<Story> = LazyLock::new(|| {
    let (mut story, mut ids) = (Story::default(), (1..).map(ActionId));
    let mut act = |company: &mut Company<Home>, peer, action| {
        ask(company, peer, &Request::act(ids.next().expect("they never end"), action, false))
    };
    let data = Data("a few bytes".into());

    // A world is founded, and two join it.
    story.scene(&[0, 1, 2], |company| company.run_for(9000));
    // They play.
    story.scene(&[0, 1, 2], |company| {
        ask(company, 1, &Request::Subscribe { resume: None, seen: Vec::new() });
        company.run_for(1400);
        act(company, 1, Action::Gather { node: None });
        act(company, 2, Action::Paint { data: data.clone() });
        act(company, 0, Action::Write { data: data.clone() });
        act(company, 1, Action::Say { text: "hello".into() });
        ask(company, 2, &Request::Look { tag: 1 });
        ask(company, 1, &Request::Audit { tag: 2, cell: CellId(0) });
    });
    // They travel.
    story.scene(&[0, 1, 2], |company| {
        company.run_for(1400);
        for (peer, direction) in [(1, Direction::East), (1, Direction::West), (2, Direction::West)] {
            act(company, peer, Action::Cross { direction });
            company.run_for(600);
        }
        company.run_for(6000);
    });
    // They sail to an island that has yet to be born.
    story.scene(&[0, 1, 2], |company| {
        company.run_for(1400);
        act(company, 1, Action::Sail { cell: WARD });
        company.run_for(2000);
        act(company, 1, Action::Paint { data: data.clone() });
    });
    // They write to each other, look about, and keep copies.
    story.scene(&[0, 1, 2], |company| {
        company.run_for(1400);
        let letter = Letter { sent: 1, text: "hello".into(), home: None, festival: None };
        let (friend, name) = (contact(1).id, String::from("Ada"));
        let copy = Action::KeepCopy { friend, name: name.clone(), letter: letter.clone(), nonce: None };
        for action in [copy, Action::Forget { friend }] {
            ask(company, 2, &Request::Post { tag: 1, nonce: None, to: contact(2).id, action });
        }
        let action = Action::Letter { name, letter, nonce: None };
        for peer in 0..2 {
            ask(company, peer, &Request::Post { tag: 1, nonce: None, to: contact(2).id, action: action.clone() });
            ask(company, peer, &Request::Peek { tag: 2, cell: Some(WARD) });
            ask(company, peer, &Request::Snapshot { tag: 3, cell: WARD });
            ask(company, peer, &Request::Changes { tag: 4 });
            ask(company, peer, &Request::Copy { tag: 5, cell: WARD, have: Data::default() });
        }
    });
    // They make invites.
    story.scene(&[0, 1, 2], |company| {
        company.run_for(1400);
        for peer in 0..3 {
            ask(company, peer, &Request::Invite { tag: 1, options: Default::default() });
            ask(company, peer, &Request::Invitations { tag: 2, maker: contact(0).id });
        }
    });
    // More join. All promise that island to its custodian, and take it back after a restart. Then they do so again, and it is thawed.
    let (before, all) = (story.disks.clone(), Vec::from_iter(0..CAST));
    story.scene(&all, |company| company.run_for(12_000));
    for (promisers, millis) in [(&all[..], 1200), (&[], 3000), (&all, 14_000)] {
        story.scene(&all, |company| {
            company.run_for(2000);
            // The first time, some have yet to find the custodian.
            for _ in 0..2 {
                promisers.iter().for_each(|&peer| company.order(peer, GIVE_UP));
                company.run_for(200);
            }
            company.run_for(millis);
        });
    }
    story.disks = before;
    // A fourth joins, and copies the cells.
    story.scene(&[0, 1, 2, 3], |company| company.run_for(6000));
    // One comes back with an old disk.
    story.disks[2] = Disk { guard: Guard::default(), ..story.starts[CAST + 2].clone() };
    story.scene(&[0, 1, 2, 3], |company| company.run_for(4000));
    // One says goodbye.
    story.scene(&[0, 1, 2, 3], |company| {
        company.run_for(1400);
        company.order(0, LEAVE);
        company.run_for(1600);
    });
    // The founder expels one of its guests.
    let before = story.disks.clone();
    story.scene(&[0, 1, 2, 3], |company| {
        company.run_for(2000);
        let (maker, guest) = (contact(0).id, Some(contact(3).id));
        ask(company, 0, &Request::Expel { tag: 1, maker, invite: branch(), guest });
        company.run_for(2000);
    });
    // It names a moderator, who bans another.
    story.scene(&[0, 1, 2], |company| {
        company.run_for(2000);
        let ban = api::Moderation::Ban { players: vec![contact(2).id], seconds: None };
        for (peer, change) in [(0, api::Moderation::Appoint { player: contact(1).id }), (1, ban)] {
            ask(company, peer, &Request::Moderate { tag: 1, change: Some(change), nonce: None });
            company.run_for(2500);
        }
    });
    story.disks = before.clone();
    // One reports another, whose name the founder erases. Then the reporter takes over.
    story.scene(&[0, 1, 2, 3], |company| {
        company.run_for(2000);
        let (player, key) = (contact(2).id, wire::KeyText::of(&wire::Identity::from_secret([99; 32])));
        let action = Action::Erase { what: rules::Erasure::Name { player }, old: Data::default() };
        ask(company, 1, &Request::Report { tag: 1, player, text: "rude".into() });
        ask(company, 0, &Request::Inbox { tag: 2 });
        ask(company, 0, &Request::Locate { tag: 3, player });
        ask(company, 0, &Request::Intervene { tag: 4, cell: CellId(0), action, nonce: None });
        ask(company, 0, &Request::Resolve { tag: 5, reports: vec![1] });
        let naming = api::Moderation::NameRecoveryKey { key: key.clone() };
        for (peer, change) in [(0, naming), (1, api::Moderation::TakeOver { key, stolen: true })] {
            ask(company, peer, &Request::Moderate { tag: 6, change: Some(change), nonce: None });
        }
    });
    story.disks = before.clone();
    // It names a deputy, and asks for the world's figures.
    story.scene(&[0, 1, 2, 3], |company| {
        company.run_for(2000);
        let amendment = api::Amendment { deputies: Some(vec![contact(1).id]), ..Default::default() };
        ask(company, 0, &Request::Order { tag: 1, amendment, dry_run: false });
        ask(company, 0, &Request::Publish { tag: 2, order: Data::default() });
        ask(company, 0, &Request::Tables { tag: 3 });
        ask(company, 0, &Request::Overview { tag: 4, within_ms: None });
        ask(company, 0, &Request::Collect { tag: 5, what: Data::default() });
        company.run_for(2000);
    });
    story.disks = before;
    // Most are away.
    story.scene(&[1], |company| {
        company.run_for(4000);
        ask(company, 1, &Request::Look { tag: 1 });
        company.run_for(4000);
    });
    // The founder is alone again, and its client asks for all that the protocol's document does.
    for requests in documented("    > ").chunks(4) {
        story.disks = Default::default();
        story.scene(&[0], |company| {
            for request in requests {
                company.run_for(200);
                company.order(0, request);
            }
        });
    }
    story
});

pub fn run(input: &[u8]) {
    play(input);
}

/// Returns the requests that the peer was given.
pub fn play(input: &[u8]) -> Vec<Request> {
    let mut parts = tape::parts(input);
    let Some(&[start]) = parts.next() else { return Vec::new() };
    let start = usize::from(start) % STORY.starts.len();
    let mut home = Home::boot(start % CAST, start, STORY.starts[start].clone()).expect("it wrote this disk itself");
    tape::play(&mut home, start % CAST, parts);
    home.requests
}

/// The tapes of the story, and one for each kind of message that it lacks.
pub fn seeds() -> Vec<Vec<u8>> {
    let told = story_seeds();
    [kinds::the_rest(&told), told].concat()
}

pub fn story_seeds() -> Vec<Vec<u8>> {
    (0..).zip(&STORY.tapes).flat_map(|(start, steps)| kinds::firsts(tape::beginnings(start, steps, MAX_TAPE))).collect()
}

pub fn packets() -> &'static [Packet] {
    &STORY.packets
}

/// Every message of the story that travelled bare, behind the one byte of its frame.
pub fn messages() -> Vec<Vec<u8>> {
    let bare = packets().iter().filter_map(|packet| packet.head.strip_prefix(&[0]));
    let mut messages: Vec<_> = bare.map(<[u8]>::to_vec).collect();
    messages.sort();
    messages.dedup();
    messages
}

/// Each part is a record: its key, and then its value. Checksums keep a disk's own damage from getting this far, but
/// not a mistake of another release's.
pub fn run_records(input: &[u8]) {
    let record = |part| postcard::take_from_bytes(part).ok().map(|(key, value)| (key, Bytes::copy_from_slice(value)));
    let records = Records(tape::parts(input).filter_map(record).collect());
    stored::audit(&rules::Driftmoor, &world(), &records.shelf(0));
    if let Some(mut home) = Home::boot(0, 0, Disk { records, ..Disk::default() }) {
        home.run_until(Time::default() + Duration::from_millis(30));
    }
}

pub fn record_seeds() -> Vec<Vec<u8>> {
    let mut alone = Story::default();
    let mut seeds = Vec::new();
    let requests = documented("    > ");
    for (requests, rest) in requests.chunks(3).zip([200, 12_000].into_iter().cycle()) {
        alone.scene(&[0], |company| {
            company.run_for(1000);
            requests.iter().for_each(|request| company.order(0, request));
            company.run_for(rest);
        });
        seeds.push(alone.disks[0].clone());
    }
    let spell = |(key, value): &(Key, Bytes)| [wire::encode(key), value.clone()].concat();
    let shelves = |disk: &Disk| [0, 1, u32::MAX].map(|shelf| disk.records.shelf(shelf));
    let shelves = STORY.starts.iter().chain(&seeds).flat_map(shelves);
    shelves.map(|shelf| shelf.iter().map(spell).collect::<Vec<_>>().join(NEXT)).collect()
}

/// The examples in the protocol's document, which has every kind of action.
pub fn documented(prompt: &str) -> Vec<Vec<u8>> {
    let lines = include_str!("../../../../docs/PROTOCOL.md").lines();
    lines.filter_map(|line| Some(line.strip_prefix(prompt)?.into())).collect()
}
