//! Peers outside a group give its hosts false logs, one host at a time. None of it may cost the true log.

use std::sync::{Arc, Mutex};

use api::Admission;
use driftmoor_sim::{Sim, Verdict};
use peer::hostile::{self, Forgery, Lie};
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Contact, Epoch, MemberId, Packet};

use crate::outsiders::replica;
use crate::pretenders::tell;
use crate::small_worlds::world_of;
use crate::telling::{Telling, is_saved, secs};

pub const FRIENDS: [PeerNo; 3] = [PeerNo(0), PeerNo(1), PeerNo(2)];
const ROOT: CellId = CellId(0);
/// The member that a liar speaks as.
const LIAR: MemberId = MemberId(1);
const LATER_ERA: Epoch = Epoch(2_000_005);

/// Three friends, two guests who take no seats, and the founder's island.
pub fn friends_and_liars() -> (Sim, [PeerNo; 2], CellId) {
    liars_among(3)
}

pub fn is_of_kind(packet: &Packet, kind: &str) -> bool {
    hostile::kinds_of(&packet.head[1..]).is_some_and(|it| it.0.iter().any(|it| it == kind))
}

pub fn liars_among(friends: usize) -> (Sim, [PeerNo; 2], CellId) {
    let mut sim = world_of(friends);
    let liars = [0, 1].map(|n| PeerNo((friends + n) as _));
    sim.intercept(move |_, _, to, packet| {
        let is_offer = || hostile::kinds_of(&packet.head[1..]).is_some_and(|it| it.0[0] == "Message Seat");
        // Or their unaltered code would take the seats that they have made up.
        if liars.contains(&to) && (is_offer() || hostile::is_of_a_group(&packet.head)) {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    });
    for liar in liars {
        assert_eq!(sim.join(FOUNDER), liar);
        sim.within(20, "it is admitted", |sim| sim.admission(liar) == Admission::Admitted);
    }
    sim.run_for(secs(5));
    let island = sim.cell_of(FOUNDER).unwrap();
    assert_ne!(island, ROOT);
    (sim, liars, island)
}

pub fn each_alone(sim: &mut Sim, mut mislead: impl FnMut(&mut Sim, PeerNo)) {
    FRIENDS.into_iter().for_each(|friend| sim.crash(friend, DiskFate::Kept));
    for friend in FRIENDS {
        sim.restart(friend);
        sim.run_for(secs(3));
        mislead(sim, friend);
        sim.run_for(secs(2));
        sim.crash(friend, DiskFate::Kept);
    }
    FRIENDS.into_iter().for_each(|friend| sim.restart(friend));
}

pub fn seat(sim: &Sim, peer: PeerNo, cell: CellId) -> Option<MemberId> {
    replica(sim, peer, cell).map(|it| it.0)
}

/// A log of the liar and the victim alone.
fn pair(sim: &Sim, (from, liar): (MemberId, PeerNo), (to, victim): (MemberId, PeerNo), epoch: Epoch) -> Forgery {
    let voters = vec![(from, sim.contact(liar)), (to, sim.contact(victim))];
    // A peer takes no seat under a configuration that is earlier than one it has left.
    let entries = if to.0 < 1000 { 1 + to.0 % 100 } else { 1 };
    Forgery { from, to, voters, learners: Vec::new(), entries, epoch, is_blank: false, is_returned: false }
}

fn forge(sim: &mut Sim, liar: PeerNo, victim: PeerNo, cell: CellId, forgery: Forgery) {
    let lie = Lie::Forgery(sim.shelf(victim, cell), forgery);
    tell(sim, liar, victim, cell, [lie]);
    sim.run_for(secs(1));
}

/// Gives the victim a new seat in a false group, so that its replica sleeps. Returns whether it took that.
pub fn displace(sim: &mut Sim, liar: PeerNo, victim: PeerNo, cell: CellId, to: MemberId, epoch: Epoch) -> bool {
    (0..45).any(|_| {
        let forgery = Forgery { is_returned: true, ..pair(sim, (LIAR, liar), (to, victim), epoch) };
        forge(sim, liar, victim, cell, forgery);
        seat(sim, victim, cell) == Some(to)
    })
}

/// The liars leave, and no owner is asked for anything.
fn assert_nothing_is_lost(mut sim: Sim, liars: [PeerNo; 2], last_words: &str) {
    liars.into_iter().for_each(|liar| sim.crash(liar, DiskFate::Kept));
    sim.run_for(secs(40));
    sim.gets_through(60, FOUNDER);
    assert!(sim.look(FOUNDER).view.chat.iter().any(|it| it.text == last_words));
}

#[test]
fn logs_that_gave_way_to_false_seats_wake_when_their_voters_meet() {
    for (depth, epoch) in [(1, Epoch(5000)), (3, Epoch(5000)), (1, LATER_ERA)] {
        let (mut sim, liars, island) = friends_and_liars();
        each_alone(&mut sim, |sim, friend| {
            (0..depth).for_each(|n| assert!(displace(sim, liars[0], friend, island, MemberId(100 + n), epoch)));
        });
        assert_nothing_is_lost(sim, liars, "in the beginning");
    }
}

#[test]
fn so_they_do_if_the_third_voter_never_comes() {
    let (mut sim, liars, island) = friends_and_liars();
    each_alone(&mut sim, |sim, friend| assert!(displace(sim, liars[0], friend, island, MemberId(100), Epoch(5000))));
    sim.crash(FRIENDS[2], DiskFate::Kept);
    assert_nothing_is_lost(sim, liars, "in the beginning");
}

#[test]
fn a_patient_liar_pushes_no_log_out() {
    let (mut sim, liars, island) = friends_and_liars();
    each_alone(&mut sim, |sim, friend| {
        let own = seat(sim, friend, island).unwrap();
        for n in 0..20 {
            displace(sim, liars[n as usize % 2], friend, island, MemberId(100 + n), Epoch(5000 + n));
        }
        let kept = peer::stored::sleeping(&sim.shelf(friend, island));
        assert_eq!((kept.len(), kept[0]), (16, own));
    });
    assert_nothing_is_lost(sim, liars, "in the beginning");
}

#[test]
fn cells_that_a_false_root_has_disowned_are_taken_up_again_with_the_true_one() {
    for seats_meanwhile in [0, 6] {
        let (mut sim, liars, island) = friends_and_liars();
        each_alone(&mut sim, |sim, friend| {
            let (to, shelf) = (MemberId(100), sim.shelf(friend, island));
            let is_taken = (0..45).any(|_| {
                let forgery = pair(sim, (LIAR, liars[0]), (to, friend), LATER_ERA);
                forge(sim, liars[0], friend, ROOT, Forgery { is_returned: true, is_blank: true, ..forgery });
                seat(sim, friend, ROOT) == Some(to)
            });
            assert!(is_taken);
            sim.within(30, "it gives the island up", |sim| seat(sim, friend, island).is_none());
            for n in 1..=seats_meanwhile {
                let (to, epoch) = (MemberId(100 + n), Epoch(n * LATER_ERA.0));
                let forgery = Forgery { is_returned: true, ..pair(sim, (LIAR, liars[0]), (to, friend), epoch) };
                tell(sim, liars[0], friend, island, [Lie::Forgery(shelf.clone(), forgery)]);
                sim.run_for(secs(1));
                tell(sim, liars[0], friend, island, [Lie::Resign(to)]);
            }
        });
        assert_nothing_is_lost(sim, liars, "in the beginning");
    }
}

#[test]
fn a_strangers_entries_snapshot_and_dismissal_change_nothing() {
    let (mut sim, liars, island) = friends_and_liars();
    for _ in 0..4 {
        each_alone(&mut sim, |sim, friend| {
            let junk = Lie::Junk(seat(sim, friend, island).unwrap());
            tell(sim, liars[0], friend, island, [junk]);
        });
    }
    sim.gets_through(30, FOUNDER);
    assert!(is_saved(sim.say(FOUNDER, "saved later")));
    sim.run_for(secs(5));
    each_alone(&mut sim, |sim, friend| {
        let to = seat(sim, friend, island).unwrap();
        let forgery = pair(sim, (LIAR, liars[0]), (to, friend), Epoch(5000));
        forge(sim, liars[0], friend, island, forgery);
        assert_eq!(replica(sim, friend, island).unwrap().1.voters.len(), 3);
        tell(sim, liars[0], friend, island, [Lie::Dismiss(to)]);
    });
    assert_nothing_is_lost(sim, liars, "saved later");
}

#[test]
fn two_keys_that_take_turns_do_not_push_the_true_log_out() {
    for is_by_new_seats in [false, true] {
        let (mut sim, liars, island) = friends_and_liars();
        each_alone(&mut sim, |sim, friend| {
            let (own, group) = replica(sim, friend, island).unwrap();
            for n in 0..7 {
                let (liar, epoch) = (liars[n as usize % 2], Epoch(5000 + n));
                if is_by_new_seats {
                    displace(sim, liar, friend, island, MemberId(100 + n), epoch);
                } else {
                    let forgery = pair(sim, (MemberId(1 + n), liar), (own, friend), epoch);
                    tell(sim, liar, friend, island, [Lie::Coordinating { with: Vec::new() }]);
                    forge(sim, liar, friend, island, forgery);
                }
            }
            assert!(has_true_log(sim, friend, island, &Some((own, group))));
        });
        assert_nothing_is_lost(sim, liars, "in the beginning");
    }
}

#[test]
fn a_snapshot_in_the_name_of_an_old_fellow_is_not_that_fellows_word() {
    let (mut sim, cell) = (Sim::story("peers.online = 12\nworld.cells_per_peer = 0.25\nworld.cell_kb = 0"), ROOT);
    sim.run_for(secs(10));
    let voters = sim.voters(cell);
    let (host, fellow, liar) = (voters[0], voters[1], sim.all_but(&voters)[0]);
    let (own, fellows) = (seat(&sim, host, cell), seat(&sim, fellow, cell).unwrap());
    let named = (fellows, sim.contact(fellow));
    sim.peers()
        .filter(|&it| it != host && it != liar)
        .collect::<Vec<_>>()
        .into_iter()
        .for_each(|it| sim.crash(it, DiskFate::Kept));
    let drawn = Arc::new(Mutex::new(None));
    let noted = drawn.clone();
    sim.intercept(move |_, from, to, packet| {
        let is_ready =
            hostile::kinds_of(&packet.head[1..]).is_some_and(|it| it.0.iter().any(|it| it == "OfferTalk Ready"));
        if (from, to) == (host, liar) && is_ready {
            *noted.lock().unwrap() = wire::decode::<MemberId>(&packet.head[packet.head.len() - 8..]).ok();
        }
        if to == liar && hostile::is_of_a_group(&packet.head) { Verdict::Drop } else { Verdict::Pass }
    });
    sim.within(300, "the host takes a false seat", |sim| {
        tell(
            sim,
            liar,
            host,
            cell,
            [Lie::Fenced, Lie::Coordinating { with: Vec::new() }, Lie::Superseded(own.unwrap()), Lie::Invite],
        );
        sim.run_for(secs(1));
        let to = *drawn.lock().unwrap();
        if let Some(to) = to {
            let lie = Lie::Forgery(sim.shelf(host, cell), pair(sim, (LIAR, liar), (to, host), Epoch(5000)));
            tell(sim, liar, host, cell, [lie]);
        }
        seat(sim, host, cell) != own
    });
    let to = seat(&sim, host, cell).unwrap();
    sim.all_but(&[host, liar]).into_iter().for_each(|it| sim.restart(it));
    for n in 1..40 {
        for from in [LIAR, fellows] {
            let mut forgery = pair(&sim, (LIAR, liar), (to, host), Epoch(5000 + 2 * n + u64::from(from == fellows)));
            forgery.voters.extend((from == fellows).then_some(named));
            forge(&mut sim, liar, host, cell, Forgery { from, ..forgery });
            // It may wake, and be removed for having been away, but only by its own group.
            let is_kept =
                seat(&sim, host, cell) == own || peer::stored::sleeping(&sim.shelf(host, cell)).contains(&own.unwrap());
            assert!(is_kept || sim.seat(cell, host) != own);
        }
    }
}

/// The liar has read a later log of the cell, so the chain is true.
#[test]
fn nor_is_a_true_chain_with_another_state_or_configuration() {
    for (is_blank, is_seated) in [(true, false), (false, true), (false, false)] {
        let (mut sim, liars, island) = friends_and_liars();
        let (away, fellow) = (PeerNo(2), PeerNo(1));
        let to = seat(&sim, away, island).unwrap();
        sim.crash(away, DiskFate::Kept);
        sim.gets_through(30, FOUNDER);
        sim.run_for(secs(5));
        [FOUNDER, fellow].into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
        sim.restart(away);
        sim.run_for(secs(3));
        let (shelf, before) = (sim.shelf(fellow, island), sim.shelf(away, island));
        let lie = Lie::Replay { shelf, to, is_blank, is_seated };
        tell(&mut sim, liars[0], away, island, [lie]);
        sim.run_for(secs(2));
        assert_eq!(sim.shelf(away, island), before, "{is_blank} {is_seated}");
    }
}

/// The one who is misled has missed what was saved last, so its own copy is not enough.
#[test]
fn a_fellow_that_a_stranger_has_misled_neither_dismisses_the_others_nor_overwrites_their_logs() {
    for is_named in [true, false] {
        let (mut sim, liars, island) = friends_and_liars();
        let (dupe, others) = (PeerNo(2), [FOUNDER, PeerNo(1)]);
        sim.crash(dupe, DiskFate::Kept);
        sim.gets_through(10, FOUNDER);
        assert!(is_saved(sim.say(FOUNDER, "saved later")));
        sim.run_for(secs(1));
        // Or it and the founder would rightly go on, and change the configuration.
        sim.within(30, "it has lost its vote", |sim| replica(sim, FOUNDER, island).unwrap().1.voters.len() == 2);
        others.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
        let (own, before) = (seat(&sim, FOUNDER, island).unwrap(), replica(&sim, FOUNDER, island));
        mislead(&mut sim, dupe, liars, island, is_named);

        sim.restart(FOUNDER);
        sim.run_for(secs(60));
        let runs = replica(&sim, FOUNDER, island) == before;
        let is_kept = peer::stored::sleeping(&sim.shelf(FOUNDER, island)).contains(&own);
        assert!(runs || is_kept, "named: {is_named}");
    }
}

/// It and the founder may rightly go on and change the configuration, so only what was saved is compared.
#[test]
fn nor_does_one_that_still_votes_cost_them_anything_that_was_saved() {
    for is_named in [true, false] {
        let (mut sim, liars, island) = friends_and_liars();
        let (dupe, others) = (PeerNo(2), [FOUNDER, PeerNo(1)]);
        assert!(is_saved(sim.say(FOUNDER, "saved later")));
        sim.run_for(secs(1));
        [dupe].into_iter().chain(others).for_each(|it| sim.crash(it, DiskFate::Kept));
        assert_eq!(replica(&sim, FOUNDER, island).unwrap().1.voters.len(), 3);
        mislead(&mut sim, dupe, liars, island, is_named);
        for friend in others {
            sim.restart(friend);
            sim.run_for(secs(30));
        }
        for friend in others {
            sim.gets_through(10, friend);
        }
        assert!(sim.look(FOUNDER).view.chat.iter().any(|line| line.text == "saved later"), "named: {is_named}");
    }
}

/// Starts the `dupe` alone, and shows it a forged cell, which may name the founder as a voter.
fn mislead(sim: &mut Sim, dupe: PeerNo, liars: [PeerNo; 2], island: CellId, is_named: bool) {
    let (own, shelf) = (seat(sim, FOUNDER, island).unwrap(), sim.shelf(FOUNDER, island));
    sim.restart(dupe);
    sim.run_for(secs(3));
    let to = seat(sim, dupe, island).unwrap();
    let mut forgery = Forgery { is_blank: true, entries: 9, ..pair(sim, (LIAR, liars[0]), (to, dupe), Epoch(5000)) };
    forgery.voters.remove(0);
    forgery.voters.extend(is_named.then_some((own, sim.contact(FOUNDER))));
    tell(sim, liars[0], dupe, island, [Lie::Forgery(shelf, forgery)]);
    sim.run_for(secs(2));
    liars.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    assert_eq!(replica(sim, dupe, island).unwrap().1.voters.len(), 3);
}

fn outlive_and_restart(sim: &mut Sim, liars: [PeerNo; 2], host: PeerNo, cell: CellId) {
    let own = seat(sim, host, cell).unwrap();
    sim.within(300, "it believes the two", |sim| {
        for liar in liars {
            let claim = Lie::Hosts(liars.map(|it| sim.contact(it)).to_vec(), 1 << 19);
            tell(sim, liar, host, cell, [Lie::Fenced, claim, Lie::Superseded(own)]);
        }
        sim.run_for(secs(1));
        seat(sim, host, cell).is_none()
    });
    [liars[0], liars[1], host].into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    sim.restart(host);
}

#[test]
fn a_log_that_two_strangers_have_stopped_runs_again_after_a_start() {
    let (mut sim, cell) = (Sim::story("peers.online = 22\nworld.cells_per_peer = 0.25\nworld.cell_kb = 0"), ROOT);
    sim.run_for(secs(10));
    let voters = sim.voters(cell);
    let (host, liars) = (voters[0], [0, 1].map(|n| sim.all_but(&voters)[n]));
    let own = seat(&sim, host, cell).unwrap();
    sim.intercept(move |_, from, to, packet| {
        // Their unaltered code would give the lie away.
        let owns_up = liars.contains(&from) && is_of_kind(packet, "RouteTalk NotHere");
        if owns_up || liars.contains(&to) && hostile::is_of_a_group(&packet.head) {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    });
    voters[1..].iter().for_each(|&voter| sim.crash(voter, DiskFate::Kept));
    outlive_and_restart(&mut sim, liars, host, cell);
    sim.within(10, "it is taken up", |sim| seat(sim, host, cell) == Some(own));
    voters[1..].iter().for_each(|&voter| sim.restart(voter));
    sim.within(60, "it has a coordinator", |sim| {
        sim.status(host).hosted.iter().any(|it| it.cell == cell && it.coordinator.is_some())
    });
}

pub fn seats_of(sim: &Sim, friends: &[PeerNo], cell: CellId) -> Vec<(MemberId, Contact)> {
    friends.iter().map(|&it| (seat(sim, it, cell).unwrap(), sim.contact(it))).collect()
}

/// A log with these members, in which the liar has no vote.
pub fn log_of(sim: &Sim, liar: PeerNo, voters: &[(MemberId, Contact)], learners: &[(MemberId, Contact)]) -> Forgery {
    let (voters, learners) = (voters.to_vec(), [learners, &[(LIAR, sim.contact(liar))]].concat());
    let (from, to, epoch) = (LIAR, voters[0].0, Epoch(5000));
    Forgery { from, to, voters, learners, entries: 9, epoch, is_blank: true, is_returned: false }
}

fn has_true_log(sim: &Sim, friend: PeerNo, cell: CellId, before: &Option<(MemberId, peer::stored::Group)>) -> bool {
    let own = before.as_ref().unwrap().0;
    replica(sim, friend, cell) == *before || peer::stored::sleeping(&sim.shelf(friend, cell)).contains(&own)
}

/// A friend has lost its disk, and is given its old seat with a false log. The founder meets it so many days later.
fn outlasts_its_word(days: u64) -> bool {
    let (mut sim, liars, island) = friends_and_liars();
    let (wiped, invite) = (PeerNo(1), sim.invite(liars[1]));
    let (seats, shelf) = (seats_of(&sim, &[wiped, FOUNDER], island), sim.shelf(FOUNDER, island));
    let before = replica(&sim, FOUNDER, island);
    let forgery = Forgery { is_returned: true, ..log_of(&sim, liars[0], &seats[..1], &seats[1..]) };
    sim.crash(wiped, DiskFate::Empty);
    [FOUNDER, PeerNo(2)].into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    sim.restart_with(wiped, invite);
    sim.within(60, "it takes the seat back", |sim| {
        tell(sim, liars[0], wiped, island, [Lie::Forgery(shelf.clone(), forgery.clone())]);
        sim.run_for(secs(1));
        seat(sim, wiped, island).is_some()
    });
    liars.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    sim.run_for(secs(30));
    sim.run_for(secs(10));
    sim.crash(wiped, DiskFate::Kept);
    sim.run_for(secs(days * 24 * 3600));
    [wiped, FOUNDER].into_iter().for_each(|it| sim.restart(it));
    sim.run_for(secs(60));
    has_true_log(&sim, FOUNDER, island, &before)
}

#[test]
fn a_seat_that_was_taken_back_with_a_false_log_erases_no_other() {
    assert!(outlasts_its_word(0));
}

#[test]
fn nor_does_it_a_week_later() {
    assert!(outlasts_its_word(8));
}

#[test]
fn two_seats_that_were_taken_back_dismiss_nobody_until_they_are_confirmed() {
    let (mut sim, liars, island) = friends_and_liars();
    let (dupes, invites) = ([PeerNo(1), PeerNo(2)], [(); 2].map(|()| sim.invite(liars[1])));
    let (seats, shelf) = (seats_of(&sim, &dupes, island), sim.shelf(FOUNDER, island));
    let before = replica(&sim, FOUNDER, island);
    sim.crash(FOUNDER, DiskFate::Kept);
    dupes.into_iter().for_each(|it| sim.crash(it, DiskFate::Empty));
    for ((dupe, invite), &(to, _)) in dupes.into_iter().zip(invites).zip(&seats) {
        sim.restart_with(dupe, invite);
        sim.within(60, "it takes the seat back", |sim| {
            let forgery = Forgery { to, is_returned: true, ..log_of(sim, liars[0], &seats, &[]) };
            tell(sim, liars[0], dupe, island, [Lie::Forgery(shelf.clone(), forgery)]);
            sim.run_for(secs(1));
            seat(sim, dupe, island).is_some()
        });
    }
    sim.crash(liars[0], DiskFate::Kept);
    sim.restart(FOUNDER);
    sim.run_for(secs(60));
    assert!(has_true_log(&sim, FOUNDER, island, &before));
}

#[test]
fn a_false_log_in_the_seat_of_a_disowned_one_dismisses_nobody() {
    let (mut sim, liars, island) = friends_and_liars();
    let dupes = [PeerNo(1), PeerNo(2)];
    let (seats, shelf) = (seats_of(&sim, &dupes, island), sim.shelf(FOUNDER, island));
    let before = replica(&sim, FOUNDER, island);
    FRIENDS.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    for (dupe, (own, _)) in dupes.into_iter().zip(seats.clone()) {
        sim.restart(dupe);
        let to = MemberId(100);
        sim.within(60, "it takes a false root", |sim| {
            let forgery = pair(sim, (LIAR, liars[0]), (to, dupe), LATER_ERA);
            forge(sim, liars[0], dupe, ROOT, Forgery { is_returned: true, is_blank: true, ..forgery });
            seat(sim, dupe, ROOT) == Some(to)
        });
        sim.within(30, "it gives the island up", |sim| seat(sim, dupe, island).is_none());
        let forgery = Forgery { to: own, is_returned: true, ..log_of(&sim, liars[0], &seats, &[]) };
        tell(&mut sim, liars[0], dupe, island, [Lie::Forgery(shelf.clone(), forgery)]);
        sim.run_for(secs(2));
        assert_eq!(seat(&sim, dupe, island), None);
        sim.crash(dupe, DiskFate::Kept);
    }
    liars.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    FRIENDS.into_iter().for_each(|it| sim.restart(it));
    sim.run_for(secs(60));
    assert_eq!(seat(&sim, FOUNDER, island), before.map(|it| it.0));
    assert_nothing_is_lost(sim, liars, "in the beginning");
}

#[test]
fn a_fellow_who_has_missed_an_action_passes_no_false_log_on() {
    let (mut sim, liars, island) = friends_and_liars();
    let (dupe, others) = (PeerNo(2), [FOUNDER, PeerNo(1)]);
    // The true log and one empty entry.
    let (seats, shelf) = (seats_of(&sim, &FRIENDS, island), sim.shelf(FOUNDER, island));
    let harmless = Forgery { is_blank: false, entries: 1, epoch: Epoch(100), ..log_of(&sim, liars[0], &seats, &[]) };
    each_alone(&mut sim, |sim, friend| {
        let forgery = Forgery { to: seat(sim, friend, island).unwrap(), ..harmless.clone() };
        tell(sim, liars[0], friend, island, [Lie::Forgery(shelf.clone(), forgery)]);
    });
    sim.gets_through(60, FOUNDER);
    sim.run_for(secs(60));
    sim.crash(dupe, DiskFate::Kept);
    sim.gets_through(10, FOUNDER);
    assert!(is_saved(sim.say(FOUNDER, "saved later")));
    sim.run_for(secs(1));
    others.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    let is_on_a_disk = |sim: &Sim| {
        let mut records = FRIENDS.into_iter().flat_map(|friend| sim.shelf(friend, island));
        records.any(|(_, value)| value.windows(11).any(|it| it == b"saved later"))
    };
    assert!(is_on_a_disk(&sim));
    sim.restart(dupe);
    sim.run_for(secs(3));
    let forgery = Forgery { to: seats[2].0, ..log_of(&sim, liars[0], &seats, &[]) };
    let lie = Lie::Forgery(sim.shelf(FOUNDER, island), forgery);
    tell(&mut sim, liars[0], dupe, island, [lie]);
    sim.run_for(secs(2));
    others.into_iter().for_each(|it| sim.restart(it));
    sim.run_for(secs(10));
    assert!(is_on_a_disk(&sim), "a saved action is lost");
}

#[test]
fn a_false_log_in_which_two_friends_vote_does_not_replace_the_true_one() {
    let (mut sim, liars, island) = friends_and_liars();
    let (seats, shelf) = (seats_of(&sim, &FRIENDS[1..], island), sim.shelf(FOUNDER, island));
    each_alone(&mut sim, |sim, friend| {
        let forgery = Forgery { to: seat(sim, friend, island).unwrap(), ..log_of(sim, liars[0], &seats, &[]) };
        tell(sim, liars[0], friend, island, (friend != FOUNDER).then(|| Lie::Forgery(shelf.clone(), forgery)));
    });
    liars.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    sim.run_for(secs(60));
    let is_back = |sim: &mut Sim| {
        sim.run_for(secs(1));
        sim.is_in_play(FOUNDER) && sim.look(FOUNDER).view.chat.iter().any(|it| it.text == "in the beginning")
    };
    assert!(sim.run_until(secs(60), is_back), "the false cell stays");
}

/// She gives two a false log, and then dismisses them. The third has lost its disk.
#[test]
fn two_voters_who_were_lied_to_go_on_without_a_third_that_has_no_replica() {
    let (mut sim, liars, island) = friends_and_liars();
    let (wiped, others, invite) = (PeerNo(1), [FOUNDER, PeerNo(2)], sim.invite(liars[1]));
    let (seats, shelf) = (seats_of(&sim, &others, island), sim.shelf(FOUNDER, island));
    sim.crash(wiped, DiskFate::Empty);
    others.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    for (friend, &(to, _)) in others.into_iter().zip(&seats) {
        sim.restart(friend);
        sim.run_for(secs(3));
        let forgery = Forgery { to, ..log_of(&sim, liars[0], &seats, &[]) };
        for lie in [Lie::Forgery(shelf.clone(), forgery), Lie::Dismiss(to)] {
            tell(&mut sim, liars[0], friend, island, [lie]);
            sim.run_for(secs(2));
        }
        sim.crash(friend, DiskFate::Kept);
    }
    sim.crash(liars[0], DiskFate::Kept);
    others.into_iter().for_each(|it| sim.restart(it));
    sim.restart_with(wiped, invite);
    assert_nothing_is_lost(sim, liars, "in the beginning");
}

#[test]
fn one_members_word_erases_none_of_its_fellows() {
    let (mut sim, cell) = (world_of(5), ROOT);
    let liar = sim.coordinator(cell).unwrap();
    let (others, from) = (sim.all_but(&[liar]), seat(&sim, liar, cell).unwrap());
    let before = seats_of(&sim, &others, cell);
    for (&victim, &(to, _)) in others.iter().zip(&before) {
        tell(&mut sim, liar, victim, cell, [Lie::DismissAs(from, to)]);
    }
    sim.run_for(secs(10));
    assert_eq!(seats_of(&sim, &others, cell), before);
    sim.assert_promises_kept();
}
