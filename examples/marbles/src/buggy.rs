//! Marbles with bugs, for seeing what the platform makes of them. [`Marbles`] is the mended program.
//!
//! To write the name of a call on a yard's signboard makes that call panic there.

use game::{Arrival, Breach, Cell, Concern, Effects, Game, Intent, Loss, Saved};
use wire::{Blob, Bytes, CellId, ChunkRef, Malformed, PlayerId, RulesId, Tick, World, decode};

use crate::{Action, Deed, Event, Marbles, View, Yard};

/// `act` also panics at each attempt to take this marble.
pub const CURSED: crate::Marble = (CellId(u32::MAX), 0);

pub struct Buggy;

struct BuggyYard(Yard);

struct BuggyView(View);

fn trip(sign: Option<ChunkRef>, call: &'static str) {
    assert!(sign != Some(Blob::Bytes(call.into()).name()), "the sign says {call}");
}

fn written(event: &[u8]) -> Option<ChunkRef> {
    if let Ok((_, Deed::Wrote(sign))) = decode::<Event>(event) { Some(sign) } else { None }
}

impl BuggyYard {
    fn sound(&mut self, call: &'static str) -> &mut Yard {
        trip(self.0.view.sign, call);
        &mut self.0
    }
}

impl Cell for BuggyYard {
    /// It panics only once it has changed the yard.
    fn act(&mut self, player: PlayerId, action: &[u8], out: &mut Effects) -> Result<(), Breach> {
        let result = self.0.act(player, action, out);
        assert!(decode(action) != Ok(Action::Take(CURSED)), "that marble is cursed");
        trip(out.events.last().and_then(|(_, event)| written(event)), "act");
        result
    }

    fn advance(&mut self, to: Tick, out: &mut Effects) {
        self.sound("advance").advance(to, out);
    }

    fn depart(&mut self, player: PlayerId, to: CellId, out: &mut Effects) -> Bytes {
        self.sound("depart").depart(player, to, out)
    }

    fn arrive(&mut self, arrival: Arrival, out: &mut Effects) -> Result<(), Malformed> {
        self.sound("arrive").arrive(arrival, out)
    }

    fn save(&mut self) -> Saved {
        self.sound("save").save()
    }

    fn view(&self) -> Bytes {
        trip(self.0.view.sign, "view");
        self.0.view()
    }

    fn private(&self, player: PlayerId) -> Bytes {
        trip(self.0.view.sign, "private");
        self.0.private(player)
    }

    fn audit(&self) -> Bytes {
        trip(self.0.view.sign, "audit");
        self.0.audit()
    }

    fn set_present(&mut self, player: PlayerId, present: bool, out: &mut Effects) {
        self.0.set_present(player, present, out);
    }

    fn destination(&self, player: PlayerId, action: &[u8]) -> Result<CellId, Breach> {
        self.0.destination(player, action)
    }

    fn salvage(&mut self, world: &World, loss: Loss) {
        self.sound("salvage").salvage(world, loss);
    }
}

impl game::View for BuggyView {
    fn apply(&mut self, tick: Tick, event: &[u8]) {
        trip(written(event), "View::apply");
        self.0.apply(tick, event);
    }

    fn save(&self) -> Bytes {
        self.0.save()
    }

    fn population(&self) -> usize {
        self.0.population()
    }
}

impl Game for Buggy {
    fn id(&self) -> RulesId {
        Marbles.id()
    }

    fn create(&self, world: &World, id: CellId) -> Box<dyn Cell> {
        self.load(&Marbles.create(world, id).save()).expect("it has just been saved")
    }

    fn load(&self, saved: &Saved) -> Result<Box<dyn Cell>, Malformed> {
        let mut yard = BuggyYard(decode(&saved.state)?);
        yard.sound("load");
        Ok(Box::new(yard))
    }

    fn load_view(&self, view: &[u8]) -> Result<Box<dyn game::View>, Malformed> {
        Ok(Box::new(BuggyView(decode(view)?)))
    }

    fn inspect(&self, action: &[u8]) -> Result<Intent, Malformed> {
        assert!(decode(action) != Ok(Action::Write("inspect".into())), "the sign says inspect");
        Marbles.inspect(action)
    }

    fn follow(&self, me: PlayerId, private: &mut Bytes, tick: Tick, event: &[u8]) -> Concern {
        trip(written(event), "follow");
        Marbles.follow(me, private, tick, event)
    }

    fn avatar(&self, player: PlayerId, name: &str) -> Bytes {
        Marbles.avatar(player, name)
    }

    fn answers(&self, event: &[u8], action: &[u8]) -> bool {
        Marbles.answers(event, action)
    }
}
