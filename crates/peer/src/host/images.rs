//! Images that wait for their chunks. A group is given an image only once all that it names is on disk, since taking it
//! means dropping the log and acknowledging.

use std::collections::BTreeMap;
use std::time::Duration;

use group::Message;
use wire::{CellId, ChunkRef, Contact, Time};

use crate::Note;
use crate::env::Env;

/// After this long an image is given up. Its sender will send another.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Images(BTreeMap<CellId, Waiting>);

struct Waiting {
    from: Contact,
    message: Message,
    chunks: Vec<ChunkRef>,
    until: Time,
}

impl Images {
    /// Gives the message back, unless it has an image that must wait.
    pub fn admit(&mut self, env: &mut Env, cell: CellId, from: Contact, message: Message) -> Option<Message> {
        let Some(image) = message.image() else { return Some(message) };
        env.net.note(Note::Copied { cell, bytes: image.checkpoint.state.len() as u64 });
        let chunks = image.checkpoint.chunks.to_vec();
        if env.chunks.has_all_there_is(cell, &chunks) {
            return Some(message);
        }
        let holders = image.roster.voters().map(|voter| voter.contact).filter(|it| it.id != from.id);
        let holders = holders.chain([from]).collect();
        env.chunks.pin(&chunks);
        let waiting = Waiting { from, message, chunks: chunks.clone(), until: env.net.now + PATIENCE };
        self.0.insert(cell, waiting).inspect(|earlier| env.chunks.unpin(env.net.now, &earlier.chunks));
        env.chunks.gather(&mut env.net, cell, &chunks, holders, from.id);
        None
    }

    /// The message that waited for this cell's chunks, if they are all there now.
    pub fn release(&mut self, env: &mut Env, cell: CellId) -> Option<(Contact, Message)> {
        self.0.get(&cell).filter(|waiting| env.chunks.has_all_there_is(cell, &waiting.chunks))?;
        let Waiting { from, message, chunks, .. } = self.0.remove(&cell)?;
        env.chunks.unpin(env.net.now, &chunks);
        Some((from, message))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn expire(&mut self, env: &mut Env) {
        for (_, lapsed) in self.0.extract_if(.., |_, waiting| env.net.now >= waiting.until) {
            env.chunks.unpin(env.net.now, &lapsed.chunks);
        }
    }
}
