//! The peer as a whole: starting, passing each input to the part that it concerns, and leaving.

mod lookups;

use std::net::SocketAddr;
use std::time::Duration;

use group::{Doubt, Era};
use link::{Condition, Health, Links};
use overlay::Overlay;
use wire::{Blob, Bug, CellId, Contact, NamedPeer, Secrets, Time, decode, encode};

use crate::admission::{self, Applicant, Gate, Gossip, Requests};
use crate::allowance::Allowances;
use crate::cell::Clocks;
use crate::discovery::{self, DhtUse, HostNames};
use crate::env::{
    Chunks, Disk, Env, Feeds, GoBetweens, Goodbye, Lineages, Net, PEER_SHELF, Providers, Record, Routes, Signal, Stamp,
    Waiter,
};
use crate::friends::Friends;
use crate::habit::Habit;
use crate::host::{Host, Revival};
use crate::inquiries::Inquiries;
use crate::message::{Answer, ChunkTalk, FeedTalk, Message, PollTalk, RouteTalk};
use crate::player::Player;
use crate::sizes::SMALL_WORLD;
use crate::{Batch, Boot, Effect, Input, Key, Origin};

/// The one periodic timer of an idle peer.
const CHORES: Duration = Duration::from_secs(1);
/// The room that an idle queue keeps: enough for one entry to every member, and its events.
const QUEUE_ROOM: usize = 16;
/// Woken this much too late, the peer knows that it was paused.
const PAUSED: Duration = Duration::from_secs(1);
/// Rounds of chores between savings of the routing table, once it has more than a few contacts. The address book is saved
/// with it, and whenever it has doubled.
const ROUNDS_A_SAVE: u32 = 120;
const FEW_CONTACTS: usize = 40;
/// How long the planted bug leaves writes in the page cache.
const UNSYNCED: Duration = Duration::from_secs(5);

/// The data folder holds a record that this version cannot read.
#[derive(Debug, thiserror::Error)]
#[error("record {0:?} in the data folder cannot be read by this version")]
pub struct Unreadable(pub Key);

pub struct Peer {
    pub(crate) env: Env,
    pub(crate) host: Host,
    pub(crate) player: Player,
    pub(crate) inquiries: Inquiries,
    pub(crate) friends: Friends,
    pub(crate) host_names: HostNames,
    allowances: Allowances,
    pub(crate) applicant: Option<Box<Applicant>>,
    pub(crate) gate: Gate,
    pub(crate) gossip: Gossip,
    pub(crate) requests: Requests,
    listening: SocketAddr,
    pub(crate) mapped: Option<SocketAddr>,
    pub(crate) dht: DhtUse,
    go_betweens: GoBetweens,
    habit: Habit,
    chores_at: Time,
    rounds: u32,
    saved_contacts: usize,
    saved_addresses: usize,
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
    pub fn boot(now: Time, boot: Boot) -> Result<Self, Unreadable> {
        Self::boot_on(None, now, boot)
    }

    /// For the simulator: the same, with a model in QUIC's place if one is given.
    pub fn boot_on(
        quic: Option<Box<dyn link::connection::Endpoint>>,
        now: Time,
        boot: Boot,
    ) -> Result<Self, Unreadable> {
        let Boot { game, identity, world, addr, name, origin, date, entropy, records, chunks, guard, planted } = boot;
        let mut secrets = Secrets::from_seed(&entropy.to_le_bytes());
        let (mut rng, me) = (secrets.public_rng(), Contact::new(identity.id(), addr));
        let (cells, own) = records.split_at(records.partition_point(|(key, _)| key.shelf < PEER_SHELF));
        let record = |record: Record| own.iter().find(|(key, _)| *key == record.key()).map(|(_, value)| value);

        let stamp = record(Record::Stamp).and_then(|stamp| decode::<Stamp>(stamp).ok());
        let doubt = stamp.map_or(Some(Doubt::Copied), |stamp| stamp.doubt(guard));
        let invite = if let Origin::Invited(invite) = &origin { Some(invite) } else { None };
        let contacts = |list| record(list).and_then(|list| decode::<Vec<Contact>>(list).ok()).unwrap_or_default();
        let mut known = contacts(Record::Contacts);
        known.extend(invite.iter().flat_map(|invite| &invite.contacts));
        let rosters = cells.iter().filter_map(|(key, value)| crate::stored::roster(*key, value));
        known.extend(
            rosters
                .flat_map(|(_, roster)| roster.members)
                .map(|member| member.contact)
                .take(if known.len() < FEW_CONTACTS { FEW_CONTACTS } else { 0 }),
        );

        let names = record(Record::HostNames).and_then(|names| decode::<Vec<NamedPeer>>(names).ok());
        let names = names.into_iter().flatten().chain(invite.iter().flat_map(|invite| invite.names.clone()));
        let host_names = HostNames::new(me.id, names);
        let mut net = Net {
            now,
            booted: now,
            has_returned: !contacts(Record::Contacts).is_empty(),
            booted_on: date,
            wall_clock: (now, date),
            lineages: Lineages::load(&world, me.id, record(Record::Lineage), record(Record::Expulsions)),
            me,
            links: Links::new(&identity, &world, game.id(), rng.fork(), now),
            overlay: Overlay::new(me.id, known, rng.fork(), now)
                .under(world.admission)
                .with_address_book(contacts(Record::AddressBook)),
            providers: Providers::load(world.providers, record(Record::Providers)),
            identity,
            world,
            rng: rng.fork(),
            backlog: Default::default(),
            census: Default::default(),
            goodbye: None,
            quests: Default::default(),
            signals: Default::default(),
            effects: Vec::new(),
        };
        let habit = record(Record::Habit).and_then(|habit| decode::<Habit>(habit).ok()).unwrap_or_default().next_run();
        net.links.set_stay(habit.stay());
        quic.into_iter().for_each(|model| net.links.set_endpoint(model));
        net.links.listen_at(now, addr);
        let stamp = match stamp {
            Some(proven) if doubt.is_none() => proven,
            Some(unproven) => unproven.branch(&mut rng),
            None => Stamp::first(&mut rng),
        };
        let disk = Disk::new(stamp, guard.counter);
        let mut env = Env {
            game,
            net,
            disk,
            routes: Routes::default(),
            chunks: Chunks::new(&chunks),
            feeds: Feeds::new(game),
            alarms: Vec::new(),
            empty_handover_at: now,
            secrets,
            planted,
        };
        let former = record(Record::FormerCells).and_then(|former| decode(former).ok()).unwrap_or_default();
        let mut host = Host::load(&mut env, cells, former, doubt)?;
        let clocks: Clocks = record(Record::Clocks).and_then(|clocks| decode(clocks).ok()).unwrap_or_default();
        host.set_clocks(now, clocks.at(date));
        if matches!(origin, Origin::Found) && records.is_empty() {
            host.found(&mut env);
        }
        // Every replica's doubt of its disk must be in the first batch, whose mark will vouch for the disk.
        host.drive(&mut env);
        let remembered = record(Record::Whereabouts).and_then(|whereabouts| decode(whereabouts).ok());
        let friends = Friends::load(record(Record::Friends), me.id, &name);
        let applicant = invite.filter(|_| !env.net.lineages.is_admitted(me.id));
        let applicant = applicant.and_then(|invite| Applicant::new(&env.net, invite, &name)).map(Box::new);
        let mut player = Player::new(&mut env, name, invite, remembered);
        // What a folder saw before it was restored may be older than what its player has seen since.
        let last_seen = record(Record::LastSeen).filter(|_| host.doubt().max(doubt) <= Some(Doubt::Unproven));
        host.take_up_the_outlived(&mut env, Revival::AfterTheStart);
        player.recall(last_seen, record(Record::Shown));
        let inquiries = Inquiries::new(&mut env.net);
        let chores_at = now + CHORES * rng.u32(..100) / 100;
        let mut peer = Self {
            env,
            host,
            player,
            inquiries,
            friends,
            host_names,
            allowances: Allowances::default(),
            applicant,
            gate: Gate::default(),
            gossip: Gossip::default(),
            requests: Requests::load(record(Record::Spared)),
            listening: addr,
            mapped: None,
            dht: DhtUse::default(),
            go_betweens: GoBetweens::default(),
            habit,
            chores_at,
            rounds: rng.u32(..ROUNDS_A_SAVE),
            saved_contacts: 0,
            saved_addresses: 0,
            course: Course::Running,
            unsynced: Vec::new(),
        };
        peer.mind_own_standing();
        Ok(peer)
    }

    /// The time since 1970. The shell tells it at every turn, since that clock may be set at any moment.
    pub fn set_wall_clock(&mut self, now: Time, date: Duration) {
        self.env.net.wall_clock = (now, date);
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
        self.env.net.links.receive_among(now, from, datagram, |peer| self.env.net.lineages.is_admitted(peer));
        self.drain_links();
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        self.set_time(now);
        let Env { net, disk, chunks, planted, .. } = &mut self.env;
        match input {
            Input::Packet { from, packet } => {
                net.links.inject(now, from, packet);
                self.drain_links();
            }
            Input::Written { seq } if !planted.has(Bug::SkipFsync) => disk.written(now, seq),
            Input::Written { .. } => {}
            Input::ChunkStored(hash) => chunks.on_stored(net, hash),
            Input::ChunkRead(hash, contents) => self.env.on_chunk_read(hash, contents),
            Input::ClientCame(client) => self.greet(client),
            Input::Request(client, request) => self.on_request(client, request),
            Input::ClientLeft(client) => self.player.forget(client),
            Input::Listening(addr) => {
                self.listening = addr;
                net.links.listen_at(now, self.mapped.unwrap_or(addr));
            }
            Input::Mapped(outside) => {
                if std::mem::replace(&mut self.mapped, outside) != outside {
                    net.links.listen_at(now, outside.unwrap_or(self.listening));
                }
            }
            Input::Discovered(contacts) => contacts.into_iter().for_each(|contact| discovery::dial(net, contact)),
            Input::DhtRound { answered, sent } => {
                self.dht = DhtUse { answers: Some(answered), sent: self.dht.sent.saturating_add(sent) }
            }
            Input::Leave if self.course == Course::Running => {
                self.course = Course::Leaving;
                net.goodbye = Some(Goodbye::new(now, self.host.leavers(net)));
                net.links.set_condition(now, Condition::Leaving);
                self.host.call_the_absent(net);
                self.remember(true);
                self.player.say_goodbye(&mut self.env);
                self.save_contacts_and_clocks();
                self.host.stir_all(false);
            }
            Input::Leave => {}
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
            let Some(batch) = self.env.disk.take_batch(now) else { break };
            if !self.env.planted.has(Bug::SkipFsync) {
                // First, so that the disk works while the packets go out.
                effects.push(Effect::Write(batch));
                break;
            }
            self.env.disk.written(now, batch.seq);
            self.unsynced.push((now + UNSYNCED, batch));
        }
        effects.extend(self.unsynced.extract_if(.., |(due, _)| now >= *due).map(|(_, batch)| Effect::Write(batch)));
        effects.append(&mut self.env.net.effects);
        effects.extend(self.env.net.links.flush(now).map(|(to, datagram)| Effect::Transmit { to, datagram }));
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
            .chain([net.links.next_wake(), net.overlay.next_wake(), self.exit_at(), self.requests.wake()])
            .chain(self.applicant.as_ref().map(|applicant| applicant.wake))
            .fold(self.chores_at, Time::min)
    }

    fn exit_at(&self) -> Time {
        let Env { net, disk, .. } = &self.env;
        let Some(goodbye) = net.goodbye.as_ref().filter(|_| self.course == Course::Leaving) else { return Time::NEVER };
        let forwards = net.links.forwards_for_a_leaver(net.now);
        let to_stay = || forwards || self.host.is_handing_on(net, goodbye.overlaps);
        goodbye.ends_at(net.now, forwards || self.host.is_needed() || !disk.is_idle(), to_stay)
    }

    fn set_time(&mut self, now: Time) {
        self.env.net.now = now;
        if now - self.chores_at > PAUSED {
            self.chores_at = now;
            self.env.disk.forgive(now);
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
        self.tend_application();
        if now >= self.chores_at {
            self.chores_at = now + CHORES;
            self.do_chores();
        }
    }

    fn do_chores(&mut self) {
        let Env { net, disk, chunks, feeds, routes, .. } = &mut self.env;
        self.allowances.forget_the_paid(net.now);
        let condition = if net.now >= disk.stalls_at() { Condition::Sick } else { Condition::Well };
        if self.course == Course::Running && condition != net.condition() {
            net.links.set_condition(net.now, condition);
            self.host.stir_all(condition == Condition::Well);
        }
        if net.goodbye.as_ref().is_some_and(|goodbye| goodbye.overlaps) {
            self.host.check_neighbours(net);
        }
        net.links.set_handicap(disk.handicap());
        self.go_betweens.tend(net);
        self.gate.expire(net.now);
        self.gossip.tend(net, disk);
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
            let Net { lineages, links, overlay, .. } = net;
            lineages.sweep(|peer| links.heard(peer) || overlay.is_in_touch(peer));
        }
        self.habit.count_round();
        let contacts = net.overlay.len();
        if self.rounds.is_multiple_of(ROUNDS_A_SAVE)
            || contacts > self.saved_contacts && self.saved_contacts < FEW_CONTACTS
            || net.overlay.address_book().len() > 2 * self.saved_addresses
        {
            self.save_contacts_and_clocks();
        } else if self.rounds.is_multiple_of(5) {
            disk.hurry();
            self.host.has_new_clock.then(|| self.save_clocks());
        }
        self.remember((self.rounds + 1).is_multiple_of(5));
        let name = self.player.name(&self.env);
        self.friends.tend(&mut self.env, name);
        self.env.ask_for_providers();
        self.host.do_chores(&mut self.env);
    }

    fn remember(&mut self, thorough: bool) {
        if self.env.net.overlay.len() < SMALL_WORLD {
            self.player.remember(&mut self.env, thorough);
        }
    }

    fn save_clocks(&mut self) {
        let clocks = Clocks { date: self.env.net.date(), ticks: self.host.ticks(self.env.net.now) };
        self.env.disk.put_casually(Record::Clocks, encode(&clocks));
        self.host.has_new_clock = false;
    }

    fn save_contacts_and_clocks(&mut self) {
        self.friends.save(&mut self.env);
        self.save_clocks();
        let Env { net: Net { overlay, .. }, disk, .. } = &mut self.env;
        (self.saved_contacts, self.saved_addresses) = (overlay.len(), overlay.address_book().len());
        disk.put_casually(Record::Contacts, encode(&overlay.contacts()));
        disk.put_casually(Record::Habit, encode(&self.habit));
        disk.put_casually(Record::AddressBook, encode(overlay.address_book()));
        disk.hurry();
    }

    /// Lets the parts react to each other until all are quiet.
    fn settle(&mut self) {
        loop {
            while let Some(waiter) = self.env.disk.next_released() {
                match waiter {
                    Waiter::Replica(cell) => self.host.on_written(cell, self.env.disk.durable()),
                    Waiter::Player => self.player.wake = self.env.net.now,
                    Waiter::Send(to, message) => self.env.net.send(&to, *message),
                    Waiter::Reply(client, reply) => self.env.net.reply(client, *reply),
                }
            }
            self.host.drive(&mut self.env);
            if std::mem::take(&mut self.env.feeds.stirred) || self.env.net.now >= self.player.wake {
                self.player.tend(&mut self.env);
            }
            if self.env.net.now >= self.inquiries.wake() {
                self.tend_inquiries();
            }
            if self.env.net.now >= self.requests.wake() {
                self.tend_requests();
            }
            if !(self.drain_signals() | self.drain_overlay() | self.drain_links()) {
                return;
            }
        }
    }

    /// Each of these returns whether some part may now have more to do.
    fn drain_signals(&mut self) -> bool {
        let stirred = !self.env.net.signals.is_empty();
        while let Some(signal) = self.env.net.signals.pop_front() {
            let env = &mut self.env;
            match signal {
                Signal::Own(message, body) => self.dispatch(self.env.net.me, *message, body),
                Signal::Proven(from, message) => self.obey(from, *message, Blob::default()),
                Signal::Routed(cell) => {
                    env.routes.on_routed(&mut env.net, cell);
                    self.host.on_routed(env, cell);
                    self.player.on_routed(env, cell);
                    self.inquiries.on_routed(env.net.now, cell);
                    self.requests.hurry(&env.net, Some(cell));
                    self.applicant.iter_mut().for_each(|applicant| applicant.on_routed(env.net.now, cell));
                }
                Signal::Copied(cell) => self.host.on_copied(env, cell),
                Signal::ImageRead(cell, hash, contents) => self.host.on_image_read(env, cell, hash, contents),
                Signal::ChunkRead(hash, contents) => env.on_chunk_read(hash, Some(contents)),
                Signal::ChunkLost(hash) => self.host.on_chunk_lost(env, hash),
            }
        }
        stirred
    }

    fn drain_links(&mut self) -> bool {
        let mut stirred = false;
        while let Some(output) = self.env.net.links.poll() {
            stirred = true;
            let net = &mut self.env.net;
            match output {
                link::Output::Diverted { to, packet } => net.effects.push(Effect::Diverted { to, packet }),
                link::Output::Strained => {
                    self.host.on_strained();
                    self.env.feeds.report_uplink(net, &mut self.env.routes);
                }
                link::Output::Message { from, head, body } => {
                    match admission::read(&mut self.env, &self.host, from, &head) {
                        Some(message) if self.allowances.admit(self.env.net.now, from.id, &message, head.len()) => {
                            // A friend who returns is needed at once, and its own lookups may be held up by all who have left.
                            if self.env.net.is_small_world() && self.env.net.standing(from.id) == group::Standing::Up {
                                admission::heard(&mut self.env.net, from);
                            }
                            self.dispatch(from, message, body)
                        }
                        Some(_) => tracing::debug!(from = ?from.id, "dropped a message of a flood"),
                        None => {}
                    }
                }
                link::Output::Health { peer, health, firsthand } => {
                    tracing::debug!(?peer, ?health, firsthand, "health");
                    match health {
                        Health::Suspect => {
                            net.links.alarm(net.now, peer, &self.host.partners(net, peer));
                            // A player who waits on its coordinator may be the first to miss it, and the members must know.
                            let routes = &mut self.env.routes;
                            let led = |&cell: &CellId| routes.coordinator(cell).is_some_and(|it| it.id == peer);
                            self.player.cell().filter(led).into_iter().for_each(|cell| routes.doubt(net, cell));
                        }
                        Health::Down => net.overlay.lost(peer),
                        Health::Up => net.links.contact(peer).into_iter().for_each(|it| admission::heard(net, it)),
                    }
                    if self.go_betweens.includes(peer) {
                        self.go_betweens.tend(net);
                    }
                    self.host.on_peer(peer, health == Health::Up);
                }
                link::Output::Condition { peer, condition } => {
                    if condition == Condition::Leaving {
                        net.goodbye.iter_mut().for_each(|goodbye| goodbye.overlaps = true);
                        net.overlay.lost(peer);
                    }
                    if self.go_betweens.includes(peer) {
                        self.go_betweens.tend(net);
                    }
                    self.host.on_peer(peer, condition == Condition::Well);
                }
                link::Output::Reset(peer) => self.host.on_peer(peer, true),
                link::Output::Restarted(peer) => {
                    self.friends.on_restart(peer);
                    net.lineages.on_restart(peer);
                    self.host.on_peer(peer, true)
                }
                link::Output::Moved(contact) if contact.id == net.me.id => {
                    tracing::debug!(?contact, reach = ?net.links.own_vitals().reach, "moved");
                    net.me = contact;
                    net.overlay.join(net.now);
                    self.player.on_moved(net.now);
                }
                link::Output::Moved(contact) => admission::heard(net, contact),
                // Its neighbours know the way. The lookup asks it too, and so calls it by that way.
                link::Output::Seek(peer) => _ = net.overlay.find_peers(net.now, overlay::Key::of_peer(peer)),
            }
        }
        stirred
    }

    pub(crate) fn dispatch(&mut self, from: Contact, message: Message, body: Blob) {
        if let Some(message) = self.screen(from, message) {
            self.obey(from, message, body);
        }
    }

    /// The one way in: it asks for the standing that a message needs, and then for the seat that it claims.
    fn screen(&mut self, from: Contact, message: Message) -> Option<Message> {
        let message = self.gate.screen(&mut self.env.net, &self.host, from, message)?;
        let message = (!self.host.puts_off(&mut self.env, from, &message)).then_some(message)?;
        let claimed = match &message {
            Message::Group(cell, message) => {
                self.host.is_unheard_of(&self.env.net, *cell, from.id, message).then_some(*cell)
            }
            Message::Feed(cell, FeedTalk::Assign { epoch, .. }) => {
                self.env.feeds.would_heed_anew(*cell, *epoch, from.id, self.player.is_on_the_move()).then_some(*cell)
            }
            message => message.speaks_for().filter(|_| !self.host.knows_promiser(from.id, message)),
        };
        match claimed {
            Some(cell) if message.account().is_some_and(|it| self.host.is_of_a_given_up_birth(&self.env, cell, it)) => {
                None
            }
            Some(cell) => self.env.routes.screen(&mut self.env.net, cell, from, message),
            None => Some(message),
        }
    }

    fn obey(&mut self, from: Contact, message: Message, body: Blob) {
        let (env, host) = (&mut self.env, &mut self.host);
        tracing::trace!(own = from.id == env.net.me.id, kinds = crate::hostile::kinds(&message).join(", "), "obey");
        match message {
            _ if host.gainsays(&env.net, from.id, &message) => {}
            Message::Overlay(message) => {
                let hint = message.cell().and_then(|cell| host.hint(&env.net, cell));
                let is_trusted = admission::is_trusted(&mut env.net, from);
                env.net.overlay.receive_from(env.net.now, from, is_trusted, message, |_| hint);
                self.host_names.tell(&mut env.net, &from);
            }
            Message::Admission(talk) => self.on_admission_talk(from, talk),
            Message::Answer(cell, Answer::Admission(verdict)) => self.on_verdict(cell, verdict),
            Message::Answer(cell, Answer::Invites { serial, makers, is_full }) => {
                self.on_invites(cell, serial, &makers, is_full)
            }
            Message::HostName(name) => self.host_names.learn(&mut env.disk, NamedPeer { id: from.id, host: name }),
            Message::Providers(None) => env.serve_providers(from),
            Message::Providers(Some(table)) => env.take_providers(table),
            Message::Group(cell, message) => host.on_group(env, from, cell, message),
            Message::Compare(cell, comparison) => host.on_comparison(env, from, cell, comparison),
            Message::Petition(cell, petition) => host.on_petition(env, from, cell, petition),
            Message::Seat(cell, talk) => host.on_seat(env, from, cell, talk),
            Message::Offer(cell, offer) => host.on_offer(env, from, cell, offer),
            Message::Answer(cell, Answer::Audit(serial, epoch, audit)) if audit.cell == cell => {
                self.inquiries.on_audit(&mut env.net, &mut self.player, serial, epoch, audit)
            }
            Message::Answer(cell, Answer::Snapshot(serial, snapshot)) if snapshot.cell == cell => {
                self.inquiries.on_snapshot(&mut env.net, serial, &snapshot)
            }
            Message::Answer(cell, Answer::Copy(serial, it)) => self.inquiries.on_copy(&mut env.net, serial, cell, &it),
            Message::Answer(cell, Answer::Afar(serial, proposals, scene)) if scene.cell == cell => {
                self.inquiries.on_glimpse(&mut env.net, &mut self.player, from.id, serial, proposals, scene)
            }
            Message::Answer(cell, Answer::Posted(serial, breach)) => {
                self.inquiries.on_posted(&mut env.net, serial, cell, breach)
            }
            Message::Answer(custodian, Answer::Thaw { ward, report, wants }) => {
                host.on_thaw_report(env, custodian, ward, report, wants)
            }
            Message::Deposit { ward, custodian, talk } => host.on_deposit(env, from, custodian, ward, *talk),
            Message::Answer(cell, _) if !env.net.world.contains(cell) => {}
            Message::Answer(cell, Answer::Unborn(child)) => env.routes.on_unborn(env.net.now, cell, child),
            Message::Answer(cell, answer) => self.player.on_answer(env, from, cell, answer),
            Message::Route(cell, RouteTalk::Where { doubt, roster }) => {
                host.offer_to_witness(&mut env.net, from, cell, roster);
                host.on_where(env, from, cell, doubt, roster)
            }
            Message::Copies(talk) => self.on_copy_talk(from, talk),
            Message::Route(cell, RouteTalk::Peek) => host.on_peek(env, from, cell, None),
            Message::Route(cell, RouteTalk::Afar(tag)) => host.on_peek(env, from, cell, Some(tag)),
            Message::Route(cell, RouteTalk::Here(hint)) => host.on_hint(env, from, cell, hint),
            Message::Route(cell, RouteTalk::NotHere) => env.routes.on_not_here(&mut env.net, cell, from.id),
            Message::Route(cell, RouteTalk::Stalled(stall)) => {
                env.routes.on_stalled(env.net.now, cell, from.id, *stall)
            }
            Message::Route(invited_to, RouteTalk::WhereAreYou) => {
                let cell = self.player.cell().unwrap_or(invited_to);
                env.net.answer(&from, cell, Answer::Beside(env.routes.hint(cell).cloned().unwrap_or_default()));
            }
            Message::Feed(cell, FeedTalk::Tap { pass, .. })
                if !host
                    .feeds_directly(cell, from.id)
                    .unwrap_or_else(|| env.feeds.admits(&env.net, cell, from.id, pass.as_deref())) => {}
            Message::Feed(cell, FeedTalk::Renew) if host.feeds_directly(cell, from.id) == Some(false) => {}
            Message::Feed(cell, talk) => {
                env.feeds.on_talk(&mut env.net, from, cell, talk, body, self.player.is_on_the_move())
            }
            Message::Poll(nonce, PollTalk::Ask(cells)) => {
                let seen =
                    |cell| self.player.seen(cell).max(env.feeds.mirror(cell).map(|it| (Era::of(it.epoch), it.version)));
                let answer = host.answer_poll(from.id, &cells, seen);
                env.net.send(&from, Message::Poll(nonce, PollTalk::Answer(answer)));
            }
            Message::Poll(nonce, PollTalk::Answer(known)) => host.on_poll_answer(env, from.id, nonce, &known),
            Message::Friends { known, answer } => self.friends.on_told(&mut env.net, from, known, answer),
            Message::Chunk(hash, talk) => {
                matches!(talk, ChunkTalk::Have).then(|| self.inquiries.on_chunk(&mut env.net, hash, &body));
                match talk {
                    ChunkTalk::Want { ahead } => {
                        let class = host.class_of_copy(&env.net, hash, ahead);
                        env.chunks.serve(&mut env.net, from, hash, class, ahead)
                    }
                    answer => env.chunks.on_answer(&mut env.net, from, hash, answer, &body),
                }
            }
        }
    }
}

#[cfg(test)]
mod gate_tests;
#[cfg(test)]
mod tests;
