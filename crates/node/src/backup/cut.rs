//! Passing a [`Collector`]'s questions to the running peer.

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use peer::cuts::{Collection, Collector, Question};
use tokio::time::Instant;
use wire::Bytes;

use super::ASKED_AT_ONCE;
use super::line::Line;
use crate::Client;

pub async fn collect(client: &Client, mut collector: Collector) -> Result<Collection> {
    let (line, began, mut open) = (&Line::new(), Instant::now(), FuturesUnordered::new());
    loop {
        while open.len() < ASKED_AT_ONCE
            && let Some(question) = collector.next_question()?
        {
            open.push(async move { (question, ask(client, line, question).await) });
        }
        let Some((question, answer)) = open.next().await else { return Ok(collector.finish()) };
        collector.on_answer(question, answer, began.elapsed());
    }
}

async fn ask(client: &Client, line: &Line, question: Question) -> Option<Bytes> {
    match question {
        Question::Collect(what) => line.fetch(0, || client.collect(wire::encode(&what))).await,
        Question::Read(cell, chunk) => line.fetch(chunk.len as usize, || client.read(cell, chunk.hash)).await,
    }
}
