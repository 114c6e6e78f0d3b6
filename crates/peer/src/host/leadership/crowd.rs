//! Finding a crowd a coordinator whose line can carry it, from the crowd's own ranks if need be.

use std::time::Duration;

use group::{Group, Standing};
use link::{Condition, Vitals};
use wire::{Contact, PeerId};

use super::handover::{Leadership, is_much_stronger};
use super::score::crowd_margin;
use crate::coordinator::Coordinator;
use crate::env::Env;
use crate::host::membership::changes::{Membership, strong_seats};
use crate::net::Net;
use crate::placement::nearness::Site;
use crate::sizes::{CROWD, GROUP_SIZE};

/// A crowd gets a coordinator from its own ranks if that would save this much more than a handover must.
const WORTH_A_SEAT: u32 = 4;
/// A line like this lets in some twenty travellers a second. They would lose more by waiting for a better one.
const RUSH_KBIT: u32 = 7_500;
/// Among so many travellers there is nearly always such a line, if the world has many.
const ENOUGH_TO_CHOOSE: usize = 8;
/// In a rush it is enough to have so many times ours, as a fraction: nearly twice, since readings waver.
const RELIEVES: (u32, u32) = (7, 4);
/// When a crowd forms, the members measure their uplinks again. For this long their figures are not to be trusted.
const REGAUGING: Duration = Duration::from_secs(4);
/// How often a crowd's coordinator looks for a better one.
const CROWD_ROUND: Duration = Duration::from_secs(1);
/// And while travellers wait for one.
const RUSH_ROUND: Duration = Duration::from_millis(50);
/// A queue that comes sooner after an election is most likely the crowd's own, and would follow it from voter to voter.
const SERVED: Duration = Duration::from_secs(7);

/// One who would give its branch of the invitation tree too many votes would be dropped again as soon as it had its seat.
fn would_get_a_vote(net: &Net, group: &Group, peer: PeerId) -> bool {
    let voters = Vec::from_iter(group.config().voters().map(|it| it.contact.id).chain([peer]));
    !net.withheld(&voters, |it| it).contains(&peer)
}

impl Leadership {
    /// Recruits the best of a crowd, if it would make a better coordinator than any voter, or a better standby than any
    /// other.
    pub(super) fn mind_crowd(
        &mut self,
        members: &mut Membership,
        env: &mut Env,
        group: &Group,
        coordinator: &Coordinator,
    ) {
        let net = &mut env.net;
        let is_coming = |it: PeerId| {
            members.recruiter.coming(net, group).any(|other| other == it) || !group.can_change() && group.is_admitting()
        };
        // Behind our full router, a relief that has just got its vote may seem to lag for a moment.
        let is_late = |it: PeerId| {
            let voter = group.config().on_peer(it).filter(|_| net.standing(it) != Standing::Down);
            voter.is_some_and(|voter| !group.keeps_up(net.now, voter.id))
        };
        self.relief = self.relief.filter(|&it| self.is_rush && (is_coming(it) || is_late(it)));
        if coordinator.forecast() < CROWD {
            // We have just measured our line, and would lose against the others' old figures.
            if coordinator.is_filling() {
                self.handover_at = self.handover_at.max(net.now + CROWD_ROUND);
            }
            return;
        }
        net.crowd_meter.coordinates(net.now, self.cell);
        // What has slowed our line may have slowed the followers' too. They hear of it through our full router, and
        // then measure theirs.
        let uplink_kbit = net.links.own_vitals().uplink_kbit;
        if uplink_kbit < std::mem::replace(&mut self.uplink_kbit, uplink_kbit) / 2 {
            self.handover_at = net.now + 2 * CROWD_ROUND;
        }
        if net.now < self.crowd_round
            || !group.is_established()
            || group.is_handing_over()
            || net.links.is_uplink_in_doubt(net.now)
        {
            return;
        }
        if net.now - self.crowd_round > REGAUGING {
            self.handover_at = net.now + REGAUGING;
        }
        // The vitals may follow a sag only after a second reading.
        let own_kbit = net.links.cautious_kbit();
        let is_urgent = self.is_rush && coordinator.crowd() < CROWD && self.relief.is_none() && own_kbit < RUSH_KBIT;
        (self.compare, self.crowd_round) = (true, net.now + if is_urgent { RUSH_ROUND } else { CROWD_ROUND });
        let is_changing = group.config().members.len() + members.recruiter.count() > GROUP_SIZE || !group.can_change();
        if is_changing && !is_urgent || !self.counts_processors(net, group, coordinator.forecast()) {
            return;
        }
        let costs = members.costs(net, group, coordinator.forecast());
        let voters = group.config().voters().map(|voter| voter.contact.id);
        let trusted = voters.filter(|&voter| voter == net.me.id || net.now >= self.handover_at);
        let mut rivals: Vec<_> = trusted
            .chain(members.recruiter.coming(net, group).filter(|_| !is_urgent))
            .map(|peer| match net.site(peer) {
                Site { id, vitals } if id == net.me.id && is_urgent => {
                    (costs.of_site(&Site { id, vitals: Vitals { uplink_kbit: own_kbit, ..vitals } }), own_kbit)
                }
                site => (costs.of(peer), site.vitals.uplink_kbit),
            })
            .collect();
        rivals.sort_unstable();
        // Finding a standby is for whoever will stay.
        let stays =
            rivals.first().is_some_and(|(best, _)| costs.of(net.me.id) <= best + crowd_margin(coordinator.crowd()));
        rivals.truncate(if stays { strong_seats(coordinator.forecast()) } else { 1 });
        let (to_beat, rivals_kbit) = rivals.last().copied().unwrap_or_default();
        let outsiders = coordinator
            .candidates()
            .chain(coordinator.travellers())
            .filter(|(contact, _)| members.recruiter.is_eligible(net, group, *contact));
        // What it said on entering may be out of date, and it will keep or lose its seat by what the links say.
        let measured = outsiders.map(|(it, vitals)| (net.links.vitals(it.id).unwrap_or(vitals), it));
        let least_kbit = match is_urgent {
            // One that would need relief in its turn loses more time than a few more offers take to come.
            true if self.travellers < ENOUGH_TO_CHOOSE => RUSH_KBIT.max(own_kbit * RELIEVES.0 / RELIEVES.1),
            true => own_kbit * RELIEVES.0 / RELIEVES.1,
            false => 0,
        };
        let costed = measured
            .filter(|(vitals, _)| vitals.uplink_kbit > least_kbit)
            .map(|(vitals, it)| (costs.of_site(&Site { id: it.id, vitals }), it, vitals.uplink_kbit));
        let mut costed = Vec::from_iter(costed.filter(|&(cost, ..)| cost < to_beat));
        costed.sort_unstable_by_key(|(cost, contact, _)| (*cost, contact.id));
        let best = costed.into_iter().find(|(_, it, _)| would_get_a_vote(net, group, it.id));
        // A stronger standby costs the players no handover. Distances waver, and would have us copy the cell again and again.
        let is_cheap = |kbit: u32| stays && !coordinator.is_heavily_loaded() && kbit / 3 >= rivals_kbit / 2;
        let worth = |kbit| WORTH_A_SEAT + crowd_margin(if is_cheap(kbit) { 0 } else { coordinator.crowd() });
        // A copy costs a heavy cell a quarter of its actions, which a standby that is only nearer is not worth.
        let is_wanted = |kbit: u32| !stays || !coordinator.is_heavily_loaded() || kbit / 5 > rivals_kbit / 4;
        if let Some((_, contact, _)) = best.filter(|&(cost, _, kbit)| cost + worth(kbit) < to_beat && is_wanted(kbit)) {
            self.relief = is_urgent.then_some(contact.id);
            members.recruiter.recruit_for_crowd(net, group, contact, is_urgent);
        }
    }

    /// Many wait outside, and few would have to find the successor. So there is no notice, and the successor drops the tenth voter.
    pub(super) fn hand_to_relief(&mut self, net: &Net, group: &mut Group) {
        let Some(relief) = self.relief.and_then(|it| group.config().on_peer(it)).copied() else { return };
        let (ours, theirs) = (net.links.own_vitals(), net.vitals(relief.contact.id));
        // By the same figure as it was recruited by: the vitals may follow a sag only seconds later.
        if relief.voter
            && theirs.uplink_kbit > net.links.cautious_kbit() * RELIEVES.0 / RELIEVES.1
            && net.standing(relief.contact.id) != Standing::Down
            && theirs.condition == Condition::Well
            && group.keeps_up(net.now, relief.id)
        {
            tracing::debug!(cell = self.cell.0, ?ours, ?theirs, "handing over in a rush");
            self.relief = None;
            group.hand_over(net.now, relief.id);
        }
    }

    /// Hands a crowd over for a queue that our own traffic does not explain, without waiting for more probes to get through it.
    pub(super) fn flee_an_upload(&self, members: &Membership, net: &mut Net, group: &mut Group, crowd: usize) {
        let ours = net.links.own_vitals();
        let has_served = group.reigning_since().is_some_and(|since| net.now - since >= SERVED);
        // A sag overruns the line before the first probe is back, and may have struck the other voters too.
        let may_be_sag = net.links.is_probing_a_new_queue() || net.now < self.handover_at;
        // A recruit's snapshot counts as spare capacity, so the queue behind it only seems unexplained.
        let is_ours = may_be_sag || self.expects_relief(members, net, group) && !net.links.is_uplink_shared();
        if ours.is_overrun() && ours.is_slowed_by_others() && has_served && !is_ours && !group.is_handing_over() {
            let own_cost = members.costs(net, group, crowd).of(net.me.id) + u32::from(ours.load_ms);
            self.hand_over(members, net, group, crowd, |cost| cost < own_cost);
        }
    }

    /// Whether a crowd is about to get a coordinator with several times our uplink.
    pub fn expects_relief(&self, members: &Membership, net: &Net, group: &Group) -> bool {
        self.relief.is_some() || members.recruiter.coming(net, group).any(|peer| is_much_stronger(net, peer))
    }

    pub fn relief(&self, net: &Net) -> Option<Contact> {
        net.links.contact(self.relief?)
    }

    /// A voter with a line like ours would be overrun in its turn, and would have to begin the relief again. Travellers
    /// would lose their places in the queue.
    pub(super) fn had_better_hold_out(&self, members: &Membership, net: &Net, group: &Group) -> bool {
        (self.is_rush || self.expects_relief(members, net, group) && net.links.own_vitals().is_strained())
            && !net.links.is_uplink_shared()
            && !group.config().voters().any(|voter| is_much_stronger(net, voter.contact.id))
    }
}
