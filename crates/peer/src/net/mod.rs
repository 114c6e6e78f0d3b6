//! The peer's voice: sending to others and to itself, lookups, and effects for the shell.

mod acquaintances;
pub(crate) mod age;
mod backlog;
mod bundles;
mod census;
mod codes;
mod costs;
mod crowd_meter;
mod distrust;
mod domains;
mod goodbye;
mod orders;
mod players;
mod processor;
mod providers;
mod rehearsal;
mod rendezvous;
mod repeats;
mod sessionless;
mod slowness;

use std::collections::VecDeque;
use std::time::Duration;

use group::{Group, Liveness, Standing};
use link::{Care, Class, Condition, Health, Links, Vitals};
use overlay::{Key, LookupId, Overlay};
use protocol::Reply;
use wire::{Blob, CellId, Contact, Hash, Identity, Lineage, Map, PeerId, Reach, Rng, Set, Time, World, encode};

pub(crate) use self::backlog::Backlog;
pub(crate) use self::bundles::{Bundles, Manner};
pub(crate) use self::census::Census;
pub(crate) use self::costs::Costs;
pub(crate) use self::goodbye::Goodbye;
pub(crate) use self::orders::Orders;
pub(crate) use self::providers::Providers;
pub(crate) use self::rendezvous::RendezvousPeers;
pub(crate) use self::slowness::STALL;
use crate::lineages::Lineages;
use crate::message::{
    AdmissionTalk, Answer, BanTalk, CellRequest, ChunkTalk, FeedTalk, Footing, Hint, Item, Message, OfferTalk,
    SeatTalk, WordTalk,
};
use crate::sizes::GROUP_SIZE;
use crate::sizes::{CROWD, QUIET_TICK_EVERY, TICK_EVERY};
use crate::{ClientId, Effect, Note, Rare};

/// A message longer than this would hold up others on a slow uplink, so it is paced.
const LONGEST_PROMPT: usize = 6 << 10;
/// Any entry fits in this, and so does the snapshot of a cell whose crowd is only forming. That snapshot must not wait
/// behind the crowd's views, for it is on its way to a better coordinator.
const LONGEST_FOR_GROUP: usize = 48 << 10;
/// Longer than one entry takes to reach a whole group.
const BACKED_UP: Duration = Duration::from_millis(80);
/// Partners raise the alarm over a peer that is silent for this long.
const LONG_LAPSE: Duration = Duration::from_millis(200);
/// A peer that is cut off from a big world remembers far more contacts than this.
const FEW_REMEMBERED: usize = 32;

/// More than any line costs, so that a voter that is expelled or too old coordinates only while no other can.
pub(crate) const UNFIT_COST: u32 = u32::MAX / 2;

/// News from one part of the peer for the others.
#[derive(Debug)]
pub(crate) enum Signal {
    Own(Box<Message>, Blob),
    /// A message that was held until its sender was known to be a voter.
    Proven(Contact, Box<Message>),
    /// The cell has a coordinator that is new to us.
    Routed(CellId),
    /// The chunks that were being fetched for the cell are on disk.
    Copied(CellId),
    /// A chunk that is held in memory was asked for.
    ChunkRead(Hash, Blob),
    ChunkLost(Hash),
    /// There is a new order.
    Ordered,
    /// The root, which this peer coordinates, holds these.
    Held(Vec<crate::cell::Filing>),
    /// A part of this cell's deposited snapshot has been read.
    SnapshotRead(CellId, Hash, Blob),
}

/// Why a lookup was begun.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Quest {
    Route(CellId),
    /// The same for a traveller, whom a signpost's word will do.
    Way(CellId),
    /// A member that has lost its group looks for it.
    Kin(CellId),
    Recruits(CellId),
    /// Those who hosted a cell under this key, in the world that this one succeeds.
    OldHosts(CellId, Key),
    /// Anybody who might have a chunk that is lost.
    Strangers(Key),
    Census(Key),
    /// Somebody to count a range of keys, for the world's figures.
    Range(Key),
    Founders {
        parent: CellId,
        child: CellId,
    },
    /// Of a deposit that seems lost. Any founder will do, but its last holder may be the slowest to answer.
    Holders {
        custodian: CellId,
        ward: CellId,
    },
}

pub(crate) struct Net {
    pub now: Time,
    pub booted: Time,
    /// An earlier run has left its contacts, so the size of the world is known from the start.
    pub has_returned: bool,
    /// The wall clock then, since 1970. It names this run.
    pub booted_on: Duration,
    /// When the wall clock was last read, and what it said.
    pub wall_clock: (Time, Duration),
    pub me: Contact,
    pub identity: std::sync::Arc<Identity>,
    pub world: World,
    pub rng: Rng,
    pub links: Links,
    pub overlay: Overlay<Hint>,
    pub providers: Providers,
    pub backlog: Backlog,
    pub bundles: Bundles,
    pub census: Census,
    pub distrusted: Vec<(PeerId, Time)>,
    /// When each last answered an unconfirmed replica.
    pub answerers: Map<PeerId, Time>,
    pub lineages: Lineages,
    pub orders: Orders,
    /// Once this peer has been asked to quit.
    pub goodbye: Option<Goodbye>,
    pub crowd_meter: crowd_meter::CrowdMeter,
    pub processor: processor::Processor,
    /// Until when a recruit that was invited may yet ask for its first chunk.
    pub expects_copying_until: Time,
    /// When the share of the uplink for receipts will have carried all that were sent.
    pub receipts_sent_by: Time,
    /// How many messages have been sent reliably to others.
    pub sent: u64,
    pub quests: Map<LookupId, Quest>,
    pub signals: VecDeque<Signal>,
    pub effects: Vec<Effect>,
    pub repeats: repeats::Repeats,
    pub pair_keys: codes::PairKeys,
    /// The peer whose question is being obeyed, if that may be a replay from a forged address.
    pub asker: Option<(PeerId, link::Asked)>,
}

impl Net {
    pub fn send(&mut self, to: &Contact, message: Message) {
        self.send_with(to, message, Blob::default());
    }

    pub fn send_with(&mut self, to: &Contact, message: Message, body: Blob) {
        let class = class_of(&message);
        self.send_as(class, to, message, body);
    }

    pub fn send_as(&mut self, class: Class, to: &Contact, message: Message, body: Blob) {
        tracing::trace!(to = ?to.id, ?message, "send");
        if to.id == self.me.id {
            return self.signals.push_back(Signal::Own(Box::new(message), body));
        }
        self.sent += 1;
        let head = encode(&message);
        let longest = if matches!(message, Message::Group(..) | Message::Append(..)) {
            LONGEST_FOR_GROUP
        } else {
            LONGEST_PROMPT
        };
        let class = if head.len() + body.len() > longest { class.max(Class::View) } else { class };
        let is_brief = self.goes_briefly(to, &message, head.len());
        // Among a few, everybody has a place for us in its table, and would only ask.
        let is_greeting = matches!(message, Message::Overlay(_)) && self.overlay.len() < FEW_REMEMBERED && !is_brief;
        if is_greeting || message.calls_for_lineage() {
            self.send_lineage(class, to, is_brief);
        }
        if self.bundles.manner.is_bundled && message.upkeep_of().is_some() && !class.is_paced() {
            return self.bundles.push(self.now, to, Item::Whole(head), Some(Box::new(message)));
        }
        let care = match &message {
            // A second copy saves a round trip now and then, and costs both ends a datagram every time.
            Message::Request(..) if !self.starvation_with(to.id).is_zero() => Care::Reliable,
            Message::Request(_, CellRequest::Act { .. }) => Care::Twice,
            message if message.is_step_of_a_crossing() => Care::Twice,
            Message::Group(_, message) if message.is_repeated() => Care::Repeated,
            Message::Group(_, message) if message.is_handover() => Care::Twice,
            _ => Care::Reliable,
        };
        match self.unproven(to) {
            Some(asked) => self.links.answer(self.now, (to, asked), class, head),
            None if is_brief => self.send_briefly(to, (class, care), &message, head),
            None => {
                self.ask_ahead_of_a_dial(to, class, &message, &head);
                self.links.send_with(self.now, to, class, care, head, body)
            }
        }
    }

    /// A crowd's snapshot is a megabyte. It takes only what the players leave over, unless they wait for its receiver
    /// to take over.
    pub fn send_snapshot(&mut self, to: &Contact, message: Message, is_awaited: bool) {
        let len = wire::encoded_len(&message);
        if is_awaited && len > LONGEST_FOR_GROUP {
            self.links.hurry_views(len);
        }
        let is_copy = !is_awaited && len > LONGEST_FOR_GROUP;
        self.send_as(if is_copy { Class::Rescue } else { Class::Commit }, to, message, Blob::default());
    }

    /// Sends our lineage, unless they have it. It arrives ahead of whatever follows in the same class.
    pub fn show_lineage(&mut self, class: Class, to: &Contact) {
        self.send_lineage(class, to, self.links.prefers_briefly(self.now, to, 1, false));
    }

    fn send_lineage(&mut self, class: Class, to: &Contact, may_go_briefly: bool) {
        if to.id != self.me.id
            && self.lineages.should_show(to.id)
            && let Some(own) = &self.lineages.own
        {
            let message = Message::Admission(AdmissionTalk::Lineage(own.chain(), self.lineages.expulsions.digest()));
            let head = encode(&message);
            match self.unproven(to) {
                Some(asked) => self.links.answer(self.now, (to, asked), class, head),
                None if may_go_briefly && self.links.prefers_briefly(self.now, to, head.len(), true) => {
                    self.send_briefly(to, (class, Care::Reliable), &message, head)
                }
                None => self.links.send(self.now, to, class, head, Blob::default()),
            }
        }
    }

    /// Asks a peer for its lineage, unless it has just been asked.
    pub fn ask_lineage(&mut self, peer: &Contact) {
        if peer.id != self.me.id && self.lineages.should_ask(self.now, peer.id) {
            self.send(peer, Message::Admission(AdmissionTalk::Who));
        }
    }

    /// The chain of invites from the founder down to a peer, if it has shown one. It may have been expelled since.
    pub fn lineage(&self, peer: PeerId) -> Option<&Lineage> {
        self.lineages.of(peer)
    }

    /// The wall clock, since 1970. Of the promises, only an invite's expiry rests on it.
    pub fn date(&self) -> Duration {
        self.wall_clock.1 + (self.now - self.wall_clock.0)
    }

    /// For a message that can be spared: the transport need not repeat it if it is lost.
    pub fn send_once(&mut self, to: &Contact, message: Message) {
        let head = encode(&message);
        if to.id == self.me.id || head.len() > LONGEST_PROMPT {
            return self.send(to, message);
        }
        tracing::trace!(to = ?to.id, ?message, "send");
        self.links.send_with(self.now, to, class_of(&message), Care::Once, head, Blob::default());
    }

    /// For a message that only saves time, and is worth nothing if it is late.
    pub fn send_if_easy(&mut self, to: &Contact, message: Message) {
        if to.id == self.me.id {
            return self.send(to, message);
        }
        // Drafts and receipts are a quarter of all packets, and save one trip. A starved peer needs the processor time more.
        if matches!(message, Message::Feed(..)) && self.links.is_starved(self.now) {
            return;
        }
        let head = encode(&message);
        match message.is_brief() && self.links.prefers_briefly(self.now, to, head.len(), !self.is_small_world()) {
            true => self.send_briefly(to, (Class::Commit, Care::IfEasy), &message, head),
            false => self.links.send_with(self.now, to, Class::Commit, Care::IfEasy, head, Blob::default()),
        }
    }

    /// Sends one message of events to many, none of whom is this peer.
    pub fn spread<'a>(&mut self, to: impl Iterator<Item = &'a Contact>, message: &Message, care: Care) {
        let head = encode(message);
        to.for_each(|to| self.links.send_with(self.now, to, Class::Event, care, head.clone(), Blob::default()));
    }

    /// Sends to each of the other voters who may be running.
    pub fn ask_voters<'a>(&mut self, voters: impl Iterator<Item = &'a Contact>, question: Message) {
        for voter in voters {
            if voter.id != self.me.id && self.standing(voter.id) != Standing::Down {
                self.send(voter, question.clone());
            }
        }
    }

    pub fn answer(&mut self, to: &Contact, cell: CellId, answer: Answer) {
        self.send(to, Message::Answer(cell, answer));
    }

    pub fn reply(&mut self, client: ClientId, reply: Reply) {
        let client = self.repeats.on_reply(client, &reply);
        self.effects.push(Effect::Reply(client, reply));
    }

    /// Probes a peer that ought to have answered.
    pub fn check(&mut self, contact: Contact) {
        if contact.id != self.me.id {
            self.links.check(self.now, contact);
        }
    }

    /// Starts to watch a peer's health, until as many calls of `release`.
    pub fn hold(&mut self, contact: Contact) {
        if contact.id != self.me.id {
            self.links.hold(self.now, contact);
        }
    }

    pub fn release(&mut self, peer: PeerId) {
        if peer != self.me.id {
            self.links.release(peer);
        }
    }

    pub fn look_up(&mut self, quest: Quest) -> LookupId {
        // An orphan seeks the very ones who are absent. And beyond a few friends, whom a peer believes rests on who was not found.
        if matches!(quest, Quest::Kin(_)) || matches!(quest, Quest::Route(_) | Quest::Way(_)) && !self.is_small_world()
        {
            self.overlay.hope_again();
        }
        let lookup = match quest {
            Quest::Route(cell) | Quest::Kin(cell) => self.overlay.find_cell(self.now, self.key(cell), cell),
            Quest::Way(cell) => self.overlay.find_way(self.now, self.key(cell), cell),
            // A crossing waits for it, and a friend who is back is soon recruited.
            Quest::Founders { child, .. } => self.overlay.find_peers_at_hand(self.now, self.key(child)),
            Quest::Recruits(cell) | Quest::Holders { ward: cell, .. } => {
                self.overlay.find_peers(self.now, self.key(cell))
            }
            Quest::Census(key) | Quest::Range(key) | Quest::Strangers(key) | Quest::OldHosts(_, key) => {
                self.overlay.find_peers(self.now, key)
            }
        };
        self.quests.insert(lookup, quest);
        lookup
    }

    pub fn end_lookup(&mut self, lookup: LookupId) {
        self.overlay.finish(lookup);
        self.quests.remove(&lookup);
    }

    pub fn signer(&self, cell: CellId) -> group::Signer {
        group::Signer::new(self.identity.clone(), self.world.id(), cell)
    }

    pub fn key(&self, cell: CellId) -> Key {
        Key::of_cell(&self.world, cell)
    }

    pub fn vitals(&self, peer: PeerId) -> Vitals {
        if peer == self.me.id { self.links.own_vitals() } else { self.links.vitals(peer).unwrap_or_default() }
    }

    /// How long an event would wait for the uplink.
    pub fn wait(&self) -> Duration {
        self.links.wait(self.now, Class::Event)
    }

    /// How long a share of the uplink takes for so many bytes. Nothing is held back while the uplink is unknown.
    pub fn time_to_send(&self, bytes: usize, percent: u64) -> Duration {
        let kbit = u64::from(self.links.own_vitals().uplink_kbit) * percent / 100;
        Duration::from_micros((bytes as u64 * 8_000).checked_div(kbit).unwrap_or(0))
    }

    /// Whether so much waits for the uplink that an answer would be asked for again before it had left. Whatever its
    /// asker will repeat is then better not answered: the repeats would soon leave room for nothing else.
    pub fn is_backed_up(&self) -> bool {
        self.wait() > BACKED_UP
    }

    /// The same for the answers to lookups, which wait behind the game.
    pub fn is_behind_with_lookups(&self) -> bool {
        self.is_backed_up() || self.links.lookups_waiting(self.now) > BACKED_UP
    }

    /// Whether too few peers are running to fill a group, as far as this one knows. Then it knows them all.
    pub fn is_small_world(&self) -> bool {
        self.overlay.len() + 1 < GROUP_SIZE
    }

    /// The longest that a cell with so many `players` goes without an entry. A crowd's followers count on the shorter, and a
    /// cell may become one at any time.
    pub fn tick_interval(&self, players: usize) -> Duration {
        if self.is_small_world() || players >= CROWD / 2 { TICK_EVERY } else { QUIET_TICK_EVERY }
    }

    /// Whether this peer has only ever known a few others, and too few of them have answered to fill a group. Everybody is
    /// then offered a seat in every cell, so there is nobody to keep out.
    pub fn is_tiny_world(&self) -> bool {
        (self.has_returned || self.overlay.has_ever_joined())
            && self.overlay.len_since(self.booted) < GROUP_SIZE
            && self.overlay.contacts().iter().map(|it| it.id).collect::<Set<_>>().len() < FEW_REMEMBERED
    }

    pub fn condition(&self) -> Condition {
        self.links.own_vitals().condition
    }

    pub fn standing(&self, peer: PeerId) -> Standing {
        match if peer == self.me.id { (Health::Up, self.condition()) } else { self.links.state(peer) } {
            (Health::Down, _) | (_, Condition::Sick) => Standing::Down,
            (Health::Suspect, _) | (_, Condition::Leaving { .. }) => Standing::Doubtful,
            (Health::Up, Condition::Well) => Standing::Up,
        }
    }

    /// Whether it is saying goodbye, and so still answers.
    pub fn is_leaving(&self, peer: PeerId) -> bool {
        matches!(self.links.state(peer), (Health::Up, Condition::Leaving { .. }))
    }

    /// Whether both it and this peer are saying goodbye, and it began later.
    pub fn quit_after_us(&self, peer: PeerId) -> bool {
        self.goodbye.is_some() && self.is_leaving(peer) && self.goodbye_rank(peer) > self.goodbye_rank(self.me.id)
    }

    pub fn goodbye_rank(&self, peer: PeerId) -> u8 {
        self.vitals(peer).condition.goodbye_rank().unwrap_or(0)
    }

    /// Until a question is answered: one, and one more for each handshake. A hidden peer's rendezvous peer is dialled first.
    pub fn round_trips_to(&self, peer: &Contact) -> u8 {
        let is_cold = |peer| peer != self.me.id && !self.links.is_warm(self.now, peer);
        if is_cold(peer.id) { 2 + u8::from(peer.via.is_some_and(|via| is_cold(via.id))) } else { 1 }
    }

    /// A contact as it was last heard from.
    pub fn freshen(&self, contact: Contact) -> Contact {
        if contact.id == self.me.id { self.me } else { self.links.contact(contact.id).unwrap_or(contact) }
    }

    /// Whether the contact's address is out of date. Behind a symmetric router, no address is better than another.
    pub fn has_moved(&self, contact: Contact) -> bool {
        self.freshen(contact).addr != contact.addr && self.vitals(contact.id).reach != Reach::Symmetric
    }

    /// What a member tells others of its group.
    pub fn hint_of(&self, group: &Group) -> Hint {
        let config = group.config();
        Hint {
            epoch: group.epoch(),
            coordinator: group.coordinator().map(|coordinator| self.freshen(coordinator)),
            config: config.index,
            voters: config.voters().map(|voter| self.freshen(voter.contact)).collect(),
            vacant: 0,
            footing: match group.has_majority_up(&Peers { net: self, crowd: 0 }) {
                _ if group.coordinator().is_none() && group.is_defunct() => Footing::Defunct,
                true => Footing::Firm,
                false => Footing::Stranded,
            },
        }
    }

    /// Takes a rehearsal's next step, if one is due.
    pub fn exercise(&mut self) {
        let (datagrams, told) = self.processor.exercise(self.now, self.links.datagrams());
        if datagrams > 0 {
            self.effects.push(Effect::Exercise { datagrams });
        }
        if let Some(coordinator) = told {
            self.links.set_datagram_limit(self.processor.limit_per_s());
            self.links.tell_vitals(self.now, &[coordinator]);
        }
    }

    /// Call it once all of a turn's datagrams have left.
    pub fn end_turn(&mut self) {
        let had_limit = self.processor.limit_per_s() > 0;
        self.processor.end_turn(self.now, self.links.datagrams());
        self.links.set_datagram_limit(self.processor.limit_per_s());
        if !had_limit && self.processor.lapse(self.now) > LONG_LAPSE {
            self.links.warn_of_lateness(self.now);
        }
    }

    /// Much work is coming, and this peer may have time for only so many datagrams a second.
    pub fn doubt_processor(&mut self, per_s: u32) {
        self.processor.doubt(self.now, per_s);
        self.links.warn_of_lateness(self.now);
    }

    pub fn note(&mut self, note: Note) {
        self.effects.push(Effect::Note(note));
    }

    pub fn rare(&mut self, cell: CellId, path: Rare) {
        self.note(Note::Rare { cell, path });
    }
}

fn class_of(message: &Message) -> Class {
    match message {
        Message::Group(_, message) if message.is_urgent() => Class::Vote,
        // A voter's ballot must not overtake its word that it is full.
        Message::Offer(_, OfferTalk::Room { .. }) => Class::Vote,
        // A peer that can bear nothing else can still play.
        Message::Request(_, CellRequest::Act { .. } | CellRequest::Enter(_) | CellRequest::Stay) => Class::Vote,
        Message::Group(..) | Message::Append(..) | Message::Request(_, CellRequest::FromCell { .. }) => Class::Commit,
        Message::Copies(_) | Message::Successor(_) | Message::Order(_) | Message::Overview(_) => Class::Lookup,
        Message::Answer(_, crate::message::Answer::Moderation(..)) => Class::Lookup,
        Message::Signing(..) | Message::Vetting(..) => Class::Commit,
        // It must not fall behind the acknowledgment that it goes with.
        Message::Feed(_, FeedTalk::Word(WordTalk::Events(..) | WordTalk::Answers(_))) => Class::Commit,
        Message::Request(..) | Message::Answer(..) | Message::Route(..) => Class::Event,
        Message::Feed(..) | Message::Compare(..) => Class::Event,
        Message::Chunk(_, ChunkTalk::Have) | Message::Providers(Some(_)) => Class::Repair,
        Message::Doors(_) => Class::Lookup,
        Message::Overlay(overlay::Message::Answer { value: Some(hint), .. }) if hint.is_hearsay() => Class::Event,
        Message::Overlay(_) | Message::HostName(_) | Message::Seat(_, SeatTalk::PollCandidate { .. }) => Class::Lookup,
        // Recruiting is how a coordinator that is overloaded gets relief.
        Message::Seat(..) | Message::Offer(..) => Class::Commit,
        Message::Bans(BanTalk::Pages { is_news: false, .. } | BanTalk::LeftBehind(_)) => Class::Repair,
        Message::Bans(_) => Class::Lookup,
        Message::Admission(AdmissionTalk::Who) => Class::Event,
        Message::Friends { .. } | Message::Admission(_) | Message::Providers(None) | Message::Deposit { .. } => {
            Class::Lookup
        }
        Message::Chunk(..) | Message::Poll(..) | Message::Serial(_) => Class::Event,
        Message::Bundle(_) => bundles::CLASS,
    }
}

/// The other peers, as a cell with `crowd` players sees them.
pub(crate) struct Peers<'a> {
    pub net: &'a Net,
    pub crowd: usize,
}

impl Liveness for Peers<'_> {
    fn standing(&self, peer: PeerId) -> Standing {
        self.net.standing(peer)
    }

    fn lateness(&self, peer: PeerId) -> std::time::Duration {
        self.net.links.lateness(self.net.now, peer)
    }

    fn slowness(&self, peer: PeerId) -> Duration {
        self.net.slowness_of(peer)
    }

    fn is_silent(&self, peer: PeerId) -> bool {
        self.net.links.silent_since(self.net.now, peer).is_some()
    }

    fn hearing(&self, peer: PeerId) -> group::Hearing {
        self.net.hearing(peer)
    }

    fn quit_after_us(&self, peer: PeerId) -> bool {
        self.net.quit_after_us(peer)
    }

    fn is_delayed(&self, peer: PeerId) -> bool {
        self.net.vitals(peer).is_slow()
    }

    fn queue(&self) -> Duration {
        self.net.links.wait(self.net.now, Class::Commit)
    }

    fn may_begin(&self) -> bool {
        !self.net.bundles.manner.begins_nothing
    }

    fn is_copying_to(&self, peer: PeerId) -> bool {
        [Class::View, Class::Rescue].into_iter().any(|class| self.net.links.has_backlog_for(peer, class))
    }

    fn has_entries_queued_for(&self, peer: PeerId) -> bool {
        self.net.links.has_backlog_for(peer, Class::Lookup)
    }

    fn is_copying(&self) -> bool {
        self.net.now < self.net.expects_copying_until
            || [Class::Rescue, Class::Repair].into_iter().any(|class| self.net.links.backlog(class) > 0)
    }

    fn cost(&self, peer: PeerId, config: &group::Configuration) -> u32 {
        Costs::new(self.net, config, self.crowd, None).of(peer)
    }
}

#[cfg(test)]
impl Net {
    pub fn of_a_lone_peer() -> Self {
        let (now, identity, rng) = (wire::Time(0), wire::Identity::from_secret([1; 32]), wire::Rng::with_seed(1));
        let me = wire::Contact::new(identity.id(), ([127, 0, 0, 1], 1).into());
        let (world, (quests, signals, effects, lineages, booted_on)) =
            (wire::World::new([0; 32], 1, 1), Default::default());
        let links = link::Links::new(&identity, &world, rules::id(), rng.clone(), now);
        let overlay = overlay::Overlay::new(me.id, Vec::new(), rng.clone(), now);
        Self {
            now,
            booted: now,
            has_returned: false,
            booted_on,
            wall_clock: (now, booted_on),
            lineages,
            orders: Orders::default(),
            me,
            identity: identity.into(),
            world,
            rng,
            links,
            overlay,
            providers: Providers::default(),
            backlog: Backlog::default(),
            bundles: Bundles::default(),
            census: Census::default(),
            distrusted: Vec::new(),
            answerers: Map::default(),
            goodbye: None,
            crowd_meter: Default::default(),
            processor: Default::default(),
            expects_copying_until: Time(0),
            receipts_sent_by: Time(0),
            sent: 0,
            quests,
            signals,
            effects,
            repeats: Default::default(),
            pair_keys: Default::default(),
            asker: None,
        }
    }
}
