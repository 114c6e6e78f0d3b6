//! Asking everybody whether a lone voter's disk is an old copy.
//!
//! The last friend to leave a small world is the only voter of every cell, so no majority can confirm it after a
//! reboot. But if a later copy of its folder has run in company, somebody knows of an entry that this one lacks: a
//! replica, the note that is kept of a former one, or a player who saw it. A current disk can never be contradicted so,
//! since nothing is committed without it. What is known of an earlier [`Era`] than the log's does not count: its owner gave that up.
//!
//! A mark does not spare it the poll, since the later copy may have run on another machine. Only admitted peers are heard.
//! No answer is signed, so it only contests the disk: see [`super::verdict`].
//!
//! Each answer also has the asker's [serials](crate::serials), which do not depend on what the answerer still knows of any cell.
//! Pages, and peers without UDP, cannot be asked. They show theirs when they call, and a door that has rebooted gives them a whole poll for that.
//!
//! Nobody's silence proves anything, so the poll is only one of the rollback guard's witnesses (see [`crate::Guard`]).
//! It is repeated for as long as a replica waits, which is how an old copy finds those who have gone on without it.

use std::collections::VecDeque;

use group::{Act, Doubt, Era, Group, Position};
use serde::{Deserialize, Serialize};
use wire::{CellId, Index, PeerId, Version, encode};

use super::verdict::Shortfall;
use crate::disk::Record;
use crate::env::Env;
use crate::host::Host;
use crate::message::{Known, Message, PollTalk};
use crate::net::{Net, Quest};

/// Those who have not answered in this many rounds of chores are out of reach. That is time for a handshake through a
/// home router, with several losses. Rounds are counted, and not seconds, because a peer that is paused hears nothing.
const ROUNDS: u32 = 5;
/// A rebooted door waits so many more for itself, and for each other door that is silent: a caller tries them in turn, and one whose
/// machine is off holds it up for about as long.
const ROUNDS_FOR_CALLERS: (u32, u32) = (3, 6);
const MOST_SILENT_DOORS: usize = 3;
/// One cell is enough to show a disk to be old, so neither the notes of former cells nor an answer need be complete.
const MAX_CELLS: usize = 256;
/// Of the cells that could have gone on without this peer. They must leave room in an answer for the others.
const MAX_LARGER_GROUPS: usize = MAX_CELLS / 4;

/// How far this peer's replicas had got when it gave them up, the latest last.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FormerCells(VecDeque<(CellId, Era, Index)>);

impl FormerCells {
    /// It reaches the disk with the replica's erasure.
    pub fn note(&mut self, env: &mut Env, cell: CellId, applied: Position) {
        self.0.retain(|&(former, ..)| former != cell);
        self.0.drain(..(self.0.len() + 1).saturating_sub(MAX_CELLS));
        self.0.push_back((cell, Era::of(applied.epoch), applied.index));
        env.disk.put_casually(Record::FormerCells, encode(self));
    }

    pub(super) fn applied_since(&self, cell: CellId, since: Era) -> Option<Index> {
        self.0.iter().find(|&&(former, era, _)| former == cell && era >= since).map(|&(.., applied)| applied)
    }
}

#[derive(Default)]
pub(in crate::host) enum Polling {
    #[default]
    Idle,
    Wanted,
    Open(Poll),
    /// Until the next round of chores.
    Closed,
}

pub(in crate::host) struct Poll {
    nonce: u64,
    cells: Vec<(CellId, Era, Index)>,
    /// Those of them that waited for it from its beginning.
    waiting: Vec<CellId>,
    answered: Vec<PeerId>,
    rounds: u32,
}

impl Polling {
    pub fn want(&mut self) {
        if matches!(self, Self::Idle) {
            *self = Self::Wanted;
        }
    }

    /// Gives everybody a whole poll's time from now.
    pub(super) fn prolong(&mut self) {
        match self {
            Self::Open(poll) => poll.rounds = 0,
            Self::Idle | Self::Wanted | Self::Closed => *self = Self::Wanted,
        }
    }
}

impl Host {
    /// This peer is a door, and so are those others.
    pub fn expect_callers(&mut self, other_doors: Vec<PeerId>) {
        let has_rebooted = self.replicas.values().any(|it| it.group.needs_poll() && it.group.has_only_rebooted());
        self.callers_doors = has_rebooted.then_some(other_doors);
    }

    fn rounds_to_poll(&self, net: &Net) -> u32 {
        let Some(doors) = &self.callers_doors else { return ROUNDS };
        let silent = doors.iter().filter(|&&door| !net.is_responsive(door)).take(MOST_SILENT_DOORS).count();
        ROUNDS + ROUNDS_FOR_CALLERS.0 + ROUNDS_FOR_CALLERS.1 * silent as u32
    }

    pub(in crate::host) fn begin_poll(&mut self, env: &mut Env) {
        let all = || self.replicas.values();
        let can_be_contradicted = all().filter(|it| claimed_end(&it.group).is_some());
        let others = all().filter(|it| claimed_end(&it.group).is_none() && it.group.doubt().is_some());
        let asked = can_be_contradicted.chain(others.take(MAX_LARGER_GROUPS));
        let cells = asked.map(|it| (it.cell, it.group.era(), it.group.own_end().unwrap_or(it.group.last_index())));
        let waiting = Vec::from_iter(all().filter(|it| it.group.needs_poll()).map(|it| it.cell));
        self.polling = match waiting.is_empty() && !self.verdict.has_a_charge() {
            true => Polling::Idle,
            false => Polling::Open(Poll {
                nonce: env.net.rng.u64(..),
                cells: cells.collect(),
                waiting,
                answered: Vec::new(),
                rounds: 0,
            }),
        };
        env.serial.is_held &= !matches!(self.polling, Polling::Idle);
        self.ask_the_silent(env);
    }

    pub(in crate::host) fn continue_poll(&mut self, env: &mut Env) {
        let rounds = self.rounds_to_poll(&env.net);
        match &mut self.polling {
            Polling::Closed => self.begin_poll(env),
            Polling::Open(poll) if poll.rounds >= rounds => self.close_poll(env),
            Polling::Open(poll) => {
                poll.rounds += 1;
                self.ask_the_silent(env);
            }
            Polling::Idle | Polling::Wanted => {}
        }
    }

    /// Whoever has called since the poll began is among the contacts too.
    fn ask_the_silent(&mut self, env: &mut Env) {
        let Polling::Open(poll) = &self.polling else { return };
        let mut silent = env.net.acquaintances();
        silent.retain(|contact| !poll.answered.contains(&contact.id));
        for contact in &silent {
            env.net.send(contact, Message::Poll(poll.nonce, PollTalk::Ask(poll.cells.clone())));
        }
        if silent.is_empty() && self.callers_doors.is_none() {
            self.close_poll(env);
        }
    }

    fn close_poll(&mut self, env: &mut Env) {
        let Polling::Open(poll) = std::mem::replace(&mut self.polling, Polling::Closed) else { return };
        for cell in self.dirty.clone() {
            let refutations = self.replicas.get_mut(&cell).map(|it| it.group.take_refutations());
            self.hear_refutations(env, cell, refutations.unwrap_or_default());
        }
        self.press_charge(env);
        (self.callers_doors, env.serial.is_held) = (None, false);
        for cell in poll.waiting {
            let Some(group) = self.touch(cell).map(|it| &mut it.group).filter(|it| it.needs_poll()) else { continue };
            group.on_polled(env.net.now);
            if group.doubt().is_none() && group.config().has_only(group.me()) {
                self.verdict.note_unchallenged(cell);
            }
        }
    }

    pub fn answer_poll(
        &mut self,
        asker: PeerId,
        cells: &[(CellId, Era, Index)],
        seen: impl Fn(CellId) -> Option<(Era, Version)>,
    ) -> Vec<(CellId, Known)> {
        let known = |&(cell, era, last): &(CellId, Era, Index)| {
            let hosted = self.replicas.get(&cell).map(|it| it.group.position());
            let known = match (hosted, self.former.applied_since(cell, era)) {
                (Some(applied), _) if applied.index > last && Era::of(applied.epoch) >= era => {
                    self.touch(cell)?.group.call_back(asker);
                    Known::Hosted(applied.index)
                }
                (None, Some(applied)) if applied > last => Known::Formerly(applied),
                _ => Known::Seen(seen(cell).filter(|&(of, _)| of >= era)?.1),
            };
            Some((cell, known))
        };
        let mut known: Vec<_> = cells.iter().filter_map(known).collect();
        let logged = |&(cell, era, last): &(CellId, Era, Index)| {
            let ours = self.replicas.get(&cell).filter(|it| it.group.era() >= era)?.group.last_index();
            (ours > last).then_some((cell, Known::Logged(ours)))
        };
        known.extend(cells.iter().filter_map(logged));
        // Only the asker can tell whether a version is beyond its log. Most are not, and they must push nothing else out.
        known.sort_by_key(|(_, known)| matches!(known, Known::Seen(_)));
        known.truncate(MAX_CELLS);
        known
    }

    pub fn on_poll_answer(&mut self, env: &mut Env, from: PeerId, nonce: u64, known: &[(CellId, Known)]) {
        let has_more = known.iter().take(MAX_CELLS).any(|&(cell, known)| self.has_yet_to_fetch(cell, from, known));
        let Polling::Open(poll) = &mut self.polling else { return };
        if poll.nonce != nonce || poll.answered.contains(&from) {
            return;
        }
        let now = env.net.now;
        poll.answered.extend((!has_more).then_some(from));
        let is_complete = env.net.acquaintances().iter().all(|contact| poll.answered.contains(&contact.id));
        self.on_poll_answered_by(from);
        for &(cell, known) in known.iter().take(MAX_CELLS) {
            let Some(shortfall) = self.shortfall(env, cell, known) else { continue };
            let Some(group) = self.touch(cell).map(|replica| &mut replica.group) else { continue };
            let is_old = group.on_later_entry(now);
            // Where a demoted third may have committed it, only a serial can tell. A folder without one is taken for old.
            let may_be_old = group.config().demoted().is_some() && !group.may(Act::OpenAlone);
            if is_old || may_be_old && !env.serial.had_begun() {
                self.on_shortfall(env, cell, shortfall, Some(from));
            }
            let is_doubted = self.replicas[&cell].group.doubt() > Some(Doubt::Unproven);
            if is_doubted && matches!(known, Known::Hosted(_)) {
                // If the group no longer counts this replica, a lookup will show that, and it will be given up.
                if !env.net.quests.values().any(|quest| matches!(quest, Quest::Kin(it) if *it == cell)) {
                    env.net.look_up(Quest::Kin(cell));
                }
            }
        }
        if is_complete && self.callers_doors.is_none() {
            self.close_poll(env);
        }
    }

    /// Whoever has a longer log is asked again, which gives the replica time to take it. A larger group's may show the disk
    /// to be old. A learner's may have a lone voter's last write, which is damaged and looks as if it had never been finished.
    fn has_yet_to_fetch(&self, cell: CellId, from: PeerId, known: Known) -> bool {
        self.replicas.get(&cell).map(|it| &it.group).is_some_and(|group| {
            let is_longer = matches!(known, Known::Logged(last) if last > group.last_index());
            let is_undoubted = group.doubt() == Some(Doubt::Unproven);
            is_undoubted && is_longer && group.config().on_peer(from).is_some()
        })
    }

    fn shortfall(&self, env: &Env, cell: CellId, known: Known) -> Option<Shortfall> {
        let replica = self.replicas.get(&cell)?;
        let (end, none) = (claimed_end(&replica.group)?, Shortfall::default());
        match known {
            Known::Hosted(index) | Known::Formerly(index) => (index > end).then_some(Shortfall { index, ..none }),
            Known::Logged(_) => None,
            Known::Seen(version) => {
                (version > replica.state_at(env, end)?.version).then_some(Shortfall { version, ..none })
            }
        }
    }
}

/// The entry beyond which none should be committed, for a replica that can say so.
fn claimed_end(group: &Group) -> Option<Index> {
    group.own_end().or(group.needs_poll().then(|| group.last_index()))
}
