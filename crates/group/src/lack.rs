//! What a group lacks in order to commit, as far as one member can tell.
//!
//! A voter that is online may still be of no use: its seat may be vacant, or it may be halted, unconfirmed or suspended.
//! Each says so in the messages that it sends anyway.

use std::time::Duration;

use wire::{Index, MemberId, PeerId, Time};

use crate::message::Body;
use crate::restart::DiskClaim;
use crate::{Configuration, Group, Member, Message};

/// A member that is unconfirmed or suspended says so more often than this.
const REPEATED: Duration = Duration::from_secs(11);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Online,
    /// It answers, but cannot write.
    Sick,
    Absent,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lack {
    /// Any so many of [`Group::absent_voters`] would do.
    Voters(usize),
    /// Not even all of them would, for want of an owner's word,
    Word,
    /// of a custodian's release,
    Release,
    /// of a disk that takes writes,
    Disk,
    /// of a mended program,
    Program,
    /// or of replicas.
    Replicas,
}

/// The most useless first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Vacant,
    Halted,
    Sick,
    /// Unconfirmed, and no witness for others.
    Doubted,
    Suspended,
    Unproven,
    Fit,
}

/// The last word of each member that has said that it cannot vote.
#[derive(Default)]
pub(crate) struct Excuses(Vec<Excuse>);

struct Excuse {
    member: MemberId,
    fitness: Fitness,
    at: Time,
    applied: Index,
}

impl From<DiskClaim> for Fitness {
    fn from(claim: DiskClaim) -> Self {
        match claim {
            DiskClaim::Unproven => Self::Unproven,
            DiskClaim::OwnersWord => Self::Fit,
            DiskClaim::Doubted => Self::Doubted,
        }
    }
}

impl Group {
    pub(crate) fn note_excuse(&mut self, now: Time, message: &Message) {
        let member = message.from;
        let known = self.excuses.0.iter().find(|it| it.member == member).map(|it| it.fitness);
        let fitness = match message.body {
            Body::Vacant => Fitness::Vacant,
            Body::Halted => Fitness::Halted,
            Body::Suspended | Body::Renounce => Fitness::Suspended,
            Body::Confirm { disk } => disk.into(),
            // The halted and the suspended probe the coordinator too.
            Body::ProbeCoordinator { .. }
                if matches!(known, Some(Fitness::Vacant | Fitness::Halted | Fitness::Suspended)) =>
            {
                return;
            }
            Body::NotCoordinating | Body::Vouch { .. } | Body::Fetch | Body::Fetched(_) => return,
            Body::Removed { .. } | Body::Reclaim | Body::Unfilled | Body::Backs { .. } => return,
            _ if known.is_none() => return,
            _ => Fitness::Fit,
        };
        let is_seated = fitness > Fitness::Halted;
        if is_seated && known == Some(Fitness::Halted) {
            self.count_on_again(member);
        }
        let (config, applied) = (&self.node.store().config, self.applied());
        // One that had halted, as for want of the rules, has its seat again after a restart.
        if is_seated {
            self.vacated &= !config.members.iter().position(|it| it.id == member).map_or(0, |place| 1 << place);
        }
        self.excuses.0.retain(|it| it.member != member && config.get(it.member).is_some());
        self.excuses.0.extend((fitness != Fitness::Fit).then_some(Excuse { member, fitness, at: now, applied }));
    }

    /// Whether the last word of another `member` was that it has halted [for a program](crate::Halt::ForAProgram).
    pub fn has_halted(&self, member: MemberId) -> bool {
        self.excuses.0.iter().any(|it| it.member == member && it.fitness == Fitness::Halted)
    }

    fn fitness(&self, now: Time, config: &Configuration, voter: &Member, presence: Presence) -> Fitness {
        let stands = |it: &&Excuse| match it.fitness {
            Fitness::Vacant => true,
            // It may come back with another program.
            Fitness::Halted => presence != Presence::Absent,
            // A majority that has committed since would have confirmed it.
            _ => it.applied == self.applied() && (presence == Presence::Absent || now - it.at < REPEATED),
        };
        match self.excuses.0.iter().find(|it| it.member == voter.id).filter(stands).map(|it| it.fitness) {
            _ if presence == Presence::Sick => Fitness::Sick,
            _ if voter.id == self.me && self.awaits_a_program() => Fitness::Halted,
            _ if voter.id == self.me && self.is_halted() => Fitness::Vacant,
            _ if voter.id == self.me && self.is_suspended => Fitness::Suspended,
            _ if voter.id == self.me => self.disk_claim().map_or(Fitness::Fit, Fitness::from),
            // It will take its seat back.
            Some(Fitness::Vacant) if config.depends_on(voter.id) => Fitness::Doubted,
            fitness => fitness.unwrap_or(Fitness::Fit),
        }
    }

    /// Those of every configuration that may be in force, but for any that are known to have lost their replicas.
    pub fn absent_voters(&self, now: Time, presence: impl Fn(PeerId) -> Presence) -> Vec<PeerId> {
        let mut absent = Vec::new();
        for config in self.configs() {
            let is_seated = |it: &&Member| self.fitness(now, &config, it, Presence::Absent) != Fitness::Vacant;
            let seated = config.voters().filter(is_seated).map(|it| it.contact.id);
            absent.extend(seated.filter(|&peer| presence(peer) == Presence::Absent));
        }
        absent.sort();
        absent.dedup();
        absent
    }

    /// `None` if those who are online ought to do. Whoever comes is taken to be as it was when it left.
    pub fn lack(&self, now: Time, presence: impl Fn(PeerId) -> Presence) -> Option<Lack> {
        let absent = self.absent_voters(now, &presence).len();
        let lack_of = |config: &Configuration| {
            let voters = config.voters().map(|it| (it, presence(it.contact.id)));
            let (mut here, mut away) = (Vec::new(), Vec::new());
            for (voter, presence) in voters {
                match (presence, self.fitness(now, config, voter, presence)) {
                    (Presence::Absent, Fitness::Vacant) => {}
                    (Presence::Absent, fitness) => away.push((fitness, voter.id)),
                    (_, fitness) => here.push((fitness, voter.id)),
                }
            }
            away.sort();
            let (online, all) = (here.len(), [here, away].concat());
            let has = |wanted| all.iter().any(|(fitness, _)| *fitness == wanted);
            match (online..=all.len()).position(|count| can_commit(config, &all[..count])) {
                Some(0) => None,
                // Those who are absent from other configurations alone may be the first to come.
                Some(needed) => Some(Lack::Voters(needed + absent - (all.len() - online))),
                None if all.iter().filter(|it| it.0 != Fitness::Vacant).count() < config.majority() => {
                    Some(Lack::Replicas)
                }
                None if has(Fitness::Halted) => Some(Lack::Program),
                None if has(Fitness::Sick) => Some(Lack::Disk),
                None if has(Fitness::Suspended) => Some(Lack::Release),
                None => Some(Lack::Word),
            }
        };
        let lacks: Vec<_> = self.configs().iter().map(lack_of).collect();
        let needed = |lack: &Lack| if let Lack::Voters(needed) = lack { *needed } else { absent };
        match &lacks[0] {
            // The change that ruined it may be undone.
            Some(Lack::Replicas) if self.config_ahead().is_some() => lacks[1].clone(),
            Some(Lack::Voters(_)) | None => {
                lacks.iter().flatten().map(needed).max().filter(|&it| it > 0).map(Lack::Voters)
            }
            hopeless => hopeless.clone(),
        }
        .or_else(|| self.needs_word().then_some(Lack::Word))
    }

    /// Whether this member and those of the certified voters who are `in_reach` could commit by themselves. One that gets no vote
    /// from this member does not count: it may be the only one whose log could win.
    pub fn could_commit_with(&self, now: Time, in_reach: impl Fn(PeerId) -> bool) -> bool {
        let config = self.certified();
        let counts = |it: &&Member| it.id == self.me || in_reach(it.contact.id) && !self.credit.bars(now, it.id);
        let voters = config.voters().filter(counts).map(|it| (self.fitness(now, config, it, Presence::Online), it.id));
        can_commit(config, &Vec::from_iter(voters))
    }

    /// The others have answered, and it goes on waiting.
    fn needs_word(&self) -> bool {
        self.needs_poll() && !self.awaits_poll && self.disk_claim() == Some(DiskClaim::Doubted)
    }
}

/// Whether a majority of these could vote, once they had confirmed whom they can by the [restart rule](crate::restart).
fn can_commit(config: &Configuration, voters: &[(Fitness, MemberId)]) -> bool {
    let count = |wanted| voters.iter().filter(|(fitness, _)| *fitness == wanted).count();
    let others = config.voters().count() - 1;
    let (enough, unproven) = (config.majority().min(others), count(Fitness::Unproven));
    let witnesses = count(Fitness::Fit) + count(Fitness::Suspended) + unproven;
    let is_cleared = |(fitness, id): &&(Fitness, MemberId)| {
        *fitness == Fitness::Doubted && witnesses >= enough && others > 0 && !config.is_unsettled_for(*id)
    };
    let cleared = voters.iter().filter(is_cleared).count();
    count(Fitness::Fit) + cleared + if witnesses + cleared > enough { unproven } else { 0 } >= config.majority()
}
