//! What a follower brings to a successor of who ruled the old world, and whom they had banned.
//!
//! Orders and rulings are signed for the tree of invites, so the old world's could outrank the successor's own. A follower
//! therefore begins with no order and no staff. Its pages count only by the successor's staff, and only if they date from
//! before the founding. Its own takeover is signed anew, on top of the successor's order.

use serde::{Deserialize, Serialize};
use wire::{Bytes, Order, PeerId, World, encode};

use super::{Bans, INHERITED, record_key};
use crate::Key;
use crate::message::{BanPage, KeyPrefix};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Inherited {
    /// The old world's last order, if a takeover had made this key the founder there.
    pub takeover: Option<Box<Order>>,
    pages: Vec<BanPage>,
}

impl Inherited {
    pub fn has_ruling(&self, signer: PeerId, key: KeyPrefix) -> bool {
        self.pages.iter().any(|page| page.by == signer && page.rulings.iter().any(|(it, _)| *it == key))
    }
}

impl Bans {
    /// A follower's record, for a successor that was `founded` at that date.
    pub fn bequeath(&self, takeover: Option<&Order>, founded: u64) -> (Key, Bytes) {
        let is_earlier = |page: &&BanPage| page.rulings.iter().all(|(_, it)| u64::from(it.date) <= founded);
        let pages = self.pages.values().map(|(page, _)| page).filter(is_earlier).cloned().collect();
        (record_key(INHERITED), encode(&Inherited { takeover: takeover.cloned().map(Box::new), pages }))
    }

    /// Takes the inherited pages of those who are now of the staff.
    pub fn merge_inherited(&mut self, world: &World) {
        self.merge(world, self.inherited.pages.clone());
    }
}
