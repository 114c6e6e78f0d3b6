//! One member's replica, and the calls that drive it.

use std::collections::VecDeque;

use wire::{Bug, Bytes, Contact, Epoch, Index, MemberId, PeerId, Planted, Rng, Time};

use crate::certificate::{CertificateLog, Evidence, Exchange, Newcomers, Round};
use crate::credit::Credit;
use crate::election::Candidacy;
use crate::handover::SignedOrder;
use crate::history::{LogAnchor, Relation};
use crate::lack::Excuses;
use crate::log::Tip;
use crate::mandate::Allegiance;
use crate::message::Body;
use crate::node::Node;
use crate::ready::Held;
use crate::records::{self, HardState, Repute, Stored};
use crate::renunciation::Renunciation;
use crate::replication::Reign;
use crate::restart::{Confirmation, Incarnations};
use crate::undo::Undo;
use crate::{
    Checkpoint, ChunkList, Configuration, Entry, Liveness, LogSnapshot, Message, Notable, Output, Payload, Signer,
    Verdict,
};

/// A new coordinator sends so many entries without waiting to learn where each member's log ends, which would take a round trip.
/// Each goes with all those before it.
const EAGER_ENTRIES: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Coordinator,
    Follower,
    Learner,
    Unconfirmed,
}

pub struct Group {
    pub(crate) me: MemberId,
    pub(crate) node: Node,
    pub(crate) incarnations: Incarnations,
    pub(crate) news_debts: crate::restart::NewsDebts,
    pub(crate) phase: Phase,
    /// As last put on disk.
    pub(crate) persisted: HardState,
    /// Messages that leave once everything written before them is durable.
    pub(crate) outbox: Vec<(Contact, Message)>,
    pub(crate) held: VecDeque<Held>,
    /// Raft's number for entries that are durable, and wait for the next write to [seal](crate::ready) them.
    pub(crate) unsealed: Option<u64>,
    pub(crate) slack: crate::slack::Slack,
    pub(crate) outputs: Vec<Output>,
    pub(crate) signer: Signer,
    pub(crate) chain: CertificateLog,
    pub(crate) undo: Option<Box<Undo>>,
    pub(crate) exchange: Exchange,
    pub(crate) newcomers: Newcomers,
    pub(crate) allegiance: Allegiance,
    pub(crate) credit: Credit,
    pub(crate) signed_order: Option<Box<SignedOrder>>,
    /// The checkpoint that is being agreed on.
    pub(crate) round: Option<Box<Round>>,
    /// The first to say that this member has been removed.
    pub(crate) dismissed_by: Option<MemberId>,
    /// The last configuration of its own that the group was shown to have gone on from, without it.
    pub(crate) left_behind_at: Index,
    /// It has committed the loss of its own vote, as one of two, and the other has yet to show that it knows.
    pub(crate) has_untold_successor: bool,
    /// A bit for each place in the configuration whose peer has said that it has no such seat.
    pub(crate) vacated: u32,
    /// And for each whose member was unconfirmed when it last asked anything.
    pub(crate) unconfirmed: u32,
    pub(crate) excuses: Excuses,
    pub(crate) halted: Option<crate::halt::Halted>,
    /// It has promised a custodian to take no part.
    pub(crate) is_suspended: bool,
    pub(crate) renunciation: Option<Box<Renunciation>>,
    /// It neither stands nor is a witness until its peer has polled: see [`await_poll`](Self::await_poll).
    pub(crate) awaits_poll: bool,
    pub(crate) refutations: Vec<crate::Refutation>,
    /// See [`note_update`](Self::note_update).
    pub(crate) updated_in: Option<wire::Epoch>,
    /// Until then it takes the word of a member of a later configuration that a majority is in reach.
    pub(crate) summoned_until: Time,
    pub(crate) rng: Rng,
    pub(crate) planted: Planted,
}

/// What a member does beside Raft.
pub(crate) enum Phase {
    Unconfirmed(Box<Confirmation>),
    /// It follows a coordinator, or, lacking one, prepares to stand.
    Member(Candidacy),
    Coordinating(Box<Reign>),
}

impl Group {
    /// A replica read from disk. It is unconfirmed unless the disk is `proven` to be the one that it last wrote.
    pub fn resume(now: Time, stored: Stored, proven: bool, signer: Signer, rng: Rng, planted: Planted) -> Self {
        let Stored { me, snapshot, hard_state, config_written, chain, predates_certificates, undo } = stored;
        let mut group = Self {
            me,
            node: Node::new(me, snapshot, hard_state.epoch, hard_state.vote),
            incarnations: hard_state.incarnations.clone(),
            news_debts: Default::default(),
            phase: Phase::Member(Candidacy::default()),
            persisted: hard_state,
            outbox: Vec::new(),
            held: VecDeque::new(),
            unsealed: None,
            slack: Default::default(),
            outputs: Vec::new(),
            signer,
            chain,
            undo,
            exchange: Exchange::default(),
            newcomers: Newcomers::default(),
            allegiance: Allegiance::default(),
            credit: Credit::default(),
            signed_order: None,
            round: None,
            dismissed_by: None,
            left_behind_at: Index(0),
            has_untold_successor: false,
            vacated: 0,
            unconfirmed: 0,
            excuses: Excuses::default(),
            halted: None,
            is_suspended: false,
            renunciation: None,
            awaits_poll: false,
            refutations: Vec::new(),
            updated_in: None,
            summoned_until: Time(0),
            rng,
            planted,
        };
        if config_written < group.config().index {
            // The next checkpoint erases the entries that the configuration was brought up to date from.
            group.outputs.push(Output::Put(records::CONFIGURATION, records::config_record(me, group.config())));
        }
        if predates_certificates {
            // From now on, no change that comes into the log passes for an old one.
            group.outputs.extend(group.chain.slots().map(|(slot, value)| Output::Put(slot, value)));
        }
        match group.persisted.repute {
            _ if planted.has(Bug::TrustOldDisk) => {}
            Repute::Confirmed if proven => {}
            Repute::CatchingUp if proven => group.catch_up(now),
            _ => group.unconfirm(now),
        }
        match group.persisted.repute {
            Repute::Unconfirmed(doubt) => group.doubt_disk(doubt),
            Repute::Unseated(doubt, at) => group.resume_unseated(doubt, at),
            Repute::Confirmed | Repute::CatchingUp => {}
        }
        group.abandon_unfinished_rollback(now);
        group
    }

    /// Fills an empty seat, which the caller must never fill again. `None` if the snapshot has no such seat.
    pub fn fill(
        now: Time,
        me: MemberId,
        snapshot: LogSnapshot,
        proven: bool,
        signer: Signer,
        rng: Rng,
        planted: Planted,
    ) -> Option<Self> {
        let mut group = Self::can_fill(me, &snapshot)
            .then(|| Self::restore(now, Stored::fresh(me, snapshot), proven, signer, rng, planted))?;
        group.allegiance.is_new = true;
        Some(group)
    }

    /// The same as [`resume`](Self::resume), for a replica whose slots have yet to be written.
    pub fn restore(now: Time, mut stored: Stored, proven: bool, signer: Signer, rng: Rng, planted: Planted) -> Self {
        let puts: Vec<_> = stored.slots().into_iter().map(|(slot, value)| Output::Put(slot, value)).collect();
        let mut group = Self::resume(now, stored, proven, signer, rng, planted);
        group.outputs.splice(..0, puts);
        group
    }

    pub fn can_fill(me: MemberId, snapshot: &LogSnapshot) -> bool {
        snapshot.is_sound() && snapshot.config.get(me).is_some()
    }

    /// What this replica could be resumed from.
    pub fn stored(&self) -> Stored {
        let snapshot = self.snapshot();
        Stored {
            hard_state: HardState { committed: snapshot.committed, ..self.hard_state() },
            chain: self.chain.clone(),
            ..Stored::fresh(self.me, snapshot)
        }
    }

    /// Takes a message that the transport has shown to come from `sender`.
    pub fn step(&mut self, now: Time, sender: Contact, mut message: Message, peers: &impl Liveness) {
        if !self.screen(sender, &mut message) {
            return;
        }
        let message = self.weigh(now, sender, message, peers);
        self.allegiance.is_new = false;
        let Some(mut message) = message else { return };
        self.keep_signed_order(&message);
        let mut certificate = message.evidence.as_mut().and_then(|evidence| evidence.checkpoint.take());
        if let Some(countersigned) = certificate.take_if(|_| message.snapshot().is_none()) {
            self.keep_countersignature(sender, message.from, &countersigned);
        }
        certificate.iter().for_each(|it| self.seek_proof_of_age(Some(it)));
        let (from, believed) = (message.from, self.certified().index);
        self.obey(now, sender, message, peers);
        self.certify_commits();
        if self.chain.is_yet_to_begin() && self.certified().index > believed {
            // It has taken that on trust, but others may need the certificates from it.
            self.tell(from, Body::WantPast);
        }
        if let Some(certificate) =
            certificate.filter(|it| it.index == self.checkpoint().index && !self.has_certified_checkpoint())
            && certificate.hash == self.checkpoint().hash()
        {
            self.chain.set_checkpoint(&certificate, &mut self.outputs);
        }
    }

    fn obey(&mut self, now: Time, sender: Contact, message: Message, peers: &impl Liveness) {
        if let Some(halted) = &self.halted
            && !matches!(message.body, Body::Removed { .. } | Body::Confirm { .. } | Body::Fetch)
        {
            let answer = message.bounce(false).map(|vacant| Message { body: halted.notice(), ..vacant });
            return self.outbox.extend(answer.map(|it| (sender, it)));
        }
        self.has_untold_successor &= message.config < self.config().index || !self.config().has_only(message.from);
        self.withdraw_if_mistaken(peers);
        self.note_repute(&message);
        self.note_excuse(now, &message);
        self.note_summons(now, &message);
        if self.is_suspended && !message.body.is_for_the_suspended() {
            return;
        }
        if !self.take_incarnations(now, sender.id, &message) {
            return;
        }
        if let Some(committed) = message.body.committed_beside_raft() {
            self.learn_committed(committed);
        }
        let from = message.from;
        match message.body {
            Body::Removed { seconded } => self.on_removed(from, seconded),
            Body::Suspended | Body::MoreVotes => {}
            Body::UnseatedBy(member) => self.on_unseated(now, from, member),
            Body::WhoLeads { claimant } => self.on_who_leads(now, &message, claimant),
            Body::Backs { backing, end } => self.on_backs(now, &message, backing, end, peers),
            Body::Confirm { .. } => {
                self.tell(from, self.vouch());
                if let Some(halted) = &self.halted {
                    self.tell(from, halted.notice());
                }
                self.ask_caller(&message);
            }
            Body::Fetch => self.tell(from, Body::Fetched(Box::new(self.snapshot()))),
            Body::Reclaim => self.on_reclaim(from),
            Body::Fetched(snapshot) if self.doubt().is_none() => self.on_candidates_log(now, message.epoch, *snapshot),
            Body::Vouch { tip, committed, is_witness, .. }
                if self.is_better_unheard(from, tip, committed, is_witness) => {}
            Body::Vouch { tip, is_witness, is_proven, .. } => self.on_vouch(now, &message, tip, is_witness, is_proven),
            Body::Fetched(snapshot) => self.on_fetched(now, sender.id, from, message.epoch, *snapshot),
            Body::Vacant | Body::Halted => self.on_vacant(from),
            Body::Unfilled if !self.node.is_leader() => self.on_unwoken_founder(now, from),
            Body::Unbound { config } => self.on_unbound(&message, config),
            _ if matches!(self.phase, Phase::Unconfirmed(_)) => self.ask_caller(&message),
            _ if self.is_from_a_later_era(&message) && !self.enter_era(&message) => {}
            Body::Checkpoint { at, verdict } => self.on_checkpoint_call(from, at, verdict),
            Body::CheckpointSigned { index, hash, signature } => {
                self.on_checkpoint_signed(from, index, hash, *signature)
            }
            Body::Renounce => self.on_renounce(from),
            Body::ProbeCoordinator { .. } => self.on_probe(from),
            Body::NotCoordinating => self.on_disclaimer(from, message.epoch),
            Body::Unfilled => self.on_unfilled(now, from),
            Body::Install(snapshot) => self.on_install(from, message.epoch, *snapshot),
            Body::RequestVote { pre_vote: true, tip, .. }
                if self.turns_down_pre_vote(from, message.epoch, tip, peers) =>
            {
                self.put_off_pre_vote(now, message)
            }
            Body::Standby(is_named) => self.on_standby(from, message.epoch, is_named),
            Body::HandOver { successor, last, is_repeat, .. } => {
                self.on_handover(from, message.epoch, successor, last, is_repeat)
            }
            _ => self.step_raft(now, message),
        }
    }

    /// Does what is due, and reacts to changes in who is alive. Call it at [`next_wake`](Self::next_wake), and after
    /// anything else that happened to the group or its peers.
    pub fn review(&mut self, now: Time, peers: &impl Liveness) {
        self.track_role(now);
        self.renew_reign(now, peers);
        self.mind_claims(now, peers);
        match self.phase {
            _ if self.is_halted() => self.await_removal(now),
            Phase::Unconfirmed(_) => self.seek_confirmation(now, peers),
            Phase::Member(_) => self.mind_coordinator(now, peers),
            Phase::Coordinating(_) => self.mind_members(now, peers),
        }
        self.track_role(now);
        self.call_the_silent(now, peers);
        self.hand_down_chain(peers);
    }

    pub fn next_wake(&self) -> Time {
        match &self.phase {
            _ if let Some(halted) = &self.halted => halted.asks_at,
            Phase::Unconfirmed(confirmation) => confirmation.wake,
            Phase::Member(candidacy) => candidacy.wake().min(self.next_claim_due()),
            Phase::Coordinating(reign) => reign.wake.min(self.next_call()).min(self.next_claim_due()),
        }
    }

    /// Whether a proposal would be taken now.
    pub fn is_open(&self) -> bool {
        self.is_staying() && !self.lags_behind_change() && !self.is_about_to_vote_alone()
    }

    /// Whether this member coordinates, and is not handing over.
    pub(crate) fn is_staying(&self) -> bool {
        self.node.is_leader() && !self.is_handing_over()
    }

    /// Appends `data`. It is committed at the returned index unless this member's epoch ends first.
    pub fn propose(&mut self, data: Bytes) -> Option<Index> {
        if self.is_open() && !self.is_established() && self.backlog() <= EAGER_ENTRIES {
            self.node.resume_probes();
        }
        self.slack.end();
        (self.is_open() && self.node.propose(data)).then(|| self.tip().index)
    }

    /// Whether this member coordinates, and has handed its owner every entry of earlier epochs.
    pub fn is_established(&self) -> bool {
        self.node.is_leader() && self.node.has_entry(Tip { epoch: self.epoch(), index: self.applied() })
    }

    /// Records the owner's state as of an entry that it has applied since the last checkpoint, and frees all but `keep`
    /// entries before that. The chunks must be on disk.
    pub fn save_checkpoint(&mut self, index: Index, state: Bytes, chunks: ChunkList, verdict: Verdict, keep: u64) {
        assert!((self.checkpoint().index..=self.applied()).contains(&index), "a checkpoint never goes back");
        let keep = keep.max(self.needed_through(index).unwrap_or(0));
        let (log, earlier) = (self.node.store_mut(), self.outputs.len());
        log.set_checkpoint(index, state, chunks);
        log.forget_through(Index(index.0.saturating_sub(keep)));
        self.outputs.push(Output::Put(records::CHECKPOINT, log.checkpoint.record()));
        self.outputs.push(Output::Erase(records::entry_slot(Index(0))..records::entry_slot(index.next())));
        verdict.0.inspect(|certificate| self.chain.set_checkpoint(certificate, &mut self.outputs));
        self.slack.edits += self.outputs.len() - earlier;
    }

    /// Frees the memory that only a busy replica needs. It changes nothing else, but the next message costs more.
    pub fn park(&mut self) {
        // A write that is under way is known by a number that only this node can take back.
        if self.held.is_empty() && self.unsealed.is_none() {
            self.held = VecDeque::new();
            self.node.park();
        }
    }

    /// Prefetches what any call will need.
    #[inline]
    pub fn anticipate(&self) {
        self.node.anticipate();
        if let Phase::Coordinating(reign) = &self.phase {
            wire::prefetch::<Reign>(reign);
        }
        self.held.front().map(wire::prefetch);
        self.node.store().anticipate();
    }

    pub fn me(&self) -> MemberId {
        self.me
    }

    pub fn role(&self) -> Role {
        match self.phase {
            Phase::Unconfirmed(_) => Role::Unconfirmed,
            _ if self.node.is_leader() => Role::Coordinator,
            _ if self.config().get(self.me).is_some_and(|me| me.voter) => Role::Follower,
            _ => Role::Learner,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.node.epoch()
    }

    pub fn coordinator(&self) -> Option<Contact> {
        self.contact(self.node.leader()?)
    }

    pub fn config(&self) -> &Configuration {
        &self.node.store().config
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.node.store().checkpoint
    }

    /// The last entry that was handed to the owner as committed.
    pub fn applied(&self) -> Index {
        self.node.store().applied
    }

    /// Entries that are proposed and not yet applied.
    pub fn backlog(&self) -> u64 {
        self.node.last_index().0 - self.applied().0
    }

    /// The entries from the checkpoint to [`applied`](Self::applied).
    pub fn history(&self) -> impl Iterator<Item = &Entry> {
        let log = self.node.store();
        log.after(log.checkpoint.index).take_while(|&(index, _)| index <= log.applied).map(|(_, entry)| entry)
    }

    /// The entries from the checkpoint to the end of the log, committed or not.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        let log = self.node.store();
        log.after(log.checkpoint.index).map(|(_, entry)| entry)
    }

    pub fn last_index(&self) -> Index {
        self.tip().index
    }

    /// The epoch and the index of the last entry.
    pub fn end(&self) -> (Epoch, Index) {
        (self.tip().epoch, self.tip().index)
    }

    pub(crate) fn tip(&self) -> Tip {
        self.node.tip()
    }

    pub(crate) fn committed(&self) -> Tip {
        self.node.committed()
    }

    /// A configuration takes effect once it is known to be committed. Without a coordinator that news must pass from
    /// member to member, or some would wait for ever for a voter that has been removed.
    fn learn_committed(&mut self, committed: Tip) {
        if self.node.learn_committed(committed) {
            // A campaign under the configuration before must not go on.
            if !self.logged(self.last_index(), &[]).is_empty() {
                self.step_down();
            }
            if let Phase::Unconfirmed(confirmation) = &mut self.phase {
                confirmation.hurry();
            }
        }
    }

    /// This replica as it stands, with the entries that the next flush will write.
    pub fn snapshot(&self) -> LogSnapshot {
        let mut snapshot = self.node.store().snapshot();
        let (first, unstored) = self.node.unstored();
        if unstored.len() > 0 {
            snapshot.entries.truncate((first.0 - snapshot.checkpoint.index.0 - 1) as usize);
            snapshot.entries.extend(unstored);
        }
        // Nothing is applied before it is on our disk. But whoever takes an entry that follows a change must learn, as we
        // did, that the change is committed.
        snapshot.committed = self.committed().index;
        let entries = (snapshot.checkpoint.index.0 + 1..=snapshot.committed.0).map(Index).zip(&snapshot.entries);
        for (index, entry) in entries.filter(|(index, _)| *index > self.applied()) {
            if let Payload::Change(change) = &entry.payload {
                snapshot.config = snapshot.config.after(index, **change).unwrap_or(snapshot.config);
            }
        }
        snapshot
    }

    /// Replaces the log by a snapshot that holds every committed entry of ours.
    pub(crate) fn adopt(&mut self, snapshot: LogSnapshot, epoch: Epoch, vote: Option<MemberId>) {
        let gone = |id| self.node.store().config.get(id).is_some() && snapshot.config.get(id).is_none();
        if snapshot.config.index > self.node.store().config.index {
            self.incarnations.forget(gone);
        }
        let committed = snapshot.committed;
        let mut stored = Stored {
            hard_state: HardState { epoch, vote, committed, ..self.hard_state() },
            ..Stored::fresh(self.me, snapshot)
        };
        self.outputs.push(Output::Erase(records::ENTRIES));
        self.outputs.extend(stored.log_slots().into_iter().map(|(slot, value)| Output::Put(slot, value)));
        self.outputs.extend([Output::Reset, Output::ConfigurationChanged]);
        (self.persisted, self.vacated, self.unconfirmed) = (stored.hard_state, 0, 0);
        self.node = Node::new(self.me, stored.snapshot, epoch, vote);
        self.held.iter_mut().for_each(|held| (held.ready, held.seals) = (None, None));
        self.unsealed = None;
        self.vouch_for_whole_log();
        self.chain.on_applied(self.config().index);
    }

    pub(crate) fn vote(&self) -> Option<MemberId> {
        self.node.vote()
    }

    pub(crate) fn contact(&self, id: MemberId) -> Option<Contact> {
        let member = self.config().get(id).or_else(|| self.certified().get(id));
        member.map(|member| member.contact).or_else(|| self.newcomer(id))
    }

    pub(crate) fn envelope(&self, to: MemberId, epoch: Epoch, body: Body) -> Message {
        let (incarnations, anchor) = (self.incarnations_now(), self.anchor_for(&body));
        // Another checkpoint may be saved before the message leaves, so this certificate cannot wait for the rest.
        let checkpoint = if let Body::Install(it) | Body::Fetched(it) = &body {
            self.chain.of_checkpoint(it.checkpoint.index)
        } else {
            None
        };
        let evidence = checkpoint.map(|it| Box::new(Evidence { checkpoint: Some(it), ..Evidence::default() }));
        let (config, is_unhurried) = (self.config().index, self.slack.covers_append(&body));
        Message { from: self.me, to, epoch, config, incarnations, anchor, evidence, is_unhurried, body }
    }

    pub(crate) fn tell(&mut self, to: MemberId, body: Body) {
        if let Some(contact) = self.contact(to) {
            self.outbox.push((contact, self.envelope(to, self.epoch(), body)));
        }
    }

    pub(crate) fn note(&mut self, notable: Notable) {
        self.outputs.push(Output::Noted(notable));
    }

    /// Whether a message claims a later configuration than ours, and comes from a peer that is not in ours.
    pub fn is_from_later_config(&self, sender: PeerId, message: &Message) -> bool {
        message.to == self.me && message.config > self.config().index && self.config().on_peer(sender).is_none()
    }

    /// Whether a peer that is not in our configuration shows another history.
    pub fn is_forked_by_stranger(&self, sender: PeerId, message: &Message) -> bool {
        let is_stranger = message.to == self.me && self.config().on_peer(sender).is_none();
        is_stranger && message.is_sound() && self.relation_to(message) == Relation::Forked
    }

    pub(crate) fn step_raft(&mut self, now: Time, message: Message) {
        let (from, last) = (message.from, self.tip().index);
        let is_vote_request = matches!(message.body, Body::RequestVote { pre_vote: false, .. });
        let ballot = (self.epoch(), self.vote());
        match &message.body {
            // Raft would panic on these, which no member in good order sends.
            Body::Heartbeat { committed } if *committed > last => return,
            // A request for votes leaves only once the log is on disk, so this one was not asked for.
            Body::Ballot { pre_vote: false, granted: true, .. }
                if self.node.is_campaigning() && !self.node.is_all_written() =>
            {
                return;
            }
            Body::Appended { index, .. } if *index > last && message.epoch == self.epoch() => return,
            Body::Append { after, entries, .. }
                if message.epoch < self.epoch() && self.planted.has(Bug::AcceptDeposedCoordinator) =>
            {
                let body = Body::Appended { index: Index(after.index.0 + entries.len() as u64), committed: Index(0) };
                let answer = Message { anchor: LogAnchor::None, ..self.envelope(from, message.epoch, body) };
                self.outbox.extend(self.contact(from).map(|to| (to, answer)));
                return;
            }
            // One with a shorter log cannot have our vote.
            Body::RequestVote { tip, .. } if *tip >= self.tip() => {
                self.credit.promised = Some((from, message.epoch));
                let is_new = is_vote_request && message.epoch > self.epoch();
                if is_new || self.may_be_put_off(now, from) {
                    self.give_way(now);
                }
            }
            _ => {}
        }
        // The other of two has polled, or has not been away.
        self.awaits_poll &= !self.config().get(from).is_some_and(|member| member.voter);
        self.slack.hear(&message);
        self.node.step(message);
        if is_vote_request && self.vote() == Some(from) && ballot != (self.epoch(), self.vote()) {
            // If it wins, its first entry has to pass its uplink's queue as the vote request did.
            self.await_winner(now);
        }
        self.track_role(now);
    }
}
