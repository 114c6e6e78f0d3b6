//! One end of one exchange: what it has yet to send, and what it has taken.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use wire::{Bytes, Contact, PeerId, Time};

use super::format::{
    Contents, Header, Introduction, Key, LONGEST, LONGEST_PIECE, PIECE_OVERHEAD, Piece, SHORTEST_OPENING,
};
use crate::transport::datagram::SessionId;
use crate::transport::tokens::Token;
use crate::{Class, Vitals};

/// A delivery from a large group, or a long lineage.
pub const LONGEST_MESSAGE: usize = 4 * LONGEST_PIECE;
/// Each way. Two peers who have more to say are better off with a session.
const MAX_PIECES: u8 = 48;
const MAX_SERIAL: u16 = 1 << 15;
/// Those that wait for the uplink. They are worth nothing if they are late.
const MAX_SPARES: usize = 8;
/// One who only sends spares asks this often whether they still arrive.
const ASK_EVERY: Duration = Duration::from_secs(10);
/// Pieces that have overtaken another, and are kept for it.
const MAX_AHEAD: u8 = 8;
/// What one question may pay for in advance. A longer answer waits for the proof.
const MAX_PADDING: usize = 2 * LONGEST;
/// The least allowance for jitter, and for the other side's bursts.
const SLACK: Duration = Duration::from_millis(60);

/// How this end's datagrams go. It never changes.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Direct(SocketAddr),
    /// In envelopes, to the other's rendezvous peer.
    Through(PeerId, SocketAddr),
    /// On our session with our own rendezvous peer, which has issued the token for that address.
    Back(PeerId, SocketAddr, Token),
}

/// A message for an exchange.
pub struct Errand {
    pub class: Class,
    pub head: Bytes,
    /// Present if it may go before the receiver can tell that it is fresh: about how long the answer will be.
    pub answer_len: Option<usize>,
    /// Its first datagram is sent twice.
    pub is_urgent: bool,
    /// It is not worth a session.
    pub is_spare: bool,
    /// Its sender asks again, or asks somebody else.
    pub is_repeated: bool,
}

struct Unacknowledged {
    errand: Errand,
    since: Time,
}

impl Unacknowledged {
    fn pieces(&self) -> impl Iterator<Item = (&Self, Piece)> {
        let head = &self.errand.head;
        (0..head.len()).step_by(LONGEST_PIECE).map(move |start| {
            let end = head.len().min(start + LONGEST_PIECE);
            (self, Piece { bytes: head.slice(start..end), ends_message: end == head.len() })
        })
    }
}

/// What one turn has made.
#[derive(Default)]
pub struct Flight {
    pub datagrams: Vec<Vec<u8>>,
    /// The class of each message that has now left, and when it was queued.
    pub dequeued: Vec<(Class, Time)>,
}

pub struct Exchange {
    pub id: SessionId,
    pub peer: Contact,
    pub vitals: Option<Vitals>,
    pub way: Way,
    pub is_opener: bool,
    pub key: Key,
    pub token: Token,
    theirs: Option<Token>,
    /// The peer has echoed our token.
    pub is_proven: bool,
    /// It has let two tries go unanswered. What still arrives is taken.
    pub has_failed: bool,
    /// What may be sent to an address that is neither proven nor of our own choosing.
    credit: usize,
    pub began: Time,
    pub heard: Time,
    pub round_trip: Option<Duration>,
    /// Until that has been measured.
    first_guess: Duration,

    serial: u16,
    /// Each with when it was queued.
    spares: Vec<(Errand, Time)>,
    outbox: VecDeque<Unacknowledged>,
    /// The numbers of the first piece in the outbox, of the first that is unacknowledged, of the next to go, and of the next to come.
    base: u8,
    acknowledged: u8,
    next: u8,
    end: u8,
    /// When the oldest datagram left that wants an answer, and whether it was a repeat.
    asked_at: Option<Time>,
    is_repeating: bool,
    /// This exchange's entry among the timers, and a bit for each lane in which it has a turn.
    pub timer: Time,
    pub turns: u8,

    highest: u16,
    taken: u8,
    ahead: BTreeMap<u8, Piece>,
    partial: Vec<u8>,
    owes_answer: bool,
    /// In which it is answered, if nothing else goes sooner.
    pub answer_lane: Class,
}

impl Exchange {
    pub fn new(now: Time, (id, token, key): (SessionId, Token, Key), peer: Contact, way: Way, guess: Duration) -> Self {
        Self {
            id,
            peer,
            vitals: None,
            way,
            is_opener: true,
            key,
            token,
            theirs: None,
            is_proven: false,
            has_failed: false,
            credit: 0,
            began: now,
            heard: now,
            round_trip: None,
            first_guess: guess,
            serial: 0,
            spares: Vec::new(),
            outbox: VecDeque::new(),
            base: 0,
            acknowledged: 0,
            next: 0,
            end: 0,
            asked_at: None,
            is_repeating: false,
            timer: Time::NEVER,
            turns: 0,
            highest: 0,
            taken: 0,
            ahead: BTreeMap::new(),
            partial: Vec::new(),
            owes_answer: false,
            answer_lane: Class::Event,
        }
    }

    pub fn datagrams_sent(&self) -> u16 {
        self.serial
    }

    /// Whether it goes by way of another than the peer's own rendezvous peer.
    pub fn has_a_go_between(&self) -> bool {
        matches!(self.way, Way::Through(via, _) if self.peer.via.is_none_or(|own| own.id != via))
    }

    fn is_limited(&self) -> bool {
        !self.is_opener && !self.is_proven
    }

    pub fn has_room_for(&self, len: usize) -> bool {
        (1..=LONGEST_MESSAGE).contains(&len)
            && usize::from(self.end) + len.div_ceil(LONGEST_PIECE) <= MAX_PIECES.into()
            && self.serial.max(self.highest) < MAX_SERIAL / 2
            && !self.has_failed
    }

    /// For a message that it [has room for](Self::has_room_for). One that is still on its way is not sent again.
    pub fn queue(&mut self, now: Time, errand: Errand) {
        let draws_no_answer = errand.answer_len.is_none_or(|len| len == 0);
        if errand.is_spare && draws_no_answer && errand.head.len() <= LONGEST_PIECE && self.may_send(&errand) {
            self.spares.extend((self.spares.len() < MAX_SPARES).then_some((errand, now)));
        } else if self.outbox.iter().all(|it| it.errand.head != errand.head) {
            self.end += errand.head.len().div_ceil(LONGEST_PIECE) as u8;
            self.outbox.push_back(Unacknowledged { errand, since: now });
        }
    }

    fn unsent(&self) -> impl Iterator<Item = (&Unacknowledged, Piece)> {
        self.outbox.iter().flat_map(Unacknowledged::pieces).skip((self.next - self.base).into())
    }

    /// Without the receiver's token only a whole question may go.
    fn may_send(&self, errand: &Errand) -> bool {
        self.theirs.is_some() || errand.answer_len.is_some() && errand.head.len() <= LONGEST_PIECE
    }

    /// The lanes in which it has something to send.
    pub fn lanes(&self, own: &Introduction) -> impl Iterator<Item = Class> + use<> {
        let goes = |(message, piece): &(&Unacknowledged, Piece)| match self.may_send(&message.errand) {
            true => {
                self.header([0; 32]).len_with(&self.contents(own)) + PIECE_OVERHEAD + piece.bytes.len() <= self.room()
            }
            false => self.asked_at.is_none(),
        };
        // Pieces go in order, so all take the lane of the most urgent.
        let class = self.unsent().next().filter(goes).and_then(|_| self.unsent().map(|(it, _)| it.errand.class).min());
        let lanes = [class, self.spares.first().map(|(it, _)| it.class), self.owes_answer.then_some(self.answer_lane)];
        let is_spent = self.serial >= MAX_SERIAL;
        lanes.into_iter().flatten().filter(move |_| !is_spent)
    }

    fn room(&self) -> usize {
        if self.is_limited() { self.credit.min(LONGEST) } else { LONGEST }
    }

    fn header(&self, sender: [u8; 32]) -> Header {
        let sender = self.theirs.is_none().then_some(sender);
        Header { exchange: self.id, is_from_opener: self.is_opener, token: self.token, serial: self.serial, sender }
    }

    fn contents(&self, own: &Introduction) -> Contents {
        let introduction = (!self.is_proven).then_some(*own);
        Contents { echo: self.theirs, taken: self.taken, introduction, first: self.next, ..Contents::default() }
    }

    /// Takes a turn in which the classes up to `riders` may go. `sender` is our masked id.
    pub fn load(&mut self, now: Time, riders: Class, own: &Introduction, sender: [u8; 32]) -> Flight {
        let mut flight = Flight::default();
        if !self.lanes(own).any(|class| class <= riders) {
            return flight;
        }
        let mut contents = self.contents(own);
        let mut len = self.header(sender).len_with(&contents);
        let (mut padded, mut is_urgent) = (0, false);
        let is_its_turn = self.unsent().any(|(message, _)| message.errand.class <= riders);
        for (message, piece) in self.unsent().take_while(|(message, _)| is_its_turn && self.may_send(&message.errand)) {
            if len + PIECE_OVERHEAD + piece.bytes.len() > self.room() {
                break;
            }
            len += PIECE_OVERHEAD + piece.bytes.len();
            padded += message.errand.answer_len.unwrap_or(0);
            is_urgent |= message.errand.is_urgent;
            flight.dequeued.extend(piece.ends_message.then_some((message.errand.class, message.since)));
            contents.pieces.push(piece);
        }
        for (spare, since) in std::mem::take(&mut self.spares) {
            if len + PIECE_OVERHEAD + spare.head.len() <= self.room() {
                len += PIECE_OVERHEAD + spare.head.len();
                flight.dequeued.push((spare.class, since));
                contents.spares.push(spare.head);
            }
        }
        self.owes_answer = false;
        if len > self.room() {
            return flight;
        }
        self.next += contents.pieces.len() as u8;
        // What is held back needs an answer too: that brings the token, or the proof.
        let is_unsure = self.asked_at.is_none() && (!self.is_proven || now - self.heard >= ASK_EVERY);
        contents.wants_answer = !contents.pieces.is_empty()
            || !self.is_proven && !self.outbox.is_empty()
            || is_unsure && !contents.spares.is_empty();
        if contents.wants_answer {
            self.asked_at.get_or_insert(now);
        }
        // The padding goes first, so that all of it has arrived when the answer is made.
        let padded = if self.theirs.is_none() { padded.clamp(SHORTEST_OPENING, MAX_PADDING) } else { 0 };
        if padded > LONGEST {
            let nothing = self.contents(own);
            flight.datagrams.push(self.seal(sender, &nothing, padded - LONGEST));
        }
        let datagram = self.seal(sender, &contents, padded.min(LONGEST));
        self.credit = self.credit.saturating_sub(datagram.len());
        if is_urgent && !self.is_repeating && !self.is_limited() {
            flight.datagrams.push(datagram.clone());
        }
        flight.datagrams.push(datagram);
        flight
    }

    /// Any echo becomes the true one, which nobody could guess.
    pub fn forge(&mut self, sender: [u8; 32], contents: Contents) -> Vec<u8> {
        self.seal(sender, &Contents { echo: contents.echo.and(self.theirs), ..contents }, 0)
    }

    fn seal(&mut self, sender: [u8; 32], contents: &Contents, padded: usize) -> Vec<u8> {
        self.serial += 1;
        self.header(sender).seal(&self.key, contents, padded)
    }

    /// Takes a genuine datagram of `len` bytes, and returns the messages that it completes, if it is of this exchange at all.
    pub fn take(&mut self, now: Time, header: &Header, contents: Contents, len: usize) -> Option<Vec<Bytes>> {
        let is_fresh = contents.echo == Some(self.token);
        let is_opening = contents.echo.is_none() && !self.is_opener;
        if !is_fresh && !is_opening
            || header.serial > MAX_SERIAL + 1
            || *self.theirs.get_or_insert(header.token) != header.token
        {
            return None;
        }
        let (is_new, mut messages) = (header.serial > self.highest, Vec::new());
        if is_new {
            messages = contents.spares;
            (self.highest, self.heard) = (header.serial, now);
            self.credit += len;
            self.owes_answer |= contents.wants_answer;
            if let Some(Introduction { alt, via, vitals }) = contents.introduction {
                (self.peer.alt, self.peer.via, self.vitals) = (alt.map(Into::into), via, Some(vitals));
            }
            // Nothing is repeated unasked to an address that is not proven.
            if self.is_limited() && !is_fresh && contents.first < self.taken {
                self.next = self.acknowledged;
            }
        }
        if is_fresh && (is_new || contents.taken > self.acknowledged) {
            self.take_acknowledgment(now, contents.taken);
        }
        let numbered = (contents.first..MAX_PIECES).zip(contents.pieces);
        for (number, piece) in numbered {
            let is_question = piece.ends_message && number == self.taken && self.partial.is_empty();
            if (self.taken..self.taken + MAX_AHEAD).contains(&number) && (self.is_proven || is_question) {
                self.ahead.insert(number, piece);
                self.owes_answer = true;
            }
            while let Some(piece) = self.ahead.remove(&self.taken) {
                self.taken += 1;
                self.partial.extend(piece.bytes);
                self.partial.truncate(LONGEST_MESSAGE);
                messages.extend(piece.ends_message.then(|| std::mem::take(&mut self.partial).into()));
            }
        }
        Some(messages)
    }

    fn take_acknowledgment(&mut self, now: Time, taken: u8) {
        let taken = taken.min(self.end);
        if std::mem::replace(&mut self.is_proven, true) && taken <= self.acknowledged && self.acknowledged < self.next {
            return;
        }
        if let Some(asked_at) = self.asked_at.filter(|_| !self.is_repeating) {
            self.round_trip.get_or_insert(now - asked_at);
        }
        self.acknowledged = self.acknowledged.max(taken);
        self.next = self.next.max(self.acknowledged);
        while let Some(count) = self.outbox.front().map(|it| it.pieces().count() as u8)
            && self.base + count <= self.acknowledged
        {
            self.base += count;
            self.outbox.pop_front();
        }
        self.outbox.shrink_to_fit();
        (self.asked_at, self.is_repeating) = ((self.acknowledged < self.next).then_some(now), false);
    }

    /// When an answer is overdue.
    pub fn deadline(&self) -> Time {
        let patience = self.round_trip.map_or(self.first_guess, |round_trip| round_trip * 3 / 2) + SLACK;
        match self.asked_at {
            Some(asked_at) if !self.is_limited() => asked_at + patience,
            _ => Time::NEVER,
        }
    }

    /// The deadline has passed. After the second time, returns the messages that may not have arrived.
    pub fn time_out(&mut self) -> Vec<Errand> {
        self.asked_at = None;
        if !std::mem::replace(&mut self.is_repeating, true) && self.serial < MAX_SERIAL {
            self.next = self.acknowledged;
            return Vec::new();
        }
        self.has_failed = true;
        (self.base, self.acknowledged, self.next) = (self.end, self.end, self.end);
        std::mem::take(&mut self.outbox).into_iter().map(|it| it.errand).filter(|it| !it.is_spare).collect()
    }
}
