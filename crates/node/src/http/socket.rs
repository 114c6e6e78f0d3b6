//! The client API's WebSocket: one JSON object a message, each way.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade, close_code};
use axum::extract::{ConnectInfo, FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::{Extension, RequestPartsExt};
use futures_util::StreamExt;
use futures_util::stream::SplitStream;
use protocol::{MAX_REQUEST, Reply};
use tokio::sync::mpsc::UnboundedReceiver;

use super::clients::{Clients, Visit};
use super::guard;
use super::listener::Caller;
use super::tabs::Tabs;
use crate::Json;
use crate::mail::Queued;

/// The library clears this much before every read, and most requests are under a hundred bytes.
const READ_BUFFER: usize = 4 << 10;
/// Closing a socket with unread bytes resets it, and the client might then never see the close frame.
const LINGER: Duration = Duration::from_secs(1);

/// A request for a WebSocket, by a caller that has shown the token or offers to prove it.
pub struct Call {
    upgrade: WebSocketUpgrade,
    caller: Caller,
    token: Arc<str>,
    challenge: Option<String>,
}

impl<S: Send + Sync> FromRequestParts<S> for Call {
    type Rejection = Response;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Response> {
        let (Extension::<Arc<str>>(token), ConnectInfo::<Caller>(caller)) = parts.extract().await?;
        let challenge = guard::challenge(&parts.headers);
        match challenge {
            Some(_) => {}
            None if guard::has_token(&parts.uri, &token) => caller.trust(),
            None => {
                let advice = "Use the address in api.url, in the peer's data folder.\n";
                return Err((StatusCode::UNAUTHORIZED, advice).into_response());
            }
        }
        let upgrade = parts.extract::<WebSocketUpgrade>().await.map_err(IntoResponse::into_response)?;
        let upgrade = upgrade.max_message_size(MAX_REQUEST).max_frame_size(MAX_REQUEST).read_buffer_size(READ_BUFFER);
        Ok(Self { upgrade: upgrade.protocols(challenge.clone()), caller, token, challenge })
    }
}

impl Call {
    fn answer<F: Future + Send>(self, talk: impl FnOnce(WebSocket) -> F + Send + 'static) -> Response {
        let Self { upgrade, caller, token, challenge } = self;
        upgrade.on_upgrade(async move |mut socket| {
            if let Some(challenge) = challenge
                && guard::exchange_proofs(&mut socket, &token, &challenge, caller.called.port()).await.is_none()
            {
                return;
            }
            caller.trust();
            talk(socket).await;
        })
    }
}

pub async fn client(State(clients): State<Arc<Clients>>, call: Call) -> Response {
    let json = clients.app.json;
    if call.challenge.is_some() {
        return call.answer(async move |socket| {
            if let Some(admitted) = clients.admit().await {
                talk(socket, admitted, json).await
            }
        });
    }
    let Some(admitted) = clients.admit().await else { return StatusCode::SERVICE_UNAVAILABLE.into_response() };
    call.answer(move |socket| talk(socket, admitted, json))
}

pub async fn tab(Extension(tabs): Extension<Arc<Tabs>>, call: Call) -> Response {
    call.answer(async move |socket| tabs.talk(socket).await)
}

/// Tells a tab of the old world that its peer has gone on, and nothing more.
pub async fn left(call: Call) -> Response {
    call.answer(async move |mut socket| socket.send(Message::text("{}")).await)
}

async fn talk(socket: WebSocket, (visit, replies): (Visit, UnboundedReceiver<Queued>), json: Json) {
    let (sink, mut stream) = socket.split();
    tokio::select! {
        () = visit.outbox.serve(sink, replies) => return,
        read = read(&mut stream, &visit, json) => if read.is_ok() { return },
        () = visit.outbox.overflowed() => return tracing::warn!("disconnected a client that did not read its replies"),
    }
    drop(visit);
    tokio::time::sleep(LINGER).await;
}

async fn read(stream: &mut SplitStream<WebSocket>, visit: &Visit, json: Json) -> Result<(), axum::Error> {
    while let Some(message) = stream.next().await {
        let message = message.inspect_err(|_| {
            let why = format!("a request must be a well-formed message of at most {MAX_REQUEST} bytes");
            visit.outbox.close_with(close_code::POLICY, why);
        })?;
        let request = match message {
            Message::Text(text) => (json.read)(&text).map_err(|error| error.to_string()),
            Message::Binary(_) => Err("requests are text messages, not binary ones".to_owned()),
            Message::Ping(_) | Message::Pong(_) | Message::Close(_) => continue,
        };
        match request {
            Ok(request) => visit.request(request).await,
            Err(why) => {
                visit.outbox.push(Reply::Error { tag: None, message: format!("not a request: {why}") });
                visit.outbox.send_soon();
            }
        }
    }
    Ok(())
}
