//! Replicas of a history that its voters' owners have given up, with `vouch --accept-loss`.
//!
//! The history that goes on is in a later [`Era`]. A replica of the other is set aside once it is plain that its group can
//! never save anything again, and its peer is then recruited afresh. A group that has a majority of its own goes on apart.
//!
//! A cell that was born in the lost end has no replica on the old disk that could begin a later era. Its ancestors speak for
//! it: they have gone on without that birth. Its seats are not taken back, and no route leads to it, so it is born anew.
//! A stranger may have given us that ancestor, so the cell's log is held, and taken up if its parent turns out to have the birth.

use std::time::Duration;

use group::{Doubt, Era, Group, OwnersWord, Position};
use protocol::Trouble;
use wire::{CellId, Contact, Epoch, MemberId, PeerId, Set, Time};

use super::Host;
use super::orphans::{Ground, Teller, is_needed_at_once};
use super::replica::Replica;
use crate::cell::{Applied, State, tree};
use crate::env::Env;
use crate::message::{Comparison, Hint, Message};

/// A learner whose group goes on apart has heard from its coordinator well within this time.
const LEARNER_WAITS: Duration = Duration::from_secs(10);
/// Those who answer set off no new round of questions: the voters are asked no more often than this.
const ASK_VOTERS: Duration = Duration::from_secs(4);

/// The voters that have said that they are in a later era, since the replica last had a coordinator.
pub(super) struct GoneOn {
    adrift_since: Time,
    voters: Set<MemberId>,
    ask_at: Time,
}

impl Replica {
    /// Looks at the committed state without waking the cell.
    pub(super) fn read<T>(&self, env: &Env, look: impl Fn(&State) -> T) -> Option<T> {
        let (group, out) = (Some(&self.group).filter(|it| !it.is_halted())?, &mut Applied::default());
        let mut replay =
            || State::replay(env.game, &env.net.world, env.planted, group.checkpoint(), group.history(), out);
        self.state().map(&look).or_else(|| replay().as_ref().map(&look))
    }

    /// With the entries that are not known to be committed.
    pub(super) fn state_at_the_end(&self, env: &Env) -> Option<State> {
        let (group, out) = (&self.group, &mut Applied::default());
        State::replay(env.game, &env.net.world, env.planted, group.checkpoint(), group.entries(), out)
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

    /// Whether a message is of a history that had been given up in what this peer has shown, and is not to be heard. No log
    /// of that is taken. A replica that is of it takes no part in it, or it might coordinate, and feed our own player.
    pub(super) fn shuns(&self, env: &mut Env, from: PeerId, cell: CellId, message: &group::Message) -> bool {
        // What was shown may have been false.
        if let Some(is_false) = self.refutes(cell, message) {
            return is_false;
        }
        // A member may be in a later era than its log.
        if !env.routes.eras.goes_back(cell, message.image().map_or(message.epoch(), |image| image.end().0)) {
            return false;
        }
        let is_ours_too = self.replicas.get(&cell).is_some_and(|it| env.routes.eras.goes_back(cell, it.group.epoch()));
        if is_ours_too && message.progress().is_some() {
            env.raise(cell, Trouble::Forked, Some(from));
        }
        is_ours_too || message.has_log()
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
        if env.routes.eras.goes_back(cell, hint.epoch) && hint.coordinator == Some(teller) {
            env.raise(cell, Trouble::Forked, Some(teller.id));
        }
        if env.routes.hint(cell).is_some() && !self.is_of_a_given_up_birth(env, cell, &hint) {
            env.routes.learn(&mut env.net, cell, teller, hint)
        }
    }

    /// A recruiter names no era. But if a history that has given up an end lacks the birth, the cell is of that end, or
    /// our replica of the ancestor is about to catch up.
    pub(super) fn may_be_of_a_given_up_birth(&self, env: &Env, cell: CellId) -> bool {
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

    /// Returns the cells that had use for it. A cell has none if an ancestor may go on, or has, without its birth.
    pub fn take_owners_word(&mut self, env: &mut Env, word: OwnersWord) -> Vec<CellId> {
        let accepts_loss = matches!(word, OwnersWord::AcceptLoss { .. });
        let gone_back = if accepts_loss { self.go_back(env, word) } else { Vec::new() };
        if !gone_back.is_empty() {
            // It was the false history that the owner meant to give up.
            return gone_back;
        }
        self.hear_of_era(env.disk.latest_era());
        let may_go_back = |it: &Group| it.doubt().is_some() && (it.needs_poll() || it.is_fetching());
        let lacks = |(parent, child), era| {
            let parent =
                self.replicas.get(&parent).filter(|it| may_go_back(&it.group) || Era::of(it.group.epoch()) > era);
            parent.and_then(|it| it.state_at_the_end(env)).is_some_and(|state| !state.children.contains_key(&child))
        };
        let is_unborn = |it: &Replica| {
            accepts_loss && env.net.is_tiny_world() && tree::births(it.cell).any(|birth| lacks(birth, it.group.era()))
        };
        let (unborn, mut cells) =
            (Set::from_iter(self.replicas.values().filter(|it| is_unborn(it)).map(|it| it.cell)), Vec::new());
        self.touch_where(
            |it| !unborn.contains(&it.cell),
            |it| cells.extend(it.group.take_owners_word(word).then_some(it.cell)),
        );
        self.seats.take_owners_word(env, word);
        self.polling.ask_objectors_again();
        cells.iter().filter(|_| accepts_loss).for_each(|&cell| self.let_holds_lapse(env, cell));
        cells
    }

    pub(super) fn review_birth(&mut self, env: &mut Env, cell: CellId) {
        if let Some(replica) = self.replicas.get(&cell)
            && let Some(later) = self.birth_given_up(env, cell, replica.group.era())
            && env.net.is_tiny_world()
            && replica.read(env, |state| state.has_been_entered_since(later)) == Some(false)
        {
            self.retire(env, cell, Teller::stranger(env.net.me.id), Ground::Disowned(replica.group.era()));
            env.routes.forget(&mut env.net, cell);
        }
        for child in tree::children(&env.net.world, cell).map(CellId) {
            if let Some(era) = self.disowned(child)
                && let Some(parent) = self.replicas.get(&cell).filter(|it| it.group.coordinator().is_some())
                && self.birth_given_up(env, child, era).is_none()
                && parent.read(env, |state| state.children.contains_key(&child)) == Some(true)
            {
                self.take_up_next(env, child);
            }
        }
    }

    /// `theirs` is not in our history. Only the one with the later era says what follows, and only if its group works.
    pub(super) fn on_other_history(&mut self, env: &mut Env, other: Contact, cell: CellId, theirs: Position) {
        env.report_fork(cell, other);
        let group = &self.replicas[&cell].group;
        let (ours, their_era) = (group.position(), Era::of(theirs.epoch));
        let may_say = |era| group.coordinator().is_some() && !self.is_era_secondhand(&env.net, cell, other.id, era);
        let answer = match Era::of(ours.epoch) {
            era if era < their_era => Comparison::History(ours),
            era if era > their_era && may_say(era) => Comparison::GivenUp(era),
            _ => return,
        };
        env.net.send(&other, Message::Compare(cell, answer));
    }

    /// Voters are heard without whom the group saves nothing. They could stop the cell for good in any case. So is any member,
    /// if the replica is known to be old and nobody can confirm it: all that is left to it is to give up the later history.
    ///
    /// Among friends a learner hears any one voter. It may have left long before the end, so that its roster says little of who
    /// could go on, and no majority needs its copy. Anybody else's word only makes the replica ask its voters.
    pub(super) fn on_given_up(&mut self, env: &mut Env, teller: PeerId, cell: CellId, later: Era) {
        let Some(Replica { group, gone_on, .. }) = self.replicas.get_mut(&cell).map(Box::as_mut) else { return };
        let Some(adrift_since) = group.adrift_since().filter(|_| group.era() < later) else { return };
        let (now, roster, member) = (env.net.now, group.roster(), group.roster().on_peer(teller));
        gone_on.take_if(|it| it.adrift_since != adrift_since);
        let gone_on =
            gone_on.get_or_insert_with(|| Box::new(GoneOn { adrift_since, voters: Set::default(), ask_at: now }));
        gone_on.voters.extend(member.filter(|it| it.voter).map(|it| it.id));
        let left = Vec::from_iter(roster.voters().filter(|it| !gone_on.voters.contains(&it.id)));

        let is_stuck = group.needs_poll() && group.doubt() == Some(Doubt::Outdated);
        let is_spare = group.is_only_a_copy() && is_needed_at_once(&env.net) && now - adrift_since >= LEARNER_WAITS;
        if member.is_some_and(|it| is_stuck || it.voter && (is_spare || left.len() < roster.majority())) {
            self.give_up(env, cell, teller);
        } else if now >= gone_on.ask_at {
            // One that has been recruited afresh has another seat, and would never see the fork by itself.
            gone_on.ask_at = now + ASK_VOTERS;
            for voter in roster.voters().filter(|it| it.id != group.me() && it.contact.id != teller) {
                env.net.send(&voter.contact, Message::Compare(cell, Comparison::History(group.position())));
            }
        }
    }
}
