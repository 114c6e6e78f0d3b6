//! Several disks go back without a trace, and pass for rebooted. Whom must a rebooted member hear?
//!
//! A majority of a steady group has saved one entry. Some of that majority have lost it since, any of the others may have
//! rebooted, and any may be away. A member's answers and its confirmation are one step. Elections are left out: a majority that
//! takes part and lacks the entry could begin a second history.

use stateright::{Model, Property};

pub const NO_FORK: &str = "no majority takes part without the entry";
pub const RESUMES: &str = "a majority and one more resume";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The first answers of a majority of the others will do.
    FirstMajority,
    /// The peer's: unless the proven answers meet every majority, all voters in reach are heard too.
    LastCall,
    /// Those who are away are waited for too, just where they and a minority of old disks could be a majority.
    Certainty,
}

#[derive(Clone, Copy)]
pub struct Traceless {
    pub voters: usize,
    pub most_old: usize,
    pub most_away: usize,
    pub rule: Rule,
    /// Whether [`RESUMES`] is checked, beside [`NO_FORK`].
    pub must_resume: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    Away,
    Rebooted,
    /// By its mark, or by others' answers.
    Proven,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Voter {
    standing: Standing,
    has_entry: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirm {
    member: usize,
    /// A bit for each voter who has answered.
    by: u16,
}

fn count(voters: &[Voter], standing: Standing) -> usize {
    voters.iter().filter(|it| it.standing == standing).count()
}

impl Confirm {
    fn answers(self, voters: &[Voter]) -> Vec<Voter> {
        (0..voters.len()).filter(|at| self.by >> at & 1 == 1).map(|at| voters[at]).collect()
    }
}

impl Traceless {
    fn majority(&self) -> usize {
        self.voters / 2 + 1
    }

    fn allows(&self, voters: &[Voter], step: Confirm) -> bool {
        let answers = step.answers(voters);
        let (unheard, unproven) =
            ((self.voters - 1).saturating_sub(answers.len()), self.voters - count(&answers, Standing::Proven));
        let is_possible = voters[step.member].standing == Standing::Rebooted
            && step.by >> step.member & 1 == 0
            && count(&answers, Standing::Away) == 0;
        let suffices = match self.rule {
            Rule::FirstMajority => true,
            Rule::LastCall => unproven < self.majority() || unheard == count(voters, Standing::Away),
            Rule::Certainty => unproven < self.majority() || unheard == 0,
        };
        is_possible && answers.len() >= self.majority() && suffices
    }

    fn confirmations(&self, voters: &[Voter]) -> impl Iterator<Item = Confirm> {
        let all = (0..self.voters).flat_map(|member| (0..1 << self.voters).map(move |by| Confirm { member, by }));
        all.filter(move |&step| self.allows(voters, step))
    }
}

/// Every way to give so many interchangeable voters their standings.
fn standings(voters: usize, has_entry: bool) -> impl Iterator<Item = Vec<Voter>> {
    let splits = (0..=voters).flat_map(move |away| (away..=voters).map(move |unproven| (away, unproven)));
    splits.map(move |(away, unproven)| {
        let standing = |at| match at {
            _ if at < away => Standing::Away,
            _ if at < unproven => Standing::Rebooted,
            _ => Standing::Proven,
        };
        (0..voters).map(|at| Voter { standing: standing(at), has_entry }).collect()
    })
}

impl Model for Traceless {
    type State = Vec<Voter>;
    type Action = Confirm;

    fn init_states(&self) -> Vec<Vec<Voter>> {
        let mut states = Vec::new();
        for old in 0..=self.most_old {
            for savers in standings(self.majority() - old, true) {
                for laggards in standings(self.voters - self.majority(), false) {
                    let mut voters = [&savers[..], &laggards].concat();
                    voters.resize(self.voters, Voter { standing: Standing::Rebooted, has_entry: false });
                    voters.sort();
                    states.push(voters);
                }
            }
        }
        states.retain(|voters| count(voters, Standing::Away) <= self.most_away);
        states
    }

    fn actions(&self, voters: &Vec<Voter>, steps: &mut Vec<Confirm>) {
        steps.extend(self.confirmations(voters));
    }

    fn next_state(&self, before: &Vec<Voter>, step: Confirm) -> Option<Vec<Voter>> {
        let mut voters = before.clone();
        voters[step.member].standing = Standing::Proven;
        voters[step.member].has_entry |= step.answers(before).iter().any(|it| it.has_entry);
        voters.sort();
        Some(voters)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_FORK, |model, voters| {
                voters.iter().filter(|it| it.standing == Standing::Proven && !it.has_entry).count() < model.majority()
            }),
            Property::<Self>::always(RESUMES, |model, voters| {
                !model.must_resume
                    || model.voters - count(voters, Standing::Away) <= model.majority()
                    || count(voters, Standing::Proven) >= model.majority()
                    || model.confirmations(voters).next().is_some()
            }),
        ]
    }
}
