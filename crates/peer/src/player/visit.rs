//! The player's stay in one cell: the private part of the scene, kept in step with the cell's events.

use std::sync::Arc;

use game::{Concern, Game};
use protocol::{Scene, Staleness};
use wire::{ActionId, Blob, Bytes, CellId, Data, Tick, Time, Version};

use super::actions::Actions;
use super::viewers::Viewers;
use crate::feed::{Feeds, ReplicatedView};
use crate::message::{Hint, SessionReply};
use crate::net::Net;

pub(super) struct Visit {
    pub cell: CellId,
    pub version: Version,
    /// The version of the first session reply.
    pub began: Version,
    /// Zero until the replicated view has been followed once.
    pub tick: Tick,
    opened: Tick,
    present: bool,
    /// The avatar last left or returned at this version, perhaps for another login, and no session reply has reached it yet.
    pub doubt: Option<Version>,
    pub private: Bytes,
    /// The last session request whose reply we have caught up with.
    pub fresh: u32,
    /// When the cell last moved on, or a session reply came.
    pub heard: Time,
    /// The same, but a session reply counts only from its session request: one that is late must not put off the stale
    /// mark.
    pub moved: Time,
    pub stale: Option<Staleness>,
}

pub(super) enum Progress {
    Stayed,
    Departed(CellId),
    /// The replicated view has started afresh, and the events between are lost to us.
    Gap,
}

impl Visit {
    pub fn begin(now: Time, cell: CellId, reply: SessionReply) -> Self {
        let SessionReply { version, tick: opened, present, private, asked, .. } = reply;
        Self {
            cell,
            version,
            began: version,
            tick: Tick(0),
            opened,
            present,
            doubt: None,
            private: private.unwrap_or_default(),
            fresh: asked,
            heard: now,
            moved: now,
            stale: None,
        }
    }

    /// Takes in the replicated view's events up to its end, or up to the player's own departure.
    pub fn follow(
        &mut self,
        game: &dyn Game,
        net: &mut Net,
        replicated: &ReplicatedView,
        actions: &mut Actions,
        viewers: &mut Viewers,
    ) -> Progress {
        let Some(missed) = replicated.since(self.version) else { return Progress::Gap };
        for recent in missed {
            let events = recent.events_after(self.version);
            if events.is_empty() {
                continue;
            }
            let (mut own, mut departure) = (Vec::new(), None);
            for (index, committed) in events.iter().enumerate() {
                self.version = committed.version;
                match game.follow(net.player(), &mut self.private, committed.tick, &committed.event) {
                    Concern::None => {}
                    Concern::Acted => own.push(committed),
                    Concern::Present(present) => (self.present, self.doubt) = (present, Some(committed.version)),
                    Concern::Departed(to) => {
                        own.push(committed);
                        departure = Some((index, to));
                        break;
                    }
                }
            }
            let shown = departure.map_or(events.clone(), |(last, _)| events[..=last].into());
            viewers.pass_on(net, self.cell, replicated.epoch, recent.tick, &shown);
            (self.tick, self.heard, self.moved) = (recent.tick, net.now, net.now);
            for (id, committed) in own.into_iter().filter_map(|it| Some((it.action?, it))) {
                actions.witness(game, net, self.cell, id, committed, self.doubt.is_none());
            }
            if let Some((_, to)) = departure {
                return Progress::Departed(to);
            }
        }
        if replicated.tick > self.tick {
            (self.tick, self.heard, self.moved) = (replicated.tick, net.now, net.now);
            viewers.pass_on(net, self.cell, replicated.epoch, self.tick, &Arc::default());
        }
        Progress::Stayed
    }

    /// The latest tick that this visit is known to have reached, by its session reply or its events.
    pub fn counted(&self) -> Tick {
        self.tick.max(self.opened)
    }

    pub fn is_out_of_sight(&self) -> bool {
        !self.present
    }

    /// Whether only a session reply can show that the avatar is this run's, and in play.
    pub fn needs_reply(&self) -> bool {
        !self.present || self.doubt.is_some()
    }

    pub fn scene(
        &self,
        feeds: &Feeds,
        hint: Option<&Hint>,
        replicated: &ReplicatedView,
        last_action: ActionId,
    ) -> Scene {
        let attachment = match replicated.view.attachment().and_then(|attachment| feeds.attachment(attachment.hash)) {
            Some(Blob::Bytes(bytes)) => Data(bytes.clone()),
            _ => Data::default(),
        };
        Scene {
            cell: self.cell,
            epoch: hint.map_or(replicated.epoch, |hint| hint.epoch.max(replicated.epoch)),
            version: self.version,
            tick: self.tick,
            stale: self.stale,
            coordinator: hint
                .filter(|hint| hint.epoch >= replicated.epoch)
                .and_then(|hint| hint.coordinator)
                .map(|it| it.id),
            voters: hint.iter().flat_map(|hint| &hint.voters).map(|voter| voter.id).collect(),
            view: replicated.view.save(),
            private: self.private.clone(),
            attachment,
            last_action,
        }
    }
}

/// Whether all that a newcomer must see has arrived.
pub(super) fn has_attachment(feeds: &Feeds, replicated: &ReplicatedView) -> bool {
    replicated.view.attachment().is_none_or(|attachment| feeds.attachment(attachment.hash).is_some())
}

#[cfg(test)]
mod tests {
    use wire::Epoch;

    use super::*;

    /// A successor's events may come before any word of who it is.
    #[test]
    fn a_scene_never_names_the_coordinator_of_an_earlier_epoch() {
        let (net, cell, feeds) = (Net::of_a_lone_peer(), CellId(0), Feeds::new(&rules::Driftmoor));
        let (version, tick, now) = (Version(0), Tick(0), net.now);
        let replicated =
            ReplicatedView::new(Box::new(rules::Cell::new(&net.world, cell).view()), version, tick, Epoch(5));
        let private = Bytes::new();
        let visit = Visit {
            cell,
            version,
            began: version,
            tick,
            opened: tick,
            present: true,
            doubt: None,
            private,
            fresh: 1,
            heard: now,
            moved: now,
            stale: None,
        };
        let named_by_a_route_of = |epoch| {
            let scene =
                visit.scene(&feeds, Some(&Hint::of_coordinator(Epoch(epoch), net.me)), &replicated, ActionId(0));
            (scene.epoch, scene.coordinator)
        };
        assert_eq!(named_by_a_route_of(4), (Epoch(5), None));
        assert_eq!(named_by_a_route_of(5), (Epoch(5), Some(net.me.id)));
        assert_eq!(named_by_a_route_of(6), (Epoch(6), Some(net.me.id)));
    }
}
