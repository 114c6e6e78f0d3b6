//! What some snapshots show of a world, and where they do not fit together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use game::Game;
use group::Era;
use wire::{Bytes, CellId, Hash, Order, Planted, PlayerId, World};

use super::{Age, Snapshot};
use crate::cell::{Applied, Departure, State, Whereabouts, tree};

#[derive(Debug, thiserror::Error)]
#[error("its copy of cell {0} cannot be read")]
pub struct UnreadableCell(pub CellId);

pub struct Survey {
    pub(super) rules: &'static dyn Game,
    pub(super) world: World,
    pub(super) cells: BTreeMap<CellId, Newest>,
    /// That of the newest copy of each.
    pub(crate) eras: BTreeMap<CellId, Era>,
    /// The copies that newer ones have replaced. An avatar may be in no other.
    pub(super) older: Vec<State>,
    /// The chunks that the snapshots' entries store.
    pub(super) stored: BTreeMap<Hash, Bytes>,
    /// What the newest copies have beyond `cells`, if those are a cut that was found among them.
    pub(super) beyond: Beyond,
    /// The cells that some copy of their parent has yet to give birth to.
    pub(super) unborn: BTreeSet<CellId>,
    /// The cells of which the copies show two histories.
    pub(super) forked: BTreeSet<CellId>,
    /// A cell takes up an order only when somebody is there, so the peers may know of a later one.
    pub(super) order: Option<Order>,
}

#[derive(Default)]
pub(super) struct Beyond {
    /// The last state of each cell that has been set back.
    pub states: BTreeMap<CellId, State>,
    /// The most by which one of their clocks has.
    pub time: Duration,
    /// These are known to have gone further than their newest copies.
    pub behind: BTreeSet<CellId>,
    pub missing: BTreeSet<CellId>,
    pub lacks_a_used_cell: bool,
    pub leads: BTreeMap<PlayerId, Whereabouts>,
    /// Those that the cut is made of.
    pub copies: BTreeSet<(CellId, Age)>,
}

pub(super) struct Newest {
    pub committed: State,
    /// The state at the end of the newest log, if that is further on, and the departures in its uncommitted part.
    pub tail: Option<(State, Vec<Departure>)>,
    /// What both were read from.
    pub log: Snapshot,
}

impl Newest {
    pub fn state(&self) -> &State {
        self.tail.as_ref().map_or(&self.committed, |(state, _)| state)
    }

    pub fn state_mut(&mut self) -> &mut State {
        self.tail.as_mut().map_or(&mut self.committed, |(state, _)| state)
    }

    pub fn into_state(self) -> State {
        self.tail.map_or(self.committed, |(state, _)| state)
    }

    fn has(&self, departure: Departure) -> bool {
        departure.number <= self.committed.border.last_sent()
            || self.tail.as_ref().is_some_and(|(_, departures)| departures.contains(&departure))
    }
}

impl Survey {
    pub fn of<'a>(
        rules: &'static dyn Game,
        world: World,
        snapshots: impl IntoIterator<Item = &'a Snapshot>,
    ) -> Result<Self, UnreadableCell> {
        let (cells, eras, older, stored, beyond, unborn, forked, order) = Default::default();
        let mut survey = Self { rules, world, cells, eras, older, stored, beyond, unborn, forked, order };
        let mut snapshots = Snapshot::not_given_up(snapshots);
        snapshots.sort_by_key(|it| (it.cell, it.index(it.committed)));
        // A parent's number is lower than its children's.
        for copies in snapshots.chunk_by(|a, b| a.cell == b.cell) {
            let cell = copies[0].cell;
            let first_era =
                |(parent, child)| Some(survey.cells.get(&parent)?.state().first_era_of(child, survey.eras[&parent]));
            let first = tree::births(cell).filter_map(first_era).max().unwrap_or_default();
            let era = copies.iter().map(|it| it.era()).max().unwrap_or_default();
            let mut states = copies.iter().filter_map(|it| survey.replay(it, it.entries.len()));
            // Otherwise its birth was given up.
            if era >= first || states.any(|(state, _)| state.has_been_entered_since(first)) {
                survey.add(copies).ok_or(UnreadableCell(cell))?;
                survey.eras.insert(cell, era);
            }
        }
        let mut unborn = BTreeSet::new();
        for parent in survey.states().chain(&survey.older) {
            let children = tree::children(&world, parent.id()).map(CellId);
            unborn.extend(children.filter(|it| survey.cells.contains_key(it) && !parent.children.contains_key(it)));
        }
        Ok(Self { unborn, ..survey })
    }

    /// Adds the order that those who had the copies knew of.
    pub fn with_order(self, order: Option<Order>) -> Self {
        Self { order, ..self }
    }

    /// The order that holds, of that one and the cells'.
    pub fn order(&self) -> Option<Order> {
        let states = self.states().chain(&self.older).chain(self.beyond.states.values());
        let orders = states.filter_map(State::order);
        orders.fold(self.order.clone(), |last, order| order.after(last.as_ref(), &self.world).or(last))
    }

    /// Whether one of the snapshots is of an era that its cell has left, or of a birth that was given up.
    pub fn has_left_behind(&self, snapshot: &Snapshot) -> bool {
        self.eras.get(&snapshot.cell).is_none_or(|&era| snapshot.era() < era)
    }

    /// All copies of one cell, in the order of how far they are committed.
    pub(super) fn add(&mut self, copies: &[&Snapshot]) -> Option<()> {
        let (surest, others) = copies.split_last()?;
        let committed = self.replay(surest, surest.committed)?.0;
        for other in others {
            let state = self.replay(other, other.committed)?.0;
            self.older.push(state);
        }
        self.forked.extend(others.iter().any(|it| it.has_forked_from(surest)).then_some(surest.cell));
        let longest = copies.iter().max_by_key(|it| it.age())?;
        let is_further = longest.index(longest.entries.len()) > surest.index(surest.committed);
        let tail = if is_further { Some(self.replay(longest, longest.entries.len())?) } else { None };
        let mut log = Snapshot::clone(if is_further { longest } else { surest });
        log.committed += (surest.index(surest.committed).0 - log.index(log.committed).0) as usize;
        self.cells.insert(surest.cell, Newest { committed, tail, log });
        Some(())
    }

    /// The state after so many entries, and the departures in those of them that are not committed.
    fn replay(&mut self, snapshot: &Snapshot, entries: usize) -> Option<(State, Vec<Departure>)> {
        let (world, planted, out) = (&self.world, Planted::default(), &mut Applied::default());
        let (committed, tail) = snapshot.entries.get(..entries)?.split_at_checked(snapshot.committed)?;
        let mut state = State::replay(self.rules, world, planted, &snapshot.checkpoint, committed.iter(), out)?;
        let mut departures = Vec::new();
        for entry in tail {
            let before = state.border.last_sent();
            state.apply(world, planted, entry, out).ok()?;
            departures.extend(state.border.sent_since(before).map(|number| Departure { number, epoch: entry.epoch }));
        }
        self.stored.extend(out.sealed.drain(..).map(|(name, contents)| (name.hash, contents)));
        (state.id() == snapshot.cell && world.contains(snapshot.cell)).then_some((state, departures))
    }

    pub(crate) fn states(&self) -> impl Iterator<Item = &State> {
        self.cells.values().map(Newest::state)
    }

    pub(super) fn has(&self, cell: CellId, departure: Departure) -> bool {
        // What a later era lacks was given up, and no copy will ever have it.
        let era = Era::of(departure.epoch);
        let newest = self.cells.get(&cell).zip(self.eras.get(&cell));
        newest.is_some_and(|(newest, &own)| era < own || era == own && newest.has(departure))
    }

    /// Whether any cell has accepted a loss, or is to lose one of two histories.
    pub(super) fn shows_a_loss(&self) -> bool {
        !self.forked.is_empty() || self.eras.values().any(|&era| era > Era::default())
    }

    /// The cells from which `state` has taken a transfer that their own copies never sent.
    pub(super) fn overtaken_by(&self, state: &State) -> impl Iterator<Item = CellId> {
        state.border.last_taken().filter(|&(from, departure)| !self.has(from, departure)).map(|(from, _)| from)
    }

    /// The names of the things that the cells' logs show to be used up. The `outdated` count as far as they are committed.
    pub(super) fn used_up(&self, outdated: &BTreeSet<CellId>) -> BTreeSet<Bytes> {
        let mut names = BTreeSet::new();
        for (cell, Newest { log, .. }) in &self.cells {
            let kept = if outdated.contains(cell) { log.committed } else { log.entries.len() };
            let (entries, out) = (log.entries.iter().take(kept), &mut Applied::default());
            State::replay(self.rules, &self.world, Planted::default(), &log.checkpoint, entries, out);
            names.extend(out.events.iter().flat_map(|it| self.rules.used_up(&it.event)));
        }
        names
    }

    /// The copies that have taken such a transfer.
    pub(super) fn ahead(&self) -> impl Iterator<Item = &State> {
        self.states().filter(|state| self.overtaken_by(state).next().is_some())
    }

    /// The cells from which something may have gone, after their own copy was made, into another cell's copy.
    pub(super) fn outdated(&self) -> BTreeSet<CellId> {
        let (mut outdated, mut uncopied) = (BTreeSet::new(), self.missing());
        uncopied.extend(self.awaited().into_iter().filter(|cell| !self.cells.contains_key(cell)));
        for ahead in self.ahead() {
            outdated.extend(self.overtaken_by(ahead));
            let (past, mut suspects) = (&ahead.border.past, Vec::new());
            if let Some(departures) = &past.departures {
                suspects.extend(departures.iter().filter(|&(&cell, &it)| !self.has(cell, it)).map(|(&cell, _)| cell));
            } else {
                let earlier = self.cells.iter().filter(|(_, it)| it.committed.border.past.clock < past.clock);
                suspects.extend(earlier.map(|(&cell, _)| cell).filter(|&cell| cell != ahead.id()));
                suspects.extend(&uncopied);
            }
            // Whatever left a cell after its image for a backup has a number that `ahead` has not reached.
            let is_after = |it: &State| it.additions.cuts.image_of.max(Some(it.cut())) > Some(ahead.cut());
            outdated.extend(
                suspects.into_iter().filter(|it| !self.cells.get(it).is_some_and(|it| is_after(&it.committed))),
            );
        }
        outdated
    }

    /// The cells that are known to have been born, and are in no snapshot.
    pub fn missing(&self) -> BTreeSet<CellId> {
        let mut born = self.visited();
        born.insert(tree::ROOT);
        born.extend(self.states().flat_map(|state| state.offspring().chain([state.id()])));
        let lineages = born.into_iter().flat_map(|cell| std::iter::successors(Some(cell), |&it| tree::parent(it)));
        lineages.filter(|cell| self.world.contains(*cell) && !self.cells.contains_key(cell)).collect()
    }

    /// The cells that have yet to be born from the backup on which this world was founded.
    pub fn dormant(&self) -> BTreeSet<CellId> {
        let unborn =
            |parent: &State| Vec::from_iter(parent.dormant_children().filter(|it| !parent.children.contains_key(it)));
        self.states().flat_map(unborn).collect()
    }

    /// The cells that an avatar is known to have been in, or made in.
    fn visited(&self) -> BTreeSet<CellId> {
        let mut visited = BTreeSet::new();
        for state in self.states() {
            visited.extend(state.border.last_taken().map(|(from, _)| from));
            visited.extend(state.border.past.departures.iter().flat_map(|departures| departures.keys()));
            visited.extend(state.residents().map(|(player, _)| tree::home_of(&self.world, player)));
        }
        let awaited = self.awaited();
        visited.extend(self.leads().values().map(|lead| lead.cell).filter(|cell| !awaited.contains(cell)));
        visited
    }

    /// Whether a cell is missing that may have had anything. Cells are born ahead of need, but a successor's may have come whole.
    pub(super) fn lacks_a_used_cell(&self) -> bool {
        let missing = self.missing();
        if self.world.generation == 0 { !missing.is_disjoint(&self.visited()) } else { !missing.is_empty() }
    }

    /// The cells to which avatars are on their way. They may have yet to be born.
    fn awaited(&self) -> BTreeSet<CellId> {
        self.states().flat_map(|state| state.border.outbound.values()).map(|&(to, _)| to).collect()
    }

    /// The latest that is known of where each avatar is.
    pub(super) fn leads(&self) -> BTreeMap<PlayerId, Whereabouts> {
        latest(self.states().flat_map(State::leads))
    }

    /// The avatars that the newest copies have. A source's copy of one that has been delivered does not count.
    fn bodies(&self) -> BTreeMap<PlayerId, Whereabouts> {
        let mut bodies = Vec::from_iter(self.states().flat_map(State::residents));
        for state in self.states() {
            for (&number, &(cell, ref traveller)) in &state.border.outbound {
                if self.cells.get(&cell).is_none_or(|to| !to.state().border.has_taken(state.id(), number, traveller)) {
                    bodies.push((traveller.player, Whereabouts { cell, crossings: traveller.session.crossings }));
                }
            }
        }
        latest(bodies.into_iter())
    }

    /// How many events the newest copy of each cell is known to have committed.
    pub fn versions(&self) -> BTreeMap<CellId, wire::Version> {
        self.cells.iter().map(|(&cell, newest)| (cell, newest.committed.version)).collect()
    }

    /// The time of each cell's last entry.
    pub fn ticks(&self) -> impl Iterator<Item = (CellId, wire::Tick)> {
        self.states().map(|state| (state.id(), state.game.tick()))
    }

    /// The contents of a chunk that the snapshots' entries store.
    pub(crate) fn chunk(&self, hash: Hash) -> Option<Bytes> {
        self.stored.get(&hash).cloned()
    }

    /// How many cells are known to have been born.
    pub fn born(&self) -> usize {
        self.cells.len() + self.missing().len()
    }

    /// How many avatars are known to exist.
    pub fn avatars(&self) -> usize {
        self.leads().len()
    }

    /// The cells of which a newer copy is wanted. If there are none, the copies are a state that the world could have
    /// been in, and a new world made of them loses nothing.
    pub fn behind(&self) -> BTreeSet<CellId> {
        let mut behind = self.missing();
        behind.extend(self.states().flat_map(|state| self.overtaken_by(state)));
        // The source of a transfer may have been copied after it, and the destination before.
        let bodies = self.bodies();
        for (player, lead) in self.leads() {
            let cells = [lead.cell, tree::home_of(&self.world, player)];
            // Such a lead may end nowhere until its player is back, which dates the avatar.
            let is_from_before_a_loss = cells.iter().any(|cell| self.eras.get(cell) > Some(&lead.era()));
            if bodies.get(&player).is_none_or(|body| body.crossings < lead.crossings) && !is_from_before_a_loss {
                behind.extend(cells);
            }
        }
        behind
    }
}

/// For each player, the place with most crossings.
pub(super) fn latest(places: impl Iterator<Item = (PlayerId, Whereabouts)>) -> BTreeMap<PlayerId, Whereabouts> {
    let mut latest = BTreeMap::new();
    keep_latest(&mut latest, places);
    latest
}

pub(super) fn keep_latest(
    latest: &mut BTreeMap<PlayerId, Whereabouts>,
    places: impl Iterator<Item = (PlayerId, Whereabouts)>,
) {
    for (player, place) in places {
        let known = latest.entry(player).or_insert(place);
        if place.crossings > known.crossings {
            *known = place;
        }
    }
}
