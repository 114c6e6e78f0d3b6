//! What a running peer does for `backup`.

use api::{Moderation, Reply, Request};
use driftmoor_sim::Sim;
use peer::Limits;
use peer::succession::{Collect, Standings};
use rules::Action;
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{Data, Hash, PeerId, decode, encode};

use crate::bans::moderate;
use crate::small_worlds::world_of;
use crate::telling::{Telling, secs};

#[test]
fn snapshots_that_wait_for_a_thin_line_are_not_sent_twice() {
    let mut sim = world_of(3);
    let cell = sim.cell_of(FOUNDER).unwrap();
    (0..4).for_each(|_| sim.saves(FOUNDER, Action::Write { data: Data(vec![7; 15_000].into()) }));
    sim.peers().for_each(|peer| sim.limit(peer, Limits { disk: None, upload_kbit: Some(400) }));
    sim.run_for(secs(20));
    let coordinator = sim.coordinator(cell).unwrap();
    let asker = sim.all_but(&[coordinator])[0];
    sim.listen_to(asker);
    for round in 1..=5 {
        let tags = 100_000 * round..100_000 * round + 4;
        tags.clone().for_each(|tag| sim.request(asker, Request::Snapshot { tag, cell }));
        let is_one = |(_, reply): &&(_, Reply)| matches!(reply, Reply::Read { tag, .. } if tags.contains(tag));
        sim.within(12, "four snapshots", |sim| sim.transcript(asker).replies.iter().filter(is_one).count() == 4);
    }
}

#[test]
fn a_poll_for_bans_ends_though_a_friend_who_had_more_has_gone() {
    let (bo, cy) = (PeerNo(2), PeerNo(3));
    for go in [Sim::leave, |sim: &mut Sim, peer| sim.crash(peer, DiskFate::Kept)] {
        let mut sim = world_of(4);
        sim.crash(bo, DiskFate::Kept);
        let players = (0..3000u32).map(|number| PeerId(Hash::of(&number.to_le_bytes()).0)).collect();
        moderate(&mut sim, FOUNDER, Moderation::Ban { players, seconds: None }).unwrap();
        sim.run_for(secs(60));
        sim.restart(bo);
        sim.gets_through(30, bo);
        let mut poll = |second| {
            (second == 3).then(|| go(&mut sim, cy));
            sim.run_for(secs(1));
            let reply = sim.ask(bo, |tag| Request::Collect { tag, what: Data(encode(&Collect::Standings(1))) });
            matches!(reply, Reply::Read { data, .. } if matches!(decode(&data.0), Ok(Standings::Whole(_))))
        };
        assert!((0..60).find(|&second| poll(second)) > Some(3));
        assert_eq!(moderate(&mut sim, bo, None).unwrap().count, 3000);
    }
}
