//! Carries IP packets between network namespaces through the lab's [`HomeLink`]s.
//!
//! The kernel's own TCP is at both ends, so its acknowledgments and repeats meet the same queues, delays and losses as
//! Driftmoor's datagrams do. Each home has two addresses behind one link: its player's, and its member's if it has one.
//! All players are behind one *port*, in the sandbox's own namespace, and each member is behind another.

use std::collections::{BTreeMap, HashMap};
use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use live::Clock;
use parking_lot::Mutex;
use stage::{HomeLink, Path, PeerNo, Place, Population};
use wire::Time;

use super::shell;

/// Players are in 198.18/16 and members in 198.19/16, which RFC 2544 sets aside for benchmarks.
const PLAYERS: u8 = 18;
const MEMBERS: u8 = 19;
const MTU: usize = 1500;
/// Packets that wait for us in a port: enough that the model's queues drop them, and not the machine's.
const BACKLOG: usize = 30_000;
/// Linux's default, named so that a machine that has chosen another gives the same figures.
const CONGESTION_CONTROL: &str = "cubic";

pub fn player_address(home: PeerNo) -> Ipv4Addr {
    address(PLAYERS, home)
}

pub fn member_address(home: PeerNo) -> Ipv4Addr {
    address(MEMBERS, home)
}

fn address(side: u8, home: PeerNo) -> Ipv4Addr {
    // An address that ends in two zeros would name the network.
    let [high, low] = (home.0 as u16 + 1).to_be_bytes();
    Ipv4Addr::new(198, side, high, low)
}

pub struct Network {
    clock: Clock,
    homes: Vec<Home>,
    players: OnceLock<Port>,
    late_us: Mutex<Histogram<u64>>,
}

struct Home {
    place: Place,
    line: Mutex<Line>,
    member: OnceLock<Port>,
    /// Nothing that its member sends gets out, not even the kernel's resets.
    silenced: AtomicBool,
}

struct Line {
    link: HomeLink,
    paths: HashMap<usize, Path>,
    sent: Sent,
}

#[derive(Clone, Copy, Default)]
pub struct Sent {
    pub packets: u64,
    pub bytes: u64,
}

struct Port {
    inbox: mpsc::Sender<(Time, Packet)>,
    /// The namespace's `/proc/net/dev`.
    counters: File,
}

struct Packet {
    bytes: Vec<u8>,
    /// The home whose downlink it has yet to pass.
    downlink: Option<usize>,
}

impl Network {
    /// Makes the caller's namespace the players'.
    pub fn start(population: &Population) -> Result<Arc<Self>> {
        let home = |no| {
            let line = Line { link: HomeLink::new(population, no), paths: HashMap::new(), sent: Sent::default() };
            Home {
                place: population.traits(no).place,
                line: line.into(),
                member: OnceLock::new(),
                silenced: false.into(),
            }
        };
        let network = Arc::new(Self {
            clock: Clock::starting_at(Instant::now()),
            homes: population.first().map(home).collect(),
            players: OnceLock::new(),
            late_us: Histogram::new_with_max(3_600_000_000, 2)?.into(),
        });
        let _ = network.players.set(network.open_port()?);
        shell(&format!("ip route add local 198.{PLAYERS}.0.0/16 dev lo"))?;
        Ok(network)
    }

    /// Makes a namespace for this home's member. The sockets and processes that `start` makes stay in it.
    pub fn house<T: Send>(self: &Arc<Self>, home: PeerNo, start: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let inside = || {
            #[allow(unsafe_code, reason = "the standard library has no namespaces")]
            // SAFETY: it takes no pointer, and moves only this thread.
            let moved = unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0;
            ensure!(moved, "cannot make a network namespace: {}", io::Error::last_os_error());
            let _ = self.homes[home.index()].member.set(self.open_port()?);
            shell(&format!("ip address add {} dev home", member_address(home)))?;
            start()
        };
        thread::scope(|scope| scope.spawn(inside).join().expect("housing a member does not panic"))
    }

    pub fn clock(&self) -> Clock {
        self.clock
    }

    pub fn silence(&self, member: PeerNo) {
        self.homes[member.index()].silenced.store(true, Ordering::SeqCst);
    }

    /// What has gone up this home's link since this was last asked.
    pub fn take_sent(&self, home: PeerNo) -> Sent {
        std::mem::take(&mut self.homes[home.index()].line.lock().sent)
    }

    /// How long after their due time packets have been passed on, at p99, since this was last asked.
    pub fn take_late_ms(&self) -> f64 {
        let mut late_us = self.late_us.lock();
        let p99 = late_us.value_at_quantile(0.99);
        late_us.reset();
        p99 as f64 / 1e3
    }

    /// The packets that the kernel has dropped because we were too slow to take them.
    pub fn dropped_by_machine(&self) -> Result<u64> {
        const SENT_AND_DROPPED: usize = 11;
        let ports = self.homes.iter().map(|home| &home.member).chain([&self.players]).filter_map(OnceLock::get);
        let dropped = |port: &Port| {
            (&port.counters).rewind()?;
            let text = io::read_to_string(&port.counters)?;
            let count = text.split_once("home:").and_then(|(_, row)| row.split_whitespace().nth(SENT_AND_DROPPED));
            Ok(count.context("/proc/net/dev does not count dropped packets")?.parse::<u64>()?)
        };
        ports.map(dropped).sum()
    }

    /// Gives this thread's namespace a device that leads to us. Its two threads last as long as the sandbox.
    fn open_port(self: &Arc<Self>) -> Result<Port> {
        let device = open_tun(b"home").context("cannot make a TUN device")?;
        shell("ip link set lo up")?;
        shell(&format!("ip link set home up mtu {MTU} txqueuelen {BACKLOG}"))?;
        shell(&format!("ip route add 198.{PLAYERS}.0.0/15 dev home congctl {CONGESTION_CONTROL}"))?;
        let (inbox, arrivals) = mpsc::channel();
        let (network, from) = (self.clone(), device.try_clone()?);
        thread::spawn(move || network.take_from(from));
        let network = self.clone();
        thread::spawn(move || network.deliver_to(device, &arrivals));
        Ok(Port { inbox, counters: File::open("/proc/thread-self/net/dev")? })
    }

    fn take_from(&self, mut device: File) {
        let mut buffer = [0; MTU];
        while let Ok(len) = device.read(&mut buffer) {
            self.send(&buffer[..len]);
        }
    }

    /// `None` if the packet is lost, or is not ours.
    fn send(&self, bytes: &[u8]) -> Option<()> {
        let now = self.clock.now();
        let end = |at: usize| match *bytes.get(at..at + 4)? {
            [198, side, high, low] if bytes[0] >> 4 == 4 => {
                Some((side, usize::from(u16::from_be_bytes([high, low])).checked_sub(1)?))
            }
            _ => None,
        };
        let ((from_side, from), (to_side, to)) = (end(12)?, end(16)?);
        let (sender, receiver) = (self.homes.get(from)?, self.homes.get(to)?);
        if from_side == MEMBERS && sender.silenced.load(Ordering::SeqCst) {
            return None;
        }
        let port = if to_side == MEMBERS { &receiver.member } else { &self.players }.get()?;
        let (due, downlink) = if from == to {
            (now, None)
        } else {
            let Line { link, paths, sent } = &mut *sender.line.lock();
            let path = paths.entry(to).or_insert_with(|| Path::between(&sender.place, &receiver.place));
            let copies = link.send(now, path, bytes.len())?;
            *sent = Sent { packets: sent.packets + 1, bytes: sent.bytes + bytes.len() as u64 };
            (copies.first?, Some(to))
        };
        port.inbox.send((due, Packet { bytes: bytes.into(), downlink })).ok()
    }

    /// The links' own queues bound how many packets wait here.
    fn deliver_to(&self, mut device: File, arrivals: &mpsc::Receiver<(Time, Packet)>) {
        let mut waiting = BTreeMap::<(Time, u64), Packet>::new();
        for order in 0.. {
            let now = self.clock.now();
            let next = waiting.first_key_value().map(|((due, _), _)| *due);
            // What is due goes first, but only once no arrival is left that may be due earlier.
            match arrivals.recv_timeout(next.map_or(Duration::MAX, |due| due.max(now) - now)) {
                Ok((due, packet)) => drop(waiting.insert((due, order), packet)),
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    let Some(((due, _), mut packet)) = waiting.pop_first() else { continue };
                    if let Some(home) = packet.downlink.take() {
                        let passed = self.homes[home].line.lock().link.receive(due, packet.bytes.len());
                        waiting.extend(passed.first.map(|due| ((due, order), packet)));
                    } else {
                        self.late_us.lock().saturating_record(self.clock.now().0.saturating_sub(due.0));
                        // The kernel may refuse a packet, as any host may.
                        let _ = device.write(&packet.bytes);
                    }
                }
            }
        }
    }
}

#[allow(unsafe_code, reason = "a TUN device is made by an ioctl")]
fn open_tun(name: &[u8]) -> io::Result<File> {
    let device = OpenOptions::new().read(true).write(true).open("/dev/net/tun")?;
    let ifr_name = std::array::from_fn(|at| name.get(at).map_or(0, |byte| *byte as libc::c_char));
    // SAFETY: all zeros are a valid request.
    let mut request = libc::ifreq { ifr_name, ..unsafe { std::mem::zeroed() } };
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: the kernel reads and writes one request, through a pointer to a local.
    let made = unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) } == 0;
    if made { Ok(device) } else { Err(io::Error::last_os_error()) }
}
