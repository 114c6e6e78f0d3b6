//! Queueing commands, and proposing them in batches.

use std::time::Duration;

use wire::{Contact, Time, encode};

use super::imports::{countersign, withhold_unvouched};
use super::pacing::{Pacing, entry_beside_relief};
use super::{Awaited, Coordinator, Desk, Question, Repeatable};
use crate::cell::{Command, Export, Proposal};
use crate::net::Net;
use crate::sizes::TICK_EVERY;

/// A cell with relays commits at least this often, so that their children can soon tell a dead relay from a quiet cell.
/// So does any crowd after an event, since only the next batch shows a watcher that it has lost one.
const QUIET_RELAYED: Duration = Duration::from_millis(150);
/// A voter writes a chunk once it knows that its entry is committed, which at the quicker pace takes this long at most.
const CHUNKS_SPREAD: Duration = Duration::from_secs(3);
const MAX_ENTRY_BYTES: usize = 8 << 10;
/// Proposed and not yet committed.
const MAX_BACKLOG: u64 = 24;

impl Coordinator {
    pub(super) fn submit(&mut self, now: Time, command: Command) {
        self.submit_casually(now, command);
        self.propose_by = now;
    }

    pub(super) fn ask(&mut self, now: Time, asker: Contact, question: Question) {
        let ahead = match question {
            // The answer tells what came of commands that were submitted for it, or for an earlier copy of it.
            Question::Invites { .. } | Question::Admission(..) | Question::Inbox(_) => self.queue.len(),
            Question::LastPages(..) => 0,
            Question::EndOfTurn(_) | Question::Login { .. } | Question::Mail(..) => self.queue.len(),
            Question::Audit(_) | Question::Snapshot(_) | Question::SessionRequest { .. } | Question::Order(_) => 0,
            Question::Cut(..) => 0,
        };
        self.questions.push((asker, question, Awaited::Commands(ahead)));
        self.propose_by = now;
    }

    pub(super) fn submit_once(&mut self, now: Time, token: Repeatable, command: Command) {
        if self.under_way.insert(token) {
            self.submit(now, command);
        }
    }

    /// For a command that nobody waits for. It rides on the next entry.
    pub(super) fn submit_casually(&mut self, now: Time, command: Command) {
        let bytes = wire::encoded_len(&command);
        (self.traffic.offered, self.queued_bytes) = (self.traffic.offered + bytes, self.queued_bytes + bytes);
        self.throttle.on_command(bytes);
        self.queue.push_back(command);
        self.propose_by = self.propose_by.min(now + TICK_EVERY);
    }

    fn tick_interval(&self, net: &Net) -> Duration {
        let has_new_chunks = self.sealed_at.is_some_and(|at| net.now - at < CHUNKS_SPREAD);
        if self.audience.is_empty() || has_new_chunks { TICK_EVERY } else { net.tick_interval(self.audience.len()) }
    }

    fn next_proposal(&self, desk: &Desk) -> Time {
        let (last, stamped) = (self.pacing.last_proposal(), self.stamped);
        let due = desk
            .state
            .game
            .cell()
            .next_due()
            .filter(|&due| due > stamped)
            .map_or(Time::NEVER, |due| desk.clock.time_of(due));
        let is_brisk = self.audience.has_relays() || self.had_events && self.audience.needs_signatures();
        let quiet = if is_brisk { QUIET_RELAYED } else { self.tick_interval(&desk.env.net) };
        let ticking = if self.audience.is_empty() { Time::NEVER } else { due.min(last + quiet) };
        let opens_at = if self.awaits_relief { Pacing::opens_beside_relief } else { Pacing::opens_at };
        self.propose_by.min(ticking).max(opens_at(&self.pacing, &desk.env.net))
    }

    /// Whether nobody waits for this entry: it is a quiet cell's mere tick, or only tidies up after a crossing.
    fn can_wait(&self, desk: &Desk, proposal: &Proposal) -> bool {
        let net = &desk.env.net;
        // Among a few there is no other write to share, and a starved peer is late enough.
        if !self.questions.is_empty() || net.is_small_world() || net.links.is_starved(net.now) {
            return false;
        }
        if self.audience.is_empty() {
            let tidies_up = |command: &Command| match command {
                Command::Import(import) => matches!(import.export, Export::Notice(_)),
                command => matches!(command, Command::Countersign(_) | Command::DigestEvents),
            };
            return !proposal.commands.is_empty() && proposal.commands.iter().all(tidies_up);
        }
        let has_events = desk.state.game.cell().next_due().is_some_and(|due| due <= proposal.tick);
        let is_quiet = self.tick_interval(net) > TICK_EVERY && desk.group.is_batching();
        is_quiet && proposal.commands.is_empty() && !has_events && net.now < self.propose_by
    }

    pub(super) fn propose(&mut self, desk: &mut Desk) -> Time {
        let now = desk.env.net.now;
        // Whatever opens the group again, or shortens its backlog, brings us back here.
        if !desk.group.is_open() || desk.group.backlog() >= MAX_BACKLOG {
            return Time::NEVER;
        }
        if now < self.next_proposal(desk) {
            return self.next_proposal(desk);
        }

        let mut bytes = 0;
        let room = match self.awaits_relief {
            true => entry_beside_relief(&desk.env.net, desk.group.config().members.len()).min(MAX_ENTRY_BYTES),
            false => MAX_ENTRY_BYTES,
        };
        let fits = |command: &&Command| {
            let fits = bytes < room;
            bytes += wire::encoded_len(command);
            fits
        };
        let count = self.queue.iter().take_while(fits).count();
        self.queued_bytes -= self.queue.iter().take(count).map(wire::encoded_len).sum::<usize>();
        let mut commands: Vec<_> = self.heading(desk).into_iter().chain(self.queue.drain(..count)).collect();
        let withheld = withhold_unvouched(desk, &mut commands);
        commands.extend(self.showings(&desk.env.net, desk.state));
        // An idle cell's image stays as it is.
        let is_idle = commands.is_empty() && self.audience.is_empty();
        if !is_idle && !desk.state.digests_events() {
            commands.push(Command::DigestEvents);
        }
        commands.extend(self.cut_for(desk, &commands));
        let mut proposal = Proposal { tick: desk.clock.tick_at(now), commands };
        desk.env.alter(|lie, env| lie.proposes(env, desk.group, desk.state, &mut proposal));
        let trial = self.try_out(desk, &mut proposal);
        countersign(desk, &mut proposal.commands);
        let data = encode(&proposal);

        let copies = self.cascade.copies(desk.group);
        self.charge_entry(&desk.env.net, data.len(), copies);
        if self.queued_bytes >= room {
            self.pacing.on_full_entry();
        }
        let is_unhurried = self.can_wait(desk, &proposal);
        self.stamped = proposal.tick;
        self.propose_by = if self.queue.is_empty() { Time::NEVER } else { now };

        desk.group.expect_entries_every(self.tick_interval(&desk.env.net));
        if let Some(trial) = trial {
            self.draft(desk, trial);
        }
        let index = if is_unhurried { desk.group.propose_unhurried(data) } else { desk.group.propose(data) };
        for command in proposal.commands.iter().filter(|_| index.is_some()) {
            if let Command::Switch { order, .. } = command {
                self.proposed_order = order.rank();
            }
        }
        index.is_none().then(|| self.drop_drafts());
        for (.., awaited) in &mut self.questions {
            if let Awaited::Commands(ahead) = *awaited {
                let left = ahead.saturating_sub(count);
                *awaited = index.filter(|_| left == 0).map_or(Awaited::Commands(left), Awaited::Entry);
            }
        }
        // The outbox may have an item again.
        let wake = if withheld.is_empty() { self.next_proposal(desk) } else { now };
        withheld.into_iter().for_each(|import| self.retake_import(desk, import));
        wake
    }
}
