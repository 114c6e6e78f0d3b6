//! Guests bring friends while a small world's regulars are away, and go for good. Only certificates speak for a newcomer.

use driftmoor_sim::Sim;
use stage::PeerNo;

use crate::small_worlds::world_of;
use crate::telling::{Telling, is_saved, secs};

const ANN: PeerNo = PeerNo(0);
const BO: PeerNo = PeerNo(1);
const ROOT: wire::CellId = wire::CellId(0);

/// Whether they all vote in every cell of the first.
fn all_vote(sim: &mut Sim, peers: &[PeerNo]) -> bool {
    let hosted = sim.status(peers[0]).hosted;
    !hosted.is_empty() && hosted.iter().all(|it| peers.iter().all(|peer| sim.voters(it.cell).contains(peer)))
}

/// Returns the friend, whom the regulars have come back to.
#[track_caller]
fn hand_on_to_a_friend(sim: &mut Sim, guest: PeerNo, regulars: &[PeerNo]) -> PeerNo {
    regulars.iter().for_each(|&it| sim.leave(it));
    let friend = sim.join(guest);
    sim.gets_through(20, friend);
    sim.run_for(secs(10));
    assert!(is_saved(sim.say(friend, &format!("{friend} was here"))));
    sim.leave(guest);
    regulars.iter().for_each(|&it| sim.restart(it));
    sim.run_for(secs(20));
    let all = [&[friend], regulars].concat();
    sim.within(40, &format!("the regulars have followed {friend}"), |sim| match regulars {
        // Of two, only one may vote.
        &[regular] => {
            let (own, theirs) = (sim.status(regular).hosted, sim.status(friend).hosted);
            theirs.iter().all(|it| own.iter().any(|own| (own.cell, own.epoch) == (it.cell, it.epoch)))
        }
        _ => all_vote(sim, &all),
    });
    friend
}

fn follow_many_newcomers(regulars: &[PeerNo]) {
    let (mut sim, mut guest) = (world_of(regulars.len() + 1), PeerNo(regulars.len() as _));
    for _ in 0..7 {
        guest = hand_on_to_a_friend(&mut sim, guest, regulars);
    }
    assert_eq!(peer::stored::sleeping(&sim.shelf(ANN, ROOT)), []);
    sim.leave(guest);
    regulars.iter().for_each(|&it| sim.gets_through(20, it));
    sim.assert_promises_kept();
}

#[test]
fn one_regular_follows_any_number_of_newcomers_in_a_row() {
    follow_many_newcomers(&[ANN]);
}

#[test]
fn two_regulars_follow_any_number_of_newcomers_in_a_row() {
    follow_many_newcomers(&[ANN, BO]);
}
