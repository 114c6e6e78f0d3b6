//! Peers outside a group give its hosts false logs, one host at a time. None of it may cost the true log.

use std::sync::{Arc, Mutex};

use api::{Admission, Request};
use driftmoor_sim::{Sim, Verdict};
use peer::hostile::{self, Forgery, Lie};
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Epoch, MemberId};

use crate::outsiders::replica;
use crate::pretenders::tell;
use crate::small_worlds::world_of;
use crate::telling::{Telling, is_saved, secs};

const FRIENDS: [PeerNo; 3] = [PeerNo(0), PeerNo(1), PeerNo(2)];
const ROOT: CellId = CellId(0);
/// The member that a liar speaks as.
const LIAR: MemberId = MemberId(1);
const LATER_ERA: Epoch = Epoch(2_000_005);

/// Three friends, two guests who take no seats, and the founder's island.
fn friends_and_liars() -> (Sim, [PeerNo; 2], CellId) {
    let mut sim = world_of(3);
    let liars = [PeerNo(3), PeerNo(4)];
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

fn each_alone(sim: &mut Sim, mut mislead: impl FnMut(&mut Sim, PeerNo)) {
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

fn seat(sim: &Sim, peer: PeerNo, cell: CellId) -> Option<MemberId> {
    replica(sim, peer, cell).map(|it| it.0)
}

/// A log of the liar and the victim alone.
fn pair(sim: &Sim, (from, liar): (MemberId, PeerNo), (to, victim): (MemberId, PeerNo), epoch: Epoch) -> Forgery {
    let voters = vec![(from, sim.contact(liar)), (to, sim.contact(victim))];
    // A peer takes no seat under a roster that is earlier than one it has left.
    let entries = if to.0 < 1000 { 1 + to.0 % 100 } else { 1 };
    Forgery { from, to, voters, entries, epoch, is_blank: false, is_returned: false }
}

fn forge(sim: &mut Sim, liar: PeerNo, victim: PeerNo, cell: CellId, forgery: Forgery) {
    let lie = Lie::Forgery(sim.shelf(victim, cell), forgery);
    tell(sim, liar, victim, cell, [lie]);
    sim.run_for(secs(1));
}

/// Gives the victim a new seat in a false group, so that its replica is set aside. Returns whether it took that.
fn displace(sim: &mut Sim, liar: PeerNo, victim: PeerNo, cell: CellId, to: MemberId, epoch: Epoch) -> bool {
    (0..45).any(|_| {
        let forgery = Forgery { is_returned: true, ..pair(sim, (LIAR, liar), (to, victim), epoch) };
        forge(sim, liar, victim, cell, forgery);
        seat(sim, victim, cell) == Some(to)
    })
}

#[track_caller]
fn take_seat_away(sim: &mut Sim, liar: PeerNo, victim: PeerNo, cell: CellId, lies: &[Lie]) {
    let before = seat(sim, victim, cell);
    let is_gone = (0..10).any(|_| {
        tell(sim, liar, victim, cell, lies.to_vec());
        sim.run_for(secs(1));
        seat(sim, victim, cell) != before
    });
    assert!(is_gone, "{victim} keeps its seat");
}

/// The liars leave. With `vouch`, the owners then accept what their disks may have forgotten.
fn assert_nothing_is_lost(mut sim: Sim, liars: [PeerNo; 2], vouch: bool, last_words: &str) {
    liars.into_iter().for_each(|liar| sim.crash(liar, DiskFate::Kept));
    sim.run_for(secs(40));
    for friend in FRIENDS.into_iter().filter(|_| vouch) {
        sim.ask(friend, |tag| Request::Vouch { tag, accept_loss: true });
    }
    sim.gets_through(60, FOUNDER);
    assert!(sim.look(FOUNDER).view.chat.iter().any(|it| it.text == last_words));
}

#[test]
fn a_false_group_that_says_it_was_given_up_does_not_bury_the_log_beneath_it() {
    for depth in [1, 3] {
        let (mut sim, liars, island) = friends_and_liars();
        each_alone(&mut sim, |sim, friend| {
            let own = seat(sim, friend, island);
            for to in (0..depth).map(|n| MemberId(100 + n)) {
                assert!(displace(sim, liars[0], friend, island, to, Epoch(5000)));
                take_seat_away(sim, liars[0], friend, island, &[Lie::Resign(to), Lie::GivenUp]);
                assert_eq!(seat(sim, friend, island), own);
            }
        });
        assert_nothing_is_lost(sim, liars, true, "in the beginning");
    }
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
            take_seat_away(sim, liars[0], friend, ROOT, &[Lie::Dismiss(to)]);
            for n in 1..=seats_meanwhile {
                let (to, epoch) = (MemberId(100 + n), Epoch(n * LATER_ERA.0));
                let forgery = Forgery { is_returned: true, ..pair(sim, (LIAR, liars[0]), (to, friend), epoch) };
                tell(sim, liars[0], friend, island, [Lie::Forgery(shelf.clone(), forgery)]);
                sim.run_for(secs(1));
                assert_eq!(seat(sim, friend, island), Some(to));
                take_seat_away(sim, liars[0], friend, island, &[Lie::Resign(to), Lie::GivenUp]);
            }
        });
        assert_nothing_is_lost(sim, liars, true, "in the beginning");
    }
}

#[test]
fn entries_that_are_turned_down_cost_no_copy_and_leave_room_for_the_one_that_counts() {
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
        assert_eq!(replica(sim, friend, island).unwrap().1.voters.len(), 2);
        tell(sim, liars[0], friend, island, [Lie::Dismiss(to)]);
    });
    assert_nothing_is_lost(sim, liars, true, "saved later");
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
            let kept = peer::stored::all_set_aside(&sim.shelf(friend, island));
            assert_eq!((kept.len(), kept[0]), (4, own));
            // Each false log that is taken up is dismissed in its turn.
            for _ in 0..4 {
                let (to, false_group) = replica(sim, friend, island).unwrap();
                let (from, id) = false_group.voters[0];
                let liar = liars.into_iter().find(|&it| sim.id(it) == id).unwrap();
                tell(sim, liar, friend, island, [Lie::DismissAs(from, to)]);
                sim.run_for(secs(1));
            }
            assert_eq!(replica(sim, friend, island).map(|it| it.1), Some(group));
        });
        assert_nothing_is_lost(sim, liars, true, "in the beginning");
    }
}

#[test]
fn an_image_in_the_name_of_an_old_fellow_is_not_that_fellows_word() {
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
            [Lie::Fenced, Lie::Coordinating { with: Vec::new() }, Lie::Superseded, Lie::Invite],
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
            assert_eq!(peer::stored::set_aside(&sim.shelf(host, cell)), own);
        }
    }
}

/// The liar has read a later log of the cell, so the chain is true.
#[test]
fn a_fellow_does_not_bear_out_its_own_chain_with_another_state_or_roster() {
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
        let shelf = sim.shelf(fellow, island);
        let lie = Lie::Replay { shelf, to, is_blank, is_seated };
        tell(&mut sim, liars[0], away, island, [lie]);
        sim.run_for(secs(2));
        let is_kept = |sim: &Sim| peer::stored::set_aside(&sim.shelf(away, island)).is_some();
        assert!(is_kept(&sim));
        liars.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
        [FOUNDER, fellow].into_iter().for_each(|it| sim.restart(it));
        sim.run_for(secs(25));
        assert_eq!(is_kept(&sim), is_blank || is_seated, "{is_blank} {is_seated}");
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
        others.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
        let (own, shelf) = (seat(&sim, FOUNDER, island).unwrap(), sim.shelf(FOUNDER, island));
        let before = replica(&sim, FOUNDER, island);

        sim.restart(dupe);
        sim.run_for(secs(3));
        let to = seat(&sim, dupe, island).unwrap();
        let mut forgery =
            Forgery { is_blank: true, entries: 9, ..pair(&sim, (LIAR, liars[0]), (to, dupe), Epoch(5000)) };
        forgery.voters.remove(0);
        forgery.voters.extend(is_named.then_some((own, sim.contact(FOUNDER))));
        tell(&mut sim, liars[0], dupe, island, [Lie::Forgery(shelf, forgery)]);
        sim.run_for(secs(2));
        liars.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
        assert_eq!(replica(&sim, dupe, island).unwrap().1.voters.len(), 1 + usize::from(is_named));

        sim.restart(FOUNDER);
        sim.run_for(secs(60));
        let runs = replica(&sim, FOUNDER, island) == before;
        let is_kept = peer::stored::all_set_aside(&sim.shelf(FOUNDER, island)).contains(&own);
        assert!(runs || is_kept, "named: {is_named}");
    }
}
