//! Datagrams in WebSockets: one binary message for each.
//!
//! The peer chooses when to call a door, and which (`link/src/carrier.rs`). To it, either end of such a WebSocket is only an
//! [address](wire::is_carried).

mod proxy;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use peer::{DoorCall, MAX_DATAGRAM};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use wire::{Bytes, CARRIER, DoorUrl, Map};

use crate::mail::{Carried, Mail};

pub const PATH: &str = "/door/carry";
/// Datagrams that wait for TCP. More are lost, as in a router.
pub const QUEUE: usize = 256;
/// The library clears this much before every read.
pub const READ_BUFFER: usize = 8 << 10;

/// The event loop's ends of all such WebSockets, and of the sockets of punched holes.
pub struct Carriers {
    queues: Map<SocketAddr, mpsc::Sender<Vec<u8>>>,
    /// Our own, to a door.
    call: Option<(DoorCall, AbortHandle)>,
    mail: mpsc::Sender<Mail>,
    runtime: Handle,
}

impl Carriers {
    pub fn new(mail: mpsc::Sender<Mail>) -> Self {
        Self { queues: Map::default(), call: None, mail, runtime: Handle::current() }
    }

    pub fn open(&mut self, addr: SocketAddr, queue: mpsc::Sender<Vec<u8>>) {
        self.queues.retain(|_, queue| !queue.is_closed());
        self.queues.insert(addr, queue);
    }

    pub fn carries(&self, to: SocketAddr) -> bool {
        self.queues.get(&to).is_some_and(|queue| !queue.is_closed())
    }

    pub fn send(&self, to: SocketAddr, datagram: Vec<u8>) {
        if let Some(queue) = self.queues.get(&to) {
            let _ = queue.try_send(datagram);
        }
    }

    /// Has that WebSocket open, and no other of our own.
    pub fn follow(&mut self, wanted: Option<(DoorCall, &DoorUrl)>) {
        if wanted.map(|(call, _)| call) == self.call.as_ref().map(|(call, _)| *call) {
            return;
        }
        if let Some((_, task)) = self.call.take() {
            task.abort();
        }
        let Some((call, url)) = wanted else { return };
        let ((queue, outgoing), url, mail) = (mpsc::channel(QUEUE), url.clone(), self.mail.clone());
        self.queues.insert(CARRIER, queue);
        let task = self.runtime.spawn(async move {
            if let Err(error) = call_door(&url, outgoing, &mail).await {
                tracing::debug!("cannot reach the door at {url}: {error:#}");
            }
            let _ = mail.send(Mail::Carried(Carried::Closed(call))).await;
        });
        self.call = Some((call, task.abort_handle()));
    }
}

/// For all TLS over TCP.
#[expect(
    deprecated,
    reason = "the provider with a post-quantum key exchange would be a second library of cryptography beside ring"
)]
pub fn ciphers() -> rustls::crypto::CryptoProvider {
    rustls::crypto::ring::default_provider()
}

async fn call_door(url: &DoorUrl, outgoing: mpsc::Receiver<Vec<u8>>, mail: &mpsc::Sender<Mail>) -> Result<()> {
    let tcp = proxy::connect(url).await?;
    if !url.is_secure() {
        return upgrade(tcp, url, outgoing, mail).await;
    }
    let config = rustls::ClientConfig::builder_with_provider(Arc::new(ciphers()))
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyCertificate))
        .with_no_client_auth();
    let name = ServerName::try_from(url.host().to_owned())?;
    upgrade(tokio_rustls::TlsConnector::from(Arc::new(config)).connect(name, tcp).await?, url, outgoing, mail).await
}

async fn upgrade(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    url: &DoorUrl,
    outgoing: mpsc::Receiver<Vec<u8>>,
    mail: &mpsc::Sender<Mail>,
) -> Result<()> {
    let longest = Some(MAX_DATAGRAM);
    let config =
        WebSocketConfig::default().max_message_size(longest).max_frame_size(longest).read_buffer_size(READ_BUFFER);
    let address = format!("{url}{PATH}").replacen("http", "ws", 1);
    let (socket, _) = tokio_tungstenite::client_async_with_config(address, stream, Some(config)).await?;
    let (sink, stream) = socket.split();
    tokio::select! {
        () = send_all(sink, outgoing, Message::binary) => {}
        () = receive_all(stream.map(|message| Some(message.ok()?.into_data())), CARRIER, mail) => {}
    }
    Ok(())
}

/// Until either end closes. All that waits shares one write.
pub async fn send_all<M>(
    mut sink: impl Sink<M> + Unpin,
    mut queue: mpsc::Receiver<Vec<u8>>,
    mut wrap: impl FnMut(Vec<u8>) -> M,
) {
    let mut datagrams = Vec::new();
    while queue.recv_many(&mut datagrams, QUEUE).await > 0 {
        for datagram in datagrams.drain(..) {
            if sink.feed(wrap(datagram)).await.is_err() {
                return;
            }
        }
        if sink.flush().await.is_err() {
            return;
        }
    }
}

/// Until the stream ends, or gives `None`.
pub async fn receive_all(stream: impl Stream<Item = Option<Bytes>>, from: SocketAddr, mail: &mpsc::Sender<Mail>) {
    let mut stream = std::pin::pin!(stream);
    while let Some(Some(datagram)) = stream.next().await {
        if mail.send(Mail::Carried(Carried::Datagram(from, datagram))).await.is_err() {
            return;
        }
    }
}

/// TLS is here only to get through firewalls. The datagrams are encrypted and authenticated, and on UDP anybody on the way would
/// see as much. So a proxy that inspects TLS, or a door whose certificate has lapsed, keeps nobody out.
#[derive(Debug)]
struct AnyCertificate;

type Verdict = Result<HandshakeSignatureValid, rustls::Error>;

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Verdict {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Verdict {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        ciphers().signature_verification_algorithms.supported_schemes()
    }
}
