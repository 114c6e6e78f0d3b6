//! A log still has what a moderator has erased, in the entries before the erasure and in its checkpoint. A backup must not.

use game::Game;
use group::{Checkpoint, Entry, Payload};
use wire::{Planted, World};

use super::Snapshot;
use crate::cell::{Applied, Command, Proposal, State, redact_state};

impl Snapshot {
    /// [Redacted](Self::redacted), with a checkpoint in place of all up to its last committed intervention. That names the
    /// chunks which those entries stored, so they must be kept with it. `None` if it cannot be read.
    pub fn without_the_erased(self, rules: &'static dyn Game, world: &World) -> Option<Self> {
        let mut copy = self.redacted()?;
        let Some(last) = copy.entries.get(..copy.committed)?.iter().rposition(intervenes) else { return Some(copy) };
        let (index, epoch) = (copy.index(last + 1), copy.entries[last].epoch);
        let (folded, out) = (Vec::from_iter(copy.entries.drain(..=last)), &mut Applied::default());
        let (state, chunks) =
            State::replay(rules, world, Planted::default(), &copy.checkpoint, folded.iter(), out)?.checkpoint();
        // Those entries may have taken images, which have what was erased.
        let (state, chunks) = redact_state(&state, &chunks, None)?;
        let checkpoint = Checkpoint { index, epoch, state, chunks, ..copy.checkpoint };
        Some(Self { checkpoint, committed: copy.committed - folded.len(), ..copy })
    }
}

fn intervenes(entry: &Entry) -> bool {
    let Payload::Data(data) = &entry.payload else { return false };
    let is_it = |it: &Command| matches!(it, Command::Moderate { submission, .. } if submission.is_intervention());
    wire::decode::<Proposal>(data).is_ok_and(|it| it.commands.iter().any(is_it))
}
