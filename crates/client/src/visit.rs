//! Playing through a door, as a visitor's page does, for bots and tests. Only doors on plain HTTP can be reached.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use futures_util::{SinkExt, StreamExt};
use protocol::Dialect;
use protocol::visit::{DoorRefusal, FromDoor, PART, PATH, PageLogin, ToDoor};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tokio_tungstenite::tungstenite::Message;
use wire::{ActionId, Data, DoorUrl, Identity, Invite, Loan, PeerId};

use crate::connection::{Socket, lost, upgrade};
use crate::{Connection, Error};

/// A door speaks twice a second.
const SILENCE: Duration = Duration::from_secs(2);
/// A door that has not answered by then is still waited for, but the next is called too.
const HEAD_START: Duration = Duration::from_millis(500);
const WELCOME_WITHIN: Duration = Duration::from_secs(6);
/// For so long a silent door is not waited for once another has refused. One that answers later than a full one gets its turn then.
const PASSED_OVER: Duration = Duration::from_secs(15);
const LOAN: Duration = Duration::from_secs(600);
const RENEW: Duration = Duration::from_secs(60);
const PULSE: Duration = Duration::from_secs(5);
const GONE_SILENT: &str = "the door has gone silent";
/// Of a proxy's answer.
const MAX_HEAD: usize = 16 << 10;

/// A player without a peer. Clones share what is remembered from door to door, and are one login.
#[derive(Clone)]
pub struct Visit {
    key: Identity,
    invite: Invite,
    name: String,
    proxy: Option<SocketAddr>,
    remembered: Arc<Mutex<Remembered>>,
    /// Tells this login's connections from another's.
    page: u64,
    login: Arc<Mutex<PageLogin>>,
}

#[derive(Default)]
struct Remembered {
    /// The next to be tried comes first.
    doors: VecDeque<DoorUrl>,
    /// The caller's own choice. Any other is forgotten if the door in use does not trust it.
    chosen: Vec<DoorUrl>,
    /// The last that fell silent in use, and when.
    silent: Option<(DoorUrl, Instant)>,
    last_login: u32,
    memory: Data,
}

impl Visit {
    /// It begins at the invite's first door. In a guarded world the key must have [cost work](wire::Admission::find_identity).
    pub fn new(key: Identity, invite: Invite, name: &str) -> Self {
        let doors = invite.doors.iter().filter(|door| door.is_trusted).map(|door| door.url.clone()).collect();
        let remembered = Arc::new(Mutex::new(Remembered { doors, ..Remembered::default() }));
        Self { key, invite, name: name.into(), proxy: None, remembered, page: 0, login: Arc::default() }.reloaded()
    }

    /// As when its player loads the page again: the next connection logs in anew, and takes over from any other login.
    pub fn reloaded(self) -> Self {
        Self { page: RandomState::new().hash_one(self.page), login: Arc::default(), ..self }
    }

    /// It calls every door through this HTTP proxy.
    pub fn through_proxy(self, proxy: SocketAddr) -> Self {
        Self { proxy: Some(proxy), ..self }
    }

    /// It goes on from an earlier visit: with these doors, in this order, and with what the last one gave it to keep.
    pub fn remembering(self, doors: impl IntoIterator<Item = DoorUrl>, memory: Data) -> Self {
        let chosen = Vec::from_iter(doors);
        *self.remembered() = Remembered { doors: chosen.clone().into(), chosen, memory, ..Remembered::default() };
        self
    }

    /// The one in use, or the next to be tried.
    pub fn door(&self) -> Option<DoorUrl> {
        self.remembered().doors.front().cloned()
    }

    /// All that it knows, in the order in which they would be tried.
    pub fn doors(&self) -> Vec<DoorUrl> {
        self.remembered().doors.iter().cloned().collect()
    }

    fn remembered(&self) -> MutexGuard<'_, Remembered> {
        self.remembered.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn login(&self) -> MutexGuard<'_, PageLogin> {
        self.login.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Tries each door that it knows or hears of, once.
    pub async fn connect<D: Dialect>(&self) -> Result<Connection<D>, Error> {
        let (mut tried, mut failure) = (Vec::new(), lost("the invite names no door for visitors"));
        while let Some((door, socket, lent_to)) = self.reach(&mut tried, &mut failure).await {
            match self.enter(&door, socket, lent_to).await {
                Ok(connection) => return Ok(connection),
                Err(error) => failure = error,
            }
            self.demote(&door);
            tried.push(door);
            // This one may have room again long before that one has been waited for.
            let silent = self.remembered().silent.clone();
            tried.extend(silent.filter(|(_, since)| since.elapsed() < PASSED_OVER).map(|(door, _)| door));
        }
        Err(failure)
    }

    /// The first to give its welcome, of the doors that have not been `tried`. Those that fail are added to them.
    async fn reach(&self, tried: &mut Vec<DoorUrl>, failure: &mut Error) -> Option<(DoorUrl, Socket, PeerId)> {
        let mut untried = self.remembered().doors.clone();
        untried.retain(|door| !tried.contains(door));
        let mut calls = JoinSet::new();
        loop {
            if let Some(door) = untried.pop_front() {
                let this = self.clone();
                calls.spawn(async move { (timeout(WELCOME_WITHIN, this.knock(&door)).await, door) });
            }
            let Ok(ended) = timeout(HEAD_START, calls.join_next()).await else { continue };
            let (answer, door) = ended?.ok()?;
            match answer.unwrap_or(Err(Error::TimedOut)) {
                Ok((socket, lent_to)) => {
                    let doors = &mut self.remembered().doors;
                    doors.retain(|it| *it != door);
                    doors.push_front(door.clone());
                    return Some((door, socket, lent_to));
                }
                Err(error) => *failure = error,
            }
            self.demote(&door);
            tried.push(door);
        }
    }

    async fn finds_another_door(self) -> bool {
        for door in self.doors().iter().skip(1) {
            if let Ok(Ok(_)) = timeout(SILENCE, self.knock(door)).await {
                return true;
            }
        }
        false
    }

    fn learn(&self, doors: &[String]) {
        let known = &mut self.remembered().doors;
        for named in doors.iter().rev().filter_map(|url| url.parse().ok()) {
            if !known.contains(&named) {
                known.insert(1.min(known.len()), named);
            }
        }
    }

    fn keep_only(&self, is_trusted: impl Fn(&String) -> bool) {
        let Remembered { doors: known, chosen, .. } = &mut *self.remembered();
        let in_use = known.front().cloned();
        known.retain(|it| Some(it) == in_use.as_ref() || chosen.contains(it) || is_trusted(&it.to_string()));
    }

    fn demote(&self, door: &DoorUrl) {
        let doors = &mut self.remembered().doors;
        doors.retain(|it| it != door);
        doors.push_back(door.clone());
    }

    async fn enter<D: Dialect>(
        &self,
        door: &DoorUrl,
        mut socket: Socket,
        lent_to: PeerId,
    ) -> Result<Connection<D>, Error> {
        let visit = {
            let (remembered, invite) = (self.remembered(), self.invite.to_string());
            let (last_login, memory) = (remembered.last_login, remembered.memory.clone());
            ToDoor::DoorVisit {
                player: self.key.id(),
                loan: self.lend(lent_to).into(),
                invite,
                name: self.name.clone(),
                last_login,
                memory,
                page: Some(self.page),
                resumes: self.login().resume(),
            }
        };
        say(&mut socket, &visit).await?;
        let ((requests, outgoing), (incoming, mut replies)) = (mpsc::channel(1), mpsc::unbounded_channel());
        let (this, door) = (self.clone(), door.clone());
        tokio::spawn(async move {
            if let Err(error) = this.attend(socket, lent_to, outgoing, &incoming).await {
                if matches!(&error, Error::Lost(why) if why == GONE_SILENT) {
                    this.remembered().silent = Some((door.clone(), Instant::now()));
                }
                this.demote(&door);
                let _ = incoming.send(Err(error));
            }
        });
        let send = async |requests: mpsc::Sender<Message>, message| {
            requests.send(message).await.map(|()| requests).map_err(lost)
        };
        let replies = futures_util::stream::poll_fn(move |context| replies.poll_recv(context));
        Connection::over(Box::pin(futures_util::sink::unfold(requests, send)), Box::pin(replies)).await
    }

    async fn knock(&self, door: &DoorUrl) -> Result<(Socket, PeerId), Error> {
        let stream = match self.proxy {
            Some(proxy) => tunnel(proxy, door).await.map_err(lost)?,
            None => TcpStream::connect((door.host(), door.port())).await.map_err(lost)?,
        };
        let mut socket = upgrade(stream, format!("{door}{PATH}").replacen("http", "ws", 1)).await?;
        let first = socket.next().await.ok_or_else(|| lost("the door closed it"))?.map_err(lost)?;
        let Ok(FromDoor::DoorWelcome { key, doors, .. }) = serde_json::from_slice(&first.into_data()) else {
            return Err(lost("that is no door"));
        };
        self.learn(&doors);
        Ok((socket, key))
    }

    fn lend(&self, to: PeerId) -> Loan {
        let until = UNIX_EPOCH.elapsed().unwrap_or_default() + LOAN;
        Loan::sign(&self.key, self.invite.world.id(), to, until.as_secs() as u32)
    }

    /// Answers the door's own messages, and passes all others on. It ends well when the connection is dropped.
    async fn attend(
        &self,
        mut socket: Socket,
        lent_to: PeerId,
        mut requests: mpsc::Receiver<Message>,
        replies: &mpsc::UnboundedSender<Result<Message, Error>>,
    ) -> Result<(), Error> {
        let [mut heard, mut pulsed, mut lent] = [Instant::now(); 3];
        let (mut parts, mut scouting) = (String::new(), JoinSet::new());
        loop {
            let message = tokio::select! {
                biased;
                message = socket.next() => message.ok_or_else(|| lost("the door closed it"))?.map_err(lost)?,
                request = requests.recv() => {
                    let Some(request) = request else { return Ok(()) };
                    if let Some(id) = action_in(&request) {
                        self.login().note_action(id);
                    }
                    socket.send(request).await.map_err(lost)?;
                    continue;
                }
                Some(Ok(true)) = scouting.join_next() => return Err(lost("the door has lost the other peers")),
                () = tokio::time::sleep_until(heard + SILENCE) => return Err(lost(GONE_SILENT)),
            };
            heard = Instant::now();
            if heard - lent >= RENEW {
                lent = heard;
                say(&mut socket, &ToDoor::DoorRenew { loan: self.lend(lent_to).into() }).await?;
            } else if heard - pulsed >= PULSE {
                pulsed = heard;
                say(&mut socket, &ToDoor::DoorPulse).await?;
            }
            let text = message.to_text().unwrap_or_default();
            if let Some(part) = text.strip_prefix(PART.0) {
                parts += part;
                continue;
            }
            let message = match text.strip_prefix(PART.1) {
                Some(last) => Message::text(std::mem::take(&mut parts) + last),
                None => message,
            };
            match message.to_text().ok().filter(|text| text.starts_with(r#"{"type":"door_"#)) {
                Some(text) => {
                    let message = serde_json::from_str(text).map_err(lost)?;
                    if message == FromDoor::DoorCutOff && scouting.is_empty() {
                        scouting.spawn(self.clone().finds_another_door());
                    }
                    if let Some(answer) = self.hear(message)? {
                        say(&mut socket, &answer).await?;
                    }
                }
                None => _ = replies.send(Ok(message)),
            }
        }
    }

    fn hear(&self, message: FromDoor) -> Result<Option<ToDoor>, Error> {
        match message {
            FromDoor::DoorAsks { questions } => {
                let (login, mut remembered) = (*self.login(), self.remembered());
                let logins = questions.iter().filter_map(|(_, it)| it.login()).filter(|&it| login.allows(it));
                remembered.last_login = logins.fold(remembered.last_login, u32::max);
                let answer = |question: &wire::Question| {
                    let is_allowed = question.login().is_none_or(|it| login.allows(it));
                    question.answer(&self.key).filter(|_| is_allowed).map(|it| Data(it.into()))
                };
                return Ok(Some(ToDoor::DoorAnswers {
                    answers: questions.iter().map(|(id, it)| (*id, answer(it))).collect(),
                }));
            }
            FromDoor::DoorMemory(kept) => {
                self.login().note(&kept);
                self.remembered().memory = kept.memory;
            }
            FromDoor::DoorCount { bytes } => return Ok(Some(ToDoor::DoorCount { bytes })),
            FromDoor::DoorOthers { doors, expelled, is_complete } => {
                self.learn(&doors);
                self.keep_only(|url| if is_complete { doors.contains(url) } else { !expelled.contains(url) });
            }
            FromDoor::DoorRefuses { why: DoorRefusal::Full | DoorRefusal::Closed, message } => {
                return Err(Error::Lost(message));
            }
            FromDoor::DoorRefuses { message, .. } => return Err(Error::Declined(message)),
            FromDoor::DoorWelcome { .. } | FromDoor::DoorCutOff | FromDoor::DoorPulse => {}
        }
        Ok(None)
    }
}

fn action_in(request: &Message) -> Option<ActionId> {
    let request: serde_json::Value = serde_json::from_str(request.to_text().ok()?).ok()?;
    request["id"].as_u64().filter(|_| request["type"] == "act").map(ActionId)
}

async fn tunnel(proxy: SocketAddr, door: &DoorUrl) -> std::io::Result<TcpStream> {
    let (mut stream, mut head) = (TcpStream::connect(proxy).await?, Vec::new());
    let to = if door.host().contains(':') { format!("[{}]", door.host()) } else { door.host().into() };
    stream.write_all(format!("CONNECT {to}:{0} HTTP/1.1\r\nHost: {to}:{0}\r\n\r\n", door.port()).as_bytes()).await?;
    while !head.ends_with(b"\r\n\r\n") && head.len() < MAX_HEAD {
        head.push(stream.read_u8().await?);
    }
    match head.split(|&byte| byte == b' ').nth(1) {
        Some(b"200") => Ok(stream),
        _ => Err(std::io::Error::other(format!("the proxy at {proxy} does not lead to {door}"))),
    }
}

async fn say(socket: &mut Socket, message: &ToDoor) -> Result<(), Error> {
    socket.send(Message::text(serde_json::to_string(message).map_err(lost)?)).await.map_err(lost)
}
