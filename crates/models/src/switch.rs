//! Cells switch to later rules while avatars cross between them, and some of their voters are too old.
//!
//! A step is one entry being applied, or one peer changing. Any order that was ever signed may reach any coordinator at
//! any time, which covers gossip that is late, replayed or out of order. A proposal may commit long after it was made.
//! That a delivery is taken once is for [`transfer`](crate::transfer) to show.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const NEVER_BACK: &str = "no avatar is under earlier rules than it has been";
pub const STAYS_ALIVE: &str = "a majority of each cell's voters can apply its log";
pub const CAN_LAND: &str = "a departed avatar can land once the laggards have been replaced";

/// An order is named by the rules that it calls for. Those before the first are 0.
type Rules = u8;
const LATEST: Rules = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A cell takes only an order that outranks its last.
    LaterOrdersOnly,
    /// A coordinator proposes a switch only if enough voters have said that they can run the rules.
    EnoughVoters,
    /// A traveller names its rules, and lands only in a cell that has got that far.
    ArriveChecksRules,
    /// A coordinator proposes no action that is newer than the rules that the cell has applied.
    ActionWaitsForItsRules,
    /// A folder that a later program has opened is refused by an earlier one.
    NoDowngrade,
}

pub struct Switches {
    pub without: Option<Guard>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Cell {
    rules: Rules,
    /// The least program that can read the whole log.
    log_needs: Rules,
    /// The latest rules that each voter can run, sorted.
    voters: [Rules; 3],
    proposed: BTreeSet<Rules>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    cells: [Cell; 2],
    /// The cell that owns the avatar, which may have yet to land there.
    owner: usize,
    is_in_transit: bool,
    /// The latest rules that the avatar has been under.
    form: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A voter starts another program. Upwards, this also stands for its being replaced.
    Run {
        cell: usize,
        voter: usize,
        rules: Rules,
    },
    Propose(usize, Rules),
    Switch(usize, Rules),
    /// An action that these rules brought.
    Act(Rules),
    Depart,
    Arrive,
}

impl Switches {
    fn allows(&self, guard: Guard, condition: bool) -> Option<()> {
        (condition || self.without == Some(guard)).then_some(())
    }

    fn can_land(&self, state: &State) -> bool {
        let cell = state.owner;
        let repair = (0..3).map(|_| Step::Run { cell, voter: 0, rules: LATEST });
        let steps = repair.chain([Step::Propose(cell, LATEST), Step::Switch(cell, LATEST), Step::Arrive]);
        !steps.fold(state.clone(), |state, step| self.next_state(&state, step).unwrap_or(state)).is_in_transit
    }
}

impl Cell {
    fn has_majority_for(&self, rules: Rules) -> bool {
        self.voters[1] >= rules
    }
}

impl Model for Switches {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for rules in 0..=LATEST {
            for cell in 0..state.cells.len() {
                steps.extend((0..3).map(|voter| Step::Run { cell, voter, rules }));
                steps.extend([Step::Propose(cell, rules), Step::Switch(cell, rules)]);
            }
            steps.push(Step::Act(rules));
        }
        steps.push(if state.is_in_transit { Step::Arrive } else { Step::Depart });
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Run { cell, voter, rules } => {
                let voters = &mut state.cells[cell].voters;
                self.allows(Guard::NoDowngrade, rules > voters[voter])?;
                voters[voter] = rules;
                voters.sort_unstable();
            }
            Step::Propose(cell, rules) => {
                self.allows(Guard::EnoughVoters, state.cells[cell].has_majority_for(rules))?;
                state.cells[cell].proposed.insert(rules);
            }
            Step::Switch(cell, rules) => {
                let cell = Some(&mut state.cells[cell]).filter(|cell| cell.proposed.contains(&rules))?;
                self.allows(Guard::LaterOrdersOnly, rules > cell.rules)?;
                (cell.rules, cell.log_needs) = (rules, cell.log_needs.max(rules));
            }
            Step::Act(since) => {
                let cell = &mut state.cells[state.owner];
                self.allows(Guard::ActionWaitsForItsRules, since <= cell.rules)?;
                cell.log_needs = cell.log_needs.max(since);
            }
            Step::Depart => (state.owner, state.is_in_transit) = (1 - state.owner, true),
            Step::Arrive => {
                self.allows(Guard::ArriveChecksRules, state.form <= state.cells[state.owner].rules)?;
                state.is_in_transit = false;
            }
        }
        if !state.is_in_transit {
            state.form = state.form.max(state.cells[state.owner].rules);
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        vec![
            always(NEVER_BACK, |_, state| state.is_in_transit || state.form <= state.cells[state.owner].rules),
            always(STAYS_ALIVE, |_, state| state.cells.iter().all(|cell| cell.has_majority_for(cell.log_needs))),
            always(CAN_LAND, Self::can_land),
            Property::<Self>::sometimes("an avatar heads for a cell that has slept through two orders", |_, state| {
                state.is_in_transit && state.form == LATEST && state.cells[state.owner].rules == 0
            }),
        ]
    }
}
