//! Every cap and pace of the game. A change here is a change of rules, and gives them another [`id`](crate::id).

/// Raised whenever the same actions would give other events, the same events another view, or the same log
/// another state. Then run `cargo xtask formats`.
pub const RULES_VERSION: u16 = 12;

/// Bytes in a name. It is in every view and every chat line.
pub const MAX_NAME: usize = 20;
/// Items that an avatar carries, crafts in progress included. Their ids are in both events of every crossing.
pub const MAX_CARRIED: usize = 40;
/// Crafts that an avatar has in progress at once, so that a player need not wait between clicks.
pub const MAX_CRAFTS: usize = 4;

/// Steps walked in a tick: five seconds from shore to shore.
pub const WALK_SPEED: u64 = 4;
/// Steps from an island's centre to its shore.
pub const ISLAND_RADIUS: i32 = 100;

/// The radius of the ground that a node takes, and the mural.
pub const NODE_SIZE: u8 = 8;
pub const MURAL_SIZE: u8 = 13;

/// Ticks that a bare node needs to regrow in full.
pub const REGROW_TICKS: u64 = 600;
/// What a full node yields for each avatar present. Yield grows with the crowd, so a festival never starves.
pub const YIELD_PER_AVATAR: u64 = 10;

/// Items on the ground. One more, and the wind takes the oldest.
pub const MAX_LITTER: usize = 24;
/// Buildings on an island, chests included. One more, and the humblest crumbles.
pub const MAX_BUILDINGS: usize = 40;
/// Chests on an island. They never crumble, and their contents are in the view, so they are few.
pub const MAX_CHESTS: usize = 6;

/// Players with whom a homestead is shared. Their keys are in its view.
pub const MAX_FRIENDS: usize = 8;
/// Buildings that yield, on one homestead: one fewer than there are things to yield, so that neighbours trade.
pub const MAX_YIELDING: usize = 6;
/// Items that wait in a building before it stops: a day's worth.
pub const MAX_RIPE: u64 = 6;
/// Ticks until a player's very first planting bears, so that they see what a garden is for.
pub const FIRST_FRUIT_TICKS: u64 = 100;
/// Steps along the side of a tile.
pub const TILE_STEPS: u8 = 8;
/// Tiles laid by one action.
pub const MAX_STROKE: usize = 64;

/// Items on each side of an offer.
pub const MAX_TRADED: usize = 8;
/// Ticks for which an offer stands: long enough to go and gather what it asks for.
pub const OFFER_TICKS: u64 = 1200;

/// Bytes in a line of chat.
pub const MAX_SAY: usize = 240;
/// Lines of chat that a cell keeps.
pub const MAX_CHAT: usize = 64;

/// Bytes in a building's inscription, which every watcher is sent.
pub const MAX_INSCRIPTION: usize = 256;
/// Bytes in one writing or one mural: everybody's next action waits while it goes to eight followers, which takes a
/// tenth of a second.
pub const MAX_DATA: usize = 16 << 10;
/// Bytes at which the open page is sealed. It is part of every checkpoint until then, and 35 bytes of every view after.
pub const PAGE_BYTES: usize = 64 << 10;
/// Bytes of sealed pages at which a logbook is full. Half an hour of the busiest festival writes about half of it.
pub const MAX_LOGBOOK: u64 = 32 << 20;
