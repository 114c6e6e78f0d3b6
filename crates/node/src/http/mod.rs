//! What the peer serves on loopback: the client API, the game's page, `/healthz` and `/metrics`.

mod clients;
pub mod guard;
mod health;
pub mod listener;
pub mod page;
mod socket;

use std::sync::Arc;

use axum::http::Uri;
use axum::routing::get;
use axum::{Extension, Router, middleware};
use client::Address;
use clients::Clients;
use listener::{Caller, Listener};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::App;
use crate::mail::Mail;

pub async fn serve(app: App, listener: TcpListener, Address { http, token }: Address, mail: mpsc::Sender<Mail>) {
    let router = Router::new()
        .route("/api", get(socket::upgrade).layer(Extension(Arc::<str>::from(token))))
        .route("/healthz", get(health::healthz))
        .route("/metrics", get(health::metrics))
        .fallback(async move |uri: Uri| page::respond(app, uri.path()))
        .layer(middleware::from_fn(guard::same_origin))
        .with_state(Arc::new(Clients::new(app, mail)));
    let service = router.into_make_service_with_connect_info::<Caller>();
    if let Err(error) = axum::serve(Listener::new(listener, http), service).await {
        tracing::error!(%error, "the client API has stopped; restart this peer to play again");
    }
}
