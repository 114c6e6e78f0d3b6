//! Whether a coordinator should hand its cell over, and to whom.

use std::time::Duration;

use group::{Group, Member};
use link::{Condition, Vitals};
use wire::{CellId, Contact, Index, PeerId, Reach, Time};

use super::score::{BUSY_KBIT, SMALL_CELL, error_ms};
use super::standby::time_to_dial;
use crate::coordinator::Coordinator;
use crate::env::Env;
use crate::host::membership::changes::Membership;
use crate::host::membership::leaving;
use crate::net::{Net, Peers};
use crate::sizes::{CROWD, ENDANGERED, LARGE_CROWD};

/// The events of a small cell at ordinary play. A livelier cell may be the load too, and more of its actions would meet the handover.
const SMALL_KBIT: u32 = 5;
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
/// A handover costs the players less than waiting this long for our disk or our processor.
const LONGEST_LAG: Duration = Duration::from_millis(200);
/// At the processor's limit, a crowd waits for turns that are only this late: a turn sends no more than 25 ms of the uplink's time.
const LATE_AT_THE_LIMIT: Duration = Duration::from_millis(25);
/// What a successor must save besides, in a cell without players. Its neighbours would have to find it and check it, and its first
/// visitor who stays has the scores compared again. So only an ocean or a forwarder is worth it.
const IDLE_MS: u32 = 60;
/// Between one peer's handovers of cells without players. Hundreds at once would strain each successor, who would hand them on.
const EMPTY_HANDOVER_GAP: Duration = Duration::from_millis(250);
/// That is for a successor with this line. Among thinner ones the handovers would be the strain that calls for more of them.
const EMPTY_HANDOVER_KBIT: u32 = 3_500;
/// Among voters that are kept waiting this long, a handover would fail, and gain nothing if it did not.
/// Unless it is a crowd that keeps us waiting.
const TOO_LATE_TO_HAND_OVER: Duration = Duration::from_millis(300);

pub(in crate::host) struct Leadership {
    pub(super) cell: CellId,
    /// It is time to see whether somebody else should coordinate.
    pub compare: bool,
    pub handover_at: Time,
    pub(super) crowd_round: Time,
    /// The last entry applied, while a later one is committed and waits for our own disk, and since when.
    disk_lag: Option<(Index, Time)>,
    /// What its players lose just now to our disk, our processor or a queue in our router, and would not lose to a successor's.
    pub(super) trouble_ms: u32,
    /// Its crowd waits for our processor, and should go at once.
    is_buried: bool,
    /// Until then, a crowd is taken to have been why the cell was handed to us.
    pub(super) chosen_until: Time,
    pub(super) is_chosen: bool,
    pub(super) is_full: bool,
    /// Whether our processor was short for the crowd at the last look.
    pub(super) lacked_processor: bool,
    /// Whom we have recruited in a rush, until it votes.
    pub(super) relief: Option<PeerId>,
    pub(super) is_rush: bool,
    /// The partners who have been told that a rush may be beginning, and when they may be told again.
    pub(super) forewarned: (Vec<PeerId>, Time),
    /// Those of a rush who wait.
    pub(super) travellers: usize,
    /// Our uplink at the last look.
    pub(super) uplink_kbit: u32,
    /// What the cell takes of it.
    pub(super) traffic_kbit: u32,
    /// The cell has no crowd and is heavy, and we reach some of its peers through forwarders.
    pub(super) needs_an_open_peer: bool,
    /// Those who are there now. A successor is chosen for the crowd to come, but has only these to dial.
    pub watchers: usize,
    /// Until then, the strain on this peer is taken to be the cell's own.
    pub(super) held_until: Time,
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
    /// `orphans` players have lost their coordinator, unless this was a handover. If they are a crowd, the members have long measured themselves,
    /// and whoever happened to win the election makes way for a better one at once.
    pub fn new(now: Time, cell: CellId, orphans: Option<usize>, hold_down: Duration) -> Self {
        let (chosen_until, orphans) = orphans.map_or((now + SETTLE_IN, 0), |orphans| (now, orphans));
        let (handover_at, crowd_round) = if orphans >= CROWD { (now, now) } else { (now + SETTLE_IN, Time(0)) };
        Self {
            cell,
            compare: false,
            handover_at,
            crowd_round,
            disk_lag: None,
            trouble_ms: 0,
            is_buried: false,
            chosen_until,
            is_chosen: false,
            is_full: false,
            lacked_processor: false,
            relief: None,
            is_rush: false,
            forewarned: Default::default(),
            travellers: 0,
            uplink_kbit: 0,
            traffic_kbit: 0,
            needs_an_open_peer: false,
            watchers: orphans,
            held_until: now + hold_down,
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
        let net = &env.net;
        self.is_full = coordinator.is_some_and(|it| it.is_full(net.now));
        let players = coordinator.into_iter().flat_map(|it| it.candidates()).map(|(it, _)| it.id);
        let mut others = players.chain(group.config().voters().map(|it| it.contact.id));
        // Unless a router is symmetric, a forwarder is only a detour round a queue or a death, and an open peer would fare no better.
        let is_symmetric = |it| net.vitals(it).reach == Reach::Symmetric;
        let is_forwarded = |it| !net.links.is_direct(it) && (is_symmetric(it) || is_symmetric(net.me.id));
        self.needs_an_open_peer = self.watchers < CROWD
            && net.links.own_vitals().reach != Reach::Open
            && self.is_the_load(net)
            && others.any(is_forwarded);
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
        let (disk_wait, wake) = self.mind_disk(net, group, crowd);
        self.is_buried = self.watchers >= CROWD && (self.is_outrun(net) || is_alone_in_being_late(net, group));
        let processor_wait = if self.is_buried { LONGEST_LAG } else { Duration::ZERO };
        self.trouble_ms = (disk_wait + processor_wait).as_millis() as u32 + self.upload_ms(members, net, group);
        let is_small =
            (1..=SMALL_CELL).contains(&watchers) && coordinator.is_some_and(|it| it.stream_kbit() <= SMALL_KBIT);
        let is_busy = is_small && net.links.own_vitals().busy_kbit() > BUSY_KBIT * 3 / 2;
        // A strained line is a reason not to wait, but sleeping cells go only as fast as the uplink allows. A crowd strains
        // any line when it moves, and is reviewed every second anyway.
        let may_be_crowd = crowd >= CROWD || coordinator.is_some_and(|it| it.is_surprised(net.now));
        let ours = net.links.own_vitals();
        // An idle cell is no part of our own queue, and its first visitor would have it handed on at once.
        let is_line_bad = match watchers {
            0 => {
                ours.uplink_kbit > 0
                    && Vitals { delay_ms: ours.foreign_delay_ms(), ..ours }.is_strained()
                    && !net.is_backed_up()
            }
            _ => ours.is_strained() || self.needs_an_open_peer,
        };
        let is_strained = is_line_bad && !may_be_crowd;
        // A pair first settles who votes, or the one who is to give up its vote would hand the cell straight back.
        let is_pair = group.config().voters().count() == 2;
        // And leavers are shed while the group needs them, since they will not wait for a coordinator that is at ease.
        let is_pressing = is_strained && watchers > 0 && !is_pair && !leaving::needs_leavers(net, group);
        if (is_pressing && group.is_established() || self.is_in_trouble(net)) && !group.is_handing_over() {
            // Before any change of the configuration, which would have to pass the same queue.
            let own_score = self.scores(members, net, group, crowd).own(is_busy);
            self.seek_relief(members, net, group, crowd, own_score);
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
        // Another successor would begin the notice again.
        if !is_due
            || group.has_given_notice()
            || crowd < CROWD && !is_strained && members.recruiter.coming(net, group).next().is_some()
        {
            return wake;
        }
        let scores = self.scores(members, net, group, crowd);
        let ours = net.links.own_vitals();
        let doubt = match watchers {
            _ if is_strained || crowd >= CROWD => 0,
            0 => IDLE_MS + error_ms(ours) + 2 * u32::from(ours.delay_ms),
            _ => members.doubt_ms(net.now) + error_ms(ours),
        };
        let own_score = scores.own(is_busy).saturating_sub(doubt);
        // A handover would only put off the coming of a recruit that is better still, so it must halve the score.
        let awaited = members.recruiter.coming(net, group).filter(|_| !is_strained).map(|it| scores.of(it));
        let awaited = awaited.map(|score| score + if crowd >= CROWD { 2 * self.margin(net) } else { 0 });
        let to_beat = awaited.fold(own_score, u32::min).max(own_score / 2);
        if crowd < CROWD || !self.had_better_hold_out(members, net, group) {
            self.seek_relief(members, net, group, crowd, to_beat);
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

    /// Whether the cell should go now, whatever else is under way.
    pub(super) fn is_in_trouble(&self, net: &Net) -> bool {
        self.trouble_ms > 0 || net.is_unfit(net.me.id)
    }

    /// Whether a crowd brings more datagrams than our processor has time for, however few entries we make.
    fn is_outrun(&self, net: &Net) -> bool {
        self.cannot_carry(net) && net.processor.has_waited(net.now, LONGEST_LAG)
    }

    /// How long players have waited for nothing but our disk, if that is too long, and when to look again.
    fn mind_disk(&mut self, net: &Net, group: &Group, crowd: usize) -> (Duration, Time) {
        let is_lagging = crowd > 0 && group.waits_for_own_disk() && !group.is_handing_over();
        self.disk_lag.take_if(|(applied, _)| !is_lagging || *applied != group.applied());
        if !is_lagging {
            return (Duration::ZERO, Time::NEVER);
        }
        let (_, since) = *self.disk_lag.get_or_insert((group.applied(), net.now));
        let due = since + LONGEST_LAG + net.slowness() + group.lateness(&Peers { net, crowd });
        if net.now < due { (Duration::ZERO, due) } else { (net.now - since, net.now + LONGEST_LAG) }
    }

    /// Hands over if somebody's score is the margin under `to_beat`.
    fn seek_relief(&self, members: &Membership, net: &mut Net, group: &mut Group, crowd: usize, to_beat: u32) {
        // Nobody would gain, and the next coordinator would begin the copies again with other recruits.
        let is_being_rescued = crowd == 0
            && group.config().voters().count() <= ENDANGERED
            && !net.is_small_world()
            && members.recruiter.coming(net, group).next().is_some();
        let is_late = |it: &&Member| net.links.lateness(net.now, it.contact.id) >= TOO_LATE_TO_HAND_OVER;
        let are_late = group.config().voters().filter(is_late).count() >= group.config().majority();
        let lacks_processor = crowd >= CROWD && net.site(net.me.id).computing_ms(crowd) > 0;
        if self.is_in_trouble(net) || !is_being_rescued && (!are_late || lacks_processor) {
            let margin = self.margin(net);
            self.hand_over(members, net, group, crowd, |score| score + margin < to_beat);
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
        let scores = self.scores(members, net, group, crowd);
        // Behind a full queue of our own, or with their answers unread, everybody seems to lag.
        let must_go = net.condition() != Condition::Well || net.links.own_vitals().is_strained() || self.is_buried;
        let lag = |voter: &Member| match group.keeps_up(net.now, voter.id) {
            true => Some(0),
            false => must_go.then_some(BEHIND_COST),
        };
        let fit = |voter: &&Member| voter.id != group.me() && leaving::can_succeed(net, group, voter);
        let is_sudden = crowd > 0 && net.links.own_vitals().is_overrun() || self.is_buried;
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
            .filter_map(|it| Some((scores.of(it.contact.id).saturating_add(lag(it)?), it.id, it.contact)))
            .min_by_key(|&(cost, voter, contact)| (cost.saturating_add(unready(contact)), voter));
        if let Some((_, voter, contact)) = best.filter(|&(cost, ..)| good_enough(cost)) {
            let (ours, theirs) = (net.links.own_vitals(), net.vitals(contact.id));
            let (watchers, own, score) = (self.watchers, scores.own(false), scores.of(contact.id));
            tracing::debug!(cell = self.cell.0, crowd, watchers, own, score, ?ours, ?theirs, "handing over");
            group.hand_over_after(net.now, voter, self.notice(net, contact.id, crowd.min(self.watchers)));
            // The successor waits for our last entry, and another's upload would not drain.
            if self.trouble_ms > 0 {
                net.links.stop_draining(net.now);
            }
            if self.watchers >= CROWD && net.processor.overdue(net.now) >= LATE_AT_THE_LIMIT {
                net.links.send_commits_now(net.now);
            }
        }
    }

    /// How long before a handover the players and the successor should begin to open sessions with each other.
    fn notice(&self, net: &Net, successor: PeerId, crowd: usize) -> Duration {
        let ours = net.links.own_vitals();
        // A crowd strains any line, and loses seconds to a successor that has yet to dial it.
        let is_overrun = if crowd < LARGE_CROWD { ours.is_strained() } else { ours.is_overrun() };
        // Among turns so long, the notice would run out unused.
        let waits_for_processor = crowd >= CROWD && net.processor.has_waited(net.now, LONGEST_LAG);
        if crowd == 0 || ours.condition != Condition::Well || is_overrun || self.trouble_ms > 0 || waits_for_processor {
            return Duration::ZERO;
        }
        (net.links.typical_round_trip() * NOTICE_TRIPS + time_to_dial(net.vitals(successor), crowd)).min(LONGEST_NOTICE)
    }
}

/// Whether we wait for our processor, and most voters have met no limit of theirs. In a reign's first seconds they may have yet
/// to find out, and the cell would only go from one to the next. `journal/a-starved-coordinator.md` has the measurements.
fn is_alone_in_being_late(net: &Net, group: &Group) -> bool {
    let has_time = |it: &&Member| net.vitals(it.contact.id).datagram_limit == 0;
    // One long lapse will do. It takes two to find the limit, and the next turn may be seconds away.
    let is_late = net.processor.has_waited(net.now, LATE_AT_THE_LIMIT) || net.processor.overdue(net.now) >= LONGEST_LAG;
    is_late
        && group.reigning_since().is_some_and(|since| net.now - since >= SETTLE_IN)
        && group.config().voters().filter(has_time).count() >= group.config().majority()
}

/// One that is overrun may have sagged too, and be unable to get a probe out.
pub(super) fn is_much_stronger(net: &Net, peer: PeerId) -> bool {
    let theirs = net.vitals(peer);
    !theirs.is_overrun() && theirs.uplink_kbit / MUCH_STRONGER >= net.vitals(net.me.id).uplink_kbit.max(1)
}

fn empty_handover_gap(net: &Net, group: &Group) -> Duration {
    let best = group.config().voters().map(|it| net.vitals(it.contact.id).uplink_kbit).max().filter(|&kbit| kbit > 0);
    EMPTY_HANDOVER_GAP * EMPTY_HANDOVER_KBIT / best.map_or(EMPTY_HANDOVER_KBIT, |kbit| kbit.min(EMPTY_HANDOVER_KBIT))
}
