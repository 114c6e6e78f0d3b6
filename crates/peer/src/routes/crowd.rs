//! A player's restraint in a crowd.
//!
//! A lone player whose coordinator is late probes it and asks the members who leads. Hundreds who did so together would
//! swamp the very peers that they wait for. So in a crowd a player waits to be called, and asks only in its own turn.

use std::time::Duration;

use wire::{CellId, Time};

use crate::net::Net;
use crate::sizes::CROWD;

/// A crowd waits to be called for a while, and a while more for each player, which differs from peer to peer within
/// these bounds, in microseconds.
const PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_EACH: (u64, u64) = (3_000, 8_000);
/// Where probes would bury the coordinator, one is sent at once only if the fault seems to be the player's own: if the
/// events have come without such a gap for so long.
const HITCH: Duration = Duration::from_millis(200);
const SMOOTH_FOR: Duration = Duration::from_secs(1);
/// A doubt that is not repeated for this long has been dispelled.
const DISPELLED: Duration = Duration::from_millis(2500);

/// The player's cell, if it has so many players that their asking after its coordinator would swamp its members.
pub(super) struct Crowd {
    pub cell: CellId,
    size: usize,
    /// The first and the last of a run of doubts.
    doubts: Option<(Time, Time)>,
    /// When events last came, and when they were last late.
    heard: Time,
    hitched: Time,
}

/// The cell in which the player is in sight.
pub(crate) struct Company {
    pub cell: CellId,
    pub size: usize,
    /// When its events last came.
    pub heard: Time,
}

impl Crowd {
    /// The crowd that `company` is, if it is one. It goes on from the `former`, if that was in the same cell.
    pub fn of(company: Company, former: Option<Self>) -> Option<Self> {
        let Company { cell, size, heard } = company;
        let newly = Self { cell, size, doubts: None, heard, hitched: heard };
        let was = former.filter(|former| former.cell == cell).unwrap_or(newly);
        let hitched = if heard - was.heard >= HITCH { heard } else { was.hitched };
        (size >= CROWD).then_some(Self { size, heard, hitched, ..was })
    }

    /// The coordinator itself has spoken.
    pub fn dispel_doubts(&mut self) {
        self.doubts = None;
    }

    pub fn is_in_play(&self, now: Time) -> bool {
        now - self.heard < PATIENCE
    }

    pub fn would_bury(&self, now: Time, cell: CellId) -> bool {
        let is_smooth = now - self.heard < HITCH && now - self.hitched >= SMOOTH_FOR;
        self.cell == cell && !is_smooth
    }

    /// Takes another doubt, and says whether we have waited long enough to be called by a coordinator with this `lateness`.
    pub fn has_waited(&mut self, net: &Net, lateness: Duration) -> bool {
        let first =
            self.doubts.filter(|&(_, last)| net.now - last < DISPELLED + lateness).map_or(net.now, |(first, _)| first);
        self.doubts = Some((first, net.now));
        let each = PATIENCE_EACH.0 + (PATIENCE_EACH.1 - PATIENCE_EACH.0) * u64::from(net.me.id.0[31]) / 256;
        net.now - first >= PATIENCE + 2 * lateness + Duration::from_micros(each) * self.size as u32
    }
}
