//! Seats whose replicas this peer has lost, with a damaged log or to an old backup, and that their groups cannot do without.
//! `group/src/reclaim.rs` has the rule. An old backup may hold a replica for an earlier seat, which then sleeps.

use std::collections::VecDeque;

use group::{Configuration, Doubt, Era, Group, LogSnapshot};
use wire::{CellId, Contact, Hash, Index, MemberId, PeerId, Tick};

use super::orphans::ORPHANED;
use super::sleeping::Reason;
use crate::cell::Clock;
use crate::env::Env;
use crate::host::Host;
use crate::message::{Message, OfferTalk};
use crate::net::Net;

/// A seat that is pushed out is called again within seconds.
const MAX_CALLED: usize = 256;

/// The seats that this peer lacks, and that known voters without a coordinator have called. The latest comes last.
#[derive(Default)]
pub(in crate::host) struct CalledSeats(VecDeque<(CellId, MemberId)>);

impl CalledSeats {
    fn note(&mut self, cell: CellId, seat: MemberId) {
        self.0.retain(|(called, _)| *called != cell);
        self.0.drain(..(self.0.len() + 1).saturating_sub(MAX_CALLED));
        self.0.push_back((cell, seat));
    }
}

impl Host {
    /// `message` is for a member that this peer is not.
    pub(in crate::host) fn ask_for_lost_seat(
        &mut self,
        env: &mut Env,
        from: Contact,
        cell: CellId,
        message: &group::Message,
    ) {
        let Some(request) = message.reclaim() else { return };
        if message.seeks_coordinator() && env.routes.is_voter(&env.net, cell, from.id) {
            self.called_seats.note(cell, message.addressee());
        }
        if self.birth_given_up(env, cell, Era::of(message.epoch())).is_none()
            && self.may_have_lost(&env.net, from.id, cell, message, message.config())
            && self.may_return_seats(env, cell, from, message)
        {
            env.net.send(&from, Message::Group(cell, request));
        }
    }

    /// The snapshot from which a lost seat is to be filled, if that is what `message` brings.
    pub(in crate::host) fn returned_seat<'a>(
        &self,
        env: &mut Env,
        from: Contact,
        cell: CellId,
        message: &'a group::Message,
    ) -> Option<&'a LogSnapshot> {
        message.reclaimed_by(env.net.me.id).filter(|snapshot| {
            self.may_have_lost(&env.net, from.id, cell, message, snapshot.config.index)
                && snapshot.config.on_peer(from.id).is_some()
                && self.birth_given_up(env, cell, Era::of(message.epoch())).is_none()
                && self.may_return_seats(env, cell, from, message)
        })
    }

    pub(in crate::host) fn reclaim(&mut self, env: &mut Env, from: Contact, cell: CellId, message: &group::Message) {
        let Some(snapshot) = self.returned_seat(env, from, cell, message) else { return };
        let (now, rng) = (env.net.now, env.net.rng.fork());
        if let Some(group) =
            Group::reclaim(now, message.addressee(), snapshot.clone(), env.net.signer(cell), rng, env.planted)
        {
            self.put_to_sleep(env, cell, Reason::Superseded);
            self.insert(env, cell, group, Clock::new(now));
            self.verdict.note_taken_back(cell);
            self.seats.vacate(env, cell);
        }
    }

    /// A log does not show how long its cell has slept since. So a member that may have taken its seat back is told the time.
    pub(in crate::host) fn tell_clock(&self, env: &mut Env, to: Contact, cell: CellId, message: &group::Message) {
        if message.is_of_a_doubted_disk() && self.has_member(cell, to.id) {
            let tick = self.replicas[&cell].clock.tick_at(env.net.now);
            env.net.send(&to, Message::Offer(cell, OfferTalk::Clock(tick)));
        }
    }

    /// Only a seat that was taken back heeds it, as it has its log from the same members.
    pub(in crate::host) fn on_clock(&mut self, env: &Env, from: PeerId, cell: CellId, tick: Tick) {
        let now = env.net.now;
        if self.verdict.is_taken_back(cell)
            && self.has_member(cell, from)
            && self.replicas[&cell].clock.tolerates(tick, now)
        {
            self.set_clocks(now, [(cell, tick)].into_iter());
            self.new_clocks.note(cell);
        }
    }

    /// Whether a cell that cannot do without `peer` has this chunk. A peer that has lost its lineage with its log may have to
    /// be admitted again by that very cell.
    pub fn waits_for_voter_to_have(&self, peer: PeerId, chunk: Hash) -> bool {
        let depends = |config: &Configuration| config.on_peer(peer).is_some_and(|member| config.depends_on(member.id));
        let mut waiting = self.replicas.values().filter(|replica| depends(replica.group.config()));
        waiting.any(|replica| replica.needed().any(|it| it.hash == chunk))
    }

    /// Not if the seat has yet to be filled, or if it was given up on purpose.
    fn may_have_lost(&self, net: &Net, teller: PeerId, cell: CellId, message: &group::Message, config: Index) -> bool {
        let may_be_left_over = |group: &Group| {
            let is_idle = group.adrift_since().is_some() && !group.is_halted() && !group.is_suspended();
            // A stranger to the replica is heard only if the disk is in doubt already, or its own group has long been silent.
            let is_orphaned = group.adrift_since().is_some_and(|since| net.now - since >= ORPHANED);
            let is_heard = self.has_member(cell, teller) || group.doubt() > Some(Doubt::Unproven) || is_orphaned;
            is_idle && is_heard && group.may_be_followed_by(message)
        };
        self.replicas.get(&cell).is_none_or(|replica| may_be_left_over(&replica.group))
            && self.may_sleep(cell)
            && !self.is_asleep(cell, message.addressee())
            && !self.seats.is_unfilled(cell, message.addressee())
            && self.former.applied_since(cell, Era::of(message.epoch())).is_none_or(|applied| applied < config)
    }

    /// In a small world anybody who is admitted may offer any seat, and the only member left may have no vote. But a stranger
    /// to a replica needs the same proof as one who says that its group has gone on.
    fn may_return_seats(&self, env: &mut Env, cell: CellId, from: Contact, message: &group::Message) -> bool {
        if !env.net.world.contains(cell) {
            return false;
        }
        let is_stranger = self.replicas.contains_key(&cell) && !self.has_member(cell, from.id);
        let needs_proof = !env.net.is_small_world() || is_stranger && !env.net.is_tiny_world();
        // The known voters may all have been left behind. The lost replica would then have listened to one who knows its
        // member id and claims a later configuration, so this peer does too.
        let is_successor = self.called_seats.0.contains(&(cell, message.addressee()))
            && env.routes.may_have_frozen_at(env.net.now, cell, message.config());
        let is_proven = !needs_proof || env.routes.is_voter(&env.net, cell, from.id) || is_successor;
        let is_admitted = env.net.lineages.is_admitted(from.id);
        // A group that has a coordinator most likely replaces us. One that has none may wait for us, and nothing else
        // would make us ask who its voters are.
        let may_wait = message.seeks_coordinator();
        if !is_proven && is_admitted && may_wait {
            env.routes.search(&mut env.net, cell);
        } else if !is_proven && env.net.is_small_world() {
            env.routes.warm(&mut env.net, cell);
        }
        if !is_admitted && (is_proven || may_wait) {
            env.net.ask_lineage(&from);
        }
        is_proven && is_admitted
    }
}
