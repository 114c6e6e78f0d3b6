//! A parent's part in the birth of a cell.
//!
//! Founders first *prepare* a seat on disk, under an id of their own drawing. The parent then commits those ids, once,
//! and *wakes* them. Waking fills a prepared seat and can make nothing else, so neither a partition, nor a deposed
//! parent, nor a wiped disk gives the cell a second beginning.

use std::time::Duration;

use wire::{CellId, Contact, MemberId, PeerId, Time};

use super::errands::Errand;
use super::{Coordinator, Desk};
use crate::cell::{Command, tree};
use crate::env::Quest;
use crate::message::{Hint, Message, RouteTalk, SeatTalk};
use crate::placement::Spread;
use crate::sizes::{GROUP_SIZE, SHED_FLOOR};

/// For the lookup, and then for the founders: a handshake, a round trip and an fsync.
const FIND: Duration = Duration::from_secs(5);
const PREPARE: Duration = Duration::from_millis(700);
const MAX_BIRTHS: usize = 64;
const MAX_ASKERS: usize = 8;
/// Rounds of waking after which the parent also looks whether the child is running without those who are silent.
const LOOK_AFTER: u32 = 3;

pub(super) struct Birth {
    stage: Stage,
    until: Time,
    askers: Vec<Contact>,
}

enum Stage {
    Finding,
    Preparing { asked: Vec<Contact>, founders: Vec<(MemberId, Contact)> },
    Proposed,
    Waking { woken: Vec<PeerId> },
}

impl Coordinator {
    pub(super) fn on_beget(&mut self, desk: &mut Desk, asker: Contact, child: CellId) {
        let net = &mut desk.env.net;
        if tree::parent(child) != Some(self.cell) || !net.world.contains(child) {
            return;
        }
        if let Some(founders) = desk.state.children.get(&child) {
            return introduce(desk, child, founders, &[asker]);
        }
        if !self.births.contains_key(&child) && self.births.len() < MAX_BIRTHS {
            net.look_up(Quest::Founders { parent: self.cell, child });
            self.births.insert(child, Birth { stage: Stage::Finding, until: net.now + FIND, askers: Vec::new() });
        }
        if let Some(birth) = self
            .births
            .get_mut(&child)
            .filter(|birth| birth.askers.len() < MAX_ASKERS && !birth.askers.contains(&asker))
        {
            birth.askers.push(asker);
        }
    }

    pub fn on_founders_found(&mut self, desk: &mut Desk, child: CellId, mut closest: Vec<Contact>) {
        let net = &mut desk.env.net;
        self.custodian.on_found(net, child, &closest);
        let Some(birth) = self.births.get_mut(&child).filter(|birth| matches!(birth.stage, Stage::Finding)) else {
            return;
        };
        let room = net.world.admission.has_room(net.me, closest.iter().copied());
        closest.extend(Some(net.me).filter(|_| room || closest.is_empty()));
        // Loads are not asked for: a player is waiting, and an empty cell weighs nothing.
        let mut candidates = net.candidates(child, &closest);
        candidates
            .retain(|it| closest.contains(&it.peer) || net.world.admission.has_room(it.peer, closest.iter().copied()));
        let mut closest = Spread::default().choose(candidates, GROUP_SIZE);
        // Of two, the one who stays longer votes alone. The other is recruited.
        if let [one, other] = closest[..] {
            let longest = net.vitals(one.id).stay.max(net.vitals(other.id).stay);
            closest.retain(|founder| net.vitals(founder.id).stay == longest);
        }
        for contact in &closest {
            net.send(contact, Message::Seat(child, SeatTalk::Prepare { parent: self.cell }));
        }
        (birth.stage, birth.until) = (Stage::Preparing { asked: closest, founders: Vec::new() }, net.now + PREPARE);
    }

    pub fn on_prepared(&mut self, now: Time, from: Contact, child: CellId, seat: MemberId) {
        if let Some(Birth { stage: Stage::Preparing { asked, founders }, until, .. }) = self.births.get_mut(&child)
            && asked.iter().any(|asked| asked.id == from.id)
            && founders.iter().all(|&(id, founder)| founder.id != from.id && id != seat)
            && seat.0 != 0
        {
            founders.push((seat, from));
            *until = if founders.len() == asked.len() { now } else { *until };
        }
    }

    pub(super) fn tend_births(&mut self, desk: &mut Desk) -> Time {
        let now = desk.env.net.now;
        let mut ready = Vec::new();
        self.births.retain(|&child, birth| match &mut birth.stage {
            _ if now < birth.until => true,
            Stage::Preparing { asked, founders } if founders.len() >= asked.len().min(SHED_FLOOR) => {
                // They are recruited later, as learners.
                let withheld = desk.env.net.withheld(founders, |(_, founder)| founder.id);
                founders.retain(|founder| !withheld.contains(founder));
                ready.push(Command::Beget(child, std::mem::take(founders)));
                (birth.stage, birth.until) = (Stage::Proposed, now + FIND);
                true
            }
            // Whoever needs the cell asks again.
            _ => false,
        });
        ready.into_iter().for_each(|command| self.submit(now, command));
        self.births.values().map(|birth| birth.until).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn on_begot(&mut self, desk: &mut Desk, child: CellId) {
        self.errands.add(desk.env.net.now, Errand::WakeFounders(child));
    }

    pub(super) fn wake_founders(&mut self, desk: &mut Desk, child: CellId, tries: u32) {
        let founders = desk.state.children.get(&child).map_or(&[][..], Vec::as_slice);
        let running = desk.env.routes.vouched(desk.env.net.now, child).is_some_and(|hint| hint.coordinator.is_some());
        if founders.is_empty() || tries > LOOK_AFTER && running {
            return self.settle(desk.env.net.now, child);
        }
        if tries >= LOOK_AFTER {
            desk.env.routes.warm(&mut desk.env.net, child);
        }
        for (_, founder) in founders {
            desk.env
                .net
                .send(founder, Message::Seat(child, SeatTalk::Wake { parent: self.cell, voters: founders.to_vec() }));
        }
        let birth = self.births.entry(child).or_insert(Birth {
            stage: Stage::Proposed,
            until: Time::NEVER,
            askers: Vec::new(),
        });
        if !matches!(birth.stage, Stage::Waking { .. }) {
            (birth.stage, birth.until) = (Stage::Waking { woken: Vec::new() }, Time::NEVER);
        }
    }

    pub fn on_woken(&mut self, desk: &mut Desk, from: PeerId, child: CellId) {
        let Some(founders) = desk.state.children.get(&child) else { return };
        let Some(Birth { stage: Stage::Waking { woken }, askers, .. }) = self.births.get_mut(&child) else { return };
        if founders.iter().any(|(_, founder)| founder.id == from) && !woken.contains(&from) {
            woken.push(from);
        }
        // A majority elects a coordinator, who sends the others an image. All are awaited, to leave some slack.
        if woken.len() > founders.len() / 2 {
            introduce(desk, child, founders, &std::mem::take(askers));
        }
        if woken.len() == founders.len() {
            self.settle(desk.env.net.now, child);
        }
    }

    fn settle(&mut self, now: Time, child: CellId) {
        self.births.remove(&child);
        if self.errands.finish(Errand::WakeFounders(child)) {
            self.submit_casually(now, Command::Settle(child));
        }
    }
}

fn introduce(desk: &mut Desk, child: CellId, founders: &[(MemberId, Contact)], askers: &[Contact]) {
    let hint = Hint { voters: founders.iter().map(|&(_, founder)| founder).collect(), ..Hint::default() };
    for asker in askers.iter().filter(|_| !founders.is_empty()) {
        desk.env.net.send(asker, Message::Route(child, RouteTalk::Here(hint.clone())));
    }
}
