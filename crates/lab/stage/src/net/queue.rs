//! A router's buffer.

use wire::Time;

/// A first-in first-out buffer in front of a line of fixed rate. It counts nanoseconds, since a small packet on a
/// fast line takes less than a microsecond.
#[derive(Clone, Copy, Debug)]
pub(super) struct Queue {
    ns_per_byte: f64,
    depth_ns: u64,
    idle_at_ns: u64,
}

impl Queue {
    pub fn new(mbit: f64, depth_ms: f64) -> Self {
        Self { ns_per_byte: 8e3 / mbit, depth_ns: (depth_ms * 1e6) as u64, idle_at_ns: 0 }
    }

    pub fn set_rate(&mut self, mbit: f64) {
        self.ns_per_byte = 8e3 / mbit;
    }

    /// When all that it holds will have left.
    pub fn idle_at(&self) -> Time {
        Time(self.idle_at_ns / 1000)
    }

    /// When the packet's last bit has left, unless the buffer has no room for it.
    pub fn pass(&mut self, now: Time, bytes: usize) -> Option<Time> {
        let now_ns = now.0 * 1000;
        let waits = self.idle_at_ns.saturating_sub(now_ns);
        let takes = (bytes as f64 * self.ns_per_byte) as u64;
        (waits == 0 || waits + takes <= self.depth_ns).then(|| {
            self.idle_at_ns = now_ns + waits + takes;
            self.idle_at()
        })
    }
}
