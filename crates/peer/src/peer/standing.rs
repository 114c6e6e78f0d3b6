//! Passes news of admissions and expulsions to the parts of the peer that it concerns.

use protocol::{Admission, Friend, Rejection};
use wire::{Blob, Contact, Hash, Invite, Lineage, encode};

use crate::Peer;
use crate::admission::{self, Applicant};
use crate::cell::{Filing, tree};
use crate::disk::Record;
use crate::lineages::Expulsions;
use crate::message::{AdmissionTalk, Admittance, BanTalk, Expulsion, Message, Ticket};

impl Peer {
    pub(super) fn on_admission_talk(&mut self, from: Contact, talk: AdmissionTalk) {
        let net = &mut self.env.net;
        match talk {
            AdmissionTalk::Who => self.gate.on_asked(net, from),
            AdmissionTalk::Lineage(chain, digest) => {
                let is_its_own = |it: &Lineage| it.peer() == net.player_at(from.id);
                let Some(lineage) = chain.verify(&net.world).filter(is_its_own) else { return };
                let is_news = net.lineages.of(from.id) != Some(&lineage);
                net.lineages.note_from(from.id, lineage);
                net.tell_rank(&from);
                self.requests.on_lineage(net.now, from.id);
                self.on_digest(from, digest);
                self.on_standing_shown(from, is_news);
            }
            AdmissionTalk::Digest(digest) => self.on_digest(from, digest),
            AdmissionTalk::Have { ids, answer } => {
                let known = net.lineages.expulsions.ids();
                self.ban_sync.on_expulsions(from.id, ids.iter().any(|id| known.binary_search(id).is_err()));
                self.gossip.on_have(net, from, &ids, answer);
            }
            AdmissionTalk::Expulsions { expulsions, is_news } => self.on_expulsions(from, &expulsions, is_news),
        }
    }

    /// That peer has shown its lineage, or its approval.
    pub(super) fn on_standing_shown(&mut self, from: Contact, is_news: bool) {
        let net = &mut self.env.net;
        match net.lineages.is_admitted(from.id) {
            true if net.links.state(from.id).1.is_leaving() || from.id.is_visitor() => {}
            true => net.overlay.heard(net.now, from),
            false => admission::shut_out(net, from.id),
        }
        if net.lineages.is_admitted(from.id) {
            net.links.set_admitted(from.id, !from.id.is_visitor());
            self.doors.greet(net, &from);
            self.env.routes.on_admitted(net, from.id);
        } else if net.lineage(from.id).is_some_and(|it| net.lineages.is_kept_waiting(it)) {
            net.send(&from, Message::Bans(BanTalk::IsApproved(net.player_at(from.id))));
        }
        is_news.then(|| admission::offer_bans(net, &from));
        is_news.then(|| self.host.on_peer(from.id, false));
        for (from, message) in self.gate.release(from.id) {
            if admission::has_standing(&self.env.net, &self.host, from.id, &message) {
                self.dispatch(from, *message, Blob::default());
            }
        }
    }

    fn on_digest(&mut self, from: Contact, digest: Option<Hash>) {
        let net = &mut self.env.net;
        // No earlier expulsion is left to hear of, and the invite is no pardon for a later one.
        // Two who are equally far behind agree too, so we must also know all that the invite's maker knew.
        let known = &net.lineages.expulsions;
        self.ban_sync.on_expulsions(from.id, digest.is_some() && digest != known.digest());
        let is_current = net.lineages.is_admitted(from.id) && digest == known.digest();
        self.gate.reserve.take_if(|(_, pardoned)| is_current && known.covers(*pardoned));
        self.gossip.on_digest(net, from, digest);
    }

    /// For a member who has just been given a new invite: it applies if the first peers that it meets say that it is out.
    pub fn keep_in_reserve(&mut self, invite: &Invite, name: &str) {
        let pardoned = if self.may_be_pardoned_by(invite) { invite.expelled } else { 0 };
        self.gate.reserve = Applicant::new(&self.env.net, invite, name).map(|it| (Box::new(it), pardoned));
    }

    /// Whether it has an invite in reserve, and has yet to hear if that is needed.
    pub fn has_reserve(&self) -> bool {
        self.gate.reserve.is_some()
    }

    /// Whether the maker of this invite may have known this peer to be expelled.
    pub fn may_be_pardoned_by(&self, invite: &Invite) -> bool {
        self.lineage().is_some_and(|own| Expulsions::may_be_in(invite.expelled, own))
    }

    /// Those that this peer has signed or renewed.
    pub(super) fn publish_expulsions(&mut self, expulsions: Vec<Expulsion>) {
        self.on_expulsions(self.env.net.me, &expulsions, true);
        self.filer.file(self.env.net.now, expulsions.into_iter().map(Filing::Expulsion));
    }

    pub(super) fn on_expulsions(&mut self, from: Contact, expulsions: &[Expulsion], is_news: bool) {
        if self.gossip.learn(&mut self.env, from, expulsions, is_news) {
            self.host.stir_all(false);
            let is_out = !self.env.net.lineages.is_admitted(self.env.net.me.id);
            self.applicant = self.gate.reserve.take_if(|_| is_out).map(|(it, _)| it).or(self.applicant.take());
            if self.applicant.as_ref().is_some_and(|it| it.has_gone_ahead && it.expeller(&self.env.net).is_some()) {
                self.env.net.lineages.own = None;
            }
            self.mind_own_standing();
        }
    }

    pub(super) fn tend_application(&mut self) {
        let Some(applicant) = self.applicant.as_mut().filter(|it| self.env.net.now >= it.wake) else { return };
        applicant.tend(&mut self.env);
        applicant.go_ahead(&self.env.net).into_iter().for_each(|lineage| self.adopt(lineage));
    }

    fn adopt(&mut self, lineage: Lineage) {
        self.env.net.lineages.set_own(lineage);
        self.gate.on_admitted(&mut self.env.net);
        self.requests.hurry(&self.env.net, None);
        self.mind_own_standing();
    }

    /// The answer of the cell to which this peer has applied.
    pub(super) fn on_verdict(&mut self, cell: wire::CellId, verdict: Result<Box<Admittance>, Rejection>) {
        let (net, Some(applicant)) = (&mut self.env.net, self.applicant.as_mut().filter(|it| it.cell == cell)) else {
            return;
        };
        let Admittance { maker, stub, is_stranger, introduced } = match verdict {
            Ok(granted) => *granted,
            Err(why) => {
                applicant.on_rejected(net.now, why);
                net.lineages.own.take_if(|_| applicant.has_gone_ahead);
                self.requests.hurry(net, None);
                return self.mind_own_standing();
            }
        };
        let Some(lineage) = applicant.sign(net, &maker, &stub) else { return };
        self.env.disk.put_casually(Record::Lineage, encode(&lineage.chain()));
        self.env.disk.hurry();
        self.applicant = None;
        self.adopt(lineage);
        if is_stranger {
            self.player.start_among_strangers(&mut self.env, &introduced);
        }
    }

    pub(super) fn on_queued(&mut self, cell: wire::CellId, ticket: Ticket) {
        if let Some(applicant) = self.applicant.as_mut().filter(|it| it.cell == cell) {
            applicant.on_queued(self.env.net.now, ticket);
            self.mind_own_standing();
        }
    }

    pub(super) fn mind_own_standing(&mut self) {
        let admission = self.admission();
        // Its neighbours have dropped it from their tables.
        let was_out = matches!(
            self.player.admission(),
            Admission::Banned { .. } | Admission::Expelled { .. } | Admission::Unapproved
        );
        if was_out && admission == Admission::Admitted {
            self.env.net.overlay.join(self.env.net.now);
        }
        self.player.on_admission(&mut self.env, admission);
        self.requests.begin_reviews(&mut self.env.net);
    }

    /// Whether it still asks to be admitted, though it may have gone ahead with a long invite.
    pub fn is_applying(&self) -> bool {
        self.applicant.is_some()
    }

    pub fn admission(&self) -> Admission {
        let (net, lineages) = (&self.env.net, &self.env.net.lineages);
        match (&self.applicant, lineages.own.as_ref().map(|own| lineages.standing(own))) {
            (_, Some(standing)) if !matches!(standing, Admission::Expelled { .. }) => standing,
            (Some(applicant), _) if let Some(by) = applicant.expeller(net) => Admission::Expelled { by },
            (Some(applicant), _) if applicant.rejection.is_none() && !applicant.has_gone_ahead => {
                Admission::Applying { cell: applicant.cell, queued: applicant.queued() }
            }
            (Some(applicant), None) if let Some(why) = applicant.rejection => Admission::Rejected { why },
            (_, Some(Admission::Expelled { by })) => {
                match self.lineage().and_then(|own| lineages.expulsions.suspended_under(own)) {
                    Some(maker) => Admission::Applying { cell: tree::home_of(&net.world, maker), queued: None },
                    None => Admission::Expelled { by },
                }
            }
            _ => Admission::Rejected { why: Rejection::Unknown },
        }
    }

    /// From the founder down to this peer.
    pub(super) fn ancestry(&self) -> Vec<Friend> {
        let ancestry = self.env.net.lineages.own.iter().flat_map(|own| own.ancestry());
        let mut friends: Vec<_> = ancestry.map(|it| self.friends.get(it.peer())).collect();
        friends.reverse();
        friends
    }

    pub fn lineage(&self) -> Option<&wire::Lineage> {
        self.env.net.lineages.own.as_ref()
    }

    /// Where that peer stands, as far as this one knows, and what holds for it until it is approved.
    pub fn standing_of(&self, lineage: &Lineage) -> (Admission, wire::Screening) {
        (self.env.net.lineages.standing(lineage), self.env.net.lineages.bans.screening_of(lineage))
    }

    /// Whether this peer knows that this lineage has been expelled.
    pub fn knows_of_expulsion(&self, lineage: &wire::Lineage) -> bool {
        self.env.net.lineages.expulsions.expeller(lineage).is_some()
    }

    /// Whether this peer has lately stopped backing that one as a coordinator.
    pub fn distrusts(&self, peer: wire::PeerId) -> bool {
        self.env.net.distrusts(peer)
    }
}
