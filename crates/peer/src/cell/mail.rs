//! An action that one player posts to another.
//!
//! It goes to the addressee's home cell, which exists from their first login on and which anybody can work out from their
//! key. The sender needs no avatar there, so the platform keeps no record of it, and the game must take repeats in its stride.
//!
//! A *read mark* is mail that says that a letter has been shown to its reader. The game is told of it. On the first platform all
//! that it leaves is its postmark, without which a coordinator proposes nothing that would push that letter out.

use std::collections::BTreeMap;

use game::Breach;
use serde::{Deserialize, Serialize};
use wire::{Bytes, Hash, Identity, PlayerId, Signature, World, encode};

use super::State;

const SIGNED_MAIL: &str = "driftmoor mail";
/// Copies of one request are seconds apart, or minutes if its client has lost its connection. So many of the latest are
/// always known, and as many from before.
const POSTMARKS: usize = 512;
/// Begins a read mark. No number is encoded so, and so no action is.
const READ_MARK: [u8; 11] = [0xff; 11];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mail {
    pub to: PlayerId,
    pub action: Bytes,
    /// The same in every copy of one request.
    nonce: [u8; 8],
    signature: Signature,
}

impl Mail {
    pub fn signed(sender: &Identity, world: &World, to: PlayerId, action: Bytes, nonce: u64) -> Self {
        let nonce = nonce.to_le_bytes();
        Self { to, nonce, signature: sender.sign(SIGNED_MAIL, &encode(&(world, to, &action, nonce))), action }
    }

    pub fn read_mark(sender: &Identity, world: &World, reader: PlayerId, letter: Hash) -> Self {
        Self::signed(sender, world, reader, read_mark(letter), 0)
    }

    pub fn is_read_mark(&self) -> bool {
        self.action.starts_with(&READ_MARK)
    }

    pub fn is_from(&self, sender: PlayerId, world: &World) -> bool {
        sender.signed(SIGNED_MAIL, &encode(&(world, self.to, &self.action, self.nonce)), &self.signature)
    }
}

fn read_mark(letter: Hash) -> Bytes {
    [&READ_MARK[..], &letter.0].concat().into()
}

/// The last of each writer's letters. Its read mark stands for those before it too.
pub(crate) fn last_of_each(letters: &[game::Letter]) -> impl Iterator<Item = Hash> {
    letters.chunk_by(|a, b| a.from == b.from).filter_map(|thread| Some(thread.last()?.hash))
}

fn request(sender: PlayerId, to: PlayerId, action: &Bytes, nonce: [u8; 8]) -> Bytes {
    encode(&(sender, to, action, nonce))
}

fn digest(request: &[u8]) -> [u8; 8] {
    Hash::of(request).short().to_le_bytes()
}

impl State {
    pub fn game_counts_read_letters(&self) -> bool {
        self.game.cell().platform() >= game::Platform::Second
    }

    pub(super) fn take_mail(&mut self, from: PlayerId, mail: &Mail) -> Option<Breach> {
        match mail.action.strip_prefix(&READ_MARK).and_then(|hash| hash.try_into().ok()) {
            Some(letter) if from == mail.to && self.game_counts_read_letters() => {
                self.game.mark_shown(from, Hash(letter));
                None
            }
            _ => self.postmarks.once(from, mail, || self.game.receive(from, mail.to, &mail.action).err()),
        }
    }

    pub fn letters_to(&self, reader: PlayerId) -> Vec<game::Letter> {
        self.game.cell().letters_to(reader)
    }

    /// The hashes of those letters, unless the reader can work them out from the `private` part of its glimpse.
    pub fn hashes_beyond(&self, reader: PlayerId, private: &[u8]) -> Option<Vec<Hash>> {
        let letters = self.letters_to(reader);
        (letters != self.game.rules().letters(private)).then(|| letters.iter().map(|it| it.hash).collect())
    }

    pub fn has_read_mark(&self, sender: PlayerId, reader: PlayerId, letter: Hash) -> bool {
        self.postmarks.find(&request(sender, reader, &read_mark(letter), [0; 8])).is_some()
    }

    pub fn has_had(&self, sender: PlayerId, mail: &Mail) -> bool {
        self.postmarks.find(&request(sender, mail.to, &mail.action, mail.nonce)).is_some()
    }
}

/// What became of the latest mail, so that a request is applied once however many copies of it come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Postmarks(Vec<Postmark>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Postmark {
    /// The start of its key.
    sender: [u8; 4],
    request: [u8; 8],
    breach: Option<Breach>,
}

impl Postmarks {
    pub fn once(&mut self, sender: PlayerId, mail: &Mail, apply: impl FnOnce() -> Option<Breach>) -> Option<Breach> {
        self.once_for(sender, &request(sender, mail.to, &mail.action, mail.nonce), apply)
    }

    fn find(&self, request: &[u8]) -> Option<&Postmark> {
        let request = digest(request);
        self.0.iter().find(|known| known.request == request)
    }

    pub fn once_for(
        &mut self,
        sender: PlayerId,
        request: &[u8],
        apply: impl FnOnce() -> Option<Breach>,
    ) -> Option<Breach> {
        if let Some(known) = self.find(request) {
            return known.breach;
        }
        let breach = apply();
        self.0.push(Postmark { sender: sender.0.as_chunks().0[0], request: digest(request), breach });
        if self.0.len() > 2 * POSTMARKS {
            self.forget_one();
        }
        breach
    }

    /// Among the older half, the oldest of whoever has most there, so that a flood pushes out only its own.
    fn forget_one(&mut self) {
        let mut counts = BTreeMap::<_, usize>::new();
        self.0[..=POSTMARKS].iter().for_each(|mark| *counts.entry(mark.sender).or_default() += 1);
        let most = counts.values().max();
        let oldest = self.0.iter().position(|mark| counts.get(&mark.sender) == most);
        self.0.remove(oldest.unwrap_or(0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_mail_does_not_make_a_cell_forget_anybody_elses() {
        let (world, [reader, flooder]) = (World::new([1; 32], 1, 1), [1, 2].map(|it| Identity::from_secret([it; 32])));
        let mut postmarks = Postmarks::default();
        let mut is_applied = |sender: &Identity, nonce| {
            let (mail, mut is_applied) = (Mail::signed(sender, &world, reader.id(), Bytes::new(), nonce), false);
            postmarks.once(sender.id(), &mail, || {
                is_applied = true;
                None
            });
            is_applied
        };
        assert!(is_applied(&reader, 0));
        assert!((0..4 * POSTMARKS as u64).all(|nonce| is_applied(&flooder, nonce)));
        assert!(!is_applied(&reader, 0));

        // Nor do the old marks of many others push out a busy sender's latest.
        for other in (3..=255).map(|it| Identity::from_secret([it; 32])) {
            assert!((0..5).all(|nonce| is_applied(&other, nonce)));
        }
        assert!((1..=POSTMARKS as u64).all(|nonce| is_applied(&reader, nonce)));
        assert!(!is_applied(&reader, 1));
    }
}
