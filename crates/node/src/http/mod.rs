//! What the peer serves on loopback: the client API, the game's page, `/healthz` and `/metrics`.

mod clients;
pub mod guard;
mod health;
pub mod listener;
pub mod luggage;
mod outbox;
pub mod page;
pub mod preferences;
pub mod site;
mod socket;
pub mod tabs;

use std::path::PathBuf;
use std::sync::Arc;

use axum::http::Uri;
use axum::routing::get;
use axum::{Extension, Router, middleware};
use clients::Clients;
use listener::{Caller, Listener};
use tabs::Tabs;
use tokio::sync::mpsc;

use crate::App;
use crate::mail::Mail;
use crate::options::WebOrigin;

pub async fn serve(
    app: App,
    dir: PathBuf,
    listener: Listener,
    tabs: Tabs,
    origins: Arc<[WebOrigin]>,
    mail: mpsc::Sender<Mail>,
) {
    let (tabs, clients) = (Arc::new(tabs), Arc::new(Clients::new(app, dir, mail)));
    tokio::spawn(outbox::keep_posting(Arc::downgrade(&tabs), clients.clone()));
    let sockets = |token: &str| {
        let routes = Router::new().route("/", get(socket::client)).route("/tab", get(socket::tab));
        routes.layer(Extension(Arc::<str>::from(token)))
    };
    // The word before it keeps these proofs from counting in the old world.
    let former_token = format!("left-{}", tabs.former_token.clone().unwrap_or_else(client::proof::draw));
    let router = Router::new()
        .route("/api/left", get(socket::left).layer(Extension(Arc::<str>::from(former_token))))
        .nest("/api", sockets(tabs.lasting_token()))
        .nest("/api/run", sockets(tabs.run_token()))
        .layer(Extension(tabs))
        .route("/healthz", get(health::healthz))
        .route("/metrics", get(health::metrics))
        .fallback(async move |uri: Uri| page::respond(app, uri.path()))
        .layer(middleware::from_fn_with_state(origins, guard::same_origin))
        .with_state(clients);
    let service = router.into_make_service_with_connect_info::<Caller>();
    if let Err(error) = axum::serve(listener, service).await {
        tracing::error!(%error, "the client API has stopped; restart this peer to play again");
    }
}
