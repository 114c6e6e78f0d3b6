//! Those whom `status` asks for suffice.

use driftmoor_swarm::follow_advice;
use rayon::prelude::*;

#[test]
fn play_starts_once_those_whom_status_asks_for_have_come() {
    let results: Vec<_> = (1..=200).into_par_iter().map(|seed| (seed, follow_advice(seed))).collect();
    let failures = results.iter().filter_map(|(seed, it)| Some(format!("seed {seed}: {}", it.as_ref().err()?)));
    let failures: Vec<_> = failures.collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let frozen = results.iter().filter(|(_, it)| *it == Ok(true)).count();
    assert!(frozen >= results.len() / 4, "only {frozen} worlds were frozen");
}
