//! From a survey to the cells of a new world.

mod restoration;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use game::{Arrival, Effects, Game, Loss};
use group::records::Stored;
use group::{Configuration, Era, LogSnapshot};
use wire::{
    Bytes, CellId, ChunkRef, Contact, Hash, Malformed, MemberId, Order, PlayerId, Secrets, Tick, Version, World,
};

pub use self::restoration::{Restoration, Terms};
use super::survey::{Beyond, Newest, Survey, latest};
use crate::Key;
use crate::cell::{
    Clocks, Dormant, Instance, Invites, Login, NOWHERE, SessionRecord, State, Traveller, Whereabouts, rules_version,
    tree,
};

/// A world that has yet to be given to its founder.
pub struct NewWorld {
    pub world: World,
    /// Where each avatar is.
    pub avatars: BTreeMap<PlayerId, CellId>,
    pub losses: Losses,
    /// Whether the copies were no whole world: a cell that was used or an avatar is in none, or a cell had to be emptied.
    pub is_partial: bool,
    /// The most by which a cell's clock has been set back.
    pub set_back_by: Duration,
    /// These have events that no copy knows to have been committed.
    pub unsure_cells: BTreeSet<CellId>,
    /// Whether the old world had accepted a loss. An item may then be there beside what it was made into.
    pub follows_a_loss: bool,
    /// The chunks that are in no copy, and their cells.
    pub lacking: BTreeSet<(CellId, Hash)>,
    pub(crate) cells: BTreeMap<CellId, State>,
    /// The others, which will be [restored](Restoration) when they are born.
    pub(crate) dormant: BTreeSet<CellId>,
    /// Whether its news is to list letters, reports and lost chunks. That reads every mailbox.
    pub lists_details: bool,
    /// How many events of each old cell it has.
    pub(crate) versions: BTreeMap<CellId, Version>,
    /// How many the newest copy of each has, and in which era.
    pub(crate) copied: BTreeMap<CellId, (Era, Version)>,
    /// The old world's latest.
    pub(crate) order: Option<Order>,
    /// Those of the old world.
    invites: BTreeMap<CellId, Invites>,
    /// The chunks that need not be looked for, since the snapshots' entries had them.
    stored: BTreeMap<Hash, Bytes>,
}

/// What the copies did not have, or had but could not be trusted with.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// In no copy, so they begin again.
    pub missing_cells: BTreeSet<CellId>,
    /// How many events each has given up, so that all fit together. They keep their later writings.
    pub set_back_cells: BTreeMap<CellId, u64>,
    /// Other copies show that these went on after their own newest.
    pub behind_cells: BTreeSet<CellId>,
    /// How many events of each a player has been shown that are in no copy.
    pub seen_events: BTreeMap<CellId, u64>,
    /// They are known to have travelled on from where they are now.
    pub set_back_avatars: BTreeSet<PlayerId>,
    /// The copies had no consistent cut, and theirs were outdated. So they have forfeited all that can be carried away.
    pub emptied_cells: BTreeSet<CellId>,
    /// In such a cell, or only in a copy that a newer one has replaced.
    pub emptied_avatars: BTreeSet<PlayerId>,
    /// Known to have existed, and in no copy. Their players begin again, or from what an accepted loss had left of them.
    pub missing_avatars: BTreeSet<PlayerId>,
    /// The copies show two histories of each, and only one is kept.
    pub forked_cells: BTreeSet<CellId>,
    /// An accepted loss had left a second copy of each, which nobody played. It is left out, with what it carried.
    pub doubled_avatars: BTreeSet<PlayerId>,
    /// How many items an accepted loss had left in a second place, where they are left out.
    pub doubled_items: usize,
    /// How many chunks of each cell are in no copy.
    pub missing_chunks: BTreeMap<CellId, usize>,
}

/// The game's part of each cell, while avatars are put in their places.
struct Cells {
    rules: &'static dyn Game,
    world: World,
    /// All are brought up to it, so that any avatar can be put in any of them.
    order: Option<Order>,
    games: BTreeMap<CellId, Instance>,
    effects: Effects,
}

/// An avatar that is in no cell for the moment.
struct Body {
    player: PlayerId,
    avatar: Bytes,
    rules: u16,
    at: Whereabouts,
}

impl Body {
    fn of(Traveller { player, avatar, session, landing, .. }: &Traveller, to: CellId) -> Self {
        Self {
            player: *player,
            avatar: avatar.clone(),
            rules: landing.rules,
            at: Whereabouts { cell: to, crossings: session.crossings },
        }
    }

    fn enter(&self, game: &mut Instance, effects: &mut Effects) -> Result<(), Malformed> {
        game.arrive(
            Arrival { player: self.player, avatar: &self.avatar, rules: self.rules, from: self.at.cell, beside: None },
            effects,
        )
    }
}

impl Survey {
    /// `world` is a [successor](World::succeeded_by) of the old one. `has` says which chunks can be had.
    pub fn refound(self, world: World, has: impl Fn(Hash) -> bool) -> NewWorld {
        let (outdated, missing_cells) = (self.outdated(), &self.missing() | &self.beyond.missing);
        let lacks_a_used_cell = self.lacks_a_used_cell() || self.beyond.lacks_a_used_cell;
        let known = latest(self.leads().into_iter().chain(self.beyond.leads.clone()));
        let newest = self.states().chain(self.beyond.states.values());
        let reached = BTreeMap::from_iter(newest.map(|it| (it.id(), (self.eras[&it.id()], it.version))));
        let (shows_a_loss, mut doubled_avatars) = (self.shows_a_loss(), BTreeSet::new());
        let (order, mut unsure_cells) = (self.order(), BTreeSet::new());
        let used_up = if shows_a_loss { self.used_up(&outdated) } else { BTreeSet::new() };
        let Self { rules, cells: newest, mut older, mut stored, beyond, forked, .. } = self;
        let Beyond { states: later, time: set_back_by, behind: behind_cells, .. } = beyond;
        let (copied, mut chosen) = (BTreeSet::from_iter(newest.keys().copied()), BTreeMap::new());
        for (cell, Newest { committed, tail, .. }) in newest {
            let tail = tail.map(|(state, _)| state);
            let (state, other) = match tail {
                Some(tail) if !outdated.contains(&cell) => {
                    unsure_cells.extend((tail.version > committed.version).then_some(cell));
                    (tail, Some(committed))
                }
                tail => (committed, tail),
            };
            chosen.insert(cell, state);
            older.extend(other);
        }

        // Every avatar that the chosen copies have is taken out of all cells but one. Transfers are completed.
        let mut places = latest(chosen.values().flat_map(|state| state.residents()));
        let (mut travellers, mut strays) = (Vec::new(), Vec::new());
        for state in chosen.values() {
            for (&number, (to, traveller)) in &state.border.outbound {
                let is_taken = chosen.get(to).is_some_and(|to| to.border.has_taken(state.id(), number, traveller));
                (if is_taken { &mut strays } else { &mut travellers }).push(Body::of(traveller, *to));
            }
        }
        let mut cells =
            Cells { rules, world, order: order.clone(), games: BTreeMap::new(), effects: Effects::default() };
        // One that cannot be read counts as missing.
        travellers.retain(|body| cells.can_read(body));
        let travellers = keep_later(&mut places, travellers);
        let (mut versions, mut invites) = (BTreeMap::new(), BTreeMap::new());
        for (cell, mut state) in chosen {
            for (player, _) in state.residents().filter(|(player, at)| places[player] != *at).collect::<Vec<_>>() {
                state.game.depart(player, cell, &mut cells.effects);
                doubled_avatars.extend(Some(player).filter(|_| shows_a_loss && !outdated.contains(&cell)));
            }
            state.game.catch_up(order.as_ref(), &mut cells.effects);
            cells.games.insert(cell, state.game);
            versions.insert(cell, state.version);
            invites.insert(cell, state.invites);
        }
        travellers.into_iter().for_each(|body| cells.put(body));

        let mut losses =
            Losses { missing_cells, behind_cells, forked_cells: forked, doubled_avatars, ..Losses::default() };
        let doubtful = |(_, at): &(&PlayerId, &Whereabouts)| outdated.contains(&at.cell);
        losses.emptied_avatars.extend(places.iter().filter(doubtful).map(|(&player, _)| player));
        losses.emptied_cells = &outdated & &copied;
        for (cell, mut state) in later {
            let kept = versions.get(&cell).copied().unwrap_or_default();
            losses.set_back_cells.insert(cell, state.version.0.saturating_sub(kept.0));
            cells.keep_writings(&mut state.game);
            invites.insert(cell, std::mem::take(&mut state.invites));
            older.push(state);
        }
        // After a rollback by an earlier release, a lead may be to a journey that was given up.
        let went_on = |(player, at): &(&PlayerId, &Whereabouts)| {
            !shows_a_loss && known.get(player).is_some_and(|lead| lead.crossings > at.crossings)
        };
        losses.set_back_avatars.extend(places.iter().filter(went_on).map(|(&player, _)| player));

        // One that is only in a copy from before or after those may have parted with anything, or have what another still has.
        strays.extend(older.into_iter().flat_map(|state| cells.bodies_in(state)));
        strays.retain(|body| !places.contains_key(&body.player) && cells.can_read(body));
        for body in keep_later(&mut places, strays) {
            losses.emptied_avatars.insert(body.player);
            let body = cells.empty(body);
            cells.put(body);
        }
        let is_missing = |(player, lead): &(_, Whereabouts)| places.get(player).is_none_or(|at| at.era() < lead.era());
        losses.missing_avatars.extend(known.into_iter().filter(is_missing).map(|(player, _)| player));

        let homes = places.keys().map(|&player| tree::home_of(&world, player));
        let needed: Vec<_> =
            homes.chain(losses.missing_cells.iter().copied()).chain(cells.games.keys().copied()).collect();
        for cell in needed.into_iter().flat_map(|cell| std::iter::successors(Some(cell), |&it| tree::parent(it))) {
            cells.get(cell);
        }
        losses.missing_cells.retain(|cell| !losses.set_back_cells.contains_key(cell));
        let (Cells { mut games, mut effects, .. }, mut lacking) = (cells, BTreeSet::new());
        for (&cell, game) in &mut games {
            game.present().collect::<Vec<_>>().into_iter().for_each(|it| game.set_present(it, false, &mut effects));
            stored.extend(effects.chunks.drain(..).map(|(name, contents)| (name.hash, contents)));
            let mut chunks = game.save().chunks;
            chunks.retain(|chunk| !stored.contains_key(&chunk.hash) && !has(chunk.hash));
            game.salvage(&world, Loss { movables: outdated.contains(&cell), chunks: &chunks });
            lacking.extend(chunks.iter().map(|chunk| (cell, chunk.hash)));
            losses.missing_chunks.extend(Some((cell, chunks.len())).filter(|_| !chunks.is_empty()));
        }
        if shows_a_loss {
            losses.doubled_items = drop_doubles(&mut games, used_up);
        }
        // An avatar that a rollback took is missing from the old world too.
        let lacks_an_avatar = !losses.missing_avatars.is_empty() && !shows_a_loss;
        let is_partial = lacks_a_used_cell || lacks_an_avatar || !losses.emptied_cells.is_empty();
        let avatars = places.into_iter().map(|(player, at)| (player, at.cell)).collect();
        NewWorld {
            world,
            cells: with_records(&world, order.as_ref(), games, &avatars),
            order,
            avatars,
            losses,
            is_partial,
            set_back_by,
            unsure_cells,
            follows_a_loss: shows_a_loss,
            lacking,
            dormant: BTreeSet::new(),
            lists_details: false,
            versions,
            copied: reached,
            invites,
            stored,
        }
    }
}

/// Leaves each item in one place, and counts the others. Nothing shows which is the later, so an avatar keeps its own.
/// One that has been `used_up` stays nowhere.
fn drop_doubles(games: &mut BTreeMap<CellId, Instance>, used_up: BTreeSet<Bytes>) -> usize {
    let (mut seen, mut dropped) = (used_up, 0);
    for carried in [true, false] {
        dropped += games.values_mut().map(|game| game.drop_doubles(carried, &mut seen)).sum::<usize>();
    }
    dropped
}

/// The bodies that are later than any other of their avatar, with `places` brought up to date.
fn keep_later(places: &mut BTreeMap<PlayerId, Whereabouts>, mut bodies: Vec<Body>) -> Vec<Body> {
    bodies.sort_by_key(|body| std::cmp::Reverse(body.at.crossings));
    bodies.retain(|body| {
        let is_later = places.get(&body.player).is_none_or(|at| at.crossings < body.at.crossings);
        places.extend(is_later.then_some((body.player, body.at)));
        is_later
    });
    bodies
}

/// Gives each cell the platform's records afresh: no transfer is under way, and nobody has logged in.
fn with_records(
    world: &World,
    order: Option<&Order>,
    games: BTreeMap<CellId, Instance>,
    avatars: &BTreeMap<PlayerId, CellId>,
) -> BTreeMap<CellId, State> {
    let mut cells: BTreeMap<_, _> = games.into_iter().map(|(cell, game)| (cell, State::new(game))).collect();
    cells.values_mut().for_each(|state| state.inherit_order(order.cloned()));
    for (&player, &cell) in avatars {
        cells.entry(cell).and_modify(|it| it.issue_token(player, SessionRecord::new(Login::default(), NOWHERE)));
        let home = cells.entry(tree::home_of(world, player));
        home.and_modify(|home| _ = home.homed.insert(player, Whereabouts { cell, crossings: 0 }));
    }
    for (parent, child) in cells.keys().filter_map(|&it| Some((tree::parent(it)?, it))).collect::<Vec<_>>() {
        cells.entry(parent).and_modify(|parent| _ = parent.children.insert(child, Default::default()));
    }
    cells
}

fn untouched(rules: &'static dyn Game, world: &World, order: Option<&Order>, cell: CellId) -> Instance {
    let mut game = Instance::create(rules, world, cell);
    order.inspect(|order| game.switch(order, &mut Effects::default()));
    game
}

impl Cells {
    fn get(&mut self, cell: CellId) -> (&mut Instance, &mut Effects) {
        let game =
            self.games.entry(cell).or_insert_with(|| untouched(self.rules, &self.world, self.order.as_ref(), cell));
        (game, &mut self.effects)
    }

    fn can_read(&self, body: &Body) -> bool {
        let mut game = untouched(self.rules, &self.world, self.order.as_ref(), body.at.cell);
        body.enter(&mut game, &mut Effects::default()).is_ok()
    }

    fn put(&mut self, body: Body) {
        let (game, effects) = self.get(body.at.cell);
        body.enter(game, effects).expect("it has been read before");
    }

    fn keep_writings(&mut self, later: &mut Instance) {
        later.catch_up(self.order.as_ref(), &mut self.effects);
        self.get(later.id()).0.keep_writings(later);
    }

    fn bodies_in(&mut self, mut state: State) -> Vec<Body> {
        let mut bodies = Vec::new();
        for (player, at) in state.residents().collect::<Vec<_>>() {
            bodies.push(Body {
                player,
                rules: state.rules_version(),
                avatar: state.game.depart(player, at.cell, &mut self.effects),
                at,
            });
        }
        bodies.extend(state.border.outbound.values().map(|(to, traveller)| Body::of(traveller, *to)));
        bodies
    }

    /// Takes all that it carries from an avatar, in a cell that is then thrown away.
    fn empty(&mut self, body @ Body { player, at, .. }: Body) -> Body {
        let mut game = untouched(self.rules, &self.world, self.order.as_ref(), at.cell);
        body.enter(&mut game, &mut self.effects).expect("it has been read before");
        game.set_present(player, false, &mut self.effects);
        game.salvage(&self.world, Loss { movables: true, chunks: &[] });
        Body {
            player,
            rules: rules_version(self.rules, self.order.as_ref()),
            avatar: game.depart(player, at.cell, &mut self.effects),
            at,
        }
    }
}

impl NewWorld {
    pub fn cells(&self) -> usize {
        self.cells.len() + self.dormant.len()
    }

    pub fn dormant_cells(&self) -> usize {
        self.dormant.len()
    }

    /// Keeps the record of who came by which invite. None admits anybody new, since it may have been withdrawn or used up
    /// after these copies were made.
    pub(crate) fn keep_guests(&mut self) {
        for (cell, mut invites) in std::mem::take(&mut self.invites) {
            invites.withdraw_all();
            self.cells.entry(cell).and_modify(|state| state.invites = invites);
        }
    }

    /// How long before `date` its cells were last played in, by a peer that hosted them. It is never over a month.
    pub(crate) fn age(&self, clocks: Clocks, date: Duration) -> Option<Duration> {
        let idle = |(cell, now): (CellId, Tick)| Some(now.0.saturating_sub(self.cells.get(&cell)?.game.tick().0));
        clocks.at(date).filter_map(idle).min().map(|ticks| Duration::from_secs(ticks / Tick::PER_SECOND))
    }

    pub(crate) fn has(&self, cell: CellId) -> bool {
        self.cells.contains_key(&cell)
    }

    pub fn audit(&self, cell: CellId) -> Option<protocol::Audit> {
        self.cells.get(&cell).map(State::audit)
    }

    /// The contents of a chunk, if it is one that the snapshots had in themselves.
    pub fn chunk(&self, hash: Hash) -> Option<Bytes> {
        self.stored.get(&hash).cloned()
    }

    /// The old world's last order. It holds by itself where that world's lineages do, and is otherwise signed anew.
    /// The cells then take that in its place, or it might outrank all that the new founder can sign. So this comes before `records`.
    pub fn order(&mut self, founder: &wire::Identity) -> Option<Order> {
        let mut order = self.order.clone()?;
        if order.is_genuine(&self.world) {
            return Some(order);
        }
        let charter = &mut order.terms.charter;
        (charter.deputies, charter.moderators, charter.recovery) = Default::default();
        self.order = Order::sign(founder, &self.world, None, order.terms);
        self.cells.values_mut().for_each(|state| state.inherit_order(self.order.clone()));
        self.order.clone()
    }

    /// The records of a founder who is the one voter of every cell, and the chunks that go with them.
    pub fn records(&mut self, founder: Contact, secrets: &mut Secrets) -> (Vec<(Key, Bytes)>, BTreeSet<ChunkRef>) {
        let (mut records, mut all_chunks) = (Vec::new(), BTreeSet::new());
        for (cell, state) in &mut self.cells {
            let children = tree::children(&self.world, *cell);
            let cells = BTreeSet::from_iter(self.dormant.range(CellId(children.start)..CellId(children.end)).copied());
            state.additions.dormant = (!cells.is_empty()).then_some(Dormant { keeper: founder, cells });
            let (member, (state, chunks)) = (MemberId::draw(secrets), state.checkpoint());
            all_chunks.extend(chunks.to_vec());
            let snapshot = LogSnapshot::first(Configuration::of_voters(&[(member, founder)]), state, chunks);
            let slots = Stored::fresh(member, snapshot).slots();
            records.extend(slots.into_iter().map(|(slot, value)| (Key { shelf: cell.0, slot }, value)));
        }
        (records, all_chunks)
    }
}
