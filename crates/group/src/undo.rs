//! Undoing a [change](crate::change) whose coordinator crashed, or was deposed, before it could log the reverse.
//!
//! It cannot add to its old epoch, and half of an even group elects nobody. So it stands among the voters *before* the change.
//! If it wins, it only logs the reverse and steps down. It is then elected ahead by that, as if it had logged it in time.
//!
//! A majority of the voters before meets any majority of those after, but not one of a third configuration. None is in use until a
//! roll call has been committed after the change, and then no log without that roll call can win. So only such a log stands.
//!
//! Safety does not rest on the [`Undo`] record. That only keeps an even group that has been seen to work from going on with half.
//! A pair is left out, since the restart rule counts on its two needing each other. `crates/models` checks the rule.

use serde::{Deserialize, Serialize};
use wire::{Epoch, Index, encode};

use crate::records::UNDO;
use crate::{Change, Configuration, Group, Output, Payload};

/// Stored with a change that made the group even, by the coordinator that commits it, until the new voters have borne it out.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Undo {
    config: Index,
    /// In which the change was committed. A commit in any later one takes a majority of the new voters.
    epoch: Epoch,
    reverse: Change,
}

impl Group {
    /// `config` is about to be written, and this member has committed it.
    pub(crate) fn store_undo(&mut self, config: &Configuration) {
        let voters = config.voters().count();
        if let Some(Payload::Change(change)) = self.node.store().entry(config.index).map(|it| &it.payload)
            && let Some(reverse) = change.reverse().filter(|_| voters > 2 && voters.is_multiple_of(2))
        {
            let undo = Undo { config: config.index, epoch: self.committed().epoch, reverse };
            self.outputs.push(Output::Put(UNDO, encode(&undo)));
            self.undo = Some(Box::new(undo));
        }
    }

    pub(crate) fn erase_undo(&mut self) {
        self.outputs.extend(self.undo.take().map(|_| Output::Erase(UNDO..UNDO + 1)));
    }

    fn stored_reverse(&self) -> Option<Change> {
        let Undo { config, epoch, reverse } = **self.undo.as_ref()?;
        let leads_on = |payload: &Payload| match payload {
            Payload::Data(data) => data.is_empty(),
            Payload::Change(_) => true,
            Payload::Opening(_) => false,
        };
        let is_last = (config, epoch) == (self.config().index, self.committed().epoch)
            && self.checkpoint().index <= config
            && !self.entries_after(config).any(|(_, entry)| leads_on(&entry.payload));
        is_last.then_some(reverse)
    }

    /// The voters before the last change, if this member may stand among them to undo it.
    pub(crate) fn config_before(&self) -> Option<Configuration> {
        let reverse = self.stored_reverse().filter(|_| self.node.unstored().1.len() == 0)?;
        self.config().after(Index(0), reverse)
    }

    /// It has been elected by those voters. It commits nothing, and sends nothing.
    pub(crate) fn log_stored_reverse(&mut self) {
        if let Some(reverse) = self.stored_reverse() {
            self.node.force_change(reverse);
        }
        self.step_down();
        self.node.drop_unsent();
    }
}
