//! A client's requests about bans, and what news of a ban means for the rest of the peer.

use protocol::{Admission, Ban, BanList, Moderation, Reply, Tag};
use wire::{Contact, Lineage, PeerId};

use crate::disk::Waiter;
use crate::lineages::bans::{MAX_MODERATORS, prefix};
use crate::message::{BanTalk, KeyPrefix, Ruling};
use crate::{ClientId, Edit, Peer, admission};

const LISTED: usize = 100;
const NOT_THE_FOUNDER: &str = "only the founder can name and dismiss moderators";

impl Peer {
    pub(super) fn tend_bans(&mut self) {
        self.date_bans();
        self.ban_sync.tend(&mut self.env.net);
        if matches!(self.player.admission(), told @ Admission::Banned { .. } if told != self.admission()) {
            self.mind_own_standing();
        }
    }

    pub(super) fn date_bans(&mut self) {
        self.env.net.lineages.bans.date = self.env.net.date().as_secs().min(u64::from(u32::MAX - 1)) as u32;
    }

    pub(super) fn on_ban_talk(&mut self, from: Contact, talk: BanTalk) {
        let (net, is_of_moderators) = (&mut self.env.net, matches!(talk, BanTalk::Moderators(_)));
        if !self.ban_sync.on_talk(net, from, talk) {
            return;
        }
        let moderators = net.lineages.bans.record_of_moderators().filter(|_| is_of_moderators);
        for (key, record) in net.lineages.bans.take_records().into_iter().chain(moderators) {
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
        let reply = match change.map_or(Ok(()), |change| self.change_bans(change)) {
            Ok(()) => Reply::Bans { tag, list: self.ban_list() },
            Err(message) => Reply::Error { tag: Some(tag), message },
        };
        self.env.disk.wait(Waiter::Reply(client, Box::new(reply)));
    }

    fn change_bans(&mut self, change: Moderation) -> Result<(), String> {
        let (net, bans) = (&self.env.net, &self.env.net.lineages.bans);
        let mut moderators = bans.moderators().map_or(Vec::new(), |it| it.keys.clone());
        match change {
            Moderation::Appoint { .. } | Moderation::Dismiss { .. } if !net.world.is_founder(net.me.id) => {
                Err(NOT_THE_FOUNDER.into())
            }
            _ if bans.authority_of(&net.world, net.me.id).is_none() => {
                Err("only the founder and its moderators can ban, or lift a ban".into())
            }
            Moderation::Ban { players, seconds } => {
                if let Some(player) = players.iter().find(|it| bans.authority_of(&net.world, **it).is_some()) {
                    return Err(format!("player {player:.8} is the founder or a moderator, whom nobody can ban"));
                }
                let until = seconds.map_or(u32::MAX, |seconds| bans.date.saturating_add(seconds));
                self.rule(players.into_iter().map(|it| bans.next_ruling(prefix(it), until)).collect())
            }
            Moderation::Unban { key } => {
                let sought = String::from_iter(key.trim().to_lowercase().chars().take(2 * size_of::<KeyPrefix>()));
                let banned =
                    bans.all().filter(|(it, ruling, _)| bans.date < ruling.until && digits(*it).starts_with(&sought));
                match Vec::from_iter(banned.take(2))[..] {
                    [] => Err("no banned key begins with that".into()),
                    [(key, ..)] if !sought.is_empty() => self.rule(vec![bans.next_ruling(key, 0)]),
                    _ => Err("give more of the banned key's digits".into()),
                }
            }
            Moderation::Appoint { player } if bans.authority_of(&net.world, player).is_some() => Ok(()),
            Moderation::Appoint { .. } if moderators.len() >= MAX_MODERATORS => {
                Err(format!("a world has at most {MAX_MODERATORS} moderators. Dismiss one first"))
            }
            Moderation::Appoint { player } => self.name_moderators([moderators, vec![player]].concat()),
            Moderation::Dismiss { player, .. } if !moderators.contains(&player) => {
                Err(format!("player {player:.8} is no moderator"))
            }
            Moderation::Dismiss { player, undo } => {
                let kept = bans.all().filter(|(.., by)| *by == player && !undo);
                self.rule(kept.map(|(key, ruling, _)| (key, ruling)).collect())?;
                moderators.retain(|it| *it != player);
                self.name_moderators(moderators)
            }
        }
    }

    fn rule(&mut self, rulings: Vec<(KeyPrefix, Ruling)>) -> Result<(), String> {
        let net = &self.env.net;
        let pages = net.lineages.bans.sign(&net.world, &net.identity, rulings);
        let pages =
            pages.ok_or("one key can rule on no more than about 260,000 others. Leave it to another moderator")?;
        self.on_ban_talk(net.me, BanTalk::Pages { pages, is_news: true });
        Ok(())
    }

    fn name_moderators(&mut self, keys: Vec<PeerId>) -> Result<(), String> {
        let net = &self.env.net;
        let moderators = net.lineages.bans.sign_moderators(&net.world, &net.identity, keys).ok_or(NOT_THE_FOUNDER)?;
        self.on_ban_talk(net.me, BanTalk::Moderators(moderators));
        Ok(())
    }

    fn ban_list(&self) -> BanList {
        let (net, bans) = (&self.env.net, &self.env.net.lineages.bans);
        let mut banned = Vec::from_iter(bans.all().filter(|(_, ruling, _)| bans.date < ruling.until));
        banned.sort_unstable_by_key(|&(key, ruling, _)| (ruling, key));
        let describe = |&(key, ruling, by): &(_, Ruling, _)| Ban { key: digits(key), by, until: ruling.end() };
        BanList {
            moderators: bans.moderators().map_or(Vec::new(), |it| it.keys.clone()),
            may_ban: bans.authority_of(&net.world, net.me.id).is_some(),
            count: banned.len() as u32,
            latest: banned.iter().rev().take(LISTED).map(describe).collect(),
        }
    }
}

fn digits(key: KeyPrefix) -> String {
    format!("{:016x}", u64::from_be_bytes(key))
}
