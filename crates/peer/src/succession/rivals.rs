//! A rival is another successor of a world that this one succeeds. Its news is signed for that earlier world.
//!
//! A follower brings no cell, so two rivals whose players followed each other would both be left empty. Players therefore
//! follow only towards the higher [`rank`], which both sides read from the same signed news.

use std::cmp::Reverse;

use protocol::Obstacle;
use wire::{Bytes, Lineage, World, decode};

use super::announcer::Announcement;
use super::heard::Verified;
use crate::message::{News, Notice};

/// The latest generation prevails, and within it the first to be founded.
fn rank(news: &News) -> impl Ord + use<> {
    (news.successor.generation, Reverse(news.date), news.successor.id())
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
