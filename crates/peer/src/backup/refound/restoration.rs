//! A successor of one cut, made one cell at a time.
//!
//! Its founding makes only the cells that have children. The rest are *dormant*: each is made from its image when it is
//! born (`cell/dormant.rs`). So the founding takes no longer for a world of terabytes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use game::{Effects, Game, Loss};
use wire::{Bytes, CellId, ChunkRef, Order, PlayerId, Tick, World};

use super::{Body, Cells, Losses, NewWorld, with_records};
use crate::backup::{Collection, Pieces, Snapshot, Survey, UnreadableCell};
use crate::cell::{Invites, State, tree};
use crate::io::RestoredCell;

pub struct Restoration<'a, P> {
    rules: &'static dyn Game,
    old: World,
    collection: &'a Collection,
    pieces: &'a P,
    /// The avatars that are in each cell, and those whose home it is.
    players: BTreeMap<CellId, Vec<PlayerId>>,
}

/// What the founding of a successor has settled for all its cells.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Terms {
    pub world: World,
    pub order: Option<Order>,
    /// Whether it has the old world's members, and so its record of who came by which invite.
    pub keeps_guests: bool,
}

/// One cell, with the chunks that it has stored meanwhile.
struct Made {
    state: State,
    old_invites: Invites,
    stored: Vec<(ChunkRef, Bytes)>,
}

impl<'a, P: Pieces> Restoration<'a, P> {
    pub fn of(rules: &'static dyn Game, old: World, collection: &'a Collection, pieces: &'a P) -> Self {
        let mut players = BTreeMap::<_, Vec<_>>::new();
        for (&player, &cell) in &collection.roll.places {
            players.entry(cell).or_default().push(player);
            players.entry(tree::home_of(&old, player)).or_default().push(player);
        }
        Self { rules, old, collection, pieces, players }
    }

    /// All that the successor begins with.
    pub fn cells(&self) -> BTreeSet<CellId> {
        let own = self.collection.tips().into_keys().chain(self.players.keys().copied()).chain([tree::ROOT]);
        own.flat_map(|cell| std::iter::successors(Some(cell), |&it| tree::parent(it))).collect()
    }

    pub fn losses(&self) -> Losses {
        let Collection { roll, lacking_chunks, .. } = self.collection;
        let in_emptied = roll.places.iter().filter(|(_, cell)| roll.emptied.contains(cell)).map(|(&player, _)| player);
        Losses {
            missing_cells: roll.missing_cells.clone(),
            emptied_cells: &roll.emptied | &roll.begun_again,
            emptied_avatars: in_emptied.chain(roll.empty_handed.iter().copied()).collect(),
            missing_avatars: roll.missing_avatars.clone(),
            missing_chunks: lacking_chunks.iter().map(|(&cell, chunks)| (cell, chunks.len())).collect(),
            ..Losses::default()
        }
    }

    /// The order that holds, of the cells' and the one that the founder `knows`.
    pub fn order(&self, knows: Option<Order>) -> Option<Order> {
        self.collection.roll.order.as_ref().and_then(|it| it.after(knows.as_ref(), &self.old)).or(knows)
    }

    /// Those that a successor may leave dormant.
    pub fn leaves(&self) -> BTreeSet<CellId> {
        let all = self.cells();
        &all - &BTreeSet::from_iter(all.iter().filter_map(|&cell| tree::parent(cell)).chain([tree::ROOT]))
    }

    /// `world` is a [successor](World::succeeded_by) of the old one. The cell of the moderators' `inbox` is made at once, since
    /// no backup has that.
    pub fn found(&self, world: World, order: Option<Order>, inbox: Option<CellId>) -> Result<NewWorld, UnreadableCell> {
        let (mut dormant, losses) = (self.leaves(), self.losses());
        dormant.retain(|&cell| Some(cell) != inbox);
        let awake = &self.cells() - &dormant;
        let mut new = NewWorld {
            world,
            avatars: self.collection.roll.places.clone(),
            is_partial: losses != Losses::default() || !self.collection.gaps.lacking.is_empty(),
            losses,
            set_back_by: Duration::ZERO,
            unsure_cells: BTreeSet::new(),
            follows_a_loss: false,
            lacking: BTreeSet::new(),
            cells: BTreeMap::new(),
            dormant,
            lists_details: false,
            versions: BTreeMap::new(),
            copied: BTreeMap::new(),
            order,
            invites: BTreeMap::new(),
            stored: BTreeMap::new(),
        };
        for &cell in &awake {
            let Made { mut state, old_invites, stored } = self.make(cell, world, new.order.as_ref())?;
            let born =
                awake.range(CellId(tree::children(&world, cell).start)..CellId(tree::children(&world, cell).end));
            state.children.extend(born.map(|&child| (child, Default::default())));
            new.cells.insert(cell, state);
            new.invites.insert(cell, old_invites);
            new.stored.extend(stored.into_iter().map(|(name, contents)| (name.hash, contents)));
        }
        Ok(new)
    }

    /// A dormant cell as it is born, so long after the backup. `read` gives the contents of its chunks.
    pub fn restore(
        &self,
        cell: CellId,
        terms: &Terms,
        since: Duration,
        mut read: impl FnMut(ChunkRef) -> Option<Bytes>,
    ) -> Result<RestoredCell, UnreadableCell> {
        let Made { mut state, mut old_invites, stored } = self.make(cell, terms.world, terms.order.as_ref())?;
        if terms.keeps_guests {
            old_invites.withdraw_all();
            state.invites = old_invites;
        }
        let then = self.collection.images.get(&cell).map_or(state.game.tick(), |it| it.now);
        let clocks = crate::cell::Clocks { date: Duration::ZERO, ticks: vec![(cell, then)] };
        let tick = clocks.at(since).next().map_or(Tick(0), |(_, tick)| tick);
        let ((state, chunks), stored) = (state.checkpoint(), BTreeMap::from_iter(stored));
        let with_contents = |name| Some((name, stored.get(&name).cloned().or_else(|| read(name))?));
        let contents = chunks.to_vec().into_iter().filter_map(with_contents).collect();
        Ok(RestoredCell { cell, state, chunks, tick, contents })
    }

    /// The same as a copy from before its birth, with the contents of the chunks that the backup has only in its entries.
    pub fn first_copy(
        &self,
        cell: CellId,
        terms: &Terms,
    ) -> Result<(Snapshot, Vec<(ChunkRef, Bytes)>), UnreadableCell> {
        let RestoredCell { state, chunks, contents, .. } = self.restore(cell, terms, Duration::ZERO, |_| None)?;
        let (index, epoch, chain, openings, epoch_history) = Default::default();
        let checkpoint = group::Checkpoint { index, epoch, chain, openings, epoch_history, state, chunks };
        Ok((Snapshot { cell, checkpoint, entries: Vec::new(), committed: 0, openings: None }, contents))
    }

    /// For a judge: the cell in the cut, if that has it, and in a successor.
    pub fn audits(
        &self,
        cell: CellId,
        world: World,
    ) -> Result<(Option<protocol::Audit>, protocol::Audit), UnreadableCell> {
        let old = self.in_the_cut(cell)?.map(|(state, _)| state.audit());
        Ok((old, self.make(cell, world, self.collection.roll.order.as_ref())?.state.audit()))
    }

    /// With the chunks that its entries have stored.
    #[expect(clippy::type_complexity, reason = "it is named nowhere else")]
    fn in_the_cut(&self, cell: CellId) -> Result<Option<(State, Vec<(ChunkRef, Bytes)>)>, UnreadableCell> {
        if let Some(image) = self.collection.image(cell, self.pieces)? {
            return Ok(Some((image.state(self.rules, &self.old).ok_or(UnreadableCell(cell))?, Vec::new())));
        }
        let copies = self.collection.copies.iter().filter(|it| it.cell == cell);
        let Survey { mut cells, stored, .. } = Survey::of(self.rules, self.old, copies)?;
        let stored =
            stored.into_iter().map(|(hash, contents)| (ChunkRef { hash, len: contents.len() as u32 }, contents));
        let takes_tail = self.collection.roll.takes_tail_of(cell);
        Ok(cells.remove(&cell).map(|it| (if takes_tail { it.into_state() } else { it.committed }, stored.collect())))
    }

    fn make(&self, cell: CellId, world: World, order: Option<&Order>) -> Result<Made, UnreadableCell> {
        let Collection { roll, lacking_chunks, .. } = self.collection;
        let (games, effects) = (BTreeMap::new(), Effects::default());
        let mut cells = Cells { rules: self.rules, world, order: order.cloned(), games, effects };
        let (mut old_invites, mut stored) = Default::default();
        if let Some((mut state, sealed)) = self.in_the_cut(cell)? {
            (old_invites, stored) = (std::mem::take(&mut state.invites), sealed);
            if roll.begun_again.contains(&cell) {
                cells.keep_writings(&mut state.game);
            } else {
                let is_elsewhere = |player: &PlayerId| {
                    roll.places.get(player) != Some(&cell) || roll.travellers.iter().any(|it| it.player == *player)
                };
                for player in Vec::from_iter(state.residents().map(|(player, _)| player).filter(is_elsewhere)) {
                    state.game.depart(player, cell, &mut cells.effects);
                }
                state.game.catch_up(order, &mut cells.effects);
                cells.games.insert(cell, state.game);
            }
        }
        for traveller in roll.travellers.iter().filter(|it| roll.places.get(&it.player) == Some(&cell)) {
            let body = Body::of(traveller, cell);
            cells.can_read(&body).then_some(()).ok_or(UnreadableCell(cell))?;
            let body = if roll.empty_handed.contains(&body.player) { cells.empty(body) } else { body };
            cells.put(body);
        }
        let (game, effects) = cells.get(cell);
        for player in Vec::from_iter(game.present()) {
            game.set_present(player, false, effects);
        }
        let chunks = Vec::from_iter(lacking_chunks.get(&cell).into_iter().flatten().copied());
        game.salvage(&world, Loss { movables: roll.emptied.contains(&cell), chunks: &chunks });
        stored.append(&mut effects.chunks);
        let places = self.players.get(&cell).into_iter().flatten().map(|player| (*player, roll.places[player]));
        let state =
            with_records(&world, order, cells.games, &places.collect()).remove(&cell).ok_or(UnreadableCell(cell))?;
        Ok(Made { state, old_invites, stored })
    }
}
