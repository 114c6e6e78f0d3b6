//! What the hosted cells add to the world's figures. A coordinator speaks for a cell that works, and any voter for one that does not.

use std::time::Duration;

use group::Role;

use super::Host;
use super::replica::Replica;
use crate::env::Env;
use crate::figures::Figures;
use crate::net::Peers;
use crate::sizes::{ENDANGERED, OVERDUE, SMALL_WORLD};

/// A peer that comes back to a large world has dozens of replicas whose groups have gone on. It has looked for each by then.
const HAS_LOOKED: Duration = Duration::from_secs(65);

impl Host {
    pub fn add_figures(&self, env: &Env, figures: &mut Figures) {
        let is_large = env.net.overlay.population() >= SMALL_WORLD as u64;
        for replica in self.replicas.values() {
            if replica.is_frozen(env, is_large) {
                figures.frozen.named.insert(replica.cell);
            } else if replica.group.role() == Role::Coordinator {
                let up = replica.group.voters_up(&Peers { net: &env.net, crowd: 0 });
                let is_endangered = up <= replica.group.config().majority() || is_large && up <= ENDANGERED;
                figures.endangered.named.extend(is_endangered.then_some(replica.cell));
                figures.busiest.extend([(replica.cell, replica.crowd() as u32)]);
                figures.working += 1;
            }
        }
    }
}

impl Replica {
    fn is_frozen(&self, env: &Env, is_large: bool) -> bool {
        let (now, group) = (env.net.now, &self.group);
        let patience = if is_large && !self.pulse.is_in_touch { HAS_LOOKED } else { OVERDUE };
        let is_left_behind = || {
            group.is_dismissed()
                || self.superseded_by.is_some()
                || env
                    .routes
                    .vouched(now, self.cell)
                    .is_some_and(|hint| hint.config > group.config().index && !hint.names(env.net.me.id))
        };
        self.has_stalled_for(&env.net, patience) && group.role() != Role::Learner && !is_left_behind()
    }
}
