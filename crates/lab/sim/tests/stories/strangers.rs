//! An invited peer runs altered code, and speaks for groups that it is not in.

use api::{Outcome, Refusal};
use driftmoor_sim::Sim;
use peer::hostile::Lie;
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, MemberId, PeerId};

use crate::telling::{Journey, Telling, is_saved, secs};

const WORLD: &str = "peers.online = 40\nworld.cells_per_peer = 1";

/// A peer that has no seat in these cells, and whose player is in none of them.
fn stranger_to(sim: &Sim, cells: &[CellId]) -> PeerNo {
    let apart = |peer, cell: &CellId| !sim.voters(*cell).contains(&peer) && sim.cell_of(peer) != Some(*cell);
    sim.peers().filter(|&peer| cells.iter().all(|cell| apart(peer, cell))).last().expect("somebody is a stranger")
}

/// Tells a lie ten times a second, backed each time by a configuration in which the liar is the coordinator of true
/// voters.
pub fn insist(sim: &mut Sim, seconds: u64, liar: PeerNo, victims: &[PeerNo], cell: CellId, lie: &Lie) {
    let with: Vec<_> = sim.voters(cell).into_iter().map(|voter| sim.contact(voter)).collect();
    for _ in 0..seconds * 10 {
        for victim in victims.iter().map(|victim| sim.contact(*victim)).collect::<Vec<_>>() {
            sim.tamper(liar, |peer| {
                peer.lie(victim, cell, lie.clone());
                peer.lie(victim, cell, Lie::Coordinating { with: with.clone() });
            });
        }
        sim.run_for(secs(1) / 10);
    }
}

fn border() -> (Sim, Journey, PeerNo) {
    let mut sim = Sim::story(WORLD);
    let journey = sim.journey();
    let liar = stranger_to(&sim, &[journey.from, journey.to]);
    (sim, journey, liar)
}

#[test]
fn neither_a_stranger_nor_a_voter_of_the_source_can_deliver_an_avatar() {
    let (mut sim, journey, liar) = border();
    let (hosts, player) = (sim.voters(journey.to), PeerId([7; 32]));
    let lie = Lie::Deliver { to: journey.to, player };
    insist(&mut sim, 15, liar, &hosts, journey.from, &lie);
    assert!(!sim.audit_of(journey.traveller, journey.to).ledger.avatars.contains(&player));

    let voter = sim.voters(journey.from).into_iter().find(|voter| !hosts.contains(voter)).unwrap();
    insist(&mut sim, 8, voter, &hosts, journey.from, &lie);
    assert!(!sim.audit_of(journey.traveller, journey.to).ledger.avatars.contains(&player));
}

/// The lie is a good one, then.
#[test]
fn the_only_voter_of_the_source_could() {
    let lies: [fn(CellId, PeerId) -> Lie; 2] =
        [|to, player| Lie::Deliver { to, player }, |to, player| Lie::DeliverLast { to, player }];
    for lie in lies {
        let mut sim = Sim::story("peers.online = 1\nworld.cells_per_peer = 4");
        let (voter, player) = (sim.peers().next().unwrap(), PeerId([7; 32]));
        let to = sim.cell_of(voter).unwrap();
        let victim = sim.contact(voter);
        sim.tamper(voter, |peer| peer.lie(victim, CellId(to.0 ^ 1), lie(to, player)));
        sim.run_for(secs(2));
        assert!(sim.audit_of(voter, to).ledger.avatars.contains(&player));
    }
}

#[test]
fn a_voter_of_the_source_cannot_close_a_border_with_a_huge_number() {
    let (mut sim, journey, _) = border();
    let hosts = sim.voters(journey.to);
    let voter = sim.voters(journey.from).into_iter().find(|voter| !hosts.contains(voter)).unwrap();
    insist(&mut sim, 3, voter, &hosts, journey.from, &Lie::DeliverLast { to: journey.to, player: PeerId([7; 32]) });
    sim.run_for(secs(2));
    sim.travel(journey.traveller, journey.to);
    assert_eq!(sim.whereabouts(&journey), journey.to);
}

#[test]
fn a_stranger_cannot_make_itself_the_source_of_a_players_events_though_a_voter_could() {
    let (mut sim, Journey { traveller, from, .. }, liar) = border();
    // Events of a later era are never taken to follow on from the view of an earlier one.
    let (of_a_later_era, of_this_era) = (wire::Epoch(1 << 40), wire::Epoch(999_999));
    // Events wait for a session reply in their epoch, so a player who took the liar for its source would be shown none.
    let began = sim.now();
    let has_lapsed =
        |sim: &Sim| sim.was_told(traveller, began, |it| matches!(it, api::Reply::Stale { why: Some(_), .. }));
    let source = |sim: &Sim| sim.peer(traveller).unwrap().source_of(from);
    for epoch in [of_a_later_era, of_this_era] {
        let lie = Lie::Feed(sim.look(traveller).version, epoch);
        insist(&mut sim, 15, liar, &[traveller], from, &lie);
        assert_ne!(source(&sim), Some(sim.id(liar)));
        sim.gets_through(2, traveller);
        assert!(sim.look(traveller).tick.0 < 1 << 40 && !has_lapsed(&sim));
    }

    let voter = sim.voters(from).into_iter().find(|&voter| voter != traveller).unwrap();
    let lie = Lie::Feed(sim.look(traveller).version, of_this_era);
    insist(&mut sim, 8, voter, &[traveller], from, &lie);
    assert_eq!(source(&sim), Some(sim.id(voter)));
    assert!(has_lapsed(&sim));
}

#[test]
fn a_stranger_can_neither_begin_a_thaw_nor_prepare_a_successor_though_a_voter_could() {
    let mut sim = Sim::story(&format!("{WORLD}\nworld.thaws = true"));
    let (root, ward) = (CellId(0), CellId(1));
    let (liar, hosts) = (stranger_to(&sim, &[root, ward]), sim.voters(root));
    let is_thawing = |sim: &Sim| {
        let wards = |host| peer::stored::wards(&rules::Driftmoor, sim.population().world(), &sim.shelf(host, root));
        sim.voters(root).into_iter().filter_map(wards).any(|wards| wards.contains(&(ward, 0)))
    };
    insist(&mut sim, 15, liar, &hosts, ward, &Lie::Frozen(root));
    assert!(!is_thawing(&sim));
    let voter = sim.voters(ward).into_iter().find(|voter| !hosts.contains(voter)).unwrap();
    insist(&mut sim, 8, voter, &hosts, ward, &Lie::Frozen(root));
    assert!(is_thawing(&sim));

    let victim = sim.peers().find(|&it| it != liar && !hosts.contains(&it) && sim.shelf(it, ward).is_empty()).unwrap();
    insist(&mut sim, 15, liar, &[victim], root, &Lie::Succeed(ward));
    assert!(sim.shelf(victim, ward).is_empty());
    insist(&mut sim, 8, hosts[0], &[victim], root, &Lie::Succeed(ward));
    assert!(!sim.shelf(victim, ward).is_empty());
}

#[test]
fn a_stranger_cannot_deliver_from_a_cell_that_is_unborn() {
    let mut sim = Sim::story("world.start = 'founded'\npeers.online = 30\nworld.cells_per_peer = 4");
    sim.run_for(secs(20));
    let (guest, to, _) = sim.guest();
    let unborn = (0..sim.population().world().cells).map(CellId).rfind(|cell| sim.voters(*cell).is_empty()).unwrap();
    // Only its birth shows who would not be among its founders.
    let mut twin = Sim::story("world.start = 'founded'\npeers.online = 30\nworld.cells_per_peer = 4");
    twin.run_for(secs(20));
    twin.audit_of(guest, unborn);
    twin.run_for(secs(2));
    let (liar, hosts, player) = (stranger_to(&twin, &[unborn]), sim.voters(to), PeerId([7; 32]));

    insist(&mut sim, 15, liar, &hosts, unborn, &Lie::Deliver { to, player });
    assert!(!sim.audit_of(guest, to).ledger.avatars.contains(&player));
    sim.assert_promises_kept();
}

#[test]
fn a_stranger_cannot_lure_an_avatar_towards_a_cell_that_has_no_majority() {
    let (mut sim, journey, liar) = border();
    let hosts = sim.destinations_majority(&journey);
    hosts.iter().for_each(|host| sim.crash(*host, DiskFate::Kept));
    sim.gets_through(6, journey.traveller);

    let (sources, player) = (sim.voters(journey.from), sim.id(journey.traveller));
    let id = sim.send(journey.traveller, journey.crossing.clone());
    insist(&mut sim, 6, liar, &sources, journey.to, &Lie::Reserved { to: journey.from, player, id });
    assert_eq!(sim.outcome(journey.traveller, id), Some(Outcome::Refused { why: Refusal::DestinationUnavailable }));
    hosts.iter().for_each(|host| sim.restart(*host));
    sim.assert_promises_kept();
}

#[test]
fn a_stranger_cannot_finish_a_transfer() {
    a_false_receipt_changes_nothing(false);
}

#[test]
fn nor_can_a_voter_of_the_destination() {
    a_false_receipt_changes_nothing(true);
}

fn a_false_receipt_changes_nothing(is_from_a_voter: bool) {
    let (mut sim, journey, stranger) = border();
    let hosts = sim.destinations_majority(&journey);
    let voter =
        sim.voters(journey.to).into_iter().find(|it| !hosts.contains(it) && Some(*it) != sim.coordinator(journey.from));
    let liar = if is_from_a_voter { voter.unwrap() } else { stranger };
    crate::transfers::departure(&mut sim, &journey, &hosts);
    let source = sim.coordinator(journey.from).unwrap();
    let epoch = sim.status(source).hosted.iter().find(|it| it.cell == journey.from).unwrap().epoch;
    let lie = Lie::Delivered { to: journey.from, player: sim.id(journey.traveller), epoch };
    hosts.iter().for_each(|host| sim.crash(*host, DiskFate::UnsyncedLost));

    let sources = sim.voters(journey.from);
    insist(&mut sim, 12, liar, &sources, journey.to, &lie);
    assert_eq!(sim.audit_of(liar, journey.from).outbound.len(), 1, "the source still holds the avatar");
    hosts.iter().for_each(|host| sim.restart(*host));
    sim.within(20, "the landing", |sim| sim.cell_of(journey.traveller) == Some(journey.to));
    assert_eq!(sim.whereabouts(&journey), journey.to);
    sim.assert_promises_kept();
}

#[test]
fn a_stranger_cannot_make_a_home_lose_its_avatar() {
    let (sim, journey, liar) = border();
    false_news_for_a_home_changes_nothing(sim, journey, liar);
}

#[test]
fn nor_can_a_voter_of_the_cell_that_it_speaks_for() {
    let (sim, journey, _) = border();
    let home = sim.voters(peer::genesis::home_of(sim.population().world(), sim.id(journey.traveller)));
    let liar = sim.voters(journey.to).into_iter().find(|it| !home.contains(it)).unwrap();
    false_news_for_a_home_changes_nothing(sim, journey, liar);
}

fn false_news_for_a_home_changes_nothing(mut sim: Sim, journey: Journey, liar: PeerNo) {
    let player = sim.id(journey.traveller);
    let home = sim.voters(peer::genesis::home_of(sim.population().world(), player));
    insist(&mut sim, 12, liar, &home, journey.to, &Lie::Moved(player));

    sim.crash(journey.traveller, DiskFate::Empty);
    sim.restart(journey.traveller);
    sim.gets_through(15, journey.traveller);
    sim.assert_promises_kept();
}

#[test]
fn nobody_but_a_players_own_cell_can_answer_an_action() {
    let (mut sim, journey, liar) = border();
    let (player, cell) = (journey.traveller, journey.from);
    let own_cell = sim.status(liar).hosted[0].cell;
    let dead = sim.majority_of(cell, &[player]);
    dead.iter().for_each(|host| sim.crash(*host, DiskFate::Kept));

    let id = sim.send(player, Action::Say { text: "is this saved?".into() });
    let key = sim.peer(player).unwrap().request_key(id).unwrap();
    for claimed in [own_cell, cell] {
        insist(&mut sim, 4, liar, &[player], claimed, &Lie::Saved(key));
    }
    assert!(!sim.outcome(player, id).is_some_and(is_saved));
    dead.iter().for_each(|host| sim.restart(*host));
    sim.assert_promises_kept();
}

#[test]
fn a_stranger_cannot_throw_a_player_out_or_lead_them_astray() {
    let mut sim = Sim::story(WORLD);
    let (player, cell, _) = sim.guest();
    let home = peer::genesis::home_of(sim.population().world(), sim.id(player));
    let liar = stranger_to(&sim, &[cell, home]);
    let own_cell = sim.status(liar).hosted[0].cell;
    for claimed in [own_cell, cell, home] {
        for lie in [Lie::Fenced, Lie::Elsewhere(own_cell)] {
            insist(&mut sim, 7, liar, &[player], claimed, &lie);
            assert!(is_saved(sim.say(player, "still here")), "after {lie:?} for {claimed}");
        }
    }
    sim.assert_promises_kept();
}

#[test]
fn a_stranger_cannot_seat_others_in_a_group_of_its_own_making() {
    let (mut sim, journey, liar) = border();
    let (cell, root) = (journey.to, CellId(0));
    let liar = if sim.voters(root).contains(&liar) { stranger_to(&sim, &[cell, root]) } else { liar };
    let dupe = sim.peers().find(|peer| *peer != liar && !sim.voters(cell).contains(peer)).unwrap();
    let founders = vec![(MemberId(1), sim.contact(liar))];
    for (claimed, lie) in [(cell, Lie::Invite), (root, Lie::Prepare(cell)), (root, Lie::Wake(cell, founders))] {
        insist(&mut sim, 10, liar, &[dupe], claimed, &lie);
        assert!(sim.shelf(dupe, cell).is_empty() && sim.status(dupe).copying.is_empty(), "after {lie:?}");
    }
    sim.assert_promises_kept();
}

#[test]
fn a_stranger_who_knows_the_member_ids_can_neither_lead_nor_disband_a_working_group() {
    let mut sim = Sim::story(WORLD);
    let (player, cell, _) = sim.guest();
    let (liar, voters, epoch) = (stranger_to(&sim, &[cell]), sim.voters(cell), sim.look(player).epoch);
    for &victim in &voters {
        let (member, _) = sim.shelf(victim, cell).iter().find_map(|(key, it)| peer::stored::group(*key, it)).unwrap();
        for lie in [Lie::Usurp(member), Lie::Dismiss(member)] {
            insist(&mut sim, 1, liar, &[victim], cell, &lie);
        }
    }
    assert!(is_saved(sim.say(player, "still here")));
    assert!(sim.look(player).epoch.0 < epoch.0 + 10);
    assert!(voters.iter().all(|voter| !sim.shelf(*voter, cell).is_empty()));
    sim.assert_promises_kept();
}

#[test]
fn a_stranger_who_replays_all_that_others_said_neither_acts_as_them_nor_repeats_their_actions() {
    let (mut sim, journey, liar) = border();
    let tape = sim.record(|sim| {
        sim.saves(journey.traveller, Action::Drop { item: journey.items[0] });
        sim.saves(journey.traveller, Action::Say { text: "once".into() });
    });
    let before = sim.audit_of(journey.traveller, journey.from);

    let overheard = tape.into_iter().filter(|(from, to, _)| *from != liar && *to != liar);
    sim.play_back(&overheard.map(|(_, to, packet)| (liar, to, packet)).collect());
    sim.run_for(secs(8));
    let after = sim.audit_of(journey.traveller, journey.from);
    assert_eq!((after.version, after.ledger), (before.version, before.ledger));
    sim.assert_promises_kept();
}
