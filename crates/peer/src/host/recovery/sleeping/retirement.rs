//! When a sleeping log may go.
//!
//! A daily player leaves some 45 logs behind each evening, and by the next their groups are beyond every chain. Nothing can prove
//! those superseded, so they go once a large group that a lookup found has answered for the cell on several days. Among a few
//! friends that never happens, and nor does it for the last copies of a frozen cell: those wake again.

use std::time::Duration;

use group::{Era, Proof};
use serde::{Deserialize, Serialize};
use wire::{CellId, ChunkRef, Index, MemberId, PeerId, Time};

use super::SleepingLog;
use crate::env::Env;
use crate::friends::is_online;
use crate::host::Host;
use crate::host::recovery::orphans::{ask_about_history, is_needed_at_once};
use crate::host::storage::new_chunks::remake;
use crate::message::{Ancestry, Hint};
use crate::net::{Net, Quest};
use crate::sizes::SHED_FLOOR;

const DAYS: u8 = 3;
/// One evening's play may begin earlier than the last.
const A_DAY: Duration = Duration::from_secs(18 * 3600);
/// Time to join the overlay after a start, and again for a lookup and its witnesses.
const PATIENCE: Duration = Duration::from_secs(4);
/// Lookups that are begun in one round of chores.
const AT_ONCE: usize = 3;

/// On how many days a large group has answered for the cell, and the date of the last.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Days(u8, Duration);

/// For whoever has gone on with a cell in which this peer has no seat. There is one in each run, and each day.
#[derive(Default)]
pub(super) struct Search {
    stage: Stage,
    /// The voters who have since answered.
    answered: Vec<PeerId>,
    /// The last configuration of our own replica whose chain has been tried.
    tried: Index,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Due,
    Looking {
        until: Time,
    },
    Done {
        until: Time,
    },
}

impl Search {
    /// The log has just been told of a later group.
    pub fn put_off(&mut self, now: Time) {
        self.stage = Stage::Done { until: now + A_DAY };
    }
}

fn later_group<'a>(env: &'a Env, cell: CellId, log: &SleepingLog) -> Option<&'a Hint> {
    let is_later = |hint: &&Hint| (Era::of(hint.epoch), hint.config) > (log.group.era(), log.group.config().index);
    env.routes.vouched(env.net.now, cell).filter(|hint| is_later(hint) && !hint.names(env.net.me.id))
}

impl SleepingLog {
    /// Counts a day, if its voters are many, and most of them `answer`. Returns whether it was the last.
    fn count_day(&mut self, env: &mut Env, group: &Hint, answers: impl Fn(&Net, PeerId) -> bool) -> bool {
        let (net, Days(days, last)) = (&env.net, self.about.days);
        let answering = group.voters.iter().filter(|it| net.lineages.is_admitted(it.id) && answers(net, it.id)).count();
        let is_large = group.voters.len() >= SHED_FLOOR && answering >= group.majority() && !is_needed_at_once(net);
        if is_large && (days == 0 || net.date() >= last + A_DAY) {
            self.about.days = Days(days.saturating_add(1), net.date());
            self.write(env);
        }
        self.about.days.0 >= DAYS
    }
}

impl Host {
    /// The cell's replica has been removed, so its sleeping logs look for a group again.
    pub(in crate::host) fn search_again(&mut self, cell: CellId) {
        self.sleeping.get_mut(&cell).into_iter().flatten().for_each(|log| log.search = Search::default());
    }

    pub(super) fn seek_successors(&mut self, env: &mut Env) {
        let (now, mut begun, mut deserted) = (env.net.now, 0, Vec::new());
        let may_look = now - env.net.booted >= PATIENCE && !env.net.is_backed_up();
        for (&cell, logs) in self.sleeping.iter_mut().filter(|(cell, _)| !self.replicas.contains_key(cell)) {
            let is_looking = |net: &Net| net.quests.values().any(|it| matches!(it, Quest::Kin(of) if *of == cell));
            for (place, log) in logs.iter_mut().enumerate() {
                match log.search.stage {
                    Stage::Done { until } if now >= until => log.search = Search::default(),
                    Stage::Due if may_look && begun < AT_ONCE => {
                        begun +=
                            usize::from((!is_looking(&env.net)).then(|| env.net.look_up(Quest::Kin(cell))).is_some());
                        log.search.stage = Stage::Looking { until: now + PATIENCE };
                    }
                    Stage::Looking { .. } if let Some(hint) = later_group(env, cell, log) => {
                        hint.voters
                            .clone()
                            .iter()
                            .for_each(|voter| ask_about_history(&mut env.net, voter, cell, &log.group));
                        log.search.put_off(now);
                    }
                    Stage::Looking { until } if now >= until && !is_looking(&env.net) => {
                        deserted.extend(log.may_wake().then_some((cell, place)));
                        log.search.put_off(now);
                    }
                    _ => {}
                }
            }
        }
        deserted.dedup_by_key(|(cell, _)| *cell);
        deserted.into_iter().for_each(|(cell, oldest)| self.wake_log(env, cell, oldest));
    }

    /// `teller` has a later log than our sleeping one of `member`.
    pub(in crate::host) fn on_later_than_sleeping(
        &mut self,
        env: &mut Env,
        teller: PeerId,
        cell: CellId,
        member: MemberId,
        (ancestry, proof): (Ancestry, &Proof),
        lacked: &[ChunkRef],
    ) {
        let Some(logs) = self.sleeping.get_mut(&cell) else { return };
        let Some(place) = logs.iter().rposition(|it| it.group.me() == member) else { return };
        let log = &mut logs[place];
        let Some(hint) =
            later_group(env, cell, log).filter(|it| it.names(teller) && ancestry != Ancestry::GivenUp).cloned()
        else {
            return;
        };
        remake(env, || log.group.snapshot(), lacked);
        if ancestry == Ancestry::TooOldToTell {
            return env.raise(cell, protocol::Trouble::Uncompared, Some(teller));
        }
        if lacked.iter().any(|chunk| env.chunks.is_present(chunk.hash)) || log.search.answered.contains(&teller) {
            return;
        }
        log.group.take_proof(proof);
        log.search.answered.push(teller);
        let answered = log.search.answered.clone();
        let is_dismissed = log.group.is_dismissed() && ancestry == Ancestry::Shared;
        if is_dismissed || hint.coordinator.is_some() && log.count_day(env, &hint, |_, it| answered.contains(&it)) {
            self.remove_sleeping(env, cell, place);
        }
    }

    /// The cell's replica may be the later log itself.
    pub(super) fn retire_beside_replica(&mut self, env: &mut Env, cell: CellId) {
        let Some((logs, replica)) = self.sleeping.get_mut(&cell).zip(self.replicas.get(&cell)) else { return };
        let (later, config) = (&replica.group, replica.group.config());
        if later.coordinator().is_none() || !env.chunks.has_all(&replica.chunks()) {
            return;
        }
        let hint = env.net.hint_of(later);
        let is_past = |log: &mut SleepingLog| {
            let position = log.group.position();
            if position.index >= later.applied() || later.contradicts(&position) {
                return false;
            }
            if later.is_too_old(&position) {
                env.raise(cell, protocol::Trouble::Uncompared, None);
                return false;
            }
            if std::mem::replace(&mut log.search.tried, config.index) != config.index {
                later.proof_for(&log.group.standpoint()).inspect(|proof| log.group.take_proof(proof));
            }
            log.group.is_dismissed() || log.count_day(env, &hint, is_online)
        };
        let past = Vec::from_iter(logs.iter_mut().map(is_past));
        for place in (0..past.len()).rev().filter(|&place| past[place]) {
            self.remove_sleeping(env, cell, place);
        }
    }
}
