//! The client API's WebSocket: one JSON object a message, each way.

use std::sync::Arc;

use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::http::StatusCode;
use axum::response::Response;
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use protocol::Reply;
use tokio::sync::mpsc::UnboundedReceiver;

use super::clients::{Clients, Visit};
use crate::Json;
use crate::mail::Queued;

/// Several times the longest action that a group bears, in base64.
const MAX_REQUEST: usize = 256 << 10;
/// The library clears this much before every read, and most requests are under a hundred bytes.
const READ_BUFFER: usize = 4 << 10;

pub async fn upgrade(State(clients): State<Arc<Clients>>, upgrade: WebSocketUpgrade) -> Result<Response, StatusCode> {
    let (visit, replies) = clients.admit().await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let upgrade = upgrade.max_message_size(MAX_REQUEST).max_frame_size(MAX_REQUEST).read_buffer_size(READ_BUFFER);
    Ok(upgrade.on_upgrade(async move |socket| {
        let (sink, stream) = socket.split();
        tokio::select! {
            _ = write(sink, replies) => {}
            () = read(stream, &visit, clients.app.json) => {}
            () = visit.outbox.overflowed() => tracing::warn!("disconnected a client that did not read its replies"),
        }
    }))
}

async fn read(mut stream: SplitStream<WebSocket>, visit: &Visit, json: Json) {
    while let Some(Ok(message)) = stream.next().await {
        let request = match message {
            Message::Text(text) => (json.read)(&text).map_err(|error| error.to_string()),
            Message::Binary(_) => Err("requests are text messages, not binary ones".to_owned()),
            Message::Ping(_) | Message::Pong(_) | Message::Close(_) => continue,
        };
        match request {
            Ok(request) => visit.request(request).await,
            Err(why) => visit.outbox.push(Reply::Error { tag: None, message: format!("not a request: {why}") }),
        }
    }
}

async fn write(
    mut sink: SplitSink<WebSocket, Message>,
    mut replies: UnboundedReceiver<Queued>,
) -> Result<(), axum::Error> {
    while let Some((json, _room)) = replies.recv().await {
        sink.feed(json.into()).await?;
        if replies.is_empty() {
            sink.flush().await?;
        }
    }
    Ok(())
}
