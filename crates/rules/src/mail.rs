//! Letters, and the friends that they come from.
//!
//! A player's mailbox is in the cell that the platform takes their post to, and only they are shown it. A letter is posted
//! twice: to the friend, and as a copy to the writer. Each is filed once, and they are kept in the order in which they came.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, Hash, PlayerId, encode};

use crate::decide::{nameable, require, sayable};
use crate::limits::{MAX_CORRESPONDENTS, MAX_LETTERS, MAX_MAIL};
use crate::receipts::{Novelty, Receipt, Receipts, Thread};
use crate::{Action, Breach};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, TS)]
pub struct Letter {
    /// In milliseconds since 1970, by the writer's clock. It is shown, and decides nothing about which are kept.
    #[ts(type = "number")]
    pub sent: u64,
    /// With none, it is a calling card, which only says who and where the writer is.
    pub text: String,
    /// The writer's homestead.
    pub home: Option<CellId>,
    /// An island to which the reader is invited.
    pub festival: Option<CellId>,
}

/// Somebody who has written to the player, or been written to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct PenFriend {
    pub player: PlayerId,
    pub name: String,
    /// From the friend, and to them. Each is in the order of arrival, and only its last may be a calling card.
    pub received: Vec<Letter>,
    pub sent: Vec<Letter>,
}

impl PenFriend {
    /// Those that were received, without the calling card.
    pub(crate) fn letters(&self) -> impl Iterator<Item = game::Letter> {
        let (from, written) = (self.player, self.received.iter().filter(|letter| !letter.text.is_empty()));
        written.map(move |it| game::Letter { from, sent: it.sent, hash: Hash::of(&encode(&(from, it))) })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mailboxes {
    friends: BTreeMap<PlayerId, Vec<PenFriend>>,
    receipts: Receipts,
}

impl Mailboxes {
    pub fn of(&self, player: PlayerId) -> Vec<PenFriend> {
        self.friends.get(&player).cloned().unwrap_or_default()
    }

    /// A letter that repeats the date of an earlier one may repeat all of it, so its receipt goes into its hash.
    pub fn letters_to(&self, owner: PlayerId) -> Vec<game::Letter> {
        let letters = |friend: &PenFriend| {
            let mut letters = Vec::from_iter(friend.letters());
            self.receipts.tell_apart(Thread { owner, friend: friend.player, is_own: false }, &mut letters);
            letters
        };
        self.friends.get(&owner).into_iter().flatten().flat_map(letters).collect()
    }

    pub fn pushes_one_out(&self, from: PlayerId, to: PlayerId, action: &Action) -> bool {
        let Action::Letter { letter, nonce, .. } = action else { return false };
        let thread = Thread { owner: to, friend: from, is_own: false };
        !letter.text.is_empty()
            && self
                .friends
                .get(&to)
                .into_iter()
                .flatten()
                .any(|it| it.player == from && it.letters().count() >= MAX_LETTERS)
            && matches!(self.receipts.novelty(thread, Receipt::of(letter, *nonce)), Novelty::New)
    }

    pub fn receive(&mut self, from: PlayerId, to: PlayerId, action: &Action) -> Result<(), Breach> {
        match action {
            Action::Letter { name, letter, nonce } if from != to => {
                self.file(Thread { owner: to, friend: from, is_own: false }, name, letter, *nonce)
            }
            Action::KeepCopy { friend, name, letter, nonce } if from == to && *friend != to => {
                self.file(Thread { owner: to, friend: *friend, is_own: true }, name, letter, *nonce)
            }
            Action::Forget { friend } if from == to => {
                self.friends.entry(to).and_modify(|friends| friends.retain(|it| it.player != *friend));
                Ok(())
            }
            _ => Err(Breach::Malformed),
        }
    }

    fn file(&mut self, thread: Thread, name: &str, letter: &Letter, nonce: Option<u64>) -> Result<(), Breach> {
        let name = nameable(name)?;
        if !letter.text.is_empty() {
            sayable(&letter.text)?;
        }
        let (Thread { owner, friend: player, is_own }, receipt) = (thread, Receipt::of(letter, nonce));
        match self.receipts.novelty(thread, receipt) {
            Novelty::New => {}
            Novelty::Repeat => return Ok(()),
            Novelty::Unsure => return Err(Breach::LetterTooOld),
        }
        let known = self.friends.get(&owner).map_or(&[][..], Vec::as_slice);
        let index = known.iter().position(|friend| friend.player == player).unwrap_or(known.len());
        if index == known.len() {
            let all: usize = self.friends.values().map(Vec::len).sum();
            require(index < MAX_CORRESPONDENTS && all < MAX_MAIL, Breach::MailboxFull)?;
            let (received, sent) = Default::default();
            self.friends.entry(owner).or_default().push(PenFriend { player, name: name.into(), received, sent });
        }
        let friend = &mut self.friends.entry(owner).or_default()[index];
        if !is_own {
            friend.name = name.into();
        }
        let letters = if is_own { &mut friend.sent } else { &mut friend.received };
        letters.retain(|letter| !letter.text.is_empty());
        // A card pushes no letter out.
        let room = MAX_LETTERS - usize::from(!letter.text.is_empty());
        letters.drain(..letters.len().saturating_sub(room));
        letters.push(letter.clone());
        let is_shown = |thread: &Thread| {
            self.friends.get(&thread.owner).into_iter().flatten().any(|it| it.player == thread.friend)
        };
        self.receipts.add(thread, receipt, is_shown);
        Ok(())
    }
}
