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
/// A busy peer whose whole last tour found every cell with a coordinator looks in on about so many sleeping ones in a tour.
const SLEEPERS_A_TOUR: usize = 640;
/// Chunks read back in a round of chores to find damage: a whole disk in about an hour, or in a minute or two after a
/// reboot.
const SCRUB: (usize, usize) = (1, 24);
/// Reads wake two threads, so they are saved up until there are this many.
const SCRUB_AT_ONCE: usize = 8;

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
        env.net.forget_old_answers();
        self.greet_former_twins(&env.net);
        if env.net.links.own_vitals().is_strained() {
            self.touch_where(|replica| replica.controller.is_some(), |_| {});
        }
        self.notice_new_peers(&env.net);
        self.go_on_with_the_tour(env, is_idle);
        self.unscrubbed += if self.suspect_disk { SCRUB.1 } else { SCRUB.0 };
        if self.unscrubbed >= SCRUB_AT_ONCE {
            for _ in 0..std::mem::take(&mut self.unscrubbed) {
                self.scrub(env);
            }
        }
    }

    fn go_on_with_the_tour(&mut self, env: &mut Env, is_idle: bool) {
        if !is_idle {
            self.found_well = 0;
        }
        let hosted = self.replicas.len();
        let is_at_rest = self.found_well >= hosted;
        let (most, patience) = if is_at_rest { (AT_REST.0, hosted / AT_REST.1) } else { (hosted, 0) };
        let one_in = if is_idle || self.found_led < hosted { 1 } else { hosted.div_ceil(SLEEPERS_A_TOUR) };
        for _ in 0..hosted.div_ceil(ROUNDS_A_TOUR).min(most) {
            let Some(cell) = self.after(self.toured) else { break };
            self.tours += usize::from(cell <= self.toured);
            self.toured = cell;
            if (cell.0 as usize + self.tours).is_multiple_of(one_in) || !self.replicas[&cell].sleeps_soundly() {
                self.look_in(env, cell, patience as u32);
            }
        }
    }

    fn look_in(&mut self, env: &mut Env, cell: CellId, patience: u32) {
        let is_behind = self.upkeep.is_behind();
        let Some(replica) = self.stir(cell) else { return };
        replica.look_in(env, is_behind, patience);
        let (is_led, is_well) = (replica.group.coordinator().is_some(), replica.sleeps_soundly());
        self.found_led = if is_led { self.found_led.saturating_add(1) } else { 0 };
        self.found_well = if is_well { self.found_well.saturating_add(1) } else { 0 };
        if !self.has_yet_to_try(cell) {
            self.look_for_kin(env, cell);
        }
        self.review_birth(env, cell);
        self.mend_from_sleeping(env, cell);
    }

    /// Groups that are short of voters search again.
    pub(super) fn notice_new_peers(&mut self, net: &Net) {
        if std::mem::replace(&mut self.known_peers, net.overlay.len()) < self.known_peers {
            (self.found_well, self.found_led) = (0, 0);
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

impl Replica {
    fn sleeps_soundly(&self) -> bool {
        self.group.coordinator().is_some() && !self.is_awake()
    }
}
