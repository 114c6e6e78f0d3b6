//! What a player saves after a partial loss stays with that player, whatever copies and leads the lost end has left.

use peer::backup::{Snapshot, Survey};
use rules::{Driftmoor, ItemId, Ledger, Place, Who};

use super::*;

pub(super) fn carried(sim: &mut Sim, player: PeerNo) -> Vec<ItemId> {
    sim.look(player).satchel.all().map(|item| item.id).collect()
}

/// Returns the player's cell, and all that it then carries.
pub(super) fn gather(sim: &mut Sim, player: PeerNo) -> (CellId, Vec<ItemId>) {
    sim.gets_through(40, player);
    sim.saves(player, Action::Gather { node: None });
    sim.run_for(secs(3));
    (sim.cell_of(player).unwrap(), carried(sim, player))
}

#[track_caller]
pub(super) fn assert_plays_on(sim: &mut Sim, player: PeerNo, before: &(CellId, Vec<ItemId>)) {
    sim.gets_through(40, player);
    assert_eq!(&(sim.cell_of(player).unwrap(), carried(sim, player)), before);
}

/// With three more friends, and on so slow a line that the player coordinates nothing: a peer speaks to itself past the network.
pub(super) fn among_friends(sim: &mut Sim, player: PeerNo) {
    (0..3).for_each(|_| _ = sim.join(ANN));
    sim.run_for(secs(30));
    sim.condition(player, |line| line.delay = secs(1) / 10);
    sim.crash(player, DiskFate::Kept);
    sim.run_for(secs(10));
    sim.restart(player);
    sim.run_for(secs(30));
}

/// The player's knocks at its cell are lost for so long that it knocks at home.
pub(super) fn stall(sim: &mut Sim, player: PeerNo) {
    let cell = sim.cell_of(player).unwrap();
    let is_a_knock = move |from, it: &wire::Packet| from == player && peer::hostile::is_a_petition_to(&it.head, cell);
    sim.intercept(move |_, from, _, it| if is_a_knock(from, it) { Verdict::Drop } else { Verdict::Pass });
    sim.request(player, api::Request::Look { tag: 1 << 20 });
    sim.run_for(secs(12));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(10));
}

pub(super) fn move_key(sim: &mut Sim, player: PeerNo) {
    sim.crash(player, DiskFate::Empty);
    sim.restart(player);
    sim.run_for(secs(20));
}

#[test]
fn a_stall_does_not_swap_the_avatar_for_a_copy_that_had_sailed_further() {
    for is_at_home in [false, true] {
        let (mut sim, home, [from, by, to]) = two_friends(ANN);
        lose(&mut sim, ANN, &[from, by, from, by, if is_at_home { home } else { to }], &[from]);
        among_friends(&mut sim, ANN);
        let before = gather(&mut sim, ANN);
        assert_eq!((before.0, cells_with(&mut sim, ANN).len()), (from, 2));
        stall(&mut sim, ANN);
        assert_plays_on(&mut sim, ANN, &before);
    }
}

#[test]
fn nor_for_an_older_copy_that_lies_at_its_home() {
    let (mut sim, home, [to, ..]) = two_friends(BO);
    lose(&mut sim, BO, &[home, to], &[home]);
    among_friends(&mut sim, BO);
    let before = gather(&mut sim, BO);
    assert_eq!((before.0, cells_with(&mut sim, BO).len()), (to, 2));
    stall(&mut sim, BO);
    assert_plays_on(&mut sim, BO, &before);
}

#[test]
fn a_moved_key_gets_the_played_copy_though_neither_its_cell_went_back_nor_its_home_knew_of_it() {
    let (mut sim, home, [from, to, _]) = two_friends(BO);
    lose(&mut sim, BO, &[from, to], &[from, home]);
    among_friends(&mut sim, BO);
    let before = gather(&mut sim, BO);
    assert_eq!((before.0, cells_with(&mut sim, BO).len()), (to, 2));
    move_key(&mut sim, BO);
    assert_plays_on(&mut sim, BO, &before);
}

#[test]
fn so_it_does_if_the_other_copy_lies_at_its_home() {
    for has_home_gone_back in [true, false] {
        let sailor = if has_home_gone_back { BO } else { ANN };
        let (mut sim, home, [played, ..]) = two_friends(sailor);
        let way = if has_home_gone_back { [home, played] } else { [played, home] };
        lose(&mut sim, sailor, &way, &way[..1]);
        among_friends(&mut sim, sailor);
        let before = gather(&mut sim, sailor);
        assert_eq!((before.0, cells_with(&mut sim, sailor).len()), (played, 2));
        move_key(&mut sim, sailor);
        assert_plays_on(&mut sim, sailor, &before);
    }
}

#[test]
fn an_avatar_that_sails_by_way_of_a_home_that_was_ahead_is_not_made_again() {
    // He has never been where he ends up, so his home does not think of asking there.
    let mut sim = circle_of(2, CELLS);
    let (home, start) = (home(&sim, BO), sim.cell_of(BO).unwrap());
    let others = Vec::from_iter((1..CELLS).map(CellId).filter(|cell| ![home, start].contains(cell)));
    let [from, by, to] = [others[0], others[1], others[2]];
    (0..CELLS).for_each(|cell| sail(&mut sim, ANN, CellId(cell)));
    lose(&mut sim, BO, &[[from, by]; 4].concat()[..7], &[from]);
    among_friends(&mut sim, BO);
    [home, to].into_iter().for_each(|cell| sail(&mut sim, BO, cell));
    let before = gather(&mut sim, BO);
    move_key(&mut sim, BO);
    assert_plays_on(&mut sim, BO, &before);
    assert_eq!(cells_with(&mut sim, BO), [to]);
}

#[test]
fn a_player_who_knocks_ahead_of_his_avatar_is_not_stopped_by_its_copy() {
    let (mut sim, _, [from, to, _]) = two_friends(BO);
    lose(&mut sim, BO, &[from, to], &[from]);
    among_friends(&mut sim, BO);
    let (_, items) = gather(&mut sim, BO);
    // Or the delivery would go past the network.
    sim.audit_of(ANN, from);
    let shared = sim.coordinator(from).unwrap();
    sim.intercept(move |_, _, receiver, it| {
        let is_parted = receiver == shared && peer::hostile::is_within_the_group(&it.head, to);
        if is_parted || peer::hostile::delivers_an_avatar(&it.head) { Verdict::Drop } else { Verdict::Pass }
    });
    sim.run_for(secs(20));
    sim.within(30, "he has sailed", |sim| is_saved(sim.act(BO, Action::Sail { cell: from })));
    sim.run_for(secs(10));
    assert_eq!(cells_with(&mut sim, BO), [from]);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(10));
    assert_plays_on(&mut sim, BO, &(from, items));
}

pub(super) fn survey(sim: &mut Sim) -> Survey {
    let copy = |cell| match sim.ask(ANN, |tag| api::Request::Snapshot { tag, cell }) {
        api::Reply::Read { data, .. } => wire::decode::<Snapshot>(&data.0).unwrap(),
        other => panic!("no snapshot: {other:?}"),
    };
    let copies = Vec::from_iter((0..CELLS).map(CellId).map(copy));
    Survey::of_fitting(&Driftmoor, *sim.population().world(), &copies).unwrap()
}

#[test]
fn a_backup_has_the_played_copy_and_says_that_there_was_another() {
    // Bo may or may not use up the numbers of the departures that were given up.
    for departures in [0, 4] {
        let (mut sim, _, [from, by, to]) = two_friends(ANN);
        lose(&mut sim, ANN, &[from, by, from, by, to], &[from]);
        let (cell, items) = gather(&mut sim, ANN);
        [from, by].repeat(departures).into_iter().for_each(|cell| sail(&mut sim, BO, cell));
        let (survey, ann) = (survey(&mut sim), sim.id(ANN));
        assert_eq!(survey.behind(), [].into());
        let new = survey.refound(sim.population().world().succeeded_by([2; 32]), |_| true);
        assert_eq!(new.losses, peer::backup::Losses { doubled_avatars: [ann].into(), ..Default::default() });
        let ledger: Ledger = wire::decode(&new.audit(cell).unwrap().ledger).unwrap();
        let hers = ledger.items.iter().filter(|(_, place)| *place == Place::Avatar(Who::Player(ann)));
        assert_eq!(Vec::from_iter(hers.map(|(item, _)| item.id)), items);
    }
}

/// What she gathered in the lost end is with the copy that nobody plays.
#[test]
fn it_leaves_out_only_what_she_has_not_had_since_the_loss() {
    let (mut sim, _, [from, to, _]) = two_friends(ANN);
    sail(&mut sim, ANN, from);
    back_up_in_turn(&mut sim);
    sail(&mut sim, ANN, to);
    sim.saves(ANN, Action::Gather { node: None });
    go_back(&mut sim, &[from]);
    let ((cell, items), ann) = (gather(&mut sim, ANN), sim.id(ANN));
    assert_eq!((cell, items.len(), cells_with(&mut sim, ANN).len()), (from, 1, 2));
    let new = survey(&mut sim).refound(sim.population().world().succeeded_by([2; 32]), |_| true);
    assert_eq!(new.losses, peer::backup::Losses { doubled_avatars: [ann].into(), ..Default::default() });
    let ledgers = [from, to].map(|cell| wire::decode::<Ledger>(&new.audit(cell).unwrap().ledger).unwrap());
    let hers = ledgers.iter().flat_map(|it| &it.items).filter(|(_, place)| *place == Place::Avatar(Who::Player(ann)));
    assert_eq!(Vec::from_iter(hers.map(|(item, _)| item.id)), items);
}

#[test]
fn a_backup_waits_for_no_avatar_whose_arrival_was_given_up() {
    let (mut sim, sailor, _) = lose_an_arrival_among_many();
    sim.crash(sailor, DiskFate::Kept);
    sim.run_for(secs(20));
    let survey = survey(&mut sim);
    assert_eq!(survey.behind(), [].into());
    let new = survey.refound(sim.population().world().succeeded_by([2; 32]), |_| true);
    assert_eq!(new.losses.missing_avatars, [sim.id(sailor)].into());
}
