//! Finds peers and groups by key: Kademlia, for a network where a first word to anybody costs a handshake.
//!
//! Every peer and every cell has a [`Key`], and the distance between two keys is their XOR. A peer's *table* holds all
//! its nearest neighbours, and ever fewer peers ever farther away. A *lookup* asks the closest peers that it knows of
//! for closer ones, and gains four bits or more with each hop. A cell's hosts are near its key, so a lookup meets one.
//!
//! One question, "whom do you know near this key?", does nearly all the work:
//!
//! - **Joining** is a lookup of one's own key. Whoever is asked learns of the asker.
//! - **Upkeep** puts the question to the contact that has been quiet for longest. The answer shows that it lives, and
//!   names peers for the gaps in the table. Hearsay never enters the table: those peers must answer for themselves.
//! - **Merging.** A contact that fails to answer leaves the table at once, so it is not handed on. It becomes
//!   *absent*, and absent contacts are retried for ever, one at a time. Each that returns earns two more retries, so a
//!   healed split sets off an avalanche, where a single peer's return costs next to nothing.
//!
//! A second question, "who else has been here?", fills the *address book*, by which a peer gets back in when all its
//! own contacts are away.
//!
//! The overlay stores nothing and decides nothing. What it finds is a hint, and "not found" proves nothing.
//!
//! It does no I/O. Call [`Overlay::tick`] at [`Overlay::next_wake`], and drain [`Overlay::poll`] after every call.

mod address_book;
mod directory;
mod key;
mod lookup;
mod message;
mod overlay;
mod queries;
mod table;
mod upkeep;

pub use directory::{Directory, ideal_table};
pub use key::{Distance, Key};
pub use lookup::{CLOSEST, LookupId, MOST_OF_THE_CLOSEST};
pub use message::{MAX_CONTACTS, Message};
pub use overlay::{Output, Overlay};
