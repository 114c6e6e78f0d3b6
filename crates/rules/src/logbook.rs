//! What players write on an island: the bulk of a cell.
//!
//! Inscriptions are appended to an open page. A full page is sealed: it becomes a chunk, the cell keeps only its
//! name, and the rules never read it again. So the state that every replica holds in memory stays small.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{Blob, Bytes, ChunkRef, Data, Malformed, PlayerId, Tick};

use crate::BuildingId;
use crate::limits::PAGE_BYTES;

/// One entry of a logbook.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Inscription {
    pub tick: Tick,
    /// The writer's name, as it was then. Anybody can take any name.
    pub by: String,
    /// The writer. Null if it was written before rules 18.
    pub player: Option<PlayerId>,
    /// The building that it is carved on, if any.
    pub on: Option<BuildingId>,
    pub data: Data,
}

/// A page is a run of these, each in postcard. One page may have entries of several rules.
type Entry<Name = String> = (Tick, Name, Details, Data);

/// Under rules 17 this was an optional building.
#[derive(Serialize, Deserialize)]
enum Details {
    None,
    On(BuildingId),
    By(PlayerId, Option<BuildingId>),
}

/// The entries of a page, open or sealed.
pub fn read_page(page: &[u8]) -> Result<Vec<Inscription>, Malformed> {
    Ok(split_page(page)?.into_iter().map(|(entry, _)| entry).collect())
}

/// Each entry with its bytes.
fn split_page(mut page: &[u8]) -> Result<Vec<(Inscription, &[u8])>, Malformed> {
    let mut entries = Vec::new();
    while !page.is_empty() {
        let ((tick, by, details, data), rest): (Entry, _) = postcard::take_from_bytes(page).map_err(|_| Malformed)?;
        let (player, on) = match details {
            Details::None => (None, None),
            Details::On(building) => (None, Some(building)),
            Details::By(player, on) => (Some(player), on),
        };
        entries.push((Inscription { tick, by, player, on, data }, &page[..page.len() - rest.len()]));
        page = rest;
    }
    Ok(entries)
}

/// A page without one player's entries of one tick, or of any. `None` if it has none.
pub(crate) fn without(page: &[u8], player: Option<PlayerId>, tick: Option<Tick>) -> Option<Bytes> {
    let stays = |entry: &Inscription| entry.player != player || tick.is_some_and(|tick| tick != entry.tick);
    let kept = split_page(page).ok()?.into_iter().filter(|(entry, _)| stays(entry));
    let rest = Vec::from_iter(kept.map(|(_, bytes)| bytes)).concat();
    (rest.len() < page.len()).then(|| rest.into())
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Data")]
pub(crate) struct OpenPage(Vec<u8>);

impl OpenPage {
    /// Appends an entry, and hands over the page if that filled it.
    pub fn write(&mut self, entry: &Inscription) -> Option<Bytes> {
        self.append(entry);
        (self.0.len() >= PAGE_BYTES).then(|| std::mem::take(&mut self.0).into())
    }

    /// Leaves only the key under a player's entries, since another name might not fit. Returns whether any had a name.
    pub fn unname(&mut self, player: PlayerId) -> bool {
        let (Ok(mut entries), before) = (read_page(&self.0), self.0.len()) else { return false };
        entries.iter_mut().filter(|it| it.player == Some(player)).for_each(|it| it.by.clear());
        self.0.clear();
        entries.iter().for_each(|entry| self.append(entry));
        self.0.len() < before
    }

    fn append(&mut self, entry: &Inscription) {
        let details = match entry.player {
            Some(player) => Details::By(player, entry.on),
            None => entry.on.map_or(Details::None, Details::On),
        };
        let entry: Entry<&str> = (entry.tick, &entry.by, details, entry.data.clone());
        self.0.extend_from_slice(&wire::encode(&entry));
    }

    pub fn room(&self) -> usize {
        PAGE_BYTES.saturating_sub(self.0.len())
    }

    pub fn data(&self) -> Data {
        Data(Bytes::copy_from_slice(&self.0))
    }
}

// As `Data`, a page is copied in one piece. As a `Vec`, it would be encoded byte by byte.
impl Serialize for OpenPage {
    fn serialize<S: serde::Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
        self.data().serialize(s)
    }
}

impl From<Data> for OpenPage {
    fn from(data: Data) -> Self {
        Self(data.0.into())
    }
}

/// The name that these bytes have as a chunk.
pub(crate) fn name_of(bytes: &Bytes) -> ChunkRef {
    Blob::Bytes(bytes.clone()).name()
}
