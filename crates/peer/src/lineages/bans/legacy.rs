//! What earlier releases stored: the names of unmarked rulings, and the pages that they brought along to a successor.
//! Those that count there go on counting.

use serde::Deserialize;
use wire::{Bytes, Order, PeerId, World, decode};

use super::outgoing::TALLY;
use super::{Bans, INHERITED, record_key};
use crate::Key;
use crate::message::{BanPage, KeyPrefix};

pub(super) fn approval_name(key: PeerId) -> KeyPrefix {
    key.0.as_chunks().0[1]
}

pub(super) fn undo_name(signer: PeerId) -> KeyPrefix {
    signer.0.as_chunks().0[2]
}

pub(super) fn reach_name(key: KeyPrefix) -> KeyPrefix {
    key.map(|byte| !byte)
}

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

#[cfg(test)]
mod tests {
    use wire::Staff;

    use super::*;
    use crate::lineages::bans::prefix;
    use crate::lineages::family::{Family, identity};
    use crate::message::Ruling;

    fn sign(bans: &mut Bans, by: u32, rulings: impl IntoIterator<Item = (KeyPrefix, Ruling)>) {
        let world = &Family::new().0;
        bans.merge(world, bans.sign(world, &identity(by), rulings.into_iter().collect()).unwrap());
    }

    fn id(key: u32) -> PeerId {
        identity(key).id()
    }

    fn staff(moderators: &[u32]) -> Staff {
        let moderators = moderators.iter().copied().map(id).collect();
        Staff { first_key: id(0), is_first_key_stolen: false, founder: id(0), moderators }
    }

    /// As protocol 24 has left them. Key 1 is approved, 2 banned, and 3 was banned. So was 4, which has a shorter ban now.
    /// The ban of 5 is undone.
    fn stored() -> Bans {
        let mut bans = Bans { date: 100, ..Bans::default() };
        bans.set_staff(staff(&[7, 8]));
        let (ruling, key) = (|date, until| Ruling { date, until }, |it| prefix(id(it)));
        sign(&mut bans, 0, [3, 4].map(|it| (key(it), ruling(10, u32::MAX))));
        sign(&mut bans, 7, [(approval_name(id(1)), ruling(20, 0)), (key(2), ruling(20, u32::MAX))]);
        sign(&mut bans, 7, [(key(3), ruling(20, 0)), (key(4), ruling(30, 500)), (reach_name(key(4)), ruling(20, 0))]);
        sign(&mut bans, 8, [(key(5), ruling(20, u32::MAX))]);
        sign(&mut bans, 0, [(undo_name(id(8)), ruling(30, 0))]);
        bans
    }

    /// Whether each of those keys is approved, and until when it is banned.
    fn standings(bans: &Bans) -> [(bool, u32); 5] {
        let until = |key| bans.ruling_on(prefix(key)).map_or(0, |(it, _)| it.until);
        [1, 2, 3, 4, 5].map(id).map(|key| (bans.approval_of(key).is_some(), until(key)))
    }

    const STORED: [(bool, u32); 5] = [(true, 0), (false, u32::MAX), (false, 0), (false, 500), (false, 0)];

    #[test]
    fn unmarked_rulings_keep_their_meaning_also_once_they_are_adopted() {
        let mut bans = stored();
        assert_eq!(standings(&bans), STORED);
        let copies = bans.adopt(&[id(7)], id(0), |_| true);
        sign(&mut bans, 0, copies);
        bans.set_staff(staff(&[8]));
        bans.drop_outgoing();
        assert_eq!(standings(&bans), STORED);
    }

    #[test]
    fn no_ruling_on_a_made_up_key_touches_another_key() {
        let names = |key| [approval_name(key), undo_name(key), reach_name(prefix(key)), TALLY];
        for signer in [0, 7] {
            for name in [1, 2, 3, 4, 5, 7, 8].map(id).into_iter().flat_map(names) {
                let mut bans = stored();
                for until in [200, u32::MAX, 0] {
                    let rulings = Vec::from_iter(bans.decide(id(signer), name, until));
                    sign(&mut bans, signer, rulings);
                    assert_eq!(standings(&bans), STORED, "{signer} rules until {until}");
                }
                let mut made_up = PeerId([0; 32]);
                made_up.0.as_chunks_mut().0.copy_from_slice(&[name, prefix(id(2)), prefix(id(2)), name]);
                let rulings = [bans.approve(id(signer), made_up), bans.undo(made_up)];
                sign(&mut bans, signer, rulings);
                assert_eq!(standings(&bans), STORED);
            }
        }
    }
}
