//! How a member shows a host that has been left behind that it comes from that host's own group.
//!
//! Hosts that missed their removal speak for their old configuration, and a lone voter has nobody to second it against
//! them. Its word will not do, since anybody could say the same of a frozen cell. So whoever invites a recruit signs a
//! *referral*, and hands on those that led to its own seat. One of them was signed by a member of the old
//! configuration, while that or a later one was in force. A stranger has none such, and nor has a member that was
//! removed before.
//!
//! Two kinds of seat come by no invitation. One that is taken back is referred by a fellow. A thaw's founders are not known when
//! the voters promise, so each promise refers a key that is made for the purpose, and gives it to the custodian: a [`Mandate`].
//!
//! The host then stops speaking against later configurations, and that is all: the claimant is believed only if nobody
//! else does.

use group::records::SPARE;
use group::{Era, Group};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Contact, Hash, Identity, Index, PeerId, decode, encode};

use super::orphans::rests_on_hearsay;
use crate::env::Env;
use crate::host::Host;
use crate::host::replica::Replica;
use crate::message::{Comparison, Hint, Message, Referral, Referrals};
use crate::net::Net;
use crate::{Edit, Key};

const PURPOSE: &str = "driftmoor referral";
/// A seat has one more than that of its inviter, so these reach back through as many generations of coordinators.
const MAX_REFERRALS: usize = 32;

pub(crate) fn referrals_key(cell: CellId) -> Key {
    Key { shelf: cell.0, slot: SPARE.start + 3 }
}

/// Lets whoever has a promise refer the founders of a successor. Like a member's id, it goes no further than the custodian's log.
#[derive(Serialize, Deserialize)]
pub(crate) struct Mandate {
    secret: [u8; 32],
    referrals: Referrals,
}

fn config_of(group: &Group) -> (Era, Index) {
    (group.era(), group.config().index)
}

fn signed_form(net: &Net, cell: CellId, config: (Era, Index), recruit: PeerId) -> Bytes {
    encode(&(&net.world, cell, config, recruit))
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
        self.extended(net, &net.identity, cell, config_of(group), recruit)
    }

    /// The encoded [`Mandate`] that goes with their holder's promise.
    pub fn mandate(&self, net: &Net, cell: CellId, group: &Group) -> Bytes {
        // Other hosts may have applied a change that the promiser has only logged.
        let config = (group.era(), group.last_index());
        let key = Identity::from_secret(Hash::of(&encode(&(PURPOSE, net.identity.secret(), cell, config))).0);
        encode(&Mandate { secret: key.secret(), referrals: self.extended(net, &net.identity, cell, config, key.id()) })
    }

    /// What a custodian gives to a founder.
    pub fn by_mandate(net: &Net, cell: CellId, mandate: &Bytes, founder: PeerId) -> Self {
        let Ok(Mandate { secret, referrals }) = decode(mandate) else { return Self::default() };
        let Some(last) = referrals.0.last() else { return Self::default() };
        referrals.extended(net, &Identity::from_secret(secret), cell, last.config, founder)
    }

    fn extended(&self, net: &Net, signer: &Identity, cell: CellId, config: (Era, Index), recruit: PeerId) -> Self {
        let signature = signer.sign(PURPOSE, &signed_form(net, cell, config, recruit));
        let kept = &self.0[self.0.len().saturating_sub(MAX_REFERRALS - 1)..];
        Self(kept.iter().copied().chain([Referral { by: signer.id(), config, signature }]).collect())
    }

    /// Whether they lead from a member of this group, no earlier than its configuration, to `holder`.
    fn lead_from(&self, net: &Net, cell: CellId, group: &Group, holder: PeerId) -> bool {
        let is_fellows = |it: &Referral| it.config >= config_of(group) && group.config().on_peer(it.by).is_some();
        let Some(since) = self.0.iter().rposition(is_fellows).map(|first| &self.0[first..]) else { return false };
        let recruits = since[1..].iter().map(|next| next.by).chain([holder]);
        since.iter().zip(recruits).all(|(it, recruit)| {
            !net.lineages.is_expelled(it.by)
                && it.by.signed(PURPOSE, &signed_form(net, cell, it.config, recruit), &it.signature)
        })
    }
}

/// To a host that the replica's group has gone on without.
fn show(replica: &Replica, net: &mut Net, host: Contact) {
    if replica.group.config().on_peer(host.id).is_none() && !replica.referrals.0.is_empty() {
        net.send(&host, Message::Compare(replica.cell, Comparison::Referred(replica.referrals.clone())));
    }
}

impl Host {
    /// `host` has a log that ours goes on from. A coordinator answers so, if its group has gone on without that host.
    pub(super) fn show_referrals(&self, net: &mut Net, cell: CellId, host: Contact) {
        self.replicas.get(&cell).filter(|it| it.controller.is_some()).inspect(|replica| show(replica, net, host));
    }

    /// An orphan's lookup has met `host`. A frozen group has no coordinator to speak for it, and may have to be believed
    /// by one of its own voters, who has lost its disk.
    pub fn show_referrals_to_kin(&self, net: &mut Net, cell: CellId, host: Contact, theirs: &Hint) {
        let Some(replica) = self.replicas.get(&cell) else { return };
        if theirs.config < replica.group.config().index && !theirs.is_defunct() {
            show(replica, net, host);
        }
    }

    /// For a seat that has been taken back. The tour asks again for as long as that is unconfirmed.
    pub(super) fn ask_for_referrals(&self, net: &mut Net, cell: CellId) {
        let Some(replica) = self.replicas.get(&cell) else { return };
        let (group, me) = (&replica.group, net.me.id);
        if replica.referrals.0.is_empty() && rests_on_hearsay(group) && group.config().depends_on(group.me()) {
            let fellows = replica.members().filter(|member| member.id != me);
            fellows.for_each(|fellow| net.send(&fellow, Message::Compare(cell, Comparison::Unreferred)));
        }
    }

    /// A member gains no say by this, since it could sign the same for anybody.
    pub(super) fn refer_fellow(&self, net: &mut Net, cell: CellId, fellow: Contact) {
        let Some(replica) = self.replicas.get(&cell).filter(|_| self.has_member(cell, fellow.id)) else { return };
        let referrals = replica.referrals.passed_on(net, cell, &replica.group, fellow.id);
        net.send(&fellow, Message::Compare(cell, Comparison::Referring(referrals)));
    }

    /// For a replica that has none.
    pub(in crate::host) fn take_referrals(&mut self, env: &mut Env, cell: CellId, referrals: Referrals) {
        let replica = self.replicas.get_mut(&cell).filter(|it| it.referrals.0.is_empty() && referrals.is_sound());
        if let Some((replica, record)) = replica.zip(referrals.record()) {
            env.disk.edit(Edit::Put(referrals_key(cell), record));
            replica.controller.iter_mut().for_each(|controller| controller.recruiter.referrals = referrals.clone());
            replica.referrals = referrals;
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
