//! A cell as it may be shown to somebody without a seat.
//!
//! Member ids are a group's secret. A log has its own group's in each change of voters, its children's in each birth, and
//! its wards' in each thaw. No copy needs any of those: a world that is made of copies has new groups.
//! The moderators' inbox is left out too, so that nobody learns from a backup who has reported them. So are the cell's images.

use group::{Checkpoint, ChunkList, Entry, Payload};
use wire::{Bytes, CellId, Tick, decode, decode_head, encode};

use super::tail::{self, Tail};
use super::{Command, Custody, Cut, FencingToken, Proposal, State};

/// `None` if it cannot be read.
pub(crate) fn redact_checkpoint(checkpoint: &Checkpoint) -> Option<Checkpoint> {
    let (state, chunks) = redact_state(&checkpoint.state, &checkpoint.chunks, None)?;
    Some(Checkpoint { state, chunks, ..checkpoint.clone() })
}

/// An image's hash is replicated state, so what this leaves out is part of the rules.
pub(crate) fn redact_state(state: &Bytes, chunks: &ChunkList, image_of: Option<Cut>) -> Option<(Bytes, ChunkList)> {
    let (mut parts, tail) = decode_head::<(State<()>, CellId, Tick, Vec<FencingToken>, Bytes)>(state).ok()?;
    let Tail { mut additions, order, .. } = Tail::read(tail)?;
    let chunks = additions.cuts.unlist(chunks)?;
    additions.cuts.forget_images(image_of);
    parts.0.custody = Custody::default();
    parts.0.children.values_mut().for_each(|child| child.founders.clear());
    let state = tail::append(encode(&parts), &Default::default(), &additions, order);
    Some((state, chunks.into()))
}

/// `None` if it cannot be read.
pub(crate) fn redact_entry(entry: &Entry) -> Option<Entry> {
    let payload = match &entry.payload {
        Payload::Data(data) if !data.is_empty() => {
            let mut proposal: Proposal = decode(data).ok()?;
            proposal.commands.retain_mut(|command| {
                if let Command::CreateChild(_, founders) = command {
                    founders.clear();
                }
                match command {
                    Command::Moderate { submission, .. } => !submission.is_private(),
                    command => !matches!(command, Command::Thaw(..) | Command::ListNewcomer { .. }),
                }
            });
            Payload::Data(encode(&proposal))
        }
        Payload::Data(_) | Payload::Change(_) => Payload::Data(Bytes::new()),
        Payload::Opening(opening) => Payload::Opening(*opening),
    };
    Some(Entry { epoch: entry.epoch, payload })
}
