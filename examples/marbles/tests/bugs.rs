//! A bug in the rules harms one action or one yard, in the simulator.

use std::time::Duration;

use game::{Direction, Game, Grid};
use marbles::buggy::{Buggy, CURSED};
use marbles::{Action, Breach, Marbles, Pocket, View};
use protocol::{Alarm, Cause, Outcome, Refusal, Reply, ReplyIn, Request, Scene, Status, Trouble};
use sim::Sim;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{ActionId, Blob, CellId, MemberId};

const CALM: &str = "world.start = 'founded'\nchurn.median_session = 'never'";
const ADA: PeerNo = PeerNo(0);
const BOB: PeerNo = PeerNo(1);

struct World {
    sim: Sim,
    last_id: u64,
}

impl World {
    fn of(game: &'static dyn Game, peers: usize) -> Self {
        let (peers, cells) =
            (format!("peers.online = {peers}"), format!("world.cells_per_peer = {}", 9.0 / peers as f64));
        let mut sim = Sim::of_game(game, &format!("{CALM}\n{peers}\n{cells}"));
        sim.run_for(Duration::from_secs(60));
        Self { sim, last_id: 0 }
    }

    fn in_one_yard(peers: usize) -> Self {
        let mut sim = Sim::of_game(&Buggy, &format!("{CALM}\npeers.online = {peers}\nworld.cells_per_peer = 0.02"));
        sim.run_for(Duration::from_secs(60));
        Self { sim, last_id: 0 }
    }

    fn wait(&mut self, seconds: u64) {
        self.sim.run_for(Duration::from_secs(seconds));
    }

    fn ask<T>(&mut self, peer: PeerNo, request: Request, pick: impl Fn(ReplyIn<Marbles>) -> Option<T>) -> Option<T> {
        self.sim.take_replies(peer);
        self.sim.tell(peer, request);
        (0..150).find_map(|_| {
            self.sim.run_for(Duration::from_millis(100));
            self.sim.take_replies(peer).into_iter().find_map(|reply| pick(reply.decode::<Marbles>()))
        })
    }

    fn request(&mut self, action: Action) -> Request {
        self.last_id += 1;
        Request::act(ActionId(self.last_id), action, false).encode()
    }

    fn act(&mut self, peer: PeerNo, action: Action) -> Option<Outcome<Breach>> {
        let request = self.request(action);
        self.ask(peer, request, |reply| if let Reply::Outcome { outcome, .. } = reply { Some(outcome) } else { None })
    }

    #[track_caller]
    fn saves(&mut self, peer: PeerNo, action: Action) {
        let outcome = self.act(peer, action);
        assert!(matches!(outcome, Some(Outcome::Saved { .. })), "{outcome:?}");
    }

    fn look(&mut self, peer: PeerNo) -> Option<Scene<View, Pocket>> {
        let scene = |reply| if let Reply::Look { scene, .. } = reply { Some(*scene) } else { None };
        self.ask(peer, Request::Look { tag: 1 }, scene)
    }

    fn yard_of(&mut self, peer: PeerNo) -> CellId {
        self.look(peer).unwrap().cell
    }

    /// Brings the player to the next yard, and gives the way back.
    fn go_next_door(&mut self, peer: PeerNo) -> Direction {
        let (grid, from) = (Grid::of(self.sim.population().world()), self.yard_of(peer));
        let way = Direction::ALL.into_iter().find(|&it| grid.neighbour(from, it).is_some()).unwrap();
        self.saves(peer, Action::Go(way));
        let to = grid.neighbour(from, way).unwrap();
        Direction::ALL.into_iter().find(|&it| grid.neighbour(to, it) == Some(from)).unwrap()
    }

    fn status(&mut self, peer: PeerNo) -> Status {
        let status = |reply| if let Reply::Status { status, .. } = reply { Some(*status) } else { None };
        self.ask(peer, Request::Status { tag: 2 }, status).unwrap()
    }

    /// A voter that is removed and recruited again has another seat.
    fn seats(&self, yard: CellId) -> Vec<(PeerNo, Option<MemberId>)> {
        self.sim.voters(yard).into_iter().map(|voter| (voter, self.sim.seat(yard, voter))).collect()
    }

    fn alarms(&mut self) -> Vec<Alarm> {
        let peers = Vec::from_iter(self.sim.peers());
        peers.into_iter().flat_map(|peer| self.status(peer).alarms).collect()
    }

    /// All alarms are of this yard and name this call, and one is of this kind.
    #[track_caller]
    fn assert_alarmed(&mut self, yard: CellId, trouble: Trouble, call: &str) {
        let (alarms, cause) = (self.alarms(), format!("`{call}` panicked: "));
        let is_apt = |it: &Alarm| it.cell == yard && it.cause.as_ref().is_some_and(|it| it.starts_with(&cause));
        assert!(alarms.iter().all(is_apt) && alarms.iter().any(|it| it.trouble == trouble), "{call}: {alarms:?}");
    }

    fn restart(&mut self, peers: impl IntoIterator<Item = PeerNo>, game: &'static dyn Game) {
        for peer in peers {
            self.sim.install(peer, game);
            self.sim.crash(peer, DiskFate::Kept);
            self.sim.restart(peer);
        }
        self.wait(90);
    }

    fn restart_all(&mut self, game: &'static dyn Game) {
        self.restart(Vec::from_iter(self.sim.peers()), game);
    }

    /// Has Ada and Bob in one yard, where she has a marble in her pocket.
    fn set_scene(&mut self) -> CellId {
        let yard = self.yard_of(ADA);
        let grid = Grid::of(self.sim.population().world());
        while let Some(from) = Some(self.yard_of(BOB)).filter(|&it| it != yard) {
            let distance = |&way: &Direction| grid.neighbour(from, way).map_or(u32::MAX, |it| grid.distance(it, yard));
            self.saves(BOB, Action::Go(Direction::ALL.into_iter().min_by_key(distance).unwrap()));
        }
        self.saves(ADA, Action::Take((yard, 0)));
        yard
    }

    #[track_caller]
    fn assert_nothing_is_lost(&mut self, yard: CellId, sign: &'static str) {
        let scene = self.look(ADA).unwrap_or_else(|| panic!("the yard with the sign {sign} has not resumed"));
        assert_eq!((scene.stale, scene.private), (None, [(yard, 0)].into()), "{sign}");
        let audit = |reply| if let Reply::Audit { audit, .. } = reply { Some(audit) } else { None };
        let audit = self.ask(ADA, Request::Audit { tag: 3, cell: yard }, audit).unwrap();
        assert_eq!(audit.view.sign, Some(Blob::Bytes(sign.into()).name()), "{sign}");
        assert_eq!(audit.view.ground, [(yard, 1), (yard, 2)].into(), "{sign}");
        self.saves(ADA, Action::Write("mended".into()));
    }
}

const REFUSED: Option<Outcome<Breach>> = Some(Outcome::Refused { why: Refusal::Bug });

#[test]
fn an_action_that_panics_is_refused_and_a_mended_program_does_not_replay_it() {
    for peers in [2, 5] {
        let mut world = World::of(&Buggy, peers);
        let yard = world.set_scene();
        world.saves(ADA, Action::Write("before".into()));
        for peer in [ADA, BOB] {
            assert_eq!(world.act(peer, Action::Write("act".into())), REFUSED);
        }
        let retry = Request::act(ActionId(world.last_id), Action::Write("act".into()), true).encode();
        world.assert_alarmed(yard, Trouble::Bug, "act");

        world.restart_all(&Marbles);
        let outcome = |reply| if let Reply::Outcome { outcome, .. } = reply { Some(outcome) } else { None };
        assert_eq!(world.ask(BOB, retry, outcome), REFUSED);
        world.assert_nothing_is_lost(yard, "before");
        assert_eq!(world.alarms(), []);
    }
}

#[test]
fn a_stream_of_such_actions_holds_up_nobody_else() {
    let mut world = World::of(&Buggy, 5);
    let yard = world.set_scene();
    let mut refused = 0;
    for round in 0..20 {
        for _ in 0..20 {
            let request = world.request(Action::Take(CURSED));
            world.sim.tell(BOB, request);
        }
        world.saves(ADA, Action::Write(round.to_string()));
        for reply in world.sim.take_replies(BOB) {
            if let Reply::Outcome { outcome, .. } = reply.decode::<Marbles>() {
                assert!(matches!(outcome, Outcome::Refused { .. } | Outcome::Unknown), "{outcome:?}");
                refused += usize::from(Some(outcome) == REFUSED);
            }
        }
    }
    assert!(refused >= 10, "only {refused} were refused");
    world.wait(60);
    world.saves(BOB, Action::Write("at last".into()));
    world.assert_nothing_is_lost(yard, "at last");
}

#[test]
fn in_a_crowd_an_action_that_is_logged_without_its_signature_is_refused_too() {
    let mut world = World::in_one_yard(38);
    assert_eq!(world.look(BOB).unwrap().view.players.len(), 38);
    assert_eq!(world.act(BOB, Action::Take(CURSED)), REFUSED);
    world.saves(BOB, Action::Take((CellId(0), 0)));
}

#[test]
fn any_other_panic_halts_its_yard_alone_until_a_mended_program_resumes_it() {
    for call in ["advance", "arrive", "depart", "save", "load", "view", "private", "audit"] {
        let mut world = World::of(&Buggy, 5);
        let yard = world.set_scene();
        let back = world.go_next_door(BOB);
        world.saves(ADA, Action::Write(call.into()));
        match call {
            "arrive" => _ = world.act(BOB, Action::Go(back)),
            "depart" => _ = Direction::ALL.map(|way| world.act(ADA, Action::Go(way))),
            "audit" => world.sim.tell(BOB, Request::Audit { tag: 4, cell: yard }),
            // A yard that nobody is in is saved and put to sleep.
            "save" | "load" => world.sim.crash(ADA, DiskFate::Kept),
            _ => {}
        }
        world.wait(120);
        if matches!(call, "save" | "load") {
            world.sim.restart(ADA);
        } else if matches!(call, "view" | "private") {
            world.restart_all(&Buggy);
        }
        world.wait(30);
        world.assert_alarmed(yard, Trouble::HaltedByBug, call);
        if call == "advance" {
            assert_eq!(Vec::from_iter(world.status(ADA).waiting.iter().map(|it| it.cause)), [Cause::Bug]);
        }
        if call != "arrive" {
            world.saves(BOB, Action::Write("next door".into()));
        }

        world.restart_all(&Marbles);
        world.assert_nothing_is_lost(yard, call);
        world.saves(BOB, Action::Write("still here".into()));
        assert_eq!(world.alarms(), [], "{call}");
    }
}

/// The coordinator's trial cannot see these coming.
#[test]
fn a_saved_action_that_panics_only_at_replay_halts_the_yard_and_is_never_undone() {
    for call in ["act", "inspect"] {
        let mut world = World::of(&Marbles, 5);
        let yard = world.set_scene();
        world.saves(ADA, Action::Write(call.into()));
        world.restart_all(&Buggy);
        world.assert_alarmed(yard, Trouble::HaltedByBug, call);
        world.restart_all(&Marbles);
        world.assert_nothing_is_lost(yard, call);
    }
}

#[test]
fn one_that_panics_only_at_a_follower_halts_that_replica_and_play_goes_on() {
    let mut world = World::of(&Marbles, 5);
    let yard = world.set_scene();
    let coordinator = world.look(ADA).unwrap().coordinator;
    let follower = world.sim.peers().filter(|&it| Some(world.sim.id(it)) != coordinator).last().unwrap();
    world.restart([follower], &Buggy);
    assert_ne!(world.look(ADA).unwrap().coordinator, Some(world.sim.id(follower)));
    world.saves(ADA, Action::Write("act".into()));
    world.wait(60);
    world.assert_alarmed(yard, Trouble::HaltedByBug, "act");
    world.assert_nothing_is_lost(yard, "act");
}

/// Only a coordinator calls `audit`, and in a crowd `view`, so they halt one after another.
#[test]
fn voters_that_halt_in_turn_keep_their_logs_and_votes_and_any_majority_resumes_the_yard() {
    for (peers, call) in [(3, "audit"), (4, "audit"), (10, "audit"), (14, "audit"), (40, "view")] {
        let mut world = if call == "view" { World::in_one_yard(peers) } else { World::of(&Buggy, peers) };
        let yard = world.set_scene();
        let before = world.seats(yard);
        world.act(ADA, Action::Write(call.into()));
        let mut outsiders = world.sim.peers().filter(|&it| it != ADA && before.iter().all(|(voter, _)| *voter != it));
        let outsider = outsiders.next();
        for _ in 0..10 {
            world.sim.tell(outsider.unwrap_or(BOB), Request::Audit { tag: 4, cell: yard });
            // Its peer would repeat the request at once. This way each successor has time to remove the one before.
            if let Some(outsider) = outsider {
                world.sim.run_for(Duration::from_millis(200));
                world.sim.crash(outsider, DiskFate::Kept);
                world.sim.restart(outsider);
            }
            world.wait(15);
        }
        world.assert_alarmed(yard, Trouble::HaltedByBug, call);
        assert_eq!(world.seats(yard), before, "{peers} peers");
        assert!(before.iter().all(|&(voter, _)| !world.sim.shelf(voter, yard).is_empty()), "{peers} peers");

        let voters = before.iter().map(|(peer, _)| *peer).filter(|&peer| peer != ADA);
        let gone = Vec::from_iter(voters.rev().take((before.len() - 1) / 2));
        for &peer in &gone {
            world.sim.crash(peer, DiskFate::Kept);
        }
        world.restart(Vec::from_iter(world.sim.peers().filter(|it| !gone.contains(it))), &Marbles);
        world.assert_nothing_is_lost(yard, call);
    }
}

#[test]
fn the_first_to_install_a_mended_program_is_told_of_the_bug_and_not_of_a_loss() {
    for (peers, call) in [(3, "advance"), (5, "advance"), (5, "audit"), (12, "advance")] {
        let mut world = World::of(&Buggy, peers);
        let yard = world.set_scene();
        world.saves(ADA, Action::Write(call.into()));
        for _ in 0..4 {
            world.sim.tell(BOB, Request::Audit { tag: 4, cell: yard });
            world.wait(15);
        }
        let voters = world.seats(yard);
        // With `audit` that is one who has not halted, so that the others are still too few.
        let is_sound = |world: &mut World, peer| world.status(peer).alarms.is_empty();
        let first = voters.iter().map(|it| it.0).find(|&it| is_sound(&mut world, it)).unwrap_or(voters[0].0);
        world.restart([first], &Marbles);
        for (peer, _) in voters {
            let causes = Vec::from_iter(world.status(peer).waiting.iter().map(|it| it.cause));
            assert_eq!(causes, [Cause::Bug], "{peer:?} of {peers}, at {call}");
        }
    }
}

#[test]
fn a_halted_voter_keeps_its_log_and_holds_up_no_goodbye() {
    let mut world = World::of(&Marbles, 3);
    let yard = world.set_scene();
    let halted = PeerNo(2);
    world.restart([halted], &Buggy);
    assert_ne!(world.look(ADA).unwrap().coordinator, Some(world.sim.id(halted)));
    let before = world.seats(yard);
    world.saves(ADA, Action::Write("act".into()));
    world.wait(60);
    world.assert_alarmed(yard, Trouble::HaltedByBug, "act");
    assert_eq!((world.seats(yard), before.len()), (before, 3));

    world.sim.leave(BOB);
    world.wait(60);
    world.assert_nothing_is_lost(yard, "act");
    assert!(!world.sim.shelf(halted, yard).is_empty());

    world.restart([halted], &Marbles);
    world.sim.leave(ADA);
    world.wait(30);
    assert_eq!(world.sim.voters(yard), [halted]);
}

#[test]
fn a_watcher_whose_view_panics_fetches_another() {
    for call in ["View::apply", "follow"] {
        let mut world = World::of(&Buggy, 5);
        let yard = world.set_scene();
        world.saves(ADA, Action::Write(call.into()));
        world.wait(10);
        assert_eq!(world.look(BOB).unwrap().view.sign, Some(Blob::Bytes(call.into()).name()));
        world.assert_alarmed(yard, Trouble::Bug, call);
        world.assert_nothing_is_lost(yard, call);
    }
}

#[test]
fn an_action_that_its_own_peer_cannot_inspect_reaches_no_log() {
    let mut world = World::of(&Buggy, 2);
    let yard = world.set_scene();
    world.saves(ADA, Action::Write("before".into()));
    assert!(!matches!(world.act(ADA, Action::Write("inspect".into())), Some(Outcome::Saved { .. })));
    world.assert_alarmed(yard, Trouble::Bug, "inspect");
    world.assert_nothing_is_lost(yard, "before");
}
