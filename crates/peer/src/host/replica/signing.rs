//! A follower signs what its cell exports, if its own copy of the log bears that out (`coordinator/exports.rs`).

use group::{ExportCertificate, Output, Receipt};
use wire::Contact;

use super::Replica;
use crate::env::Env;
use crate::message::{CellMessage, CellRequest, Hint, Message, SigningRequest, SigningTalk};

/// More departures than fit in an entry.
const MAX_REQUESTS: usize = 512;
/// A new coordinator's first requests may overtake the news that it is one.
const MAX_OF_OTHERS: usize = 16;

#[derive(Default)]
pub(super) struct Signing {
    /// Each waits for its entry, and has its asker.
    requests: Vec<(Contact, SigningRequest)>,
}

impl Replica {
    pub fn on_signing(&mut self, env: &mut Env, from: Contact, talk: SigningTalk) {
        let is_coordinator = self.group.coordinator().is_some_and(|it| it.id == from.id);
        match talk {
            _ if self.group.config().on_peer(from.id).is_none() && !is_coordinator => {}
            SigningTalk::Sign(request) => {
                let requests = &mut self.signing.get_or_insert_default().requests;
                if is_coordinator || requests.len() < MAX_OF_OTHERS {
                    requests.drain(..(requests.len() + 1).saturating_sub(MAX_REQUESTS));
                    requests.push((from, *request));
                }
            }
            SigningTalk::Signed(subject, attestation) if self.is_coordinating_awake() => {
                self.coordinate(env, |it, desk| it.on_signed(desk, from.id, subject, *attestation));
            }
            SigningTalk::Signed(subject, attestation) => {
                self.on_signed_for_courier(env, from.id, subject, *attestation)
            }
        }
    }

    /// At the coordinator. Each request goes just ahead of the append that has its entry.
    pub(super) fn ask_for_signatures(&mut self, env: &mut Env, outputs: &[Output]) {
        let Some(coordinator) = self.awake.as_mut().and_then(|it| it.coordinator.as_mut()) else { return };
        coordinator.foresee_exports(env, &self.group);
        for output in outputs {
            if let Output::Send(to, message) = output {
                coordinator.signing_requests(to.id, message).for_each(|request| env.net.send_if_easy(to, request));
            }
        }
    }

    /// An acknowledgment with this receipt is leaving.
    pub(super) fn sign_logged(&mut self, env: &mut Env, receipt: Receipt) {
        let Some(mut signing) = self.signing.take() else { return };
        signing.requests.retain(|(asker, request)| {
            let is_open = request.index > self.group.applied() && !self.ahead.is_far_beyond(request.index);
            let Some(receipt) = self.group.receipt_for(request.index, receipt).filter(|_| is_open) else { return true };
            let state = self.ahead.at((env.game, &env.net.world, env.planted), &self.group, request.index);
            if state.is_some_and(|(state, _)| state.bears_out(request.to, request.cut, &request.summary)) {
                self.sign(env, asker, request, Some(receipt));
            }
            false
        });
        self.signing = Some(signing);
    }

    /// For a request that came too late for the acknowledgment, or from a later coordinator.
    pub(super) fn sign_applied(&mut self, env: &mut Env) {
        let (applied, is_awake) = (self.group.applied(), self.awake.is_some());
        let Some(signing) = &mut self.signing else { return };
        for (asker, request) in Vec::from_iter(signing.requests.extract_if(.., |(_, it)| it.index <= applied)) {
            if self.rouse(env, applied).is_some_and(|it| it.state.bears_out(request.to, request.cut, &request.summary))
            {
                self.sign(env, &asker, &request, None);
            }
        }
        self.signing.take_if(|it| it.requests.is_empty() && !is_awake);
    }

    fn sign(&self, Env { net, .. }: &mut Env, asker: &Contact, request: &SigningRequest, receipt: Option<Receipt>) {
        let subject = request.summary.subject(&net.world, (self.cell, request.to), request.cut);
        let unsigned = ExportCertificate::for_voters_of(self.group.config());
        let attestation = Box::new(unsigned.attest(&net.identity, subject, receipt));
        // A handshake would take longer than the way through our coordinator.
        if let Some(receiver) = request.tell.and_then(|it| net.without_a_handshake(it)) {
            let hint = Hint::default();
            let body = CellMessage::Attested(subject, attestation.clone());
            net.send_if_easy(
                &receiver,
                Message::Request(request.to, CellRequest::FromCell { from: self.cell, hint, body }),
            );
        }
        let signed = Message::Signing(self.cell, SigningTalk::Signed(subject, attestation));
        if receipt.is_some() { net.send_if_easy(asker, signed) } else { net.send(asker, signed) }
    }
}
