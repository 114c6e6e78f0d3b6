//! What keeps the player from acting.

use std::time::Duration;

use protocol::{Admission, Cause, Wait};
use wire::{CellId, PeerId, Time};

use super::{Place, Player};
use crate::env::Env;
use crate::sizes::OVERDUE;

pub(crate) struct Hold<'a> {
    /// The one that the player is in, or must get into.
    pub cell: CellId,
    /// A cause that is no cell's.
    pub barred: Option<Cause>,
    /// The cell has had the time to answer.
    pub is_unanswered: bool,
    pub is_overdue: bool,
    /// Other cells that the avatar may have to come from, or be found through.
    pub ways: Vec<CellId>,
    /// The cell's voters when it was last seen.
    pub remembered: &'a [PeerId],
}

impl Player {
    pub fn is_fenced(&self) -> bool {
        matches!(self.place, Place::Out(_, Wait::PlayingElsewhere))
    }

    /// For how long it has been trying to play in vain.
    pub fn stalled_for(&self, now: Time) -> Duration {
        let is_trying = self.is_wanted && !self.is_in_play() && !matches!(self.place, Place::Out(..));
        if is_trying { now - self.able_at } else { Duration::ZERO }
    }

    pub fn unreached(&self) -> Option<CellId> {
        self.actions.unreached
    }

    /// A hold ends only when the clients have their view again.
    pub(super) fn note_ability(&mut self) {
        if let Place::In(visit) = &self.place
            && visit.stale.is_none()
            && !self.viewers.keeps_a_subscriber_waiting()
        {
            self.able_at = visit.moved;
        }
    }

    /// `None` while it can act, or if nobody plays here.
    pub fn hold(&self, env: &Env) -> Option<Hold<'_>> {
        let (now, home) = (env.net.now, self.home(env));
        let cell = self.cell().unwrap_or(home);
        let is_overdue = now - self.able_at >= OVERDUE;
        let hold = Hold { cell, barred: None, is_unanswered: true, is_overdue, ways: Vec::new(), remembered: &[] };
        let barred = match (self.admission, &self.place) {
            (_, Place::Out(_, Wait::TooOld)) => Some(Cause::TooOld),
            (Admission::Applying { cell, queued }, _) => {
                return Some(Hold { cell, is_overdue: is_overdue && queued.is_none(), ..hold });
            }
            _ if self.is_turned_away() => Some(Cause::NotAdmitted),
            (_, Place::Out(_, Wait::PlayingElsewhere)) => Some(Cause::PlayingElsewhere),
            (_, Place::Out(_, Wait::TwoHistories)) => Some(Cause::TwoHistories),
            (_, Place::Out(..)) => return None,
            _ if !self.is_wanted => return None,
            _ => None,
        };
        let is_unanswered = self.session_request.as_ref().is_some_and(|request| request.unanswered > 1);
        let (is_unanswered, is_overdue) = match &self.place {
            _ if barred.is_some() => return Some(Hold { barred, ..hold }),
            Place::In(visit) if visit.stale.is_some() => (true, is_overdue),
            Place::In(_) if is_overdue && self.viewers.keeps_a_subscriber_waiting() => (true, true),
            Place::In(_) if self.actions.have_long_failed(now) => (true, true),
            Place::In(_) if is_unanswered => (true, false),
            Place::Seeking { landed, .. } => (!landed && !self.logged_in || is_unanswered || is_overdue, is_overdue),
            Place::In(_) | Place::Out(..) => return None,
        };
        let last = self.last_seen.as_ref().map(|last| &last.scene);
        let ways = match self.place {
            Place::Seeking { landed: false, .. } => {
                let start = (!self.logged_in && self.lead.is_none()).then_some(self.beginning.start.cell);
                [last.map(|scene| scene.cell), Some(home), start].into_iter().flatten().collect()
            }
            _ => Vec::new(),
        };
        let remembered = last.filter(|scene| scene.cell == cell).map_or(&[][..], |scene| &scene.voters);
        Some(Hold { is_unanswered, is_overdue, ways, remembered, ..hold })
    }
}
