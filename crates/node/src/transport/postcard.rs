//! Probes that travel beside a QUIC connection, because QUIC would acknowledge them.
//!
//! Even a QUIC datagram is acknowledged, so a question and its answer cost three packets and wake a peer four times.
//! A postcard is the same bytes under keys that are exported from the connection's TLS session, and costs one packet:
//!
//! ```text
//! box number (4 bytes, the top two bits zero) | serial (4 bytes) | packets, under AES-128-GCM | tag (16 bytes)
//! ```
//!
//! No QUIC packet begins with two zero bits (RFC 9443). Each direction has its own key and box number, and the serial
//! is the nonce. Everything else is left to QUIC: who the peer is, where it is, and whether the connection still
//! exists. So whenever one of those may have changed, probes go through QUIC instead.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use wire::Bytes;

use super::tuning::MAX_UNANSWERED;

const HEADER: usize = 8;
/// What any path that QUIC can use will carry, for nothing would show that longer ones are being dropped.
const MAX_LEN: usize = 1200;
const KEY_LEN: usize = 16;
/// All that RFC 9001 lets one key seal. A connection that has lasted so long does without postcards.
const MAX_SERIAL: u32 = 1 << 23;

/// Tells the receiver which connection a postcard belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BoxNumber(u32);

impl BoxNumber {
    const BITS: u32 = u32::MAX >> 2;

    /// `None` if the datagram is not a postcard.
    pub fn on(datagram: &[u8]) -> Option<Self> {
        Some(u32::from_be_bytes(*datagram.first_chunk()?)).filter(|number| *number <= Self::BITS).map(Self)
    }
}

/// One connection's postcards, both ways.
pub struct Postcards {
    pub ours: BoxNumber,
    theirs: BoxNumber,
    /// The last serial that was used.
    serial: u32,
    /// The highest serial that was opened, and a bit for it and for each of those just below.
    opened: (u32, u64),
    /// Flushes that sent postcards, since the other side was last heard at its known address.
    pub unanswered: u8,
    sealing: LessSafeKey,
    opening: LessSafeKey,
}

impl Postcards {
    /// `None` until the handshake is over.
    pub fn beside(quic: &quinn_proto::Connection) -> Option<Self> {
        let keys_of = |sender: quinn_proto::Side| {
            let mut secret = [0; 4 + KEY_LEN];
            let context = [u8::from(sender.is_client())];
            quic.crypto_session().export_keying_material(&mut secret, b"EXPORTER-driftmoor-postcard", &context).ok()?;
            let (number, key) = secret.split_first_chunk()?;
            let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).ok()?);
            Some((BoxNumber(u32::from_be_bytes(*number) & BoxNumber::BITS), key))
        };
        let ((theirs, sealing), (ours, opening)) = (keys_of(quic.side())?, keys_of(!quic.side())?);
        Some(Self { ours, theirs, serial: 0, opened: (0, 1), unanswered: 0, sealing, opening })
    }

    /// Whether so many more packets may go as postcards.
    pub fn can_carry(&self, count: usize) -> bool {
        self.unanswered < MAX_UNANSWERED && count <= (MAX_SERIAL - self.serial) as usize
    }

    /// Packs framed packets into as few postcards as will hold them in order. `buffer` is scratch space.
    pub fn seal(&mut self, mut frames: &[Bytes], buffer: &mut Vec<u8>, mut transmit: impl FnMut(&[u8])) {
        self.unanswered += 1;
        while !frames.is_empty() {
            self.serial += 1;
            buffer.clear();
            buffer.extend([self.theirs.0, self.serial].map(u32::to_be_bytes).as_flattened());
            while let [frame, rest @ ..] = frames
                && (buffer.len() == HEADER || buffer.len() + frame.len() + MAX_TAG_LEN <= MAX_LEN)
            {
                buffer.extend_from_slice(frame);
                frames = rest;
            }
            let contents = &mut buffer[HEADER..];
            if let Ok(tag) = self.sealing.seal_in_place_separate_tag(nonce(self.serial), Aad::empty(), contents) {
                buffer.extend_from_slice(tag.as_ref());
                transmit(buffer);
            }
        }
    }

    /// The framed packets in a postcard, unless it is forged, repeated or very late.
    pub fn open<'a>(&mut self, postcard: &[u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        let (header, sealed) = postcard.split_first_chunk::<HEADER>()?;
        let serial = u32::from_be_bytes(*header.last_chunk()?);
        let highest = self.opened.0.max(serial);
        let recent = self.opened.1.checked_shl(highest - self.opened.0).unwrap_or(0);
        let bit = 1u64.checked_shl(highest - serial).filter(|bit| recent & bit == 0)?;
        buffer.clear();
        buffer.extend_from_slice(sealed);
        let contents = self.opening.open_in_place(nonce(serial), Aad::empty(), buffer).ok()?;
        self.opened = (highest, recent | bit);
        Some(contents)
    }
}

fn nonce(serial: u32) -> Nonce {
    let mut nonce = [0; _];
    nonce[..4].copy_from_slice(&serial.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
