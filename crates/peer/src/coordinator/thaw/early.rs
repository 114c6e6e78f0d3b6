//! Promises that came before any log as good was deposited. Their voters may be gone by the time that one is.

use std::time::Duration;

use wire::{ChunkRef, PeerId, Time};

use crate::cell::{Promise, Thaw, ThawCommand};

/// Time to find that a holder has gone, and for another to take its place.
const RELEASE_WAITS: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Early {
    promisers: Vec<Promiser>,
    releases_at: Option<Time>,
}

struct Promiser {
    voter: PeerId,
    /// Without its list of chunks.
    promise: Box<Promise>,
    wants_release: bool,
}

impl Early {
    pub fn is_empty(&self) -> bool {
        self.promisers.is_empty()
    }

    pub fn has_offered(&self, voter: PeerId, snapshot: &[ChunkRef]) -> bool {
        self.promisers.iter().any(|it| it.voter == voter && it.promise.manifest.contents.snapshot == snapshot)
    }

    pub fn keep(&mut self, voter: PeerId, promise: &Promise) {
        let mut promise = Box::new(promise.clone());
        (promise.manifest.contents.chunks, promise.manifest.contents.gaps) = Default::default();
        self.promisers.retain(|it| it.voter != voter);
        self.promisers.truncate(group::Configuration::MAX);
        self.promisers.insert(0, Promiser { voter, promise, wants_release: false });
    }

    /// Those that count now, as if they had just come. But their voters might have filled a gap, so none does while there is one.
    pub fn take(&mut self, thaw: &Thaw) -> Vec<ThawCommand> {
        let best = thaw.best.as_ref().filter(|best| best.contents.gaps.is_empty()).map(|best| best.rank);
        let due = self.promisers.extract_if(.., |it| Some(it.promise.manifest.rank) <= best);
        due.filter(|it| !thaw.holds((it.promise.member, it.voter)))
            .map(|Promiser { voter, promise, .. }| ThawCommand::Promise { voter, promise, is_deposited: false })
            .collect()
    }

    /// A release ends the round, and the early promises of others with it. So it waits a little for their deposit, unless
    /// they have all asked for theirs too.
    pub fn may_release(&mut self, now: Time, voter: PeerId, is_depositing: bool) -> bool {
        self.promisers.iter_mut().for_each(|it| it.wants_release |= it.voter == voter);
        let others_wait = is_depositing && self.promisers.iter().any(|it| !it.wants_release);
        !others_wait || now >= *self.releases_at.get_or_insert(now + RELEASE_WAITS)
    }
}
