//! Holding events back until a majority of the cell's voters has come to the same.
//!
//! Each voter applies an entry as it logs it, and gives its *word*: the version and the [`EventDigest`] that it has got to. A
//! watcher hears that in the voter's receipt. The word also goes to the coordinator beside the acknowledgment, with a [`Code`] for
//! each player, and comes down the tree beside the batch, a majority's codes joined in one. So a watcher needs no session with any voter, and waits no longer for the
//! words than for the batch. A later word covers a lost one, and whoever still lacks some has the coordinator ask the voters again.
//!
//! The root holds its batches too, so a coordinator with faulty memory publishes none of its mistakes. In a crowd only the root
//! does, and the relays that get drafts. The other watchers believe the root's signature, so no word takes the root's uplink.

use std::collections::VecDeque;
use std::time::Duration;

use link::Care;
use wire::{Bug, CellId, Contact, Index, PeerId, Planted, Time, Version};

use super::EventBatch;
use crate::cell::{AnswerDigest, EventDigest, Events};
use crate::message::{Code, CodedWord, FeedTalk, JointWord, KeyTag, Message, SealedBatch, WordTalk};
use crate::net::Net;
use crate::sizes::CROWD;

/// Of each voter. More than there are entries under way.
const MAX_WORDS: usize = 32;
const MAX_CODED: usize = 256;
/// Several seconds of a busy cell. A watcher that is further behind does better with a snapshot.
const MAX_HELD: usize = 256;
/// Words come beside the batch, and at worst a packet after it. The wait doubles with each question, up to the second figure.
const ASK_AFTER: (Duration, Duration) = (Duration::from_millis(60), Duration::from_secs(1));
/// One who has asked is sent each word as it comes: for long enough to get the voters' answers, and for the second figure if it asks
/// again within that. A root that is short of uplink sends them with each batch.
const LISTENS_FOR: (Duration, Duration) = (Duration::from_millis(400), Duration::from_secs(5));
/// Such a root asks the voters for its watchers no more often than this.
const ASK_SPARINGLY: Duration = Duration::from_secs(1);

/// A joint word on the wire.
pub(super) const WORD_BYTES: usize = 30;

/// A cell's voters, as far as this peer knows them.
#[derive(Default)]
pub(crate) struct Voters {
    pub config: Index,
    pub contacts: Vec<Contact>,
    pub majority: usize,
}

impl Voters {
    pub fn new(config: Index, contacts: Vec<Contact>, majority: usize, planted: Planted) -> Self {
        Self { config, contacts, majority: if planted.has(Bug::NeedNoWords) { 1 } else { majority } }
    }
}

/// What voters have lately said of the answers that their logs give.
#[derive(Default)]
pub(crate) struct AnswerWords(Vec<(PeerId, AnswerDigest)>);

impl AnswerWords {
    pub fn hear(&mut self, voter: PeerId, digests: Vec<AnswerDigest>) {
        for digest in digests.into_iter().take(MAX_WORDS) {
            self.0.retain(|(of, earlier)| (*of, earlier.proposal) != (voter, digest.proposal));
            if self.0.iter().filter(|(of, _)| *of == voter).count() >= MAX_WORDS {
                self.0.extract_if(.., |(of, _)| *of == voter).next();
            }
            self.0.push((voter, digest));
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_WORDS * group::Configuration::MAX));
    }

    /// `None` if `voter` has said nothing of that entry.
    pub fn agrees(&self, voter: PeerId, ours: AnswerDigest) -> Option<bool> {
        self.0.iter().find(|(of, it)| (*of, it.proposal) == (voter, ours.proposal)).map(|&(_, it)| it == ours)
    }
}

#[derive(Default)]
pub(super) struct Agreement {
    pub voters: Voters,
    /// They follow on from the replicated view, without a gap.
    held: VecDeque<Held>,
    /// The digest after each of their events.
    digests: Vec<Events>,
    /// From the voters themselves.
    words: Vec<Word>,
    /// By way of the coordinator.
    coded: Vec<CodedWord>,
    /// When the voters are next to be asked, and how often they have been since anything was agreed.
    asking: Option<(Time, u32)>,
    listeners: Vec<(Contact, Time)>,
    /// At the root: each watcher whom a relay feeds, after the root's child that it hangs under.
    pub branches: Vec<(PeerId, KeyTag)>,
    spares_voters_until: Time,
}

pub(super) struct Held {
    pub batch: EventBatch,
    pub sealed: SealedBatch,
    pub is_drafted: bool,
}

struct Word {
    voter: PeerId,
    events: Events,
    /// Only the root gets these.
    codes: Vec<(KeyTag, Code)>,
}

impl Agreement {
    pub fn last_held(&self) -> Option<&EventBatch> {
        self.held.back().map(|it| &it.batch)
    }

    pub fn is_full(&self) -> bool {
        self.held.len() >= MAX_HELD
    }

    /// `shown` is where the replicated view stands.
    pub fn hold(&mut self, shown: Events, held: Held) {
        self.digests.extend(held.batch.digests_after(self.end(shown)));
        self.held.push_back(held);
    }

    /// Where the replicated view would stand with all that is held.
    pub fn end(&self, shown: Events) -> Events {
        self.digests.last().copied().unwrap_or(shown)
    }

    pub fn on_word(&mut self, net: &mut Net, cell: CellId, voter: PeerId, events: Events, codes: Vec<(KeyTag, Code)>) {
        // The same word again may have codes for fewer players, or for more.
        if let Some(same) = self.words.iter_mut().find(|it| (it.voter, it.events) == (voter, events)) {
            same.codes.retain(|kept| !codes.contains(kept));
            same.codes.splice(..0, codes.iter().copied());
            same.codes.truncate(2 * CROWD);
        } else {
            if self.words.iter().filter(|it| it.voter == voter).count() >= MAX_WORDS {
                self.words.extract_if(.., |it| it.voter == voter).next();
            }
            self.words.drain(..self.words.len().saturating_sub(MAX_WORDS * group::Configuration::MAX));
            self.words.push(Word { voter, events, codes: codes.clone() });
        }
        if is_short_of_uplink(net) {
            return;
        }
        let word = Word { voter, events, codes };
        let now = net.now;
        for (listener, _) in self.listeners.iter().filter(|&&(_, until)| now < until) {
            self.send(net, cell, listener, word.coded_for(listener.id).collect(), Care::Reliable);
        }
    }

    pub fn on_coded(&mut self, words: Vec<CodedWord>) {
        self.coded.extend(words.into_iter().filter(|it| it.voters.len() <= group::Configuration::MAX));
        self.coded.drain(..self.coded.len().saturating_sub(MAX_CODED));
    }

    fn digest_at(&self, version: Version) -> Option<EventDigest> {
        let at = self.digests.binary_search_by_key(&version, |it| it.version).ok()?;
        Some(self.digests[at].digest)
    }

    /// The latest held version that a majority bears out. The batches themselves are the word of their `teller`.
    pub fn agreed(&self, net: &mut Net, cell: CellId, teller: Option<PeerId>) -> Option<Version> {
        let (voters, end) = (&self.voters.contacts, self.digests.last()?.version);
        let by_own_word = |voter: &Contact| {
            let is_true =
                |it: &&Word| it.voter == voter.id && self.digest_at(it.events.version) == Some(it.events.digest);
            let said = self.words.iter().filter(is_true).map(|it| it.events.version).max();
            if Some(voter.id) == teller { Some(end) } else { said }
        };
        let mut reached = Vec::from_iter(voters.iter().map(by_own_word));
        // Codes are checked only where receipts are missing, since the first of each voter takes a key.
        for word in self.coded.iter().rev() {
            let Some(digest) = self.digest_at(word.version) else { continue };
            let events = Events { version: word.version, digest };
            let is_named = |&place: &usize| word.voters.contains(&KeyTag::of(voters[place].id));
            let named = Vec::from_iter((0..voters.len()).filter(is_named));
            // Two voters may have one tag. The root joins neither's word to another.
            for places in named.chunks(word.voters.len().max(1)) {
                let is_needed = reached.iter().filter(|&&it| it >= Some(word.version)).count() < self.voters.majority
                    && places.iter().any(|&place| reached[place] < Some(word.version));
                let speakers = Vec::from_iter(places.iter().map(|&place| voters[place].id));
                if is_needed && net.joint_code(&speakers, cell, &events) == Some(word.code) {
                    for &place in places {
                        reached[place] = reached[place].max(Some(word.version));
                    }
                }
            }
        }
        reached.sort_unstable_by(|one, other| other.cmp(one));
        *reached.get(self.voters.majority.checked_sub(1)?)?
    }

    /// Whether the voters' own words bear out all of a `batch` that follows on from `shown`, and that is not held.
    pub fn bears_out(&self, shown: Events, batch: &EventBatch, teller: PeerId) -> bool {
        let end = batch.digests_after(shown).last().unwrap_or(shown);
        let agrees =
            |voter: PeerId| voter == teller || self.words.iter().any(|it| (it.voter, it.events) == (voter, end));
        self.voters.contacts.iter().filter(|it| agrees(it.id)).count() >= self.voters.majority.max(1)
    }

    /// Whether so many voters have come to other events that no majority can bear these out.
    pub fn is_disputed(&self) -> bool {
        let differs = |it: &Word| self.digest_at(it.events.version).is_some_and(|ours| ours != it.events.digest);
        let dissents = |voter: &&Contact| self.words.iter().any(|it| it.voter == voter.id && differs(it));
        let Voters { contacts, majority, .. } = &self.voters;
        !self.held.is_empty() && contacts.len() - contacts.iter().filter(dissents).count() < *majority
    }

    /// Gives up the batches that end no later than `agreed`. Also returns where their events lead, if they have any.
    pub fn release(&mut self, agreed: Version) -> (Vec<Held>, Option<Events>) {
        let count = self.held.iter().take_while(|it| it.batch.version() <= agreed).count();
        let released = Vec::from_iter(self.held.drain(..count));
        let mut end = None;
        if let Some(shown) = released.last().map(|it| it.batch.version()) {
            end = self.digest_at(shown).map(|digest| Events { version: shown, digest });
            self.digests.retain(|it| it.version > shown);
            self.words.retain(|it| it.events.version >= shown);
            self.coded.retain(|it| it.version > shown);
            self.asking = None;
        }
        (released, end)
    }

    /// Gives up all batches, and keeps the words.
    pub fn take_held(&mut self) -> VecDeque<Held> {
        (self.digests, self.asking) = Default::default();
        std::mem::take(&mut self.held)
    }

    /// At the root: a majority's words on just these `events`, under one code for each player.
    pub fn joint_word(&self, me: PeerId, events: Events) -> Option<JointWord> {
        let voters = &self.voters.contacts;
        let is_voter = |peer: PeerId| voters.iter().any(|it| it.id == peer);
        let has_own_tag = |peer: PeerId| voters.iter().filter(|it| KeyTag::of(it.id) == KeyTag::of(peer)).count() == 1;
        let fitting = self.words.iter().filter(|it| it.events == events && is_voter(it.voter) && has_own_tag(it.voter));
        let needed = self.voters.majority.saturating_sub(usize::from(is_voter(me)));
        let words = Vec::from_iter(fitting.filter(|it| !it.codes.is_empty()).take(needed));
        let joined = |&(player, _): &(KeyTag, Code)| {
            let codes = words.iter().map(|it| it.sole_code(player));
            Some((player, codes.reduce(|one, other| Some(one?.join(other?)))??))
        };
        let codes = words.first().filter(|_| words.len() == needed)?.codes.iter().filter_map(joined).collect();
        Some(JointWord {
            voters: words.iter().map(|it| KeyTag::of(it.voter)).collect(),
            version: events.version,
            codes,
        })
    }

    /// At the root: sends `child` its part of the `joint` word. One false code spoils that, so one who has asked also gets the
    /// words one by one.
    pub fn pass_down(&self, net: &mut Net, cell: CellId, child: &Contact, joint: Option<&JointWord>, care: Care) {
        let is_under_it = |tag: KeyTag| self.branches.contains(&(child.id, tag));
        let part = joint.map(|it| it.only_for(|tag| tag == KeyTag::of(child.id) || is_under_it(tag)));
        let has_its_own = part.iter().flat_map(|it| &it.codes).any(|&(tag, _)| tag == KeyTag::of(child.id));
        if let Some(part) = part {
            send_joint(net, cell, child, (self.voters.config, part), care);
        }
        if !has_its_own || self.listeners.iter().any(|&(it, until)| it.id == child.id && net.now < until) {
            self.pass_on(net, cell, child, care);
        }
    }

    /// At the root: sends `watcher` each voter's first word that covers all that has been released.
    pub fn pass_on(&self, net: &mut Net, cell: CellId, watcher: &Contact, care: Care) {
        let first_of = |voter: &Contact| {
            let words = self.words.iter().filter(|it| it.voter == voter.id);
            words.flat_map(|it| it.coded_for(watcher.id)).fold(Vec::new(), |mut first: Vec<CodedWord>, word| {
                first.retain(|it| it.version <= word.version);
                first.extend(first.first().is_none_or(|it| it.version == word.version).then_some(word));
                first
            })
        };
        self.send(net, cell, watcher, self.voters.contacts.iter().flat_map(first_of).collect(), care);
    }

    fn send(&self, net: &mut Net, cell: CellId, watcher: &Contact, words: Vec<CodedWord>, care: Care) {
        if !words.is_empty() {
            let talk = FeedTalk::Word(WordTalk::Passed(self.voters.config, words));
            net.spread([watcher].into_iter(), &Message::Feed(cell, talk), care);
        }
    }

    /// At the root: `watcher` lacks words.
    pub fn on_wanted(&mut self, net: &mut Net, cell: CellId, watcher: Contact) {
        self.listeners.retain(|&(_, until)| net.now < until + LISTENS_FOR.1);
        let is_repeat = self.listeners.extract_if(.., |(other, _)| other.id == watcher.id).count() > 0;
        if self.listeners.len() < CROWD {
            let span = if is_repeat { LISTENS_FOR.1 } else { LISTENS_FOR.0 + net.slowness() };
            self.listeners.push((watcher, net.now + span));
            self.pass_on(net, cell, &watcher, Care::Reliable);
            if !is_short_of_uplink(net) || net.now >= self.spares_voters_until {
                self.spares_voters_until = net.now + ASK_SPARINGLY;
                self.ask_voters(net, cell, Some(watcher.id));
            }
        }
    }

    /// At the root: those who have asked, and are not sent each word as it comes.
    pub fn waiting(&self, net: &Net) -> Vec<Contact> {
        let is_waiting = |&&(_, until): &&(Contact, Time)| net.now < until && is_short_of_uplink(net);
        self.listeners.iter().filter(is_waiting).map(|&(listener, _)| listener).collect()
    }

    pub fn ask_voters(&self, net: &mut Net, cell: CellId, watcher: Option<PeerId>) {
        let question = WordTalk::AskEvents(watcher.map(|it| net.listener_at(it)));
        net.ask_voters(self.voters.contacts.iter(), Message::Feed(cell, FeedTalk::Word(question)));
    }

    /// Starts the wait for words, unless it has begun.
    pub fn expect_words(&mut self, now: Time) {
        if !self.held.is_empty() {
            self.asking.get_or_insert((now + ASK_AFTER.0, 0));
        }
    }

    pub fn ask_at(&self) -> Time {
        self.asking.map_or(Time::NEVER, |(at, _)| at)
    }

    /// If it is time to ask for words, how often that has been done in vain.
    pub fn take_turn_to_ask(&mut self, net: &Net) -> Option<u32> {
        let (_, asked) = self.asking.filter(|&(at, _)| net.now >= at)?;
        let wait = (ASK_AFTER.0 * (4 << asked.min(4))).min(ASK_AFTER.1) + net.slowness();
        self.asking = Some((net.now + wait, asked.saturating_add(1)));
        Some(asked)
    }
}

pub(super) fn send_joint(net: &mut Net, cell: CellId, child: &Contact, (config, word): (Index, JointWord), care: Care) {
    if !word.codes.is_empty() {
        net.spread([child].into_iter(), &Message::Feed(cell, FeedTalk::Word(WordTalk::Joint(config, word))), care);
    }
}

impl JointWord {
    pub(super) fn only_for(&self, is_wanted: impl Fn(KeyTag) -> bool) -> Self {
        let codes = self.codes.iter().copied().filter(|&(player, _)| is_wanted(player)).collect();
        Self { voters: self.voters.clone(), version: self.version, codes }
    }
}

/// Its own queue is then why words are late, and more messages would bring more questions.
fn is_short_of_uplink(net: &Net) -> bool {
    net.is_backed_up() || net.links.own_vitals().is_strained()
}

impl Word {
    fn sole_code(&self, player: KeyTag) -> Option<Code> {
        let mut codes = self.codes.iter().filter(|(tag, _)| *tag == player);
        codes.next().filter(|_| codes.next().is_none()).map(|&(_, code)| code)
    }

    /// Two players may have one tag.
    fn coded_for(&self, player: PeerId) -> impl Iterator<Item = CodedWord> {
        let codes = self.codes.iter().filter(move |(tag, _)| *tag == KeyTag::of(player));
        codes.map(|&(_, code)| CodedWord { voters: vec![KeyTag::of(self.voter)], version: self.events.version, code })
    }
}
