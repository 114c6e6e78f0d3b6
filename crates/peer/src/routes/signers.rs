//! Whose signatures speak for a cell.
//!
//! Any one voter can change a route, so a liar could name itself as the whole group. A cell's *signers* are therefore kept apart.
//! They come from our own replica, from what two witnesses agree on, or from a certificate that enough known signers have signed.

use std::time::Duration;

use group::ExportCertificate;
use wire::{CellId, Contact, PeerId};

use super::Routes;
use crate::message::{Hint, Message};
use crate::net::Net;
use crate::sizes::SHED_FLOOR;

/// A majority of five voters. A majority of nine still has so many known signers after two have been replaced.
const MOST_NEEDED: usize = 3;
/// Each time costs two witnesses a question, and holds up the cell's messages.
const SEEK_AGAIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Signers {
    /// The start of each key.
    known: Box<[[u8; 16]]>,
    /// Somebody has said that the group has five voters or more, so no one signer is enough.
    is_large: bool,
}

fn start_of(peer: PeerId) -> [u8; 16] {
    peer.0.as_chunks().0[0]
}

impl Signers {
    fn new(voters: impl Iterator<Item = PeerId>) -> Self {
        let known = Box::<[_]>::from_iter(std::collections::BTreeSet::from_iter(voters.map(start_of)));
        Self { is_large: known.len() >= SHED_FLOOR, known }
    }

    /// The voters whom two of these accounts name, or those of the only one.
    pub fn agreed_by(accounts: &[&Hint]) -> Self {
        let is_agreed = |&it: &PeerId| accounts.iter().filter(|hint| hint.names(it)).count() >= accounts.len().min(2);
        let mut signers = Self::new(accounts.iter().flat_map(|hint| &hint.voters).map(|it| it.id).filter(is_agreed));
        accounts.iter().for_each(|hint| signers.note_size(hint));
        signers
    }

    pub fn note_size(&mut self, hint: &Hint) {
        self.is_large |= hint.voters.len() >= SHED_FLOOR;
    }

    fn count(&self, peers: impl Iterator<Item = PeerId>) -> usize {
        peers.filter(|&peer| self.known.contains(&start_of(peer))).count()
    }

    fn needed(&self) -> usize {
        (self.known.len() / 2 + 1).clamp(1 + usize::from(self.is_large), MOST_NEEDED)
    }
}

impl Routes {
    /// For a certificate that has been checked. If it is the cell's, its voters are the signers from now on.
    pub fn knows_signers(&mut self, cell: CellId, certificate: &ExportCertificate) -> bool {
        let Some(route) = self.routes.get_mut(&cell) else { return false };
        let is_known = route.signers.count(certificate.signers()) >= route.signers.needed();
        // It may be an old one that a liar shows again, from when the group was small.
        if is_known && (certificate.voters().len() >= SHED_FLOOR || !route.signers.is_large) {
            route.signers = Signers::new(certificate.voters().iter().copied());
        }
        is_known
    }

    /// Among a few friends one witness is believed, but all have replicas.
    pub fn prefer_own_signers(&mut self, net: &Net, cell: CellId, own: &Hint) {
        if own.voters.len() >= SHED_FLOOR && !own.is_stranded() {
            self.route(net, cell).signers = Signers::agreed_by(&[own]);
        }
    }

    /// A certificate may soon come from this cell, and is not to wait for witnesses.
    pub fn expect_certificate(&mut self, net: &mut Net, cell: CellId) {
        let Some(route) = self.routes.get(&cell).filter(|it| net.now < it.vouched_until) else { return };
        let unknown = route.hint.voters.len() - route.signers.count(route.hint.voters.iter().map(|it| it.id));
        if route.hint.majority() < route.signers.needed() + unknown {
            self.seek_signers(net, cell, None);
        }
    }

    /// Takes the route for hearsay, so that witnesses are heard afresh. The `held` message comes back once they have been.
    pub fn seek_signers(&mut self, net: &mut Net, cell: CellId, held: Option<(Contact, Message)>) {
        let route = self.route(net, cell);
        if net.now < route.seek_signers_at {
            return;
        }
        tracing::debug!(%cell, "its signers are not known");
        (route.seek_signers_at, route.vouched_until) = (net.now + SEEK_AGAIN, net.now);
        let hint = route.hint.clone();
        held.into_iter().for_each(|(from, message)| _ = self.claims.hold(net.now, cell, from, Some(message)));
        self.open_search(net, cell, false, 0);
        self.seek_second(net, cell, hint.coordinator.unwrap_or(net.me).id, &hint);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn group(voters: impl IntoIterator<Item = u8>) -> Hint {
        let voters = voters.into_iter().map(|it| Contact::new(PeerId([it; 32]), ([10, 0, 0, it], 1).into()));
        Hint { voters: voters.collect(), ..Hint::default() }
    }

    #[test]
    fn a_liar_who_is_one_of_the_two_witnesses_still_needs_an_honest_signer() {
        for lie in [group([1]), group([1, 21, 22, 23, 24])] {
            let signers = Signers::agreed_by(&[&group(1..=5), &lie]);
            assert!(signers.count(lie.voters.iter().map(|it| it.id)) < signers.needed());
        }
    }

    #[test]
    fn one_who_was_the_only_voter_is_not_enough_once_the_group_is_heard_to_have_grown() {
        let mut signers = Signers::agreed_by(&[&group([1])]);
        assert_eq!(signers.needed(), 1);
        signers.note_size(&group(1..=5));
        assert_eq!(signers.needed(), 2);
    }
}
