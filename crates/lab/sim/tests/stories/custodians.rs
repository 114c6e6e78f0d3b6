//! Thaws that go wrong halfway: the custodian, the holders of the log or the successor's founders fail too.

use std::time::Duration;

use driftmoor_sim::{Sim, Verdict};
use peer::hostile::Lie;
use peer::{Rare, stored};
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, Lane, MemberId, Time};

pub use crate::custody::world;
use crate::custody::{settled_coordinator, settled_custodian, withhold_removal, world_apart, world_with};
use crate::outsiders::deliver_only_to_the_first;
use crate::telling::{Telling, secs};
use crate::thaws::{MIDDLE, ROOT, power_cut, shared, visit, wards_of_root};

/// The slot in which a founder keeps its seat.
const PREPARED_SEAT: u64 = 8;

pub fn runs(sim: &mut Sim, cell: CellId) -> bool {
    sim.coordinator(cell).is_some_and(|coordinator| sim.is_running(coordinator))
}

pub fn kill(sim: &mut Sim, peers: &[PeerNo]) {
    peers.iter().for_each(|peer| sim.crash(*peer, DiskFate::Kept));
}

pub fn restart(sim: &mut Sim, peers: &[PeerNo]) {
    peers.iter().for_each(|peer| sim.restart(*peer));
}

pub fn group_at(sim: &Sim, peer: PeerNo, cell: CellId) -> Option<(MemberId, stored::Group)> {
    sim.shelf(peer, cell).iter().find_map(|(key, value)| stored::group(*key, value))
}

fn voters_at(sim: &Sim, peer: PeerNo, cell: CellId) -> Vec<PeerNo> {
    group_at(sim, peer, cell).unwrap().1.voters.iter().map(|(_, voter)| sim.number(*voter)).collect()
}

fn is_bound(sim: &Sim, peer: PeerNo, cell: CellId) -> bool {
    stored::custodian(&sim.shelf(peer, cell)).is_some()
}

/// All voters of the cell's custodians go for good, but for its own.
fn lose_custodians(sim: &mut Sim, cell: CellId) {
    sim.judge();
    let (own, mut lost) = (sim.voters(cell), [sim.voters(ROOT), sim.voters(MIDDLE)].concat());
    lost.retain(|peer| !own.contains(peer));
    lost.sort();
    lost.dedup();
    power_cut(sim, &lost);
    sim.run_for(secs(5));
    assert!(!runs(sim, ROOT) && !runs(sim, MIDDLE), "the scene is not set");
}

/// Five voters have promised by turns, and the sixth has just started. Returns the old voters.
fn begin_thaw(sim: &mut Sim, cell: CellId) -> Vec<PeerNo> {
    let old = sim.voters(cell);
    power_cut(sim, &old[..5]);
    sim.run_for(secs(40));
    power_cut(sim, &old[5..]);
    sim.restart(old[0]);
    sim.run_for(secs(40));
    sim.restart(old[1]);
    old
}

#[test]
fn a_snapshot_shows_no_member_id_of_a_cell_or_of_its_wards() {
    let (mut sim, cell) = world();
    let asker = sim.peers().find(|peer| [cell, ROOT].iter().all(|it| !sim.voters(*it).contains(peer))).unwrap();
    let spare = sim.voters(ROOT).into_iter().find(|voter| !sim.voters(cell).contains(voter)).unwrap();
    power_cut(&mut sim, &[spare]);
    begin_thaw(&mut sim, cell);
    let (mut snapshots, mut ids) = (Vec::new(), Vec::new());
    for _ in 0..10 {
        let api::Reply::Read { data, .. } = sim.ask(asker, |tag| api::Request::Snapshot { tag, cell: ROOT }) else {
            panic!("no snapshot")
        };
        snapshots.push(data.0);
        ids.extend(sim.peers().flat_map(|peer| [cell, ROOT].map(|it| Some(group_at(&sim, peer, it)?.0))).flatten());
        sim.run_for(secs(4));
    }
    assert!(runs(&mut sim, cell), "the scene is not set");
    ids.sort();
    ids.dedup();
    ids.retain(|id| snapshots.iter().any(|snapshot| snapshot.windows(8).any(|it| it == id.0.to_le_bytes())));
    assert_eq!(ids, []);
}

#[test]
fn a_peer_without_a_seat_cannot_dismiss_a_frozen_cells_members_though_it_knows_their_ids() {
    let (mut sim, cell) = world();
    let voters = sim.voters(cell);
    let liar = sim.peers().find(|peer| !voters.contains(peer)).unwrap();
    kill(&mut sim, &voters[..5]);
    sim.run_for(secs(5));
    let members: Vec<_> =
        voters[5..].iter().map(|&it| (group_at(&sim, it, cell).unwrap().0, sim.contact(it))).collect();
    for _ in 0..25 {
        members.iter().for_each(|&(id, host)| sim.tamper(liar, |peer| peer.lie(host, cell, Lie::Dismiss(id))));
        sim.run_for(secs(1));
    }
    assert!(voters.iter().all(|voter| !sim.shelf(*voter, cell).is_empty()));
}

#[test]
fn a_majority_that_never_promised_needs_no_custodian_though_it_has_rebooted() {
    let (mut sim, cell) = world();
    let voters = sim.voters(cell);
    power_cut(&mut sim, &voters[..5]);
    sim.run_for(secs(40));
    lose_custodians(&mut sim, cell);
    restart(&mut sim, &voters[..5]);
    sim.within(15, "the cell resumes", |sim| runs(sim, cell));
}

/// For all that they can tell, the other four have promised too, and the cell has a successor.
#[test]
#[should_panic(expected = "known issue 21: a majority waits for its custodian")]
fn with_thaws_a_bare_majority_resumes_without_the_custodian_that_some_of_it_promised_to() {
    let (mut sim, cell) = world();
    let voters = sim.voters(cell);
    kill(&mut sim, &voters[..5]);
    sim.run_for(secs(40));
    lose_custodians(&mut sim, cell);
    sim.restart(voters[0]);
    assert!(sim.run_until(secs(60), |sim| runs(sim, cell)), "known issue 21: a majority waits for its custodian");
}

/// The group has eight voters, of whom so many stay online and promise. Then the custodians go. Returns the cell, those who
/// have promised, and the rest.
fn eight_voters(promisers: usize, lose: fn(&mut Sim, &[PeerNo])) -> (Sim, CellId, Vec<PeerNo>, Vec<PeerNo>) {
    let (mut sim, cell) = world();
    let coordinator = sim.coordinator(cell).unwrap();
    let mut followers = voters_at(&sim, coordinator, cell);
    followers.retain(|voter| *voter != coordinator);
    kill(&mut sim, &followers[..1]);
    sim.within(10, "one is shed", |sim| voters_at(sim, coordinator, cell).len() == 8);
    lose(&mut sim, &followers[1..5]);
    sim.run_for(secs(40));
    assert!(wards_of_root(&mut sim).contains(&(cell, 4)), "the scene is not set");
    let (mut bound, mut free) = ([&[coordinator], &followers[5..]].concat(), followers[1..5].to_vec());
    if promisers > 4 {
        kill(&mut sim, &bound);
        let more = free.split_off(8 - promisers);
        restart(&mut sim, &more);
        sim.run_for(secs(40));
        assert!(wards_of_root(&mut sim).contains(&(cell, promisers)), "the scene is not set");
        bound.extend(more);
    }
    (sim, cell, bound, free)
}

#[test]
fn an_even_group_resumes_without_the_custodian_that_half_of_it_promised_to() {
    for lose in [kill, power_cut] {
        let (mut sim, cell, bound, free) = eight_voters(4, lose);
        lose_custodians(&mut sim, cell);
        assert!(voters_at(&sim, bound[0], cell).len() == 8, "the scene is not set");
        restart(&mut sim, &free);
        sim.within(60, "the cell resumes", |sim| runs(sim, cell));
    }
}

#[test]
fn so_does_a_bare_majority_of_it_that_has_only_one_who_promised() {
    let (mut sim, cell, bound, free) = eight_voters(4, kill);
    lose_custodians(&mut sim, cell);
    kill(&mut sim, &bound);
    restart(&mut sim, &[&bound[..1], &free].concat());
    sim.within(60, "the cell resumes", |sim| runs(sim, cell));
}

/// It was away while the ninth voter was removed.
#[test]
#[should_panic(expected = "known issue 21: a promiser that has missed a change of voters waits for its custodian")]
fn so_it_does_if_that_one_has_missed_a_change_of_voters() {
    let (mut sim, cell) = world();
    let coordinator = sim.coordinator(cell).unwrap();
    let mut followers = voters_at(&sim, coordinator, cell);
    followers.retain(|voter| *voter != coordinator);
    kill(&mut sim, &followers[..2]);
    let free = &followers[2..6];
    sim.within(10, "one is shed", |sim| free.iter().all(|it| voters_at(sim, *it, cell).len() == 8));
    let behind = *followers[..2].iter().find(|it| voters_at(&sim, free[0], cell).contains(it)).unwrap();
    kill(&mut sim, free);
    sim.run_for(secs(40));
    sim.restart(behind);
    sim.within(60, "it has promised", |sim| stored::custodian(&sim.shelf(behind, cell)).is_some());
    lose_custodians(&mut sim, cell);
    kill(&mut sim, &[&[coordinator], &followers[6..]].concat());
    restart(&mut sim, free);
    let has_resumed = sim.run_until(secs(60), |sim| runs(sim, cell));
    let is_free = |it: &PeerNo| stored::custodian(&sim.shelf(*it, cell)).is_none();
    assert!(
        has_resumed || free.iter().all(is_free) && voters_at(&sim, free[0], cell).len() == 8,
        "the scene is not set"
    );
    assert!(has_resumed, "known issue 21: a promiser that has missed a change of voters waits for its custodian");
}

/// The second of two removals is in its log, and in those of too few others.
#[test]
#[should_panic(expected = "known issue 21: a promiser that has logged a change of voters waits for its custodian")]
fn so_it_does_if_that_one_has_a_change_of_voters_under_way() {
    let (mut sim, cell) = world();
    let coordinator = settled_coordinator(&mut sim, cell);
    let mut followers = voters_at(&sim, coordinator, cell);
    followers.retain(|voter| *voter != coordinator);
    let (gone, free, rest) = (&followers[..2], &followers[2..6], &followers[6..]);
    let sizes = |sim: &Sim, peer| {
        (voters_at(sim, peer, cell).len(), stored::logged_group(&sim.shelf(peer, cell)).unwrap().voters.len())
    };
    withhold_removal(&mut sim, cell, coordinator, gone[1]);
    kill(&mut sim, &gone[..1]);
    sim.within(10, "all know of the first removal", |sim| followers[1..].iter().all(|it| sizes(sim, *it) == (8, 8)));
    assert_eq!(sim.coordinator(cell), Some(coordinator), "the scene is not set");
    kill(&mut sim, &gone[1..]);
    sim.within(10, "the second removal is proposed", |sim| sizes(sim, coordinator) == (8, 7));
    kill(&mut sim, free);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.within(60, "it has promised", |sim| is_bound(sim, coordinator, cell));
    lose_custodians(&mut sim, cell);
    kill(&mut sim, rest);
    assert!(
        sizes(&sim, coordinator) == (8, 7) && free.iter().all(|it| sizes(&sim, *it) == (8, 8)),
        "the scene is not set"
    );
    restart(&mut sim, free);
    let has_resumed = sim.run_until(secs(60), |sim| runs(sim, cell));
    assert!(has_resumed || !free.iter().any(|it| is_bound(&sim, *it, cell)), "the scene is not set");
    assert!(has_resumed, "known issue 21: a promiser that has logged a change of voters waits for its custodian");
}

/// One of the five goes as soon as the first promiser is free, and another promiser comes in its place.
#[test]
fn so_it_does_if_one_of_the_half_has_itself_taken_a_promise_back() {
    let (mut sim, cell, bound, free) = eight_voters(4, kill);
    lose_custodians(&mut sim, cell);
    kill(&mut sim, &bound);
    restart(&mut sim, &[&bound[..1], &free].concat());
    sim.within(60, "the promise is taken back", |sim| !is_bound(sim, bound[0], cell));
    kill(&mut sim, &free[..1]);
    sim.run_for(secs(10));
    assert!(!runs(&mut sim, cell) && voters_at(&sim, bound[0], cell).len() == 8, "the scene is not set");
    sim.restart(bound[1]);
    sim.within(60, "the cell resumes", |sim| runs(sim, cell));
}

/// For all that they can tell, a later copy of one of the three has promised too.
#[test]
fn but_nobody_takes_a_promise_back_where_five_of_eight_have_given_one() {
    let (mut sim, cell, bound, free) = eight_voters(5, kill);
    lose_custodians(&mut sim, cell);
    restart(&mut sim, &[&bound[..4], &free].concat());
    sim.run_for(secs(40));
    assert!(bound.iter().all(|voter| stored::custodian(&sim.shelf(*voter, cell)).is_some()));
}

/// The custodian still holds four promises of before, and the cell freezes again before it hears that the cell has gone on.
#[test]
fn a_promise_that_was_taken_back_counts_in_no_later_thaw() {
    let (mut sim, cell, bound, free) = eight_voters(4, kill);
    let mut custodians = [sim.voters(ROOT), sim.voters(MIDDLE)].concat();
    custodians.sort();
    custodians.dedup();
    custodians.retain(|it| sim.is_running(*it) && !bound.contains(it));
    kill(&mut sim, &[&custodians, &bound[1..]].concat());
    restart(&mut sim, &free);
    sim.within(60, "the promise is taken back", |sim| stored::custodian(&sim.shelf(bound[0], cell)).is_none());
    kill(&mut sim, &[&bound[..1], &free].concat());
    restart(&mut sim, &free[..2]);
    restart(&mut sim, &custodians);
    sim.within(120, "it holds six promises", |sim| runs(sim, ROOT) && wards_of_root(sim).contains(&(cell, 6)));
    assert!(!sim.run_until(secs(40), |sim| runs(sim, cell)), "the cell has a successor");

    sim.restart(bound[0]);
    sim.within(90, "it has promised anew, and the cell is thawed", |sim| runs(sim, cell));
    sim.assert_promises_kept();
}

/// Most founders lose power just before they are woken, and the rest promise. Then all come back but one that had woken.
#[test]
fn founders_are_woken_however_late_they_come_back() {
    for away in [10, 40] {
        let (mut sim, cell) = world();
        let old = group_at(&sim, sim.voters(cell)[0], cell).unwrap().1.index;
        begin_thaw(&mut sim, cell);
        deliver_only_to_the_first(&mut sim, 4, "DepositTalk Wake");
        let has_woken = |sim: &Sim, peer| group_at(sim, peer, cell).is_some_and(|(_, group)| group.index > old);
        sim.within(60, "a founder wakes", |sim| sim.peers().any(|peer| has_woken(sim, peer)));
        let first = sim.peers().find(|peer| has_woken(&sim, *peer)).unwrap();
        let mut founders = voters_at(&sim, first, cell);
        let majority = founders.len() / 2 + 1;
        founders.retain(|founder| !has_woken(&sim, *founder));
        power_cut(&mut sim, &founders[..majority]);
        sim.intercept(|_, _, _, _| Verdict::Pass);
        sim.run_for(secs(away));

        let down: Vec<_> = sim.peers().filter(|peer| !sim.is_running(*peer)).collect();
        power_cut(&mut sim, &[first]);
        restart(&mut sim, &down);
        sim.within(90, "the successor runs", |sim| runs(sim, cell));
        sim.assert_promises_kept();
    }
}

#[test]
fn founders_that_vanish_after_offering_their_seats_are_not_counted_on() {
    lose_five_founders(world());
    lose_five_founders(world_apart());
}

fn lose_five_founders((mut sim, cell): (Sim, CellId)) {
    let old = begin_thaw(&mut sim, cell);
    let (mut offered, mut lost) = (Vec::<(PeerNo, Time)>::new(), Vec::new());
    sim.within(60, "five founders offer their seats", |sim| {
        for peer in sim.peers().filter(|peer| sim.shelf(*peer, cell).iter().any(|(key, _)| key.slot == PREPARED_SEAT)) {
            // Founders may vote in the root too, and nothing ends a thaw whose custodian is gone for good.
            let mut keepers = sim.voters(ROOT);
            let majority = keepers.len() / 2 + 1;
            keepers.retain(|&it| it != peer && sim.is_running(it) && offered.iter().all(|(known, _)| *known != it));
            if offered.len() < 5 && keepers.len() >= majority && offered.iter().all(|(known, _)| *known != peer) {
                offered.push((peer, sim.now()));
            }
        }
        for &(peer, at) in &offered {
            if sim.is_running(peer) && sim.now() - at >= Duration::from_millis(10) {
                power_cut(sim, &[peer]);
                lost.push(peer);
            }
        }
        lost.len() == 5
    });
    sim.run_for(secs(30));
    let back: Vec<_> = old.into_iter().filter(|voter| !sim.is_running(*voter) && !lost.contains(voter)).collect();
    assert!(runs(&mut sim, ROOT), "the scene is not set");
    restart(&mut sim, &back);
    sim.within(90, "the cell resumes", |sim| runs(sim, cell));
    sim.assert_promises_kept();
}

/// Four voters of each would wait for the other. Then one of each that has not promised goes for good.
#[test]
fn the_root_and_the_middle_cell_never_wait_for_each_other() {
    for (first, second) in [(MIDDLE, ROOT), (ROOT, MIDDLE)] {
        let (mut sim, _) = world();
        let apart = |sim: &Sim, cell, other| {
            let mut voters = sim.voters(cell);
            voters.sort_by_key(|voter| sim.voters(other).contains(voter));
            voters
        };
        let of_first = apart(&sim, first, second);
        kill(&mut sim, &of_first[..5]);
        sim.run_for(secs(40));
        sim.judge();
        let of_second = apart(&sim, second, first);
        kill(&mut sim, &of_second[..5]);
        sim.run_for(secs(14));
        restart(&mut sim, &of_first[..5]);
        sim.within(10, "the first resumes", |sim| runs(sim, first));
        sim.run_for(secs(8));
        kill(&mut sim, &of_first[..1]);
        sim.run_for(secs(20));
        restart(&mut sim, &of_second[1..5]);
        sim.within(90, "both resume", |sim| runs(sim, first) && runs(sim, second));
        sim.assert_promises_kept();
    }
}

/// Four voters go, and two more when two of the first have been shed, which leaves three of seven. One of the first then
/// comes back, with its configuration of nine, and is all that they lack.
#[test]
fn a_voter_with_an_outdated_configuration_is_released_for_the_majority_that_needs_it() {
    let (mut sim, cell) = world();
    let coordinator = sim.coordinator(cell).unwrap();
    let mut followers = voters_at(&sim, coordinator, cell);
    followers.retain(|voter| *voter != coordinator);
    kill(&mut sim, &followers[..4]);
    sim.within(10, "two are shed", |sim| voters_at(sim, coordinator, cell).len() == 7);
    kill(&mut sim, &followers[4..7]);
    sim.run_for(secs(40));
    let voters = voters_at(&sim, coordinator, cell);
    let outdated = *followers[..4].iter().find(|voter| voters.contains(voter)).unwrap();
    sim.restart(outdated);
    sim.run_for(secs(30));
    assert!(voters.len() == 7 && voters_at(&sim, outdated, cell).len() == 9, "the scene is not set");

    sim.restart(followers[4]);
    sim.within(20, "four of seven resume", |sim| runs(sim, cell));
    sim.assert_promises_kept();
}

/// So many promise to the root. While that is frozen, the first four promise to the middle cell. Returns the voters.
fn split_promises(sim: &mut Sim, cell: CellId, to_the_root: usize) -> Vec<PeerNo> {
    let voters = sim.voters(cell);
    let (gone, left) = voters.split_at(voters.len() - to_the_root);
    kill(sim, gone);
    sim.run_for(secs(40));
    kill(sim, left);
    sim.run_for(secs(20));
    sim.judge();
    let mut of_root = sim.voters(ROOT);
    of_root.sort_by_key(|voter| sim.voters(MIDDLE).contains(voter));
    kill(sim, &of_root[..5]);
    restart(sim, &voters[..4]);
    sim.run_for(secs(60));
    kill(sim, &voters[..4]);
    restart(sim, &of_root[..5]);
    voters
}

#[test]
fn promises_to_two_custodians_count_together() {
    let (mut sim, cell) = world();
    let voters = split_promises(&mut sim, cell, 4);
    sim.within(120, "the cell is thawed", |sim| runs(sim, cell));
    restart(&mut sim, &voters);
    sim.run_for(secs(30));
    sim.assert_promises_kept();
}

#[test]
fn a_voter_follows_its_ceded_promise_and_is_released_there() {
    let (mut sim, cell) = world();
    let voters = split_promises(&mut sim, cell, 1);
    sim.run_for(secs(60));
    assert!(wards_of_root(&mut sim).contains(&(cell, 5)));
    restart(&mut sim, &voters[..5]);
    sim.within(20, "the bare majority resumes", |sim| runs(sim, cell));
    assert!(!sim.has_taken(Rare::Thawed, Time(0)));
    sim.assert_promises_kept();
}

/// Seven voters miss the last entry. The two who have it promise, and are lost with all who hold their log.
#[test]
fn a_lesser_log_serves_if_the_best_is_lost_and_enough_voters_had_no_more() {
    let (mut sim, cell) = world();
    let coordinator = sim.coordinator(cell).unwrap();
    let player = sim.peers().find(|peer| sim.cell_of(*peer) == Some(cell)).unwrap();
    let mut others = sim.voters(cell);
    others.retain(|voter| *voter != coordinator);
    others.sort_by_key(|voter| *voter == player);
    kill(&mut sim, &others[..7]);
    sim.say(player, "never saved");
    sim.run_for(secs(40));
    let chunk = stored::chunks(&sim.shelf(coordinator, cell)).unwrap()[0].hash;
    let holders: Vec<_> = sim.peers().filter(|peer| sim.is_running(*peer) && sim.is_whole(*peer, chunk)).collect();
    assert!(holders.len() >= 5, "the scene is not set");
    power_cut(&mut sim, &holders);
    sim.run_for(secs(90));
    assert!(runs(&mut sim, ROOT), "the scene is not set");

    // Some got their entries in batches. The last to come has as much as any.
    let world = *sim.population().world();
    let end_of = |voter| stored::logged_audit(&rules::Driftmoor, &world, &sim.shelf(voter, cell)).unwrap().0;
    others[..6].sort_by_cached_key(|voter| end_of(*voter));
    others[..6].iter().for_each(|voter| visit(&mut sim, *voter));
    sim.within(60, "the cell is thawed", |sim| runs(sim, cell));
    sim.assert_promises_kept();
}

#[test]
fn a_log_that_only_its_own_voter_holds_does_not_count() {
    let (sim, cell) = world_apart();
    let last = sim.voters(cell).into_iter().max_by_key(|voter| sim.voters(ROOT).contains(voter)).unwrap();
    promise_alone(sim, cell, last);
}

#[test]
fn nor_does_it_if_that_voter_coordinates_the_custodian() {
    let (sim, cell, custodian) = crate::custody::world_beside_the_custodian();
    promise_alone(sim, cell, custodian);
}

fn promise_alone(mut sim: Sim, cell: CellId, last: PeerNo) {
    let voters = Vec::from_iter(sim.voters(cell).into_iter().filter(|voter| *voter != last));
    sim.intercept(move |_, from, _, packet| match from == last && packet.lane == Lane::Bulk {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    kill(&mut sim, &voters);
    sim.run_for(secs(60));
    assert_eq!(stored::custodian(&sim.shelf(last, cell)), Some(ROOT), "it has not promised");
    let wards = wards_of_root(&mut sim);
    assert!(wards.contains(&(cell, 0)), "{wards:?}");
}

#[test]
fn one_guests_peers_are_no_majority_of_a_successor() {
    let shape = "duration = '1500s'\nworld.start = 'founded'\npeers.online = 4\nworld.cells_per_peer = 4";
    let mut sim = Sim::story(&format!("{shape}\nworld.thaws = true\nplayers.actions_per_s = 0.1"));
    sim.run_for(secs(10));
    let (friends, invite) = (Vec::from_iter(sim.peers()), sim.invite(stage::FOUNDER));
    let guests = Vec::from_iter((0..14).map(|_| sim.join_with(invite.clone())));
    sim.run_for(secs(60));
    sim.judge();
    let born = (1..16).map(CellId).filter(|&cell| sim.voters(cell).len() == 7);
    let cell = born.min_by_key(|&cell| shared(&sim, cell, ROOT)).unwrap();
    let old = group_at(&sim, friends[0], cell).unwrap().1.index;
    let gone = Vec::from_iter(sim.voters(cell).into_iter().filter(|it| guests.contains(it) || *it == friends[3]));
    power_cut(&mut sim, &gone);
    sim.run_for(secs(40));
    let mut visitors = gone.into_iter().filter(|it| guests.contains(it));
    visit(&mut sim, visitors.next().unwrap());
    sim.restart(visitors.next().unwrap());

    let has_woken = |sim: &Sim, peer| group_at(sim, peer, cell).is_some_and(|(_, group)| group.index > old);
    sim.within(60, "a founder wakes", |sim| sim.peers().any(|peer| has_woken(sim, peer)));
    let founders = voters_at(&sim, sim.peers().find(|peer| has_woken(&sim, *peer)).unwrap(), cell);
    assert!(2 * founders.iter().filter(|it| guests.contains(it)).count() < founders.len(), "{founders:?}");
}

fn has_in_care(sim: &mut Sim, custodian: CellId, ward: CellId) -> bool {
    let coordinator = sim.coordinator(custodian).unwrap();
    let wards = stored::wards(&rules::Driftmoor, sim.population().world(), &sim.shelf(coordinator, custodian));
    wards.unwrap().iter().any(|(it, _)| *it == ward)
}

/// Four voters promise, and one of them goes for good. Returns whether the thaw is still open when the cell runs again.
#[must_use]
fn pass_through_an_outage(sim: &mut Sim, cell: CellId, custodian: CellId, meanwhile: impl FnOnce(&mut Sim)) -> bool {
    let mut voters = sim.voters(cell);
    voters.sort_by_key(|voter| sim.voters(custodian).contains(voter));
    kill(sim, &voters[..5]);
    sim.run_for(secs(30));
    kill(sim, &voters[5..6]);
    meanwhile(sim);
    restart(sim, &voters[..5]);
    sim.within(20, "the outage ends", |sim| runs(sim, cell));
    sim.run_for(secs(8));
    has_in_care(sim, custodian, cell)
}

#[test]
fn the_root_and_the_middle_cell_each_thaw_though_they_froze_with_a_thaw_of_the_other_open() {
    for (first, second) in [(ROOT, MIDDLE), (MIDDLE, ROOT)] {
        // Not every outage leaves a thaw open.
        let mut worlds = (1..=8).map(|seed| world_with(&format!("seed = {seed}")).0);
        let set = worlds.find_map(|mut sim| pass_through_an_outage(&mut sim, first, second, |_| {}).then_some(sim));
        let mut sim = set.expect("the scene is not set");
        let mut voters = sim.voters(second);
        voters.sort_by_key(|voter| !sim.voters(first).contains(voter));
        kill(&mut sim, &voters[3..]);
        sim.run_for(secs(35));
        kill(&mut sim, &voters[..3]);
        sim.run_for(secs(5));
        restart(&mut sim, &voters[3..6]);
        sim.within(45, "the second is thawed", |sim| runs(sim, second));
        sim.assert_promises_kept();
    }
}

#[test]
fn a_thaw_is_called_off_though_the_holders_of_its_log_are_none_of_the_voters() {
    let (mut sim, cell) = world();
    // The peers nearest the cell's key lose their seats, and are back in time to hold its log.
    let nearest = sim.voters(cell);
    for three in nearest.chunks(3) {
        kill(&mut sim, three);
        sim.run_for(secs(15));
    }
    sim.judge();
    let is_open = pass_through_an_outage(&mut sim, cell, ROOT, |sim| {
        restart(sim, &nearest);
        sim.run_for(secs(10));
    });
    assert!(is_open, "the scene is not set");
    sim.within(80, "the thaw is called off", |sim| !has_in_care(sim, ROOT, cell));
    sim.assert_promises_kept();
}

/// The custodian knows the configuration as it was before three voters were replaced. Those may be back, with their old
/// logs.
#[test]
fn a_recruit_is_heard_though_it_comes_first_and_alone_to_a_frozen_cell() {
    for (do_the_shed_return, is_the_shedding_known) in [(false, false), (true, false), (true, true)] {
        assert!(thaws_with_a_recruit_first(do_the_shed_return, is_the_shedding_known, false));
    }
}

#[test]
fn a_recruit_is_heard_though_shed_voters_have_begun_the_thaw() {
    assert!(thaws_with_a_recruit_first(true, false, true));
}

fn thaws_with_a_recruit_first(do_the_shed_return: bool, is_the_shedding_known: bool, do_the_shed_begin: bool) -> bool {
    let (mut sim, cell) = world_apart();
    let (custodian, coordinator) = (sim.coordinator(ROOT).unwrap(), sim.coordinator(cell).unwrap());
    let before = sim.voters(cell);
    assert!(!before.contains(&custodian), "the scene is not set");
    let mut shed = Vec::from_iter(before.iter().copied().filter(|it| *it != coordinator));
    shed.sort_by_key(|voter| !sim.voters(ROOT).contains(voter));
    shed.truncate(3);
    let replace = |sim: &mut Sim, gone: &[PeerNo]| {
        kill(sim, gone);
        sim.run_for(secs(15));
        sim.judge();
    };
    let (early, late) = shed.split_at(if is_the_shedding_known { 2 } else { 0 });
    replace(&mut sim, early);
    sim.audit_of(custodian, cell);
    let known = sim.voters(cell);
    replace(&mut sim, late);
    let mut voters = sim.voters(cell);
    voters.sort_by_key(|voter| known.contains(voter));
    assert!(voters.len() == 9 && !known.contains(&voters[0]) && !voters.contains(&custodian), "the scene is not set");

    kill(&mut sim, &voters);
    if do_the_shed_begin {
        // The custodian forgets what it knew of the cell, and so believes them.
        let keepers = Vec::from_iter(sim.voters(ROOT).into_iter().filter(|&it| sim.is_running(it)));
        kill(&mut sim, &keepers);
        restart(&mut sim, &keepers);
    }
    restart(
        &mut sim,
        if !do_the_shed_return {
            &[]
        } else if is_the_shedding_known {
            early
        } else {
            late
        },
    );
    sim.run_for(secs(if do_the_shed_begin { 30 } else { 0 }));
    for turn in [&voters[..1], &voters[1..4]] {
        sim.run_for(secs(5));
        restart(&mut sim, turn);
        sim.run_for(secs(35));
        kill(&mut sim, turn);
    }
    sim.run_for(secs(5));
    restart(&mut sim, &voters[4..6]);
    let has_thawed = sim.run_until(secs(45), |sim| runs(sim, cell));
    sim.assert_promises_kept();
    has_thawed
}

/// Three voters are replaced, and are online throughout. So the configuration that the custodian knows never lapses.
/// Six voters then come in these turns, and the first three of the nine are the recruits.
fn thaws_beside_the_shed(turns: &[&[usize]]) {
    let (mut sim, cell) = world();
    let (custodian, before) = (settled_custodian(&mut sim), sim.voters(cell));
    let mut shed = before.clone();
    shed.sort_by_key(|voter| sim.voters(ROOT).contains(voter));
    shed.truncate(3);
    sim.audit_of(custodian, cell);
    kill(&mut sim, &shed);
    sim.run_for(secs(15));
    sim.judge();
    let mut voters = sim.voters(cell);
    voters.sort_by_key(|voter| before.contains(voter));
    assert!(voters.len() == 9 && sim.coordinator(ROOT) == Some(custodian), "the scene is not set");
    kill(&mut sim, &voters);
    restart(&mut sim, &shed);

    for turn in turns {
        sim.run_for(secs(10));
        assert!(!runs(&mut sim, cell), "the scene is not set");
        let turn = Vec::from_iter(turn.iter().map(|&place| voters[place]));
        restart(&mut sim, &turn);
        sim.run_for(secs(35));
        kill(&mut sim, &turn);
    }
    sim.within(30, "the cell is thawed", |sim| runs(sim, cell));
    sim.assert_promises_kept();
}

#[test]
fn a_recruit_that_came_alone_is_counted_once_a_known_voter_names_it() {
    thaws_beside_the_shed(&[&[0], &[3, 4, 5], &[6, 7]]);
}

#[test]
fn recruits_that_come_one_by_one_bear_each_other_out() {
    thaws_beside_the_shed(&[&[0], &[1], &[2], &[3], &[4], &[5]]);
}

/// The root knows the configuration, and hears from none of it.
#[test]
fn a_stranger_does_not_pass_for_a_cell_that_has_gone_silent_by_asking_for_its_thaw() {
    let (mut sim, cell) = world_apart();
    let (voters, custodian) = (sim.voters(cell), sim.coordinator(ROOT).unwrap());
    let liar = sim.peers().find(|it| !voters.contains(it) && !sim.voters(ROOT).contains(it)).unwrap();
    let (victim, player) = (sim.contact(custodian), wire::PeerId([7; 32]));
    sim.audit_of(custodian, cell);
    kill(&mut sim, &voters);
    for _ in 0..90 {
        for lie in [Lie::Frozen(ROOT), Lie::Coordinating { with: Vec::new() }, Lie::Deliver { to: ROOT, player }] {
            sim.tamper(liar, |peer| peer.lie(victim, cell, lie));
        }
        sim.run_for(secs(1));
        assert!(!has_in_care(&mut sim, ROOT, cell));
    }
    assert!(!sim.audit_of(custodian, ROOT).ledger.avatars.contains(&player));
}
