//! Pacing the upkeep of cells that nobody waits for.
//!
//! A reboot, a goodbye or a newcomer concerns all of a peer's cells at once. If each confirmed, elected and recruited by its
//! own timers, their messages would wait for the uplink until they timed out, and each cell would begin again, for ever.
//!
//! So an idle replica acts on its timers, and on news of peers, only in its *turn*. Few have a turn at once, and a turn lasts
//! until its cell has fallen quiet. The pace is thus that of the answers, whether or not the line has been measured. A replica
//! that gets a message needs no turn, since the sender's covers the whole exchange, so one cell is finished before the next begins.
//!
//! Waiting is always safe: to its group the replica is only slow. It still writes, and answers.

use std::collections::BTreeSet;
use std::time::Duration;

use group::Standing;
use link::{Class, Vitals};
use wire::{CellId, PeerId, Time};

use super::Host;
use super::membership::votes;
use super::replica::Replica;
use crate::env::Env;
use crate::net::Net;
use crate::sizes::GROUP_SIZE;

/// The figures below are for a peer with so many fellows in each group, or more. With fewer, a cell costs less.
const FELLOWS: usize = 7;
/// The line carries the elections of one cell for every so many kbit/s before any times out. A peer with no more takes no turns.
const KBIT_A_CELL: u32 = 20;
/// Past the second, disks and processors are the limit.
const FEW_CELLS: (u32, u32) = (64, 512);
/// What one cell's turn takes of the uplink.
const KBIT_A_TURN: u32 = 230;
const MOST_TURNS: u32 = 128;
/// So many times more may shed a voter at once. That falls on our own uplink, whose queue we see, and the next loss may freeze them.
/// But a leaver's turns fall on the uplink of whoever stays.
const SHEDDING: u32 = 4;
/// No step of an exchange takes longer on ordinary lines and disks.
const QUIET: Duration = Duration::from_millis(300);
/// In a cell without a coordinator, the first answer may also wait for a handshake, or behind a queue that we have yet to notice.
const FIRST_ANSWER: Duration = Duration::from_millis(1500);
/// No turn begins while an entry would wait this long for the uplink. But one does this often, however busy the game is.
const BACKED_UP: Duration = Duration::from_millis(30);
const TRICKLE: Duration = Duration::from_secs(8);
/// Nor while a partner's own traffic waits so long for its uplink. Those who ask it do not see each other's turns.
pub(super) const OVERLOADED_MS: u16 = 200;
/// A cell that is called while it waits answers, but begins no recruiting for so long: a newcomer asks after every cell.
const OUT_OF_TURN: Duration = Duration::from_secs(3);
/// Whoever waits for a cell asks again sooner.
const WANTED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Turns {
    waiting: BTreeSet<CellId>,
    /// Those of them that have a voter to shed. They go first.
    urgent: BTreeSet<CellId>,
    /// The cells without players that have yet to fall quiet, whichever member has given them their turn.
    running: BTreeSet<CellId>,
    /// Those who waited when this round began. Peers that took them in one order would stand in the same cell at once.
    round: Vec<CellId>,
    begun: Time,
    pub wake: Option<Time>,
}

/// One replica's part in that.
#[derive(Default)]
pub(super) struct Pacing {
    /// Something has come for this very cell since it was last driven.
    pub is_called: bool,
    quiet_at: Time,
    wanted_until: Time,
    /// What is put off until its turn.
    pub to_greet: Vec<PeerId>,
    pub must_probe: bool,
}

impl Pacing {
    pub fn want(&mut self, now: Time) {
        self.wanted_until = now + WANTED_FOR;
    }

    pub fn is_wanted(&self, now: Time) -> bool {
        now < self.wanted_until
    }
}

impl Turns {
    pub fn is_behind(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn holds_back(&self, cell: CellId) -> bool {
        self.waiting.contains(&cell)
    }

    /// Whether this replica, one of so many, may act now. If not, it waits for its turn.
    pub fn admits(&mut self, net: &Net, replica: &mut Replica, replicas: usize) -> bool {
        let is_called = std::mem::take(&mut replica.pacing.is_called);
        // A better reading of the line must not let all who wait go at once.
        if self.is_behind() || are_many(net, replicas) {
            if is_called {
                replica.pacing.quiet_at = net.now + QUIET + net.slowness() + net.wait();
                self.running.extend((replica.crowd() == 0).then_some(replica.cell));
                if self.holds_back(replica.cell) && replica.crowd() == 0 {
                    replica.controller.iter_mut().for_each(|it| it.members.recruiter.put_off(net.now + OUT_OF_TURN));
                }
            } else if !is_awaited(replica, net.now) {
                let sheds = has_a_voter_to_shed(net, replica);
                if net.now >= replica.pacing.quiet_at || self.is_overrun(net) && !sheds {
                    self.waiting.insert(replica.cell);
                    self.urgent.extend(sheds.then_some(replica.cell));
                    return false;
                }
            }
        }
        let pacing = &mut replica.pacing;
        self.waiting.remove(&replica.cell);
        self.urgent.remove(&replica.cell);
        std::mem::take(&mut pacing.to_greet).into_iter().for_each(|peer| replica.group.greet(peer));
        if std::mem::take(&mut pacing.must_probe) {
            replica.probe_coordinator(net.now);
        }
        true
    }

    /// Members who begin at the same moment may take more turns than there are. Repeats must then not keep them all going.
    fn is_overrun(&self, net: &Net) -> bool {
        self.running.len() > 2 * most_at_once(net) as usize
    }

    fn window(&self, net: &Net) -> u32 {
        most_at_once(net) * if self.urgent.is_empty() || net.goodbye.is_some() { 1 } else { SHEDDING }
    }

    /// Between two turns that this peer begins, so that it sees those of the others before it has taken them all.
    fn spacing(&self, net: &Net) -> Duration {
        QUIET / self.window(net)
    }

    fn next(&mut self, net: &mut Net) -> Option<CellId> {
        let has_room = self.running.len() < self.window(net) as usize
            && net.links.wait(net.now, Class::Commit) <= BACKED_UP
            && !net.links.fills_its_router(net.now)
            && (!self.urgent.is_empty() || answerers(net).all(|it| it.load_ms < OVERLOADED_MS));
        if net.now < self.begun + if has_room { self.spacing(net) } else { TRICKLE } {
            return None;
        }
        if let Some(cell) = self.urgent.pop_first() {
            return self.waiting.take(&cell);
        }
        loop {
            if self.round.is_empty() {
                self.round = self.waiting.iter().copied().collect();
                net.rng.shuffle(&mut self.round);
            }
            if let Some(cell) = self.waiting.take(&self.round.pop()?) {
                return Some(cell);
            }
        }
    }
}

pub(super) fn is_awaited(replica: &Replica, now: Time) -> bool {
    replica.crowd() > 0
        || replica.pacing.is_wanted(now) && replica.group.adrift_since().is_some()
        || replica.coordinator().is_some_and(|it| !it.is_idle())
}

/// One without a coordinator must first have one, while its leavers can still vote.
fn has_a_voter_to_shed(net: &Net, Replica { controller, group, .. }: &Replica) -> bool {
    let mut voters = group.config().voters().map(|it| it.contact.id);
    match controller {
        Some(_) => votes::shed(net, group).is_some() && voters.any(|it| net.standing(it) != Standing::Up),
        None => group.adrift_since().is_some() && voters.any(|it| net.is_leaving(it)),
    }
}

fn are_many(net: &Net, replicas: usize) -> bool {
    replicas > FEW_CELLS.0 as usize && replicas > (line_kbit(net) / KBIT_A_CELL).min(FEW_CELLS.1) as usize
}

/// The uplink that would carry as many cells with [`FELLOWS`].
fn line_kbit(net: &Net) -> u32 {
    let fellows = net.links.partners().take(FELLOWS).count().max(net.overlay.len()).clamp(2, FELLOWS);
    let lines = answerers(net).map(|it| it.uplink_kbit).filter(|&kbit| kbit > 0);
    lines.fold(net.links.cautious_kbit(), u32::min) * FELLOWS as u32 / fellows as u32
}

/// Among few, any partner may have to answer for nearly every cell, so its line counts like our own.
fn answerers(net: &Net) -> impl Iterator<Item = Vitals> {
    let partners = net.links.partners().take_while(|_| net.overlay.len() < 2 * GROUP_SIZE);
    partners.filter(|it| net.standing(it.id) != Standing::Down).map(|it| net.vitals(it.id))
}

fn most_at_once(net: &Net) -> u32 {
    (line_kbit(net) / KBIT_A_TURN).clamp(1, MOST_TURNS)
}

impl Host {
    /// Whether the replica has had no turn since it lost its coordinator, and so cannot know whether its group is in reach.
    pub(super) fn has_yet_to_try(&self, cell: CellId) -> bool {
        self.turns.holds_back(cell)
            && self.replicas.get(&cell).is_some_and(|it| Some(it.pacing.quiet_at) <= it.group.adrift_since())
    }

    pub(super) fn give_turns(&mut self, env: &mut Env) {
        self.turns.wake = None;
        if !self.turns.is_behind() {
            return;
        }
        let (now, replicas) = (env.net.now, &self.replicas);
        self.turns.running.retain(|cell| replicas.get(cell).is_some_and(|it| now < it.pacing.quiet_at));
        while let Some(cell) = self.turns.next(&mut env.net) {
            let before = (env.net.sent, env.net.quests.len());
            self.touch(cell);
            self.drive_replicas(env);
            let Some(replica) = self.replicas.get_mut(&cell) else { continue };
            // One that had nothing to say has cost nothing.
            if (env.net.sent, env.net.quests.len()) != before || replica.group.holds_messages() {
                (self.turns.begun, replica.pacing.quiet_at) = (now, now + FIRST_ANSWER);
            } else {
                replica.pacing.quiet_at = now;
                self.turns.running.remove(&cell);
            }
        }
        if self.turns.is_behind() {
            self.turns.wake = Some(now + self.turns.spacing(&env.net).min(BACKED_UP));
            // A better coordinator for an empty cell is the least of what waits.
            env.empty_handover_at = env.empty_handover_at.max(now + FIRST_ANSWER);
        }
    }
}
