//! Whose signatures speak for a cell.
//!
//! Any one voter can change a route, so a liar could name itself as the whole group. A cell's *signers* are therefore kept apart.
//! They come from our own replica, from what two witnesses agree on, or from a certificate that enough known signers have signed.

use std::time::Duration;

use group::ExportCertificate;
use wire::{CellId, Contact, PeerId};

use super::Routes;
use crate::cell::Signers;
use crate::message::{Hint, Message};
use crate::net::Net;
use crate::sizes::SHED_FLOOR;

/// Each time costs two witnesses a question, and holds up the cell's messages.
const SEEK_AGAIN: Duration = Duration::from_secs(1);

impl Signers {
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

    /// Whether they would cover a certificate by any majority of these voters.
    pub(super) fn are_current(&self, hint: &Hint) -> bool {
        let unknown = hint.voters.len() - self.count(hint.voters.iter().map(|it| it.id));
        hint.majority() >= self.needed() + unknown
    }
}

impl Routes {
    /// For a certificate that has been checked. If it is the cell's, its voters are the signers from now on.
    pub fn knows_signers(&mut self, cell: CellId, certificate: &ExportCertificate) -> bool {
        let Some(route) = self.routes.get_mut(&cell) else { return false };
        let is_known = route.signers.cover(certificate);
        // It may be an old one that a liar shows again, from when the group was small.
        if is_known && (certificate.voters().len() >= SHED_FLOOR || !route.signers.is_large) {
            route.signers = Signers::new(certificate.voters().iter().copied());
        }
        is_known
    }

    /// The same for one that has not been checked, and so teaches nothing.
    pub fn has_signers_of(&self, cell: CellId, certificate: &ExportCertificate) -> bool {
        self.routes.get(&cell).is_some_and(|route| route.signers.cover(certificate))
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
        if !route.signers.are_current(&route.hint) {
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
        route.quiet_until = net.now;
        let hint = route.hint.clone();
        held.into_iter().for_each(|(from, message)| _ = self.claims.hold(net.now, cell, from, Some(message)));
        self.open_search(net, cell, false, 0);
        self.seek_second(net, cell, hint.coordinator.unwrap_or(net.me).id, &hint);
    }
}

#[test]
#[should_panic(expected = "known issue K59: the false group is believed")]
fn a_liar_cannot_speak_for_a_cell_with_two_former_voters_that_it_has_seated_in_a_false_group() {
    let key = |number| wire::Identity::from_secret([number; 32]);
    let (net, mut routes, cell) = (Net::of_a_lone_peer(), Routes::default(), CellId(0));
    routes.route(&net, cell).signers = Signers::new((1..=9).map(|it| key(it).id()));
    let (false_group, subject) = ([1, 8, 9].map(key), group::Subject::new(net.world.id(), cell, &"an avatar"));
    let mut certificate = ExportCertificate::unsigned(false_group.iter().map(|it| it.id()).collect());
    for signer in &false_group {
        certificate.add(subject, signer.id(), certificate.attest(signer, subject, None));
    }
    assert!(certificate.certifies(subject));
    assert!(!routes.knows_signers(cell, &certificate), "known issue K59: the false group is believed");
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
