//! Cells' clocks on their way into a successor. A sleeping cell writes nothing, so no copy of it shows its time.

use std::collections::BTreeMap;
use std::time::Duration;

use wire::{Bytes, CellId, Tick, decode, encode};

use crate::Key;
use crate::backup::NewWorld;
use crate::cell::Clocks;
use crate::disk::Record;
use crate::lineages::Bans;

/// The record that says what these cells' clocks read at `date`.
pub fn clocks_record(date: Duration, ticks: impl IntoIterator<Item = (CellId, Tick)>) -> (Key, Bytes) {
    (Record::Clocks.key(), encode(&Clocks { date, ticks: ticks.into_iter().collect() }))
}

/// How long before `date` the cells of `new` were last played in, if the records of those who had them can tell.
pub fn age_of(new: &NewWorld, records: &[(Key, Bytes)], date: Duration) -> Option<Duration> {
    records.iter().filter_map(read).filter_map(|clocks| new.age(clocks, date)).min()
}

/// The founder's record by which the clocks of `new` run on, from the `records` of those who had its cells.
pub fn clocks_of(new: &NewWorld, records: &[(Key, Bytes)], date: Duration) -> (Key, Bytes) {
    clocks_record(date, ticks_in(records, date).into_iter().filter(|&(cell, _)| new.has(cell)))
}

/// One record for all that these say of clocks.
pub(super) fn merged(records: &[(Key, Bytes)]) -> Option<(Key, Bytes)> {
    let date = records.iter().filter_map(read).map(|it| it.date).max()?;
    Some(clocks_record(date, ticks_in(records, date)))
}

/// A record for a friend who collects. Two machines' dates may differ, so clocks go as they read at this one's `date`.
pub fn as_offered(record: (Key, Bytes), date: Duration) -> (Key, Bytes) {
    read(&record).map_or(record, |clocks| clocks_record(date, clocks.at(date)))
}

/// A record that a friend has just [offered](as_offered), by this machine's `date`.
pub fn as_received(record: (Key, Bytes), date: Duration) -> (Key, Bytes) {
    read(&record).map_or((Bans::key_of_a_friends(record.0), record.1), |clocks| clocks_record(date, clocks.ticks))
}

/// The furthest that each cell's clock has got at `date`, by any of the records.
pub fn ticks_in(records: &[(Key, Bytes)], date: Duration) -> BTreeMap<CellId, Tick> {
    let mut ticks = Vec::from_iter(records.iter().filter_map(read).flat_map(|it| it.at(date)));
    ticks.sort();
    ticks.into_iter().collect()
}

fn read((key, value): &(Key, Bytes)) -> Option<Clocks> {
    matches!(Record::of(*key)?, Record::Clocks | Record::NewClocks).then(|| decode(value).ok())?
}
