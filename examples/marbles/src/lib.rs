//! Marbles: a whole game on Driftmoor's platform. `docs/EXTENDING.md` builds it step by step.
//!
//! Every cell is a yard with a signboard, and begins with three marbles. Players pocket them, carry them to other yards
//! and drop them there. There will never be more, so if the platform keeps its promises, each is always in one place.

pub mod buggy;
pub mod second;

use std::collections::{BTreeMap, BTreeSet};

use game::{Arrival, Cell, Concern, Direction, Effects, Game, Grid, Intent, Loss, Saved, Way};
use protocol::{Audit, Committed, Dialect, Scene};
use serde::{Deserialize, Serialize};
use wire::{Blob, Bytes, CellId, ChunkRef, Malformed, PlayerId, RulesId, Tick, World, decode, encode};

pub const MARBLES_IN_A_YARD: u32 = 3;
const FIRST: RulesId = RulesId { version: 1, fingerprint: *b"marble" };
const POCKET: usize = 5;
const MAX_SIGN: usize = 1000;

/// The yard where it began, and its number there.
pub type Marble = (CellId, u32);
pub type Pocket = BTreeSet<Marble>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Take(Marble),
    Drop(Marble),
    Write(String),
    Go(Direction),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Breach {
    Nonsense,
    NoSuchMarble,
    PocketFull,
    EdgeOfWorld,
}

pub type Event = (PlayerId, Deed);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Deed {
    Took(Marble),
    Dropped(Marble),
    Wrote(ChunkRef),
    Present(bool),
    Went(CellId),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub players: BTreeSet<PlayerId>,
    pub ground: BTreeSet<Marble>,
    pub sign: Option<ChunkRef>,
}

impl View {
    fn change(&mut self, (player, deed): Event) {
        match deed {
            Deed::Took(marble) => _ = self.ground.remove(&marble),
            Deed::Dropped(marble) => _ = self.ground.insert(marble),
            Deed::Wrote(sign) => self.sign = Some(sign),
            Deed::Present(true) => _ = self.players.insert(player),
            Deed::Present(false) | Deed::Went(_) => _ = self.players.remove(&player),
        }
    }
}

fn change_pocket(pocket: &mut Pocket, deed: Deed) {
    match deed {
        Deed::Took(marble) => _ = pocket.insert(marble),
        Deed::Dropped(marble) => _ = pocket.remove(&marble),
        _ => {}
    }
}

#[derive(Serialize, Deserialize)]
struct Yard {
    id: CellId,
    grid: Grid,
    tick: Tick,
    view: View,
    pockets: BTreeMap<PlayerId, Pocket>,
}

impl Yard {
    /// The only way in which the view and the pockets change, so that watchers can keep up.
    fn emit(&mut self, player: PlayerId, deed: Deed, out: &mut Effects) {
        self.view.change((player, deed));
        self.pockets.entry(player).and_modify(|pocket| change_pocket(pocket, deed));
        out.events.push((self.tick, encode(&(player, deed))));
    }
}

impl Cell for Yard {
    fn act(&mut self, player: PlayerId, action: &[u8], out: &mut Effects) -> Result<(), game::Breach> {
        let pocket = &self.pockets[&player];
        let deed = match decode(action) {
            Ok(Action::Take(_)) if pocket.len() >= POCKET => Err(Breach::PocketFull),
            Ok(Action::Take(marble)) if self.view.ground.contains(&marble) => Ok(Deed::Took(marble)),
            Ok(Action::Drop(marble)) if pocket.contains(&marble) => Ok(Deed::Dropped(marble)),
            Ok(Action::Take(_) | Action::Drop(_)) => Err(Breach::NoSuchMarble),
            Ok(Action::Write(text)) if text.len() <= MAX_SIGN => Ok(Deed::Wrote(out.store(text.into()))),
            _ => Err(Breach::Nonsense),
        };
        deed.map(|deed| self.emit(player, deed, out)).map_err(|why| game::Breach(why as u32))
    }

    fn advance(&mut self, to: Tick, _: &mut Effects) {
        self.tick = to;
    }

    fn set_present(&mut self, player: PlayerId, present: bool, out: &mut Effects) {
        self.emit(player, Deed::Present(present), out);
    }

    fn destination(&self, _: PlayerId, action: &[u8]) -> Result<CellId, game::Breach> {
        let Ok(Action::Go(side)) = decode(action) else { return Err(game::Breach(Breach::Nonsense as u32)) };
        self.grid.neighbour(self.id, side).ok_or(game::Breach(Breach::EdgeOfWorld as u32))
    }

    fn depart(&mut self, player: PlayerId, to: CellId, out: &mut Effects) -> Bytes {
        self.emit(player, Deed::Went(to), out);
        encode(&self.pockets.remove(&player).unwrap_or_default())
    }

    fn arrive(&mut self, Arrival { player, avatar, .. }: Arrival, out: &mut Effects) -> Result<(), Malformed> {
        self.pockets.insert(player, decode(avatar)?);
        self.emit(player, Deed::Present(true), out);
        Ok(())
    }

    fn view(&self) -> Bytes {
        encode(&self.view)
    }

    fn private(&self, player: PlayerId) -> Bytes {
        encode(&self.pockets[&player])
    }

    fn audit(&self) -> Bytes {
        encode(&self.pockets)
    }

    fn save(&mut self) -> Saved {
        Saved { state: encode(self), chunks: self.view.sign.into_iter().collect() }
    }

    fn salvage(&mut self, _: &World, loss: Loss) {
        self.view.sign.take_if(|sign| loss.chunks.contains(sign));
        if loss.movables {
            self.view.ground.clear();
            self.pockets.values_mut().for_each(Pocket::clear);
        }
    }
}

impl game::View for View {
    fn apply(&mut self, _: Tick, event: &[u8]) {
        decode(event).into_iter().for_each(|event| self.change(event));
    }

    fn save(&self) -> Bytes {
        encode(self)
    }

    fn population(&self) -> usize {
        self.players.len()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Marbles;

impl Game for Marbles {
    fn id(&self) -> RulesId {
        FIRST
    }

    fn create(&self, world: &World, id: CellId) -> Box<dyn Cell> {
        let first = u32::from(world.generation) * MARBLES_IN_A_YARD;
        let view =
            View { ground: (0..MARBLES_IN_A_YARD).map(|number| (id, first + number)).collect(), ..View::default() };
        Box::new(Yard { id, grid: Grid::of(world), tick: Tick(0), view, pockets: BTreeMap::new() })
    }

    fn load(&self, saved: &Saved) -> Result<Box<dyn Cell>, Malformed> {
        Ok(Box::new(decode::<Yard>(&saved.state)?))
    }

    fn load_view(&self, view: &[u8]) -> Result<Box<dyn game::View>, Malformed> {
        Ok(Box::new(decode::<View>(view)?))
    }

    fn avatar(&self, _: PlayerId, _name: &str) -> Bytes {
        encode(&Pocket::new())
    }

    fn inspect(&self, action: &[u8]) -> Result<Intent, Malformed> {
        Ok(match decode(action)? {
            Action::Take(_) => Intent { trivial: true, ..Intent::default() },
            Action::Drop(_) => Intent::default(),
            Action::Write(text) => Intent { stores: Some(text.len()), ..Intent::default() },
            Action::Go(side) => Intent { way: Some(Way::Across(side)), ..Intent::default() },
        })
    }

    fn follow(&self, me: PlayerId, private: &mut Bytes, _: Tick, event: &[u8]) -> Concern {
        match decode::<Event>(event).ok().filter(|(player, _)| *player == me) {
            None => Concern::None,
            Some((_, Deed::Present(present))) => Concern::Present(present),
            Some((_, Deed::Went(to))) => Concern::Departed(to),
            Some((_, deed)) => {
                let mut pocket = decode(private).unwrap_or_default();
                change_pocket(&mut pocket, deed);
                *private = encode(&pocket);
                Concern::Acted
            }
        }
    }

    fn answers(&self, event: &[u8], action: &[u8]) -> bool {
        match (decode::<Event>(event).map(|(_, deed)| deed), decode(action)) {
            (Ok(Deed::Took(it)), Ok(Action::Take(asked))) | (Ok(Deed::Dropped(it)), Ok(Action::Drop(asked))) => {
                it == asked
            }
            (Ok(Deed::Wrote(sign)), Ok(Action::Write(text))) => sign == Blob::Bytes(text.into()).name(),
            (Ok(Deed::Went(_)), Ok(Action::Go(_))) => true,
            _ => false,
        }
    }
}

impl Dialect for Marbles {
    type Action = Action;
    type Event = Event;
    type Breach = Breach;
    type Scene = Scene<View, Pocket>;
    type Audit = Audit<View, BTreeMap<PlayerId, Pocket>, Pocket>;

    fn scene(scene: Scene) -> Result<Self::Scene, Malformed> {
        scene.decode()
    }

    fn audit(audit: Audit) -> Result<Self::Audit, Malformed> {
        audit.decode()
    }

    fn apply(scene: &mut Self::Scene, me: PlayerId, &Committed { event: (player, deed), .. }: &Committed<Event>) {
        scene.view.change((player, deed));
        if player == me {
            change_pocket(&mut scene.private, deed);
        }
    }
}
