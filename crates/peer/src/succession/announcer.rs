//! Tells the peers of earlier worlds that this one has succeeded theirs.
//!
//! It does so in *rounds*, each with links of its own under the old world's secret, on the peer's one socket. A round
//! begins when an old peer calls, or when it is time to call some who have yet to hear. An old peer takes anybody who
//! answers for online, and might count on its vote. So a round is short, and whoever has heard then gets silence,
//! until it sends a [`reminder`] that it has forgotten.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use link::{Class, Links, WorldFilter};
use serde::{Deserialize, Serialize};
use wire::{Blob, Bytes, Contact, Hash, Map, PeerId, RulesId, Set, Time, World, decode, encode};

use super::Heard;
use crate::Effect;
use crate::message::{Message, Notice, SuccessorTalk};
use crate::net::Net;

/// After the last notice has left. Time for a handshake through a third peer, and a packet or two that are lost.
const ROUND: Duration = Duration::from_secs(4);
/// Callers cannot keep a round open for longer.
const LONGEST_ROUND: Duration = Duration::from_secs(60);
/// Then a caller is told again, in case it has lost its disk.
const SILENCE: Duration = Duration::from_secs(600);
/// Those who have yet to hear are called after a gap that grows by half, from the first of these to the second.
const GAPS: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(600));
const CALLS_A_ROUND: usize = 8;
/// The packets of a call that nobody answers take nearly this long at [`MAX_KBIT`]. Calls that were any closer would wait for
/// each other until all their handshakes ran out.
const BETWEEN_CALLS: Duration = Duration::from_millis(500);
/// After so long, old peers are only answered.
const CALL_FOR: Duration = Duration::from_secs(90 * 24 * 3600);
/// A round's packets do not pass the peer's scheduler, so they get a small part of the slowest line.
const MAX_KBIT: u32 = 100;
/// Of those to call, of those who have heard, and of those in one round.
pub(super) const MAX_PEERS: usize = 256;

/// A datagram by which a peer of `world` asks to be told again. It needs no session, which a peer that gets silence cannot open.
pub(super) fn reminder(world: &World, peer: PeerId) -> Hash {
    Hash::of(&encode(&("driftmoor reminder", world, peer)))
}

/// As it is stored.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub ancestor: World,
    pub notice: Notice,
    /// Peers of that world, in the order in which they are to be called.
    pub to_call: Vec<Contact>,
}

pub(crate) struct Announcer {
    own_world: WorldFilter,
    /// The nearest first.
    ancestors: Vec<Audience>,
}

/// The peers of one earlier world.
struct Audience {
    announcement: Announcement,
    rules: RulesId,
    filter: WorldFilter,
    /// Where and when each has said so.
    have_heard: Map<PeerId, (SocketAddr, Time)>,
    round: Option<Round>,
    call_at: Time,
    gap: Duration,
    /// Those whose turn has come, and when the next of them may be dialled.
    due: VecDeque<Contact>,
    dial_at: Time,
    /// What peers of other successors have announced, and who.
    answers: Vec<(Contact, Notice)>,
}

struct Round {
    links: Links,
    began: Time,
    ends: Time,
    told: Set<PeerId>,
    /// The rendezvous peers of those who are called. They get no silence, though they have heard.
    ways: Set<PeerId>,
}

impl Announcer {
    pub fn load(net: &Net, rules: RulesId, record: Option<&Bytes>) -> Option<Box<Self>> {
        let audience = |announcement: Announcement| Audience {
            filter: WorldFilter::new(&net.identity, &announcement.ancestor),
            announcement,
            rules,
            have_heard: Map::default(),
            round: None,
            call_at: net.now,
            gap: GAPS.0,
            due: VecDeque::new(),
            dial_at: net.now,
            answers: Vec::new(),
        };
        let ancestors = decode::<Vec<Announcement>>(record?).ok()?.into_iter().map(audience).collect();
        Some(Box::new(Self { own_world: WorldFilter::new(&net.identity, &net.world), ancestors }))
    }

    pub fn founder(&self) -> Option<PeerId> {
        Some(self.ancestors.first()?.announcement.notice.news.founder.peer())
    }

    /// The world whose peers the shell should look for too.
    pub fn sought(&self, net: &Net) -> Option<World> {
        self.ancestors.first().filter(|it| it.still_calls(net)).map(|it| it.announcement.ancestor)
    }

    /// The shell has found these in that world. They may be calling us at this moment, which opens both routers.
    pub fn on_discovered(&mut self, net: &Net, contacts: &[Contact]) {
        self.ancestors.iter_mut().take(1).for_each(|it| _ = it.call(net, contacts));
    }

    /// Returns whether the datagram is of an earlier world.
    pub fn receive(&mut self, net: &mut Net, from: SocketAddr, datagram: &[u8]) -> bool {
        if let Ok(hash) = datagram.try_into()
            && self.ancestors.iter_mut().any(|it| it.take_reminder(net, Hash(hash)))
        {
            return true;
        }
        let audience = self.ancestors.iter_mut().find(|it| it.filter.passes(datagram));
        audience.filter(|_| !self.own_world.passes(datagram)).map(|it| it.receive(net, from, datagram)).is_some()
    }

    pub fn flush(&mut self, net: &mut Net, heard: &mut Heard) {
        for audience in &mut self.ancestors {
            audience.flush(net);
            audience.answers.drain(..).for_each(|(from, notice)| heard.on_announced(net, from, notice));
        }
    }

    pub fn wake(&self) -> Time {
        let rounds = self.ancestors.iter().filter_map(|it| it.round.as_ref());
        let wakes = rounds.map(|round| round.ends.min(round.links.next_wake()));
        wakes.chain(self.ancestors.iter().map(Audience::next_call)).fold(Time::NEVER, Time::min)
    }
}

impl Audience {
    fn still_calls(&self, net: &Net) -> bool {
        net.date().saturating_sub(Duration::from_secs(self.announcement.notice.news.date)) < CALL_FOR
    }

    fn round(&mut self, net: &mut Net) -> &mut Round {
        self.round.get_or_insert_with(|| {
            let mut links = Links::new(&net.identity, &self.announcement.ancestor, self.rules, net.rng.fork(), net.now);
            links.set_max_kbit(net.now, Some(MAX_KBIT));
            Round { links, began: net.now, ends: net.now + ROUND, told: Set::default(), ways: Set::default() }
        })
    }

    fn receive(&mut self, net: &mut Net, from: SocketAddr, datagram: &[u8]) {
        if !self.gets_silence(net.now, from) {
            self.round(net).links.receive(net.now, from, datagram);
        }
    }

    fn gets_silence(&self, now: Time, at: SocketAddr) -> bool {
        let is_a_way = |peer| self.round.as_ref().is_some_and(|round| round.ways.contains(peer));
        self.have_heard.iter().any(|(peer, &(addr, when))| addr == at && now - when < SILENCE && !is_a_way(peer))
    }

    /// Anybody on the way can repeat one, so it only ends a silence, and the call goes where that peer was.
    fn take_reminder(&mut self, net: &mut Net, datagram: Hash) -> bool {
        let sender = self.have_heard.iter().find(|&(&it, _)| reminder(&self.announcement.ancestor, it) == datagram);
        let Some((&peer, &(addr, _))) = sender else { return false };
        self.have_heard.remove(&peer);
        self.round(net).told.remove(&peer);
        self.tell(net, &Contact::new(peer, addr));
        true
    }

    fn next_call(&self) -> Time {
        if self.due.is_empty() { self.call_at } else { self.dial_at }
    }

    /// One who has shown its lineage here has followed.
    fn knows(&self, net: &Net, peer: PeerId) -> bool {
        self.have_heard.contains_key(&peer) || net.lineages.of(peer).is_some()
    }

    /// The first few who have yet to hear go ahead of any others who are due. Returns how far it got in the list.
    fn call(&mut self, net: &Net, contacts: &[Contact]) -> usize {
        let unaware = contacts.iter().zip(1..).filter(|(it, _)| !self.knows(net, it.id));
        let chosen = Vec::from_iter(unaware.take(CALLS_A_ROUND));
        for (&contact, _) in chosen.iter().rev().copied() {
            self.due.retain(|it| it.id != contact.id);
            self.due.push_front(contact);
        }
        self.due.truncate(2 * CALLS_A_ROUND);
        chosen.last().map_or(0, |&(_, place)| place)
    }

    fn tell(&mut self, net: &mut Net, to: &Contact) {
        let round = self.round(net);
        if round.told.len() < MAX_PEERS && round.told.insert(to.id) {
            round.ways.extend(to.via.map(|via| via.id));
            let mut notice = self.announcement.notice.clone();
            notice.contacts.insert(0, net.me);
            let (head, round) = (encode(&Message::Successor(SuccessorTalk::Notice(Box::new(notice)))), self.round(net));
            round.links.send(net.now, to, Class::Lookup, head, Blob::default());
            round.ends = net.now + ROUND;
        }
    }

    fn flush(&mut self, net: &mut Net) {
        let now = net.now;
        if now >= self.call_at && !self.still_calls(net) {
            self.call_at = Time::NEVER;
        } else if now >= self.call_at && self.due.is_empty() {
            let mut to_call = std::mem::take(&mut self.announcement.to_call);
            let turn = self.call(net, &to_call);
            to_call.rotate_left(turn);
            (self.announcement.to_call, self.call_at, self.gap) =
                (to_call, now + self.gap, GAPS.1.min(self.gap * 3 / 2));
        }
        if let Some(contact) = self.due.pop_front_if(|_| now >= self.dial_at).filter(|it| !self.knows(net, it.id)) {
            // An earlier call of this round may have gone by an outdated contact.
            self.round(net).told.remove(&contact.id);
            self.tell(net, &contact);
            self.dial_at = now + BETWEEN_CALLS;
        }
        self.round.iter_mut().for_each(|round| round.links.tick(now));
        while let Some(output) = self.round.as_mut().and_then(|round| round.links.poll()) {
            if let link::Output::Message { from, head, .. } = output {
                self.on_message(net, from, &head);
            }
        }
        for (to, datagram) in Vec::from_iter(self.round.iter_mut().flat_map(|round| round.links.flush(now))) {
            if !self.gets_silence(now, to) {
                net.effects.push(Effect::Transmit { to, datagram });
            }
        }
        let Some(round) = &mut self.round else { return };
        if now >= round.ends && round.links.backlog(Class::Lookup) + round.links.backlog(Class::View) > 0 {
            round.ends = now + ROUND;
        }
        self.round.take_if(|round| now >= round.ends.min(round.began + LONGEST_ROUND));
    }

    /// Whatever else an old peer says, the news is the answer.
    fn on_message(&mut self, net: &mut Net, from: Contact, head: &Bytes) {
        match Some(head).filter(|it| it.len() <= Notice::MAX_LEN).and_then(|it| decode(it).ok()) {
            Some(Message::Successor(SuccessorTalk::Heard)) => {
                if self.have_heard.len() >= MAX_PEERS {
                    self.have_heard.clear();
                }
                self.have_heard.insert(from.id, (from.addr, net.now));
            }
            Some(Message::Successor(SuccessorTalk::Notice(notice))) => {
                self.answers.push((from, *notice));
                self.tell(net, &from);
            }
            _ => self.tell(net, &from),
        }
    }
}
