//! A parent that has accepted a loss looks for children whose births it has given up.
//!
//! Beyond a few friends such a child stays in use. If its parent did not have it as born, it would be born a second time as
//! soon as none of its hosts could be found. Nothing undoes an adoption, so it takes two witnesses, where a route can rest on one.
//! And it takes the word of the child's coordinator: one that cannot run would be frozen, where it could have been born anew.

use std::ops::Range;
use std::time::Duration;

use group::Era;
use wire::{CellId, Time};

use super::{Coordinator, Desk};
use crate::cell::{Command, tree};

/// After this a parent adopts nothing, since two false witnesses of an unborn child would keep that from being born for good.
const AFTER_A_LOSS: Duration = Duration::from_secs(3600);
const BETWEEN_LOOKUPS: Duration = Duration::from_millis(200);
/// Steps for which the last lookup is given time.
const LAST_STEPS: u32 = 25;

pub(super) struct Adoption {
    /// The numbers of the children that have yet to be looked for, and then [`LAST_STEPS`] more.
    steps: Range<u32>,
    step_at: Time,
}

impl Adoption {
    /// An era is numbered by the second in which it began.
    pub fn due(desk: &Desk) -> Option<Self> {
        let (net, era) = (&desk.env.net, Era::of(desk.group.epoch()));
        let children = tree::children(&net.world, desk.state.id());
        let is_young = era > Era::default() && net.date().abs_diff(Duration::from_secs(era.0)) < AFTER_A_LOSS;
        let lacks_any = is_young && desk.state.children.len() < children.len();
        lacks_any.then(|| Self { steps: children.start..children.end + LAST_STEPS, step_at: net.now })
    }
}

impl Coordinator {
    pub(super) fn tend_adoption(&mut self, desk: &mut Desk) -> Time {
        let (now, state) = (desk.env.net.now, desk.state);
        // A few friends give such a child up with its birth.
        self.adoption.take_if(|it| it.steps.is_empty() || desk.env.net.is_tiny_world());
        let Some(adoption) = &mut self.adoption else { return Time::NEVER };
        if now < adoption.step_at {
            return adoption.step_at;
        }
        adoption.step_at = now + BETWEEN_LOOKUPS;
        let children = tree::children(&desk.env.net.world, self.cell);
        let is_unborn = |child: &CellId| !state.children.contains_key(child);
        if let Some(child) = adoption.steps.by_ref().map(CellId).find(is_unborn).filter(|it| children.contains(&it.0)) {
            desk.env.routes.open_inquest(&mut desk.env.net, child);
        }
        for child in children.map(CellId).filter(is_unborn) {
            if desk.env.routes.pursue_inquest(&mut desk.env.net, child)
                && !self.queue.iter().any(|it| matches!(it, Command::Adopt(other) if *other == child))
            {
                self.submit(now, Command::Adopt(child));
            }
        }
        now + BETWEEN_LOOKUPS
    }
}
