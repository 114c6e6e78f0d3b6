//! How often one address may begin a handshake. Each costs us two signatures and a key exchange, and its caller can
//! make keys for nothing.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use wire::Map;

/// Ten a second from each account, after a burst that a street behind one carrier's router would not reach.
const HANDSHAKE: Duration = Duration::from_millis(100);
const CREDIT: Duration = Duration::from_secs(3);
const MAX_CALLERS: usize = 8192;

/// An address can be forged until it has been `proven` by a round trip, so the two have separate accounts. Otherwise
/// anybody could use up another's.
#[derive(Default)]
pub struct Doorstep {
    paid_at: Map<(SocketAddr, bool), Instant>,
    swept: Option<Instant>,
}

impl Doorstep {
    pub fn admit(&mut self, now: Instant, home: SocketAddr, proven: bool) -> bool {
        if self.swept.is_none_or(|swept| now - swept > CREDIT) {
            self.swept = Some(now);
            self.paid_at.retain(|_, paid_at| now < *paid_at);
        }
        if self.paid_at.len() >= MAX_CALLERS && !self.paid_at.contains_key(&(home, proven)) {
            return proven;
        }
        let paid_at = self.paid_at.entry((home, proven)).or_insert(now);
        let admitted = *paid_at - now < CREDIT;
        if admitted {
            *paid_at = now.max(*paid_at) + HANDSHAKE;
        }
        admitted
    }
}
