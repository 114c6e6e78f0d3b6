//! How far the cells of a small world have got, as their hosts say. It only suggests which copies to renew, so anybody's
//! word will do. A false word hides no true one, and is followed ever more rarely.

use std::collections::BTreeMap;

use wire::{Bytes, CellId, Map, PeerId, encode};

use super::ceilings::TipsByHost;
use crate::backup::{MAX_COPIED_CELLS, Tip};
use crate::message::{CopyTalk, Message, Moment};
use crate::net::Net;
use crate::sizes::SMALL_WORLD;

/// So many copies of a cell are fetched in consecutive rounds, since a host that lags may have given the first.
const PROMPT_COPIES: u32 = 3;

#[derive(Default)]
pub(crate) struct Changes {
    /// Those who were last asked, and up to when each has answered.
    told: Map<PeerId, Option<Moment>>,
    reached: BTreeMap<CellId, Reached>,
    by_host: TipsByHost,
}

struct Reached {
    /// The greatest that anybody has named.
    tip: Tip,
    /// The rounds in which a copy has come since the cell was last named.
    copies: u32,
    /// The rounds until it is suggested again.
    rest: u32,
}

impl Changes {
    pub(super) fn ask(&mut self, net: &mut Net) {
        self.begin_round();
        if self.by_host.begin_round(|host| self.told.contains_key(host)) {
            self.told.clear();
        }
        let earlier = std::mem::take(&mut self.told);
        for friend in net.overlay.closest(overlay::Key::of_peer(net.me.id), SMALL_WORLD) {
            let since = earlier.get(&friend.id).copied().flatten();
            self.told.insert(friend.id, since);
            net.send(&friend, Message::Copies(CopyTalk::Ask { since }));
        }
    }

    pub fn on_told(&mut self, net: &Net, from: PeerId, until: Moment, cells: Vec<(CellId, Tip)>) {
        let Some(told) = self.told.get_mut(&from) else { return };
        *told = Some(until);
        self.by_host.note(from, &cells);
        for (cell, tip) in cells.into_iter().filter(|(cell, _)| net.world.contains(*cell)) {
            self.note(cell, tip);
        }
    }

    fn note(&mut self, cell: CellId, tip: Tip) {
        let known = self.reached.get(&cell).map(|it| it.tip);
        if known.is_some() || self.reached.len() < MAX_COPIED_CELLS {
            self.reached.insert(cell, Reached { tip: known.unwrap_or(tip).max(tip), copies: 0, rest: 0 });
        }
    }

    /// If no host has what was claimed, the rests between copies double.
    pub(super) fn on_copied(&mut self, cell: CellId) {
        if let Some(reached) = self.reached.get_mut(&cell).filter(|it| it.rest == 0) {
            reached.copies += 1;
            reached.rest = 2u32.saturating_pow(reached.copies.saturating_sub(PROMPT_COPIES - 1));
        }
    }

    fn begin_round(&mut self) {
        self.reached.values_mut().for_each(|it| it.rest = it.rest.saturating_sub(1));
    }

    fn suggested(&self) -> BTreeMap<CellId, Tip> {
        self.reached.iter().filter(|(_, it)| it.rest == 0).map(|(&cell, it)| (cell, it.tip)).collect()
    }

    pub(super) fn encode(&self) -> Bytes {
        encode(&(self.suggested(), self.by_host.ceilings()))
    }
}

#[cfg(test)]
mod tests {
    use wire::{Epoch, Index};

    use super::*;

    const CELL: CellId = CellId(3);

    #[test]
    fn a_later_epoch_outranks_a_longer_log() {
        let mut changes = Changes::default();
        for (epoch, index) in [(1, 150), (2, 9), (1, 151)] {
            changes.note(CELL, (Epoch(epoch), Index(index)));
        }
        assert_eq!(changes.suggested(), [(CELL, (Epoch(2), Index(9)))].into());
    }

    #[test]
    fn a_tip_that_no_host_has_is_sought_ever_more_rarely_and_hides_no_true_change() {
        let fetches = |changes: &mut Changes, is_answered: bool| {
            changes.begin_round();
            let is_suggested = changes.suggested().contains_key(&CELL);
            if is_suggested && is_answered {
                changes.on_copied(CELL);
            }
            is_suggested
        };
        let mut changes = Changes::default();
        changes.note(CELL, (Epoch(u64::MAX), Index(u64::MAX)));
        assert!((0..100).all(|_| fetches(&mut changes, false)), "a full line is no reason to give up");
        let rounds = Vec::from_iter((0..200).filter(|_| fetches(&mut changes, true)));
        assert_eq!(rounds, [0, 1, 2, 4, 8, 16, 32, 64, 128]);

        changes.note(CELL, (Epoch(2), Index(9)));
        assert!(fetches(&mut changes, true));
    }
}
