//! One peer's overlay: it answers queries and drives lookups.

use std::collections::VecDeque;
use std::time::Duration;

use serde::Serialize;
use wire::{Admission, CellId, Contact, PeerId, Rng, Time};

use crate::lookup::{CLOSEST, Goal, Lookup, Progress};
use crate::message::{MAX_CONTACTS, Nonce};
use crate::queries::{Purpose, Queries, Query, Stage};
use crate::table::Table;
use crate::upkeep::Upkeep;
use crate::{Distance, Key, LookupId, Message};

/// Beyond either bound, a new lookup is refused.
const MAX_LOOKUPS: usize = 128;
const MAX_QUERIES: usize = 2048;
/// Queries go unanswered while this many outputs wait to be polled.
const MAX_OUTPUTS: usize = 4096;
/// One errand can take several lookups in a row, and an absent friend need not hold up each of them.
const STILL_SILENT: Duration = Duration::from_millis(2500);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output<V> {
    /// Send this, best effort.
    Send { to: Contact, message: Message<V> },
    /// A peer says that it hosts the cell.
    Found { lookup: LookupId, from: Contact, value: V },
    /// The last word on a lookup that was not finished by hand: the closest peers that answered, closest first.
    Done { lookup: LookupId, closest: Vec<Contact> },
    /// Too many are under way, so this one has asked nobody.
    Refused { lookup: LookupId },
}

/// A newcomer's lookup of its own key, if that has been put off.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FirstJoin {
    /// If the world turns out to be large, or an answer names `enough` peers.
    PutOff {
        enough: usize,
    },
    /// An answer did, in a world that is not large.
    Held,
    Resumed,
    Over,
}

/// One peer's part in the overlay. `V` is what a host tells about a cell.
pub struct Overlay<V> {
    pub(crate) table: Table,
    pub(crate) queries: Queries,
    pub(crate) upkeep: Upkeep,
    pub(crate) rng: Rng,
    lookups: Vec<Lookup>,
    last_lookup: LookupId,
    /// Those who have just let a lookup wait in vain.
    silent: Vec<(Contact, Time)>,
    /// A lookup for a cell has ended without a host, and none has been found since.
    finds_no_host: bool,
    has_seen_a_move: bool,
    /// Open contacts among many whose new addresses have not been news yet.
    movers: Vec<PeerId>,
    first_join: FirstJoin,
    outputs: VecDeque<Output<V>>,
}

impl<V: Serialize> Overlay<V> {
    /// Starts to join through `known`: an invite's contacts, or the [`contacts`](Self::contacts) of the last run.
    pub fn new(me: PeerId, known: Vec<Contact>, mut rng: Rng, now: Time) -> Self {
        let mut table = Table::new(me);
        for &contact in &known {
            table.insert(contact, now);
        }
        for contact in known {
            // It may be the only one alive.
            if contact.id != me && table.get(contact.id).is_none_or(|entry| entry.contact != contact) {
                table.add_absent(contact, &mut rng);
            }
        }
        let mut overlay = Self {
            upkeep: Upkeep::new(now, &mut rng),
            table,
            queries: Queries::new(),
            rng,
            lookups: Vec::new(),
            last_lookup: LookupId(0),
            silent: Vec::new(),
            finds_no_host: false,
            has_seen_a_move: false,
            movers: Vec::new(),
            first_join: FirstJoin::Over,
            outputs: VecDeque::new(),
        };
        overlay.join(now);
        overlay
    }

    /// Holds the peers that it meets from now on to a world's rule. Without this, any peer will do.
    pub fn under(mut self, admission: Admission) -> Self {
        self.table.admission = admission;
        self
    }

    /// Takes a message from an authenticated peer. `hosted` tells what this peer knows of a cell that it hosts.
    pub fn receive(&mut self, now: Time, from: Contact, message: Message<V>, hosted: impl FnOnce(CellId) -> Option<V>) {
        self.receive_from(now, from, true, message, hosted);
    }

    /// The same. A peer that is not `trusted` is answered, and its answers lead on, but it gets no place in the table.
    pub fn receive_from(
        &mut self,
        now: Time,
        from: Contact,
        trusted: bool,
        message: Message<V>,
        hosted: impl FnOnce(CellId) -> Option<V>,
    ) {
        match message {
            Message::Query { nonce, key, cell, .. } if self.outputs.len() < MAX_OUTPUTS => {
                let closest = self.table.closest(key, MAX_CONTACTS + 1).map(|(_, contact)| contact);
                let contacts = closest.filter(|contact| contact.id != from.id).take(MAX_CONTACTS).collect();
                let message = Message::answer(nonce, contacts, cell.and_then(hosted));
                self.outputs.push_back(Output::Send { to: from, message });
                trusted.then(|| self.heard(now, from));
            }
            Message::Addresses { nonce } if self.outputs.len() < MAX_OUTPUTS => {
                let message = self.some_addresses(nonce);
                self.outputs.push_back(Output::Send { to: from, message });
            }
            Message::Answer { nonce, contacts, value } if contacts.len() <= MAX_CONTACTS => {
                let Some(query) = self.queries.answered(now, from.id, nonce) else { return };
                let is_news = trusted && self.table.get(from.id).is_none();
                trusted.then(|| self.heard(now, from));
                if matches!(self.first_join, FirstJoin::PutOff { enough } if (enough..CLOSEST).contains(&contacts.len()))
                {
                    self.first_join = FirstJoin::Held;
                }
                match query.purpose {
                    Purpose::Lookup(lookup) => {
                        (!trusted).then(|| self.note_outsiders_word(lookup, from, &contacts));
                        self.take_answer(now, lookup, query.to, &contacts, value)
                    }
                    Purpose::Check | Purpose::Meet | Purpose::Retry => self.meet(now, &contacts),
                    Purpose::Addresses => self.take_addresses(now, &contacts),
                    Purpose::Book => self.take_find(now, is_news, &contacts),
                }
            }
            Message::Query { .. } | Message::Answer { .. } | Message::Addresses { .. } => {}
        }
    }

    /// Says how long what is sent now will wait before it leaves. No query is repeated or given up for that.
    pub fn set_send_delay(&mut self, delay: std::time::Duration) {
        self.queries.delay = delay;
    }

    /// How long a stranger may take to answer, with its handshake, before it counts as slow.
    pub fn patience(&self) -> Duration {
        self.queries.patience()
    }

    /// When this message was first sent, if it is the repeat of a query.
    pub fn first_sent(&self, message: &Message<V>) -> Option<Time> {
        let (Message::Query { nonce, .. } | Message::Addresses { nonce }) = message else { return None };
        self.queries.open().iter().find(|it| it.nonce == *nonce && it.stage == Stage::Slow).map(|it| it.sent)
    }

    /// Whether this is the query of a lookup that somebody waits for.
    pub fn is_awaited(&self, message: &Message<V>) -> bool {
        let Message::Query { key, .. } = message else { return false };
        self.lookups.iter().any(|it| it.key == *key && !matches!(it.goal, Goal::Join | Goal::Peers))
    }

    /// How many in a hundred of the nearest peers have a rendezvous peer.
    pub fn percent_hidden(&self) -> Option<usize> {
        let nearest = self.table.entries().get(..CLOSEST)?;
        Some(100 * nearest.iter().filter(|it| it.contact.via.is_some()).count() / CLOSEST)
    }

    pub fn tick(&mut self, now: Time) {
        if self.queries.next_due() <= now {
            for query in self.queries.overdue(now) {
                self.handle_overdue(now, query);
            }
        }
        self.keep_up(now);
    }

    pub fn next_wake(&self) -> Time {
        self.queries.next_due().min(self.upkeep.next_due())
    }

    pub fn poll(&mut self) -> Option<Output<V>> {
        if self.outputs.is_empty() {
            self.outputs.shrink_to(8);
        }
        self.outputs.pop_front()
    }

    /// Looks for the [`CLOSEST`] peers to `key` that answer. This peer is never among them.
    pub fn find_peers(&mut self, now: Time, key: Key) -> LookupId {
        self.start(now, key, Goal::Peers)
    }

    /// The same, but it does not try the absent, nor wait for a silent minority, nor among many for the slowest few.
    pub fn find_peers_at_hand(&mut self, now: Time, key: Key) -> LookupId {
        self.start(now, key, Goal::PeersAtHand)
    }

    /// The closest peers that a lookup has heard of so far, and has not found silent.
    pub fn leads(&self, lookup: LookupId) -> Vec<Contact> {
        self.lookups.iter().find(|it| it.id == lookup).map(Lookup::leads).unwrap_or_default()
    }

    /// Lets a lookup go on from somebody else's [`leads`](Self::leads).
    pub fn suggest(&mut self, now: Time, lookup: LookupId, leads: &[Contact]) {
        let Some(place) = self.lookups.iter().position(|it| it.id == lookup) else { return };
        let (key, others) = (self.lookups[place].key, leads.iter().filter(|it| it.id != self.table.me));
        self.lookups[place].consider(others.map(|&it| (Key::of_peer(it.id).distance(key), it)));
        self.advance(now, place);
    }

    /// Asks a peer's nearest neighbours how to reach it, and then asks the peer itself in that way.
    pub fn find_peer(&mut self, now: Time, peer: PeerId) -> LookupId {
        self.start(now, Key::of_peer(peer), Goal::Peer)
    }

    /// Looks for the hosts of `cell`, and reports each as it is met. The first may be out of date, so the lookup goes
    /// on, gently, until it converges or is [`finish`](Self::finish)ed.
    pub fn find_cell(&mut self, now: Time, key: Key, cell: CellId) -> LookupId {
        self.start(now, key, Goal::Cell { cell, takes_directions: false })
    }

    /// The same, but those who are asked may answer with the way to the cell alone, whether they host it or not.
    pub fn find_way(&mut self, now: Time, key: Key, cell: CellId) -> LookupId {
        self.start(now, key, Goal::Cell { cell, takes_directions: true })
    }

    /// The next lookup asks all the absent, even those who have only just been silent.
    pub fn hope_again(&mut self) {
        self.silent.clear();
    }

    /// Ends a lookup. Nothing more is reported of it.
    pub fn finish(&mut self, lookup: LookupId) {
        self.lookups.retain(|running| running.id != lookup);
        self.outputs.retain(|output| match output {
            Output::Found { lookup: of, .. } | Output::Done { lookup: of, .. } | Output::Refused { lookup: of } => {
                *of != lookup
            }
            Output::Send { .. } => true,
        });
    }

    /// Notes that a peer is alive at this address. It costs a hash, so it is not meant for every packet.
    pub fn heard(&mut self, now: Time, contact: Contact) {
        if contact.id != self.table.me {
            self.table.has_elsewhere(contact).then(|| self.note_move(contact));
            self.table.insert(contact, now);
            self.welcome(now, contact.id);
        }
    }

    /// Among many, somebody is always moving, and only those who can be called directly are a way back in.
    fn note_move(&mut self, contact: Contact) {
        if self.radius().is_none() {
            self.has_seen_a_move = true;
        } else if contact.via.is_none() && !self.movers.contains(&contact.id) {
            self.movers.push(contact.id);
            let open = self.table.entries().iter().filter(|entry| entry.contact.via.is_none()).count();
            if 4 * self.movers.len() >= open {
                (self.has_seen_a_move, self.movers) = (true, Vec::new());
            }
        }
    }

    /// Whether the table has this peer, or would take it.
    pub fn has_place_for(&self, contact: Contact) -> bool {
        let distance = self.table.distance_to(contact.id);
        self.table.get(contact.id).is_some()
            || self.table.wants(distance)
            || contact.via.is_none() && self.table.hidden_in_slot_of(distance).is_some()
    }

    /// Forgets a peer altogether, where one that is only lost would be tried again.
    pub fn remove(&mut self, peer: PeerId) {
        self.lost(peer);
        self.table.take_absent(peer);
    }

    /// Notes that a peer was found dead by other means.
    pub fn lost(&mut self, peer: PeerId) {
        self.table.evict(peer, &mut self.rng);
    }

    /// The closest to `key` in the table, closest first.
    pub fn closest(&self, key: Key, count: usize) -> Vec<Contact> {
        self.table.closest(key, count).map(|(_, contact)| contact).collect()
    }

    /// A few who have been in touch, and are left out of the table only for their housemates.
    pub fn crowded_out(&self) -> &[Contact] {
        self.table.crowded_out()
    }

    /// Whether this peer knows fewer than `count` others that are closer to `key`.
    pub fn is_among_closest(&self, key: Key, count: usize) -> bool {
        self.table.closest(key, count).filter(|(distance, _)| *distance < self.table.key.distance(key)).count() < count
    }

    /// How far this peer's 32 nearest neighbours reach. About as many peers lie that close to any key.
    pub fn radius(&self) -> Option<Distance> {
        self.table.radius()
    }

    /// How many peers are online, this one included: counted if they are few, and otherwise estimated to about a fifth.
    pub fn population(&self) -> u64 {
        let neighbours = crate::table::NEIGHBOURS as u64;
        self.radius().map_or(self.len() as u64 + 1, |radius| u64::MAX / (radius.0 / neighbours).max(1))
    }

    /// What is worth remembering on disk. The absent come last: a peer that is cut off knows nobody else.
    pub fn contacts(&self) -> Vec<Contact> {
        self.table.entries().iter().map(|entry| entry.contact).chain(self.table.absent().iter().copied()).collect()
    }

    /// Whether one of only a few contacts, or a quarter of the open ones among many, has moved since this was last asked.
    pub fn take_news_of_a_move(&mut self) -> bool {
        std::mem::take(&mut self.has_seen_a_move)
    }

    /// How many contacts are believed to be alive.
    pub fn len(&self) -> usize {
        self.table.entries().len()
    }

    /// How many of those have been in touch after `time`, and are not merely remembered.
    pub fn len_since(&self, time: Time) -> usize {
        self.table.entries().iter().filter(|entry| entry.checked > time).count()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether this peer has met its neighbours and still knows somebody, or is a founder and never knew anybody.
    pub fn is_joined(&self) -> bool {
        if self.is_empty() { self.table.absent().is_empty() } else { self.upkeep.has_joined() }
    }

    /// The same, or it was so before those whom it knew went away.
    pub fn has_ever_joined(&self) -> bool {
        self.upkeep.has_ever_joined || self.is_joined()
    }

    /// Looks this peer up, so that its neighbours learn how to reach it. It does that by itself when it starts.
    pub fn join(&mut self, now: Time) {
        if !self.lookups.iter().any(|lookup| lookup.goal == Goal::Join) {
            self.start(now, self.table.key, Goal::Join);
        }
    }

    /// Joining a large world takes some seventy handshakes, which would hold up a newcomer's other lookups. So it stops as
    /// soon as the world turns out to be large, until it is [resumed](Self::resume_join).
    pub fn put_off_join(&mut self) {
        self.put_off_join_among(CLOSEST);
    }

    /// The same, but in a smaller world too, if it has `enough` peers.
    pub fn put_off_join_among(&mut self, enough: usize) {
        self.first_join = FirstJoin::PutOff { enough };
    }

    /// Whether the join waits in such a smaller world.
    pub fn is_join_held(&self) -> bool {
        self.first_join == FirstJoin::Held
    }

    pub fn resume_join(&mut self, now: Time) {
        if matches!(self.first_join, FirstJoin::PutOff { .. } | FirstJoin::Held) {
            self.first_join = FirstJoin::Resumed;
            self.lookups.iter().position(|it| it.goal == Goal::Join).inspect(|&place| self.advance(now, place));
        }
    }

    /// Whether it has heard of many peers, and has yet to meet them.
    pub fn is_new_among_many(&self) -> bool {
        self.is_join_held()
            || self.first_join != FirstJoin::Over
                && self.lookups.iter().any(|it| it.goal == Goal::Join && !it.is_starved())
    }

    pub(crate) fn is_holding_back(&self) -> bool {
        matches!(self.first_join, FirstJoin::PutOff { .. } | FirstJoin::Held) && self.is_new_among_many()
    }

    fn start(&mut self, now: Time, key: Key, goal: Goal) -> LookupId {
        self.last_lookup.0 += 1;
        let id = self.last_lookup;
        if goal != Goal::Join && (self.lookups.len() >= MAX_LOOKUPS || self.queries.open().len() >= MAX_QUERIES) {
            self.outputs.push_back(Output::Refused { lookup: id });
            return id;
        }
        let mut lookup = Lookup::new(id, key, goal);
        lookup.consider(self.table.closest(key, CLOSEST));
        self.lookups.push(lookup);
        self.advance(now, self.lookups.len() - 1);
        id
    }

    /// A peer without a place in the tables is nobody's rendezvous peer, and passes no news of us on. Yet where a few peers are
    /// all hidden, it may be the only one that their routers still let in.
    fn note_outsiders_word(&mut self, id: LookupId, from: Contact, named: &[Contact]) {
        if self.finds_no_host
            && self.radius().is_none()
            && from.via.is_none()
            && let Some(lookup) = self.lookups.iter_mut().find(|lookup| lookup.id == id)
        {
            lookup.note_namer(from, named);
        }
    }

    fn take_answer(&mut self, now: Time, id: LookupId, from: Contact, contacts: &[Contact], value: Option<V>) {
        let Some(place) = self.lookups.iter().position(|lookup| lookup.id == id) else { return };
        let lookup = &mut self.lookups[place];
        let value = value.filter(|_| matches!(lookup.goal, Goal::Cell { .. }));
        self.finds_no_host &= value.is_none();
        let answered = if value.is_some() { Progress::Hosts } else { Progress::Answered };
        // One that is not admitted may still lead on, but takes no place among the closest.
        let admitted = self.table.admission.has_room(from, lookup.answerers());
        lookup.note(from, if admitted { answered } else { Progress::Failed });
        let (key, others) = (lookup.key, contacts.iter().filter(|contact| contact.id != self.table.me));
        lookup.consider(others.map(|&contact| (Key::of_peer(contact.id).distance(key), contact)));
        self.outputs.extend(value.map(|value| Output::Found { lookup: id, from, value }));
        self.advance(now, place);
    }

    fn handle_overdue(&mut self, now: Time, query: Query) {
        let place = self.lookups.iter().position(|lookup| query.purpose == Purpose::Lookup(lookup.id));
        let progress = if query.stage == Stage::Slow {
            let to = place.map_or(query.to, |place| self.lookups[place].second_way(query.to));
            self.outputs.push_back(Output::Send { to, message: query.message() });
            Progress::Slow
        } else {
            self.mourn(now, query);
            if matches!(query.purpose, Purpose::Lookup(_)) {
                self.silent.retain(|&(contact, since)| contact != query.to && now - since < STILL_SILENT);
                self.silent.push((query.to, now));
            }
            Progress::Failed
        };
        if let Some(place) = place {
            self.lookups[place].note(query.to, progress);
            self.advance(now, place);
        }
    }

    fn advance(&mut self, now: Time, place: usize) {
        if self.lookups[place].goal == Goal::Join && self.is_holding_back() {
            return;
        }
        let lookup = &mut self.lookups[place];
        let (id, key, goal) = (lookup.id, lookup.key, lookup.goal);
        if lookup.is_starved() {
            lookup.consider(self.table.closest(key, usize::MAX));
        }
        if lookup.is_starved() && lookup.answers() == 0 && goal != Goal::PeersAtHand {
            // With few to turn to, the absent are worth a try. With nobody, so is anybody who has ever been here.
            let strangers = if self.table.entries().is_empty() { self.table.address_book.contacts() } else { &[] };
            let is_silent =
                |it| self.silent.iter().any(|(contact, since)| contact == it && now - *since < STILL_SILENT);
            let hopes = self.table.absent().iter().chain(strangers).filter(|&it| goal == Goal::Join || !is_silent(it));
            lookup.consider(hopes.map(|&it| (Key::of_peer(it.id).distance(key), it)));
        }
        let cell = if let Goal::Cell { cell, .. } = goal { Some(cell) } else { None };
        for to in lookup.pick(self.table.radius()) {
            self.ask(now, to, key, cell, Purpose::Lookup(id));
        }
        if self.lookups[place].has_converged(self.table.radius().is_some()) {
            let lookup = self.lookups.swap_remove(place);
            self.finds_no_host |= cell.is_some() && !lookup.has_found_a_host();
            let closest = lookup.closest();
            match goal {
                Goal::Join => {
                    self.first_join = FirstJoin::Over;
                    self.settle_in(now, closest.len())
                }
                _ => self.outputs.push_back(Output::Done { lookup: id, closest }),
            }
        }
    }

    pub(crate) fn ask(&mut self, now: Time, to: Contact, key: Key, cell: Option<CellId>, purpose: Purpose) {
        let (nonce, due) = (Nonce(self.rng.u32(..)), now + self.queries.patience());
        let lookup = self.lookups.iter().find(|it| purpose == Purpose::Lookup(it.id));
        let takes_directions = lookup.is_some_and(|it| matches!(it.goal, Goal::Cell { takes_directions: true, .. }));
        let query = Query { nonce, to, key, cell, takes_directions, purpose, stage: Stage::Fresh, sent: now, due };
        self.outputs.push_back(Output::Send { to, message: query.message() });
        self.queries.add(query);
    }
}
