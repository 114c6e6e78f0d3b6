//! Play from Rust, through your own peer, in any game's [`Dialect`](protocol::Dialect). In Driftmoor's:
//!
//! ```no_run
//! # async fn play() -> Result<(), driftmoor_client::Error> {
//! use driftmoor_client::Client;
//! use rules::Action;
//!
//! let client = Client::<api::Driftmoor>::in_folder("my-world").await?;
//! let outcome = client.act(Action::Gather { node: None }).await;
//! let scene = client.until(|scene| !scene.satchel.items.is_empty()).await;
//! println!("{outcome:?}: carrying {:?}", scene.satchel.items);
//! # Ok(()) }
//! ```
//!
//! A [`Client`] keeps a scene current, numbers actions, and rides out restarts of the peer. Beneath it, a
//! [`Connection`] carries requests and replies as they are, and never retries.

mod address;
mod client;
mod connection;
pub mod proof;
mod session;
mod sight;
mod visit;

use std::path::PathBuf;

pub use address::{Address, URL_FILE};
pub use client::Client;
pub use connection::{Connection, Replies, Requests};
pub use sight::Sight;
pub use visit::Visit;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no peer has run in {}. Start one with `driftmoor new` or `driftmoor join`", .0.display())]
    NoPeer(PathBuf),
    #[error("a peer's address looks like ws://127.0.0.1:7471/api?token=...")]
    BadAddress,
    #[error("the peer is not running ({0}). Start it with `driftmoor run`")]
    NotRunning(std::io::Error),
    #[error(
        "whatever listens at this address does not have the token, so it is not this folder's peer. Start that with `driftmoor run`"
    )]
    BadToken,
    #[error("the peer speaks version {0} of the client API, and this program {ours}. Use the same release", ours = protocol::API_VERSION)]
    OtherVersion(u16),
    #[error("the connection to the peer has ended: {0}")]
    Lost(String),
    #[error("the peer did not answer in time. `driftmoor doctor` may say why")]
    TimedOut,
    /// The peer's own words.
    #[error("{0}")]
    Declined(String),
}
