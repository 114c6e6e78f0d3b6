//! Cells that are in each other's care never wait for each other.
//!
//! A voter that has promised is idle until its custodian releases it, and a custodian may need any of its own voters to do
//! that. Nothing here says that a cell is frozen, so any voter may promise at any time.
//!
//! A muster, its report and the promise are one step. In the peer they are at most seconds apart, while a voter waits 15
//! seconds between its last acknowledgment and its promise.

use stateright::{Model, Property};

pub const NO_RING: &str = "no cell waits for itself, through others";

const CELLS: usize = 3;
const VOTERS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A voter promises only to a custodian that has mustered its voters.
    Muster,
    /// All of them, and not only enough to commit.
    EveryVoter,
    /// A muster counts only just after it was held.
    Freshness,
    /// Promises are ceded only to a custodian that has mustered too.
    MusterForCession,
}

#[derive(Clone, Copy)]
pub struct Ring {
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// One that is remembered, which only a model without [`Guard::Freshness`] does.
    Muster(usize),
    Promise {
        cell: usize,
        voter: usize,
        custodian: usize,
    },
    Release {
        cell: usize,
        voter: usize,
    },
    /// All promises of this cell's voters go to that custodian.
    Cede {
        cell: usize,
        custodian: usize,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The custodian of each voter that has promised.
    bonds: [[Option<usize>; VOTERS]; CELLS],
    has_mustered: [bool; CELLS],
}

impl State {
    fn waits_for(&self, cell: usize, other: usize, steps: usize) -> bool {
        let mut custodians = self.bonds[cell].iter().flatten();
        steps > 0 && custodians.any(|&it| it == other || self.waits_for(it, other, steps - 1))
    }
}

impl Ring {
    fn musters(&self, state: &State, cell: usize) -> bool {
        let answers = state.bonds[cell].iter().filter(|bond| bond.is_none()).count();
        match self.without {
            Some(Guard::Muster) => true,
            Some(Guard::EveryVoter) => answers > 0,
            _ => answers == VOTERS || state.has_mustered[cell],
        }
    }
}

impl Model for Ring {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for cell in 0..CELLS {
            if self.without == Some(Guard::Freshness) && self.musters(state, cell) {
                steps.push(Step::Muster(cell));
            }
            steps.extend((0..VOTERS).map(|voter| Step::Release { cell, voter }));
            for custodian in (0..CELLS).filter(|&it| it != cell) {
                let has_mustered = self.musters(state, custodian);
                let free = (0..VOTERS).filter(|&voter| has_mustered && state.bonds[cell][voter].is_none());
                steps.extend(free.map(|voter| Step::Promise { cell, voter, custodian }));
                if has_mustered || self.without == Some(Guard::MusterForCession) {
                    steps.push(Step::Cede { cell, custodian });
                }
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Muster(cell) => state.has_mustered[cell] = true,
            Step::Promise { cell, voter, custodian } => state.bonds[cell][voter] = Some(custodian),
            Step::Release { cell, voter } => state.bonds[cell][voter] = None,
            Step::Cede { cell, custodian } => state.bonds[cell].iter_mut().flatten().for_each(|it| *it = custodian),
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_RING, |_, state: &State| (0..CELLS).all(|cell| !state.waits_for(cell, cell, CELLS))),
            Property::sometimes("a custodian that holds promises is itself thawed", |_, state: &State| {
                state.waits_for(0, 1, 1) && state.waits_for(1, 2, 1)
            }),
        ]
    }
}
