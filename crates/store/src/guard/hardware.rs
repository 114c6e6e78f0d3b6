//! Noticing a disk that was cloned whole and started in another machine. All its files are as they were, but the hardware is not.

use serde::{Deserialize, Serialize};
use wire::Hash;

/// Short hashes of some of a machine's parts. A folder is shown to friends, so it does not name them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hardware([Option<u32>; 4]);

impl Hardware {
    pub fn of_this_machine() -> Self {
        Self::of(os::hardware())
    }

    pub fn of(mut parts: Vec<String>) -> Self {
        parts.sort();
        Self(std::array::from_fn(|at| parts.get(at).map(|part| Hash::of(part.as_bytes()).short() as u32)))
    }

    /// Parts come and go, so one in common is enough. Without any, nothing is known.
    pub(super) fn is_other_than(&self, earlier: &Self) -> bool {
        let parts = || self.0.iter().flatten();
        ![self, earlier].contains(&&Self::default()) && parts().all(|part| !earlier.0.contains(&Some(*part)))
    }

    /// A start that finds no part must not forget the last that were found.
    pub(super) fn or(self, earlier: Self) -> Self {
        if self == Self::default() { earlier } else { self }
    }
}
