//! A client's requests about bans, and what news of a ban means for the rest of the peer.

use protocol::{Admission, Ban, BanList, Moderation, Reply, Tag};
use wire::{Contact, Lineage};

use crate::disk::Waiter;
use crate::lineages::bans::{approval, prefix};
use crate::message::{BanTalk, KeyPrefix, Ruling};
use crate::{ClientId, Edit, Peer, admission};

const LISTED: usize = 100;
/// They are one record, of 32 KB.
const MAX_MUTED: usize = 1000;

impl Peer {
    pub(super) fn tend_bans(&mut self) {
        self.date_bans();
        self.ban_sync.tend(&mut self.env.net);
        self.seek_approval();
        if matches!(self.player.admission(), told @ Admission::Banned { .. } if told != self.admission()) {
            self.mind_own_standing();
        }
    }

    pub(super) fn date_bans(&mut self) {
        self.env.net.lineages.bans.date = self.env.net.date().as_secs().min(u64::from(u32::MAX - 1)) as u32;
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
        let banned = net.lineages.known().filter(|it| net.lineages.bans.ban_of(it).is_some()).map(Lineage::peer);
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
        self.date_bans();
        // A mere list must not wait for a disk that has stalled.
        let Some(change) = change else {
            return self.env.net.reply(client, Reply::Bans { tag, list: self.ban_list() });
        };
        let reply = match self.change_bans(change) {
            Ok(()) => Reply::Bans { tag, list: self.ban_list() },
            Err(message) => Reply::Error { tag: Some(tag), message },
        };
        self.env.disk.wait(Waiter::Reply(client, Box::new(reply)));
    }

    fn change_bans(&mut self, change: Moderation) -> Result<(), String> {
        let (net, bans) = (&self.env.net, &self.env.net.lineages.bans);
        match change {
            Moderation::Appoint { player } => self.appoint(player),
            Moderation::Dismiss { player, undo } => self.dismiss(player, undo),
            Moderation::NameRecoveryKey { key } => self.name_recovery_key(&key),
            Moderation::TakeOver { key, stolen } => self.take_over(&key, stolen),
            Moderation::Mute { player } if player == net.me.id => Err("that is your own key".into()),
            Moderation::Mute { .. } if bans.muted.len() >= MAX_MUTED => {
                Err(format!("you can mute at most {MAX_MUTED} players. Unmute one first"))
            }
            Moderation::Mute { player } | Moderation::Unmute { player } => {
                let bans = &mut self.env.net.lineages.bans;
                bans.muted.remove(&player);
                bans.muted.extend(matches!(change, Moderation::Mute { .. }).then_some(player));
                let (key, record) = bans.record_of_muted();
                self.env.disk.edit(Edit::Put(key, record));
                Ok(())
            }
            _ if !self.is_moderator() => {
                Err("only the founder and its moderators can ban, lift a ban, or approve".into())
            }
            Moderation::Approve { players } => {
                self.rule(players.into_iter().map(|it| bans.next_ruling(approval(it), 0)).collect())
            }
            Moderation::Ban { players, seconds } => {
                if let Some(player) = players.iter().find(|it| bans.authority_of(&net.world, **it).is_some()) {
                    return Err(format!("player {player:.8} is the founder or a moderator, whom nobody can ban"));
                }
                let until = seconds.map_or(u32::MAX, |seconds| bans.date.saturating_add(seconds));
                self.rule(players.into_iter().map(|it| bans.next_ruling(prefix(it), until)).collect())
            }
            Moderation::Unban { key } => {
                let sought = String::from_iter(
                    key.to_lowercase().chars().filter(|c| c.is_alphanumeric()).take(2 * size_of::<KeyPrefix>()),
                );
                let banned =
                    bans.all().filter(|(it, ruling, _)| bans.date < ruling.until && digits(*it).starts_with(&sought));
                match Vec::from_iter(banned.take(2))[..] {
                    [] => Err("no banned key begins with that".into()),
                    [(key, ..)] if !sought.is_empty() => self.rule(vec![bans.next_ruling(key, 0)]),
                    _ => Err("give more of the banned key's digits".into()),
                }
            }
        }
    }

    pub(super) fn rule(&mut self, rulings: Vec<(KeyPrefix, Ruling)>) -> Result<(), String> {
        let net = &self.env.net;
        let pages = net.lineages.bans.sign(&net.world, &net.identity, rulings);
        let pages =
            pages.ok_or("one key can rule on no more than about 260,000 others. Leave it to another moderator")?;
        self.on_ban_talk(net.me, BanTalk::Pages { pages, is_news: true });
        Ok(())
    }

    fn ban_list(&self) -> BanList {
        let (net, bans) = (&self.env.net, &self.env.net.lineages.bans);
        let mut banned = Vec::from_iter(bans.all().filter(|(_, ruling, _)| bans.date < ruling.until));
        banned.sort_unstable_by_key(|&(key, ruling, _)| (ruling, key));
        let describe = |&(key, ruling, by): &(_, Ruling, _)| Ban { key: digits(key), by, until: ruling.end() };
        BanList {
            founder: self.founder(),
            recovery_key: self.terms().charter.recovery.map(|it| it.key),
            moderators: bans.staff().map_or(Vec::new(), |it| it.moderators.clone()),
            may_ban: self.is_moderator(),
            count: banned.len() as u32,
            latest: banned.iter().rev().take(LISTED).map(describe).collect(),
            muted: bans.muted.iter().copied().collect(),
            screening: net.lineages.screening_of(net.me.id),
        }
    }
}

fn digits(key: KeyPrefix) -> String {
    format!("{:016x}", u64::from_be_bytes(key))
}
