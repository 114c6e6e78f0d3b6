//! What a player may ask for, and why the answer may be no.

use game::Way;
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, Data, PlayerId};

use crate::limits::{MAX_BUILDINGS, MAX_CARRIED, MAX_CRAFTS, MAX_FRIENDS, MAX_TRADED, MAX_YIELDING};
use crate::{
    Brush, BuildingId, Design, Direction, Erasure, ItemId, Kind, Letter, NodeId, OfferId, PatchId, Slot, Spot, Surface,
    Tile,
};

/// Only gathering and crossing need the avatar to be near. The rest take effect at once, and it walks over by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// A waypoint in the open sky means the shore on the way to it.
    Walk {
        to: Spot,
    },
    /// After the avatar has stood by it for long enough. With no `node`, from the nearest that has something.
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
    /// From the landing on that side.
    Cross {
        direction: Direction,
    },
    /// Takes a league of wind for each border on the way, unless it leads home.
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
    /// Uses up a bottle for its wind, or fireworks to call a festival.
    Use {
        item: ItemId,
    },
    /// Gives a growing building as many of one kind as it wants and the player has.
    Give {
        building: BuildingId,
        kind: Kind,
    },
    /// One dab at each spot. `size` is the brush's radius.
    Sculpt {
        brush: Brush,
        size: u8,
        spots: Vec<Spot>,
    },
    /// Applies a patch's dabs to its chunk, whose contents are `old`. They are empty if it has none yet.
    Settle {
        patch: PatchId,
        old: Data,
    },
    /// To be posted to a friend. `name` is the writer's.
    Letter {
        name: String,
        letter: Letter,
        /// Drawn at random for each letter. It tells a repeat from another with the same words and time.
        #[serde(default)]
        #[ts(optional, type = "number")]
        nonce: Option<u64>,
    },
    /// To be posted to oneself. `name` is the friend's.
    KeepCopy {
        friend: PlayerId,
        name: String,
        letter: Letter,
        /// Drawn at random for each letter. It tells a repeat from another with the same words and time.
        #[serde(default)]
        #[ts(optional, type = "number")]
        nonce: Option<u64>,
    },
    /// Likewise. It throws that friend's letters away.
    Forget {
        friend: PlayerId,
    },
    /// For a moderator to intervene with. `old` is the contents of the sealed page, if it names one.
    Erase {
        what: Erasure,
        old: Data,
    },
}

impl Action {
    /// Whether a crowd may do without its signature. Three actions in four are one of these.
    pub fn is_trivial(&self) -> bool {
        matches!(self, Self::Walk { .. } | Self::Gather { .. })
    }

    /// Whether the first release signed it.
    pub fn is_signed(&self) -> bool {
        use Action::*;
        match self {
            Craft { .. } | Build { .. } | Drop { .. } | Put { .. } | Offer { .. } | Accept { .. } => true,
            Rename { .. } | Claim { .. } | Abandon {} | Share { .. } | Unshare { .. } | Move { .. } => true,
            Remove { .. } | Pave { .. } | Plant { .. } | Price { .. } | Buy { .. } => true,
            Use { .. } | Give { .. } | Sculpt { .. } => true,
            Settle { .. } | Letter { .. } | KeepCopy { .. } | Forget { .. } | Erase { .. } => false,
            Walk { .. } | Gather { .. } | PickUp { .. } | Take { .. } | Cancel { .. } | Harvest { .. } => false,
            Say { .. } | Write { .. } | Paint { .. } | Cross { .. } | Sail { .. } => false,
        }
    }

    /// Whether it names something of one island, or changes the island for good.
    pub fn is_local(&self) -> bool {
        use Action::*;
        !matches!(
            self,
            Walk { .. }
                | Gather { node: None }
                | Craft { .. }
                | Say { .. }
                | Rename { .. }
                | Cross { .. }
                | Sail { .. }
        )
    }

    /// See [`game::Game::is_harmless`].
    pub fn is_harmless(&self) -> bool {
        use Action::*;
        matches!(self, Walk { .. } | Cross { .. } | Sail { .. } | Gather { .. } | Craft { .. } | Give { .. })
            || matches!(self, Offer { .. } | Accept { .. } | Cancel { .. } | Buy { .. } | Put { .. } | Forget { .. })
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
    #[error("this island has no room for another building that holds things")]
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
    #[error("you have a homestead already. Sail home and abandon it first")]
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
    #[error("that is too far away. Walk up to it")]
    TooFar,
    #[error("that takes longer. Stand beside it until the work is done")]
    StillWorking,
    #[error("that is too hard for what you carry. Craft a better pick")]
    NeedsTool,
    #[error("that creature is not about at this hour")]
    Hiding,
    #[error("that can be made only on an island with the right workshop, fully built")]
    NeedsWorkshop,
    #[error("you have too little wind to sail so far. Uncork a breeze, or cross island by island")]
    Becalmed,
    #[error("that is of no use here just now")]
    NotWanted,
    #[error("the ground must be settled before it is shaped any more")]
    Unsettled,
    #[error("that ground has been settled meanwhile")]
    AlreadySettled,
    #[error("that mailbox has no room for another friend, or for more of your letters until they are read")]
    MailboxFull,
    #[error("that is not done on an island, but posted")]
    NeedsPosting,
    #[error(
        "the mailbox can no longer tell whether it has had a letter of that date. If this one is new, write it again"
    )]
    LetterTooOld,
    #[error("this world's catalog has no such thing; `driftmoor tables` lists what it has")]
    NotInCatalog,
    #[error("you are talking too fast. Wait a moment")]
    TooTalkative,
    #[error("that is not done by an avatar, but by a moderator's intervention")]
    NeedsModerator,
    #[error("that page has no such entry, or has changed. Read the logbook again")]
    NoSuchEntry,
    #[error("that has been made into something already. Collect what is finished")]
    AlreadyMade,
}
