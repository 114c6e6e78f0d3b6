//! What has happened in a cell.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, ChunkRef, Data, PlayerId};

use crate::{
    Action, Brush, BuildingId, Design, Item, ItemId, Kind, NodeId, OfferId, PatchId, Slot, Spot, Surface, Tile, logbook,
};

/// One step of a cell's history. With its tick, it is all that a watcher needs to keep a view or a satchel current.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// `to` may be in the open sky, which means the shore on the way to it.
    Walked {
        who: Slot,
        to: Spot,
    },
    Gathered {
        who: Slot,
        node: NodeId,
        item: Item,
    },
    /// `used` are used up and `item` is made, though it is not ready yet.
    CraftBegun {
        who: Slot,
        item: Item,
        used: Vec<Item>,
    },
    /// The one event that time alone brings about.
    Crafted {
        who: Slot,
        item: Item,
    },
    Built {
        who: Slot,
        building: BuildingId,
        design: Design,
        at: Spot,
        used: Vec<Item>,
        inscription: Data,
        /// The building that made room for this one.
        crumbled: Option<BuildingId>,
        /// The page of the logbook that the inscription filled.
        sealed: Option<ChunkRef>,
    },
    /// `blown_away` is the oldest thing on crowded ground, which is used up.
    Dropped {
        who: Slot,
        item: Item,
        blown_away: Option<ItemId>,
    },
    PickedUp {
        who: Slot,
        item: Item,
    },
    Put {
        who: Slot,
        chest: BuildingId,
        item: Item,
    },
    Took {
        who: Slot,
        chest: BuildingId,
        item: Item,
    },
    Offered {
        who: Slot,
        offer: OfferId,
        to: Option<Slot>,
        give: Vec<Item>,
        want: Vec<Kind>,
    },
    /// `who` accepted the offer of `with`. `got` and `gave` are as `who` sees them.
    Traded {
        who: Slot,
        with: Slot,
        offer: OfferId,
        got: Vec<Item>,
        gave: Vec<Item>,
    },
    Cancelled {
        who: Slot,
        offer: OfferId,
    },
    Said {
        who: Slot,
        text: String,
    },
    /// `sealed` is the page of the logbook that the writing filled.
    Wrote {
        who: Slot,
        len: u32,
        sealed: Option<ChunkRef>,
    },
    Painted {
        who: Slot,
        mural: ChunkRef,
    },
    /// An avatar came from another cell, or was born. It has no slot if its player is offline.
    Arrived {
        slot: Option<Slot>,
        player: PlayerId,
        name: String,
        at: Spot,
        from: CellId,
        items: Vec<ItemId>,
    },
    /// An avatar went to another cell. It had no slot if its player was offline.
    Departed {
        slot: Option<Slot>,
        player: PlayerId,
        to: CellId,
        items: Vec<ItemId>,
    },
    /// A player came back online.
    Returned {
        slot: Slot,
        player: PlayerId,
        name: String,
        at: Spot,
    },
    /// A player went offline. The avatar stays in the cell with its things, out of sight.
    Left {
        slot: Slot,
        player: PlayerId,
    },
    Renamed {
        who: Slot,
        name: String,
    },
    /// The island is `who`'s homestead, and has this title.
    Claimed {
        who: Slot,
        cell: CellId,
        title: String,
    },
    /// `home` is a homestead that `who` still has, as can be after a loss.
    Abandoned {
        who: Slot,
        home: Option<CellId>,
    },
    Shared {
        who: Slot,
        player: PlayerId,
    },
    Unshared {
        who: Slot,
        player: PlayerId,
    },
    Moved {
        who: Slot,
        building: BuildingId,
        to: Spot,
    },
    Removed {
        who: Slot,
        building: BuildingId,
    },
    Paved {
        who: Slot,
        surface: Option<Surface>,
        tiles: Vec<Tile>,
    },
    /// `item` is used up. A player's `first` planting bears sooner.
    Planted {
        who: Slot,
        garden: BuildingId,
        item: Item,
        first: bool,
    },
    /// `item` is made. A workshop's `input` is used up.
    Harvested {
        who: Slot,
        building: BuildingId,
        item: Item,
        input: Option<Item>,
    },
    Priced {
        who: Slot,
        stall: BuildingId,
        price: Option<Kind>,
    },
    /// `gave` takes the place of `got` in the stall.
    Bought {
        who: Slot,
        stall: BuildingId,
        got: Item,
        gave: Item,
    },
    /// `item` is used up.
    Used {
        who: Slot,
        item: Item,
    },
    /// `used` are all of one kind, and are used up.
    Gave {
        who: Slot,
        building: BuildingId,
        used: Vec<Item>,
    },
    Sculpted {
        who: Slot,
        brush: Brush,
        size: u8,
        spots: Vec<Spot>,
    },
    /// The patch is now that chunk, with no dabs. It looks as it did.
    Settled {
        who: Slot,
        patch: PatchId,
        chunk: ChunkRef,
    },
    /// The cell is under these rules from now on.
    Upgraded {
        rules: u16,
    },
    /// These replace the view's from now on.
    Patched {
        #[ts(as = "Option<crate::Catalog>")]
        catalog: crate::Overrides,
    },
    /// By a moderator. `rest` takes the place of a sealed page, unless nothing is left of that.
    Erased {
        what: crate::Erasure,
        rest: Option<ChunkRef>,
    },
}

impl Event {
    /// Whose action this event answers, if it answers one. A departure answers a crossing.
    pub fn actor(&self) -> Option<Slot> {
        match self {
            Self::Crafted { .. } | Self::Arrived { .. } | Self::Returned { .. } | Self::Left { .. } => None,
            _ => self.subject(),
        }
    }

    /// The present avatar that this event is about, whether or not it acted.
    pub fn subject(&self) -> Option<Slot> {
        match self {
            Self::Walked { who, .. }
            | Self::Gathered { who, .. }
            | Self::CraftBegun { who, .. }
            | Self::Crafted { who, .. }
            | Self::Built { who, .. }
            | Self::Dropped { who, .. }
            | Self::PickedUp { who, .. }
            | Self::Put { who, .. }
            | Self::Took { who, .. }
            | Self::Offered { who, .. }
            | Self::Traded { who, .. }
            | Self::Cancelled { who, .. }
            | Self::Said { who, .. }
            | Self::Wrote { who, .. }
            | Self::Renamed { who, .. }
            | Self::Claimed { who, .. }
            | Self::Abandoned { who, .. }
            | Self::Shared { who, .. }
            | Self::Unshared { who, .. }
            | Self::Moved { who, .. }
            | Self::Removed { who, .. }
            | Self::Paved { who, .. }
            | Self::Planted { who, .. }
            | Self::Harvested { who, .. }
            | Self::Priced { who, .. }
            | Self::Bought { who, .. }
            | Self::Used { who, .. }
            | Self::Gave { who, .. }
            | Self::Sculpted { who, .. }
            | Self::Settled { who, .. }
            | Self::Painted { who, .. } => Some(*who),
            Self::Returned { slot, .. } | Self::Left { slot, .. } => Some(*slot),
            Self::Arrived { slot, .. } | Self::Departed { slot, .. } => *slot,
            Self::Upgraded { .. } | Self::Patched { .. } | Self::Erased { .. } => None,
        }
    }

    /// The items that leave the actor's satchel.
    pub(crate) fn parted_with(&self) -> &[Item] {
        match self {
            Self::CraftBegun { used, .. } | Self::Built { used, .. } | Self::Gave { used, .. } => used,
            Self::Dropped { item, .. } | Self::Put { item, .. } | Self::Used { item, .. } => std::slice::from_ref(item),
            Self::Planted { item, .. } | Self::Bought { gave: item, .. } => std::slice::from_ref(item),
            Self::Traded { gave, .. } => gave,
            _ => &[],
        }
    }

    /// Whether this is an event that `action` could have been answered with. Who acted is for the caller to compare.
    pub fn answers(&self, action: &Action) -> bool {
        match (self, action) {
            (Self::Walked { to, .. }, Action::Walk { to: asked }) => to == asked,
            (Self::Gathered { node, .. }, Action::Gather { node: asked }) => asked.is_none_or(|asked| asked == *node),
            (Self::CraftBegun { item, .. }, Action::Craft { kind }) => item.kind == *kind,
            (Self::Built { design, at, inscription, .. }, Action::Build { design: d, at: site, inscription: i }) => {
                design == d && inscription == i && site.is_none_or(|site| site == *at)
            }
            (Self::Dropped { item, .. }, Action::Drop { item: asked })
            | (Self::PickedUp { item, .. }, Action::PickUp { item: asked }) => item.id == *asked,
            (Self::Put { chest, item, .. }, Action::Put { chest: c, item: i })
            | (Self::Took { chest, item, .. }, Action::Take { chest: c, item: i }) => chest == c && item.id == *i,
            (Self::Offered { to, give, want, .. }, Action::Offer { to: t, give: g, want: w }) => {
                to.is_some() == t.is_some() && give.iter().map(|item| &item.id).eq(g) && want == w
            }
            (Self::Traded { with, offer, .. }, Action::Accept { from, offer: asked }) => with == from && offer == asked,
            (Self::Cancelled { offer, .. }, Action::Cancel { offer: asked }) => offer == asked,
            (Self::Said { text, .. }, Action::Say { text: asked }) => text == asked,
            (Self::Wrote { len, .. }, Action::Write { data }) => *len as usize == data.0.len(),
            (Self::Painted { mural, .. }, Action::Paint { data }) => *mural == logbook::name_of(&data.0),
            (Self::Renamed { name, .. }, Action::Rename { name: asked }) => name == asked.trim(),
            (Self::Claimed { title, .. }, Action::Claim { title: asked }) => title == asked.trim(),
            (Self::Abandoned { .. }, Action::Abandon {}) => true,
            (Self::Shared { player, .. }, Action::Share { player: asked })
            | (Self::Unshared { player, .. }, Action::Unshare { player: asked }) => player == asked,
            (Self::Moved { building, to, .. }, Action::Move { building: b, to: t }) => building == b && to == t,
            (Self::Removed { building, .. }, Action::Remove { building: asked })
            | (Self::Harvested { building, .. }, Action::Harvest { building: asked }) => building == asked,
            (Self::Paved { surface, tiles, .. }, Action::Pave { surface: s, tiles: t }) => surface == s && tiles == t,
            (Self::Planted { garden, item, .. }, Action::Plant { garden: g, item: i }) => garden == g && item.id == *i,
            (Self::Priced { stall, price, .. }, Action::Price { stall: s, price: p }) => stall == s && price == p,
            (Self::Bought { stall, got, gave, .. }, Action::Buy { stall: s, item, price }) => {
                stall == s && got.id == *item && gave.kind == *price
            }
            (Self::Used { item, .. }, Action::Use { item: asked }) => item.id == *asked,
            (Self::Gave { building, used, .. }, Action::Give { building: b, kind }) => {
                building == b && used.iter().all(|item| item.kind == *kind)
            }
            (Self::Sculpted { brush, size, spots, .. }, Action::Sculpt { brush: b, size: r, spots: s }) => {
                (brush, size, spots) == (b, r, s)
            }
            (Self::Settled { patch, .. }, Action::Settle { patch: asked, .. }) => patch == asked,
            (Self::Departed { to, .. }, Action::Sail { cell }) => to == cell,
            (Self::Departed { .. }, Action::Cross { .. }) => true,
            _ => false,
        }
    }
}
