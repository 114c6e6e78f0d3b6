//! Every cap and pace of the game. A change here is a change of rules, and gives them another [`id`](crate::id).

/// Raised whenever the same actions would give other events, the same events another view, or the same log
/// another state. Then run `cargo xtask formats`.
pub const RULES_VERSION: u16 = 21;

/// Bytes in a name. It is in every view and every chat line.
pub const MAX_NAME: usize = 20;
/// Items that an avatar carries, crafts in progress included. Their ids are in both events of every crossing.
pub const MAX_CARRIED: usize = 40;
/// Crafts that an avatar has in progress at once, so that a player need not wait between clicks.
pub const MAX_CRAFTS: usize = 4;

/// Steps walked in a tick: ten seconds from shore to shore.
pub const WALK_SPEED: u64 = 2;
/// Steps from an island's centre to its shore, on average, and by how much that may be more or less.
pub const ISLAND_RADIUS: i32 = 96;
pub const SHORE_SWING: i32 = 31;
/// Steps within which a node can be worked, and within which a landing leads across.
pub const REACH: i32 = 8;
pub const LANDING_REACH: i32 = 16;

/// The radius of the ground that a node takes, and the mural.
pub const NODE_SIZE: u8 = 5;
pub const MURAL_SIZE: u8 = 7;

/// Ticks from one morning to the next, and how many of them are night: an evening's play sees several.
pub const DAY_TICKS: u64 = 12_000;
pub const NIGHT_TICKS: u64 = 4_000;
/// Ticks for which a creature stays in one place, and steps that it strays from its haunt.
pub const ROAM_TICKS: u64 = 400;
pub const ROAM_STEPS: u8 = 22;

/// Leagues that a new avatar can sail, which is enough to see every biome or to join a friend, and the most that any can.
pub const FIRST_WIND: u8 = 12;
pub const MAX_WIND: u8 = 250;
/// Ticks for which a festival lasts.
pub const FESTIVAL_TICKS: u64 = 6_000;

/// Steps along the side of a patch of ground, which must be small enough for one action to carry.
pub const PATCH_STEPS: i32 = 16;
/// Along each side of a step: about one grain to two pixels.
pub const GRAINS_A_STEP: i32 = 4;
/// The widest brush's radius in steps, so that a dab touches at most four patches.
pub const MAX_BRUSH: u8 = 8;
/// Dabs in one action.
pub const MAX_DABS: usize = 16;
/// Dabs at which a patch is worth settling. They are 4 bytes each in every view, and settling sends 12 KB to each replica.
pub const SETTLE_AT: usize = 192;
/// Dabs on a whole island at which no more may be made until some are settled.
pub const MAX_UNSETTLED: usize = 4096;

/// Friends in one mailbox, letters kept from each and to each, and friends in all the mailboxes of one cell: 4 MB at most.
pub const MAX_CORRESPONDENTS: usize = 32;
pub const MAX_LETTERS: usize = 8;
pub const MAX_MAIL: usize = 1024;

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
/// On a homestead, where stalls and workshops count too.
pub const MAX_HOME_CHESTS: usize = 12;

/// Players with whom a homestead is shared. Their keys are in its view.
pub const MAX_FRIENDS: usize = 8;
/// Buildings that yield without an input, on one homestead: one fewer than there are things to yield, so that neighbours trade.
pub const MAX_YIELDING: usize = 6;
/// Items that wait in a building before it stops: a day's worth.
pub const MAX_RIPE: u64 = 6;
/// Ticks until a player's very first planting bears, so that they see what a garden is for.
pub const FIRST_FRUIT_TICKS: u64 = 100;
/// Steps along the side of a tile.
pub const TILE_STEPS: u8 = 4;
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
/// Lines that a player may say at once, and ticks that each more takes: more than anybody types, and less than a flood.
pub const CHAT_BURST: u64 = 8;
pub const CHAT_TICKS: u64 = 20;

/// Bytes in a building's inscription, which every watcher is sent.
pub const MAX_INSCRIPTION: usize = 256;
/// Bytes in one writing or one mural: everybody's next action waits while it goes to eight followers, which takes a
/// tenth of a second.
pub const MAX_DATA: usize = 16 << 10;
/// Bytes at which the open page is sealed. It is part of every checkpoint until then, and 35 bytes of every view after.
pub const PAGE_BYTES: usize = 64 << 10;
/// Bytes of sealed pages at which a logbook is full. Half an hour of the busiest festival writes about half of it.
pub const MAX_LOGBOOK: u64 = 32 << 20;
