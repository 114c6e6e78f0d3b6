//! A coordinator's care for its group, asleep or awake: notice, shed, recruit, copy, promote, and hand over.
//!
//! A member that seems dead is shed at once, before any copy is made. That lowers the majority, so a group survives a
//! long run of deaths as long as they are noticed one by one. [`votes`] says who is shed and who promoted,
//! and the [`Recruiter`] fills the seats.

use std::ops::Range;
use std::time::Duration;

use group::{Change, Group, Member, Standing};
use link::{Condition, Vitals};
use wire::{CellId, Contact, Epoch, Index, MemberId, PeerId, Tick, Time};

use super::leaving;
use super::recruiting::{RECRUIT_SILENCE, Recruiter};
use super::strained::{STRAINED_COST, Strained};
use super::visitors::Visitors;
use super::votes::{self, loss};
use crate::coordinator::Coordinator;
use crate::env::Env;
use crate::host::leadership::standby::time_to_dial;
use crate::message::OfferTalk;
use crate::net::{Costs, Net, Peers, UNFIT_COST};
use crate::placement::nearness::Site;
use crate::sizes::{CROWD, ENDANGERED, GROUP_SIZE, LARGE_CROWD};

/// A better placed voter takes over if it would save this many milliseconds, which is more than its figures waver by,
/// and one more for every so many players who would have to find it.
const WORTH_A_HANDOVER: (u32, u32) = (6, 30);
/// Where most disks take longer than this to sync, it must save more.
const QUICK_SYNC: Duration = Duration::from_millis(60);
/// A peer that sends this much is given no more small cells, and one that sends half as much again hands some on. So few
/// have more than a sagging line could carry. A larger cell would take that very load along, and come back.
const BUSY_KBIT: u32 = 300;
const SMALL_CELL: usize = 3;
/// The events of so many at ordinary play. A livelier cell may be the load too, and more of its actions would meet the handover.
const SMALL_KBIT: u32 = 5;
/// What being that busy counts for, in milliseconds.
const BUSY_COST: u32 = 25;
/// A crowd gets a coordinator from its own ranks if that would save this much more than a handover must.
const WORTH_A_SEAT: u32 = 4;
/// A large crowd keeps this many strong voters, since the next may go before the last has been replaced.
const LARGE_CROWDS_SEATS: usize = 4;
/// What it counts against a successor to a large crowd that it is a little behind. A weak one would cost more.
const BEHIND_COST: u32 = 50;
/// And that the players have no sessions with it, when there is no time to open any.
const UNREADY_COST: u32 = 50;
/// So many times another's uplink.
const MUCH_STRONGER: u32 = 3;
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
/// A coordinator does not hand over for the sake of speed within this long of its election or its last try.
const SETTLE_IN: Duration = Duration::from_secs(3);
/// A queue that comes sooner after an election is most likely the crowd's own, and would follow it from voter to voter.
const SERVED: Duration = Duration::from_secs(7);
/// Players get so many round trips to open a session with the successor: a hidden one takes two handshakes.
const NOTICE_TRIPS: u32 = 5;
const LONGEST_NOTICE: Duration = Duration::from_secs(3);
/// A handover costs the players less than waiting this long for our disk.
const DISK_LAG: Duration = Duration::from_millis(200);
/// Between one peer's handovers of cells without players. Hundreds at once would strain each successor, who would hand them on.
const EMPTY_HANDOVER_GAP: Duration = Duration::from_millis(250);
/// That is for a successor with this line. Among thinner ones the handovers would be the strain that calls for more of them.
const EMPTY_HANDOVER_KBIT: u32 = 3_500;
/// Among voters that are kept waiting this long, a handover would fail, and gain nothing if it did not.
const TOO_LATE_TO_HAND_OVER: Duration = Duration::from_millis(300);
/// How often a leaver looks whether a swamped friend can take an empty cell by now.
const SWAMPED_ROUND: Duration = Duration::from_millis(500);
/// A round trip that takes most of a handover's time.
const FAR: Duration = Duration::from_millis(400);
/// A cell may overrun each voter's line in turn, and each handover begins its repair again. If it is still short of voters
/// this long after it first overran ours, we keep it. But not for ever, since there may be nobody to recruit.
const HOLD_FOR_REPAIR: Range<Duration> = Duration::from_secs(45)..Duration::from_secs(360);
/// A thinner line takes seconds over a busy cell's handover.
const THIN_KBIT: u32 = 1000;
/// Where every voter's line is strained, each keeps a cell for this long.
const TERM_AMONG_THE_STRAINED: Duration = Duration::from_secs(30);
/// And one that has been going from voter to voter, for this long.
const TERM_OF_A_RESTLESS_CELL: Duration = Duration::from_secs(20);

pub(in crate::host) struct MembershipController {
    cell: CellId,
    pub epoch: Epoch,
    pub recruiter: Recruiter,
    /// Members that have lately said that they are at their owners' limits.
    strained: Strained,
    /// It is time to see whether somebody else should coordinate.
    compare: bool,
    handover_at: Time,
    crowd_round: Time,
    /// The last entry applied, while a later one is committed and waits for our own disk, and since when.
    disk_lag: Option<(Index, Time)>,
    /// Whom we have recruited in a rush, until it votes.
    relief: Option<PeerId>,
    is_rush: bool,
    /// Those of a rush who wait.
    travellers: usize,
    /// Our uplink at the last look.
    uplink_kbit: u32,
    /// What the cell takes of it.
    traffic_kbit: u32,
    /// Those who are there now. A successor is chosen for the crowd to come, but has only these to dial.
    watchers: usize,
    /// When we first handed the cell over for want of uplink while it was short of voters. It outlasts the epoch.
    pub overrun_at: Option<Time>,
    pub follows_a_short_reign: bool,
}

impl MembershipController {
    /// `orphans` players have lost their coordinator. If they are a crowd, the members have long measured themselves,
    /// and whoever happened to win the election makes way for a better one at once.
    pub fn new(now: Time, cell: CellId, epoch: Epoch, orphans: usize, overrun_at: Option<Time>) -> Self {
        let (handover_at, crowd_round) = if orphans >= CROWD { (now, now) } else { (now + SETTLE_IN, Time(0)) };
        Self {
            cell,
            epoch,
            recruiter: Recruiter::new(now, cell),
            strained: Strained::default(),
            compare: false,
            handover_at,
            crowd_round,
            disk_lag: None,
            relief: None,
            is_rush: false,
            travellers: 0,
            uplink_kbit: 0,
            traffic_kbit: 0,
            watchers: orphans,
            overrun_at,
            follows_a_short_reign: false,
        }
    }

    fn costs<'a>(&self, net: &'a Net, group: &Group, crowd: usize) -> Costs<'a> {
        Costs::new(net, group.config(), crowd, self.visitors().focus(net.now))
    }

    fn visitors(&self) -> &Visitors {
        &self.recruiter.moving.visitors
    }

    pub fn compare_now(&mut self) {
        self.compare = true;
    }

    /// The slow round: is the group still near its key, and its coordinator the best there is?
    pub fn look_in(&mut self, env: &mut Env, group: &Group, crowd: usize) {
        self.compare = true;
        self.recruiter.look_in(&mut env.net, group, strong_seats(crowd));
    }

    /// Recruits the best of a crowd, if it would make a better coordinator than any voter, or a better standby than any
    /// other.
    fn mind_crowd(&mut self, env: &mut Env, group: &Group, coordinator: &Coordinator) {
        let net = &mut env.net;
        let is_coming = |it: PeerId| {
            self.recruiter.coming(net, group).any(|other| other == it) || !group.can_change() && group.is_admitting()
        };
        self.relief = self.relief.filter(|&it| self.is_rush && is_coming(it));
        if coordinator.forecast() < CROWD {
            // We have just measured our line, and would lose against the others' old figures.
            if coordinator.is_filling() {
                self.handover_at = self.handover_at.max(net.now + CROWD_ROUND);
            }
            return;
        }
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
        let is_changing = group.config().members.len() + self.recruiter.count() > GROUP_SIZE || !group.can_change();
        if is_changing && !is_urgent {
            return;
        }
        let costs = self.costs(net, group, coordinator.forecast());
        let voters = group.config().voters().map(|voter| voter.contact.id);
        let trusted = voters.filter(|&voter| voter == net.me.id || net.now >= self.handover_at);
        let mut rivals: Vec<_> = trusted
            .chain(self.recruiter.coming(net, group).filter(|_| !is_urgent))
            .map(|peer| match net.site(peer) {
                Site { id, vitals } if id == net.me.id && is_urgent => {
                    (costs.of_site(&Site { id, vitals: Vitals { uplink_kbit: own_kbit, ..vitals } }), own_kbit)
                }
                site => (costs.of(peer), site.vitals.uplink_kbit),
            })
            .collect();
        rivals.sort_unstable();
        // Finding a standby is for whoever will stay.
        let stays = rivals.first().is_some_and(|(best, _)| costs.of(net.me.id) <= best + margin(coordinator.crowd()));
        rivals.truncate(if stays { strong_seats(coordinator.forecast()) } else { 1 });
        let (to_beat, rivals_kbit) = rivals.last().copied().unwrap_or_default();
        let outsiders = coordinator
            .candidates()
            .chain(coordinator.travellers())
            .filter(|(contact, _)| self.recruiter.is_eligible(net, group, *contact));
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
        let best = costed.min_by_key(|(cost, contact, _)| (*cost, contact.id));
        // A stronger standby costs the players no handover. Distances waver, and would have us copy the cell again and again.
        let is_cheap = |kbit: u32| stays && !coordinator.is_heavily_loaded() && kbit / 3 >= rivals_kbit / 2;
        let worth = |kbit| WORTH_A_SEAT + margin(if is_cheap(kbit) { 0 } else { coordinator.crowd() });
        if let Some((_, contact, _)) = best.filter(|&(cost, _, kbit)| cost + worth(kbit) < to_beat) {
            self.relief = is_urgent.then_some(contact.id);
            self.recruiter.recruit_for_crowd(net, group, contact, is_urgent);
        }
    }

    fn follow_players(&mut self, net: &mut Net, group: &Group, coordinator: Option<&Coordinator>) {
        let moving = &mut self.recruiter.moving;
        let news = coordinator.map(|it| moving.visitors.count(net, it)).unwrap_or_default();
        if news.settles && coordinator.is_some_and(|it| it.crowd() < CROWD) {
            moving.review_at = net.now;
        }
        // A crowd that is forming needs the spare seat for a stronger coordinator.
        let is_forming = coordinator.is_some_and(|it| it.forecast() >= CROWD.max(it.crowd() * 3 / 2));
        self.compare |= !is_forming && self.recruiter.move_nearer(net, group) || news.lingers;
    }

    pub fn on_offer(&mut self, env: &mut Env, group: &Group, from: Contact, offer: OfferTalk) {
        self.strained.hear(env.net.now, from.id, &offer);
        self.recruiter.on_offer(&mut env.net, group, from, offer);
    }

    /// Takes the next step, and returns when there may be another without anything else happening.
    pub fn tend(&mut self, env: &mut Env, group: &mut Group, tick: Tick, coordinator: Option<&Coordinator>) -> Time {
        self.is_rush = coordinator.is_some_and(Coordinator::is_in_a_rush);
        self.travellers = coordinator.filter(|_| self.is_rush).map_or(0, |it| it.travellers().count());
        if self.travellers >= self.watchers / 2 {
            self.hand_to_relief(&env.net, group);
        }
        coordinator.inspect(|coordinator| self.mind_crowd(env, group, coordinator));
        let (watchers, crowd) = coordinator.map_or((0, 0), |it| (it.crowd(), it.forecast()));
        (self.watchers, self.traffic_kbit) = (watchers, coordinator.map_or(0, |it| it.traffic_kbit(&env.net)));
        let net = &mut env.net;
        if net.condition() != Condition::Well {
            return self.retire(net, group, tick, crowd);
        }
        self.follow_players(net, group, coordinator);
        votes::ask_lineages(net, group);
        if net.is_unfit(net.me.id) && !group.is_handing_over() {
            self.hand_over(net, group, crowd, |cost| cost < UNFIT_COST);
        }
        let mut wake = self.mind_disk(net, group, crowd);
        let is_small =
            (1..=SMALL_CELL).contains(&watchers) && coordinator.is_some_and(|it| it.stream_kbit() <= SMALL_KBIT);
        let is_busy = is_small && net.links.own_vitals().busy_kbit() > BUSY_KBIT * 3 / 2;
        let own_cost = |costs: &Costs, me| costs.of(me) + BUSY_COST * u32::from(is_busy);
        // A strained line is a reason not to wait, but sleeping cells go only as fast as the uplink allows. A crowd strains
        // any line when it moves, and is reviewed every second anyway.
        let may_be_crowd = crowd >= CROWD || coordinator.is_some_and(|it| it.is_surprised(net.now));
        let is_strained =
            net.links.own_vitals().is_strained() && !may_be_crowd && (watchers > 0 || !net.is_backed_up());
        // A pair first settles who votes, or the one who is to give up its vote would hand the cell straight back.
        let is_pair = group.config().voters().count() == 2;
        // And leavers are shed while the group needs them, since they will not wait for a coordinator that is at ease.
        if is_strained
            && watchers > 0
            && !is_pair
            && !leaving::needs_leavers(net, group)
            && group.is_established()
            && !group.is_handing_over()
        {
            // Before any change of the configuration, which would have to pass the same queue.
            let own_cost = own_cost(&self.costs(net, group, crowd), net.me.id);
            self.seek_relief(net, group, (watchers, crowd), own_cost);
        }
        if watchers >= CROWD {
            self.flee_an_upload(net, group, crowd);
        }
        // A player on a bad line needs seconds to find a new coordinator, which a few milliseconds' gain is not worth.
        let has_slow_watcher = || {
            let is_slow = |(it, _): (wire::Contact, _)| net.vitals(it.id).is_slow();
            crowd < CROWD && coordinator.is_some_and(|it| it.candidates().any(is_slow))
        };
        self.compare = self.compare && !has_slow_watcher();
        // Nor is it worth making a traveller begin again.
        let has_traveller = crowd < CROWD && coordinator.is_some_and(Coordinator::has_open_offers);
        if group.can_change() && !group.is_handing_over() {
            match self.next_change(net, group, crowd) {
                Some(change) if change.unseats(group.me()) => self.hand_over(net, group, crowd, |_| true),
                Some(change @ Change::Remove(_)) => {
                    // Peers that had no room for us may have some for a group in more danger.
                    self.recruiter.hurry(net.now);
                    group.change(change);
                }
                Some(change) => _ = group.change(change),
                None if (self.compare || is_strained) && watchers == 0 && net.now < env.empty_handover_at => {
                    wake = env.empty_handover_at
                }
                None if (is_strained || self.compare && net.now >= self.handover_at && !has_traveller)
                    && (crowd >= CROWD || is_strained || self.recruiter.coming(net, group).next().is_none()) =>
                {
                    let costs = self.costs(net, group, crowd);
                    let doubt = if is_strained || crowd >= CROWD { 0 } else { self.visitors().doubt_ms(net.now) };
                    let own_cost = own_cost(&costs, net.me.id).saturating_sub(doubt);
                    // A handover would only put off the coming of a recruit that is better still, so it must halve the cost.
                    let awaited = self.recruiter.coming(net, group).filter(|_| !is_strained).map(|it| costs.of(it));
                    let awaited = awaited.map(|cost| cost + if crowd >= CROWD { 2 * margin(watchers) } else { 0 });
                    let to_beat = awaited.fold(own_cost, u32::min).max(own_cost / 2);
                    if crowd < CROWD || !self.had_better_hold_out(net, group) {
                        self.seek_relief(net, group, (watchers, crowd), to_beat);
                    }
                    self.compare = false;
                    if group.is_handing_over() && watchers == 0 {
                        env.empty_handover_at = net.now + empty_handover_gap(net, group);
                    }
                    if group.is_handing_over() {
                        self.handover_at = net.now + SETTLE_IN;
                    }
                }
                None => {}
            }
        }
        wake.min(self.recruiter.tend(net, group, tick, self.retiring(net, group)))
    }

    /// Many wait outside, and few would have to find the successor. So there is no notice, and the successor drops the tenth voter.
    fn hand_to_relief(&mut self, net: &Net, group: &mut Group) {
        let Some(relief) = self.relief.and_then(|it| group.config().on_peer(it)).copied() else { return };
        let (ours, theirs) = (net.links.own_vitals(), net.vitals(relief.contact.id));
        if relief.voter
            && theirs.uplink_kbit > ours.uplink_kbit * RELIEVES.0 / RELIEVES.1
            && net.standing(relief.contact.id) == Standing::Up
            && group.keeps_up(net.now, relief.id)
        {
            tracing::debug!(cell = self.cell.0, ?ours, ?theirs, "handing over in a rush");
            self.relief = None;
            group.hand_over(net.now, relief.id);
        }
    }

    /// Hands a crowd over for a queue that our own traffic does not explain, without waiting for more probes to get through it.
    fn flee_an_upload(&self, net: &mut Net, group: &mut Group, crowd: usize) {
        let ours = net.links.own_vitals();
        let has_served = group.reigning_since().is_some_and(|since| net.now - since >= SERVED);
        // A sag overruns the line before the first probe is back, and may have struck the other voters too.
        let may_be_sag = net.links.is_probing_a_new_queue() || net.now < self.handover_at;
        // A recruit's snapshot counts as spare capacity, so the queue behind it only seems unexplained.
        let is_ours = may_be_sag || self.expects_relief(net, group) && !net.links.is_uplink_shared();
        if ours.is_overrun() && ours.is_slowed_by_others() && has_served && !is_ours && !group.is_handing_over() {
            let own_cost = self.costs(net, group, crowd).of(net.me.id) + u32::from(ours.load_ms);
            self.hand_over(net, group, crowd, |cost| cost < own_cost);
        }
    }

    /// Hands over if players wait for nothing but our disk. Returns when to look again.
    fn mind_disk(&mut self, net: &mut Net, group: &mut Group, crowd: usize) -> Time {
        let is_lagging = crowd > 0 && group.waits_for_own_disk() && !group.is_handing_over();
        self.disk_lag.take_if(|(applied, _)| !is_lagging || *applied != group.applied());
        if !is_lagging {
            return Time::NEVER;
        }
        let (_, since) = *self.disk_lag.get_or_insert((group.applied(), net.now));
        let due = since + DISK_LAG + net.slowness() + group.lateness(&Peers { net, crowd });
        if net.now < due {
            return due;
        }
        self.hand_over(net, group, crowd, |cost| cost < STRAINED_COST);
        Time::NEVER
    }

    /// Hands the cell to a voter who is staying. If there is none, it has to make one first.
    fn retire(&mut self, net: &mut Net, group: &mut Group, tick: Tick, crowd: usize) -> Time {
        // The handover would run out before the new voter's first answer came, and take its vote back.
        let is_far = |voter: &Member| net.links.rtt(voter.contact.id) > Some(FAR);
        if group.config().unsettled && group.config().voters().any(is_far) {
            return Time::NEVER;
        }
        if let Some(goodbye) = &net.goodbye
            && !group.is_handing_over()
            && leaving::are_stayers_swamped(net, group)
        {
            if let Some(change) = votes::shed_another(net, group) {
                group.can_change().then(|| group.change(change));
                return Time::NEVER;
            }
            if self.watchers == 0 && goodbye.has_time_to_spare(net.now) {
                return net.now + SWAMPED_ROUND;
            }
        }
        self.hand_over(net, group, crowd, |_| true);
        if group.is_handing_over() || net.goodbye.is_none() && group.config().voters().count() > 1 {
            return Time::NEVER;
        }
        votes::ask_lineages(net, group);
        if let Some(promotion @ Change::Promote(_)) = votes::share_out(net, group) {
            // There is no time to wait for one that has fallen asleep, if another answers.
            group.change_instead(promotion);
        } else if group.can_change() {
            let change = self.recruiter.admit(net, group).or_else(|| votes::shed_before_leaving(net, group));
            change.into_iter().for_each(|change| _ = group.change(change));
        }
        let is_deserted = net.goodbye.is_some() && leaving::stayers(net, group).next().is_none();
        if is_deserted { self.recruiter.tend(net, group, tick, None) } else { Time::NEVER }
    }

    /// Whether a crowd is about to get a coordinator with several times our uplink.
    pub fn expects_relief(&self, net: &Net, group: &Group) -> bool {
        self.relief.is_some() || self.recruiter.coming(net, group).any(|peer| is_much_stronger(net, peer))
    }

    pub fn relief(&self, net: &Net) -> Option<Contact> {
        net.links.contact(self.relief?)
    }

    /// A voter with a line like ours would be overrun in its turn, and would have to begin the relief again. Travellers
    /// would lose their places in the queue.
    fn had_better_hold_out(&self, net: &Net, group: &Group) -> bool {
        (self.is_rush || self.expects_relief(net, group) && net.links.own_vitals().is_strained())
            && !net.links.is_uplink_shared()
            && !group.config().voters().any(|voter| is_much_stronger(net, voter.contact.id))
    }

    /// Whether this cell is what fills our line, and would leave no other voter's much more to spare.
    pub fn would_strain_any(&self, net: &Net, group: &Group) -> bool {
        let Vitals { uplink_kbit, spare_kbit, .. } = net.links.own_vitals();
        let has_room =
            |it: &Member| net.vitals(it.contact.id).spare_kbit > self.traffic_kbit + spare_kbit + uplink_kbit / 3;
        let is_the_load = uplink_kbit > 0 && self.traffic_kbit > uplink_kbit / 4 && !net.links.is_uplink_shared();
        is_the_load && !group.config().voters().any(has_room)
    }

    /// Whether the last handover has been no relief for long, and the next promises none.
    fn is_going_round(&self, net: &Net, group: &Group) -> bool {
        self.follows_a_short_reign
            && net.links.own_vitals().is_strained()
            && group.reigning_since().is_some_and(|since| net.now - since < TERM_OF_A_RESTLESS_CELL)
            && !group.config().voters().any(|voter| is_much_stronger(net, voter.contact.id))
    }

    /// Hands over if somebody's cost is well under `to_beat`.
    fn seek_relief(&mut self, net: &mut Net, group: &mut Group, (watchers, crowd): (usize, usize), to_beat: u32) {
        if crowd < CROWD && (self.would_strain_any(net, group) || would_go_round(net, group, watchers)) {
            return;
        }
        if crowd < CROWD && watchers > SMALL_CELL && self.is_going_round(net, group) {
            return;
        }
        // Nobody would gain, and the next coordinator would begin the copies again with other recruits.
        let is_endangered = group.config().voters().count() <= ENDANGERED;
        if crowd == 0 && is_endangered && !net.is_small_world() && self.recruiter.coming(net, group).next().is_some() {
            return;
        }
        self.overrun_at.take_if(|at| net.now - *at >= HOLD_FOR_REPAIR.end);
        let is_due = self.overrun_at.is_some_and(|at| HOLD_FOR_REPAIR.contains(&(net.now - at)));
        let sets_back = watchers > SMALL_CELL && would_set_back_a_repair(net, group);
        if group.lateness(&Peers { net, crowd }) < TOO_LATE_TO_HAND_OVER && !(sets_back && is_due) {
            // An election is two writes in series, in which nothing is saved.
            let for_disks = net.links.typical_sync().saturating_sub(QUICK_SYNC).as_millis() as u32 / 2;
            self.hand_over(net, group, crowd, |cost| cost + margin(watchers) + for_disks < to_beat);
            if sets_back && group.is_handing_over() && net.links.own_vitals().is_strained() {
                self.overrun_at.get_or_insert(net.now);
            }
        }
    }

    pub fn hand_over(&self, net: &mut Net, group: &mut Group, crowd: usize, good_enough: impl Fn(u32) -> bool) {
        let costs = self.costs(net, group, crowd);
        // Behind a full queue of our own, everybody seems to lag.
        let must_go = net.condition() != Condition::Well || net.links.own_vitals().is_strained();
        let lag = |voter: &Member| match group.keeps_up(net.now, voter.id) {
            true => Some(0),
            false => must_go.then_some(BEHIND_COST),
        };
        let fit = |voter: &&Member| voter.id != group.me() && leaving::can_succeed(net, group, voter);
        let is_busy = |peer| crowd <= SMALL_CELL && net.vitals(peer).busy_kbit() > BUSY_KBIT;
        // One at its owner's limit would only hand it on again.
        let cost = |peer| {
            if self.strained.has(net.now, peer) {
                STRAINED_COST
            } else {
                costs.of(peer) + BUSY_COST * u32::from(is_busy(peer))
            }
        };
        let is_sudden = crowd > 0 && net.links.own_vitals().is_overrun();
        let unready = |it: Contact| {
            // A standby with a line like ours would be overrun in its turn.
            let is_relief = crowd >= CROWD && is_much_stronger(net, it.id);
            UNREADY_COST
                * u32::from(is_sudden && !is_relief && group.standby().is_some_and(|standby| standby.id != it.id))
        };
        let best = group
            .config()
            .voters()
            .filter(fit)
            .filter_map(|it| Some((cost(it.contact.id).saturating_add(lag(it)?), it.id, it.contact)))
            .min_by_key(|&(cost, voter, contact)| (cost.saturating_add(unready(contact)), voter));
        if let Some((_, voter, contact)) = best.filter(|&(cost, ..)| good_enough(cost)) {
            let (ours, theirs) = (net.links.own_vitals(), net.vitals(contact.id));
            tracing::debug!(cell = self.cell.0, crowd, ?ours, ?theirs, "handing over");
            group.hand_over_after(net.now, voter, self.notice(net, contact.id, crowd.min(self.watchers)));
        }
    }

    /// How long before a handover the players and the successor should begin to open sessions with each other.
    fn notice(&self, net: &Net, successor: PeerId, crowd: usize) -> Duration {
        let ours = net.links.own_vitals();
        // A crowd strains any line, and loses seconds to a successor that has yet to dial it.
        let is_overrun = if crowd < LARGE_CROWD { ours.is_strained() } else { ours.is_overrun() };
        let waits_for_disk = self.disk_lag.is_some_and(|(_, since)| net.now - since >= DISK_LAG);
        if crowd == 0 || ours.condition != Condition::Well || is_overrun || waits_for_disk {
            return Duration::ZERO;
        }
        (net.links.typical_round_trip() * NOTICE_TRIPS + time_to_dial(net.vitals(successor), crowd)).min(LONGEST_NOTICE)
    }

    fn next_change(&mut self, net: &mut Net, group: &Group, crowd: usize) -> Option<Change> {
        let config = group.config();
        let voters = config.voters().count();
        if let Some(change) = votes::shed(net, group).or_else(|| votes::replace_unfit(net, group)) {
            return Some(change);
        }
        if let Some(change) = votes::share_out(net, group) {
            if crowd >= CROWD {
                (self.compare, self.handover_at) = (true, net.now);
            }
            // Eleven would become ten by a removal, which cannot be undone.
            let makes_eleven = voters > GROUP_SIZE && matches!(change, Change::Promote(_));
            return makes_eleven.then(|| self.drop_spare(net, group, crowd)).flatten().or(Some(change));
        }
        if let Some(change) = self.recruiter.admit(net, group) {
            return Some(change);
        }
        if voters > GROUP_SIZE {
            return self.drop_spare(net, group, crowd);
        }
        if let Some(change) = self.recruiter.drop_bystander(net, group) {
            return Some(change);
        }
        if !self.compare {
            return None;
        }
        let moved = config.members.iter().find(|member| net.has_moved(member.contact))?;
        Some(Change::Readdress(moved.id, net.freshen(moved.contact).addr))
    }

    fn drop_spare(&self, net: &Net, group: &Group, crowd: usize) -> Option<Change> {
        let serving = group.config().voters().filter(|voter| loss(net, group, voter).is_none()).count();
        if let Some(retiring) = self.retiring(net, group).filter(|_| serving > GROUP_SIZE) {
            return Some(Change::Remove(retiring));
        }
        let costs = self.costs(net, group, crowd);
        let mut voters: Vec<_> = group.config().voters().collect();
        voters.sort_by_key(|voter| costs.of(voter.contact.id));
        // A successor would not know whom a move is for.
        // And we may just have been handed the cell for a crowd whose offers have yet to find us.
        let is_new = crowd > 0 && group.reigning_since().is_some_and(|since| net.now - since < CROWD_ROUND);
        let may_go = crowd < CROWD && !self.recruiter.moving.is_under_way && !is_new;
        let spare = voters.drain(strong_seats(crowd)..).filter(|voter| may_go || voter.id != group.me());
        self.recruiter.least_needed(net, group, spare).map(Change::Remove)
    }

    fn retiring(&self, net: &Net, group: &Group) -> Option<MemberId> {
        let (peer, _) = self.strained.last_to_retire().filter(|&(_, asked)| net.now - asked < RECRUIT_SILENCE)?;
        group.config().on_peer(peer).map(|member| member.id)
    }
}

/// Whether the group is short of voters, and a handover would only give it to a line like ours.
fn would_set_back_a_repair(net: &Net, group: &Group) -> bool {
    group.config().voters().count() < GROUP_SIZE
        && !net.is_small_world()
        && !net.links.is_uplink_shared()
        && !group.config().voters().any(|voter| is_much_stronger(net, voter.contact.id))
}

/// One that is overrun may have sagged too, and be unable to get a probe out.
fn is_much_stronger(net: &Net, peer: PeerId) -> bool {
    let theirs = net.vitals(peer);
    !theirs.is_overrun() && theirs.uplink_kbit / MUCH_STRONGER >= net.vitals(net.me.id).uplink_kbit.max(1)
}

/// How many seats go by strength and place, not by distance from the key: a crowd's coordinator's, and its standbys'.
fn strong_seats(crowd: usize) -> usize {
    if crowd >= LARGE_CROWD { LARGE_CROWDS_SEATS } else { 2 * usize::from(crowd >= CROWD) }
}

/// What a handover must save, with so many players watching.
fn margin(watchers: usize) -> u32 {
    WORTH_A_HANDOVER.0 + watchers as u32 / WORTH_A_HANDOVER.1
}

/// Calling the players and taking what has piled up would overrun the next coordinator too, who would hand the cell on in its turn.
fn are_all_thin(net: &Net, group: &Group) -> bool {
    let ours = net.links.own_vitals().uplink_kbit;
    ours < THIN_KBIT
        && !net.links.is_uplink_shared()
        && group.config().voters().all(|voter| net.vitals(voter.contact.id).uplink_kbit < ours * 3 / 2)
}

/// Whether any successor would have as much reason to hand the cell on.
fn would_go_round(net: &Net, group: &Group, watchers: usize) -> bool {
    let is_new = group.reigning_since().is_some_and(|since| net.now - since < TERM_AMONG_THE_STRAINED);
    let is_at_ease =
        |it: &Member| net.standing(it.contact.id) == Standing::Up && !net.vitals(it.contact.id).is_strained();
    (is_new || watchers > SMALL_CELL) && are_all_thin(net, group) || is_new && !group.config().voters().any(is_at_ease)
}

fn empty_handover_gap(net: &Net, group: &Group) -> Duration {
    let best = group.config().voters().map(|it| net.vitals(it.contact.id).uplink_kbit).max().filter(|&kbit| kbit > 0);
    EMPTY_HANDOVER_GAP * EMPTY_HANDOVER_KBIT / best.map_or(EMPTY_HANDOVER_KBIT, |kbit| kbit.min(EMPTY_HANDOVER_KBIT))
}
