//! The peer as a whole: starting, passing each input to the part that it concerns, and leaving.

mod allowance;
mod boot;
mod bundles;
mod chores;
mod clients;
mod dispatch;
mod doors;
mod filing;
#[cfg(test)]
mod gate_tests;
mod greeter;
pub(crate) mod habit;
pub mod hostile;
mod inbox;
mod invites;
mod left_behind;
mod lookups;
mod moderation;
mod orders;
mod outlook;
mod overview;
mod questions;
mod screening;
mod seen_tables;
mod signing;
mod staff;
mod standing;
mod succession;
mod takeover;
#[cfg(test)]
pub(crate) mod tests;
pub(crate) mod trace;
pub(crate) mod visitor;
mod waiting;

use std::net::SocketAddr;
use std::time::Duration;

use wire::{Bug, Time, encode};

use self::allowance::Allowances;
#[cfg(test)]
pub(crate) use self::filing::Handover;
use self::greeter::Greeter;
use self::habit::Habit;
use self::invites::Requests;
#[cfg(test)]
pub(crate) use self::invites::Spared;
#[cfg(test)]
pub(crate) use self::seen_tables::SeenTables;
use crate::admission::{Applicant, BanSync, Gate, Gossip};
use crate::discovery::{self, DhtUse, HostNames};
use crate::disk::Waiter;
use crate::doors::Doors;
use crate::env::Env;
use crate::friends::Friends;
use crate::host::Host;
use crate::inquiries::Inquiries;
use crate::net::{Goodbye, RendezvousPeers};
use crate::overview::Overviews;
use crate::player::Player;
use crate::serials::KeptSerials;
use crate::succession::{Announcer, Heard};
use crate::{Batch, Effect, Input};

/// The one periodic timer of an idle peer.
const CHORES: Duration = Duration::from_secs(1);
/// A peer that is awake anyway does them up to this much early, which saves a wake-up.
const CHORES_EARLY: Duration = Duration::from_millis(200);
/// Woken this much too late, the peer knows that it was paused.
const PAUSED: Duration = Duration::from_secs(1);
/// After a pause this long, a partner may be gone whom a running peer would have missed by now.
const SLEPT: Duration = Duration::from_secs(3);
/// Enough to read the packets that have waited through a sleep.
const CATCHING_UP: Duration = Duration::from_millis(500);
/// How long the planted bug leaves writes in the page cache.
const UNSYNCED: Duration = Duration::from_secs(5);

pub struct Peer {
    pub(crate) env: Env,
    host: Host,
    player: Player,
    inquiries: Inquiries,
    friends: Friends,
    serials: KeptSerials,
    status_askers: Vec<waiting::StatusAsker>,
    host_names: HostNames,
    doors: Doors,
    visitor: Option<Box<visitor::Visitor>>,
    announcer: Option<Box<Announcer>>,
    successors: Heard,
    backups: succession::BackupNews,
    allowances: Allowances,
    applicant: Option<Box<Applicant>>,
    gate: Gate,
    greeter: Greeter,
    gossip: Gossip,
    ban_sync: BanSync,
    old_rulings: left_behind::OldRulings,
    filer: filing::Filer,
    signer: signing::Signer,
    requests: Requests,
    overviews: Overviews,
    approval_request: screening::ApprovalRequest,
    listening: SocketAddr,
    mapped: Option<SocketAddr>,
    dht: DhtUse,
    rendezvous_peers: RendezvousPeers,
    habit: Habit,
    chores_at: Time,
    /// What was heard before this says nothing of who is there now: it is from before a sleep.
    caught_up_at: Time,
    rounds: u32,
    saved_contacts: usize,
    saved_addresses: usize,
    saved: chores::Saved,
    /// As the disk has it.
    was_hidden: bool,
    /// See [`Self::only_visit`].
    only_collects: bool,
    course: Course,
    unsynced: Vec<(Time, Batch)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Course {
    Running,
    Leaving,
    Gone,
}

impl Peer {
    /// The time since 1970. The shell tells it at every turn, since that clock may be set at any moment.
    pub fn set_wall_clock(&mut self, now: Time, date: Duration) {
        let (then, earlier) = std::mem::replace(&mut self.env.net.wall_clock, (now, date));
        // On some systems, only this clock runs during a sleep.
        if date > earlier + (now - then) + SLEPT {
            self.caught_up_at = now.max(self.env.net.now) + CATCHING_UP;
        }
        self.friends.set_wall_clock(now, date.as_secs());
    }

    /// Before the first input: this peer means to stay for good, and has no player until a client asks for one.
    pub fn set_always_on(&mut self) {
        self.env.net.links.set_stay(link::Stay::AlwaysOn);
        self.player.stand_by();
    }

    /// For a founder. The others get the table from their contacts.
    pub fn set_providers(&mut self, table: &wire::ProviderTable) {
        self.env.take_providers(encode(table));
    }

    /// Before the first input: these chunks stay, and count towards the limit, whether or not a replica needs them.
    pub fn keep_chunks(&mut self, chunks: &[wire::ChunkRef]) {
        self.env.chunks.pin(chunks);
    }

    pub fn set_limits(&mut self, limits: crate::Limits) {
        self.env.net.links.set_max_kbit(self.env.net.now, limits.upload_kbit);
        self.host.set_limits(limits);
    }

    /// For tests: shows `filter` each packet before it is encrypted.
    pub fn set_filter(&mut self, filter: Option<link::Filter>) {
        self.env.net.links.set_filter(filter);
    }

    /// For the simulator, whose chunks have no contents.
    pub fn allow_stand_ins(&mut self) {
        self.env.net.links.allow_stand_ins();
    }

    pub fn usage(&self) -> link::Usage {
        self.env.net.links.usage()
    }

    /// Takes a UDP datagram from anybody at all.
    pub fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        self.set_time(now);
        if self.announcer.as_mut().is_some_and(|it| it.receive(&mut self.env.net, from, datagram)) {
            return;
        }
        self.env.net.links.receive_among(now, from, datagram, |peer| self.env.net.lineages.is_admitted(peer));
        self.drain_links();
        self.heed_fault();
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        self.set_time(now);
        let Env { net, disk, chunks, planted, .. } = &mut self.env;
        match input {
            Input::Packet { from, packet } => {
                net.links.inject(now, from, packet);
                self.drain_links();
            }
            Input::Written { seq } if !planted.has(Bug::SkipFsync) => {
                disk.written(now, seq);
                net.links.set_sync(disk.sync_time(now));
            }
            Input::Written { .. } => {}
            Input::ChunkStored(hash) => chunks.on_stored(net, hash),
            Input::ChunkRead(hash, contents) => self.env.on_chunk_read(hash, contents),
            Input::PartRead(collector, data) => Host::serve_part(net, *collector, data),
            Input::CellRestored(restored) => self.host.on_restored(&mut self.env, restored),
            Input::BackupOpened(cells) => self.host.on_backup_opened(now, cells),
            Input::BirthsWait(why) => self.backups.births_wait = why,
            Input::BackupFailed(why) => self.backups.failure = why,
            Input::CopiesRead(holdings) => self.successors.on_copies_read(holdings),
            Input::GamePanicked(fault) => {
                self.env.report_fault(fault.cell.unwrap_or(crate::cell::tree::ROOT), protocol::Trouble::Bug, &fault)
            }
            Input::ClientCame(client) => {
                self.player.on_client(client);
                self.greet(client);
            }
            Input::Request(client, request) if self.visitor.is_some() => self.on_visitors_request(client, request),
            Input::Request(client, request) => self.on_request(client, request),
            Input::ClientLeft(client) => {
                self.player.forget(now, client);
                self.inquiries.forget(client);
            }
            Input::Listening(addr) => {
                self.listening = addr;
                net.links.listen_at(now, self.mapped.unwrap_or(addr));
            }
            Input::AlsoListening(addr) => net.links.also_listen_at(now, addr),
            Input::Mapped(outside) => {
                if std::mem::replace(&mut self.mapped, outside) != outside {
                    net.links.listen_at(now, outside.unwrap_or(self.listening));
                }
            }
            Input::Discovered(contacts) => contacts.into_iter().for_each(|contact| discovery::dial(net, contact)),
            Input::DiscoveredInAncestor(found) => {
                self.announcer.iter_mut().for_each(|it| it.on_discovered(net, &found))
            }
            Input::Punched(contact) => {
                net.links.note_punched(now, &contact);
                discovery::dial(net, contact);
            }
            Input::DhtRound { answered, stored, sent, routers } => {
                self.dht = DhtUse {
                    routers,
                    answers: Some(answered),
                    refuses: answered && !stored,
                    sent: self.dht.sent.saturating_add(sent),
                }
            }
            Input::Leave if self.course == Course::Running => {
                self.course = Course::Leaving;
                net.goodbye = Some(Goodbye::new(now, self.host.has_a_leaving_partner(net)));
                // A visitor has no votes to hand on, and its player may be at another door by now.
                if self.visitor.is_none() {
                    net.links.say_goodbye(now);
                }
                self.host.call_the_absent(net);
                self.remember(true);
                self.player.say_goodbye(&mut self.env);
                self.save_contacts_and_clocks();
                self.host.stir_all(false);
            }
            Input::Leave => {}
        }
        self.heed_fault();
    }

    /// Tells of a panic of the game that has halted no replica.
    fn heed_fault(&mut self) {
        if let Some(fault) = game::guard::take_fault() {
            let cell = self.env.feeds.drop_broken_views().or(fault.cell).or(self.player.cell());
            self.env.report_fault(cell.unwrap_or(crate::cell::tree::ROOT), protocol::Trouble::Bug, &fault);
        }
    }

    /// A hint that the peer is about to be woken, with packets from `senders`. It only makes that cheaper.
    pub fn anticipate(&self, senders: impl Iterator<Item = wire::PeerId>) {
        wire::prefetch_spare(&self.env.net.effects);
        senders.for_each(|sender| self.env.net.links.anticipate(sender));
    }

    /// Does what is due by `now`, and appends all effects so far to `effects`.
    pub fn flush(&mut self, now: Time, effects: &mut Vec<Effect>) {
        self.set_time(now);
        self.fire_timers();
        loop {
            self.settle();
            self.host.save_new_clocks(&mut self.env);
            let Some(batch) = self.env.disk.take_batch(now) else { break };
            if let Some(visitor) = &mut self.visitor {
                visitor.write(&batch);
                self.env.disk.written(now, batch.seq);
                continue;
            }
            if !self.env.planted.has(Bug::SkipFsync) {
                // First, so that the disk works while the packets go out.
                effects.push(Effect::Write(batch));
                break;
            }
            self.env.disk.written(now, batch.seq);
            self.unsynced.push((now + UNSYNCED, batch));
        }
        effects.extend(self.unsynced.extract_if(.., |(due, _)| now >= *due).map(|(_, batch)| Effect::Write(batch)));
        self.announcer.iter_mut().for_each(|it| it.flush(&mut self.env.net, &mut self.successors));
        self.heed_fault();
        self.env.net.exercise();
        effects.append(&mut self.env.net.effects);
        effects.extend(self.env.net.links.flush(now).map(|(to, datagram)| Effect::Transmit { to, datagram }));
        self.env.net.end_turn();
        if now >= self.exit_at() {
            self.course = Course::Gone;
            effects.extend(self.host.kept_votes(&self.env.net).map(Effect::Note));
            effects.push(Effect::Exit);
        }
    }

    /// When `flush` must be called again even if nothing arrives.
    pub fn next_wake(&self) -> Time {
        let Env { net, routes, chunks, feeds, .. } = &self.env;
        let parts =
            [routes.wake(), chunks.wake(), feeds.wake(), self.host.wake(), self.player.wake, self.inquiries.wake()];
        parts
            .into_iter()
            .chain([self.host.restoring_wake()])
            .chain([net.links.next_wake(), net.overlay.next_wake(), self.exit_at(), self.requests.wake()])
            .chain([net.bundles.wake(), self.overviews.wake(), self.signer.wake(), self.filer.wake()])
            .chain([net.processor.wake(), self.env.disk.wake()])
            .chain(self.applicant.as_ref().map(|applicant| applicant.wake))
            .chain(self.announcer.as_ref().map(|announcer| announcer.wake()))
            .chain(self.status_askers.iter().map(|asker| asker.due))
            .fold(self.chores_at, Time::min)
    }

    /// Whether it is saying goodbye, and has lately handed on a vote.
    pub fn is_handing_on_votes(&self) -> bool {
        self.env.net.goodbye.as_ref().is_some_and(|goodbye| goodbye.is_making_progress(self.env.net.now))
    }

    fn exit_at(&self) -> Time {
        let Env { net, disk, .. } = &self.env;
        let Some(goodbye) = net.goodbye.as_ref().filter(|_| self.course == Course::Leaving) else { return Time::NEVER };
        let forwards = net.links.forwards_for_a_leaver(net.now);
        let writes_a_change = goodbye.overlaps && !disk.is_idle() && goodbye.expects_a_change(net.now, net.slowness());
        let to_stay = || forwards || writes_a_change || self.host.is_handing_on(net, goodbye.overlaps);
        goodbye.ends_at(net.now, forwards || self.host.is_needed() || !disk.is_idle(), to_stay)
    }

    fn set_time(&mut self, now: Time) {
        self.env.net.now = now;
        if now - self.chores_at > SLEPT {
            self.caught_up_at = now + CATCHING_UP;
        }
        let lapse = now - self.chores_at;
        if lapse > PAUSED {
            self.chores_at = now;
            self.env.disk.forgive(now);
        }
        // A starved peer is often that late, and its partners bear with it. To probe all its groups each time would keep it starved.
        if lapse > PAUSED + self.env.net.links.starvation(now) {
            self.host.stir_all(true);
        }
    }

    fn fire_timers(&mut self) {
        let Env { net, routes, chunks, feeds, .. } = &mut self.env;
        let now = net.now;
        if now >= net.links.next_wake() {
            net.links.tick(now);
        }
        net.overlay.set_send_delay(net.links.lookup_delay(now));
        if now >= net.overlay.next_wake() {
            net.overlay.tick(now);
        }
        if now >= routes.wake() {
            routes.tend(net);
        }
        if now >= chunks.wake() {
            chunks.tend(net);
        }
        if now >= feeds.wake() {
            feeds.tend(net, routes);
        }
        if now >= self.overviews.wake() {
            self.overviews.tend(net);
            self.overviews.check_frozen_cells(net, routes);
        }
        self.tend_status_askers();
        self.tend_application();
        // After a crash, a friend's new address may be the only way back into a small world.
        if self.env.net.overlay.take_news_of_a_move() {
            self.save_contacts_and_clocks();
        }
        if now + CHORES_EARLY >= self.chores_at {
            self.chores_at = self.chores_at.max(now) + CHORES;
            self.do_chores();
        }
    }

    /// Lets the parts react to each other until all are quiet.
    fn settle(&mut self) {
        loop {
            while let Some(waiter) = self.env.disk.next_released() {
                match waiter {
                    Waiter::Replica(cell) => self.host.on_written(&mut self.env, cell),
                    Waiter::Player => self.player.wake = self.env.net.now,
                    Waiter::Send(to, message) => self.env.net.send(&to, *message),
                    Waiter::Reply(client, reply) => self.env.net.reply(client, *reply),
                }
            }
            if self.env.net.now >= self.host.restoring_wake() {
                self.host.tend_restoring(&mut self.env);
            }
            self.heed_fault();
            self.host.drive(&mut self.env);
            self.heed_fault();
            if std::mem::take(&mut self.env.feeds.stirred)
                || self.env.net.now >= self.player.wake
                || self.player.is_checking_a_start()
            {
                self.player.tend(&mut self.env);
                self.inquiries.read_marks.add(self.env.net.now, self.player.take_letters_read());
            }
            if self.env.net.now >= self.inquiries.wake() {
                self.tend_inquiries();
            }
            if self.env.net.now >= self.requests.wake() {
                self.tend_requests();
            }
            if self.env.net.now >= self.signer.wake() {
                self.tend_signing();
            }
            if self.env.net.now >= self.filer.wake() {
                self.tend_filing();
            }
            if !(self.drain_signals() | self.drain_overlay() | self.drain_links()) {
                return;
            }
        }
    }
}
