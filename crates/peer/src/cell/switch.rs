//! A cell's committed side of a change of rules: taking up the game's base, or an [`Order`], at one place in the log.
//!
//! A program that lacks an order's rules can read nothing that follows, and must still find the order to know why. So in every
//! release an order is the last thing in a checkpoint, and only a `Rebase` comes before it in its entry.

use serde::{Deserialize, Serialize};
use wire::{CellId, Malformed, Order, PlayerId, Rank, RulesId, Tick, World, decode, decode_head};

use super::{Command, Instance, Setting, State};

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

    /// The version of the cell's rules, or 0 for the game's first base and any before it.
    pub fn rules_version(&self) -> u16 {
        ordered_version(self.game.rules(), self.order()).max(self.additions.base)
    }

    /// Whether the cell has yet to take up this program's base.
    pub fn lacks_base(&self) -> bool {
        self.game.lacks_base() || self.additions.base < base_version(self.game.rules())
    }

    pub(super) fn rebase(&mut self, setting: &mut Setting, rules: RulesId) {
        let game = self.game.rules();
        if game.opens(rules).is_ok() && rules.version <= game.base().version {
            self.play(setting, None, |game, effects| game.upgrade_to(rules.version, effects));
            if rules.version > game.first_base().version {
                self.additions.base = self.additions.base.max(rules.version);
            }
        }
    }

    /// A cell as each of its founders makes it, under the `base` that [its birth names](Self::rules_of).
    pub fn newborn(game: &'static dyn game::Game, world: &World, cell: CellId, base: u16) -> Self {
        Self::new(Instance::under(game, world, cell, base)).with_base(base)
    }

    /// For a cell that is in no log yet, and whose game is under the base rules of this version.
    pub fn with_base(mut self, base: u16) -> Self {
        self.additions.base = base;
        self
    }

    /// The founders of one child may be woken by two releases, and must all make the same cell.
    pub(super) fn name_rules_of(&mut self, child: CellId) {
        if self.additions.base > 0 {
            self.additions.births.insert(child, self.additions.base);
        }
    }

    /// The base under which a child is being born. With 0, that is the game's first rules.
    pub fn rules_of(&self, child: CellId) -> u16 {
        self.additions.births.get(&child).copied().unwrap_or(0)
    }

    /// Whether every replica can read this action.
    pub fn has_rules_for(&self, action: &[u8]) -> bool {
        self.game.rules().inspect(action).is_ok_and(|intent| intent.since <= self.rules_version())
    }

    /// Whether this command would switch to rules that this program lacks.
    pub(super) fn is_beyond(&self, world: &World, command: &Command) -> bool {
        matches!(command, Command::Switch { order, .. } | Command::OldSwitch(order)
            if self.game.rules().opens(order.rules()).is_err() && order.supersedes(self.rank(), world))
    }

    pub(super) fn switch(&mut self, setting: &mut Setting, order: Order, signed_on: Option<Rank>) {
        if signed_on.is_none_or(|last| last == self.rank()) && order.supersedes(self.rank(), setting.world) {
            self.play(setting, None, |game, effects| game.switch(&order, effects));
            self.taken = Some(Taken::of(order));
        }
    }
}

/// [`State::rules_version`] of a cell that has just taken up this program's base, and `order`.
pub(crate) fn rules_version(game: &dyn game::Game, order: Option<&Order>) -> u16 {
    ordered_version(game, order).max(base_version(game))
}

/// The same without an order.
pub(crate) fn base_version(game: &dyn game::Game) -> u16 {
    if game.base() == game.first_base() { 0 } else { game.base().version }
}

/// Stored travellers have this number, so it must not change with the base.
fn ordered_version(game: &dyn game::Game, order: Option<&Order>) -> u16 {
    order.map(Order::rules).filter(|rules| *rules != game.first_base()).map_or(0, |rules| rules.version)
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
        let ((_, _, mut first), rest) = decode_head::<(Tick, usize, Command)>(data).ok()?;
        if matches!(first, Command::Rebase(_)) {
            first = decode_head(rest).ok()?.0;
        }
        if let Command::Switch { order, .. } | Command::OldSwitch(order) = first { Some(*order) } else { None }
    };
    order_ending(&checkpoint.state).into_iter().chain(entries.filter_map(heading)).collect()
}

/// How a traveller is to be taken in.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StoredLanding", into = "StoredLanding")]
pub(crate) struct Landing {
    pub beside: Option<PlayerId>,
    /// Its source's [`State::rules_version`]. It waits until its destination has got as far.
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
    use wire::{Admission, Contact, Epoch, Identity, OrderTerms, Planted, encode};

    use super::super::{Applied, Login, NOWHERE, Proposal, RequestKey, Start, TransferNumber, tree};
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

    fn switch_to(order: Order) -> Command {
        Command::Switch { order: Box::new(order), signed_on: None }
    }

    fn switch_by(author: &Identity) -> Command {
        switch_to(next::order(author, &world().founded_by(author.id())))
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
        for command in [switch_to(earlier), switch_by(&key(1))] {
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
        let rebased = entry(vec![Command::Rebase(rules::base()), switch_by(&key(1))]);
        assert_eq!(orders_in(&checkpoint(&mut old), [rebased].iter()), order);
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

    /// As an earlier release has left it.
    fn stored(id: CellId, rules: u16) -> State {
        State::new(Instance::under(&rules::Driftmoor, &world(), id, rules))
    }

    fn rules_in_view(state: &State) -> u16 {
        decode::<rules::View>(&state.game.cell().view()).unwrap().rules
    }

    #[test]
    fn a_traveller_lands_once_whichever_of_its_two_cells_has_taken_up_the_base() {
        for has_source_moved in [false, true] {
            let player = Contact::new(key(3).id(), NOWHERE);
            let home = tree::home_of(&world(), player.id);
            let [mut source, mut destination] = [home, CellId(1 - home.0)].map(|id| stored(id, 18));
            let start = Start { name: "Ada".into(), cell: home, beside: None };
            apply(&mut source, Command::OldRegister { player, login: Login::default(), start }).unwrap();
            let moved = if has_source_moved { &mut source } else { &mut destination };
            apply(moved, Command::Rebase(rules::base())).unwrap();
            let (action, (token, _)) =
                (encode(&rules::Action::Sail { cell: destination.id() }), source.session(player.id).unwrap());
            let key = RequestKey::new(wire::ActionId(1), None, &action);
            apply(&mut source, Command::OldDepart { token, key, action }).unwrap();

            let arrival = Command::Arrive(home, Box::new(source.border.delivery(TransferNumber::FIRST).unwrap().1));
            apply(&mut destination, arrival.clone()).unwrap();
            assert_eq!(destination.session(player.id).is_some(), !has_source_moved);
            for command in [Command::Rebase(rules::base()), arrival] {
                apply(&mut destination, command).unwrap();
            }
            assert_eq!(destination.residents().count(), 1);
        }
    }

    #[test]
    fn no_rules_beyond_the_base_come_without_an_order_and_an_old_log_stops_at_the_first_base() {
        let mut state = cell(&next::Next, CellId(0));
        apply(&mut state, Command::Rebase(next::RULES)).unwrap();
        assert_eq!((rules_in_view(&state), state.rules_version()), (21, 21));

        let mut state = stored(CellId(0), 17);
        for rules in [&rules::Driftmoor.earlier()[1..], &[rules::base()]].concat() {
            apply(&mut state, Command::OldUpgrade(rules)).unwrap();
        }
        assert_eq!((rules_in_view(&state), state.rules_version()), (18, 0));
    }

    #[test]
    fn a_stored_traveller_names_the_rules_that_it_did_before_the_base_moved() {
        let named = |rules| {
            let mut state = stored(CellId(0), 18);
            let order = Order::sign(&key(1), &world(), None, OrderTerms::first(rules)).unwrap();
            apply(&mut state, Command::OldSwitch(Box::new(order))).unwrap();
            state.rules_version()
        };
        assert_eq!([1, 2].map(|at| named(rules::Driftmoor.earlier()[at])), [0, 19]);
    }

    #[test]
    fn a_child_is_born_under_the_rules_that_its_parent_had_at_the_birth() {
        for (is_rebased_first, rules) in [(false, 17), (true, 21)] {
            let (mut parent, child) = (stored(tree::ROOT, 18), CellId(1));
            let mut commands = [Command::CreateChild(child, Vec::new()), Command::Rebase(rules::base())];
            commands.rotate_left(is_rebased_first.into());
            commands.into_iter().for_each(|command| apply(&mut parent, command).unwrap());
            let parent = State::load(&rules::Driftmoor, &checkpoint(&mut parent)).unwrap();
            let newborn = State::newborn(&rules::Driftmoor, &world(), child, parent.rules_of(child));
            assert_eq!((rules_in_view(&newborn), newborn.lacks_base()), (rules, !is_rebased_first));
        }
    }

    #[test]
    fn of_two_orders_that_were_signed_on_the_same_one_only_the_first_counts_whatever_is_proposed() {
        let mut rivals = ["one", "other"].map(|download| {
            let mut terms = OrderTerms::first(rules::id());
            terms.charter.download = download.into();
            Order::sign(&key(1), &world(), None, terms).unwrap()
        });
        rivals.sort_by_key(Order::rank);
        let mut root = cell(&rules::Driftmoor, tree::ROOT);
        for order in rivals.clone() {
            apply(&mut root, Command::Switch { order: Box::new(order), signed_on: Some(Box::default()) }).unwrap();
        }
        assert_eq!(root.order(), Some(&rivals[0]));
    }
}
