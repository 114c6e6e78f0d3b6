//! Fetching a chunk by its hash.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ChunkTalk {
    /// `ahead` is how many copies there are, or will be before the asker's.
    Want {
        ahead: usize,
    },
    /// In the body.
    Have,
    Lack,
    Busy,
}
