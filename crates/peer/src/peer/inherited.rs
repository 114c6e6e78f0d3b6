//! A follower brings into its successor the rulings that had to wait for the successor's own.

use crate::admission::{Asker, Completeness};
use crate::{Edit, Peer};

impl Peer {
    /// A round of chores.
    pub(super) fn bring_inherited(&mut self) {
        if self.env.net.lineages.bans.inherited.must_catch_up {
            self.catch_up_with_rulings();
        }
        let net = &mut self.env.net;
        let renewed = net.lineages.bans.renew_inherited(&net.world, &net.identity);
        if !renewed.is_empty() {
            self.ban_sync.spread(renewed);
            self.on_rulings_changed();
        }
    }

    fn catch_up_with_rulings(&mut self) {
        let net = &mut self.env.net;
        let anybody = net.any_warm_acquaintance();
        self.ban_sync.poll(net, Asker::Follower, anybody);
        if self.ban_sync.completeness(net, Asker::Follower) == Completeness::Whole {
            self.ban_sync.end_poll(Asker::Follower);
            let bans = &mut net.lineages.bans;
            bans.inherited.must_catch_up = false;
            bans.merge_inherited(&net.world);
            let (key, record) = bans.inherited.record();
            self.on_rulings_changed();
            self.env.disk.edit(Edit::Put(key, record));
        }
    }
}
