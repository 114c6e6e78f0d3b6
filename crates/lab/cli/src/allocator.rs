//! The allocator, and its settings for a large world.

use std::os::unix::process::CommandExt;
use std::process::Command;

/// A simulation is mostly small allocations.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Now and then a thread tidies its whole heap, which is gigabytes, and all the others wait for it at the end of the
/// window. And memory that is given back to the system is soon wanted again. So tidy as seldom as is allowed, and give
/// nothing back.
const SETTINGS: [(&str, &str); 2] = [("MIMALLOC_GENERIC_COLLECT", "1000000"), ("MIMALLOC_PURGE_DELAY", "-1")];

/// Begins this process again with those settings, which are read before `main`. Any that the caller has set are kept.
pub fn suit_to_large_worlds() {
    let unset: Vec<_> = SETTINGS.into_iter().filter(|(name, _)| std::env::var_os(name).is_none()).collect();
    if !unset.is_empty()
        && let Ok(program) = std::env::current_exe()
    {
        // If this fails, the run is only slower.
        _ = Command::new(program).args(std::env::args_os().skip(1)).envs(unset).exec();
    }
}
