//! The kinds of message that tapes have, and tapes for those that a world of six never sends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use peer::hostile::kinds_of;

use crate::tape::{self, NEXT};

/// A variant's number is among a message's first bytes, and is below this.
const HEAD: usize = 200;
const VARIANTS: u8 = 40;
const OF_A_KIND: usize = 3;

/// The message in a tape's last step, and who sent it by which lane.
fn last_message(tape: &[u8]) -> Option<(u8, &[u8])> {
    match *tape::parts(tape).skip(1).last()? {
        [_, source, 0, ref message @ ..] if !tape::is_order(source) => Some((source, message)),
        _ => None,
    }
}

/// Of a tape's beginnings, those that end in an order, or in the first few messages of a kind.
pub fn firsts(beginnings: impl Iterator<Item = Vec<u8>>) -> impl Iterator<Item = Vec<u8>> {
    let mut counts = BTreeMap::<_, usize>::new();
    beginnings.filter(move |tape| {
        let count = counts.entry(last_message(tape).and_then(|(_, it)| Some(kinds_of(it)?.0))).or_default();
        *count += 1;
        *count <= OF_A_KIND || orders_in(std::slice::from_ref(tape)).next().is_some()
    })
}

/// Of the messages that these tapes end in.
pub fn messages_in(tapes: &[Vec<u8>]) -> BTreeSet<String> {
    tapes.iter().filter_map(|tape| kinds_of(last_message(tape)?.1)).flat_map(|(kinds, _)| kinds).collect()
}

/// The orders that these tapes end in.
pub fn orders_in(tapes: &[Vec<u8>]) -> impl Iterator<Item = &[u8]> {
    tapes.iter().filter_map(|tape| match *tape::parts(tape).skip(1).last()? {
        [_, source, ref order @ ..] if tape::is_order(source) => Some(order),
        _ => None,
    })
}

/// Each follows a true message, and has its sender and its first bytes: the cell, and in a group the member ids and the epoch.
/// So it gets as far into the peer as that did. The rest of it is zeros, for the fuzzer to fill in.
pub fn the_rest(tapes: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let (told, mut tried, mut made) = (messages_in(tapes), BTreeSet::new(), Vec::new());
    // Some kinds count only from a voter, so each is made once for each sender.
    let mut known = BTreeSet::new();
    let mut models = VecDeque::from_iter(tapes.iter().rev().cloned());
    while let Some(tape) = models.pop_front() {
        let Some((source, model)) = last_message(&tape) else { continue };
        if !kinds_of(model).is_some_and(|(kinds, _)| tried.insert((source, kinds))) {
            continue;
        }
        for (at, variant) in (0..model.len().min(HEAD)).rev().flat_map(|at| (0..VARIANTS).map(move |it| (at, it))) {
            let bytes = [&model[..at], &[variant], &[0; 512]].concat();
            let is_new = |kind: &String| !told.contains(kind) && !known.contains(&(source, kind.clone()));
            if let Some((kinds, len)) = kinds_of(&bytes).filter(|(kinds, _)| kinds.iter().any(is_new)) {
                known.extend(kinds.into_iter().map(|kind| (source, kind)));
                made.push([&tape[..], NEXT, &[0, source, 0], &bytes[..len]].concat());
                models.extend(made.last().cloned());
            }
        }
    }
    made
}
