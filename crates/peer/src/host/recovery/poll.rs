//! Asking everybody whether a lone voter's disk is an old copy.
//!
//! The last friend to leave a small world is the only voter of every cell, so no majority can confirm it after a
//! reboot. But if a later copy of its folder has run in company, somebody knows of an entry that this one lacks: a
//! replica, the note that is kept of a former one, or a player who saw it. A current disk can never be contradicted so,
//! since nothing is committed without it. What is known of an earlier [`Era`] than the log's does not count: its owner gave that up.
//!
//! A mark does not spare it the poll, since the later copy may have run on another machine. Only admitted peers are heard.
//! No answer is signed, so it only contests the disk, and the owner can overrule it (`group/src/restart/hearsay.rs`).
//!
//! Nobody's silence proves anything, so the poll is only one of the rollback guard's witnesses (see [`crate::Guard`]).
//! It is repeated for as long as a replica waits, which is how an old copy finds those who have gone on without it.

use std::collections::VecDeque;

use group::{Doubt, Era, Position};
use serde::{Deserialize, Serialize};
use wire::{CellId, Index, PeerId, Version, encode};

use crate::disk::Record;
use crate::env::Env;
use crate::host::Host;
use crate::message::{Known, Message, PollTalk};
use crate::net::Quest;

/// Those who have not answered in this many rounds of chores are out of reach. That is time for a handshake through a
/// home router, with several losses. Rounds are counted, and not seconds, because a peer that is paused hears nothing.
const ROUNDS: u32 = 5;
/// One cell is enough to show a disk to be old, so neither the notes of former cells nor an answer need be complete.
const MAX_CELLS: usize = 256;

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
    answered: Vec<PeerId>,
    rounds: u32,
}

impl Polling {
    pub fn want(&mut self) {
        if matches!(self, Self::Idle) {
            *self = Self::Wanted;
        }
    }
}

impl Host {
    pub(in crate::host) fn begin_poll(&mut self, env: &mut Env) {
        let waiting = self.replicas.values().filter(|replica| replica.group.needs_poll());
        let cells: Vec<_> = waiting.map(|it| (it.cell, it.group.era(), it.group.last_index())).collect();
        self.polling = match cells.is_empty() {
            true => Polling::Idle,
            false => Polling::Open(Poll { nonce: env.net.rng.u64(..), cells, answered: Vec::new(), rounds: 0 }),
        };
        self.ask_the_silent(env);
    }

    pub(in crate::host) fn continue_poll(&mut self, env: &mut Env) {
        match &mut self.polling {
            Polling::Closed => self.begin_poll(env),
            Polling::Open(poll) if poll.rounds == ROUNDS => self.close_poll(env),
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
        let mut silent = env.net.overlay.contacts();
        silent.retain(|contact| !poll.answered.contains(&contact.id));
        for contact in &silent {
            env.net.send(contact, Message::Poll(poll.nonce, PollTalk::Ask(poll.cells.clone())));
        }
        if silent.is_empty() {
            self.close_poll(env);
        }
    }

    fn close_poll(&mut self, env: &mut Env) {
        if let Polling::Open(poll) = std::mem::replace(&mut self.polling, Polling::Closed) {
            for (cell, ..) in poll.cells {
                self.touch(cell).into_iter().for_each(|replica| replica.group.on_polled(env.net.now));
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
        let is_complete = env.net.overlay.contacts().iter().all(|contact| poll.answered.contains(&contact.id));
        for &(cell, known) in known.iter().take(MAX_CELLS) {
            if !self.is_behind(env, cell, known) {
                continue;
            }
            let is_disk_old = self.touch(cell).is_some_and(|replica| replica.group.on_later_entry(now));
            if is_disk_old {
                self.discredit_disk(env, Doubt::Contested);
            }
            let is_doubted = self.replicas[&cell].group.doubt() > Some(Doubt::Unproven);
            if is_doubted && matches!(known, Known::Hosted(_)) {
                // If the group no longer counts this replica, a lookup will show that, and it will be given up.
                if !env.net.quests.values().any(|quest| matches!(quest, Quest::Kin(it) if *it == cell)) {
                    env.net.look_up(Quest::Kin(cell));
                }
            }
        }
        if is_complete {
            self.close_poll(env);
        }
    }

    /// A later copy of the folder has run, or is said to have.
    pub(in crate::host) fn discredit_disk(&mut self, env: &mut Env, doubt: Doubt) {
        let now = env.net.now;
        self.touch_where(|it| it.group.needs_poll(), |it| it.group.discount_mark(now));
        self.doubt_disk(doubt);
        self.seats.revise_doubts(env, |held| held.max(doubt));
    }

    /// A lone voter's last write may be damaged, and look as if it had never been finished. A learner that has it is asked
    /// again, which gives the replica time to take its log.
    fn has_yet_to_fetch(&self, cell: CellId, from: PeerId, known: Known) -> bool {
        self.replicas.get(&cell).map(|it| &it.group).is_some_and(|group| {
            let is_alone = group.doubt() == Some(Doubt::Unproven) && group.config().voters().count() == 1;
            let is_longer = matches!(known, Known::Logged(last) if last > group.last_index());
            is_alone && is_longer && group.config().on_peer(from).is_some()
        })
    }

    fn is_behind(&self, env: &Env, cell: CellId, known: Known) -> bool {
        let Some(replica) = self.replicas.get(&cell).filter(|it| it.group.needs_poll()) else { return false };
        match known {
            Known::Hosted(applied) | Known::Formerly(applied) => applied > replica.group.last_index(),
            Known::Logged(_) => false,
            Known::Seen(version) => replica.state_at_the_end(env).is_some_and(|state| version > state.version),
        }
    }
}
