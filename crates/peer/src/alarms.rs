//! What this peer has seen of replicas that are not all the same, and of bugs in the game. It is kept for the owner until the peer stops.

use game::guard::Fault;
use protocol::{Alarm, Trouble};
use wire::{CellId, Contact, PeerId};

use crate::Note;
use crate::env::Env;
use crate::message::{Comparison, Message};

/// Of each kind. More would tell the owner nothing new, and those that a stranger can raise must not crowd out the rest.
const MAX_ALARMS: usize = 32;

impl Env {
    pub fn raise(&mut self, cell: CellId, trouble: Trouble, with: Option<PeerId>) {
        self.keep_alarm(Alarm { cell, trouble, with, cause: None });
    }

    pub fn report_fault(&mut self, cell: CellId, trouble: Trouble, fault: &Fault) {
        self.keep_alarm(Alarm { cell, trouble, with: None, cause: Some(fault.to_string()) });
    }

    fn keep_alarm(&mut self, alarm: Alarm) {
        let Alarm { cell, trouble, .. } = alarm;
        let mut alike = self.alarms.iter().filter(|alarm| alarm.trouble == trouble);
        if alike.clone().count() >= MAX_ALARMS || alike.any(|alarm| alarm.cell == cell) {
            return;
        }
        // The votes that were still to come have settled it.
        self.alarms.retain(|it| (it.cell, it.trouble, trouble) != (cell, Trouble::Disputed, Trouble::Diverged));
        tracing::error!("{alarm}");
        self.alarms.push(alarm);
        self.net.note(Note::Alarm { cell, trouble });
    }

    pub fn has_forked(&self, cell: CellId) -> bool {
        self.alarms.iter().any(|alarm| (alarm.cell, alarm.trouble) == (cell, Trouble::Forked))
    }

    /// `other` holds another history of `cell`, and may be too far behind to see that for itself.
    pub fn report_fork(&mut self, cell: CellId, other: Contact) {
        self.raise(cell, Trouble::Forked, Some(other.id));
        self.net.send(&other, Message::Compare(cell, Comparison::Forked));
    }
}
