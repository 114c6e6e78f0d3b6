//! What `status` must say. Every [`trial`](crate::trial) demands that a player who is held up is told so, and that nothing is
//! reported of a sound world. [`follow_advice`] demands that those whom it asks for suffice.

use std::collections::BTreeMap;
use std::time::Duration;

use api::{Alarm, Cause, Reply, Status, Trouble, Waiting};
use peer::stored;
use sim::Sim;
use stage::scenario::{DiskFate, Kind};
use stage::{PeerNo, dice};
use wire::{Rng, Time};

use crate::waiver::cells;

const SECOND: Duration = Duration::from_secs(1);
/// As promised.
const TOLD_WITHIN: Duration = Duration::from_secs(10);
/// `status` shows a newcomer's place in the queue. After one that has lasted this long, the time to be told begins anew.
const LONG_QUEUE: Duration = Duration::from_secs(6);
/// For those who have come to find each other, be confirmed and elect.
const STARTS_WITHIN: Duration = Duration::from_secs(30);
/// For replicas that were left behind to find that out.
const TIDY_WITHIN_S: u32 = 60;

/// Follows what each player's client is shown.
#[derive(Default)]
pub(crate) struct Watch {
    players: BTreeMap<PeerNo, Shown>,
    pub lie: Option<String>,
}

#[derive(Default)]
struct Shown {
    /// How much of its transcript has been read.
    read: usize,
    is_marked: bool,
    held_since: Option<Time>,
    queued_since: Option<Time>,
}

impl Watch {
    /// Call it about once a second. It changes nothing in the run while everybody is told in time.
    pub fn glance(&mut self, sim: &mut Sim) {
        for player in sim.players() {
            self.held_for(sim, player);
            let (now, since) = (sim.now(), self.players[&player].held_since);
            if let Some(since) = since.filter(|_| self.lie.is_none())
                && now - since >= TOLD_WITHIN
                && advice(sim, player).is_none()
                && has_had_its_time(sim, player, since)
            {
                self.lie = Some(format!("at {now:?} {player} has been held up for {:?}, and is not told", now - since));
            }
        }
    }

    /// `None` if it is in play with a current view, or does not run.
    fn held_for(&mut self, sim: &mut Sim, player: PeerNo) -> Option<Duration> {
        sim.listen_to(player);
        let (shown, replies) = (self.players.entry(player).or_default(), &sim.transcript(player).replies);
        for (_, reply) in &replies[shown.read..] {
            shown.is_marked = match reply {
                Reply::View { scene } => scene.stale.is_some(),
                Reply::Stale { why, .. } => why.is_some(),
                Reply::Waiting { .. } | Reply::Hello { .. } => true,
                Reply::Resumed { .. } => false,
                _ => continue,
            };
            shown.held_since.take_if(|_| !shown.is_marked || matches!(reply, Reply::Hello { .. }));
        }
        shown.read = replies.len();
        let is_staying = sim.is_running(player) && sim.peer(player).is_some_and(|peer| !peer.is_leaving());
        let is_held = is_staying && (shown.is_marked || !sim.is_in_play(player));
        shown.held_since = is_held.then(|| shown.held_since.unwrap_or(sim.now()));
        let is_queued = is_held && sim.admission(player).is_queued();
        shown.queued_since = is_queued.then(|| shown.queued_since.unwrap_or(sim.now()));
        if shown.queued_since.is_some_and(|since| sim.now() - since >= LONG_QUEUE) {
            shown.held_since = Some(sim.now());
        }
        shown.held_since.map(|since| sim.now() - since)
    }
}

/// A peer can keep a deadline only by its own clock.
fn has_had_its_time(sim: &mut Sim, peer: PeerNo, since: Time) -> bool {
    let (id, now) = (sim.id(peer), sim.now());
    sim.judge().has_had(id, TOLD_WITHIN, since..now)
}

fn status(sim: &Sim, peer: PeerNo) -> Status {
    sim.peer(peer).expect("it runs").status()
}

fn advice(sim: &Sim, player: PeerNo) -> Option<Waiting> {
    status(sim, player).waiting.into_iter().find(|it| it.stops_play)
}

/// For a world that has recovered wholly: none of these may report anything that `doctor` would take for a problem.
pub(crate) fn complaint(sim: &Sim, peers: &[PeerNo]) -> Option<String> {
    peers.iter().find_map(|&peer| {
        let Status { waiting, restored, disk_stalled, mut alarms, .. } = status(sim, peer);
        // A fault may have damaged the only copy.
        alarms.retain(|alarm| alarm.trouble != Trouble::ChunkLost);
        alarms.retain(|alarm| !tells_of_a_forgery(sim, peer, alarm));
        (!waiting.is_empty() || restored.is_some() || disk_stalled || !alarms.is_empty())
            .then(|| format!("in a sound world {peer} reports {waiting:?}, {restored:?}, {disk_stalled}, {alarms:?}"))
    })
}

/// A liar who coordinates a few voters can log an arrival that nobody sent, and the source's next true one then raises the alarm.
fn tells_of_a_forgery(sim: &Sim, peer: PeerNo, alarm: &Alarm) -> bool {
    if (alarm.trouble, alarm.with) != (Trouble::Forked, None) {
        return false;
    }
    let committed = |shelf: &Vec<_>| stored::audit(&next::Next, sim.population().world(), shelf).map(|it| it.0);
    let source = sim.peers().map(|it| sim.shelf(it, alarm.cell)).max_by_key(committed).unwrap_or_default();
    let is_forged =
        |cell| stored::has_forged_arrival(&next::Next, sim.population().world(), &sim.shelf(peer, cell), &source);
    let had_a_liar = sim.population().scenario().events.iter().any(|it| matches!(it.kind, Kind::Lie { .. }));
    had_a_liar && cells(sim).filter(|&cell| sim.voters(cell).len() <= 3).any(is_forged)
}

/// The same, once there has been time to tidy up.
pub(crate) fn lasting_complaint(sim: &mut Sim, peers: &[PeerNo]) -> Option<String> {
    for _ in 0..TIDY_WITHIN_S {
        complaint(sim, peers)?;
        sim.run_for(SECOND);
    }
    complaint(sim, peers)
}

/// Most friends go, each in a way and at a time of their own, and a few come back, some after a reboot. Then one of them
/// calls whomever `status` asks for, and nobody else. Returns whether anybody had to.
pub fn follow_advice(seed: u64) -> Result<bool, String> {
    let rng = &mut dice::rng(seed, "advice", &[]);
    let peers = if seed.is_multiple_of(4) { rng.usize(10..=16) } else { rng.usize(2..=9) };
    let mut sim =
        Sim::story(&format!("seed = {seed}\npeers.online = {peers}\nworld.cells_per_peer = 0.5\nworld.cell_kb = 10"));
    sim.run_for(TOLD_WITHIN);
    scatter(&mut sim, rng);
    let mut watch = Watch::default();
    for _ in 0..2 * TOLD_WITHIN.as_secs() {
        sim.run_for(SECOND);
        watch.glance(&mut sim);
    }
    watch.lie.take().map_or(Ok(()), Err)?;
    let held: Vec<_> = sim.players().filter(|it| watch.held_for(&mut sim, *it) >= Some(TOLD_WITHIN)).collect();
    let Some(player) = rng.choice(held) else { return Ok(false) };
    loop {
        let told = advice(&sim, player).ok_or(format!("{player} is held up, and is not told"))?;
        let absent = told.absent.iter().map(|friend| sim.number(friend.peer));
        let called = rng.choose_multiple(absent, told.needed as usize);
        if called.is_empty() || called.iter().any(|it| sim.is_running(*it)) {
            return Err(format!("{player} is sent after {called:?}, who cannot come: {told:?}"));
        }
        called.iter().for_each(|peer| sim.restart(*peer));
        if sim.run_until(STARTS_WITHIN, |sim| watch.held_for(sim, player).is_none()) {
            return Ok(true);
        }
        // Where there are more friends than seats, one who was away cannot know who has been given one since.
        if told.cause != Cause::FormerVoters || peers <= peer::genesis::GROUP_SIZE {
            let now = advice(&sim, player);
            return Err(format!("{called:?} came as {player} was told, and it cannot play: {told:?}, and now {now:?}"));
        }
    }
}

fn scatter(sim: &mut Sim, rng: &mut Rng) {
    let mut gone: Vec<_> = sim.peers().collect();
    rng.shuffle(&mut gone);
    gone.truncate(rng.usize(gone.len().div_ceil(2)..=gone.len()));
    let (is_sudden, says_goodbye) = (rng.bool(), rng.bool());
    for &peer in &gone {
        if says_goodbye && rng.bool() {
            sim.leave(peer);
        } else {
            sim.crash(peer, DiskFate::Kept);
        }
        sim.run_for(if is_sudden { Duration::ZERO } else { Duration::from_millis(rng.u64(..6000)) });
    }
    let returning = rng.usize(1..=gone.len().div_ceil(2));
    for peer in rng.choose_multiple(gone, returning) {
        sim.crash(peer, if rng.bool() { DiskFate::UnsyncedLost } else { DiskFate::Kept });
        sim.restart(peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_clock_that_is_far_too_slow_gives_a_peer_longer_to_tell() {
        for (rate, is_due_after_s) in [(2.0, 10), (1.0, 10), (0.9, 10), (0.5, 20)] {
            let (mut sim, peer) = (Sim::story("peers.online = 2\nworld.cell_kb = 10"), PeerNo(0));
            sim.condition(peer, |it| it.clock_rate = rate);
            let since = sim.now();
            sim.run_for((is_due_after_s - 1) * SECOND);
            assert!(!has_had_its_time(&mut sim, peer, since));
            sim.run_for(SECOND + SECOND / 100);
            assert!(has_had_its_time(&mut sim, peer, since));
        }
    }
}
