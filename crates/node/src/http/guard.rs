//! Keeping out other users of this machine, and other pages in the player's browser.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::ws::{Message, WebSocket};
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::Response;
use client::proof::{CHALLENGE, Challenges, Side};

use crate::options::WebOrigin;

type Verdict = Result<Response, (StatusCode, &'static str)>;

/// `Host` stops a page whose own name has been pointed at loopback, and `Origin` one that calls across origins.
/// Only the client API, and no page or tab, is open to the `allowed` origins.
pub async fn same_origin(State(allowed): State<Arc<[WebOrigin]>>, request: Request, next: Next) -> Verdict {
    let headers = request.headers();
    let host = headers.get(header::HOST).and_then(|host| host.to_str().ok()).filter(|host| is_loopback(host));
    let host = host.ok_or((StatusCode::FORBIDDEN, "Ask for this page by a loopback address or as localhost.\n"))?;
    let is_api = request.uri().path() == "/api";
    let is_allowed = |origin: &HeaderValue| is_api && allowed.iter().any(|it| *origin == it.0);
    if headers.get(header::ORIGIN).is_some_and(|origin| *origin != format!("http://{host}") && !is_allowed(origin)) {
        return Err((StatusCode::FORBIDDEN, "Only the peer's own page may call it. See --allow-origin.\n"));
    }
    Ok(next.run(request).await)
}

/// The token is in the query because a browser cannot give a WebSocket any header.
pub fn has_token(uri: &Uri, token: &str) -> bool {
    let given = uri.query().unwrap_or_default().split('&').find_map(|pair| pair.strip_prefix("token="));
    // Comparing hashes takes the same time however much of the token is right.
    given.map(|given| blake3::hash(given.as_bytes())) == Some(blake3::hash(token.as_bytes()))
}

/// The subprotocol of a caller that wants this peer to prove itself first.
pub fn challenge(headers: &HeaderMap) -> Option<String> {
    let asked = headers.get(header::SEC_WEBSOCKET_PROTOCOL)?.to_str().ok()?;
    asked.starts_with(CHALLENGE).then(|| asked.to_owned())
}

/// `Some` if the caller has the token too.
pub async fn exchange_proofs(socket: &mut WebSocket, token: &str, client: &str, port: u16) -> Option<()> {
    let challenges = Challenges { client, peer: &format!("{port}-{}", client::proof::draw()) };
    let proof = serde_json::json!({ "challenge": challenges.peer, "proof": challenges.prove(token, Side::Peer) });
    socket.send(Message::text(proof.to_string())).await.ok()?;
    let answer: serde_json::Value = serde_json::from_str(socket.recv().await?.ok()?.to_text().ok()?).ok()?;
    challenges.is_proven(token, Side::Client, answer["proof"].as_str()?).then_some(())
}

fn is_loopback(host: &str) -> bool {
    let Ok(authority) = host.parse::<Authority>() else { return false };
    let name = authority.host().trim_matches(['[', ']']);
    name.rsplit('.').next() == Some("localhost") || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
