//! Carrying out what the group asks for: sending, writing, and applying committed entries.

use std::time::Duration;

use group::{Notable, Output, Payload, Role};
use protocol::Trouble;
use wire::{Index, MemberId, PeerId, Time};

use super::{FIRST_GAUGE, Replica, log_bytes};
use crate::cell::Applied;
use crate::env::Env;
use crate::host::controller::Controller;
use crate::host::leadership::handover::Leadership;
use crate::host::recovery::orphans::ask_about_history;
use crate::io::diverged_key;
use crate::message::{FeedTalk, Message};
use crate::net::Net;
use crate::sizes::{CROWD, GROUP_SIZE};
use crate::{Edit, Key, Note, Rare};

/// With this many voters an entry waits for a lost packet only if four are lost at once, so the transport need not
/// repeat any. The member that missed it is mended by the next entry, or by being chased.
const VOTERS_TO_SPARE: usize = 7;
/// A repair that the spare uplink can carry has ended by then.
const STARVED_AFTER: Duration = Duration::from_secs(120);
/// In a cell that copes with its players, even a starved learner yields to events that would wait longer than this.
const EVENTS_BEHIND_LEARNER: Duration = Duration::from_millis(250);

impl Replica {
    /// The next to fill a group that has long been short. What the events leave over may be less than the log grows by.
    fn starved_learner(&mut self, now: Time) -> Option<MemberId> {
        let config = self.group.config();
        let learner = config.members.iter().find(|it| !it.voter).filter(|_| config.voters().count() < GROUP_SIZE);
        self.repairing_since = learner.map(|_| self.repairing_since.unwrap_or(now));
        (now - self.repairing_since? >= STARVED_AFTER).then_some(learner?.id)
    }

    fn is_lagging_learner(&self, member: MemberId) -> bool {
        self.group.config().get(member).is_some_and(|it| !it.voter) && self.group.is_catching_up(member)
    }

    /// Returns false if the member has been removed.
    pub(super) fn carry_out(&mut self, env: &mut Env, outputs: &mut Vec<Output>) -> bool {
        let (cell, mut committed, mut elected, mut removed) = (self.cell, Vec::new(), false, false);
        self.reigns.note(env.net.now, self.group.epoch());
        env.alter(|lie, env| lie.carries_out(env, cell, &self.group, outputs));
        for output in outputs.iter() {
            if let Output::Send(to, _) = output {
                env.net.links.anticipate(to.id);
            }
        }
        self.ask_for_signatures(env, outputs);
        self.introduce_recruits(&mut env.net, outputs);
        self.coordinator().inspect(|coordinator| coordinator.cascade.send(&mut env.net, cell, &self.group, outputs));
        // In a crowd a short append would overtake a long one, which goes reliably, and both would have to be sent again.
        // And a rush waits for one member, its relief, while no next entry comes to mend a loss.
        let is_crowded = self.coordinator().is_some_and(|it| it.crowd() >= CROWD || it.relief.is_some());
        let is_busy = self.coordinator().is_some_and(|it| it.is_heavily_loaded() && !it.awaits_relief);
        let is_coping = self.coordinator().is_some_and(|it| it.copes_by_cascading());
        let starved = self.starved_learner(env.net.now).filter(|_| !is_crowded);
        // Nobody answers in a learner's place, and its snapshot would be sent again only after many seconds.
        let can_spare_any = !is_crowded
            && self.group.config().voters().count() >= VOTERS_TO_SPARE
            && self.group.role() != Role::Learner;
        let manner = env.net.bundles.manner;
        let is_pressed =
            self.crowd() >= FIRST_GAUGE || self.coordinator().is_some_and(|it| it.awaits_relief || it.relief.is_some());
        let laggards_can_wait =
            manner.is_one_of_many && self.controller.is_some() && !is_pressed && env.net.goodbye.is_none();
        let write_by = env.net.now + group::WRITE_SLACK;
        for output in outputs.drain(..) {
            if let Output::Send(to, message) = &output {
                if let Some(receipt) = message.receipt() {
                    self.sign_logged(env, receipt);
                    for word in self.words_with(env, to, receipt) {
                        let word = Message::Feed(cell, FeedTalk::Word(word));
                        if can_spare_any { env.net.send_once(to, word) } else { env.net.send(to, word) }
                    }
                }
                self.accompany(&mut env.net, to, message);
                env.net.bundles.manner.is_bundled |= laggards_can_wait && self.is_lagging_learner(message.addressee());
            }
            match output {
                Output::Send(to, message)
                    if env.net.bundles.manner.is_bundled && message.snapshot().is_none() && !message.is_bulk() =>
                {
                    env.net.bundle(&to, cell, &self.group, message)
                }
                // A member that is catching up would take all of a busy uplink from the events. Its later appends must not
                // overtake those that wait, or it would be sent them all again, for ever.
                Output::Send(to, message)
                    if is_busy
                        && message.progress().is_some()
                        && (self.group.is_catching_up(message.addressee())
                            || env.net.links.has_backlog_for(to.id, link::Class::Lookup)) =>
                {
                    let member = message.addressee();
                    let is_needed = starved == Some(member) && self.group.is_catching_up(member);
                    let goes_first = is_needed && (!is_coping || has_room_ahead_of_events(&env.net, to.id));
                    let class = if goes_first { link::Class::Commit } else { link::Class::Lookup };
                    env.net.send_as(class, &to, Message::Group(cell, message), Default::default())
                }
                Output::Send(to, message) if message.is_routine() && can_spare_any => {
                    env.net.send_once(&to, Message::Group(cell, message));
                }
                Output::Send(to, message) if message.snapshot().is_some() => {
                    let is_awaited = self.coordinator().is_some_and(|coordinator| coordinator.awaits_relief);
                    env.net.send_snapshot(&to, Message::Group(cell, message), is_awaited);
                }
                Output::Send(to, message) if message.is_bulk() => {
                    env.net.send_as(link::Class::Repair, &to, Message::Group(cell, message), Default::default())
                }
                Output::Send(to, message) => env.net.send(&to, Message::Group(cell, message)),
                Output::Put(slot, value) => env.disk.edit_by(write_by, Edit::Put(Key { shelf: cell.0, slot }, value)),
                Output::Erase(slots) => env.disk.edit_by(write_by, Edit::Erase { shelf: cell.0, slots }),
                Output::Committed(index, entry) => committed.push((index, entry)),
                Output::Reset => {
                    self.pin_checkpoint(env);
                    self.unload(env);
                    self.loaded = Some(env.net.now);
                    // The snapshot may have come without chunks that nobody had.
                    self.mend(env);
                }
                Output::ConfigurationChanged => {
                    tracing::debug!(%cell, voters = self.group.config().voters().count(), "reconfigured");
                    env.net.goodbye.iter_mut().for_each(|goodbye| goodbye.changed_at = env.net.now);
                    self.hold_partners(env)
                }
                Output::Elected { epoch, handover } => {
                    self.drop_controller(env);
                    let orphans = (!handover).then(|| self.crowd());
                    let lead = Leadership::new(env.net.now, cell, orphans, self.reigns.hold_down());
                    let controller = Controller::new(env.net.now, cell, epoch, lead);
                    self.controller = Some(Box::new(controller));
                    env.net.note(Note::Elected { cell, epoch, handover });
                    elected = true;
                }
                Output::SteppedDown => {
                    self.drop_controller(env);
                    self.awake.iter_mut().for_each(|awake| awake.coordinator = None);
                }
                Output::Doubt(contact) => env.net.check(contact),
                Output::Forked(other) => {
                    self.group.shun(other.id);
                    env.report_fork(cell, other);
                    // One of the two may have been given up.
                    ask_about_history(&mut env.net, &other, cell, &self.group);
                }
                Output::Outvoted => {
                    env.disk.edit(Edit::Put(diverged_key(cell), wire::Bytes::new()));
                    self.halt(env, Trouble::Diverged);
                }
                Output::Disputed(with) => {
                    env.raise(cell, Trouble::Disputed, Some(with));
                    if self.group.is_one_of_a_pair() {
                        self.halt(env, Trouble::Disputed);
                    }
                }
                Output::Removed => removed = true,
                Output::Noted(notable) => env.net.rare(cell, rare(notable)),
            }
            env.net.bundles.manner = manner;
        }
        if let Some(&(first, _)) = committed.first() {
            self.apply(env, Index(first.0 - 1), elected, &committed);
        } else if elected {
            // The last coordinator may have left players or outbox items.
            self.coordinate(env, |_, _| ());
        }
        !removed
    }

    fn apply(&mut self, env: &mut Env, before: Index, elected: bool, entries: &[(Index, group::Entry)]) {
        let stirring =
            entries.iter().any(|(_, entry)| matches!(&entry.payload, Payload::Data(data) if !data.is_empty()));
        if let Some(deferring) = self.deferring.as_mut().filter(|_| self.group.role() != Role::Coordinator) {
            for (_, entry) in entries {
                if deferring.deferred.take(env.game, entry).is_err() {
                    return self.halt(env, Trouble::Unreadable);
                }
            }
            if deferring.deferred.crowd < FIRST_GAUGE && !deferring.deferred.may_have_sealed() {
                if stirring {
                    deferring.active = env.net.now;
                    self.clock.follow(deferring.deferred.tick, env.net.now);
                }
                return;
            }
        }
        if !(stirring || elected || self.is_awake()) || self.rouse(env, before).is_none() {
            return;
        }
        if stirring || elected {
            self.coordinate(env, |coordinator, desk| coordinator.before_applying(desk));
        }
        let Some(awake) = &mut self.awake else { return };
        let (version, mut applied) = (awake.state.version, Applied::default());
        let called_at = self.group.checkpoint_due().filter(|_| awake.coordinator.is_none());
        for (index, entry) in entries {
            if called_at == Some(awake.index) {
                awake.draft_in_passing(env, &mut applied);
            }
            let earlier_facts = applied.facts.len();
            if awake.state.apply(&env.net.world, env.planted, entry, &mut applied).is_err() {
                return self.halt(env, Trouble::Unreadable);
            }
            let needs_words = self.group.config().majority() > 1 && !env.planted.has(wire::Bug::NeedNoWords);
            if self.group.role() == Role::Coordinator && needs_words {
                applied.answers.extend(awake.state.digest_answers(&applied.facts[earlier_facts..]));
            }
            (awake.index, awake.log_bytes) = (*index, awake.log_bytes + log_bytes(entry));
        }
        if let Some(coordinator) = awake.coordinator.as_mut().filter(|_| !applied.sealed.is_empty()) {
            coordinator.sealed_at = Some(env.net.now);
        }
        self.newborns.note(env.net.now, &applied);
        awake.sealed.take_from(env, &mut applied);
        if awake.state.game.present_count() >= awake.gauge_at {
            awake.gauge_at = 4 * awake.state.game.present_count();
            env.net.links.probe_soon(env.net.now);
        }
        if stirring {
            awake.active = env.net.now;
            self.clock.follow(awake.state.game.tick(), env.net.now);
            if self.group.role() == Role::Coordinator {
                self.coordinate(env, |coordinator, desk| coordinator.on_applied(desk, version, applied));
            } else {
                awake.standby.follow(&mut env.net, &self.group, &awake.state, version, applied.events);
            }
        }
    }
}

/// Whether an append for `learner` would neither hold the events up for long, nor overtake an earlier one.
fn has_room_ahead_of_events(net: &Net, learner: PeerId) -> bool {
    net.wait() <= EVENTS_BEHIND_LEARNER && !net.links.has_backlog_for(learner, link::Class::Lookup)
}

fn rare(notable: Notable) -> Rare {
    match notable {
        Notable::ChangeRolledBack => Rare::MembershipRolledBack,
        Notable::OldDiskRefuted => Rare::OldDiskRefuted,
        Notable::Confirmed => Rare::RestartConfirmed,
        Notable::Resigned => Rare::CoordinatorResigned,
        Notable::LaggardSentSnapshot => Rare::LaggardSentCheckpoint,
        Notable::RemovedMemberReturned => Rare::RemovedMemberReturned,
    }
}
