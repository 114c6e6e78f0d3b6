//! A cell's watchers: who is still there, and telling each where to get its events.
//!
//! A new coordinator *calls the roll*: the relays at once, so that events flow again, and then the players, as fast as
//! its uplink can shake their hands. In a crowd they wait to be called, since nobody could answer them all at once.
//! One whom a relay feeds then only says where it hangs, and is not answered.

use std::time::Duration;

use group::Configuration;
use link::{Class, Vitals};
use wire::{CellId, Contact, Epoch, Map, PeerId, Time};

use super::pacing::{PACKET_OVERHEAD, Pacing};
use super::tree::{Parent, Tree};
use crate::cell::{Post, State};
use crate::feed::sign_pass;
use crate::message::{Answer, FeedTalk, Message, WATCH_LEASE};
use crate::net::Net;
use crate::sizes::CROWD;

const REVIEW: Duration = Duration::from_secs(1);
/// Relays are reminded of their duty every so many reviews, which keeps their feeds alive.
const REMIND_RELAYS: u32 = 4;
/// The least that is reckoned with: bits a second for each watcher's events, and for each of its first forty batches.
const LEAST_STREAM: (usize, usize) = (180, 1000);
/// A complaint says something of a relay only if there was something to relay: if batches have gone out no further apart
/// than this, for long enough to have reached the complainer.
const FLOWING: Duration = Duration::from_millis(230);
const RESUMING: Duration = Duration::from_millis(250);
/// A new coordinator's first batches take this much longer: each relay has to subscribe, and to pass on all that has piled up.
const TAKING_OVER: Duration = Duration::from_millis(750);
/// For so many reviews it is still working that off, and a tree that was built for such a rate would be needlessly deep.
const CATCHING_UP: u32 = 2;
/// With fewer, the root can narrow by moving leaves alone, which shortens the catching up and deepens nothing.
const MANY_RELAYS: usize = 12;
/// A coordinator is chosen for the crowd that there will be after this many reviews, since a handover costs more the
/// later it comes.
const FORESIGHT: usize = 60;
/// And the tree is built for that after this many, which is how long a change of it takes to show.
const TREE_FORESIGHT: u32 = 3;
/// No newcomer is let in while every parent has this much of views still to send.
const SWAMPED_BACKLOG: Duration = Duration::from_millis(600);
/// Complaints within one review that end a relay's duty.
const STRIKES: usize = 3;
/// An assignment, the watcher's leaving its old parent, and their acknowledgments.
const MOVE_DATAGRAMS: u32 = 4;
const ANNOUNCE_AGAIN: Duration = Duration::from_millis(100);
/// The relays that are written down for a successor: those of about 3,000 players, in about one entry.
const MAX_CREW: usize = 160;

pub(super) struct Audience {
    cell: CellId,
    epoch: Epoch,
    watchers: Map<PeerId, Watcher>,
    /// Of relays, whose players may have left.
    relays: Map<PeerId, Contact>,
    tree: Tree,
    /// The players who have yet to be told that we coordinate, the next last.
    roll: Vec<PeerId>,
    complaints: Vec<PeerId>,
    announce_at: Time,
    reviewed: Time,
    reviews: u32,
    /// The first review that shows the usual rate.
    first_usual_review: u32,
    /// When a batch last went out, and when one last did after a pause.
    published: Time,
    resumed: Time,
    /// Since the last review, and as a smoothed rate.
    streamed: usize,
    pub stream_kbit: u32,
    pub offered: Offered,
    /// All that this peer had sent promptly by the last review, and the smoothed rate of what is not this cell's events.
    sent: u64,
    other_kbit: u32,
    /// What the weakest relay of a full tree could give, as of the last review.
    pub relay_kbit: u32,
    /// The number of watchers at the last review, and sixteen times its smoothed growth a review.
    growth: (usize, isize),
}

/// What a crowd's actions would come to if all were taken: in all copies of the log, and in one stream of events.
#[derive(Clone, Copy, Default)]
pub(super) struct Offered {
    pub log_kbit: u32,
    pub stream_kbit: u32,
    pub is_heavy: bool,
    /// Heavy, but well short of full, and with no newcomers to keep room for.
    pub is_steady: bool,
    pub is_full: bool,
}

struct Watcher {
    contact: Contact,
    until: Time,
    /// `None` for one that we know only from the cell's state, and has yet to enter.
    vitals: Option<Vitals>,
}

impl Audience {
    /// Takes over the players and the relays that the last coordinator left.
    pub fn inherit(net: &mut Net, state: &State, epoch: Epoch) -> Self {
        let now = net.now;
        let uncalled = |contact: Contact| (contact.id, Watcher { contact, until: Time::NEVER, vitals: None });
        let mut audience = Self {
            cell: state.id(),
            epoch,
            watchers: state.present().map(uncalled).collect(),
            relays: Map::default(),
            tree: Tree::new(),
            roll: state.present().map(|player| player.id).collect(),
            // Those whom a new coordinator inherits are no growth.
            growth: (state.present().count(), 0),
            complaints: Vec::new(),
            announce_at: now,
            reviewed: now,
            reviews: 0,
            first_usual_review: if state.crew.len() >= MANY_RELAYS { CATCHING_UP } else { 0 },
            published: now,
            resumed: now + TAKING_OVER,
            streamed: 0,
            stream_kbit: 0,
            offered: Offered::default(),
            sent: sent_promptly(net),
            other_kbit: 0,
            relay_kbit: u32::MAX,
        };
        audience.roll.sort_by_key(|&player| net.links.is_warm(now, player));
        audience.tree.root = net.links.own_vitals();
        audience.tree.rebalance(now, net.links.own_vitals().uplink_kbit, least_stream_kbit(audience.len()));
        for post in state.crew.iter().filter(|post| post.relay.id != net.me.id && !audience.roll.is_empty()) {
            let parent = post.under.and_then(|at| state.crew.get(usize::from(at))).map(|above| above.relay.id);
            audience.tree.inherit(post.relay.id, post.vitals.into(), parent);
            audience.relays.insert(post.relay.id, post.relay);
        }
        // A weaker root could never work off what has piled up.
        audience.tree.relieve(None);
        audience.announce(net);
        audience
    }

    /// Calls as many players as `pacing` allows, and returns when it will allow more.
    pub fn call_roll(&mut self, net: &mut Net, pacing: &mut Pacing) -> Time {
        while !self.roll.is_empty() && pacing.next_call(net) <= net.now {
            let Some(player) = self.roll.pop() else { break };
            if let Some(watcher) = self.watchers.get_mut(&player).filter(|watcher| watcher.vitals.is_none()) {
                watcher.until = net.now + WATCH_LEASE;
                pacing.charge_call(net, player);
                net.answer(&watcher.contact, self.cell, Answer::Lead(self.epoch));
            }
        }
        if self.roll.is_empty() { Time::NEVER } else { pacing.next_call(net) }
    }

    /// The relays, as the next coordinator should find them.
    pub fn crew(&self) -> Vec<Post> {
        let crew = self.tree.crew();
        let post = |&(relay, vitals, parent): &(PeerId, Vitals, Parent)| {
            let under = crew.iter().position(|&(above, ..)| Some(above) == parent).map(|at| at as u16);
            Some(Post { relay: *self.relays.get(&relay)?, vitals: vitals.into(), under })
        };
        crew.iter().take(MAX_CREW).map_while(post).collect()
    }

    pub fn len(&self) -> usize {
        self.watchers.len()
    }

    /// How many watchers to prepare for. A few who happen to come together are no crowd yet.
    pub fn forecast(&self) -> usize {
        let newcomers = self.growth_now().max(self.growth.1).max(0) as usize * FORESIGHT / 16;
        self.len() + newcomers.min(self.len() * self.len() / 2)
    }

    /// What the smoothed growth would be if the review were now.
    fn growth_now(&self) -> isize {
        self.growth.1 * 7 / 8 + 2 * (self.len() as isize - self.growth.0 as isize)
    }

    pub fn is_swamped(&self, net: &Net) -> bool {
        self.tree.least_backlog(net.now) > SWAMPED_BACKLOG
    }

    /// Whether a large crowd's new coordinator has yet to see its usual rate.
    pub fn lacks_usual_rate(&self) -> bool {
        self.first_usual_review > 0 && self.reviews <= self.first_usual_review
    }

    pub fn is_calling_roll(&self) -> bool {
        !self.roll.is_empty()
    }

    pub fn is_enrolled(&self, peer: PeerId) -> bool {
        self.watchers.get(&peer).is_some_and(|watcher| watcher.vitals.is_some())
    }

    /// Whether its place is under the root. That is not known of those whom the roll has yet to call.
    pub fn is_direct(&self, peer: PeerId) -> Option<bool> {
        self.tree.place_of(peer).map(|(parent, _)| parent.is_none()).or(self.roll.is_empty().then_some(false))
    }

    pub fn is_empty(&self) -> bool {
        self.watchers.is_empty()
    }

    pub fn direct(&self) -> usize {
        self.tree.root_children() as usize
    }

    pub fn has_relays(&self) -> bool {
        !self.tree.relays().is_empty()
    }

    pub fn relays_under_root(&self) -> impl Iterator<Item = Contact> {
        let direct = self.tree.relays().iter().filter(|&&relay| self.is_direct(relay) == Some(true));
        direct.filter_map(|relay| self.relays.get(relay).copied())
    }

    /// Each watcher whom a relay feeds, after the root's child that it hangs under.
    pub fn branches(&self) -> impl Iterator<Item = (PeerId, PeerId)> {
        let parent_of = |peer: &PeerId| self.tree.place_of(*peer)?.0;
        let top_of = move |peer| std::iter::successors(parent_of(peer), parent_of).take(CROWD).last();
        self.watchers.keys().filter_map(move |watcher| Some((top_of(watcher)?, *watcher)))
    }

    pub fn needs_signatures(&self) -> bool {
        self.len() >= CROWD || self.has_relays()
    }

    pub fn watchers(&self) -> impl Iterator<Item = Contact> {
        self.watchers.values().map(|watcher| watcher.contact)
    }

    pub fn candidates(&self) -> impl Iterator<Item = (Contact, Vitals)> {
        // A coordinator that is overrun from the start lets nobody enter, and knows only the relays that it inherited.
        let vitals = |watcher: &Watcher| watcher.vitals.or_else(|| self.tree.vitals_of(watcher.contact.id));
        self.watchers.values().filter_map(move |watcher| Some((watcher.contact, vitals(watcher)?)))
    }

    pub fn vitals(&self, peer: PeerId) -> Vitals {
        self.watchers.get(&peer).and_then(|watcher| watcher.vitals).unwrap_or_default()
    }

    /// Renews a watcher's lease, or begins one. Returns whether it has been given a parent.
    pub fn touch(&mut self, now: Time, contact: Contact) -> bool {
        let watcher = self.watchers.entry(contact.id).or_insert(Watcher { contact, until: now, vitals: None });
        (watcher.contact, watcher.until) = (contact, now + WATCH_LEASE);
        watcher.vitals.is_some()
    }

    /// The same, and a watcher without a parent is told to enter.
    pub fn hear(&mut self, net: &mut Net, contact: Contact) {
        if !self.touch(net.now, contact) && !net.is_backed_up() {
            net.answer(&contact, self.cell, Answer::Lead(self.epoch));
        }
    }

    pub fn would_leave_under(&self, peer: PeerId, relay: PeerId) -> bool {
        self.tree.place_of(peer).map_or(self.tree.relays().contains(&relay), |(parent, _)| parent == Some(relay))
    }

    pub fn enrol(&mut self, net: &mut Net, contact: Contact, vitals: Vitals, view_bytes: usize, perch: Parent) {
        self.take_in(net, contact, vitals, view_bytes, perch);
        self.tree.changed.push(contact.id);
        self.announce(net);
    }

    /// The same, without a word to the watcher.
    pub fn take_in(&mut self, net: &Net, contact: Contact, vitals: Vitals, view_bytes: usize, perch: Parent) {
        self.watchers.insert(contact.id, Watcher { contact, until: net.now + WATCH_LEASE, vitals: Some(vitals) });
        // Our own player reads the root's replicated view.
        if contact.id != net.me.id {
            self.tree.root.datagram_limit = net.processor.limit_per_s();
            self.tree.note_root_backlog(net.now, net.links.backlog(Class::View));
            self.tree.join(net.now, contact.id, vitals, view_bytes, perch);
        }
    }

    pub fn on_gauged(&mut self, net: &mut Net, peer: PeerId, vitals: Vitals) {
        self.watchers.entry(peer).and_modify(|watcher| watcher.vitals = watcher.vitals.and(Some(vitals)));
        self.tree.regauge(peer, vitals);
        if vitals.is_slowed_by_others() {
            self.tree.dismiss(peer);
            self.announce(net);
        }
    }

    pub fn release(&mut self, peer: PeerId) {
        self.watchers.remove(&peer);
        self.tree.leave(peer);
    }

    pub fn on_goodbye(&mut self, net: &mut Net, peer: PeerId) {
        self.release(peer);
        self.tree.dismiss(peer);
        self.announce(net);
    }

    pub fn on_starved(&mut self, net: &mut Net, peer: PeerId, relay: PeerId) {
        match self.tree.place_of(peer) {
            Some((parent, _)) if parent != Some(relay) => self.tree.changed.push(peer),
            Some(_) if net.now - self.published <= FLOWING && net.now - self.resumed >= RESUMING => {
                self.complaints.push(relay);
                if self.complaints.iter().filter(|&&accused| accused == relay).count() >= STRIKES {
                    self.tree.dismiss(relay);
                } else {
                    self.tree.rehang(peer);
                }
            }
            _ => {}
        }
        self.announce(net);
    }

    /// Returns what the batch costs on the wire.
    pub fn count_published(&mut self, now: Time, bytes: usize) -> usize {
        if now - self.published > FLOWING {
            self.resumed = self.resumed.max(now);
        }
        (self.published, self.streamed) = (now, self.streamed + bytes + PACKET_OVERHEAD);
        bytes + PACKET_OVERHEAD
    }

    /// Tells those of their places for whom the processor had no time, and returns when there is more to do.
    pub fn tend(&mut self, net: &mut Net) -> Time {
        if !self.tree.changed.is_empty() && net.now >= self.announce_at {
            self.announce(net);
        }
        let announce_at = if self.tree.changed.is_empty() { Time::NEVER } else { self.announce_at };
        if self.is_empty() { Time::NEVER } else { announce_at.min(self.reviewed + REVIEW) }
    }

    /// If it is time to, returns the watchers whose leases have run out.
    pub fn review(&mut self, net: &mut Net, config: &Configuration) -> Option<Vec<PeerId>> {
        let span = net.now - self.reviewed;
        if span < REVIEW {
            return None;
        }
        let lapsed: Vec<_> =
            self.watchers.values().filter(|watcher| watcher.until <= net.now).map(|w| w.contact.id).collect();
        lapsed.iter().for_each(|&peer| self.release(peer));

        let kbit = (self.streamed * 8 / span.as_millis() as usize) as u32;
        let is_catching_up = self.reviews < self.first_usual_review;
        // A mean that began at zero would make the relays that a new coordinator inherits look needless.
        let mean = if self.reviews == self.first_usual_review && self.has_relays() { kbit } else { self.stream_kbit };
        self.stream_kbit = (mean * 3 + kbit).div_ceil(4);
        let sent = sent_promptly(net) - std::mem::replace(&mut self.sent, sent_promptly(net));
        let other_kbit = ((sent * 8 / span.as_millis() as u64) as u32).saturating_sub(kbit * self.direct() as u32);
        self.other_kbit = if is_catching_up { 0 } else { (self.other_kbit * 2 + other_kbit) / 3 };
        (self.reviewed, self.reviews, self.streamed) = (net.now, self.reviews + 1, 0);
        let (relays, complaints) = (self.tree.relays().len(), self.complaints.len());
        tracing::debug!(cell = self.cell.0, watchers = self.len(), direct = self.direct(), relays, complaints, kbit, other_kbit, usage = ?net.links.usage());
        self.complaints.clear();
        self.growth = (self.len(), self.growth_now());
        // Until the roll has been called, the relays look idle.
        if self.roll.is_empty() && !is_catching_up {
            config.voters().for_each(|voter| self.tree.excuse(voter.contact.id));
            // One quiet second moves nobody.
            let stream_kbit = self.stream_kbit.max(mean).max(least_stream_kbit(self.len()));
            // A cell that has been slowed down looks cheap, and a tree that was built for that would keep it slow.
            let Offered { log_kbit, stream_kbit: offered_kbit, is_heavy, is_steady, is_full } = self.offered;
            let coming = self.growth.1.max(0) as u32 * TREE_FORESIGHT / 16;
            let stream_kbit = stream_kbit.max(offered_kbit + offered_kbit * coming / self.len().max(1) as u32);
            (self.tree.other_kbit, self.tree.is_heavy) = (self.other_kbit.max(log_kbit), is_heavy);
            self.tree.is_steady = is_steady;
            // Each child of a full cell's root costs the players actions. So it narrows, and widens again only step by step.
            let children = self.tree.root_children().min(self.tree.most_root_children);
            self.tree.most_root_children =
                if is_full { children / 2 } else { self.tree.most_root_children.saturating_mul(2).max(1) };
            self.relay_kbit = self.tree.relay_kbit();
            self.tree.root = net.links.own_vitals();
            self.tree.rebalance(net.now, net.links.own_vitals().uplink_kbit, stream_kbit);
        }
        if self.reviews.is_multiple_of(REMIND_RELAYS) {
            self.tree.changed.extend(self.tree.relays().to_vec());
        }
        self.announce(net);
        Some(lapsed)
    }

    fn announce(&mut self, net: &mut Net) {
        let mut changed = std::mem::take(&mut self.tree.changed);
        for peer in &changed {
            match (self.tree.place_of(*peer), self.watchers.get(peer)) {
                (Some((_, true)), Some(watcher)) => _ = self.relays.insert(*peer, watcher.contact),
                (Some((_, true)), None) => {}
                _ => _ = self.relays.remove(peer),
            }
        }
        changed.sort_by_key(|peer| (!self.relays.contains_key(peer), *peer));
        changed.dedup();
        let turn =
            1 + ANNOUNCE_AGAIN.div_duration_f32(net.processor.time_for(net.now, MOVE_DATAGRAMS)).min(1e6) as usize;
        if turn < changed.len() {
            (self.tree.changed, self.announce_at) = (changed.split_off(turn), net.now + ANNOUNCE_AGAIN);
        }
        for peer in changed {
            let contact = self.watchers.get(&peer).map(|watcher| &watcher.contact).or(self.relays.get(&peer));
            let Some((contact, (parent, relay))) = contact.zip(self.tree.place_of(peer)) else { continue };
            let parent = parent.and_then(|parent| self.relays.get(&parent).copied()).unwrap_or(net.me);
            let pass = (parent.id != net.me.id).then(|| Box::new(sign_pass(net, self.cell, parent.id, peer)));
            net.send(contact, Message::Feed(self.cell, FeedTalk::Assign { epoch: self.epoch, parent, relay, pass }));
        }
    }
}

fn sent_promptly(net: &Net) -> u64 {
    net.links.usage().sent[..=Class::Event as usize].iter().sum()
}

fn least_stream_kbit(watchers: usize) -> u32 {
    ((watchers * LEAST_STREAM.0 + watchers.min(40) * LEAST_STREAM.1) / 1000) as u32
}
