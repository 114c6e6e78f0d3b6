//! A loss is accepted in only some cells of a world, since a friend has handed back the later logs of the others.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use api::Cause;
use driftmoor_sim::{Sim, Verdict};
use peer::hostile::Lie;
use rules::{Action, ItemId};
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::given_up::{
    ANN, BO, accept_together, assert_goes_to_the_new, born_in_the_lost_end, circle_of, leave_in_turn, put_back,
};
use crate::pretenders::tell;
use crate::telling::{Telling, is_saved, secs};

mod adoption;
mod doubles;
mod item_ids;
mod played_since;
mod undated;

const CELLS: u32 = 9;

fn home(sim: &Sim, player: PeerNo) -> CellId {
    peer::genesis::home_of(sim.population().world(), sim.id(player))
}

fn sail(sim: &mut Sim, player: PeerNo, cell: CellId) {
    if sim.cell_of(player) != Some(cell) {
        sim.travel(player, cell);
    }
    sim.run_for(secs(3));
}

/// Two friends, with every cell born. The three cells are not the sailor's home.
fn two_friends(sailor: PeerNo) -> (Sim, CellId, [CellId; 3]) {
    let mut sim = circle_of(2, CELLS);
    (0..CELLS).for_each(|cell| sail(&mut sim, BO, CellId(cell)));
    let home = home(&sim, sailor);
    let others = Vec::from_iter((1..CELLS).map(CellId).filter(|&cell| cell != home));
    (sim, home, [others[0], others[1], others[2]])
}

fn withhold_logs(sim: &mut Sim, cells: Vec<CellId>) {
    let is_withheld = move |it: &wire::Packet| cells.iter().any(|&of| peer::hostile::brings_an_image(&it.head, of));
    sim.intercept(move |_, _, _, it| if is_withheld(it) { Verdict::Drop } else { Verdict::Pass });
}

/// Ann's backup has the sailor in the first cell of its `way`. She accepts the loss of the rest in the cells that are `lost`.
fn lose(sim: &mut Sim, sailor: PeerNo, way: &[CellId], lost: &[CellId]) {
    sail(sim, sailor, way[0]);
    back_up_in_turn(sim);
    way[1..].iter().for_each(|&cell| sail(sim, sailor, cell));
    go_back(sim, lost);
}

fn back_up_in_turn(sim: &mut Sim) {
    sim.run_for(secs(20));
    leave_in_turn(sim, &[BO, ANN]);
    sim.back_up(ANN);
    [ANN, BO].into_iter().for_each(|peer| sim.restart(peer));
    [ANN, BO].into_iter().for_each(|player| sim.gets_through(20, player));
}

fn go_back(sim: &mut Sim, lost: &[CellId]) {
    sim.run_for(secs(10));
    leave_in_turn(sim, &[BO, ANN]);
    withhold_logs(sim, lost.to_vec());
    sim.forget_what_was_seen(BO);
    sim.restart(BO);
    put_back(sim, &[ANN]);
    sim.crash(BO, DiskFate::Kept);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(30));
    accept_together(sim, &[ANN]);
    sim.run_for(secs(30));
    sim.restart(BO);
    sim.run_for(secs(30));
    for player in [BO, ANN] {
        sim.leave(player);
        sim.forget_what_was_seen(player);
        sim.restart(player);
        sim.run_for(secs(10));
    }
}

fn cells_with(sim: &mut Sim, player: PeerNo) -> Vec<CellId> {
    let id = sim.id(player);
    (0..CELLS).map(CellId).filter(|&cell| sim.audit_of(ANN, cell).ledger.avatars.contains(&id)).collect()
}

#[track_caller]
fn assert_plays_with_one_avatar(sim: &mut Sim, player: PeerNo) -> CellId {
    sim.gets_through(40, player);
    let cell = sim.cell_of(player).unwrap();
    assert_eq!(cells_with(sim, player), [cell]);
    let next = CellId((cell.0 + 1) % CELLS);
    sail(sim, player, next);
    sim.crash(player, DiskFate::Kept);
    sim.restart(player);
    sim.gets_through(40, player);
    assert_eq!(cells_with(sim, player), [next]);
    assert!(sim.status(player).waiting.is_empty());
    cell
}

#[test]
fn a_player_whose_arrival_was_given_up_gets_a_new_avatar() {
    for is_home_lost in [false, true] {
        let (mut sim, home, [from, to, _]) = two_friends(BO);
        lose(&mut sim, BO, &[from, to], &[to, home][..1 + usize::from(is_home_lost)]);
        assert_plays_with_one_avatar(&mut sim, BO);
    }
}

#[test]
fn he_gets_the_old_one_if_a_cell_on_his_way_has_it_again() {
    let (mut sim, _, [from, by, to]) = two_friends(BO);
    lose(&mut sim, BO, &[from, by, to], &[from, to]);
    assert_eq!(assert_plays_with_one_avatar(&mut sim, BO), from);
}

#[test]
fn so_he_does_if_he_had_sailed_back_to_that() {
    let (mut sim, _, [from, by, _]) = two_friends(BO);
    lose(&mut sim, BO, &[from, by, from], &[from]);
    assert_eq!(assert_plays_with_one_avatar(&mut sim, BO), from);
}

/// His home has not gone back, and has heard of more crossings than his avatar has made. His first knock ends that, so
/// half of the cases put it ahead again.
#[test]
fn a_home_that_is_ahead_of_the_avatar_does_not_stop_its_player() {
    for (is_ahead_again, seconds) in [false, true].into_iter().flat_map(|it| [4, 6, 8, 11].map(|seconds| (it, seconds)))
    {
        let (mut sim, home, [from, by, to]) = two_friends(BO);
        lose(&mut sim, BO, &[from, by, from, by, from], &[from]);
        assert_plays_with_one_avatar(&mut sim, BO);
        sail(&mut sim, BO, to);
        if is_ahead_again {
            put_home_ahead(&mut sim, home, from);
        }
        let findings = Arc::new(AtomicU32::new(0));
        let stall = |sim: &mut Sim, is_stalled: bool| {
            let findings = findings.clone();
            sim.intercept(move |_, _, _, it| {
                findings.fetch_add(is_of_kind(it, "Answer Found").into(), Relaxed);
                if is_stalled && peer::hostile::is_a_petition_to(&it.head, to) { Verdict::Drop } else { Verdict::Pass }
            })
        };
        stall(&mut sim, true);
        sim.request(BO, api::Request::Look { tag: 1 << 20 });
        sim.run_for(secs(seconds));
        stall(&mut sim, false);
        sim.run_for(secs(20));
        // The shortest stall ends without one.
        assert!(!is_ahead_again || seconds == 4 || findings.load(Relaxed) > 0, "there was no search");
        assert_eq!(assert_plays_with_one_avatar(&mut sim, BO), to);
    }
}

/// As if another copy of Bo had been played since, in the cell `from`.
fn put_home_ahead(sim: &mut Sim, home: CellId, from: CellId) {
    sim.audit_of(ANN, home);
    sim.audit_of(ANN, from);
    let (teller, bo) = (sim.coordinator(from).unwrap(), sim.id(BO));
    tell(sim, teller, teller, from, [Lie::MovedSince(bo)]);
    sim.run_for(secs(1));
}

fn is_of_kind(packet: &wire::Packet, kind: &str) -> bool {
    peer::hostile::kinds_of(&packet.head[1..]).is_some_and(|(kinds, _)| kinds.iter().any(|it| it == kind))
}

/// The destination answers the search before the delivery, and the source after it. So neither has the avatar.
#[test]
fn a_crossing_that_ends_between_two_answers_to_a_search_makes_no_second_avatar() {
    let (mut sim, home, [from, source, to]) = two_friends(BO);
    lose(&mut sim, BO, &[[from, source]; 6].concat()[..11], &[from]);
    (0..5).for_each(|_| _ = sim.join(ANN));
    sim.run_for(secs(20));

    // A peer speaks to itself past the network. So Bo must not coordinate, and the source must have a coordinator of its own.
    sim.condition(BO, |line| line.delay = secs(1) / 10);
    sim.crash(BO, DiskFate::Kept);
    sim.run_for(secs(10));
    sim.restart(BO);
    sim.run_for(secs(30));
    let barred = [home, to].map(|cell| sim.coordinator(cell));
    let seeks = Arc::new(AtomicU32::new(0));
    let withhold = |sim: &mut Sim, the_delivery: bool, the_answer: bool| {
        let seeks = seeks.clone();
        sim.intercept(move |_, sender, receiver, it| {
            let asks = |cell| peer::hostile::is_a_petition_to(&it.head, cell);
            let is_seek = asks(source) && is_of_kind(it, "Word Seek");
            seeks.fetch_add(is_seek.into(), Relaxed);
            let shows_the_way = sender == BO && (asks(source) || asks(to)) || is_of_kind(it, "Answer Welcome");
            let is_withheld = barred.contains(&Some(receiver)) && peer::hostile::is_within_the_group(&it.head, source)
                || the_delivery && peer::hostile::delivers_an_avatar(&it.head)
                || the_answer && (is_seek || shows_the_way);
            if is_withheld { Verdict::Drop } else { Verdict::Pass }
        })
    };
    withhold(&mut sim, false, false);
    sim.request(ANN, api::Request::Audit { tag: 1 << 20, cell: source });
    sim.run_for(secs(15));
    sail(&mut sim, BO, source);
    put_home_ahead(&mut sim, home, from);
    withhold(&mut sim, true, false);
    assert!(is_saved(sim.act(BO, Action::Sail { cell: to })));
    // Or it would forget the first answers.
    let keep_the_home_awake = |sim: &mut Sim| {
        sim.audit_of(ANN, home);
        sim.run_for(secs(1));
    };
    for (is_delivered, seconds) in [(false, 15), (true, 8)] {
        withhold(&mut sim, !is_delivered, true);
        (0..seconds).for_each(|_| keep_the_home_awake(&mut sim));
        assert_eq!(cells_with(&mut sim, BO), [to][..usize::from(is_delivered)]);
    }
    assert!(seeks.load(Relaxed) > 0, "there was no search");
    withhold(&mut sim, false, false);
    (0..20).for_each(|_| keep_the_home_awake(&mut sim));
    assert_eq!(cells_with(&mut sim, BO), [to]);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    assert_eq!(assert_plays_with_one_avatar(&mut sim, BO), to);
}

#[test]
fn an_avatar_is_found_though_its_home_and_its_player_have_forgotten_where_it_went() {
    let (mut sim, home, [from, by, to]) = two_friends(ANN);
    lose(&mut sim, ANN, &[from, by, to], &[home]);
    assert_eq!(assert_plays_with_one_avatar(&mut sim, ANN), to);
}

#[test]
fn a_player_whose_departure_was_given_up_plays_on_and_takes_the_place_of_the_copy() {
    let (mut sim, _, [from, to, _]) = two_friends(BO);
    lose(&mut sim, BO, &[from, to], &[from]);
    sim.gets_through(40, BO);
    assert_eq!(cells_with(&mut sim, BO), [from, to]);
    assert_eq!(sim.cell_of(BO), Some(to));
    sail(&mut sim, BO, from);
    assert_plays_with_one_avatar(&mut sim, BO);
}

/// Returns an item that both copies have, and the cell of the one that is offline.
fn lose_a_departure() -> (Sim, ItemId, CellId) {
    let (mut sim, _, [from, to, _]) = two_friends(BO);
    sim.saves(BO, Action::Gather { node: None });
    lose(&mut sim, BO, &[from, to], &[from]);
    sim.gets_through(40, BO);
    assert_eq!(sim.cell_of(BO), Some(to));
    let [item] = satchel(&mut sim)[..] else { panic!("he has gathered one") };
    (sim, item, from)
}

fn satchel(sim: &mut Sim) -> Vec<ItemId> {
    sim.look(BO).satchel.all().map(|item| item.id).collect()
}

#[test]
fn he_then_has_once_what_both_of_them_carried() {
    let (mut sim, item, from) = lose_a_departure();
    sail(&mut sim, BO, from);
    assert_eq!(satchel(&mut sim), [item]);
    assert_plays_with_one_avatar(&mut sim, BO);
    assert_eq!(satchel(&mut sim), [item]);
}

#[test]
fn and_keeps_a_homestead_that_he_has_claimed_meanwhile() {
    let (mut sim, _, from) = lose_a_departure();
    let homestead = sim.cell_of(BO);
    sim.saves(BO, Action::Claim { title: "Haven".into() });
    sail(&mut sim, BO, from);
    assert_eq!(sim.look(BO).satchel.home, homestead);
}

#[test]
#[should_panic(expected = "known issue 236: he has dropped it, and has it again")]
fn what_he_has_parted_with_meanwhile_does_not_come_back() {
    let (mut sim, item, from) = lose_a_departure();
    sim.saves(BO, Action::Drop { item });
    sail(&mut sim, BO, from);
    assert!(!satchel(&mut sim).contains(&item), "known issue 236: he has dropped it, and has it again");
}

/// All the voters of one cell give up a sailor's arrival. Returns him, and that cell.
fn lose_an_arrival_among_many() -> (Sim, PeerNo, CellId) {
    let mut sim = circle_of(30, CELLS);
    let to = CellId(7);
    (0..CELLS).for_each(|cell| sail(&mut sim, BO, CellId(cell)));
    sim.run_for(secs(60));
    let owners = sim.voters(to);
    let sailor = sim.all_but(&owners).into_iter().rfind(|&it| home(&sim, it) != to).unwrap();
    let from =
        (0..CELLS).map(CellId).min_by_key(|&cell| sim.voters(cell).iter().filter(|it| owners.contains(it)).count());
    let from = from.unwrap();
    sail(&mut sim, sailor, from);
    owners.iter().for_each(|&peer| sim.back_up(peer));
    sail(&mut sim, sailor, to);
    sim.run_for(secs(5));
    sim.leave(sailor);
    owners.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    put_back(&mut sim, &owners);
    for _ in 0..2 {
        sim.run_for(secs(20));
        accept_together(&mut sim, &owners);
    }
    sim.run_for(secs(30));
    sim.peers().for_each(|player| sim.forget_what_was_seen(player));
    assert_eq!(cells_with(&mut sim, sailor), []);
    sim.restart(sailor);
    (sim, sailor, to)
}

#[test]
fn among_many_peers_too_a_player_whose_arrival_was_given_up_plays_again() {
    let (mut sim, sailor, _) = lose_an_arrival_among_many();
    assert_plays_with_one_avatar(&mut sim, sailor);
}

#[test]
fn after_a_loss_an_avatar_that_is_long_on_its_way_is_waited_for() {
    let (mut sim, sailor, to) = lose_an_arrival_among_many();
    sim.gets_through(40, sailor);
    // It has come to coordinate every cell.
    let strongest = sim.coordinator(to).unwrap();
    sim.crash(strongest, DiskFate::Kept);
    sim.run_for(secs(20));
    let mut was_held = false;
    // Some may share their coordinator with it, and deliver past the network.
    for from in (0..CELLS).map(CellId).filter(|&from| from != to) {
        sail(&mut sim, sailor, from);
        sim.intercept(
            |_, _, _, it| if peer::hostile::delivers_an_avatar(&it.head) { Verdict::Drop } else { Verdict::Pass },
        );
        assert!(is_saved(sim.act(sailor, Action::Sail { cell: to })));
        sim.run_for(secs(30));
        let cells = cells_with(&mut sim, sailor);
        assert!(cells.is_empty() || cells == [to], "a second avatar is in {cells:?}");
        was_held |= cells.is_empty();
        sim.intercept(|_, _, _, _| Verdict::Pass);
        sim.gets_through(40, sailor);
        assert_eq!(cells_with(&mut sim, sailor), [to]);
    }
    assert!(was_held);
}

#[test]
fn a_child_that_was_not_handed_back_with_its_parent_says_whom_it_waits_for() {
    let (mut sim, far) = born_in_the_lost_end(100, &[BO]);
    sim.restart(BO);
    sim.run_for(secs(30));
    leave_in_turn(&mut sim, &[BO]);
    withhold_logs(&mut sim, vec![far]);
    put_back(&mut sim, &[ANN]);
    sim.restart(BO);
    sim.run_for(secs(10));
    sim.crash(BO, DiskFate::Kept);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(30));
    accept_together(&mut sim, &[ANN]);
    sim.gets_through(40, ANN);
    assert!(!is_saved(sim.act(ANN, Action::Sail { cell: far })));
    let waiting = sim.status(ANN).waiting;
    let [only] = &waiting[..] else { panic!("{waiting:?}") };
    assert_eq!((&only.cells[..], only.cause, only.stops_play), (&[far][..], Cause::FormerVoters, false));
    assert_eq!(Vec::from_iter(only.absent.iter().map(|it| it.peer)), [sim.id(BO)]);

    sim.forget_what_was_seen(BO);
    sim.restart(BO);
    sim.run_for(secs(30));
    // She was its only voter.
    accept_together(&mut sim, &[ANN]);
    sim.within(30, "she has sailed", |sim| is_saved(sim.act(ANN, Action::Sail { cell: far })));
    assert!(sim.status(ANN).waiting.is_empty());
}

#[test]
fn a_player_whose_avatar_is_sought_in_such_a_child_is_told_what_that_waits_for() {
    let mut sim = circle_of(2, CELLS);
    let home = home(&sim, ANN);
    let unborn = Vec::from_iter((0..CELLS).map(CellId).filter(|&it| it != home && sim.voters(it).is_empty()));
    let [from, by, to] = [unborn[0], unborn[1], unborn[2]];
    [home, to, from].into_iter().for_each(|cell| sail(&mut sim, ANN, cell));
    lose(&mut sim, ANN, &[from, by, to], &[by, to]);
    sim.run_for(secs(30));
    let waiting = sim.status(ANN).waiting;
    let [only] = &waiting[..] else { panic!("{waiting:?}") };
    assert_eq!((&only.cells[..], only.cause, only.stops_play), (&[by][..], Cause::Unconfirmed, true));
    accept_together(&mut sim, &[ANN]);
    sim.gets_through(40, ANN);
}

#[test]
fn a_child_does_not_take_the_word_while_its_parent_waits_for_a_log() {
    let (mut sim, far) = born_in_the_lost_end(100, &[ANN, BO]);
    sim.restart(BO);
    sim.run_for(secs(30));
    leave_in_turn(&mut sim, &[BO]);
    let others = Vec::from_iter((0..100).map(CellId).filter(|&cell| cell != far && !sim.voters(cell).is_empty()));
    withhold_logs(&mut sim, others);
    put_back(&mut sim, &[ANN]);
    sim.restart(BO);
    sim.within(60, "it is handed back", |sim| sim.status(ANN).hosted.iter().any(|it| it.cell == far));
    sim.run_for(secs(1));
    sim.crash(BO, DiskFate::Kept);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.forget_what_was_seen(BO);
    for _ in 0..30 {
        let reply = sim.ask(ANN, |tag| api::Request::Vouch { tag, accept_loss: true });
        assert!(matches!(&reply, api::Reply::Vouched { cells, .. } if !cells.contains(&far)), "{reply:?}");
        sim.run_for(secs(1));
    }
    assert_goes_to_the_new(&mut sim, ANN, far);
}

/// The root's voters are back in folders from before a child's birth. Returns them, and that child.
fn before_a_birth() -> (Sim, Vec<PeerNo>, CellId) {
    let (mut sim, root) = (circle_of(40, 100), CellId(0));
    sim.run_for(secs(60));
    let owners = sim.voters(root);
    let sailor = *sim.all_but(&owners).last().unwrap();
    let unborn = Vec::from_iter((0..100).map(CellId).filter(|&cell| sim.voters(cell).is_empty()).take(8));
    owners.iter().for_each(|&peer| sim.back_up(peer));
    unborn.iter().for_each(|&cell| sail(&mut sim, sailor, cell));
    owners.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    let shared = |cell: &CellId| sim.voters(*cell).iter().filter(|it| owners.contains(it)).count();
    let far = unborn[..7].iter().copied().min_by_key(shared).unwrap();
    put_back(&mut sim, &owners);
    (sim, owners, far)
}

fn accept_and_search(sim: &mut Sim, owners: &[PeerNo]) {
    for _ in 0..2 {
        sim.run_for(secs(20));
        accept_together(sim, owners);
    }
    sim.run_for(secs(90));
}

/// Its hosts miss the parent's search. The hour in which that is made has not even ended when the child is needed.
#[test]
#[should_panic(expected = "known issue 211: the cell is born twice")]
fn a_child_whose_hosts_are_away_when_its_birth_is_given_up_is_not_born_again() {
    let (mut sim, mut owners, far) = before_a_birth();
    let hosts = sim.voters(far);
    hosts.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    owners.retain(|owner| !hosts.contains(owner));
    accept_and_search(&mut sim, &owners);
    assert!(crate::custodians::runs(&mut sim, CellId(0)), "the scene is not set");
    assert_eq!(founders_of_another(&mut sim, far, &hosts), [], "known issue 211: the cell is born twice");
}

#[test]
fn a_parent_adopts_a_child_whose_birth_it_gave_up_and_does_not_bear_it_again() {
    let (mut sim, owners, far) = before_a_birth();
    accept_and_search(&mut sim, &owners);
    let hosts = sim.voters(far);
    hosts.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    assert_eq!(founders_of_another(&mut sim, far, &hosts), [], "it has been born again");
}

/// Those who come to host the cell when it is asked for while its `hosts` are away.
fn founders_of_another(sim: &mut Sim, far: CellId, hosts: &[PeerNo]) -> Vec<PeerNo> {
    let others = sim.all_but(hosts);
    for _ in 0..10 {
        sim.ask(others[0], |tag| api::Request::Audit { tag, cell: far });
        sim.run_for(secs(3));
    }
    let hosts_it = |&peer: &PeerNo| sim.status(peer).hosted.iter().any(|it| it.cell == far);
    others.into_iter().filter(hosts_it).collect()
}

/// The root's voters have accepted a loss. Some peers pass for an unborn child at each of them, while it still waits for
/// its owner's word, and then go away. Returns whether that child can be born.
fn is_born_after_a_false_claim(keys: usize) -> bool {
    let (mut sim, root) = (circle_of(20, 100), CellId(0));
    sim.run_for(secs(60));
    let owners = sim.voters(root);
    let (others, far) = (sim.all_but(&owners), crate::impositions::unborn(&sim, 1)[0]);
    let (liars, claimed) = (&others[..keys], Vec::from_iter(others[..keys].iter().map(|&it| sim.contact(it))));
    owners.iter().for_each(|&peer| sim.back_up(peer));
    let sailor = *others.last().unwrap();
    let lost = crate::impositions::unborn(&sim, 2)[1];
    sail(&mut sim, sailor, lost);
    owners.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    put_back(&mut sim, &owners);
    // Or their unaltered code would take the claim back.
    let altered = liars.to_vec();
    sim.intercept(move |_, from, _, it| {
        let is_denial =
            || peer::hostile::kinds_of(&it.head[1..]).is_some_and(|it| it.0.contains(&"RouteTalk NotHere".into()));
        if altered.contains(&from) && is_denial() { Verdict::Drop } else { Verdict::Pass }
    });
    for second in 0..100 {
        for (&liar, &owner) in liars.iter().flat_map(|liar| owners.iter().map(move |owner| (liar, owner))) {
            tell(&mut sim, liar, owner, far, [Lie::Fenced, Lie::Hosts(claimed.clone(), 5)]);
        }
        if [30, 50].contains(&second) {
            accept_together(&mut sim, &owners);
        }
        sim.run_for(secs(1));
    }
    assert!(sim.voters(far).is_empty(), "the scene is not set");
    liars.iter().for_each(|&liar| sim.crash(liar, DiskFate::Kept));
    sim.run_for(secs(310));
    (0..5).any(|_| matches!(sim.ask(sailor, |tag| api::Request::Audit { tag, cell: far }), api::Reply::Audit { .. }))
}

#[test]
fn a_stranger_who_passes_for_an_unborn_child_after_a_loss_does_not_keep_it_from_being_born() {
    assert!(is_born_after_a_false_claim(1));
}

#[test]
#[should_panic(expected = "known issue 251: the cell is never born")]
fn nor_do_two_who_bear_each_other_out() {
    assert!(is_born_after_a_false_claim(2), "known issue 251: the cell is never born");
}
