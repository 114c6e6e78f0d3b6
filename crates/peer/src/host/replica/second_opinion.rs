//! Telling a player whether our log bears out what another voter has told it (`player/checks.rs`).

use group::Role;
use wire::{Contact, PlayerId};

use super::Replica;
use crate::env::Env;
use crate::message::{Assertion, Message, RouteTalk};

impl Replica {
    pub fn on_check(&self, env: &mut Env, player: Contact, assertion: Box<Assertion>) {
        let group = &self.group;
        if !matches!(group.role(), Role::Coordinator | Role::Follower) || group.is_halted() {
            return;
        }
        // One that is left behind would deny the truth for ever.
        let may_deny = group.coordinator().is_some() && !env.net.hint_of(group).is_stranded();
        if let Some(holds) =
            self.bears_out(env, env.net.player_at(player.id), *assertion).filter(|&holds| holds || may_deny)
        {
            env.net.send(&player, Message::Route(self.cell, RouteTalk::Checked(assertion, holds)));
        }
    }

    /// It goes by the whole log, since a follower hears of a commit only with the next entry.
    fn bears_out(&self, env: &Env, player: PlayerId, assertion: Assertion) -> Option<bool> {
        let (group, (last_epoch, end)) = (&self.group, self.group.end());
        Some(match assertion {
            Assertion::Fenced(login) => {
                self.state_at(env, end)?.session(player).is_some_and(|(_, session)| session.login.fences(login))
            }
            // Until it has an entry of this epoch, it may lack what its coordinator has.
            Assertion::Lacks(..) if last_epoch != group.epoch() => return None,
            Assertion::Lacks(seen, reached) => {
                group.lacks(&seen) || reached.is_some_and(|index| group.lacks_sequel(&seen, index))
            }
            Assertion::Has(position, version) => {
                (group.checkpoint().index..=end).contains(&position.index)
                    && position.epoch <= last_epoch
                    && !group.contradicts(&position)
                    && self.state_at(env, position.index)?.version == version
            }
        })
    }
}
