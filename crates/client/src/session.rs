//! The task behind a [`Client`](crate::Client): it owns the connection, and replaces it when it ends.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use protocol::{Dialect, Reply, ReplyIn, Request, RequestIn, Tag};
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wire::ActionId;

use crate::connection::OTHER_RELEASE;
use crate::{Address, Connection, Error, Sight};

/// A peer on the same machine that takes longer than this to say hello is paused or stuck.
const HELLO_WITHIN: Duration = Duration::from_secs(10);
/// A little longer than the peer takes to answer anything.
pub const PATIENCE: Duration = Duration::from_secs(13);
/// A watched cell is heard from every second or two. Only the peer marks it stale, so one that is paused must be noticed here,
/// within the five seconds that are promised.
const SILENT_SUBSCRIPTION: Duration = Duration::from_secs(4);
const RECONNECT_EVERY: Duration = Duration::from_millis(100);

pub enum Target {
    /// Read afresh at each attempt, since the peer may come back on another port.
    Folder(PathBuf),
    /// With the peer's own port, once it has said it. A tunnel's may differ.
    Fixed(Address, Option<u16>),
    Doors(Box<crate::Visit>),
}

impl Target {
    pub async fn open<D: Dialect>(&mut self) -> Result<Connection<D>, Error> {
        let (address, port) = match self {
            Self::Folder(folder) => (Address::in_folder(folder)?, &mut None),
            Self::Fixed(address, port) => (address.clone(), port),
            Self::Doors(visit) => return visit.connect().await,
        };
        timeout(HELLO_WITHIN, Connection::reopen(&address, port)).await.map_err(|_| Error::TimedOut)?
    }
}

pub enum Command<D: Dialect> {
    Subscribe,
    Ask(Ticket, RequestIn<D>, oneshot::Sender<ReplyIn<D>>),
}

/// What ties a reply to its request. Actions sort by id, which is the order in which they are sent again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ticket {
    Action(ActionId),
    Question(Tag),
}

impl Ticket {
    fn of<D: Dialect>(reply: &ReplyIn<D>) -> Option<Self> {
        match *reply {
            Reply::Outcome { id, .. } => Some(Self::Action(id)),
            Reply::Look { tag, .. }
            | Reply::Audit { tag, .. }
            | Reply::Read { tag, .. }
            | Reply::Peek { tag, .. }
            | Reply::Posted { tag, .. }
            | Reply::Inbox { tag, .. }
            | Reply::Located { tag, .. }
            | Reply::Status { tag, .. }
            | Reply::Invite { tag, .. }
            | Reply::Invitations { tag, .. }
            | Reply::Forecast { tag, .. }
            | Reply::Bans { tag, .. }
            | Reply::Ordered { tag, .. }
            | Reply::Overview { tag, .. }
            | Reply::Vouched { tag, .. }
            | Reply::Error { tag: Some(tag), .. } => Some(Self::Question(tag)),
            _ => None,
        }
    }
}

pub struct Session<D: Dialect> {
    pub target: Target,
    pub commands: mpsc::Receiver<Command<D>>,
    pub sight: watch::Sender<Sight<D>>,
    pub news: broadcast::Sender<ReplyIn<D>>,
    pub subscribed: bool,
    pub unanswered: BTreeMap<Ticket, (RequestIn<D>, oneshot::Sender<ReplyIn<D>>)>,
    /// The posts that were sent on an earlier connection too.
    pub reposted: Vec<Ticket>,
}

impl<D: Dialect> Session<D> {
    /// Runs until the last client is dropped.
    pub async fn run(mut self, mut connection: Connection<D>) {
        let whose = (connection.player, connection.world);
        while self.serve(connection).await.is_err() {
            self.sight.send_modify(Sight::lose_touch);
            connection = loop {
                sleep(RECONNECT_EVERY).await;
                match self.target.open().await {
                    Ok(connection) if (connection.player, connection.world) == whose => break connection,
                    _ if self.commands.is_closed() => return,
                    _ => {}
                }
            };
        }
    }

    async fn serve(
        &mut self,
        Connection { player, mut requests, mut replies, .. }: Connection<D>,
    ) -> Result<(), Error> {
        if self.subscribed {
            let request = self.sight.borrow().subscription();
            requests.send(&request).await?;
        }
        self.unanswered.retain(|_, (_, asker)| !asker.is_closed());
        // The word was about the folder as it was. Another may have been put in its place since.
        for (_, (_, asker)) in self.unanswered.extract_if(.., |_, (it, _)| matches!(it, Request::Vouch { .. })) {
            let message = "the peer went away before it answered. Look at its status before you vouch again".into();
            let _ = asker.send(Reply::Error { tag: None, message });
        }
        self.reposted.clear();
        for (ticket, (request, _)) in &mut self.unanswered {
            match request {
                Request::Act { retry, .. } => *retry = true,
                Request::Post { .. } => self.reposted.push(*ticket),
                _ => {}
            }
            requests.send(request).await?;
        }
        // A connection can die without ending. It is given up if the peer owes an answer and says nothing at all.
        let mut silent_since = Instant::now();
        let mut heard = silent_since;
        loop {
            let owes = !self.unanswered.is_empty();
            // A visit minds its door's silence itself, and can tell that from a long reply on a slow line.
            let is_current = self.sight.borrow().is_current() && !matches!(self.target, Target::Doors(_));
            tokio::select! {
                reply = replies.recv() => {
                    (silent_since, heard) = (Instant::now(), Instant::now());
                    let reply = reply?;
                    match self.fall_back(&reply) {
                        Some(request) => requests.send(&request).await?,
                        None => self.deliver(player, self.with_tag(reply))?,
                    }
                }
                command = self.commands.recv() => {
                    let Some(command) = command else { return Ok(()) };
                    if !owes {
                        silent_since = Instant::now();
                    }
                    if let Some(request) = self.accept(command) {
                        requests.send(&request).await?;
                    }
                }
                () = sleep_until(silent_since + PATIENCE), if owes => return Err(Error::TimedOut),
                () = sleep_until(heard + SILENT_SUBSCRIPTION), if is_current => return Err(Error::TimedOut),
            }
        }
    }

    fn accept(&mut self, command: Command<D>) -> Option<RequestIn<D>> {
        match command {
            Command::Subscribe if self.subscribed => None,
            Command::Subscribe => {
                self.subscribed = true;
                Some(self.sight.borrow().subscription())
            }
            Command::Ask(_, _, asker) if asker.is_closed() => None,
            Command::Ask(ticket, request, asker) => {
                self.unanswered.insert(ticket, (request.clone(), asker));
                Some(request)
            }
        }
    }

    /// A peer of protocol 22 cannot read `mailbox`, and says so without a tag. It is asked for a `peek` instead.
    fn fall_back(&mut self, reply: &ReplyIn<D>) -> Option<RequestIn<D>> {
        if !matches!(reply, Reply::Error { tag: None, message } if message.contains("unknown variant `mailbox`")) {
            return None;
        }
        self.unanswered.values_mut().find_map(|(request, _)| {
            let Request::Mailbox { tag, .. } = *request else { return None };
            *request = Request::Peek { tag, cell: None };
            Some(request.clone())
        })
    }

    /// Any other kind of request that the peer does not know fails, for whoever asked.
    fn with_tag(&self, reply: ReplyIn<D>) -> ReplyIn<D> {
        let Reply::Error { tag: None, message } = &reply else { return reply };
        let is_named = |request| {
            let request = serde_json::to_value(request).unwrap_or_default();
            request["type"].as_str().is_some_and(|kind| message.contains(&format!("unknown variant `{kind}`")))
        };
        match self.unanswered.iter().find(|(_, (request, _))| is_named(request)) {
            Some((&Ticket::Question(tag), _)) => Reply::Error { tag: Some(tag), message: OTHER_RELEASE.into() },
            _ => reply,
        }
    }

    fn deliver(&mut self, player: wire::PlayerId, mut reply: ReplyIn<D>) -> Result<(), Error> {
        if let Some(ticket) = Ticket::of::<D>(&reply) {
            if let Reply::Error { message, .. } = &mut reply
                && self.reposted.contains(&ticket)
            {
                *message =
                    format!("that may have been posted before the connection was lost. Its repeat failed: {message}");
            }
            if let Some((_, asker)) = self.unanswered.remove(&ticket) {
                let _ = asker.send(reply);
            }
            return Ok(());
        }
        let mut followed = Ok(());
        self.sight.send_modify(|sight| followed = sight.follow(player, &reply));
        followed.map_err(|_| Error::Lost("its replies were out of step".into()))?;
        let _ = self.news.send(reply);
        Ok(())
    }
}
