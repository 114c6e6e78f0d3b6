//! The coordinator's part in a transfer, at either end. The protocol is drawn in `cell::border`.

use std::time::Duration;

use protocol::Refusal;
use wire::{Bytes, CellId, Contact, Epoch, Hash, PeerId, PlayerId, Signature, Time};

use super::{Coordinator, Desk};
use crate::cell::{Command, Export, FencingToken, RequestKey, Sequence, TransferNotice};
use crate::message::{Answer, CellMessage, CellRequest, Certified, Hint, Message, PlayerAt, RouteTalk};
use crate::net::Net;

/// The source gives up after this long, so the player is back in play within five seconds. It always waits for one commit.
pub(super) const GIVE_UP: Duration = Duration::from_secs(4);
const BACK_IN_PLAY: Duration = Duration::from_secs(5);
/// An offer is repeated, and its route doubted, after longer than a handshake and a commit take.
pub(super) const OFFER_AGAIN: Duration = Duration::from_millis(500);

/// A cell with fewer watchers than this is not what keeps its coordinator busy.
pub(super) const ALWAYS_ROOM: usize = 4;

/// A crossing that has been offered. Nothing of it is in the log yet.
pub(super) struct Crossing {
    traveller: PlayerAt,
    token: FencingToken,
    key: RequestKey,
    sequence: Sequence,
    action: Bytes,
    signature: Signature,
    to: CellId,
    /// Its voters were not known at first, or it was crowded, so the player may not have been told them.
    is_unnamed: bool,
    offer_at: Time,
    /// Offers since the destination last put one off. Doubting one that does so would only add to its troubles.
    unanswered: u32,
    deadline: Time,
    /// The destination's voters who have said that they are fit, and in which epoch.
    fit: Vec<(PeerId, Epoch)>,
}

impl Crossing {
    /// Returns whether the coordinator and a majority of the voters that `hint` names are now known to be fit.
    fn count_fit(&mut self, hint: &Hint, teller: PeerId, epoch: Epoch) -> bool {
        self.fit.retain(|&(voter, _)| voter != teller && hint.names(voter));
        self.fit.push((teller, epoch));
        let is_fit = |it: &Contact| self.fit.contains(&(it.id, hint.epoch));
        hint.coordinator.as_ref().is_some_and(is_fit)
            && hint.voters.iter().filter(|it| is_fit(it)).count() >= hint.majority()
    }

    /// The time that the player `waited` for an earlier coordinator counts too. If it is too late anyway, the fault was
    /// the source's, and the destination gets its whole chance.
    fn count_in(&mut self, net: &Net, waited: Duration) {
        if waited < BACK_IN_PLAY {
            self.deadline = net.now + GIVE_UP.saturating_sub(waited).max(OFFER_AGAIN + net.slowness());
        }
    }
}

impl Coordinator {
    pub(super) fn begin_crossing(
        &mut self,
        desk: &mut Desk,
        traveller: PlayerAt,
        token: FencingToken,
        (key, sequence): (RequestKey, Sequence),
        (action, signature): (Bytes, Signature),
        (to, waited): (CellId, Duration),
    ) {
        let (now, slowness) = (desk.env.net.now, desk.env.net.slowness());
        // One at a time. The player repeats any other.
        if !self.crossings.contains_key(&traveller.player()) {
            let mut crossing = Crossing {
                traveller,
                token,
                key,
                sequence,
                action,
                signature,
                to,
                is_unnamed: desk.env.routes.vouched(now, to).is_none() || desk.env.routes.is_crowded(now, to),
                offer_at: now + OFFER_AGAIN,
                unanswered: 1,
                deadline: now + GIVE_UP.max(OFFER_AGAIN + slowness),
                fit: Vec::new(),
            };
            crossing.count_in(&desk.env.net, waited);
            desk.env.routes.head_for(&desk.env.net, to);
            desk.env.routes.seek_destination(&mut desk.env.net, to);
            self.offer(desk, &crossing);
            self.crossings.insert(traveller.player(), crossing);
        }
    }

    fn offer(&self, desk: &mut Desk, crossing: &Crossing) {
        let vitals = self.audience.vitals(crossing.traveller.peer.id);
        let offer = CellMessage::Offer {
            traveller: crossing.traveller,
            id: crossing.key.id,
            vitals,
            rules: desk.state.rules_version(),
            left_ms: u16::try_from((crossing.deadline - desk.env.net.now).as_millis()).unwrap_or(u16::MAX),
        };
        if desk.env.routes.is_crowded(desk.env.net.now, crossing.to) {
            // The player would call a coordinator that may have handed over by the time that there is room.
            self.send_to_cell(desk, crossing.to, offer);
            return;
        }
        // The voter who has answered our lookup can pass it on sooner than a handshake would end.
        let net = &mut desk.env.net;
        let is_at_hand = |it: &Contact| net.contact_at_hand(it.id).is_some();
        if let Some(hint) =
            desk.env.routes.hint(crossing.to).filter(|_| crossing.unanswered == 1 && !net.is_backed_up())
            && hint.coordinator.is_some_and(|it| !is_at_hand(&it))
            && let Some(voter) = hint.voters.iter().copied().find(is_at_hand)
        {
            let request = CellRequest::FromCell { from: self.cell, hint: net.hint_of(desk.group), body: offer.clone() };
            net.send(&voter, Message::Request(crossing.to, request));
        }
        self.send_to_cell(desk, crossing.to, offer);
        self.name_destination(desk, crossing);
    }

    /// Without this the player would have to ask around before believing the destination's session reply.
    fn name_destination(&self, desk: &mut Desk, crossing: &Crossing) {
        if let Some(hint) = desk.env.routes.vouched(desk.env.net.now, crossing.to) {
            desk.env.net.answer(&crossing.traveller.peer, self.cell, Answer::Ahead(crossing.to, hint.clone()));
        }
    }

    /// Commits how a crossing ends, which is the only way in which it does.
    fn conclude(&mut self, now: Time, player: PlayerId, refusal: Option<Refusal>) {
        let Some(Crossing { token, key, sequence, action, signature, .. }) = self.crossings.remove(&player) else {
            return;
        };
        self.undecided.entry(token).or_default().push((key, sequence.ordinal));
        self.submit(
            now,
            match refusal {
                None => Command::Depart { token, key, sequence, action, signature },
                Some(why) => Command::Abort { token, key, sequence, why, action: Hash::of(&action), signature },
            },
        );
    }

    pub(super) fn tend_crossings(&mut self, desk: &mut Desk) -> Time {
        let now = desk.env.net.now;
        let due = |crossing: &Crossing| crossing.offer_at.min(crossing.deadline);
        let late = self.crossings.iter().filter(|(_, crossing)| now >= due(crossing)).map(|(&player, _)| player);
        for player in late.collect::<Vec<_>>() {
            let crossing = &self.crossings[&player];
            if now >= crossing.deadline {
                self.conclude(now, player, Some(Refusal::DestinationUnavailable));
            } else {
                match (crossing.unanswered, desk.env.routes.coordinator(crossing.to)) {
                    (0, _) => {}
                    (1, Some(coordinator)) => desk.env.net.check_coordinator(coordinator),
                    _ => desk.env.doubt(crossing.to),
                }
                self.offer(desk, crossing);
                self.crossings
                    .entry(player)
                    .and_modify(|it| (it.offer_at, it.unanswered) = (now + OFFER_AGAIN, it.unanswered + 1));
            }
        }
        self.crossings.values().map(due).min().unwrap_or(Time::NEVER)
    }

    /// Whatever waited for a way to `cell` can go now.
    pub fn on_routed(&mut self, desk: &mut Desk, cell: CellId) {
        for crossing in self.crossings.values().filter(|crossing| crossing.to == cell) {
            self.offer(desk, crossing);
        }
        self.hurry_outbox(desk, cell);
        self.on_neighbour_routed(desk, cell);
        self.on_home_routed(desk, cell);
    }

    pub(super) fn on_cell_message(
        &mut self,
        desk: &mut Desk,
        from: CellId,
        (teller, epoch): (Contact, Epoch),
        body: CellMessage,
    ) {
        let now = desk.env.net.now;
        let import = |export, certified: Box<Certified>| certified.import(from, export);
        let notice = |notice, certificate| import(Export::Notice(notice), certificate);
        match body {
            CellMessage::Later { player, wait_ms, successor } => {
                if let Some(crossing) = self.crossings.get_mut(&player).filter(|it| it.to == from) {
                    let wait = Duration::from_millis(wait_ms.into());
                    (crossing.unanswered, crossing.is_unnamed) = (0, true);
                    crossing.offer_at = crossing.offer_at.max(now + wait);
                    desk.env.routes.note_crowding(&desk.env.net, from);
                    if desk.env.routes.tellers.may_add(&desk.env.net, teller.id, successor.iter()) {
                        // The next offer then needs no round trip before it.
                        let question = Message::Route(from, RouteTalk::WhichWay);
                        successor.iter().for_each(|it| desk.env.net.send(it, question.clone()));
                    }
                }
            }
            // The source can still abort, which is better than an avatar that waits between two cells.
            CellMessage::Offer { rules, .. } if !self.will_have(desk, rules) => {}
            CellMessage::Offer { traveller, id, vitals, rules, .. } => {
                let player = traveller.peer;
                // The view, the attachment and both handshakes then overlap the commits that follow.
                if !self.audience.is_enrolled(player.id) {
                    let is_stranger = !desk.env.net.links.is_warm(now, player.id) && player.id != desk.env.net.me.id;
                    self.await_call(desk, player);
                    self.enrol(desk, player, vitals, None);
                    if is_stranger && self.audience.len() <= ALWAYS_ROOM && self.feeds_directly(player.id) == Some(true)
                    {
                        desk.env.feeds.serve_unasked(&mut desk.env.net, self.cell, player);
                    }
                }
                self.reserve(desk, traveller, from, id, rules);
                desk.env.routes.expect_certificate(&mut desk.env.net, from);
                self.seek_endorsement(desk, from);
            }
            CellMessage::Hello => {}
            CellMessage::Reserved { rules, .. } if rules < desk.state.rules_version() => {}
            CellMessage::Reserved { player, id, room, is_crowded, .. } => {
                self.exports.note_crowding(from, is_crowded);
                if let Some(crossing) = self.crossings.get(&player).filter(|it| it.key.id == id && it.to == from) {
                    if crossing.is_unnamed {
                        self.name_destination(desk, crossing);
                    }
                    self.conclude(now, player, (!room).then_some(Refusal::DestinationFull));
                }
            }
            CellMessage::Fit { player, id, config, rules } => {
                if let Some(crossing) = self.crossings.get_mut(&player).filter(|it| it.key.id == id && it.to == from)
                    && let Some(hint) = desk.env.routes.vouched(now, from).filter(|it| it.config == config)
                    && (hint.coordinator.is_some_and(|it| it.id != teller.id)
                        || rules >= Some(desk.state.rules_version()))
                    && crossing.count_fit(hint, teller.id, epoch)
                {
                    self.conclude(now, player, None);
                }
            }
            CellMessage::Deliver(delivery, it) => self.on_import(desk, teller, import(Export::Delivery(delivery), it)),
            CellMessage::Delivered(departure, player, it) => {
                self.on_import(desk, teller, notice(TransferNotice::Delivered(departure, player), it))
            }
            CellMessage::Moved(player, to, it) => {
                self.on_import(desk, teller, notice(TransferNotice::Moved(player, to), it))
            }
            CellMessage::Noted(player, crossings, it) => {
                self.on_import(desk, teller, notice(TransferNotice::Noted(player, crossings), it))
            }
            CellMessage::Attested(subject, attestation) => self.on_attested(desk, teller.id, subject, *attestation),
        }
    }

    /// A successor would have to make them again.
    pub fn has_open_offers(&self) -> bool {
        !self.crossings.is_empty()
    }

    pub fn is_offering_to(&self, cell: CellId) -> bool {
        self.crossings.values().any(|crossing| crossing.to == cell)
    }

    /// A follower that has just written an entry is fit. Only its coordinator can say that there is room.
    pub fn on_destinations_receipt(&mut self, desk: &mut Desk, cell: CellId, voter: PeerId, receipt: group::Receipt) {
        let now = desk.env.net.now;
        let is_of_a_follower =
            |it: &&Hint| it.config == receipt.config && it.coordinator.is_some_and(|it| it.id != voter);
        let Some(hint) = desk.env.routes.vouched(now, cell).filter(is_of_a_follower) else { return };
        let bound_there = self.crossings.values_mut().filter(|it| it.to == cell);
        for player in Vec::from_iter(
            bound_there.filter_map(|it| it.count_fit(hint, voter, receipt.epoch).then_some(it.traveller.player())),
        ) {
            self.conclude(now, player, None);
        }
    }
}
