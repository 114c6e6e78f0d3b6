//! Messages that need no session. The transport's `exchanges` carry them, and nothing is kept in the table of links.

use wire::{Blob, Bytes, Contact, Lane, PeerId, Time};

use crate::frame::Frame;
use crate::transport::{Asked, Errand, Failure, Introduction, News};
use crate::{Care, Class, Links, Output, Traced};

/// What lets a message go without a session. Either kind may arrive twice, and is hidden only until one of the two keys is stolen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Brief {
    /// It does no harm when an eavesdropper repeats it, so it leaves at once, and may arrive as [`Output::Question`]. So many bytes
    /// of its answer are paid for with padding. The rest take a round trip longer.
    Question { answer_len: usize },
    /// It waits until its receiver can tell that it is fresh. After a question that costs nothing, and otherwise a round trip.
    Statement,
}

impl Links {
    /// Whether [`send_briefly`](Self::send_briefly) is the better way for a message of `len` bytes. If the peer has not lately
    /// been spoken to like that, it is only where we `may_begin`.
    pub fn prefers_briefly(&self, now: Time, to: &Contact, len: usize, may_begin: bool) -> bool {
        // An exchange takes the lasting keys of both, and its opener's UDP.
        let may_begin = may_begin && self.has_own_line() && !to.id.is_visitor();
        let is_stranger = self.table.get(to.id).is_none_or(|link| !link.is_partner() && !link.is_lost());
        let may_begin = may_begin && to.id != self.me && !self.liveness.condition.is_leaving();
        is_stranger && self.transport.prefers_an_exchange(now, to, len, may_begin)
    }

    /// Sends a message without a session, and on one if that fails.
    pub fn send_briefly(&mut self, now: Time, to: &Contact, (class, care): (Class, Care), brief: Brief, head: Bytes) {
        let answer_len = match brief {
            Brief::Question { answer_len } => Some(answer_len),
            Brief::Statement => None,
        };
        if self.passes_filter(now, to, class, &head) {
            self.update_exchanges();
            self.transport.send_in_an_exchange(
                now,
                to,
                Errand {
                    class,
                    head,
                    answer_len,
                    is_urgent: care == Care::Twice,
                    is_spare: care == Care::IfEasy,
                    is_repeated: care == Care::Repeated,
                },
            );
            self.take_news_of_exchanges(now);
        }
        if care == Care::IfEasy && self.transport.exchanges.is_long_detour(to.id) && !self.transport.has_session(to.id)
        {
            self.check(now, *to);
        }
    }

    /// The only way to speak to the sender of an [`Output::Question`], whose address may be forged.
    pub fn answer(&mut self, now: Time, (to, asked): (&Contact, Asked), class: Class, head: Bytes) {
        if self.passes_filter(now, to, class, &head) {
            self.transport.answer_question(
                now,
                asked,
                Errand { class, head, answer_len: None, is_urgent: false, is_spare: false, is_repeated: false },
            );
        }
    }

    /// How a peer has lately been reached without a session.
    pub fn met_briefly(&self, now: Time, peer: PeerId) -> Option<Contact> {
        self.transport.exchanges.contact(now, peer)
    }

    fn passes_filter(&mut self, now: Time, to: &Contact, class: Class, head: &Bytes) -> bool {
        self.transport.trace.note(|| Traced::Queued { to: to.id, class, at: now, head: head.clone() });
        let Some(passes) = &self.filter else { return true };
        let packet = Frame::Message.carrying(Lane::Prompt, head, Blob::default());
        let is_passed = passes(to, &packet);
        if !is_passed {
            self.outputs.push_back(Output::Diverted { to: *to, packet });
        }
        is_passed
    }

    /// Tells the transport what its exchanges need to know.
    pub(crate) fn update_exchanges(&mut self) {
        let (alt, via, vitals) = (self.outside.alt, self.outside.via, self.own_vitals());
        self.transport.exchanges.own = Introduction { alt, via, vitals };
        self.transport.exchanges.usual_round_trip = self.line.typical_round_trip();
    }

    pub(crate) fn take_news_of_exchanges(&mut self, now: Time) {
        for news in std::mem::take(&mut self.transport.exchanges.news) {
            if let News::Message(from, head) | News::Question(from, head, _) = &news {
                self.transport.trace.note(|| Traced::Delivered { from: from.id, head: head.clone() });
            }
            match news {
                News::Message(from, head) => {
                    self.outputs.push_back(Output::Message { from, head, body: Blob::default() })
                }
                News::Question(from, head, asked) => self.outputs.push_back(Output::Question { from, head, asked }),
                News::Proven(contact) => self.outputs.push_back(Output::Met(contact)),
                News::Undelivered(to, errands, failure) => self.send_another_way(now, &to, errands, failure),
            }
        }
    }

    fn send_another_way(&mut self, now: Time, to: &Contact, errands: Vec<Errand>, failure: Failure) {
        if failure == Failure::Silent
            && let Some(go_between) = self.go_betweens.first(now, to.id)
            && self.transport.exchange_through(now, to, go_between)
        {
            for errand in errands {
                self.transport.send_in_an_exchange(now, to, errand);
            }
            return;
        }
        // A lookup can ask somebody else.
        let is_awaited = errands.iter().any(|it| it.class != Class::Lookup);
        for Errand { class, head, .. } in errands {
            self.send(now, to, class, head, Blob::default());
        }
        // The two tries were the first misses.
        if is_awaited
            && failure != Failure::BrokeOff
            && let Some(slot) = self.table.find(to.id).filter(|&slot| self.table[slot].is_cold(now))
        {
            self.probe_indirectly(now, slot, 1);
        }
    }
}
