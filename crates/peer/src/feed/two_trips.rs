//! An experiment: the most that a commit in two trips could gain. It has no recovery, so it is not safe, and is off unless
//! `DRIFTMOOR_TWO_TRIPS` is `lend` or `fast`. See `journal/two-trips.md`.
//!
//! The player sends its action to the voters too. Each writes it down and tells the watchers, who show the coordinator's draft
//! once enough have. No two proposers ever collide here, which they would in earnest.

use std::sync::LazyLock;
use std::time::Duration;

use wire::{ActionId, Bytes, CellId, PeerId, Time};

use super::{EventBatch, Feeds};
use crate::message::{FeedTalk, Hint, Message};
use crate::net::Net;

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    /// A lone player orders its cell's entries, and a majority commits.
    Lend,
    /// Fast Paxos: any of up to eight players proposes, and three quarters commit.
    Fast,
}

static MODE: LazyLock<Option<Mode>> = LazyLock::new(|| match std::env::var("DRIFTMOOR_TWO_TRIPS").as_deref() {
    Ok("lend") => Some(Mode::Lend),
    Ok("fast") => Some(Mode::Fast),
    _ => None,
});

#[derive(Default)]
pub(super) struct Witnesses(Vec<(PeerId, ActionId, Time)>);

impl Feeds {
    pub fn propose(&self, net: &mut Net, (cell, hint): (CellId, &Hint), id: ActionId, action: &Bytes) {
        let players = self.replicated_view(cell).map_or(usize::MAX, |it| it.view.population());
        let asked = match (*MODE, players) {
            (Some(Mode::Lend), ..=1) => hint.majority(),
            (Some(Mode::Fast), ..=8) => usize::MAX,
            _ => return,
        };
        let mut voters = hint.voters.to_vec();
        voters.retain(|voter| hint.coordinator.is_some_and(|it| it.id != voter.id));
        voters.sort_by_key(|it| net.links.rtt(it.id).map_or(Duration::MAX, |rtt| rtt + net.links.sync(it.id)));
        for voter in voters.iter().take(asked) {
            net.send_if_easy(voter, Message::Feed(cell, FeedTalk::Propose(id, action.clone())));
        }
    }

    pub fn on_witness(&mut self, net: &mut Net, (cell, hint): (CellId, &Hint), word: Option<(PeerId, ActionId)>) {
        let Some((mode, feed)) = MODE.zip(self.feeds.get_mut(&cell)) else { return };
        let words = &mut feed.witnesses.0;
        words.retain(|&(voter, id, at)| net.now - at < Duration::from_millis(300) && Some((voter, id)) != word);
        words.extend(word.map(|(voter, id)| (voter, id, net.now)));
        let quorum = if mode == Mode::Lend { hint.majority() } else { (3 * hint.voters.len()).div_ceil(4) };
        let is_held = |id| 1 + words.iter().filter(|it| it.1 == id).count() >= quorum;
        let committed = feed.drafts.take_batches_if(|batch| {
            let actions = wire::decode(batch).map_or(Vec::new(), |it: EventBatch| it.actions());
            !actions.is_empty() && actions.into_iter().all(is_held)
        });
        for batch in committed {
            feed.take_committed_draft(net, batch);
            self.stirred = true;
        }
    }
}
