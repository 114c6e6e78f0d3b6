//! Snapshots that wait for their chunks. A group is given a snapshot only once all that it names is on disk, since
//! taking it means dropping the log and acknowledging.

use std::collections::BTreeMap;
use std::time::Duration;

use group::{Configuration, Entry, Message, Payload};
use wire::{CellId, ChunkRef, Contact, PeerId, Time};

use crate::Note;
use crate::chunks::Source;
use crate::env::Env;

/// After this long a snapshot is given up. Its sender will send another.
const PATIENCE: Duration = Duration::from_secs(60);
/// For all that wait: two of the longest. Beyond it, whoever has sent most loses its latest.
const MAX_WEIGHT: usize = 2 * link::MAX_MESSAGE;
/// What a snapshot, and each chunk that it lacks, weigh beside its bytes. Both take time whenever a chunk comes.
const SNAPSHOT_WEIGHT: usize = 32 << 10;
const CHUNK_WEIGHT: usize = 512;

#[derive(Default)]
pub(in crate::host) struct PendingSnapshots(BTreeMap<CellId, Waiting>);

struct Waiting {
    from: Contact,
    message: Message,
    chunks: Vec<ChunkRef>,
    until: Time,
    weight: usize,
}

/// Beside its bytes, of which it may have only three.
fn weight_of(entry: &Entry) -> usize {
    size_of::<Entry>() + if let Payload::Change(change) = &entry.payload { size_of_val(&**change) } else { 0 }
}

/// About what the snapshot in this message takes in memory.
pub(in crate::host) fn weight_in_memory(message: &Message) -> usize {
    let entries: usize = message.snapshot().into_iter().flat_map(|snapshot| &snapshot.entries).map(weight_of).sum();
    SNAPSHOT_WEIGHT + wire::encoded_len(message) + entries
}

impl PendingSnapshots {
    /// Gives the message back, unless it has a snapshot that must wait.
    pub fn admit(&mut self, env: &mut Env, cell: CellId, from: Contact, message: Message) -> Option<Message> {
        let Some(snapshot) = message.snapshot() else { return Some(message) };
        env.net.note(Note::Copied { cell, bytes: snapshot.checkpoint.state.len() as u64 });
        let chunks = snapshot.checkpoint.chunks.to_vec();
        if env.chunks.has_all_there_is(cell, &chunks) {
            return Some(message);
        }
        let holders = snapshot.config.voters().map(|voter| voter.contact).filter(|it| it.id != from.id);
        let holders = Vec::from_iter(holders.take(Configuration::MAX).chain([from]));
        if !env.may_fetch_from(from.id, cell, &chunks, &holders) {
            return None;
        }
        env.chunks.pin(&chunks);
        let lacking = chunks.iter().filter(|chunk| !env.chunks.has(chunk.hash)).count();
        let weight = weight_in_memory(&message) + lacking * CHUNK_WEIGHT;
        let waiting = Waiting { from, message, chunks: chunks.clone(), until: env.net.now + PATIENCE, weight };
        self.0.insert(cell, waiting).inspect(|earlier| env.chunks.unpin(env.net.now, &earlier.chunks));
        while let Some(dropped) = self.one_too_many().and_then(|cell| self.0.remove(&cell)) {
            env.chunks.unpin(env.net.now, &dropped.chunks);
        }
        if self.0.contains_key(&cell) {
            let ahead = env.chunks.ahead_of_copy(cell).unwrap_or(usize::MAX).min(holders.len());
            env.chunks.gather(&mut env.net, cell, &chunks, Source { holders, ahead }, from.id);
        }
        None
    }

    fn one_too_many(&self) -> Option<CellId> {
        let mut sent = BTreeMap::<PeerId, usize>::new();
        self.0.values().for_each(|waiting| *sent.entry(waiting.from.id).or_default() += waiting.weight);
        let latest = self.0.iter().max_by_key(|(_, waiting)| (sent[&waiting.from.id], waiting.until));
        latest.map(|(&cell, _)| cell).filter(|_| sent.values().sum::<usize>() > MAX_WEIGHT)
    }

    /// The message that waited for this cell's chunks, if they are all there now.
    pub fn release(&mut self, env: &mut Env, cell: CellId) -> Option<(Contact, Message)> {
        self.0.get(&cell).filter(|waiting| env.chunks.has_all_there_is(cell, &waiting.chunks))?;
        let Waiting { from, message, chunks, .. } = self.0.remove(&cell)?;
        env.chunks.unpin(env.net.now, &chunks);
        Some((from, message))
    }

    pub fn expire(&mut self, env: &mut Env) {
        for (_, lapsed) in self.0.extract_if(.., |_, waiting| env.net.now >= waiting.until) {
            env.chunks.unpin(env.net.now, &lapsed.chunks);
        }
    }
}
