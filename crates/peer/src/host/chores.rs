//! The host's periodic work: visiting each replica in turn, and reading chunks back to find damage.

use wire::CellId;

use super::Host;
use super::replica::Replica;
use crate::chunks::Reader;
use crate::env::Env;
use crate::net::Net;
use crate::sizes::GROUP_SIZE;

/// Every replica is looked in on once in this many rounds of chores.
const ROUNDS_A_TOUR: usize = 10;
/// Chunks read back in a round of chores to find damage: a whole disk in about an hour, or in a minute or two after a
/// reboot.
const SCRUB: (usize, usize) = (1, 24);

impl Host {
    pub fn do_chores(&mut self, env: &mut Env) {
        self.seats.expire(env);
        self.tend_sleeping(env);
        self.snapshots.expire(env);
        self.deposits.expire(env);
        self.end_trials(env);
        self.tend_promises(env);
        self.outputs = Vec::new();
        self.mind_limits(env);
        self.continue_poll(env);
        self.greet_former_twins(&env.net);
        if env.net.links.own_vitals().is_strained() {
            self.touch_where(|replica| replica.controller.is_some(), |_| {});
        }
        self.notice_new_peers(&env.net);
        for _ in 0..self.replicas.len().div_ceil(ROUNDS_A_TOUR) {
            let is_behind = self.upkeep.is_behind();
            let Some(replica) = self.after(self.toured).and_then(|cell| self.stir(cell)) else { break };
            replica.look_in(env, is_behind);
            self.toured = replica.cell;
            if !self.has_yet_to_try(self.toured) {
                self.look_for_kin(env, self.toured);
            }
            self.review_birth(env, self.toured);
            self.mend_from_sleeping(env, self.toured);
        }
        for _ in 0..if self.suspect_disk { SCRUB.1 } else { SCRUB.0 } {
            self.scrub(env);
        }
    }

    /// Groups that are short of voters search again.
    pub(super) fn notice_new_peers(&mut self, net: &Net) {
        if std::mem::replace(&mut self.known_peers, net.overlay.len()) < self.known_peers {
            let short = |replica: &Replica| {
                replica.controller.is_some() && replica.group.config().voters().count() < GROUP_SIZE
            };
            self.touch_where(short, |replica| {
                replica.pacing.has_news = true;
                replica.controller.iter_mut().for_each(|controller| controller.members.recruiter.hurry(net.now))
            });
        }
    }

    /// The next hosted cell, going round.
    fn after(&self, cell: CellId) -> Option<CellId> {
        self.replicas.range(cell.next()..).chain(&self.replicas).next().map(|(&cell, _)| cell)
    }

    fn scrub(&mut self, env: &mut Env) {
        let (cell, at) = self.scrubbed;
        if let Some(chunk) = self.replicas.get(&cell).and_then(|replica| replica.needed().nth(at)) {
            env.chunks.read(&mut env.net, chunk.hash, Reader::Nobody);
            self.scrubbed.1 += 1;
        } else {
            let next = self.after(cell).unwrap_or(cell);
            self.suspect_disk &= next > cell;
            self.scrubbed = (next, 0);
        }
    }
}
