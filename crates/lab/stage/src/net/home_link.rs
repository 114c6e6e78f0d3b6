//! One home's line: a queue each way, and the delay, jitter and loss of what lies beyond.

use std::time::Duration;

use judge::Household;
use wire::{Rng, Time};

use super::queue::Queue;
use super::upload::Upload;
use crate::scenario::{Degradation, Offset};
use crate::{PeerNo, Place, Population, Traits, dice};

/// The IPv4 and UDP headers, which count against a link's rate.
pub const UDP_OVERHEAD: usize = 28;
/// How much longer a reordered packet is held, at most: enough for the next few to pass it.
const REORDER_HOLD_US: u64 = 20_000;
/// How often the wait in the uplink's queue is read. A prime, so that it keeps step with none of a peer's timers.
const SAMPLE_EVERY: Duration = Duration::from_millis(97);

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
    pub cores: Option<f64>,
    /// Whether a `degrade` lies on the peer, even one that asks for nothing worse than it had.
    pub degraded: bool,
    /// Somebody else in the home is uploading.
    pub upload: bool,
    /// Packets are held, both ways, until then.
    pub stalled_until: Option<Time>,
    pub disk_full: bool,
    pub clock_offset: Offset,
    pub clock_rate: f64,
    /// Only `sim` can have a peer lie.
    pub lies: peer::Falsehoods,
}

impl Conditions {
    pub fn sound(traits: &Traits) -> Self {
        Self {
            uplink_mbit: traits.uplink_mbit,
            delay: Duration::ZERO,
            loss: traits.loss,
            duplicate: 0.0,
            reorder: 0.0,
            fsync: traits.fsync,
            cores: traits.cores,
            degraded: false,
            upload: false,
            stalled_until: None,
            disk_full: false,
            clock_offset: Offset::default(),
            clock_rate: 1.0,
            lies: peer::Falsehoods::NONE,
        }
    }

    /// Whether the line is under an `upload` or a `stall`, so that its player is no bystander.
    pub fn has_line_trouble(&self) -> bool {
        self.upload || self.stalled_until.is_some()
    }

    /// Makes them worse, and never better.
    pub fn degrade(&mut self, to: &Degradation) {
        let span = |ms: Option<f64>| dice::seconds(ms.unwrap_or(0.0) / 1e3);
        self.degraded = true;
        self.uplink_mbit = self.uplink_mbit.min(to.uplink_mbit.unwrap_or(f64::INFINITY));
        self.delay = self.delay.max(span(to.delay_ms));
        self.fsync = self.fsync.max(span(to.fsync_ms));
        self.cores = self.cores.into_iter().chain(to.cores).reduce(f64::min);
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

    /// Whether all that was sent on it has arrived.
    pub fn is_idle(&self, now: Time) -> bool {
        self.last_arrival <= now
    }

    /// No path in this population is shorter.
    pub fn least_delay(population: &Population) -> Duration {
        let scenario = population.scenario();
        let of_classes = scenario.peers.lines.iter().filter_map(|line| Some(line.last_mile_ms?.0));
        let of_doors = population.doors().next().map(|_| crate::doors::LAST_MILE_MS);
        Self::of(2.0 * of_classes.chain(of_doors).fold(scenario.network.last_mile_ms.0, f64::min)).delay()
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

/// One direction of the Wi-Fi between a peer and its router. It costs nothing unless it stalls.
#[derive(Clone, Copy, Debug, Default)]
struct Wifi {
    free_at: Time,
}

impl Wifi {
    /// When a packet gets across. Those that were held come a microsecond apart, which keeps their order.
    fn pass(&mut self, now: Time) -> Time {
        let passes = now.max(self.free_at);
        if now < self.free_at {
            self.free_at += Duration::from_micros(1);
        }
        passes
    }
}

#[derive(Clone, Debug)]
pub struct HomeLink {
    up: Queue,
    down: Queue,
    wifi_up: Wifi,
    wifi_down: Wifi,
    upload: Option<Box<Upload>>,
    jitter_us: f64,
    loss: f64,
    rng: Rng,
    conditions: Conditions,
    /// The upload and the samples have no timers: they catch up whenever the link is used. This is how far they are.
    caught_up: Time,
    next_sample: Time,
    household: Household,
}

impl HomeLink {
    pub fn new(population: &Population, peer: PeerNo) -> Self {
        let (scenario, traits) = (population.scenario(), population.traits(peer));
        Self {
            up: Queue::new(traits.uplink_mbit, traits.queue_ms),
            down: Queue::new(traits.downlink_mbit, traits.queue_ms),
            wifi_up: Wifi::default(),
            wifi_down: Wifi::default(),
            upload: None,
            jitter_us: traits.jitter_ms * 1e3,
            loss: scenario.network.loss,
            rng: population.rng("link", peer),
            conditions: Conditions::sound(&traits),
            caught_up: Time(0),
            next_sample: Time::NEVER,
            household: Household::default(),
        }
    }

    pub fn conditions(&self) -> &Conditions {
        &self.conditions
    }

    pub fn set_conditions(&mut self, now: Time, conditions: Conditions) {
        self.catch_up(now);
        self.up.set_rate(conditions.uplink_mbit);
        if let Some(until) = conditions.stalled_until {
            for wifi in [&mut self.wifi_up, &mut self.wifi_down] {
                wifi.free_at = wifi.free_at.max(until);
            }
        }
        let start = || Box::new(Upload::start(self.caught_up, &mut self.up, self.rng.fork()));
        self.upload = conditions.upload.then(|| self.upload.take().unwrap_or_else(start));
        self.conditions = conditions;
    }

    /// What the rest of the home has had of the line since this was last asked.
    pub fn take_household(&mut self, now: Time) -> Household {
        self.catch_up(now);
        std::mem::take(&mut self.household)
    }

    fn catch_up(&mut self, now: Time) {
        let (since, household) = (self.caught_up, &mut self.household);
        self.caught_up = since.max(now);
        if let Some(upload) = &mut self.upload {
            household.upload_bytes += upload.run_to(now, &mut self.up);
            household.upload_time += now - since;
            household.upload_capacity_bytes += (now - since).as_secs_f64() * self.conditions.uplink_mbit * 1e6 / 8.0;
        }
        while self.next_sample < now {
            if !self.conditions.degraded && !self.conditions.has_line_trouble() {
                household.sample_queue(self.up.idle_at() - self.next_sample);
            }
            self.next_sample += SAMPLE_EVERY;
        }
    }

    /// Sends `bytes`, [`UDP_OVERHEAD`] included. `None` if the uplink's buffer has no room, so that the packet used
    /// none of the line; otherwise, when it reaches the other home.
    pub fn send(&mut self, now: Time, path: &mut Path, bytes: usize) -> Option<Copies> {
        let now = self.wifi_up.pass(now);
        if self.next_sample == Time::NEVER {
            self.next_sample = now + SAMPLE_EVERY;
        }
        self.catch_up(now);
        let left = self.up.pass(now, bytes)?;
        if dice::chance(&mut self.rng, self.loss) {
            return Some(Copies::default());
        }
        let jitter = (self.jitter_us * dice::exponential(&mut self.rng)) as u64;
        path.last_arrival = path.last_arrival.max(Time(left.0 + path.delay_us + jitter) + self.conditions.delay);
        Some(self.mistreat(path.last_arrival))
    }

    /// When the last packet that was sent will have left the home.
    pub fn uplink_idle_at(&self) -> Time {
        self.up.idle_at()
    }

    /// When a packet that reaches this home `now` gets to its peer. Call it in order of arrival.
    pub fn receive(&mut self, now: Time, bytes: usize) -> Copies {
        let Some(passed) = self.down.pass(now, bytes) else { return Copies::default() };
        let due = self.wifi_down.pass(passed) + self.conditions.delay;
        self.mistreat(due)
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
        link.set_conditions(Time(0), conditions);
        let arrivals = stream(&mut link, &mut path, 200);
        assert!(arrivals.len().abs_diff(110_000) < 500 && !arrivals.is_sorted_by_key(|(_, came)| *came));
        assert_eq!(link.conditions().uplink_mbit, 10.0);
    }

    #[test]
    fn a_stall_holds_packets_both_ways_and_then_delivers_them_in_order() {
        let (mut link, mut path) = line("jitter_ms = 0\nloss = 0");
        link.set_conditions(Time(0), Conditions { stalled_until: Some(Time(200_000)), ..*link.conditions() });
        let times = [0, 150_000, 300_000].map(Time);
        let out = times.map(|now| link.send(now, &mut path, 1250).unwrap().first.unwrap().0);
        assert_eq!(out, [216_000, 217_000, 316_000]);
        assert_eq!(times.map(|now| link.receive(now, 1250).first.unwrap().0), [200_000, 200_001, 300_200]);
    }

    #[test]
    fn an_upload_delays_the_peer_and_gets_what_the_peer_leaves_of_the_line() {
        let (mut link, mut path) = line("jitter_ms = 0\nloss = 0");
        let sound = *link.conditions();
        link.set_conditions(Time(0), Conditions { upload: true, ..sound });
        let mut delay_ms = |link: &mut HomeLink, now| Some((link.send(now, &mut path, 1250)?.first? - now).as_millis());
        // 2 Mbit/s for a minute.
        let delays: Vec<_> = (0..12_000).filter_map(|n| delay_ms(&mut link, Time(n * 5000))).collect();
        assert!(delays.len() > 11_500 && delays[1000..].iter().all(|ms| (100..=215).contains(ms)));
        let end = Time(60_000_000);
        let household = link.take_household(end);
        assert!((0.78..0.81).contains(&household.upload_share().unwrap()), "{household:?}");
        link.set_conditions(end, sound);
        assert_eq!(delay_ms(&mut link, end + Duration::from_millis(200)), Some(16));
    }

    #[test]
    fn the_queue_is_sampled_evenly_in_time_and_only_while_the_home_is_sound() {
        let sound = *line("").0.conditions();
        let mut degraded = sound;
        degraded.degrade(&Degradation::default());
        let (uploading, stalled) =
            (Conditions { upload: true, ..sound }, Conditions { stalled_until: Some(Time(97_000_000)), ..sound });
        for conditions in [sound, degraded, uploading, stalled] {
            let (mut link, mut path) = line("");
            link.set_conditions(Time(0), conditions);
            // Each second, a burst that takes a tenth of it.
            (0..9700).for_each(|n| _ = link.send(Time(n / 100 * 1_000_000), &mut path, 1250));
            let Household { queue_empty, queue_waits_us, .. } = link.take_household(Time(97_000_001));
            let samples = (queue_empty, queue_waits_us.len(), queue_waits_us.into_iter().max());
            assert_eq!(samples, if conditions == sound { (901, 99, Some(99_000)) } else { (0, 0, None) });
        }
    }
}
