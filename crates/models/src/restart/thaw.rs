//! A custodian thaws a group, which may in truth be alive, changing its voters, and have one old disk.
//!
//! The group is that of [`Restarts`], with all its rules and faults. Nothing tells a custodian that the group is frozen,
//! so a thaw may begin in any state, and those who have not promised run on behind their partition.
//!
//! A custodian is a cell, so each of its steps is one committed entry. What a voter is told of it may be out of date, and
//! a promise may arrive at any later time. So may those that one custodian has ceded to the other.

mod renunciation;

use std::hash::{Hash, Hasher};

use stateright::{Model, Property};

use self::renunciation::{MAX_RENUNCIATIONS, News, Part};
use super::log::{Log, MAX_LEN, MEMBERS};
use super::{MemberId, Members, NEW, Process, ProcessId, Restarts, Role, X};

pub const ONE_SUCCESSOR: &str = "a group has at most one successor";
pub const NOTHING_LOST: &str = "the successor has all that the group ever commits";
/// It is what keeps the other two, and shows a fault in a scene that is too short for them to be broken.
pub const NOT_RELIED_ON: &str = "no thaw relies on the promise of a voter that breaks free";
/// So a custodian may call off a thaw that so many oppose: only a liar can have won it.
pub const UNOPPOSED: &str = "beside a true thaw, no voters have a majority and one more who are confirmed and free";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A thaw needs more than a minority.
    Majority,
    /// And one voter more than a majority, since any one disk may be old.
    OneToSpare,
    /// The successor starts from the most up-to-date log.
    BestLog,
    /// The voters are those that this log has applied, and not those that the custodian first knew.
    ConfigOfBestLog,
    /// A voter that has promised takes no further part.
    Silence,
    /// It promises nothing to a second custodian.
    OneCustodian,
    /// Only the custodian can free it.
    CommittedRelease,
    /// A promise counts only in the round in which it was asked for.
    Rounds,
    /// The custodian remembers a thaw, and frees nobody whom it has superseded.
    Superseded,
    /// A log that stands in for the best has only the promises of those who had no better.
    NoneHadBetter,
    /// A custodian frees nobody whose promise it has ceded.
    Ceded,
    /// Ceded promises count only in the round that they were ceded for.
    RoundOfCession,
    /// A custodian frees nobody whose promise it keeps as a claim, since that may count in a later round.
    Claimed,
    /// A voter is free of a promise that it renounces only once half of the voters have heard of that.
    HalfHaveHeard,
    /// They count only if they have given no promise.
    Unbound,
    /// And only if they are confirmed.
    Confirmed,
    /// And only while no change of voters is under way.
    Steady,
    /// The news goes with every message of the group.
    NewsTravels,
    /// A custodian does not count a promise that another tells it to be renounced.
    Renounced,
    /// It needs a quorum of the latest voters that any promise has shown, too.
    LatestConfig,
    /// It takes one voter more than a majority to oppose a thaw, since one may be a twin that its group has left behind.
    SpareOpponent,
    /// None of them has promised.
    UnboundOppose,
}

#[derive(Clone, Copy)]
pub struct Thaws {
    pub group: Restarts,
    /// Without one, a scene can be several times as long.
    pub has_old_disk: bool,
    /// One or two.
    pub custodians: usize,
    pub promises: Promises,
    /// Whether any promised log may take the place of the best.
    pub loses_logs: bool,
    /// Whether the second custodian may once cede its promises to the first.
    pub cedes: bool,
    /// Whether a promise may be kept as a claim, to be counted or discarded later.
    pub keeps_claims: bool,
    /// How many voters may renounce their promises: two at most.
    pub renunciations: usize,
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Promises {
    /// Each is a step of its own, and each custodian may release some so many times.
    OneByOne { releases: u8 },
    /// A whole thaw is one step. Without releases that loses nothing: to promise early is only to be idle until then.
    AtOnce,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Group(super::Step),
    Promise {
        process: ProcessId,
        custodian: usize,
    },
    /// The last promise of this process reaches its custodian.
    Accept(ProcessId),
    /// The same, but it is only kept as a claim, in the place of any other.
    Claim(ProcessId),
    Believe(usize),
    Discard(usize),
    Withdraw {
        custodian: usize,
        member: MemberId,
    },
    CallOff(usize),
    /// The process learns that its promise is not held, and never will be.
    GoOn(ProcessId),
    Decide(usize),
    /// The log of this member takes the place of the best.
    FallBack {
        custodian: usize,
        member: MemberId,
    },
    Cede,
    /// The ceded promises reach the first custodian.
    TakeOver,
    /// The process learns where its promise has gone.
    Follow(ProcessId),
    /// Where a whole thaw is one step, the process promises first.
    Renounce(ProcessId),
    /// This process hears of the renunciation with this number, and answers.
    Witness(usize, ProcessId),
    /// The one who renounces has enough answers.
    BreakFree(usize),
    /// The process makes its promise anew, and stops renouncing if it did.
    StandBy(ProcessId),
    /// A bit for each process that promises.
    Thaw {
        custodian: usize,
        processes: u8,
    },
}

/// A log, and how much of it is known to be committed.
type Replica = (Log, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Promise {
    custodian: usize,
    round: u8,
    copy: Replica,
    news: News,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Custodian {
    round: u8,
    held: [bool; MEMBERS],
    /// What each had. It is kept only where logs are lost.
    copies: [Option<Replica>; MEMBERS],
    best: Option<Replica>,
    claim: Option<(MemberId, Replica)>,
    has_thawed: bool,
    /// What each promise tells, and what the best log's did.
    heard: [News; MEMBERS],
    news_of_best: News,
    /// The place of the latest configuration that a promiser had applied. It is kept only where voters renounce.
    latest: u8,
}

/// What the second custodian had when it ceded, and the round of the first that it did so for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Cession {
    from: Custodian,
    round: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    /// The custodian and the round. It is on the disk, and so in any copy of that.
    bound: Option<(usize, u8)>,
    sent: Option<Promise>,
    news: News,
    parts: [Part; MAX_RENUNCIATIONS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    group: super::State,
    voters: [Voter; MEMBERS + 1],
    custodians: [Custodian; 2],
    cession: Option<Cession>,
    successors: [Option<Log>; 2],
    /// For each set of renunciations, as bits, whether a thaw would have had no quorum without their promises.
    has_relied: [bool; 1 << MAX_RENUNCIATIONS],
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let held = |member| {
            self.custodians.map(|custodian| {
                (custodian.held[member], custodian.copies[member], custodian.claim_of(member), custodian.heard[member])
            })
        };
        let ceded = |member| self.cession.map(|it| (it.from.held[member], it.from.heard[member]));
        let tag = |member| fingerprint((self.voters[member], held(member), ceded(member)));
        self.cession
            .map(|it| (it.round, it.from.round, it.from.best, it.from.news_of_best, it.from.latest))
            .hash(hasher);
        self.has_relied.hash(hasher);
        self.group.hash_tagged(std::array::from_fn(tag), hasher);
        (
            self.voters[NEW],
            self.custodians.map(|it| (it.round, it.best, it.has_thawed, it.news_of_best, it.latest)),
            self.successors,
        )
            .hash(hasher);
    }
}

fn fingerprint(value: impl Hash) -> u64 {
    let mut hasher = std::hash::DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn member(process: ProcessId) -> MemberId {
    if process == NEW { X } else { process }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn rank((log, commit): Replica) -> impl Ord {
    (log.position(), commit)
}

impl State {
    /// The bond that this process would have if it knew that its promise has been ceded.
    fn moved(&self, process: ProcessId) -> Option<(usize, u8)> {
        let (Cession { from, round: to }, (custodian, round)) = (self.cession?, self.voters[process].bound?);
        (custodian == 1 && round <= from.round && from.held[member(process)]).then_some((0, to))
    }
}

/// The processes that take part in a step of the group. One that only tells of its log does not.
fn actors(step: super::Step) -> Vec<ProcessId> {
    use super::Step::*;
    match step {
        Vote { candidate, voter, .. } => vec![candidate, voter],
        Append { coordinator, follower, .. } => vec![coordinator, follower],
        Commit { coordinator, .. } | ProposeChange { coordinator, .. } | ProposeEntry { coordinator } => {
            vec![coordinator]
        }
        Ask(_) | Adopt(_) => vec![NEW],
        CopyDisk | Confirm => Vec::new(),
    }
}

impl Thaws {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Group(step) => {
                let is_free = |process: ProcessId| state.voters[process].bound.is_none();
                require(state.group.processes.iter().all(|it| usize::from(it.log.len()) < MAX_LEN))?;
                require(actors(step).into_iter().all(is_free) || !self.has(Guard::Silence))?;
                state.group = self.group.next_state(&state.group, step)?;
                if step == super::Step::CopyDisk {
                    state.voters[NEW].bound = state.voters[X].bound;
                }
                (0..self.renunciations).for_each(|nth| self.spread_news(state, nth, step));
            }
            Step::Promise { process, custodian } => self.promise(state, process, custodian)?,
            Step::Accept(process) => self.accept(state, process)?,
            Step::Claim(process) => {
                let (custodian, Promise { copy, .. }) = self.receive(state, process)?;
                custodian.claim = Some((member(process), copy));
            }
            Step::Believe(custodian) => {
                let (member, copy) = state.custodians[custodian].claim.take()?;
                self.hold(&mut state.custodians[custodian], member, copy, News::default());
            }
            Step::Discard(custodian) => state.custodians[custodian].claim = None,
            Step::Withdraw { custodian, member } => {
                let custodian = self.next_round(state, custodian)?;
                (custodian.held[member], custodian.copies[member], custodian.heard[member]) = Default::default();
            }
            Step::CallOff(custodian) => self.next_round(state, custodian)?.close(),
            Step::GoOn(process) => {
                require(state.moved(process).is_none() || !self.has(Guard::Ceded))?;
                let (custodian, round) = state.voters[process].bound.take()?;
                state.stop_renouncing(process);
                let custodian = state.custodians[custodian];
                let is_let_go = custodian.round > round && !custodian.held[member(process)];
                require(is_let_go || !self.has(Guard::CommittedRelease))?;
                require(custodian.claim_of(member(process)).is_none() || !self.has(Guard::Claimed))?;
                require(!custodian.has_thawed || !self.has(Guard::Superseded))?;
            }
            Step::Decide(custodian) => self.decide(state, custodian)?,
            Step::FallBack { custodian, member } => {
                state.custodians[custodian].best = Some(state.custodians[custodian].copies[member]?)
            }
            Step::Cede => {
                let [first, second] = &mut state.custodians;
                require(state.cession.is_none() && second.best.is_some())?;
                state.cession = Some(Cession { from: *second, round: first.round });
                second.close();
                second.round += 1;
            }
            Step::TakeOver => {
                let (Cession { from, round }, first) = (state.cession?, &mut state.custodians[0]);
                require(round == first.round || !self.has(Guard::RoundOfCession))?;
                first.held = std::array::from_fn(|member| first.held[member] || from.held[member]);
                first.heard = std::array::from_fn(|it| if from.held[it] { from.heard[it] } else { first.heard[it] });
                if from.best.map(rank) > first.best.map(rank) {
                    first.news_of_best = from.news_of_best;
                }
                first.latest = first.latest.max(from.latest);
                first.best = first.best.into_iter().chain(from.best).max_by_key(|&copy| rank(copy));
            }
            Step::Follow(process) => state.voters[process].bound = Some(state.moved(process)?),
            Step::Renounce(process) => self.renounce(state, process)?,
            Step::Witness(nth, process) => self.witness(state, nth, process)?,
            Step::BreakFree(nth) => self.break_free(state, nth)?,
            Step::StandBy(process) => self.stand_by(state, process)?,
            Step::Thaw { custodian, processes } => {
                for process in (0..=NEW).filter(|process| processes >> process & 1 == 1) {
                    self.promise(state, process, custodian)?;
                    self.accept(state, process)?;
                }
                self.decide(state, custodian)?;
            }
        }
        Some(())
    }

    fn is_opposed(&self, state: &State) -> bool {
        let names = |process: ProcessId, voters: Members| {
            let own = state.group.processes[process];
            own.takes_part()
                && (state.voters[process].bound.is_none() || !self.has(Guard::UnboundOppose))
                && self.group.configurations[usize::from(own.log.at(own.commit).configuration)] == voters
        };
        self.group.configurations.iter().any(|&voters| {
            let opponents = voters.count(|voter| names(voter, voters) || voter == X && names(NEW, voters));
            opponents > voters.len() / 2 + usize::from(self.has(Guard::SpareOpponent))
        })
    }

    /// Learners promise too, and so does a member that is unconfirmed.
    fn promise(&self, state: &mut State, process: ProcessId, custodian: usize) -> Option<()> {
        let (own, round) = (&mut state.group.processes[process], state.custodians[custodian].round);
        let is_new = |(bound_to, _)| bound_to != custodian && !self.has(Guard::OneCustodian);
        require(own.role != Role::Stopped && state.voters[process].bound.is_none_or(is_new))?;
        if own.takes_part() {
            own.role = Role::Follower;
        }
        let voter = &mut state.voters[process];
        let sent = Promise { custodian, round, copy: (own.log, own.commit), news: voter.news };
        (voter.bound, voter.sent) = (Some((custodian, round)), Some(sent));
        Some(())
    }

    fn receive<'a>(&self, state: &'a mut State, process: ProcessId) -> Option<(&'a mut Custodian, Promise)> {
        let promise = state.voters[process].sent.take()?;
        let custodian = &mut state.custodians[promise.custodian];
        (promise.round == custodian.round || !self.has(Guard::Rounds)).then_some((custodian, promise))
    }

    fn accept(&self, state: &mut State, process: ProcessId) -> Option<()> {
        self.receive(state, process).map(|(custodian, it)| self.hold(custodian, member(process), it.copy, it.news))
    }

    fn hold(&self, custodian: &mut Custodian, member: MemberId, copy: Replica, news: News) {
        (custodian.held[member], custodian.heard[member]) = (true, news);
        if self.renunciations > 0 && self.has(Guard::LatestConfig) {
            custodian.latest = custodian.latest.max(copy.0.at(copy.1).configuration);
        }
        custodian.copies[member] = self.loses_logs.then_some(copy);
        if custodian.best.is_none_or(|best| rank(copy) > rank(best) && self.has(Guard::BestLog)) {
            (custodian.best, custodian.news_of_best) = (Some(copy), news);
        }
    }

    fn next_round<'a>(&self, state: &'a mut State, custodian: usize) -> Option<&'a mut Custodian> {
        let custodian = &mut state.custodians[custodian];
        require(matches!(self.promises, Promises::OneByOne { releases } if custodian.round < releases))?;
        custodian.round += 1;
        Some(custodian)
    }

    fn decide(&self, state: &mut State, custodian: usize) -> Option<()> {
        let renounced: [_; MAX_RENUNCIATIONS] = std::array::from_fn(|nth| state.renounced_at(custodian, nth));
        let void: [_; MAX_RENUNCIATIONS] = std::array::from_fn(|nth| self.void_at(state, custodian, nth));
        let custodian = &mut state.custodians[custodian];
        let (log, commit) = custodian.best?;
        let applied = if self.has(Guard::ConfigOfBestLog) { log.at(commit).configuration } else { 0 };
        let needed = |voters: Members| match self.without {
            Some(Guard::Majority) => voters.len() / 2,
            Some(Guard::OneToSpare) => voters.len() / 2 + 1,
            _ => voters.len() / 2 + 2,
        };
        let had_better = |voter: MemberId| custodian.copies[voter].is_some_and(|copy| rank(copy) > rank((log, commit)));
        let counts = |voter| {
            custodian.held[voter]
                && !void.contains(&Some(voter))
                && !(had_better(voter) && self.has(Guard::NoneHadBetter))
        };
        let configs = [applied, applied.max(custodian.latest)].map(|it| self.group.configurations[usize::from(it)]);
        require(configs.into_iter().all(|voters| voters.count(counts) >= needed(voters)))?;
        for (set, has_relied) in state.has_relied.iter_mut().enumerate() {
            let is_in_set =
                |voter| (0..MAX_RENUNCIATIONS).any(|nth| set >> nth & 1 == 1 && renounced[nth] == Some(voter));
            *has_relied |= configs[1].count(|voter| counts(voter) && !is_in_set(voter)) < needed(configs[1]);
        }
        custodian.close();
        (custodian.round, custodian.has_thawed) = (custodian.round + 1, true);
        *state.successors.iter_mut().find(|successor| successor.is_none())? = Some(log);
        Some(())
    }
}

impl Custodian {
    fn close(&mut self) {
        (self.held, self.copies, self.best, self.claim) = Default::default();
        (self.heard, self.news_of_best, self.latest) = Default::default();
    }

    fn claim_of(&self, member: MemberId) -> Option<Replica> {
        self.claim.filter(|&(claimant, _)| claimant == member).map(|(_, copy)| copy)
    }
}

impl Model for Thaws {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let is_wanted = |group: &super::State| self.has_old_disk || group.processes[NEW].role == Role::Stopped;
        self.group
            .init_states()
            .into_iter()
            .filter(is_wanted)
            .map(|group| State { group, ..State::default() })
            .collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut own = Vec::new();
        self.group.actions(&state.group, &mut own);
        own.retain(|&step| self.has_old_disk || step != super::Step::CopyDisk);
        steps.extend(own.into_iter().map(Step::Group));
        for custodian in 0..self.custodians {
            if self.promises == Promises::AtOnce {
                let can_promise = |&process: &ProcessId| {
                    state.voters[process].bound.is_none() && state.group.processes[process].role != Role::Stopped
                };
                let all = (0..=NEW).filter(can_promise).fold(0u8, |all, process| all | 1 << process);
                let least = if self.without.is_none() { 3 - self.renunciations as u32 } else { 1 };
                let sets = (1..=all).filter(|set| set & !all == 0 && set.count_ones() >= least);
                steps.extend(sets.map(|processes| Step::Thaw { custodian, processes }));
                continue;
            }
            steps.extend((0..=NEW).map(|process| Step::Promise { process, custodian }));
            let held = (0..MEMBERS).filter(|&member| state.custodians[custodian].held[member]);
            steps.extend(
                held.flat_map(|member| [Step::Withdraw { custodian, member }, Step::FallBack { custodian, member }]),
            );
            steps.extend([Step::CallOff(custodian), Step::Decide(custodian)]);
        }
        steps.extend((0..=NEW).flat_map(|process| [Step::Accept(process), Step::GoOn(process)]));
        if self.keeps_claims {
            steps.extend((0..=NEW).map(Step::Claim));
            steps.extend((0..self.custodians).flat_map(|it| [Step::Believe(it), Step::Discard(it)]));
        }
        if self.renunciations > 0 {
            steps.extend((0..=NEW).flat_map(|it| [Step::Renounce(it), Step::StandBy(it)]));
        }
        for nth in 0..self.renunciations {
            steps.extend((0..=NEW).map(|it| Step::Witness(nth, it)).chain([Step::BreakFree(nth)]));
        }
        if self.cedes {
            steps.extend((0..=NEW).map(Step::Follow).chain([Step::Cede, Step::TakeOver]));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        self.take(&mut state, step)?;
        state.group.forget_what_cannot_matter();
        for voter in state.voters.iter_mut().filter(|_| self.has(Guard::Rounds)) {
            voter.sent.take_if(|sent| sent.round != state.custodians[sent.custodian].round);
        }
        // Whoever is superseded never acts again, so what it held matters only while the restarted member may ask for it.
        let is_superseded = state.voters.map(|voter| {
            voter.sent.is_none()
                && !voter.parts.contains(&Part::Renouncing)
                && voter.bound.is_some_and(|(custodian, _)| state.custodians[custodian].has_thawed)
        });
        let may_ask = match state.group.processes[NEW].role {
            Role::Stopped => self.has_old_disk && !is_superseded[X],
            role => matches!(role, Role::Unconfirmed { .. }) && !is_superseded[NEW],
        };
        for (process, _) in
            state.group.processes.iter_mut().zip(is_superseded).filter(|it| it.1 && self.without.is_none())
        {
            let kept = if may_ask { *process } else { Process::default() };
            *process = Process { role: Role::Follower, has_voted: false, ..kept };
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        let sometimes = Property::<Self>::sometimes;
        vec![
            always(ONE_SUCCESSOR, |_, state| state.successors[1].is_none()),
            always(NOTHING_LOST, |_, state| {
                state.successors.iter().flatten().all(|it| it.starts_with(&state.group.history))
            }),
            always(NOT_RELIED_ON, |_, state| !state.has_relied[state.freed()]),
            always(UNOPPOSED, |model, state| state.successors[0].is_none() || !model.is_opposed(state)),
            sometimes("a group that has saved something is thawed", |_, state| {
                state.successors[0].is_some() && state.group.history.len() > 0
            }),
            sometimes("the restarted member helps to thaw it", |model, state| {
                let helps = state.voters[NEW].bound.is_some() && state.voters[X].bound.is_none();
                state.successors[0].is_some() && helps || !model.has_old_disk
            }),
            sometimes("all who may renounce break free", |model, state| state.freed() + 1 == 1 << model.renunciations),
            sometimes("one who has broken free is a witness for another", |model, state| {
                state.voters.iter().any(|it| it.parts == [Part::Free, Part::Witness]) || model.renunciations < 2
            }),
        ]
    }
}
