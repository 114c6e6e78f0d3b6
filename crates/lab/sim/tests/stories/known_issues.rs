//! Expected failures, for docs/KNOWN-ISSUES.md. Each turns red once its issue is mended.

use stage::FOUNDER;
use stage::PeerNo;
use stage::scenario::Direction;

use crate::old_invites::gets_to_play;
use crate::old_invites::quit;
use crate::small_worlds::world_of;
use crate::telling::{Telling, secs};

#[test]
#[should_panic(expected = "known issue 370: those who were asked for have come, and the cell waits")]
fn the_friends_who_are_asked_for_after_a_lost_network_suffice() {
    let (mut sim, player, first_to_quit) = (world_of(3), PeerNo(1), PeerNo(2));
    sim.gets_through(5, player);
    let cut = sim.partition(&[player], Direction::Both);
    sim.run_for(secs(5));
    for friend in [first_to_quit, FOUNDER] {
        sim.gets_through(20, friend);
        quit(&mut sim, friend);
        sim.run_for(secs(10));
    }
    sim.mend(cut);
    sim.run_for(secs(12));
    let mut told = sim.status(player).waiting.into_iter().find(|it| it.stops_play && it.needed > 0).unwrap();
    told.absent.sort_by_key(|friend| friend.peer != sim.id(first_to_quit));
    told.absent[..told.needed as usize].iter().for_each(|friend| sim.restart(sim.number(friend.peer)));
    assert!(gets_to_play(&mut sim, player), "known issue 370: those who were asked for have come, and the cell waits");
}
