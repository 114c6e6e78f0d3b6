//! Random histories, copied at random times, and judged by the ledger that the checker uses.

mod images;
mod misfits;
mod survival;

use std::collections::{BTreeMap, BTreeSet};

use rules::{Action, Driftmoor, Event, ItemId, Ledger, LedgerEntry, Place, Who};
use wire::{ActionId, Contact, Identity, Planted, PlayerId, Rng, Tick, World, decode, encode};

use super::*;
use crate::cell::{
    Applied, Child, Command, Instance, Login, NOWHERE, Proposal, RequestKey, SIGNED_ACTION, Start, State, signed_form,
    tree,
};

const CELLS: u32 = 6;
const STEPS: u64 = 500;

/// What each item or building was made of. Both are numbered by their island.
type Recipes = BTreeMap<ItemId, Vec<ItemId>>;

struct History {
    world: World,
    players: [Identity; 4],
    cells: Vec<Log>,
    recipes: Recipes,
    /// Logs whose last entries were never committed, with the first number that those gave out, and what they made.
    abandoned: Vec<(Snapshot, u64, Recipes)>,
    /// Nobody goes there.
    unborn: Option<CellId>,
    step: u64,
    rng: Rng,
}

struct Log {
    state: State,
    epoch: Epoch,
    /// The cell after each step that changed it, as a follower that lags a little would have it.
    copies: Vec<Snapshot>,
    latest: Snapshot,
}

impl Log {
    fn take_a_checkpoint(&mut self) {
        let Self { state, latest, .. } = self;
        let (epoch, index, _) = latest.age();
        let (state, chunks) = state.checkpoint();
        let openings = latest.checkpoint.openings_with(&latest.entries);
        latest.checkpoint = Checkpoint { index, epoch, openings, state, chunks, ..latest.checkpoint.clone() };
        (latest.entries, latest.committed) = (Vec::new(), 0);
    }
}

impl History {
    fn new(seed: u64, vector_clocks: bool) -> Self {
        let world = World { admission: wire::Admission::Relaxed, sandbox: true, ..World::new([1; 32], seed, CELLS) };
        let log = |cell| {
            let mut state = State::new(Instance::create(&Driftmoor, &world, CellId(cell)));
            state.border.past.departures.take_if(|_| !vector_clocks);
            state.children.extend(tree::children(&world, state.id()).map(|child| (CellId(child), Default::default())));
            let (bytes, chunks) = state.checkpoint();
            let checkpoint = LogSnapshot::first(group::Configuration::of_voters(&[]), bytes, chunks).checkpoint;
            let latest = Snapshot { cell: state.id(), checkpoint, entries: Vec::new(), committed: 0, openings: None };
            Log { state, epoch: Epoch(1), copies: vec![latest.clone()], latest }
        };
        let (players, cells) = ([1, 2, 3, 4].map(|it| Identity::from_secret([it; 32])), (0..CELLS).map(log).collect());
        let (recipes, abandoned) = Default::default();
        Self { world, players, cells, recipes, abandoned, unborn: None, step: 0, rng: Rng::with_seed(seed) }
    }

    fn play(mut self, steps: u64) -> Self {
        (0..steps).for_each(|_| self.take_a_step());
        self
    }

    fn take_a_step(&mut self) {
        let at = self.rng.usize(..self.cells.len());
        if self.rng.u8(..40) == 0 {
            return self.lose_a_coordinator(at);
        }
        let Some(entry) = (0..8).find_map(|_| self.propose(at, None)) else { return };
        let Log { state, copies, latest, .. } = &mut self.cells[at];
        apply(&self.world, state, &entry, &mut self.recipes);
        latest.entries.push(entry);
        latest.committed += 1;
        copies.push(Snapshot { committed: latest.committed.saturating_sub(self.rng.usize(..4)), ..latest.clone() });
        if latest.entries.len() >= 8 {
            self.cells[at].take_a_checkpoint();
        }
    }

    /// It has written entries that nobody else gets, and its successor goes on without them.
    fn lose_a_coordinator(&mut self, at: usize) {
        let mut copy = self.cells[at].latest.clone();
        let mut state = Survey::of(&Driftmoor, self.world, [&copy]).unwrap().cells.pop_first().unwrap().1.committed;
        let (first, mut recipes) = (view(&state).serial, Recipes::new());
        for _ in 0..30 {
            let Some(entry) = self.propose(at, Some(&state)) else { continue };
            apply(&self.world, &mut state, &entry, &mut recipes);
            copy.entries.push(entry);
        }
        self.abandoned.push((copy, first, recipes));
        self.cells[at].epoch = self.cells[at].epoch.next();
    }

    fn propose(&mut self, at: usize, instead: Option<&State>) -> Option<Entry> {
        self.step += 1;
        let Self { world, players, cells, unborn, step, rng, .. } = self;
        let (here, other) = (instead.unwrap_or(&cells[at].state), &cells[rng.usize(..cells.len())].state);
        if unborn.is_some_and(|unborn| unborn == here.id() || unborn == other.id()) {
            return None;
        }
        let (who, id) = (&players[rng.usize(..players.len())], ActionId(*step));
        let key = RequestKey::new(id, None, &[]);
        let token = here.session(who.id()).map(|(token, _)| token);
        let command = match rng.u8(..12) {
            0 if !here.homed.contains_key(&who.id()) && tree::home_of(world, who.id()) == here.id() => {
                let start = Start { name: "Ada".into(), cell: other.id(), beside: None };
                Command::OldRegister { player: Contact::new(who.id(), NOWHERE), login: Login::default(), start }
            }
            1 => Command::OldDepart { token: token?, key, action: encode(&Action::Sail { cell: other.id() }) },
            2..=5 => {
                let (&number, _) = rng.choice(&other.border.outbound).filter(|(_, (to, _))| *to == here.id())?;
                Command::Arrive(other.id(), Box::new(other.border.delivery(number)?.1))
            }
            6 => {
                let (&number, (to, traveller)) = rng.choice(&here.border.outbound)?;
                cells[to.0 as usize]
                    .state
                    .border
                    .has_taken(here.id(), number, traveller)
                    .then_some(Command::Forget(number))?
            }
            _ => {
                let (token, action) = (token?, encode(&some_action(here, rng)?));
                let signature = Some(who.sign(SIGNED_ACTION, &signed_form(world, id, &action)));
                Command::OldAct { token, key, action, signature }
            }
        };
        let data = encode(&Proposal { tick: Tick(*step * 10), commands: vec![command] });
        Some(Entry { epoch: cells[at].epoch, payload: group::Payload::Data(data) })
    }

    /// None, one or two of each cell, of any age.
    fn some_copies(&mut self) -> Vec<Snapshot> {
        let (mut copies, rng) = (Vec::new(), &mut self.rng);
        let age = [3, 20, usize::MAX][rng.usize(..3)];
        for Log { copies: all, .. } in &self.cells {
            let count = [0, 1, 1, 1, 1, 1, 2, 2][rng.usize(..8)];
            copies.extend(rng.choose_multiple(&all[all.len().saturating_sub(age)..], count).into_iter().cloned());
        }
        copies.extend(rng.choose_multiple(&self.abandoned, 2).into_iter().map(|(copy, ..)| copy.clone()));
        copies
    }

    fn refound(&self, copies: &[Snapshot]) -> NewWorld {
        Survey::of_fitting(&Driftmoor, self.world, copies).unwrap().refound(self.world.succeeded_by([2; 32]), |_| true)
    }

    /// The recipes of the history that a new world continues, which has any abandoned entries that it took.
    fn recipes_in(&self, new: &NewWorld, copies: &[Snapshot]) -> Recipes {
        let (mut recipes, survey) = (self.recipes.clone(), Survey::of_fitting(&Driftmoor, self.world, copies).unwrap());
        for (copy, first, made) in &self.abandoned {
            let log = survey.cells.get(&copy.cell).filter(|it| it.tail.is_some()).map(|it| &it.log);
            let is_taken =
                log.is_some_and(|it| it.end() > copy.index(copy.committed) && copy.entries.starts_with(&it.entries));
            if is_taken && !new.losses.emptied_cells.contains(&copy.cell) {
                recipes.retain(|id, _| id.cell != copy.cell || id.serial < *first);
                recipes.extend(made.clone());
            }
        }
        recipes
    }
}

fn some_action(here: &State, rng: &mut Rng) -> Option<Action> {
    let item = rng.choice(ledger(here).items).map(|(item, _)| item.id);
    let chest = view(here).chests().next().map(|chest| chest.id);
    let design = ["cairn", "chest"][rng.usize(..2)].parse().unwrap();
    Some(match rng.u8(..16) {
        0..=5 => Action::Gather { node: Some(rules::NodeId(rng.u8(..4))) },
        6..=8 => Action::Craft { kind: ["plank", "brick"][rng.usize(..2)].parse().unwrap() },
        9 => Action::Build { design, at: None, inscription: Default::default() },
        10 | 11 => Action::Drop { item: item? },
        12 | 13 => Action::PickUp { item: item? },
        14 => Action::Put { chest: chest?, item: item? },
        _ => Action::Take { chest: chest?, item: item? },
    })
}

fn apply(world: &World, state: &mut State, entry: &Entry, recipes: &mut Recipes) {
    let mut applied = Applied::default();
    state.apply(world, Planted::default(), entry, &mut applied).unwrap();
    for event in applied.events.iter().map(|committed| decode::<Event>(&committed.event).unwrap()) {
        let made = match &event {
            Event::CraftBegun { item, .. } => item.id,
            Event::Built { building, .. } => ItemId { cell: state.id(), serial: building.0 },
            _ => continue,
        };
        let used =
            event.ledger().filter_map(|it| if let LedgerEntry::UsedUp { item, .. } = it { Some(item) } else { None });
        recipes.insert(made, used.collect());
    }
}

fn ledger(state: &State) -> Ledger {
    decode(&state.audit().ledger).unwrap()
}

fn view(state: &State) -> rules::View {
    decode(&state.audit().view).unwrap()
}

/// Items and buildings, with who carries them.
fn things<'a>(cells: impl Iterator<Item = &'a State>) -> Vec<(ItemId, Option<PlayerId>)> {
    let mut things = Vec::new();
    for state in cells {
        let carrier = |place| if let Place::Avatar(Who::Player(player)) = place { Some(player) } else { None };
        things.extend(ledger(state).items.into_iter().map(|(item, place)| (item.id, carrier(place))));
        things.extend(view(state).buildings.iter().map(|it| (ItemId { cell: state.id(), serial: it.id.0 }, None)));
    }
    things.sort();
    things
}

/// Returns how many things the new world has.
fn judge(history: &History, copies: &[Snapshot], new: &NewWorld) -> Result<usize, String> {
    let mut avatars: Vec<_> = new.cells.values().flat_map(|state| ledger(state).avatars).collect();
    avatars.sort();
    if !avatars.iter().eq(new.avatars.keys()) {
        return Err(format!("{avatars:?} exist, and {:?} should", new.avatars));
    }
    for copy in copies {
        let survey = Survey::of(&Driftmoor, history.world, [copy]).unwrap();
        let mut bodies = survey.cells[&copy.cell].committed.bodies();
        if let Some((lost, _)) = bodies.find(|(player, _)| !avatars.contains(player)) {
            return Err(format!("{lost:?} is in a copy of cell {}, and not in the world", copy.cell));
        }
    }
    for (&player, &cell) in &new.avatars {
        let lead = new.cells[&tree::home_of(&new.world, player)].lead_to(player).map(|lead| lead.cell);
        if lead != Some(cell) || new.cells[&cell].session(player).is_none() {
            return Err(format!("{player:?} cannot be found in cell {cell}"));
        }
    }
    // Each thing counts with all that went into it.
    let (things, recipes, mut counted) = (things(new.cells.values()), history.recipes_in(new, copies), BTreeSet::new());
    let mut uncounted: Vec<_> = things.iter().map(|(id, _)| *id).collect();
    while let Some(id) = uncounted.pop() {
        if !counted.insert(id) {
            return Err(format!("{id} exists twice, or beside what it was made into"));
        }
        uncounted.extend(recipes.get(&id).into_iter().flatten());
    }
    let next = new.cells.values().map(|state| view(state).serial).min();
    match counted.iter().find(|id| Some(id.serial) >= next) {
        Some(id) => Err(format!("{id} may be made again")),
        None => Ok(things.len()),
    }
}

#[test]
fn copies_of_any_ages_give_each_avatar_once_and_no_item_twice_or_beside_what_it_became() {
    for vector_clocks in [true, false] {
        let (mut kept, mut copied, mut lossless, mut lossy) = (0, 0, 0, 0);
        for seed in 0..200 {
            let mut history = History::new(seed, vector_clocks).play(STEPS);
            for round in 0..15 {
                let copies = history.some_copies();
                let (survey, new) = (Survey::of(&Driftmoor, history.world, &copies).unwrap(), history.refound(&copies));
                kept +=
                    judge(&history, &copies, &new).unwrap_or_else(|why| panic!("seed {seed}, round {round}: {why}"));
                copied += things(survey.states()).len();
                *(if new.losses.emptied_cells.is_empty() { &mut lossless } else { &mut lossy }) += 1;
                assert!(!survey.behind().is_empty() || new.losses == Losses::default(), "seed {seed}, round {round}");
            }
        }
        let figures = format!("kept {kept} of {copied} things; {lossless} worlds emptied no cell, and {lossy} some");
        assert!(lossless > 100 && lossy > 1000 && kept > copied / 3, "{figures}");
    }
}

#[test]
fn the_losses_name_every_cell_and_avatar_that_is_emptied_and_none_that_keeps_anything() {
    let mut gone = 0;
    for seed in 0..200 {
        let mut history = History::new(seed, seed % 2 == 0).play(STEPS);
        for round in 0..5 {
            let copies = history.some_copies();
            let (survey, new) =
                (Survey::of_fitting(&Driftmoor, history.world, &copies).unwrap(), history.refound(&copies));
            let is_named = |cell, place| match place {
                Place::Avatar(Who::Player(player)) if new.losses.emptied_avatars.contains(&player) => true,
                _ => new.losses.emptied_cells.contains(&cell),
            };
            let mut kept = BTreeSet::new();
            for (&cell, state) in &new.cells {
                for (item, place) in ledger(state).items {
                    assert!(!is_named(cell, place), "seed {seed}, round {round}: {} is kept", item.id);
                    kept.insert(item.id);
                }
            }
            for state in survey.states() {
                for (item, place) in ledger(state).items.into_iter().filter(|(item, _)| !kept.contains(&item.id)) {
                    assert!(is_named(state.id(), place), "seed {seed}, round {round}: {} is gone unsaid", item.id);
                    gone += 1;
                }
            }
        }
    }
    assert!(gone > 1000, "only {gone} items are gone");
}

#[test]
fn asking_again_for_the_cells_that_are_behind_gives_a_whole_world_while_play_goes_on() {
    for seed in 0..200 {
        let mut history = History::new(seed, seed % 2 == 0).play(STEPS);
        let before = history.refound(&Vec::from_iter(history.cells.iter().map(|log| log.latest.clone())));
        assert_eq!(before.losses, Losses::default());

        let mut copies = BTreeMap::new();
        while let behind = Survey::of(&Driftmoor, history.world, copies.values()).unwrap().behind()
            && !behind.is_empty()
        {
            for cell in behind {
                history = history.play(6);
                copies.insert(cell, history.cells[cell.0 as usize].latest.clone());
            }
        }
        let copies = Vec::from_iter(copies.into_values());
        let new = history.refound(&copies);
        judge(&history, &copies, &new).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        assert_eq!(new.losses, Losses::default(), "seed {seed}");
        assert!(before.avatars.keys().all(|player| new.avatars.contains_key(player)), "seed {seed}");

        // Whatever there was is still there, unless the rules have done away with it since.
        let after = history.refound(&Vec::from_iter(history.cells.iter().map(|log| log.latest.clone())));
        let [before, new, after] =
            [before, new, after].map(|it| BTreeSet::from_iter(things(it.cells.values()).into_iter().map(|it| it.0)));
        assert!((&before & &after).is_subset(&new), "seed {seed}");
    }
}

#[test]
fn a_whole_copy_and_slightly_newer_copies_of_some_cells_empty_nothing() {
    let mut set_back = 0;
    for seed in 0..200 {
        let mut history = History::new(seed, seed % 2 == 0).play(STEPS);
        let mut copies = Vec::from_iter(history.cells.iter().map(|log| log.latest.clone()));
        let avatars = history.refound(&copies).avatars;
        history = history.play(100);
        copies.extend(history.cells.iter().step_by(2).map(|log| log.latest.clone()));
        let new = history.refound(&copies);
        judge(&history, &copies, &new).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        assert_eq!(new.losses.emptied_cells, [].into(), "seed {seed}");
        assert!(new.losses.emptied_avatars.iter().all(|player| !avatars.contains_key(player)), "seed {seed}");
        set_back += usize::from(!new.losses.set_back_cells.is_empty());
    }
    assert!(set_back > 50, "only {set_back} went back");
}

#[test]
fn a_cell_that_was_born_after_a_whole_copy_is_left_out_rather_than_empty_the_others() {
    let mut left_out = 0;
    for seed in 0..100 {
        let mut history = History::new(seed, seed % 2 == 0);
        let is_home = |cell| history.players.iter().any(|player| tree::home_of(&history.world, player.id()) == cell);
        let newborn = (1..CELLS).map(CellId).rfind(|&cell| !is_home(cell)).unwrap();
        history.unborn = Some(newborn);
        history = history.play(STEPS);
        let born = history.cells.iter().filter(|log| log.latest.cell != newborn);
        let mut copies = Vec::from_iter(born.map(|log| log.latest.clone()));
        let before = history.refound(&copies);
        history.unborn = None;
        history = history.play(100);
        copies.push(history.cells[newborn.0 as usize].latest.clone());
        // Its parent's copy is from before its birth.
        let parent = &mut copies[tree::parent(newborn).unwrap().0 as usize];
        let mut state =
            Survey::of(&Driftmoor, history.world, [&*parent]).unwrap().cells.pop_first().unwrap().1.committed;
        state.children.remove(&newborn);
        let ((epoch, index, _), (state, chunks)) = (parent.age(), state.checkpoint());
        parent.checkpoint = Checkpoint { index, epoch, state, chunks, ..parent.checkpoint.clone() };
        (parent.entries, parent.committed) = (Vec::new(), 0);

        let new = history.refound(&copies);
        judge(&history, &copies, &new).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        assert!(new.losses.emptied_avatars.iter().all(|it| !before.avatars.contains_key(it)), "seed {seed}");
        if new.losses.set_back_cells.contains_key(&newborn) {
            assert_eq!(things(new.cells.values()), things(before.cells.values()), "seed {seed}");
            left_out += 1;
        }
    }
    assert!(left_out >= 5, "only {left_out} were left out");
}

#[test]
fn a_chunk_that_is_in_no_copy_is_reported_and_no_longer_named() {
    let history = History::new(1, true);
    let page = wire::Blob::Bytes("a page".into()).name();
    let mut island = rules::Cell::new(&history.world, CellId(0));
    island.furnish(vec![page], Some(wire::Blob::Bytes("a mural".into()).name()));
    let game = Instance::resume(&Driftmoor, CellId(0), Box::new(island), Tick(0), []);
    let mut copy = history.cells[0].latest.clone();
    (copy.checkpoint.state, copy.checkpoint.chunks) = State::new(game).checkpoint();

    let survey = Survey::of(&Driftmoor, history.world, [&copy]).unwrap();
    let mut new = survey.refound(history.world.succeeded_by([2; 32]), |hash| hash == page.hash);
    assert_eq!(new.losses.missing_chunks, [(CellId(0), 1)].into());
    let founder = Contact::new(history.players[0].id(), NOWHERE);
    assert_eq!(new.records(founder, &mut wire::Secrets::from_seed(&[])).1, [page].into());
}

#[test]
fn a_history_that_was_given_up_loses_to_a_shorter_one_of_a_later_era() {
    let history = History::new(1, true).play(STEPS);
    let copies = &history.cells[0].copies;
    let (mut kept, given_up) = (copies[copies.len() / 2].clone(), history.cells[0].latest.clone());
    kept.entries.push(Entry { epoch: Epoch(7_000_000), payload: group::Payload::Data(Bytes::new()) });
    kept.committed = kept.entries.len();
    let version = |copies: &[&Snapshot]| {
        let survey = Survey::of(&Driftmoor, history.world, copies.iter().copied()).unwrap();
        survey.states().map(|state| state.version).max()
    };
    assert!(version(&[&given_up]) > version(&[&kept]));
    assert_eq!(version(&[&given_up, &kept]), version(&[&kept]));
    assert_eq!(version(&[&kept, &given_up]), version(&[&kept]));
}

#[test]
fn a_cell_whose_birth_was_given_up_is_in_no_new_world() {
    let (history, child, later) = (History::new(1, true).play(STEPS), CellId(1), Epoch(7_000_000));
    for (born_in, is_taken) in [(None, false), (Some(later), false), (Some(Epoch(1)), true)] {
        let mut parent = history.cells[0].latest.clone();
        let mut state =
            Survey::of(&Driftmoor, history.world, [&parent]).unwrap().cells.pop_first().unwrap().1.committed;
        state.children.remove(&child);
        state.children.extend(born_in.map(|epoch| (child, Child { era: Era::of(epoch), founders: Vec::new() })));
        let (state, chunks) = state.checkpoint();
        parent.checkpoint =
            Checkpoint { index: parent.end(), epoch: later, state, chunks, ..parent.checkpoint.clone() };
        (parent.entries, parent.committed) = (Vec::new(), 0);
        let survey = Survey::of(&Driftmoor, history.world, [&parent, &history.cells[1].latest]).unwrap();
        assert_eq!(survey.cells.contains_key(&child), is_taken, "{born_in:?}");
    }
}

#[test]
fn a_copy_of_another_history_continues_no_older_one_however_many_elections_lie_between() {
    let first = History::new(1, true).cells[0].latest.clone();
    let elected = |drawn| {
        let entries = vec![Entry { epoch: Epoch(2), payload: group::Payload::Opening([drawn; 8]) }];
        Snapshot { entries, committed: 1, ..first.clone() }
    };
    let mut late = first.clone();
    late.checkpoint.epoch_history.extend(&first.checkpoint.openings_with(&elected(1).entries));
    (late.checkpoint.epoch, late.checkpoint.index) = (Epoch(50), Index(500));
    late.checkpoint.openings = vec![(Index(400), LogHash::default())];
    assert_eq!([1, 2].map(|drawn| late.continues(&elected(drawn))), [true, false]);
}

#[test]
fn a_new_founders_orders_outrank_the_old_worlds_though_that_had_a_recovery_key() {
    let history = History::new(1, true).play(STEPS);
    let [old, new, spare, _] = &history.players;
    let (world, mut terms) = (history.world.founded_by(old.id()), wire::OrderTerms::first(game::Game::id(&Driftmoor)));
    terms.charter.name_recovery_key(&world, old, spare.id());
    let mut root = history.cells[0].latest.clone();
    let mut state = Survey::of(&Driftmoor, history.world, [&root]).unwrap().cells.pop_first().unwrap().1.committed;
    state.inherit_order(wire::Order::sign(old, &world, None, terms));
    let (state, chunks) = state.checkpoint();
    root.checkpoint = Checkpoint { index: root.end(), state, chunks, ..root.checkpoint.clone() };
    (root.entries, root.committed) = (Vec::new(), 0);

    let survey = Survey::of(&Driftmoor, world, [&root]).unwrap();
    let mut heir = survey.refound(history.world.succeeded_by([0; 32]).founded_by(new.id()), |_| true);
    let order = heir.order(new).expect("the copy has an order");
    assert!(heir.cells.values().all(|cell| cell.rank() == order.rank()));
}

#[test]
fn events_that_no_copy_knows_to_be_saved_are_kept_and_named() {
    let history = History::new(1, true).play(STEPS);
    let copies = &history.cells[0].copies;
    let last = copies.iter().rfind(|it| it.entries.len() == 8).unwrap();
    let [sure, unsure] = [8, 0].map(|committed| history.refound(&[Snapshot { committed, ..last.clone() }]));
    assert_eq!((sure.unsure_cells, unsure.unsure_cells), ([].into(), [CellId(0)].into()));
    assert_eq!(sure.versions, unsure.versions);
}

/// The copies of a history, but that one is later, and ends in an arrival which no other copy has sent. With that cell's copy
/// from just before the arrival, and the one of the same age as the rest.
fn one_arrival_ahead(history: &mut History) -> Option<(Vec<Snapshot>, Snapshot, Snapshot)> {
    let latest = |history: &History| Vec::from_iter(history.cells.iter().map(|log| log.latest.clone()));
    let mut copies = latest(history);
    let survey = Survey::of(&Driftmoor, history.world, &copies).unwrap();
    let (at, before) = (0..200).find_map(|_| {
        let mut before = latest(history);
        history.take_a_step();
        let at = history.cells.iter().position(|log| survey.overtaken_by(&log.state).next().is_some())?;
        Some((at, before.swap_remove(at)))
    })?;
    let oldest = std::mem::replace(&mut copies[at], history.cells[at].latest.clone());
    Some((copies, before, oldest))
}

#[test]
fn no_cell_is_emptied_for_want_of_a_vector_clock() {
    let mut cases = 0;
    for seed in 0..100 {
        let mut history = History::new(seed, false).play(STEPS);
        let Some((mut copies, _, oldest)) = one_arrival_ahead(&mut history) else { continue };
        cases += 1;
        copies.push(oldest);
        let new = history.refound(&copies);
        judge(&history, &copies, &new).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        assert_eq!(new.losses.emptied_cells, [].into(), "seed {seed}");
    }
    assert_eq!(cases, 100, "the scene is not always set");
}

#[test]
fn nor_without_the_earlier_copy_while_the_log_has_the_arrival() {
    let mut cases = 0;
    for seed in 0..100 {
        let mut history = History::new(seed, false).play(STEPS);
        let (copies, before, _) = one_arrival_ahead(&mut history).expect("somebody arrives");
        let new = history.refound(&copies);
        judge(&history, &copies, &new).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        if !copies[before.cell.0 as usize].entries.is_empty() {
            assert_eq!(new.losses.emptied_cells, [].into(), "seed {seed}");
            cases += 1;
        }
    }
    assert!(cases >= 80, "only {cases} have the arrival in the log");
}

#[test]
#[should_panic(expected = "known issue K7")]
fn nor_is_one_if_the_copies_have_no_cut() {
    let emptied = |seed, vector_clocks| {
        let mut history = History::new(seed, vector_clocks).play(STEPS);
        let (copies, ..) = one_arrival_ahead(&mut history)?;
        Some(history.refound(&copies).losses.emptied_cells)
    };
    for seed in 0..100 {
        assert!(emptied(seed, false) == emptied(seed, true), "known issue K7: more is emptied, at seed {seed}");
    }
}

#[test]
fn a_cell_that_is_set_back_keeps_what_was_saved_before_the_entry_that_does_not_fit() {
    let mut cases = 0;
    for seed in 0..100 {
        let mut history = History::new(seed, seed % 2 == 0).play(STEPS);
        let Some((mut copies, before, oldest)) = one_arrival_ahead(&mut history) else { continue };
        let (cell, is_later) = (before.cell, before.end() > oldest.end());
        let newest = std::mem::replace(&mut copies[cell.0 as usize], oldest);
        let best = Survey::of(&Driftmoor, history.world, copies.iter().chain([&before])).unwrap();
        if is_later && best.behind().is_empty() && !newest.entries.is_empty() {
            copies.push(newest);
            let new = history.refound(&copies);
            judge(&history, &copies, &new).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
            assert_eq!(new.versions[&cell], best.versions()[&cell], "seed {seed}");
            cases += 1;
        }
    }
    assert!(cases >= 10, "only {cases} had anything to keep");
}
