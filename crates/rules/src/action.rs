//! What a player may ask for, and why the answer may be no.

use game::Way;
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, Data, PlayerId};

use crate::limits::{MAX_BUILDINGS, MAX_CARRIED, MAX_CHESTS, MAX_CRAFTS, MAX_FRIENDS, MAX_TRADED, MAX_YIELDING};
use crate::{BuildingId, Design, Direction, ItemId, Kind, NodeId, OfferId, Slot, Spot, Surface, Tile};

/// Nothing is ever too far away: an action takes effect at once, and the avatar walks over by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// A waypoint in the open sky means the shore on the way to it.
    Walk {
        to: Spot,
    },
    /// With no `node`, from the nearest that has something.
    Gather {
        node: Option<NodeId>,
    },
    /// Uses up the ingredients now. The item is ready after its recipe's ticks.
    Craft {
        kind: Kind,
    },
    /// With no `at`, on the clear ground nearest to the avatar. The inscription goes into the logbook.
    Build {
        design: Design,
        at: Option<Spot>,
        inscription: Data,
    },
    Drop {
        item: ItemId,
    },
    PickUp {
        item: ItemId,
    },
    Put {
        chest: BuildingId,
        item: ItemId,
    },
    Take {
        chest: BuildingId,
        item: ItemId,
    },
    /// Replaces the player's earlier offer. With no `to`, anybody may accept. It wants kinds, not items, because
    /// what others carry is private.
    Offer {
        to: Option<PlayerId>,
        give: Vec<ItemId>,
        want: Vec<Kind>,
    },
    /// Swaps both sides at once. Naming the offer means that its terms cannot be changed under the player's hand.
    Accept {
        from: Slot,
        offer: OfferId,
    },
    /// Withdraws the player's own offer.
    Cancel {
        offer: OfferId,
    },
    Say {
        text: String,
    },
    /// Adds to the island's logbook.
    Write {
        data: Data,
    },
    /// Replaces the island's mural.
    Paint {
        data: Data,
    },
    Cross {
        direction: Direction,
    },
    Sail {
        cell: CellId,
    },
    /// Changes the player's own name.
    Rename {
        name: String,
    },
    /// Makes a wild island the player's homestead, or gives their own another title.
    Claim {
        title: String,
    },
    /// Makes the player's homestead common land, with all that is on it.
    Abandon {},
    /// Makes a player who is here a keeper of the homestead.
    Share {
        player: PlayerId,
    },
    Unshare {
        player: PlayerId,
    },
    Move {
        building: BuildingId,
        to: Spot,
    },
    /// What it cost is not given back.
    Remove {
        building: BuildingId,
    },
    /// With no `surface`, bares the tiles again.
    Pave {
        surface: Option<Surface>,
        tiles: Vec<Tile>,
    },
    /// Uses up the item, and replaces what grew there.
    Plant {
        garden: BuildingId,
        item: ItemId,
    },
    /// Takes one of the items that a building has made.
    Harvest {
        building: BuildingId,
    },
    /// With no `price`, closes the stall.
    Price {
        stall: BuildingId,
        price: Option<Kind>,
    },
    /// Naming the price means that it cannot be changed under the player's hand.
    Buy {
        stall: BuildingId,
        item: ItemId,
        price: Kind,
    },
}

impl Action {
    /// Whether it must be signed: the player may have lost an item afterwards, or anything else of their own.
    pub fn is_signed(&self) -> bool {
        use Action::*;
        match self {
            Craft { .. } | Build { .. } | Drop { .. } | Put { .. } | Offer { .. } | Accept { .. } => true,
            Rename { .. } | Claim { .. } | Abandon {} | Share { .. } | Unshare { .. } | Move { .. } => true,
            Remove { .. } | Pave { .. } | Plant { .. } | Price { .. } | Buy { .. } => true,
            Walk { .. } | Gather { .. } | PickUp { .. } | Take { .. } | Cancel { .. } | Harvest { .. } => false,
            Say { .. } | Write { .. } | Paint { .. } | Cross { .. } | Sail { .. } => false,
        }
    }

    pub fn is_crossing(&self) -> bool {
        self.way().is_some()
    }

    pub(crate) fn way(&self) -> Option<Way> {
        match *self {
            Self::Cross { direction } => Some(Way::Across(direction)),
            Self::Sail { cell } => Some(Way::To(cell)),
            _ => None,
        }
    }
}

/// Why an action is against the rules, in words for the player.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, TS, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Breach {
    #[error("you are not on this island")]
    NotHere,
    #[error("that does not grow on this island")]
    NoSuchNode,
    #[error("nothing is left to gather there. It grows back within a minute")]
    Depleted,
    #[error("you can carry only {MAX_CARRIED} things. Build with some, or put them in a chest")]
    SatchelFull,
    #[error("that cannot be crafted. Gather it, or trade for it")]
    NoRecipe,
    #[error("you do not have all that this takes")]
    MissingItems,
    #[error("you are already crafting {MAX_CRAFTS} things. Wait for one to finish")]
    HandsFull,
    #[error("you are not carrying that")]
    NotCarried,
    #[error("that is no longer there")]
    Gone,
    #[error("there is no such chest on this island")]
    NoSuchChest,
    #[error("that chest is full")]
    ChestFull,
    #[error("an island has room for only {MAX_CHESTS} chests. Share one, or build on another island")]
    TooManyChests,
    #[error("an offer needs something in it: up to {MAX_TRADED} things on each side, and none twice")]
    BadOffer,
    #[error("there is no such other player on this island")]
    NoSuchPartner,
    #[error("that offer no longer stands")]
    NoSuchOffer,
    #[error("that offer is meant for somebody else")]
    NotYourOffer,
    #[error("the other player cannot carry that much")]
    PartnerFull,
    #[error("that is empty")]
    Empty,
    #[error("that is too long. Shorten it")]
    TooLong,
    #[error("that must be one line of plain text, without control characters")]
    Unprintable,
    #[error("this island's logbook is full. Write on another island")]
    LogbookFull,
    #[error("there is only open sky that way")]
    EdgeOfWorld,
    #[error("you are already there")]
    AlreadyThere,
    #[error("a crossing takes two cells, and cannot be done by one alone")]
    NeedsTransfer,
    #[error("that is no action of this game")]
    Malformed,
    #[error("something else stands there")]
    SiteTaken,
    #[error("that can be done only on a homestead. Claim a wild island")]
    NoHomestead,
    #[error("this is somebody's homestead. Ask them to share it, or cross to another island")]
    NotYours,
    #[error("only the homestead's owner may do that")]
    NotOwner,
    #[error("an island can be claimed only while you are alone on it, and nothing but cairns stand there")]
    NotWild,
    #[error("you have a homestead already. Abandon it first")]
    HasHomestead,
    #[error("that player is a keeper already")]
    AlreadyShared,
    #[error("a homestead can be shared with only {MAX_FRIENDS} friends")]
    TooManyFriends,
    #[error("a homestead has room for only {MAX_BUILDINGS} buildings. Remove one")]
    TooManyBuildings,
    #[error("only {MAX_YIELDING} buildings of a homestead can yield. Remove one, or trade for what it would make")]
    TooManyYielding,
    #[error("there is no such building on this island")]
    NoSuchBuilding,
    #[error("take everything out of it first")]
    NotEmpty,
    #[error("that does not grow in a garden")]
    DoesNotGrow,
    #[error("nothing is ready there yet")]
    NotRipe,
    #[error("that is not for sale at that price")]
    NotForSale,
}
