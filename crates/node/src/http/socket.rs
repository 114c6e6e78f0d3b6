//! The client API's WebSocket: one JSON object a message, each way.

use std::sync::Arc;

use axum::Extension;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{ConnectInfo, State};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use protocol::Reply;
use tokio::sync::mpsc::UnboundedReceiver;

use super::clients::{Clients, Visit};
use super::guard;
use super::listener::Caller;
use crate::Json;
use crate::mail::Queued;

/// Several times the longest action that a group bears, in base64.
const MAX_REQUEST: usize = 256 << 10;
/// The library clears this much before every read, and most requests are under a hundred bytes.
const READ_BUFFER: usize = 4 << 10;

pub async fn upgrade(
    State(clients): State<Arc<Clients>>,
    Extension(token): Extension<Arc<str>>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    (uri, headers): (Uri, HeaderMap),
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Response {
    let challenge = guard::challenge(&headers);
    if challenge.is_none() && !guard::has_token(&uri, &token) {
        return (StatusCode::UNAUTHORIZED, "Use the address in api.url, in the peer's data folder.\n").into_response();
    }
    let upgrade = match upgrade {
        Ok(upgrade) => upgrade.max_message_size(MAX_REQUEST).max_frame_size(MAX_REQUEST).read_buffer_size(READ_BUFFER),
        Err(rejection) => return rejection.into_response(),
    };
    let Some(challenge) = challenge else {
        caller.trust();
        let Some(admitted) = clients.admit().await else { return StatusCode::SERVICE_UNAVAILABLE.into_response() };
        return upgrade.on_upgrade(move |socket| talk(socket, admitted, clients.app.json));
    };
    upgrade.protocols([challenge.clone()]).on_upgrade(async move |mut socket| {
        if guard::exchange_proofs(&mut socket, &token, &challenge, caller.called.port()).await.is_none() {
            return;
        }
        caller.trust();
        if let Some(admitted) = clients.admit().await {
            talk(socket, admitted, clients.app.json).await
        }
    })
}

async fn talk(socket: WebSocket, (visit, replies): (Visit, UnboundedReceiver<Queued>), json: Json) {
    let (sink, stream) = socket.split();
    tokio::select! {
        _ = write(sink, replies) => {}
        () = read(stream, &visit, json) => {}
        () = visit.outbox.overflowed() => tracing::warn!("disconnected a client that did not read its replies"),
    }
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
