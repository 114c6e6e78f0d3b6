//! What a cell owes to others until they acknowledge it. Each outbox item follows from the cell's state, so any later
//! coordinator takes it up, with no player present.

use std::time::Duration;

use wire::{CellId, Map, PlayerId, Time};

use super::{Coordinator, Desk};
use crate::cell::{Export, State, TransferNotice, TransferNumber, tree};

/// Longer than a handshake and a commit take. It doubles, up to the limit.
const RETRY: Duration = Duration::from_millis(600);
const SLOWEST_RETRY: Duration = Duration::from_secs(4);
/// Between lookups for avatars' homes. Nobody waits for those, since the trail leads on meanwhile.
const BETWEEN_HOMES: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum OutboxItem {
    Deliver(TransferNumber),
    /// Where this avatar went.
    TellHome(PlayerId),
    WakeFounders(CellId),
}

pub(super) struct CellOutbox {
    /// When each is next tried, and how often it has been.
    open: Map<OutboxItem, (Time, u32)>,
    wake: Time,
    look_up_at: Time,
}

impl CellOutbox {
    pub fn left_in(now: Time, state: &State) -> Self {
        let deliveries = state.border.outbound.keys().map(|&number| OutboxItem::Deliver(number));
        let trails = state.border.trails.keys().map(|&player| OutboxItem::TellHome(player));
        let unwoken = state.children.iter().filter(|(_, child)| !child.founders.is_empty());
        let all = deliveries.chain(trails).chain(unwoken.map(|(&child, _)| OutboxItem::WakeFounders(child)));
        Self { open: all.map(|item| (item, (now, 0))).collect(), wake: now, look_up_at: now }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn add(&mut self, now: Time, item: OutboxItem) {
        self.open.insert(item, (now, 0));
        self.wake = now;
    }

    fn may_look_up(&mut self, now: Time) -> bool {
        let may = now >= self.look_up_at;
        self.look_up_at = if may { now + BETWEEN_HOMES } else { self.look_up_at };
        may
    }

    /// Returns whether it was open.
    pub fn finish(&mut self, item: OutboxItem) -> bool {
        self.open.remove(&item).is_some()
    }
}

impl Coordinator {
    pub(super) fn send_outbox(&mut self, desk: &mut Desk) -> Time {
        let now = desk.env.net.now;
        if now < self.outbox.wake {
            return self.outbox.wake;
        }
        let mut due = Vec::new();
        for (&item, (next, tries)) in self.outbox.open.iter_mut().filter(|(_, (next, _))| now >= *next) {
            due.push((item, *tries));
            (*next, *tries) = (now + (RETRY * 2u32.pow((*tries).min(4))).min(SLOWEST_RETRY), *tries + 1);
        }
        for (item, tries) in due {
            self.send_item(desk, item, tries);
        }
        self.outbox.wake = self.outbox.open.values().map(|&(next, _)| next).min().unwrap_or(Time::NEVER);
        self.outbox.wake
    }

    pub(super) fn hurry_outbox(&mut self, desk: &mut Desk, cell: CellId) {
        let bound_there = |item: &&OutboxItem| match **item {
            OutboxItem::Deliver(number) => desk.state.border.outbound.get(&number).is_some_and(|(to, _)| *to == cell),
            OutboxItem::TellHome(player) => tree::home_of(&desk.env.net.world, player) == cell,
            OutboxItem::WakeFounders(_) => false,
        };
        for item in self.outbox.open.keys().filter(bound_there).copied().collect::<Vec<_>>() {
            self.send_item(desk, item, 0);
        }
    }

    fn send_item(&mut self, desk: &mut Desk, item: OutboxItem, tries: u32) {
        let border = &desk.state.border;
        let body = match item {
            OutboxItem::Deliver(number) => {
                border.delivery(number).map(|(to, delivery)| (to, Export::Delivery(Box::new(delivery))))
            }
            // A home that searches for an avatar relies on it that the cell which it names has had it.
            OutboxItem::TellHome(player)
                if border.transfers_of(player).any(|it| self.outbox.open.contains_key(&OutboxItem::Deliver(it))) =>
            {
                return;
            }
            OutboxItem::TellHome(player) => {
                let (home, trail) = (tree::home_of(&desk.env.net.world, player), border.trails.get(&player));
                let is_unknown = trail.is_some() && desk.env.routes.hint(home).is_none();
                if is_unknown && !self.outbox.may_look_up(desk.env.net.now) {
                    return;
                }
                trail.map(|&trail| (home, Export::Notice(TransferNotice::Moved(player, trail))))
            }
            OutboxItem::WakeFounders(child) => return self.wake_founders(desk, child, tries),
        };
        let Some((to, body)) = body else {
            self.outbox.finish(item);
            return;
        };
        self.export(desk, to, body);
        if tries > 0 {
            desk.env.doubt(to);
        }
    }
}
