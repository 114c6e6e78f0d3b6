//! The other peers of a small world: their names, when each was last seen, and what it ran. It is only for telling people for whom
//! a cell or a release waits, so nothing else depends on it, and nobody's word is checked.
//!
//! Peers that meet swap what they know, since a voter may be somebody whom this peer has never met.

use std::collections::{BTreeMap, BTreeSet};

use group::Standing;
use protocol::{Friend, FriendsRelease};
use wire::{Bytes, Contact, PeerId, Time, decode, decode_head, encode};

use crate::disk::Record;
use crate::env::Env;
use crate::message::Message;
use crate::net::Net;
use crate::sizes::SMALL_WORLD;

/// Those who have been away longest make room.
const MAX_FRIENDS: usize = 2 * SMALL_WORLD;
/// In characters.
const MAX_NAME: usize = 40;
/// Until then a newcomer cannot tell whether the world is small.
const FIRST_ANSWERS: std::time::Duration = std::time::Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Friends {
    /// This peer too.
    known: BTreeMap<PeerId, Friend>,
    /// The latest rules of each one's program, if it has been seen with this protocol.
    rules: BTreeMap<PeerId, u16>,
    /// Those who were online at the last round, and have been told all that we knew when they came.
    online: BTreeSet<PeerId>,
    /// The Unix time of the peer's own time zero, if the shell has said.
    epoch: Option<u64>,
    is_unsaved: bool,
}

/// Unlike its standing alone, this is false of a peer that has yet to be tried.
pub(crate) fn is_online(net: &Net, peer: PeerId) -> bool {
    peer == net.me.id || net.links.heard(peer) && net.standing(peer) != Standing::Down
}

/// Those in a stored record, and their rules. Before disk format 19 it ended without those.
pub(crate) fn read_record(record: &[u8]) -> Option<(Vec<Friend>, BTreeMap<PeerId, u16>)> {
    let (known, rest) = decode_head(record).ok()?;
    Some((known, decode(rest).unwrap_or_default()))
}

impl Friends {
    /// `name` is this peer's, until its avatar has been seen to have one.
    pub fn load(record: Option<&Bytes>, me: PeerId, name: &str) -> Self {
        let (known, rules) = record.and_then(|record| read_record(record)).unwrap_or_default();
        let known = known.into_iter().map(|it| (it.peer, it)).collect();
        let mut friends = Self { known, rules, ..Self::default() };
        if friends.get(me).name.is_none() {
            friends.rename(me, name);
        }
        friends
    }

    pub fn save(&mut self, env: &mut Env) {
        env.disk.put_casually(Record::Friends, encode(&(Vec::from_iter(self.known.values()), &self.rules)));
        self.is_unsaved = false;
    }

    pub fn set_wall_clock(&mut self, now: Time, unix_seconds: u64) {
        self.epoch = Some(unix_seconds.saturating_sub((now - Time(0)).as_secs()));
    }

    fn wall_time(&self, now: Time) -> Option<u64> {
        self.epoch.map(|epoch| epoch + (now - Time(0)).as_secs())
    }

    pub fn get(&self, peer: PeerId) -> Friend {
        self.known.get(&peer).cloned().unwrap_or(Friend { peer, name: None, last_seen: None })
    }

    pub fn absent(&self, net: &Net) -> Vec<PeerId> {
        self.known.keys().copied().filter(|&peer| !is_online(net, peer)).collect()
    }

    pub fn releases(&self, net: &Net) -> Vec<FriendsRelease> {
        let apart = BTreeMap::from_iter(net.links.other_releases(net.now).filter(|(peer, _)| !is_online(net, *peer)));
        let known = self.known.keys().filter(|_| net.overlay.len() < SMALL_WORLD);
        let mut peers = BTreeSet::from_iter(known.chain(apart.keys()).copied());
        peers.retain(|&peer| peer != net.me.id && !net.is_barred(peer));
        let release = |peer| FriendsRelease {
            friend: self.get(peer),
            is_online: is_online(net, peer),
            rules: self.rules.get(&peer).copied(),
            cannot_talk: apart.contains_key(&peer),
            protocol: apart.get(&peer).copied().flatten(),
        };
        peers.into_iter().map(release).collect()
    }

    fn note_rules(&mut self, peer: PeerId, rules: u16) {
        if rules > 0 && self.known.contains_key(&peer) {
            self.is_unsaved |= self.rules.insert(peer, rules) != Some(rules);
        }
    }

    fn entry(&mut self, peer: PeerId) -> &mut Friend {
        self.known.entry(peer).or_insert(Friend { peer, name: None, last_seen: None })
    }

    /// Returns whether that is news.
    fn rename(&mut self, peer: PeerId, name: &str) -> bool {
        let name = Some(name.chars().filter(|&c| wire::printable(c)).take(MAX_NAME).collect())
            .filter(|name: &String| !name.is_empty());
        let is_news = name.is_some() && self.get(peer).name != name;
        if is_news {
            (self.entry(peer).name, self.is_unsaved) = (name, true);
        }
        is_news
    }

    /// A round of chores. `name` is that of this peer's avatar, if it is in sight.
    ///
    /// After a sleep all still count as online, so nobody is seen who has not been heard since `caught_up_at`.
    pub fn tend(&mut self, env: &mut Env, name: Option<String>, caught_up_at: Time) {
        let is_renamed = name.is_some_and(|name| self.rename(env.net.me.id, &name));
        if is_renamed {
            self.save(env);
        }
        let net = &mut env.net;
        if net.overlay.len() >= SMALL_WORLD
            || net.overlay.is_new_among_many()
            || net.lineages.own.is_none() && net.now - net.booted < FIRST_ANSWERS
        {
            return;
        }
        let mut online = net.acquaintances();
        online.retain(|contact| is_online(net, contact.id));
        let before = std::mem::replace(&mut self.online, online.iter().map(|contact| contact.id).collect());
        let wall_time = self.wall_time(net.now);
        for contact in online.iter().filter(|it| net.links.heard_at(it.id) >= Some(caught_up_at)).chain([&net.me]) {
            self.entry(contact.id).last_seen = wall_time;
            self.note_rules(contact.id, net.vitals(contact.id).rules);
        }
        self.make_room(net.me.id);
        for contact in online {
            let (is_new, is_nameless) = (!before.contains(&contact.id), self.get(contact.id).name.is_none());
            if is_new || is_renamed {
                self.tell(net, contact, is_new && is_nameless);
            }
        }
        // Otherwise the times are saved with the contacts, every two minutes.
        if self.is_unsaved || before != self.online {
            self.save(env);
        }
    }

    /// It has restarted, and may have lost what it was told.
    pub fn on_restart(&mut self, peer: PeerId) {
        self.online.remove(&peer);
    }

    fn tell(&self, net: &mut Net, to: Contact, answer: bool) {
        let rules =
            |peer| if peer == net.me.id { Some(net.vitals(peer).rules) } else { self.rules.get(&peer).copied() };
        let known = self.known.values().map(|it| (it.clone(), rules(it.peer))).collect();
        net.send(&to, Message::Friends { known, answer });
    }

    pub fn on_told(&mut self, net: &mut Net, from: Contact, theirs: Vec<(Friend, Option<u16>)>, answer: bool) {
        let (me, wall_time) = (net.me.id, self.wall_time(net.now));
        let others = theirs.into_iter().take(MAX_FRIENDS).filter(|(it, _)| it.peer != me);
        for (Friend { peer, name, last_seen }, rules) in others {
            // Their clock may be ahead of ours.
            let (known, last_seen) = (self.get(peer), last_seen.min(wall_time));
            if peer == from.id || known.name.is_none() || last_seen > known.last_seen && !self.online.contains(&peer) {
                self.rename(peer, &name.unwrap_or_default());
            }
            if last_seen > known.last_seen {
                (self.entry(peer).last_seen, self.is_unsaved) = (last_seen, true);
            }
            if peer == from.id || rules > self.rules.get(&peer).copied() && !self.online.contains(&peer) {
                self.note_rules(peer, rules.unwrap_or(0));
            }
        }
        self.make_room(me);
        if answer {
            self.tell(net, from, false);
        }
    }

    fn make_room(&mut self, me: PeerId) {
        while self.known.len() > MAX_FRIENDS {
            let others = self.known.values().filter(|friend| friend.peer != me);
            let longest_away = others.min_by_key(|friend| friend.last_seen).map(|friend| friend.peer);
            longest_away.inspect(|peer| _ = self.known.remove(peer));
        }
        self.rules.retain(|peer, _| self.known.contains_key(peer));
    }
}
