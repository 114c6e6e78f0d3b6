//! What is left where strangers can read it: a list of contacts, encrypted under a key from the world's secret.
//!
//! ```text
//! nonce (12) | ChaCha20-Poly1305 of: contacts, perhaps a call, zeros up to a fixed length | tag (16)
//! ```
//!
//! A record has no header and one length, so to anybody who was never invited it is random bytes.

use std::net::IpAddr;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use wire::{Contact, PeerId, World, encode};

/// BEP 44 allows 1,000 bytes with their bencoding. This holds 11 hidden peers, or 22 open ones.
pub const RECORD_LEN: usize = 960;
const PLAIN_LEN: usize = RECORD_LEN - NONCE_LEN - 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Its writer comes first.
    pub contacts: Vec<Contact>,
    /// The writer's own. The next writer leaves it out.
    pub call: Option<Call>,
}

/// A peer says that its router changes ports, and asks some others to [guess](super::punching) them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub from: PeerId,
    pub ip: IpAddr,
    pub to: Vec<PeerId>,
    /// What a guess is to say.
    pub token: [u8; 16],
}

#[derive(Clone)]
pub struct Keys {
    cipher: LessSafeKey,
    signing: [u8; 32],
}

impl Keys {
    pub fn of(world: &World) -> Self {
        let key = blake3::derive_key("driftmoor discovery cipher", &world.secret);
        Self {
            cipher: LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("a key has 32 bytes")),
            signing: blake3::derive_key("driftmoor discovery signing", &world.secret),
        }
    }

    /// Names a record in the DHT, and gives the right to write it. Nothing links one day's to another's.
    pub fn signer(&self, day: u64) -> mainline::SigningKey {
        mainline::SigningKey::from_bytes(blake3::keyed_hash(&self.signing, &day.to_le_bytes()).as_bytes())
    }

    pub fn encrypt(&self, contacts: &[Contact]) -> Vec<u8> {
        self.seal(Record { contacts: contacts.to_vec(), call: None })
    }

    pub fn decrypt(&self, record: &[u8]) -> Vec<Contact> {
        self.open(record).contacts
    }

    /// Leaves out the last contacts if not all fit.
    pub fn seal(&self, mut record: Record) -> Vec<u8> {
        while wire::encoded_len(&record) > PLAIN_LEN {
            record.contacts.pop();
        }
        let (nonce, mut body) = (crate::random(), encode(&record).to_vec());
        body.resize(PLAIN_LEN, 0);
        let done = self.cipher.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut body);
        done.expect("a record is not too long for the cipher");
        [&nonce[..], &body].concat()
    }

    /// Nothing, unless the record was made with this world's secret.
    pub fn open(&self, record: &[u8]) -> Record {
        let opened = || {
            let (nonce, body) = record.split_first_chunk()?;
            let mut body = body.to_vec();
            let plain =
                self.cipher.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), &mut body).ok()?;
            Some(postcard::take_from_bytes(plain).ok()?.0)
        };
        opened().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(world: u8) -> Keys {
        Keys::of(&World::new([world; 32], 0, 1))
    }

    fn contacts(count: u8) -> Vec<Contact> {
        (0..count).map(|n| Contact::new(PeerId([n; 32]), ([203, 0, 113, n], 27470).into())).collect()
    }

    #[test]
    fn a_record_shows_neither_how_many_it_names_nor_whether_it_has_changed() {
        assert_eq!([0, 1, 200].map(|count| keys(1).encrypt(&contacts(count)).len()), [RECORD_LEN; 3]);
        let [one, again] = [(); 2].map(|()| keys(1).encrypt(&contacts(5)));
        assert!(one.iter().zip(&again).filter(|(a, b)| a == b).count() < RECORD_LEN / 16);
    }

    #[test]
    fn a_full_record_keeps_the_first() {
        assert_eq!(keys(1).decrypt(&keys(1).encrypt(&contacts(200))), contacts(22));
    }

    #[test]
    fn a_record_of_another_world_or_with_any_byte_changed_or_cut_names_nobody() {
        let (keys, other, record) = (keys(1), keys(2), keys(1).encrypt(&contacts(3)));
        assert_eq!((keys.decrypt(&record), other.decrypt(&record)), (contacts(3), vec![]));
        for place in 0..RECORD_LEN {
            let mut forged = record.clone();
            forged[place] ^= 1;
            assert_eq!((keys.decrypt(&forged), keys.decrypt(&record[..place])), (vec![], vec![]));
        }
    }
}
