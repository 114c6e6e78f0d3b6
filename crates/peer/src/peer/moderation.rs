//! A client's requests about bans, and what news of a ban means for the rest of the peer.

use protocol::{Admission, Ban, BanList, Moderation, Reply, Tag};
use wire::{Contact, KeyText, PeerId};

use super::signing::Change;
use super::staff::StaffChange;
use crate::cell::Filing;
use crate::disk::Waiter;
use crate::lineages::bans::{digits, prefix};
use crate::message::{BanPage, BanTalk, KeyPrefix, Ruling};
use crate::{ClientId, Edit, Peer, admission};

/// As many as players are shown of a key.
const FEWEST_DIGITS: usize = 8;
const LISTED: usize = 100;
/// They are one record, of 32 KB.
const MAX_MUTED: usize = 1000;
const NO_ROOM: &str = "one key can rule on no more than about 260,000 others. Leave it to another moderator";

impl Peer {
    pub(super) fn tend_bans(&mut self) {
        self.env.net.date_bans();
        self.ban_sync.tend(&mut self.env.net);
        self.settle_takeover();
        self.seek_approval();
        self.check_approvals();
        if matches!(self.player.admission(), told @ Admission::Banned { .. } if told != self.admission()) {
            self.mind_own_standing();
        }
    }

    pub(super) fn on_ban_talk(&mut self, from: Contact, talk: BanTalk) {
        let was_admitted = self.env.net.lineages.is_admitted(from.id);
        if self.ban_sync.on_talk(&mut self.env.net, from, talk) {
            self.on_rulings_changed();
            if !was_admitted && self.env.net.lineages.is_admitted(from.id) {
                self.on_standing_shown(from, true);
            }
        }
    }

    pub(super) fn on_rulings_changed(&mut self) {
        let net = &mut self.env.net;
        for (key, record) in net.lineages.bans.take_records() {
            self.env.disk.edit(Edit::Put(key, record));
        }
        if net.lineages.disown_stolen_keys() {
            self.host.stir_all(false);
        }
        let banned =
            net.lineages.by_peer().filter(|(_, it)| net.lineages.bans.ban_of(it).is_some()).map(|(peer, _)| peer);
        for peer in Vec::from_iter(banned) {
            admission::shut_out(net, peer);
            self.host.on_peer(peer, false);
            let in_touch = net.links.contact(peer).filter(|_| net.links.is_warm(net.now, peer));
            in_touch.inspect(|it| admission::offer_bans(net, it));
        }
        if self.player.admission() != self.admission() {
            self.host.stir_all(false);
            self.mind_own_standing();
        }
    }

    pub(super) fn moderate(&mut self, client: ClientId, tag: Tag, change: Option<Moderation>) {
        self.env.net.date_bans();
        // A mere list must not wait for a disk that has stalled.
        let Some(change) = change else {
            return self.env.net.reply(client, Reply::Bans { tag, list: self.ban_list() });
        };
        let takeover = match &change {
            Moderation::Renew { keys } => self.own_takeover(keys.as_deref()),
            _ => None,
        };
        let is_ruling = !matches!(change, Moderation::Mute { .. } | Moderation::Unmute { .. });
        let mut order = |change| self.begin_order(client, tag, Change::Staff(change));
        let result = match change {
            Moderation::Appoint { player } => return order(StaffChange::Appoint(player)),
            Moderation::Dismiss { player, undo } => return order(StaffChange::Dismiss { player, undo }),
            Moderation::NameRecoveryKey { key } => return order(StaffChange::NameRecoveryKey(key)),
            Moderation::TakeOver { key, stolen } => return order(StaffChange::TakeOver { key, is_stolen: stolen }),
            Moderation::DisownFirstKey { key } => return order(StaffChange::DisownFirstKey(key)),
            Moderation::Renew { .. } if let Some(old) = takeover => return order(StaffChange::RenewTakeover(old)),
            Moderation::FindBannedKeys => return self.find_banned_keys((client, tag)),
            Moderation::Mute { player } => self.set_muted(player, true),
            Moderation::Unmute { player } => self.set_muted(player, false),
            _ if !self.is_moderator() => {
                Err("only the founder and its moderators can ban, lift a ban, approve or renew".into())
            }
            Moderation::Approve { players } => self.approve(&players),
            Moderation::Ban { players, seconds } => self.ban(players, seconds),
            Moderation::Unban { key } => self.unban(&key),
            Moderation::Renew { keys } => self.renew(keys.as_deref()),
        };
        let reply = match result {
            Ok(()) if is_ruling => {
                let reply = Reply::Bans { tag, list: self.ban_list() };
                return self.filer.confirm(self.env.net.now, self.env.net.now, (client, tag), reply);
            }
            Ok(()) => Reply::Bans { tag, list: self.ban_list() },
            Err(message) => Reply::Error { tag: Some(tag), message },
        };
        self.env.disk.wait(Waiter::Reply(client, Box::new(reply)));
    }

    fn set_muted(&mut self, player: PeerId, is_muted: bool) -> Result<(), String> {
        let bans = &mut self.env.net.lineages.bans;
        if !is_muted {
            bans.muted.remove(&player);
        } else if player == self.env.net.identity.id() {
            return Err("that is your own key".into());
        } else if bans.muted.len() >= MAX_MUTED {
            return Err(format!("you can mute at most {MAX_MUTED} players. Unmute one first"));
        } else {
            bans.muted.insert(player);
        }
        let (key, record) = bans.record_of_muted();
        self.env.disk.edit(Edit::Put(key, record));
        Ok(())
    }

    fn ban(&mut self, mut players: Vec<PeerId>, seconds: Option<u32>) -> Result<(), String> {
        let (world, bans) = (&self.env.net.world, &self.env.net.lineages.bans);
        let until = seconds.map_or(u32::MAX, |seconds| bans.date.saturating_add(seconds).max(Ruling::FIRST_DATE));
        let has_longer = |player: &&PeerId| bans.ruling_on(prefix(**player)).is_some_and(|(it, _)| it.until > until);
        if seconds == Some(0) {
            Err("nobody was banned: a ban lasts at least a second".into())
        } else if let Some(player) = players.iter().find(|it| bans.authority_of(world, **it).is_some()) {
            Err(format!("player {player:.8} is the founder or a moderator, whom nobody can ban"))
        } else if let Some(player) = players.iter().find(has_longer) {
            Err(format!("nobody was banned: player {player:.8} has a longer ban. To shorten that, `unban` first"))
        } else {
            self.rule(players.iter().copied().map(prefix), until)?;
            // The list shows the greatest of one date. A key that was made up from a ban's digits ends in zeros.
            players.retain(|it| !it.0.ends_with(&[0; 16]));
            players.sort_unstable();
            self.filer.file(self.env.net.now, players.into_iter().rev().take(LISTED).map(Filing::Key));
            Ok(())
        }
    }

    fn unban(&mut self, key: &str) -> Result<(), String> {
        let bans = &self.env.net.lineages.bans;
        let Some(mut sought) = KeyText(key.into()).digits().filter(|it| it.len() >= FEWEST_DIGITS) else {
            return Err(format!("no ban was lifted: give the key, or at least its first {FEWEST_DIGITS} digits"));
        };
        sought.truncate(2 * size_of::<KeyPrefix>());
        let banned = bans.all().filter(|(it, ruling, _)| bans.date < ruling.until && digits(*it).starts_with(&sought));
        match Vec::from_iter(banned.take(2))[..] {
            [] => Err("no banned key begins with that".into()),
            [(key, ..)] => self.rule([key], 0),
            _ => Err("give more of the banned key's digits".into()),
        }
    }

    fn approve(&mut self, players: &[PeerId]) -> Result<(), String> {
        let net = &self.env.net;
        self.sign_rulings(players.iter().map(|it| net.lineages.bans.approve(net.me.id, *it)).collect())
    }

    fn rule(&mut self, keys: impl IntoIterator<Item = KeyPrefix>, until: u32) -> Result<(), String> {
        let (net, bans) = (&self.env.net, &self.env.net.lineages.bans);
        self.sign_rulings(keys.into_iter().flat_map(|key| bans.decide(net.me.id, key, until)).collect())
    }

    pub(super) fn sign_rulings(&mut self, rulings: Vec<(KeyPrefix, Ruling)>) -> Result<(), String> {
        let (net, bans) = (&self.env.net, &self.env.net.lineages.bans);
        if self.filer.is_full() {
            return Err(
                "nothing was done: cell 0 has yet to take thousands of earlier rulings. See `driftmoor status`".into(),
            );
        }
        let pages = bans.sign(&net.world, &net.identity, rulings).ok_or(NO_ROOM)?;
        self.filer.file(net.now, pages.iter().cloned().map(Filing::Page));
        self.on_ban_talk(net.me, BanTalk::Pages { pages, is_news: true });
        Ok(())
    }

    /// Signs and stores what goes with an order. If it takes that order to make this peer the founder, they count from then on.
    pub(super) fn rule_as_founder(
        &mut self,
        first_key: PeerId,
        rulings: Vec<(KeyPrefix, Ruling)>,
    ) -> Result<Vec<BanPage>, String> {
        if rulings.is_empty() {
            return Ok(Vec::new());
        }
        let (net, me) = (&self.env.net, self.env.net.me);
        let rulings = net.lineages.bans.with_tally(me.id, rulings);
        let pages = net.lineages.bans.sign_under(&net.world, first_key, &net.identity, rulings).ok_or(NO_ROOM)?;
        if self.founder() == Some(me.id) {
            self.on_ban_talk(me, BanTalk::Pages { pages: pages.clone(), is_news: true });
            self.ban_sync.push(&mut self.env.net);
        } else {
            self.env.net.lineages.bans.prepare(pages.clone());
            self.on_rulings_changed();
        }
        Ok(pages)
    }

    pub(super) fn ban_list(&self) -> BanList {
        let (net, bans) = (&self.env.net, &self.env.net.lineages.bans);
        let mut banned = Vec::from_iter(bans.all().filter(|(_, ruling, _)| bans.date < ruling.until));
        banned.sort_unstable_by_key(|&(key, ruling, _)| (ruling, key));
        let describe =
            |&(key, ruling, by): &(_, Ruling, _)| Ban { key: digits(key), player: None, by, until: ruling.end() };
        let left_behind = self.left_behind();
        BanList {
            founder: self.founder(),
            recovery_key: self.terms().charter.recovery.map(|it| it.key),
            moderators: bans.staff().map_or(Vec::new(), |it| it.moderators.clone()),
            may_ban: self.is_moderator(),
            count: banned.len() as u32,
            latest: banned.iter().rev().take(LISTED).map(describe).collect(),
            muted: bans.muted.iter().copied().collect(),
            screening: net.lineages.screening_of(net.me.id),
            is_takeover_pending: net.orders.pending().is_some(),
            left_count: left_behind.len() as u32,
            left_behind: left_behind.into_iter().take(LISTED).collect(),
        }
    }
}
