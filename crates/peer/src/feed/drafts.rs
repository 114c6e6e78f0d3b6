//! Events that a watcher has before they are committed, and the voters' receipts by which it learns that they are.
//!
//! That takes three trips from the action, where the coordinator's batch takes four. The batch is still sent, so whatever is lost
//! or does not match here costs only that trip. See `journal/three-trips.md`.

use group::Receipt;
use wire::{Bug, CellId, Contact, Index, PeerId, Planted};

use super::locks::unlock;
use super::{AnswerWords, Feeds};
use crate::message::{Answer, Draft, Drafted, Hint, KeyShare, Message, RouteTalk, SealedBatch};
use crate::net::{Net, Signal};

/// More than are ever under way in a cell that has drafts.
const MAX_DRAFTS: usize = 32;
const MAX_SHARES: usize = 128;
/// A longer one would not fit in a datagram.
pub(crate) const MAX_DRAFT_BYTES: usize = 900;
/// Several times a full satchel and the voters' contacts.
const MAX_REPLY_BYTES: usize = 8 << 10;

/// What comes with the receipt of a coordinator, or with that of a follower.
pub(crate) enum WithReceipt {
    Draft(Draft),
    Shares(Vec<(Index, KeyShare)>),
}

#[derive(Default)]
pub(super) struct Drafts {
    waiting: Vec<Waiting>,
    /// The furthest of each voter.
    receipts: Vec<(PeerId, Receipt)>,
    /// Each with the receipt for just its entry.
    shares: Vec<(Receipt, KeyShare)>,
    pub answers: AnswerWords,
}

struct Waiting {
    coordinator: Contact,
    /// The coordinator's receipt.
    own: Receipt,
    majority: usize,
    content: Drafted,
}

impl Drafts {
    fn hold(&mut self, draft: Waiting) {
        let fits = match &draft.content {
            Drafted::Batch(batch) | Drafted::Locked(batch, _) => batch.len() <= MAX_DRAFT_BYTES,
            Drafted::Reply(reply, _) => wire::encoded_len(reply) <= MAX_REPLY_BYTES,
        };
        self.waiting.drain(..(self.waiting.len() + 1).saturating_sub(MAX_DRAFTS));
        self.waiting.extend(fits.then_some(draft));
    }

    fn keep_shares(&mut self, receipt: Receipt, shares: Vec<(Index, KeyShare)>) {
        for (index, share) in shares.into_iter().take(MAX_DRAFTS) {
            // An append that is repeated brings its share again.
            if shares_of(&self.shares, receipt.up_to(index)).all(|kept| kept.place != share.place) {
                self.shares.push((receipt.up_to(index), share));
            }
        }
        self.shares.drain(..self.shares.len().saturating_sub(MAX_SHARES));
    }

    /// Takes the receipt of a voter of its configuration. Returns the drafts that it commits.
    fn count(&mut self, voter: PeerId, receipt: Receipt) -> Vec<Waiting> {
        if !self.receipts.iter().any(|(of, further)| *of == voter && further.covers(&receipt)) {
            self.receipts.retain(|(of, earlier)| *of != voter && earlier.config == receipt.config);
            self.receipts.push((voter, receipt));
        }
        let is_committed = |it: &mut Waiting| {
            let lacks_shares = || 1 + shares_of(&self.shares, it.own).count() < it.majority;
            let agrees = |voter: PeerId| match it.content {
                Drafted::Reply(_, digest) if voter != it.coordinator.id => {
                    self.answers.agrees(voter, digest) == Some(true)
                }
                _ => true,
            };
            self.receipts.iter().filter(|(voter, receipt)| receipt.covers(&it.own) && agrees(*voter)).count()
                >= it.majority
                && !(matches!(it.content, Drafted::Locked(..)) && lacks_shares())
        };
        self.waiting.extract_if(.., is_committed).collect()
    }
}

fn shares_of(shares: &[(Receipt, KeyShare)], entry: Receipt) -> impl Iterator<Item = KeyShare> {
    shares.iter().filter(move |(of, _)| *of == entry).map(|&(_, share)| share)
}

impl Feeds {
    pub fn on_receipt(
        &mut self,
        net: &mut Net,
        (cell, hint): (CellId, &Hint),
        from: Contact,
        (receipt, with): (Receipt, WithReceipt),
        planted: Planted,
    ) {
        let Some(feed) = self.feeds.get_mut(&cell).filter(|it| it.parent.is_some()) else { return };
        let is_coordinator = feed.has_latest_signer(receipt.epoch, from.id);
        if receipt.config > hint.config && is_coordinator {
            net.send(&from, Message::Route(cell, RouteTalk::Where { doubt: false, config: hint.config }));
        }
        if receipt.config != hint.config || hint.voters.iter().all(|voter| voter.id != from.id) {
            return;
        }
        // A relay's player may have left, and with it whoever kept these up to date.
        if !feed.is_followed && feed.agreement.voters.config != hint.config {
            feed.agreement.voters = super::Voters::new(hint.config, hint.voters.clone(), hint.majority(), planted);
        }
        match with {
            WithReceipt::Draft(Draft { majority, content }) if is_coordinator => {
                let majority = usize::from(majority).max(hint.majority());
                let majority = majority - usize::from(planted.has(Bug::ShowBeforeMajority));
                feed.drafts.hold(Waiting { coordinator: from, own: receipt, majority, content });
            }
            WithReceipt::Draft(_) => {}
            WithReceipt::Shares(shares) => feed.drafts.keep_shares(receipt, shares),
        }
        for Waiting { coordinator, own, content, .. } in feed.drafts.count(from.id, receipt) {
            feed.committed = feed.committed.max(Some((own.epoch, own.index)));
            match content {
                Drafted::Batch(batch) => feed.take_committed_draft(net, SealedBatch { batch, signature: None }),
                Drafted::Locked(batch, locked) => {
                    let signature = Some(unlock(&locked, &Vec::from_iter(shares_of(&feed.drafts.shares, own))));
                    feed.take_committed_draft(net, SealedBatch { batch, signature });
                }
                Drafted::Reply(reply, _) => {
                    let reply = Message::Answer(cell, Answer::SessionReply(reply));
                    net.signals.push_back(Signal::Proven(coordinator, Box::new(reply)));
                }
            }
            self.wake = Some(self.wake.map_or(feed.due(), |wake| wake.min(feed.due())));
            self.stirred = true;
        }
        self.expect(net, cell, receipt);
    }
}
