//! Logs that a stranger changes, and how its word is borne out.
//!
//! A member that has been away must take the log of one who has joined since, and a former member knows enough to pass for
//! that. So the replica as it was is copied aside.
//!
//! If the member is removed, the copy is taken up. It lacks whatever the member has acknowledged since, so it is
//! an outdated disk like any other: a fellow's log brings it up to date, or else only its owner's word lets it go on.
//!
//! A member that has been misled would pass the lie on as a fellow. So it marks what it says to its old fellows as secondhand.
//! They take no dismissal from it, and keep a copy before its first change of configuration, and whenever it replaces
//! their log or its end.
//!
//! Whatever was set aside is dropped once one of its own fellows, asked in the very seat that it had there, has the same
//! history, configuration and state as the replica that runs. One whose own log a stranger has changed says nothing,
//! nor does a returned seat.

use group::{Group, Position};
use wire::{CellId, Contact, Epoch, Hash, Index, PeerId, encode};

use super::aside::{Aside, Former, Ground, Teller};
use crate::cell::{Applied, State};
use crate::env::Env;
use crate::host::Host;
use crate::host::replica::Replica;
use crate::message::{Comparison, Message};
use crate::net::Net;

/// What a running replica remembers of this.
#[derive(Default)]
pub(crate) struct Precaution {
    /// The stranger against whom the last copy was made, and the end of the log as it has left it.
    against: Option<(PeerId, (Epoch, Index))>,
    /// What its fellows were last asked about, unless the log may have been replaced since.
    asked: Option<Position>,
    /// A stranger's entries may lie up to here. Unknown after a start.
    reach: Option<Index>,
    rounds: u32,
    /// See [`Host::is_secondhand`].
    secondhand_to: Vec<PeerId>,
    firsthand_only_to: Option<Vec<PeerId>>,
}

impl Precaution {
    pub fn is_secondhand_to(&self, peer: PeerId) -> bool {
        self.firsthand_only_to.as_ref().is_some_and(|it| !it.contains(&peer)) || self.secondhand_to.contains(&peer)
    }
}

/// Fellows are asked in each of the first so many rounds of chores, and then once in as many.
const ROUNDS: u32 = 10;

impl Former {
    fn can_be_borne_out_by(&self, group: &Group, peer: PeerId) -> bool {
        let config = group.config();
        config.on_peer(peer).is_some_and(|member| self.had_fellow(member.id, peer))
            && self.config().is_some_and(|(_, old)| old.index <= config.index)
    }
}

/// A hash of the configuration and the state at `index`. A chain shows neither, since a snapshot can claim any.
fn fingerprint(env: &Env, group: &Group, index: Index) -> Option<Hash> {
    let (checkpoint, config) = (group.checkpoint(), group.config());
    if group.is_halted() || !(checkpoint.index.max(config.index)..=group.applied()).contains(&index) {
        return None;
    }
    let entries = group.history().take((index.0 - checkpoint.index.0) as usize);
    let mut state = State::replay(env.game, &env.net.world, env.planted, checkpoint, entries, &mut Applied::default())?;
    let seats = Vec::from_iter(config.members.iter().map(|it| (it.id, it.contact.id, it.voter)));
    let (state, chunks) = state.checkpoint();
    Some(Hash::of_both(&Hash::of(&encode(&(config.index, seats, chunks))), &state))
}

impl Replica {
    /// Comes before it is driven.
    pub(in crate::host) fn mind_aside(&mut self, net: &Net, aside: &Aside) {
        let (precaution, seat) = (self.precaution.get_or_insert_default(), Some(self.group.me()));
        precaution.secondhand_to = aside.left_on_a_strangers_word(net.date(), seat);
        precaution.firsthand_only_to = aside.recruited_since_its_return(net.date(), &self.group);
    }
}

impl Host {
    /// Gives `message` to the replica, and keeps what a stranger's would overwrite.
    pub(in crate::host) fn step_with_precaution(
        &mut self,
        env: &mut Env,
        from: Contact,
        cell: CellId,
        message: group::Message,
    ) {
        let Some(replica) = self.replicas.get_mut(&cell) else { return };
        if let Some(precaution) = replica.precaution.as_mut().filter(|_| message.snapshot().is_some()) {
            precaution.asked = None;
        }
        let replica = &self.replicas[&cell];
        let (group, teller) = (&replica.group, Teller::stranger(from.id));
        let has_seat = group.config().get(group.me()).is_some() && !group.is_halted();
        if message.is_secondhand() && message.is_dismissal() && has_seat {
            // The member is an orphan now, unless it hears the same at first hand.
            return self.touch(cell).into_iter().for_each(|replica| replica.group.shun(from.id));
        }
        let (before, is_strangers) = (group.end(), message.has_log() && group.is_from_later_config(from.id, &message));
        // No member's snapshot has an earlier configuration than it claims.
        if is_strangers && message.snapshot().is_some_and(|snapshot| snapshot.config.index <= group.config().index) {
            return;
        }
        let is_unbroken = self.is_unbroken(cell, group.me());
        let is_passed_on = message.is_secondhand()
            && (message.snapshot().is_some()
                || message.may_reshape() && is_unbroken
                || group.would_lose_its_end(&message));
        let needs_copy = is_strangers || is_passed_on;
        let is_copied = replica.precaution.as_ref().is_some_and(|it| it.against == Some((from.id, before)));
        let copy = (needs_copy && !is_copied).then(|| group.stored());
        let ground = if is_strangers || is_unbroken { Ground::Precaution } else { Ground::FurtherPrecaution };
        let Some(replica) = self.replicas.get_mut(&cell) else { return };
        replica.step(env, from, message);
        if !needs_copy || replica.group.end() == before {
            return;
        }
        let precaution = replica.precaution.get_or_insert_default();
        (precaution.asked, precaution.reach) = (None, Some(replica.group.last_index()));
        precaution.against = Some((from.id, replica.group.end()));
        // The group's own edits are made when it is driven, and so after this one.
        if let Some(copy) = copy {
            precaution.rounds = 0;
            self.shelve(env, cell, copy, teller, ground);
            self.asides[&cell].write(env, cell);
        }
    }

    pub(in crate::host) fn ask_fellows(&mut self, env: &mut Env) {
        for (&cell, aside) in &self.asides {
            let Some(replica) = self.replicas.get_mut(&cell) else { continue };
            let (precaution, position) = (replica.precaution.get_or_insert_default(), replica.group.position());
            let last = replica.group.last_index();
            precaution.reach = Some(precaution.reach.map_or(last, |reach| reach.min(last)));
            precaution.rounds += 1;
            if precaution.rounds > ROUNDS && !precaution.rounds.is_multiple_of(ROUNDS) {
                continue;
            }
            precaution.asked = Some(position).filter(|it| Some(it.index) >= precaution.reach);
            let Some(position) = precaution.asked else { continue };
            for member in replica.members() {
                if aside.0.iter().any(|it| it.can_be_borne_out_by(&replica.group, member.id)) {
                    env.net.send(&member, Message::Compare(cell, Comparison::Followed(position)));
                }
            }
        }
    }

    pub(super) fn bear_out(&self, env: &mut Env, asker: Contact, cell: CellId, theirs: Position) {
        let Some(group) = self.replicas.get(&cell).map(|it| &it.group) else { return };
        let seat = |peer| group.config().on_peer(peer).map(|it| it.id);
        if seat(asker.id).is_some()
            && seat(env.net.me.id) == Some(group.me())
            && self.is_firsthand(cell, group)
            && !group.contradicts(&theirs)
            && let Some(fingerprint) = fingerprint(env, group, theirs.index)
        {
            env.net.send(&asker, Message::Compare(cell, Comparison::BorneOut(theirs, fingerprint)));
        }
    }

    pub(super) fn on_borne_out(&mut self, env: &mut Env, fellow: PeerId, cell: CellId, at: Position, theirs: Hash) {
        let Some(replica) = self.replicas.get(&cell) else { return };
        let is_past = |host: &Self, it: &Former| it.can_be_borne_out_by(&host.replicas[&cell].group, fellow);
        // The fellow has borne out nothing that came after the question. And a lost chunk may come of an old log.
        if replica.precaution.as_ref().is_some_and(|it| it.asked == Some(at))
            && self.formers(cell).any(|it| is_past(self, it))
            && env.chunks.has_all(&replica.chunks())
            && fingerprint(env, &replica.group, at.index) == Some(theirs)
            && let Some(mut aside) = self.drop_aside(env, cell)
        {
            aside.0.retain(|it| !is_past(self, it));
            self.keep_the_rest(env, cell, aside);
            self.touch(cell).into_iter().for_each(|replica| replica.precaution = None);
        }
    }
}
