//! Replicas that two peers have said to be left behind.
//!
//! The first may have lied, and seated the second. So the replica is stopped and set aside. It is erased only on the word of
//! one of its own fellows, from the very seat that it had there. Otherwise the peer's next start takes it up, as if the peer
//! had been away and had heard nothing. So it does after a thaw, which leaves no such seat: a stranger can pass for a custodian.

use group::{Doubt, Group};
use wire::{CellId, Index, MemberId, PeerId};

use super::aside::{Former, Ground, Teller};
use crate::env::Env;
use crate::host::Host;

/// When a log that was stopped runs again.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Revival {
    AtTheStart,
    /// It is known to be old, which is to say nothing of the rest of the disk.
    AfterTheStart,
}

impl Former {
    fn revival(&self) -> Option<Revival> {
        let log = self.read().filter(|_| self.ground == Ground::Outlived)?;
        Some(match (log.snapshot.config.voters().count(), log.doubt() == Some(Doubt::Outdated)) {
            (2.., false) => Revival::AtTheStart,
            (3.., true) => Revival::AfterTheStart,
            _ => return None,
        })
    }
}

impl Host {
    pub(super) fn outlive(&mut self, env: &mut Env, cell: CellId, teller: Teller) {
        self.retire(env, cell, teller, Ground::Outlived);
        // They have said nothing of that one's history.
        self.take_up_aside(env, cell);
    }

    /// Our seat, if our log has gone on without the asker. Not if a stranger may have changed that log under us.
    pub(super) fn seat_that_outlives(&self, cell: CellId, group: &Group, asker: PeerId, at: Index) -> Option<MemberId> {
        let (me, config) = (group.me(), group.config());
        (config.index > at && config.on_peer(asker).is_none() && self.is_firsthand(cell, group)).then_some(me)
    }

    /// `peer` has found our history in its own, which went on without us while it had this seat.
    pub(super) fn on_fellows_word(&mut self, env: &mut Env, cell: CellId, seat: MemberId, peer: PeerId) {
        let last = self.asides.get(&cell).and_then(|aside| aside.0.last());
        // If a replica runs, the word may be about that one.
        if !self.replicas.contains_key(&cell)
            && last.is_some_and(|it| it.ground == Ground::Outlived && it.had_fellow(seat, peer))
            && let Some(mut aside) = self.drop_aside(env, cell)
        {
            aside.0.pop();
            self.keep_the_rest(env, cell, aside);
        }
    }

    pub(crate) fn take_up_the_outlived(&mut self, env: &mut Env, occasion: Revival) {
        for cell in Vec::from_iter(self.asides.keys().copied().filter(|cell| !self.replicas.contains_key(cell))) {
            let formers = self.asides.get_mut(&cell).into_iter().flat_map(|aside| &mut aside.0);
            let outlived = formers.filter(|it| it.revival().is_some_and(|it| it <= occasion));
            if outlived.map(|it| it.ground = Ground::Displaced).count() > 0 {
                self.take_up_aside(env, cell);
            }
        }
    }
}
