//! One home's line: a queue each way, and the delay, jitter and loss of what lies beyond.

use std::time::Duration;

use wire::{Rng, Time};

use crate::scenario::{Degradation, Offset};
use crate::{PeerNo, Place, Population, Traits, dice};

/// The IPv4 and UDP headers, which count against a link's rate.
pub const UDP_OVERHEAD: usize = 28;
/// How much longer a reordered packet is held, at most: enough for the next few to pass it.
const REORDER_HOLD_US: u64 = 20_000;

/// A peer's link, disk and clock as they are now, with every fault that lies on them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Conditions {
    pub uplink_mbit: f64,
    /// This and the three shares apply to packets in both directions, on top of the network's own.
    pub delay: Duration,
    pub loss: f64,
    pub duplicate: f64,
    pub reorder: f64,
    pub fsync: Duration,
    pub disk_full: bool,
    pub clock_offset: Offset,
    pub clock_rate: f64,
}

impl Conditions {
    pub fn sound(traits: &Traits) -> Self {
        Self {
            uplink_mbit: traits.uplink_mbit,
            delay: Duration::ZERO,
            loss: 0.0,
            duplicate: 0.0,
            reorder: 0.0,
            fsync: traits.fsync,
            disk_full: false,
            clock_offset: Offset::default(),
            clock_rate: 1.0,
        }
    }

    /// Makes them worse, and never better.
    pub fn degrade(&mut self, to: &Degradation) {
        let span = |ms: Option<f64>| dice::seconds(ms.unwrap_or(0.0) / 1e3);
        self.uplink_mbit = self.uplink_mbit.min(to.uplink_mbit.unwrap_or(f64::INFINITY));
        self.delay = self.delay.max(span(to.delay_ms));
        self.fsync = self.fsync.max(span(to.fsync_ms));
        self.loss = self.loss.max(to.loss.unwrap_or(0.0));
        self.duplicate = self.duplicate.max(to.duplicate.unwrap_or(0.0));
        self.reorder = self.reorder.max(to.reorder.unwrap_or(0.0));
    }
}

/// The way from one peer to another. Its sender keeps it, so that jitter never changes the order of its packets.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    delay_us: u64,
    last_arrival: Time,
}

impl Path {
    /// No two homes are closer. The simulator advances by the least delay, which therefore cannot be nothing.
    const LEAST_DELAY_US: u64 = 200;

    pub fn between(from: &Place, to: &Place) -> Self {
        let distance = (from.x_ms - to.x_ms).hypot(from.y_ms - to.y_ms);
        Self::of(from.last_mile_ms + distance + to.last_mile_ms)
    }

    /// One way, without jitter or queues.
    pub fn delay(&self) -> Duration {
        Duration::from_micros(self.delay_us)
    }

    /// No path in this population is shorter.
    pub fn least_delay(population: &Population) -> Duration {
        Self::of(2.0 * population.scenario().network.last_mile_ms.0).delay()
    }

    fn of(delay_ms: f64) -> Self {
        Self { delay_us: ((delay_ms * 1e3) as u64).max(Self::LEAST_DELAY_US), last_arrival: Time(0) }
    }
}

/// When a packet gets to its next stop: never, once, or twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Copies {
    pub first: Option<Time>,
    pub duplicate: Option<Time>,
}

impl IntoIterator for Copies {
    type Item = Time;
    type IntoIter = std::iter::Flatten<std::array::IntoIter<Option<Time>, 2>>;

    fn into_iter(self) -> Self::IntoIter {
        [self.first, self.duplicate].into_iter().flatten()
    }
}

/// A first-in first-out buffer in front of a line of fixed rate. It counts nanoseconds, since a small packet on a
/// fast line takes less than a microsecond.
#[derive(Clone, Copy, Debug)]
struct Queue {
    ns_per_byte: f64,
    depth_ns: u64,
    idle_at_ns: u64,
}

impl Queue {
    fn ns_per_byte(mbit: f64) -> f64 {
        8e3 / mbit
    }

    /// When the packet's last bit has left, unless the buffer has no room for it.
    fn pass(&mut self, now: Time, bytes: usize) -> Option<Time> {
        let now_ns = now.0 * 1000;
        let waits = self.idle_at_ns.saturating_sub(now_ns);
        let takes = (bytes as f64 * self.ns_per_byte) as u64;
        (waits == 0 || waits + takes <= self.depth_ns).then(|| {
            self.idle_at_ns = now_ns + waits + takes;
            Time(self.idle_at_ns / 1000)
        })
    }
}

#[derive(Clone, Debug)]
pub struct HomeLink {
    up: Queue,
    down: Queue,
    jitter_us: f64,
    loss: f64,
    rng: Rng,
    conditions: Conditions,
}

impl HomeLink {
    pub fn new(population: &Population, peer: PeerNo) -> Self {
        let (scenario, traits) = (population.scenario(), population.traits(peer));
        let depth_ns = (scenario.peers.queue_ms * 1e6) as u64;
        let queue = |mbit| Queue { ns_per_byte: Queue::ns_per_byte(mbit), depth_ns, idle_at_ns: 0 };
        Self {
            up: queue(traits.uplink_mbit),
            down: queue(traits.downlink_mbit),
            jitter_us: scenario.network.jitter_ms * 1e3,
            loss: scenario.network.loss,
            rng: population.rng("link", peer),
            conditions: Conditions::sound(&traits),
        }
    }

    pub fn conditions(&self) -> &Conditions {
        &self.conditions
    }

    pub fn set_conditions(&mut self, conditions: Conditions) {
        self.up.ns_per_byte = Queue::ns_per_byte(conditions.uplink_mbit);
        self.conditions = conditions;
    }

    /// Sends `bytes`, [`UDP_OVERHEAD`] included. `None` if the uplink's buffer has no room, so that the packet used
    /// none of the line; otherwise, when it reaches the other home.
    pub fn send(&mut self, now: Time, path: &mut Path, bytes: usize) -> Option<Copies> {
        let left = self.up.pass(now, bytes)?;
        if dice::chance(&mut self.rng, self.loss) {
            return Some(Copies::default());
        }
        let jitter = (self.jitter_us * dice::exponential(&mut self.rng)) as u64;
        path.last_arrival = path.last_arrival.max(Time(left.0 + path.delay_us + jitter) + self.conditions.delay);
        Some(self.mistreat(path.last_arrival))
    }

    /// When a packet that reaches this home `now` gets to its peer. Call it in order of arrival.
    pub fn receive(&mut self, now: Time, bytes: usize) -> Copies {
        self.down.pass(now, bytes).map(|passed| self.mistreat(passed + self.conditions.delay)).unwrap_or_default()
    }

    fn mistreat(&mut self, due: Time) -> Copies {
        let Conditions { loss, duplicate, reorder, .. } = self.conditions;
        let rng = &mut self.rng;
        if dice::chance(rng, loss) {
            return Copies::default();
        }
        let late = |rng: &mut Rng| Time(due.0 + rng.u64(1..=REORDER_HOLD_US));
        Copies {
            first: Some(if dice::chance(rng, reorder) { late(rng) } else { due }),
            duplicate: dice::chance(rng, duplicate).then(|| late(rng)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Overrides, Scenario};

    /// A 10 Mbit/s uplink, on which 1,250 bytes take a millisecond, and a path of 15 ms.
    fn line(network: &str) -> (HomeLink, Path) {
        let text = format!("[peers]\nonline = 1\nuplink_mbit = [[1, 10]]\n[network]\n{network}");
        let population = Population::new(&Scenario::parse(&text, Overrides::default()).unwrap());
        let place = |x_ms, y_ms| Place { x_ms, y_ms, last_mile_ms: 5.0 };
        (HomeLink::new(&population, PeerNo(0)), Path::between(&place(0.0, 0.0), &place(3.0, 4.0)))
    }

    /// The arrivals of 100,000 packets of 125 bytes, sent at this interval.
    fn stream(link: &mut HomeLink, path: &mut Path, every_us: u64) -> Vec<(Time, Time)> {
        let mut send = |now| link.send(now, path, 125).unwrap().into_iter().map(move |arrival| (now, arrival));
        (0..100_000).flat_map(|n| send(Time(n * every_us))).collect()
    }

    #[test]
    fn a_burst_leaves_at_the_line_rate_until_the_buffer_is_full() {
        let (mut link, mut path) = line("jitter_ms = 0\nloss = 0");
        let arrivals: Vec<_> = (0..300).filter_map(|_| link.send(Time(0), &mut path, 1250)?.first).collect();
        assert_eq!(arrivals, (16..216).map(|ms| Time(ms * 1000)).collect::<Vec<_>>());
        assert_eq!(link.send(Time(1000), &mut path, 1250).unwrap().first, Some(Time(216_000)));
    }

    #[test]
    fn the_downlink_has_a_rate_of_its_own() {
        let (mut link, _) = line("");
        assert_eq!([(); 2].map(|()| link.receive(Time(0), 1250).first), [Some(Time(200)), Some(Time(400))]);
    }

    #[test]
    fn jitter_and_loss_have_their_means_and_a_path_keeps_its_order() {
        let (mut link, mut path) = line("loss = 0.01");
        let sparse = stream(&mut link, &mut path, 100_000);
        let mean_us = sparse.iter().map(|(sent, came)| came.0 - sent.0).sum::<u64>() / sparse.len() as u64;
        assert!(mean_us.abs_diff(17_100) < 50 && sparse.len().abs_diff(99_000) < 150);
        let (mut link, mut path) = line("");
        assert!(stream(&mut link, &mut path, 200).is_sorted_by_key(|(_, came)| *came));
    }

    #[test]
    fn a_degraded_link_duplicates_and_reorders_but_never_gets_faster() {
        let (mut link, mut path) = line("loss = 0");
        let mut conditions = *link.conditions();
        let to =
            Degradation { uplink_mbit: Some(99.0), duplicate: Some(0.1), reorder: Some(0.1), ..Default::default() };
        conditions.degrade(&to);
        link.set_conditions(conditions);
        let arrivals = stream(&mut link, &mut path, 200);
        assert!(arrivals.len().abs_diff(110_000) < 500 && !arrivals.is_sorted_by_key(|(_, came)| *came));
        assert_eq!(link.conditions().uplink_mbit, 10.0);
    }
}
