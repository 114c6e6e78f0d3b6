//! One target under libFuzzer. `driftmoor-fuzz` builds this, and runs it in a folder of the target's own.
//!
//! A panic does not end the run. The shortest input for each place that panics is kept in `failures/`.

#![no_main]

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, panic};

use driftmoor_fuzz::{Target, within_heap};
use libfuzzer_sys::{Corpus, fuzz_mutator, fuzz_target, fuzzer_mutate};

/// Chosen when this is built, so that the linker drops the others' code. libFuzzer reads every counter after each input.
const RUN: fn(&[u8]) = Target::named(env!("DRIFTMOOR_FUZZ_TARGET")).run;
static PARTS: AtomicUsize = AtomicUsize::new(0);
static LAST_PANIC: Mutex<String> = Mutex::new(String::new());

fuzz_target!(
    init: {
        // What is made only once must not count as the first input's doing.
        RUN(&[0]);
        panic::set_hook(Box::new(|panic| {
            let place = panic.location().map(ToString::to_string).unwrap_or_default();
            let steps: Vec<_> = place.rsplit('/').take(4).collect();
            *LAST_PANIC.lock().unwrap() = steps.join("-");
        }));
    },
    |input: &[u8]| -> Corpus {
        let parts = driftmoor_fuzz::tape::parts(input).count();
        let before = PARTS.fetch_add(parts, Ordering::Relaxed);
        if (before + parts) / 1_000_000 > before / 1_000_000 {
            eprintln!("{} million steps or records", (before + parts) / 1_000_000);
        }
        if panic::catch_unwind(|| within_heap(RUN, input)).is_ok() {
            return Corpus::Keep;
        }
        let path = format!("failures/{}", LAST_PANIC.lock().unwrap());
        if !fs::metadata(&path).is_ok_and(|known| known.len() <= input.len() as u64) {
            fs::write(path, input).expect("there is a folder for failures");
        }
        Corpus::Reject
    }
);

fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    let mutated = driftmoor_fuzz::mutate::mutate(&data[..size], seed.into(), |part| {
        let len = part.len();
        part.resize(len + 40, 0);
        let len = fuzzer_mutate(part, len, len + 40);
        part.truncate(len);
    });
    let len = mutated.len().min(max_size);
    data[..len].copy_from_slice(&mutated[..len]);
    len
});
