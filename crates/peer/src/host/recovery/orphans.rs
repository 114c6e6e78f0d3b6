//! Replicas whose groups are said to have gone on without them.
//!
//! Those who say so may be strangers to the replica. It is erased only if they show certificates that lead from its own
//! configuration. Without those it is put to [sleep](super::sleeping), when two have said so or when its place is needed for a
//! new seat. Neither happens while it has a chunk that they lack.

use std::time::Duration;

use group::{Doubt, Era, Group, LogSnapshot, Position, Proof, Standing, Standpoint};
use protocol::Trouble;
use wire::{CellId, ChunkRef, Contact, MemberId, PeerId};

use super::sleeping::{Objection, Reason};
use crate::env::Env;
use crate::host::Host;
use crate::host::replica::Replica;
use crate::host::storage::new_chunks::remake;
use crate::message::{Ancestry, Answer, Comparison, FeedTalk, Hint, Message, OfferTalk};
use crate::net::{Net, Peers, Quest};
use crate::routes::is_near;
use crate::sizes::{ORPHANED, SHED_FLOOR};

/// It does so in one of this many tours of the replicas.
const TOURS_A_LOOK: u32 = 3;
/// A majority that is in reach has a coordinator well within this time.
const ELECTION: Duration = Duration::from_secs(10);

/// Whether groups have too few peers to do without this one. While it starts, those whom it remembers may pass for running.
pub(in crate::host) fn is_needed_at_once(net: &Net) -> bool {
    net.is_small_world() || net.is_tiny_world()
}

pub(in crate::host) fn ask_about_history(net: &mut Net, whom: &Contact, cell: CellId, ours: &Group) {
    net.send(whom, Message::Compare(cell, Comparison::History(ours.position(), ours.standpoint())));
}

/// Whether a proof that does not reach back to our group leads to `teller` from a later one of several peers near the cell's key.
/// That is as good as witnesses, so it is enough to stop speaking against that teller. It is good for nothing else.
fn has_credentials(net: &Net, cell: CellId, ours: &Group, teller: PeerId, proof: &Proof) -> bool {
    proof.on_its_own_word(&net.signer(cell)).is_some_and(|(signers, end)| {
        let is_fit = |it: &&PeerId| is_near(net, cell, **it) && net.world.admission.admits(**it);
        signers.iter().filter(is_fit).count() > SHED_FLOOR / 2
            && end.index > ours.config().index
            && end.on_peer(teller).is_some()
            && end.get(ours.me()).is_none()
    })
}

impl Host {
    pub fn on_comparison(&mut self, env: &mut Env, from: Contact, cell: CellId, comparison: Comparison) {
        match comparison {
            Comparison::History(position, standpoint) => self.on_history(env, from, cell, position, standpoint),
            Comparison::Later { member, ancestry, proof, lacked } => {
                if self.replicas.get(&cell).is_some_and(|it| it.group.me() == member) {
                    self.on_later(env, from, cell, (ancestry, &proof), &lacked);
                }
                self.on_later_than_sleeping(env, from.id, cell, member, (ancestry, &proof), &lacked);
            }
            Comparison::Forked => {
                let Some(replica) = self.touch(cell) else { return };
                replica.group.shun(from.id);
                env.raise(cell, Trouble::Forked, Some(from.id));
                self.on_overwriter_doubted(env, cell, from.id, Objection::Forked);
            }
            Comparison::RollCall { seat, position, from: standpoint } => {
                self.on_roll_call(&mut env.net, from, cell, seat, position, standpoint)
            }
            Comparison::Present { seat, asker, config, proof } => {
                self.on_present(env, cell, (seat, from.id), asker, config, &proof)
            }
        }
    }

    fn on_history(&mut self, env: &mut Env, asker: Contact, cell: CellId, theirs: Position, from: Standpoint) {
        let Some(replica) = self.replicas.get(&cell) else { return };
        let group = &replica.group;
        if group.contradicts(&theirs) {
            return self.on_other_history(env, asker, cell, theirs, from.member);
        }
        if theirs.index > group.applied() {
            return ask_about_history(&mut env.net, &asker, cell, group);
        }
        let lacked = Vec::from_iter(replica.chunks().into_iter().filter(|chunk| !env.chunks.has(chunk.hash)));
        env.chunks.recover(&mut env.net, cell, &lacked, replica.members().chain([asker]).collect());
        let ancestry = if group.is_too_old(&theirs) { Ancestry::TooOldToTell } else { Ancestry::Shared };
        // A group that works, and has several voters, has witnesses enough.
        let lacks_witnesses = group.coordinator().is_none() || group.config().voters().count() < SHED_FLOOR;
        let proof =
            group.proof_for(&from).or_else(|| lacks_witnesses.then(|| group.credentials())?).unwrap_or_default();
        env.net
            .send(&asker, Message::Compare(cell, Comparison::Later { member: from.member, ancestry, proof, lacked }));
    }

    /// `teller` has a later log than our replica.
    fn on_later(
        &mut self,
        env: &mut Env,
        teller: Contact,
        cell: CellId,
        (ancestry, proof): (Ancestry, &Proof),
        lacked: &[ChunkRef],
    ) {
        let Some(Replica { group, .. }) = self.touch(cell) else { return };
        group.take_proof(proof);
        if ancestry == Ancestry::TooOldToTell {
            env.raise(cell, Trouble::Uncompared, Some(teller.id));
        }
        if group.adrift_since().is_some()
            && !group.is_defunct()
            && has_credentials(&env.net, cell, group, teller.id, proof)
        {
            group.note_left_behind();
        }
        if self.successor(env, cell).is_none_or(|hint| !hint.names(teller.id)) {
            return;
        }
        let group = &self.replicas[&cell].group;
        if remake(env, || group.snapshot(), lacked) {
            // It has asked too soon, and asks again on hearing this.
            ask_about_history(&mut env.net, &teller, cell, group);
        }
        if !lacked.iter().any(|chunk| env.chunks.is_present(chunk.hash)) {
            self.on_superseded(env, cell, teller, ancestry);
        }
    }

    /// An orphan's lookup has met `host`. A frozen group has no coordinator to speak for it, and may have to be believed by one of its
    /// own voters, who has lost its disk. So it shows its certificates to those who still speak for an earlier one.
    pub fn call_stale_host(&self, net: &mut Net, cell: CellId, host: Contact, theirs: &Hint) {
        if let Some(replica) =
            self.replicas.get(&cell).filter(|it| theirs.config < it.group.config().index && !theirs.is_defunct())
        {
            ask_about_history(net, &host, cell, &replica.group);
        }
    }

    /// A stranger may be believed to be a cell's voter, and one word of a voter's can end a player's session. So none is heard
    /// against a replica of our own whose group works. That probes its coordinator in case it has been left behind, and
    /// the player asks again.
    pub fn gainsays(&mut self, net: &Net, from: PeerId, message: &Message) -> bool {
        let cell = match *message {
            Message::Answer(_, Answer::Beside(_)) => return false,
            Message::Answer(cell, _) | Message::Feed(cell, FeedTalk::Assign { .. }) => cell,
            _ => return false,
        };
        // A word that can end the session, or lead the player away for good, can also wait for an election.
        let is_final = matches!(
            message,
            Message::Answer(_, Answer::Forked | Answer::Fenced(_) | Answer::SessionReply(_) | Answer::Elsewhere(_))
        );
        let adrift_since = self.replicas.get(&cell).and_then(|it| it.group.adrift_since());
        let may_wait = is_final && adrift_since.is_none_or(|since| net.now - since < ELECTION);
        let works = |own: Hint| {
            !own.is_stranded() && (may_wait || own.coordinator.is_some_and(|it| net.standing(it.id) == Standing::Up))
        };
        // A replica that is behind has the certificates long before it has the log.
        let has_joined =
            |it: &Group| it.certified().on_peer(from).is_some() || it.coordinator().is_some_and(|it| it.id == from);
        let is_member = self.has_member(cell, from) || self.replicas.get(&cell).is_some_and(|it| has_joined(&it.group));
        let is_gainsaid = !is_member && self.hint(net, cell).is_some_and(works);
        if is_gainsaid {
            self.touch(cell).into_iter().for_each(|replica| replica.probe_coordinator(net.now));
        }
        is_gainsaid
    }

    /// The tour has come to this cell. Orphans take turns, so that an outage brings no burst of lookups.
    pub(in crate::host) fn look_for_kin(&mut self, env: &mut Env, cell: CellId) {
        let Some(replica) = self.replicas.get_mut(&cell) else { return };
        replica.tours = (replica.tours + 1) % TOURS_A_LOOK;
        let is_orphaned = replica.group.adrift_since().is_some_and(|since| env.net.now - since >= ORPHANED);
        if is_orphaned && replica.tours == cell.0 % TOURS_A_LOOK {
            env.net.look_up(Quest::Kin(cell));
        }
    }

    /// An orphan's own lookup has met a host of its cell, whose configuration may show that the group has gone on
    /// without it. They are asked whether they find our history in theirs.
    pub fn on_kin_found(&mut self, env: &mut Env, cell: CellId) {
        let Some(voters) = self.successor(env, cell).map(|hint| hint.voters.clone()) else { return };
        voters.iter().for_each(|voter| ask_about_history(&mut env.net, voter, cell, &self.replicas[&cell].group));
    }

    /// The group that is said to have gone on without our replica.
    fn successor<'a>(&self, env: &'a Env, cell: CellId) -> Option<&'a Hint> {
        let hint = env.routes.vouched(env.net.now, cell)?;
        let left_behind = |replica: &Replica| {
            let voter = replica.group.config().get(replica.group.me()).is_some_and(|me| me.voter);
            // A small group keeps those whom it may still count on.
            let is_wanted = is_needed_at_once(&env.net) && hint.coordinator.is_some();
            let orphaned =
                replica.group.adrift_since().is_some_and(|since| is_wanted || env.net.now - since >= ORPHANED)
                    || replica.group.needs_poll() && replica.group.doubt() > Some(Doubt::Unproven);
            // A learner is in no hint. It gives up its seat only to a group that works without it.
            let is_later = hint.config > replica.group.config().index || Era::of(hint.epoch) > replica.group.era();
            let is_refuted = || replica.group.has_majority_in_place(&Peers { net: &env.net, crowd: 0 });
            orphaned && is_later && (voter || hint.coordinator.is_some()) && !is_refuted()
        };
        (hint.voters.iter().all(|voter| voter.id != env.net.me.id) && left_behind(self.replicas.get(&cell)?))
            .then_some(hint)
    }

    fn on_superseded(&mut self, env: &mut Env, cell: CellId, teller: Contact, ancestry: Ancestry) {
        let Some(Replica { group, superseded_by, wanted_by, .. }) = self.replicas.get_mut(&cell).map(Box::as_mut)
        else {
            return;
        };
        let is_second = superseded_by.replace(Box::new(teller.id)).is_some_and(|first| *first != teller.id);
        let (recruiter, is_fellow) =
            (wanted_by.take().map_or(teller, |it| *it), group.config().on_peer(teller.id).is_some());
        // It is adrift only until it has updated, and keeps its seat meanwhile.
        if env.net.is_too_old(env.net.me.id) && !group.is_dismissed() {
            return;
        }
        if is_second && group.is_dismissed() && ancestry == Ancestry::Shared {
            self.erase(env, cell);
            self.search_again(cell);
        } else if is_fellow && ancestry == Ancestry::GivenUp && self.may_sleep(cell) {
            self.put_to_sleep(env, cell, Reason::Displaced);
        } else if is_second && self.may_sleep(cell) && !(is_needed_at_once(&env.net) && self.has_place_for(env, cell)) {
            self.put_to_sleep(env, cell, Reason::Superseded);
        }
        if self.has_place_for(env, cell) {
            env.net.send(&recruiter, Message::Offer(cell, OfferTalk::Willing { burden: 0 }));
        }
    }

    /// Whether a new seat in the cell could be filled.
    pub(in crate::host) fn has_place_for(&self, env: &Env, cell: CellId) -> bool {
        let Some(Replica { group, superseded_by, .. }) = self.replicas.get(&cell).map(Box::as_ref) else { return true };
        superseded_by.is_some()
            && !group.is_halted()
            && !group.is_suspended()
            && self.successor(env, cell).is_some()
            && self.may_sleep(cell)
    }

    /// Whether the cell's replica, if there is one, may give way to a successor that a custodian founds.
    pub(in crate::host) fn may_be_succeeded(&self, net: &Net, cell: CellId) -> bool {
        // Anybody may pass for a custodian among friends, where no true thaw begins.
        self.replicas.get(&cell).is_none_or(|old| old.group.is_suspended() || !is_needed_at_once(net))
            && self.may_sleep(cell)
    }

    /// Puts the cell's replica to sleep, if this snapshot will fill a new seat in its place.
    pub(in crate::host) fn make_way(&mut self, env: &mut Env, cell: CellId, seat: MemberId, snapshot: &LogSnapshot) {
        let fills = self.seats.keeps(cell, seat) && Group::can_fill(seat, snapshot) && self.has_place_for(env, cell);
        if self.replicas.get(&cell).is_some_and(|old| fills && old.group.me() != seat) {
            self.put_to_sleep(env, cell, Reason::Superseded);
        }
    }
}
