//! What a cell owes to others until they acknowledge it. Each errand follows from the cell's state, so any later
//! coordinator takes it up, with no player present.

use std::time::Duration;

use wire::{CellId, Map, PlayerId, Time};

use super::{Coordinator, Desk};
use crate::cell::{State, TransferNumber, tree};
use crate::message::Word;

/// Longer than a handshake and a commit take. It doubles, up to the limit.
const RETRY: Duration = Duration::from_millis(600);
const SLOWEST_RETRY: Duration = Duration::from_secs(4);
/// Between lookups for avatars' homes. Nobody waits for those, since the trail leads on meanwhile.
const BETWEEN_HOMES: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Errand {
    Deliver(TransferNumber),
    /// Where this avatar went.
    TellHome(PlayerId),
    WakeFounders(CellId),
}

pub(super) struct Errands {
    /// When each is next tried, and how often it has been.
    open: Map<Errand, (Time, u32)>,
    wake: Time,
    look_up_at: Time,
}

impl Errands {
    pub fn left_in(now: Time, state: &State) -> Self {
        let deliveries = state.border.outbound.keys().map(|&number| Errand::Deliver(number));
        let trails = state.border.trails.keys().map(|&player| Errand::TellHome(player));
        let unwoken = state.children.iter().filter(|(_, child)| !child.founders.is_empty());
        let all = deliveries.chain(trails).chain(unwoken.map(|(&child, _)| Errand::WakeFounders(child)));
        Self { open: all.map(|errand| (errand, (now, 0))).collect(), wake: now, look_up_at: now }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn add(&mut self, now: Time, errand: Errand) {
        self.open.insert(errand, (now, 0));
        self.wake = now;
    }

    fn may_look_up(&mut self, now: Time) -> bool {
        let may = now >= self.look_up_at;
        self.look_up_at = if may { now + BETWEEN_HOMES } else { self.look_up_at };
        may
    }

    /// Returns whether it was open.
    pub fn finish(&mut self, errand: Errand) -> bool {
        self.open.remove(&errand).is_some()
    }
}

impl Coordinator {
    pub(super) fn run_errands(&mut self, desk: &mut Desk) -> Time {
        let now = desk.env.net.now;
        if now < self.errands.wake {
            return self.errands.wake;
        }
        let mut due = Vec::new();
        for (&errand, (next, tries)) in self.errands.open.iter_mut().filter(|(_, (next, _))| now >= *next) {
            due.push((errand, *tries));
            (*next, *tries) = (now + (RETRY * 2u32.pow((*tries).min(4))).min(SLOWEST_RETRY), *tries + 1);
        }
        for (errand, tries) in due {
            self.run_errand(desk, errand, tries);
        }
        self.errands.wake = self.errands.open.values().map(|&(next, _)| next).min().unwrap_or(Time::NEVER);
        self.errands.wake
    }

    pub(super) fn hurry_errands(&mut self, desk: &mut Desk, cell: CellId) {
        let bound_there = |errand: &&Errand| match **errand {
            Errand::Deliver(number) => desk.state.border.outbound.get(&number).is_some_and(|(to, _)| *to == cell),
            Errand::TellHome(player) => tree::home_of(&desk.env.net.world, player) == cell,
            Errand::WakeFounders(_) => false,
        };
        for errand in self.errands.open.keys().filter(bound_there).copied().collect::<Vec<_>>() {
            self.run_errand(desk, errand, 0);
        }
    }

    fn run_errand(&mut self, desk: &mut Desk, errand: Errand, tries: u32) {
        let border = &desk.state.border;
        let word = match errand {
            Errand::Deliver(number) => {
                border.delivery(number).map(|(to, delivery)| (to, Word::Deliver(Box::new(delivery))))
            }
            // A home that searches for an avatar relies on it that the cell which it names has had it.
            Errand::TellHome(player)
                if border.transfers_of(player).any(|it| self.errands.open.contains_key(&Errand::Deliver(it))) =>
            {
                return;
            }
            Errand::TellHome(player) => {
                let (home, trail) = (tree::home_of(&desk.env.net.world, player), border.trails.get(&player));
                let is_unknown = trail.is_some() && desk.env.routes.hint(home).is_none();
                if is_unknown && !self.errands.may_look_up(desk.env.net.now) {
                    return;
                }
                trail.map(|&trail| (home, Word::Moved(player, trail)))
            }
            Errand::WakeFounders(child) => return self.wake_founders(desk, child, tries),
        };
        let Some((to, word)) = word else {
            self.errands.finish(errand);
            return;
        };
        if self.send_word(desk, to, word) && tries > 0 {
            desk.env.doubt(to);
        }
    }
}
