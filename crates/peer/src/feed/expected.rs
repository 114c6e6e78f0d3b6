//! Asking for a batch that has not come.
//!
//! A batch whose draft has gone ahead is sent only once, since it is seldom needed, and its acknowledgment would cost a packet and
//! two wake-ups. The draft or any one receipt tells the watcher that there is such a batch.

use std::time::Duration;

use group::Receipt;
use wire::{CellId, Epoch, Index, Time};

use super::Feeds;
use crate::net::Net;

/// Longer than a commit takes on one continent.
const PATIENCE: Duration = Duration::from_millis(150);

/// The last entry of the player's cell that some voter has logged, while it is not known to be committed.
pub(super) struct Expected {
    cell: CellId,
    entry: (Epoch, Index),
    pub due: Time,
}

impl Feeds {
    /// A voter of `cell` has sent this receipt.
    pub(super) fn expect(&mut self, net: &Net, cell: CellId, receipt: Receipt) {
        let entry = (receipt.epoch, receipt.index);
        let is_new = self.expected.as_ref().is_none_or(|it| it.cell != cell || it.entry < entry);
        if is_new && self.followed == Some(cell) && self.committed(cell) < Some(entry) {
            self.expected = Some(Expected { cell, entry, due: net.now + PATIENCE + net.slowness() });
        }
        self.forget_what_has_come();
    }

    pub(super) fn forget_what_has_come(&mut self) {
        if self.expected.as_ref().is_some_and(|it| self.committed(it.cell) >= Some(it.entry)) {
            self.expected = None;
        }
    }

    pub(super) fn ask_for_the_overdue(&mut self, net: &mut Net) {
        let Some(expected) = self.expected.as_mut().filter(|it| net.now >= it.due) else { return };
        expected.due = Time::NEVER;
        let cell = expected.cell;
        let kept = self.kept_attachment(cell);
        // In a crowd the next batch soon shows the gap.
        if let Some(feed) = self.feeds.get_mut(&cell).filter(|it| it.is_followed && !it.is_in_a_crowd())
            && let Some((version, _)) = feed.reach()
        {
            feed.subscribe(net, Some(version), kept);
        }
    }
}
