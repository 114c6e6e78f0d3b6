//! Which letters a cell's mailboxes have had, long after they have let them go.
//!
//! A letter leaves a receipt, by which a repeat is known. When there are too many, the oldest are blurred into spans of
//! the times that they were sent. A letter outside the spans is still certainly new, whatever its writer's clock has done.
//! Of one inside them nobody can tell, and it is neither filed nor confirmed.
//!
//! A letter that was posted before there were seals is sealed when it is repeated, and then has another receipt. It is known by
//! its unsealed twin while the mailbox has that. Afterwards only its date is left, and again nobody can tell.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use wire::{Hash, PlayerId, encode};

use crate::Letter;
use crate::limits::MAX_MAIL;

/// Receipts in one thread, and in the whole cell: about 250 KB.
const MAX_IN_THREAD: usize = 256;
const MAX_IN_CELL: usize = 16_384;
/// Twice as many as the mailboxes can show.
const MAX_THREADS: usize = 4 * MAX_MAIL;
const MAX_SPANS: usize = 8;
/// From here to twice as much, a number is no likely date, and JSON still holds it exactly.
const BEYOND_DATES: u64 = 1 << 52;
/// Ends the digest of each receipt from rules 21 on, whose letter cannot come again in another form.
const FINAL: [u8; 2] = [0xf1, 0x9a];

pub(crate) fn beyond_dates(hash: u64) -> u64 {
    BEYOND_DATES + hash % BEYOND_DATES
}

/// One direction of a correspondence, in one mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Thread {
    pub owner: PlayerId,
    pub friend: PlayerId,
    /// These are the owner's copies of what they wrote.
    pub is_own: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    sent: u64,
    digest: [u8; 8],
}

impl Receipt {
    pub fn of(letter: &Letter, nonce: Option<u64>) -> Self {
        Self { sent: letter.sent, digest: Hash::of(&encode(&(letter, nonce))).0.as_chunks().0[0] }
    }

    pub fn made_final(mut self) -> Self {
        self.digest[6..].copy_from_slice(&FINAL);
        self
    }
}

pub(crate) enum Novelty {
    New,
    Repeat,
    Unsure,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipts {
    threads: BTreeMap<Thread, Kept>,
    /// For each owner, what is left of the threads that had to make room.
    dropped: BTreeMap<PlayerId, Spans>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Kept {
    /// In the order in which they came.
    exact: VecDeque<Receipt>,
    blurred: Spans,
}

impl Receipts {
    pub fn novelty(&self, thread: Thread, receipt: Receipt) -> Novelty {
        let kept = self.threads.get(&thread);
        let mut spans = kept.map(|kept| &kept.blurred).into_iter().chain(self.dropped.get(&thread.owner));
        if kept.is_some_and(|kept| kept.exact.contains(&receipt)) {
            Novelty::Repeat
        } else if spans.any(|spans| spans.cover(receipt.sent)) {
            Novelty::Unsure
        } else {
            Novelty::New
        }
    }

    /// From rules 21 on. `filed` are the letters that the thread still has.
    pub fn novelty_among(&self, thread: Thread, filed: &[Letter], letter: &Letter, nonce: Option<u64>) -> Novelty {
        let receipt = Receipt::of(letter, nonce);
        let exact = self.threads.get(&thread).into_iter().flat_map(|kept| &kept.exact);
        let of_that_date = Vec::from_iter(exact.filter(|it| it.sent == letter.sent).copied());
        let is_its_twin = |it: &Letter| letter.may_be_sealed_from(it) && of_that_date.contains(&Receipt::of(it, nonce));
        if of_that_date.contains(&receipt.made_final()) || filed.iter().any(is_its_twin) {
            return Novelty::Repeat;
        }
        let may_have_lost_its_twin = letter.is_sealed()
            && of_that_date.iter().any(|it| !it.digest.ends_with(&FINAL))
            && filed.iter().filter(|it| it.sent == letter.sent).count() < of_that_date.len();
        match self.novelty(thread, receipt) {
            Novelty::New if may_have_lost_its_twin => Novelty::Unsure,
            novelty => novelty,
        }
    }

    /// Whether the owner has had a letter from this friend, or a copy of one to them.
    pub fn has_had(&self, thread: Thread) -> bool {
        [true, false].into_iter().any(|is_own| self.threads.contains_key(&Thread { is_own, ..thread }))
    }

    /// A new letter's date, unless the thread has had that.
    pub fn id_for(&self, thread: Thread, Receipt { sent, digest }: Receipt) -> u64 {
        let is_taken = self.threads.get(&thread).is_some_and(|kept| kept.exact.iter().any(|it| it.sent == sent));
        if is_taken || sent >= BEYOND_DATES { beyond_dates(u64::from_le_bytes(digest)) } else { sent }
    }

    /// Gives a new hash to each of a thread's latest letters whose date it has had before.
    pub fn tell_apart(&self, thread: Thread, letters: &mut [game::Letter]) {
        let Some(kept) = self.threads.get(&thread) else { return };
        let mut earlier = kept.exact.iter().rev();
        for letter in letters.iter_mut().rev() {
            let Some(receipt) = earlier.find(|it| it.sent == letter.sent) else { return };
            if earlier.clone().any(|it| it.sent == letter.sent) || kept.blurred.cover(letter.sent) {
                letter.hash = Hash::of(&encode(&(letter.hash, receipt)));
            }
        }
    }

    /// Whoever takes the most room gives some up, so a flood blurs only its own receipts.
    pub fn add(&mut self, thread: Thread, receipt: Receipt, is_shown: impl Fn(&Thread) -> bool) {
        let kept = self.threads.entry(thread).or_default();
        kept.exact.push_back(receipt);
        if kept.exact.len() > MAX_IN_THREAD {
            kept.blur_oldest();
        } else if self.threads.values().map(|kept| kept.exact.len()).sum::<usize>() > MAX_IN_CELL {
            self.threads.values_mut().max_by_key(|kept| kept.exact.len()).map(Kept::blur_oldest);
        }
        if self.threads.len() > MAX_THREADS {
            let forgotten = Vec::from_iter(self.threads.keys().copied().filter(|thread| !is_shown(thread)));
            let most = forgotten.chunk_by(|a, b| a.owner == b.owner).max_by_key(|threads| threads.len());
            if let Some((thread, kept)) = most.and_then(|threads| self.threads.remove_entry(&threads[0])) {
                let spans = self.dropped.entry(thread.owner).or_default();
                kept.exact.iter().map(|it| (it.sent, it.sent)).chain(kept.blurred.0).for_each(|span| spans.add(span));
            }
        }
    }
}

impl Kept {
    fn blur_oldest(&mut self) {
        if let Some(Receipt { sent, .. }) = self.exact.pop_front() {
            self.blurred.add((sent, sent));
        }
    }
}

/// Times from and to, both included, in the order of their beginnings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Spans(Vec<(u64, u64)>);

impl Spans {
    fn cover(&self, time: u64) -> bool {
        self.0.iter().any(|&(from, to)| (from..=to).contains(&time))
    }

    /// The narrowest gap is closed first, so the one that a wrong clock leaves stays open.
    fn add(&mut self, span: (u64, u64)) {
        let spans = &mut self.0;
        spans.insert(spans.partition_point(|other| *other < span), span);
        let narrowest = (1..spans.len()).min_by_key(|&at| spans[at].0.saturating_sub(spans[at - 1].1));
        if let Some(at) = narrowest.filter(|_| spans.len() > MAX_SPANS) {
            let (_, to) = spans.remove(at);
            spans[at - 1].1 = spans[at - 1].1.max(to);
        }
    }
}
