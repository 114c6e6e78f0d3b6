//! A home's search for an avatar whose trail has come to a dead end, since a loss was accepted in only some cells.
//!
//! The home asks every cell that the avatar is known to have been in, and every cell that those name. Each answers after a
//! commit. The player is led to the copy with the most crossings. Only if all have answered twice, and none has one, is a new
//! avatar made.
//!
//! Where no cell has gone back in time this never makes a second avatar, however slow a crossing is. A home hears of a
//! crossing only once it has been delivered, so the cell that it names has had the avatar. That cell has it still, or has
//! its trail, or the home has heard of a later crossing, and then the search counts for nothing.

use wire::{CellId, Contact, Map, PlayerId};

use super::{Coordinator, Desk, Question};
use crate::cell::{Command, DeadEnd, Finding, Login, Trace, Whereabouts};
use crate::message::{Answer, Word};

/// Searches at a time, and cells that one of them asks.
const MAX_SEARCHES: usize = 64;
const MAX_ASKED: usize = 256;

pub(super) struct Search {
    /// Comes back in each answer.
    nonce: u64,
    player: Contact,
    login: Login,
    dead_end: DeadEnd,
    /// Where the home had the avatar when the search began.
    at: Whereabouts,
    traces: Map<CellId, Option<Trace>>,
    /// All have answered once already, and none had it.
    is_repeated: bool,
}

impl Coordinator {
    /// The player says so with each knock, which repeats the questions that are unanswered.
    pub(super) fn on_dead_end(&mut self, desk: &mut Desk, player: Contact, login: Login, dead_end: DeadEnd) {
        let (state, net) = (desk.state, &mut desk.env.net);
        let is_delivered = state.border.transfers_of(player.id).next().is_none();
        let Some(&at) = state.homed.get(&player.id).filter(|_| is_delivered) else { return };
        let is_same = |it: &Search| (it.at, it.login, it.dead_end.lead) == (at, login, dead_end.lead);
        if !self.searches.get(&player.id).is_some_and(is_same) {
            if let Some(&other) = self.searches.keys().next().filter(|_| self.searches.len() >= MAX_SEARCHES) {
                self.searches.remove(&other);
            }
            let known = [self.cell, at.cell, dead_end.lead.cell].into_iter().chain(dead_end.remembered);
            let cells = known.chain(state.border.traces.stays(player.id)).filter(|&cell| net.world.contains(cell));
            let traces = cells.map(|cell| (cell, None)).collect();
            let nonce = net.rng.u64(..);
            self.searches.insert(player.id, Search { nonce, player, login, dead_end, at, traces, is_repeated: false });
        }
        let search = &self.searches[&player.id];
        for (&cell, _) in search.traces.iter().filter(|(_, trace)| trace.is_none()) {
            if self.send_word(desk, cell, Word::Seek(player.id, search.nonce)) {
                desk.env.doubt(cell);
            }
        }
    }

    pub(super) fn on_seek(&mut self, desk: &mut Desk, home: CellId, player: PlayerId, nonce: u64) {
        self.ask(desk.env.net.now, desk.env.net.me, Question::Trace { home, player, nonce });
    }

    pub(super) fn on_trace(&mut self, desk: &mut Desk, from: CellId, player: PlayerId, nonce: u64, trace: Trace) {
        let Some(search) = self.searches.get_mut(&player).filter(|it| it.nonce == nonce) else { return };
        let Some(answer @ None) = search.traces.get_mut(&from) else { return };
        *answer = Some(trace);
        match trace {
            Trace::Leaving => _ = self.searches.remove(&player),
            Trace::Left(to)
                if desk.env.net.world.contains(to)
                    && search.traces.len() < MAX_ASKED
                    && !search.traces.contains_key(&to) =>
            {
                search.traces.insert(to, None);
                self.send_word(desk, to, Word::Seek(player, nonce));
            }
            _ if search.traces.values().all(Option::is_some) => self.conclude_search(desk, player),
            _ => {}
        }
    }

    fn conclude_search(&mut self, desk: &mut Desk, player: PlayerId) {
        // A home that is ahead hears of no crossing, and one may have ended between two cells' answers.
        let is_here = |trace: &Option<Trace>| matches!(trace, Some(Trace::Here { .. }));
        if let Some(search) =
            self.searches.get_mut(&player).filter(|it| !it.is_repeated && !it.traces.values().any(is_here))
        {
            (search.nonce, search.is_repeated) = (desk.env.net.rng.u64(..), true);
            search.traces.values_mut().for_each(|trace| *trace = None);
            let (cells, nonce) = (Vec::from_iter(search.traces.keys().copied()), search.nonce);
            return cells.into_iter().for_each(|cell| _ = self.send_word(desk, cell, Word::Seek(player, nonce)));
        }
        let Some(Search { player, login, dead_end, at, traces, .. }) = self.searches.remove(&player) else { return };
        let copies = traces.iter().filter_map(|(&cell, trace)| match *trace {
            Some(Trace::Here { crossings }) => Some(Whereabouts { cell, crossings }),
            _ => None,
        });
        let DeadEnd { lead, start, .. } = dead_end;
        let found = copies.max_by_key(|it| (it.crossings, it.cell));
        let crossings = at.crossings.max(lead.crossings).saturating_add(1);
        let now = found.unwrap_or(Whereabouts { cell: start.cell, crossings });
        let finding = Finding { player, login, at, now, anew: found.is_none().then_some(start) };
        self.submit(desk.env.net.now, Command::EndSearch(Box::new(finding)));
        self.ask(desk.env.net.now, player, Question::Finding { dead_end: lead, now });
    }

    pub(super) fn tell_finding(&self, desk: &mut Desk, player: Contact, dead_end: Whereabouts, now: Whereabouts) {
        if desk.state.homed.get(&player.id) == Some(&now) {
            desk.env.net.answer(&player, self.cell, Answer::Found { dead_end, now });
        }
    }
}
