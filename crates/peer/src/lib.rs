//! A whole Driftmoor peer, without any I/O.
//!
//! A peer has two jobs, and they meet only through messages. As a **host** it keeps replicas of the cells near its
//! key, and coordinates some of them. As a **player** it follows one avatar, on behalf of its own clients. An action
//! goes
//!
//! ```text
//!   client -> player -> coordinator -> group -> (a majority's disks) -> cell -> feeds -> every player -> client
//! ```
//!
//! | module        | what it knows                                                                 |
//! | ------------- | ----------------------------------------------------------------------------- |
//! | `cell`        | the replicated state: the game, passports, transfers, homes and births        |
//! | `env`         | what all parts share: sending, the log, chunks, routes to cells, event feeds  |
//! | `coordinator` | petitions into commands, and committed commands into answers and events       |
//! | `host`        | replicas: seats, sleep and checkpoints, shedding and recruiting               |
//! | `player`      | finding the avatar, retries, and what a client may be shown                   |
//! | `admission`   | invites, lineages and expulsions                                              |
//! | `backup`      | copies of cells, and a new world made of them                                 |
//!
//! A shell drives it through [`Peer::handle`] and [`Peer::flush`]; see [`Input`] and [`Effect`]. The `driftmoor`
//! binary is one shell, and the lab's simulator another.

mod admission;
mod allowance;
pub mod backup;
mod cell;
mod clients;
mod coordinator;
mod discovery;
mod env;
#[cfg(test)]
mod formats;
mod friends;
pub mod genesis;
mod habit;
mod host;
pub mod hostile;
mod inquiries;
mod io;
mod message;
mod peer;
pub mod placement;
mod player;
mod sizes;
pub mod stored;
mod waiting;

pub use discovery::{Outlook, SearchSchedule};
pub use io::{Batch, Boot, ClientId, Counter, Edit, Effect, Guard, Input, Key, Limits, Mark, Note, Origin, Rare};
pub use link::{MAX_DATAGRAM, Usage};
pub use message::respell;
pub use peer::{Peer, Unreadable};
pub use sizes::SMALL_WORLD;
