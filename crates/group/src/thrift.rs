//! Thrifty replication: sending each entry at once only to the followers that a commit will wait for.
//!
//! An entry and its answer are a packet each, for each follower, and a commit needs only the quickest majority. So now and
//! then an entry goes to all, as a *race*. Its winners are then sent every entry at once, and so is one spare: the voter who
//! would be first to stand, since it needs the whole log to win. The others get their entries in batches, each of which is the
//! next race.
//!
//! Raft knows nothing of this. To it, the appends that wait here are merely slow on their way.

use std::time::Duration;

use wire::{Index, MemberId, Time};

use crate::group::Phase;
use crate::message::Body;
use crate::replication::USUAL_GAP;
use crate::{Group, Liveness, Message, Payload, Standing, WRITE_SLACK};

/// A group with fewer voters has too few to spare.
const LEAST_VOTERS: usize = 7;
/// A batch goes with the entry that makes it this long, this large or this old. It goes by itself when entries stop coming.
const BATCH_ENTRIES: usize = 8;
const BATCH_BYTES: usize = 800;
const BATCH_AGE: Duration = Duration::from_millis(1500);
/// Where entries are rarer than usual, it would then hold only one or two.
const SPARSE_BATCH_AGE: Duration = Duration::from_secs(4);
/// There a race is held no more often than this, and the batches between races are [unhurried](crate::slack).
const SPARSE_RACES: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) enum Thrift {
    /// Every follower is sent every entry.
    #[default]
    Off,
    Racing {
        entry: Index,
        began: Time,
        finishers: Vec<MemberId>,
    },
    On(Box<Batching>),
}

pub(crate) struct Batching {
    /// A commit that takes longer has met a loss or a death, and needs the others.
    patience: Duration,
    /// For each of the other voters, all its appends as one.
    batches: Vec<(MemberId, Option<Body>)>,
    raced_at: Time,
    since: Time,
    last_entry: Time,
    /// Until then the followers may put off writing that, so a wait shows nothing.
    slack_until: Time,
}

impl Thrift {
    /// Whether `member` has acknowledged all that it was sent, up to `matched`, and lacks only its batch.
    pub fn explains(&self, member: MemberId, matched: Index) -> bool {
        let Self::On(batching) = self else { return false };
        let batch = batching.batches.iter().find(|(id, _)| *id == member);
        matches!(batch, Some((_, Some(Body::Append { after, .. }))) if after.index <= matched)
    }
}

impl Group {
    pub(crate) fn has_voters_to_spare(&self) -> bool {
        self.config().voters().count() >= LEAST_VOTERS
    }

    /// Without thrift, all followers who keep up are sent the same entries at the same time. It lasts for this epoch.
    pub fn set_thrifty(&mut self, is_thrifty: bool) {
        if let Phase::Coordinating(reign) = &mut self.phase
            && std::mem::replace(&mut reign.is_thrifty, is_thrifty) != is_thrifty
        {
            self.stop_batching();
        }
    }

    /// Whether the last race has made this follower one that is sent every entry at once. Without races, none is.
    pub fn is_prompt(&self, member: MemberId) -> bool {
        self.reign().is_some_and(|reign| reign.prompt.contains(&member))
    }

    /// Whether some followers now get their entries in batches.
    pub fn is_batching(&self) -> bool {
        self.reign().is_some_and(|reign| matches!(reign.thrift, Thrift::On(_)))
    }

    /// Takes an append into its receiver's batch, or else gives it back to be sent.
    pub(crate) fn batch(&mut self, now: Time, to: MemberId, append: Body) -> Option<Body> {
        let Phase::Coordinating(reign) = &mut self.phase else { return Some(append) };
        let Body::Append { after, entries, committed } = &append else { return Some(append) };
        let last = Index(after.index.0 + entries.len() as u64);
        let is_routine = !entries.is_empty() && entries.iter().all(|it| matches!(it.payload, Payload::Data(_)));
        let is_new = is_routine && last == self.node.last_index();
        let race = Thrift::Racing { entry: last, began: now, finishers: Vec::new() };
        let Thrift::On(batching) = &mut reign.thrift else {
            let is_fair = is_new && !self.slack.covers(last);
            if is_fair && reign.is_thrifty && matches!(reign.thrift, Thrift::Off) && reign.resigns_at.is_none() {
                reign.thrift = race;
            }
            return Some(append);
        };
        let Some((_, batch)) = batching.batches.iter_mut().find(|(id, _)| *id == to) else { return Some(append) };
        batching.last_entry = now;
        batching.slack_until = if self.slack.covers(last) { now + WRITE_SLACK } else { batching.slack_until.min(now) };
        match batch {
            Some(Body::Append { after: start, entries: waiting, committed: told })
                if is_new && start.index.0 + waiting.len() as u64 == after.index.0 =>
            {
                waiting.extend_from_slice(entries);
                *told = *committed;
                None
            }
            None if is_new => batch.replace(append),
            // A change of the configuration, or a repair, which must not pass the batch.
            _ => {
                self.stop_batching();
                Some(append)
            }
        }
    }

    /// Sends the batches, and from now on every entry to all.
    pub(crate) fn stop_batching(&mut self) {
        let Phase::Coordinating(reign) = &mut self.phase else { return };
        if let Thrift::On(batching) = std::mem::take(&mut reign.thrift) {
            for (member, batch) in batching.batches {
                batch.into_iter().for_each(|batch| self.tell_at_once(member, batch));
            }
        }
    }

    fn send_batches_unhurried(&mut self, now: Time) {
        let Phase::Coordinating(reign) = &mut self.phase else { return };
        let Thrift::On(batching) = &mut reign.thrift else { return };
        batching.since = now;
        let batches = Vec::from_iter(batching.batches.iter_mut().filter_map(|(to, batch)| Some((*to, batch.take()?))));
        for (member, batch) in batches {
            let message = Message { is_unhurried: true, ..self.envelope(member, self.epoch(), batch) };
            self.send_at_once(message);
        }
    }

    /// Judges a race, or ends the batching if it is time to. Returns when to look again.
    pub(crate) fn mind_thrift(&mut self, now: Time, peers: &impl Liveness) -> Time {
        let Some(reign) = self.reign() else { return Time::NEVER };
        let batching = match &reign.thrift {
            Thrift::Off => return Time::NEVER,
            Thrift::Racing { .. } => {
                self.judge_race(now, peers);
                return Time::NEVER;
            }
            Thrift::On(batching) => batching,
        };
        let waiting = batching.batches.iter().find_map(|(_, batch)| match batch {
            Some(Body::Append { entries, .. }) => Some(entries),
            _ => None,
        });
        let Some(waiting) = waiting else { return Time::NEVER };
        let is_up = |&id: &MemberId| self.contact(id).is_some_and(|it| peers.standing(it.id) == Standing::Up);
        let is_full = waiting.len() >= BATCH_ENTRIES
            || waiting.iter().map(|entry| entry.size()).sum::<usize>() >= BATCH_BYTES
            || batching.last_entry - batching.since >= if reign.gap > USUAL_GAP { SPARSE_BATCH_AGE } else { BATCH_AGE };
        let is_unhurried = self.slack.covers(self.node.last_index());
        let overdue =
            reign.waiting_since().map_or(Time::NEVER, |since| since.max(batching.slack_until) + batching.patience);
        let due = overdue.min(batching.last_entry + reign.lull());
        let is_well = now < due && reign.prompt.iter().all(is_up);
        if is_well && !is_full {
            return due;
        }
        // Only a batch that leaves with the entry makes a fair race.
        let is_fair = batching.last_entry == now && !is_unhurried;
        let has_just_raced = reign.gap > USUAL_GAP && now - batching.raced_at < SPARSE_RACES;
        if is_well && (is_unhurried || has_just_raced) {
            self.send_batches_unhurried(now);
            return Time::NEVER;
        }
        tracing::trace!(
            why = if is_well {
                "full"
            } else if now >= overdue {
                "overdue"
            } else {
                "lull"
            },
            is_fair,
            "thrift"
        );
        self.stop_batching();
        if let (true, Phase::Coordinating(reign)) = (is_fair, &mut self.phase) {
            reign.thrift = Thrift::Racing { entry: self.node.last_index(), began: now, finishers: Vec::new() };
        }
        Time::NEVER
    }

    fn judge_race(&mut self, now: Time, peers: &impl Liveness) {
        let Phase::Coordinating(reign) = &mut self.phase else { return };
        let Thrift::Racing { entry, began, finishers } = &mut reign.thrift else { return };
        let (config, me) = (&self.node.store().config, self.me);
        let followers = || config.voters().filter(move |voter| voter.id != me);
        for follower in followers().filter(|it| self.node.progress(it.id).is_some_and(|it| it.matched >= *entry)) {
            if !finishers.contains(&follower.id) {
                finishers.push(follower.id);
            }
        }
        if config.voters().count() < LEAST_VOTERS {
            (reign.thrift, reign.prompt) = (Thrift::Off, Vec::new());
        } else if finishers.len() >= config.majority() {
            let up = followers().filter(|voter| peers.standing(voter.contact.id) == Standing::Up);
            let first =
                || up.min_by_key(|voter| (peers.cost(voter.contact.id, config), voter.id)).map(|voter| voter.id);
            let standby = reign.standby.map(|named| named.member).or_else(first);
            let mut prompt = finishers[..config.majority() - 1].to_vec();
            prompt.push(standby.filter(|it| !prompt.contains(it)).unwrap_or(finishers[config.majority() - 1]));
            let batches = followers().filter(|it| !prompt.contains(&it.id)).map(|it| (it.id, None)).collect();
            let patience = (now - *began) * 3 / 2;
            reign.prompt = prompt;
            reign.thrift = Thrift::On(Box::new(Batching {
                patience,
                batches,
                raced_at: now,
                since: now,
                last_entry: now,
                slack_until: now,
            }));
        }
    }
}
