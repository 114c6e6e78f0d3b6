//! Getting ready for a crossing before anybody asks for one, so that it waits for no lookup, handshake, witness or birth.

use std::time::Duration;

use game::{Direction, Grid};
use wire::{CellId, PeerId, Time};

use super::{Coordinator, Desk};
use crate::message::{Answer, CellMessage};
use crate::sizes::CROWD;

/// Routes to the neighbours are checked this often, which is also often enough to keep their connections open.
const ROUND: Duration = Duration::from_secs(12);
/// Several times within the five minutes for which a neighbour believes a configuration.
const GREET_AGAIN: Duration = Duration::from_secs(90);

pub(super) struct Neighbours {
    next_round: Time,
    /// Somebody has stayed since the last round. Most visits are over sooner, and are not worth the trouble.
    is_lived_in: bool,
    /// The coordinators who have been told who we are, and when.
    greeted: Vec<(CellId, PeerId, Time)>,
}

impl Neighbours {
    pub fn new(now: Time) -> Self {
        Self { next_round: now, is_lived_in: false, greeted: Vec::new() }
    }
}

impl Coordinator {
    pub(super) fn tend_neighbours(&mut self, desk: &mut Desk) {
        let now = desk.env.net.now;
        if self.audience.is_empty() || now < self.neighbours.next_round {
            return;
        }
        self.neighbours.next_round = now + ROUND;
        let cells = self.cells_around(desk);
        cells.iter().for_each(|&cell| desk.env.routes.warm(&mut desk.env.net, cell));
        if !std::mem::replace(&mut self.neighbours.is_lived_in, true) {
            return;
        }

        // Among a few friends a birth needs no lookup or handshake, and everybody would have to host it.
        if !desk.env.net.is_small_world() {
            cells.iter().for_each(|&cell| desk.env.routes.foresee(&mut desk.env.net, cell));
        }
        self.greet_neighbours(desk, &cells);
    }

    /// The next crossing would otherwise pay for the handshakes with a neighbour's new coordinator.
    pub(super) fn on_neighbour_routed(&mut self, desk: &mut Desk, cell: CellId) {
        let coordinator = desk.env.routes.coordinator(cell).map(|it| it.id);
        if self.neighbours.greeted.iter().rfind(|it| it.0 == cell).is_some_and(|it| Some(it.1) != coordinator) {
            self.greet_neighbours(desk, &self.cells_around(desk));
        }
    }

    fn cells_around(&self, desk: &Desk) -> Vec<CellId> {
        let grid = Grid::of(&desk.env.net.world);
        Direction::ALL.into_iter().filter_map(|side| grid.neighbour(self.cell, side)).collect()
    }

    fn greet_neighbours(&mut self, desk: &mut Desk, cells: &[CellId]) {
        let now = desk.env.net.now;
        let led = |&cell: &CellId| Some((cell, desk.env.routes.vouched(now, cell)?.coordinator?));
        let coordinators = Vec::from_iter(cells.iter().filter_map(led));
        self.neighbours.greeted.retain(|&(.., at)| now - at < GREET_AGAIN);
        for &(cell, coordinator) in &coordinators {
            if self.neighbours.greeted.iter().all(|&(of, peer, _)| (of, peer) != (cell, coordinator.id)) {
                self.neighbours.greeted.push((cell, coordinator.id, now));
                self.send_to_cell(desk, cell, CellMessage::Hello);
            }
        }
        // A crowd's handshakes would swamp its quiet neighbours.
        if self.audience.len() < CROWD && !coordinators.is_empty() {
            for (watcher, _) in self.audience.candidates() {
                desk.env.net.answer(&watcher, self.cell, Answer::Neighbours(coordinators.clone()));
            }
        }
    }
}
