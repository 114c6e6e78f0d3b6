//! A game, its cells and its views, with every call passed through the guard.

// A method that was left out would get the trait's default, in place of the game's own.
#![deny(clippy::missing_trait_methods)]

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use wire::{Bytes, CellId, ChunkRef, Malformed, PlayerId, RulesId, Tick, World};

use super::{attempt, insist};
use crate::*;

const PANICKED: &str = "the game's rules panicked on these tables, which is a bug";
/// No dialect can read it, so the client gets an error.
const NO_SUCH_BREACH: Breach = Breach(u32::MAX);

/// Each method calls the wrapped one. After a panic it gives what follows `or`, or else unwinds.
macro_rules! guard {
    ($(fn $name:ident($this:ident: $receiver:ty $(, $argument:ident: $type:ty)*) $(-> $result:ty)? $(, or $fallback:expr)?;)*) => {$(
        fn $name($this: $receiver $(, $argument: $type)*) $(-> $result)? {
            guard!(@call stringify!($name), || $this.0.$name($($argument),*) $(, $fallback)?)
        }
    )*};
    (@call $name:expr, $work:expr) => { insist($name, $work) };
    (@call $name:expr, $work:expr, $fallback:expr) => { attempt($name, $work).unwrap_or_else(|| $fallback) };
}

pub struct GuardedGame(pub &'static dyn Game);

impl Game for GuardedGame {
    fn create(&self, world: &World, cell: CellId) -> Box<dyn Cell> {
        Box::new(GuardedCell(insist("create", || self.0.create(world, cell))))
    }

    fn load(&self, saved: &Saved) -> Result<Box<dyn Cell>, Malformed> {
        Ok(Box::new(GuardedCell(insist("load", || self.0.load(saved))?)))
    }

    fn load_view(&self, view: &[u8]) -> Result<Box<dyn View>, Malformed> {
        let view = attempt("load_view", || self.0.load_view(view)).ok_or(Malformed)??;
        Ok(Box::new(GuardedView { view, is_broken: AtomicBool::new(false) }))
    }

    guard! {
        fn id(self: &Self) -> RulesId;
        fn earlier(self: &Self) -> &[RulesId];
        fn base(self: &Self) -> RulesId;
        fn first_base(self: &Self) -> RulesId;
        fn avatar(self: &Self, player: PlayerId, name: &str) -> Bytes;
        fn follow(self: &Self, player: PlayerId, private: &mut Bytes, tick: Tick, event: &[u8]) -> Concern;
        fn read_tables(self: &Self, in_force: &[u8], text: &str) -> Result<Tables, String>, or Err(PANICKED.into());
        fn check_tables(self: &Self, rules: u16, in_force: &[u8], tables: &[u8]) -> Result<(), String>, or Err(PANICKED.into());
        fn write_tables(self: &Self, tables: &[u8]) -> String, or String::new();
        fn erased_name(self: &Self, intervention: &[u8]) -> Option<PlayerId>, or None;
        fn recall(self: &Self, view: Bytes, private: Bytes) -> Result<(Bytes, Bytes), Malformed>, or Err(Malformed);
        fn inspect(self: &Self, action: &[u8]) -> Result<Intent, Malformed>, or Err(Malformed);
        fn check_length(self: &Self, action: &[u8], is_posted: bool) -> Result<(), Breach>, or Ok(());
        fn answers(self: &Self, event: &[u8], action: &[u8]) -> bool, or false;
        fn is_harmless(self: &Self, action: &[u8]) -> bool, or false;
        fn is_local(self: &Self, action: &[u8]) -> bool, or true;
        fn seal(self: &Self, action: Bytes, seal: &wire::Seal) -> Result<Bytes, Breach>, or Err(NO_SUCH_BREACH);
        fn unseal(self: &Self, private: Bytes, reader: PlayerId, seal_with: &dyn Fn(PlayerId) -> Option<wire::Seal>) -> Bytes, or Bytes::new();
        fn letters(self: &Self, private: &[u8]) -> Vec<Letter>, or Vec::new();
        fn used_up(self: &Self, event: &[u8]) -> Vec<Bytes>, or Vec::new();
        fn homestead(self: &Self, private: &[u8]) -> Option<CellId>, or None;
    }
}

struct GuardedCell(Box<dyn Cell>);

impl Cell for GuardedCell {
    guard! {
        fn next_rules(self: &Self) -> Option<RulesId>;
        fn platform(self: &Self) -> Platform;
        fn mark_shown(self: &mut Self, reader: PlayerId, letter: wire::Hash);
        fn has_outsize_avatars(self: &Self) -> bool;
        fn upgrade(self: &mut Self, now: Tick, out: &mut Effects);
        fn set_tables(self: &mut Self, tables: &[u8], out: &mut Effects);
        fn advance(self: &mut Self, to: Tick, out: &mut Effects);
        fn next_due(self: &Self) -> Option<Tick>;
        fn set_era(self: &mut Self, era: u64);
        fn act(self: &mut Self, player: PlayerId, action: &[u8], out: &mut Effects) -> Result<(), Breach>;
        fn destination(self: &Self, player: PlayerId, action: &[u8]) -> Result<CellId, Breach>;
        fn depart(self: &mut Self, player: PlayerId, to: CellId, out: &mut Effects) -> Bytes;
        fn arrive(self: &mut Self, arrival: Arrival, out: &mut Effects) -> Result<(), Malformed>;
        fn set_present(self: &mut Self, player: PlayerId, present: bool, out: &mut Effects);
        fn view(self: &Self) -> Bytes;
        fn private(self: &Self, player: PlayerId) -> Bytes;
        fn glimpse(self: &Self, player: PlayerId) -> Option<(Bytes, Bytes)>;
        fn receive(self: &mut Self, from: PlayerId, to: PlayerId, action: &[u8]) -> Result<(), Breach>;
        fn letters_to(self: &Self, reader: PlayerId) -> Vec<Letter>;
        fn lacks_room(self: &Self, from: PlayerId, to: PlayerId, action: &[u8]) -> Option<Breach>;
        fn intervene(self: &mut Self, action: &[u8], out: &mut Effects) -> Result<(), Breach>;
        fn audit(self: &Self) -> Bytes;
        fn save(self: &mut Self) -> Saved;
        fn salvage(self: &mut Self, world: &World, loss: Loss);
        fn keep_writings(self: &mut Self, later: &Saved) -> Result<(), Malformed>;
        fn drop_doubles(self: &mut Self, carried: bool, seen: &mut BTreeSet<Bytes>) -> usize;
        fn room(self: &Self) -> usize;
    }
}

struct GuardedView {
    view: Box<dyn View>,
    is_broken: AtomicBool,
}

impl GuardedView {
    fn ask<T: Default>(&self, call: &'static str, question: impl FnOnce(&dyn View) -> T) -> T {
        let answer = if self.is_broken() { None } else { attempt(call, || question(&*self.view)) };
        self.is_broken.store(answer.is_none(), Ordering::Relaxed);
        answer.unwrap_or_default()
    }
}

impl View for GuardedView {
    fn apply(&mut self, tick: Tick, event: &[u8]) {
        if !self.is_broken() {
            *self.is_broken.get_mut() = attempt("View::apply", || self.view.apply(tick, event)).is_none();
        }
    }

    fn save(&self) -> Bytes {
        self.ask("View::save", |view| view.save())
    }

    fn rules(&self) -> u16 {
        self.ask("View::rules", |view| view.rules())
    }

    fn population(&self) -> usize {
        self.ask("View::population", |view| view.population())
    }

    fn name(&self, player: PlayerId) -> Option<String> {
        self.ask("View::name", |view| view.name(player))
    }

    fn attachment(&self) -> Option<ChunkRef> {
        self.ask("View::attachment", |view| view.attachment())
    }

    fn is_broken(&self) -> bool {
        self.is_broken.load(Ordering::Relaxed)
    }
}
