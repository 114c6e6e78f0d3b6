//! What the hosted cells add to the world's figures. A coordinator speaks for a cell that works, and any voter for one that does not.

use std::time::Duration;

use group::Role;
use wire::{CellId, Time};

use super::Host;
use super::replica::Replica;
use crate::cell::{Applied, Fact, State, tree};
use crate::env::Env;
use crate::figures::{Attendance, Figures};
use crate::net::Peers;
use crate::sizes::{ENDANGERED, OVERDUE, SMALL_WORLD};

/// A peer that comes back to a large world has dozens of replicas whose groups have gone on. It has looked for each by then.
const HAS_LOOKED: Duration = Duration::from_secs(65);
/// For so long a parent speaks for its child, whose voters may have been counted before the birth. No sum is as old.
const NEWBORN: Duration = Duration::from_secs(60);

/// The children that a replica has lately seen born, and when.
#[derive(Default)]
pub(super) struct Newborns(Vec<(CellId, Time)>);

impl Newborns {
    pub fn note(&mut self, now: Time, applied: &Applied) {
        for fact in &applied.facts {
            if let Fact::ChildCreated(child) = fact {
                self.0.retain(|&(_, born)| now < born + NEWBORN);
                self.0.push((*child, now));
            }
        }
    }

    fn at(&self, now: Time) -> impl Iterator<Item = CellId> {
        self.0.iter().filter(move |&&(_, born)| now < born + NEWBORN).map(|&(child, _)| child)
    }
}

impl Host {
    pub fn add_figures(&self, env: &Env, figures: &mut Figures) {
        let is_large = env.net.overlay.population() >= SMALL_WORLD as u64;
        for replica in self.replicas.values() {
            replica.attend(env, &mut figures.attendance);
            if replica.is_frozen(env, is_large) {
                figures.frozen.named.insert(replica.cell);
            } else if replica.group.role() == Role::Coordinator {
                let up = replica.group.voters_up(&Peers { net: &env.net, crowd: 0 });
                let is_endangered = up <= replica.group.config().majority() || is_large && up <= ENDANGERED;
                figures.endangered.named.extend(is_endangered.then_some(replica.cell));
                figures.busiest.extend([(replica.cell, replica.crowd() as u32)]);
                figures.working += 1;
            }
        }
    }
}

impl Replica {
    fn attend(&self, env: &Env, attendance: &mut Attendance) {
        let (world, group) = (&env.net.world, &self.group);
        attendance.present.extend(self.newborns.at(env.net.now));
        // A birth is for good, so even a copy that is out of date can tell of one.
        attendance.born.insert(self.cell);
        if self.speaks_for_its_cell(env) {
            attendance.present.insert(self.cell);
        }
        let mut note = |state: &State| {
            attendance.born.extend(state.children.keys());
            let dormant = state.dormant_children().count() as u32;
            if dormant > 0 && group.role() == Role::Coordinator {
                attendance.dormant.insert(self.cell, dormant);
            }
        };
        if let Some(state) = self.state() {
            note(state);
        } else if !tree::children(world, self.cell).is_empty() {
            let (checkpoint, applied) = (group.checkpoint(), &mut Applied::default());
            let state = State::replay(env.game, world, env.planted, checkpoint, group.history(), applied);
            state.iter().for_each(note);
        }
    }

    fn is_frozen(&self, env: &Env, is_large: bool) -> bool {
        let patience = if is_large && !self.pulse.is_in_touch { HAS_LOOKED } else { OVERDUE };
        // One that has been following its group need not wait to see that most of it has gone.
        let has_lost_majority =
            self.pulse.is_in_touch && !self.group.has_majority_up(&Peers { net: &env.net, crowd: 0 });
        (has_lost_majority || self.has_stalled_for(&env.net, patience)) && self.speaks_for_its_cell(env)
    }

    fn speaks_for_its_cell(&self, env: &Env) -> bool {
        let (group, hint) = (&self.group, env.routes.vouched(env.net.now, self.cell));
        let is_left_behind = group.is_dismissed()
            || self.superseded_by.is_some()
            || hint.is_some_and(|hint| hint.config > group.config().index && !hint.names(env.net.me.id));
        group.role() != Role::Learner && !is_left_behind
    }
}
