//! One peer runs altered code, and tries to take a cell's lead, to keep it, or to keep others from it.

use driftmoor_sim::{Sim, Verdict};
use peer::Falsehood::{self, *};
use peer::Note;
use peer::hostile;
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::CellId;

use crate::telling::{Telling, is_saved, secs};

const WORLD: &str = "peers.online = 16\nworld.cells_per_peer = 0.5";

pub fn at_play() -> (Sim, PeerNo, CellId, PeerNo) {
    let mut sim = Sim::story(WORLD);
    sim.run_for(secs(10));
    let (player, cell, coordinator) = sim.guest();
    (sim, player, cell, coordinator)
}

pub fn is_distrusted(sim: &Sim, peer: PeerNo) -> bool {
    sim.peers().filter_map(|it| sim.peer(it)).any(|it| it.distrusts(sim.id(peer)))
}

#[track_caller]
fn plays_on(sim: &mut Sim, player: PeerNo, cell: CellId, lie: Falsehood, seconds: u64) {
    for _ in 0..30 {
        sim.gets_through(seconds, player);
        sim.run_for(secs(1));
    }
    assert!(sim.notes().iter().any(|(.., note)| *note == Note::Lied { cell, lie }), "{lie:?} was never told");
}

#[test]
fn a_follower_that_lies_to_its_fellows_costs_a_cell_two_elections_at_most() {
    for lie in [PoseAsCoordinator, ClaimLongerLog, LeapEpoch, CommitFalsely, FeignHandover, SupersedeDisks] {
        let (mut sim, player, cell, coordinator) = at_play();
        let (liar, began) = (sim.majority_of(cell, &[player, coordinator])[0], sim.now());
        sim.have_lie(liar, &[lie]);
        plays_on(&mut sim, player, cell, lie, 4);
        // A winner may hand the cell back, which nobody notices.
        let is_forced = |note: &Note| matches!(*note, Note::Elected { cell: of, handover: false, .. } if of == cell);
        let elections = sim.notes().iter().filter(|(at, _, note)| *at >= began && is_forced(note)).count();
        assert!(elections <= 2, "{lie:?} caused {elections}");
        sim.assert_promises_kept();
    }
}

#[test]
fn a_coordinator_that_ignores_a_player_or_commits_nothing_loses_the_lead_and_does_not_get_it_back() {
    for lie in [Censor, Stall] {
        let (mut sim, player, cell, liar) = at_play();
        sim.have_lie(liar, &[lie, ClaimLongerLog]);
        sim.gets_through(5, player);
        plays_on(&mut sim, player, cell, lie, 3);
        assert_ne!(sim.coordinator(cell), Some(liar));
        sim.have_lie(liar, &[]);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_coordinator_can_neither_vote_its_fellows_out_nor_made_up_keys_in() {
    for lie in [DismissVoters, SeatOwnKeys] {
        let (mut sim, player, cell, liar) = at_play();
        sim.have_lie(liar, &[lie]);
        for _ in 0..100 {
            sim.run_for(secs(1) / 10);
            let hosted = sim.status(liar).hosted.into_iter().find(|it| it.cell == cell);
            let voters = hosted.expect("the liar keeps its seat").voters;
            assert!(voters.len() >= 5 && voters.iter().all(|&it| sim.peers().any(|peer| sim.id(peer) == it)));
        }
        plays_on(&mut sim, player, cell, lie, 4);
        assert_ne!(sim.coordinator(cell), Some(liar));
        sim.assert_promises_kept();
    }
}

/// As in the swarm's seed 700000123.
#[test]
#[should_panic(expected = "known issue K56: the cell stays halted")]
fn a_cell_that_has_come_to_need_a_liar_resumes_once_that_has_stopped_lying() {
    let (mut sim, player, cell, liar) = at_play();
    let lost = sim.majority_of(cell, &[player, liar]);
    lost[1..].iter().for_each(|&it| sim.crash(it, DiskFate::Empty));
    sim.have_lie(liar, &[LogGarbage]);
    sim.say(player, "is anybody there?");
    sim.have_lie(liar, &[]);
    sim.run_for(secs(60));
    assert!(is_saved(sim.say(player, "and now?")), "known issue K56: the cell stays halted");
}

#[test]
fn a_player_who_only_watches_has_a_stalled_cell_moved_too() {
    let (mut sim, _, cell, liar) = at_play();
    let began = sim.now();
    sim.have_lie(liar, &[Stall]);
    sim.within(6, "another is elected", |sim| sim.elections(cell, began) > 0);
}

#[test]
fn a_player_who_complains_without_cause_brings_about_no_election() {
    let (mut sim, player, cell, _) = at_play();
    sim.run_for(secs(20));
    let began = sim.now();
    sim.have_lie(player, &[ComplainFalsely]);
    plays_on(&mut sim, player, cell, ComplainFalsely, 1);
    assert_eq!(sim.elections(cell, began), 0);
    sim.assert_promises_kept();
}

#[test]
fn a_founder_who_has_just_sailed_is_not_taken_for_a_liar_when_the_world_fills_up_at_once() {
    let mut sim = Sim::story(
        "world.start = 'founded'\nworld.cells_per_peer = 4\n\
         peers.online = 1\npeers.fsync_ms = [[1.0, 1]]\npeers.uplink_mbit = [[1.0, 1000]]\n\
         network = { regions = [{ radius_ms = 0 }], last_mile_ms = [1, 1], jitter_ms = 0, loss = 0 }",
    );
    sim.gets_through(5, FOUNDER);
    let home = sim.cell_of(FOUNDER).unwrap();
    // The last notices of these crossings have one signer, and are queued for a second, in which the groups grow.
    (1..=3).for_each(|nth| sim.travel(FOUNDER, CellId((home.0 + nth) % 4)));
    let friends = Vec::from_iter((0..13).map(|_| sim.join(FOUNDER)));
    sim.within(5, "the groups grow", |sim| sim.voters(CellId((home.0 + 2) % 4)).len() >= 5);
    friends.iter().for_each(|&it| sim.gets_through(20, it));
    sim.run_for(secs(3));
    assert!(!is_distrusted(&sim, FOUNDER));
    sim.travel(FOUNDER, home);
    sim.assert_promises_kept();
}

#[test]
fn a_coordinator_is_not_blamed_for_shedding_a_fifth_voter_that_said_goodbye_and_came_straight_back() {
    let (mut sim, player, cell, coordinator) = at_play();
    sim.intercept(|_, _, _, packet| {
        let is_offer = hostile::kinds_of(&packet.head[1..]).is_some_and(|it| it.0[0] == "Message Seat");
        if is_offer { Verdict::Drop } else { Verdict::Pass }
    });
    let leavers = sim.majority_of(cell, &[player, coordinator]);
    leavers[1..].iter().for_each(|&it| sim.crash(it, DiskFate::Kept));
    sim.within(20, "five are left", |sim| sim.voters(cell).len() == 5);
    sim.run_for(secs(3));
    let coordinator = sim.coordinator(cell).unwrap();
    // The roll call before the change outlasts the restart.
    sim.voters(cell).into_iter().for_each(|it| sim.condition(it, |disk| disk.fsync = secs(4) / 5));
    sim.condition(leavers[0], |_| ());
    sim.terminate_after(leavers[0], Vec::new());
    sim.run_for(secs(1) / 10);
    sim.crash(leavers[0], DiskFate::Kept);
    sim.restart(leavers[0]);
    sim.run_for(secs(8));
    assert!(!is_distrusted(&sim, coordinator));
}

#[test]
fn followers_whose_own_disks_hold_up_a_commit_do_not_blame_the_coordinator() {
    for sync in [secs(9) / 5, secs(5) / 2, secs(20)] {
        let (mut sim, player, cell, coordinator) = at_play();
        let patients = sim.majority_of(cell, &[player, coordinator]);
        patients.iter().for_each(|&it| sim.condition(it, |disk| disk.fsync = sync));
        for _ in 0..20 {
            sim.send(player, rules::Action::Say { text: "is anybody there?".into() });
            sim.run_for(secs(1) / 2);
        }
        patients.iter().for_each(|&it| sim.condition(it, |_| ()));
        sim.gets_through(30, player);
        assert!(!is_distrusted(&sim, coordinator), "with syncs of {sync:?}");
        sim.assert_promises_kept();
    }
}

#[test]
#[should_panic(expected = "known issue K52: nobody checks the founders")]
fn a_coordinator_cannot_leave_an_unborn_cell_dead() {
    assert!(is_born_after(ForgeFounders), "known issue K52: nobody checks the founders");
}

#[test]
#[should_panic(expected = "known issue K52: a coordinator chooses the founders alone")]
fn nor_by_naming_itself_as_the_only_founder() {
    assert!(is_born_after(FoundAlone), "known issue K52: a coordinator chooses the founders alone");
}

/// Whether a cell that a player sails to is born, after the root's coordinator has told this lie for a while.
fn is_born_after(lie: Falsehood) -> bool {
    let mut sim = Sim::story("world.start = 'founded'\npeers.online = 6\nworld.cells_per_peer = 20");
    sim.within(30, "the root has five voters", |sim| sim.voters(CellId(0)).len() >= 5);
    let liar = sim.coordinator(CellId(0)).unwrap();
    let player = sim.all_but(&[liar])[0];
    sim.travel(player, CellId(0));
    sim.run_for(secs(10));
    let liar = sim.coordinator(CellId(0)).unwrap();
    let unborn = (1..120).map(CellId).find(|&it| sim.voters(it).is_empty()).unwrap();
    sim.have_lie(liar, &[lie]);
    sim.run_for(secs(3));
    sim.have_lie(liar, &[]);
    sim.send(player, rules::Action::Sail { cell: unborn });
    sim.run_for(secs(20));
    sim.coordinator(unborn).is_some()
}
