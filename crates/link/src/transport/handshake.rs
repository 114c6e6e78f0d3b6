//! Who may connect. Three things are settled inside the ordinary handshake, with no byte or round trip added:
//!
//! - **Identity.** Each side's certificate is its raw Ed25519 key (RFC 7250), and a dialler checks that it is the one
//!   that it dialled. A visitor's has a [`Loan`] behind the key, and the lent key signs.
//! - **The world.** What each side signs is not the TLS transcript but its hash, keyed by the world's secret. Only a
//!   holder of both the key and the secret can make that signature, and it is good for this one connection. A dial's
//!   first connection id also carries a tag from the secret, so that a stranger costs no signature and gets no answer.
//! - **The release.** The application protocol names the wire version and the base rules. Peers that differ in either do not talk.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use data_encoding::BASE32_DNSSEC;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, Connection, ConnectionError, Endpoint, EndpointConfig, RandomConnectionIdGenerator, ServerConfig,
    TransportErrorCode,
};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, ring as provider};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{AlertDescription, CertificateError, DigitallySignedStruct, Error, SignatureScheme};
use wire::{Hash, Identity, Loan, PeerId, World};

use super::datagram::SessionId;
use super::quic;
use super::tokens::Token;

/// What DER puts in front of a bare Ed25519 public key.
const KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PURPOSE: &str = "driftmoor handshake";

/// The last bits of a session's id show that it was made by a peer of this world. Only such an id gets a reset, which would
/// otherwise tell any stranger that a peer is here.
const TAG_BITS: u64 = 0xfff;

/// A peer's key, and its proof of having seen an invite. Whether it was admitted is for the layers above to ask.
#[derive(Clone)]
pub struct Credentials {
    identity: Identity,
    world_id: Hash,
    world_key: [u8; 32],
    /// What nobody else can guess, and a seed repeats: the ids of sessions, and QUIC's own random numbers.
    secrets: blake3::OutputReader,
}

impl Credentials {
    pub fn new(identity: &Identity, world: &World, entropy: u64) -> Self {
        let mut secrets = blake3::Hasher::new_derive_key("driftmoor sessions");
        let secrets = secrets.update(&identity.secret()).update(&entropy.to_le_bytes()).finalize_xof();
        let world_key = blake3::derive_key("driftmoor world key", &wire::encode(world));
        Self { identity: identity.clone(), world_id: world.id(), world_key, secrets }
    }

    pub fn draw_session(&mut self) -> SessionId {
        let mut drawn = [0; _];
        self.secrets.fill(&mut drawn);
        self.tagged(SessionId(drawn))
    }

    /// The id of a dial, which says whether that is only made in order to forward for somebody.
    pub fn draw_dial(&mut self, is_scout: bool) -> SessionId {
        let SessionId([first, b, c, d, e]) = self.draw_session();
        self.tagged(SessionId([first & !SessionId::SCOUT | if is_scout { SessionId::SCOUT } else { 0 }, b, c, d, e]))
    }

    pub fn draw_token(&mut self) -> Token {
        let mut drawn = [0; _];
        self.secrets.fill(&mut drawn);
        Token(u64::from_le_bytes(drawn))
    }

    /// Only this peer and `other` can make it, and only if they have the same world and release.
    pub fn exchange_key(&self, other: PeerId, exchange: SessionId, release: &str) -> Option<[u8; 16]> {
        let pair = self.identity.pair_key("driftmoor exchange", other)?;
        Some(pair.derive(&[&self.world_key[..], &exchange.0, release.as_bytes()].concat()))
    }

    /// Hides the id of an exchange's sender or receiver from those outside the world, or uncovers it.
    pub fn mask(&self, exchange: SessionId, is_receiver: bool, id: [u8; 32]) -> [u8; 32] {
        let mask = self.keyed(&[&exchange.0[..], &[is_receiver.into()]].concat());
        std::array::from_fn(|n| id[n] ^ mask[n])
    }

    pub fn knows(&self, id: SessionId) -> bool {
        self.tagged(id) == id
    }

    fn tagged(&self, SessionId([a, b, c, d, e]): SessionId) -> SessionId {
        let drawn = u64::from_be_bytes([0, 0, 0, a, b, c, d, e]) & !TAG_BITS;
        let [_, _, _, id @ ..] = (drawn | Hash(self.keyed(&drawn.to_be_bytes())).short() & TAG_BITS).to_be_bytes();
        SessionId(id)
    }

    /// Only a peer of this world can make it. An eavesdropper can repeat one, and then fails at the signature.
    pub fn first_connection_id(&self, session: SessionId) -> [u8; 8] {
        let keyed = self.keyed(&session.0);
        std::array::from_fn(|n| keyed[n])
    }

    /// What answers calls, and how to dial.
    pub fn endpoint(
        &mut self,
        release: &str,
        clock: Arc<quic::RetryClock>,
        offered: Arc<Offered>,
    ) -> Result<(Endpoint, ClientConfig), Box<dyn std::error::Error>> {
        #[expect(deprecated, reason = "a post-quantum key exchange would double the bytes of every handshake")]
        let crypto = Arc::new(CryptoProvider {
            cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![provider::kx_group::X25519],
            ..provider::default_provider()
        });
        let ours = Arc::new(self.clone());
        let key = Arc::new(OwnKey { credentials: ours.clone(), offered });

        let mut dial = rustls::ClientConfig::builder_with_provider(crypto.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(ours.clone())
            .with_client_cert_resolver(key.clone());
        dial.alpn_protocols = vec![release.into()];
        dial.enable_sni = false;
        dial.resumption = rustls::client::Resumption::disabled();

        let mut answer = rustls::ServerConfig::builder_with_provider(crypto)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(ours.clone())
            .with_cert_resolver(key);
        answer.alpn_protocols = vec![release.into()];
        answer.send_tls13_tickets = 0;
        answer.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});

        let mut dial = ClientConfig::new(Arc::new(QuicClientConfig::try_from(dial)?));
        dial.transport_config(quic::config());
        let mut answer = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(answer)?));
        answer.transport_config(quic::config()).time_source(clock);
        // While a caller waits for its answer, QUIC would keep megabytes of whatever else it sends.
        answer.incoming_buffer_size(0);

        let (mut config, mut seed) = (EndpointConfig::default(), [0; _]);
        self.secrets.fill(&mut seed);
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0))).rng_seed(Some(seed));
        Ok((Endpoint::new(Arc::new(config), Some(Arc::new(answer)), false, None), dial))
    }

    fn keyed(&self, message: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&self.world_key, message).into()
    }

    fn verify(&self, transcript: &[u8], key: &CertificateDer, signed: &DigitallySignedStruct) -> Verdict {
        let signature = wire::decode(signed.signature()).map_err(|_| CertificateError::BadSignature)?;
        let (peer, loan) = read(key)?;
        let sound = loan.is_none_or(|loan| loan.is_from(peer, self.world_id))
            && loan.map_or(peer, |loan| loan.key).signed(PURPOSE, &self.keyed(transcript), &signature);
        sound.then(HandshakeSignatureValid::assertion).ok_or(CertificateError::BadSignature.into())
    }
}

/// The name under which a peer is dialled. It reaches our own verifier, and is not sent.
pub fn name_of(peer: PeerId) -> String {
    format!("{}.peer", BASE32_DNSSEC.encode(&peer.0))
}

/// Who is at the other end of a finished handshake, and by which loan.
pub fn peer_of(connection: &Connection) -> Option<(PeerId, Option<Loan>)> {
    let keys = connection.crypto_session().peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
    read(keys.first()?).ok()
}

/// The protocol that the last caller has named. TLS refuses a stranger's without saying which it was.
#[derive(Debug, Default)]
pub struct Offered(AtomicU16);

impl Offered {
    pub fn get(&self) -> Option<u16> {
        Some(self.0.load(Ordering::Relaxed)).filter(|&protocol| protocol > 0)
    }
}

#[derive(Debug)]
struct OwnKey {
    credentials: Arc<Credentials>,
    offered: Arc<Offered>,
}

impl OwnKey {
    /// Made for each handshake, since a loan is renewed.
    fn certified(&self) -> Option<Arc<CertifiedKey>> {
        let identity = &self.credentials.identity;
        let loan = identity.lender().map(|lender| wire::encode(&lender.loan())).unwrap_or_default();
        let certificate = [KEY_PREFIX, &identity.id().0, &loan].concat();
        Some(Arc::new(CertifiedKey::new(vec![certificate.into()], self.credentials.clone())))
    }
}

impl rustls::client::ResolvesClientCert for OwnKey {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.certified()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl rustls::server::ResolvesServerCert for OwnKey {
    fn resolve(&self, hello: rustls::server::ClientHello) -> Option<Arc<CertifiedKey>> {
        let protocol = hello.alpn().and_then(|mut names| super::releases::protocol_in(names.next()?));
        self.offered.0.store(protocol.unwrap_or(0), Ordering::Relaxed);
        self.certified()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

/// Whether a handshake failed, on either side, because the releases differ.
pub fn releases_differ(error: &ConnectionError) -> bool {
    let mismatch = TransportErrorCode::crypto(AlertDescription::NoApplicationProtocol.into());
    match error {
        ConnectionError::TransportError(error) => error.code == mismatch,
        ConnectionError::ConnectionClosed(close) => close.error_code == mismatch,
        _ => false,
    }
}

fn machine_in(certificate: &CertificateDer) -> Result<PeerId, CertificateError> {
    read(certificate).map(|(key, loan)| key.machine(loan.map(|it| it.key)))
}

fn read(certificate: &CertificateDer) -> Result<(PeerId, Option<Loan>), CertificateError> {
    match certificate.strip_prefix(KEY_PREFIX).and_then(<[u8]>::split_first_chunk) {
        Some((&key, [])) => Ok((PeerId(key), None)),
        Some((&key, loan)) if let Ok(loan) = wire::decode(loan) => Ok((PeerId(key), Some(loan))),
        _ => Err(CertificateError::BadEncoding),
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Credentials({:?})", self.identity.id())
    }
}

impl SigningKey for Credentials {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme()).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> rustls::SignatureAlgorithm {
        rustls::SignatureAlgorithm::ED25519
    }
}

impl Signer for Credentials {
    fn sign(&self, transcript: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(wire::encode(&self.identity.sign_with_own_key(PURPOSE, &self.keyed(transcript))).into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

type Verdict = Result<HandshakeSignatureValid, Error>;

/// The methods that rustls's two verifier traits have in common.
macro_rules! verifies_raw_keys {
    () => {
        fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Verdict {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(&self, text: &[u8], key: &CertificateDer, signed: &DigitallySignedStruct) -> Verdict {
            self.verify(text, key, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![self.scheme()]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Credentials {
    verifies_raw_keys!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        dialled: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let same = dialled.to_str() == name_of(machine_in(key)?);
        same.then(ServerCertVerified::assertion).ok_or(CertificateError::NotValidForName.into())
    }
}

impl ClientCertVerifier for Credentials {
    verifies_raw_keys!();

    fn root_hint_subjects(&self) -> &[rustls::DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(machine_in(key).map(|_| ClientCertVerified::assertion())?)
    }
}
