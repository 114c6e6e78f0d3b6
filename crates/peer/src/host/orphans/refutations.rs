//! Going back to a log that was left for a lie.
//!
//! Alone, a member cannot tell a newcomer from a former member: each claims a later roster. Together they can. No roster is
//! changed without a majority of its voters, so if their logs all *stood* at that roster when they first heard of a later one,
//! there was none. Whoever has set such a log aside asks its voters for that.
//!
//! That raises an alarm, and nothing more: two old disks could say the same of a true newcomer, and the false group may have
//! called something saved. Only when its owner accepts a loss does a peer *go back*. It sets the false log aside, and takes the
//! true one up as an outdated disk, which hears nothing of later rosters until it has gone on in an era of its own.

use group::{Doubt, Era, Group, OwnersWord, Roster};
use protocol::Trouble;
use serde::{Deserialize, Serialize};
use wire::{CellId, Contact, Index, PeerId};

use super::aside::{Former, Ground, MAX_ASIDE, Teller};
use crate::env::{Env, Net};
use crate::friends::is_online;
use crate::host::Host;
use crate::host::replica::Replica;
use crate::message::{Comparison, Message};

/// The last roster of a log that has no change after it, committed or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stand(Era, Index);

impl Stand {
    fn of(group: &Group) -> Self {
        Self(group.era(), group.roster().index)
    }
}

/// A voter whose log has, or had, this stand.
#[derive(Clone, Copy)]
struct Witness {
    peer: PeerId,
    stand: Stand,
    has_left_it: bool,
}

/// What a running replica remembers of this.
#[derive(Default)]
pub(super) struct Inquiry {
    witnesses: Vec<Witness>,
    /// The word on which it has gone back, until it has use for that.
    word: Option<OwnersWord>,
}

/// Whether these voters show that the roster was never changed, and that it can no longer be changed without them.
fn refute(roster: &Roster, have_left_it: &[bool]) -> bool {
    let (voters, left) = (roster.voters().count(), have_left_it.iter().filter(|it| **it).count());
    // One more than a majority, since a disk may be an old copy without knowing it.
    have_left_it.len() >= voters.min(roster.majority() + 1).max(2) && voters - left < roster.majority()
}

impl Host {
    /// That of the running replica, if it is a voter and would know of any change that it has had a part in.
    pub(super) fn stand(&self, cell: CellId) -> Option<Stand> {
        let group = &self.replicas.get(&cell)?.group;
        let is_current = group.doubt() <= Some(Doubt::Unproven) || self.refuted_era(cell).is_some();
        let votes = group.roster().get(group.me()).is_some_and(|me| me.voter);
        let is_bound = group.is_halted() || group.is_suspended() || self.promises.bond(cell).is_some();
        (is_current && votes && !is_bound && !group.has_change_pending()).then(|| Stand::of(group))
    }

    /// The era of the false log, while the replica that has gone back waits.
    pub(in crate::host) fn refuted_era(&self, cell: CellId) -> Option<Era> {
        let aside = self.asides.get(&cell)?;
        let group = &self.replicas.get(&cell).filter(|it| it.group.doubt() == Some(Doubt::Outdated))?.group;
        aside.0.iter().rev().find_map(|it| match it.ground {
            Ground::Refuted(era, by) if by == Stand::of(group) => Some(era),
            _ => None,
        })
    }

    /// Whether a message is of the false history, if the replica has gone back and waits.
    pub(in crate::host) fn refutes(&self, cell: CellId, message: &group::Message) -> Option<bool> {
        let (false_era, Stand(era, roster)) = (self.refuted_era(cell)?, Stand::of(&self.replicas[&cell].group));
        Some(message.roster() > roster && [era, false_era].contains(&Era::of(message.epoch())))
    }

    /// The held logs that could be gone back to, by their places.
    fn in_question(&self, net: &Net, cell: CellId) -> impl Iterator<Item = (usize, Stand, Roster)> {
        let (date, first) = (net.date(), self.formers(cell).next());
        self.formers(cell).enumerate().filter(move |(_, it)| it.is_held(date)).filter_map(move |(place, former)| {
            let (stand, (_, roster)) = (former.stand?, former.roster()?);
            // A later one may be false itself, and have the liar's keys for voters.
            let known = roster.voters().filter(|voter| first.is_some_and(|it| it.had_member(voter.contact.id)));
            (known.count() >= roster.majority()).then_some((place, stand, roster))
        })
    }

    pub(super) fn seek_witnesses(&self, net: &mut Net, cell: CellId) {
        for (_, stand, roster) in Vec::from_iter(self.in_question(net, cell)) {
            for voter in roster.voters().map(|voter| voter.contact) {
                if voter.id != net.me.id && is_online(net, voter.id) {
                    net.send(&voter, Message::Compare(cell, Comparison::Questioned(stand)));
                }
            }
        }
    }

    pub(super) fn testify(&self, net: &mut Net, asker: Contact, cell: CellId, stand: Stand) {
        let was_ours = |it: &Former| it.stand == Some(stand) && it.had_member(asker.id);
        let is_ours = self.stand(cell) == Some(stand) && self.has_member(cell, asker.id);
        if is_ours || self.formers(cell).any(was_ours) {
            let has_left_it = !is_ours || self.refuted_era(cell).is_some();
            net.send(&asker, Message::Compare(cell, Comparison::Stood { stand, has_left_it }));
        }
    }

    pub(super) fn on_testimony(&mut self, env: &mut Env, peer: PeerId, cell: CellId, stand: Stand, has_left_it: bool) {
        let is_voter = |roster: Roster| peer != env.net.me.id && roster.on_peer(peer).is_some_and(|it| it.voter);
        let was_asked = self.in_question(&env.net, cell).any(|(_, it, roster)| it == stand && is_voter(roster));
        let Some(inquiry) = self.inquiry(cell).filter(|_| was_asked) else { return };
        inquiry.witnesses.retain(|it| (it.peer, it.stand) != (peer, stand));
        inquiry.witnesses.push(Witness { peer, stand, has_left_it });
        inquiry.witnesses.drain(..inquiry.witnesses.len().saturating_sub(MAX_ASIDE * Roster::MAX));
        if self.left_for_a_lie(&env.net, cell).is_some() {
            env.raise(cell, Trouble::Forged, None);
        }
    }

    fn inquiry(&mut self, cell: CellId) -> Option<&mut Inquiry> {
        Some(&mut self.replicas.get_mut(&cell)?.precaution.get_or_insert_default().inquiry)
    }

    /// The oldest log of which that has been shown.
    fn left_for_a_lie(&self, net: &Net, cell: CellId) -> Option<(usize, Stand)> {
        let witnesses = &self.replicas.get(&cell)?.precaution.as_ref()?.inquiry.witnesses;
        self.in_question(net, cell).find_map(|(place, stand, roster)| {
            let others = witnesses.iter().filter(|it| it.stand == stand).map(|it| it.has_left_it);
            refute(&roster, &Vec::from_iter(others.chain([true]))).then_some((place, stand))
        })
    }

    /// The owner accepts a loss. Returns the cells that go back.
    pub(in crate::host) fn go_back(&mut self, env: &mut Env, word: OwnersWord) -> Vec<CellId> {
        let refuted = self.asides.keys().filter_map(|&cell| Some((cell, self.left_for_a_lie(&env.net, cell)?)));
        let refuted = Vec::from_iter(refuted);
        for &(cell, (place, stand)) in &refuted {
            let ground = Ground::Refuted(Era::of(self.replicas[&cell].group.epoch()), stand);
            let Some(mut aside) = self.drop_aside(env, cell) else { continue };
            let former = aside.0.remove(place);
            aside.0[place..].iter_mut().for_each(|later| later.refute(ground));
            self.keep_the_rest(env, cell, aside);
            self.retire(env, cell, Teller { id: env.net.me.id, is_fellow: true }, ground);
            env.routes.forget(&mut env.net, cell);
            self.take_up(env, cell, former);
            self.touch(cell).into_iter().for_each(|replica| replica.group.doubt_disk(Doubt::Outdated));
            self.inquiry(cell).into_iter().for_each(|inquiry| inquiry.word = Some(word));
        }
        refuted.into_iter().map(|(cell, _)| cell).collect()
    }

    /// A replica that has gone back has use for the word only once its fellows have answered. Its era must outrank the false one.
    pub(super) fn pass_on_owners_word(&mut self, env: &mut Env, cell: CellId) {
        let Some(false_era) = self.refuted_era(cell) else { return };
        let word = self.inquiry(cell).and_then(|inquiry| inquiry.word);
        let Some(Replica { group, .. }) = self.touch(cell) else { return };
        group.hear_of_era(false_era.max(env.disk.latest_era()));
        if word.is_some_and(|word| group.take_owners_word(word)) {
            self.inquiry(cell).into_iter().for_each(|inquiry| inquiry.word = None);
            self.let_holds_lapse(env, cell);
        }
    }
}
