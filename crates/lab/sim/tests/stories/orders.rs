//! A world takes a patch or a release while it runs.

use api::{Amendment, Cause, Outcome, Refusal, ReleaseCount, Reply, Request, Wait};
use driftmoor_sim::Sim;
use rules::Action;
use stage::scenario::{Direction, DiskFate};
use stage::{Order, PeerNo};
use wire::{CellId, Data, OrderTerms, encode};

use crate::telling::{Telling, secs};

const FOUNDER: PeerNo = PeerNo(0);
const OLD: u16 = rules::limits::RULES_VERSION;
const NEW: u16 = next::RULES.version;

pub fn planks_in(ticks: u32) -> Amendment {
    let tables =
        include_str!("../../../../rules/data/catalog.toml").replacen("ticks = 15", &format!("ticks = {ticks}"), 1);
    Amendment { tables: Some(tables), ..Amendment::default() }
}

pub fn ticks_of_a_plank(sim: &mut Sim, player: PeerNo) -> u32 {
    sim.look(player).view.catalog.recipe("plank".parse().unwrap()).unwrap().ticks
}

pub fn orders(sim: &mut Sim, peer: PeerNo, amendment: Amendment) -> bool {
    matches!(sim.ask(peer, |tag| Request::Order { tag, amendment, dry_run: false }), Reply::Ordered { .. })
}

pub fn update(sim: &mut Sim, peer: PeerNo) {
    sim.obey(Order::Install(peer));
    sim.crash(peer, DiskFate::Kept);
    sim.restart(peer);
    sim.within(30, "it plays again", |sim| sim.is_in_play(peer));
}

pub fn empty_cell(sim: &Sim) -> CellId {
    let is_empty = |cell: &CellId| sim.peers().all(|peer| sim.cell_of(peer) != Some(*cell));
    (0..sim.population().world().cells).map(CellId).rfind(is_empty).unwrap()
}

#[track_caller]
fn assert_told_too_old(sim: &mut Sim, peer: PeerNo) {
    assert!(sim.was_told(peer, wire::Time(0), |reply| *reply == Reply::Waiting { why: Wait::TooOld }));
    assert_eq!(sim.say(peer, "hello?"), Outcome::Refused { why: Refusal::TooOld });
    let status = sim.status(peer);
    assert_eq!((status.waiting[0].cause, status.alarms), (Cause::TooOld, Vec::new()));
}

#[test]
fn a_patch_reaches_every_player_and_a_cell_that_slept_or_is_born_later_takes_the_last_at_once() {
    for keys in ["", "world.start = 'founded'"] {
        let mut sim = Sim::story(keys);
        sim.crash(PeerNo(5), DiskFate::Kept);
        assert!([16, 17, 18].into_iter().all(|ticks| orders(&mut sim, FOUNDER, planks_in(ticks))));
        sim.run_for(secs(15));
        sim.restart(PeerNo(5));
        sim.run_for(secs(5));
        for player in sim.players() {
            assert_eq!((sim.status(player).in_force.order, ticks_of_a_plank(&mut sim, player)), (3, 18));
        }
        sim.travel(PeerNo(3), empty_cell(&sim));
        assert_ne!(sim.sight(PeerNo(3)).unwrap().view.catalog, *rules::Overrides::NONE);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_cell_that_has_a_patch_in_its_checkpoint_can_be_backed_up() {
    let mut sim = crate::small_worlds::world_of(3);
    assert!(orders(&mut sim, FOUNDER, planks_in(16)));
    let cell = sim.cell_of(FOUNDER).unwrap();
    sim.travel(FOUNDER, empty_cell(&sim));
    let left = sim.cell_of(FOUNDER).unwrap();
    sim.travel(FOUNDER, cell);
    sim.run_for(secs(120));
    let reply = sim.ask(FOUNDER, |tag| Request::Snapshot { tag, cell: left });
    let Reply::Read { data, .. } = reply else { panic!("{reply:?}") };
    let (world, founder) = (*sim.population().world(), sim.population().identity(FOUNDER));
    let survey = peer::backup::Survey::of(&rules::Driftmoor, world, &[wire::decode(&data.0).unwrap()]).unwrap();
    let mut heir = survey.refound(world.succeeded_by([0; 32]).founded_by(founder.id()), |_| true);
    assert!(heir.order(&founder).is_some(), "the copy has lost the patch");
}

#[test]
fn a_forged_replayed_or_earlier_order_changes_nothing_and_nor_does_a_dismissed_deputy() {
    let (mut sim, deputy) = (Sim::story(""), PeerNo(4));
    let naming = |deputies| Amendment { deputies: Some(deputies), ..Amendment::default() };
    assert!(!orders(&mut sim, deputy, planks_in(1)));
    let key = sim.id(deputy);
    assert!(orders(&mut sim, FOUNDER, naming(vec![key])));
    sim.run_for(secs(15));
    assert!(orders(&mut sim, deputy, planks_in(16)));
    sim.run_for(secs(15));
    assert!(orders(&mut sim, FOUNDER, naming(Vec::new())));
    sim.run_for(secs(15));
    assert!(!orders(&mut sim, deputy, planks_in(1)));

    let (world, [founder, forger]) =
        (*sim.population().world(), [FOUNDER, deputy].map(|it| sim.population().identity(it)));
    let earlier =
        wire::Order::sign(&founder, &world, None, OrderTerms::first(game::Game::first_base(&rules::Driftmoor)));
    let forged = wire::Order::sign(&forger, &world.founded_by(key), None, OrderTerms::first(next::RULES));
    for order in [earlier, forged].map(|order| Data(encode(&order.unwrap()))) {
        assert!(matches!(sim.ask(PeerNo(7), |tag| Request::Publish { tag, order }), Reply::Error { .. }));
    }
    sim.run_for(secs(5));
    sim.players().for_each(|player| assert_eq!(ticks_of_a_plank(&mut sim, player), 16));
    sim.assert_promises_kept();
}

#[test]
fn those_who_are_too_old_are_told_so_and_replaced_and_have_lost_nothing_once_they_update() {
    let mut sim = Sim::story("peers.online = 16\nworld.cells_per_peer = 2");
    let (updated, laggards): (Vec<_>, Vec<_>) = sim.peers().partition(|peer| peer.0 < 12);
    updated.iter().for_each(|peer| update(&mut sim, *peer));
    sim.saves(laggards[0], Action::Gather { node: None });
    let before = sim.look(laggards[0]);
    assert_eq!((before.view.rules, sim.look(FOUNDER).view.rules), (OLD, OLD));
    let counts = crate::overview::overview(&mut sim, FOUNDER).releases;
    assert_eq!(counts, [(NEW, 12), (OLD, 4)].map(|(rules, peers)| ReleaseCount { rules, peers }));

    // Even a peer that cannot obey it passes it on.
    sim.crash(laggards[1], DiskFate::Kept);
    sim.obey(Order::Switch(laggards[0]));
    sim.run_for(secs(40));
    sim.restart(laggards[1]);
    sim.run_for(secs(10));
    laggards.iter().for_each(|peer| assert_told_too_old(&mut sim, *peer));
    updated
        .iter()
        .for_each(|peer| assert_eq!((sim.look(*peer).view.rules, ticks_of_a_plank(&mut sim, *peer)), (NEW, 16)));
    for voters in (0..sim.population().world().cells).map(|cell| sim.voters(CellId(cell))) {
        assert!(voters.len() >= 5 && voters.iter().all(|voter| updated.contains(voter)), "{voters:?}");
    }
    update(&mut sim, laggards[0]);
    assert_eq!(sim.look(laggards[0]).satchel, before.satchel);
    sim.travel(laggards[0], empty_cell(&sim));
    sim.assert_promises_kept();
}

#[test]
fn an_action_of_the_next_release_is_refused_before_the_order_and_halts_nobody() {
    let mut sim = Sim::story("");
    let (player, _, coordinator) = sim.guest();
    for (peer, id) in [(player, 1 << 40), (coordinator, 1 << 41)] {
        update(&mut sim, peer);
        sim.run_for(secs(10));
        let (id, shout) = (wire::ActionId(id), encode(&next::Action::Shout("too soon".into())));
        sim.tell(player, protocol::Request::act(id, shout, false));
        sim.run_for(secs(3));
        assert_eq!(sim.outcome(player, id), Some(Outcome::Refused { why: Refusal::TooNew }));
    }
    sim.peers().for_each(|peer| assert_eq!(sim.status(peer).alarms, []));
}

#[test]
fn a_goodbye_does_not_wait_for_a_friend_who_is_too_old_to_host() {
    let (mut sim, [ann, bo, cy]) = (Sim::story("peers.online = 3"), [0, 1, 2].map(PeerNo));
    [ann, bo].into_iter().for_each(|friend| update(&mut sim, friend));
    sim.obey(Order::Switch(ann));
    sim.run_for(secs(40));
    assert_told_too_old(&mut sim, cy);
    for friend in [ann, bo] {
        sim.obey(Order::Terminate(friend));
        sim.run_for(secs(1) / 2);
    }
    sim.within(4, "both have gone", |sim| !sim.is_running(ann) && !sim.is_running(bo));
}

#[test]
fn three_friends_update_on_different_evenings() {
    let (mut sim, [ann, bo, cy]) = (Sim::story("peers.online = 3"), [0, 1, 2].map(PeerNo));
    let evening = |sim: &mut Sim, updater| {
        sim.peers().for_each(|friend| sim.leave(friend));
        sim.obey(Order::Install(updater));
        sim.peers().for_each(|friend| sim.restart(friend));
        sim.run_for(secs(30));
    };
    evening(&mut sim, ann);
    sim.players().for_each(|friend| sim.saves(friend, Action::Gather { node: None }));
    let satchels = [bo, cy].map(|friend| sim.look(friend).satchel);
    sim.obey(Order::Switch(ann));
    sim.run_for(secs(20));
    sim.travel(ann, empty_cell(&sim));
    assert_eq!((sim.look(ann).view.rules, sim.voters(CellId(0)).len()), (OLD, 3));
    for (friend, satchel) in [bo, cy].into_iter().zip(satchels) {
        assert_told_too_old(&mut sim, friend);
        evening(&mut sim, friend);
        assert_eq!(sim.look(friend).satchel, satchel);
        sim.travel(friend, empty_cell(&sim));
    }
    assert_eq!((sim.look(ann).view.rules, sim.voters(CellId(0)).len()), (NEW, 3));
    sim.assert_promises_kept();
}

#[test]
fn a_group_fills_its_seats_though_all_peers_near_its_key_are_too_old() {
    let (mut sim, cell) = (Sim::story("peers.online = 31\nworld.cells_per_peer = 0.03\nworld.cell_kb = 10"), CellId(0));
    let (key, mut peers) = (overlay::Key::of_cell(sim.population().world(), cell), Vec::from_iter(sim.peers()));
    peers.sort_by_key(|peer| key.distance(overlay::Key::of_peer(sim.id(*peer))));
    let updated = peers.split_off(overlay::CLOSEST + 1);
    updated.iter().for_each(|peer| update(&mut sim, *peer));
    sim.obey(Order::Switch(updated[0]));
    let has_moved = |voters: Vec<_>| voters.len() == 9 && voters.iter().all(|voter| updated.contains(voter));
    assert!(sim.run_until(secs(90), |sim| has_moved(sim.voters(cell))), "{:?} of {updated:?}", sim.voters(cell));
    // By now too few of its members are near its key.
    let lost = *sim.voters(cell).iter().find(|voter| **voter != updated[0]).unwrap();
    sim.crash(lost, DiskFate::Kept);
    sim.within(30, "it is whole again", |sim| has_moved(sim.voters(cell)) && !sim.voters(cell).contains(&lost));
    sim.gets_through(10, updated[0]);
    assert_eq!(sim.look(updated[0]).view.rules, NEW);
    sim.assert_promises_kept();
}

/// Swarm seed 2000920020. Eight of nine have the rules, but the ninth is one of the five who run.
#[test]
fn a_cell_does_not_switch_while_its_majority_needs_a_voter_who_is_too_old() {
    let (mut sim, cell) = (Sim::story("peers.online = 14\nworld.cells_per_peer = 0.07"), CellId(0));
    sim.run_for(secs(10));
    let laggard = sim.voters(cell)[0];
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.all_but(&[laggard]).into_iter().for_each(|peer| sim.obey(Order::Install(peer)));
    sim.peers().for_each(|peer| sim.restart(peer));
    sim.run_for(secs(10));
    let updated = Vec::from_iter(sim.voters(cell).into_iter().filter(|voter| *voter != laggard));
    assert_eq!(updated.len(), 8);
    updated[4..].iter().for_each(|voter| sim.crash(*voter, DiskFate::Kept));
    let cut = sim.partition(&[laggard], Direction::Both);
    sim.run_for(secs(10));
    sim.obey(Order::Switch(updated[0]));
    sim.run_for(secs(10));
    sim.mend(cut);
    sim.run_for(secs(30));
    sim.gets_through(10, updated[0]);
    assert_eq!(sim.look(updated[0]).view.rules, NEW);
    sim.assert_promises_kept();
}

#[test]
fn the_labs_patch_reaches_its_players_who_make_the_new_item() {
    let mut sim = Sim::story("players.actions_per_s = 2\nplayers.mix = { gather = 0.5, craft = 0.4, cross = 0.1 }");
    sim.obey(Order::Patch { peer: PeerNo(3), number: 2 });
    sim.obey(Order::Patch { peer: PeerNo(4), number: 1 });
    let gizmo = "gizmo".parse().unwrap();
    let has_one =
        |sim: &Sim, player| sim.sight(player).is_some_and(|it| it.satchel.all().any(|item| item.kind == gizmo));
    sim.within(60, "somebody has one", |sim| sim.players().any(|player| has_one(sim, player)));
    // The two go through the root, one after the other.
    sim.run_for(secs(5));
    assert_eq!(ticks_of_a_plank(&mut sim, FOUNDER), 7);
    sim.assert_promises_kept();
}
