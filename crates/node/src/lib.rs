//! The real shell around a [`peer::Peer`]: sockets, a data folder, clocks and a command line.
//!
//! ```text
//!   other peers <-- UDP --> transport <--+                +--> log thread    } store
//!                                        +-- event loop --+
//!   clients <-- WebSocket --> http <-----+     (Peer)     +--> chunk thread  }
//! ```
//!
//! The transport and the peer share each turn, so a packet reaches the peer without a handover. The shell decides
//! nothing about the world: all that it does, the simulator's shell does too, in its own way.
//!
//! Its modules stand on three floors, and import only downwards: the engine, what it serves, and the commands with the
//! launcher. `docs/ARCHITECTURE.md` lists them.
//!
//! It serves any game: a program is an [`App`] given to [`cli::main`]. Driftmoor's is in `src/bin`.

mod app;
mod backup;
mod banned_keys;
mod carrier;
pub mod cli;
mod clock;
mod discovery;
mod door;
mod event_loop;
mod founder;
mod host;
mod http;
mod key;
mod launcher;
mod logging;
mod mail;
mod new_invite;
mod options;
mod panics;
mod picked_ports;
mod port_mapping;
mod providers;
mod quantities;
mod reports;
mod sockets;
mod succession;
mod text_file;
mod udp;
mod waiting;
mod words;

pub use app::{App, File, Json};
pub use options::Options;

/// For questions about the peer, which are the same in every game.
type Client = client::Client<protocol::Opaque>;

/// Bytes from the operating system's generator.
fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    let generator = ring::rand::SystemRandom::new();
    ring::rand::SecureRandom::fill(&generator, &mut bytes).expect("the operating system has random numbers");
    bytes
}
