//! Having the root cell hold this peer's rulings, and confirming them only then. The cell's side is in `cell/rulings.rs`.
//!
//! A ruling counts, and spreads, as soon as it is signed, since it may be needed just when cells are frozen. But one that only
//! its signer and a few others hold can end with the signer's office. So a client is told that it is not confirmed.
//!
//! A founder signs an outgoing signer's rulings anew before the order that ends that office. After the order she reads the
//! root, for any that she has missed. That is a *handover*, and it outlasts a restart.

use std::collections::VecDeque;
use std::time::Duration;

use protocol::{NOT_CONFIRMED, Reply, Tag};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, PeerId, Time, decode, encode, encoded_len};

use crate::cell::tree::ROOT;
use crate::cell::{Declined, Filing, Matter};
use crate::disk::{Record, Waiter};
use crate::message::{BanPage, BanTalk, CellRequest, ModerationAnswer, ModerationRequest};
use crate::{ClientId, Peer};

/// In bytes. It is well within what a cell takes in one request.
const AT_ONCE: usize = 64 << 10;
/// The pause between two tries doubles from the first figure to the second. The root may be frozen for days.
const ASK_AGAIN: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(16));
/// Time for a coordinator who is put out by the ruling to hand over. A client waits for 13 s.
const PATIENCE: Duration = Duration::from_secs(8);
/// Twice the pages that one signer can have. It signs no more bans until the root has taken some.
const MAX_QUEUED: usize = 8192;

const DISMISSED: &str = "that does not hold: cell 0 has an order by which you are no longer the founder or a moderator";

/// A signer whose office this peer has ended, or is about to.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Handover {
    pub signer: PeerId,
    /// Then only its approvals and lifts are kept.
    pub is_stolen: bool,
}

pub(super) struct Filer {
    queue: VecDeque<Filing>,
    /// How many have left the queue so far.
    filed: usize,
    handovers: Vec<Handover>,
    /// Those that have been read, and whose copies are still in the queue.
    copied: Vec<Handover>,
    question: Option<Question>,
    replies: Vec<HeldReply>,
    ask_at: Time,
    pause: Duration,
}

struct Question {
    serial: Tag,
    request: ModerationRequest,
}

struct HeldReply {
    client: ClientId,
    reply: Reply,
    /// It is sent once so many have been filed. That of an order waits for all, and for the handover.
    after: Option<(usize, Tag)>,
    deadline: Time,
}

impl Filer {
    pub fn load(now: Time, handovers: Option<&Bytes>) -> Self {
        Self {
            queue: VecDeque::new(),
            filed: 0,
            handovers: handovers.and_then(|it| decode(it).ok()).unwrap_or_default(),
            copied: Vec::new(),
            question: None,
            replies: Vec::new(),
            ask_at: now,
            pause: Duration::ZERO,
        }
    }

    pub fn wake(&self) -> Time {
        self.replies.iter().map(|it| it.deadline).fold(self.ask_at, Time::min)
    }

    pub fn awaits(&self, cell: CellId, serial: Tag) -> bool {
        cell == ROOT && self.question.as_ref().is_some_and(|it| it.serial == serial)
    }

    pub fn on_routed(&mut self, now: Time, cell: CellId) {
        if cell == ROOT && self.question.is_some() {
            self.hurry(now);
        }
    }

    pub fn hurry(&mut self, now: Time) {
        (self.ask_at, self.pause) = (now, Duration::ZERO);
    }

    pub fn file(&mut self, now: Time, filings: impl IntoIterator<Item = Filing>) {
        self.queue.extend(filings);
        if self.question.is_none() || self.pause > ASK_AGAIN.0 {
            self.hurry(now);
        }
    }

    pub fn is_full(&self) -> bool {
        self.queue.len() >= MAX_QUEUED
    }

    /// Sends the reply once the root holds all that has been signed so far, or else says that it does not. The client asked
    /// when this `began`.
    pub fn confirm(&mut self, now: Time, began: Time, (client, tag): (ClientId, Tag), reply: Reply) {
        let after = Some((self.filed + self.queue.len(), tag));
        self.replies.push(HeldReply { client, reply, after, deadline: began + PATIENCE });
        self.file(now, []);
    }

    /// The order holds in any case, so this reply is sent at the deadline too.
    pub fn confirm_order(&mut self, now: Time, client: ClientId, reply: Reply, deadline: Time) {
        self.replies.push(HeldReply { client, reply, after: None, deadline });
        self.file(now, []);
    }
}

impl Peer {
    /// Before the order that ends `signer`'s office. Without a `handover` its rulings are to be undone.
    pub(super) fn note_handover(&mut self, signer: PeerId, handover: Option<Handover>) {
        let filer = &mut self.filer;
        filer.handovers.retain(|it| it.signer != signer);
        filer.copied.retain(|it| it.signer != signer);
        filer.handovers.extend(handover);
        self.write_handovers();
    }

    fn write_handovers(&mut self) {
        self.env.disk.put_casually(Record::Handovers, encode(&self.filer.handovers));
        self.env.disk.hurry();
    }

    /// One whose order has been taken.
    fn due_handover(&self) -> Option<Handover> {
        let staff = self.env.net.lineages.bans.staff().filter(|it| it.founder == self.env.net.me.id)?;
        let is_due = |it: &Handover| !staff.includes(it.signer) && !self.filer.copied.contains(it);
        self.filer.handovers.iter().copied().find(is_due)
    }

    pub(super) fn tend_filing(&mut self) {
        let now = self.env.net.now;
        if now >= self.filer.ask_at {
            self.ask_root_to_file();
        }
        let (is_idle, filed) = (self.filer.question.is_none(), self.filer.filed);
        let is_done = |it: &HeldReply| it.after.map_or(is_idle, |(count, _)| count <= filed);
        for held in Vec::from_iter(self.filer.replies.extract_if(.., |it| is_done(it) || now >= it.deadline)) {
            let reply = match held.after {
                Some((_, tag)) if !is_done(&held) => unconfirmed(tag, held.reply),
                _ => held.reply,
            };
            self.env.disk.wait(Waiter::Reply(held.client, Box::new(reply)));
        }
    }

    fn ask_root_to_file(&mut self) {
        if self.filer.question.is_some() {
            self.env.doubt(ROOT);
        } else if let Some(request) = self.next_for_root() {
            self.filer.question = Some(Question { serial: self.env.net.rng.u32(..), request });
        }
        let filer = &mut self.filer;
        let Some(Question { serial, request }) = &filer.question else { return filer.ask_at = Time::NEVER };
        self.env.request(ROOT, CellRequest::Moderation(*serial, request.clone()));
        let longest = if filer.replies.is_empty() { ASK_AGAIN.1 } else { 2 * ASK_AGAIN.0 };
        filer.pause = (2 * filer.pause).clamp(ASK_AGAIN.0, longest);
        filer.ask_at = self.env.net.now + filer.pause;
    }

    fn next_for_root(&mut self) -> Option<ModerationRequest> {
        if let Some(handover) = self.due_handover() {
            return Some(ModerationRequest::LastPages(handover.signer));
        }
        // The root may refuse pages, and never an expulsion.
        let (of_expulsions, mut bytes) = (self.filer.queue.front()?.is_expulsion(), 0);
        let fits = |it: &&Filing| {
            bytes += encoded_len(it);
            bytes <= AT_ONCE && it.is_expulsion() == of_expulsions
        };
        let filings = self.filer.queue.iter().take_while(fits).cloned().collect();
        Some(self.sign_for(ROOT, Matter::File(filings), None))
    }

    pub(super) fn on_filing_answer(&mut self, answer: ModerationAnswer) {
        let (now, Some(Question { request, .. })) = (self.env.net.now, self.filer.question.take()) else { return };
        match (request, answer) {
            (ModerationRequest::LastPages(signer), ModerationAnswer::LastPages(pages)) => self.hand_over(signer, pages),
            (ModerationRequest::Submit(sent), ModerationAnswer::Done(result)) => {
                let Matter::File(filings) = sent.matter else { return };
                if result == Err(Declined::NoModerator) && self.is_moderator() {
                    // One of the two has an order that the other lacks.
                    if let Some(coordinator) = self.env.routes.coordinator(ROOT) {
                        self.env.net.tell_any_rank(&coordinator);
                    }
                    return;
                }
                self.end_filing(filings.len(), result.is_ok());
            }
            _ => return,
        }
        if self.filer.queue.is_empty() && !self.filer.copied.is_empty() {
            let copied = std::mem::take(&mut self.filer.copied);
            self.filer.handovers.retain(|it| !copied.contains(it));
            self.write_handovers();
        }
        self.filer.hurry(now);
    }

    fn end_filing(&mut self, count: usize, is_held: bool) {
        let (filer, now) = (&mut self.filer, self.env.net.now);
        for held in &mut filer.replies {
            let Some((_, tag)) = held.after.filter(|&(after, _)| after > filer.filed) else { continue };
            held.deadline = now + PATIENCE;
            if !is_held && matches!(held.reply, Reply::Bans { .. }) {
                held.reply = Reply::Error { tag: Some(tag), message: DISMISSED.into() };
            }
        }
        filer.queue.drain(..count);
        filer.filed += count;
    }

    /// Signs anew what is missing of the last `pages` of that signer, and has the root hold the copies of them all.
    fn hand_over(&mut self, signer: PeerId, pages: Vec<BanPage>) {
        let Some(handover) = self.due_handover().filter(|it| it.signer == signer) else { return };
        let (me, net) = (self.env.net.me.id, &mut self.env.net);
        let Some(first_key) = net.lineages.bans.authority_of(&net.world, me) else { return };
        let rulings = net.lineages.bans.adopt_pages(&net.world, &pages, me, handover.is_stolen);
        if let Err(message) = self.rule_as_founder(first_key, rulings) {
            tracing::warn!(message, "some rulings of player {signer:.8} have ended with its office");
        }
        let copies = self.env.net.lineages.bans.copies_of(&pages, me);
        let copies = Vec::from_iter(copies.map(Filing::Page).filter(|it| !self.filer.queue.contains(it)));
        self.filer.queue.extend(copies);
        self.filer.copied.push(handover);
    }

    /// They are taken one by one, since a forgery ends its batch.
    pub(super) fn on_held(&mut self, filings: Vec<Filing>) {
        let (me, mut has_changed) = (self.env.net.me, false);
        for filing in filings {
            match filing {
                Filing::Page(page) => {
                    let talk = BanTalk::Pages { pages: vec![page], is_news: true };
                    has_changed |= self.ban_sync.on_talk(&mut self.env.net, me, talk);
                }
                Filing::Key(_) => {}
                Filing::Expulsion(expulsion) => self.on_expulsions(me, &[expulsion], true),
            }
        }
        if has_changed {
            self.on_rulings_changed();
        }
    }
}

/// An expulsion ends with nobody's office, and its answer has more to tell.
fn unconfirmed(tag: Tag, reply: Reply) -> Reply {
    match reply {
        Reply::Invitations { tag, invites, is_complete, .. } => {
            Reply::Invitations { tag, invites, is_complete, is_unconfirmed: true }
        }
        _ => Reply::Error { tag: Some(tag), message: NOT_CONFIRMED.into() },
    }
}
