//! What a message does for players' actions. The lab follows an action from peer to peer by this alone, so a new message
//! on an action's way belongs here, or its time will be reported as untraced.

use group::Payload;
use wire::{ActionId, CellId, Index, Version, decode};

use super::Peer;
use crate::cell::{Command, Proposal, RequestKey};
use crate::feed::EventBatch;
use crate::message::{AppendTalk, CellRequest, Draft, Drafted, FeedTalk, Message};

impl Peer {
    /// For the simulator, which then calls [`take_trace`](Self::take_trace) after each datagram and each flush.
    pub fn start_tracing(&mut self) {
        self.env.net.links.start_tracing();
    }

    pub fn take_trace(&mut self) -> impl Iterator<Item = link::Traced> {
        self.env.net.links.take_trace()
    }
}

/// Tells one request from all others. An id alone does not, since each player chooses its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ActionKey(RequestKey);

impl ActionKey {
    pub fn id(self) -> ActionId {
        self.0.id
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Gist {
    /// From a player to a coordinator.
    Action(ActionKey),
    /// Entries with these actions in them.
    Entries(Box<[(Index, ActionKey)]>),
    /// The sender has the log on disk up to here.
    Acknowledgment(Index),
    /// The same from a coordinator, with the events of that entry.
    Draft { index: Index, after: Version, last: Version },
    /// The events after one version and up to another, or a view that includes them.
    Events { after: Version, last: Version },
}

impl Gist {
    /// Of an encoded message, with the cell that it is about.
    pub fn of(message: &[u8]) -> Option<(CellId, Self)> {
        match decode(message).ok()? {
            Message::Request(cell, CellRequest::Act { key, .. }) => Some((cell, Self::Action(ActionKey(key)))),
            Message::Append(cell, AppendTalk::Share { own: Some(append), .. } | AppendTalk::Shared { append, .. }) => {
                Some((cell, Self::within_a_group(&append)?))
            }
            Message::Append(cell, AppendTalk::Share { own: None, onward }) => {
                Some((cell, Self::within_a_group(&onward.first()?.1)?))
            }
            Message::Group(cell, message) => Some((cell, Self::within_a_group(&message)?)),
            Message::Feed(cell, FeedTalk::Batch(sealed, _)) => {
                let batch: EventBatch = decode(&sealed.batch).ok()?;
                let (after, last) = (batch.after, batch.version());
                (after < last).then_some((cell, Self::Events { after, last }))
            }
            Message::Feed(cell, FeedTalk::Receipt(receipt, ..)) => Some((cell, Self::Acknowledgment(receipt.index))),
            Message::Feed(
                cell,
                FeedTalk::Draft(receipt, Draft { content: Drafted::Batch(batch) | Drafted::Locked(batch, _), .. }),
            ) => {
                let batch: EventBatch = decode(&batch).ok()?;
                Some((cell, Self::Draft { index: receipt.index, after: batch.after, last: batch.version() }))
            }
            Message::Feed(cell, FeedTalk::Snapshot { events, .. }) => {
                Some((cell, Self::Events { after: Version(0), last: events.version }))
            }
            _ => None,
        }
    }

    fn within_a_group(message: &group::Message) -> Option<Self> {
        let mut actions = Vec::new();
        for (index, entry) in message.numbered_entries() {
            let Payload::Data(data) = &entry.payload else { continue };
            for command in decode::<Proposal>(data).into_iter().flat_map(|proposal| proposal.commands) {
                if let Command::Act { key, .. } = command {
                    actions.push((index, ActionKey(key)));
                }
            }
        }
        let entries = (!actions.is_empty()).then(|| Self::Entries(actions.into()));
        entries.or(message.acknowledged().map(Self::Acknowledgment))
    }
}
