//! A voter, or a former one, tells other cells what its own never committed. It signs with keys of its own.

use std::collections::BTreeMap;

use group::{ExportCertificate, Group};
use wire::{CellId, Contact, Epoch, Identity, PeerId, PlayerId};

use crate::Falsehood;
use crate::cell::{
    Delivery, Departure, Export, Login, SessionRecord, State, TransferNotice, TransferNumber, Traveller, Whereabouts,
    tree,
};
use crate::env::{Altered, Env};
use crate::message::{CellMessage, CellRequest, Hint, Message};

#[derive(Default)]
pub(super) struct Exports {
    /// The cells in which it has seen a player. It goes on speaking for them once it has lost its seat.
    cells: BTreeMap<CellId, (Hint, PlayerId)>,
}

impl Altered for Exports {
    fn drives(&mut self, env: &mut Env, cell: CellId, group: &mut Group, state: Option<&State>) {
        if let Some(player) = state.and_then(|it| it.game.present().find(|&it| it != env.net.me.id)) {
            self.cells.insert(cell, (env.net.hint_of(group), player));
        }
    }

    fn hears(&mut self, env: &mut Env, sender: Contact, message: &mut Message) -> bool {
        if let Message::Request(cell, CellRequest::FromCell { from, body: CellMessage::Deliver(it, _), .. }) = message
            && env.tells(*cell, Falsehood::SendFalseReceipt)
        {
            let receipt = receipt_for(it.number, &it.traveller);
            let request = request(env, (*cell, *from), Hint::default(), receipt);
            env.net.send(&sender, Message::Request(*from, request));
        }
        true
    }

    fn tends(&mut self, env: &mut Env) {
        let Some((&cell, (hint, player))) = env.net.rng.choice(&self.cells) else { return };
        let neighbour = neighbour_of(env, cell);
        let (lie, to, export) = match env.net.rng.u8(..3) {
            0 => (Falsehood::DeliverInvented, neighbour, invented_delivery(env, false)),
            1 => (Falsehood::DeliverLast, neighbour, invented_delivery(env, true)),
            _ => (Falsehood::SendFalseNews, tree::home_of(&env.net.world, *player), gone_for_good(*player, cell)),
        };
        if env.tells(cell, lie) {
            let request = request(env, (cell, to), hint.clone(), export);
            env.request(to, request);
        }
    }
}

fn request(env: &mut Env, (from, to): (CellId, CellId), hint: Hint, export: Export) -> CellRequest {
    let certificate = certify(env, (from, to), &export);
    CellRequest::FromCell { from, hint, body: CellMessage::of(export, Default::default(), certificate) }
}

/// A certificate that is sound in itself: of a group of the liar alone, or with eight keys that it has just drawn.
pub(super) fn certify(env: &mut Env, (from, to): (CellId, CellId), export: &Export) -> ExportCertificate {
    let subject = export.summary().subject(&env.net.world, (from, to), Default::default());
    certify_subject(env, subject)
}

pub(super) fn certify_subject(env: &mut Env, subject: group::Subject) -> ExportCertificate {
    let drawn = if env.net.rng.bool() { 8 } else { 0 };
    let mut keys = Vec::from_iter((0..drawn).map(|_| Identity::from_secret(random_bytes(env))));
    keys.push(Identity::clone(&env.net.identity));
    let mut certificate = ExportCertificate::unsigned(keys.iter().map(Identity::id).collect());
    for key in &keys[drawn / 2..] {
        certificate.add(subject, key.id(), certificate.attest(key, subject, None));
    }
    certificate
}

fn random_bytes(env: &mut Env) -> [u8; 32] {
    std::array::from_fn(|_| env.net.rng.u8(..))
}

pub(super) fn neighbour_of(env: &Env, cell: CellId) -> CellId {
    Some(CellId(cell.0 ^ 1)).filter(|&it| env.net.world.contains(it)).unwrap_or(tree::ROOT)
}

/// With `is_last` it says that every earlier transfer is finished, so that no true one would be taken again.
pub(super) fn invented_delivery(env: &mut Env, is_last: bool) -> Export {
    let player = PeerId(random_bytes(env));
    let (avatar, session) = (env.game.avatar(player, "Nobody"), SessionRecord::new(Login::default(), env.net.me.addr));
    let traveller = Traveller { player, avatar, session, landing: Default::default(), epoch: Epoch(1) };
    let floor = if is_last { TransferNumber::LAST } else { TransferNumber::FIRST };
    Export::Delivery(Box::new(Delivery { number: TransferNumber::LAST, floor, traveller, past: Default::default() }))
}

pub(super) fn receipt_for(number: TransferNumber, traveller: &Traveller) -> Export {
    Export::Notice(TransferNotice::Delivered(Departure { number, epoch: traveller.epoch }, traveller.player))
}

pub(super) fn gone_for_good(player: PlayerId, cell: CellId) -> Export {
    Export::Notice(TransferNotice::Moved(player, Whereabouts { cell, crossings: u64::MAX }))
}
