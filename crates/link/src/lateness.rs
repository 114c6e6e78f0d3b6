//! How much time this peer has lately lost by not running.
//!
//! A peer that waits for its processor gives answers late, and reads them late. With the usual timeouts it would accuse
//! and be accused, and probes, handshakes, elections and copies would starve it further. So it tells its partners how
//! much time it has lost in the last few seconds, and both ends wait that much longer. A healthy peer loses none, and
//! its death is noticed as soon as ever.
//!
//! A peer that has lost much is *starved*, and leaves out what can be spared. `journal/storms.md` has the measurements.

use std::time::Duration;

use wire::Time;

/// A timer may be this late on a healthy machine.
const PUNCTUAL: Duration = Duration::from_millis(10);
/// One pause counts for no more than this, however long it is: it does not show that there will be another.
const MAX_LAPSE: Duration = Duration::from_secs(1);
/// The first after a punctual while counts for less still. A starved peer soon has another.
const FIRST_LAPSE: Duration = Duration::from_millis(100);
/// No starved peer is punctual for so long.
const A_WHILE: Duration = Duration::from_secs(2);
/// Lost time fades over about this long.
const MEMORY: Duration = Duration::from_secs(8);
/// A peer that has lost more has been late for an eighth of the time. Two pauses do not come to so much.
pub const STARVED: Duration = Duration::from_millis(1100);

#[derive(Default)]
pub struct Lateness {
    /// As it stood at `noted`.
    lost: Duration,
    noted: Time,
}

impl Lateness {
    /// A timer that was `due` has yet to be seen to.
    pub fn note(&mut self, now: Time, due: Time) {
        let lapse = now - due.max(self.noted);
        if lapse > PUNCTUAL {
            let lost = self.lost(now);
            let is_first = lost.is_zero() || due.max(self.noted) - self.noted > A_WHILE;
            (self.lost, self.noted) = (lost + lapse.min(if is_first { FIRST_LAPSE } else { MAX_LAPSE }), now);
        }
    }

    /// Counts one long lapse ahead of time.
    pub fn expect(&mut self, now: Time) {
        (self.lost, self.noted) = (self.lost(now).max(MAX_LAPSE), now);
    }

    pub fn is_starved(&self, now: Time) -> bool {
        self.lost(now) > STARVED
    }

    pub fn lost(&self, now: Time) -> Duration {
        if self.lost.is_zero() {
            return Duration::ZERO;
        }
        let left = MEMORY.saturating_sub(now - self.noted);
        self.lost * left.as_millis() as u32 / MEMORY.as_millis() as u32
    }
}
