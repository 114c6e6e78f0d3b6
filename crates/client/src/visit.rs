//! Playing through a door, as a visitor's page does, for bots and tests. Only doors on plain HTTP can be reached.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use futures_util::{SinkExt, StreamExt};
use protocol::Dialect;
use protocol::visit::{DoorRefusal, FromDoor, PATH, ToDoor};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tokio_tungstenite::tungstenite::Message;
use wire::{Data, DoorUrl, Identity, Invite, Loan, PeerId};

use crate::connection::{Socket, lost, upgrade};
use crate::{Connection, Error};

/// A door speaks every second.
const SILENCE: Duration = Duration::from_millis(2500);
const WELCOME_WITHIN: Duration = Duration::from_millis(1500);
const LOAN: Duration = Duration::from_secs(600);
const RENEW: Duration = Duration::from_secs(60);
const PULSE: Duration = Duration::from_secs(5);

/// A player without a peer. Clones share what is remembered from door to door.
#[derive(Clone)]
pub struct Visit {
    key: Identity,
    invite: Invite,
    name: String,
    remembered: Arc<Mutex<Remembered>>,
}

struct Remembered {
    /// The next to be tried comes first.
    doors: VecDeque<DoorUrl>,
    last_login: u32,
    memory: Data,
}

impl Visit {
    /// It begins at the invite's first door. In a guarded world the key must have [cost work](wire::Admission::find_identity).
    pub fn new(key: Identity, invite: Invite, name: &str) -> Self {
        let doors = invite.doors.iter().filter(|door| door.is_trusted).map(|door| door.url.clone()).collect();
        let remembered = Arc::new(Mutex::new(Remembered { doors, last_login: 0, memory: Data::default() }));
        Self { key, invite, name: name.into(), remembered }
    }

    /// The one in use, or the next to be tried.
    pub fn door(&self) -> Option<DoorUrl> {
        self.remembered().doors.front().cloned()
    }

    fn remembered(&self) -> MutexGuard<'_, Remembered> {
        self.remembered.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Tries each door that it knows or hears of, once.
    pub async fn connect<D: Dialect>(&self) -> Result<Connection<D>, Error> {
        let (mut tried, mut failure) = (Vec::new(), lost("the invite names no door for visitors"));
        while let Some(door) = self.door().filter(|door| !tried.contains(door)) {
            match self.enter(&door).await {
                Ok(connection) => return Ok(connection),
                Err(error) => failure = error,
            }
            self.demote(&door);
            tried.push(door);
        }
        Err(failure)
    }

    fn demote(&self, door: &DoorUrl) {
        let doors = &mut self.remembered().doors;
        doors.retain(|it| it != door);
        doors.push_back(door.clone());
    }

    async fn enter<D: Dialect>(&self, door: &DoorUrl) -> Result<Connection<D>, Error> {
        let (mut socket, lent_to) = timeout(WELCOME_WITHIN, self.knock(door)).await.map_err(|_| Error::TimedOut)??;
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
            }
        };
        say(&mut socket, &visit).await?;
        let ((requests, outgoing), (incoming, mut replies)) = (mpsc::channel(1), mpsc::unbounded_channel());
        let (this, door) = (self.clone(), door.clone());
        tokio::spawn(async move {
            if let Err(error) = this.attend(socket, lent_to, outgoing, &incoming).await {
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
        let stream = TcpStream::connect((door.host(), door.port())).await.map_err(lost)?;
        let mut socket = upgrade(stream, format!("{door}{PATH}").replacen("http", "ws", 1)).await?;
        let first = socket.next().await.ok_or_else(|| lost("the door closed it"))?.map_err(lost)?;
        let Ok(FromDoor::DoorWelcome { key, doors, .. }) = serde_json::from_slice(&first.into_data()) else {
            return Err(lost("that is no door"));
        };
        let known = &mut self.remembered().doors;
        for named in doors.iter().filter_map(|url| url.parse().ok()) {
            if !known.contains(&named) {
                known.insert(1.min(known.len()), named);
            }
        }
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
        loop {
            let message = tokio::select! {
                biased;
                message = socket.next() => message.ok_or_else(|| lost("the door closed it"))?.map_err(lost)?,
                request = requests.recv() => {
                    let Some(request) = request else { return Ok(()) };
                    socket.send(request).await.map_err(lost)?;
                    continue;
                }
                () = tokio::time::sleep_until(heard + SILENCE) => return Err(lost("the door has gone silent")),
            };
            heard = Instant::now();
            if heard - lent >= RENEW {
                lent = heard;
                say(&mut socket, &ToDoor::DoorRenew { loan: self.lend(lent_to).into() }).await?;
            } else if heard - pulsed >= PULSE {
                pulsed = heard;
                say(&mut socket, &ToDoor::DoorPulse).await?;
            }
            match message.to_text().ok().filter(|text| text.starts_with(r#"{"type":"door_"#)) {
                Some(text) => {
                    if let Some(answer) = self.hear(serde_json::from_str(text).map_err(lost)?)? {
                        say(&mut socket, &answer).await?;
                    }
                }
                None => _ = replies.send(Ok(message)),
            }
        }
    }

    fn hear(&self, message: FromDoor) -> Result<Option<ToDoor>, Error> {
        let mut remembered = self.remembered();
        match message {
            FromDoor::DoorAsks { questions } => {
                remembered.last_login =
                    questions.iter().filter_map(|(_, it)| it.login()).fold(remembered.last_login, u32::max);
                let answer = |question: &wire::Question| question.answer(&self.key).map(|it| Data(it.into()));
                return Ok(Some(ToDoor::DoorAnswers {
                    answers: questions.iter().map(|(id, it)| (*id, answer(it))).collect(),
                }));
            }
            FromDoor::DoorMemory { memory } => remembered.memory = memory,
            FromDoor::DoorRefuses { why: DoorRefusal::Full, message } => return Err(Error::Lost(message)),
            FromDoor::DoorRefuses { message, .. } => return Err(Error::Declined(message)),
            FromDoor::DoorWelcome { .. } | FromDoor::DoorPulse => {}
        }
        Ok(None)
    }
}

async fn say(socket: &mut Socket, message: &ToDoor) -> Result<(), Error> {
    socket.send(Message::text(serde_json::to_string(message).map_err(lost)?)).await.map_err(lost)
}
