//! A rival is another successor of a world that this one succeeds. Its news is signed for that earlier world.

use wire::{Bytes, Lineage, World, decode};

use super::announcer::Announcement;
use crate::message::Notice;

/// The worlds that a peer has left.
#[derive(Default)]
pub(super) struct Ancestors(Vec<World>);

impl Ancestors {
    pub fn load(announcements: Option<&Bytes>) -> Self {
        let all: Vec<Announcement> = announcements.and_then(|it| decode(it).ok()).unwrap_or_default();
        Self(all.into_iter().map(|it| it.ancestor).collect())
    }

    /// The founder's lineage and the world that both succeed, if `notice` is of a rival of `own`.
    pub fn verify_rival(&self, own: &World, notice: &Notice) -> Option<(Lineage, World)> {
        let theirs = &notice.news.successor;
        let is_child = |child: &World, parent: &World| child.ancestor.is_some_and(|it| it.id == parent.id());
        let is_earlier = is_child(own, theirs) || theirs.generation < own.generation && self.0.contains(theirs);
        if theirs == own || is_earlier || is_child(theirs, own) {
            return None;
        }
        self.0.iter().find_map(|&shared| Some((notice.verify(&shared)?, shared)))
    }
}
