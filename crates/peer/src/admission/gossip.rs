//! Spreads expulsions. News is pushed to a few contacts, who push it on. Whoever misses that, by being offline or cut off,
//! catches up by comparing digests: with everybody to whom it shows its lineage, and every few seconds with one peer to
//! which a connection is open anyway. In a world where nobody has been expelled, nothing is sent.

use std::time::Duration;

use wire::{Contact, Hash, Time, encode, encoded_len};

use crate::env::{Env, Expulsion, ExpulsionId, Net, Record};
use crate::message::{AdmissionTalk, MAX_EXPULSION_BYTES, Message};

/// News misses about one peer in three thousand, which then has it at the next comparison.
const FANOUT: usize = 8;
/// A dozen tries in the minute that is promised.
const COMPARE_EVERY: Duration = Duration::from_secs(5);
/// A peer that is behind hears so from many at once, and need fetch from only one.
const FETCH_GAP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Gossip {
    compare_at: Time,
    fetch_at: Time,
}

impl Gossip {
    pub fn tend(&mut self, net: &mut Net) {
        let Some(digest) = net.lineages.expulsions.digest().filter(|_| net.now >= self.compare_at) else { return };
        self.compare_at = net.now + COMPARE_EVERY;
        let known = net.lineages.known().map(|lineage| lineage.peer());
        let warm: Vec<_> = known.filter(|&peer| net.links.is_warm(net.now, peer)).collect();
        if let Some(contact) = net.rng.choice(warm).and_then(|peer| net.links.contact(peer)) {
            send(net, &contact, AdmissionTalk::Digest(Some(digest)));
        }
    }

    pub fn on_digest(&mut self, net: &mut Net, from: Contact, theirs: Option<Hash>) {
        let expulsions = &net.lineages.expulsions;
        if theirs == expulsions.digest() {
        } else if theirs.is_none() {
            // It has nothing to give, and can ask when it is ready.
            send(net, &from, AdmissionTalk::Digest(expulsions.digest()));
        } else if net.now >= self.fetch_at {
            self.fetch_at = net.now + FETCH_GAP;
            send(net, &from, AdmissionTalk::Have { ids: expulsions.ids(), answer: true });
        }
    }

    pub fn on_have(&mut self, net: &mut Net, from: Contact, theirs: &[ExpulsionId], answer: bool) {
        let (ids, missing) = (net.lineages.expulsions.ids(), one_message(net.lineages.expulsions.except(theirs)));
        if !missing.is_empty() {
            send(net, &from, AdmissionTalk::Expulsions { expulsions: missing, is_news: false });
        }
        if answer && theirs.iter().any(|id| ids.binary_search(id).is_err()) {
            send(net, &from, AdmissionTalk::Have { ids, answer: false });
        }
    }

    /// Takes in expulsions, which `from` has sent or this peer has signed. Returns whether any was new.
    pub fn learn(&mut self, env: &mut Env, from: Contact, expulsions: &[Expulsion], is_news: bool) -> bool {
        let net = &mut env.net;
        let admitted: Vec<_> =
            net.lineages.known().map(|it| it.peer()).filter(|&it| !net.lineages.is_expelled(it)).collect();
        let news = one_message(net.lineages.expulsions.merge(&net.world, expulsions).into_iter());
        if news.is_empty() {
            return false;
        }
        env.disk.put_casually(Record::Expulsions, encode(&Vec::from_iter(net.lineages.expulsions.except(&[]))));
        env.disk.hurry();

        // The expelled are told too, so that their players know, and their coordinators hand over.
        let expelled: Vec<_> = admitted.into_iter().filter(|&peer| net.lineages.is_expelled(peer)).collect();
        expelled.iter().for_each(|&peer| net.overlay.remove(peer));
        let warm = expelled.into_iter().filter(|&peer| net.links.is_warm(net.now, peer));
        let mut told: Vec<_> = warm.filter_map(|peer| net.links.contact(peer)).take(FANOUT).collect();
        // Even what is old to the sender may be new on this side of a partition that has just healed.
        told.extend(net.rng.choose_multiple(net.overlay.contacts().into_iter().take(net.overlay.len()), FANOUT));
        for contact in told.iter().filter(|contact| contact.id != from.id) {
            send(net, contact, AdmissionTalk::Expulsions { expulsions: news.clone(), is_news: true });
        }
        if !is_news {
            // There may be more than one message holds.
            send(net, &from, AdmissionTalk::Have { ids: net.lineages.expulsions.ids(), answer: false });
        }
        true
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
