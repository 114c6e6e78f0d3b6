//! Letters, and the friends that they come from.
//!
//! A player's mailbox is in the cell that the platform takes their post to, and only they are shown it. A letter is posted
//! twice: to the friend, and as a copy to the writer. Each is filed once, and they are kept in the order in which they came.
//!
//! From rules 19 on, only a letter that has been shown makes room for another. Of one from earlier rules the mailbox does not
//! know. So it stays until it is shown, and takes none of its writer's room meanwhile.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, Hash, PlayerId, encode};

use crate::decide::{nameable, require, sayable};
use crate::legacy::{ANSWER_CARDS, READ_COUNTS, SEALED_LETTERS, SEALED_REPEATS, UPDATE_CARDS};
use crate::limits::{MAX_CORRESPONDENTS, MAX_LETTERS, MAX_MAIL};
use crate::receipts::{Novelty, Receipt, Receipts, Thread, beyond_dates};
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
    /// An island to which the reader is invited. On a card, any island makes it an update, which befriends nobody.
    /// But island 1 makes it the answer to a card, which befriends all but one who was forgotten.
    pub festival: Option<CellId>,
}

impl Letter {
    fn is_update(&self) -> bool {
        self.text.is_empty() && self.festival.is_some()
    }

    fn is_answer(&self) -> bool {
        self.text.is_empty() && self.festival == Some(CellId(1))
    }
}

/// Somebody who has written to the player, or been written to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(remote = "Self")]
pub struct PenFriend {
    pub player: PlayerId,
    pub name: String,
    /// From the friend, and to them. Each is in the order of arrival, and only its last may be a calling card.
    pub received: Vec<Letter>,
    pub sent: Vec<Letter>,
    /// What names each of `received` in a `mailbox` request: its `sent`, unless an earlier letter had that too.
    #[serde(default)]
    #[ts(as = "Option<Vec<f64>>", optional)]
    pub ids: Vec<u64>,
}

impl PenFriend {
    /// Those that were received, without the calling card.
    pub(crate) fn letters(&self) -> impl Iterator<Item = game::Letter> {
        let written = self.received.iter().zip(&self.ids).filter(|(letter, _)| !letter.text.is_empty());
        written.map(|(letter, &id)| {
            let hash = Hash::of(&encode(&(self.player, Letter { sent: id, ..letter.clone() })));
            game::Letter { from: self.player, sent: letter.sent, id, hash }
        })
    }
}

/// Of one friend's letters. Any between the two kinds came under earlier rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counts {
    /// So many of the first have been shown.
    read: usize,
    /// So many of the last have not.
    unread: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mailboxes {
    friends: BTreeMap<PlayerId, Vec<PenFriend>>,
    receipts: Receipts,
    /// By reader and writer. They are saved after the rest of the cell.
    #[serde(skip)]
    pub counts: BTreeMap<(PlayerId, PlayerId), Counts>,
}

impl Mailboxes {
    pub fn of(&self, player: PlayerId) -> Vec<PenFriend> {
        self.friends.get(&player).cloned().unwrap_or_default()
    }

    /// A letter that repeats the date of an earlier one may repeat all of it. Before there were ids, its receipt goes into its hash.
    pub fn letters_to(&self, rules: u16, owner: PlayerId) -> Vec<game::Letter> {
        let letters = |friend: &PenFriend| {
            let mut letters = Vec::from_iter(friend.letters());
            if rules < READ_COUNTS {
                self.receipts.tell_apart(Thread { owner, friend: friend.player, is_own: false }, &mut letters);
            }
            letters
        };
        self.friends.get(&owner).into_iter().flatten().flat_map(letters).collect()
    }

    /// Gives each such letter of earlier rules an id of its own.
    pub fn name_twins(&mut self) {
        for (&owner, friends) in &mut self.friends {
            for friend in friends {
                let plain = Vec::from_iter(friend.letters());
                let mut letters = plain.clone();
                self.receipts.tell_apart(Thread { owner, friend: friend.player, is_own: false }, &mut letters);
                for at in (0..plain.len()).filter(|&at| letters[at] != plain[at]) {
                    friend.ids[at] = beyond_dates(letters[at].hash.short());
                }
            }
        }
    }

    pub fn mark_shown(&mut self, reader: PlayerId, letter: Hash) {
        for thread in self.letters_to(READ_COUNTS, reader).chunk_by(|a, b| a.from == b.from) {
            if let Some(at) = thread.iter().position(|it| it.hash == letter) {
                let Counts { read, unread } = self.counts.entry((reader, thread[at].from)).or_default();
                (*read, *unread) = ((*read).max(at + 1), (*unread).min(thread.len() - at - 1));
            }
        }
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

    pub fn receive(&mut self, rules: u16, from: PlayerId, to: PlayerId, action: &Action) -> Result<(), Breach> {
        match action {
            Action::Letter { name, letter, nonce } if from != to => {
                self.file(rules, Thread { owner: to, friend: from, is_own: false }, name, letter, *nonce)
            }
            Action::KeepCopy { friend, name, letter, nonce } if from == to && *friend != to => {
                self.file(rules, Thread { owner: to, friend: *friend, is_own: true }, name, letter, *nonce)
            }
            Action::Forget { friend } if from == to => {
                self.friends.entry(to).and_modify(|friends| friends.retain(|it| it.player != *friend));
                self.counts.remove(&(to, *friend));
                Ok(())
            }
            _ => Err(Breach::Malformed),
        }
    }

    fn filed_in(&self, thread: Thread) -> &[Letter] {
        match self.friends.get(&thread.owner).into_iter().flatten().find(|it| it.player == thread.friend) {
            Some(friend) if thread.is_own => &friend.sent,
            Some(friend) => &friend.received,
            None => &[],
        }
    }

    fn file(
        &mut self,
        rules: u16,
        thread: Thread,
        name: &str,
        letter: &Letter,
        nonce: Option<u64>,
    ) -> Result<(), Breach> {
        let name = nameable(name)?;
        let is_sealed = rules >= SEALED_LETTERS && letter.is_sealed();
        if !letter.text.is_empty() && !is_sealed {
            sayable(&letter.text)?;
        }
        let (Thread { owner, friend: player, is_own }, mut receipt) = (thread, Receipt::of(letter, nonce));
        let mut letter = letter.clone();
        let novelty = if rules >= SEALED_REPEATS {
            let filed = self.filed_in(thread);
            let novelty = self.receipts.novelty_among(thread, filed, &letter, nonce);
            letter.set_apart_from(filed);
            receipt = receipt.made_final();
            novelty
        } else {
            self.receipts.novelty(thread, receipt)
        };
        match novelty {
            Novelty::New => {}
            Novelty::Repeat => return Ok(()),
            Novelty::Unsure => return Err(Breach::LetterTooOld),
        }
        let known = self.friends.get(&owner).map_or(&[][..], Vec::as_slice);
        let index = known.iter().position(|friend| friend.player == player).unwrap_or(known.len());
        if index == known.len() {
            // An answer may come before the owner's copy of the card that it answers.
            let is_awaited = rules >= ANSWER_CARDS && letter.is_answer() && (is_own || !self.receipts.has_had(thread));
            if rules >= UPDATE_CARDS && letter.is_update() && !is_awaited {
                return Ok(());
            }
            let all: usize = self.friends.values().map(Vec::len).sum();
            require(index < MAX_CORRESPONDENTS && all < MAX_MAIL, Breach::MailboxFull)?;
            let (received, sent, ids) = Default::default();
            self.friends.entry(owner).or_default().push(PenFriend { player, name: name.into(), received, sent, ids });
        }
        let friend = &mut self.friends.entry(owner).or_default()[index];
        let (is_counted, adds) = (!is_own && rules >= READ_COUNTS, usize::from(!letter.text.is_empty()));
        let letters = if is_own { &mut friend.sent } else { &mut friend.received };
        // A card gives way to whatever follows it, and pushes no letter out.
        let written = letters.iter().filter(|letter| !letter.text.is_empty()).count();
        let mut surplus = (written + adds).saturating_sub(MAX_LETTERS);
        if is_counted {
            let Counts { read, unread } = self.counts.entry((owner, player)).or_default();
            require(*unread + adds <= MAX_LETTERS, Breach::MailboxFull)?;
            surplus = surplus.min(*read) * adds;
            (*read, *unread) = (*read - surplus, *unread + adds);
        }
        *letters = [&letters[surplus..written], std::slice::from_ref(&letter)].concat();
        if !is_own {
            let id = if is_counted { self.receipts.id_for(thread, receipt) } else { letter.sent };
            (friend.name, friend.ids) = (name.into(), [&friend.ids[surplus..written], &[id]].concat());
        }
        let is_shown = |thread: &Thread| {
            self.friends.get(&thread.owner).into_iter().flatten().any(|it| it.player == thread.friend)
        };
        self.receipts.add(thread, receipt, is_shown);
        Ok(())
    }
}
