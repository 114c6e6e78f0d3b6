//! All that a simulated run and a live one share. Nothing here does I/O or reads a clock.
//!
//! A [`Scenario`] is read from a file. Its [`Population`] says who every peer is, and its [`Director`] what happens
//! to them and when. They begin with the disks of a [`StartingWorld`], their packets pass through a [`HomeLink`] each,
//! and at each of them sits a [`Player`].
//!
//! Every [`wire::Time`] in this crate counts from the start of the run, warm-up included. Every random draw is keyed
//! by the seed and by what it is for (see [`dice`]), so machines that never talk still agree on the whole play.

mod addresses;
mod continents;
pub mod dice;
mod director;
mod doors;
pub mod judging;
mod net;
mod player;
mod popularity;
mod population;
pub mod scenario;
mod seating;
mod start;

pub use addresses::Addresses;
pub use continents::{Continent, Continents};
pub use director::{Arrival, Crowd, Director, GRACE, Group, Groups, NoGroups, Order};
pub use doors::VISITORS_A_DOOR;
pub use net::{Conditions, Copies, Cut, CutId, Cuts, Endpoint, HomeLink, Path, Router, Shape, UDP_OVERHEAD, tcp};
pub use player::{Move, Player, Sight};
pub use popularity::Popularity;
pub use population::{FOUNDER, PeerNo, Place, Population, Traits};
pub use scenario::{BadScenario, Overrides, Scenario};
pub use start::{Page, StartingCell, StartingDisk, StartingWorld};
