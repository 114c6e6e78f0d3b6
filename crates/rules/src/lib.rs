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
//! node has regrown, what a garden has yielded and whether an offer has lapsed are all functions of the tick. Only a craft that finishes makes
//! an event by itself.
//!
//! The platform sees all this as bytes, through [`Driftmoor`].
//!
//! What can be found, made and built is data, in `data/catalog.toml`. Every cap and pace is in [`limits`].

mod action;
mod avatar;
mod catalog;
mod cell;
mod decide;
mod event;
mod grid;
mod homestead;
mod id;
mod island;
mod item;
mod ledger;
pub mod limits;
mod logbook;
mod permits;
mod platform;
mod site;
mod view;

pub use action::{Action, Breach};
pub use avatar::{Avatar, Craft, Feat, Satchel, Slot};
pub use catalog::{
    Biome, BiomeInfo, Catalog, Cost, Design, DesignInfo, Kind, KindInfo, Recipe, Surface, SurfaceInfo, catalog, recipes,
};
pub use cell::{Cell, Effects};
pub use event::Event;
pub use game::Direction;
pub use grid::{biome_of, neighbour};
pub use homestead::{Crop, Homestead, Keeper, Price, Tile};
pub use id::id;
pub use island::{Node, NodeId, Spot, Walk};
pub use item::{Item, ItemId};
pub use ledger::{Ledger, LedgerEntry, Place, Who};
pub use logbook::{Inscription, read_page};
pub use platform::{Driftmoor, Private};
pub use view::{Building, BuildingId, Figure, Line, Litter, Offer, OfferId, View};
