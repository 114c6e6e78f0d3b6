//! How much longer than usual a commit takes, by measured round trips, syncs and waits for a processor.
//!
//! Each timeout is written for ordinary lines and disks, and grows by this *slowness* for every commit that it spans. A
//! timeout that is shorter than the work begins the work again, for ever. `journal/slow-disks.md` has the measurements.

use std::time::Duration;

use wire::PeerId;

use super::Net;

/// A sync that takes this long means that the disk has stopped, and the peer counts as down.
pub(crate) const STALL: Duration = Duration::from_secs(3);
/// The commit that the timeouts allow for as they are written.
const ORDINARY_COMMIT: Duration = Duration::from_millis(150);
/// The time that a starved peer has lost adds up over several turns, and one exchange waits for only a few of those.
const LONGEST_STARVATION: Duration = Duration::from_secs(2);

fn slowness(round_trip: Duration, sync: Duration) -> Duration {
    // A write waits for the rest of one sync, and then for its own.
    (round_trip + 2 * sync.min(STALL)).saturating_sub(ORDINARY_COMMIT)
}

impl Net {
    /// Of having `peer` write something and say so.
    pub fn slowness_of(&self, peer: PeerId) -> Duration {
        slowness(self.links.rtt(peer).unwrap_or_default(), self.links.sync(peer))
            + self.bundles.delay()
            + self.starvation_with(peer)
    }

    /// Of a group whose members this peer does not watch. They are taken to be like those that it does.
    pub fn slowness(&self) -> Duration {
        slowness(self.links.typical_round_trip(), self.links.typical_sync())
            + self.bundles.delay()
            + self.starvation_with(self.me.id)
    }

    /// How long an exchange with `peer` may wait for a processor, if either end is starved.
    pub fn starvation_with(&self, peer: PeerId) -> Duration {
        self.links.starvation_with(self.now, peer).min(LONGEST_STARVATION)
    }
}
