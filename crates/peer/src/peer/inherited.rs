//! A follower brings into its successor the rulings and expulsions from before the founding.

use wire::Contact;

use crate::lineages::Expulsions;
use crate::message::{Message, SuccessorTalk};
use crate::{Edit, Peer};

impl Peer {
    /// A round of chores.
    pub(super) fn bring_inherited(&mut self) {
        let net = &mut self.env.net;
        if net.lineages.bans.inherited.awaits_date() {
            net.any_warm_acquaintance().inspect(|it| net.send_once(it, Message::Successor(SuccessorTalk::WhenFounded)));
        }
        let renewed = net.lineages.bans.renew_inherited(&net.world, &net.identity);
        if !renewed.is_empty() {
            self.ban_sync.spread(renewed);
            self.on_rulings_changed();
        }
    }

    pub(super) fn on_successor_talk(&mut self, from: Contact, talk: SuccessorTalk) {
        let net = &mut self.env.net;
        let inherited = &net.lineages.bans.inherited;
        match talk {
            SuccessorTalk::WhenFounded => {
                let date = self.announcer.as_ref().and_then(|it| it.founded()).or(inherited.founded);
                date.inspect(|&it| net.send_once(&from, Message::Successor(SuccessorTalk::Founded(it))));
            }
            SuccessorTalk::Founded(date) if inherited.awaits_date() => self.on_founding_date(date),
            _ => self.successors.on_talk(&mut self.env, &self.host, from, talk),
        }
    }

    fn on_founding_date(&mut self, date: u64) {
        let (me, world) = (self.env.net.me, self.env.net.world);
        if let Some(stored) = self.env.net.lineages.bans.inherited.expulsions.take() {
            self.on_expulsions(me, &Expulsions::load(&world, *stored).until(date), true);
        }
        let bans = &mut self.env.net.lineages.bans;
        bans.inherited.founded = Some(date);
        bans.merge_inherited(&world);
        let (key, record) = bans.inherited.record();
        self.env.disk.edit(Edit::Put(key, record));
        self.on_rulings_changed();
    }
}
