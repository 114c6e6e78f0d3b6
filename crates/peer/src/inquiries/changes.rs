//! How far the cells of a small world have got, as their hosts say. It only suggests which copies to renew, so anybody's
//! word will do.

use std::collections::BTreeMap;

use wire::{Bytes, CellId, Contact, Index, Map, PeerId, encode};

use crate::Peer;
use crate::backup::MAX_COPIED_CELLS;
use crate::env::Net;
use crate::message::{CopyTalk, Message, Moment};
use crate::sizes::SMALL_WORLD;

#[derive(Default)]
pub(crate) struct Changes {
    /// Those who were last asked, and up to when each has answered.
    told: Map<PeerId, Option<Moment>>,
    reached: BTreeMap<CellId, Index>,
}

impl Peer {
    pub(crate) fn on_copy_talk(&mut self, from: Contact, talk: CopyTalk) {
        let net = &mut self.env.net;
        match talk {
            CopyTalk::Ask { since } => self.host.tell_changes(net, from, since),
            CopyTalk::Tell { until, cells } => self.inquiries.changes.on_told(net, from.id, until, cells),
            CopyTalk::Want { cell, serial, have } => self.host.serve_copy(net, from, cell, serial, &have),
        }
    }
}

impl Changes {
    pub(super) fn ask(&mut self, net: &mut Net) {
        let earlier = std::mem::take(&mut self.told);
        for friend in net.overlay.closest(overlay::Key::of_peer(net.me.id), SMALL_WORLD) {
            let since = earlier.get(&friend.id).copied().flatten();
            self.told.insert(friend.id, since);
            net.send(&friend, Message::Copies(CopyTalk::Ask { since }));
        }
    }

    fn on_told(&mut self, net: &Net, from: PeerId, until: Moment, cells: Vec<(CellId, Index)>) {
        let Some(told) = self.told.get_mut(&from) else { return };
        *told = Some(until);
        for (cell, index) in cells.into_iter().filter(|(cell, _)| net.world.contains(*cell)) {
            if self.reached.len() < MAX_COPIED_CELLS || self.reached.contains_key(&cell) {
                let reached = self.reached.entry(cell).or_insert(index);
                *reached = index.max(*reached);
            }
        }
    }

    pub(super) fn encode(&self) -> Bytes {
        encode(&self.reached)
    }
}
