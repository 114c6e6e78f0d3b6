//! Asking one friend for what its folder [offers](super::offer), for as long as anything comes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{Stream, StreamExt, TryStreamExt, future, stream};
use peer::backup::Age;
use peer::succession::{Collect, Part};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};
use wire::{Bytes, CellId, ChunkRef, Contact, Hash, Map};

use super::ASKED_AT_ONCE;
use super::offer::{Index, PIECE};
use crate::Client;

/// A friend from whom nothing has come for so long has stopped. Its peer can restart in less.
const PATIENCE: Duration = Duration::from_secs(30);
/// Time for the peer to ask three times.
const ANSWER_WITHIN: Duration = Duration::from_secs(8);
/// In case a question fails at once.
const BETWEEN_TRIES: Duration = Duration::from_millis(200);
/// Many times the largest cell or index.
const MAX_LEN: u32 = 64 << 20;

/// Why a friend has not given all that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    Silent,
    /// It no longer has what it listed, or has sent something else.
    Changed,
    OtherRelease,
}

impl std::fmt::Display for Shortfall {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Silent => "stopped answering",
            Self::Changed => "could not give all the copies that it listed",
            Self::OtherRelease => "runs another release, which cannot talk to this one until both are the same",
        })
    }
}

impl std::error::Error for Shortfall {}

pub struct Friend<'a> {
    client: &'a Client,
    contact: Contact,
    answered_at: Cell<Instant>,
}

impl<'a> Friend<'a> {
    pub fn new(client: &'a Client, contact: Contact) -> Self {
        Self { client, contact, answered_at: Instant::now().into() }
    }

    /// A peer may take one for online that has just vanished. But any that runs says at once that it lacks a chunk, however
    /// full its line is.
    pub async fn is_in_reach(&self) -> bool {
        timeout(ANSWER_WITHIN, self.ask(Collect::Chunk(self.contact, Hash([0; 32])))).await.is_ok()
    }

    /// What it says that it has.
    pub async fn listing(&self) -> Result<Index, Shortfall> {
        let name = decode(&self.ask(Collect::Part(self.contact, Part::Index)).await?)?;
        let index = std::pin::pin!(self.fetch([name].into())).try_next().await?;
        decode(&index.and_then(|(_, it)| it).ok_or(Shortfall::Changed)?)
    }

    /// These of the copies in its listing, encoded. `None` stands for one that it no longer has.
    pub fn copies(
        &self,
        listing: &Index,
        mut wanted: BTreeSet<(CellId, Age)>,
    ) -> impl Stream<Item = Result<Option<Bytes>, Shortfall>> {
        let names = listing.snapshots.iter().filter(|&&(cell, age, _)| wanted.remove(&(cell, age)));
        self.fetch(names.map(|&(.., name)| name).collect()).map_ok(|(_, copy)| copy)
    }

    /// Anything that its folder offers, each with its contents if the friend has it.
    pub fn fetch(&self, names: BTreeSet<ChunkRef>) -> impl Stream<Item = Result<(ChunkRef, Option<Bytes>), Shortfall>> {
        let count = |name: ChunkRef| name.len.clamp(1, MAX_LEN).div_ceil(PIECE);
        let pieces = names.into_iter().flat_map(move |name| (0..count(name)).map(move |number| (name, number)));
        let asked = stream::iter(pieces).map(move |(name, number)| async move {
            let piece = self.ask(Collect::Part(self.contact, Part::Piece(name.hash, number))).await?;
            (piece.len() <= PIECE as usize).then_some((name, number, piece)).ok_or(Shortfall::Changed)
        });
        let mut unfinished = Map::<ChunkRef, Vec<(u32, Bytes)>>::default();
        asked.buffer_unordered(ASKED_AT_ONCE).try_filter_map(move |(name, number, piece)| {
            let pieces = unfinished.entry(name).or_default();
            pieces.push((number, piece));
            future::ok((pieces.len() == count(name) as usize).then(|| {
                pieces.sort();
                checked(name, std::mem::take(pieces).into_iter().flat_map(|(_, piece)| piece).collect())
            }))
        })
    }

    /// A friend whose line is full passes over questions, so one that is not answered says nothing while others are.
    async fn ask(&self, question: Collect) -> Result<Bytes, Shortfall> {
        loop {
            match self.client.collect(wire::encode(&question)).await {
                Ok(answer) => {
                    self.answered_at.set(Instant::now());
                    return Ok(answer);
                }
                Err(_) if self.answered_at.get().elapsed() >= PATIENCE => return Err(Shortfall::Silent),
                Err(_) => sleep(BETWEEN_TRIES).await,
            }
        }
    }
}

fn checked(name: ChunkRef, contents: Bytes) -> (ChunkRef, Option<Bytes>) {
    (name, Some(contents).filter(|it| Hash::of(it) == name.hash && it.len() == name.len as usize))
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Shortfall> {
    wire::decode(bytes).map_err(|_| Shortfall::Changed)
}
