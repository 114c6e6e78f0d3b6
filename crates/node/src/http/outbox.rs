//! Carrying on with the posts that a tab has left unfinished, and that no other tab has taken over.
//!
//! They are among the [preferences](super::tabs). `web/src/game/outbox.ts` is the other end.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::Deserialize;
use serde_json::{Value, json};
use wire::PlayerId;

use super::clients::Clients;
use super::tabs::Tabs;

pub(super) const PREFIX: &str = "post ";
const ROUND: Duration = Duration::from_secs(2);

/// Each is to be saved before the next is sent. Any of them may have been saved already.
#[derive(Deserialize)]
struct Unfinished {
    posts: Vec<Post>,
}

#[derive(Deserialize)]
struct Post {
    to: PlayerId,
    action: Value,
}

pub async fn keep_posting(tabs: Weak<Tabs>, clients: Arc<Clients>) {
    // These are left for a tab, which tells the writer.
    let mut refused = BTreeSet::new();
    let unattended = || tabs.upgrade().map(|tabs| tabs.unattended()).unwrap_or_default();
    while tabs.strong_count() > 0 {
        tokio::time::sleep(ROUND).await;
        // Nothing may overtake what one of these mailboxes has not answered.
        let mut silent = BTreeSet::new();
        let all = unattended();
        refused.retain(|name| all.contains_key(name));
        'next: for (name, value) in all.into_iter().filter(|(name, _)| name.starts_with(PREFIX)) {
            let Ok(Unfinished { posts }) = serde_json::from_str(&value) else { continue };
            for post in posts {
                if refused.contains(&name) || silent.contains(&post.to) || !unattended().contains_key(&name) {
                    continue 'next;
                }
                match is_saved(&clients, &post).await {
                    Some(true) => continue,
                    Some(false) => refused.insert(name),
                    None => silent.insert(post.to),
                };
                continue 'next;
            }
            tabs.upgrade().inspect(|tabs| tabs.prefer([(name, None)].into()));
        }
    }
}

/// `None` if it may or may not be.
async fn is_saved(clients: &Clients, Post { to, action }: &Post) -> Option<bool> {
    let request = json!({ "type": "post", "tag": 0, "to": to, "action": action }).to_string();
    let (visit, mut replies) = clients.admit().await?;
    visit.request((clients.app.json.read)(&request).ok()?).await;
    loop {
        let reply: Value = serde_json::from_str(&replies.recv().await?.0).ok()?;
        if reply["tag"] == 0 {
            return reply.get("breach").map(Value::is_null);
        }
    }
}
