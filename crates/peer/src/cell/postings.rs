//! Fencing a post that was under way as its key logged in elsewhere.
//!
//! Only the avatar's cell knows the login, so the poster asks there before each copy leaves. The mailbox's cell makes sure that
//! nothing which the post could undo has come since: it stamps each thread whenever it is posted in, and takes a post
//! only from the thread's last run or with its stamp. A late post then counts as if it had landed before the new login.

use protocol::Tag;
use serde::{Deserialize, Serialize};
use wire::{Contact, Hash, PlayerId, encode};

use super::{Fact, Login, Mail, Setting, State};

/// Far more threads than are posted in, in one cell, while a post is under way.
const MAX_THREADS: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp(u64);

/// Mail, and what its sender knew before it last made sure of its login.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Posting {
    pub mail: Mail,
    /// The nonce of the sender's login.
    pub run: [u8; 8],
    pub stamp: Stamp,
    /// That login, unless the run has yet to make it.
    pub login: Option<Login>,
}

/// The threads that were last posted in, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Threads(Vec<Thread>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Thread {
    name: [u8; 8],
    run: [u8; 8],
    stamp: Stamp,
}

fn name_of(from: PlayerId, to: PlayerId) -> [u8; 8] {
    Hash::of(&encode(&(from, to))).short().to_le_bytes()
}

impl Threads {
    /// The stamp that the posting would need, if it lacks that.
    fn lacks(&self, from: PlayerId, posting: &Posting) -> Option<Stamp> {
        let name = name_of(from, posting.mail.to);
        let thread = self.0.iter().find(|it| it.name == name)?;
        (thread.run != posting.run && thread.stamp != posting.stamp).then_some(thread.stamp)
    }

    fn note(&mut self, from: PlayerId, to: PlayerId, run: [u8; 8]) {
        let stamp = Stamp(self.0.last().map_or(0, |it| it.stamp.0).wrapping_add(1));
        let name = name_of(from, to);
        self.0.retain(|it| it.name != name);
        self.0.push(Thread { name, run, stamp });
        if self.0.len() > MAX_THREADS {
            self.0.remove(0);
        }
    }
}

impl State {
    /// The later login, if the sender's avatar is in this very cell and has had one.
    pub fn login_that_fences(&self, from: PlayerId, posting: &Posting) -> Option<Login> {
        let (_, session) = self.session(from)?;
        session.login.fences(posting.login?).then_some(session.login)
    }

    /// The stamp without which this posting would not be taken now. A repeat needs none, and a read mark undoes nothing.
    pub fn stamp_lacked(&self, from: PlayerId, posting: &Posting) -> Option<Stamp> {
        let needs_one = !posting.mail.is_read_mark() && !self.has_had(from, &posting.mail);
        self.additions.threads.lacks(from, posting).filter(|_| needs_one)
    }

    pub(super) fn take_posting(&mut self, setting: &mut Setting, from: Contact, serial: Tag, posting: &Posting) {
        let mail = &posting.mail;
        if !self.homed.contains_key(&mail.to) || !mail.is_from(from.id, setting.world) {
            return;
        }
        // The login may have been logged and not yet applied when the coordinator looked. The next copy is told of it.
        if self.login_that_fences(from.id, posting).is_some() {
            return;
        }
        if let Some(stamp) = self.stamp_lacked(from.id, posting) {
            return setting.out.facts.push(Fact::Unstamped(from, serial, stamp));
        }
        let is_new = !mail.is_read_mark() && !self.has_had(from.id, mail);
        let breach = self.take_mail(from.id, mail);
        if is_new && breach.is_none() {
            self.additions.threads.note(from.id, mail.to, posting.run);
            // What players post to themselves can undo anybody's letter.
            if from.id != mail.to {
                self.additions.threads.note(mail.to, mail.to, posting.run);
            }
        }
        setting.out.facts.push(Fact::Posted(from, serial, breach));
    }
}

#[cfg(test)]
mod tests {
    use group::{Entry, Payload};
    use rules::{Action, Driftmoor};
    use wire::{Epoch, Identity, Planted, Tick, World};

    use super::*;
    use crate::cell::{Applied, Command, Instance, NOWHERE, Proposal, Start, tree};

    #[test]
    fn a_post_does_not_land_after_a_later_login_in_the_same_log() {
        let world = World { admission: wire::Admission::Relaxed, ..World::new([1; 32], 2, 2) };
        let ada = Identity::from_secret([3; 32]);
        let (player, cell) = (Contact::new(ada.id(), NOWHERE), tree::home_of(&world, ada.id()));
        let (old, new) = (Login::new(1, [1; 8]), Login::new(2, [2; 8]));
        let lands_after = |login| {
            let mail = Mail::signed(&ada, &world, ada.id(), encode(&Action::Forget { friend: ada.id() }), 1);
            let posting = Posting { mail: mail.clone(), run: old.nonce, stamp: Stamp::default(), login: Some(old) };
            let commands = vec![
                Command::OldRegister { player, login: old, start: Start { name: "Ada".into(), cell, beside: None } },
                Command::OldLogin { player, login, asked: 1 },
                Command::Post(player, 0, Box::new(posting)),
            ];
            let entry =
                Entry { epoch: Epoch(1), payload: Payload::Data(encode(&Proposal { tick: Tick(0), commands })) };
            let mut state = State::new(Instance::create(&Driftmoor, &world, cell));
            state.apply(&world, Planted::default(), &entry, &mut Applied::default()).unwrap();
            state.has_had(ada.id(), &mail)
        };
        assert_eq!([old, new].map(lands_after), [true, false]);
    }
}
