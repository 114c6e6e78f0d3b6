//! `driftmoor refound`: asking the friends, refusing what the player has not agreed to, and only then founding the successor.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, future, stream};
use game::Game;
use peer::backup::Survey;
use peer::cuts::Cut;
use peer::genesis::ROOT;
use peer::succession::{Collect, Holdings, Inheritance};
use protocol::Restored;
use store::{Folder, Profile, Seed};
use tokio::time::{Instant, sleep, timeout};
use wire::{Contact, Identity};

use super::{Old, moved_to, say_where};
use crate::Client;
use crate::backup::collect::{self, Collected};
use crate::backup::refound::{Leeway, Members, Refounding, SHUT_OUT};
use crate::backup::sources::Sources;
use crate::host::{Start, fresh_profile};
use crate::options::Options;
use crate::reports::successors;
use crate::words::reader::{self, Reader, Setting};
use crate::words::text::{Sheet, bytes};
use crate::{App, sockets};

/// For a peer that has just started to find its friends, even through the DHT.
const FIND_FRIENDS: Duration = Duration::from_secs(10);
/// For one that has been running for longer than that.
const LOOK_ROUND: Duration = Duration::from_secs(2);
/// In the folder, until the successor has been made of it.
const COLLECTED_FILE: &str = "collected-from-friends";
/// In a folder that has only a key, for as long: a data folder of the old world, from which to ask.
const VISITORS_DIR: &str = "visiting-friends";
/// For the root cell to be found, and to commit an entry.
const SIGN_OF_LIFE: Duration = Duration::from_secs(5);
/// For one that seems to have a coordinator.
const SLOW_ROOT: Duration = Duration::from_secs(25);
const ASK_AGAIN: Duration = Duration::from_millis(500);
/// So many friends are asked whether it answers them.
const MAX_ASKED: usize = 8;

/// The launcher knows the refusal by these words, and asks its player.
pub const STILL_RUNS: &str = "that world is still running. A successor tells all its players to leave it, and that cannot be \
    taken back";

/// What the player agrees to.
#[derive(Clone, Copy, clap::Args)]
pub struct Consent {
    // Gains a choice of successors; there is nothing to measure. Off, since two of them split the friends. Give it if
    // your copies are much the better. See journal/successor-worlds.md.
    /// Even if a friend has founded one already
    #[arg(long)]
    anyway: bool,
    #[command(flatten)]
    leeway: Leeway,
    // Gains a successor of a world that could go on; there is nothing to measure. Off, since every friend is then told
    // to leave that world, for good. Give it once they have agreed. See journal/bug-568-rehearsal.md.
    /// With --from, even if that world is running. To try a backup out, use `rehearse` instead
    #[arg(long)]
    even_if_running: bool,
}

struct Founding<'a> {
    game: &'static dyn Game,
    dir: &'a Path,
    identity: Identity,
    consent: Consent,
    /// The backups and folders that the player has named.
    from: &'a [PathBuf],
    /// Where the backup has moved on which the old world itself may still rest.
    moved: Option<PathBuf>,
    /// Otherwise the folder has only a key.
    holds_the_world: bool,
}

/// What asking the friends has shown.
struct Findings {
    collected: Collected,
    is_outdated: bool,
}

pub async fn refound(app: App, dir: &Path, from: &[PathBuf], consent: Consent, options: Options) -> Result<()> {
    let game = app.game;
    let moved = options.restore_from.clone().or(Options::in_folder(dir)?.restore_from);
    if !from.is_empty() && store::read_profile(dir, game)?.is_none() {
        let identity =
            store::read_identity(dir)?.with_context(|| format!("{} has no key. {}", dir.display(), no_avatar(dir)))?;
        let (lock, options) = (Folder::lock(dir)?, options.or(Options::in_folder(dir)?));
        let founding = Founding { game, dir, identity, consent, from, moved, holds_the_world: false };
        let visitors = dir.join(VISITORS_DIR);
        let visitor = founding.visitor(app, &visitors, options.clone())?;
        let refounding = founding.by_way_of(&visitor, options.name.as_deref().unwrap_or_default()).await?;
        drop((founding, lock));
        return visitor.hosting.moved_to(dir, options).run(Start::Refound(Box::new(refounding))).await;
    }
    let old = Old::open(app, dir, options)?;
    let founding = Founding { game, dir, identity: old.identity.clone(), consent, from, moved, holds_the_world: true };
    let report = founding.in_place_of(&old).await;
    old.go_on(report).await
}

/// Whether `refound` is still asking friends, in a folder that has only a key.
pub fn is_visiting(dir: &Path) -> bool {
    Folder::is_in_use(&dir.join(VISITORS_DIR))
}

fn no_avatar(dir: &Path) -> String {
    let advice = Reader::of(dir).either(
        "Bring it to an empty folder with `key import`, or play as a newcomer with `new --from`",
        "Paste that one, or choose a new avatar",
    );
    format!("A backup holds nobody's key, and only yours opens your avatar. {advice}")
}

/// Friends are asked too, since the root's only voter may be another machine with this key, to which this peer cannot talk.
async fn root_commits(client: &Client, friends: &[Contact]) -> Result<bool> {
    let (me, began) = (client.status().await?.peer, Instant::now());
    let ask = async |question| timeout(SIGN_OF_LIFE, client.collect(wire::encode(&question))).await.ok()?.ok();
    let runs_for = async |friend| {
        while began.elapsed() < SLOW_ROOT {
            match ask(Collect::SignOfLife(friend)).await.map(|it| wire::decode(&it)) {
                Some(Ok(false)) => sleep(ASK_AGAIN).await,
                answer => return answer == Some(Ok(true)),
            }
        }
        false
    };
    loop {
        let own = async { ask(Collect::Cut(ROOT, Cut::default())).await.is_some() };
        let theirs = FuturesUnordered::from_iter(friends.iter().take(MAX_ASKED).map(|&it| runs_for(it)));
        if stream::select(stream::once(own), theirs).any(future::ready).await {
            return Ok(true);
        }
        // A root that has a coordinator and other voters in reach is only slow.
        let (voters, is_led): (Vec<Contact>, bool) = collect::ask_own(client, Collect::Hosts(ROOT)).await?;
        if !is_led || voters.iter().all(|it| it.id == me) || began.elapsed() >= SLOW_ROOT {
            return Ok(false);
        }
        sleep(ASK_AGAIN).await;
    }
}

impl Founding<'_> {
    /// Returns the report.
    async fn in_place_of(self, old: &Old<'_>) -> Result<String> {
        let findings = self.ask_friends(old).await?;
        let (_loan, folder, profile) = old.borrow().await?;
        let mut refounding = self.decide(findings, &profile.name)?;
        let world = refounding.world_of(self.identity.id());
        let mut profile = Profile { rules: self.game.id(), ..moved_to(world, profile) };
        profile.invite.take_if(|_| !refounding.has_members());
        let addr = profile.advertise.or(sockets::reachable_at(profile.listen, &[])).unwrap_or(profile.listen);
        let (founder, mut sheet) = (Contact::new(self.identity.id(), addr), Sheet::default());
        if let Some(limit) = old.max_disk {
            self.ensure_room(refounding.room_needed(founder)?, limit)?;
        }
        let kept = folder.replace_world(&profile, |moved| {
            refounding.succeeds(moved);
            sheet.0 = refounding.write(folder.path(), &self.identity, &profile, founder, &old.marks)?;
            anyhow::Ok(())
        })?;
        say_where(&kept, &mut sheet);
        Ok(sheet.0)
    }

    fn ensure_room(&self, needed: u64, limit: u64) -> Result<()> {
        let collected = self.collected().metadata().map_or(0, |file| file.len());
        let both = store::taken_by_folder(self.dir).saturating_sub(collected) + needed;
        ensure!(
            both <= limit,
            "nothing was changed, since the old world is kept, and would take {} with its successor. Raise {} above that",
            bytes(both),
            Setting::MAX_DISK
        );
        Ok(())
    }

    /// Makes `dir` a folder of the old world that has no cell, but this key's place and friends.
    fn visitor<'a>(&self, app: App, dir: &'a Path, options: Options) -> Result<Old<'a>> {
        // A command that was killed may have left one.
        let _ = std::fs::remove_dir_all(dir);
        let (sources, inheritance) = self.read(None)?;
        let profile = &fresh_profile(self.game.id(), sources.all[0].world, None);
        let seed = Seed { identity: &self.identity, profile, records: inheritance.visitors_records(), mark: None };
        seed.write(Folder::lock(dir)?.path())?;
        // This machine may have another folder of that world and key, whose rollback guard must stay as it is.
        let own = Some(dir.join("guard"));
        Old::open(app, dir, Options { marks: own.clone(), state: own, ..options })
    }

    async fn by_way_of(&self, visitor: &Old<'_>, name: &str) -> Result<Refounding> {
        let findings = self.ask_friends(visitor).await?;
        visitor.borrow().await?;
        self.decide(findings, name)
    }

    async fn ask_friends(&self, old: &Old<'_>) -> Result<Findings> {
        // What can be refused is refused before the peer is disturbed.
        let (sources, inheritance) = self.read(None)?;
        let ask = async |client: Client| {
            let time = FIND_FRIENDS.saturating_sub(collect::uptime(&client).await?).max(LOOK_ROUND);
            let friends = collect::friends(&client, &inheritance.acquaintances(), Instant::now() + time).await?;
            self.read(None)?;
            let file = self.collected();
            let collecting = collect::collect(self.game, &client, friends.clone(), &sources.all, &file);
            let (collected, ()) =
                tokio::try_join!(collecting, self.refuse_a_running_world(&client, &friends, old.was_running))?;
            if let Some(lacks) = collected.lacks().filter(|_| !self.consent.leeway.partial) {
                let advice = "Try again once that is mended, or name that friend's backup with --from";
                bail!("nothing was changed, since a friend has not given all. {lacks} {advice}. {}", self.overrule());
            }
            self.read(Some(self.collected()))?;
            Ok(Findings { collected, is_outdated: client.status().await?.restored == Some(Restored::Outdated) })
        };
        old.ask_its_peer(Start::Visit { hosts: self.holds_the_world }, ask).await
    }

    /// One who founds from a backup may only mean to try it out, and may have no peer that shows how the world is.
    async fn refuse_a_running_world(&self, client: &Client, friends: &[Contact], was_running: bool) -> Result<()> {
        if self.from.is_empty() || self.consent.even_if_running || friends.is_empty() && !was_running {
            return Ok(());
        }
        let commits = root_commits(client, friends).await?;
        let is_stuck = self.holds_the_world && !client.status().await?.waiting.is_empty();
        let advice = "To try a backup out, run `driftmoor rehearse FILE`. To found a successor all the same, add --even-if-running";
        ensure!(!commits || is_stuck, "nothing was changed, since {STILL_RUNS}. {advice}");
        Ok(())
    }

    /// The peer has left by now. Its goodbye may have added to the copies, or brought an expulsion or a rival.
    fn decide(&self, Findings { collected, is_outdated }: Findings, name: &str) -> Result<Refounding> {
        let (mut sources, inheritance) = self.read(Some(self.collected()))?;
        sources.drop_the_unfinished(&collected.running)?;
        let sources = sources.completed(self.game, self.moved.as_deref())?;
        let members = Members::Kept(&self.identity, name, inheritance.into(), collected.inboxes.clone());
        let mut refounding = Refounding::of(self.game, sources, members, self.consent.leeway)?;
        let has_played = self.holds_the_world || refounding.knows(self.identity.id());
        ensure!(has_played, "this key never played in that world. {}", no_avatar(self.dir));
        ensure!(
            refounding.has_members() || self.consent.leeway.partial,
            "nothing was changed, since these copies do not show your place in the invitation tree. Your successor would have \
             none of the members, moderators or bans, and no friend would hear of it. Let a friend found it. {}",
            self.overrule()
        );
        if let Some(objection) = refounding.objection(self.from, self.consent.leeway) {
            bail!("{objection} {}", self.overrule());
        }
        (refounding.collected, refounding.is_outdated) = (Some(collected), is_outdated && self.holds_the_world);
        Ok(refounding)
    }

    /// Reads all sources afresh, and refuses if they show that this key is out, or a successor.
    fn read(&self, collected: Option<PathBuf>) -> Result<(Sources, Inheritance)> {
        let own = Some(if self.holds_the_world { self.dir.to_owned() } else { self.dir.join(VISITORS_DIR) });
        let own = own.filter(|dir| dir.join(store::PROFILE_FILE).exists());
        let paths = Vec::from_iter(own.iter().chain(self.from).cloned().chain(collected));
        let read = Sources::read(self.game, &paths, self.consent.leeway)?;
        let sources = &read.all;
        let (world, (own, others)) = (sources[0].world, sources.split_at(own.iter().len()));
        let inheritance = Inheritance::of(
            world,
            self.identity.id(),
            own.iter().flat_map(|it| it.own_records.clone()).collect(),
            std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
        );
        let inheritance = inheritance.with(others.iter().flat_map(|it| &it.own_records));
        ensure!(!inheritance.is_out(), SHUT_OUT);
        let first =
            inheritance.successors(&Default::default()).iter().position(|it| !it.is_rival && it.obstacle.is_none());
        if let Some(first) = first.filter(|_| !self.consent.anyway) {
            let survey = Survey::of(self.game, world, sources.iter().flat_map(|it| &it.snapshots))?;
            let holdings = Holdings::of(&survey, &sources[0].witnessed, self.identity.id());
            let (rival, reader) = (&inheritance.successors(&holdings)[first], Reader::of(self.dir));
            let rival = match self.holds_the_world {
                true => successors::with_advice(rival, &reader),
                false => format!("{} To go on there with this key, {}.", successors::describe(rival), reader.rejoin()),
            };
            bail!(
                "nothing was changed, since {rival}{}",
                reader.either(" To found another all the same, add --anyway", "")
            );
        }
        Ok((read, inheritance))
    }

    fn collected(&self) -> PathBuf {
        self.dir.join(COLLECTED_FILE)
    }

    fn overrule(&self) -> String {
        let in_launcher =
            format!("To do without, run `{}` in a terminal", reader::command("refound --partial", self.dir));
        let in_launcher =
            if self.holds_the_world { in_launcher } else { "Or join by a friend's invite with this key".into() };
        Reader::of(self.dir).either("To do without, add --partial".into(), in_launcher)
    }
}

impl Drop for Founding<'_> {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(self.collected());
        let _ = std::fs::remove_dir_all(self.dir.join(VISITORS_DIR));
    }
}
