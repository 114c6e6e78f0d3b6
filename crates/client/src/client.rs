use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, SystemTime};

use protocol::{
    BanList, Dialect, Expellee, FREE_IDS, Forecast, Inbox, Invitation, InviteOptions, MAX_REQUEST, Moderation, Outcome,
    Progress, Refusal, Reply, ReplyIn, Request, RequestIn, Status, Tag, WorldInfo,
};
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use wire::{ActionId, Bytes, CellId, Hash, PlayerId};

use crate::session::{Command, PATIENCE, Session, Target, Ticket};
use crate::{Address, Error, Sight};

/// The longest that a first action waits to learn which ids are taken. After that the clock alone must do.
const FIRST_LOOK: Duration = Duration::from_secs(1);
/// Between retries of an action whose outcome is unknown.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// Clients that count on from one id would all choose the same, so each skips up to this many.
const SCATTER: u64 = 1 << 16;
/// Requests that wait for a connection, and replies that wait for a slow reader of [`Client::news`].
const QUEUE: usize = 256;
/// As many as fit in [`MAX_REQUEST`].
const KEYS_AT_ONCE: usize = 3000;

/// A player's hands and eyes. Clones share one connection, which is made again whenever it ends or goes silent.
#[derive(Clone)]
pub struct Client<D: Dialect> {
    player: PlayerId,
    world: WorldInfo,
    commands: mpsc::Sender<Command<D>>,
    sight: watch::Receiver<Sight<D>>,
    news: broadcast::Sender<ReplyIn<D>>,
    /// Tells this client's actions from another's that have the same ids.
    nonce: u64,
    /// The last id that this client has chosen, and the highest that it knows to be taken.
    last_action: Arc<AtomicU64>,
    known_action: Arc<AtomicU64>,
    last_tag: Arc<AtomicU32>,
}

impl<D: Dialect> Client<D> {
    /// Connects to the peer that is running in a data folder.
    pub async fn in_folder(folder: impl Into<PathBuf>) -> Result<Self, Error> {
        Self::start(Target::Folder(folder.into())).await
    }

    pub async fn at(address: Address) -> Result<Self, Error> {
        Self::start(Target::Fixed(address, None)).await
    }

    /// Plays through a door, with no peer. It logs in once, and goes on through another door if that one vanishes.
    pub async fn visiting(visit: crate::Visit) -> Result<Self, Error> {
        Self::start(Target::Doors(Box::new(visit.reloaded()))).await
    }

    async fn start(mut target: Target) -> Result<Self, Error> {
        let connection = target.open::<D>().await?;
        let (player, world) = (connection.player, connection.world);
        let (commands, inbox) = mpsc::channel(QUEUE);
        let (seeing, sight) = watch::channel(Sight::default());
        let news = broadcast::Sender::new(QUEUE);
        let session = Session {
            target,
            commands: inbox,
            sight: seeing,
            news: news.clone(),
            subscribed: false,
            unanswered: Default::default(),
            reposted: Default::default(),
        };
        tokio::spawn(session.run(connection));
        let nonce = RandomState::new().hash_one(SystemTime::now());
        let (last_action, known_action, last_tag) = Default::default();
        Ok(Self { player, world, commands, sight, news, nonce, last_action, known_action, last_tag })
    }

    pub fn player(&self) -> PlayerId {
        self.player
    }

    pub fn world(&self) -> WorldInfo {
        self.world
    }

    /// Subscribes, if that has not been done. What it shows of a cell never goes backward.
    pub async fn watch(&self) -> watch::Receiver<Sight<D>> {
        let _ = self.commands.send(Command::Subscribe).await;
        self.sight.clone()
    }

    /// Subscribes, and gives each of the subscription's replies from now on, once [`watch`](Self::watch) shows it.
    pub async fn news(&self) -> broadcast::Receiver<ReplyIn<D>> {
        let news = self.news.subscribe();
        self.watch().await;
        news
    }

    /// The player's scene, as soon as there is one.
    pub async fn scene(&self) -> D::Scene {
        self.until(|_| true).await
    }

    /// Waits, without a limit, for the player's scene to be as `wanted`.
    pub async fn until(&self, mut wanted: impl FnMut(&D::Scene) -> bool) -> D::Scene {
        let mut sight = self.watch().await;
        let found = sight.wait_for(|sight| sight.in_play().is_some_and(&mut wanted)).await;
        found.ok().and_then(|sight| sight.scene.clone()).expect("the session runs as long as any client")
    }

    /// Acts, at most once, and answers within 15 seconds.
    pub async fn act(&self, action: D::Action) -> Outcome<D::Breach> {
        self.act_within(PATIENCE, action).await
    }

    /// Acts, at most once, and retries for as long as the outcome is unknown and `patience` lasts.
    pub async fn act_within(&self, patience: Duration, action: D::Action) -> Outcome<D::Breach> {
        self.act_in(None, patience, action).await
    }

    /// The same, but with a `cell` it is refused if the avatar is in another by then.
    pub async fn act_in(&self, cell: Option<CellId>, patience: Duration, action: D::Action) -> Outcome<D::Breach> {
        let mut so_far = Outcome::Unknown;
        let settle = async {
            // Earlier ids may have come from a clock that was ahead of ours, and an id far below them is never applied.
            if self.last_action.load(Relaxed) == 0 && self.sight.borrow().scene.is_none() {
                let _ = timeout(FIRST_LOOK, self.learn_last_action()).await;
            }
            let (mut id, mut retry) = (self.next_action(), false);
            loop {
                so_far = Outcome::Unknown;
                let request = Request::Act { id, action: action.clone(), retry, nonce: Some(self.nonce), cell };
                match self.ask(Ticket::Action(id), request).await {
                    Ok(Reply::Outcome { outcome: taken @ Outcome::Refused { why: Refusal::IdTaken }, .. }) => {
                        so_far = taken;
                        self.learn_last_action().await;
                        // Under a new id it would land after an action that was asked for later.
                        if self.last_action.load(Relaxed) != id.0 {
                            return Outcome::Refused { why: Refusal::Overtaken };
                        }
                        self.known_action.fetch_max(id.0 + 1, Relaxed);
                        (id, retry) = (self.next_action(), false);
                    }
                    Ok(Reply::Outcome { outcome, .. }) if !matches!(outcome, Outcome::Unknown) => return outcome,
                    Err(Error::Declined(_)) => return Outcome::Unknown,
                    _ => {
                        retry = true;
                        sleep(RETRY_AFTER).await;
                    }
                }
            }
        };
        let outcome = timeout(patience, settle).await;
        outcome.unwrap_or(so_far)
    }

    async fn learn_last_action(&self) {
        if let Ok(scene) = self.look().await {
            self.known_action.fetch_max(scene.last_action().0, Relaxed);
        }
    }

    /// The time in microseconds, so that a player's clients seldom choose the same, unless that has been passed.
    fn next_action(&self) -> ActionId {
        let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64);
        let now = if now < FREE_IDS { now } else { 0 };
        let shown = self.sight.borrow().scene.as_ref().map_or(0, |scene| scene.last_action().0);
        let known = shown.max(self.known_action.load(Relaxed));
        let is_anothers = known > now.max(self.last_action.load(Relaxed));
        let skip = if is_anothers { RandomState::new().hash_one(known) % SCATTER } else { 0 };
        self.last_action.fetch_max(now.max(known + skip), Relaxed);
        ActionId(self.last_action.fetch_add(1, Relaxed)).next()
    }

    /// The player's cell as it is now. Unless it is marked stale, it shows every action saved so far.
    pub async fn look(&self) -> Result<D::Scene, Error> {
        let Reply::Look { scene, .. } = self.question(|tag| Request::Look { tag }).await? else { return Err(amiss()) };
        Ok(*scene)
    }

    /// A cell from afar, or with `None`, the one that takes this player's post.
    pub async fn peek(&self, cell: Option<CellId>) -> Result<D::Scene, Error> {
        let reply = self.question(|tag| Request::Peek { tag, cell }).await?;
        let Reply::Peek { scene, .. } = reply else { return Err(amiss()) };
        Ok(*scene)
    }

    /// The cell that takes this player's post. Unlike a `peek`, it counts letters as shown only up to these writers and dates.
    pub async fn mailbox(&self, shown: Vec<(PlayerId, u64)>) -> Result<D::Scene, Error> {
        let reply = self.question(|tag| Request::Mailbox { tag, shown }).await?;
        let Reply::Peek { scene, .. } = reply else { return Err(amiss()) };
        Ok(*scene)
    }

    /// Sends an action to a player who may be anywhere. It is saved unless a breach is named.
    pub async fn post(&self, to: PlayerId, action: D::Action) -> Result<Option<D::Breach>, Error> {
        let reply = self.question(|tag| Request::Post { tag, to, action, nonce: self.nonce_of(tag) }).await?;
        let Reply::Posted { breach, .. } = reply else { return Err(amiss()) };
        Ok(breach)
    }

    /// Everything that a cell holds.
    pub async fn audit(&self, cell: CellId) -> Result<D::Audit, Error> {
        let reply = self.question(|tag| Request::Audit { tag, cell }).await?;
        let Reply::Audit { audit, .. } = reply else { return Err(amiss()) };
        Ok(*audit)
    }

    /// A cell as it is now, encoded for a backup.
    pub async fn snapshot(&self, cell: CellId) -> Result<Bytes, Error> {
        data_of(self.question(|tag| Request::Snapshot { tag, cell }).await?)
    }

    /// How far each cell of a small world has got, encoded for the peer's own copies.
    pub async fn changes(&self) -> Result<Bytes, Error> {
        data_of(self.question(|tag| Request::Changes { tag }).await?)
    }

    /// What brings such a copy up to date.
    pub async fn copy(&self, cell: CellId, have: Bytes) -> Result<Bytes, Error> {
        data_of(self.question(|tag| Request::Copy { tag, cell, have: wire::Data(have) }).await?)
    }

    /// For a successor: who is online, and what one of them has.
    pub async fn collect(&self, what: Bytes) -> Result<Bytes, Error> {
        data_of(self.question(|tag| Request::Collect { tag, what: wire::Data(what) }).await?)
    }

    /// One of a cell's chunks.
    pub async fn read(&self, cell: CellId, hash: Hash) -> Result<Bytes, Error> {
        data_of(self.question(|tag| Request::Read { tag, cell, hash }).await?)
    }

    pub async fn status(&self) -> Result<Status, Error> {
        let reply = self.question(|tag| Request::Status { tag }).await?;
        let Reply::Status { status, .. } = reply else { return Err(amiss()) };
        Ok(*status)
    }

    /// A new invite, without limits.
    pub async fn invite(&self) -> Result<String, Error> {
        self.invite_with(InviteOptions::default()).await
    }

    pub async fn invite_with(&self, options: InviteOptions) -> Result<String, Error> {
        let reply = self.question(|tag| Request::Invite { tag, options }).await?;
        let Reply::Invite { invite, .. } = reply else { return Err(amiss()) };
        Ok(invite)
    }

    /// A player's invites, and whether those are known to be all.
    pub async fn invitations(&self, maker: PlayerId) -> Result<(Vec<Invitation>, bool), Error> {
        let reply = self.question(|tag| Request::Invitations { tag, maker }).await?;
        let Reply::Invitations { invites, is_complete, .. } = reply else { return Err(amiss()) };
        Ok((invites, is_complete))
    }

    pub async fn withdraw(&self, &Invitation { maker, id: invite, .. }: &Invitation) -> Result<(), Error> {
        self.question(|tag| Request::Withdraw { tag, maker, invite }).await.map(drop)
    }

    /// Returns `false` if the peer is too old for this, and has done nothing.
    pub async fn withdraw_long(&self, invite: &wire::Invite) -> Result<bool, Error> {
        match self.question(|tag| Request::WithdrawLong { tag, invite: invite.to_string() }).await {
            Err(Error::Declined(why)) if why == crate::connection::OTHER_RELEASE => Ok(false),
            reply => reply.map(|_| true),
        }
    }

    /// Expels one guest of an invite, or all of them, with all whom they invited. Returns whether cell 0 has confirmed that.
    pub async fn expel(&self, invitation: &Invitation, guest: Option<PlayerId>) -> Result<bool, Error> {
        let Invitation { maker, id: invite, .. } = *invitation;
        let reply = self.question(|tag| Request::Expel { tag, maker, invite, guest }).await?;
        Ok(matches!(reply, Reply::Invitations { is_unconfirmed: false, .. }))
    }

    /// Makes the change, if there is one, and lists the bans.
    pub async fn moderate(&self, mut change: Option<Moderation>) -> Result<BanList, Error> {
        while let Some(part) = change.as_mut().and_then(split_off) {
            self.question(|tag| Request::Moderate { tag, change: Some(part), nonce: self.nonce_of(tag) }).await?;
        }
        let reply = self.question(|tag| Request::Moderate { tag, change, nonce: self.nonce_of(tag) }).await?;
        let Reply::Bans { list, .. } = reply else { return Err(amiss()) };
        Ok(list)
    }

    /// Returns once it is saved in the moderators' inbox.
    pub async fn report(&self, player: PlayerId, text: String) -> Result<(), Error> {
        self.question(|tag| Request::Report { tag, player, text }).await.map(drop)
    }

    /// This and the next three are for the founder and the moderators.
    pub async fn inbox(&self) -> Result<Inbox, Error> {
        let Reply::Inbox { inbox, .. } = self.question(|tag| Request::Inbox { tag }).await? else {
            return Err(amiss());
        };
        Ok(inbox)
    }

    pub async fn resolve(&self, reports: Vec<u32>) -> Result<(), Error> {
        self.question(|tag| Request::Resolve { tag, reports }).await.map(drop)
    }

    pub async fn locate(&self, player: PlayerId) -> Result<CellId, Error> {
        let reply = self.question(|tag| Request::Locate { tag, player }).await?;
        let Reply::Located { cell, .. } = reply else { return Err(amiss()) };
        Ok(cell)
    }

    /// It is saved unless a breach is named.
    pub async fn intervene(&self, cell: CellId, action: D::Action) -> Result<Option<D::Breach>, Error> {
        let reply = self.question(|tag| Request::Intervene { tag, cell, action, nonce: self.nonce_of(tag) }).await?;
        let Reply::Posted { breach, .. } = reply else { return Err(amiss()) };
        Ok(breach)
    }

    /// A new secret key, which the peer does not keep.
    pub async fn draw_key(&self) -> Result<wire::KeyText, Error> {
        let text = data_of(self.question(|tag| Request::DrawKey { tag }).await?)?;
        Ok(wire::KeyText(String::from_utf8_lossy(&text).into()))
    }

    /// Who is out of the world once these are expelled, and who plays on by another invite.
    pub async fn forecast(&self, targets: Vec<Expellee>) -> Result<Forecast, Error> {
        let reply = self.question(|tag| Request::Forecast { tag, targets }).await?;
        let Reply::Forecast { forecast, .. } = reply else { return Err(amiss()) };
        Ok(forecast)
    }

    /// Gives an order, or only checks it. Returns its number, and what it changes.
    pub async fn order(&self, amendment: protocol::Amendment, dry_run: bool) -> Result<(u32, Vec<String>), Error> {
        let reply = self.question(|tag| Request::Order { tag, amendment, dry_run }).await?;
        let Reply::Ordered { order, changes, .. } = reply else { return Err(amiss()) };
        Ok((order, changes))
    }

    /// The game's tables that are in force, as a person writes them.
    pub async fn tables(&self) -> Result<String, Error> {
        Ok(String::from_utf8_lossy(&data_of(self.question(|tag| Request::Tables { tag }).await?)?).into())
    }

    /// The whole world's figures.
    pub async fn overview(&self) -> Result<protocol::Overview, Error> {
        let reply = self.question(|tag| Request::Overview { tag, within_ms: None }).await?;
        let Reply::Overview { overview, .. } = reply else { return Err(amiss()) };
        Ok(*overview)
    }

    /// Gives the owner's word that the peer's folder is no old copy, and returns the cells that were in doubt of it. A
    /// false word can lose saved actions: see `docs/GUARANTEES.md`.
    pub async fn vouch(&self) -> Result<Vec<CellId>, Error> {
        let reply = self.question(|tag| Request::Vouch { tag, accept_loss: false }).await?;
        let Reply::Vouched { cells, .. } = reply else { return Err(amiss()) };
        Ok(cells)
    }

    fn nonce_of(&self, tag: Tag) -> Option<u64> {
        Some(self.nonce.wrapping_add(u64::from(tag)))
    }

    async fn question(&self, request: impl FnOnce(Tag) -> RequestIn<D>) -> Result<ReplyIn<D>, Error> {
        let tag = self.last_tag.fetch_add(1, Relaxed);
        match timeout(PATIENCE, self.ask(Ticket::Question(tag), request(tag))).await.map_err(|_| Error::TimedOut)?? {
            Reply::Error { message, .. } => Err(Error::Declined(message)),
            reply => Ok(reply),
        }
    }

    async fn ask(&self, ticket: Ticket, request: RequestIn<D>) -> Result<ReplyIn<D>, Error> {
        if serde_json::to_vec(&request).is_ok_and(|json| json.len() > MAX_REQUEST) {
            return too_long::<D>(&request);
        }
        let (asker, reply) = oneshot::channel();
        let _ = self.commands.send(Command::Ask(ticket, request, asker)).await;
        reply.await.map_err(|_| Error::Lost("the client is shutting down".into()))
    }
}

/// What the peer would answer, if it could read the request.
fn too_long<D: Dialect>(request: &RequestIn<D>) -> Result<ReplyIn<D>, Error> {
    match (request, D::TOO_LONG) {
        (&Request::Act { id, .. }, Some(why)) => Ok(Reply::Outcome { id, outcome: Outcome::AgainstRules { why } }),
        (&Request::Post { tag, .. }, breach @ Some(_)) => Ok(Reply::Posted { tag, breach }),
        _ => Err(Error::Declined(format!("that was not sent: it has over {MAX_REQUEST} bytes"))),
    }
}

/// A part of a change that is too long for one request.
fn split_off(change: &mut Moderation) -> Option<Moderation> {
    let some = |all: &mut Vec<_>| (all.len() > KEYS_AT_ONCE).then(|| all.split_off(all.len() - KEYS_AT_ONCE));
    match change {
        Moderation::Ban { players, seconds } => Some(Moderation::Ban { players: some(players)?, seconds: *seconds }),
        Moderation::Approve { players } => Some(Moderation::Approve { players: some(players)? }),
        _ => None,
    }
}

fn data_of<S, E, B, L>(reply: Reply<S, E, B, L>) -> Result<Bytes, Error> {
    if let Reply::Read { data, .. } = reply { Ok(data.0) } else { Err(amiss()) }
}

fn amiss() -> Error {
    Error::Lost("the peer answered a different question".into())
}
