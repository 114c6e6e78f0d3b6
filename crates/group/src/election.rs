//! When to stand, when to vote and when to resign.
//!
//! A member that loses its coordinator waits for its turn, the best placed first, then holds Raft's pre-vote. A voter
//! that still hears its coordinator turns the pre-vote down, so one member's bad link deposes nobody. The counterpart
//! is that a coordinator who cannot reach a majority resigns: otherwise the few who hear it would block an election for
//! ever.

use std::time::Duration;

use wire::{Epoch, MemberId, PeerId, Time};

use crate::group::Phase;
use crate::handover::Handover;
use crate::log::Tip;
use crate::message::Body;
use crate::replication::Reign;
use crate::{Configuration, Group, Liveness, Member, Message, Notable, Output, Standing};

/// Between one voter's turn and the next: long enough for a pre-vote and a real vote to reach the next in line.
const TURN: Duration = Duration::from_millis(250);
/// How long a campaign, ours or another's, is given to succeed. It doubles with each failure, up to the limit.
const CAMPAIGN: Duration = Duration::from_millis(500);
const MAX_CAMPAIGN: Duration = Duration::from_secs(4);
/// A campaign spans the pre-vote, the candidate's write and the voters'. Each may be slow.
const CAMPAIGN_STEPS: u32 = 3;
/// How often a member that cannot stand asks around, in case the group has gone on without it.
const ASK_AROUND: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Candidacy {
    /// `None` while there is a coordinator.
    adrift: Option<Adrift>,
    /// The last that this member was told of.
    pub handover: Option<Handover>,
    /// The epoch whose coordinator has named this member its standby.
    pub standby_in: Option<Epoch>,
    /// The coordinator that it has given up on as the standby, until it follows one again or stands a second time.
    pub given_up: Option<MemberId>,
    /// A pre-vote that came while the coordinator still seemed well, and until when its candidate waits.
    put_off: Option<Box<(Message, Time)>>,
    /// When it last gave way to another's campaign. It may have followed the coordinator until its own verdict, a moment later.
    gave_way_at: Option<Time>,
    /// Raft counts by the voters before the last change, which it is to [undo](crate::undo).
    stands_to_undo: bool,
}

struct Adrift {
    since: Time,
    attempts: u32,
    /// When to stand, if a majority is in reach, or else to ask around.
    next: Time,
    in_reach: bool,
    /// What `next` was made when it was last put off for the voters' lateness.
    stretched: Time,
    /// How many steps of a campaign, ours or another's, `next` waits for, and what their slowness adds to it.
    steps: u32,
    extra: Duration,
}

impl Adrift {
    fn until(now: Time, next: Time, in_reach: bool) -> Self {
        Self { since: now, attempts: 0, next, in_reach, stretched: Time::NEVER, steps: 0, extra: Duration::ZERO }
    }
}

impl Candidacy {
    pub fn wake(&self) -> Time {
        self.adrift.as_ref().map_or(Time::NEVER, |adrift| adrift.next + adrift.extra)
    }
}

fn voters_up(config: &Configuration, peers: &impl Liveness) -> usize {
    config.voters().filter(|voter| peers.standing(voter.contact.id) != Standing::Down).count()
}

impl Group {
    /// Since when this member has had no coordinator, or has been unconfirmed.
    pub fn adrift_since(&self) -> Option<Time> {
        match &self.phase {
            Phase::Member(candidacy) => candidacy.adrift.as_ref().map(|adrift| adrift.since),
            Phase::Unconfirmed(confirmation) => Some(confirmation.since),
            Phase::Coordinating(_) => None,
        }
    }

    /// How many voters are not known to be down.
    pub fn voters_up(&self, peers: &impl Liveness) -> usize {
        voters_up(self.config(), peers)
    }

    /// Whether they are a majority, of the configuration or of one that this member may stand among.
    pub fn has_majority_up(&self, peers: &impl Liveness) -> bool {
        let suffices = |config: &Configuration| voters_up(config, peers) >= config.majority();
        suffices(self.config()) || !self.is_established() && self.other_electorate().is_some_and(|it| suffices(&it))
    }

    /// That of the slowest voter who is not down. On healthy machines it is zero.
    pub fn lateness(&self, peers: &impl Liveness) -> Duration {
        let voters = self.config().voters().map(|voter| voter.contact.id);
        let up = voters.filter(|&voter| peers.standing(voter) != Standing::Down);
        up.map(|voter| peers.lateness(voter)).max().unwrap_or_default()
    }

    /// How much longer than usual a commit takes: it waits for this member's disk, and for the quickest majority.
    pub fn slowness(&self, peers: &impl Liveness) -> Duration {
        let voters = self.config().voters().map(|voter| voter.contact.id);
        let up = voters.filter(|&voter| peers.standing(voter) != Standing::Down);
        let mut all: Vec<_> = up.map(|voter| peers.slowness(voter)).collect();
        all.sort_unstable();
        all.truncate(self.config().majority());
        all.pop().max(self.config().get(self.me).map(|me| peers.slowness(me.contact.id))).unwrap_or_default()
    }

    /// Checks that the group is still as this member thinks. An idle group is otherwise silent, so call this after
    /// being out of touch, and once in a long while.
    pub fn probe_coordinator(&mut self) {
        if self.node.is_leader() {
            self.node.heartbeat_all();
        } else {
            self.node
                .leader()
                .inspect(|&leader| self.tell(leader, Body::ProbeCoordinator { committed: self.committed() }));
        }
    }

    /// `peer` is back from a restart or from out of reach, and may have missed or lost something.
    pub fn greet(&mut self, peer: PeerId) {
        let Some(member) = self.config().on_peer(peer).map(|member| member.id) else { return };
        if self.node.is_leader() {
            // It now owes us an answer, and is chased for it: this heartbeat may be lost, and an idle group sends no other.
            self.node.forget_commit_index(member);
            self.node.reopen_window(member);
            self.heartbeat(member);
            self.remind_standby(member);
        } else if self.node.leader() == Some(member) || self.owes_notice_to_successor() {
            self.tell(member, Body::ProbeCoordinator { committed: self.committed() });
        } else if let Phase::Unconfirmed(confirmation) = &mut self.phase {
            confirmation.hurry();
        }
    }

    /// Acts as if the coordinator were down, until it is next heard. It is deposed only if a majority does the same.
    pub fn disown_coordinator(&mut self) {
        if self.node.is_follower() {
            self.node.set_leader(None);
        }
    }

    /// Keeps the phase in step with Raft.
    pub(crate) fn track_role(&mut self, now: Time) {
        let (leading, epoch) = (self.node.is_leader(), self.epoch());
        match &self.phase {
            Phase::Member(candidacy) if leading && candidacy.stands_to_undo => {
                self.draw_opening();
                self.on_winning(now);
                self.log_stored_reverse();
            }
            Phase::Member(candidacy) if leading => {
                let handover = candidacy.handover.is_some_and(|handover| handover.epoch.next() == epoch);
                self.draw_opening();
                self.on_winning(now);
                self.outputs.push(Output::Elected { epoch, handover });
                self.phase = Phase::Coordinating(Box::new(Reign::new(now, epoch)));
            }
            Phase::Coordinating(reign) if !leading => {
                self.outputs.push(Output::SteppedDown);
                let handover = reign.resigns_at.map(|_| Handover::of(reign.epoch));
                self.phase = Phase::Member(Candidacy { handover, ..Candidacy::default() });
                // Whoever deposed us is probably about to win.
                self.give_way(now);
            }
            _ => {}
        }
    }

    pub(crate) fn mind_coordinator(&mut self, now: Time, peers: &impl Liveness) {
        if self.coordinator().is_none_or(|coordinator| peers.standing(coordinator.id) == Standing::Down) {
            self.node.set_leader(None);
        }
        self.reconsider_pre_vote(now, peers);
        self.take_over(now, peers);
        let epoch = self.epoch();
        let has_abdicated = self.has_abdicated();
        let following = self.node.leader().is_some() && !has_abdicated;
        let in_reach = !following && self.can_stand(peers);
        let place = if in_reach { self.place_in_line(peers) + u32::from(has_abdicated) } else { 0 };
        let (turn, lateness) = (TURN * place, if in_reach { self.lateness(peers) } else { Duration::ZERO });
        // A vote that has yet to leave cannot have failed. And a sole voter wins at once, so its log must be on disk.
        let is_sole = || self.configs().iter().any(|config| config.has_only(self.me));
        let is_writing = in_reach && (self.is_writing_hard_state() || !self.node.is_all_written() && is_sole());
        let slowness = if in_reach { self.slowness(peers) } else { Duration::ZERO };
        let Phase::Member(candidacy) = &mut self.phase else { return };
        if following {
            candidacy.adrift = None;
            candidacy.standby_in.take_if(|named_in| *named_in != epoch);
            (candidacy.handover, candidacy.given_up) = (None, None);
            return;
        }

        let has_rival = candidacy.gave_way_at.is_some_and(|at| now - at < slowness * CAMPAIGN_STEPS);
        let steps = if has_rival { CAMPAIGN_STEPS } else { 0 };
        let adrift = candidacy.adrift.get_or_insert(Adrift { steps, ..Adrift::until(now, now + turn, in_reach) });
        if in_reach && !adrift.in_reach {
            (adrift.attempts, adrift.steps, adrift.next) = (0, 0, now + turn);
        }
        adrift.in_reach = in_reach;
        // A successor writes its own vote before it asks for ours.
        adrift.extra = slowness * adrift.steps.max(has_abdicated.into());
        // Among slow voters a campaign outlasts its turn, and each candidate would depose the one before.
        if now >= adrift.next && adrift.next != adrift.stretched {
            adrift.next += lateness * (2 + place);
            adrift.stretched = adrift.next;
        }
        if now < adrift.next + adrift.extra || !peers.may_begin() {
            return;
        }
        if !in_reach {
            adrift.next = now + ASK_AROUND;
            let up = |member: &&Member| member.id != self.me && peers.standing(member.contact.id) != Standing::Down;
            for member in self.config().members.iter().filter(up).map(|member| member.id).collect::<Vec<_>>() {
                self.tell(member, Body::ProbeCoordinator { committed: self.committed() });
                if self.is_suspended {
                    self.tell(member, Body::Suspended);
                }
            }
        } else if is_writing {
            adrift.next = now + TURN;
        } else if peers.queue() > TURN / 2 {
            // The voters would give up on a winner whose first entry is that late. Votes go before entries, so where many
            // groups elect at once, more campaigns would only hold back the entries of those that have been won.
            adrift.next = now + TURN + TURN * self.rng.u32(..400) / 100;
        } else {
            let patience = (CAMPAIGN * 2u32.pow(adrift.attempts.min(4))).min(MAX_CAMPAIGN);
            (adrift.attempts, adrift.steps) = (adrift.attempts + 1, CAMPAIGN_STEPS);
            adrift.next = now + patience + patience * self.rng.u32(..100) / 100;
            let attempts = adrift.attempts;
            candidacy.given_up.take_if(|_| attempts > 1);
            self.choose_electorate(attempts, peers);
            self.node.campaign();
        }
    }

    fn can_stand(&self, peers: &impl Liveness) -> bool {
        let could_win = |config: &Configuration| self.could_win(config, peers);
        !self.is_suspended && (could_win(self.config()) || self.other_electorate().is_some_and(|it| could_win(&it)))
    }

    /// The voters that this member may stand among in place of the applied ones.
    pub(crate) fn other_electorate(&self) -> Option<Configuration> {
        self.config_ahead().or_else(|| self.config_before())
    }

    fn could_win(&self, config: &Configuration, peers: &impl Liveness) -> bool {
        // One that is saying goodbye stands too, for it may have the only log that can win.
        let fit = |me: &Member| me.voter && !self.awaits_poll && peers.standing(me.contact.id) != Standing::Down;
        config.get(self.me).is_some_and(fit) && voters_up(config, peers) >= config.majority()
    }

    /// A peer that is up may have lost its disk or be unconfirmed. So if both configurations seem to do, they take
    /// turns.
    fn choose_electorate(&mut self, attempt: u32, peers: &impl Liveness) {
        let is_due = attempt.is_multiple_of(2) || !self.could_win(self.config(), peers);
        let other = self.other_electorate().filter(|it| is_due && self.could_win(it, peers));
        self.step_down();
        self.stand_among(other);
    }

    /// Has Raft count by the [other](Self::other_electorate) voters, or else by the applied ones.
    pub(crate) fn stand_among(&mut self, other: Option<Configuration>) {
        let stands_to_undo = other.is_some() && self.config_ahead().is_none();
        if let Phase::Member(candidacy) = &mut self.phase {
            candidacy.stands_to_undo = stands_to_undo;
        }
        let electorate = other.unwrap_or_else(|| self.config().clone());
        self.node.count_by(&electorate);
    }

    /// Whether this member would be among the first `so_many` to stand if the coordinator went.
    pub fn is_among_next(&self, so_many: u32, peers: &impl Liveness) -> bool {
        self.can_stand(peers) && self.place_in_line(peers) < so_many
    }

    /// Whether the coordinator is going or may be gone, and this member is likely to take its place.
    pub fn may_soon_take_over(&self, peers: &impl Liveness) -> bool {
        let is_in_doubt = || self.coordinator().is_none_or(|it| peers.standing(it.id) != Standing::Up);
        matches!(self.phase, Phase::Member(_))
            && (self.node.is_campaigning() || is_in_doubt() && self.is_among_next(1, peers))
    }

    fn place_in_line(&self, peers: &impl Liveness) -> u32 {
        if self.is_standby() && !self.had_better_wait(peers) {
            return 0;
        }
        let order = |it: &Member| {
            (peers.standing(it.contact.id) != Standing::Up, peers.cost(it.contact.id, self.config()), it.id)
        };
        let mine = self.config().get(self.me).map(order);
        let ahead = |voter: &&Member| peers.standing(voter.contact.id) != Standing::Down && Some(order(voter)) < mine;
        self.config().voters().filter(|voter| Some(voter.id) != self.node.leader()).filter(ahead).count() as u32
    }

    /// Lets somebody else's campaign run its course.
    pub(crate) fn give_way(&mut self, now: Time) {
        self.stand_back(now, CAMPAIGN);
    }

    pub(crate) fn await_winner(&mut self, now: Time) {
        self.stand_back(now, 2 * CAMPAIGN);
    }

    /// Waits no longer for a winner, but only for the turns of so many voters.
    pub(crate) fn stand_in_turn(&mut self, now: Time, place: u32) {
        let Phase::Member(candidacy) = &mut self.phase else { return };
        let adrift = candidacy.adrift.get_or_insert(Adrift::until(now, now, true));
        (adrift.next, adrift.steps) = (now + TURN * place, 0);
    }

    fn stand_back(&mut self, now: Time, at_least: Duration) {
        let Phase::Member(candidacy) = &mut self.phase else { return };
        candidacy.gave_way_at = Some(now);
        let next = now + at_least + CAMPAIGN * self.rng.u32(..100) / 100;
        let adrift = candidacy.adrift.get_or_insert(Adrift::until(now, next, true));
        if adrift.in_reach {
            (adrift.next, adrift.steps) = (adrift.next.max(next), CAMPAIGN_STEPS);
        }
    }

    pub(crate) fn turns_down_pre_vote(
        &mut self,
        candidate: MemberId,
        epoch: Epoch,
        tip: Tip,
        peers: &impl Liveness,
    ) -> bool {
        if self.has_abdicated() {
            return false;
        }
        if self.node.is_leader() {
            self.heartbeat(candidate);
            return true;
        }
        if epoch > self.epoch() {
            // If that is our coordinator, it no longer is, and it may be unable to win.
            self.on_disclaimer(candidate, epoch);
            // In a bare majority, two who stand at once are sure to split the vote. So one of them withdraws.
            if candidate < self.me && tip >= self.tip() && self.voters_up(peers) == self.config().majority() {
                self.step_down();
            }
        }
        let sitting = self.coordinator().filter(|_| self.node.leader() != Some(candidate));
        let Some(sitting) = sitting.filter(|sitting| peers.standing(sitting.id) == Standing::Up) else { return false };
        // The candidate may know better than we do.
        self.outputs.push(Output::Doubt(sitting));
        self.probe_coordinator();
        true
    }

    pub(crate) fn put_off_pre_vote(&mut self, now: Time, request: Message) {
        if let Phase::Member(candidacy) = &mut self.phase {
            candidacy.put_off = Some(Box::new((request, now + CAMPAIGN)));
        }
    }

    /// The first candidate is ahead of most voters in missing the coordinator. They answer it once they have missed it too.
    fn reconsider_pre_vote(&mut self, now: Time, peers: &impl Liveness) {
        let Phase::Member(Candidacy { put_off: Some(put_off), .. }) = &self.phase else { return };
        let is_awaited = now < put_off.1;
        if is_awaited
            && !self.has_abdicated()
            && self.coordinator().is_some_and(|sitting| peers.standing(sitting.id) == Standing::Up)
        {
            return;
        }
        let Phase::Member(candidacy) = &mut self.phase else { return };
        if let Some(put_off) = candidacy.put_off.take().filter(|_| is_awaited && !self.is_suspended) {
            self.step_raft(now, put_off.0);
        }
    }

    pub(crate) fn on_probe(&mut self, from: MemberId) {
        // We may have elected it before it knew that it was demoted.
        if self.config().get(from).is_some_and(|member| !member.voter) {
            self.on_disclaimer(from, self.epoch());
        }
        // A member of a later configuration gets an answer too, for it may be of another history.
        if self.node.is_leader() && self.config().get(from).is_some() {
            self.heartbeat(from);
        } else {
            self.tell(from, Body::NotCoordinating);
        }
    }

    pub(crate) fn on_disclaimer(&mut self, from: MemberId, epoch: Epoch) {
        if self.node.leader() == Some(from) && epoch >= self.epoch() {
            self.node.set_leader(None);
        }
    }

    /// Stops coordinating or campaigning, within the same epoch.
    pub(crate) fn step_down(&mut self) {
        if !self.node.is_follower() {
            self.node.become_follower(self.epoch(), None);
        }
    }

    pub(crate) fn resign(&mut self) {
        self.undo_change();
        self.step_down();
        self.note(Notable::Resigned);
        for member in self.others() {
            self.tell(member, Body::NotCoordinating);
        }
    }

    pub(crate) fn others(&self) -> Vec<MemberId> {
        self.config().members.iter().map(|member| member.id).filter(|&id| id != self.me).collect()
    }
}
