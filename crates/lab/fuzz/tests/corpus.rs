use driftmoor_fuzz::{TARGETS, corpus};

/// One test for all targets, since the limit on memory is the whole process's.
#[test]
fn no_seed_and_no_input_that_was_kept_panics_or_takes_much_memory() {
    for target in TARGETS {
        let (seeds, kept) = ((target.seeds)(), corpus::read(target).unwrap());
        println!("{}: {} seeds, and {} inputs kept", target.name, seeds.len(), kept.len());
        assert!(!seeds.is_empty() && !kept.is_empty());
        seeds.iter().for_each(|seed| target.run(seed));
        kept.iter().for_each(|input| target.run(input));
    }
}
