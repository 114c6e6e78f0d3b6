//! A cell's state as of an entry that is logged and may never be committed. It is only for deciding what to sign or to bear out.

use group::Group;
use wire::{Epoch, Index, Planted, World};

use super::{Applied, Fact, State};
use crate::sizes::CROWD;

#[derive(Default)]
pub(crate) struct StateAhead(Option<Box<(State, Epoch, Index)>>);

impl StateAhead {
    /// The state after the entry at `index`, and the facts of that entry if it has only now been applied. The log must be that
    /// of this epoch's coordinator so far, which makes it the same from one call to the next.
    pub fn at(
        &mut self,
        (rules, world, planted): (&'static dyn game::Game, &World, Planted),
        group: &Group,
        index: Index,
    ) -> Option<(&State, Vec<Fact>)> {
        let (checkpoint, mut applied) = (group.checkpoint(), Applied::default());
        let load = || {
            let state = State::load(rules, checkpoint)?;
            Some(Box::new((state, group.epoch(), checkpoint.index)))
        };
        let kept = self.0.take().filter(|it| it.1 == group.epoch() && (checkpoint.index..=index).contains(&it.2));
        let mut ahead = kept.or_else(load)?;
        for (at, entry) in group.entries_after(ahead.2).take_while(|&(at, _)| at <= index) {
            (applied, ahead.2) = (Applied::default(), at);
            ahead.0.apply(world, planted, entry, &mut applied).ok()?;
        }
        (ahead.2 == index).then(|| (&self.0.insert(ahead).0, applied.facts))
    }

    /// Lets a crowd's state follow the applied entries. Thousands of actions may pass between two departures, and to apply them
    /// all in one turn would stall the cell.
    pub fn keep_up(&mut self, setting: (&'static dyn game::Game, &World, Planted), group: &Group) {
        self.0.take_if(|it| it.1 != group.epoch());
        if self.0.as_ref().is_some_and(|it| it.0.game.present_count() >= CROWD && it.2 < group.applied()) {
            self.at(setting, group, group.applied());
        }
    }

    /// A small state is quick to load again, and most cells export only now and then.
    pub fn drop_if_small(&mut self) {
        self.0.take_if(|it| it.0.game.present_count() < WORTH_KEEPING);
    }
}

/// With so many players one crosses every few seconds.
const WORTH_KEEPING: usize = 8;
