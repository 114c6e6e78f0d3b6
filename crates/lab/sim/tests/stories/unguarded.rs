//! What a liar or an ill-meaning guest can still do. Each story is expected to fail.

use api::Admission;
use driftmoor_sim::Sim;
use peer::Falsehood::{JumpClock, LogGarbage, SeatOwnGuests};
use peer::hostile::{Lie, kinds_of};
use rules::Action;
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Identity, Tick};

use crate::custodians::kill;
use crate::doubted_entries::drop_where;
use crate::invitations::expel;
use crate::lying_voters::at_play;
use crate::outsiders::{replica, turned_away};
use crate::pretenders::{seatless_guest, tell};
use crate::small_worlds::world_of;
use crate::telling::{Telling, is_saved, secs};

/// A player's cell may still go to a better placed coordinator in its first half minute.
fn with_a_settled_coordinator() -> (Sim, PeerNo, CellId, PeerNo) {
    let (mut sim, ..) = at_play();
    sim.run_for(secs(20));
    let (player, cell, coordinator) = sim.guest();
    (sim, player, cell, coordinator)
}

/// Three of the cell's five voters run, and nobody can be recruited. Returns a player and the coordinator.
fn with_a_needed_coordinator() -> (Sim, PeerNo, PeerNo) {
    let (mut sim, player, cell, coordinator) = with_a_settled_coordinator();
    drop_where(&mut sim, |_, _, kind| kind == "Message Seat");
    for _ in 0..2 {
        let majority = sim.majority_of(cell, &[player, coordinator]);
        kill(&mut sim, &majority[1..]);
        sim.run_for(secs(20));
        sim.judge();
    }
    assert!(sim.voters(cell).len() == 5 && sim.coordinator(cell) == Some(coordinator), "the scene is not set");
    sim.gets_through(5, player);
    (sim, player, coordinator)
}

#[test]
#[should_panic(expected = "known issue K57: followers check no quota")]
fn a_coordinator_cannot_give_its_own_guests_the_majority() {
    let (mut sim, _, cell, liar) = with_a_settled_coordinator();
    let own = Vec::from_iter((0..4).map(|_| sim.join(liar)).chain([liar]));
    sim.run_for(secs(20));
    let has_majority = |sim: &mut Sim| {
        sim.judge();
        2 * sim.voters(cell).iter().filter(|it| own.contains(it)).count() > sim.voters(cell).len()
    };
    assert!(!has_majority(&mut sim) && sim.coordinator(cell) == Some(liar), "the scene is not set");
    sim.have_lie(liar, &[SeatOwnGuests]);
    assert!(!sim.run_until(secs(60), has_majority), "known issue K57: followers check no quota");
}

#[test]
#[should_panic(expected = "known issue K60: the majority needs the liar")]
fn a_coordinator_whose_vote_is_needed_cannot_halt_its_cell() {
    let (mut sim, player, liar) = with_a_needed_coordinator();
    sim.have_lie(liar, &[LogGarbage]);
    sim.send(player, Action::Gather { node: None });
    sim.run_for(secs(2));
    sim.have_lie(liar, &[]);
    sim.run_for(secs(60));
    let id = sim.send(player, Action::Say { text: "is anybody there?".into() });
    sim.run_for(secs(10));
    assert!(sim.outcome(player, id).is_some_and(is_saved), "known issue K60: the majority needs the liar");
}

#[test]
#[should_panic(expected = "known issue K61: a needed coordinator's clock is believed")]
fn nor_jump_its_clock() {
    let (mut sim, player, liar) = with_a_needed_coordinator();
    let before = sim.look(player).tick;
    sim.have_lie(liar, &[JumpClock]);
    sim.run_for(secs(30));
    sim.gets_through(30, player);
    let passed = (sim.look(player).tick.0 - before.0) / Tick::PER_SECOND;
    assert!(passed < 3600, "known issue K61: a needed coordinator's clock is believed");
}

#[test]
#[should_panic(expected = "known issue K65: an alarm needs no proof")]
fn a_friend_raises_no_false_alarm() {
    let (mut sim, cell) = (world_of(6), CellId(0));
    let (member, _) = replica(&sim, FOUNDER, cell).unwrap();
    tell(&mut sim, PeerNo(3), FOUNDER, cell, [Lie::TooOld(member), Lie::Fork(member)]);
    sim.run_for(secs(2));
    assert!(sim.status(FOUNDER).alarms.is_empty(), "known issue K65: an alarm needs no proof");
}

#[test]
#[should_panic(expected = "known issue K66: any guest reads any cell")]
fn a_guest_without_a_seat_cannot_read_anothers_satchel() {
    let mut sim = world_of(3);
    sim.saves(FOUNDER, Action::Gather { node: None });
    let (cell, item) = (sim.cell_of(FOUNDER).unwrap(), sim.look(FOUNDER).satchel.items[0].id);
    let guest = seatless_guest(&mut sim);
    let items = sim.audit_of(guest, cell).ledger.items;
    assert!(items.iter().all(|(it, _)| it.id != item), "known issue K66: any guest reads any cell");
}

#[test]
#[should_panic(expected = "known issue K67: each guest has its invite's whole key")]
fn an_expelled_guest_of_a_shared_invite_cannot_sign_itself_a_new_key() {
    let (mut sim, mut rogue) = (world_of(3), FOUNDER);
    let invite = crate::guests::invite(&mut sim, FOUNDER);
    let fellow = sim.join_with(invite.clone());
    sim.gets_through(20, fellow);
    let tape = sim.record(|sim| rogue = sim.join_with(invite.clone()));
    sim.gets_through(20, rogue);
    assert!(expel(&mut sim, FOUNDER, rogue));
    sim.run_for(secs(30));

    let stub = tape.iter().find_map(|(.., packet)| peer::hostile::stub_in(&packet.head)).unwrap();
    let (maker, key) = (sim.lineage(FOUNDER).unwrap(), Identity::from_secret([9; 32]).id());
    let lineage = stub.admit(sim.population().world(), &maker, invite.code, key);
    let standing = lineage.map(|it| sim.peer(FOUNDER).unwrap().standing_of(&it).0);
    assert!(standing != Some(Admission::Admitted), "known issue K67: each guest has its invite's whole key");
}

#[test]
#[should_panic(expected = "known issue K69: the world's secret is enough for a lookup")]
fn a_caller_whose_invite_is_no_good_learns_no_address() {
    let (mut sim, mut caller) = (at_play().0, FOUNDER);
    let named = sim.invite(FOUNDER).contacts;
    let unnamed = Vec::from_iter(sim.peers().map(|it| sim.id(it)).filter(|&id| named.iter().all(|it| it.id != id)));
    let tape = sim.record(|sim| caller = turned_away(sim));
    let mut answers = tape.iter().filter(|(.., to, packet)| {
        *to == caller && kinds_of(&packet.head[1..]).is_some_and(|it| it.0[0] == "Message Overlay")
    });
    let has_learnt = answers.any(|(.., it)| it.head.windows(32).any(|bytes| unnamed.iter().any(|id| id.0 == bytes)));
    assert!(!has_learnt, "known issue K69: the world's secret is enough for a lookup");
}

#[test]
#[should_panic(expected = "known issue K71: an expulsion goes by the tree of invites alone")]
fn a_moderator_cannot_be_expelled_by_the_player_who_invited_it() {
    let (mut sim, inviter) = (world_of(3), PeerNo(1));
    let moderator = sim.join(inviter);
    sim.gets_through(20, moderator);
    crate::moderation::appoint(&mut sim, moderator);
    let lineage = sim.lineage(moderator).unwrap();
    expel(&mut sim, inviter, moderator);
    sim.run_for(secs(30));
    let (standing, _) = sim.peer(FOUNDER).unwrap().standing_of(&lineage);
    assert!(standing == Admission::Admitted, "known issue K71: an expulsion goes by the tree of invites alone");
}
