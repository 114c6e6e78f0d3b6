//! What a sessionless datagram looks like.
//!
//! ```text
//! flags (1) | exchange (5) | token (8) | serial (2) | [sender (32)] | contents, padding | tag (16)
//! flags (1) | exchange (5) | receiver (32) | the above                        (to a rendezvous peer)
//! ```
//!
//! The key comes from X25519 of the two peers' lasting keys, with the world, the release and the exchange. The nonce is the
//! sender's token, which it draws for each exchange, and the serial. Peers' ids are masked, so that only the world can read them.

use std::net::SocketAddr;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use wire::{Bytes, RendezvousPeer};

use crate::Vitals;
use crate::transport::connection::TAG;
use crate::transport::datagram::{IS_SESSIONLESS, SessionId};
use crate::transport::halves::LONGEST_FORWARDED;
use crate::transport::tokens::Token;

const IS_FROM_OPENER: u8 = 1;
const HAS_SENDER: u8 = 2;
const ENVELOPE: u8 = IS_SESSIONLESS | 8;

/// A rendezvous peer passes it on in one piece.
pub const LONGEST: usize = LONGEST_FORWARDED;
/// With this much of a message, the longest header and contents still fit.
pub const LONGEST_PIECE: usize = LONGEST - 224;
/// No datagram that opens an exchange is shorter, so that it pays for an answer without pieces.
pub const SHORTEST_OPENING: usize = 192;
/// What a piece adds to its bytes.
pub const PIECE_OVERHEAD: usize = 3;

#[derive(Clone, Copy)]
pub struct Header {
    pub exchange: SessionId,
    pub is_from_opener: bool,
    pub token: Token,
    pub serial: u16,
    /// Masked. It is there until the receiver has answered.
    pub sender: Option<[u8; 32]>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    /// The receiver's token, which shows that this is fresh, and that its sender hears what is sent to it.
    pub echo: Option<Token>,
    /// How many of the receiver's pieces have arrived.
    pub taken: u8,
    pub wants_answer: bool,
    /// Until the receiver has shown that it has it.
    pub introduction: Option<Introduction>,
    /// The number of the first piece.
    pub first: u8,
    pub pieces: Vec<Piece>,
    /// Whole messages that are not acknowledged, and never sent again.
    pub spares: Vec<Bytes>,
}

/// What a sender says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Introduction {
    pub alt: Option<SocketAddr>,
    pub via: Option<RendezvousPeer>,
    pub vitals: Vitals,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub bytes: Bytes,
    pub ends_message: bool,
}

pub struct Key(pub [u8; 16]);

impl Key {
    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &self.0).expect("the key has the cipher's length"))
    }
}

impl Header {
    fn nonce(&self) -> Nonce {
        let mut nonce = [0; _];
        nonce[..8].copy_from_slice(&self.token.0.to_le_bytes());
        nonce[8..10].copy_from_slice(&self.serial.to_le_bytes());
        nonce[10] = self.is_from_opener.into();
        Nonce::assume_unique_for_key(nonce)
    }

    fn len(&self) -> usize {
        16 + self.sender.map_or(0, |sender| sender.len())
    }

    /// The length of the datagram, without padding.
    pub fn len_with(&self, contents: &Contents) -> usize {
        self.len() + wire::encoded_len(contents) + TAG
    }

    /// Makes a datagram of at least `padded` bytes.
    pub fn seal(&self, key: &Key, contents: &Contents, padded: usize) -> Vec<u8> {
        let role = if self.is_from_opener { IS_FROM_OPENER } else { 0 };
        let mut bytes = vec![IS_SESSIONLESS | role | self.sender.map_or(0, |_| HAS_SENDER)];
        bytes.extend(self.exchange.0);
        bytes.extend(self.token.0.to_le_bytes());
        bytes.extend(self.serial.to_le_bytes());
        bytes.extend(self.sender.into_iter().flatten());
        bytes.extend(wire::encode(contents));
        bytes.resize(bytes.len().max(padded.saturating_sub(TAG)), 0);
        let (header, text) = bytes.split_at_mut(self.len());
        let tag = key.cipher().seal_in_place_separate_tag(self.nonce(), Aad::from(&*header), text);
        bytes.extend(tag.expect("a datagram is not too long to encrypt").as_ref());
        bytes
    }

    /// Nothing in it is believed until the datagram has been [opened](Self::open).
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let (&flags, rest) = datagram.split_first()?;
        let (&exchange, rest) = rest.split_first_chunk()?;
        let (&token, rest) = rest.split_first_chunk()?;
        let (&serial, rest) = rest.split_first_chunk()?;
        if flags & !(IS_FROM_OPENER | HAS_SENDER) != IS_SESSIONLESS || datagram.len() > LONGEST {
            return None;
        }
        Some(Self {
            exchange: SessionId(exchange),
            is_from_opener: flags & IS_FROM_OPENER != 0,
            token: Token(u64::from_le_bytes(token)),
            serial: u16::from_le_bytes(serial),
            sender: if flags & HAS_SENDER != 0 { Some(*rest.first_chunk()?) } else { None },
        })
    }

    /// The contents of the datagram that this header was parsed from, unless it is forged.
    pub fn open(&self, key: &Key, datagram: &[u8]) -> Option<Contents> {
        let (header, text) = datagram.split_at(self.len());
        let mut text = text.to_vec();
        let plain = key.cipher().open_in_place(self.nonce(), Aad::from(header), &mut text).ok()?;
        postcard::take_from_bytes(plain).ok().map(|(contents, _padding)| contents)
    }
}

/// A sessionless datagram on its way to a hidden peer's rendezvous peer.
pub struct Envelope<'a> {
    pub exchange: SessionId,
    /// Masked.
    pub receiver: [u8; 32],
    pub datagram: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub fn write(&self) -> Vec<u8> {
        [&[ENVELOPE], &self.exchange.0[..], &self.receiver, self.datagram].concat()
    }

    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&exchange, rest) = bytes.strip_prefix(&[ENVELOPE])?.split_first_chunk()?;
        let (&receiver, datagram) = rest.split_first_chunk()?;
        Header::parse(datagram).map(|_| Self { exchange: SessionId(exchange), receiver, datagram })
    }
}

#[test]
fn the_longest_piece_fits_beside_the_longest_addresses() {
    let addr = SocketAddr::from(([0xffff; 8], u16::MAX));
    let via = wire::Contact { alt: Some(addr.into()), ..wire::Contact::new(wire::PeerId([1; 32]), addr) };
    let location = Some(crate::Location { x: i16::MIN, y: i16::MIN, height: u16::MAX, error_ms: u8::MAX });
    let vitals = Vitals { uplink_kbit: u32::MAX, spare_kbit: u32::MAX, location, ..Vitals::default() };
    let (token, introduction) =
        (Token(u64::MAX), Some(Introduction { alt: Some(addr), via: Some(via.into()), vitals }));
    let pieces = vec![Piece { bytes: vec![1; LONGEST_PIECE].into(), ends_message: true }];
    let contents = Contents { echo: Some(token), introduction, pieces, ..Contents::default() };
    let header = Header { exchange: SessionId([1; 5]), is_from_opener: true, token, serial: 1, sender: Some([2; 32]) };
    let datagram = header.seal(&Key([3; 16]), &contents, 0);
    assert!(datagram.len() - LONGEST_PIECE - 32 <= SHORTEST_OPENING);
    assert_eq!(datagram.len(), header.len_with(&contents));
    assert_eq!(Header::parse(&datagram).and_then(|it| it.open(&Key([3; 16]), &datagram)), Some(contents));
}
