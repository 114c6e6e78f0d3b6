//! Telling the player's mailbox which letters have been shown, so that newer ones may take their place.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::Tag;
use wire::{CellId, Hash, PlayerId, Time};

use super::{ASK_AGAIN, DEADLINE, MAX_OPEN};
use crate::cell::{Mail, last_of_each, tree};
use crate::env::Env;
use crate::message::CellRequest;
use crate::net::Net;
use crate::player::Player;

/// A cell knows only its latest mail. So a letter that is shown again after this long is marked again.
const RENEW: Duration = Duration::from_secs(600);

/// Which of the letters in a stale read count as shown.
#[derive(PartialEq)]
pub(crate) enum Reading {
    All,
    /// Of each of these writers, those up to the one with that id. While the first letter of a date is kept, naming that
    /// date again names the next that has it.
    UpTo(Vec<(PlayerId, u64)>),
}

impl Reading {
    /// The letters to be marked. The host has sent `hashes` if it tells apart letters that the reader cannot.
    pub(super) fn among(&self, mut letters: Vec<game::Letter>, hashes: Vec<Hash>) -> Vec<Hash> {
        for (twin, hash) in letters.iter_mut().zip(hashes).filter(|(letter, hash)| letter.hash != *hash) {
            (twin.id, twin.hash) = (hash.short(), hash);
        }
        if let Self::UpTo(shown) = self {
            let (mut shown, kept) = (shown.clone(), Vec::from_iter(letters.iter().map(|it| (it.from, it.id))));
            let mut is_named = |name| kept.contains(&name) && shown.extract_if(.., |it| *it == name).next().is_some();
            letters.retain(|it| is_named((it.from, it.id)) || is_named((it.from, it.sent)));
        }
        last_of_each(&letters).collect()
    }
}

#[derive(Default)]
pub(crate) struct ReadMarks {
    unsaved: BTreeMap<Hash, Unsaved>,
    /// With when each was, the oldest first.
    saved: Vec<(Hash, Time)>,
}

struct Unsaved {
    serial: Option<Tag>,
    next: Time,
    deadline: Time,
}

impl ReadMarks {
    pub fn add(&mut self, now: Time, letters: Vec<Hash>) {
        for letter in letters {
            if !self.saved.iter().any(|&(it, at)| it == letter && now - at < RENEW) && self.unsaved.len() < MAX_OPEN {
                self.unsaved.entry(letter).or_insert(Unsaved { serial: None, next: now, deadline: now + DEADLINE });
            }
        }
    }

    pub(super) fn on_posted(&mut self, net: &Net, serial: Tag, cell: CellId) {
        if cell == tree::home_of(&net.world, net.player()) {
            let answered = self.unsaved.extract_if(.., |_, it| it.serial == Some(serial));
            self.saved.extend(answered.map(|(letter, _)| (letter, net.now)));
            self.saved.drain(..self.saved.len().saturating_sub(MAX_OPEN));
        }
    }

    pub(super) fn wake(&self) -> Time {
        self.unsaved.values().map(|it| it.next).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn tend(&mut self, env: &mut Env, player: &Player, last_serial: &mut Tag) {
        let (now, me) = (env.net.now, env.net.player());
        self.unsaved.retain(|_, it| now < it.deadline && !player.is_fenced());
        for (&letter, unsaved) in self.unsaved.iter_mut().filter(|(_, it)| now >= it.next) {
            let serial = *unsaved.serial.get_or_insert_with(|| {
                *last_serial = last_serial.wrapping_add(1);
                *last_serial
            });
            let Net { identity, world, .. } = &env.net;
            if let Some(mark) = identity.attempt(|| Mail::read_mark(identity, world, me, letter)) {
                let mark = Box::new(player.posting(mark));
                env.request(tree::home_of(&env.net.world, me), CellRequest::Mail(serial, mark));
            }
            unsaved.next = now + ASK_AGAIN;
        }
    }
}
