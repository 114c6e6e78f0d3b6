//! Which of the hosted cells save nothing, and why.
//!
//! A cell is judged by its log. So one that stalls for a reason that nobody has foreseen is still reported.

use std::collections::BTreeSet;
use std::time::Duration;

use group::{Lack, Presence, Role, Standing};
use link::{Condition, Health};
use protocol::Cause;
use wire::{CellId, Contact, Index, PeerId, Time};

use super::Replica;
use crate::friends::is_online;
use crate::host::Host;
use crate::host::upkeep::is_awaited;
use crate::message::{Message, RouteTalk, Stall};
use crate::net::{Net, Peers, Quest};
use crate::sizes::{ORPHANED, OVERDUE};

/// A member that sees no cause asks the others at most so often.
const ASK_EVERY: Duration = Duration::from_secs(4);
/// A round trip to another continent. A `status` waits so long for the answer.
const ANSWER_WITHIN: Duration = Duration::from_millis(400);
/// It asks only when something else wakes it, and its campaigns are up to eight seconds apart.
const ANSWER_LASTS: Duration = Duration::from_secs(20);

/// What a replica has seen of its group's progress.
#[derive(Default)]
pub(in crate::host) struct Pulse {
    /// Since when it has had no coordinator, or entries that wait, with nothing committed meanwhile.
    stopped: Option<Time>,
    /// When it last had none.
    adrift_at: Time,
    asked_at: Time,
    answer_due: Time,
    /// When it last looked whether a group that seems lost has gone on.
    looked_at: Option<Time>,
    /// Another member's account of the stall, and when that came.
    told: Option<Box<(Stall, Time)>>,
    /// Until when it believes a coordinator who has said that the cell saves.
    reassured_until: Time,
    /// It has heard from a working group since this peer last was away, so its configuration is the latest.
    pub is_in_touch: bool,
    /// Since it last had a coordinator, there was a time when it heard no member. They may have gone on without it.
    was_alone: bool,
}

impl Replica {
    pub fn take_pulse(&mut self, net: &Net) {
        let (now, is_adrift) = (net.now, self.group.adrift_since().is_some());
        self.pulse.was_alone = self.may_have_been_cut_off(net);
        if is_adrift {
            self.pulse.adrift_at = now;
        }
        let is_waiting = is_adrift || self.group.backlog() > 0;
        self.pulse.stopped = is_waiting.then(|| self.pulse.stopped.unwrap_or(now).max(self.changed));
        self.pulse.told.take_if(|_| !is_waiting);
    }

    fn may_have_been_cut_off(&self, net: &Net) -> bool {
        self.group.adrift_since().is_some()
            && (self.pulse.was_alone || self.members().all(|it| it.id == net.me.id || !is_online(net, it.id)))
    }

    pub fn has_stalled_for(&self, net: &Net, span: Duration) -> bool {
        self.pulse.stopped.is_some_and(|since| net.now - since >= span) && self.stall(net).is_some()
    }

    /// A member that has missed a change of voters counts a sound majority where the others know what is lacking.
    pub fn ask_why(&mut self, net: &mut Net) {
        if self.pulse.stopped.is_none_or(|since| net.now - since < OVERDUE) {
            self.pulse.told = None;
        } else if net.now - self.pulse.asked_at >= ASK_EVERY {
            self.pulse.asked_at = net.now;
            if self.stall(net).is_some_and(|stall| stall.cause == Cause::Unknown) {
                for member in Vec::from_iter(self.members().filter(|it| it.id != net.me.id && is_online(net, it.id))) {
                    net.send(&member, Message::Route(self.cell, RouteTalk::WhyStalled));
                    self.pulse.answer_due = net.now + ANSWER_WITHIN;
                }
            }
        }
    }

    /// Fellows who have since been given new seats say of their old ones just what those say who have lost them. So a
    /// group that seems lost is looked for before that is reported. Later, the replica looks as any orphan does.
    pub fn look_if_lost(&mut self, net: &mut Net) {
        let now = net.now;
        if self.group.adrift_since().is_some_and(|since| now - since < ORPHANED)
            && self.pulse.looked_at.is_none_or(|at| now - at >= ASK_EVERY)
            && matches!(self.group.lack(now, |_| Presence::Online), Some(Lack::Replicas))
        {
            self.pulse.looked_at = Some(now);
            net.look_up(Quest::Kin(self.cell));
        }
    }

    /// It is void once somebody whom it misses has come.
    fn told(&self, net: &Net) -> Option<&Stall> {
        let (told, _) = self.pulse.told.as_deref().filter(|(_, at)| net.now - *at < ANSWER_LASTS)?;
        told.absent.iter().all(|&peer| !is_online(net, peer)).then_some(told)
    }

    /// For this peer's owner. Others are told only what it sees for itself, so that no account goes round for ever.
    fn best_account(&self, net: &Net) -> Option<Stall> {
        let own = self.stall(net).filter(|it| it.cause != Cause::Unknown || net.now >= self.pulse.reassured_until)?;
        let told = self.told(net).filter(|_| own.cause == Cause::Unknown);
        // Until the others have had time to answer, it is too early to say that the cause is unknown.
        let asking = OVERDUE..OVERDUE + ANSWER_WITHIN;
        let is_early =
            own.cause == Cause::Unknown && self.pulse.stopped.is_some_and(|it| asking.contains(&(net.now - it)));
        told.map(|told| Stall { config: own.config, ..told.clone() }).or((!is_early).then_some(own))
    }

    fn stall(&self, net: &Net) -> Option<Stall> {
        let (now, group) = (net.now, &self.group);
        let is_led = group.adrift_since().is_none();
        // A coordinator that lacks a majority, or commits nothing, resigns. If a member hears no such thing, it is only
        // behind: it may be unable to write, or have been removed.
        let follows = is_led && group.role() != Role::Coordinator;
        if follows && !group.has_majority_up(&Peers { net, crowd: 0 }) {
            return None;
        }
        let presence = |peer: PeerId| match peer {
            _ if peer == net.me.id && net.condition() == Condition::Sick => Presence::Sick,
            _ if net.links.state(peer) == (Health::Up, Condition::Sick) => Presence::Sick,
            // A follower need not have heard from any other.
            _ if is_online(net, peer) || is_led && net.standing(peer) != Standing::Down => Presence::Online,
            _ => Presence::Absent,
        };
        let is_behind = follows && now - self.pulse.adrift_at >= OVERDUE;
        let is_overdue = self.pulse.stopped.is_some_and(|since| now - since >= OVERDUE) && !is_behind;
        let lack = group.lack(now, presence);
        if !is_overdue && !matches!(lack, Some(Lack::Voters(_))) {
            return None;
        }
        let (config, mut absent) = (group.config(), group.absent_voters(now, presence));
        let online = config.voters().filter(|it| presence(it.contact.id) != Presence::Absent).count();
        // Nobody tells a learner that they are unconfirmed.
        let is_sure = match group.role() {
            Role::Learner => self.pulse.is_in_touch && online == 0,
            _ => self.pulse.is_in_touch || online >= config.majority(),
        };
        let learners = config.members.iter().filter(|it| !it.voter).map(|it| it.contact.id);
        let former = BTreeSet::from_iter(learners.filter(|&it| presence(it) == Presence::Absent).chain(absent.clone()));
        let asks_for_some = matches!(lack, Some(Lack::Voters(needed)) if needed < former.len());
        let is_sure = is_sure && !(asks_for_some && online < config.majority() && self.may_have_been_cut_off(net));
        let (cause, needed) = match lack {
            _ if group.awaits_a_program() => (Cause::Bug, 0),
            Some(Lack::Program) => (Cause::Bug, 0),
            Some(Lack::Voters(needed)) if is_sure => (Cause::Voters, needed),
            Some(Lack::Voters(_) | Lack::Replicas) if !is_sure && !absent.is_empty() => {
                absent = Vec::from_iter(former);
                (Cause::FormerVoters, absent.len())
            }
            Some(Lack::Word) => (Cause::Unconfirmed, 0),
            Some(Lack::Release) => (Cause::Promised, 0),
            Some(Lack::Disk) => (Cause::Disk, 0),
            Some(Lack::Replicas) => (Cause::Lost, 0),
            Some(Lack::Voters(_)) | None => (Cause::Unknown, 0),
        };
        Some(Stall { config: config.index, cause, needed: needed as u32, absent })
    }
}

impl Host {
    pub fn stall(&self, net: &Net, cell: CellId) -> Option<Stall> {
        self.replicas.get(&cell)?.best_account(net)
    }

    pub fn stalls(&self, net: &Net) -> impl Iterator<Item = (CellId, Stall)> {
        self.replicas.values().filter_map(|replica| {
            let mut stall = replica.best_account(net)?;
            // Between two of its jobs a cell is in no queue, but it is paced all the same.
            if stall.cause == Cause::Unknown && self.upkeep.is_behind() && !is_awaited(replica, net.now) {
                stall.cause = Cause::Queued;
            }
            Some((replica.cell, stall))
        })
    }

    /// Returns by when the answers should be here, if any are on their way.
    pub fn ask_why_stalled(&mut self, net: &mut Net) -> Option<Time> {
        self.replicas.values_mut().for_each(|replica| replica.ask_why(net));
        let untold = self.replicas.values().filter(|replica| replica.told(net).is_none());
        untold.map(|replica| replica.pulse.answer_due).max().filter(|&due| net.now < due)
    }

    pub fn on_stalled(&mut self, net: &Net, teller: PeerId, cell: CellId, stall: &Stall) {
        let is_news = self.has_member(cell, teller) && stall.is_sound() && stall.cause != Cause::Unknown;
        if let Some(replica) = self.replicas.get_mut(&cell).filter(|_| is_news)
            && replica.told(net).is_none_or(|known| known.weight() <= stall.weight())
        {
            replica.pulse.told = Some(Box::new((stall.clone(), net.now)));
        }
    }

    pub fn on_why_stalled(&self, net: &mut Net, asker: Contact, cell: CellId) {
        let saves =
            |it: &Replica| it.group.role() == Role::Coordinator && it.group.is_established() && it.stall(net).is_none();
        if self.replicas.get(&cell).is_some_and(|it| saves(it)) {
            net.send(&asker, Message::Route(cell, RouteTalk::NotStalled));
        } else {
            self.explain_stall(net, asker, cell);
        }
    }

    /// It holds until the answer to the next question is due.
    pub fn on_not_stalled(&mut self, now: Time, teller: PeerId, cell: CellId) {
        if self.has_member(cell, teller)
            && let Some(replica) = self.replicas.get_mut(&cell)
        {
            replica.pulse.reassured_until = now + ASK_EVERY + ANSWER_WITHIN;
        }
    }

    pub fn is_led(&self, cell: CellId) -> bool {
        self.replicas.get(&cell).is_some_and(|replica| replica.group.adrift_since().is_none())
    }

    /// The replicas that have no coordinator, each with the index of its configuration.
    pub fn adrift(&self) -> impl Iterator<Item = (CellId, Index)> {
        let adrift = self.replicas.values().filter(|replica| replica.group.adrift_since().is_some());
        adrift.map(|replica| (replica.cell, replica.group.config().index))
    }

    /// Most players have no replica of their cell, and only its members can tell who is of use to it.
    pub fn explain_stall(&self, net: &mut Net, asker: Contact, cell: CellId) {
        let replica = self.replicas.get(&cell).filter(|it| it.group.adrift_since().is_some() && asker.id != net.me.id);
        if let Some(stall) = replica.and_then(|replica| replica.stall(net)) {
            net.send(&asker, Message::Route(cell, RouteTalk::Stalled(Box::new(stall))));
        }
    }
}
