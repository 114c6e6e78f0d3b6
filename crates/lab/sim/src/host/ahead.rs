//! Fetches the memory that hosts are about to use.
//!
//! In a large world nothing of a host is in the cache when its turn comes. Left to itself it would follow one pointer
//! after another, and wait for each. Here a few hosts go down each pointer side by side, so that the waits overlap.
//! Nothing here changes anything.

use wire::{Time, prefetch, prefetch_spare};

use super::{Flight, Host, Network};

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
    for (host, process, _) in running.clone() {
        prefetch(&process.peer);
        prefetch_spare(&host.inputs);
        host.disk.edits_due(end).for_each(prefetch);
    }
    for (host, process, flights) in running {
        host.disk.anticipate(end);
        flights.clone().for_each(|flight| flight.datagram.first().into_iter().for_each(prefetch));
        process.peer.anticipate(flights.map(|flight| network.ids[flight.from.peer.index()]));
    }
}
