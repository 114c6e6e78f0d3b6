//! What is left of a history that was given up, in a world that was rolled back under disk format 16.
//!
//! The history that went on is in a later [`Era`]. A friend who returns with the other is told that it is superseded, as any
//! orphan is, and is recruited afresh. A group that has a majority of its own goes on apart.
//!
//! A cell that was born in the lost end has no replica in a later era. Its ancestors speak for it: they have gone on without
//! that birth. Its seats are not taken back, and no route leads to it, so it is born anew.

use group::{Era, Position};
use wire::{CellId, Contact, Epoch, MemberId};

use super::orphans::ask_about_history;
use super::sleeping::Reason;
use crate::cell::{Applied, State, tree};
use crate::env::Env;
use crate::host::Host;
use crate::host::replica::Replica;
use crate::message::{Ancestry, Comparison, Hint, Message};

impl Replica {
    /// Looks at the committed state without waking the cell.
    pub fn read<T>(&self, env: &Env, look: impl Fn(&State) -> T) -> Option<T> {
        let (group, out) = (Some(&self.group).filter(|it| !it.is_halted())?, &mut Applied::default());
        let mut replay =
            || State::replay(env.game, &env.net.world, env.planted, group.checkpoint(), group.history(), out);
        self.state().map(&look).or_else(|| replay().as_ref().map(&look))
    }

    /// With the entries up to `end`, whether or not they are known to be committed.
    pub(in crate::host) fn state_at(&self, env: &Env, end: wire::Index) -> Option<State> {
        let (group, out) = (&self.group, &mut Applied::default());
        let entries = group.entries().take(end.0.saturating_sub(group.checkpoint().index.0) as usize);
        State::replay(env.game, &env.net.world, env.planted, group.checkpoint(), entries, out)
    }

    /// [`State::first_era_of`], if that is after `era`.
    fn disowns(&self, env: &Env, child: CellId, era: Era) -> Option<Era> {
        let own = Some(Era::of(self.group.position().epoch)).filter(|&own| own > era)?;
        let first = self.read(env, |state| state.first_era_of(child, own))?;
        (first > era).then_some(first)
    }
}

impl Host {
    /// What our own replica has committed, which may be old.
    pub fn read<T>(&self, env: &Env, cell: CellId, look: impl Fn(&State) -> T) -> Option<T> {
        self.replicas.get(&cell)?.read(env, look)
    }

    /// If a hosted ancestor shows that a log of `cell` in `era` comes of a birth that was given up, the era that went on.
    pub(super) fn birth_given_up(&self, env: &Env, cell: CellId, era: Era) -> Option<Era> {
        tree::births(cell).find_map(|(parent, child)| self.replicas.get(&parent)?.disowns(env, child, era))
    }

    /// Only where every peer hosts the ancestors. Elsewhere most would go on using the cell, and a second birth would fork it.
    pub fn is_of_a_given_up_birth(&self, env: &Env, cell: CellId, hint: &Hint) -> bool {
        // A parent that introduces a child's founders names no epoch.
        hint.epoch > Epoch(0)
            && self.birth_given_up(env, cell, Era::of(hint.epoch)).is_some()
            && env.net.is_tiny_world()
    }

    /// Somebody's answer to the question where a cell is.
    pub fn on_hint(&self, env: &mut Env, teller: Contact, cell: CellId, hint: Hint) {
        if env.routes.hint(cell).is_some() && !self.is_of_a_given_up_birth(env, cell, &hint) {
            env.routes.learn(&mut env.net, cell, teller, hint)
        }
    }

    /// A recruiter names no era. But if a history that has given up an end lacks the birth, the cell is of that end, or
    /// our replica of the ancestor is about to catch up.
    pub(in crate::host) fn may_be_of_a_given_up_birth(&self, env: &Env, cell: CellId) -> bool {
        let lacks = |(parent, child)| {
            let parent = self.replicas.get(&parent).filter(|it| it.group.era() > Era::default());
            parent.and_then(|it| it.read(env, |state| !state.children.contains_key(&child))) == Some(true)
        };
        tree::births(cell).any(lacks) && env.net.is_tiny_world()
    }

    /// Whether a cell that this peer lacks was born before a loss that was accepted here. Its log may be with any friend.
    pub fn has_missed(&self, env: &Env, cell: CellId) -> bool {
        let parent = tree::parent(cell).and_then(|parent| self.replicas.get(&parent));
        let parent = parent.filter(|it| it.group.era() > Era::default() && !self.replicas.contains_key(&cell));
        parent.and_then(|it| it.read(env, |state| state.children.contains_key(&cell))) == Some(true)
    }

    pub(in crate::host) fn review_birth(&mut self, env: &mut Env, cell: CellId) {
        if let Some(replica) = self.replicas.get(&cell)
            && let Some(later) = self.birth_given_up(env, cell, replica.group.era())
            && env.net.is_tiny_world()
            && self.has_room_to_sleep(cell)
            && replica.read(env, |state| state.has_been_entered_since(later)) == Some(false)
        {
            self.put_to_sleep(env, cell, Reason::Disowned);
            env.routes.forget(&mut env.net, cell);
        }
        for child in tree::children(&env.net.world, cell).map(CellId) {
            if let Some((_, log)) = self.disowned(child)
                && let Some(parent) = self.replicas.get(&cell).filter(|it| it.group.coordinator().is_some())
                && self.birth_given_up(env, child, log.era()).is_none()
                && parent.read(env, |state| state.children.contains_key(&child)) == Some(true)
            {
                self.wake_the_disowned(env, child);
            }
        }
    }

    /// `theirs` is not in our history. Only the one with the later era says what follows, and only if its group works.
    pub(super) fn on_other_history(
        &mut self,
        env: &mut Env,
        other: Contact,
        cell: CellId,
        theirs: Position,
        member: MemberId,
    ) {
        env.report_fork(cell, other);
        let group = &self.replicas[&cell].group;
        let (ours, theirs) = (Era::of(group.position().epoch), Era::of(theirs.epoch));
        if ours < theirs {
            ask_about_history(&mut env.net, &other, cell, group);
        } else if ours > theirs && group.coordinator().is_some() {
            let answer = Comparison::Later {
                member,
                ancestry: Ancestry::GivenUp,
                proof: Default::default(),
                lacked: Vec::new(),
            };
            env.net.send(&other, Message::Compare(cell, answer));
        }
    }
}
