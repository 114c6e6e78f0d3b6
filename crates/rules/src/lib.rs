//! The game: a cell's state, actions, events and ticks. It knows nothing of peers.
//!
//! A [`Cell`] is one island of a sky-archipelago, and all that is on it. A player asks for an [`Action`]. The cell
//! either names the [`Breach`] and stays as it was, or answers with exactly one [`Event`].
//!
//! ```text
//!            decides                      applies
//!   Action ----------> Event -----+--> View      the public picture, the same for every watcher
//!              |                  +--> Satchel   what one player carries
//!              +-----> Breach
//! ```
//!
//! The cell changes its own view and satchels only by applying its events, with the code that watchers use. So
//! whoever has a view and the events after it has the cell's view, byte for byte.
//!
//! Every event is sent to every watcher, so the rules are written to need few of them. Where a walker is, how far a
//! node has regrown, what a garden or a workshop has made, the hour, where a creature is and whether an offer has lapsed are
//! all functions of the tick. Only a craft that finishes makes an event by itself.
//!
//! The platform sees all this as bytes, through [`Driftmoor`].
//!
//! What can be found, made and built is data, in `data/catalog.toml`. Every cap and pace is in [`limits`].

mod action;
mod avatar;
mod catalog;
mod cell;
mod chat;
mod decide;
mod encoding;
mod erasure;
mod event;
mod grid;
mod homestead;
mod id;
mod island;
mod item;
mod labour;
mod ledger;
mod legacy;
pub mod limits;
mod logbook;
mod mail;
mod past;
mod permits;
mod platform;
mod receipts;
mod sealing;
mod serial;
mod shore;
mod site;
mod stored;
mod terrain;
mod view;
mod works;

pub use action::{Action, Breach};
pub use avatar::{Avatar, Craft, Feat, Satchel, Slot, plain_name};
pub use catalog::{
    Biome, BiomeInfo, Catalog, Cost, Creature, Design, DesignInfo, Hours, Kind, KindInfo, Overrides, Recipe, Stage,
    Surface, SurfaceInfo, catalog, recipes,
};
pub use cell::{Cell, Effects};
pub use erasure::Erasure;
pub use event::Event;
pub use game::Direction;
pub use grid::{biome_of, hearth, leagues, neighbour};
pub use homestead::{Crop, Homestead, Keeper, Price, Remains, Tile};
pub use id::{base, id};
pub use island::{Node, NodeId, Spot, Walk, is_night};
pub use item::{Item, ItemId};
pub use labour::Approach;
pub use ledger::{Ledger, LedgerEntry, Place, Who};
pub use logbook::{Inscription, read_page};
pub use mail::{Letter, PenFriend};
pub use past::{MAX_CLAIMS, MAX_REMEMBERED};
pub use platform::{Driftmoor, Private};
pub use serial::made_between;
pub use shore::Shape;
pub use terrain::{Brush, Dab, PATCH_BYTES, Patch, PatchId};
pub use view::{Building, BuildingId, Figure, Line, Litter, Offer, OfferId, View};
pub use works::{Festival, Work};
