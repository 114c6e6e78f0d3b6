//! Holding a coordinator to its floor, and to the entries that it has sent itself.

use wire::{Epoch, Index};

use super::{Backing, End};
use crate::log::Log;
use crate::message::Body;
use crate::{Entry, Group, LogSnapshot, Message};

enum Fit {
    Sound,
    /// The entries end before the floor, so nothing shows them to be true.
    Short,
    Astray,
}

impl Group {
    /// Whether a message of the coordinator that this member follows may change its log.
    pub(super) fn keeps_floor(&mut self, message: &Message, floor: Option<End>) -> bool {
        let (fit, overwrites) = match &message.body {
            Body::Append { after, entries, .. } if !entries.is_empty() && self.node.has_entry(*after) => {
                let mut known = message.numbered_entries().take_while(|&(index, _)| index <= self.last_index());
                let overwrites = known.any(|(index, it)| self.link(index).is_some_and(|(ours, _)| ours != it.epoch));
                match self.tip().epoch == message.epoch {
                    true => return !overwrites,
                    false => (self.fit_of_entries(after.index, entries, floor), overwrites),
                }
            }
            Body::Install(snapshot) if !self.node.has_entry(snapshot.tip()) => {
                if self.tip().epoch == message.epoch {
                    return snapshot.tip().index <= self.node.commit_index()
                        || passes_through(snapshot, self.end_at(self.last_index()));
                }
                (if passes_through(snapshot, floor) { Fit::Sound } else { Fit::Astray }, true)
            }
            _ => return true,
        };
        match fit {
            Fit::Sound => self.vouch_for_whole_log(),
            Fit::Short if overwrites => {
                // A snapshot reaches the floor in one step.
                self.tell(message.from, Body::Unfilled);
                return false;
            }
            Fit::Short if message.numbered_entries().all(|(index, _)| index <= self.last_index()) => {}
            Fit::Short => self.allegiance.checked_end = Some(Box::new(self.vouched_end())),
            Fit::Astray => {
                // The liar may be the seconder.
                if let Some(seconder) = self.allegiance.seconder.take() {
                    self.allegiance.misled_by = Some(seconder);
                    self.allegiance.backing = Some((message.epoch, Backing::Nobody));
                }
                return false;
            }
        }
        true
    }

    fn fit_of_entries(&self, after: Index, entries: &[Entry], floor: Option<End>) -> Fit {
        // What is committed here is never replaced.
        let Some(floor) = floor.filter(|it| it.tip.index > self.node.commit_index()) else { return Fit::Sound };
        let start = after.min(floor.tip.index);
        let Some(leading) = entries.get(..(floor.tip.index.0 - start.0) as usize) else {
            return if entries.iter().all(|it| it.epoch <= floor.tip.epoch) { Fit::Short } else { Fit::Astray };
        };
        let reached = self.link(start).map(|(_, chain)| leading.iter().fold(chain, |chain, entry| chain.then(entry)));
        if reached == Some(floor.chain) { Fit::Sound } else { Fit::Astray }
    }
}

/// A checkpoint at or beyond `end` is certified, or is our own.
fn passes_through(snapshot: &LogSnapshot, end: Option<End>) -> bool {
    end.filter(|end| end.tip.index > snapshot.checkpoint.index).is_none_or(|end| {
        Log::new(snapshot.clone(), Epoch(0), None).link(end.tip.index) == Some((end.tip.epoch, end.chain))
    })
}
