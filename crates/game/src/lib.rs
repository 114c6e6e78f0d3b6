//! All that the platform knows of a game.
//!
//! The platform replicates cells, orders each player's actions, moves avatars between cells exactly once, and tells
//! every watcher what happened. What an action, an event, an avatar or a view *is*, it never learns: they are bytes,
//! and it asks the [`Game`].
//!
//! ```text
//!              on each replica                              on each watcher's peer
//!   action --> Cell::act --> events --> (the platform) -+--> View::apply     what everybody sees
//!                  |                                    +--> Game::follow    what only this player sees
//!                  +--> Breach
//! ```
//!
//! Only bytes and plain numbers cross these calls, and none calls back, so a sandboxed module could stand behind them.
//! `docs/EXTENDING.md` builds a whole game on them.
//!
//! # What a game must keep to
//!
//! - **It is deterministic.** The same calls in the same order give the same effects and the same saved bytes, on any
//!   machine, and whether or not the cell was saved and loaded between them.
//! - **A view follows from events.** [`Cell::view`] equals, byte for byte, an earlier view with the events since applied
//!   to it. Watchers check a relay by that. [`Cell::private`] and [`Game::follow`] agree in the same way.
//! - **No bytes make it panic.** They may come from a stranger. If it does all the same, the [`guard`] confines the harm.
//! - **It is bounded.** A saved cell travels in one message with the platform's own records, and an avatar in a few
//!   kilobytes. Anything bigger goes in chunks, of which a cell keeps fewer than [`MAX_CHUNKS`].
//!
//! # Chunks
//!
//! A chunk is an immutable run of bytes, named by its hash. Any step may [store](Effects::store) new ones, and a cell
//! keeps those that it [lists](Saved::chunks). To change part of a large cell, store the new part and stop listing the
//! old: only that part is written, and copied to a member that lacks it. A view names the chunks that clients may
//! want, and they read them in any order while they play.
//!
//! The rules never read a chunk, so no step waits for a disk or for another peer. What they judge by belongs in the
//! state. A rule that does need a chunk's contents has the action carry them, and checks them against the name.

mod grid;
pub mod guard;

pub use grid::{Direction, Grid};
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wire::{Blob, Bytes, CellId, ChunkRef, Malformed, OtherRules, PlayerId, RulesId, Tick, World};

/// Peers take no copy of a cell that lists more. With full chunks that is a gigabyte.
pub const MAX_CHUNKS: usize = 1 << 14;
/// No longer action is sent to a cell, whose other players wait while it goes to every member.
pub const MAX_ACTION: usize = 17 << 10;
/// The same for a moderator's, which is rare, and may have to carry a whole chunk.
pub const MAX_INTERVENTION: usize = 96 << 10;

/// How the platform applies its own commands in a cell. A stored log must come to the same bytes for ever, so a game
/// moves to a later version together with new rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Platform {
    First,
    /// The game [is told](Cell::mark_shown) which letters have been shown, and itself refuses one that it has no room for.
    /// After an order, a cell keeps fewer avatars only if they [are larger](Cell::has_outsize_avatars).
    Second,
    /// An avatar remembers the outcomes of its last actions whatever their ids, and not only those of its highest ids.
    Third,
}

/// A game's rules. They hold no state of their own.
pub trait Game: Send + Sync {
    /// Names the latest of its rules exactly.
    fn id(&self) -> RulesId;

    /// The rules of earlier releases, whose folders, backups and invites these still open.
    fn earlier(&self) -> &[RulesId] {
        &[]
    }

    /// The rules that need no [order](wire::Order). Programs talk only if these are the same. So a release that moves them on
    /// cannot roll through a running world, and every stored cell takes them up by itself.
    fn base(&self) -> RulesId {
        self.earlier().first().copied().unwrap_or(self.id())
    }

    /// The base that the game had before any release moved it. Stored logs depend on this, so it never changes.
    fn first_base(&self) -> RulesId {
        self.base()
    }

    /// Checks the tables that a founder has written, which are to replace those in force. The error says what is wrong.
    fn read_tables(&self, _in_force: &[u8], _text: &str) -> Result<Tables, String> {
        Err("this game has no tables".into())
    }

    /// Refuses encoded tables that the latest rules can take, but not those that the world is under.
    fn check_tables(&self, _rules: u16, _in_force: &[u8], _tables: &[u8]) -> Result<(), String> {
        Ok(())
    }

    /// The text that [`read_tables`](Self::read_tables) would make these of.
    fn write_tables(&self, _tables: &[u8]) -> String {
        String::new()
    }

    /// The player whose name this intervention erases. The platform then erases the name under which that player joined.
    fn erased_name(&self, _intervention: &[u8]) -> Option<PlayerId> {
        None
    }

    /// A cell that nobody has entered, under the *first* rules that were released. The platform then
    /// [upgrades](Cell::upgrade) it to those that its birth names.
    fn create(&self, world: &World, cell: CellId) -> Box<dyn Cell>;

    /// Undoes [`Cell::save`].
    fn load(&self, saved: &Saved) -> Result<Box<dyn Cell>, Malformed>;

    /// Undoes [`Cell::view`] and [`View::save`].
    fn load_view(&self, view: &[u8]) -> Result<Box<dyn View>, Malformed>;

    /// A view and a private part that a peer has kept on disk, perhaps under an earlier release, as this one has them.
    fn recall(&self, view: Bytes, private: Bytes) -> Result<(Bytes, Bytes), Malformed> {
        self.load_view(&view).map(|_| (view, private))
    }

    /// A new player's avatar, as the first rules have it, for [`Cell::arrive`]. `name` is whatever the player typed.
    fn avatar(&self, player: PlayerId, name: &str) -> Bytes;

    /// What can be told of an action without its cell. The platform drops one that is malformed.
    fn inspect(&self, action: &[u8]) -> Result<Intent, Malformed>;

    /// Refuses an action that is too long for any cell, or if it `is_posted`, for any mailbox. It then reaches no log.
    fn check_length(&self, _action: &[u8], _is_posted: bool) -> Result<(), Breach> {
        Ok(())
    }

    /// Brings what `player` alone sees up to date with one event, and says what that event means for the player.
    /// Whether it is a departure must not depend on `private`.
    fn follow(&self, player: PlayerId, private: &mut Bytes, tick: Tick, event: &[u8]) -> Concern;

    /// Whether `event` could be the result of `action`. A player's own event is its acknowledgment, and this keeps one
    /// from acknowledging another action that was given the same id.
    fn answers(&self, event: &[u8], action: &[u8]) -> bool;

    /// Whether a newcomer on probation may do or post this: it shows nobody any words, and spoils nothing of theirs.
    fn is_harmless(&self, action: &[u8]) -> bool {
        self.inspect(action).is_ok_and(|intent| intent.way.is_some())
    }

    /// Whether an action would mean something else in another cell. If a crossing overtakes it, it is then refused.
    fn is_local(&self, _action: &[u8]) -> bool {
        false
    }

    /// What is posted in place of `action`: the same, with whatever only its addressee may read closed under `seal`.
    fn seal(&self, action: Bytes, _seal: &wire::Seal) -> Result<Bytes, Breach> {
        Ok(action)
    }

    /// The private part of a [`Cell::glimpse`] as its `reader` is shown it. `seal_with` gives what the reader shares with a sender.
    fn unseal(&self, private: Bytes, _reader: PlayerId, _seal_with: &dyn Fn(PlayerId) -> Option<wire::Seal>) -> Bytes {
        private
    }

    /// The letters in the private part of a [`Cell::glimpse`]: each writer's together, in the order in which they came.
    fn letters(&self, _private: &[u8]) -> Vec<Letter> {
        Vec::new()
    }

    /// The names, as in [`Cell::drop_doubles`], of the things that this event has used up.
    fn used_up(&self, _event: &[u8]) -> Vec<Bytes> {
        Vec::new()
    }

    /// The cell that the avatar with this private part has made its own, if the game has such a thing.
    fn homestead(&self, _private: &[u8]) -> Option<CellId> {
        None
    }
}

impl dyn Game + '_ {
    /// Whether it can serve a world that was stored under the rules `found`.
    pub fn opens(&self, found: RulesId) -> Result<(), OtherRules> {
        self.id().check(self.earlier(), found)
    }
}

impl std::fmt::Debug for dyn Game {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Game({})", self.id())
    }
}

/// One cell's state, on a replica. A call that names a player is made only while the cell holds that player's avatar.
pub trait Cell: Send + Sync {
    /// The rules that follow the cell's own, unless it has the [latest](Game::id). Until it is upgraded it must do and
    /// save exactly what its own did, since each replica applies the log from another checkpoint.
    fn next_rules(&self) -> Option<RulesId> {
        None
    }

    /// It may change only with an [upgrade](Self::upgrade).
    fn platform(&self) -> Platform {
        Platform::First
    }

    /// On the second platform: `reader` has been shown the letter with this hash, and its writer's earlier ones.
    fn mark_shown(&mut self, _reader: PlayerId, _letter: wire::Hash) {}

    /// On the second platform: whether a patch may have made the average avatar here larger than any could be without one.
    fn has_outsize_avatars(&self) -> bool {
        true
    }

    /// Takes up the [next rules](Self::next_rules). Every replica does so at the same place in the log.
    fn upgrade(&mut self, _now: Tick, _out: &mut Effects) {}

    /// Goes on with these [tables](Game::read_tables) in place of its last. It may have missed any in between, and an
    /// avatar may come from a cell that is ahead of it.
    fn set_tables(&mut self, _tables: &[u8], _out: &mut Effects) {}

    /// Lets time pass, up to `to`. One long step must equal many short ones, for a cell sleeps while nobody is there.
    fn advance(&mut self, to: Tick, out: &mut Effects);

    /// The next tick at which [`advance`](Self::advance) has an event to give, which watchers then get on time.
    fn next_due(&self) -> Option<Tick> {
        None
    }

    /// Comes before each entry of the log, so it need not be saved. An era is 0 until the cell's owners accept a loss, and
    /// then about the second, since 1970, in which they last did. Things made in it must not get the name of any that were
    /// made in the history that was given up: those may be in other cells.
    fn set_era(&mut self, _era: u64) {}

    /// Does an action that is no crossing, or else changes nothing. Its last event is the one that answers it.
    fn act(&mut self, player: PlayerId, action: &[u8], out: &mut Effects) -> Result<(), Breach>;

    /// The other cell to which a crossing leads, if the player may make it now.
    fn destination(&self, player: PlayerId, action: &[u8]) -> Result<CellId, Breach>;

    /// Takes an avatar out, with all that it carries, and gives the event that [`Game::follow`] calls its departure.
    /// It cannot be refused: a full cell also sends offline players home.
    fn depart(&mut self, player: PlayerId, to: CellId, out: &mut Effects) -> Bytes;

    /// Takes an avatar in, with its player online. No rule may refuse it, for it has already left its cell.
    /// Bytes that are no avatar change nothing, and the cell that sent them keeps its copy.
    fn arrive(&mut self, arrival: Arrival, out: &mut Effects) -> Result<(), Malformed>;

    /// The player has come online, or gone offline. The avatar stays in the cell either way.
    fn set_present(&mut self, player: PlayerId, present: bool, out: &mut Effects);

    /// What every watcher sees. Voters compare this and the private parts, so the same state must give the same bytes.
    fn view(&self) -> Bytes;

    /// What only this player sees.
    /// It is no secret: see [`audit`](Self::audit).
    fn private(&self, player: PlayerId) -> Bytes;

    /// What is shown to a player who looks from afar, and whose avatar may be anywhere: a [`view`](Self::view), cut down
    /// to a kilobyte or two, and a [`private`](Self::private) part. No events follow it.
    fn glimpse(&self, _player: PlayerId) -> Option<(Bytes, Bytes)> {
        None
    }

    /// Takes in an action that `from` has signed and posted to `to`, whose avatar this cell once made. Either of them may be
    /// anywhere. It may come again at any time, which must change nothing. There is no event, so it may change only what
    /// a [`glimpse`](Self::glimpse) shows in private.
    fn receive(&mut self, _from: PlayerId, _to: PlayerId, _action: &[u8]) -> Result<(), Breach> {
        Ok(())
    }

    /// The [letters](Game::letters) in this player's glimpse. One that could be taken for an earlier one has a hash of its own here.
    fn letters_to(&self, _reader: PlayerId) -> Vec<Letter> {
        Vec::new()
    }

    /// If to [`receive`](Self::receive) this would push out the oldest of the [letters](Game::letters) from that writer, the
    /// breach for which it is to be refused until the reader has been shown that one.
    fn lacks_room(&self, _from: PlayerId, _to: PlayerId, _action: &[u8]) -> Option<Breach> {
        None
    }

    /// Does an action that a moderator has signed for this cell, or else changes nothing. The moderator may be anywhere.
    fn intervene(&mut self, _action: &[u8], _out: &mut Effects) -> Result<(), Breach> {
        Ok(())
    }

    /// All that the cell holds, private or not, for whoever audits it.
    fn audit(&self) -> Bytes;

    /// The whole state. It may be rearranged meanwhile, but not changed: each replica saves at times of its own.
    fn save(&mut self) -> Saved;

    /// The cell goes on in `world`, which is being made from backups, less what is lost. Nobody is present, so there are
    /// no events. Things made from now on must not get the name of any that an earlier [`World::generation`] made, and
    /// the same goes for [`Game::create`]: those may be in other cells, however little this copy knows of them.
    fn salvage(&mut self, world: &World, loss: Loss);

    /// Comes before [`salvage`](Self::salvage) if the cell has been set back. Takes from its `later` state, which is under the
    /// same rules, whatever neither travels nor is made of things that do.
    fn keep_writings(&mut self, _later: &Saved) -> Result<(), Malformed> {
        Ok(())
    }

    /// Follows [`salvage`](Self::salvage) if the copies may have a thing in two places.
    /// Goes through the things that are `carried`, or else the others. Drops each whose name has been `seen`, adds the
    /// names of the rest, and says how many it dropped. A game whose things have no names cannot tell.
    /// In one that can, an avatar that [arrives](Self::arrive) where its player has another must get that one's things.
    fn drop_doubles(&mut self, _carried: bool, _seen: &mut BTreeSet<Bytes>) -> usize {
        0
    }

    /// How much [`Intent::bulk`] the cell takes before it stores its next chunk. Until then the followers of a quiet
    /// cell need not apply its log.
    fn room(&self) -> usize {
        0
    }
}

/// A watcher's copy of what everybody sees of a cell.
pub trait View: Send + Sync {
    fn apply(&mut self, tick: Tick, event: &[u8]);

    fn save(&self) -> Bytes;

    /// The version of the rules that the cell is under. A peer shows nothing of a cell whose rules it does not have.
    fn rules(&self) -> u16 {
        0
    }

    /// How many players are present.
    fn population(&self) -> usize;

    /// What a present player is called, if the game has names. Others are told it when they must wait for that player.
    fn name(&self, _player: PlayerId) -> Option<String> {
        None
    }

    /// The one chunk that is sent to watchers unasked, because they need it at first sight.
    fn attachment(&self) -> Option<ChunkRef> {
        None
    }

    /// Only the [`guard`] says so, of a view that has panicked.
    #[doc(hidden)]
    fn is_broken(&self) -> bool {
        false
    }
}

/// What a step of a cell leaves for the platform to do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effects {
    /// For the watchers, in order.
    pub events: Vec<(Tick, Bytes)>,
    pub chunks: Vec<(ChunkRef, Bytes)>,
}

impl Effects {
    /// Stores a chunk of at most [`ChunkRef::MAX_LEN`] bytes, and names it.
    pub fn store(&mut self, contents: Bytes) -> ChunkRef {
        let name = Blob::Bytes(contents.clone()).name();
        self.chunks.push((name, contents));
        name
    }
}

/// Something that was posted, and that must stay until its reader has been shown it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Letter {
    pub from: PlayerId,
    pub sent: u64,
    /// By which a client says that it has shown it. It is `sent`, unless its writer has used that date before.
    pub id: u64,
    /// Of its writer and all that it says.
    pub hash: wire::Hash,
}

/// Tables that have been checked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tables {
    pub encoded: Bytes,
    /// How they differ from those in force, a line for each difference.
    pub changes: Vec<String>,
}

/// A cell at rest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Saved {
    pub state: Bytes,
    /// All that must be kept with it. They come back in this order, so `state` need not repeat their names.
    pub chunks: Vec<ChunkRef>,
}

/// What a cell from a backup must give up.
#[derive(Clone, Copy, Debug)]
pub struct Loss<'a> {
    /// All that an avatar carries, or could carry away. It may be in a later copy of another cell too.
    pub movables: bool,
    /// These are in no backup.
    pub chunks: &'a [ChunkRef],
}

/// An avatar that enters a cell.
#[derive(Clone, Copy, Debug)]
pub struct Arrival<'a> {
    pub player: PlayerId,
    /// From [`Cell::depart`] or [`Game::avatar`].
    pub avatar: &'a [u8],
    /// The version of the rules that gave it, or 0 for the [first base](Game::first_base). They are never later than the cell's.
    pub rules: u16,
    pub from: CellId,
    /// Whose invite a new player came by.
    pub beside: Option<PlayerId>,
}

/// What the platform must know of an action in order to carry it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Intent {
    /// A player loses nothing if it is forged. Every action is signed, but a crowd's log leaves these signatures out.
    pub trivial: bool,
    /// In a log of the first release it counts only with a signature. A new game has no use for this.
    pub signed: bool,
    /// It is a crossing. The way only lets the player's peer prepare: [`Cell::destination`] decides.
    pub way: Option<Way>,
    /// At most how many bytes it adds towards a chunk. See [`Cell::room`].
    pub bulk: usize,
    /// It may store a chunk of its own, of at most this length. However short, that takes a block of every host's disk.
    pub stores: Option<usize>,
    /// The version of the rules that brought it, if they came after the [first base](Game::first_base). Until then it is refused.
    pub since: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// To a neighbour. Routes to these are kept warm.
    Across(Direction),
    To(CellId),
}

impl Way {
    /// Where it leads, unless that is beyond the world's edge.
    pub fn end(self, grid: Grid, from: CellId) -> Option<CellId> {
        match self {
            Self::Across(direction) => grid.neighbour(from, direction),
            Self::To(cell) => grid.contains(cell).then_some(cell),
        }
    }
}

/// The rule that an action broke, by its number. In an enum without fields, that is `variant as u32`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breach(pub u32);

/// What an event means for one player.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Concern {
    None,
    /// It is the result of the player's own action.
    Acted,
    /// The cell now counts the player as online, or as offline.
    Present(bool),
    Departed(CellId),
}
