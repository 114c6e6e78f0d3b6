//! The invites of the players whose home a cell is, and who came by each. It is the one place where uses are counted.

use protocol::Rejection;
use serde::{Deserialize, Serialize};
use wire::{Chain, CodeId, PeerId, Permit, Stub, encoded_len};

/// For one maker, about 600 invites or 3,000 guests. Nothing is ever dropped, or a permit could be recorded afresh.
const MAX_BYTES_OF_ONE: usize = 128 << 10;
/// Leaves a checkpoint room for its avatars.
const MAX_BYTES: usize = 2 << 20;
/// In characters.
pub(crate) const MAX_LABEL: usize = 40;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Invites(Vec<Maker>);

/// A key that has been admitted twice is two makers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Maker {
    pub lineage: Chain,
    pub invites: Vec<Recorded>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recorded {
    pub stub: Stub,
    pub is_withdrawn: bool,
    /// With the names that they came under.
    pub guests: Vec<(PeerId, String)>,
}

/// The coordinator has checked the signatures and the sender. What depends on the order of changes is checked here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum InviteChange {
    Record(Box<Permit>),
    /// `date` is by the coordinator's clock, in seconds since 1970.
    Use {
        maker: PeerId,
        code: CodeId,
        guest: PeerId,
        name: String,
        date: u64,
    },
    Withdraw {
        maker: PeerId,
        code: CodeId,
    },
}

impl Recorded {
    pub fn has_guest(&self, peer: PeerId) -> bool {
        self.guests.iter().any(|(guest, _)| *guest == peer)
    }

    /// Why it would admit no new key on this date.
    pub fn rejection(&self, date: u64) -> Option<Rejection> {
        let terms = &self.stub.terms;
        let reasons = [
            (self.is_withdrawn, Rejection::Withdrawn),
            (terms.uses.is_some_and(|uses| self.guests.len() >= uses as usize), Rejection::UsedUp),
            (terms.expires.is_some_and(|expires| date >= expires), Rejection::Expired),
        ];
        reasons.into_iter().find_map(|(holds, why)| holds.then_some(why))
    }
}

impl Invites {
    pub fn of(&self, maker: PeerId) -> impl Iterator<Item = &Maker> {
        self.0.iter().filter(move |it| it.lineage.peer() == maker)
    }

    pub fn find(&self, maker: PeerId, code: CodeId) -> Option<(&Chain, &Recorded)> {
        self.of(maker).find_map(|it| Some((&it.lineage, it.invites.iter().find(|it| it.stub.code == code)?)))
    }

    fn find_mut(&mut self, maker: PeerId, code: CodeId) -> Option<&mut Recorded> {
        let makers = self.0.iter_mut().filter(|it| it.lineage.peer() == maker);
        makers.flat_map(|it| &mut it.invites).find(|it| it.stub.code == code)
    }

    pub fn is_full_for(&self, maker: PeerId) -> bool {
        self.of(maker).map(encoded_len).sum::<usize>() >= MAX_BYTES_OF_ONE || encoded_len(self) >= MAX_BYTES
    }

    pub fn apply(&mut self, change: InviteChange) {
        match change {
            InviteChange::Record(permit) => {
                let Permit { maker: lineage, stub, .. } = *permit;
                if self.find(lineage.peer(), stub.code).is_some() || self.is_full_for(lineage.peer()) {
                    return;
                }
                let recorded = Recorded { stub, is_withdrawn: false, guests: Vec::new() };
                match self.0.iter_mut().find(|maker| maker.lineage == lineage) {
                    Some(maker) => maker.invites.push(recorded),
                    None => self.0.push(Maker { lineage, invites: vec![recorded] }),
                }
            }
            InviteChange::Use { maker, code, guest, name, date } => {
                let has_room = !self.is_full_for(maker);
                if let Some(invite) = self.find_mut(maker, code)
                    && has_room
                    && !invite.has_guest(guest)
                    && invite.rejection(date).is_none()
                {
                    invite.guests.push((guest, name));
                }
            }
            InviteChange::Withdraw { maker, code } => {
                self.find_mut(maker, code).into_iter().for_each(|invite| invite.is_withdrawn = true)
            }
        }
    }
}
