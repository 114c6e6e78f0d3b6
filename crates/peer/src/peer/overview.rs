//! This peer's own line in the world's figures.

use wire::Contact;

use crate::Peer;
use crate::figures::Figures;
use crate::message::OverviewTalk;
use crate::overview::{ONE_PEER, sum_message};

impl Peer {
    pub(super) fn on_overview_talk(&mut self, from: Contact, talk: OverviewTalk) {
        if let OverviewTalk::Count { depth: ONE_PEER, .. } = talk {
            let mut figures = Box::<Figures>::default();
            // A visitor runs no program of its own, and an order for a release must count only those who host.
            if self.visitor.is_none() {
                figures.releases.count(self.env.game.id().version);
            }
            self.player.add_figures(self.env.net.now, &mut figures);
            self.host.add_figures(&self.env, &mut figures);
            figures.attendance.born.extend(self.env.routes.born_cells());
            self.env.net.send(&from, sum_message(ONE_PEER, 0, figures));
        }
        self.overviews.on_talk(&mut self.env.net, from, talk);
    }

    /// For tests: answers whatever `victim` may have asked with a million peers, whose actions all take a minute.
    pub fn inflate_figures(&mut self, victim: Contact) {
        let mut figures = Box::new(Figures { playing: 1_000_000, ..Figures::default() });
        figures.releases.extend([(0, 1_000_000)]);
        figures.actions.extend([(60_000, u32::MAX)]);
        (1..=ONE_PEER).for_each(|depth| self.env.net.send(&victim, sum_message(depth, 0, figures.clone())));
    }
}
