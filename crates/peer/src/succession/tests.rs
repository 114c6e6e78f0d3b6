//! What crosses from one world, or one machine's date, to another.

mod standings;

use std::time::Duration;

use wire::{CellId, Tick, decode, encode};

use super::{as_offered, as_received};
use crate::cell::Clocks;
use crate::disk::Record;

#[test]
fn a_friends_clocks_are_read_by_its_own_date() {
    let [written, theirs, ours] = [1000, 1005, 865_005].map(Duration::from_secs);
    let record = (Record::Clocks.key(), encode(&Clocks { date: written, ticks: vec![(CellId(0), Tick(7))] }));
    let clocks: Clocks = decode(&as_received(as_offered(record, theirs), ours).1).unwrap();
    assert_eq!(Vec::from_iter(clocks.at(ours)), [(CellId(0), Tick(7 + 5 * Tick::PER_SECOND))]);
}
