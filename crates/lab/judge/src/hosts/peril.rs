//! Follows one group's strength, and each voter that it loses until it is shed and its seat is filled.

use peer::genesis::{GROUP_SIZE, SHED_FLOOR};
use wire::{CellId, Map};

use crate::at::{At, Who};
use crate::exposure::{Rung, Strength};
use crate::tally::{Laggard, Measure, Slow, Tally};

/// A group, as far as its peril goes.
pub(super) trait Exposed {
    fn strength(&self) -> Strength;
    fn counts(&self, who: Who) -> bool;
    fn is_served_by(&self, who: Who) -> bool;
    /// How many of its voters have every byte.
    fn whole_copies(&self) -> usize;
}

#[derive(Debug, Default)]
pub(super) struct Peril {
    strength: Strength,
    since: At,
    /// The oldest first. A recruit fills the seat that has been empty for longest.
    losses: Vec<Loss>,
}

#[derive(Debug)]
struct Loss {
    who: Who,
    began: At,
    stage: Stage,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// It says goodbye, and still votes.
    Leaving,
    /// It has been dead since then, and still counts towards the majority that is needed.
    Counted(At),
    /// It was counted for so many milliseconds after its death, if at all.
    Shed(Option<f64>),
}

/// When a group last fell to each strength. Falls at one instant have one cause.
pub(super) type Blows = Map<(usize, usize), At>;

impl Peril {
    pub fn lose(&mut self, at: At, who: Who) {
        if self.strength.margin() > 0 {
            self.losses.push(Loss { who, began: at, stage: Stage::Leaving });
        }
    }

    /// Takes note of any change to the group, in a world of `peers`.
    pub fn follow(
        &mut self,
        at: At,
        cell: CellId,
        group: &impl Exposed,
        peers: usize,
        blows: &mut Blows,
        tally: &mut Tally,
    ) {
        let strength = group.strength();
        if strength != self.strength {
            self.end_stay(at, tally);
            if strength.alive < self.strength.alive && tally.timed.contains(&at) {
                let stays = tally.exposure.stays.entry(strength).or_default();
                stays.falls += 1;
                stays.blows += u64::from(blows.insert((strength.voters, strength.alive), at) != Some(at));
            }
            (self.strength, self.since) = (strength, at);
        }
        if self.losses.is_empty() {
            return;
        }
        for loss in &mut self.losses {
            // The smallest group keeps its dead on purpose, which says nothing of how fast they were noticed.
            let due = strength.voters > SHED_FLOOR && group.counts(loss.who);
            let dead = !group.is_served_by(loss.who);
            match loss.stage {
                Stage::Leaving if !due => loss.stage = Stage::Shed(None),
                Stage::Leaving if dead => loss.stage = Stage::Counted(at),
                Stage::Counted(_) if !(due && dead) => _ = loss.shed(at, cell, tally),
                _ => {}
            }
        }
        // How long a frozen cell waits is the effect of its freezing, and must not pass for the cause.
        let empty = if strength.margin() == 0 { 0 } else { GROUP_SIZE.min(peers).saturating_sub(group.whole_copies()) };
        let filled = self.losses.len().saturating_sub(empty);
        self.losses.drain(..filled).for_each(|loss| loss.end(at, cell, tally));
    }

    /// The record ends at `last`. What is still open has lasted at least until then.
    pub fn finish(&mut self, last: At, cell: CellId, tally: &mut Tally) {
        self.end_stay(At::NEVER, tally);
        for loss in self.losses.drain(..) {
            tally.exposure.unfilled += u64::from(tally.timed.contains(&loss.began));
            loss.end(last, cell, tally);
        }
    }

    fn end_stay(&self, at: At, tally: &mut Tally) {
        let micros = at.min(tally.timed.end).0.saturating_sub(self.since.max(tally.timed.start).0);
        if micros > 0 && self.strength.voters > 0 {
            tally.exposure.stays.entry(self.strength).or_default().micros += micros;
        }
    }
}

impl Loss {
    fn shed(&mut self, at: At, cell: CellId, tally: &mut Tally) -> Option<f64> {
        match self.stage {
            Stage::Leaving => None,
            Stage::Shed(ms) => ms,
            Stage::Counted(died) => {
                let ms = at.ms_since(died);
                tally.measure(self.began, Measure::Shed, ms / 1000.0);
                tally.slow(Slow::Sheds, Laggard { ms, began: self.began, cell: Some(cell), peer: self.who });
                self.stage = Stage::Shed(Some(ms));
                Some(ms)
            }
        }
    }

    fn end(mut self, at: At, cell: CellId, tally: &mut Tally) {
        let rung = |ms: f64| Rung::of(ms / 1000.0);
        let times = (self.shed(at, cell, tally).map(rung), rung(at.ms_since(self.began)));
        if tally.timed.contains(&self.began) {
            *tally.exposure.losses.entry(times).or_default() += 1;
        }
    }
}
