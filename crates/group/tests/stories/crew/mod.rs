//! A few peers around one group, with a network, disks and a clock that a story can bend.
//!
//! Peers are capital letters, and a set of them is a string. A small letter is a twin: a second process under the
//! capital's key. Whatever any replica ever takes for committed is checked against one history.

mod deeds;
mod home;

use std::collections::BTreeMap;
use std::time::Duration;

use driftmoor_group::{Configuration, Entry, Group, LogSnapshot, Message, Notable, Output};
pub use home::{Disk, Home, contact, name, signer};
use wire::{Bytes, Epoch, Index, MemberId, Planted, Rng, Time};

const LATENCY: Duration = Duration::from_millis(10);
const FSYNC: Duration = Duration::from_millis(3);
/// For what must come. Longer than any of the group's retries.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct Letter {
    pub from: char,
    pub to: char,
    pub message: Message,
}

impl Letter {
    /// Whether the message is of this kind, such as `"Append"`.
    pub fn is(&self, kind: &str) -> bool {
        let text = format!("{:?}", self.message);
        text.split_once("body: ").and_then(|(_, body)| body.split([' ', '(']).next()) == Some(kind)
    }
}

pub struct Crew {
    pub now: Time,
    pub rng: Rng,
    pub homes: BTreeMap<char, Home>,
    pub history: BTreeMap<Index, Entry>,
    pub elected: BTreeMap<Epoch, char>,
    pub noted: Vec<(char, Notable)>,
    /// Who has seen another history at whom.
    pub forks: Vec<(char, char)>,
    /// Every message that was sent.
    pub sent: Vec<Letter>,
    /// Those that [`hold`](Self::hold) has kept back.
    pub held: Vec<Letter>,
    /// The share of messages that are lost, and the most that a message or a write takes beyond the usual.
    pub loss: f64,
    pub jitter: Duration,
    /// Somebody lies in this story, so there may be more than one history.
    pub deceived: bool,
    holding: Box<dyn Fn(&Letter) -> bool>,
    flights: BTreeMap<(Time, usize), Letter>,
    /// Pairs that cannot reach each other.
    cuts: Vec<(char, char)>,
}

/// A peer's first seat.
pub fn seat(name: char) -> MemberId {
    MemberId(name as u64)
}

impl Crew {
    /// These voters, at rest, with the first of them coordinating.
    pub fn of(voters: &str) -> Self {
        Self::seeded(voters, 0)
    }

    pub fn seeded(voters: &str, seed: u64) -> Self {
        let mut crew = Self {
            now: Time(0),
            rng: Rng::with_seed(seed),
            homes: BTreeMap::new(),
            history: BTreeMap::new(),
            elected: BTreeMap::new(),
            noted: Vec::new(),
            forks: Vec::new(),
            sent: Vec::new(),
            held: Vec::new(),
            loss: 0.0,
            jitter: Duration::ZERO,
            deceived: false,
            holding: Box::new(|_| false),
            flights: BTreeMap::new(),
            cuts: Vec::new(),
        };
        let founders: Vec<_> = voters.chars().map(|name| (seat(name), contact(name))).collect();
        let snapshot = LogSnapshot::first(Configuration::of_voters(&founders), Bytes::new(), Default::default());
        for name in voters.chars() {
            let group = Group::fill(
                crew.now,
                seat(name),
                snapshot.clone(),
                true,
                signer(name),
                crew.rng.fork(),
                Planted::default(),
            );
            crew.homes.insert(name, Home { running: true, group, ..Home::default() });
        }
        voters.chars().for_each(|name| crew.drive(name));
        crew.rest();
        crew
    }

    /// Delivers one message, finishes one write or fires one timer. False if there is none before `end`.
    pub fn step(&mut self, end: Time) -> bool {
        let flight = self.flights.first_key_value().map_or(Time::NEVER, |((at, _), _)| *at);
        let wakes = self.homes.iter().map(|(name, home)| (home.next_wake(), *name));
        let (wake, name) = wakes.min().expect("there are peers");
        if flight.min(wake) >= end {
            return false;
        }
        self.now = self.now.max(flight.min(wake));
        if flight < wake {
            let (_, letter) = self.flights.pop_first().expect("it was just seen");
            self.deliver(letter);
        } else {
            let now = self.now;
            if self.home(name).writing.front().is_some_and(|(at, ..)| *at <= now) {
                self.home(name).finish_write();
            }
            self.drive(name);
            assert!(self.group_of(name).is_none_or(|group| group.next_wake() > now), "{name} spins");
        }
        true
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.step(end) {}
        self.now = end;
    }

    #[must_use]
    pub fn comes_to(&mut self, done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + PATIENCE;
        while !done(self) && self.step(end) {}
        done(self)
    }

    #[track_caller]
    pub fn until(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        assert!(self.comes_to(done), "it never came to this: {what}");
    }

    /// Runs until no message, write or timer is left.
    #[track_caller]
    pub fn rest(&mut self) {
        self.until("rest", |crew| {
            crew.flights.is_empty() && crew.homes.values().all(|home| home.next_wake() == Time::NEVER)
        });
    }

    pub fn describe(&self) -> String {
        let line = |(name, home): (&char, &Home)| {
            let group = home.group.as_ref()?;
            let (role, epoch, applied, backlog) = (group.role(), group.epoch(), group.applied(), group.backlog());
            let (voters, follows) = (self.voters(*name), group.coordinator().map(|it| home::name(it.id)));
            Some(format!("{name}: {role:?} among {voters} in epoch {epoch} at {applied}+{backlog} under {follows:?}\n"))
        };
        self.homes.iter().filter_map(line).collect()
    }

    /// Hands over a message at once, and lets its receiver react.
    pub fn deliver(&mut self, letter: Letter) {
        let to = letter.to;
        self.deliver_quietly(letter);
        // A busy peer takes in several messages before it flushes.
        let busy = self.flights.first_key_value().is_some_and(|(_, next)| next.to == to) && !self.jitter.is_zero();
        if !busy {
            self.drive(to);
        }
    }

    pub fn deliver_quietly(&mut self, Letter { from, to, message }: Letter) {
        let (now, rng) = (self.now, self.rng.fork());
        let Some(home) = self.homes.get_mut(&to).filter(|home| home.running) else { return };
        let member = message.addressee();
        if let Some(snapshot) = message.snapshot().filter(|_| home.group.is_none() && home.seat == Some(member)) {
            home.group = Group::fill(now, member, snapshot.clone(), true, signer(to), rng, Planted::default());
            home.seat.take_if(|_| home.group.is_some());
        }
        let kept = home.seat == Some(member);
        match home.group.as_mut().filter(|group| group.me() == member) {
            Some(group) => group.step(now, contact(from), message, &home.peers),
            None => message.bounce(kept).into_iter().for_each(|answer| self.post(to, from, answer)),
        }
    }

    /// Does what the owner of a group must, after anything has happened to it.
    pub fn drive(&mut self, name: char) {
        let now = self.now;
        for round in 0.. {
            assert!(round < 1000, "{name} never comes to rest");
            let Some(Home { group: Some(group), writes, peers, state, polls_by_hand, .. }) = self.homes.get_mut(&name)
            else {
                return;
            };
            if !group.has_news() {
                group.review(now, peers);
                if let Some(index) = group.checkpoint_due() {
                    group.sign_checkpoint(state, &Default::default());
                    let verdict = group.take_verdict();
                    verdict
                        .into_iter()
                        .for_each(|it| group.save_checkpoint(index, state.clone(), Default::default(), it, 0));
                }
                // Nobody outside the group is there to be asked.
                if group.needs_poll() && !*polls_by_hand {
                    group.on_polled(now);
                }
                if !group.has_news() {
                    // Far more eagerly than a real owner, so that every story shows that parking loses nothing.
                    return group.park();
                }
            }
            let mut outputs = Vec::new();
            *writes += 1;
            group.flush(now, *writes, &mut outputs);
            self.carry_out(name, outputs);
        }
    }

    fn carry_out(&mut self, name: char, outputs: Vec<Output>) {
        let (mut edits, mut removed) = (Vec::new(), false);
        for output in outputs {
            match output {
                Output::Put(..) | Output::Erase(_) => edits.push(output),
                Output::Send(to, message) => self.post(name, home::name(to.id), message),
                Output::Committed(index, entry) => self.witness(name, index, entry),
                Output::Reset => self.witness_all(name),
                Output::Elected { epoch, .. } => {
                    let first = self.elected.insert(epoch, name);
                    assert!(self.deceived || first.is_none(), "{name} is epoch {epoch}'s second coordinator");
                }
                Output::Removed => removed = true,
                Output::Outvoted => self.home(name).is_outvoted = true,
                Output::Disputed(with) => self.home(name).disputes.push(home::name(with)),
                Output::Forked(other) => {
                    assert!(self.deceived, "{name} takes {} for a second history", home::name(other.id));
                    self.forks.push((name, home::name(other.id)));
                }
                Output::Noted(notable) => self.noted.push((name, notable)),
                Output::ConfigurationChanged | Output::SteppedDown | Output::Doubt(_) => {}
            }
        }
        if removed {
            edits.push(Output::Erase(0..u64::MAX));
            self.home(name).group = None;
        }
        if !edits.is_empty() {
            let done = self.now + FSYNC + self.jitter.mul_f64(self.rng.f64().powi(4));
            let home = self.home(name);
            home.writing.push_back((done, home.writes, edits));
        }
    }

    fn witness(&mut self, name: char, index: Index, entry: Entry) {
        let first = self.history.entry(index).or_insert_with(|| entry.clone());
        assert!(self.deceived || *first == entry, "{name} has a second history at {index}");
    }

    fn witness_all(&mut self, name: char) {
        let group = self.group(name);
        let (checkpoint, entries) = (group.checkpoint().clone(), group.history().cloned().collect::<Vec<_>>());
        let known = self.history.get(&checkpoint.index).map_or(checkpoint.epoch, |entry| entry.epoch);
        assert!(self.deceived || known == checkpoint.epoch, "{name}'s checkpoint is of a second history");
        (checkpoint.index.0 + 1..).zip(entries).for_each(|(index, entry)| self.witness(name, Index(index), entry));
    }

    fn post(&mut self, from: char, to: char, message: Message) {
        for to in [to.to_ascii_uppercase(), to.to_ascii_lowercase()] {
            if !self.homes.contains_key(&to) {
                continue;
            }
            let letter = Letter { from, to, message: message.clone() };
            self.sent.push(letter.clone());
            if (self.holding)(&letter) {
                self.held.push(letter);
            } else if !self.cuts.contains(&(from, to)) && self.rng.f64() >= self.loss {
                let at = self.now + LATENCY + self.jitter.mul_f64(self.rng.f64().powi(4));
                self.flights.insert((at, self.sent.len()), letter);
            }
        }
    }
}
