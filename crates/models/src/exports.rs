//! A cell takes what another sends it only on the signatures of that cell's voters.
//!
//! The source has five voters and one place in its log, which each epoch's coordinator may fill with a departure of its own. A
//! voter signs a departure when it logs it, and again once it knows that it is committed. Signatures are kept for ever, and
//! anybody may gather any of them. A liar signs everything, also under keys of its own making, and names any voters.
//!
//! Restarts and changes of voters are in [`restart::receipts`](crate::restart::receipts), whose rule for counting this uses.

use stateright::{Model, Property};

pub const CERTIFIED_IS_KEPT: &str = "a certified departure is the only one that is ever committed or certified";
pub const NOT_INVENTED: &str = "a certified departure has been in an honest voter's log";
pub const CAN_CERTIFY: &str = "any majority that knows of a commit can certify it";

const VOTERS: usize = 5;
const MAJORITY: u32 = 3;
const EPOCHS: usize = 4;
/// The departure that no coordinator has proposed. The others go by the epochs of their entries.
const INVENTED: Epoch = 0;

type Epoch = usize;
/// One bit for each.
type Voters = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    Majority,
    /// A voter signs an entry that it has only logged if that is of the epoch in which it logs it.
    OwnEpoch,
    /// A later coordinator gets signatures too.
    SignWhenCommitted,
    /// Several signers must be known as voters by other means than the certificate.
    KnownSigners,
}

#[derive(Clone, Copy)]
pub struct Exports {
    /// Four at most.
    pub epochs: usize,
    pub has_a_liar: bool,
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    epoch: Epoch,
    /// The epoch in which its log was last written, and the departure there.
    log: Option<(Epoch, Epoch)>,
    /// For each departure, the epochs in which it has signed that as logged. One bit for each.
    logged: [u8; EPOCHS + 1],
    committed: Option<Epoch>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, since they are alike.
    voters: [Voter; VOTERS],
    /// For each epoch after the zeroth, its coordinator's departure and how many have acknowledged that.
    reigns: Vec<(Epoch, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Elect(Voters),
    Append(usize, Epoch),
    /// An earlier epoch's departure, without the entry that opens this epoch.
    AppendInherited(usize, Epoch),
    LearnOfCommit(usize),
}

impl State {
    fn committed(&self) -> Option<Epoch> {
        self.reigns.iter().find(|&&(_, holders)| holders >= MAJORITY).map(|&(departure, _)| departure)
    }
}

impl Exports {
    fn lacks(&self, guard: Guard) -> bool {
        self.without == Some(guard)
    }

    fn is_certified(&self, state: &State, departure: Epoch) -> bool {
        let signers = |epoch: Epoch| {
            let has_signed = |it: &&Voter| {
                it.logged[departure] & 1 << epoch != 0
                    || it.committed == Some(departure) && !self.lacks(Guard::SignWhenCommitted)
            };
            state.voters.iter().filter(has_signed).count() as u32 + u32::from(self.has_a_liar)
        };
        (1..=EPOCHS).any(|epoch| signers(epoch) + u32::from(self.lacks(Guard::Majority)) >= MAJORITY)
            || self.has_a_liar && self.lacks(Guard::KnownSigners)
    }
}

impl Model for Exports {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let majorities = (0..1 << VOTERS).filter(|it: &Voters| it.count_ones() == MAJORITY);
        steps.extend(majorities.filter(|_| state.reigns.len() < self.epochs).map(Step::Elect));
        for voter in 0..VOTERS {
            steps.extend(
                (1..=state.reigns.len()).flat_map(|it| [Step::Append(voter, it), Step::AppendInherited(voter, it)]),
            );
            steps.push(Step::LearnOfCommit(voter));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Elect(by) => {
                let (epoch, electors) = (state.reigns.len() + 1, (0..VOTERS).filter(|it| by & 1 << it != 0));
                let best = electors.clone().filter_map(|it| state.voters[it].log).max();
                electors.for_each(|it| state.voters[it].epoch = epoch);
                state.reigns.push((best.map_or(epoch, |(_, departure)| departure), 0));
            }
            Step::Append(voter, epoch) => {
                let (voter, (departure, holders)) = (&mut state.voters[voter], &mut state.reigns[epoch - 1]);
                (voter.epoch <= epoch && voter.log != Some((epoch, *departure))).then_some(())?;
                (voter.epoch, voter.log, *holders) = (epoch, Some((epoch, *departure)), MAJORITY.min(*holders + 1));
                voter.logged[*departure] |= u8::from(*departure == epoch || self.lacks(Guard::OwnEpoch)) << epoch;
            }
            Step::AppendInherited(voter, epoch) => {
                let (voter, (departure, _)) = (&mut state.voters[voter], state.reigns[epoch - 1]);
                (voter.epoch <= epoch
                    && departure < epoch
                    && voter.log.is_none_or(|it| it.1 != departure || it.0 == departure))
                .then_some(())?;
                (voter.epoch, voter.log) = (epoch, Some((departure, departure)));
                voter.logged[departure] |= u8::from(self.lacks(Guard::OwnEpoch)) << epoch;
            }
            Step::LearnOfCommit(voter) => state.voters[voter].committed = Some(before.committed()?),
        }
        state.voters.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        vec![
            // A liar can acknowledge what it does not hold, and so can undo any commit.
            always(CERTIFIED_IS_KEPT, |model, state| {
                let is_final = |&it: &Epoch| model.is_certified(state, it) || state.committed() == Some(it);
                model.has_a_liar || (1..=EPOCHS).filter(is_final).count() <= 1
            }),
            always(NOT_INVENTED, |model, state| !model.is_certified(state, INVENTED)),
            always(CAN_CERTIFY, |model, state| {
                let knowing = state.voters.iter().filter(|it| it.committed.is_some()).count() as u32;
                state.committed().is_none_or(|it| knowing < MAJORITY || model.is_certified(state, it))
            }),
            Property::<Self>::sometimes(
                "a departure is certified before any voter knows of its commit",
                |model, state| model.is_certified(state, 1) && state.voters.iter().all(|it| it.committed.is_none()),
            ),
        ]
    }
}
