//! Whether a coordinator should hand its cell over, and to whom.

use std::ops::Range;
use std::time::Duration;

use group::{Group, Member, Standing};
use link::{Condition, Vitals};
use wire::{CellId, Contact, Index, PeerId, Time};

use super::standby::time_to_dial;
use crate::coordinator::Coordinator;
use crate::env::Env;
use crate::host::membership::changes::Membership;
use crate::host::membership::leaving;
use crate::host::membership::strained::STRAINED_COST;
use crate::net::{Net, Peers, UNFIT_COST};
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
/// What it counts against a successor to a large crowd that it is a little behind. A weak one would cost more.
const BEHIND_COST: u32 = 50;
/// And that the players have no sessions with it, when there is no time to open any.
const UNREADY_COST: u32 = 50;
/// So many times another's uplink.
const MUCH_STRONGER: u32 = 3;
/// A coordinator does not hand over for the sake of speed within this long of its election or its last try.
const SETTLE_IN: Duration = Duration::from_secs(3);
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
/// A cell may overrun each voter's line in turn, and each handover begins its repair again. If it is still short of voters
/// this long after it first overran ours, we keep it. But not for ever, since there may be nobody to recruit.
const HOLD_FOR_REPAIR: Range<Duration> = Duration::from_secs(45)..Duration::from_secs(360);
/// A thinner line takes seconds over a busy cell's handover.
const THIN_KBIT: u32 = 1000;
/// Where every voter's line is strained, each keeps a cell for this long.
const TERM_AMONG_THE_STRAINED: Duration = Duration::from_secs(30);
/// And one that has been going from voter to voter, for this long.
const TERM_OF_A_RESTLESS_CELL: Duration = Duration::from_secs(20);

pub(in crate::host) struct Leadership {
    pub(super) cell: CellId,
    /// It is time to see whether somebody else should coordinate.
    pub compare: bool,
    pub handover_at: Time,
    pub(super) crowd_round: Time,
    /// The last entry applied, while a later one is committed and waits for our own disk, and since when.
    disk_lag: Option<(Index, Time)>,
    /// Whom we have recruited in a rush, until it votes.
    pub(super) relief: Option<PeerId>,
    pub(super) is_rush: bool,
    /// Those of a rush who wait.
    pub(super) travellers: usize,
    /// Our uplink at the last look.
    pub(super) uplink_kbit: u32,
    /// What the cell takes of it.
    traffic_kbit: u32,
    /// Those who are there now. A successor is chosen for the crowd to come, but has only these to dial.
    pub watchers: usize,
    /// When we first handed the cell over for want of uplink while it was short of voters. It outlasts the epoch.
    pub overrun_at: Option<Time>,
    pub follows_a_short_reign: bool,
}

/// What a look at our own line and disk has found.
#[derive(Clone, Copy)]
pub(in crate::host) struct Strain {
    /// This peer sends so much that it hands small cells on.
    is_busy: bool,
    /// Its line is a reason not to wait for the next comparison.
    is_strained: bool,
    has_traveller: bool,
    pub wake: Time,
}

impl Leadership {
    /// `orphans` players have lost their coordinator. If they are a crowd, the members have long measured themselves,
    /// and whoever happened to win the election makes way for a better one at once.
    pub fn new(now: Time, cell: CellId, orphans: usize, overrun_at: Option<Time>) -> Self {
        let (handover_at, crowd_round) = if orphans >= CROWD { (now, now) } else { (now + SETTLE_IN, Time(0)) };
        Self {
            cell,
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

    /// Takes note of the cell's players, and looks after them if they are a crowd.
    pub fn mind_players(
        &mut self,
        members: &mut Membership,
        env: &mut Env,
        group: &mut Group,
        coordinator: Option<&Coordinator>,
    ) {
        self.is_rush = coordinator.is_some_and(Coordinator::is_in_a_rush);
        self.travellers = coordinator.filter(|_| self.is_rush).map_or(0, |it| it.travellers().count());
        if self.travellers >= self.watchers / 2 {
            self.hand_to_relief(&env.net, group);
        }
        if let Some(coordinator) = coordinator {
            self.mind_crowd(members, env, group, coordinator);
        }
        (self.watchers, self.traffic_kbit) = coordinator.map_or((0, 0), |it| (it.crowd(), it.traffic_kbit(&env.net)));
    }

    /// Makes the handovers that cannot wait for a change of the configuration.
    pub fn mind_strain(
        &mut self,
        members: &Membership,
        net: &mut Net,
        group: &mut Group,
        coordinator: Option<&Coordinator>,
    ) -> Strain {
        let (watchers, crowd) = (self.watchers, coordinator.map_or(0, Coordinator::forecast));
        if net.is_unfit(net.me.id) && !group.is_handing_over() {
            self.hand_over(members, net, group, crowd, |cost| cost < UNFIT_COST);
        }
        let wake = self.mind_disk(members, net, group, crowd);
        let is_small =
            (1..=SMALL_CELL).contains(&watchers) && coordinator.is_some_and(|it| it.stream_kbit() <= SMALL_KBIT);
        let is_busy = is_small && net.links.own_vitals().busy_kbit() > BUSY_KBIT * 3 / 2;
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
            let own_cost = own_cost(members, net, group, crowd, is_busy);
            self.seek_relief(members, net, group, (watchers, crowd), own_cost);
        }
        if watchers >= CROWD {
            self.flee_an_upload(members, net, group, crowd);
        }
        // A player on a bad line needs seconds to find a new coordinator, which a few milliseconds' gain is not worth.
        let has_slow_watcher = || {
            let is_slow = |(it, _): (wire::Contact, _)| net.vitals(it.id).is_slow();
            crowd < CROWD && coordinator.is_some_and(|it| it.candidates().any(is_slow))
        };
        self.compare = self.compare && !has_slow_watcher();
        // Nor is it worth making a traveller begin again.
        let has_traveller = crowd < CROWD && coordinator.is_some_and(Coordinator::has_open_offers);
        Strain { is_busy, is_strained, has_traveller, wake }
    }

    /// Hands over to a better voter, if it is time to look for one. Returns when to look again.
    pub fn review(
        &mut self,
        members: &Membership,
        env: &mut Env,
        group: &mut Group,
        crowd: usize,
        strain: &Strain,
    ) -> Time {
        let (net, watchers, Strain { is_busy, is_strained, has_traveller, wake }) =
            (&mut env.net, self.watchers, *strain);
        if (self.compare || is_strained) && watchers == 0 && net.now < env.empty_handover_at {
            return env.empty_handover_at;
        }
        let is_due = is_strained || self.compare && net.now >= self.handover_at && !has_traveller;
        if !is_due || crowd < CROWD && !is_strained && members.recruiter.coming(net, group).next().is_some() {
            return wake;
        }
        let costs = members.costs(net, group, crowd);
        let doubt = if is_strained || crowd >= CROWD { 0 } else { members.doubt_ms(net.now) };
        let own_cost = own_cost(members, net, group, crowd, is_busy).saturating_sub(doubt);
        // A handover would only put off the coming of a recruit that is better still, so it must halve the cost.
        let awaited = members.recruiter.coming(net, group).filter(|_| !is_strained).map(|it| costs.of(it));
        let awaited = awaited.map(|cost| cost + if crowd >= CROWD { 2 * margin(watchers) } else { 0 });
        let to_beat = awaited.fold(own_cost, u32::min).max(own_cost / 2);
        if crowd < CROWD || !self.had_better_hold_out(members, net, group) {
            self.seek_relief(members, net, group, (watchers, crowd), to_beat);
        }
        self.compare = false;
        if group.is_handing_over() && watchers == 0 {
            env.empty_handover_at = net.now + empty_handover_gap(net, group);
        }
        if group.is_handing_over() {
            self.handover_at = net.now + SETTLE_IN;
        }
        wake
    }

    /// Hands over if players wait for nothing but our disk. Returns when to look again.
    fn mind_disk(&mut self, members: &Membership, net: &mut Net, group: &mut Group, crowd: usize) -> Time {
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
        self.hand_over(members, net, group, crowd, |cost| cost < STRAINED_COST);
        Time::NEVER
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
            && !net.links.is_uplink_shared()
            && net.links.own_vitals().is_strained()
            && group.reigning_since().is_some_and(|since| net.now - since < TERM_OF_A_RESTLESS_CELL)
            && !group.config().voters().any(|voter| is_much_stronger(net, voter.contact.id))
    }

    /// Hands over if somebody's cost is well under `to_beat`.
    fn seek_relief(
        &mut self,
        members: &Membership,
        net: &mut Net,
        group: &mut Group,
        (watchers, crowd): (usize, usize),
        to_beat: u32,
    ) {
        if crowd < CROWD && (self.would_strain_any(net, group) || would_go_round(net, group, watchers)) {
            return;
        }
        if crowd < CROWD && watchers > SMALL_CELL && self.is_going_round(net, group) {
            return;
        }
        // Nobody would gain, and the next coordinator would begin the copies again with other recruits.
        let is_endangered = group.config().voters().count() <= ENDANGERED;
        if crowd == 0 && is_endangered && !net.is_small_world() && members.recruiter.coming(net, group).next().is_some()
        {
            return;
        }
        self.overrun_at.take_if(|at| net.now - *at >= HOLD_FOR_REPAIR.end);
        let is_due = self.overrun_at.is_some_and(|at| HOLD_FOR_REPAIR.contains(&(net.now - at)));
        let sets_back = watchers > SMALL_CELL && would_set_back_a_repair(net, group);
        if group.lateness(&Peers { net, crowd }) < TOO_LATE_TO_HAND_OVER && !(sets_back && is_due) {
            // An election is two writes in series, in which nothing is saved.
            let for_disks = net.links.typical_sync().saturating_sub(QUICK_SYNC).as_millis() as u32 / 2;
            self.hand_over(members, net, group, crowd, |cost| cost + margin(watchers) + for_disks < to_beat);
            if sets_back && group.is_handing_over() && net.links.own_vitals().is_strained() {
                self.overrun_at.get_or_insert(net.now);
            }
        }
    }

    pub fn hand_over(
        &self,
        members: &Membership,
        net: &mut Net,
        group: &mut Group,
        crowd: usize,
        good_enough: impl Fn(u32) -> bool,
    ) {
        let costs = members.costs(net, group, crowd);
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
            if members.strained.has(net.now, peer) {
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
}

fn own_cost(members: &Membership, net: &Net, group: &Group, crowd: usize, is_busy: bool) -> u32 {
    members.costs(net, group, crowd).of(net.me.id) + BUSY_COST * u32::from(is_busy)
}

/// Whether the group is short of voters, and a handover would only give it to a line like ours.
fn would_set_back_a_repair(net: &Net, group: &Group) -> bool {
    group.config().voters().count() < GROUP_SIZE
        && !net.is_small_world()
        && !net.links.is_uplink_shared()
        && !group.config().voters().any(|voter| is_much_stronger(net, voter.contact.id))
}

/// One that is overrun may have sagged too, and be unable to get a probe out.
pub(super) fn is_much_stronger(net: &Net, peer: PeerId) -> bool {
    let theirs = net.vitals(peer);
    !theirs.is_overrun() && theirs.uplink_kbit / MUCH_STRONGER >= net.vitals(net.me.id).uplink_kbit.max(1)
}

/// What a handover must save, with so many players watching.
pub(super) fn margin(watchers: usize) -> u32 {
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
