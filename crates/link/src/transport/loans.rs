//! The sessions that doors hold in visitors' names. Each ends when its [`Loan`] lapses, by this peer's wall clock.

use std::time::Duration;

use wire::{Hash, Loan, Malformed, Map, PeerId, PlayerId, Time, Visitor, World};

use super::Transport;
use super::datagram::SessionId;

pub struct Loans {
    /// Since 1970.
    pub date: Duration,
    world: Hash,
    by_session: Map<SessionId, (PlayerId, Loan)>,
}

impl Loans {
    pub fn new(world: &World) -> Self {
        Self { date: Duration::ZERO, world: world.id(), by_session: Map::default() }
    }

    pub fn visitor_of(&self, id: SessionId) -> Option<Visitor> {
        self.by_session.get(&id).map(|&(player, loan)| Visitor { player, lent_key: loan.key })
    }

    fn has_lapsed(&self, loan: &Loan) -> bool {
        self.date.as_secs() >= loan.until.into()
    }
}

impl Transport {
    /// A session has just opened, in this player's name.
    pub(super) fn take_loan(&mut self, now: Time, id: SessionId, player: PlayerId) -> Result<(), Malformed> {
        let Some(loan) = self.session(id).quic.loan() else { return Ok(()) };
        if self.loans.has_lapsed(&loan) || !self.charge_to_door(now, id) {
            return Err(Malformed);
        }
        self.loans.by_session.insert(id, (player, loan));
        Ok(())
    }

    pub fn renew_loan(&mut self, peer: PeerId, loan: Loan) {
        for id in self.peers.get(&peer).into_iter().flatten() {
            if let Some((player, held)) = self.loans.by_session.get_mut(id)
                && held.key == loan.key
                && held.until < loan.until
                && loan.is_from(*player, self.loans.world)
            {
                *held = loan;
            }
        }
    }

    pub(super) fn end_lapsed_loans(&mut self) {
        let is_over =
            |(id, (_, loan)): &(&SessionId, &(_, Loan))| self.loans.has_lapsed(loan) || !self.sessions.contains_key(id);
        for id in Vec::from_iter(self.loans.by_session.iter().filter(is_over).map(|(id, _)| *id)) {
            self.loans.by_session.remove(&id);
            self.forget(id);
        }
    }
}
