//! Both ends of a change of coordinator in a cell without a crowd, so that its players hardly notice.
//!
//! The one who has the cell tells them who its standby is, and when that takes over. The one who gets it feeds them at once,
//! without waiting to be asked.

use std::time::Duration;

use wire::{Blob, PeerId, Time};

use super::{Coordinator, Desk};
use crate::message::{Answer, FeedTalk};
use crate::net::Peers;
use crate::sizes::CROWD;

const REVIEW: Duration = Duration::from_millis(900);

#[derive(Default)]
pub(super) struct Announcement {
    /// The standby, and whether it is taking over.
    news: Option<(PeerId, bool)>,
    told: Vec<PeerId>,
    review_at: Time,
}

impl Coordinator {
    /// It needs no timer, since the audience is reviewed every second.
    pub(super) fn announce_standby(&mut self, desk: &mut Desk) {
        let crowd = self.forecast();
        let (net, announcement) = (&mut desk.env.net, &mut self.announcement);
        let is_due = net.now >= announcement.review_at && !self.audience.is_empty() && desk.group.is_established();
        if is_due {
            announcement.review_at = net.now + REVIEW;
            desk.group.review_standby(net.now, &Peers { net, crowd });
        }
        let Some(standby) = desk.group.standby().filter(|_| self.audience.len() < CROWD) else { return };
        let takes_over = desk.group.is_handing_over();
        if announcement.news.replace((standby.id, takes_over)) != Some((standby.id, takes_over)) {
            announcement.told.clear();
        } else if !is_due {
            return;
        }
        announcement.told.retain(|&player| desk.state.present_at(player).is_some());
        for player in desk.state.present() {
            if !announcement.told.contains(&player.id) {
                announcement.told.push(player.id);
                net.answer(&player, self.cell, Answer::Standby { standby: net.freshen(standby), takes_over });
            }
        }
    }

    /// The players most likely have all that we have applied. One that has not says so when it hears of us.
    pub(super) fn feed_inherited(&mut self, desk: &mut Desk) {
        if self.audience.needs_signatures() {
            return;
        }
        for player in desk.state.present() {
            desk.env.net.answer(&player, self.cell, Answer::Lead(self.epoch));
            self.enrol(desk, player, desk.env.net.vitals(player.id), None);
            let (net, feeds) = (&mut desk.env.net, &mut desk.env.feeds);
            if player.id != net.me.id {
                let attachment = feeds.replicated_view(self.cell).and_then(|it| it.view.attachment()).map(|it| it.hash);
                let subscribe =
                    FeedTalk::Subscribe { have: Some(desk.state.version), attachment, relay: false, pass: None };
                feeds.on_talk(net, player, self.cell, subscribe, Blob::default(), false);
            }
        }
    }
}
