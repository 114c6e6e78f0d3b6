//! What a tab of the game needs beside the client API, since its origin and its token last for [one run](super::site).
//!
//! `web/src/tab.ts` is the other end.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use axum::extract::ws::{Message, WebSocket};
use serde_json::json;
use store::Folder;
use tokio::sync::watch;

use super::preferences::{self, Preferences};
use crate::backup::rehearsal_mark::is_rehearsal;

/// Over two thousand waiting letters of full length. A tab is told all preferences in one message, so there must be a limit.
const MAX_PREFERENCES: usize = 4 << 20;
const SAVE_AGAIN: Duration = Duration::from_secs(1);

pub struct Tabs {
    /// That of `api.url`. A tab holds it only in memory, where no later page can read it, and reconnects with it.
    lasting_token: String,
    /// The only one that a browser stores.
    run_token: String,
    /// The lasting one of the world that this folder has left, which an open tab may still hold.
    pub former_token: Option<String>,
    authority: String,
    dir: PathBuf,
    preferences: watch::Sender<Preferences>,
    /// Those that are on the disk. Tabs are told of no others, since they take the news for a promise.
    saved: watch::Sender<Preferences>,
    claims: Mutex<Claims>,
}

/// Lives as long as a tab's connection.
struct Tab;

/// The tabs that see to each preference.
type Claims = BTreeMap<String, Vec<Weak<Tab>>>;

impl Tabs {
    pub fn new(folder: Arc<Folder>, authority: String, lasting_token: String) -> Self {
        let saved = watch::Sender::new(preferences::open(&folder));
        let (preferences, mut changes) = watch::channel(saved.borrow().clone());
        // One of the two copies may be damaged or missing.
        if !saved.borrow().is_empty() {
            changes.mark_changed();
        }
        let dir = folder.path().to_owned();
        tokio::spawn(keep_saved(folder, changes, saved.clone()));
        Self {
            lasting_token,
            run_token: format!("run-{}", client::proof::draw()),
            former_token: None,
            authority,
            dir,
            preferences,
            saved,
            claims: Mutex::default(),
        }
    }

    /// Has the letters sent that came with the key, if they are for a world with this seed.
    pub fn unpack_luggage(&self, seed: u64) {
        let changed = super::luggage::unpack(&self.preferences.borrow(), seed);
        self.prefer(changed);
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
        let (tab, mut changes) = (Arc::new(Tab), self.saved.subscribe());
        let is_rehearsal = is_rehearsal(&self.dir);
        changes.mark_changed();
        loop {
            tokio::select! {
                _ = changes.changed() => {
                    let news = json!({
                        "page": self.page(),
                        "token": self.lasting_token,
                        "preferences": *changes.borrow(),
                        "is_rehearsal": is_rehearsal,
                    });
                    socket.send(Message::text(news.to_string())).await.ok()?;
                }
                message = socket.recv() => {
                    if let Message::Text(text) = message?.ok()? {
                        self.hear(&tab, &text)?;
                    }
                }
            }
        }
    }

    /// A tab sees to the preferences that it sets, and to those that it lists.
    fn hear(&self, tab: &Arc<Tab>, text: &str) -> Option<()> {
        if let Ok(names) = serde_json::from_str::<Vec<String>>(text) {
            self.claim(tab, names);
        } else {
            let changed: BTreeMap<String, Option<String>> = serde_json::from_str(text).ok()?;
            self.claim(tab, changed.keys().cloned());
            self.prefer(changed);
        }
        let preferences = self.preferences.borrow();
        self.claims().retain(|name, _| preferences.contains_key(name));
        Some(())
    }

    fn claim(&self, tab: &Arc<Tab>, names: impl IntoIterator<Item = String>) {
        let (tab, mut claims) = (Arc::downgrade(tab), self.claims());
        for name in names {
            let tabs = claims.entry(name).or_default();
            tabs.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&tab));
            tabs.push(tab.clone());
        }
    }

    fn claims(&self) -> MutexGuard<'_, Claims> {
        self.claims.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The preferences that no connected tab sees to.
    pub(super) fn unattended(&self) -> Preferences {
        let mut all = self.preferences.borrow().clone();
        let claims = self.claims();
        all.retain(|name, _| claims.get(name).into_iter().flatten().all(|tab| tab.strong_count() == 0));
        all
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
        let save = move || preferences::save(&folder, &latest).map(|()| latest);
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
    let (folder, file) = (Folder::lock(dir.path()).unwrap(), dir.path().join(preferences::FILE));
    std::fs::create_dir(&file).unwrap();
    let tabs = Tabs::new(folder.into(), String::new(), String::new());
    let mut told = tabs.saved.subscribe();
    tabs.prefer([("sound".into(), Some("off".into()))].into());
    assert!(tokio::time::timeout(SAVE_AGAIN / 4, told.changed()).await.is_err());
    std::fs::remove_dir(&file).unwrap();
    told.changed().await.unwrap();
    assert_eq!(std::fs::read_to_string(file).unwrap(), r#"{"sound":"off"}"#);
}

#[tokio::test]
async fn two_thousand_waiting_letters_are_all_kept() {
    let dir = tempfile::tempdir().unwrap();
    let tabs = Tabs::new(Folder::lock(dir.path()).unwrap().into(), String::new(), String::new());
    tabs.prefer((0..2000).map(|number| (format!("post {number}"), Some("x".repeat(1500)))).collect());
    assert_eq!(tabs.unattended().len(), 2000);
    tabs.saved.subscribe().wait_for(|saved| saved.len() == 2000).await.unwrap();
}
