//! Spreads bans. News is pushed to a few peers, who push it on. Whoever lacks more finds that out from a digest, and then
//! fetches the buckets that differ from one peer, a few a second. In a world without moderation, nothing is sent.

use std::collections::BTreeMap;
use std::time::Duration;

use wire::{Contact, PeerId, Rank, Time};

use super::ban_poll::{Asker, BanPoll, Completeness};
use crate::lineages::bans::BUCKETS;
use crate::message::{AdmissionTalk, BanPage, BanTalk, Message};
use crate::net::Net;

/// Peers to which a connection is open. One more is drawn from the routing table, so that news leaves the neighbourhood.
const FANOUT: usize = 3;
/// Any more are left to comparisons.
const MAX_PUSHED: usize = 4;
const COMPARE_EVERY: Duration = Duration::from_secs(5);
/// So 100,000 bans take about a minute, and 250 kbit/s of what their sender has to spare.
const BUCKETS_A_ROUND: usize = 2;
/// In one message. The rest of a fuller bucket comes after the next comparison.
const MAX_PAGES: usize = 24;
/// A source that has given nothing new for this long is dropped.
const PATIENCE: Duration = Duration::from_secs(4);
/// An outgoing signer's rulings count for at least so long. It is time for a few comparisons, which bring the founder's tally.
const HANDOVER: Duration = Duration::from_secs(15);
/// Any more backups wait for their turn.
const MAX_POLLS: usize = 256;

#[derive(Default)]
pub(crate) struct BanSync {
    compare_at: Time,
    unpushed: Vec<BanPage>,
    fetch: Option<Fetch>,
    polls: BTreeMap<Asker, BanPoll>,
    /// The outgoing signers, and since when they have been those.
    outgoing: (Vec<PeerId>, Time),
}

struct Fetch {
    from: Contact,
    buckets: Vec<u8>,
    until: Time,
    has_brought_news: bool,
}

impl BanSync {
    /// Begins a poll, or asks again those who have yet to agree. `also` is asked too.
    pub fn poll(&mut self, net: &mut Net, asker: Asker, also: Option<Contact>) {
        if asker != Asker::Signer && self.polls.len() >= MAX_POLLS && !self.polls.contains_key(&asker) {
            return;
        }
        let source = self.fetch.as_ref().map(|it| it.from.id);
        let poll = self.polls.entry(asker).or_insert_with(|| BanPoll::new(net, asker));
        for peer in poll.due(net, also) {
            // A lineage comes with the digest of the expulsions, even if there are none.
            (asker != Asker::Signer).then(|| net.send(&peer, Message::Admission(AdmissionTalk::Who)));
            (Some(peer.id) != source).then(|| compare(net, &peer, true));
        }
        source.inspect(|&source| poll.on_rulings(source, true));
    }

    /// `from` has shown which expulsions it has.
    pub fn on_expulsions(&mut self, from: PeerId, has_more: bool) {
        self.polls.values_mut().for_each(|poll| poll.on_expulsions(from, has_more));
    }

    pub fn completeness(&self, net: &Net, asker: Asker) -> Completeness {
        match self.polls.get(&asker) {
            Some(_) if self.fetch.as_ref().is_some_and(|it| it.has_brought_news) => Completeness::Lacking,
            Some(poll) => poll.completeness(net),
            None => Completeness::Unknown,
        }
    }

    pub fn end_poll(&mut self, asker: Asker) {
        self.polls.remove(&asker);
    }

    /// They are pushed in the next round.
    pub fn spread(&mut self, pages: impl IntoIterator<Item = BanPage>) {
        self.unpushed.extend(pages);
        self.unpushed.drain(..self.unpushed.len().saturating_sub(MAX_PUSHED));
    }

    /// A round of chores.
    pub fn tend(&mut self, net: &mut Net) {
        self.push(net);
        self.fetch(net);
        self.polls.retain(|_, poll| !poll.is_abandoned(net.now));
        let outgoing = net.lineages.bans.outgoing();
        if outgoing != self.outgoing.0 {
            self.outgoing = (outgoing, net.now);
        }
        if net.now >= self.compare_at && !self.outgoing.0.is_empty() {
            self.compare_at = net.now + COMPARE_EVERY;
            net.any_warm_acquaintance().inspect(|peer| compare(net, peer, true));
        } else if net.now >= self.compare_at && net.lineages.bans.digest() != 0 {
            self.compare_at = net.now + COMPARE_EVERY;
            net.any_warm_acquaintance().inspect(|peer| offer(net, peer));
        }
    }

    /// Returns whether who is banned may have changed.
    pub fn on_talk(&mut self, net: &mut Net, from: Contact, talk: BanTalk) -> bool {
        let bans = &mut net.lineages.bans;
        match talk {
            BanTalk::Digest(theirs) if theirs == bans.digest() || self.fetch.is_some() => {}
            BanTalk::Digest(_) => compare(net, &from, true),
            BanTalk::Compare { sums, answer } => {
                let differing = (0..BUCKETS).zip(sums.into_iter().zip(bans.sums()));
                let mut buckets = Vec::from_iter(
                    differing.filter(|&(_, (theirs, ours))| theirs != 0 && theirs != ours).map(|(it, _)| it),
                );
                self.polls.values_mut().for_each(|poll| poll.on_rulings(from.id, !buckets.is_empty()));
                let has_ended = buckets.is_empty() && self.end_handover(net);
                net.rng.shuffle(&mut buckets);
                answer.then(|| compare(net, &from, false));
                if self.fetch.is_none() {
                    self.fetch = Some(Fetch { from, buckets, until: net.now + PATIENCE, has_brought_news: false });
                    self.fetch(net);
                }
                return has_ended;
            }
            BanTalk::Want { bucket, have } => {
                let lacked = bans.bucket(bucket).filter(|(id, _)| !have.contains(id));
                let pages = lacked.map(|(_, page)| page.clone()).take(MAX_PAGES).collect();
                net.send_ban_pages(&from, pages, false);
            }
            BanTalk::Pages { pages, is_news } => {
                let news = bans.merge(&net.world, pages);
                let has_changed = !news.is_empty();
                if let Some(fetch) = self.fetch.as_mut().filter(|it| has_changed && it.from.id == from.id) {
                    (fetch.until, fetch.has_brought_news) = (net.now + PATIENCE, true);
                }
                self.spread(news.into_iter().filter(|_| is_news));
                return has_changed;
            }
            BanTalk::LeftBehind(_) | BanTalk::Noted => {}
            BanTalk::IsApproved(key) => {
                if let Some(page) = bans.approval_of(key).filter(|page| bans.passes_on(page)).cloned() {
                    (key == net.player_at(from.id)).then(|| show_moderators(net, &from));
                    net.send_ban_pages(&from, vec![page], false);
                }
            }
        }
        false
    }

    /// Another peer has nothing that this one lacks. Returns whether that ends the outgoing signers' rulings.
    fn end_handover(&self, net: &mut Net) -> bool {
        let ((signers, since), bans) = (&self.outgoing, &mut net.lineages.bans);
        let has_waited = !signers.is_empty() && *signers == bans.outgoing() && net.now - *since >= HANDOVER;
        let is_fetching =
            self.polls.contains_key(&Asker::Signer) || self.fetch.as_ref().is_some_and(|it| it.has_brought_news);
        let is_over = has_waited && !is_fetching && !bans.lacks_copies();
        is_over.then(|| bans.drop_outgoing());
        is_over
    }

    pub fn push(&mut self, net: &mut Net) {
        let pages = std::mem::take(&mut self.unpushed);
        if pages.is_empty() {
            return;
        }
        let far = net.rng.choice(net.overlay.contacts().into_iter().take(net.overlay.len()));
        for peer in [(); FANOUT].map(|()| net.any_warm_acquaintance()).into_iter().flatten().chain(far) {
            net.send_ban_pages(&peer, pages.clone(), true);
        }
    }

    fn fetch(&mut self, net: &mut Net) {
        self.fetch.take_if(|it| it.buckets.is_empty() || net.now >= it.until);
        let Some(Fetch { from, buckets, .. }) = &mut self.fetch else { return };
        for bucket in std::iter::from_fn(|| buckets.pop()).take(BUCKETS_A_ROUND) {
            let have = net.lineages.bans.bucket(bucket).map(|(id, _)| id).collect();
            net.send(from, Message::Bans(BanTalk::Want { bucket, have }));
        }
    }
}

/// Lets `peer` see whether it knows what we know. One that is banned is told of that at once.
pub(crate) fn offer(net: &mut Net, peer: &Contact) {
    let (bans, digest) = (&net.lineages.bans, net.lineages.bans.digest());
    let ban = net.lineage(peer.id).and_then(|it| bans.ban_of(it)).map(|(_, page)| page);
    if let Some(page) = ban.filter(|page| bans.passes_on(page)).cloned() {
        show_moderators(net, peer);
        net.send_ban_pages(peer, vec![page], true);
    } else if digest != 0 {
        net.send(peer, Message::Bans(BanTalk::Digest(digest)));
    }
}

fn compare(net: &mut Net, with: &Contact, answer: bool) {
    net.tell_rank(with);
    net.send(with, Message::Bans(BanTalk::Compare { sums: net.lineages.bans.sums(), answer }));
}

/// To an outsider, whom no order may have reached.
fn show_moderators(net: &mut Net, to: &Contact) {
    net.on_rank(to, Rank::default());
}
