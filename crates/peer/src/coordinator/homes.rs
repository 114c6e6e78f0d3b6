//! Getting ready for a newcomer's avatar as soon as its home has been found, which may be before the newcomer is admitted.

use std::collections::VecDeque;

use wire::{CellId, Contact};

use super::{Coordinator, Desk};

/// One that is forgotten costs only time.
const MAX_SOUGHT: usize = 8;

/// Newcomers' homes that are being looked up, each with its newcomer if that has asked the way.
#[derive(Default)]
pub(super) struct SoughtHomes(VecDeque<(CellId, Option<Contact>)>);

impl Coordinator {
    pub(super) fn await_home(&mut self, desk: &mut Desk, home: CellId, newcomer: Option<Contact>) {
        let SoughtHomes(sought) = &mut self.sought_homes;
        sought.retain(|it| *it != (home, newcomer));
        sought.truncate(MAX_SOUGHT - 1);
        sought.push_front((home, newcomer));
        if desk.env.routes.coordinator(home).is_some() {
            self.on_home_routed(desk, home);
        }
    }

    pub(super) fn on_home_routed(&mut self, desk: &mut Desk, home: CellId) {
        while let Some(at) = self.sought_homes.0.iter().position(|it| it.0 == home) {
            match self.sought_homes.0.remove(at).and_then(|(_, newcomer)| newcomer) {
                Some(newcomer) => _ = desk.env.routes.give_directions(&mut desk.env.net, home, &newcomer),
                None => self.seek_endorsement(desk, home),
            }
        }
    }
}
