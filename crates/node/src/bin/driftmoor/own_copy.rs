//! The writer's copy of a letter that has arrived. It goes to another cell, which may be frozen for days.

use std::path::Path;
use std::time::Duration;

use client::Address;
use rules::{Action, Letter};
use serde_json::json;
use tokio::time::{Instant, timeout_at};
use wire::PlayerId;

use crate::Client;

/// Of the command's time, so much is kept for the peer's disk.
const HAND_OVER: Duration = Duration::from_secs(5);

pub struct OwnCopy<'a> {
    pub friend: PlayerId,
    pub name: &'a str,
    pub letter: Letter,
    pub nonce: u64,
}

impl OwnCopy<'_> {
    /// Saves it, or else leaves it in the peer's outbox, as `web/src/game/outbox.ts` would. Says whether either is certain.
    pub async fn keep(self, dir: &Path, client: &Client, deadline: Instant) -> bool {
        let (Self { friend, name, letter, nonce }, writer) = (self, client.player());
        let action = Action::KeepCopy { friend, name: name.into(), letter: letter.clone(), nonce: Some(nonce) };
        if let Ok(Ok(breach)) = timeout_at(deadline - HAND_OVER, client.post(writer, action.clone())).await {
            return breach.is_none();
        }
        let outgoing = json!({
            "friend": { "player": friend, "name": name },
            "letter": letter,
            "nonce": nonce,
            "stage": "delivered",
            "posts": [{ "to": writer, "action": action }],
        });
        let (preference, outgoing) = (format!("post {writer} {} {nonce}", letter.sent), outgoing.to_string());
        let hand_over = async { Address::in_folder(dir)?.prefer(&preference, &outgoing).await };
        matches!(timeout_at(deadline, hand_over).await, Ok(Ok(())))
    }
}
