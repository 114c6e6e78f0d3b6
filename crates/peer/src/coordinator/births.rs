//! A parent's part in the birth of a cell.
//!
//! Founders first *prepare* a seat on disk, under an id of their own drawing. The parent then commits those ids, once,
//! and *wakes* them. Waking fills a prepared seat and can make nothing else, so neither a partition, nor a deposed
//! parent, nor a wiped disk gives the cell a second beginning.
//!
//! The founders are as many as the world can give. Some who are asked may be unable to host, so after a short wait the
//! other candidates are asked too, and then a majority of those who might have answered will do.

use std::time::Duration;

use group::{Configuration, Standing};
use overlay::LookupId;
use wire::{CellId, Contact, MemberId, PeerId, Time};

use super::outbox::OutboxItem;
use super::{Coordinator, Desk};
use crate::cell::{Child, Command, tree};
use crate::message::{Answer, Hint, Message, SeatTalk};
use crate::net::{Costs, Net, Peers, Quest, age};
use crate::sizes::{GROUP_SIZE, SHED_FLOOR};

/// For the lookup, and again for the founders and for the commit.
const PATIENCE: Duration = Duration::from_secs(5);
/// After a lookup that was refused, or that too few answered.
const LOOK_AGAIN: Duration = Duration::from_millis(200);
/// A handshake, a round trip and an fsync.
const PREPARE: Duration = Duration::from_millis(700);
/// Once so many founders have answered, the rest get a quarter as long again.
const NEARLY_ALL: usize = GROUP_SIZE - 2;
/// Not counting those that are committed, and wait only for their founders.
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
    Finding { since: Time, look_at: Time },
    Preparing(Call),
    Proposed,
    Waking { woken: Vec<PeerId> },
}

/// A call for founders.
struct Call {
    since: Time,
    asked: Vec<Contact>,
    /// Asked only if too few of the best answer.
    spares: Vec<Contact>,
    founders: Vec<(MemberId, Contact)>,
    /// When the last few are no longer waited for. They are recruited later.
    closes_at: Time,
}

impl Call {
    fn new(since: Time, spares: Vec<Contact>) -> Self {
        Self { since, asked: Vec::new(), spares, founders: Vec::new(), closes_at: Time::NEVER }
    }

    fn ask(&mut self, desk: &mut Desk, child: CellId, peers: Vec<Contact>) {
        let account = Box::new(desk.env.net.hint_of(desk.group));
        let is_dormant = desk.state.keeper_of(child).is_some();
        let prepare = Message::Seat(child, SeatTalk::Prepare { parent: desk.state.id(), account, is_dormant });
        peers.iter().for_each(|peer| desk.env.net.send(peer, prepare.clone()));
        self.asked.extend(peers);
    }

    fn has_enough(&self, desk: &Desk) -> bool {
        let (net, have) = (&desk.env.net, self.founders.len());
        let is_awaited =
            |it: &&Contact| may_host(desk, it.id) && self.founders.iter().all(|(_, other)| other.id != it.id);
        let silent = self.asked.iter().filter(is_awaited).count();
        match (net.now - self.since).saturating_sub(net.slowness()) {
            _ if have == 0 => false,
            // Among few, the last to answer may be the outsider without whom one branch has the majority.
            _ if net.now >= self.closes_at && !net.needs_outsiders(self.founders.iter().map(|(_, it)| it.id)) => true,
            _ if silent == 0 && have == self.asked.len() => true,
            _ if silent == 0 && self.spares.is_empty() => true,
            waited if waited < PREPARE => false,
            waited if waited < 2 * PREPARE => have >= SHED_FLOOR,
            // Of two, either may vote alone.
            _ => have >= SHED_FLOOR || have > silent || silent == 1,
        }
    }
}

fn find_founders(net: &mut Net, parent: CellId, child: CellId) -> LookupId {
    let running = net.quests.iter().find(|(_, it)| matches!(it, Quest::Founders { child: of, .. } if *of == child));
    running.map(|(&lookup, _)| lookup).unwrap_or_else(|| net.look_up(Quest::Founders { parent, child }))
}

/// A parent that is [held back](age) has children that are too, or whoever sailed there could not return.
fn may_host(desk: &Desk, peer: PeerId) -> bool {
    let net = &desk.env.net;
    let is_needed = || net.is_small_world() && age::is_held_back(net, desk.group);
    net.standing(peer) != Standing::Down
        && !net.vitals(peer).condition.is_leaving()
        && !net.is_barred(peer)
        && !peer.is_visitor()
        && (!net.is_too_old(peer) || is_needed())
}

/// Those who could found the cell, the best first, given who has answered its lookup. `None` if that cannot be the whole
/// truth, as when we are cut off or overloaded.
fn candidates(desk: &Desk, child: CellId, mut found: Vec<Contact>, askers: &[Contact]) -> Option<Vec<Contact>> {
    let net = &desk.env.net;
    let known = net.overlay.closest(net.key(child), overlay::CLOSEST);
    let is_few = known.len() < overlay::CLOSEST;
    if !is_few && found.len() < GROUP_SIZE || !desk.group.has_majority_up(&Peers { net, crowd: 0 }) {
        return None;
    }
    // Among few, the table has all who have been admitted. Others answer lookups too.
    let is_in = |peer| !is_few || net.lineages.is_admitted(peer) || known.iter().any(|known| known.id == peer);
    found.retain(|it| is_in(it.id) && may_host(desk, it.id));
    let voters = desk.group.config().voters().map(|voter| net.freshen(voter.contact));
    // The table also has friends who have long gone, if this peer or one that it has asked has just started.
    let others = known.iter().copied().filter(|it| net.links.heard(it.id)).chain(voters).filter(|_| is_few);
    // A coordinator is well placed, so it would win a seat in most of its 512 children, however far from their keys.
    let me = Some(net.me).filter(|_| is_few || !net.is_outlying(child, net.me.id));
    for peer in me.into_iter().chain(others).filter(|it| may_host(desk, it.id)) {
        if found.iter().all(|it| it.id != peer.id)
            && (found.is_empty() || net.world.admission.has_room(peer, found.iter().copied()))
        {
            found.push(peer);
        }
    }
    // Loads are not asked for: a player is waiting, and an empty cell weighs nothing.
    let mut candidates = net.candidates(child, &found);
    candidates.retain(|it| {
        found.contains(&it.peer)
            || may_host(desk, it.peer.id) && net.world.admission.has_room(it.peer, found.iter().copied())
    });
    Some(net.founders(child, candidates, askers))
}

impl Coordinator {
    pub(super) fn on_create_child(&mut self, desk: &mut Desk, asker: Contact, child: CellId, leads: &[Contact]) {
        let net = &mut desk.env.net;
        if tree::parent(child) != Some(self.cell) || !net.world.contains(child) {
            return;
        }
        if let Some(Child { founders, .. }) = desk.state.children.get(&child) {
            return introduce(desk, child, founders, &[asker]);
        }
        let under_way = self.births.values().filter(|birth| !matches!(birth.stage, Stage::Waking { .. }));
        let may_begin = !self.births.contains_key(&child) && under_way.count() < MAX_BIRTHS;
        if may_begin && let Some(keeper) = desk.state.keeper_of(child) {
            let (keeper, until) = (net.freshen(keeper), net.now + PATIENCE + net.slowness());
            let mut call = Call::new(net.now, Vec::new());
            call.ask(desk, child, vec![if asker.id == keeper.id { asker } else { keeper }]);
            self.births.insert(child, Birth { stage: Stage::Preparing(call), until, askers: Vec::new() });
        } else if may_begin {
            let (lookup, leads) = (find_founders(net, self.cell, child), &leads[..leads.len().min(overlay::CLOSEST)]);
            if desk.env.routes.tellers.may_add(net, asker.id, leads.iter()) {
                net.overlay.suggest(net.now, lookup, leads);
            }
            let stage = Stage::Finding { since: net.now, look_at: net.now + LOOK_AGAIN };
            self.births.insert(child, Birth { stage, until: net.now + PATIENCE, askers: Vec::new() });
        }
        if let Some(birth) = self
            .births
            .get_mut(&child)
            .filter(|birth| birth.askers.len() < MAX_ASKERS && !birth.askers.contains(&asker))
        {
            birth.askers.push(asker);
        }
    }

    pub fn on_founders_found(&mut self, desk: &mut Desk, child: CellId, closest: Vec<Contact>) {
        self.custodian.on_found(&desk.env.net, child, &closest);
        self.call_for_founders(desk, child, closest);
    }

    fn call_for_founders(&mut self, desk: &mut Desk, child: CellId, closest: Vec<Contact>) {
        let Some(birth) = self.births.get_mut(&child).filter(|birth| matches!(birth.stage, Stage::Finding { .. }))
        else {
            return;
        };
        let (net, Some(mut best)) = (&desk.env.net, candidates(desk, child, closest, &birth.askers)) else { return };
        // Of two, the one who stays longer votes alone. The other is recruited.
        let spares = match best[..] {
            [one, other] => {
                let longest = net.vitals(one.id).stay.max(net.vitals(other.id).stay);
                best.extract_if(.., |founder| net.vitals(founder.id).stay != longest).collect()
            }
            _ => best.split_off(best.len().min(GROUP_SIZE)),
        };
        let mut call = Call::new(net.now, spares);
        birth.until = net.now + PATIENCE + net.slowness();
        call.ask(desk, child, best);
        birth.stage = Stage::Preparing(call);
    }

    pub fn on_prepared(&mut self, now: Time, from: Contact, child: CellId, seat: MemberId) {
        if let Some(Birth { stage: Stage::Preparing(Call { since, asked, founders, closes_at, .. }), .. }) =
            self.births.get_mut(&child)
            && asked.iter().any(|asked| asked.id == from.id)
            && founders.iter().all(|&(id, founder)| founder.id != from.id && id != seat)
            && seat.0 != 0
        {
            founders.push((seat, from));
            if founders.len() == NEARLY_ALL {
                *closes_at = now + (now - *since) / 4;
            }
        }
    }

    pub(super) fn tend_births(&mut self, desk: &mut Desk) -> Time {
        let (now, parent, slowness) = (desk.env.net.now, self.cell, desk.env.net.slowness());
        let (mut found, mut ready, mut wake) = (Vec::new(), Vec::new(), Time::NEVER);
        // Whoever needs the cell asks again.
        self.births.retain(|_, birth| now < birth.until);
        for (&child, birth) in &mut self.births {
            let net = &mut desk.env.net;
            match &mut birth.stage {
                Stage::Finding { since, look_at } => {
                    if now >= *look_at {
                        // Among few, whoever is online has answered by now, and the lookup waits for the absent.
                        let is_among_few = net.overlay.len() < overlay::CLOSEST;
                        found.extend((is_among_few && now >= *since + PREPARE + slowness).then_some(child));
                        *look_at = now + LOOK_AGAIN;
                        find_founders(net, parent, child);
                    }
                    wake = wake.min(*look_at);
                }
                Stage::Preparing(call) if call.has_enough(desk) => {
                    let (net, founders) = (&desk.env.net, &mut call.founders);
                    if founders.len() > GROUP_SIZE {
                        founders.sort_by_key(|(_, founder)| call.asked.iter().position(|it| it.id == founder.id));
                        founders.truncate(GROUP_SIZE);
                    }
                    // They are recruited later, as learners.
                    let withheld = net.withheld(founders, |(_, founder)| founder.id);
                    founders.retain(|founder| !withheld.contains(founder));
                    let costs = Costs::new(net, &Configuration::of_voters(founders), 0, None);
                    let cost = |place: &usize| costs.of(founders[*place].1.id);
                    (0..founders.len()).min_by_key(cost).inspect(|&first| founders.swap(0, first));
                    ready.push(Command::CreateChild(child, std::mem::take(founders)));
                    (birth.stage, birth.until) = (Stage::Proposed, now + PATIENCE + slowness);
                }
                Stage::Preparing(call) => {
                    if now >= call.since + PREPARE + slowness {
                        let spares = std::mem::take(&mut call.spares);
                        call.ask(desk, child, spares);
                    }
                    let turns = [PREPARE, 2 * PREPARE].map(|wait| call.since + wait + slowness);
                    wake = turns.into_iter().chain([call.closes_at]).filter(|&turn| now < turn).fold(wake, Time::min);
                }
                Stage::Proposed | Stage::Waking { .. } => {}
            }
            wake = wake.min(birth.until);
        }
        found.into_iter().for_each(|child| self.call_for_founders(desk, child, Vec::new()));
        ready.into_iter().for_each(|command| self.submit(now, command));
        wake
    }

    pub(super) fn on_child_created(&mut self, desk: &mut Desk, child: CellId) {
        self.outbox.add(desk.env.net.now, OutboxItem::WakeFounders(child));
    }

    pub(super) fn wake_founders(&mut self, desk: &mut Desk, child: CellId, tries: u32) {
        let Child { era, founders } = desk.state.children.get(&child).cloned().unwrap_or_default();
        let running = desk.env.routes.vouched(desk.env.net.now, child).is_some_and(|hint| hint.coordinator.is_some());
        if founders.is_empty() || tries > LOOK_AFTER && running {
            return self.settle(desk.env.net.now, child);
        }
        if tries >= LOOK_AFTER {
            desk.env.routes.warm(&mut desk.env.net, child);
        }
        for (_, founder) in &founders {
            let (rules, is_dormant) = (desk.state.rules_of(child), desk.state.keeper_of(child).is_some());
            let wake = SeatTalk::Wake { parent: self.cell, era, rules, voters: founders.clone(), is_dormant };
            desk.env.net.send(founder, Message::Seat(child, wake));
        }
        self.births.get(&child).inspect(|birth| introduce(desk, child, &founders, &birth.askers));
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
        let Some(Child { founders, .. }) = desk.state.children.get(&child) else { return };
        let Some(Birth { stage: Stage::Waking { woken }, askers, .. }) = self.births.get_mut(&child) else { return };
        if founders.iter().any(|(_, founder)| founder.id == from) && !woken.contains(&from) {
            woken.push(from);
        }
        // A majority elects a coordinator, who sends the others a snapshot. All are awaited, to leave some slack.
        if woken.len() > founders.len() / 2 {
            introduce(desk, child, founders, &std::mem::take(askers));
        }
        if woken.len() == founders.len() {
            self.settle(desk.env.net.now, child);
        }
    }

    fn settle(&mut self, now: Time, child: CellId) {
        self.births.remove(&child);
        if self.outbox.finish(OutboxItem::WakeFounders(child)) {
            self.submit_casually(now, Command::Settle(child));
        }
    }
}

pub(super) fn tell_if_born(desk: &mut Desk, asker: Contact, parent: CellId, child: CellId) {
    match desk.state.children.get(&child) {
        Some(Child { founders, .. }) => introduce(desk, child, founders, &[asker]),
        None => desk.env.net.answer(&asker, parent, Answer::Unborn(child)),
    }
}

fn introduce(desk: &mut Desk, child: CellId, founders: &[(MemberId, Contact)], askers: &[Contact]) {
    let voters = Vec::from_iter(founders.iter().map(|&(_, founder)| founder));
    let hint = Hint { coordinator: voters.first().copied(), voters, ..Hint::default() };
    for asker in askers.iter().filter(|_| !founders.is_empty()) {
        desk.env.net.answer(asker, desk.state.id(), Answer::Born(child, hint.clone()));
    }
}
