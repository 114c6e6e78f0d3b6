//! Answering those who offer this peer a seat, and passing on the answers to our own offers.

use group::Configuration;
use link::Condition;
use wire::{CellId, Contact, Index};

use crate::cell::tree;
use crate::chunks::Source;
use crate::disk::Waiter;
use crate::env::Env;
use crate::host::recovery::orphans::{ask_about_history, is_needed_at_once};
use crate::host::{Host, newborn};
use crate::message::{Message, OfferTalk, RouteTalk, SeatTalk};
use crate::sizes::ENDANGERED;

/// A cell being copied counts as this many more seats, so that one dead peer's cells go to many recruits.
const COPYING_WEIGHT: u32 = 5;
/// A group in danger goes where it will be copied soonest, however many seats are there.
const URGENT_WEIGHT: u32 = 100;
/// So many endangered cells take a recruit a quarter of a minute or more.
const LONG_QUEUE: usize = 8;
/// A candidate that already holds the chunks wins over any that does not.
pub(super) const WITHOUT_CHUNKS: u32 = 100_000;

impl Host {
    pub fn on_seat(&mut self, env: &mut Env, from: Contact, cell: CellId, talk: SeatTalk) {
        let willing =
            env.net.condition() == Condition::Well && self.has_place_for(env, cell) && env.net.world.contains(cell);
        let is_in = from.id == env.net.me.id || env.net.lineage(env.net.me.id).is_some();
        match talk {
            SeatTalk::PollCandidate { .. } | SeatTalk::Invite { .. } if env.net.is_too_old(env.net.me.id) => {
                env.net.send(&from, Message::Offer(cell, OfferTalk::Unwilling))
            }
            SeatTalk::PollCandidate { .. } | SeatTalk::Invite { .. }
                if willing && self.may_be_of_a_given_up_birth(env, cell) =>
            {
                env.net.send(&from, Message::Offer(cell, OfferTalk::Unwilling))
            }
            SeatTalk::PollCandidate { ahead, sample }
                if willing
                    && !self.seats.has_room_for(env, cell, ahead, sample.is_some_and(|it| env.chunks.has(it))) =>
            {
                // The asker's other groups must then ask all the same, since we may have their chunks.
                let ahead = if env.chunks.has_much_to_spare() { usize::MAX } else { ahead };
                env.net.send(&from, Message::Offer(cell, OfferTalk::Busy { ahead }))
            }
            SeatTalk::Invite { ahead, ref chunks, .. }
                if willing && !self.seats.has_room_for(env, cell, ahead, env.chunks.has_most(chunks)) =>
            {
                env.net.send(&from, Message::Offer(cell, OfferTalk::Busy { ahead }))
            }
            // We were chosen while it could wait. Now that it cannot, another recruit may have a shorter queue.
            SeatTalk::Invite { ahead, .. }
                if ahead == ENDANGERED - 1
                    && env.chunks.ahead_of_copy(cell).is_some_and(|before| before >= ENDANGERED)
                    && env.chunks.copies_before(ahead) >= LONG_QUEUE =>
            {
                env.net.send(&from, Message::Offer(cell, OfferTalk::Busy { ahead }))
            }
            SeatTalk::Invite { ahead, ref chunks, ref voters, .. }
                if willing && !self.seats.may_list(env, cell, from.id, chunks, voters) =>
            {
                env.net.send(&from, Message::Offer(cell, OfferTalk::Busy { ahead }))
            }
            SeatTalk::PollCandidate { sample, ahead } if willing && self.may_consider(env, cell) => {
                let lacking = sample.is_some_and(|hash| !env.chunks.has(hash))
                    && self.seats.copying().all(|copying| copying != cell);
                let seats = self.replicas.len() + self.seats.copying().count();
                let weight = if ahead < ENDANGERED { URGENT_WEIGHT } else { COPYING_WEIGHT };
                let load = seats as u32 + weight * env.chunks.copies_before(ahead) as u32;
                env.net.send(
                    &from,
                    Message::Offer(cell, OfferTalk::Willing { burden: load + WITHOUT_CHUNKS * u32::from(lacking) }),
                );
            }
            SeatTalk::PollCandidate { .. } if willing => env.net.send(&from, Message::Offer(cell, OfferTalk::Full)),
            SeatTalk::Invite { chunks, mut voters, ahead, tick, is_for_crowd }
                if willing
                    && self.may_copy(env, cell, &chunks)
                    && self.bequests.admit_chunks(env, from.id, &chunks) =>
            {
                voters.truncate(Configuration::MAX);
                // Or the crowd would then wait for these, or be handed to us without them.
                if is_for_crowd && self.seats.copying().all(|it| it != cell) {
                    env.net.links.probe_soon(env.net.now);
                    env.net.processor.rehearse(env.net.now, from.id, false);
                }
                self.seats.on_invite(env, cell, from, chunks, Source { holders: voters, ahead }, tick);
            }
            SeatTalk::PollCandidate { .. } | SeatTalk::Invite { .. } => {
                // If we have a replica, the group seems not to count it. Or it is another group.
                if let Some(replica) = self.touch(cell) {
                    replica.group.probe_coordinator();
                    if is_needed_at_once(&env.net) && replica.group.adrift_since().is_some() {
                        replica.wanted_by = Some(Box::new(from));
                        env.routes.warm(&mut env.net, cell);
                        env.net.send(&from, Message::Route(cell, RouteTalk::Where { doubt: false, config: Index(0) }));
                    }
                    ask_about_history(&mut env.net, &from, cell, &replica.group);
                }
                env.net.send(&from, Message::Offer(cell, OfferTalk::Unwilling));
            }
            SeatTalk::Prepare { parent, is_dormant, .. } if willing && is_in && tree::parent(cell) == Some(parent) => {
                if is_dormant {
                    self.prepare_dormant(env, from, cell)
                } else {
                    self.seats.prepare(env, cell, parent, from)
                }
            }
            SeatTalk::Wake { parent, era, rules, voters, is_dormant }
                if tree::parent(cell) == Some(parent)
                    && rules <= env.game.base().version
                    && env.net.condition() != Condition::Sick =>
            {
                let member = self.seats.prepared(cell).filter(|_| !self.replicas.contains_key(&cell));
                if member.is_some() && (is_dormant || self.restoring.has(cell)) {
                    self.wake_dormant(env, from, cell, era, voters);
                } else if let Some((member, seat)) =
                    member.and_then(|id| Some((id, self.seats.seat(env.net.now, cell, id)?)))
                    && let Some(snapshot) = newborn(env, cell, era, rules, &voters)
                {
                    self.fill(env, cell, member, seat, snapshot);
                    if let Some((replica, &(first, _))) = self.touch(cell).zip(voters.first()) {
                        replica.group.begin_with(env.net.now, first);
                        replica.pacing.hurry(env.net.now);
                    }
                    if let Some((candidate, request)) = self.seats.take_early(cell) {
                        self.on_group(env, candidate, cell, request);
                    }
                    self.drive(env);
                }
                // The parent forgets the founders once all have said so.
                if self.replicas.contains_key(&cell) {
                    env.disk
                        .wait(Waiter::Send(from, Box::new(Message::Offer(parent, OfferTalk::Woken { child: cell }))));
                }
            }
            SeatTalk::Prepare { .. } | SeatTalk::Wake { .. } | SeatTalk::Forewarn => {}
        }
    }

    pub fn on_offer(&mut self, env: &mut Env, from: Contact, cell: CellId, offer: OfferTalk) {
        let Some(replica) = self.touch(cell) else { return };
        match offer {
            OfferTalk::Prepared { child, seat } => {
                replica.coordinate(env, |parent, desk| parent.on_prepared(desk.env.net.now, from, child, seat));
            }
            OfferTalk::Woken { child } => {
                replica.coordinate(env, |parent, desk| parent.on_woken(desk, from.id, child));
            }
            OfferTalk::Clock(tick) => self.on_clock(env, from.id, cell, tick),
            OfferTalk::Retiring | OfferTalk::Room { .. } if replica.group.config().on_peer(from.id).is_none() => {}
            offer => {
                replica.controller.iter_mut().for_each(|controller| {
                    controller.members.on_offer(&mut env.net, &replica.group, from, offer.clone())
                });
                if let OfferTalk::Room { bytes } = offer {
                    self.on_room(env, cell, from.id, bytes);
                }
            }
        }
    }
}
