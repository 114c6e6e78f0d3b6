//! Letters, and the friends that they come from.
//!
//! A player's mailbox is in the cell that the platform takes their post to, and only they are shown it. A letter is posted
//! twice: to the friend, and as a copy to the writer. Filing one again, or two in another order, gives the same mailbox.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, PlayerId};

use crate::decide::{nameable, require, sayable};
use crate::limits::{MAX_CORRESPONDENTS, MAX_LETTERS, MAX_MAIL};
use crate::{Action, Breach};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, TS)]
pub struct Letter {
    /// In milliseconds since 1970, by the writer's clock. It only orders letters.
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
    /// From the friend, and to them. Each is oldest first, and only its last may be a calling card.
    pub received: Vec<Letter>,
    pub sent: Vec<Letter>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mailboxes(BTreeMap<PlayerId, Vec<PenFriend>>);

impl Mailboxes {
    pub fn of(&self, player: PlayerId) -> Vec<PenFriend> {
        self.0.get(&player).cloned().unwrap_or_default()
    }

    pub fn receive(&mut self, from: PlayerId, to: PlayerId, action: &Action) -> Result<(), Breach> {
        match action {
            Action::Letter { name, letter } if from != to => self.file(to, from, name, letter, false),
            Action::KeepCopy { friend, name, letter } if from == to && *friend != to => {
                self.file(to, *friend, name, letter, true)
            }
            Action::Forget { friend } if from == to => {
                self.0.entry(to).and_modify(|friends| friends.retain(|it| it.player != *friend));
                Ok(())
            }
            _ => Err(Breach::Malformed),
        }
    }

    fn file(
        &mut self,
        owner: PlayerId,
        player: PlayerId,
        name: &str,
        letter: &Letter,
        own: bool,
    ) -> Result<(), Breach> {
        let name = nameable(name)?;
        if !letter.text.is_empty() {
            sayable(&letter.text)?;
        }
        let known = self.0.get(&owner).map_or(&[][..], Vec::as_slice);
        let index = known.iter().position(|friend| friend.player == player).unwrap_or(known.len());
        if index == known.len() {
            let all: usize = self.0.values().map(Vec::len).sum();
            require(index < MAX_CORRESPONDENTS && all < MAX_MAIL, Breach::MailboxFull)?;
            let (received, sent) = Default::default();
            self.0.entry(owner).or_default().push(PenFriend { player, name: name.into(), received, sent });
        }
        let friend = &mut self.0.entry(owner).or_default()[index];
        if !own && friend.received.last().is_none_or(|last| last <= letter) {
            friend.name = name.into();
        }
        let letters = if own { &mut friend.sent } else { &mut friend.received };
        if let Err(place) = letters.binary_search(letter) {
            letters.insert(place, letter.clone());
        }
        let last = letters.pop();
        letters.retain(|letter| !letter.text.is_empty());
        // A card pushes no letter out.
        let room = MAX_LETTERS - usize::from(last.as_ref().is_some_and(|last| !last.text.is_empty()));
        letters.drain(..letters.len().saturating_sub(room));
        letters.extend(last);
        Ok(())
    }
}
