//! A folder goes on in a successor, whether or not its peer is running: `driftmoor follow`, and the steps that `refound` shares.

pub mod founding;
pub mod rehearsal;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use peer::backup::Survey;
use peer::succession::{Holdings, Inheritance};
use protocol::Successor;
use store::{Folder, Loan, Marks, Profile, Source};
use tokio::time::{Instant, sleep, timeout};
use wire::{Hash, Identity, Invite, World};

use crate::App;
use crate::Client;
use crate::backup::refound::write_log;
use crate::host::Hosting;
use crate::host::Start;
use crate::options::Options;
use crate::reports::successors;
use crate::words::output::print;
use crate::words::reader::{self, Reader, Setting, no_key, no_world};
use crate::words::text::{Sheet, wrap};

const HEAR_NEWS: Duration = Duration::from_secs(15);
/// Longer than the longest goodbye.
const PEER_WITHIN: Duration = Duration::from_secs(30);
const GLANCE: Duration = Duration::from_millis(100);

const RULINGS_STAY: &str = "Following brings no ban, expulsion or takeover along. `driftmoor bans` lists any that the successor \
    lacks, to you and to its founder and moderators, and `driftmoor renew` makes them hold there.";

/// A folder that holds a world, and its player.
struct Old<'a> {
    pub app: App,
    pub dir: &'a Path,
    pub world: World,
    pub identity: Identity,
    pub marks: Marks,
    /// A running peer may have been started with another.
    pub max_disk: Option<u64>,
    pub was_running: bool,
    pub hosting: Hosting,
}

/// `chosen` is the beginning of a successor's id.
pub async fn follow(app: App, dir: &Path, chosen: Option<&str>, options: Options) -> Result<()> {
    let old = Old::open(app, dir, options)?;
    let is_chosen = |it: &Successor| it.world.to_string().starts_with(&chosen.unwrap_or_default().to_lowercase());
    let mut known = old.successors()?.1;
    if !known.iter().any(is_chosen) {
        let listen = async |client| news(&client, is_chosen).await;
        known = old.ask_its_peer(Start::Visit { hosts: true }, listen).await?;
    } else if old.was_running {
        // Its disk may be some seconds behind what it has shown its player.
        let mut shown = old.client().await?.status().await?.successors;
        known.retain(|stored| shown.iter().all(|it| it.world != stored.world));
        shown.append(&mut known);
        known = shown;
    }
    let all = Vec::from_iter(known.iter().map(successors::describe)).join(" ");
    let (open, closed): (Vec<_>, Vec<_>) =
        known.iter().filter(|it| is_chosen(it)).partition(|it| it.obstacle.is_none());
    let id = match (&open[..], &closed[..]) {
        ([only], _) | ([], [only, ..]) => old.check_way_to(only).map(|()| only.world)?,
        _ if known.is_empty() => bail!(
            "this peer has heard of no successor. Try again while a friend plays in it, or ask for an invite and give that to \
             `driftmoor join`, which keeps your avatar too"
        ),
        _ => bail!("name the world to follow, as in `driftmoor follow {:.8}`. {all}", known[0].world),
    };

    let report = move_to(&old, id).await;
    old.go_on(report).await
}

/// Returns the report.
async fn move_to(old: &Old<'_>, id: Hash) -> Result<String> {
    let (_loan, folder, profile) = old.borrow().await?;
    // The goodbye may have added to the copies, or brought an expulsion or a rival's last player.
    let (inheritance, known) = old.successors()?;
    let found = inheritance.successor(id).zip(known.iter().find(|it| it.world == id));
    let (world, successor) = found.context(match inheritance.has_heard_of(id) {
        true => "nothing was changed, since that successor's founder has been expelled or banned",
        false => "nothing was changed, since that successor's players have just left it. `driftmoor status` says what is left",
    })?;
    old.check_way_to(successor)?;
    let mut sheet = Sheet::default();
    sheet.section("Followed", wrap(&successors::describe(successor)));
    old.enter(&folder, &inheritance, moved_to(world, profile), &mut sheet)?;
    Ok(sheet.0)
}

/// The successors that a running peer knows of, once it has had time to hear of the one that `is_awaited`.
pub async fn news(client: &Client, is_awaited: impl Fn(&Successor) -> bool) -> Result<Vec<Successor>> {
    let began = Instant::now();
    loop {
        let known = client.status().await?.successors;
        if known.iter().any(&is_awaited) || began.elapsed() >= HEAR_NEWS {
            return Ok(known);
        }
        sleep(GLANCE).await;
    }
}

/// How `join` starts. An invite to a successor of the folder's world moves the folder there. One to a world that it has left
/// does nothing, since a service may give the same invite at each start.
///
/// `old_folder` finds the one of this user's usual folders that holds a world's ancestor.
pub async fn before_joining(
    app: App,
    dir: &Path,
    invite: Invite,
    options: &Options,
    old_folder: impl FnOnce(&World) -> Option<PathBuf>,
) -> Result<Start> {
    let is_elsewhere = store::read_profile(dir, app.game)?.is_some_and(|profile| profile.world != invite.world);
    if is_elsewhere && store::has_left(dir, &invite.world) {
        return Ok(Start::Run);
    }
    if is_elsewhere && invite.world.ancestor.is_some() && app.game.opens(invite.rules).is_ok() {
        let old = Old::open(app, dir, options.clone())?;
        if !old.was_running && old.successors()?.0.leads_to(&invite.world) {
            let ((_loan, folder, profile), (inheritance, known)) = (old.borrow().await?, old.successors()?);
            let news = known.iter().find(|it| it.world == invite.world.id());
            if inheritance.may_prevail_over(&invite.world) {
                old.check_that_nothing_is_stranded(&invite.world, news)?;
            }
            let mut profile = moved_to(invite.world, profile);
            if !inheritance.is_member_of(&invite.world) {
                profile.invite = Some(invite.clone());
            }
            let (mut sheet, words) = (Sheet::default(), "succeeds this folder's, so you play there with the same key.");
            sheet.section("Followed", wrap(&format!("The invite's world {:.8} {words}", invite.world.id())));
            sheet.section("", news.into_iter().flat_map(|it| wrap(&successors::describe(it))));
            old.enter(&folder, &inheritance, profile, &mut sheet)?;
            print(&sheet.0);
        }
    }
    if invite.world.ancestor.is_some()
        && store::read_profile(dir, app.game)?.is_none()
        && store::read_identity(dir)?.is_none()
    {
        bring_the_old_key(old_folder(&invite.world), dir, &invite)?;
    }
    Ok(Start::Join(Box::new(invite)))
}

/// From the folder that holds the invite's ancestor, if there is one.
fn bring_the_old_key(old: Option<PathBuf>, dir: &Path, invite: &Invite) -> Result<()> {
    let key = old.as_ref().and_then(|old| store::read_identity(old).ok()?).filter(|it| Some(it.id()) != invite.maker());
    let words = match old.zip(key) {
        Some((old, key)) => {
            Folder::lock(dir)?.save_identity(&key)?;
            format!("You keep the one that you had in {}, whose world this one succeeds.", old.display())
        }
        None => {
            "You play as a newcomer. This world succeeds another: if you played there, join in that world's folder \
                 instead, or bring its key with `driftmoor key import`."
                .into()
        }
    };
    let mut sheet = Sheet::default();
    sheet.section("Avatar", wrap(&words));
    print(&sheet.0);
    Ok(())
}

/// A peer that loses its log gets its lineage back with the invite that it came by, in the successor too.
fn moved_to(world: World, profile: Profile) -> Profile {
    Profile { world, invite: profile.invite.map(|invite| Invite { world, ..invite }), ..profile }
}

impl<'a> Old<'a> {
    pub fn open(app: App, dir: &'a Path, options: Options) -> Result<Self> {
        let world = store::read_profile(dir, app.game)?.with_context(|| no_world(dir))?.world;
        let identity = store::read_identity(dir)?.with_context(|| no_key(dir))?;
        let was_running = Folder::is_in_use(dir);
        if !was_running {
            Folder::lock(dir)?.settle_succession()?;
        }
        let Options { marks, max_disk, .. } = options.clone().or(Options::in_folder(dir)?);
        let (marks, max_disk) = (marks.map_or_else(Marks::default, Marks::Dir), max_disk.map(|size| size.0));
        Ok(Self { app, dir, world, identity, marks, max_disk, was_running, hosting: Hosting::new(app, dir, options) })
    }

    /// With the successors that the folder knows of.
    fn successors(&self) -> Result<(Inheritance, Vec<Successor>)> {
        let own = Source::salvage(self.dir, self.app.game)?;
        let inheritance = Inheritance::of(
            self.world,
            self.identity.id(),
            own.own_records,
            std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
        );
        let survey = Survey::of(self.app.game, self.world, &own.snapshots)?;
        let known = inheritance.successors(&Holdings::of(&survey, &own.witnessed, self.identity.id()));
        Ok((inheritance, known))
    }

    fn check_way_to(&self, successor: &Successor) -> Result<()> {
        let reader = Reader::of(self.dir);
        ensure!(successor.obstacle.is_none(), "nothing was changed. {}", successors::with_advice(successor, &reader));
        // Its founder would come back without the log, which may be the only one.
        if let Some(kept) =
            store::kept_world(self.dir, successor.world).filter(|_| successor.founder == self.identity.id())
        {
            bail!(
                "nothing was changed, since you founded that successor and left it, and following brings no cell back. To go \
                 on from what you had there, quit this peer and run `{}`",
                reader::command("refound --anyway", &kept)
            );
        }
        Ok(())
    }

    /// The players of a rival that gives way may be coming here, so one whose votes this world needs must not go there.
    fn check_that_nothing_is_stranded(&self, rival: &World, news: Option<&Successor>) -> Result<()> {
        let records = store::read_whole(self.dir).map(|all| Vec::from_iter(all.0)).unwrap_or_default();
        if !peer::stored::is_only_copy(&records) && peer::stored::cells_that_depend_on(&records) == 0 {
            return Ok(());
        }
        if let Some(news) = news {
            self.check_way_to(news)?;
        }
        let which = match [rival, &self.world].iter().all(|it| it.date().is_some()) {
            true => "Yours was founded first, so it is the one that goes on: give them your invite instead.",
            false => {
                "Your peers must meet to tell which goes on, so run yours while they play, and see `driftmoor status`."
            }
        };
        bail!(
            "nothing was changed, since that invite is to another successor of the same world, and yours would stop without \
             you. {which} If you all prefer theirs, have one of them run `refound --anyway`, and follow that"
        )
    }

    /// If none is running, one is started, which runs until the folder is [borrowed](Self::borrow).
    pub async fn ask_its_peer<T>(&self, start: Start, ask: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
        if self.was_running {
            return ask(self.client().await?).await;
        }
        let asking = async {
            self.hosting.has_started().await;
            ask(self.client().await?).await
        };
        let answer = tokio::select! {
            answer = asking => answer,
            ended = self.hosting.run_once(start) => return ended.and_then(|()| bail!("nothing was changed")),
        };
        if answer.is_err() {
            // It may have been given votes, so it must say goodbye.
            let _ = self.borrow().await;
        }
        answer
    }

    async fn client(&self) -> Result<Client> {
        let connected = async {
            loop {
                match Client::in_folder(self.dir).await {
                    Ok(client) => return client,
                    Err(_) => sleep(GLANCE).await,
                }
            }
        };
        let advice = "the folder's peer does not answer. If it runs in a container, give the command there";
        timeout(PEER_WITHIN, connected).await.ok().context(advice)
    }

    pub async fn borrow(&self) -> Result<(Loan, Folder, Profile)> {
        let (loan, began) = (Loan::request(self.dir)?, Instant::now());
        while Folder::is_in_use(self.dir) && began.elapsed() < PEER_WITHIN {
            sleep(GLANCE).await;
        }
        let folder = Folder::lock(self.dir)?;
        folder.settle_succession()?;
        let profile = store::read_profile(self.dir, self.app.game)?.filter(|profile| profile.world == self.world);
        Ok((loan, folder, profile.context("this folder has just gone on to a successor, by another command")?))
    }

    /// Without room, a follower gets no seat in the heavy cells, which stop whenever the founder is away.
    fn check_room_to_follow(&self) -> Result<()> {
        let Some(limit) = self.max_disk else { return Ok(()) };
        let needed = store::limit_to_follow(self.dir);
        ensure!(
            needed <= limit,
            "nothing was changed, since the old world is kept, and would leave too little room to host its successor. Raise \
             {} to {}MB. You can lower it again once you have followed, and deleted {}",
            Reader::of(self.dir).name(Setting::MAX_DISK),
            // One more, for what is played until then.
            needed.div_ceil(1_000_000) + 1,
            self.dir.join(store::ANCESTORS_DIR).display()
        );
        Ok(())
    }

    /// Makes the folder that of a follower, who hosts nothing yet.
    fn enter(&self, folder: &Folder, inheritance: &Inheritance, profile: Profile, sheet: &mut Sheet) -> Result<()> {
        self.check_room_to_follow()?;
        let (records, profile) = (inheritance.follow(&profile.world), Profile { rules: self.app.game.id(), ..profile });
        let write = |_: &Path| write_log(folder.path(), &self.identity, &profile, records, &self.marks);
        sheet.section("Rulings", wrap(RULINGS_STAY).into_iter().filter(|_| inheritance.has_rulings()));
        folder.replace_world(&profile, write).map(|kept| say_where(&kept, sheet))
    }

    /// A peer that was running comes back by itself. Otherwise this process is the peer.
    pub async fn go_on(self, report: Result<String>) -> Result<()> {
        if report.is_err() && self.was_running && !Folder::is_in_use(self.dir) {
            // Until it is back, the next command would take it for stopped, and host in its place.
            let _ = self.client().await;
        }
        print(&report?);
        print("");
        if !self.was_running {
            return self.hosting.run(Start::Run).await;
        }
        let world = self.client().await?.world().id;
        print(&format!("The running peer now hosts world {world:.8}, and has printed the address at which to play."));
        Ok(())
    }
}

fn say_where(kept: &Path, sheet: &mut Sheet) {
    sheet.section(
        "Old world",
        ["Nothing of it was erased. It is now the data folder".into(), kept.display().to_string()],
    );
}
