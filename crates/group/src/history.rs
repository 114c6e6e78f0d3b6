//! Telling one history from another.
//!
//! Raft takes two logs that have the same epoch at the same index to be the same up to there. After the rollback of a
//! whole disk that is false, and it would splice one history onto the other, or overwrite the shorter. So each entry has
//! a [`LogHash`], a hash of all entries up to it, and every message has a [`LogAnchor`] in its sender's log. A message
//! whose anchor contradicts the receiver's log is not looked at any further.
//!
//! Entries are soon forgotten, so a checkpoint also keeps the chain of the entry that opened each epoch. A second
//! history begins with an election, and an opening is drawn at random, so this shows whether a position from long ago
//! lies on the way here. Of two members, only the one that is further on can tell. But it hears from the other before
//! it sends it a snapshot or a dismissal, and a snapshot is checked by its receiver too.

use serde::{Deserialize, Serialize};
use wire::{Bug, Bytes, Epoch, Hash, Index, PeerId, encode};

use crate::log::Log;
use crate::message::Body;
use crate::{Entry, Era, Group, LogSnapshot, Message, Payload};

/// Epochs whose openings a checkpoint lists in full. Earlier ones are in its [`EpochHistory`].
pub(crate) const OPENINGS_KEPT: usize = 32;

/// Where each earlier epoch began, and the brief of its opening, oldest first. Any election may begin a second history, so
/// no summary of a fixed size could stand in for this. It is kept encoded, as it goes into every checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochHistory(pub(crate) Bytes);

impl EpochHistory {
    /// Five bytes of an index, and a brief.
    const LINE: usize = 9;
    /// In place of a brief, it stands for all epochs up to the next line.
    const LEFT_OUT: [u8; 4] = [0; 4];
    /// Five years of an election every half hour.
    const MAX_LINES: usize = 100_000;
    pub(crate) const MAX_BYTES: usize = Self::MAX_LINES * Self::LINE;
    /// A snapshot must fit a message, so beside a state that nearly fills one they keep only this much.
    pub const BESIDE_A_FULL_STATE: usize = 16_000 * Self::LINE;
    const FULL_STATE: usize = 14 << 20;

    pub fn size(&self) -> usize {
        self.0.len()
    }

    pub fn extend(&mut self, openings: &[(Index, LogHash)]) {
        if openings.is_empty() {
            return;
        }
        let mut lines = self.0.to_vec();
        for (index, chain) in openings {
            lines.extend(&index.0.to_be_bytes()[3..]);
            lines.extend(chain.brief());
        }
        self.0 = lines.into();
    }

    /// Drops the oldest lines, if there are too many to go with a state of this size.
    pub(crate) fn trim(&mut self, state: usize) {
        let most = if state < Self::FULL_STATE { Self::MAX_BYTES } else { Self::BESIDE_A_FULL_STATE };
        self.0 = self.0.slice(self.0.len().saturating_sub(most)..);
    }

    /// Whether they show that the entry at `index` was of the epoch that had this opening.
    pub fn confirm(&self, index: Index, opening: LogHash) -> bool {
        self.judge(index, opening) == Some(true)
    }

    /// The same, but `None` if they no longer show which epoch that was.
    pub fn judge(&self, index: Index, opening: LogHash) -> Option<bool> {
        let brief = &self.line_of(index)?[5..];
        (brief != Self::LEFT_OUT).then(|| brief == opening.brief())
    }

    /// Only the epochs of these entries. Where each ended stays too.
    pub fn only_of(&self, entries: &[Index]) -> Self {
        let wanted = Vec::from_iter(entries.iter().filter_map(|&index| self.line_of(index)));
        let (mut kept, mut is_open) = (Vec::new(), false);
        for line in self.0.as_chunks::<{ Self::LINE }>().0 {
            let is_wanted = wanted.contains(&line);
            if is_wanted || is_open {
                kept.extend(&line[..5]);
                kept.extend(if is_wanted { &line[5..] } else { &Self::LEFT_OUT });
            }
            is_open = is_wanted;
        }
        Self(kept.into())
    }

    fn line_of(&self, index: Index) -> Option<&[u8; Self::LINE]> {
        let (lines, _) = self.0.as_chunks::<{ Self::LINE }>();
        let begun = lines.partition_point(|line| line[..5] <= index.0.to_be_bytes()[3..]);
        lines[..begun].last()
    }
}

/// A hash of a log up to some entry. It guards against accidents, not against liars, so it is short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHash([u8; 8]);

impl LogHash {
    pub(crate) fn then(self, entry: &Entry) -> Self {
        let head = |kind: u8| (self, entry.epoch, kind);
        let hash = match &entry.payload {
            Payload::Data(data) => Hash::of_both(&head(0), data),
            other => Hash::of_both(&head(1), &encode(other)),
        };
        Self(hash.short().to_be_bytes())
    }

    /// What goes with every entry and its answer.
    fn brief(self) -> [u8; 4] {
        self.0.as_chunks().0[0]
    }
}

/// A committed place in a cell's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub index: Index,
    pub epoch: Epoch,
    chain: LogHash,
    /// The chain of the entry that opened `epoch`.
    opening: LogHash,
}

impl Position {
    /// Whether no one history has both, as far as that can be told without a log.
    pub fn contradicts(&self, other: &Self) -> bool {
        match self.epoch.cmp(&other.epoch) {
            order if order.is_ne() => order != self.index.cmp(&other.index),
            _ => self.opening != other.opening || self.index == other.index && self.chain != other.chain,
        }
    }
}

/// Ties a message to its sender's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LogAnchor {
    /// The sender has no log.
    None,
    /// Its entry at the index that an append follows, or that an answer acknowledges.
    Entry(Epoch, [u8; 4]),
    Committed(Position),
}

impl LogAnchor {
    /// It lies in no history.
    pub(crate) fn forged() -> Self {
        Self::Committed(Position { index: Index(1), epoch: Epoch(1), chain: LogHash([1; 8]), opening: LogHash([1; 8]) })
    }
}

/// What a message's anchor shows.
#[derive(PartialEq)]
pub(crate) enum Relation {
    Compatible,
    /// It acknowledges an entry that is not ours. A coordinator that has been deposed may hear that.
    Irrelevant,
    /// One of the two logs ends before all that the other remembers. It is neither overwritten nor taken for a fork.
    TooOld,
    Forked,
}

impl Log {
    pub(crate) fn position(&self) -> Position {
        self.position_at(self.applied).expect("the applied entry is in the log")
    }

    pub(crate) fn position_at(&self, index: Index) -> Option<Position> {
        let (epoch, chain) = self.link(index)?;
        Some(Position { index, epoch, chain, opening: self.opening_of(index).unwrap_or_default() })
    }

    fn is_too_old(&self, position: &Position) -> bool {
        position.index <= self.applied
            && self.opening_of(position.index).is_none()
            && self.checkpoint.epoch_history.line_of(position.index).is_none()
    }

    fn contradicts(&self, position: &Position) -> bool {
        let differs = |ours: Option<LogHash>, theirs| ours.is_some_and(|ours| ours != theirs);
        let link = self.link(position.index);
        if position.index <= self.applied {
            differs(link.map(|(_, chain)| chain), position.chain)
                || match self.opening_of(position.index) {
                    Some(ours) => ours != position.opening,
                    None => {
                        !self.is_too_old(position)
                            && !self.checkpoint.epoch_history.confirm(position.index, position.opening)
                    }
                }
        } else {
            link.is_some_and(|(epoch, chain)| epoch == position.epoch && chain != position.chain)
                || self.position().contradicts(position)
        }
    }
}

impl Group {
    /// The last entry that was handed to the owner as committed.
    pub fn position(&self) -> Position {
        self.node.store().position()
    }

    /// The hash of the log up to `index`, from the checkpoint to the last entry.
    pub fn hash_at(&self, index: Index) -> Option<LogHash> {
        Some(self.node.store().link(index)?.1)
    }

    /// Whether `position` is of another history. Of one that lies beyond ours that can seldom be told.
    pub fn contradicts(&self, position: &Position) -> bool {
        self.node.store().contradicts(position) && !self.planted.has(Bug::MergeHistories)
    }

    /// Whether it lies before the first election that is remembered, so that nothing shows which history it is of.
    pub fn is_too_old(&self, position: &Position) -> bool {
        self.node.store().is_too_old(position)
    }

    /// As [`contradicts`](Self::contradicts) for a coordinator, and an entry that was committed in its own epoch. Every later coordinator has that in its
    /// log from the start, before it has committed anything.
    pub fn lacks(&self, position: &Position) -> bool {
        let is_due = position.epoch < self.epoch() && position.index > self.applied();
        let lacks = is_due && self.link(position.index) != Some((position.epoch, position.chain));
        lacks && !self.planted.has(Bug::MergeHistories) || self.contradicts(position)
    }

    /// As [`lacks`](Self::lacks), for a history in which the epoch of `position` went on to commit `index`.
    pub fn lacks_sequel(&self, position: &Position, index: Index) -> bool {
        let chain = self.link(index).map(|(_, chain)| chain).unwrap_or_default();
        index > position.index && self.lacks(&Position { index, chain, ..*position })
    }

    /// Whether the sender has stayed in an end that this log has given up. One that is in our era is for Raft to judge.
    fn has_given_up(&self, message: &Message, position: &Position) -> bool {
        Era::of(message.epoch) < self.era()
            && position.index > self.applied()
            && self.link(position.index) != Some((position.epoch, position.chain))
    }

    /// Stops following `peer`, which holds another history.
    pub fn shun(&mut self, peer: PeerId) {
        if self.coordinator().is_some_and(|coordinator| coordinator.id == peer) {
            self.disown_coordinator();
        }
    }

    /// Gives the entry that Raft has just appended for a new coordinator a value that no other election will have.
    pub(crate) fn draw_opening(&mut self) {
        self.node.set_opening(self.rng.u64(..).to_le_bytes());
    }

    pub(crate) fn anchor_for(&self, body: &Body) -> LogAnchor {
        match body.anchored_at().and_then(|index| self.link(index)) {
            Some((epoch, chain)) => LogAnchor::Entry(epoch, chain.brief()),
            None => LogAnchor::Committed(self.position()),
        }
    }

    pub(crate) fn relation_to(&self, message: &Message) -> Relation {
        if self.planted.has(Bug::MergeHistories) {
            return Relation::Compatible;
        }
        let anchor_differs = match message.anchor {
            LogAnchor::None => false,
            LogAnchor::Committed(position) if self.is_too_old(&position) => return Relation::TooOld,
            LogAnchor::Committed(position) => self.contradicts(&position) || self.has_given_up(message, &position),
            LogAnchor::Entry(epoch, brief) => match message.body.anchored_at().and_then(|index| self.link(index)) {
                Some((ours, chain)) if ours == epoch => chain.brief() != brief,
                Some(_) if matches!(message.body, Body::Appended { .. }) => return Relation::Irrelevant,
                _ => false,
            },
        };
        let body_differs = match &message.body {
            // Raft would pass over those that it takes itself to have.
            Body::Append { after, entries, .. } => {
                (after.index.0 + 1..).map(Index).zip(entries).any(|(index, entry)| {
                    self.entry(index).is_some_and(|ours| ours.epoch == entry.epoch && ours != *entry)
                })
            }
            Body::Install(snapshot) | Body::Fetched(snapshot)
                if Log::new((**snapshot).clone(), Epoch(0), None).is_too_old(&self.position()) =>
            {
                return Relation::TooOld;
            }
            Body::Install(snapshot) | Body::Fetched(snapshot) => self.is_not_in(snapshot),
            _ => false,
        };
        if anchor_differs || body_differs { Relation::Forked } else { Relation::Compatible }
    }

    pub(crate) fn is_not_in(&self, snapshot: &LogSnapshot) -> bool {
        let (log, ours) = (Log::new(snapshot.clone(), Epoch(0), None), self.position());
        // A log that has reached a later era has all that its history committed before, whatever it knows to be committed.
        let is_due = Era::of(ours.epoch) < Era::of(snapshot.tip().epoch) && ours.index > snapshot.committed;
        log.contradicts(&ours) || is_due && log.link(ours.index) != Some((ours.epoch, ours.chain))
    }

    /// The epoch and the chain of an entry, which may be waiting for the next flush.
    pub(crate) fn link(&self, index: Index) -> Option<(Epoch, LogHash)> {
        let (log, (first, unstored)) = (self.node.store(), self.node.unstored());
        let Some(last) = index.0.checked_sub(first.0) else { return log.link(index) };
        if last >= unstored.len() as u64 {
            return None;
        }
        let before = log.link(Index(first.0 - 1))?;
        Some(unstored.take(last as usize + 1).fold(before, |(_, chain), entry| (entry.epoch, chain.then(&entry))))
    }

    fn entry(&self, index: Index) -> Option<Entry> {
        let (first, mut unstored) = self.node.unstored();
        match index.0.checked_sub(first.0) {
            Some(at) => unstored.nth(at as usize),
            None => self.node.store().entry(index).cloned(),
        }
    }
}

impl Body {
    fn anchored_at(&self) -> Option<Index> {
        match self {
            Self::Append { after, .. } => Some(after.index),
            Self::Appended { index, .. } => Some(*index),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_epoch_history_confirms_nothing_from_before_its_first_line() {
        let opening = |n: u64| (Index(3 * n), LogHash(Hash::of(&n.to_le_bytes()).short().to_be_bytes()));
        let mut epoch_history = EpochHistory::default();
        epoch_history.extend(&Vec::from_iter((1..=EpochHistory::MAX_LINES as u64 + 1).map(opening)));
        epoch_history.trim(0);
        assert_eq!(epoch_history.size(), EpochHistory::MAX_BYTES);
        let confirm = |index, epoch| epoch_history.confirm(Index(index), opening(epoch).1);
        assert_eq!([confirm(5, 1), confirm(6, 2), confirm(8, 2), confirm(9, 2)], [false, true, true, false]);
        epoch_history.trim(EpochHistory::FULL_STATE);
        assert_eq!(epoch_history.size(), EpochHistory::BESIDE_A_FULL_STATE);
    }

    #[test]
    fn a_few_epochs_of_a_history_judge_their_entries_as_all_do_and_no_others() {
        let openings = Vec::from_iter((1..=6).map(|it| (Index(it * 10), LogHash([it as u8; 8]))));
        let mut all = EpochHistory::default();
        all.extend(&openings);
        let few = all.only_of(&[Index(25), Index(30), Index(60)]);
        for (index, &(_, opening)) in (0..70).map(Index).flat_map(|index| openings.iter().map(move |it| (index, it))) {
            let is_kept = (20..40).contains(&index.0) || index.0 >= 60;
            assert_eq!(few.judge(index, opening), all.judge(index, opening).filter(|_| is_kept), "{index:?}");
        }
    }
}
