//! The successors that a peer has heard of. It shows them to its player and tells its friends, and does nothing else.
//!
//! A [rival](super::rivals) is not passed on. It is kept with those who have told of it, until they have all come here.

use std::collections::BTreeMap;
use std::time::Duration;

use link::Class;
use protocol::{Obstacle, Successor};
use wire::{Blob, Bytes, CellId, Contact, Lineage, PeerId, Set, Time, Version, World, decode, encode};

use super::Holdings;
use super::announcer::reminder;
use super::rivals::{Ancestors, best_first};
use crate::Effect;
use crate::backup::Tip;
use crate::disk::Record;
use crate::env::Env;
use crate::friends::is_online;
use crate::host::Host;
use crate::lineages::Lineages;
use crate::message::{Message, Notice, SuccessorTalk};
use crate::net::Net;
use crate::sizes::SMALL_WORLD;

/// Each founder has one place, and those nearest to the root of the invitation tree keep theirs.
const MAX_SUCCESSORS: usize = 4;
const MAX_CONTACTS: usize = 8;
const MAX_NAME: usize = 40;
/// A member can sign news without end, and each is a write.
const BETWEEN_WRITES: Duration = Duration::from_secs(10);
/// To read a sleeping cell is to replay its log.
const READS_A_ROUND: usize = 32;
/// A reminder is one datagram, which nobody acknowledges.
const REMINDERS: u8 = 3;

#[derive(Clone)]
pub(crate) struct Verified {
    founder: Lineage,
    pub notice: Notice,
    /// For a rival, the world that both succeed.
    pub shared: Option<World>,
}

#[derive(Default)]
pub(crate) struct Heard {
    ancestors: Ancestors,
    notices: Vec<Verified>,
    /// The friends who have them all.
    told: Set<PeerId>,
    /// How far each replica had got when it was last read.
    versions: BTreeMap<CellId, (Tip, Version)>,
    has_read_all: bool,
    /// What the whole folder has, as the shell has read it.
    copied: Option<Box<Holdings>>,
    awaits_copies: bool,
    /// How many more times it asks to be told again.
    reminders: u8,
    is_unwritten: bool,
    write_at: Time,
}

impl Heard {
    pub fn load(world: &World, record: Option<&Bytes>, announcements: Option<&Bytes>) -> Self {
        let notices: Vec<Notice> = record.and_then(|it| decode(it).ok()).unwrap_or_default();
        let heard = Self { ancestors: Ancestors::load(announcements), ..Self::default() };
        Self { notices: notices.into_iter().filter_map(|it| heard.verify(world, it)).collect(), ..heard }
    }

    fn verify(&self, world: &World, notice: Notice) -> Option<Verified> {
        let as_rival = || self.ancestors.verify_rival(world, &notice).map(|(founder, shared)| (founder, Some(shared)));
        let (founder, shared) = notice.verify(world).map(|founder| (founder, None)).or_else(as_rival)?;
        Some(Verified { founder, notice, shared })
    }

    /// An expulsion or a ban may come after the news, and a ban may end.
    pub fn notices<'a>(&'a self, lineages: &'a Lineages) -> impl Iterator<Item = &'a Verified> {
        self.notices.iter().filter(|it| !lineages.is_out(&it.founder))
    }

    pub fn on_talk(&mut self, env: &mut Env, host: &Host, from: Contact, talk: SuccessorTalk) {
        match talk {
            SuccessorTalk::Heard if env.net.lineages.is_admitted(from.id) && self.told.len() < 2 * SMALL_WORLD => {
                self.told.insert(from.id);
            }
            SuccessorTalk::Heard => {}
            SuccessorTalk::Notice(notice) => {
                env.net.send(&from, Message::Successor(SuccessorTalk::Heard));
                if self.learn(&env.net, from, *notice) {
                    self.is_unwritten = true;
                    self.tend(env, host);
                }
            }
        }
    }

    /// It has come by the links of an earlier world.
    pub(super) fn on_announced(&mut self, net: &Net, from: Contact, notice: Notice) {
        self.is_unwritten |= self.learn(net, from, notice);
    }

    /// Returns whether anything was new.
    fn learn(&mut self, net: &Net, from: Contact, notice: Notice) -> bool {
        let is_member = |founder: &Lineage| net.lineages.expulsions.expeller(founder).is_none();
        let verified = self.verify(&net.world, notice).filter(|it| is_member(&it.founder));
        let Some(Verified { founder, mut notice, shared }) = verified else { return false };
        // A teller who is alone in its world does not know where others see it.
        if notice.contacts.first().is_some_and(|it| it.id == from.id && it.via.is_none()) {
            notice.contacts[0] = from;
        }
        notice.contacts.retain(|it| shared.is_none() || it.id == from.id);
        let earlier = self.notices.iter().find(|it| it.founder.peer() == founder.peer());
        if shared.is_some() && earlier.is_some_and(|it| it.shared.is_none()) {
            return false;
        }
        let earlier = earlier.filter(|it| it.shared.is_some() == shared.is_some()).map(|it| &it.notice);
        let recency = |it: &Notice| (it.news.successor.generation, it.news.date, it.news.successor.id());
        if earlier.is_some_and(|it| recency(it) > recency(&notice)) {
            return false;
        }
        let known = earlier.filter(|it| it.news == notice.news);
        let kept = known.map_or(&[][..], |it| &it.contacts);
        // Nobody signs the addresses, so only the founder can displace those of others.
        let mut contacts = if from.id == founder.peer() || shared.is_some() {
            [&notice.contacts, kept]
        } else {
            [kept, &notice.contacts]
        }
        .concat();
        let mut seen = Set::default();
        contacts.retain(|it| seen.insert(it.id) && seen.len() <= MAX_CONTACTS);
        notice.contacts = contacts;
        match known {
            Some(known) if *known == notice => return false,
            Some(_) => {}
            None => self.told.clear(),
        }
        self.notices.retain(|other| other.founder.peer() != founder.peer());
        self.notices.push(Verified { founder, notice, shared });
        self.notices.sort_by_key(|it| (net.lineages.is_out(&it.founder), it.shared.is_some(), it.founder.depth()));
        self.notices.truncate(MAX_SUCCESSORS);
        true
    }

    fn forget_deserted_rivals(&mut self, net: &Net) {
        let is_here = |it: &mut Contact| is_online(net, it.id) && net.lineages.of(it.id).is_some();
        for rival in self.notices.iter_mut().filter(|it| it.shared.is_some()) {
            self.is_unwritten |= rival.notice.contacts.extract_if(.., is_here).count() > 0;
        }
        self.notices.retain(|it| it.shared.is_none() || !it.notice.contacts.is_empty());
    }

    /// It may have lost what it was told.
    pub fn on_restart(&mut self, peer: PeerId) {
        self.told.remove(&peer);
    }

    pub fn expect_copies(&mut self) {
        self.awaits_copies = true;
    }

    pub fn on_copies_read(&mut self, holdings: Box<Holdings>) {
        self.awaits_copies = false;
        if !holdings.is_empty() {
            (self.copied, self.has_read_all) = (Some(holdings), true);
        }
    }

    pub fn ask_again(&mut self) {
        self.reminders = REMINDERS;
    }

    fn remind(&mut self, net: &mut Net) {
        if self.reminders > 0 {
            self.reminders -= 1;
            let datagram = reminder(&net.world, net.me.id).0;
            let known = net.overlay.address_book().iter().take(SMALL_WORLD);
            net.effects.extend(known.map(|it| Effect::Transmit { to: it.addr, datagram: datagram.into() }));
        }
    }

    /// A round of chores.
    pub fn tend(&mut self, env: &mut Env, host: &Host) {
        self.forget_deserted_rivals(&env.net);
        if env.net.now >= self.write_at {
            self.save(env);
        }
        if self.notices.iter().all(|it| it.shared.is_some()) {
            return self.remind(&mut env.net);
        }
        let mut unread = host.tips();
        unread.retain(|(cell, tip)| self.versions.get(cell).is_none_or(|(read, _)| read != tip));
        env.net.rng.shuffle(&mut unread);
        for &(cell, tip) in unread.iter().take(READS_A_ROUND) {
            self.versions.insert(cell, (tip, host.read(env, cell, |state| state.version).unwrap_or_default()));
        }
        self.has_read_all |= unread.iter().all(|(cell, _)| self.versions.contains_key(cell));
        self.tell_a_friend(&mut env.net);
    }

    pub fn save(&mut self, env: &mut Env) {
        if std::mem::take(&mut self.is_unwritten) {
            env.disk
                .put_casually(Record::Successors, encode(&Vec::from_iter(self.notices.iter().map(|it| &it.notice))));
            env.disk.hurry();
            self.write_at = env.net.now + BETWEEN_WRITES;
        }
    }

    /// Among strangers one guest could put a notice before thousands, so there it reaches only those whom its peers meet.
    fn tell_a_friend(&self, net: &mut Net) {
        if net.overlay.len() >= SMALL_WORLD || !net.links.wait(net.now, Class::Repair).is_zero() {
            return;
        }
        let mut untold = net.acquaintances();
        untold.retain(|it| !self.told.contains(&it.id) && net.is_responsive(it.id) && net.lineages.is_admitted(it.id));
        let Some(friend) = net.rng.choice(untold) else { return };
        let successors = self.notices(&net.lineages).filter(|it| it.shared.is_none());
        for notice in Vec::from_iter(successors.map(|it| it.notice.clone())) {
            let message = Message::Successor(SuccessorTalk::Notice(Box::new(notice)));
            net.send_as(Class::Repair, &friend, message, Blob::default());
        }
    }

    /// None until it can say all that following would lose.
    pub fn status(&self, net: &Net) -> Vec<Successor> {
        let holdings = || {
            let mut holdings = self.copied.as_deref().cloned().unwrap_or_default();
            self.versions.iter().for_each(|(&cell, &(_, version))| holdings.raise(cell, version));
            holdings
        };
        let knows_the_loss = self.has_read_all && !self.awaits_copies;
        let is_shown = |it: &&Verified| (knows_the_loss || it.shared.is_some()) && net.lineages.is_admitted(net.me.id);
        let shown = best_first(self.notices(&net.lineages).filter(is_shown));
        shown.iter().map(|it| describe(it, self.ancestors.obstacle(it, &shown), net.me.id, &holdings())).collect()
    }
}

pub(super) fn describe(heard: &Verified, obstacle: Option<Obstacle>, player: PeerId, holdings: &Holdings) -> Successor {
    let (news, is_rival) = (&heard.notice.news, heard.shared.is_some());
    Successor {
        world: news.successor.id(),
        founder: news.founder.peer(),
        founder_name: news.name.chars().filter(|&it| wire::printable(it)).take(MAX_NAME).collect(),
        founded: news.date,
        last_played: news.last_played,
        loss: news.inventory.as_ref().filter(|_| !is_rival).map(|it| holdings.loss(player, it)),
        is_rival,
        obstacle,
    }
}
