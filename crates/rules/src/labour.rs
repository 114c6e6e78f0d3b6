//! What gathering and crafting take: reach, time, tools and workshops. A sandbox asks for none of them.
//!
//! An avatar works by standing still beside a node, so its walk is the timer. That needs no state and no event, and
//! everybody can see who is at work.

use wire::{PlayerId, Tick};

use crate::decide::require;
use crate::limits::{LANDING_REACH, REACH};
use crate::{Action, Breach, Figure, Kind, Node, NodeId, Recipe, Satchel, Slot, Spot, View};

/// What must come before an action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Approach {
    Walk(Spot),
    /// So many ticks, which may be none.
    Wait(u64),
}

impl View {
    /// How a client brings a gathering or a crossing within reach. What can never be done needs no wait to be refused.
    pub fn approach(&self, player: PlayerId, satchel: &Satchel, tick: Tick, action: &Action) -> Approach {
        let me = self.figures().find(|(_, figure)| figure.player == player && !self.sandbox);
        let ready = me.and_then(|(me, Figure { walk, .. })| match *action {
            Action::Cross { direction } => {
                let landing = self.shape.landing(direction);
                Some(if landing.distance(walk.to) > LANDING_REACH { Err(landing) } else { Ok(walk.ends()) })
            }
            Action::Gather { node } => {
                let node = self.nodes.get(usize::from(node.or(self.nearest_node(walk.at(tick), tick))?.0))?;
                match self.worked_at(me, node, satchel.power(&self.catalog), tick) {
                    Err(Breach::TooFar) => node.spot(self.shape, tick).map(Err),
                    ready => ready.ok().map(Ok),
                }
            }
            _ => None,
        });
        ready.unwrap_or(Ok(tick)).map_or_else(Approach::Walk, |ready| Approach::Wait(ready.0.saturating_sub(tick.0)))
    }

    /// Of those that have something to give.
    pub fn nearest_node(&self, to: Spot, tick: Tick) -> Option<NodeId> {
        let stocked = (0..=u8::MAX).map(NodeId).zip(&self.nodes).filter(|(_, node)| node.stock(tick, self.present) > 0);
        let found = stocked.filter_map(|(id, node)| Some((id, node.spot(self.shape, tick)?.distance(to))));
        found.min_by_key(|(_, far)| *far).map(|(id, _)| id)
    }

    /// The ticks that one item takes the avatar in `who`, with a pick of that `power`.
    pub fn effort(&self, who: Slot, kind: Kind, power: u8, tick: Tick) -> u64 {
        let in_company = self.present > 1 && self.festival_at(tick).is_some();
        let pace = if in_company || self.kept_by(who).is_ok() { 2 } else { 1 };
        u64::from(self.catalog.kind(kind).takes) * 4 / (4 + u64::from(power)) / pace
    }

    /// The first tick at which that avatar may gather from `node`, if it stays where its walk ends.
    pub fn worked_at(&self, who: Slot, node: &Node, power: u8, tick: Tick) -> Result<Tick, Breach> {
        if self.sandbox {
            return Ok(Tick(0));
        }
        let walk = self.figure(who).ok_or(Breach::NotHere)?.walk;
        require(power >= self.catalog.kind(node.kind).hardness, Breach::NeedsTool)?;
        require(walk.to.distance(node.spot(self.shape, tick).ok_or(Breach::Hiding)?) <= REACH, Breach::TooFar)?;
        Ok(Tick(walk.ends().0.saturating_add(self.effort(who, node.kind, power, tick))))
    }

    pub fn is_equipped_for(&self, recipe: &Recipe) -> bool {
        self.sandbox
            || recipe
                .needs
                .is_none_or(|design| self.buildings.iter().any(|it| it.design == design && self.stage(it.id).is_none()))
    }

    pub(crate) fn may_gather(&self, who: Slot, node: &Node, power: u8, tick: Tick) -> Result<(), Breach> {
        require(self.worked_at(who, node, power, tick)? <= tick, Breach::StillWorking)?;
        require(node.stock(tick, self.present) > 0, Breach::Depleted)
    }
}
