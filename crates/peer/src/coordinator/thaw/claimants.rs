//! Peers that say they vote in a frozen ward, and that the custodian has never heard of.
//!
//! A recruit who comes first and alone cannot be told from a stranger, and may never come again. So its promise is kept as
//! a [`Claim`], and its log is deposited beside the best. The claim counts for nothing, and keeps no other log out, until
//! somebody who is believed names its voter. Or a second claimant and the first bear each other out, as two witnesses do.

use wire::{CellId, Contact, Index, Time};

use super::visits::{Purpose, Visit};
use super::{CALLER_LASTS, Custodian, LONGEST_VISIT, VISIT_EVERY, Ward};
use crate::cell::{Claim, Promise, Thaw, ThawCommand};
use crate::coordinator::Desk;
use crate::net::Quest;
use crate::routes::may_second;

const MAX_CLAIMANTS: usize = 4;

#[derive(Default)]
pub(super) struct Claimants {
    /// Those who have lately called.
    callers: Vec<(Contact, Time)>,
    /// It waits for its log to be deposited.
    pub offer: Option<Box<Claim>>,
    /// When the deposit of the claim that is kept is next visited.
    pub due: Time,
}

impl Claimants {
    pub fn callers(&self, now: Time) -> impl Iterator<Item = Contact> {
        self.callers.iter().filter(move |&&(_, at)| now - at < CALLER_LASTS).map(|&(caller, _)| caller)
    }
}

impl Custodian {
    pub(super) fn on_claim(
        &mut self,
        desk: &Desk,
        from: Contact,
        cell: CellId,
        config: Index,
        promise: Option<Promise>,
    ) {
        let (net, thaw) = (&desk.env.net, desk.state.custody.thaws.get(&cell));
        if !desk.env.routes.may_have_frozen_at(net.now, cell, config) {
            return;
        }
        let callers = &mut self.ward(net.now, cell).claimants.callers;
        callers.retain(|(caller, _)| caller.id != from.id);
        callers.truncate(MAX_CLAIMANTS - 1);
        callers.insert(0, (from, net.now));
        let Some(thaw) = thaw else { return self.submit(cell, ThawCommand::Open) };
        let promise = promise.filter(|it| it.manifest.rank.config == config && thaw.takes(from.id, it));
        let Some(new) = promise.map(|promise| Claim { voter: from, promise }) else { return };

        let seconds = |one: &Claim, other: &Claim| one.names(other) && may_second(net, cell, one.voter, other.voter);
        match thaw.claim.as_deref() {
            Some(kept) if seconds(kept, &new) => self.on_promise(desk, cell, thaw, from.id, Box::new(new.promise)),
            Some(kept) if seconds(&new, kept) => self.submit(cell, ThawCommand::Believe(kept.voter.id)),
            _ if thaw.would_keep(&new) => {
                let ward = self.ward(net.now, cell);
                ward.drop_outdated_visit(from.id, Some(&new.promise.manifest.contents));
                if ward.visit.is_none() {
                    ward.claimants.offer = Some(Box::new(new));
                }
            }
            _ => {}
        }
    }
}

impl Ward {
    /// Believes the claim that is kept, if it may. Otherwise it begins any visit that is due to a claimed log.
    pub(super) fn tend_claim(
        &mut self,
        desk: &mut Desk,
        cell: CellId,
        thaw: &Thaw,
        may_visit: bool,
    ) -> Option<ThawCommand> {
        let (now, kept) = (desk.env.net.now, thaw.claim.as_deref());
        let is_believed = |&it: &_| thaw.knows(it) || desk.env.routes.is_voter(&desk.env.net, cell, it);
        if let Some(voter) = kept.map(|claim| claim.voter.id).filter(is_believed) {
            return Some(ThawCommand::Believe(voter));
        }
        if !may_visit || self.visit.is_some() || thaw.winner(desk.env.planted).is_some() {
            return None;
        }
        let (contents, purpose) = match (self.claimants.offer.take().filter(|it| thaw.would_keep(it)), kept) {
            (Some(offer), _) => (offer.promise.manifest.contents.clone(), Purpose::Claim(offer)),
            (None, Some(kept)) if now >= self.claimants.due => {
                // Otherwise the visits to the best log see to this.
                if thaw.best.is_none() {
                    self.check_soon(desk, cell);
                }
                (kept.promise.manifest.contents.clone(), Purpose::KeepClaim(kept.voter.id))
            }
            _ => return None,
        };
        if kept.is_none() || matches!(purpose, Purpose::KeepClaim(_)) {
            self.claimants.due = now + VISIT_EVERY;
        }
        desk.env.net.look_up(Quest::Founders { parent: desk.state.id(), child: cell });
        self.visit = Some(Visit::new(purpose, contents, now + LONGEST_VISIT));
        None
    }
}
