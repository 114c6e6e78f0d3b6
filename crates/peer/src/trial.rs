//! Rival designs, for one comparison. `DRIFTMOOR_TRY` lists those to switch on. See `journal/`.

use std::sync::LazyLock;

static TRIED: LazyLock<String> = LazyLock::new(|| std::env::var("DRIFTMOOR_TRY").unwrap_or_default());
static SIZE: LazyLock<usize> = LazyLock::new(|| {
    if tried("five") {
        5
    } else if tried("seven") {
        7
    } else {
        9
    }
});

pub fn tried(design: &str) -> bool {
    !TRIED.is_empty() && TRIED.contains(design)
}

pub fn group_size() -> usize {
    *SIZE
}
