//! Keeping out other users of this machine, and other pages in the player's browser.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;

type Verdict = Result<Response, (StatusCode, &'static str)>;

/// `Host` stops a page whose own name has been pointed at loopback, and `Origin` one that calls across origins.
pub async fn same_origin(request: Request, next: Next) -> Verdict {
    let headers = request.headers();
    let host = headers.get(header::HOST).and_then(|host| host.to_str().ok()).filter(|host| is_loopback(host));
    let host = host.ok_or((StatusCode::FORBIDDEN, "Ask for this page by a loopback address or as localhost.\n"))?;
    if headers.get(header::ORIGIN).is_some_and(|origin| *origin != format!("http://{host}")) {
        return Err((StatusCode::FORBIDDEN, "Only the peer's own page may call it.\n"));
    }
    Ok(next.run(request).await)
}

/// The token is in the query because a browser cannot give a WebSocket any header.
pub async fn token(State(token): State<Arc<str>>, request: Request, next: Next) -> Verdict {
    let given = request.uri().query().unwrap_or_default().split('&').find_map(|pair| pair.strip_prefix("token="));
    // Comparing hashes takes the same time however much of the token is right.
    if given.map(|given| blake3::hash(given.as_bytes())) != Some(blake3::hash(token.as_bytes())) {
        return Err((StatusCode::UNAUTHORIZED, "Use the address in api.url, in the peer's data folder.\n"));
    }
    Ok(next.run(request).await)
}

fn is_loopback(host: &str) -> bool {
    let Ok(authority) = host.parse::<Authority>() else { return false };
    let name = authority.host().trim_matches(['[', ']']);
    name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
