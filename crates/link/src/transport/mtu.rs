//! Finding a path that drops long datagrams without a word, after RFC 8899.
//!
//! QUIC sends no packet shorter than 1,200 bytes when it has that much to say, and would repeat it without end. So a session
//! whose long packets are nearly all lost sends a long probe twice: whole, and in [fragments](super::fragments). It goes over to
//! fragments if only the second arrives. Loss alone will not do, since on a congested path fragments fare far worse.
//!
//! It then goes on probing, and is back to whole datagrams as soon as one is answered. A sound path costs no probe.

use std::time::Duration;

use wire::Time;

/// Loss is judged over at least this many long packets, this many round trips, and this long.
const PACKETS: u64 = 5;
const ROUND_TRIPS: u32 = 4;
const SPAN: Duration = Duration::from_millis(500);
/// Between probes. It doubles, up to a minute.
const FIRST_GAP: Duration = Duration::from_millis(500);
const DOUBLINGS: u8 = 7;
/// After so many, chance is ruled out well enough to tell the user.
const SURE_AFTER_PROBES: u8 = 4;

pub enum PathMtu {
    Wide(Sample),
    Narrow { probes: u8, probed_at: Time },
}

#[derive(Default)]
pub struct Sample {
    sent: Run,
    /// The session's lost packets when that run began.
    lost_before: u64,
    /// Since QUIC last heard the peer. It calls no packet lost until it does.
    unanswered: Run,
    probes: Probes,
}

#[derive(Default)]
enum Probes {
    #[default]
    Needless,
    Due,
    Sent(Time),
}

/// Some long packets.
#[derive(Default)]
struct Run {
    count: u64,
    first: Time,
    last: Time,
}

impl Run {
    /// Returns whether there are now enough to judge.
    fn add(&mut self, now: Time, span: Duration) -> bool {
        *self = Self { count: self.count + 1, first: if self.count == 0 { now } else { self.first }, last: now };
        self.count >= PACKETS && now - self.first >= span
    }
}

impl PathMtu {
    pub fn wide() -> Self {
        Self::Wide(Sample::default())
    }

    pub fn is_narrow(&self) -> bool {
        matches!(self, Self::Narrow { .. })
    }

    pub fn is_surely_narrow(&self) -> bool {
        matches!(self, Self::Narrow { probes: SURE_AFTER_PROBES.., .. })
    }

    pub fn narrow(&mut self, now: Time) {
        if !self.is_narrow() {
            *self = Self::Narrow { probes: 0, probed_at: now };
        }
    }

    /// Counts a long packet of QUIC's. The session has so far `lost` this many of any length.
    pub fn count(&mut self, now: Time, lost: u64, round_trip: Duration) {
        let Self::Wide(sample) = self else { return };
        let span = SPAN.max(ROUND_TRIPS * round_trip);
        if sample.sent.count == 0 || now - sample.sent.last > span {
            (sample.sent, sample.lost_before) = (Run::default(), lost);
        }
        let are_lost =
            sample.sent.add(now, span) && 3 * (lost - sample.lost_before) >= 2 * std::mem::take(&mut sample.sent).count;
        let are_unanswered = sample.unanswered.add(now, span);
        if (are_lost || are_unanswered) && !matches!(sample.probes, Probes::Sent(at) if now - at < span) {
            sample.probes = Probes::Due;
        }
    }

    /// A probe has arrived. Of a pair, the whole one left first.
    pub fn take_ack(&mut self, now: Time, in_fragments: bool) {
        match self {
            _ if !in_fragments => *self = Self::wide(),
            Self::Wide(Sample { probes: Probes::Sent(_) | Probes::Due, .. }) => self.narrow(now),
            _ => {}
        }
    }

    /// QUIC has heard the peer.
    pub fn hear(&mut self) {
        if let Self::Wide(sample) = self {
            sample.unanswered = Run::default();
        }
    }

    /// Whether to probe now. A narrow path is tried again only if the peer has been `heard` since the last time.
    pub fn take_probe(&mut self, now: Time, heard: Time) -> bool {
        match self {
            Self::Wide(Sample { probes: probes @ Probes::Due, .. }) => *probes = Probes::Sent(now),
            Self::Narrow { probes, probed_at }
                if heard > *probed_at && now - *probed_at >= FIRST_GAP * (1 << DOUBLINGS.min(*probes)) =>
            {
                (*probes, *probed_at) = (probes.saturating_add(1), now)
            }
            _ => return false,
        }
        true
    }
}
