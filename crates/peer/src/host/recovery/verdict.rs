//! One verdict for the whole disk: what shows any replica to have gone back stops all that no other voter has confirmed.
//!
//! Evidence comes from [polls](super::poll) and from the groups ([`Refutation`]), in any order. A replica that stays behind
//! is shown to be so at every start, while its neighbours may have been confirmed since. So the disk stores how far each has
//! been contradicted *at first hand*, and only what goes further is held against the rest.
//!
//! A replica that catches up can no longer be contradicted. So the disk also stores who has *objected*, and its owner's
//! word counts only once all of those are expelled. `crates/models` checks these rules.

use std::collections::{BTreeMap, BTreeSet};

use group::{Doubt, Group, Refutation};
use serde::{Deserialize, Serialize};
use wire::{CellId, Index, PeerId, Version, encode};

use super::poll::Polling;
use crate::disk::Record;
use crate::env::Env;
use crate::host::Host;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Verdict {
    /// Of the unconfirmed replicas that have been contradicted at first hand.
    shortfalls: BTreeMap<CellId, Shortfall>,
    /// Unconfirmed seats that were taken back, perhaps from a stale member. What they lack says nothing of the disk.
    taken_back: BTreeSet<CellId>,
    /// Replicas that were contested until their owner's word, and have yet to open.
    vouched_for: BTreeSet<CellId>,
    /// They are kept for as long as any replica is stopped.
    objectors: BTreeSet<PeerId>,
    /// Lone voters that have opened in this run only because a poll found nothing.
    #[serde(skip)]
    unchallenged: BTreeSet<CellId>,
    #[serde(skip)]
    has_changed: bool,
}

/// How far a cell is said to have got without its replica here.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Shortfall {
    pub index: Index,
    pub version: Version,
}

impl Verdict {
    pub fn note_taken_back(&mut self, cell: CellId) {
        self.has_changed |= self.taken_back.insert(cell);
    }

    pub fn is_taken_back(&self, cell: CellId) -> bool {
        self.taken_back.contains(&cell)
    }

    pub fn note_unchallenged(&mut self, cell: CellId) {
        self.unchallenged.insert(cell);
    }

    /// The cell's replica has been confirmed, or is gone.
    pub fn acquit(&mut self, cell: CellId) {
        self.has_changed |=
            self.shortfalls.remove(&cell).is_some() | self.taken_back.remove(&cell) | self.vouched_for.remove(&cell);
    }

    /// Returns whether it goes further than what was known.
    fn extend(&mut self, cell: CellId, told: Shortfall) -> bool {
        let known = self.shortfalls.entry(cell).or_default();
        let both = Shortfall { index: known.index.max(told.index), version: known.version.max(told.version) };
        let is_news = std::mem::replace(known, both) != both;
        self.has_changed |= is_news;
        is_news
    }
}

impl Host {
    /// Takes what the cell's group has found out. That reaches the disk with the log that the group has taken for it.
    pub(in crate::host) fn hear_refutations(&mut self, env: &mut Env, cell: CellId, refutations: Vec<Refutation>) {
        let up_to = |index| Shortfall { index, ..Shortfall::default() };
        for refutation in refutations {
            tracing::debug!(%cell, ?refutation, "this disk seems to be old");
            match refutation {
                Refutation::Signature(index) => self.on_shortfall(env, cell, up_to(index), None),
                Refutation::Log(holder, index) => self.on_shortfall(env, cell, up_to(index), Some(holder)),
                Refutation::Incarnation => self.discredit_disk(env, Doubt::Contested),
            }
        }
    }

    /// With no `objector`, the disk's own signature proves it.
    pub(super) fn on_shortfall(&mut self, env: &mut Env, cell: CellId, told: Shortfall, objector: Option<PeerId>) {
        if self.verdict.is_taken_back(cell) {
            return;
        }
        self.verdict.has_changed |= objector.is_some_and(|it| self.verdict.objectors.insert(it));
        let doubt = if objector.is_some() { Doubt::Contested } else { Doubt::Outdated };
        if self.verdict.extend(cell, told) { self.discredit_disk(env, doubt) } else { self.uphold_verdict(doubt) }
    }

    /// Whatever it answers now, its objection stands.
    pub(super) fn on_poll_answered_by(&mut self, peer: PeerId) {
        if self.verdict.objectors.contains(&peer) {
            self.uphold_verdict(Doubt::Contested);
        }
    }

    /// A later copy of the folder has run, or is said to have.
    fn discredit_disk(&mut self, env: &mut Env, doubt: Doubt) {
        let now = env.net.now;
        for cell in std::mem::take(&mut self.verdict.unchallenged) {
            self.touch(cell).into_iter().for_each(|it| it.group.stop_if_alone(now));
        }
        self.touch_where(|it| it.group.needs_poll() && it.group.doubt().is_none(), |it| it.group.discount_mark(now));
        self.doubt_disk(doubt);
        self.seats.revise_doubts(env, |held| held.max(doubt));
    }

    /// What is known against one replica's disk is known against all.
    pub(in crate::host) fn doubt_disk(&mut self, doubt: Doubt) {
        let is_news = |group: &Group| group.doubt().is_some_and(|held| held < doubt) || group.is_only_unseated();
        self.touch_where(|it| is_news(&it.group), |it| it.group.doubt_disk(doubt));
    }

    /// The same for old evidence, which counts only against the replicas that it has stopped.
    fn uphold_verdict(&mut self, doubt: Doubt) {
        let is_milder = |cell: &CellId| self.replicas[cell].group.doubt() < Some(doubt);
        for cell in Vec::from_iter(self.stopped().filter(is_milder)) {
            self.touch(cell).into_iter().for_each(|it| it.group.doubt_disk(doubt));
        }
    }

    fn stopped(&self) -> impl Iterator<Item = CellId> {
        let (all, vouched_for) = (self.replicas.values(), &self.verdict.vouched_for);
        all.filter(|it| it.group.doubt() > Some(Doubt::Unproven) || vouched_for.contains(&it.cell)).map(|it| it.cell)
    }

    /// The owner says that the disk is current. Returns the cells that had use for that.
    pub fn take_owners_word(&mut self, env: &mut Env) -> Vec<CellId> {
        // A friend's evidence is no weaker once the friend has left.
        let is_refuted = self.verdict.objectors.iter().any(|&peer| !env.net.lineages.is_expelled(peer));
        if !is_refuted {
            self.seats.revise_doubts(env, |doubt| if doubt == Doubt::Contested { Doubt::Unproven } else { doubt });
        }
        let (mut cells, mut contested) = (Vec::new(), Vec::new());
        self.touch_where(
            |it| it.group.doubt().is_some_and(|doubt| doubt == Doubt::Unproven || !is_refuted),
            |it| {
                contested.extend((it.group.doubt() == Some(Doubt::Contested)).then_some(it.cell));
                cells.extend(it.group.take_owners_word().then_some(it.cell));
            },
        );
        if !contested.is_empty() {
            self.verdict.vouched_for.extend(contested);
            // The objectors get a whole poll in which to answer.
            (self.verdict.has_changed, self.polling) = (true, Polling::Wanted);
        }
        cells
    }

    pub(in crate::host) fn save_verdict(&mut self, env: &mut Env) {
        if !self.verdict.objectors.is_empty() && self.stopped().next().is_none() {
            (self.verdict.objectors, self.verdict.has_changed) = (BTreeSet::new(), true);
        }
        if std::mem::take(&mut self.verdict.has_changed) {
            env.disk.put_casually(Record::Verdict, encode(&self.verdict));
            env.disk.hurry();
        }
    }
}
