//! What a real peer's processor would have spent on a simulated peer's work. journal/lab-cores.md has the measurements.

use std::cell::RefCell;
use std::time::Duration;

use peer::{Effect, Peer};
use wire::SignatureWork;

/// Sent or received: the kernel, QUIC, the event loop, and the protocols' handling of what it carries.
pub const DATAGRAM: Duration = Duration::from_micros(55);
/// At either end, beyond its datagrams.
const HANDSHAKE: Duration = Duration::from_micros(450);
const SIGNING: Duration = Duration::from_micros(35);
const CHECKING: Duration = Duration::from_micros(75);
const SYNC: Duration = Duration::from_micros(180);
/// A replica applies what it logs.
const LOGGED_BYTE: Duration = Duration::from_nanos(100);
/// A chunk is only hashed and written.
const CHUNK_BYTE: Duration = Duration::from_nanos(3);
/// As many as a real peer keeps.
const PROVEN_CLAIMS: usize = 4096;

thread_local! {
    /// `None` unless a peer whose time is charged for is running on this thread.
    static SIGNATURES: RefCell<Option<Vec<SignatureWork>>> = const { RefCell::new(None) };
}

/// What one process has been charged for so far.
pub struct Account {
    handshakes: u64,
    /// A real peer does not check a signature again. The simulated ones share that memory, so each needs its own here.
    proven: Box<[u32; PROVEN_CLAIMS]>,
}

impl Account {
    pub fn open(peer: &Peer) -> Self {
        wire::meter_signatures(|work| SIGNATURES.with_borrow_mut(|all| all.as_mut().map_or((), |all| all.push(work))));
        Self { handshakes: handshakes(peer), proven: Box::new([0; _]) }
    }

    /// Has the peer do something, and returns the cost of the signatures and handshakes in that.
    pub fn run(&mut self, peer: &mut Peer, work: impl FnOnce(&mut Peer)) -> Duration {
        SIGNATURES.set(Some(Vec::new()));
        work(peer);
        let signatures: Duration = SIGNATURES.take().into_iter().flatten().map(|it| self.cost_of(it)).sum();
        let before = std::mem::replace(&mut self.handshakes, handshakes(peer));
        signatures + HANDSHAKE * (self.handshakes - before) as u32
    }

    fn cost_of(&mut self, work: SignatureWork) -> Duration {
        let SignatureWork::Checked(claim) = work else { return SIGNING };
        let mark = (claim >> 32) as u32;
        let is_known = std::mem::replace(&mut self.proven[claim as usize % PROVEN_CLAIMS], mark) == mark;
        if is_known { Duration::ZERO } else { CHECKING }
    }
}

fn handshakes(peer: &Peer) -> u64 {
    let usage = peer.usage();
    usage.dials + usage.calls
}

pub fn of_writing(effect: &Effect) -> Duration {
    match effect {
        Effect::Write(batch) => SYNC + LOGGED_BYTE * wire::encoded_len(&batch.edits) as u32,
        Effect::StoreChunk(chunk, _) => SYNC + CHUNK_BYTE * chunk.len,
        _ => Duration::ZERO,
    }
}
