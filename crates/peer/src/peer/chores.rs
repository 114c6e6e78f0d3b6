//! The peer's periodic work, and the records that it saves now and then.

use std::time::Duration;

use link::Condition;
use wire::{Hash, Reach, encode};

use super::{CHORES, Course, Peer};
use crate::cell::Clocks;
use crate::disk::Record;
use crate::env::Env;
use crate::net::Net;
use crate::sizes::SMALL_WORLD;

/// The room that an idle queue keeps: enough for one entry to every member, and its events.
const QUEUE_ROOM: usize = 16;
/// Rounds of chores between savings of the routing table, once it has more than a few contacts. The address book is saved
/// with it, and whenever it has doubled.
pub(super) const ROUNDS_A_SAVE: u32 = 120;
pub(super) const FEW_CONTACTS: usize = 40;
/// Branches' shares of the world change slowly, but a peer that has just started is still learning them.
const ROUNDS_A_WEIGHING: u32 = 10;
/// An idle disk is woken for the clocks only once a day. They run on by the date, but for no more than a month.
const ROUNDS_AN_IDLE_SAVE: u32 = 24 * 3600;
/// With no player here, and no write for this long, the peer is idle.
const IDLE_AFTER: Duration = Duration::from_secs(30);

/// The last saving of the contacts and clocks.
#[derive(Default)]
pub(super) struct Saved {
    round: u32,
    contacts: Option<Hash>,
    /// Another is due, and waits until the disk has something else to write.
    is_put_off: bool,
}

impl Peer {
    pub(super) fn do_chores(&mut self) {
        self.env.alter(|lie, env| lie.tends(env));
        self.show_left_behind();
        self.tend_bans();
        self.call_own_door();
        if self.is_door_cut_off() {
            self.env.net.links.try_another_door(self.env.net.now);
        }
        self.player.rest_if_unneeded(&mut self.env);
        self.overviews.forget_old_sums(self.env.net.now);
        let waits_its_turn = self.waits_its_turn_to_join();
        let Env { net, disk, chunks, feeds, routes, .. } = &mut self.env;
        net.links.set_date(net.date());
        self.allowances.forget_the_paid(net.now);
        if !self.player.is_arriving(net.now) && !waits_its_turn {
            net.overlay.resume_join(net.now);
            net.links.put_off_probes(net.now);
        }
        let condition = if net.now >= disk.stalls_at() { Condition::Sick } else { Condition::Well };
        if self.course == Course::Running && condition != net.condition() {
            net.links.set_condition(net.now, condition);
            self.host.stir_all(condition == Condition::Well);
        }
        net.goodbye.iter_mut().for_each(|goodbye| goodbye.count_votes(net.now, self.host.votes()));
        if net.goodbye.as_ref().is_some_and(|goodbye| goodbye.overlaps) {
            self.host.check_neighbours(net);
        }
        self.host.ask_who_is_seated(net);
        if let Some(note) = net.crowd_meter.read(net.now, &net.links.usage()) {
            net.note(note);
        }
        net.links.set_sync(disk.sync_time(net.now));
        let is_idle = !self.player.is_wanted() && net.now - disk.last_used() >= IDLE_AFTER;
        net.links.set_idle(net.now, is_idle);
        self.rendezvous_peers.tend(net);
        self.gate.expire(net.now);
        net.bundles.expire(net.now, &net.links);
        self.gossip.tend(net, disk);
        net.compare_orders();
        feeds.report_uplink(net, routes);
        // Also on a disk that has stalled, which may be for want of the room that they take.
        chunks.collect(net, self.host.room_for_spares(chunks), disk.durable_before(net.now));
        if condition == Condition::Sick {
            return disk.fail_replies(net);
        }
        // A burst, such as the elections after a start, leaves the queues far longer than they need to be.
        net.effects.shrink_to(QUEUE_ROOM);
        net.links.shrink_to(QUEUE_ROOM);
        self.rounds += 1;
        if self.rounds.is_multiple_of(ROUNDS_A_SAVE) {
            self.host_names.forget_who_was_told();
            self.doors.forget_the_past(net);
            let Net { lineages, links, overlay, now, .. } = net;
            lineages.sweep(|peer| {
                links.heard(peer) || links.met_briefly(*now, peer).is_some() || overlay.is_in_touch(peer)
            });
        }
        if self.rounds.is_multiple_of(ROUNDS_A_WEIGHING)
            || net.now - net.booted < CHORES * ROUNDS_A_WEIGHING
            || net.has_become_large()
        {
            net.weigh_branches();
        }
        self.habit.count_round();
        let contacts = net.overlay.len() + net.overlay.crowded_out().len();
        let is_due = self.rounds.is_multiple_of(ROUNDS_A_SAVE);
        self.saved.is_put_off |= is_due;
        if self.saved.is_put_off && (self.player.is_wanted() || net.now - disk.last_used() <= CHORES)
            || is_due && self.saved.contacts != Some(digest_of_contacts(net))
            || self.rounds - self.saved.round >= ROUNDS_AN_IDLE_SAVE
            || contacts > self.saved_contacts && self.saved_contacts < FEW_CONTACTS
            || net.overlay.address_book().len() > 2 * self.saved_addresses
        {
            self.save_contacts_and_clocks();
        } else if self.rounds.is_multiple_of(5) {
            disk.hurry();
            (!self.host.new_clocks.is_empty()).then(|| self.save_clocks());
        }
        self.save_reach();
        self.serials.save(&mut self.env.disk);
        self.remember((self.rounds + 1).is_multiple_of(5));
        let name = self.player.name(&self.env);
        if self.visitor.is_none() {
            self.friends.tend(&mut self.env, name, self.caught_up_at);
        }
        self.successors.tend(&mut self.env, &self.host);
        self.env.net.ask_for_providers();
        self.host.do_chores(&mut self.env, is_idle);
    }

    pub(super) fn remember(&mut self, thorough: bool) {
        if thorough {
            self.player.remember_position(&mut self.env);
        }
        if self.env.net.overlay.len() < SMALL_WORLD {
            self.player.remember(&mut self.env, thorough);
        }
    }

    fn save_reach(&mut self) {
        let reach = self.env.net.links.own_vitals().reach;
        if reach != Reach::Unknown && std::mem::replace(&mut self.was_hidden, reach.is_hidden()) != reach.is_hidden() {
            self.env.disk.put_casually(Record::Hidden, encode(&self.was_hidden));
            self.env.disk.hurry();
        }
    }

    fn save_clocks(&mut self) {
        let clocks = Clocks { date: self.env.net.date(), ticks: self.host.ticks(self.env.net.now) };
        self.env.disk.put_casually(Record::Clocks, encode(&clocks));
        if !std::mem::take(&mut self.host.new_clocks).is_empty() {
            self.env.disk.put_casually(Record::NewClocks, encode(&Clocks::default()));
        }
    }

    pub(super) fn save_contacts_and_clocks(&mut self) {
        self.friends.save(&mut self.env);
        self.successors.save(&mut self.env);
        self.save_clocks();
        let Env { net, disk, .. } = &mut self.env;
        self.saved_contacts = net.overlay.len() + net.overlay.crowded_out().len();
        self.saved = Saved { round: self.rounds, contacts: Some(digest_of_contacts(net)), is_put_off: false };
        self.saved_addresses = net.overlay.address_book().len();
        disk.put_casually(Record::Contacts, encode(&net.acquaintances()));
        disk.put_casually(Record::Habit, encode(&self.habit));
        disk.put_casually(Record::AddressBook, encode(net.overlay.address_book()));
        disk.hurry();
    }
}

/// It ignores their order, which changes whenever one of them is heard.
fn digest_of_contacts(net: &Net) -> Hash {
    let mut contacts = net.acquaintances();
    contacts.sort_by_key(|contact| contact.id);
    Hash::of(&encode(&contacts))
}
