//! What a tab of the game needs beside the client API, since its origin and its token last for [one run](super::site).
//!
//! `web/src/tab.ts` is the other end.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::ws::{Message, WebSocket};
use serde_json::json;
use store::Folder;
use tokio::sync::watch;

const PREFERENCES_FILE: &str = "preferences.json";
/// Several times what a full mailbox needs in order to note which letters have been read.
const MAX_PREFERENCES: usize = 256 << 10;

type Preferences = BTreeMap<String, String>;

pub struct Tabs {
    /// That of `api.url`. A tab holds it only in memory, where no later page can read it, and reconnects with it.
    lasting_token: String,
    /// The only one that a browser stores.
    run_token: String,
    authority: String,
    preferences: watch::Sender<Preferences>,
}

impl Tabs {
    pub fn new(folder: Arc<Folder>, authority: String, lasting_token: String) -> Self {
        let saved = std::fs::read(folder.path().join(PREFERENCES_FILE)).unwrap_or_default();
        let (preferences, changes) = watch::channel(serde_json::from_slice(&saved).unwrap_or_default());
        tokio::spawn(keep_saved(folder, changes));
        Self { lasting_token, run_token: format!("run-{}", client::proof::draw()), authority, preferences }
    }

    /// The game's address. A browser sends no server what follows the `#`.
    pub fn page(&self) -> String {
        format!("http://{}/#token={}", self.authority, self.run_token)
    }

    pub fn lasting_token(&self) -> &str {
        &self.lasting_token
    }

    pub fn run_token(&self) -> &str {
        &self.run_token
    }

    /// For a caller that has proven either token.
    pub async fn talk(&self, mut socket: WebSocket) -> Option<()> {
        let mut changes = self.preferences.subscribe();
        changes.mark_changed();
        loop {
            tokio::select! {
                _ = changes.changed() => {
                    let news = json!({ "page": self.page(), "token": self.lasting_token, "preferences": *changes.borrow() });
                    socket.send(Message::text(news.to_string())).await.ok()?;
                }
                message = socket.recv() => {
                    if let Message::Text(text) = message?.ok()? {
                        self.prefer(serde_json::from_str(&text).ok()?);
                    }
                }
            }
        }
    }

    fn prefer(&self, changed: Preferences) {
        self.preferences.send_if_modified(|old| {
            let new = Preferences::from_iter(old.clone().into_iter().chain(changed));
            let size: usize = new.iter().map(|(name, value)| name.len() + value.len()).sum();
            size <= MAX_PREFERENCES && std::mem::replace(old, new) != *old
        });
    }
}

async fn keep_saved(folder: Arc<Folder>, mut changes: watch::Receiver<Preferences>) {
    while changes.changed().await.is_ok() {
        let (folder, json) = (folder.clone(), json!(*changes.borrow()).to_string());
        if let Ok(Err(error)) =
            tokio::task::spawn_blocking(move || folder.save(PREFERENCES_FILE, json.as_bytes())).await
        {
            tracing::warn!(%error, "the page's preferences are not saved, so they last only until this peer stops");
        }
    }
}
