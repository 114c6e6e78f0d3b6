//! What it means that a founder's key is stolen, through later orders and restarts.

use api::{Moderation, Reply, Request};
use driftmoor_sim::Sim;
use rules::{Action, Erasure};
use stage::scenario::{Direction, DiskFate};
use stage::{FOUNDER, PeerNo};
use wire::Data;

use crate::bans::{ban, is_banned, moderate};
use crate::dismissals::{BO, CY, MAX, MO, expels_its_guest, guest_of, moderated_world, recovery_key, take_over};
use crate::invitations::invitations;
use crate::moderation::appoint;
use crate::telling::{Telling, secs};

fn restart_all(sim: &mut Sim) {
    for peer in sim.peers() {
        sim.crash(peer, DiskFate::Kept);
        sim.restart(peer);
        sim.run_for(secs(10));
    }
    sim.run_for(secs(30));
}

fn knows_of_expulsion(sim: &Sim, peer: PeerNo, guest: PeerNo) -> bool {
    sim.peer(peer).unwrap().knows_of_expulsion(&sim.lineage(guest).unwrap())
}

#[test]
fn a_stolen_founder_who_was_a_moderator_before_is_out() {
    let mut sim = moderated_world();
    take_over(&mut sim, MAX, false);
    take_over(&mut sim, CY, true);
    assert_eq!(moderate(&mut sim, BO, None).unwrap().moderators, [sim.id(MO)]);
    assert!(is_banned(&sim, MAX) && ban(&mut sim, MAX, BO, None).is_err());
}

#[test]
fn a_dismissal_with_an_undo_leaves_the_key_stolen() {
    let mut sim = moderated_world();
    take_over(&mut sim, BO, false);
    let (friend, player) = (guest_of(&mut sim, BO), sim.id(BO));
    take_over(&mut sim, CY, true);
    moderate(&mut sim, CY, Moderation::Appoint { player }).unwrap();
    sim.run_for(secs(15));
    moderate(&mut sim, CY, Moderation::Dismiss { player, undo: true }).unwrap();
    restart_all(&mut sim);
    assert!(is_banned(&sim, BO) && !is_banned(&sim, friend));
    sim.gets_through(60, friend);
}

#[test]
fn a_stolen_key_that_is_the_founder_again_is_told_that_it_cannot_expel_and_its_thiefs_victim_stays_in() {
    let mut sim = moderated_world();
    take_over(&mut sim, BO, false);
    let victim = guest_of(&mut sim, BO);
    assert!(expels_its_guest(&mut sim, BO));
    take_over(&mut sim, CY, true);
    let key = sim.id(BO).to_string();
    moderate(&mut sim, CY, Moderation::Unban { key }).unwrap();
    sim.gets_through(90, BO);
    take_over(&mut sim, BO, false);
    let is_told = !expels_its_guest(&mut sim, BO);
    restart_all(&mut sim);
    assert!(is_told && sim.peers().all(|peer| !knows_of_expulsion(&sim, peer, victim)));
}

#[test]
fn a_pending_plain_takeover_from_a_second_founder_is_not_called_one_from_a_thief() {
    let mut sim = moderated_world();
    take_over(&mut sim, BO, false);
    [FOUNDER, MO, MAX, BO].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(15));
    let mut ask = |stolen| moderate(&mut sim, CY, Moderation::TakeOver { key: recovery_key(), stolen });
    assert!(ask(false).unwrap().is_takeover_pending);
    assert!(ask(true).unwrap_err().contains("without --stolen"));
}

#[test]
fn an_outranked_takeover_accuses_nobody_when_its_heir_takes_over_again() {
    // The heir has missed the takeover from the first key, or that from a second.
    for (innocent, stolen) in [(FOUNDER, true), (FOUNDER, false), (MAX, true)] {
        let mut sim = moderated_world();
        if innocent != FOUNDER {
            take_over(&mut sim, innocent, false);
        }
        let troll = guest_of(&mut sim, innocent);
        assert!(expels_its_guest(&mut sim, innocent));
        let cut = sim.partition(&[CY], Direction::Both);
        sim.run_for(secs(15));
        take_over(&mut sim, BO, false);
        take_over(&mut sim, CY, true);
        sim.mend(cut);
        let founder = Some(sim.id(BO));
        sim.within(90, "it is outranked", |sim| moderate(sim, CY, None).unwrap().founder == founder);
        take_over(&mut sim, CY, stolen);
        for _ in 0..2 {
            sim.run_for(secs(30));
            assert_eq!([innocent, BO].map(|peer| is_banned(&sim, peer)), [false, stolen]);
            assert!([FOUNDER, MO, CY].into_iter().all(|peer| knows_of_expulsion(&sim, peer, troll)));
            restart_all(&mut sim);
        }
    }
}

#[test]
#[should_panic(expected = "known issue 1589: the erased name is still listed")]
fn the_erased_name_of_an_absent_player_leaves_the_lists_of_invites() {
    let mut sim = Sim::story("peers.online = 4");
    appoint(&mut sim, MO);
    let troll = guest_of(&mut sim, BO);
    sim.run_for(secs(30));
    let listed = |sim: &mut Sim| invitations(sim, FOUNDER, BO).remove(0).guests.remove(0).name;
    let (name, player) = (listed(&mut sim).unwrap(), sim.id(troll));
    let cells = [sim.cell_of(troll).unwrap(), peer::genesis::home_of(sim.population().world(), sim.id(BO))];
    sim.crash(troll, DiskFate::Kept);
    sim.run_for(secs(15));
    for cell in cells {
        let action = Action::Erase { what: Erasure::Name { player }, old: Data::default() };
        let reply = sim.ask(MO, |tag| Request::Intervene { tag, cell, action, nonce: None });
        assert!(matches!(reply, Reply::Posted { .. }), "{reply:?}");
    }
    sim.run_for(secs(60));
    assert!(listed(&mut sim) != Some(name), "known issue 1589: the erased name is still listed");
}

fn dismiss_and_undo(sim: &mut Sim, moderator: PeerNo) {
    let player = sim.id(moderator);
    moderate(sim, FOUNDER, Moderation::Dismiss { player, undo: true }).unwrap();
    sim.run_for(secs(5));
}

#[test]
#[should_panic(expected = "known issue 1646: the ban has ended")]
fn an_undone_lift_stays_undone_when_its_signer_takes_over() {
    let mut sim = moderated_world();
    ban(&mut sim, FOUNDER, CY, None).unwrap();
    sim.run_for(secs(5));
    let key = sim.id(CY).to_string();
    moderate(&mut sim, MO, Moderation::Unban { key }).unwrap();
    sim.run_for(secs(5));
    dismiss_and_undo(&mut sim, MO);
    assert!(is_banned(&sim, CY));
    take_over(&mut sim, MO, false);
    sim.run_for(secs(30));
    assert!(is_banned(&sim, CY), "known issue 1646: the ban has ended");
}

#[test]
#[should_panic(expected = "known issue 1642: the ban is back")]
fn so_does_an_undone_ban() {
    let mut sim = moderated_world();
    ban(&mut sim, MO, CY, None).unwrap();
    dismiss_and_undo(&mut sim, MO);
    assert!(!is_banned(&sim, CY));
    take_over(&mut sim, MO, false);
    sim.run_for(secs(30));
    assert!(!is_banned(&sim, CY), "known issue 1642: the ban is back");
}

#[test]
#[should_panic(expected = "known issue 1641: it is still a moderator")]
fn a_first_key_that_is_declared_stolen_is_no_moderator() {
    let mut sim = moderated_world();
    take_over(&mut sim, BO, false);
    let player = sim.id(FOUNDER);
    moderate(&mut sim, BO, Moderation::Appoint { player }).unwrap();
    sim.run_for(secs(15));
    moderate(&mut sim, BO, Moderation::DisownFirstKey { key: recovery_key() }).unwrap();
    sim.run_for(secs(30));
    let moderators = moderate(&mut sim, BO, None).unwrap().moderators;
    assert!(!moderators.contains(&player), "known issue 1641: it is still a moderator");
}
