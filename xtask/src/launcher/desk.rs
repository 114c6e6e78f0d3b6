//! Where the atlas meets the launcher: a WebSocket on loopback that takes [`Order`]s and gives [`Survey`]s.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Result, anyhow};
use axum::Router;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::routing::get;
use tokio::sync::{mpsc, watch};

use super::{Order, Survey};

/// Far longer than any order.
const MAX_MESSAGE: usize = 1 << 10;
const SECRET_DIGITS: usize = 24;

/// Gives the desk's address. Its path is a secret, which keeps out other users and other pages.
pub fn open(
    dir: &Path,
    listener: std::net::TcpListener,
    orders: mpsc::Sender<Order>,
    surveys: watch::Receiver<Survey>,
) -> Result<String> {
    let path = format!("/{}", secret(dir)?);
    let url = format!("ws://{}{path}", listener.local_addr()?);
    let upgrade = async move |upgrade: WebSocketUpgrade| {
        upgrade.max_message_size(MAX_MESSAGE).on_upgrade(async |socket| _ = attend(socket, orders, surveys).await)
    };
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::try_from(listener)?;
    tokio::spawn(axum::serve(listener, Router::new().route(&path, get(upgrade))).into_future());
    Ok(url)
}

/// It is kept with the world, like the desk's port, so that an open atlas finds the desk again after a restart.
fn secret(dir: &Path) -> Result<String> {
    let file = dir.join("desk-secret");
    if let Some(kept) = fs::read_to_string(&file).ok().filter(|kept| kept.len() == SECRET_DIGITS) {
        return Ok(kept);
    }
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(|error| anyhow!("this machine gives no random numbers: {error}"))?;
    let secret = format!("{:.SECRET_DIGITS$}", wire::Hash(bytes));
    fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(file)?.write_all(secret.as_bytes())?;
    Ok(secret)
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
