//! Somebody else's upload: one endless TCP flow under CUBIC (RFC 9438), the default of Linux, Windows and macOS.
//!
//! Each segment goes through the router's queue, so the flow and the peer delay and crowd out each other as real ones
//! do. Only that queue loses segments. Acknowledgments are selective, so a loss is known a round trip after it, and a
//! retransmission is a segment like any other. It omits delayed acknowledgments, pacing and retransmission timeouts.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Rng, Time};

use super::queue::Queue;

/// An Ethernet frame's payload, headers included.
const SEGMENT_BYTES: usize = 1500;
/// To a server on the same continent, with empty queues.
const ROUND_TRIP: Duration = Duration::from_millis(30);
/// A perfectly regular flow would always be first to any room in a full queue (Floyd and Jacobson's phase effects).
const ACK_JITTER_US: u64 = 2000;
/// In segments, as are all windows here (RFC 6928).
const INITIAL_WINDOW: f64 = 10.0;
const LEAST_WINDOW: f64 = 2.0;
/// Linux's largest send buffer, 4 MiB.
const LARGEST_WINDOW: f64 = 2800.0;
/// RFC 9438's constants: how fast the window grows, what a loss leaves of it, and the growth that equals Reno's.
const C: f64 = 0.4;
const BETA: f64 = 0.7;
const ALPHA: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);

#[derive(Clone, Copy, Debug)]
struct Segment {
    sent: Time,
    /// When the sender learns what became of it.
    reported: Time,
    lost: bool,
}

/// The window's growth since the last loss.
#[derive(Clone, Copy, Debug)]
struct Curve {
    since: Time,
    /// The window at which it levels off, and after how many seconds.
    plateau: f64,
    plateau_after_s: f64,
    /// What Reno's window would be. CUBIC is never slower.
    reno: f64,
}

#[derive(Clone, Debug)]
pub(super) struct Upload {
    window: f64,
    /// `None` during slow start.
    curve: Option<Curve>,
    in_flight: VecDeque<Segment>,
    rng: Rng,
}

impl Upload {
    pub fn start(now: Time, queue: &mut Queue, rng: Rng) -> Self {
        let mut upload = Self { window: INITIAL_WINDOW, curve: None, in_flight: VecDeque::new(), rng };
        upload.fill_window(now, queue);
        upload
    }

    /// Does all that the flow does up to `now`. Returns the bytes that were acknowledged meanwhile.
    pub fn run_to(&mut self, now: Time, queue: &mut Queue) -> u64 {
        let mut bytes = 0;
        while let Some(segment) = self.in_flight.pop_front_if(|segment| segment.reported <= now) {
            bytes += if segment.lost { 0 } else { SEGMENT_BYTES as u64 };
            // What was sent before the last reduction says nothing about the window since.
            if self.curve.is_none_or(|curve| segment.sent >= curve.since) {
                if segment.lost { self.reduce(segment.reported) } else { self.grow(segment) }
            }
            self.fill_window(segment.reported, queue);
        }
        bytes
    }

    fn fill_window(&mut self, now: Time, queue: &mut Queue) {
        while self.in_flight.len() < self.window as usize {
            let lost = queue.pass(now, SEGMENT_BYTES).is_none();
            // A gap shows when the segments around it have been acknowledged.
            let reported = queue.idle_at() + ROUND_TRIP + Duration::from_micros(self.rng.u64(..ACK_JITTER_US));
            let reported = self.in_flight.back().map_or(reported, |last| last.reported.max(reported));
            self.in_flight.push_back(Segment { sent: now, reported, lost });
        }
    }

    fn grow(&mut self, Segment { sent, reported: now, .. }: Segment) {
        let window = self.window;
        let grown = self.curve.as_mut().map_or(window + 1.0, |curve| {
            curve.reno += if curve.reno < curve.plateau { ALPHA } else { 1.0 } / window;
            let in_a_round_trip = ((now - curve.since) + (now - sent)).as_secs_f64();
            let target = C * (in_a_round_trip - curve.plateau_after_s).powi(3) + curve.plateau;
            curve.reno.max(window + (target.clamp(window, 1.5 * window) - window) / window)
        });
        self.window = grown.min(LARGEST_WINDOW);
    }

    fn reduce(&mut self, now: Time) {
        // Fast convergence: a flow that is losing ground aims lower, and so makes room for a newcomer.
        let losing_ground = self.curve.is_some_and(|curve| self.window < curve.plateau);
        let plateau = self.window * if losing_ground { (1.0 + BETA) / 2.0 } else { 1.0 };
        self.window = (self.window * BETA).max(LEAST_WINDOW);
        let plateau_after_s = ((plateau - self.window) / C).cbrt();
        self.curve = Some(Curve { since: now, plateau, plateau_after_s, reno: self.window });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each flow's share of a 10 Mbit/s line in its second minute, and the queue's least and greatest wait in ms.
    fn race<const FLOWS: usize>(depth_ms: f64) -> ([f64; FLOWS], u128, u128) {
        let mut queue = Queue::new(10.0, depth_ms);
        let mut flows: [_; FLOWS] =
            std::array::from_fn(|n| (Upload::start(Time(0), &mut queue, Rng::with_seed(n as u64)), 0));
        let (mut least, mut most) = (u128::MAX, 0);
        for now in (0..120_000_000).step_by(100).map(Time) {
            let timed = now.0 >= 60_000_000;
            flows.iter_mut().for_each(|(flow, bytes)| *bytes += flow.run_to(now, &mut queue) * u64::from(timed));
            let wait = (queue.idle_at() - now).as_millis();
            if timed {
                (least, most) = (least.min(wait), most.max(wait));
            }
        }
        (flows.map(|(_, bytes)| bytes as f64 * 8.0 / 60.0 / 10e6), least, most)
    }

    #[test]
    fn alone_it_takes_the_whole_line_and_saws_up_to_the_top_of_a_deep_queue() {
        let ([share], least, most) = race(500.0);
        assert!(share > 0.99 && (250..400).contains(&least) && most >= 495, "{share}, {least} to {most} ms");
    }

    #[test]
    fn behind_a_shallow_queue_each_loss_leaves_the_line_idle_for_a_while() {
        let ([share], least, _) = race(5.0);
        assert!((0.7..0.98).contains(&share) && least <= 1, "{share}, {least} ms");
    }

    #[test]
    fn two_flows_share_a_line_about_evenly() {
        let ([one, other], ..) = race(100.0);
        assert!(one + other > 0.99 && one.min(other) > 0.35, "{one} and {other}");
    }
}
