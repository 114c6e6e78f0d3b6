//! One WebSocket to a peer: requests out, replies in, and nothing clever.

use std::marker::PhantomData;
use std::pin::Pin;

use futures_util::{Sink, SinkExt, Stream, StreamExt, TryStreamExt};
use protocol::{API_VERSION, Dialect, Reply, ReplyIn, RequestIn, WorldInfo};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::http::StatusCode;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, ClientRequestBuilder, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};
use wire::PlayerId;

use crate::proof::{self, CHALLENGE, Challenges, Side};
use crate::{Address, Error};

/// The library clears this much before every read, and most replies are a few hundred bytes.
const READ_BUFFER: usize = 8 << 10;
/// More than the `status` of a peer that hosts every cell of the largest world.
const MAX_REPLY: usize = 1 << 30;
/// The answer to a request that the peer cannot read, or whose reply cannot be read.
pub(crate) const OTHER_RELEASE: &str = "the running peer is of another release, which cannot do that for this one. Quit it, and start it with this program";

pub(crate) type Socket = WebSocketStream<TcpStream>;
type Outgoing = Pin<Box<dyn Sink<Message, Error = Error> + Send + Sync>>;
type Incoming = Pin<Box<dyn Stream<Item = Result<Message, Error>> + Send + Sync>>;

/// An open connection whose `hello` has been read. Its halves may go to different tasks.
pub struct Connection<D> {
    pub player: PlayerId,
    pub world: WorldInfo,
    pub requests: Requests<D>,
    pub replies: Replies<D>,
}

pub struct Requests<D>(Outgoing, PhantomData<D>);

pub struct Replies<D>(Incoming, PhantomData<D>);

impl<D: Dialect> Connection<D> {
    /// Has no time limit of its own: a paused peer accepts the connection and says nothing.
    pub async fn open(address: &Address) -> Result<Self, Error> {
        Self::reopen(address, &mut None).await
    }

    /// `port` is where the peer said that it listens, when it was first met at this address.
    pub(crate) async fn reopen(address: &Address, port: &mut Option<u16>) -> Result<Self, Error> {
        let socket = dial(address, "/api", port).await?;
        let (sink, stream) = socket.split();
        Self::over(Box::pin(sink.sink_map_err(lost)), Box::pin(stream.map_err(lost))).await
    }

    pub(crate) async fn over(sink: Outgoing, stream: Incoming) -> Result<Self, Error> {
        let mut replies = Replies::<D>(stream, PhantomData);
        match replies.recv().await? {
            Reply::Hello { api: API_VERSION, player, world } => {
                Ok(Self { player, world, requests: Requests(sink, PhantomData), replies })
            }
            Reply::Hello { api, .. } => Err(Error::OtherVersion(api)),
            _ => Err(lost("it did not say hello")),
        }
    }
}

impl<D: Dialect> Requests<D> {
    pub async fn send(&mut self, request: &RequestIn<D>) -> Result<(), Error> {
        self.0.send(Message::text(serde_json::to_string(request).map_err(lost)?)).await
    }
}

impl<D: Dialect> Replies<D> {
    /// Loses nothing if it is cancelled.
    pub async fn recv(&mut self) -> Result<ReplyIn<D>, Error> {
        loop {
            match self.0.next().await.transpose()? {
                Some(Message::Text(json)) => {
                    return serde_json::from_str(&json).or_else(|why| unreadable::<D>(&json, why));
                }
                Some(Message::Close(_)) | None => return Err(lost("the peer closed it")),
                Some(_) => {}
            }
        }
    }
}

/// Asking again would bring the same answer, so whoever asked is told.
fn unreadable<D: Dialect>(json: &str, why: serde_json::Error) -> Result<ReplyIn<D>, Error> {
    let reply: serde_json::Value = serde_json::from_str(json).unwrap_or_default();
    let tag = serde_json::from_value(reply["tag"].clone()).map_err(|_| lost(&why))?;
    Ok(Reply::Error { tag: Some(tag), message: OTHER_RELEASE.into() })
}

pub(crate) async fn prefer(address: &Address, name: &str, value: &str) -> Result<(), Error> {
    let mut tab = dial(address, "/api/tab", &mut None).await?;
    tab.send(Message::text(serde_json::json!({ name: value }).to_string())).await.map_err(lost)?;
    while next_json(&mut tab).await?["preferences"][name] != value {}
    Ok(())
}

pub(crate) async fn page(address: &Address) -> Result<String, Error> {
    let news = next_json(&mut dial(address, "/api/tab", &mut None).await?).await?;
    news["page"].as_str().map(Into::into).ok_or_else(|| lost("it named no page"))
}

async fn dial(address: &Address, path: &str, port: &mut Option<u16>) -> Result<Socket, Error> {
    let stream = TcpStream::connect(address.http).await.map_err(Error::NotRunning)?;
    let (url, challenge) = (format!("ws://{}{path}", address.http), format!("{CHALLENGE}{}", proof::draw()));
    let request = ClientRequestBuilder::new(url.parse().map_err(lost)?).with_sub_protocol(&challenge);
    let mut socket = upgrade(stream, request).await?;
    exchange_proofs(&mut socket, &address.token, &challenge, port).await?;
    Ok(socket)
}

pub(crate) async fn upgrade(stream: TcpStream, request: impl IntoClientRequest + Unpin) -> Result<Socket, Error> {
    stream.set_nodelay(true).map_err(lost)?;
    let longest = Some(MAX_REPLY);
    let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER);
    let config = config.max_frame_size(longest).max_message_size(longest);
    match client_async_with_config(request, stream, Some(config)).await {
        Ok((socket, _)) => Ok(socket),
        Err(tungstenite::Error::Http(response)) if response.status() == StatusCode::UNAUTHORIZED => {
            Err(Error::BadToken)
        }
        Err(error) => Err(lost(error)),
    }
}

/// Null if it is no JSON.
async fn next_json(socket: &mut Socket) -> Result<serde_json::Value, Error> {
    let message = socket.next().await.ok_or_else(|| lost("the peer closed it"))?.map_err(lost)?;
    Ok(serde_json::from_slice(&message.into_data()).unwrap_or_default())
}

async fn exchange_proofs(socket: &mut Socket, token: &str, client: &str, port: &mut Option<u16>) -> Result<(), Error> {
    let first = next_json(socket).await?;
    let (peer, proof) = first["challenge"].as_str().zip(first["proof"].as_str()).ok_or(Error::BadToken)?;
    let challenges = Challenges { client, peer };
    let said = challenges.peers_port().filter(|_| challenges.is_proven(token, Side::Peer, proof));
    if said.is_none_or(|said| said != *port.get_or_insert(said)) {
        return Err(Error::BadToken);
    }
    let answer = serde_json::json!({ "proof": challenges.prove(token, Side::Client) });
    socket.send(Message::text(answer.to_string())).await.map_err(lost)
}

pub(crate) fn lost(why: impl ToString) -> Error {
    Error::Lost(why.to_string())
}
