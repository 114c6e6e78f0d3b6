//! Gathering the world's figures. See `overview/mod.rs`.

use serde::{Deserialize, Serialize};

use crate::figures::Figures;

/// Each is about the peers whose keys share `depth` leading bits with that of the peer who is asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum OverviewTalk {
    Count {
        depth: u8,
        walk: Option<Walk>,
    },
    /// The sum will follow.
    Counting {
        depth: u8,
    },
    Sum {
        depth: u8,
        age_ms: u16,
        figures: Box<Figures>,
    },
}

/// The count of a wider range, of which a question is a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Walk {
    /// In microseconds since 1970. It only puts walks in some order.
    pub began: u64,
    pub depth: u8,
}
