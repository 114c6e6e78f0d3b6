//! Logs that are about to be changed by a stranger.
//!
//! A member that has been away must take the log of one who has joined since, and a former member knows enough to pass for
//! that. So the replica is first copied aside. The copy is dropped once one of its own fellows finds the new log in its history.
//! A fellow that has itself set a replica aside may have been told the same lie, and says nothing.
//!
//! If the member is removed before that, the copy is taken up. It lacks whatever the member has acknowledged since, so it is
//! an outdated disk like any other: a fellow's log brings it up to date, or else only its owner's word lets it go on.

use group::Position;
use wire::{CellId, Contact, PeerId};

use super::{Aside, Former, Ground};
use crate::env::Env;
use crate::host::Host;
use crate::message::{Comparison, Message};

/// What a running replica remembers of this.
#[derive(Default)]
pub(crate) struct Precaution {
    /// The last stranger against whom a copy was made.
    against: Option<PeerId>,
    /// What its fellows were last asked about, unless the log may have been replaced since.
    asked: Option<Position>,
    rounds: u32,
}

/// Fellows are asked in each of the first so many rounds of chores, and then once in as many.
const ROUNDS: u32 = 10;

impl Former {
    fn can_be_borne_out_by(&self, host: &Host, cell: CellId, peer: PeerId) -> bool {
        let member = host.replicas.get(&cell).and_then(|it| it.group.roster().on_peer(peer));
        self.is_precaution() && member.is_some_and(|member| self.had_fellow(member.id, peer))
    }
}

impl Host {
    /// Comes before the replica is given `message`.
    pub(in crate::host) fn take_precaution(
        &mut self,
        env: &mut Env,
        from: PeerId,
        cell: CellId,
        message: &group::Message,
    ) {
        let Some(replica) = self.replicas.get_mut(&cell) else { return };
        if let Some(precaution) = replica.precaution.as_mut().filter(|_| message.image().is_some()) {
            precaution.asked = None;
        }
        if message.has_log() && replica.group.is_from_later_roster(from, message) && !replica.group.is_halted() {
            let precaution = replica.precaution.get_or_insert_default();
            precaution.asked = None;
            if precaution.against.replace(from) != Some(from) {
                precaution.rounds = 0;
                self.shelve(env, cell, from, Ground::Precaution);
                self.asides[&cell].write(env, cell);
            }
        }
    }

    pub(in crate::host) fn ask_fellows(&mut self, env: &mut Env) {
        let is_precaution = |aside: &Aside| aside.0.iter().any(|it| it.is_precaution());
        for cell in Vec::from_iter(self.asides.iter().filter(|(_, it)| is_precaution(it)).map(|(&cell, _)| cell)) {
            let Some(replica) = self.replicas.get_mut(&cell) else { continue };
            let (precaution, position) = (replica.precaution.get_or_insert_default(), replica.group.position());
            precaution.rounds += 1;
            if precaution.rounds > ROUNDS && !precaution.rounds.is_multiple_of(ROUNDS) {
                continue;
            }
            precaution.asked = Some(position);
            for member in self.replicas[&cell].members() {
                if self.asides[&cell].0.iter().any(|it| it.can_be_borne_out_by(self, cell, member.id)) {
                    env.net.send(&member, Message::Compare(cell, Comparison::Followed(position)));
                }
            }
        }
    }

    pub(super) fn bear_out(&self, env: &mut Env, asker: Contact, cell: CellId, theirs: Position) {
        let group = self.replicas.get(&cell).map(|it| &it.group).filter(|_| !self.asides.contains_key(&cell));
        if group.is_some_and(|it| it.applied() >= theirs.index && !it.contradicts(&theirs)) {
            env.net.send(&asker, Message::Compare(cell, Comparison::BorneOut(theirs)));
        }
    }

    pub(super) fn on_borne_out(&mut self, env: &mut Env, fellow: PeerId, cell: CellId, position: Position) {
        let Some(replica) = self.replicas.get(&cell) else { return };
        // The fellow has borne out nothing that came after the question.
        let is_current = replica.precaution.as_ref().is_some_and(|it| it.asked == Some(position))
            && replica.group.roster().index <= position.index;
        let is_past = |host: &Self, it: &Former| it.can_be_borne_out_by(host, cell, fellow);
        if is_current
            && self.asides.get(&cell).is_some_and(|aside| aside.0.iter().any(|it| is_past(self, it)))
            && let Some(mut aside) = self.drop_aside(env, cell)
        {
            aside.0.retain(|it| !is_past(self, it));
            self.keep_the_rest(env, cell, aside);
            self.touch(cell).into_iter().for_each(|replica| replica.precaution = None);
        }
    }
}
