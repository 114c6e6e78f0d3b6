//! Six players do anything at all on four cells, with hostile values, repeated commands and retries across borders.
//!
//! After each entry no item or avatar is in two places or none, a twin that is saved and loaded at random agrees,
//! and the events give the view.

mod draw;

use std::collections::BTreeSet;

use game::{Arrival, Effects};
use protocol::Refusal;
use rules::{Avatar, Event, ItemId, Ledger, LedgerEntry, Private, View};
use wire::{ActionId, ChunkRef, Identity, MemberId, Rng, Tick, decode, encode};

use self::draw::pick;
use super::*;

const RULES: &dyn Game = &rules::Driftmoor;
const CELLS: usize = 4;
const SEEDS: u64 = 12;
const STEPS: usize = 5000;
/// Where the things that nobody has made come from.
const ELSEWHERE: CellId = CellId(77);

struct Cell {
    state: State,
    twin: State,
    deferred: DeferredApply,
    /// What clients make of the events.
    view: View,
    privates: BTreeMap<PlayerId, Bytes>,
    tick: u64,
    commands: Vec<Command>,
}

impl Cell {
    fn new(world: &World, id: usize) -> Self {
        let [state, twin] = [(); 2].map(|()| State::new(Instance::create(RULES, world, CellId(id as u32))));
        let (view, deferred) = (decode(&state.game.cell().view()).unwrap(), DeferredApply::of(&state));
        Self { state, twin, deferred, view, privates: BTreeMap::new(), tick: 0, commands: Vec::new() }
    }

    fn reload_twin(&mut self) {
        let (bytes, chunks) = self.twin.checkpoint();
        let config = group::Configuration::of_voters(&[(MemberId(1), Contact::new(wire::PeerId([9; 32]), NOWHERE))]);
        self.twin = State::load(RULES, &group::LogSnapshot::first(config, bytes, chunks).checkpoint).unwrap();
    }
}

struct Play {
    world: World,
    rng: Rng,
    keys: Vec<Identity>,
    logins: BTreeMap<PlayerId, u32>,
    cells: Vec<Cell>,
    chunks: BTreeMap<ChunkRef, Bytes>,
    /// The items that exist, and those that ever did.
    items: BTreeSet<ItemId>,
    made: BTreeSet<ItemId>,
    applied: BTreeSet<(PlayerId, ActionId)>,
    serial: u64,
}

impl Play {
    fn new(seed: u64) -> Self {
        let world = World::new([1; 32], seed, CELLS as u32);
        let world = World { sandbox: seed.is_multiple_of(2), admission: wire::Admission::Relaxed, ..world };
        Self {
            rng: Rng::with_seed(seed),
            keys: (1..=6).map(|n| Identity::from_secret([n; 32])).collect(),
            logins: BTreeMap::new(),
            cells: (0..CELLS).map(|id| Cell::new(&world, id)).collect(),
            chunks: BTreeMap::new(),
            items: BTreeSet::new(),
            made: BTreeSet::new(),
            applied: BTreeSet::new(),
            serial: 0,
            world,
        }
    }

    fn players(&self) -> Vec<PlayerId> {
        self.keys.iter().map(Identity::id).collect()
    }

    /// Lets one of the first so many players do something.
    fn step(&mut self, players: usize) {
        let key = self.rng.usize(..players.min(self.keys.len()));
        let me = self.keys[key].id();
        let contact = Contact::new(me, NOWHERE);
        let here = self.cells.iter().position(|it| it.state.session(me).is_some());
        let roll = if self.logins.contains_key(&me) { self.rng.u16(..1000) } else { 0 };
        let (at, mut commands) = match (roll, here) {
            (0..5, _) => self.register(contact),
            (5..20, _) | (_, None) => self.deliver(),
            (20..50, _) => {
                let at = self.rng.usize(..CELLS);
                (at, Vec::from_iter(pick(&self.cells[at].commands, &mut self.rng).cloned()))
            }
            (50..65, Some(at)) => (at, vec![Command::Logout(self.cells[at].state.session(me).unwrap().0)]),
            (65..75, Some(at)) => {
                let number = self.logins.get_mut(&me).unwrap();
                *number += self.rng.u32(..2);
                let login = Login::new(*number, [0; 8]);
                (at, vec![Command::OldLogin { player: contact, login, asked: 1 }])
            }
            (75..110, _) => {
                let all = self.players();
                let (to, action) = (*pick(&all, &mut self.rng).unwrap(), draw::mail(&all, &mut self.rng));
                let mail = Mail::signed(&self.keys[key], &self.world, to, encode(&action), self.rng.u64(..));
                (self.home_of(to), vec![Command::Mail(contact, 1, Box::new(mail))])
            }
            (110..140, Some(at)) => {
                self.fill_satchel(at, me);
                (at, Vec::new())
            }
            (_, Some(at)) => (at, (0..self.rng.u8(1..3)).filter_map(|_| self.act(at, key)).collect()),
        };
        if self.rng.u8(..12) == 0 {
            commands.extend(self.retry(at, me));
        }
        let out = self.apply(at, commands);
        self.follow(at, &out);
        self.count_everything();
    }

    fn home_of(&self, player: PlayerId) -> usize {
        tree::home_of(&self.world, player).0 as usize
    }

    fn register(&mut self, player: Contact) -> (usize, Vec<Command>) {
        self.logins.entry(player.id).or_insert(1);
        let cell = CellId(if self.rng.bool() { 0 } else { 3 });
        let start = Start { name: draw::text(&mut self.rng), cell, beside: Some(self.keys[0].id()) };
        (self.home_of(player.id), vec![Command::OldRegister { player, login: Login::new(1, [0; 8]), start }])
    }

    /// Takes some transfer a step further, or repeats its delivery.
    fn deliver(&mut self) -> (usize, Vec<Command>) {
        let from = self.rng.usize(..CELLS);
        let (source, border) = (CellId(from as u32), &self.cells[from].state.border);
        let Some(&number) = pick(border.outbound.keys(), &mut self.rng) else { return (from, Vec::new()) };
        let (to, delivery) = border.delivery(number).unwrap();
        let import = |way, export| {
            Command::Import(Box::new(super::Import::on_the_word_of(&self.keys[0], &self.world, way, export)))
        };
        let departure = super::Departure { number, epoch: delivery.traveller.epoch };
        let receipt = super::TransferNotice::Delivered(departure, delivery.traveller.player);
        let (destination, to) = (to, to.0 as usize);
        if self.cells[to].state.border.has_taken(source, number, &delivery.traveller) && self.rng.bool() {
            (from, vec![import((destination, source), super::Export::Notice(receipt))])
        } else {
            (to, vec![import((source, destination), super::Export::Delivery(Box::new(delivery)))])
        }
    }

    /// The avatar goes out and comes back with things, behind the log's back.
    fn fill_satchel(&mut self, at: usize, player: PlayerId) {
        let cell = &mut self.cells[at];
        let (mut effects, mut ignored) = (Effects::default(), Effects::default());
        cell.twin.game.depart(player, ELSEWHERE, &mut ignored);
        let mut avatar = Avatar::unpack(player, &cell.state.game.depart(player, ELSEWHERE, &mut effects)).unwrap();
        let next_id = || {
            self.serial += 1;
            let id = ItemId { cell: ELSEWHERE, serial: self.serial };
            self.items.insert(id);
            id
        };
        draw::fill(&mut avatar.satchel, next_id, &mut self.rng);
        let avatar = avatar.pack();
        for (state, effects) in [(&mut cell.state, &mut effects), (&mut cell.twin, &mut ignored)] {
            state
                .game
                .arrive(Arrival { player, avatar: &avatar, rules: 0, from: ELSEWHERE, beside: None }, effects)
                .unwrap();
        }
        effects.events.iter().for_each(|(tick, event)| cell.view.apply(*tick, &decode(event).unwrap()));
        cell.privates.remove(&player);
    }

    fn act(&mut self, at: usize, key: usize) -> Option<Command> {
        let (all, identity, cell, rng) = (self.players(), &self.keys[key], &self.cells[at], &mut self.rng);
        let private: Private = decode(&cell.state.game.cell().private(identity.id())).unwrap();
        let mut action = encode(&draw::action(&cell.view, &private, &all, &self.chunks, rng)).to_vec();
        if rng.u8(..30) == 0 {
            let byte = rng.usize(..action.len().min(12));
            action[byte] = rng.u8(..);
        }
        let is_signed = RULES.inspect(&action).ok()?.signed;
        self.serial += 1;
        let (id, action) = (ActionId(self.serial), Bytes::from(action));
        let (token, key) = (cell.state.session(identity.id())?.0, RequestKey::new(id, None, &action));
        Some(match cell.state.game.destination(identity.id(), &action) {
            Some(Ok(_)) if rng.u8(..4) == 0 => Command::OldAbort { token, key, why: Refusal::DestinationFull },
            Some(Ok(_)) => Command::OldDepart { token, key, action },
            _ => {
                let signature = is_signed.then(|| identity.sign(SIGNED_ACTION, &signed_form(&self.world, id, &action)));
                Command::OldAct { token, key, action, signature }
            }
        })
    }

    /// One of the player's actions that any cell has applied, under its fencing token in this one.
    fn retry(&mut self, at: usize, player: PlayerId) -> Option<Command> {
        let recent = self.cells[self.rng.usize(..CELLS)].commands.iter().rev().take(80);
        let mut command = pick(recent, &mut self.rng)?.clone();
        let (Command::OldAct { token, key, .. } | Command::OldDepart { token, key, .. }) = &mut command else {
            return None;
        };
        *token = self.cells[at].state.session(player)?.0;
        self.applied.contains(&(player, key.id)).then_some(command)
    }

    /// Applies an entry to the cell and its twin, after anything from no time to a month.
    fn apply(&mut self, at: usize, commands: Vec<Command>) -> Applied {
        let (cell, rng) = (&mut self.cells[at], &mut self.rng);
        cell.tick += match rng.u16(..1000) {
            0 => 26_000_000,
            1..=15 => rng.u64(..400_000),
            16..=200 => rng.u64(..200),
            _ => rng.u64(..2),
        };
        let tick = Tick(cell.tick.saturating_sub(if rng.u8(..50) == 0 { 500 } else { 0 }));
        let proposal = Proposal { tick, commands };
        let entry = group::Entry { epoch: Epoch(1), payload: group::Payload::Data(encode(&proposal)) };
        cell.commands.extend(proposal.commands);
        for (player, ..) in cell.state.residents() {
            cell.privates.entry(player).or_insert_with(|| cell.state.game.cell().private(player));
        }
        if rng.u8(..10) == 0 {
            cell.reload_twin();
        }
        let (mut out, mut twins) = (Applied::default(), Applied::default());
        cell.state.apply(&self.world, Planted::default(), &entry, &mut out).unwrap();
        cell.twin.apply(&self.world, Planted::default(), &entry, &mut twins).unwrap();
        assert_eq!((&out.events, &out.sealed), (&twins.events, &twins.sealed));
        assert!(rng.u8(..8) > 0 || cell.state.checkpoint() == cell.twin.checkpoint(), "the twins differ");

        cell.deferred.take(RULES, &entry).unwrap();
        assert!(out.sealed.is_empty() || cell.deferred.may_have_sealed(), "deferred apply misses a chunk");
        if cell.deferred.may_have_sealed() {
            cell.deferred = DeferredApply::of(&cell.state);
        }
        self.chunks.extend(out.sealed.clone());
        assert!(cell.state.game.save().chunks.iter().all(|it| self.chunks.contains_key(it)));
        out
    }

    /// Does with the events what a client and the checker would.
    fn follow(&mut self, at: usize, out: &Applied) {
        let cell = &mut self.cells[at];
        for it in &out.events {
            let event: Event = decode(&it.event).unwrap();
            assert_eq!(cell.view.permits(it.tick, &event), Ok(()), "{event:?}");
            if let (Some(id), Some(actor)) = (it.action, event.actor().and_then(|slot| cell.view.player_at(slot))) {
                assert!(self.applied.insert((actor, id)), "applied twice");
            }
            if let Event::Built { crumbled: Some(gone), .. } = event {
                assert!(cell.view.homestead.is_none() && cell.view.building(gone).unwrap().items.is_empty());
            }
            for entry in event.ledger() {
                match entry {
                    LedgerEntry::Made { item, .. } => assert!(self.made.insert(item) && self.items.insert(item)),
                    LedgerEntry::UsedUp { item, .. } => assert!(self.items.remove(&item), "used up twice"),
                    LedgerEntry::Moved { item, .. } => assert!(self.items.contains(&item)),
                }
            }
            cell.view.apply(it.tick, &event);
            cell.privates.retain(|&player, private| {
                !matches!(RULES.follow(player, private, it.tick, &it.event), game::Concern::Departed(_))
            });
        }
        assert!(encode(&cell.view) == cell.state.game.cell().view(), "the events do not give the view");
        for (&player, private) in &cell.privates {
            assert_eq!(*private, cell.state.game.cell().private(player));
        }
    }

    fn count_everything(&self) {
        let (mut items, mut avatars) = (Vec::new(), Vec::new());
        for Cell { state, .. } in &self.cells {
            let ledger: Ledger = decode(&state.game.cell().audit()).unwrap();
            items.extend(ledger.items.iter().map(|(item, _)| item.id));
            avatars.extend(ledger.avatars);
            for (&number, (to, it)) in &state.border.outbound {
                if !self.cells[to.0 as usize].state.border.has_taken(state.id(), number, it) {
                    avatars.push(it.player);
                    items.extend(Avatar::unpack(it.player, &it.avatar).unwrap().items().iter().map(|it| it.id));
                }
            }
        }
        items.sort();
        avatars.sort();
        assert!(items.iter().eq(&self.items), "an item is in two places or none");
        assert!(avatars.iter().eq(self.logins.keys()), "an avatar is in two places or none");
    }
}

#[test]
fn nothing_is_lost_or_duplicated_whatever_players_do() {
    let run = |seed| {
        let mut play = Play::new(seed);
        (0..STEPS).for_each(|step| play.step(1 + step / 400));
        assert!(play.applied.len() > STEPS / 10 && !play.made.is_empty(), "too little has happened");
    };
    let failed: Vec<_> = (0..SEEDS).filter(|&seed| std::panic::catch_unwind(|| run(seed)).is_err()).collect();
    assert_eq!(failed, [0; 0], "these seeds failed");
}
