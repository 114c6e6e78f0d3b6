//! The four calls of etcd's v3 API that we make, over plain HTTP/2.
//!
//! A full client would need `protoc` to build, and could not be told which address to call from. The messages are
//! those of etcd's `rpc.proto`, less the fields that we neither set nor read.

use std::net::SocketAddr;

use anyhow::{Context, Result, bail};
use bytes::{Buf, BufMut, BytesMut};
use h2::RecvStream;
use h2::client::SendRequest;
use prost::Message;
use stage::PeerNo;
use tokio::net::TcpSocket;

use super::net::{member_address, player_address};

pub const CLIENT_PORT: u16 = 2379;
/// So wide that HTTP/2's flow control never holds an event back.
const WINDOW_BYTES: u32 = 16 << 20;
/// Before each message: whether it is compressed, and its length.
const PREFIX_BYTES: usize = 5;

#[derive(Clone)]
pub struct Client(SendRequest<bytes::Bytes>);

/// The answers to one call.
pub struct Answers {
    body: RecvStream,
    unread: BytesMut,
}

impl Client {
    pub async fn connect(player: PeerNo, member: PeerNo) -> Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.bind(SocketAddr::from((player_address(player), 0)))?;
        let stream = socket.connect(SocketAddr::from((member_address(member), CLIENT_PORT))).await?;
        stream.set_nodelay(true)?;
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
        let (requests, connection) = builder.handshake(stream).await?;
        tokio::spawn(connection);
        Ok(Self(requests))
    }

    pub async fn put(&self, key: Vec<u8>, value: Vec<u8>) -> Result<()> {
        self.call("KV/Put", PutRequest { key, value }).await?.next().await
    }

    /// Watches every key. It returns once the member has said that it is watching.
    pub async fn watch(&self) -> Result<Answers> {
        let everything = WatchCreateRequest { key: vec![0], range_end: vec![0] };
        let mut answers = self.call("Watch/Watch", WatchRequest { create: Some(everything) }).await?;
        answers.next::<WatchResponse>().await?;
        Ok(answers)
    }

    pub async fn status(&self) -> Result<StatusResponse> {
        self.call("Maintenance/Status", ()).await?.next().await
    }

    pub async fn move_leader(&self, target: u64) -> Result<()> {
        self.call("Maintenance/MoveLeader", MoveLeaderRequest { target }).await?.next().await
    }

    async fn call(&self, method: &str, message: impl Message) -> Result<Answers> {
        let request = http::Request::post(format!("http://etcd/etcdserverpb.{method}"));
        let request = request.header("content-type", "application/grpc").header("te", "trailers").body(())?;
        let mut body = vec![0];
        body.put_u32(message.encoded_len() as u32);
        message.encode(&mut body)?;
        let (response, mut stream) = self.0.clone().ready().await?.send_request(request, false)?;
        stream.send_data(body.into(), true)?;
        let response = response.await?;
        if let Some(why) = response.headers().get("grpc-message") {
            bail!("etcd refused {method}: {why:?}");
        }
        Ok(Answers { body: response.into_body(), unread: BytesMut::new() })
    }
}

impl Answers {
    pub async fn next<T: Message + Default>(&mut self) -> Result<T> {
        loop {
            let len = self.unread.get(1..PREFIX_BYTES).map(|mut prefix| prefix.get_u32() as usize);
            if let Some(len) = len.filter(|len| self.unread.len() >= PREFIX_BYTES + len) {
                return Ok(T::decode(&self.unread.split_to(PREFIX_BYTES + len)[PREFIX_BYTES..])?);
            }
            let more = self.body.data().await.context("etcd ended the call with no answer")??;
            self.body.flow_control().release_capacity(more.len())?;
            self.unread.put(more);
        }
    }
}

#[derive(Message)]
struct PutRequest {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    value: Vec<u8>,
}

#[derive(Message)]
struct WatchRequest {
    #[prost(message, tag = 1)]
    create: Option<WatchCreateRequest>,
}

#[derive(Message)]
struct WatchCreateRequest {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    range_end: Vec<u8>,
}

#[derive(Message)]
pub struct WatchResponse {
    #[prost(message, repeated, tag = 11)]
    pub events: Vec<Event>,
}

#[derive(Message)]
pub struct Event {
    #[prost(message, required, tag = 2)]
    pub kv: KeyValue,
}

#[derive(Message)]
pub struct KeyValue {
    #[prost(int64, tag = 3)]
    pub mod_revision: i64,
    #[prost(bytes, tag = 5)]
    pub value: Vec<u8>,
}

#[derive(Message)]
pub struct StatusResponse {
    #[prost(message, required, tag = 1)]
    pub header: ResponseHeader,
    #[prost(uint64, tag = 4)]
    pub leader: u64,
    #[prost(uint64, tag = 6)]
    pub raft_term: u64,
}

#[derive(Message)]
pub struct ResponseHeader {
    #[prost(uint64, tag = 2)]
    pub member_id: u64,
}

#[derive(Message)]
struct MoveLeaderRequest {
    #[prost(uint64, tag = 1)]
    target: u64,
}
