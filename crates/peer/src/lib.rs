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
//! | module                                        | what it knows                                                    |
//! | --------------------------------------------- | ---------------------------------------------------------------- |
//! | `cell`                                        | the replicated state: the game, sessions, transfers and births   |
//! | `backup`                                      | copies of cells, and a new world made of them                    |
//! | `figures`                                     | what peers say of themselves, in a form that adds up             |
//! | `message`                                     | what peers say to each other, in a file for each protocol        |
//! | `net`, `disk`, `serials`, `routes`, `chunks`, `feed` | what all parts share, which they are given as one `env`          |
//! | `coordinator`                                 | requests into commands, and those into answers and events        |
//! | `player`                                      | finding the avatar, retries, and what a client may be shown      |
//! | `host`                                        | replicas: membership, leadership, storage, recovery and thaws    |
//! | `admission`                                   | who belongs to the world, and who no longer does                 |
//! | `cuts`                                        | collecting one state of a running world, for a backup            |
//! | `overview`                                    | gathering the whole world's figures                              |
//! | `succession`                                  | going on in a successor, and the news of one                     |
//! | `peer`                                        | starting, and passing each input to the part that it concerns    |
//!
//! Each imports only those above it.
//!
//! A shell drives it through [`Peer::handle`] and [`Peer::flush`]; see [`Input`] and [`Effect`]. The `driftmoor`
//! binary is one shell, and the lab's simulator another.

mod admission;
mod alarms;
mod authority;
pub mod backup;
mod cell;
mod chunks;
mod coordinator;
pub mod cuts;
mod discovery;
mod disk;
mod doors;
mod env;
mod feed;
mod figures;
#[cfg(test)]
mod formats;
mod friends;
pub mod genesis;
mod host;
mod inquiries;
mod io;
mod lies;
mod lineages;
mod message;
mod net;
mod overview;
mod peer;
pub mod placement;
mod player;
mod routes;
mod serials;
mod sizes;
pub mod stored;
pub mod succession;

pub use discovery::{Outlook, SearchSchedule};
pub use inquiries::Ceilings;
pub use io::{
    Batch, Boot, ClientId, Counter, Edit, Effect, Falsehood, Falsehoods, Guard, Input, Key, Limits, Mark, Note, Origin,
    Rare, RestoredCell, Unreadable,
};
pub use link::{DoorCall, MAX_DATAGRAM, Usage};
pub use message::respell;
pub use peer::trace::{ActionKey, Gist};
pub use peer::visitor::{Visit, visitors_memory, visitors_records};
pub use peer::{Peer, hostile};
pub use sizes::{LARGE_WORLD, SMALL_WORLD};
