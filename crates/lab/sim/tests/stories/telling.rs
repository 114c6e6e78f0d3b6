//! Words that the stories share.

use std::time::Duration;

use api::{Audit, Outcome, Reply, Request};
use driftmoor_sim::Sim;
use rules::{Action, Direction, ItemId, Place, Who};
use stage::PeerNo;
use wire::CellId;

pub fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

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
    fn audit_of(&mut self, asker: PeerNo, cell: CellId) -> Audit;
    /// A bare majority of the cell's voters that takes in its coordinator and leaves out `spared`.
    fn majority_of(&mut self, cell: CellId, spared: &[PeerNo]) -> Vec<PeerNo>;
    /// A journey in which the traveller and the two coordinators are three different peers.
    fn journey(&mut self) -> Journey;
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

    fn journey(&mut self) -> Journey {
        self.run_for(secs(2));
        let world = *self.population().world();
        for (traveller, direction) in self.peers().flat_map(|peer| Direction::ALL.map(|side| (peer, side))) {
            let from = self.cell_of(traveller).expect("every player is in play");
            let Some(to) = rules::neighbour(&world, from, direction) else { continue };
            let (source, destination) = (self.coordinator(from), self.coordinator(to));
            if source != destination && [source, destination].iter().all(|it| it.is_some_and(|it| it != traveller)) {
                (0..2).for_each(|_| self.saves(traveller, Action::Gather { node: None }));
                let items = self.sight(traveller).expect("it is in play").satchel.all().map(|item| item.id).collect();
                return Journey { traveller, from, to, crossing: Action::Cross { direction }, items };
            }
        }
        panic!("this world has no border between two other peers' cells");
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
