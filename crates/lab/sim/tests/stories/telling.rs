//! Words that the stories share.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::{Audit, Outcome, Reply, Request, Scene, Status};
use driftmoor_sim::{Sim, Verdict};
use peer::{Note, Rare};
use rules::{Action, Direction, ItemId, Place, Who};
use stage::PeerNo;
use wire::{CellId, Lane, Packet, Time};

pub fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A world whose players keep acting, each in one cell, so that the judge has something to check.
pub fn busy_world(keys: &str) -> Sim {
    let load = "players.actions_per_s = 1\nplayers.mix = { walk = 0.3, gather = 0.3, craft = 0.1, say = 0.3 }";
    let mut sim = Sim::story(&format!("{load}\nworld.cells_per_peer = 0.5\n{keys}"));
    sim.run_for(secs(5));
    sim
}

/// Packets as they were sent: from whom, and to whom.
pub type Tape = Vec<(PeerNo, PeerNo, Packet)>;

pub fn is_saved(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Saved { .. })
}

/// A player at a border, with something to lose.
#[derive(Clone, Debug)]
pub struct Journey {
    pub traveller: PeerNo,
    pub from: CellId,
    pub to: CellId,
    pub crossing: Action,
    pub items: Vec<ItemId>,
}

pub trait Telling {
    /// Runs until `done`, which must come within `seconds`.
    fn within(&mut self, seconds: u64, what: &str, done: impl FnMut(&mut Sim) -> bool);
    fn saves(&mut self, player: PeerNo, action: Action);
    /// The player speaks until it is saved, which must be within `seconds`.
    fn gets_through(&mut self, seconds: u64, player: PeerNo);
    /// Crosses or sails, and waits to be shown the other side.
    fn travel(&mut self, player: PeerNo, to: CellId);
    /// A player, their cell and its coordinator, who is somebody else.
    fn guest(&mut self) -> (PeerNo, CellId, PeerNo);
    fn all_but(&self, spared: &[PeerNo]) -> Vec<PeerNo>;
    /// Every message that is sent during a scene, and in its aftermath.
    fn record(&mut self, scene: impl FnOnce(&mut Sim)) -> Tape;
    fn play_back(&mut self, tape: &Tape);
    fn elections(&self, cell: CellId, since: Time) -> usize;
    fn has_taken(&self, path: Rare, since: Time) -> bool;
    /// Whether the player has been told such a thing since then.
    fn was_told(&self, player: PeerNo, since: Time, wanted: impl Fn(&Reply) -> bool) -> bool;
    fn look(&mut self, player: PeerNo) -> Scene;
    fn status(&mut self, peer: PeerNo) -> Status;
    fn audit_of(&mut self, asker: PeerNo, cell: CellId) -> Audit;
    /// A bare majority of the cell's voters that takes in its coordinator and leaves out `spared`.
    fn majority_of(&mut self, cell: CellId, spared: &[PeerNo]) -> Vec<PeerNo>;
    /// A bare majority of the destination's voters, with as few of the source's as may be, and none of its parties.
    fn destinations_majority(&mut self, journey: &Journey) -> Vec<PeerNo>;
    /// `None` if the source would lose its majority too.
    fn destinations_majority_but(&mut self, journey: &Journey, spared: Option<PeerNo>) -> Option<Vec<PeerNo>>;
    /// A journey in which the traveller and the two coordinators are three different peers.
    fn try_journey(&mut self) -> Option<Journey>;
    fn journey(&mut self) -> Journey {
        self.try_journey().expect("this world has no border between two other peers' cells")
    }
    /// Asserts that exactly one of the two cells has the avatar, with all its items, and says which.
    fn whereabouts(&mut self, journey: &Journey) -> CellId;
}

impl Telling for Sim {
    #[track_caller]
    fn within(&mut self, seconds: u64, what: &str, done: impl FnMut(&mut Sim) -> bool) {
        assert!(self.run_until(secs(seconds), done), "not within {seconds} s: {what}");
    }

    #[track_caller]
    fn saves(&mut self, player: PeerNo, action: Action) {
        let outcome = self.act(player, action.clone());
        assert!(is_saved(outcome), "{player}'s {action:?} ended as {outcome:?}");
    }

    #[track_caller]
    fn gets_through(&mut self, seconds: u64, player: PeerNo) {
        let mut last = None;
        self.within(seconds, &format!("{player} has something saved"), |sim| {
            let outcome = last.map(|id| sim.outcome(player, id));
            if sim.is_in_play(player) && matches!(outcome, None | Some(Some(Outcome::Refused { .. }))) {
                last = Some(sim.send(player, Action::Say { text: "can anybody hear me?".into() }));
            }
            outcome.flatten().is_some_and(is_saved)
        });
    }

    #[track_caller]
    fn travel(&mut self, player: PeerNo, to: CellId) {
        self.saves(player, Action::Sail { cell: to });
        self.within(5, "the other side is in view", |sim| sim.cell_of(player) == Some(to));
    }

    fn guest(&mut self) -> (PeerNo, CellId, PeerNo) {
        let as_guest = |player| {
            let cell = self.cell_of(player)?;
            Some((player, cell, self.coordinator(cell).filter(|coordinator| *coordinator != player)?))
        };
        (0..3).map(PeerNo).find_map(as_guest).expect("not everybody coordinates their own cell")
    }

    fn all_but(&self, spared: &[PeerNo]) -> Vec<PeerNo> {
        self.peers().filter(|peer| !spared.contains(peer)).collect()
    }

    fn record(&mut self, scene: impl FnOnce(&mut Sim)) -> Tape {
        let tape = Arc::new(Mutex::new(Tape::new()));
        let recording = tape.clone();
        self.intercept(move |_, from, to, packet| {
            recording.lock().unwrap().extend((packet.lane != Lane::Probe).then(|| (from, to, packet.clone())));
            Verdict::Pass
        });
        scene(self);
        self.run_for(secs(3));
        self.intercept(|_, _, _, _| Verdict::Pass);
        std::mem::take(&mut tape.lock().unwrap())
    }

    fn play_back(&mut self, tape: &Tape) {
        for (from, to, packet) in tape {
            self.inject(*from, *to, packet.clone());
            self.run_for(Duration::from_millis(2));
        }
    }

    fn elections(&self, of: CellId, since: Time) -> usize {
        let counts = |note: &Note| matches!(note, Note::Elected { cell, handover: false, .. } if *cell == of);
        self.notes().iter().filter(|(at, _, note)| *at >= since && counts(note)).count()
    }

    fn has_taken(&self, rare: Rare, since: Time) -> bool {
        self.notes()
            .iter()
            .any(|(at, _, note)| *at >= since && matches!(note, Note::Rare { path, .. } if *path == rare))
    }

    fn was_told(&self, player: PeerNo, since: Time, wanted: impl Fn(&Reply) -> bool) -> bool {
        self.transcript(player).replies.iter().rev().take_while(|(at, _)| *at >= since).any(|(_, reply)| wanted(reply))
    }

    #[track_caller]
    fn look(&mut self, player: PeerNo) -> Scene {
        match self.ask(player, |tag| Request::Look { tag }) {
            Reply::Look { scene, .. } => *scene,
            other => panic!("{player} could not look: {other:?}"),
        }
    }

    #[track_caller]
    fn status(&mut self, peer: PeerNo) -> Status {
        match self.ask(peer, |tag| Request::Status { tag }) {
            Reply::Status { status, .. } => *status,
            other => panic!("{peer} has no status: {other:?}"),
        }
    }

    #[track_caller]
    fn audit_of(&mut self, asker: PeerNo, cell: CellId) -> Audit {
        match self.ask(asker, |tag| Request::Audit { tag, cell }) {
            Reply::Audit { audit, .. } => *audit,
            other => panic!("{asker} could not audit cell {cell}: {other:?}"),
        }
    }

    fn majority_of(&mut self, cell: CellId, spared: &[PeerNo]) -> Vec<PeerNo> {
        let coordinator = self.coordinator(cell);
        let mut voters = self.voters(cell);
        let majority = voters.len() / 2 + 1;
        voters.retain(|voter| !spared.contains(voter));
        voters.sort_by_key(|voter| Some(*voter) != coordinator);
        voters[..majority].to_vec()
    }

    fn destinations_majority(&mut self, journey: &Journey) -> Vec<PeerNo> {
        self.destinations_majority_but(journey, None).expect("the source would lose its majority too")
    }

    fn destinations_majority_but(&mut self, journey: &Journey, spared: Option<PeerNo>) -> Option<Vec<PeerNo>> {
        let spared = [Some(journey.traveller), self.coordinator(journey.from), spared];
        let (source, mut hosts) = (self.voters(journey.from), self.voters(journey.to));
        let majority = hosts.len() / 2 + 1;
        hosts.retain(|host| !spared.contains(&Some(*host)));
        hosts.sort_by_key(|host| source.contains(host));
        let hosts = hosts.get(..majority)?;
        (2 * hosts.iter().filter(|host| source.contains(host)).count() < source.len()).then(|| hosts.to_vec())
    }

    fn try_journey(&mut self) -> Option<Journey> {
        self.run_for(secs(2));
        let world = *self.population().world();
        for (traveller, direction) in self.peers().flat_map(|peer| Direction::ALL.map(|side| (peer, side))) {
            let from = self.cell_of(traveller).expect("every player is in play");
            let Some(to) = rules::neighbour(&world, from, direction) else { continue };
            let (source, destination) = (self.coordinator(from), self.coordinator(to));
            if source != destination && [source, destination].iter().all(|it| it.is_some_and(|it| it != traveller)) {
                (0..2).for_each(|_| self.saves(traveller, Action::Gather { node: None }));
                // A seeded world's first handovers may have come meanwhile.
                if (self.coordinator(from), self.coordinator(to)) != (source, destination) {
                    continue;
                }
                let items = self.sight(traveller).expect("it is in play").satchel.all().map(|item| item.id).collect();
                return Some(Journey { traveller, from, to, crossing: Action::Cross { direction }, items });
            }
        }
        None
    }

    #[track_caller]
    fn whereabouts(&mut self, journey: &Journey) -> CellId {
        let player = self.id(journey.traveller);
        let audits = [journey.from, journey.to].map(|cell| self.audit_of(journey.traveller, cell));
        let holders: Vec<_> = audits.iter().filter(|audit| audit.ledger.avatars.contains(&player)).collect();
        assert_eq!(holders.len(), 1, "cells that have the avatar");
        let places = |id| {
            let all = audits.iter().flat_map(|audit| &audit.ledger.items);
            all.filter(|(item, _)| item.id == id).map(|(_, place)| *place).collect::<Vec<_>>()
        };
        for item in &journey.items {
            assert_eq!(places(*item), [Place::Avatar(Who::Player(player))], "where {item:?} is");
        }
        holders[0].cell
    }
}
