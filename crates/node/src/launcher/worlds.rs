//! What a player can do with their worlds.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use client::Address;
use protocol::{Admission, Cause, Restored, Role, Status, Trouble};
use serde::{Deserialize, Serialize};
use store::Folder;
use tokio::process::Command;
use tokio::time::timeout;
use wire::Invite;

use super::Launcher;
use super::folders::{Number, Settings, Undo};
use super::parting;
use super::peers::{Life, becomes_free};
use super::successors::{NO_KEY, OWN_SUCCESSOR, REHEARSAL_OPTIONS, as_question};
use crate::Client;
use crate::backup::refound::losses_in;
use crate::backup::rehearsal_mark::{is_rehearsal, mark_as_rehearsal};
use crate::founder::VERDICT;
use crate::key::Exported;
use crate::picked_ports::PickedPorts;
use crate::reports::silence::Silence;
use crate::reports::status::{alarms, backup_troubles, stalled};
use crate::reports::{successors, updates, waiting};
use crate::sockets;
use crate::words::reader::{Reader, Setting};
use crate::words::text;

/// The page asks again soon.
const STATUS_WITHIN: Duration = Duration::from_secs(2);

/// A world, as the page lists it.
#[derive(Serialize)]
pub struct Listing {
    number: Number,
    folder: String,
    settings: Settings,
    life: Life,
    /// Why the folder cannot be used, or the peer has failed.
    trouble: Option<String>,
    /// The player has never got in, so it may be removed.
    is_unused: bool,
    /// The player has taken their avatar to another machine.
    has_moved: bool,
    /// It is a backup that is being tried out, and may be removed.
    is_rehearsal: bool,
    about: Option<About>,
    hosting: Option<Hosting>,
}

#[derive(Serialize)]
struct About {
    world: String,
    is_founder: bool,
    port: u16,
    /// Whose it is, if another player on this machine is in the same world.
    player: Option<String>,
}

#[derive(Serialize)]
struct Hosting {
    cells: usize,
    peers: u32,
    /// Whether friends can reach a founder.
    verdict: Option<String>,
    /// What a world that has just been founded from a backup lacks.
    losses: Vec<String>,
    /// Why the world does not let this player in.
    turned_away: Option<String>,
    waiting: Vec<String>,
    /// Who has yet to update.
    updates: Vec<String>,
    is_joining: bool,
    has_forked: bool,
    /// A stalled disk, alarms, and trouble with backups.
    problems: Vec<String>,
    unconfirmed: bool,
    restored: Option<Restored>,
    /// The id of each, what following would mean, whether it is a rival, and whether it can be followed.
    successors: Vec<(wire::Hash, String, bool, bool)>,
}

#[derive(Deserialize)]
pub struct NewWorld {
    origin: Origin,
    /// The player's.
    name: String,
    /// An exported key, whose avatar to play.
    key: Option<String>,
    /// Of the backup, as the player knows it.
    #[serde(default)]
    pub file_name: String,
    settings: Settings,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Origin {
    Found,
    Invite(String),
    /// The same, from a player who has been shown what its world lacks of one that it succeeds.
    Follow(String),
    /// An invite for another player on this machine, who gets a folder and an avatar of their own.
    #[serde(rename = "invite-as-newcomer")]
    InviteAsNewcomer(String),
    /// As `Invite`, but in a new folder even if one has this world and key.
    Afresh(String),
    /// The backup that was last uploaded.
    Backup,
    /// The same, for one who has no key for it.
    #[serde(rename = "backup-as-newcomer")]
    BackupAsNewcomer,
    /// The same as `Backup`, from a player who has been warned that its world may still be running.
    #[serde(rename = "backup-anyway")]
    BackupAnyway,
    /// The same backup, to try it out. Nobody is told.
    Rehearsal,
    /// The same, for one who has no key for it.
    #[serde(rename = "rehearsal-as-newcomer")]
    RehearsalAsNewcomer,
}

impl Launcher {
    pub async fn list(&self) -> Vec<Listing> {
        futures_util::future::join_all(self.folders.list().into_iter().map(|number| self.listing(number))).await
    }

    async fn listing(&self, number: Number) -> Listing {
        let (dir, life) = (self.folders.path(number), self.peers.life(number));
        let (profile, settings) = (store::read_profile(&dir, self.app.game), Settings::read(&dir));
        let trouble = (profile.as_ref().err().map(ToString::to_string))
            .or(settings.as_ref().err().map(|error| format!("{error:#}")))
            .or((life == Life::Failed).then(|| self.peers.last_words(number)));
        let is_shared = self.folders.players_beside(number, self.app.game).len() > 1;
        let player = self.folders.player(number);
        let about = profile.ok().flatten().map(|profile| About {
            world: format!("{:.8}", profile.world.id()),
            is_founder: player.is_some_and(|player| profile.world.is_founder(player)),
            port: profile.listen.port(),
            player: (player.filter(|_| is_shared))
                .map(|player| text::player(player, Some(profile.name.as_str()).filter(|name| !name.is_empty()))),
        });
        let hosting =
            if life == Life::Running { timeout(STATUS_WITHIN, self.hosting(number)).await.ok() } else { None };
        let (folder, settings) = (dir.display().to_string(), settings.unwrap_or_default());
        Listing {
            number,
            folder,
            settings,
            life,
            trouble,
            is_unused: parting::is_unused(&dir),
            has_moved: parting::has_moved(&dir),
            is_rehearsal: is_rehearsal(&dir),
            about,
            hosting: hosting.and_then(Result::ok),
        }
    }

    async fn hosting(&self, number: Number) -> Result<Hosting> {
        let dir = self.folders.path(number);
        let (status, output): (Status, _) = (Client::in_folder(&dir).await?.status().await?, self.peers.output(number));
        let is_turned_away = status.admission.is_turned_away();
        let silence = Silence::of(&status, &dir, self.app.game);
        let mut waiting = waiting::sentences(&status, silence, &Reader::Launcher);
        // Nothing waits until a player asks for their avatar, unless the peer has yet to be let in.
        if waiting.is_empty() && status.hosted.is_empty() && status.admission == Admission::Admitted {
            waiting.extend(silence.map(|it| it.sentence(&Reader::Launcher)));
        }
        if !waiting.is_empty() && status.successors.iter().any(|it| !it.is_rival) {
            waiting.push("Those for whom it waits may have gone on to the successor.".into());
        }
        Ok(Hosting {
            cells: status.hosted.len(),
            peers: status.partners.saturating_sub(status.partners_down),
            verdict: output.split("\n\n").find(|words| words.contains(VERDICT)).map(|it| it.replace('\n', " ")),
            losses: losses_in(&output),
            turned_away: is_turned_away.then(|| status.admission.to_string()),
            waiting,
            updates: updates::sentences(&status),
            has_forked: status.waiting.iter().any(|it| it.cause == Cause::TwoHistories)
                || status.alarms.iter().any(|it| it.trouble == Trouble::Forked),
            is_joining: matches!(status.admission, Admission::Applying { .. }),
            problems: alarms(&status, &Reader::Launcher)
                .chain(status.disk_stalled.then(|| stalled(&Reader::Launcher)))
                .chain(backup_troubles(&status))
                .collect(),
            unconfirmed: status.hosted.iter().any(|cell| cell.role == Role::Unconfirmed),
            restored: status.restored,
            successors: status
                .successors
                .iter()
                .map(|it| match (successors::describe(it), it.obstacle.is_none()) {
                    (words, true) if it.founder == status.peer => {
                        (it.world, format!("{words} {OWN_SUCCESSOR}"), it.is_rival, false)
                    }
                    (words, can_follow) => (it.world, words, it.is_rival, can_follow),
                })
                .collect(),
        })
    }

    /// Founds or joins. An invite to a world that the player is in already leads back to the same folder and avatar,
    /// unless it comes with another key.
    pub async fn add(&self, new: NewWorld) -> Result<Number> {
        let (_turn, game) = (self.turn.lock().await, self.app.game);
        let mut key = new.key.as_deref().map(str::parse::<Exported>).transpose()?;
        let (mut command, name) = (self.peers.command(), new.name.trim());
        match &new.origin {
            Origin::Found => _ = command.arg("new"),
            Origin::Invite(pasted) | Origin::Follow(pasted) | Origin::Afresh(pasted) => {
                let invite: Invite = pasted.parse()?;
                // Other users of the machine can read a command's arguments, but not its environment.
                command.arg("join").env("DRIFTMOOR_INVITE", invite.to_string());
                let (given, is_move) = (key.as_ref().map(|key| key.identity.id()), parting::is_for_a_move(pasted));
                let player = given.or(invite.maker().filter(|_| is_move));
                let known = self.folders.find(invite.world, game, player);
                let is_its_maker = given.or_else(|| self.folders.player(known?)) == invite.maker();
                ensure!(is_its_maker || !is_move, parting::NEEDS_ITS_KEY);
                if let Some(mut number) = known.or_else(|| self.folders.ancestor_of(&invite.world, game, player)) {
                    if player.is_none() {
                        number = self.folders.of_the_player(number, game, name)?;
                    }
                    parting::check_way_back(&self.folders.path(number), pasted, key.is_some())?;
                    if known.is_none() && !matches!(new.origin, Origin::Follow(_)) {
                        bail!(self.cost_of_following(number, &invite.world).await);
                    }
                    if !matches!(new.origin, Origin::Afresh(_)) {
                        return self.join_again(number, new.settings, key, name, &mut command).await.map(|()| number);
                    }
                    self.set_aside(number).await?;
                }
            }
            Origin::InviteAsNewcomer(pasted) => {
                ensure!(!parting::is_for_a_move(pasted), parting::NEEDS_ITS_KEY);
                command.arg("join").env("DRIFTMOOR_INVITE", pasted.parse::<Invite>()?.to_string());
            }
            Origin::BackupAsNewcomer => _ = command.args(["new", "--from"]).arg(self.upload()),
            Origin::Backup | Origin::BackupAnyway => {
                command.args(["refound", "--from"]).arg(self.upload());
                // A key that is given says who the player is, whichever folder has the world.
                let (number, own) = self.key_for_upload(key.is_none().then_some(name))?.unzip();
                key = key.or(own);
                ensure!(key.is_some(), NO_KEY);
                if matches!(new.origin, Origin::BackupAnyway) {
                    command.arg("--even-if-running");
                } else if let Some(number) = number {
                    self.refuse_to_succeed(number).await?;
                }
            }
            Origin::Rehearsal | Origin::RehearsalAsNewcomer => {
                command.args(["new", "--from"]).arg(self.upload()).args(REHEARSAL_OPTIONS);
                if key.is_none() && matches!(new.origin, Origin::Rehearsal) {
                    key = Some(self.key_for_upload(Some(name))?.context(NO_KEY)?.1);
                }
            }
        }
        let is_rehearsal = matches!(new.origin, Origin::Rehearsal | Origin::RehearsalAsNewcomer);
        command.arg(format!("--name={name}"));
        command.args(self.listen.filter(|_| !is_rehearsal).map(|addr| format!("--listen={addr}")));

        let number = self.folders.unused();
        let started = self.start_new(number, &new.settings, key, &mut command).await;
        let _ = std::fs::remove_file(self.upload());
        if started.is_err() && self.peers.life(number) != Life::Running && !self.folders.holds_a_world(number) {
            let _ = std::fs::remove_dir_all(self.folders.path(number));
        }
        started.map_err(as_question)?;
        if is_rehearsal {
            mark_as_rehearsal(&self.folders.path(number))?;
        }
        Ok(number)
    }

    /// What the form has left blank stays as it was. So do the card's title and name, unless this is surely its player.
    async fn join_again(
        &self,
        number: Number,
        mut chosen: Settings,
        key: Option<Exported>,
        name: &str,
        command: &mut Command,
    ) -> Result<()> {
        let dir = self.folders.path(number);
        let has_name = store::read_profile(&dir, self.app.game)?.is_some_and(|profile| profile.name == name);
        if has_name || key.is_some() || parting::is_unused(&dir) {
            command.arg(format!("--name={name}"));
        } else {
            chosen = chosen.without_title();
        }
        let settings = chosen.or(Settings::read(&dir)?);
        let start = async {
            if let Some(key) = key {
                key.luggage.put_down(&Folder::lock(&dir)?)?;
            }
            parting::coming_back(&dir, self.peers.start(number, &dir, command)).await
        };
        self.restart_with(number, &settings, start).await
    }

    /// A peer reads its settings when it starts. If `start` fails with these, the world goes on as it was.
    async fn restart_with(
        &self,
        number: Number,
        new: &Settings,
        start: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let dir = self.folders.path(number);
        new.config(&dir)?;
        let (undo, was_running) = (Undo::prepare(&dir, self.app.game)?, self.peers.life(number) == Life::Running);
        self.peers.stop(number).await;
        let write = || new.write(&Folder::lock(&dir)?, self.app.game);
        let started = match write() {
            Ok(()) => start.await,
            unwritten => unwritten,
        };
        if started.is_err() && self.peers.life(number) != Life::Running {
            let restored = undo.apply(&dir, self.app.game);
            if was_running {
                self.run(number).await?;
            }
            restored?;
        }
        started
    }

    /// Starts the world's peer. A port that the player never chose gives way to another program that has taken it.
    pub(super) async fn run(&self, number: Number) -> Result<()> {
        let (dir, mut command) = (self.folders.path(number), self.peers.command());
        command.arg("run");
        if let (Ok(Some(last)), Ok(settings)) = (store::read_profile(&dir, self.app.game), Settings::read(&dir)) {
            let is_forwarded = last.advertise.is_some() || last.discovery.host_name.is_some();
            let any_port = |setting: Setting, addr: SocketAddr| {
                let is_ours = PickedPorts::read(&dir).has(setting, addr) && !settings.has(setting);
                is_ours.then(|| format!("--{}={}", setting.name, SocketAddr::new(addr.ip(), 0)))
            };
            if !is_forwarded && !settings.has(Setting::ADVERTISE) && sockets::bind_for_peers(last.listen).is_err() {
                command.args(any_port(Setting::LISTEN, last.listen));
            }
            if TcpListener::bind(last.http).is_err() {
                command.args(any_port(Setting::HTTP, last.http));
            }
        }
        self.peers.start(number, &dir, &mut command).await
    }

    async fn start_new(
        &self,
        number: Number,
        settings: &Settings,
        key: Option<Exported>,
        command: &mut Command,
    ) -> Result<()> {
        let dir = self.folders.path(number);
        let folder = Folder::lock(&dir)?;
        settings.write(&folder, self.app.game)?;
        key.map_or(Ok(()), |key| key.save(&folder))?;
        drop(folder);
        self.peers.start(number, &dir, command).await
    }

    /// Hosts the world, unless a peer does so already, and returns the address of the game's page.
    pub async fn play(&self, number: Number) -> Result<String> {
        let (_turn, dir) = (self.turn.lock().await, self.folder(number)?);
        ensure!(!parting::has_moved(&dir), parting::HAS_MOVED);
        if self.peers.life(number) != Life::Running && becomes_free(&dir).await {
            self.run(number).await?;
        }
        Ok(Address::in_folder(&dir)?.page().await?)
    }

    /// A peer that is running says goodbye and comes back.
    pub async fn change(&self, number: Number, settings: Settings) -> Result<()> {
        let (_turn, _) = (self.turn.lock().await, self.folder(number)?);
        let was_running = self.peers.life(number) == Life::Running;
        self.restart_with(number, &settings, async { if was_running { self.run(number).await } else { Ok(()) } }).await
    }

    pub fn folder(&self, number: Number) -> Result<PathBuf> {
        ensure!(self.folders.holds_a_world(number), "there is no such world. Reload the page");
        Ok(self.folders.path(number))
    }

    pub fn upload(&self) -> PathBuf {
        self.folders.own().join("uploaded.backup")
    }

    pub fn download(&self, Number(number): Number) -> PathBuf {
        self.folders.own().join(format!("world-{number}.backup"))
    }
}
