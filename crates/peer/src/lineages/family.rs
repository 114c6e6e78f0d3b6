//! A tree of invites for tests.

use wire::{Admission, Hash, Identity, Lineage, World};

pub struct Family(pub World);

pub fn identity(number: u32) -> Identity {
    Identity::from_secret(Hash::of(&number.to_le_bytes()).0)
}

impl Family {
    pub fn new() -> Self {
        Self(World { admission: Admission::Relaxed, ..World::new([7; 32], 0, 1) }.founded_by(identity(0).id()))
    }

    /// The founder invites the first, who invites the next. Each peer has made one invite.
    pub fn line(&self, peers: &[u32]) -> Lineage {
        let founder = (0, Lineage::of_founder(&self.0, identity(0).id()).unwrap());
        let invite = |(maker, lineage): (u32, Lineage), &guest: &u32| {
            let key = identity(1000 + maker);
            let grant = lineage.grant(&identity(maker), key.id());
            (guest, lineage.admit(&self.0, grant, &key, identity(guest).id()).unwrap())
        };
        peers.iter().fold(founder, invite).1
    }
}
