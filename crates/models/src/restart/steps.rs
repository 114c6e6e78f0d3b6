//! What each step does. `None` means that it cannot happen now.

use super::log::{Entry, MEMBERS};
use super::{Guard, MemberId, Members, NEW, Process, ProcessId, Restarts, Role, State, Step, X};

pub(super) fn member(process: ProcessId) -> MemberId {
    if process == NEW { X } else { process }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// What the answers to an unconfirmed process come to, once there are all that can be asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Weight {
    Enough,
    /// It may have committed an entry that none of them has.
    TooFewVoters,
}

impl Process {
    /// Discards what it has counted of [`X`].
    pub(super) fn void_old_life(&mut self) {
        match &mut self.role {
            Role::Coordinator { matched, .. } => matched[X] = 0,
            Role::Candidate { .. } => self.role = Role::Follower,
            _ => {}
        }
    }

    fn follow(&mut self, epoch: u8) {
        self.has_voted &= epoch == self.epoch;
        (self.role, self.epoch) = (Role::Follower, epoch);
    }
}

impl Restarts {
    pub(super) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Vote { candidate, voter, epoch, ahead } => self.vote(state, (candidate, voter), epoch, ahead, None),
            Step::Append { coordinator, follower, index } => self.append(state, coordinator, follower, index),
            Step::Commit { coordinator, index } => self.commit(state, coordinator, index),
            Step::ProposeChange { coordinator, configuration } => {
                self.propose_change(&mut state.processes[coordinator], configuration)
            }
            Step::ProposeEntry { coordinator } => self.propose_entry(&mut state.processes[coordinator]),
            Step::CopyDisk => self.copy_disk(state),
            Step::Ask(answerer) => self.ask(state, answerer),
            Step::Adopt(donor) => self.adopt(state, donor),
            Step::Confirm => self.confirm(&mut state.processes[NEW]),
        }
    }

    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    /// Those whose votes and acknowledgments it counts.
    pub(super) fn voters(&self, process: &Process) -> Members {
        let index = if process.role.is_ahead() { process.log.len() } else { process.commit };
        self.configurations[usize::from(process.log.at(index).configuration)]
    }

    /// The applied configuration, and those after it in the log up to `index`.
    fn configurations_to(&self, process: &Process, index: u8) -> Vec<Members> {
        let at = |index| usize::from(process.log.at(index).configuration);
        let mut places: Vec<_> = (process.commit..=index.max(process.commit)).map(at).collect();
        places.dedup();
        places.into_iter().map(|place| self.configurations[place]).collect()
    }

    pub(super) fn configurations_of(&self, process: &Process) -> Vec<Members> {
        self.configurations_to(process, process.log.len())
    }

    fn is_member(&self, process: &Process, member: MemberId) -> bool {
        let configs = if self.demotes { self.configurations.to_vec() } else { self.configurations_of(process) };
        configs.iter().any(|voters| voters.contains(member))
    }

    /// The logged configuration, if it may go by that.
    fn ahead(&self, process: &Process) -> Option<Members> {
        let [applied, logged] = self.configurations_of(process)[..] else { return None };
        let to_any_three = |before: Members| before.len() == 3 && logged.len() == 3 && !self.has(Guard::SameThird);
        let goes_back = self.before(process).is_some_and(|it| it == logged || to_any_three(it));
        (applied.len() > 2 || goes_back || !self.has(Guard::PairsStayBehind)).then_some(logged)
    }

    /// The configuration that the applied one followed.
    pub(super) fn before(&self, process: &Process) -> Option<Members> {
        let place = |index| usize::from(process.log.at(index).configuration);
        (0..process.commit).rev().map(place).find(|&it| it != place(process.commit)).map(|it| self.configurations[it])
    }

    /// The places of the configurations that may follow the last in its log.
    pub(super) fn successors(&self, process: &Process) -> impl Iterator<Item = u8> {
        let last = process.log.last().configuration;
        let is_next = move |&place: &u8| {
            let voters = |place| self.configurations[usize::from(place)];
            let settles = voters(place) == voters(place - 1);
            if settles { place == last + 1 } else { voters(place).is_next_to(voters(last)) }
        };
        (last + 1..self.configurations.len() as u8).filter(is_next)
    }

    /// Carries a message's crash vector. The old life's messages are dropped wherever the new one is known, and it
    /// stops when it hears of it, which is no different from its taking no more steps.
    pub(super) fn carry(&self, state: &mut State, from: ProcessId, to: ProcessId) -> Option<()> {
        let knows = |process: ProcessId| state.processes[process].knows_new_life;
        require(!(from == X && knows(to) || to == X && knows(from)))?;
        if knows(from) && (from == NEW || self.has(Guard::CrashVector)) {
            self.learn_of_new_life(&mut state.processes[to]);
        }
        Some(())
    }

    pub(super) fn learn_of_new_life(&self, process: &mut Process) {
        if !std::mem::replace(&mut process.knows_new_life, true) && self.has(Guard::VoidOldLife) {
            process.void_old_life();
        }
    }

    /// The candidate stands `among` those, or else among the voters that it counts by.
    pub(super) fn vote(
        &self,
        state: &mut State,
        (candidate, voter): (ProcessId, ProcessId),
        epoch: u8,
        ahead: bool,
        among: Option<Members>,
    ) -> Option<()> {
        let (asker, asked) = (state.processes[candidate], state.processes[voter]);
        require(epoch > asked.epoch || (epoch == asked.epoch && !asked.has_voted))?;
        require(asker.log.position() >= asked.log.position())?;
        require(epoch > asker.epoch || matches!(asker.role, Role::Candidate { ahead: begun, .. } if begun == ahead))?;
        require(!ahead || self.ahead(&asker).is_some())?;
        if epoch > asker.epoch {
            let role = Role::Candidate { votes: Members::of(&[member(candidate)]), ahead };
            state.processes[candidate] = Process { role, epoch, has_voted: true, ..asker };
        }
        let voters = among.unwrap_or(self.voters(&state.processes[candidate]));
        require(voters.contains(member(candidate)) && voters.contains(member(voter)))?;
        if voter != candidate {
            state.processes[voter] = Process { role: Role::Follower, epoch, has_voted: true, ..asked };
        }
        self.carry(state, candidate, voter)?;
        self.carry(state, voter, candidate)?;

        let asker = &mut state.processes[candidate];
        if let Role::Candidate { votes, .. } = &mut asker.role {
            *votes = votes.with(member(voter));
            if voters.has_majority(|voter| votes.contains(voter)) {
                asker.log.push(Entry { epoch, ..asker.log.last() });
                let fence = if self.has(Guard::OwnEntryFirst) { asker.log.len() } else { 0 };
                asker.role = Role::Coordinator { matched: [0; MEMBERS], ahead, fence };
                state.elected[usize::from(epoch)] += 1;
            }
        }
        Some(())
    }

    fn append(&self, state: &mut State, coordinator: ProcessId, follower: ProcessId, index: u8) -> Option<()> {
        let sender = state.processes[coordinator];
        require(sender.epoch >= state.processes[follower].epoch)?;
        require(self.is_member(&sender, member(follower)))?;
        self.carry(state, coordinator, follower)?;
        self.carry(state, follower, coordinator)?;

        let (receiver, entries) = (&mut state.processes[follower], sender.log.prefix(index));
        receiver.follow(sender.epoch);
        if !receiver.log.starts_with(&entries) {
            receiver.log = entries;
        }
        receiver.commit = receiver.commit.max(sender.commit.min(index));
        let Role::Coordinator { matched, .. } = &mut state.processes[coordinator].role else { return None };
        matched[member(follower)] = matched[member(follower)].max(index);
        Some(())
    }

    fn commit(&self, state: &mut State, coordinator: ProcessId, index: u8) -> Option<()> {
        let process = &mut state.processes[coordinator];
        let Role::Coordinator { matched, .. } = process.role else { return None };
        require(index > process.commit && process.log.at(index).epoch == process.epoch)?;
        require(self.voters(process).has_majority(|voter| voter == member(coordinator) || matched[voter] >= index))?;
        if process.log.at(index).configuration != process.log.at(process.commit).configuration {
            let fence = if self.has(Guard::EntryBetweenChanges) { process.log.len() + 1 } else { 0 };
            process.role = Role::Coordinator { matched, ahead: false, fence };
        }
        process.commit = index;
        if !self.voters(process).contains(member(coordinator)) {
            process.role = Role::Follower;
        }
        if process.committed().starts_with(&state.history) {
            state.history = process.committed();
        }
        Some(())
    }

    fn propose_change(&self, process: &mut Process, configuration: u8) -> Option<()> {
        let Role::Coordinator { fence, .. } = process.role else { return None };
        // The reverse of the last change needs no entry before it, but for the coordinator's own first.
        let is_established = process.committed().last().epoch == process.epoch;
        let undoes = is_established && self.before(process) == Some(self.configurations[usize::from(configuration)]);
        require(self.configurations_of(process).len() == 1 && (fence == 0 || process.commit >= fence || undoes))?;
        process.log.push(Entry { epoch: process.epoch, configuration });
        Some(())
    }

    fn propose_entry(&self, process: &mut Process) -> Option<()> {
        let Role::Coordinator { fence, .. } = process.role else { return None };
        require(process.log.len() < fence && self.successors(process).next().is_some())?;
        process.log.push(process.log.last());
        Some(())
    }

    fn copy_disk(&self, state: &mut State) -> Option<()> {
        let unconfirmed = Role::Unconfirmed { accepted: Members::default(), best: (0, 0), epoch: 0 };
        let role = if self.has(Guard::Confirmation) { unconfirmed } else { Role::Follower };
        state.processes[NEW] = Process { role, knows_new_life: true, ..state.processes[X] };
        Some(())
    }

    fn ask(&self, state: &mut State, answerer: MemberId) -> Option<()> {
        require(self.is_member(&state.processes[NEW], answerer))?;
        self.carry(state, NEW, answerer)?;
        let answer = state.processes[answerer];
        let Role::Unconfirmed { accepted, best, epoch } = &mut state.processes[NEW].role else { return None };
        require(!accepted.contains(answerer))?;
        (*accepted, *best, *epoch) =
            (accepted.with(answerer), answer.log.position().max(*best), answer.epoch.max(*epoch));
        Some(())
    }

    /// The donor's log may have changed since it answered.
    fn adopt(&self, state: &mut State, donor: MemberId) -> Option<()> {
        let (given, new) = (state.processes[donor], &mut state.processes[NEW]);
        let committed = new.committed();
        let Role::Unconfirmed { accepted, epoch, .. } = &mut new.role else { return None };
        require(self.has(Guard::AdoptLog) && accepted.contains(donor) && given.log.position() > new.log.position())?;
        require(given.log.starts_with(&committed) || !self.has(Guard::KeepCommitted))?;
        (new.log, *epoch) = (given.log, given.epoch.max(*epoch));
        if self.has(Guard::AdoptCommit) {
            let configuration = |index| given.log.at(index).configuration;
            let unchanged = (0..=given.commit).rev().take_while(|&it| configuration(it) == configuration(given.commit));
            let is_wary = self.configurations[usize::from(committed.last().configuration)].len() >= 4;
            new.commit = new.commit.max(unchanged.last().filter(|_| is_wary).unwrap_or(given.commit));
        }
        Some(())
    }

    fn confirm(&self, new: &mut Process) -> Option<()> {
        require(self.weigh(new)? == Weight::Enough)?;
        self.go_on(new)
    }

    pub(super) fn weigh(&self, new: &Process) -> Option<Weight> {
        let Role::Unconfirmed { accepted, best, .. } = new.role else { return None };
        // Two voters commit nothing without each other, so changes beyond the other's log are not in force.
        let applied = self.configurations_of(new)[0];
        let is_pair = applied.len() == 2 && applied.contains(X) && applied.count(|voter| accepted.contains(voter)) == 1;
        let reach = if is_pair { best.1.min(new.log.len()) } else { new.log.len() };
        let in_force = self.configurations_to(new, if self.has(Guard::LaterConfigurations) { reach } else { 0 });
        let answers = |voters: Members| voters.count(|voter| accepted.contains(voter));
        let by_all =
            in_force.iter().enumerate().all(|(place, &voters)| answers(voters) >= self.needed(voters, place > 0));
        let needed_ahead = |voters: Members| {
            if self.has(Guard::FullMajorityAhead) { voters.len() / 2 + 1 } else { voters.len().div_ceil(2) }
        };
        let by_logged = self.ahead(new).is_some_and(|logged| answers(logged) >= needed_ahead(logged));
        require(by_all || by_logged)?;
        let may_be_alone = in_force.contains(&Members::of(&[X])) && self.has(Guard::NoCopyAlone);
        let before = usize::from(new.committed().last().configuration).checked_sub(1);
        let lacks_third = |before: Members| before.len() == 3 && answers(before) < 2;
        let is_unsettled = applied.len() == 2 && before.is_some_and(|before| lacks_third(self.configurations[before]));
        let is_in_new_pair = is_unsettled && applied.contains(X) && self.has(Guard::NoCopyInNewPair);
        Some(if may_be_alone || is_in_new_pair { Weight::TooFewVoters } else { Weight::Enough })
    }

    pub(super) fn go_on(&self, new: &mut Process) -> Option<()> {
        let Role::Unconfirmed { best, epoch, .. } = new.role else { return None };
        require(new.log.position() >= best || !self.has(Guard::AdoptLog))?;
        let epoch = if self.has(Guard::AdoptEpoch) { epoch } else { new.log.last().epoch };
        new.follow(epoch.max(new.epoch));
        new.has_voted |= self.has(Guard::AlreadyVoted);
        Some(())
    }

    /// How many of `voters` must accept the new life. A `later` configuration is one beyond the applied.
    fn needed(&self, voters: Members, later: bool) -> usize {
        let others = voters.count(|voter| voter != X);
        match self.without {
            Some(Guard::OthersOnly) => voters.len() / 2 + 1 - usize::from(voters.contains(X)),
            Some(Guard::FullMajority) => others / 2 + 1,
            _ if later => others.min(voters.len().div_ceil(2)),
            _ => others.min(voters.len() / 2 + 1),
        }
    }
}
