//! Who belongs to the world, and who no longer does.
//!
//! ```text
//!   maker ── permit ──> its home cell <── proof of the code ── newcomer ── lineage ──> everybody whom it meets
//!     │                      └── counts the use, and answers ───┘
//!     └──── invite (the code, and some addresses), by any means ──> newcomer
//! ```
//!
//! The handshake proves a key, and that it has seen an invite. That is enough to look for a cell and apply there. For
//! anything more a peer must show a [`Lineage`](wire::Lineage) that passes through nobody who has been expelled.
//!
//! | module | what it does |
//! | --- | --- |
//! | [`applicant`] | Gets this peer its lineage. |
//! | [`ban_sync`] | Spreads bans. |
//! | [`forecast`] | Tells a client whom an expulsion puts out, and who plays on. |
//! | [`gate`] | Holds other peers' messages until they have shown theirs. |
//! | [`gossip`] | Spreads expulsions. |
//!
//! Clients' requests are in `peer::invites`, and `peer::standing` tells the rest of the peer.
//! The cell's part is in `cell::invites` and `coordinator::invites`. `docs/RUNNING-A-WORLD.md` tells it for players, and
//! `journal/invitations.md` has the alternatives.

mod applicant;
mod ban_poll;
mod ban_sync;
mod forecast;
mod gate;
mod gossip;

pub(crate) use self::applicant::Applicant;
pub(crate) use self::ban_poll::{Asker, Completeness};
pub(crate) use self::ban_sync::{BanSync, offer as offer_bans};
pub(crate) use self::forecast::Walk;
pub(crate) use self::gate::{Gate, has_standing, heard, is_trusted, read, shut_out};
pub(crate) use self::gossip::Gossip;
