use stage::Order;
use stage::scenario::{Direction, DiskFate};

use super::*;

#[test]
fn only_a_newcomer_whose_invite_leads_to_nobody_gets_another() {
    let mut sim = Sim::story("world.cells_per_peer = 0.25");
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    // While all are down, an invite names only its maker.
    let [unlucky, _lucky] = [PeerNo(0), PeerNo(1)].map(|inviter| {
        let newcomer = sim.join(inviter);
        sim.run_for(SECOND);
        sim.crash(newcomer, DiskFate::Kept);
        newcomer
    });
    let running: Vec<_> = sim.peers().skip(1).collect();
    running.iter().rev().for_each(|peer| {
        sim.obey(stage::Order::Start { peer: *peer, arrival: stage::Arrival::Restarted, inviter: *peer });
    });
    assert_eq!(marooned(&mut sim, &running), [unlucky]);
    sim.run_for(30 * SECOND);
    assert!(!sim.is_in_play(unlucky));
    assert_eq!(recover(&mut sim, &Blows::default()), (Waiver::default(), Ok(())));
}

#[test]
fn a_newcomer_is_given_the_dht_only_if_its_invite_named_the_open_peers_that_it_should_have() {
    let keys = "peers.online = 16\npeers.nat = [[0.7, 'open'], [0.3, 'cone']]\nworld.cells_per_peer = 0.1";
    // How many open peers it names, and whether they had left long before it was made.
    for (named, were_gone, is_good) in [(3, false, true), (2, false, false), (3, true, false)] {
        let (mut sim, mut blows) = (Sim::story(keys), Blows::default());
        let (open, hidden): (Vec<_>, Vec<_>) =
            sim.peers().partition(|peer| sim.population().traits(*peer).nat == Nat::Open);
        let contacts = [&hidden[..1], &open[..named]].concat().into_iter().map(|it| sim.contact(it)).collect();
        let invite = wire::Invite { contacts, ..sim.invite(hidden[0]) };
        let newcomer = PeerNo(16);
        let leave = |sim: &mut Sim| open[..named].iter().for_each(|peer| sim.crash(*peer, DiskFate::Kept));
        if were_gone {
            leave(&mut sim);
            sim.run_for(20 * SECOND);
        }
        blows.note(&sim, &Order::Start { peer: newcomer, arrival: stage::Arrival::New, inviter: hidden[0] });
        leave(&mut sim);
        assert_eq!(sim.join_with(invite), newcomer);
        sim.run_for(20 * SECOND);
        assert_eq!(recover(&mut sim, &blows).1.is_ok(), is_good);
    }
}

#[test]
fn votes_are_not_rightly_withheld_from_two_who_could_have_them_together() {
    let peers = |names: &str| Vec::from_iter(names.split(' ').map(|name| name.replace('.', "").into_bytes()));
    let could_grow = |voters, others, seats| could_grow(&peers(voters), &peers(others), seats);
    assert!(could_grow("a b c", "a b", 9) && could_grow(". x x g g", "g g x", 9));
    assert!(!could_grow(". x x g g", "g g g", 9) && !could_grow(". x x g g", "g x", 6));
}

#[test]
fn a_folder_from_an_earlier_seat_is_no_replica() {
    let (mut sim, _, voters) = world_of_one_cell();
    sim.crash(voters[0], DiskFate::Kept);
    sim.run_for(20 * SECOND);
    sim.restart(voters[0]);
    let folders = welcome(&sim).filter(|peer| !sim.shelf(*peer, CellId(0)).is_empty()).count();
    assert_eq!((folders, seated(&sim, CellId(0))), (10, 9));
}

fn world_with_a_lost_cell() -> (Sim, Blows, CellId) {
    let mut sim = Sim::story("peers.online = 60\nworld.cells_per_peer = 0.1\nworld.cell_kb = 10\nplayers.zipf = 0");
    sim.run_for(10 * SECOND);
    let lost = CellId(3);
    let mut voters = sim.voters(lost);
    voters.sort_by_key(|voter| cells(&sim).filter(|cell| sim.voters(*cell).contains(voter)).count());
    let mut blows = Blows::default();
    voters[..5].iter().for_each(|&peer| blows.deal(&mut sim, Order::Crash { peer, disk: DiskFate::Empty }));
    (sim, blows, lost)
}

fn players(sim: &Sim) -> impl Iterator<Item = PeerNo> {
    sim.peers().filter(|peer| sim.is_running(*peer))
}

fn home(sim: &Sim, peer: PeerNo) -> CellId {
    peer::genesis::home_of(sim.population().world(), sim.id(peer))
}

#[test]
fn a_lost_cell_excuses_the_players_in_it_but_not_those_whom_its_survivors_lead_to_their_avatars() {
    let (mut sim, blows, lost) = world_with_a_lost_cell();
    let mut excused: Vec<_> = players(&sim).filter(|peer| sim.cell_of(*peer) == Some(lost)).collect();
    let is_idle = |peer: &PeerNo| cells(&sim).all(|cell| !sim.voters(cell).contains(peer));
    let elsewhere: Vec<_> = players(&sim).filter(|peer| !excused.contains(peer)).filter(is_idle).collect();
    // Until it has resigned, a coordinator that was spared still says where an avatar went.
    sim.run_for(5 * SECOND);
    // Both forget where they were. One's home is lost, and only its four survivors can say.
    let [homeless, housed] = [true, false].map(|homeless| {
        *elsewhere.iter().find(|peer| (home(&sim, **peer) == lost) == homeless).expect("such a player")
    });
    for peer in [homeless, housed] {
        sim.crash(peer, DiskFate::Empty);
        sim.restart(peer);
    }
    excused.sort();
    assert_eq!(
        recover(&mut sim, &blows),
        (Waiver { cells: [(lost, Excuse::MajorityLost)].into(), players: excused, open_peer: None }, Ok(()))
    );
    assert!(sim.is_in_play(homeless) && sim.is_in_play(housed));
}

/// Twelve peers, and the voters of their only cell.
fn world_of_one_cell() -> (Sim, Blows, Vec<PeerNo>) {
    let mut sim = Sim::story("world.cells_per_peer = 0.1\nworld.cell_kb = 10");
    sim.run_for(15 * SECOND);
    let voters = sim.voters(CellId(0));
    (sim, Blows::default(), voters)
}

fn excuse(mut sim: Sim, blows: &Blows) -> Option<Excuse> {
    sim.run_for(20 * SECOND);
    Waiver::of(&mut sim, blows, &[]).cells.remove(&CellId(0))
}

#[test]
fn a_cell_is_excused_only_if_the_faults_took_all_that_it_lacks() {
    for (by_faults, expected) in [(5, Some(Excuse::MajorityLost)), (4, None)] {
        let (mut sim, mut blows, voters) = world_of_one_cell();
        voters[..by_faults].iter().for_each(|&peer| blows.deal(&mut sim, Order::Vanish(peer)));
        // As if by a bug of its own.
        sim.crash(voters[4], DiskFate::Empty);
        assert_eq!(excuse(sim, &blows), expected);
    }
}

#[test]
fn a_bare_majority_is_excused_only_if_a_fault_rebooted_one_of_it() {
    for (is_fault, expected) in [(true, Some(Excuse::Rebooted)), (false, None)] {
        let (mut sim, mut blows, voters) = world_of_one_cell();
        voters[..4].iter().for_each(|&peer| blows.deal(&mut sim, Order::Vanish(peer)));
        let reboot = Order::Crash { peer: voters[4], disk: DiskFate::UnsyncedLost };
        if is_fault {
            blows.deal(&mut sim, reboot)
        } else {
            sim.obey(reboot)
        }
        sim.restart(voters[4]);
        assert_eq!(excuse(sim, &blows), expected);
    }
}

#[test]
fn goodbyes_that_keep_their_votes_are_excused_only_if_they_met_a_fault() {
    for (meets_fault, expected) in [(true, Some(Excuse::MajorityLost)), (false, None)] {
        let (mut sim, mut blows, voters) = world_of_one_cell();
        if meets_fault {
            blows.deal(&mut sim, Order::Pause(voters[8]));
        }
        voters[..5].iter().for_each(|&peer| blows.deal(&mut sim, Order::Terminate(peer)));
        // As if they did not wait to hand anything on.
        voters[..5].iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
        assert_eq!(excuse(sim, &blows), expected);
    }
}

#[test]
fn goodbyes_that_keep_their_votes_are_not_excused_though_only_hidden_peers_stay() {
    for open_stayers in [0, 1] {
        let keys = "peers.online = 9\npeers.nat = [[0.8, 'open'], [0.2, 'cone']]\nworld.cells_per_peer = 0.1";
        let (mut sim, mut blows) = (Sim::story(keys), Blows::default());
        sim.run_for(15 * SECOND);
        let open = sim.peers().filter(|peer| sim.population().traits(*peer).nat == Nat::Open);
        let leavers = Vec::from_iter(open.skip(open_stayers));
        assert!((5..9 - open_stayers).contains(&leavers.len()));
        leavers.iter().for_each(|&peer| blows.deal(&mut sim, Order::Terminate(peer)));
        // As if they did not wait to hand anything on.
        leavers.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
        assert_eq!(excuse(sim, &blows), None);
    }
}

#[test]
fn a_change_that_only_a_lost_disk_had_logged_is_no_excuse() {
    let has_logged =
        |sim: &Sim, peer| stored::logged_group(&sim.shelf(peer, CellId(0))).is_some_and(|group| group.voters.len() < 3);
    // The coordinator must fall silent between the roll call and the demotion.
    let logs_it_alone = |delay| {
        let mut sim = Sim::story("peers.online = 3\nworld.cells_per_peer = 0.3\nworld.cell_kb = 10");
        sim.run_for(10 * SECOND);
        let coordinator = sim.coordinator(CellId(0))?;
        let others = Vec::from_iter(sim.peers().filter(|peer| *peer != coordinator));
        sim.obey(Order::Terminate(others[0]));
        sim.run_for(Duration::from_millis(delay));
        sim.partition(&[coordinator], Direction::Out);
        sim.run_for(SECOND / 4);
        let is_alone = has_logged(&sim, coordinator) && !others.iter().any(|peer| has_logged(&sim, *peer));
        is_alone.then_some((sim, coordinator, others))
    };
    let (mut sim, coordinator, others) = (0..300).step_by(10).find_map(logs_it_alone).expect("such a moment");
    let mut blows = Blows::default();
    blows.deal(&mut sim, Order::Crash { peer: coordinator, disk: DiskFate::Empty });
    // As if by a bug of its own.
    sim.crash(others[0], DiskFate::Empty);
    sim.run_for(SECOND);
    blows.note_late_votes(&sim);
    assert_eq!(excuse(sim, &blows), None);
}

#[test]
fn the_same_end_excuses_nothing_if_no_fault_led_to_it() {
    for seed in [1000101107, 1000400879, 1000600140, 1050002748, 1050003366] {
        let path = format!("{}/tests/failed/{seed}.toml", env!("CARGO_MANIFEST_DIR"));
        let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap(), Default::default()).unwrap();
        let (mut sim, ..) = live_through(&scenario, Planted::default());
        assert_eq!(Waiver::of(&mut sim, &Blows::default(), &[]), Waiver::default());
    }
}

#[test]
fn a_pair_is_not_excused_for_one_lost_log() {
    for (both, expected) in [(true, Some(Excuse::MajorityLost)), (false, None)] {
        let keys = "peers.online = 3\npeers.always_on = 2\nworld.cells_per_peer = 0.4\nworld.cell_kb = 10";
        let (mut sim, mut blows) = (Sim::story(keys), Blows::default());
        sim.leave(PeerNo(2));
        sim.run_for(10 * SECOND);
        // As if by a bug of their own, the first never hears from the second again.
        sim.partition(&[PeerNo(0)], Direction::Both);
        for peer in [PeerNo(0), PeerNo(1)].into_iter().take(1 + usize::from(both)) {
            blows.deal(&mut sim, Order::Crash { peer, disk: DiskFate::Empty });
            sim.restart(peer);
        }
        assert_eq!(excuse(sim, &blows), expected);
    }
}

#[test]
fn nor_for_two_old_disks_if_the_first_had_been_made_good() {
    // Whether the first is mended before the second is struck, and whether it has stopped again by then.
    for (is_mended, has_stopped, expected) in
        [(false, false, Some(Excuse::AwaitsOwner)), (true, false, None), (true, true, None)]
    {
        let keys = "peers.online = 3\npeers.always_on = 2\nworld.cells_per_peer = 0.4\nworld.cell_kb = 10";
        let (mut sim, mut blows, pair) = (Sim::story(keys), Blows::default(), [PeerNo(0), PeerNo(1)]);
        sim.leave(PeerNo(2));
        sim.run_for(10 * SECOND);
        pair.into_iter().for_each(|peer| sim.back_up(peer));
        for peer in pair {
            sim.crash(peer, DiskFate::Kept);
            sim.restart(peer);
            sim.run_for(10 * SECOND);
        }
        // The counter stays, and shows the disk to be old.
        let put_back = |sim: &mut Sim, peer| sim.crash_leaving(peer, DiskFate::Old, |guard| guard);
        for peer in pair {
            blows.note(&sim, &Order::Crash { peer, disk: DiskFate::Old });
            put_back(&mut sim, peer);
            if is_mended && peer == pair[0] {
                sim.restart(peer);
                sim.run_for(20 * SECOND);
            }
            if has_stopped && peer == pair[0] {
                blows.deal(&mut sim, Order::Crash { peer, disk: DiskFate::Kept });
            }
        }
        // As if by a bug of its own.
        put_back(&mut sim, pair[0]);
        pair.into_iter().for_each(|peer| sim.restart(peer));
        assert_eq!(excuse(sim, &blows), expected);
    }
}

/// A disk with nothing to show that it is a copy could confirm the other.
#[test]
fn nor_for_two_old_disks_if_one_is_not_known_to_be_a_copy() {
    for (copied, expected) in [(true, Some(Excuse::AwaitsOwner)), (false, None)] {
        let keys = "peers.online = 3\npeers.always_on = 2\nworld.cells_per_peer = 0.4\nworld.cell_kb = 10";
        let (mut sim, mut blows, pair) = (Sim::story(keys), Blows::default(), [PeerNo(0), PeerNo(1)]);
        sim.leave(PeerNo(2));
        sim.run_for(10 * SECOND);
        pair.into_iter().for_each(|peer| sim.back_up(peer));
        sim.run_for(10 * SECOND);
        for (peer, copied) in pair.into_iter().zip([true, copied]) {
            blows.note(&sim, &Order::Crash { peer, disk: DiskFate::Old });
            sim.crash_leaving(peer, DiskFate::Old, |_| peer::Guard { copied, ..Default::default() });
        }
        // As if by a bug of their own, the two never hear from each other again.
        sim.partition(&pair[..1], Direction::Both);
        pair.into_iter().for_each(|peer| sim.restart(peer));
        assert!(blows.took_both_disks(CellId(0), pair));
        assert_eq!(excuse(sim, &blows), expected);
    }
}

/// Seed 1000710208. With an old disk, to resume would lose what the two had saved since. After a mere crash it would not.
#[test]
fn a_pair_of_a_wiped_disk_and_a_known_copy_awaits_its_owner() {
    for (disk, expected) in [(DiskFate::Old, Some(Excuse::AwaitsOwner)), (DiskFate::Kept, None)] {
        let keys = "peers.online = 3\npeers.always_on = 2\nworld.cells_per_peer = 0.4\nworld.cell_kb = 10";
        let (mut sim, mut blows, pair) = (Sim::story(keys), Blows::default(), [PeerNo(0), PeerNo(1)]);
        sim.leave(PeerNo(2));
        sim.run_for(10 * SECOND);
        sim.back_up(pair[0]);
        sim.run_for(10 * SECOND);
        blows.deal(&mut sim, Order::Crash { peer: pair[1], disk: DiskFate::Empty });
        blows.deal(&mut sim, Order::Crash { peer: pair[0], disk });
        pair.into_iter().for_each(|peer| sim.restart(peer));
        let (waiver, recovered) = recover(&mut sim, &blows);
        assert_eq!((waiver.cells.into_values().next(), recovered), (expected, Ok(())));
    }
}

#[test]
fn a_lost_cell_is_no_excuse_for_a_player_elsewhere_who_cannot_act() {
    let (mut sim, blows, lost) = world_with_a_lost_cell();
    let elsewhere = players(&sim).find(|peer| sim.cell_of(*peer) != Some(lost)).unwrap();
    sim.partition(&[elsewhere], Direction::Both);
    let (waiver, recovered) = recover(&mut sim, &blows);
    assert_eq!(waiver.cells, [(lost, Excuse::MajorityLost)].into());
    assert!(recovered.unwrap_err().starts_with(&format!("{elsewhere}'s last action")));
}

#[test]
fn nor_for_one_whom_the_survivors_of_its_home_could_lead_to_its_avatar() {
    let (mut sim, blows, lost) = world_with_a_lost_cell();
    let is_abroad = |peer: &PeerNo| home(&sim, *peer) == lost && sim.cell_of(*peer) != Some(lost);
    let player = players(&sim).filter(|peer| !sim.voters(lost).contains(peer)).find(is_abroad).expect("such a player");
    sim.crash(player, DiskFate::Empty);
    // As if by a bug of its own, it asks nobody.
    sim.partition(&[player], Direction::Both);
    sim.restart(player);
    sim.run_for(5 * SECOND);
    let waiver = Waiver::of(&mut sim, &blows, &[player]);
    assert_eq!((waiver.cells.contains_key(&lost), waiver.players), (true, Vec::new()));
}

#[test]
fn a_reboot_is_no_excuse_once_its_victim_has_been_confirmed() {
    let (mut sim, mut blows, voters) = world_of_one_cell();
    blows.deal(&mut sim, Order::Crash { peer: voters[4], disk: DiskFate::UnsyncedLost });
    sim.restart(voters[4]);
    sim.run_for(20 * SECOND);
    assert_eq!(sim.voters(CellId(0)), voters, "the scene is not set");
    voters[..4].iter().for_each(|&peer| blows.deal(&mut sim, Order::Vanish(peer)));
    // As if by a bug of its own, it doubts its disk again.
    sim.crash(voters[4], DiskFate::UnsyncedLost);
    sim.restart(voters[4]);
    assert_eq!(excuse(sim, &blows), None);
}

#[test]
fn a_goodbye_that_met_a_fault_is_no_excuse_if_it_handed_on_all_the_same() {
    let (mut sim, mut blows) = (Sim::story("peers.online = 5\nworld.cells_per_peer = 0.2"), Blows::default());
    sim.run_for(25 * SECOND);
    let orders = [Order::Vanish(PeerNo(0)), Order::Vanish(PeerNo(1)), Order::Terminate(PeerNo(2))];
    orders.into_iter().for_each(|order| blows.deal(&mut sim, order));
    sim.run_for(25 * SECOND);
    assert!(matches!(sim.say(PeerNo(3), "still here"), Outcome::Saved { .. }), "the scene is not set");
    blows.deal(&mut sim, Order::Settle);
    // As if by a bug of their own.
    [3, 4].into_iter().for_each(|peer| sim.crash(PeerNo(peer), DiskFate::Empty));
    assert_eq!(excuse(sim, &blows), None);
}
