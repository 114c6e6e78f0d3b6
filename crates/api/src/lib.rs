//! The client [`protocol`], with Driftmoor's own actions, events and views in it.

use protocol::Progress;
pub use protocol::{
    API_VERSION, Admission, Alarm, Amendment, AvatarFate, BanList, Cause, Dialect, Expellee, FREE_IDS, Forecast, Guest,
    Hosted, Inbox, Invitation, InviteOptions, LeftKind, LeftRuling, Limit, Moderation, NO_AVATAR, NOT_CONFIRMED,
    Overview, Position, Refusal, Rejection, ReleaseCount, Restored, Role, Staleness, Status, Successor, SuccessorLoss,
    Tag, Thaw, Trouble, Uplink, Wait, Waiting, WorldInfo,
};
use rules::{Action, Avatar, Breach, Erasure, Event, Item, Ledger, PenFriend, Private, Satchel, View};
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{ActionId, CellId, Data, Epoch, Malformed, PeerId, PlayerId, Tick, Version, decode};

pub type Request = protocol::Request<Action>;
pub type Reply = protocol::Reply<Scene, Event, Breach, Audit>;
pub type Outcome = protocol::Outcome<Breach>;
pub type Committed = protocol::Committed<Event>;

/// All that a player needs in order to act in a cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, TS)]
pub struct Scene {
    pub cell: CellId,
    pub epoch: Epoch,
    pub version: Version,
    pub tick: Tick,
    /// Null means that this includes every action saved before it was asked for.
    pub stale: Option<Staleness>,
    pub coordinator: Option<PeerId>,
    pub voters: Vec<PeerId>,
    pub view: View,
    pub satchel: Satchel,
    /// The player's mailbox, in a peek at the cell that takes their post. Otherwise empty.
    pub friends: Vec<PenFriend>,
    /// The contents of the view's mural. Empty if there is none, or if it could not be had.
    pub mural: Data,
    /// The highest id that this player is known to have used.
    pub last_action: ActionId,
}

/// A cell's whole committed contents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, TS)]
pub struct Audit {
    pub cell: CellId,
    pub version: Version,
    pub view: View,
    pub ledger: Ledger,
    /// Avatars that have departed, until their destination is known to have them.
    pub outbound: Vec<Outbound>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, TS)]
pub struct Outbound {
    pub player: PlayerId,
    pub to: CellId,
    pub items: Vec<Item>,
}

/// Driftmoor's dialect of the protocol.
#[derive(Clone, Copy, Debug)]
pub struct Driftmoor;

impl Dialect for Driftmoor {
    type Action = Action;
    type Event = Event;
    type Breach = Breach;
    type Scene = Scene;
    type Audit = Audit;

    const TOO_LONG: Option<Breach> = Some(Breach::TooLong);

    fn scene(scene: protocol::Scene) -> Result<Scene, Malformed> {
        let protocol::Scene {
            cell,
            epoch,
            version,
            tick,
            stale,
            coordinator,
            voters,
            view,
            private,
            attachment,
            last_action,
        } = scene.decode::<View, Private>()?;
        let (Private { satchel, friends, .. }, mural) = (private, attachment);
        Ok(Scene { cell, epoch, version, tick, stale, coordinator, voters, view, satchel, friends, mural, last_action })
    }

    fn audit(protocol::Audit { cell, version, view, ledger, outbound }: protocol::Audit) -> Result<Audit, Malformed> {
        let unpack = |protocol::Outbound { player, to, avatar }: protocol::Outbound| {
            Ok(Outbound { player, to, items: Avatar::unpack(player, &avatar)?.items().to_vec() })
        };
        let outbound = outbound.into_iter().map(unpack).collect::<Result<_, _>>()?;
        Ok(Audit { cell, version, view: decode(&view)?, ledger: decode(&ledger)?, outbound })
    }

    fn apply(scene: &mut Scene, player: PlayerId, Committed { tick, action, event, .. }: &Committed) {
        if let Some(me) = scene.view.slot_of(player) {
            scene.satchel.apply(&scene.view.catalog, me, *tick, event);
            if let Some(id) = action.filter(|_| event.actor() == Some(me)) {
                scene.last_action = scene.last_action.max(id);
            }
        }
        if let Event::Painted { .. } | Event::Erased { what: Erasure::Mural { .. }, .. } = event {
            // The event only names the new mural, which is read on demand.
            scene.mural = Data::default();
        }
        scene.view.apply(*tick, event);
    }
}

impl Progress for Scene {
    fn position(&self) -> Position {
        Position { cell: self.cell, version: self.version }
    }

    fn last_action(&self) -> ActionId {
        self.last_action
    }

    fn is_stale(&self) -> bool {
        self.stale.is_some()
    }

    fn stale(&mut self) -> &mut Option<Staleness> {
        &mut self.stale
    }

    fn advance(&mut self, epoch: Epoch, version: Version, tick: Tick) {
        (self.epoch, self.version, self.tick) = (self.epoch.max(epoch), self.version.max(version), self.tick.max(tick));
    }
}
