//! A coordinator's care for its group, asleep or awake: notice, shed, recruit, copy, promote, and hand over.
//!
//! A member that seems dead is shed at once, before any copy is made. That lowers the majority, so a group survives a
//! long run of deaths as long as they are noticed one by one. A recruit copies the cell's chunks before it is admitted,
//! so a recruit that dies while copying costs the group nothing. [`votes`] says who is shed, and who promoted.

use std::time::Duration;

use group::{Change, Group, Liveness, Member, Standing};
use link::Condition;
use overlay::{Key, LookupId};
use wire::{CellId, Contact, Epoch, MemberId, PeerId, Tick, Time};

use super::strained::{STRAINED_COST, Strained};
use super::votes::{self, loss};
use crate::coordinator::Coordinator;
use crate::env::{Env, Net, Peers, Quest};
use crate::message::{Message, OfferTalk, SeatTalk};
use crate::sizes::{CROWD, ENDANGERED, GROUP_SIZE, NEEDS_AN_HEIR, NEIGHBOURHOOD, THRONG};

/// The candidates have just answered a lookup, so their connections are open.
const CANVASS: Duration = Duration::from_millis(400);
/// After a search that found nobody. It doubles, up to the limit.
const SEARCH_AGAIN: Duration = Duration::from_millis(500);
const SLOWEST_SEARCH: Duration = Duration::from_secs(8);
/// Lookups for recruits that one peer has under way, and for groups in danger. One death may leave it a hundred groups to
/// mend, and so many queries would wait for the uplink until they were overdue, and be repeated.
const LOOKUPS_AT_ONCE: (usize, usize) = (8, 16);
const NEXT_TURN: Duration = Duration::from_millis(100);
const INVITE_AGAIN: Duration = Duration::from_secs(3);
/// A recruit that has not answered for this long, or has not finished in this long, is given up.
const RECRUIT_SILENCE: Duration = Duration::from_secs(7);
const RECRUIT_PATIENCE: Duration = Duration::from_secs(180);
/// A lookup for the cell ends at the closest twenty peers. With this many members among them it cannot miss.
const MEMBERS_NEAR_KEY: usize = 4;
/// The routing table shows drift only to a coordinator near the key, so a lookup checks every so many rounds too.
const ROUNDS_BETWEEN_LOOKUPS: u32 = 30;
/// A better placed voter takes over if it would save this many milliseconds, which is more than its figures waver by,
/// and one more for every so many players who would have to find it.
const WORTH_A_HANDOVER: (u32, u32) = (6, 30);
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
/// A throng keeps this many strong voters, since the next may go before the last has been replaced.
const THRONGS_SEATS: usize = 4;
/// What it counts against a successor to a throng that it is a little behind. A weak one would cost more.
const BEHIND_COST: u32 = 50;
/// So many times another's uplink.
const MUCH_STRONGER: u32 = 3;
/// When a crowd forms, the members measure their uplinks again. For this long their figures are not to be trusted.
const REGAUGING: Duration = Duration::from_secs(4);
/// How often a crowd's coordinator looks for a better one.
const CROWD_ROUND: Duration = Duration::from_secs(1);
/// A coordinator does not hand over for the sake of speed within this long of its election or its last try.
const SETTLE_IN: Duration = Duration::from_secs(3);
/// Between one peer's handovers of cells without players. Hundreds at once would strain each successor, who would hand them on.
const EMPTY_HANDOVER_GAP: Duration = Duration::from_millis(250);
/// Among voters that are kept waiting this long, a handover would fail, and gain nothing if it did not.
const TOO_LATE_TO_HAND_OVER: Duration = Duration::from_millis(300);

pub(super) struct Keeper {
    cell: CellId,
    pub epoch: Epoch,
    search: Search,
    fruitless: u32,
    recruits: Vec<Recruit>,
    /// Whether to take a recruit beyond a whole group, because too few members are near the key.
    drifted: bool,
    /// Members that have lately said that they are at their owners' limits.
    pub strained: Strained,
    /// How far a lookup reached, by our own neighbourhood, when we last suspected that the world had outgrown the group.
    reach_checked: u64,
    rounds: u32,
    /// It is time to see whether somebody else should coordinate.
    compare: bool,
    handover_at: Time,
    crowd_round: Time,
    /// Our uplink at the last look.
    uplink_kbit: u32,
}

enum Search {
    NotBefore(Time),
    Looking(LookupId),
    Canvassing { until: Time, unanswered: Vec<PeerId>, willing: Vec<(u32, Contact)> },
}

struct Recruit {
    contact: Contact,
    since: Time,
    heard: Time,
    invite_at: Time,
    /// Once it has every chunk.
    seat: Option<MemberId>,
}

impl Keeper {
    /// `orphans` players have lost their coordinator. If they are a crowd, the members have long measured themselves,
    /// and whoever happened to win the election makes way for a better one at once.
    pub fn new(now: Time, cell: CellId, epoch: Epoch, orphans: usize) -> Self {
        let (handover_at, crowd_round) = if orphans >= CROWD { (now, now) } else { (now + SETTLE_IN, Time(0)) };
        let (search, recruits) = (Search::NotBefore(now), Vec::new());
        Self {
            cell,
            epoch,
            search,
            fruitless: 0,
            recruits,
            drifted: false,
            strained: Strained::default(),
            reach_checked: u64::MAX,
            rounds: 0,
            compare: false,
            handover_at,
            crowd_round,
            uplink_kbit: 0,
        }
    }

    pub fn disband(self, env: &mut Env) {
        self.recruits.iter().for_each(|recruit| env.net.release(recruit.contact.id));
        if let Search::Looking(lookup) = self.search {
            env.net.end_lookup(lookup);
        }
    }

    pub fn has_recruit(&self, peer: PeerId) -> bool {
        self.recruits.iter().any(|recruit| recruit.contact.id == peer)
    }

    /// New peers have appeared, so a search that found nobody may now succeed.
    pub fn hurry(&mut self, now: Time) {
        if let Search::NotBefore(time) = &mut self.search {
            *time = now;
        }
        self.fruitless = self.fruitless.min(1);
    }

    pub fn compare_now(&mut self) {
        self.compare = true;
    }

    /// The slow round: is the group still near its key, and its coordinator the best there is?
    pub fn look_in(&mut self, env: &mut Env, group: &Group) {
        let net = &mut env.net;
        (self.compare, self.rounds) = (true, self.rounds + 1);
        if !self.recruits.is_empty()
            || !matches!(self.search, Search::NotBefore(_))
            || group.roster().members.len() != GROUP_SIZE
            || !may_look(net, group)
        {
            return;
        }
        let closest = net.overlay.closest(net.key(self.cell), overlay::CLOSEST);
        let due = self.rounds.is_multiple_of(ROUNDS_BETWEEN_LOOKUPS) || self.may_be_outgrown(net, group);
        if due || self.has_drifted(net, group, &closest) {
            self.search = Search::Looking(net.look_up(Quest::Recruits(self.cell)));
        }
    }

    /// Recruits the best of a crowd, if it would make a better coordinator than any voter, or a better heir than any other.
    fn mind_crowd(&mut self, env: &mut Env, group: &Group, coordinator: &Coordinator) {
        let net = &mut env.net;
        if coordinator.forecast() < CROWD {
            return;
        }
        // What has slowed our line may have slowed the followers' too. They hear of it, and measure theirs.
        let uplink_kbit = net.links.own_vitals().uplink_kbit;
        if uplink_kbit < std::mem::replace(&mut self.uplink_kbit, uplink_kbit) / 2 {
            self.handover_at = net.now + CROWD_ROUND;
        }
        if net.now < self.crowd_round {
            return;
        }
        if net.now - self.crowd_round > REGAUGING {
            self.handover_at = net.now + REGAUGING;
        }
        (self.compare, self.crowd_round) = (true, net.now + CROWD_ROUND);
        if group.roster().members.len() + self.recruits.len() > GROUP_SIZE || !group.can_change() {
            return;
        }
        let peers = Peers { net, crowd: coordinator.forecast() };
        let voters = group.roster().voters().map(|voter| voter.contact.id);
        let trusted = voters.filter(|&voter| voter == net.me.id || net.now >= self.handover_at);
        let mut rivals: Vec<_> = trusted.chain(self.coming(net, group)).map(|peer| peers.cost(peer)).collect();
        rivals.sort_unstable();
        // Finding an heir is for whoever will stay.
        let stays = rivals.first().is_some_and(|best| peers.cost(net.me.id) <= best + margin(coordinator.crowd()));
        rivals.truncate(if stays { strong_seats(coordinator.forecast()) } else { 1 });
        let to_beat = rivals.last().copied().unwrap_or(0);
        let outsiders = coordinator.candidates().filter(|(contact, _)| self.is_eligible(net, group, *contact));
        // What it said on entering may be out of date, and it will keep or lose its seat by what the links say.
        let costed = outsiders.map(|(it, vitals)| (peers.cost_of(net.links.vitals(it.id).unwrap_or(vitals)), it));
        let best = costed.min_by_key(|(cost, contact)| (*cost, contact.id));
        if let Some((_, contact)) = best.filter(|(cost, _)| cost + margin(coordinator.crowd()) + WORTH_A_SEAT < to_beat)
        {
            self.recruit(net, contact);
        }
    }

    /// Peers lie about as densely round the cell's key as round our own, which we know well. It is only a guess, so it
    /// is true again only when the world has grown further.
    fn may_be_outgrown(&mut self, net: &Net, group: &Group) -> bool {
        let own = Key::of_peer(net.me.id);
        let neighbours = net.overlay.closest(own, overlay::CLOSEST);
        let Some(edge) = neighbours.get(overlay::CLOSEST - 1) else { return false };
        let reach = own.distance(Key::of_peer(edge.id)).0;
        let near = group.roster().members.iter().filter(|member| self.distance(net, member.contact.id).0 <= reach);
        let suspect = near.count() < MEMBERS_NEAR_KEY && reach < self.reach_checked - self.reach_checked / 8;
        if suspect {
            self.reach_checked = reach;
        }
        suspect
    }

    /// Whether too many of `closest`, which are in order and do not include us, are nearer than our members.
    fn has_drifted(&self, net: &Net, group: &Group, closest: &[Contact]) -> bool {
        let Some(edge) = closest.get(overlay::CLOSEST - 1).map(|contact| self.distance(net, contact.id)) else {
            return false;
        };
        group.roster().members.iter().filter(|member| self.distance(net, member.contact.id) <= edge).count()
            < MEMBERS_NEAR_KEY
    }

    fn distance(&self, net: &Net, peer: PeerId) -> overlay::Distance {
        net.key(self.cell).distance(Key::of_peer(peer))
    }

    pub fn on_found(&mut self, env: &mut Env, group: &Group, lookup: LookupId, closest: &[Contact]) {
        if matches!(self.search, Search::Looking(ours) if ours == lookup) {
            self.canvass(&mut env.net, group, closest);
        }
    }

    fn canvass(&mut self, net: &mut Net, group: &Group, closest: &[Contact]) {
        self.drifted = self.has_drifted(net, group, closest);
        self.search = Search::NotBefore(net.now);
        if self.vacancies(net, group) == 0 {
            return;
        }
        let outsider = |contact: &&Contact| self.is_eligible(net, group, **contact);
        // The neighbourhood widens if nobody in it will serve.
        let width = if self.fruitless > 0 { closest.len() } else { NEIGHBOURHOOD };
        let candidates: Vec<_> = closest.iter().take(width).filter(outsider).collect();
        let sample = group.checkpoint().chunks.to_vec().first().map(|chunk| chunk.hash);
        let voters = group.roster().voters().count();
        for candidate in &candidates {
            net.send(candidate, Message::Seat(self.cell, SeatTalk::Canvass { sample, voters }));
        }
        let unanswered = candidates.iter().map(|candidate| candidate.id).collect();
        self.search = Search::Canvassing { until: net.now + CANVASS, unanswered, willing: Vec::new() };
    }

    pub fn on_offer(&mut self, env: &mut Env, from: Contact, offer: OfferTalk) {
        let now = env.net.now;
        self.strained.hear(now, from.id, &offer);
        // One that had to give up an old replica first.
        if env.net.is_small_world()
            && matches!((&self.search, &offer), (Search::NotBefore(_), OfferTalk::Willing { .. }))
        {
            self.hurry(now);
        }
        if let Search::Canvassing { unanswered, willing, .. } = &mut self.search
            && let Some(at) = unanswered.iter().position(|&candidate| candidate == from.id)
        {
            unanswered.swap_remove(at);
            if let OfferTalk::Willing { burden } = offer {
                willing.push((burden, from));
            }
        }
        let Some(at) = self.recruits.iter().position(|recruit| recruit.contact.id == from.id) else { return };
        self.recruits[at].heard = now;
        match offer {
            OfferTalk::Ready(seat) => self.recruits[at].seat = Some(seat),
            OfferTalk::Unwilling => env.net.release(self.recruits.remove(at).contact.id),
            _ => {}
        }
    }

    /// Takes the next step, and returns when there may be another without anything else happening.
    pub fn tend(&mut self, env: &mut Env, group: &mut Group, tick: Tick, coordinator: Option<&Coordinator>) -> Time {
        coordinator.inspect(|coordinator| self.mind_crowd(env, group, coordinator));
        let (watchers, crowd) = coordinator.map_or((0, 0), |it| (it.crowd(), it.forecast()));
        let net = &mut env.net;
        if net.condition() != Condition::Well {
            if group.roster().voters().count() == 1 {
                votes::share_out(net, group).into_iter().for_each(|successor| _ = group.change(successor));
            }
            self.hand_over(net, group, crowd, |_| true);
            return Time::NEVER;
        }
        let is_small =
            (1..=SMALL_CELL).contains(&watchers) && coordinator.is_some_and(|it| it.stream_kbit() <= SMALL_KBIT);
        let is_busy = is_small && net.links.own_vitals().busy_kbit() > BUSY_KBIT * 3 / 2;
        let own_cost = Peers { net, crowd }.cost(net.me.id) + BUSY_COST * u32::from(is_busy);
        // A strained line is a reason not to wait, but sleeping cells go only as fast as the uplink allows. A crowd strains
        // any line when it moves, and is reviewed every second anyway.
        let is_strained =
            net.links.own_vitals().is_strained() && crowd < CROWD && (watchers > 0 || !net.is_backed_up());
        let mut wake = Time::NEVER;
        if group.can_change() && !group.is_handing_over() {
            match self.next_change(net, group, crowd) {
                Some(change) if change.unseats(group.me()) => self.hand_over(net, group, crowd, |_| true),
                Some(change @ Change::Remove(_)) => {
                    // Peers that had no room for us may have some for a group in more danger.
                    self.hurry(net.now);
                    group.change(change);
                }
                Some(change) => _ = group.change(change),
                None if (self.compare || is_strained) && watchers == 0 && net.now < env.empty_handover_at => {
                    wake = env.empty_handover_at
                }
                None if (is_strained || self.compare && net.now >= self.handover_at)
                    && group.lateness(&Peers { net, crowd }) < TOO_LATE_TO_HAND_OVER
                    && (crowd >= CROWD || is_strained || self.coming(net, group).next().is_none()) =>
                {
                    // A handover would only put off the coming of a recruit that is better still, so it must halve the cost.
                    let awaited =
                        self.coming(net, group).filter(|_| !is_strained).map(|it| Peers { net, crowd }.cost(it));
                    let to_beat = awaited.fold(own_cost, u32::min).max(own_cost / 2);
                    self.hand_over(net, group, crowd, |cost| cost + margin(watchers) < to_beat);
                    self.compare = false;
                    if group.is_handing_over() && watchers == 0 {
                        env.empty_handover_at = net.now + EMPTY_HANDOVER_GAP;
                    }
                    if group.is_handing_over() {
                        self.handover_at = net.now + SETTLE_IN;
                    }
                }
                None => {}
            }
        }
        let search = self.search(net, group);
        wake.min(search).min(self.tend_recruits(net, group, tick))
    }

    /// Whether a crowd is about to get a coordinator with several times our uplink.
    pub fn expects_relief(&self, net: &Net, group: &Group) -> bool {
        let uplink = |peer| net.vitals(peer).uplink_kbit;
        self.coming(net, group).any(|peer| uplink(peer) / MUCH_STRONGER >= uplink(net.me.id).max(1))
    }

    /// Those on their way to a vote.
    fn coming(&self, net: &Net, group: &Group) -> impl Iterator<Item = PeerId> {
        let learners = group.roster().members.iter().filter(|member| !member.voter).map(|member| member.contact.id);
        let learners = learners.filter(|learner| net.standing(*learner) != Standing::Down);
        self.recruits.iter().map(|recruit| recruit.contact.id).chain(learners)
    }

    fn is_outsider(&self, group: &Group, peer: PeerId) -> bool {
        group.roster().on_peer(peer).is_none() && !self.has_recruit(peer)
    }

    pub fn hand_over(&self, net: &mut Net, group: &mut Group, crowd: usize, good_enough: impl Fn(u32) -> bool) {
        let peers = Peers { net, crowd };
        let must_go = crowd >= THRONG && net.condition() != Condition::Well;
        let lag = |voter: &Member| match group.keeps_up(net.now, voter.id) {
            true => Some(0),
            false => must_go.then_some(BEHIND_COST),
        };
        let fit = |voter: &&Member| voter.id != group.me() && net.standing(voter.contact.id) == Standing::Up;
        let is_busy = |peer| crowd <= SMALL_CELL && net.vitals(peer).busy_kbit() > BUSY_KBIT;
        // One at its owner's limit would only hand it on again.
        let cost = |peer| {
            if self.strained.has(net.now, peer) {
                STRAINED_COST
            } else {
                peers.cost(peer) + BUSY_COST * u32::from(is_busy(peer))
            }
        };
        let best = group
            .roster()
            .voters()
            .filter(fit)
            .filter_map(|it| Some((cost(it.contact.id).saturating_add(lag(it)?), it.id, it.contact)))
            .min_by_key(|&(cost, voter, _)| (cost, voter));
        if let Some((_, voter, contact)) = best.filter(|&(cost, ..)| good_enough(cost)) {
            let (ours, theirs) = (net.links.own_vitals(), net.vitals(contact.id));
            tracing::debug!(cell = self.cell.0, crowd, ?ours, ?theirs, "handing over");
            net.links.ask_vitals(net.now, contact.id);
            group.hand_over(net.now, voter);
        }
    }

    fn next_change(&mut self, net: &mut Net, group: &Group, crowd: usize) -> Option<Change> {
        let roster = group.roster();
        let voters = roster.voters().count();
        let serving = roster.voters().filter(|voter| loss(net, group, voter).is_none()).count();
        if let Some(change) = votes::shed(net, group) {
            return Some(change);
        }
        if let Some(change) = votes::share_out(net, group) {
            if crowd >= CROWD {
                (self.compare, self.handover_at) = (true, net.now);
            }
            return Some(change);
        }
        if let Some(at) = self.recruits.iter().position(|recruit| recruit.seat.is_some()) {
            let recruit = self.recruits.remove(at);
            net.release(recruit.contact.id);
            self.drifted = false;
            return recruit.seat.map(|seat| Change::Admit(seat, recruit.contact));
        }
        if let Some(retiring) = self.retiring(net, group).filter(|_| serving > GROUP_SIZE) {
            return Some(Change::Remove(retiring));
        }
        if voters > GROUP_SIZE {
            let peers = Peers { net, crowd };
            let mut voters: Vec<_> = roster.voters().collect();
            voters.sort_by_key(|voter| peers.cost(voter.contact.id));
            return voters[strong_seats(crowd)..]
                .iter()
                .filter(|voter| crowd < CROWD || voter.id != group.me())
                .max_by_key(|voter| self.distance(net, voter.contact.id))
                .map(|voter| Change::Remove(voter.id));
        }
        if !self.compare {
            return None;
        }
        let moved = roster.members.iter().find(|member| net.has_moved(member.contact))?;
        Some(Change::Readdress(moved.id, net.freshen(moved.contact).addr))
    }

    fn retiring(&self, net: &Net, group: &Group) -> Option<MemberId> {
        let (peer, _) = self.strained.last_to_retire().filter(|&(_, asked)| net.now - asked < RECRUIT_SILENCE)?;
        group.roster().on_peer(peer).map(|member| member.id)
    }

    fn vacancies(&self, net: &Net, group: &Group) -> usize {
        let serving = group.roster().members.iter().filter(|member| loss(net, group, member).is_none()).count();
        let admitted = usize::from(!group.can_change() && group.is_admitting());
        (GROUP_SIZE + usize::from(self.drifted || self.retiring(net, group).is_some()))
            .saturating_sub(serving + admitted + self.recruits.len())
    }

    fn search(&mut self, net: &mut Net, group: &Group) -> Time {
        let vacancies = self.vacancies(net, group);
        match &mut self.search {
            Search::NotBefore(_) if vacancies == 0 => return Time::NEVER,
            Search::NotBefore(time) if net.now < *time => return *time,
            Search::Canvassing { until, unanswered, .. } if net.now < *until && !unanswered.is_empty() => {
                return *until;
            }
            Search::Looking(_) => return Time::NEVER,
            Search::NotBefore(time) if !may_look(net, group) => {
                *time = net.now + NEXT_TURN;
                return *time;
            }
            Search::NotBefore(_) => {
                // In a world no bigger than the group there is nobody to look for, until somebody joins.
                let known =
                    net.overlay.closest(net.key(self.cell), group.roster().members.len() + self.recruits.len() + 1);
                let has_outsider = known.iter().any(|contact| self.is_outsider(group, contact.id));
                // A lookup would find nobody else, and would wait for all who have left.
                if has_outsider && net.is_small_world() {
                    self.canvass(net, group, &net.overlay.closest(net.key(self.cell), GROUP_SIZE));
                    return net.now + CANVASS;
                }
                if has_outsider {
                    self.search = Search::Looking(net.look_up(Quest::Recruits(self.cell)));
                    return Time::NEVER;
                }
            }
            Search::Canvassing { willing, .. } => {
                let mut willing = std::mem::take(willing);
                willing.sort_by_key(|&(burden, contact)| (burden, contact.id));
                let wanted = self.recruits.len() + vacancies;
                for (_, contact) in willing {
                    if self.recruits.len() < wanted && self.is_eligible(net, group, contact) {
                        self.recruit(net, contact);
                    }
                }
                if self.recruits.len() >= wanted {
                    (self.search, self.fruitless) = (Search::NotBefore(net.now + SEARCH_AGAIN), 0);
                    return Time::NEVER;
                }
            }
        }
        let again = net.now + (SEARCH_AGAIN * 2u32.pow(self.fruitless.min(5))).min(SLOWEST_SEARCH);
        (self.search, self.fruitless) = (Search::NotBefore(again), self.fruitless + 1);
        again
    }

    /// Whether this peer is new to the group, and the world's rule lets it in beside the members and recruits.
    fn is_eligible(&self, net: &Net, group: &Group, contact: Contact) -> bool {
        let members = group.roster().members.iter().map(|member| net.freshen(member.contact));
        let recruits = self.recruits.iter().map(|recruit| recruit.contact);
        self.is_outsider(group, contact.id)
            && net.world.admission.has_room(net.freshen(contact), members.chain(recruits))
    }

    fn recruit(&mut self, net: &mut Net, contact: Contact) {
        tracing::debug!(cell = self.cell.0, vitals = ?net.vitals(contact.id), "recruiting");
        net.hold(contact);
        self.recruits.push(Recruit { contact, since: net.now, heard: net.now, invite_at: net.now, seat: None });
    }

    fn tend_recruits(&mut self, net: &mut Net, group: &Group, tick: Tick) -> Time {
        let now = net.now;
        let before = self.recruits.len();
        self.recruits.retain_mut(|recruit| {
            let lost = net.standing(recruit.contact.id) == Standing::Down
                || net.vitals(recruit.contact.id).condition == Condition::Leaving
                || now - recruit.heard >= RECRUIT_SILENCE
                || now - recruit.since >= RECRUIT_PATIENCE;
            if lost {
                tracing::debug!(cell = self.cell.0, silent = ?(now - recruit.heard), "gave up a recruit");
                net.release(recruit.contact.id);
            } else if now >= recruit.invite_at {
                recruit.invite_at = now + INVITE_AGAIN;
                let voters = net.hint_of(group).voters;
                let invite = SeatTalk::Invite { chunks: group.checkpoint().chunks.to_vec(), voters, tick };
                net.send(&recruit.contact, Message::Seat(self.cell, invite));
            }
            !lost
        });
        let replace = if self.recruits.len() < before { now } else { Time::NEVER };
        self.recruits.iter().map(|recruit| recruit.invite_at).fold(replace, Time::min)
    }
}

fn may_look(net: &Net, group: &Group) -> bool {
    let under_way = net.quests.values().filter(|quest| matches!(quest, Quest::Recruits(_))).count();
    let endangered = group.voters_up(&Peers { net, crowd: 0 }) <= ENDANGERED;
    under_way == 0 || under_way < if endangered { LOOKUPS_AT_ONCE.1 } else { LOOKUPS_AT_ONCE.0 } && !net.is_backed_up()
}

/// How many seats go by strength and place, not by distance from the key: a crowd's coordinator's, and its heirs'.
fn strong_seats(crowd: usize) -> usize {
    if crowd >= THRONG { THRONGS_SEATS } else { usize::from(crowd >= CROWD) + usize::from(crowd >= NEEDS_AN_HEIR) }
}

/// What a handover must save, with so many players watching.
fn margin(watchers: usize) -> u32 {
    WORTH_A_HANDOVER.0 + watchers as u32 / WORTH_A_HANDOVER.1
}
