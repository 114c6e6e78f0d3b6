//! Learning from other peers where we are, and whether a stranger can get in.
//!
//! In a *trial* we ask a *helper* how it sees us. It tells us, and has one of its own acquaintances call that address.
//! If the caller is a stranger and gets through, we are open. If no call comes, twice, we are hidden, and whether the
//! two helpers saw the same address shows what kind of router hides us. A caller that knows us proves nothing, so in a
//! world where everybody knows everybody the answer may stay unknown. There indirect probes find the way without it.
//!
//! Anybody who has seen an invite can call, and can have itself dialled, so a helper must be a partner or have been
//! admitted. A peer that knows no such one waits until it does.
//!
//! An open peer pays for one trial when it starts and one every [`AGAIN`]. A wrong verdict costs only time.

use std::net::SocketAddr;
use std::time::Duration;

use wire::{Contact, Lane, PeerId, Reach, RendezvousPeer, Time, is_local};

use crate::bucket::Bucket;
use crate::frame::{Acquaintances, Frame, Trial};
use crate::link::Link;
use crate::table::Slot;
use crate::transport::{HOLE, Path};
use crate::{Class, Links, Output};

/// For each step of a trial: time for a handshake that loses its first packet.
const STEP: Duration = Duration::from_secs(1);
/// After a trial that showed nothing. It grows by a third, up to [`AGAIN`]: for a peer that knows most
/// others, most trials show nothing.
const FIRST_GAP: Duration = Duration::from_millis(250);
/// Routers and their rules change without notice.
const AGAIN: Duration = Duration::from_secs(600);
/// A hidden peer that finds no rendezvous peer may be wrong, and be the very one that the others need.
const AGAIN_IF_STRANDED: Duration = Duration::from_secs(15);
/// Others can make us doubt our verdict no more often.
const MIN_DOUBT_GAP: Duration = Duration::from_secs(10);
/// A call that gets in adds one to the score, and one that does not takes one off. At these it is a verdict. So an
/// old hole in the router cannot by itself make a hidden peer open.
const OPEN: i8 = 1;
const HIDDEN: i8 = -2;
/// We help with five trials a second, and with fifty at once.
const HELP_COST: Duration = Duration::from_millis(200);
const HELP_DEPTH: Duration = Duration::from_secs(10);

/// This peer, as seen from outside.
pub struct Outside {
    /// What the shell believes, and what others have seen. Without the first there are no trials.
    listening: Option<SocketAddr>,
    addr: Option<SocketAddr>,
    /// In the other family, as the shell believes.
    pub alt: Option<SocketAddr>,
    pub via: Option<RendezvousPeer>,
    pub reach: Reach,
    score: i8,
    sighting: Option<(PeerId, SocketAddr)>,
    /// Whether the last two helpers saw different addresses.
    is_fickle: Option<bool>,
    /// Whether two helpers have seen us on this network. Until then a router is taken for a cone, as most are.
    has_compared: bool,
    step: Step,
    /// The callers of the last trials that failed. Their calls may only be slow.
    overdue: [Option<PeerId>; 4],
    pub wake: Time,
    gap: Duration,
    doubted_at: Option<Time>,
    /// When to take up a doubt that came too soon after the last.
    doubt_due: Time,
    /// Until then the router may let in anybody whom our last process has called.
    old_holes_until: Time,
    helping: Bucket,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Resting,
    Asked(PeerId),
    Awaiting(PeerId),
}

impl Outside {
    pub fn new() -> Self {
        Self {
            listening: None,
            addr: None,
            alt: None,
            via: None,
            reach: Reach::Unknown,
            score: 0,
            sighting: None,
            is_fickle: None,
            has_compared: false,
            step: Step::Resting,
            overdue: [None; _],
            wake: Time::NEVER,
            gap: FIRST_GAP,
            doubted_at: None,
            doubt_due: Time::NEVER,
            old_holes_until: Time(0),
            helping: Bucket::default(),
        }
    }

    /// A peer in the same house, or of the other address family, does not see what the world does.
    fn is_telling(&self, addr: SocketAddr) -> bool {
        self.listening
            .is_some_and(|own| own.is_ipv4() == addr.is_ipv4() && (is_local(own.ip()) || !is_local(addr.ip())))
    }

    fn verdict(&self) -> Reach {
        let is_fickle = self.is_fickle.unwrap_or(self.reach == Reach::Symmetric);
        let hidden = if is_fickle { Reach::Symmetric } else { Reach::Cone };
        let is_translated =
            self.sighting.zip(self.listening).is_some_and(|((_, seen), own)| seen != own && is_local(own.ip()));
        match self.score {
            OPEN => Reach::Open,
            HIDDEN => hidden,
            _ if self.reach.is_hidden() || self.reach == Reach::Unknown && is_translated => hidden,
            _ => self.reach,
        }
    }
}

impl Links {
    /// Says where the shell believes that this peer can be reached: at the start, and whenever that changes.
    pub fn listen_at(&mut self, now: Time, addr: SocketAddr) {
        let outside = &mut self.outside;
        outside.listening = Some(addr);
        if self.transport.doors.own.is_some() {
            return;
        }
        (outside.reach, outside.doubted_at) = (Reach::Unknown, None);
        outside.has_compared = false;
        self.transport.own_addr = Some(addr);
        self.doubt_reach(now);
        self.move_to(now, Some(addr), self.outside.via);
    }

    /// Says at the start that this peer was hidden when it last ran. A caller that has restarted too has forgotten it as well,
    /// and would come in through an old hole as a stranger.
    pub fn distrust_old_holes(&mut self, now: Time) {
        self.outside.old_holes_until = now + HOLE;
    }

    /// For this peer's owner, who is not told the kind of a router while that is only a guess.
    pub fn proven_reach(&self) -> Reach {
        let Outside { reach, has_compared, .. } = self.outside;
        if reach == Reach::Cone && !has_compared { Reach::Unknown } else { reach }
    }

    /// What to give others, once [`listen_at`](Self::listen_at) has been called.
    pub fn own_contact(&self) -> Option<Contact> {
        Some(Contact {
            id: self.me,
            addr: self.outside.addr?,
            alt: self.outside.alt.map(Into::into),
            via: self.outside.via,
        })
    }

    /// Says whether a peer belongs to the world, so that its word on where we are counts.
    pub fn set_admitted(&mut self, peer: PeerId, is_admitted: bool) {
        self.table.find(peer).inspect(|&slot| self.table[slot].is_admitted = is_admitted);
    }

    /// Names the partner through which strangers are to call.
    pub fn set_rendezvous_peer(&mut self, now: Time, via: Option<RendezvousPeer>) {
        self.move_to(now, self.outside.addr, via);
    }

    /// Says that this peer can be reached only through that door, or with `None` that it has UDP again.
    pub(crate) fn stand_behind(&mut self, now: Time, door: Option<Contact>) {
        let outside = &mut self.outside;
        (outside.step, outside.wake, outside.doubt_due) = (Step::Resting, Time::NEVER, Time::NEVER);
        (outside.reach, outside.score) = (Reach::Symmetric, HIDDEN);
        match (door, outside.listening) {
            (Some(door), _) => self.move_to(now, Some(wire::carried_addr(&self.me.0, 1)), Some(door.into())),
            (None, Some(addr)) => self.listen_at(now, addr),
            (None, None) => {}
        }
    }

    fn move_to(&mut self, now: Time, addr: Option<SocketAddr>, via: Option<RendezvousPeer>) {
        let before = self.own_contact();
        (self.outside.addr, self.outside.via) = (addr, via);
        if let Some((before, after)) = before.zip(self.own_contact()).filter(|(before, after)| before != after) {
            self.outputs.push_back(Output::Moved(after));
            if before.via != after.via {
                self.tell(now, |link| link.used_at.is_some() || link.is_partner());
            }
            if before.addr != after.addr && after.alt.is_some() {
                self.tell_all_our_addresses(now);
            }
        }
    }

    /// Something suggests that we are no longer where we were.
    pub(crate) fn doubt_reach(&mut self, now: Time) {
        let outside = &mut self.outside;
        if let Some(next) = outside.doubted_at.map(|at| at + MIN_DOUBT_GAP).filter(|&next| now < next) {
            (outside.doubt_due, outside.wake) = (next, outside.wake.min(next));
        } else if outside.listening.is_some() && self.transport.doors.own.is_none() {
            (outside.doubted_at, outside.sighting, outside.is_fickle) = (Some(now), None, None);
            outside.score = if outside.reach.is_hidden() { -1 } else { 0 };
            (outside.step, outside.wake, outside.gap) = (Step::Resting, now, FIRST_GAP);
            outside.doubt_due = Time::NEVER;
        }
    }

    pub(crate) fn tend_trial(&mut self, now: Time) {
        if now >= self.outside.doubt_due {
            self.doubt_reach(now);
        }
        match self.outside.step {
            Step::Resting => self.begin_trial(now),
            Step::Asked(_) => self.end_trial(now, 0),
            Step::Awaiting(caller) => {
                // The call may be unread, our side of its handshake may be queued, and a caller that has got in before
                // is only slow.
                let is_excused = self.liveness.woke_at.is_some_and(|woke| now - woke < STEP)
                    || self.is_starved(now)
                    || self.queue(now) > STEP / 10
                    || self.table.get(caller).is_some_and(|link| link.heard_at.is_some() && link.is_direct());
                self.outside.overdue.rotate_right(1);
                self.outside.overdue[0] = Some(caller);
                self.end_trial(now, if is_excused { 0 } else { -1 });
            }
        }
    }

    fn begin_trial(&mut self, now: Time) {
        let last = self.outside.sighting.map(|(helper, _)| helper);
        let outside = &self.outside;
        // A partner's acquaintances are mostly ours too.
        let rank = |link: &Link| {
            (!outside.is_telling(link.contact.addr), Some(link.id()) == last, link.is_partner(), self.rng.u32(..))
        };
        let is_fit = |link: &Link| link.can_help(now) && link.is_known();
        let Some(helper) = self.table.best(is_fit, rank) else {
            (self.outside.wake, self.outside.gap) =
                (now + self.outside.gap.min(STEP), (2 * self.outside.gap).min(STEP));
            return;
        };
        (self.outside.step, self.outside.wake) = (Step::Asked(self.table[helper].id()), now + STEP);
        self.say(now, helper, Trial::Ask(Acquaintances::of(self.table.iter().map(|(_, link)| link.id()))));
    }

    /// An open peer lets in everybody who is behind a symmetric router. A hidden one lets in a few: those whose router happens to
    /// use a port twice, who have just moved and mistake their router, or who lie. Among many partners there are always such,
    /// so most must get in. And it takes two to make us give up a rendezvous peer.
    fn lets_in_the_symmetric(&self, now: Time) -> bool {
        // The lucky ones of the last run are the first to be back, through their old holes.
        let addr = self.outside.addr.filter(|_| now >= self.outside.old_holes_until);
        let Some(own) = addr.map(|addr| addr.ip()) else { return false };
        let symmetric = self.table.iter().map(|(_, link)| link).filter(|link| {
            let ip = link.contact.addr.ip();
            let is_outside = !wire::is_carried(link.contact.addr)
                && ip != own
                && ip.is_ipv4() == own.is_ipv4()
                && is_local(ip) == is_local(own);
            link.reach() == Reach::Symmetric && !link.is_doubted() && !link.is_cold(now) && is_outside
        });
        let (let_in, kept_out): (Vec<_>, Vec<_>) = symmetric.partition(|link| link.is_direct());
        let (let_in, kept_out) = (let_in.len(), kept_out.len());
        tracing::debug!(let_in, kept_out, "peers behind symmetric routers");
        let_in > kept_out + usize::from(self.outside.via.is_some())
    }

    fn end_trial(&mut self, now: Time, points: i8) {
        // That shows that we are open, but not where we are.
        let points = if self.outside.sighting.is_some() && self.lets_in_the_symmetric(now) { 1 } else { points };
        let is_stranded = self.outside.score + points <= HIDDEN && self.outside.via.is_none();
        let again = self.jittered(if is_stranded { AGAIN_IF_STRANDED } else { AGAIN });
        let outside = &mut self.outside;
        outside.score = (outside.score + points).clamp(HIDDEN, OPEN);
        let is_settled = outside.score == OPEN || outside.score == HIDDEN && outside.is_fickle.is_some();
        let is_progress = points != 0 && outside.score != HIDDEN;
        outside.step = Step::Resting;
        (outside.wake, outside.gap) = match (is_settled, is_progress) {
            (true, _) => (now + again, FIRST_GAP),
            (false, true) => (now + outside.gap.saturating_sub(2 * STEP), outside.gap),
            (false, false) => (now + outside.gap, (outside.gap * 4 / 3).min(again)),
        };
        outside.wake = outside.wake.min(outside.doubt_due);
        let (before, reach) = (outside.reach, outside.verdict());
        outside.reach = reach;
        tracing::debug!(points, ?reach, "a trial has ended");
        // No address behind a symmetric router is better than another.
        let seen = outside.sighting.map(|(_, seen)| seen).filter(|_| reach != Reach::Symmetric || before != reach);
        let addr = seen.or(outside.addr);
        if is_settled {
            (outside.sighting, outside.is_fickle) = (None, None);
        }
        self.move_to(now, addr, self.outside.via);
    }

    pub(crate) fn take_trial(&mut self, now: Time, slot: Slot, trial: Trial) {
        let from = self.table[slot].contact;
        match trial {
            Trial::Ask(known) if self.outside.helping.admit(now, HELP_COST, HELP_DEPTH) => {
                let is_fit = |link: &Link| {
                    link.id() != from.id && link.can_help(now) && link.contact.addr.is_ipv4() == from.addr.is_ipv4()
                };
                let caller = self.table.best(is_fit, |link| (known.may_include(link.id()), self.rng.u32(..)));
                self.say(now, slot, Trial::Seen { at: from.addr, caller: caller.map(|it| self.table[it].id()) });
                caller.inspect(|&caller| self.say(now, caller, Trial::Call(Contact::new(from.id, from.addr))));
            }
            Trial::Call(asker)
                if self.outside.helping.admit(now, HELP_COST, HELP_DEPTH)
                    && self.transport.dial_for(now, from.id, &Contact::new(asker.id, asker.addr), false) =>
            {
                let asker = Contact::new(asker.id, asker.addr);
                let called = Trial::Called { by_stranger: self.table.find(asker.id).is_none() };
                let packet = Frame::Trial(called).alone(Lane::Prompt);
                self.transport.send(now, &asker, Path::Direct(asker.addr), Class::Lookup, packet, false);
            }
            Trial::Seen { at, caller } if self.outside.step == Step::Asked(from.id) => {
                // The helper's word to the caller, and the call's three flights, may each wait for a processor.
                let patience = STEP + 2 * self.allowance(now, slot);
                let outside = &mut self.outside;
                if outside.is_telling(at)
                    && let Some((helper, seen)) = outside.sighting.replace((from.id, at))
                    && helper != from.id
                {
                    (outside.is_fickle, outside.has_compared) = (Some(seen != at), true);
                }
                match caller {
                    Some(caller) => (outside.step, outside.wake) = (Step::Awaiting(caller), now + patience),
                    None => self.end_trial(now, 0),
                }
            }
            Trial::Called { by_stranger } if self.outside.step == Step::Awaiting(from.id) => {
                self.end_trial(now, i8::from(by_stranger && self.has_come_as_stranger(now, slot)));
            }
            // Or an open peer would be called through a forwarder for ten minutes, because of a moment's overload.
            Trial::Called { by_stranger: true }
                if self.outside.overdue.contains(&Some(from.id)) && self.has_come_as_stranger(now, slot) =>
            {
                self.outside.overdue = [None; _];
                self.doubt_reach(now);
            }
            Trial::Moved(to) if self.outside.is_telling(to) && Some(to) != self.outside.addr => self.doubt_reach(now),
            Trial::Ask(_) | Trial::Call(_) | Trial::Seen { .. } | Trial::Called { .. } | Trial::Moved(_) => {}
        }
    }

    fn has_come_as_stranger(&self, now: Time, slot: Slot) -> bool {
        self.table[slot].called_at.is_some_and(|called| now - called < STEP)
            && now >= self.outside.old_holes_until
            && !self.transport.has_hole_for(now, self.table[slot].id())
    }

    /// A peer that we had heard speaks from another address. It may not know.
    pub(crate) fn notice_move(&mut self, now: Time, slot: Slot) {
        if self.outside.helping.admit(now, HELP_COST, HELP_DEPTH / 2) {
            let contact = self.table[slot].contact;
            self.say(now, slot, Trial::Moved(contact.addr));
            self.outputs.push_back(Output::Moved(contact));
        }
    }

    fn say(&mut self, now: Time, slot: Slot, trial: Trial) {
        self.transmit(now, slot, Class::Event, Frame::Trial(trial).alone(Lane::Prompt));
    }
}

#[cfg(test)]
mod tests {
    use wire::{Identity, Rng, World};

    use super::*;
    use crate::Vitals;
    use crate::frame::{Boot, Card};

    /// What a peer behind a port-restricted router concludes, when so many who say that they are symmetric reach it.
    fn verdict(claimants: u8, has_rendezvous_peer: bool) -> Reach {
        verdict_among(claimants, 0, has_rendezvous_peer)
    }

    /// The same, when so many more reach it only through a forwarder.
    fn verdict_among(claimants: u8, forwarded: u8, has_rendezvous_peer: bool) -> Reach {
        verdict_at(Time(0), claimants, forwarded, has_rendezvous_peer, |_| ())
    }

    fn verdict_at(now: Time, claimants: u8, forwarded: u8, has_rendezvous_peer: bool, start: fn(&mut Links)) -> Reach {
        let at = |host| SocketAddr::from(([203, 0, 113, host], 7470));
        let peer = |n| Contact::new(PeerId([n; 32]), at(n));
        let (identity, world) = (Identity::from_secret([1; 32]), World::new([0; 32], 0, 1));
        let mut links =
            Links::new(&identity, &world, wire::RulesId { version: 1, fingerprint: [0; 6] }, Rng::with_seed(1), now);
        links.listen_at(now, at(100));
        start(&mut links);
        links.set_rendezvous_peer(now, has_rendezvous_peer.then(|| peer(50).into()));
        (links.outside.reach, links.outside.score) = (Reach::Cone, HIDDEN);
        let vitals = Vitals { reach: Reach::Symmetric, ..Vitals::default() };
        let card = Card { boot: Boot(1), edition: 0, vitals, via: None, lost_ms: 0 };
        for n in 1..=claimants + forwarded {
            links.inject(now, peer(n), Frame::Notice(card).alone(Lane::Prompt));
            if n > claimants {
                links.take_path(now, links.table.find(peer(n).id).unwrap(), Path::Via(peer(50).id));
            }
        }
        for _ in 0..3 {
            links.outside.sighting = Some((peer(50).id, at(100)));
            links.end_trial(now, -1);
        }
        links.outside.reach
    }

    #[test]
    fn one_who_calls_itself_symmetric_does_not_cost_a_hidden_peer_its_rendezvous_peer() {
        assert_eq!([verdict(1, true), verdict(2, true), verdict(1, false)], [Reach::Cone, Reach::Open, Reach::Open]);
    }

    #[test]
    fn those_who_get_in_show_nothing_to_a_peer_that_was_hidden_until_its_old_holes_have_closed() {
        for claimants in [1, 5] {
            let verdict = |now| verdict_at(now, claimants, 0, false, |links| links.distrust_old_holes(Time(0)));
            assert_eq!([Time(0), Time(0) + HOLE].map(verdict), [Reach::Cone, Reach::Open]);
        }
    }

    #[test]
    fn a_hidden_peer_that_keeps_most_symmetric_peers_out_is_not_made_open_by_a_few_who_get_in() {
        for has_rendezvous_peer in [false, true] {
            assert_eq!(verdict_among(3, 27, has_rendezvous_peer), Reach::Cone);
            assert_eq!(verdict_among(27, 3, has_rendezvous_peer), Reach::Open);
        }
    }
}
