//! Asking for no more at once than a thin line can bring before the questions run out.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::Instant;
use wire::Bytes;

/// Two seconds of a line of 1 Mbit/s.
const MAX_AWAITED: usize = 256 << 10;
/// A question that fails so soon after an answer to another may only have been waiting for its turn.
const BUSY_FOR: Duration = Duration::from_secs(4);
const MAX_TRIES: usize = 4;

pub struct Line {
    /// A permit for each byte that may yet be asked for.
    room: Semaphore,
    answered_at: Cell<Instant>,
}

impl Line {
    pub fn new() -> Self {
        Self { room: Semaphore::new(MAX_AWAITED), answered_at: Instant::now().into() }
    }

    /// The answer is expected to have about `len` bytes.
    pub async fn fetch<E, F: Future<Output = Result<Bytes, E>>>(
        &self,
        len: usize,
        ask: impl Fn() -> F,
    ) -> Option<Bytes> {
        let _room = self.room.acquire_many(len.min(MAX_AWAITED) as u32).await.ok()?;
        for _ in 0..MAX_TRIES {
            let asked_at = Instant::now();
            if let Ok(answer) = ask().await {
                self.answered_at.set(Instant::now());
                return Some(answer);
            }
            if self.answered_at.get() <= asked_at || self.answered_at.get().elapsed() > BUSY_FOR {
                break;
            }
        }
        None
    }
}
