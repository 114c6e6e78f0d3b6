//! How machines that never talk still choose the victims of one event.
//!
//! A `who` of peers follows from the seed. One that names a cell follows from its voters, which every machine that has
//! one of them can read from that one's disk, and the director ranks them by a hash. A share of all coordinators, hosts
//! or followers is taken by each machine out of those that it knows.

use anyhow::{Result, ensure};
use stage::judging::JudgedGroups;
use stage::scenario::{Amount, Pool, Who};
use stage::{Group, Groups, Scenario};
use wire::CellId;

use crate::seat::Venue;

/// Refuses what would come out differently on many machines than on one.
pub fn check(scenario: &Scenario) -> Result<()> {
    let needs_all_cells = |who: &Who| {
        let of_groups = matches!(who.of, Pool::Coordinators | Pool::Hosts | Pool::Followers);
        of_groups && who.cell.is_none() && matches!(who.amount, Amount::Count(_))
    };
    ensure!(
        !scenario.events.iter().filter_map(|event| event.kind.who()).any(needs_all_cells),
        "no one machine can count out coordinators, hosts or followers of all cells; give `who` a `share` or a `cell`"
    );
    Ok(())
}

/// The groups as one machine of several knows them.
pub struct GroupsHere<'a> {
    pub judged: JudgedGroups<'a>,
    pub venue: &'a Venue,
}

impl Groups for GroupsHere<'_> {
    /// Their players are mostly elsewhere, so it is the disks that say who has any.
    fn occupied(&self) -> Vec<CellId> {
        let (seats, world) = (self.venue.all_seats(), self.venue.population.world());
        let mut cells: Vec<_> = seats.iter().flat_map(|seat| seat.occupied_cells(world)).collect();
        cells.sort_unstable();
        cells.dedup();
        cells
    }

    fn group(&self, cell: CellId) -> Group {
        self.judged.group(cell)
    }
}
