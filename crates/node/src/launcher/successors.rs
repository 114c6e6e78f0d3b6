//! Founding a successor, following one, finding the avatar for it, and trying a backup out.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use game::Game;
use peer::succession::Inheritance;
use serde::Deserialize;
use store::Source;
use wire::{Hash, PeerId, World};

use super::Launcher;
use super::folders::{Folders, Number};
use super::peers::{Life, Output, becomes_free};
use crate::Client;
use crate::http::luggage::Luggage;
use crate::key::Exported;
use crate::reports::successors::describe;
use crate::succession::founding::STILL_RUNS;
use crate::succession::news;

/// What a backup that is being tried out is founded with. It calls nobody, and nobody can call it.
pub const REHEARSAL_OPTIONS: [&str; 5] = ["--local", "--partial", "--listen=127.0.0.1:0", "--dht=off", "--lan=off"];

pub const NO_KEY: &str = "this machine has no key for that world, and a backup holds none. Under “Avatar”, choose “One from \
    another machine” and paste your secret key to get your avatar back, or choose a new avatar";

pub const OWN_SUCCESSOR: &str = "You founded it yourself, from another folder, and following brings none of its islands here. \
    Play on that folder's card, or on that machine. If the folder is gone, join with an invite from a friend who plays there.";

const NO_NEWS: &str = "It was made from copies, and no word has come of how old they were. Whatever has been played since is \
    not there: your later items, buildings and words, or even your avatar.";

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Step {
    Refound,
    Follow(Hash),
}

/// An invite would replace a world with its successor. These words say what that leaves behind, and the player must choose.
#[derive(Debug)]
pub struct WouldFollow(String);

impl std::fmt::Display for WouldFollow {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

/// A successor of a world that may still be played in needs the player's consent.
#[derive(Debug)]
pub struct WouldSucceed(&'static str);

impl std::fmt::Display for WouldSucceed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.0)
    }
}

/// The same, if that is why `refound` has failed.
pub(super) fn as_question(error: anyhow::Error) -> anyhow::Error {
    let words = "That world is still running: friends are playing in it, or hosting it.";
    if error.to_string().contains(STILL_RUNS) { anyhow::anyhow!(WouldSucceed(words)) } else { error }
}

impl Launcher {
    /// The player's key in the world of the uploaded backup, if a folder here has it. `name` chooses among several.
    pub(super) fn key_for_upload(&self, name: Option<&str>) -> Result<Option<(Number, Exported)>> {
        let (game, world) = (self.app.game, Source::open(&self.upload(), self.app.game)?.world);
        let mut found = self.folders.find(world, game, None);
        if let Some((first, name)) = found.zip(name) {
            found = Some(self.folders.of_the_player(first, game, name)?);
        }
        Ok(found.and_then(|number| {
            let old = self.folders.path(number);
            let identity = store::read_identity(&old).ok()??;
            Some((number, Exported { identity, luggage: Luggage::pack(&old, Some(world.seed)) }))
        }))
    }

    /// It is asked before any friend is, since a second peer with that folder's key would disturb the world.
    pub(super) async fn refuse_to_succeed(&self, number: Number) -> Result<()> {
        if self.peers.life(number) != Life::Running {
            bail!(WouldSucceed("You have that world on this machine, and it may still open."));
        }
        let status = Client::in_folder(&self.folders.path(number)).await?.status().await?;
        ensure!(
            !status.waiting.is_empty() || status.restored.is_some(),
            WouldSucceed("That world is still running, on this machine.")
        );
        Ok(())
    }

    /// Only the successor's own news says what it lacks, so the old world is hosted until that comes. The caller has the turn.
    pub(super) async fn cost_of_following(&self, number: Number, successor: &World) -> WouldFollow {
        let (dir, id) = (self.folders.path(number), successor.id());
        let is_stopped = self.peers.life(number) != Life::Running && becomes_free(&dir).await;
        let listen = async {
            if is_stopped {
                self.run(number).await?;
            }
            news(&Client::in_folder(&dir).await?, |it| it.world == id).await
        };
        let known = listen.await.unwrap_or_default();
        if is_stopped {
            self.peers.stop(number).await;
        }
        WouldFollow(known.iter().find(|it| it.world == id).map_or(NO_NEWS.into(), describe))
    }

    /// The world's peer moves to the successor, so its card leads there from now on.
    pub async fn succeed(&self, number: Number, step: Step) -> Result<Output> {
        self.play(number).await?;
        let (_turn, dir) = (self.turn.lock().await, self.folder(number)?);
        // If the peer has failed meanwhile, the command is not to host in its place.
        match step {
            Step::Refound => self.peers.ask(&dir, &["refound", "--leave-with-input"]).await,
            Step::Follow(world) => self.peers.ask(&dir, &["follow", &world.to_string(), "--leave-with-input"]).await,
        }
    }
}

impl Folders {
    /// The latest that holds a world which this one succeeds, and this player's key if one is named.
    pub fn ancestor_of(&self, world: &World, game: &dyn Game, player: Option<PeerId>) -> Option<Number> {
        let generation = |number| {
            let (dir, own) = (self.path(number), self.player(number).filter(|own| player.is_none_or(|it| it == *own))?);
            let old = store::read_profile(&dir, game).ok()?.filter(|old| old.world.seed == world.seed)?.world;
            let inheritance = Inheritance::of(
                old,
                own,
                Source::salvage(&dir, game).ok()?.own_records,
                std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
            );
            inheritance.leads_to(world).then_some((old.generation, number))
        };
        self.list().into_iter().filter_map(generation).max().map(|(_, number)| number)
    }
}

/// The same, among the folders of a launcher whose `first` this is.
pub fn ancestors_folder(first: &Path, game: &dyn Game, world: &World) -> Option<PathBuf> {
    let folders = Folders::beside(first).ok()?;
    folders.ancestor_of(world, game, None).map(|number| folders.path(number))
}
