//! Fetches the memory that hosts are about to use.
//!
//! In a large world nothing of a host is in the cache when its turn comes. Left to itself it would follow one pointer
//! after another, and wait for each. Here a few hosts go down each pointer side by side, so that the waits overlap.
//! Nothing here changes anything.

use peer::Effect;
use wire::{Time, prefetch, prefetch_spare};

use super::{Flight, Host, Network, Process};
use crate::address;
use crate::quic::Transport;

/// A host that has something to do in this window.
pub struct Turn<'a, F> {
    pub host: &'a Host,
    pub flights: F,
}

pub fn anticipate<'a, F: Iterator<Item = &'a Flight> + Clone>(
    turns: impl Iterator<Item = Turn<'a, F>> + Clone,
    network: &Network,
    end: Time,
) {
    turns.clone().for_each(|turn| prefetch(turn.host));
    let running = turns.filter_map(|turn| Some((turn.host, turn.host.process.as_deref()?, turn.flights)));
    for (_, Process { transport, wake, .. }, _) in running.clone() {
        prefetch(transport);
        prefetch(wake);
    }
    let loaded = |flight: &&Flight| !flight.datagram.pieces().is_empty();
    let stirs = |(host, process, flights): &(&Host, &Process, F)| {
        process.wake.min(host.disk.next_wake()).min(host.player.next_wake()) < end
            || flights.clone().any(|flight| loaded(&flight))
    };
    for (_, process, flights) in running.clone() {
        flights.for_each(|flight| process.transport.anticipate(flight.from.peer));
        process.transport.anticipate_timers(end);
    }
    let stirring = running.filter(stirs);
    for (host, process, _) in stirring.clone() {
        prefetch(&process.peer);
        prefetch_spare(&host.inputs);
        host.disk.edits_due(end).for_each(prefetch);
    }
    for (host, process, flights) in stirring {
        host.disk.anticipate(end);
        process.peer.anticipate(flights.filter(loaded).map(|flight| network.ids[flight.from.peer.index()]));
    }
}

/// The same for the connections on which a peer is about to send.
pub(super) fn anticipate_sends(transport: &Transport, effects: &[Effect]) {
    for effect in effects {
        if let Effect::Send { to, .. } = effect
            && let Some(to) = address::endpoint(to.addr)
        {
            transport.anticipate(to.peer);
        }
    }
}
