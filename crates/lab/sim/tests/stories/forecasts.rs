//! What a peer says of whom an expulsion puts out, when keys have moved to other invites.

use api::{Expellee, Forecast, Guest, Reply, Request};
use driftmoor_sim::Sim;
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};

use crate::small_worlds::world_of;
use crate::telling::{Telling, secs};

fn guest_of(sim: &mut Sim, maker: PeerNo) -> PeerNo {
    let guest = sim.join(maker);
    sim.gets_through(30, guest);
    guest
}

fn place_of(sim: &Sim, guest: PeerNo) -> Expellee {
    let lineage = sim.lineage(guest).unwrap();
    Expellee {
        maker: lineage.inviter().unwrap().peer(),
        invite: lineage.branch().unwrap(),
        guest: Some(lineage.peer()),
    }
}

/// To a new folder, with an invite of the founder's.
fn move_key(sim: &mut Sim, peer: PeerNo) {
    let invite = sim.invite(FOUNDER);
    sim.crash(peer, DiskFate::Empty);
    sim.restart_with(peer, invite);
    sim.gets_through(60, peer);
    assert_eq!(place_of(sim, peer).maker, sim.id(FOUNDER), "the scene is not set");
}

/// Who is gone, who stays, and whether that is certain.
fn forecast(sim: &mut Sim, asker: PeerNo, target: Expellee) -> (Vec<PeerNo>, Vec<PeerNo>, bool) {
    let reply = sim.ask(asker, |tag| Request::Forecast { tag, targets: vec![target] });
    let Reply::Forecast { forecast: Forecast { gone, staying, is_complete }, .. } = reply else { panic!("{reply:?}") };
    let numbers = |guests: Vec<Guest>| guests.iter().map(|it| sim.number(it.peer)).collect();
    (numbers(gone), numbers(staying), is_complete)
}

#[test]
fn a_key_that_has_moved_unseen_is_never_said_for_certain_to_be_gone() {
    let (mut sim, maker) = (world_of(5), PeerNo(2));
    let guest = guest_of(&mut sim, maker);
    let target = place_of(&sim, guest);
    assert_eq!(forecast(&mut sim, maker, target), (vec![guest], vec![], true));

    sim.pause(maker);
    move_key(&mut sim, guest);
    sim.crash(guest, DiskFate::Kept);
    let others = sim.all_but(&[maker, guest]);
    others.iter().for_each(|&peer| sim.pause(peer));
    sim.resume(maker);
    assert_eq!(forecast(&mut sim, maker, target), (vec![guest], vec![], false));

    others.iter().for_each(|&peer| sim.resume(peer));
    sim.run_for(secs(30));
    assert_eq!(forecast(&mut sim, maker, target), (vec![], vec![guest], true));
}

#[test]
fn a_key_that_has_moved_keeps_the_guests_of_its_new_place_before_the_expulsion_and_after() {
    let mut sim = world_of(5);
    let rogue = guest_of(&mut sim, FOUNDER);
    let mover = guest_of(&mut sim, rogue);
    let earlier = guest_of(&mut sim, mover);
    move_key(&mut sim, mover);
    let later = guest_of(&mut sim, mover);
    let target @ Expellee { maker, invite, guest } = place_of(&sim, rogue);
    assert_eq!(forecast(&mut sim, FOUNDER, target), (vec![rogue, earlier], vec![mover], true));

    sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest });
    assert_eq!(forecast(&mut sim, FOUNDER, target), (vec![], vec![mover], true));
    [mover, later].into_iter().for_each(|peer| sim.gets_through(30, peer));
}

#[test]
fn a_forecast_is_complete_among_more_makers_than_are_asked_at_once() {
    let mut sim = world_of(1);
    let guest = [(); 24].map(|()| guest_of(&mut sim, FOUNDER))[0];
    let target = place_of(&sim, guest);
    assert_eq!(forecast(&mut sim, FOUNDER, target), (vec![guest], vec![], true));
}
