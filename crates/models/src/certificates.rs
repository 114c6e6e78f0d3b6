//! A configuration that a member accepts on signatures is committed, and a committed one always has its signatures.
//!
//! The group is Raft with one change at a time, and with elections *ahead*, by the change in the candidate's log. Members sign
//! the changes that they acknowledge. A liar has every signature that was ever made, and keys of its own for every seat that
//! has no vote in its victim's configuration. It shows any of them to anybody, so that needs no step.
//!
//! An election, and an append with its answer, are one step each. Old disks are in [`restart`](crate::restart): a certificate
//! only ever makes a member ignore a message, which that model allows already. But an old disk goes on from any change that it
//! has signed as one of two voters or alone, so here a liar may also ask for signatures on changes that it has made up.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const ONLY_COMMITTED: &str = "what a member would accept is in every later coordinator's log";
pub const NOTHING_INVENTED: &str = "no member would accept a configuration that only the liar has signed";
pub const ALWAYS_CERTIFIED: &str = "committing a change yields its certificate";
pub const OWN_WORD_HOLDS: &str = "what one of two voters has signed a change of is committed";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// One voter's signature is not enough.
    Majority,
    /// All signatures are of one epoch.
    OneEpoch,
    /// A member signs only with an acknowledgment of an entry of the coordinator's own epoch.
    OwnEpochEntry,
    /// The signers are voters of the verifier's own configuration, and not only of the one that they name.
    OwnVoters,
    /// A majority of the configuration after the change will do too,
    EitherSide,
    /// but only where a candidate may be elected by it.
    OnlyAhead,
    /// One of at most two voters signs a change of them only if it believes that they are the voters.
    BelievedPair,
}

/// A bit for each member that votes.
type Voters = u8;

#[derive(Clone, Copy)]
pub struct Certificates {
    pub members: usize,
    pub voters: Voters,
    pub epochs: u8,
    pub entries: usize,
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Elect {
        candidate: usize,
        by: Voters,
        of: Voters,
    },
    /// An entry that gives or takes this member's vote, or one that changes nothing.
    Propose {
        coordinator: usize,
        toggle: Option<usize>,
    },
    Append {
        coordinator: usize,
        to: usize,
        through: usize,
    },
    Commit {
        coordinator: usize,
        through: usize,
    },
}

/// The voters as of the entry that made them so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Configuration {
    index: usize,
    voters: Voters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Statement {
    before: Configuration,
    after: Configuration,
    epoch: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    epoch: u8,
    /// Each entry's epoch, and the voters after it.
    log: Vec<(u8, Voters)>,
    committed: usize,
    /// Whom it counts, while it coordinates.
    counts: Option<Voters>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    members: Vec<Member>,
    signatures: BTreeSet<(Statement, usize)>,
}

fn is_majority(some: Voters, of: Voters) -> bool {
    2 * (some & of).count_ones() > of.count_ones()
}

fn can_go_ahead(before: Voters) -> bool {
    before.count_ones() > 2
}

fn depends_on(voters: Voters, member: usize) -> bool {
    voters.count_ones() <= 2 && voters >> member & 1 == 1
}

impl Member {
    fn tip(&self) -> (u8, usize) {
        (self.log.last().map_or(1, |entry| entry.0), self.log.len())
    }
}

impl Certificates {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    /// The first configuration, and those that this log makes.
    fn configurations(&self, log: &[(u8, Voters)]) -> Vec<Configuration> {
        let voters = [self.voters].into_iter().chain(log.iter().map(|entry| entry.1));
        let mut all = Vec::from_iter(voters.enumerate().map(|(index, voters)| Configuration { index, voters }));
        all.dedup_by_key(|it| it.voters);
        all
    }

    fn last(&self, log: &[(u8, Voters)]) -> Configuration {
        self.configurations(log).pop().expect("there is a first one")
    }

    fn applied(&self, member: &Member) -> Configuration {
        self.last(&member.log[..member.committed])
    }

    /// What a member signs as it acknowledges the last entry of `log`.
    fn statements(&self, state: &State, signer: usize, log: &[(u8, Voters)]) -> Vec<Statement> {
        let Member { epoch, committed, .. } = state.members[signer];
        let is_own_epoch = log.last().is_some_and(|entry| entry.0 == epoch) || !self.has(Guard::OwnEpochEntry);
        let may_sign = |before: Configuration| {
            before.index <= committed || !depends_on(before.voters, signer) || !self.has(Guard::BelievedPair)
        };
        let all = self.configurations(log);
        let pending = all.windows(2).filter(|pair| is_own_epoch && pair[1].index > committed && may_sign(pair[0]));
        pending.map(|pair| Statement { before: pair[0], after: pair[1], epoch }).collect()
    }

    fn sign(&self, state: &mut State, signer: usize, through: usize) {
        let signed = self.statements(state, signer, &state.members[signer].log[..through]);
        state.signatures.extend(signed.into_iter().map(|statement| (statement, signer)));
    }

    fn signers(&self, state: &State, of: Statement) -> Voters {
        let is_same =
            |it: &Statement| *it == of || !self.has(Guard::OneEpoch) && (it.before, it.after) == (of.before, of.after);
        state.signatures.iter().filter(|(it, _)| is_same(it)).fold(0, |all, (_, signer)| all | 1 << signer)
    }

    /// Whether a member that has applied `own` takes these signatures for a certificate.
    fn accepts(&self, own: Configuration, Statement { before, after, .. }: Statement, signers: Voters) -> bool {
        let suffice = |of| if self.has(Guard::Majority) { is_majority(signers, of) } else { signers & of != 0 };
        let is_ahead = self.has(Guard::EitherSide) && (can_go_ahead(before.voters) || !self.has(Guard::OnlyAhead));
        let leads_on =
            before == own || before.index > own.index && (suffice(own.voters) || !self.has(Guard::OwnVoters));
        leads_on && (suffice(before.voters) || is_ahead && suffice(after.voters))
    }

    /// Those that have enough signatures to convince a member that has applied `own`.
    fn certified(&self, state: &State, own: Configuration) -> Vec<Statement> {
        let signed = state.signatures.iter().map(|&(statement, _)| statement);
        signed.filter(|&it| self.accepts(own, it, self.signers(state, it))).collect()
    }

    fn only_committed(&self, state: &State) -> bool {
        let holds = |it: Statement| {
            let mut later = state.members.iter().filter(|member| member.counts.is_some() && member.epoch >= it.epoch);
            let holders =
                (0..self.members).filter(|&at| self.configurations(&state.members[at].log).contains(&it.after));
            let holders = holders.fold(0, |all, at| all | 1 << at);
            later.all(|coordinator| self.configurations(&coordinator.log).contains(&it.after))
                && !is_majority(!holders, it.before.voters)
                && (can_go_ahead(it.before.voters) || is_majority(holders, it.before.voters))
        };
        state.members.iter().all(|member| self.certified(state, self.applied(member)).into_iter().all(holds))
    }

    fn nothing_invented(&self, state: &State) -> bool {
        state.members.iter().map(|member| self.applied(member)).all(|own| {
            // Where one voter is no majority, the liar may be that too.
            let voter = if can_go_ahead(own.voters) { 1 << own.voters.trailing_zeros() } else { 0 };
            let later = (1..1 << self.members).map(|voters| Configuration { index: own.index + 1, voters });
            later.chain([own]).all(|before| {
                let after =
                    |member: usize| Configuration { index: before.index + 1, voters: before.voters ^ 1 << member };
                let mut lies = (0..self.members).map(|member| Statement { before, after: after(member), epoch: 1 });
                !lies.any(|lie| self.accepts(own, lie, !own.voters | voter))
            })
        })
    }

    /// Of what each member has signed, and of what it would if a liar appended any two changes to its log.
    fn own_word_holds(&self, state: &State) -> bool {
        state.members.iter().enumerate().all(|(at, member)| {
            let lies = (0..self.members).flat_map(|toggle| {
                let (last, mut log) = (self.last(&member.log).voters, member.log.clone());
                log.extend([(member.epoch, last ^ 1 << toggle), (member.epoch, last)]);
                self.statements(state, at, &log)
            });
            let signed = state.signatures.iter().filter(|(_, by)| *by == at).map(|&(statement, _)| statement);
            let committed = self.configurations(&member.log[..member.committed]);
            signed.chain(lies).all(|it| !depends_on(it.before.voters, at) || committed.contains(&it.before))
        })
    }

    fn always_certified(&self, state: &State) -> bool {
        state.members.iter().all(|member| {
            let applied = self.configurations(&member.log[..member.committed]);
            applied.windows(2).all(|pair| self.certified(state, pair[0]).iter().any(|it| it.after == pair[1]))
        })
    }
}

impl Model for Certificates {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut members = vec![Member { epoch: 1, ..Member::default() }; self.members];
        members[0].counts = Some(self.voters);
        vec![State { members, signatures: BTreeSet::new() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let those = |wanted: &dyn Fn(&Member) -> bool| {
            (0..self.members).filter(|&at| wanted(&state.members[at])).fold(0, |all, at| all | 1 << at)
        };
        for (at, member) in state.members.iter().enumerate() {
            let (applied, logged) = (self.applied(member).voters, self.last(&member.log).voters);
            let willing = those(&|it| it.epoch <= member.epoch && it.tip() <= member.tip());
            let ahead = Some(logged).filter(|&logged| logged != applied && can_go_ahead(applied));
            for of in ahead.into_iter().chain([applied]).filter(|_| member.epoch < self.epochs) {
                let quorums =
                    (1..=of).filter(|&by| by & !(willing & of) == 0 && by >> at & 1 == 1 && is_majority(by, of));
                steps.extend(quorums.map(|by| Step::Elect { candidate: at, by, of }));
                // A campaign that fails only raises the candidate's epoch.
                steps.extend((those(&|it| it.epoch > member.epoch) != 0).then_some(Step::Elect {
                    candidate: at,
                    by: 1 << at,
                    of,
                }));
            }
            let Some(counts) = member.counts else { continue };
            if member.committed == member.log.len() && member.log.len() < self.entries {
                // An entry is committed between two changes.
                match self.applied(member).index == member.log.len() && !member.log.is_empty() {
                    true => steps.push(Step::Propose { coordinator: at, toggle: None }),
                    false => steps.extend(
                        (0..self.members)
                            .filter(|&it| it != at)
                            .map(|it| Step::Propose { coordinator: at, toggle: Some(it) }),
                    ),
                }
            }
            for through in 1..=member.log.len() {
                let followers = (0..self.members).filter(|&to| to != at && state.members[to].epoch <= member.epoch);
                steps.extend(followers.map(|to| Step::Append { coordinator: at, to, through }));
                let holders = those(&|it| it.epoch == member.epoch && it.log.starts_with(&member.log[..through]));
                if through > member.committed
                    && member.log[through - 1].0 == member.epoch
                    && is_majority(holders, counts)
                {
                    steps.push(Step::Commit { coordinator: at, through });
                }
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Elect { candidate, by, of } => {
                let epoch = state.members[candidate].epoch + 1;
                for voter in (0..self.members).filter(|at| by >> at & 1 == 1) {
                    (state.members[voter].epoch, state.members[voter].counts) = (epoch, None);
                }
                if is_majority(by, of) {
                    let winner = &mut state.members[candidate];
                    winner.counts = Some(of);
                    winner.log.push((epoch, self.last(&winner.log).voters));
                }
            }
            Step::Propose { coordinator, toggle } => {
                let Member { epoch, log, .. } = &mut state.members[coordinator];
                log.push((*epoch, self.last(log).voters ^ toggle.map_or(0, |member| 1 << member)));
            }
            Step::Append { coordinator, to, through } => {
                let (from, member) = (&before.members[coordinator], &mut state.members[to]);
                if !member.log.starts_with(&from.log[..through]) {
                    member.log = from.log[..through].to_vec();
                }
                (member.epoch, member.counts) = (from.epoch, None);
                member.committed = member.committed.max(from.committed.min(through));
                self.sign(&mut state, to, through);
            }
            Step::Commit { coordinator, through } => {
                let member = &mut state.members[coordinator];
                member.committed = through;
                member.counts = Some(self.applied(member).voters).filter(|voters| voters >> coordinator & 1 == 1);
            }
        }
        // A coordinator signs at the commit. That it might do so sooner only helps the liar.
        for at in 0..self.members {
            if let Member { counts: Some(_), log, .. } = &state.members[at]
                && let through @ 1.. = log.len()
            {
                self.sign(&mut state, at, through);
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONLY_COMMITTED, Self::only_committed),
            Property::always(NOTHING_INVENTED, Self::nothing_invented),
            Property::always(ALWAYS_CERTIFIED, Self::always_certified),
            Property::always(OWN_WORD_HOLDS, Self::own_word_holds),
            Property::sometimes("a successor collects a certificate again", |model: &Self, state: &State| {
                let inherits = |member: &Member, it: &Statement| {
                    member.log.get(it.after.index - 1).is_some_and(|entry| entry.0 < it.epoch)
                };
                let certified = model.certified(state, model.last(&[]));
                state
                    .members
                    .iter()
                    .any(|member| certified.iter().any(|it| model.applied(member) == it.after && inherits(member, it)))
            }),
        ]
    }
}
