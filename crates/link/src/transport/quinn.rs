//! The [`connection`](super::connection) traits, on quinn-proto.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use quinn_proto::{
    ClientConfig, ConnectionError, ConnectionHandle, ConnectionId, DatagramEvent, Dir, EndpointEvent, Incoming,
    ReadError, Side, StreamEvent, StreamId, WriteError,
};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use wire::{Bytes, Malformed, PeerId, Time};

use super::connection::{Caller, Connection, Endpoint, Event, Failure, SessionId, TAG};
use super::handshake::{self, Credentials, Offered};
use super::quic::{self, RetryClock, instant};
use crate::Class;

/// Every packet passes quinn's endpoint, which must also be told when a caller or a connection is dropped. One thread uses
/// it at a time, so nobody ever waits for the lock.
#[derive(Clone)]
struct Shared(Arc<Mutex<quinn_proto::Endpoint>>);

impl Shared {
    fn lock(&self) -> MutexGuard<'_, quinn_proto::Endpoint> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }
}

pub struct QuinnEndpoint {
    shared: Shared,
    dial_config: ClientConfig,
    clock: Arc<RetryClock>,
    offered: Arc<Offered>,
}

impl QuinnEndpoint {
    pub fn new(credentials: &mut Credentials, release: &str) -> Self {
        let (clock, offered) = (Arc::<RetryClock>::default(), Arc::<Offered>::default());
        let (endpoint, dial_config) =
            credentials.endpoint(release, clock.clone(), offered.clone()).expect("our own TLS settings are sound");
        Self { shared: Shared(Arc::new(Mutex::new(endpoint))), dial_config, clock, offered }
    }
}

impl Endpoint for QuinnEndpoint {
    fn dial(&mut self, now: Time, session: SessionId, tag: [u8; 8], peer: PeerId) -> Option<Box<dyn Connection>> {
        let (mut config, first) = (self.dial_config.clone(), ConnectionId::new(&tag));
        config.initial_dst_cid_provider(Arc::new(move || first));
        let (addr, name) = (quic::made_up_address(session, 0), handshake::name_of(peer));
        let begun = self.shared.lock().connect(instant(now), config, addr, &name).ok()?;
        Some(QuinnConnection::boxed(&self.shared, begun))
    }

    fn receive(&mut self, now: Time, session: SessionId, origin: u64, packet: &[u8]) -> Option<Box<dyn Caller>> {
        self.clock.set(now);
        let addr = quic::made_up_address(session, origin);
        let event = self.shared.lock().handle(instant(now), addr, None, None, packet.into(), &mut Vec::new());
        let Some(DatagramEvent::NewConnection(incoming)) = event else { return None };
        Some(Box::new(QuinnCaller {
            shared: self.shared.clone(),
            offered: self.offered.clone(),
            incoming: Some(incoming),
        }))
    }

    #[cfg(test)]
    fn open_connections(&self) -> usize {
        self.shared.lock().open_connections()
    }
}

struct QuinnCaller {
    shared: Shared,
    offered: Arc<Offered>,
    /// `None` once it has been answered.
    incoming: Option<Incoming>,
}

impl Caller for QuinnCaller {
    fn tag(&self) -> &[u8] {
        self.incoming.as_ref().map_or(&[], |incoming| incoming.orig_dst_cid())
    }

    fn is_proven(&self) -> bool {
        self.incoming.as_ref().is_some_and(Incoming::remote_address_validated)
    }

    fn retry(mut self: Box<Self>) -> Option<Vec<u8>> {
        let mut packet = Vec::new();
        let outcome = self.shared.lock().retry(self.incoming.take()?, &mut packet);
        outcome.map_err(|error| self.incoming = Some(error.into_incoming())).ok().map(|_| packet)
    }

    fn accept(mut self: Box<Self>, now: Time, refusal: &mut Vec<u8>) -> Result<Box<dyn Connection>, Failure> {
        let incoming = self.incoming.take().expect("a caller is answered once");
        let begun = self.shared.lock().accept(incoming, instant(now), refusal, None);
        match begun {
            Ok(begun) => Ok(QuinnConnection::boxed(&self.shared, begun)),
            Err(error) if handshake::releases_differ(&error.cause) => Err(Failure::OtherRelease(self.offered.get())),
            Err(error) => Err(failure(&error.cause)),
        }
    }
}

impl Drop for QuinnCaller {
    fn drop(&mut self) {
        self.incoming.take().into_iter().for_each(|incoming| self.shared.lock().ignore(incoming));
    }
}

struct QuinnConnection {
    shared: Shared,
    handle: ConnectionHandle,
    quic: quinn_proto::Connection,
    /// For what goes beside QUIC: ours, and the peer's. They are exported from the TLS session.
    keys: Option<[LessSafeKey; 2]>,
    /// The frames that have come, of the kinds that an open connection uses.
    frames: u64,
    has_new_streams: bool,
    /// When the acknowledgment that was last delayed is due. quinn does not say which of its timers is the next.
    ack_at: Option<Time>,
}

impl QuinnConnection {
    fn boxed(shared: &Shared, (handle, quic): (ConnectionHandle, quinn_proto::Connection)) -> Box<dyn Connection> {
        Box::new(Self {
            shared: shared.clone(),
            handle,
            quic,
            keys: None,
            frames: 0,
            has_new_streams: false,
            ack_at: None,
        })
    }

    /// Ends the handshake. Each class gets a stream, in their order.
    fn open(&mut self) -> Option<PeerId> {
        Class::ALL.iter().try_for_each(|_| self.quic.streams().open(Dir::Uni).map(drop))?;
        self.keys = Some([self.key_of(self.quic.side())?, self.key_of(!self.quic.side())?]);
        Some(handshake::peer_of(&self.quic)?.0)
    }

    fn key_of(&self, sender: Side) -> Option<LessSafeKey> {
        let (mut key, context) = ([0; 16], [u8::from(sender.is_client())]);
        self.quic.crypto_session().export_keying_material(&mut key, b"EXPORTER-driftmoor-items", &context).ok()?;
        Some(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key).ok()?))
    }
}

impl Connection for QuinnConnection {
    fn is_dialler(&self) -> bool {
        self.quic.side().is_client()
    }

    fn loan(&self) -> Option<wire::Loan> {
        handshake::peer_of(&self.quic)?.1
    }

    fn receive(&mut self, now: Time, packet: &[u8]) -> bool {
        let (mut endpoint, addr) = (self.shared.lock(), self.quic.remote_address());
        match endpoint.handle(instant(now), addr, None, None, packet.into(), &mut Vec::new()) {
            Some(DatagramEvent::ConnectionEvent(to, event)) if to == self.handle => self.quic.handle_event(event),
            Some(DatagramEvent::NewConnection(incoming)) => endpoint.ignore(incoming),
            _ => {}
        }
        // They are about connection ids and stateless resets, of which we use neither.
        while self.quic.poll_endpoint_events().is_some() {}
        if self.quic.poll_timeout() == Some(instant(now + quic::ACK_DELAY)) {
            self.ack_at = Some(now + quic::ACK_DELAY);
        }
        let frames = self.quic.stats().frame_rx;
        let frames = frames.acks + frames.stream + frames.ping;
        std::mem::replace(&mut self.frames, frames) != frames
    }

    fn poll(&mut self) -> Option<Event> {
        // The peer is allowed no more streams than there are classes.
        let class_of = |stream: StreamId| Class::ALL.get(stream.index() as usize).copied();
        loop {
            if self.has_new_streams {
                match self.quic.streams().accept(Dir::Uni) {
                    Some(stream) => return class_of(stream).map(Event::Readable),
                    None => self.has_new_streams = false,
                }
            }
            match self.quic.poll()? {
                quinn_proto::Event::Connected => {
                    let unfit = || Event::Failed(Failure::Other("it allows too few streams".into()));
                    return Some(self.open().map_or_else(unfit, Event::Opened));
                }
                quinn_proto::Event::ConnectionLost { reason } => return Some(Event::Failed(failure(&reason))),
                quinn_proto::Event::Stream(StreamEvent::Opened { .. }) => self.has_new_streams = true,
                quinn_proto::Event::Stream(StreamEvent::Readable { id }) => return class_of(id).map(Event::Readable),
                quinn_proto::Event::Stream(StreamEvent::Writable { id }) => return class_of(id).map(Event::Writable),
                _ => {}
            }
        }
    }

    fn read(&mut self, class: Class, bytes: &mut Vec<u8>) -> Result<(), Malformed> {
        let mut stream = self.quic.recv_stream(StreamId::new(!self.quic.side(), Dir::Uni, class as u64));
        let mut chunks = stream.read(true).map_err(|_| Malformed)?;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => bytes.extend_from_slice(&chunk.bytes),
                Err(ReadError::Blocked) => return Ok(()),
                Ok(None) | Err(ReadError::Reset(_)) => return Err(Malformed),
            }
        }
    }

    fn write(&mut self, class: Class, mut parts: [Bytes; 2]) -> Result<usize, Malformed> {
        let mut stream = self.quic.send_stream(StreamId::new(self.quic.side(), Dir::Uni, class as u64));
        // Not before, since quinn spends no memory on a stream until it is touched.
        stream.set_priority(-(class as i32)).map_err(|_| Malformed)?;
        match stream.write_chunks(&mut parts) {
            Ok(written) => Ok(written.bytes),
            Err(WriteError::Blocked) => Ok(0),
            Err(_) => Err(Malformed),
        }
    }

    fn transmit(&mut self, now: Time, packet: &mut Vec<u8>) {
        let _ = self.quic.poll_transmit(instant(now), 1, packet);
    }

    fn next_wake(&mut self) -> Time {
        self.quic.poll_timeout().map_or(Time::NEVER, quic::time)
    }

    fn tick(&mut self, now: Time) {
        self.quic.handle_timeout(instant(now));
    }

    fn path_changed(&mut self, now: Time) {
        self.quic.path_changed(instant(now));
    }

    fn ping(&mut self) {
        self.quic.ping();
    }

    fn hasten_ack(&mut self) -> bool {
        let Some(due) = self.ack_at.take().filter(|&due| self.next_wake() == due) else { return false };
        self.tick(due);
        true
    }

    fn mtu(&self) -> usize {
        self.quic.current_mtu().into()
    }

    fn lost_packets(&self) -> u64 {
        self.quic.stats().path.lost_packets
    }

    fn rtt(&self) -> Duration {
        self.quic.rtt()
    }

    fn encrypt(&self, serial: u32, header: &[u8], text: &mut [u8]) -> [u8; TAG] {
        let [ours, _] = self.keys.as_ref().expect("the connection is open");
        let tag = ours.seal_in_place_separate_tag(nonce(serial), Aad::from(header), text);
        tag.ok().and_then(|tag| tag.as_ref().try_into().ok()).expect("a datagram is not too long to encrypt")
    }

    fn decrypt<'a>(&self, serial: u32, header: &[u8], text: &'a mut [u8]) -> Option<&'a [u8]> {
        let [_, theirs] = self.keys.as_ref()?;
        Some(theirs.open_in_place(nonce(serial), Aad::from(header), text).ok()?)
    }
}

impl Drop for QuinnConnection {
    fn drop(&mut self) {
        self.shared.lock().handle_event(self.handle, EndpointEvent::drained());
    }
}

fn failure(why: &ConnectionError) -> Failure {
    if handshake::releases_differ(why) { Failure::OtherRelease(None) } else { Failure::Other(why.to_string()) }
}

fn nonce(serial: u32) -> Nonce {
    let mut nonce = [0; _];
    nonce[..4].copy_from_slice(&serial.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
