//! Passing a [`Collector`]'s questions to the running peer.

use std::cell::Cell;

use anyhow::{Context, Result};
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt, stream};
use peer::cuts::{Collection, Collector, MAX_FETCHES, PUT_OFF, Progress, Question, Shelf};
use peer::succession::Collect;
use tokio::time::Instant;
use wire::{Bytes, CellId, ChunkRef};

use crate::Client;

const MAX_TRIES: usize = 3;

pub async fn collect<S: Shelf<Error: Into<anyhow::Error>>>(
    client: &Client,
    mut collector: Collector,
    shelf: &mut S,
    mut show: impl FnMut(Progress),
) -> Result<(Collection, Progress)> {
    let (began, mut open) = (Instant::now(), FuturesUnordered::new());
    loop {
        while let Some(question @ Question(what)) = collector.next_question(shelf).map_err(Into::into)? {
            open.push(async move { (question, ask(client, what).await) });
        }
        let progress = collector.progress();
        show(progress);
        let Some((question, answer)) = open.next().await else { return Ok((collector.finish(), progress)) };
        collector.on_answer(shelf, question, answer?, began.elapsed()).map_err(Into::into)?;
    }
}

/// Each with its contents, unless no host has given it though none was giving others.
pub fn fetch<'a>(
    client: &'a Client,
    chunks: Vec<(CellId, ChunkRef)>,
    answers: &'a Cell<u64>,
) -> impl Stream<Item = Result<(ChunkRef, Option<Bytes>)>> + 'a {
    let fetch = move |(cell, chunk)| async move {
        for _ in 0..MAX_TRIES {
            let before = answers.get();
            if let Some(contents) = ask(client, Collect::Fetch(cell, chunk)).await? {
                answers.set(answers.get() + 1);
                return Ok((chunk, Some(contents)));
            }
            if answers.get() == before {
                break;
            }
        }
        Ok((chunk, None))
    };
    stream::iter(chunks).map(fetch).buffer_unordered(MAX_FETCHES)
}

/// `None` if the peer says that it has got no answer.
async fn ask(client: &Client, what: Collect) -> Result<Option<Bytes>> {
    let stopped = "the peer has stopped answering, so no backup was saved. Start it, and try again";
    loop {
        match client.collect(wire::encode(&what)).await {
            Err(client::Error::Declined(why)) if why == PUT_OFF => {}
            Err(client::Error::Declined(_)) => return Ok(None),
            // It may be this process that was held up, by its disk.
            Err(client::Error::TimedOut) => {
                _ = client.collect(wire::encode(&Collect::Uptime)).await.context(stopped)?
            }
            answer => return answer.map(Some).context(stopped),
        }
    }
}
