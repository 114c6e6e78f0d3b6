//! One lying voter of four or five cannot have an entry dropped that was saved under an honest coordinator.
//!
//! The honest voters are in the state. The liar votes for everybody, acknowledges everything, claims any log in order to be
//! elected, and sends any log, a different one to each. A log has at most one entry for each epoch, and an entry is known by all
//! that lies before it, as by its hash.
//!
//! Epochs follow each other here. A voter that has left an epoch takes nothing more of it, so a late step could as well have come early.
//! Left out: restarts, changes of voters, and the voter that gives up waiting for fellows who are out of reach.

use stateright::{Model, Property};

pub const SAVED_IS_KEPT: &str = "a voter that follows a coordinator has all that was saved under honest ones before";
pub const ONE_COORDINATOR: &str = "the voters follow one coordinator in each epoch";

/// With the liar they are a majority, of four as of five.
const HOLDERS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A follower counts the votes itself.
    SignedVotes,
    /// A vote is for one candidate.
    NamesTheCandidate,
    /// Of five, a majority and one more, so that the holders of a saved entry cannot all be left out.
    OneMore,
    /// A vote counts only if its voter's log ended no later than the floor.
    NamesTheEnd,
    /// The floor is the end of a voter's log, and not the coordinator's word.
    FloorIsAVoters,
    /// The coordinator's log must pass through the floor.
    KeepsTheFloor,
    /// Entries that stop short of the floor cannot be checked, so they overwrite nothing,
    ShortOverwritesNothing,
    /// and their holder goes on naming the end that it had before.
    ShortIsNotVouchedFor,
}

#[derive(Clone, Copy)]
pub struct Mandates {
    /// Three or four.
    pub honest: usize,
    /// Seven at most.
    pub epochs: u8,
    pub without: Option<Guard>,
}

/// One bit for each epoch that has an entry in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(u8);

impl Log {
    /// Raft's order: the last epoch, then the length.
    fn tip(self) -> (Option<u32>, u32) {
        (self.0.checked_ilog2(), self.0.count_ones())
    }

    fn has(self, start: Self) -> bool {
        start.0.checked_ilog2().is_none_or(|last| self.0 & ((2 << last) - 1) == start.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Candidate {
    Honest,
    Liar,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    log: Log,
    /// What its next vote will name.
    vouched: Log,
    /// These two are of the present epoch.
    vote: Option<(Candidate, Log)>,
    follows: Option<Candidate>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    epoch: u8,
    /// Sorted, since they are alike.
    voters: Vec<Voter>,
    /// The honest candidate's log, and how much of that it vouches for.
    candidate: Option<(Log, Log)>,
    saved: Log,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Stand(usize),
    Vote(usize, Candidate),
    Append { to: usize, from: Candidate, floor: Log, log: Log },
    NextEpoch,
}

impl Mandates {
    fn lacks(&self, guard: Guard) -> bool {
        self.without == Some(guard)
    }

    fn has_mandate(&self, state: &State, candidate: Candidate, floor: Log) -> bool {
        let votes = state.voters.iter().filter_map(|it| it.vote);
        let mut ends = votes.filter(|it| it.0 == candidate || self.lacks(Guard::NamesTheCandidate)).map(|it| it.1);
        let cleared = ends.clone().filter(|end| end.tip() <= floor.tip() || self.lacks(Guard::NamesTheEnd)).count();
        let is_a_floor = match (candidate, state.candidate) {
            // The liar's vote may name any end.
            (Candidate::Honest, Some((log, vouched))) => log.has(floor) && floor.tip() <= vouched.tip(),
            (Candidate::Honest, None) => false,
            (Candidate::Liar, _) if self.lacks(Guard::SignedVotes) => return true,
            (Candidate::Liar, _) => ends.any(|end| end == floor) || self.lacks(Guard::FloorIsAVoters),
        };
        // So many that one of them is among any holders.
        is_a_floor && cleared + usize::from(self.lacks(Guard::OneMore)) + HOLDERS > self.honest
    }

    fn append(&self, voter: &mut Voter, opening: u8, from: Candidate, floor: Log, log: Log) -> Option<()> {
        let is_short = log.tip().0 <= floor.tip().0 && log.tip().1 < floor.tip().1;
        (!voter.log.has(log) && voter.follows.is_none()).then_some(())?;
        // These two are needed only just before the last epoch. Doing without them sooner makes many more states.
        let lacks = |guard| self.lacks(guard) && opening == 1 << (self.epochs - 2);
        if is_short {
            (log.has(voter.log) || lacks(Guard::ShortOverwritesNothing)).then_some(())?;
        } else {
            (log.has(floor) || self.lacks(Guard::KeepsTheFloor)).then_some(())?;
        }
        voter.log = log;
        voter.follows = (log.0 & opening != 0).then_some(from);
        if !is_short || lacks(Guard::ShortIsNotVouchedFor) {
            voter.vouched = log;
        }
        Some(())
    }
}

impl State {
    fn followers(&self, of: Candidate) -> impl Iterator<Item = &Voter> {
        self.voters.iter().filter(move |it| it.follows == Some(of))
    }
}

impl Model for Mandates {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { voters: vec![Voter::default(); self.honest], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let opening = 1 << state.epoch;
        steps.extend((state.epoch + 1 < self.epochs).then_some(Step::NextEpoch));
        for voter in (0..self.honest).filter(|&it| state.voters[it].vote.is_none()) {
            steps.extend([
                Step::Stand(voter),
                Step::Vote(voter, Candidate::Honest),
                Step::Vote(voter, Candidate::Liar),
            ]);
        }
        for from in [Candidate::Honest, Candidate::Liar] {
            let may_send = |log: &Log| {
                from == Candidate::Liar || state.candidate.is_some_and(|(own, _)| Log(own.0 | opening).has(*log))
            };
            for floor in (0..opening).map(Log).filter(|&it| self.has_mandate(state, from, it)) {
                for log in (1..2 * opening).map(Log).filter(may_send) {
                    steps.extend((0..self.honest).map(|to| Step::Append { to, from, floor, log }));
                }
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Stand(voter) => {
                let voter = &mut state.voters[voter];
                state.candidate.replace((voter.log, voter.vouched)).is_none().then_some(())?;
                // A candidate counts for itself, wherever the floor is.
                voter.vote = Some((Candidate::Honest, Log(0)));
            }
            Step::Vote(voter, candidate) => {
                let voter = &mut state.voters[voter];
                (candidate == Candidate::Liar || state.candidate?.0.tip() >= voter.log.tip()).then_some(())?;
                voter.vote = Some((candidate, voter.vouched));
            }
            Step::Append { to, from, floor, log } => {
                self.append(&mut state.voters[to], 1 << before.epoch, from, floor, log)?
            }
            Step::NextEpoch => {
                state.saved = before.followers(Candidate::Honest).nth(HOLDERS - 1).map_or(state.saved, |it| it.log);
                (state.epoch, state.candidate) = (state.epoch + 1, None);
                state.voters.iter_mut().for_each(|it| (it.vote, it.follows) = (None, None));
            }
        }
        state.voters.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAVED_IS_KEPT, |_, state| {
                state.voters.iter().all(|it| it.follows.is_none() || it.log.has(state.saved))
            }),
            Property::<Self>::always(ONE_COORDINATOR, |_, state| {
                state.followers(Candidate::Honest).next().is_none() || state.followers(Candidate::Liar).next().is_none()
            }),
            Property::<Self>::sometimes("the liar coordinates after something was saved", |_, state| {
                state.saved != Log(0) && state.followers(Candidate::Liar).count() == state.voters.len()
            }),
        ]
    }
}
