//! A cell's committed side of an [`Order`]: taking up its rules and its tables, at one place in the log.
//!
//! A program that lacks those rules can read nothing that follows, and must still find the order to know why. So an
//! order is the first command of its entry, and the last thing in a checkpoint, in every release.

use serde::{Deserialize, Serialize};
use wire::{Bytes, Malformed, Order, PlayerId, Rank, Tick, World, decode, decode_head, encode};

use super::{Command, Setting, State};

/// The last order that a cell has taken.
pub(super) struct Taken {
    rank: Rank,
    order: Order,
}

impl Taken {
    fn of(order: Order) -> Box<Self> {
        Box::new(Self { rank: order.rank(), order })
    }

    /// From what follows the rest of a checkpoint.
    pub fn load(tail: &[u8]) -> Result<Option<Box<Self>>, Malformed> {
        if tail.is_empty() { Ok(None) } else { order_ending(tail).map(Self::of).map(Some).ok_or(Malformed) }
    }
}

impl State {
    pub fn order(&self) -> Option<&Order> {
        self.taken.as_ref().map(|taken| &taken.order)
    }

    /// For a cell of a successor world, whose game has been switched already.
    pub fn inherit_order(&mut self, order: Option<Order>) {
        self.taken = order.map(Taken::of);
    }

    pub fn rank(&self) -> Rank {
        self.taken.as_ref().map_or_else(Rank::default, |taken| taken.rank)
    }

    /// The version of the rules that an order has brought, or 0 for those that need none. A later release goes by this
    /// wherever it changes how the platform's own commands are applied.
    pub fn ordered_rules(&self) -> u16 {
        ordered_rules(self.game.rules(), self.order())
    }

    /// Whether every replica can read this action.
    pub fn has_rules_for(&self, action: &[u8]) -> bool {
        self.game.rules().inspect(action).is_ok_and(|intent| intent.since <= self.ordered_rules())
    }

    /// Whether this command would switch to rules that this program lacks.
    pub(super) fn is_beyond(&self, world: &World, command: &Command) -> bool {
        matches!(command, Command::Switch(order)
            if self.game.rules().opens(order.rules()).is_err() && order.supersedes(self.rank(), world))
    }

    pub(super) fn switch(&mut self, setting: &mut Setting, order: Order) {
        if order.supersedes(self.rank(), setting.world) {
            self.play(setting, None, |game, effects| game.switch(&order, effects));
            self.taken = Some(Taken::of(order));
        }
    }

    /// A cell that has taken no order is saved as it was before there were any.
    pub(super) fn end_with_order(&self, checkpoint: Bytes) -> Bytes {
        let Some(order) = self.order().map(encode) else { return checkpoint };
        [&checkpoint[..], &order, &(order.len() as u16).to_le_bytes()].concat().into()
    }
}

pub(crate) fn ordered_rules(game: &dyn game::Game, order: Option<&Order>) -> u16 {
    order.map(Order::rules).filter(|rules| *rules != game.base()).map_or(0, |rules| rules.version)
}

fn order_ending(checkpoint: &[u8]) -> Option<Order> {
    let (rest, len) = checkpoint.split_last_chunk()?;
    decode(&rest[rest.len().checked_sub(u16::from_le_bytes(*len).into())?..]).ok()
}

/// The orders in a log that may be of a later release. They have not been checked.
pub(crate) fn orders_in<'a>(
    checkpoint: &group::Checkpoint,
    entries: impl Iterator<Item = &'a group::Entry>,
) -> Vec<Order> {
    let heading = |entry: &group::Entry| {
        let group::Payload::Data(data) = &entry.payload else { return None };
        let ((_, _, first), _) = decode_head::<(Tick, usize, Command)>(data).ok()?;
        if let Command::Switch(order) = first { Some(*order) } else { None }
    };
    order_ending(&checkpoint.state).into_iter().chain(entries.filter_map(heading)).collect()
}

/// How a traveller is to be taken in.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StoredLanding", into = "StoredLanding")]
pub(crate) struct Landing {
    pub beside: Option<PlayerId>,
    /// Its source's [`State::ordered_rules`]. It waits until its destination has got as far.
    pub rules: u16,
}

/// The first two have the bytes of an `Option<PlayerId>`, which is what rules 17 stored.
#[derive(Serialize, Deserialize)]
enum StoredLanding {
    Anywhere,
    Beside(PlayerId),
    Under(u16, Option<PlayerId>),
}

impl From<Landing> for StoredLanding {
    fn from(Landing { beside, rules }: Landing) -> Self {
        if rules == 0 { beside.map_or(Self::Anywhere, Self::Beside) } else { Self::Under(rules, beside) }
    }
}

impl From<StoredLanding> for Landing {
    fn from(stored: StoredLanding) -> Self {
        match stored {
            StoredLanding::Anywhere => Self::default(),
            StoredLanding::Beside(player) => Self { beside: Some(player), rules: 0 },
            StoredLanding::Under(rules, beside) => Self { beside, rules },
        }
    }
}
