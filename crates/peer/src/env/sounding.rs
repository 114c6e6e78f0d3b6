//! How a player who hosts nothing learns its own uplink, when a crowd may need it as a relay.
//!
//! The links measure only against partners, and partners come with seats. So it borrows a few until it knows.

use group::Standing;
use overlay::Key;
use wire::PeerId;

use super::Net;

/// Its remoteness is the mean over these too.
const BORROWED: usize = 6;

#[derive(Default)]
pub(crate) struct Sounding {
    borrowed: Vec<PeerId>,
}

impl Sounding {
    pub fn tend(&mut self, net: &mut Net, wanted: bool) {
        let needed = wanted && net.links.own_vitals().uplink_kbit == 0;
        let is_spent = |peer: &mut PeerId| !needed || net.standing(*peer) == Standing::Down;
        self.borrowed.extract_if(.., is_spent).collect::<Vec<_>>().into_iter().for_each(|peer| net.release(peer));
        if !needed {
            return;
        }
        // Neighbours by key, so that a thousand who do this at once do not all time their packets at one peer.
        for contact in net.overlay.closest(Key::of_peer(net.me.id), BORROWED) {
            if self.borrowed.len() < BORROWED && !self.borrowed.contains(&contact.id) {
                net.hold(contact);
                self.borrowed.push(contact.id);
            }
        }
    }
}
