//! Expected failures, for docs/KNOWN-ISSUES.md. Each turns red once its issue is mended.

use std::collections::BTreeMap;
use std::time::Duration;

use api::{Outcome, Refusal, Reply, Request};
use driftmoor_sim::Sim;
use rules::Action;
use stage::scenario::{Direction, DiskFate};
use stage::{FOUNDER, PeerNo};
use wire::CellId;

use crate::old_invites::{gets_to_play, quit};
use crate::small_worlds::{founded, world_of};
use crate::telling::{Telling, secs};

const SILENT_DESTINATION: Outcome = Outcome::Refused { why: Refusal::DestinationUnavailable };

#[test]
fn no_first_sail_is_refused_while_friends_arrive_for_the_evening() {
    let mut sim = founded(1, 200_000);
    let friends = [(); 11].map(|()| {
        let friend = sim.join(FOUNDER);
        sim.gets_through(20, friend);
        friend
    });
    sim.run_for(secs(20));
    friends.iter().for_each(|friend| quit(&mut sim, *friend));
    let mut unborn = (1..).map(|n| CellId(n * 7919 % 200_000));
    for guests in friends.repeat(3).chunks(3) {
        for second in 0..27 {
            guests.get(second / 5).filter(|_| second % 5 == 0).inspect(|guest| sim.restart(**guest));
            let outcome = sim.act(FOUNDER, Action::Sail { cell: unborn.next().unwrap() });
            assert_ne!(outcome, SILENT_DESTINATION);
            sim.run_for(secs(1) / 2);
        }
        guests.iter().for_each(|guest| quit(&mut sim, *guest));
    }
}

#[test]
#[should_panic(expected = "known issue 374: not all are refused for that reason")]
fn each_of_many_crossings_into_a_frozen_cell_is_refused_with_the_reason() {
    let mut sim = Sim::story("peers.online = 30\nworld.cells_per_peer = 0.5");
    let journey = sim.journey();
    sim.destinations_majority(&journey).into_iter().for_each(|host| sim.crash(host, DiskFate::Kept));
    sim.run_for(secs(10));
    assert_eq!(sim.act(journey.traveller, journey.crossing.clone()), SILENT_DESTINATION);
    let crossings = [(); 20].map(|()| sim.send(journey.traveller, journey.crossing.clone()));
    sim.run_for(secs(11));
    let outcomes = crossings.map(|id| sim.outcome(journey.traveller, id));
    assert_eq!(outcomes, [Some(SILENT_DESTINATION); 20], "known issue 374: not all are refused for that reason");
}

/// A rebooted peer's client keeps asking for its mailbox until the network comes up.
fn slowest_peek(disk_full: bool) -> Duration {
    let (mut sim, player) = (world_of(3), PeerNo(1));
    sim.crash(player, DiskFate::UnsyncedLost);
    sim.gets_through(20, FOUNDER);
    let cut = sim.partition(&[player], Direction::Both);
    sim.restart(player);
    sim.run_for(secs(1) / 4);
    let mut asked = BTreeMap::new();
    for tag in 1000..1060 {
        asked.insert(tag, sim.now());
        sim.request(player, Request::Peek { tag, cell: None });
        sim.run_for(secs(1) / 5);
    }
    sim.condition(player, |conditions| conditions.disk_full = disk_full);
    sim.mend(cut);
    sim.run_for(secs(30));
    let waits = Vec::from_iter(sim.transcript(player).replies.iter().filter_map(|(at, reply)| match reply {
        Reply::Peek { tag, .. } | Reply::Error { tag: Some(tag), .. } => Some(*at - asked.remove(tag)?),
        _ => None,
    }));
    assert!(asked.is_empty(), "each is answered");
    waits.into_iter().max().unwrap()
}

#[test]
#[should_panic(expected = "known issue 375: the answer is late")]
fn a_peek_on_a_full_disk_is_answered_while_its_client_still_waits() {
    let [with_room, full] = [false, true].map(slowest_peek);
    assert!(with_room <= secs(15));
    assert!(full <= secs(15), "known issue 375: the answer is late: {full:?}");
}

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
