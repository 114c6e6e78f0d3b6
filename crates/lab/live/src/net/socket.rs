//! The emulator's sockets: many datagrams to a system call, each with the addresses and time that the kernel saw.
#![allow(unsafe_code, reason = "neither std nor socket2 has recvmmsg, sendmmsg or control messages")]

use std::io;
use std::mem::{size_of, zeroed};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, SystemTime};

use socket2::{Domain, Type};
use wire::Time;

use super::Plan;
use crate::Clock;

/// Datagrams to a system call.
const BATCH: usize = 64;
/// Room for anything that an Ethernet carries. What is longer is dropped, as it would be there.
pub const MAX_DATAGRAM: usize = 1472;
/// Asked for; the kernel grants up to `net.core.rmem_max`. It rides out a few milliseconds of a descheduled thread.
const BUFFER_BYTES: usize = 16 << 20;

/// Room for an `IP_PKTINFO` and a timestamp, aligned as control messages must be.
type Control = [u64; 10];

pub struct Socket {
    inner: socket2::Socket,
    overflowed: AtomicU32,
}

/// A datagram as it arrived.
pub struct Arrival<'a> {
    pub from: SocketAddrV4,
    pub to: Ipv4Addr,
    /// When the kernel had it.
    pub at: Time,
    pub bytes: &'a [u8],
}

/// A datagram to send. An unspecified `from` leaves the choice to the kernel.
pub struct Parcel {
    pub from: Ipv4Addr,
    pub to: SocketAddrV4,
    pub bytes: Vec<u8>,
}

impl Socket {
    /// One of the sockets that together own every public address. The kernel gives the n-th to be opened what the
    /// peers of shard n send, by the same sum as [`Plan::shard`].
    pub fn public(plan: &Plan) -> io::Result<Self> {
        let socket = Self::open()?;
        socket.inner.bind_device(Some(b"lo"))?;
        socket.inner.set_reuse_port(true)?;
        socket.inner.bind(&SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, plan.public_port()).into())?;
        const SOURCE_ADDRESS: u32 = (libc::SKF_NET_OFF + 12) as u32;
        let step = |code: u32, k| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k };
        let mut steps = [
            step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, SOURCE_ADDRESS),
            step(libc::BPF_ALU | libc::BPF_AND | libc::BPF_K, Plan::PEER_MASK),
            step(libc::BPF_ALU | libc::BPF_DIV | libc::BPF_K, plan.machines()),
            step(libc::BPF_ALU | libc::BPF_MOD | libc::BPF_K, plan.shards as u32),
            step(libc::BPF_RET | libc::BPF_A, 0),
        ];
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        socket.set(libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)?;
        Ok(socket)
    }

    pub fn bind(addr: SocketAddrV4) -> io::Result<Self> {
        let socket = Self::open()?;
        socket.inner.bind(&addr.into())?;
        Ok(socket)
    }

    fn open() -> io::Result<Self> {
        let socket = Self { inner: socket2::Socket::new(Domain::IPV4, Type::DGRAM, None)?, overflowed: 0.into() };
        socket.inner.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.inner.set_send_buffer_size(BUFFER_BYTES)?;
        socket.set(libc::IPPROTO_IP, libc::IP_PKTINFO, &1)?;
        socket.set(libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)?;
        Ok(socket)
    }

    fn set<T>(&self, level: i32, name: i32, value: &T) -> io::Result<()> {
        let (value, len) = (std::ptr::from_ref(value).cast(), size_of::<T>() as u32);
        // SAFETY: the kernel reads `len` bytes of a live value.
        let failed = unsafe { libc::setsockopt(self.inner.as_raw_fd(), level, name, value, len) } != 0;
        if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
    }

    /// How many datagrams the kernel has dropped because this socket's buffer was full, since this was last asked.
    pub fn take_overflowed(&self) -> u64 {
        let mut counters = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let (fd, mut len) = (self.inner.as_raw_fd(), size_of_val(&counters) as u32);
        // SAFETY: the kernel writes at most `len` bytes.
        unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_MEMINFO, counters.as_mut_ptr().cast(), &mut len) };
        let ever = counters[libc::SK_MEMINFO_DROPS as usize];
        ever.wrapping_sub(self.overflowed.swap(ever, Ordering::Relaxed)).into()
    }

    /// Sends them all in order, and returns how many the kernel refused.
    pub fn send(&self, mut parcels: &[Parcel]) -> u64 {
        let mut refused = 0;
        while !parcels.is_empty() {
            let sent = self.send_some(&parcels[..parcels.len().min(BATCH)]);
            refused += u64::from(sent == 0);
            parcels = &parcels[sent.max(1)..];
        }
        refused
    }

    fn send_some(&self, parcels: &[Parcel]) -> usize {
        let mut envelopes = Envelopes::new();
        for (i, parcel) in parcels.iter().enumerate() {
            envelopes.addresses[i].sin_family = libc::AF_INET as u16;
            envelopes.addresses[i].sin_port = parcel.to.port().to_be();
            envelopes.addresses[i].sin_addr = in_addr(*parcel.to.ip());
            let header = envelopes.point(i, parcel.bytes.as_ptr().cast_mut(), parcel.bytes.len());
            let source = libc::in_pktinfo {
                ipi_ifindex: 0,
                ipi_spec_dst: in_addr(parcel.from),
                ipi_addr: in_addr(Ipv4Addr::UNSPECIFIED),
            };
            // SAFETY: `Control` has room for this one message, and `header` points at it.
            unsafe {
                let control = libc::CMSG_FIRSTHDR(header);
                (*control).cmsg_level = libc::IPPROTO_IP;
                (*control).cmsg_type = libc::IP_PKTINFO;
                (*control).cmsg_len = libc::CMSG_LEN(size_of_val(&source) as u32) as _;
                libc::CMSG_DATA(control).cast::<libc::in_pktinfo>().write_unaligned(source);
                header.msg_controllen = libc::CMSG_SPACE(size_of_val(&source) as u32) as _;
            }
        }
        let (fd, headers) = (self.inner.as_raw_fd(), envelopes.headers.as_mut_ptr());
        // SAFETY: the first `parcels.len()` headers point into `envelopes` and `parcels`, which have not moved.
        let sent = unsafe { libc::sendmmsg(fd, headers, parcels.len() as u32, libc::MSG_DONTWAIT) };
        sent.max(0) as usize
    }
}

/// Room to receive in.
pub struct Inbox {
    rooms: Box<[[u8; MAX_DATAGRAM]; BATCH]>,
    envelopes: Box<Envelopes>,
}

impl Inbox {
    pub fn new() -> Self {
        Self { rooms: Box::new([[0; MAX_DATAGRAM]; BATCH]), envelopes: Box::new(Envelopes::new()) }
    }

    /// Passes on one batch of what has arrived, without waiting. Returns whether there may be more.
    pub fn receive(&mut self, socket: &Socket, clock: Clock, mut take: impl FnMut(Arrival<'_>)) -> bool {
        let Self { rooms, envelopes } = self;
        for (i, room) in rooms.iter_mut().enumerate() {
            envelopes.point(i, room.as_mut_ptr(), room.len());
        }
        let (fd, headers) = (socket.inner.as_raw_fd(), envelopes.headers.as_mut_ptr());
        // SAFETY: every header points into `envelopes` and `self`, which have not moved.
        let count = unsafe { libc::recvmmsg(fd, headers, BATCH as u32, libc::MSG_DONTWAIT, std::ptr::null_mut()) };
        let count = count.max(0) as usize;
        // The kernel stamps by the wall clock. Read in this order, a thread that is held up errs on the late side.
        let (wall, now) = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), clock.now());
        for ((header, from), room) in envelopes.headers[..count].iter().zip(&envelopes.addresses).zip(rooms.iter()) {
            if header.msg_hdr.msg_flags & libc::MSG_TRUNC == 0 {
                let (to, arrived) = destination_and_time(&header.msg_hdr);
                let age = arrived.map_or(Duration::ZERO, |arrived| wall.saturating_sub(arrived));
                take(Arrival {
                    from: SocketAddrV4::new(u32::from_be(from.sin_addr.s_addr).into(), u16::from_be(from.sin_port)),
                    to,
                    at: Time(now.0.saturating_sub(age.as_micros() as u64)),
                    bytes: &room[..header.msg_len as usize],
                });
            }
        }
        count == BATCH
    }
}

/// What `recvmmsg` and `sendmmsg` want beside the bytes.
struct Envelopes {
    headers: [libc::mmsghdr; BATCH],
    addresses: [libc::sockaddr_in; BATCH],
    bodies: [libc::iovec; BATCH],
    controls: [Control; BATCH],
}

impl Envelopes {
    fn new() -> Self {
        // SAFETY: these are C structures, of numbers and pointers that may be null.
        unsafe { zeroed() }
    }

    /// Fills in header `i` for these bytes. `self` must not move until the kernel has used it.
    fn point(&mut self, i: usize, bytes: *mut u8, len: usize) -> &mut libc::msghdr {
        self.bodies[i] = libc::iovec { iov_base: bytes.cast(), iov_len: len };
        let header = &mut self.headers[i].msg_hdr;
        header.msg_name = (&raw mut self.addresses[i]).cast();
        header.msg_namelen = size_of::<libc::sockaddr_in>() as u32;
        header.msg_iov = &raw mut self.bodies[i];
        header.msg_iovlen = 1;
        header.msg_control = (&raw mut self.controls[i]).cast();
        header.msg_controllen = size_of::<Control>() as _;
        header
    }
}

fn destination_and_time(header: &libc::msghdr) -> (Ipv4Addr, Option<Duration>) {
    let (mut to, mut time) = (Ipv4Addr::UNSPECIFIED, None);
    // SAFETY: the kernel has just filled in these control messages, and each is read as the type that it names.
    unsafe {
        let mut next = libc::CMSG_FIRSTHDR(header);
        while let Some(control) = next.as_ref() {
            let data = libc::CMSG_DATA(next);
            match (control.cmsg_level, control.cmsg_type) {
                (libc::IPPROTO_IP, libc::IP_PKTINFO) => {
                    to = u32::from_be(data.cast::<libc::in_pktinfo>().read_unaligned().ipi_addr.s_addr).into();
                }
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let stamp = data.cast::<libc::timespec>().read_unaligned();
                    time = Some(Duration::new(stamp.tv_sec as u64, stamp.tv_nsec as u32));
                }
                _ => {}
            }
            next = libc::CMSG_NXTHDR(header, next);
        }
    }
    (to, time)
}

fn in_addr(ip: Ipv4Addr) -> libc::in_addr {
    libc::in_addr { s_addr: ip.to_bits().to_be() }
}
