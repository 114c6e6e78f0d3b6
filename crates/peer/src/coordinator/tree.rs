//! Who feeds whom in one cell: a tree under the coordinator, as shallow as the uplinks allow.
//!
//! Every watcher hangs from the root while the root has room. Beyond that, strong watchers near the root become relays,
//! since they are on the way to everybody, and each leaf hangs where events reach it soonest.
//! A relay stays one after its player has moved on: in a crowd somebody leaves every few milliseconds, and the
//! tree would never rest.
//!
//! The tree outlives its root. The relays' places are in the cell's state, from which a new coordinator [inherits]
//! them, and each leaf says where it hangs.
//!
//! [inherits]: Tree::inherit

use std::time::Duration;

use link::Vitals;
use wire::{Map, PeerId, Time};

use super::drafts;

/// The share of an uplink that one cell's events may take, in percent. The rest is for bursts and for other cells.
const RELAY_SHARE: u32 = 55;
const ROOT_SHARE: u32 = 70;
/// Under a heavy load the root has so few children that two more spare most of the crowd a hop.
const STEADY_ROOT_SHARE: u32 = 79;
/// And the share that newcomers' views and attachments may take.
const NEWCOMER_SHARE: u64 = 25;
const TRICKLE_SHARE: u64 = 8;
/// A parent with this much of those still to send is passed over.
const BUSY: Duration = Duration::from_millis(200);
/// A watcher may relay this long after its parent should have sent it its view.
const SETTLED: Duration = Duration::from_millis(400);
/// What the log, the players' acknowledgments and the transfers cost a coordinator, counted in children.
const MEMBERS_AS_CHILDREN: u32 = 19;
/// However cheap the events, each child costs a packet a batch and delays the next child.
const MAX_CHILDREN: u32 = 36;
/// But the root may have one for each so many kbit/s. Its last child then waits some 12 ms, which is less than any relay adds.
const ROOT_KBIT_EACH: u32 = 130;
const MAX_ROOT_CHILDREN: u32 = 100;
/// A root on fibre may have still more, at a rate that leaves a weaker successor fewer to place.
const FIBRE_KBIT_EACH: u32 = 200;
const MAX_FIBRE_CHILDREN: u32 = 200;
/// A relay that gets drafts shows its children an action as soon as the root could. So a root that has relays anyway feeds only
/// those and so many leaves, if it can afford the drafts, and at least one watcher in so many would make a good relay.
const FEW_LEAVES: u32 = 4;
const OPEN_ONE_IN: usize = 8;
/// That is from the second number of watchers until the first. Fewer lose more at p99 by a missed draft than the root saves.
const NARROW: (usize, usize) = (80, 100);
/// A draft waits for the root's own disk.
const DRAFTING_SYNC_MS: u16 = 15;
/// A new coordinator tidies the tree that it inherits only after this long. Until then it has a backlog to send.
const TAKING_OVER: Duration = Duration::from_secs(6);
/// A child costs forty datagrams a second. A parent that is short of processor time has one for each so many that it can handle.
const RELAY_DATAGRAMS_EACH: u32 = 80;
const ROOT_DATAGRAMS_EACH: u32 = 160;
/// What passing through a relay adds to the distance, and the round trip that is taken for peers who have no location yet.
const RELAYING_MS: u32 = 10;
const UNKNOWN_MS: u32 = 100;
/// Ways that differ by less than this are as good as each other.
const PRECISION_MS: u32 = 5;
/// Taken for an uplink that has not been measured.
const UNKNOWN_KBIT: u32 = 2_000;
/// Relays that one rebalancing lifts, and leaves that it brings back to the root, so that a tree unfolds gently.
const LIFTS: usize = 4;
/// A round trip that is this much longer than another has crossed an ocean, or passed a forwarder far from the way.
const LONG_WAY_MS: u32 = 100;

/// `None` is the root.
pub(super) type Parent = Option<PeerId>;

pub(super) struct Tree {
    nodes: Map<PeerId, Node>,
    relays: Vec<PeerId>,
    root_children: u32,
    root_kbit: u32,
    /// For where it is.
    pub root: Vitals,
    root_busy_until: Time,
    now: Time,
    /// What one child costs its parent.
    stream_kbit: u32,
    /// What the root sends beside these events. Unless the load is heavy, room is kept for more.
    pub other_kbit: u32,
    pub is_heavy: bool,
    pub is_steady: bool,
    /// Whether it leaves the leaves to its relays, though it has room for more.
    is_narrow: bool,
    tidies_from: Time,
    pub most_root_children: u32,
    /// Nodes whose parent or duty has changed since this was last emptied.
    pub changed: Vec<PeerId>,
}

struct Node {
    vitals: Vitals,
    parent: Parent,
    children: u32,
    duty: Duty,
    watching: bool,
    joined: Time,
    /// When it will have a view to pass on.
    settled: Time,
    /// When it will have sent its newest children their views.
    busy_until: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    Leaf,
    Relay,
    /// It failed as a relay, or has other work, and is not tried again.
    Barred,
}

impl Node {
    fn leaf(now: Time, vitals: Vitals) -> Self {
        let duty = Duty::Leaf;
        Self { vitals, parent: None, children: 0, duty, watching: true, joined: now, settled: now, busy_until: now }
    }
}

impl Tree {
    pub fn new() -> Self {
        Self {
            nodes: Map::default(),
            relays: Vec::new(),
            root_children: 0,
            root_kbit: 0,
            root: Vitals::default(),
            root_busy_until: Time(0),
            now: Time(0),
            stream_kbit: 1,
            other_kbit: 0,
            is_heavy: false,
            is_steady: false,
            is_narrow: false,
            tidies_from: Time(0),
            most_root_children: u32::MAX,
            changed: Vec::new(),
        }
    }

    pub fn relays(&self) -> &[PeerId] {
        &self.relays
    }

    pub fn root_children(&self) -> u32 {
        self.root_children
    }

    /// What a relay could give if the strongest quarter of the watchers had to be relays.
    pub fn relay_kbit(&self) -> u32 {
        let mut uplinks: Vec<_> = self.nodes.values().map(|it| it.vitals.uplink_kbit).filter(|&it| it > 0).collect();
        uplinks.sort_unstable();
        uplinks.get(uplinks.len() * 3 / 4).map_or(u32::MAX, |kbit| kbit / 100 * RELAY_SHARE)
    }

    /// How soon a newcomer could be sent its view.
    pub fn least_backlog(&self, now: Time) -> Duration {
        let least = self.parents().map(|parent| self.busy_until(parent) - now).min().unwrap_or_default();
        if least >= BUSY && self.best_leaf(now, None).is_some() { Duration::ZERO } else { least }
    }

    /// The root has `bytes` of views still to send. Beside the log and the events, they may get only a trickle.
    pub fn note_root_backlog(&mut self, now: Time, bytes: usize) {
        self.root_busy_until = self.root_busy_until.max(now + time_to_send(bytes, self.root_kbit, TRICKLE_SHARE));
    }

    pub fn vitals_of(&self, peer: PeerId) -> Option<Vitals> {
        self.nodes.get(&peer).map(|node| node.vitals)
    }

    /// A node's parent, and whether it relays.
    pub fn place_of(&self, peer: PeerId) -> Option<(Parent, bool)> {
        self.nodes.get(&peer).map(|node| (node.parent, node.duty == Duty::Relay))
    }

    /// The relays with their vitals and parents, each after its parent.
    pub fn crew(&self) -> Vec<(PeerId, Vitals, Parent)> {
        let mut relays = self.relays.clone();
        relays.sort_by_key(|&relay| self.depth(Some(relay)));
        relays.into_iter().map(|relay| (relay, self.nodes[&relay].vitals, self.nodes[&relay].parent)).collect()
    }

    /// Takes over a relay of the last coordinator's.
    pub fn inherit(&mut self, relay: PeerId, vitals: Vitals, parent: Parent) {
        self.tidies_from = self.now + TAKING_OVER;
        if !self.nodes.contains_key(&relay) {
            let parent = parent.filter(|parent| self.relays.contains(parent));
            self.insert(relay, Node { duty: Duty::Relay, watching: false, ..Node::leaf(self.now, vitals) });
            self.relays.push(relay);
            self.hang(relay, parent);
        }
    }

    /// Its parent will have to send it `view_bytes` of view and attachment. If `perch` is a relay, that is its parent.
    pub fn join(&mut self, now: Time, peer: PeerId, vitals: Vitals, view_bytes: usize, perch: Parent) {
        self.now = now;
        if let Some(node) = self.nodes.get_mut(&peer) {
            node.watching = true;
            return self.regauge(peer, vitals);
        }
        self.insert(peer, Node::leaf(now, vitals));
        match perch.filter(|perch| self.relays.contains(perch)) {
            Some(relay) => self.set_parent(peer, Some(relay)),
            None => self.place(peer, None),
        }

        let (kbit, busy_until) = match self.nodes[&peer].parent.and_then(|relay| self.nodes.get_mut(&relay)) {
            Some(relay) => (relay.vitals.uplink_kbit, &mut relay.busy_until),
            None => (self.root_kbit, &mut self.root_busy_until),
        };
        *busy_until = now.max(*busy_until) + time_to_send(view_bytes, kbit, NEWCOMER_SHARE);
        let settled = if view_bytes == 0 { now } else { *busy_until + SETTLED };
        self.nodes.entry(peer).and_modify(|node| node.settled = settled);
    }

    /// Takes a node's newer figures. The next rebalancing acts on them.
    pub fn regauge(&mut self, peer: PeerId, vitals: Vitals) {
        let Some(node) = self.nodes.get_mut(&peer).filter(|_| vitals.uplink_kbit > 0) else { return };
        let Vitals { uplink_kbit, spare_kbit, .. } = node.vitals;
        (node.vitals.location, node.vitals.datagram_limit) = (vitals.location, vitals.datagram_limit);
        if node.duty != Duty::Relay {
            node.vitals = vitals;
        } else if vitals.has_another_uplink_than(uplink_kbit) {
            // What a relay says that it can spare leaves out what it gives to us.
            let spare_kbit = vitals.uplink_kbit.saturating_sub(uplink_kbit.saturating_sub(spare_kbit));
            node.vitals = Vitals { spare_kbit: spare_kbit.max(1), ..vitals };
        }
    }

    /// Its player has gone. A relay carries on.
    pub fn leave(&mut self, peer: PeerId) {
        match self.nodes.get_mut(&peer) {
            Some(node) if node.duty == Duty::Relay => node.watching = false,
            Some(_) => self.remove(peer),
            None => {}
        }
    }

    /// It has failed as a relay, or is shutting down.
    pub fn dismiss(&mut self, peer: PeerId) {
        let Some(node) = self.nodes.get_mut(&peer).filter(|node| node.duty == Duty::Relay) else { return };
        node.duty = Duty::Barred;
        self.relays.retain(|&relay| relay != peer);
        self.changed.push(peer);
        let mut orphans = self.children_of(Some(peer));
        orphans.sort_by_key(|orphan| self.nodes[orphan].duty != Duty::Relay);
        for orphan in orphans {
            if self.nodes[&orphan].parent == Some(peer) {
                self.place(orphan, Some(Some(peer)));
            }
        }
        if !self.nodes[&peer].watching {
            self.remove(peer);
        }
    }

    /// It is a voter of the group, and must keep its uplink for the day when it coordinates.
    pub fn excuse(&mut self, peer: PeerId) {
        self.dismiss(peer);
        self.nodes.entry(peer).and_modify(|node| node.duty = Duty::Barred);
    }

    /// Moves a node that does not hear its parent. The fault may be its own line's, over which a handshake with another relay
    /// would take seconds. So a leaf goes to the root, with which it has a session, and a nearer one later makes room.
    pub fn rehang(&mut self, peer: PeerId) {
        let has_room = self.root_children < self.slots(None) + self.slots(None) / 4;
        match self.nodes.get(&peer) {
            Some(node) if node.duty != Duty::Relay && has_room && !self.is_heavy => self.hang(peer, None),
            Some(node) => self.place(peer, Some(node.parent)),
            None => {}
        }
    }

    /// Adapts to a new rate of events.
    pub fn rebalance(&mut self, now: Time, root_kbit: u32, stream_kbit: u32) {
        (self.now, self.root_kbit, self.stream_kbit) = (now, root_kbit, stream_kbit.max(1));
        self.is_narrow = self.may_be_narrow();
        self.parents().collect::<Vec<_>>().into_iter().for_each(|parent| self.relieve(parent));
        for _ in 0..LIFTS {
            let Some(relay) = self.sunken_relay() else { break };
            self.raise(relay, None);
        }
        // A hidden relay was chosen for want of others.
        let is_open = |peer: &PeerId| self.nodes[peer].vitals.reach == wire::Reach::Open;
        if let Some(&hidden) = self.relays.iter().find(|relay| !is_open(relay))
            && self.best_leaf(now, None).is_some_and(|leaf| is_open(&leaf))
        {
            self.promote(hidden);
            self.retire(hidden);
        }
        // While newcomers keep it busy, the tree is not too big.
        let calm = now >= self.tidies_from && self.parents().all(|parent| self.busy_until(parent) <= now);
        if calm {
            self.lift_the_farthest();
        }
        for _ in 0..if calm { LIFTS } else { 0 } {
            let Some(&relay) = self.relays.iter().min_by_key(|relay| self.nodes[relay].children) else { return };
            let roomy = self.root_children + self.root_children / 4 < self.slots(None);
            let spare: u32 = self.parents().map(|parent| self.slots(parent).saturating_sub(self.load(parent))).sum();
            match self.children_of(Some(relay)).first() {
                Some(&child) if roomy => self.hang(child, None),
                Some(&child) if spare > 3 * self.slots(Some(relay)) => self.place(child, Some(Some(relay))),
                Some(_) => return,
                None if roomy || spare > 2 * self.slots(Some(relay)) => self.retire(relay),
                None => return,
            }
        }
    }

    fn may_be_narrow(&self) -> bool {
        let is_fit = |it: &&Node| it.vitals.reach == wire::Reach::Open && self.relay_slots(it) >= MAX_CHILDREN / 2;
        // A crowd that wavers about a threshold moves nobody.
        let (least, spare) = if self.is_narrow { (NARROW.0, 0) } else { (NARROW.1, 1) };
        let relays = self.relays.len().max(self.nodes.len().div_ceil(MAX_CHILDREN as usize)) as u32;
        !self.is_heavy
            && !self.relays.is_empty()
            && self.root.sync_ms <= DRAFTING_SYNC_MS
            && self.nodes.len() >= least
            && self.nodes.values().filter(is_fit).count() >= self.nodes.len() / OPEN_ONE_IN + spare as usize
            && self.streams_in(self.root_kbit, drafts::SHARE as u32) >= relays + spare
    }

    /// Moves the children that a parent has no room for. A little over is borne, so that a wavering rate moves nobody.
    pub fn relieve(&mut self, parent: Parent) {
        if self.load(parent) > self.slots(parent) + self.slots(parent) / 8 {
            let mut children = self.children_of(parent);
            children.sort_by_key(|child| (self.nodes[child].children, self.remoteness_ms(&self.nodes[child])));
            children.truncate((self.load(parent) - self.slots(parent)) as usize);
            children.into_iter().for_each(|child| self.place(child, Some(parent)));
        }
    }

    /// The round trip from the root. A relay that was inherited has no location.
    fn remoteness_ms(&self, node: &Node) -> u32 {
        self.root.round_trip_ms(&node.vitals).unwrap_or(node.vitals.remoteness_ms.into())
    }

    /// A watcher overseas is the last to see an event anyway, so one near the root makes the second hop in its place.
    fn lift_the_farthest(&mut self) {
        let leaves = |is_relayed: bool| {
            let leaves =
                self.nodes.iter().filter(move |(_, it)| it.duty != Duty::Relay && it.parent.is_some() == is_relayed);
            leaves.map(|(&peer, node)| (self.remoteness_ms(node), peer, node.parent))
        };
        if let Some(((far_ms, far, relay), (near_ms, near, _))) = leaves(true).max().zip(leaves(false).min())
            && near_ms + LONG_WAY_MS.max((2 * self.delay_ms(relay, near)).saturating_sub(near_ms)) < far_ms
        {
            self.hang(far, None);
            self.hang(near, relay);
        }
    }

    /// The relay with the most below it, of those that hang lower than they now need to.
    fn sunken_relay(&self) -> Option<PeerId> {
        // A little room is left, so that a wavering rate moves nobody.
        let has_room = |&parent: &Parent| self.relays_under(parent, None) < self.slots(parent) - self.slots(parent) / 8;
        let highest = self.parents().filter(has_room).map(|parent| self.depth(parent)).min()?;
        let sunken = self.relays.iter().copied().filter(|relay| self.depth(self.nodes[relay].parent) > highest);
        let weight = |relay: &PeerId| (self.relays_under(Some(*relay), None), self.nodes[relay].children);
        sunken.filter(|relay| self.nodes[relay].children > 0).max_by_key(weight)
    }

    fn relays_under(&self, parent: Parent, except: Option<PeerId>) -> u32 {
        self.relays.iter().filter(|&&relay| Some(relay) != except && self.nodes[&relay].parent == parent).count() as u32
    }

    fn retire(&mut self, relay: PeerId) {
        self.dismiss(relay);
        self.nodes.entry(relay).and_modify(|node| node.duty = Duty::Leaf);
    }

    fn insert(&mut self, peer: PeerId, node: Node) {
        self.nodes.insert(peer, node);
        self.root_children += 1;
    }

    fn remove(&mut self, peer: PeerId) {
        if let Some(node) = self.nodes.remove(&peer) {
            *self.load_mut(node.parent) -= 1;
        }
    }

    /// Finds a node a parent other than `avoid`.
    fn place(&mut self, peer: PeerId, avoid: Option<Parent>) {
        if self.nodes[&peer].duty == Duty::Relay {
            return self.raise(peer, avoid);
        }
        let free = |parent: &Parent| {
            Some(*parent) != avoid
                && self.load(*parent) < self.slots(*parent) + u32::from(self.nodes[&peer].parent == *parent)
        };
        let newcomer = self.nodes[&peer].joined == self.now;
        let backlog = |parent| if newcomer { self.busy_until(parent) - self.now } else { Duration::ZERO };
        let fullness = |parent: Parent| self.load(parent) * 100 / self.slots(parent).max(1);
        let ready = self.parents().filter(free).filter(|&parent| backlog(parent) < BUSY);
        let best =
            ready.min_by_key(|&parent| (self.delay_ms(parent, peer) / PRECISION_MS, backlog(parent), fullness(parent)));
        let others = self.parents().filter(|&parent| Some(parent) != avoid);
        let least_bad = others.min_by_key(|parent| (fullness(*parent).max(99), backlog(*parent)));
        let parent = best.or_else(|| self.promote(peer).map(Some)).or(least_bad);
        self.hang(peer, parent.flatten());
    }

    /// The leaf that would make the best relay.
    fn best_leaf(&self, now: Time, except: Option<PeerId>) -> Option<PeerId> {
        // A relay is chosen for good, so for the strength that a bigger crowd would need: a megabit is worth 2 ms.
        let merit =
            |node: &Node| i64::from(self.remoteness_ms(node)) - i64::from(node.vitals.spare_kbit.min(20_000)) / 500;
        let fit = |&(&peer, node): &(&PeerId, &Node)| {
            Some(peer) != except && node.duty == Duty::Leaf && now >= node.settled && self.relay_slots(node) >= 3
        };
        // A hidden relay costs each child a punched hole or a forwarder, and one that does not know yet may be hidden.
        let rank = |&(peer, node): &(&PeerId, &Node)| (node.vitals.reach != wire::Reach::Open, merit(node), *peer);
        self.nodes.iter().filter(fit).min_by_key(rank).map(|(&peer, _)| peer)
    }

    /// Makes a relay of the best leaf but `except`.
    fn promote(&mut self, except: PeerId) -> Option<PeerId> {
        let relay = self.best_leaf(self.now, Some(except))?;
        self.nodes.entry(relay).and_modify(|node| node.duty = Duty::Relay);
        self.relays.push(relay);
        self.raise(relay, None);
        Some(relay)
    }

    /// Hangs a relay as high as it can go, in the place of a leaf if need be.
    fn raise(&mut self, relay: PeerId, avoid: Option<Parent>) {
        let relays_under = |parent| self.relays_under(parent, Some(relay));
        let allowed = |parent: &Parent| Some(*parent) != avoid && !self.ancestors(*parent).any(|above| above == relay);
        let rank = |parent: &Parent| {
            (
                relays_under(*parent) >= self.slots(*parent),
                self.depth(*parent),
                self.delay_ms(*parent, relay) / PRECISION_MS,
                relays_under(*parent),
            )
        };
        let parent = self.parents().filter(allowed).min_by_key(rank).flatten();
        let sinks = self.depth(parent) >= self.depth(Some(relay));
        self.hang(relay, parent);
        if sinks {
            // Or each narrowing of the root would put whole branches another hop away.
            for child in self.relays.clone() {
                if self.nodes[&child].parent == Some(relay) {
                    self.raise(child, Some(Some(relay)));
                }
            }
        }
        if self.load(parent) > self.slots(parent) {
            // The nearest leaf loses least by another hop.
            let leaves = self.children_of(parent).into_iter().filter(|child| self.nodes[child].duty != Duty::Relay);
            match leaves.min_by_key(|leaf| self.remoteness_ms(&self.nodes[leaf])) {
                Some(leaf) if self.load(Some(relay)) < self.slots(Some(relay)) => self.hang(leaf, Some(relay)),
                Some(leaf) => self.place(leaf, Some(parent)),
                None => {}
            }
        }
    }

    fn hang(&mut self, peer: PeerId, parent: Parent) {
        // While a place was being made for it, the node may itself have been made a relay, above that very place.
        if self.ancestors(parent).any(|above| above == peer) {
            return;
        }
        self.set_parent(peer, parent);
        self.changed.push(peer);
    }

    fn set_parent(&mut self, peer: PeerId, parent: Parent) {
        let node = self.nodes.get_mut(&peer).expect("only nodes are hung");
        let former = std::mem::replace(&mut node.parent, parent);
        *self.load_mut(former) -= 1;
        *self.load_mut(parent) += 1;
    }

    fn parents(&self) -> impl Iterator<Item = Parent> {
        std::iter::once(None).chain(self.relays.iter().copied().map(Some))
    }

    fn children_of(&self, parent: Parent) -> Vec<PeerId> {
        self.nodes.iter().filter(|(_, node)| node.parent == parent).map(|(&peer, _)| peer).collect()
    }

    /// The node itself and those above it.
    fn ancestors(&self, node: Parent) -> impl Iterator<Item = PeerId> {
        std::iter::successors(node, |peer| self.nodes[peer].parent)
    }

    fn depth(&self, parent: Parent) -> usize {
        self.ancestors(parent).count()
    }

    /// How long an event would take from the root to `peer`, by way of `parent`.
    fn delay_ms(&self, parent: Parent, peer: PeerId) -> u32 {
        let hop_ms = |from: &Vitals| from.round_trip_ms(&self.nodes[&peer].vitals).unwrap_or(UNKNOWN_MS) / 2;
        match parent.map(|relay| (relay, &self.nodes[&relay])) {
            Some((relay, node)) => self.delay_ms(node.parent, relay) + RELAYING_MS + hop_ms(&node.vitals),
            None => hop_ms(&self.root),
        }
    }

    fn load(&self, parent: Parent) -> u32 {
        parent.map_or(self.root_children, |relay| self.nodes[&relay].children)
    }

    fn load_mut(&mut self, parent: Parent) -> &mut u32 {
        match parent {
            Some(relay) => &mut self.nodes.get_mut(&relay).expect("a parent outlives its children").children,
            None => &mut self.root_children,
        }
    }

    fn slots(&self, parent: Parent) -> u32 {
        match parent {
            Some(relay) => self.nodes.get(&relay).map_or(0, |node| self.relay_slots(node).max(2)),
            None => {
                let streams =
                    self.streams_in(self.root_kbit, if self.is_steady { STEADY_ROOT_SHARE } else { ROOT_SHARE });
                let others =
                    (self.other_kbit / self.stream_kbit).max(if self.is_heavy { 0 } else { MEMBERS_AS_CHILDREN });
                // In a crowd that needs relays anyway, more children of the root would only hold those up.
                let widest = (self.root_kbit / ROOT_KBIT_EACH).clamp(MAX_CHILDREN, MAX_ROOT_CHILDREN);
                let widest = widest.max((self.root_kbit / FIBRE_KBIT_EACH).min(MAX_FIBRE_CHILDREN));
                let most = (2 * widest).saturating_sub(self.nodes.len() as u32).clamp(MAX_CHILDREN, widest);
                let affordable = streams.saturating_sub(others).min(self.root.datagrams_per_s() / ROOT_DATAGRAMS_EACH);
                let most = if self.is_narrow { most.min(self.relays.len() as u32 + FEW_LEAVES) } else { most };
                affordable.min(self.most_root_children).clamp(4, most)
            }
        }
    }

    fn relay_slots(&self, node: &Node) -> u32 {
        let streams = self.streams_in(node.vitals.spare_kbit.min(node.vitals.uplink_kbit), RELAY_SHARE);
        streams.min(MAX_CHILDREN).min(node.vitals.datagrams_per_s() / RELAY_DATAGRAMS_EACH)
    }

    fn streams_in(&self, kbit: u32, percent: u32) -> u32 {
        or_unknown(kbit) / 100 * percent / self.stream_kbit
    }

    fn busy_until(&self, parent: Parent) -> Time {
        parent.map_or(self.root_busy_until, |relay| self.nodes[&relay].busy_until)
    }
}

fn time_to_send(bytes: usize, kbit: u32, percent: u64) -> Duration {
    Duration::from_micros(bytes as u64 * 8_000 * 100 / percent / u64::from(or_unknown(kbit)))
}

fn or_unknown(kbit: u32) -> u32 {
    if kbit == 0 { UNKNOWN_KBIT } else { kbit }
}

#[cfg(test)]
mod tests;
