//! Moving the lead from a coordinator that seems well, but ignores a player or commits nothing.
//!
//! The player tells every voter, and none takes its word. Each puts the same to the coordinator, and watches its own log. One that
//! sees nothing come of it accuses the coordinator to the others. Once a majority has, they stop backing it. An honest coordinator
//! settles every complaint with one entry, so a lying player can cause no election.

use std::time::Duration;

use group::{Role, Standing};
use wire::{Epoch, Index, PeerId, PlayerId, Time};

use super::Replica;
use crate::cell::Complaint;
use crate::env::Env;
use crate::message::{Message, VettingTalk};
use crate::net::Peers;
use crate::sizes::{CROWD, withstands_a_liar};

/// A commit, and the longest that a prompt follower then waits to be told of it.
const PATIENCE: Duration = Duration::from_millis(2200);
/// Voters hear a complaint a handshake apart.
const ACCUSATION_LASTS: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Complaints {
    epoch: Epoch,
    /// One for each player at most.
    open: Vec<Open>,
    accusers: Vec<(PeerId, Time)>,
}

struct Open {
    player: PlayerId,
    /// Without one, any entry will do that is applied after `since`.
    complaint: Option<Box<Complaint>>,
    since: Index,
    heard: Time,
    due: Time,
}

impl Replica {
    pub fn on_complaint(&mut self, env: &mut Env, player: PlayerId, complaint: Option<Box<Complaint>>) {
        let can_judge = self.group.role() == Role::Follower && withstands_a_liar(&self.group);
        let Some(coordinator) = self.group.coordinator().filter(|_| can_judge) else { return };
        if self.complaints().open.iter().any(|it| it.player == player) || !self.has_ground(env, player, &complaint) {
            return;
        }
        env.net.send(&coordinator, Message::Vetting(self.cell, VettingTalk::Unanswered(player, complaint.clone())));
        let peers = Peers { net: &env.net, crowd: 0 };
        let due = env.net.now + PATIENCE + 3 * self.group.slowness(&peers) + 4 * self.group.lateness(&peers);
        let since = self.group.applied();
        self.complaints().open.push(Open { player, complaint, since, heard: env.net.now, due });
    }

    /// A second machine of this key is looking for the cell, and cannot send to the first.
    pub fn on_twin_shut_out(&mut self, env: &mut Env, twin: PeerId) {
        if self.group.role() == Role::Follower && !self.depends_on(env, twin) {
            self.stop_backing(env, twin);
        }
    }

    fn complaints(&mut self) -> &mut Complaints {
        let epoch = self.group.epoch();
        self.complaints.take_if(|it| it.epoch != epoch);
        self.complaints.get_or_insert_with(|| Box::new(Complaints { epoch, ..Complaints::default() }))
    }

    /// A crowd's coordinator may drop what it has no room for.
    fn has_ground(&mut self, env: &mut Env, player: PlayerId, complaint: &Option<Box<Complaint>>) -> bool {
        self.rouse(env, self.group.applied()).map(|it| &it.state).is_some_and(|state| {
            state.game.present_count() < CROWD
                && state.session(player).is_some()
                && complaint.as_ref().is_none_or(|it| state.redress(&env.net.world, player, it).is_some())
        })
    }

    /// Returns when to look again.
    pub(super) fn tend_complaints(&mut self, env: &mut Env) -> Time {
        let (now, me, epoch) = (env.net.now, env.net.me.id, self.group.epoch());
        if self.complaints.is_none() {
            return Time::NEVER;
        }
        let mut due = Vec::from_iter(self.complaints().open.extract_if(.., |it| now >= it.due));
        // The coordinator may have been waiting for our disk. If disks hold up a commit, the other voters are no majority.
        due.retain(|it| !env.disk.has_hitched_since(it.heard, now));
        let is_neglected = due.iter().any(|it| match it.complaint {
            Some(_) => self.has_ground(env, it.player, &it.complaint),
            None => self.group.applied() == it.since,
        });
        if is_neglected && !self.group.is_changing_hands() {
            for voter in self.group.config().voters().map(|it| it.contact) {
                if voter.id != me && env.net.standing(voter.id) != Standing::Down {
                    env.net.send(&voter, Message::Vetting(self.cell, VettingTalk::Neglects(epoch)));
                }
            }
            self.on_accusation(env, me, epoch);
        }
        self.complaints.take_if(|it| it.open.is_empty() && it.accusers.iter().all(|&(_, until)| now >= until));
        self.complaints.iter().flat_map(|it| &it.open).map(|it| it.due).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn on_accusation(&mut self, env: &mut Env, voter: PeerId, epoch: Epoch) {
        let (now, majority) = (env.net.now, self.group.config().majority());
        let is_current = epoch == self.group.epoch() && self.group.role() == Role::Follower;
        let Some(coordinator) = self.group.coordinator().filter(|_| is_current) else { return };
        let accusers = &mut self.complaints().accusers;
        accusers.retain(|&(accuser, until)| accuser != voter && now < until);
        accusers.push((voter, now + ACCUSATION_LASTS));
        if accusers.len() >= majority && !self.depends_on(env, coordinator.id) {
            tracing::warn!(cell = %self.cell, peer = ?coordinator.id, "a majority has seen the coordinator neglect a player");
            self.complaints = None;
            self.stop_backing(env, coordinator.id);
        }
    }
}
