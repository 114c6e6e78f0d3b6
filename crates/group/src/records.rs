//! A replica on disk: a few fixed slots, and one for each entry after the checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use wire::{Bytes, Epoch, Index, MemberId, decode, encode};

use crate::log::NUMBER_LIMIT;
use crate::restart::{Doubt, Lives};
use crate::{Checkpoint, Entry, Image, Payload, Roster};

pub(crate) const PLEDGES: u64 = 0;
/// Whose replica this is, and the roster. Put again whenever that changes.
pub const ROSTER: u64 = 1;
pub(crate) const CHECKPOINT: u64 = 2;
/// Slots that a group never uses, for its owner.
pub const SPARE: Range<u64> = 8..16;

pub(crate) fn entry_slot(index: Index) -> u64 {
    SPARE.end + index.0
}

/// What this member must not forget having said. It is written with every entry, since a roster takes effect when
/// committed, and a member must not come back two rosters behind its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pledges {
    pub epoch: Epoch,
    pub vote: Option<MemberId>,
    pub committed: Index,
    pub lives: Lives,
    pub repute: Repute,
}

/// What is known of whether a member's disk is current. No restart may make it forget a doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Repute {
    Confirmed,
    Unconfirmed(Doubt),
    /// Its mark stands, but it has heard of an entry that it lacks.
    CatchingUp,
}

/// A replica as read from its slots.
pub struct Stored {
    pub me: MemberId,
    pub image: Image,
    pub(crate) pledges: Pledges,
    /// The last change that the [`ROSTER`] slot includes. A crash can leave it behind the committed entries.
    pub(crate) roster_written: Index,
}

impl Stored {
    /// A replica that has promised nothing yet.
    pub fn fresh(me: MemberId, image: Image) -> Self {
        let (epoch, committed) = (image.tip().epoch, image.committed);
        let pledges = Pledges { epoch, vote: None, committed, lives: Lives::default(), repute: Repute::Confirmed };
        Self { me, roster_written: image.roster.index, image, pledges }
    }

    /// What was known against its disk, unless it had been confirmed.
    pub fn doubt(&self) -> Option<Doubt> {
        if let Repute::Unconfirmed(doubt) = self.pledges.repute { Some(doubt) } else { None }
    }

    /// `None` unless the slots, given in order, hold one whole replica.
    pub fn read<'a>(slots: impl IntoIterator<Item = (u64, &'a Bytes)>) -> Option<Self> {
        let mut slots = slots.into_iter().filter(|(slot, _)| !SPARE.contains(slot));
        let mut take = |wanted| slots.next().filter(|&(slot, _)| slot == wanted).map(|(_, value)| value);
        let pledges: Pledges = decode(take(PLEDGES)?).ok()?;
        let (me, mut roster) = read_roster(take(ROSTER)?)?;
        let roster_written = roster.index;
        let checkpoint = Checkpoint::read(take(CHECKPOINT)?)?;

        let mut entries = Vec::new();
        for (offset, (slot, value)) in (1..).zip(slots) {
            let index = Index(checkpoint.index.0.checked_add(offset).filter(|&index| index < u64::MAX / 2)?);
            let entry: Entry = decode(value).ok().filter(|_| slot == entry_slot(index))?;
            if let Payload::Change(change) = &entry.payload
                && (roster.index.next()..=pledges.committed).contains(&index)
            {
                roster = roster.after(index, **change).unwrap_or(roster);
            }
            entries.push(entry);
        }
        let image = Image { checkpoint, entries, committed: pledges.committed, roster };
        (image.is_sound() && pledges.epoch.0 < NUMBER_LIMIT).then_some(Self { me, image, pledges, roster_written })
    }

    /// The slots that [`read`](Self::read) would make this of.
    pub fn slots(&mut self) -> Vec<(u64, Bytes)> {
        let Image { checkpoint, entries, roster, .. } = &mut self.image;
        let fixed = [
            (PLEDGES, encode(&self.pledges)),
            (ROSTER, roster_record(self.me, roster)),
            (CHECKPOINT, checkpoint.record()),
        ];
        fixed.into_iter().chain((entry_slot(checkpoint.index.next())..).zip(entries.iter().map(encode))).collect()
    }

    /// The slots of another member that starts from the same image. They share their bulk with `slots`.
    pub fn slots_for(slots: &[(u64, Bytes)], me: MemberId, roster: &Roster) -> Vec<(u64, Bytes)> {
        let own = |(slot, value): &(u64, Bytes)| match *slot {
            ROSTER => (ROSTER, roster_record(me, roster)),
            _ => (*slot, value.clone()),
        };
        slots.iter().map(own).collect()
    }
}

/// What can be read of a replica's slots in a damaged file. Each has the number of holes that lie before it there.
#[derive(Default)]
pub struct Fragments(pub BTreeMap<u64, (usize, Bytes)>);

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
        let committed = self.pledges().filter(|(run, _)| *run == before.0).map_or(0, |(_, it)| it.committed.0);
        let committed = entries.len().min(committed.saturating_sub(checkpoint.index.0) as usize);
        Some((checkpoint, entries, committed))
    }

    /// The last entry of which there is a trace.
    pub fn reached(&self) -> Option<Index> {
        let last = self.0.keys().next_back().and_then(|slot| slot.checked_sub(SPARE.end)).map(Index);
        last.max(self.pledges().map(|(_, pledges)| pledges.committed))
    }

    fn pledges(&self) -> Option<(usize, Pledges)> {
        self.0.get(&PLEDGES).and_then(|(run, pledges)| Some((*run, decode(pledges).ok()?)))
    }
}

pub(crate) fn roster_record(me: MemberId, roster: &Roster) -> Bytes {
    encode(&(me, roster))
}

/// Reads the [`ROSTER`] slot: whose replica it is, and the roster.
pub fn read_roster(value: &[u8]) -> Option<(MemberId, Roster)> {
    decode(value).ok().filter(|(me, _): &(MemberId, _)| me.0 != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_formats_of_records_change_only_with_their_version() {
        let schema = formats::Schema::default()
            .with::<Pledges>()
            .with::<(MemberId, Roster)>()
            .with::<Checkpoint>()
            .with::<Entry>();
        let slots = [PLEDGES, ROSTER, CHECKPOINT, entry_slot(Index(0))];
        formats::check!("records", wire::DISK_VERSION, format!("{schema}\nslots {slots:?}\n"));
    }

    #[test]
    fn entries_are_joined_across_a_hole_only_within_one_epoch() {
        let first = Image::first(Roster::of_voters(&[]), Bytes::new(), Default::default()).checkpoint;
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
        let read = |id| read_roster(&roster_record(MemberId(id), &Roster::of_voters(&[]))).is_some();
        assert_eq!([0, 1].map(read), [false, true]);
    }
}
