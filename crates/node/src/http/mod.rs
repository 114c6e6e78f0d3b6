//! What the peer serves on loopback: the client API, the game's page, `/healthz` and `/metrics`.

mod clients;
pub mod guard;
mod health;
pub mod page;
mod socket;

use std::sync::Arc;

use axum::http::Uri;
use axum::routing::get;
use axum::serve::ListenerExt;
use axum::{Router, middleware};
use clients::Clients;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::App;
use crate::mail::Mail;

pub async fn serve(app: App, listener: TcpListener, token: String, mail: mpsc::Sender<Mail>) {
    let router = Router::new()
        .route("/api", get(socket::upgrade).layer(middleware::from_fn_with_state(token.into(), guard::token)))
        .route("/healthz", get(health::healthz))
        .route("/metrics", get(health::metrics))
        .fallback(async move |uri: Uri| page::respond(app, uri.path()))
        .layer(middleware::from_fn(guard::same_origin))
        .with_state(Arc::new(Clients::new(app, mail)));
    let listener = listener.tap_io(|stream| _ = stream.set_nodelay(true));
    if let Err(error) = axum::serve(listener, router).await {
        tracing::error!(%error, "the client API has stopped; restart this peer to play again");
    }
}
