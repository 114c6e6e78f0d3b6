//! One score for each possible coordinator of a cell, and the one margin by which a successor must be better.
//!
//! A score is the milliseconds that an action would lose: to distance, disks, the uplink and the processor. The strain that the cell
//! itself puts on its coordinator would follow it to any equal, so that is left out. [`reigns`](super::reigns) has the hold-down.

use std::time::Duration;

use group::{Group, Member, Standing};
use link::Vitals;
use wire::{PeerId, Reach};

use super::handover::{Leadership, is_much_stronger};
use super::reigns::HOLD_DOWN;
use crate::host::membership::changes::Membership;
use crate::host::membership::strained::STRAINED_COST;
use crate::net::{Costs, Net, UNFIT_COST};
use crate::sizes::CROWD;

/// A successor must save this many milliseconds, which is more than its figures waver by, and one more for every so many players
/// who would have to find it.
const MARGIN: (u32, u32) = (6, 30);
/// And this much more for a crowd, which has no copies of its actions at the standby, and stands still until it is called.
const CROWD_MS: u32 = 12;
/// And this much more again if the coordinator was chosen for that crowd, and copes with it.
const CHOSEN_MS: u32 = 25;
/// Where most disks take longer than this to sync, it must save more.
const QUICK_SYNC: Duration = Duration::from_millis(60);
/// A peer that sends this much is given no more small cells, and one that sends half as much again hands some on. So few
/// have more than a sagging line could carry. A larger cell would take that very load along, and come back.
pub(super) const BUSY_KBIT: u32 = 300;
pub(super) const SMALL_CELL: usize = 3;
const BUSY_MS: u32 = 25;
/// A forwarder gives others only a quarter of its line. So this counts against a hidden peer, if the cell takes more than that.
const FORWARDED_MS: u32 = 600;
/// A second, for each player of a crowd, even with the fewest entries.
const LEAST_DATAGRAMS_EACH: u32 = 3;
/// A thinner line takes seconds over a handover, and is strained by any cell.
const THIN_KBIT: u32 = 1000;

pub(super) struct Scores<'a> {
    lead: &'a Leadership,
    members: &'a Membership,
    net: &'a Net,
    group: &'a Group,
    crowd: usize,
    costs: Costs<'a>,
}

impl Scores<'_> {
    pub fn of(&self, peer: PeerId) -> u32 {
        // One at its owner's limit would only hand the cell on again.
        if self.members.strained.has(self.net.now, peer) {
            return STRAINED_COST;
        }
        let vitals = self.net.vitals(peer);
        // A peer that waits for its processor has lost so much in the last seconds, and an action meets a small part of that.
        let late_ms = self.net.links.lateness(self.net.now, peer).as_millis() as u32 / 16;
        self.with(peer, self.crowd <= SMALL_CELL && vitals.busy_kbit() > BUSY_KBIT) + error_ms(vitals) + late_ms
    }

    pub fn own(&self, is_busy: bool) -> u32 {
        let (net, lead) = (self.net, self.lead);
        let score = self.with(net.me.id, is_busy);
        if lead.is_in_trouble(net) {
            return (score + lead.trouble_ms).min(UNFIT_COST);
        }
        // A crowd's cost already leaves its load out.
        if self.crowd >= CROWD || !lead.would_pass_strain_on(net, self.group) {
            return score;
        }
        // Such readings waver, so only a way round the forwarders is a sure gain.
        if self.fills_forwarders(net.me.id) {
            score.saturating_sub(2 * u32::from(net.links.own_vitals().delay_ms))
        } else {
            0
        }
    }

    fn with(&self, peer: PeerId, is_busy: bool) -> u32 {
        self.costs.of(peer) + BUSY_MS * u32::from(is_busy) + FORWARDED_MS * u32::from(self.fills_forwarders(peer))
    }

    fn fills_forwarders(&self, peer: PeerId) -> bool {
        self.lead.needs_an_open_peer && self.net.vitals(peer).reach != Reach::Open
    }
}

/// How far a score may be out, by what its peer knows of where it is. All who have just started know little.
pub(super) fn error_ms(vitals: Vitals) -> u32 {
    vitals.location.map_or(0, |it| it.error_ms.into())
}

impl Leadership {
    pub(super) fn scores<'a>(
        &'a self,
        members: &'a Membership,
        net: &'a Net,
        group: &'a Group,
        crowd: usize,
    ) -> Scores<'a> {
        Scores { lead: self, members, net, group, crowd, costs: members.costs(net, group, crowd) }
    }

    pub(super) fn cannot_carry(&self, net: &Net) -> bool {
        net.links.own_vitals().datagrams_per_s() < LEAST_DATAGRAMS_EACH * self.watchers as u32
    }

    pub(super) fn margin(&self, net: &Net) -> u32 {
        // An election is two writes in series, in which nothing is saved.
        let electing = net.links.typical_sync().saturating_sub(QUICK_SYNC).as_millis() as u32 / 2;
        // Two readings of equal processors may differ by a third.
        let computing = if self.watchers >= CROWD { net.site(net.me.id).computing_ms(self.watchers) / 2 } else { 0 };
        let is_kept = self.is_chosen && self.watchers >= CROWD && !self.is_full && !self.is_in_trouble(net);
        let chosen = if is_kept { CHOSEN_MS } else { 0 };
        crowd_margin(self.watchers) + electing + computing + chosen
    }

    pub(super) fn is_the_load(&self, net: &Net) -> bool {
        let uplink_kbit = net.links.own_vitals().uplink_kbit;
        uplink_kbit > 0 && self.traffic_kbit > uplink_kbit / 4 && !net.links.is_uplink_shared()
    }

    /// Whether a successor would be as strained as this peer is, as far as can be told.
    pub fn would_pass_strain_on(&self, net: &Net, group: &Group) -> bool {
        self.would_strain_any(net, group) || self.is_held_down(net, group)
    }

    /// Whether this cell is what fills our line, and would leave no other voter's much more to spare.
    fn would_strain_any(&self, net: &Net, group: &Group) -> bool {
        let Vitals { uplink_kbit, spare_kbit, .. } = net.links.own_vitals();
        let has_room =
            |it: &Member| net.vitals(it.contact.id).spare_kbit > self.traffic_kbit + spare_kbit + uplink_kbit / 3;
        self.is_the_load(net) && !group.config().voters().any(has_room)
    }

    /// Whether our strain is for now taken to be the cell's own. Where no voter has a better line, each reign begins so.
    fn is_held_down(&self, net: &Net, group: &Group) -> bool {
        let ours = net.links.own_vitals();
        let voters = || group.config().voters().map(|it| it.contact.id);
        let is_new = group.reigning_since().is_some_and(|since| net.now - since < HOLD_DOWN);
        if is_new && !voters().any(|it| net.standing(it) == Standing::Up && !net.vitals(it).is_strained()) {
            return true;
        }
        let are_thin =
            ours.uplink_kbit < THIN_KBIT && voters().all(|it| net.vitals(it).uplink_kbit < ours.uplink_kbit * 3 / 2);
        let is_held = match self.watchers > SMALL_CELL {
            true => are_thin || net.now < self.held_until && (ours.is_strained() || ours.load_ms > 0),
            false => are_thin && is_new,
        };
        is_held && !net.links.is_uplink_shared() && !voters().any(|it| is_much_stronger(net, it))
    }
}

/// The part of the margin that the players cause.
pub(super) fn crowd_margin(watchers: usize) -> u32 {
    MARGIN.0 + watchers as u32 / MARGIN.1 + if watchers >= CROWD { CROWD_MS } else { 0 }
}
