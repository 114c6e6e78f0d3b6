//! Parting with a world: taking one's avatar to another machine, and taking a folder off the list.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use store::Folder;
use wire::Invite;

use super::Launcher;
use super::folders::Number;
use super::peers::becomes_free;
use crate::Client;
use crate::backup::rehearsal_mark::is_rehearsal;
use crate::key;

/// The list is asked for every second or two, and a log that is longer has cells in it.
const LONGEST_UNUSED_LOG: u64 = 3 << 20;

/// In a folder whose avatar has gone to another machine. It holds the invite for that, if there was one.
const MOVED_FILE: &str = "avatar-moved";
/// Comes before such an invite. Whatever reads an invite passes over the words around it.
const FOR_MY_KEY: &str = "with-my-key:";

pub const HAS_MOVED: &str = "your avatar has moved to another machine, so this copy of the world is outdated";
pub const NEEDS_ITS_KEY: &str = "this invite is for moving an avatar, and goes only with that avatar's secret key. Under \
    “Avatar”, choose “One from another machine”, and paste the key that was shown with the invite";
const STILL_MOVED: &str = "your avatar in this world has moved to another machine, and two machines with one key stall each \
    other. To bring it back, press “Move my avatar to another machine” in that machine's settings, and join here with \
    what it shows. If you never played there, press “What if I did not move?” on this world's card. For another player on this \
    machine, choose a new one under “Avatar”";

/// What the other machine needs.
#[derive(Serialize)]
pub struct Move {
    key: String,
    /// None if the peer was not running, or could make none.
    invite: Option<String>,
}

impl Launcher {
    /// Says goodbye first, since two peers with one key stall each other. `None`, with nothing done, if the world cannot
    /// do without this machine just now.
    pub async fn move_away(&self, number: Number) -> Result<Option<Move>> {
        let (_turn, dir) = (self.turn.lock().await, self.folder(number)?);
        let client = Client::in_folder(&dir).await.ok();
        let status = async { client.as_ref()?.status().await.ok() }.await;
        if !status.is_some_and(|it| key::has_company(&it) && it.on_backup == 0) && is_needed(&dir) {
            return Ok(None);
        }
        let invite = self.peers.ask(&dir, &["invite", "--uses", "1", "--for", "my other machine"]).await?;
        self.stop_for_good(number).await?;
        // A friend who had only just gone still counted as company.
        if is_needed(&dir) {
            return self.run(number).await.map(|()| None);
        }
        let key = self.peers.ask(&dir, &["key", "export"]).await?;
        ensure!(key.succeeded, "{}", key.err.trim_start_matches("error: "));
        let invite = match invite.succeeded {
            true => format!("{FOR_MY_KEY}{}", invite.out),
            false => std::fs::read_to_string(dir.join(MOVED_FILE)).unwrap_or_default(),
        };
        Folder::lock(&dir)?.save(MOVED_FILE, invite.as_bytes())?;
        Ok(Some(Move { key: key.out, invite: Some(invite).filter(|it| !it.is_empty()) }))
    }

    /// For a move that takes the world along in a backup. Nothing is to be played after that.
    pub async fn pack(&self, number: Number) -> Result<()> {
        let (_turn, dir) = (self.turn.lock().await, self.folder(number)?);
        self.stop_for_good(number).await?;
        Ok(Folder::lock(&dir)?.save(MOVED_FILE, &[])?)
    }

    /// For a join that has led to nothing, or a rehearsal.
    pub async fn remove(&self, number: Number) -> Result<()> {
        let (_turn, dir) = (self.turn.lock().await, self.folder(number)?);
        if is_rehearsal(&dir) {
            self.stop_for_good(number).await?;
            return Ok(std::fs::remove_dir_all(dir)?);
        }
        ensure!(is_unused(&dir), "you have got into this world, so it stays on the list");
        self.set_aside(number).await
    }

    /// The folder is kept, since it may have the only copy of a key or of a history.
    pub async fn set_aside(&self, number: Number) -> Result<()> {
        self.stop_for_good(number).await?;
        Ok(std::fs::rename(
            self.folders.path(number),
            self.folders.own().join(format!("removed-{:.8}", client::proof::draw())),
        )?)
    }

    async fn stop_for_good(&self, number: Number) -> Result<()> {
        self.peers.stop(number).await;
        ensure!(
            becomes_free(&self.folders.path(number)).await,
            "this world was started outside the launcher. Stop it there first"
        );
        Ok(())
    }
}

fn is_needed(dir: &Path) -> bool {
    let records = store::read_whole(dir).map(|it| Vec::from_iter(it.0));
    records.is_ok_and(|it| {
        crate::backup::restoring::is_resting(dir, &it)
            || peer::stored::is_only_copy(&it)
            || peer::stored::cells_that_depend_on(&it) > 0
    })
}

pub fn has_moved(dir: &Path) -> bool {
    dir.join(MOVED_FILE).exists()
}

pub fn take_the_move_back(dir: &Path) -> std::io::Result<()> {
    if has_moved(dir) { std::fs::remove_file(dir.join(MOVED_FILE)) } else { Ok(()) }
}

pub fn is_for_a_move(pasted_invite: &str) -> bool {
    pasted_invite.to_lowercase().contains(FOR_MY_KEY)
}

/// An avatar that has moved comes back only by a move from the other machine, which gives its key or an invite of its own.
pub fn check_way_back(dir: &Path, pasted_invite: &str, has_key: bool) -> Result<()> {
    let Ok(given) = std::fs::read_to_string(dir.join(MOVED_FILE)) else { return Ok(()) };
    let text_of = |pasted: &str| pasted.parse::<Invite>().ok().map(|invite| invite.to_string());
    let is_the_way_out = text_of(&given) == text_of(pasted_invite);
    ensure!(!is_the_way_out && (has_key || is_for_a_move(pasted_invite)), STILL_MOVED);
    Ok(())
}

/// For a command that is to start the folder's peer. An invite that brings the avatar back takes the move back.
pub fn check_start(dir: &Path, pasted_invite: &str) -> Result<()> {
    if check_way_back(dir, pasted_invite, false).is_err() {
        bail!(
            "{HAS_MOVED}, and starting it would log that machine out. To bring it back, press “Move my avatar to another \
             machine” there, and join here with the invite that it shows. If you never played there, delete {}",
            dir.join(MOVED_FILE).display()
        );
    }
    Ok(take_the_move_back(dir)?)
}

/// Takes the move back for good if `start` succeeds. The peer would refuse a folder that has moved.
pub async fn coming_back(dir: &Path, start: impl Future<Output = Result<()>>) -> Result<()> {
    let given = std::fs::read(dir.join(MOVED_FILE)).ok();
    take_the_move_back(dir)?;
    let result = start.await;
    if let (Err(_), Some(given)) = (&result, given) {
        std::fs::write(dir.join(MOVED_FILE), given)?;
    }
    result
}

pub fn is_unused(dir: &Path) -> bool {
    store::left_of_a_world(dir).is_none()
        && !dir.join(store::ANCESTORS_DIR).exists()
        && dir.join(store::LOG_FILE).metadata().is_ok_and(|log| log.len() <= LONGEST_UNUSED_LOG)
        && store::read_whole(dir).is_ok_and(|records| peer::stored::is_unused(&Vec::from_iter(records.0)))
}
