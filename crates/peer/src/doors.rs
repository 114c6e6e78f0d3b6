//! Which doors this peer knows of.
//!
//! A door tells everybody whom it meets in the overlay, and names the other doors that it knows. They answer with theirs, and it
//! greets any that are new to it, so the doors soon know each other. Peers keep the list on disk, and put it in their invites.
//!
//! Any door will do for a peer without UDP, since it reads nothing. A visitor's door serves the page that holds the key, so only
//! a [trusted](Doors::is_trusted) one is offered to a visitor.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use wire::{Contact, Door, DoorUrl, Lineage, Map, PeerId, Screening, Set, Time, decode, encode};

use crate::disk::Record;
use crate::env::Env;
use crate::message::Message;
use crate::net::Net;
use crate::sizes::SMALL_WORLD;

const MAX_KNOWN: usize = 16;
/// A door offers a visitor the nearest of all that it knows.
const MAX_KNOWN_BY_A_DOOR: usize = 128;
/// Those that one message names beside its sender: the nearest, and as many by lot.
const TOLD: usize = 6;
/// Each makes an invite about ninety letters longer.
const IN_AN_INVITE: usize = 3;
/// As many as a peer can have sessions.
const MAX_TOLD: usize = 4096;
/// A door that was last heard this many seconds before the latest was is taken to be closed, if there are others.
const STALE: u32 = 600;
/// A door that has gone to a successor is not called for this long. It may come back.
const GONE_FOR: std::time::Duration = std::time::Duration::from_secs(600);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Known {
    /// Its `is_trusted` says only that the address is its own, by its own word or the invite's.
    door: Door,
    /// Another door that has named this address as a trusted one's.
    #[serde(skip)]
    told_by: Option<PeerId>,
    /// When it last spoke for itself, in seconds since 1970. Zero for hearsay, and for one that has restarted since.
    heard: u32,
    round_trip_ms: Option<u16>,
}

impl Known {
    /// Judged by today's order and lineages.
    fn is_trusted(&self, net: &Net) -> bool {
        let is_genuine = self.door.is_trusted || self.told_by.is_some_and(|teller| Doors::is_trusted(net, teller));
        is_genuine && Doors::is_trusted(net, self.door.peer.id)
    }

    /// A door of another home has an address that leads elsewhere from here.
    fn is_in_reach(&self, net: &Net) -> bool {
        let ip = self.door.peer.contact().addr.ip();
        !self.door.url.is_local() || wire::is_local(ip) || ip == net.me.addr.ip()
    }
}

/// As if each had been heard at the start of the next run.
pub(crate) fn record_of(doors: Vec<(Door, std::time::Duration)>) -> wire::Bytes {
    let known =
        |(door, round_trip)| Known { door, told_by: None, heard: u32::MAX, round_trip_ms: Some(in_ms(round_trip)) };
    encode(&Vec::from_iter(doors.into_iter().take(MAX_KNOWN).map(known)))
}

/// For a new folder. The doors may serve another world, so each is only hearsay until it has spoken in this one.
pub(crate) fn inherited(record: &[u8]) -> Option<wire::Bytes> {
    let mut doors: Vec<Known> = decode(record).ok()?;
    for known in &mut doors {
        (known.door.is_trusted, known.heard) = (false, 0);
    }
    Some(encode(&doors))
}

fn in_ms(span: std::time::Duration) -> u16 {
    span.as_millis().try_into().unwrap_or(u16::MAX)
}

#[derive(Default)]
pub(crate) struct Doors {
    pub own: Option<DoorUrl>,
    /// The best first.
    known: Vec<Known>,
    told: Set<PeerId>,
    /// Those that have spoken from a successor, and when.
    gone: Map<PeerId, Time>,
}

impl Doors {
    pub fn load(env: &mut Env, record: Option<&wire::Bytes>, invited: &[Door]) -> Self {
        let known = record.and_then(|record| decode(record).ok()).unwrap_or_default();
        let mut doors = Self { known, ..Self::default() };
        // The clock may have been set back.
        let date = env.net.date().as_secs() as u32;
        doors.known.iter_mut().for_each(|known| known.heard = known.heard.min(date));
        for door in invited {
            doors.learn(env, door.clone(), None);
        }
        doors.tell_the_links(&mut env.net);
        doors
    }

    pub fn url_of(&self, door: PeerId) -> Option<&DoorUrl> {
        self.known.iter().map(|it| &it.door).find(|it| it.peer.id == door).map(|it| &it.url)
    }

    /// Our own first, then the nearest.
    pub fn all(&self, net: &Net) -> impl Iterator<Item = Door> {
        let own = self.own.clone().map(|url| Door { peer: net.me.into(), url, is_trusted: true });
        let others = self.known.iter().filter(|it| !net.lineages.is_expelled(it.door.peer.id) && it.is_in_reach(net));
        own.into_iter().chain(others.map(|it| Door { is_trusted: it.is_trusted(net), ..it.door.clone() }))
    }

    pub fn expelled(&self, net: &Net) -> Vec<DoorUrl> {
        let doors = self.known.iter().map(|it| &it.door);
        doors.filter(|it| net.lineages.is_expelled(it.peer.id)).map(|it| it.url.clone()).collect()
    }

    pub fn for_an_invite(&self, net: &Net) -> Vec<Door> {
        let mut doors = Vec::from_iter(self.all(net));
        // A link needs one that is trusted, and best one that friends elsewhere can reach.
        if let Some(at) = (0..doors.len()).filter(|&at| doors[at].is_trusted).min_by_key(|&at| doors[at].url.is_local())
        {
            doors[..=at].rotate_right(1);
        }
        doors.truncate(IN_AN_INVITE);
        doors
    }

    /// If this peer is a door, it says so. Until both have been admitted, the other could not tell whether to trust it.
    pub fn greet(&mut self, net: &mut Net, to: &Contact) {
        if self.own.is_some() && net.lineages.own.is_some() && net.lineages.is_admitted(to.id) {
            self.tell(net, to);
        }
    }

    fn tell(&mut self, net: &mut Net, to: &Contact) {
        if self.told.len() < MAX_TOLD && !to.id.is_visitor() && self.told.insert(to.id) {
            let mut doors = Vec::from_iter(self.all(net));
            net.rng.shuffle(doors.get_mut(1 + TOLD..).unwrap_or_default());
            doors.truncate(1 + 2 * TOLD);
            net.send(to, Message::Doors(doors));
        }
    }

    pub fn on_told(&mut self, env: &mut Env, from: Contact, doors: Vec<Door>) {
        let is_door = doors.first().is_some_and(|door| door.peer.id == from.id);
        let lacks_some = self.known.iter().any(|known| doors.iter().all(|it| it.peer.id != known.door.peer.id));
        for door in doors.into_iter().take(1 + 2 * TOLD).filter(|door| door.url.is_valid()) {
            if self.own.is_some() && door.peer.id != env.net.me.id {
                self.tell(&mut env.net, &door.peer.contact());
            }
            self.learn(env, door, Some(from.id));
        }
        if is_door && lacks_some {
            self.tell(&mut env.net, &from);
        }
    }

    /// It is run by this player, by somebody above it in the tree of invites, or by the staff. An always-on machine has a key of
    /// its own, so in a small world a guest of any of those counts too.
    fn is_trusted(net: &Net, door: PeerId) -> bool {
        let is_above = |key: PeerId| {
            net.lineages.own.as_ref().is_some_and(|own| own.passes_through(key))
                || net.lineages.bans.staff().is_some_and(|staff| staff.includes(key))
        };
        let inviter = net.lineage(door).and_then(Lineage::inviter).map(Lineage::peer);
        let is_guest = || {
            net.overlay.len() < SMALL_WORLD
                && net.lineages.screening_of(door) == Screening::None
                && inviter.is_some_and(is_above)
        };
        !net.lineages.is_expelled(door) && (is_above(door) || is_guest())
    }

    /// Without a `teller`, it is from the invite.
    fn learn(&mut self, env: &mut Env, mut door: Door, teller: Option<PeerId>) {
        let (net, id) = (&mut env.net, door.peer.id);
        let is_first_hand = teller == Some(id);
        let told_by = teller.filter(|&it| !is_first_hand && door.is_trusted && Self::is_trusted(net, it));
        door.is_trusted = is_first_hand || door.is_trusted && teller.is_none();
        let old = self.known.iter().position(|it| it.door.peer.id == id);
        let is_better = |old: &Known| is_first_hand || old.heard == 0 && (door.is_trusted || told_by.is_some());
        if id == net.me.id || old.is_some_and(|at| !is_better(&self.known[at])) {
            return;
        }
        let old = old.map(|at| self.known.remove(at));
        door.is_trusted |= old.as_ref().is_some_and(|old| old.door.is_trusted && old.door.url == door.url);
        let is_news = old.as_ref().is_none_or(|old| old.door != door || old.heard == 0);
        let round_trip_ms = net.links.rough_rtt(id).map(in_ms);
        let heard = if is_first_hand { net.date().as_secs().max(1) as u32 } else { 0 };
        self.known.push(Known { door, told_by, heard, round_trip_ms });
        self.rank(net);
        if is_news {
            env.disk.put_casually(Record::Doors, encode(&self.known));
            env.disk.hurry();
        }
    }

    fn rank(&mut self, net: &mut Net) {
        // No number of strangers' doors can push out those for visitors.
        self.known.sort_by_key(|it| (!it.is_trusted(net), Reverse(it.heard)));
        self.known.truncate(if self.own.is_some() { MAX_KNOWN_BY_A_DOOR } else { MAX_KNOWN });
        let latest = self.known.iter().map(|it| it.heard).max().unwrap_or(0);
        self.known.sort_by_key(|it| (latest - it.heard > STALE, it.round_trip_ms.unwrap_or(u16::MAX)));
        self.tell_the_links(net);
    }

    fn tell_the_links(&self, net: &mut Net) {
        if self.own.is_none() && net.identity.lender().is_none() {
            let is_of_use = |it: &&Known| it.is_in_reach(net) && !self.gone.contains_key(&it.door.peer.id);
            let of_use = Vec::from_iter(self.known.iter().filter(is_of_use));
            net.links.set_doors(of_use.into_iter().map(|it| it.door.peer.contact()));
        }
    }

    /// A peer of a successor keeps silent to an address that has heard its news, so that nobody counts on its vote. Each
    /// WebSocket has a new address, so a door cannot do that, and we must not call it.
    pub fn on_gone_to_a_successor(&mut self, net: &mut Net, peer: PeerId) {
        if self.url_of(peer).is_some() {
            self.gone.insert(peer, net.now);
            self.tell_the_links(net);
        }
    }

    pub fn open(&mut self, net: &mut Net, url: DoorUrl) {
        self.own = Some(url);
        net.links.set_doors(std::iter::empty());
    }

    /// It has forgotten what it was told, and may be a door no more.
    pub fn on_restart(&mut self, net: &mut Net, peer: PeerId) {
        self.told.remove(&peer);
        if let Some(known) = self.known.iter_mut().find(|it| it.door.peer.id == peer) {
            known.heard = 0;
            self.rank(net);
        }
    }

    /// Now and then. A message may be lost with its connection, so everybody is told again, and a door may come back.
    pub fn forget_the_past(&mut self, net: &mut Net) {
        self.told.clear();
        if self.gone.extract_if(|_, since| net.now - *since >= GONE_FOR).count() > 0 {
            self.tell_the_links(net);
        }
    }
}
