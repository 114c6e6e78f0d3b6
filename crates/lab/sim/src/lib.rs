//! Runs the real [`peer::Peer`], by the ten thousand, in virtual time.
//!
//! ```text
//!   Sim      the director's orders in, the judge's report out; or a test's script
//!   Engine   steps all hosts through windows of time, on all cores
//!   Host     one home: a player, a peer, its clock, its disk and its line
//! ```
//!
//! **A seed repeats exactly, whatever the number of threads.** A host changes only itself, draws from its own
//! generators, and hears of others only by packets, which it takes in an order that their senders fixed. No packet
//! arrives sooner than the least delay between two homes, so for that long all hosts can run side by side.
//!
//! What is real: every line of the peer, QUIC and its cryptography included, and every byte of its datagrams and
//! records. What is modelled: links, disks, and in a world of over 4,000 peers, QUIC itself ([`Options::model_quic`]).
//! So are signatures, unless somebody lies or a script plays ([`Options::real_signatures`]).
//! What is left out: the time that computing takes, and the bytes of the starting world's pages, which are stand-ins with
//! a size and a hash.

mod address;
mod breakdown;
mod calendar;
mod clock;
mod disk;
mod engine;
mod gang;
mod host;
mod loopback;
mod quic;
mod shard;
pub mod trace;
mod world;

pub use host::{Intercept, Transcript, Verdict};
pub use loopback::{Folder, Loopback, Page};
pub use world::{Options, Sim};
