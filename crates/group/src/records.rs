//! A replica on disk: a few fixed slots, one for each entry after the checkpoint, and one for each certified change.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use wire::{Bytes, Epoch, Index, MemberId, decode, encode};

use crate::certificate::CertificateLog;
use crate::log::{NUMBER_LIMIT, Tip};
use crate::restart::{Doubt, Incarnations};
use crate::undo::Undo;
use crate::{Checkpoint, Configuration, Entry, LogSnapshot, Payload};

pub(crate) const HARD_STATE: u64 = 0;
/// Whose replica this is, and the configuration. Put again whenever that changes.
pub const CONFIGURATION: u64 = 1;
pub(crate) const CHECKPOINT: u64 = 2;
pub(crate) const CHECKPOINT_CERTIFICATE: u64 = 3;
/// The changes that the log had before there were certificates. Disk format 16 lacks this slot.
pub(crate) const UNSIGNED: u64 = 4;
pub(crate) const UNDO: u64 = 5;
/// Slots that a group never uses, for what its owner keeps beside the replica.
pub const SPARE: Range<u64> = 8..16;
pub(crate) const ENTRIES: Range<u64> = SPARE.end..0xA << 60;
pub(crate) const LINKS: Range<u64> = ENTRIES.end..0xF << 60;
/// Nor does it use these, for what outlasts the replica.
pub const BEYOND: Range<u64> = LINKS.end..u64::MAX;

pub fn is_the_owners(slot: u64) -> bool {
    SPARE.contains(&slot) || slot >= BEYOND.start
}

pub(crate) fn link_slot(index: Index) -> u64 {
    LINKS.start + index.0
}

pub(crate) fn entry_slot(index: Index) -> u64 {
    SPARE.end + index.0
}

/// What this member must not forget having said. It is written with every entry, since a configuration takes effect
/// when committed, and a member must not come back two configurations behind its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub epoch: Epoch,
    pub vote: Option<MemberId>,
    pub committed: Index,
    pub incarnations: Incarnations,
    pub repute: Repute,
}

/// What is known of whether a member's disk is current. No restart may make it forget a doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Repute {
    Confirmed,
    Unconfirmed(Doubt),
    /// Its mark stands, but it has heard of an entry that it lacks.
    CatchingUp,
    /// Unconfirmed, and in doubt only because a doubted twin took its seat when its log ended here.
    Unseated(Doubt, Tip),
}

/// A replica as read from its slots.
pub struct Stored {
    pub me: MemberId,
    pub snapshot: LogSnapshot,
    pub(crate) hard_state: HardState,
    /// The last change that the [`CONFIGURATION`] slot includes. A crash can leave it behind the committed entries.
    pub(crate) config_written: Index,
    pub(crate) chain: CertificateLog,
    pub(crate) predates_certificates: bool,
    pub(crate) undo: Option<Box<Undo>>,
}

impl Stored {
    /// A replica that has promised nothing yet.
    pub fn fresh(me: MemberId, snapshot: LogSnapshot) -> Self {
        let (epoch, committed) = (snapshot.tip().epoch, snapshot.committed);
        let hard_state = HardState {
            epoch,
            vote: None,
            committed,
            incarnations: Incarnations::default(),
            repute: Repute::Confirmed,
        };
        Self {
            me,
            config_written: snapshot.config.index,
            snapshot,
            hard_state,
            chain: CertificateLog::default(),
            predates_certificates: false,
            undo: None,
        }
    }

    /// What was known against its disk, unless it had been confirmed.
    pub fn doubt(&self) -> Option<Doubt> {
        match self.hard_state.repute {
            Repute::Unconfirmed(doubt) | Repute::Unseated(doubt, _) => Some(doubt),
            Repute::Confirmed | Repute::CatchingUp => None,
        }
    }

    /// `None` unless the slots, given in order, hold one whole replica.
    pub fn read<'a>(slots: impl IntoIterator<Item = (u64, &'a Bytes)>) -> Option<Self> {
        let (log, certificates): (Vec<_>, Vec<_>) =
            slots.into_iter().partition(|(slot, _)| *slot <= CHECKPOINT || ENTRIES.contains(slot));
        let mut slots = log.into_iter();
        let mut take = |wanted| slots.next().filter(|&(slot, _)| slot == wanted).map(|(_, value)| value);
        let hard_state: HardState = decode(take(HARD_STATE)?).ok()?;
        let (me, mut config) = read_config(take(CONFIGURATION)?)?;
        let config_written = config.index;
        let checkpoint = Checkpoint::read(take(CHECKPOINT)?)?;

        let mut entries = Vec::new();
        for (offset, (slot, value)) in (1..).zip(slots) {
            let index = Index(checkpoint.index.0.checked_add(offset).filter(|&index| index < u64::MAX / 2)?);
            let entry: Entry = decode(value).ok().filter(|_| slot == entry_slot(index))?;
            if let Payload::Change(change) = &entry.payload
                && (config.index.next()..=hard_state.committed).contains(&index)
            {
                config = config.after(index, **change).unwrap_or(config);
            }
            entries.push(entry);
        }
        let snapshot = LogSnapshot { checkpoint, entries, committed: hard_state.committed, config };
        (snapshot.is_sound() && hard_state.epoch.0 < NUMBER_LIMIT).then_some(())?;
        let unapplied =
            (snapshot.checkpoint.index.0 + 1..).map(Index).zip(&snapshot.entries).skip(snapshot.history().count());
        let chain = CertificateLog::read(&certificates, &snapshot.config.and_those_after(unapplied))?;
        let predates_certificates = certificates.iter().all(|(slot, _)| *slot != UNSIGNED);
        let undo = certificates.iter().find(|(slot, _)| *slot == UNDO).and_then(|(_, it)| decode(it).ok());
        Some(Self { me, snapshot, hard_state, config_written, chain, predates_certificates, undo })
    }

    /// The slots that [`read`](Self::read) would make this of.
    pub fn slots(&mut self) -> Vec<(u64, Bytes)> {
        let mut slots = self.log_slots();
        slots.extend(self.chain.slots());
        slots.sort_by_key(|&(slot, _)| slot);
        slots
    }

    /// The same without the certificates.
    pub(crate) fn log_slots(&mut self) -> Vec<(u64, Bytes)> {
        let LogSnapshot { checkpoint, entries, config, .. } = &mut self.snapshot;
        let fixed = [
            (HARD_STATE, encode(&self.hard_state)),
            (CONFIGURATION, config_record(self.me, config)),
            (CHECKPOINT, checkpoint.record()),
        ];
        fixed.into_iter().chain((entry_slot(checkpoint.index.next())..).zip(entries.iter().map(encode))).collect()
    }

    /// The slots of another member that starts from the same snapshot. They share their bulk with `slots`.
    pub fn slots_for(slots: &[(u64, Bytes)], me: MemberId, config: &Configuration) -> Vec<(u64, Bytes)> {
        let own = |(slot, value): &(u64, Bytes)| match *slot {
            CONFIGURATION => (CONFIGURATION, config_record(me, config)),
            _ => (*slot, value.clone()),
        };
        slots.iter().map(own).collect()
    }
}

/// What can be read of a replica's slots in a damaged file. Each has the number of holes that lie before it there.
#[derive(Default)]
pub struct Fragments(pub BTreeMap<u64, (usize, Bytes)>);

/// How far a damaged log is known to have got.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reached {
    last: (Epoch, Index),
    committed: Index,
}

impl Reached {
    /// The fewest entries that may have been saved, and that a log with this last one lacks. One of an earlier epoch has other
    /// entries, however long it is. One of a later epoch has all that were saved, however short.
    pub fn beyond(self, tip @ (_, end): (Epoch, Index)) -> u64 {
        let unsure = if self.last > tip { self.last.1.0.saturating_sub(end.0).max(1) } else { 0 };
        unsure.max(self.committed.0.saturating_sub(end.0))
    }
}

impl Fragments {
    /// The checkpoint, the entries that are sure to follow from it, and how many of those are known to be committed.
    pub fn log(&self) -> Option<(Checkpoint, Vec<Entry>, usize)> {
        let (run, checkpoint) = self.0.get(&CHECKPOINT)?;
        let checkpoint = Checkpoint::read(checkpoint).filter(|it| it.index.0 < NUMBER_LIMIT)?;
        let (mut entries, mut before) = (Vec::new(), (*run, checkpoint.epoch));
        while let Some((run, entry)) = self.0.get(&entry_slot(Index(checkpoint.index.0 + 1 + entries.len() as u64)))
            && let Ok(entry) = decode::<Entry>(entry)
            // An entry before a hole may have been replaced within it, but not by its own epoch's coordinator.
            && (entry.epoch == before.1 || entry.epoch > before.1 && (*run == before.0 || entries.is_empty()))
        {
            before = (*run, entry.epoch);
            entries.push(entry);
        }
        let committed = self.hard_state().filter(|(run, _)| *run == before.0).map_or(0, |(_, it)| it.committed.0);
        let committed = entries.len().min(committed.saturating_sub(checkpoint.index.0) as usize);
        Some((checkpoint, entries, committed))
    }

    /// `None` if there is no trace of any entry.
    pub fn reached(&self) -> Option<Reached> {
        let tip = |(slot, (_, entry)): (&u64, &(_, Bytes))| {
            (decode::<Entry>(entry).map_or(Epoch(0), |it| it.epoch), Index(slot - ENTRIES.start))
        };
        let (last, committed) = (self.0.range(ENTRIES).map(tip).max(), self.hard_state().map(|(_, it)| it.committed));
        (last.is_some() || committed.is_some())
            .then(|| Reached { last: last.unwrap_or_default(), committed: committed.unwrap_or_default() })
    }

    fn hard_state(&self) -> Option<(usize, HardState)> {
        self.0.get(&HARD_STATE).and_then(|(run, hard_state)| Some((*run, decode(hard_state).ok()?)))
    }
}

pub(crate) fn config_record(me: MemberId, config: &Configuration) -> Bytes {
    encode(&(me, config))
}

/// Reads the [`CONFIGURATION`] slot: whose replica it is, and the configuration.
pub fn read_config(value: &[u8]) -> Option<(MemberId, Configuration)> {
    decode(value).ok().filter(|(me, _): &(MemberId, _)| me.0 != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_formats_of_records_change_only_with_their_version() {
        let schema = formats::Schema::default()
            .with::<HardState>()
            .with::<(MemberId, Configuration)>()
            .with::<Checkpoint>()
            .with::<Entry>()
            .with::<crate::certificate::Link>()
            .with::<crate::certificate::CheckpointCertificate>()
            .with::<Undo>();
        let slots = [
            HARD_STATE,
            CONFIGURATION,
            CHECKPOINT,
            entry_slot(Index(0)),
            CHECKPOINT_CERTIFICATE,
            UNSIGNED,
            LINKS.start,
            UNDO,
        ];
        formats::check!("records", wire::DISK_VERSION, format!("{schema}\nslots {slots:?}\n"));
    }

    #[test]
    fn entries_are_joined_across_a_hole_only_within_one_epoch() {
        let first = LogSnapshot::first(Configuration::of_voters(&[]), Bytes::new(), Default::default()).checkpoint;
        let kept = |entries: &[(u64, usize, u64)]| {
            let entry = |&(after, run, epoch): &(u64, usize, u64)| {
                let entry = Entry { epoch: Epoch(epoch), payload: Payload::Data(Bytes::new()) };
                (entry_slot(Index(first.index.0 + after)), (run, encode(&entry)))
            };
            let slots = entries.iter().map(entry).chain([(CHECKPOINT, (0, encode(&first)))]);
            Fragments(slots.collect()).log().unwrap().1.len()
        };
        assert_eq!(kept(&[(1, 0, 2), (2, 1, 2), (3, 1, 3)]), 3);
        assert_eq!(kept(&[(1, 0, 2), (2, 1, 3)]), 1);
        assert_eq!(kept(&[(1, 0, 2), (3, 1, 2)]), 1);
    }

    #[test]
    fn a_record_that_gives_us_the_id_of_nobody_is_unreadable() {
        let read = |id| read_config(&config_record(MemberId(id), &Configuration::of_voters(&[]))).is_some();
        assert_eq!([0, 1].map(read), [false, true]);
    }
}
