//! Waking the founders of a successor that the custodian has committed.
//!
//! A founder takes no single voter's word for that. Each try gathers a certificate afresh, since it may not know the last signers.

use group::{Attestation, ExportCertificate, Subject};
use wire::{CellId, Contact, Index, PeerId, Tick, Time, decode};

use super::{ASK_AGAIN, Custodian, VISIT_EVERY, Ward};
use crate::Rare;
use crate::cell::{Cut, Founding, Reading, ThawCommand};
use crate::coordinator::Desk;
use crate::message::{DepositTalk, Message, SigningRequest, SigningTalk};
use crate::net::Net;

/// It goes on beside any later thaw: a successor that is frozen needs its founders all the more.
#[derive(Default)]
pub(super) struct Waking {
    config: Index,
    pub due: Time,
    pub woken: Vec<PeerId>,
    tries: u32,
    unsigned: Option<Box<Call>>,
}

/// A [`DepositTalk::Wake`] that waits for signatures.
struct Call {
    founders: Vec<Contact>,
    founding: Founding,
    sources: Vec<Contact>,
    subject: Subject,
    certificate: ExportCertificate,
    clock: Option<Reading>,
}

impl Ward {
    pub(super) fn wake_founders(&mut self, desk: &mut Desk, cell: CellId, founding: &Founding) -> Option<ThawCommand> {
        let (now, callers) = (desk.env.net.now, self.callers(desk.env.net.now));
        if self.waking.config != founding.config {
            self.waking = Waking { config: founding.config, ..Waking::default() };
        }
        let Waking { due, woken, tries, .. } = &mut self.waking;
        if now < *due {
            return None;
        }
        (*due, *tries) = (now + (ASK_AGAIN * (*tries + 1)).min(VISIT_EVERY), *tries + 1);
        // A founder is needed until it has woken, or the successor has committed a configuration without it.
        let later = desk.env.routes.vouched(now, cell).filter(|hint| hint.config > founding.config);
        let founders = founding.founders.iter().map(|&(_, founder)| founder);
        let is_needed = |it: &Contact| !woken.contains(&it.id) && later.is_none_or(|hint| hint.names(it.id));
        let needed: Vec<_> = founders.clone().filter(is_needed).collect();
        if needed.is_empty() {
            desk.env.net.rare(cell, Rare::Thawed);
            return Some(ThawCommand::Settle(founding.config));
        }
        if *tries > 1 {
            desk.env.routes.warm(&mut desk.env.net, cell);
        }
        let (net, custodian, config) = (&mut desk.env.net, desk.state.id(), desk.group.config());
        let subject = founding.subject(&net.world, custodian, cell);
        // On a slow line the signatures may take longer than a try.
        let earlier = self.waking.unsigned.take().filter(|it| it.subject == subject && it.certificate.is_for(config));
        let certificate = earlier.map_or_else(|| ExportCertificate::for_voters_of(config), |it| it.certificate);
        let (me, own) = (net.me.id, certificate.attest(&net.identity, subject, None));
        let sources = founders.chain(callers).collect();
        let clock = desk.state.custody.successors.get(&cell).and_then(|it| decode(&it.clock).ok());
        let call = Call { founders: needed, founding: founding.clone(), sources, subject, certificate, clock };
        self.waking.unsigned = Some(Box::new(call));
        self.waking.on_signed(net, (custodian, cell), me, subject, own);

        let (index, summary) = (desk.group.applied(), founding.summary());
        let request = SigningRequest { index, to: cell, summary, cut: Cut::default(), tell: None };
        let request = Message::Signing(custodian, SigningTalk::Sign(Box::new(request)));
        net.ask_voters(config.voters().map(|it| &it.contact), request);
        // A follower hears of a commit only with the next entry.
        self.waking.unsigned.is_some().then_some(ThawCommand::Muster)
    }
}

impl Waking {
    fn on_signed(
        &mut self,
        net: &mut Net,
        (custodian, ward): (CellId, CellId),
        voter: PeerId,
        subject: Subject,
        signed: Attestation,
    ) {
        let completes = |call: &mut Box<Call>| {
            call.subject == subject
                && call.certificate.add(subject, voter, signed)
                && call.certificate.names_a_majority()
        };
        let Some(call) = self.unsigned.take_if(completes) else { return };
        let Call { founders, founding, sources, certificate, clock, .. } = *call;
        let tick = clock.map_or(Tick(0), |it| it.at(net.date()));
        let talk = Box::new(DepositTalk::Wake { founding, sources, certificate, tick });
        for founder in founders {
            net.send(&founder, Message::Deposit { ward, custodian, talk: talk.clone() });
        }
    }
}

impl Custodian {
    pub fn on_signed(&mut self, desk: &mut Desk, voter: PeerId, subject: Subject, signed: Attestation) {
        for (&cell, ward) in &mut self.wards {
            ward.waking.on_signed(&mut desk.env.net, (desk.state.id(), cell), voter, subject, signed);
        }
    }
}
