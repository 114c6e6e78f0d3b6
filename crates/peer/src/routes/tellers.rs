//! What others can make this peer do by talking of cells.
//!
//! A hint is a few hundred bytes, and each stranger that it names may be dialled. So may the holders that come with a list of
//! chunks. A claim is a few bytes, and may cost a search. All are repeated by whoever needs them, so one that is dropped
//! here costs only time.

use std::time::Duration;

use wire::{Contact, Map, PeerId, Time};

use crate::message::Hint;
use crate::net::Net;

/// A teller may name two strangers a second, which is as many dials as the links let anybody ask for.
const STRANGER: Duration = Duration::from_millis(500);
/// Whoever keeps a search open has them asked again, and each question is dialled a few times.
const QUESTION: Duration = Duration::from_secs(1);
/// A newcomer knows nobody, and may be told of a dozen groups at once.
const STRANGERS_CREDIT: Duration = Duration::from_secs(60);
/// Keys cost little, so all who are not heeded share four claims a second.
const CLAIM: Duration = Duration::from_millis(250);
const CLAIMS_CREDIT: Duration = Duration::from_secs(4);

/// When each debt will be paid.
#[derive(Default)]
pub(crate) struct Tellers {
    strangers: Map<PeerId, Time>,
    questions: Map<PeerId, Time>,
    claims: Time,
}

impl Tellers {
    /// Charges for those in `hint` to whom there is no link, and whom the `known` route does not name.
    pub fn may_name(&mut self, net: &Net, teller: PeerId, hint: &Hint, known: Option<&Hint>) -> bool {
        let named = hint.coordinator.iter().chain(&hint.voters);
        self.may_add(net, teller, named.filter(|it| !known.is_some_and(|known| known.names(it.id))))
    }

    /// Charges for those of the `named` with whom there is neither a link nor an exchange.
    pub fn may_add<'a>(&mut self, net: &Net, teller: PeerId, named: impl Iterator<Item = &'a Contact>) -> bool {
        let is_stranger = |it: &&Contact| net.links.contact(it.id).or(net.contact_at_hand(it.id)).is_none();
        let count = named.filter(is_stranger).count() as u32;
        if count == 0 {
            return true;
        }
        self.strangers.retain(|_, paid_at| net.now < *paid_at);
        charge(self.strangers.entry(teller).or_default(), net.now, STRANGER * count, STRANGERS_CREDIT)
    }

    /// Charges the `teller` who has named this peer, if it has never answered.
    pub fn may_ask(&mut self, net: &Net, teller: PeerId, asked: PeerId) -> bool {
        if asked == net.me.id || net.links.vitals(asked).is_some() {
            return true;
        }
        self.questions.retain(|_, paid_at| net.now < *paid_at);
        charge(self.questions.entry(teller).or_default(), net.now, QUESTION, STRANGERS_CREDIT)
    }

    /// For the claim of somebody who is not heeded.
    pub fn may_look_into_a_claim(&mut self, now: Time) -> bool {
        charge(&mut self.claims, now, CLAIM, CLAIMS_CREDIT)
    }
}

fn charge(paid_at: &mut Time, now: Time, cost: Duration, credit: Duration) -> bool {
    let has_credit = *paid_at - now <= credit;
    if has_credit {
        *paid_at = now.max(*paid_at) + cost;
    }
    has_credit
}
