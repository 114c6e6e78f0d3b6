//! What a tab of the game needs beside the client API, since its origin and its token last for [one run](super::site).
//!
//! `web/src/tab.ts` is the other end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ws::{Message, WebSocket};
use serde_json::json;
use store::Folder;
use tokio::sync::watch;

const PREFERENCES_FILE: &str = "preferences.json";
/// Several times what a full mailbox needs in order to note which letters have been read.
const MAX_PREFERENCES: usize = 256 << 10;
const SAVE_AGAIN: Duration = Duration::from_secs(1);

type Preferences = BTreeMap<String, String>;

pub struct Tabs {
    /// That of `api.url`. A tab holds it only in memory, where no later page can read it, and reconnects with it.
    lasting_token: String,
    /// The only one that a browser stores.
    run_token: String,
    authority: String,
    preferences: watch::Sender<Preferences>,
    /// Those that are on the disk. Tabs are told of no others, since they take the news for a promise.
    saved: watch::Sender<Preferences>,
}

impl Tabs {
    pub fn new(folder: Arc<Folder>, authority: String, lasting_token: String) -> Self {
        let saved = std::fs::read(folder.path().join(PREFERENCES_FILE)).unwrap_or_default();
        let saved = watch::Sender::<Preferences>::new(serde_json::from_slice(&saved).unwrap_or_default());
        let (preferences, changes) = watch::channel(saved.borrow().clone());
        tokio::spawn(keep_saved(folder, changes, saved.clone()));
        Self { lasting_token, run_token: format!("run-{}", client::proof::draw()), authority, preferences, saved }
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
        let mut changes = self.saved.subscribe();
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

    /// The preferences, unless a tab is there to see to them.
    pub(super) fn unattended(&self) -> Option<Preferences> {
        self.saved.is_closed().then(|| self.preferences.borrow().clone())
    }

    /// `None` removes a preference.
    pub(super) fn prefer(&self, changed: BTreeMap<String, Option<String>>) {
        self.preferences.send_if_modified(|old| {
            let mut new = old.clone();
            new.retain(|name, _| !changed.contains_key(name));
            new.extend(changed.into_iter().filter_map(|(name, value)| Some((name, value?))));
            let size: usize = new.iter().map(|(name, value)| name.len() + value.len()).sum();
            size <= MAX_PREFERENCES && std::mem::replace(old, new) != *old
        });
    }
}

async fn keep_saved(folder: Arc<Folder>, mut changes: watch::Receiver<Preferences>, saved: watch::Sender<Preferences>) {
    let mut is_failing = false;
    while changes.changed().await.is_ok() {
        let (folder, latest) = (folder.clone(), changes.borrow_and_update().clone());
        let save = move || folder.save(PREFERENCES_FILE, json!(latest).to_string().as_bytes()).map(|()| latest);
        let Ok(result) = tokio::task::spawn_blocking(save).await else { return };
        let was_failing = std::mem::replace(&mut is_failing, result.is_err());
        match result {
            Ok(latest) => _ = saved.send_replace(latest),
            Err(error) => {
                if !was_failing {
                    tracing::warn!(%error, "the page's preferences and unsent letters are not saved yet");
                }
                tokio::time::sleep(SAVE_AGAIN).await;
                // Once the peer has stopped, its folder must be let go.
                if changes.has_changed().is_ok() {
                    changes.mark_changed();
                }
            }
        }
    }
}

#[tokio::test]
async fn a_preference_is_told_only_once_it_is_on_the_disk_which_is_tried_again() {
    let dir = tempfile::tempdir().unwrap();
    let (folder, file) = (Folder::lock(dir.path()).unwrap(), dir.path().join(PREFERENCES_FILE));
    std::fs::create_dir(&file).unwrap();
    let tabs = Tabs::new(folder.into(), String::new(), String::new());
    let mut told = tabs.saved.subscribe();
    tabs.prefer([("sound".into(), Some("off".into()))].into());
    assert!(tokio::time::timeout(SAVE_AGAIN / 4, told.changed()).await.is_err());
    std::fs::remove_dir(&file).unwrap();
    told.changed().await.unwrap();
    assert_eq!(std::fs::read_to_string(file).unwrap(), r#"{"sound":"off"}"#);
}
