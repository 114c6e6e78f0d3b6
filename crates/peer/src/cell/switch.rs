//! A cell's committed side of an [`Order`]: taking up its rules and its tables, at one place in the log.
//!
//! A program that lacks those rules can read nothing that follows, and must still find the order to know why. So an
//! order is the first command of its entry, and the last thing in a checkpoint, in every release.

use serde::{Deserialize, Serialize};
use wire::{Malformed, Order, PlayerId, Rank, Tick, World, decode, decode_head};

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

    /// From the end of a checkpoint. It is malformed to a program that lacks the rules.
    pub fn load(game: &dyn game::Game, order: &[u8]) -> Result<Option<Box<Self>>, Malformed> {
        let known = || decode(order).ok().filter(|order: &Order| game.opens(order.rules()).is_ok());
        (!order.is_empty()).then(|| known().map(Self::of).ok_or(Malformed)).transpose()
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

#[cfg(test)]
mod tests {
    use crate::cell::{Export, Import};
    use game::Game;
    use wire::{Admission, CellId, Contact, Epoch, Identity, OrderTerms, Planted, encode};

    use super::super::{Applied, Instance, Login, NOWHERE, Proposal, RequestKey, Start, TransferNumber, tree};
    use super::*;

    fn key(byte: u8) -> Identity {
        Identity::from_secret([byte; 32])
    }

    fn world() -> World {
        World { sandbox: true, admission: Admission::Relaxed, ..World::new([1; 32], 2, 2) }.founded_by(key(1).id())
    }

    fn cell(game: &'static dyn Game, id: CellId) -> State {
        State::new(Instance::create(game, &world(), id))
    }

    fn switch_by(author: &Identity) -> Command {
        Command::Switch(Box::new(next::order(author, &world().founded_by(author.id()))))
    }

    fn entry(commands: Vec<Command>) -> group::Entry {
        group::Entry { epoch: Epoch(1), payload: group::Payload::Data(encode(&Proposal { tick: Tick(1), commands })) }
    }

    fn apply(state: &mut State, command: Command) -> Result<(), Malformed> {
        state.apply(&world(), Planted::default(), &entry(vec![command]), &mut Applied::default())
    }

    fn checkpoint(state: &mut State) -> group::Checkpoint {
        let (bytes, chunks) = state.checkpoint();
        group::LogSnapshot::first(group::Configuration::of_voters(&[]), bytes, chunks).checkpoint
    }

    #[test]
    fn a_coordinator_can_neither_forge_an_order_nor_bring_an_earlier_one_back() {
        let mut state = cell(&next::Next, CellId(0));
        apply(&mut state, switch_by(&key(2))).unwrap();
        assert_eq!((state.order(), state.version.0), (None, 0));
        apply(&mut state, switch_by(&key(1))).unwrap();
        let after = (state.rank(), state.version);
        let earlier = Order::sign(&key(1), &world(), None, OrderTerms::first(rules::id())).unwrap();
        for command in [Command::Switch(Box::new(earlier)), switch_by(&key(1))] {
            apply(&mut state, command).unwrap();
            assert_eq!((state.rank(), state.version), after);
        }
    }

    #[test]
    fn an_old_program_stops_only_at_a_genuine_order_and_finds_it_in_an_entry_or_a_checkpoint() {
        let [mut old, mut new] = [cell(&rules::Driftmoor, CellId(0)), cell(&next::Next, CellId(0))];
        assert_eq!(apply(&mut old, switch_by(&key(2))), Ok(()));
        assert_eq!(apply(&mut old, switch_by(&key(1))), Err(Malformed));
        apply(&mut new, switch_by(&key(1))).unwrap();
        let order = [next::order(&key(1), &world())];
        assert_eq!(orders_in(&checkpoint(&mut old), [entry(vec![switch_by(&key(1))])].iter()), order);
        assert_eq!(orders_in(&checkpoint(&mut new), [].iter()), order);
    }

    /// A game's saved cell may well look the same under later rules.
    #[test]
    fn an_old_program_loads_no_checkpoint_of_later_rules() {
        let mut state = cell(&rules::Driftmoor, CellId(0));
        state.inherit_order(Some(next::order(&key(1), &world())));
        assert!(State::load(&rules::Driftmoor, &checkpoint(&mut state)).is_none());
        assert!(State::load(&next::Next, &checkpoint(&mut state)).is_some());
    }

    #[test]
    fn an_avatar_of_later_rules_lands_only_once_its_destination_has_switched() {
        let player = Contact::new(key(3).id(), NOWHERE);
        let home = tree::home_of(&world(), player.id);
        let [mut source, mut destination] = [home, CellId(1 - home.0)].map(|id| cell(&next::Next, id));
        let start = Start { name: "Ada".into(), cell: home, beside: None };
        apply(&mut source, switch_by(&key(1))).unwrap();
        apply(&mut source, Command::OldRegister { player, login: Login::default(), start }).unwrap();
        let (action, (token, _)) =
            (encode(&rules::Action::Sail { cell: destination.id() }), source.session(player.id).unwrap());
        let request = RequestKey::new(wire::ActionId(1), None, &action);
        apply(&mut source, Command::OldDepart { token, key: request, action }).unwrap();

        let export = Export::Delivery(Box::new(source.border.delivery(TransferNumber::FIRST).unwrap().1));
        let arrival =
            Command::Import(Box::new(Import::on_the_word_of(&key(1), &world(), (home, destination.id()), export)));
        for (command, has_landed) in [(arrival.clone(), false), (switch_by(&key(1)), false), (arrival, true)] {
            apply(&mut destination, command).unwrap();
            assert_eq!(destination.session(player.id).is_some(), has_landed);
        }
    }
}
