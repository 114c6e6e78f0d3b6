//! A follower's part in deposing a coordinator that has been expelled, and does not hand over by itself.
//!
//! The follower ignores it, as if the line were cut, which can cost only time. It does so only while the voters who remain
//! are a majority, and only in spells: some of those may be unable to vote until they have heard the old coordinator.

use std::time::Duration;

use group::{Group, Role, Standing};
use wire::{Epoch, PeerId, Time};

use crate::net::Net;

/// Time for a handover, and then time for an election among followers who heard the news at different moments.
const HEED: Duration = Duration::from_secs(3);
const IGNORE: Duration = Duration::from_secs(9);

#[derive(Default)]
pub(in crate::host) struct Ousting(Option<Box<Spell>>);

struct Spell {
    coordinator: PeerId,
    epoch: Epoch,
    from: Time,
}

impl Ousting {
    pub fn ignores(&self, now: Time, group: &Group, sender: PeerId) -> bool {
        self.0.as_ref().is_some_and(|it| (it.coordinator, it.epoch) == (sender, group.epoch()) && now >= it.from)
    }

    /// Returns when to look again.
    pub fn tend(&mut self, net: &mut Net, group: &mut Group) -> Time {
        if !net.lineages.may_anybody_be_out() {
            return Time::NEVER;
        }
        self.0.take_if(|spell| spell.epoch != group.epoch() || net.now >= spell.from + IGNORE);
        if let Some(coordinator) = group.coordinator().filter(|_| self.0.is_none() && group.role() == Role::Follower) {
            if net.lineage(coordinator.id).is_none() {
                net.ask_lineage(&coordinator);
            }
            let remains = |peer| !net.lineages.is_expelled(peer) && net.standing(peer) == Standing::Up;
            let remaining = group.config().voters().filter(|voter| remains(voter.contact.id)).count();
            if net.lineages.is_expelled(coordinator.id) && remains(net.me.id) && remaining >= group.config().majority()
            {
                self.0 =
                    Some(Box::new(Spell { coordinator: coordinator.id, epoch: group.epoch(), from: net.now + HEED }));
            }
        }
        match &self.0 {
            Some(spell) if net.now >= spell.from => {
                group.disown_coordinator();
                spell.from + IGNORE
            }
            Some(spell) => spell.from,
            None => Time::NEVER,
        }
    }
}
