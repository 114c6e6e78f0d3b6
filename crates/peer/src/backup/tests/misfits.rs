//! One player's voyages, and copies of them that do not fit together.

use wire::Data;

use super::*;

const DAY: u64 = 86_400;
const GATHER: Action = Action::Gather { node: Some(rules::NodeId(0)) };

impl History {
    /// With the first player at home. Returns that cell and the next two.
    fn of_one(vector_clocks: bool) -> (Self, [CellId; 3]) {
        let mut history = Self::new(1, vector_clocks);
        let home = history.register(0);
        (history, [0, 1, 2].map(|further| CellId((home.0 + further) % CELLS)))
    }

    /// The cell abroad has yet to forget her departure. Its sleep is counted from that entry.
    fn of_one_who_has_been_abroad() -> (Self, [CellId; 2]) {
        let (mut history, [home, abroad, _]) = Self::of_one(true);
        history.act(home, Action::Sail { cell: abroad });
        history.act(abroad, Action::Sail { cell: home });
        (history, [home, abroad])
    }

    /// Returns that player's home.
    fn register(&mut self, who: usize) -> CellId {
        let player = Contact::new(self.players[who].id(), NOWHERE);
        let home = tree::home_of(&self.world, player.id);
        let start = Start { name: "Ada".into(), cell: home, beside: None };
        self.commit(home, Command::OldRegister { player, login: Login::default(), start });
        home
    }

    fn commit(&mut self, cell: CellId, command: Command) {
        self.step += 1;
        let Log { state, epoch, latest, .. } = &mut self.cells[cell.0 as usize];
        let data = encode(&Proposal { tick: Tick(self.step * Tick::PER_SECOND), commands: vec![command] });
        let entry = Entry { epoch: *epoch, payload: group::Payload::Data(data) };
        apply(&self.world, state, &entry, &mut self.recipes);
        latest.entries.push(entry);
        latest.committed += 1;
    }

    fn act(&mut self, cell: CellId, what: Action) {
        self.act_as(0, cell, what);
    }

    fn act_as(&mut self, who: usize, cell: CellId, what: Action) {
        let (who, id, action) = (&self.players[who], ActionId(self.step), encode(&what));
        let (token, key) = (self.state(cell).session(who.id()).unwrap().0, RequestKey::new(id, None, &[]));
        let signature = Some(who.sign(SIGNED_ACTION, &signed_form(&self.world, id, &action)));
        let Action::Sail { cell: to } = what else {
            return self.commit(cell, Command::OldAct { token, key, action, signature });
        };
        self.commit(cell, Command::OldDepart { token, key, action });
        let border = &self.state(cell).border;
        let (_, delivery) = border.delivery(border.last_sent()).unwrap();
        self.commit(to, Command::Arrive(cell, Box::new(delivery)));
    }

    fn forget_the_last_departure(&mut self, cell: CellId) {
        self.commit(cell, Command::Forget(self.state(cell).border.last_sent()));
    }

    /// As while somebody stands there.
    fn stay_awake(&mut self, cell: CellId, seconds: usize) {
        (0..seconds).for_each(|_| self.forget_the_last_departure(cell));
    }

    fn drop_something(&mut self, cell: CellId) -> ItemId {
        self.act(cell, GATHER);
        let (item, _) = things([self.state(cell)].into_iter()).pop().unwrap();
        self.act(cell, Action::Drop { item });
        item
    }

    fn state(&self, cell: CellId) -> &State {
        &self.cells[cell.0 as usize].state
    }

    fn backup(&self) -> Vec<Snapshot> {
        self.cells.iter().map(|log| log.latest.clone()).collect()
    }

    fn refound_with_latest(&self, cell: CellId, mut backup: Vec<Snapshot>) -> NewWorld {
        backup.push(self.cells[cell.0 as usize].latest.clone());
        let new = self.refound(&backup);
        judge(self, &backup, &new).unwrap();
        new
    }
}

/// After a backup she gathers something, takes it abroad, and does one thing a day. Returns that cell, and its successor.
fn after_visits_with_unknown_cargo(deeds: impl IntoIterator<Item = Action>) -> [State; 2] {
    let (mut history, [home, abroad, _]) = History::of_one(true);
    history.drop_something(home);
    let backup = history.backup();
    history.act(home, GATHER);
    history.act(home, Action::Sail { cell: abroad });
    for deed in deeds {
        history.act(abroad, deed);
        history.step += DAY;
    }
    let mut new = history.refound_with_latest(abroad, backup);
    assert_eq!(new.losses.emptied_cells, [].into());
    [history.cells.swap_remove(abroad.0 as usize).state, new.cells.remove(&abroad).unwrap()]
}

#[test]
fn a_cell_that_is_set_back_keeps_all_that_was_written_painted_and_said() {
    let write = |byte| Action::Write { data: Data(vec![byte; rules::limits::MAX_DATA].into()) };
    let others = [Action::Paint { data: Data("a mural".into()) }, Action::Say { text: "hello".into() }];
    let [old, new] = after_visits_with_unknown_cargo((0..10).map(write).chain(others)).map(|state| {
        let Ledger { pages, open_page, mural, .. } = ledger(&state);
        (pages, wire::Hash::of(&open_page.0), mural, view(&state).chat)
    });
    assert!(!old.0.is_empty() && old.2.is_some() && !old.3.is_empty());
    assert_eq!(new, old);
}

#[test]
fn visits_that_rest_on_a_departure_in_no_copy_are_given_up_and_counted_and_nothing_older_is() {
    for (vector_clocks, visits, pause) in [(true, 3, DAY), (false, 3, DAY), (true, 15, 30), (true, 400, 0)] {
        let (mut history, [home, between, abroad]) = History::of_one(vector_clocks);
        let [_stays, item] = [(); 2].map(|()| history.drop_something(home));
        let (backup, before) = (history.backup(), things([history.state(home)].into_iter()));
        history.act(home, Action::PickUp { item });
        history.act(home, Action::Sail { cell: between });
        history.act(between, Action::Sail { cell: abroad });
        for visit in 0..visits {
            history.act(abroad, if visit < 3 { GATHER } else { Action::Say { text: "hello".into() } });
            history.step += pause;
        }
        let new = history.refound_with_latest(abroad, backup);
        assert_eq!(things(new.cells.values()), before);
        let losses = Losses {
            set_back_cells: [(abroad, history.state(abroad).version.0)].into(),
            behind_cells: [between].into(),
            set_back_avatars: [history.players[0].id()].into(),
            ..Losses::default()
        };
        assert_eq!(new.losses, losses);
    }
}

#[test]
fn one_whose_departure_is_forgotten_and_whose_arrival_is_in_no_copy_arrives_with_all_that_she_carried() {
    let (mut history, [home, abroad, _]) = History::of_one(true);
    let backup = history.backup();
    history.act(home, GATHER);
    history.act(home, Action::Sail { cell: abroad });
    history.forget_the_last_departure(home);
    history.stay_awake(home, 5);
    let new = history.refound_with_latest(home, backup);
    assert_eq!(things(new.cells.values()), things([history.state(abroad)].into_iter()));
    assert_eq!(new.losses, Losses { behind_cells: [abroad].into(), ..Losses::default() });
}

/// A day after a backup she takes two things abroad, plays there for some `seconds`, and sails back.
fn make_a_round_trip(awake_before: usize, seconds: usize, from_the_ground: bool) {
    let (mut history, [home, abroad]) = History::of_one_who_has_been_abroad();
    let items = [(); 2].map(|()| history.drop_something(home));
    let earlier = history.backup();
    items.into_iter().for_each(|item| history.act(home, Action::PickUp { item }));
    let backup = if from_the_ground { earlier } else { history.backup() };
    let before = things(history.refound(&backup).cells.values());
    history.forget_the_last_departure(abroad);
    history.stay_awake(abroad, awake_before);
    history.step += DAY;
    history.act(home, Action::Sail { cell: abroad });
    (0..seconds).for_each(|_| history.act(abroad, Action::Say { text: "hello".into() }));
    history.act(abroad, Action::Sail { cell: home });
    history.forget_the_last_departure(abroad);
    let new = history.refound_with_latest(abroad, backup);
    assert_eq!(things(new.cells.values()), before, "what she took there and back is gone");
}

#[test]
fn what_was_taken_abroad_and_straight_back_is_kept() {
    make_a_round_trip(0, 0, false);
    make_a_round_trip(0, 0, true);
}

#[test]
fn what_was_taken_abroad_and_back_after_long_play_is_kept() {
    make_a_round_trip(0, 400, false);
}

/// After a backup she trades her thing for a friend's. A day later she sails abroad, and plays there for some `seconds`.
fn trade_and_sail(awake_before: usize, seconds: usize) {
    let (mut history, [home, abroad]) = History::of_one_who_has_been_abroad();
    let his_home = history.register(1);
    if his_home != home {
        history.act_as(1, his_home, Action::Sail { cell: home });
    }
    let [hers, his] = [(); 2].map(|()| history.drop_something(home));
    history.act(home, Action::PickUp { item: hers });
    history.act_as(1, home, Action::PickUp { item: his });
    let (backup, before) = (history.backup(), things([history.state(home)].into_iter()));
    let (wanted, _) = ledger(history.state(home)).items.into_iter().find(|(item, _)| item.id == his).unwrap();
    history.act(home, Action::Offer { to: None, give: vec![hers], want: vec![wanted.kind] });
    let (from, offer) =
        view(history.state(home)).figures().find_map(|(from, it)| Some((from, it.offer.as_ref()?.id))).unwrap();
    history.act_as(1, home, Action::Accept { from, offer });
    let after = things([history.state(home)].into_iter());
    assert_ne!(after, before);
    history.forget_the_last_departure(abroad);
    history.stay_awake(abroad, awake_before);
    history.step += DAY;
    history.act(home, Action::Sail { cell: abroad });
    (0..seconds).for_each(|_| history.act(abroad, Action::Say { text: "hello".into() }));
    let new = things(history.refound_with_latest(abroad, backup).cells.values());
    assert!(new == before || new == after, "it has half of a trade: {new:?}");
}

#[test]
fn a_trade_before_a_voyage_is_kept_whole_or_not_at_all() {
    trade_and_sail(0, 0);
}

#[test]
fn a_trade_before_long_play_abroad_is_kept_whole_or_not_at_all() {
    trade_and_sail(0, 400);
}

#[test]
fn a_trade_is_not_split_because_the_cell_abroad_was_long_awake_before_the_voyage() {
    trade_and_sail(400, 0);
}

#[test]
fn a_round_trip_loses_nothing_because_the_cell_abroad_was_long_awake_before_it() {
    make_a_round_trip(400, 0, false);
    make_a_round_trip(400, 0, true);
}

#[test]
fn copies_from_both_sides_of_a_fork_are_reported_and_give_each_item_once() {
    let side = |further: usize| {
        let (mut history, cells) = History::of_one(true);
        let item = history.drop_something(cells[0]);
        history.cells[cells[0].0 as usize].epoch = Epoch(1 + further as u64);
        history.act(cells[0], Action::PickUp { item });
        history.act(cells[0], Action::Sail { cell: cells[further] });
        history.act(cells[further], Action::Drop { item });
        history
    };
    let new = side(1).refound(&[side(1).backup(), side(2).backup()].concat());
    assert_eq!(things(new.cells.values()).len(), 1);
    assert_ne!(new.losses, Losses::default());
}

/// Her home goes back to before she took some wood abroad, and made a plank of it there.
fn craft_and_roll_back(is_in_the_log: bool) {
    let (mut history, [home, abroad, _]) = History::of_one(true);
    (0..8).for_each(|turn| history.act(home, Action::Gather { node: Some(rules::NodeId(turn % 4)) }));
    let items = Vec::from_iter(ledger(history.state(home)).items.into_iter().map(|(item, _)| item.id));
    items.iter().for_each(|&item| history.act(home, Action::Drop { item }));
    let mut rolled_back = history.backup().swap_remove(home.0 as usize);
    rolled_back.entries.push(Entry { epoch: Epoch(7_000_000), payload: group::Payload::Data(Bytes::new()) });
    rolled_back.committed += 1;
    items.iter().for_each(|&item| history.act(home, Action::PickUp { item }));
    history.act(home, Action::Sail { cell: abroad });
    history.act(abroad, Action::Craft { kind: "plank".parse().unwrap() });
    if !is_in_the_log {
        history.cells[abroad.0 as usize].take_a_checkpoint();
    }

    let copies = [history.backup(), vec![rolled_back]].concat();
    judge(&history, &copies, &history.refound(&copies)).unwrap();
}

#[test]
fn no_item_is_beside_what_it_became_after_an_earlier_releases_rollback() {
    craft_and_roll_back(true);
}

#[test]
#[should_panic(expected = "beside what it was made into")]
fn nor_once_a_checkpoint_has_replaced_the_craft() {
    craft_and_roll_back(false);
}

#[test]
#[should_panic(expected = "has what was never saved")]
fn a_successor_of_a_deposed_coordinators_folder_has_nothing_that_was_never_saved() {
    let (mut history, [home, ..]) = History::of_one(true);
    history.act(home, GATHER);
    let mut copies = history.backup();
    copies[home.0 as usize].committed -= 1;
    assert!(things(history.refound(&copies).cells.values()).is_empty(), "it has what was never saved");
}

/// No coordinator answers for a frozen cell, so its copies are all that `refound` has.
#[test]
#[should_panic(expected = "known issue K63")]
fn one_false_copy_of_a_frozen_cell_does_not_outweigh_two_true_ones() {
    let (mut history, [home, ..]) = History::of_one(true);
    let mut forged = history.backup().swap_remove(home.0 as usize);
    history.act(home, Action::Say { text: "what he would leave out".into() });
    let has_the_line = |copies: &[Snapshot]| !view(&history.refound(copies).cells[&home]).chat.is_empty();
    let mut copies = [history.backup(), history.backup(), vec![forged.clone()]].concat();
    assert!(has_the_line(&copies), "the scene is not set");
    // The cell as it was before that line, under an index that it never reached.
    forged.checkpoint.index.0 += 100;
    copies.push(forged);
    assert!(has_the_line(&copies), "known issue K63: the successor has the false contents");
}

#[test]
fn copies_are_partial_if_they_lack_a_cell_that_was_visited_and_not_for_one_that_was_only_born() {
    let (mut history, [home, abroad, unvisited]) = History::of_one(true);
    history.act(home, Action::Sail { cell: abroad });
    history.act(abroad, Action::Sail { cell: home });
    for (cell, is_partial) in [(abroad, true), (unvisited, false)] {
        let mut copies = history.backup();
        copies.remove(cell.0 as usize);
        let new = history.refound(&copies);
        assert_eq!((new.is_partial, new.losses.missing_cells), (is_partial, [cell].into()));
    }
}

#[test]
fn a_backup_that_one_cell_has_missed_has_only_that_one_emptied_though_there_is_no_vector_clock() {
    let (mut history, [home, abroad, elsewhere]) = History::of_one(false);
    history.act(home, Action::Sail { cell: elsewhere });
    let item = history.drop_something(elsewhere);
    history.act(elsewhere, Action::Sail { cell: home });
    let frozen = history.backup().swap_remove(home.0 as usize);
    history.act(home, Action::Sail { cell: abroad });
    let mut copies = history.backup();
    for (copy, Log { state, .. }) in copies.iter_mut().zip(&mut history.cells) {
        state.additions.cuts.image_of = Some(crate::cell::Cut(1));
        let ((epoch, index, _), (state, chunks)) = (copy.age(), state.checkpoint());
        copy.checkpoint = Checkpoint { index, epoch, state, chunks, ..copy.checkpoint.clone() };
        (copy.entries, copy.committed) = (Vec::new(), 0);
    }
    copies[home.0 as usize] = frozen;
    let new = history.refound(&copies);
    assert_eq!((things(new.cells.values()), new.losses.emptied_cells), (vec![(item, None)], [home].into()));
}
