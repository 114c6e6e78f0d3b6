//! Going on in a successor: a new world with the old one's cells and members. A world is never rolled back in place.
//!
//! ```text
//!   a member's folder ── copies of cells, lineage, expulsions ──> successor ── signed news ──> peers of the old world
//!                                                                     ^───────── follow, each by choice ───────┘
//! ```
//!
//! The two worlds have different secrets, so no vote, entry or avatar can pass between them. They share one tree of
//! invites, so whoever belonged to the old world needs only the new secret, which is in the news.
//!
//! | module | what it does |
//! | --- | --- |
//! | `records` | Says which of a peer's own records go into a successor, a backup, or a friend's collection. |
//! | `inheritance` | Makes a founder's or a follower's own records in the successor from those in the old world. |
//! | `left_behind` | Lists the old world's rulings that a follower holds and the successor lacks. |
//! | `clocks` | Lets each cell's clock run on. |
//! | `announcer` | In the successor: speaks the old world's handshake, for the news alone. |
//! | `heard` | In the old world: keeps the news, and passes it on. |
//! | `rivals` | Tells the news of another successor of the same world. |
//! | `holdings` | Works out what following would lose. |
//!
//! The cells are [`backup`](crate::backup)'s work. `journal/successor-worlds.md` has the alternatives.

mod announcer;
mod clocks;
mod heard;
mod holdings;
mod inheritance;
mod left_behind;
mod records;
mod rivals;
#[cfg(test)]
mod tests;

#[cfg(test)]
pub(crate) use announcer::Announcement;
pub(crate) use announcer::Announcer;
pub use clocks::{age_of, as_offered, as_received, clocks_of, clocks_record, ticks_in};
pub(crate) use heard::Heard;
pub use holdings::Witnessed;
pub use inheritance::{Inheritance, order_in};
pub(crate) use left_behind::{LeftBehind, Missing, can_take_over};
pub use records::{Sharing, merge_backed_up};

pub use crate::inquiries::{Collect, Standings};
pub use crate::io::{Collector, Holdings, Part};
