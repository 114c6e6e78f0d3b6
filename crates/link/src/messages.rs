//! The way of a message out, and of a datagram in.

use std::net::SocketAddr;
use std::time::Duration;

use wire::{Blob, Bytes, Contact, Lane, Packet, PeerId, Reach, Time};

use crate::expected::Withheld;
use crate::frame::{self, Frame, MAX_WRAPPING, Trial};
use crate::inquiry::Cause;
use crate::link::Link;
use crate::table::Slot;
use crate::transport::{Arrival, HANDSHAKE_TIMEOUT, Path};
use crate::{Class, Links, MAX_CALLERS, MAX_MESSAGE, Output, Traced};

/// Somebody whom we keep sending to, and who never has cause to answer, is probed this often.
const MAX_MONOLOGUE: Duration = Duration::from_secs(10);
/// Behind a longer round trip a handshake has no time to repeat a flight.
const ROOMY: Duration = HANDSHAKE_TIMEOUT.checked_div(3).unwrap();

/// How much trouble is taken to get a message there soon.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Care {
    /// It is worth nothing if it is late, so it is never repeated.
    IfEasy,
    /// It can be spared. Unless the way is lossy it is sent only once, which saves the packet that would acknowledge it. It
    /// keeps no order with other messages.
    Once,
    Reliable,
    /// When the only packet on a session is lost, nothing shows it until a timer fires, and the message takes three round
    /// trips longer. So one that a player waits for, and that nothing else would follow, is followed by a copy.
    Twice,
    /// The same, if the way is lossy. Otherwise it is like [`Once`](Self::Once), since its news also goes by another way.
    TwiceIfLossy,
    /// Its sender repeats it. In a stream, each repeat would wait for the one that was lost.
    Repeated,
}

impl Links {
    /// Sends a message of up to [`MAX_MESSAGE`] bytes to another peer.
    pub fn send(&mut self, now: Time, to: &Contact, class: Class, head: Bytes, body: Blob) {
        self.send_with(now, to, class, Care::Reliable, head, body);
    }

    /// The same. A message that is too long for one datagram is simply reliable.
    pub fn send_with(&mut self, now: Time, to: &Contact, class: Class, care: Care, head: Bytes, body: Blob) {
        if let Some(expected) = self.expected.room_for(to.id) {
            return expected.push(Withheld { to: *to, class, care, head, body });
        }
        let len = head.len() + body.len();
        let Some(slot) = self.link_to(now, to).filter(|_| len <= MAX_MESSAGE) else {
            return self.transport.usage.dropped += 1;
        };
        self.note_hearsay(slot, to);
        let class = if len + MAX_WRAPPING > Lane::Prompt.max_len() { class.max(Class::View) } else { class };
        let link = &self.table[slot];
        let is_sure = link.is_calm() && !link.is_silent_for(now, MAX_MONOLOGUE);
        let is_short = len + MAX_WRAPPING <= Packet::MAX_PROBE && body.is_empty() && !class.is_paced();
        let is_spared = is_short
            && match care {
                Care::IfEasy | Care::Repeated => true,
                Care::Once => is_sure && !self.is_lossy(now, slot),
                Care::TwiceIfLossy => {
                    is_sure && !self.is_lossy(now, slot) && link.is_direct() && !self.uplink.is_shared()
                }
                Care::Reliable | Care::Twice => false,
            };
        let packet = Frame::Message.carrying(if is_spared { Lane::Probe } else { class.lane() }, &head, body);
        // Through a forwarder a loss is twice as likely, and its repeat takes twice as long. Somebody else's upload is worse.
        let is_urgent = care == Care::Twice
            || care == Care::TwiceIfLossy && (!link.is_direct() || self.is_lossy(now, slot))
            || class == Class::Vote && !link.is_direct()
            || class <= Class::Event && self.uplink.is_shared();
        self.transport.trace.note(|| Traced::Queued { to: to.id, class, at: now, head });
        self.transmit_by(now, slot, link.path(), class, packet, is_urgent && is_short);
        // A lookup asks many peers once each, some of them dead, and does not need any one of them.
        if class != Class::Lookup {
            let link = &mut self.table[slot];
            link.used_at = Some(now);
            if !is_sure {
                self.inquire(now, slot, Cause::Doubt);
            } else if link.retry.is_some() {
                self.seek_better_forwarder(now, slot);
                self.rearm(now, slot);
            }
        }
    }

    /// Sends a frame of our own by the link's path.
    pub(crate) fn transmit(&mut self, now: Time, slot: Slot, class: Class, packet: Packet) {
        self.transmit_by(now, slot, self.table[slot].path(), class, packet, false);
    }

    pub(crate) fn transmit_by(&mut self, now: Time, slot: Slot, by: Path, class: Class, packet: Packet, twice: bool) {
        let to = self.table[slot].contact;
        if self.filter.as_ref().is_some_and(|passes| !passes(&to, &packet)) {
            return self.outputs.push_back(Output::Diverted { to, packet });
        }
        self.transport.send(now, &to, by, class, packet, twice);
    }

    /// Takes a UDP datagram from anybody at all.
    pub fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        self.receive_among(now, from, datagram, |_| false);
    }

    /// The same. If it is a call for which there is no room, no partner gives way to it, and nobody who `belongs`.
    pub fn receive_among(&mut self, now: Time, from: SocketAddr, datagram: &[u8], belongs: impl Fn(PeerId) -> bool) {
        self.transport.fills_its_router = self.fills_its_router(now);
        let Some(sender) = self.unload(now, from, datagram) else { return };
        self.transport.receive(now, sender, datagram);
        if !self.transport.arrivals.is_empty() {
            self.carrier.hear(now, from);
        }
        self.transport.make_room(now, |peer| belongs(peer) || self.table.get(peer).is_some_and(Link::is_known));
        self.transport.evict_hoarders();
        while let Some(arrival) = self.transport.arrivals.pop_front() {
            self.arrive(now, arrival);
        }
        self.take_news_of_exchanges(now);
        for peer in std::mem::take(&mut self.transport.reset_by) {
            self.outputs.push_back(Output::Reset(peer));
        }
    }

    /// The peers that have lately turned out to run another release, and its protocol if they have named it.
    pub fn other_releases(&self, now: Time) -> impl Iterator<Item = (PeerId, Option<u16>)> {
        self.transport.other_releases(now)
    }

    /// Whether two machines have just been taking the link to this key from each other.
    pub fn has_a_twin(&self, now: Time, peer: PeerId) -> bool {
        self.table.get(peer).is_some_and(|link| link.twins.are_two(now))
    }

    /// Whether another machine than the one that was last heard may be running under this key.
    pub fn may_have_a_twin(&self, now: Time, peer: PeerId) -> bool {
        self.table.get(peer).is_some_and(|link| link.twins.may_be_two(now))
    }

    /// For tests: takes a packet that no session has carried, on the caller's word that it is from this peer.
    pub fn inject(&mut self, now: Time, from: Contact, packet: Packet) {
        let is_first = self.table.get(from.id).is_none_or(|link| link.is_lost());
        let (path, packets) = (Path::Direct(from.addr), vec![packet]);
        self.arrive(now, Arrival { from, path, is_first, is_validated: true, echo: None, visitor: None, packets });
    }

    fn arrive(&mut self, now: Time, Arrival { from, path, is_first, is_validated, echo, visitor, packets }: Arrival) {
        // One session that outlives a full router must not hide that no other can open.
        // Nor must a dial that has opened only at our end, since its last flight will come too late.
        let round_trip =
            if is_first { self.transport.rtt(from.id).or(Some(Duration::ZERO)) } else { echo.map(|it| it.round_trip) };
        if round_trip.is_some_and(|round_trip| round_trip < ROOMY) && self.uplink.hear(now, is_first) {
            self.probe_soon(now);
            self.review_uplink(now);
        }
        let is_stranger = self.table.find(from.id).is_none();
        if is_stranger && is_first && self.table.len() >= MAX_CALLERS {
            self.forget_past_callers();
        }
        let Some(slot) = self.link_within(MAX_CALLERS, now, &from) else { return };
        let link = &mut self.table[slot];
        link.is_caller |= is_stranger;
        if link.visitor.is_none() {
            link.visitor = visitor.map(Box::new);
        }
        if let Some(leaver) = link.twins.leaver(now).filter(|&leaver| leaver != from.addr) {
            link.twins.ungreeted = is_first.then(|| Box::new(path)).or(link.twins.ungreeted.take());
            return self.transport.prefer(from.id, leaver);
        }
        link.twins.hear(now, from.addr);
        let is_first = link.twins.ungreeted.take_if(|it| **it == path).is_some() || is_first;
        let is_new_address = matches!(path, Path::Direct(addr) if !link.expects(addr));
        let is_unproven = is_new_address && !is_first && !is_validated;
        match path {
            Path::Direct(addr) if is_unproven => self.transport.challenge(now, from.id, addr),
            Path::Direct(_) if is_new_address => {
                let has_moved = link.heard_at.is_some() && link.is_direct();
                self.take_path(now, slot, path);
                if has_moved {
                    self.notice_move(now, slot);
                }
            }
            Path::Direct(_) => {}
            Path::Via(_) => link.note_rumour(from.addr),
        }
        if is_first {
            self.greet(now, slot, path, is_stranger);
        }
        let is_on_path = path == self.table[slot].path();
        if is_on_path {
            echo.inspect(|&echo| self.notice_late_answer(now, slot, echo));
            self.hear(now, slot);
            echo.and_then(|echo| self.take_echo(now, slot, echo));
        }
        let frames = packets.into_iter().filter_map(|mut packet| Some((frame::take(&mut packet.head)?, packet)));
        let mut frames: Vec<(Frame, Packet)> = frames.collect();
        // A restart must be reported before anything that the new boot says.
        frames.sort_by_key(|(frame, _)| !matches!(frame, Frame::Notice(_)));
        for (frame, carried) in frames {
            if path != self.table[slot].path() && !is_unproven {
                self.consider_path(now, slot, path, &frame);
            }
            if let Frame::Notice(card) | Frame::Ping { card, .. } | Frame::Pong(card) = &frame {
                self.table[slot].twins.note(now, from.addr, card);
                self.table[slot].twins.leaver(now).inspect(|&leaver| self.transport.prefer(from.id, leaver));
            }
            match frame {
                Frame::Message => {
                    let from = self.table[slot].contact;
                    self.transport.trace.note(|| Traced::Delivered { from: from.id, head: carried.head.clone() });
                    self.outputs.push_back(Output::Message { from, head: carried.head, body: carried.body });
                }
                Frame::Notice(card) => self.note_card(now, slot, card),
                Frame::Ping { card, quiet_ms, is_off_path } => {
                    self.take_ping(now, slot, path, card, (!is_off_path).then_some(quiet_ms))
                }
                Frame::Pong(card) => self.take_pong(now, slot, path, card),
                Frame::Alarm { suspect, overdue_ms } => {
                    let transit = self.table[slot].timing.floor().unwrap_or_default() / 2;
                    self.take_alarm(now, suspect, Duration::from_millis(overdue_ms.into()) + transit)
                }
                Frame::Late(suspect) => self.take_retraction(now, suspect),
                Frame::Verdict(suspect) => self.take_verdict(now, suspect),
                Frame::Mark => self.table[slot].probed = Some((now, 0)),
                Frame::Padding => {
                    self.table[slot].probed.iter_mut().for_each(|(_, count)| *count = count.saturating_add(1))
                }
                Frame::Measure => self.answer_probe(now, slot),
                Frame::Measured { gap_us, padding } => self.take_measurement(now, from.id, gap_us, padding),
                // It would be told the address that it may just have left.
                Frame::Trial(Trial::Ask(_)) if is_unproven => {}
                Frame::Trial(trial) if matches!(path, Path::Direct(_)) => self.take_trial(now, slot, trial),
                Frame::Trial(_) => {}
                Frame::Addresses(addr, alt) => self.take_addresses(slot, addr, alt),
                Frame::Loan(loan) => self.transport.renew_loan(from.id, loan),
                Frame::Meet(forwarder) => _ = self.transport.dial_for(now, from.id, &forwarder.contact(), false),
            }
        }
    }

    /// A link outlasts its session, so callers who come and go could otherwise fill the table.
    fn forget_past_callers(&mut self) {
        let is_past = |link: &Link| link.is_caller && !link.is_known() && !self.transport.has_session(link.id());
        self.table.select(is_past).into_iter().for_each(|slot| self.table.remove(slot));
    }

    /// A session has just opened by this path. Each side begins it by saying who it is.
    fn greet(&mut self, now: Time, slot: Slot, path: Path, is_stranger: bool) {
        self.take_path(now, slot, path);
        let link = &mut self.table[slot];
        (link.unanswered, link.called_at) = (0, is_stranger.then_some(now));
        if is_stranger && !link.is_direct() && self.outside.reach == Reach::Open {
            self.doubt_reach(now);
        }
        if self.probing.wake == Time::NEVER {
            self.probing.wake = now;
        }
        let notice = Frame::Notice(self.card_for(now, slot)).alone(Lane::Prompt);
        self.transmit(now, slot, Class::Vote, notice);
        if self.outside.alt.is_some() {
            self.tell_our_addresses(now, slot);
        }
        self.stop_expecting(now, self.table[slot].id());
    }
}
