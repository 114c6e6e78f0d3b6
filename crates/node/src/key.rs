//! `driftmoor key`. The world holds the avatar, so only the key and unsent letters have to move. The folder's votes do not.

use std::fs::File;
use std::io::{Read, Write, stdin};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use store::Folder;
use wire::{BadKey, Identity, KeyText, MAX_PASTED};

use crate::http::luggage::{self, Luggage};
use crate::words::reader::{Reader, command};

const QUIT_FIRST: &str = "quit this peer while your friends are online, and only then join on the other machine. Two \
                          peers with one key stall each other";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print your secret key. Whoever has it can play as you
    Export {
        // Gains the key while this folder still votes; there is nothing to measure. Off, since playing on elsewhere
        // would strand the world. Turn it on if this folder will run again, or its world is over. See
        // journal/bug-29-moved-key.md.
        /// Even if a world waits for this folder's votes: to keep a copy of the key, or for a world that is founded from a backup
        #[arg(long)]
        anyway: bool,
    },
    /// Put an exported key into a new data folder. Then `driftmoor join` its world with any invite, or `refound --from` a backup
    Import {
        /// The file that holds it [default: standard input]
        file: Option<PathBuf>,
    },
}

impl Command {
    /// Returns what to print.
    pub async fn run(self, dir: &Path, game: &dyn game::Game) -> Result<String> {
        match self {
            Self::Export { anyway } => {
                let identity = store::read_identity(dir)?.with_context(|| crate::words::reader::no_world(dir))?;
                if !anyway {
                    check_move(dir).await?;
                }
                let profile = store::read_profile(dir, game).ok().flatten();
                let luggage = Luggage::pack(dir, profile.map(|it| it.world.seed));
                if luggage.count() == 0 {
                    return Ok(spell(&identity));
                }
                _ = writeln!(
                    std::io::stderr(),
                    "note: this machine is still sending {} of your letters or cards. They go with the key, so copy the whole line",
                    luggage.count()
                );
                Ok(format!("{} {}", spell(&identity), luggage.spell()))
            }
            Self::Import { file } => import(dir, &read_up_to(luggage::MAX_TEXT, file)?.parse()?),
        }
    }
}

/// Makes a new file with a key in it, durable under its name, or else leaves none.
pub(crate) fn write(path: &Path, key: &KeyText) -> std::io::Result<()> {
    let mut file = os::create_private(path)?;
    let mut fill = || {
        writeln!(file, "{}", key.0)?;
        os::sync_backup(&file)?;
        path.canonicalize()?.parent().map_or(Ok(()), os::sync_dir)
    };
    fill().inspect_err(|_| _ = std::fs::remove_file(path))
}

/// The text of a file that should hold a key, or else of standard input.
pub(crate) fn read(file: Option<PathBuf>) -> Result<String> {
    read_up_to(MAX_PASTED, file)
}

fn read_up_to(limit: usize, file: Option<PathBuf>) -> Result<String> {
    let source: Box<dyn Read> = match file {
        Some(file) if parse(&file.to_string_lossy()).is_ok() && !file.exists() => {
            anyhow::bail!("that is the key itself. Give the name of a file that holds it")
        }
        Some(file) => Box::new(File::open(&file).with_context(|| format!("cannot read {}", file.display()))?),
        None => Box::new(stdin()),
    };
    let mut text = Vec::new();
    source.take(limit as u64 + 1).read_to_end(&mut text).context("cannot read the key")?;
    ensure!(text.len() <= limit, BadKey::TooLong);
    Ok(crate::text_file::decode_for_ascii(&text))
}

/// Refuses if cells would wait for ever once this folder is given up, and otherwise says what the move takes beside the key.
async fn check_move(dir: &Path) -> Result<()> {
    let status = async { crate::Client::in_folder(dir).await.ok()?.status().await.ok() }.await;
    // A key must be had from a folder whose log is beyond reading.
    let records = store::read_whole(dir).map(|records| Vec::from_iter(records.0)).unwrap_or_default();
    ensure!(
        !crate::backup::restoring::is_resting(dir, &records) || peer::stored::is_only_copy(&records),
        "some of the world's cells have yet to be born from the backup that this folder has founded it on, and no other folder \
         can do that. Run this peer with friends until `status` no longer names the backup. {}",
        Reader::of(dir).either("If you only want a copy of the key, add --anyway", "")
    );
    let note = if status.as_ref().is_some_and(has_company) {
        QUIT_FIRST
    } else if peer::stored::is_only_copy(&records) {
        "this world is only on this machine, and no invite brings it to another with the same key. Take a `backup` along, \
         and after `key import` use `refound --from` there"
    } else {
        let cells = peer::stored::cells_that_depend_on(&records);
        let advice = Reader::of(dir).either(
            "Run this peer until you can play with a friend, and quit: that hands the vote on. Then export the key. If \
             you only want a copy of it, or need it for a world that is founded from a backup, add --anyway",
            "Press Play, and try again once you have played with a friend for a minute",
        );
        ensure!(
            cells == 0,
            "{cells} of the world's cells cannot go on without this folder's vote, which does not move with your key. {advice}"
        );
        if status.is_none() {
            return Ok(());
        }
        QUIT_FIRST
    };
    _ = writeln!(std::io::stderr(), "note: {note}");
    Ok(())
}

/// Whether a goodbye would find somebody to hand the world to. Only a cell that runs can take a vote over.
pub(crate) fn has_company(status: &protocol::Status) -> bool {
    let runs = |it: &protocol::Hosted| {
        it.coordinator.is_some()
            && !it.lacks_majority()
            && status.waiting.iter().all(|wait| !wait.cells.contains(&it.cell))
    };
    status.partners_up > 0
        && !status.disk_stalled
        && status.hosted.iter().filter(|it| it.voters.contains(&status.peer)).all(runs)
}

/// What `key export` has printed.
pub struct Exported {
    pub identity: Identity,
    pub luggage: Luggage,
}

impl std::str::FromStr for Exported {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let luggage = Luggage::find(text)?;
        // The key comes first, and only letters can make the text longer than a key's may be.
        let end = if luggage.count() > 0 { text.floor_char_boundary(MAX_PASTED) } else { text.len() };
        Ok(Self { identity: parse(&text[..end])?, luggage })
    }
}

impl Exported {
    /// The key comes last, since a folder that has one takes no other.
    pub fn save(&self, folder: &Folder) -> Result<(), store::Error> {
        self.luggage.put_down(folder)?;
        folder.save_identity(&self.identity)
    }
}

fn import(dir: &Path, key: &Exported) -> Result<String> {
    let folder = Folder::lock(dir)?;
    let used = [store::KEY_FILE, store::PROFILE_FILE, store::LOG_FILE].iter().any(|name| dir.join(name).exists());
    ensure!(!used, "{} already belongs to a player, whose key would be lost. Choose another --dir", dir.display());
    key.save(&folder)?;
    Ok(format!("Player {:.8} is ready. Carry on with: {}", key.identity.id(), command("join INVITE", dir)))
}

pub fn spell(identity: &Identity) -> String {
    KeyText::of(identity).0
}

pub fn parse(text: &str) -> Result<Identity> {
    KeyText(text.into()).identity().map_err(|why| match why {
        BadKey::Absent => anyhow!("{why}. Export it where you last played"),
        why => why.into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_survives_pasting_and_no_slip_makes_another_of_it() {
        let identity = Identity::from_secret([9; 32]);
        let text = spell(&identity);
        assert_eq!(parse(&format!(" {text}\r\n")).unwrap().id(), identity.id());
        for at in 0..text.len() {
            assert!(parse(&text[..at]).is_err());
            assert!(parse(&format!("{}7{}", &text[..at], &text[at + 1..])).is_err() || &text[at..=at] == "7");
        }
    }
}
