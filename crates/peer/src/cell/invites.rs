//! The invites of the players whose home a cell is, and who came by each. It is the one place where uses are counted.
//!
//! An invite without a limit has nothing to count. It lists its first guests, and is then a *public link*, which admits any
//! number more and leaves no trace of them here.

use protocol::Rejection;
use serde::{Deserialize, Serialize};
use wire::{Chain, CodeId, PeerId, Permit, Stub, encoded_len};

use crate::sizes::SMALL_WORLD;

/// The guests that any invite lists: all who may be its maker's friends.
pub(crate) const FIRST_GUESTS: usize = SMALL_WORLD;
/// A limit is counted by keys, so that none counts twice.
pub(crate) const MAX_USES: u32 = 5_000;
/// For one maker's invites and their first guests: about 600 invites. Nothing is ever dropped, or a permit could be
/// recorded afresh.
const MAX_BYTES_OF_ONE: usize = 128 << 10;
/// The same with all later guests, of whom that is some 10,000.
const MAX_BYTES_WITH_GUESTS: usize = 512 << 10;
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

/// All that a cell has of one maker.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub makers: Vec<Maker>,
    /// It has no room for another invite.
    pub is_full: bool,
    /// The invites for whose next guest it has no room.
    pub full: Vec<CodeId>,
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

    pub fn is_public(&self) -> bool {
        self.stub.terms.uses.is_none() && self.guests.len() >= FIRST_GUESTS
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
        let later_guests = self.of(maker).flat_map(|it| &it.invites).flat_map(|it| it.guests.iter().skip(FIRST_GUESTS));
        self.exceeds(maker, MAX_BYTES_OF_ONE + later_guests.map(encoded_len).sum::<usize>())
    }

    fn exceeds(&self, maker: PeerId, bytes_of_one: usize) -> bool {
        self.of(maker).map(encoded_len).sum::<usize>() >= bytes_of_one || encoded_len(self) >= MAX_BYTES
    }

    /// Tells of each of this maker's invites whether its next guest would have to be listed, and cannot be.
    pub fn lacks_room(&self, maker: PeerId) -> impl Fn(&Recorded) -> bool + use<> {
        let (for_the_first, for_later) = (self.is_full_for(maker), self.exceeds(maker, MAX_BYTES_WITH_GUESTS));
        move |it| if it.guests.len() < FIRST_GUESTS { for_the_first } else { for_later && !it.is_public() }
    }

    pub fn listing(&self, maker: PeerId) -> Listing {
        let lacks_room = self.lacks_room(maker);
        let full = self.of(maker).flat_map(|it| &it.invites).filter(|it| lacks_room(it)).map(|it| it.stub.code);
        Listing { makers: self.of(maker).cloned().collect(), is_full: self.is_full_for(maker), full: full.collect() }
    }

    pub fn erase_name(&mut self, player: PeerId) {
        let guests = self.0.iter_mut().flat_map(|maker| &mut maker.invites).flat_map(|invite| &mut invite.guests);
        for (_, name) in guests.filter(|(guest, _)| *guest == player) {
            name.clear();
        }
    }

    pub fn withdraw_all(&mut self) {
        self.0.iter_mut().flat_map(|maker| &mut maker.invites).for_each(|invite| invite.is_withdrawn = true);
    }

    pub fn apply(&mut self, change: InviteChange) {
        let has_room = match &change {
            InviteChange::Record(permit) => !self.is_full_for(permit.maker.peer()),
            &InviteChange::Use { maker, code, .. } => {
                self.find(maker, code).is_some_and(|(_, it)| !it.is_public() && !self.lacks_room(maker)(it))
            }
            InviteChange::Withdraw { .. } => true,
        };
        self.change(change, has_room);
    }

    /// Disk format 16 listed every guest, in one room for all. Its entries must come to what they came to in its checkpoints.
    pub fn apply_as_format_16(&mut self, change: InviteChange) {
        let maker = match &change {
            InviteChange::Record(permit) => permit.maker.peer(),
            InviteChange::Use { maker, .. } | InviteChange::Withdraw { maker, .. } => *maker,
        };
        self.change(change, !self.exceeds(maker, MAX_BYTES_OF_ONE));
    }

    fn change(&mut self, change: InviteChange, has_room: bool) {
        match change {
            InviteChange::Record(permit) => {
                let Permit { maker: lineage, stub, .. } = *permit;
                if self.find(lineage.peer(), stub.code).is_some() || !has_room {
                    return;
                }
                let recorded = Recorded { stub, is_withdrawn: false, guests: Vec::new() };
                match self.0.iter_mut().find(|maker| maker.lineage == lineage) {
                    Some(maker) => maker.invites.push(recorded),
                    None => self.0.push(Maker { lineage, invites: vec![recorded] }),
                }
            }
            InviteChange::Use { maker, code, guest, name, date } => {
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

#[cfg(test)]
mod tests {
    use wire::{Admission, Hash, Identity, Lineage, Secrets, Terms, World};

    use super::*;

    fn permit(serial: u8, uses: Option<u32>) -> Box<Permit> {
        let ada = Identity::from_secret([1; 32]);
        let world = World { admission: Admission::Relaxed, ..World::new([1; 32], 0, 1) }.founded_by(ada.id());
        let (founder, terms) = (Lineage::of_founder(&world, ada.id()).unwrap(), Terms { uses, ..Terms::default() });
        Box::new(Permit::issue(&ada, &founder, terms, &mut Secrets::from_seed(&[serial])).1)
    }

    /// The permit is recorded, and so many keys apply.
    fn wave(permit: &Permit, keys: u32) -> impl Iterator<Item = InviteChange> {
        let (maker, code) = (permit.maker.peer(), permit.stub.code);
        let guests = (0..keys).map(|number| PeerId(Hash::of(&number.to_le_bytes()).0));
        let uses = guests.map(move |guest| InviteChange::Use { maker, code, guest, name: "Guest".into(), date: 0 });
        [InviteChange::Record(Box::new(permit.clone()))].into_iter().chain(uses)
    }

    fn listed(invites: &Invites, permit: &Permit) -> Option<usize> {
        invites.find(permit.maker.peer(), permit.stub.code).map(|(_, it)| it.guests.len())
    }

    #[test]
    fn a_public_link_takes_no_room_for_a_million_guests() {
        let (mut invites, link) = (Invites::default(), permit(0, None));
        wave(&link, 1_000_000).for_each(|change| invites.apply(change));
        let Listing { is_full, full, .. } = invites.listing(link.maker.peer());
        assert!(encoded_len(&invites) < 2048 && !is_full && full.is_empty());
    }

    #[test]
    fn a_link_that_format_16_has_filled_admits_again_and_its_maker_can_invite_again() {
        let (mut invites, link, next) = (Invites::default(), permit(0, None), permit(1, Some(MAX_USES)));
        wave(&link, 4000).chain(wave(&next, 1)).for_each(|change| invites.apply_as_format_16(change));
        assert_eq!([&link, &next].map(|it| listed(&invites, it)), [Some(3445), None]);
        assert_eq!(invites.listing(link.maker.peer()).full, []);

        wave(&next, MAX_USES + 5).for_each(|change| invites.apply(change));
        assert_eq!([&link, &next].map(|it| listed(&invites, it)), [Some(3445), Some(MAX_USES as usize)]);
    }

    #[test]
    fn limited_invites_that_outgrow_their_room_say_so_and_leave_room_for_small_ones() {
        let (mut invites, large) = (Invites::default(), [0, 1, 2].map(|serial| permit(serial, Some(MAX_USES))));
        large.iter().flat_map(|it| wave(it, MAX_USES)).for_each(|change| invites.apply(change));
        assert!(invites.listing(large[2].maker.peer()).full.contains(&large[2].stub.code));

        let small = permit(3, Some(5));
        wave(&small, 9).for_each(|change| invites.apply(change));
        assert_eq!(listed(&invites, &small), Some(5));
    }
}
