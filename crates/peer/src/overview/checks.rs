//! Asking the cells that a walk has found frozen, since one peer's word is enough to name any.
//!
//! A cell answers an audit only after a commit. A lying voter could answer without one, and so hide a frozen cell. So a second
//! voter must also say that it follows the one who answered.

use std::time::Duration;

use protocol::Tag;
use wire::{CellId, PeerId, Time};

use crate::message::{CellRequest, Hint, Message, RouteTalk};
use crate::net::Net;
use crate::routes::Routes;

/// For a lookup, a handshake and a commit. Clients wait this much longer while a cell is frozen.
const CHECK_FOR: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A silent cell keeps its place, so an outage costs no more lookups than this.
const MAX_OPEN: usize = 16;

pub(super) struct Checks {
    serial: Tag,
    waiting: Vec<CellId>,
    open: Vec<Check>,
    pub wake: Time,
    until: Time,
}

struct Check {
    cell: CellId,
    asked: Option<PeerId>,
    has_answered: bool,
}

impl Checks {
    pub fn new(net: &mut Net, mut waiting: Vec<CellId>) -> Self {
        net.rng.shuffle(&mut waiting);
        Self { serial: net.rng.u32(..), waiting, open: Vec::new(), wake: net.now, until: net.now + CHECK_FOR }
    }

    pub fn are_over(&self, now: Time) -> bool {
        now >= self.until || self.open.is_empty() && self.waiting.is_empty()
    }

    pub fn tend(&mut self, net: &mut Net, routes: &mut Routes) {
        self.wake = net.now + LOOK_EVERY;
        while self.open.len() < MAX_OPEN
            && let Some(cell) = self.waiting.pop()
        {
            routes.warm(net, cell);
            self.open.push(Check { cell, asked: None, has_answered: false });
        }
        for check in &mut self.open {
            if let Some(coordinator) = routes.coordinator(check.cell).filter(|it| Some(it.id) != check.asked) {
                (check.asked, check.has_answered) = (Some(coordinator.id), false);
                net.send(&coordinator, Message::Request(check.cell, CellRequest::Audit(self.serial)));
            }
        }
    }

    pub fn on_audit(&mut self, net: &mut Net, routes: &Routes, from: PeerId, cell: CellId, serial: Tag) {
        let awaits = |it: &&mut Check| (it.cell, it.asked, self.serial) == (cell, Some(from), serial);
        let Some(check) = self.open.iter_mut().find(awaits).filter(|it| !it.has_answered) else { return };
        let Some(hint) = routes.vouched(net.now, cell) else { return };
        check.has_answered = true;
        for voter in hint.voters.iter().filter(|it| it.id != from) {
            net.send(voter, Message::Route(cell, RouteTalk::Where { doubt: false, config: hint.config }));
        }
    }

    /// Returns whether this voter's account shows that the cell works.
    pub fn on_hint(&mut self, voter: PeerId, cell: CellId, hint: &Hint) -> bool {
        let followed = hint.coordinator.map(|it| it.id).filter(|&it| it != voter);
        self.open.extract_if(.., |it| it.cell == cell && it.has_answered && it.asked == followed).count() > 0
    }
}
