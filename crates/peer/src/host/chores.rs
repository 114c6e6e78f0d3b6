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
/// An idle peer whose whole last tour found nothing amiss looks in on no more than this in a round. And it probes no more often
/// than one with so many cells would.
const AT_REST: (usize, usize) = (4, 16);
/// Chunks read back in a round of chores to find damage: a whole disk in about an hour, or in a minute or two after a
/// reboot.
const SCRUB: (usize, usize) = (1, 24);

impl Host {
    /// It `is_idle` if nobody plays here, and nothing has lately been written.
    pub fn do_chores(&mut self, env: &mut Env, is_idle: bool) {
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
        if !is_idle {
            self.found_well = 0;
        }
        let hosted = self.replicas.len();
        let (most, patience) = if self.found_well >= hosted { (AT_REST.0, hosted / AT_REST.1) } else { (hosted, 0) };
        for _ in 0..hosted.div_ceil(ROUNDS_A_TOUR).min(most) {
            let is_behind = self.upkeep.is_behind();
            let Some(replica) = self.after(self.toured).and_then(|cell| self.stir(cell)) else { break };
            replica.look_in(env, is_behind, patience as u32);
            let is_well = replica.group.coordinator().is_some() && !replica.is_awake();
            self.toured = replica.cell;
            self.found_well = if is_well { self.found_well.saturating_add(1) } else { 0 };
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
            self.found_well = 0;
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
