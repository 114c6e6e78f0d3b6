//! How a member shows a host that has been left behind that it comes from that host's own group.
//!
//! Hosts that missed their removal speak for their old roster, and a lone voter has nobody to second it against them. Its
//! word will not do, since anybody could say the same of a frozen cell. So whoever invites a recruit signs a *referral*, and
//! hands on those that led to its own seat. One of them was signed by a member of the old roster, while that or a later one
//! was in force. A stranger has none such, and nor has a member that was removed before.
//!
//! The host then stops speaking against later rosters, and that is all: the claimant is believed only if nobody else does.

use group::records::SPARE;
use group::{Era, Group};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Contact, Index, PeerId, Signature, decode, encode};

use super::Host;
use super::replica::Replica;
use crate::Key;
use crate::env::Net;
use crate::message::{Comparison, Hint, Message};

const PURPOSE: &str = "driftmoor referral";
/// A seat has one more than that of its inviter, so these reach back through as many generations of coordinators.
const MAX_REFERRALS: usize = 32;

pub(crate) fn referrals_key(cell: CellId) -> Key {
    Key { shelf: cell.0, slot: SPARE.start + 3 }
}

/// The oldest first. Each is for the signer of the next, and the last for their holder. A founder has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Referrals(Box<[Referral]>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Referral {
    by: PeerId,
    /// The one that its signer had applied.
    roster: (Era, Index),
    signature: Signature,
}

fn roster_of(group: &Group) -> (Era, Index) {
    (group.era(), group.roster().index)
}

fn signed_form(net: &Net, cell: CellId, roster: (Era, Index), recruit: PeerId) -> Bytes {
    encode(&(&net.world, cell, roster, recruit))
}

impl Referrals {
    /// No promise depends on them, so a record that cannot be read is as good as none.
    pub fn read(record: Option<&Bytes>) -> Self {
        record.and_then(|record| decode(record).ok()).unwrap_or_default()
    }

    pub fn record(&self) -> Option<Bytes> {
        (!self.0.is_empty()).then(|| encode(self))
    }

    pub fn is_sound(&self) -> bool {
        self.0.len() <= MAX_REFERRALS
    }

    /// What their holder gives to a recruit.
    pub fn passed_on(&self, net: &Net, cell: CellId, group: &Group, recruit: PeerId) -> Self {
        let roster = roster_of(group);
        let signature = net.identity.sign(PURPOSE, &signed_form(net, cell, roster, recruit));
        let kept = &self.0[self.0.len().saturating_sub(MAX_REFERRALS - 1)..];
        Self(kept.iter().copied().chain([Referral { by: net.me.id, roster, signature }]).collect())
    }

    /// Whether they lead from a member of this group, no earlier than its roster, to `holder`.
    fn lead_from(&self, net: &Net, cell: CellId, group: &Group, holder: PeerId) -> bool {
        let is_fellows = |it: &Referral| it.roster >= roster_of(group) && group.roster().on_peer(it.by).is_some();
        let Some(since) = self.0.iter().rposition(is_fellows).map(|first| &self.0[first..]) else { return false };
        let recruits = since[1..].iter().map(|next| next.by).chain([holder]);
        since.iter().zip(recruits).all(|(it, recruit)| {
            !net.lineages.is_expelled(it.by)
                && it.by.signed(PURPOSE, &signed_form(net, cell, it.roster, recruit), &it.signature)
        })
    }
}

/// To a host that the replica's group has gone on without.
fn show(replica: &Replica, net: &mut Net, host: Contact) {
    if replica.group.roster().on_peer(host.id).is_none() && !replica.referrals.0.is_empty() {
        net.send(&host, Message::Compare(replica.cell, Comparison::Referred(replica.referrals.clone())));
    }
}

impl Host {
    /// `host` has a log that ours goes on from. A coordinator answers so, if its group has gone on without that host.
    pub(super) fn show_referrals(&self, net: &mut Net, cell: CellId, host: Contact) {
        self.replicas.get(&cell).filter(|it| it.keeper.is_some()).inspect(|replica| show(replica, net, host));
    }

    /// An orphan's lookup has met `host`. A frozen group has no coordinator to speak for it, and may have to be believed
    /// by one of its own voters, who has lost its disk.
    pub fn show_referrals_to_kin(&self, net: &mut Net, cell: CellId, host: Contact, theirs: &Hint) {
        let Some(replica) = self.replicas.get(&cell) else { return };
        if theirs.roster < replica.group.roster().index && !theirs.is_defunct() {
            show(replica, net, host);
        }
    }

    pub(super) fn on_referrals(&mut self, net: &Net, cell: CellId, holder: PeerId, referrals: &Referrals) {
        let Some(group) = self.touch(cell).map(|replica| &mut replica.group) else { return };
        let is_in_question = group.adrift_since().is_some() && !group.is_defunct();
        if is_in_question && referrals.is_sound() && referrals.lead_from(net, cell, group, holder) {
            group.note_left_behind();
        }
    }
}
