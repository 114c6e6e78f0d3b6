//! What a player does next, and where they go.
//!
//! Each player has a haunt, drawn by popularity. Crossings come in pairs: out to a neighbour, and soon back. So the
//! scenario's share of crossings is met, and yet the cells keep their Zipf spread however long the run lasts.

use bot::Deed;
use rules::{Action, Direction, neighbour};
use wire::{CellId, Rng, World};

use crate::{Crowd, PeerNo, Population, dice};

/// The share of a player's actions that are taken next door to their haunt.
const AWAY: f64 = 0.05;
/// In the order of [`Mix::shares`](crate::scenario::Mix::shares).
const DEEDS: [Deed; 6] = [Deed::Walk, Deed::Gather, Deed::Craft, Deed::Build, Deed::Trade, Deed::Say];

pub(super) struct Roaming {
    world: World,
    haunt: CellId,
    crowd: Option<Crowd>,
    /// It sails to its haunt before it does anything else.
    is_homeward: bool,
    actions_per_s: f64,
    deeds: [f64; 6],
    /// The share of all actions that are crossings.
    cross: f64,
}

impl Roaming {
    pub fn new(population: &Population, peer: PeerNo) -> Self {
        let players = &population.scenario().players;
        let [deeds @ .., cross] = players.mix.shares();
        Self {
            world: *population.world(),
            haunt: population.haunt(peer),
            crowd: None,
            is_homeward: false,
            actions_per_s: players.actions_per_s,
            deeds,
            cross: cross / (cross + deeds.iter().sum::<f64>()),
        }
    }

    pub fn set_crowd(&mut self, crowd: Option<Crowd>) {
        (self.crowd, self.is_homeward) = (crowd, false);
    }

    pub fn go_home(&mut self) {
        (self.crowd, self.is_homeward) = (None, true);
    }

    pub fn actions_per_s(&self) -> f64 {
        self.crowd.map_or(self.actions_per_s, |crowd| crowd.actions_per_s)
    }

    pub fn deed(&self, rng: &mut Rng) -> Deed {
        DEEDS[dice::weighted(rng, self.deeds.into_iter())]
    }

    /// The sail to where the player has been sent, unless it is there.
    pub fn summons(&mut self, here: CellId) -> Option<Action> {
        self.is_homeward &= here != self.haunt;
        let goal = self.crowd.map(|crowd| crowd.cell).or(self.is_homeward.then_some(self.haunt));
        goal.filter(|&cell| cell != here).map(|cell| Action::Sail { cell })
    }

    /// The next action, if it is to be a crossing.
    pub fn crossing(&mut self, here: CellId, rng: &mut Rng) -> Option<Action> {
        let summons = self.summons(here);
        if summons.is_some() || self.crowd.is_some() || self.cross == 0.0 {
            return summons;
        }
        let round_trip = 2.0 / self.cross;
        let away = (AWAY * round_trip).max(1.0);
        let leads_to = |direction: &Direction| neighbour(&self.world, here, *direction);
        if here == self.haunt {
            let borders = || Direction::ALL.into_iter().filter(|way| leads_to(way).is_some()).collect::<Vec<_>>();
            let direction = dice::chance(rng, 1.0 / (round_trip - away)).then(|| rng.choice(borders()))??;
            Some(Action::Cross { direction })
        } else if let Some(direction) = Direction::ALL.into_iter().find(|way| leads_to(way) == Some(self.haunt)) {
            dice::chance(rng, 1.0 / away).then_some(Action::Cross { direction })
        } else {
            // A newcomer, who began beside its inviter, or somebody whose crowd is over.
            dice::chance(rng, self.cross).then_some(Action::Sail { cell: self.haunt })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn a_player_crosses_as_often_as_the_mix_says_and_is_nearly_always_at_their_haunt() {
        let population = Population::new(&Scenario::default());
        let (mut roaming, mut rng) = (Roaming::new(&population, PeerNo(0)), Rng::with_seed(1));
        let (mut here, mut crossings, mut at_haunt) = (CellId(0), 0u32, 0u32);
        for _ in 0..1_000_000 {
            at_haunt += u32::from(here == roaming.haunt);
            here = match roaming.crossing(here, &mut rng) {
                Some(Action::Cross { direction }) => neighbour(population.world(), here, direction).unwrap(),
                Some(Action::Sail { cell }) => cell,
                _ => continue,
            };
            crossings += 1;
        }
        assert!(crossings.abs_diff(30_000) < 1000 && at_haunt.abs_diff(950_000) < 5000);
    }
}
