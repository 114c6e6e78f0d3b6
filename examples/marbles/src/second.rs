//! The game's second release, which rolls through worlds of the first while they run.
//!
//! It brings an action, *grab*, which takes any marble, and a table: how many marbles a pocket holds. Rules that have
//! been released never change, so it keeps the first release's yard, and adds to it.

use game::{Arrival, Cell, Concern, Effects, Game, Intent, Loss, Saved, Tables};
use protocol::{Audit, Committed, Dialect, Scene};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Malformed, PlayerId, RulesId, Tick, World, decode, decode_head, encode};

use crate::{Breach, Deed, Event, FIRST, Marble, Marbles, POCKET, Yard};

const SECOND: RulesId = RulesId { version: 2, ..FIRST };
/// An avatar must stay small.
const MAX_POCKET: usize = 100;

/// Those of the first release keep their places, and so their bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Take(Marble),
    Drop(Marble),
    Write(String),
    Go(game::Direction),
    Grab,
}

struct LaterYard {
    yard: Yard,
    /// How many marbles a pocket holds. `None` until the yard has been upgraded.
    pocket: Option<usize>,
}

impl Cell for LaterYard {
    fn next_rules(&self) -> Option<RulesId> {
        self.pocket.is_none().then_some(SECOND)
    }

    fn upgrade(&mut self, _: Tick, _: &mut Effects) {
        self.pocket = Some(POCKET);
    }

    fn set_tables(&mut self, tables: &[u8], _: &mut Effects) {
        self.pocket = self.pocket.map(|_| decode(tables).unwrap_or(POCKET));
    }

    fn act(&mut self, player: PlayerId, action: &[u8], out: &mut Effects) -> Result<(), game::Breach> {
        let ground = &self.yard.view.ground;
        let (wanted, most) = match (decode(action), self.pocket) {
            (Ok(Action::Take(marble)), Some(most)) => (ground.get(&marble), most),
            (Ok(Action::Grab), Some(most)) => (ground.first(), most),
            _ => return self.yard.act(player, action, out),
        };
        let has_room = self.yard.pockets[&player].len() < most;
        let marble = if has_room { wanted.copied().ok_or(Breach::NoSuchMarble) } else { Err(Breach::PocketFull) };
        marble.map(|it| self.yard.emit(player, Deed::Took(it), out)).map_err(|why| game::Breach(why as u32))
    }

    fn save(&mut self) -> Saved {
        let saved = self.yard.save();
        let added = self.pocket.map(|pocket| encode(&pocket)).unwrap_or_default();
        Saved { state: [saved.state, added].concat().into(), ..saved }
    }

    fn advance(&mut self, to: Tick, out: &mut Effects) {
        self.yard.advance(to, out);
    }

    fn set_present(&mut self, player: PlayerId, present: bool, out: &mut Effects) {
        self.yard.set_present(player, present, out);
    }

    fn destination(&self, player: PlayerId, action: &[u8]) -> Result<CellId, game::Breach> {
        self.yard.destination(player, action)
    }

    fn depart(&mut self, player: PlayerId, to: CellId, out: &mut Effects) -> Bytes {
        self.yard.depart(player, to, out)
    }

    fn arrive(&mut self, arrival: Arrival, out: &mut Effects) -> Result<(), Malformed> {
        self.yard.arrive(arrival, out)
    }

    fn view(&self) -> Bytes {
        self.yard.view()
    }

    fn private(&self, player: PlayerId) -> Bytes {
        self.yard.private(player)
    }

    fn audit(&self) -> Bytes {
        self.yard.audit()
    }

    fn salvage(&mut self, world: &World, loss: Loss) {
        self.yard.salvage(world, loss);
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Marbles2;

impl Game for Marbles2 {
    fn id(&self) -> RulesId {
        SECOND
    }

    fn earlier(&self) -> &[RulesId] {
        &[FIRST]
    }

    fn inspect(&self, action: &[u8]) -> Result<Intent, Malformed> {
        match decode(action)? {
            Action::Grab => Ok(Intent { since: SECOND.version, ..Intent::default() }),
            _ => Marbles.inspect(action),
        }
    }

    fn read_tables(&self, in_force: &[u8], text: &str) -> Result<Tables, String> {
        let old = decode(in_force).unwrap_or(POCKET);
        let new = text.trim().parse().ok().filter(|new| (old..=MAX_POCKET).contains(new));
        let new: usize =
            new.ok_or(format!("pockets may have {old} marbles, so give a number from that to {MAX_POCKET}"))?;
        let change = (new != old).then(|| format!("a pocket held {old}, and holds {new}"));
        Ok(Tables { encoded: encode(&new), changes: Vec::from_iter(change) })
    }

    fn write_tables(&self, tables: &[u8]) -> String {
        decode(tables).unwrap_or(POCKET).to_string()
    }

    fn create(&self, world: &World, id: CellId) -> Box<dyn Cell> {
        self.load(&Marbles.create(world, id).save()).expect("a yard of the first release can be read")
    }

    fn load(&self, saved: &Saved) -> Result<Box<dyn Cell>, Malformed> {
        let (yard, added) = decode_head(&saved.state)?;
        Ok(Box::new(LaterYard { yard, pocket: (!added.is_empty()).then(|| decode(added)).transpose()? }))
    }

    fn answers(&self, event: &[u8], action: &[u8]) -> bool {
        matches!((decode::<Event>(event), decode(action)), (Ok((_, Deed::Took(_))), Ok(Action::Grab)))
            || Marbles.answers(event, action)
    }

    fn load_view(&self, view: &[u8]) -> Result<Box<dyn game::View>, Malformed> {
        Marbles.load_view(view)
    }

    fn avatar(&self, player: PlayerId, name: &str) -> Bytes {
        Marbles.avatar(player, name)
    }

    fn follow(&self, me: PlayerId, private: &mut Bytes, tick: Tick, event: &[u8]) -> Concern {
        Marbles.follow(me, private, tick, event)
    }
}

impl Dialect for Marbles2 {
    type Action = Action;
    type Event = Event;
    type Breach = Breach;
    type Scene = <Marbles as Dialect>::Scene;
    type Audit = <Marbles as Dialect>::Audit;

    fn scene(scene: Scene) -> Result<Self::Scene, Malformed> {
        Marbles::scene(scene)
    }

    fn audit(audit: Audit) -> Result<Self::Audit, Malformed> {
        Marbles::audit(audit)
    }

    fn apply(scene: &mut Self::Scene, me: PlayerId, event: &Committed<Event>) {
        Marbles::apply(scene, me, event);
    }
}
