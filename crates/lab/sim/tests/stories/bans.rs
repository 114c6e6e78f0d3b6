//! Moderators, and keys that are shut out while their invite stays open.

use api::{Admission, BanList, InviteOptions, Moderation, Reply, Request};
use driftmoor_sim::Sim;
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{Hash, PeerId};

use crate::invitations::{admit, invite, is_served, seats};
use crate::telling::{Telling, busy_world, is_saved, secs};

pub fn moderate(sim: &mut Sim, by: PeerNo, change: impl Into<Option<Moderation>>) -> Result<BanList, String> {
    match sim.ask(by, |tag| Request::Moderate { tag, change: change.into(), nonce: None }) {
        Reply::Bans { list, .. } => Ok(list),
        Reply::Error { message, .. } => Err(message),
        other => panic!("{other:?}"),
    }
}

pub fn ban(sim: &mut Sim, by: PeerNo, player: PeerNo, seconds: Option<u32>) -> Result<BanList, String> {
    moderate(sim, by, Moderation::Ban { players: vec![sim.id(player)], seconds })
}

pub fn is_banned(sim: &Sim, peer: PeerNo) -> bool {
    matches!(sim.admission(peer), Admission::Banned { .. })
}

#[test]
fn a_banned_key_loses_its_play_and_its_seats_by_any_invite_and_its_link_stays_open() {
    let mut sim = busy_world("peers.online = 14");
    let [link, other] = [(); 2].map(|()| invite(&mut sim, FOUNDER, InviteOptions::default()));
    let (rogue, absent) = (admit(&mut sim, &link), PeerNo(13));
    [PeerNo(11), PeerNo(12), absent].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.within(30, "it is recruited", |sim| seats(sim, &[rogue]) > 0);
    let cell = sim.cell_of(rogue).unwrap();
    ban(&mut sim, FOUNDER, rogue, None).unwrap();
    sim.within(60, "it is out", |sim| is_banned(sim, rogue) && seats(sim, &[rogue]) == 0);
    assert!(!is_saved(sim.say(rogue, "let me in")));
    admit(&mut sim, &link);

    sim.crash(FOUNDER, DiskFate::Kept);
    sim.restart(absent);
    sim.crash(rogue, DiskFate::Empty);
    sim.restart_with(rogue, other);
    sim.within(30, "it is told again", |sim| is_banned(sim, rogue));
    sim.run_for(secs(10));
    assert!(!is_served(&mut sim, rogue, cell));
    assert_eq!(moderate(&mut sim, absent, None).unwrap().count, 1);

    sim.restart(FOUNDER);
    let key = format!("{:.8}", sim.id(rogue)).to_uppercase();
    assert_eq!(moderate(&mut sim, FOUNDER, Moderation::Unban { key }).unwrap().count, 0);
    sim.gets_through(60, rogue);
    sim.assert_promises_kept();
}

#[test]
fn a_ban_for_a_time_ends_by_itself() {
    let (mut sim, rogue) = (busy_world("peers.online = 12"), PeerNo(11));
    ban(&mut sim, FOUNDER, rogue, Some(90)).unwrap();
    sim.run_for(secs(80));
    assert!(is_banned(&sim, rogue) && !is_saved(sim.say(rogue, "let me in")));
    sim.gets_through(25, rogue);
    sim.assert_promises_kept();
}

#[test]
fn a_moderator_bans_until_it_is_dismissed_and_its_bans_stay_unless_they_are_undone() {
    for undo in [false, true] {
        let (mut sim, moderator, rogue) = (Sim::story("peers.online = 12"), PeerNo(10), PeerNo(11));
        let player = sim.id(moderator);
        ban(&mut sim, moderator, rogue, None).unwrap_err();
        moderate(&mut sim, moderator, Moderation::Appoint { player }).unwrap_err();
        moderate(&mut sim, FOUNDER, Moderation::Appoint { player }).unwrap();
        sim.within(30, "it may ban", |sim| ban(sim, moderator, rogue, None).is_ok());
        ban(&mut sim, moderator, FOUNDER, None).unwrap_err();
        // Long enough for all its connections to close.
        sim.run_for(secs(60));
        assert!(is_banned(&sim, rogue));

        moderate(&mut sim, FOUNDER, Moderation::Dismiss { player, undo }).unwrap();
        sim.run_for(secs(60));
        ban(&mut sim, moderator, PeerNo(9), None).unwrap_err();
        assert!(sim.peers().all(|peer| moderate(&mut sim, peer, None).unwrap().count == u32::from(!undo)));
        assert_eq!(is_saved(sim.say(rogue, "let me in")), undo);
    }
}

#[test]
fn a_hundred_thousand_bans_reach_everybody_and_hold_up_no_newcomer() {
    let mut sim = Sim::story("peers.online = 6");
    let players = (0..100_000u32).map(|number| PeerId(Hash::of(&number.to_le_bytes()).0)).collect();
    moderate(&mut sim, FOUNDER, Moderation::Ban { players, seconds: None }).unwrap();
    sim.run_for(secs(20));
    let newcomer = sim.join(PeerNo(1));
    sim.gets_through(3, newcomer);
    sim.run_for(secs(180));
    assert!(sim.peers().all(|peer| moderate(&mut sim, peer, None).unwrap().count == 100_000));
    sim.assert_promises_kept();
}

#[test]
fn a_banned_reader_is_told_why_at_once() {
    let (mut sim, player) = (Sim::story("peers.online = 14"), PeerNo(13));
    ban(&mut sim, FOUNDER, player, None).unwrap();
    sim.run_for(secs(30));
    let (asked, reply) = (sim.now(), sim.ask(player, |tag| Request::Peek { tag, cell: None }));
    assert!(matches!(&reply, Reply::Error { message, .. } if message.contains("banned")), "{reply:?}");
    assert!(sim.now() - asked < secs(1));
}
