//! Spreads expulsions. News is pushed to a few contacts, who push it on. Whoever misses that, by being offline or cut off,
//! catches up by comparing digests: with everybody to whom it shows its lineage, and every few seconds with one peer to
//! which a connection is open anyway. In a world where nobody has been expelled, nothing is sent.
//!
//! Anybody who was invited can sign expulsions of nobody without end. So all that they cost is paced, and what one peer
//! asks for is charged to that peer alone.

use std::time::Duration;

use wire::{Contact, Hash, Map, PeerId, Time, encode, encoded_len};

use crate::disk::{Disk, Record};
use crate::env::Env;
use crate::message::{AdmissionTalk, Expulsion, ExpulsionId, MAX_EXPULSION_BYTES, Message};
use crate::net::Net;

/// News misses about one peer in three thousand, which then has it at the next comparison.
const FANOUT: usize = 8;
/// A dozen tries in the minute that is promised.
const COMPARE_EVERY: Duration = Duration::from_secs(5);
/// In bytes a second: of pushing news, of comparing with one peer, and of writing the set. Each is a small part of a
/// home's uplink, or of what a disk bears for years.
const PUSH_RATE: usize = 8 << 10;
const COMPARE_RATE: usize = 12 << 10;
const WRITE_RATE: usize = 32 << 10;
/// Enough for several expulsions at once.
const CREDIT: Duration = Duration::from_secs(4);
/// A long expulsion is pushed to fewer, so that the next need not wait long.
const MAX_PUSH: usize = 32 << 10;
/// Any more are left to comparisons.
const MAX_UNPUSHED: usize = 16;

#[derive(Default)]
pub(crate) struct Gossip {
    compare_at: Time,
    /// With who told of each.
    unpushed: Map<ExpulsionId, PeerId>,
    is_unwritten: bool,
    pushing: Debt,
    writing: Debt,
    comparing: Map<PeerId, Debt>,
}

/// When the bytes so far will have been paid for.
#[derive(Default)]
struct Debt(Time);

impl Debt {
    fn has_credit(&self, now: Time) -> bool {
        self.0 - now <= CREDIT
    }

    fn add(&mut self, now: Time, bytes: usize, rate: usize) {
        self.0 = self.0.max(now) + Duration::from_millis((bytes * 1000 / rate) as u64);
    }
}

impl Gossip {
    pub fn tend(&mut self, net: &mut Net, disk: &mut Disk) {
        self.push(net);
        self.write(net, disk, false);
        self.comparing.retain(|_, debt| net.now < debt.0);
        let Some(digest) = net.lineages.expulsions.digest().filter(|_| net.now >= self.compare_at) else { return };
        self.compare_at = net.now + COMPARE_EVERY;
        if let Some(contact) = net.any_warm_acquaintance() {
            send(net, &contact, AdmissionTalk::Digest(Some(digest)));
        }
    }

    pub fn on_digest(&mut self, net: &mut Net, from: Contact, theirs: Option<Hash>) {
        let expulsions = &net.lineages.expulsions;
        if theirs == expulsions.digest() {
        } else if theirs.is_none() {
            // It has nothing to give, and can ask when it is ready.
            send(net, &from, AdmissionTalk::Digest(expulsions.digest()));
        } else if net.lineages.of(from.id).is_none() {
            // Its digest comes again with its lineage.
            net.ask_lineage(&from);
        } else if self.may_compare(net.now, from.id) {
            self.compare(net, &from, AdmissionTalk::Have { ids: expulsions.ids(), answer: true });
        }
    }

    pub fn on_have(&mut self, net: &mut Net, from: Contact, theirs: &[ExpulsionId], answer: bool) {
        if !self.may_compare(net.now, from.id) {
            return;
        }
        let (ids, missing) = (net.lineages.expulsions.ids(), one_message(net.lineages.expulsions.except(theirs)));
        if !missing.is_empty() {
            self.compare(net, &from, AdmissionTalk::Expulsions { expulsions: missing, is_news: false });
        }
        if answer && theirs.iter().any(|id| ids.binary_search(id).is_err()) {
            self.compare(net, &from, AdmissionTalk::Have { ids, answer: false });
        }
    }

    /// Takes in expulsions, which `from` has sent or this peer has signed. Returns whether any was new.
    pub fn learn(&mut self, env: &mut Env, from: Contact, expulsions: &[Expulsion], is_news: bool) -> bool {
        let Env { net, disk, .. } = env;
        let admitted: Vec<_> =
            net.lineages.by_peer().map(|(peer, _)| peer).filter(|&it| !net.lineages.is_expelled(it)).collect();
        let before = net.lineages.expulsions.ids();
        let taken = if from.id == net.me.id { expulsions } else { &one_message(expulsions.iter().cloned()) };
        let news = net.lineages.expulsions.merge(&net.world, taken);
        if news.is_empty() {
            return false;
        }
        self.is_unwritten = true;
        self.write(net, disk, from.id == net.me.id);

        // The expelled are told too, so that their players know, and their coordinators hand over.
        let expelled: Vec<_> = admitted.into_iter().filter(|&peer| net.lineages.is_expelled(peer)).collect();
        expelled.iter().for_each(|&peer| super::gate::shut_out(net, peer));
        let warm = expelled.into_iter().filter(|&peer| peer != from.id && net.links.is_warm(net.now, peer));
        for contact in Vec::from_iter(warm.filter_map(|peer| net.links.contact(peer)).take(FANOUT)) {
            send(net, &contact, AdmissionTalk::Expulsions { expulsions: news.clone(), is_news: true });
        }
        // Even what is old to the sender may be new on this side of a partition that has just healed.
        let ids = net.lineages.expulsions.ids();
        self.unpushed.extend(ids.iter().filter(|id| before.binary_search(id).is_err()).map(|id| (*id, from.id)));
        self.push(net);
        if !is_news && self.may_compare(net.now, from.id) {
            // There may be more than one message holds.
            self.compare(net, &from, AdmissionTalk::Have { ids, answer: false });
        }
        true
    }

    fn push(&mut self, net: &mut Net) {
        if self.unpushed.is_empty() {
            return;
        }
        let unpushed = std::mem::take(&mut self.unpushed);
        let due =
            net.lineages.expulsions.in_turn(|id| unpushed.contains_key(id)).map(|(id, it)| (id, unpushed[&id], it));
        for (id, teller, expulsion) in Vec::from_iter(due.take(MAX_UNPUSHED)) {
            if !self.pushing.has_credit(net.now) {
                self.unpushed.insert(id, teller);
                continue;
            }
            let (len, contacts) = (encoded_len(&expulsion), net.overlay.contacts().into_iter().take(net.overlay.len()));
            for contact in net.rng.choose_multiple(contacts.filter(|it| it.id != teller), FANOUT.min(MAX_PUSH / len)) {
                self.pushing.add(net.now, len, PUSH_RATE);
                send(net, &contact, AdmissionTalk::Expulsions { expulsions: vec![expulsion.clone()], is_news: true });
            }
        }
    }

    /// What another peer told of can be had again. What this one has signed cannot wait.
    fn write(&mut self, net: &Net, disk: &mut Disk, is_own: bool) {
        if self.is_unwritten && (is_own || self.writing.has_credit(net.now)) {
            let record = encode(&net.lineages.expulsions.stored());
            self.is_unwritten = false;
            self.writing.add(net.now, record.len(), WRITE_RATE);
            disk.put_casually(Record::Expulsions, record);
            disk.hurry();
        }
    }

    fn may_compare(&self, now: Time, with: PeerId) -> bool {
        self.comparing.get(&with).is_none_or(|debt| debt.has_credit(now))
    }

    fn compare(&mut self, net: &mut Net, with: &Contact, talk: AdmissionTalk) {
        self.comparing.entry(with.id).or_default().add(net.now, encoded_len(&talk), COMPARE_RATE);
        send(net, with, talk);
    }
}

fn one_message(expulsions: impl Iterator<Item = Expulsion>) -> Vec<Expulsion> {
    let mut bytes = 0;
    let fits = |expulsion: &Expulsion| {
        bytes += encoded_len(expulsion);
        bytes <= MAX_EXPULSION_BYTES
    };
    expulsions.take_while(fits).collect()
}

fn send(net: &mut Net, to: &Contact, talk: AdmissionTalk) {
    net.send(to, Message::Admission(talk));
}
