//! The news of an expulsion, against peers that would hold it up or drown it.

use std::time::Duration;

use api::{Reply, Request};
use driftmoor_sim::{Sim, Verdict};
use stage::scenario::{Direction, DiskFate};
use stage::{FOUNDER, PeerNo};
use wire::{Blob, CellId, Hash, Identity, Lane, Lineage, MAX_DEPTH, Packet, PeerId};

use crate::small_worlds::{founded, until_every_group_has, world_of};
use crate::telling::{Telling, secs};

/// `Frame::Message`, and `Message::Admission`.
const ADMISSION_TALK: (u8, u8) = (0, 15);

fn expel(sim: &mut Sim, by: PeerNo, guest: PeerNo) -> Lineage {
    let lineage = sim.lineage(guest).unwrap();
    let (maker, invite, guest) = (lineage.inviter().unwrap().peer(), lineage.branch().unwrap(), Some(lineage.peer()));
    assert!(matches!(sim.ask(by, |tag| Request::Expel { tag, maker, invite, guest }), Reply::Invitations { .. }));
    lineage
}

fn knows(sim: &Sim, peer: PeerNo, expelled: &Lineage) -> bool {
    sim.peer(peer).is_some_and(|peer| peer.knows_of_expulsion(expelled))
}

#[test]
fn a_peer_that_keeps_asking_finds_the_cells_that_it_has_taken_over_from_the_only_voter() {
    for delay_ms in 4..=14 {
        let mut sim = founded(delay_ms, 9);
        (0..9).for_each(|cell| _ = sim.audit_of(FOUNDER, CellId(cell)));
        // The guest has stayed longer before, so it votes alone.
        let guest = sim.join(FOUNDER);
        sim.run_for(secs(200));
        sim.leave(guest);
        sim.restart(guest);
        sim.peers().for_each(|peer| sim.condition(peer, |line| line.delay = Duration::from_millis(delay_ms)));
        sim.run_for(secs(5));
        until_every_group_has(&mut sim, 1);
        assert_eq!(sim.voters(CellId(0)), [guest]);

        for step in 0..160 {
            if step == 40 {
                expel(&mut sim, FOUNDER, guest);
            }
            sim.request(FOUNDER, Request::Audit { tag: 1_000_000 + step, cell: CellId(step % 9) });
            sim.run_for(secs(1) / 20);
        }
        (0..9).for_each(|cell| _ = sim.audit_of(FOUNDER, CellId(cell)));
    }
}

#[test]
fn an_expelled_peer_cannot_keep_the_news_from_a_friend_who_was_offline() {
    for seed in 1..=3 {
        let mut sim = Sim::story(&format!("seed = {seed}\npeers.online = 14"));
        let (rogue, friend) = (PeerNo(13), PeerNo(5));
        sim.leave(friend);
        let expelled = expel(&mut sim, FOUNDER, rogue);
        sim.run_for(secs(20));
        sim.intercept(move |_, from, _, packet| {
            if from == rogue && peer::hostile::tells_of_expulsions(&packet.head) {
                Verdict::Drop
            } else {
                Verdict::Pass
            }
        });

        sim.restart(friend);
        let (began, digest) = (sim.now(), wire::encode(&(ADMISSION_TALK, 2u8, Some(Hash([1; 32])))));
        while !knows(&sim, friend, &expelled) {
            assert!(sim.now() - began < secs(10), "the friend has not heard");
            sim.inject(rogue, friend, Packet { lane: Lane::Prompt, head: digest.clone(), body: Blob::default() });
            sim.run_for(secs(201) / 1000);
        }
    }
}

/// One peer's expulsions of nobody. A full set drops its highest, so in this order each is news.
fn spam(sim: &Sim, spammer: PeerNo, depth: usize, count: u32) -> Vec<Packet> {
    let (me, key) = (sim.population().identity(spammer), Identity::from_secret([1; 32]));
    // It invites itself over and over, which costs no work.
    let mut maker = sim.lineage(spammer).unwrap();
    while maker.depth() < depth {
        maker = maker.admit(sim.population().world(), maker.grant(&me, key.id()), &key, me.id()).unwrap();
    }
    let mut invites: Vec<_> = (0..count).map(|number| PeerId(Hash::of(&number.to_le_bytes()).0)).collect();
    invites.sort_by_key(|&invite| std::cmp::Reverse(maker.branch_of(invite)));
    let sign = |&invite: &PeerId| {
        let signature = me.sign("driftmoor expulsion", &wire::encode(&(maker.branch_of(invite), None::<PeerId>)));
        (maker.chain(), invite, None::<PeerId>, me.id(), signature)
    };
    let as_news = |invites: &[PeerId]| {
        let head = wire::encode(&(ADMISSION_TALK, 4u8, Vec::from_iter(invites.iter().map(sign)), true));
        Packet { lane: Lane::Bulk, head, body: Blob::default() }
    };
    // Only one of the longest fits a message.
    invites.chunks(if depth == MAX_DEPTH { 1 } else { count as usize / 200 }).map(as_news).collect()
}

#[test]
fn a_flood_of_expulsions_fills_no_uplink_or_disk_and_holds_up_no_true_one() {
    for (depth, count) in [(MAX_DEPTH, 200), (0, 1400), (MAX_DEPTH, 1200)] {
        let mut sim = Sim::story("peers.online = 10\nworld.cells_per_peer = 1");
        let (spammer, rogue) = (PeerNo(9), PeerNo(8));
        let others = sim.all_but(&[spammer, rogue]);
        let sent = |sim: &Sim| others.iter().map(|&it| sim.peer(it).unwrap().usage().bytes_sent).sum::<u64>();
        let (began, before, mut expelled) = (sim.now(), sent(&sim), None);
        let packets = spam(&sim, spammer, depth, count);
        for (left, packet) in (1..=packets.len()).rev().zip(packets) {
            sim.inject(spammer, PeerNo(3), packet);
            sim.run_for(secs(1) / 10);
            if left == 80 {
                expelled = Some(expel(&mut sim, FOUNDER, rogue));
            }
        }
        let kbit = (sent(&sim) - before) * 8 / (sim.now() - began).as_millis() as u64 / others.len() as u64;
        let records = sim.shelf(PeerNo(3), CellId(u32::MAX));
        let largest = records.iter().map(|(_, value)| value.len()).max().unwrap();
        println!("each peer sends {kbit} kbit/s, and the largest record has {largest} bytes");
        // Each is stored with its signature and two keys.
        assert!(count <= 1024 || largest > 1024 * 128, "the set has not filled");
        assert!(kbit < 500 && largest < 1 << 20);
        assert!(others.iter().all(|peer| knows(&sim, *peer, expelled.as_ref().unwrap())));
    }
}

#[test]
fn an_expulsion_that_would_undo_one_of_its_signers_own_is_refused_and_another_signers_is_not() {
    let mut sim = Sim::story("peers.online = 10\nworld.cells_per_peer = 0.1");
    let (inviter, first, last) = (PeerNo(3), PeerNo(8), PeerNo(9));
    let guest = sim.join(inviter);
    sim.gets_through(20, guest);
    let first = expel(&mut sim, FOUNDER, first);
    for packet in spam(&sim, FOUNDER, 0, 1023) {
        sim.inject(inviter, FOUNDER, packet);
        sim.run_for(secs(1) / 10);
    }
    sim.run_for(secs(60));

    let last = sim.lineage(last).unwrap();
    let (maker, invite) = (last.inviter().unwrap().peer(), last.branch().unwrap());
    let reply = sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest: Some(last.peer()) });
    assert!(matches!(&reply, Reply::Error { message, .. } if message.contains("keeps no more")), "{reply:?}");
    assert!(knows(&sim, FOUNDER, &first) && !knows(&sim, FOUNDER, &last));

    let guest = expel(&mut sim, inviter, guest);
    sim.within(10, "the founder has heard", |sim| knows(sim, FOUNDER, &guest));
}

#[test]
fn a_player_who_looked_before_the_news_came_is_still_told_that_it_is_expelled() {
    let mut sim = crate::small_worlds::world_of(2);
    let guest = PeerNo(1);
    sim.run_for(secs(10));
    sim.leave(guest);
    expel(&mut sim, FOUNDER, guest);
    sim.leave(FOUNDER);
    sim.restart(guest);
    assert!(matches!(sim.ask(guest, |tag| Request::Look { tag }), Reply::Look { .. }), "the scene is not set");
    sim.restart(FOUNDER);
    sim.within(30, "the guest has heard", |sim| matches!(sim.admission(guest), api::Admission::Expelled { .. }));
    let since = sim.now();
    sim.request(guest, Request::Look { tag: 99 });
    sim.run_for(secs(12));
    assert!(sim.was_told(guest, since, |reply| matches!(reply, Reply::Error { tag: Some(99), .. })));
}

/// The founder is online alone, and expels the only guest of an invite. Returns whether it refuses a new key of that invite.
fn refuses_a_new_key_at_once(uses: Option<u32>, is_withdrawn: bool) -> bool {
    let mut sim = crate::small_worlds::world_of(3);
    let options = api::InviteOptions { uses, ..Default::default() };
    let Reply::Invite { invite, .. } = sim.ask(FOUNDER, |tag| Request::Invite { tag, options }) else { panic!() };
    let (invite, mut rogue) = (invite.parse::<wire::Invite>().unwrap(), FOUNDER);
    let tape = sim.record(|sim| rogue = sim.join_with(invite.clone()));
    sim.gets_through(20, rogue);
    // The other half of the invite's key, which its cell gives to each guest.
    let stub = tape.iter().find_map(|(.., packet)| peer::hostile::stub_in(&packet.head)).unwrap();
    let (maker, key) = (sim.lineage(FOUNDER).unwrap(), Identity::from_secret([9; 32]).id());
    let new_key = stub.admit(sim.population().world(), &maker, invite.code, key).unwrap();
    if is_withdrawn {
        sim.ask(FOUNDER, |tag| Request::Withdraw { tag, maker: maker.peer(), invite: new_key.branch().unwrap() });
    }
    sim.run_for(secs(10));
    let lineage = sim.lineage(rogue).unwrap();
    sim.all_but(&[FOUNDER, rogue]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.pause(rogue);
    let (maker, invite, guest) = (maker.peer(), lineage.branch().unwrap(), Some(lineage.peer()));
    let reply = sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest });
    assert!(matches!(reply, Reply::Invitations { is_complete: false, .. }), "the scene is not set: {reply:?}");
    knows(&sim, FOUNDER, &new_key)
}

#[test]
fn the_only_guest_of_an_invite_that_admits_no_more_goes_with_its_branch_while_the_makers_home_is_silent() {
    assert!(refuses_a_new_key_at_once(Some(1), false));
    assert!(refuses_a_new_key_at_once(None, true));
}

#[test]
fn so_does_that_of_an_open_one() {
    assert!(refuses_a_new_key_at_once(None, false), "a new key plays");
}

#[test]
fn a_fellow_guest_who_came_while_the_signer_was_away_is_not_expelled_with_one_who_seems_the_only_one() {
    for uses in [None, Some(2)] {
        let mut sim = crate::small_worlds::world_of(3);
        let options = api::InviteOptions { uses, ..Default::default() };
        let Reply::Invite { invite, .. } = sim.ask(FOUNDER, |tag| Request::Invite { tag, options }) else { panic!() };
        let rogue = sim.join_with(invite.parse().unwrap());
        sim.gets_through(20, rogue);
        sim.run_for(secs(10));
        sim.crash(FOUNDER, DiskFate::Kept);
        let fellow = sim.join_with(invite.parse().unwrap());
        sim.gets_through(40, fellow);
        let fellows = sim.lineage(fellow).unwrap();
        // Its log is to stay behind.
        sim.all_but(&[FOUNDER, rogue]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        sim.intercept(|_, _, _, it| if peer::hostile::is_of_a_group(&it.head) { Verdict::Drop } else { Verdict::Pass });
        sim.restart(FOUNDER);
        sim.run_for(secs(10));
        let expelled = expel(&mut sim, FOUNDER, rogue);
        assert!(knows(&sim, FOUNDER, &expelled) && !knows(&sim, FOUNDER, &fellows));
    }
}

#[test]
fn one_who_came_while_the_signer_was_cut_off_waits_for_the_makers_home_helps_it_to_answer_and_plays_on() {
    let (mut sim, friends) = (world_of(8), [1, 2, 3, 4, 5, 6, 7].map(PeerNo));
    let invite = sim.invite(FOUNDER);
    let rogue = sim.join_with(invite.clone());
    sim.gets_through(20, rogue);
    sim.run_for(secs(10));
    let cut = sim.partition(&[FOUNDER], Direction::Both);
    let fellow = sim.join_with(invite);
    sim.gets_through(40, fellow);
    let expelled = expel(&mut sim, FOUNDER, rogue);
    let home = peer::genesis::home_of(sim.population().world(), sim.id(FOUNDER));
    sim.run_for(secs(60));
    sim.judge();
    assert!(sim.voters(home).contains(&fellow), "the scene is not set");
    let absent = sim.majority_of(home, &[FOUNDER, fellow, rogue]);
    absent.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    sim.mend(cut);
    sim.within(60, "it waits", |sim| sim.admission(fellow) == api::Admission::Applying { cell: home, queued: None });
    sim.run_for(secs(20));

    // With these, a majority needs the fellow's vote.
    let needed = 2 * absent.len() - sim.voters(home).len();
    absent[..needed].iter().for_each(|&peer| sim.restart(peer));
    sim.within(60, "it is let in again", |sim| sim.admission(fellow) == api::Admission::Admitted);
    absent[needed..].iter().for_each(|&peer| sim.restart(peer));
    // The fellow's save needs none of these, and can be over before they have shaken hands with anybody.
    let (late, running): (Vec<PeerNo>, Vec<_>) = friends.iter().partition(|it| absent[needed..].contains(it));
    let since = sim.now();
    sim.gets_through(60, fellow);
    assert!(running.iter().all(|&peer| knows(&sim, peer, &expelled)));
    let left = secs(1).saturating_sub(sim.now() - since);
    assert!(sim.run_until(left, |sim| late.iter().all(|&peer| knows(sim, peer, &expelled))));
    sim.assert_promises_kept();
}

#[test]
fn an_expulsion_that_a_full_disk_cannot_keep_says_so_and_can_be_repeated() {
    for full_for in [0, 10] {
        let (mut sim, guest) = (world_of(4), PeerNo(3));
        let lineage = sim.lineage(guest).unwrap();
        let (maker, invite) = (lineage.inviter().unwrap().peer(), lineage.branch().unwrap());
        sim.condition(FOUNDER, |disk| disk.disk_full = true);
        sim.run_for(secs(full_for));
        let expulsion = Request::Expel { tag: 1 << 20, maker, invite, guest: Some(lineage.peer()) };
        for request in [expulsion, Request::Invitations { tag: 1 << 21, maker }] {
            let asked = sim.now();
            sim.request(FOUNDER, request);
            let says_why = |it: &Reply| matches!(it, Reply::Error { message, .. } if message.contains("disk is full"));
            sim.within(10, "the owner is told why", |sim| sim.was_told(FOUNDER, asked, says_why));
            sim.run_for(secs(1));
        }
        sim.condition(FOUNDER, |_| ());
        sim.run_for(secs(5));
        expel(&mut sim, FOUNDER, guest);
        sim.crash(FOUNDER, DiskFate::UnsyncedLost);
        sim.restart(FOUNDER);
        assert!(knows(&sim, FOUNDER, &lineage));
    }
}
