//! What a follower does against the day when it must take over, above all a crowd.
//!
//! Two things would cost a successor more than its uplink has: a snapshot for every watcher that missed the old
//! coordinator's last events, and a handshake with every player. So each follower of a crowd keeps the last few seconds
//! of events, and the first in line keeps a connection open to every player.
//!
//! A crowd's group is drawn from its players, so it may share no member with the coordinator's other groups, and get none of their
//! alarms. But its log moves all the time, and a follower probes the coordinator as soon as that pauses.
//!
//! A crowd can also bury its coordinator alive: an uplink that has shrunk is filled by the mere acknowledgments of the
//! players' repeats. It then still answers a probe now and then, but nothing gets out to say that it has resigned. So the
//! followers count on a crowd's log to move, and *disown* a coordinator under whom it has stopped.

use std::collections::VecDeque;
use std::time::Duration;

use group::{Change, Entry, Group, Member, Payload, Standing};
use link::{HANDSHAKE_BYTES, Vitals};
use protocol::Committed;
use wire::{Contact, Epoch, PlayerId, Set, Time, Version};

use crate::cell::State;
use crate::feed::{EventBatch, PARENT_TICKS, Place};
use crate::net::{Net, Peers};
use crate::sizes::{CROWD, LARGE_CROWD};

/// Each player is probed once in this long, which is a little less than a connection lasts unused.
const ROUND: Duration = Duration::from_secs(10);
const STEP: Duration = Duration::from_millis(100);
/// Twice the longest that a crowd goes without an entry, and less than a crowd waits before it asks around.
const BURIED: Duration = Duration::from_secs(2);
/// A pause is four times the usual gap between entries, within these bounds.
const PAUSE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// Any word from it makes us follow it again. This often is enough for an election, and is no burden if the fault is ours.
const DISOWN_AGAIN: Duration = Duration::from_millis(500);

/// A named standby asks for votes once its coordinator has been silent for this long, which outlasts a stall of the Wi-Fi.
/// The verdict, on which a peer loses all its seats, takes much longer.
const SILENCE: Duration = Duration::from_millis(210);

/// The share of its uplink, in percent, with which a named standby dials the players that it has no session with.
const DIAL_SHARE: u64 = 35;

/// How long a standby with these vitals takes to open sessions with so many players.
pub(in crate::host) fn time_to_dial(vitals: Vitals, players: usize) -> Duration {
    let kbit = u64::from(vitals.uplink_kbit).max(1000) * DIAL_SHARE / 100;
    Duration::from_micros((players * HANDSHAKE_BYTES) as u64 * 8000 / kbit)
}

/// Has the named standby of a cell with players give up on a silent coordinator. Returns when to look again.
pub(in crate::host) fn mind_silence(net: &Net, group: &mut Group) -> Time {
    let Some(coordinator) = group.is_standby().then(|| group.coordinator()).flatten() else { return Time::NEVER };
    let Some(missed) = net.links.silent_since(net.now, coordinator.id) else { return Time::NEVER };
    // The pre-vote comes first.
    let due =
        missed + SILENCE.saturating_sub(majority_round_trip(net, group)) + net.links.lateness(net.now, coordinator.id);
    if net.now < due {
        return due;
    }
    tracing::debug!(coordinator = ?coordinator.id, "the standby stands");
    group.give_up_on_coordinator();
    Time::NEVER
}

fn is_recruiting(net: &Net, group: &Group) -> bool {
    let admits = |it: &Entry| matches!(&it.payload, Payload::Change(change) if matches!(**change, Change::Admit(..)));
    let is_coming = |it: &Member| !it.voter && net.standing(it.contact.id) != Standing::Down;
    group.config().members.iter().any(is_coming) || group.entries_after(group.applied()).any(|(_, it)| admits(it))
}

fn majority_round_trip(net: &Net, group: &Group) -> Duration {
    let mut round_trips: Vec<_> = group.config().voters().map(|voter| net.links.rtt(voter.contact.id)).collect();
    round_trips.sort_unstable();
    round_trips.get(group.config().majority() - 1).copied().flatten().unwrap_or_default()
}

#[derive(Default)]
pub(in crate::host) struct Standby {
    /// Oldest first.
    pub recent: VecDeque<EventBatch>,
    /// The players that this round has yet to probe, and how many it probes at each step.
    round: Vec<PlayerId>,
    stride: usize,
    /// Those that it has dialled out of turn in this round.
    dialled: Set<PlayerId>,
    step_at: Time,
    /// The epoch in which the log last moved, and when to disown its coordinator.
    vigil: Option<(Epoch, Time)>,
    /// When the log last moved, and the usual gap. When to probe the coordinator.
    moved: (Time, Duration),
    probe_at: Time,
    /// Whether the coordinator had met its processor's limit at the last look.
    saw_a_limit: bool,
}

impl Standby {
    /// Takes the `events` that have just led from version `before` to `state`.
    pub fn follow(&mut self, net: &mut Net, group: &Group, state: &State, before: Version, events: Vec<Committed>) {
        let (crowd, tick) = (state.game.present_count(), state.game.tick());
        if crowd < CROWD {
            *self = Self::default();
            return;
        }
        while self.recent.pop_front_if(|oldest| oldest.tick.0 + PARENT_TICKS < tick.0).is_some() {}
        let mut batch = EventBatch::new(Epoch::default(), before, tick, events);
        batch.place = Some(Place::of(group.applied(), state, group));
        self.recent.push_back(batch);

        let peers = Peers { net, crowd };
        self.vigil = Some((group.epoch(), net.now + BURIED + 4 * group.lateness(&peers) + 2 * net.slowness()));
        let gap = (3 * self.moved.1 + (net.now - self.moved.0).min(PAUSE.1)) / 4;
        (self.moved, self.probe_at) = ((net.now, gap), net.now + (4 * gap).clamp(PAUSE.0, PAUSE.1));

        if net.now < self.step_at {
            return;
        }
        // A follower that is sent its entries in batches comes here less often.
        let steps = 1 + (net.now - self.step_at).min(BURIED).div_duration_f32(STEP) as usize;
        self.step_at = (self.step_at + STEP * steps as u32).max(net.now);
        // Two strong voters differ by less than their figures waver, so either may turn out to be first.
        if !group.is_among_next(if crowd >= LARGE_CROWD { 2 } else { 1 }, &Peers { net, crowd }) {
            return;
        }
        if self.round.is_empty() {
            // Only the first time. One in each round would leave no probes to spare for when the line sags.
            if self.stride == 0 {
                net.links.probe_soon(net.now);
                self.mind_processor(net, group, true);
            }
            self.dialled.clear();
            self.round = state.game.present().collect();
            self.stride = crowd.div_ceil(ROUND.div_duration_f32(STEP) as usize);
        }
        let due = self.round.split_off(self.round.len().saturating_sub(steps * self.stride));
        due.into_iter().filter_map(|player| state.contact(player)).for_each(|player| net.check(player));
        if group.is_standby() {
            let affordable =
                (STEP * steps as u32).div_duration_f32(time_to_dial(net.links.own_vitals(), 1)).ceil() as usize;
            let is_cold = |it: &Contact| !net.links.is_warm(net.now, it.id) && self.dialled.insert(it.id);
            let cold: Vec<_> = state.present().filter(is_cold).take(affordable).collect();
            cold.into_iter().for_each(|player| net.check(player));
        }
    }

    /// Rehearses if it `is_next`, and again when the coordinator meets its limit, since that will choose a successor by our figures.
    fn mind_processor(&mut self, net: &mut Net, group: &Group, is_next: bool) {
        let Some(coordinator) = group.coordinator().filter(|it| it.id != net.me.id) else { return };
        let has_a_limit = net.vitals(coordinator.id).datagram_limit > 0;
        let is_news = !std::mem::replace(&mut self.saw_a_limit, has_a_limit) && has_a_limit;
        if is_next || is_news {
            net.processor.rehearse(net.now, coordinator.id, is_news);
        }
    }

    /// Returns when to look again.
    pub fn keep_vigil(&mut self, net: &mut Net, group: &mut Group) -> Time {
        let now = net.now;
        let Some((_, due_at)) = self.vigil.filter(|(epoch, _)| *epoch == group.epoch()) else {
            return Time::NEVER;
        };
        if now >= self.probe_at {
            self.probe_at = Time::NEVER;
            group.coordinator().inspect(|&coordinator| net.check(coordinator));
        }
        // A recruit's snapshot may hold the log up, and the next coordinator would have to begin it again.
        self.mind_processor(net, group, false);
        if (due_at..self.moved.0 + 2 * BURIED).contains(&now) && is_recruiting(net, group) {
            return self.moved.0 + 2 * BURIED;
        }
        if now < due_at {
            return self.probe_at.min(due_at);
        }
        self.vigil = Some((group.epoch(), now + DISOWN_AGAIN));
        group.disown_coordinator();
        self.probe_at.min(now + DISOWN_AGAIN)
    }
}
