//! Makes states that have the same future count as one. Without this, five voters are out of reach.

use std::hash::{Hash, Hasher};

use super::log::MEMBERS;
use super::{NEW, Process, Role, State, X};

impl State {
    pub(super) fn forget_what_cannot_matter(&mut self) {
        for (id, Process { role, epoch, log, commit, .. }) in self.processes.iter_mut().enumerate() {
            if let Role::Coordinator { matched, fence, .. } = role {
                if *commit >= *fence {
                    *fence = 0;
                }
                // An acknowledgment serves only to commit a new entry of the coordinator's own epoch.
                for index in matched.iter_mut().filter(|index| **index <= *commit || log.at(**index).epoch != *epoch) {
                    *index = 0;
                }
            } else if id != X && id != NEW {
                // A bystander's commit index serves only to say which configuration it has applied.
                while *commit > 0 && log.at(*commit - 1).configuration == log.at(*commit).configuration {
                    *commit -= 1;
                }
            }
        }
    }
}

/// The checker tells states apart by their hashes, so this hashes interchangeable members in a sorted order.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.hash_tagged([(); MEMBERS], hasher);
    }
}

impl State {
    /// For a model that knows more of each member.
    pub(super) fn hash_tagged(&self, tags: [impl Copy + Ord + Hash; MEMBERS], hasher: &mut impl Hasher) {
        let mut order: [usize; MEMBERS] = std::array::from_fn(|member| member);
        let portraits = order.map(|member| (self.kinds[member], self.portrait(member), tags[member]));
        order[X + 1..].sort_unstable_by_key(|&member| portraits[member]);
        for id in order.into_iter().chain([NEW]) {
            let Process { role, .. } = self.processes[id];
            hasher.write(&self.processes[id].outline());
            hasher.write(&order.map(|member| role.regard_for(member)));
        }
        hasher.write(&self.history.bytes());
        hasher.write(&self.elected);
        order.iter().for_each(|&member| tags[member].hash(hasher));
    }

    /// A member as it is, and as the others regard it, with nobody's number in it.
    fn portrait(&self, member: usize) -> (u128, u32) {
        let regard = |process: &Process| u32::from(process.role.regard_for(member)) << (4 * process.role.rank());
        (u128::from_le_bytes(self.processes[member].outline()), self.processes.iter().map(regard).sum())
    }
}

impl Process {
    /// All of a process but its regard for the members.
    fn outline(&self) -> [u8; 16] {
        let Self { role, epoch, has_voted, log, commit, knows_new_life } = *self;
        let (best, heard) = if let Role::Unconfirmed { best, epoch, .. } = role { (best, epoch) } else { ((0, 0), 0) };
        let fence = if let Role::Coordinator { fence, .. } = role { fence } else { 0 };
        let flags = u8::from(has_voted) | u8::from(knows_new_life) << 1 | u8::from(role.is_ahead()) << 2;
        let fields = [role.rank(), epoch, flags, commit, fence, best.0, best.1, heard];
        let mut outline = [0; 16];
        outline.iter_mut().zip(fields.into_iter().chain(log.bytes())).for_each(|(byte, field)| *byte = field);
        outline
    }
}

impl Role {
    fn rank(self) -> u8 {
        match self {
            Self::Stopped => 0,
            Self::Unconfirmed { .. } => 1,
            Self::Follower => 2,
            Self::Candidate { .. } => 3,
            Self::Coordinator { .. } => 4,
        }
    }

    fn regard_for(self, member: usize) -> u8 {
        match self {
            Self::Unconfirmed { accepted: members, .. } | Self::Candidate { votes: members, .. } => {
                members.contains(member).into()
            }
            Self::Coordinator { matched, .. } => matched[member],
            Self::Stopped | Self::Follower => 0,
        }
    }
}
