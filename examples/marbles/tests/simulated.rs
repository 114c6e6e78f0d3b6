//! Marbles in the simulator, while peers crash, freeze and are cut off.
//!
//! The lab's checker knows only Driftmoor's items, so this game brings its own.

use std::collections::BTreeMap;
use std::time::Duration;

use game::Direction;
use marbles::{Action, Event, MARBLES_IN_A_YARD, Marble, Marbles, Pocket, View};
use protocol::{Dialect, Outcome, Progress, Reply, Request, Scene};
use sim::Sim;
use stage::PeerNo;
use wire::{ActionId, CellId, PlayerId, Rng, Version};

const YARDS: u32 = 6;
const TURN: Duration = Duration::from_millis(200);
const SCENARIO: &str = r#"
    warmup = "30s"
    duration = "3m"
    settle = "2m"
    peers.online = 12
    world = { start = "founded", cells_per_peer = 0.5 }
    churn.median_session = "never"

    [[event]]
    at = "10s"
    kind = "crash"
    disk = "unsynced_lost"
    for = "6s"
    every = "17s"
    who = { of = "coordinators", count = 2 }

    [[event]]
    at = "15s"
    kind = "pause"
    for = "4s"
    every = "23s"
    who = { of = "peers", count = 3 }

    [[event]]
    at = "30s"
    kind = "partition"
    for = "8s"
    every = "31s"
    who = { of = "peers", share = 0.4 }
"#;

/// One action at a time, repeated under its id until its outcome is known.
#[derive(Default)]
struct Player {
    scene: Option<Scene<View, Pocket>>,
    last_id: u64,
    open: Option<Action>,
    /// What the outcomes alone say that it carries.
    pocket: Pocket,
    crossings: usize,
}

type History = BTreeMap<(CellId, Version), Event>;

impl Player {
    fn listen(&mut self, sim: &mut Sim, peer: PeerNo, history: &mut History) {
        for reply in sim.take_replies(peer) {
            match reply.decode::<Marbles>() {
                Reply::Hello { .. } => {
                    sim.tell(peer, Request::Subscribe { resume: None, seen: Vec::new() });
                    self.send(sim, peer, true);
                }
                Reply::View { scene } => self.scene = Some(*scene),
                Reply::Events { cell, epoch, tick, events } => {
                    self.follow(sim.id(peer), cell, epoch, tick, &events, history)
                }
                Reply::Outcome { id, .. } if id.0 != self.last_id => {}
                Reply::Outcome { outcome: Outcome::Unknown, .. } => self.send(sim, peer, true),
                Reply::Outcome { outcome, .. } => {
                    match self.open.take().filter(|_| matches!(outcome, Outcome::Saved { .. })) {
                        Some(Action::Take(marble)) => assert!(self.pocket.insert(marble)),
                        Some(Action::Drop(marble)) => assert!(self.pocket.remove(&marble)),
                        Some(Action::Go(_)) => self.crossings += 1,
                        Some(Action::Write(_)) | None => {}
                    }
                }
                _ => {}
            }
        }
    }

    fn follow(
        &mut self,
        me: PlayerId,
        cell: CellId,
        epoch: wire::Epoch,
        tick: wire::Tick,
        events: &[protocol::Committed<Event>],
        history: &mut History,
    ) {
        let scene = self.scene.as_mut().expect("a view comes before its events");
        for committed in events {
            assert_eq!((cell, committed.version), (scene.cell, scene.version.next()), "a gap");
            assert_eq!(*history.entry((cell, committed.version)).or_insert(committed.event), committed.event, "a fork");
            Marbles::apply(scene, me, committed);
            scene.advance(epoch, committed.version, tick);
        }
    }

    fn play(&mut self, sim: &mut Sim, peer: PeerNo, rng: &mut Rng) {
        let Some(scene) = self.scene.as_ref().filter(|_| self.open.is_none()) else { return };
        self.open = match rng.u8(..10) {
            0..4 => rng.choice(&scene.view.ground).copied().map(Action::Take),
            4..7 => rng.choice(&scene.private).copied().map(Action::Drop),
            7 => Some(Action::Write(format!("{peer} was here at {}", scene.tick))),
            _ => rng.choice(Direction::ALL).map(Action::Go),
        };
        self.last_id += 1;
        self.send(sim, peer, false);
    }

    fn send(&self, sim: &mut Sim, peer: PeerNo, retry: bool) {
        if let Some(action) = self.open.clone() {
            sim.tell(peer, Request::act(ActionId(self.last_id), action, retry).encode());
        }
    }
}

fn ask(sim: &mut Sim, request: Request) -> protocol::ReplyIn<Marbles> {
    sim.tell(PeerNo(0), request);
    sim.run_for(Duration::from_secs(5));
    let is_answer = |reply: &Reply| matches!(reply, Reply::Audit { .. } | Reply::Read { .. });
    sim.take_replies(PeerNo(0)).into_iter().find(is_answer).expect("the world has healed").decode::<Marbles>()
}

fn play_and_audit(seed: u64) {
    let (mut sim, mut rng) = (Sim::of_game(&Marbles, &format!("seed = {seed}\n{SCENARIO}")), Rng::with_seed(seed));
    let (mut players, mut history) = (BTreeMap::<PeerNo, Player>::new(), History::new());
    let scenario = sim.population().scenario().clone();
    while sim.now() < scenario.ends_at() {
        sim.run_for(TURN);
        for peer in sim.peers() {
            let player = players.entry(peer).or_default();
            player.listen(&mut sim, peer, &mut history);
            if sim.now() + scenario.settle.0 < scenario.ends_at() {
                player.play(&mut sim, peer, &mut rng);
            }
        }
    }

    let (mut marbles, mut pockets) = (Vec::<Marble>::new(), Vec::new());
    for cell in (0..YARDS).map(CellId) {
        let Reply::Audit { audit, .. } = ask(&mut sim, Request::Audit { tag: 0, cell }) else { unreachable!() };
        assert!(audit.outbound.is_empty(), "a transfer never ended");
        marbles.extend(audit.view.ground.iter().chain(audit.ledger.values().flatten()));
        pockets.extend(audit.ledger);
        let sign = audit.view.sign.expect("somebody wrote in every yard");
        let Reply::Read { data, .. } = ask(&mut sim, Request::Read { tag: 0, cell, hash: sign.hash }) else {
            unreachable!()
        };
        assert_eq!(wire::Hash::of(&data.0), sign.hash);
    }
    marbles.sort();
    let all = (0..YARDS).flat_map(|cell| (0..MARBLES_IN_A_YARD).map(move |number| (CellId(cell), number)));
    assert_eq!(marbles, Vec::from_iter(all), "each marble is in exactly one place");
    assert_eq!(pockets.len(), players.len(), "and so is each avatar");
    for (peer, player) in &players {
        assert_eq!(player.open, None, "{peer} never learned an outcome");
        assert!(pockets.contains(&(sim.id(*peer), player.pocket.clone())), "{peer}'s saved actions are not its pocket");
        assert_eq!(player.scene.as_ref().unwrap().private, player.pocket);
    }
    let elections = sim.notes().iter().filter(|(.., note)| matches!(note, peer::Note::Elected { .. })).count();
    let crossings: usize = players.values().map(|player| player.crossings).sum();
    println!("{} events, {crossings} crossings, {elections} elections", history.len());
    assert!(crossings > 200 && elections > 30, "too little happened to prove anything");
}

#[test]
fn no_marble_is_lost_or_doubled_and_every_yard_has_one_history() {
    (1..=4).for_each(play_and_audit);
}
