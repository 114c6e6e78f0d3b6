//! The datagrams that are on their way to one shard's hosts.
//!
//! They are filed by window, not by host: filing one then touches no host's memory, and a window's worth is read in
//! one sweep.

use std::collections::BTreeMap;

use wire::{Time, prefetch_spare};

use crate::host::Flight;

struct Page {
    earliest: Time,
    flights: Vec<Flight>,
}

pub struct Calendar {
    window_us: u64,
    pages: BTreeMap<u64, Page>,
    spare: Vec<Vec<Flight>>,
}

impl Calendar {
    pub fn new(window_us: u64) -> Self {
        Self { window_us, pages: BTreeMap::new(), spare: Vec::new() }
    }

    pub fn file(&mut self, flight: Flight) {
        let blank = || Page { earliest: Time::NEVER, flights: self.spare.pop().unwrap_or_default() };
        let page = self.pages.entry(flight.at.0 / self.window_us).or_insert_with(blank);
        page.earliest = page.earliest.min(flight.at);
        page.flights.push(flight);
        prefetch_spare(&page.flights);
    }

    pub fn next_at(&self) -> Time {
        self.pages.first_key_value().map_or(Time::NEVER, |(_, page)| page.earliest)
    }

    /// Fills `flights`, which is empty, with the first window's if any of them is due before `end`.
    pub fn take(&mut self, end: Time, flights: &mut Vec<Flight>) {
        if let Some(page) = self.pages.first_entry().filter(|page| page.get().earliest < end) {
            let mut blank = std::mem::replace(flights, page.remove().flights);
            // Or else every page would keep the size of the greatest burst.
            if blank.capacity() > 8 * flights.len() + 64 {
                blank = Vec::new();
            }
            self.spare.push(blank);
        }
    }
}
