//! Actions that have come before their predecessors, and wait for them. See `cell::sequence`.

use std::time::Duration;

use wire::{CellId, Map, PlayerId, Time};

use super::actions::Asking;
use crate::cell::{Ordinal, RECORDED_ACTIONS, Timing};
use crate::message::Answer;
use crate::net::Net;

/// Counted from when its client asked. Its player is then told in time to call it refused, and not unknown.
const LONGEST_WAIT: Duration = Duration::from_secs(7);
const MAX_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct EarlyActions {
    /// Each player's are in the order of their numbers, with when each expires.
    held: Map<PlayerId, Vec<(Asking, Time)>>,
    bytes: usize,
}

impl EarlyActions {
    /// A player counts its copies that are at large, so it hears of each that is dropped.
    pub fn hold(&mut self, net: &mut Net, cell: CellId, asking: Asking) {
        let Asking { player, peer, key, .. } = asking;
        let count = self.held.get(&player).map_or(0, Vec::len);
        if count >= RECORDED_ACTIONS || self.bytes + asking.len() > MAX_BYTES || asking.waited >= LONGEST_WAIT {
            return net.answer(&peer, cell, Answer::NotYet(key));
        }
        self.bytes += asking.len();
        let (held, until) = (self.held.entry(player).or_default(), net.now + (LONGEST_WAIT - asking.waited));
        let at = held.partition_point(|(it, _)| it.sequence.ordinal < asking.sequence.ordinal);
        held.insert(at, (asking, until));
        net.answer(&peer, cell, Answer::Early(key));
    }

    /// Drops the earlier copy of this action, if there is one.
    pub fn displace(&mut self, net: &mut Net, cell: CellId, newer: &Asking) {
        if let Some(older) = self.take(newer.player, |it| it.key == newer.key) {
            net.answer(&older.peer, cell, Answer::NotYet(older.key));
        }
    }

    /// The player's first that need wait no longer.
    pub fn take_due(&mut self, player: PlayerId, decided: Ordinal) -> Option<Asking> {
        self.take(player, |it| it.sequence.timing(decided) != Timing::Early)
    }

    fn take(&mut self, player: PlayerId, is_wanted: impl Fn(&Asking) -> bool) -> Option<Asking> {
        let held = self.held.get_mut(&player)?;
        let (asking, _) = held.remove(held.iter().position(|(it, _)| is_wanted(it))?);
        if held.is_empty() {
            self.held.remove(&player);
        }
        self.bytes -= asking.len();
        Some(asking)
    }

    /// Returns when to look again.
    pub fn expire(&mut self, net: &mut Net, cell: CellId) -> Time {
        let now = net.now;
        for held in self.held.values_mut() {
            for (asking, _) in held.extract_if(.., |(_, until)| now >= *until) {
                self.bytes -= asking.len();
                net.answer(&asking.peer, cell, Answer::NotYet(asking.key));
            }
        }
        self.held.retain(|_, held| !held.is_empty());
        self.held.values().flatten().map(|&(_, until)| until).min().unwrap_or(Time::NEVER)
    }
}
