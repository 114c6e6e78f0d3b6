//! The pages that an earlier release brought along when it followed to a successor. Those that count there go on counting.

use serde::Deserialize;
use wire::{Bytes, Order, PeerId, World, decode};

use super::outgoing::TALLY;
use super::{Bans, INHERITED, record_key};
use crate::Key;
use crate::message::BanPage;

#[derive(Deserialize)]
pub(crate) struct Inherited {
    /// The old world's last order, if a takeover had made this key the founder there.
    pub takeover: Option<Box<Order>>,
    pub pages: Vec<BanPage>,
    /// Those of their signers whose office had ended, if the founder's copies were lacking.
    outgoing: Vec<PeerId>,
    /// When the successor was founded.
    parted: u32,
    _must_catch_up: bool,
}

impl Inherited {
    pub fn among(records: &[(Key, Bytes)]) -> Option<Self> {
        records.iter().filter(|(key, _)| *key == record_key(INHERITED)).find_map(|(_, it)| decode(it).ok())
    }
}

impl Bans {
    /// That release read the pages from before the founding anew at each start. It stored any others once they counted.
    pub(super) fn merge_inherited(&mut self, world: &World, Inherited { mut pages, outgoing, parted, .. }: Inherited) {
        pages.retain(|page| page.rulings.iter().all(|&(name, it)| name == TALLY || it.date <= parted));
        self.merge(world, pages.clone());
        pages.retain(|page| outgoing.contains(&page.by));
        self.heed_until_copied(world, pages);
    }
}

#[test]
fn a_ban_that_an_earlier_release_brought_to_a_successor_still_holds_there() {
    use crate::lineages::family::{Family, identity};
    let (family, old) = (Family::new(), Bans { date: 100, ..Bans::default() });
    let ban = old.next_ruling(super::prefix(identity(2).id()), u32::MAX);
    let pages = old.sign(&family.0, &identity(0), vec![ban]).unwrap();
    let record = wire::encode(&(None::<Order>, pages, Vec::<PeerId>::new(), 200u32, false));
    assert!(Bans::load(&family.0, &[(record_key(INHERITED), record)]).ban_of(&family.line(&[2])).is_some());
}
