//! An arrival's entry carries its own proof: the signatures of two voters of the destination.
//!
//! The destination's log has some changes of voters, and one arrival among them. Its proposer may not have applied the last
//! change before it. A follower may then be anywhere before the entry, may have restarted, and may get it from any other member,
//! with nobody else in reach. It knows the voters of the configuration that it has applied, and of the later ones that are certified.
//! One member lies, and signs anything.

use stateright::{Model, Property};

use crate::restart::{MemberId, Members};

pub const TRUE_IS_TAKEN: &str = "any follower takes a true arrival from any sender";
pub const NOT_INVENTED: &str = "none takes an invented one among five voters";

const LIAR: MemberId = 0;
const SAFE_FROM_A_LIAR: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    TwoVoters,
    /// The proposer signs. Without this, the sender is taken for the second voter.
    ProposerSigns,
    /// Both must also vote after a change that the proposer has only logged.
    LoggedChange,
    /// An entry needs no proof where the group was small, whatever it was before and after.
    SizeAtTheEntry,
}

#[derive(Clone, Copy)]
pub struct Arrivals {
    /// In the order of the log.
    pub configurations: &'static [Members],
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    /// The place of the last configuration before it.
    logged: usize,
    signers: Members,
    is_true: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    logged: usize,
    certified: usize,
    /// By the follower.
    applied: usize,
    entry: Option<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    LogChange,
    Certify,
    Apply,
    Propose { proposer: MemberId, endorser: MemberId },
    Invent,
}

impl Arrivals {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    fn is_small(&self, place: usize) -> bool {
        self.configurations[place].len() < SAFE_FROM_A_LIAR
    }

    fn signers(&self, state: &State, proposer: MemberId, endorser: MemberId) -> Option<Members> {
        let places = [state.certified, if self.has(Guard::LoggedChange) { state.logged } else { state.certified }];
        if places.iter().all(|&it| self.is_small(it)) {
            return Some(Members::default());
        }
        let votes = |member| places.iter().all(|&it| self.configurations[it].contains(member));
        let second = if self.has(Guard::ProposerSigns) { proposer } else { endorser };
        (proposer != endorser && votes(proposer) && votes(endorser)).then(|| Members::of(&[endorser, second]))
    }

    /// Whether the follower takes the entry, from each sender.
    fn verdicts(&self, state: &State, entry: Entry) -> impl Iterator<Item = bool> {
        let known = &self.configurations[state.applied..=state.certified];
        let needs_none = self.is_small(state.applied)
            || self.is_small(state.certified)
            || self.has(Guard::SizeAtTheEntry) && self.is_small(entry.logged.min(state.certified));
        self.configurations[state.certified].iter().map(move |sender| {
            let signers = if self.has(Guard::ProposerSigns) { entry.signers } else { entry.signers.with(sender) };
            let voters = signers.count(|signer| known.iter().any(|it| it.contains(signer)));
            needs_none || voters > usize::from(self.has(Guard::TwoVoters))
        })
    }
}

impl Model for Arrivals {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::LogChange, Step::Certify, Step::Apply]);
        if state.entry.is_none() {
            let voters = self.configurations[state.certified];
            for proposer in voters.iter() {
                steps.extend(voters.iter().map(|endorser| Step::Propose { proposer, endorser }));
            }
            steps.push(Step::Invent);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        let entry = |signers, is_true| Some(Entry { logged: before.logged, signers, is_true });
        match step {
            Step::LogChange => state.logged = (state.certified + 1).min(self.configurations.len() - 1),
            Step::Certify => state.certified = state.logged,
            Step::Apply => {
                let last = state.entry.map_or(state.certified, |it| it.logged.min(state.certified));
                state.applied = last.min(state.applied + 1);
            }
            Step::Propose { proposer, endorser } => {
                state.entry = entry(self.signers(before, proposer, endorser)?, true)
            }
            Step::Invent => state.entry = entry(Members::of(&[LIAR]), false),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        vec![
            always(TRUE_IS_TAKEN, |model, state| {
                state.entry.is_none_or(|it| !it.is_true || model.verdicts(state, it).all(|takes| takes))
            }),
            always(NOT_INVENTED, |model, state| {
                (state.applied..=state.certified).any(|it| model.is_small(it))
                    || state.entry.is_none_or(|it| it.is_true || model.verdicts(state, it).all(|takes| !takes))
            }),
        ]
    }
}
