//! What a running peer's folder offers to a friend who founds a successor: every copy of a cell, their chunks, and the
//! public records. One of the staff gets the moderators' inbox too.
//!
//! Each is named by its hash and sent in pieces, so the friend sees progress on any line, and never asks for a whole cell twice.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use game::Game;
use peer::backup::{Age, InboxCopy, Snapshot};
use peer::succession::{Collector, Part, Sharing, as_offered};
use peer::{Input, Key};
use serde::{Deserialize, Serialize};
use store::{Damage, Source};
use tokio::sync::mpsc;
use wire::{Blob, Bytes, CellId, ChunkRef, Hash};

use super::save::{each_of, open_folder};
use crate::mail::Mail;

/// About a second of the slowest line.
pub const PIECE: u32 = 16 << 10;
/// So many friends can collect at once without having to ask for a new index.
const MAX_OFFERS: usize = 2;
const MAX_QUESTIONS: usize = 64;
/// The offers are in memory, until nobody has asked for so long.
const KEEP_FOR: Duration = Duration::from_secs(60);

#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    pub snapshots: Vec<(CellId, Age, ChunkRef)>,
    pub records: Vec<(Key, ChunkRef)>,
    pub damage: Vec<Damage>,
    pub inbox: Option<InboxCopy>,
}

impl Index {
    pub fn copies(&self) -> Vec<(CellId, Age)> {
        self.snapshots.iter().map(|&(cell, age, _)| (cell, age)).collect()
    }
}

/// The folder as it was when one friend asked for its index.
struct Offer {
    made_for: Collector,
    index: ChunkRef,
    contents: BTreeMap<Hash, Bytes>,
    folder: Source,
}

/// Answers on a thread of its own, since it reads the disk. That ends when the sender is dropped.
pub fn start(
    game: &'static dyn Game,
    dir: PathBuf,
    mail: mpsc::Sender<Mail>,
) -> std::io::Result<SyncSender<Collector>> {
    let (ask, questions) = sync_channel(MAX_QUESTIONS);
    std::thread::Builder::new().name("offer".into()).spawn(move || serve(game, &dir, &questions, &mail))?;
    Ok(ask)
}

fn serve(game: &'static dyn Game, dir: &Path, questions: &Receiver<Collector>, mail: &mpsc::Sender<Mail>) {
    let mut offers = VecDeque::new();
    loop {
        match questions.recv_timeout(KEEP_FOR) {
            Ok(question) => match answer(game, dir, &mut offers, question) {
                Ok(data) => _ = mail.blocking_send(Mail::Input(Input::PartRead(Box::new(question), data))),
                Err(error) => tracing::warn!(%error, "cannot read this folder for a friend's successor"),
            },
            Err(RecvTimeoutError::Timeout) => offers.clear(),
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

fn answer(game: &'static dyn Game, dir: &Path, offers: &mut VecDeque<Offer>, question: Collector) -> Result<Bytes> {
    let is_theirs = |offer: &Offer| offer.made_for.friend.id == question.friend.id;
    let known = match question.part {
        Part::Index => offers.iter().position(|it| is_theirs(it) && it.made_for.serial == question.serial),
        // Any offer has the chunks.
        Part::Piece(hash, _) => {
            offers.iter().position(|it| it.contents.contains_key(&hash)).or(offers.front().map(|_| 0))
        }
    };
    if known.is_none() {
        offers.retain(|it| !is_theirs(it));
        offers.truncate(MAX_OFFERS - 1);
        offers.push_front(Offer::of(game, dir, question)?);
    }
    let offer = &offers[known.unwrap_or(0)];
    match question.part {
        Part::Index => Ok(wire::encode(&offer.index)),
        Part::Piece(hash, number) => offer.piece(hash, number),
    }
}

impl Offer {
    fn of(game: &'static dyn Game, dir: &Path, made_for: Collector) -> Result<Self> {
        let (mut folder, mut contents) = (open_folder(game, dir)?, BTreeMap::new());
        // The peer has it all in memory, and writes it again within seconds. If it cannot, the friend asks for its replicas.
        let log = dir.join(store::LOG_FILE);
        ensure!(folder.damage.iter().all(|it| it.log != log), "its log is damaged, and has yet to be mended");
        let mut add = |bytes: Bytes| {
            let name = Blob::Bytes(bytes.clone()).name();
            contents.insert(name.hash, bytes);
            name
        };
        let inbox = made_for.inbox.and_then(|cell| InboxCopy::of(game, &folder.world, cell, &folder.snapshots));
        folder.add_kept_images(game);
        let snapshots = each_of(std::mem::take(&mut folder.snapshots), Snapshot::redacted)?;
        let date = UNIX_EPOCH.elapsed().unwrap_or_default();
        let records = Sharing::Public.select(&folder.own_records).into_iter().map(|it| as_offered(it, date));
        let index = Index {
            snapshots: snapshots.into_iter().map(|it| (it.cell, it.age(), add(wire::encode(&it)))).collect(),
            records: records.map(|(key, it)| (key, add(it))).collect(),
            damage: folder.damage.drain(..).map(Damage::without_folder).collect(),
            inbox,
        };
        Ok(Self { made_for, index: add(wire::encode(&index)), contents, folder })
    }

    fn piece(&self, hash: Hash, number: u32) -> Result<Bytes> {
        let whole = self.contents.get(&hash).map_or_else(|| self.folder.chunk(hash), |it| Ok(Some(it.clone())))?;
        let piece = whole.as_ref().and_then(|it| it.chunks(PIECE as usize).nth(number as usize));
        Ok(piece.map(Bytes::copy_from_slice).unwrap_or_default())
    }
}
