//! Finding a crowd a coordinator whose line can carry it, from the crowd's own ranks if need be.

use std::time::Duration;

use group::{Group, Standing};
use link::{Condition, Vitals};
use wire::{Contact, PeerId};

use super::handover::{Leadership, is_much_stronger};
use super::score::crowd_margin;
use crate::coordinator::{Coordinator, RUSH_FORECAST};
use crate::env::Env;
use crate::host::membership::changes::{Membership, strong_seats};
use crate::message::{Message, SeatTalk};
use crate::net::{Costs, Net};
use crate::placement::nearness::{Focus, Site};
use crate::sizes::{CROWD, GROUP_SIZE};

/// A crowd gets a coordinator from its own ranks if that would save this much more than a handover must.
const WORTH_A_SEAT: u32 = 4;
/// A line like this lets in some twenty travellers a second. They would lose more by waiting for a better one.
const RUSH_KBIT: u32 = 7_500;
/// Among so many candidates there is nearly always such a line, if the world has many.
const ENOUGH_TO_CHOOSE: usize = 8;
/// So many travellers stand for the crowd to come.
const SAMPLE: usize = 24;
/// In a rush it is enough to have so many times ours, as a fraction: nearly twice, since readings waver.
const RELIEVES: (u32, u32) = (7, 4);
/// A relief whose rehearsal shows that it would add this much to each action is given up for another.
const RELIEF_COMPUTING_MS: u32 = 50;
/// When a crowd forms, the members measure their uplinks again. For this long their figures are not to be trusted.
const REGAUGING: Duration = Duration::from_secs(4);
/// How often a crowd's coordinator looks for a better one.
const CROWD_ROUND: Duration = Duration::from_secs(1);
/// And while travellers wait for one.
const RUSH_ROUND: Duration = Duration::from_millis(50);
/// The voters' rehearsals have been heard of by then.
const REHEARSING: Duration = Duration::from_millis(1500);
/// A line that has been clear so long after the election, and so much longer for each player, carries the crowd. An earlier queue is
/// most likely the crowd's own, and would follow it from voter to voter.
const SERVED: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(2));
/// What it counts in a rush against one who is no traveller: it has to check our word before it copies, which takes up to half a second.
const BYSTANDER_MS: u32 = 15;
/// But so many of those begin on that as soon as a few travellers have come together, though no more often than this.
const FOREWARNED: (usize, Duration) = (3, Duration::from_secs(120));

/// One who would give its branch of the invitation tree too many votes would be dropped again as soon as it had its seat.
fn would_get_a_vote(net: &Net, group: &Group, peer: PeerId) -> bool {
    let voters = Vec::from_iter(group.config().voters().map(|it| it.contact.id).chain([peer]));
    !net.withheld(&voters, |it| it).contains(&peer)
}

struct Candidate {
    contact: Contact,
    vitals: Vitals,
    is_bystander: bool,
}

/// Who might be asked to carry a crowd: its players, the travellers who wait, and our partners. In a rush's first second the best
/// of the few travellers would soon have to hand the cell on again.
fn candidates(net: &Net, coordinator: &Coordinator) -> Vec<Candidate> {
    // What a player said on entering may be out of date, and it will keep or lose its seat by what the links say.
    let checked = |(it, told): (Contact, Vitals)| {
        let vitals = net.links.vitals(it.id).unwrap_or(told);
        (it, Vitals { datagram_limit: vitals.datagram_limit.max(told.datagram_limit), ..vitals })
    };
    let is_free = |(it, vitals): &(Contact, Vitals)| {
        net.standing(it.id) == Standing::Up
            && net.lineages.is_admitted(it.id)
            && !vitals.is_strained()
            && vitals.busy_kbit() < vitals.uplink_kbit / 4
    };
    let partners = net.links.partners().map(|it| (it, net.vitals(it.id))).filter(is_free);
    let crowd = coordinator.candidates().chain(coordinator.travellers()).map(checked);
    let candidate = |is_bystander| move |(contact, vitals)| Candidate { contact, vitals, is_bystander };
    crowd.map(candidate(false)).chain(partners.map(candidate(true))).collect()
}

impl Leadership {
    /// Recruits the best candidate, if it would make a better coordinator than any voter, or a better standby than any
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
        let has_time = |it: PeerId| net.site(it).computing_ms(coordinator.forecast()) < RELIEF_COMPUTING_MS;
        self.relief = self.relief.filter(|&it| self.is_rush && (is_coming(it) || is_late(it)) && has_time(it));
        if coordinator.is_filling() && coordinator.crowd() < CROWD && net.now >= self.forewarned.1 {
            self.forewarn(members, net, group, coordinator);
        }
        if coordinator.forecast() < CROWD {
            // We have just measured our line, and would lose against the others' old figures.
            if coordinator.is_filling() {
                self.handover_at = self.handover_at.max(net.now + CROWD_ROUND);
            }
            return;
        }
        net.crowd_meter.coordinates(net.now, self.cell);
        self.is_chosen |= net.now < self.chosen_until;
        self.mind_processor(net, group, coordinator.crowd());
        // What has slowed our line may have slowed the followers' too. They hear of it through our full router, and
        // then measure theirs.
        let uplink_kbit = net.links.own_vitals().uplink_kbit;
        if uplink_kbit < std::mem::replace(&mut self.uplink_kbit, uplink_kbit) / 2 {
            self.handover_at = net.now + 2 * CROWD_ROUND;
        }
        // The vitals may follow a sag only after a second reading.
        let own_kbit = net.links.cautious_kbit();
        let is_urgent = self.is_rush && coordinator.crowd() < CROWD && self.relief.is_none() && own_kbit < RUSH_KBIT;
        if is_urgent {
            self.crowd_round = self.crowd_round.min(net.now + RUSH_ROUND);
        }
        if net.now < self.crowd_round
            || !group.is_established()
            || group.is_handing_over()
            || net.links.is_uplink_in_doubt(net.now) && net.links.cautious_kbit() >= RUSH_KBIT
        {
            return;
        }
        if net.now - self.crowd_round > REGAUGING {
            self.handover_at = self.handover_at.max(net.now + REGAUGING);
        }
        (self.compare, self.crowd_round) = (true, net.now + if is_urgent { RUSH_ROUND } else { CROWD_ROUND });
        let is_changing = group.config().members.len() + members.recruiter.count() > GROUP_SIZE || !group.can_change();
        if is_changing && !is_urgent {
            return;
        }
        let costs = match is_urgent {
            true => {
                let sample = coordinator.travellers().chain(coordinator.candidates()).take(SAMPLE);
                let focus = Focus::on(sample.map(|(it, vitals)| (Site { id: it.id, vitals }, 1)));
                Costs::new(net, group.config(), coordinator.forecast(), focus)
            }
            false => members.costs(net, group, coordinator.forecast()),
        };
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
        let stays = rivals.first().is_some_and(|(best, _)| costs.of(net.me.id) <= best + self.margin(net));
        rivals.truncate(if stays { strong_seats(coordinator.forecast()) } else { 1 });
        let (to_beat, rivals_kbit) = rivals.last().copied().unwrap_or_default();
        let mut outsiders = candidates(net, coordinator);
        let recruiter = &members.recruiter;
        outsiders.retain(|it| recruiter.is_untried(it.contact.id) && recruiter.is_eligible(net, group, it.contact));
        let least_kbit = match is_urgent {
            // One that would need relief in its turn loses more time than a few more offers take to come.
            true if outsiders.len() < ENOUGH_TO_CHOOSE => RUSH_KBIT.max(own_kbit * RELIEVES.0 / RELIEVES.1),
            true => own_kbit * RELIEVES.0 / RELIEVES.1,
            false => 0,
        };
        let costed = outsiders.into_iter().filter(|it| it.vitals.uplink_kbit > least_kbit).map(|it| {
            let cost = costs.of_site(&Site { id: it.contact.id, vitals: it.vitals });
            let is_unready = is_urgent && it.is_bystander && !self.forewarned.0.contains(&it.contact.id);
            (cost + if is_unready { BYSTANDER_MS } else { 0 }, it.contact, it.vitals.uplink_kbit)
        });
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

    /// Has the best partners check our claim to the cell while we find out whether this is a rush, and whether our line can take it.
    fn forewarn(&mut self, members: &Membership, net: &mut Net, group: &Group, coordinator: &Coordinator) {
        let mut partners = candidates(net, coordinator);
        partners.retain(|it| it.is_bystander && members.recruiter.is_eligible(net, group, it.contact));
        let costs = members.costs(net, group, RUSH_FORECAST);
        partners.sort_by_cached_key(|it| (costs.of(it.contact.id), it.contact.id));
        partners.truncate(FOREWARNED.0);
        self.forewarned = (partners.iter().map(|it| it.contact.id).collect(), net.now + FOREWARNED.1);
        for partner in &partners {
            net.send(&partner.contact, Message::Seat(self.cell, SeatTalk::Forewarn));
        }
    }

    /// What keeps our processor busy may keep the voters' busy too. They rehearse once they hear of it.
    fn mind_processor(&mut self, net: &mut Net, group: &Group, crowd: usize) {
        let lacks_processor = net.site(net.me.id).computing_ms(crowd) > 0;
        if lacks_processor && !self.lacked_processor {
            net.links.tell_vitals(net.now, &Vec::from_iter(group.config().voters().map(|it| it.contact.id)));
            self.handover_at = self.handover_at.max(net.now + REHEARSING + net.processor.lapse(net.now));
        }
        self.lacked_processor = lacks_processor;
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

    /// What a crowd loses to a queue that our own traffic does not explain, without waiting for more probes to get through it.
    pub(super) fn upload_ms(&self, members: &Membership, net: &Net, group: &Group) -> u32 {
        let ours = net.links.own_vitals();
        if self.watchers < CROWD || !ours.is_overrun() || !ours.is_slowed_by_others() {
            return 0;
        }
        let served = SERVED.0 + SERVED.1 * self.watchers as u32;
        let has_served = group.reigning_since().is_some_and(|since| net.links.uplink_clear_at() >= since + served);
        // A sag overruns the line before the first probe is back, and may have struck the other voters too.
        let may_be_sag = net.links.is_probing_a_new_queue() || net.now < self.handover_at;
        // A recruit's snapshot counts as spare capacity, so the queue behind it only seems unexplained. A rush has recruits of any strength.
        let may_be_copying = self.is_rush || self.expects_relief(members, net, group);
        let is_ours = may_be_sag || may_be_copying && !net.links.is_uplink_shared();
        if has_served && !is_ours { u32::from(ours.load_ms).max(1) } else { 0 }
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
