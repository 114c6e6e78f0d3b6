//! Between the bytes that a peer carries and the types that a game's clients use.

use std::fmt::Debug;

use game::Breach;
use serde::Serialize;
use serde::de::DeserializeOwned;
use wire::{ActionId, Bytes, Epoch, Malformed, PlayerId, Tick, Version, decode, encode};

use crate::{Audit, Committed, Outbound, Outcome, Position, Reply, Request, Scene, Staleness};

/// Plain data, in JSON for clients and in [`wire::encode`]'s form for the peer.
pub trait Value: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static {}
impl<T: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static> Value for T {}

/// The types in which one game's clients speak.
pub trait Dialect: Clone + Debug + Send + Sync + 'static {
    type Action: Value;
    type Event: Value;
    /// An enum without fields, in the order of [`Breach`]'s numbers.
    type Breach: Value + Copy;
    /// [`Scene`] and [`Audit`] with the game's types in them will do. A game may also have forms of its own.
    type Scene: Value + Progress;
    type Audit: Value;

    /// What the rules say of an action that is too long to be sent at all.
    const TOO_LONG: Option<Self::Breach> = None;

    fn scene(scene: Scene) -> Result<Self::Scene, Malformed>;

    fn audit(audit: Audit) -> Result<Self::Audit, Malformed>;

    /// Brings the game's part of `player`'s scene up to date with one event.
    fn apply(scene: &mut Self::Scene, player: PlayerId, event: &Committed<Self::Event>);
}

pub type RequestIn<D> = Request<<D as Dialect>::Action>;
pub type ReplyIn<D> =
    Reply<<D as Dialect>::Scene, <D as Dialect>::Event, <D as Dialect>::Breach, <D as Dialect>::Audit>;

/// The platform's part of a scene, which a client keeps current in any game.
pub trait Progress {
    fn position(&self) -> Position;

    fn last_action(&self) -> ActionId;

    fn is_stale(&self) -> bool;

    fn stale(&mut self) -> &mut Option<Staleness>;

    /// Nothing goes backward.
    fn advance(&mut self, epoch: Epoch, version: Version, tick: Tick);
}

impl<V, P> Progress for Scene<V, P> {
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

/// The dialect of a client that does not know the game, and asks only about the peer.
#[derive(Clone, Copy, Debug)]
pub struct Opaque;

impl Dialect for Opaque {
    type Action = Bytes;
    type Event = Bytes;
    type Breach = Breach;
    type Scene = Scene;
    type Audit = Audit;

    fn scene(scene: Scene) -> Result<Scene, Malformed> {
        Ok(scene)
    }

    fn audit(audit: Audit) -> Result<Audit, Malformed> {
        Ok(audit)
    }

    fn apply(_: &mut Scene, _: PlayerId, _: &Committed) {}
}

impl<A: Serialize> Request<A> {
    /// As the peer takes it.
    pub fn encode(self) -> Request {
        match self {
            Self::Act { id, action, retry, nonce, cell } => {
                Request::Act { id, action: encode(&action), retry, nonce, cell }
            }
            Self::Post { tag, to, action, nonce } => Request::Post { tag, to, action: encode(&action), nonce },
            Self::Peek { tag, cell } => Request::Peek { tag, cell },
            Self::Mailbox { tag, shown } => Request::Mailbox { tag, shown },
            Self::Subscribe { resume, seen } => Request::Subscribe { resume, seen },
            Self::Look { tag } => Request::Look { tag },
            Self::Audit { tag, cell } => Request::Audit { tag, cell },
            Self::Snapshot { tag, cell } => Request::Snapshot { tag, cell },
            Self::Collect { tag, what } => Request::Collect { tag, what },
            Self::Changes { tag } => Request::Changes { tag },
            Self::Copy { tag, cell, have } => Request::Copy { tag, cell, have },
            Self::Read { tag, cell, hash } => Request::Read { tag, cell, hash },
            Self::Status { tag } => Request::Status { tag },
            Self::Invite { tag, options } => Request::Invite { tag, options },
            Self::Invitations { tag, maker } => Request::Invitations { tag, maker },
            Self::Withdraw { tag, maker, invite } => Request::Withdraw { tag, maker, invite },
            Self::WithdrawLong { tag, invite } => Request::WithdrawLong { tag, invite },
            Self::Expel { tag, maker, invite, guest } => Request::Expel { tag, maker, invite, guest },
            Self::Vouch { tag, accept_loss } => Request::Vouch { tag, accept_loss },
            Self::Order { tag, amendment, dry_run } => Request::Order { tag, amendment, dry_run },
            Self::Publish { tag, order } => Request::Publish { tag, order },
            Self::Tables { tag } => Request::Tables { tag },
            Self::Overview { tag, within_ms } => Request::Overview { tag, within_ms },
            Self::Forecast { tag, targets } => Request::Forecast { tag, targets },
            Self::Moderate { tag, change, nonce } => Request::Moderate { tag, change, nonce },
            Self::Report { tag, player, text } => Request::Report { tag, player, text },
            Self::Inbox { tag } => Request::Inbox { tag },
            Self::Resolve { tag, reports } => Request::Resolve { tag, reports },
            Self::Locate { tag, player } => Request::Locate { tag, player },
            Self::Intervene { tag, cell, action, nonce } => {
                Request::Intervene { tag, cell, action: encode(&action), nonce }
            }
            Self::DrawKey { tag } => Request::DrawKey { tag },
        }
    }
}

impl Reply {
    /// As a client takes it. Only a cell's hosts, by lying, can make it malformed, and the client is then told so.
    pub fn decode<D: Dialect>(self) -> ReplyIn<D> {
        let tag = if let Self::Look { tag, .. } | Self::Peek { tag, .. } | Self::Audit { tag, .. } = self {
            Some(tag)
        } else {
            None
        };
        let unreadable = |_| Reply::Error { tag, message: "the cell's hosts sent what this game cannot read".into() };
        self.try_decode::<D>().unwrap_or_else(unreadable)
    }

    fn try_decode<D: Dialect>(self) -> Result<ReplyIn<D>, Malformed> {
        Ok(match self {
            Self::View { scene } => Reply::View { scene: D::scene(*scene)?.into() },
            Self::Look { tag, scene } => Reply::Look { tag, scene: D::scene(*scene)?.into() },
            Self::Peek { tag, scene } => Reply::Peek { tag, scene: D::scene(*scene)?.into() },
            Self::Audit { tag, audit } => Reply::Audit { tag, audit: D::audit(*audit)?.into() },
            Self::Events { cell, epoch, tick, events } => Reply::Events {
                cell,
                epoch,
                tick,
                events: events.iter().map(Committed::decode).collect::<Result<_, _>>()?,
            },
            Self::Outcome { id, outcome } => Reply::Outcome { id, outcome: outcome.decode()? },
            Self::Posted { tag, breach } => Reply::Posted { tag, breach: decode(&encode(&breach))? },
            Self::Hello { api, player, world } => Reply::Hello { api, player, world },
            Self::Resumed { cell, version, through } => Reply::Resumed { cell, version, through },
            Self::Stale { cell, why } => Reply::Stale { cell, why },
            Self::Waiting { why } => Reply::Waiting { why },
            Self::Read { tag, data } => Reply::Read { tag, data },
            Self::Status { tag, status } => Reply::Status { tag, status },
            Self::Invite { tag, invite, link } => Reply::Invite { tag, invite, link },
            Self::Invitations { tag, invites, is_complete, is_unconfirmed } => {
                Reply::Invitations { tag, invites, is_complete, is_unconfirmed }
            }
            Self::Vouched { tag, cells } => Reply::Vouched { tag, cells },
            Self::Error { tag, message } => Reply::Error { tag, message },
            Self::Ordered { tag, order, changes } => Reply::Ordered { tag, order, changes },
            Self::Overview { tag, overview } => Reply::Overview { tag, overview },
            Self::Forecast { tag, forecast } => Reply::Forecast { tag, forecast },
            Self::Bans { tag, list } => Reply::Bans { tag, list },
            Self::Inbox { tag, inbox } => Reply::Inbox { tag, inbox },
            Self::Located { tag, cell } => Reply::Located { tag, cell },
        })
    }
}

impl Committed {
    fn decode<E: Value>(&self) -> Result<Committed<E>, Malformed> {
        Ok(Committed { version: self.version, tick: self.tick, action: self.action, event: decode(&self.event)? })
    }
}

impl Outcome {
    fn decode<B: Value>(self) -> Result<Outcome<B>, Malformed> {
        Ok(match self {
            Self::AgainstRules { why } => Outcome::AgainstRules { why: decode(&encode(&why))? },
            Self::Saved { cell, version } => Outcome::Saved { cell, version },
            Self::Refused { why } => Outcome::Refused { why },
            Self::Unknown => Outcome::Unknown,
        })
    }
}

impl Scene {
    pub fn decode<V: Value, P: Value>(self) -> Result<Scene<V, P>, Malformed> {
        let Self { cell, epoch, version, tick, stale, coordinator, voters, view, private, attachment, last_action } =
            self;
        let (view, private) = (decode(&view)?, decode(&private)?);
        Ok(Scene { cell, epoch, version, tick, stale, coordinator, voters, view, private, attachment, last_action })
    }
}

impl Audit {
    pub fn decode<V: Value, L: Value, A: Value>(self) -> Result<Audit<V, L, A>, Malformed> {
        let Self { cell, version, view, ledger, outbound } = self;
        let unpack = |Outbound { player, to, avatar }: Outbound| Ok(Outbound { player, to, avatar: decode(&avatar)? });
        let outbound = outbound.into_iter().map(unpack).collect::<Result<_, _>>()?;
        Ok(Audit { cell, version, view: decode(&view)?, ledger: decode(&ledger)?, outbound })
    }
}
