//! Asking whether a disk is an old copy.

use group::Era;
use serde::{Deserialize, Serialize};
use wire::{CellId, Index, Version};

use super::Serial;

/// Between a lone voter that cannot prove its disk current, and whoever it remembers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PollTalk {
    /// My logs of these cells end here, in these eras. Do you know of more?
    Ask(Vec<(CellId, Era, Index)>),
    /// With the asker's serials.
    Answer(Vec<(CellId, Known)>, Vec<Serial>),
}

/// How far somebody knows a cell to have got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Known {
    /// Its replica has applied this entry.
    Hosted(Index),
    /// So had the one that it has since given up.
    Formerly(Index),
    /// Its player has been shown this version.
    Seen(Version),
    /// Its replica's log ends here, and may not be committed so far.
    Logged(Index),
}
