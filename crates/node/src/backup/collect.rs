//! Collecting, for a successor, whatever the friends in reach have beyond this folder.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use futures_util::{Stream, StreamExt, future, stream};
use game::Game;
use peer::backup::{Snapshot, Survey, Tip};
use peer::succession::Collect;
use store::{Draft, Source};
use tokio::time::{Instant, sleep};
use wire::{Bytes, CellId, ChunkRef, Contact, Hash};

use super::{ASKED_AT_ONCE, newest};
use crate::cli::Client;

const GLANCE: Duration = Duration::from_millis(200);

/// How many friends were online, and how many of them gave all that they were asked for.
#[derive(Clone, Copy, Default)]
pub struct Collected {
    pub asked: usize,
    pub answered: usize,
}

/// Those who are online, once all who are `known` are, or else at the `deadline`.
pub async fn friends(client: &Client, known: usize, deadline: Instant) -> Result<Vec<Contact>> {
    loop {
        let online: Vec<Contact> = wire::decode(&client.collect(wire::encode(&Collect::Friends)).await?)?;
        if online.len() >= known || Instant::now() >= deadline {
            return Ok(online);
        }
        sleep(GLANCE).await;
    }
}

/// Saves it as a backup in `file`.
pub async fn collect(
    game: &'static dyn Game,
    client: &Client,
    friends: &[Contact],
    own: &Source,
    file: &Path,
) -> Result<Collected> {
    let (mut best, mut draft) = (newest(own.snapshots.iter().cloned()), Draft::create(file)?);
    let (mut snapshots, mut at_hand, mut answered) = (Vec::new(), BTreeSet::new(), 0);
    for &friend in friends {
        let tips = client.collect(wire::encode(&Collect::Tips(friend))).await.ok();
        let Some(tips) = tips.and_then(|it| wire::decode::<Vec<(CellId, Tip)>>(&it).ok()) else { continue };
        let later = tips.iter().filter(|(cell, tip)| best.get(cell).is_none_or(|it| it.tip() < *tip));
        let mut cells = BTreeSet::from_iter(later.map(|&(cell, _)| cell));
        let mut logs = answers(client, cells.iter().map(|&cell| Collect::Log(friend, cell)).collect());
        while let Some(log) = logs.next().await {
            let is_sound = |it: &Snapshot| Survey::of(game, own.world, [it]).is_ok();
            if let Some(snapshot) = wire::decode(&log).ok().filter(is_sound).filter(|it| cells.remove(&it.cell)) {
                best.insert(snapshot.cell, snapshot.clone());
                snapshots.push(snapshot);
            }
        }

        let mut lacking = BTreeSet::new();
        for chunk in tips.iter().filter_map(|(cell, _)| best.get(cell)).flat_map(Snapshot::chunks) {
            let is_at_hand = at_hand.contains(&chunk) || own.chunk(chunk.hash)?.is_some();
            (if is_at_hand { &mut at_hand } else { &mut lacking }).insert(chunk);
        }
        let mut chunks = answers(client, lacking.iter().map(|chunk| Collect::Chunk(friend, chunk.hash)).collect());
        while let Some(contents) = chunks.next().await {
            if let Some(chunk) = lacking.take(&ChunkRef { hash: Hash::of(&contents), len: contents.len() as u32 }) {
                draft.add(chunk, &contents)?;
                at_hand.insert(chunk);
            }
        }
        answered += usize::from(cells.is_empty() && lacking.is_empty());
    }
    draft.finish(game.id(), own.world, snapshots)?;
    Ok(Collected { asked: friends.len(), answered })
}

/// It ends early once the friend seems to have gone.
fn answers(client: &Client, questions: Vec<Collect>) -> impl Stream<Item = Bytes> {
    let asked = stream::iter(questions).map(|it| client.collect(wire::encode(&it))).buffer_unordered(ASKED_AT_ONCE);
    let until_silent = asked.scan(0, |silences, answer| {
        *silences = if answer.is_ok() { 0 } else { *silences + 1 };
        future::ready((*silences < ASKED_AT_ONCE).then_some(answer.ok()))
    });
    until_silent.filter_map(future::ready)
}
