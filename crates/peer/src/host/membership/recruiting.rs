//! Filling a group's empty seats: look up the peers near the cell's key, poll them, invite the best, and admit each once
//! it has the cell's chunks.
//!
//! A recruit copies before it is admitted, so one that dies while copying costs the group nothing. [`crate::placement`] says who
//! is best. A whole group that has drifted from its key, or could be better spread or nearer its players, takes a tenth member and then drops one.

use std::time::Duration;

use group::{Change, Group, Member, Standing};
use overlay::{Key, LookupId};
use wire::{CellId, Contact, MemberId, PeerId, Provider, Tick, Time};

use super::housemates::{self, peers_at_hand};
use super::moving::Moving;
use super::offers::WITHOUT_CHUNKS;
use super::votes::{electorate, loss};
use crate::message::{Message, OfferTalk, SeatTalk};
use crate::net::age::is_sidelined;
use crate::net::{Net, Peers, Quest};
use crate::placement::{Candidate, Excess, PROVIDER_QUOTA, Spread, WIDER_NEIGHBOURHOOD};
use crate::sizes::{AWAITED, ENDANGERED, GROUP_SIZE, NEIGHBOURHOOD};

/// For candidates whose connections are open.
const CANDIDATE_POLL: Duration = Duration::from_millis(400);
/// After a search that found nobody. It doubles, up to the limit.
const SEARCH_AGAIN: Duration = Duration::from_millis(500);
const SLOWEST_SEARCH: Duration = Duration::from_secs(8);
/// Lookups for recruits that one peer has under way, and for groups in danger. One death may leave it a hundred groups to
/// mend, and so many queries would wait for the uplink until they were overdue, and be repeated.
const LOOKUPS_AT_ONCE: (usize, usize) = (8, 16);
/// The pauses between so many searches come to seven seconds.
const TRIES_FOR_A_BUSY_PEER: u32 = 4;
const NEXT_TURN: Duration = Duration::from_millis(100);
const STARVED_AGAIN: Duration = Duration::from_secs(2);
const INVITE_AGAIN: Duration = Duration::from_secs(3);
/// A recruit that lacks chunks has asked for one by then.
const FIRST_REQUEST_WITHIN: Duration = Duration::from_secs(2);
/// A recruit that has not answered for this long, or has not finished in this long, is given up.
pub(super) const RECRUIT_SILENCE: Duration = Duration::from_secs(7);
const RECRUIT_PATIENCE: Duration = Duration::from_secs(180);
/// Eight weak holders send this much before a snapshot would be sent again.
const SOON_COPIED: u64 = 4 << 20;
/// A lookup for the cell ends at the closest twenty peers. With this many members among them it cannot miss.
const MEMBERS_NEAR_KEY: usize = 4;
/// The routing table shows drift only to a coordinator near the key, so a lookup checks every so many rounds too.
const ROUNDS_BETWEEN_LOOKUPS: u32 = 30;

pub(in crate::host) struct Recruiter {
    cell: CellId,
    search: Search,
    fruitless: u32,
    /// Peers have appeared since the search began.
    is_outdated: bool,
    recruits: Vec<Recruit>,
    /// The latest who were invited for a crowd's sake. One that has no room, or does not answer, would be the best again.
    tried_for_crowd: Vec<PeerId>,
    /// Why to take a recruit beyond a whole group.
    swap: Option<Swap>,
    /// A member that has asked to be replaced.
    retiring: Option<MemberId>,
    /// How far a lookup reached, by our own neighbourhood, when we last suspected that the world had outgrown the group.
    reach_checked: u64,
    rounds: u32,
    may_spread: bool,
    /// An outsider has just been taken in. If votes are still withheld, the next is sought without waiting for the slow round.
    has_spread: bool,
    /// How far from the key the last lookup ended.
    edge: Option<overlay::Distance>,
    pub(super) moving: Moving,
    /// Play takes most of a thin line. What it leaves is more than the log grows by for one learner, but not for several.
    pub(super) admits_in_turn: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Swap {
    /// Too few members are near the key.
    Drift,
    /// A failure domain is over its quota, and somebody outside it is at hand.
    Spread,
}

enum Search {
    NotBefore(Time),
    Looking(LookupId),
    Polling { until: Time, unanswered: Vec<Candidate<Contact>>, willing: Vec<Candidate<Contact>> },
}

struct Recruit {
    contact: Contact,
    since: Time,
    heard: Time,
    invite_at: Time,
    /// It lacks the chunks, in a world that may have only one holder. No more such recruits copy at once than there are
    /// holders, so that the later ones copy from the earlier and not all through one uplink.
    takes_turns: bool,
    is_for_crowd: bool,
    /// Travellers wait until it coordinates.
    is_awaited: bool,
    /// Once it has every chunk.
    seat: Option<MemberId>,
}

impl Recruiter {
    pub fn new(now: Time, cell: CellId) -> Self {
        let (search, recruits) = (Search::NotBefore(now), Vec::new());
        Self {
            cell,
            search,
            fruitless: 0,
            is_outdated: false,
            recruits,
            tried_for_crowd: Vec::new(),
            swap: None,
            retiring: None,
            reach_checked: u64::MAX,
            rounds: 0,
            may_spread: false,
            has_spread: false,
            edge: None,
            moving: Moving::new(now),
            admits_in_turn: false,
        }
    }

    pub fn disband(self, net: &mut Net) {
        self.recruits.iter().for_each(|recruit| net.release(recruit.contact.id));
        if let Search::Looking(lookup) = self.search {
            net.end_lookup(lookup);
        }
    }

    pub fn has_recruit(&self, peer: PeerId) -> bool {
        self.recruits.iter().any(|recruit| recruit.contact.id == peer)
    }

    /// New peers have appeared, so a search that found nobody may now succeed.
    pub fn hurry(&mut self, now: Time) {
        match &mut self.search {
            Search::NotBefore(time) => *time = now,
            Search::Looking(_) | Search::Polling { .. } => self.is_outdated = true,
        }
        self.fruitless = self.fruitless.min(1);
    }

    /// How many recruits are copying.
    pub fn count(&self) -> usize {
        self.recruits.len()
    }

    /// Those on their way to a vote.
    pub fn coming(&self, net: &Net, group: &Group) -> impl Iterator<Item = PeerId> {
        let is_running_learner =
            |it: &&Member| !it.voter && net.standing(it.contact.id) != Standing::Down && !is_sidelined(net, group, it);
        let learners = group.config().members.iter().filter(is_running_learner);
        let bystanders = learners.clone().next().map_or(Vec::new(), |_| electorate(net, group).bystanders());
        let bystanders: Vec<_> = bystanders.iter().map(|bystander| bystander.id).collect();
        let learners =
            learners.filter(move |learner| !bystanders.contains(&learner.id)).map(|learner| learner.contact.id);
        self.recruits.iter().map(|recruit| recruit.contact.id).chain(learners)
    }

    fn is_outsider(&self, group: &Group, peer: PeerId) -> bool {
        group.config().on_peer(peer).is_none() && !self.has_recruit(peer)
    }

    /// The slow round: is the group still near its key, and as well spread as it can be? The second is not asked if
    /// `strong_seats` are so many that they alone may be over a quota, or while repairs wait.
    pub fn look_in(&mut self, net: &mut Net, group: &Group, strong_seats: usize) {
        self.rounds += 1;
        if !self.is_at_ease(net, group) {
            return;
        }
        let closest = net.overlay.closest(net.key(self.cell), overlay::CLOSEST);
        // One who has been admitted anew may be the outsider that the group lacks.
        for contact in &closest {
            net.lineages.may_have_another(contact.id).then(|| net.ask_lineage(contact));
        }
        let due = self.rounds.is_multiple_of(ROUNDS_BETWEEN_LOOKUPS) || self.may_be_outgrown(net, group);
        self.may_spread = strong_seats <= PROVIDER_QUOTA && !net.backlog.exists(net.now);
        if due || self.has_drifted(net, group, &closest) || self.could_spread(net, group, &closest) {
            self.search = Search::Looking(net.look_up(Quest::Recruits(self.cell)));
        } else if self.may_spread && net.needs_outsiders(group.config().members.iter().map(|it| it.contact.id)) {
            net.take_census();
        }
    }

    fn is_at_ease(&self, net: &Net, group: &Group) -> bool {
        self.recruits.is_empty()
            && matches!(self.search, Search::NotBefore(_))
            && serving(net, group) == GROUP_SIZE
            && may_look(net, group)
            && !can_wait_for_processors(net, group)
    }

    /// Recruits those who are nearer the cell's players, if that is due and no repair waits. Returns whether a move has just ended.
    pub fn move_nearer(&mut self, net: &mut Net, group: &Group) -> bool {
        let was_under_way = self.moving.is_under_way;
        if !self.moving.is_due(net.now) || !group.can_change() || self.coming(net, group).next().is_some() {
            return false;
        }
        let voters = group.config().voters().count();
        let is_free = net.is_located() && !net.backlog.exists(net.now) && !net.links.own_vitals().is_strained();
        if is_free && voters == GROUP_SIZE && self.is_at_ease(net, group) && !group.is_handing_over() {
            for recruit in self.moving.review(net, self.cell, group) {
                self.is_eligible(net, group, recruit).then(|| self.recruit(net, recruit));
            }
        } else if voters <= GROUP_SIZE {
            self.moving.is_under_way = false;
        }
        was_under_way && !self.moving.is_under_way
    }

    /// Peers lie about as densely round the cell's key as round our own, which we know well. It is only a guess, so it
    /// is true again only when the world has grown further.
    fn may_be_outgrown(&mut self, net: &Net, group: &Group) -> bool {
        let own = Key::of_peer(net.me.id);
        let neighbours = net.overlay.closest(own, overlay::CLOSEST);
        let Some(edge) = neighbours.get(overlay::CLOSEST - 1) else { return false };
        let reach = own.distance(Key::of_peer(edge.id)).0;
        let near = group.config().members.iter().filter(|member| self.distance(net, member.contact.id).0 <= reach);
        let suspect = near.count() < MEMBERS_NEAR_KEY && reach < self.reach_checked - self.reach_checked / 8;
        if suspect {
            self.reach_checked = reach;
        }
        suspect
    }

    /// Whether too many of `closest`, which are in order and do not include us, are nearer than our members.
    fn has_drifted(&self, net: &Net, group: &Group, closest: &[Contact]) -> bool {
        self.edge_of(net, closest).is_some_and(|edge| self.members_within(net, group, edge) < MEMBERS_NEAR_KEY)
    }

    fn edge_of(&self, net: &Net, closest: &[Contact]) -> Option<overlay::Distance> {
        closest.get(overlay::CLOSEST - 1).map(|contact| self.distance(net, contact.id))
    }

    fn members_within(&self, net: &Net, group: &Group, edge: overlay::Distance) -> usize {
        group.config().members.iter().filter(|member| self.distance(net, member.contact.id) <= edge).count()
    }

    /// Whether somebody near the key would lessen the excess of a group that is whole.
    fn could_spread(&self, net: &Net, group: &Group, closest: &[Contact]) -> bool {
        let spread = self.spread(net, group);
        let helps =
            |it: &Candidate<Contact>| self.is_eligible(net, group, it.peer) && gains_by(net, group, &spread, it);
        self.may_spread && spread.worst() > Excess::NONE && net.candidates(self.cell, closest).iter().any(helps)
    }

    /// Of the members that are staying, and the recruits.
    fn spread(&self, net: &Net, group: &Group) -> Spread {
        let stays = |member: &&Member| loss(net, group, member).is_none() && Some(member.id) != self.retiring;
        let members = group.config().members.iter().filter(stays).map(|member| member.contact);
        let seats = members.chain(self.recruits.iter().map(|recruit| recruit.contact));
        Spread::of(&net.world, self.cell).with(seats.map(|it| net.domains(it)))
    }

    fn distance(&self, net: &Net, peer: PeerId) -> overlay::Distance {
        net.key(self.cell).distance(Key::of_peer(peer))
    }

    pub fn on_found(&mut self, net: &mut Net, group: &Group, lookup: LookupId, closest: &[Contact]) {
        if matches!(self.search, Search::Looking(ours) if ours == lookup) {
            self.poll_candidates(net, group, closest);
        }
    }

    fn poll_candidates(&mut self, net: &mut Net, group: &Group, closest: &[Contact]) {
        (self.search, self.swap) = (Search::NotBefore(net.now), None);
        self.edge = self.edge_of(net, closest);
        let is_whole = self.vacancies(net, group) == 0 && self.recruits.is_empty();
        // If nobody near the key will serve, a seat is better filled from farther off than left empty.
        if self.has_drifted(net, group, closest) && (is_whole || self.fruitless == 0) {
            self.swap = Some(Swap::Drift);
        } else if is_whole && self.could_spread(net, group, closest) {
            self.swap = Some(Swap::Spread);
        }
        let (vacancies, spread) = (self.vacancies(net, group), self.spread(net, group));
        if vacancies == 0 {
            return;
        }
        let mut candidates = net.candidates(self.cell, closest);
        candidates.retain(|it| self.is_eligible(net, group, it.peer));
        self.weigh(net, group, &mut candidates);
        // The neighbourhood widens if nobody in it will serve.
        let nearest = if self.fruitless > 0 { closest.len() } else { NEIGHBOURHOOD.min(closest.len()) };
        match self.swap {
            Some(Swap::Drift) => candidates.retain(|it| it.rank < nearest),
            Some(Swap::Spread) => candidates.retain(|it| gains_by(net, group, &spread, it)),
            None => candidates = spread.shortlist(candidates, nearest, vacancies),
        }
        let sample = group.checkpoint().chunks.to_vec().first().map(|chunk| chunk.hash);
        let ahead = serving(net, group) + self.recruits.len();
        candidates.retain(|it| !net.backlog.is_busy(net.now, it.peer.id, ahead));
        for candidate in &candidates {
            net.send(&candidate.peer, Message::Seat(self.cell, SeatTalk::PollCandidate { sample, ahead }));
        }
        let must_dial = net.is_large_world() && candidates.iter().any(|it| net.round_trips_to(&it.peer) > 1);
        let until = net.now + CANDIDATE_POLL + net.bundles.delay() + net.overlay.patience() * u32::from(must_dial);
        self.search = Search::Polling { until, unanswered: candidates, willing: Vec::new() };
    }

    fn weigh(&self, net: &Net, group: &Group, candidates: &mut [Candidate<Contact>]) {
        let aim = self.moving.aim(net, group, candidates);
        let holders = net.voter_sites(group.config());
        let bytes = chunk_bytes(group);
        for candidate in candidates {
            let site = net.site(candidate.peer.id);
            aim.weigh(candidate, &site);
            candidate.handicap += aim.for_copying(site.copying_s(bytes, &holders));
        }
    }

    pub fn on_offer(&mut self, net: &mut Net, group: &Group, from: Contact, offer: OfferTalk) {
        let now = net.now;
        if let OfferTalk::Busy { ahead } = offer {
            net.backlog.note(now, from.id, ahead);
        }
        // A small world has a seat for everybody, also for one who answers late because it had an old replica to give up.
        if let OfferTalk::Willing { burden } = offer
            && net.is_small_world()
            && self.vacancies(net, group) > 0
            && self.is_eligible(net, group, from)
        {
            self.recruit(net, from);
            self.recruits.last_mut().into_iter().for_each(|it| it.takes_turns = burden >= WITHOUT_CHUNKS);
        }
        if let Search::Polling { unanswered, willing, .. } = &mut self.search
            && let Some(at) = unanswered.iter().position(|candidate| candidate.peer.id == from.id)
        {
            let candidate = unanswered.swap_remove(at);
            if let OfferTalk::Willing { burden } = offer {
                willing.push(Candidate { peer: from, domains: net.domains(from), load: burden, ..candidate });
            }
        }
        let Some(at) = self.recruits.iter().position(|recruit| recruit.contact.id == from.id) else { return };
        self.recruits[at].heard = now;
        match offer {
            // Its admission and its snapshot then overlap the copy. It acknowledges neither until it has the chunks.
            OfferTalk::Copying(seat) if self.recruits[at].is_awaited && chunk_bytes(group) <= SOON_COPIED => {
                self.recruits[at].seat = Some(seat)
            }
            OfferTalk::Ready(seat) => self.recruits[at].seat = Some(seat),
            OfferTalk::Unwilling | OfferTalk::Busy { .. } => net.release(self.recruits.remove(at).contact.id),
            _ => {}
        }
    }

    /// Takes the next step, and returns when there may be another without anything else happening.
    pub fn tend(&mut self, net: &mut Net, group: &Group, tick: Tick, retiring: Option<MemberId>) -> Time {
        self.retiring = retiring;
        if self.has_spread && group.can_change() && serving(net, group) == GROUP_SIZE {
            self.has_spread = false;
            if !electorate(net, group).bystanders().is_empty() {
                self.look_in(net, group, 0);
            }
        }
        self.search(net, group).min(self.tend_recruits(net, group, tick))
    }

    /// The admission of a recruit that has every chunk, or the removal that must come first.
    pub fn admit(&mut self, net: &mut Net, group: &Group) -> Option<Change> {
        let lags = |it: &Member| {
            let is_behind = !group.keeps_up(net.now, it.id) || group.is_catching_up(it.id);
            // One that has halted takes none of the line, and may never catch up.
            let is_fed = !group.is_vacant(it.id) && !is_sidelined(net, group, it);
            !it.voter && net.standing(it.contact.id) == Standing::Up && is_behind && is_fed
        };
        let is_line_taken = self.admits_in_turn && group.config().members.iter().any(lags);
        let ready = self.recruits.iter().position(|it| it.seat.is_some() && (it.is_for_crowd || !is_line_taken))?;
        if let Some(housemate) = housemates::in_the_way(net, group, self.recruits[ready].contact) {
            return Some(Change::Remove(housemate.id));
        }
        let recruit = self.recruits.remove(ready);
        net.release(recruit.contact.id);
        self.has_spread = self.swap.take() == Some(Swap::Spread);
        recruit.seat.map(|seat| Change::Admit(seat, recruit.contact))
    }

    /// Which of these voters a group that has one too many should drop.
    pub fn least_needed<'a>(
        &self,
        net: &Net,
        group: &Group,
        among: impl Iterator<Item = &'a Member>,
    ) -> Option<MemberId> {
        let spread = self.spread(net, group);
        let aim = self.moving.standing_aim(net, self.cell, group);
        let known_edge = self.edge_of(net, &net.overlay.closest(net.key(self.cell), overlay::CLOSEST));
        // Lookups need these few, wherever the players are.
        let edge = known_edge.into_iter().chain(self.edge).min();
        let kept_within = edge.filter(|&edge| self.members_within(net, group, edge) <= MEMBERS_NEAR_KEY);
        let need = |Member { contact, .. }: &&Member| {
            let distance = self.distance(net, contact.id);
            let by_key = (net.is_outlying(self.cell, contact.id), Some(distance) > kept_within);
            (spread.excess_of(&net.domains(*contact)), by_key, aim.handicap(&net.site(contact.id)), distance)
        };
        among.max_by_key(need).map(|voter| voter.id)
    }

    /// A group that has one member too many, and withholds some votes, drops one of those who have none.
    pub fn drop_bystander(&self, net: &Net, group: &Group) -> Option<Change> {
        let is_too_large = group.config().members.len() > GROUP_SIZE && serving(net, group) > GROUP_SIZE;
        let bystanders = is_too_large.then(|| electorate(net, group).bystanders())?;
        self.least_needed(net, group, bystanders.into_iter()).map(Change::Remove)
    }

    /// The least excess that a busy candidate would cause. A group that is only one short waits a few seconds for it, rather
    /// than go over a quota and copy twice.
    fn worth_waiting_for(&self, net: &Net, group: &Group, spread: &Spread) -> Option<Excess> {
        if self.fruitless >= TRIES_FOR_A_BUSY_PEER || serving(net, group) <= ENDANGERED {
            return None;
        }
        let near = net.overlay.closest(net.key(self.cell), WIDER_NEIGHBOURHOOD).into_iter();
        // A refusal may lapse during the very poll that left the peer out for it.
        let is_busy = |it: &Contact| {
            net.backlog.is_busy(net.now, it.id, GROUP_SIZE)
                || net.backlog.was_busy(net.now, it.id) && matches!(net.domains(*it).provider, Provider::Listed(_))
        };
        let busy = near.filter(|it| is_busy(it) && self.is_eligible(net, group, *it));
        busy.map(|it| spread.excess_with(&net.domains(it))).min()
    }

    fn vacancies(&self, net: &Net, group: &Group) -> usize {
        let admitted = usize::from(!group.can_change() && group.is_admitting());
        (GROUP_SIZE + usize::from(self.swap.is_some() || self.retiring.is_some()))
            .saturating_sub(serving(net, group) + admitted + self.recruits.len())
    }

    fn search(&mut self, net: &mut Net, group: &Group) -> Time {
        let vacancies = self.vacancies(net, group);
        match &mut self.search {
            Search::NotBefore(_) if vacancies == 0 => return Time::NEVER,
            Search::NotBefore(time) if net.now < *time => return *time,
            Search::Polling { until, unanswered, .. } if net.now < *until && !unanswered.is_empty() => {
                return *until;
            }
            Search::Looking(_) => return Time::NEVER,
            Search::NotBefore(time) if can_wait_for_processors(net, group) => {
                *time = net.now + STARVED_AGAIN;
                return *time;
            }
            Search::NotBefore(time) if !may_look(net, group) => {
                *time = net.now + NEXT_TURN;
                return *time;
            }
            Search::NotBefore(_) => {
                // In a world no bigger than the group there is nobody to look for, until somebody joins.
                let known = peers_at_hand(net, self.cell, group.config().members.len() + self.recruits.len() + 1);
                let has_outsider = known.iter().any(|contact| self.is_outsider(group, contact.id));
                // A lookup would find nobody else, and would wait for all who have left.
                if has_outsider && net.is_small_world() {
                    self.poll_candidates(net, group, &peers_at_hand(net, self.cell, GROUP_SIZE));
                    return net.now + CANDIDATE_POLL;
                }
                // In a backlog it is room that is lacking, not candidates. A lookup for each try would take half the uplinks.
                let key = net.key(self.cell);
                if has_outsider && net.backlog.exists(net.now) && net.overlay.is_among_closest(key, WIDER_NEIGHBOURHOOD)
                {
                    self.poll_candidates(net, group, &net.overlay.closest(key, overlay::CLOSEST));
                    return net.now + CANDIDATE_POLL;
                }
                // One death empties some 45 seats among the same few peers, and each lookup would ask them all again.
                if let Some(closest) = self.known_neighbourhood(net, group).filter(|_| has_outsider) {
                    self.poll_candidates(net, group, &closest);
                    return self.search(net, group);
                }
                if has_outsider {
                    self.search = Search::Looking(net.look_up(Quest::Recruits(self.cell)));
                    return Time::NEVER;
                }
                // A newcomer hurries the search, and so does the tour. A timer for each cell would keep the peer from resting.
                if net.links.is_idle() {
                    return Time::NEVER;
                }
            }
            Search::Polling { willing, .. } => {
                let mut willing = std::mem::take(willing);
                // A candidate's lineage may have come only with its answer.
                let spread = self.spread(net, group);
                willing.retain(|it| self.swap != Some(Swap::Spread) || gains_by(net, group, &spread, it));
                if let Some(best) = self.worth_waiting_for(net, group, &spread) {
                    willing.retain(|it| spread.excess_with(&it.domains) <= best);
                }
                self.weigh(net, group, &mut willing);
                willing.sort_by_key(|candidate| candidate.peer.id);
                let wanted = self.recruits.len() + vacancies;
                while self.recruits.len() < wanted {
                    willing.retain(|candidate| self.is_eligible(net, group, candidate.peer));
                    let Some(best) = self.spread(net, group).seat_best(&mut willing) else { break };
                    self.recruit(net, best.peer);
                }
                // A swap is tried again in the next slow round, if it is still worth it.
                self.swap.take_if(|swap| *swap == Swap::Spread && self.recruits.is_empty());
                if self.recruits.len() >= wanted {
                    (self.search, self.fruitless) = (Search::NotBefore(net.now + SEARCH_AGAIN), 0);
                    return Time::NEVER;
                }
            }
        }
        let pause = (SEARCH_AGAIN * 2u32.pow(self.fruitless.min(5))).min(SLOWEST_SEARCH);
        let again =
            if std::mem::take(&mut self.is_outdated) && net.is_small_world() { net.now } else { net.now + pause };
        (self.search, self.fruitless) = (Search::NotBefore(again), self.fruitless + 1);
        again
    }

    /// What a lookup would find, if this peer is so near the key that its table has them all. That serves only for a first try.
    fn known_neighbourhood(&self, net: &Net, group: &Group) -> Option<Vec<Contact>> {
        let key = net.key(self.cell);
        if self.fruitless > 0 || !net.is_large_world() || !net.overlay.is_among_closest(key, NEIGHBOURHOOD) {
            return None;
        }
        let mut closest = net.overlay.closest(key, WIDER_NEIGHBOURHOOD);
        closest.retain(|it| net.standing(it.id) != Standing::Down);
        closest.truncate(overlay::CLOSEST);
        (closest.len() == overlay::CLOSEST && !self.has_drifted(net, group, &closest)).then_some(closest)
    }

    /// Whether this peer is new to the group, and the world's rule lets it in beside the members and recruits.
    pub fn is_eligible(&self, net: &Net, group: &Group, contact: Contact) -> bool {
        let recruits = self.recruits.iter().map(|recruit| recruit.contact);
        self.is_outsider(group, contact.id)
            && !contact.id.is_visitor()
            && !net.is_unfit(contact.id)
            && housemates::can_be_seated(net, group, contact, recruits)
    }

    pub fn is_untried(&self, peer: PeerId) -> bool {
        !self.tried_for_crowd.contains(&peer)
    }

    pub fn recruit_for_crowd(&mut self, net: &mut Net, group: &Group, contact: Contact, is_awaited: bool) {
        // Those who were to bring a whole group nearer its earlier players would only be in the way.
        if serving(net, group) >= GROUP_SIZE {
            self.recruits.drain(..).for_each(|recruit| net.release(recruit.contact.id));
        }
        self.tried_for_crowd.truncate(2 * GROUP_SIZE);
        self.tried_for_crowd.insert(0, contact.id);
        self.recruit(net, contact);
        self.recruits.last_mut().into_iter().for_each(|it| (it.is_for_crowd, it.is_awaited) = (true, is_awaited));
    }

    fn recruit(&mut self, net: &mut Net, contact: Contact) {
        tracing::debug!(cell = self.cell.0, swap = ?self.swap, moves = self.moving.is_under_way, vitals = ?net.vitals(contact.id), "recruiting");
        net.hold(contact);
        self.recruits.push(Recruit {
            contact,
            since: net.now,
            heard: net.now,
            invite_at: net.now,
            takes_turns: false,
            is_for_crowd: false,
            is_awaited: false,
            seat: None,
        });
    }

    fn tend_recruits(&mut self, net: &mut Net, group: &Group, tick: Tick) -> Time {
        let now = net.now;
        let (before, mut place) = (self.recruits.len(), 0);
        let mut copying = 0;
        self.recruits.retain_mut(|recruit| {
            copying += usize::from(recruit.takes_turns);
            if recruit.takes_turns && now >= recruit.invite_at && copying > holders(net, group).len() {
                (recruit.since, recruit.heard, recruit.invite_at) = (now, now, now + NEXT_TURN);
            }
            let lost = net.standing(recruit.contact.id) == Standing::Down
                || net.is_unfit(recruit.contact.id)
                || net.vitals(recruit.contact.id).condition.is_leaving()
                || now - recruit.heard >= RECRUIT_SILENCE + net.slowness_of(recruit.contact.id)
                || now - recruit.since >= RECRUIT_PATIENCE;
            if lost {
                tracing::debug!(cell = self.cell.0, silent = ?(now - recruit.heard), "gave up a recruit");
                net.release(recruit.contact.id);
            } else if now >= recruit.invite_at {
                recruit.invite_at = now + INVITE_AGAIN;
                let (mut voters, ahead) =
                    (holders(net, group), if recruit.is_awaited { AWAITED } else { serving(net, group) + place });
                // The recruit may be the last to hear of an overrun line, and would wait for it while the crowd does.
                let is_free = |holder: &Contact| holder.id != net.me.id && !net.vitals(holder.id).is_strained();
                if recruit.is_for_crowd && voters.iter().filter(|it| is_free(it)).count() > voters.len() / 2 {
                    voters.retain(is_free);
                }
                let (chunks, is_for_crowd) = (group.checkpoint().chunks.to_vec(), recruit.is_for_crowd);
                let invite = SeatTalk::Invite { chunks, voters, ahead, tick, is_for_crowd };
                net.expects_copying_until = now + FIRST_REQUEST_WITHIN;
                net.send(&recruit.contact, Message::Seat(self.cell, invite));
            }
            place += usize::from(!lost);
            !lost
        });
        let replace = if self.recruits.len() < before { now } else { Time::NEVER };
        self.recruits.iter().map(|recruit| recruit.invite_at).fold(replace, Time::min)
    }
}

/// Whether a whole group would be the better for this candidate in the place of some member. Where two branches share the
/// world one is over its quota whatever is done, and it is the votes that show which it had better be.
fn gains_by(net: &Net, group: &Group, spread: &Spread, candidate: &Candidate<Contact>) -> bool {
    let staying = group.config().members.iter().filter(|member| loss(net, group, member).is_none());
    let mut peers: Vec<_> = staying.map(|member| member.contact.id).collect();
    let before = net.withheld(&peers, |peer| peer).len();
    let is_better_spread = spread.gains_by(&candidate.domains);
    if before == 0 && !is_better_spread {
        return false;
    }
    peers.push(candidate.peer.id);
    let after = net.withheld(&peers, |peer| peer).len();
    if after != before + 1 {
        return after < before || is_better_spread;
    }
    // It would bring no vote, so one who has none would be dropped for it. That must not be the candidate itself.
    let (excess, with_it) = (spread.excess_with(&candidate.domains), spread.clone().with([candidate.domains.clone()]));
    electorate(net, group).bystanders().iter().any(|it| with_it.excess_of(&net.domains(it.contact)) > excess)
}

fn chunk_bytes(group: &Group) -> u64 {
    group.checkpoint().chunks.to_vec().iter().map(|chunk| u64::from(chunk.len)).sum()
}

/// How many members are staying. Just after a start the absent are not yet lost, but only a voter's seat is held for it.
fn serving(net: &Net, group: &Group) -> usize {
    let staying = group.config().members.iter().filter(|member| !net.is_unfit(member.contact.id));
    let holds_seat = |member: &&Member| member.voter || net.standing(member.contact.id) != Standing::Down;
    staying.filter(holds_seat).filter(|member| loss(net, group, member).is_none()).count()
}

/// The voters, and in a small world the running learners too: there may be only one voter, and one uplink to copy through.
fn holders(net: &Net, group: &Group) -> Vec<Contact> {
    let helps = |learner: &Member| net.is_small_world() && net.standing(learner.contact.id) == Standing::Up;
    let members = group.config().members.iter().filter(|member| member.voter || helps(member));
    members.map(|member| net.freshen(member.contact)).collect()
}

fn may_look(net: &Net, group: &Group) -> bool {
    let under_way = net.quests.values().filter(|quest| matches!(quest, Quest::Recruits(_))).count();
    let endangered = group.voters_up(&Peers { net, crowd: 0 }) <= ENDANGERED;
    under_way == 0 || under_way < if endangered { LOOKUPS_AT_ONCE.1 } else { LOOKUPS_AT_ONCE.0 } && !net.is_backed_up()
}

/// Whether most voters are starved, and no more than one seat is empty. A copy would take the time that their players lack.
fn can_wait_for_processors(net: &Net, group: &Group) -> bool {
    let starved = group.config().voters().filter(|it| net.links.knows_starved(net.now, it.contact.id));
    starved.count() >= group.config().majority() && serving(net, group) > ENDANGERED
}
