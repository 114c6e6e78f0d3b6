//! Replicas that two peers have said to be left behind.
//!
//! The first may have lied, and seated the second. So the replica is stopped and set aside. It is erased only on the word of
//! one of its own fellows, from the very seat that it had there, or of the custodian that has thawed it, since a thaw leaves
//! no such seat. Otherwise the peer's next start takes it up, as if the peer had been away and had heard nothing.

use group::{Doubt, Group};
use wire::{CellId, Index, MemberId, PeerId};

use super::aside::{Former, Ground, Teller};
use super::is_needed_at_once;
use crate::cell::tree;
use crate::env::Env;
use crate::host::Host;

impl Former {
    /// A log that is known to be old, or a lone voter's that would be found so, would cast doubt on the whole disk at every start.
    fn may_run_again(&self) -> bool {
        self.read().is_some_and(|it| it.doubt() != Some(Doubt::Outdated) && it.image.roster.voters().count() > 1)
    }
}

impl Host {
    pub(super) fn outlive(&mut self, env: &mut Env, cell: CellId, teller: Teller) {
        self.retire(env, cell, teller, Ground::Outlived);
        // They have said nothing of that one's history.
        self.take_up_aside(env, cell);
        if env.net.world.thaws {
            self.watch_thaw(env.net.now, cell);
        }
    }

    /// Our seat, if our log has gone on without the asker. Not if a stranger may have changed that log under us.
    pub(super) fn seat_that_outlives(&self, cell: CellId, group: &Group, asker: PeerId, at: Index) -> Option<MemberId> {
        let (me, roster) = (group.me(), group.roster());
        (roster.index > at && roster.on_peer(asker).is_none() && self.is_unbroken(cell, me)).then_some(me)
    }

    /// `peer` has found our history in its own, which went on without us while it had this seat.
    pub(super) fn on_fellows_word(&mut self, env: &mut Env, cell: CellId, seat: MemberId, peer: PeerId) {
        // Otherwise the word may be about the one that runs.
        if !self.replicas.contains_key(&cell) {
            self.erase_last_outlived(env, cell, |it| it.had_fellow(seat, peer));
        }
    }

    /// Only the first of the cell's custodians is heard, so that a stranger cannot choose one whose hosts are all away.
    pub(in crate::host) fn on_successor(&mut self, env: &mut Env, custodian: CellId, cell: CellId, successor: Index) {
        if tree::custodians(&env.net.world, cell).first() == Some(&custodian) && !is_needed_at_once(&env.net) {
            self.erase_last_outlived(env, cell, |it| it.roster().is_some_and(|(_, roster)| roster.index < successor));
        }
    }

    fn erase_last_outlived(&mut self, env: &mut Env, cell: CellId, is_past: impl Fn(&Former) -> bool) {
        let last = self.asides.get(&cell).and_then(|aside| aside.0.last());
        if last.is_some_and(|it| it.ground == Ground::Outlived && is_past(it))
            && let Some(mut aside) = self.drop_aside(env, cell)
        {
            aside.0.pop();
            self.keep_the_rest(env, cell, aside);
        }
    }

    /// At the peer's start.
    pub(in crate::host) fn take_up_the_outlived(&mut self, env: &mut Env) {
        for cell in Vec::from_iter(self.asides.keys().copied().filter(|cell| !self.replicas.contains_key(cell))) {
            let formers = self.asides.get_mut(&cell).into_iter().flat_map(|aside| &mut aside.0);
            let outlived = formers.filter(|it| it.ground == Ground::Outlived && it.may_run_again());
            if outlived.map(|it| it.ground = Ground::Displaced).count() > 0 {
                self.take_up_aside(env, cell);
            }
        }
    }
}
