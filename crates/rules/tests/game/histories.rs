//! Random histories of careless players. [`Island`] checks view, satchels, ledger and `permits` at every step.

use std::collections::BTreeSet;

use driftmoor_rules::*;
use proptest::prelude::*;
use wire::{Rng, Tick, decode, encode};

use crate::careless::{play, play_with, settle, toil};
use crate::island::*;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn events_tell_the_whole_story_and_no_item_is_made_twice(seed: u64) {
        let islands = play(seed, 2000);
        settle(seed, 1000);
        toil(seed, 500, seed % 2 == 0);
        let entries = islands.iter().flat_map(|island| &island.history).flat_map(|(_, event)| event.ledger());
        let mut made = BTreeSet::new();
        for entry in entries {
            if let LedgerEntry::Made { item, .. } = entry {
                prop_assert!(made.insert(item));
            }
        }
        for island in &islands {
            prop_assert!(island.cell.chunks().all(|name| island.chunks.contains_key(&name)));
        }
    }

    #[test]
    fn one_long_step_is_the_same_as_ticking_through_and_a_reload_changes_nothing(seed: u64) {
        let slowly = |island: &mut Island, ticks| {
            island.cell = decode(&encode(&island.cell)).unwrap();
            for _ in 0..ticks {
                let (due, events) = (island.cell.next_due(), island.history.len());
                island.wait(1);
                assert_eq!(island.history.len() > events, due == Some(island.cell.tick()));
            }
        };
        for (long, short) in play(seed, 500).iter().zip(&play_with(seed, 500, slowly)) {
            prop_assert!(long.cell == short.cell && long.history == short.history);
        }
    }

    #[test]
    fn no_event_however_garbled_or_misplaced_causes_a_panic(seed: u64) {
        let ([mut island, other], mut rng) = (play(seed, 500), Rng::with_seed(seed));
        let (settled, toiled) = (settle(seed, 500), toil(seed, 300, true));
        let mut satchel = Satchel::default();
        for (_, event) in island.history.iter().chain(&other.history).chain(&settled.history).chain(&toiled.history).cycle().take(5000) {
            let mut bytes = encode(event).to_vec();
            let index = rng.usize(..bytes.len());
            bytes[index] = rng.u8(..);
            let (event, tick) = (decode(&bytes).unwrap_or(event.clone()), Tick(u64::MAX >> rng.u8(..64)));
            let _ = (island.view.permits(tick, &event), event.ledger());
            island.view.apply(tick, &event);
            satchel.apply(Overrides::NONE, Slot(0), tick, &event);
        }
    }
}

#[test]
fn careless_players_bring_about_every_sort_of_event() {
    let [island, _] = play(1, 4000);
    let settled = settle(1, 4000);
    let toiled = toil(1, 1000, true);
    let sorts: BTreeSet<_> = island
        .history
        .iter()
        .chain(&settled.history)
        .chain(&toiled.history)
        .map(|(_, event)| encode(event)[0])
        .collect();
    assert_eq!(sorts.len(), 35);
}
