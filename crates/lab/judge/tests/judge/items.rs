//! Promise 3: every avatar and item is in exactly one place.

use api::{Outbound, Outcome};
use driftmoor_judge::Kind::*;
use driftmoor_judge::{Happening, Life};
use game::Game;
use rules::{Action, Avatar, Driftmoor, Effects, ItemId};
use wire::{ActionId, CellId, Hash};

use crate::lab::*;

fn gather(lab: &mut Lab, peer: u8) -> ItemId {
    lab.act(peer, &GATHER);
    let cell = lab.watching[&peer];
    lab.cell(cell).game.satchel(key(peer)).unwrap().items.last().unwrap().id
}

/// Puts `avatar` in the place of its player's present one, without an event.
fn swap(lab: &mut Lab, cell: CellId, avatar: Avatar) {
    let (game, out) = (&mut lab.cell(cell).game, &mut Effects::default());
    game.depart(avatar.player(), cell, out);
    game.arrive(avatar, cell, None, false, out);
}

fn log_off(lab: &mut Lab, peer: u8, cell: CellId) {
    lab.life([peer], Life::Stopped);
    let left = lab.change(cell, None, |game, out| game.set_present(key(peer), false, out));
    lab.broadcast(cell, &left);
}

#[test]
fn an_avatar_lands_with_what_it_departed_with() {
    twins(&[Vanished], |lab, wrong| {
        gather(lab, ADA);
        let avatar = lab.depart(ADA, THERE);
        lab.arrive(&if wrong { Avatar::new(key(ADA), "") } else { avatar }, HERE, THERE);
        lab.view(ADA, THERE);
    });
}

#[test]
fn an_item_dropped_before_a_border_does_not_also_cross_it() {
    twins(&[Duplicated], |lab, wrong| {
        let item = gather(lab, ADA);
        let early = lab.cell(HERE).game.clone().depart(key(ADA), THERE, &mut Effects::default()).unwrap();
        lab.act(ADA, &Action::Drop { item });
        let avatar = lab.depart(ADA, THERE);
        lab.arrive(if wrong { &early } else { &avatar }, HERE, THERE);
        lab.view(ADA, THERE);
    });
}

#[test]
fn an_item_in_two_places_is_caught_even_if_both_are_gone_by_the_end() {
    twins(&[Duplicated], |lab, wrong| {
        let (item, build) = (gather(lab, ADA), rules::Design::all().next().unwrap());
        let build = Action::Build { design: build, at: None, inscription: Default::default() };
        let early = lab.cell(HERE).game.clone().depart(key(ADA), THERE, &mut Effects::default()).unwrap();
        lab.act(ADA, &Action::Drop { item });
        lab.act(BOB, &Action::PickUp { item });
        lab.act(BOB, &build);
        let avatar = lab.depart(ADA, THERE);
        lab.arrive(if wrong { &early } else { &avatar }, HERE, THERE);
        lab.view(ADA, THERE);
        if wrong {
            lab.act(ADA, &build);
        }
    });
}

#[test]
fn a_transfer_is_not_aborted_after_its_avatar_departed() {
    twins(&[Duplicated], |lab, wrong| {
        let avatar = lab.depart(ADA, THERE);
        let lands = if wrong { HERE } else { THERE };
        lab.arrive(&avatar, HERE, lands);
        lab.view(ADA, lands);
    });
}

#[test]
fn an_avatar_is_not_in_two_cells_at_the_end() {
    twins(&[Duplicated], |lab, wrong| {
        log_off(lab, ADA, HERE);
        if wrong {
            lab.arrive(&Avatar::new(key(ADA), ""), HERE, THERE);
        }
    });
}

#[test]
fn a_delivery_that_is_repeated_changes_nothing() {
    twins(&[Duplicated], |lab, wrong| {
        lab.join(CY, THERE);
        gather(lab, ADA);
        let avatar = lab.depart(ADA, THERE);
        lab.arrive(&avatar, HERE, THERE);
        lab.view(ADA, THERE);
        lab.cross(ADA, HERE);
        if wrong {
            // The ghost leaves again, so that the final audit alone would miss it.
            lab.arrive(&avatar, HERE, THERE);
            let gone = lab.change(THERE, None, |game, out| _ = game.depart(key(ADA), CellId(3), out));
            lab.broadcast(THERE, &gone);
        }
    });
}

#[test]
fn an_avatar_that_departed_is_somewhere_unless_its_destination_is_frozen() {
    twins(&[Vanished], |lab, wrong| {
        lab.depart(ADA, THERE);
        if !wrong {
            let now = lab.now;
            (0..5).for_each(|host| lab.recorder(host).replica_gone(now, THERE));
        }
    });
}

#[test]
fn a_transfer_may_hang_if_either_end_is_bound_by_promises() {
    for end in [HERE, THERE] {
        twins(&[StuckTransfer], |lab, wrong| {
            lab.depart(ADA, THERE);
            lab.cell(HERE).outbound.push(Outbound { player: key(ADA), to: THERE, items: Vec::new() });
            let promised = if wrong { wire::CellId(9) } else { end };
            lab.judges.iter_mut().for_each(|judge| judge.note_promised(promised));
        });
    }
}

#[test]
fn a_transfer_hangs_only_while_its_destination_is_frozen() {
    twins(&[StuckTransfer], |lab, wrong| {
        lab.depart(ADA, THERE);
        lab.cell(HERE).outbound.push(Outbound { player: key(ADA), to: THERE, items: Vec::new() });
        let now = lab.now;
        (0..if wrong { 4 } else { 5 }).for_each(|host| lab.recorder(host).replica_gone(now, THERE));
    });
}

#[test]
fn a_player_finds_their_things_where_they_left_them() {
    twins(&[Vanished], |lab, wrong| {
        gather(lab, ADA);
        log_off(lab, ADA, HERE);
        if wrong {
            swap(lab, HERE, Avatar::new(key(ADA), ""));
        }
        lab.wait(30_000);
        lab.join(ADA, HERE);
    });
}

#[test]
fn an_action_that_nobody_saw_explains_only_what_it_could_have_done() {
    twins(&[Duplicated], |lab, wrong| {
        lab.life([BOB], Life::Stopped);
        let id = lab.send(ADA, if wrong { &WALK } else { &GATHER });
        lab.life([ADA], Life::Stopped);
        lab.commit(ADA, HERE, id, &GATHER);
    });
}

/// Ada builds what the swarm's orders add, and nobody sees it. Returns the item that she has left.
fn build_a_bin_unseen(lab: &mut Lab, outcome: Outcome) -> ItemId {
    let row = "designs = [{ id = 'binaa', about = 'New.', any = 1, holds = 9, size = 3 },";
    let text = Driftmoor.write_tables(&[]).replacen("designs = [", row, 1);
    let tables = Driftmoor.read_tables(&[], &text).unwrap().encoded;
    let build = Action::Build { design: "binaa".parse().unwrap(), at: None, inscription: Default::default() };
    gather(lab, ADA);
    gather(lab, ADA);
    let id = lab.send(ADA, &build);
    lab.answer(ADA, id, outcome);
    lab.life([ADA, BOB], Life::Stopped);
    game::Cell::set_tables(&mut lab.cell(HERE).game, &tables, &mut Default::default());
    lab.commit(ADA, HERE, id, &build);
    let left = lab.cell(HERE).game.satchel(key(ADA)).unwrap().items;
    assert_eq!(left.len(), 1);
    left[0].id
}

#[test]
fn a_patched_building_that_nobody_saw_explains_its_cost_and_no_more() {
    twins(&[Vanished], |lab, wrong| {
        let item = build_a_bin_unseen(lab, Outcome::Unknown);
        if wrong {
            lab.commit(ADA, HERE, ActionId(0), &Action::Drop { item });
        }
    });
}

#[test]
fn a_patched_building_that_was_refused_explains_no_loss() {
    twins(&[Vanished], |lab, wrong| {
        let refused = Outcome::Refused { why: api::Refusal::NoMajority };
        build_a_bin_unseen(lab, if wrong { refused } else { Outcome::Unknown });
    });
}

#[test]
fn an_action_that_was_refused_explains_nothing() {
    twins(&[Duplicated], |lab, wrong| {
        let id = lab.send(ADA, &GATHER);
        lab.answer(ADA, id, if wrong { Outcome::Refused { why: api::Refusal::NoMajority } } else { Outcome::Unknown });
        lab.commit(ADA, HERE, id, &GATHER);
    });
}

#[test]
fn an_offer_may_be_taken_up_while_its_maker_is_not_looking() {
    twins(&[Vanished], |lab, wrong| {
        let (offered, kept) = (gather(lab, ADA), gather(lab, ADA));
        lab.act(ADA, &Action::Offer { to: None, give: vec![offered], want: Vec::new() });
        lab.life([ADA], Life::Stopped);
        let from = lab.cell(HERE).game.slot_of(key(ADA)).unwrap();
        let offer = lab.cell(HERE).game.view().figure(from).unwrap().offer.as_ref().unwrap().id;
        lab.act(BOB, &Action::Accept { from, offer });
        lab.life([BOB], Life::Stopped);
        if wrong {
            lab.commit(ADA, HERE, ActionId(0), &Action::Drop { item: kept });
        }
    });
}

/// Ada's action waits in an overloaded world until her cell has been audited, and is then saved.
fn act_across_the_audit(lab: &mut Lab, action: &Action) {
    let id = lab.send(ADA, action);
    lab.wait(5000);
    lab.audit_cell(HERE);
    lab.wait(1000);
    let events = lab.commit(ADA, HERE, id, action);
    lab.broadcast(HERE, &events);
    lab.acknowledge(ADA, id, HERE);
}

#[test]
fn an_audit_may_differ_from_a_newer_satchel_only_in_what_has_moved_since() {
    twins(&[ForkedHistory, Duplicated], |lab, wrong| {
        let (item, _) = (gather(lab, ADA), gather(lab, ADA));
        if wrong {
            let (game, out) = (&mut lab.cell(HERE).game, &mut Effects::default());
            game.act(key(ADA), &GATHER, out).unwrap();
        }
        act_across_the_audit(lab, &Action::Drop { item });
    });
    twins(&[ForkedHistory, Vanished], |lab, wrong| {
        gather(lab, ADA);
        if wrong {
            swap(lab, HERE, Avatar::new(key(ADA), ""));
            lab.cell(HERE).game.set_present(key(ADA), true, &mut Effects::default());
        }
        act_across_the_audit(lab, &GATHER);
    });
}

/// The same with a crossing, after the audit of one of its ends.
fn sail_across_the_audit(lab: &mut Lab, first: CellId) -> Avatar {
    let (id, mut avatar) = (lab.send(ADA, &Action::Sail { cell: THERE }), None);
    lab.wait(5000);
    lab.audit_cell(first);
    lab.wait(1000);
    let events = lab.change(HERE, Some(id), |game, out| avatar = game.depart(key(ADA), THERE, out));
    lab.broadcast(HERE, &events);
    lab.acknowledge(ADA, id, HERE);
    lab.watching.remove(&ADA);
    lab.arrive(avatar.as_ref().unwrap(), HERE, THERE);
    lab.view(ADA, THERE);
    avatar.unwrap()
}

#[test]
fn an_avatar_that_crosses_between_two_audits_may_be_in_both_or_neither_but_in_no_third() {
    for first in [HERE, THERE] {
        twins(&[Duplicated], |lab, wrong| {
            gather(lab, ADA);
            let avatar = sail_across_the_audit(lab, first);
            if wrong {
                lab.arrive(&avatar, HERE, CellId(3));
            }
        });
    }
}

#[test]
fn a_crossing_between_two_audits_excuses_only_the_items_that_it_carried() {
    twins(&[Duplicated], |lab, wrong| {
        let (_, item) = (gather(lab, ADA), gather(lab, BOB));
        let copy = lab.cell(HERE).game.clone().depart(key(BOB), THERE, &mut Effects::default()).unwrap();
        if wrong {
            lab.arrive(&copy, HERE, THERE);
            lab.commit(BOB, THERE, ActionId(0), &Action::Drop { item });
            lab.change(THERE, None, |game, out| _ = game.depart(key(BOB), HERE, out));
        }
        sail_across_the_audit(lab, HERE);
    });
}

#[test]
fn a_new_avatar_is_empty_handed() {
    twins(&[Duplicated], |lab, wrong| {
        lab.life([CY], Life::Started);
        lab.arrive(&Avatar::new(key(CY), ""), THERE, THERE);
        lab.commit(CY, THERE, ActionId(0), if wrong { &GATHER } else { &WALK });
        lab.view(CY, THERE);
    });
}

#[test]
fn an_item_on_the_ground_is_not_in_two_cells() {
    twins(&[Duplicated], |lab, wrong| {
        let item = gather(lab, ADA);
        let copy = lab.cell(HERE).game.clone().depart(key(ADA), THERE, &mut Effects::default()).unwrap();
        if wrong {
            lab.arrive(&copy, HERE, THERE);
            lab.commit(ADA, THERE, ActionId(0), &Action::Drop { item });
            lab.change(THERE, None, |game, out| _ = game.depart(key(ADA), HERE, out));
        }
    });
}

#[test]
fn a_cell_that_nobody_visits_keeps_its_pages() {
    twins(&[Vanished], |lab, wrong| {
        if wrong {
            lab.cell(THERE).game.furnish(Vec::new(), None);
        }
    });
}

#[test]
fn a_page_reads_back_as_it_was_written() {
    twins(&[Vanished], |lab, wrong| {
        lab.observe(Happening::PageRead { cell: THERE, hash: Hash::of(b"a page"), intact: !wrong });
    });
}

#[test]
fn a_cell_with_a_majority_answers_its_audit_unless_that_is_bare_and_has_a_rebooted_member() {
    fn fail_the_audit(lab: &mut Lab, stopped: u8, rebooted: bool) {
        lab.life(0..stopped, Life::Stopped);
        lab.restart(5, rebooted.then_some(false));
        lab.observe(Happening::AuditFailed(THERE));
    }
    twins(&[Vanished], |lab, wrong| fail_the_audit(lab, if wrong { 3 } else { 4 }, true));
    twins(&[Vanished], |lab, wrong| fail_the_audit(lab, 4, !wrong));
}
