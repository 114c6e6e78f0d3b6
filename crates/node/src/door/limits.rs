//! How much a door gives to strangers. `docs/RUNNING-A-WORLD.md` states the main ones.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use wire::Admission;

/// See `journal/doors.md`.
pub const VISITORS_A_CORE: usize = 250;
/// A school class or two, behind one router.
pub const VISITORS_A_HOME: usize = 64;
/// Each has the door hold sessions with dozens of others, of 4,096 at most.
pub const CARRIED: usize = 128;
pub const CARRIED_A_HOME: usize = 32;
/// Beyond two for each visitor: those of peers, and of pages that are loading.
pub const OTHER_CONNECTIONS: usize = 2048;
/// A browser opens six to load a page.
pub const CONNECTIONS_A_HOME: usize = 256;
/// A door whose tasks wait this long for a thread takes nobody more.
const BUSY: Duration = Duration::from_millis(100);
const LOAD_GLANCE: Duration = Duration::from_millis(50);

/// A bound on something in all, and on what one home has of it.
#[derive(Clone)]
pub struct Places {
    most: usize,
    most_a_home: usize,
    taken: Arc<Mutex<Taken>>,
}

#[derive(Default)]
struct Taken {
    all: usize,
    /// Strangers choose the keys, so the hash has a random seed.
    by_home: HashMap<IpAddr, usize>,
}

/// It is free again when this is dropped.
pub struct Place {
    places: Places,
    home: IpAddr,
}

/// An IPv4 address, or the first 56 bits of an IPv6 one.
pub fn home_of(ip: IpAddr) -> IpAddr {
    Admission::Guarded.home(SocketAddr::new(ip, 0)).ip()
}

impl Places {
    pub fn new(most: usize, most_a_home: usize) -> Self {
        Self { most, most_a_home, taken: Arc::default() }
    }

    /// This machine counts as any number of homes, since a reverse proxy is there.
    pub fn take(&self, ip: IpAddr) -> Option<Place> {
        let (home, mut taken) = (home_of(ip), self.taken());
        let of_home = taken.by_home.get(&home).copied().unwrap_or(0);
        if taken.all >= self.most || of_home >= self.most_a_home && !home.is_loopback() {
            return None;
        }
        taken.all += 1;
        taken.by_home.insert(home, of_home + 1);
        Some(Place { places: self.clone(), home })
    }

    fn taken(&self) -> MutexGuard<'_, Taken> {
        self.taken.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut taken = self.places.taken();
        taken.all -= 1;
        if let Some(others) = taken.by_home.remove(&self.home).map(|count| count - 1).filter(|&others| others > 0) {
            taken.by_home.insert(self.home, others);
        }
    }
}

/// Slows a connection's reader down to a rate. TCP then slows the sender.
pub struct Pace {
    /// What one message takes, and one kilobyte.
    costs: (Duration, Duration),
    burst: Duration,
    paid_at: Instant,
}

impl Pace {
    pub fn new(messages_a_second: u32, kilobytes_a_second: u32, burst: Duration) -> Self {
        let second = Duration::from_secs(1);
        Self { costs: (second / messages_a_second, second / kilobytes_a_second), burst, paid_at: Instant::now() }
    }

    pub async fn pay(&mut self, bytes: usize) {
        let now = Instant::now();
        self.paid_at = self.paid_at.max(now) + self.costs.0.max(self.costs.1 * (bytes >> 10) as u32);
        if self.paid_at > now + self.burst {
            sleep_until(self.paid_at - self.burst).await;
        }
    }
}

/// How long the door's tasks have lately waited for a thread, in microseconds.
pub struct Load(Arc<AtomicU32>);

impl Load {
    pub fn watch() -> Self {
        let wait = Arc::new(AtomicU32::new(0));
        let shared = wait.clone();
        tokio::spawn(async move {
            loop {
                let due = Instant::now() + LOAD_GLANCE;
                sleep(LOAD_GLANCE).await;
                // One pause of the machine is no load.
                let late = due.elapsed().min(4 * BUSY).as_micros() as u32;
                shared.store((7 * shared.load(Ordering::Relaxed) + late) / 8, Ordering::Relaxed);
            }
        });
        Self(wait)
    }

    pub fn is_high(&self) -> bool {
        Duration::from_micros(self.0.load(Ordering::Relaxed).into()) > BUSY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_home_cannot_take_all_places_and_each_is_free_again_when_it_is_dropped() {
        let (places, ip) = (Places::new(3, 2), |text: &str| text.parse::<IpAddr>().unwrap());
        let home = ["2001:db8::1", "2001:db8:0:1::2", "2001:db8::3"].map(|it| places.take(ip(it)));
        assert_eq!(home.each_ref().map(Option::is_some), [true, true, false]);
        let others = ["192.0.2.1", "192.0.2.2"].map(|it| places.take(ip(it)));
        assert_eq!(others.each_ref().map(Option::is_some), [true, false]);
        drop((home, others));
        assert!(places.taken().by_home.is_empty() && places.take(ip("192.0.2.2")).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_messages_or_of_bytes_is_slowed_to_its_rate() {
        for (count, bytes) in [(110, 10), (11, 100 << 10)] {
            let (mut pace, began) = (Pace::new(10, 100, Duration::from_secs(1)), Instant::now());
            for _ in 0..count {
                pace.pay(bytes).await;
            }
            assert_eq!(began.elapsed().as_secs(), 10);
        }
    }
}
