//! Turning Raft's progress into writes, messages and committed entries, with nothing said before it is durable.
//!
//! A disk's last write, if damaged, looks like one that a power cut has torn, and is dropped. Other voters make up for that. A
//! coordinator that may have none counts its entries only once a later write *seals* them, by which their loss would show.

use wire::{Bug, Contact, Index, MemberId, Time, encode};

use crate::message::Body;
use crate::node::Outgoing;
use crate::records::{self, HardState};
use crate::{Configuration, Entry, Group, Message, Notable, Output, Payload};

/// What waits for one write.
pub(crate) struct Held {
    write: u64,
    /// Raft's number for the entries in it.
    pub ready: Option<u64>,
    /// The same for the entries that it seals.
    pub seals: Option<u64>,
    /// It changed the epoch, the vote or the incarnations, or leaves one voter, so not even a coordinator may speak
    /// before it is durable.
    solemn: bool,
    pub can_wait: bool,
    pub messages: Vec<(Contact, Message)>,
}

impl Group {
    /// Whether there is anything to [`flush`](Self::flush).
    pub fn has_news(&self) -> bool {
        let is_ready =
            || self.node.has_ready() && self.unrecorded_config().is_none_or(|it| self.persisted.committed < it.index);
        let has_output = !self.outputs.is_empty() || !self.outbox.is_empty();
        has_output || self.unsealed.is_some() || is_ready() || self.has_new_hard_state()
    }

    /// Whether any message waits for a write.
    pub fn holds_messages(&self) -> bool {
        self.held.iter().any(|held| !held.messages.is_empty())
    }

    /// A higher commit index alone is not worth an fsync.
    fn has_new_hard_state(&self) -> bool {
        let HardState { epoch, vote, committed: _, incarnations, repute } = &self.persisted;
        (*epoch, *vote, incarnations, *repute) != (self.epoch(), self.vote(), &self.incarnations, self.repute())
    }

    pub(crate) fn is_writing_hard_state(&self) -> bool {
        self.has_new_hard_state() || self.held.iter().any(|held| held.solemn)
    }

    /// Appends all outputs so far to `outputs`. The puts and erasures among them become the owner's write number
    /// `write`; returns whether there are any, in which case [`written`](Self::written) must follow.
    pub fn flush(&mut self, now: Time, write: u64, outputs: &mut Vec<Output>) -> bool {
        let mut prompt = Vec::new();
        let mut ready = None;
        while self.node.has_ready() {
            self.certify_commits();
            if let Some(config) = self.unrecorded_config() {
                let record = Output::Put(records::CONFIGURATION, records::config_record(self.me, &config));
                if self.persisted.committed < config.index {
                    self.outputs.push(record);
                    self.store_undo(&config);
                }
                break;
            }
            ready = Some(self.take_ready(now, &mut prompt));
        }

        // The other of two leaves once it hears that we vote alone, and without it we could never learn that again.
        let is_left_alone = self.outputs.iter().any(|out| matches!(out, Output::ConfigurationChanged))
            && self.config().has_only(self.me);
        let logs_being_left = self.node.is_leader()
            && self.is_about_to_vote_alone()
            && self.outputs.iter().any(|out| matches!(out, Output::Put(slot, _) if records::ENTRIES.contains(slot)));
        let (solemn, seals) = (self.has_new_hard_state() || is_left_alone || logs_being_left, self.unsealed.take());
        let edits = self.outputs.iter().filter(|out| matches!(out, Output::Put(..) | Output::Erase(_))).count();
        let can_wait = std::mem::take(&mut self.slack.edits) == edits && !solemn && seals.is_none();
        let writes = solemn || edits > 0 || seals.is_some();
        if writes {
            self.persisted = self.hard_state();
            self.outputs.push(Output::Put(records::HARD_STATE, encode(&self.persisted)));
            self.held.push_back(Held { write, ready: None, seals, solemn, can_wait, messages: Vec::new() });
        }

        // A coordinator sends entries while it writes them.
        if self.held.iter().any(|held| held.solemn) {
            self.outbox.append(&mut prompt);
        }
        match self.held.back_mut() {
            Some(held) => {
                held.ready = ready.or(held.ready);
                held.can_wait &= self.outbox.iter().all(|(_, message)| self.slack.covers_answer(message));
                held.messages.append(&mut self.outbox);
            }
            None => {
                ready.inspect(|&ready| self.node.on_written(ready));
                prompt.append(&mut self.outbox);
            }
        }
        let first = outputs.len();
        outputs.append(&mut self.outputs);
        outputs.extend(prompt.into_iter().map(|(to, message)| Output::Send(to, message)));
        for output in &mut outputs[first..] {
            if let Output::Send(_, message) = output {
                self.attach_evidence(message);
            }
        }
        // Most groups are idle most of the time.
        (self.outputs, self.outbox) = (Vec::new(), Vec::new());
        writes
    }

    /// Sends a coordinator's word that vouches for no write of its own, and so need not wait for a slow disk.
    pub(crate) fn tell_at_once(&mut self, to: MemberId, body: Body) {
        self.send_at_once(self.envelope(to, self.epoch(), body));
    }

    pub(crate) fn send_at_once(&mut self, message: Message) {
        match self.contact(message.to) {
            Some(contact) if self.is_writing_hard_state() => self.outbox.push((contact, message)),
            Some(contact) => self.outputs.push(Output::Send(contact, message)),
            None => {}
        }
    }

    /// The owner's writes up to number `write` are durable.
    pub fn written(&mut self, write: u64) {
        while let Some(held) = self.held.pop_front_if(|held| held.write <= write) {
            held.seals.inspect(|&ready| self.node.on_written(ready));
            match held.ready {
                Some(ready) if self.may_be_sole_witness() => self.unsealed = Some(ready),
                Some(ready) => self.node.on_written(ready),
                None => {}
            }
            self.outputs.extend(held.messages.into_iter().map(|(to, message)| Output::Send(to, message)));
        }
        if self.planted.has(Bug::AckBeforeMajority) && self.node.is_leader() && self.configs().len() == 1 {
            self.node.commit_without_majority();
        }
        self.certify_commits();
    }

    /// Whether it may commit an entry that none of those has who would confirm it after a reboot.
    pub(crate) fn may_be_sole_witness(&self) -> bool {
        let has_too_few = |config: &Configuration| config.voters().count() == 1 || config.unsettled;
        self.node.is_leader() && self.config().voters().count() <= 3 && self.configs().iter().any(has_too_few)
    }

    pub(crate) fn hard_state(&self) -> HardState {
        HardState {
            epoch: self.epoch(),
            vote: self.vote(),
            committed: self.node.commit_index(),
            incarnations: self.incarnations.clone(),
            repute: self.repute(),
        }
    }

    fn take_ready(&mut self, now: Time, prompt: &mut Vec<(Contact, Message)>) -> u64 {
        let ready = self.node.take_ready();
        self.store(ready.entries);
        self.release_withheld(now, prompt);
        prompt.extend(ready.prompt.into_iter().filter_map(|message| self.address(now, message)));
        for message in ready.once_written {
            // A pre-vote binds nobody. Held for a slow disk, it would come after the next candidate's turn.
            let is_pre_vote = matches!(
                message.body,
                Some(Body::RequestVote { pre_vote: true, .. } | Body::Ballot { pre_vote: true, .. })
            );
            let message = self.address(now, message);
            if is_pre_vote { &mut *prompt } else { &mut self.outbox }.extend(message);
        }
        ready.committed.into_iter().for_each(|(index, entry)| self.apply(now, index, entry));
        self.node.on_applied();
        // A learner may just have been given a vote.
        self.release_withheld(now, prompt);
        ready.number
    }

    fn store(&mut self, entries: Vec<(Index, Entry)>) {
        let Some(&(first, _)) = entries.first() else { return };
        let log = self.node.store();
        if first <= log.last() {
            if log.after(Index(first.0 - 1)).any(|(_, entry)| matches!(entry.payload, Payload::Change(_))) {
                self.note(Notable::ChangeRolledBack);
            }
            self.outputs.push(Output::Erase(records::entry_slot(first)..records::ENTRIES.end));
        }
        for (index, mut entry) in entries {
            self.outputs.push(Output::Put(records::entry_slot(index), entry.record()));
            self.slack.edits += usize::from(self.slack.covers(index));
            self.node.store_mut().put(index, entry);
        }
    }

    pub(crate) fn address(&mut self, now: Time, Outgoing { to, epoch, body }: Outgoing) -> Option<(Contact, Message)> {
        let body = match body {
            Some(body) if self.can_ride_on_next_entry(to, &body) => return None,
            Some(body) if epoch == self.epoch() => {
                let body = self.withhold(to, body)?;
                self.batch(now, to, body).and_then(|body| self.without_repeats(now, to, body))?
            }
            Some(body) => body,
            // We may have been deposed since Raft asked, and then our log is no longer that epoch's.
            None if !self.node.is_leader() || epoch != self.epoch() => return None,
            None => {
                self.note(Notable::LaggardSentSnapshot);
                self.snapshot_for(now, to)
            }
        };
        Some((self.contact(to)?, self.envelope(to, epoch, body)))
    }

    fn apply(&mut self, now: Time, index: Index, entry: Entry) {
        debug_assert_eq!(self.node.store().entry(index).map(|stored| stored.epoch), Some(entry.epoch));
        self.node.store_mut().applied = index;
        if let Payload::Change(change) = &entry.payload {
            self.apply_change(now, index, **change);
        }
        self.outputs.push(Output::Committed(index, entry));
    }
}
