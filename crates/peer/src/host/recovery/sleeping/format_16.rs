//! Logs that disk format 16 had *set aside*, in one record for each cell. They become sleeping logs when they are first read.

use std::time::Duration;

use group::records::SPARE;
use group::{Doubt, Era};
use serde::Deserialize;
use wire::{Bytes, CellId, Index, MemberId, PeerId, decode};

use super::{About, Days, Reason, SleepingLog, read};
use crate::env::Env;
use crate::host::{Host, bond_key};
use crate::io::diverged_key;
use crate::{Edit, Key, Unreadable};

const SLOT: u64 = SPARE.end - 1;

/// The logs, the oldest first, and when a lost seat was last taken back.
pub(crate) type SetAside = (Vec<Log>, Option<(MemberId, Duration, Vec<MemberId>)>);
/// On whose word it was set aside, why, when, at which configuration, and its records.
type Log = (PeerId, Ground, Option<Duration>, Option<(Era, Index)>, Vec<(u64, Bytes)>);

#[derive(Deserialize)]
#[expect(dead_code, reason = "the fields are in the stored bytes")]
pub(crate) enum Ground {
    Displaced,
    GivenUp,
    /// It is a copy, and its seat went on.
    Precaution,
    Outlived,
    Disowned(Era),
    FurtherPrecaution,
    Refuted(Era, (Era, Index)),
}

/// Of a fellow in a log's own configuration, to the replica that has overwritten it.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::host) enum Objection {
    /// It has another history. The old log then counts itself too.
    Forked,
    /// It is no member there, and calls from this configuration.
    StillAt(Index),
}

impl Host {
    /// The new records and the erasure of the old one are in one batch.
    pub(super) fn load_set_aside(
        &mut self,
        env: &mut Env,
        shelf: &[(Key, Bytes)],
        doubt: Option<Doubt>,
    ) -> Result<(), Unreadable> {
        let Some((key, record)) = shelf.iter().find(|(key, _)| key.slot == SLOT) else { return Ok(()) };
        let (cell, (logs, _)): (_, SetAside) = (CellId(key.shelf), decode(record).map_err(|_| Unreadable(*key))?);
        for (_, ground, _, _, slots) in logs {
            let stored = read(&slots).ok_or(Unreadable(*key))?;
            let record = |key: Key| slots.iter().find(|(slot, _)| *slot == key.slot).map(|(_, value)| value);
            let bond = record(bond_key(cell)).map(|bond| decode(bond)).transpose().map_err(|_| Unreadable(*key))?;
            let reason = match ground {
                _ if record(diverged_key(cell)).is_some() => Reason::Void,
                Ground::GivenUp | Ground::Refuted(..) => Reason::Void,
                Ground::Disowned(_) => Reason::Disowned,
                _ => Reason::Superseded,
            };
            let is_old = matches!(ground, Ground::Precaution | Ground::FurtherPrecaution)
                || stored.snapshot.config.has_only(stored.me);
            let (about, doubt) =
                (About { reason, bond, days: Days::default() }, doubt.max(is_old.then_some(Doubt::Outdated)));
            self.add_sleeping(env, self.next_sleeping_key(cell), stored, about, doubt).write(env);
        }
        env.disk.edit(Edit::Erase { shelf: cell.0, slots: SLOT..SLOT + 1 });
        Ok(())
    }

    /// That format let a stranger's log overwrite a seat, and kept a copy of the old one. Such a copy is outdated, so it calls
    /// no roll. It wakes once a majority of its voters object to the replica in its seat.
    pub(in crate::host) fn on_overwriter_doubted(&mut self, env: &mut Env, cell: CellId, by: PeerId, why: Objection) {
        let Some((logs, replica)) = self.sleeping.get_mut(&cell).zip(self.replicas.get(&cell)) else { return };
        let is_upheld = |log: &mut SleepingLog| {
            if log.group.me() != replica.group.me() || log.about.reason != Reason::Superseded || !log.may_wake() {
                return false;
            }
            let counts = match why {
                Objection::Forked => true,
                Objection::StillAt(config) => {
                    config == log.group.certified().index && replica.group.config().on_peer(by).is_none()
                }
            };
            let fellow = log.group.certified().on_peer(by).map(|it| it.id).filter(|_| counts);
            fellow.inspect(|&it| log.note_present(it)).is_some() && log.is_majority_present(why == Objection::Forked)
        };
        if let Some(place) = logs.iter_mut().position(is_upheld) {
            self.wake_log(env, cell, place);
        }
    }
}
