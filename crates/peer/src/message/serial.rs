//! Telling how far a folder has got, and showing that back to it. [`crate::serials`] has the rules.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SerialTalk {
    /// The sender's own, to keep.
    Tell(Serial),
    /// The receiver's own, one for each of its folders that the sender has dealt with.
    Show(Vec<Serial>),
}

/// How far one folder had got. Witnesses store it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Serial {
    pub folder: FolderId,
    /// Drawn at each start.
    pub run: [u8; 4],
    /// The number with which that run began.
    pub began_at: u64,
    pub number: u64,
    /// Of all the above. Only the folder's key can make or check it.
    pub code: [u8; 8],
}

/// The default is that of every folder from before disk format 20.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FolderId(pub [u8; 6]);
