//! Changing the configuration, and whose votes count meanwhile.
//!
//! The `raft` crate goes by a configuration once it is known to be committed. But a coordinator may commit a change and
//! die with that knowledge, and those who are left may be a majority of the new configuration and not of the old. So a
//! candidate may also go *ahead*, by the change in its log, as the Raft paper has it.
//!
//! Either majority will do, because those of neighbouring configurations overlap. Configurations that are two changes
//! apart must then never be in use at once, and a change needs no commit to come into use. So between two changes of
//! voters a coordinator commits an entry. Whoever has that entry knows the first change to be committed, and whoever
//! lacks it can no longer be elected. An admission serves.
//!
//! A change that is logged cannot be taken back, and the group may need it finished before it can do anything else. So a
//! *roll call* comes first: an entry that is proposed after the change was chosen. A majority of the voters before and one
//! of the voters after must acknowledge it, and so must whoever is to be promoted. Asking who is alive would not do, since
//! one death is always noticed before the other, and a peer that is up may have lost its seat.
//!
//! They may still go in the round trip that follows. A majority of an odd group can then commit a change which leaves it
//! only half of an even one. A coordinator that finds itself so logs the reverse, and is elected ahead by that. No entry
//! need come between the two, since they bring no third configuration into use. It does the same at any later time for
//! a voter that it has demoted, if that runs and would make up the majority.
//!
//! An *inherited* change may be of any age, so its roll call shows nothing. Unless the acknowledgments that commit it are a
//! majority of the new voters too, the reverse is logged at once. To wait until the rest are missed would take seconds.
//!
//! A coordinator that crashes or is deposed first can still [undo](crate::undo) the change.

use std::time::Duration;

use wire::{Bytes, Index, MemberId, Time};

use crate::group::Phase;
use crate::message::Body;
use crate::records::{CONFIGURATION, config_record};
use crate::{Change, Configuration, Entry, Group, Liveness, Member, Message, Output, Payload, Standing};

/// Once a roll call is committed, how long the rest of the answers are waited for. Then the change is dropped.
const ROLL_CALL: Duration = Duration::from_secs(2);

/// What keeps a coordinator's changes of voters apart.
#[derive(Default)]
pub(crate) struct Spacing {
    /// The end of the log when the last was applied, or when the next was chosen. That one waits for a later entry.
    fence: Index,
    waiting: Option<Box<Waiting>>,
    /// The reverse of the change that made the group even, until a majority of the new voters has acknowledged that.
    undo: Option<Box<Change>>,
    /// Whose demotion that change was, if it left more than a pair.
    demoted: Option<MemberId>,
    /// The last change that was [made quietly](Group::change_quietly).
    pub quiet: Index,
}

struct Waiting {
    change: Change,
    lapses_at: Option<Time>,
}

/// The restart rule counts on two voters needing each other, once they have settled. Until then they may go back.
pub(crate) fn can_go_ahead(applied: &Configuration, logged: &Configuration) -> bool {
    let goes_back = |id| applied.get(id).zip(logged.get(id)).is_some_and(|(now, next)| now.voter != next.voter);
    applied.voters().count() > 2 || applied.changed.is_some_and(goes_back)
}

impl Group {
    /// Whether a change would be taken now: the last is done, and this epoch has committed an entry.
    pub fn can_change(&self) -> bool {
        let is_clear = self.reign().is_some_and(|it| it.spacing.waiting.is_none() && it.spacing.undo.is_none());
        is_clear && self.is_open() && !self.node.has_pending_change() && self.is_established()
    }

    /// Proposes a change, at once or after a roll call, which may fail. A coordinator does not remove or demote itself:
    /// it hands over, and its successor does.
    pub fn change(&mut self, change: Change) -> bool {
        let allowed = self.can_change() && !change.unseats(self.me);
        let Some(next) = self.config().after(Index(0), change).filter(|_| allowed) else { return false };
        let (applied, tip, same_voters) = (self.applied(), self.tip().index, next.has_voters_of(self.config()));
        let leaves_only_us = next.voters().count() == 1;
        let Phase::Coordinating(reign) = &mut self.phase else { return false };
        if same_voters || leaves_only_us && applied > reign.spacing.fence {
            return self.node.propose_change(change);
        }
        (reign.spacing.fence, reign.spacing.waiting) = (tip, Some(Box::new(Waiting { change, lapses_at: None })));
        self.stop_batching();
        self.node.propose(Bytes::new())
    }

    /// The same for a step of a repair that nobody has to know of before the next. If it changes no vote, and the group has voters to
    /// spare, the news of its commit rides on the next entry like any other's. That saves a round.
    pub fn change_quietly(&mut self, change: Change) -> bool {
        let keeps_votes = self.config().after(Index(0), change).is_some_and(|next| next.has_voters_of(self.config()));
        let is_proposed = self.change(change);
        let tip = self.tip().index;
        if is_proposed
            && keeps_votes
            && self.has_voters_to_spare()
            && let Some(spacing) = self.spacing()
        {
            spacing.quiet = tip;
        }
        is_proposed
    }

    /// The same as [`change`](Self::change), in place of any other whose roll call is under way.
    pub fn change_instead(&mut self, change: Change) -> bool {
        if let Phase::Coordinating(reign) = &mut self.phase {
            reign.spacing.waiting.take_if(|waiting| waiting.change != change);
        }
        self.change(change)
    }

    /// Proposes a change that is due: the one that settles a new pair, or one whose roll call is over. Returns when to
    /// look again.
    pub(crate) fn resume_change(&mut self, now: Time, peers: &impl Liveness) -> Time {
        self.bear_out();
        // A group that was stored without certificates, or that a thaw has founded, signs its first link the same way.
        let is_unsigned = self.config().index > Index(1) && self.chain.last_link() < Some(self.config().index);
        if self.config().unsettled || is_unsigned {
            self.change(Change::Settle);
        }
        let Some((mut waiting, call)) = self.spacing().and_then(|it| Some((it.waiting.take()?, it.fence.next())))
        else {
            return Time::NEVER;
        };
        let promoted = if let Change::Promote(learner) = waiting.change { self.config().get(learner) } else { None };
        let can_serve = |peer| peers.standing(peer) == Standing::Up || peers.quit_after_us(peer);
        if promoted.is_some_and(|it| self.is_vacant(it.id) || !can_serve(it.contact.id)) {
            return Time::NEVER;
        }
        if self.applied() >= call {
            let next = self.config().after(Index(0), waiting.change);
            if promoted.is_none_or(|it| self.has_acknowledged(it.id, call))
                && next.is_some_and(|next| self.majority_has_acknowledged(&next, call))
            {
                self.can_change().then(|| self.node.propose_change(waiting.change));
                return Time::NEVER;
            }
            waiting.lapses_at.get_or_insert(now + ROLL_CALL + self.lateness(peers) + self.slowness(peers));
        }
        let lapses_at = waiting.lapses_at.unwrap_or(Time::NEVER);
        let Some(spacing) = self.spacing().filter(|_| now < lapses_at) else { return Time::NEVER };
        spacing.waiting = Some(waiting);
        lapses_at
    }

    /// Logs the reverse, if the group has not been seen to work since it became even.
    pub(crate) fn undo_change(&mut self) {
        let Some(undo) = self.spacing().and_then(|spacing| spacing.undo.take()) else { return };
        if self.is_borne_out() {
            self.erase_undo();
        } else if self.configs().len() == 1 {
            self.node.force_change(*undo);
        }
    }

    /// Its last deed if half of the voters are out of reach, and the one that it has just demoted is not.
    pub(crate) fn recall_demoted(&mut self, peers: &impl Liveness) {
        let Some(demoted) = self.reign().and_then(|it| it.spacing.demoted) else { return };
        let is_back = self.config().get(demoted).is_some_and(|it| peers.standing(it.contact.id) == Standing::Up);
        let is_half = self.voters_in_their_seats(peers) + 1 == self.config().majority();
        let is_free = self.is_established() && !self.node.has_pending_change() && !self.may_have_to_undo();
        if is_back && !self.is_vacant(demoted) && is_half && is_free {
            self.node.force_change(Change::Promote(demoted));
        }
    }

    /// Whether vacant seats leave the voters of the last change no majority, and it can still be taken back. Nobody but this
    /// coordinator can do that, so it must not wait for its entries to stall. Only a pair's seats are ever filled again.
    pub(crate) fn has_changed_in_vain(&self, peers: &impl Liveness) -> bool {
        self.may_have_to_undo()
            && self.config().voters().count() > 2
            && self.voters_in_their_seats(peers) < self.config().majority()
    }

    fn voters_in_their_seats(&self, peers: &impl Liveness) -> usize {
        let is_there = |it: &&Member| peers.standing(it.contact.id) != Standing::Down && !self.is_vacant(it.id);
        self.config().voters().filter(is_there).count()
    }

    pub(crate) fn may_have_to_undo(&self) -> bool {
        self.reign().is_some_and(|it| it.spacing.undo.is_some()) && !self.is_borne_out()
    }

    /// Drops an undo that will not be needed. A seat that was vacant may be filled again, which only a new entry shows.
    fn bear_out(&mut self) {
        let Some(fence) = self.reign().filter(|it| it.spacing.undo.is_some()).map(|it| it.spacing.fence) else {
            return;
        };
        if self.is_borne_out() {
            self.spacing().into_iter().for_each(|spacing| spacing.undo = None);
            self.erase_undo();
        } else if self.tip().index == fence && self.config().voters().any(|it| self.is_vacant(it.id)) {
            self.node.propose(Bytes::new());
        }
    }

    /// Whether a majority of the voters has acknowledged the change that made them so, or has committed an entry since.
    fn is_borne_out(&self) -> bool {
        self.majority_has_acknowledged(self.config(), self.config().index)
            || self.reign().is_some_and(|it| self.committed().index > it.spacing.fence)
    }

    fn majority_has_acknowledged(&self, config: &Configuration, index: Index) -> bool {
        config.voters().filter(|voter| self.has_acknowledged(voter.id, index)).count() >= config.majority()
    }

    fn has_acknowledged(&self, member: MemberId, index: Index) -> bool {
        self.node.progress(member).is_some_and(|it| it.matched >= index) && !self.is_vacant(member)
    }

    fn spacing(&mut self) -> Option<&mut Spacing> {
        if let Phase::Coordinating(reign) = &mut self.phase { Some(&mut reign.spacing) } else { None }
    }

    /// Whether the last voter may not know that it votes alone. It can learn that only from this member.
    pub fn owes_notice_to_successor(&self) -> bool {
        self.has_untold_successor && self.config().voters().count() == 1 && !self.is_defunct()
    }

    /// Whether it has been demoted, and the two who are left have yet to settle. Neither can learn of that change, or undo it,
    /// without the other or this member.
    pub fn has_left_an_unsettled_pair(&self) -> bool {
        let config = self.config();
        config.unsettled && config.demoted().is_some_and(|it| it.id == self.me)
    }

    /// Whether a learner's admission is proposed and not yet applied.
    pub fn is_admitting(&self) -> bool {
        let admits =
            |entry: &Entry| matches!(&entry.payload, Payload::Change(change) if matches!(**change, Change::Admit(..)));
        self.node.store().after(self.applied()).any(|(_, entry)| admits(entry))
            || self.node.unstored().1.any(|entry| admits(&entry))
    }

    /// A change may be in force before it is applied here: it is an earlier coordinator's, or our own disk is slow.
    /// Meanwhile Raft would commit by a majority of the configuration before, which need not be one of the cell's
    /// group.
    pub(crate) fn lags_behind_change(&self) -> bool {
        let in_force = if self.is_established() { self.committed().index } else { self.tip().index };
        let mut unapplied = self.node.store().after(self.applied()).take_while(|(index, _)| *index <= in_force);
        unapplied.any(|(_, entry)| matches!(entry.payload, Payload::Change(_)))
    }

    /// Whether it has logged the change that leaves it the only voter. The restart rule counts on two things. That entry is sent only
    /// once it is on this disk, so a disk that lacks it has gone back. And no action follows it until it is applied, so it can be dropped.
    pub(crate) fn is_about_to_vote_alone(&self) -> bool {
        let leaves_only_us = || self.logged(self.last_index(), &[]).last().is_some_and(|it| it.after.has_only(self.me));
        self.node.has_pending_change() && self.config().voters().count() == 2 && leaves_only_us()
    }

    /// The changes that `message` would have this member sign, each with its index and the configuration before it.
    pub fn uncertified_changes(&self, message: &Message) -> Vec<(Index, Configuration, Change)> {
        let is_change = |entry: &Entry| matches!(entry.payload, Payload::Change(_));
        let mut changes = Vec::new();
        match &message.body {
            Body::Append { after, entries, .. } if entries.iter().any(is_change) && self.node.has_entry(*after) => {
                changes.extend(
                    self.logged(after.index, entries).into_iter().map(|it| (it.after.index, it.before, it.change)),
                )
            }
            Body::Install(log) => {
                let mut config = log.config.clone();
                for (index, entry) in (log.checkpoint.index.0 + 1..).map(Index).zip(&log.entries) {
                    // Its own configuration counts only if it is later than ours, and is then certified.
                    if index == self.applied().next() && log.committed <= self.applied() {
                        config = self.config().clone();
                    }
                    if let Payload::Change(change) = &entry.payload
                        && let Some(after) = config.after(index, **change).filter(|_| index > log.committed)
                    {
                        changes.push((index, std::mem::replace(&mut config, after), **change));
                    }
                }
            }
            _ => {}
        }
        changes.retain(|(index, ..)| *index > self.certified().index);
        changes
    }

    /// If it has lost its replica, [`has_vacated`](Self::has_vacated) will soon say so.
    pub fn ask_if_seated(&mut self, member: MemberId) {
        if member != self.me {
            self.tell(member, Body::ProbeCoordinator { committed: self.committed() });
        }
    }

    /// Every configuration that may be in force: the applied one, and those that later entries would make.
    pub(crate) fn configs(&self) -> Vec<Configuration> {
        let log = self.node.store();
        log.config.and_those_after(log.after(log.applied))
    }

    /// The same with a change that has been proposed since the last flush.
    pub fn proposed_configs(&self) -> Vec<Configuration> {
        let later = self.logged(self.last_index(), &[]).into_iter().map(|it| it.after);
        [self.config().clone()].into_iter().chain(later).collect()
    }

    /// The other voters that this member may go by.
    pub(crate) fn config_ahead(&self) -> Option<Configuration> {
        let [applied, logged] = <[Configuration; 2]>::try_from(self.configs()).ok()?;
        let is_stored = self.node.unstored().1.len() == 0;
        (is_stored && can_go_ahead(&applied, &logged) && !logged.has_voters_of(&applied)).then_some(logged)
    }

    /// The configuration that a new coordinator has just committed, until its disk has that. Nothing is applied
    /// meanwhile, so that nobody is told of a commit by fewer than a majority of the last configuration on any disk.
    pub(crate) fn unrecorded_config(&self) -> Option<Configuration> {
        let is_new = self.node.is_leader() && !self.is_established();
        let config = is_new.then(|| self.config_ahead())?.filter(|config| config.index <= self.committed().index)?;
        (self.persisted.committed < config.index || !self.held.is_empty()).then_some(config)
    }

    pub(crate) fn apply_change(&mut self, now: Time, index: Index, change: Change) {
        let Some(config) = self.config().after(index, change) else { return };
        let before = std::mem::replace(&mut self.node.store_mut().config, config.clone());
        self.outputs.push(Output::Put(CONFIGURATION, config_record(self.me, &config)));
        self.outputs.push(Output::ConfigurationChanged);
        self.chain.on_applied(index);
        self.erase_undo();
        // One that has acknowledged nothing may hold another history, which it must not give up on our word alone.
        let has_our_log = matches!(change, Change::Remove(member) if self.node.progress(member).is_some_and(|it| it.matched > Index(0)));
        self.node.count_by(&config);
        (self.vacated, self.unconfirmed) = (0, 0);

        let (coordinating, tip) = (self.node.is_leader(), self.tip().index);
        if let (false, Phase::Coordinating(reign)) = (config.has_voters_of(&before), &mut self.phase) {
            reign.spacing.fence = tip;
            reign.spacing.undo = change.reverse().filter(|_| before.voters().count() % 2 == 1).map(Box::new);
            let undo = reign.spacing.undo.as_deref().filter(|_| config.voters().count() > 2);
            reign.spacing.demoted = if let Some(&Change::Promote(demoted)) = undo { Some(demoted) } else { None };
            self.may_have_to_undo().then(|| self.store_undo(&config));
            let is_inherited = !self.is_established() && self.committed().epoch == self.epoch();
            if is_inherited {
                self.undo_change();
            }
        }
        match change {
            Change::Admit(member, _) if coordinating => self.send_snapshot(now, member),
            // A coordinator can inherit its own removal, and Raft would go on leading without a seat. The replica is
            // kept until others say `Removed`: before that, it may be the only one that knows.
            _ if change.unseats(self.me) => {
                self.has_untold_successor = coordinating && config.voters().count() == 1;
                self.undo_change();
                self.step_down();
            }
            Change::Remove(member) => {
                self.incarnations.forget(|id| id == member);
                self.on_disclaimer(member, self.epoch());
                if let Some(&removed) = before.get(member).filter(|_| coordinating) {
                    self.dismiss(removed, has_our_log);
                }
            }
            // It may have coordinated, and has stepped down if it knows.
            Change::Demote(member) => {
                self.on_disclaimer(member, self.epoch());
                // If it is saying goodbye, it stays until it hears that we know.
                if !coordinating && config.has_only(self.me) {
                    self.tell(member, Body::NotCoordinating);
                }
            }
            _ => {}
        }
    }
}
