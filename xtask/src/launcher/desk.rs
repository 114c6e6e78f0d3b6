//! Where the atlas meets the launcher: a WebSocket on loopback that takes [`Order`]s and gives [`Survey`]s.

use anyhow::{Result, anyhow};
use axum::Router;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::routing::get;
use tokio::sync::{mpsc, watch};

use super::{Order, Survey};

/// Far longer than any order.
const MAX_MESSAGE: usize = 1 << 10;

/// Gives the desk's address. Its path is a secret, which keeps out other users and other pages.
pub fn open(
    listener: std::net::TcpListener,
    orders: mpsc::Sender<Order>,
    surveys: watch::Receiver<Survey>,
) -> Result<String> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|error| anyhow!("this machine gives no random numbers: {error}"))?;
    let path = format!("/{:.24}", wire::Hash(secret));
    let url = format!("ws://{}{path}", listener.local_addr()?);
    let upgrade = async move |upgrade: WebSocketUpgrade| {
        upgrade.max_message_size(MAX_MESSAGE).on_upgrade(async |socket| _ = attend(socket, orders, surveys).await)
    };
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::try_from(listener)?;
    tokio::spawn(axum::serve(listener, Router::new().route(&path, get(upgrade))).into_future());
    Ok(url)
}

async fn attend(
    mut socket: WebSocket,
    orders: mpsc::Sender<Order>,
    mut surveys: watch::Receiver<Survey>,
) -> Option<()> {
    loop {
        tokio::select! {
            message = socket.recv() => {
                if let Message::Text(json) = message?.ok()? {
                    orders.send(serde_json::from_str(&json).ok()?).await.ok()?;
                }
            }
            changed = surveys.changed() => {
                changed.ok()?;
                let json = serde_json::to_string(&*surveys.borrow_and_update()).ok()?;
                socket.send(json.into()).await.ok()?;
            }
        }
    }
}
