// Generated from the Rust sources by `cargo xtask types`. Do not edit.

/**
 * Only gathering and crossing need the avatar to be near. The rest take effect at once, and it walks over by itself.
 */
export type Action = { "walk": { to: Spot, } } | { "gather": { node: NodeId | null, } } | { "craft": { kind: Kind, } } | { "build": { design: Design, at: Spot | null, inscription: Data, } } | { "drop": { item: ItemId, } } | { "pick_up": { item: ItemId, } } | { "put": { chest: BuildingId, item: ItemId, } } | { "take": { chest: BuildingId, item: ItemId, } } | { "offer": { to: PeerId | null, give: Array<ItemId>, want: Array<Kind>, } } | { "accept": { from: Slot, offer: OfferId, } } | { "cancel": { offer: OfferId, } } | { "say": { text: string, } } | { "write": { data: Data, } } | { "paint": { data: Data, } } | { "cross": { direction: Direction, } } | { "sail": { cell: CellId, } } | { "rename": { name: string, } } | { "claim": { title: string, } } | { "abandon": Record<string, never> } | { "share": { player: PeerId, } } | { "unshare": { player: PeerId, } } | { "move": { building: BuildingId, to: Spot, } } | { "remove": { building: BuildingId, } } | { "pave": { surface: Surface | null, tiles: Array<Tile>, } } | { "plant": { garden: BuildingId, item: ItemId, } } | { "harvest": { building: BuildingId, } } | { "price": { stall: BuildingId, price: Kind | null, } } | { "buy": { stall: BuildingId, item: ItemId, price: Kind, } } | { "use": { item: ItemId, } } | { "give": { building: BuildingId, kind: Kind, } } | { "sculpt": { brush: Brush, size: number, spots: Array<Spot>, } } | { "settle": { patch: PatchId, old: Data, } } | { "letter": { name: string, letter: Letter,
/**
 * Drawn at random for each letter. It tells a repeat from another with the same words and time.
 */
nonce?: number, } } | { "keep_copy": { friend: PeerId, name: string, letter: Letter,
/**
 * Drawn at random for each letter. It tells a repeat from another with the same words and time.
 */
nonce?: number, } } | { "forget": { friend: PeerId, } } | { "erase": { what: Erasure, old: Data, } };

/**
 * Names one action of one player for ever, so that a retry can be told from a new action.
 */
export type ActionId = number;

export type Admission = { "state": "admitted" } | { "state": "applying", cell: CellId, queued: Queued | null, } | { "state": "rejected", why: Rejection, } | { "state": "expelled", by: PeerId, } | { "state": "banned", by: PeerId, until: number | null, } | { "state": "unapproved" };

/**
 * A sign that a cell's replicas are not all the same, or that its game has a bug.
 */
export type Alarm = { cell: CellId, trouble: Trouble,
/**
 * A peer that this one differs from.
 */
with: PeerId | null,
/**
 * Which call of the game's rules panicked, and what it said.
 */
cause?: string, };

/**
 * What an order is to change. Whatever is left out stays as it is.
 */
export type Amendment = {
/**
 * The game's tables, whole, as a person writes them.
 */
tables?: string,
/**
 * Switch to the latest rules of this peer's program.
 */
release?: boolean, download?: string, deputies?: Array<PeerId>, };

/**
 * A cell's whole committed contents.
 */
export type Audit = { cell: CellId, version: Version, view: View, ledger: Ledger,
/**
 * Avatars that have departed, until their destination is known to have them.
 */
outbound: Array<Outbound>, };

export type AvatarFate = "kept" | "empty_handed" | "missing";

export type Ban = {
/**
 * The first 16 digits of the key.
 */
key: string,
/**
 * The whole key, only in answer to [`Moderation::FindBannedKeys`].
 */
player?: PeerId, by: PeerId,
/**
 * In seconds since 1970. Null if it is for good.
 */
until: number | null, };

export type BanList = {
/**
 * Null until this peer has been admitted.
 */
founder: PeerId | null, recovery_key: PeerId | null, moderators: Array<PeerId>,
/**
 * This player is the founder or a moderator.
 */
may_ban: boolean,
/**
 * How many keys are banned now.
 */
count: number,
/**
 * Up to a hundred of them, the latest first.
 */
latest: Array<Ban>, muted: Array<PeerId>,
/**
 * What holds for this player until a moderator approves.
 */
screening: Screening,
/**
 * How many rulings of the world that this one succeeds are known here, and do not hold.
 */
left_count: number,
/**
 * Up to a hundred of them.
 */
left_behind: Array<LeftRuling>,
/**
 * The founder has taken over, and cell 0 has yet to confirm that. Its peer does the rest while it is online.
 */
is_takeover_pending: boolean, };

/**
 * What an island is like, such as `"meadow"`.
 */
export type Biome = string;

export type BiomeInfo = { id: string, name: string, resources: Array<Kind>, vein: Kind, };

/**
 * Names one invite, and so everybody who was admitted through it, with all whom they invited.
 */
export type Branch = Hash;

/**
 * Why an action is against the rules, in words for the player.
 */
export type Breach = "not_here" | "no_such_node" | "depleted" | "satchel_full" | "no_recipe" | "missing_items" | "hands_full" | "not_carried" | "gone" | "no_such_chest" | "chest_full" | "too_many_chests" | "bad_offer" | "no_such_partner" | "no_such_offer" | "not_your_offer" | "partner_full" | "empty" | "too_long" | "unprintable" | "logbook_full" | "edge_of_world" | "already_there" | "needs_transfer" | "malformed" | "site_taken" | "no_homestead" | "not_yours" | "not_owner" | "not_wild" | "has_homestead" | "already_shared" | "too_many_friends" | "too_many_buildings" | "too_many_yielding" | "no_such_building" | "not_empty" | "does_not_grow" | "not_ripe" | "not_for_sale" | "too_far" | "still_working" | "needs_tool" | "hiding" | "needs_workshop" | "becalmed" | "not_wanted" | "unsettled" | "already_settled" | "mailbox_full" | "needs_posting" | "letter_too_old" | "not_in_catalog" | "too_talkative" | "needs_moderator" | "no_such_entry" | "already_made";

/**
 * The first three change heights. Each of the rest lays a colour, whose number is its place among them.
 */
export type Brush = "raise" | "dig" | "level" | "wild" | "sand" | "moss" | "heather" | "clay" | "snow";

export type Building = { id: BuildingId, design: Design, at: Spot,
/**
 * Empty unless it is a chest.
 */
items: Array<Item>, };

/**
 * Names a building within its cell, for ever.
 */
export type BuildingId = number;

export type Catalog = { kinds: Array<KindInfo>, recipes: Array<Recipe>, biomes: Array<BiomeInfo>, designs: Array<DesignInfo>, surfaces: Array<SurfaceInfo>, };

export type Cause = "voters" | "former_voters" | "unconfirmed" | "promised" | "disk" | "lost" | "not_admitted" | "playing_elsewhere" | "two_histories" | "unknown" | "isolated" | "too_old" | "queued" | "bug";

/**
 * A cell's place in the world's grid, counted row by row.
 */
export type CellId = number;

export type CellList = { count: number,
/**
 * All of them, unless they are many thousands.
 */
cells: Array<CellId>, };

/**
 * Names an immutable run of bytes that is stored and copied as one file.
 */
export type ChunkRef = { hash: Hash, len: number, };

/**
 * Names a code, and checks proofs of it.
 */
export type CodeId = PeerId;

/**
 * One event, at its place in a cell's history.
 */
export type Committed = { version: Version, tick: Tick,
/**
 * The action that this is the event of. Its player is the event's actor.
 */
action: ActionId | null, event: Event, };

/**
 * What a craft or a building uses up.
 */
export type Cost = {
/**
 * One item of each, so a kind appears as often as it is needed.
 */
kinds: Array<Kind>,
/**
 * And this many more, of whatever the player has most.
 */
any: number, };

/**
 * An item that is made and owned, but cannot be used before `ready`.
 */
export type Craft = { item: Item, ready: Tick, };

export type Creature = { name: string, hours: Hours, };

/**
 * What one building is making.
 */
export type Crop = { building: BuildingId, kind: Kind,
/**
 * When the oldest item that has not been harvested is, or was, ready.
 */
ripe: Tick, };

export type Dab = { brush: Brush,
/**
 * Its radius, in steps.
 */
size: number, at: Spot, };

/**
 * Bytes that a client sends or reads: base64 in JSON.
 */
export type Data = string;

/**
 * What a building is, such as `"cairn"`.
 */
export type Design = string;

export type DesignInfo = { id: string, name: string, about: string, cost: Cost,
/**
 * Items that fit inside. Only a chest has any.
 */
holds: number,
/**
 * On a full island, the building of least rank crumbles first.
 */
rank: number,
/**
 * The radius of the ground that it takes, in steps.
 */
size: number,
/**
 * It can be built only on a homestead. What follows also holds only there.
 */
homely: boolean,
/**
 * The ticks that it takes to make one item, if it makes any.
 */
every: number | null,
/**
 * What it makes, unless that depends on what is planted in it.
 */
yields: Kind | null,
/**
 * It is a workshop: each item that it makes uses up one of these, from among those put into it.
 */
input: Kind | null, sells: boolean,
/**
 * While it stands, everything on the island is made twice as fast.
 */
hastens: boolean,
/**
 * What it grows by, once it is built.
 */
stages: Array<Stage>,
/**
 * Nobody builds it: a world has one, for everybody to finish.
 */
shared: boolean, };

/**
 * North is towards row 0, and west towards column 0.
 */
export type Direction = "north" | "east" | "south" | "west";

/**
 * Cells in which most voters came by one invite, or by invites of those who did. They freeze if those all leave.
 */
export type Dominated = {
/**
 * Who made that invite.
 */
invited_by: PeerId, branch: Branch, cells: Array<CellId>, };

/**
 * A coordinator's reign over one cell: the Raft term.
 */
export type Epoch = number;

export type Erasure = { "entries": { page: Hash | null, player: PeerId | null, tick: Tick | null, } } | { "mural": { hash: Hash, } } | { "name": { player: PeerId, } } | { "chat": { player: PeerId, } };

/**
 * One step of a cell's history. With its tick, it is all that a watcher needs to keep a view or a satchel current.
 */
export type Event = { "walked": { who: Slot, to: Spot, } } | { "gathered": { who: Slot, node: NodeId, item: Item, } } | { "craft_begun": { who: Slot, item: Item, used: Array<Item>, } } | { "crafted": { who: Slot, item: Item, } } | { "built": { who: Slot, building: BuildingId, design: Design, at: Spot, used: Array<Item>, inscription: Data,
/**
 * The building that made room for this one.
 */
crumbled: BuildingId | null,
/**
 * The page of the logbook that the inscription filled.
 */
sealed: ChunkRef | null, } } | { "dropped": { who: Slot, item: Item, blown_away: ItemId | null, } } | { "picked_up": { who: Slot, item: Item, } } | { "put": { who: Slot, chest: BuildingId, item: Item, } } | { "took": { who: Slot, chest: BuildingId, item: Item, } } | { "offered": { who: Slot, offer: OfferId, to: Slot | null, give: Array<Item>, want: Array<Kind>, } } | { "traded": { who: Slot, with: Slot, offer: OfferId, got: Array<Item>, gave: Array<Item>, } } | { "cancelled": { who: Slot, offer: OfferId, } } | { "said": { who: Slot, text: string, } } | { "wrote": { who: Slot, len: number, sealed: ChunkRef | null, } } | { "painted": { who: Slot, mural: ChunkRef, } } | { "arrived": { slot: Slot | null, player: PeerId, name: string, at: Spot, from: CellId, items: Array<ItemId>, } } | { "departed": { slot: Slot | null, player: PeerId, to: CellId, items: Array<ItemId>, } } | { "returned": { slot: Slot, player: PeerId, name: string, at: Spot, } } | { "left": { slot: Slot, player: PeerId, } } | { "renamed": { who: Slot, name: string, } } | { "claimed": { who: Slot, cell: CellId, title: string, } } | { "abandoned": { who: Slot, home: CellId | null, } } | { "shared": { who: Slot, player: PeerId, } } | { "unshared": { who: Slot, player: PeerId, } } | { "moved": { who: Slot, building: BuildingId, to: Spot, } } | { "removed": { who: Slot, building: BuildingId, } } | { "paved": { who: Slot, surface: Surface | null, tiles: Array<Tile>, } } | { "planted": { who: Slot, garden: BuildingId, item: Item, first: boolean, } } | { "harvested": { who: Slot, building: BuildingId, item: Item, input: Item | null, } } | { "priced": { who: Slot, stall: BuildingId, price: Kind | null, } } | { "bought": { who: Slot, stall: BuildingId, got: Item, gave: Item, } } | { "used": { who: Slot, item: Item, } } | { "gave": { who: Slot, building: BuildingId, used: Array<Item>, } } | { "sculpted": { who: Slot, brush: Brush, size: number, spots: Array<Spot>, } } | { "settled": { who: Slot, patch: PatchId, chunk: ChunkRef, } } | { "upgraded": { rules: number, } } | { "patched": { catalog: Catalog | null, } } | { "erased": { what: Erasure, rest: ChunkRef | null, } };

/**
 * Whom an expulsion names: one guest of an invite, or all of them.
 */
export type Expellee = { maker: PeerId, invite: Branch, guest: PeerId | null, };

/**
 * Something that a player has done at least once. The page shows them goals by these.
 */
export type Feat = "gathered" | "crafted" | "traded" | "built" | "departed" | "claimed" | "planted" | "harvested" | "priced" | "used" | "gave" | "sculpted";

export type Festival = {
/**
 * The name of whoever called it.
 */
host: string, ends: Tick,
/**
 * Their key. Null if it was called before rules 18.
 */
player: PeerId | null, };

/**
 * A present avatar, as others see it.
 */
export type Figure = { player: PeerId, name: string, walk: Walk,
/**
 * It may have lapsed: see [`Offer::stands`].
 */
offer: Offer | null, };

/**
 * What becomes of those who lose a place in the tree of invites.
 */
export type Forecast = {
/**
 * They are put out. Those whom this peer, or one above it, has expelled already are left out.
 */
gone: Array<Guest>,
/**
 * They have just shown that they play by another invite.
 */
staying: Array<Guest>,
/**
 * They also came by another invite, and play on if they use it. They could not be asked whether they do.
 */
uncertain: Array<Guest>,
/**
 * They are put out, but also came by another invite, which may let them back in.
 */
may_return: Array<Guest>,
/**
 * All the tree was read, and they did not answer. An invite by which they have begun to join may let them in.
 */
unconfirmed: Array<Guest>,
/**
 * The places to which guests of the targets have moved, and which `expel` takes too.
 */
followed: Array<Expellee>,
/**
 * False if some of the tree could not be read in time, or a public link hides it. Then more may go, and any who
 * seem `gone` may stay.
 */
is_complete: boolean, };

/**
 * Another peer. Only in a small world is more than its key known.
 */
export type Friend = { peer: PeerId, name: string | null,
/**
 * In seconds since 1970.
 */
last_seen: number | null, };

/**
 * What a friend is known to run.
 */
export type FriendsRelease = { friend: Friend, is_online: boolean,
/**
 * The latest that their program had when it was last seen. None if it has never been seen with this peer's protocol.
 */
rules: number | null,
/**
 * Their peer runs, but with a release that cannot talk to this one. So it does not count as online.
 */
cannot_talk: boolean,
/**
 * That release's, if it has called.
 */
protocol: number | null, };

export type Guest = { peer: PeerId,
/**
 * Of its own choosing, so two may have the same.
 */
name: string | null,
/**
 * Of several who have, the nearest to the founder.
 */
expelled_by: PeerId | null,
/**
 * Whether its key now plays under another invite. Null if this peer has not met it lately, and it may have moved since.
 */
has_moved: boolean | null, };

/**
 * A BLAKE3 hash.
 */
export type Hash = string;

export type Homestead = { title: string, owner: Keeper, friends: Array<Keeper>,
/**
 * Indexed by [`Tile`], as far as any was ever laid.
 */
tiles: Array<Surface | null>, crops: Array<Crop>, prices: Array<Price>, };

/**
 * One cell of which this peer holds a replica.
 */
export type Hosted = { cell: CellId, role: Role, epoch: Epoch, coordinator: PeerId | null, voters: Array<PeerId>, learners: Array<PeerId>,
/**
 * Voters that this peer can reach, itself included.
 */
voters_up: number,
/**
 * The others.
 */
voters_down: Array<PeerId>,
/**
 * The learners that this peer takes to be down.
 */
learners_down: Array<PeerId>, awake: boolean, };

export type Hours = "day" | "night";

/**
 * What the latest order that a peer knows of says.
 */
export type InForce = {
/**
 * Zero if there has been none.
 */
order: number, rules: number,
/**
 * The latest that this peer's program has. If that is less, the peer is too old to play.
 */
own_rules: number,
/**
 * Where to get a program that has the rules, if the founder has said.
 */
download: string,
/**
 * Who may change the tables, beside the founder.
 */
deputies: Array<PeerId>, };

/**
 * What waits for the moderators, oldest first.
 */
export type Inbox = { reports: Array<PlayerReport>, newcomers: Array<Newcomer>, };

/**
 * One invite, and those who came by it.
 */
export type Invitation = { id: Branch, maker: PeerId,
/**
 * Names the code in the invite's text. Null if the invite is known only from its guests.
 */
code: CodeId | null, label: string, uses: number | null,
/**
 * In seconds since 1970.
 */
expires: number | null, screening: Screening,
/**
 * Why it admits nobody more.
 */
closed: Rejection | null,
/**
 * It has no limit, and so many have come that `guests` has only the first, and some whom this peer has met.
 */
is_public: boolean, guests: Array<Guest>,
/**
 * This peer is its maker or above them, and so may withdraw it and expel its guests.
 */
is_below_you: boolean, };

export type InviteOptions = {
/**
 * How many players it admits.
 */
uses?: number,
/**
 * For how long it admits any.
 */
seconds?: number,
/**
 * Whom it is for. Any player can read this.
 */
label?: string,
/**
 * For an invite without limits: do not wait for the cell that is to keep it. It then carries its own permit.
 */
long?: boolean,
/**
 * What its guests, and all whom they invite, may do until a moderator approves of each.
 */
screening?: Screening, };

export type Item = { id: ItemId, kind: Kind, };

/**
 * Unique in the world: the cell that made the item, and a number that the cell gives out once. `"12.345"` in JSON.
 */
export type ItemId = string;

export type Keeper = { player: PeerId,
/**
 * As it was when they became one.
 */
name: string, };

/**
 * It may hold a secret, so no log shows it.
 */
export type KeyText = string;

/**
 * What an item is, such as `"driftwood"`.
 */
export type Kind = string;

export type KindInfo = { id: string, name: string, about: string,
/**
 * What a garden yields in which this is planted.
 */
grows: Kind | null,
/**
 * The ticks that bare hands take to gather one.
 */
takes: number,
/**
 * The least `power` that can gather it at all.
 */
hardness: number,
/**
 * Above zero, it is a pick. The best that an avatar carries counts.
 */
power: number,
/**
 * What sheds it, if it does not grow.
 */
creature: Creature | null,
/**
 * The leagues of wind that using it gives.
 */
wind: number,
/**
 * Using it calls a festival.
 */
festive: boolean, };

/**
 * All that a cell holds.
 */
export type Ledger = {
/**
 * Every avatar, present or not.
 */
avatars: Array<PeerId>,
/**
 * Avatars are named by player here, never by slot.
 */
items: Array<[Item, Place]>, pages: Array<ChunkRef>, open_page: Data, mural: ChunkRef | null, terrain: Array<ChunkRef>, };

export type LeftKind = "ban" | "unban" | "expulsion" | "expelled_invite" | "takeover";

export type LeftRuling = { kind: LeftKind,
/**
 * The first 16 digits of the key that it concerns.
 */
key: string, by: PeerId,
/**
 * When a ban for a time ends, in seconds since 1970.
 */
until: number | null, };

export type Letter = {
/**
 * In milliseconds since 1970, by the writer's clock. It is shown, and decides nothing about which are kept.
 */
sent: number,
/**
 * With none, it is a calling card, which only says who and where the writer is.
 */
text: string,
/**
 * The writer's homestead.
 */
home: CellId | null,
/**
 * An island to which the reader is invited. On a card, any island makes it an update, which befriends nobody.
 * But island 1 makes it the answer to a card, which befriends all but one who was forgotten.
 */
festival: CellId | null, };

export type Limit = "disk" | "upload";

/**
 * A line of chat.
 */
export type Line = {
/**
 * As it was then. Anybody can take any name.
 */
name: string, text: string,
/**
 * Who said it. Null if that was before rules 18.
 */
player: PeerId | null, };

/**
 * An item on the ground.
 */
export type Litter = { item: Item, at: Spot, };

export type Moderation = { "ban": { players: Array<PeerId>, seconds: number | null, } } | { "unban": { key: string, } } | { "appoint": { player: PeerId, } } | { "dismiss": { player: PeerId, undo: boolean, } } | { "approve": { players: Array<PeerId>, } } | { "mute": { player: PeerId, } } | { "unmute": { player: PeerId, } } | { "name_recovery_key": { key: KeyText, } } | { "take_over": { key: KeyText, stolen: boolean, } } | { "disown_first_key": { key: KeyText, } } | { "renew": { keys: Array<string> | null, } } | "find_banned_keys";

/**
 * A player who is on probation, or waits for approval.
 */
export type Newcomer = { player: PeerId, name: string,
/**
 * In seconds since 1970.
 */
since: number, };

/**
 * Somewhere that one kind of resource grows, or the haunt of a creature that sheds it.
 */
export type Node = { kind: Kind, at: Spot,
/**
 * When it will be full again, in thousandths of a tick. Each gathering puts that off.
 */
full_at: number, };

/**
 * A node's position in [`View::nodes`](crate::View::nodes).
 */
export type NodeId = number;

export type Obstacle = "gives_way" | "deserted";

/**
 * The items stay with the offerer until the swap. Parting with one of them withdraws the offer.
 */
export type Offer = { id: OfferId,
/**
 * Who may accept it, if not anybody. It is withdrawn when that avatar gives up its slot.
 */
to: Slot | null, give: Array<Item>, want: Array<Kind>,
/**
 * The first tick at which it no longer stands.
 */
lapses: Tick, };

/**
 * Names an offer within its cell, for ever.
 */
export type OfferId = number;

export type Outbound = { player: PeerId, to: CellId, items: Array<Item>, };

/**
 * How an action ended.
 */
export type Outcome = { "saved": { cell: CellId, version: Version, } } | { "against_rules": { why: Breach, } } | { "refused": { why: Refusal, } } | "unknown";

/**
 * The sum of what the peers that are online say of themselves. Whatever counts events is of the minute before.
 */
export type Overview = {
/**
 * How long ago the oldest part was counted.
 */
age_ms: number,
/**
 * The share of the world that has answered, from 0 to 1. Nothing is added for the rest.
 */
coverage: number, peers: number,
/**
 * Peers whose player can act.
 */
playing: number,
/**
 * Peers whose player has been unable to for eight seconds or more.
 */
stalled: number,
/**
 * The map is cut into squares of so many cells a side.
 */
area_side: number,
/**
 * The players in each square that has any, by its north-west cell.
 */
areas: Array<PlayerCount>,
/**
 * The cells with most players, the fullest first.
 */
busiest: Array<PlayerCount>,
/**
 * Cells that have a working coordinator.
 */
working: number,
/**
 * Cells that save nothing, by the word of a voter, or because none of their voters has answered.
 */
frozen: CellList,
/**
 * Whether `frozen` has the latter. That takes full coverage, and a voter of every parent cell.
 */
counts_offline_cells: boolean,
/**
 * Cells that one more loss would freeze, and in a large world all that are down to seven voters.
 */
endangered: CellList,
/**
 * In a successor: the cells that have yet to be born from the backup that its founder keeps.
 */
on_backup: number,
/**
 * From a player's action until its peer knew that it was saved. Crossings are timed apart.
 */
actions: Timings, crossings: Timings,
/**
 * From a peer's start until its player could act.
 */
joins: Timings, refusals: Array<RefusalCount>,
/**
 * Actions whose outcome was unknown.
 */
unknown: number,
/**
 * The latest first.
 */
releases: Array<ReleaseCount>, };

export type Patch = { id: PatchId,
/**
 * Null until it is first settled.
 */
chunk: ChunkRef | null,
/**
 * Oldest first.
 */
dabs: Array<Dab>, };

/**
 * Counted row by row from the north-west, 16 to a row.
 */
export type PatchId = number;

/**
 * A peer's public key.
 */
export type PeerId = string;

/**
 * Somebody who has written to the player, or been written to.
 */
export type PenFriend = { player: PeerId, name: string,
/**
 * From the friend, and to them. Each is in the order of arrival, and only its last may be a calling card.
 */
received: Array<Letter>, sent: Array<Letter>,
/**
 * What names each of `received` in a `mailbox` request: its `sent`, unless an earlier letter had that too.
 */
ids?: Array<number>, };

/**
 * Where an item is, as one cell sees it.
 */
export type Place = { "avatar": Who } | "ground" | { "chest": BuildingId } | { "abroad": CellId };

export type PlayerCount = { cell: CellId, players: number, };

export type PlayerReport = { number: number,
/**
 * In seconds since 1970.
 */
date: number, by: PeerId, player: PeerId,
/**
 * Where the reporter was.
 */
cell: CellId | null, text: string, };

/**
 * A place in one cell's history.
 */
export type Position = { cell: CellId, version: Version, };

/**
 * Each item in the stall costs one of `kind`. Its takings are not for sale.
 */
export type Price = { stall: BuildingId, kind: Kind, };

/**
 * A place in the queue that forms when newcomers come faster than the world can take them in, as it was last told.
 */
export type Queued = { ahead: number, seconds: number, };

/**
 * Whether a stranger can call a peer.
 */
export type Reach = "unknown" | "open" | "cone" | "symmetric";

export type Recipe = { makes: Kind, cost: Cost, ticks: number,
/**
 * A building that must stand on the island.
 */
needs: Design | null, };

export type Refusal = "no_majority" | "overloaded" | "destination_unavailable" | "destination_full" | "not_in_play" | "playing_elsewhere" | "id_taken" | "left_the_cell" | "too_old" | "too_new" | "on_probation" | "too_long" | "overtaken" | "bug";

export type RefusalCount = { why: Refusal, actions: number, };

/**
 * Why an invite admits no new key.
 */
export type Rejection = "unknown" | "expired" | "used_up" | "withdrawn" | "expelled" | "full" | "outdated";

/**
 * How many peers run a program with these latest rules.
 */
export type ReleaseCount = { rules: number, peers: number, };

/**
 * What an abandoned homestead leaves on common land. Anybody may harvest what was ripe by then, and no more ripens.
 */
export type Remains = { abandoned: Tick, tiles: Array<Surface | null>, crops: Array<Crop>, };

export type Reply = { "type": "hello", api: number, player: PeerId, world: WorldInfo, } | { "type": "view", scene: Scene, } | { "type": "resumed", cell: CellId, version: Version,
/**
 * The view is current only once the events up to this one have been applied.
 */
through: Version, } | { "type": "events", cell: CellId, epoch: Epoch, tick: Tick, events: Array<Committed>, } | { "type": "stale", cell: CellId, why: Staleness | null, } | { "type": "waiting", why: Wait, } | { "type": "outcome", id: ActionId, outcome: Outcome, } | { "type": "look", tag: number, scene: Scene, } | { "type": "audit", tag: number, audit: Audit, } | { "type": "read", tag: number, data: Data, } | { "type": "peek", tag: number, scene: Scene, } | { "type": "posted", tag: number, breach: Breach | null, } | { "type": "status", tag: number, status: Status, } | { "type": "invite", tag: number, invite: string,
/**
 * For a browser, if the world has a door.
 */
link: string | null, } | { "type": "invitations", tag: number, invites: Array<Invitation>,
/**
 * False if the maker's home cell did not answer. Then these are only those whose guests this peer has met.
 */
is_complete: boolean,
/**
 * After an expulsion: it holds at each peer that hears of it, but cell 0 is not known to hold it, so it may be lost.
 */
is_unconfirmed?: boolean, } | { "type": "vouched", tag: number, cells: Array<CellId>, } | { "type": "error", tag: number | null, message: string, } | { "type": "forecast", tag: number, forecast: Forecast, } | { "type": "bans", tag: number, list: BanList, } | { "type": "inbox", tag: number, inbox: Inbox, } | { "type": "located", tag: number, cell: CellId, } | { "type": "ordered", tag: number, order: number,
/**
 * For a person to read. If there are none, no order was needed.
 */
changes: Array<string>, } | { "type": "overview", tag: number, overview: Overview, };

export type Request = { "type": "subscribe",
/**
 * Where this client had got to. If the peer still has what came next, it sends that instead of a view.
 */
resume: Position | null,
/**
 * How far this client has seen other cells. It is never shown anything older than these, or than `resume`.
 */
seen: Array<Position>, } | { "type": "act",
/**
 * Greater than any that this player has used, unless this is a retry. See [`Scene::last_action`].
 */
id: ActionId, action: Action,
/**
 * Whether this id was sent before, perhaps to an earlier run of the peer.
 */
retry: boolean,
/**
 * Drawn at random by the client, and the same in each retry. It tells this request from another client's with the same id.
 */
nonce?: number,
/**
 * Where the action is meant to happen. It is refused if the avatar is in another cell by then.
 */
cell?: CellId, } | { "type": "look", tag: number, } | { "type": "audit", tag: number, cell: CellId, } | { "type": "peek", tag: number, cell: CellId | null, } | { "type": "mailbox", tag: number, shown: Array<[PeerId, number]>, } | { "type": "post", tag: number, to: PeerId, action: Action,
/**
 * Drawn at random for each request, and the same when it is sent again.
 */
nonce?: number, } | { "type": "snapshot", tag: number, cell: CellId, } | { "type": "read", tag: number, cell: CellId, hash: Hash, } | { "type": "status", tag: number, } | { "type": "invite", tag: number, options?: InviteOptions, } | { "type": "invitations", tag: number, maker: PeerId, } | { "type": "withdraw", tag: number, maker: PeerId, invite: Branch, } | { "type": "withdraw_long", tag: number, invite: string, } | { "type": "expel", tag: number, maker: PeerId, invite: Branch, guest: PeerId | null, } | { "type": "vouch", tag: number,
/**
 * A request with this is refused, and gives no word: a world is never rolled back.
 */
accept_loss: boolean, } | { "type": "forecast", tag: number, targets: Array<Expellee>, } | { "type": "moderate", tag: number, change: Moderation | null,
/**
 * A repeat with the same nonce and tag gets the first answer.
 */
nonce?: number, } | { "type": "report", tag: number, player: PeerId, text: string, } | { "type": "inbox", tag: number, } | { "type": "resolve", tag: number, reports: Array<number>, } | { "type": "locate", tag: number, player: PeerId, } | { "type": "intervene", tag: number, cell: CellId, action: Action,
/**
 * As for a post.
 */
nonce?: number, } | { "type": "draw_key", tag: number, } | { "type": "order", tag: number, amendment: Amendment, dry_run: boolean, } | { "type": "tables", tag: number, } | { "type": "overview", tag: number,
/**
 * After this long, or ten seconds, the answer is whatever the peer has.
 */
within_ms?: number, };

export type Restored = "copied" | "outdated" | "contested";

export type Role = "coordinator" | "follower" | "learner" | "unconfirmed";

/**
 * What one player carries. Only that player is shown it.
 */
export type Satchel = {
/**
 * In the order in which they came.
 */
items: Array<Item>, crafts: Array<Craft>,
/**
 * In the order in which they were first done.
 */
feats: Array<Feat>,
/**
 * The player's homestead.
 */
home: CellId | null,
/**
 * The leagues that the player can sail.
 */
wind: number, };

/**
 * All that a player needs in order to act in a cell.
 */
export type Scene = { cell: CellId, epoch: Epoch, version: Version, tick: Tick,
/**
 * Null means that this includes every action saved before it was asked for.
 */
stale: Staleness | null, coordinator: PeerId | null, voters: Array<PeerId>, view: View, satchel: Satchel,
/**
 * The player's mailbox, in a peek at the cell that takes their post. Otherwise empty.
 */
friends: Array<PenFriend>,
/**
 * The contents of the view's mural. Empty if there is none, or if it could not be had.
 */
mural: Data,
/**
 * The highest id that this player is known to have used.
 */
last_action: ActionId, };

/**
 * What those who come by an invite may do until a moderator has approved of them.
 *
 * Only the maker's signature says which, so it is in each guest's lineage, and the invite's own key cannot change it.
 */
export type Screening = "none" | "probation" | "approval";

/**
 * Picks one of 65,536 outlines.
 */
export type Shape = number;

/**
 * Names a present avatar within one cell in a byte or two, where its key would take 32. It is given to another
 * once the avatar has left or departed.
 */
export type Slot = number;

/**
 * A place in a cell, in steps east and south. The land lies around (128, 128), as its [`Shape`] says.
 */
export type Spot = { x: number, y: number, };

export type Stage = { name: string, wants: Array<[Kind, number]>, };

/**
 * Why a view may lack saved actions. What it does show was committed.
 */
export type Staleness = "no_majority" | "out_of_touch";

export type Status = { peer: PeerId, world: Hash, admission: Admission,
/**
 * Who invited whom, from the founder down to this peer.
 */
lineage: Array<Friend>,
/**
 * Where other peers see this one, and whether strangers can call it there.
 */
addr: string, reach: Reach,
/**
 * Whether a router stands in the way. That may be known before its kind is, which takes two other peers.
 */
is_hidden: boolean,
/**
 * Through whom they call if they cannot.
 */
go_between: PeerId | null,
/**
 * The address that the router forwards to this peer because it asked.
 */
mapped: string | null,
/**
 * The address of the door that carries all its traffic, since no UDP gets through.
 */
through_door: string | null,
/**
 * Whether BitTorrent's DHT answered when it was last asked. It is not asked if it is off, or if other peers do that.
 */
dht_answers: boolean | null,
/**
 * It answered, but stored no record of where this peer is.
 */
dht_refuses: boolean, symmetric_routers: SymmetricRouters,
/**
 * Where the player is, once known.
 */
cell: CellId | null,
/**
 * Peers in the routing table.
 */
contacts: number,
/**
 * Where a few of them are.
 */
contact_addrs: Array<string>,
/**
 * Peers that share a group with this one, and how many of them are down.
 */
partners: number, partners_down: number,
/**
 * How many of them have been heard in this run, answer, and are not leaving.
 */
partners_up: number,
/**
 * How many of them it talks to through a third peer.
 */
detours: number,
/**
 * The mean round trip to them.
 */
round_trip_ms: number | null,
/**
 * How many peers it sends fragments to, because the path drops long packets.
 */
narrow_paths: number,
/**
 * Writes have stopped completing, so this peer counts as down.
 */
disk_stalled: boolean,
/**
 * Why the data folder is not trusted, for as long as some replica is unconfirmed on that account.
 */
restored: Restored | null,
/**
 * The owner's limit that keeps this peer from hosting more.
 */
at_limit: Limit | null, chunk_bytes: number, uplink: Uplink, hosted: Array<Hosted>,
/**
 * Cells that this peer is copying in order to host them.
 */
copying: Array<CellId>,
/**
 * Watchers that this peer passes events on to.
 */
feeding: number,
/**
 * All since this peer started, oldest first, and then the cells that lack a chunk just now. In a sound world there are none.
 */
alarms: Array<Alarm>,
/**
 * Why the player cannot act, and why cells that this peer hosts save nothing. In a sound world it is empty.
 */
waiting: Array<Waiting>,
/**
 * The player is not in play, or a cell has no coordinator. Within ten seconds that is over, or `waiting` tells of it.
 */
unsettled: boolean,
/**
 * The branches that have a majority in cells that this peer hosts, the one with most cells first.
 */
dominated: Array<Dominated>,
/**
 * Worlds that members have founded from copies of this one. Nobody follows them but by choice.
 */
successors: Array<Successor>, in_force: InForce,
/**
 * Two other peers run at this address, and a cell seats only two of one address.
 */
home_is_full: boolean,
/**
 * The player's, if `knows_homestead`.
 */
homestead: CellId | null,
/**
 * The avatar is in play, or this peer has seen it set out on the crossing that it is on.
 */
knows_homestead: boolean,
/**
 * In a successor that this peer has founded: the cells of its backup that have yet to have a whole group.
 */
on_backup: number,
/**
 * In a sentence, why some of those cannot be born just now.
 */
births_wait: string | null,
/**
 * In a sentence, why the last backup that this peer has made by itself has failed.
 */
backup_failure: string | null,
/**
 * What the other members of a small world run. In a large one, only those who cannot talk to this peer.
 */
friends: Array<FriendsRelease>, };

export type Successor = { world: Hash,
/**
 * A member who has not been expelled, as far as this peer knows. All else is on their signed word.
 */
founder: PeerId, founder_name: string,
/**
 * In seconds since 1970.
 */
founded: number,
/**
 * When the copies that it was made from were last played in, if they showed that.
 */
last_played: number | null,
/**
 * What this player would lose by following. A very large world does not say, nor does a rival.
 */
loss: SuccessorLoss | null,
/**
 * It was made from a world that this one succeeds too, so it has nothing that was played here.
 */
is_rival: boolean,
/**
 * Why it cannot be followed.
 */
obstacle: Obstacle | null, };

/**
 * It counts only what this peer has, or has seen.
 */
export type SuccessorLoss = {
/**
 * These have saved events that the successor lacks, so many in all.
 */
cells_ahead: Array<CellId>, events: number,
/**
 * In the successor these have lost all that can be carried away.
 */
cells_emptied: Array<CellId>, avatar: AvatarFate,
/**
 * In the successor these have lost chunks.
 */
cells_incomplete: Array<CellId>,
/**
 * More may have been saved in these than this peer knows.
 */
cells_unsure: Array<CellId>,
/**
 * Those to or from this player that it lacks. Null if the news does not say, and chunks may then be lost in any cell.
 */
letters: number | null,
/**
 * Those in the moderators' inbox that it lacks. Null likewise.
 */
reports: number | null, };

/**
 * What a tile is laid with, such as `"cobbles"`.
 */
export type Surface = string;

export type SurfaceInfo = { id: string, name: string, };

/**
 * The routers that change ports, as far as the DHT shows. Two peers behind such cannot meet without a third.
 */
export type SymmetricRouters = { own: boolean,
/**
 * The address of one whose peer has looked for this world.
 */
friends: string | null, };

/**
 * A custodian is collecting promises from a frozen cell's voters, in order to give the cell a new group.
 */
export type Thaw = { custodian: CellId,
/**
 * How many it has.
 */
promised: number, };

/**
 * A cell's own time, in tenths of a second.
 */
export type Tick = number;

/**
 * A square of ground, counted row by row from the north-west, 64 to a row.
 */
export type Tile = number;

/**
 * How often something happened, and how long it took, to within 5%. The times are zero if it never did.
 */
export type Timings = { count: number, p50_ms: number, p90_ms: number, p99_ms: number, };

export type Trouble = "unreadable" | "diverged" | "disputed" | "forked" | "chunk_lost" | "uncompared" | "halted_by_bug" | "bug";

export type Uplink = {
/**
 * The capacity, as measured so far.
 */
kbit: number | null,
/**
 * Whether somebody else in the home keeps the router's queue full.
 */
is_shared: boolean,
/**
 * Bytes sent since the start, by kind.
 */
sent: Record<string, number>, };

/**
 * How many events a cell has committed. The first event has version 1.
 */
export type Version = number;

export type View = {
/**
 * The version of the rules that the cell is under.
 */
rules: number,
/**
 * The entries that a patch has changed or added, if any. A recipe that costs nothing has been withdrawn.
 */
catalog: Catalog | null, cell: CellId, biome: Biome, shape: Shape,
/**
 * Gathering takes no reach, time or tools here, crafting no workshop, and travel no wind.
 */
sandbox: boolean, nodes: Array<Node>,
/**
 * Indexed by slot. It never ends in a vacancy.
 */
avatars: Array<Figure | null>,
/**
 * How many of `avatars` are filled.
 */
present: number,
/**
 * Oldest first, as are `buildings`, `chat` and `pages`.
 */
ground: Array<Litter>, buildings: Array<Building>, chat: Array<Line>,
/**
 * The logbook's sealed pages, which are read on demand.
 */
pages: Array<ChunkRef>, mural: ChunkRef | null,
/**
 * Who painted the mural. Null if that was before rules 18.
 */
painter: PeerId | null,
/**
 * The number that the next item, building or offer made here will have.
 */
serial: number,
/**
 * Null on common land.
 */
homestead: Homestead | null,
/**
 * Null unless it is common land that was a homestead.
 */
remains: Remains | null,
/**
 * The patches of ground that have been shaped, in order. Their chunks are read on demand.
 */
terrain: Array<Patch>, works: Array<Work>,
/**
 * The last that was called. It may have ended.
 */
festival: Festival | null,
/**
 * The items in stalls that buyers have paid, which are not for sale. Empty before rules 19.
 */
takings: Array<ItemId>,
/**
 * A building is named once for each item that it had finished when a patch changed its pace. Its crop is the rest.
 */
finished: Array<BuildingId>, };

export type Wait = "joining" | { "in_transit": { to: CellId, } } | "playing_elsewhere" | "two_histories" | "set_back" | { "not_admitted": { admission: Admission, } } | "too_old";

/**
 * Cells that save nothing, or nothing of the player's.
 */
export type Waiting = { cells: Array<CellId>,
/**
 * One of them is the cell that the player is in, or must get into.
 */
stops_play: boolean, cause: Cause,
/**
 * Any so many of `absent` will do, unless their machines have rebooted. If it is zero, not even all are known to.
 */
needed: number,
/**
 * The last to have been seen comes first.
 */
absent: Array<Friend>,
/**
 * If so, those who are needed may each come at a time of their own. Otherwise they must be online together.
 */
thaw: Thaw | null, };

/**
 * A straight walk at a steady pace. An avatar that stands still has finished one.
 */
export type Walk = { from: Spot, to: Spot, since: Tick, };

/**
 * An avatar, named as its event names it.
 */
export type Who = { "slot": Slot } | { "player": PeerId };

/**
 * How far a building has grown, once anything has been given to it.
 */
export type Work = { building: BuildingId,
/**
 * How many stages are finished.
 */
stage: number,
/**
 * Towards the next, in the order of what that wants.
 */
given: Array<number>, };

/**
 * The public part of a [`wire::World`].
 */
export type WorldInfo = { id: Hash, seed: number, width: number, cells: number, sandbox: boolean, };
