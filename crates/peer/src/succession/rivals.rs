//! A rival is another successor of a world that this one succeeds. Its news is signed for that earlier world.
//!
//! A follower brings no cell, so two rivals whose players followed each other would both be left empty. Players therefore
//! follow only towards the higher [`rank`], which both sides read from the same signed news, or from an invite.

use std::cmp::Reverse;

use protocol::Obstacle;
use wire::{Bytes, Lineage, World, decode};

use super::announcer::Announcement;
use super::heard::Verified;
use crate::message::{News, Notice};

/// The latest generation prevails, and within it the first to be founded. Only if the world has no date does the `news`'s count.
fn rank_of(world: &World, news: Option<u64>) -> Option<impl Ord + use<>> {
    Some((world.generation, Reverse(world.date().map(u64::from).or(news)?), world.id()))
}

fn rank(news: &News) -> impl Ord + use<> {
    rank_of(&news.successor, Some(news.date))
}

/// The order in which they are offered.
pub(super) fn best_first<'a>(all: impl IntoIterator<Item = &'a Verified>) -> Vec<&'a Verified> {
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|it| Reverse(rank(&it.notice.news)));
    all
}

#[derive(Default)]
pub(super) struct Ancestors {
    /// Those that a peer has left.
    worlds: Vec<World>,
    /// What it tells them of its own.
    news: Option<News>,
}

impl Ancestors {
    pub fn load(announcements: Option<&Bytes>) -> Self {
        let all: Vec<Announcement> = announcements.and_then(|it| decode(it).ok()).unwrap_or_default();
        Self {
            worlds: all.iter().map(|it| it.ancestor).collect(),
            news: all.into_iter().next().map(|it| it.notice.news),
        }
    }

    /// Why `one` of `all` that a peer has heard of cannot be followed.
    pub fn obstacle(&self, one: &Verified, all: &[&Verified]) -> Option<Obstacle> {
        let Notice { news, contacts, .. } = &one.notice;
        let prevails = |other: &News| rank(other) > rank(news);
        if one.shared.is_some() && self.news.as_ref().is_some_and(prevails) {
            return Some(Obstacle::GivesWay);
        }
        let players = || contacts.iter().map(|it| it.id).chain([news.founder.peer()]);
        let has_them = |other: &Notice| players().all(|player| other.contacts.iter().any(|it| it.id == player));
        all.iter().any(|it| prevails(&it.notice.news) && has_them(&it.notice)).then_some(Obstacle::Deserted)
    }

    /// Whether `theirs` is a rival of `own` that is not known to prevail. `date` is that of its news.
    pub fn may_prevail(&self, own: &World, theirs: &World, date: Option<u64>) -> bool {
        let ranks = rank_of(own, self.news.as_ref().map(|it| it.date)).zip(rank_of(theirs, date));
        theirs.generation == own.generation && ranks.is_none_or(|(own, theirs)| own > theirs)
    }

    /// The founder's lineage and the world that both succeed, if `notice` is of a rival of `own`.
    pub fn verify_rival(&self, own: &World, notice: &Notice) -> Option<(Lineage, World)> {
        let theirs = &notice.news.successor;
        let is_child = |child: &World, parent: &World| child.ancestor.is_some_and(|it| it.id == parent.id());
        let is_earlier = is_child(own, theirs) || theirs.generation < own.generation && self.worlds.contains(theirs);
        if theirs == own || is_earlier || is_child(theirs, own) {
            return None;
        }
        self.worlds.iter().find_map(|&shared| Some((notice.verify(&shared)?, shared)))
    }
}
