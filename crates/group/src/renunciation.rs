//! Taking a promise back without the custodian, where half of an even group has given none.
//!
//! That half is no majority. But a thaw needs a majority and one more, so even with one old disk it needs a promise from one
//! of them. A voter that has promised tells them that it *renounces* that, and each writes it down before it answers. From then
//! on it goes with all their messages, and with any promise that they give. A custodian that has such a promise does not count the
//! renounced one. So once half have answered, no thaw can ever count it, and its voter is free.
//!
//! Half of these voters need not meet the thaw of other voters. So no answer counts from one who knows of a change that the
//! asker has not applied, and whoever learns of a later change hears of the renunciation with it. Against the voters before,
//! the custodian also demands a quorum of the latest configuration that any promise has shown.
//!
//! `crates/models` checks the rule, and that it fails without each of its parts.

use wire::{Index, MemberId};

use crate::message::Body;
use crate::{Group, Message};

#[derive(Default)]
pub(crate) struct Renunciation {
    /// At first it only asks who is free, since a promise that is renounced in vain is lost to a thaw.
    is_declared: bool,
    witnesses: Vec<MemberId>,
}

impl Renunciation {
    pub fn discard(&mut self, witness: MemberId) {
        self.witnesses.retain(|it| *it != witness);
    }

    pub fn begin_anew(&mut self) {
        self.witnesses.clear();
    }
}

impl Group {
    /// For a suspended member to call again and again, until it [is free](Self::has_renounced). Its owner may meanwhile send
    /// only the promise that it made before.
    pub fn renounce(&mut self) {
        if !self.is_suspended || self.is_halted() || self.half_of_the_voters().is_none() {
            return;
        }
        let has_enough = self.has_enough_witnesses();
        let renunciation = self.renunciation.get_or_insert_default();
        if !renunciation.is_declared {
            **renunciation = Renunciation { is_declared: has_enough, witnesses: Vec::new() };
            has_enough.then(|| {
                self.incarnations.note_renounced(self.me, self.incarnations.renounced_by(self.me).saturating_add(1))
            });
        }
        let others = self.config().voters().map(|voter| voter.id).filter(|&voter| voter != self.me);
        Vec::from_iter(others).into_iter().for_each(|voter| self.tell(voter, Body::Renounce));
    }

    /// If so, it may be [reinstated](Self::reinstate).
    pub fn has_renounced(&self) -> bool {
        self.renunciation.as_ref().is_some_and(|it| it.is_declared) && self.has_enough_witnesses()
    }

    /// Stops renouncing. Returns whether the promise has to be made anew in order to count.
    pub fn stand_by_promise(&mut self) -> bool {
        self.renunciation.take().is_some_and(|it| it.is_declared)
    }

    /// How often each member is known to have renounced, if at all. It is to go with a promise.
    pub fn renounced(&self) -> Vec<(MemberId, u32)> {
        self.incarnations.renounced().filter(|&(member, _)| self.config().get(member).is_some()).collect()
    }

    /// The suspended do not get here. A custodian may still hold a promise that this member has renounced, but counts it in no quorum.
    pub(crate) fn on_renounce(&mut self, asker: MemberId) {
        if self.config().get(asker).is_some() {
            let configs = self.configs();
            let last_of_others = configs.iter().rfind(|it| !it.has_voters_of(&configs[0]));
            self.tell(asker, Body::Unbound { config: last_of_others.unwrap_or(&configs[0]).index });
        }
    }

    pub(crate) fn on_unbound(&mut self, message: &Message, config: Index) {
        let has_heard = message.incarnations.renounced_by(self.me) >= self.incarnations.renounced_by(self.me);
        let counts = has_heard && config <= self.config().index && self.config().get(message.from).is_some();
        if let Some(renunciation) = self.renunciation.as_mut().filter(|_| counts) {
            renunciation.discard(message.from);
            renunciation.witnesses.push(message.from);
        }
    }

    /// `None` unless they are even, this member is one, and its log would not change them.
    fn half_of_the_voters(&self) -> Option<usize> {
        let (config, voters) = (self.config(), self.config().voters().count());
        let is_steady = self.configs().iter().all(|it| it.has_voters_of(config));
        (is_steady && voters % 2 == 0 && config.get(self.me).is_some_and(|me| me.voter)).then_some(voters / 2)
    }

    fn has_enough_witnesses(&self) -> bool {
        let Some((renunciation, half)) = self.renunciation.as_ref().zip(self.half_of_the_voters()) else {
            return false;
        };
        self.config().voters().filter(|voter| renunciation.witnesses.contains(&voter.id)).count() >= half
    }
}
