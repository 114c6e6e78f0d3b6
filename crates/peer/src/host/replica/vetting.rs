//! What a follower checks before it takes an entry: whatever cannot be judged from the state when the entry is applied.
//!
//! An entry is *doubted* if it cannot be read, has an obsolete command, or is stamped too far ahead of our clock, and so are some
//! `imports` and `changes`. The follower then holds the message back, and asks the other voters.
//!
//! * If one of them has the entry, it is taken. Either that voter or the sender is honest, and an honest log has only what some honest
//!   voter found sound. So a wrong clock or an old release costs a member a round trip, and no more.
//! * If a majority doubts the same sender, each of them ignores it for a spell, and they elect another.
//! * Those who have a checkpoint in the entry's place cannot second it. So a doubt that lasts asks for a snapshot.
//! * If that does not end it, and those who answer could go on without the sender, the sender gets no more votes.
//! * If they could not, the follower *yields*: it takes what an honest sender could have. A liar can abuse that, but otherwise an
//!   honest majority would wait for good. An import that ought to carry its own proof is not taken even then.
//!
//! The voters are those of the latest certified configuration. Those in the log of a member that is behind may all have left.
//!
//! To the group all this looks like lost messages, so it can cost time and nothing else.

use std::time::Duration;

use group::{Change, Configuration, Entry, Role, Standing};
use link::Condition;
use wire::{Contact, Hash, Index, PeerId, Tick, Time, encode};

use super::Replica;
use crate::cell::{Clock, Command, Proposal};
use crate::env::Env;
use crate::message::{Message, VettingTalk};
use crate::sizes::{GROUP_SIZE, SHED_FLOOR};

const ASK_AGAIN: Duration = Duration::from_millis(400);
/// A sender that still cares repeats its message sooner, even a snapshot.
const HELD_FOR: Duration = Duration::from_secs(15);
/// For a second voter's clock.
const CLOCK_CHECK: Duration = Duration::from_secs(3);
/// For a recruit's lineage to pass a full line. A coordinator that commits nothing resigns a second later.
const LINEAGE_WITHIN: Duration = Duration::from_secs(3);
/// Time to hear a source's witnesses, and for absent voters to come back from a restart.
const YIELD_AFTER: Duration = Duration::from_secs(10);
/// Time for the sender to be elected again, and to send all that it has.
const YIELD_FOR: Duration = Duration::from_secs(20);
/// A voter that has answered none of so many questions takes no part in the group.
const ANSWERED_WITHIN: Duration = Duration::from_secs(2);
/// Time for an election.
const IGNORED_FOR: Duration = Duration::from_secs(6);
/// In one question.
const MAX_DOUBTED: usize = 48;
/// More than a message has entries.
const MAX_SECONDED: usize = 1 << 14;
/// The present ones, and a few who may have signed or endorsed something just before they left.
const MAX_VOTERS: usize = GROUP_SIZE + 4;

#[derive(Default)]
pub(super) struct Vetting {
    /// The starts of their keys, the latest last.
    voters: Vec<[u8; 16]>,
    case: Option<Box<Case>>,
    ignored: Option<Box<(PeerId, Time)>>,
    /// To whom, and until when.
    yielding: Option<Box<(PeerId, Time)>>,
    clock_check: Option<Box<ClockCheck>>,
}

/// Our own clock is in question.
struct ClockCheck {
    asked: Time,
    first_answer: Option<(PeerId, Tick)>,
}

/// A message that is held back.
struct Case {
    sender: Contact,
    message: Option<group::Message>,
    doubted: Vec<(Index, Hash)>,
    seconded: Vec<(Index, Hash)>,
    /// The latest in the message.
    tick: Tick,
    fellow_doubters: Vec<PeerId>,
    /// Each with the time of its last answer.
    answerers: Vec<(PeerId, Time)>,
    since: Time,
    ask_at: Time,
    until: Time,
}

impl Case {
    fn last_answer_of(&self, voter: PeerId) -> Option<Time> {
        self.answerers.iter().find(|it| it.0 == voter).map(|it| it.1)
    }
}

impl Vetting {
    pub fn note_voters(&mut self, config: &Configuration) {
        let present = Vec::from_iter(config.voters().map(|it| it.contact.id.0.as_chunks().0[0]));
        self.voters.retain(|it| !present.contains(it));
        let former = self.voters.len().saturating_sub(MAX_VOTERS.saturating_sub(present.len()));
        self.voters = [&self.voters[former..], &present].concat();
    }

    pub fn has_asked_in_vain(&self, now: Time, sender: PeerId) -> bool {
        self.case.as_ref().is_some_and(|it| it.sender.id == sender && now >= it.since + ASK_AGAIN)
    }

    pub fn yields_to(&self, now: Time, peer: PeerId) -> bool {
        self.yielding.as_ref().is_some_and(|it| it.0 == peer && now < it.1)
    }

    fn has_voted(&self, peer: PeerId) -> bool {
        self.voters.contains(&peer.0.as_chunks().0[0])
    }
}

fn name_of(index: Index, entry: &Entry) -> (Index, Hash) {
    (index, Hash::of(&encode(entry)))
}

impl Replica {
    /// Gives the message back if the group may have it.
    pub(super) fn vet(&mut self, env: &mut Env, sender: Contact, message: group::Message) -> Option<group::Message> {
        let now = env.net.now;
        self.vetting.ignored.take_if(|it| now >= it.1 || self.group.role() == Role::Coordinator);
        if self.vetting.ignored.as_ref().is_some_and(|it| it.0 == sender.id) {
            return None;
        }
        let is_small = |config: &Configuration| config.voters().count() < SHED_FLOOR;
        if is_small(self.group.config()) || is_small(self.group.certified()) || self.group.is_halted() {
            return Some(message);
        }
        let (mut doubted, mut tick) = (Vec::new(), Tick(0));
        let changes = self.doubted_changes(env, sender.id, &message);
        let in_snapshot = message
            .snapshot()
            .into_iter()
            .flat_map(|it| (1..).map(|nth| Index(it.checkpoint.index.0.saturating_add(nth))).zip(&it.entries));
        for (index, entry) in message.numbered_entries().chain(in_snapshot) {
            if doubted.len() < MAX_DOUBTED
                && index > self.group.applied()
                && self.entry_at(index) != Some(entry)
                && (changes.contains(&index) || !self.is_sound(env, sender.id, (index, entry), &mut tick))
            {
                let name = name_of(index, entry);
                doubted
                    .extend(self.vetting.case.as_ref().is_none_or(|it| !it.seconded.contains(&name)).then_some(name));
            }
        }
        if doubted.is_empty() {
            // This is the one that was held.
            self.vetting.case.iter_mut().filter(|it| it.message.is_none()).for_each(|it| it.doubted.clear());
            return Some(message);
        }
        self.hold_back(now, sender, message, doubted, tick);
        None
    }

    fn hold_back(
        &mut self,
        now: Time,
        sender: Contact,
        message: group::Message,
        doubted: Vec<(Index, Hash)>,
        tick: Tick,
    ) {
        tracing::debug!(cell = %self.cell, from = ?sender.id, first = ?doubted[0].0, "doubts entries");
        // Another's message must not push out the coordinator's.
        let coordinator = self.group.coordinator().map(|it| it.id);
        self.vetting.case.take_if(|it| it.sender.id != sender.id && Some(it.sender.id) != coordinator);
        let case = self.vetting.case.get_or_insert_with(|| {
            let (doubted, seconded, fellow_doubters, answerers) = Default::default();
            Box::new(Case {
                sender,
                message: None,
                doubted,
                seconded,
                tick,
                fellow_doubters,
                answerers,
                since: now,
                ask_at: now,
                until: now,
            })
        });
        if case.sender.id == sender.id {
            if case.doubted.is_empty() {
                (case.since, case.ask_at, case.fellow_doubters) = (now, now, Vec::new());
                case.answerers.clear();
            }
            (case.message, case.doubted, case.tick, case.until) = (Some(message), doubted, tick, now + HELD_FOR);
        }
    }

    fn entry_at(&self, index: Index) -> Option<&Entry> {
        let (found, entry) = self.group.entries_after(Index(index.0.checked_sub(1)?)).next()?;
        (found == index).then_some(entry)
    }

    fn is_sound(&mut self, env: &mut Env, sender: PeerId, (index, entry): (Index, &Entry), latest: &mut Tick) -> bool {
        let Ok(proposal) = Proposal::of(env.game, entry) else { return false };
        let Some(Proposal { tick, commands }) = proposal else { return true };
        *latest = tick.max(*latest);
        commands.iter().for_each(|command| self.note_traveller(env.net.now, index, command));
        if !self.clock.admits(tick, env.net.now) && self.loaded.is_some() {
            // The clock has yet to be set by the stored state.
            self.rouse(env, self.group.applied());
        }
        let is_timely = self.clock.admits(tick, env.net.now)
            || self.clock.tolerates(tick, env.net.now) && self.depends_on(env, sender);
        let takes_obsolete = || self.group.predates_certificates() && self.depends_on(env, sender);
        is_timely
            && (!commands.iter().any(Command::is_obsolete) || takes_obsolete())
            && self.takes_cut(env, index, &commands)
            && self.takes_imports(env, sender, index, &commands)
    }

    /// Whether the group may be unable to go on but with this peer's log. One that an honest peer could have must then be taken.
    pub(super) fn depends_on(&self, env: &Env, peer: PeerId) -> bool {
        // One that is wiped, halted or out of disk still answers probes.
        let case = self.vetting.case.as_ref();
        let case = case
            .filter(|it| it.sender.id == peer && !it.doubted.is_empty() && env.net.now >= it.since + ANSWERED_WITHIN);
        let is_silent = |voter| voter != env.net.me.id && case.is_some_and(|it| it.last_answer_of(voter).is_none());
        let is_able = |&voter: &PeerId| voter != peer && env.net.standing(voter) != Standing::Down && !is_silent(voter);
        self.group.role() == Role::Unconfirmed
            || self.vetting.yields_to(env.net.now, peer)
            || self.group.certified().voters().map(|it| it.contact.id).filter(is_able).count()
                < self.group.certified().majority()
    }

    fn is_fellow_voter(&self, peer: PeerId) -> bool {
        [self.group.config(), self.group.certified()].iter().any(|it| it.on_peer(peer).is_some_and(|it| it.voter))
    }

    /// News that an admission is committed comes only with the next entry.
    fn is_member_or_recruit(&self, peer: PeerId) -> bool {
        self.group.proposed_configs().iter().any(|config| config.on_peer(peer).is_some())
    }

    pub(super) fn has_voted(&self, peer: PeerId) -> bool {
        self.vetting.has_voted(peer) || self.group.is_known_voter(peer)
    }

    /// Returns when to look again.
    pub(super) fn tend_doubts(&mut self, env: &mut Env) -> Time {
        let now = env.net.now;
        // A recruit's first question may come before the others know of it.
        if self
            .vetting
            .clock_check
            .take_if(|it| now >= it.asked + ASK_AGAIN && it.first_answer.is_none() || now >= it.asked + CLOCK_CHECK)
            .is_some()
        {
            self.check_clock(env);
        }
        self.vetting.case.take_if(|it| now >= it.until);
        self.vetting.yielding.take_if(|it| now >= it.1);
        self.vetting.case.iter_mut().for_each(|it| it.doubted.retain(|&(index, _)| index > self.group.applied()));
        let Some(case) = &self.vetting.case else { return Time::NEVER };
        if case.doubted.is_empty() {
            return case.until;
        }
        let (sender, age) = (case.sender.id, now - case.since);
        let answers = |voter| case.last_answer_of(voter).is_some_and(|at| now - at < YIELD_AFTER);
        let is_needed = !self.group.could_commit_with(now, answers);
        let is_shared = case.fellow_doubters.len() + 1 >= self.group.config().majority();
        if is_shared && age >= self.patience_with(&env.net, case) && !is_needed && !self.depends_on(env, sender) {
            tracing::warn!(cell = %self.cell, peer = ?sender, "a majority refuses this peer's entries");
            self.vetting.case = None;
            self.stop_backing(env, sender);
            return Time::NEVER;
        }
        if now < case.ask_at {
            return case.ask_at;
        }
        self.tell_voters(env, usize::MAX, VettingTalk::Doubt(sender, case.doubted.clone()));
        self.vetting.case.iter_mut().for_each(|it| it.ask_at = now + ASK_AGAIN);
        self.seek_way_out(now, sender, age, is_needed);
        now + ASK_AGAIN
    }

    /// How long a majority's doubt must last before the sender is deposed.
    fn patience_with(&self, net: &crate::net::Net, case: &Case) -> Duration {
        let mut changes = case.message.iter().flat_map(|it| self.group.uncertified_changes(it));
        match changes.find(|&(index, ..)| index == case.doubted[0].0) {
            Some((.., Change::Promote(_))) => LINEAGE_WITHIN,
            // A voter that is just back seconds its own loss. If it has missed the entry, the repeat waits for slow disks.
            Some(_) => ASK_AGAIN + 2 * net.slowness(),
            None => ASK_AGAIN,
        }
    }

    /// For a doubt that no fellow has ended.
    fn seek_way_out(&mut self, now: Time, sender: PeerId, age: Duration, is_needed: bool) {
        let coordinator = self.group.coordinator().map(|it| it.id);
        let held = self.vetting.case.as_ref().and_then(|it| Some((it.doubted[0].0, it.message.as_ref()?.progress()?)));
        let is_said_committed = held.is_some_and(|(doubted, (_, committed))| doubted <= committed);
        if age >= ANSWERED_WITHIN && coordinator == Some(sender) && is_said_committed {
            self.group.ask_for_snapshot();
        }
        if let Some(Case { sender, message: Some(message), .. }) = self.vetting.case.as_deref() {
            self.group.ask_for_skipped(*sender, message);
        }
        if age < YIELD_AFTER || self.vetting.yields_to(now, sender) {
            return;
        }
        // A learner may have been elected by a promotion that is among the entries.
        let is_member = self.group.certified().on_peer(sender).is_some() || self.group.predates_certificates();
        if is_needed && is_member {
            tracing::warn!(cell = %self.cell, peer = ?sender, "takes this peer's entries unchecked, since no majority answers without it");
            self.vetting.yielding = Some(Box::new((sender, now + YIELD_FOR)));
        } else if coordinator.is_none() {
            self.group.withhold_votes(now, sender);
        }
    }

    /// It is deposed only if a majority does the same.
    pub(super) fn stop_backing(&mut self, env: &mut Env, peer: PeerId) {
        self.vetting.ignored = Some(Box::new((peer, env.net.now + IGNORED_FOR)));
        env.net.distrust(peer);
        self.group.shun(peer);
        self.group.withhold_votes(env.net.now, peer);
    }

    fn tell_voters(&self, Env { net, .. }: &mut Env, most: usize, talk: VettingTalk) {
        let is_there = |it: &Contact| it.id != net.me.id && net.standing(it.id) != Standing::Down;
        for voter in Vec::from_iter(self.group.certified().voters().map(|it| it.contact).filter(is_there).take(most)) {
            net.send(&voter, Message::Vetting(self.cell, talk.clone()));
        }
    }

    /// A recruit has its clock from whoever invited it. One that was set far ahead would later second any jump.
    pub fn check_inherited_clock(&mut self, env: &mut Env) {
        if !Clock::new(env.net.now).admits(self.clock.tick_at(env.net.now), env.net.now) {
            self.check_clock(env);
        }
    }

    /// Ours is set back to the later of two followers' clocks, of which one is honest.
    fn check_clock(&mut self, env: &mut Env) {
        if self.group.config().voters().count() >= SHED_FLOOR {
            self.vetting.clock_check = Some(Box::new(ClockCheck { asked: env.net.now, first_answer: None }));
            self.tell_voters(env, SHED_FLOOR - 1, VettingTalk::Doubt(env.net.me.id, Vec::new()));
        }
    }

    /// Returns a message that was held back, and is to be looked at again.
    pub fn on_vetting(&mut self, env: &mut Env, from: Contact, talk: VettingTalk) -> Option<(Contact, group::Message)> {
        let is_coordinator = self.group.coordinator().is_some_and(|it| it.id == from.id);
        let is_voter = self.is_fellow_voter(from.id);
        match talk {
            VettingTalk::Endorse { source, hint, signers } if is_voter && env.net.world.contains(source) => {
                env.routes.on_endorse(&mut env.net, (self.cell, from), source, *hint, &signers)
            }
            VettingTalk::Endorsed(source, endorsement) if is_voter => {
                env.routes.on_endorsed(&env.net, from.id, source, *endorsement);
                if self.is_coordinating_awake() {
                    self.coordinate(env, |coordinator, desk| coordinator.on_endorsed(desk, source));
                }
            }
            VettingTalk::Overdue(import) if is_voter && env.net.world.contains(import.from) => {
                self.coordinate(env, |coordinator, desk| coordinator.on_import(desk, from, *import));
            }
            VettingTalk::Unanswered(player, complaint) if is_voter => {
                self.coordinate(env, |coordinator, desk| coordinator.on_complaint(desk, player, complaint));
            }
            VettingTalk::Recruit(chain) if is_voter => self.on_introduced(&env.net, &chain),
            VettingTalk::Neglects(epoch) if is_voter => self.on_accusation(env, from.id, epoch),
            // One whose removal is being kept from it would take our silence for absence, and then believe the sender alone.
            VettingTalk::Doubt(sender, entries)
                if is_voter || self.is_member_or_recruit(from.id) || self.vetting.has_voted(from.id) =>
            {
                self.on_doubt(env, (from, is_voter), sender, entries)
            }
            VettingTalk::Opinion(held, tick) if is_voter => {
                if !is_coordinator {
                    self.compare_clocks(env.net.now, from.id, tick);
                }
                let case = self.vetting.case.as_mut().filter(|it| it.sender.id != from.id)?;
                case.answerers.retain(|it| it.0 != from.id);
                case.answerers.push((from.id, env.net.now));
                self.clock.observe(tick.min(case.tick), env.net.now);
                case.seconded.extend(case.doubted.extract_if(.., |it| held.contains(it)));
                case.seconded.truncate(MAX_SECONDED);
                return case.message.take().map(|message| (case.sender, message));
            }
            _ => {}
        }
        None
    }

    fn on_doubt(
        &mut self,
        env: &mut Env,
        (from, is_voter): (Contact, bool),
        sender: PeerId,
        mut entries: Vec<(Index, Hash)>,
    ) {
        if let Some(case) =
            self.vetting.case.as_mut().filter(|it| is_voter && it.sender.id == sender && sender != from.id)
            && !case.fellow_doubters.contains(&from.id)
        {
            case.fellow_doubters.push(from.id);
        }
        if is_voter
            && sender == env.net.me.id
            && self.vetting.clock_check.as_ref().is_none_or(|it| env.net.now >= it.asked + CLOCK_CHECK)
        {
            self.check_clock(env);
        }
        if is_voter && sender == env.net.me.id {
            self.introduce_learners(&mut env.net, &from);
        }
        entries.truncate(MAX_DOUBTED);
        entries.retain(|&name| self.entry_at(name.0).is_some_and(|entry| name_of(name.0, entry) == name));
        let is_able = !self.group.is_halted() && env.net.condition() != Condition::Sick;
        if entries.is_empty() && !is_able {
            return;
        }
        let opinion = VettingTalk::Opinion(entries, self.clock.tick_at(env.net.now));
        env.net.send(&from, Message::Vetting(self.cell, opinion));
    }

    fn compare_clocks(&mut self, now: Time, voter: PeerId, tick: Tick) {
        let Some(check) = self.vetting.clock_check.as_mut().filter(|it| now < it.asked + HELD_FOR) else { return };
        let &mut (first, its_tick) = check.first_answer.get_or_insert((voter, tick));
        if first != voter {
            self.vetting.clock_check = None;
            self.clock.yield_to(tick.max(its_tick), now);
        }
    }
}
