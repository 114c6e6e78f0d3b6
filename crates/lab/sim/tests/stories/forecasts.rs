//! What a peer says of whom an expulsion puts out, when keys have moved to other invites.

use api::{Admission, Expellee, Forecast, Guest, Reply, Request};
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

/// To a new folder.
fn move_key(sim: &mut Sim, peer: PeerNo, maker: PeerNo) {
    let invite = sim.invite(maker);
    sim.crash(peer, DiskFate::Empty);
    sim.restart_with(peer, invite);
    sim.gets_through(60, peer);
    assert_eq!(place_of(sim, peer).maker, sim.id(maker), "the scene is not set");
}

fn whole_forecast(sim: &mut Sim, asker: PeerNo, target: Expellee) -> Forecast {
    let reply = sim.ask(asker, |tag| Request::Forecast { tag, targets: vec![target] });
    let Reply::Forecast { forecast, .. } = reply else { panic!("{reply:?}") };
    forecast
}

fn numbers(sim: &Sim, guests: &[Guest]) -> Vec<PeerNo> {
    let mut numbers = Vec::from_iter(guests.iter().map(|it| sim.number(it.peer)));
    numbers.sort();
    numbers
}

/// Who is gone, staying, uncertain and may return, where it follows to, and whether it is complete.
fn digest(sim: &mut Sim, asker: PeerNo, target: Expellee) -> ([Vec<PeerNo>; 4], Vec<Expellee>, bool) {
    let Forecast { gone, staying, uncertain, may_return, unconfirmed, followed, is_complete } =
        whole_forecast(sim, asker, target);
    assert_eq!(unconfirmed, []);
    ([gone, staying, uncertain, may_return].map(|guests| numbers(sim, &guests)), followed, is_complete)
}

/// Who is gone, who stays, and whether that is certain. It must say nothing else.
fn forecast(sim: &mut Sim, asker: PeerNo, target: Expellee) -> (Vec<PeerNo>, Vec<PeerNo>, bool) {
    let ([gone, staying, uncertain, may_return], followed, is_complete) = digest(sim, asker, target);
    assert_eq!((uncertain, may_return, followed), (vec![], vec![], vec![]));
    (gone, staying, is_complete)
}

fn is_out(sim: &Sim, peer: PeerNo) -> bool {
    matches!(sim.peer(peer).unwrap().admission(), Admission::Expelled { .. })
}

#[test]
fn a_key_that_has_moved_unseen_is_never_said_for_certain_to_be_gone() {
    let (mut sim, maker) = (world_of(5), PeerNo(2));
    let guest = guest_of(&mut sim, maker);
    let target = place_of(&sim, guest);
    assert_eq!(forecast(&mut sim, maker, target), (vec![guest], vec![], true));

    sim.pause(maker);
    move_key(&mut sim, guest, FOUNDER);
    sim.crash(guest, DiskFate::Kept);
    let others = sim.all_but(&[maker, guest]);
    others.iter().for_each(|&peer| sim.pause(peer));
    sim.resume(maker);
    assert_eq!(forecast(&mut sim, maker, target), (vec![guest], vec![], false));

    others.iter().for_each(|&peer| sim.resume(peer));
    sim.run_for(secs(30));
    assert_eq!(digest(&mut sim, maker, target), ([vec![], vec![], vec![guest], vec![]], vec![], true));
}

#[test]
fn a_key_that_has_moved_below_the_expelled_goes_though_its_first_invite_is_left() {
    let mut sim = world_of(5);
    let [rogue, mover] = [(); 2].map(|()| guest_of(&mut sim, FOUNDER));
    move_key(&mut sim, mover, rogue);
    let target @ Expellee { maker, invite, guest } = place_of(&sim, rogue);
    assert_eq!(digest(&mut sim, FOUNDER, target), ([vec![rogue, mover], vec![], vec![], vec![mover]], vec![], true));

    sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest });
    sim.run_for(secs(2));
    let Forecast { staying, may_return, .. } = whole_forecast(&mut sim, FOUNDER, target);
    assert_eq!((staying, numbers(&sim, &may_return)), (vec![], vec![mover]));
    assert!(is_out(&sim, mover));
}

#[test]
fn a_forecast_follows_a_key_to_its_new_place_as_the_expulsion_does() {
    let mut sim = world_of(5);
    let mover = guest_of(&mut sim, PeerNo(1));
    let target @ Expellee { maker, invite, guest } = place_of(&sim, mover);
    move_key(&mut sim, mover, PeerNo(2));
    let later = guest_of(&mut sim, mover);
    let followed = vec![place_of(&sim, mover)];
    assert_eq!(digest(&mut sim, FOUNDER, target), ([vec![mover, later], vec![], vec![], vec![]], followed, true));

    sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest });
    sim.run_for(secs(2));
    assert_eq!(whole_forecast(&mut sim, FOUNDER, target).followed, [place_of(&sim, mover)]);
    assert!(is_out(&sim, mover) && is_out(&sim, later));
}

#[test]
fn a_key_that_has_moved_keeps_the_guests_of_its_new_place_before_the_expulsion_and_after() {
    let mut sim = world_of(5);
    let rogue = guest_of(&mut sim, FOUNDER);
    let mover = guest_of(&mut sim, rogue);
    let earlier = guest_of(&mut sim, mover);
    move_key(&mut sim, mover, FOUNDER);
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

#[test]
fn nor_is_a_key_that_has_moved_to_a_long_invite_which_no_cell_has_recorded() {
    let (mut sim, maker) = (world_of(4), PeerNo(2));
    let guest = guest_of(&mut sim, FOUNDER);
    let target = place_of(&sim, guest);
    sim.crash(guest, DiskFate::Empty);
    let others = sim.all_but(&[maker, guest]);
    others.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(5));
    let long = sim.invite(maker);
    sim.restart_with(guest, long);
    sim.within(20, "it goes ahead on its long invite", |sim| sim.admission(guest) == Admission::Admitted);
    sim.crash(guest, DiskFate::Kept);
    others.iter().for_each(|&peer| sim.restart(peer));
    sim.gets_through(60, FOUNDER);
    sim.run_for(secs(30));

    let said = forecast(&mut sim, FOUNDER, target);
    let Expellee { maker, invite, guest: key } = target;
    sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest: key });
    sim.restart(guest);
    sim.run_for(secs(30));
    assert!(said != (vec![guest], vec![], true) || is_out(&sim, guest), "it is gone, and plays on");
}

fn expel(sim: &mut Sim, signer: PeerNo, Expellee { maker, invite, guest }: Expellee) {
    let reply = sim.ask(signer, |tag| Request::Expel { tag, maker, invite, guest });
    assert!(matches!(reply, Reply::Invitations { .. }), "{reply:?}");
}

#[test]
fn an_expelled_key_is_let_in_by_no_invite_from_before_and_by_one_from_after() {
    for long in [Some(true), None] {
        let (mut sim, maker) = (world_of(4), PeerNo(2));
        let guest = guest_of(&mut sim, FOUNDER);
        let options = api::InviteOptions { long, ..Default::default() };
        let Reply::Invite { invite, .. } = sim.ask(maker, |tag| Request::Invite { tag, options }) else { panic!() };
        let target = place_of(&sim, guest);
        sim.crash(guest, DiskFate::Empty);
        assert_eq!(forecast(&mut sim, FOUNDER, target), (vec![guest], vec![], true));
        expel(&mut sim, FOUNDER, target);
        sim.restart_with(guest, invite.parse().unwrap());
        sim.run_for(secs(30));
        assert!(is_out(&sim, guest) && !sim.is_in_play(guest));

        let other = sim.join_with(invite.parse().unwrap());
        sim.gets_through(30, other);
        move_key(&mut sim, guest, maker);
    }
}

#[test]
fn a_key_that_has_gone_ahead_on_such_an_invite_stops_when_it_hears_though_no_cell_answers() {
    let (mut sim, maker) = (world_of(7), PeerNo(2));
    let guest = guest_of(&mut sim, FOUNDER);
    let (target, long) = (place_of(&sim, guest), sim.invite(maker));
    sim.crash(guest, DiskFate::Empty);
    expel(&mut sim, FOUNDER, target);
    sim.run_for(secs(10));
    sim.all_but(&[maker, guest]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(20));
    sim.restart_with(guest, long);
    sim.run_for(secs(30));
    assert!(is_out(&sim, guest));
}

#[test]
fn an_absent_key_that_an_unrecorded_invite_could_still_let_in_is_called_unconfirmed() {
    let (mut sim, maker) = (world_of(5), PeerNo(2));
    let guest = guest_of(&mut sim, maker);
    let below = guest_of(&mut sim, guest);
    let target = place_of(&sim, guest);
    let unconfirmed = |sim: &mut Sim| {
        [maker, FOUNDER].map(|asker| whole_forecast(sim, asker, target)).map(|it| numbers(sim, &it.unconfirmed))
    };
    assert_eq!(unconfirmed(&mut sim), [[], []]);
    [guest, below].into_iter().for_each(|peer| sim.leave(peer));
    assert_eq!(unconfirmed(&mut sim), [vec![guest, below], vec![below]]);
}
