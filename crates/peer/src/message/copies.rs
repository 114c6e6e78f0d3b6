//! Keeping friends' copies of a small world up to date.

use std::time::Duration;

use protocol::Tag;
use serde::{Deserialize, Serialize};
use wire::CellId;

use crate::backup::{Digest, Outline, Stretch};

/// Between friends who keep copies of a small world.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CopyTalk {
    /// Which of your replicas have changed since you last told me?
    Ask {
        since: Option<Moment>,
    },
    /// With the last entry that each has applied.
    Tell {
        until: Moment,
        cells: Vec<(CellId, crate::backup::Tip)>,
    },
    /// To any member: bring my copy of this cell up to date.
    Want {
        cell: CellId,
        serial: Tag,
        have: Outline,
    },
    /// Give me your replica of this cell, whatever its state.
    Collect {
        serial: Tag,
        cell: CellId,
    },
    Collected {
        serial: Tag,
        data: wire::Bytes,
    },
    /// For a successor: give me this part of all that your folder has. It is answered with `Collected`.
    CollectPart {
        serial: Tag,
        part: crate::io::Part,
    },
    /// What do your replicas' clocks read? It is answered with `Collected`.
    Clocks {
        serial: Tag,
    },
    /// Does the world run for you? Unless it seems not to, this is answered with `Collected`.
    SignOfLife {
        serial: Tag,
    },
    /// What is in this stretch of your log?
    Digest {
        serial: Tag,
        cell: CellId,
        stretch: Stretch,
    },
    Digested {
        serial: Tag,
        digest: Option<Digest>,
    },
}

/// A time on one peer's clock, which means nothing in another run of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub run: Duration,
    pub uptime: Duration,
}
