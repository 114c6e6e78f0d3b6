//! A post leaves only while the player's login is known to hold.

use protocol::Tag;
use wire::{CellId, Time};

use super::{ASK_AGAIN, Inquiries, Inquiry, Subject, fail};
use crate::cell::Stamp;
use crate::env::Env;
use crate::player::Player;

impl Inquiries {
    /// Puts off each post that is due and has no clearance, and ends all if the player is fenced.
    pub(super) fn hold_posts(&mut self, env: &mut Env, player: &mut Player) {
        let (now, is_post) = (env.net.now, |it: &Inquiry| matches!(it.subject, Subject::Mail(_)));
        for Inquiry { client, tag, tries, .. } in self.open.extract_if(.., |it| is_post(it) && player.is_fenced()) {
            let fate = if tries == 0 { "was not posted" } else { "may not have been posted" };
            fail(&mut env.net, client, tag, format!("that {fate}: this key has logged in somewhere else"));
        }
        for post in self.open.iter_mut().filter(|it| is_post(it) && now >= it.next) {
            // An earlier clearance that is still to come will do, but asking again repeats what may have been lost.
            if !post.clearance.is_some_and(|it| player.has_clearance(it)) {
                post.clearance.get_or_insert(player.seek_clearance(now));
            }
            if post.clearance.take_if(|it| player.has_clearance(*it)).is_none() {
                post.next = now + ASK_AGAIN;
                if env.routes.coordinator(post.cell).is_none() {
                    env.doubt(post.cell);
                }
            }
        }
    }

    /// A clearance that was sought before the stamp was known does not count.
    pub fn on_unstamped(&mut self, now: Time, serial: Tag, cell: CellId, stamp: Stamp) {
        if let Some(post) = self.open.iter_mut().find(|it| (it.serial, it.cell) == (serial, cell))
            && let Subject::Mail(posting) = &mut post.subject
            && posting.stamp != stamp
        {
            (posting.stamp, post.clearance, post.next, self.wake) = (stamp, None, now, Some(now));
        }
    }

    /// The player has had an answer from a cell.
    pub fn on_news_of_login(&mut self, now: Time, player: &Player) {
        let is_decided = |clearance| player.is_fenced() || player.has_clearance(clearance);
        for post in self.open.iter_mut().filter(|it| it.clearance.is_some_and(is_decided)) {
            (post.next, self.wake) = (now, Some(now));
        }
    }
}
