//! A client's requests about moderation that a cell answers: reports, the inbox, finding an avatar, and interventions.

use std::time::Duration;

use protocol::{Inbox, MAX_REPORT, NO_AVATAR, Newcomer, Reply, Tag};
use wire::{Bytes, CellId, Map, PlayerId, printable};

use crate::cell::{Declined, Matter, Submission, tree};
use crate::inquiries::Subject;
use crate::lineages::bans::{digits, prefix};
use crate::message::{CellRequest, ModerationAnswer, ModerationRequest};
use crate::{ClientId, Peer};

/// Newcomers that one request takes out of the inbox, which is 64 KB.
const RESOLVED_AT_ONCE: usize = 2048;
/// Between two steps along an avatar's trail. While it crosses, two cells may each name the other, and both may be this peer's.
const LOOK_AGAIN: Duration = Duration::from_millis(50);

type Asker = (ClientId, Tag);

impl Peer {
    pub(super) fn report(&mut self, asker: Asker, player: PlayerId, text: &str) {
        let text = Vec::from_iter(text.split_whitespace()).join(" ").replace(|c| !printable(c), "");
        if !(1..=MAX_REPORT).contains(&text.len()) {
            return self.decline(asker, format!("a report says what happened, in at most {MAX_REPORT} bytes"));
        }
        self.submit(asker, self.inbox_cell(), Matter::Report { player, cell: self.player.cell(), text }, None);
    }

    pub(super) fn resolve(&mut self, asker: Asker, reports: Vec<u32>) {
        self.submit(asker, self.inbox_cell(), Matter::Resolve { reports, newcomers: Vec::new() }, None);
    }

    pub(super) fn intervene(&mut self, asker: Asker, cell: CellId, action: Bytes, nonce: Option<u64>) {
        let matter = match self.env.game.erased_name(&action) {
            Some(player) => Matter::EraseName(action, player),
            None => Matter::Intervene(action),
        };
        self.submit(asker, cell, matter, nonce);
    }

    pub(super) fn read_inbox(&mut self, asker: Asker) {
        self.ask_cell(asker, self.inbox_cell(), ModerationRequest::Inbox);
    }

    pub(super) fn find_banned_keys(&mut self, asker: Asker) {
        self.ask_cell(asker, tree::ROOT, ModerationRequest::BannedKeys);
    }

    pub(super) fn locate(&mut self, asker: Asker, player: PlayerId) {
        self.ask_cell(asker, tree::home_of(&self.env.net.world, player), ModerationRequest::Locate(player));
    }

    /// A peer that cannot tell has not been admitted, and asks no cell.
    fn inbox_cell(&self) -> CellId {
        self.env.net.inbox_cell().unwrap_or(tree::ROOT)
    }

    pub(super) fn submit(&mut self, asker: Asker, cell: CellId, matter: Matter, nonce: Option<u64>) {
        if wire::encoded_len(&matter) > game::MAX_INTERVENTION {
            return self.decline(asker, format!("that was not sent: it has over {} bytes", game::MAX_INTERVENTION));
        }
        let (identity, nonce) = (self.env.net.identity.clone(), nonce.unwrap_or_else(|| self.env.net.rng.u64(..)));
        match identity.attempt(|| self.sign_for(cell, matter.clone(), Some(nonce))) {
            Some(request) => self.ask_cell(asker, cell, request),
            None => self.wait_for_the_page(asker, super::visitor::Waiting::Submission(asker, cell, matter, nonce)),
        }
    }

    pub(super) fn sign_for(&mut self, cell: CellId, matter: Matter, nonce: Option<u64>) -> ModerationRequest {
        let net = &mut self.env.net;
        ModerationRequest::Submit(Box::new(Submission::signed(
            &net.identity,
            &net.world,
            cell,
            matter,
            nonce.unwrap_or_else(|| net.rng.u64(..)),
        )))
    }

    fn ask_cell(&mut self, asker: Asker, cell: CellId, request: ModerationRequest) {
        let is_report = matches!(&request, ModerationRequest::Submit(it) if matches!(it.matter, Matter::Report { .. }));
        if !self.env.net.lineages.is_admitted(self.env.net.me.id) {
            self.decline(asker, self.admission().to_string());
        } else if !is_report && request != ModerationRequest::BannedKeys && !self.is_moderator() {
            self.tell_result(asker, Err(Declined::NoModerator));
        } else {
            self.inquiries.begin(&mut self.env.net, asker.0, asker.1, cell, Subject::Moderation(request));
        }
    }

    pub(super) fn on_moderation(&mut self, cell: CellId, serial: Tag, answer: ModerationAnswer) {
        if let ModerationAnswer::Located(Some(next)) = answer
            && next != cell
            && self.env.net.world.contains(next)
        {
            return self.inquiries.follow_trail(self.env.net.now + LOOK_AGAIN, serial, cell, next);
        }
        // A traveller has yet to arrive there, or its trail has been cleared since its home was asked.
        if matches!(answer, ModerationAnswer::Located(None))
            && let Some(home) = self.inquiries.sought(serial).map(|it| tree::home_of(&self.env.net.world, it))
            && home != cell
        {
            return self.inquiries.follow_trail(self.env.net.now + LOOK_AGAIN, serial, cell, home);
        }
        let Some(asker @ (client, tag)) = self.inquiries.on_moderation(serial, cell) else { return };
        match answer {
            ModerationAnswer::Inbox(mut inbox) => {
                self.drop_the_decided(cell, &mut inbox);
                self.env.net.reply(client, Reply::Inbox { tag, inbox });
            }
            ModerationAnswer::Located(Some(_)) => self.env.net.reply(client, Reply::Located { tag, cell }),
            ModerationAnswer::Located(None) => self.decline(asker, NO_AVATAR.into()),
            ModerationAnswer::BannedKeys(keys) => {
                let (mut list, keys) =
                    (self.ban_list(), Map::from_iter(keys.into_iter().map(|it| (digits(prefix(it)), it))));
                for ban in &mut list.latest {
                    ban.player = keys.get(&ban.key).copied();
                }
                self.env.net.reply(client, Reply::Bans { tag, list });
            }
            ModerationAnswer::LastPages(_) => self.tell_result(asker, Err(Declined::Malformed)),
            ModerationAnswer::Done(result) => self.tell_result(asker, result),
        }
    }

    /// The inbox knows of no rulings, so whichever moderator next reads the inbox takes out those who have had one.
    fn drop_the_decided(&mut self, cell: CellId, inbox: &mut Inbox) {
        let (world, bans) = (&self.env.net.world, &self.env.net.lineages.bans);
        let is_decided = |&mut Newcomer { player, .. }: &mut Newcomer| {
            let is_banned = bans.ruling_on(prefix(player)).is_some_and(|(it, _)| bans.date < it.until);
            is_banned || bans.approval_of(player).is_some() || bans.authority_of(world, player).is_some()
        };
        let decided = Vec::from_iter(inbox.newcomers.extract_if(.., is_decided).map(|it| it.player));
        for newcomers in decided.chunks(RESOLVED_AT_ONCE) {
            let request =
                self.sign_for(cell, Matter::Resolve { reports: Vec::new(), newcomers: newcomers.to_vec() }, None);
            self.env.request(cell, CellRequest::Moderation(0, request));
        }
    }

    fn tell_result(&mut self, asker @ (client, tag): Asker, result: Result<(), Declined>) {
        let why = match result {
            Ok(()) => return self.env.net.reply(client, Reply::Posted { tag, breach: None }),
            Err(Declined::Breach(it)) => return self.env.net.reply(client, Reply::Posted { tag, breach: Some(it) }),
            Err(Declined::NoModerator) => "only the founder and its moderators can do that",
            Err(Declined::Malformed) => "the cell could not read that request",
            Err(Declined::InboxFull) => "the moderators' inbox is full. Try again once they have read some of it",
            Err(Declined::TooManyReports) => "the moderators have yet to resolve your earlier reports",
        };
        self.decline(asker, why.into());
    }

    fn decline(&mut self, (client, tag): Asker, message: String) {
        self.env.net.reply(client, Reply::Error { tag: Some(tag), message });
    }
}
