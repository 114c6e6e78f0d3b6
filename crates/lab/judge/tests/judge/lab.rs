//! A tiny honest world, played by the real rules, whose every step a test can take by hand and get wrong.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use api::{Audit, Committed, Outcome, Reply, Request, Scene};
use driftmoor_judge::{
    Happening, Judge, Kind, Life, Machine, Mode, Recorder, Replica, Report, Setup, Share, Transcript, check,
};
use peer::stored::Group;
use rules::{Action, Avatar, Effects, Spot};
use wire::{ActionId, CellId, ChunkRef, Epoch, Hash, Index, MemberId, PeerId, Tick, Time, Version, World};

/// Peers 0 to 8 are the voters of every cell. They do not play.
pub const HOSTS: std::ops::Range<u8> = 0..9;
pub const ADA: u8 = 20;
pub const BOB: u8 = 21;
pub const CY: u8 = 22;
pub const HERE: CellId = CellId(0);
pub const THERE: CellId = CellId(1);
pub const CELLS: u32 = 4;
pub const CELL_BYTES: u64 = 1000;
pub const WALK: Action = Action::Walk { to: Spot::CENTRE };
pub const GATHER: Action = Action::Gather { node: None };

pub fn key(peer: u8) -> PeerId {
    PeerId(Hash::of(&[peer]).0)
}

pub fn say(text: &str) -> Action {
    Action::Say { text: text.to_owned() }
}

pub fn group(cell: CellId, index: u64, voters: impl IntoIterator<Item = u8>) -> Group {
    let voters = voters.into_iter().map(|peer| (MemberId(peer.into()), key(peer))).collect();
    Group { cell, index: Index(index), voters, learners: Vec::new() }
}

/// Tells one story twice. With `wrong` it must break exactly these promises, and without, none.
#[track_caller]
pub fn twins(broken: &[Kind], story: impl Fn(&mut Lab, bool)) {
    twins_in(Lab::setup(), broken, story);
}

#[track_caller]
pub fn twins_in(setup: Setup, broken: &[Kind], story: impl Fn(&mut Lab, bool)) {
    for wrong in [false, true] {
        let mut lab = Lab::with(setup.clone(), None);
        lab.join(ADA, HERE);
        lab.join(BOB, HERE);
        story(&mut lab, wrong);
        let report = lab.finish();
        let mut found: Vec<_> = report.violations().iter().map(|violation| violation.kind).collect();
        found.sort();
        found.dedup();
        assert_eq!(found, if wrong { broken } else { &[] }, "wrong = {wrong}\n{}", report.summary());
        assert_eq!(report.passed(), !wrong);
    }
}

#[derive(Clone)]
pub struct Cell {
    pub game: rules::Cell,
    pub version: Version,
    pub outbound: Vec<api::Outbound>,
}

pub struct Lab {
    /// One for each machine.
    pub judges: Vec<Judge>,
    pub now: Time,
    pub cells: BTreeMap<CellId, Cell>,
    /// Who is sent each cell's events.
    pub watching: BTreeMap<u8, CellId>,
    pub reachable: fn(PeerId, PeerId) -> bool,
    recorders: BTreeMap<u8, Recorder>,
    last_id: ActionId,
    audited: Vec<CellId>,
    /// By machine, if they are kept.
    pub transcripts: Vec<Transcript>,
}

impl Lab {
    pub fn setup() -> Setup {
        Setup {
            scenario: "story".into(),
            about: "A story told by hand".into(),
            mode: Mode::Sim,
            seed: 1,
            peers: 2000,
            cells: CELLS,
            cell_kb: 1,
            commit: "0000000".into(),
            replay: "cargo test".into(),
            timed: Duration::ZERO..Duration::from_secs(200),
            expect: Vec::new(),
            share: None,
        }
    }

    pub fn new() -> Self {
        Self::with(Self::setup(), None)
    }

    pub fn with(setup: Setup, record: Option<&Path>) -> Self {
        let mut lab = Self::seeded(setup, record);
        lab.life(HOSTS, Life::Started);
        lab.wait(1000);
        lab
    }

    /// Before any peer has started.
    pub fn seeded(setup: Setup, record: Option<&Path>) -> Self {
        let (cells, watching, recorders, now, last_id, audited, transcripts) = Default::default();
        let judges = match setup.share {
            None => vec![Judge::new(setup, record).unwrap()],
            Some(Share { of, .. }) => {
                let judge =
                    |index| Judge::new(Setup { share: Some(Share { index, of }), ..setup.clone() }, None).unwrap();
                (0..of).map(judge).collect()
            }
        };
        let mut lab =
            Self { judges, now, cells, watching, reachable: |_, _| true, recorders, last_id, audited, transcripts };
        for cell in (0..CELLS).map(CellId) {
            let mut game = rules::Cell::new(&World { sandbox: true, ..World::new([0; 32], 1, CELLS) }, cell);
            game.furnish(vec![ChunkRef { hash: Hash::of(b"a page"), len: 1000 }], None);
            lab.observe(Happening::Seeded {
                group: group(cell, 1, HOSTS).into(),
                bytes: CELL_BYTES,
                ledger: game.ledger(),
            });
            lab.cells.insert(cell, Cell { game, version: Version(0), outbound: Vec::new() });
        }
        lab
    }

    pub fn recorder(&mut self, peer: u8) -> &mut Recorder {
        self.recorders.entry(peer).or_insert_with(|| Recorder::new(key(peer)))
    }

    pub fn cell(&mut self, cell: CellId) -> &mut Cell {
        self.cells.get_mut(&cell).unwrap()
    }

    pub fn observe(&mut self, happening: Happening) {
        self.judges.iter_mut().for_each(|judge| judge.observe(self.now, happening.clone()));
    }

    /// Lets time pass, and feeds the judge at each whole second.
    pub fn wait(&mut self, ms: u64) {
        let until = self.now + Duration::from_millis(ms);
        for second in self.now.0 / 1_000_000 + 1..=until.0 / 1_000_000 {
            self.now = Time(second * 1_000_000);
            self.feed();
        }
        self.now = until;
    }

    pub fn feed(&mut self) {
        let machines = self.judges.len();
        for (machine, judge) in self.judges.iter_mut().enumerate() {
            let ours = self.recorders.iter_mut().filter(|(peer, _)| usize::from(**peer) % machines == machine);
            let tapes: Vec<_> = ours.filter_map(|(_, recorder)| recorder.take()).collect();
            if let Some(transcript) = self.transcripts.get(machine) {
                tapes.iter().for_each(|tape| transcript.note(tape));
            }
            judge.feed(self.now, tapes, &self.reachable).unwrap();
        }
    }

    pub fn life(&mut self, peers: impl IntoIterator<Item = u8>, life: Life) {
        let now = self.now;
        for peer in peers {
            self.recorder(peer).life(now, life);
            if life == Life::Stopped {
                self.watching.remove(&peer);
            }
        }
    }

    /// A `reboot` says whether it sets the disk back.
    pub fn restart(&mut self, peer: u8, reboot: Option<bool>) {
        self.life([peer], Life::Stopped);
        let now = self.now;
        reboot.inspect(|&is_set_back| self.recorder(peer).rebooted(now, is_set_back));
        self.life([peer], Life::Started);
    }

    pub fn holds(&mut self, peer: u8, group: Group, whole: bool) {
        let now = self.now;
        self.recorder(peer).replica(now, Replica { member: MemberId(peer.into()), group, bytes: CELL_BYTES, whole });
    }

    pub fn ask(&mut self, peer: u8, request: Request) {
        let now = self.now;
        self.recorder(peer).sent(now, now, &request);
    }

    pub fn reply(&mut self, peer: u8, reply: Reply) {
        let now = self.now;
        self.recorder(peer).got(now, &reply);
    }

    pub fn answer(&mut self, peer: u8, id: ActionId, outcome: Outcome) {
        self.reply(peer, Reply::Outcome { id, outcome });
    }

    pub fn subscribe(&mut self, peer: u8) {
        self.ask(peer, Request::Subscribe { resume: None, seen: Vec::new() });
    }

    /// Starts a peer, and creates or wakes its avatar.
    pub fn join(&mut self, peer: u8, cell: CellId) {
        self.life([peer], Life::Started);
        self.subscribe(peer);
        let events = self.change(cell, None, |game, out| match game.holds(key(peer)) {
            true => game.set_present(key(peer), true, out),
            false => game.arrive(Avatar::new(key(peer), ""), cell, None, true, out),
        });
        self.broadcast(cell, &events);
        self.view(peer, cell);
        self.wait(10);
    }

    pub fn scene(&mut self, peer: u8, cell: CellId) -> Box<Scene> {
        let Cell { game, version, .. } = self.cell(cell);
        let (tick, view, satchel) = (game.tick(), game.view(), game.satchel(key(peer)).unwrap_or_default());
        let (stale, coordinator, voters, mural, last_action) = Default::default();
        let (epoch, version) = (Epoch(1), *version);
        Box::new(Scene {
            cell,
            epoch,
            version,
            tick,
            stale,
            coordinator,
            voters,
            view,
            satchel,
            friends: Vec::new(),
            mural,
            last_action,
        })
    }

    pub fn view(&mut self, peer: u8, cell: CellId) {
        let scene = self.scene(peer, cell);
        self.reply(peer, Reply::View { scene });
        self.watching.insert(peer, cell);
    }

    pub fn send(&mut self, peer: u8, action: &Action) -> ActionId {
        self.last_id = self.last_id.next();
        self.ask(peer, Request::act(self.last_id, action.clone(), false));
        self.last_id
    }

    pub fn retry(&mut self, peer: u8, id: ActionId, action: &Action) {
        self.ask(peer, Request::act(id, action.clone(), true));
    }

    /// Changes a cell, and numbers the events. The last of them answers the action `id`.
    pub fn change(
        &mut self,
        cell: CellId,
        id: Option<ActionId>,
        change: impl FnOnce(&mut rules::Cell, &mut Effects),
    ) -> Vec<Committed> {
        let (tick, mut out) = (Tick(self.now.0 / 100_000), Effects::default());
        let Cell { game, version, .. } = self.cell(cell);
        game.advance(tick, &mut out);
        change(game, &mut out);
        let number = |(tick, event): (Tick, rules::Event)| {
            *version = version.next();
            Committed { version: *version, tick, action: id.filter(|_| event.actor().is_some()), event }
        };
        out.events.into_iter().map(number).collect()
    }

    /// Applies a legal action, and tells nobody.
    pub fn commit(&mut self, peer: u8, cell: CellId, id: ActionId, action: &Action) -> Vec<Committed> {
        self.change(cell, Some(id), |game, out| game.act(key(peer), action, out).unwrap())
    }

    pub fn show(&mut self, peer: u8, cell: CellId, events: &[Committed]) {
        let tick = Tick(self.now.0 / 100_000);
        self.reply(peer, Reply::Events { cell, epoch: Epoch(1), tick, events: events.into() });
    }

    pub fn broadcast(&mut self, cell: CellId, events: &[Committed]) {
        for (peer, _) in self.watching.clone().into_iter().filter(|(_, watched)| *watched == cell) {
            self.show(peer, cell, events);
        }
    }

    /// Acknowledges an action as the cell's newest event.
    pub fn acknowledge(&mut self, peer: u8, id: ActionId, cell: CellId) {
        let version = self.cell(cell).version;
        self.answer(peer, id, Outcome::Saved { cell, version });
    }

    /// A whole action, done right in 20 ms.
    pub fn act(&mut self, peer: u8, action: &Action) -> ActionId {
        let (id, cell) = (self.send(peer, action), self.watching[&peer]);
        self.wait(20);
        let events = self.commit(peer, cell, id, action);
        self.broadcast(cell, &events);
        self.acknowledge(peer, id, cell);
        self.wait(10);
        id
    }

    /// The first half of a crossing.
    pub fn depart(&mut self, peer: u8, to: CellId) -> Avatar {
        let (id, from, mut avatar) = (self.send(peer, &Action::Sail { cell: to }), self.watching[&peer], None);
        self.wait(20);
        let events = self.change(from, Some(id), |game, out| avatar = game.depart(key(peer), to, out));
        self.broadcast(from, &events);
        self.acknowledge(peer, id, from);
        self.watching.remove(&peer);
        avatar.unwrap()
    }

    pub fn arrive(&mut self, avatar: &Avatar, from: CellId, to: CellId) {
        let events = self.change(to, None, |game, out| game.arrive(avatar.clone(), from, None, true, out));
        self.broadcast(to, &events);
    }

    pub fn cross(&mut self, peer: u8, to: CellId) {
        let from = self.watching[&peer];
        let avatar = self.depart(peer, to);
        self.wait(30);
        self.arrive(&avatar, from, to);
        self.view(peer, to);
        self.wait(10);
    }

    /// Audits one cell now, and so not at the end.
    pub fn audit_cell(&mut self, cell: CellId) {
        let Cell { game, version, outbound } = self.cell(cell).clone();
        let audit = Audit { cell, version, view: game.view(), ledger: game.ledger(), outbound };
        let machine = cell.0 as usize % self.judges.len();
        self.judges[machine].observe(self.now, Happening::Audited(Box::new(audit)));
        self.audited.push(cell);
    }

    pub fn audit(&mut self) {
        self.wait(3000);
        let early = std::mem::take(&mut self.audited);
        (0..CELLS).map(CellId).filter(|cell| !early.contains(cell)).for_each(|cell| self.audit_cell(cell));
        self.audited.clear();
        self.feed();
    }

    pub fn finish(mut self) -> Report {
        self.audit();
        if self.judges.len() == 1 {
            return self.judges.remove(0).finish(self.now, Machine::default()).unwrap();
        }
        let dir = tempfile::tempdir().unwrap();
        for judge in self.judges {
            judge.finish_part(self.now, Machine::default(), dir.path()).unwrap();
        }
        check(dir.path()).unwrap()
    }
}
