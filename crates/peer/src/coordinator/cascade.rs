//! Cascading replication: when a copy of each entry for each member would crowd out the events, the nearest followers pass
//! entries on to the rest.
//!
//! Raft knows nothing of this. Each member gets the very append that was meant for it, under the coordinator's signature, and
//! answers directly. So a follower can delay or drop another's appends, as the network can, and do nothing else.

use std::time::Duration;

use group::{Group, Output, Standing};
use wire::{CellId, PeerId, Time};

use super::load::LEAST_COPIES;
use crate::message::{AppendTalk, Message, SIGNED_APPEND};
use crate::net::Net;
use crate::sizes::GROUP_SIZE;

/// The share of a follower's uplink that passing entries on may take, in percent: when a hop is chosen, and before it is given up.
const FOLLOWER_SHARE: (u32, u32) = (52, 65);
/// A member that has fallen behind is not put under the same follower again for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(20);
/// A change of way makes appends overtake each other once, and Raft mends that within fewer reviews than this.
const REVIEWS_BEHIND: usize = 3;
/// A cell without a crowd cascades once the copies of its players' signatures would take the second share of the uplink, and until
/// they would take only the first. That happens only on the thinnest lines.
const SIGNATURES_SHARE: (f32, f32) = (0.04, 0.1);
/// With this many actions undecided no cascade will help, and a learner who waits for what is left over would starve.
/// None is tried again until the group is whole.
const OVERRUN: usize = 45;
const SIGNATURE_KBIT: f32 = 0.512;
const SMOOTHED_OVER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Cascade {
    hops: Vec<Hop>,
    /// The copies that the coordinator wished to send when those were chosen, and the members that it could choose from.
    planned_for: (usize, Vec<PeerId>),
    /// Each member who is behind, once for each review since it last kept up.
    behind: Vec<PeerId>,
    shunned: Vec<(Hop, Time)>,
    signatures_kbit: f32,
    is_overrun: bool,
    pub(super) is_heavy_among_few: bool,
}

#[derive(Clone, Copy, PartialEq)]
struct Hop {
    via: PeerId,
    to: PeerId,
}

impl Cascade {
    /// How many copies of an entry leave the coordinator.
    pub(super) fn copies(&self, group: &Group) -> usize {
        group.config().members.len().saturating_sub(1 + self.hops.len())
    }

    /// Gets as near to `copies` of a log of `log_kbit` as the followers' uplinks allow. A hop stands for as long as it works.
    pub(super) fn review(&mut self, net: &Net, group: &mut Group, copies: usize, log_kbit: u32) {
        let fit = self.fit_members(net, group);
        self.shunned.retain(|&(_, until)| net.now < until);
        let broken = self.hops.iter().filter(|hop| !fit.contains(&hop.to));
        self.shunned.extend(broken.map(|&hop| (hop, net.now + SHUNNED_FOR)));

        let percent = |hops: &[Hop], via, more: usize| {
            let carried = hops.iter().filter(|hop| hop.via == via).count() + more;
            carried as u32 * log_kbit.max(1) * 100 / net.vitals(via).uplink_kbit.max(1)
        };
        let is_borne = |hop: &Hop| percent(&self.hops, hop.via, 0) <= FOLLOWER_SHARE.1;
        let works = (copies, &fit) == (self.planned_for.0, &self.planned_for.1) && self.hops.iter().all(is_borne);
        if works && self.hops.len() + copies >= fit.len() {
            return;
        }
        self.planned_for = (copies, fit.clone());

        let (mut direct, former) = (fit, std::mem::take(&mut self.hops));
        let delay = |peer| {
            // An entry has some 25 ms of the log, and may have to be sent on three times.
            let sending = Duration::from_millis((75 * log_kbit / net.vitals(peer).uplink_kbit.max(1)).into());
            net.links.rtt(peer).map_or(Duration::MAX, |rtt| rtt + net.links.sync(peer) + sending)
        };
        direct.sort_by_key(|&peer| (former.iter().any(|hop| hop.to == peer), delay(peer)));
        let mut rest = direct.split_off(copies.min(direct.len()));
        rest.sort_by_key(|&peer| !former.iter().any(|hop| hop.to == peer && direct.contains(&hop.via)));
        for to in rest {
            let has_room = |hop: &Hop| percent(&self.hops, hop.via, 1) <= FOLLOWER_SHARE.0;
            let is_allowed = |hop: &Hop| self.shunned.iter().all(|(shunned, _)| shunned != hop);
            let hops = direct.iter().map(|&via| Hop { via, to }).filter(has_room).filter(is_allowed);
            match hops.min_by_key(|hop| (!former.contains(hop), percent(&self.hops, hop.via, 1))) {
                Some(hop) => self.hops.push(hop),
                None => direct.push(to),
            }
        }
        if works && self.hops.len() <= former.len() {
            self.hops = former;
            return;
        }
        group.set_thrifty(self.hops.is_empty());
        tracing::debug!(direct = direct.len(), hops = self.hops.len(), shunned = self.shunned.len(), "cascade");
    }

    /// For a cell without a crowd, which has taken so many `actions` in the last `span`.
    pub(super) fn review_among_few(
        &mut self,
        net: &Net,
        group: &mut Group,
        actions: usize,
        span: Duration,
        undecided: usize,
    ) {
        let kbit = actions as f32 * SIGNATURE_KBIT / span.as_secs_f32();
        self.signatures_kbit += (kbit - self.signatures_kbit) * span.div_duration_f32(SMOOTHED_OVER).min(1.0);
        let (uplink_kbit, followers) = (net.links.own_vitals().uplink_kbit as f32, group.config().members.len() - 1);
        let share = if self.is_heavy_among_few { SIGNATURES_SHARE.0 } else { SIGNATURES_SHARE.1 };
        self.is_overrun =
            undecided >= OVERRUN || self.is_overrun && (undecided > 0 || group.config().voters().count() < GROUP_SIZE);
        self.is_heavy_among_few =
            !self.is_overrun && uplink_kbit > 0.0 && self.signatures_kbit * followers as f32 > share * uplink_kbit;
        if self.is_heavy_among_few {
            self.review(net, group, LEAST_COPIES, 2 * self.signatures_kbit as u32);
        } else {
            *self = Self { signatures_kbit: self.signatures_kbit, is_overrun: self.is_overrun, ..Self::default() };
            group.set_thrifty(true);
        }
    }

    fn fit_members(&mut self, net: &Net, group: &Group) -> Vec<PeerId> {
        let others = || group.config().members.iter().filter(|member| member.contact.id != net.me.id);
        // One that is catching up shares no entries with anybody, and would only fill a follower's uplink.
        let behind: Vec<_> = others()
            .filter(|it| !group.keeps_up(net.now, it.id) || group.is_catching_up(it.id))
            .map(|it| it.contact.id)
            .collect();
        self.behind.retain(|peer| behind.contains(peer));
        self.behind.extend(behind);
        let is_fit = |peer: &PeerId| {
            let allowed = if self.planned_for.1.contains(peer) { REVIEWS_BEHIND } else { 1 };
            net.standing(*peer) == Standing::Up && self.behind.iter().filter(|&it| it == peer).count() < allowed
        };
        others().map(|member| member.contact.id).filter(is_fit).collect()
    }

    /// Takes the appends for both ends of each hop out of a group's `outputs`, and sends them.
    pub fn send(&self, net: &mut Net, cell: CellId, group: &Group, outputs: &mut Vec<Output>) {
        for via in group.config().members.iter().map(|member| member.contact) {
            let hops = || self.hops.iter().filter(move |hop| hop.via == via.id);
            if hops().next().is_none() || net.standing(via.id) != Standing::Up {
                continue;
            }
            let mut shares: Vec<_> =
                take_appends(outputs, via.id).map(|own| (Some(Box::new(own)), Vec::new())).collect();
            for hop in hops() {
                let mut next = 0;
                for mut append in take_appends(outputs, hop.to) {
                    let signature =
                        net.identity.sign(SIGNED_APPEND, &AppendTalk::signed_form(&net.world, cell, &append));
                    let is_alike =
                        |&at: &usize| shares[at].0.as_ref().is_some_and(|own| own.entries() == append.entries());
                    if let Some(alike) = (next..shares.len()).find(is_alike) {
                        append.replace_entries(Vec::new());
                        next = alike;
                    } else {
                        // That saves nothing, but sent directly it would overtake the others.
                        shares.insert(next, (None, Vec::new()));
                    }
                    shares[next].1.push((hop.to, append, signature));
                    next += 1;
                }
            }
            for (own, onward) in shares {
                net.send(&net.freshen(via), Message::Append(cell, AppendTalk::Share { own, onward }));
            }
        }
    }
}

fn take_appends(outputs: &mut Vec<Output>, to: PeerId) -> impl Iterator<Item = group::Message> {
    let is_wanted =
        move |it: &mut Output| matches!(it, Output::Send(whom, it) if whom.id == to && it.progress().is_some());
    outputs
        .extract_if(.., is_wanted)
        .filter_map(|it| if let Output::Send(_, append) = it { Some(append) } else { None })
}
